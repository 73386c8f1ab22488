//! What an outcome tells people about its output. No decision rests on these words.

use crate::machine::admission::clip;
use sealrun_protocol::job::{Kept, Outcome, State};
use std::mem;

pub const OVERSIZE: &str = "its output passed the task's max_output";
pub const TOO_LARGE: &str = "its output is too large for the worker's disk";
pub const NO_TREE: &str = "its output is too large for the release of sealrun that submitted it";
pub const LOST: &str = "the task exited, but its output was lost with the worker's disk";
pub const CHANGED: &str = "the task exited, but its output changed or was damaged before it was \
                           stored, so it may not be whole";
pub const GIVEN_UP: &str = "cancelled while its output could not be stored";
const KEPT: &str = "what was not delivered is kept on the worker, whose owner can get it with \
                    `sealrun worker kept`";

/// Up to 0.2.0, a note began and ended with these in place of `limit` and `kept`.
const OLD_LIMIT: &str = "its output passed the task's max_output";
const OLD_KEPT: &str = "; what was not delivered is kept on the worker, whose owner can get it \
                        with `sealrun worker kept`";

/// Adds to an outcome's note. A job whose result is `incomplete` has not succeeded.
pub fn remark(outcome: &mut Outcome, notes: impl IntoIterator<Item = String>, incomplete: bool) {
    let all = [mem::take(&mut outcome.note)].into_iter().chain(notes);
    outcome.note = clip(Vec::from_iter(all.filter(|note| !note.is_empty())).join("; "));
    if incomplete && outcome.state == State::Succeeded {
        outcome.state = State::Failed;
    }
}

/// The last words of a note. They are added after any clipping.
pub fn mention_kept(mut outcome: Outcome) -> Outcome {
    if outcome.kept.is_some() {
        let separator = if outcome.note.is_empty() { "" } else { "; " };
        outcome.note = format!("{}{separator}{KEPT}", outcome.note);
    }
    outcome
}

/// It keeps its exit code.
pub fn interrupted(outcome: Outcome, why: &str) -> Outcome {
    let (state, note) = (State::Interrupted, why.into());
    Outcome { state, note, output: None, excerpt: None, holders: None, ..outcome }
}

/// Gives a stored outcome of 0.2.0 or earlier the fields that its note stood for.
pub fn upgraded(mut outcome: Outcome, max_output: Option<u64>) -> Outcome {
    if let Some(note) = outcome.note.strip_suffix(OLD_KEPT).filter(|_| outcome.kept.is_none()) {
        (outcome.note, outcome.kept) = (note.into(), Some(Kept::LeftOut));
    }
    outcome.limit = outcome.limit.or(max_output.filter(|_| outcome.note.starts_with(OLD_LIMIT)));
    outcome
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_note_still_keeps_its_folder_and_its_limit() {
        let note = "its output passed the task's max_output; not delivered: big; what was not \
                    delivered is kept on the worker, whose owner can get it with `sealrun worker kept`";
        let old = Outcome { note: note.into(), ..Outcome::new(State::Failed, Some(true)) };
        let new = upgraded(old, Some(7));
        assert_eq!((new.kept, new.limit), (Some(Kept::LeftOut), Some(7)));
        assert_eq!(mention_kept(new).note, note);

        let plain = Outcome::new(State::Succeeded, Some(true));
        assert_eq!(upgraded(plain.clone(), Some(7)), plain);
    }
}
