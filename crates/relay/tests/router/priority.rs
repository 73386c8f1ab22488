//! What passes what, and what a slow node may hold up.

use crate::net::*;
use bytes::Bytes;
use sealrun_link::frame::Frame;
use sealrun_protocol::route::{Lane, Route};
use sealrun_relay::router::*;

static PIECE: Bytes = Bytes::from_static(&[0; 128 << 10]);
const ENTRY_BYTES: usize = 20 << 10;

fn ship(net: &mut Net, from: End, to: &[Route], head: &'static str, bytes: usize) {
    let to = to.iter().map(|&route| (route, Bytes::from(head))).collect();
    net.command(from, Frame::Send { to, data: PIECE.slice(..bytes) });
}

fn place(heads: &[Bytes], head: &str) -> usize {
    heads.iter().rposition(|it| it.starts_with(head.as_bytes())).unwrap()
}

#[test]
fn a_newcomer_passes_entries_which_pass_a_flood_of_requests() {
    let mut net = Net::new(1);
    let (sink, to) = (net.serve(0, 1, Lane::Control), Route::control(address(1)));
    let flooder = net.client(0);
    (0..100).for_each(|_| net.send(flooder, to, format!("{:1000}", "flood")));
    for _ in 0..100 {
        let worker = net.client(0);
        ship(&mut net, worker, &[to], "entry", ENTRY_BYTES);
    }
    let newcomer = net.client(0);
    net.send(newcomer, to, format!("{:4000}", "newcomer"));
    let heads = net.heads(sink);
    assert!(place(&heads, "newcomer") < 10 && place(&heads, "entry") < 110);
}

#[test]
fn a_small_blob_passes_many_large_ones() {
    let mut net = Net::new(1);
    let (sink, to) = (net.serve(0, 1, Lane::Bulk), [Route::bulk(address(1))]);
    for name in 2..22 {
        let sender = net.serve(0, name, Lane::Bulk);
        (0..20).for_each(|_| ship(&mut net, sender, &to, "large", PIECE.len()));
    }
    (0..300).for_each(|_| _ = net.take(sink));
    let sender = net.serve(0, 30, Lane::Bulk);
    (0..4).for_each(|_| ship(&mut net, sender, &to, "small", PIECE.len()));
    assert!(place(&net.heads(sink), "small") < 6);
}

#[test]
fn blobs_give_way_to_entries_between_nodes_but_are_not_starved() {
    let mut net = Net::new(2);
    let [worker, sink] = [0, 1].map(|node| net.serve(node, node as u8, Lane::Control));
    let [uploader, mirror] = [0, 1].map(|node| net.serve(node, node as u8, Lane::Bulk));
    net.budgets.insert(1, 0);
    for _ in 0..40 {
        ship(&mut net, worker, &[Route::control(address(1))], "entry", PIECE.len());
        ship(&mut net, uploader, &[Route::bulk(address(1))], "piece", PIECE.len());
    }
    net.budgets.insert(1, 27);
    net.settle();
    assert_eq!((net.heads(sink).len(), net.heads(mirror).len()), (24, 3));
    net.budgets.clear();
    net.settle();
    assert_eq!((net.heads(sink).len(), net.heads(mirror).len()), (16, 37));
}

/// A worker at each node sends 20 pieces a tick to both others. For 3 s at a time, each node takes what
/// a budget allows. Returns which nodes then ask their parties to leave, and whether a worker is paused.
fn flood(spells: &[[usize; 3]]) -> ([bool; 3], bool) {
    let mut net = Net::new(3);
    let ends = [0, 1, 2].map(|node| net.serve(node, node as u8, Lane::Control));
    for budgets in spells.iter().flat_map(|&budgets| [budgets; 30]) {
        net.budgets.extend([0, 1, 2].map(|node| (node, 0)));
        for from in 0..3 {
            let to = [1, 2].map(|step| Route::control(address((from + step) % 3)));
            (0..20).for_each(|_| ship(&mut net, ends[from as usize], &to, "entry", PIECE.len()));
        }
        net.budgets.extend(budgets.into_iter().enumerate());
        net.run(TICK);
        ends.iter().for_each(|&end| _ = net.events(end));
    }
    let leaving = [0, 1, 2].map(|node| net.router(node).is_leaving());
    (leaving, ends.iter().any(|&end| net.state(end) == State::Paused))
}

#[test]
fn a_far_slower_node_pauses_nobody_and_sends_its_parties_away() {
    assert_eq!(flood(&[[100, 100, 4]]), ([false, false, true], false));
}

#[test]
fn a_second_slow_node_keeps_its_parties_so_that_the_last_is_not_left_with_all() {
    assert_eq!(flood(&[[100, 100, 8], [100, 2, 8], [100, 2, 8]]).0, [false, false, true]);
}

#[test]
fn nodes_that_are_about_equally_behind_keep_their_parties_and_slow_them_down() {
    assert_eq!(flood(&[[30, 24, 16]]), ([false; 3], true));
}

#[test]
fn a_far_slower_mirror_pauses_no_upload() {
    for (fast_takes, state) in [(20, State::Open), (2, State::Paused)] {
        let mut net = Net::new(2);
        let mirrors = [0, 1].map(|node| {
            let now = net.now;
            End(node, net.router(node).attach_mirror(&keys(node as u8), Lane::Bulk, now))
        });
        let (uploader, to) = (net.serve(0, 9, Lane::Bulk), [0, 1].map(|n| Route::bulk(address(n))));
        for _ in 0..30 {
            net.run(TICK);
            (0..20).for_each(|_| ship(&mut net, uploader, &to, "piece", PIECE.len()));
            (0..fast_takes).for_each(|_| _ = net.take(mirrors[0]));
            (0..2).for_each(|_| _ = net.take(mirrors[1]));
        }
        assert_eq!(net.state(uploader), state);
    }
}
