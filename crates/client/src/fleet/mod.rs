//! The fleets that a home is in, and the link by which it reads and changes their rosters.

mod file;

use crate::{Client, Error, Home, Options, Result, Worker, setup};
use file::File;
use sealrun_link::{Lane, Link, LinkCommand, LinkConfig, LinkEvent};
use sealrun_protocol::{
    Address, Hash, Identity, Now, Rng,
    fleet::{
        Edit, EditError, Grant, Kind, Mark, Outcome, Refusal, Replica, Roster, Succession, Ticket,
    },
};
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio::time::timeout_at;

/// Of an edit that other administrators' keep overtaking.
const MAX_TRIES: usize = 32;
const PATIENCE: Duration = Duration::from_secs(30);
/// For a roster that the caller can do without.
pub(crate) const BRIEF_PATIENCE: Duration = Duration::from_secs(10);
/// In place of a digest, for a worker whose last answer was no.
const NO_ROSTER: Hash = Hash([0; 32]);

/// One fleet, as this home last read it.
pub struct Fleet {
    home: Home,
    replica: Replica,
    /// The digest of the roster that each worker last confirmed to this home.
    confirmed: BTreeMap<Address, Hash>,
    /// The replica's revision that the home has, if it has the fleet at all.
    saved: Option<u64>,
    link: Option<Link>,
}

#[derive(Debug, thiserror::Error)]
pub enum FleetError {
    #[error(transparent)]
    Edit(#[from] EditError),
    #[error("this identity is in no {0}; see `sealrun fleet init` and `sealrun join`")]
    NoFleet(String),
    #[error("this identity is in several fleets ({0}); name one with --fleet")]
    Several(String),
    #[error("this identity is in a fleet called {0:?} already")]
    Exists(String),
    #[error("this identity is not an administrator of the fleet {0}")]
    NotAdmin(String),
    #[error("the fleet {0} said no: {1}")]
    Denied(String, &'static str),
    #[error("the fleet {0} said no: {1}")]
    Refused(String, Refusal),
    #[error("the coordinator of the fleet {0} does not answer; run this again once it is running")]
    Silent(String),
    #[error(
        "the coordinator of the fleet {0} does not answer; run this again once it is running. Only if \
         that fleet is gone for good, move {1:?} out of this home, and give up its workers with \
         `sealrun remove`"
    )]
    SilentOrGone(String, PathBuf),
    #[error(
        "nothing was changed, since the worker {0} has this identity from a fleet that this home \
         lacks. Run this on the machine that joined it, or copy that home's folder `fleets` here"
    )]
    JoinedElsewhere(String),
    #[error("the fleet's roster could not be read, and nothing was changed: {0}")]
    Unread(String),
    #[error("the change may or may not have been stored, so run the command again: {0}")]
    Unwritten(String),
    #[error("nothing was changed, since a new key might be unable to recover the worker {0}: {1}")]
    NoBackup(String, String),
}

impl FleetError {
    pub fn code(&self) -> &'static str {
        match self {
            Self::Edit(EditError::BadName(_)) => "bad_name",
            Self::Edit(EditError::PersonExists(_) | EditError::WorkerExists(_))
            | Self::Exists(_) => "name_taken",
            Self::Edit(_) => "fleet_command",
            Self::NoFleet(_) | Self::Several(_) | Self::JoinedElsewhere(_) => "no_fleet",
            Self::NotAdmin(_) | Self::Denied(..) | Self::Refused(..) => "denied",
            Self::Unread(_)
            | Self::Unwritten(_)
            | Self::Silent(_)
            | Self::SilentOrGone(..)
            | Self::NoBackup(..) => "unreachable",
        }
    }
}

impl Fleet {
    /// Makes a fleet in which this identity, as `person`, administers and may run everything.
    pub async fn init(home: &Home, name: &str, person: &str) -> Result<Self> {
        [name, person].into_iter().try_for_each(Edit::check_name).map_err(FleetError::from)?;
        if Self::all(home)?.iter().any(|fleet| fleet.name() == name) {
            return Err(FleetError::Exists(name.into()).into());
        }
        let replica = Replica::found(name.into(), person.into(), home.identity(), Rng::system());
        let mut fleet = Self::new(home, replica);
        fleet.change(|edit| edit.allow(Grant::of_all(person))).await?;
        setup::publish(home.relays(), home.identity()).await;
        Ok(fleet)
    }

    /// Uses an invitation, and names the fleet's workers. Makes a home if there is none.
    pub async fn join(dir: &Path, invitation: &Ticket) -> Result<(Self, Vec<Worker>)> {
        let home = setup::invited_home(dir, &invitation.relays, invitation.token.clone()).await?;
        let replica = use_ticket(home.relays(), invitation, home.identity(), false).await?;
        let home = setup::add_token(&home, invitation.token.as_deref())?;
        let mut fleet = Self::new(&home, replica);
        fleet.save(true)?;
        let client = Client::open_with(home, Options::default()).await?;
        match fleet.outcome() {
            Outcome::Ordered => drop(client.greet_fleet(&fleet).await?),
            _ => client.name_workers(&fleet).await?,
        }
        let workers = client.workers();
        client.close().await?;
        let members = BTreeSet::from_iter(fleet.workers().map(|(_, address)| address));
        let workers = workers.into_iter().filter(|it| members.contains(&it.address)).collect();
        Ok((fleet, workers))
    }

    pub fn all(home: &Home) -> Result<Vec<Self>> {
        let open = |mut file: File| {
            let (saved, File { membership, secret, confirmed, .. }) = (file.take_saved(), file);
            let replica =
                Replica::new(membership, home.identity(), saved, Rng::system()).with_secret(secret);
            Self { confirmed, saved: Some(replica.revision()), ..Self::new(home, replica) }
        };
        Ok(File::all(home)?.into_iter().map(open).collect())
    }

    /// The fleet with this name or address, or else the only one, or the only one that it administers.
    pub fn open(home: &Home, name: Option<&str>) -> Result<Self> {
        let mut fleets = Self::all(home)?;
        let is_named =
            |fleet: &Self, name| fleet.name() == name || fleet.address().to_string() == name;
        fleets.retain(|fleet| name.is_none_or(|name| is_named(fleet, name)));
        if fleets.iter().any(Self::is_admin) {
            fleets.retain(Self::is_admin);
        }
        if fleets.len() > 1 {
            let names = fleets.iter().map(|it| format!("{} at {}", it.name(), it.address()));
            return Err(FleetError::Several(Vec::from_iter(names).join(", ")).into());
        }
        let what = name.map_or("fleet".into(), |name| format!("fleet called {name:?}"));
        Ok(fleets.pop().ok_or(FleetError::NoFleet(what))?)
    }

    pub fn name(&self) -> &str {
        &self.replica.membership().fleet_name
    }

    pub fn address(&self) -> Address {
        self.replica.membership().fleet
    }

    pub fn roster(&self) -> &Roster {
        self.replica.roster()
    }

    /// The roster as it will be once the coordinator has ordered the left edits.
    pub fn expected(&self) -> Roster {
        self.replica.expected(Now::system())
    }

    /// How many edits wait for the coordinator.
    pub fn left_edits(&self) -> usize {
        self.replica.left_edits()
    }

    /// Of the last change, as of the last read.
    pub fn outcome(&self) -> Outcome {
        self.replica.outcome()
    }

    /// Whether the last read or change had the coordinator's word.
    pub fn is_current(&self) -> bool {
        self.replica.is_current()
    }

    /// The first worker counts before it has run, and so entered itself in the log.
    pub fn workers(&self) -> impl Iterator<Item = (&str, Address)> {
        let host = self.roster().appointment().and_then(|(_, it)| self.replica.user_of(it.host));
        let first = self.roster().coordinator().filter(|it| it.is_live() && it.address().is_none());
        let all = self.roster().present(Kind::Worker).chain(first.zip(host));
        all.filter(|it| !self.is_shared_coordinator(it.1))
            .map(|(worker, address)| (&*worker.name, address))
    }

    /// A census may still need their keys.
    pub(crate) fn removed_workers(&self) -> impl Iterator<Item = (&str, Address)> {
        let all = self.roster().parties(Kind::Worker);
        all.filter(|(_, it)| !it.is_live())
            .filter_map(|(_, it)| Some((&*it.name, it.address()?)))
            .filter(|it| self.has_removed(it.1) && !self.is_shared_coordinator(it.1))
    }

    /// Whether three hosts run, or once ran, the coordinator under this address.
    pub(crate) fn is_shared_coordinator(&self, address: Address) -> bool {
        self.roster().shared_coordinators().any(|it| it.0.address() == Some(address))
    }

    pub(crate) fn has_removed(&self, worker: Address) -> bool {
        self.roster().name_of(Kind::Worker, worker).is_some()
            && self.workers().all(|(_, at)| at != worker)
    }

    /// The address of a worker whose use of its ticket waits for the coordinator.
    pub fn newcomer(&self, name: &str) -> Option<Address> {
        let roster = self.expected();
        let (id, _) =
            roster.unused_tickets().find(|(_, it)| it.kind == Kind::Worker && it.name == name)?;
        self.replica.user_of(id)
    }

    /// The workers that have told this home that they have the present roster.
    pub fn confirmed(&self) -> BTreeSet<Address> {
        let digest = self.digest();
        self.confirmed.iter().filter(|(_, of)| **of == digest).map(|(&worker, _)| worker).collect()
    }

    /// Reads the roster and changes it. The [outcome](Self::outcome) says whether the coordinator has
    /// ordered the change, or it is left on the mirrors. `change` runs again if another edit came first.
    pub async fn edit<T>(
        &mut self,
        change: impl Fn(&mut Edit) -> Result<T, EditError>,
    ) -> Result<T> {
        let _turn = file::lock_for_edit(&self.home).await?;
        self.read(PATIENCE).await?;
        // The coordinator judges a change, but never sees one that an old roster has ruled out.
        if !self.is_current()
            && self.replica.edit(Now::system()).is_none_or(|mut it| change(&mut it).is_err())
        {
            self.read_patiently(PATIENCE).await?;
        }
        self.publish_what_is_owed().await?;
        self.change(change).await
    }

    /// Reads the roster, and tells the mirrors if any lacks part of what is known.
    /// While the mirrors are away, which is when a worker's status matters most, the saved one will do.
    pub async fn repair(&mut self) -> Result<()> {
        let _turn = file::lock_for_edit(&self.home).await?;
        match self.read_patiently(BRIEF_PATIENCE).await {
            Err(error @ Error::Fleet(FleetError::Unread(_))) if self.is_admin() => {
                tracing::warn!("{error}; going on with the roster that was last read");
                return Ok(());
            }
            read => read?,
        }
        self.publish_what_is_owed().await?;
        if self.replica.is_stored() && self.is_admin() {
            Ok(())
        } else {
            self.change(|_| Ok(())).await
        }
    }

    pub(crate) fn mark(&self) -> Mark {
        self.replica.mark()
    }

    /// Whether the fleet waits for an edit or a bulletin by this identity.
    pub(crate) fn owes_edit(&mut self) -> bool {
        self.replica.owed_edit(Now::system()).is_some()
            || self.replica.is_orderer() && !self.replica.is_stored()
    }

    pub async fn read(&mut self, patience: Duration) -> Result<()> {
        self.replica.read(Now::system());
        self.finish_read(patience).await
    }

    /// For a roster that is shown or judged by. Only the coordinator is sure to know who has joined.
    async fn read_patiently(&mut self, patience: Duration) -> Result<()> {
        self.replica.read_patiently(Now::system());
        self.finish_read(patience).await?;
        if !self.is_current() && self.is_admin() {
            tracing::warn!("without the coordinator's answer, the roster may be out of date");
        }
        Ok(())
    }

    async fn finish_read(&mut self, patience: Duration) -> Result<()> {
        self.settle(patience).await.map_err(FleetError::Unread)?;
        // A worker seals its backup to an administrator, whose keys it finds in the directory.
        if let Some(link) = self.link.as_ref().filter(|_| self.is_admin()) {
            link.send(LinkCommand::Publish(self.home.identity().public().clone()));
        }
        if let count @ 1.. = self.replica.take_dropped() {
            tracing::warn!(
                "{count} of the changes that you left for the fleet's coordinator were dropped, since \
                 others came first. See `sealrun fleet people`, and repeat them"
            );
        }
        if self.saved == Some(self.replica.revision()) { Ok(()) } else { self.save(false) }
    }

    /// A no takes back an earlier yes, since the worker may have left the fleet or lost its journal.
    pub(crate) fn note_answers(
        &mut self,
        answers: impl Iterator<Item = (Address, bool)>,
    ) -> Result<()> {
        let (digest, before) = (self.digest(), self.confirmed.clone());
        self.confirmed
            .extend(answers.map(|(worker, yes)| (worker, if yes { digest } else { NO_ROSTER })));
        if self.confirmed == before { Ok(()) } else { self.save(false) }
    }

    /// The fleets in which a change of key has something to move.
    /// Also returns the workers that follow them, and so need not be told.
    pub(crate) async fn joined(client: &Client) -> Result<(Vec<Self>, Vec<Address>)> {
        let (home, mut fleets, mut followers) = (client.home(), Vec::new(), Vec::new());
        for mut fleet in Self::all(home)? {
            fleet.read_patiently(PATIENCE).await?;
            if fleet.replica.own_entry().is_none() {
                continue;
            }
            let staying = client.followers_of(&fleet).await;
            let is_abandoned = staying.is_empty() && fleet.workers().next().is_some();
            if fleet.is_current() {
                followers.extend(staying);
                fleets.push(fleet);
            } else if !is_abandoned {
                let path = file::path(home.dir(), fleet.address());
                return Err(FleetError::SilentOrGone(fleet.name().into(), path).into());
            }
        }
        // A succession cannot be undone, so the edit that must follow it needs its room first.
        for Self { replica, .. } in &mut fleets {
            let has_yet_to_move =
                replica.own_entry().and_then(|it| it.address()) == Some(home.address());
            if has_yet_to_move && let Some(edit) = replica.edit(Now::system()) {
                edit.check_room_for_key().map_err(FleetError::from)?;
            }
        }
        Ok((fleets, followers))
    }

    /// Hands this identity's place, and its office, to the next. It can be repeated.
    pub(crate) async fn rotate(&mut self, next: Arc<Identity>) -> Result<()> {
        let denied = |fleet: &Self, why| Err(FleetError::Denied(fleet.name().into(), why).into());
        let has_moved = |fleet: &Self| {
            fleet.replica.own_entry().and_then(|it| it.address()) == Some(next.address())
        };
        let open_key = self.replica.own_entry().and_then(|it| it.open_key());
        if open_key == Some(self.home.address()) || has_moved(self) {
            self.replica.hand_over(Succession::new(&self.home.identity(), &next), Now::system());
            let link = writers_link(self.home.relays(), self.home.identity());
            match settle(&link, &mut self.replica, PATIENCE).await {
                // It cannot be undone, and stopping would leave the home with a key that has ended.
                Err(why) if has_moved(self) => tracing::warn!(
                    "the mirrors lack the change of key, so have an administrator run `sealrun fleet status`: {why}"
                ),
                settled => settled.map_err(FleetError::Unwritten)?,
            }
            self.check_ordered()?;
        }
        if !has_moved(self) {
            let why = "this key has been replaced, or has changed too often; ask an administrator \
                       for `sealrun fleet invite --replace`";
            return denied(self, why);
        }
        if self.is_admin() {
            self.change(|edit| edit.change_key(next.clone())).await?;
            self.check_ordered()?;
        }
        self.save(false)
    }

    fn new(home: &Home, replica: Replica) -> Self {
        Self { home: home.clone(), replica, confirmed: BTreeMap::new(), saved: None, link: None }
    }

    fn digest(&self) -> Hash {
        self.mark().digest()
    }

    pub(crate) fn is_admin(&self) -> bool {
        self.replica.is_admin(self.home.address())
    }

    fn check_ordered(&self) -> Result<(), FleetError> {
        if self.outcome() == Outcome::Left {
            Err(FleetError::Silent(self.name().into()))
        } else {
            Ok(())
        }
    }

    async fn publish_what_is_owed(&mut self) -> Result<()> {
        // Confirming a host, beginning a census and answering it may each lead to the next.
        for _ in 0..3 {
            let Some(edit) = self.replica.owed_edit(Now::system()) else { break };
            self.publish(edit).await?;
            if !self.is_current() {
                break;
            }
        }
        Ok(())
    }

    async fn change<T>(&mut self, change: impl Fn(&mut Edit) -> Result<T, EditError>) -> Result<T> {
        let (name, mut tries) = (self.name().to_owned(), 1..MAX_TRIES);
        while let Some(mut edit) = self.replica.edit(Now::system()) {
            let value = change(&mut edit).map_err(FleetError::from)?;
            match self.publish(edit).await? {
                Outcome::Ordered | Outcome::Left => return Ok(value),
                Outcome::Refused(Refusal::Stale) if tries.next().is_some() => {}
                Outcome::Refused(Refusal::NotAdmin) => break,
                Outcome::Refused(why) => return Err(FleetError::Refused(name, why).into()),
            }
        }
        Err(FleetError::NotAdmin(name).into())
    }

    async fn publish(&mut self, edit: Edit) -> Result<Outcome> {
        let (length, secret) = (self.replica.entries().len(), self.replica.secret());
        self.replica.publish(edit, Now::system());
        // An entry that this home has ordered itself must not be forgotten once anybody has seen it.
        if self.saved.is_some() && self.replica.entries().len() > length {
            self.save(false)?;
        }
        let fleet = Identity::from_seed(secret.expect("an edit needs it"));
        let link = writers_link(self.home.relays(), fleet.into());
        settle(&link, &mut self.replica, PATIENCE).await.map_err(FleetError::Unwritten)?;
        self.save(false).map(|()| self.outcome())
    }

    async fn settle(&mut self, patience: Duration) -> Result<(), String> {
        let link = self.link.get_or_insert_with(|| {
            Link::connect(self.home.relays().clone(), self.home.identity(), None, Lane::Control)
        });
        settle(link, &mut self.replica, patience).await
    }

    /// Keeps what other processes have saved. Only a join replaces the membership.
    fn save(&mut self, is_join: bool) -> Result<()> {
        let (_lock, digest) = (self.home.lock()?, self.digest());
        let (mut membership, mut confirmed) = (self.replica.membership().clone(), BTreeMap::new());
        if let Some(mut old) = File::load(&self.home, self.address())? {
            self.replica.absorb(old.take_saved(), old.secret);
            confirmed = old.confirmed;
            membership = if is_join { membership } else { old.membership };
        }
        confirmed.extend(self.confirmed.iter().filter(|(_, of)| [digest, NO_ROSTER].contains(of)));
        let mut file = File::of(&self.replica, confirmed);
        file.membership = membership;
        file.store(&self.home).map(|()| self.saved = Some(self.replica.revision()))
    }
}

/// Gives a ticket's place in its fleet to `identity`, or leaves that for the coordinator. The same
/// identity may use it again. `is_new_worker` says that it is a worker that has never run.
pub async fn use_ticket(
    relays: &LinkConfig,
    ticket: &Ticket,
    identity: Arc<Identity>,
    is_new_worker: bool,
) -> Result<Replica> {
    let (membership, fleet) = (ticket.membership.clone(), ticket.membership.fleet_name.clone());
    let mut replica = Replica::for_joining(membership, identity.clone(), Rng::system());
    let holder = Arc::new(Identity::from_seed(ticket.seed));
    let link = writers_link(relays, holder.clone());
    replica.read(Now::system());
    settle(&link, &mut replica, PATIENCE).await.map_err(FleetError::Unread)?;
    let (is_addressed, is_on_relay) = (replica.is_addressed(), replica.is_on_relay());
    let succession = if is_new_worker { Succession::to_new_worker } else { Succession::new };
    replica.hand_over(succession(&holder, &identity), Now::system());
    settle(&link, &mut replica, PATIENCE).await.map_err(FleetError::Unwritten)?;
    let why = match replica.outcome() {
        Outcome::Refused(why) => return Err(FleetError::Refused(fleet, why).into()),
        Outcome::Left if !is_on_relay => {
            "this relay does not have its roster. If it is the fleet's relay, have an administrator \
             run `sealrun fleet status`; if not, set SEALRUN_HOME to a new folder"
        }
        Outcome::Left if !is_addressed => {
            "that has been withdrawn, or only the fleet's coordinator can take it, and does not answer"
        }
        Outcome::Ordered | Outcome::Left => {
            // Its fleet's workers, or its users, find it by these.
            setup::publish(relays, identity).await;
            return Ok(replica);
        }
    };
    Err(FleetError::Denied(fleet, why).into())
}

/// A relay gives room only to a key that has logged in to serve, and charges it to that login's token.
fn writers_link(relays: &LinkConfig, register: Arc<Identity>) -> Link {
    Link::connect(relays.clone(), register, Some(Lane::Control), Lane::Control)
}

/// Runs it until it is done. The error says what was in the way.
async fn settle(link: &Link, replica: &mut Replica, patience: Duration) -> Result<(), String> {
    let (mut give_up_at, mut length, mut offline) = (Now::system().tick + patience, 0, None);
    while let Some(due_at) = replica.poll_timeout().filter(|_| replica.is_busy()) {
        // A long log may take a while on a thin line.
        if mem::replace(&mut length, replica.entries().len()) < length {
            give_up_at = Now::system().tick + patience;
        }
        if Now::system().tick >= give_up_at {
            let full = "most of the relay's mirrors did not answer, have no room, or have rebooted and wait \
                for a node that is down";
            return Err(offline.unwrap_or(full.to_owned() + &replica.note_of_nodes()));
        }
        while let Some(command) = replica.poll_command() {
            link.send(command);
        }
        match timeout_at(Now::instant(due_at.min(give_up_at)).into(), link.recv()).await {
            Ok(LinkEvent::Down(why)) => offline = Some(why),
            Ok(event) => {
                offline.take_if(|_| matches!(event, LinkEvent::Up));
                replica.handle_link(&event, Now::system());
            }
            Err(_) => replica.handle_timeout(Now::system()),
        }
    }
    Ok(())
}
