//! Inputs that are one blob, which their client may offer to serve itself, as releases up to 0.5.0 do.
//!
//! That client is one more source for the same pull, and each piece is checked against the request.
//! Once this disk has it all, the worker makes the mirrors' copies.

use super::{Manager, Output};
use bytes::Bytes;
use lru::LruCache;
use sealrun_protocol::{BlobId, route::Route};
use sealrun_transfer::{download::Arrival, wire::Message};
use std::num::NonZero;

/// An offer may come before its request. Its client repeats it, so one that is forgotten only waits.
const REMEMBERED: NonZero<usize> = NonZero::new(1024).unwrap();

pub struct Offers(LruCache<BlobId, Route>);

impl Default for Offers {
    fn default() -> Self {
        Self(LruCache::sparse(REMEMBERED))
    }
}

impl Manager {
    pub(super) fn handle_offer(&mut self, id: BlobId, client: Route) {
        self.offers.0.put(id, client);
        self.go_on(id);
    }

    pub(super) fn is_offered(&self, id: BlobId) -> bool {
        self.offers.0.contains(&id) && self.entries.get(&id).is_some_and(|it| it.is_one_blob())
    }

    /// This disk lacks some of an upload.
    pub(super) fn take_offer(&mut self, id: BlobId) {
        if let Some(&client) = self.offers.0.peek(&id).filter(|_| self.is_offered(id)) {
            self.open_fill(id);
            self.fills.handle(Arrival::Offer(client), |it| it.blob == id, self.now);
        }
    }

    /// This disk has all of a blob. Returns whether a client had offered it, and so makes no copies.
    pub(super) fn close_offer(&mut self, id: BlobId) -> bool {
        let client = self.is_offered(id).then(|| self.offers.0.pop(&id)).flatten();
        let taken = |client| Output::Send(Message::Taken(id).to(client, Bytes::new()));
        self.outputs.extend(client.map(taken));
        client.is_some()
    }
}
