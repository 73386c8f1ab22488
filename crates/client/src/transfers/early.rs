//! Blobs that a client pulls before an outcome names them.
//!
//! They stay sealed, in a hidden folder where the result is to be saved. A download takes their
//! pieces as it takes those from the network, so nothing here is trusted.

use futures_util::{StreamExt, stream};
use sealrun_archive::{At, EARLY_PREFIX, Error};
use sealrun_protocol::{JobId, blob::runs, job::Blob};
use sealrun_storage::{
    folder::{Folder, RealFolder},
    on_disk, on_thread,
};
use sealrun_transfer::{
    answer::ReadPieces,
    fetch::{Fetch, Sink},
    pieces::{Piece, Pieces, pieces, subtract},
    seal::Opener,
    sequence::Sequence,
    stored::Stored,
};
use std::{
    fs,
    ops::Range,
    path::Path,
    sync::{Arc, RwLock},
};

/// Each reads, opens and writes a run of pieces. With the network's two, any more would be taken for
/// many transfers, which leave half of the disk's time to others.
const THREADS: usize = 2;

/// Whether one job's early pulls are over. It is read-locked while pieces are stored.
pub type IsOver = RwLock<bool>;

#[derive(Clone)]
pub struct Early {
    folder: Arc<dyn Folder>,
    is_over: Arc<IsOver>,
}

/// The pieces that the folder has of some blobs.
pub struct Stock(Vec<Held>);

struct Held {
    stored: Arc<Stored>,
    /// Both by their numbers in the sequence.
    all: Range<u32>,
    pieces: Pieces,
}

impl Early {
    pub fn new(dir: &Path, job: JobId, is_over: Arc<IsOver>) -> Self {
        Self { folder: RealFolder::at(dir.join(format!("{EARLY_PREFIX}{job:.32}"))), is_over }
    }

    /// Pulls what the folder lacks of the blobs. `progress` gets each number of bytes that it gains,
    /// or had already.
    pub async fn pull(
        &self,
        mut fetch: Fetch,
        blobs: Vec<Blob>,
        mut progress: impl FnMut(u64),
    ) -> Result<(), Error> {
        let sequence = Arc::new(Sequence::of(&blobs));
        let mut wanted = pieces(0..sequence.pieces());
        let stock = self.stock(sequence.clone(), wanted.clone()).await;
        subtract(&mut wanted, &stock.pieces());
        let openers = blobs.iter().map(Opener::new).collect::<Result<Vec<_>, _>>()?;
        let held = stock.pieces().into_iter().flat_map(|range| sequence.split(range));
        progress(held.map(|(blob, range)| openers[blob].shape.bytes_in(range) as u64).sum());
        let this = self.clone();
        let sink: Sink = Arc::new(move |batch: &[Piece]| {
            let is_over = this.is_over.read().expect("no panic under this lock");
            if *is_over {
                return Err(Error::Nowhere);
            }
            // The hidden folder is private, and would make those above it so too.
            let dir = this.folder.path().parent().expect("it is in a folder");
            fs::create_dir_all(dir).at(dir)?;
            let mut bad = Vec::new();
            for (blob, mut own) in sequence.sort(batch) {
                let Held { stored, all, .. } = &stock.0[blob];
                let found = openers[blob].open(&own, |_, _, _| Ok(()))?;
                own.retain(|piece| !found.contains(&piece.0));
                stored.write_unsynced(all.len() as u32, &own).at(this.folder.path())?;
                bad.extend(found.into_iter().map(|index| all.start + index));
            }
            Ok(bad)
        });
        fetch.run(&wanted, sink, |stored, _| progress(stored)).await
    }

    /// Ends this process's pulls into it, and returns whether there is a folder.
    pub async fn close(&self) -> bool {
        let this = self.clone();
        let close = move || {
            *this.is_over.write().expect("no panic under this lock") = true;
            this.folder.path().exists()
        };
        on_thread(close).await
    }

    pub async fn remove(&self) {
        let folder = self.folder.clone();
        if let Err(error) = on_thread(move || folder.remove_all()).await {
            tracing::debug!(%error, "cannot delete what was pulled early");
        }
    }

    pub async fn stock(&self, sequence: Arc<Sequence>, wanted: Pieces) -> Stock {
        let folder = self.folder.clone();
        let look = move || {
            let held = |(blob, &id)| {
                let (stored, all) =
                    (Stored::in_folder(folder.clone(), id, drop), sequence.pieces_of(blob));
                let held = sequence.join(blob, &stored.held());
                let wanted = Pieces::from_iter(wanted.overlapping(&all).cloned());
                Held { stored, all, pieces: held.intersection(&wanted).collect() }
            };
            Stock(sequence.ids().iter().enumerate().map(held).collect())
        };
        on_thread(look).await
    }
}

impl Stock {
    pub fn pieces(&self) -> Pieces {
        self.0.iter().flat_map(|held| held.pieces.iter().cloned()).collect()
    }

    /// Gives all to `sink`, and deletes each blob after it, so that the disk never has a result
    /// twice. Returns the pieces that have proved bad or unreadable.
    pub async fn spend(self, sink: Sink, mut progress: impl FnMut()) -> Result<Pieces, Error> {
        let all = self.0.into_iter().flat_map(|held| {
            let held = Arc::new(held);
            held.pieces.clone().into_iter().flat_map(runs).map(move |run| (held.clone(), run))
        });
        let give = move |(held, run): (Arc<Held>, Range<u32>)| {
            let (sink, is_last) =
                (sink.clone(), held.pieces.last().is_some_and(|it| it.end == run.end));
            on_disk(move || (held.give(run, &sink), is_last.then_some(held)))
        };
        let (mut given, mut unread) =
            (stream::iter(all).map(give).buffered(THREADS).boxed(), Pieces::new());
        while let Some((bad, spent)) = given.next().await {
            unread.extend(bad?);
            if let Some(held) = spent {
                tokio::spawn(on_disk(move || drop(held.stored.try_remove())));
            }
            progress();
        }
        Ok(unread)
    }
}

impl Held {
    fn give(&self, run: Range<u32>, sink: &Sink) -> Result<Pieces, Error> {
        let first = self.all.start;
        let mut found = self.stored.read(run.start - first..run.end - first);
        found.iter_mut().for_each(|piece| piece.0 += first);
        let (bad, mut unread) = (sink(&found)?, pieces(run));
        let good = found.iter().map(|piece| piece.0).filter(|index| !bad.contains(index));
        good.for_each(|index| unread.remove(index..index + 1));
        Ok(unread)
    }
}
