//! How an entry and its results lie in a datagram.
//!
//! ```text
//! entry | a u32 for each result that the entry names | the parts, in that order
//! ```
//! The number is the length of the result's bytes, or else stands for one of the other [`Part`]s.

use sealrun_protocol::{
    KeyProof,
    mailbox::Slip,
    mirror::{Entry, Tombstone, parse_tombstone},
};
use std::ops::Range;

const RELEASED: u32 = 0;
const KEPT: u32 = u32::MAX;
const WITHHELD: u32 = u32::MAX - 1;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parcel<'a> {
    pub entry: Entry<'a>,
    /// One for each of the entry's digests.
    pub parts: Vec<Part<'a>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part<'a> {
    /// Never empty.
    Bytes(&'a [u8]),
    /// The worker has given the result up.
    Released(Tombstone),
    /// The receiver has it already, with this earlier entry.
    Kept(u64),
    /// Two other mirrors have it.
    Withheld,
}

impl<'a> Parcel<'a> {
    /// The most that a result takes besides its bytes, on the wire or on a disk.
    pub const PART_OVERHEAD_BYTES: usize = 64;

    /// In one entry. Each costs a mirror a read.
    pub const MAX_RELEASES: usize = 64;

    /// Returns the first parcel, and the bytes after it.
    pub fn parse(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (entry, rest) = Entry::parse(bytes).ok()?;
        let (forms, mut rest) = rest.split_at_checked(4 * entry.digests().len())?;
        let parts = forms.as_chunks().0.iter().map(|&form| {
            let mut take = |len| rest.split_off(..len);
            Some(match u32::from_be_bytes(form) {
                RELEASED => Part::Released(parse_tombstone(take(size_of::<Tombstone>())?)?),
                KEPT => Part::Kept(u64::from_be_bytes(take(8)?.try_into().ok()?)),
                WITHHELD => Part::Withheld,
                len => Part::Bytes(take(len as usize)?),
            })
        });
        Some((Self { entry, parts: parts.collect::<Option<_>>()? }, rest))
    }

    /// How many of the first parcels have entries of which this worker wrote every byte. They are
    /// linked, so only the last signature is checked.
    pub fn count_signed(mut bytes: &[u8], worker: &KeyProof) -> usize {
        let (mut count, mut last) = (0, None::<Entry>);
        while let Some((Parcel { entry, .. }, rest)) = Parcel::parse(bytes)
            && entry.has_signature()
            && last.is_none_or(|last| last.link() == entry.previous)
        {
            (count, last, bytes) = (count + 1, Some(entry), rest);
        }
        if last.is_some_and(|last| last.is_signed_by(worker)) { count } else { 0 }
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        out.reserve(self.wire_len());
        out.extend_from_slice(self.entry.bytes);
        out.extend(self.parts.iter().flat_map(|part| match part {
            Part::Bytes(bytes) => (bytes.len() as u32).to_be_bytes(),
            Part::Released(_) => RELEASED.to_be_bytes(),
            Part::Kept(_) => KEPT.to_be_bytes(),
            Part::Withheld => WITHHELD.to_be_bytes(),
        }));
        for part in &self.parts {
            match part {
                Part::Bytes(bytes) => out.extend_from_slice(bytes),
                Part::Released(tombstone) => out.extend_from_slice(tombstone),
                Part::Kept(from) => out.extend_from_slice(&from.to_be_bytes()),
                Part::Withheld => {}
            }
        }
    }

    /// The earlier entries whose results it carries, or serves with a deposit.
    pub fn points_at(&self) -> impl Iterator<Item = u64> {
        let kept = |part: &Part| if let Part::Kept(seq) = *part { Some(seq) } else { None };
        let slips = Slip::all_in(self.entry.attachments()).into_iter();
        let served = slips.filter_map(|Slip(_, deposit)| Some(deposit?.attached?.0));
        self.parts.iter().filter_map(kept).chain(served)
    }

    pub fn wire_len(&self) -> usize {
        self.offset_of(self.parts.len())
    }

    /// Where these parts lie in the parcel.
    pub fn place_of(&self, parts: Range<usize>) -> Range<usize> {
        self.offset_of(parts.start)..self.offset_of(parts.end)
    }

    fn offset_of(&self, index: usize) -> usize {
        let len = |part: &Part| match part {
            Part::Bytes(bytes) => bytes.len(),
            Part::Released(tombstone) => tombstone.len(),
            Part::Kept(_) => 8,
            Part::Withheld => 0,
        };
        let before: usize = self.parts.iter().take(index).map(len).sum();
        self.entry.bytes.len() + 4 * self.parts.len() + before
    }
}
