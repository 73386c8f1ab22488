//! After an outage, a window of backlogs is under way.

use crate::{
    admission::{institute, login, set},
    net::*,
};
use sealrun_link::frame::Frame;
use sealrun_protocol::{
    Envelope,
    route::{Lane, LinkCommand, LinkEvent, Route},
    timers::TURN_LASTS,
};
use sealrun_relay::{message::Message, router::TICK};

/// Twelve backlogs of this size fill the least window.
const TWELFTH: u32 = 667;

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
    let is_released =
        |client: &End| net.events(*client).iter().any(|it| matches!(it, LinkEvent::GoAhead));
    clients.iter().copied().filter(is_released).collect()
}

#[test]
fn prompt_answers_widen_the_window_and_late_ones_narrow_it() {
    let mut net = Net::new(1);
    let clients = line_up(&mut net, 400, 400);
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

    net.run(TURN_LASTS - TICK);
    assert_eq!(released(&mut net, &clients).len(), 0);
    net.run(TICK);
    assert_eq!(released(&mut net, &clients).len(), 20);
}

#[test]
fn a_party_that_has_had_its_turn_goes_to_the_end_of_the_line() {
    let mut net = Net::new(1);
    let clients = line_up(&mut net, 14, TWELFTH);
    released(&mut net, &clients);
    [0, TWELFTH].into_iter().for_each(|size| name(&mut net, clients[0], size));
    assert!(released(&mut net, &clients) == clients[12..]);
    net.close(clients[1]);
    net.run(TICK);
    assert!(released(&mut net, &clients[..1]) == clients[..1]);
}

#[test]
fn a_liar_gets_one_place_and_part_of_the_window() {
    let mut net = Net::new(1);
    let liar = line_up(&mut net, 1, u32::MAX)[0];
    let clients = line_up(&mut net, 300, 200);
    assert_eq!(released(&mut net, &clients).len(), 35);
    for _ in 0..30 {
        net.run(TICK);
        name(&mut net, liar, u32::MAX);
    }
    assert_eq!(released(&mut net, &clients).len(), 40);
    net.run(TURN_LASTS);
    assert_eq!(released(&mut net, &clients).len(), 40);
}

#[test]
fn a_repeat_recovers_a_lost_go_ahead_and_does_not_jump_the_line() {
    let mut net = Net::new(1);
    let clients = line_up(&mut net, 13, TWELFTH);
    assert!(released(&mut net, &clients) == clients[..12]);
    [clients[0], clients[12]].into_iter().for_each(|client| name(&mut net, client, TWELFTH));
    assert!(released(&mut net, &clients) == clients[..1]);
}

#[test]
fn those_who_leave_give_up_their_places() {
    let mut net = Net::new(1);
    let clients = line_up(&mut net, 16, TWELFTH);
    released(&mut net, &clients);
    net.close(clients[12]);
    name(&mut net, clients[13], 0);
    net.run(TICK * 3);
    net.close(clients[0]);
    net.run(TICK);
    assert!(released(&mut net, &clients) == clients[14..15]);
}

#[test]
fn an_institute_with_a_long_line_takes_only_its_turns() {
    let mut net = Net::new(1);
    let [_, honest] = [("liars", 100), ("honest", 6)].map(|(token, count)| {
        set(&mut net, 0, institute(token, &[token], None));
        let clients: Vec<_> =
            (0..count).map(|_| login(&mut net, 0, Some(token)).unwrap()).collect();
        clients.iter().for_each(|&client| name(&mut net, client, TWELFTH));
        clients
    });
    net.run(TURN_LASTS);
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
fn on_a_busy_node_attachments_wait_for_their_keys_unless_they_fill_a_packet() {
    let mut net = Net::new(1);
    let (worker, clients) = (net.serve(0, 0, Lane::Control), [(); 100].map(|()| net.client(0)));
    for _ in 0..10 {
        for &client in clients.iter().cycle().take(2000) {
            net.send(client, Route::control(address(0)), vec![0]);
        }
        net.events(worker);
        net.run(TICK);
    }
    let (client, node, now) = (clients[0], net.router(0).status().node, net.now);
    let mut linger_after = |messages: &[(&[u8], usize)]| {
        net.events(client);
        for &(head, bytes) in messages {
            let to = vec![(Route::Back { node, connection: client.1 }, head.to_vec().into())];
            net.command(worker, Frame::Send { to, data: vec![0; bytes].into() });
        }
        net.router(0).lingers_until(client.1, now).map(|until| until - now.tick)
    };
    let (attachments, keys) = (&*Envelope::Attachments.encode(), (&[0][..], 0));
    let usual = linger_after(&[keys]).unwrap();
    let long = linger_after(&[(attachments, 4096); 2]).unwrap();
    assert!(4 * usual < long && long < 5 * TICK, "{usual:?} {long:?}");
    assert_eq!(linger_after(&[(attachments, 4096), keys]), Some(usual));
    assert_eq!(linger_after(&[keys, (attachments, 4096)]), Some(usual));
    assert_eq!(linger_after(&[(attachments, 40_000); 2]), None);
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

#[test]
fn a_rush_outlasts_its_line_on_a_busy_node_but_not_for_ever() {
    let mut net = Net::new(1);
    let worker = net.serve(0, 0, Lane::Control);
    net.command(worker, Frame::ListMirrors);
    let clients = line_up(&mut net, 20, 1000);
    net.run(TICK);
    assert_eq!(net.events(worker).last(), Some(&LinkEvent::Rush(true)));
    clients.iter().for_each(|&client| name(&mut net, client, 0));
    let ticks = (0..150).position(|_| {
        (0..1200).for_each(|_| net.send(clients[0], Route::control(address(0)), vec![0]));
        net.run(TICK);
        net.events(worker).contains(&LinkEvent::Rush(false))
    });
    assert!(ticks > Some(50), "{ticks:?}");
}
