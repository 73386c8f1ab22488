//! Which file holds each segment.
//!
//! A tool that copies a home picks between two files of one name by their times, and can pick the
//! shorter. So a segment's file is renamed for its [`Content`] at each sync, and any file of that name
//! has all the records that were acted on. Earlier names may come back, and are passed over. A file
//! that has gone another way, as a cloned machine's does, counts as a segment of its own.

use super::{
    HEADER_BYTES,
    name::{Content, Name, Writer},
    segment,
};
use crate::{Result, error::At};
use sealrun_storage::{
    checksum::crc32,
    folder::{Folder, OpenFile},
};
use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    ops::Deref,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::SystemTime,
};

/// The folder of an outbox.
pub struct Files {
    dir: Arc<dyn Folder>,
    listing: Mutex<Listing>,
}

#[derive(Default)]
struct Listing {
    /// The folder's, from before it was listed.
    stamp: Option<SystemTime>,
    files: BTreeMap<Name, String>,
    /// Each with the file that has all its jobs.
    outgrown: Vec<(String, String)>,
}

impl Files {
    pub fn new(dir: Arc<dyn Folder>) -> Arc<Self> {
        Arc::new(Self { dir, listing: Mutex::default() })
    }

    /// In order.
    pub fn segments(&self) -> Result<Vec<Name>> {
        self.refresh().at(self.path())?;
        Ok(self.listing().files.keys().cloned().collect())
    }

    /// The folder's stamp and the writer's newest segment, as they were last listed.
    pub fn last_listed(&self, writer: Writer) -> (Option<SystemTime>, Option<Name>) {
        let listing = self.listing();
        (listing.stamp, listing.files.keys().rfind(|name| name.is_by(writer)).cloned())
    }

    /// As it was last listed.
    pub fn file(&self, name: &Name) -> String {
        self.listing().files.get(name).cloned().unwrap_or_else(|| name.to_string())
    }

    /// The length that the segment's name promises, as it was last listed.
    pub fn named_len(&self, name: &Name) -> Option<u64> {
        Content::of(&self.file(name)).map(|it| it.len)
    }

    /// Calls `act` with the segment's file, and again if another process has just renamed that.
    pub fn with<T>(&self, name: &Name, act: impl Fn(&str) -> io::Result<T>) -> io::Result<T> {
        loop {
            let file = self.file(name);
            match act(&file) {
                Err(error) if is_gone(&error) => {
                    self.listing().stamp = None;
                    self.refresh()?;
                    if self.file(name) == file {
                        return act(&file);
                    }
                }
                done => return done,
            }
        }
    }

    pub fn note_rename(&self, name: &Name, file: String) {
        self.listing().files.insert(name.clone(), file);
    }

    /// The lock must be held. A file that stays only takes room.
    pub fn remove_outgrown(&self) {
        let outgrown = std::mem::take(&mut self.listing().outgrown);
        let mut synced = None;
        for (file, longer) in outgrown {
            // The tool that brought the longer one may not have synced it.
            let sync = || self.open_to_sync(&longer)?.sync().and_then(|()| self.sync_names());
            if synced.as_ref() == Some(&longer) || sync().is_ok() {
                let _ = self.remove(&file);
                synced = Some(longer);
            }
        }
    }

    /// Linux's NFS client hides other machines' appends while any process has a file open for
    /// writing. But Windows syncs no file that is only open for reading.
    pub fn open_to_sync(&self, file: &str) -> io::Result<Box<dyn OpenFile>> {
        if cfg!(windows) { self.edit(file) } else { self.open(file) }
    }

    fn refresh(&self) -> io::Result<()> {
        let (mut listing, stamp) = (self.listing(), self.stamp().unwrap_or_default());
        while stamp.is_none() || stamp != listing.stamp {
            // If this fails, the old listing must not pass for the present one.
            listing.stamp = None;
            if let Some(new) = self.list_once()? {
                *listing = Listing { stamp, ..new };
                break;
            }
        }
        Ok(())
    }

    /// `None` if a file was renamed meanwhile.
    fn list_once(&self) -> io::Result<Option<Listing>> {
        let (mut listing, mut versions) = (Listing::default(), BTreeMap::<_, Vec<_>>::new());
        for file in self.names()? {
            let Some(name) = Name::parse(&file) else { continue };
            match Content::parse(&name.suffix) {
                Some(content) => versions.entry(name.plain()).or_default().push((content, name)),
                None => _ = listing.files.insert(name, file),
            }
        }
        for (plain, mut versions) in versions {
            versions.sort_unstable();
            while let Some((_, name)) = versions.pop() {
                let file = name.to_string();
                if !versions.is_empty() {
                    let bytes = match self.read(&file) {
                        Err(_) if !self.names()?.contains(&file) => return Ok(None),
                        // Its readers will say what is wrong with it.
                        bytes => bytes.unwrap_or_default(),
                    };
                    let kept = segment::is_abridged(&bytes).then(|| segment::vital_records(&bytes));
                    let outgrown = versions.extract_if(.., |(content, name)| match &kept {
                        Some(kept) => self.read(&name.to_string()).is_ok_and(|it| {
                            begins_with(&it, *content)
                                && segment::vital_records(&it).is_subset(kept)
                        }),
                        None => begins_with(&bytes, *content),
                    });
                    listing.outgrown.extend(outgrown.map(|(_, it)| (it.to_string(), file.clone())));
                }
                let name = if listing.files.contains_key(&plain) { name } else { plain.clone() };
                listing.files.insert(name, file);
            }
        }
        Ok(Some(listing))
    }

    fn listing(&self) -> MutexGuard<'_, Listing> {
        self.listing.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Deref for Files {
    type Target = dyn Folder;

    fn deref(&self) -> &Self::Target {
        &*self.dir
    }
}

fn begins_with(file: &[u8], content: Content) -> bool {
    let records = file.get(HEADER_BYTES as usize..content.len as usize);
    records.is_some_and(|records| crc32(&[records]) == content.sum)
}

fn is_gone(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle)
}
