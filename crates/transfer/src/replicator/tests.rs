use super::*;
use crate::{
    pieces::pieces,
    wire::{Holding, Spans},
};
use sealrun_protocol::Rng;

const COUNT: u32 = 4096;
const BLOB: BlobId = BlobId([1; 16]);

struct Run {
    kept_at: Duration,
    /// Pieces that crossed the uplink.
    sent: u32,
    /// Pieces that each mirror got.
    held: [usize; 3],
}

/// The worker is on the node of mirror 0, and the client on that of mirror 1.
fn replicator() -> Replicator {
    let mut replicator = Replicator::default();
    replicator.set_mirrors(&[0, 1, 2].map(|n| Address([n; 32])), &[], Duration::ZERO);
    replicator.map.mirrors = (0..3).map(|n| (Address([n; 32]), (Some(n.into()), true))).collect();
    replicator.set_own_node(0);
    replicator.pushes.add(BLOB, Route::Back { node: 1, connection: 0 }, Duration::ZERO);
    replicator
}

/// Sends 512 MiB up a 100 MB/s link.
fn run(micros_to_store: [Option<u64>; 3], loss_percent: u64) -> Run {
    send(replicator(), COUNT, 1310, micros_to_store, loss_percent)
}

/// With a 40 ms round trip, in virtual time. Each mirror takes its own time to store a piece, and
/// `None` is frozen.
fn send(
    mut replicator: Replicator,
    count: u32,
    micros_to_send: u64,
    micros_to_store: [Option<u64>; 3],
    loss_percent: u64,
) -> Run {
    let (mut rng, mut now) = (Rng::seeded(1), Duration::from_micros(1));
    replicator.track(BLOB, count, true, now);
    replicator.set_local(BLOB, pieces(0..count));
    let (mut held, mut busy_until) = ([(); 3].map(|()| Pieces::new()), [now; 3]);
    let (mut reports, mut uplink_free, mut sent, mut kept_at) = (BTreeMap::new(), now, 0, None);
    while kept_at.is_none() {
        while let Some(step) = replicator.poll_step(now) {
            let (to, stamp, datagrams): (_, _, Vec<_>) = match step {
                Step::Write { to, stamp, run, .. } => (to, stamp, run.map(Some).collect()),
                Step::Probe(orders) => {
                    (orders.iter().map(|it| it.0).collect(), stamp(now), vec![None])
                }
            };
            for piece in datagrams {
                sent += u32::from(piece.is_some());
                uplink_free = uplink_free.max(now)
                    + Duration::from_micros(piece.map_or(1, |_| micros_to_send));
                if rng.below(100) < loss_percent {
                    continue;
                }
                for n in to.iter().map(|address| address.0[0] as usize) {
                    let Some(cost) = micros_to_store[n] else { continue };
                    held[n].extend(piece.map(|piece| piece..piece + 1));
                    let cost = Duration::from_micros(piece.map_or(1, |_| cost));
                    busy_until[n] = busy_until[n].max(uplink_free) + cost;
                    let holding = Holding {
                        blob: BLOB,
                        pieces: Spans::of(&held[n]),
                        full: false,
                        readers: None,
                        reread: None,
                    };
                    if rng.below(100) >= loss_percent {
                        let at = busy_until[n] + Duration::from_millis(40);
                        reports.insert(
                            (at, n),
                            Report {
                                stamp,
                                holdings: vec![holding],
                                listed: None,
                                ..Report::default()
                            },
                        );
                    }
                }
            }
        }
        let next =
            reports.keys().next().map(|key| key.0).into_iter().chain(replicator.poll_timeout());
        now = next.min().expect("something is under way");
        assert!(now < Duration::from_secs(120), "stuck");
        if let Some(first) = reports.first_entry().filter(|first| first.key().0 <= now) {
            let ((_, n), report) = first.remove_entry();
            replicator.handle_report(Address([n as u8; 32]), &report, now);
        }
        if replicator.status(BLOB).kept {
            assert!(held.iter().filter(|held| covers(held, 0..count)).count() >= 2);
            kept_at.get_or_insert(now);
        }
    }
    assert!(replicator.poll_step(now).is_none_or(|step| matches!(step, Step::Probe(_))));
    let held = held.map(|held| held.iter().map(|range| range.len()).sum());
    Run { kept_at: kept_at.expect("kept"), sent, held }
}

#[test]
fn each_piece_crosses_the_uplink_about_once() {
    for loss_percent in [0, 1] {
        let run = run([Some(100), Some(200), Some(300)], loss_percent);
        assert!(run.sent < COUNT * 103 / 100, "{}", run.sent);
        assert!(run.kept_at < Duration::from_secs(6), "{:?}", run.kept_at);
        assert_eq!(run.held, [COUNT as usize, COUNT as usize, 0]);
    }
}

#[test]
fn a_frozen_or_slow_mirror_does_not_hold_up_the_majority() {
    for (bad, place) in [None, Some(13_000)].into_iter().flat_map(|it| [0, 1, 2].map(|n| (it, n))) {
        let run = run(std::array::from_fn(|n| if n == place { bad } else { Some(100) }), 0);
        assert!(run.kept_at < Duration::from_millis(6500), "{:?}", run.kept_at);
    }
}

#[test]
fn a_thin_uplink_is_crossed_once() {
    for mbit_s in [1, 3, 5] {
        let run =
            send(replicator(), 80, 1_048_576 / mbit_s, [Some(1000), Some(3000), Some(9000)], 0);
        assert_eq!(run.sent, 80, "at {mbit_s} Mbit/s");
    }
}

#[test]
fn a_small_blob_is_kept_after_one_trip() {
    let run = send(replicator(), 16, 100, [Some(100), Some(100), None], 0);
    assert!(run.sent == 16 && run.kept_at < Duration::from_millis(45), "{:?}", run.kept_at);
}

#[test]
fn a_holder_that_the_relay_has_lost_is_replaced_at_once_and_a_silent_one_soon() {
    let (frozen, mut told) = ([Some(100), None, Some(100)], replicator());
    told.handle_absent(Address([1; 32]));
    let run = send(told, 16, 100, frozen, 0);
    assert!(run.sent == 16 && run.kept_at < Duration::from_millis(45), "{:?}", run.kept_at);
    let run = send(replicator(), 16, 100, frozen, 0);
    assert!(run.sent == 32 && run.kept_at < Duration::from_millis(4100), "{:?}", run.kept_at);
}

#[test]
fn two_slow_mirrors_do_not_take_turns() {
    let run = run([Some(100), Some(5000), Some(5000)], 0);
    assert!(run.held[1].min(run.held[2]) < COUNT as usize / 8, "{:?}", run.held);
}

#[test]
fn a_retained_result_is_copied_again_only_once_its_holder_is_long_gone() {
    let (mut replicator, second) = (replicator(), Duration::from_secs(1));
    replicator.track(BLOB, 4, false, second);
    replicator.set_local(BLOB, pieces(0..4));
    let copies_at = (1..3600).map(|n| second * n).find(|&now| {
        while let Some(step) = replicator.poll_step(now) {
            let Step::Probe(orders) = step else { return true };
            for (mirror, order) in orders.into_iter().filter(|it| it.0.0[0] != 1) {
                let pieces = Spans::of(&pieces(0..if mirror.0[0] == 0 { 4 } else { 0 }));
                let holdings =
                    vec![Holding { blob: BLOB, pieces, full: false, readers: None, reread: None }];
                let report =
                    Report { stamp: order.stamp, holdings, listed: None, ..Report::default() };
                replicator.handle_report(mirror, &report, now);
            }
        }
        false
    });
    assert_eq!(copies_at, Some(second * 901));
}

#[test]
fn a_mirror_that_is_down_is_waited_for_only_if_much_would_be_sent_again() {
    // What mirrors 0, 1 and 2 say that they have. Mirror 1 then goes down.
    for (held, is_waited_for) in [
        ([Some(150), Some(150), Some(0)], true),
        ([Some(150), None, Some(0)], true),
        ([Some(64), Some(64), Some(0)], false),
        ([Some(150), None, Some(150)], false),
    ] {
        let (mut replicator, now) = (replicator(), Duration::from_secs(1));
        replicator.track(BLOB, 200, false, now);
        replicator.set_awaited(BLOB, true);
        replicator.set_local(BLOB, pieces(0..200));
        assert!(matches!(replicator.poll_step(now), Some(Step::Probe(_))));
        for (n, held) in (0..).zip(held).filter_map(|(n, held)| Some((n, held?))) {
            replicator.handle_report(Address([n; 32]), &report(now, held), now);
        }
        replicator.handle_absent(Address([1; 32]));
        let later = now + Duration::from_secs(5);
        let mut steps = std::iter::from_fn(|| replicator.poll_step(later));
        assert_eq!(
            !steps.any(|step| matches!(step, Step::Write { .. })),
            is_waited_for,
            "{held:?}"
        );
    }
}

fn report(now: Duration, held: u32) -> Report {
    let pieces = Spans::of(&pieces(0..held));
    let holdings = vec![Holding { blob: BLOB, pieces, full: false, readers: None, reread: None }];
    Report { stamp: stamp(now), holdings, listed: None, ..Report::default() }
}

#[test]
fn a_holder_that_is_slow_to_say_what_it_has_is_waited_for() {
    resumes_on_both_holders(true);
}

#[test]
fn the_mirror_with_nothing_is_not_filled_just_for_answering_first() {
    resumes_on_both_holders(false);
}

/// Mirrors 0 and 2 have most of the blob, and mirror 2 is late to say so.
fn resumes_on_both_holders(is_first_prompt: bool) {
    let (mut replicator, second) = (replicator(), Duration::from_secs(1));
    replicator.track(BLOB, 200, false, second);
    replicator.set_awaited(BLOB, true);
    replicator.set_local(BLOB, pieces(0..200));
    assert!(matches!(replicator.poll_step(second), Some(Step::Probe(_))));
    if is_first_prompt {
        replicator.handle_report(Address([0; 32]), &report(second, 150), second);
    }
    replicator.handle_report(Address([1; 32]), &report(second, 0), second);
    let later = second * 10;
    assert!(matches!(replicator.poll_step(later), Some(Step::Probe(_))));
    assert!(replicator.poll_step(later).is_none());
    replicator.handle_report(Address([0; 32]), &report(later, 150), later);
    replicator.handle_report(Address([2; 32]), &report(later, 150), later);
    let Some(Step::Write { to, run, .. }) = replicator.poll_step(later) else { panic!() };
    assert_eq!((to, run.start), (vec![Address([0; 32]), Address([2; 32])], 150));
}

#[test]
fn a_late_report_does_not_spare_a_retired_mirrors_copy() {
    let (mut replicator, now) = (Replicator::default(), Duration::from_secs(1));
    let [new, old] = [0, 1].map(|n| Address([n; 32]));
    replicator.set_mirrors(&[new], &[old], now);
    replicator.track(BLOB, 4, false, now);
    replicator.handle_report(new, &report(now, 4), now);
    replicator.set_mirrors(&[new], &[], now);
    for (held, is_done) in [(4, false), (0, true)] {
        replicator.handle_report(old, &report(now, held), now);
        while replicator.poll_step(now).is_some() {}
        assert_eq!(replicator.mirrors().eq([new]), is_done);
    }
}

#[test]
fn the_smallest_blob_goes_first_and_equals_in_their_order() {
    let (mut replicator, now) = (Replicator::default(), Duration::ZERO);
    replicator.set_mirrors(&[0, 1, 2].map(|n| Address([n; 32])), &[], now);
    for (name, count) in [(1, 100), (4, 2), (3, 2), (5, 1)] {
        replicator.track(BlobId([name; 16]), count, true, now);
        replicator.set_local(BlobId([name; 16]), pieces(0..count));
    }
    let names = [(); 4].map(|()| match replicator.poll_step(now) {
        Some(Step::Write { item, to, .. }) if to.len() == 2 => item.blob.0[0],
        other => panic!("{other:?}"),
    });
    assert_eq!(names, [5, 4, 3, 1]);
}

/// A retained blob is on former mirror 1 alone. Returns the step that follows the reports.
fn after_a_move(labs_own: &[u8]) -> (Replicator, Option<Step>) {
    let (mut replicator, now) = (Replicator::default(), Duration::from_secs(1));
    let [new, old] = [0, 1].map(|n| Address([n; 32]));
    replicator.set_labs_own(labs_own.iter().map(|&n| Address([n; 32])).collect());
    replicator.set_mirrors(&[new], &[old], now);
    replicator.track(BLOB, 4, false, now);
    replicator.set_local(BLOB, pieces(0..4));
    replicator.handle_report(new, &report(now, 0), now);
    replicator.handle_report(old, &report(now, 4), now);
    let step = replicator.poll_step(now);
    (replicator, step)
}

#[test]
fn a_labs_own_mirror_fetches_only_from_another_of_the_labs() {
    for (labs_own, fetches) in [(&[][..], true), (&[1], true), (&[0, 1], true), (&[0], false)] {
        match after_a_move(labs_own).1.expect("it lacks a copy") {
            Step::Probe(orders) => assert!(fetches && orders[0].1.fetches.is_some()),
            Step::Write { .. } => assert!(!fetches),
        }
    }
}

/// A job waits for a blob, of which mirrors 0 and 1 have so many pieces. Mirror 2 is down.
fn uneven_holders(held: [u32; 2], now: Duration) -> Replicator {
    let mut replicator = replicator();
    replicator.set_labs_own(Vec::new());
    replicator.track(BLOB, COUNT, true, now);
    replicator.set_local(BLOB, pieces(0..COUNT));
    replicator.handle_absent(Address([2; 32]));
    for (mirror, held) in (0..).zip(held) {
        replicator.handle_report(Address([mirror; 32]), &report(now, held), now);
    }
    replicator
}

fn first_piece_sent(replicator: &mut Replicator, now: Duration) -> Option<u32> {
    std::iter::from_fn(|| replicator.poll_step(now)).find_map(|step| match step {
        Step::Write { run, .. } => Some(run.start),
        Step::Probe(_) => None,
    })
}

#[test]
fn a_source_that_the_relay_misses_for_a_moment_is_waited_for() {
    let second = Duration::from_secs(1);
    let mut replicator = uneven_holders([500, COUNT], 5 * second);
    replicator.handle_absent(Address([1; 32]));
    assert_eq!(first_piece_sent(&mut replicator, 5 * second), None);
    replicator.handle_report(Address([0; 32]), &report(6 * second, 500), 6 * second);
    assert_eq!(first_piece_sent(&mut replicator, 6 * second), Some(500));
}

#[test]
fn a_short_gap_is_fetched_unless_the_job_waits_for_nothing_else() {
    let now = Duration::from_secs(1);
    assert_eq!(first_piece_sent(&mut uneven_holders([500, 540], now), now), Some(540));
    let mut nearly_done = uneven_holders([COUNT - 40, COUNT], now);
    assert_eq!(first_piece_sent(&mut nearly_done, now), Some(COUNT - 40));
}

#[test]
fn what_a_mirror_cannot_fetch_is_sent_to_it() {
    let ((mut replicator, _), now) = (after_a_move(&[]), Duration::from_secs(2));
    let failure = Report { unfetched: Some(vec![BLOB]), ..report(now, 0) };
    replicator.handle_report(Address([0; 32]), &failure, now);
    let mut steps = std::iter::from_fn(|| replicator.poll_step(now));
    assert!(steps.any(|step| matches!(step, Step::Write { run, .. } if run == (0..4))));
}

#[test]
fn an_audit_names_blobs_only_to_a_mirror_whose_digest_is_a_surprise() {
    for (held, named) in [(Some((BLOB, 4)), 0), (None, 1)] {
        let (mut replicator, now) = (Replicator::default(), Duration::from_secs(1));
        let mirror = Address([0; 32]);
        replicator.set_mirrors(&[mirror], &[], now);
        replicator.track(BLOB, 4, false, now);
        let (readers, mut whole) = (Readers::new(&[mirror]).unwrap(), report(now, 4));
        whole.holdings[0].readers = Some(readers.digest());
        replicator.set_readers(BLOB, readers, now);
        replicator.handle_report(mirror, &whole, now);
        replicator.audit(now);
        let Some(Step::Probe(orders)) = replicator.poll_step(now) else { panic!() };
        assert_eq!((orders[0].1.wants_digest, orders[0].1.items.len()), (Some(true), 0));
        let digest = Some(wire::digest(held.into_iter()));
        replicator.handle_report(mirror, &Report { digest, ..Report::default() }, now);
        assert_eq!(replicator.mirrors[0].questions.len(), named);
    }
}
