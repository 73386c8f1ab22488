//! Sends the inputs that a worker says it lacks.
//!
//! ```text
//! client              mirrors                 worker
//!   Submit         ------------------------>
//!                               <- an order that names the user as supplier
//!                  <------------------------  Lacking
//!   the pieces     ->
//!   Supplied       ------------------------>
//!                               <- pulls
//! ```

use super::{
    Core, Event, InputUse,
    peer::Peer,
    sender::{OpenSpool, Sender},
};
use bytes::Bytes;
use sealrun_protocol::{
    Address, JobId, Now, PublicKeys,
    route::{LinkEvent, Route},
};
use sealrun_transfer::{
    replicator::{Outgoing, Sessions},
    wire::Message,
};
use std::{mem, time::Duration};

/// What is being uploaded to one worker that is on.
#[derive(Default)]
pub(super) struct Uploads {
    /// As the worker last named them.
    pub members: Vec<Address>,
    pub sender: Option<Box<Sender>>,
}

impl Peer {
    fn senders(&self) -> impl Iterator<Item = &Sender> {
        self.uploads.sender.iter().chain(&self.leaving.inputs).map(Box::as_ref)
    }
}

impl Core {
    /// How many bytes of a job's inputs the mirrors have, and of how many, while they are being sent.
    pub fn upload(&self, job: JobId) -> Option<(u64, u64)> {
        let unsent = self.peer_of(job)?.senders().find_map(|it| it.unsent_bytes(job))?;
        let total = self.book.job(job)?.inputs()?.0.stored_bytes();
        Some((total - unsent, total))
    }

    /// Takes an event of the bulk lane that is no part of a pull.
    pub fn handle_bulk(&mut self, event: &LinkEvent, now: Now) {
        if *event == LinkEvent::Up && !mem::replace(&mut self.bulk_was_up, true) {
            return;
        }
        for (&worker, Peer { uploads, leaving, .. }) in &mut self.peers {
            if let Some(sender) = &mut uploads.sender {
                let news = sender.handle_link(event, now.tick);
                let say = |blob| Message::Supplied(blob).to(Route::bulk(worker), Bytes::new());
                self.commands.extend(news.blobs.into_iter().map(say));
                self.events.extend(news.jobs.into_iter().map(Event::Changed));
            }
            if let Some(sender) = &mut leaving.inputs {
                let news = sender.handle_link(event, now.tick);
                self.events.extend(news.jobs.into_iter().map(Event::Changed));
                self.active.insert(worker);
            }
        }
    }

    /// Whether to open the bulk lane, and pass its events to [`Core::handle_bulk`].
    pub fn sends_inputs(&self) -> bool {
        self.peers.values().flat_map(Peer::senders).any(Sender::is_uploading)
    }

    /// Pieces for the mirrors, which must leave in this order. Call it after [`Core::poll_command`].
    pub fn poll_bulk(&mut self, open: impl OpenSpool, now: Now) -> Option<Outgoing> {
        let all =
            self.peers.values_mut().flat_map(|it| [&mut it.uploads.sender, &mut it.leaving.inputs]);
        self.bulk_was_up.then(|| all.flatten().find_map(|sender| sender.poll(&open, now.tick)))?
    }

    /// When to call [`Core::poll_bulk`] again.
    pub fn poll_bulk_timeout(&self) -> Option<Duration> {
        let all = self.peers.values().flat_map(Peer::senders);
        self.bulk_was_up.then(|| all.filter_map(Sender::timeout).min())?
    }

    pub(super) fn handle_members(&mut self, worker: Address, keys: Vec<PublicKeys>, now: Now) {
        let members = Vec::from_iter(keys.iter().map(PublicKeys::address));
        self.peers.entry(worker).and_modify(|peer| peer.uploads.members.clone_from(&members));
        if let Some(sender) = self.sender_to(worker) {
            sender.set_members(members, keys, now.tick);
        }
    }

    pub(super) fn handle_lacking(
        &mut self,
        worker: Address,
        job: JobId,
        indexes: &[u16],
        now: Now,
    ) -> Option<()> {
        let entry = self.book.job(job).filter(|it| it.worker == worker && !it.cancel)?;
        let (inputs, InputUse::Needed) = entry.inputs()? else { return None };
        // The mirrors adopt what is in the user's tray, or on its way there.
        if !self.is_sent(job) || self.peers.get(&worker)?.leaving.is_uploading(job) {
            return None;
        }
        let blobs = (0..).zip(inputs.blobs()).filter(|(at, _)| indexes.binary_search(at).is_ok());
        let blobs = blobs.map(|(_, blob)| blob).collect();
        self.sender_to(worker)?.set(job, blobs, now.tick);
        self.events.push_back(Event::Changed(job));
        Some(())
    }

    fn sender_to(&mut self, worker: Address) -> Option<&mut Sender> {
        Some(self.peers.get_mut(&worker)?.uploads.sender.get_or_insert_with(|| {
            let mut sessions = Sessions::new(self.identity.clone(), self.rng.fork());
            sessions.supplies = Some(worker);
            Sender::new(sessions).into()
        }))
    }
}
