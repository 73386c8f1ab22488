//! Reads what the journal holds about a job or a key.

use super::{Result, Worker, calls::Caller, commit::Step};
use crate::state::{
    Job, KeyHome,
    record::{Accepted, KeyId, Record, SpentKey},
};
use sealrun_disk::Disk;
use sealrun_protocol::{
    Hash, JobId, SessionId, codec,
    job::{Request, Statement, Summary, Verdict},
    message::Tell,
    signed::Signed,
};

/// The job that spent a key.
pub struct KeyUse {
    pub job: JobId,
    pub content: Option<Hash>,
    pub expired: Option<Summary>,
}

impl<D: Disk> Worker<D> {
    pub(super) fn find_key(&mut self, caller: Caller, key: String) -> Result {
        let id = self.state.grant_of(caller.user).map(|grant| KeyId::new(&grant.name, &key));
        let used = self.key_use(id)?;
        let found = Tell::Found(key, used.as_ref().map(|used| used.job));
        self.after_commit(Step::Tell(caller.session, found));
        if let Some(used) = used {
            self.tell_of(caller.session, &used);
        }
        Ok(())
    }

    pub(super) fn accepted(&mut self, job: JobId, known: Job) -> Result<Accepted> {
        self.find(known.first_seq, |record| match record {
            Record::Accepted(accepted) if accepted.head.job == job => Some(accepted.clone()),
            _ => None,
        })
    }

    pub(super) fn last_statement(&mut self, job: JobId, known: Job) -> Result<Signed> {
        self.find(known.last_seq, |record| match record.statement() {
            Some((id, statement, true)) if id == job => Some(statement.clone()),
            _ => None,
        })
    }

    pub(super) fn last_verdict(&mut self, job: JobId, known: Job) -> Result<Statement> {
        Ok(codec::decode(&self.last_statement(job, known)?.body)?)
    }

    pub(super) fn key_use(&mut self, key: Option<KeyId>) -> Result<Option<KeyUse>> {
        match key.and_then(|key| Some((key, *self.state.keys.get(&key)?))) {
            None => Ok(None),
            Some((_, KeyHome::Job(job))) => {
                let request = self.accepted(job, self.state.jobs[&job])?.request;
                Ok(Some(KeyUse { job, content: content(&request)?, expired: None }))
            }
            Some((key, KeyHome::Spent(seq))) => self.find(seq, |record| match *record {
                Record::SpentKey(SpentKey { key: id, job, content, summary }) if id == key => {
                    Some(Some(KeyUse { job, content, expired: Some(summary) }))
                }
                _ => None,
            }),
        }
    }

    pub(super) fn tell_of(&mut self, session: SessionId, used: &KeyUse) {
        match used.expired {
            Some(summary) => self.declare(session, used.job, Verdict::Expired(summary)),
            None => self.watch(session, used.job, true),
        }
    }
}

/// `None` for a request that only cancels a key, which every content then matches.
pub fn content(request: &Signed) -> Result<Option<Hash>> {
    let request: Request = codec::decode(&request.body)?;
    Ok((!request.task.is_empty()).then(|| request.content()))
}
