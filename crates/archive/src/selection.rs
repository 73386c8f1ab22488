//! Some of a result's files, arranged as another job's inputs.
//!
//! They keep their paths under one folder, so that links between them hold and an index stays
//! beside its file. Each parameter is a link to the folder that holds its file.

use super::{
    link::names,
    manifest::{Entry, Found, Kind, Manifest, STREAM_NAMES, find, split},
};
use crate::{Error, Staging};
use sealrun_protocol::job::Params;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

/// As many as Linux follows in one path.
const MAX_LINKS: usize = 40;

pub struct Selection {
    pub manifest: Arc<Manifest>,
    /// Where each file is in the result, in order, and where it begins in `manifest`.
    moves: Vec<(Range<u64>, u64)>,
}

impl Selection {
    /// `files` gives each parameter's path in `result`. A folder comes with all that is in it.
    pub fn new(result: &Manifest, folder: &str, files: &Params) -> Result<Self, Error> {
        let under = |path: Option<&[u8]>| match path {
            Some(path) => [folder.as_bytes(), b"/", path].concat(),
            None => folder.into(),
        };
        let root = Entry { path: under(None), kind: Kind::Folder, len: 0 };
        let mut found = BTreeMap::from([(root.path.clone(), (Found::from(root), None))]);
        let mut picker = Picker { result, picked: BTreeSet::new(), opened: BTreeSet::new() };
        for (param, path) in files {
            picker.pick(path.as_bytes()).ok_or_else(|| Error::Missing(path.clone()))?;
            let link = Found::link(param.as_bytes().into(), under(split(path.as_bytes()).0));
            found.insert(link.entry.path.clone(), (link, None));
        }
        for member in picker.picked {
            let old = &result.members()[member];
            let entry = Entry { path: under(Some(&old.path)), ..*old };
            let rank = result.detail(member).map(|it| Duration::from_secs(it.rank.into()));
            let (target, modified) = (result.target(member).into(), rank.map(|it| UNIX_EPOCH + it));
            found.insert(entry.path.clone(), (Found { entry, target, modified }, Some(member)));
        }
        let (found, members): (Vec<Found>, Vec<_>) = found.into_values().unzip();
        let manifest = Manifest::local([0, 0], found)?;
        let places = (STREAM_NAMES.len()..).map(|new| manifest.span(new).start);
        let moves = members.into_iter().zip(places).filter_map(|(old, to)| Some((old?, to)));
        let mut moves = Vec::from_iter(moves.map(|(old, to)| (result.span(old), to)));
        moves.retain(|(from, _)| !from.is_empty());
        moves.sort_by_key(|(from, _)| from.start);
        Ok(Self { manifest: manifest.into(), moves })
    }

    /// The bytes of the result that it needs.
    pub fn spans(&self) -> impl Iterator<Item = Range<u64>> {
        self.moves.iter().map(|(from, _)| from.clone())
    }

    /// Writes what it needs of a stretch of the result.
    pub fn write_at(&self, staging: &Staging, bytes: &[u8], offset: u64) -> Result<(), Error> {
        let end = offset + bytes.len() as u64;
        let first = self.moves.partition_point(|(from, _)| from.end <= offset);
        for (from, to) in self.moves[first..].iter().take_while(|(from, _)| from.start < end) {
            let (start, stop) = (from.start.max(offset), from.end.min(end));
            let part = &bytes[(start - offset) as usize..(stop - offset) as usize];
            staging.write_at(part, to + (start - from.start))?;
        }
        Ok(())
    }
}

struct Picker<'a> {
    result: &'a Manifest,
    picked: BTreeSet<usize>,
    /// The folders whose contents are picked.
    opened: BTreeSet<Vec<u8>>,
}

impl Picker<'_> {
    /// `None` if the path leads nowhere. A link inside a folder may.
    fn pick(&mut self, path: &[u8]) -> Option<()> {
        let mut reached = vec![self.walk(path)?];
        while let Some(mut prefix) = reached.pop() {
            prefix.extend((!prefix.is_empty()).then_some(b'/'));
            if !self.opened.insert(prefix.clone()) {
                continue;
            }
            let files = self.result.files();
            let first = files.partition_point(|entry| entry.path < prefix);
            let inside = files[first..].iter().take_while(|entry| entry.path.starts_with(&prefix));
            for (member, entry) in (STREAM_NAMES.len() + first..).zip(inside) {
                self.picked.insert(member);
                if entry.kind == Kind::Link {
                    reached.extend(self.walk(&entry.path));
                }
            }
        }
        Some(())
    }

    /// Picks each folder and link on the way, and returns where the path ends up.
    fn walk(&mut self, path: &[u8]) -> Option<Vec<u8>> {
        let (mut ahead, mut here) = (Vec::from_iter(names(path)), Vec::<&[u8]>::new());
        ahead.reverse();
        let mut links = 0..MAX_LINKS;
        while let Some(name) = ahead.pop() {
            match name {
                b"." => {}
                b".." => _ = here.pop()?,
                _ => {
                    here.push(name);
                    let member = self.member(&here.join(&b'/'))?;
                    self.picked.insert(member);
                    if self.result.members()[member].kind == Kind::Link {
                        links.next()?;
                        here.pop();
                        let target = Vec::from_iter(names(self.result.target(member)));
                        ahead.extend(target.into_iter().rev());
                    }
                }
            }
        }
        Some(here.join(&b'/'))
    }

    /// The streams count as files, under the names that they are saved as.
    fn member(&self, path: &[u8]) -> Option<usize> {
        let (streams, files) = self.result.members().split_at(STREAM_NAMES.len());
        let stream = || streams.iter().position(|it| it.path == path);
        find(files, path).map(|at| at + streams.len()).or_else(stream)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn result() -> Manifest {
        let entry = |path: &str, kind, len| Found::from(Entry { path: path.into(), kind, len });
        let link = |path: &str, target: &str| Found::link(path.into(), target.into());
        let found = vec![
            entry("a", Kind::Folder, 0),
            entry("a.txt", Kind::File, 5),
            link("a/broken", "nothing"),
            entry("a/one", Kind::File, 7),
            link("a/ref", "../genome"),
            entry("genome", Kind::File, 11),
            link("latest", "a"),
            link("loop", "loop"),
            entry("other", Kind::File, 13),
        ];
        Manifest::new([3, 0], found).unwrap()
    }

    fn select(path: &str) -> Result<(Vec<String>, u64), Error> {
        let selection = Selection::new(&result(), ".s", &[("p".into(), path.into())].into())?;
        let paths = selection.manifest.files().iter().map(|it| it.as_path().display().to_string());
        Ok((paths.collect(), selection.spans().map(|span| span.end - span.start).sum()))
    }

    #[test]
    fn a_path_brings_what_it_leads_to_and_nothing_else() {
        let folder = [".s/a", ".s/a/broken", ".s/a/one", ".s/a/ref", ".s/genome"];
        let cases: [(&str, &[&str], u64); 4] = [
            ("other", &[".s/other"], 13),
            ("stdout", &[".s/stdout"], 3),
            ("latest/one", &[".s/a", ".s/a/one", ".s/latest"], 7),
            ("a", &folder, 18),
        ];
        for (path, members, bytes) in cases {
            let expected = [&[".s"], members, &["p"]].concat().into_iter().map(String::from);
            assert_eq!(select(path).unwrap(), (expected.collect(), bytes), "{path}");
        }
    }

    #[test]
    fn a_path_that_leads_nowhere_is_missing() {
        for path in ["absent", "a/broken", "loop", "other/x", "../other", ""] {
            assert!(matches!(select(path), Err(Error::Missing(_))), "{path}");
        }
    }
}
