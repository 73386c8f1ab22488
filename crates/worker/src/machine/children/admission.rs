//! Decides a child, once. It passes the checks of a user's request, and as for that, one that may have
//! run is never called refused.

use super::{HANDED_BACK, not_in_pools};
use crate::{
    fleet::group_of_one,
    machine::{Mode, Result, Worker, admission::Decision, sessions::Caller},
    state::{
        Phase,
        ledger::KeyId,
        record::{Accepted, Grant, Head, Record},
    },
};
use sealrun_protocol::{
    Address, GrantId, Hash, JobId, Reader,
    fleet::{Kind, Roster},
    job::{KeyScope, Reason, Request, Verdict},
    pool::{Child, Work},
    signed::{Signed, Verifier},
};
use sealrun_storage::Disk;

type Refusal = (Reason, String);

impl<D: Disk> Worker<D> {
    /// Without `work`, a new child is refused. Silence has the pool ask again.
    pub(super) fn admit_child(
        &mut self,
        caller: Caller,
        child: Child,
        work: Option<Work>,
    ) -> Result {
        let (id, session) = (child.id(), caller.session);
        if child.parent.pool != caller.user || child.member != self.identity.address() {
            return Ok(());
        } else if self.state.jobs.contains_key(&id) {
            self.watch(session, id, true);
            return Ok(());
        } else if let Some(why) = self.cannot_tell(id, &child)? {
            self.declare(session, id, Verdict::Unknown(why.into()));
            return Ok(());
        }
        let version = self.roster().map_or(0, Roster::version);
        let work = work.filter(|_| self.mode == Mode::Open);
        if work.as_ref().is_some_and(|it| it.roster > version) {
            self.read_roster_soon();
        }
        if !self.can_record() || self.wait_for_deadline(child.deadline_ms).is_some() {
            return Ok(());
        }
        let mut head = Head { job: id, grant: GrantId::default(), deadline_ms: child.deadline_ms };
        let is_behind = work.as_ref().is_some_and(|it| it.roster > version);
        let offered_ms = work.as_ref().map_or(0, |it| it.offered_ms);
        let checked = work.ok_or_else(later).and_then(|work| self.check_child(&child, work));
        self.sessions.watch(session, id);
        let (signed, request, task) = match checked {
            Ok(checked) => checked,
            Err(refusal) => {
                // The next roster may allow it.
                let (reason, why) = if is_behind { later() } else { refusal };
                let statement = self.draft(id, Verdict::Refused(reason, why));
                return self.record(Record::Settled(head, statement));
            }
        };
        head.grant = request.grant;
        let bytes = signed.body.len();
        // The pool answers for its key and its row. But the task may gain `require_key` here once this
        // worker has left the pool, and the key must then count.
        let user = &self.state.grants[&request.grant].name;
        let key = request.key.as_ref().map(|key| KeyId::of_child(user, key, id));
        let (scope, plain) =
            (key.map(|_| KeyScope::User), self.acceptance(head, signed, &request, task));
        self.record(Record::Accepted(Accepted { key, scope, child: Some(child.into()), ..plain }))?;
        self.parents.leases.add(id, child, offered_ms);
        self.enqueue(id, request, task, bytes);
        Ok(())
    }

    /// Why this worker cannot say that the child's job has never started here.
    fn cannot_tell(&mut self, id: JobId, child: &Child) -> Result<Option<&'static str>> {
        if self.is_former_name(child.epoch) {
            return Ok(Some("its journal has had a gap since the job was sent to it"));
        } else if self.may_have_dropped(id, child.deadline_ms) {
            return Ok(Some("the job is older than its records"));
        }
        let family = self.state.jobs.range(Child::family(id)).map(|(id, known)| (*id, *known));
        for (sibling, known) in Vec::from_iter(family) {
            let is_void = known.phase == Phase::Settled
                || known.phase == Phase::Ended
                    && self.outcome(sibling, known)?.started == Some(false);
            if !is_void {
                return Ok(Some("it was sent the job before, and may have started it"));
            }
        }
        Ok(None)
    }

    /// Returns the user's request, the same as this worker's own, and the digest of its task.
    fn check_child(
        &mut self,
        child: &Child,
        work: Work,
    ) -> std::result::Result<(Signed, Request, Hash), Refusal> {
        let denied = |why: &str| (Reason::NotAllowed, why.to_owned());
        if !self.parents.all[&child.parent.pool].is_member {
            return Err((Reason::Expired, "it is no member of that pool".into()));
        }
        // One signature covers many requests, and is checked once.
        self.parents.signer.take_if(|it| *it.key() != work.user);
        let signer = self.parents.signer.get_or_insert_with(|| Verifier::new(work.user));
        let verified = Request::verify(&work.request, signer, child.parent.pool);
        let verified = verified.map_err(|error| denied(&error.to_string()))?;
        let task = verified.task().filter(|_| verified.job() == child.job);
        let task = task.ok_or_else(|| denied("its request is another job's"))?;
        if !verified.is_understood() {
            return Err((Reason::Unsupported, "the request needs a newer sealrun".into()));
        } else if self.requires_key(task) {
            return Err(denied(&not_in_pools(task)));
        }
        let heir = work.released_by.filter(|&it| self.is_one_person(verified.user, it));
        let grant = self.grant_in_fleet(heir.unwrap_or(verified.user));
        let grant =
            grant.ok_or_else(|| denied("the identity that signed it has no grant there"))?;
        let (signed, request) = verified.into_parts();
        let mut request = child.as_own(request, grant.id);
        // The pool's user of that name may have no name here yet, or another.
        for reader in request.readers.iter_mut().flatten() {
            if let Reader::Person(name) = &*reader
                && self.check_reader(request.user, reader).is_err()
            {
                *reader = Reader::Group(group_of_one(name));
            }
        }
        // The pool has judged its key, its readers, its large inputs and its sources.
        let mut own = request.clone();
        own.spell_out();
        let inputs = own.inputs.take_if(|it| it.is_inline());
        let own = Request { key: None, readers: None, inputs, sources: None, ..own };
        match self.judge(&own, grant, false) {
            Decision::Accept { task } if task == work.definition => Ok((signed, request, task)),
            Decision::Settle(Verdict::Refused(reason, why)) => Err((reason, why)),
            // Where a user would wait, the pool tries another member.
            _ => Err(later()),
        }
    }

    fn is_one_person(&self, old: Address, new: Address) -> bool {
        let first_entries = |address| {
            let people = self.roster().into_iter().flat_map(|it| it.parties(Kind::Person));
            let own = people.filter(move |(_, it)| it.addresses().contains(&address));
            own.map(|(id, it)| it.replaces.unwrap_or(id))
        };
        first_entries(old).any(|first| first_entries(new).any(|it| it == first))
    }

    /// The user may have changed keys while the job was in the pool's queue.
    fn grant_in_fleet(&self, user: Address) -> Option<&Grant> {
        self.state.grant_of(user).or_else(|| {
            let mut people = self.roster()?.present(Kind::Person);
            self.state.grant_of(people.find(|(it, _)| it.addresses().contains(&user))?.1)
        })
    }
}

/// The refusal that lets the pool try this member again.
fn later() -> Refusal {
    (Reason::Expired, HANDED_BACK.into())
}
