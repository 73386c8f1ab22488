//! A whole result, from its pieces straight into its files.

use super::{Progress, early::Early, reader::manifest};
use futures_util::{StreamExt, stream};
use sealrun_archive::{Error, Saved, Staging, hash_chunk};
use sealrun_protocol::{
    Hash,
    blob::Shape,
    job::{Blob, Payload},
    limits::PIECE_BYTES,
};
use sealrun_storage::{direct::BLOCK_BYTES, on_disk, on_thread};
use sealrun_transfer::{
    fetch::{Fetch, Sink},
    pieces::{Piece, Pieces, pieces, subtract},
    seal::Opener,
};
use std::{
    path::Path,
    pin::pin,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::timeout;

/// Chunks that are read back and hashed at once.
const READ_BACK_THREADS: usize = 4;

/// One write can make thousands of files. Meanwhile the caller is told this often that work goes on.
const HEARTBEAT: Duration = Duration::from_secs(1);

struct Download<'a, F> {
    fetch: Fetch,
    blob: &'a Blob,
    shape: Shape,
    staging: Arc<Staging>,
    progress: F,
}

/// A chunk is vouched for in one of two ways: all its pieces pass through one [`Opener`], or it is
/// read back from the disk and hashed.
pub async fn download(
    mut fetch: Fetch,
    blob: &Blob,
    dir: &Path,
    early: Arc<Early>,
    mut progress: impl FnMut(Progress) + Send,
) -> Result<Saved, Error> {
    let shape = Shape::of(blob)?;
    progress(Progress { total: blob.len, ..Progress::default() });
    let (head_start, to) = (early.clone(), dir.to_owned());
    let taken_over = on_thread(move || head_start.hand_over(shape, &to));
    let beat = || progress(Progress { total: blob.len, ..Progress::default() });
    let taken_over = with_heartbeat(taken_over, beat).await;
    let (mut wanted, opener) = (pieces(0..shape.pieces()), Arc::new(Opener::new(blob)?));
    let (staging, written) = match taken_over {
        Some(taken_over) => taken_over,
        None => start(&mut fetch, &opener, blob, dir, &mut progress).await?,
    };
    let mut download = Download { fetch, blob, shape, staging: staging.into(), progress };
    if download.staging.resumed {
        download.resume().await?;
    } else {
        subtract(&mut wanted, &written);
        download.fetch(&wanted, opener).await?;
    }
    download.report_disk_work(blob.len);
    on_thread(move || download.staging.finish()).await
}

impl<F: FnMut(Progress)> Download<'_, F> {
    async fn resume(&mut self) -> Result<(), Error> {
        let shape = self.shape;
        let wrong = self.read_back((0..shape.chunks()).collect()).await;
        let blank = wrong.iter().flat_map(|(_, blank)| blank.iter().cloned()).collect();
        self.fetch(&blank, Opener::new(self.blob)?.into()).await?;

        let is_partial = |(chunk, blank): &(u32, Pieces)| *blank != pieces(shape.pieces_of(*chunk));
        let unproven = wrong.into_iter().filter(is_partial).map(|(chunk, _)| chunk).collect();
        let wrong = self.read_back(unproven).await;
        let whole = wrong.into_iter().map(|(chunk, _)| shape.pieces_of(chunk)).collect();
        self.fetch(&whole, Opener::new(self.blob)?.into()).await
    }

    /// `wanted` is all that the disk is thought to lack.
    async fn fetch(&mut self, wanted: &Pieces, opener: Arc<Opener>) -> Result<(), Error> {
        let (staging, writes) = (self.staging.clone(), Arc::new(AtomicUsize::new(0)));
        let begun = writes.clone();
        let sink: Sink = Arc::new(move |batch: &[Piece]| {
            opener.open(batch, |_, plain, offset| {
                begun.fetch_add(1, Relaxed);
                let written = staging.write_at(plain, offset);
                begun.fetch_sub(1, Relaxed);
                written
            })
        });
        let lacking: usize = wanted.iter().map(|range| self.shape.bytes_in(range.clone())).sum();
        let (total, mut done, mut last) = (self.blob.len, self.blob.len - lacking as u64, 0);
        let report = Mutex::new(|stored, received: Option<u64>| {
            (done, last) = (done + stored, received.unwrap_or(last));
            (self.progress)(Progress { done, total, received: last, is_on_disk: false });
        });
        let report =
            |stored: u64, received| report.lock().expect("one task uses it")(stored, received);
        report(0, Some(self.fetch.received));
        let run = self.fetch.run(wanted, sink, |stored, received| report(stored, Some(received)));
        with_heartbeat(run, || _ = (writes.load(Relaxed) > 0).then(|| report(0, None))).await
    }

    fn report_disk_work(&mut self, done: u64) {
        let (total, received) = (self.blob.len, self.fetch.received);
        (self.progress)(Progress { done, total, received, is_on_disk: true });
    }

    /// The chunks that are not right on the disk, each with its pieces that look unwritten.
    async fn read_back(&mut self, chunks: Vec<u32>) -> Vec<(u32, Pieces)> {
        let unread = chunks.iter().map(|&chunk| self.shape.bytes_in(self.shape.pieces_of(chunk)));
        self.report_disk_work(self.blob.len - unread.sum::<usize>() as u64);
        let (shape, staging, hashes) = (self.shape, &self.staging, &self.blob.chunks);
        let check = |chunk| {
            let (staging, signed) = (staging.clone(), hashes[chunk as usize]);
            on_disk(move || Some((chunk, blanks(&staging, shape, chunk, signed)?)))
        };
        let checked = stream::iter(chunks).map(check).buffered(READ_BACK_THREADS);
        checked.collect::<Vec<_>>().await.into_iter().flatten().collect()
    }
}

/// Writes the pieces that hold the manifest, and returns which those are.
async fn start(
    fetch: &mut Fetch,
    opener: &Arc<Opener>,
    blob: &Blob,
    dir: &Path,
    mut progress: impl FnMut(Progress),
) -> Result<(Staging, Pieces), Error> {
    let report = |received| progress(Progress { total: blob.len, received, ..Progress::default() });
    let (manifest, head) = manifest(fetch, opener, report).await?;
    let written = pieces(0..Shape { len: head.len() as u64 }.pieces());
    let content = Payload::Blob(blob.clone()).content();
    let mut beat =
        || progress(Progress { total: blob.len, received: fetch.received, ..Progress::default() });
    let staging = loop {
        let (dir, manifest) = (dir.to_owned(), manifest.clone());
        let opened = on_disk(move || Staging::open(&dir, content, manifest));
        match with_heartbeat(opened, &mut beat).await {
            Err(Error::Busy(_)) => tokio::time::sleep(Staging::BUSY_PAUSE).await,
            result => break result?,
        }
    };
    let begun = on_disk(move || staging.write_at(&head, 0).map(|()| (staging, written)));
    with_heartbeat(begun, beat).await
}

async fn with_heartbeat<T>(work: impl Future<Output = T>, mut beat: impl FnMut()) -> T {
    let mut work = pin!(work);
    loop {
        match timeout(HEARTBEAT, &mut work).await {
            Ok(value) => return value,
            Err(_) => beat(),
        }
    }
}

/// `None` if the chunk is right. Otherwise a guess at what is missing: pieces that cannot be read
/// or have a block of zeros. A wrong guess is found out by the next reading.
fn blanks(staging: &Staging, shape: Shape, chunk: u32, signed: Hash) -> Option<Pieces> {
    let (mut blank, mut readable) = (Pieces::new(), true);
    let hash = hash_chunk(shape, chunk, |bytes, offset| {
        if staging.read_at(bytes, offset).is_err() {
            readable = false;
            bytes.fill(0);
        }
        let has_hole =
            |piece: &[u8]| piece.chunks(BLOCK_BYTES).any(|b| b == &[0; BLOCK_BYTES][..b.len()]);
        let indexed = ((offset / PIECE_BYTES as u64) as u32..).zip(bytes.chunks(PIECE_BYTES));
        blank.extend(indexed.filter(|(_, piece)| has_hole(piece)).map(|(at, _)| at..at + 1));
        Ok(())
    });
    (!readable || hash.ok() != Some(signed)).then_some(blank)
}
