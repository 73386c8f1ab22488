//! Finds out who is on a new connection. This is kept apart from the router, so that signatures
//! are checked on every core while it goes on forwarding.

use crate::{
    message::{Greeting, Member, Message, PeerFrame},
    names::Names,
    router::{Party, Refusal},
};
use sealrun_link::frame::{Frame, Older, Status, VERSION};
use sealrun_protocol::{Hash, Rng, route::Lane};

/// What the nodes of a cluster share, and prove to each other.
#[derive(Clone)]
pub struct ClusterKey([u8; 32]);

/// The accepting side. Send [`Self::challenge`], then pass it each message until it has a verdict.
pub struct Greeter {
    me: Member,
    key: Option<ClusterKey>,
    nonce: [u8; 32],
    draining: bool,
    status: Option<Status>,
    names: Names,
}

#[derive(Debug)]
pub enum Verdict {
    /// Send the challenge again.
    Undecided,
    Party(Party),
    Peer {
        attempt: u64,
        member: Member,
        lane: Lane,
        /// To be sent first.
        answer: Message,
    },
    Refused {
        attempt: u64,
        why: Refusal,
    },
}

/// The side that dials another node. Send [`Self::message`] whenever it is new or unanswered.
pub struct Joiner {
    me: Member,
    key: ClusterKey,
    lane: Lane,
    nonce: [u8; 32],
    challenge: Option<[u8; 32]>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Progress {
    Waiting,
    Challenged,
    Joined(Member),
    Refused(String),
    /// A node of the cluster says that this one's URL leads to another, which runs.
    Twin,
}

const JOIN: &str = "sealrun/1/join";
const JOINED: &str = "sealrun/1/joined";
const TWIN: &str = "sealrun/1/twin";

impl ClusterKey {
    pub fn new(secret: &[u8]) -> Self {
        Self(blake3::derive_key("sealrun/1/cluster", secret))
    }

    fn mac(&self, label: &str, greeting: &Greeting) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(label.as_bytes()).update(&[0]);
        hasher.update(&greeting.acceptor_nonce).update(&greeting.dialler_nonce);
        hasher.update(&[greeting.lane as u8]).update(&greeting.member.node.to_le_bytes());
        hasher.update(greeting.member.url.as_bytes()).finalize()
    }

    fn sign(&self, label: &str, mut greeting: Greeting) -> Box<Greeting> {
        greeting.mac = Hash(self.mac(label, &greeting).into());
        Box::new(greeting)
    }

    /// In constant time, as `blake3::Hash` compares.
    fn verify(&self, label: &str, greeting: &Greeting) -> bool {
        self.mac(label, greeting) == greeting.mac.0
    }
}

impl Greeter {
    /// Without a key, no node may join.
    pub fn new(me: Member, key: Option<ClusterKey>, draining: bool, rng: &mut Rng) -> Self {
        Self { me, key, nonce: rng.bytes(), draining, status: None, names: Names::default() }
    }

    /// Beside that in the node's own URL.
    pub fn with_names(self, names: Names) -> Self {
        Self { names, ..self }
    }

    pub fn with_status(self, status: Status) -> Self {
        Self { status: Some(status), ..self }
    }

    /// `agreed` is one that both ends have derived from their TLS session.
    pub fn with_nonce(self, agreed: Option<[u8; 32]>) -> Self {
        Self { nonce: agreed.unwrap_or(self.nonce), ..self }
    }

    pub fn challenge(&self) -> Message {
        let Self { nonce, draining, status, .. } = *self;
        Frame::Challenge { nonce, draining, version: VERSION, status }.into()
    }

    /// Turns a peer's answer into [`Refusal::Twin`]. That keeps the peer down, so it needs proof.
    pub fn answer_to_twin(&self, answer: Message) -> Option<Message> {
        let Message::Peer(PeerFrame::Joined(greeting)) = answer else { return None };
        Some(PeerFrame::Joined(self.key.as_ref()?.sign(TWIN, *greeting)).into())
    }

    pub fn handle_message(&self, message: Message) -> Verdict {
        match message {
            Message::Party(Frame::Login(login)) if login.nonce == self.nonce => {
                let attempt = login.attempt;
                // First, since another version may sign other bytes.
                if let Some(older) = Older::of(login.version, VERSION) {
                    return Verdict::Refused { attempt, why: Refusal::Version(older) };
                }
                let Some(address) = login.verify() else {
                    return Verdict::Refused { attempt, why: Refusal::BadSignature };
                };
                if login.host.as_ref().is_some_and(|it| !self.names.include(it, &self.me.url)) {
                    return Verdict::Refused { attempt, why: Refusal::OtherName };
                }
                let release = login.release.unwrap_or_default();
                let (lane, serve, tokens) = (login.lane, login.serve, login.into_tokens());
                Verdict::Party(Party {
                    address,
                    lane,
                    serve,
                    tokens,
                    attempt,
                    release,
                    remote: false,
                })
            }
            Message::Peer(PeerFrame::Join(join)) if join.acceptor_nonce == self.nonce => {
                let attempt = attempt_of(&join.dialler_nonce);
                if let Some(older) = Older::of(join.version, VERSION) {
                    return Verdict::Refused { attempt, why: Refusal::NodeVersion(older) };
                }
                match &self.key {
                    Some(key) if key.verify(JOIN, &join) => {
                        let answer =
                            key.sign(JOINED, Greeting { member: self.me.clone(), ..*join });
                        let answer = PeerFrame::Joined(answer).into();
                        Verdict::Peer { attempt, member: join.member, lane: join.lane, answer }
                    }
                    _ => Verdict::Refused { attempt, why: Refusal::ClusterSecret },
                }
            }
            _ => Verdict::Undecided,
        }
    }
}

impl Joiner {
    pub fn new(me: Member, key: ClusterKey, lane: Lane, rng: &mut Rng) -> Self {
        Self { me, key, lane, nonce: rng.bytes(), challenge: None }
    }

    pub fn message(&self) -> Message {
        let Some(acceptor_nonce) = self.challenge else {
            return Frame::Ping { id: 1 }.into();
        };
        let greeting = Greeting {
            member: self.me.clone(),
            lane: self.lane,
            acceptor_nonce,
            dialler_nonce: self.nonce,
            mac: Hash::default(),
            version: VERSION,
        };
        PeerFrame::Join(self.key.sign(JOIN, greeting)).into()
    }

    pub fn handle_message(&mut self, message: Message) -> Progress {
        match message {
            Message::Party(Frame::Challenge { nonce, .. }) if self.challenge != Some(nonce) => {
                self.challenge = Some(nonce);
                Progress::Challenged
            }
            Message::Party(Frame::Refused { attempt, reason })
                if attempt == attempt_of(&self.nonce) =>
            {
                Progress::Refused(reason.replace(char::is_control, " "))
            }
            Message::Peer(PeerFrame::Joined(answer)) if answer.dialler_nonce == self.nonce => {
                // Checked here and not at the challenge, so that both nodes get to log it.
                if let Some(older) = Older::of(VERSION, answer.version) {
                    Progress::Refused(Refusal::NodeVersion(older).to_string())
                } else if self.key.verify(JOINED, &answer) {
                    Progress::Joined(answer.member)
                } else if self.key.verify(TWIN, &answer) {
                    Progress::Twin
                } else {
                    Progress::Refused(Refusal::ClusterSecret.to_string())
                }
            }
            _ => Progress::Waiting,
        }
    }
}

fn attempt_of(nonce: &[u8; 32]) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| nonce[index]))
}
