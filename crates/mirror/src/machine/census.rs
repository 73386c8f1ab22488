//! Shows the store to the [census](crate::census), in steps that hold up no commit for long.

use super::{Mirror, has_gone_back};
use crate::{
    Error,
    census::{Handovers, Held, Members, Reading, Report},
    registers,
};
use sealrun_protocol::{
    Address, Now, handover::SetId, left::is_tray, policy::Policy, route::LinkCommand,
};
use sealrun_storage::Disk;
use std::{collections::BTreeMap, time::Duration};

const REVIEW_EVERY: Duration = Duration::from_secs(1);
const STEP_PAUSE: Duration = Duration::from_millis(5);
/// A step looks at this many logs in memory, or reads and verifies 32 policies.
const STEP_COST: usize = 2048;
const POLICY_COST: usize = STEP_COST / 32;

#[derive(Default)]
pub(super) struct Reviews {
    due_at: Duration,
    /// Where the review that is under way goes on.
    from: Option<Address>,
    /// The entry of each policy that was read, and its log's term and set then. Only a later term
    /// can put another entry in that place.
    read: BTreeMap<Address, (Option<u64>, u64, Option<SetId>)>,
}

impl<D: Disk> Mirror<D> {
    /// Visits every worker that is short, so call it for reports and not for each message.
    pub fn census(&self, now: Now) -> Report {
        let mut with_items = self.left.workers();
        with_items.retain(|&worker| {
            !self.surveyor.has_moved(worker) && !self.surveyor.is_settled(worker)
        });
        let are_registers_copied = self.registers.may_lose_a_disk();
        let report = self.census.report(&with_items, now.tick);
        let counted_at = report.counted_at.min(self.probes.passed_at);
        let unread = self.surveyor.count_unread(now.tick);
        Report { are_registers_copied, counted_at, unread, ..report }
    }

    /// [`Report::unread`] then says how far that has come.
    pub fn read_other_copies(&mut self, reading: Reading, now: Now) {
        match reading {
            Reading::Begin => self.surveyor.begin_reading(now.tick),
            Reading::Prolong => self.surveyor.prolong_reading(now.tick),
        }
    }

    /// Has every mirror count, and probe its disk, unless it has since then. Returns whether all have.
    pub fn recount(&mut self, since: Duration) -> bool {
        self.probes.want(since);
        self.census.recount(since) && self.probes.passed_at >= since
    }

    /// The institute of each worker, by which the census names it.
    pub fn set_institutes(&mut self, institutes: BTreeMap<Address, String>) {
        self.census.set_institutes(institutes);
    }

    /// Call it before a worker's call. A repair is not new work, so no institute's quota stops it.
    pub(super) fn admit_repair(&mut self, worker: Address) {
        if self.store.worker(&worker).is_none_or(|log| log.bytes == 0)
            && let Some(bytes) = self.census.repair_bytes(worker)
        {
            self.space.allow_repair(worker, bytes);
        }
    }

    pub(super) fn census_timeout(&self) -> Option<Duration> {
        let review_at =
            if self.census.needs_review() { Duration::ZERO } else { self.reviews.due_at };
        let due_at = self.census.poll_timeout().map_or(review_at, |at| at.min(review_at));
        self.census.is_listed().then_some(due_at)
    }

    pub(super) fn advance_census(&mut self, now: Now) -> Result<(), Error> {
        if self.census.needs_review() {
            (self.reviews.due_at, self.reviews.from) = (now.tick, None);
        }
        if self.census.is_listed() && self.reviews.due_at <= now.tick {
            self.review_some(now)?;
            self.reviews.due_at = now.tick + self.reviews.from.map_or(REVIEW_EVERY, |_| STEP_PAUSE);
        }
        while let Some((mirror, worker)) = self.census.poll_behind() {
            self.send_chain(mirror, worker);
        }
        while let Some(poll) = self.census.poll_datagram(now.tick) {
            self.commands.push_back(LinkCommand::Send(poll));
        }
        Ok(())
    }

    fn review_some(&mut self, now: Now) -> Result<(), Error> {
        if self.reviews.from.is_none() {
            self.census.begin_review();
            self.space.keep_repairs(|worker| self.census.repair_bytes(worker).is_some());
        }
        let logs = self.store.index.workers.range(self.reviews.from.take().unwrap_or_default()..);
        let journals = logs.filter(|(at, log)| !is_tray(at) && !registers::is_register(log));
        let mut cost = 0;
        for worker in Vec::from_iter(journals.map(|(&worker, _)| worker).take(STEP_COST + 1)) {
            if cost >= STEP_COST {
                self.reviews.from = Some(worker);
                return Ok(());
            }
            cost += self.review(worker, now)?;
        }
        self.census.end_review();
        Ok(())
    }

    /// Returns what that cost.
    pub(super) fn review(&mut self, worker: Address, now: Now) -> Result<usize, Error> {
        let held = self.journal_of(worker)?;
        let has_read = matches!(held, Held::Journal { members: Some(_), .. });
        self.census.handle_worker(worker, held, self.is_short_of_copies(worker));
        if self.census.is_uneven(worker) {
            self.steward.watch(worker, now.tick + REVIEW_EVERY);
        }
        Ok(if has_read { POLICY_COST } else { 1 })
    }

    fn journal_of(&mut self, worker: Address) -> Result<Held, Error> {
        let Some(log) = self.store.worker(&worker) else { return Ok(Held::Nothing) };
        let (own, acceptor) = (self.identity.address(), log.acceptor.as_deref());
        let newest = acceptor.map(|it| it.chain().newest());
        let set = newest.map(|it| it.id);
        if log.bytes == 0 || log.successors.is_some() {
            self.reviews.read.remove(&worker);
            return Ok(match (&log.successors, log.retired_in.zip(log.retired_at)) {
                (Some(all), _) if all.is_empty() => Held::Dropped,
                (Some(all), Some(at)) => Held::Moved(Members::of_successors(all.clone(), at), set),
                _ if let Some(to) = newest.filter(|it| !it.names(own)) => {
                    Held::Moved(Members::of_successors(to.addresses().collect(), (0, 0)), set)
                }
                _ => Held::Nothing,
            });
        }
        let (end, place) = ((log.last.term, log.last.seq), log.slip_entry(&Policy::tag()));
        let (bytes, is_restored) = (log.used_bytes(), has_gone_back(self.restore, log.level_since));
        let last_withheld = log.results.as_ref().and_then(|it| Some(it.lacks?.1));
        let mut members = None;
        let is_under_way = acceptor.is_some_and(|it| {
            it.tenure().sealed.is_some() || it.needs_copy(own) && !it.chain().newest().names(own)
        });
        let is_due = set.is_some() && log.is_in_doubt(self.restore);
        let handovers = Handovers { set, is_under_way, is_due };
        if self.reviews.read.insert(worker, (place, end.0, set)) != Some((place, end.0, set)) {
            let policy = self.held_policy(worker)?;
            members = Some(policy.map(|(policy, _)| Members::of(&policy)).unwrap_or_default());
        }
        Ok(Held::Journal { members, end, last_withheld, bytes, is_restored, handovers })
    }
}
