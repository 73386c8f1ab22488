use super::{System::*, *};
use crate::{Staging, link::stays_inside, manifest::Found};
use proptest::prelude::*;

/// A path that ends with `/` is a folder, and `NAME>>TARGET` is a link.
fn manifest(paths: &[&[u8]]) -> Result<Arc<Manifest>, crate::Error> {
    let describe = |path: &&[u8]| match (path, path.windows(2).position(|two| two == b">>")) {
        (_, Some(at)) => Found::link(path[..at].into(), path[at + 2..].into()),
        ([path @ .., b'/'], _) => {
            Entry { path: path.to_vec().into(), kind: Kind::Folder, len: 0 }.into()
        }
        _ => Entry { path: path.to_vec().into(), kind: Kind::File, len: 0 }.into(),
    };
    let mut found: Vec<Found> = paths.iter().map(describe).collect();
    found.sort_by(|a, b| a.entry.path.cmp(&b.entry.path));
    Manifest::new([1, 0], found).map(Arc::new)
}

/// Each row has a member, and what macOS and Windows save it as.
#[track_caller]
fn assert_saved(rows: &[(&[u8], &str, &str)]) {
    let manifest = manifest(&Vec::from_iter(rows.iter().map(|row| row.0))).unwrap();
    for system in [MacOs, Windows] {
        let placed = Placement::new(manifest.clone(), system);
        let show = |(path, target): &(String, String)| match target.as_str() {
            "" => path.clone(),
            _ => format!("{path}>>{target}"),
        };
        let saved = HashSet::<_>::from_iter(placed.mapped[2..].iter().map(show));
        let expected = rows.iter().map(|row| if system == MacOs { row.1 } else { row.2 }.into());
        assert_eq!(saved, expected.collect(), "{system:?}");
    }
    assert_eq!(Placement::new(manifest, Linux).renamed(), []);
}

#[test]
fn what_a_system_cannot_hold_is_percent_encoded() {
    assert_saved(&[
        (b"plain 100%.txt", "plain 100%.txt", "plain 100%.txt"),
        (br"..\..\up", r"..\..\up", "..%5C..%5Cup"),
        (b"C:", "C:", "C%3A"),
        (b"a<b>|\"?*\n", "a<b>|\"?*\n", "a%3Cb%3E%7C%22%3F%2A%0A"),
        (b"CON", "CON", "%43ON"),
        (b"nul .tar.gz", "nul .tar.gz", "%6Eul .tar.gz"),
        ("COM²".as_bytes(), "COM²", "%43OM²"),
        (b"COM10", "COM10", "COM10"),
        (b"dot.", "dot.", "dot%2E"),
        (b".. ", ".. ", "..%20"),
        (b"LONGFI~1.TXT", "LONGFI~1.TXT", "LONGFI%7E1.TXT"),
        (b"backup.txt~1", "backup.txt~1", "backup.txt~1"),
        (b"caf\xe9", "caf%E9", "caf%E9"),
        ("\u{ffff}".as_bytes(), "%EF%BF%BF", "%EF%BF%BF"),
        (".\u{200c}.".as_bytes(), "%2E%E2%80%8C%2E", "%2E%E2%80%8C%2E"),
    ]);
}

#[test]
fn twins_are_numbered_and_never_displace_a_name_that_can_stay() {
    assert_saved(&[
        (b"S1.fastq.gz", "S1.fastq.gz", "S1.fastq.gz"),
        (b"s1.fastq.gz", "s1 (3).fastq.gz", "s1 (3).fastq.gz"),
        (b"s1 (2).fastq.gz", "s1 (2).fastq.gz", "s1 (2).fastq.gz"),
        ("e\u{301}".as_bytes(), "e\u{301}", "e\u{301}"),
        ("\u{e9}".as_bytes(), "\u{e9} (2)", "\u{e9} (2)"),
        (b"a%3Ab", "a%3Ab", "a%3Ab"),
        (b"a:b", "a:b", "a%3Ab (2)"),
        (b"D/", "D", "D"),
        (b"d/", "d (2)", "d (2)"),
        (b"D/x", "D/x", "D/x"),
        (b"d/x", "d (2)/x", "d (2)/x"),
    ]);
    let placed = Placement::new(manifest(&[b"STDOUT"]).unwrap(), Windows);
    let stream = Renamed { path: b"stdout".into(), saved_as: "stdout (2)".into() };
    assert_eq!(placed.renamed(), [stream]);
}

#[test]
fn a_link_leads_to_what_its_target_was_saved_as() {
    assert_saved(&[
        (b"D/", "D", "D"),
        (b"d/", "d (2)", "d (2)"),
        (b"d/X", "d (2)/X", "d (2)/X"),
        (b"d/x", "d (2)/x (2)", "d (2)/x (2)"),
        (b"D/l>>../d/x", "D/l>>../d (2)/x (2)", "D/l.symlink>>../d (2)/x (2)"),
        (b"via>>d", "via>>d (2)", "via.symlink>>d (2)"),
        (b"far>>via/x", "far>>via/x (2)", "far.symlink>>via.symlink/x (2)"),
        (b"loop>>loop/a:", "loop>>loop/a:", "loop.symlink>>loop.symlink/a%3A"),
    ]);
}

fn name() -> impl Strategy<Value = Vec<u8>> {
    let parts: [&[u8]; 14] = [
        b"a",
        b"A",
        b".",
        b" ",
        b"\\",
        b":",
        b"%3A",
        b"con",
        b" (2)",
        b"~1",
        b"\xff",
        "\u{200c}".as_bytes(),
        b".symlink",
        &[b'?'; 80],
    ];
    prop::collection::vec(prop::sample::select(parts.to_vec()), 1..4).prop_map(|it| it.concat())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn saved_names_are_valid_and_distinct_and_stay_inside(
        names in prop::collection::btree_map(name(), prop::option::of(name()), 0..24),
        system in prop::sample::select(vec![MacOs, Windows]),
    ) {
        let is_plain = |name: &Vec<u8>| !matches!(&name[..], b"." | b"..");
        let paths = names.into_iter().filter(|(name, _)| is_plain(name)).map(|(name, target)| {
            target.filter(is_plain).map_or(name.clone(), |it| [name, it].join(&b">>"[..]))
        });
        let paths = Vec::from_iter(paths);
        let manifest = manifest(&Vec::from_iter(paths.iter().map(Vec::as_slice))).unwrap();
        let mut seen = HashSet::new();
        for (name, target) in Placement::new(manifest, system).mapped {
            prop_assert!(system.holds(&name) && !name.contains('/'), "{name:?}");
            prop_assert!(seen.insert(folded_name(&name)), "{name:?}");
            prop_assert!(target.is_empty() || stays_inside(name.as_bytes(), target.as_bytes()));
        }
    }
}

#[test]
fn a_folder_that_another_system_saved_verifies_here_until_it_is_changed() {
    let manifest = manifest(&[b"A", b"a", b"d:/", b"d:/CON", b"l>>d:/CON"]).unwrap();
    let bytes = [manifest.head(), b"x"].concat();
    let payload = sealrun_protocol::job::Payload::Inline(bytes.clone());
    for system in [MacOs, Windows] {
        let (dir, content) = (tempfile::tempdir().unwrap(), payload.content());
        let save = || {
            let placement = Placement::new(manifest.clone(), system);
            let staging = Staging::open_as(dir.path(), (content, None), placement)?;
            staging.write_at(&bytes, 0).and_then(|()| staging.finish())
        };
        let saved = save().unwrap();
        assert_eq!(save().unwrap(), saved, "saving again finds all in place");
        assert!(saved.files.iter().all(|file| dir.path().join(file.as_path()).exists()));
        assert_eq!(crate::verify(&payload, dir.path()).unwrap(), manifest.files());
        std::fs::write(dir.path().join("a"), "passes for the task's file").unwrap();
        assert!(matches!(crate::verify(&payload, dir.path()), Err(crate::Error::Differs(_))));
    }
}
