//! Rebuilds a worker on an empty disk, from its mirrors and its owner's identity.

use super::run_locked;
use crate::{Config, setup};
use anyhow::{Result, bail, ensure};
use sealrun_journal::Finder;
use sealrun_link::{Lane, Link, LinkConfig, LinkEvent};
use sealrun_protocol::{Address, Identity, Now, Rng};
use std::{path::Path, sync::Arc, time::Duration};
use tokio::time::timeout_at;

const PATIENCE: Duration = Duration::from_secs(30);

/// Returns once the journal and `worker.toml` are back, and any other copy is fenced. Large results
/// are copied back when the worker next runs. `mirrors` names the lab's own, if the worker used any.
pub async fn recover(
    dir: &Path,
    owner: Arc<Identity>,
    link: LinkConfig,
    worker: Address,
    mirrors: Vec<Address>,
) -> Result<()> {
    link.urls()?;
    let _lock = setup::create(dir)?;
    let unfinished = setup::address(dir).is_ok_and(|address| address == worker);
    ensure!(
        !dir.join(setup::SETTINGS).exists() && (unfinished || !dir.join(setup::IDENTITY).exists()),
        "{} already holds a worker. An old or damaged one catches up by itself when it is run; \
         otherwise recover into an empty folder",
        dir.display()
    );
    let identity = find_keys(&owner, &link, worker, mirrors.clone()).await?;
    setup::save_identity(dir, &identity, (owner.address(), Some(owner.public().clone())))?;
    let LinkConfig { relays, token, ca, proxy, .. } = link;
    run_locked(dir, Config { relays, token, ca, proxy, mirrors, ..Config::default() }, None)
        .await?;
    for file in setup::check_alone(dir)?.include.iter().filter(|it| !dir.join(it).exists()) {
        tracing::warn!("put {} back before the start, from the folder `included`", file.display());
    }
    Ok(())
}

async fn find_keys(
    owner: &Arc<Identity>,
    link: &LinkConfig,
    worker: Address,
    mirrors: Vec<Address>,
) -> Result<Identity> {
    let link = Link::connect(link.clone(), owner.clone(), None, Lane::Control);
    let mut finder = Finder::new(owner.clone(), worker, mirrors, Rng::system());
    let (give_up_at, mut offline) = (Now::system().tick + PATIENCE, None);
    while !finder.is_exhausted() && Now::system().tick < give_up_at {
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
            if let Some(identity) = setup::unseal_recovery(owner, worker, &envelope) {
                return Ok(identity);
            }
        }
    }
    match offline {
        Some(why) => bail!("cannot reach the relay: {why}"),
        None if finder.is_exhausted() => bail!(
            "no mirror has this worker's keys for this identity. Use the owner's identity, and \
             --mirror for each mirror that the lab runs itself"
        ),
        None => bail!("no mirror that answered has this worker's keys; try again when all are up"),
    }
}
