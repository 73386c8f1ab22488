//! A file of sealed pieces, each in a slot that its index fixes.
//!
//! A slot has a checksum of its own, so the file needs no index, a torn write spoils only itself,
//! and a mirror, which has no key, can still tell rot.

use crate::pieces::{Piece, runs_of};
use bytes::Bytes;
use sealrun_protocol::{BlobId, blob::TAG_BYTES, limits::PIECE_BYTES};
use sealrun_storage::{
    direct::{BLOCK_BYTES, Scratch},
    folder::OpenFile,
};
use std::{fs::File, io, ops::Range, path::Path};

pub use sealrun_storage::folder::Access;

const VERSION: u8 = 1;
/// The version, then the piece's length and checksum as big-endian 32-bit numbers.
const HEADER_BYTES: usize = 9;
pub const MAX_SEALED_BYTES: usize = PIECE_BYTES + TAG_BYTES;
pub const SLOT_BYTES: usize = (HEADER_BYTES + MAX_SEALED_BYTES).next_multiple_of(BLOCK_BYTES);

/// For one thread at a time.
pub struct PieceFile {
    pub file: Box<dyn OpenFile>,
    id: BlobId,
}

impl PieceFile {
    pub fn new(file: Box<dyn OpenFile>, id: BlobId) -> Self {
        Self { file, id }
    }

    pub fn open(path: &Path, id: BlobId) -> io::Result<Self> {
        Ok(Self::new(Box::new(File::open(path)?), id))
    }

    pub fn create(path: &Path, id: BlobId) -> io::Result<Self> {
        let mut options = sealrun_storage::os::private_options();
        options.read(true).write(true).create(true).truncate(false);
        Ok(Self::new(Box::new(options.open(path)?), id))
    }

    /// Lengthens the file, with a hole, until it reaches into the last of so many slots.
    pub fn reach(&self, count: u32) -> io::Result<()> {
        match count > 1 && Self::count(self.file.size()?) < count {
            true => self.file.resize(offset(count - 1) + 1),
            false => Ok(()),
        }
    }

    /// Gives back the blocks of every slot from `first` on, of `count` in all.
    pub fn empty_from(&self, first: u32, count: u32) -> io::Result<()> {
        self.file.resize(offset(first))?;
        self.reach(count)
    }

    /// How many slots a file of this length reaches into.
    pub fn count(file_len: u64) -> u32 {
        file_len.div_ceil(SLOT_BYTES as u64) as u32
    }

    /// No piece may be longer than [`MAX_SEALED_BYTES`]. Does not sync.
    pub fn write(&self, pieces: &[Piece], access: Access) -> io::Result<()> {
        for run in runs_of(pieces) {
            let mut bytes = Scratch::new(run.len() * SLOT_BYTES);
            let mut unused = 0;
            for ((index, sealed), slot) in run.iter().zip(bytes.chunks_mut(SLOT_BYTES)) {
                let end = HEADER_BYTES + sealed.len();
                slot[0] = VERSION;
                slot[1..5].copy_from_slice(&(sealed.len() as u32).to_be_bytes());
                slot[5..HEADER_BYTES].copy_from_slice(&self.checksum(*index, sealed));
                slot[HEADER_BYTES..end].copy_from_slice(sealed);
                slot[end..].fill(0);
                unused = SLOT_BYTES - end.next_multiple_of(BLOCK_BYTES);
            }
            self.file.write(offset(run[0].0), &bytes[..bytes.len() - unused], access)?;
        }
        Ok(())
    }

    /// The pieces of one run that are there and intact.
    pub fn read(&self, run: Range<u32>, access: Access) -> io::Result<Vec<Piece>> {
        let left = self.file.size()?.saturating_sub(offset(run.start));
        if left == 0 {
            return Ok(Vec::new());
        }
        let mut bytes = Scratch::new(left.min((run.len() * SLOT_BYTES) as u64) as usize);
        self.file.read(offset(run.start), &mut bytes, access)?;
        let slots = run.zip(bytes.chunks(SLOT_BYTES));
        Ok(slots.filter_map(|(index, slot)| Some((index, self.parse(index, slot)?))).collect())
    }

    fn parse(&self, index: u32, slot: &[u8]) -> Option<Bytes> {
        let (len, rest) = slot.strip_prefix(&[VERSION])?.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let sealed = rest.get(..u32::from_be_bytes(*len) as usize)?;
        (*checksum == self.checksum(index, sealed)).then(|| Bytes::copy_from_slice(sealed))
    }

    /// Covers the blob and the index too, which catches a write that went to the wrong place.
    fn checksum(&self, index: u32, sealed: &[u8]) -> [u8; 4] {
        sealrun_storage::checksum::crc32(&[&self.id.0, &index.to_be_bytes(), sealed]).to_be_bytes()
    }
}

fn offset(index: u32) -> u64 {
    u64::from(index) * SLOT_BYTES as u64
}
