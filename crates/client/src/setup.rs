//! What changes a home as a whole.

use crate::{Client, Error, Fleet, Home, Job, Options, Result, Worker, outbox};
use sealrun_link::{Lane, Link, LinkCommand, LinkConfig, LinkEvent};
use sealrun_protocol::{
    Address, Identity, Invitation, Now,
    message::{ClientMessage, WorkerMessage},
};
use std::{path::Path, sync::Arc, time::Duration};

const LOGIN_PATIENCE: Duration = Duration::from_secs(5);
const PUBLISH_PATIENCE: Duration = Duration::from_secs(2);

/// Creates a home as [`Home::create`] does, and tries to publish its public keys at the relay.
///
/// Saved settings that `relays` leaves out are kept, but a token is never shown to a new URL.
pub async fn init(dir: &Path, mut relays: LinkConfig) -> Result<Address> {
    if let Ok(saved) = Home::open(dir).map(|home| home.relays().clone()) {
        if relays.relays.is_empty() {
            relays.relays.clone_from(&saved.relays);
        }
        if saved.covers(&relays) {
            relays.token = relays.token.or(saved.token.clone());
            relays.other_tokens = saved.other_tokens;
            // The new one may be another institute's.
            saved.token.iter().for_each(|former| relays.add_token(former));
        }
        relays.ca = relays.ca.or(saved.ca.filter(|ca| ca.exists()));
        relays.proxy = relays.proxy.or(saved.proxy);
    }
    let home = Home::create(dir, relays)?;
    publish(home.relays(), home.identity()).await;
    Ok(home.address())
}

/// Spends an invitation and pins its worker as `name`. Makes a home if there is none.
///
/// A home with no workers or open jobs takes the invitation's relays. Any other keeps its own. The
/// invitation's token is kept beside the home's, so that either institute can rotate its own.
pub async fn join(dir: &Path, invitation: &Invitation, name: &str) -> Result<Worker> {
    let home = invited_home(dir, &invitation.relays, invitation.token.clone()).await?;
    let client = Client::open_with(home, Options::default()).await?;
    client.check_name(name, invitation.worker)?;
    // Other URLs may well lead to the same cluster, so the home's are tried.
    match client.pin(invitation.worker).await {
        Err(Error::Unreachable { .. }) if !shares_a_relay(client.home(), &invitation.relays) => {
            return Err(Error::OtherRelay(invitation.relays.join(", ")));
        }
        pinned => pinned?,
    }
    add_token(client.home(), invitation.token.as_deref())?;
    if let WorkerMessage::Denied(why) =
        client.ask(invitation.worker, ClientMessage::Join(invitation.secret)).await?
    {
        return Err(Error::Denied(name.into(), why));
    }
    let worker = client.add(name, invitation.worker).await?;
    client.close().await.map(|()| worker)
}

/// Moves the user's grant at every pinned worker to a new identity, and returns its address.
///
/// Spent keys and results move with it. If a worker cannot be reached, call this again: it goes on
/// with the same new identity, and the old one stays the home's until every worker has moved.
///
/// `unconfirmed` is given each worker of a fleet, or that was removed, where the old identity may still read.
pub async fn rotate(dir: &Path, mut unconfirmed: impl FnMut(&str)) -> Result<Address> {
    let home = Home::open(dir)?;
    let old = Client::open_with(home.clone(), Options::default()).await?;
    // A fleet's workers follow its roster, so they need not be within reach.
    let (mut fleets, in_fleets) = Fleet::joined(&old).await?;
    let (mut workers, mut removed) = (old.workers(), Vec::new());
    let is_dropped = |worker: &mut Worker| fleets.iter().any(|it| it.has_removed(worker.address));
    let dropped = Vec::from_iter(workers.extract_if(.., is_dropped).map(|worker| (worker, true)));
    for (saved, is_removed) in old.unnamed_workers().into_iter().chain(dropped) {
        let runs_no_job = fleets.iter().any(|it| it.is_shared_coordinator(saved.address));
        if runs_no_job || in_fleets.contains(&saved.address) {
            continue;
        }
        removed.extend(is_removed.then_some(saved.address));
        match old.refresh_worker(saved).await {
            worker if worker.online => workers.push(worker),
            worker if is_removed => unconfirmed(&worker.name),
            Worker { name, .. } => {
                let why = "this home has a grant there, which must move to the new identity. Try \
                           again, or give that worker up with `sealrun remove` and its address";
                return Err(Error::Unreachable { worker: name, why: why.into() });
            }
        }
    }
    let mut all = Vec::from_iter(workers.iter().map(|it| it.address).chain(in_fleets.clone()));
    ensure_answered(&old, &all).await?;
    // The roster may have the new key already, and then nothing is gained by waiting.
    if !home.is_rotating() {
        ensure_nothing_left(&old, &fleets).await?;
    }
    all.truncate(sealrun_protocol::source::MAX_BORROWERS);
    let borrowers = all;
    workers.retain(|it| !in_fleets.contains(&it.address));
    // Nobody moves until all are within reach, so a rotation is seldom left half done.
    let still = "the old identity may still read your results";
    for worker in &workers {
        old.ask_to_confirm(worker.address, ClientMessage::Tasks, still).await?;
        let fleet = old.fleet_of(worker.address);
        if fleet.is_some_and(|fleet| fleets.iter().all(|it| it.address() != fleet))
            && !removed.contains(&worker.address)
            && !home.is_rotating()
            && old.is_in_roster_of(worker.address).await
        {
            return Err(crate::FleetError::JoinedElsewhere(worker.name.clone()).into());
        }
    }
    // Going on would report a new key that no worker knows, perhaps to the victim of a theft.
    if let Some(worker) = workers.first()
        && !home.is_rotating()
        && fleets.is_empty()
        && workers.iter().all(|worker| old.grant(worker.address).is_none())
    {
        let why = "this identity has no grant to move; it may have been revoked or replaced";
        return Err(Error::Denied(worker.name.clone(), why.into()));
    }
    let next = home.with_next_identity()?;
    for fleet in &mut fleets {
        fleet.rotate(next.identity()).await?;
    }
    for worker in &workers {
        // With no grant, it has moved already or there is nothing to move.
        let Some(grant) = old.grant(worker.address) else { continue };
        let message =
            ClientMessage::rotate(worker.address, grant, &next.identity(), borrowers.clone());
        match old.ask_to_confirm(worker.address, message, still).await? {
            WorkerMessage::Denied(_) if removed.contains(&worker.address) => {
                unconfirmed(&worker.name)
            }
            WorkerMessage::Denied(why) => return Err(Error::Denied(worker.name.clone(), why)),
            _ => {}
        }
    }
    old.close().await?;
    home.adopt(&next.identity())?;
    let new = Client::open_with(next, Options::default()).await?;
    for worker in &workers {
        // For the new grant. If this fails, the next submission asks again.
        let _ = new.worker(&worker.address.to_string()).await;
    }
    publish(new.home().relays(), new.home().identity()).await;
    for fleet in &fleets {
        new.greet_fleet(fleet).await?.iter().for_each(|worker| unconfirmed(worker));
    }
    new.close().await.map(|()| new.address())
}

/// These workers would obey no request or cancel of an identity that was replaced.
async fn ensure_answered(old: &Client, workers: &[Address]) -> Result<()> {
    let may_start = |job: &Job| job.may_start_until.is_some_and(|at| at.0 > Now::system().wall_ms);
    for job in old.jobs(0).await? {
        if !workers.contains(&job.worker_address) || !(may_start(&job) || job.cancel_requested) {
            continue;
        }
        let job = old.catch_up(job.request).await?;
        // Where the grant has moved already, only the new identity can deliver a cancel.
        let has_grant = old.grant(job.worker_address).is_some();
        if job.cancel_requested && !job.state.is_over() && has_grant {
            return Err(Error::PendingCancel(job.request));
        } else if may_start(&job) {
            return Err(Error::PendingJob(job.request));
        }
    }
    Ok(())
}

/// Nor what another machine has left under it. Only a fleet's worker can be off during a rotation.
async fn ensure_nothing_left(old: &Client, fleets: &[Fleet]) -> Result<()> {
    let workers = Vec::from_iter(fleets.iter().flat_map(Fleet::workers));
    let answers = futures_util::future::join_all(workers.iter().map(|it| old.has_left(it.1))).await;
    let waiting = workers.iter().zip(answers).find(|(_, has_left)| *has_left);
    waiting.map_or(Ok(()), |((name, _), _)| Err(Error::PendingLeft(name.to_string())))
}

/// After [`Error::Damaged`], keeps every record that is readable. Returns how many bytes were not.
pub fn repair(dir: &Path) -> Result<u64> {
    let folder = sealrun_storage::folder::RealFolder::at(Home::open(dir)?.outbox_dir());
    outbox::repair(folder)
}

pub(crate) async fn invited_home(
    dir: &Path,
    urls: &[String],
    token: Option<String>,
) -> Result<Home> {
    let invited = LinkConfig { token, ..LinkConfig::new(urls) };
    let home = match Home::open(dir) {
        Err(Error::NoHome(_)) => return Home::create(dir, invited),
        home => home?,
    };
    let (saved, is_shared) = (home.relays().clone(), shares_a_relay(&home, urls));
    // A home with a token for this relay keeps its URLs too, since the token was given for those.
    if !(is_shared && saved.token.is_some()) && is_unused(&home).await? {
        Home::create(dir, LinkConfig { ca: saved.ca, proxy: saved.proxy, ..invited })
    } else {
        add_token(&home, invited.token.as_deref().filter(|_| is_shared))
    }
}

/// Only for a token that is known to be for the home's relay.
pub(crate) fn add_token(home: &Home, token: Option<&str>) -> Result<Home> {
    let mut relays = home.relays().clone();
    token.into_iter().for_each(|token| relays.add_token(token));
    if relays == *home.relays() { Ok(home.clone()) } else { Home::create(home.dir(), relays) }
}

/// For a ticket or a worker, which has room for one token: the home's first that the relay takes, or
/// with no answer its first.
pub async fn working_token(home: &Home) -> Option<String> {
    let (relays, tokens) = (home.relays(), home.relays().tokens());
    for token in tokens.iter().filter(|_| tokens.len() > 1) {
        let (other_tokens, reload) = Default::default();
        let alone =
            LinkConfig { token: Some(token.clone()), other_tokens, reload, ..relays.clone() };
        let link = Link::connect(alone, home.identity(), None, Lane::Control);
        // A failure may be one node's alone, so only time ends the try.
        let is_up = async { while !matches!(link.recv().await, LinkEvent::Up) {} };
        if tokio::time::timeout(LOGIN_PATIENCE, is_up).await.is_ok() {
            return Some(token.clone());
        }
    }
    tokens.into_iter().next()
}

async fn is_unused(home: &Home) -> Result<bool> {
    let client = Client::open_with(home.clone(), Options::default()).await?;
    Ok(client.workers().is_empty()
        && Fleet::all(home)?.is_empty()
        && client.jobs(0).await?.is_empty())
}

fn shares_a_relay(home: &Home, urls: &[String]) -> bool {
    let own = home.relays().urls().unwrap_or_default();
    urls.iter().any(|url| url.parse().is_ok_and(|url| own.contains(&url)))
}

/// Lets a worker that this user owns seal its backup to them before they first contact it.
pub(crate) async fn publish(relays: &LinkConfig, identity: Arc<Identity>) {
    let link = Link::connect(relays.clone(), identity.clone(), None, Lane::Control);
    let published = async {
        loop {
            match link.recv().await {
                LinkEvent::Up => {
                    link.send(LinkCommand::Publish(identity.public().clone()));
                    link.send(LinkCommand::Lookup(identity.address()));
                }
                LinkEvent::Keys(_) => return,
                LinkEvent::Down(why) => return tracing::debug!(why, "keys not published"),
                _ => {}
            }
        }
    };
    let _ = tokio::time::timeout(PUBLISH_PATIENCE, published).await;
}
