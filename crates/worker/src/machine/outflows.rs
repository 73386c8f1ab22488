//! Joins each job's [`Outflow`] to the journal, the blob store and the account of space.

use super::{
    Disposable, Effect, RECHECK, Result, Room, Worker,
    commits::Step,
    packing::{LARGE_SHARE, Resuming},
    scheduler::Stage,
    space::sealed,
};
use crate::{
    blobs::{Call, Purpose, Worked},
    outflow::{Facts, Flow, Outflow},
};
use sealrun_protocol::{
    BlobId, JobId, Now, SessionId, job::Payload, message::WorkerMessage, quorum,
};
use sealrun_storage::Disk;
use sealrun_transfer::segment::{Sealer, Table};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

#[derive(Default)]
pub struct Outflows {
    all: BTreeMap<JobId, Outflow>,
    /// When each running job gets one. Most have ended by then.
    first_looks: BTreeMap<JobId, Duration>,
    /// Those that have news.
    due: BTreeSet<JobId>,
    /// The folders that go once their outflows have closed, and whether each may get holes first.
    folders: BTreeMap<JobId, (Disposable, bool)>,
    /// The result that comes first, since the mirrors have been full.
    first: Option<JobId>,
    /// Its output, as the blob store last heard it.
    queued: Option<Payload>,
    /// Another worker's result comes before all of these.
    pub gives_way: bool,
    pub resuming: Resuming,
    /// One has closed, and the blob store has yet to say whether this disk lacks any of its result.
    pub is_uncounted: bool,
    /// The ended jobs that have tables on the disk, until the folders have been listed.
    pub ended_with_tables: BTreeSet<JobId>,
}

impl Outflows {
    pub fn get(&self, job: JobId) -> Option<&Outflow> {
        self.all.get(&job)
    }

    pub fn tell(&mut self, job: JobId, news: impl FnOnce(&mut Outflow)) {
        self.due.extend(self.all.get_mut(&job).map(news).map(|()| job));
    }

    pub fn note_running(&mut self, job: JobId, now: Duration) {
        self.first_looks.entry(job).or_insert(now + RECHECK / 2);
    }

    pub fn note_exit(&mut self, job: JobId) {
        self.first_looks.remove(&job);
        self.tell(job, Outflow::handle_exit);
    }

    /// Gives the folder back, unless the job's outflow still needs it.
    pub fn hold(&mut self, folder: Disposable, may_release: bool) -> Option<Disposable> {
        if !self.get(folder.job()).is_some_and(Outflow::is_verified) {
            return Some(folder);
        }
        self.folders.insert(folder.job(), (folder, may_release));
        None
    }

    /// The job's outcome is committed, and names these blobs.
    pub fn note_ended(&mut self, job: JobId, blobs: Option<&Vec<BlobId>>) {
        self.first_looks.remove(&job);
        let may_release = self.folders.get(&job).is_some_and(|&(_, may_release)| may_release);
        self.tell(job, |it| it.handle_committed(blobs.map_or(&[], |it| it), may_release));
    }

    /// What the job's segments take of the mirrors already.
    pub fn on_mirrors(&self, job: JobId) -> Room {
        Room { disk: 0, mirrors: sealed(self.get(job).map_or(0, Outflow::delivered)) }
    }

    /// What to tell the blob store, if the output that comes first has changed.
    fn queue(&mut self, first: Option<&Payload>) -> Option<Call> {
        (self.queued.as_ref() != first).then(|| {
            self.queued = first.cloned();
            Call::QueueForRoom(first.map(Payload::blobs).unwrap_or_default())
        })
    }

    /// The most that is being written of signed results' copies, which have no promise any longer.
    fn bytes_from_folders(&self) -> u64 {
        let closing = self.all.values().filter(|it| it.is_closing());
        closing.map(Outflow::bytes_under_way).sum::<u64>() + self.resuming.bytes_under_way()
    }

    pub fn is_closing(&self) -> bool {
        self.is_uncounted || self.all.values().any(Outflow::is_closing)
    }

    pub fn poll_timeout(&self, now: Duration) -> Option<Duration> {
        let timers = self.all.values().filter_map(Outflow::poll_timeout);
        let timers = timers.chain(self.resuming.poll_timeout());
        timers.chain(self.first_looks.values().copied()).chain(self.due.first().map(|_| now)).min()
    }
}

impl<D: Disk> Worker<D> {
    /// The answer to [`Effect::Segments`].
    pub fn handle_worked(&mut self, job: JobId, worked: Worked, now: Now) {
        self.set_time(now);
        if let Worked::Resumed(is_whole) = worked {
            return self.outflows.resuming.handle_resumed(job, is_whole);
        }
        let is_running = self.scheduler.get(&job).is_some_and(|it| it.is_launched());
        if !is_running && matches!(worked, Worked::Planned(Ok(_)) | Worked::Sealed(_, Ok(_))) {
            self.note_progress();
        }
        self.outflows.tell(job, |it| it.handle_worked(worked, now.tick));
    }

    /// Takes the tables on the disk, before [`Effect::Sweep`] is obeyed. Returns more blobs to spare.
    pub fn handle_tables(&mut self, saved: Vec<(JobId, Vec<Table>)>) -> Vec<BlobId> {
        for (job, tables) in saved {
            match self.scheduler.get(&job) {
                Some(_) => self.outflow(job).handle_tables(tables),
                None => _ = self.outflows.ended_with_tables.insert(job),
            }
        }
        self.outflows.all.values().flat_map(Outflow::blobs).collect()
    }

    pub fn sealer(&self, job: JobId) -> Sealer {
        Sealer::for_result(&self.identity, job)
    }

    /// Makes it if need be.
    pub(super) fn outflow(&mut self, job: JobId) -> &mut Outflow {
        let sealer = self.sealer(job);
        self.outflows.due.insert(job);
        self.outflows.all.entry(job).or_insert_with(|| Outflow::new(job, sealer, self.rng.fork()))
    }

    pub(super) fn advance_outflows(&mut self) -> Result {
        let now = self.now.tick;
        for (job, _) in Vec::from_iter(self.outflows.first_looks.extract_if(.., |_, at| *at <= now))
        {
            if self.takes_trees(job) {
                self.outflow(job).handle_running(now);
            }
        }
        let Outflows { all, due, .. } = &mut self.outflows;
        due.extend(
            all.iter()
                .filter(|(_, it)| it.poll_timeout().is_some_and(|at| at <= now))
                .map(|it| it.0),
        );
        // What has been written since the last time is no longer owed.
        self.count_copies(self.outflows.bytes_from_folders());
        while let Some(job) = self.outflows.due.pop_first() {
            let facts = self.facts_for(job);
            let flows = self.outflows.all.get_mut(&job).map(|it| it.advance(facts));
            flows.into_iter().flatten().try_for_each(|flow| self.follow(job, flow))?;
            let promise = self.scheduler.get(&job).map(|it| self.promise(job, it.stage()));
            if let Some(promise) = promise.filter(|it| *it != self.space.promise_to(&job)) {
                self.space.set_promise(job, promise);
            }
        }
        let (has_two_holders, retained) = (self.has_two_holders(), &self.state.blobs);
        let mut resuming = std::mem::take(&mut self.outflows.resuming);
        let is_retained = |job| retained.contains_key(&job);
        let orders =
            resuming.advance(now, has_two_holders, is_retained, || self.allowance(Room::default()));
        self.outflows.resuming = resuming;
        self.allow_copies(self.outflows.bytes_from_folders());
        let Outflows { all, is_uncounted, .. } = &self.outflows;
        self.declare_sole_copies(*is_uncounted || all.values().any(Outflow::has_tree))?;
        self.effects.extend(orders.now);
        orders.after_commit.into_iter().for_each(|it| self.after_commit(Step::Effect(it)));
        let first =
            self.first_on_mirrors().and_then(|job| match self.scheduler.get(&job)?.stage() {
                Stage::Exited(outcome) => outcome.output.as_ref(),
                _ => None,
            });
        self.effects.extend(self.outflows.queue(first).map(Effect::Blobs));
        Ok(())
    }

    /// Tells a watcher which segments it can pull already, from this one on.
    pub(super) fn announce_to(&mut self, session: SessionId, job: JobId, first: u32) {
        self.announcement(job, first).into_iter().for_each(|it| self.sessions.send(session, it));
    }

    pub(super) fn facts_for(&mut self, job: JobId) -> Facts {
        let (active, mut own) = (self.scheduler.get(&job), self.space.promise_to(&job).room.disk);
        let promised_on_mirrors = active.map_or(0, |it| it.promise.room.mirrors);
        if active.is_some_and(|it| it.is_launched()) {
            own = own.min(self.outflows.get(job).map_or(0, Outflow::allocated));
        }
        let spare = self.room_left_with(Room::on_disk(own));
        let others = self.taken_besides(job);
        Facts {
            now: self.now.tick,
            spare_disk: spare.disk.saturating_sub(others.under_way),
            allowance: self.allowance(Room::on_disk(own)),
            other_copies: others.copies,
            // One segment of the largest results is more than the share.
            lendable: match others.borrowed[1] {
                0 => u64::MAX,
                borrowed => LARGE_SHARE.saturating_sub(borrowed),
            },
            spare_on_mirrors: spare.mirrors,
            promised_on_mirrors,
            are_mirrors_full: self.outflows.gives_way || self.space.are_mirrors_full(),
            must_yield: self.outflows.gives_way
                || self.first_on_mirrors().is_some_and(|first| first != job),
            has_two_holders: self.has_two_holders(),
            will_prune: self.is_flowing(job) && self.keeps_folder(job),
        }
    }

    /// What the job's segments have yet to take of this disk, and cannot do without.
    pub(super) fn disk_for_segments(&self, job: JobId) -> u64 {
        self.outflows.get(job).map_or(0, |it| it.needed_disk(self.has_two_holders()))
    }

    pub(super) fn has_two_holders(&self) -> bool {
        quorum::size(self.journal.mirrors().count()) > 1
    }

    /// The finished result that needed least when the mirrors were last full, until it is stored.
    fn first_on_mirrors(&mut self) -> Option<JobId> {
        let rest = |job: JobId| {
            let Stage::Exited(outcome) = self.scheduler.get(&job)?.stage() else { return None };
            let of_blob = outcome.output.as_ref()?.blob().map(|blob| blob.len);
            Some((of_blob.or(self.outflows.get(job).map(Outflow::undelivered))?, job))
        };
        let first = match self.space.are_mirrors_full() {
            true => self.packers.keys().copied().filter_map(rest).min(),
            false => self.outflows.first.and_then(rest),
        };
        self.outflows.first = first.map(|(_, job)| job);
        self.outflows.first
    }

    fn follow(&mut self, job: JobId, flow: Flow) -> Result {
        match flow {
            Flow::Work(op) => self.effects.push_back(Effect::Segments(job, op)),
            Flow::Blobs(call) => self.effects.push_back(Effect::Blobs(call)),
            Flow::Began(blob) => self.name_readers(job, vec![blob]),
            Flow::Drop(blob) => {
                self.reserve(0)?;
                self.after_commit(Step::Effect(Effect::Forget(blob)));
            }
            Flow::Announce(first) => {
                self.announcement(job, first).inspect(|it| self.sessions.send_to_watchers(job, it));
            }
            Flow::Planned(tree) => self.tree_planned(job, tree)?,
            Flow::Stored => self.tree_stored(job)?,
            Flow::Changed => self.tree_changed(job)?,
            Flow::Fault(error) => self.tree_faulted(job, error)?,
            Flow::Closed { segments, rests_on_folder } => {
                self.outflows.all.remove(&job);
                let sealer = self.sealer(job);
                let blobs = Vec::from_iter(segments.iter().map(|&it| sealer.blob(it)));
                // The result may have been deleted meanwhile.
                let is_retained = self.state.blobs.contains_key(&job);
                self.outflows.is_uncounted |= is_retained && !blobs.is_empty();
                self.effects
                    .extend(is_retained.then(|| Effect::Keep(Purpose::Retained, blobs.clone())));
                match self.outflows.folders.remove(&job) {
                    Some((_, true)) if rests_on_folder => {
                        self.outflows.resuming.add(job, segments, blobs)
                    }
                    Some((_, false)) if rests_on_folder && is_retained => {
                        self.effects.push_back(Effect::Rescue(job))
                    }
                    folder => {
                        self.effects.extend(folder.map(|it| Effect::Discard(it.0)));
                        self.effects.push_back(Effect::CloseSegments(job));
                    }
                }
            }
        }
        Ok(())
    }

    fn announcement(&self, job: JobId, first: u32) -> Option<WorkerMessage> {
        Some(WorkerMessage::Early(job, self.outflows.get(job)?.announcement(first)?.into()))
    }
}
