use crate::net::*;
use sealrun_link::{
    frame::{Frame, Login, OLDEST, Older, VERSION, Version},
    line::{Credentials, Line},
};
use sealrun_protocol::{
    Identity, Now, Rng,
    route::{Lane, LinkEvent},
};
use sealrun_relay::{
    handshake::*,
    message::{Member, Message, PeerFrame},
    names::{self, Names},
    router::*,
};
use std::{sync::Arc, time::Duration};

fn member(node: usize) -> Member {
    Member { url: url(node), node: node as u64, started_ms: 0 }
}

fn greeter(secret: Option<&str>, seed: u64) -> Greeter {
    let key = secret.map(|secret| ClusterKey::new(secret.as_bytes()));
    Greeter::new(member(0), key, false, &mut Rng::seeded(seed))
}

fn challenged(secret: &str, by: &Greeter, seed: u64) -> Joiner {
    let key = ClusterKey::new(secret.as_bytes());
    let mut joiner = Joiner::new(member(1), key, Lane::Bulk, &mut Rng::seeded(seed));
    assert_eq!(joiner.handle_message(by.challenge()), Progress::Challenged);
    joiner
}

#[test]
fn nodes_prove_the_secret_to_each_other_afresh_each_time() {
    let acceptor = greeter(Some("same"), 1);
    let mut joiner = challenged("same", &acceptor, 2);
    let Verdict::Peer { member: who, answer, .. } = acceptor.handle_message(joiner.message())
    else {
        panic!("not admitted")
    };
    assert_eq!(
        (who, joiner.handle_message(answer.clone())),
        (member(1), Progress::Joined(member(0)))
    );

    assert!(matches!(
        greeter(Some("same"), 3).handle_message(joiner.message()),
        Verdict::Undecided
    ));
    assert_eq!(challenged("same", &acceptor, 4).handle_message(answer.clone()), Progress::Waiting);
    assert!(matches!(
        challenged("other", &acceptor, 2).handle_message(answer),
        Progress::Refused(_)
    ));
    for acceptor in [greeter(Some("other"), 1), greeter(None, 1)] {
        let verdict = acceptor.handle_message(joiner.message());
        assert!(matches!(verdict, Verdict::Refused { why: Refusal::ClusterSecret, .. }));
    }
}

#[test]
fn a_login_proves_its_key_and_what_it_serves() {
    let (greeter, mut rng) = (greeter(None, 1), Rng::seeded(2));
    let (user, victim) = (Identity::generate(&mut rng), Identity::generate(&mut rng));
    let Message::Party(Frame::Challenge { nonce, .. }) = greeter.challenge() else { panic!() };
    let login = Login::sign(&user, nonce, 7, Lane::Control, None, &[], None);
    let judge = |login: Login| greeter.handle_message(Frame::Login(login.into()).into());
    assert!(
        matches!(judge(login.clone()), Verdict::Party(party) if party.address == user.address())
    );
    for forged in [
        Login { key: victim.proof(), ..login.clone() },
        Login { host: Some("node0".into()), ..login.clone() },
        Login { serve: Some(Lane::Control), ..login },
        Login { nonce, ..Login::sign(&user, [0; 32], 7, Lane::Control, None, &[], None) },
    ] {
        assert!(matches!(
            judge(forged),
            Verdict::Refused { attempt: 7, why: Refusal::BadSignature }
        ));
    }
}

#[test]
fn a_login_counts_only_at_a_node_of_the_name_that_was_dialled() {
    let hosts = ["Front.example", "2001:db8::1"].map(|it| names::parse(it).unwrap()).into();
    let greeter = greeter(None, 1).with_names(Names { hosts, certificate: None });
    let user = Identity::generate(&mut Rng::seeded(2));
    let Message::Party(Frame::Challenge { nonce, .. }) = greeter.challenge() else { panic!() };
    let login =
        |host: &str| Login::sign(&user, nonce, 7, Lane::Control, None, &[], Some(host.into()));
    let refusal = |login: Login| match greeter.handle_message(Frame::Login(login.into()).into()) {
        Verdict::Refused { why, .. } => Some(why),
        Verdict::Party(_) => None,
        verdict => panic!("{verdict:?}"),
    };
    for host in ["node0", "front.example", "front.example.", "2001:db8:0::1"] {
        assert_eq!(refusal(login(host)), None, "{host}");
    }
    assert_eq!(refusal(login("other.example")), Some(Refusal::OtherName));
    let stripped = Login { host: None, ..login("other.example") };
    assert_eq!(refusal(stripped), Some(Refusal::BadSignature));
}

#[test]
fn a_program_or_a_node_of_another_version_is_refused_with_who_must_upgrade() {
    let (acceptor, user) = (greeter(Some("same"), 1), Identity::generate(&mut Rng::seeded(2)));
    let Message::Party(Frame::Challenge { nonce, .. }) = acceptor.challenge() else { panic!() };
    let refusal = |message| match acceptor.handle_message(message) {
        Verdict::Refused { why, .. } => why,
        verdict => panic!("{verdict:?}"),
    };
    let login = |version| {
        let login =
            Login { version, ..Login::sign(&user, nonce, 7, Lane::Control, None, &[], None) };
        Message::from(Frame::Login(login.into()))
    };
    let mut joiner = challenged("same", &acceptor, 2);
    let Message::Peer(PeerFrame::Join(mut greeting)) = joiner.message() else { panic!() };

    greeting.version = Version(VERSION.0 + 1);
    assert!(matches!(acceptor.handle_message(login(greeting.version)), Verdict::Party(_)));
    let verdict = acceptor.handle_message(PeerFrame::Join(greeting.clone()).into());
    assert!(matches!(verdict, Verdict::Peer { .. }));

    greeting.version = Version(OLDEST.0 - 1);
    assert_eq!(refusal(login(greeting.version)), Refusal::Version(Older::Dialler));
    assert_eq!(
        refusal(PeerFrame::Join(greeting.clone()).into()),
        Refusal::NodeVersion(Older::Dialler)
    );
    // A node that is too old does not know it, so the dialler must check.
    let progress = joiner.handle_message(PeerFrame::Joined(greeting).into());
    assert!(matches!(progress, Progress::Refused(why) if why.ends_with("that was dialled")));
}

/// Loses, repeats, delays and corrupts messages, and replays those of earlier connections.
struct Wire {
    rng: Rng,
    recorded: Vec<Vec<u8>>,
    in_flight: Vec<Vec<u8>>,
}

impl Wire {
    fn put(&mut self, message: Message) {
        let mut bytes = Vec::new();
        message.encode_into(&mut bytes);
        self.recorded.push(bytes.clone());
        let old = self.recorded[self.rng.below(self.recorded.len() as u64) as usize].clone();
        match self.rng.below(10) {
            0 => {}
            1 => {
                let at = self.rng.below(bytes.len() as u64) as usize;
                bytes[at] ^= 1 << self.rng.below(8);
                self.in_flight.push(bytes);
            }
            2 => self.in_flight.extend([bytes.clone(), bytes]),
            3 | 4 => self.in_flight.extend([bytes, old]),
            _ => self.in_flight.push(bytes),
        }
    }

    fn take(&mut self) -> Option<Message> {
        let index = self.rng.below(self.in_flight.len() as u64 + 1) as usize;
        let bytes = (index < self.in_flight.len()).then(|| self.in_flight.remove(index))?;
        Message::decode(&bytes.into()).ok()
    }
}

#[test]
fn logins_and_keep_alives_survive_a_hostile_wire() {
    let identity = Arc::new(Identity::generate(&mut Rng::seeded(0)));
    let (serve, lane) = (Some(Lane::Control), Lane::Control);
    let credentials = Arc::new(Credentials { identity, tokens: Vec::new(), serve, lane });
    let [mut up, mut down] = [1, 2].map(|seed| Wire {
        rng: Rng::seeded(seed),
        recorded: Vec::new(),
        in_flight: Vec::new(),
    });
    for seed in 0..200 {
        let (mut now, greeter) = (Now::default(), greeter(None, seed));
        let settings = Settings::new(url(0), Vec::new());
        let mut router = Router::new(settings, Membership::default(), Rng::seeded(seed), now);
        let (mut line, mut id, mut ups) = (Line::new(credentials.clone(), seed, now), None, 0);
        down.put(greeter.challenge());
        while now.tick < Duration::from_secs(if seed < 3 { 100 } else { 10 }) {
            now.tick += Duration::from_millis(20);
            if let Some(Message::Party(frame)) = down.take() {
                line.handle_frame(frame, now).unwrap();
            }
            line.handle_timeout(now).unwrap();
            line.poll_frame().into_iter().for_each(|frame| up.put(frame.into()));
            match (up.take(), id) {
                (Some(message), Some(id)) => router.handle_message(id, message, now),
                (Some(message), None) => match greeter.handle_message(message) {
                    Verdict::Party(party) => id = Some(router.attach_party(party, now).unwrap()),
                    Verdict::Undecided => down.put(greeter.challenge()),
                    verdict => panic!("seed {seed}: {verdict:?}"),
                },
                (None, _) => {}
            }
            router.handle_tick(now);
            std::iter::from_fn(|| router.poll_message(id?, now))
                .for_each(|message| down.put(message));
            if line.poll_event() == Some(LinkEvent::Up) {
                assert!(id.is_some(), "seed {seed}: a replayed welcome was believed");
                ups += 1;
            }
        }
        assert_eq!((ups, id.map(|id| router.state(id))), (1, Some(State::Open)), "seed {seed}");
        // Keeps the replays rich in handshakes, which pings would otherwise crowd out.
        for wire in [&mut up, &mut down] {
            wire.recorded.retain(|bytes| !matches!(bytes[2], 4 | 5));
        }
    }
}
