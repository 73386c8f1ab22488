//! Each blob's state, with no I/O.
//!
//! Feed it with [`Manager::handle`] and [`Manager::handle_link`]. After any number of those, call
//! [`Manager::advance`], drain [`Manager::poll_output`], and sleep until [`Manager::poll_timeout`].

mod event;
mod fills;
mod groups;
mod inputs;
mod link;
mod loans;
mod offers;
mod passing;
mod progress;
mod results;
mod returning;
mod segments;
mod unpacks;
mod upkeep;

pub use event::{Call, Event, Output, Unpack};
pub use loans::{Borrow, Lender};

use super::{BlobEvent, Check, Operation, Purpose, Shelf};
use fills::Fills;
use sealrun_protocol::{Address, BlobId, Identity, JobId, PublicKeys, Rng, blob::Shape, job::Blob};
use sealrun_transfer::{
    answer::Pulls,
    piece_file::SLOT_BYTES,
    pieces::{Pieces, covers},
    replicator::{Outgoing, Replicator, Sessions},
    stored::{Contents, Stored},
    wire::Readers,
};
use std::{
    collections::{BTreeMap, BTreeSet, HashSet, VecDeque, btree_map},
    mem,
    sync::Arc,
    time::Duration,
};
use upkeep::Upkeep;

pub struct Manager {
    identity: Arc<Identity>,
    shelf: Shelf,
    checker: fn(&Blob) -> Check,
    entries: BTreeMap<BlobId, Entry>,
    groups: BTreeMap<Purpose, groups::Group>,
    loans: BTreeMap<BlobId, loans::Loan>,
    /// They may be named before their blob has an entry.
    readers: BTreeMap<BlobId, Readers>,
    access: Arc<sealrun_protocol::policy::Readers>,
    replicator: Replicator,
    sessions: Sessions,
    fills: Fills,
    pulls: Pulls,
    upkeep: Upkeep,
    /// Nothing is sent before that, or the first connection would seem to have lost it.
    was_up: bool,
    intake: inputs::Intake,
    offers: offers::Offers,
    /// Only in a pool.
    passing: Option<passing::Passing>,
    /// Blobs that the mirrors can repair.
    to_repair: BTreeSet<BlobId>,
    /// Blobs whose files are being deleted, with the calls that must wait for that.
    removing: BTreeMap<BlobId, Vec<Call>>,
    members: Vec<Address>,
    swept: bool,
    /// What the sweep spares, until the disk has been listed.
    live: HashSet<BlobId>,
    /// The blobs that [`BlobEvent::Mirrored`] waits for, while it is owed.
    unsettled: Option<BTreeSet<BlobId>>,
    /// The number of a [`Call::ConfirmReaders`] that awaits its answer.
    confirming: Option<u64>,
    /// Likewise of a [`Call::Recount`].
    recounting: Option<u64>,
    /// New results for which the mirrors have no room.
    refused: BTreeSet<BlobId>,
    /// The bytes that this disk lacks of each blob that it should have, and that may come back.
    returning: BTreeMap<BlobId, u64>,
    admissions: returning::Admissions,
    said_full: bool,
    said_give_way: bool,
    said_copying_at: Duration,
    /// `None` until the present members have been counted.
    said_short: Option<usize>,
    outputs: VecDeque<Output>,
    /// Tells this process's requests to read a segment from an earlier one's.
    run: Option<u64>,
    rng: Rng,
    now: Duration,
}

struct Entry {
    /// `None` while it is being packed.
    blob: Option<Arc<Blob>>,
    count: u32,
    stored: Arc<Stored>,
    /// `None` while the disk is being asked.
    local: Option<Pieces>,
    /// A client is to supply it.
    upload: bool,
    /// A client supplied it.
    is_input: bool,
    /// It is a job's input, even if an earlier run of the worker took the upload.
    feeds_job: bool,
    /// An accepted job may rely on it.
    was_kept: bool,
    /// It has lacked pieces since its last unpacking began.
    was_incomplete: bool,
    /// It is an input that nobody needs for now.
    parked: bool,
    /// While it is one of an unfinished job's.
    segment: Option<segments::Segment>,
    /// Jobs that await `Kept` or `Lost`.
    waiting: Vec<Purpose>,
    unpacks: Vec<Unpack>,
    /// What those read of it, where they have said so.
    picked: Pieces,
    /// Storing its pieces has failed, and waits for the next retry.
    is_faulty: bool,
    /// Failures to store its pieces, since the last success.
    failed_stores: u32,
    /// An I/O error may hide pieces that this disk has.
    has_unread: bool,
    /// An [`Operation::Load`] is trying them again.
    is_loading: bool,
    verification: inputs::Verification,
    /// When the mirrors were last asked because this disk lacks it.
    missed_at: Option<Duration>,
    /// The most pieces that the present members have had between them.
    most_copied: usize,
    /// It is all of a job's result, and no quorum has had all of it yet.
    is_new_result: bool,
    /// In the last [`BlobEvent::Copied`].
    said_copied: u32,
}

impl Manager {
    /// `checker` is [`super::check_hashes`], unless the pieces are simulated.
    pub fn new(
        identity: Arc<Identity>,
        shelf: Shelf,
        checker: fn(&Blob) -> Check,
        mut rng: Rng,
        now: Duration,
    ) -> Self {
        Self {
            sessions: Sessions::new(identity.clone(), rng.fork()),
            identity,
            shelf,
            checker,
            entries: BTreeMap::new(),
            groups: BTreeMap::new(),
            loans: BTreeMap::new(),
            readers: BTreeMap::new(),
            access: Arc::default(),
            replicator: Replicator::default(),
            fills: Fills::new(rng.fork()),
            pulls: Pulls::default(),
            upkeep: Upkeep::new(now),
            was_up: false,
            intake: Default::default(),
            offers: Default::default(),
            passing: None,
            to_repair: BTreeSet::new(),
            removing: BTreeMap::new(),
            members: Vec::new(),
            swept: false,
            live: HashSet::new(),
            unsettled: None,
            confirming: None,
            recounting: None,
            refused: BTreeSet::new(),
            returning: BTreeMap::new(),
            admissions: Default::default(),
            said_full: false,
            said_give_way: false,
            said_copying_at: now,
            said_short: None,
            outputs: VecDeque::new(),
            run: None,
            rng,
            now,
        }
    }

    pub fn handle(&mut self, event: Event, now: Duration) {
        self.now = now;
        match event {
            Event::Call(call) => self.handle_call(call),
            Event::Packing { id, count, stored } => {
                if !self.entries.contains_key(&id) {
                    self.insert(id, count, stored, true);
                }
            }
            Event::Held(id, Contents { held, .. }) if self.loans.contains_key(&id) => {
                self.handle_loan_held(id, held)
            }
            Event::Held(id, Contents { held, has_unread }) => {
                if self.entries.get(&id).is_some_and(|entry| entry.is_input || entry.feeds_job) {
                    let count: usize = held.iter().map(|range| range.len()).sum();
                    self.emit(BlobEvent::Received(id, (count * SLOT_BYTES) as u64));
                }
                self.note_damage(id, &held);
                self.update(id, |entry| (entry.local, entry.has_unread) = (Some(held), has_unread));
            }
            Event::Unreadable(id) => self.update(id, |entry| {
                entry.has_unread |= entry.local.is_none();
                entry.local.get_or_insert_default();
            }),
            Event::Loaded(id) => _ = self.entries.entry(id).and_modify(|it| it.is_loading = false),
            Event::Verified(id) => {
                self.update(id, |entry| entry.verification = inputs::Verification::EndedAt(now))
            }
            Event::Found(found) => self.sweep(found),
            Event::Stored { id, transfer, .. } if !self.fills.is_current(id, transfer) => {}
            Event::Stored { id, batch, bad, .. } if self.loans.contains_key(&id) => {
                self.handle_loan_stored(id, batch, bad)
            }
            Event::Stored { id, batch, bad, .. } => self.handle_stored(id, batch, bad),
            Event::Answer(event) => self.emit(event),
            Event::Unremoved(id) => self.upkeep.remove_later(id, now),
            Event::Removed(id) => {
                let calls = self.removing.remove(&id).unwrap_or_default();
                calls.into_iter().for_each(|call| self.handle_call(call));
            }
            Event::Unpacked(unpack, result) => self.handle_unpacked(unpack, result),
        }
    }

    pub fn advance(&mut self, now: Duration) {
        self.now = now;
        self.keep_up();
        self.replicator.place_blobs(now);
        self.announce();
        self.start_repairs();
        self.advance_inputs();
        if self.was_up {
            self.fills.advance(&mut self.outputs, now);
        }
    }

    /// Whether the shell must open the link, if it has not yet.
    pub fn needs_link(&self) -> bool {
        !self.entries.is_empty()
            || self.replicator.poll_timeout().is_some()
            || !self.loans.is_empty()
    }

    /// Each order is stamped with `now`, which tells later ones from earlier ones.
    pub fn poll_output(&mut self, now: Duration) -> Option<Output> {
        self.outputs.pop_front().or_else(|| {
            let step = self.was_up.then(|| self.replicator.poll_step(now))??;
            let find = |id| self.shelf.to_send(id);
            Some(Output::Dispatch(Outgoing::new(step, find, self.sessions.clone())))
        })
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        let on_link = [self.replicator.poll_timeout(), self.fills.poll_timeout()];
        let on_link = on_link.into_iter().flatten().filter(|_| self.was_up);
        on_link.chain([self.upkeep_at()]).min()
    }

    fn handle_call(&mut self, call: Call) {
        let removed = call.blobs().into_iter().find(|id| self.removing.contains_key(id));
        if let Some(deferred) = removed.and_then(|id| self.removing.get_mut(&id)) {
            return deferred.push(call);
        }
        match call {
            Call::SetMirrors(members, former) => self.set_mirrors(members, former),
            Call::SetLabsOwn(mirrors) => self.replicator.set_labs_own(mirrors),
            Call::LeaveInputsOnMirrors => self.passing = Some(Default::default()),
            Call::Ping => self.ping(),
            Call::Doubt(_) if self.entries.is_empty() => {}
            Call::Doubt(mirror) => self.handle_restart(mirror),
            Call::SetNodes(nodes) => self.replicator.set_nodes(&nodes),
            Call::Keep(Purpose::Retained, blobs) => {
                self.admissions.said = None;
                blobs.iter().for_each(|blob| self.end_segment(blob.id));
                blobs.into_iter().for_each(|blob| _ = self.adopt(blob, false))
            }
            Call::Keep(purpose, blobs) => self.keep(purpose, blobs, None),
            Call::Expect(purpose, user, blobs) => self.expect(purpose, user, blobs),
            Call::Allow(allowance) => self.admit(allowance),
            Call::Join(job, id) => self.replicator.families.join(id, job),
            Call::KeepSegment { job, blob, is_early } => self.keep_segment(job, blob, is_early),
            Call::Complete(id) => self.complete_segment(id),
            Call::QueueForRoom(blobs) => self.replicator.queue_for_room(&blobs, self.now),
            Call::Borrow(borrow) => self.borrow(*borrow),
            Call::GiveBack(job, copy) => self.give_back(job, copy),
            Call::List(job, payload, pick) => {
                let stored = self.stored(&payload, pick.copy);
                self.outputs.push_back(Output::Disk(Operation::Find(job, payload, pick, stored)));
            }
            Call::Unpack(unpack) => self.unpack(unpack),
            Call::Park(id) => self.park(id),
            Call::Evict(id) => self.evict(id),
            Call::SetReaders(id, readers) => {
                let readers = Readers::new(&readers).expect("a job has a user");
                self.readers.insert(id, readers.clone());
                self.replicator.set_readers(id, readers, self.now);
            }
            Call::ConfirmReaders(number) => self.confirming = Some(number),
            Call::Recount(number) => {
                self.recounting = Some(number);
                // This worker may never run again, and only it can ask for a spare copy.
                for id in std::mem::take(&mut self.upkeep.uncollected).into_keys() {
                    self.replicator.set_spare(id, true, self.now);
                }
                self.replicator.recount(self.now);
                self.emit(BlobEvent::Reread(self.replicator.reread_by()));
            }
            Call::SetAccess(access) => self.access = access,
            Call::Push(id, client) => self.replicator.pushes.add(id, client, self.now),
            Call::Uncollected(blobs) => self.await_collection(blobs),
            Call::Delivered(id) => {
                self.replicator.pushes.remove(id);
                self.upkeep.uncollected.remove(&id);
                self.replicator.set_spare(id, false, self.now);
            }
            Call::Forget(id) => self.forget(id),
            Call::Sweep(live) => {
                (self.swept, self.live) = (true, live);
                self.await_settling();
                self.outputs.push_back(Output::Disk(Operation::List));
            }
            Call::FindStrays => self.upkeep.list_soon(),
            Call::DropStrays(mut ids) => {
                // A call that waits for a file's removal may be about to keep any of its blobs again.
                let deferred = self.removing.values().flatten().filter(|it| it.keeps_blobs());
                let wanted = BTreeSet::from_iter(deferred.flat_map(Call::blobs));
                ids.retain(|id| !wanted.contains(id));
                self.replicator.drop_strays(ids, self.now)
            }
        }
    }

    fn set_mirrors(&mut self, members: Vec<PublicKeys>, former: Vec<PublicKeys>) {
        let addresses =
            |keys: &[PublicKeys]| keys.iter().map(PublicKeys::address).collect::<Vec<_>>();
        (self.members, self.said_short) = (addresses(&members), None);
        self.replicator.set_mirrors(&self.members, &addresses(&former), self.now);
        self.entries.values_mut().for_each(|entry| entry.most_copied = 0);
        let in_use: Vec<_> = self.replicator.mirrors().collect();
        self.sessions.set_mirrors([members, former].concat(), &in_use);
        // Each begins again with the new sources, since a former member drops what it has passed on.
        let uploads = self.entries.iter().filter(|(_, it)| it.upload).map(|(&id, _)| id);
        let pulled = self.repairs().chain(uploads.filter(|&id| self.fills.is_pulling(id)));
        Vec::from_iter(pulled).into_iter().for_each(|id| self.stop_filling(id));
        self.await_settling();
    }

    /// Makes sure that the blob has an entry. `None` if it is malformed, or its ID is another's.
    fn adopt(&mut self, blob: Blob, upload: bool) -> Option<BlobId> {
        let (id, count) = (blob.id, Shape::of_any(&blob).ok()?.pieces());
        if !self.entries.contains_key(&id) {
            let stored = self.shelf.put(id);
            self.insert(id, count, stored.clone(), false);
            self.returning.extend((!upload).then(|| (id, self.entries[&id].missing_bytes())));
            self.outputs.push_back(Output::Disk(Operation::Load(id, stored)));
        }
        let entry = self.entries.get_mut(&id)?;
        let is_same = **entry.blob.get_or_insert_with(|| blob.clone().into()) == blob;
        if is_same && mem::take(&mut entry.parked) {
            self.replicator.track(id, count, false, self.now);
            entry.verification = inputs::Verification::Due;
        }
        entry.is_input |= upload && is_same;
        entry.was_kept |= !upload;
        entry.upload |= upload && is_same && !entry.is_whole();
        is_same.then_some(id)
    }

    fn insert(&mut self, id: BlobId, count: u32, stored: Arc<Stored>, packing: bool) {
        self.replicator.track(id, count, packing, self.now);
        if let Some(readers) = self.readers.get(&id).cloned() {
            self.replicator.set_readers(id, readers, self.now);
        }
        let entry = Entry {
            blob: None,
            count,
            stored,
            local: packing.then(Pieces::new),
            upload: false,
            is_input: false,
            feeds_job: false,
            was_kept: false,
            was_incomplete: false,
            parked: false,
            segment: None,
            waiting: Vec::new(),
            unpacks: Vec::new(),
            picked: Pieces::new(),
            is_faulty: false,
            failed_stores: 0,
            has_unread: false,
            is_loading: false,
            verification: inputs::Verification::Due,
            missed_at: None,
            most_copied: 0,
            is_new_result: packing,
            said_copied: 0,
        };
        self.entries.insert(id, entry);
        self.upkeep.note_new_blob(self.now);
    }

    fn update(&mut self, id: BlobId, change: impl FnOnce(&mut Entry)) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        change(entry);
        if entry.has_unread {
            self.upkeep.retry_soon(self.now);
        }
        self.returning.entry(id).and_modify(|bytes| *bytes = entry.missing_bytes());
        self.replicator.set_local(id, entry.local.clone().unwrap_or_default());
        self.go_on(id);
    }

    /// An upload stays, for a later request to name again.
    fn sweep(&mut self, found: Vec<(BlobId, Option<u64>)>) {
        let live = mem::take(&mut self.live);
        for (id, uploaded) in found {
            match uploaded {
                // A job may have taken it since the sweep was asked for.
                _ if live.contains(&id) || self.shelf.get(id).is_some() => {}
                Some(bytes) => self.emit(BlobEvent::Parked(id, bytes)),
                None => self.forget(id),
            }
        }
    }

    /// Another copy of the worker may have accepted a job with these inputs, which only a commit rules out.
    fn park(&mut self, id: BlobId) {
        self.end_passing(id);
        self.passing.iter_mut().for_each(|it| _ = it.carried.remove(&id));
        self.settle(id);
        self.stop_filling(id);
        self.returning.remove(&id);
        self.replicator.untrack(id);
        self.intake.remove(id);
        if let Some(entry) = self.entries.get_mut(&id) {
            (entry.parked, entry.upload, entry.is_new_result) = (true, false, false);
            mem::take(&mut entry.waiting).into_iter().for_each(|purpose| self.dissolve(purpose));
        }
    }

    fn forget(&mut self, id: BlobId) {
        self.evict(id);
        self.replicator.forget(id, self.now);
    }

    fn evict(&mut self, id: BlobId) {
        self.park(id);
        self.readers.remove(&id);
        self.upkeep.uncollected.remove(&id);
        for unpack in self.entries.remove(&id).into_iter().flat_map(|entry| entry.unpacks) {
            self.emit(not_unpacked(unpack.job));
        }
        self.remove(id);
    }

    fn remove(&mut self, id: BlobId) {
        if let btree_map::Entry::Vacant(removing) = self.removing.entry(id) {
            removing.insert(Vec::new());
            self.outputs.push_back(Output::Disk(Operation::Remove(id, self.shelf.take(id))));
        }
    }

    fn ids(&self) -> Vec<BlobId> {
        self.entries.keys().copied().collect()
    }

    fn emit(&mut self, event: BlobEvent) {
        self.outputs.push_back(Output::Worker(event));
    }
}

impl Entry {
    fn is_awaited(&self) -> bool {
        !self.waiting.is_empty() || self.segment.as_ref().is_some_and(|it| !it.is_early)
    }

    /// As against a segment of a tree, which has no hashes of its own.
    fn is_one_blob(&self) -> bool {
        self.blob.as_ref().is_some_and(|blob| !blob.chunks.is_empty())
    }

    /// Whether the disk has said what it has.
    fn is_known(&self) -> bool {
        self.local.is_some() && self.verification != inputs::Verification::Running
    }

    fn missing_bytes(&self) -> u64 {
        let held: usize = self.local.iter().flat_map(Pieces::iter).map(|range| range.len()).sum();
        ((self.count as usize).saturating_sub(held) * SLOT_BYTES) as u64
    }

    fn is_whole(&self) -> bool {
        self.local.as_ref().is_some_and(|local| covers(local, 0..self.count))
    }
}

fn not_unpacked(job: JobId) -> BlobEvent {
    let why = "neither the worker's disk nor its mirrors have the inputs";
    BlobEvent::Unpacked { job, result: Err(why.into()) }
}
