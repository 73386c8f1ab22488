//! A whole result, from its pieces straight into its files.

use super::{Progress, reader::load};
use crate::{
    Error,
    archive::{Header, Manifest, Saved, Staging},
    blob::{Opener, Piece, Pieces, Shape, pieces},
    transfer::{
        fetch::{Fetch, Sink},
        on_disk, on_thread,
    },
};
use futures_util::{StreamExt, stream};
use sealrun_protocol::job::{Blob, Payload};
use std::{path::Path, sync::Arc};

/// Chunks that are read back and hashed at once when resuming.
const RESUME_THREADS: usize = 4;

pub async fn download(
    mut fetch: Fetch,
    blob: &Blob,
    dir: &Path,
    mut progress: impl FnMut(Progress) + Send,
) -> Result<Saved, Error> {
    let opener = Arc::new(Opener::new(blob)?);
    let shape = opener.shape;
    let mut state = Progress { done: 0, total: blob.len, received: 0 };
    progress(state);

    // The manifest's chunks are checked like any other, before any file gets its name.
    let mut head = load(&mut fetch, &opener, 0..1).await?;
    let head_len = blob.len.min(Header::decode(&head)?.manifest_len() as u64);
    let head_pieces = 0..Shape { len: head_len }.pieces();
    head.extend(load(&mut fetch, &opener, 1..head_pieces.end).await?);
    let staging = open(dir, blob, Manifest::decode(&head, blob.len)?.into()).await?;

    let mut wanted = Pieces::new();
    let check = |(chunk, signed)| {
        let staging = staging.clone();
        let hash = move || shape.hash_chunk(chunk, |bytes, offset| staging.read_at(bytes, offset));
        on_disk(move || (chunk, hash().is_ok_and(|hash| hash == signed)))
    };
    let mut checks =
        stream::iter((0..).zip(blob.chunks.clone())).map(check).buffered(RESUME_THREADS);
    while let Some((chunk, is_there)) = checks.next().await {
        if is_there {
            state.done += shape.bytes_in(shape.pieces_of(chunk)) as u64;
            progress(state);
        } else {
            wanted.insert(shape.pieces_of(chunk));
        }
    }

    // Where a chunk is already right, the head is left out: no hash would vouch for it.
    let fresh: Vec<_> = wanted.intersection(&pieces(head_pieces.clone())).collect();
    state.done += fresh.iter().map(|range| shape.bytes_in(range.clone()) as u64).sum::<u64>();
    wanted.remove(head_pieces);
    let into = staging.clone();
    on_disk(move || {
        fresh.into_iter().map(|range| shape.span(range)).try_for_each(|span| {
            into.write_at(&head[span.start as usize..span.end as usize], span.start)
        })
    })
    .await?;

    let into = staging.clone();
    let sink: Sink = Arc::new(move |batch: &[Piece]| {
        opener.open(batch, |_, plain, offset| into.write_at(plain, offset))
    });
    let report = |stored, received| {
        (state.done, state.received) = (state.done + stored, received);
        progress(state);
    };
    fetch.run(&wanted, sink, report).await?;
    progress(Progress { received: fetch.received, ..state });
    drop(checks);
    on_thread(move || staging.finish()).await
}

async fn open(dir: &Path, blob: &Blob, manifest: Arc<Manifest>) -> Result<Arc<Staging>, Error> {
    let content = Payload::Blob(blob.clone()).content();
    loop {
        let (dir, manifest) = (dir.to_owned(), manifest.clone());
        match on_disk(move || Staging::open(&dir, content, manifest)).await {
            Err(Error::Busy(_)) => tokio::time::sleep(Staging::BUSY_PAUSE).await,
            result => return result.map(Arc::new),
        }
    }
}
