//! A submission that asks for a card first, and the checks of what it is signed under.

use crate::{Promise, checker::Checker};
use sealrun_client::core::{CardChoice, CardNeed, Core, Draft};
use sealrun_protocol::Now;
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(3);

pub struct Submission {
    pub draft: Draft,
    need: CardNeed,
    /// Whether the worker has listed its tasks since this began.
    pub is_answered: bool,
}

impl Submission {
    pub fn new(draft: Draft, now: Now) -> Self {
        let need = CardNeed {
            worker: draft.worker,
            tasks: Vec::from_iter(draft.action.task().map(Into::into)),
            since: now.tick,
            max_age: Duration::ZERO,
            patience: PATIENCE,
        };
        Self { draft, need, is_answered: false }
    }

    /// `cut_off_at` is when the link was last down, or the relay last missed the worker.
    pub fn choose(
        &self,
        core: &mut Core,
        (cut_off_at, now): (Option<Duration>, Now),
        checker: &mut Checker,
    ) -> CardChoice {
        let CardNeed { worker, tasks, since, .. } = &self.need;
        let choice = core.choose_card(&self.need, now);
        if self.is_answered || !matches!(choice, CardChoice::Fresh | CardChoice::Saved) {
            return choice;
        }
        let was_cut_off =
            cut_off_at.is_some_and(|at| at >= since.saturating_sub(Duration::from_secs(1)));
        if !was_cut_off && now.tick < *since + PATIENCE {
            checker.fail(Promise::Truth, "a saved card served for a worker within reach".into());
        }
        if tasks.iter().any(|task| core.params_of_kind(*worker, task, "int") != ["n"]) {
            checker.fail(Promise::Truth, "a client guessed the kind of a parameter".into());
        }
        choice
    }
}
