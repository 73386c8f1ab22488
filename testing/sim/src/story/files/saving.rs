//! A user saves a result, is cut off halfway, saves it again, and checks it against its proof.

use crate::{
    Promise, Violation,
    story::{Story, questions::require},
    tree::{Node, Tree},
};
use futures_util::FutureExt;
use sealrun_archive::{Error, Filter, Saved};
use sealrun_client::Proof;
use sealrun_protocol::{JobId, job::Payload};
use sealrun_transfer::{
    pieces::{Piece, Pieces},
    reading::{Load, Loading, Package, Saving, Selected},
    sequence::Sequence,
};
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
        let first = &pieces[..self.world.dice.below(pieces.len())];
        let begun = stage(result, &Filter::All, &pieces, &dir).and_then(|it| it.store(first));
        begun.map_err(unsaved)?;
        require(read().0.is_empty(), Promise::P5, "a file has its name before it is whole")?;
        self.spoil_partial_files(job, result, &pieces, first.len())?;
        let save = || resume(result, &Filter::All, &pieces, &dir);
        let Saved { stdout, .. } = save().map_err(unsaved)?;
        let mut tree = read();
        self.check_proof(job, &dir, true)?;

        let is_filled =
            |(_, node): &(_, &Node)| matches!(node, Node::File(it, _) if !it.is_empty());
        if let Some((path, Node::File(bytes, _))) =
            self.world.dice.any(Vec::from_iter(tree.0.iter().filter(is_filled)))
        {
            let only = Filter::Only(vec![path.to_string_lossy().parse().expect("a plain path")]);
            let alone = self.files().path("alone", job);
            resume(result, &only, &pieces, &alone).map_err(unsaved)?;
            let is_same = fs::read(alone.join(path)).is_ok_and(|it| it == *bytes);
            require(is_same, Promise::P5, "a file that is saved alone has other bytes")?;

            let mut edited = bytes.clone();
            edited[self.world.dice.below(bytes.len())] ^= 1;
            fs::write(dir.join(path), &edited).expect("it is there");
            self.check_proof(job, &dir, false)?;
            let is_spared = matches!(save(), Err(Error::Exists(_)));
            let is_spared = is_spared && fs::read(dir.join(path)).is_ok_and(|it| it == edited);
            require(
                is_spared,
                Promise::P5,
                "a user's edit was overwritten, or taken for the result",
            )?;
            fs::remove_file(dir.join(path)).expect("it is there");
            self.check_proof(job, &dir, false)?;
            save().map_err(unsaved)?;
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
        result: &Payload,
        pieces: &[Piece],
        count: usize,
    ) -> Result<(), Violation> {
        let (dir, (first, rest)) = (self.files().path("spoilt", job), pieces.split_at(count));
        let saving = stage(result, &Filter::All, pieces, &dir).expect("room for files");
        saving.store(first).expect("room for files");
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
        let saved = saving.store(rest).and_then(|_| saving.finish());
        if saved.is_ok() { self.check_proof(job, &dir, true) } else { Ok(()) }
    }

    fn download(&mut self, result: &Payload) -> Result<Vec<Piece>, Violation> {
        let (mirrors, blobs, mut all) = (self.mirrors(true), result.blobs(), Vec::new());
        for (number, blob) in blobs.iter().enumerate() {
            self.world.download(0, blob, &mirrors);
            self.until("a result cannot be fetched", |it| Ok(it.world.has_downloaded(0, blob.id)))?;
            let first = Sequence::of(&blobs).pieces_of(number).start;
            let pieces = self.files().downloaded.remove(&blob.id).into_iter().flatten();
            all.extend(pieces.map(|(index, sealed)| (first + index, sealed)));
        }
        Ok(all)
    }

    fn check_proof(&self, job: JobId, dir: &Path, is_untouched: bool) -> Result<(), Violation> {
        let client = &self.world.clients[0];
        let proof = client.book().and_then(|book| Proof::of(book, job, client.user.proof()).ok());
        let verdict = proof.expect("it has the outcome").verify(Some(dir)).map(drop);
        let what = format!("a folder that is untouched: {is_untouched}, gives {verdict:?}");
        require(verdict.is_ok() == is_untouched, Promise::P5, what)
    }
}

/// All of a result's pieces, in the order in which they came.
struct Downloaded<'a>(&'a [Piece]);

impl Downloaded<'_> {
    fn among(&self, wanted: &Pieces) -> Vec<Piece> {
        self.0.iter().filter(|piece| wanted.contains(&piece.0)).cloned().collect()
    }
}

impl Load for Downloaded<'_> {
    async fn fill(&mut self, loading: &Arc<Loading>, wanted: Pieces) -> Result<(), Error> {
        loading.store(&self.among(&wanted)).map(drop)
    }
}

fn stage(result: &Payload, filter: &Filter, all: &[Piece], dir: &Path) -> Result<Saving, Error> {
    let package = Package::new(result.clone(), None)?;
    let selected = Selected::read(&package, filter, &mut Downloaded(all)).now_or_never();
    let selected = selected.expect("it never waits")?;
    let staging = selected.selection.stage(dir, result.content())?;
    Saving::new(package, selected, staging)
}

/// As a client does, it takes only the pieces that the folder turns out to lack.
fn resume(result: &Payload, filter: &Filter, all: &[Piece], dir: &Path) -> Result<Saved, Error> {
    let (saving, all) = (stage(result, filter, all, dir)?, Downloaded(all));
    saving.store(&all.among(&saving.read_back(0..saving.parts())))?;
    saving.read_back(0..saving.parts());
    saving.store(&all.among(&saving.reading.restart()))?;
    saving.finish()
}
