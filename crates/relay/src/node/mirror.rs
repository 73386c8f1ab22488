//! The mirror that every node runs, attached to the router with no socket in between.

use super::{Shared, hub::Attached, lock, pump::pump};
use crate::{Error, quota::Quotas};
use sealrun_link::{Lane, Link};
use sealrun_mirror::{Config, Host, blobs::Gate};
use sealrun_storage::on_thread;
use std::{
    path::PathBuf,
    sync::{Arc, Weak},
};

/// Ends only if the mirror's disk fails. A damaged store is replaced, under a new identity.
pub async fn host(shared: Arc<Shared>, dir: PathBuf) -> Error {
    let mut config = Config { node: Some(shared.me.url.clone()), ..Config::new(dir) };
    if let Some(quota) = shared.config.journal_quota {
        config.settings.quota_bytes = quota.as_u64();
    }
    if let Some(quota) = shared.config.result_quota {
        config.blob_quota_bytes = quota.as_u64();
    }
    if let Some(quota) = shared.config.left_quota {
        config.settings.left.input_bytes = quota.as_u64();
    }
    loop {
        match serve(&shared, config.clone()).await {
            Ok(()) | Err(sealrun_mirror::Error::Damaged(_)) => {}
            Err(error) => return error.into(),
        }
    }
}

async fn serve(shared: &Arc<Shared>, config: Config) -> Result<(), sealrun_mirror::Error> {
    let mut host = on_thread(|| Host::open(config)).await?;
    let known = host.handle().usage().into_iter().map(|(worker, _)| worker);
    lock(&shared.quotas).keep_only(known);
    for key in host.handle().register_keys() {
        lock(&shared.quotas).note_register(key);
    }
    host.set_gate(gate(Arc::downgrade(shared)));
    let keys = host.identity().public().clone();
    tracing::info!(address = %keys.address(), "the mirror is open");
    *lock(&shared.mirror) = Some(host.handle());

    let ((control, mut control_end), (bulk, mut bulk_end)) = (Link::pair(), Link::pair());
    let [bulk_place, control_place] = shared.hub.with(|router, now| {
        let attach =
            |lane| Attached { hub: &shared.hub, id: router.attach_mirror(&keys, lane, now) };
        [Lane::Bulk, Lane::Control].map(attach)
    });
    host.handle().set_standing(shared.hub.with(|router, _| router.standing()));
    let pumps = async {
        // They end when the mirror drops its links, and it is the mirror that knows why.
        let _ =
            tokio::join!(pump(&mut control_end, control_place), pump(&mut bulk_end, bulk_place));
        std::future::pending().await
    };
    tokio::select! {
        ended = host.serve(control, bulk) => ended,
        never = pumps => never,
    }
}

fn gate(shared: Weak<Shared>) -> Gate {
    let same = shared.clone();
    let room = move |worker| same.upgrade().map_or(0, |shared| lock(&shared.quotas).room(worker));
    let [admits_redirect, admits_register] =
        [Quotas::admit_redirect, Quotas::admit_register].map(|admit| {
            let same = shared.clone();
            move |key| {
                let Some(shared) = same.upgrade() else { return false };
                let mut quotas = lock(&shared.quotas);
                shared.hub.with(|router, _| admit(&mut quotas, key, router))
            }
        });
    let same = shared.clone();
    let release =
        move |worker| same.upgrade().iter().for_each(|it| lock(&it.quotas).release(worker));
    let same = shared.clone();
    let charge = move |worker, institute: &str| {
        same.upgrade().iter().for_each(|it| lock(&it.quotas).charge(worker, institute));
    };
    let same = shared.clone();
    let institute = move |worker| lock(&same.upgrade()?.quotas).institute(worker);
    Gate::new(move |worker, bytes| {
        let Some(shared) = shared.upgrade() else { return false };
        let mut quotas = lock(&shared.quotas);
        shared.hub.with(|router, _| quotas.admit(worker, bytes, router))
    })
    .with_room(room)
    .with_institutes(institute)
    .with_release(release)
    .with_charge(charge)
    .with_redirects(admits_redirect)
    .with_registers(admits_register)
}
