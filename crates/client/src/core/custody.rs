//! When a result counts as collected, and what the client may drop.
//!
//! A worker may drop a keyed result once it is collected, so that takes a copy that outlasts a
//! power cut, and that the client never removes.

use super::{Core, Entry, Fact, MAX_HELD_BYTES, Record};
use sealrun_protocol::{
    Hash, JobId,
    job::{Payload, Verdict},
};

/// How the user was given a job's whole result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Handed {
    /// On a terminal, through a pipe, or in a program's memory.
    Shown,
    /// In regular files, which are synced with their folders.
    Saved,
}

/// What a request's sealed inputs are still good for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InputUse {
    /// The worker may yet accept the request.
    Needed,
    Done,
}

impl Core {
    /// The record that makes the job's result collected, unless it is already, or cannot be.
    pub fn plan_collection(&self, job: JobId, how: Handed) -> Option<Record> {
        let entry = self.book.job(job).filter(|entry| entry.has_ended() && !entry.saved)?;
        let fact = match how {
            Handed::Saved => Fact::Saved,
            Handed::Shown if entry.large_result().is_none() && !entry.shown => Fact::Shown,
            Handed::Shown => return None,
        };
        Some(Record::Job(job, fact))
    }
}

impl Entry {
    /// The digest for a [`Fact::SavedOn`], if one is due.
    pub fn newly_saved(&self, how: Handed) -> Option<Hash> {
        let said = self.last_word.as_ref().filter(|it| it.inline_bytes > MAX_HELD_BYTES as u64)?;
        (how == Handed::Saved && self.saved_on.is_none()).then(|| said.digest())
    }

    /// Whether the worker has yet to hear that the result was collected.
    pub fn is_unreported(&self) -> bool {
        let is_collected = self.saved || (self.shown && self.large_result().is_none());
        let is_kept = !self.deleted && self.dropped.is_none();
        is_collected && !self.reported && is_kept && self.is_awaited()
    }

    /// The large inputs of a request that was made here.
    pub fn inputs(&self) -> Option<(&Payload, InputUse)> {
        let inputs = self.request.as_ref()?.0.inputs.as_ref().filter(|it| !it.is_inline())?;
        let is_needed = self.is_open() && self.receipt.is_none();
        Some((inputs, if is_needed { InputUse::Needed } else { InputUse::Done }))
    }

    fn has_ended(&self) -> bool {
        matches!(self.verdict(), Some(Verdict::Ended(_)))
    }

    /// Whether it has an outcome whose collection is reported: a keyed one is kept until then, and the
    /// user is warned before a large one expires.
    fn is_awaited(&self) -> bool {
        self.has_ended() && (self.key.is_some() || self.large_result().is_some())
    }
}
