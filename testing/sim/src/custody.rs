//! The rule that no byte of a task's output is gone before it was delivered or given up.
//!
//! Each chunk of output is unique, so its hash stands for its bytes.

use crate::{Promise, checker::Checker};
use sealrun_archive::{Inline, pages};
use sealrun_protocol::{
    Hash, JobId,
    job::{Outcome, Payload, State},
    tree::Root,
};
use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

/// The chunks that tasks have written to one disk. It is copied and lost with that disk.
#[derive(Clone, Default)]
pub struct Custody {
    owed: BTreeMap<JobId, BTreeSet<Hash>>,
    /// Shared with the disk's copies, whose older bytes no outcome is bound to have.
    destroyed: Rc<RefCell<BTreeSet<Hash>>>,
}

impl Custody {
    pub fn note_written(&mut self, job: JobId, chunks: impl IntoIterator<Item = Hash>) {
        self.owed.entry(job).or_default().extend(chunks);
    }

    /// A fault took these from the task's own files, so the worker is not to blame.
    pub fn note_destroyed(&mut self, chunks: impl IntoIterator<Item = Hash>) {
        self.destroyed.borrow_mut().extend(chunks);
    }

    /// Once a job has an outcome, each chunk must be in that, or still in a folder on this disk.
    pub fn check(&mut self, checker: &mut Checker, is_on_disk: impl Fn(JobId, Hash) -> bool) {
        self.owed.retain(|&job, owed| {
            let Some(outcome) = checker.outcome(job) else { return true };
            let delivered = delivered(outcome);
            owed.retain(|chunk| {
                !delivered.contains(chunk) && !self.destroyed.borrow().contains(chunk)
            });
            if outcome.state == State::Succeeded && !owed.is_empty() {
                checker.fail(Promise::P5, format!("job {job:?} succeeded with part of its output"));
            } else if !owed.iter().all(|&chunk| is_on_disk(job, chunk)) {
                checker.fail(Promise::P6, format!("output of job {job:?} is gone, undelivered"));
            }
            !owed.is_empty()
        });
    }
}

fn delivered(outcome: &Outcome) -> Vec<Hash> {
    match &outcome.output {
        None => Vec::new(),
        Some(Payload::Blob(blob)) => blob.chunks.clone(),
        Some(Payload::Tree(tree)) => {
            let Root::Inline(page) = &tree.root else { return Vec::new() };
            let items = pages::items(page, tree).unwrap_or_default();
            items.iter().flat_map(|item| &item.chunks).map(|chunk| chunk.hash).collect()
        }
        Some(Payload::Inline(bytes)) => {
            let stdout = Inline::read(bytes).map_or(&[][..], |archive| archive.stdout);
            stdout.as_chunks().0.iter().map(|&chunk| Hash(chunk)).collect()
        }
    }
}
