//! An entry's small results read the same from a datagram and from a disk, whatever follows it.
#![no_main]

use sealrun_parcel::{Cells, Extent, Parcel, Part};
use sealrun_protocol::{
    Hash,
    mirror::{Clear, Entry},
};

const SEALED: [u8; 32] = [0; 32];

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    read(bytes);
    // A header that names results is seldom found by chance.
    if let [count, rest @ ..] = bytes {
        let digests = Vec::from_iter((0..count % 8).map(|n| [n; 16]));
        let clear = Clear { digests: &digests, ..Clear::default() };
        let header = Entry::header_of(1, 1, Hash::default(), clear, SEALED.len());
        read(&[&header, &SEALED[..], rest].concat());
    }
});

fn read(bytes: &[u8]) {
    let Ok((entry, stored)) = Entry::parse(bytes) else { return };
    let _ = entry.releases().count();
    if let Some(cells) = Cells::parse(&entry, stored) {
        assert!(cells.stored_len() <= stored.len());
        assert_eq!(cells.rows(1, entry.bytes.len()).count(), entry.digests().len());
        cells.rows(1, 0).for_each(|row| _ = row.open(stored));
    }

    let Some((parcel, rest)) = Parcel::parse(bytes) else { return };
    let mut again = Vec::new();
    parcel.write(&mut again);
    assert_eq!(again.len(), parcel.wire_len());
    assert_eq!([&again, rest].concat(), bytes);

    let kept = vec![Extent { file: 1, offset: 0, len: 64 }; parcel.parts.len()];
    again.clear();
    for (row, part) in Cells::lay_out(&parcel, &kept, &mut again).rows(2, 0).zip(&parcel.parts) {
        match *part {
            Part::Kept(from) => assert_eq!(row.from, Some(from)),
            part => assert_eq!(row.open(&[]), Some(part)),
        }
    }
}
