//! Who may run what: the owner, grants, invitations and changes of key.

use super::{
    Result, Worker, commits::Step, ending::REVOKED, gate::Obstacle, scheduler::Stage,
    sessions::Caller,
};
use crate::state::record::{Grant, Invite, Owner, Reading, Record};
use sealrun_protocol::{
    Address, GrantId, Hash, JobId, PublicKeys, Secret,
    message::{Consent, WorkerMessage},
};
use sealrun_storage::Disk;
use std::mem;

/// The name of the owner's grant.
pub const OWNER: &str = "owner";
/// Room for the records of one change of grants, which must commit together.
const CHANGE_BYTES: usize = 64 * 1024;

impl<D: Disk> Worker<D> {
    pub(super) fn establish_owner(&mut self) -> Result {
        let (address, keys) = self.first_owner.clone();
        match self.state.owner.clone() {
            // A fleet's roster says what its administrators may run.
            None if self.config.fleet.is_some() => self.make_owner_by_office(address)?,
            None => {
                self.allow(OWNER, address, Vec::new())?;
                self.make_owner(address)?;
            }
            Some(_) => {}
        }
        self.recover_policy();
        keys.inspect(|keys| self.introduce(keys));
        Ok(())
    }

    pub(super) fn make_owner(&mut self, address: Address) -> Result {
        self.record_owner(address, None)
    }

    /// For as long as they administer the worker's fleet, whatever their name is here.
    pub(super) fn make_owner_by_office(&mut self, address: Address) -> Result {
        self.record_owner(address, Some(true))
    }

    fn record_owner(&mut self, address: Address, is_by_office: Option<bool>) -> Result {
        let same = self.state.owner.as_ref().filter(|owner| owner.address == address);
        if same.is_none_or(|owner| owner.is_by_office != is_by_office) {
            let envelope = same.and_then(|owner| owner.envelope.clone());
            self.record(Record::Owner(Owner { address, envelope, is_by_office }))?;
        }
        Ok(())
    }

    /// Why an address cannot be given this name.
    pub(super) fn name_clash(&self, name: &str, address: Address) -> Option<String> {
        let other = self.state.grant_of(address).filter(|grant| grant.name != name)?;
        Some(format!("that address is already allowed, as {:?}", other.name))
    }

    /// The other address that has the name, or had it last, and whose jobs would change hands.
    pub(super) fn rival(&self, name: &str, address: Option<Address>) -> Option<Address> {
        self.state.holder(name).filter(|&holder| Some(holder) != address)
    }

    /// The tasks that an identity gets when it replaces another: those that were named, or else
    /// those that the name had last.
    pub(super) fn inherited_tasks(&self, name: &str, named: Vec<String>) -> Vec<String> {
        let grants = self.state.grants.values().filter(|it| it.name == name && named.is_empty());
        let last = grants.max_by_key(|grant| (grant.live, grant.ended));
        last.map_or(named, |grant| grant.tasks.clone())
    }

    /// As [`Self::allow`], on the word of the worker's own administrator. Any other address that has
    /// the name has not agreed to it.
    pub(super) fn take_name(
        &mut self,
        name: &str,
        address: Address,
        named: Vec<String>,
        replaces: bool,
    ) -> Result {
        self.reserve(2 * CHANGE_BYTES)?;
        // A change of identity alone says nothing of tasks, so a roster goes on deciding those.
        let (is_bare, rival) =
            (replaces && named.is_empty() && name != OWNER, self.rival(name, Some(address)));
        let keeps_tasks = is_bare
            && (self.note_local_choice(name, address)? || self.state.grant_named(name).is_some());
        let tasks = if replaces { self.inherited_tasks(name, named) } else { named };
        // A former owner's tasks can be changed only under that name.
        let makes_owner = name == OWNER && (replaces || self.state.holder(name).is_none());
        if rival.is_some() {
            self.replace_identity(name)?;
        }
        self.withdraw_invitations(name)?;
        self.allow(name, address, tasks)?;
        if makes_owner {
            self.make_owner(address)?;
        }
        if keeps_tasks { Ok(()) } else { self.note_local_word(name) }
    }

    /// As [`Self::revoke`], on the word of the worker's own administrator. Returns whether the name is known.
    pub(super) fn revoke_locally(&mut self, name: &str) -> Result<bool> {
        self.reserve(CHANGE_BYTES)?;
        // One that was not confirmed in time is given again.
        let is_known = self.revoke(name)? || self.state.holder(name).is_some();
        if is_known {
            self.note_local_word(name)?;
        }
        Ok(is_known)
    }

    /// Gives a name, with its keys and jobs, to an address. A live grant of that address keeps its
    /// ID, so that the requests which name it and are on their way still count.
    pub(super) fn allow(&mut self, name: &str, address: Address, tasks: Vec<String>) -> Result {
        if let Some(old) = self.state.grant_named(name).filter(|old| old.address == address) {
            if old.tasks != tasks {
                self.record(Record::Grant(Grant { tasks, ..old.clone() }))?;
                self.narrow();
            }
            return Ok(());
        }
        self.reserve(CHANGE_BYTES)?;
        let permits = self.inherited_permits(name, address);
        let is_owners = name == OWNER && self.state.is_owned_by(OWNER);
        self.end_grant(name, None)?;
        let (id, ended, replaced) = (GrantId(self.rng.bytes()), None, None);
        let grant =
            Grant { id, name: name.into(), address, tasks, live: true, ended, replaced, permits };
        self.record(Record::Grant(grant))?;
        if is_owners { self.make_owner(address) } else { Ok(()) }
    }

    /// Also withdraws the name's open invitations. Returns whether there was anything to revoke.
    pub(super) fn revoke(&mut self, name: &str) -> Result<bool> {
        let any = self.withdraw_invitations(name)? || self.state.grant_named(name).is_some();
        self.end_grant(name, None)?;
        Ok(self.cancel_suspended(name)? || any)
    }

    /// An invitation must not undo a later word on its name. Returns whether any was open.
    fn withdraw_invitations(&mut self, name: &str) -> Result<bool> {
        let open = self.state.invites.values().filter(|i| i.name == name && i.expires_ms > 0);
        let open: Vec<_> = open.cloned().collect();
        let any = !open.is_empty();
        for invite in open {
            self.record(Record::Invite(Invite { expires_ms: 0, ..invite }))?;
        }
        Ok(any)
    }

    pub(super) fn invite(
        &mut self,
        name: String,
        tasks: Vec<String>,
        ttl_ms: u64,
    ) -> Result<Secret> {
        self.withdraw_invitations(&name)?;
        let (secret, replaces) = (Secret(self.rng.bytes()), self.state.holder(&name));
        let expires_ms = self.state.clock.time_ms().saturating_add(ttl_ms);
        let secret_hash = hash(secret);
        self.record(Record::Invite(Invite { secret_hash, name, tasks, expires_ms, replaces }))?;
        Ok(secret)
    }

    pub(super) fn join(&mut self, caller: Caller, secret: Secret) -> Result {
        let grant = self.state.grant_of(caller.user);
        let denial = match self.state.invites.get(&hash(secret)).cloned() {
            Some(invite) if !self.may_have_passed(invite.expires_ms) => {
                let rival = self.rival(&invite.name, Some(caller.user));
                let is_taken = rival.is_some() && rival != invite.replaces;
                let taken = "the invitation's name belongs to somebody else now; ask for a new one";
                let clash = self.name_clash(&invite.name, caller.user);
                let clash = clash.or(is_taken.then(|| taken.into()));
                if clash.is_none() {
                    // This spends it, before it gives the grant.
                    self.take_name(
                        &invite.name,
                        caller.user,
                        invite.tasks,
                        invite.replaces.is_some(),
                    )?;
                }
                clash
            }
            // The reply to this user's first try was lost.
            Some(invite) if grant.is_some_and(|grant| grant.name == invite.name) => None,
            Some(invite) if self.is_disputed(invite.expires_ms) => Some(
                "the worker's clock and its mirrors' disagree on whether the invitation has expired; \
                 `sealrun worker status` tells its owner how to end that"
                    .into(),
            ),
            _ => Some("the invitation has expired, been used or been withdrawn".into()),
        };
        match denial {
            Some(why) => self.sessions.send(caller.session, WorkerMessage::Denied(why)),
            None => self.send_card(caller, 0),
        }
        Ok(())
    }

    /// Naming the grant makes a replay harmless, even after a change back to the old key.
    pub(super) fn rotate(
        &mut self,
        caller: Caller,
        id: GrantId,
        (keys, consent): (&PublicKeys, Consent),
        borrowers: &[Address],
    ) -> Result {
        let address = keys.address();
        let grant =
            self.state.grants.get(&id).filter(|grant| grant.address == caller.user).cloned();
        let moved = |name| self.state.grant_named(name).is_some_and(|new| new.address == address);
        let denial = match &grant {
            _ if !consent.is_given(keys, self.identity.address(), id) => {
                Some("the new key has not signed for this change".into())
            }
            Some(grant) if moved(&grant.name) => None,
            Some(grant) if grant.live => {
                let clash = self.name_clash(&grant.name, address);
                let clash = clash.or_else(|| self.fleet_rotation_clash(caller.user, address));
                if clash.is_none() {
                    self.note_borrowers(caller.user, borrowers)?;
                    self.allow(&grant.name, address, grant.tasks.clone())?;
                    self.introduce(keys);
                }
                clash
            }
            _ => Some("this identity has no such grant on the worker".into()),
        };
        let message = denial.map_or(WorkerMessage::Rotated(address), WorkerMessage::Denied);
        self.after_policy(Step::Reply(caller.session, message));
        Ok(())
    }

    pub(super) fn end_grant(&mut self, name: &str, replaced: Option<Reading>) -> Result {
        let Some(grant) = self.state.grant_named(name).cloned() else { return Ok(()) };
        self.narrow();
        let ended = Some(self.state.next_ended(name));
        self.record(Record::Grant(Grant { live: false, ended, replaced, permits: None, ..grant }))
    }

    /// New starts stop here and now, whether or not the change can be committed.
    pub(super) fn narrow(&mut self) {
        self.grants_narrowed = true;
        self.scheduler.recall();
    }

    /// Suspends or ends the jobs that have not begun, and that no grant allows any longer.
    pub(super) fn review_queue(&mut self) -> Result {
        if !mem::take(&mut self.grants_narrowed) {
            return Ok(());
        }
        self.uploads.cache.remove_revoked(|grant| self.state.is_live(grant));
        self.sources.spares.evict(|_, job| self.state.user_of(&job).is_none());
        let jobs = self.scheduler.jobs().filter(|&(job, _)| !self.may_start(job));
        for job in Vec::from_iter(jobs.map(|(job, _)| job)) {
            match (self.scheduler[&job].stage(), self.is_suspended(job)) {
                (Stage::Queued | Stage::Awaiting | Stage::Starting(_), true) => {
                    self.suspend(job)?
                }
                (Stage::Queued | Stage::Awaiting | Stage::Starting(_) | Stage::Staging, false)
                    if !self.awaits_renewal(self.scheduler[&job].user()) =>
                {
                    self.cancel(job, REVOKED)?
                }
                // A fault has kept its program back, and it cannot be recalled.
                (Stage::Launched, _)
                    if matches!(self.scheduler[&job].waiting, Some(Obstacle::StartFault(_))) =>
                {
                    self.cancel(job, REVOKED)?
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// As far as grants go.
    pub(super) fn may_start(&self, job: JobId) -> bool {
        self.gate().of_grant(job).is_none()
    }
}

fn hash(secret: Secret) -> Hash {
    Hash::labelled("sealrun/1/invitation", &[&secret.0])
}
