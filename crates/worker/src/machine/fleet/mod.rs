//! Reads the fleet's roster, and says what must wait for that.

mod grants;
mod log;

use super::{Result, Worker, sessions::Caller};
use crate::{
    fleet::{self, Lease, expiry::Moment},
    state::{Subject, record::Record},
};
use sealrun_protocol::{
    Address, JobId, backoff, codec,
    fleet::{Grant, Kind, Loss, Mark, Replica, Report, Roster},
    job::Statement,
    message::WorkerMessage,
    pool::Child,
    route::LinkEvent,
};
use sealrun_storage::Disk;
use serde_json::json;
use std::{
    collections::{BTreeSet, HashMap},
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
const LISTED_JOBS: usize = 200;
pub const BY_ORDER: &str = "cancelled by the fleet's administrator";

#[derive(Default)]
pub struct Fleet {
    /// `None` until the worker serves, and outside a fleet.
    member: Option<Member>,
    /// The grants match the settings and the roster.
    is_applied: bool,
    /// The jobs that orders cancel. One may still be in its user's outbox.
    cancelled: BTreeSet<JobId>,
    /// The grants of each user who has one that expires.
    expiring: HashMap<String, Vec<Grant>>,
}

struct Member {
    replica: Replica,
    /// The replica's revision that has been recorded.
    recorded: Option<u64>,
    /// The coordinator's last word in this run, and when it was asked for.
    lease: Option<(Duration, Lease)>,
    /// The last lease whose end has caused a read.
    lapsed: Option<Lease>,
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
    /// Whether the recorded roster has the word of the coordinator, which may be this worker.
    pub fn is_current(&self) -> bool {
        self.recorded().is_some_and(Replica::is_current)
    }

    /// Whether a census has named this loss, or another worker has shown that it orders the log.
    pub fn has_made_up_for(&self, loss: Loss) -> bool {
        let is_anothers = |it: &Replica| it.is_current() && !it.is_orderer();
        self.recorded().is_some_and(|it| it.roster().has_census_for(loss) || is_anothers(it))
    }

    /// See [`Replica::note_of_nodes`].
    pub fn note_of_nodes(&self) -> String {
        self.member.as_ref().map(|it| it.replica.note_of_nodes()).unwrap_or_default()
    }

    /// See [`Replica::later_host`].
    pub fn later_host(&self) -> Option<Address> {
        self.member.as_ref()?.replica.later_host()
    }

    /// It may have facts that are not recorded yet.
    pub fn latest_roster(&self) -> Option<&Roster> {
        Some(self.member.as_ref()?.replica.roster())
    }

    pub fn has_orphans(&self) -> bool {
        self.member.as_ref().is_some_and(|member| !member.replica.orphans().is_empty())
    }

    fn recorded(&self) -> Option<&Replica> {
        let Member { replica, recorded, .. } = self.member.as_ref()?;
        (*recorded == Some(replica.revision())).then_some(replica)
    }
}

impl Member {
    fn has_joined(&self) -> bool {
        self.replica.own_entry().is_some_and(|entry| entry.address().is_some())
    }

    fn read_again_if_unanswered(&mut self, now: Duration) {
        let roster = self.replica.roster();
        let has_none = self.has_joined() && roster.appointment().is_none();
        let is_answered = self.replica.is_current() && self.replica.awaited_admins().is_empty();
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

    /// While this holds, calls wait.
    pub(super) fn awaits_roster(&self) -> bool {
        let member = self.fleet.member.as_ref();
        self.config.fleet.is_some() && member.is_none_or(|member| member.stale_until.is_some())
            || self.is_expiry_due()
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
        self.tell_of_loss();
        self.read_if_lease_has_lapsed();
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
                self.obey_resumption()?;
            }
        }
        // Nobody can use a grant then, and one that ended would refuse the requests that name it.
        if !self.fleet.member.as_ref().is_some_and(|member| member.is_stale && member.is_offline) {
            self.update_grants()?;
        }
        if has_caught_up { self.replay_backlog() } else { Ok(()) }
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
        report.confirmed &= !self.executor.expects_tasks(self.now.tick);
        self.sessions.send(caller.session, WorkerMessage::Fleet(number, report));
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

    /// By its own ID, or by that of a request that it extends, once it is known whose it is. A child
    /// also goes by its job's.
    pub(super) fn is_cancelled_by_fleet(&self, job: JobId) -> bool {
        if self.state.pools.is_child(&job) {
            return self.fleet.cancelled.range(Child::family(job)).next().is_some();
        }
        let all = self.state.extensions.range((job, JobId([0; 32]))..=(job, JobId([0xff; 32])));
        let firsts =
            all.filter(|(_, user)| self.is_sent_by(job, user)).map(|((_, first), _)| first);
        firsts.chain([&job]).any(|it| self.fleet.cancelled.contains(it))
    }

    /// Nobody else may say what it extends.
    fn is_sent_by(&self, job: JobId, user: &str) -> bool {
        let grant = self.state.jobs.get(&job).and_then(|it| self.state.grants.get(&it.grant));
        grant.is_some_and(|it| it.name == user)
    }

    /// The mirrors are about to drop this word, and an order for `first` may come later.
    pub(super) fn note_extension(&mut self, user: Address, job: JobId, first: JobId) -> Result {
        let is_new = !self.state.extensions.contains_key(&(job, first));
        match self.state.grant_of(user).filter(|_| is_new && self.config.fleet.is_some()) {
            Some(grant) => self.record(Record::Extends(job, first, grant.name.clone())),
            None => Ok(()),
        }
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
            lapsed: None,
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
