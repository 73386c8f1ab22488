//! The client's side: downloads results and uploads inputs.

mod cuts;
mod download;
mod early;
pub mod packing;
mod reader;
pub mod spool;

pub use crate::last_lines::Start;

use crate::last_lines::Search;
use early::{Early, IsOver};
use reader::Reader;
use sealrun_archive::{At, Error, Filter, Saved, Summary};
use sealrun_link::{Link, LinkConfig};
use sealrun_protocol::{
    Address, Envelope, Identity, JobId, codec,
    job::{Blob, Part},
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
    reading::{Loading, Package},
    sequence::Sequence,
    wire::Message,
};
use std::{
    collections::HashMap,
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
    pub job: JobId,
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
    /// A download keeps its job's entry too, so that no head start begins beside it.
    early: Mutex<HashMap<JobId, Weak<IsOver>>>,
    inbox: Inbox,
    locate: OnceLock<Locate>,
}

impl Transfers {
    pub fn new(identity: Arc<Identity>, link: LinkConfig) -> Self {
        let (config, own) = (link.clone(), identity.clone());
        let transfers =
            Self::with_link(own, move || Link::connect_early(link, identity, Lane::Bulk));
        transfers.0.exchange.allow_side_links(config);
        transfers
    }

    /// For a link of the caller's making. `connect` is called at the first transfer.
    pub fn with_link(
        identity: Arc<Identity>,
        connect: impl FnOnce() -> Link + Send + 'static,
    ) -> Self {
        Self(Arc::new(Inner {
            exchange: Exchange::new(identity, Box::new(connect)),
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
        result: &Arc<Package>,
        from: &Sources,
        dir: &Path,
        mut progress: impl FnMut(Progress) + Send,
    ) -> Result<Saved, Error> {
        let (fetch, early) = (|| self.fetch(&result.sequence, from), self.early(from.job, dir));
        let (all, kept) = ((result, &Filter::All), early.close().await.then_some(&early));
        let mut saved = download::download(fetch(), all, dir, kept, &mut progress).await;
        // The files may still fit without the early segments, which the mirrors have too.
        if kept.is_some() && saved.as_ref().is_err_and(Error::is_lack_of_room) {
            early.remove().await;
            saved = download::download(fetch(), all, dir, None, progress).await;
        }
        self.0.inbox.remove(result.sequence.root());
        if saved.is_ok() && kept.is_some() {
            early.remove().await;
        }
        saved
    }

    /// The same for some of its files. It pulls only the chunks that hold them.
    pub async fn download_only(
        &self,
        files: (&Arc<Package>, &Filter),
        from: &Sources,
        dir: &Path,
        progress: impl FnMut(Progress) + Send,
    ) -> Result<Saved, Error> {
        download::download(self.fetch(&files.0.sequence, from), files, dir, None, progress).await
    }

    /// Gives a later [`Self::download`] into `dir` a head start, with blobs that are likely to be
    /// part of the result. `progress` gets each number of bytes that is added.
    pub async fn download_early(
        &self,
        blobs: Vec<Blob>,
        from: &Sources,
        dir: &Path,
        progress: impl FnMut(u64) + Send,
    ) -> Result<(), Error> {
        let mut fetch = Fetch::new(&self.0.exchange, from.worker, Sequence::of(&blobs).into());
        // The worker's uplink is busy with the mirrors.
        from.mirrors.iter().for_each(|&mirror| fetch.add_source(mirror, false));
        // A segment is announced once it is whole, and a blob as soon as it is begun.
        if blobs.iter().any(|blob| !blob.chunks.is_empty()) {
            fetch.expect_growth();
        }
        self.early(from.job, dir).pull(fetch, blobs, progress).await
    }

    /// Deletes what [`Self::download_early`] has fetched, once no outcome can name it.
    pub async fn discard_early(&self, job: JobId, dir: &Path) {
        let early = self.early(job, dir);
        if early.close().await {
            early.remove().await;
        }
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
        let sequence = Arc::new(Sequence::new([(id, blob.len)]));
        self.fetch(&sequence, from)
            .run(&pieces(0..sequence.pieces()), Arc::new(keep), |_, _| {})
            .await
    }

    /// The listing, and each stream that is at most `limit` bytes, without fetching the files.
    /// With the outcome's `excerpts`, that takes a piece or two, or none, in place of whole chunks.
    pub async fn summary(
        &self,
        result: &Arc<Package>,
        excerpts: &[Option<Part>; 2],
        from: &Sources,
        limit: u64,
    ) -> Result<Summary, Error> {
        let _permit =
            reserve_reader(if result.has_listing() { 0 } else { result.payload.size() }).await;
        let mut reader =
            Reader::open(self.fetch(&result.sequence, from), result, &Filter::Names).await?;
        let spans = reader.listing.streams.clone();
        let [stdout_len, stderr_len] = spans.clone().map(|span| span.end - span.start);
        let mut streams = [None, None];
        for (index, span) in spans.into_iter().enumerate() {
            streams[index] = match excerpts[index] {
                _ if span.end - span.start > limit => None,
                Some(Part::Bytes(ref bytes)) => Some(bytes.clone()),
                Some(Part::Hashed(len, hash)) if result.payload.blob().is_some() => {
                    let part = result.excerpted(span.start, len, hash)?;
                    Some(Loading::run(result, vec![part], &mut reader.remote).await?)
                }
                _ => Some(reader.bytes(span).await?),
            };
        }
        let manifest = Arc::into_inner(reader.listing.manifest).expect("nothing has shared it");
        let [stdout, stderr] = streams;
        Ok(Summary { stdout, stderr, stdout_len, stderr_len, files: manifest.into_files() })
    }

    /// The paths of the files, folders and links that a download with this filter would save.
    pub async fn names(
        &self,
        (result, filter): (&Arc<Package>, &Filter),
        from: &Sources,
    ) -> Result<Vec<String>, Error> {
        let _permit = reserve_reader(result.payload.size()).await;
        let reader =
            Reader::open(self.fetch(&result.sequence, from), result, &Filter::Names).await?;
        let selection = filter.select(&reader.listing.manifest)?;
        let paths = selection.manifest.files().iter().map(|it| String::from_utf8_lossy(&it.path));
        Ok(paths.map(String::from).collect())
    }

    /// Passes on both streams, however long, with the offset of each part, and without fetching the
    /// files. All that is passed on has been verified.
    pub async fn streams(
        &self,
        result: &Arc<Package>,
        from: &Sources,
        starts: [Start; 2],
        mut sink: impl FnMut(Stream, u64, &[u8]) -> io::Result<()> + Send,
    ) -> Result<(), Error> {
        let _permit = reserve_reader(result.payload.size()).await;
        let mut reader =
            Reader::open(self.fetch(&result.sequence, from), result, &Filter::Streams).await?;
        let spans = reader.listing.streams.clone();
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
        self.0.inbox.remove(result.sequence.root());
        Ok(())
    }

    pub(crate) fn exchange(&self) -> &Exchange {
        &self.0.exchange
    }

    fn early(&self, job: JobId, dir: &Path) -> Early {
        let mut all = self.0.early.lock().expect("no panic under this lock");
        all.retain(|_, is_over| is_over.strong_count() > 0);
        let is_over = all.get(&job).and_then(Weak::upgrade).unwrap_or_default();
        all.insert(job, Arc::downgrade(&is_over));
        Early::new(dir, job, is_over)
    }

    fn fetch(&self, sequence: &Arc<Sequence>, from: &Sources) -> Fetch {
        let mut fetch = Fetch::new(&self.0.exchange, from.worker, sequence.clone());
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
