//! Journals and serves the roster's log, and keeps the lease on it.

use super::{BY_ORDER, Member, PERSON_BYTES};
use crate::machine::{Result, Worker};
use crate::{
    claimant::Wait,
    fleet::{self, Lease},
    state::record::{Reading, Record},
};
use sealrun_protocol::{
    Address, Now, codec,
    coordinator::Delay,
    fleet::{Action, Fact, Kind, Offer, Page, pause_id},
};
use sealrun_storage::Disk;

/// Up to so many bytes of facts commit together. A restart works out any others from the log.
const FACT_BYTES: usize = 192 * 1024;

impl<D: Disk> Worker<D> {
    /// Why the worker has had no word on its roster for too long. No job starts then either.
    pub(in crate::machine) fn awaited_coordinator(&self) -> Option<Wait> {
        let member @ Member { replica, lease, .. } = self.fleet.member.as_ref()?;
        let lease = lease.map(|it| it.1).or(self.state.fleet.lease(replica.membership().fleet));
        let is_due = lease.is_none_or(|it| it.has_run_out(self.lease_from(self.now)));
        // The fleet gives no grant on a worker that has yet to join, or has been removed.
        let admins = (is_due && member.has_joined()).then(|| replica.awaited_admins())?;
        match self.claims.as_ref().and_then(|it| it.host()) {
            _ if admins.is_empty() && replica.is_orderer() => None,
            None => Some(Wait::Unnamed),
            Some(host) if admins.is_empty() => Some(Wait::Silent(host.into())),
            Some(host) => Some(Wait::Delayed(host.into(), Delay::Administrators(admins))),
        }
    }

    /// Releases up to 0.4.0 kept no lease, and read the roster for as long as they ran.
    pub(in crate::machine) fn lease_earlier_rosters(&mut self, last: Reading) -> Result {
        let wall_ms = last.time_ms.saturating_sub(last.offset_ms);
        for (fleet, _) in Vec::from_iter(self.state.fleet.fleets()) {
            if self.state.fleet.lease(fleet).is_none() && self.state.fleet.log(fleet).is_empty() {
                let lease = Lease { wall_ms, ran_ms: last.ran_ms };
                self.record(Record::Fleet(fleet::Record::Lease(fleet, lease)))?;
            }
        }
        Ok(())
    }

    /// The page must wait for the commit.
    pub(in crate::machine) fn answer_about_log(
        &mut self,
        caller: Address,
        offer: Offer,
    ) -> Result<Option<Page>> {
        self.pause_if_gap()?;
        self.tell_of_loss();
        let Some(member) = &mut self.fleet.member else { return Ok(None) };
        let (adopted, is_shared) = (member.replica.adopted(), self.config.is_pool());
        let page = member.replica.answer(caller, offer, self.now);
        if page.is_member.is_none() || member.replica.adopted() > adopted {
            // The mirrors may have its use of a ticket, or a later change of key.
            member.read_soon();
        }
        if member.replica.roster().name_of(Kind::Worker, caller).is_some() || is_shared {
            // The page renews a lease, which a copy that has been replaced must not do. With standbys,
            // the relay could make such a copy, and have it pass an old roster for current.
            self.reserve(0)?;
        }
        self.save_roster().map(|()| Some(page))
    }

    pub(super) fn renew_lease(&mut self, is_read: bool) -> Result {
        let Some(Member { replica, lease, .. }) = &self.fleet.member else { return Ok(()) };
        let (membership, last) = (replica.membership(), lease.map(|(asked_at, _)| asked_at));
        let (fleet, recorded) = (membership.fleet, self.state.fleet.lease(membership.fleet));
        // Whatever a newcomer lacks was ordered after the last edit that it has.
        let is_first = recorded.is_none() && replica.awaited_admins().is_empty();
        let edited_ms = is_first.then(|| replica.last_edit_ms()).flatten();
        let first = edited_ms.map(|it| Now { wall_ms: it.min(self.now.wall_ms), ..self.now });
        let is_own = is_read && replica.is_orderer() && replica.awaited_admins().is_empty();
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

    /// A clock's jump can end a lease long before the next read. One that gets no answer is repeated.
    pub(super) fn read_if_lease_has_lapsed(&mut self) {
        let now = self.lease_from(self.now);
        if let Some(member) = self.fleet.member.as_mut().filter(|it| !it.is_reading)
            && let Some((_, lease)) = member.lease
            && lease.has_run_out(now)
            && member.lapsed.replace(lease) != Some(lease)
        {
            member.read_soon();
        }
    }

    pub(super) fn tell_of_loss(&mut self) {
        if let Some(Member { replica, .. }) = &mut self.fleet.member {
            let book = self.state.books.get(&replica.membership().fleet);
            replica.set_own_loss(book.and_then(|it| it.loss));
        }
    }

    fn lease_from(&self, asked: Now) -> Lease {
        let since_ms = self.now.tick.saturating_sub(asked.tick).as_millis() as u64;
        Lease { wall_ms: asked.wall_ms, ran_ms: self.state.clock.ran_ms().saturating_sub(since_ms) }
    }

    /// Journals the entries and the facts that have changed, and obeys the new orders.
    pub(super) fn save_roster(&mut self) -> Result {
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
        let own = self.identity.address();
        let pauses = Vec::from_iter(replica.roster().standing_pauses(own).map(|it| it.0));
        for (id, fact) in &new {
            if let Fact::Order(order) = fact
                && order.worker == own
            {
                self.obey(&order.action, Some(pause_id(*id)).filter(|it| pauses.contains(it)))?;
            }
        }
        if new.iter().any(|(_, fact)| matches!(fact, Fact::Resumption(_))) {
            self.obey_resumption()?;
        }
        entries.into_iter().try_for_each(|record| self.record(Record::Fleet(record)))?;
        let records = new.into_iter().map(|(id, fact)| fleet::Record::Fact(fleet, id, fact));
        let records: Vec<_> = records.collect();
        if records.is_empty() {
            if self.fleet.later_host().is_some() {
                self.follow_roster();
            }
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

    /// A pause has no ID if it has been taken back already.
    fn obey(&mut self, action: &Action, pause: Option<String>) -> Result {
        tracing::info!(?action, "ordered by the fleet's administrator");
        match action {
            Action::Pause(task) => {
                // Somebody may be at the instrument, so a mistyped task pauses everything.
                let task = task.clone().filter(|task| self.config.tasks.get(task).is_some());
                pause.map_or(Ok(()), |id| self.pause_by_order(id, task))
            }
            Action::Resume(pause) => self.resume(pause).map(drop),
            Action::Cancel(named) => {
                let extensions = self.state.extensions.iter();
                let later = extensions.filter_map(|(&(job, first), user)| {
                    (first == *named && self.is_sent_by(job, user)).then_some(job)
                });
                let children = self.state.pools.children_of(*named);
                for job in Vec::from_iter(later.chain(children).chain([*named])) {
                    let job = self.original(job)?;
                    if self.scheduler.get(&job).is_some() {
                        self.cancel(job, BY_ORDER)?;
                    }
                }
                Ok(())
            }
        }
    }
}
