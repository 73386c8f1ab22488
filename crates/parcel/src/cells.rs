//! How an entry's results lie on a disk: a table, which the entry's checksum covers, and then a
//! cell for each result that is not in an earlier one.
//!
//! ```text
//! row   length of the cell u32, whose top bit adds: earlier entry u64 | file u64 | offset u32
//! cell  tombstone [16] | its checksum [4] | checksum of the bytes [4] | bytes
//! ```
//! A result that was withheld has the length 0.
//! The first 20 bytes of a cell are zeros until it is erased, and from then on the rest is ignored.
//! Both checksums are CRC-32s that begin with the result's digest, so another result's cell fails.

use crate::{Parcel, Part};
use minicbor::{Decode, Encode};
use sealrun_protocol::mirror::{Digest, Entry, Tombstone};
use sealrun_storage::checksum::crc32;
use std::ops::Range;

const ELSEWHERE: u32 = 1 << 31;
const GRAVE_BYTES: usize = size_of::<Tombstone>() + 4;
const HEADER_BYTES: usize = GRAVE_BYTES + 4;

/// Where a cell lies, in a numbered file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Extent {
    #[n(0)]
    pub file: u64,
    #[n(1)]
    pub offset: u32,
    #[n(2)]
    pub len: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cells<'a> {
    digests: &'a [Digest],
    pub table: &'a [u8],
    pub cells: &'a [u8],
}

/// One result of a stored entry.
#[derive(Clone, Copy, Debug)]
pub struct Row<'a> {
    pub digest: Digest,
    pub at: Extent,
    /// The earlier entry whose cell it shares.
    pub from: Option<u64>,
    /// Empty if it is shared.
    cell: &'a [u8],
}

/// Which results the receiver of an entry needs.
#[derive(Clone, Copy)]
pub struct Wanted {
    /// It has those of the entries from this one on.
    pub held_from: u64,
    /// It goes without all the others.
    pub is_witness: bool,
}

impl Wanted {
    pub const ALL: Self = Self { held_from: u64::MAX, is_witness: false };
}

impl<'a> Cells<'a> {
    /// Of the table, for each result.
    pub const MAX_ROW_BYTES: usize = 24;

    /// Lays a parcel's results out in `buffer`. `kept` has the cell of each [`Part::Kept`], in order.
    pub fn lay_out(parcel: &Parcel<'a>, kept: &[Extent], buffer: &'a mut Vec<u8>) -> Self {
        let (digests, mut kept) = (parcel.entry.digests(), kept.iter());
        buffer.clear();
        buffer.reserve(parcel.wire_len() + digests.len() * HEADER_BYTES);
        for part in &parcel.parts {
            match part {
                Part::Bytes(it) => buffer.extend(((HEADER_BYTES + it.len()) as u32).to_be_bytes()),
                Part::Released(_) => buffer.extend((HEADER_BYTES as u32).to_be_bytes()),
                Part::Withheld => buffer.extend([0; 4]),
                Part::Kept(from) => {
                    let at = kept.next().expect("one for each");
                    buffer.extend((at.len | ELSEWHERE).to_be_bytes());
                    buffer.extend([*from, at.file].map(u64::to_be_bytes).as_flattened());
                    buffer.extend(at.offset.to_be_bytes());
                }
            }
        }
        let table_len = buffer.len();
        for (part, digest) in parcel.parts.iter().zip(digests) {
            match part {
                Part::Bytes(bytes) => {
                    buffer.extend([0; GRAVE_BYTES]);
                    buffer.extend(checksum(digest, bytes));
                    buffer.extend_from_slice(bytes);
                }
                Part::Released(tombstone) => {
                    buffer.extend(grave(digest, tombstone));
                    buffer.extend([0; 4]);
                }
                Part::Kept(_) | Part::Withheld => {}
            }
        }
        let (table, cells) = buffer.split_at(table_len);
        Self { digests, table, cells }
    }

    /// Reads what follows `entry` on a disk. It checks no cell.
    pub fn parse(entry: &Entry<'a>, bytes: &'a [u8]) -> Option<Self> {
        let (digests, mut rest, mut cells_len) = (entry.digests(), bytes, 0usize);
        for _ in digests {
            if let (None, at) = next_row(&mut rest)? {
                cells_len = cells_len.checked_add(at.len as usize)?;
            }
        }
        let table = &bytes[..bytes.len() - rest.len()];
        Some(Self { digests, table, cells: rest.get(..cells_len)? })
    }

    pub fn stored_len(&self) -> usize {
        self.table.len() + self.cells.len()
    }

    /// The table lies at this offset of this file.
    pub fn rows(self, file: u64, offset: usize) -> impl Iterator<Item = Row<'a>> {
        let Self { digests, mut table, mut cells } = self;
        let end = offset + self.stored_len();
        digests.iter().map_while(move |&digest| {
            Some(match next_row(&mut table)? {
                (None, Extent { len, .. }) => {
                    let at = Extent { file, offset: (end - cells.len()) as u32, len };
                    Row { digest, at, from: None, cell: cells.split_off(..len as usize)? }
                }
                (from, at) => Row { digest, at, from, cell: &[] },
            })
        })
    }

    /// Whether each of the entry's own cells is whole, or else erased.
    pub fn are_intact(self) -> bool {
        self.rows(0, 0).all(|row| row.from.is_some() || row.open(&[]).is_some())
    }
}

impl<'a> Row<'a> {
    pub fn is_withheld(&self) -> bool {
        self.at.len == 0
    }

    /// The cell that it shares with an earlier entry, if there is one.
    pub fn shared(&self) -> Option<Extent> {
        self.from.filter(|_| !self.is_withheld()).map(|_| self.at)
    }

    /// Its bytes or its tombstone, or `None` if it is damaged. `shared` is what lies at [`Self::at`],
    /// and is needed only if it is [`Self::shared`].
    pub fn open(&self, shared: &'a [u8]) -> Option<Part<'a>> {
        if self.is_withheld() {
            return Some(Part::Withheld);
        }
        let cell = if self.from.is_some() { shared } else { self.cell };
        let (tombstone, rest) = cell.split_first_chunk()?;
        let (sums, bytes) = rest.split_first_chunk::<8>()?;
        if sums[..4] == checksum(&self.digest, tombstone) && *tombstone != Tombstone::default() {
            return Some(Part::Released(*tombstone));
        }
        (!bytes.is_empty() && sums[4..] == checksum(&self.digest, bytes))
            .then_some(Part::Bytes(bytes))
    }

    /// Adds a stored entry to a datagram, with the results that `wanted` names. `read` fetches a
    /// shared cell. False means that one of the cells is damaged.
    pub fn send_all<E>(
        (entry, rows): (Entry, &[Self]),
        Wanted { held_from, is_witness }: Wanted,
        mut read: impl FnMut(Extent) -> Result<Vec<u8>, E>,
        out: &mut Vec<u8>,
    ) -> Result<bool, E> {
        let fetch = |row: &Self| match row.from {
            Some(from) if from < held_from && !is_witness && !row.is_withheld() => read(row.at),
            _ => Ok(Vec::new()),
        };
        let shared: Vec<_> = rows.iter().map(fetch).collect::<Result<_, E>>()?;
        let parts = rows.iter().zip(&shared).map(|(row, shared)| match row.from {
            Some(from) if from >= held_from => Some(Part::Kept(from)),
            _ if is_witness => Some(Part::Withheld),
            _ => row.open(shared),
        });
        let parts = parts.collect::<Option<_>>();
        Ok(parts.map(|parts| Parcel { entry, parts }.write(out)).is_some())
    }
}

impl Extent {
    pub fn range(self) -> Range<u64> {
        self.offset.into()..u64::from(self.offset) + u64::from(self.len)
    }

    /// The result's own bytes, which erasing frees.
    pub fn body(self) -> Range<u64> {
        let Range { start, end } = self.range();
        end.min(start + HEADER_BYTES as u64)..end
    }
}

/// What an erased cell begins with.
pub(crate) fn grave(digest: &Digest, tombstone: &Tombstone) -> Vec<u8> {
    [&tombstone[..], &checksum(digest, tombstone)].concat()
}

/// The extent has only its length, unless the row names an earlier entry.
fn next_row(table: &mut &[u8]) -> Option<(Option<u64>, Extent)> {
    let mut number = |len| {
        Some(table.split_off(..len)?.iter().fold(0u64, |sum, &byte| sum << 8 | u64::from(byte)))
    };
    let len = number(4)? as u32;
    if len & ELSEWHERE == 0 {
        return Some((None, Extent { len, ..Extent::default() }));
    }
    let (from, file, offset) = (number(8)?, number(8)?, number(4)? as u32);
    Some((Some(from), Extent { file, offset, len: len & !ELSEWHERE }))
}

fn checksum(digest: &Digest, bytes: &[u8]) -> [u8; 4] {
    crc32(&[digest, bytes]).to_be_bytes()
}
