//! A job's input files, seen as the archive that one version of them makes.
//!
//! Links are followed, with the user's own rights. A job must not run on part of its inputs, or on
//! a splice of two versions, so whatever cannot be packed or changes meanwhile is an error.

use super::manifest::{Entry, Found, Kind, MAX_ENTRIES, MAX_LISTING_BYTES, Manifest, STREAM_NAMES};
use crate::counting::paths_at;
use crate::os::{self, Version};
use crate::staging::UNFINISHED;
use crate::{At, Error};
use sealrun_protocol::limits::MAX_CONTENT_BYTES;
use sealrun_storage::FileExt;
use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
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
    /// Its parameter, and the path that was given for that.
    given: Arc<(String, PathBuf)>,
    /// From that path.
    inner: Box<Path>,
    is_link: bool,
    kind: Kind,
    /// `None` for a folder, which has changed only if its members have.
    version: Option<Version>,
    modified: Option<SystemTime>,
}

impl Inputs {
    /// Finds all that is at each parameter's path, and reads none of it. Blocks.
    pub fn scan(given: BTreeMap<String, PathBuf>) -> Result<Self, Error> {
        let (scanned, mut room) = (SystemTime::now(), MAX_ENTRIES);
        for root in given.values() {
            room = room.checked_sub(paths_at(root, room + 1)).ok_or_else(|| too_large(root))?;
        }
        Ok(Self { members: members(&given).collect::<Result<_, _>>()?, given, scanned })
    }

    /// What the request says for a parameter that was given `path`.
    pub fn value(param: &str, path: &Path) -> String {
        format!("{param}/{}", own_name(path))
    }

    /// The links that were followed.
    pub fn links(&self) -> impl Iterator<Item = PathBuf> {
        self.members.iter().filter(|it| it.is_link).map(Member::source)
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
            (Vec::<(Found, _)>::new(), BTreeMap::new(), BTreeMap::new());
        for (param, path) in &self.given {
            let origin = origin(path).filter(|_| keep == Keep::All);
            let home = origin.map_or(param, |origin| *firsts.entry(origin).or_insert(param));
            let path = Vec::from(param.as_bytes());
            let folder = match home == param {
                true => Entry { path: path.into(), kind: Kind::Folder, len: 0 }.into(),
                false => Found::link(path, home.as_bytes().into()),
            };
            entries.push((folder, None));
            homes.insert(param, home);
        }
        entries.reserve_exact(self.members.len());
        for member in &self.members {
            let path = member.path_in(homes[&member.given.0]).into();
            let is_plain = keep == Keep::Nothing && member.kind == Kind::Program;
            let kind = if is_plain { Kind::File } else { member.kind };
            let modified = member.modified.filter(|_| keeps_order);
            let found = Found { modified, ..Entry { path, kind, len: member.len() }.into() };
            entries.push((found, Some(member)));
        }
        // Two parameters may be given the same file.
        entries.sort_unstable_by(|one, other| one.0.entry.path.cmp(&other.0.entry.path));
        entries.dedup_by(|later, first| later.0.entry.path == first.0.entry.path);
        let sources = entries.iter().map(|(_, source)| *source).collect();
        let found: Vec<Found> = entries.into_iter().map(|(found, _)| found).collect();
        let manifest = Manifest::new([0, 0], found).map_err(|error| match error {
            Error::Malformed(why) => Error::Inputs(why.into()),
            other => other,
        })?;
        Ok(Layout { manifest, sources })
    }

    /// Fails unless every file is still the one that was found, and none has come or gone.
    pub fn check_unchanged(&self) -> Result<(), Error> {
        let mut before = self.members.iter();
        for now in members(&self.given) {
            let (then, now) = (before.next(), now?);
            if then != Some(&now) {
                return Err(Error::Changed(then.unwrap_or(&now).source()));
            }
        }
        before.next().map_or(Ok(()), |gone| Err(Error::Changed(gone.source())))
    }

    /// A file that was written so lately that only a second reading can show that it is at rest.
    pub fn unsettled(&self) -> Option<PathBuf> {
        let since = self.scanned.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let settled = since.saturating_sub(TIME_GRAIN).as_secs() as i64;
        let times = self.members.iter().filter_map(|it| Some((it.version.as_ref()?.changed, it)));
        times
            .max_by_key(|it| it.0)
            .filter(|((seconds, _), _)| *seconds >= settled)
            .map(|(_, it)| it.source())
    }
}

impl Layout<'_> {
    /// The file that has this byte of the archive, which must be part of some file's contents.
    pub fn source_at(&self, offset: u64) -> PathBuf {
        let mut members = (STREAM_NAMES.len()..).zip(&self.sources);
        let found = members.find(|(member, _)| self.manifest.span(*member).contains(&offset));
        found.and_then(|(_, source)| *source).expect("a file has it").source()
    }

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

    fn source(&self) -> PathBuf {
        let mut source = self.given.1.clone();
        source.extend(&*self.inner);
        source
    }

    /// In the archive.
    fn path_in(&self, folder: &str) -> Vec<u8> {
        let own = own_name(&self.given.1);
        let inner = self.inner.iter().map(|name| name.as_encoded_bytes());
        Vec::from_iter([folder.as_bytes(), own.as_bytes()].into_iter().chain(inner)).join(&b'/')
    }

    fn read_at(&self, bytes: &mut [u8], offset: u64) -> Result<(), Error> {
        let source = self.source();
        let file = os::open_input(&source).at(&source)?;
        let read = file.read_exact_at(bytes, offset);
        if Some(os::version(&file).at(&source)?) != self.version {
            return Err(Error::Changed(source));
        }
        read.at(source)
    }
}

/// Fails at an archive's limits, since links can make a small tree vast.
fn members(given: &BTreeMap<String, PathBuf>) -> impl Iterator<Item = Result<Member, Error>> {
    let all = given.iter().flat_map(|(param, root)| {
        let given = Arc::new((param.clone(), root.clone()));
        let steps = WalkDir::new(root).follow_links(true).sort_by_file_name().into_iter();
        steps.map(move |step| member(given.clone(), step.map_err(|error| walk_error(error, root))?))
    });
    let (mut name_bytes, mut content_bytes) = (0, 0u64);
    all.enumerate().map(move |(count, member)| {
        let member = member?;
        name_bytes += member.path_in(&member.given.0).len();
        content_bytes = content_bytes.saturating_add(member.len());
        if name_bytes > MAX_LISTING_BYTES
            || content_bytes > MAX_CONTENT_BYTES
            || count >= MAX_ENTRIES
        {
            return Err(too_large(&member.given.1));
        }
        Ok(member)
    })
}

fn too_large(root: &Path) -> Error {
    let (tib, mib) = (MAX_CONTENT_BYTES >> 40, MAX_LISTING_BYTES >> 20);
    Error::Inputs(format!(
        "with {root:?} they are over {tib} TiB, {MAX_ENTRIES} files and folders, or {mib} MiB of names"
    ))
}

fn member(given: Arc<(String, PathBuf)>, step: walkdir::DirEntry) -> Result<Member, Error> {
    let inner = step.path().strip_prefix(&given.1).expect("a walk stays under its root").into();
    let name = step.file_name().as_encoded_bytes();
    if UNFINISHED.iter().any(|prefix| name.starts_with(prefix.as_bytes())) {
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
    Ok(Member { given, inner, is_link, kind, version, modified })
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
