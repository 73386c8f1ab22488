//! Sealed pieces that a client has before a transfer asks for them: those that a worker pushed,
//! and those that it read ahead.
//!
//! Anybody can push, so they are kept only for a while and within a limit, and a transfer checks
//! them as it does any others.

use super::{now, sleep_until};
use crate::{
    memory::INBOX_BYTES,
    pieces::{Piece, Pieces},
    wire::UNCOLLECTED_PIECES,
};
use bytes::Bytes;
use sealrun_protocol::{BlobId, limits::PIECE_BYTES};
use std::{
    collections::{BTreeMap, HashMap},
    pin::pin,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};
use tokio::sync::{Notify, SemaphorePermit};

const KEPT_FOR: Duration = Duration::from_secs(30);
/// Charged for each piece beside its bytes.
const OVERHEAD_BYTES: usize = 4096;
/// Until a node knows that a line is fast, it stops for a round trip after every few pieces.
const LONGEST_TRIP: Duration = Duration::from_millis(400);
const LONGEST_GAP: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub struct Inbox(Arc<Shared>);

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    pushed: Notify,
}

#[derive(Default)]
struct State {
    blobs: HashMap<BlobId, BTreeMap<u32, (Bytes, SemaphorePermit<'static>)>>,
    last_push: Option<(BlobId, Duration)>,
    /// How long a whole piece takes on this client's line. A blob's pieces leave back to back.
    piece_time: Duration,
    /// The last piece was a full one, so its blob probably has more.
    expects_more: bool,
}

impl Inbox {
    pub fn handle_push(&self, blob: BlobId, piece: Piece) {
        let (mut state, now) = (self.state(), now());
        if let Some((_, at)) = state.last_push.replace((blob, now)).filter(|last| last.0 == blob)
            && piece.1.len() >= PIECE_BYTES / 8
        {
            state.piece_time = (now - at).mul_f64(PIECE_BYTES as f64 / piece.1.len() as f64);
        }
        state.expects_more = piece.1.len() >= PIECE_BYTES;
        drop(state);
        self.keep(blob, piece);
        self.0.pushed.notify_waiters();
    }

    /// Only if there is room. Must be called inside tokio.
    pub fn keep(&self, blob: BlobId, (index, sealed): Piece) {
        let bytes = (sealed.len() + OVERHEAD_BYTES) as u32;
        let Ok(room) = INBOX_BYTES.get().try_acquire_many(bytes) else { return };
        let expire_later = || {
            let inbox = Arc::downgrade(&self.0);
            tokio::spawn(async move {
                tokio::time::sleep(KEPT_FOR).await;
                inbox.upgrade().inspect(|inbox| Self(inbox.clone()).remove(blob));
            });
            BTreeMap::new()
        };
        self.state().blobs.entry(blob).or_insert_with(expire_later).insert(index, (sealed, room));
    }

    pub fn remove(&self, blob: BlobId) {
        self.state().blobs.remove(&blob);
    }

    /// Those of `wanted` that are here. On a thin line an outcome overtakes its pieces, and a pull
    /// would fetch them twice, so this waits while pushes keep the line busy.
    pub async fn get(
        &self,
        blob: BlobId,
        wanted: &Pieces,
        mut on_push: impl FnMut(),
    ) -> Vec<Piece> {
        let count: usize = wanted.iter().map(|range| range.len()).sum();
        // No more than this many can be ahead of them.
        for _ in 0..UNCOLLECTED_PIECES {
            let pushed = pin!(self.0.pushed.notified());
            let idle_at = self.state().idle_at().filter(|&at| at > now());
            if idle_at.is_none() || self.find(blob, wanted).len() == count {
                break;
            }
            tokio::select! { () = pushed => on_push(), () = sleep_until(idle_at) => {} }
        }
        self.find(blob, wanted)
    }

    fn find(&self, blob: BlobId, wanted: &Pieces) -> Vec<Piece> {
        let state = self.state();
        let pieces = state.blobs.get(&blob).into_iter().flatten();
        let found = pieces.filter(|(index, _)| wanted.contains(index));
        found.map(|(&index, (sealed, _))| (index, sealed.clone())).collect()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().expect("no panic under this lock")
    }
}

impl State {
    /// When the next push will have come, if there is one on its way.
    fn idle_at(&self) -> Option<Duration> {
        let least = if self.expects_more { LONGEST_TRIP } else { Duration::ZERO };
        Some(self.last_push?.1 + (self.piece_time * 3).clamp(least, LONGEST_GAP))
    }
}
