//! A worker's folder: making one, and reading what is in it.

use crate::{Applied, Config, config::SEPARATOR};
use anyhow::{Context, Result, bail, ensure};
use sealrun_link::{LinkConfig, Reload};
use sealrun_protocol::{Address, Identity, PublicKeys, Rng, codec};
use sealrun_storage::{DirLock, RealDisk, create_private_dir, replace_file};
use std::{
    fs::{self, File, TryLockError},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::Duration,
};

pub const SETTINGS: &str = "worker.toml";
/// Holds an [`Applied`], which tells an edit from a restored file. It is empty until the first start.
pub const APPLIED_SETTINGS: &str = "worker.toml.applied";
pub const IDENTITY: &str = "identity";
/// The first owner. Once the worker has run, its journal knows better.
pub const OWNER: &str = "owner";
pub const JOURNAL: &str = "journal";
pub const POOLS: &str = "pools";

/// As many as Linux follows.
const MAX_LINKS: u32 = 40;
const LOCK_TRIES: u32 = 200;
const LOCK_PAUSE: Duration = Duration::from_millis(10);

const TEMPLATE: &str = r#"
# How many jobs may run at once. Settings go above the first task.
# slots = 4

# Add tasks below, then run `sealrun worker reload`. For example:
#
#   [tasks.sequence]
#   command = ["/opt/lab/sequence", "--cycles", "{cycles}", "{sample}"]
#   params.cycles = { type = "int", min = 1, max = 600 }
#   params.sample = { type = "string" }
#   require_key = true
#   slots = 1
"#;

pub struct InitOptions {
    pub relays: Vec<String>,
    pub owner: Address,
    /// Without them, the worker asks the relay's directory, or waits for the owner to call.
    pub owner_keys: Option<PublicKeys>,
    pub token: Option<String>,
    pub ca: Option<PathBuf>,
}

/// Makes a new worker in `dir`.
pub fn init(dir: &Path, options: InitOptions) -> Result<Address> {
    let InitOptions { relays, owner, owner_keys, token, ca } = options;
    let ca = ca.map(std::path::absolute).transpose()?;
    let text =
        toml::to_string(&LinkConfig { relays, token, ca, ..LinkConfig::default() })? + TEMPLATE;
    Config::parse(&text)?;
    let _lock = create(dir)?;
    // The identity comes last, so this very command may have been killed before it.
    let is_repeat = !dir.join(JOURNAL).exists()
        && fs::read_to_string(dir.join(SETTINGS)).is_ok_and(|found| found == text);
    for name in [IDENTITY].into_iter().chain((!is_repeat).then_some(SETTINGS)) {
        ensure!(!dir.join(name).exists(), "{} already holds a worker's {name}", dir.display());
    }
    let identity = Identity::generate(&mut Rng::system());
    // A backup without it, unpacked over the folder, would leave a later one to vouch for its files.
    replace_file(&dir.join(APPLIED_SETTINGS), b"")?;
    replace_file(&dir.join(SETTINGS), text.as_bytes())?;
    save_identity(dir, &identity, (owner, owner_keys))?;
    Ok(identity.address())
}

/// Reads and checks `worker.toml`, and the files that it includes.
pub fn check(dir: &Path) -> Result<Config> {
    // It is written last and read first, so that it never vouches for an older file.
    let applied = fs::read_to_string(dir.join(APPLIED_SETTINGS)).ok().filter(|it| !it.is_empty());
    let mut config = check_alone(dir)?;
    sealrun_runner::Disk::of(dir)?;
    if !config.include.is_empty() {
        let included = config.include.iter().map(|file| read_included(&dir.join(file)));
        let texts = [Ok(config.text)].into_iter().chain(included).collect::<Result<Vec<_>>>()?;
        config = parse(dir, &texts.join(&SEPARATOR.to_string()))?;
    }
    Ok(Config { applied: applied.as_deref().map(Applied::from_text), ..config })
}

/// Leaves out the included files.
pub fn check_alone(dir: &Path) -> Result<Config> {
    let text = read(dir, SETTINGS, |path| read_durably(&path))?;
    ensure!(
        !text.is_empty() && !text.contains(SEPARATOR),
        "{} is empty or has a zero byte in it, as after a power cut during an edit. \
         {APPLIED_SETTINGS} has the text that was last applied",
        dir.join(SETTINGS).display()
    );
    parse(dir, &text)
}

/// Links that find a new token in `worker.toml` by themselves.
pub fn link(dir: &Path, config: &Config) -> LinkConfig {
    let path = config.token_from.as_deref().unwrap_or(dir).join(SETTINGS);
    LinkConfig {
        reload: Reload::new(move || {
            Some(Config::parse(&fs::read_to_string(&path).ok()?).ok()?.link())
        }),
        ..config.link()
    }
}

pub fn address(dir: &Path) -> Result<Address> {
    Ok(identity(dir)?.address())
}

/// Lets a fenced copy run again, with the pools that it hosts. It will take over from any other.
/// Returns the mirrors that no longer count as dead.
pub fn release(dir: &Path) -> Result<Vec<Address>> {
    identity(dir)?;
    let _lock = lock(dir)?;
    let revived = sealrun_journal::release(&mut RealDisk::open(&dir.join(JOURNAL), || ())?)?;
    if dir.join(POOLS).exists() {
        for pool in fs::read_dir(dir.join(POOLS))? {
            let pool = pool?.path();
            if [JOURNAL, IDENTITY].iter().all(|name| pool.join(name).exists()) {
                release(&pool)?;
            }
        }
    }
    Ok(revived)
}

pub fn create(dir: &Path) -> Result<DirLock> {
    create_private_dir(dir).with_context(|| format!("cannot create {}", dir.display()))?;
    lock(dir)
}

/// Waits a little, since a shim that a killed worker was spawning shares its lock until the exec.
pub fn lock(dir: &Path) -> Result<DirLock> {
    for _ in 0..LOCK_TRIES {
        if let Some(lock) = try_lock(dir)? {
            return Ok(lock);
        }
        std::thread::sleep(LOCK_PAUSE);
    }
    bail!("another worker is already running in {}", dir.display())
}

/// `None` while a worker runs in `dir`. One whose folder has been replaced, as by a backup, shows
/// only by the lock of its run folder, and no command reaches it.
pub fn try_lock(dir: &Path) -> Result<Option<DirLock>> {
    let lock = DirLock::take(dir).with_context(|| format!("cannot open {}", dir.display()))?;
    let Some(lock) = lock else { return Ok(None) };
    // A start says what is wrong with one that cannot be read.
    let run_folders = crate::kept::run_folders(dir).unwrap_or_default();
    let is_in_use = |it: &PathBuf| {
        File::open(it).is_ok_and(|it| matches!(it.try_lock(), Err(TryLockError::WouldBlock)))
    };
    for _ in 0..LOCK_TRIES {
        if !run_folders.iter().any(is_in_use) {
            return Ok(Some(lock));
        }
        std::thread::sleep(LOCK_PAUSE);
    }
    bail!(
        "{} was replaced while its worker ran, and that worker is still running. Send it SIGTERM, \
         as `systemctl stop` does, which spares its jobs",
        dir.display()
    )
}

pub fn save_identity(
    dir: &Path,
    identity: &Identity,
    owner: (Address, Option<PublicKeys>),
) -> Result<()> {
    replace_file(&dir.join(OWNER), &codec::encode(&owner))?;
    Ok(replace_file(&dir.join(IDENTITY), identity.to_text().as_bytes())?)
}

pub fn identity(dir: &Path) -> Result<Identity> {
    let identity = Identity::from_text(&read(dir, IDENTITY, fs::read_to_string)?);
    identity.with_context(|| damaged(dir, IDENTITY))
}

pub fn first_owner(dir: &Path) -> Result<(Address, Option<PublicKeys>)> {
    codec::decode(&read(dir, OWNER, fs::read)?).with_context(|| damaged(dir, OWNER))
}

fn read<T>(dir: &Path, name: &str, how: fn(PathBuf) -> io::Result<T>) -> Result<T> {
    how(dir.join(name)).with_context(|| {
        let path = dir.join(name);
        format!(
            "cannot read {} (`sealrun worker init` or `recover` makes a worker)",
            path.display()
        )
    })
}

fn parse(dir: &Path, text: &str) -> Result<Config> {
    Config::parse(text).with_context(|| format!("in {}", dir.join(SETTINGS).display()))
}

/// Editors seldom sync. After a power cut, a file's former text would pass for a new edit.
fn read_durably(path: &Path) -> io::Result<String> {
    use ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported};
    let file = File::open(path)?;
    let text = io::read_to_string(&file)?;
    let names = [std::path::absolute(path)?, path.canonicalize()?];
    let folders = names.iter().filter_map(|name| name.parent()).map(File::open);
    for opened in [Ok(file)].into_iter().chain(folders) {
        // Not every disk or folder lets a reader sync it.
        if let Err(error) = opened.and_then(|it| it.sync_all())
            && ![InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported]
                .contains(&error.kind())
        {
            return Err(io::Error::other(format!(
                "it cannot be synced, so save it again: {error}"
            )));
        }
    }
    Ok(text)
}

/// Whoever can change the file approves tasks.
fn read_included(path: &Path) -> Result<String> {
    let read = || {
        let (metadata, text) = (fs::metadata(path)?, read_durably(path)?);
        ensure!(metadata.mode() & 0o002 == 0, "every account may change it; run `chmod o-w` on it");
        for folder in folders_passed(&std::path::absolute(path)?, MAX_LINKS)? {
            // In a sticky folder, such as /tmp, only a file's owner may replace it.
            let is_open = fs::metadata(&folder)?.mode() & 0o1002 == 0o002;
            ensure!(!is_open, "every account may replace it; run `chmod o-w {}`", folder.display());
        }
        ensure!(!text.contains(SEPARATOR), "it has a zero byte in it");
        Ok(text)
    };
    read().with_context(|| format!("worker.toml cannot include {}", path.display()))
}

/// Every folder in which a name is looked up on the way to `path`, through any links.
fn folders_passed(path: &Path, links_left: u32) -> Result<Vec<PathBuf>> {
    let mut folders = Vec::new();
    for (step, folder) in path.ancestors().zip(path.ancestors().skip(1)) {
        let folder = folder.canonicalize()?;
        if step.symlink_metadata()?.is_symlink() {
            let links_left = links_left.checked_sub(1).context("it is behind too many links")?;
            // Without any trailing slash, which would follow a link unseen.
            let target = PathBuf::from_iter(folder.join(step.read_link()?).components());
            folders.extend(folders_passed(&target, links_left)?);
        }
        folders.push(folder);
    }
    Ok(folders)
}

fn damaged(dir: &Path, name: &str) -> String {
    let path = dir.join(name);
    format!("{} is damaged; run `sealrun worker recover` with an empty folder", path.display())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_open_folder_is_found_between_two_links() {
        use std::os::unix::fs::{PermissionsExt, symlink};
        let dir = tempfile::tempdir().unwrap();
        let [share, real, link] = ["share", "real", "tasks.toml"].map(|it| dir.path().join(it));
        [&share, &real].into_iter().for_each(|folder| create_private_dir(folder).unwrap());
        replace_file(&real.join("tasks.toml"), b"").unwrap();
        symlink("../real/", share.join("current")).unwrap();
        symlink("share/current/tasks.toml", &link).unwrap();
        read_included(&link).unwrap();
        fs::set_permissions(&share, fs::Permissions::from_mode(0o777)).unwrap();
        assert!(format!("{:#}", read_included(&link).unwrap_err()).contains("may replace it"));
    }

    #[test]
    fn a_lock_that_is_about_to_go_is_waited_for_and_one_that_stays_is_an_error() {
        let dir = tempfile::tempdir().unwrap();
        let held = lock(dir.path()).unwrap();
        assert!(lock(dir.path()).unwrap_err().to_string().contains("already running"));
        std::thread::spawn(move || {
            std::thread::sleep(std::time::Duration::from_millis(50));
            drop(held);
        });
        lock(dir.path()).unwrap();
    }
}
