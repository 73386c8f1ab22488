//! Some of a result's files, as an archive of their own.

use super::{
    link::names,
    manifest::{Entry, Found, Kind, Manifest, STREAM_NAMES, find, split},
    names::Placement,
    os::THIS_SYSTEM,
};
use crate::{Error, Glob, Staging};
use sealrun_protocol::{Hash, job::Params};
use std::{
    collections::BTreeSet,
    ops::Range,
    path::Path,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

/// As many as Linux follows in one path.
const MAX_LINKS: usize = 40;

pub struct Selection {
    pub manifest: Arc<Manifest>,
    pub follows_links: bool,
    is_whole: bool,
    /// Where each file is in the result, in order, and where it begins in `manifest`.
    moves: Vec<(Range<u64>, u64)>,
}

impl Selection {
    pub(crate) fn whole(manifest: Arc<Manifest>) -> Self {
        Self { moves: vec![(0..manifest.len(), 0)], manifest, follows_links: false, is_whole: true }
    }

    /// Under their own paths. Each pattern must match something.
    pub(crate) fn matching(result: &Arc<Manifest>, globs: &[Glob]) -> Result<Self, Error> {
        let mut picker = Picker::new(result);
        for glob in globs {
            let mut is_met = picker.pick(glob.as_path()).is_some();
            for entry in result.members().iter().filter(|entry| glob.matches(&entry.path)) {
                picker.pick(&entry.path);
                is_met = true;
            }
            is_met.then_some(()).ok_or_else(|| Error::Missing(glob.to_string()))?;
        }
        // An empty stream gets no file.
        picker.picked.retain(|&at| at >= STREAM_NAMES.len() || result.members()[at].len > 0);
        // A second copy of a million names is costly.
        if picker.picked.len() == result.files().len()
            && result.streams().iter().all(Range::is_empty)
        {
            return Ok(Self {
                follows_links: picker.has_links(),
                is_whole: false,
                ..Self::whole(result.clone())
            });
        }
        picker.arrange(b"", Vec::new())
    }

    /// As a job's inputs. `files` gives each parameter's path in `result`.
    ///
    /// They keep their paths under one folder, so that links between them hold and an index stays
    /// beside its file. Each parameter is a link to the folder that holds its file.
    pub(crate) fn new(result: &Manifest, folder: &str, files: &Params) -> Result<Self, Error> {
        let under = |path: Option<&[u8]>| match path {
            Some(path) => [folder.as_bytes(), b"/", path].concat(),
            None => folder.into(),
        };
        let root = Entry { path: under(None).into(), kind: Kind::Folder, len: 0 };
        let (mut added, mut picker) = (vec![Found::from(root)], Picker::new(result));
        for (param, path) in files {
            picker.pick(path.as_bytes()).ok_or_else(|| Error::Missing(path.clone()))?;
            let link = Found::link(param.as_bytes().into(), under(split(path.as_bytes()).0));
            added.push(link);
        }
        picker.arrange(&under(Some(b"")), added)
    }

    /// Whether it needs any of this stretch of the result.
    pub fn needs(&self, span: Range<u64>) -> bool {
        self.moves_from(span.start).first().is_some_and(|(from, _)| from.start < span.end)
    }

    /// Opens its partial files in `dir`. `content` is the result's.
    pub fn stage(&self, dir: &Path, content: Hash) -> Result<Staging, Error> {
        let pick = (!self.is_whole).then(|| Hash::of(self.manifest.head()));
        Staging::open_as(dir, (content, pick), Placement::new(self.manifest.clone(), THIS_SYSTEM))
    }

    /// Reads back a stretch of the result. Returns false unless it has all of that.
    pub fn read_at(&self, staging: &Staging, bytes: &mut [u8], offset: u64) -> bool {
        self.moves_from(offset).first().is_some_and(|(from, to)| {
            let is_inside = from.start <= offset && offset + bytes.len() as u64 <= from.end;
            is_inside && staging.read_at(bytes, to + (offset - from.start)).is_ok()
        })
    }

    /// Writes what it needs of a stretch of the result.
    pub fn write_at(&self, staging: &Staging, bytes: &[u8], offset: u64) -> Result<(), Error> {
        let end = offset + bytes.len() as u64;
        for (from, to) in self.moves_from(offset).iter().take_while(|(from, _)| from.start < end) {
            let (start, stop) = (from.start.max(offset), from.end.min(end));
            let part = &bytes[(start - offset) as usize..(stop - offset) as usize];
            staging.write_at(part, to + (start - from.start))?;
        }
        Ok(())
    }

    fn moves_from(&self, offset: u64) -> &[(Range<u64>, u64)] {
        &self.moves[self.moves.partition_point(|(from, _)| from.end <= offset)..]
    }
}

struct Picker<'a> {
    result: &'a Manifest,
    picked: BTreeSet<usize>,
    /// The folders whose contents are picked.
    opened: BTreeSet<Vec<u8>>,
}

impl<'a> Picker<'a> {
    fn new(result: &'a Manifest) -> Self {
        Self { result, picked: BTreeSet::new(), opened: BTreeSet::new() }
    }

    fn has_links(&self) -> bool {
        self.picked.iter().any(|&member| self.result.members()[member].kind == Kind::Link)
    }

    /// Puts what is picked under `prefix`, beside the `added` entries.
    fn arrange(self, prefix: &[u8], added: Vec<Found>) -> Result<Selection, Error> {
        let (result, members) = (self.result, self.result.members());
        let follows_links = self.has_links();
        let describe = |member: usize| {
            let entry =
                Entry { path: [prefix, &members[member].path].concat().into(), ..members[member] };
            let rank = result.rank(member).map(|it| Duration::from_secs(it.into()));
            let (target, modified) = (result.target(member).into(), rank.map(|it| UNIX_EPOCH + it));
            Found { entry, target, modified }
        };
        let mut found = Vec::from_iter(self.picked.iter().copied().map(describe).chain(added));
        found.sort_unstable_by(|one, other| one.entry.path.cmp(&other.entry.path));
        let manifest = Manifest::local(found)?;
        let place = |member: usize| {
            let new = find(manifest.files(), &[prefix, &members[member].path].concat());
            (
                result.span(member),
                manifest.span(STREAM_NAMES.len() + new.expect("it is listed")).start,
            )
        };
        let moves = self.picked.into_iter().filter(|&it| members[it].len > 0).map(place).collect();
        Ok(Selection { manifest: manifest.into(), follows_links, is_whole: false, moves })
    }

    /// `None` if the path leads nowhere. A link inside a folder may.
    fn pick(&mut self, path: &[u8]) -> Option<()> {
        let mut reached = vec![self.walk(path)?];
        while let Some(mut prefix) = reached.pop() {
            if self.member(&prefix).is_some_and(|it| self.result.members()[it].kind.is_file()) {
                continue;
            }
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
    use crate::manifest::MAX_ENTRIES;

    fn result() -> Manifest {
        let entry =
            |path: &'static str, kind, len| Found::from(Entry { path: path.into(), kind, len });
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
        Ok((paths.collect(), selection.moves.iter().map(|(span, _)| span.end - span.start).sum()))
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
    fn a_step_can_take_a_folder_that_fills_its_listing() {
        let entry = |path: String, kind| Entry { path: path.into(), kind, len: 0 };
        let files = (1..MAX_ENTRIES).map(|at| entry(format!("a/{at:07}"), Kind::File));
        let all = Vec::from_iter([entry("a".into(), Kind::Folder)].into_iter().chain(files));
        let (result, files) = (Manifest::new([0, 0], all).unwrap(), [("p".into(), "a".into())]);
        let selection = Selection::new(&result, ".s", &files.into()).unwrap();
        assert_eq!(selection.manifest.files().len(), MAX_ENTRIES + 2);
    }

    #[test]
    fn a_path_that_leads_nowhere_is_missing() {
        for path in ["absent", "a/broken", "loop", "other/x", "../other", ""] {
            assert!(matches!(select(path), Err(Error::Missing(_))), "{path}");
        }
    }
}
