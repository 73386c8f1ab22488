//! A key goes on naming what it was for.

use crate::bench::*;
use sealrun_protocol::{
    Hash, JobId,
    job::{KeyScope, Replaces, Request, Verdict},
    message::ClientMessage,
    signed::Signed,
};
use sealrun_runner::{End, Output};

const BOB: usize = 1;

impl Bench {
    fn for_fc1(&mut self, user: usize, task: &str, replaces: Option<Replaces>) -> Signed {
        self.request(user, task, |it| {
            (it.key, it.replaces, it.takes_trees) = (Some("FC1".into()), replaces, Some(true))
        })
    }

    fn last_word(&self, job: JobId) -> (JobId, Hash) {
        (job, self.statements(job).pop().unwrap().1.digest())
    }

    fn cancel_unsent(&mut self, request: Signed) -> (JobId, Hash) {
        let job = Request::id(&request);
        self.ask(OWNER, ClientMessage::Cancel(request));
        self.last_word(job)
    }

    /// A job that starts then fails.
    fn try_fc1(
        &mut self,
        user: usize,
        task: &str,
        asked: Option<Replaces>,
    ) -> Option<(JobId, Hash)> {
        let request = self.for_fc1(user, task, asked);
        let job = self.submit(user, &request);
        if matches!(self.verdict(job), Some(Verdict::Conflict(..) | Verdict::Held(_))) {
            return None;
        }
        self.finish_with(job, End::Exited(1), Output::default());
        Some(self.last_word(job))
    }
}

fn any((job, digest): (JobId, Hash)) -> Option<Replaces> {
    Some(Replaces::Any(job, digest))
}

#[test]
fn a_key_keeps_its_task_once_anything_may_have_run() {
    let mut bench = Bench::new();
    let typo = bench.for_fc1(OWNER, "single", None);
    let typo = bench.cancel_unsent(typo);
    let failed = bench.try_fc1(OWNER, "echo", any(typo)).unwrap();
    assert_eq!(bench.try_fc1(OWNER, "single", any(failed)), None);
    let unstarted = bench.for_fc1(OWNER, "echo", any(failed));
    let unstarted = bench.cancel_unsent(unstarted);
    assert_eq!(bench.try_fc1(OWNER, "single", any(unstarted)), None);
    assert!(bench.try_fc1(OWNER, "echo", any(unstarted)).is_some());
}

#[test]
fn a_cancel_by_key_for_an_analysis_leaves_the_key_its_users_own() {
    let scopes = [(Some("echo"), KeyScope::User), (None, KeyScope::Worker)];
    let shared = ["sequence", "unknown"].map(|task| (Some(task), KeyScope::Worker));
    for (task, scope) in scopes.into_iter().chain(shared) {
        let mut bench = Bench::new();
        let cancel = bench.request(OWNER, "", |it| {
            (it.key, it.cancelled_task) = (Some("FC1".into()), task.map(Into::into))
        });
        let cancelled = bench.cancel_unsent(cancel);
        assert_eq!(bench.outcome(OWNER, cancelled.0).key_scope, Some(scope));
        let failed = bench.try_fc1(OWNER, "echo", any(cancelled)).unwrap();
        assert_eq!(bench.try_fc1(OWNER, "echo", any(failed)).is_some(), scope == KeyScope::User);
        bench.allow("bob", BOB);
        assert_eq!(bench.try_fc1(BOB, "echo", None).is_some(), scope == KeyScope::User);
    }
}

#[test]
fn a_reagent_of_an_old_client_is_replaced_only_with_again() {
    for is_dropped in [false, true] {
        let mut bench = Bench::new();
        let old = bench.keyed("sequence", "FC1");
        let (job, digest) = bench.cancel_unsent(old);
        (0..2 * u8::from(is_dropped)).for_each(|_| bench.pass(20 * DAY));
        assert_eq!(bench.try_fc1(OWNER, "sequence", any((job, digest))), None);
        assert!(bench.try_fc1(OWNER, "sequence", Some(Replaces::Back(job, digest, 0))).is_some());
    }
}
