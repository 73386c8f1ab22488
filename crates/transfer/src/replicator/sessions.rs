//! Seals orders to mirrors, and opens their reports.

use crate::wire::{Order, Report};
use bytes::Bytes;
use sealrun_protocol::{
    Address, Envelope, Identity, PublicKeys, Rng,
    route::Route,
    session::{DataDigest, Initiator, SessionError},
};
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
};

/// A session with each mirror, opened when first needed.
#[derive(Clone)]
pub struct Sessions {
    identity: Arc<Identity>,
    peers: Arc<Mutex<BTreeMap<Address, Peer>>>,
    rng: Arc<Mutex<Rng>>,
    /// See [`Order::left_for`].
    pub left_for: Option<Address>,
    /// See [`Order::supplies`].
    pub supplies: Option<Address>,
}

pub enum Reply {
    Report(Address, Report),
    /// The mirror lost the session, and perhaps more.
    Restarted(Address),
}

struct Peer {
    keys: PublicKeys,
    session: Option<Initiator>,
}

impl Sessions {
    pub fn new(identity: Arc<Identity>, rng: Rng) -> Self {
        Self {
            identity,
            peers: Arc::default(),
            rng: Arc::new(rng.into()),
            left_for: None,
            supplies: None,
        }
    }

    /// Adds `mirrors`, and forgets any other that is not `in_use`.
    pub fn set_mirrors(&self, mirrors: Vec<PublicKeys>, in_use: &[Address]) {
        let mut peers = self.peers();
        peers.retain(|address, _| in_use.contains(address));
        for keys in mirrors {
            peers.entry(keys.address()).or_insert(Peer { keys, session: None });
        }
    }

    /// The next order to this mirror opens a new session.
    pub fn close(&self, mirror: Address) {
        self.peers().entry(mirror).and_modify(|peer| peer.session = None);
    }

    /// `None` for anything forged, replayed or stale.
    pub fn open(&self, envelope: Envelope) -> Option<Reply> {
        let (id, _) = envelope.reply_in()?;
        let mut peers = self.peers();
        let has_id = |peer: &Peer| peer.session.as_ref().is_some_and(|session| session.id() == id);
        let (&mirror, peer) = peers.iter_mut().find(|(_, peer)| has_id(peer))?;
        match peer.session.as_mut()?.receive(envelope, DataDigest::NONE) {
            Ok(report) => Some(Reply::Report(mirror, report)),
            Err(SessionError::Restarted) => {
                peer.session = None;
                Some(Reply::Restarted(mirror))
            }
            Err(_) => None,
        }
    }

    pub fn seal(&self, mirror: Address, order: Order, data: DataDigest) -> Option<(Route, Bytes)> {
        let order = Order { left_for: self.left_for, supplies: self.supplies, ..order };
        let mut peers = self.peers();
        let rng = &mut *self.rng.lock().expect("no panic under this lock");
        let peer = peers.get_mut(&mirror)?;
        if peer.session.is_none() {
            peer.session = Initiator::new(&self.identity, &peer.keys, rng).ok();
        }
        Some((Route::bulk(mirror), peer.session.as_mut()?.seal(&order, data, rng)))
    }

    fn peers(&self) -> MutexGuard<'_, BTreeMap<Address, Peer>> {
        self.peers.lock().expect("no panic under this lock")
    }
}
