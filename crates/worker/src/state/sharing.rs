//! The colleagues who may read a job. They need a live grant, and can change nothing.

use super::State;
use sealrun_protocol::{Address, JobId, Reader};
use std::{collections::BTreeMap, sync::Arc};

#[derive(Default)]
pub struct Sharing {
    jobs: BTreeMap<JobId, Arc<[Reader]>>,
    /// The jobs of a sweep share one list.
    latest: Arc<[Reader]>,
}

impl Sharing {
    pub fn insert(&mut self, job: JobId, readers: &[Reader]) {
        if *self.latest != *readers {
            self.latest = readers.into();
        }
        self.jobs.insert(job, self.latest.clone());
    }

    pub fn remove(&mut self, job: &JobId) {
        self.jobs.remove(job);
    }

    pub fn of(&self, job: &JobId) -> &[Reader] {
        self.jobs.get(job).map_or(&[], |readers| readers)
    }
}

impl State {
    /// The one job that has this short ID. Any other ID stays as it is.
    pub fn whole_id(&self, id: JobId) -> JobId {
        let mut named = self.jobs.range(id..).map(|it| *it.0).take_while(|&it| id.names(it));
        named.next().filter(|_| named.next().is_none()).unwrap_or(id)
    }

    pub fn may_read(&self, user: Address, job: &JobId) -> bool {
        self.job_of(user, job).is_some()
            || self.is_shared_with(user, job)
            || self.pools.is_child_of(user, job)
    }

    pub fn is_shared_with(&self, user: Address, job: &JobId) -> bool {
        self.grant_of(user).is_some_and(|grant| self.colleagues(job).any(|name| name == grant.name))
    }

    /// Whether the name has ever been given, or the group has a member.
    pub fn knows(&self, reader: &Reader) -> bool {
        self.names_of(reader).any(|name| self.holder(name).is_some())
    }

    fn colleagues(&self, job: &JobId) -> impl Iterator<Item = &str> {
        self.sharing.of(job).iter().flat_map(|reader| self.names_of(reader))
    }

    fn names_of<'a>(&'a self, reader: &'a Reader) -> impl Iterator<Item = &'a str> {
        let (person, group) = match reader {
            Reader::Person(name) => (Some(name.as_str()), None),
            Reader::Group(name) => (None, Some(self.fleet.members(name))),
        };
        person.into_iter().chain(group.into_iter().flatten())
    }
}
