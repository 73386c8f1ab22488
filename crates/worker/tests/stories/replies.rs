//! What a client is sent, and with what.

use crate::bench::{Bench, OWNER};
use sealrun_protocol::{
    job::Verdict,
    message::{ClientMessage, WorkerMessage},
    route::LinkEvent,
};
use sealrun_runner::{End, Output};
use std::time::Duration;

#[test]
fn the_card_of_a_request_waits_for_its_receipt_or_for_a_probe() {
    let mut bench = Bench::new();
    let call = |bench: &mut Bench, number| {
        let request = bench.request(OWNER, "echo", |_| ());
        vec![ClientMessage::Card(number), ClientMessage::Submit(request)]
    };
    let [first, second] = [1, 2].map(|number| call(&mut bench, number));
    let told = bench.ask_all(OWNER, first);
    assert!(matches!(told[..], [WorkerMessage::Card(1, _), WorkerMessage::Statement(_)]));
    bench.syncs = false;
    assert_eq!(bench.ask_all(OWNER, second), []);
    let told = bench.ask(OWNER, ClientMessage::Card(3));
    assert!(matches!(told[..], [WorkerMessage::Card(2, _), WorkerMessage::Card(3, _)]));
}

#[test]
fn an_outcome_that_went_ahead_on_a_lost_link_is_sent_whole() {
    let mut bench = Bench::new();
    let job = bench.start(OWNER, "echo");
    bench.syncs = false;
    let output = Output::Memory { stdout: vec![7; 2000], stderr: Vec::new() };
    bench.finish_with(job, End::Exited(0), output);
    assert_eq!(bench.attachments.drain().count(), 1);
    bench.worker.handle_link(LinkEvent::Up, bench.now).unwrap();
    bench.syncs = true;
    bench.pass(Duration::from_secs(1));
    assert!(bench.attachments.is_empty());
    assert!(matches!(bench.verdict(job), Some(Verdict::Ended(_))));
}
