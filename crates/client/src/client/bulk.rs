//! Runs the core's side of the bulk lane, on which it sends large inputs from the spool.

use super::{Shared, state::State};
use crate::core::Core;
use sealrun_link::LinkEvent;
use sealrun_protocol::{BlobId, JobId, Now, blob::Shape, job::Blob};
use sealrun_transfer::{
    answer::ReadPieces,
    piece_file::{Access, PieceFile},
    pieces::{Piece, Pieces, pieces},
    replicator::{Outgoing, dispatch},
};
use std::{
    io::ErrorKind,
    ops::Range,
    path::PathBuf,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};
use tokio::sync::mpsc::{Receiver, UnboundedReceiver, UnboundedSender, unbounded_channel};

#[derive(Default)]
pub(super) struct BulkLane(Option<Open>);

struct Open {
    events: Receiver<LinkEvent>,
    outgoing: UnboundedSender<Outgoing>,
    damage: (UnboundedSender<Damage>, UnboundedReceiver<Damage>),
}

type Damage = (JobId, PathBuf);

/// One blob in the spool.
struct Spooled {
    job: JobId,
    path: PathBuf,
    id: BlobId,
    count: u32,
    damage: UnboundedSender<Damage>,
}

impl BulkLane {
    pub fn receive(&mut self, cx: &mut Context<'_>, state: &mut State, now: Now) {
        let Some(Open { events, damage, .. }) = &mut self.0 else { return };
        while let Poll::Ready(Some(event)) = events.poll_recv(cx) {
            state.core.handle_bulk(&event, now);
        }
        while let Poll::Ready(Some((job, path))) = damage.1.poll_recv(cx) {
            let why = sealrun_archive::Error::Spool(path).to_string();
            if state.damaged_spools.insert(job, why).is_none() {
                state.notify(job);
            }
        }
    }

    /// Returns when to call it again.
    pub fn send(
        &mut self,
        cx: &mut Context<'_>,
        shared: &Shared,
        core: &mut Core,
        now: Now,
    ) -> Option<Duration> {
        if self.0.is_none() && core.sends_inputs() {
            let (exchange, (outgoing, queue)) = (shared.transfers.exchange(), unbounded_channel());
            self.0 =
                Some(Open { events: exchange.listen(), outgoing, damage: unbounded_channel() });
            tokio::spawn(dispatch(queue, exchange.link().clone()));
            cx.waker().wake_by_ref();
        }
        let Open { outgoing, damage, .. } = self.0.as_ref()?;
        let open = |job, &Blob { id, len, .. }: &Blob| {
            let (path, count) = (shared.home.spool(id), Shape { len }.pieces());
            Arc::new(Spooled { job, path, id, count, damage: damage.0.clone() }) as _
        };
        while let Some(step) = core.poll_bulk(open, now) {
            let _ = outgoing.send(step);
        }
        core.poll_bulk_timeout()
    }
}

impl ReadPieces for Spooled {
    fn held(&self) -> Pieces {
        pieces(0..self.count)
    }

    fn read(&self, run: Range<u32>) -> Vec<Piece> {
        let file = PieceFile::open(&self.path, self.id);
        let found = match file.and_then(|file| file.read(run.clone(), Access::Direct)) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Vec::new(),
            found => found.unwrap_or_default(),
        };
        if found.len() < run.len() {
            let _ = self.damage.send((self.job, self.path.clone()));
        }
        found
    }
}
