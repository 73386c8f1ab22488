//! The fleets that a home is in: their files in `fleets/`, and the link that reads and writes rosters.

use crate::{Client, Error, Home, Options, Result, Worker, error::At, setup};
use minicbor::{Decode, Encode};
use sealrun_link::{Lane, Link, LinkCommand, LinkConfig, LinkEvent};
use sealrun_protocol::{
    Address, Hash, Identity, Now, Rng, Secret, codec,
    fleet::{Edit, EditError, Grant, Kind, Membership, Replica, Roster, Succession, Ticket},
};
use sealrun_storage::{create_private_dir, replace_file};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio::time::timeout_at;

const FOLDER: &str = "fleets";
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
    link: Option<Link>,
}

#[derive(Encode, Decode)]
struct Saved {
    #[n(0)]
    membership: Membership,
    #[n(1)]
    roster: Roster,
    #[n(2)]
    secret: Option<Secret>,
    #[n(3)]
    confirmed: BTreeMap<Address, Hash>,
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
            Self::NoFleet(_) | Self::Several(_) => "no_fleet",
            Self::NotAdmin(_) | Self::Denied(..) => "denied",
            Self::Unread(_) | Self::Unwritten(_) | Self::NoBackup(..) => "unreachable",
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
        let replica = Replica::found(name.into(), (person.into(), home.address()), Rng::system());
        let mut fleet = Self::new(home, replica);
        let grant = Grant::of_all(person);
        fleet.publish(|edit| edit.allow(grant)).await?;
        setup::publish(home.relays(), home.identity()).await;
        Ok(fleet)
    }

    /// Uses an invitation, and names the fleet's workers. Makes a home if there is none.
    pub async fn join(dir: &Path, invitation: &Ticket) -> Result<Vec<Worker>> {
        let home = setup::invited_home(dir, &invitation.relays, invitation.token.clone()).await?;
        let replica = use_ticket(home.relays(), invitation, home.identity(), false).await?;
        let home = setup::add_token(&home, invitation.token.as_deref())?;
        let mut fleet = Self::new(&home, replica);
        fleet.save(true)?;
        let client = Client::open_with(home, Options::default()).await?;
        client.greet_fleet(&fleet).await?;
        let workers = client.workers();
        client.close().await?;
        let is_member = |it: &Worker| fleet.workers().any(|(_, address)| address == it.address);
        Ok(workers.into_iter().filter(is_member).collect())
    }

    pub fn all(home: &Home) -> Result<Vec<Self>> {
        let dir = home.dir().join(FOLDER);
        let files = match fs::read_dir(&dir) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            files => files.at(&dir)?,
        };
        let mut fleets = Vec::new();
        for file in files {
            let file = file.at(&dir)?;
            if file.file_name().to_str().is_some_and(|name| name.parse::<Address>().is_ok())
                && let Some(Saved { membership, roster, secret, confirmed }) = load(&file.path())?
            {
                let replica = Replica::new(membership, roster, Rng::system()).with_secret(secret);
                fleets.push(Self { confirmed, ..Self::new(home, replica) });
            }
        }
        fleets.sort_by_key(|fleet| fleet.replica.membership().fleet);
        Ok(fleets)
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

    pub fn workers(&self) -> impl Iterator<Item = (&str, Address)> {
        self.roster().present(Kind::Worker).map(|(worker, address)| (&*worker.name, address))
    }

    /// The workers that have told this home that they have the present roster.
    pub fn confirmed(&self) -> BTreeSet<Address> {
        let digest = self.digest();
        self.confirmed.iter().filter(|(_, of)| **of == digest).map(|(&worker, _)| worker).collect()
    }

    /// Reads the roster, changes it, and returns once a majority of the mirrors hold the change.
    pub async fn edit<T>(
        &mut self,
        change: impl FnOnce(&mut Edit) -> Result<T, EditError>,
    ) -> Result<T> {
        self.read(PATIENCE).await?;
        self.publish(change).await
    }

    /// Reads the roster, and stores it again if any mirror lacks part of what is known.
    /// While the mirrors are away, which is when a worker's status matters most, the saved one will do.
    pub async fn repair(&mut self) -> Result<()> {
        match self.read(BRIEF_PATIENCE).await {
            Err(error @ Error::Fleet(FleetError::Unread(_))) if self.is_admin() => {
                tracing::warn!("{error}; going on with the roster that was last read");
                return Ok(());
            }
            read => read?,
        }
        if self.replica.is_stored() && self.is_admin() && !self.owes_confirmation() {
            Ok(())
        } else {
            self.publish(|_| Ok(())).await
        }
    }

    /// Whether the coordinator waits for this identity's next edit.
    pub(crate) fn owes_confirmation(&self) -> bool {
        let is_founder = self.is_admin() && self.roster().is_founder(self.home.address());
        is_founder && self.roster().unconfirmed_host().is_some()
    }

    pub(crate) async fn read(&mut self, patience: Duration) -> Result<()> {
        self.replica.read(Now::system());
        self.settle(patience).await.map_err(FleetError::Unread)?;
        // A worker seals its backup to an administrator, whose keys it finds in the directory.
        if let Some(link) = self.link.as_ref().filter(|_| self.is_admin()) {
            link.send(LinkCommand::Publish(self.home.identity().public().clone()));
        }
        self.save(false)
    }

    /// A no takes back an earlier yes, since the worker may have left the fleet or lost its journal.
    pub(crate) fn note_answers(
        &mut self,
        answers: impl Iterator<Item = (Address, bool)>,
    ) -> Result<()> {
        let digest = self.digest();
        self.confirmed
            .extend(answers.map(|(worker, yes)| (worker, if yes { digest } else { NO_ROSTER })));
        self.save(false)
    }

    /// The fleets in which a change of key has something to move.
    pub(crate) async fn joined(home: &Home) -> Result<Vec<Self>> {
        let mut fleets = Self::all(home)?;
        for fleet in &mut fleets {
            fleet.read(PATIENCE).await?;
        }
        fleets.retain(|fleet| fleet.replica.own_entry().is_some());
        // A succession cannot be undone, so the edit that must follow it needs its room first.
        for Self { replica, .. } in &mut fleets {
            let has_yet_to_move =
                replica.own_entry().and_then(|it| it.address()) == Some(home.address());
            if has_yet_to_move && let Some(edit) = replica.edit(home.identity(), Now::system()) {
                edit.check_room_for_key().map_err(FleetError::from)?;
            }
        }
        Ok(fleets)
    }

    /// Hands this identity's place, and its office, to the next. It can be repeated.
    pub(crate) async fn rotate(&mut self, next: Arc<Identity>) -> Result<()> {
        let denied = |fleet: &Self, why| Err(FleetError::Denied(fleet.name().into(), why).into());
        let has_moved = |fleet: &Self| {
            fleet.replica.own_entry().and_then(|it| it.address()) == Some(next.address())
        };
        if self.replica.own_entry().and_then(|it| it.open_key()) == Some(self.home.address()) {
            hand_over(self.home.relays(), &mut self.replica, self.home.identity(), &next).await?;
        }
        if !has_moved(self) {
            let why = "this key has been replaced, or has changed too often; ask an administrator \
                       for `sealrun fleet invite --replace`";
            return denied(self, why);
        }
        match self.is_admin() {
            true => self.publish(|edit| edit.change_key(next)).await,
            false => self.save(false),
        }
    }

    fn new(home: &Home, replica: Replica) -> Self {
        Self { home: home.clone(), replica, confirmed: BTreeMap::new(), link: None }
    }

    fn digest(&self) -> Hash {
        Hash::of(&codec::encode(&self.roster().marks()))
    }

    fn is_admin(&self) -> bool {
        self.roster().is_admin(self.home.address())
    }

    async fn publish<T>(
        &mut self,
        change: impl FnOnce(&mut Edit) -> Result<T, EditError>,
    ) -> Result<T> {
        let not_admin = |fleet: &Self| FleetError::NotAdmin(fleet.name().into());
        let edit = self.replica.edit(self.home.identity(), Now::system());
        let mut edit = edit.ok_or_else(|| not_admin(self))?;
        let value = change(&mut edit).map_err(FleetError::from)?;
        let signer = edit.signer();
        self.replica.publish(edit, Now::system());
        self.settle(PATIENCE).await.map_err(FleetError::Unwritten)?;
        self.save(false)?;
        if !self.roster().is_admin(signer) {
            return Err(not_admin(self).into());
        } else if !self.replica.is_published() {
            let why = "another administrator has begun to remove this one; ask them for the change";
            return Err(FleetError::Denied(self.name().into(), why).into());
        }
        Ok(value)
    }

    async fn settle(&mut self, patience: Duration) -> Result<(), String> {
        let writer = self.replica.secret().filter(|_| self.replica.is_writing());
        let relays = self.home.relays();
        let link = match writer {
            Some(secret) => &writers_link(relays, Arc::new(Identity::from_seed(secret))),
            None => self.link.get_or_insert_with(|| {
                Link::connect(relays.clone(), self.home.identity(), None, Lane::Control)
            }),
        };
        settle(link, &mut self.replica, patience).await
    }

    /// Merges with what other processes have saved. Only a join replaces the membership.
    fn save(&mut self, is_join: bool) -> Result<()> {
        let dir = self.home.dir().join(FOLDER);
        let path: PathBuf = dir.join(self.address().to_string());
        create_private_dir(&dir).at(&dir)?;
        let _lock = self.home.lock()?;
        let mut saved = Saved {
            membership: self.replica.membership().clone(),
            roster: self.roster().clone(),
            secret: self.replica.secret(),
            confirmed: self.confirmed.clone(),
        };
        if let Some(mut old) = load(&path)? {
            let digest = self.digest();
            old.roster.merge(saved.roster);
            old.confirmed.extend(
                saved.confirmed.into_iter().filter(|(_, of)| [digest, NO_ROSTER].contains(of)),
            );
            let membership = if is_join { saved.membership } else { old.membership };
            saved = Saved { membership, secret: old.secret.or(saved.secret), ..old };
        }
        replace_file(&path, &codec::encode(&saved)).at(&path)
    }
}

/// Gives a ticket's place in its fleet to `identity`. The same identity may use it again.
/// `is_new_worker` says that it is a worker that has never run.
pub async fn use_ticket(
    relays: &LinkConfig,
    ticket: &Ticket,
    identity: Arc<Identity>,
    is_new_worker: bool,
) -> Result<Replica> {
    let mut replica = Replica::new(ticket.membership.clone(), Roster::default(), Rng::system());
    let holder = Arc::new(Identity::from_seed(ticket.seed));
    let link = writers_link(relays, holder.clone());
    replica.read(Now::system());
    settle(&link, &mut replica, PATIENCE).await.map_err(FleetError::Unread)?;
    let address = identity.address();
    let is_in = replica.roster().present(ticket.kind).any(|(_, other)| other == address);
    if !is_in && replica.own_entry().is_some_and(|entry| entry.address().is_none()) {
        let succession = if is_new_worker { Succession::to_new_worker } else { Succession::new };
        replica.hand_over(succession(&holder, &identity), Now::system());
        settle(&link, &mut replica, PATIENCE).await.map_err(FleetError::Unwritten)?;
    }
    let why = match replica.own_entry().map(|entry| entry.address()) {
        Some(Some(user)) if user == address => {
            // Its fleet's workers, or its users, find it by these.
            setup::publish(relays, identity).await;
            return Ok(replica);
        }
        Some(Some(_)) => "that has been used already; ask for a new one",
        Some(None) if is_in => "this identity is in it already, under another name",
        Some(None) => "that has expired, or been used; ask for a new one",
        None if replica.is_found() => "that has been withdrawn; ask for a new one",
        None => {
            "this relay does not have its roster. If it is the fleet's relay, have an administrator \
             run `sealrun fleet status`; if not, set SEALRUN_HOME to a new folder"
        }
    };
    Err(FleetError::Denied(ticket.membership.fleet_name.clone(), why).into())
}

async fn hand_over(
    relays: &LinkConfig,
    replica: &mut Replica,
    from: Arc<Identity>,
    to: &Identity,
) -> Result<(), FleetError> {
    replica.hand_over(Succession::new(&from, to), Now::system());
    settle(&writers_link(relays, from), replica, PATIENCE).await.map_err(FleetError::Unwritten)
}

/// A relay gives room only to a key that has logged in to serve, and charges it to that login's token.
fn writers_link(relays: &LinkConfig, register: Arc<Identity>) -> Link {
    Link::connect(relays.clone(), register, Some(Lane::Control), Lane::Control)
}

/// Runs it until it is done. The error says what was in the way.
async fn settle(link: &Link, replica: &mut Replica, patience: Duration) -> Result<(), String> {
    let (give_up_at, mut offline) = (Now::system().tick + patience, None);
    while let Some(due_at) = replica.poll_timeout() {
        if Now::system().tick >= give_up_at {
            let full = "most of the relay's mirrors did not answer, have no room, or have rebooted and wait \
                for a node that is down";
            return Err(offline.unwrap_or(full.into()));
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

fn load(path: &Path) -> Result<Option<Saved>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        bytes => codec::decode(&bytes.at(path)?).map(Some).map_err(|error| {
            let problem = format!("{error}; delete it, and `sealrun join` the fleet again");
            Error::BadFile { path: path.into(), problem }
        }),
    }
}
