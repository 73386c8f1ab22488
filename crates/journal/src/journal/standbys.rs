//! The calls of a worker that has standbys, and of those.

use super::{Journal, Role};
use sealrun_protocol::{Address, standby::Foothold};
use sealrun_storage::Disk;

impl<D: Disk> Journal<D> {
    /// Moves the log to the mirrors of the worker's hosts. It never returns to the relay's.
    pub fn set_hosts_mirrors(&mut self, mirrors: Vec<Address>) {
        self.mirrors.set_own(mirrors);
        self.mirrors.has_hosts = true;
        self.wake();
    }

    /// Whether the log is on its hosts' mirrors, which vouch for it whatever became of this disk.
    pub fn has_pins(&self) -> bool {
        self.log.manifest().is_some_and(|it| it.pins.is_some())
    }

    /// What a standby needs beside the key. There is none until that move is committed.
    pub fn foothold(&self) -> Option<Foothold> {
        let manifest = self.log.manifest().filter(|it| it.pins.is_some() && self.is_settled())?;
        let mirrors = manifest.members.iter().map(|member| member.address).collect();
        Some(Foothold { floor: (self.writing_term().ok()?, self.committed), mirrors })
    }

    /// Whether this mirror answers, has its share of the results, and would count for a standby.
    pub fn can_count_on(&self, mirror: Address) -> bool {
        let peers = &self.mirrors.peers;
        self.is_settled()
            && self.log.manifest().is_some_and(|it| it.is_pinned(mirror, &self.mirrors))
            && peers.is_answering(mirror)
            && peers.state(mirror).is_some_and(|state| state.restored.is_none())
            && self.mirrors.filled.contains(&mirror)
    }

    /// For a copy that only [follows](crate::Settings::follows): whether enough mirrors answer to elect it.
    pub fn could_win(&self) -> bool {
        matches!(&self.role, Role::Candidate(election) if election.could_win)
    }

    /// The highest term that a member has granted to any copy.
    pub fn members_term(&self) -> u64 {
        let members = self.log.manifest().into_iter().flat_map(|manifest| &manifest.members);
        let states = members.filter_map(|member| self.mirrors.peers.state(member.address));
        states.map(|state| state.ballot.term).max().unwrap_or(0)
    }

    pub fn bytes(&self) -> u64 {
        self.log.bytes()
    }

    fn is_settled(&self) -> bool {
        self.log.manifest_seq() <= self.committed
            && self.log.manifest().is_some_and(|manifest| manifest.change.is_none())
    }
}
