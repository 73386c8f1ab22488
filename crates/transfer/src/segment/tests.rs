use super::*;
use crate::seal::Opener;
use proptest::prelude::*;
use sealrun_archive::{
    Entry, Kind, Manifest,
    pages::{Index, Listing, items},
};
use sealrun_protocol::{
    BlobId, Rng, codec,
    job::Payload,
    tree::{Root, Tree},
};
use serde_json::json;
use std::collections::BTreeMap;

const VECTORS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/tree-vectors.json");

fn sealer() -> Sealer {
    Sealer::for_result(&Identity::from_seed(Secret([2; 32])), JobId([7; 32]))
}

fn random(len: usize, seed: u64) -> Vec<u8> {
    let mut bytes = vec![0; len];
    Rng::seeded(seed).fill(&mut bytes);
    bytes
}

fn table(sealer: &Sealer, salt: u64, chunks: &[Vec<u8>]) -> Table {
    sealer.table(salt, chunks.iter().map(|chunk| (Hash::of(chunk), chunk.len() as u32)))
}

fn seal(sealer: &Sealer, table: &Table, chunks: &[Vec<u8>]) -> (Sealed, Vec<Piece>) {
    let mut pieces = Vec::new();
    let read = |at: usize, bytes: &mut [u8]| {
        bytes.copy_from_slice(&chunks[at]);
        Ok(())
    };
    (sealer.seal(table, read, into(&mut pieces)).unwrap(), pieces)
}

fn into(all: &mut Vec<Piece>) -> impl FnMut(&[Piece]) -> Result<(), Error> {
    |pieces| {
        all.extend_from_slice(pieces);
        Ok(())
    }
}

/// All that somebody with the wrap and the seed can see.
fn unwrap(blob: &Blob, pieces: &[Piece]) -> Vec<u8> {
    let mut all = Vec::new();
    let bad = Opener::new(blob).unwrap().open(pieces, |_, bytes, _| {
        all.extend_from_slice(bytes);
        Ok(())
    });
    assert!(bad.unwrap().is_empty() && all.len() as u64 == blob.len);
    all
}

fn listing(stdout: u64, files: &[Vec<u8>]) -> Manifest {
    let entry = |(at, bytes): (usize, &Vec<u8>)| Entry {
        path: format!("f{at:05}").into(),
        kind: Kind::File,
        len: bytes.len() as u64,
    };
    Manifest::new([stdout, 0], Vec::from_iter(files.iter().enumerate().map(entry))).unwrap()
}

/// Each chunk that the tree leads to, in order.
fn read(tree: &Tree, stored: &BTreeMap<BlobId, Vec<Piece>>) -> Vec<Vec<u8>> {
    let segments = Vec::from_iter(tree.blobs().map(|blob| unwrap(&blob, &stored[&blob.id])));
    let open = |chunk: &Chunk| {
        let segment = &segments[usize::from(chunk.segment)];
        let mut bytes = segment[chunk.offset as usize..][..chunk.len as usize].to_vec();
        assert!(open_chunk(chunk, &mut bytes));
        bytes
    };
    let pages = match &tree.root {
        Root::Inline(page) => vec![page.clone()],
        Root::Index(it) => {
            Index::decode(&open(it), tree).unwrap().pages().iter().map(open).collect()
        }
    };
    let (mut listing, mut chunks) = (Listing::default(), Vec::new());
    for item in pages.iter().flat_map(|page| items(page, tree).unwrap()) {
        listing.push(&item).unwrap();
        chunks.extend(item.chunks.iter().map(open));
    }
    listing.whole(tree).unwrap();
    chunks
}

#[test]
fn a_tree_leads_to_its_files_and_to_no_other_chunk() {
    let sealer = sealer();
    for count in [3, 6000] {
        let mut files = Vec::from_iter((0..count).map(|seed| random(40, seed)));
        let (deleted, unused) = (random(40, u64::MAX), random(41, u64::MAX));
        let segments = [vec![unused], vec![deleted, files[0].clone()], files[1..].to_vec()];
        files.push(files[1].clone());
        let (manifest, hashes) = (listing(0, &files), files.iter().map(|it| Hash::of(it)));
        let tables = segments.each_ref().map(|chunks| table(&sealer, 0, chunks));
        let draft =
            sealer.draft(0, &manifest, &Vec::from_iter(hashes), &tables.each_ref()).unwrap();
        assert_eq!(draft.tree.segments[..2], [tables[1].segment, tables[2].segment]);
        assert_eq!(draft.pages.is_some(), count > 3);

        let mut stored = BTreeMap::new();
        for (table, chunks) in tables.iter().zip(&segments) {
            stored.insert(sealer.blob(table.segment).id, seal(&sealer, table, chunks).1);
        }
        let last = draft.tree.blobs().last().unwrap().id;
        draft.seal_pages(into(stored.entry(last).or_default())).unwrap();
        assert!(read(&draft.tree, &stored) == files);
    }
}

#[test]
fn no_tree_is_made_while_a_chunk_is_in_no_segment() {
    let (sealer, files) = (sealer(), [random(9, 1), random(9, 2)]);
    let (manifest, table) = (listing(0, &files), table(&sealer, 0, &files[..1]));
    let draft = sealer.draft(0, &manifest, &files.each_ref().map(|it| Hash::of(it)), &[&table]);
    assert!(matches!(draft, Err(Error::Malformed(_))));
}

#[test]
fn a_changed_chunk_makes_no_piece_that_the_first_sealing_did_not() {
    let (sealer, mut chunks) = (sealer(), [1, 2, 3].map(|seed| random(1_100_000, seed)));
    let table = table(&sealer, 0, &chunks);
    let (_, first) = seal(&sealer, &table, &chunks);
    chunks[1][1_099_999] ^= 1;
    let (sealed, second) = seal(&sealer, &table, &chunks);
    assert_eq!((sealed, second.len()), (Sealed::Changed(1), 8));
    assert!(first.starts_with(&second));
}

#[test]
fn the_same_bytes_share_an_id_only_under_one_maker_scope_and_salt() {
    let [one, other] = [1, 2].map(|seed| Identity::from_seed(Secret([seed; 32])));
    let sealers = [
        Sealer::for_inputs(&one, Address([1; 32])),
        Sealer::for_inputs(&one, Address([2; 32])),
        Sealer::for_inputs(&other, Address([1; 32])),
        Sealer::for_result(&one, JobId([1; 32])),
    ];
    let chunks = [random(100, 1)];
    let id = |sealer: &Sealer, salt| sealer.blob(table(sealer, salt, &chunks).segment).id;
    assert_eq!(id(&sealers[0], 0), id(&Sealer::for_inputs(&one, Address([1; 32])), 0));
    assert_ne!(id(&sealers[0], 0), id(&sealers[0], 1));
    for sealer in &sealers[1..] {
        assert_ne!(id(sealer, 0), id(&sealers[0], 0));
        assert_ne!(sealer.key(Hash::default()), sealers[0].key(Hash::default()));
    }
}

/// `UPDATE_VECTORS=1` writes the file afresh.
#[test]
fn the_published_vectors_are_what_this_code_makes() {
    let (sealer, chunks) = (sealer(), ["hi", "deleted", "ACGTACGTACGTACGTACGT"].map(Vec::from));
    let (table, manifest) = (table(&sealer, 5, &chunks), listing(2, &chunks[2..]));
    let hashes = [&chunks[0], &chunks[2]].map(|it| Hash::of(it));
    let tree = sealer.draft(5, &manifest, &hashes, &[&table]).unwrap().tree;
    let vectors = json!({
        "worker_seed": hex::encode([2; 32]),
        "job": hex::encode([7; 32]),
        "salt": 5,
        "chunks": chunks.each_ref().map(hex::encode),
        "segment_id": sealer.blob(table.segment).id,
        "sealed_piece": hex::encode(&seal(&sealer, &table, &chunks).1[0].1),
        "payload": hex::encode(codec::encode(&Payload::Tree(tree.into()))),
        "saved": {"stdout": "hi", "f00000": "ACGTACGTACGTACGTACGT"},
    });
    let made = serde_json::to_string_pretty(&vectors).unwrap() + "\n";
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(VECTORS, &made).unwrap();
    }
    assert!(made == std::fs::read_to_string(VECTORS).unwrap(), "a format has changed");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(40))]

    #[test]
    fn a_segment_opens_only_with_each_chunks_key(
        lens in prop::collection::vec(
            prop_oneof![20..99usize, Just(PIECE_BYTES), Just(1 << 20), 20..3 * PIECE_BYTES],
            1..6,
        ),
        cut: prop::sample::Index,
    ) {
        let chunks = Vec::from_iter((0..).zip(lens).map(|(seed, len)| random(len, seed)));
        let sealer = sealer();
        let table = table(&sealer, 0, &chunks);
        let mut all = unwrap(&sealer.blob(table.segment), &seal(&sealer, &table, &chunks).1);
        for ((hash, place), plain) in table.chunks.iter().zip(&chunks) {
            let bytes = &mut all[place.start as usize..place.end as usize];
            prop_assert!(bytes != plain && (plain.len() < 1 << 20 || place.start % 4096 == 0));
            let cut = cut.index(plain.len() - 3);
            for part in [0..cut, cut..cut + 3, cut + 3..plain.len()] {
                crypt(&sealer.key(*hash), part.start as u32, &mut bytes[part]);
            }
            prop_assert!(bytes == plain);
        }
    }
}

#[test]
fn a_piece_that_is_sealed_by_itself_is_the_same() {
    let lens = [1, 70_000, CHUNK_BYTES, 5, 2 << 20, PIECE_BYTES, 300_000];
    let (sealer, chunks) = (sealer(), lens.map(|len| random(len, len as u64)));
    let table = table(&sealer, 1, &chunks);
    let encrypt = |at: usize| sealer.encrypt(table.chunks[at].0, chunks[at].clone()).unwrap();
    let encrypted = Vec::from_iter((0..chunks.len()).map(encrypt));
    for (index, sealed) in seal(&sealer, &table, &chunks).1 {
        assert!(sealer.piece(&table, index, &encrypted[table.chunks_in(index)]) == sealed);
    }
    assert!(sealer.encrypt(table.chunks[1].0, random(70_000, 9)).is_none());
}
