//! A shrunk log file reads as its cells did, and no change to it makes any use of it panic.
#![no_main]

use sealrun_fuzz::Edit;
use sealrun_parcel::Shrinking;
use sealrun_storage::{Disk, fake::FakeDisk};

const FILE: &str = "1.log";

/// The gap before it, in eights of bytes, and its bytes.
type Cell = (u8, Vec<u8>);

libfuzzer_sys::fuzz_target!(|input: (Vec<Cell>, Vec<Edit>, Vec<(u16, u8)>)| {
    let (contents, edits, uses) = input;
    let (mut fake, mut bytes, mut cells) = (FakeDisk::new(), Vec::new(), Vec::new());
    for (gap, cell) in contents.into_iter().filter(|(_, cell)| !cell.is_empty()) {
        bytes.resize(bytes.len() + 8 * usize::from(gap), 0);
        cells.push(bytes.len() as u64..(bytes.len() + cell.len()) as u64);
        bytes.extend(cell);
    }
    fake.replace(FILE, &bytes).unwrap();
    // No log begins like a table.
    if bytes.starts_with(b"SRK1") {
        return;
    }
    Shrinking::open(fake.clone()).unwrap().shrink(FILE, &cells).unwrap();
    assert_eq!(Shrinking::open(fake.clone()).unwrap().read(FILE).unwrap(), bytes);

    edits.iter().for_each(|edit| edit.apply_to_disk(&fake));
    let mut disk = Shrinking::open(fake).unwrap();
    for (offset, len) in uses {
        let (offset, mut buffer) = (u64::from(offset), vec![1; len.into()]);
        let _ = disk.write_at(FILE, offset, &buffer);
        let _ = disk.read_at(FILE, offset, &mut buffer);
        let _ = disk.punch(FILE, offset..offset + u64::from(len));
    }
    let _ = disk.shrink(FILE, &cells);
});
