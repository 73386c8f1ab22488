//! Which of a payload's files a reader wants.

use crate::{
    Error, Manifest, Selection,
    pages::{Index, Item},
};
use glob::{MatchOptions, Pattern};
use sealrun_protocol::job::Params;
use std::{collections::BTreeSet, fmt, str::FromStr, sync::Arc};

/// As in a shell.
const OPTIONS: MatchOptions = MatchOptions {
    case_sensitive: true,
    require_literal_separator: true,
    require_literal_leading_dot: true,
};

/// A folder comes with all that is in it, and a link with what it leads to. The streams count as
/// files, under the names that they are saved as.
#[derive(Clone, Debug)]
pub enum Filter {
    All,
    /// These two are not for saving: the streams, and the streams with every file's name.
    Streams,
    Names,
    Only(Vec<Glob>),
    /// Each parameter's path, arranged as a job's inputs around a folder of this name.
    Inputs(String, Params),
}

/// A path in a result, with `*`, `?`, `[…]` and `**`. It also matches any path that is shown as it
/// is spelt.
#[derive(Clone, Debug)]
pub struct Glob {
    text: String,
    pattern: Option<Pattern>,
}

impl Filter {
    pub fn select(&self, manifest: &Arc<Manifest>) -> Result<Selection, Error> {
        match self {
            Self::All | Self::Streams | Self::Names => Ok(Selection::whole(manifest.clone())),
            Self::Only(globs) => Selection::matching(manifest, globs),
            Self::Inputs(folder, files) => Selection::new(manifest, folder, files),
        }
    }

    /// Unless links lead elsewhere, [`Self::select`] needs no other members.
    pub fn may_need(&self, item: &Item) -> bool {
        let mut paths = ancestry(&item.entry.path);
        match self {
            Self::All | Self::Names => true,
            Self::Streams => item.is_stream(),
            Self::Only(globs) => paths.any(|path| globs.iter().any(|glob| glob.matches(path))),
            Self::Inputs(_, files) => {
                paths.any(|path| files.values().any(|it| it.as_bytes() == path))
            }
        }
    }

    /// The numbers of the pages that have those members.
    pub fn pages(&self, index: &Index) -> BTreeSet<usize> {
        let under = |prefix: &str| index.under(prefix.as_bytes());
        match self {
            Self::All | Self::Names => (0..index.pages().len()).collect(),
            Self::Streams => index.of_streams().collect(),
            Self::Only(globs) => globs.iter().map(Glob::fixed_start).flat_map(under).collect(),
            Self::Inputs(_, files) => files.values().flat_map(|path| under(path)).collect(),
        }
    }
}

impl Glob {
    pub(crate) fn as_path(&self) -> &[u8] {
        self.text.as_bytes()
    }

    pub(crate) fn matches(&self, path: &[u8]) -> bool {
        let shown = String::from_utf8_lossy(path);
        shown == self.text
            || self.pattern.as_ref().is_some_and(|it| it.matches_with(&shown, OPTIONS))
    }

    fn fixed_start(&self) -> &str {
        self.text.split(['*', '?', '[', char::REPLACEMENT_CHARACTER]).next().unwrap_or_default()
    }
}

impl FromStr for Glob {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let names = Vec::from_iter(text.split('/').filter(|name| !matches!(*name, "" | ".")));
        if names.is_empty() || names.contains(&"..") || text.starts_with('/') {
            return Err("a pattern is a path inside the result, such as qc/*.html");
        }
        let text = names.join("/");
        let pattern = Pattern::new(&respelt(&text)).ok().filter(|_| Pattern::escape(&text) != text);
        Ok(Self { text, pattern })
    }
}

impl fmt::Display for Glob {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.text.fmt(formatter)
    }
}

/// A shell reads `[^a]` as `[!a]`, and `a**` as `a*`. The library would take the first for a set that
/// has `a`, and refuse the second.
fn respelt(text: &str) -> String {
    let respell = |name: &str| {
        let (mut new, mut rest) = (String::new(), name);
        while let Some(first) = rest.chars().next() {
            new.push(first);
            rest = &rest[first.len_utf8()..];
            if first == '*' && name != "**" {
                rest = rest.trim_start_matches('*');
            } else if first == '[' {
                if let Some(set) = rest.strip_prefix(['^', '!']) {
                    new.push('!');
                    rest = set;
                }
                // A set's first member may be `]`.
                let end = rest.char_indices().skip(1).find(|it| it.1 == ']');
                let (set, after) = rest.split_at(end.map_or(0, |it| it.0));
                new.push_str(set);
                rest = after;
            }
        }
        new
    };
    Vec::from_iter(text.split('/').map(respell)).join("/")
}

/// The path, and each folder above it.
fn ancestry(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::successors(Some(path), |path| crate::manifest::split(path).0)
}
