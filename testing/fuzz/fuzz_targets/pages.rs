//! Whatever a tree's index and pages give stays inside its folder and its segments.
#![no_main]

use sealrun_archive::pages::{Index, Listing, items};
use sealrun_protocol::{
    Address, Hash, Secret,
    limits::MAX_SEGMENT_BYTES,
    tree::{Root, Segment, Tree},
};
use std::path::Component;

libfuzzer_sys::fuzz_target!(|input: (&[u8], Vec<&[u8]>)| {
    let (prefix, pages) = input;
    let tree = Tree {
        maker: Address::default(),
        wrap: Secret([0; 32]),
        segments: vec![Segment { seed: [0; 16], len: MAX_SEGMENT_BYTES }],
        root: Root::Inline(Vec::new()),
        content: Hash::default(),
        bytes: 0,
        entries: 0,
    };
    let (mut all, mut some) = (Listing::default(), Listing::default());
    for page in pages {
        if let Ok(index) = Index::decode(page, &tree) {
            assert!(index.under(prefix).is_sorted_by(|a, b| a < b));
            assert!(index.under(prefix).all(|page| tree.holds(&index.pages()[page])));
        }
        for item in items(page, &tree).unwrap_or_default() {
            for (offset, chunk) in item.placed_chunks() {
                assert!(tree.holds(chunk) && offset + u64::from(chunk.len) <= item.entry.len);
            }
            _ = all.push(&item);
            if item.entry.path.starts_with(prefix) {
                _ = some.push(&item);
            }
        }
    }
    assert!(all.whole(&tree).is_err());
    for file in some.part().iter().flat_map(|manifest| manifest.files()) {
        assert!(file.as_path().components().all(|part| matches!(part, Component::Normal(_))));
    }
});
