//! A result, or some of its files, from the network and an earlier attempt into a folder.

use super::{Progress, early::Early, reader::Remote};
use futures_util::{StreamExt, stream};
use sealrun_archive::{Error, Filter, Saved, Staging};
use sealrun_protocol::blob::PIECES_PER_CHUNK;
use sealrun_storage::{on_disk, on_thread};
use sealrun_transfer::{
    fetch::{Fetch, Sink},
    pieces::{Piece, Pieces, pieces, subtract},
    reading::{Package, Saving, Selected},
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

/// How many threads read back at once, and how many parts each takes at a time.
const READ_BACK_THREADS: usize = 4;
const READ_BACK_PARTS: usize = 8;

/// One write can make thousands of files. Meanwhile the caller is told this often that work goes on.
const HEARTBEAT: Duration = Duration::from_secs(1);

struct Download<'a, F> {
    fetch: Fetch,
    package: &'a Package,
    saving: Arc<Saving>,
    early: Option<&'a Early>,
    total: u64,
    progress: F,
}

/// It uses up what is in `early`.
pub async fn download(
    fetch: Fetch,
    (package, filter): (&Arc<Package>, &Filter),
    dir: &Path,
    early: Option<&Early>,
    mut progress: impl FnMut(Progress) + Send,
) -> Result<Saved, Error> {
    let total = if let Filter::All = filter { package.payload.size() } else { 0 };
    let mut report = |received| progress(Progress { total, received, ..Progress::default() });
    report(0);
    let (fetch, selected) = select(fetch, (package, filter), &mut report).await?;
    let saving = with_heartbeat(open(package, selected, dir), || report(fetch.received)).await?;
    let all = saving.reading.restart();
    let (total, saving) = (saving.bytes_in(&all), Arc::new(saving));
    let mut download = Download { fetch, package, saving, early, total, progress };
    match download.saving.is_resumed() {
        true => download.resume().await?,
        false => download.fetch(all).await?,
    }
    download.report_disk_work(total);
    let saving = Arc::into_inner(download.saving).expect("all its threads have ended");
    on_thread(move || saving.finish()).await
}

impl<F: FnMut(Progress)> Download<'_, F> {
    /// A wrong guess at what is missing is found out by the second reading.
    async fn resume(&mut self) -> Result<(), Error> {
        self.report_disk_work(0);
        let blank = self.read_back().await;
        self.fetch(blank).await?;
        self.report_disk_work(self.total);
        self.read_back().await;
        self.fetch(self.saving.reading.restart()).await
    }

    /// `wanted` is all that the files are thought to lack.
    async fn fetch(&mut self, mut wanted: Pieces) -> Result<(), Error> {
        let Self { fetch, package, saving, early, total, progress } = self;
        let (shared, writes) = (saving.clone(), Arc::new(AtomicUsize::new(0)));
        let begun = writes.clone();
        let sink: Sink = Arc::new(move |batch: &[Piece]| {
            begun.fetch_add(1, Relaxed);
            let bad = shared.store(batch);
            begun.fetch_sub(1, Relaxed);
            bad
        });
        let (total, goal, mut last) = (*total, saving.written() + saving.bytes_in(&wanted), 0);
        let report = Mutex::new(|received: Option<u64>| {
            last = received.unwrap_or(last);
            let done = total - goal.saturating_sub(saving.written());
            progress(Progress { done, total, received: last, is_on_disk: false });
        });
        let report = |received| report.lock().expect("one task uses it")(received);
        report(Some(fetch.received));
        let work = async {
            if let Some(early) = early.take() {
                let stock = early.stock(package.sequence.clone(), wanted.clone()).await;
                subtract(&mut wanted, &stock.pieces());
                let rest = fetch.run(&wanted, sink.clone(), |_, received| report(Some(received)));
                (wanted, ()) = tokio::try_join!(stock.spend(sink.clone(), || report(None)), rest)?;
            }
            fetch.run(&wanted, sink, |_, received| report(Some(received))).await
        };
        with_heartbeat(work, || _ = (writes.load(Relaxed) > 0).then(|| report(None))).await
    }

    fn report_disk_work(&mut self, done: u64) {
        let (total, received) = (self.total, self.fetch.received);
        (self.progress)(Progress { done, total, received, is_on_disk: true });
    }

    /// Returns the pieces that look unwritten.
    async fn read_back(&mut self) -> Pieces {
        let (saving, count) = (&self.saving, self.saving.parts());
        let check = |first: usize| {
            let saving = saving.clone();
            on_disk(move || saving.read_back(first..count.min(first + READ_BACK_PARTS)))
        };
        let checks = stream::iter((0..count).step_by(READ_BACK_PARTS)).map(check);
        checks.buffered(READ_BACK_THREADS).flat_map(stream::iter).collect().await
    }
}

async fn select(
    fetch: Fetch,
    (package, filter): (&Arc<Package>, &Filter),
    progress: impl FnMut(u64) + Send,
) -> Result<(Fetch, Selected), Error> {
    let (mut remote, count) = (Remote::new(fetch, package, progress), package.sequence.pieces());
    // A blob of one chunk comes with its listing, which saves a trip.
    if remote.kept.is_some() && count <= PIECES_PER_CHUNK {
        remote.ahead = pieces(0..count);
    }
    let selected = Selected::read(package, filter, &mut remote).await?;
    remote.fetch.at_hand = remote.kept.into_iter().flatten().collect();
    Ok((remote.fetch, selected))
}

async fn open(package: &Arc<Package>, mut selected: Selected, dir: &Path) -> Result<Saving, Error> {
    loop {
        let (dir, content) = (dir.to_owned(), package.payload.content());
        let staging;
        (staging, selected) =
            on_disk(move || (selected.selection.stage(&dir, content), selected)).await;
        match staging {
            Err(Error::Busy(_)) => tokio::time::sleep(Staging::BUSY_PAUSE).await,
            staging => {
                let package = package.clone();
                return on_disk(move || Saving::new(package, selected, staging?)).await;
            }
        }
    }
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
