//! A job's input files, seen as the archive that one version of them makes.
//!
//! Links are followed, with the user's own rights. A job must not run on part of its inputs, or on
//! a splice of two versions, so whatever cannot be packed or changes meanwhile is an error.

use super::manifest::{Entry, Found, Kind, MAX_LISTING_BYTES, Manifest, STREAM_NAMES};
use crate::os::{self, Version};
use crate::staging::STAGE_PREFIX;
use crate::{At, Error};
use sealrun_protocol::limits::MAX_PAYLOAD_BYTES;
use sealrun_storage::FileExt;
use std::{
    collections::{BTreeMap, btree_map},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};
use walkdir::WalkDir;

/// File times can be this coarse, so a change within it of the last one may leave no mark.
const TIME_GRAIN: Duration = Duration::from_secs(2);

/// The files and folders that were given for a job's parameters, as they were when they were found.
pub struct Inputs {
    given: BTreeMap<String, PathBuf>,
    /// Sorted by parameter.
    members: Vec<Member>,
    scanned: SystemTime,
}

/// One way to arrange [`Inputs`] in an archive.
pub struct Layout<'a> {
    pub manifest: Manifest,
    /// For each entry.
    sources: Vec<Option<&'a Member>>,
}

/// What an archive keeps of the files, apart from their names and contents.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Keep {
    Nothing,
    ExecuteBits,
    /// Those, the files' order in time, and which came from one folder.
    All,
}

#[derive(PartialEq, Eq)]
struct Member {
    param: String,
    /// In the parameter's folder.
    name: Vec<u8>,
    source: PathBuf,
    is_link: bool,
    kind: Kind,
    /// `None` for a folder, which has changed only if its members have.
    version: Option<Version>,
    modified: Option<SystemTime>,
}

impl Inputs {
    /// Finds all that is at each parameter's path, and reads none of it. Blocks.
    pub fn scan(given: BTreeMap<String, PathBuf>) -> Result<Self, Error> {
        let scanned = SystemTime::now();
        Ok(Self { members: members(&given)?, given, scanned })
    }

    /// What the request says for a parameter that was given `path`.
    pub fn value(param: &str, path: &Path) -> String {
        format!("{param}/{}", own_name(path))
    }

    /// The links that were followed.
    pub fn links(&self) -> impl Iterator<Item = &Path> {
        self.members.iter().filter(|it| it.is_link).map(|it| it.source.as_path())
    }

    /// The length of their archive.
    pub fn bytes(&self) -> Result<u64, Error> {
        Ok(self.layout(Keep::All)?.manifest.len())
    }

    /// Each parameter has a folder. With [`Keep::All`], those whose files came from one folder
    /// share the first one's, to which the others are links: tools look for an index beside its file.
    pub fn layout(&self, keep: Keep) -> Result<Layout<'_>, Error> {
        match self.arrange(keep, keep == Keep::All) {
            // The order in time takes room in the listing, and gives way to the names.
            Err(_) if keep == Keep::All => self.arrange(keep, false),
            layout => layout,
        }
    }

    fn arrange(&self, keep: Keep, keeps_order: bool) -> Result<Layout<'_>, Error> {
        let (mut entries, mut firsts, mut homes) =
            (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for (param, path) in &self.given {
            let origin = origin(path).filter(|_| keep == Keep::All);
            let home = origin.map_or(param, |origin| *firsts.entry(origin).or_insert(param));
            let path = Vec::from(param.as_bytes());
            let folder = match home == param {
                true => Entry { path: path.clone(), kind: Kind::Folder, len: 0 }.into(),
                false => Found::link(path.clone(), home.as_bytes().into()),
            };
            entries.insert(path, (folder, None));
            homes.insert(param, home);
        }
        for member in &self.members {
            let path = [homes[&member.param].as_bytes(), b"/", &member.name].concat();
            let is_plain = keep == Keep::Nothing && member.kind == Kind::Program;
            let kind = if is_plain { Kind::File } else { member.kind };
            // Two parameters may be given the same file.
            if let btree_map::Entry::Vacant(place) = entries.entry(path.clone()) {
                let modified = member.modified.filter(|_| keeps_order);
                let found = Found { modified, ..Entry { path, kind, len: member.len() }.into() };
                place.insert((found, Some(member)));
            }
        }
        let (found, sources): (Vec<Found>, _) = entries.into_values().unzip();
        let manifest = Manifest::new([0, 0], found).map_err(|error| match error {
            Error::Malformed(why) => Error::Inputs(why.into()),
            other => other,
        })?;
        Ok(Layout { manifest, sources })
    }

    /// Fails unless every file is still the one that was found, and none has come or gone.
    pub fn check_unchanged(&self) -> Result<(), Error> {
        let now = members(&self.given)?;
        let differing = (0..now.len().max(self.members.len()))
            .map(|at| (self.members.get(at), now.get(at)))
            .find_map(|(then, now)| then.or(now).filter(|_| then != now));
        differing.map_or(Ok(()), |member| Err(Error::Changed(member.source.clone())))
    }

    /// A file that was written so lately that only a second reading can show that it is at rest.
    pub fn unsettled(&self) -> Option<&Path> {
        let since = self.scanned.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let settled = since.saturating_sub(TIME_GRAIN).as_secs() as i64;
        let times =
            self.members.iter().filter_map(|it| Some((it.version.as_ref()?.changed, &it.source)));
        times.max().filter(|((seconds, _), _)| *seconds >= settled).map(|(_, path)| path.as_path())
    }
}

impl Layout<'_> {
    pub fn read_at(&self, bytes: &mut [u8], offset: u64) -> Result<(), Error> {
        self.manifest.assemble(bytes, offset, |member, part, offset| {
            let source = self.sources[member - STREAM_NAMES.len()];
            source.expect("only files have contents").read_at(part, offset)
        })
    }
}

impl Member {
    fn len(&self) -> u64 {
        self.version.as_ref().map_or(0, |version| version.len)
    }

    fn read_at(&self, bytes: &mut [u8], offset: u64) -> Result<(), Error> {
        let file = os::open_input(&self.source).at(&self.source)?;
        let read = file.read_exact_at(bytes, offset);
        if Some(os::version(&file).at(&self.source)?) != self.version {
            return Err(Error::Changed(self.source.clone()));
        }
        read.at(&self.source)
    }
}

/// Stops at an archive's limits, since links can make a small tree vast.
fn members(given: &BTreeMap<String, PathBuf>) -> Result<Vec<Member>, Error> {
    let (mut members, mut name_bytes, mut content_bytes) = (Vec::new(), 0, 0u64);
    for (param, root) in given {
        for step in WalkDir::new(root).follow_links(true).sort_by_file_name() {
            let member = member(param, root, step.map_err(|error| walk_error(error, root))?)?;
            name_bytes += param.len() + member.name.len();
            content_bytes = content_bytes.saturating_add(member.len());
            if name_bytes > MAX_LISTING_BYTES || content_bytes > MAX_PAYLOAD_BYTES {
                let (gib, mib) = (MAX_PAYLOAD_BYTES >> 30, MAX_LISTING_BYTES >> 20);
                let why = format!("with {root:?} they are over {gib} GiB, or {mib} MiB of names");
                return Err(Error::Inputs(why));
            }
            members.push(member);
        }
    }
    Ok(members)
}

fn member(param: &str, root: &Path, step: walkdir::DirEntry) -> Result<Member, Error> {
    let mut name = own_name(root).into_bytes();
    for part in step.path().strip_prefix(root).expect("a walk stays under its root") {
        name.extend([b"/", part.as_encoded_bytes()].concat());
    }
    if step.file_name().as_encoded_bytes().starts_with(STAGE_PREFIX.as_bytes()) {
        return Err(Error::Inputs(format!(
            "{:?} is an unfinished download, perhaps of a run on these very inputs. `sealrun jobs` \
             lists that job, and `sealrun fetch` saves it. Repeat this command only for a new run",
            step.path()
        )));
    }
    let (is_link, source) = (step.path_is_symlink(), step.into_path());
    let (kind, version, modified) = match source.metadata().at(&source)? {
        found if found.is_dir() => (Kind::Folder, None, None),
        found if found.is_file() => {
            // Opening shows that it can be read, and makes a file server tell its present state.
            let file = os::open_input(&source).at(&source)?;
            let (found, version) = (file.metadata().at(&source)?, os::version(&file).at(&source)?);
            (os::file_kind(&found), Some(version), found.modified().ok())
        }
        _ => return Err(Error::Inputs(format!("{source:?} is not a regular file or a folder"))),
    };
    Ok(Member { param: param.into(), name, source, is_link, kind, version, modified })
}

fn walk_error(error: walkdir::Error, root: &Path) -> Error {
    let path = error.path().unwrap_or(root).to_owned();
    match error.into_io_error() {
        Some(cause) => Error::Io { path, cause },
        None => Error::Inputs(format!("{path:?} is a link to a folder that holds it")),
    }
}

/// Tools go by a file's extension, so it keeps its name.
fn own_name(path: &Path) -> String {
    last_name(path).map_or("input".into(), |name| name.to_string_lossy().into())
}

/// `.` has none, and gets none by being joined to a working folder that is written as `FOLDER/.`.
fn last_name(path: &Path) -> Option<&std::ffi::OsStr> {
    let text = path.to_string_lossy();
    let parts = text.rsplit(std::path::is_separator).filter(|it| !it.is_empty());
    path.file_name().filter(|_| parts.take(2).ne([".", "."]))
}

/// The folder in which `path` has its own name.
fn origin(path: &Path) -> Option<PathBuf> {
    last_name(path)?.to_str()?;
    Path::new(".").join(path).parent()?.canonicalize().ok()
}
