use crate::net::*;
use sealrun_link::frame::Frame;
use sealrun_protocol::route::{Lane, LinkEvent, Route};
use sealrun_relay::{message::Message, router::*};

fn leaving(net: &Net) -> Vec<usize> {
    (0..net.nodes.len()).filter(|&node| net.nodes[node].router.is_leaving()).collect()
}

fn is_asked_to_move(net: &mut Net, end: End) -> bool {
    std::iter::from_fn(|| net.take(end))
        .any(|message| matches!(message, Message::Party(Frame::Pong { draining: true, .. })))
}

#[test]
fn parties_on_both_sides_of_a_cut_are_sent_to_the_node_that_reaches_all() {
    let both = vec![[0, 1], [1, 0]];
    for (severed, resets) in [(both.clone(), true), (both, false), (vec![[0, 1]], false)] {
        let mut net = Net::new(3);
        let (client, worker, bystander) =
            (net.client(0), net.serve(1, 1, Lane::Control), net.client(2));
        net.severed = severed;
        if resets {
            net.reset([0, 1]);
        }
        net.send(client, Route::control(address(1)), "into the cut");
        net.run(2 * SECOND + 2 * TICK);
        let asked = [client, worker, bystander].map(|end| is_asked_to_move(&mut net, end));
        assert_eq!(asked, [true, true, false]);
        let ready = [0, 1, 2].map(|node| net.nodes[node].router.is_ready(net.now));
        assert_eq!(ready, [false, false, true]);

        let moved = net.serve(2, 1, Lane::Control);
        assert_eq!(net.heads(moved), ["into the cut"]);
        assert!(net.nodes[2].router.mirrors(net.now).iter().all(|mirror| mirror.up));
        net.run(20 * SECOND);
        assert_eq!(leaving(&net), [0, 1]);
        net.severed.clear();
        net.run(3 * SECOND);
        assert_eq!(leaving(&net), [0; 0]);
    }
}

#[test]
fn with_up_to_three_cuts_among_five_nodes_the_best_connected_keep_their_parties() {
    let pairs: Vec<_> = (0..5).flat_map(|a| (0..a).map(move |b| [a, b])).collect();
    for chosen in (0..1 << pairs.len()).filter(|chosen: &u32| chosen.count_ones() <= 3) {
        let mut net = Net::new(5);
        let cuts = pairs.iter().enumerate().filter(|(bit, _)| chosen >> bit & 1 == 1);
        net.severed = cuts.flat_map(|(_, &[a, b])| [[a, b], [b, a]]).collect();
        net.run(3 * SECOND);
        let touched = |node: &usize| net.severed.iter().any(|pair| pair[0] == *node);
        let cut_off: Vec<_> = (0..5).filter(touched).collect();
        assert!(leaving(&net).len() < 5, "{:?}", net.severed);
        if cut_off.len() < 5 {
            assert_eq!(leaving(&net), cut_off, "{:?}", net.severed);
        }
    }
}

#[test]
fn a_node_that_is_cut_off_from_all_asks_its_parties_to_move_but_stays_ready() {
    let mut net = Net::new(3);
    net.severed = vec![[0, 1], [1, 0], [0, 2], [2, 0]];
    net.run(3 * SECOND);
    assert_eq!(leaving(&net), [0]);
    assert!(net.nodes[0].router.is_ready(net.now));
}

#[test]
fn a_freeze_a_restart_a_newcomer_or_a_short_cut_moves_nobody_else() {
    let mut net = Net::new(3);
    let calm = |net: &mut Net, ticks| {
        for _ in 0..ticks {
            net.run(TICK);
            assert!(leaving(net).iter().all(|&node| node == 2), "{:?}", leaving(net));
        }
    };
    net.nodes[2].frozen = true;
    calm(&mut net, 100);
    net.nodes[2].frozen = false;
    calm(&mut net, 50);
    for node in [2, 3] {
        net.start(node, Settings::new(url(node), vec![url(0)]), Membership::default());
        calm(&mut net, 50);
    }
    net.severed = vec![[0, 1], [1, 0]];
    calm(&mut net, 15);
    net.severed.clear();
    calm(&mut net, 50);
}

#[test]
fn a_crowded_node_waits_longer_before_it_moves_its_parties() {
    let mut net = Net::new(3);
    (0..10_000).for_each(|_| _ = net.client(0));
    net.severed = vec![[0, 1], [1, 0]];
    net.run(4 * SECOND);
    assert_eq!(leaving(&net), [1]);
    net.run(2 * SECOND);
    assert_eq!(leaving(&net), [0, 1]);
}

#[test]
fn parties_that_stay_on_two_sides_of_a_cut_meet_through_the_third_node() {
    for severed in [vec![[0, 1], [1, 0]], vec![[0, 1]], vec![[1, 0]]] {
        let mut net = Net::new(3);
        let (client, worker) = (net.client(0), net.serve(1, 1, Lane::Control));
        net.severed = severed;
        net.run(12 * SECOND);
        net.events(client);
        net.send(client, Route::control(address(1)), "request");
        let [request] = net.deliveries(worker).try_into().unwrap();
        assert_eq!(net.events(client), []);
        net.send(worker, request.from, "reply");
        assert_eq!(net.heads(client), ["reply"]);
        net.send(client, Route::control(address(2)), "to nobody");
        assert_eq!(net.events(client), [LinkEvent::Absent(address(2))]);

        net.severed.clear();
        net.run(5 * SECOND);
        let passed_on = net.router(2).counters().received_datagrams;
        net.send(client, Route::control(address(1)), "direct");
        assert_eq!(net.heads(worker), ["direct"]);
        assert_eq!(net.router(2).counters().received_datagrams, passed_on);
    }
}

#[test]
fn a_frozen_node_causes_no_detour() {
    let mut net = Net::new(3);
    let client = net.client(0);
    net.nodes[1].frozen = true;
    for _ in 0..200 {
        net.run(TICK);
        net.send(client, Route::control(address(1)), "held");
    }
    assert_eq!(net.router(2).counters().received_datagrams, 0);
}

#[test]
fn a_sender_is_told_of_a_lasting_split_but_not_of_one_missing_node() {
    for (near, expected) in [(2, Some(vec![url(0), url(1)])), (3, None)] {
        let mut net = Net::new(4);
        let client = net.client(0);
        net.severed =
            (0..near).flat_map(|a| (near..4).flat_map(move |b| [[a, b], [b, a]])).collect();
        let mut side_after = |time| {
            net.run(time);
            net.send(client, Route::control(address(1)), "request");
            std::iter::from_fn(|| net.take(client)).find_map(|message| match message {
                Message::Party(Frame::Beyond(_, side)) => {
                    Some(Vec::from_iter(std::collections::BTreeSet::from_iter(side.into_values())))
                }
                _ => None,
            })
        };
        assert_eq!([side_after(3 * SECOND), side_after(5 * SECOND)], [None, expected]);
    }
}
