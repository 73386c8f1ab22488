//! What an administrator leaves on the mirrors after each change.
//!
//! In clear it has what the mirrors need for their checks of a worker's policy. Sealed, it has the
//! end of the log and the edits that wait for the coordinator.

use super::{
    Access, Admin, Change, Entry, Fact, FactId, GrantTag, Kind, MAX_BULLETIN_BYTES, Party, Roster,
    admin, appointment::Rank, entry::Signed, history::History, state::State,
};
use crate::{Address, Hash, Identity, Label, Rng, Secret, cipher::Cipher, codec, policy::Readers};
use minicbor::{Decode, Encode, bytes::ByteVec};
use std::collections::{BTreeMap, HashSet};

/// Of the edits that can wait for the coordinator.
const MAX_LEFT_BYTES: usize = 96 * 1024;
const MAX_TAIL_BYTES: usize = 64 * 1024;
/// Any further parties get the log only from the coordinator.
const MAX_READERS: usize = 768;
/// Of the revocations that the mirrors are told of, the newest.
const MAX_REVOKED: usize = 1024;
/// Of the people and workers in [`Contents::reach`].
const MAX_REACH: usize = 2048;
/// For the signature and the sealing.
const SPARE_BYTES: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Bulletin(#[n(0)] Signed);

#[derive(Encode, Decode)]
pub(super) struct Contents {
    #[n(0)]
    fleet: Address,
    /// Of the roster, with the left edits.
    #[n(1)]
    pub version: u64,
    /// The digests of the bulletins that its writer had read, and of some of their forebears.
    #[n(2)]
    pub replaces: Vec<Hash>,
    #[n(3)]
    pub admins: Vec<Admin>,
    /// The ciphertext's key, sealed for each reader. An administrator's holds the fleet's secret too.
    #[n(4)]
    wrapped_keys: Vec<ByteVec>,
    /// Of [`News`]. With no summary, it is from release 0.4.0 or earlier, and has a whole roster.
    #[cbor(n(5), with = "minicbor::bytes")]
    ciphertext: Vec<u8>,
    /// Tells the mirrors of renewals while a worker is off, if there is room.
    #[n(6)]
    ends: Option<BTreeMap<GrantTag, Option<u64>>>,
    #[n(7)]
    pub summary: Option<Summary>,
    /// By the start of the first address of each person who has no endless grant on all workers.
    /// With none, the mirrors go by the last one.
    #[n(8)]
    reach: Option<BTreeMap<u64, Vec<Reach>>>,
}

/// The start of a worker's address, or none for all, and when a person's last grant on it ends.
type Reach = (Option<u64>, Option<u64>);

#[derive(Encode, Decode)]
pub(super) struct Summary {
    #[n(0)]
    pub rank: Rank,
    /// Whom to ask for the log. It is only a hint.
    #[n(1)]
    pub host: Option<Address>,
    /// The start of each revoked address, and the version that revoked it, or the greatest if it is
    /// left or follows a census.
    #[n(2)]
    revoked: BTreeMap<u64, u64>,
    /// The digest of its writer's mark.
    #[n(3)]
    pub mark: Hash,
    /// The start of each open invitation by which a key that was revoked after a census may return.
    #[n(4)]
    returns: Option<Vec<u64>>,
}

/// What a bulletin may list a reader under: the start of their address, and of their entry's first.
/// An administrator may not have heard of the later ones. For the first address of somebody who was
/// invited again, the second is that invitation's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Aliases(#[n(0)] [u64; 2]);

#[derive(Encode, Decode)]
pub(super) struct News {
    #[n(0)]
    pub tail: Vec<Entry>,
    #[n(1)]
    pub left: Vec<Change>,
}

impl Bulletin {
    pub(super) fn new(
        (history, users): (&History, &BTreeMap<FactId, Address>),
        replaces: Vec<Hash>,
        (signer, secret): (&Identity, Secret),
        (time_ms, rng): (u64, &mut Rng),
    ) -> Self {
        let (state, key) = (history.expected(time_ms), Secret(rng.bytes()));
        let roster = &state.roster;
        let mut seal = |key: &Secret, mut plain: Vec<u8>| {
            Cipher::new(key).seal(&[], &mut plain, 0, rng);
            plain
        };
        let wrapped_keys = readers(roster, history.state().host, time_ms).map(|(id, is_admin)| {
            seal(&reader_key(secret, id), codec::encode(&(key, is_admin.then_some(secret)))).into()
        });
        let revoked = state.revoked.iter().rev().take(MAX_REVOKED).rev();
        // A worker's greater version shows that it knew of a revocation only if both are of one branch.
        let revoked = revoked.map(|&(key, version)| {
            let is_left = version > history.state().roster.version();
            let is_forked =
                state.forked_at.is_some_and(|at| at < version) && !roster.is_live_key(key);
            (key, if is_left || is_forked { u64::MAX } else { version })
        });
        let unheard = users.iter().filter(|it| roster.get(*it.0).is_some_and(Fact::is_ended));
        let revoked = revoked.chain(unheard.map(|(_, &key)| (key, u64::MAX)));
        let revoked = revoked.map(|(key, version)| (start_of(key), version)).collect();
        let returns = roster.unused_tickets().filter(|(_, it)| it.replaces.is_some());
        let returns = returns.filter_map(|(_, it)| it.open_key().map(start_of));
        let mut contents = Contents {
            fleet: state.fleet,
            version: roster.version(),
            replaces,
            admins: roster.admins().cloned().collect(),
            wrapped_keys: wrapped_keys.collect(),
            ciphertext: Vec::new(),
            ends: Some(Access::of(roster).ends(roster)),
            reach: Some(reach(roster)),
            summary: Some(Summary {
                rank: state.rank,
                host: history.state().host,
                revoked,
                returns: state.forked_at.map(|_| returns.take(MAX_REVOKED).collect()),
                mark: history.mark().digest(),
            }),
        };
        let left = Vec::from_iter(history.left_edits().cloned());
        let free = MAX_BULLETIN_BYTES.saturating_sub(SPARE_BYTES + codec::encoded_len(&left));
        if codec::encoded_len(&contents) > free {
            contents.ends = None;
        }
        if codec::encoded_len(&contents) > free {
            contents.reach = None;
        }
        let mut room = free.saturating_sub(codec::encoded_len(&contents)).min(MAX_TAIL_BYTES);
        let entries = history.log().entries();
        let fits =
            |it: &&Entry| room.checked_sub(codec::encoded_len(it)).map(|it| room = it).is_some();
        let tail = entries[entries.len() - entries.iter().rev().take_while(fits).count()..].into();
        contents.ciphertext = seal(&key, codec::encode(&News { tail, left }));
        Self(Signed::new(Label::Roster, &contents, signer))
    }

    pub fn digest(&self) -> Hash {
        Hash::of(&codec::encode(self))
    }

    pub fn signer(&self) -> Address {
        self.0.signer()
    }

    pub fn version(&self) -> u64 {
        self.claims().map_or(0, |it| it.version)
    }

    /// Whether its writer had read that one.
    pub fn replaces(&self, other: &Self) -> bool {
        self.claims().is_some_and(|it| it.replaces.contains(&other.digest()))
    }

    pub fn has_removed(&self, admin: Address) -> bool {
        self.claims().is_some_and(|it| it.admins.iter().any(|it| it.address == admin && it.removed))
    }

    /// The version of the roster that last revoked this reader.
    pub fn revocation_of(&self, reader: Aliases) -> Option<u64> {
        self.claims()?.summary?.revocation_of(reader)
    }

    /// Whether it is later than that version, and has each tag last beyond that time.
    pub fn renews(&self, version: u64, tags: [GrantTag; 2], time_ms: u64) -> bool {
        let ends = self.claims().filter(|it| it.version > version).and_then(|it| it.ends);
        let lasts = |end: &Option<u64>| end.is_none_or(|end_ms| time_ms < end_ms);
        ends.is_some_and(|ends| tags.iter().all(|tag| ends.get(tag).is_some_and(lasts)))
    }

    /// Whether it lists each person's workers, without which it [excludes](Self::excludes) nobody.
    pub fn has_reach(&self) -> bool {
        self.claims().is_some_and(|it| it.reach.is_some())
    }

    /// Whether it is later than that version, and leaves the reader no grant at that time on that
    /// worker, or on a pool [through](Aliases::through) which its policy lets them read.
    pub fn excludes(
        &self,
        (version, readers): (u64, &Readers),
        reader: Address,
        worker: Address,
        time_ms: u64,
    ) -> bool {
        let reach = self.claims().filter(|it| it.version > version).and_then(|it| it.reach);
        let aliases = readers.aliases(reader).0;
        let workers = aliases.iter().rev().find_map(|alias| reach.as_ref()?.get(alias));
        let clearance = readers.clearance(reader);
        let is_through = |on| clearance.as_ref().is_some_and(|it| it.covers(&[pool_audience(on)]));
        let is_meant = |on| on == start_of(worker) || is_through(on);
        let covers =
            |(on, end): &Reach| on.is_none_or(is_meant) && end.is_none_or(|it| time_ms < it);
        workers.is_some_and(|it| !it.iter().any(covers))
    }

    /// Whether its signer is in office, as far as a mirror that holds these for the fleet can tell.
    pub fn is_signed_by_admin<'a>(&self, held: impl IntoIterator<Item = &'a Self>) -> bool {
        let Some(fleet) = self.fleet() else { return false };
        let mut known = Roster::default();
        for contents in held.into_iter().filter_map(Self::claims) {
            known.apply(admin::as_roster(fleet, contents.admins));
        }
        self.verify(fleet, &known).is_some()
    }

    pub(super) fn fleet(&self) -> Option<Address> {
        self.claims().map(|it| it.fleet)
    }

    pub(super) fn verify(&self, fleet: Address, known: &Roster) -> Option<Contents> {
        self.claims().filter(|it| {
            it.fleet == fleet
                && self.0.is_genuine(Label::Roster)
                && admin::leads_to(fleet, known, &it.admins, self.signer())
        })
    }

    /// Not verified.
    pub(super) fn claims(&self) -> Option<Contents> {
        self.0.read()
    }
}

impl Aliases {
    /// The audience of the readers who have no grant but their fleet's. No blob names it.
    pub const FLEETS_OWN: Address = Address([0xff; 32]);

    pub fn new(reader: Address, first: Address) -> Self {
        Self([reader, first].map(start_of))
    }

    /// Stands for the second alias in a policy, as the reader's last audience. No blob names it.
    pub fn audience(reader: Address, entry: &Party) -> Option<Address> {
        let &[invitation, first, ..] = &entry.keys[..] else { return None };
        let alias = if reader == first { entry.replaces.map(|_| invitation)? } else { first };
        Some(Address(alias.0.map(|byte| !byte)))
    }

    /// The audience of those who read a member's results by their grant on this pool. No blob names it.
    pub fn through(pool: Address) -> Address {
        pool_audience(start_of(pool))
    }

    /// Any other audience is a hash or a constant, and so is in no bulletin.
    pub(crate) fn in_policy(reader: Address, last_audience: Option<[u8; 8]>) -> Self {
        let own = start_of(reader);
        Self([own, last_audience.map_or(own, |it| !u64::from_be_bytes(it))])
    }
}

impl Summary {
    pub fn revocation_of(&self, reader: Aliases) -> Option<u64> {
        let has_returned = self.returns.iter().flatten().any(|it| *it == reader.0[1]);
        reader
            .0
            .iter()
            .filter_map(|it| self.revoked.get(it).copied())
            .max()
            .filter(|_| !has_returned)
    }
}

impl Contents {
    /// Whether the state has outranked it, and has ended every identity and office that it has.
    pub fn is_outdone_by(&self, state: &State) -> bool {
        let known = HashSet::<_>::from_iter(state.revoked.iter().map(|it| start_of(it.0)));
        let is_known = |it: &Summary| it.revoked.keys().all(|key| known.contains(key));
        self.summary.as_ref().is_some_and(|it| it.rank < state.rank && is_known(it))
            && !self.admins.iter().any(|it| it.removed && state.roster.is_admin(it.address))
    }

    /// Also returns the fleet's secret, if the reader is an administrator.
    pub fn open<T: for<'b> Decode<'b, ()>>(
        mut self,
        reader_key: &Secret,
    ) -> Option<(T, Option<Secret>)> {
        let cipher = Cipher::new(reader_key);
        let plain = self.wrapped_keys.iter_mut().find_map(|it| cipher.open(&[], it).ok())?;
        let (key, secret): (Secret, _) = codec::decode(plain).ok()?;
        let plain = Cipher::new(&key).open(&[], &mut self.ciphertext).ok()?;
        Some((codec::decode(plain).ok()?, secret))
    }
}

/// How many bytes of edits may wait once this one does. Some are kept for revocations and orders.
pub(super) fn room_for(edit: &Change) -> usize {
    if edit.delta().is_some_and(|it| it.is_urgent()) {
        MAX_LEFT_BYTES
    } else {
        MAX_LEFT_BYTES / 3 * 2
    }
}

/// What a party unwraps bulletins with. Only administrators can work out another's.
pub(super) fn reader_key(secret: Secret, party: FactId) -> Secret {
    Secret(Hash::labelled("sealrun/1/fleet/reader", &[&secret.0, &party.to_be_bytes()]).0)
}

/// Administrators, then workers, then other people, each with whether it is an administrator.
fn readers(
    roster: &Roster,
    host: Option<Address>,
    time_ms: u64,
) -> impl Iterator<Item = (FactId, bool)> {
    let admins = roster.admin_keys();
    let is_admin = |it: &Party| it.address().is_some_and(|key| admins.contains(&key));
    let parties = roster.parties(Kind::Worker).chain(roster.parties(Kind::Person));
    let readers = parties
        .filter(|(_, it)| it.may_read(time_ms) || host.is_some() && it.address() == host)
        .map(|(id, it)| (id, is_admin(it)));
    let mut readers = Vec::from_iter(readers);
    readers.sort_by_key(|&(_, is_admin)| !is_admin);
    readers.into_iter().take(MAX_READERS)
}

/// Those with the fewest workers come first, so that most people fit.
fn reach(roster: &Roster) -> BTreeMap<u64, Vec<Reach>> {
    let (access, workers) = (Access::of(roster), roster.parties(Kind::Worker));
    let workers = workers.filter_map(|(_, it)| Some((&*it.name, start_of(it.address()?))));
    let workers = BTreeMap::from_iter(workers);
    let mut people = Vec::from_iter(roster.present(Kind::Person).filter_map(|(person, _)| {
        let ends = Some(access.workers_of(&person.name)).filter(|it| it.get(&None) != Some(&None));
        let own = ends?.into_iter().filter_map(|(on, end)| match on {
            Some(name) => Some((Some(*workers.get(name)?), end)),
            None => Some((None, end)),
        });
        Some((start_of(person.addresses()[0]), Vec::from_iter(own)))
    }));
    people.sort_by_key(|(_, own)| own.len());
    let mut room = MAX_REACH;
    people.retain(|(_, own)| room.checked_sub(1 + own.len()).map(|it| room = it).is_some());
    people.into_iter().collect()
}

fn pool_audience(start: u64) -> Address {
    Address(Hash::labelled("sealrun/1/audience/through", &[&start.to_be_bytes()]).0)
}

fn start_of(address: Address) -> u64 {
    u64::from_be_bytes(address.0.as_chunks().0[0])
}
