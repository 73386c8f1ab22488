//! Turns the replicator's steps into datagrams.

use super::{Sessions, Step};
use crate::{
    answer::ReadPieces,
    pieces::Piece,
    wire::{MAX_PUSHED_PIECES, Message, Order, Readers},
};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use sealrun_link::LinkSender;
use sealrun_protocol::{
    Address, BlobId,
    route::{Datagram, LinkCommand, Route},
    session::DataDigest,
};
use sealrun_storage::on_disk;
use std::sync::Arc;
use tokio::sync::mpsc;

/// Runs that are read from the disk at once.
const READ_AHEAD: usize = 3;

/// A step whose pieces are yet to be read.
pub struct Outgoing {
    step: Step,
    stored: Option<Arc<dyn ReadPieces>>,
    sessions: Sessions,
}

/// A datagram whose orders are yet to be sealed.
pub struct Prepared {
    orders: Vec<(Address, Order)>,
    push: Option<(Route, Bytes)>,
    data: Bytes,
    digest: DataDigest,
    sessions: Sessions,
}

impl Outgoing {
    pub fn new(
        step: Step,
        find: impl FnOnce(BlobId) -> Option<Arc<dyn ReadPieces>>,
        sessions: Sessions,
    ) -> Self {
        let stored = match &step {
            Step::Write { item, .. } => find(item.blob),
            Step::Probe(_) => None,
        };
        Self { step, stored, sessions }
    }

    pub fn has_pieces(&self) -> bool {
        self.stored.is_some()
    }

    /// Blocks if it has pieces. One that cannot be read is left out, and so is seen as lost.
    pub fn read(self) -> Vec<Prepared> {
        let Self { step, stored, sessions } = self;
        match step {
            Step::Probe(orders) => {
                let (data, digest) = (Bytes::new(), DataDigest::NONE);
                vec![Prepared { orders, push: None, data, digest, sessions }]
            }
            Step::Write { to, client, stamp, item, readers, run } => {
                let pieces = stored.map(|stored| stored.read(run)).unwrap_or_default();
                // A large blob's pieces come fast enough to share syncs by themselves.
                let joined = if item.count <= MAX_PUSHED_PIECES { pieces.len() } else { 0 };
                let datagram = |(position, (index, data)): (usize, Piece)| {
                    // A group may be long, so only the first piece of a run carries it.
                    let lists = readers.iter().map(Readers::list);
                    let lists = lists.filter(|it| it.len() == 1 || position == 0);
                    let (readers, piece) = (lists.map(<[_]>::to_vec).collect(), Some(index));
                    let (items, more) = (vec![item], position + 1 < joined);
                    let order = Order { stamp, items, piece, readers, more, ..Order::default() };
                    let orders = to.iter().map(|&mirror| (mirror, order.clone())).collect();
                    let push = client.map(|to| (to, Message::Push(item.blob, index).head()));
                    let (digest, sessions) = (DataDigest::of(&data), sessions.clone());
                    Prepared { orders, push, digest, data, sessions }
                };
                pieces.into_iter().enumerate().map(datagram).collect()
            }
        }
    }
}

impl Prepared {
    /// A session counts its messages, so seal each just before it is sent.
    pub fn seal(self) -> LinkCommand {
        let Self { orders, push, data, digest, sessions } = self;
        let heads = orders.into_iter().filter_map(|(to, order)| sessions.seal(to, order, digest));
        LinkCommand::Send(Datagram { to: heads.chain(push).collect(), data })
    }
}

/// Reads and sends the steps in order, until their queue is closed.
pub async fn dispatch(mut queue: mpsc::UnboundedReceiver<Outgoing>, link: LinkSender) {
    let mut ready = stream::poll_fn(|cx| queue.poll_recv(cx)).map(read).buffered(READ_AHEAD);
    while let Some(datagrams) = ready.next().await {
        for datagram in datagrams {
            link.send_wait(datagram.seal()).await;
        }
    }
}

async fn read(outgoing: Outgoing) -> Vec<Prepared> {
    match outgoing.has_pieces() {
        true => on_disk(move || outgoing.read()).await,
        false => outgoing.read(),
    }
}
