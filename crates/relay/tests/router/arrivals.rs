use crate::net::*;
use sealrun_link::socket::Unfinished;
use sealrun_relay::router::*;

const MESSAGE: usize = 256 << 10;

/// Its memory holds four messages.
fn node_with_five_clients() -> (Net, [End; 5]) {
    let mut net = Net::empty(0);
    let settings = Settings { memory_bytes: 4 * MESSAGE, ..Settings::new(url(0), vec![]) };
    net.start(0, settings, Membership::default());
    let clients = std::array::from_fn(|_| net.client(0));
    (net, clients)
}

fn is_dropped(net: &mut Net, End(node, id): End, read_bytes: usize) -> bool {
    let (message, now) = (Unfinished { number: 0, read_bytes, held_bytes: MESSAGE }, net.now);
    net.router(node).handle_unfinished(id, message, now)
}

#[test]
fn slow_messages_keep_their_room_against_newer_ones() {
    let (mut net, [slow @ .., late]) = node_with_five_clients();
    for second in 0..30 {
        assert_eq!(slow.map(|end| is_dropped(&mut net, end, second * 8000)), [false; 4]);
        net.run(SECOND);
        assert!(is_dropped(&mut net, late, 0));
    }
    assert_eq!(net.dropped(0, DropReason::Memory), 30);
    net.close(slow[0]);
    assert!(!is_dropped(&mut net, late, 0));
}

#[test]
fn a_message_that_only_trickles_is_dropped_once_another_needs_its_room() {
    let (mut net, [trickling @ .., late]) = node_with_five_clients();
    for second in 0..10 {
        assert_eq!(trickling.map(|end| is_dropped(&mut net, end, 250_000 + second)), [false; 4]);
        net.run(SECOND);
    }
    assert!(!is_dropped(&mut net, late, 0));
    let dropped = trickling.map(|end| is_dropped(&mut net, end, 250_010));
    assert_eq!(dropped, [true, false, false, false]);
}

#[test]
fn the_party_that_has_gone_longest_without_reading_makes_room_for_the_others() {
    let (mut net, clients @ [reading, .., late]) = node_with_five_clients();
    for end @ End(node, id) in clients[..4].iter().copied().chain([reading, late]) {
        assert_eq!(clients.map(|end| net.state(end)), [State::Open; 5]);
        net.run(SECOND / 10);
        let now = net.now;
        if end == reading {
            net.router(node).handle_read(id);
        }
        net.router(node).handle_unread(id, MESSAGE, now);
    }
    let closed = clients.map(|end| net.state(end) == State::Closed);
    assert_eq!(closed, [false, true, false, false, false]);
}
