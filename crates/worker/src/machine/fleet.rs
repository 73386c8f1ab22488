//! Reads the fleet's roster, journals it, and turns it into ordinary grants.

use super::{Result, Worker, grants::OWNER, sessions::Caller};
use crate::{
    claimant::Wait,
    fleet::{
        self, Change, Index, Lease, Planner,
        expiry::{self, Moment},
    },
    state::{
        Subject,
        record::{Owner, Reading, Record},
    },
};
use sealrun_protocol::{
    Address, JobId, Now, backoff, codec,
    coordinator::Delay,
    fleet::{Action, Fact, FactId, Grant, Kind, Mark, Offer, Order, Page, Replica, Report, Roster},
    job::Statement,
    message::WorkerMessage,
    route::LinkEvent,
};
use sealrun_storage::Disk;
use serde_json::json;
use std::{
    collections::{HashMap, HashSet},
    mem,
    time::Duration,
};

/// Administrators tell a worker of a change at once. This is for when that is lost.
const READ_INTERVAL: Duration = Duration::from_secs(300);
/// After a read that the coordinator did not answer.
const FIRST_RETRY: Duration = Duration::from_millis(500);
/// Anyone can claim to have news.
const SHORTEST_READ_INTERVAL: Duration = Duration::from_millis(200);
/// A worker with mirrors of its own must still answer while the relay's are away.
const CATCH_UP_LIMIT: Duration = Duration::from_secs(10);
/// Room for one person's records, which must commit together.
const PERSON_BYTES: usize = 128 * 1024;
/// Up to so many bytes of facts commit together. A restart works out any others from the log.
const FACT_BYTES: usize = 192 * 1024;
const LISTED_JOBS: usize = 200;
pub const BY_ORDER: &str = "cancelled by the fleet's administrator";

#[derive(Default)]
pub struct Fleet {
    /// `None` until the worker serves, and outside a fleet.
    member: Option<Member>,
    /// The grants match the settings and the roster.
    is_applied: bool,
    /// The jobs that orders cancel. One may still be in its user's outbox.
    cancelled: HashSet<JobId>,
    /// The grants of each user who has one that expires.
    expiring: HashMap<String, Vec<Grant>>,
}

struct Member {
    replica: Replica,
    /// The replica's revision that has been recorded.
    recorded: Option<u64>,
    /// The coordinator's last word in this run, and when it was asked for.
    lease: Option<(Duration, Lease)>,
    /// The reads since one had that word.
    unanswered: u32,
    is_reading: bool,
    read_at: Duration,
    next_read_at: Duration,
    /// No read has ended since the link came up or a grant expired, so the roster may lack a
    /// revocation or a renewal.
    is_stale: bool,
    is_offline: bool,
    /// The nodes that the relay last listed as down.
    away: Vec<String>,
    /// The journal says which invitations are older than each local revocation.
    is_ordered: bool,
    /// Calls wait for that read until this tick.
    stale_until: Option<Duration>,
    /// When the next grant falls in doubt or expires.
    expiry: Option<Moment>,
    /// The newest record, which commits after all the others.
    newest: Option<Subject>,
}

impl Fleet {
    pub fn has_orphans(&self) -> bool {
        self.member.as_ref().is_some_and(|member| !member.replica.orphans().is_empty())
    }
}

impl Member {
    fn has_joined(&self) -> bool {
        self.replica.own_entry().is_some_and(|entry| entry.address().is_some())
    }

    fn read_again_if_unanswered(&mut self, now: Duration) {
        let roster = self.replica.roster();
        let has_none = self.has_joined() && roster.appointment().is_none();
        let is_answered = self.replica.is_current() && roster.awaited_admins().is_empty();
        if is_answered || roster.is_left_out() || has_none {
            self.unanswered = 0;
        } else {
            self.next_read_at =
                self.next_read_at.min(now + backoff(FIRST_RETRY, self.unanswered, READ_INTERVAL));
            self.unanswered = self.unanswered.saturating_add(1);
        }
    }

    fn read_soon(&mut self) {
        if !self.is_reading {
            self.next_read_at = self.next_read_at.min(self.read_at + SHORTEST_READ_INTERVAL);
        }
    }
}

impl<D: Disk> Worker<D> {
    pub(super) fn handle_fleet_link(&mut self, event: &LinkEvent) {
        let Some(member) = &mut self.fleet.member else { return };
        member.replica.handle_link(event, self.now);
        member.is_offline |= matches!(event, LinkEvent::Down(_));
        if let LinkEvent::Mirrors(list) = event {
            member.away =
                list.iter().filter(|it| !it.up).map(|it| format!("{:?}", it.node)).collect();
        } else if *event == LinkEvent::Up {
            member.is_offline = false;
            self.await_roster();
        }
    }

    fn await_roster(&mut self) {
        let until = Some(self.now.tick + CATCH_UP_LIMIT);
        self.fleet.member.iter_mut().for_each(|member| member.stale_until = until);
        self.doubt_roster();
    }

    /// Administrators reach the worker by its serving link alone, so it may have missed their news.
    pub(super) fn doubt_roster(&mut self) {
        if let Some(member) = &mut self.fleet.member {
            (member.next_read_at, member.is_stale) = (self.now.tick, true);
        }
    }

    /// While this holds, no job starts, however long that takes.
    pub(super) fn is_roster_stale(&self) -> bool {
        let member = self.fleet.member.as_ref();
        self.config.fleet.is_some() && member.is_none_or(|member| member.is_stale)
            || self.is_expiry_due()
    }

    /// Why the worker has had no word on its roster for too long. No job starts then either.
    pub(super) fn awaited_coordinator(&self) -> Option<Wait> {
        let member @ Member { replica, lease, .. } = self.fleet.member.as_ref()?;
        let lease = lease.map(|it| it.1).or(self.state.fleet.lease(replica.membership().fleet));
        let is_due = lease.is_none_or(|it| it.has_run_out(self.lease_from(self.now)));
        // The fleet gives no grant on a worker that has yet to join, or has been removed.
        let admins = (is_due && member.has_joined()).then(|| replica.roster().awaited_admins())?;
        match self.claims.as_ref().and_then(|it| it.host()) {
            _ if admins.is_empty() && replica.is_orderer() => None,
            None => Some(Wait::Unnamed),
            Some(host) if admins.is_empty() => Some(Wait::Silent(host.into())),
            Some(host) => Some(Wait::Delayed(host.into(), Delay::Administrators(admins))),
        }
    }

    /// Releases up to 0.4.0 kept no lease, and read the roster for as long as they ran.
    pub(super) fn lease_earlier_rosters(&mut self, last: Reading) -> Result {
        let wall_ms = last.time_ms.saturating_sub(last.offset_ms);
        for (fleet, _) in Vec::from_iter(self.state.fleet.fleets()) {
            if self.state.fleet.lease(fleet).is_none() && self.state.fleet.log(fleet).is_empty() {
                let lease = Lease { wall_ms, ran_ms: last.ran_ms };
                self.record(Record::Fleet(fleet::Record::Lease(fleet, lease)))?;
            }
        }
        Ok(())
    }

    /// While this holds, calls wait.
    pub(super) fn awaits_roster(&self) -> bool {
        let member = self.fleet.member.as_ref();
        self.config.fleet.is_some() && member.is_none_or(|member| member.stale_until.is_some())
            || self.is_expiry_due()
    }

    /// Whether a roster that has yet to be read may give this user back a grant that has expired.
    pub(super) fn awaits_renewal(&self, user: &str) -> bool {
        let fleet = self.config.fleet.as_ref().filter(|_| self.is_roster_stale());
        fleet.is_some_and(|it| self.state.fleet.followers(it.fleet).any(|name| name == user))
    }

    /// Whether this identity has no grant, and such a roster may give it one.
    pub(super) fn has_lapsed(&self, user: Address) -> bool {
        let is_theirs = |name: &str| self.state.holder(name) == Some(user);
        let fleet = self.config.fleet.as_ref().filter(|_| self.is_roster_stale());
        self.state.grant_of(user).is_none()
            && fleet.is_some_and(|it| self.state.fleet.followers(it.fleet).any(is_theirs))
    }

    /// Whether the clocks disagree on whether the user may still run the task.
    pub(super) fn is_grant_in_doubt(&self, user: &str, task: &str) -> bool {
        let grants = self.fleet.expiring.get(user);
        grants.is_some_and(|grants| expiry::is_in_doubt(grants, task, self.moment()))
    }

    pub(super) fn has_expiring_grants(&self) -> bool {
        !self.fleet.expiring.is_empty()
    }

    /// Records that the worker's own administrator has allowed or revoked this name. It belongs in
    /// the same entry as the grant.
    pub(super) fn note_local_word(&mut self, name: &str) -> Result {
        self.fleet.expiring.remove(name);
        if let Some((membership, roster)) = self.config.fleet.clone().zip(self.roster().cloned()) {
            let (membership, index) = (&membership, &Index::of(&roster));
            for (id, person) in roster.parties(Kind::Person) {
                let planner = Planner {
                    state: &self.state,
                    membership,
                    index,
                    worker: None,
                    reserved: OWNER,
                };
                if let Some(account) = planner.local_word(id, person, name) {
                    self.record_for_fleet(fleet::Record::Account(membership.fleet, id, account))?;
                }
            }
        }
        if let Some(member) = &mut self.fleet.member {
            // This begins any read anew.
            (member.next_read_at, member.is_ordered) = (self.now.tick, false);
        }
        self.state.local_word(name).into_iter().try_for_each(|it| self.record_for_fleet(it))
    }

    pub(super) fn advance_fleet(&mut self) -> Result {
        let now = self.now;
        let present = self.fleet.member.as_ref().map(|member| member.replica.membership());
        if present != self.config.fleet.as_ref() {
            self.fleet = Fleet { member: self.new_member(), ..Fleet::default() };
        }
        if self.is_expiry_due() {
            // It may have been renewed, and that news lost.
            self.fleet.member.iter_mut().for_each(|member| member.expiry = None);
            self.fleet.is_applied = false;
            self.await_roster();
            self.journal.refresh_mirrors();
        }
        let mut has_caught_up = self.config.fleet.is_none() && !self.fleet.is_applied;
        if let Some(member) = &mut self.fleet.member {
            if member.next_read_at <= now.tick {
                member.replica.read(now);
                member.is_reading = true;
                (member.read_at, member.next_read_at) = (now.tick, now.tick + READ_INTERVAL);
            }
            member.replica.handle_timeout(now);
            self.commands.extend(std::iter::from_fn(|| member.replica.poll_command()));
            let is_read = member.is_reading && !member.replica.is_busy();
            member.is_reading &= !is_read;
            if is_read {
                // Jobs may have waited for a renewal.
                self.grants_narrowed |= member.is_stale;
                member.is_stale = false;
                member.read_again_if_unanswered(now.tick);
            }
            has_caught_up = member.stale_until.take_if(|at| is_read || *at <= now.tick).is_some();
            if is_read || has_caught_up {
                // What the clock has gained on the running time is journalled now and then.
                self.fleet.is_applied &= member.expiry.is_none();
            }
            if member.stale_until.is_none() {
                self.save_roster()?;
                self.renew_lease(is_read)?;
            }
            if is_read {
                self.order_revocations()?;
            }
        }
        // Nobody can use a grant then, and one that ended would refuse the requests that name it.
        if !self.fleet.member.as_ref().is_some_and(|member| member.is_stale && member.is_offline) {
            self.update_grants()?;
        }
        if has_caught_up { self.replay_backlog() } else { Ok(()) }
    }

    /// Brings the grants up to date with the roster and the clock. A roster that may be stale waits,
    /// since the next may extend a grant that this one would end.
    pub(super) fn update_grants(&mut self) -> Result {
        if self.awaits_roster() || mem::replace(&mut self.fleet.is_applied, true) {
            return Ok(());
        }
        self.apply_roster()
    }

    pub(super) fn fleet_timeout(&self) -> Option<Duration> {
        let member = self.fleet.member.as_ref()?;
        let expiry = self.next_expiry().map(|left| self.now.tick + left.min(READ_INTERVAL));
        let timers = [member.replica.poll_timeout(), member.stale_until, expiry];
        timers.into_iter().flatten().chain([member.next_read_at]).min()
    }

    /// Answers at once, so that a worker that cannot commit still shows why. The caller asks again.
    pub(super) fn report_to_fleet(&mut self, caller: Caller, number: u64, mark: &Mark) {
        let mut report = Report { confirmed: false, status: None };
        if let Some(member) = &mut self.fleet.member {
            let has_all =
                member.replica.has(mark) && member.recorded == Some(member.replica.revision());
            if !has_all {
                member.read_soon();
            }
            let home = member.newest.and_then(|it| self.state.homes.get(&it));
            let is_confirmed = home.is_none_or(|&seq| self.policy.confirms(seq));
            report.confirmed = has_all && is_confirmed && self.fleet.is_applied;
            if member.replica.roster().is_admin(caller.user) {
                report.status = Some(self.fleet_status());
                self.claims.iter_mut().for_each(|claims| claims.ask_soon());
            }
        }
        self.sessions.send(caller.session, WorkerMessage::Fleet(number, report));
    }

    /// The page must wait for the commit.
    pub(super) fn answer_about_log(
        &mut self,
        caller: Address,
        offer: Offer,
    ) -> Result<Option<Page>> {
        let Some(member) = &mut self.fleet.member else { return Ok(None) };
        let page = member.replica.answer(caller, offer, self.now);
        if page.is_member.is_none() {
            // Its use of a ticket may have been left on the mirrors.
            member.read_soon();
        } else if member.replica.roster().name_of(Kind::Worker, caller).is_some() {
            // The page renews a lease, which a copy that has been replaced must not do.
            self.reserve(0)?;
        }
        self.save_roster().map(|()| Some(page))
    }

    /// Says which nodes hold up the roster, if any do.
    pub(super) fn awaited_nodes(&self) -> Option<String> {
        let member = self.fleet.member.as_ref().filter(|member| !member.away.is_empty())?;
        self.is_roster_stale().then(|| {
            format!(
                "the relay's nodes {}. A fleet needs most nodes. Bring them back. Only if one is gone for good, have the \
                 relay's host run `sealrun relay forget URL`",
                member.away.join(", ")
            )
        })
    }

    pub(super) fn read_roster_soon(&mut self) {
        self.fleet.member.iter_mut().for_each(Member::read_soon);
    }

    pub(super) fn is_cancelled_by_fleet(&self, job: JobId) -> bool {
        self.fleet.cancelled.contains(&job)
    }

    /// Whether a fleet that the worker has left may have its claim to the job's key, which it can
    /// then no longer free.
    pub(super) fn is_claimed_in_former_fleet(&mut self, job: JobId) -> Result<bool> {
        let (own, known) = (self.config.fleet.as_ref().map(|it| it.fleet), self.state.jobs[&job]);
        let former = self.state.fleet.fleets().filter(|(fleet, _)| Some(*fleet) != own);
        let left_ms = former.map(|(_, left_ms)| left_ms.unwrap_or(u64::MAX)).max();
        let Some(left_ms) = left_ms.filter(|_| known.key_scope.is_some()) else { return Ok(false) };
        let receipt: Statement = codec::decode(&self.accepted(job, known)?.receipt.body)?;
        Ok(receipt.time_ms <= left_ms)
    }

    /// Why a user may not move their grant to this address.
    pub(super) fn fleet_rotation_clash(&self, from: Address, to: Address) -> Option<String> {
        let roster = self.fleet.member.as_ref()?.replica.roster();
        let mut people = roster.present(Kind::Person);
        people
            .any(|(person, address)| person.addresses().contains(&from) && address != to)
            .then(|| "its fleet does not know the new key yet; try again".into())
    }

    fn new_member(&mut self) -> Option<Member> {
        let membership = self.config.fleet.clone()?;
        let roster = self.state.fleet.roster(membership.fleet).cloned().unwrap_or_default();
        let saved = self.state.fleet.log(membership.fleet).for_replica(roster);
        Some(Member {
            replica: Replica::new(membership, self.identity.clone(), saved, self.rng.fork()),
            recorded: None,
            lease: None,
            unanswered: 0,
            is_reading: false,
            read_at: self.now.tick,
            next_read_at: self.now.tick,
            is_stale: true,
            is_offline: false,
            away: Vec::new(),
            is_ordered: false,
            stale_until: Some(self.now.tick + CATCH_UP_LIMIT),
            expiry: None,
            newest: None,
        })
    }

    fn fleet_status(&self) -> String {
        let jobs = self.scheduler.jobs().take(LISTED_JOBS).map(
            |(job, active)| json!({ "job": job, "user": active.user(), "task": active.task() }),
        );
        let mut status = json!(self.status());
        status["unfinished"] = jobs.collect();
        status["clock_ms"] = self.now.wall_ms.into();
        status.to_string()
    }

    fn renew_lease(&mut self, is_read: bool) -> Result {
        let Some(Member { replica, lease, .. }) = &self.fleet.member else { return Ok(()) };
        let (membership, last) = (replica.membership(), lease.map(|(asked_at, _)| asked_at));
        let (fleet, recorded) = (membership.fleet, self.state.fleet.lease(membership.fleet));
        // A fleet with no coordinator gets one lease in which to name it.
        let is_first = recorded.is_none() && membership.predates_coordinator();
        let edited_ms = is_first.then(|| replica.last_edit_ms()).flatten();
        let first = edited_ms.map(|it| Now { wall_ms: it.min(self.now.wall_ms), ..self.now });
        let is_own =
            is_read && replica.is_orderer() && replica.roster().awaited_admins().is_empty();
        let asked = is_own.then_some(self.now).or(replica.heard()).or(first);
        let Some(asked) = asked.filter(|it| Some(it.tick) > last) else {
            return Ok(());
        };
        let lease = self.lease_from(asked);
        self.fleet.member.iter_mut().for_each(|member| member.lease = Some((asked.tick, lease)));
        match lease.is_worth_recording(recorded) {
            true => self.record(Record::Fleet(fleet::Record::Lease(fleet, lease))),
            false => Ok(()),
        }
    }

    fn lease_from(&self, asked: Now) -> Lease {
        let since_ms = self.now.tick.saturating_sub(asked.tick).as_millis() as u64;
        Lease { wall_ms: asked.wall_ms, ran_ms: self.state.clock.ran_ms().saturating_sub(since_ms) }
    }

    /// Journals the entries and the facts that have changed, and obeys the new orders.
    fn save_roster(&mut self) -> Result {
        let Some(Member { replica, recorded, .. }) = &mut self.fleet.member else { return Ok(()) };
        let (fleet, revision) = (replica.membership().fleet, replica.revision());
        if replica.roster().version() == 0 || recorded.replace(revision) == Some(revision) {
            return Ok(());
        }
        let entries = self.state.fleet.log(fleet).changes(fleet, replica);
        let is_new = |(id, fact): &(_, &Fact)| self.state.fleet.fact(fleet, *id) != Some(fact);
        let new = replica.roster().facts().filter(is_new);
        let new: Vec<_> = new.map(|(id, fact)| (id, fact.clone())).collect();
        // Before their records, since a crash in between may repeat an order but must not lose one.
        for (_, fact) in &new {
            if let Fact::Order(order) = fact
                && order.worker == self.identity.address()
            {
                self.obey(&order.action)?;
            }
        }
        entries.into_iter().try_for_each(|record| self.record(Record::Fleet(record)))?;
        let records = new.into_iter().map(|(id, fact)| fleet::Record::Fact(fleet, id, fact));
        let records: Vec<_> = records.collect();
        if records.is_empty() {
            return Ok(());
        }
        // Joining a fleet is no new invitation of the people who are in it.
        let revoked = self.roster().is_none().then(|| self.state.revoked_locally());
        let bytes = codec::encoded_len(&records) + revoked.as_ref().map_or(0, |_| PERSON_BYTES);
        self.reserve(bytes.min(FACT_BYTES))?;
        self.fleet.is_applied = false;
        records.into_iter().try_for_each(|record| self.record_for_fleet(record))?;
        self.follow_roster();
        revoked.iter().flatten().try_for_each(|name| self.note_local_word(name))
    }

    fn order_revocations(&mut self) -> Result {
        let Some(member) = &mut self.fleet.member else { return Ok(()) };
        if member.replica.roster().version() == 0 || mem::replace(&mut member.is_ordered, true) {
            return Ok(());
        }
        let (membership, roster) = (member.replica.membership(), member.replica.expected(self.now));
        let index = &Index::of(&roster);
        let planner =
            Planner { state: &self.state, membership, index, worker: None, reserved: OWNER };
        planner.order_revocations().into_iter().try_for_each(|it| self.record_for_fleet(it))
    }

    fn obey(&mut self, action: &Action) -> Result {
        tracing::info!(?action, "ordered by the fleet's administrator");
        match action {
            Action::Pause(task) => {
                // Somebody may be at the instrument, so a mistyped task pauses everything.
                let task = task.clone().filter(|task| self.config.tasks.get(task).is_some());
                self.pause(task).map(drop)
            }
            Action::Resume(pause) => self.resume(pause).map(drop),
            Action::Cancel(job) => match self.original(*job)? {
                job if self.scheduler.get(&job).is_some() => self.cancel(job, BY_ORDER),
                _ => Ok(()),
            },
        }
    }

    fn apply_roster(&mut self) -> Result {
        self.policy.note_change();
        let membership = self.config.fleet.clone();
        let fleet = membership.as_ref().map(|membership| membership.fleet);
        for (known, left_ms) in Vec::from_iter(self.state.fleet.fleets()) {
            let is_left = Some(known) != fleet;
            if is_left != left_ms.is_some() {
                let left_ms = is_left.then(|| self.state.clock.time_ms());
                self.record_for_fleet(fleet::Record::Left(known, left_ms))?;
            }
        }
        for (other, id, change) in self.state.leave_other_fleets(fleet) {
            self.change_account(other, id, change)?;
        }
        let Some(membership) = &membership else { return Ok(()) };
        let Some(roster) = &self.unexpired_roster(membership.fleet)? else { return Ok(()) };
        let is_own = |address| address == self.identity.address();
        let entry = roster.party(membership.party);
        let entry = entry.filter(|entry| entry.is_live() && entry.address().is_some_and(is_own));
        let worker = entry.filter(|_| !roster.is_left_out()).map(|entry| &*entry.name);
        let cancelled = roster.facts().filter_map(|(_, fact)| match *fact {
            Fact::Order(Order { worker, action: Action::Cancel(job), .. }) if is_own(worker) => {
                Some(job)
            }
            _ => None,
        });
        self.fleet.cancelled = cancelled.collect();
        let index = &Index::of(roster);
        for (id, person) in self.state.people_in_turn(membership.fleet, roster) {
            let planner =
                Planner { state: &self.state, membership, index, worker, reserved: OWNER };
            if let Some(change) = planner.plan(id, person) {
                self.change_account(membership.fleet, id, change)?;
            }
        }
        let planner = Planner { state: &self.state, membership, index, worker, reserved: OWNER };
        let people = roster.parties(Kind::Person);
        self.fleet.expiring = people.filter_map(|(id, it)| planner.expiring(id, it)).collect();
        self.keep_an_owner(roster)
    }

    /// Journals each grant's time left, and leaves out those that have none.
    fn unexpired_roster(&mut self, fleet: Address) -> Result<Option<Roster>> {
        let Some(mut roster) = self.state.fleet.roster(fleet).cloned() else { return Ok(None) };
        let (now, mut expired, mut next) = (self.moment(), Vec::new(), None);
        for (id, fact) in roster.facts() {
            let (Fact::Grant(grant), saved) = (fact, self.state.fleet.expiry(fleet, id)) else {
                continue;
            };
            let Some(end) = expiry::end_of(grant, saved, now) else { continue };
            if saved != Some(end.ran_ms) {
                self.record_for_fleet(fleet::Record::Expiry(fleet, id, end.ran_ms))?;
            }
            match now.until(end) {
                0 => expired.push(id),
                _ => next = Some(end.earliest(next.unwrap_or(end))),
            }
        }
        expired.into_iter().for_each(|id| roster.insert(id, Fact::Removed));
        if let Some(member) = &mut self.fleet.member {
            member.expiry = next;
        }
        Ok(Some(roster))
    }

    fn moment(&self) -> Moment {
        let (own, ran_ms) = (self.now.wall_ms, self.state.clock.ran_ms());
        let theirs = self.mirrors_clock().unwrap_or(own);
        Moment { early_ms: own.min(theirs), late_ms: own.max(theirs), ran_ms }
    }

    fn is_expiry_due(&self) -> bool {
        self.next_expiry() == Some(Duration::ZERO)
    }

    fn next_expiry(&self) -> Option<Duration> {
        let expiry = self.fleet.member.as_ref()?.expiry?;
        Some(Duration::from_millis(self.moment().until(expiry)))
    }

    fn change_account(&mut self, fleet: Address, id: FactId, change: Change) -> Result {
        let Change { revoke, replace, allow, account } = change;
        let is_saved = self.state.fleet.account(fleet, id) == Some(&account);
        if is_saved && revoke.is_empty() && replace.is_empty() && allow.is_none() {
            return Ok(());
        }
        self.reserve(PERSON_BYTES)?;
        for name in &revoke {
            match self.awaits_renewal(name) {
                true => self.end_grant(name, None)?,
                false => _ = self.revoke(name)?,
            }
        }
        replace.iter().try_for_each(|name| self.replace_identity(name))?;
        if let Some((address, tasks)) = allow {
            self.allow(&account.name, address, tasks)?;
        }
        self.record_for_fleet(fleet::Record::Account(fleet, id, account))
    }

    /// Unless an owner was named on the worker, it is an administrator.
    fn keep_an_owner(&mut self, roster: &Roster) -> Result {
        let Some(owner) = self.state.owner.as_ref().map(|owner| owner.address) else {
            return Ok(());
        };
        if self.state.grant_named(OWNER).is_some() || roster.is_admin(owner) {
            return Ok(());
        }
        let admins = roster.present(Kind::Person).filter(|(_, address)| roster.is_admin(*address));
        match admins.max_by_key(|(person, _)| person.addresses().contains(&owner)) {
            Some((_, address)) => self.record(Record::Owner(Owner { address, envelope: None })),
            None => Ok(()),
        }
    }

    fn record_for_fleet(&mut self, record: fleet::Record) -> Result {
        self.note_newest(Subject::Fleet(record.subject()));
        self.record(Record::Fleet(record))
    }

    fn note_newest(&mut self, subject: Subject) {
        if let Some(member) = &mut self.fleet.member {
            member.newest = Some(subject);
        }
    }
}
