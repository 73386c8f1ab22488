//! Turns the replicator's steps into datagrams.

use super::{SharedBlobs, replicator::Step, sessions::Sessions};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use sealrun_link::LinkSender;
use sealrun_protocol::{
    Address,
    route::{Datagram, LinkCommand, Route},
    session::DataDigest,
};
use sealrun_storage::on_disk;
use sealrun_transfer::{
    server::ReadPieces,
    wire::{Message, Order, Readers},
};
use tokio::sync::mpsc;

/// Runs that are read from the disk at once.
const READ_AHEAD: usize = 3;

/// A datagram whose orders are yet to be sealed.
struct Prepared {
    orders: Vec<(Address, Order)>,
    push: Option<(Route, Bytes)>,
    data: Bytes,
    digest: DataDigest,
}

/// Sends steps in order until their channel closes.
pub async fn dispatch(
    mut steps: mpsc::UnboundedReceiver<Step>,
    blobs: SharedBlobs,
    sessions: Sessions,
    link: LinkSender,
) {
    let prepare = |step| prepare(step, blobs.clone());
    let mut ready = stream::poll_fn(|cx| steps.poll_recv(cx)).map(prepare).buffered(READ_AHEAD);
    while let Some(datagrams) = ready.next().await {
        for Prepared { orders, push, data, digest } in datagrams {
            let heads = orders.iter().filter_map(|(to, order)| sessions.seal(*to, order, digest));
            let to = heads.chain(push).collect();
            link.send_wait(LinkCommand::Send(Datagram { to, data })).await;
        }
    }
}

/// A piece that cannot be read is left out, and so is seen as lost.
async fn prepare(step: Step, blobs: SharedBlobs) -> Vec<Prepared> {
    match step {
        Step::Probe(orders) => {
            vec![Prepared { orders, push: None, data: Bytes::new(), digest: DataDigest::NONE }]
        }
        Step::Write { to, client, stamp, item, readers, run } => {
            let datagram = move |(position, (index, data)): (usize, (u32, Bytes))| {
                // A group may be long, so only the first piece of a run carries it.
                let list =
                    readers.iter().map(Readers::list).filter(|it| it.len() == 1 || position == 0);
                let readers = list.map(<[_]>::to_vec).collect();
                let order =
                    Order { stamp, items: vec![item], piece: Some(index), readers, list: None };
                let orders = to.iter().map(|&mirror| (mirror, order.clone())).collect();
                let push = client.map(|client| (client, Message::Push(item.blob, index).head()));
                Prepared { orders, push, digest: DataDigest::of(&data), data }
            };
            on_disk(move || {
                let pieces = blobs.get(item.blob).map(|stored| stored.read(run));
                pieces.into_iter().flatten().enumerate().map(datagram).collect()
            })
            .await
        }
    }
}
