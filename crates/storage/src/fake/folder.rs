//! Fake [`Folder`]s, which share the room and the faults of their [`FakeDisk`].
//!
//! Files are sparse, and copies share their blocks, so large ones cost little. Their users take
//! turns, so every lock is free.

use super::{Dice, FakeDisk, State};
use crate::{
    Capacity, Disk,
    direct::BLOCK_BYTES,
    files::failed_sync,
    folder::{Access, Folder, Listed, OpenFile},
};
use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

const BLOCK: u64 = BLOCK_BYTES as u64;
static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

/// All the folders of one disk.
#[derive(Clone, Default)]
pub(super) struct Tree {
    names: BTreeMap<PathBuf, Inode>,
    durable_names: BTreeMap<PathBuf, Inode>,
    /// The difference between the two. The names in one step change together.
    unsynced_names: Vec<Vec<(PathBuf, Option<Inode>)>>,
    files: BTreeMap<Inode, File>,
    inodes: Inode,
    /// Changes with each copy and each loss of power.
    instance: u32,
    name_changes: u64,
    pub(super) used_bytes: u64,
    fail_next_sync: bool,
    fail_next_removal: bool,
    has_links: bool,
}

type Inode = u64;
/// `None` is a block of zeros that takes room.
type Block = Option<Arc<[u8; BLOCK_BYTES]>>;

#[derive(Clone, Default)]
struct File {
    len: u64,
    blocks: BTreeMap<u64, Block>,
    durable_len: u64,
    /// What each block that has changed was at the last sync.
    before: BTreeMap<u64, Option<Block>>,
}

struct FakeFolder(FakeDisk, PathBuf);
struct FakeFile(FakeDisk, Inode);

impl FakeDisk {
    /// [`Disk::list`] does not show it.
    pub fn folder(&self, name: &str) -> Arc<dyn Folder> {
        Arc::new(FakeFolder(self.clone(), name.into()))
    }

    /// Another disk with just the folders, as a loss of power would leave them at worst.
    pub fn durable_folders(&self) -> Self {
        let (copy, mut tree) = (Self::new(), self.state().tree.clone());
        tree.power_loss(0);
        tree.fail_next_sync = false;
        copy.state().tree = tree;
        copy
    }

    /// The next sync of a file in a folder fails, and loses what it should have saved.
    pub fn fail_next_file_sync(&self) {
        self.state().tree.fail_next_sync = true;
    }

    /// Its folders have no hard links until this. Each name then counts towards the room that is used.
    pub fn allow_links(&self) {
        self.state().tree.has_links = true;
    }

    /// The next removal of a file in a folder fails.
    pub fn fail_next_removal(&self) {
        self.state().tree.fail_next_removal = true;
    }
}

impl Tree {
    /// A copy of the files as a reader sees them, all of it durable.
    pub(super) fn synced(&self) -> Self {
        let mut tree = Self { fail_next_sync: false, unsynced_names: Vec::new(), ..self.clone() };
        tree.durable_names = tree.names.clone();
        tree.become_another(b"copy");
        tree.files.values_mut().for_each(File::sync);
        tree
    }

    pub(super) fn power_loss(&mut self, seed: u64) {
        let mut dice = Dice(seed);
        let keep_in_four = if seed == 0 { 0 } else { dice.below(5) };
        let mut keep = || dice.below(4) < keep_in_four;
        // File systems log changes of names in order.
        for step in std::mem::take(&mut self.unsynced_names).into_iter().take_while(|_| keep()) {
            apply(&step, &mut self.durable_names);
        }
        self.names = self.durable_names.clone();
        self.become_another(b"boot");
        self.files.values_mut().for_each(|file| file.lose(&mut keep));
        self.count_room();
    }

    fn become_another(&mut self, cause: &[u8]) {
        self.instance = crate::checksum::crc32(&[&self.instance.to_le_bytes(), cause]);
        self.name_changes += 1;
    }

    fn change_names(&mut self, step: Vec<(PathBuf, Option<Inode>)>) {
        self.name_changes += 1;
        apply(&step, &mut self.names);
        self.unsynced_names.push(step);
        self.count_room();
    }

    fn sync_names(&mut self, folder: &Path) {
        let is_inside = |step: &mut Vec<(PathBuf, _)>| step[0].0.parent() == Some(folder);
        for step in self.unsynced_names.extract_if(.., is_inside) {
            apply(&step, &mut self.durable_names);
        }
    }

    fn add(&mut self, path: PathBuf, file: File) -> Inode {
        self.inodes += 1;
        self.files.insert(self.inodes, file);
        self.change_names(vec![(path, Some(self.inodes))]);
        self.inodes
    }

    fn count_room(&mut self) {
        self.used_bytes = self.names.values().map(|inode| self.files[inode].allocated()).sum();
    }

    fn find(&self, path: &Path) -> io::Result<Inode> {
        Ok(*self.names.get(path).ok_or(ErrorKind::NotFound)?)
    }
}

impl File {
    fn allocated(&self) -> u64 {
        self.blocks.len() as u64 * BLOCK
    }

    /// Stops once it has taken `room` bytes more. Returns whether all was written.
    fn write(&mut self, offset: u64, bytes: &[u8], mut room: u64) -> bool {
        for (index, within, part) in parts(offset, bytes.len()) {
            let old = self.blocks.get(&index).cloned();
            let needed = if old.is_none() { BLOCK } else { 0 };
            let Some(left) = room.checked_sub(needed) else { return false };
            (room, self.len) = (left, self.len.max(offset + part.end as u64));
            let (bytes, mut block) = (&bytes[part], old.clone().flatten());
            if block.is_some() || *bytes != ZEROS[..bytes.len()] {
                let block = Arc::make_mut(block.get_or_insert_with(|| ZEROS.into()));
                block[within..][..bytes.len()].copy_from_slice(bytes);
            }
            self.blocks.insert(index, block);
            self.before.entry(index).or_insert(old);
        }
        true
    }

    fn sync(&mut self) {
        self.before.clear();
        self.durable_len = self.len;
    }

    fn lose(&mut self, mut keep: impl FnMut() -> bool) {
        for (index, old) in std::mem::take(&mut self.before).into_iter().filter(|_| !keep()) {
            match old {
                Some(block) => self.blocks.insert(index, block),
                None => self.blocks.remove(&index),
            };
        }
        if self.len != self.durable_len && !keep() {
            self.len = self.durable_len;
            self.blocks.split_off(&self.len.div_ceil(BLOCK));
        }
        self.sync();
    }
}

impl FakeFolder {
    fn change<T>(&self, act: impl FnOnce(&mut State) -> io::Result<T>) -> io::Result<T> {
        let mut state = self.0.state();
        state.begin_operation()?;
        act(&mut state)
    }
}

impl Folder for FakeFolder {
    fn path(&self) -> &Path {
        &self.1
    }

    fn child(&self, name: &str) -> Arc<dyn Folder> {
        Arc::new(Self(self.0.clone(), self.1.join(name)))
    }

    fn list(&self) -> io::Result<Vec<Listed>> {
        let tree = &self.0.state().tree;
        let describe = |(path, inode): (&PathBuf, _)| {
            let name = path.strip_prefix(&self.1).ok()?.iter().next()?.to_string_lossy().into();
            Some(Listed {
                name,
                len: tree.files[inode].len,
                allocated: tree.files[inode].allocated(),
            })
        };
        let mut all = Vec::from_iter(tree.names.iter().filter_map(describe));
        all.dedup_by(|a, b| a.name == b.name);
        Ok(all)
    }

    fn instance(&self) -> io::Result<String> {
        Ok(self.0.state().tree.instance.to_string())
    }

    fn stamp(&self) -> io::Result<Option<SystemTime>> {
        Ok(Some(SystemTime::UNIX_EPOCH + Duration::from_secs(self.0.state().tree.name_changes)))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn OpenFile>> {
        Ok(Box::new(FakeFile(self.0.clone(), self.0.state().tree.find(&self.1.join(name))?)))
    }

    fn edit(&self, name: &str) -> io::Result<Box<dyn OpenFile>> {
        self.open(name)
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn OpenFile>> {
        self.open(name).or_else(|_| {
            self.change(|state| Ok(state.tree.add(self.1.join(name), File::default())))?;
            self.open(name)
        })
    }

    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.change(|state| {
            let mut file = File::default();
            if !file.write(0, bytes, state.free()) {
                return Err(ErrorKind::StorageFull.into());
            }
            file.sync();
            state.tree.add(self.1.join(name), file);
            Ok(())
        })?;
        self.sync_names()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.change(|State { tree, .. }| {
            let inode = tree.find(&self.1.join(from))?;
            tree.change_names(vec![(self.1.join(from), None), (self.1.join(to), Some(inode))]);
            Ok(())
        })
    }

    fn link(&self, original: &Path, name: &str) -> io::Result<()> {
        if !self.0.state().tree.has_links {
            return Err(ErrorKind::Unsupported.into());
        } else if self.open(name).is_ok() {
            return Err(ErrorKind::AlreadyExists.into());
        }
        self.change(|State { tree, .. }| {
            tree.change_names(vec![(self.1.join(name), Some(tree.find(original)?))]);
            Ok(())
        })
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.change(|State { tree, .. }| {
            tree.find(&self.1.join(name))?;
            if std::mem::take(&mut tree.fail_next_removal) {
                return Err(io::Error::other("an I/O error"));
            }
            tree.change_names(vec![(self.1.join(name), None)]);
            Ok(())
        })
    }

    fn remove_all(&self) -> io::Result<()> {
        self.list()?.iter().try_for_each(|file| self.remove(&file.name))
    }

    fn sync_names(&self) -> io::Result<()> {
        self.change(|state| {
            state.tree.sync_names(&self.1);
            Ok(())
        })
    }

    fn capacity(&self) -> io::Result<Capacity> {
        self.0.capacity()
    }

    fn lock(&self) -> io::Result<Box<dyn Send>> {
        Ok(Box::new(()))
    }
}

impl FakeFile {
    /// `act` is also given the disk's free space.
    fn change(&self, act: impl FnOnce(&mut File, u64) -> io::Result<()>) -> io::Result<()> {
        let mut state = self.0.state();
        state.begin_operation()?;
        let free = state.free();
        let result = act(state.tree.files.get_mut(&self.1).ok_or(ErrorKind::NotFound)?, free);
        state.tree.count_room();
        result
    }
}

impl OpenFile for FakeFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.state().tree.files.get(&self.1).ok_or(ErrorKind::NotFound)?.len)
    }

    fn resize(&self, len: u64) -> io::Result<()> {
        self.change(|file, _| {
            for (index, old) in file.blocks.split_off(&len.div_ceil(BLOCK)) {
                file.before.entry(index).or_insert(Some(old));
            }
            file.len = len;
            Ok(())
        })
    }

    fn read(&self, offset: u64, buffer: &mut [u8], _: Access) -> io::Result<()> {
        if offset + buffer.len() as u64 > self.size()? {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let file = &self.0.state().tree.files[&self.1];
        buffer.fill(0);
        for (index, within, part) in parts(offset, buffer.len()) {
            if let Some(Some(block)) = file.blocks.get(&index) {
                buffer[part.clone()].copy_from_slice(&block[within..][..part.len()]);
            }
        }
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8], _: Access) -> io::Result<()> {
        self.change(|file, free| match file.write(offset, bytes, free) {
            true => Ok(()),
            false => Err(ErrorKind::StorageFull.into()),
        })
    }

    fn sync(&self) -> io::Result<()> {
        let fails = std::mem::take(&mut self.0.state().tree.fail_next_sync);
        self.change(|file, _| {
            file.lose(|| !fails);
            if fails { Err(failed_sync(io::Error::other("the sync failed"))) } else { Ok(()) }
        })
    }

    fn lock(&self, _: bool) -> io::Result<bool> {
        Ok(true)
    }

    fn unlock(&self) -> io::Result<()> {
        Ok(())
    }
}

fn apply(step: &[(PathBuf, Option<Inode>)], names: &mut BTreeMap<PathBuf, Inode>) {
    for (path, inode) in step {
        match inode {
            Some(inode) => names.insert(path.clone(), *inode),
            None => names.remove(path),
        };
    }
}

/// Cuts bytes at the ends of blocks: each block, the place in it, and the part of the bytes.
fn parts(offset: u64, len: usize) -> impl Iterator<Item = (u64, usize, std::ops::Range<usize>)> {
    let end = offset + len as u64;
    (offset / BLOCK..end.div_ceil(BLOCK)).map(move |index| {
        let (from, to) = (offset.max(index * BLOCK), end.min((index + 1) * BLOCK));
        (index, (from % BLOCK) as usize, (from - offset) as usize..(to - offset) as usize)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_needs_its_own_sync_and_its_folders() -> io::Result<()> {
        let disk = FakeDisk::new();
        let folder = disk.folder("blobs").child("worker");
        let saved = folder.create("saved")?;
        saved.write(5000, b"early", Access::Cached)?;
        saved.sync()?;
        folder.sync_names()?;
        saved.write(0, b"late", Access::Cached)?;
        folder.create("nameless")?.sync()?;
        assert_eq!(disk.used_bytes(), 2 * BLOCK);
        disk.power_loss(0);
        assert_eq!(folder.read("saved")?, [&[0; 5000][..], b"early"].concat());
        assert_eq!((folder.list()?.len(), disk.used_bytes()), (1, BLOCK));
        Ok(())
    }
}
