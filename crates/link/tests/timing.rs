//! When a link pings, suspects and redials, in virtual time.

use sealrun_link::{
    Lane, LinkEvent, RelayUrl, UrlError,
    frame::{Frame, OLDEST, Status, VERSION, Version},
    line::{Credentials, Line, LineError},
    redial::Redial,
};
use sealrun_protocol::{Address, Identity, Now, Rng, timers::LONGEST_REDIAL};
use std::{collections::VecDeque, sync::Arc, time::Duration};

const ATTEMPT: u64 = 7;
const NODE: u64 = 4;
const STATUS: Option<Status> = Some(Status { node: NODE, has_peers: true, patience_ms: 0 });

struct Bench {
    line: Line,
    ms: u64,
    /// How long the node takes to answer a ping, if it does.
    round_trip_ms: Option<u64>,
    pongs: VecDeque<(u64, Frame)>,
    pings: u32,
}

fn at(ms: u64) -> Now {
    Now { tick: Duration::from_millis(ms), wall_ms: 0 }
}

fn fresh(serve: Option<Lane>) -> Line {
    let identity = Arc::new(Identity::generate(&mut Rng::seeded(1)));
    let credentials = Credentials { identity, tokens: Vec::new(), serve, lane: Lane::Control };
    Line::new(credentials.into(), ATTEMPT, at(0))
}

fn challenged(serve: Option<Lane>) -> Line {
    let mut line = fresh(serve);
    line.handle_frame(
        Frame::Challenge { nonce: [1; 32], draining: false, version: VERSION, status: STATUS },
        at(0),
    )
    .unwrap();
    assert!(matches!(line.poll_frame(), Some(Frame::Login(_))));
    line
}

impl Bench {
    fn new(serve: Option<Lane>, round_trip_ms: u64) -> Self {
        let mut line = challenged(serve);
        line.handle_frame(Frame::Welcome { attempt: ATTEMPT }, at(round_trip_ms)).unwrap();
        let (ms, round_trip_ms) = (round_trip_ms, Some(round_trip_ms));
        Self { line, ms, round_trip_ms, pongs: VecDeque::new(), pings: 0 }
    }

    fn step(&mut self) -> Result<(), LineError> {
        self.ms += 1;
        while let Some((_, pong)) = self.pongs.pop_front_if(|(due, _)| *due <= self.ms) {
            self.line.handle_frame(pong, at(self.ms))?;
        }
        self.line.handle_timeout(at(self.ms))?;
        if let Some(Frame::Ping { id, .. }) = self.line.poll_frame() {
            self.pings += 1;
            let pong = Frame::Pong { id, draining: false, status: STATUS };
            self.pongs.extend(self.round_trip_ms.map(|delay| (self.ms + delay, pong)));
        }
        Ok(())
    }

    /// How long it took, if it happened within `limit_ms`.
    fn until_suspect(&mut self, limit_ms: u64) -> Option<u64> {
        (1..=limit_ms).find(|_| self.step().is_err() || self.line.is_suspect())
    }
}

#[test]
fn a_node_that_freezes_under_traffic_is_suspected_within_half_a_second_and_two_round_trips() {
    for round_trip in [0, 40, 80, 300] {
        let mut bench = Bench::new(None, round_trip);
        bench.round_trip_ms = None;
        bench.line.handle_sent(at(bench.ms));
        assert!(bench.until_suspect(500 + 2 * round_trip).is_some(), "at {round_trip} ms");
    }
}

#[test]
fn a_distant_node_is_never_suspected() {
    let mut bench = Bench::new(Some(Lane::Control), 700);
    assert_eq!(bench.until_suspect(100_000), None);
}

#[test]
fn a_node_that_has_become_slow_is_suspected_only_until_that_is_measured() {
    let mut bench = Bench::new(Some(Lane::Control), 1);
    bench.round_trip_ms = Some(600);
    assert!(bench.until_suspect(1000).is_some());
    (0..5000).for_each(|_| bench.step().unwrap());
    assert_eq!(bench.until_suspect(60_000), None);
}

#[test]
fn a_stall_of_this_process_accuses_nobody() {
    let mut bench = Bench::new(None, 1);
    bench.line.handle_sent(at(bench.ms));
    bench.ms += 3_600_000;
    assert_eq!(bench.until_suspect(1000), None);
}

#[test]
fn a_worker_notices_a_broken_path_sooner_the_more_lately_it_had_work() {
    for (idle_ms, limit_ms) in [(0, 600), (1000, 1300), (10_000, 7000), (100_000, 19_000)] {
        let mut bench = Bench::new(Some(Lane::Control), 1);
        assert_eq!(bench.until_suspect(idle_ms), None);
        bench.round_trip_ms = None;
        assert!(bench.until_suspect(limit_ms).is_some(), "after {idle_ms} ms");
    }
}

#[test]
fn an_idle_worker_pings_three_times_a_minute() {
    let mut bench = Bench::new(Some(Lane::Control), 1);
    assert_eq!((bench.until_suspect(17_000), bench.pings), (None, 5));
    assert_eq!((bench.until_suspect(60_000), bench.pings), (None, 8));
}

#[test]
fn an_answer_that_is_on_time_causes_no_ping() {
    for round_trip in [1, 40, 300] {
        let mut bench = Bench::new(None, round_trip);
        bench.line.handle_sent(at(bench.ms));
        assert_eq!((bench.until_suspect(round_trip + 80), bench.pings), (None, 0));
    }
}

#[test]
fn a_doubt_of_its_own_node_is_settled_by_one_probe() {
    for (node, answers, pings, suspect_ms) in
        [(NODE + 1, false, 0, None), (NODE, true, 1, None), (NODE, false, 2, Some(130))]
    {
        let mut bench = Bench::new(None, 40);
        bench.round_trip_ms = bench.round_trip_ms.filter(|_| answers);
        bench.line.handle_doubt(node, at(bench.ms));
        assert_eq!((bench.until_suspect(1000), bench.pings), (suspect_ms, pings));
    }
}

#[test]
fn a_busy_node_gets_more_time_but_not_without_end() {
    for (patience_ms, suspect_ms) in [(0, 361), (1000, 2361), (u32::MAX, 8361)] {
        let mut bench = Bench::new(None, 0);
        let status = STATUS.map(|status| Status { patience_ms, ..status });
        bench.line.handle_frame(Frame::Pong { id: 0, draining: false, status }, at(0)).unwrap();
        bench.round_trip_ms = None;
        bench.line.handle_sent(at(1));
        assert_eq!(bench.until_suspect(20_000), Some(suspect_ms));
    }
}

#[test]
fn an_idle_link_gives_up_on_a_silent_node_within_a_minute() {
    let mut bench = Bench::new(None, 1);
    bench.round_trip_ms = None;
    assert_eq!((0..60_000).find_map(|_| bench.step().err()), Some(LineError::Silent));
}

#[test]
fn a_later_node_gets_a_login_and_one_that_is_too_old_does_not() {
    let answer = |version| {
        let (mut line, version) = (challenged(None), Version(version));
        let challenge = Frame::Challenge { nonce: [2; 32], draining: false, version, status: None };
        (line.handle_frame(challenge, at(1)), line.poll_frame())
    };
    assert!(matches!(answer(VERSION.0 + 1), (Ok(()), Some(Frame::Login(_)))));
    let words = "the relay is too old for this program: ask its host to upgrade";
    assert!(matches!(answer(OLDEST.0 - 1), (Err(why), None) if why.to_string().starts_with(words)));
}

#[test]
fn answers_meant_for_another_connection_are_ignored_and_early_events_kept() {
    let mut line = challenged(None);
    let absent = Frame::Absent(Address([1; 32]));
    let refused = |attempt| Frame::Refused { attempt, reason: "no\x1b[2J".into() };
    for frame in [Frame::Welcome { attempt: 8 }, refused(8), absent.clone()] {
        line.handle_frame(frame, at(1)).unwrap();
    }
    assert_eq!(line.poll_event(), None);
    line.handle_frame(Frame::Welcome { attempt: ATTEMPT }, at(2)).unwrap();
    assert_eq!([line.poll_event(), line.poll_event()], [Some(LinkEvent::Up), absent.into_event()]);
    let error = challenged(None).handle_frame(refused(ATTEMPT), at(1)).unwrap_err();
    assert_eq!(error.to_string(), "the relay refused the login: no [2J");
}

#[test]
fn redials_start_quickly_level_off_and_can_be_hurried() {
    let (mut redial, mut times) = (Redial::new(1, Rng::seeded(1)), Vec::new());
    for ms in 0..1_200_000 {
        if let Some(url) = redial.poll_dial(at(ms)) {
            redial.handle_failure(url, at(ms));
            times.push(Duration::from_millis(ms));
        }
    }
    let gaps: Vec<_> = times.windows(2).map(|pair| pair[1] - pair[0]).collect();
    assert!(gaps[0] <= Duration::from_millis(50));
    assert!(gaps[10..].iter().all(|gap| (LONGEST_REDIAL / 2..=LONGEST_REDIAL).contains(gap)));
    redial.handle_retry();
    assert_eq!(redial.poll_dial(at(1_200_000)), Some(0));
}

#[test]
fn a_dead_relay_is_dialled_at_a_bounded_rate_however_many_urls_it_has() {
    for (urls, eager, per_second) in [(3, false, 2), (12, false, 2), (3, true, 12), (12, true, 12)]
    {
        let (mut redial, mut dials) = (Redial::new(urls, Rng::seeded(1)), 0);
        redial.set_eager(eager);
        for ms in 0..160_000 {
            while let Some(url) = redial.poll_dial(at(ms)) {
                redial.handle_failure(url, at(ms));
                dials += u32::from(ms >= 60_000);
            }
        }
        assert!((per_second * 90..per_second * 110).contains(&dials), "{urls} URLs: {dials}");
    }
}

#[test]
fn after_a_long_outage_busy_workers_come_back_first() {
    let back = Duration::from_secs(1200);
    let waits = |eager| {
        let wait = |seed| {
            let (mut redial, mut now) = (Redial::new(3, Rng::seeded(seed)), at(0));
            redial.set_eager(eager);
            while now.tick < back {
                redial.poll_dial(now).into_iter().for_each(|url| redial.handle_failure(url, now));
                now.tick = redial.poll_timeout().unwrap().max(now.tick);
            }
            (now.tick - back).as_millis()
        };
        let mut waits: Vec<_> = (0..100).map(wait).collect();
        waits.sort();
        waits
    };
    let (workers, clients) = (waits(true), waits(false));
    assert!(workers[50] < 100 && workers[99] <= 320, "{workers:?}");
    assert!((200..600).contains(&clients[50]) && clients[99] <= 2000, "{clients:?}");
}

#[test]
fn only_a_worker_that_was_lately_used_is_in_demand() {
    let (mut worker, client) = (Bench::new(Some(Lane::Control), 1), Bench::new(None, 1));
    assert!(worker.line.is_in_demand() && !client.line.is_in_demand());
    assert_eq!(worker.until_suspect(599_000), None);
    assert!(worker.line.is_in_demand());
    // It changes its mind at the next keep-alive.
    assert_eq!(worker.until_suspect(20_000), None);
    assert!(!worker.line.is_in_demand());
}

#[test]
fn a_dial_that_hangs_delays_the_next_url_only_briefly() {
    let mut redial = Redial::new(3, Rng::seeded(1));
    let mut dials: Vec<_> = (0..600).filter_map(|ms| redial.poll_dial(at(ms))).collect();
    dials.sort();
    assert_eq!(dials, [0, 1, 2]);
}

#[test]
fn parties_spread_over_the_nodes_and_scatter_when_one_is_lost() {
    let mut moves = [[0; 3]; 3];
    for seed in 0..3000 {
        let mut redial = Redial::new(3, Rng::seeded(seed));
        let first = redial.poll_dial(at(0)).unwrap();
        redial.handle_chosen(first, at(0));
        redial.handle_lost(first, at(5000));
        moves[first][(5000..5100).find_map(|ms| redial.poll_dial(at(ms))).unwrap()] += 1;
    }
    for (from, to) in (0..3).flat_map(|from| (0..3).map(move |to| (from, to))) {
        assert!(if from == to { 0..1 } else { 400..600 }.contains(&moves[from][to]), "{moves:?}");
    }
}

#[test]
fn urls_are_checked_and_put_in_one_form() {
    let parse = |text: &str| text.parse::<RelayUrl>().map(|url| url.to_string());
    assert_eq!(parse("wss://Relay.Example"), Ok("wss://relay.example:443".into()));
    assert_eq!(parse("ws://[::1]:7000/"), Ok("ws://[::1]:7000".into()));
    assert_eq!(parse("wss://host/sealrun"), Ok("wss://host:443/sealrun".into()));
    assert_eq!(parse("wss://user:secret@host"), Err(UrlError::Login));
    for bad in ["", "host:1", "https://host", "ws://", "ws://host:99999", "ws://a b"] {
        assert_eq!(parse(bad), Err(UrlError::Malformed(bad.into())));
    }
}

#[test]
fn a_link_passes_over_its_partners_node_unless_that_leaves_only_its_own() {
    for (urls, seed) in [2, 3].into_iter().flat_map(|urls| (0..50).map(move |seed| (urls, seed))) {
        let mut redial = Redial::new(urls, Rng::seeded(seed));
        redial.set_partner(Some(0), false);
        let first = redial.poll_dial(at(0)).unwrap();
        redial.handle_chosen(first, at(0));
        let second = redial.poll_dial(at(5000)).unwrap();
        assert!(first != 0 && second != first && (second == 0) == (urls == 2));
    }
}

#[test]
fn an_early_line_is_up_with_its_login_and_again_only_if_frames_were_dropped() {
    let challenge =
        |n| Frame::Challenge { nonce: [n; 32], draining: false, version: VERSION, status: STATUS };
    for (nonces, is_up_again) in [(&[1][..], false), (&[1, 1], true), (&[2], true)] {
        let mut line = fresh(None);
        line.set_early();
        line.handle_nonce([1; 32], at(0));
        assert!(line.may_send() && line.poll_event() == Some(LinkEvent::Up));
        nonces.iter().for_each(|&nonce| line.handle_frame(challenge(nonce), at(1)).unwrap());
        assert_eq!((line.may_send(), line.poll_event()), (!is_up_again, None));
        line.handle_frame(Frame::Welcome { attempt: ATTEMPT }, at(2)).unwrap();
        let expected = is_up_again.then_some(LinkEvent::Up).into_iter().chain([LinkEvent::Node(4)]);
        assert!(std::iter::from_fn(|| line.poll_event()).eq(expected));
    }
}
