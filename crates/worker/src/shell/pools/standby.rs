//! Connects a [`Standby`] and a [`Reporter`] to the relay and the disk.

use crate::{
    Config, setup,
    standby::{Reporter, Standby},
};
use anyhow::Result;
use sealrun_journal::Settings;
use sealrun_link::{Lane, Link};
use sealrun_protocol::{
    Address, Now, Rng, codec,
    standby::{HostReport, StandbyKey},
};
use sealrun_storage::{RealDisk, create_private_dir, replace_file};
use std::{fs, io, iter, path::Path, sync::Arc, time::Duration};
use tokio::sync::{Notify, watch};

/// Holds a [`StandbyKey`], and its hash.
pub const KEY: &str = "standby";

/// One that is damaged is asked for again.
pub fn saved_key(dir: &Path) -> Option<StandbyKey> {
    let (key, sum) = codec::decode(&fs::read(dir.join(KEY)).ok()?).ok()?;
    (checksum(&key) == sum).then_some(key)
}

/// A copy that may be running needs its identity to be stopped. The journal stays, but is sealed.
pub fn forget_key(dir: &Path, may_be_running: bool) -> io::Result<()> {
    let mut names = [KEY].into_iter().chain((!may_be_running).then_some(setup::IDENTITY));
    names.try_for_each(|name| match fs::remove_file(dir.join(name)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    })
}

/// Returns when it is time to take over.
pub async fn stand_by(dir: &Path, config: &Config, settings: Settings) -> Result<()> {
    let (identity, synced) = (Arc::new(setup::identity(dir)?), Arc::new(Notify::new()));
    let notify = synced.clone();
    let disk = RealDisk::open(&dir.join(setup::JOURNAL), move || notify.notify_one())?;
    let mut standby =
        Standby::open(disk, identity.clone(), settings, Rng::system(), Now::system())?;
    let link = Link::connect(setup::link(dir, config), identity, None, Lane::Control);
    tracing::info!("standing by");
    while !standby.advance(Now::system())? {
        iter::from_fn(|| standby.poll_command(Now::system())).for_each(|it| _ = link.send(it));
        tokio::select! {
            event = link.recv() => standby.handle_link(&event, Now::system())?,
            () = synced.notified() => standby.handle_synced(Now::system())?,
            () = sleep_until(standby.poll_timeout()) => {}
        }
    }
    tracing::info!("taking over, since no other host answers for it");
    Ok(())
}

/// Tells the running copy at `to` of this host's mirror, and saves the key. It ends only in an error.
pub async fn report(
    (host, dir): (&Path, &Path),
    to: Address,
    mirror: &mut watch::Receiver<Option<Address>>,
    key: &watch::Sender<Option<StandbyKey>>,
) -> Result<()> {
    let (identity, config) = (Arc::new(setup::identity(host)?), setup::check_alone(host)?);
    let link = Link::connect(setup::link(host, &config), identity.clone(), None, Lane::Control);
    let (mut reporter, mut saved) = (Reporter::new(identity, to, Rng::system()), saved_key(dir));
    loop {
        let mirror = mirror.wait_for(Option::is_some).await?.expect("it was waited for");
        let (report, now) = (HostReport { mirror, has_key: saved.is_some() }, Now::system().tick);
        iter::from_fn(|| reporter.poll_command(report, now)).for_each(|it| _ = link.send(it));
        let event = tokio::select! {
            event = link.recv() => event,
            () = sleep_until(reporter.poll_timeout()) => continue,
        };
        if let Some(new) = reporter.handle_link(&event, saved.as_ref(), Now::system().tick) {
            create_private_dir(dir)?;
            replace_file(&dir.join(KEY), &codec::encode(&(&new, checksum(&new))))?;
            saved = Some(new);
            key.send_replace(saved.clone());
        }
    }
}

fn checksum(key: &StandbyKey) -> sealrun_protocol::Hash {
    sealrun_protocol::Hash::of(&codec::encode(key))
}

async fn sleep_until(tick: Duration) {
    tokio::time::sleep(tick.saturating_sub(Now::system().tick)).await;
}
