//! Turns the roster into ordinary grants, and ends those that expire.

use super::PERSON_BYTES;
use crate::fleet::{
    self, Change, Index, Planner,
    expiry::{self, Moment},
};
use crate::machine::{Result, Worker, grants::OWNER};
use sealrun_protocol::{
    Address,
    fleet::{Action, Fact, FactId, Kind, Order, Roster},
};
use sealrun_storage::Disk;
use std::{mem, time::Duration};

impl<D: Disk> Worker<D> {
    /// Whether a roster that has yet to be read may give this user back a grant that has expired.
    pub(in crate::machine) fn awaits_renewal(&self, user: &str) -> bool {
        let fleet = self.config.fleet.as_ref().filter(|_| self.is_roster_stale());
        fleet.is_some_and(|it| self.state.fleet.followers(it.fleet).any(|name| name == user))
    }

    /// Whether this identity has no grant, and such a roster may give it one.
    pub(in crate::machine) fn has_lapsed(&self, user: Address) -> bool {
        let is_theirs = |name: &str| self.state.holder(name) == Some(user);
        let fleet = self.config.fleet.as_ref().filter(|_| self.is_roster_stale());
        self.state.grant_of(user).is_none()
            && fleet.is_some_and(|it| self.state.fleet.followers(it.fleet).any(is_theirs))
    }

    /// Whether the clocks disagree on whether the user may still run the task.
    pub(in crate::machine) fn is_grant_in_doubt(&self, user: &str, task: &str) -> bool {
        let grants = self.fleet.expiring.get(user);
        grants.is_some_and(|grants| expiry::is_in_doubt(grants, task, self.moment()))
    }

    /// Whether a part of the roster that this worker lacks may forbid the user's jobs.
    pub(in crate::machine) fn may_have_ended(&self, user: &str) -> bool {
        let holder = || Some(self.state.grant_named(user)?.address);
        self.fleet
            .member
            .as_ref()
            .is_some_and(|it| holder().is_some_and(|key| it.replica.is_doubted_beyond_log(key)))
    }

    pub(in crate::machine) fn has_expiring_grants(&self) -> bool {
        !self.fleet.expiring.is_empty()
    }

    /// Records that the worker's own administrator has allowed or revoked this name. It belongs in
    /// the same entry as the grant.
    pub(in crate::machine) fn note_local_word(&mut self, name: &str) -> Result {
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

    /// Records that the worker's own administrator gives this name to another identity, if its
    /// tasks follow the roster. Returns whether they do.
    pub(in crate::machine) fn note_local_choice(
        &mut self,
        name: &str,
        address: Address,
    ) -> Result<bool> {
        let Some((membership, roster)) = self.config.fleet.as_ref().zip(self.roster()) else {
            return Ok(false);
        };
        let index = &Index::of(roster);
        let planner =
            Planner { state: &self.state, membership, index, worker: None, reserved: OWNER };
        let Some(record) = roster.parties(Kind::Person).find_map(|entry| {
            let account = planner.local_choice(entry, name, address)?;
            Some(fleet::Record::Account(membership.fleet, entry.0, account))
        }) else {
            return Ok(false);
        };
        self.fleet.is_applied = false;
        self.record_for_fleet(record).map(|()| true)
    }

    /// Brings the grants up to date with the roster and the clock. A roster that may be stale waits,
    /// since the next may extend a grant that this one would end.
    pub(in crate::machine) fn update_grants(&mut self) -> Result {
        if self.awaits_roster() || mem::replace(&mut self.fleet.is_applied, true) {
            return Ok(());
        }
        self.apply_roster()
    }

    pub(super) fn order_revocations(&mut self) -> Result {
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

    fn apply_roster(&mut self) -> Result {
        self.policy.note_change();
        let membership = self.config.fleet.clone();
        let fleet = membership.as_ref().map(|membership| membership.fleet);
        for (known, left_ms) in Vec::from_iter(self.state.fleet.fleets()) {
            let is_left = Some(known) != fleet;
            if is_left != left_ms.is_some() {
                let earlier = self.state.fleet.unrecorded_leaving_ms(known);
                let left_ms = is_left.then(|| earlier.unwrap_or(self.state.clock.time_ms()));
                self.record_for_fleet(fleet::Record::Left(known, left_ms))?;
            }
        }
        for (other, id, change) in self.state.leave_other_fleets(fleet) {
            self.change_account(other, id, change)?;
        }
        self.scheduler.set_urgent_users([]);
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
                let had_named_owner = self.state.is_owned_by(OWNER);
                self.change_account(membership.fleet, id, change)?;
                if had_named_owner {
                    // At once, since a later entry may give the same identity its name back.
                    self.keep_an_owner(roster)?;
                }
            }
        }
        let planner = Planner { state: &self.state, membership, index, worker, reserved: OWNER };
        let people = roster.parties(Kind::Person);
        self.fleet.expiring = people.filter_map(|(id, it)| planner.expiring(id, it)).collect();
        self.hosts.follow(&self.identity, membership, roster);
        let account = |id| Some(self.state.fleet.account(membership.fleet, id)?.name.clone());
        self.scheduler.set_urgent_users(roster.urgent_people().into_iter().filter_map(account));
        self.follow_pools(membership, roster);
        self.follow_members(membership, roster);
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

    pub(super) fn is_expiry_due(&self) -> bool {
        self.next_expiry() == Some(Duration::ZERO)
    }

    pub(super) fn next_expiry(&self) -> Option<Duration> {
        let expiry = self.fleet.member.as_ref()?.expiry?;
        Some(Duration::from_millis(self.moment().until(expiry)))
    }

    fn change_account(&mut self, fleet: Address, id: FactId, change: Change) -> Result {
        let stays_owner = change.account.name == OWNER
            && (change.passes_on_ownership() || self.state.is_owned_by(OWNER));
        let Change { revoke, replace, allow, account, others } = change;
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
            if stays_owner {
                self.make_owner(address)?;
            }
        }
        let mut accounts = others.into_iter().chain([(id, account)]);
        accounts
            .try_for_each(|(id, it)| self.record_for_fleet(fleet::Record::Account(fleet, id, it)))
    }

    /// Unless an owner was named on the worker, it is an administrator.
    fn keep_an_owner(&mut self, roster: &Roster) -> Result {
        let Some(owner) = self.state.owner.as_ref().map(|owner| owner.address) else {
            return Ok(());
        };
        if self.state.is_owned_by(OWNER) || roster.is_admin(owner) {
            return Ok(());
        }
        let keys = roster.admin_keys();
        let admins = roster.present(Kind::Person).filter(|(_, address)| keys.contains(address));
        match admins.max_by_key(|(person, _)| person.addresses().contains(&owner)) {
            Some((_, address)) => self.make_owner_by_office(address),
            None => Ok(()),
        }
    }
}
