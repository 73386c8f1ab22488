//! Which job a key names, in whatever order a home's records are loaded.

use crate::pair::{Pair, ended};
use sealrun_client::core::{Draft, Fact, KeyWord, Record};
use sealrun_protocol::{
    JobId, Label, codec,
    job::{Request, State},
    signed::Signed,
};

fn submit(pair: &mut Pair, number: usize) -> JobId {
    let draft = Draft { key: Some("FC1".into()), again: true, ..pair.draft(number) };
    let job = pair.submit(vec![draft]).unwrap()[0];
    pair.run(1);
    job
}

fn run(pair: &mut Pair, number: usize, state: State) -> JobId {
    let job = submit(pair, number);
    pair.say(job, ended(state));
    pair.run(1);
    job
}

/// The choice, which must be the same when the jobs are loaded by rising and by falling ID.
fn choose(pair: &mut Pair, word: KeyWord) -> Result<Option<JobId>, Vec<JobId>> {
    let [rising, falling] = [false, true].map(|falls| {
        pair.saved.sort_by_key(|it| {
            it.job().map(|job| job.0.map(|byte| if falls { !byte } else { byte }))
        });
        pair.restart_client();
        pair.core.key_jobs(pair.draft(0).worker, "FC1").choose(word)
    });
    assert_eq!(rising, falling);
    rising
}

#[test]
fn a_key_that_was_freed_is_the_workers_to_resolve() {
    let mut pair = Pair::new(1);
    let cancelled = run(&mut pair, 0, State::Cancelled);
    assert_eq!(choose(&mut pair, KeyWord::Unanswered), Ok(Some(cancelled)));
    assert_eq!(choose(&mut pair, KeyWord::Unused), Ok(None));
    assert_eq!(choose(&mut pair, KeyWord::Held), Ok(None));
    let plan = pair.core.plan_key_cancel(pair.draft(0).worker, "FC1");
    assert!(
        plan.request.is_some() && plan.answer.is_none(),
        "a second cancel must reach the worker"
    );

    let ran = submit(&mut pair, 0);
    pair.say(ran, ended(State::Succeeded));
    pair.run(1);
    assert_eq!(choose(&mut pair, KeyWord::Spent(ran)), Ok(Some(ran)));
    assert_eq!(choose(&mut pair, KeyWord::Unanswered), Err(vec![ran, cancelled]));
    assert_eq!(choose(&mut pair, KeyWord::Unused), Ok(Some(ran)));
    // The older job was loaded last.
    pair.saved.sort_by_key(|record| record.job().map(|job| job == cancelled));
    pair.restart_client();
    let repeat = Draft { key: Some("FC1".into()), ..pair.draft(0) };
    assert_eq!(pair.submit(vec![repeat]).unwrap(), [ran]);
}

#[test]
fn it_never_will_does_not_hide_a_later_request() {
    let mut pair = Pair::new(2);
    let cancelled = run(&mut pair, 0, State::Cancelled);
    pair.busy = true;
    let pending = submit(&mut pair, 1);
    assert_eq!(choose(&mut pair, KeyWord::Unanswered), Err(vec![cancelled, pending]));
}

#[test]
fn a_forgotten_job_does_not_answer_for_a_later_request() {
    for work in [0, 1] {
        let mut pair = Pair::new(2);
        let forgotten = run(&mut pair, 0, State::Succeeded);
        pair.busy = true;
        let pending = submit(&mut pair, work);
        for word in [KeyWord::Spent(forgotten), KeyWord::Unanswered] {
            assert_eq!(choose(&mut pair, word), Err(vec![forgotten, pending]));
        }
    }
}

#[test]
fn pending_requests_for_different_work_are_not_chosen_between() {
    let mut pair = Pair::new(3);
    pair.busy = true;
    let (wrong, right) = (submit(&mut pair, 0), submit(&mut pair, 1));
    for word in [KeyWord::Unused, KeyWord::Unanswered] {
        assert_eq!(choose(&mut pair, word), Err(vec![right, wrong]));
    }
    pair.commit(vec![Record::Job(wrong, Fact::Cancel)]);
    assert_eq!(choose(&mut pair, KeyWord::Unanswered), Ok(Some(right)));
}

#[test]
fn a_users_own_job_comes_before_a_colleagues() {
    let (mut pair, mut other) = (Pair::new(4), Pair::new(5));
    let theirs = submit(&mut other, 0);
    let request = other.core.book().job(theirs).unwrap().request.as_ref().unwrap().0.clone();
    let body = codec::encode(&Request { worker: pair.draft(0).worker, ..request });
    let signed = Signed::batch(&other.user, Label::Request, vec![body]).remove(0);
    let theirs = Request::id(&signed);
    pair.commit(vec![Record::Job(theirs, Fact::Body(signed))]);
    assert_eq!(choose(&mut pair, KeyWord::Unanswered), Ok(Some(theirs)));

    pair.busy = true;
    let own = submit(&mut pair, 1);
    for word in [KeyWord::Shared(theirs), KeyWord::Unanswered] {
        assert_eq!(choose(&mut pair, word), Ok(Some(own)));
    }
    let plan = pair.core.plan_key_cancel(pair.draft(0).worker, "FC1");
    assert_eq!((plan.jobs, plan.answer), (vec![own], None));
    pair.busy = false;
    pair.core.track(own);
    pair.run(1);
    assert_eq!(choose(&mut pair, KeyWord::Unanswered), Ok(Some(own)));
}
