//! Reads a job's last statement, wherever it lies.

use crate::{
    machine::{Error, Result, Worker, commits::entry},
    state::{
        Job,
        record::{Claim, Record, Stored},
    },
};
use sealrun_protocol::{
    JobId, Label, attachment, codec,
    history::Ending,
    job::{Outcome, State, Statement, Summary, Verdict},
    signed::Signed,
};
use sealrun_storage::Disk;

impl<D: Disk> Worker<D> {
    /// Once a result has been deleted or lost, its summary stands in for the outcome.
    pub(in crate::machine) fn last_statement(&mut self, job: JobId, known: Job) -> Result<Signed> {
        let is_deleted = self.is_deleted(job, known);
        let stored = match self.last_record(job, known.last_seq)? {
            Record::Stored(stored) => stored,
            Record::Ended(_, signed, _) if is_deleted => match Stored::of(&signed)? {
                Some(stored) => stored,
                None => return Ok(signed),
            },
            mut record => return Ok(record.statement_mut().expect("it is a last one").clone()),
        };
        if !is_deleted && let Some(signed) = self.open_result(&stored)? {
            return Ok(signed);
        }
        let Stored { time_ms, mut summary, .. } = stored;
        summary.lost = (known.claim != Claim::GivenUp).then_some(true);
        let body = codec::encode(&Statement { job, time_ms, verdict: Verdict::Expired(summary) });
        Ok(Signed::batch(&self.identity, Label::Statement, vec![body]).remove(0))
    }

    pub(in crate::machine) fn last_verdict(&mut self, job: JobId, known: Job) -> Result<Statement> {
        Ok(codec::decode(&self.last_statement(job, known)?.body)?)
    }

    /// Of a job that has ended. A deleted one has no output.
    pub(in crate::machine) fn outcome(&mut self, job: JobId, known: Job) -> Result<Outcome> {
        match self.last_verdict(job, known)?.verdict {
            Verdict::Ended(outcome) => Ok(outcome),
            Verdict::Expired(it) => {
                let (exit_code, key_scope) = (it.exit_code, it.key_scope);
                Ok(Outcome { exit_code, key_scope, ..Outcome::new(it.state, it.started) })
            }
            Verdict::Unknown(note) => Ok(Outcome { note, ..may_have_run() }),
            _ => Err(Error::MissingRecord(known.last_seq)),
        }
    }

    /// Of a job that has ended.
    pub(in crate::machine) fn ending(&mut self, job: JobId, known: Job) -> Result<Ending> {
        let signed = self.last_statement(job, known)?;
        let Statement { time_ms, verdict, .. } = codec::decode(&signed.body)?;
        let (summary, result_bytes, note, ran) = match verdict {
            Verdict::Ended(it) => (
                it.summary(signed.digest()),
                it.output.map(|payload| payload.size()),
                it.note,
                it.ran.map(|ran| *ran),
            ),
            Verdict::Expired(summary) => {
                let stored = match self.last_record(job, known.last_seq)? {
                    Record::Stored(stored) => Some(stored),
                    Record::Ended(_, signed, _) => Stored::of(&signed)?,
                    _ => None,
                };
                (summary, None, String::new(), stored.and_then(|it| it.ran))
            }
            Verdict::Unknown(note) => {
                let summary = may_have_run().summary(signed.digest());
                (Summary { unknown: Some(true), ..summary }, None, note, None)
            }
            _ => return Err(Error::MissingRecord(known.last_seq)),
        };
        Ok(Ending {
            summary,
            time_ms,
            result_bytes,
            note,
            ran,
            deleted: self.is_deleted(job, known),
        })
    }

    /// The record in this entry that has the job's last statement, or stands for it.
    pub(in crate::machine) fn last_record(&mut self, job: JobId, seq: u64) -> Result<Record> {
        self.find(seq, |record| {
            let is_last = matches!(record.statement(), Some((id, _, true)) if id == job);
            (is_last || record.ended() == Some(job)).then(|| record.clone())
        })
    }

    /// As [`Self::last_record`] of an ended job, but as it lies on the disk even before its commit.
    pub(in crate::machine) fn stored_record(&mut self, job: JobId, seq: u64) -> Result<Record> {
        let records = entry::decode(seq, &self.journal.read(seq)?.unwrap_or_default())?;
        records.into_iter().rfind(|it| it.ended() == Some(job)).ok_or(Error::MissingRecord(seq))
    }

    fn open_result(&mut self, stored: &Stored) -> Result<Option<Signed>> {
        if let Some(seq) = stored.unmoved.filter(|&seq| seq >= self.journal.first_seq()) {
            return Ok(self.last_record(stored.job, seq)?.statement_mut().cloned());
        }
        let Some(index) = stored.index else { return Ok(None) };
        let key = entry::key(&self.identity, stored);
        let open =
            |it: Vec<u8>| attachment::open(&key, &it).ok_or(Error::MissingRecord(stored.entry));
        self.journal.result(stored.entry, index)?.map(open).transpose()
    }
}

/// What the worker itself goes by for a job that ended as unknown. It is never signed.
fn may_have_run() -> Outcome {
    Outcome::new(State::Interrupted, None)
}
