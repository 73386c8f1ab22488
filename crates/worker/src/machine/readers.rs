//! Tells the blob store which mirrors there are, and checks the readers that a request names.

use super::{Effect, Worker};
use crate::blobs::Call;
use sealrun_protocol::{
    Address, JobId, MAX_NAMED_READERS, PublicKeys, Reader, fleet::Kind, job::Request,
};
use sealrun_storage::Disk;

#[derive(Default)]
pub struct Readers {
    /// The members and the former ones, as the blob store was last told.
    mirrors: [Vec<PublicKeys>; 2],
    mirror_addresses: Vec<Address>,
}

impl Readers {
    /// Where large results can be fetched.
    pub fn mirrors(&self) -> &[Address] {
        &self.mirror_addresses
    }
}

impl<D: Disk> Worker<D> {
    pub(super) fn track_mirrors(&mut self) {
        if self.journal.take_mirror_restart() {
            self.effects.push_back(Effect::Blobs(Call::Ping));
        }
        let forgetful = self.journal.take_forgetful_mirrors();
        self.effects.extend(forgetful.into_iter().map(|it| Effect::Blobs(Call::Doubt(it))));
        let (journal, Readers { mirrors, mirror_addresses }) = (&self.journal, &mut self.readers);
        if journal.mirrors().ne(&mirrors[0]) || journal.former_mirrors().ne(&mirrors[1]) {
            *mirrors =
                [journal.mirrors().cloned().collect(), journal.former_mirrors().cloned().collect()];
            *mirror_addresses = mirrors.iter().flatten().map(PublicKeys::address).collect();
            let [members, former] = mirrors.clone();
            let labs_own = journal.status().mirrors.into_iter().filter(|it| it.node.is_none());
            let labs_own = labs_own.map(|it| it.address).collect();
            self.effects.push_back(Effect::Blobs(Call::SetLabsOwn(labs_own)));
            self.effects.push_back(Effect::Blobs(Call::SetMirrors(members, former)));
        }
    }

    pub(super) fn is_colleague(&self, user: Address, job: JobId) -> bool {
        self.state.job_of(user, &job).is_none() && self.state.is_shared_with(user, &job)
    }

    /// Those that the request names, or else its task. `None` for nobody.
    pub(super) fn readers_for(&self, request: &Request) -> Option<Vec<Reader>> {
        let of_task = || Some(&self.config.tasks.get(request.task()?)?.readers);
        let readers = request.readers.as_ref().or_else(of_task).filter(|it| !it.is_empty())?;
        Some(readers.iter().map(|reader| self.in_full(reader)).collect())
    }

    /// A group is that of the present fleet, wherever the worker goes later.
    fn in_full(&self, reader: &Reader) -> Reader {
        match (reader, &self.config.fleet) {
            (Reader::Group(name), Some(membership)) => {
                Reader::Group(self.state.fleet.full_name(membership.fleet, name).into())
            }
            _ => reader.clone(),
        }
    }

    /// A mistyped name would share the job with whoever is given that name later.
    pub(super) fn check_readers(&self, request: &Request) -> Result<(), String> {
        let readers = request.readers.as_deref().unwrap_or_default();
        if readers.len() > MAX_NAMED_READERS {
            return Err(format!("a job can name at most {MAX_NAMED_READERS} readers; use a group"));
        }
        readers.iter().try_for_each(|it| self.check_reader(request.user, it))
    }

    pub(super) fn check_reader(&self, user: Address, reader: &Reader) -> Result<(), String> {
        match reader {
            _ if self.state.knows(&self.in_full(reader)) => self.check_namesake(user, reader),
            Reader::Person(name) => {
                Err(format!("the worker has no user {name:?} to share it with"))
            }
            Reader::Group(name) => Err(format!("the worker has no user in the group {name:?}")),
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
}
