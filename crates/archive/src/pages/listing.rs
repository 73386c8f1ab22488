//! Makes a checked [`Manifest`] from the items of all a tree's pages, or from some of them.

use super::{Content, Item, chunks_in};
use crate::{
    Entry, Error, Kind, Manifest,
    manifest::{Found, HeadWriter, Line, MAX_LISTING_BYTES, Mark, mark_of, split},
};
use sealrun_protocol::tree::Tree;
use std::{
    collections::BTreeSet,
    time::{Duration, UNIX_EPOCH},
};

#[derive(Default)]
pub struct Listing {
    streams: Vec<Entry>,
    files: HeadWriter,
    content: Content,
    marks: Vec<Mark>,
    /// The least member that may come next.
    next_member: usize,
    /// How many of that one's chunks have come. If any have, the rest must come next.
    next_chunk: u32,
    unended: Option<Entry>,
}

impl Listing {
    /// Takes items in their order. Any member may be left out, but only with all its items.
    pub fn push(&mut self, item: &Item) -> Result<(), Error> {
        let follows = match self.next_chunk {
            0 => item.member >= self.next_member,
            _ => item.member == self.next_member && self.unended.as_ref() == Some(&item.entry),
        };
        if !follows || item.first_chunk != self.next_chunk {
            return Err(Error::Malformed("the pages of its manifest do not follow each other"));
        }
        match item.first_chunk {
            0 if item.is_stream() => self.streams.push(item.entry.clone()),
            0 => self.files.push(item.entry.line(item.rank, &item.target))?,
            _ => {}
        }
        item.chunks.iter().for_each(|chunk| self.content.push(chunk.hash));
        self.marks.extend(item.chunks.iter().map(|chunk| mark_of(chunk.hash)));
        let seen = item.first_chunk.saturating_add(item.chunks.len() as u32);
        (self.next_member, self.next_chunk) = match u64::from(seen) < chunks_in(&item.entry) {
            true => (item.member, seen),
            false => (item.member + 1, 0),
        };
        self.unended = (self.next_chunk > 0).then(|| item.entry.clone());
        Ok(())
    }

    /// After every item of the tree. They must have its signed content.
    pub fn whole(self, tree: &Tree) -> Result<Manifest, Error> {
        self.check_ended()?;
        let differs = || Error::Malformed("its manifest does not have the signed content");
        let [stdout, stderr] = &self.streams[..] else { return Err(differs()) };
        let manifest = self.files.finish([stdout.len, stderr.len], &self.marks)?;
        let is_signed = manifest.members().starts_with(&self.streams)
            && (manifest.len(), manifest.files().len()) == (tree.bytes, tree.entries as usize)
            && self.content.finish(&manifest) == tree.content;
        is_signed.then_some(manifest).ok_or_else(differs)
    }

    /// Adds the folders above what was pushed. A stream becomes a file with its saved name, so
    /// find each item again with [`Manifest::member_at`].
    pub fn part(self) -> Result<Manifest, Error> {
        self.check_ended()?;
        let mut parents = BTreeSet::new();
        for Line { mut path, .. } in self.files.lines() {
            while let Some(parent) = split(path).0.filter(|&parent| parents.insert(parent)) {
                path = parent;
            }
        }
        self.files.lines().for_each(|line| _ = parents.remove(line.path));
        if parents.iter().map(|path| path.len()).sum::<usize>() > MAX_LISTING_BYTES {
            return Err(Error::Malformed("a path's folder is not listed"));
        }
        let entry = |path: &[u8], kind, len| Entry { path: path.to_vec().into(), kind, len };
        let added = parents.into_iter().map(|path| entry(path, Kind::Folder, 0));
        let mut found = Vec::from_iter(added.chain(self.streams).map(Found::from));
        found.extend(self.files.lines().map(|Line { kind, len, path, rank, target }| {
            let modified = Some(UNIX_EPOCH + Duration::from_secs(rank.into()));
            Found { entry: entry(path, kind, len), target: target.into(), modified }
        }));
        drop(self.files);
        found.sort_unstable_by(|a, b| a.entry.path.cmp(&b.entry.path));
        Manifest::new([0, 0], found)
    }

    fn check_ended(&self) -> Result<(), Error> {
        let cut = Error::Malformed("its manifest lacks some of a file's chunks");
        (self.next_chunk == 0).then_some(()).ok_or(cut)
    }
}
