//! All that one party knows of its fleet: the log that it follows, and the changes that this lacks.
//!
//! A log forks where a coordinator is recovered by somebody who had not seen all of its entries. The
//! party then follows the branch with the greater rank, and keeps the other's entries as *orphans*
//! until that branch has taken them in.

use super::{
    Change, Entry, FactId, Head, Kind, Membership, Refusal, Roster, admin,
    entry::{Delta, Sort},
    log::Log,
    state::State,
};
use crate::{Address, Hash, Identity, codec, limits::MAX_LIFETIME_MS};
use minicbor::{Decode, Encode};
use std::{
    borrow::Cow,
    collections::{BTreeMap, HashSet},
    mem,
};

/// Bounds what a relay can make a party keep.
const MAX_LEFT: usize = 8192;

/// What a party stores.
#[derive(Clone, Default, Encode, Decode)]
pub struct Saved {
    #[n(0)]
    pub roster: Roster,
    #[n(1)]
    pub entries: Vec<Entry>,
    #[n(2)]
    pub orphans: BTreeMap<Head, Entry>,
    #[n(3)]
    pub left: Vec<Change>,
}

/// What to ask a worker about, in order to learn whether it has all that the asker knows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Mark {
    #[n(0)]
    head: Head,
    /// The digests of the edits that wait for the coordinator.
    #[n(1)]
    left: Vec<Hash>,
    /// How many of the log's facts the asker cannot read. A worker that can read fewer does not obey them all.
    #[n(2)]
    unknown_facts: usize,
}

pub(super) struct History {
    pub membership: Membership,
    /// What the party goes by. [`Self::settle`] brings it up to date.
    pub roster: Roster,
    /// The authors of left edits that can no longer be ordered, or came too late to do all that was meant.
    pub dropped: Vec<Address>,
    /// It grows whenever there may be something new to store.
    pub revision: u64,
    /// The coordinator's time when it last had the same log. It orders no edit that had expired by then.
    pub level_ms: u64,
    log: Log,
    /// Another branch, while its entries are coming.
    rival: Option<Log>,
    /// Under their places in their own branches.
    orphans: BTreeMap<Head, Entry>,
    /// Genuine changes that wait for the coordinator.
    left: Vec<Change>,
    is_settled: bool,
    /// The log's signatures go unchecked until it reaches the ticket's head, which proves all before it.
    pub is_hasty: bool,
}

impl Mark {
    pub fn digest(&self) -> Hash {
        Hash::of(&codec::encode(self))
    }
}

impl History {
    pub fn new(membership: Membership, saved: Saved) -> Self {
        let Saved { mut roster, entries, orphans, left } = saved;
        if entries.is_empty() {
            roster.apply(admin::as_roster(membership.fleet, membership.admins.clone()));
        }
        let (log, dropped) = (Log::replay(membership.fleet, entries), Vec::new());
        Self {
            membership,
            roster,
            dropped,
            revision: 0,
            level_ms: 0,
            log,
            rival: None,
            orphans,
            left,
            is_settled: false,
            is_hasty: false,
        }
    }

    pub fn save(&self) -> Saved {
        let (roster, entries) = (
            self.roster.clone(),
            if self.is_hasty { Vec::new() } else { self.log.entries().into() },
        );
        Saved { roster, entries, orphans: self.orphans.clone(), left: self.left.clone() }
    }

    /// Adds what another process of the same party has saved.
    pub fn absorb(&mut self, saved: Saved) {
        let has_news = !self.log.entries().starts_with(&saved.entries);
        let other =
            Log::replay(self.membership.fleet, saved.entries.into_iter().filter(|_| has_news));
        if other.contains(self.log.head()) || self.prefers(&other) {
            self.follow(other);
        } else {
            self.orphan(&other);
        }
        self.orphans.extend(saved.orphans);
        saved.left.into_iter().for_each(|change| self.leave(change));
    }

    pub fn log(&self) -> &Log {
        &self.log
    }

    pub fn state(&self) -> &State {
        self.log.state()
    }

    pub fn orphans(&self) -> &BTreeMap<Head, Entry> {
        &self.orphans
    }

    pub fn left_edits(&self) -> impl Iterator<Item = &Change> {
        self.left.iter().filter(|change| change.edit().is_some())
    }

    /// When the newest left edit was made, or 0. Its author did not count on any that had expired.
    pub fn last_left_ms(&self) -> u64 {
        let expiries = self.left.iter().filter_map(Change::delta).map(|it| it.expires_ms);
        expiries.max().unwrap_or(0).saturating_sub(MAX_LIFETIME_MS)
    }

    /// Each person's last key, after the changes of key that the log has yet to take.
    pub fn newest_keys(&self) -> BTreeMap<Address, FactId> {
        let people = self.state().roster.parties(Kind::Person).filter(|(_, it)| it.is_live());
        let mut keys = BTreeMap::from_iter(people.filter_map(|(id, it)| Some((it.address()?, id))));
        for change in &self.left {
            if let Change::Succession(_, succession) = change
                && let Some(person) = keys.remove(&succession.from())
            {
                keys.entry(succession.to()).or_insert(person);
            }
        }
        keys
    }

    /// Whether the log has all that the issuer of this party's ticket knew.
    pub fn is_found(&self) -> bool {
        !self.is_hasty && self.reaches_ticket(&self.log)
    }

    pub fn mark(&self) -> Mark {
        let left = self.left.iter().filter_map(|change| Some(change.edit()?.digest()));
        let unknown_facts = self.state().unknown_facts;
        Mark { head: self.log.head(), left: left.collect(), unknown_facts }
    }

    pub fn has(&self, mark: &Mark) -> bool {
        let obeyed = HashSet::<_>::from_iter(self.urgent().map(|(digest, _)| digest));
        let has_edit = |it| self.state().edits.get(it) == Some(&true) || obeyed.contains(it);
        self.log.contains(mark.head)
            && mark.left.iter().all(has_edit)
            && self.state().unknown_facts <= mark.unknown_facts
    }

    /// Returns `false` at the first entry that follows none that is known, or breaks a rule.
    pub fn offer(&mut self, entries: Vec<Entry>) -> bool {
        let are_valid =
            entries.into_iter().all(|entry| self.take_hastily(&entry) || self.take(entry));
        if let Some(rival) = self.rival.take() {
            match self.prefers(&rival) {
                true => self.follow(rival),
                false => self.rival = Some(rival),
            }
        }
        are_valid
    }

    pub fn leave(&mut self, change: Change) {
        let is_new = self.left.len() < MAX_LEFT && !self.left.contains(&change);
        if is_new && change.is_genuine(self.membership.fleet) {
            self.left.push(change);
            self.is_settled = false;
        }
    }

    pub fn is_left(&self, change: &Change) -> bool {
        self.left.contains(change)
    }

    pub fn withdraw(&mut self, change: &Change) {
        self.left.retain(|other| other != change);
    }

    /// Forgets these changes, which are in the log or will never be.
    pub fn give_up(&mut self, changes: &[Change]) {
        let (fleet, count) = (self.membership.fleet, self.orphans.len() + self.left.len());
        self.orphans.retain(|_, entry| !changes.contains(&entry.as_orphan(fleet)));
        for change in self.left.extract_if(.., |change| changes.contains(change)) {
            let state = self.log.state();
            let lost = change
                .edit()
                .filter(|it| state.edits.get(&it.digest()) != Some(&true) || state.falls_short(it));
            self.dropped.extend(lost.map(|edit| edit.signer()));
        }
        self.dropped.truncate(MAX_LEFT);
        self.is_settled &= self.orphans.len() + self.left.len() == count;
    }

    /// What the log lacks, in the order in which it should be offered.
    pub fn pending(&self) -> Vec<Change> {
        let fleet = self.membership.fleet;
        let digests = HashSet::<_>::from_iter(self.mark().left);
        let mut left = self.left.clone();
        // A revocation waits only for the edits that its author built on. A withdrawal beats a use.
        left.sort_by_cached_key(|change| match (change, change.delta()) {
            (Change::Succession(party, _), _) if self.state().is_first_ticket(*party) => 0,
            (_, Some(it)) if it.sort() == Sort::Revocation && !digests.contains(&it.follows) => 1,
            (_, Some(_)) => 2,
            (_, None) => 3,
        });
        self.orphans.values().map(|entry| entry.as_orphan(fleet)).chain(left).collect()
    }

    /// Gives the change its place, if that is for `orderer` to do.
    pub fn order(&mut self, change: &Change, orderer: &Identity, time_ms: u64) -> Option<Refusal> {
        let effect = match self.state().judge(change, time_ms) {
            Ok(effect) => effect,
            Err(refusal) => return Some(refusal),
        };
        if self.state().should_order(orderer.address(), &effect)
            && change.is_genuine(self.membership.fleet)
        {
            match &effect.only_as_orphan {
                Some(bare) => {
                    let own = Entry::new(self.membership.fleet, self.log.head(), bare, orderer);
                    let orphan = Change::Orphan(own);
                    self.log.order(
                        &orphan,
                        self.state().effect(&orphan).unwrap_or(effect),
                        orderer,
                    );
                }
                None => self.log.order(change, effect, orderer),
            }
            self.is_settled = false;
        }
        None
    }

    /// What the log will say once it has the orphans and the left edits. A left use of a ticket
    /// counts for nothing yet, since the relay chooses which it shows.
    pub fn expected(&self, time_ms: u64) -> Cow<'_, State> {
        let mut pending = self.pending();
        pending.retain(|change| !matches!(change, Change::Succession(..)));
        self.with(&pending, time_ms, |_| {})
    }

    /// Drops what is in the log or can never be, and works out the roster.
    pub fn settle(&mut self, obeys_left_edits: bool) {
        if !self.is_found() || self.is_settled {
            return;
        }
        self.drop_the_refused();
        self.is_settled = true;
        let fleet = self.membership.fleet;
        let orphans = Vec::from_iter(self.orphans.values().map(|entry| entry.as_orphan(fleet)));
        let mut roster = self.with(&orphans, 0, |_| {}).roster.clone();
        roster.keep_restrictions_of(&self.roster);
        if obeys_left_edits {
            self.urgent().for_each(|(_, delta)| roster.apply(delta.facts));
        }
        self.roster = roster;
        self.revision += 1;
    }

    pub fn leave_out(&mut self) {
        self.roster.leave_out();
        self.revision += 1;
    }

    /// The state after those of these changes that it takes.
    fn with(
        &self,
        changes: &[Change],
        time_ms: u64,
        mut refused: impl FnMut(&Change),
    ) -> Cow<'_, State> {
        let mut state = Cow::Borrowed(self.state());
        for change in changes {
            // Only the coordinator may call a ticket expired.
            let time_ms = if matches!(change, Change::Succession(..)) { 0 } else { time_ms };
            match state.judge(change, time_ms) {
                Ok(effect) => state.to_mut().apply(effect),
                Err(_) => refused(change),
            }
        }
        state
    }

    /// An edit that has expired stays while the coordinator is silent, since that may have ordered it
    /// unheard. So does one that was made in its place.
    fn drop_the_refused(&mut self) {
        let (mut refused, newest_ms) = (self.refused_at(self.level_ms), self.last_left_ms());
        for Delta { expires_ms, .. } in self.left.iter().filter_map(Change::delta) {
            if !refused.is_empty() && self.level_ms < expires_ms && expires_ms <= newest_ms {
                let later = self.refused_at(expires_ms);
                refused.retain(|change| later.contains(change));
            }
        }
        self.give_up(&refused);
    }

    fn refused_at(&self, time_ms: u64) -> Vec<Change> {
        let (length, mut refused) = (self.log.head().length, Vec::new());
        let census = self.state().rank.census();
        self.with(&self.pending(), time_ms, |change| {
            if change.delta().is_none_or(|it| it.seen <= length || it.census != census) {
                refused.push(change.clone());
            }
        });
        refused
    }

    /// The left revocations and orders of administrators who are in office.
    fn urgent(&self) -> impl Iterator<Item = (Hash, Delta)> {
        let valid = self.left_edits().filter(|change| self.state().effect(change).is_ok());
        let deltas = valid.filter_map(|change| Some((change.edit()?.digest(), change.delta()?)));
        deltas.filter(|(_, delta)| delta.is_urgent())
    }

    fn take_hastily(&mut self, entry: &Entry) -> bool {
        let is_taken = self.is_hasty && self.log.append_unchecked(entry.clone());
        if is_taken && self.reaches_ticket(&self.log) {
            self.end_haste();
        }
        is_taken
    }

    fn end_haste(&mut self) {
        let is_proven = self.membership.head.is_some_and(|head| self.log.contains(head));
        if mem::take(&mut self.is_hasty) && !is_proven {
            let unchecked = mem::replace(&mut self.log, Log::replay(self.membership.fleet, []));
            unchecked.entries().iter().all(|entry| self.take(entry.clone()));
        }
    }

    fn take(&mut self, entry: Entry) -> bool {
        let (fleet, orderer) = (self.membership.fleet, entry.orderer());
        let Some((previous, change)) = entry.open(fleet) else { return false };
        let head = entry.head_after(previous);
        if self.log.contains(head) || self.rival.as_ref().is_some_and(|it| it.contains(head)) {
            return true;
        }
        // A ticket names those who were removed after their entries in the log that leads to it.
        let is_news = self.membership.head.is_none() || self.is_found();
        // Every past administrator has the fleet's own key, and so could begin another log.
        let listed =
            || Vec::from_iter(change.delta().iter().flat_map(|it| it.facts.admins()).cloned());
        if is_news
            && previous.length == 0
            && !admin::leads_to(fleet, &self.roster, &listed(), orderer)
        {
            return false;
        } else if previous == self.log.head() {
            let is_removed = self.roster.admin(fleet, orderer).is_some_and(|admin| admin.removed);
            let is_valid = !(is_removed && is_news) && self.log.append(entry);
            self.is_settled &= !is_valid;
            return is_valid;
        }
        if self.is_hasty && self.log.contains(previous) {
            self.end_haste();
        }
        if self.rival.as_ref().is_none_or(|rival| rival.head() != previous) {
            let trunk = self.rival.iter().chain([&self.log]).find(|log| log.contains(previous));
            // A stranger must not cause a replay.
            let is_known = previous.length == 0 || self.state().may_have_ordered(orderer);
            let Some(trunk) = trunk.filter(|_| is_known && entry.is_genuine()) else {
                return false;
            };
            let shared = trunk.entries()[..previous.length as usize].to_vec();
            let mut rival = Log::replay(fleet, shared);
            return rival.append(entry).then(|| self.rival = Some(rival)).is_some();
        }
        self.rival.as_mut().is_some_and(|rival| rival.append(entry))
    }

    fn prefers(&self, rival: &Log) -> bool {
        let standing = |log: &Log| (log.state().rank, log.head());
        // Whoever has been removed could otherwise fork the log just before that.
        let is_by_outcast = |(_, entry): (Head, &Entry)| {
            let edit = entry.open(self.membership.fleet).and_then(|it| it.1.edit().cloned());
            edit.is_some_and(|edit| {
                self.state().admin(edit.signer()).is_some_and(|admin| admin.removed)
                    && !self.state().edits.contains_key(&edit.digest())
            })
        };
        let is_clean = || !rival.after(rival.shared_with(&self.log)).any(is_by_outcast);
        self.reaches_ticket(rival)
            && (!self.is_found() || standing(rival) > standing(&self.log) && is_clean())
    }

    fn follow(&mut self, log: Log) {
        let last = mem::replace(&mut self.log, log);
        self.orphan(&last);
    }

    fn orphan(&mut self, other: &Log) {
        let own = other.after(other.shared_with(&self.log));
        self.orphans.extend(own.map(|(head, entry)| (head, entry.clone())));
        self.is_settled = false;
    }

    /// A branch that lacks the ticket's head will do if the administrators on the ticket vouch for it.
    fn reaches_ticket(&self, log: &Log) -> bool {
        let Membership { fleet, head, party, admins, .. } = &self.membership;
        let Some(head) = *head else { return log.head().length > 0 };
        let is_trusted = || {
            let mut orderers = log.entries().iter().rev().map(Entry::orderer);
            let last = orderers.find(|&key| log.state().admin(key).is_some());
            let known = admin::as_roster(*fleet, admins.clone());
            let listed = Vec::from_iter(log.state().roster.admins().cloned());
            last.is_some_and(|key| admin::leads_to(*fleet, &known, &listed, key))
        };
        let is_later = || {
            log.state().roster.get(*party).is_some()
                || log.state().rank > self.membership.rank.unwrap_or_default()
        };
        log.contains(head) || is_later() && is_trusted()
    }
}
