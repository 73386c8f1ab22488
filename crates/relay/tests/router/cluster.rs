use crate::net::*;
use bytes::Bytes;
use sealrun_link::frame::Frame;
use sealrun_protocol::{
    PublicKeys,
    route::{Lane, LinkEvent, Route},
};
use sealrun_relay::{
    policy::{Entry, Rule},
    router::*,
};

fn peers(net: &Net, node: usize) -> Vec<(String, bool)> {
    net.nodes[node].router.mirrors(net.now).into_iter().map(|m| (m.node, m.up)).collect()
}

#[test]
fn twenty_nodes_that_know_one_url_form_a_full_mesh() {
    let mut net = Net::new(20);
    let workers: Vec<_> = (0..20).map(|node| net.serve(node, node as u8, Lane::Control)).collect();
    for node in 0..20 {
        assert_eq!(net.gauges(node).peers_up, 19);
        let client = net.client(node);
        for (name, &worker) in workers.iter().enumerate() {
            net.send(client, Route::control(address(name as u8)), "ask");
            let [request] = &net.deliveries(worker)[..] else { panic!("not one delivery") };
            net.send(worker, request.from, "answer");
            assert_eq!(net.heads(client), ["answer"]);
        }
    }
}

#[test]
fn data_crosses_to_each_node_once_however_many_recipients_are_there() {
    let mut net = Net::new(3);
    let mirrors = [(0, 1), (1, 2), (1, 3), (2, 4)]
        .map(|(node, name)| (net.serve(node, name, Lane::Bulk), name));
    let worker = net.serve(0, 9, Lane::Bulk);
    let to = mirrors.map(|(_, name)| (Route::bulk(address(name)), Bytes::from(vec![name])));
    net.command(worker, Frame::Send { to: to.into(), data: vec![7; 1000].into() });
    assert_eq!(net.forwarded_data_bytes, 2000);
    for (mirror, name) in mirrors {
        let [delivery] = &net.deliveries(mirror)[..] else { panic!("not one delivery") };
        assert_eq!((&delivery.head[..], &delivery.data[..]), (&[name][..], &[7; 1000][..]));
    }
}

#[test]
fn the_newest_connection_serves_despite_a_slow_clock_and_an_older_one_takes_over() {
    let mut net = Net::new(3);
    net.nodes[1].clock_behind_ms = 3_600_000;
    let (old, new, client) =
        (net.serve(0, 1, Lane::Control), net.serve(1, 1, Lane::Control), net.client(2));
    net.send(client, Route::control(address(1)), "first");
    assert_eq!((net.heads(old).len(), net.heads(new).len()), (0, 1));
    net.run(SECOND);
    net.close(new);
    net.settle();
    net.send(client, Route::control(address(1)), "second");
    assert_eq!(net.heads(old), ["second"]);
}

#[test]
fn a_request_sent_into_a_frozen_node_follows_its_worker_without_a_retry() {
    let mut net = Net::new(3);
    let (stranded, client) = (net.serve(0, 1, Lane::Control), net.client(1));
    net.send(client, Route::control(address(1)), "confirmed");
    assert_eq!(net.heads(stranded), ["confirmed"]);
    net.run(2 * TICK);
    net.nodes[0].frozen = true;
    net.send(client, Route::control(address(1)), "swallowed");
    net.run(4 * TICK);
    let moved = net.serve(2, 1, Lane::Control);
    assert_eq!(net.heads(moved), ["swallowed"]);
}

#[test]
fn a_long_backlog_for_a_frozen_node_follows_its_workers_within_a_tick() {
    let mut net = Net::new(3);
    let client = net.client(0);
    (1..=4).for_each(|name| _ = net.serve(1, name, Lane::Control));
    net.nodes[1].frozen = true;
    for name in (1..=4).cycle().take(1000) {
        net.send(client, Route::control(address(name)), vec![name]);
    }
    let moved = [1, 2, 3].map(|name| (name, net.serve(2, name, Lane::Control)));
    net.run(TICK);
    for (name, worker) in moved {
        assert_eq!(net.heads(worker), vec![vec![name]; 250]);
    }
}

#[test]
fn a_frozen_node_is_listed_as_down_and_rejoins_when_it_thaws() {
    let mut net = Net::new(3);
    let (worker, client) = (net.serve(0, 1, Lane::Control), net.client(1));
    net.nodes[0].frozen = true;
    net.run(SECOND + TICK);
    assert_eq!(peers(&net, 1), [(url(0), false), (url(1), true), (url(2), true)]);
    net.run(9 * SECOND);
    net.send(client, Route::control(address(1)), "held");
    assert_eq!(net.events(client), [LinkEvent::Absent(address(1))]);
    net.nodes[0].frozen = false;
    net.run(3 * SECOND);
    assert!((0..3).all(|node| net.gauges(node).peers_up == 2));
    assert_eq!(net.heads(worker), ["held"]);
}

#[test]
fn a_crowded_node_waits_longer_for_a_silent_one() {
    let mut net = Net::new(2);
    net.serve(0, 1, Lane::Control);
    let client = (0..5000).map(|_| net.client(1)).last().unwrap();
    net.nodes[0].frozen = true;
    for (seconds, is_absent) in [(9, false), (3, true)] {
        net.run(seconds * SECOND);
        net.send(client, Route::control(address(1)), "hello");
        assert_eq!(net.events(client).contains(&LinkEvent::Absent(address(1))), is_absent);
    }
}

#[test]
fn gossip_converges_to_peers_that_lose_and_repeat_messages() {
    for seed in 0..20 {
        let mut net = Net::empty(seed);
        net.loss_percent = 20;
        (0..4).for_each(|node| {
            net.start(node, Settings::new(url(node), vec![url(0)]), Membership::default())
        });
        let mut workers = Vec::new();
        for name in 0..40 {
            workers.push(net.serve(usize::from(name) % 4, name, Lane::Control));
            net.run(TICK);
        }
        workers.drain(..20).for_each(|worker| net.close(worker));
        net.run(SECOND);
        net.loss_percent = 0;
        net.run(SECOND);
        for node in 0..4 {
            let Gauges { services, peers_up, .. } = net.gauges(node);
            assert_eq!((services, peers_up), (20 + 4, 3), "seed {seed}, node {node}");
        }
    }
}

#[test]
fn a_given_node_that_never_answered_is_listed_but_is_not_passed_on() {
    let mut net = Net::new(1);
    net.start(1, Settings::new(url(1), vec![url(0), url(7)]), Membership::default());
    net.run(SECOND);
    let mirrors = net.nodes[1].router.mirrors(net.now);
    assert_eq!((&mirrors[2].node, &mirrors[2].keys, mirrors.len()), (&url(7), &None, 3));
    assert_eq!(peers(&net, 0).len(), 2);
}

#[test]
fn other_names_for_a_node_do_not_become_members_even_while_it_is_down() {
    let mut net = Net::empty(0);
    let given = vec!["ws://first:1".to_owned(), "ws://second:1".to_owned()];
    net.aliases = given.iter().cloned().zip(0..).collect();
    (0..2).for_each(|node| {
        net.start(node, Settings::new(url(node), given.clone()), Membership::default())
    });
    net.run(SECOND);
    assert_eq!(peers(&net, 1), [(url(0), true), (url(1), true)]);
    assert_eq!(peers(&net, 0), peers(&net, 1));

    net.nodes[0].frozen = true;
    let membership = net.router(1).membership();
    net.start(1, Settings::new(url(1), given), membership);
    assert_eq!(peers(&net, 1), [(url(0), false), (url(1), true)]);
}

#[test]
fn followers_are_told_of_a_wiped_mirror_and_of_a_drain() {
    let mut net = Net::new(2);
    let worker = net.serve(0, 1, Lane::Control);
    net.command(worker, Frame::ListMirrors);
    let is_list = |event: &LinkEvent| matches!(event, LinkEvent::Mirrors(_));
    let latest = |net: &mut Net| match net.events(worker).into_iter().rfind(is_list) {
        Some(LinkEvent::Mirrors(mut mirrors)) => mirrors.remove(1),
        other => panic!("{other:?}"),
    };
    let before = latest(&mut net);
    net.start(1, Settings::new(url(1), Vec::new()), Membership::default());
    net.run(SECOND);
    let after = latest(&mut net);
    assert!(after.node == before.node && after.keys != before.keys && after.up && !after.draining);
    net.router(1).set_draining(true);
    net.run(SECOND);
    assert!(latest(&mut net).draining);
}

#[test]
fn a_return_route_dies_with_the_run_of_its_node() {
    let mut net = Net::new(2);
    let (client, worker) = (net.client(1), net.serve(0, 1, Lane::Control));
    net.send(client, Route::control(address(1)), "ask");
    let back = net.deliveries(worker)[0].from;
    net.start(1, Settings::new(url(1), vec![url(0)]), Membership::default());
    net.run(SECOND);
    let strangers: Vec<_> = (0..10).map(|_| net.client(1)).collect();
    net.send(worker, back, "answer");
    assert!(strangers.into_iter().all(|stranger| net.heads(stranger).is_empty()));
    assert_eq!(net.dropped(0, DropReason::Gone), 1);
}

#[test]
fn a_forgotten_node_leaves_every_list_once_it_is_gone_and_its_url_can_be_taken_again() {
    let mut net = Net::new(3);
    let (now, mirror) = (net.now, net.router(0).membership().peers[1].mirror.address());
    let rule = Rule::Forget { url: url(2), mirror: Some(mirror), others: None };
    net.router(0).handle_rules(vec![Entry { stamp: 1, rule }], now);
    net.run(2 * SECOND);
    assert_eq!(peers(&net, 1).len(), 3);
    let says_forgotten = |net: &mut Net| {
        let worker = net.client(1);
        net.command(worker, Frame::ListMirrors);
        net.events(worker).contains(&LinkEvent::Forgotten(vec![url(2)]))
    };
    assert!(!says_forgotten(&mut net));
    net.nodes[2].frozen = true;
    net.run(8 * SECOND);
    assert_eq!((peers(&net, 0).len(), peers(&net, 1).len()), (2, 2));
    assert!(says_forgotten(&mut net));
    net.start(2, Settings::new(url(2), vec![url(0)]), Membership::default());
    net.run(2 * SECOND);
    assert_eq!(net.gauges(1).peers_up, 2);
    assert!(!says_forgotten(&mut net));
}

#[test]
fn a_blank_node_takes_no_old_rule_for_proof_that_a_peer_is_gone() {
    let mut net = Net::new(3);
    let forget = |node, stamp| Entry {
        stamp,
        rule: Rule::Forget { url: url(node), mirror: Some(address(9)), others: None },
    };
    (1..3).for_each(|node| net.nodes[node].frozen = true);
    let (now, settings) = (net.now, Settings::new(url(0), vec![url(1), url(3)]));
    net.start(0, settings, Membership { blank_since_ms: Some(now.wall_ms), ..Default::default() });
    net.router(0).handle_rules((1..4).map(|node| forget(node, 1)).collect(), now);
    net.run(8 * SECOND);
    let forgotten = |net: &mut Net| {
        let worker = net.client(0);
        net.command(worker, Frame::ListMirrors);
        let named = |event| if let LinkEvent::Forgotten(urls) = event { urls } else { Vec::new() };
        Vec::from_iter(net.events(worker).into_iter().flat_map(named))
    };
    assert_eq!((peers(&net, 0).len(), forgotten(&mut net)), (3, Vec::new()));

    // The host's word of today counts, and so does an old rule once a peer has spoken.
    net.router(0).handle_rules(vec![forget(1, now.wall_ms)], now);
    assert_eq!((peers(&net, 0).len(), forgotten(&mut net)), (2, vec![url(1)]));
    (1..3).for_each(|node| net.nodes[node].frozen = false);
    net.run(20 * SECOND);
    assert_eq!((net.gauges(0).peers_up, forgotten(&mut net)), (2, vec![url(3)]));
}

#[test]
fn a_forget_on_a_blank_node_gets_its_address_unless_a_node_answers_there() {
    for is_gone in [true, false] {
        let mut net = Net::new(3);
        [0, 2].into_iter().for_each(|node| net.nodes[node].frozen = true);
        (0..3).for_each(|node| net.cut(node));
        let (now, settings) = (net.now, Settings::new(url(1), vec![url(0), url(2)]));
        let blank = Membership { blank_since_ms: Some(now.wall_ms), ..Default::default() };
        net.start(1, settings, blank);
        let rule = Rule::Forget { url: url(2), mirror: None, others: None };
        net.router(1).handle_rules(vec![Entry { stamp: now.wall_ms, rule }], now);
        net.nodes[0].frozen = false;
        net.run(SECOND);
        net.nodes[2].frozen = is_gone;
        net.run(10 * SECOND);
        for node in [0, 1] {
            assert_eq!(net.router(node).policy().unaddressed_forget(&url(2)).is_none(), is_gone);
            assert_eq!(peers(&net, node).len(), if is_gone { 2 } else { 3 });
        }
    }
}

#[test]
fn of_two_nodes_with_one_mirror_the_later_stops_and_the_mirror_is_listed_once() {
    let mut net = Net::new(2);
    net.start(2, Settings::new(url(2), vec![url(0)]), Membership::default());
    let (now, cloned) = (net.now, net.router(0).membership().peers[0].mirror.clone());
    net.router(2).attach_mirror(&cloned, Lane::Control, now);
    net.run(2 * SECOND);
    let twins = [0, 1, 2].map(|node| net.router(node).twin().map(String::from));
    assert_eq!(twins, [None, None, Some(url(1))]);
    net.nodes[2].frozen = true;
    net.run(8 * SECOND);
    assert_eq!(peers(&net, 0), [(url(0), true), (url(1), true)]);
}

#[test]
fn keys_are_found_from_any_node_after_the_one_that_took_them_is_lost() {
    let mut net = Net::new(6);
    let owner = net.client(0);
    net.command(owner, Frame::Publish(keys(0)));
    net.command(owner, Frame::Publish(keys(1)));
    net.nodes[0].frozen = true;
    for node in 1..6 {
        let asker = net.client(node);
        net.command(asker, Frame::Lookup(address(0)));
        net.command(asker, Frame::Lookup(address(1)));
        assert_eq!(net.events(asker), [LinkEvent::Keys(keys(0))], "only one's own are taken");
    }
}

#[test]
fn keys_outlast_new_disks_in_every_node() {
    let mut net = Net::new(3);
    for name in 0..200 {
        let owner = net.serve(usize::from(name) % 3, name, Lane::Control);
        net.command(owner, Frame::Publish(keys(name)));
        net.close(owner);
    }
    for node in 0..3 {
        let other = (node + 1) % 3;
        net.start(node, Settings::new(url(node), vec![url(other)]), Membership::default());
        net.run(SECOND / 2);
        assert!(net.gauges(node).keys == 0 && !net.router(other).are_keys_copied());
        net.run(3 * SECOND);
        assert!(net.gauges(node).keys == 200 && net.router(other).are_keys_copied());
    }
    let asker = net.client(0);
    net.command(asker, Frame::Lookup(address(7)));
    assert_eq!(net.events(asker), [LinkEvent::Keys(keys(7))]);
}

#[test]
fn a_full_directory_keeps_the_keys_that_are_asked_for() {
    let mut net = Net::new(1);
    let numbered = |number: usize| {
        let mut keys = PublicKeys { sealing: Vec::new(), ..keys(0) };
        keys.signing[..8].copy_from_slice(&number.to_le_bytes());
        keys
    };
    net.router(0).restore((0..DIRECTORY_SLOTS).map(numbered).collect(), Usage::new());
    let client = net.client(0);
    net.command(client, Frame::Lookup(numbered(0).address()));
    net.command(client, Frame::Publish(keys(0)));
    assert_eq!(net.router(0).take_unsaved_keys(), [(1, keys(0))]);
    assert_eq!(net.gauges(0).keys, DIRECTORY_SLOTS);
}

#[test]
fn a_run_under_a_live_nodes_url_is_kept_out() {
    let mut net = Net::new(3);
    let mut clone = net.router(1).member().clone();
    clone.node += 1;
    let dial_in = |net: &mut Net| {
        let (now, answer) = (net.now, Frame::Ping { id: 0 }.into());
        net.router(0).attach_peer(clone.clone(), Lane::Control, answer, now).err()
    };
    assert_eq!(dial_in(&mut net), Some(Refusal::SameUrl));
    net.run(12 * SECOND);
    assert_eq!(dial_in(&mut net), Some(Refusal::Twin));
    assert!(peers(&net, 0).iter().all(|(_, is_up)| *is_up));

    // The same dial after a power cut is a restart.
    net.nodes[1].frozen = true;
    net.run(2 * SECOND);
    assert_eq!(dial_in(&mut net), None);
}
