//! Carries out workers' orders. All that is waiting is written before any of it is synced, and
//! each worker gets one report.

use super::{Blobs, Want, inputs::of_supplier, lock};
use bytes::Bytes;
use sealrun_protocol::{
    Address, BlobId, Envelope, Rng, SessionId,
    blob::MAX_PIECES,
    left::{is_tray, tray},
    policy::date_of,
    route::{Datagram, Route},
    session::{DataDigest, Opening, Responder, Sealed, SessionError},
    timers::UNPLACED_FOR,
};
use sealrun_storage::is_failed_sync;
use sealrun_transfer::{
    piece_file::MAX_SEALED_BYTES,
    pieces::{Piece, Pieces, covers},
    stored::{Stored, Unsynced},
    wire::{
        self, Fetch, Holding, Item, MAX_FETCHES, MAX_ORDER_ITEMS, MAX_SPANS, Moment, Need, Order,
        Readers, Report, Retention, Spans,
    },
};
use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

const SESSIONS: usize = 4096;
/// Orders that wait for their session's next one. Beyond this many, 6 MiB, none waits.
const MAX_WAITING: usize = 48;
/// In one report, which must fit in a message.
const MAX_FAILED: usize = 64;

pub struct Call {
    pub from: Route,
    pub sealed: Sealed,
    pub opening: Option<Opening>,
    pub data: Bytes,
}

/// Its calls block. They fail only if a sync does, and the mirror must then stop.
pub struct Writer {
    blobs: Blobs,
    sessions: Responder<()>,
    waiting: Vec<Waiting>,
    rng: Rng,
}

struct Waiting {
    session: SessionId,
    since: Duration,
    order: Order,
    data: Bytes,
}

/// A batch of calls that waits for [`Writer::sync`].
#[must_use]
#[derive(Default)]
pub struct Written {
    sessions: BTreeMap<SessionId, Work>,
    /// For callers whose session is unknown.
    refusals: Vec<Datagram>,
    now: Duration,
}

/// One session's orders in a batch.
struct Work {
    from: Route,
    worker: Address,
    /// The caller, if that is a user who stores the worker's inputs.
    supplier: Option<Address>,
    stamp: u64,
    list: Option<BlobId>,
    changes: BTreeMap<BlobId, Change>,
    begun: Vec<Begun>,
    unfetched: Option<Vec<BlobId>>,
    wants_digest: bool,
    reread: Option<u64>,
    need: Option<Need>,
}

/// What those orders ask for one blob.
struct Change {
    item: Item,
    knows_of: Option<Moment>,
    /// The list that `item` names.
    readers: Option<Readers>,
    pieces: Vec<Piece>,
    fetch: Option<Fetch>,
}

/// What is left to do for one blob.
enum Begun {
    Done(Holding),
    Dropped(Item),
    Failed(BlobId),
    Written(Item, Arc<Stored>, Unsynced),
}

impl Writer {
    /// Make all of a mirror's writers before any of them writes.
    pub fn new(blobs: Blobs, mut rng: Rng) -> Self {
        blobs.catalog().moments.now.run = rng.u64();
        Self {
            sessions: Responder::new(blobs.identity.clone(), SESSIONS),
            waiting: Vec::new(),
            blobs,
            rng,
        }
    }

    pub fn write(&mut self, calls: Vec<Call>, now: Duration) -> io::Result<Written> {
        let mut batch = Written { now, ..Written::default() };
        calls.into_iter().for_each(|call| self.read(call, &mut batch, now));
        self.waiting.retain(|waiting| now < waiting.since + UNPLACED_FOR);
        for Work { worker, supplier, changes, begun, unfetched, .. } in batch.sessions.values_mut()
        {
            // Room that a batch frees serves the rest of it.
            let is_drop = |change: &Change| change.item.retention == Retention::Drop;
            let (drops, rest): (Vec<_>, _) =
                std::mem::take(changes).into_values().partition(is_drop);
            for mut change in drops.into_iter().chain(rest) {
                let key = (*worker, change.item.blob);
                // Left out of the report, it is asked about again by a worker that still means it.
                let takes_away = is_drop(&change) || self.is_backdated(key, &change);
                if takes_away && !self.is_current(key, change.knows_of) {
                    continue;
                }
                if change.fetch.take_if(|_| lock(&self.blobs.copier).has_failed(key, now)).is_some()
                {
                    unfetched.get_or_insert_default().push(key.1);
                }
                let failed = (!is_drop(&change)).then_some(Begun::Failed(key.1));
                let outcome =
                    unless_sync_failed(*worker, self.begin(*worker, *supplier, change, now))?;
                begun.extend(outcome.or(failed));
                if supplier.is_none() {
                    self.note_order(key);
                }
            }
        }
        let begun = batch.sessions.values().flat_map(|work| &work.begun);
        let written = begun.filter_map(|begun| match begun {
            Begun::Written(_, _, unsynced) => Some(unsynced),
            Begun::Done(_) | Begun::Dropped(_) | Begun::Failed(_) => None,
        });
        // The first is about to be synced anyway.
        written.skip(1).for_each(Unsynced::start_writing);
        Ok(batch)
    }

    /// Each worker's report is passed to `send` as soon as what it says is durable.
    pub fn sync(&mut self, batch: Written, mut send: impl FnMut(Datagram)) -> io::Result<()> {
        batch.refusals.into_iter().for_each(&mut send);
        for (id, work) in batch.sessions {
            let Work { from, worker, supplier, stamp, list: list_from, begun, unfetched, .. } =
                work;
            if begun.iter().any(|begun| matches!(begun, Begun::Dropped(_))) {
                let folder = self.blobs.catalog().folder_of(worker);
                unless_sync_failed(worker, folder.sync_names())?;
            }
            let most = if supplier.is_some() { 0 } else { MAX_ORDER_ITEMS };
            let list = |from| self.blobs.catalog().list(worker, from).take(most).collect();
            let listed = list_from.map(|from| (from, list(from)));
            let (mut reports, mut spans) = (Vec::new(), 0);
            let reread = supplier.is_none().then(|| self.blobs.reread([worker; 2], work.reread));
            let moment = self.blobs.catalog().moments.now;
            let blank = Report { stamp, moment, unfetched, reread, ..Report::default() };
            let mut report = Report { listed, ..blank.clone() };
            for begun in begun {
                let holding = match self.finish(worker, begun)? {
                    Ok(holding) => holding,
                    Err(blob) => {
                        // Any more are named once they are asked about again.
                        report.failed.extend((report.failed.len() < MAX_FAILED).then_some(blob));
                        continue;
                    }
                };
                // Each report must fit in a message.
                spans += holding.pieces.0.len();
                if report.holdings.len() == MAX_ORDER_ITEMS || spans > MAX_SPANS {
                    reports.push(std::mem::replace(&mut report, blank.clone()));
                    spans = holding.pieces.0.len();
                }
                report.holdings.push(holding);
            }
            report.digest = work.wants_digest.then(|| {
                let catalog = self.blobs.catalog();
                let whole = catalog
                    .stock(worker, BlobId::default())
                    .filter(|it| it.is_whole && it.held.readers.is_some());
                wire::digest(whole.map(|it| (it.held.blob, it.count)))
            });
            let need = work.need.filter(|_| !is_tray(&worker));
            report.turn = need.map(|need| self.blobs.catalog().queue(worker, need, batch.now));
            let Some(session) = self.sessions.get_mut(&id) else { continue };
            for report in reports.into_iter().chain([report]) {
                send(Datagram::new(from, session.seal(&report, DataDigest::NONE, &mut self.rng)));
            }
        }
        Ok(())
    }

    fn is_current(&self, key: (Address, BlobId), knows_of: Option<Moment>) -> bool {
        let catalog = self.blobs.catalog();
        catalog.moments.is_current(key, knows_of) || catalog.get(key.0, key.1).is_none()
    }

    /// An older list of readers may no longer let anybody read.
    fn is_backdated(&self, (worker, blob): (Address, BlobId), change: &Change) -> bool {
        let date = |readers: &Readers| date_of(&readers.list()[0]);
        let held = || self.blobs.catalog().get(worker, blob)?.readers;
        change.readers.as_ref().is_some_and(|new| held().is_some_and(|old| date(new) < date(&old)))
    }

    fn note_order(&self, key: (Address, BlobId)) {
        let mut catalog = self.blobs.catalog();
        let is_held = !is_tray(&key.0) && catalog.get(key.0, key.1).is_some();
        catalog.moments.note_order(key, is_held);
    }

    fn read(&mut self, call: Call, batch: &mut Written, now: Duration) {
        let Call { from, sealed, opening, data } = call;
        let (id, digest) = (sealed.session, DataDigest::of(&data));
        let (caller, order) =
            match self.sessions.open::<Order>((sealed, opening), digest, &mut self.rng, |_| ()) {
                Ok((session, order)) => (session.address(), order),
                Err(SessionError::NoSession) => {
                    return batch
                        .refusals
                        .push(Datagram::new(from, Envelope::NoSession(id).encode()));
                }
                Err(error) => return tracing::debug!(%error, "dropped an order"),
            };
        let (worker, supplier) = match (order.supplies, order.left_for) {
            (Some(worker), _) if !is_tray(&worker) => (worker, Some(caller)),
            (_, absent) => (absent.map_or(caller, |absent| tray(absent, caller)), None),
        };
        if order.more && self.waiting.len() < MAX_WAITING {
            return self.waiting.push(Waiting { session: id, since: now, order, data });
        }
        let (stamp, list, changes, begun, unfetched, wants_digest, reread, need) =
            Default::default();
        let new = Work {
            from,
            worker,
            supplier,
            stamp,
            list,
            changes,
            begun,
            unfetched,
            wants_digest,
            reread,
            need,
        };
        let work = batch.sessions.entry(id).or_insert(new);
        work.from = from;
        let earlier = self.waiting.extract_if(.., |waiting| waiting.session == id);
        earlier.for_each(|waiting| work.add(waiting.order, waiting.data));
        work.add(order, data);
    }

    fn begin(
        &self,
        worker: Address,
        supplier: Option<Address>,
        change: Change,
        now: Duration,
    ) -> io::Result<Begun> {
        let Change { mut item, readers, mut pieces, fetch, .. } = change;
        // This comes before the look at its pieces, which a read that has ended has corrected.
        item.reread = item.reread.filter(|_| !self.blobs.awaits_reread(worker, item));
        let done = |held: &Pieces, full| Ok(Begun::Done(holding(item, held, full)));
        if supplier.is_none() {
            self.blobs.catalog().suppliers.note(worker, item);
        }
        if item.retention == Retention::Drop {
            // Its user may only stop sending a left input.
            return match !is_tray(&worker) && self.blobs.remove(worker, item.blob)? {
                true => Ok(Begun::Dropped(item)),
                false => done(&Pieces::new(), false),
            };
        }
        if let Some(readers) = &readers {
            lock(&self.blobs.copier).set_readers((worker, item.blob), readers);
        }
        if pieces.is_empty() && item.count <= MAX_PIECES {
            self.blobs.adopt(worker, item, now)?;
        }
        let mut catalog = self.blobs.catalog();
        if supplier.is_some_and(|user| !catalog.suppliers.allow(user, worker, item)) {
            return done(&Pieces::new(), true);
        }
        let fits = item.count <= MAX_PIECES
            && (pieces.is_empty() || catalog.may_write(pieces.len() as u32))
            && catalog.admit(worker, item, !pieces.is_empty(), now);
        let held = catalog.get(worker, item.blob);
        drop(catalog);
        if let Some(Fetch { sources, pieces, urgency, .. }) = fetch.filter(|_| fits) {
            let (mut pieces, readers) = (pieces.pieces(), readers.clone());
            pieces.remove(item.count..u32::MAX);
            self.blobs.want(Want { owner: worker, item, pieces, sources, readers, urgency });
        }
        let Some(held) = held else { return done(&Pieces::new(), !fits) };
        if let Some(readers) = readers.filter(|new| held.readers.as_ref() != Some(new)) {
            self.blobs.change_readers((worker, item.blob), &readers, |_| true)?;
        }
        self.blobs.note_spare(worker, item);
        let stored = held.stored;
        if !fits || pieces.is_empty() {
            return done(&stored.try_held()?, !fits);
        }
        pieces.sort_by_key(|piece| piece.0);
        match unless_sync_failed(worker, stored.begin_write(item.count, &pieces))? {
            Some(unsynced) => Ok(Begun::Written(item, stored, unsynced)),
            None => done(&stored.try_held()?, true),
        }
    }

    /// The inner error names a blob that it has failed to store.
    fn finish(&self, worker: Address, begun: Begun) -> io::Result<Result<Holding, BlobId>> {
        Ok(match begun {
            Begun::Done(holding) => Ok(holding),
            Begun::Failed(blob) => Err(blob),
            Begun::Dropped(item) => Ok(holding(item, &Pieces::new(), false)),
            Begun::Written(item, stored, unsynced) => {
                let Some(held) = unless_sync_failed(worker, stored.sync(unsynced))? else {
                    return Ok(Err(item.blob));
                };
                self.blobs.catalog().written(worker, item.blob, &held);
                Ok(holding(item, &held, false))
            }
        })
    }
}

impl Work {
    fn add(&mut self, order: Order, data: Bytes) {
        self.list = order.list.or(self.list);
        let order = if self.supplier.is_some() { of_supplier(order) } else { order };
        self.reread = order.reread.or(self.reread);
        self.stamp = self.stamp.max(order.stamp);
        let mut piece = order.piece.filter(|_| data.len() <= MAX_SEALED_BYTES).zip(Some(data));
        let lists =
            order.readers.iter().take(MAX_ORDER_ITEMS).filter_map(|list| Readers::new(list));
        let lists = BTreeMap::from_iter(lists.map(|readers| (readers.digest(), readers)));
        self.need = order.need.or(self.need);
        self.wants_digest |= order.wants_digest == Some(true);
        let fetches = order.fetches.into_iter().flatten().take(MAX_FETCHES);
        let mut fetches = BTreeMap::from_iter(fetches.map(|fetch| (fetch.blob, fetch)));
        for item in order.items.into_iter().take(MAX_ORDER_ITEMS) {
            let (knows_of, readers, pieces, fetch) = Default::default();
            let new = Change { item, knows_of, readers, pieces, fetch };
            let change = self.changes.entry(item.blob).or_insert(new);
            let named = item.readers.and_then(|digest| lists.get(&digest)).cloned();
            change.readers = named.or(change.readers.take());
            change.item = Item { readers: change.readers.as_ref().map(Readers::digest), ..item };
            change.knows_of = order.knows_of;
            change.fetch = fetches.remove(&item.blob).or(change.fetch.take());
            change.pieces.extend(piece.take());
        }
    }
}

fn holding(item: Item, held: &Pieces, full: bool) -> Holding {
    let full = full && !covers(held, 0..item.count);
    Holding {
        blob: item.blob,
        pieces: Spans::of(held),
        full,
        readers: item.readers,
        reread: item.reread,
    }
}

/// Any other failure may pass. A blob that it concerns gets no holding, and so is asked about
/// again: a disk that cannot say what it holds must not be reported as holding nothing.
pub(super) fn unless_sync_failed<T>(
    worker: Address,
    result: io::Result<T>,
) -> io::Result<Option<T>> {
    match result {
        Err(error) if !is_failed_sync(&error) => {
            tracing::warn!(%worker, %error, "cannot store a blob");
            Ok(None)
        }
        other => other.map(Some),
    }
}
