//! The mirror that each of three hosts keeps for all that they share.

use super::{Orders, RETRY};
use crate::{setup, standby::Duty};
use anyhow::Result;
use sealrun_mirror::{Config, Host, blobs::Gate};
use sealrun_protocol::Address;
use std::path::{Path, PathBuf};
use tokio::sync::watch;

/// Runs it whenever anything is shared, until the host stops.
pub async fn keep(
    host: PathBuf,
    mut orders: watch::Receiver<Orders>,
    address: watch::Sender<Option<Address>>,
) {
    let is_needed = |all: &Orders| all.values().any(|it| it.duty == Duty::Shared);
    let named = orders.clone();
    let gate = Gate::new(move |caller, _| {
        named.borrow().values().any(|it| [it.address, it.fleet].contains(&caller))
    });
    while orders.wait_for(is_needed).await.is_ok() {
        let result = tokio::select! {
            result = serve(&host, gate.clone(), &address) => result,
            change = orders.wait_for(|all| !is_needed(all)) => match change {
                Ok(_) => Ok(()),
                Err(_) => return,
            },
        };
        if let Err(error) = result {
            tracing::error!("the coordinator's mirror has stopped: {error:#}");
            tokio::time::sleep(RETRY).await;
        }
    }
}

async fn serve(host: &Path, gate: Gate, address: &watch::Sender<Option<Address>>) -> Result<()> {
    let link = setup::link(host, &setup::check_alone(host)?);
    let mut mirror = Host::open(Config::new(host.join(setup::POOLS).join("mirror")))?;
    mirror.set_gate(gate);
    address.send_replace(Some(mirror.identity().address()));
    Ok(mirror.dial(&link).await?)
}
