//! What a log adds up to, and which changes may come next.

use super::{
    Admin, Appointment, Change, Fact, FactId, Kind, Origin, Party, Roster, Succession, admin,
    appointment::Rank,
    entry::{Delta, Signed, Sort},
};
use crate::{Address, Hash};
use minicbor::{Decode, Encode};
use std::collections::{HashMap, HashSet};

#[derive(Clone, Default)]
pub(super) struct State {
    pub fleet: Address,
    pub roster: Roster,
    pub rank: Rank,
    /// The coordinator's host, or the user of the first ticket until the founder has confirmed one.
    pub host: Option<Address>,
    /// The digest of the edit that the next must follow.
    pub last_edit: Hash,
    /// Each edit that is in the log, and whether it took effect.
    pub edits: HashMap<Hash, bool>,
    /// Each address whose entry has ended, with the version that last ended or revoked it.
    pub revoked: Vec<(Address, u64)>,
    /// How many of the log's facts are a later release's.
    pub unknown_facts: usize,
    /// The parties that have a key from an orphan.
    pub adopted: HashSet<FactId>,
    /// The version at the first census. From there on, another branch may have counted further.
    pub forked_at: Option<u64>,
    /// The tickets that another orderer may have spent. A second holder must not pass for the first.
    barred: HashSet<FactId>,
    /// The workers that have been appointed, on this branch or on one whose orphans it has.
    hosts: HashSet<FactId>,
    is_host_confirmed: bool,
    /// The entry of the worker that is to host the first coordinator.
    first_ticket: Option<FactId>,
}

/// Why a change gets no place in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, thiserror::Error)]
#[cbor(index_only)]
pub enum Refusal {
    #[n(0)]
    #[error("that is in the roster already")]
    Repeated,
    #[n(1)]
    #[error("another change came first; run the command again")]
    Stale,
    #[n(2)]
    #[error("this identity is not an administrator")]
    NotAdmin,
    #[n(3)]
    #[error("that has expired, by the clock of the fleet's coordinator; ask for a new one")]
    Expired,
    #[n(4)]
    #[error("that has been used already; ask for a new one")]
    Used,
    #[n(5)]
    #[error("that has been withdrawn; ask for a new one")]
    Withdrawn,
    #[n(6)]
    #[error(
        "this identity is in it already, under another name, or was. Another person needs a home \
         of their own: set SEALRUN_HOME to a new folder. A worker needs `sealrun fleet remove` first"
    )]
    Taken,
    #[n(7)]
    #[error(
        "that is older than the fleet's upgrade or its coordinator's recovery, and may have been \
         used; ask for a new one"
    )]
    Doubtful,
    #[n(8)]
    #[error("too many changes wait for the fleet's coordinator already; start it")]
    TooMany,
}

/// What one change does to a state.
#[derive(Default)]
pub(super) struct Effect {
    facts: Roster,
    author: Option<Address>,
    /// For [`State::edits`].
    edit: Option<(Hash, bool)>,
    /// An edit that did not see this one can no longer follow.
    is_barrier: bool,
    /// Its author had not seen the last census, which therefore has to ask whom it names.
    leads: Roster,
    /// Whoever orders it must do so before then.
    expires_ms: Option<u64>,
    /// Whoever orders it must see that this key is free for the party of this name.
    new_key: Option<(Address, String)>,
    /// For [`State::hosts`].
    host: Option<FactId>,
    /// For [`State::adopted`].
    adopted: Option<FactId>,
    /// A change of key by one whose invitation was barred. Earlier releases take it only as an orphan.
    pub only_as_orphan: Option<Change>,
    is_decree: bool,
    /// It shows that somebody else has ordered entries, or spent tickets before there was a log.
    bars_tickets: bool,
}

impl State {
    pub fn new(fleet: Address) -> Self {
        Self { fleet, ..Self::default() }
    }

    /// The rules that every reader checks. Signatures are the caller's to check.
    pub fn effect(&self, change: &Change) -> Result<Effect, Refusal> {
        let (change, was_ordered) = match change {
            Change::Orphan(entry) => {
                let (_, change) = entry.open(self.fleet).ok_or(Refusal::Stale)?;
                (&{ change }, self.vouches_for_orphans(entry.orderer()))
            }
            change => (change, false),
        };
        let effect = match change {
            Change::Edit(edit) => self.effect_of_edit(edit, was_ordered)?,
            Change::Succession(id, it) => self.effect_of_succession(*id, it, was_ordered)?,
            Change::Orphan(_) => return Err(Refusal::Stale),
        };
        Ok(if was_ordered { Effect { expires_ms: None, new_key: None, ..effect } } else { effect })
    }

    /// Those rules, and the ones that only the orderer checks.
    pub fn judge(&self, change: &Change, time_ms: u64) -> Result<Effect, Refusal> {
        let effect = self.effect(change)?;
        match effect {
            Effect { expires_ms: Some(at), .. } if at <= time_ms => Err(Refusal::Expired),
            // Through a used ticket or an old key, one entry could otherwise reach another's key.
            Effect { new_key: Some((key, ref name)), .. }
                if self.roster.is_taken(key) || self.roster.was_anothers(key, name) =>
            {
                Err(Refusal::Taken)
            }
            _ => Ok(effect),
        }
    }

    pub fn may_order(&self, orderer: Address, effect: &Effect) -> bool {
        self.should_order(orderer, effect) || !self.is_host_confirmed && self.is_admin(orderer)
    }

    /// An administrator who knows of a host leaves it to that, or their logs would fork.
    pub fn should_order(&self, orderer: Address, effect: &Effect) -> bool {
        let user = self.first_ticket.and_then(|id| effect.facts.party(id)?.address());
        self.is_ordered_by(orderer)
            || effect.is_decree && effect.author == Some(orderer)
            || self.host.is_none() && user == Some(orderer)
    }

    pub fn is_ordered_by(&self, key: Address) -> bool {
        self.host.map_or_else(|| self.is_admin(key), |host| host == key)
    }

    pub fn may_have_ordered(&self, key: Address) -> bool {
        self.admin(key).is_some() || self.roster.name_of(Kind::Worker, key).is_some()
    }

    /// Whether it is a revocation that leaves its party an identity or a key of which its author had not heard.
    pub fn falls_short(&self, edit: &Signed) -> bool {
        let Some(delta) = edit.read::<Delta>().filter(|it| it.sort() == Sort::Revocation) else {
            return false;
        };
        let live = |kind| self.roster.parties(kind).map(|it| it.1).filter(|it| it.is_live());
        delta.facts.facts().any(|(_, fact)| match fact {
            Fact::Party(ended) => live(ended.kind).any(|it| {
                it.name == ended.name
                    || ended.name.parse().is_ok_and(|address| it.addresses().contains(&address))
            }),
            Fact::Admin(ended) => live(Kind::Person).map(Party::addresses).any(|keys| {
                keys.contains(&ended.address)
                    && !keys.contains(&edit.signer())
                    && keys.iter().any(|&key| self.is_admin(key))
            }),
            _ => false,
        })
    }

    pub fn is_first_ticket(&self, party: FactId) -> bool {
        self.first_ticket == Some(party)
    }

    pub fn admin(&self, key: Address) -> Option<&Admin> {
        self.roster.admin(self.fleet, key)
    }

    pub fn apply(&mut self, effect: Effect) {
        self.hosts.extend(effect.host);
        self.adopted.extend(effect.adopted);
        let Effect { facts, author, edit, is_barrier, leads, bars_tickets, .. } = effect;
        let is_unknown = |fact: &Fact| !fact.is_known();
        self.unknown_facts += facts.facts().filter(|it| is_unknown(it.1)).count();
        let (is_first, census, host) = (self.edits.is_empty(), self.rank.census(), self.host);
        let has = |test: fn(&Fact) -> bool| facts.facts().any(|(_, fact)| test(fact));
        let takes_away = has(|it| it.is_ended() || matches!(it, Fact::Removed | Fact::Freed(..)));
        let may_move = has(|it| matches!(it, Fact::Coordinator(_) | Fact::Unknown(_)))
            || self.first_ticket.is_some_and(|id| facts.get(id).is_some());
        let revoked = Vec::from_iter(facts.facts().filter(|it| it.1.is_ended()).map(|it| it.0));
        let ended = revoked
            .iter()
            .copied()
            .filter(|&id| self.roster.get(id).is_some_and(|it| !it.is_ended()));
        let ended = Vec::from_iter(ended);

        self.roster.apply(facts);
        self.end_offices(&ended, author);
        self.roster.count_entry(takes_away);
        self.list_as_revoked(&revoked);
        self.edits.extend(edit);
        if let Some((digest, _)) = edit.filter(|_| is_barrier) {
            self.last_edit = digest;
        }
        if may_move {
            self.find_host();
        }
        let is_census = is_first || census != self.rank.census();
        if is_census && !is_first {
            self.forked_at.get_or_insert(self.roster.version());
        }
        let mut awaited = match is_census {
            true => self.leads_in(&self.roster, author),
            false => self.leads_in(&leads, None),
        };
        // Before there was a log, only the relay said that a withdrawn ticket had not been used.
        awaited.extend(if is_first { &self.roster } else { &leads }.withdrawn_tickets());
        if bars_tickets || is_census && self.host != host {
            let tickets = self.roster.unused_tickets().filter(|(_, it)| it.kind == Kind::Worker);
            let old = tickets
                .map(|(id, _)| id)
                .filter(|&id| awaited.contains(&id) || self.roster.awaits(id));
            self.barred.extend(old);
        }
        let is_taken_over = is_first
            || is_census && host.is_some() && self.host != host
            || leads.appointment().is_some();
        let unused = if is_taken_over { &self.roster } else { &leads }.unused_tickets();
        self.barred.extend(unused.filter(|(_, it)| it.kind == Kind::Person).map(|(id, _)| id));
        let salt = !self.rank.census();
        self.roster.apply(awaited.into_iter().map(|id| (id ^ salt, Fact::Awaited(id))).collect());
    }

    /// An entry that had ended before counts too, since a worker may have let its identity in again.
    fn list_as_revoked(&mut self, ended: &[FactId]) {
        let keys = ended.iter().filter_map(|&id| self.roster.party(id)).flat_map(Party::addresses);
        for &key in keys.filter(|&&key| !self.roster.is_live_key(key)) {
            self.revoked.retain(|it| it.0 != key);
            self.revoked.push((key, self.roster.version()));
        }
    }

    fn is_admin(&self, key: Address) -> bool {
        self.admin(key).is_some_and(|admin| !admin.removed)
    }

    /// An orphan is not checked for its expiry or its place, so not every worker may make one.
    fn vouches_for_orphans(&self, key: Address) -> bool {
        let mut hosts = self.hosts.iter().filter_map(|&id| self.roster.party(id)?.address());
        self.is_admin(key) || hosts.any(|host| host == key)
    }

    fn effect_of_edit(&self, edit: &Signed, was_ordered: bool) -> Result<Effect, Refusal> {
        let (author, digest, is_first) = (edit.signer(), edit.digest(), self.edits.is_empty());
        if let Some(&took_effect) = self.edits.get(&digest) {
            return Err(if took_effect { Refusal::Repeated } else { Refusal::Stale });
        } else if !is_first && !self.is_admin(author) {
            return Err(Refusal::NotAdmin);
        }
        let delta =
            edit.read::<Delta>().filter(|it| it.fleet == self.fleet).ok_or(Refusal::Stale)?;
        let (sort, Delta { follows, census, expires_ms, mut facts, .. }) = (delta.sort(), delta);
        let host = facts.appointment().map(|(_, it)| it.host);
        let mut effect =
            Effect { author: Some(author), edit: Some((digest, true)), host, ..Effect::default() };
        if is_first {
            let admins = Vec::from_iter(facts.admins().cloned());
            let is_admin = admin::leads_to(self.fleet, &Roster::default(), &admins, author);
            let effect =
                Effect { facts, is_barrier: true, is_decree: true, bars_tickets: true, ..effect };
            return is_admin.then_some(effect).ok_or(Refusal::NotAdmin);
        }
        let is_before_census = census != self.rank.census();
        if is_before_census || follows == Hash::default() {
            effect.leads = facts.clone();
            effect.leads.retain(|id, _| self.roster.get(id).is_none());
            effect.bars_tickets = effect.leads.appointment().is_some()
                || effect.leads.parties(Kind::Worker).next().is_some();
        }
        match sort {
            _ if was_ordered => {
                facts.apply(Roster::from_iter(self.confirmed_host(&facts)));
                facts.retain(|_, fact| !matches!(fact, Fact::Coordinator(_)));
            }
            Sort::Revocation => effect.is_barrier = true,
            Sort::Orders => {}
            Sort::Decree if facts.appointment().is_some_and(|(_, it)| it.rank > self.rank) => {
                effect.is_decree = true;
            }
            // The last coordinator may have ordered it, so its tickets may have been used.
            Sort::Ordinary if is_before_census => {
                facts = effect.leads.clone();
                facts.retain(|_, it| matches!(it, Fact::Party(it) if it.kind == Kind::Worker));
                effect.edit = Some((digest, false));
            }
            Sort::Ordinary if follows == self.last_edit && !self.has_later_keys(&facts) => {
                (effect.is_barrier, effect.expires_ms) = (true, Some(expires_ms));
            }
            Sort::Ordinary | Sort::Decree => return Err(Refusal::Stale),
        }
        Ok(Effect { facts, ..effect })
    }

    /// A first host orders its own joining, which another branch can only take on the founder's word.
    fn confirmed_host(&self, facts: &Roster) -> Option<(FactId, Fact)> {
        let (_, Appointment { host, origin: Origin::First(machine), .. }) = facts.appointment()?
        else {
            return None;
        };
        let mut party = self.roster.party(host).filter(|it| it.address().is_none())?.clone();
        party.keys.push(machine);
        Some((host, Fact::Party(party)))
    }

    /// Whether the author took a ticket for unused, or a key for current, that no longer is.
    fn has_later_keys(&self, facts: &Roster) -> bool {
        let mut parties = facts.parties(Kind::Person).chain(facts.parties(Kind::Worker));
        parties.any(|(id, party)| self.roster.party(id).is_some_and(|it| it.keys != party.keys))
    }

    fn effect_of_succession(
        &self,
        id: FactId,
        succession: &Succession,
        was_ordered: bool,
    ) -> Result<Effect, Refusal> {
        let party = self.roster.party(id).filter(|it| it.is_live() || was_ordered);
        let mut party = party.ok_or(Refusal::Withdrawn)?.clone();
        let (from, to) = (succession.from(), succession.to());
        if party.keys.windows(2).any(|pair| pair == [from, to]) {
            return Err(Refusal::Repeated);
        } else if party.open_key() != Some(from) {
            let is_twin =
                was_ordered && party.kind == Kind::Worker && party.keys.first() == Some(&from);
            return is_twin.then(|| self.second_machine(party, to)).flatten().ok_or(Refusal::Used);
        } else if !was_ordered && party.address().is_none() && self.barred.contains(&id) {
            return Err(Refusal::Doubtful);
        }
        let expires_ms = party.address().is_none().then_some(party.expires_ms);
        let is_barred = !was_ordered && self.barred.contains(&id);
        let only_as_orphan = is_barred.then(|| Change::Succession(id, succession.clone().into()));
        let new_key = Some((to, party.name.clone()));
        party.succeed(succession);
        let facts = Roster::from_iter([(id, Fact::Party(party))]);
        Ok(Effect {
            facts,
            expires_ms,
            new_key,
            adopted: was_ordered.then_some(id),
            only_as_orphan,
            ..Effect::default()
        })
    }

    /// Two branches gave one ticket to two machines. The other counts as removed, so a census waits for it.
    fn second_machine(&self, first: Party, machine: Address) -> Option<Effect> {
        let id = FactId::from_be_bytes(machine.0.as_chunks().0[0]);
        let (keys, ended_ms) = (vec![first.keys[0], machine], Some(first.expires_ms));
        let party = Party { name: format!("{}.{id:x}", first.name), keys, ended_ms, ..first };
        let facts = Roster::from_iter([(id, Fact::Party(party))]);
        self.roster.get(id).is_none().then(|| Effect { facts, ..Effect::default() })
    }

    /// A revocation that was left also ends the keys and tickets that its author could not know of.
    fn end_offices(&mut self, ended: &[FactId], author: Option<Address>) {
        let keys =
            ended.iter().filter_map(|&id| self.roster.party(id)).flat_map(|it| it.addresses());
        let keys = keys.filter(|&&key| Some(key) != author && self.is_admin(key));
        let leaving = Vec::from_iter(keys.map(|&it| Admin { removed: true, ..Admin::trusted(it) }));
        if !leaving.is_empty() || ended.iter().any(|&id| self.roster.party(id).is_none()) {
            self.roster.apply(admin::as_roster(self.fleet, leaving));
            self.roster.withdraw_orphaned_tickets();
        }
    }

    fn find_host(&mut self) {
        let appointment = self.roster.appointment().map(|(_, it)| it);
        let confirmed = self.roster.coordinators_address();
        self.rank = appointment.map_or(self.rank, |it| it.rank);
        self.first_ticket = appointment.filter(|it| it.origin == Origin::Ticket).map(|it| it.host);
        self.is_host_confirmed = confirmed.is_some();
        self.host = confirmed.or_else(|| Some(self.roster.unconfirmed_host()?.1));
    }

    /// The entries of the unused tickets and of the administrators among these facts. Each may stand
    /// for a worker that this log does not show.
    fn leads_in(&self, facts: &Roster, except: Option<Address>) -> Vec<FactId> {
        let tickets = facts.unused_tickets().filter(|(_, it)| it.kind == Kind::Worker);
        let admins = facts.admins().filter(|it| !it.removed && Some(it.address) != except);
        let people = admins.filter_map(|admin| {
            let people = self.roster.parties(Kind::Person);
            people
                .filter(|it| it.1.addresses().contains(&admin.address))
                .max_by_key(|it| it.1.is_live())
        });
        tickets.chain(people).map(|(id, _)| id).collect()
    }
}
