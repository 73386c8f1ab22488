//! Sealed, mutually authenticated messages, at one key encapsulation for many.
//!
//! ```text
//! initiator                                              responder
//!   Call + opening (encapsulation, sealed signature) ->
//!   Call + opening ...                               ->  until the first reply
//!                                                    <-  Reply
//!   Call                                             ->
//!                                                    <-  NoSession, once it has forgotten
//! ```
//! The first call already carries data. A responder drops repeats only while it remembers the
//! session, so whatever a call asks for must be harmless to repeat.

use crate::{
    Address, Hash, Identity, KeyProof, Label, PublicKeys, Rng, SessionId, Signature,
    cipher::{Cipher, OpenError},
    codec::{self, DecodeError},
    compat::Unread,
    keys::KeyError,
    repeats,
};
use bytes::Bytes;
use lru::LruCache;
use minicbor::{Decode, Encode};
use std::sync::Arc;

const PURPOSE: &str = "sealrun/1/session";
const OPENING_AAD: &[u8] = b"opening";

/// The head of a datagram: all that the relay can see of it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Envelope {
    #[n(0)]
    Call(#[n(0)] Sealed, #[n(1)] Option<Opening>),
    #[n(1)]
    Reply(#[n(0)] Sealed),
    #[n(2)]
    NoSession(#[n(0)] SessionId),
    /// Answers a head that could not be read.
    #[n(62)]
    Unsupported(#[n(0)] Unread),
    /// A message about sealed pieces, which need no session.
    #[n(3)]
    Bulk(#[cbor(n(0), with = "minicbor::bytes")] Vec<u8>),
    /// The data is a run of [attachments](crate::attachment).
    #[n(4)]
    Attachments,
    #[n(11)]
    Policy(#[n(0)] Box<crate::policy::Message>),
    #[n(5)]
    Mailbox(#[n(0)] crate::mailbox::Message),
    /// The data is an [`Item`](crate::left::Item) for a mirror to keep.
    #[n(40)]
    Leave,
    #[n(41)]
    Left(#[n(0)] Box<crate::left::SignedWord>),
    /// The data is a [`Query`](crate::fleet::Query) to a mirror. Its answer repeats the number.
    #[n(6)]
    FleetQuery(#[n(0)] u64),
    /// The data is [`Registers`](crate::fleet::Registers).
    #[n(7)]
    FleetAnswer(#[n(0)] u64),
    #[n(20)]
    Registers(#[n(0)] crate::fleet::Exchange),
    /// The data is a [`Query`](crate::old_claims::Query) to a mirror.
    #[n(52)]
    OldClaimsQuery(#[n(0)] u64),
    /// The data is a [`Page`](crate::old_claims::Page), with its [check](crate::old_claims::check).
    #[n(53)]
    OldClaimsPage(#[n(0)] u64, #[n(1)] Hash),
    /// Between processes that have one mirror's key: a step, the sender's nonce, and a proof.
    #[n(60)]
    Echo(#[n(0)] u8, #[n(1)] u64, #[n(2)] Hash),
    /// The data is what one mirror asks or tells another about their copies.
    #[n(70)]
    Copies,
    /// The data is a poll or a reply, by which a relay's mirrors count their copies.
    #[n(71)]
    Census,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Sealed {
    #[n(0)]
    pub session: SessionId,
    /// 0 in a call. In a reply, it changes when the responder accepts the opening anew.
    #[n(1)]
    pub instance: u64,
    /// From 0, in each direction.
    #[n(2)]
    pub counter: u64,
    #[cbor(n(3), with = "minicbor::bytes")]
    pub ciphertext: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Opening {
    #[cbor(n(0), with = "minicbor::bytes")]
    pub encapsulation: Vec<u8>,
    #[cbor(n(1), with = "minicbor::bytes")]
    pub credentials: Vec<u8>,
}

/// The digest that ties a datagram's data to a sealed head. Hash once, and seal for many.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DataDigest(Hash);

/// The side that opens a session: a client to a worker, or a worker to a mirror.
pub struct Initiator {
    channel: Channel,
    opening: Option<Opening>,
    instance: Option<u64>,
}

/// The sessions that others have opened, each with its state `S`. The least used is forgotten.
pub struct Responder<S> {
    identity: Arc<Identity>,
    sessions: LruCache<SessionId, Session<S>>,
    capacity: usize,
}

pub struct Session<S> {
    channel: Channel,
    instance: u64,
    peer: KeyProof,
    address: Address,
    pub state: S,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SessionError {
    /// Answer with [`Envelope::NoSession`].
    #[error("no such session")]
    NoSession,
    #[error("a repeat, or too old to tell")]
    Replayed,
    /// Open a new session, and ask again for whatever is outstanding.
    #[error("the responder lost the session's state")]
    Restarted,
    #[error(transparent)]
    Open(#[from] OpenError),
    #[error(transparent)]
    Key(#[from] KeyError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

impl Envelope {
    /// If a responder sent it: the session, and the reply's counter or 0.
    pub fn reply_in(&self) -> Option<(SessionId, u64)> {
        match self {
            Self::Reply(sealed) => Some((sealed.session, sealed.counter)),
            Self::NoSession(id) => Some((*id, 0)),
            _ => None,
        }
    }

    pub fn decode(head: &[u8]) -> Result<Self, DecodeError> {
        codec::decode(head)
    }

    /// Whether a head claims to be a [`Self::Reply`], without decoding the rest of it.
    pub fn is_reply(head: &[u8]) -> bool {
        Self::number(head) == Some(1)
    }

    /// The answer to a head that holds a message of a later release.
    pub fn answer_if_unknown(head: &[u8]) -> Option<Self> {
        // The first few hold only bytes, and are nearly all the traffic.
        Self::number(head).filter(|number| *number > 4)?;
        let error = minicbor::decode::<Self>(codec::versioned(head).ok()?).err()?;
        error.is_unknown_variant().then(|| Self::Unsupported(Unread::of(head)))
    }

    fn number(head: &[u8]) -> Option<u32> {
        let mut decoder = minicbor::Decoder::new(codec::versioned(head).ok()?);
        decoder.array().and_then(|_| decoder.u32()).ok()
    }

    pub fn encode(&self) -> Bytes {
        codec::encode(self).into()
    }
}

impl DataDigest {
    pub const NONE: Self = Self(Hash([0; 32]));

    pub fn of(data: &[u8]) -> Self {
        if data.is_empty() { Self::NONE } else { Self(Hash::of(data)) }
    }
}

impl Initiator {
    pub fn new(identity: &Identity, peer: &PublicKeys, rng: &mut Rng) -> Result<Self, KeyError> {
        let (encapsulation, key) = peer.encapsulate(PURPOSE, rng)?;
        let transcript = transcript(peer.address(), &encapsulation);
        let channel = Channel::new(session_id(transcript), Cipher::new(&key));
        let signature = identity.sign(Label::Session, &transcript.0);
        let mut credentials = codec::encode(&(identity.proof(), signature));
        channel.cipher.seal(OPENING_AAD, &mut credentials, 0, rng);
        Ok(Self { channel, opening: Some(Opening { encapsulation, credentials }), instance: None })
    }

    pub fn id(&self) -> SessionId {
        self.channel.id
    }

    /// Whether any reply has come. Until then, ignore [`Envelope::NoSession`].
    pub fn is_open(&self) -> bool {
        self.instance.is_some()
    }

    /// Returns a datagram's head.
    pub fn seal(&mut self, message: &impl Encode<()>, data: DataDigest, rng: &mut Rng) -> Bytes {
        Envelope::Call(self.channel.seal(0, message, data, rng), self.opening.clone()).encode()
    }

    /// Takes whatever a responder sends. Its word that it has no such session is not authentic, so
    /// it counts as [`SessionError::Restarted`] only once the opening is no longer being sent.
    pub fn receive<T>(&mut self, envelope: Envelope, data: DataDigest) -> Result<T, SessionError>
    where
        T: for<'b> Decode<'b, ()>,
    {
        match envelope {
            Envelope::Reply(reply) => self.open(reply, data),
            Envelope::NoSession(id) if id == self.id() && self.is_open() => {
                Err(SessionError::Restarted)
            }
            _ => Err(SessionError::NoSession),
        }
    }

    pub fn open<T>(&mut self, reply: Sealed, data: DataDigest) -> Result<T, SessionError>
    where
        T: for<'b> Decode<'b, ()>,
    {
        if reply.session != self.channel.id || reply.instance == 0 {
            return Err(SessionError::NoSession);
        }
        let (instance, counter) = (reply.instance, reply.counter);
        let plain = self.channel.decrypt(reply, data)?;
        if *self.instance.get_or_insert(instance) != instance {
            return Err(SessionError::Restarted);
        }
        self.opening = None;
        self.channel.seen.insert(counter)?;
        Ok(codec::decode(&repeats::restore(&plain)?)?)
    }
}

impl<S> Responder<S> {
    pub fn new(identity: Arc<Identity>, capacity: usize) -> Self {
        Self { identity, sessions: LruCache::unbounded(), capacity }
    }

    /// Opens a call. `init` makes the state of a new session from its authenticated peer.
    pub fn open<T>(
        &mut self,
        (call, opening): (Sealed, Option<Opening>),
        data: DataDigest,
        rng: &mut Rng,
        init: impl FnOnce(&KeyProof) -> S,
    ) -> Result<(&mut Session<S>, T), SessionError>
    where
        T: for<'b> Decode<'b, ()>,
    {
        let (id, counter) = (call.session, call.counter);
        if call.instance != 0 {
            return Err(OpenError.into());
        }
        if !self.sessions.contains(&id) {
            let session = self.accept(id, opening.ok_or(SessionError::NoSession)?, rng, init)?;
            if self.sessions.len() >= self.capacity {
                self.sessions.pop_lru();
            }
            self.sessions.put(id, session);
            self.sessions.demote(&id);
        }
        let session = self.sessions.peek_mut(&id).expect("present or just added");
        session.channel.seen.check(counter)?;
        let plain = session.channel.decrypt(call, data)?;
        session.channel.seen.insert(counter)?;
        let message = codec::decode(&repeats::restore(&plain)?)?;
        // Only a good call counts as a use.
        Ok((self.sessions.get_mut(&id).expect("as above"), message))
    }

    /// Makes a session the next to be forgotten, so that strangers displace only each other.
    pub fn demote(&mut self, id: &SessionId) {
        self.sessions.demote(id);
    }

    /// Does not count as a use.
    pub fn peek(&self, id: &SessionId) -> Option<&Session<S>> {
        self.sessions.peek(id)
    }

    pub fn get_mut(&mut self, id: &SessionId) -> Option<&mut Session<S>> {
        self.sessions.peek_mut(id)
    }

    pub fn states_mut(&mut self) -> impl Iterator<Item = &mut S> {
        self.sessions.iter_mut().map(|(_, session)| &mut session.state)
    }

    pub fn contains(&self, id: &SessionId) -> bool {
        self.sessions.contains(id)
    }

    fn accept(
        &self,
        id: SessionId,
        mut opening: Opening,
        rng: &mut Rng,
        init: impl FnOnce(&KeyProof) -> S,
    ) -> Result<Session<S>, SessionError> {
        let transcript = transcript(self.identity.address(), &opening.encapsulation);
        if session_id(transcript) != id {
            return Err(OpenError.into());
        }
        let cipher = Cipher::new(&self.identity.decapsulate(PURPOSE, &opening.encapsulation)?);
        let (peer, signature): (KeyProof, Signature) =
            codec::decode(cipher.open(OPENING_AAD, &mut opening.credentials)?)?;
        peer.verify(Label::Session, &transcript.0, &signature)?;
        let (channel, instance) = (Channel::new(id, cipher), rng.u64().max(1));
        Ok(Session { channel, instance, peer, address: peer.address(), state: init(&peer) })
    }
}

impl<S> Session<S> {
    pub fn id(&self) -> SessionId {
        self.channel.id
    }

    pub fn peer(&self) -> &KeyProof {
        &self.peer
    }

    /// The initiator's proven address.
    pub fn address(&self) -> Address {
        self.address
    }

    /// The counter that the next reply will have.
    pub fn next_counter(&self) -> u64 {
        self.channel.sent
    }

    /// Returns a datagram's head.
    pub fn seal(&mut self, message: &impl Encode<()>, data: DataDigest, rng: &mut Rng) -> Bytes {
        Envelope::Reply(self.channel.seal(self.instance, message, data, rng)).encode()
    }
}

struct Channel {
    id: SessionId,
    cipher: Cipher,
    sent: u64,
    seen: ReplayWindow,
}

impl Channel {
    fn new(id: SessionId, cipher: Cipher) -> Self {
        Self { id, cipher, sent: 0, seen: ReplayWindow::default() }
    }

    fn seal(
        &mut self,
        instance: u64,
        message: &impl Encode<()>,
        data: DataDigest,
        rng: &mut Rng,
    ) -> Sealed {
        let counter = self.sent;
        self.sent += 1;
        let mut ciphertext = repeats::shorten(codec::encode(message));
        self.cipher.seal(&aad(instance, counter, data), &mut ciphertext, 0, rng);
        Sealed { session: self.id, instance, counter, ciphertext }
    }

    fn decrypt(&self, sealed: Sealed, data: DataDigest) -> Result<Vec<u8>, OpenError> {
        let Sealed { instance, counter, mut ciphertext, .. } = sealed;
        let len = self.cipher.open(&aad(instance, counter, data), &mut ciphertext)?.len();
        ciphertext.truncate(len);
        Ok(ciphertext)
    }
}

/// Which of the last 128 counters have been seen.
#[derive(Default)]
struct ReplayWindow {
    newest: u64,
    seen: u128,
}

impl ReplayWindow {
    fn check(&self, counter: u64) -> Result<(), SessionError> {
        match self.newest.checked_sub(counter) {
            Some(age) if age >= 128 || self.seen >> age & 1 == 1 => Err(SessionError::Replayed),
            _ => Ok(()),
        }
    }

    fn insert(&mut self, counter: u64) -> Result<(), SessionError> {
        self.check(counter)?;
        let advance = counter.saturating_sub(self.newest);
        self.newest += advance;
        self.seen = self.seen.unbounded_shl(advance.min(128) as u32) | 1 << (self.newest - counter);
        Ok(())
    }
}

/// The instance is 0 only in calls, which keeps a message from being reflected to its sender.
fn aad(instance: u64, counter: u64, data: DataDigest) -> [u8; 48] {
    let mut aad = [0; 48];
    aad[..8].copy_from_slice(&instance.to_be_bytes());
    aad[8..16].copy_from_slice(&counter.to_be_bytes());
    aad[16..].copy_from_slice(&data.0.0);
    aad
}

fn transcript(responder: Address, encapsulation: &[u8]) -> Hash {
    Hash::labelled("sealrun/1/transcript", &[&responder.0, encapsulation])
}

fn session_id(transcript: Hash) -> SessionId {
    SessionId(*transcript.0.first_chunk().expect("a digest is longer"))
}
