//! A record changes the state at once, and the world only once it is committed.

use super::{
    Result, Worker,
    commits::{self, Step},
    key_list::Listing,
    sessions::NO_SESSION,
};
use crate::state::{UNWRITTEN, record::Record};
use sealrun_protocol::{
    JobId, SessionId, codec,
    job::{Statement, Verdict},
    mailbox::Slip,
    signed::Signed,
};
use sealrun_storage::Disk;
use std::{mem, time::Duration};

impl<D: Disk> Worker<D> {
    pub(super) fn record(&mut self, record: Record) -> Result {
        let bytes = commits::stored_len(&record);
        let listing = Listing::of(&record);
        self.reserve(bytes + listing.map_or(0, Listing::bytes))?;
        self.policy.note_record(&record);
        self.doubt_deposits(&record)?;
        self.state.apply(&record, UNWRITTEN);
        self.commits.push(record, bytes);
        listing.map_or(Ok(()), |listing| self.add_to_list(listing))
    }

    /// The next `spare` bytes of records will share its entry.
    pub(super) fn leave_slip(&mut self, slip: Slip, spare: usize) -> Result {
        let bytes = codec::encoded_len(&slip);
        self.reserve(bytes + spare)?;
        self.commits.push_slip(slip, bytes);
        Ok(())
    }

    /// Opens a batch in which the next `bytes` of records commit together or not at all.
    pub(super) fn reserve(&mut self, bytes: usize) -> Result {
        if !self.commits.fits(bytes) {
            self.append_batch()?;
        }
        if !self.commits.is_open() {
            let reading = self.state.clock.reading(self.journal.committed());
            self.state.clock.apply(reading);
            self.commits.open(reading);
        }
        Ok(())
    }

    /// A statement for a record.
    pub(super) fn draft(&mut self, job: JobId, verdict: Verdict) -> Signed {
        self.totals.count(&verdict);
        commits::draft(&Statement { job, time_ms: self.state.clock.time_ms(), verdict })
    }

    /// Makes a statement that follows from what is recorded already, and so needs no record.
    pub(super) fn declare(&mut self, session: SessionId, job: JobId, verdict: Verdict) {
        let time_ms = self.state.clock.time_ms();
        self.state.cancel_sets.note_declared(job);
        match session {
            NO_SESSION => self.left.is_declared = true,
            _ => self.commits.declare(session, &Statement { job, time_ms, verdict }),
        }
    }

    pub(super) fn after_commit(&mut self, step: Step) {
        if let Some(step) = self.commits.defer(step) {
            self.take_step(step);
        }
    }

    pub(super) fn flush_at(&self) -> Option<Duration> {
        self.commits.flush_at(self.scheduler.busy_gap(self.commits.times()))
    }

    /// Whether the next flush will make an entry of the open batch.
    pub(super) fn is_flush_due(&self) -> bool {
        self.commits.is_open() && self.flush_at() <= Some(self.now.tick)
    }

    pub(super) fn flush(&mut self) -> Result {
        self.commits.sign_declarations().for_each(|reply| self.after_commit(reply));
        if self.flush_at().is_some_and(|at| at <= self.now.tick) {
            self.append_batch()?;
            self.commits.flush(&mut self.journal, self.now)?;
        }
        Ok(())
    }

    pub(super) fn append_batch(&mut self) -> Result {
        if self.commits.is_open() {
            let Self { commits, journal, state, sessions, rng, .. } = self;
            let waiting =
                |job| sessions.waiting_client(job).filter(|_| !state.pools.is_child(&job));
            let (batch, keys) = commits.append(journal, &state.clock, waiting, rng, self.now)?;
            sessions.note_ahead(keys);
            batch.records.iter().for_each(|record| state.apply(record, batch.seq));
            batch.starts().for_each(|job| self.scheduler.note_start_appended(job, batch.seq));
        }
        Ok(())
    }

    pub(super) fn release_committed(&mut self) {
        while let Some(mut batch) = self.commits.pop_committed(&self.journal, self.now) {
            let (now, patience) = (self.now.tick, self.deposit_patience());
            self.mailbox.note_committed((batch.seq, &batch.records), &self.state, now, patience);
            self.scheduler.gate.committed.extend(batch.starts());
            mem::take(&mut batch.steps).into_iter().for_each(|step| self.take_step(step));
            for record in &batch.records {
                if let Record::Stored(stored) = record {
                    self.sessions.publish_stored(stored.job);
                }
                if let Some(job) = record.ended() {
                    self.spill.note_ended(&job);
                    self.lending.note_ended(job);
                    self.sources.note_ended(job);
                    self.outflows.note_ended(job, self.state.blobs.get(&job));
                }
                // It may be a left request that a step has named.
                if let Record::Settled(head, _) = record {
                    self.lending.note_ended(head.job);
                    self.sources.note_ended(head.job);
                }
                // A blob's list is dated by its job's first entry, which compaction moves.
                if let Some(job) = record.ended()
                    && let Some(blobs) = self.state.blobs.get(&job)
                {
                    self.name_readers(job, blobs.clone());
                }
            }
            for (job, statement, last) in batch.records.iter().filter_map(Record::statement) {
                if !(last && self.is_withheld(&job)) {
                    self.sessions.publish(job, statement, last);
                }
            }
        }
    }

    /// Whether the job's outcome may not be told yet, even if it is committed.
    pub(super) fn is_withheld(&self, job: &JobId) -> bool {
        self.awaits_its_key(job) || self.mailbox.untold.holds(job)
    }

    /// Call it when one reason to withhold the outcome has ended.
    pub(super) fn publish_outcome(&mut self, job: JobId) {
        if !self.is_open(job) && self.state.jobs.contains_key(&job) && !self.is_withheld(&job) {
            self.sessions.publish_stored(job);
        }
    }

    pub(super) fn take_step(&mut self, step: Step) {
        match step {
            Step::Reply(session, message) => self.sessions.send(session, message),
            Step::Erase(job, result) => self.erase(job, result),
            Step::Deposit(job) => self.mailbox.note_owed(job),
            Step::Deposited(job) => self.handle_deposited(job),
            Step::Unpin(job) => self.unpin(job, self.state.clock.time_ms()),
            Step::DropLeft(item) => self.journal.drop_left(item),
            Step::Claims(due) => self.handle_claims_committed(due),
            Step::Order(member, order) => self.executor.order(member, order),
            Step::Heard(member) => self.executor.note_committed(member),
            Step::Effect(effect) => self.effects.push_back(effect),
        }
    }
}
