//! The records of the store.
//!
//! ```text
//! checksum u32 | length u32 | kind u8 | worker [32] | payload | cells | zeros to a multiple of 16
//! ```
//! Numbers are big-endian. The length counts from the kind to the end of the payload. The checksum
//! is the CRC-32 of the record's place, length and those bytes, so a misplaced record fails it.
//! An entry with results has 16 added to its kind, and the table of its [`Cells`] ends the payload.

use minicbor::{Decode, Encode};
use sealrun_handover::Acceptor;
use sealrun_parcel::{Cells, Row};
use sealrun_protocol::{
    Address, codec,
    mirror::{Ballot, Entry, Redirect},
};
use sealrun_storage::checksum::crc32;
use std::ops::Range;

pub const ALIGN_BYTES: usize = 16;
const FRAME_BYTES: usize = 8;
const PAYLOAD_AT: usize = FRAME_BYTES + 1 + size_of::<Address>();

/// A byte of the store. Places compare in the order that they were written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Place {
    #[n(0)]
    pub segment: u32,
    #[n(1)]
    pub offset: u32,
}

/// A record's place and size: all that memory holds of an entry.
///
/// The segment has 24 bits, then the offset 24 and the size 16, both in units of 16 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct Location(#[n(0)] u64);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Record<'a> {
    Entry(Address, Placement, Entry<'a>),
    Parcel(Address, Placement, Entry<'a>, Cells<'a>),
    Change(Address, Change),
    /// The log goes on in the next segment.
    End,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    /// Replaces any entries from its sequence number on.
    Next = 1,
    /// Replaces the whole log. One record does both, so that no crash leaves the log empty.
    First = 2,
    /// Replaces the record of the same entry.
    Moved = 3,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Change {
    #[n(0)]
    Ballot(#[n(0)] Ballot),
    /// The number of a call that earlier ones must not undo.
    #[n(1)]
    Call(#[n(0)] u64),
    /// Drops the entries before this one.
    #[n(2)]
    Trim(#[n(0)] u64),
    /// Drops the log, and names the successors.
    #[n(3)]
    Retire(#[n(0)] Vec<Address>, #[n(1)] Option<u64>),
    /// From an earlier release: the owner, and the keys sealed to it.
    #[n(4)]
    Recovery(#[n(0)] Address, #[cbor(n(1), with = "minicbor::bytes")] Vec<u8>),
    /// The worker has made good this restore of the store.
    #[n(5)]
    Level(#[n(0)] u64),
    /// From an earlier release, and ignored.
    #[n(6)]
    Deny(#[n(0)] Denylist),
    /// Under this doubt of the store, the other members have shown the worker's policy to be current.
    #[n(7)]
    Audit(#[n(0)] u64),
    /// The host has vouched for the whole store under this doubt. It names no worker.
    #[n(8)]
    Vouch(#[n(0)] u64),
    /// With any doubt of the store that its newest set ends.
    #[n(9)]
    Acceptor(#[n(0)] Box<Acceptor>, #[n(1)] Option<u64>),
    /// A fill has made good the log that was dropped, even if that was longer.
    #[n(10)]
    Refilled,
    /// The relay has listed the mirror whose address stands in place of a worker's.
    #[n(11)]
    Listed,
    #[n(40)]
    Redirect(#[n(0)] Redirect),
    /// The host has deleted the worker's blobs, and kept its log.
    #[n(41)]
    Reclaim,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Denylist(#[n(1)] (u64, u64));

impl Place {
    pub const MAX_SEGMENT: u32 = (1 << 24) - 1;

    pub fn to_bytes(self) -> [u8; 8] {
        (u64::from(self.segment) << 32 | u64::from(self.offset)).to_be_bytes()
    }

    pub fn from_bytes(bytes: [u8; 8]) -> Self {
        let both = u64::from_be_bytes(bytes);
        Self { segment: (both >> 32) as u32, offset: both as u32 }
    }

    pub fn plus(self, bytes: usize) -> Self {
        Self { offset: self.offset + bytes as u32, ..self }
    }
}

impl Location {
    /// Above any record that a datagram can cause.
    pub const MAX_BYTES: usize = 512 * 1024;

    pub fn new(place: Place, bytes: usize) -> Self {
        let (offset, size) = (place.offset as usize / ALIGN_BYTES, bytes / ALIGN_BYTES);
        assert!(place.segment <= Place::MAX_SEGMENT && offset < 1 << 24 && size < 1 << 16);
        Self(u64::from(place.segment) << 40 | (offset as u64) << 16 | size as u64)
    }

    pub fn place(self) -> Place {
        let offset = (self.0 >> 16 & 0xff_ffff) as u32 * ALIGN_BYTES as u32;
        Place { segment: (self.0 >> 40) as u32, offset }
    }

    pub fn bytes(self) -> u64 {
        (self.0 & 0xffff) * ALIGN_BYTES as u64
    }

    /// In its segment.
    pub fn range(self) -> Range<u64> {
        let start = u64::from(self.place().offset);
        start..start + self.bytes()
    }
}

impl<'a> Record<'a> {
    const CHANGE: u8 = 4;
    const END: u8 = 5;
    const WITH_CELLS: u8 = 16;

    pub fn entry(&self) -> Option<(Address, Placement, Entry<'a>)> {
        match *self {
            Self::Entry(worker, placement, entry) | Self::Parcel(worker, placement, entry, _) => {
                Some((worker, placement, entry))
            }
            _ => None,
        }
    }

    /// The results of a record that lies at `place`.
    pub fn rows(&self, place: Place) -> impl Iterator<Item = Row<'a>> + use<'a> {
        let table_at = PAYLOAD_AT + self.entry().map_or(0, |(.., entry)| entry.bytes.len());
        self.cells().rows(place.segment.into(), place.offset as usize + table_at)
    }

    fn cells(&self) -> Cells<'a> {
        if let Self::Parcel(.., cells) = *self { cells } else { Cells::default() }
    }

    /// Adds the record to `buffer`, to be written at `place`.
    pub fn encode(&self, place: Place, buffer: &mut Vec<u8>) -> Location {
        let start = buffer.len();
        buffer.extend_from_slice(&[0; FRAME_BYTES]);
        let mut add = |kind, worker: &Address, payload: &[u8]| {
            buffer.push(kind);
            buffer.extend_from_slice(&worker.0);
            buffer.extend_from_slice(payload);
        };
        match self {
            Self::Entry(worker, placement, entry) => add(*placement as u8, worker, entry.bytes),
            Self::Parcel(worker, placement, entry, _) => {
                add(*placement as u8 | Self::WITH_CELLS, worker, entry.bytes)
            }
            Self::Change(worker, change) => add(Self::CHANGE, worker, &codec::encode(change)),
            Self::End => add(Self::END, &Address::default(), &[]),
        }
        let Cells { table, cells, .. } = self.cells();
        buffer.extend_from_slice(table);
        let record = &mut buffer[start..];
        let size = (record.len() + cells.len()).next_multiple_of(ALIGN_BYTES);
        let len = (record.len() - FRAME_BYTES) as u32;
        record[4..8].copy_from_slice(&len.to_be_bytes());
        let checksum = checksum(place, &record[4..]);
        record[..4].copy_from_slice(&checksum);
        buffer.extend_from_slice(cells);
        buffer.resize(start + size, 0);
        Location::new(place, size)
    }

    /// Reads the record that `bytes`, taken from `place`, begin with. `None` if it is not whole.
    pub fn parse(place: Place, bytes: &'a [u8]) -> Option<(Self, Location)> {
        let (stored, checked) = bytes.split_first_chunk::<4>()?;
        let len = u32::from_be_bytes(*checked.first_chunk()?) as usize;
        let bytes = &bytes[..Location::MAX_BYTES.min(bytes.len())];
        if len.checked_add(FRAME_BYTES)? > bytes.len()
            || checksum(place, &checked[..4 + len]) != *stored
        {
            return None;
        }
        let (&kind, body) = checked[4..4 + len].split_first()?;
        let (worker, payload) = body.split_first_chunk()?;
        let worker = Address(*worker);
        let record = match kind {
            Self::CHANGE => Self::Change(worker, codec::decode(payload).ok()?),
            Self::END => Self::End,
            _ => {
                let all = [Placement::Next, Placement::First, Placement::Moved];
                let placement = all.into_iter().find(|&it| it as u8 == kind & !Self::WITH_CELLS)?;
                let (entry, table) = Entry::parse(payload).ok()?;
                if kind & Self::WITH_CELLS == 0 {
                    Self::Entry(worker, placement, entry)
                } else {
                    let cells = Cells::parse(&entry, &bytes[PAYLOAD_AT + entry.bytes.len()..])?;
                    let is_whole = cells.table == table && cells.are_intact();
                    is_whole.then_some(Self::Parcel(worker, placement, entry, cells))?
                }
            }
        };
        let size = (FRAME_BYTES + len + record.cells().cells.len()).next_multiple_of(ALIGN_BYTES);
        (size <= bytes.len()).then(|| (record, Location::new(place, size)))
    }
}

pub fn checksum(place: Place, bytes: &[u8]) -> [u8; 4] {
    crc32(&[&place.to_bytes(), bytes]).to_be_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, prelude::*};
    use sealrun_protocol::Hash;

    const PLACE: Place = Place { segment: 7, offset: 4096 };

    proptest! {
        #[test]
        fn a_record_reads_back_only_whole_unchanged_and_in_its_place(
            sealed in vec(any::<u8>(), 28..600), seq: u64, at: prop::sample::Index, bit in 0..8u8,
        ) {
            let bytes = [Entry::header(3, seq, Hash::of(b""), sealed.len()), sealed].concat();
            let record = Record::Entry(Address([9; 32]), Placement::Next, Entry::parse(&bytes)?.0);
            let mut stored = Vec::new();
            let location = record.encode(PLACE, &mut stored);
            prop_assert_eq!((location.place(), location.bytes()), (PLACE, stored.len() as u64));
            prop_assert_eq!(Record::parse(PLACE, &stored), Some((record, location)));
            prop_assert_eq!(Record::parse(PLACE.plus(16), &stored), None);
            prop_assert_eq!(Record::parse(PLACE, &stored[..at.index(stored.len())]), None);
            stored[at.index(FRAME_BYTES + 33 + bytes.len())] ^= 1 << bit;
            prop_assert_eq!(Record::parse(PLACE, &stored), None);
        }

        #[test]
        fn any_body_under_a_good_checksum_is_parsed_without_a_panic(
            kind in 0..7u8, rest in vec(any::<u8>(), 0..200),
        ) {
            let checked = [&(rest.len() as u32 + 1).to_be_bytes()[..], &[kind], &rest].concat();
            let stored = [&checksum(PLACE, &checked)[..], &checked, &[0; ALIGN_BYTES]].concat();
            if let Some((_, location)) = Record::parse(PLACE, &stored) {
                prop_assert!(location.bytes() <= stored.len() as u64 && rest.len() >= 32);
            }
        }
    }
}
