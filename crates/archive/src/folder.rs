//! What is done with a [`Folder`] in the same way on every system.

pub(super) use crate::os::Folder;
use crate::{
    manifest::{Entry, Found, Kind},
    os,
};
use std::io::{self, ErrorKind};

impl Folder {
    /// Describes `name` as the entry `path`. `None` is for what no archive holds, such as a FIFO.
    pub fn examine(&self, name: &[u8], path: Vec<u8>) -> io::Result<Option<Found>> {
        let Some((kind, _)) = self.stat(name)? else { return Ok(None) };
        Ok(Some(match kind {
            Kind::Folder => Entry { path: path.into(), kind, len: 0 }.into(),
            Kind::Link => Found::link(path, self.target(name)?),
            Kind::File | Kind::Program => {
                let metadata = self.read(name)?.metadata()?;
                let entry = Entry {
                    path: path.into(),
                    kind: os::file_kind(&metadata),
                    len: metadata.len(),
                };
                Found { modified: metadata.modified().ok(), ..entry.into() }
            }
        }))
    }

    /// A folder that is already there will do, but not a link to one.
    pub fn ensure_folder(&self, path: &[u8], is_private: bool) -> io::Result<()> {
        let is_other = || self.stat(path).is_ok_and(|it| !matches!(it, Some((Kind::Folder, _))));
        match self.make_folder(path, is_private) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists && !is_other() => Ok(()),
            result => result,
        }
    }

    /// Deletes all that is in it, which must not include folders.
    pub fn clear(&self) -> io::Result<()> {
        self.names()?.try_for_each(|name| self.remove_file(&name?))
    }
}
