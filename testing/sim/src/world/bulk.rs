//! The bulk lane: a party's second connection, which opens at its first use, and what a piece is.

use super::{Role, Who, World, mirror_blobs};
use bytes::Bytes;
use sealrun_protocol::{
    Hash,
    blob::{PIECES_PER_CHUNK, Shape},
    job::Blob,
    limits::PIECE_BYTES,
    route::{LinkCommand, LinkEvent},
};
use sealrun_transfer::seal::PieceKey;

pub enum BulkInput {
    /// Comes from no connection: a replay, or what a router hands its own mirror.
    Event(LinkEvent),
    Mirror(mirror_blobs::Step),
    DownloadTimer,
}

/// A simulated piece is short. It is really sealed, and holds the signed hash of its chunk.
pub fn piece(blob: &Blob, index: u32) -> Bytes {
    PieceKey::new(&blob.key).seal(index, &signed_hash(blob, index).0)
}

/// A segment has none.
fn signed_hash(blob: &Blob, index: u32) -> Hash {
    blob.chunks.get((index / PIECES_PER_CHUNK) as usize).copied().unwrap_or_default()
}

pub fn is_genuine(blob: &Blob, index: u32, sealed: &[u8]) -> bool {
    let (mut plain, shape) = ([0; 32], Shape { len: blob.len });
    // Only real files make a long piece, or a blob that is no whole number of pieces.
    if sealed.len() > PIECE_BYTES || !blob.len.is_multiple_of(PIECE_BYTES as u64) {
        let open = |len| PieceKey::new(&blob.key).open(index, sealed, &mut vec![0; len]);
        return index < shape.pieces() && open(shape.bytes_in(index..index + 1));
    }
    PieceKey::new(&blob.key).open(index, sealed, &mut plain)
        && index < shape.pieces()
        && signed_hash(blob, index).0 == plain
}

impl World {
    /// The party keeps the lane up until its process ends, and is told of each new connection.
    pub fn open_bulk(&mut self, who: Who) {
        self.open_link(who, Role::Bulk, None);
    }

    pub fn send_bulk(&mut self, who: Who, command: LinkCommand) {
        self.open_bulk(who);
        self.send_on(who, Role::Bulk, command);
    }

    pub fn is_bulk_up(&self, who: Who) -> bool {
        self[who].links.is_up(Role::Bulk)
    }

    pub(super) fn dispatch_bulk(&mut self, who: Who, input: BulkInput) {
        match (who, input) {
            (_, BulkInput::Event(event)) => self.handle_bulk(who, event),
            (_, BulkInput::DownloadTimer) => self.advance_downloads(who),
            (Who::Node(node), BulkInput::Mirror(step)) => self.step_blobs(node, step),
            _ => {}
        }
    }

    pub(super) fn handle_bulk(&mut self, who: Who, event: LinkEvent) {
        match who {
            Who::Node(node) => self.call_blobs(node, event),
            Who::Copy(copy) => self.handle_store_link(copy, event),
            Who::Client(client) => {
                self.step_client(client, |core, now| core.handle_bulk(&event, now));
                self.feed_downloads(who, &event);
            }
            Who::Laptop(_) | Who::Instrument(_) | Who::Finder => {}
        }
    }
}
