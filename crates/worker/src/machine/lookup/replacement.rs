//! Whether a user may give their spent key to a new job.

use sealrun_protocol::{
    JobId,
    job::{KeyScope, Replaces, State, Summary},
};

/// The key must go on naming that task, in case the task gains `require_key`.
const OTHER_TASK: &str =
    "a job of another task may have run with this key, which stays that task's; choose a new key";

/// The user's job that has the key.
pub struct Holder {
    pub job: JobId,
    pub replaces: Option<Replaces>,
    /// `None` until it has an outcome.
    pub summary: Option<Summary>,
    /// How often its key has left for another worker since.
    pub moves: u32,
    /// For whom it spent the key when it was accepted.
    pub scope: Option<KeyScope>,
    /// A job that had the key before it may have run.
    pub may_follow_a_run: bool,
    /// Its key has ever named something consumed, or would for the new job.
    pub is_reagent: bool,
    /// The new job has another task than this one.
    pub has_other_task: bool,
    /// Its client takes "never started" for final, and no coordinator would stop it elsewhere.
    pub may_move_unasked: bool,
}

pub enum Ruling {
    Replace,
    /// The request is an alias or a conflict, like any other with this key.
    Repeat,
    Refuse(&'static str),
}

impl Holder {
    pub fn rule(&self, asked: Replaces) -> Ruling {
        let is_done = self.replaces.is_some_and(|own| own.outcome() == asked.outcome());
        let Some((job, digest)) = asked.outcome().filter(|_| !is_done) else {
            return Ruling::Repeat;
        };
        let is_named = |it: &Summary| job == self.job && it.outcome_digest == digest;
        let Some(summary) = self.summary.filter(is_named) else {
            return Ruling::Refuse(
                "the outcome to be replaced is not that of the job that has the key",
            );
        };
        if matches!(asked, Replaces::First(..)) && self.replaces.is_some() {
            return Ruling::Repeat;
        }
        let is_vouched_for =
            self.scope != Some(KeyScope::Worker) || summary.key_scope == self.scope;
        Ruling::Refuse(match summary.started {
            _ if summary.unknown == Some(true) => {
                "that job's end is unknown, so it cannot be replaced"
            }
            _ if self.is_reagent && self.may_follow_a_run => {
                "an earlier job with this key may have used a reagent, so that job cannot be replaced"
            }
            Some(false) if asked.moves() != self.moves => {
                "its reagent has since been taken to another worker; if it is back unused, say `again` (--again) too"
            }
            Some(false)
                if self.is_reagent
                    && self.may_move_unasked
                    && !matches!(asked, Replaces::Back(..)) =>
            {
                "release 0.5.0 or older sent that job, and would take its reagent to another worker unasked; once all your machines are upgraded, say `again` (--again) too"
            }
            Some(false) if self.has_other_task && self.may_follow_a_run => OTHER_TASK,
            Some(false) if is_vouched_for => return Ruling::Replace,
            Some(false) => "another job may have used that job's reagent, so it cannot be replaced",
            _ if self.is_reagent => "that job may have used a reagent, so it cannot be replaced",
            _ if summary.state == State::Succeeded => {
                "that job succeeded, so it cannot be replaced"
            }
            _ if self.has_other_task => OTHER_TASK,
            _ => return Ruling::Replace,
        })
    }
}
