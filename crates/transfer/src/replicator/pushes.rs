//! Decides which new results also go to the client that waits for them, in the mirrors' datagrams.
//!
//! A client confirms nothing but the collection of a result, and may have a thin line or no use
//! for the files. So little is pushed to it that it has not collected. It pulls whatever it lacks.

use crate::{
    pieces::{Pieces, covers},
    wire::{MAX_PUSHED_PIECES, UNCOLLECTED_PIECES},
};
use sealrun_protocol::{BlobId, route::Route};
use std::{collections::VecDeque, ops::Range, time::Duration};

/// So long after its first piece, a result is not pushed, and no longer counts.
const LIFETIME: Duration = Duration::from_secs(10);
/// Sealing, and other blobs, may come before it.
const FIRST_PIECE_WITHIN: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Pushes {
    awaited: VecDeque<Awaited>,
}

struct Awaited {
    blob: BlobId,
    client: Route,
    until: Duration,
    /// The blob's size, once it is being pushed.
    count: u32,
    pushed: Pieces,
}

impl Pushes {
    pub fn add(&mut self, blob: BlobId, client: Route, now: Duration) {
        self.expire(now);
        self.awaited.push_back(Awaited {
            blob,
            client,
            until: now + FIRST_PIECE_WITHIN + LIFETIME,
            count: 0,
            pushed: Pieces::new(),
        });
    }

    pub fn remove(&mut self, blob: BlobId) {
        self.awaited.retain(|it| it.blob != blob);
    }

    /// The node of the client that waits for it.
    pub fn node_of(&self, blob: BlobId) -> Option<u64> {
        match self.awaited.iter().find(|it| it.blob == blob)?.client {
            Route::Back { node, .. } | Route::Part { node, .. } => Some(node),
            Route::Service { .. } => None,
        }
    }

    /// Who else gets this run, which is about to leave, of a blob with `count` pieces.
    pub fn take(
        &mut self,
        blob: BlobId,
        count: u32,
        run: Range<u32>,
        now: Duration,
    ) -> Option<Route> {
        self.expire(now);
        let index = self.awaited.iter().position(|it| it.blob == blob)?;
        let client = self.awaited[index].client;
        let others = self.awaited.iter().filter(|it| it.client == client && it.blob != blob);
        let uncollected: u32 = others.map(|it| it.count).sum();
        if count > MAX_PUSHED_PIECES || uncollected + count > UNCOLLECTED_PIECES {
            self.awaited.remove(index);
            return None;
        }
        let awaited = &mut self.awaited[index];
        let is_new = !covers(&awaited.pushed, run.clone());
        (awaited.count, awaited.until) = (count, awaited.until.min(now + LIFETIME));
        awaited.pushed.insert(run);
        is_new.then_some(client)
    }

    fn expire(&mut self, now: Duration) {
        self.awaited.retain(|it| now < it.until);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_gets_each_piece_once_and_little_that_it_does_not_collect() {
        let (mut pushes, now) = (Pushes::default(), Duration::ZERO);
        let push = |pushes: &mut Pushes, blob, connection, count, now| {
            pushes.add(BlobId([blob; 16]), Route::Back { node: 0, connection }, now);
            pushes.take(BlobId([blob; 16]), count, 0..8, now).is_some()
        };
        assert!(!push(&mut pushes, 0, 1, 17, now), "too large");
        assert!(push(&mut pushes, 1, 1, 16, now) && push(&mut pushes, 2, 1, 16, now));
        assert!(pushes.take(BlobId([1; 16]), 16, 8..16, now).is_some());
        assert!(pushes.take(BlobId([1; 16]), 16, 3..4, now).is_none(), "a mirror's repeat");
        assert!(!push(&mut pushes, 3, 1, 8, now) && push(&mut pushes, 4, 2, 8, now));
        pushes.remove(BlobId([1; 16]));
        assert!(push(&mut pushes, 5, 1, 16, now) && push(&mut pushes, 6, 1, 16, now + LIFETIME));
    }
}
