//! Fetches a result while its worker is still sealing and mirroring it.
//!
//! It goes into the partial folder that is named for its chunks' hashes, and is checked against
//! those. So only a download whose outcome signs the same hashes ever finds it.

use super::reader::manifest;
use sealrun_archive::{Error, Staging};
use sealrun_protocol::{
    blob::Shape,
    job::{Blob, Payload},
};
use sealrun_storage::on_disk;
use sealrun_transfer::{
    fetch::{Fetch, Sink},
    pieces::{Piece, Pieces, covers, pieces},
    seal::Opener,
};
use std::{
    mem,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, RwLock},
};

/// Unless it is discarded, what it fetched stays for a later download to resume.
#[derive(Default)]
pub struct Early {
    /// Read-locked while pieces are stored, so that none is written after the takeover.
    phase: RwLock<Phase>,
    written: Mutex<Pieces>,
}

#[derive(Default)]
enum Phase {
    #[default]
    Starting,
    Fetching(PathBuf, Box<Staging>),
    Over,
}

impl Early {
    /// Ends when all is fetched, when it is taken over, or when the folder is not free for it.
    pub async fn run(
        self: Arc<Self>,
        mut fetch: Fetch,
        blob: &Blob,
        dir: &Path,
    ) -> Result<(), Error> {
        // An opener must see each piece once, and these come again below.
        let (manifest, _) = manifest(&mut fetch, &Opener::new(blob)?.into(), drop).await?;
        let (this, dir, content) =
            (self.clone(), dir.to_owned(), Payload::Blob(blob.clone()).content());
        let open = move || {
            let mut phase = this.phase.write().expect("no panic under this lock");
            let Phase::Starting = *phase else { return Ok(false) };
            let staging = Staging::open(&dir, content, manifest)?;
            // What is there already is left for the download to read back.
            if staging.resumed {
                return Ok(false);
            }
            *phase = Phase::Fetching(dir, staging.into());
            Ok::<_, Error>(true)
        };
        if !on_disk(open).await? {
            return Ok(());
        }
        let opener = Opener::new(blob)?;
        let all = pieces(0..opener.shape.pieces());
        let sink: Sink = Arc::new(move |batch: &[Piece]| self.store(&opener, batch));
        fetch.run(&all, sink, |_, _| {}).await
    }

    /// Stops it for good. If it was in `dir`, gives up the folder, with the pieces of its whole
    /// chunks: the piece that would complete a wrong chunk is never written. Blocks.
    pub fn hand_over(&self, shape: Shape, dir: &Path) -> Option<(Staging, Pieces)> {
        let mut phase = self.phase.write().expect("no panic under this lock");
        let Phase::Fetching(own, staging) = mem::replace(&mut *phase, Phase::Over) else {
            return None;
        };
        let written = self.written.lock().expect("no panic under this lock");
        let chunks = (0..shape.chunks()).map(|chunk| shape.pieces_of(chunk));
        let whole = chunks.filter(|chunk| covers(&written, chunk.clone())).collect();
        if own != dir {
            let _ = staging.clear();
            return None;
        }
        Some((*staging, whole))
    }

    /// Stops it for good, and deletes what it fetched. Blocks.
    pub fn discard(&self) {
        let mut phase = self.phase.write().expect("no panic under this lock");
        if let Phase::Fetching(_, staging) = mem::replace(&mut *phase, Phase::Over) {
            let _ = staging.clear();
        }
    }

    fn store(&self, opener: &Opener, batch: &[Piece]) -> Result<Vec<u32>, Error> {
        let phase = self.phase.read().expect("no panic under this lock");
        let Phase::Fetching(_, staging) = &*phase else { return Err(Error::Nowhere) };
        opener.open(batch, |run, plain, offset| {
            staging.write_at(plain, offset)?;
            let mut written = self.written.lock().expect("no panic under this lock");
            written.extend(run.iter().map(|&(index, _)| index..index + 1));
            Ok(())
        })
    }
}
