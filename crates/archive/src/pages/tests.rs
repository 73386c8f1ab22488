use super::*;
use crate::{Kind, Staging, manifest::Found, verify, verify_listed};
use proptest::{prelude::*, sample};
use sealrun_protocol::{
    Address,
    job::Payload,
    tree::{Root, Segment},
};
use std::time::{Duration, UNIX_EPOCH};

const GIB: u64 = 1 << 30;

struct Paged {
    manifest: Manifest,
    tree: Tree,
    pages: Vec<Vec<u8>>,
}

impl Paged {
    /// Each chunk holds zeros, if it is short enough to be worth hashing.
    fn new(streams: [u64; 2], mut found: Vec<Found>) -> Self {
        found.sort_by(|a, b| a.entry.path.cmp(&b.entry.path));
        let manifest = Manifest::new(streams, found).unwrap();
        let rows =
            Vec::from_iter(manifest.chunks().map(|span| row((span.end - span.start) as u32)));
        let tree = Tree {
            maker: Address::default(),
            wrap: Secret([0; 32]),
            segments: vec![Segment { seed: [0; 16], len: CHUNK_BYTES as u32 }],
            root: Root::Inline(Vec::new()),
            content: content(&manifest, rows.iter().map(|row| row.hash)),
            bytes: manifest.len(),
            entries: manifest.files().len() as u32,
        };
        Self { pages: paginate(&manifest, rows.into_iter()).collect(), manifest, tree }
    }

    /// With streams and a file that take several pages, and paths longer than the index keeps.
    fn large() -> Self {
        let mut found = Vec::from_iter((0..9000).map(|n| file(&format!("f{n:04}"), n % 3, n % 7)));
        found.extend([file("f4500.big", 40 * GIB, 0), file("stdout", 1, 0)]);
        let mut deep = String::from("d");
        for _ in 0..6 {
            found.push(folder(&deep));
            deep = format!("{deep}/{}", "x".repeat(240));
        }
        found.extend((0..500).map(|n| file(&format!("{deep}{n}"), 1, 0)));
        Self::new([20 * GIB, 20 * GIB], found)
    }

    fn small() -> Self {
        let link = Found::link("a/l".into(), "b/two".into());
        let files = [file("a/b/one", 7, 2), file("a/b/two", 9, 1), file("stdout", 3, 0), link];
        Self::new([5, 0], [&[folder("a"), folder("a/b")][..], &files].concat())
    }

    fn list(&self, pages: &[Vec<u8>], wanted: impl Fn(&Item) -> bool) -> Result<Listing, Error> {
        let mut listing = Listing::default();
        for page in pages {
            let mut items = items(page, &self.tree)?.into_iter().filter(&wanted);
            items.try_for_each(|item| listing.push(&item))?;
        }
        Ok(listing)
    }

    fn read(&self, pages: &[Vec<u8>]) -> Result<Manifest, Error> {
        self.list(pages, |_| true)?.whole(&self.tree)
    }
}

fn row(len: u32) -> Chunk {
    let hash = Hash::of(&vec![0; len.min(100) as usize]);
    Chunk { hash, key: Secret([1; 32]), segment: 0, offset: 0, len }
}

fn file(path: &str, len: u64, time: u64) -> Found {
    let modified = Some(UNIX_EPOCH + Duration::from_secs(time));
    Found { modified, ..Entry { path: path.to_owned().into(), kind: Kind::File, len }.into() }
}

fn folder(path: &str) -> Found {
    Entry { path: path.to_owned().into(), kind: Kind::Folder, len: 0 }.into()
}

#[test]
fn only_all_the_pages_in_their_order_give_the_manifest() {
    let paged = Paged::large();
    assert!(paged.pages.len() > 10 && paged.pages.iter().all(|it| it.len() <= MAX_PAGE_BYTES));
    assert!(paged.read(&paged.pages).unwrap().head() == paged.manifest.head());
    for at in 0..paged.pages.len() {
        let [mut short, mut long, mut swapped] = [(); 3].map(|()| paged.pages.clone());
        long.insert(at, short.remove(at));
        swapped.swap(at, (at + 1) % paged.pages.len());
        assert!([short, long, swapped].iter().all(|pages| paged.read(pages).is_err()), "{at}");
    }
}

#[test]
fn the_index_finds_every_page_of_a_path_and_few_others() {
    let (paged, mut made) = (Paged::large(), Index::default());
    paged.pages.iter().for_each(|page| made.push(page, row(1)));
    let index = Index::decode(&made.encode(), &paged.tree).unwrap();
    assert_eq!(index, made);
    for (number, page) in paged.pages.iter().enumerate() {
        for item in items(page, &paged.tree).unwrap() {
            let path = &item.entry.path[..];
            for len in [0, 1, 3, 1024, path.len() - 1, path.len()].map(|it| it.min(path.len())) {
                let pages = Vec::from_iter(index.under(&path[..len]));
                assert!(pages.contains(&number) && pages.is_sorted_by(|a, b| a < b));
            }
            assert!(!item.is_stream() || index.of_streams().contains(&number));
            if path.starts_with(b"f") && !path.starts_with(b"f4500") {
                assert_eq!(index.under(path).count(), 1);
            }
        }
    }
}

#[test]
fn a_part_keeps_its_folders_its_order_in_time_and_the_streams_names() {
    let paged = Paged::small();
    let wanted = |item: &Item| item.entry.path.starts_with(b"a/b/") || item.member == 0;
    let part = paged.list(&paged.pages, wanted).unwrap().part().unwrap();
    let paths = Vec::from_iter(part.files().iter().map(|it| it.as_path().display().to_string()));
    assert_eq!(paths, ["a", "a/b", "a/b/one", "a/b/two", "stdout_"]);
    let rank = |path: &[u8]| part.rank(part.member_at(path).unwrap());
    assert!(rank(b"a/b/two") < rank(b"a/b/one"));
}

#[test]
fn the_signed_totals_must_be_the_manifests() {
    let flaws: [fn(&mut Tree); 3] =
        [|it| it.bytes -= 1, |it| it.entries -= 1, |it| it.segments[0].len = 8];
    for flaw in flaws {
        let mut paged = Paged::small();
        flaw(&mut paged.tree);
        assert!(matches!(paged.read(&paged.pages), Err(Error::Malformed(_))));
    }
}

#[test]
fn a_saved_tree_verifies_until_a_byte_changes() {
    let (paged, dir) = (Paged::small(), tempfile::tempdir().unwrap());
    let (dir, manifest) = (dir.path(), paged.read(&paged.pages).unwrap());
    let staging = Staging::open(dir, paged.tree.content, manifest.into()).unwrap();
    for span in paged.manifest.chunks() {
        staging.write_at(&vec![0; (span.end - span.start) as usize], span.start).unwrap();
    }
    let (listing, payload) = (staging.finish().unwrap().listing, Payload::Tree(paged.tree.into()));
    assert_eq!(verify(&payload, dir).unwrap(), paged.manifest.files());
    assert_eq!(verify_listed(&payload, &listing, dir).unwrap(), paged.manifest.files());

    std::fs::write(dir.join("a/b/one"), b"changed").unwrap();
    assert!(matches!(verify(&payload, dir), Err(Error::Differs(_))));
    assert!(matches!(verify_listed(&payload, paged.manifest.head(), dir), Err(Error::Differs(_))));
    let named = verify_listed(&payload, &listing, dir);
    assert!(matches!(named, Err(Error::Differs(why)) if why.contains("one")));
}

proptest! {
    /// Keys and places are not part of the content: a wrong one fails its chunk's hash.
    #[test]
    fn damage_never_gives_another_listing(at: sample::Index, byte: u8, is_cut: bool) {
        let paged = Paged::small();
        let mut page = paged.pages[0].clone();
        match is_cut {
            true => page.truncate(at.index(page.len())),
            false => *at.get_mut(&mut page) = byte,
        }
        if let Ok(read) = paged.read(&[page]) {
            prop_assert!(!is_cut && read.head() == paged.manifest.head());
        }
    }
}
