//! A blob store on a fake disk, and a worker that sends it orders by hand.

use bytes::Bytes;
use sealrun_mirror::blobs::{Blobs, Limits, Writer};
use sealrun_protocol::{
    Address, BlobId, Envelope, Identity, Rng,
    route::{Datagram, Delivery, Route},
    session::{DataDigest, Initiator},
};
use sealrun_storage::{fake::FakeDisk, is_failed_sync};
use sealrun_transfer::{
    piece_file::{MAX_SEALED_BYTES, SLOT_BYTES},
    wire::{Holding, Item, MAX_ORDER_ITEMS, Moment, Order, Report, Retention},
};
use std::{io, sync::Arc, time::Duration};

const SLOT: u64 = SLOT_BYTES as u64;

struct Shelf {
    blobs: Blobs,
    writer: Writer,
    worker: Identity,
    session: Initiator,
    knows_of: Option<Moment>,
    /// For whom the session's party stores inputs, if that is a user.
    supplies: Option<Address>,
    rng: Rng,
}

impl Shelf {
    fn open(disk: &FakeDisk) -> Self {
        let mut rng = Rng::seeded(1);
        let (mirror, worker) =
            (Arc::new(Identity::generate(&mut rng)), Identity::generate(&mut rng));
        let session = Initiator::new(&worker, mirror.public(), &mut rng).unwrap();
        let limits = Limits { min_free_bytes: 0, ..Limits::default() };
        let blobs = Blobs::open(disk.folder("blobs"), limits, mirror).unwrap();
        Self {
            writer: Writer::new(blobs.clone(), Rng::system()),
            blobs,
            worker,
            session,
            knows_of: None,
            supplies: None,
            rng,
        }
    }

    /// Another party's session with the same mirror.
    fn for_user(&self, seed: u64) -> Self {
        let (mirror, mut rng) = (Identity::generate(&mut Rng::seeded(1)), Rng::seeded(seed));
        let user = Identity::generate(&mut rng);
        Self {
            blobs: self.blobs.clone(),
            writer: Writer::new(self.blobs.clone(), Rng::system()),
            session: Initiator::new(&user, mirror.public(), &mut rng).unwrap(),
            worker: user,
            knows_of: None,
            supplies: Some(self.worker.address()),
            rng,
        }
    }

    fn order(
        &mut self,
        items: Vec<Item>,
        piece: Option<u32>,
        list: Option<BlobId>,
    ) -> io::Result<Report> {
        let order = Order {
            left_for: None,
            supplies: self.supplies,
            fetches: None,
            wants_digest: None,
            reread: None,
            need: None,
            stamp: 1,
            items,
            piece,
            readers: Vec::new(),
            list,
            more: false,
            knows_of: self.knows_of,
        };
        let replies = self.send(&order)?;
        let reply = Envelope::decode(&replies[0].to[0].1).unwrap();
        let report: Report = self.session.receive(reply, DataDigest::NONE).unwrap();
        self.knows_of = Some(report.moment);
        Ok(report)
    }

    fn send(&mut self, order: &Order) -> io::Result<Vec<Datagram>> {
        let data = Bytes::from(vec![7; order.piece.map_or(0, |_| MAX_SEALED_BYTES)]);
        let head = self.session.seal(order, DataDigest::of(&data), &mut self.rng);
        let delivery = Delivery { from: Route::bulk(self.worker.address()), head, data };
        let calls = Vec::from_iter(self.blobs.handle_delivery(delivery));
        let (written, mut replies) = (self.writer.write(calls, Duration::ZERO)?, Vec::new());
        self.writer.sync(written, |reply| replies.push(reply)).map(|()| replies)
    }

    fn write(&mut self, blob: u16, count: u32, piece: u32) -> Holding {
        let items = vec![item(blob, count, Retention::Keep)];
        self.order(items, Some(piece), None).unwrap().holdings.remove(0)
    }

    fn give_up(&mut self, blob: u16) -> Vec<Holding> {
        self.order(vec![item(blob, 0, Retention::Drop)], None, None).unwrap().holdings
    }

    fn list(&mut self, from: u16) -> Vec<BlobId> {
        self.order(Vec::new(), None, Some(id(from))).unwrap().listed.unwrap().1
    }
}

fn id(number: u16) -> BlobId {
    BlobId(u128::from(number).to_be_bytes())
}

fn item(blob: u16, count: u32, retention: Retention) -> Item {
    Item::new(id(blob), count, retention)
}

#[test]
fn room_that_was_promised_survives_a_loss_of_power() {
    let disk = FakeDisk::new();
    disk.set_capacity(Some(10 * SLOT));
    assert!(!Shelf::open(&disk).write(1, 8, 0).full);
    disk.power_loss(0);
    let mut shelf = Shelf::open(&disk);
    assert_eq!(shelf.blobs.room(shelf.worker.address(), Duration::ZERO), 2 * SLOT);
    assert!(shelf.write(2, 3, 0).full);
    let last = (1..8).map(|piece| shelf.write(1, 8, piece)).last().unwrap();
    assert_eq!((last.pieces.0, last.full), (vec![(0, 8)], false));
}

#[test]
fn a_full_disk_gives_up_only_what_it_is_told_to_and_for_good() {
    let disk = FakeDisk::new();
    disk.set_capacity(Some(2 * SLOT));
    let mut shelf = Shelf::open(&disk);
    assert_eq!([1, 2, 3].map(|blob| shelf.write(blob, 1, 0).full), [false, false, true]);
    assert_eq!(shelf.give_up(1).len(), 1);
    disk.power_loss(0);
    let mut shelf = Shelf::open(&disk);
    assert!(!shelf.write(3, 1, 0).full);
    assert_eq!(shelf.list(0), [id(2), id(3)]);
}

#[test]
fn a_deletion_that_failed_is_not_reported() {
    let disk = FakeDisk::new();
    let mut shelf = Shelf::open(&disk);
    shelf.write(1, 1, 0);
    disk.fail_after(0);
    assert_eq!((shelf.give_up(1), shelf.list(0)), (vec![], vec![id(1)]));
    disk.mend();
    assert_eq!((shelf.give_up(1).len(), disk.used_bytes()), (1, 0));
}

#[test]
fn a_failed_sync_is_an_error_and_no_report() {
    let disk = FakeDisk::new();
    disk.fail_next_file_sync();
    let failed = Shelf::open(&disk).order(vec![item(1, 1, Retention::Keep)], Some(0), None);
    assert!(is_failed_sync(&failed.unwrap_err()));
}

#[test]
fn a_long_list_comes_in_pages() {
    let (mut shelf, page) = (Shelf::open(&FakeDisk::new()), MAX_ORDER_ITEMS as u16);
    (0..page + 2).for_each(|blob| _ = shelf.write(blob, 1, 0));
    assert_eq!(shelf.list(0), Vec::from_iter((0..page).map(id)));
    assert_eq!(shelf.list(page), [id(page), id(page + 1)]);
}

#[test]
fn a_run_of_pieces_gets_one_report_even_if_its_last_is_lost() {
    let disk = FakeDisk::new();
    let mut shelf = Shelf::open(&disk);
    for piece in [Some(0), Some(1)] {
        let items = vec![item(1, 3, Retention::Keep)];
        let order = Order {
            left_for: None,
            supplies: None,
            fetches: None,
            wants_digest: None,
            reread: None,
            need: None,
            stamp: 1,
            items,
            piece,
            readers: Vec::new(),
            list: None,
            more: true,
            knows_of: None,
        };
        assert!(shelf.send(&order).unwrap().is_empty() && disk.used_bytes() == 0);
    }
    let answer = shelf.order(Vec::new(), None, None).unwrap();
    assert_eq!(answer.holdings[0].pieces.0, [(0, 2)]);
}

#[test]
fn an_old_order_to_drop_deletes_nothing() {
    let disk = FakeDisk::new();
    let mut shelf = Shelf::open(&disk);
    shelf.write(1, 1, 0);
    let old = shelf.knows_of;
    assert_eq!(shelf.give_up(1).len(), 1);
    shelf.write(1, 1, 0);
    for is_restarted in [false, true] {
        if is_restarted {
            shelf = Shelf::open(&disk);
        }
        shelf.knows_of = old;
        assert_eq!((shelf.give_up(1), shelf.list(0)), (Vec::new(), vec![id(1)]));
    }
    assert_eq!((shelf.give_up(1).len(), shelf.list(0)), (1, Vec::new()));
}

#[test]
fn a_user_can_only_add_pieces_and_only_to_a_blob_that_names_them() {
    let mut shelf = Shelf::open(&FakeDisk::new());
    let [mut ada, mut bob] = [2, 3].map(|seed| shelf.for_user(seed));
    shelf.write(9, 1, 0);
    let named = Item { supplier: Some(ada.worker.address()), ..item(1, 2, Retention::Keep) };
    assert!(ada.order(vec![named], Some(0), None).unwrap().holdings[0].full);
    shelf.order(vec![named], None, None).unwrap();
    assert_eq!(ada.write(1, 2, 0).pieces.0, [(0, 1)]);
    for refused in [bob.write(1, 2, 1), ada.write(1, 3, 1), ada.write(2, 2, 0), ada.write(9, 1, 0)]
    {
        assert!(refused.full && refused.pieces.0.is_empty());
    }
    ada.order(vec![item(1, 2, Retention::Drop), item(9, 1, Retention::Drop)], None, None).unwrap();
    assert_eq!((ada.list(0), shelf.list(0)), (Vec::new(), vec![id(1), id(9)]));
    shelf.give_up(1);
    assert!(ada.write(1, 2, 1).full && shelf.list(0) == [id(9)]);
}

#[test]
fn an_old_order_to_drop_is_overruled_from_another_session() {
    let mut old = Shelf::open(&FakeDisk::new());
    let mut new = Shelf { supplies: None, ..old.for_user(2) };
    let mirror = Identity::generate(&mut Rng::seeded(1));
    new.session = Initiator::new(&old.worker, mirror.public(), &mut new.rng).unwrap();
    old.write(1, 1, 0);
    new.write(1, 1, 0);
    assert_eq!((old.give_up(1), new.list(0)), (Vec::new(), vec![id(1)]));
}
