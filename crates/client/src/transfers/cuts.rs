//! Where inputs are cut into segments, so that a file which is sent again makes the same ones.
//!
//! A large file has segments to itself, which depend on neither its name nor its neighbours. The
//! smaller files of each parameter are packed together, and their contents choose the cuts, so a
//! changed file spoils about one segment.

use sealrun_archive::Manifest;
use sealrun_protocol::{Hash, limits::MAX_SEGMENTS};
use sealrun_transfer::segment::{Sealer, Table};
use std::mem;

/// A segment costs each party a file and its syncs, which take as long as about this many bytes.
const LEAST_PACK_BYTES: u64 = 1 << 20;
const PACKS: u64 = 512;
/// A large file is cut too, so that it is sealed on several cores, and a change resends only a part.
const LEAST_PART_BYTES: u64 = 32 << 20;
const PARTS: u64 = 256;
/// A left request shares a datagram with the list of its segments' IDs.
const MOST_SEGMENTS: usize = MAX_SEGMENTS * 3 / 4;
/// By then every segment is as long as one can be.
const MOST_DOUBLINGS: u32 = 16;

/// `hashes` has one for each of [`Manifest::chunks`].
pub fn tables(sealer: &Sealer, manifest: &Manifest, hashes: &[Hash]) -> Vec<Table> {
    let mut doublings = 0;
    loop {
        let tables = cut(sealer, manifest, hashes, doublings);
        if tables.len() <= MOST_SEGMENTS || doublings == MOST_DOUBLINGS {
            return tables;
        }
        doublings += 1;
    }
}

fn cut(sealer: &Sealer, manifest: &Manifest, hashes: &[Hash], doublings: u32) -> Vec<Table> {
    let share =
        |bytes: u64, parts: u64, least| (bytes / parts).next_power_of_two().max(least) << doublings;
    let pack_bytes = share(manifest.len(), PACKS, LEAST_PACK_BYTES);
    let [mut large, mut small] =
        [(); 2].map(|()| Cutter { sealer, open: Vec::new(), len: 0, tables: Vec::new() });
    let (mut hashes, mut last_root) = (hashes.iter().copied(), Vec::new());
    for (member, entry) in manifest.members().iter().enumerate() {
        // What a parameter was given lies just below a parameter's folder.
        let root = Vec::from_iter(entry.path.split(|&byte| byte == b'/').take(2));
        if root != last_root {
            last_root = root;
            small.cut();
        }
        for (span, hash) in manifest.chunks_of(member).zip(&mut hashes) {
            let len = span.end - span.start;
            if entry.len >= pack_bytes {
                large.push(hash, len as u32);
                if u64::from(large.len) >= share(entry.len, PARTS, LEAST_PART_BYTES) {
                    large.cut();
                }
            } else {
                small.push(hash, len as u32);
                // It is keyed, or the lengths of the segments would tell of their contents.
                let draw = *sealer.key(Hash::of(&hash.0)).0.first_chunk().expect("a key is longer");
                if u64::from_be_bytes(draw) % pack_bytes < len {
                    small.cut();
                }
            }
        }
        large.cut();
    }
    small.cut();
    small.tables.append(&mut large.tables);
    small.tables
}

struct Cutter<'a> {
    sealer: &'a Sealer,
    open: Vec<(Hash, u32)>,
    len: u32,
    tables: Vec<Table>,
}

impl Cutter<'_> {
    fn push(&mut self, hash: Hash, len: u32) {
        self.len = Table::len_with(self.len, len).unwrap_or_else(|| {
            self.cut();
            len
        });
        self.open.push((hash, len));
    }

    fn cut(&mut self) {
        if mem::take(&mut self.len) > 0 {
            self.tables.push(self.sealer.table(0, self.open.drain(..)));
        }
    }
}
