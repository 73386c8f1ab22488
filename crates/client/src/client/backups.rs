//! A worker's keys, as its mirrors keep them sealed to each person who may rebuild it.
//!
//! Only a running worker seals them to an administrator's new key, and the mirrors refuse the old
//! one at once. So a home keeps its own copies, in `backups/`, across a change of key.

use super::Client;
use crate::{Fleet, FleetError, Result, error::At, fleet::BRIEF_PATIENCE};
use futures_util::{StreamExt, TryStreamExt, stream};
use sealrun_journal::Finder;
use sealrun_link::{Lane, Link, LinkEvent};
use sealrun_protocol::{Address, Identity, Now, PublicKeys, Rng, keys::KeyError};
use sealrun_storage::{create_private_dir, replace_file};
use std::{fs, path::PathBuf, sync::Arc, time::Duration};
use tokio::time::timeout_at;

const PURPOSE: &str = "sealrun/1/recovery";
const PATIENCE: Duration = Duration::from_secs(30);
/// For a copy that does no harm if it stays.
const TIDYING_PATIENCE: Duration = Duration::from_secs(2);
const AT_ONCE: usize = 8;

/// Why a worker's keys were not found.
#[derive(Debug, thiserror::Error)]
pub enum NoKeys {
    #[error("cannot reach the relay: {0}")]
    Offline(String),
    #[error(
        "no mirror has this worker's keys for this identity. Use the owner's identity, and \
         --mirror for each mirror that the lab runs itself"
    )]
    Absent,
    #[error("no mirror that answered has this worker's keys; try again when all are up")]
    Unanswered,
}

struct Administered {
    name: String,
    worker: Address,
    is_removed: bool,
}

/// Opens a recovery envelope. Anyone can seal one, so its keys must match the worker's address.
pub fn unseal_recovery(owner: &Identity, worker: Address, envelope: &[u8]) -> Option<Identity> {
    let text = String::from_utf8(owner.unseal(PURPOSE, envelope).ok()?).ok()?;
    Identity::from_text(&text).ok().filter(|identity| identity.address() == worker)
}

pub fn seal_recovery(
    worker: &Identity,
    owner: &PublicKeys,
    rng: &mut Rng,
) -> Result<Vec<u8>, KeyError> {
    owner.seal(PURPOSE, worker.to_text().as_bytes(), rng)
}

impl Client {
    /// The keys of a worker that this user may rebuild. `mirrors` are asked beside the relay's.
    pub async fn worker_keys(
        &self,
        worker: Address,
        mirrors: Vec<Address>,
    ) -> Result<Identity, NoKeys> {
        // A removed administrator is refused here as on the mirrors.
        if let Some(keys) = self.kept_keys(worker)
            && self.administered().await.is_ok_and(|all| all.iter().any(|it| it.worker == worker))
        {
            return Ok(keys);
        }
        // Until a fleet's worker has run, the mirrors know its owner by an earlier key.
        for owner in self.identities() {
            match self
                .ask_for_keys(owner, worker, mirrors.clone(), PATIENCE, Finder::is_exhausted)
                .await
            {
                Err(NoKeys::Absent) => {}
                found => return Ok(found?.0),
            }
        }
        Err(NoKeys::Absent)
    }

    /// Saves the sealed keys of every worker that this user administers. Call it before a rotation.
    pub async fn keep_backups(&self) -> Result<()> {
        let keep = async |Administered { name, worker, is_removed }| {
            self.locate_mirrors(worker).await;
            let mirrors = self.state().core.book().mirrors_of(worker);
            let own = self.home().identity();
            match self.ask_for_keys(own, worker, mirrors, PATIENCE, Finder::has_heard_most).await {
                Ok((_, envelope)) => {
                    let (dir, path) = (self.backups_dir(), self.backup_path(worker));
                    create_private_dir(&dir).at(&dir)?;
                    replace_file(&path, &envelope).at(&path)
                }
                Err(NoKeys::Absent) => Ok(()),
                Err(_) if self.kept_keys(worker).is_some() => Ok(()),
                // Its own mirrors may have gone with it, and a stolen key must still be replaced.
                Err(why) if is_removed => {
                    tracing::warn!("the new key cannot recover the removed worker {name}: {why}");
                    Ok(())
                }
                Err(why) => Err(FleetError::NoBackup(name, why.to_string()).into()),
            }
        };
        let workers = stream::iter(self.administered().await?);
        workers.map(Ok).try_for_each_concurrent(AT_ONCE, keep).await
    }

    /// Deletes each saved copy that the mirrors have for this identity. Returns how many are left.
    pub async fn tidy_backups(&self) -> usize {
        let files = fs::read_dir(self.backups_dir()).into_iter().flatten().flatten();
        let workers = files.filter_map(|file| file.file_name().to_str()?.parse().ok());
        let is_left = async |worker: Address| {
            let mirrors = self.state().core.book().mirrors_of(worker);
            let own = self.home().identity();
            self.ask_for_keys(own, worker, mirrors, TIDYING_PATIENCE, Finder::has_heard_most)
                .await
                .is_err()
                || fs::remove_file(self.backup_path(worker)).is_err()
        };
        let left = stream::iter(workers).map(is_left).buffer_unordered(AT_ONCE);
        left.fold(0, async |count, is_left| count + usize::from(is_left)).await
    }

    /// The workers of which a fresh roster makes this user an administrator.
    async fn administered(&self) -> Result<Vec<Administered>> {
        let mut workers = Vec::new();
        for mut fleet in Fleet::all(self.home())? {
            fleet.read(BRIEF_PATIENCE).await?;
            if fleet.is_admin() {
                let present = fleet.workers().map(|it| (it, false));
                let all = present.chain(fleet.removed_workers().map(|it| (it, true)));
                workers.extend(all.map(|((name, worker), is_removed)| Administered {
                    name: name.into(),
                    worker,
                    is_removed,
                }));
            }
        }
        Ok(workers)
    }

    /// A copy is sealed to the key of its time.
    fn kept_keys(&self, worker: Address) -> Option<Identity> {
        let envelope = fs::read(self.backup_path(worker)).ok()?;
        self.identities().iter().find_map(|owner| unseal_recovery(owner, worker, &envelope))
    }

    fn identities(&self) -> Vec<Arc<Identity>> {
        [self.home().identity()].into_iter().chain(self.home().former_keys()).collect()
    }

    /// Returns the keys, and the envelope that held them.
    async fn ask_for_keys(
        &self,
        owner: Arc<Identity>,
        worker: Address,
        mirrors: Vec<Address>,
        patience: Duration,
        is_enough: fn(&Finder) -> bool,
    ) -> Result<(Identity, Vec<u8>), NoKeys> {
        let link = Link::connect(self.home().relays().clone(), owner.clone(), None, Lane::Control);
        let mut finder = Finder::new(owner.clone(), worker, mirrors, Rng::system());
        let (give_up_at, mut offline) = (Now::system().tick + patience, None);
        while !is_enough(&finder) && Now::system().tick < give_up_at {
            let wake_at = finder.poll_timeout().map_or(give_up_at, |at| at.min(give_up_at));
            match timeout_at(Now::instant(wake_at).into(), link.recv()).await {
                Ok(LinkEvent::Down(why)) => offline = Some(why),
                Ok(event) => {
                    offline = None;
                    finder.handle_link(&event, Now::system());
                }
                Err(_) => finder.handle_timeout(Now::system()),
            }
            while let Some(command) = finder.poll_command() {
                link.send(command);
            }
            while let Some(envelope) = finder.poll_envelope() {
                if let Some(keys) = unseal_recovery(&owner, worker, &envelope) {
                    return Ok((keys, envelope));
                }
            }
        }
        Err(match offline {
            Some(why) => NoKeys::Offline(why),
            None if is_enough(&finder) => NoKeys::Absent,
            None => NoKeys::Unanswered,
        })
    }

    fn backups_dir(&self) -> PathBuf {
        self.home().dir().join("backups")
    }

    fn backup_path(&self, worker: Address) -> PathBuf {
        self.backups_dir().join(worker.to_string())
    }
}
