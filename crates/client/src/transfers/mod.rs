//! The client's side: downloads results and uploads inputs.

mod download;
mod early;
pub mod packing;
mod reader;
mod upload;

pub use crate::last_lines::Start;

use crate::last_lines::Search;
use early::Early;
use reader::Reader;
use sealrun_archive::{At, Error, Manifest, Saved, Summary};
use sealrun_link::{Link, LinkConfig};
use sealrun_protocol::{
    Address, BlobId, Envelope, Hash, Identity,
    blob::Shape,
    codec,
    job::{Blob, Excerpt, Part, Payload},
    limits::PIECE_BYTES,
    message::Stream,
    route::{Delivery, Lane},
};
use sealrun_transfer::{
    exchange::Exchange,
    fetch::{Fetch, Locate},
    inbox::Inbox,
    memory::reserve_reader,
    pieces::{Piece, pieces},
    server::{Lookup, ReadPieces},
    wire::Message,
};
use std::{
    collections::HashMap,
    convert::Infallible,
    future::pending,
    io,
    ops::Range,
    path::Path,
    sync::{Arc, Mutex, OnceLock, Weak},
};

/// Opens its connection on first use, and any number of transfers share it.
///
/// A transfer never gives up on the network. Bound it with a timeout, drop it to stop, and call
/// again to resume. A download ends with [`Error::Nowhere`] if every source says that it lacks it.
#[derive(Clone)]
pub struct Transfers(Arc<Inner>);

/// Where a result can be had. The worker is asked only for what no mirror gives.
#[derive(Clone)]
pub struct Sources {
    pub worker: Address,
    pub mirrors: Vec<Address>,
    /// Those that the outcome names. The others are then asked only for what these do not give.
    pub holders: Vec<Address>,
    /// Earlier keys by which they may still know this user.
    pub former_keys: Vec<Arc<Identity>>,
}

/// In bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub done: u64,
    pub total: u64,
    /// What crossed the network in this call, repeats included.
    pub received: u64,
    /// Until the next report, only this machine's disk is at work.
    pub is_on_disk: bool,
}

struct Inner {
    exchange: Exchange,
    spools: Spools,
    /// By content. A download keeps its entry too, so that no head start begins beside it.
    early: Mutex<HashMap<Hash, Weak<Early>>>,
    inbox: Inbox,
    locate: OnceLock<Locate>,
}

/// The uploads under way.
type Spools = Arc<Mutex<HashMap<BlobId, Weak<upload::Spool>>>>;

impl Transfers {
    pub fn new(identity: Arc<Identity>, link: LinkConfig) -> Self {
        Self::with_link(identity.clone(), move || Link::connect_early(link, identity, Lane::Bulk))
    }

    /// For a link of the caller's making. `connect` is called at the first transfer.
    pub fn with_link(
        identity: Arc<Identity>,
        connect: impl FnOnce() -> Link + Send + 'static,
    ) -> Self {
        let spools = Spools::default();
        let served = spools.clone();
        let lookup: Lookup = Arc::new(move |_, blob, _| {
            let spool = served.lock().expect("no panic under this lock").get(&blob)?.upgrade();
            Some(spool? as Arc<dyn ReadPieces>)
        });
        Self(Arc::new(Inner {
            exchange: Exchange::new(identity, Box::new(connect), lookup),
            spools,
            early: Mutex::default(),
            inbox: Inbox::default(),
            locate: OnceLock::new(),
        }))
    }

    /// Lets a download that stands still find mirrors that its [`Sources`] lack.
    pub fn locate_with(&self, locate: Locate) {
        self.0.locate.get_or_init(|| locate);
    }

    /// Opens the connection now, for a transfer that is likely to follow. Must be called inside tokio.
    pub fn dial(&self) {
        self.0.exchange.link();
    }

    /// Takes a piece that a worker has pushed to the client's control link, for the transfer that
    /// follows its outcome. Returns false for any other delivery. Must be called inside tokio.
    pub fn accept(&self, delivery: &Delivery) -> bool {
        let push = (!delivery.data.is_empty()).then(|| Envelope::decode(&delivery.head));
        let Some(Ok(Envelope::Bulk(bytes))) = push else { return false };
        let Ok(Message::Push(blob, index)) = codec::decode(&bytes) else { return false };
        self.0.inbox.handle_push(blob, (index, delivery.data.clone()));
        true
    }

    /// Saves a result in `dir`, as [`Inline::unpack`](sealrun_archive::Inline::unpack) does.
    /// Whatever is already there and matches the signed hashes is not fetched again.
    pub async fn download(
        &self,
        blob: &Blob,
        from: &Sources,
        dir: &Path,
        progress: impl FnMut(Progress) + Send,
    ) -> Result<Saved, Error> {
        let saved =
            download::download(self.fetch(blob, from), blob, dir, self.early(blob), progress).await;
        self.0.inbox.remove(blob.id);
        saved
    }

    /// Gives a later [`Self::download`] into `dir` a head start, with what the mirrors have of a
    /// result that is still being stored. It never ends: keep it until that download has begun.
    pub async fn download_early(&self, blob: &Blob, from: &Sources, dir: &Path) -> Infallible {
        let early = self.early(blob);
        let mut fetch = Fetch::new(&self.0.exchange, from.worker, blob.id, blob.len);
        // The worker's uplink is busy with the mirrors.
        from.mirrors.iter().for_each(|&mirror| fetch.add_source(mirror, false));
        fetch.expect_growth();
        if let Err(error) = early.clone().run(fetch, blob, dir).await {
            // The download will meet this again if it matters.
            tracing::debug!(%error, "an early download has stopped");
        }
        pending().await
    }

    /// Deletes what a running [`Self::download_early`] has fetched, once no outcome can sign it.
    pub async fn discard_early(&self, blob: &Blob) {
        let early = self.early(blob);
        sealrun_storage::on_disk(move || early.discard()).await;
    }

    /// Pulls a small result into memory, as far as there is room, for a download that may follow.
    pub async fn prefetch(&self, blob: &Blob, from: &Sources) -> Result<(), Error> {
        let (inbox, id) = (self.0.inbox.clone(), blob.id);
        let runtime = tokio::runtime::Handle::current();
        // The download checks them.
        let keep = move |batch: &[Piece]| {
            let _inside = runtime.enter();
            batch.iter().for_each(|piece| inbox.keep(id, piece.clone()));
            Ok(Vec::new())
        };
        let all = pieces(0..Shape::of(blob)?.pieces());
        self.fetch(blob, from).run(&all, Arc::new(keep), |_, _| {}).await
    }

    /// The listing, and each stream that is at most `limit` bytes, without fetching the files.
    /// With the outcome's `excerpt`, that takes a piece or two, or none, in place of whole chunks.
    pub async fn summary(
        &self,
        blob: &Blob,
        excerpt: Option<&Excerpt>,
        from: &Sources,
        limit: u64,
    ) -> Result<Summary, Error> {
        let is_quoted = excerpt.is_some_and(|it| matches!(it.listing, Part::Bytes(_)));
        let _permit = reserve_reader(if is_quoted { 0 } else { blob.len }).await;
        let mut reader = Reader::new(self.fetch(blob, from), blob)?;
        let manifest = match excerpt {
            Some(excerpt) => Manifest::decode(&reader.part(0, &excerpt.listing).await?, blob.len)?,
            None => reader.manifest().await?,
        };
        let [stdout_len, stderr_len] = manifest.streams().map(|span| span.end - span.start);
        let mut streams = [None, None];
        for (index, span) in manifest.streams().into_iter().enumerate() {
            streams[index] = match excerpt.and_then(|it| it.streams[index].as_ref()) {
                _ if span.end - span.start > limit => None,
                Some(part) => Some(reader.part(span.start, part).await?),
                None => Some(reader.bytes(span).await?),
            };
        }
        let [stdout, stderr] = streams;
        Ok(Summary { stdout, stderr, stdout_len, stderr_len, files: manifest.into_files() })
    }

    /// Passes on both streams, however long, with the offset of each part, and without fetching the
    /// files. All that is passed on has been verified.
    pub async fn streams(
        &self,
        blob: &Blob,
        from: &Sources,
        starts: [Start; 2],
        mut sink: impl FnMut(Stream, u64, &[u8]) -> io::Result<()> + Send,
    ) -> Result<(), Error> {
        let _permit = reserve_reader(blob.len).await;
        let mut reader = Reader::new(self.fetch(blob, from), blob)?;
        let spans = reader.manifest().await?.streams();
        for stream in [Stream::Stdout, Stream::Stderr] {
            let Range { start, end } = spans[stream as usize];
            let mut search = Search::new(starts[stream as usize], end - start);
            while let Some(span) = search.wanted(PIECE_BYTES as u64) {
                let bytes = reader.bytes(start + span.start..start + span.end).await?;
                search.take(span, &bytes);
            }
            let mut offset = search.start;
            let pass = |bytes: &[u8]| {
                offset += bytes.len() as u64;
                sink(stream, offset - bytes.len() as u64, bytes).at("the job's output")
            };
            reader.read(start + search.start..end, pass).await?;
        }
        self.0.inbox.remove(blob.id);
        Ok(())
    }

    /// Offers the inputs that [`packing::pack`] left in `spool`, until the worker
    /// says that it has them all. That is only a hint: the receipt is the proof.
    ///
    /// A worker takes inputs only for a request that it has seen, so run this beside the
    /// submission, and drop it when the receipt comes.
    pub async fn upload(
        &self,
        blob: &Blob,
        spool: &Path,
        worker: Address,
        progress: impl FnMut(Progress) + Send,
    ) -> Result<(), Error> {
        self.spool(blob, spool)?.offer(&self.0.exchange, worker, progress).await
    }

    /// Whoever reads from it adds to the progress of its [`Self::upload`].
    pub(crate) fn spool(&self, blob: &Blob, path: &Path) -> Result<Arc<upload::Spool>, Error> {
        let mut spools = self.0.spools.lock().expect("no panic under this lock");
        spools.retain(|_, spool| spool.strong_count() > 0);
        let shared = spools.get(&blob.id).and_then(Weak::upgrade);
        let spool = shared.map_or_else(|| upload::Spool::new(blob, path), Ok)?;
        spools.insert(blob.id, Arc::downgrade(&spool));
        Ok(spool)
    }

    pub(crate) fn exchange(&self) -> &Exchange {
        &self.0.exchange
    }

    fn early(&self, blob: &Blob) -> Arc<Early> {
        let content = Payload::Blob(blob.clone()).content();
        let mut all = self.0.early.lock().expect("no panic under this lock");
        all.retain(|_, early| early.strong_count() > 0);
        let early = all.get(&content).and_then(Weak::upgrade).unwrap_or_default();
        all.insert(content, Arc::downgrade(&early));
        early
    }

    fn fetch(&self, blob: &Blob, from: &Sources) -> Fetch {
        let mut fetch = Fetch::new(&self.0.exchange, from.worker, blob.id, blob.len);
        let is_named = from.mirrors.iter().any(|mirror| from.holders.contains(mirror));
        for mirror in &from.mirrors {
            fetch.add_source(*mirror, is_named && !from.holders.contains(mirror));
        }
        fetch.add_source(from.worker, true);
        (fetch.gives_up, fetch.inbox) = (true, Some(self.0.inbox.clone()));
        fetch.locate = self.0.locate.get().cloned();
        fetch.former_keys.clone_from(&from.former_keys);
        fetch
    }
}
