//! Tells users which reagents' keys are taken here, so that they send none of them to another worker.
//!
//! The worker answers while it is on, and keeps a [list](sealrun_protocol::key_list) on its mirrors for
//! when it is off. A key's slip shares an entry with each record of that key, so it is committed before
//! the receipt, and compaction carries it for as long as the job may have started.

use super::{Result, Worker, commits::Step, sessions::Caller};
use crate::state::{
    filings::{Listed, Note},
    ledger::KeyId,
    record::{Accepted, Grant, Record},
};
use sealrun_protocol::{
    codec,
    coordinator::Family,
    job::KeyScope,
    job_key,
    key_list::{ListKey, MAX_KEYS, whole_slip},
    limits::MAX_NAME_BYTES,
    mailbox::Slip,
    message::WorkerMessage,
};
use sealrun_storage::Disk;
use std::collections::BTreeSet;

/// More than the slip of any one record.
const SLIP_BYTES: usize = 1024;
/// Each takes the reading of an entry or two, while the sockets wait.
const KEYS_PER_STEP: usize = 64;

/// A pass over the ledger, for keys that were spent before they had to be listed.
pub struct Pass {
    /// Those that had `require_key` when it began.
    tasks: Vec<String>,
    keys: Vec<Family>,
}

/// What [`Worker::add_to_list`] does about a record.
#[derive(Clone, Copy)]
pub enum Listing {
    Key(KeyId),
    Whole(bool),
}

impl Listing {
    pub fn of(record: &Record) -> Option<Self> {
        match record {
            // Any other key comes to count for everyone only later, and a pass then finds it.
            Record::Accepted(Accepted { key, scope, first_in, .. })
                if *scope == Some(KeyScope::Worker) || first_in.is_some() =>
            {
                key.map(Self::Key)
            }
            Record::SpentKey(spent) => Some(Self::Key(spent.key)),
            Record::Mailbox(Note::Listed(listed)) => Some(Self::Whole(listed.is_whole)),
            _ => None,
        }
    }

    /// The room that it needs in its record's entry.
    pub fn bytes(self) -> usize {
        SLIP_BYTES
    }
}

impl<D: Disk> Worker<D> {
    /// Says nothing while it cannot be sure, and the client asks again.
    pub(super) fn answer_keys(&mut self, caller: Caller, number: u64, keys: &[String]) -> Result {
        let is_sound = keys.len() <= MAX_KEYS && keys.iter().all(|it| it.len() <= MAX_NAME_BYTES);
        let is_sure = !self.may_have_lost_keys()
            && self.journal.has_read_left(0)
            && !self.journal.has_left_to_take();
        let grant = self.state.grant_of(caller.user).filter(|_| is_sound && is_sure);
        let Some(grant) = grant.cloned() else { return Ok(()) };
        let sees_all = self.list_key_for(&grant).is_some();
        let undecided = self.left.undecided_keys().chain(self.state.claims.doubts.keys().copied());
        let undecided = BTreeSet::from_iter(undecided.filter(|_| sees_all));
        let mut taken = Vec::new();
        for (index, key) in (0..).zip(keys) {
            let spellings = || job_key::lookalikes(key).into_iter().chain([key.clone()]);
            let is_undecided =
                |it| undecided.contains(&it) && self.state.keys.of_family(it).is_empty();
            if !undecided.is_empty() && spellings().map(|it| Family::of(&it)).any(is_undecided)
                || self.is_taken(key, (!sees_all).then_some(&grant.name))?
            {
                taken.push(index);
            }
        }
        self.after_commit(Step::Reply(caller.session, WorkerMessage::Keys(number, taken)));
        Ok(())
    }

    /// `None` unless the user may run a task that consumes something, or once did.
    pub(super) fn list_key_for(&self, grant: &Grant) -> Option<ListKey> {
        let mut tasks = self.config.keyed_tasks.iter().chain(&self.state.once_keyed);
        tasks.any(|task| grant.allows(task)).then(|| ListKey::of(&self.identity))
    }

    /// Call it right after the record, in the room that [`Listing::bytes`] has set aside.
    pub(super) fn add_to_list(&mut self, listing: Listing) -> Result {
        let slip = match listing {
            Listing::Key(_) if self.has_had_no_reagents() => None,
            Listing::Key(id) => self.slip_of(id)?,
            Listing::Whole(is_whole) => Some(whole_slip(is_whole)),
        };
        if let Some(slip) = slip {
            let bytes = codec::encoded_len(&slip);
            self.commits.push_slip(slip, bytes);
        }
        Ok(())
    }

    pub(super) fn can_list_more(&self) -> bool {
        self.key_pass.is_some() && self.may_deposit() && self.journal.has_spare_room()
    }

    /// Lists the earlier keys of a task that has gained `require_key`, or of a release that kept no list.
    /// The mirrors are told whether the list is whole.
    pub(super) fn tend_key_list(&mut self) -> Result {
        if self.has_had_no_reagents() {
            return Ok(());
        }
        let (keyed, listed) = (&self.config.keyed_tasks, self.state.filings.listed.as_ref());
        let is_covered = listed.is_some_and(|it| keyed.iter().all(|task| it.tasks.contains(task)));
        if is_covered {
            self.key_pass = None;
        } else if self.key_pass.as_ref().is_none_or(|pass| pass.tasks != *keyed) {
            let keys = self.state.keys.families().map(|(family, ..)| family).collect();
            self.key_pass = Some(Pass { tasks: keyed.clone(), keys });
        }
        self.advance_pass()?;
        let is_done = self.key_pass.is_none();
        let is_whole = is_done && !self.may_have_lost_keys();
        let listed = self.state.filings.listed.as_ref();
        let mut tasks = self
            .config
            .keyed_tasks
            .iter()
            .filter(|task| is_done || listed.is_some_and(|it| it.tasks.contains(task)));
        let is_noted =
            listed.map_or(!is_done, |it| it.is_whole == is_whole && tasks.clone().eq(&it.tasks));
        if is_noted {
            return Ok(());
        }
        let tasks = tasks.by_ref().cloned().collect();
        self.record(Record::Mailbox(Note::Listed(Listed { tasks, is_whole })))
    }

    fn advance_pass(&mut self) -> Result {
        for _ in 0..KEYS_PER_STEP {
            self.key_pass.take_if(|pass| pass.keys.is_empty());
            let may_go_on = self.can_list_more();
            let pass = self.key_pass.as_mut().filter(|_| may_go_on);
            let Some(family) = pass.and_then(|pass| pass.keys.pop()) else { break };
            for entry in self.state.keys.of_family(family) {
                self.slip_of(entry.id)?.into_iter().try_for_each(|it| self.leave_slip(it, 0))?;
            }
        }
        Ok(())
    }

    fn slip_of(&mut self, id: KeyId) -> Result<Option<Slip>> {
        Ok(self.taken_as(id)?.map(|families| ListKey::of(&self.identity).slip(families)))
    }

    pub(super) fn has_had_no_reagents(&self) -> bool {
        self.config.keyed_tasks.is_empty() && self.state.once_keyed.is_empty()
    }
}
