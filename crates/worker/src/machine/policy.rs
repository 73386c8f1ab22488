//! Works out who may read and who may rebuild the worker, and commits that as its policy.
//!
//! The worker itself obeys a change at once. The change is *confirmed* when the policy that follows
//! it in the journal is committed, since every mirror then finds it before it serves anything.

use super::{Effect, Result, Worker, commits::Step, grants::OWNER};
use crate::{
    blobs::Call,
    fleet::PoolUser,
    state::record::{Accepted, Record},
};
use sealrun_client::seal_recovery;
use sealrun_protocol::{
    Address, BlobId, GrantId, Hash, JobId, PublicKeys, Reader,
    fleet::Aliases,
    policy::{Backup, Ends, Page, PageRef, Readers, Regrants, Rules, dated},
    route::LinkCommand,
};
use sealrun_storage::Disk;
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

/// Clients repeat themselves, so an answer may be dropped.
const MAX_HELD: usize = 16_384;
const REMEMBERED_RECOVERIES: usize = 8;

#[derive(Default)]
pub struct Policy {
    /// The state has changed since `readers` and `holders` were worked out.
    is_outdated: bool,
    /// Or since the journal was last given the rules.
    is_unwritten: bool,
    /// The entry of the last policy that this run has written.
    written: u64,
    /// The records up to this entry are confirmed.
    confirmed: u64,
    /// The entry in which this run last renamed the epoch.
    renamed: u64,
    /// Earlier entries are about to be trimmed, with any pages of readers in them.
    pages_from: u64,
    /// Answers that wait for the next policy.
    held: Vec<Step>,
    readers: Arc<Readers>,
    pool_users: Vec<PoolUser>,
    /// What those were worked out from.
    grants_in_pools: BTreeSet<(Address, GrantId)>,
    /// Who may rebuild the worker, each with the fleet that they administer, if that is why.
    holders: BTreeMap<Address, Option<Address>>,
    /// The worker's keys, sealed to each holder whose own keys have come.
    envelopes: BTreeMap<Address, Vec<u8>>,
    recoveries: Vec<(Address, u64)>,
}

impl Policy {
    pub fn note_change(&mut self) {
        (self.is_outdated, self.is_unwritten) = (true, true);
    }

    pub fn note_epoch_name(&mut self, seq: u64) {
        (self.renamed, self.is_unwritten) = (seq, true);
    }

    pub fn note_record(&mut self, record: &Record) {
        match record {
            Record::Fleet(crate::fleet::Record::Lease(..)) => {}
            Record::Grant(_) | Record::Owner(_) | Record::Fleet(_) => self.note_change(),
            Record::Accepted(Accepted { head, child: Some(child), .. })
                if self.grants_in_pools.insert((child.parent.pool, head.grant)) =>
            {
                self.note_change()
            }
            _ => self.is_unwritten |= record.is_deletion(),
        }
    }

    /// Whether the mirrors serve by what that entry records, and by the epoch's present name. A card
    /// waits for both, since a crash could take either back.
    pub fn confirms(&self, seq: u64) -> bool {
        seq.max(self.renamed) <= self.confirmed
    }

    /// The holders who have no backup yet, because their public keys have not come.
    pub fn keys_wanted(&self) -> impl Iterator<Item = Address> {
        self.holders.keys().copied().filter(|holder| !self.envelopes.contains_key(holder))
    }

    pub fn recoverers(&self) -> impl Iterator<Item = Address> {
        self.envelopes.keys().copied()
    }

    pub fn recoveries(&self) -> &[(Address, u64)] {
        &self.recoveries
    }
}

impl<D: Disk> Worker<D> {
    /// A crash may have come between a change and its policy, and an earlier release wrote none.
    pub(super) fn recover_policy(&mut self) {
        let Rules { backups, mut recoveries, .. } =
            self.journal.rules().cloned().unwrap_or_default();
        let owner = self.state.owner.clone().and_then(|it| Some((it.address, it.envelope?)));
        let backups = backups.into_iter().map(|backup| (backup.holder, backup.envelope));
        self.policy.envelopes = owner.into_iter().chain(backups).collect();
        if self.settings.is_recovery() {
            recoveries.push((self.first_owner.0, self.state.clock.time_ms()));
            recoveries.drain(..recoveries.len().saturating_sub(REMEMBERED_RECOVERIES));
        }
        self.policy.recoveries = recoveries;
        self.policy.note_change();
        for (job, blobs) in self.state.blobs.clone() {
            self.name_readers(job, blobs);
        }
    }

    /// Anyone may bring a holder's keys, since they match the address or they don't.
    pub(super) fn introduce(&mut self, keys: &PublicKeys) {
        self.obey_policy();
        if self.policy.keys_wanted().any(|holder| holder == keys.address())
            && let Ok(envelope) = seal_recovery(&self.identity, keys, &mut self.rng)
        {
            self.policy.envelopes.insert(keys.address(), envelope);
            self.policy.is_unwritten = true;
        }
    }

    /// Takes the step once all that is recorded so far is confirmed.
    pub(super) fn after_policy(&mut self, step: Step) {
        self.obey_policy();
        if !self.policy.is_unwritten {
            self.after_commit(step);
        } else if matches!(step, Step::Effect(_)) || self.policy.held.len() < MAX_HELD {
            self.policy.held.push(step);
        }
    }

    pub(super) fn name_readers(&mut self, job: JobId, blobs: Vec<BlobId>) {
        let Some(known) = self.state.jobs.get(&job) else { return };
        let Some(grant) = self.state.grants.get(&known.grant) else { return };
        let user = self.audience(&Reader::Person(grant.name.clone()));
        let user = dated(user, known.first_seq.min(self.journal.committed()));
        let others = self.state.sharing.of(&job).iter().map(|reader| self.audience(reader));
        let parent = self.state.pools.children.get(&job);
        let in_pool = parent.map(|it| self.audience_in_pool(it.pool, &grant.name));
        let list = Vec::from_iter([user].into_iter().chain(in_pool).chain(others));
        self.effects
            .extend(blobs.iter().map(|&blob| Effect::Blobs(Call::SetReaders(blob, list.clone()))));
        if known.is_uncollected() {
            self.effects.push_back(Effect::Blobs(Call::Uncollected(blobs)));
        }
    }

    /// A revoked identity loses the results at once, whether or not that can be committed.
    pub(super) fn obey_policy(&mut self) {
        let committed = self.journal.committed();
        if !self.policy.is_unwritten && self.policy.written <= committed {
            self.policy.confirmed = committed;
        }
        if !mem::take(&mut self.policy.is_outdated) {
            return;
        }
        self.sessions.retain_watchers(|user, job| self.state.may_read(user, job));
        let (fleet, grants) =
            (self.config.fleet.as_ref().zip(self.roster()), self.state.grants_in_pools());
        self.policy.pool_users = fleet.map_or_else(Vec::new, |(own, roster)| {
            self.state.pool_users(own.fleet, roster, &grants)
        });
        self.policy.grants_in_pools = grants;
        let (readers, holders) = (self.readers(), self.holders());
        if readers != *self.policy.readers {
            self.policy.readers = readers.into();
            self.effects.push_back(Effect::Blobs(Call::SetAccess(self.policy.readers.clone())));
        }
        if holders != self.policy.holders {
            self.policy.holders = holders;
            self.commands.extend(self.policy.keys_wanted().map(LinkCommand::Lookup));
        }
        let Policy { envelopes, holders, .. } = &mut self.policy;
        envelopes.retain(|holder, _| holders.contains_key(holder));
    }

    /// Call it after the wrong deposits are withdrawn, so that whoever has the policy has those too.
    pub(super) fn write_policy(&mut self) -> Result {
        if !mem::take(&mut self.policy.is_unwritten) {
            return Ok(());
        }
        let Policy { readers, holders, envelopes, recoveries, .. } = &self.policy;
        let backups = envelopes.iter().map(|(&holder, envelope)| Backup {
            holder,
            fleet: holders[&holder],
            envelope: envelope.clone(),
        });
        let mut rules = Rules {
            readers: Readers::clone(readers),
            backups: backups.collect(),
            recoveries: recoveries.clone(),
            ends: self.ends(),
            epoch: Some(self.journal.epoch()),
            regrants: Some(self.regrants()).filter(|it| *it != Regrants::default()),
            ..Rules::default()
        };
        for page in rules.take_pages() {
            let filed = self.file_page(page)?;
            rules.pages.get_or_insert_default().push(filed);
        }
        self.append_batch()?;
        if let Some(seq) = self.journal.set_rules(rules, self.state.last_deletion)? {
            self.policy.written = seq;
            // Steps wait for a batch, so there must be one after the policy.
            self.reserve(0)?;
        }
        mem::take(&mut self.policy.held).into_iter().for_each(|step| self.after_commit(step));
        Ok(())
    }

    /// Whether a trim must wait for the next policy, which files the pages again that it would take.
    pub(super) fn carries_pages(&mut self, upto: u64) -> bool {
        let is_due = pages_of(self.journal.rules()).any(|page| page.since < upto);
        self.policy.is_unwritten |= is_due;
        self.policy.pages_from = upto;
        is_due
    }

    fn file_page(&mut self, page: Page) -> Result<PageRef> {
        let hash = page.hash();
        let stays = |it: &PageRef| it.hash == hash && it.since >= self.policy.pages_from;
        if let Some(filed) = pages_of(self.journal.rules()).find(stays) {
            return Ok(filed);
        }
        self.leave_slip(page.slip(), 0)?;
        Ok(PageRef { hash, since: self.journal.last_seq() + 1 })
    }

    fn readers(&self) -> Readers {
        let mut readers = Readers::default();
        for grant in self.state.live_grants() {
            readers.insert(grant.address, self.audience(&Reader::Person(grant.name.clone())));
        }
        // Only a child is shared with a group of one.
        let people =
            self.state.fleet.groups_of_one().take_while(|_| !self.state.pools.children.is_empty());
        for (group, name) in self.state.fleet.memberships().chain(people) {
            if let Some(grant) = self.state.grant_named(name) {
                readers.insert(grant.address, self.audience(&Reader::Group(group.into())));
            }
        }
        let fleet = self.config.fleet.iter();
        let dependants = fleet.clone().flat_map(|it| self.state.fleet.dependants(it.fleet));
        for grant in dependants.filter_map(|name| self.state.grant_named(name)) {
            readers.insert(grant.address, Aliases::FLEETS_OWN);
        }
        for (name, entry) in fleet.flat_map(|it| self.state.fleet.entries(it.fleet)) {
            if let Some(grant) = self.state.grant_named(name)
                && let Some(audience) = Aliases::audience(grant.address, entry)
            {
                readers.insert(grant.address, audience);
            }
        }
        let mut aliases = BTreeMap::new();
        for PoolUser { address, alias, name, pool, .. } in &self.policy.pool_users {
            readers.insert(*address, self.audience_in_pool(*pool, name));
            readers.insert(*address, Aliases::through(*pool));
            aliases.insert(*address, *alias);
        }
        for (address, alias) in aliases {
            readers.insert(address, Aliases::FLEETS_OWN);
            alias.into_iter().for_each(|last| readers.insert(address, last));
        }
        readers
    }

    /// Whether the job's user may read it by a pool's grant alone.
    pub(super) fn is_read_through_pool(&self, job: &JobId) -> bool {
        let grant = self.state.jobs.get(job).and_then(|it| self.state.grants.get(&it.grant));
        grant.zip(self.state.pools.children.get(job)).is_some_and(|(grant, parent)| {
            self.policy.pool_users.iter().any(|it| it.pool == parent.pool && it.name == grant.name)
        })
    }

    fn regrants(&self) -> Regrants {
        let ended = self.state.grants.values().filter(|grant| !grant.live);
        let former = BTreeSet::from_iter(ended.map(|grant| grant.address));
        let live = self.state.live_grants();
        live.filter(|it| former.contains(&it.address) || self.state.next_ended(&it.name) > 0)
            .map(|grant| (grant.address, grant.id))
            .collect()
    }

    fn ends(&self) -> Option<Ends> {
        let holder = |(name, end)| Some((self.state.grant_named(name)?.address, end));
        let (fleet, version) = (self.config.fleet.as_ref()?.fleet, self.roster()?.version());
        let in_pools = self.policy.pool_users.iter().filter_map(|it| Some((it.address, it.end?)));
        Some(Ends::new(fleet, version, self.state.fleet.ends().filter_map(holder).chain(in_pools)))
    }

    /// The owner, and every administrator of the worker's fleet.
    fn holders(&self) -> BTreeMap<Address, Option<Address>> {
        let fleet = self.config.fleet.as_ref().map(|membership| membership.fleet);
        let roster = fleet.and_then(|fleet| self.state.fleet.roster(fleet));
        let admins = roster.into_iter().flat_map(|roster| roster.admins()).filter(|it| !it.removed);
        // An owner who was named on the worker does not depend on the roster, unless they are an
        // administrator too: the mirrors must then obey their removal.
        let owners_fleet = fleet.filter(|_| !self.state.is_owned_by(OWNER));
        let owner = self.state.owner.as_ref().map(|owner| (owner.address, owners_fleet));
        owner.into_iter().chain(admins.map(|admin| (admin.address, fleet))).collect()
    }

    fn audience_in_pool(&self, pool: Address, name: &str) -> Address {
        let own = self.audience(&Reader::Person(name.into()));
        Address(Hash::labelled("sealrun/1/audience/pool", &[&own.0, &pool.0]).0)
    }

    /// Keyed, so that a mirror cannot guess the name behind it.
    fn audience(&self, reader: &Reader) -> Address {
        let (secret, name) =
            (self.identity.derive("sealrun/1/audience"), sealrun_protocol::codec::encode(reader));
        Address(Hash::labelled("sealrun/1/audience", &[&secret.0, &name]).0)
    }
}

fn pages_of(rules: Option<&Rules>) -> impl Iterator<Item = PageRef> {
    rules.and_then(|it| it.pages.as_ref()).into_iter().flatten().copied()
}
