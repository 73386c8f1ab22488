//! A node's folder. All but `rules/`, `mirror/` and `usage` can be thrown away.
//!
//! | Path           | Holds                                                           |
//! |----------------|-----------------------------------------------------------------|
//! | `rules/policy` | tokens, quotas and blocked keys                                 |
//! | `mirror/`      | the mirror                                                      |
//! | `mirror/twin`  | there once another node has run with this mirror's key: its URL |
//! | `usage`        | each institute's traffic                                        |
//! | `roster`       | the other nodes                                                 |
//! | `keys`         | the directory: a version byte, then public keys in fixed slots  |
//! | `accounts`     | the institute of each worker that the mirror serves             |
//! | `copies`       | which other nodes have saved the same rules                     |
//! | `draining`     | there while the node is being drained                           |
//! | `admin.sock`   | where the running node says whether a disk can go               |
//! | `no-secret`    | there if the node last started without a cluster secret         |

use crate::{
    Error,
    policy::{Entry, Policy},
    quota::Accounts,
    router::{Membership, RuleCopies, SEALING_KEY_BYTES, Usage},
};
use minicbor::{Decode, Encode};
use sealrun_link::frame;
use sealrun_protocol::{Now, PublicKeys, codec::VERSION, route::Space};
use sealrun_storage::{DirLock, capacity, create_private_dir, replace_file};
use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

const POLICY: &str = "rules/policy";
const TWIN: &str = "mirror/twin";
const SLOT_BYTES: usize = 32 + SEALING_KEY_BYTES;

#[derive(Clone)]
pub struct Store(PathBuf);

impl Store {
    pub fn create(dir: &Path) -> Result<Self, Error> {
        create_private_dir(&dir.join("rules")).map_err(at(dir))?;
        Ok(Self(dir.into()))
    }

    /// Refuses a folder that no node or token has been made in, which is most likely a typo.
    pub fn open(dir: &Path) -> Result<Self, Error> {
        dir.join("rules").is_dir().then(|| Self(dir.into())).ok_or(Error::NoFolder(dir.into()))
    }

    pub fn lock(&self) -> Result<DirLock, Error> {
        DirLock::take(&self.0).map_err(at(&self.0))?.ok_or_else(|| Error::Locked(self.0.clone()))
    }

    pub fn mirror_dir(&self) -> PathBuf {
        self.0.join("mirror")
    }

    /// Keeps the node down from now on, since each start would take its twin's traffic for a moment.
    pub fn note_twin(&self, url: &str) -> Error {
        let path = self.0.join(TWIN);
        if let Err(error) = replace_file(&path, url.as_bytes()) {
            tracing::warn!(%error, "cannot write {}", path.display());
        }
        Error::Twin(url.into(), path)
    }

    pub fn refuse_twin(&self) -> Result<(), Error> {
        let path = self.0.join(TWIN);
        fs::read_to_string(&path).map_or(Ok(()), |url| Err(Error::Twin(url, path)))
    }

    /// Damage is an error, since carrying on without rules could open the node to strangers.
    pub fn policy(&self) -> Result<Policy, Error> {
        let mut policy = Policy::default();
        policy.merge(self.read::<Vec<Entry>>(POLICY)?);
        Ok(policy)
    }

    /// The node and its host's commands take turns, so neither loses the other's change.
    pub fn change_policy(
        &self,
        change: impl FnOnce(&mut Policy) -> Result<(), Error>,
    ) -> Result<Policy, Error> {
        let rules = self.0.join("rules");
        let lock = File::open(&rules).map_err(at(&rules))?;
        lock.lock().map_err(at(&rules))?;
        let before = self.policy()?;
        let mut policy = before.clone();
        change(&mut policy)?;
        if policy != before {
            self.write(POLICY, &policy.entries())?;
            // A command run as root must leave a file that the node's own account can read.
            let (owner, path) = (lock.metadata().map_err(at(&rules))?, self.0.join(POLICY));
            if fs::metadata(&path).map_err(at(&path))?.uid() != owner.uid() {
                std::os::unix::fs::lchown(&path, Some(owner.uid()), Some(owner.gid()))
                    .map_err(at(&path))?;
            }
        }
        Ok(policy)
    }

    /// Differs after every change of the policy's file.
    pub fn policy_mark(&self) -> Option<(u64, i64, i64)> {
        let file = fs::metadata(self.0.join(POLICY)).ok()?;
        Some((file.ino(), file.ctime(), file.ctime_nsec()))
    }

    pub fn membership(&self) -> Membership {
        let blank =
            || Membership { blank_since_ms: Some(Now::system().wall_ms), ..Default::default() };
        self.read_or_forget::<Option<_>>("roster").unwrap_or_else(blank)
    }

    /// The mirror's disk counts as full where the mirror stops new work.
    pub fn space(&self) -> Result<Space, Error> {
        // Until the first start has made the mirror's folder, that is no disk of its own.
        let disk = capacity(&self.mirror_dir()).or_else(|_| capacity(&self.0))?;
        let reserve = 2 * sealrun_mirror::Settings::default().min_free_bytes;
        let [size, used] = [reserve, disk.free].map(|bytes| disk.size.saturating_sub(bytes));
        Ok(Space { size, used })
    }

    pub fn save_membership(&self, membership: &Membership) -> Result<(), Error> {
        self.write("roster", membership)
    }

    pub fn rule_copies(&self) -> RuleCopies {
        self.read_or_forget("copies")
    }

    pub fn save_rule_copies(&self, copies: &RuleCopies) -> Result<(), Error> {
        self.write("copies", copies)
    }

    pub fn accounts(&self) -> Accounts {
        self.read_or_forget("accounts")
    }

    pub fn save_accounts(&self, accounts: &Accounts) -> Result<(), Error> {
        self.write("accounts", accounts)
    }

    pub fn usage(&self) -> Result<Usage, Error> {
        self.read("usage")
    }

    pub fn save_usage(&self, usage: &Usage) -> Result<(), Error> {
        self.write("usage", usage)
    }

    /// Needs no checksum: damaged keys have another address, which nobody asks for.
    pub fn keys(&self) -> Vec<PublicKeys> {
        let bytes = fs::read(self.0.join("keys")).unwrap_or_default();
        let slots = bytes.strip_prefix(&[VERSION]).unwrap_or_default().chunks_exact(SLOT_BYTES);
        let parts = slots.filter_map(<[u8]>::split_first_chunk);
        parts
            .map(|(signing, rest)| PublicKeys { signing: *signing, sealing: rest.into() })
            .collect()
    }

    pub fn save_keys(&self, slots: &BTreeMap<usize, PublicKeys>) -> Result<(), Error> {
        let path = self.0.join("keys");
        let write = || {
            let file =
                File::options().write(true).create(true).truncate(false).mode(0o600).open(&path)?;
            file.write_all_at(&[VERSION], 0)?;
            for (slot, keys) in slots {
                let bytes = [&keys.signing[..], &keys.sealing].concat();
                file.write_all_at(&bytes, 1 + (slot * SLOT_BYTES) as u64)?;
            }
            file.sync_data()
        };
        write().map_err(at(&path))
    }

    pub fn is_draining(&self) -> bool {
        self.0.join("draining").exists()
    }

    pub fn set_draining(&self, draining: bool) -> Result<(), Error> {
        self.set_mark("draining", draining)
    }

    pub fn has_no_secret(&self) -> bool {
        self.0.join("no-secret").exists()
    }

    pub fn set_no_secret(&self, none: bool) -> Result<(), Error> {
        self.set_mark("no-secret", none)
    }

    fn set_mark(&self, name: &str, wanted: bool) -> Result<(), Error> {
        let path = self.0.join(name);
        match (path.exists(), wanted) {
            (false, true) => replace_file(&path, &[]).map_err(at(&path)),
            (true, false) => fs::remove_file(&path).map_err(at(&path)),
            _ => Ok(()),
        }
    }

    /// Files have the form of a frame, for its version and checksum.
    fn read<T: Default + for<'b> Decode<'b, bytes::Bytes>>(&self, name: &str) -> Result<T, Error> {
        let path = self.0.join(name);
        match fs::read(&path) {
            Ok(bytes) => match frame::unpack(&bytes.into()) {
                Ok((value, _)) => Ok(value),
                Err(error) => Err(Error::Damaged(path, error.to_string())),
            },
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
            Err(error) => Err(Error::File(path, error)),
        }
    }

    fn read_or_forget<T: Default + for<'b> Decode<'b, bytes::Bytes>>(&self, name: &str) -> T {
        let lost = |error: &Error| tracing::warn!(%error, "going on without it");
        self.read(name).inspect_err(lost).unwrap_or_default()
    }

    fn write(&self, name: &str, value: &impl Encode<bytes::Bytes>) -> Result<(), Error> {
        let (path, mut bytes) = (self.0.join(name), Vec::new());
        frame::pack(value, &[], &mut bytes);
        replace_file(&path, &bytes).map_err(at(&path))
    }
}

fn at(path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |error| Error::File(path.into(), error)
}
