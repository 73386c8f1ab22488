//! What a link remembers from one connection to the next, in virtual time.

use sealrun_link::{
    Lane, LinkConfig,
    frame::{Frame, VERSION},
    line::Credentials,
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
