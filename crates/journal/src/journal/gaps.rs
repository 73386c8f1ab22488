//! What follows from a gap: the epoch's new name, and a name for the loss that caused it.

use super::Journal;
use crate::{
    Result,
    manifest::{Manifest, Member, contains},
    mirrors::meets_every_majority,
};
use minicbor::{Decode, Encode};
use sealrun_protocol::{Address, Epoch};
use sealrun_storage::Disk;

/// A relay can force any number of gaps. A request under an older name counts as another epoch's.
const MAX_NAMES: usize = 64;

/// A gap that lost disks alone explain. A mirror's address goes with its disk, so it is lost only once.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Loss {
    /// All that the log had then.
    #[n(0)]
    members: Vec<Member>,
    #[n(1)]
    gone: Vec<Address>,
}

impl Loss {
    /// The members that were known to be gone when the gap was found.
    pub fn mirrors(&self) -> &[Address] {
        &self.gone
    }

    pub fn and(mut self, other: Self) -> Self {
        self.members.retain(|member| !contains(&other.members, member.address));
        self.gone.retain(|mirror| !other.gone.contains(mirror));
        self.members.extend(other.members);
        self.gone.extend(other.gone);
        self
    }
}

impl<D: Disk> Journal<D> {
    /// See [`Self::declare_dead`].
    pub fn declared_dead(&self) -> Vec<Address> {
        self.mirrors.dead.iter().copied().collect()
    }

    /// Whether most mirrors are known to be lost or restored in [`Self::gap`], or this disk to be old.
    pub fn is_gap_grave(&self) -> bool {
        self.log.manifest().is_some_and(|manifest| manifest.is_gap_grave.is_some())
    }

    /// What new requests call the epoch. Each grave gap changes it, so no other copy of the worker knows it.
    pub fn epoch(&self) -> Epoch {
        let epoch = self.history();
        self.names().last().filter(|(_, of)| *of == epoch).map_or(epoch, |(name, _)| *name)
    }

    /// The [`Self::history`] that a request means by this name.
    pub fn history_of(&self, name: Epoch) -> Epoch {
        self.names().iter().rfind(|(it, _)| *it == name).map_or(name, |(_, epoch)| *epoch)
    }

    /// What caused [`Self::gap`], if this run saw it and it was only the loss of disks.
    pub fn loss(&self) -> Option<&Loss> {
        self.loss.as_ref()
    }

    /// Also those that have gone since. Nodes return one by one, and a late worker finds them all empty.
    pub fn gone_in(&self, loss: &Loss) -> Vec<Address> {
        let directory = &self.mirrors.directory;
        // Nobody calls them any more, so only the relay's list can show it.
        let is_unlisted = |member: &Member| {
            let listed = directory.node_of(member).and_then(|node| node.mirror.as_ref());
            listed.is_some_and(|it| it.address != member.address) || directory.is_forgotten(member)
        };
        let is_gone = |it: &&Member| loss.gone.contains(&it.address) || is_unlisted(it);
        loss.members.iter().filter(is_gone).map(|member| member.address).collect()
    }

    /// Call it once all that follows from [`Self::gap`] has been appended.
    pub fn forget_gap(&mut self) -> Result<()> {
        let name = Epoch(self.mirrors.peers.rng.bytes());
        self.loss = None;
        self.amend(|manifest| {
            if manifest.is_gap_grave.take().is_some() {
                let names = manifest.names.get_or_insert_default();
                names.push((name, manifest.epoch));
                names.drain(..names.len().saturating_sub(MAX_NAMES));
            }
            manifest.gap = None;
        })
    }

    /// Call it after each pass, with the manifest from before that. A new epoch has other members.
    pub(super) fn name_loss(&mut self, before: Option<&Manifest>) {
        let Some(before) = before.filter(|it| it.is_gap_grave.is_none() && self.is_gap_grave())
        else {
            return;
        };
        let members = before.members.clone();
        // One that only this worker's owner has given up may serve other workers.
        let is_gone =
            |it: &&Member| self.mirrors.is_gone(it) && !self.mirrors.dead.contains(&it.address);
        let gone = Vec::from_iter(members.iter().filter(is_gone).map(|member| member.address));
        let explains_it = !meets_every_majority(&members, |it| !gone.contains(&it.address));
        self.loss = explains_it.then_some(Loss { members, gone });
    }

    fn names(&self) -> &[(Epoch, Epoch)] {
        self.log.manifest().and_then(|manifest| manifest.names.as_deref()).unwrap_or_default()
    }
}
