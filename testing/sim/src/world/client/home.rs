//! A user's disk, and the checks that the client keeps there what it must.

use crate::{Promise, checker::Checker, dice::Dice};
use sealrun_client::core::{Book, Core, Fact, InputUse, Record};
use sealrun_protocol::{
    JobId,
    job::{Payload, State},
};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Home {
    pub outbox: Vec<Record>,
    synced: usize,
    /// The results that are in the user's own files.
    pub files: BTreeSet<JobId>,
    /// Those that the worker may have been told are collected.
    reported: BTreeSet<JobId>,
}

impl Home {
    pub fn append(&mut self, records: &[Record]) {
        self.outbox.extend_from_slice(records);
        if records.iter().any(Record::is_vital) {
            self.sync();
        }
    }

    pub fn sync(&mut self) {
        self.synced = self.outbox.len();
    }

    pub fn lose_power(&mut self, dice: &mut Dice) {
        self.outbox.truncate(self.synced + dice.below(self.outbox.len() - self.synced + 1));
    }

    /// Nobody else could say that this was sent, so it must outlast a power cut before it is.
    pub fn check_sent(&self, job: JobId, is_cancel: bool, checker: &mut Checker) {
        let is_it = |fact: &Fact| match is_cancel {
            true => *fact == Fact::Cancel,
            false => matches!(fact, Fact::Request { .. }),
        };
        // A cancel of an alias is saved under the alias.
        let is_saved = |record: &Record| matches!(record, Record::Job(of, fact) if (is_cancel || *of == job) && is_it(fact));
        if !self.outbox[..self.synced].iter().rev().any(is_saved) {
            checker
                .fail(Promise::P6, format!("a client sent job {job:?} before it had saved that"));
        }
    }

    /// A result that is reported must outlast a power cut.
    pub fn check_reports(&mut self, core: &Core, checker: &mut Checker) {
        for job in core.reports().filter(|job| self.reported.insert(*job)) {
            let own = self.outbox[..self.synced].iter().filter(|it| it.job() == Some(job));
            let mut left = Book::default();
            own.cloned().for_each(|record| left.apply(record));
            let kept = left.job(job).and_then(|entry| entry.result());
            let result = checker.outcome(job).and_then(|outcome| outcome.output.as_ref());
            let is_kept = kept.as_ref() == result && result.and_then(Payload::blob).is_none();
            if !is_kept && !self.files.contains(&job) {
                checker
                    .fail(Promise::P3, format!("job {job:?} counts as collected, and has no copy"));
            }
            checker.note_release(job, false);
        }
    }
}

/// Looks at a job of which the client has just heard.
pub fn check_job(book: &Book, job: JobId, checker: &mut Checker) {
    let Some((entry, (request, _))) = book.job(job).and_then(|it| Some((it, it.request.as_ref()?)))
    else {
        return;
    };
    let is_answered = entry.receipt.is_some() || entry.last_word.is_some();
    if !is_answered && entry.inputs().is_some_and(|(_, fate)| fate != InputUse::Needed) {
        checker.fail(Promise::P6, format!("the inputs of job {job:?} go before it is accepted"));
    }
    // No task here takes a file for this parameter.
    let is_mistaken = request.files.iter().flatten().any(|name| name == "n");
    if is_mistaken && checker.outcome(job).is_some_and(|it| it.state != State::Cancelled) {
        checker.fail(Promise::P4, format!("job {job:?} was accepted with a file for a number"));
    }
}
