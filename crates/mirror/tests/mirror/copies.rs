//! What a mirror makes of the pieces that answer its pulls.

use bytes::Bytes;
use sealrun_mirror::blobs::{Blobs, Fetched, Limits, Want};
use sealrun_protocol::{
    Address, BlobId, Envelope, Identity, Secret, codec,
    route::{Delivery, LinkCommand},
};
use sealrun_storage::fake::FakeDisk;
use sealrun_transfer::{
    piece_file::SLOT_BYTES,
    pieces::pieces,
    voucher,
    wire::{Item, Message, Retention, Urgency},
};
use std::time::Duration;

const WORKER: Address = Address([7; 32]);
const BLOB: BlobId = BlobId([1; 16]);
const NOW: Duration = Duration::from_secs(1);
const SOURCE: u8 = 1;

fn identity(seed: u8) -> Identity {
    Identity::from_seed(Secret([seed; 32]))
}

/// A mirror with room for so many pieces, which wants a blob of one.
fn wanting(room: u64, urgency: Urgency) -> Blobs {
    let limits =
        Limits { quota_bytes: room * SLOT_BYTES as u64, min_free_bytes: 0, floor_bytes: 0 };
    let blobs = Blobs::open(FakeDisk::new().folder("blobs"), limits, identity(0).into()).unwrap();
    let item = Item {
        blob: BLOB,
        count: 1,
        retention: Retention::Keep,
        readers: None,
        overdraft: None,
        wants_spare: None,
        supplier: None,
        reread: None,
    };
    let sources = vec![identity(SOURCE).address()];
    blobs.want(Want { owner: WORKER, item, pieces: pieces(0..1), sources, readers: None, urgency });
    blobs
}

fn answer_the_pull(blobs: &Blobs, data: Bytes) -> Fetched {
    let Some(LinkCommand::Send(sent)) = blobs.poll_copying(NOW).commands.pop() else { panic!() };
    let Ok(Envelope::Bulk(bytes)) = Envelope::decode(&sent.to[0].1) else { panic!() };
    let Ok(Message::Pull(pull)) = codec::decode(&bytes) else { panic!() };
    let (from, head) = (sent.to[0].0, Message::Piece(pull.ticket, 0).head());
    blobs.handle_delivery(Delivery { from, head, data });
    blobs.poll_copying(NOW).fetched.pop().expect("it was asked for")
}

#[test]
fn a_piece_is_stored_only_as_a_source_signed_it() {
    let signed_by = |seed| voucher::attach(&identity(seed), BLOB, 0, b"sealed");
    let altered = [&signed_by(SOURCE)[..], b"!"].concat().into();
    let answers = [signed_by(SOURCE), signed_by(2), altered, Bytes::from("sealed")];
    let are_stored = answers.map(|data| {
        let blobs = wanting(1, Urgency::Repair);
        blobs.store(answer_the_pull(&blobs, data), NOW).unwrap();
        !blobs.usage().is_empty()
    });
    assert_eq!(are_stored, [true, false, false, false]);
}

#[test]
fn a_piece_that_is_on_its_way_does_not_bring_back_what_was_dropped() {
    let blobs = wanting(1, Urgency::Repair);
    let fetched = answer_the_pull(&blobs, voucher::attach(&identity(SOURCE), BLOB, 0, b"sealed"));
    blobs.reclaim(WORKER).unwrap();
    blobs.store(fetched, NOW).unwrap();
    assert_eq!(blobs.usage(), []);
}

#[test]
fn a_spare_copy_takes_at_most_half_of_the_room() {
    let pulls = |room| !wanting(room, Urgency::Spare).poll_copying(NOW).commands.is_empty();
    assert_eq!([1, 2].map(pulls), [false, true]);
}
