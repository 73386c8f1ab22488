//! One party's copy of a roster, and the rounds of queries to the mirrors that keep it up to date.

use super::{
    Edit, Fact, Membership, Party, Put, Query, Registers, Roster, SealedRoster, Succession,
    sealed::{Admin, reader_key},
    ticket::admins_only,
};
use crate::{
    Address, Envelope, Hash, Identity, Now, Rng, Secret, backoff, codec, quorum,
    route::{Datagram, LinkCommand, LinkEvent, MirrorInfo, Route},
};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

const FIRST_TIMEOUT: Duration = Duration::from_millis(500);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(30);
/// Writers that have collided wait about this long for each collision.
const BACKOFF: Duration = Duration::from_millis(30);
/// A mirror that has missed up to so many edits can tell that a roster has merged its own.
const MAX_FOREBEARS: usize = 32;

/// Start it with [`Self::read`], [`Self::publish`] or [`Self::hand_over`]. Then feed it with
/// `handle_*` and drain [`Self::poll_command`] while it [is busy](Self::is_busy). It never gives up.
pub struct Replica {
    membership: Membership,
    roster: Roster,
    /// Known to administrators.
    secret: Option<Secret>,
    /// The highest version that has been seen, readable or not.
    latest: u64,
    /// What each mirror that answered the last round votes for.
    copies: Vec<Option<Hash>>,
    /// What they hold besides.
    others: Vec<Hash>,
    /// Those of the two that have been read. A mirror may name one that it does not send.
    known: Vec<Hash>,
    /// What the rosters that have been read had merged, newest first.
    forebears: Vec<Hash>,
    /// The roster that was read last had every fact and succession that is known.
    is_complete: bool,
    /// Each mirror's address if that is known, and whether it is up.
    mirrors: Vec<(Option<Address>, bool)>,
    write: Option<Write>,
    is_published: bool,
    round: Option<Round>,
    commands: VecDeque<LinkCommand>,
    rng: Rng,
}

enum Write {
    /// The draft stays apart until the mirrors have it, so that an administrator whom it removes
    /// does not lose a revocation that came first.
    ///
    /// Readers drop a removed administrator's copies. So a majority first gets a *notice*, after
    /// which that one publishes no more, and no removal exists that lacks an edit which was confirmed.
    Roster {
        draft: Roster,
        signer: Arc<Identity>,
        author: Address,
        /// Those whose notice a majority holds.
        warned: Vec<Address>,
        /// Those to whom this round gives notice, in place of the draft.
        warning: Vec<Address>,
    },
    Succession(Box<Succession>),
}

#[derive(Default)]
struct Round {
    /// `None` until it is sent.
    query: Option<Query>,
    /// The mirrors that have yet to answer, under random numbers that no stranger can guess.
    awaited: BTreeMap<u64, Address>,
    answers: Vec<Registers>,
    /// The rosters that have come, under the number of the mirror that sent them.
    rosters: BTreeMap<u64, BTreeMap<Hash, SealedRoster>>,
    due_at: Duration,
    timeouts: u32,
    collisions: u32,
}

impl Replica {
    /// `saved` is what an earlier replica of this membership held.
    pub fn new(membership: Membership, mut saved: Roster, rng: Rng) -> Self {
        saved.merge(membership.first_roster());
        Self {
            membership,
            latest: saved.newest_version(),
            roster: saved,
            secret: None,
            copies: Vec::new(),
            others: Vec::new(),
            known: Vec::new(),
            forebears: Vec::new(),
            is_complete: false,
            mirrors: Vec::new(),
            write: None,
            is_published: false,
            round: None,
            commands: VecDeque::new(),
            rng,
        }
    }

    /// A new fleet, whose founder is its administrator and one of its people. It is not yet published.
    pub fn found(fleet_name: String, (name, founder): (String, Address), mut rng: Rng) -> Self {
        let (secret, party) = (Secret(rng.bytes()), rng.u64());
        let root = Identity::from_seed(secret);
        let fleet = root.address();
        let (admins, reader_key) =
            (vec![Admin::appoint(fleet, founder, &root)], reader_key(secret, party));
        let mut roster = Roster::default();
        let mut entry = Party::without_ticket(name, founder);
        entry.keys[0] = Address(Hash::labelled("sealrun/1/fleet/founder", &[&secret.0]).0);
        roster.insert(party, Fact::Party(entry));
        let membership = Membership { fleet, fleet_name, party, reader_key, admins };
        Self::new(membership, roster, rng).with_secret(Some(secret))
    }

    pub fn with_secret(self, secret: Option<Secret>) -> Self {
        Self { secret, ..self }
    }

    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// The seed of the fleet's own key, under which the relay accounts for the roster.
    pub fn secret(&self) -> Option<Secret> {
        self.secret
    }

    /// This party's entry, unless it has ended or the newest roster was not sealed for it.
    pub fn own_entry(&self) -> Option<&Party> {
        let entry = self.roster.party(self.membership.party);
        entry.filter(|entry| entry.is_live() && self.latest <= self.roster.version())
    }

    /// Whether any roster of this fleet has been seen.
    pub fn is_found(&self) -> bool {
        self.latest > 0
    }

    /// Whether every mirror that answered the last round holds one roster, with all that is known.
    pub fn is_stored(&self) -> bool {
        let is_one = self.copies.iter().all(|copy| copy.is_some() && *copy == self.copies[0]);
        is_one && self.others.is_empty() && self.is_complete
    }

    /// Reads the roster and the successions that it waits for. A read in progress starts again,
    /// since what it has so far may be older than the caller's news.
    pub fn read(&mut self, now: Now) {
        self.round = Some(Round::default());
        self.handle_timeout(now);
    }

    /// `None` unless the signer is an administrator.
    pub fn edit(&mut self, signer: Arc<Identity>, now: Now) -> Option<Edit> {
        let secret = self.secret.filter(|_| self.roster.is_admin(signer.address()))?;
        let (roster, membership) = (self.roster.clone(), self.membership.clone());
        let mut edit = Edit {
            roster,
            membership,
            secret,
            author: signer.address(),
            signer,
            time_ms: now.wall_ms,
            rng: self.rng.fork(),
        };
        edit.confirm_host_if_founder();
        Some(edit)
    }

    /// Ends once a majority of the mirrors hold the edit, or its signer is found to be removed or
    /// under notice.
    pub fn publish(&mut self, edit: Edit, now: Now) {
        let (Edit { roster: draft, signer, author, .. }, (warned, warning)) =
            (edit, Default::default());
        (self.write, self.is_published) =
            (Some(Write::Roster { draft, signer, author, warned, warning }), false);
        self.read(now);
    }

    /// Whether a majority of the mirrors took the last edit.
    pub fn is_published(&self) -> bool {
        self.is_published
    }

    /// Ends once a majority of the mirrors hold a succession of that key, which may be another's.
    pub fn hand_over(&mut self, succession: Succession, now: Now) {
        self.write = Some(Write::Succession(succession.into()));
        self.read(now);
    }

    pub fn is_busy(&self) -> bool {
        self.round.is_some()
    }

    pub fn is_writing(&self) -> bool {
        self.write.is_some()
    }

    pub fn handle_link(&mut self, event: &LinkEvent, now: Now) {
        match event {
            LinkEvent::Up if let Some(round) = &mut self.round => {
                (round.due_at, round.timeouts) = (now.tick, 0);
                self.handle_timeout(now);
            }
            LinkEvent::Mirrors(list) => self.handle_mirrors(list, now),
            LinkEvent::Delivery(delivery) => {
                if let Some(round) = &mut self.round
                    && let Ok(Envelope::FleetAnswer(number)) = Envelope::decode(&delivery.head)
                    && round.awaited.contains_key(&number)
                    && let Ok(answer) = codec::decode(&delivery.data)
                {
                    round.handle_answer(number, answer);
                    self.try_to_finish(now);
                }
            }
            _ => {}
        }
    }

    pub fn handle_timeout(&mut self, now: Now) {
        let Some(mut round) = self.round.take_if(|round| round.due_at <= now.tick) else { return };
        if round.answers.len() >= self.quorum() {
            return self.finish(round, now);
        }
        if self.mirrors.is_empty() || round.timeouts > 0 {
            self.commands.push_back(LinkCommand::ListMirrors);
        }
        if round.query.is_none() {
            round.query = Some(self.query(now));
            let known = self.mirrors.iter().filter_map(|&(address, _)| address);
            round.awaited = known.map(|address| (self.rng.u64(), address)).collect();
        }
        let head = |(&number, &to)| (Route::control(to), Envelope::FleetQuery(number).encode());
        let to: Vec<_> = round.awaited.iter().map(head).collect();
        if let Some(query) = round.query.as_ref().filter(|_| !to.is_empty()) {
            let data = codec::encode(query).into();
            self.commands.push_back(LinkCommand::Send(Datagram { to, data }));
        }
        round.due_at = now.tick + backoff(FIRST_TIMEOUT, round.timeouts, LONGEST_TIMEOUT);
        round.timeouts += 1;
        self.round = Some(round);
    }

    pub fn poll_command(&mut self) -> Option<LinkCommand> {
        self.commands.pop_front()
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.round.as_ref().map(|round| round.due_at)
    }

    fn quorum(&self) -> usize {
        quorum::size(self.mirrors.len())
    }

    fn handle_mirrors(&mut self, list: &[MirrorInfo], now: Now) {
        let mirrors = quorum::voters(list);
        let is_same = mirrors.iter().map(|it| it.0).eq(self.mirrors.iter().map(|it| it.0));
        self.mirrors = mirrors;
        if is_same {
            self.try_to_finish(now);
        } else if self.is_busy() {
            self.read(now);
        }
    }

    fn query(&mut self, now: Now) -> Query {
        let fleet = self.membership.fleet;
        let known = self.known.clone();
        let mut successors_of = self.roster.open_keys();
        if let Some(Write::Roster { draft, signer, author, .. }) = &mut self.write {
            draft.merge(self.roster.clone());
            // Unless the draft removes whoever gave the notice.
            if draft.notices_to(*author).any(|from| from != signer.address()) {
                self.write = None;
            }
        }
        let put = match (&mut self.write, self.secret) {
            (Some(Write::Roster { draft, signer, warned, warning, .. }), Some(secret)) => {
                let leaving = draft.admins().filter(|it| it.removed).map(|it| it.address);
                let is_due = |it: &Address| self.roster.is_admin(*it) && !warned.contains(it);
                *warning = leaving.filter(is_due).collect();
                let mut roster = match warning.is_empty() {
                    true => draft.clone(),
                    false => notice(self.roster.clone(), draft, warning, (fleet, signer.address())),
                };
                // After the merge, for a ticket that was made while its issuer was being removed.
                roster.withdraw_orphaned_tickets(now.wall_ms);
                roster.set_version(self.latest.saturating_add(1));
                let (keys, context) = ((fleet, secret), (now.wall_ms, &mut self.rng));
                let replaces = [&known[..], &self.forebears].concat();
                Some(Put::Roster(SealedRoster::new(roster, keys, replaces, signer, context)))
            }
            (Some(Write::Succession(succession)), _) => {
                // First, so that no answer is cut short before it.
                successors_of.insert(0, succession.from());
                Some(Put::Succession((**succession).clone()))
            }
            _ => None,
        };
        let voters = self.mirrors.iter().filter_map(|&(address, _)| address).collect();
        Query { fleet, put, known, successors_of, voters }
    }

    /// A majority will do once the timer has run out. Until then, the rest may complete a succession.
    fn try_to_finish(&mut self, now: Now) {
        let (quorum, mirrors) = (self.quorum(), &self.mirrors);
        let is_over = |round: &mut Round| {
            round.answers.len() >= quorum
                && round.awaited.values().all(|&mirror| mirrors.contains(&(Some(mirror), false)))
        };
        if let Some(round) = self.round.take_if(is_over) {
            self.finish(round, now);
        }
    }

    fn finish(&mut self, round: Round, now: Now) {
        let Round { query: Some(query), answers, rosters, collisions, .. } = round else { return };
        self.copies = answers.iter().map(|answer| answer.digest).collect();
        self.others = answers.iter().flat_map(|answer| answer.others.clone()).collect();
        let own = if let Some(Put::Roster(sealed)) = &query.put { Some(sealed) } else { None };
        self.merge_copies(rosters.values().flat_map(BTreeMap::values).collect(), own);
        self.follow_successions(&answers);

        let is_held = own.is_some_and(|own| self.has_quorum(own));
        let is_written = match (&query.put, &mut self.write) {
            (Some(Put::Roster(_)), Some(Write::Roster { signer, warned, warning, .. })) => {
                if is_held && !warning.is_empty() {
                    warned.append(warning);
                    return self.read(now);
                }
                self.is_published = is_held;
                let is_signer = |admin: &Admin| admin.address == signer.address();
                is_held || self.roster.admins().any(|admin| is_signer(admin) && admin.removed)
            }
            (Some(Put::Succession(own)), _) => {
                let has =
                    |it: &&Registers| it.successions.iter().any(|it| it.1.from() == own.from());
                let votes = Vec::from_iter(answers.iter().filter_map(|it| it.vote));
                let wins = |to| votes.iter().filter(|&it| it == to).count() >= self.quorum();
                // A winner is shown once the mirrors have read each other's votes. A split has none.
                answers.iter().filter(has).count() >= self.quorum()
                    || votes.len() >= self.quorum() && !votes.iter().any(wins)
            }
            _ => true,
        };
        if !is_written {
            let collisions = collisions + 1;
            let due_at = now.tick + self.rng.jitter(BACKOFF * collisions);
            self.round = Some(Round { due_at, collisions, ..Round::default() });
            return;
        }
        self.write = None;
        let is_cut_short = |it: &Registers| it.successions.len() >= super::MAX_SUCCESSIONS;
        let keys = self.roster.open_keys();
        let has_moved = query.successors_of.iter().any(|key| !keys.contains(key));
        if keys.iter().any(|key| !query.successors_of.contains(key))
            || has_moved && answers.iter().any(is_cut_short)
        {
            self.read(now);
        }
    }

    fn holders(&self, digest: Hash) -> usize {
        self.copies.iter().filter(|&&copy| copy == Some(digest)).count()
    }

    /// `own` is the roster that this round tried to store.
    fn merge_copies(&mut self, sent: Vec<&SealedRoster>, own: Option<&SealedRoster>) {
        let mut rosters = Vec::from_iter(sent.into_iter().filter(|&it| Some(it) != own));
        // The mirrors may only claim to hold it. The workers must be asked about it all the same.
        rosters.extend(own.filter(|own| self.has_quorum(own)));
        // A mirror that missed an administrator's removal may hold what that one has written since.
        rosters.sort_by_cached_key(|it| (Reverse(self.holders(it.digest())), it.digest()));
        rosters.dedup();
        let removed = self.removed_by(&rosters);
        rosters.retain(|it| !removed.contains(&it.signer()) || self.has_quorum(it));
        self.known.extend(rosters.iter().copied().chain(own).map(SealedRoster::digest));
        self.known
            .retain(|&digest| self.copies.contains(&Some(digest)) || self.others.contains(&digest));
        self.known.sort_unstable();
        self.known.dedup();
        rosters.into_iter().for_each(|sealed| self.merge(sealed));
    }

    fn has_quorum(&self, sealed: &SealedRoster) -> bool {
        self.holders(sealed.digest()) >= self.quorum()
    }

    /// Those whose removal is news. Of two who remove each other, only a majority shows who was first.
    fn removed_by(&self, rosters: &[&SealedRoster]) -> Vec<Address> {
        let known: Vec<_> = self.roster.admins().cloned().collect();
        let valid = rosters.iter().filter_map(|it| it.verify(self.membership.fleet, &known));
        let removed = valid.flat_map(|it| it.admins).filter(|admin| admin.removed);
        let is_news = |key: &Address| !known.iter().any(|it| it.address == *key && it.removed);
        removed.map(|admin| admin.address).filter(is_news).collect()
    }

    fn merge(&mut self, sealed: &SealedRoster) {
        let Membership { fleet, reader_key, .. } = self.membership;
        let known: Vec<_> = self.roster.admins().cloned().collect();
        let Some(contents) = sealed.verify(fleet, &known) else { return };
        self.latest = self.latest.max(contents.version);
        self.roster.merge(admins_only(fleet, contents.admins.clone()));
        let (version, replaces) = (contents.version, contents.replaces.clone());
        if let Some((roster, secret)) = contents.open(&reader_key) {
            self.forebears.retain(|digest| !replaces.contains(digest));
            self.forebears.splice(..0, replaces);
            self.forebears.truncate(MAX_FOREBEARS);
            self.roster.merge(roster.clone());
            self.is_complete = self.roster == roster;
            self.secret = self.secret.or(secret);
        } else if self.has_quorum(sealed) {
            self.roster.note_unreadable(version);
        }
    }

    /// One that a majority shows as chosen outlasts any one disk, whatever the others voted for.
    fn follow_successions(&mut self, answers: &[Registers]) {
        let mut votes = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (mirror, answer) in answers.iter().enumerate() {
            for (time_ms, succession) in &answer.successions {
                let voters = votes.entry((succession.from(), succession.to())).or_default();
                voters.insert(mirror, (*time_ms, succession));
            }
        }
        let quorum = self.quorum();
        // Through a used ticket or an old key, one entry could otherwise reach another's present key.
        let mut taken = self.roster.taken_keys();
        for ((from, to), voters) in votes {
            if taken.contains(&to) {
                continue;
            }
            let is_next = |it: &&mut Party| it.open_key() == Some(from) && !it.keys.contains(&to);
            for party in self.roster.parties_mut().filter(is_next) {
                let deadline_ms = party.address().map_or(party.expires_ms, |_| u64::MAX);
                let in_time = voters.values().filter(|(time_ms, _)| *time_ms < deadline_ms);
                if in_time.count() >= quorum && voters.values().any(|(_, it)| it.is_genuine()) {
                    party.keys.push(to);
                    party.is_new =
                        voters.values().any(|it| it.1.is_to_new_worker()).then_some(true);
                    taken.insert(to);
                    self.is_complete = false;
                }
            }
        }
    }
}

/// The roster with a notice to these administrators. A signer who is changing keys is new to it.
fn notice(
    mut roster: Roster,
    draft: &Roster,
    leaving: &[Address],
    (fleet, signer): (Address, Address),
) -> Roster {
    let own = draft.admins().filter(|admin| admin.address == signer).cloned();
    let warned = |&to: &Address| Admin { notice_from: Some([signer].into()), ..Admin::trusted(to) };
    roster.merge(admins_only(fleet, own.chain(leaving.iter().map(warned)).collect()));
    roster
}

impl Round {
    /// A mirror that holds several rosters has answered once all of them have come.
    fn handle_answer(&mut self, number: u64, mut answer: Registers) {
        answer.others.truncate(super::MAX_COPIES);
        let named = Vec::from_iter(answer.digest.iter().chain(&answer.others));
        let sent = self.rosters.entry(number).or_default();
        sent.retain(|digest, _| named.contains(&digest));
        sent.extend(answer.roster.take().map(|roster| (roster.digest(), roster)));
        let known = self.query.as_ref().map_or(&[][..], |query| &query.known);
        let is_here = |digest: &&Hash| sent.contains_key(digest) || known.contains(digest);
        if answer.others.is_empty() || named.iter().all(is_here) {
            self.awaited.remove(&number);
            self.answers.push(answer);
        }
    }
}
