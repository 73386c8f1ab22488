//! What a link remembers from one connection to the next, in virtual time.

use sealrun_link::{
    Lane, LinkConfig,
    frame::{Frame, VERSION},
    line::Credentials,
    partner::Partner,
    uplink::{Dial, Failure, Output, Uplink},
};
use sealrun_protocol::{Identity, Now, Rng};
use std::{io::ErrorKind, sync::Arc, time::Duration};

fn next_dial(uplink: &mut Uplink<()>, now: &mut Now) -> Dial {
    loop {
        let at = uplink.advance(*now);
        while let Some(output) = uplink.poll_output() {
            if let Output::Dial(dial) = output {
                return dial;
            }
        }
        now.tick = at.unwrap();
    }
}

#[test]
fn a_worker_in_demand_dials_often_although_a_second_node_died_during_its_login() {
    let identity = Arc::new(Identity::generate(&mut Rng::seeded(1)));
    let (serve, lane) = (Some(Lane::Control), Lane::Control);
    let credentials = Credentials { identity, tokens: Vec::new(), serve, lane };
    let config = LinkConfig::new(["ws://127.0.0.1:1"]);
    let mut uplink = Uplink::new(config.into(), credentials, None, false, Rng::seeded(1));
    let (mut now, reset) = (Now::default(), || Failure::Io(ErrorKind::ConnectionReset.into()));
    for is_welcomed in [true, false] {
        let mut new = next_dial(&mut uplink, &mut now).opened((), None, now);
        let challenge =
            Frame::Challenge { nonce: [1; 32], draining: false, version: VERSION, status: None };
        new.line.handle_frame(challenge, now).unwrap();
        let Some(Frame::Login(login)) = new.line.poll_frame() else { panic!("no login") };
        if is_welcomed {
            new.line.handle_frame(Frame::Welcome { attempt: login.attempt }, now).unwrap();
        }
        uplink.handle_dialled(new, now);
        uplink.handle_lost(reset(), now);
    }
    for _ in 0..20 {
        let last = now.tick;
        let dial = next_dial(&mut uplink, &mut now);
        assert!(now.tick - last < Duration::from_millis(500), "{:?}", now.tick - last);
        uplink.handle_dial_failed(dial.index, &reset(), now);
    }
}

/// The ports that a worker's two links and its client get after an outage, if those of `up` are back.
fn ports_after_outage(seed: u64, up: &[u16], failing_takes: Duration) -> [u16; 3] {
    let mut rng = Rng::seeded(seed);
    let [worker, user] = [(); 2].map(|()| Arc::new(Identity::generate(&mut rng)));
    let mut link = |identity, serve, partner, ports: [u16; 3]| {
        let credentials = Credentials { identity, tokens: Vec::new(), serve, lane: Lane::Control };
        let config = LinkConfig::new(ports.map(|port| format!("ws://127.0.0.1:{port}")));
        Uplink::new(config.into(), credentials, partner, false, rng.fork())
    };
    // The links run one after another, so neither may see where the other has ended.
    let ([first, _], [_, second]) = (Partner::pair(), Partner::pair());
    let serving = link(worker.clone(), Some(Lane::Control), Some(first), [1, 2, 3]);
    let mirrors = link(worker.clone(), None, Some(second), [1, 2, 3]);
    let mut client = link(user, None, None, [3, 2, 1]);
    client.follow(worker.address());
    [serving, mirrors, client].map(|mut uplink| {
        let mut now = Now::default();
        loop {
            let dial = next_dial(&mut uplink, &mut now);
            if now.tick >= Duration::from_secs(100) && up.contains(&dial.url.port) {
                return dial.url.port;
            }
            assert!(now.tick < Duration::from_secs(103) + 3 * failing_takes);
            now.tick += failing_takes;
            uplink.handle_dial_failed(dial.index, &Failure::Dial("refused".into()), now);
        }
    })
}

#[test]
fn after_an_outage_a_client_is_on_its_workers_node_and_workers_are_spread() {
    let mut counts = [0; 3];
    for seed in 0..150 {
        let [serving, mirrors, client] =
            ports_after_outage(seed, &[1, 2, 3], Duration::from_micros(10));
        assert!(client == serving && mirrors != serving, "seed {seed}");
        counts[usize::from(serving) - 1] += 1;
    }
    assert!(counts.iter().all(|count| (35..65).contains(count)), "{counts:?}");
}

#[test]
fn the_only_node_that_is_back_is_found_however_slowly_the_others_fail() {
    for (seed, takes_ms) in (0..30).zip([1, 150, 2500].into_iter().cycle()) {
        assert_eq!(ports_after_outage(seed, &[2], Duration::from_millis(takes_ms)), [2; 3]);
    }
}
