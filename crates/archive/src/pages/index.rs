//! Where each page of a manifest is, and with which path it begins.

use super::{put_row, take_header, take_row};
use crate::{
    Error,
    manifest::{Line, STREAM_NAMES, put_path, take, take_path},
};
use sealrun_protocol::tree::{Chunk, Tree};
use std::ops::Range;

/// Paths are cut to this, so that the longest index fits in one chunk.
const KEPT_PATH_BYTES: usize = 1024;

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Index {
    pages: Vec<Chunk>,
    starts: Vec<Start>,
}

#[derive(Debug, PartialEq, Eq)]
struct Start {
    /// Empty for a stream.
    path: Vec<u8>,
    /// Whether the page before has some of that member's rows.
    goes_on: bool,
}

impl Index {
    /// Adds the next page from [`paginate`](super::paginate), which is stored as `chunk`.
    pub fn push(&mut self, mut page: &[u8], chunk: Chunk) {
        let (member, first_chunk) = take_header(&mut page).expect("a page has a header");
        let mut path = Line::decode(true, &mut page).expect("a page has an entry").path.to_vec();
        path.truncate(if member < STREAM_NAMES.len() { 0 } else { KEPT_PATH_BYTES });
        self.pages.push(chunk);
        self.starts.push(Start { path, goes_on: first_chunk > 0 });
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        for (page, start) in self.pages.iter().zip(&self.starts) {
            put_row(&mut bytes, page);
            bytes.push(start.goes_on.into());
            put_path(&mut bytes, &start.path);
        }
        bytes
    }

    pub fn decode(mut bytes: &[u8], tree: &Tree) -> Result<Self, Error> {
        let bad = || Error::Malformed("the index of its manifest is not valid");
        let mut index = Self::default();
        while !bytes.is_empty() {
            index.pages.push(take_row(&mut bytes).filter(|it| tree.holds(it)).ok_or_else(bad)?);
            let Some([goes_on @ (0 | 1)]) = take(&mut bytes) else { return Err(bad()) };
            let path = take_path(&mut bytes).ok_or_else(bad)?.into();
            index.starts.push(Start { path, goes_on: goes_on == 1 });
        }
        let is_sorted = index.starts.is_sorted_by_key(|start| &start.path);
        (is_sorted && !index.of_streams().is_empty()).then_some(index).ok_or_else(bad)
    }

    pub fn pages(&self) -> &[Chunk] {
        &self.pages
    }

    /// The numbers of the pages that have the streams.
    pub fn of_streams(&self) -> Range<usize> {
        0..self.starts.partition_point(|start| start.path.is_empty())
    }

    /// The rising numbers of the pages that may have a path, or a stream's name, with this start.
    pub fn under(&self, prefix: &[u8]) -> impl Iterator<Item = usize> + use<> {
        let prefix = &prefix[..prefix.len().min(KEPT_PATH_BYTES)];
        let reached = self.starts.partition_point(|start| *start.path < *prefix);
        let inside = self.starts[reached..].partition_point(|it| it.path.starts_with(prefix));
        let begins_there = self.starts.get(reached).is_some_and(|start| {
            start.path == prefix && !start.goes_on && prefix.len() < KEPT_PATH_BYTES
        });
        let first = if begins_there { reached } else { reached.saturating_sub(1) };
        let may_be_stream = STREAM_NAMES.iter().any(|name| {
            name.bytes().chain(std::iter::repeat(b'_')).zip(prefix).all(|(a, &b)| a == b)
        });
        let streams = self.of_streams().filter(move |&page| may_be_stream && page < first);
        streams.chain(first..reached + inside)
    }
}
