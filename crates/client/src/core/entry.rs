//! One job, as far as this client knows. Its state only moves forward.

use super::{
    Abridged, Fact, Given, Held, NotLeft, Objection, Stored, cancels::Cancels, left::Standing,
};
use crate::Result;
use sealrun_protocol::{
    Address, Hash, JobId, codec,
    job::{Blob, KeyScope, KeyStatus, Payload, Request, Statement, Summary, Verdict},
    message::Wait,
};
use std::{borrow::Cow, collections::BTreeSet, sync::Arc};

#[derive(Debug, Default)]
pub struct Entry {
    pub worker: Address,
    pub key: Option<String>,
    /// Inline inputs are left empty in the first, whose digests still count them.
    pub request: Option<(Request, Held)>,
    /// This machine's clock when the request was made here. `None` for one made elsewhere.
    pub made_ms: Option<u64>,
    pub receipt: Option<Said>,
    /// The statement that settles the job.
    pub last_word: Option<Said>,
    /// A later statement that the worker no longer has the result.
    pub dropped: Option<Box<Said>>,
    /// A validly signed statement that cannot be true together with the others.
    pub contradiction: Option<Box<Held>>,
    pub(super) cancels: Cancels,
    /// Whether any of those still stands.
    pub cancel: bool,
    /// See [`Fact::Again`].
    pub again: bool,
    /// See [`Fact::Outranks`].
    pub(super) outranks: BTreeSet<JobId>,
    pub running: bool,
    pub shown: bool,
    pub saved: bool,
    /// See [`Fact::SavedOn`].
    pub saved_on: Option<(u64, Hash)>,
    pub reported: bool,
    pub deleted: bool,
    pub replaced: bool,
    /// See [`Fact::Moved`].
    pub(super) has_moved: bool,
    /// See [`Fact::Guessed`].
    pub(super) guess: Option<Box<super::Guess>>,
    pub left: bool,
    pub cancel_left: bool,
    /// See [`Fact::Item`].
    pub(super) items: BTreeSet<Hash>,
    pub(super) unseen: Option<Hash>,
    pub(super) seen: bool,
    /// See [`Fact::Shortest`].
    pub(super) shortest: Option<Hash>,
    /// The most that its user has asked for.
    pub(super) wanted: Given,
    /// What this process knows of those two. It is not saved.
    pub(super) leaving: Standing,
    /// See [`Fact::Repeats`].
    pub(super) repeats: Option<JobId>,
    /// Why the last attempt to leave it failed. It is not saved.
    pub not_left: Option<NotLeft>,
    /// Why this process has stopped sending it. It is not saved.
    pub objection: Option<Box<Objection>>,
    /// See [`super::Core::note_lost_inputs`]. It is not saved.
    pub(super) lacks_inputs: bool,
    /// Whether this process has added what its history knows. It is not saved.
    pub recalled: bool,
    /// Whether its receipt first came to this process. It is not saved.
    pub is_receipt_new: bool,
    pub hint: Option<Hint>,
    pub announced: Option<Box<super::Announced>>,
    /// The worker's own words on what holds the job up. They last until the next hint.
    pub waiting: Option<Delay>,
    pub(super) intent: Option<Hash>,
    /// Its place in the order in which jobs became known.
    pub(super) order: u64,
}

/// A verified statement.
#[derive(Debug)]
pub struct Said {
    pub signed: Held,
    /// An inline result is left empty here, so that it is held only once. See [`Said::whole`].
    pub statement: Statement,
    pub inline_bytes: u64,
}

/// The worker's latest unsigned word on a job. It settles nothing, and is not saved.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Hint {
    NotNow(Wait),
    Queued(u64),
    Suspended,
    Storing(Option<Box<Blob>>),
    /// The worker has no record of the job. This is the one hint that a settled job can have.
    Missing,
    Invalid(String),
}

/// How a statement relates to what is known.
#[derive(Debug, PartialEq, Eq)]
enum Fit {
    Stale,
    Receipt,
    LastWord,
    Dropped,
    Contradiction,
}

/// What holds a job up. The strings are only for people to read.
#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Delay {
    #[error("waiting for {0}")]
    Obstacle(String),
    #[error("{0}")]
    KeyTaken(String),
}

impl Entry {
    pub fn verdict(&self) -> Option<&Verdict> {
        self.last_word.as_ref().map(|said| &said.statement.verdict)
    }

    /// Whether the worker has still to settle it.
    pub fn is_open(&self) -> bool {
        self.last_word.is_none() && self.contradiction.is_none() && self.alias().is_none()
    }

    /// The job that answers for this one, because it had the key first.
    pub fn alias(&self) -> Option<JobId> {
        match self.verdict() {
            Some(Verdict::Alias(first)) => Some(*first),
            None if self.receipt.is_none() => self.repeats,
            _ => None,
        }
    }

    /// Whether it is a request from here that the worker has yet to answer.
    pub(crate) fn may_be_alias(&self) -> bool {
        self.made_ms.is_some() && self.is_open() && self.receipt.is_none()
    }

    /// The result, unless it is inline.
    pub fn large_result(&self) -> Option<&Payload> {
        match self.verdict() {
            Some(Verdict::Ended(outcome)) => outcome.output.as_ref().filter(|it| !it.is_inline()),
            _ => None,
        }
    }

    pub fn abridged(&self) -> Option<&Abridged> {
        self.last_word.as_ref()?.signed.abridged()
    }

    /// The result, small or large.
    pub fn result(&self) -> Result<Option<Payload>> {
        Ok(match self.last_word.as_ref().map(Said::whole).transpose()? {
            Some(Statement { verdict: Verdict::Ended(outcome), .. }) => outcome.output,
            _ => None,
        })
    }

    /// Whether the worker has said that it lacks the request, or cannot take it at present.
    pub fn is_held_up(&self) -> bool {
        matches!(self.hint, Some(Hint::NotNow(_) | Hint::Invalid(_) | Hint::Missing))
    }

    /// Whether another machine or user made it, and the worker has accepted it.
    pub(super) fn is_from_elsewhere(&self) -> bool {
        self.made_ms.is_none() && self.receipt.is_some()
    }

    /// The task that was asked for. A cancel by key has none.
    pub fn task(&self) -> Option<&str> {
        self.request.as_ref()?.0.task()
    }

    /// Whether the worker has signed that this request never started.
    pub fn never_started(&self) -> bool {
        match self.verdict() {
            _ if self.contradiction.is_some() => false,
            Some(Verdict::Refused(..)) => true,
            Some(Verdict::Ended(outcome)) => outcome.started == Some(false),
            Some(Verdict::Expired(summary)) => summary.started == Some(false),
            _ => false,
        }
    }

    /// For whom its outcome says that its key is spent.
    pub fn key_scope(&self) -> Option<KeyScope> {
        match self.verdict()? {
            Verdict::Ended(outcome) => outcome.key_scope,
            Verdict::Expired(summary) => summary.key_scope,
            _ => None,
        }
    }

    /// Whether its task needed a key, by its outcome or else by its request. The worker's tasks may
    /// have changed since.
    pub(crate) fn needed_key(&self) -> bool {
        let key_status = self.request.as_ref().and_then(|(request, _)| request.key_status);
        self.key_scope().map_or(key_status == Some(KeyStatus::Needed), |it| it == KeyScope::Worker)
    }

    /// Whether the request was turned away without taking its key.
    pub fn is_turned_away(&self) -> bool {
        matches!(
            self.verdict(),
            Some(
                Verdict::Refused(..)
                    | Verdict::Conflict(..)
                    | Verdict::Held(_)
                    | Verdict::Claimed(..)
            )
        )
    }

    /// Whether its user cancelled it, and the worker refused it instead, which spends no key.
    pub fn is_withdrawn(&self) -> bool {
        self.cancel && self.task().is_some() && matches!(self.verdict(), Some(Verdict::Refused(..)))
    }

    /// Whether its user cancelled it, and the worker has not been seen to spend its key.
    pub(super) fn is_cancelled_in_vain(&self) -> bool {
        let is_unknown =
            matches!(self.verdict(), Some(Verdict::Unknown(_))) && self.receipt.is_none();
        self.is_withdrawn()
            || self.cancel && self.task().is_some() && (self.is_open() || is_unknown)
    }

    /// Whether saving the statement would add anything.
    pub(super) fn is_news(&self, statement: &Statement, signed: &Held) -> bool {
        self.fit(statement, signed) != Fit::Stale
    }

    pub(super) fn add(&mut self, mut statement: Statement, signed: Held) {
        let fit = self.fit(&statement, &signed);
        let mut inline_bytes = 0;
        if let Verdict::Ended(outcome) = &mut statement.verdict
            && let Some(Payload::Inline(bytes)) = &mut outcome.output
        {
            inline_bytes = std::mem::take(bytes).len() as u64;
        }
        let said = Said { signed, statement, inline_bytes };
        match fit {
            Fit::Stale => return,
            Fit::Receipt => self.receipt = Some(said),
            Fit::LastWord => self.last_word = Some(said),
            Fit::Dropped => self.dropped = Some(said.into()),
            Fit::Contradiction => self.contradiction = Some(said.signed.into()),
        }
        self.hint.take_if(|hint| {
            fit != Fit::Receipt || !matches!(hint, Hint::Queued(_) | Hint::Suspended)
        });
        self.waiting.take_if(|_| self.hint.is_none());
        self.announced.take_if(|_| self.last_word.is_some());
    }

    pub(super) fn note_stored(&mut self, stored: &Arc<Stored>) {
        let request = self.request.as_mut().map(|(_, signed)| signed);
        let outcome = self.last_word.as_mut().map(|said| &mut said.signed);
        request.into_iter().chain(outcome).for_each(|held| held.note_stored(stored));
    }

    /// Facts that rebuild the entry.
    pub(super) fn facts(&self) -> Result<Vec<Fact>> {
        let signed =
            self.request.as_ref().map(|(_, it)| it.get()).transpose()?.map(Cow::into_owned);
        let mut facts = match (signed, self.made_ms) {
            (Some(signed), Some(made_ms)) => {
                vec![Fact::Request { signed, made_ms, intent: self.intent }]
            }
            (signed, _) => {
                let found = Fact::Found(self.worker, self.key.clone());
                [found].into_iter().chain(signed.map(Fact::Body)).collect()
            }
        };
        facts.extend(self.cancels.facts());
        let flags = [
            (self.running, Fact::Running),
            (self.shown, Fact::Shown),
            (self.saved, Fact::Saved),
            (self.reported, Fact::Reported),
            (self.deleted, Fact::Deleted),
            (self.replaced, Fact::Replaced),
            (self.has_moved, Fact::Moved),
            (self.left, Fact::Left),
            (self.again, Fact::Again),
            (self.seen, Fact::Seen),
        ];
        facts.extend(flags.into_iter().filter_map(|(set, fact)| set.then_some(fact)));
        facts.extend(self.wanted.wish());
        facts.extend(self.outranks.iter().copied().map(Fact::Outranks));
        facts.extend(self.guess.as_deref().copied().map(Fact::Guessed));
        facts.extend(self.items.iter().copied().map(Fact::Item));
        facts.extend(self.saved_on.map(|(day, digest)| Fact::SavedOn(day, digest)));
        facts.extend(self.repeats.map(Fact::Repeats));
        facts.extend(self.unseen.filter(|_| !self.seen).map(Fact::Unseen));
        facts.extend(self.shortest.filter(|_| !self.seen).map(Fact::Shortest));
        for held in self.statements() {
            facts.push(match held {
                Held::Abridged(rest) => Fact::Abridged(rest.clone()),
                whole => Fact::Statement(whole.get()?.into_owned()),
            });
        }
        Ok(facts)
    }

    /// Whether the worker has said that every copy of the result was lost.
    pub fn is_lost(&self) -> bool {
        let verdict = self.dropped.as_ref().map(|it| &it.statement.verdict).or(self.verdict());
        matches!(verdict, Some(Verdict::Expired(it)) if it.lost == Some(true)) && !self.deleted
    }

    /// Roughly the size of its records.
    pub fn saved_bytes(&self) -> usize {
        let all = self.statements().chain(self.request.as_ref().map(|(_, signed)| signed));
        all.map(Held::saved_bytes).sum()
    }

    fn statements(&self) -> impl Iterator<Item = &Held> {
        let said = self.receipt.iter().chain(&self.last_word).chain(self.dropped.as_deref());
        said.map(|said| &said.signed).chain(self.contradiction.as_deref())
    }

    fn fit(&self, statement: &Statement, signed: &Held) -> Fit {
        use Verdict::*;
        let unless = |known: bool, fit| if known { Fit::Stale } else { fit };
        let contradiction = unless(self.contradiction.is_some(), Fit::Contradiction);
        let dropped = unless(self.dropped.is_some(), Fit::Dropped);
        let digest = || self.last_word.as_ref().map(Said::digest);
        let is_same = || self.last_word.as_ref().is_some_and(|said| said.signed == *signed);
        match (self.verdict(), &statement.verdict) {
            (
                Some(Refused(..) | Alias(_) | Conflict(..) | Held(_) | Claimed(..)),
                Accepted | Ended(_) | Expired(_),
            ) => contradiction,
            (_, Accepted) => unless(self.receipt.is_some(), Fit::Receipt),
            (
                None | Some(Unknown(_)),
                Refused(..) | Alias(_) | Conflict(..) | Held(_) | Claimed(..),
            ) if self.receipt.is_some() => contradiction,
            (Some(Unknown(_)), Unknown(_)) => Fit::Stale,
            (None | Some(Unknown(_)), _) => Fit::LastWord,
            (Some(Ended(_)), Ended(_)) if is_same() => {
                unless(self.abridged().is_none() || signed.abridged().is_some(), Fit::LastWord)
            }
            (Some(Ended(_)), Expired(kept)) if digest() == Some(kept.outcome_digest) => dropped,
            (Some(Expired(kept)), Ended(_)) if kept.outcome_digest == signed.digest() => {
                Fit::LastWord
            }
            (Some(Expired(kept)), Expired(again)) if is_one_outcome(*kept, *again) => Fit::Stale,
            (Some(Ended(_) | Expired(_)), Ended(_) | Expired(_) | Refused(..)) => contradiction,
            (Some(Ended(_)), Unknown(_)) => dropped,
            _ => Fit::Stale,
        }
    }
}

/// A result that was lost can still be given up.
fn is_one_outcome(one: Summary, other: Summary) -> bool {
    one == Summary { lost: one.lost, ..other }
}

impl Said {
    pub fn digest(&self) -> Hash {
        self.signed.digest()
    }

    /// The statement with its inline result.
    pub fn whole(&self) -> Result<Statement> {
        Ok(codec::decode(&self.signed.get()?.body).expect("it was decoded before"))
    }
}
