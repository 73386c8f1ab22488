use crate::net::*;
use sealrun_link::frame::Frame;
use sealrun_protocol::route::{Lane, Route};
use sealrun_relay::message::Message;

/// A client to which a worker has just pushed 16 pieces, and how that worker answers it.
fn pushed() -> (Net, End, (End, Route)) {
    let mut net = Net::new(2);
    let client = net.client(0);
    let [control, bulk] = [Lane::Control, Lane::Bulk].map(|lane| net.serve(1, 1, lane));
    net.send(client, Route::control(address(1)), "request");
    let back = net.deliveries(control)[0].from;
    for _ in 0..16 {
        let (to, data) = (vec![(back, "piece".into())], vec![0; 128 << 10].into());
        net.command(bulk, Frame::Send { to, data });
    }
    (net, client, (control, back))
}

/// How many datagrams come, and the marks among them.
fn take_all(net: &mut Net, client: End) -> (usize, Vec<Frame>) {
    let frames = std::iter::from_fn(|| net.take(client)).filter_map(|message| match message {
        Message::Party(frame @ (Frame::Deliver { .. } | Frame::Mark(_))) => Some(frame),
        _ => None,
    });
    let (marks, datagrams): (_, Vec<_>) = frames.partition(|it| matches!(it, Frame::Mark(_)));
    (datagrams.len(), marks)
}

#[test]
fn pushes_wait_for_a_line_until_it_has_shown_its_speed() {
    for (delay, expected) in [(SECOND / 10, 14), (SECOND, 2)] {
        let (mut net, client, (worker, back)) = pushed();
        let (pieces, marks) = take_all(&mut net, client);
        assert_eq!(pieces, 2);
        net.send(worker, back, "receipt");
        assert_eq!(net.heads(client), ["receipt"]);
        net.run(delay);
        marks.into_iter().for_each(|mark| net.command(client, mark));
        assert_eq!(take_all(&mut net, client).0, expected);
    }
}

#[test]
fn lost_marks_only_delay_pushes() {
    let (mut net, client, _) = pushed();
    take_all(&mut net, client);
    net.run(2 * SECOND);
    assert_eq!(take_all(&mut net, client).0, 1);
}
