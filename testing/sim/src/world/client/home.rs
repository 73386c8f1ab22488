//! A user's disk, and the checks that the client keeps there what it must.

use crate::{Promise, checker::Checker};
use sealrun_client::{
    Result,
    core::{Book, Core, Entry, InputUse},
    store::{self, Outbox, Process, Store, Transaction},
};
use sealrun_protocol::{
    Identity, JobId, Now, Rng,
    job::{Payload, State},
};
use sealrun_storage::{fake::FakeDisk, folder::Folder};
use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
};

#[derive(Default)]
pub struct Home {
    /// The results that are in the user's own files.
    pub files: BTreeSet<JobId>,
    /// Those that the worker may have been told are collected.
    reported: BTreeSet<JobId>,
    /// The requests that have been sent, each with whether it was a cancel.
    sent: BTreeSet<(JobId, bool)>,
}

pub fn outbox(disk: &FakeDisk) -> Arc<dyn Folder> {
    disk.folder("home").child("outbox")
}

pub fn open(disk: &FakeDisk, roll_bytes: u64) -> Result<Store> {
    Ok(Store::new(Outbox::open_in(outbox(disk), Arc::default())?, roll_bytes))
}

/// What a new process finds on this disk.
pub fn read<T>(
    disk: &FakeDisk,
    (user, now): (&Arc<Identity>, Now),
    work: impl FnOnce(&mut Transaction) -> Result<T>,
) -> Result<T> {
    let state = Mutex::new(store::State::new(Core::new(user.clone(), None, Rng::seeded(0))));
    work(&mut open(disk, u64::MAX)?.look(Process { state: &state, clock: &|| now })?)
}

impl Home {
    /// What has left the machine must outlast a power cut. Nobody else could say that a request was
    /// sent, and a worker may drop a result that was reported.
    pub fn check_saved(
        &mut self,
        (disk, reader): (&FakeDisk, (&Arc<Identity>, Now)),
        core: &Core,
        mut sent: Vec<(JobId, bool)>,
        checker: &mut Checker,
    ) {
        sent.retain(|it| self.sent.insert(*it));
        let reports = Vec::from_iter(core.reports().filter(|job| self.reported.insert(*job)));
        if sent.is_empty() && reports.is_empty() {
            return;
        }
        let checked = read(&disk.durable_folders(), reader, |left| {
            let mut has = |job, is_it: &dyn Fn(&Entry) -> bool| {
                left.recall(job).is_ok() && left.state().core.book().job(job).is_some_and(is_it)
            };
            for (job, is_cancel) in sent {
                // A cancel of an alias is saved under the alias.
                let mut names = core.book().aliases_of(job).filter(|_| is_cancel).chain([job]);
                let is_it = |it: &Entry| if is_cancel { it.cancel } else { it.request.is_some() };
                if !names.any(|name| has(name, &is_it)) {
                    let what = format!("a client sent job {job:?} before it had saved that");
                    checker.fail(Promise::P6, what);
                }
            }
            for job in reports {
                let result = checker.outcome(job).and_then(|outcome| outcome.output.as_ref());
                let is_kept =
                    has(job, &|entry| entry.result().is_ok_and(|it| it.as_ref() == result))
                        && result.and_then(Payload::blob).is_none();
                if !is_kept && !self.files.contains(&job) {
                    let what = format!("job {job:?} counts as collected, and has no copy");
                    checker.fail(Promise::P3, what);
                }
                checker.note_release(job, false);
            }
            Ok(())
        });
        if let Err(error) = checked {
            checker.fail(Promise::P6, format!("after a power cut, {error}"));
        }
    }
}

/// Looks at a job of which the client has just heard.
pub fn check_job(book: &Book, job: JobId, checker: &mut Checker) {
    let Some((entry, (request, _))) = book.job(job).and_then(|it| Some((it, it.request.as_ref()?)))
    else {
        return;
    };
    let is_answered = entry.receipt.is_some() || !entry.is_open();
    let first = entry.alias().filter(|_| entry.last_word.is_none());
    if first
        .is_some_and(|it| checker.request(it).is_none_or(|it| it.content() != request.content()))
    {
        checker.fail(Promise::P3, format!("job {job:?} is answered by other work"));
    }
    if !is_answered && entry.inputs().is_some_and(|(_, fate)| fate != InputUse::Needed) {
        checker.fail(Promise::P6, format!("the inputs of job {job:?} go before it is accepted"));
    }
    // No task here takes a file for this parameter.
    let is_mistaken = request.files.iter().flatten().any(|name| name == "n");
    // After a gap, a cancel cannot say that no copy of the worker has run the job.
    let is_cancel = |state, note: &str| match state {
        State::Interrupted => {
            note.ends_with("cancelled before it arrived") && !checker.has_run(job)
        }
        state => state == State::Cancelled,
    };
    if is_mistaken && checker.outcome(job).is_some_and(|it| !is_cancel(it.state, &it.note)) {
        checker.fail(Promise::P4, format!("job {job:?} was accepted with a file for a number"));
    }
}
