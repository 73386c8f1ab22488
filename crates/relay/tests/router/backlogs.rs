//! After an outage, a window of backlogs is under way.

use crate::{
    admission::{institute, login, set},
    net::*,
};
use sealrun_link::frame::Frame;
use sealrun_protocol::route::{Lane, LinkCommand, LinkEvent, Route};
use sealrun_relay::{message::Message, router::TICK};

fn name(net: &mut Net, client: End, requests: u32) {
    net.command(client, LinkCommand::Backlog(requests).into());
}

/// So many clients log in, and each names a backlog of this size.
fn line_up(net: &mut Net, count: usize, requests: u32) -> Vec<End> {
    let clients: Vec<_> = (0..count).map(|_| net.client(0)).collect();
    clients.iter().for_each(|&client| name(net, client, requests));
    clients
}

/// Those that have had a go-ahead since the last call.
fn released(net: &mut Net, clients: &[End]) -> Vec<End> {
    let is_released = |client: &End| net.events(*client).contains(&LinkEvent::GoAhead);
    clients.iter().copied().filter(is_released).collect()
}

#[test]
fn prompt_answers_widen_the_window_and_late_ones_narrow_it() {
    let mut net = Net::new(1);
    let clients = line_up(&mut net, 400, 200);
    let mut round = released(&mut net, &clients);
    assert!(round == clients[..20]);
    for expected in [30, 45] {
        round.iter().for_each(|&client| name(&mut net, client, 0));
        round = released(&mut net, &clients);
        assert_eq!(round.len(), expected);
    }
    net.run(TICK * 3);
    round.iter().for_each(|&client| name(&mut net, client, 0));
    assert_eq!(released(&mut net, &clients).len(), 23);

    net.run(SECOND - TICK);
    assert_eq!(released(&mut net, &clients).len(), 0);
    net.run(TICK);
    assert_eq!(released(&mut net, &clients).len(), 20);
}

#[test]
fn nobody_is_let_go_while_a_peer_has_a_long_queue_for_this_node() {
    let mut net = Net::new(2);
    let [_, worker] = [0, 1].map(|node| net.serve(node, node as u8, Lane::Control));
    let clients = line_up(&mut net, 5, 1000);
    assert!(released(&mut net, &clients) == clients[..4]);
    net.budgets.insert(0, 0);
    (0..40).for_each(|_| net.send(worker, Route::control(address(0)), vec![0; 100_000]));
    for _ in 0..15 {
        net.budgets.insert(0, 1);
        net.run(TICK);
        assert_eq!(released(&mut net, &clients).len(), 0);
    }
    net.budgets.clear();
    // The queue drains, the next beat says so, and the tick after that acts on it.
    net.settle();
    net.run(TICK * 2);
    assert!(released(&mut net, &clients) == clients[4..]);
}

#[test]
fn a_nodes_queue_for_another_does_not_stop_its_own_line() {
    let mut net = Net::new(2);
    let [worker, _] = [0, 1].map(|node| net.serve(node, node as u8, Lane::Control));
    net.budgets.insert(1, 0);
    (0..40).for_each(|_| net.send(worker, Route::control(address(1)), vec![0; 100_000]));
    net.run(TICK * 2);
    let clients = line_up(&mut net, 5, 1000);
    assert!(net.gauges(0).queued_bytes > 3_000_000 && released(&mut net, &clients) == clients[..4]);
}

#[test]
fn a_liar_gets_one_place_and_part_of_the_window() {
    let mut net = Net::new(1);
    let liar = line_up(&mut net, 1, u32::MAX)[0];
    let clients = line_up(&mut net, 100, 200);
    assert_eq!(released(&mut net, &clients).len(), 15);
    for _ in 0..10 {
        net.run(TICK);
        name(&mut net, liar, u32::MAX);
    }
    assert_eq!(released(&mut net, &clients).len(), 20);
    net.run(SECOND);
    assert_eq!(released(&mut net, &clients).len(), 20);
}

#[test]
fn a_repeat_recovers_a_lost_go_ahead_and_does_not_jump_the_line() {
    let mut net = Net::new(1);
    let clients = line_up(&mut net, 5, 1000);
    assert!(released(&mut net, &clients) == clients[..4]);
    [clients[0], clients[4]].into_iter().for_each(|client| name(&mut net, client, 1000));
    assert!(released(&mut net, &clients) == clients[..1]);
}

#[test]
fn those_who_leave_give_up_their_places() {
    let mut net = Net::new(1);
    let clients = line_up(&mut net, 8, 1000);
    released(&mut net, &clients);
    net.close(clients[4]);
    name(&mut net, clients[5], 0);
    net.run(TICK * 3);
    net.close(clients[0]);
    net.run(TICK);
    assert!(released(&mut net, &clients) == clients[6..7]);
}

#[test]
fn an_institute_with_a_long_line_takes_only_its_turns() {
    let mut net = Net::new(1);
    let [_, honest] = [("liars", 100), ("honest", 3)].map(|(token, count)| {
        set(&mut net, 0, institute(token, &[token], None));
        let clients: Vec<_> =
            (0..count).map(|_| login(&mut net, 0, Some(token)).unwrap()).collect();
        clients.iter().for_each(|&client| name(&mut net, client, 1000));
        clients
    });
    net.run(SECOND * 2);
    assert_eq!(released(&mut net, &honest), honest);
}

#[test]
fn only_a_busy_node_lets_messages_wait_for_each_other() {
    let mut net = Net::new(1);
    let (worker, client) = (net.serve(0, 0, Lane::Control), net.client(0));
    let clients = [(); 100].map(|()| net.client(0));
    let mut linger_after = |(datagrams, senders)| {
        for _ in 0..10 {
            for &client in clients[..senders].iter().cycle().take(datagrams) {
                net.send(client, Route::control(address(0)), vec![0]);
            }
            net.events(worker);
            net.run(TICK);
        }
        net.send(client, Route::control(address(0)), vec![0]);
        let now = net.now;
        net.router(0).lingers_until(worker.1, now).map(|until| until - now.tick)
    };
    let loads = [(5000, 1), (200, 100), (1000, 100), (5000, 100)];
    let [by_one, quiet, busy, flooded] = loads.map(&mut linger_after);
    assert_eq!([by_one, quiet], [None, None]);
    assert!(None < busy && busy < flooded && flooded <= Some(TICK), "{busy:?} {flooded:?}");
}

#[test]
fn workers_at_every_node_hear_when_a_rush_begins_and_ends() {
    let mut net = Net::new(2);
    let follow = |net: &mut Net, node| {
        let worker = net.client(node);
        net.command(worker, Frame::ListMirrors);
        assert!(matches!(net.take(worker), Some(Message::Party(Frame::Mirrors(_)))));
        worker
    };
    let early = follow(&mut net, 1);
    assert_eq!(net.events(early), [LinkEvent::Rush(false), LinkEvent::Rush(false)]);
    let clients = line_up(&mut net, 20, 1000);
    net.run(TICK * 3);
    let late = follow(&mut net, 0);
    for is_on in [true, false] {
        for worker in [early, late] {
            assert_eq!(net.events(worker), [LinkEvent::Rush(is_on), LinkEvent::Rush(is_on)]);
        }
        clients.iter().for_each(|&client| name(&mut net, client, 0));
        net.run(SECOND);
    }
    assert!(!net.events(clients[19]).contains(&LinkEvent::Rush(true)));
}
