//! Tells the blob store which mirrors there are, and keeps it and the sessions in step with who may
//! read each job.

use super::{Effect, Worker, commits::Step};
use sealrun_protocol::{
    Address, BlobId, JobId, MAX_NAMED_READERS, PublicKeys, Reader, fleet::Kind, job::Request,
    message::WorkerMessage,
};
use sealrun_storage::Disk;
use serde_json::{Value, json};
use std::{
    collections::{BTreeMap, HashSet},
    mem,
};

/// Clients repeat themselves, so an answer may be dropped.
const MAX_HELD: usize = 1024;

pub struct Readers {
    /// A grant has changed, and so perhaps who may read a job.
    changed: bool,
    /// Answers that wait until the mirrors know of that.
    held: BTreeMap<u64, Step>,
    asked: u64,
    /// Committed answers that wait until the mirrors have the denylist.
    committed: Vec<Step>,
    /// The members and the former ones, as the blob store was last told.
    mirrors: [Vec<PublicKeys>; 2],
    mirror_addresses: Vec<Address>,
}

impl Default for Readers {
    fn default() -> Self {
        let (held, asked, committed, mirrors, mirror_addresses) = Default::default();
        Self { changed: true, held, asked, committed, mirrors, mirror_addresses }
    }
}

impl Readers {
    pub fn note_change(&mut self) {
        self.changed = true;
    }

    pub fn hold_for_denylist(&mut self, answer: Step) {
        if self.committed.len() < MAX_HELD {
            self.committed.push(answer);
        }
    }

    /// Where large results can be fetched.
    pub fn mirrors(&self) -> &[Address] {
        &self.mirror_addresses
    }
}

impl<D: Disk> Worker<D> {
    pub(super) fn track_mirrors(&mut self) {
        let (journal, Readers { mirrors, mirror_addresses, .. }) =
            (&self.journal, &mut self.readers);
        if journal.mirrors().ne(&mirrors[0]) || journal.former_mirrors().ne(&mirrors[1]) {
            *mirrors =
                [journal.mirrors().cloned().collect(), journal.former_mirrors().cloned().collect()];
            *mirror_addresses = mirrors.iter().flatten().map(PublicKeys::address).collect();
            let [members, former] = mirrors.clone();
            self.effects.push_back(Effect::SetMirrors(members, former));
        }
    }

    /// Answers a change of grants once it is committed, and the mirrors serve by it.
    pub(super) fn after_readers(&mut self, answer: Step) {
        self.update_readers();
        if self.downloadable().next().is_none() {
            return self.after_commit(Step::AfterDenylist(answer.into()));
        }
        let Readers { held, asked, .. } = &mut self.readers;
        if held.len() < MAX_HELD {
            *asked += 1;
            held.insert(*asked, answer);
            self.effects.push_back(Effect::ConfirmReaders(*asked));
        }
    }

    pub(super) fn readers_confirmed(&mut self, number: u64, silent: &[Address]) {
        let Some(mut answer) = self.readers.held.remove(&number) else { return };
        name_unconfirmed(&mut answer, silent);
        self.after_commit(Step::AfterDenylist(answer.into()));
    }

    pub(super) fn name_readers(&mut self, job: JobId, blob: BlobId) {
        self.effects.extend(self.state.readers_of(&job).map(|all| Effect::SetReaders(blob, all)));
    }

    /// A replaced identity or a revoked colleague loses the results at once, whether or not that can
    /// be committed.
    pub(super) fn update_readers(&mut self) {
        if mem::take(&mut self.readers.changed) {
            self.sessions.retain_watchers(|user, job| self.state.may_read(user, job));
            for (job, blob) in self.downloadable().collect::<Vec<_>>() {
                self.name_readers(job, blob);
            }
            self.after_commit(Step::Denylist(self.replaced_identities()));
        }
        if let Some(mirrors) = self.journal.mirrors_without_denylist().map(<[_]>::to_vec) {
            for mut answer in mem::take(&mut self.readers.committed) {
                name_unconfirmed(&mut answer, &mirrors);
                self.take_step(answer);
            }
        }
    }

    pub(super) fn is_colleague(&self, user: Address, job: JobId) -> bool {
        self.state.job_of(user, &job).is_none() && self.state.is_shared_with(user, &job)
    }

    /// Those that the request names, or else its task. `None` for nobody.
    pub(super) fn readers_for(&self, request: &Request) -> Option<Vec<Reader>> {
        let of_task = || Some(&self.config.tasks.get(request.task()?)?.readers);
        request.readers.as_ref().or_else(of_task).filter(|readers| !readers.is_empty()).cloned()
    }

    /// A mistyped name would share the job with whoever is given that name later.
    pub(super) fn check_readers(&self, request: &Request) -> Result<(), String> {
        let readers = request.readers.as_deref().unwrap_or_default();
        if readers.len() > MAX_NAMED_READERS {
            return Err(format!("a job can name at most {MAX_NAMED_READERS} readers; use a group"));
        }
        match readers.iter().find(|reader| !self.state.knows(reader)) {
            Some(Reader::Person(name)) => {
                Err(format!("the worker has no user {name:?} to share it with"))
            }
            Some(Reader::Group(name)) => {
                Err(format!("the worker has no user in the group {name:?}"))
            }
            None => readers.iter().try_for_each(|it| self.check_namesake(request.user, it)),
        }
    }

    /// A fleet's members know each other by the roster's names, which a local user may have here.
    fn check_namesake(&self, user: Address, reader: &Reader) -> Result<(), String> {
        let (Reader::Person(name), Some(membership)) = (reader, &self.config.fleet) else {
            return Ok(());
        };
        let (saved, fleet) = (&self.state.fleet, membership.fleet);
        let people = || saved.roster(fleet).into_iter().flat_map(|it| it.parties(Kind::Person));
        let entries = Vec::from_iter(people().filter(|(_, person)| person.name == *name));
        let local_names = || entries.iter().filter_map(|(id, _)| saved.account(fleet, *id));
        let is_ambiguous = entries.iter().any(|(_, person)| person.is_live())
            && local_names().all(|account| account.name != *name)
            && people().any(|(_, person)| person.is_live() && person.address() == Some(user));
        if !is_ambiguous {
            return Ok(());
        }
        let advice = match local_names().find(|account| !account.name.is_empty()) {
            Some(account) => format!("who is {:?} here", account.name),
            None => "who has no access here".into(),
        };
        Err(format!("this worker's user {name:?} is not the fleet's, {advice}"))
    }

    /// The addresses that once had a name and now read no name's jobs. Each name's latest come first.
    fn replaced_identities(&self) -> Vec<Address> {
        let (state, grants) = (&self.state, || self.state.grants.values());
        let mut seen =
            HashSet::<Address>::from_iter(grants().filter_map(|it| state.holder(&it.name)));
        let mut grants = Vec::from_iter(grants());
        grants.sort_by_key(|it| (state.next_ended(&it.name) - it.ended.unwrap_or(0), it.address));
        grants.into_iter().map(|it| it.address).filter(|&address| seen.insert(address)).collect()
    }

    fn downloadable(&self) -> impl Iterator<Item = (JobId, BlobId)> {
        let storing = self.scheduler.jobs().filter_map(|(job, it)| Some((job, it.result_blob()?)));
        let stored = self.state.blobs.iter().map(|(&job, &blob)| (job, blob));
        stored.chain(storing)
    }
}

/// Adds to the mirrors that an answer warns of.
fn name_unconfirmed(answer: &mut Step, mirrors: &[Address]) {
    for mirror in mirrors {
        match answer {
            Step::Reply(_, WorkerMessage::Rotated(_, named)) if !named.contains(mirror) => {
                named.push(*mirror)
            }
            Step::Effect(Effect::Answer(_, Ok(Value::Object(fields)))) => {
                let named = fields.entry("unconfirmed_mirrors").or_insert(json!([])).as_array_mut();
                named
                    .filter(|named| !named.contains(&json!(mirror)))
                    .into_iter()
                    .for_each(|named| named.push(json!(mirror)));
            }
            _ => {}
        }
    }
}
