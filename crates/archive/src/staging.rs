//! Unpacking, in any order and across restarts.
//!
//! Members grow as numbered files in a hidden folder inside the destination, and are moved to
//! their names at the end. No record of progress is kept: the files themselves are read back and
//! checked against the signed hashes, so a crash cannot leave a record that lies.

use super::{
    Saved,
    folder::Folder,
    manifest::{Kind, Manifest, Overlap, split},
    names::Placement,
    os::{self, THIS_SYSTEM},
};
use crate::{At, Error};
use sealrun_protocol::Hash;
use sealrun_storage::direct::{self, Scratch};
use std::{
    collections::BTreeSet,
    fs::{File, TryLockError},
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, UNIX_EPOCH},
};

/// In the staging folder, where members are called by their numbers.
const LISTING: &[u8] = b"listing";

pub struct Staging {
    /// Whether any of the contents may be on the disk already.
    pub resumed: bool,
    /// The files need not survive a crash, so they are not synced.
    pub is_scratch: bool,
    manifest: Arc<Manifest>,
    placement: Placement,
    content: Hash,
    dir: PathBuf,
    root: Folder,
    /// Before `stage`, so that it is dropped first.
    #[cfg(unix)]
    _unforked: sealrun_storage::os::Unforked,
    /// Locked.
    stage: Folder,
    stage_name: String,
    /// Other content has one of the names, so the partial files are not worth keeping.
    is_refused: AtomicBool,
    /// For each member, whether it is already under its final name. It is then only compared.
    in_place: Vec<bool>,
    /// For each member, whether its partial file may hold bytes that the caller counts on.
    begun: Vec<Mutex<bool>>,
}

impl Staging {
    /// How often to look whether another process has finished with a folder.
    pub const BUSY_PAUSE: Duration = Duration::from_millis(50);

    /// `content` names the archive, so that a later call finds the same partial files.
    pub fn open(dir: &Path, content: Hash, manifest: Arc<Manifest>) -> Result<Self, Error> {
        Self::open_as(dir, (content, None), Placement::new(manifest, THIS_SYSTEM))
    }

    /// With a `pick`, the members are only some of that archive's.
    pub(crate) fn open_as(
        dir: &Path,
        (content, pick): (Hash, Option<Hash>),
        placement: Placement,
    ) -> Result<Self, Error> {
        let suffix = pick.map(|pick| format!("-{pick:.32}")).unwrap_or_default();
        let stage_name = stage_name(content) + &suffix;
        let manifest = placement.manifest.clone();
        std::fs::create_dir_all(dir).at(dir)?;
        let root = Folder::open(dir).at(dir)?;
        let stage = lock(&root, &stage_name).at(dir)?.ok_or_else(|| Error::Busy(dir.into()))?;
        let mut staging = Self {
            resumed: false,
            is_scratch: false,
            begun: manifest.members().iter().map(|_| Mutex::default()).collect(),
            manifest,
            placement,
            content,
            dir: dir.into(),
            root,
            #[cfg(unix)]
            _unforked: stage.unforked(),
            stage,
            stage_name,
            is_refused: false.into(),
            in_place: Vec::new(),
        };
        staging.in_place = (0..staging.manifest.members().len())
            .map(|member| Ok(!staging.placement.is_saved(member) || staging.is_in_place(member)?))
            .collect::<Result<_, Error>>()?;
        let mut members = staging.manifest.members().iter().zip(&staging.in_place);
        let any_in_place = members.any(|(member, &in_place)| in_place && member.len > 0);
        staging.resumed = any_in_place || staging.stage.names().at(dir)?.next().is_some();
        if staging.resumed {
            staging.drop_cached_bytes();
        }
        Ok(staging)
    }

    pub fn open_when_free(
        dir: &Path,
        content: Hash,
        manifest: Arc<Manifest>,
    ) -> Result<Self, Error> {
        loop {
            match Self::open(dir, content, manifest.clone()) {
                Err(Error::Busy(_)) => std::thread::sleep(Self::BUSY_PAUSE),
                result => return result,
            }
        }
    }

    /// Reads back a stretch of the archive. Parts never written are zeros, or an error.
    pub fn read_at(&self, bytes: &mut [u8], offset: u64) -> Result<(), Error> {
        self.manifest.assemble(bytes, offset, |member, part, offset| {
            self.read(member, part, offset).at(self.path(member))
        })
    }

    pub fn write_at(&self, bytes: &[u8], offset: u64) -> Result<(), Error> {
        // The manifest was read before any hash vouched for it, and these bytes may be the proof.
        let head = self.manifest.head().get(offset as usize..).unwrap_or_default();
        if head.iter().zip(bytes).any(|(read, now)| read != now) {
            return Err(Error::Malformed("its listing changed between two readings"));
        }
        for Overlap { member, offset, part } in self.manifest.overlaps(offset, bytes.len()) {
            let (part, path) = (&bytes[part], self.path(member));
            if self.in_place[member] {
                let mut there = Scratch::new(part.len());
                self.read(member, &mut there, offset).at(&path)?;
                if *there != *part {
                    return Err(self.refuse(member));
                }
            } else {
                let file = self.partial(member, true);
                file.and_then(|to| direct::write_at(&to, part, offset)).at(path)?;
            }
        }
        Ok(())
    }

    /// Gives every member its name. The caller vouches that all bytes are written and verified.
    pub fn finish(&self) -> Result<Saved, Error> {
        let members = self.manifest.members();
        let mut new: Vec<usize> =
            (0..members.len()).filter(|&index| !self.in_place[index]).collect();
        let files = new.iter().copied().filter(|&member| members[member].kind.is_file());
        // Nothing is ever written to an empty file.
        for member in files.clone() {
            self.partial(member, members[member].len == 0).at(self.path(member))?;
        }
        // A file system that refuses to set times still gets the files.
        let _ = self.date();
        let links = new.iter().copied().filter(|&member| self.placement.is_link_file(member));
        for member in links.clone() {
            let (name, target) = (member.to_string(), self.placement.target(member));
            self.write_whole(name.as_bytes(), target).at(self.path(member))?;
        }
        let written = files.chain(links).map(|at| self.stage.reopen(at.to_string().as_bytes()));
        if !self.is_scratch {
            // A second sync would succeed without writing what this one has lost.
            let synced = self.root.sync_files(members.len(), written);
            synced.inspect_err(|_| _ = self.stage.clear()).at(&self.dir)?;
        }
        // Whoever put a file in its place may not have synced it, or its name.
        let saved = (0..members.len()).filter(|&at| self.placement.is_saved(at));
        for at in saved.clone().filter(|&at| self.in_place[at] && members[at].kind.is_file()) {
            self.root.sync_found(self.placement.path(at)).at(self.path(at))?;
        }
        // A name may have been taken during the download.
        for &member in &new {
            self.check_taken(member)?;
        }
        self.save_listing().at(&self.dir)?;
        // Links come last, so that a file system that has none still gets the files.
        new.sort_by_key(|&member| members[member].kind == Kind::Link);
        for &member in &new {
            match self.place(member) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                    self.check_taken(member)?.then_some(()).ok_or(error).at(self.path(member))?;
                }
                result => result.at(self.path(member))?,
            }
        }
        let parents = BTreeSet::from_iter(saved.map(|at| split(self.placement.path(at)).0));
        if !self.is_scratch {
            self.root.sync_folders(members.len(), parents.iter().copied()).at(&self.dir)?;
        }
        self.stage.clear().at(&self.dir)?;
        if self.stage_name == stage_name(self.content) {
            let _ = self.remove_stages_of_picks();
        }
        if !self.root.is_at(&self.dir).at(&self.dir)? {
            return Err(io::Error::other("the folder was replaced during the download"))
                .at(&self.dir);
        }
        Ok(Saved::at(&self.dir, &self.placement))
    }

    /// Returns whether a new member's name has been taken meanwhile. That is an error unless the
    /// content is the same, as when another process has saved a part of the same archive.
    fn check_taken(&self, member: usize) -> Result<bool, Error> {
        let is_taken = self.is_in_place(member)?;
        if is_taken && self.manifest.members()[member].kind.is_file() {
            if !self.matches_partial(member).at(self.path(member))? {
                return Err(self.refuse(member));
            }
            self.root.sync_found(self.placement.path(member)).at(self.path(member))?;
        }
        Ok(is_taken)
    }

    fn matches_partial(&self, member: usize) -> io::Result<bool> {
        let found = self.root.read(self.placement.path(member))?;
        for chunk in self.manifest.chunks_of(member) {
            let offset = chunk.start - self.manifest.span(member).start;
            let [mut own, mut other] =
                [(); 2].map(|()| Scratch::new((chunk.end - chunk.start) as usize));
            self.read(member, &mut own, offset)?;
            direct::read_at(&found, &mut other, offset)?;
            if *own != *other {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Once a whole archive is saved, nothing will resume an abandoned download of a part of it.
    fn remove_stages_of_picks(&self) -> io::Result<()> {
        let prefix = format!("{}-", self.stage_name);
        for name in self.root.names()?.flatten().filter(|it| it.starts_with(prefix.as_bytes())) {
            let mut stage = self.root.folder(&name)?;
            if stage.try_lock().is_ok() {
                let removed = stage.clear().and_then(|()| self.root.remove_folder(&name));
                stage.unlock();
                removed?;
            }
        }
        Ok(())
    }

    fn refuse(&self, member: usize) -> Error {
        self.is_refused.store(true, Relaxed);
        Error::Exists(self.path(member))
    }

    /// Lets a folder be verified although it does not show every name, link or execute bit.
    fn save_listing(&self) -> io::Result<()> {
        if self.placement.is_lossless() {
            return Ok(());
        }
        sealrun_storage::os::sync_all(&self.write_whole(LISTING, self.manifest.head())?)?;
        match self.root.move_in(&self.stage, LISTING, listing_name(self.content).as_bytes()) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            result => result,
        }
    }

    fn write_whole(&self, name: &[u8], bytes: &[u8]) -> io::Result<File> {
        let mut file = self.stage.write(name, Kind::File)?;
        file.write_all(bytes)?;
        file.set_len(bytes.len() as u64).map(|()| file)
    }

    fn is_in_place(&self, member: usize) -> Result<bool, Error> {
        match self.placement.resembles(&self.root, member) {
            Ok(true) => Ok(true),
            Ok(false) => Err(self.refuse(member)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            Err(error) => Err(error).at(self.path(member)),
        }
    }

    /// Dates the partial files a microsecond apart, in their order in time, since tools distrust an
    /// index that is older than its data. The last gets the present time of the file system's clock.
    /// A later file that has its name already is dated too. If it cannot be, the earlier go before it.
    fn date(&self) -> io::Result<()> {
        let members = self.manifest.members().iter().enumerate();
        let files = members.filter(|(at, it)| it.kind.is_file() && self.placement.is_saved(*at));
        let rank = |(at, _)| Some((self.manifest.rank(at)?, self.in_place[at], at));
        let mut ranked = Vec::from_iter(files.filter_map(rank));
        ranked.sort_unstable();
        let new = ranked.iter().find(|(_, is_in_place, _)| !is_in_place);
        let (Some(&(mut later_rank @ 1.., ..)), Some(&(first_rank, _, new))) = (ranked.last(), new)
        else {
            return Ok(());
        };
        let file = self.partial(new, false)?;
        os::touch(&file)?;
        let mut time = file.metadata()?.modified()?;
        for (rank, is_in_place, member) in ranked.into_iter().rev() {
            time -= Duration::from_micros((later_rank - rank).into());
            later_rank = rank;
            if !is_in_place {
                self.partial(member, false)?.set_modified(time)?;
            } else if rank > first_rank
                && let path = self.placement.path(member)
                && let found = self.root.read(path)?
                && found.set_modified(time).is_err()
                // Windows dates only a file that is open for writing.
                && self.root.reopen(path).and_then(|it| it.set_modified(time)).is_err()
            {
                time = time.min(found.metadata()?.modified()?.max(UNIX_EPOCH));
            }
        }
        Ok(())
    }

    /// After a failed write Linux goes on showing bytes that the disk lacks, and whoever was told of
    /// that failure may have died. So what is read back must come from the disk.
    fn drop_cached_bytes(&self) {
        let members = self.manifest.members().iter().enumerate();
        for (member, _) in
            members.filter(|(at, it)| it.kind.is_file() && self.placement.is_saved(*at))
        {
            let file = match self.in_place[member] {
                true => self.root.read(self.placement.path(member)),
                false => self.stage.read(member.to_string().as_bytes()),
            };
            file.iter().for_each(|file| sealrun_storage::os::evict(file, 0..0));
        }
    }

    fn read(&self, member: usize, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let file = match self.in_place[member] {
            true => self.root.read(self.placement.path(member))?,
            false => {
                self.partial(member, false)?;
                self.stage.read(member.to_string().as_bytes())?
            }
        };
        direct::read_at(&file, bytes, offset)
    }

    /// Opens a partial file. Only its first use may create it or set its length, since one that is
    /// made again has zeros in place of bytes that were verified.
    fn partial(&self, member: usize, may_create: bool) -> io::Result<File> {
        let (entry, name) = (&self.manifest.members()[member], member.to_string());
        let mut is_begun = self.begun[member].lock().expect("no panic under this lock");
        let opened = match may_create && !*is_begun {
            true => self.stage.write(name.as_bytes(), entry.kind),
            false => self.stage.reopen(name.as_bytes()),
        };
        let spoilt = || io::Error::other("something else has removed or cut its partial file");
        let file =
            opened.map_err(|e| if e.kind() == ErrorKind::NotFound { spoilt() } else { e })?;
        match file.metadata()?.len() == entry.len {
            true => {}
            false if *is_begun => return Err(spoilt()),
            false => file.set_len(entry.len)?,
        }
        *is_begun = true;
        Ok(file)
    }

    /// Never replaces anything, even what appeared since the start.
    fn place(&self, member: usize) -> io::Result<()> {
        let path = self.placement.path(member);
        match self.manifest.members()[member].kind {
            Kind::Folder => self.root.ensure_folder(path, false),
            Kind::Link if !self.placement.is_link_file(member) => {
                self.root.make_link(path, self.placement.target(member))
            }
            _ => self.root.move_in(&self.stage, member.to_string().as_bytes(), path),
        }
    }

    fn path(&self, member: usize) -> PathBuf {
        self.dir.join(os::native_path(self.placement.path(member)))
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
        if *self.is_refused.get_mut() {
            let _ = self.stage.clear();
        }
        // This fails, as it should, while there are partial files to resume from.
        let _ = self.root.remove_folder(self.stage_name.as_bytes());
        self.stage.unlock();
    }
}

const STAGE_PREFIX: &str = ".sealrun-partial-";
/// Of the folder for what is pulled while its job still runs.
pub const EARLY_PREFIX: &str = ".sealrun-early-";
/// How the name of each kind of unfinished download begins.
pub(super) const UNFINISHED: [&str; 2] = [STAGE_PREFIX, EARLY_PREFIX];

/// No name in an archive can begin with this, which depends on the archive's own hash.
pub(super) fn stage_name(content: Hash) -> String {
    format!("{STAGE_PREFIX}{content:.32}")
}

pub(super) fn listing_name(content: Hash) -> String {
    format!(".sealrun-listing-{content:.32}")
}

/// `None` if another process has the folder, or has just finished with it and removed it.
fn lock(root: &Folder, name: &str) -> io::Result<Option<Folder>> {
    root.ensure_folder(name.as_bytes(), true)?;
    let mut stage = match root.folder(name.as_bytes()) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    // Some network file systems cannot lock a folder. Two writers would write the same bytes.
    let taken = matches!(stage.try_lock(), Err(TryLockError::WouldBlock));
    Ok((!taken && root.stat(name.as_bytes()).is_ok()).then_some(stage))
}
