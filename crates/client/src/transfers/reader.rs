//! Reads parts of a remote payload into memory, a few verified chunks at a time.

use sealrun_archive::Error;
use sealrun_transfer::{
    fetch::{Fetch, Sink},
    pieces::{Piece, Pieces},
    reading::{Listing, Load, Loading, Package},
};
use std::{
    collections::BTreeMap,
    mem,
    ops::Range,
    sync::{Arc, Mutex},
};

const PARTS_AT_ONCE: usize = 4;
/// Enough for a blob's longest listing.
const MAX_KEPT_PIECES: usize = 160;

/// Pulls the pieces that a [`Loading`] needs.
pub struct Remote<F> {
    pub fetch: Fetch,
    /// What has been pulled, if that is kept: a blob's listing shares its pieces with its files.
    pub kept: Option<BTreeMap<u32, bytes::Bytes>>,
    /// Pulled with the next load, and kept.
    pub ahead: Pieces,
    /// Gets [`Fetch::received`].
    progress: F,
}

pub struct Reader {
    pub listing: Listing,
    pub remote: Remote<fn(u64)>,
    package: Arc<Package>,
    /// The stretch that was fetched last, and its offset.
    loaded: Vec<u8>,
    start: u64,
}

impl<F> Remote<F> {
    pub fn new(fetch: Fetch, package: &Package, progress: F) -> Self {
        let kept = package.payload.blob().map(|_| BTreeMap::new());
        Self { fetch, kept, ahead: Pieces::new(), progress }
    }
}

impl<F: FnMut(u64) + Send> Load for Remote<F> {
    async fn fill(&mut self, loading: &Arc<Loading>, mut wanted: Pieces) -> Result<(), Error> {
        let at_hand = self.kept.iter().flatten().filter(|it| wanted.contains(it.0));
        self.fetch.at_hand = at_hand.map(|(&index, sealed)| (index, sealed.clone())).collect();
        wanted.extend(mem::take(&mut self.ahead));
        let (loading, kept) = (loading.clone(), Arc::new(Mutex::new(self.kept.take())));
        let keep = kept.clone();
        let sink: Sink = Arc::new(move |batch: &[Piece]| {
            let bad = loading.store(batch)?;
            if let Some(kept) = &mut *keep.lock().expect("no panic under this lock") {
                let good = batch.iter().filter(|piece| !bad.contains(&piece.0)).cloned();
                kept.extend(good.take(MAX_KEPT_PIECES - kept.len()));
            }
            Ok(bad)
        });
        self.fetch.run(&wanted, sink, |_, received| (self.progress)(received)).await?;
        self.kept = kept.lock().expect("no panic under this lock").take();
        Ok(())
    }
}

impl Reader {
    pub async fn open(
        fetch: Fetch,
        package: &Arc<Package>,
        filter: &sealrun_archive::Filter,
    ) -> Result<Self, Error> {
        let mut remote = Remote::new(fetch, package, drop as fn(u64));
        let listing = Listing::read(package, filter, &mut remote).await?;
        Ok(Self { listing, remote, package: package.clone(), loaded: Vec::new(), start: 0 })
    }

    pub async fn bytes(&mut self, span: Range<u64>) -> Result<Vec<u8>, Error> {
        let mut all = Vec::new();
        let append = |bytes: &[u8]| {
            all.extend_from_slice(bytes);
            Ok(())
        };
        self.read(span, append).await?;
        Ok(all)
    }

    /// Passes `span`, which must lie inside one member, to `take` in order.
    pub async fn read(
        &mut self,
        mut span: Range<u64>,
        mut take: impl FnMut(&[u8]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        while !span.is_empty() {
            if !(self.start..self.start + self.loaded.len() as u64).contains(&span.start) {
                let parts = self.listing.parts(span.clone());
                let parts = parts[..parts.len().min(PARTS_AT_ONCE)].to_vec();
                (self.loaded, self.start) = (Vec::new(), parts[0].offset);
                // Keeping so much would double what a reader holds.
                self.remote.kept.take_if(|_| parts.len() == PARTS_AT_ONCE);
                self.loaded = Loading::run(&self.package, parts, &mut self.remote).await?;
            }
            let rest = &self.loaded[(span.start - self.start) as usize..];
            let part = &rest[..(rest.len() as u64).min(span.end - span.start) as usize];
            take(part)?;
            span.start += part.len() as u64;
        }
        Ok(())
    }
}
