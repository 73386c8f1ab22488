//! A user saves a result, is cut off halfway, saves it again, and checks it against its proof.

use crate::{
    Promise, Violation,
    story::{Story, questions::require},
    tree::{Node, Tree},
};
use sealrun_archive::{Error, Header, Inline, Manifest, Saved, Staging};
use sealrun_client::Proof;
use sealrun_protocol::{
    JobId,
    job::{Blob, Payload},
};
use sealrun_transfer::{pieces::Piece, seal::Opener};
use std::{fs, path::Path, sync::Arc};

impl Story {
    /// Returns its standard output and its files, as the folder then has them.
    pub(super) fn save(
        &mut self,
        job: JobId,
        result: &Payload,
    ) -> Result<(Vec<u8>, Tree), Violation> {
        let (dir, pieces) = (self.files().path("saved", job), self.download(result)?);
        let unsaved = |error: Error| Violation { promise: Promise::P5, what: error.to_string() };
        let read = || Tree::read(&dir).expect("a folder");
        let (first, rest) = pieces.split_at(self.world.dice.below(pieces.len()));
        if let Payload::Blob(blob) = result {
            stage(blob, &pieces, first, &dir).map_err(unsaved)?;
            require(read().0.is_empty(), Promise::P5, "a file has its name before it is whole")?;
        }
        if let Payload::Blob(blob) = result {
            self.spoil_partial_files(job, blob, &pieces, first.len())?;
        }
        let save = |new| match result {
            Payload::Inline(bytes) => Inline::read(bytes)?.unpack(&dir),
            Payload::Blob(blob) => stage(blob, &pieces, new, &dir)?.finish(),
        };
        let Saved { stdout, .. } = save(rest).map_err(unsaved)?;
        let mut tree = read();
        self.check_proof(job, &dir, true)?;

        let is_filled =
            |(_, node): &(_, &Node)| matches!(node, Node::File(it, _) if !it.is_empty());
        if let Some((path, Node::File(bytes, _))) =
            self.world.dice.any(Vec::from_iter(tree.0.iter().filter(is_filled)))
        {
            let mut edited = bytes.clone();
            edited[self.world.dice.below(bytes.len())] ^= 1;
            fs::write(dir.join(path), &edited).expect("it is there");
            self.check_proof(job, &dir, false)?;
            let is_spared = matches!(save(&pieces), Err(Error::Exists(_)));
            let is_spared = is_spared && fs::read(dir.join(path)).is_ok_and(|it| it == edited);
            require(
                is_spared,
                Promise::P5,
                "a user's edit was overwritten, or taken for the result",
            )?;
            fs::remove_file(dir.join(path)).expect("it is there");
            self.check_proof(job, &dir, false)?;
            save(&pieces).map_err(unsaved)?;
            require(read() == tree, Promise::P5, "a file that was removed is not saved again")?;
        }
        match stdout.and_then(|it| tree.0.remove(it.strip_prefix(&dir).ok()?)) {
            Some(Node::File(stdout, _)) => Ok((stdout, tree)),
            _ => Ok((Vec::new(), tree)),
        }
    }

    /// Something removes or cuts the partial files when `count` pieces have been written.
    fn spoil_partial_files(
        &mut self,
        job: JobId,
        blob: &Blob,
        pieces: &[Piece],
        count: usize,
    ) -> Result<(), Violation> {
        let (dir, (first, rest)) = (self.files().path("spoilt", job), pieces.split_at(count));
        let staging = stage(blob, pieces, first, &dir).expect("room for files");
        let inside =
            |dir: &Path| fs::read_dir(dir).expect("a folder").flatten().map(|it| it.path());
        for partial in inside(&dir).flat_map(|stage| inside(&stage)) {
            let spoilt = if count.is_multiple_of(2) {
                fs::remove_file(partial)
            } else {
                fs::write(partial, "")
            };
            spoilt.expect("it is there");
        }
        let write = |_: &_, plain: &_, offset| staging.write_at(plain, offset);
        let saved =
            Opener::new(blob).and_then(|it| it.open(rest, write)).and_then(|_| staging.finish());
        drop(staging);
        if saved.is_ok() { self.check_proof(job, &dir, true) } else { Ok(()) }
    }

    fn download(&mut self, result: &Payload) -> Result<Vec<Piece>, Violation> {
        let Some(blob) = result.blob() else { return Ok(Vec::new()) };
        let mirrors = self.mirrors(true);
        self.world.download(0, blob, &mirrors);
        self.until("a result cannot be fetched", |it| Ok(it.world.has_downloaded(0, blob.id)))?;
        Ok(self.files().downloaded.remove(&blob.id).unwrap_or_default())
    }

    fn check_proof(&self, job: JobId, dir: &Path, is_untouched: bool) -> Result<(), Violation> {
        let client = &self.world.clients[0];
        let proof = client.book().and_then(|book| Proof::of(book, job, client.user.proof()).ok());
        let verdict = proof.expect("it has the outcome").verify(Some(dir)).map(drop);
        let what = format!("a folder that is untouched: {is_untouched}, gives {verdict:?}");
        require(verdict.is_ok() == is_untouched, Promise::P5, what)
    }
}

/// Writes the `new` pieces, in the order in which they came. The listing is in the first of `all`.
fn stage(blob: &Blob, all: &[Piece], new: &[Piece], dir: &Path) -> Result<Staging, Error> {
    let (first, mut head) = (all.iter().find(|it| it.0 == 0).cloned(), Vec::new());
    Opener::new(blob)?.open(first.as_slice(), |_, plain, _| {
        head.extend_from_slice(&plain[..Header::decode(plain)?.manifest_len()]);
        Ok(())
    })?;
    let manifest = Arc::new(Manifest::decode(&head, blob.len)?);
    let staging = Staging::open(dir, Payload::Blob(blob.clone()).content(), manifest)?;
    Opener::new(blob)?.open(new, |_, plain, offset| staging.write_at(plain, offset))?;
    Ok(staging)
}
