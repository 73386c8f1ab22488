//! Rebuilds a worker on an empty disk, from its mirrors and its owner's identity.

use super::{Restart, run_locked};
use crate::{Config, setup};
use anyhow::{Result, ensure};
use sealrun_client::Client;
use sealrun_link::LinkConfig;
use sealrun_protocol::Address;
use std::path::Path;

/// Returns once the journal and `worker.toml` are back, and any other copy is fenced. Large results
/// are copied back when the worker next runs. `mirrors` names the lab's own, if the worker used any.
pub async fn recover(
    dir: &Path,
    client: &Client,
    worker: Address,
    mirrors: Vec<Address>,
) -> Result<()> {
    let (owner, link) = (client.home().identity(), client.home().relays().clone());
    let _lock = setup::create(dir)?;
    let unfinished = setup::address(dir).is_ok_and(|address| address == worker);
    ensure!(
        !dir.join(setup::SETTINGS).exists() && (unfinished || !dir.join(setup::IDENTITY).exists()),
        "{} already holds a worker. An old or damaged one catches up by itself when it is run; \
         otherwise recover into an empty folder",
        dir.display()
    );
    let identity = client.worker_keys(worker, mirrors.clone()).await?;
    setup::save_identity(dir, &identity, (owner.address(), Some(owner.public().clone())))?;
    let LinkConfig { relays, ca, proxy, .. } = link;
    let token = sealrun_client::working_token(client.home()).await;
    // It starts no task, and the machine may have no sandbox.
    let config = Config { relays, token, ca, proxy, mirrors, sandbox: false, ..Config::default() };
    match run_locked(dir, config.clone(), None).await {
        // It has learnt of its former run folder.
        Err(error) if error.is::<Restart>() => run_locked(dir, config, None).await?,
        ended => ended?,
    }
    for file in setup::check_alone(dir)?.include.iter().filter(|it| !dir.join(it).exists()) {
        tracing::warn!("put {} back before the start, from the folder `included`", file.display());
    }
    Ok(())
}
