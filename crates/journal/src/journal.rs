//! The journal's public API.

mod advance;
mod gaps;
mod left;
mod report;
mod standbys;

pub use gaps::Loss;

use crate::{
    Attachments, Error, Phase, Repair, Result, Settings,
    election::Election,
    leader::Leader,
    log::Log,
    manifest::{Manifest, Member},
    mirrors::{Mirrors, Peers, has_majority},
};
use sealrun_protocol::{
    Address, Epoch, Identity, Now, PublicKeys, Rng,
    mirror::MirrorState,
    policy::Rules,
    quorum,
    route::{LinkCommand, LinkEvent},
};
use sealrun_storage::Disk;
use std::{sync::Arc, time::Duration};

/// A member that has been silent for less may only be slow.
const HICCUP: Duration = Duration::from_secs(2);

/// The replicated log. After any call, drain [`Self::poll_command`] and ask [`Self::poll_timeout`].
///
/// The journal may add entries of its own in any call that takes `&mut self`.
pub struct Journal<D> {
    log: Log<D>,
    mirrors: Mirrors,
    role: Role,
    repair: Option<Repair>,
    committed: u64,
    first_seq: u64,
    has_recovery: bool,
    loss: Option<Loss>,
    /// The results for the next entry of releases.
    released: Vec<(u64, u16)>,
    space_retry_at: Duration,
}

enum Role {
    Candidate(Box<Election>),
    Leader(Box<Leader>),
    Fenced,
}

impl<D: Disk> Journal<D> {
    /// An empty disk is a new or a recovering worker. Nothing is sent before [`LinkEvent::Up`].
    pub fn open(
        disk: D,
        identity: Arc<Identity>,
        settings: Settings,
        mut rng: Rng,
        now: Now,
    ) -> Result<Self> {
        let (log, repair) = Log::open(disk, &identity, &settings, rng.fork())?;
        match repair {
            Some(Repair::TornTail { bytes }) => {
                tracing::info!(bytes, "cut a torn tail off the journal")
            }
            Some(Repair::Damage { intact_through }) => {
                tracing::error!(
                    intact_through,
                    "the journal is damaged; its mirrors will be asked for the rest"
                );
            }
            None => {}
        }
        let role = match log.is_fenced() {
            true => Role::Fenced,
            false => Role::Candidate(Box::new(Election::at_start(&settings))),
        };
        let worker = identity.address();
        let peers = Peers::new(identity, settings.heartbeat, rng);
        let mut mirrors = Mirrors::new(peers, worker, settings.own_mirrors, log.dead(), now);
        mirrors.own_may_be_old = settings.own_may_be_old;
        let known = settings.foothold.into_iter().flat_map(|it| it.mirrors);
        known.for_each(|mirror| mirrors.directory.want(mirror));
        let mut journal = Self {
            mirrors,
            first_seq: log.first_seq(),
            log,
            role,
            repair,
            committed: 0,
            has_recovery: false,
            loss: None,
            released: Vec::new(),
            space_retry_at: Duration::ZERO,
        };
        journal.advance(now).map(|()| journal)
    }

    /// Takes every link event but the deliveries whose envelope is a call.
    pub fn handle_link(&mut self, event: &LinkEvent, now: Now) -> Result<()> {
        let Mirrors { peers, directory, .. } = &mut self.mirrors;
        peers.clock.set(now.tick);
        if directory.handle_link(event) {
            let named =
                |address| self.log.manifest().is_some_and(|manifest| manifest.names(address));
            peers.retain(|address| named(address) || directory.find(address).is_some());
            peers.probe_all();
        }
        let reply = peers.handle_link(event);
        if let Some(reply) = &reply {
            self.mirrors.sets.handle_reply(reply, self.mirrors.peers.identity.address());
            self.mirrors.proposer.handle_reply(reply);
        }
        match (reply, &mut self.role) {
            (Some(reply), Role::Candidate(election)) => {
                election.handle_reply(&reply, &mut self.log, &self.mirrors)?
            }
            (Some(reply), Role::Leader(leader)) => {
                self.mirrors.left.handle_reply(&reply);
                leader.handle_reply(&reply, &mut self.log, &self.mirrors)?;
                // One pass follows all the replies that are waiting, so none of them seems late.
                self.wake();
                return Ok(());
            }
            _ => {}
        }
        self.advance(now)
    }

    /// Call it when [`Disk::synced`] has news.
    pub fn handle_synced(&mut self, now: Now) -> Result<()> {
        self.mirrors.peers.clock.set(now.tick);
        self.wake();
        self.log.handle_synced()
    }

    pub fn handle_timeout(&mut self, now: Now) -> Result<()> {
        self.advance(now)
    }

    pub fn poll_command(&mut self) -> Option<LinkCommand> {
        self.mirrors.peers.commands.pop_front()
    }

    /// When to call [`Self::handle_timeout`], on the scale of [`Now::tick`]. It may have passed.
    pub fn poll_timeout(&self) -> Option<Duration> {
        let check = (self.phase() == Phase::Leading).then(|| self.mirrors.pauses.next_check());
        self.mirrors.peers.clock.next_wake().into_iter().chain(check).min()
    }

    pub fn phase(&self) -> Phase {
        match (&self.role, self.committed) {
            (Role::Fenced, _) => Phase::Fenced,
            (_, 0) => Phase::Starting,
            _ => Phase::Leading,
        }
    }

    /// The epoch before this one, if only a mirror's reboot ended that. The log has a [`Self::gap`]
    /// then, and all of that epoch's entries unless the mirror was restored too.
    pub fn follows(&self) -> Option<Epoch> {
        self.log.manifest()?.follows
    }

    /// Whether a mirror has had entries that this disk lacked, since [`Self::forget_behind`].
    /// That survives a crash.
    pub fn was_behind(&self) -> bool {
        self.log.was_behind()
    }

    /// Whether it [was behind](Self::was_behind) because this disk is new, damaged or old. A
    /// standby's is always behind, and its pinned mirrors vouch for the log.
    pub fn went_back(&self) -> bool {
        self.log.went_back() && self.log.manifest().is_none_or(|it| it.pins.is_none())
    }

    /// Its files came from a backup or a copy, which may look just as a power cut leaves them. The start
    /// then hears every member. Call it before any input.
    pub fn note_restore(&mut self) {
        if let Role::Candidate(election) = &mut self.role {
            election.is_restored = true;
        }
    }

    /// While set, an entry is synced here before it is sent, so no power cut leaves this disk behind.
    pub fn sync_first(&mut self, syncs_first: bool) {
        self.log.syncs_first = syncs_first;
    }

    /// Call it once all that follows from [`Self::was_behind`] is committed.
    pub fn forget_behind(&mut self) -> Result<()> {
        self.log.forget_behind()
    }

    /// The epoch by its first name, which no gap changes. Meaningful once leading.
    pub fn history(&self) -> Epoch {
        self.log.manifest().map(|manifest| manifest.epoch).unwrap_or_default()
    }

    /// Meaningful once leading.
    pub fn first_seq(&self) -> u64 {
        self.first_seq
    }

    pub fn last_seq(&self) -> u64 {
        self.log.last().seq
    }

    /// The last entry that is synced here and on a majority of mirrors, or 0 until leading.
    pub fn committed(&self) -> u64 {
        self.committed
    }

    /// The last committed entry that every member has. `None` if one stays silent, or if every
    /// commit needs them all anyway.
    pub fn held_by_all(&self) -> Option<u64> {
        let (Role::Leader(leader), Some(manifest)) = (&self.role, self.log.manifest()) else {
            return None;
        };
        let peers = &self.mirrors.peers;
        let answers = |member: &Member| {
            let silent_since = peers.get(member.address).and_then(|peer| peer.silent_since);
            silent_since.is_none_or(|since| peers.clock.now() < since + HICCUP)
        };
        let count = manifest.members.len();
        (quorum::size(count) < count && manifest.members.iter().all(answers))
            .then(|| leader.held_by_all(manifest, &self.mirrors).min(self.committed))
    }

    /// From now on the witness is sent each entry as soon as it is committed.
    pub fn prepare_to_stop(&mut self) {
        self.mirrors.peers.is_stopping = true;
        self.wake();
    }

    /// Any entry from [`Self::first_seq`] to [`Self::last_seq`]. The journal's own are `None`.
    pub fn read(&mut self, seq: u64) -> Result<Option<Vec<u8>>> {
        self.log.read(seq)
    }

    /// Visits every payload from [`Self::first_seq`] on.
    pub fn replay(&mut self, visit: impl FnMut(u64, &[u8])) -> Result<()> {
        self.log.replay(self.first_seq, visit)
    }

    /// Adds entry `last_seq() + 1` in memory. [`Self::flush`] sets it on its way.
    pub fn append(&mut self, payload: &[u8]) -> Result<u64> {
        self.append_with(payload, Attachments::default())
    }

    /// Reading the entry gives the payload, followed by the attachments' bytes.
    pub fn append_with(&mut self, payload: &[u8], attachments: Attachments) -> Result<u64> {
        assert!(attachments.recipients.len() <= Attachments::MAX_RECIPIENTS);
        let seq = self.log.append(self.writing_term()?, payload, &attachments)?;
        self.mirrors.peers.unsent.add(seq, attachments.recipients);
        Ok(seq)
    }

    /// One of an entry's results, or `None` once it has been erased.
    pub fn result(&mut self, seq: u64, index: u16) -> Result<Option<Vec<u8>>> {
        self.log.result(seq, index)
    }

    /// Erases one of an entry's results, here and on every mirror. Nothing takes that back, so the
    /// reason must be committed. Call it again after a restart.
    pub fn release(&mut self, seq: u64, index: u16) {
        self.released.push((seq, index));
        self.wake();
    }

    /// Starts to commit all that has been appended. Several flushes may be in flight.
    pub fn flush(&mut self, now: Now) -> Result<()> {
        self.advance(now)
    }

    /// Appends a record that the entries before `upto` are no longer needed. Once that is
    /// committed, [`Self::first_seq`] is `upto`.
    pub fn trim(&mut self, upto: u64) -> Result<()> {
        let upto = upto.min(self.last_seq() + 1);
        self.amend(|manifest| manifest.first_seq = manifest.first_seq.max(upto))
    }

    /// Whether new work should be accepted. Entries are taken either way.
    pub fn has_room(&self) -> bool {
        self.has_room_unless(|state| state.short_of_space)
    }

    /// Whether what could also wait may use the room that mirrors keep for finishing jobs.
    pub fn has_spare_room(&self) -> bool {
        self.has_room_unless(|state| state.is_nearly_full.is_some())
    }

    fn has_room_unless(&self, lacks: fn(&MirrorState) -> bool) -> bool {
        let state = |address| self.mirrors.peers.state(address);
        let roomy = |set| has_majority(set, |m| !state(m.address).is_some_and(lacks));
        self.log.manifest().is_none_or(|manifest| roomy(&manifest.members))
            && self.has_room_on_disk()
    }

    /// Whatever the mirrors have.
    pub fn has_room_on_disk(&self) -> bool {
        self.log.has_room()
    }

    /// Whether this disk or any member's is short of space.
    pub fn is_any_short(&self) -> bool {
        let is_short =
            |address| self.mirrors.peers.state(address).is_some_and(|s| s.short_of_space);
        !self.log.has_room()
            || self.log.manifest().is_some_and(|it| it.active().any(|m| is_short(m.address)))
    }

    /// Whether a full disk has left at least half of the room that was set aside.
    pub fn has_half_its_reserve(&self) -> bool {
        self.log.has_half_its_reserve()
    }

    /// Whether the relay says that it is working off an outage.
    pub fn is_rush(&self) -> bool {
        self.mirrors.peers.is_rush
    }

    /// Whether a mirror has been found to have restarted since the last call.
    pub fn take_mirror_restart(&mut self) -> bool {
        std::mem::take(&mut self.mirrors.peers.saw_restart)
    }

    /// The mirrors that have been found to have forgotten the log since the last call.
    pub fn take_forgetful_mirrors(&mut self) -> Vec<Address> {
        std::mem::take(&mut self.mirrors.peers.forgetful).into_iter().collect()
    }

    /// Whether an entry appended now is expected to commit: a majority of the members follows this
    /// copy and has answered in time. Silent members are probed, so it turns true again in
    /// [`Self::handle_link`] once they are back.
    pub fn can_commit(&self, now: Now) -> bool {
        let (Role::Leader(leader), Some(manifest)) = (&self.role, self.log.manifest()) else {
            return false;
        };
        self.committed > 0
            && !self.log.is_backed_up()
            && leader.reaches_majority(manifest, &self.mirrors, now.tick)
    }

    /// For files of the caller's own, whose names must not end in `.log`.
    pub fn disk(&mut self) -> &mut impl Disk {
        self.log.disk()
    }

    pub fn is_over_quota(&self, bytes: u64) -> bool {
        self.log.is_over_quota(bytes)
    }

    pub fn capacity(&self) -> std::io::Result<sealrun_storage::Capacity> {
        self.log.capacity()
    }

    /// How many more bytes of results and inputs a majority of the mirrors last said it can take.
    ///
    /// A new member shows room that its copies of older results will take. So until those are made,
    /// and each member has answered since, no more is counted than the fullest one has.
    pub fn blob_room(&self) -> u64 {
        let Mirrors { peers, filled, filled_after, .. } = &self.mirrors;
        let state = |member: &Member| peers.state(member.address);
        let room = |member| state(member).map_or(0, |state| state.blob_room.unwrap_or(u64::MAX));
        let set = self.log.manifest().map_or(&[][..], |manifest| &manifest.members);
        let of_majority = quorum::reached(Vec::from_iter(set.iter().map(room))).unwrap_or(0);
        let answering = || set.iter().filter(|member| peers.is_answering(member.address));
        let is_filled = |member: &Member| {
            filled.contains(&member.address)
                && peers.get(member.address).is_some_and(|peer| peer.answered > *filled_after)
        };
        match answering().all(is_filled) {
            true => of_majority,
            false => answering().map(room).fold(of_majority, u64::min),
        }
    }

    /// By how much a quorum would let a result pass [`Self::blob_room`], if inputs held as much.
    pub fn overdraft_room(&self) -> u64 {
        let room = |keys: &PublicKeys| self.mirrors.peers.state(keys.address())?.overdraft_room;
        quorum::reached(Vec::from_iter(self.mirrors().map(|it| room(it).unwrap_or(0)))).unwrap_or(0)
    }

    /// Asks the mirrors for their state now, and not at the next heartbeat.
    pub fn refresh_mirrors(&mut self) {
        self.mirrors.peers.probe_all();
        self.wake();
    }

    /// Whether a committed policy holds the worker's keys, sealed to somebody.
    pub fn has_recovery(&self) -> bool {
        self.has_recovery
    }

    /// Those of the newest policy, committed or not.
    pub fn rules(&self) -> Option<&Rules> {
        self.log.manifest()?.rules.as_ref()
    }

    /// Appends a policy with these rules, and returns its entry, unless nothing has changed. `deleted`
    /// is the last entry that deleted a result or forgot a key.
    pub fn set_rules(&mut self, rules: Rules, deleted: u64) -> Result<Option<u64>> {
        let next = (self.writing_term()?, self.last_seq() + 1);
        let last_deletion = self.rules().map(|old| old.last_deletion);
        let last_deletion = last_deletion.filter(|&(_, seq)| seq > deleted).unwrap_or(next);
        self.amend(|manifest| manifest.rules = Some(Rules { last_deletion, ..rules }))?;
        Ok((self.last_seq() == next.1).then_some(next.1))
    }

    /// Whether only the mirrors may have some blob. Returns whether that has taken a new policy.
    pub fn set_has_sole_copies(&mut self, has: bool) -> Result<bool> {
        let is_news = self.log.manifest().is_some_and(|it| it.has_sole_copies.is_some() != has);
        if is_news {
            self.amend(|manifest| manifest.has_sole_copies = has.then_some(true))?;
        }
        Ok(is_news)
    }

    /// The mirrors that should hold results.
    pub fn mirrors(&self) -> impl Iterator<Item = &PublicKeys> {
        let members = self.log.manifest().into_iter().flat_map(|manifest| &manifest.members);
        members.filter_map(|member| member.keys.as_ref())
    }

    /// Mirrors that have left, and may still be the only ones to hold a result.
    pub fn former_mirrors(&self) -> impl Iterator<Item = &PublicKeys> {
        let former = self.log.manifest().into_iter().flat_map(|manifest| &manifest.former);
        former.filter(|it| !self.mirrors.is_gone(it)).filter_map(|member| member.keys.as_ref())
    }

    /// Reports that a quorum of these mirrors holds each result. Once they are [`Self::mirrors`],
    /// the former ones are retired.
    pub fn blobs_mirrored(&mut self, mirrors: &[Address]) {
        self.mirrors.filled = mirrors.to_vec();
        self.mirrors.filled_after = self.mirrors.peers.last_call();
        self.refresh_mirrors();
    }

    /// The owner's word that this mirror will never answer again. It is saved by the next
    /// [`Self::handle_timeout`], which is due at once, and holds until [`crate::release`], or a
    /// start that finds the mirror in a later log.
    pub fn declare_dead(&mut self, mirror: Address) {
        self.mirrors.dead.insert(mirror);
        self.mirrors.dead_on_disk.remove(&mirror);
        self.log.note_dead(mirror);
        self.wake();
    }

    /// An empty list moves the log back to the relay's mirrors.
    pub fn set_own_mirrors(&mut self, mirrors: Vec<Address>) {
        if !self.mirrors.has_hosts {
            self.mirrors.set_own(mirrors);
            self.wake();
        }
    }

    /// The log's settings have been read, so the lab's own mirrors are now the latest list.
    pub fn confirm_own_mirrors(&mut self) {
        self.mirrors.own_may_be_old = false;
        self.wake();
    }

    /// While a leader bids for a higher term, its entries keep the term that it has won.
    pub fn writing_term(&self) -> Result<u64> {
        if self.phase() == Phase::Leading {
            Ok(self.log.last().term)
        } else {
            Err(Error::NotLeading)
        }
    }

    fn amend(&mut self, change: impl FnOnce(&mut Manifest)) -> Result<()> {
        let (term, last) = (self.writing_term()?, self.log.manifest().cloned().unwrap_or_default());
        let mut manifest = Manifest::clone(&last);
        change(&mut manifest);
        if manifest != *last {
            self.log.append_manifest(term, manifest);
            self.wake();
        }
        Ok(())
    }

    fn wake(&self) {
        self.mirrors.peers.clock.wake_at(self.mirrors.peers.clock.now());
    }
}
