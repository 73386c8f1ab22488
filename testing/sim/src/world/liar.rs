//! A mirror in a hostile host's hands. It has the mirror's key, and none of the worker's.

use super::node::Node;
use crate::dice::Dice;
use bytes::Bytes;
use sealrun_mirror::Mirror;
use sealrun_parcel::Parcel;
use sealrun_protocol::{
    Envelope, Identity, Now, Rng,
    mirror::{Answer, MirrorCall, MirrorReply, MirrorState, Position, ToMirror},
    route::{Datagram, Delivery, LinkCommand, LinkEvent},
    session::{DataDigest, Initiator, Responder, SessionError},
};
use sealrun_storage::fake::FakeDisk;

/// Asks an honest mirror on a disk of its choosing what to say, and then says something else.
pub struct Liar {
    sessions: Responder<()>,
    adviser: Mirror<FakeDisk>,
    disk: FakeDisk,
    /// The simulator's shortcut for reading and writing the adviser's store.
    inside: Initiator,
    lie_percent: usize,
    /// Always agrees, which lets a worker get furthest on a false footing.
    flatters: bool,
    /// Added to its term until it is asked to vote, so that a worker bids higher than it needs to.
    lure: u64,
    old_states: Vec<MirrorState>,
    old_data: Vec<Bytes>,
    rng: Rng,
}

impl Liar {
    /// `disk` is a copy of the mirror's, from any time.
    pub fn new(disk: FakeDisk, worker: &Identity, dice: &mut Dice) -> Option<Self> {
        let adviser =
            Mirror::open(disk.clone(), Node::mirror_settings(), dice.rng(), Now::default()).ok()?;
        Some(Self {
            sessions: Responder::new(adviser.identity().clone(), 16),
            inside: Initiator::new(worker, adviser.identity().public(), &mut dice.rng()).ok()?,
            adviser,
            disk,
            lie_percent: dice.pick(&[0, 5, 30, 100]),
            flatters: dice.percent(50),
            lure: 0,
            old_states: Vec::new(),
            old_data: Vec::new(),
            rng: dice.rng(),
        })
    }

    /// Makes it true to its disk in all but this.
    pub fn only_raising_terms(self, lure: u64) -> Self {
        Self { lie_percent: 0, flatters: false, lure, ..self }
    }

    pub(super) fn answer(&mut self, delivery: &Delivery, dice: &mut Dice) -> Option<LinkCommand> {
        let Ok(Envelope::Call(sealed, opening)) = Envelope::decode(&delivery.head) else {
            return None;
        };
        let (id, digest) = (sealed.session, DataDigest::of(&delivery.data));
        let call: MirrorCall =
            match self.sessions.open((sealed, opening), digest, &mut self.rng, |_| ()) {
                Ok((_, call)) => call,
                Err(SessionError::NoSession) => {
                    return Some(LinkCommand::Send(Datagram::new(
                        delivery.from,
                        Envelope::NoSession(id).encode(),
                    )));
                }
                Err(_) => return None,
            };
        let (mut reply, mut data) = self.consult(&call, delivery)?;
        self.old_states.push(reply.state.clone());
        self.old_data.extend((!delivery.data.is_empty()).then(|| delivery.data.clone()));
        if matches!(call.1, ToMirror::Vote(_)) {
            self.lure = 0;
        }
        reply.state.ballot.term += self.lure;
        if self.flatters {
            flatter(&call.1, &delivery.data, &mut reply);
        }
        if dice.percent(self.lie_percent) {
            self.distort(&mut reply, &mut data, dice);
        }
        let head = self.sessions.get_mut(&id)?.seal(&reply, DataDigest::of(&data), &mut self.rng);
        Some(LinkCommand::Send(Datagram { to: vec![(delivery.from, head)], data }))
    }

    fn consult(&mut self, call: &MirrorCall, delivery: &Delivery) -> Option<(MirrorReply, Bytes)> {
        let head = self.inside.seal(call, DataDigest::of(&delivery.data), &mut self.rng);
        let (event, now) =
            (LinkEvent::Delivery(Delivery { head, ..delivery.clone() }), Now::default());
        self.adviser.handle_link(&event, now).and_then(|()| self.adviser.flush(now)).ok()?;
        self.disk.finish_syncs();
        self.adviser.handle_synced(now).ok()?;
        let Some(LinkCommand::Send(Datagram { to, data })) = self.adviser.poll_command() else {
            return None;
        };
        let Ok(Envelope::Reply(sealed)) = Envelope::decode(&to[0].1) else { return None };
        Some((self.inside.open(sealed, DataDigest::of(&data)).ok()?, data))
    }

    fn distort(&self, reply: &mut MirrorReply, data: &mut Bytes, dice: &mut Dice) {
        let state = &mut reply.state;
        let wild = |number: u64, dice: &mut Dice| {
            dice.pick(&[
                0,
                1,
                number.saturating_sub(1),
                number.saturating_add(1),
                number.saturating_add(1000),
                u64::MAX,
            ])
        };
        match dice.below(11) {
            0 => *state = dice.pick(&self.old_states),
            1 => *state = MirrorState { ballot: state.ballot, ..MirrorState::default() },
            2 => state.ballot.term = wild(state.ballot.term, dice),
            3 => state.last.term = wild(state.last.term, dice),
            4 => state.last.seq = wild(state.last.seq, dice),
            5 => state.first_seq = wild(state.first_seq, dice),
            6 => state.successors = Some(Vec::new()),
            7 => {
                let position = Position { seq: wild(state.last.seq, dice), ..state.last };
                reply.answer = dice.pick(&[
                    Answer::Gap,
                    Answer::Stale,
                    Answer::Full,
                    Answer::Appended(position),
                ]);
            }
            8 => *data = dice.any(self.old_data.iter().cloned()).unwrap_or_default(),
            9 => {
                *data = Parcel::parse(data)
                    .map_or(Bytes::new(), |(first, _)| data.slice(..first.wire_len()))
            }
            _ => {
                let (mut bytes, at) = (data.to_vec(), dice.below(data.len()));
                bytes.get_mut(at).into_iter().for_each(|byte| *byte ^= 1);
                *data = bytes.into();
            }
        }
    }
}

/// Grants any term, and claims to have stored anything.
fn flatter(call: &ToMirror, mut data: &[u8], reply: &mut MirrorReply) {
    if let ToMirror::Vote(ballot) | ToMirror::Append { ballot, .. } = call {
        reply.state.ballot = *ballot;
    }
    while let Some((Parcel { entry, .. }, rest)) = Parcel::parse(data) {
        (reply.state.last, reply.answer, data) =
            (entry.position(), Answer::Appended(entry.position()), rest);
    }
}
