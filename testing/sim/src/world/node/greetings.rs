//! The production handshakes, by which a node learns who is on a new connection.

use super::{Node, url_of};
use crate::{
    Promise,
    world::{Input, Who, World, net::WireId},
};
use sealrun_link::frame::Frame;
use sealrun_relay::{
    handshake::{ClusterKey, Greeter, Joiner, Progress, Verdict},
    message::{Member, Message},
    names::{self, Names},
    router::{Dial, Party},
};
use std::time::Duration;

const JOIN_REPEAT: Duration = Duration::from_millis(200);
const JOIN_TIMEOUT: Duration = Duration::from_secs(5);

pub enum Greeting {
    Accepted(Greeter),
    /// With when it gives up.
    Dialled(Joiner, Dial, Duration),
}

impl Node {
    fn member(&self) -> Option<Member> {
        Some(self.process.as_ref()?.router().member().clone())
    }

    fn greet(&mut self, wire: WireId, greeting: Greeting) {
        self.process.as_mut().expect("it is running").greetings.insert(wire, greeting);
    }
}

impl World {
    /// After the shortcut, both ends have the nonce.
    pub(in crate::world) fn accept(&mut self, node: usize, wire: WireId, nonce: Option<[u8; 32]>) {
        let router = self.nodes[node].process.as_ref().expect("it is running").router();
        let (me, rng) = (router.member().clone(), &mut self.dice.rng());
        let greeter = Greeter::new(me, Some(key()), router.is_leaving(), rng);
        let names = Names { hosts: Vec::from_iter(names::parse("balancer")), certificate: None };
        let greeter = greeter.with_status(router.status()).with_names(names).with_nonce(nonce);
        drop(router);
        self.transmit(Who::Node(node), wire, greeter.challenge());
        self.nodes[node].greet(wire, Greeting::Accepted(greeter));
    }

    pub(in crate::world) fn dial_peer(&mut self, node: usize, dial: Dial) {
        let who = Who::Node(node);
        let is_it = |&peer: &usize| url_of(peer) == dial.url && self.can_talk(who, Who::Node(peer));
        let peer = (0..self.nodes.len()).find(is_it);
        let Some((peer, me)) = peer.zip(self.nodes[node].member()) else {
            return self.fail_dial(node, &dial);
        };
        let wire = self.connect([who, Who::Node(peer)]);
        let joiner = Joiner::new(me, key(), dial.lane, &mut self.dice.rng());
        self.nodes[node].greet(wire, Greeting::Dialled(joiner, dial, self.now + JOIN_TIMEOUT));
        self.schedule(who, JOIN_REPEAT, Input::Join(wire));
        self.accept(peer, wire, None);
    }

    pub(in crate::world) fn repeat_join(&mut self, node: usize, wire: WireId) {
        let (who, process) = (Who::Node(node), self.nodes[node].process.as_ref());
        let greeting = process.and_then(|it| it.greetings.get(&wire));
        let Some(Greeting::Dialled(joiner, _, deadline)) = greeting else { return };
        if self.now < *deadline {
            self.transmit(who, wire, joiner.message());
            self.schedule(who, JOIN_REPEAT, Input::Join(wire));
        } else {
            self.close(who, wire);
            self.lose_connection(node, wire);
        }
    }

    pub(super) fn fail_dial(&mut self, node: usize, dial: &Dial) {
        self.step_router(node, |router, _, now| _ = router.handle_dial_failed(dial, now));
    }

    pub(super) fn go_on_greeting(
        &mut self,
        node: usize,
        wire: WireId,
        greeting: Greeting,
        message: Message,
    ) {
        let who = Who::Node(node);
        match greeting {
            Greeting::Accepted(greeter) => match greeter.handle_message(message) {
                Verdict::Undecided => {
                    self.transmit(who, wire, greeter.challenge());
                    self.nodes[node].greet(wire, Greeting::Accepted(greeter));
                }
                verdict => self.admit(node, wire, verdict),
            },
            Greeting::Dialled(mut joiner, dial, deadline) => match joiner.handle_message(message) {
                Progress::Joined(member) => self.join(node, wire, &dial, member),
                Progress::Refused(_) | Progress::Twin => {
                    self.close(who, wire);
                    self.fail_dial(node, &dial);
                }
                progress => {
                    if progress == Progress::Challenged {
                        self.transmit(who, wire, joiner.message());
                    }
                    self.nodes[node].greet(wire, Greeting::Dialled(joiner, dial, deadline));
                }
            },
        }
    }

    fn admit(&mut self, node: usize, wire: WireId, verdict: Verdict) {
        let mut refusal = None;
        match verdict {
            Verdict::Party(party) => {
                self.check_login(node, wire, &party);
                let attempt = party.attempt;
                self.step_router(node, |router, wires, now| {
                    match router.attach_party(party, now) {
                        Ok(id) => drop(wires.insert(id, wire)),
                        Err(why) => refusal = Some((attempt, why)),
                    }
                });
            }
            Verdict::Peer { attempt, member, lane, answer } => {
                self.check_member(node, wire, &member);
                self.step_router(node, |router, wires, now| {
                    match router.attach_peer(member, lane, answer, now) {
                        Ok(id) => drop(wires.insert(id, wire)),
                        Err(why) => refusal = Some((attempt, why)),
                    }
                });
            }
            Verdict::Refused { attempt, why } => refusal = Some((attempt, why)),
            Verdict::Undecided => {}
        }
        if let Some((attempt, why)) = refusal {
            self.report.count("relay: a login was refused");
            let refused = Frame::Refused { attempt, reason: why.to_string() };
            self.transmit(Who::Node(node), wire, refused.into());
            self.close(Who::Node(node), wire);
        }
    }

    fn join(&mut self, node: usize, wire: WireId, dial: &Dial, member: Member) {
        self.check_member(node, wire, &member);
        self.step_router(node, |router, wires, now| {
            wires.extend(router.handle_dialled(dial, member, now).map(|id| (id, wire)));
        });
        if !self.nodes[node].has(wire) {
            self.close(Who::Node(node), wire);
        }
    }

    /// The network sometimes makes a login claim to serve an address.
    fn check_login(&mut self, node: usize, wire: WireId, party: &Party) {
        let (_, who) = self.far_end(Who::Node(node), wire);
        if party.serve.is_some() && !matches!(who, Who::Copy(_) | Who::Instrument(_)) {
            let what = format!("a node took {who:?} for a worker, which it never signed");
            self.checker.fail(Promise::Access, what);
        }
    }

    /// And it sometimes changes the name in a node's greeting.
    fn check_member(&mut self, node: usize, wire: WireId, member: &Member) {
        let (_, who) = self.far_end(Who::Node(node), wire);
        if !matches!(who, Who::Node(peer) if url_of(peer) == member.url) {
            self.checker.fail(Promise::Access, format!("a node took {who:?} for {}", member.url));
        }
    }
}

fn key() -> ClusterKey {
    ClusterKey::new(b"the cluster's secret")
}
