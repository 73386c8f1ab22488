//! Requests of a later release.

use crate::bench::{Bench, OWNER};
use sealrun_protocol::{
    Label, codec,
    job::{Reason, Request, Verdict},
    message::ClientMessage,
    signed::Signed,
};
use sealrun_worker::machine::Effect;

/// A request with a 23rd field.
fn with_a_condition(bench: &mut Bench, task: &str, key: &str) -> Signed {
    let mut body = bench.keyed(task, key).body;
    let missing = usize::from(0x97 - std::mem::replace(&mut body[1], 0x97));
    body.extend(std::iter::repeat_n(0xf6, missing - 1));
    codec::append("a condition", &mut body);
    Signed::batch(&bench.users[OWNER], Label::Request, vec![body]).remove(0)
}

#[test]
fn an_unknown_field_gets_a_refusal_once_that_is_committed() {
    let mut bench = Bench::new();
    let request = with_a_condition(&mut bench, "echo", "K");
    bench.syncs = false;
    let job = bench.submit(OWNER, &request);
    assert_eq!(bench.verdict(job), None);
    bench.syncs = true;
    bench.submit(OWNER, &request);
    let refusal = bench.statements(job).pop().unwrap();
    assert!(matches!(refusal.0, Verdict::Refused(Reason::Unsupported, _)));

    bench.restart();
    bench.told.clear();
    bench.submit(OWNER, &request);
    assert_eq!(bench.statements(job), [refusal]);
    assert_eq!(bench.spawned, []);
}

#[test]
fn with_a_spent_key_it_is_a_conflict_and_cancels_nothing() {
    let mut bench = Bench::new();
    let first = bench.keyed("echo", "K");
    let first = bench.submit(OWNER, &first);
    for task in ["echo", ""] {
        let request = with_a_condition(&mut bench, task, "K");
        bench.ask(OWNER, ClientMessage::Cancel(request.clone()));
        let verdict = bench.verdict(Request::id(&request));
        assert!(matches!(verdict, Some(Verdict::Conflict(job, _)) if job == first), "{verdict:?}");
    }
    let is_stopped =
        |bench: &Bench| bench.effects.iter().any(|it| matches!(it, Effect::Cancel(..)));
    assert!(!is_stopped(&bench));
    let plain = bench.keyed("", "K");
    bench.ask(OWNER, ClientMessage::Cancel(plain));
    assert!(is_stopped(&bench));
}
