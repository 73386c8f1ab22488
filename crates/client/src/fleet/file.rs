//! A home's file of each fleet, in `fleets/`.

use crate::{Error, Home, Result, error::At};
use minicbor::{Decode, Encode};
use sealrun_protocol::{
    Address, Hash, Secret, codec,
    fleet::{Membership, Replica, Roster, Saved},
};
use sealrun_storage::{create_private_dir, replace_file};
use std::{
    collections::BTreeMap,
    fs, io, mem,
    path::{Path, PathBuf},
};

const FOLDER: &str = "fleets";

#[derive(Encode, Decode)]
pub struct File {
    #[n(0)]
    pub membership: Membership,
    #[n(1)]
    roster: Roster,
    #[n(2)]
    pub secret: Option<Secret>,
    #[n(3)]
    pub confirmed: BTreeMap<Address, Hash>,
    /// Without the roster. Releases up to 0.4.0 had no log.
    #[n(4)]
    log: Option<Saved>,
}

impl File {
    pub fn of(replica: &Replica, confirmed: BTreeMap<Address, Hash>) -> Self {
        let (membership, mut log) = (replica.membership().clone(), replica.save());
        let roster = mem::take(&mut log.roster);
        Self { membership, roster, secret: replica.secret(), confirmed, log: Some(log) }
    }

    pub fn all(home: &Home) -> Result<Vec<Self>> {
        let dir = home.dir().join(FOLDER);
        let names = match fs::read_dir(&dir) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            names => names.at(&dir)?,
        };
        let mut files = Vec::new();
        for name in names {
            if let Some(fleet) = name.at(&dir)?.file_name().to_str().and_then(|it| it.parse().ok())
            {
                files.extend(Self::load(home, fleet)?);
            }
        }
        files.sort_by_key(|file| file.membership.fleet);
        Ok(files)
    }

    pub fn load(home: &Home, fleet: Address) -> Result<Option<Self>> {
        let path = path(home.dir(), fleet);
        match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => codec::decode(&bytes.at(&path)?).map(Some).map_err(|error| {
                let problem = format!(
                    "{error}; replace it with a backup of any age, or with the same file from another \
                     machine of this identity. If there is none, move it aside, and ask another \
                     administrator for `sealrun fleet invite --replace`"
                );
                Error::BadFile { path, problem }
            }),
        }
    }

    /// Call it under the home's lock.
    pub fn store(&self, home: &Home) -> Result<()> {
        let (dir, path) = (home.dir().join(FOLDER), path(home.dir(), self.membership.fleet));
        create_private_dir(&dir).at(&dir)?;
        replace_file(&path, &codec::encode(self)).at(&path)
    }

    pub fn take_saved(&mut self) -> Saved {
        Saved { roster: mem::take(&mut self.roster), ..self.log.take().unwrap_or_default() }
    }
}

/// A home's edits take turns, since of two that are left at once the coordinator would take only one.
pub async fn lock_for_edit(home: &Home) -> Result<fs::File> {
    // A home that stays locked is to end the command before it has changed anything.
    drop(home.lock()?);
    let home = home.clone();
    let lock = tokio::task::spawn_blocking(move || home.lock_folder(&home.dir().join(FOLDER)));
    lock.await.expect("taking a lock does not panic")
}

pub fn path(home: &Path, fleet: Address) -> PathBuf {
    home.join(FOLDER).join(fleet.to_string())
}
