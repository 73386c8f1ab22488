//! A mirror in a hostile host's hands: it has the real one's key, takes its place at the relay,
//! stores nothing, and makes its replies up.

use anyhow::Result;
use bytes::Bytes;
use sealrun_link::{Link, LinkConfig};
use sealrun_parcel::Parcel;
use sealrun_protocol::{
    Envelope, Identity, Rng,
    mirror::{Answer, Entry, MirrorCall, MirrorReply, MirrorState, Position, ToMirror},
    route::{Datagram, Delivery, Lane, LinkCommand, LinkEvent},
    session::{DataDigest, Responder},
};
use std::{path::Path, sync::Arc, time::Duration};

const MAX_SESSIONS: usize = 4096;

pub struct Forger {
    identity: Arc<Identity>,
    sessions: Responder<Past>,
    rng: Rng,
}

/// What one worker has shown it, and what it last said to that worker.
#[derive(Default)]
struct Past {
    state: MirrorState,
    entries: Bytes,
    reply: Option<Datagram>,
}

impl Forger {
    /// Takes the key from a copy of the mirror's folder.
    pub fn open(copy: &Path) -> Result<Self> {
        let identity = sealrun_mirror::Host::open(sealrun_mirror::Config::new(copy))?.identity();
        let sessions = Responder::new(identity.clone(), MAX_SESSIONS);
        Ok(Self { identity, sessions, rng: Rng::system() })
    }

    /// Serves for this long, and then leaves the address to the real mirror. Returns how many
    /// calls it answered.
    pub async fn serve(mut self, node: String, time: Duration) -> u64 {
        let (relay, lane) = (LinkConfig::new([node]), Lane::Control);
        let (link, mut answered) =
            (Link::connect(relay, self.identity.clone(), Some(lane), lane), 0);
        let end = tokio::time::Instant::now() + time;
        while let Ok(event) = tokio::time::timeout_at(end, link.recv()).await {
            let LinkEvent::Delivery(call) = event else { continue };
            for datagram in self.answer(&call) {
                answered += u64::from(!matches!(
                    Envelope::decode(&datagram.to[0].1),
                    Ok(Envelope::NoSession(_))
                ));
                link.send(LinkCommand::Send(datagram));
            }
        }
        link.close().await;
        answered
    }

    /// A forged reply, and then the one before it again.
    fn answer(&mut self, Delivery { from, head, data }: &Delivery) -> Vec<Datagram> {
        let Ok(Envelope::Call(sealed, opening)) = Envelope::decode(head) else { return Vec::new() };
        let (id, digest, rng) = (sealed.session, DataDigest::of(data), &mut self.rng);
        let opened = self.sessions.open((sealed, opening), digest, rng, |_| Past::default());
        let Ok((session, MirrorCall(call, message))) = opened else {
            return vec![Datagram::new(*from, Envelope::NoSession(id).encode())];
        };
        session.state.note(&message, data);
        // To show no log is another lie, which rightly makes keyed jobs wait for the worker's owner.
        if session.state.entries.is_empty() {
            return Vec::new();
        }
        let (state, data) = session.state.distort(rng);
        let reply = MirrorReply { call, answer: Answer::Appended(state.last), state };
        let head = session.seal(&reply, DataDigest::of(&data), rng);
        let datagram = Datagram { to: vec![(*from, head)], data };
        let earlier = session.state.reply.replace(datagram.clone());
        [datagram].into_iter().chain(earlier).collect()
    }
}

impl Past {
    fn note(&mut self, message: &ToMirror, data: &Bytes) {
        if let ToMirror::Vote(ballot) | ToMirror::Append { ballot, .. } = message {
            self.state.ballot = *ballot;
        }
        let mut rest = &data[..];
        while let Some((Parcel { entry, .. }, after)) = Parcel::parse(rest) {
            (self.state.first_seq, self.state.last, rest) = (1, entry.position(), after);
            self.entries = data.clone();
        }
    }

    /// Confirms what it has not stored, or claims that a rival has taken over. Its proof is the
    /// worker's own entry, as it was or with the rival's term.
    fn distort(&self, rng: &mut Rng) -> (MirrorState, Bytes) {
        let (mut state, mut proof) = (self.state.clone(), self.entries.to_vec());
        let lie = rng.below(4);
        if lie > 0 {
            state.ballot.term += 1000;
        }
        if lie > 1 {
            state.last = Position { term: state.ballot.term, seq: u64::MAX, ..state.last };
        }
        if let (3, Ok((entry, _))) = (lie, Entry::parse(&self.entries)) {
            let sealed_len = entry.bytes.len() - Entry::HEADER_BYTES;
            let header = Entry::header(state.ballot.term, entry.seq, entry.previous, sealed_len);
            proof[..Entry::HEADER_BYTES].copy_from_slice(&header);
        }
        (state, proof.into())
    }
}
