//! The names that an archive's members are saved under.
//!
//! Linux holds every name. On Windows and macOS a name stays as it is if it can. Otherwise:
//!
//! - each byte that the system cannot hold there is percent-encoded: `a\b` becomes `a%5Cb`;
//! - a name that the system cannot tell from an earlier one gets a number: `readme (2).txt`;
//! - on Windows, where making a link takes a privilege, `NAME.symlink` holds the link's target.
//!
//! The result depends on the listing alone, so it can be worked out again to verify a folder.

use crate::{
    folder::Folder,
    manifest::{Entry, Kind, MAX_NAME_BYTES, Manifest, STREAM_NAMES, find, split},
};
use std::{
    collections::{HashMap, HashSet},
    io::{self, Read},
    sync::Arc,
};
use unicode_normalization::{UnicodeNormalization, char::is_public_assigned};

const LINK_SUFFIX: &[u8] = b".symlink";
/// A numbered name keeps this much of its start and of its extension, which leaves room for the number.
const STEM_BYTES: usize = 200;
const EXTENSION_BYTES: usize = 32;
/// As many as Linux follows in one path.
const MAX_LINK_HOPS: u32 = 40;

/// In order: each holds no name that an earlier one cannot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum System {
    Linux,
    MacOs,
    Windows,
}

/// A member that is not saved under its own path.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Renamed {
    /// As in [`Entry::path`].
    pub path: Vec<u8>,
    /// Relative, with `/` between names.
    pub saved_as: String,
}

/// Where a system saves each member of a manifest.
pub(crate) struct Placement {
    pub manifest: Arc<Manifest>,
    system: System,
    /// For each member, its path and a link's target. Empty on Linux.
    mapped: Vec<(String, String)>,
}

impl System {
    pub const ALL: [Self; 3] = [Self::Linux, Self::MacOs, Self::Windows];

    /// Whether one file of a folder can have this name, whatever the others are called.
    pub fn holds(self, name: &str) -> bool {
        self == Self::Linux
            || (name.len() <= MAX_NAME_BYTES && self.escape(name.as_bytes()) == name)
    }

    fn escape(self, name: &[u8]) -> String {
        let is_windows = self == Self::Windows;
        let whole = String::from_utf8_lossy(name);
        // HFS+ skips some invisible characters, and would take `.` with one of them for `.`.
        let is_dots =
            whole.chars().all(|c| c == '.' || is_invisible(c)) && whole.matches('.').count() <= 2;
        let (is_device, is_short) =
            (is_windows && is_device(&whole), is_windows && is_short_name(&whole));
        let (mut escaped, mut at) = (String::new(), 0);
        for chunk in name.utf8_chunks() {
            for c in chunk.valid().chars() {
                let (is_first, is_last) = (at == 0, at + c.len_utf8() == name.len());
                let is_reserved = c < ' '
                    || r#"<>:"\|?*"#.contains(c)
                    || (is_last && ". ".contains(c))
                    || (is_first && is_device)
                    || (c == '~' && is_short);
                // APFS refuses characters that Unicode has not assigned.
                match is_dots || !is_public_assigned(c) || (is_windows && is_reserved) {
                    true => percent_encode(&mut escaped, &name[at..][..c.len_utf8()]),
                    false => escaped.push(c),
                }
                at += c.len_utf8();
            }
            percent_encode(&mut escaped, chunk.invalid());
            at += chunk.invalid().len();
        }
        escaped
    }
}

impl Placement {
    pub fn new(manifest: Arc<Manifest>, system: System) -> Self {
        let mut mapped = Vec::<(String, String)>::new();
        if system != System::Linux {
            let names = last_names(manifest.members(), system);
            for (member, entry) in manifest.members().iter().enumerate() {
                let parent = split(&entry.path).0.and_then(|path| member_at(&manifest, path));
                let path = match parent {
                    Some(parent) => format!("{}/{}", mapped[parent].0, names[member]),
                    None => names[member].clone(),
                };
                let is_link = entry.kind == Kind::Link;
                let target = is_link.then(|| link_target(&manifest, &names, system, member));
                mapped.push((path, target.unwrap_or_default()));
            }
        }
        Self { manifest, system, mapped }
    }

    pub fn path(&self, member: usize) -> &[u8] {
        self.mapped.get(member).map_or(&self.entry(member).path, |(path, _)| path.as_bytes())
    }

    pub fn target(&self, member: usize) -> &[u8] {
        self.mapped.get(member).map_or(self.manifest.target(member), |(_, to)| to.as_bytes())
    }

    /// Whether the member is a link that is saved as a file, which holds its target.
    pub fn is_link_file(&self, member: usize) -> bool {
        self.system == System::Windows && self.entry(member).kind == Kind::Link
    }

    /// The members that get a file, folder or link. An empty stream does not.
    pub fn saved(&self) -> impl Iterator<Item = usize> {
        (0..self.manifest.members().len()).filter(|&member| self.is_saved(member))
    }

    pub fn is_saved(&self, member: usize) -> bool {
        member >= STREAM_NAMES.len() || self.entry(member).len > 0
    }

    pub fn renamed(&self) -> Vec<Renamed> {
        let renamed = self.saved().filter(|&member| self.path(member) != self.entry(member).path);
        let describe = |member: usize| Renamed {
            path: self.entry(member).path.to_vec(),
            saved_as: self.mapped[member].0.clone(),
        };
        renamed.map(describe).collect()
    }

    /// Whether the listing can be made again from the saved folder alone.
    pub fn is_lossless(&self) -> bool {
        let is_kept = |member: usize| {
            self.path(member) == self.entry(member).path
                && self.target(member) == self.manifest.target(member)
                && (self.system, self.entry(member).kind) != (System::Windows, Kind::Program)
        };
        self.system == System::Linux || self.saved().all(is_kept)
    }

    /// Whether what has a member's path is of its kind and length, or is the same link.
    pub fn resembles(&self, root: &Folder, member: usize) -> io::Result<bool> {
        let (entry, path, target) = (self.entry(member), self.path(member), self.target(member));
        Ok(match (root.stat(path)?, entry.kind) {
            (Some((Kind::Folder, _)), Kind::Folder) => true,
            (Some((Kind::File, len)), Kind::File | Kind::Program) => len == entry.len,
            (Some((Kind::File, len)), _) if self.is_link_file(member) => {
                let mut there = Vec::new();
                root.read(path)?.take(target.len() as u64).read_to_end(&mut there)?;
                len == target.len() as u64 && there == target
            }
            (Some((Kind::Link, _)), Kind::Link) => root.target(path)? == target,
            _ => false,
        })
    }

    fn entry(&self, member: usize) -> &Entry {
        &self.manifest.members()[member]
    }
}

/// Equal for names that Windows or macOS may take for the same: those that differ only in case, in
/// Unicode normalisation, or in invisible characters.
pub fn folded_name(name: &str) -> String {
    let visible = name.nfd().filter(|&c| !is_invisible(c));
    visible.flat_map(char::to_lowercase).flat_map(char::to_uppercase).nfd().collect()
}

/// The names that need no change are given out first, so that a changed one never displaces them.
/// The task's files come before the streams.
fn last_names(members: &[Entry], system: System) -> Vec<String> {
    let wanted = |entry: &Entry| {
        let is_link_file = system == System::Windows && entry.kind == Kind::Link;
        system
            .escape(&[split(&entry.path).1, if is_link_file { LINK_SUFFIX } else { b"" }].concat())
    };
    let mut names = Vec::from_iter(members.iter().map(wanted));
    let mut order = Vec::from_iter(0..members.len());
    order.sort_by_key(|&at| {
        (at < STREAM_NAMES.len(), names[at].as_bytes() != split(&members[at].path).1)
    });
    let (mut taken, mut numbers) = (HashSet::new(), HashMap::new());
    let mut take = |member: usize, name: &str| {
        let folder = split(&members[member].path).0;
        name.len() <= MAX_NAME_BYTES && taken.insert((folder, folded_name(name)))
    };
    order.retain(|&member| !take(member, &names[member]));
    for member in order {
        let (stem, extension) = split_extension(&names[member]);
        let family = (split(&members[member].path).0, folded_name(stem), folded_name(extension));
        let number = numbers.entry(family).or_insert(1u32);
        names[member] = loop {
            *number += 1;
            let name = format!("{stem} ({number}){extension}");
            if take(member, &name) {
                break name;
            }
        };
    }
    names
}

/// Tools go by endings such as `.fastq.gz`, so a number goes before all of that.
fn split_extension(name: &str) -> (&str, &str) {
    let mut dots = name.match_indices('.').map(|(at, _)| at);
    let dot = dots.find(|&at| at > 0 && name.len() - at <= EXTENSION_BYTES);
    let (stem, extension) = name.split_at(dot.unwrap_or(name.len()));
    (&stem[..stem.floor_char_boundary(STEM_BYTES)], extension)
}

/// A link's target with each name as it is saved. Its `..` stay, so it still cannot lead out.
fn link_target(manifest: &Manifest, names: &[String], system: System, link: usize) -> String {
    let (mut parts, mut hops) = (Vec::new(), MAX_LINK_HOPS);
    follow(manifest, link, &mut hops, &mut |name, member| {
        parts.push(match (name, member) {
            (_, Some(member)) => names[member].clone(),
            (b"." | b"..", None) => String::from_utf8_lossy(name).into(),
            (_, None) => system.escape(name),
        });
    });
    parts.join("/")
}

/// The path that a link leads to, if any. `visit` gets each name of its target, and that name's member.
fn follow(
    manifest: &Manifest,
    link: usize,
    hops: &mut u32,
    visit: &mut dyn FnMut(&[u8], Option<usize>),
) -> Option<Vec<u8>> {
    *hops = hops.checked_sub(1)?;
    let parent = |path: &[u8]| Vec::from(split(path).0.unwrap_or_default());
    let mut place = Some(parent(&manifest.members()[link].path));
    for name in manifest.target(link).split(|&byte| byte == b'/') {
        let member = place.as_deref().and_then(|folder| match folder {
            [] => member_at(manifest, name),
            _ => member_at(manifest, &[folder, name].join(&b'/')),
        });
        visit(name, member);
        place = match (name, member.map(|member| (member, &manifest.members()[member]))) {
            (b".", _) => place,
            (b"..", _) => place.as_deref().map(parent),
            (_, Some((member, entry))) if entry.kind == Kind::Link => {
                follow(manifest, member, hops, &mut |_, _| {})
            }
            (_, found) => found.map(|(_, entry)| entry.path.to_vec()),
        };
    }
    place
}

fn member_at(manifest: &Manifest, path: &[u8]) -> Option<usize> {
    find(manifest.files(), path).map(|at| at + STREAM_NAMES.len())
}

/// Windows takes these for devices in any folder, and with any extension.
fn is_device(name: &str) -> bool {
    let stem = name.split('.').next().unwrap_or_default().trim_end_matches(' ');
    let stem = stem.to_ascii_uppercase();
    let port = stem.strip_prefix("COM").or(stem.strip_prefix("LPT"));
    matches!(stem.as_str(), "CON" | "PRN" | "AUX" | "NUL" | "CONIN$" | "CONOUT$")
        || port.is_some_and(|it| it.chars().count() == 1 && "0123456789¹²³".contains(it))
}

/// Windows may give a name such as `LONGFI~1.TXT` to another file, as its second name.
fn is_short_name(name: &str) -> bool {
    let (stem, extension) = name.split_once('.').unwrap_or((name, ""));
    let number = stem.rsplit_once('~').map_or("", |(_, number)| number);
    let is_numbered = !number.is_empty() && number.bytes().all(|byte| byte.is_ascii_digit());
    is_numbered && stem.chars().count() <= 8 && extension.chars().count() <= 3
}

fn is_invisible(c: char) -> bool {
    matches!(c, '\u{200c}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{206a}'..='\u{206f}' | '\u{feff}')
}

fn percent_encode(text: &mut String, bytes: &[u8]) {
    text.extend(bytes.iter().map(|byte| format!("%{byte:02X}")));
}

#[cfg(test)]
mod tests;
