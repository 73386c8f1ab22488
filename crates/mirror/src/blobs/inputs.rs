//! How an input comes under its worker's name without crossing that worker's line.
//!
//! The worker names a user as its *supplier*, who then stores the pieces. What that user has left
//! in their tray is adopted, and a tray adopts what the worker has cached.

use super::{Blobs, catalog::Key};
use lru::LruCache;
use sealrun_protocol::{
    Address,
    blob::runs,
    left::{is_tray, tray},
};
use sealrun_transfer::{
    answer::ReadPieces,
    pieces::subtract,
    wire::{Item, Order, Retention},
};
use std::{io, num::NonZero, time::Duration};

/// A supplier who is turned away tells the worker, which then names them again.
const REMEMBERED: NonZero<usize> = NonZero::new(1 << 17).unwrap();

/// Who may store each blob beside its worker, and how many pieces that has.
pub struct Suppliers(LruCache<Key, (Address, u32)>);

impl Default for Suppliers {
    fn default() -> Self {
        Self(LruCache::sparse(REMEMBERED))
    }
}

impl Suppliers {
    /// Takes an item of the worker's own.
    pub fn note(&mut self, worker: Address, item: Item) {
        match item.supplier.filter(|_| item.retention == Retention::Keep && !is_tray(&worker)) {
            Some(user) => self.0.put((worker, item.blob), (user, item.count)),
            None => self.0.pop(&(worker, item.blob)),
        };
    }

    pub fn allow(&mut self, user: Address, worker: Address, item: Item) -> bool {
        self.0.get(&(worker, item.blob)) == Some(&(user, item.count))
    }
}

/// The part of an order that a supplier may give.
pub fn of_supplier(Order { stamp, items, piece, more, .. }: Order) -> Order {
    let plain = |item: &Item| Item::new(item.blob, item.count, Retention::Keep);
    Order { stamp, items: items.iter().map(plain).collect(), piece, more, ..Order::default() }
}

impl Blobs {
    /// Gives `owner` the pieces of an input that are here under its other name. It blocks.
    pub(super) fn adopt(&self, owner: Address, item: Item, now: Duration) -> io::Result<()> {
        let from = match is_tray(&owner) {
            true => self.catalog().worker_of(owner),
            false => item.supplier.map(|user| tray(owner, user)),
        };
        let source = from.and_then(|from| self.catalog().get(from, item.blob));
        // A second name would keep a result past its deletion.
        let Some(source) = source.filter(|it| it.readers.is_none()) else { return Ok(()) };
        let mut new = source.stored.try_held()?;
        let mut catalog = self.catalog();
        let fits = !new.is_empty() && catalog.admit(owner, item, true, now);
        let Some(own) = catalog.get(owner, item.blob).filter(|_| fits) else { return Ok(()) };
        drop(catalog);
        // Its user is about to be told that it is safe to go, and only they could mend it.
        if is_tray(&owner) && own.stored.try_held()?.is_empty() {
            source.stored.verify();
        }
        own.stored.link(&source.stored, item.count)?;
        let mut held = own.stored.try_held()?;
        subtract(&mut new, &held);
        for run in new.into_iter().flat_map(runs) {
            if self.catalog().may_write(run.len() as u32) {
                held = own.stored.write(item.count, &source.stored.read(run))?;
            }
        }
        self.catalog().written(owner, item.blob, &held);
        Ok(())
    }
}
