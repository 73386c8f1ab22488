//! Finds a worker's newest policy, anew for each read.
//!
//! A change is confirmed once a majority of the members holds it, so any majority that answers
//! after the read has arrived knows of it. Nothing is leased or cached, and the worker is not
//! asked, since it may be a fenced copy.

use crate::policy::{follow_chain, follow_policy};
use sealrun_protocol::{
    Address, BlobId, Envelope, Rng,
    handover::Chain,
    policy::{Claim, FleetReader, Message, Policy, Question, Seat, Word},
    quorum,
    route::{Datagram, LinkCommand, LinkEvent, MirrorInfo, Route},
    timers::CHECK_PATIENCE,
};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

/// Readers ask again, so one that finds no room, or gets no verdict in this time, is dropped.
const MAX_CHECKS: usize = 1024;
/// More than any set has.
const MAX_SUCCESSORS: usize = 16;
const FIRST_RETRY: Duration = Duration::from_millis(100);
/// A member that is up has answered by then, and a reader has yet to turn to the next mirror.
const SILENCE: Duration = Duration::from_millis(200);

/// The checks that are under way, each for a read `R`.
pub struct Checks<R> {
    open: BTreeMap<[u64; 2], Check<R>>,
    /// Each read whose check is over, with what to serve it by, or `None` to refuse it.
    verdicts: VecDeque<(R, Option<Checked>)>,
    /// The checks that have just met with silence.
    stalls: VecDeque<[u64; 2]>,
    commands: VecDeque<LinkCommand>,
    losses: Losses,
    rng: Rng,
}

pub struct Checked {
    /// The newest.
    pub policy: Policy,
    /// The earliest [`Word::undeleted_since`] of the members that have that policy.
    pub undeleted_since: Option<u64>,
    /// The worker has begun no epoch without that policy's members.
    pub settles_absence: bool,
    /// The latest [`Word::revocation`].
    pub revocation: Option<u64>,
    /// The nodes of the members that have not answered, if the check gave up on settling an absence.
    pub silent: Option<Vec<String>>,
}

/// What a read needs of the other members, beyond a majority.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    Nothing,
    /// That they [settle an absence](Check::settles_absence).
    Settling,
    /// The same, unless the rest are silent. Less is served then.
    SettlingOrSilence,
}

/// What this mirror's operator and the relay's host have given up for good.
struct Losses {
    mirrors: Vec<Address>,
    nodes: Vec<String>,
}

struct Check<R> {
    read: R,
    question: Question,
    /// The newest that anybody has shown.
    policy: Policy,
    words: BTreeMap<Address, Word>,
    asked: BTreeSet<Address>,
    /// The relay's list, as given after the read arrived.
    listed: Option<Arc<[Listed]>>,
    has_asked_for_list: bool,
    need: Need,
    has_met_silence: bool,
    is_backup: bool,
    began_at: Duration,
    retry_at: Duration,
}

struct Listed {
    node: String,
    mirror: Option<Address>,
    up: bool,
}

impl<R> Checks<R> {
    pub fn new(lost_mirrors: Vec<Address>, rng: Rng) -> Self {
        let (open, verdicts, stalls, commands) = Default::default();
        let losses = Losses { mirrors: lost_mirrors, nodes: Vec::new() };
        Self { open, verdicts, stalls, commands, losses, rng }
    }

    /// A question for a read that has just arrived.
    pub fn question(
        &mut self,
        [mirror, worker]: [Address; 2],
        policy: &Policy,
        claim: Option<Claim>,
        blob: Option<BlobId>,
        reader: Option<FleetReader>,
    ) -> Question {
        let nonce = [self.rng.u64(), self.rng.u64()];
        Question {
            mirror,
            nonce,
            worker,
            version: policy.version,
            claim,
            blob,
            set: policy.set,
            reader,
        }
    }

    /// `own` is this mirror's word on its own [question](Self::question).
    pub fn begin(
        &mut self,
        read: R,
        policy: Policy,
        own: Word,
        need: Need,
        is_backup: bool,
        now: Duration,
    ) {
        if self.open.len() >= MAX_CHECKS {
            return;
        }
        let question = own.question;
        let check = Check {
            read,
            question,
            policy,
            words: BTreeMap::from([(question.mirror, own)]),
            asked: BTreeSet::new(),
            listed: None,
            has_asked_for_list: false,
            need,
            has_met_silence: false,
            is_backup,
            began_at: now,
            retry_at: now + FIRST_RETRY,
        };
        self.advance(check);
    }

    /// Drops every check that is under way. Readers ask again.
    pub fn abandon(&mut self) {
        self.open.clear();
    }

    /// Takes another mirror's [`Message::Word`], and its data.
    pub fn handle_word(&mut self, message: &Message, data: &[u8]) {
        let Message::Word(word, from, signature) = message else { return };
        let nonce = word.question.nonce;
        let is_asked = |check: &Check<R>| {
            // A mirror of an earlier release does not repeat the reader.
            Question { reader: word.question.reader.or(check.question.reader), ..word.question }
                == check.question
                && check.asked.contains(&from.address())
        };
        if !self.open.get(&nonce).is_some_and(is_asked) || !word.is_signed(from, signature) {
            return;
        }
        let mut check = self.open.remove(&nonce).expect("just found");
        if word.newest > check.policy.version
            && let Some(mut policy) = Policy::verify(data, check.question.worker)
            && policy.version > check.policy.version
        {
            follow_policy(&mut policy, &check.policy);
            check.policy = policy;
        }
        check.words.insert(from.address(), (**word).clone());
        self.advance(check);
    }

    /// The worker's checks go on with the members of its newest set.
    pub fn handle_chain(&mut self, chain: &Chain) {
        let own = self.open.extract_if(.., |_, check| check.question.worker == chain.worker());
        for (_, mut check) in Vec::from_iter(own) {
            follow_chain(&mut check.policy, chain);
            self.advance(check);
        }
    }

    pub fn handle_link(&mut self, event: &LinkEvent) {
        match event {
            LinkEvent::Forgotten(nodes) => self.losses.nodes.clone_from(nodes),
            LinkEvent::Mirrors(list) => {
                self.losses.nodes.retain(|node| list.iter().all(|info| info.node != *node));
                let listed = Arc::from_iter(list.iter().map(Listed::from));
                for check in mem::take(&mut self.open).into_values() {
                    self.advance(Check { listed: Some(Arc::clone(&listed)), ..check });
                }
            }
            _ => {}
        }
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        let due = Vec::from_iter(self.open.extract_if(.., |_, check| check.retry_at <= now));
        for (_, mut check) in
            due.into_iter().filter(|(_, check)| now < check.began_at + CHECK_PATIENCE)
        {
            check.retry_at = (now + (now - check.began_at)).min(check.began_at + CHECK_PATIENCE);
            check.asked = check.asked.iter().copied().filter(|&it| check.has_heard(it)).collect();
            if now >= check.began_at + SILENCE && !mem::replace(&mut check.has_met_silence, true) {
                self.stalls.push_back(check.question.nonce);
            }
            // A silent member may have a new disk by now.
            self.list_mirrors();
            self.advance(check);
        }
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.open.values().map(|check| check.retry_at).min()
    }

    pub fn poll_command(&mut self) -> Option<LinkCommand> {
        self.commands.pop_front()
    }

    pub fn poll_verdict(&mut self) -> Option<(R, Option<Checked>)> {
        self.verdicts.pop_front()
    }

    /// A read that a majority does not suffice for, and whose word it lacks. Each is named once.
    pub fn poll_stall(&mut self) -> Option<(&R, Vec<String>)> {
        let mut stalls = std::iter::from_fn(|| self.stalls.pop_front());
        let has_majority = |it: &&Check<R>| {
            it.member_words().count() >= quorum::size(it.policy.seats().count())
                && it.is_undisputed()
        };
        let check = stalls.find_map(|nonce| self.open.get(&nonce).filter(has_majority))?;
        Some((&check.read, check.silent(&self.losses)))
    }

    /// Ends the check, or asks whoever it still needs.
    fn advance(&mut self, mut check: Check<R>) {
        if let Some(is_current) = check.verdict(&self.losses) {
            let settles_absence = check.settles_absence(&self.losses);
            let has_given_up = check.need != Need::Nothing && !settles_absence;
            let checked = Checked {
                undeleted_since: check.undeleted_since(),
                settles_absence,
                silent: has_given_up.then(|| check.silent(&self.losses)),
                revocation: check.words.values().filter_map(|word| word.revocation).max(),
                policy: check.policy,
            };
            return self.verdicts.push_back((check.read, is_current.then_some(checked)));
        }
        let is_wide = check.is_wide(&self.losses) || check.needs_bulletins();
        if is_wide && !mem::replace(&mut check.has_asked_for_list, true) {
            self.list_mirrors();
        }
        let members = check.policy.seats().flat_map(|it| [Some(it.0), check.replacement(it)]);
        let others = check.listed().filter(|_| is_wide).map(|listed| listed.mirror);
        let head = Envelope::Policy(Message::Question(check.question).into()).encode();
        let successors = check
            .member_words()
            .flat_map(|word| word.signed_for.iter().flatten().take(MAX_SUCCESSORS));
        for mirror in Vec::from_iter(members.chain(others).flatten().chain(successors.copied())) {
            if mirror != check.question.mirror && check.asked.insert(mirror) {
                let datagram = Datagram::new(Route::control(mirror), head.clone());
                self.commands.push_back(LinkCommand::Send(datagram));
            }
        }
        self.open.insert(check.question.nonce, check);
    }

    fn list_mirrors(&mut self) {
        if !self.commands.contains(&LinkCommand::ListMirrors) {
            self.commands.push_back(LinkCommand::ListMirrors);
        }
    }
}

impl<R> Check<R> {
    /// Whether the read may be judged by [`Self::policy`]. `None` until enough have answered.
    fn verdict(&self, losses: &Losses) -> Option<bool> {
        if self.words.values().any(|word| word.objects) {
            return Some(false);
        }
        let has_vouched = |set: &Vec<Seat>| {
            let left = Vec::from_iter(set.iter().filter(|seat| !self.is_lost(seat, losses)));
            let agreeing = left.iter().filter(|seat| self.agrees(seat.0)).count();
            agreeing >= quorum::size(set.len()).min(left.len())
        };
        let may_give_up = self.need == Need::SettlingOrSilence && self.has_met_silence;
        let is_settled = self.need == Need::Nothing
            || self.settles_absence(losses)
            || may_give_up && self.is_undisputed();
        if is_settled && self.policy.members.iter().all(has_vouched) {
            if self.needs_bulletins() && !self.has_heard_most_nodes() {
                return None;
            }
            return if self.is_wide(losses) { self.verdict_of_relay() } else { Some(true) };
        }
        // They know of a policy that they do not show, so this mirror is no longer a member.
        self.policy.seats().all(|seat| self.has_heard(seat.0)).then_some(false)
    }

    /// Any single member may be the only one to know of a new epoch. So this takes the word of all,
    /// or of one that has stayed.
    fn settles_absence(&self, losses: &Losses) -> bool {
        let word = |seat: &Seat| self.words.get(&seat.0);
        let has_heard_all =
            self.policy.seats().all(|seat| word(seat).is_some() || self.is_lost(seat, losses));
        let has_one_stayed =
            self.policy.seats().filter_map(word).any(|word| word.has_stayed == Some(true));
        (has_heard_all || has_one_stayed) && self.is_undisputed()
    }

    fn is_undisputed(&self) -> bool {
        self.words.keys().all(|mirror| self.agrees(*mirror))
    }

    /// Each by its node, or by its address if it is a lab's own.
    fn silent(&self, losses: &Losses) -> Vec<String> {
        let is_silent =
            |seat: &&Seat| !self.words.contains_key(&seat.0) && !self.is_lost(seat, losses);
        let name = |Seat(mirror, node): &Seat| node.clone().unwrap_or_else(|| mirror.to_string());
        self.policy.seats().filter(is_silent).map(name).collect()
    }

    /// The members alone will not do where the relay's other mirrors hold the roster, or where the
    /// worker may have moved on to them from members that have since been lost.
    fn is_wide(&self, losses: &Losses) -> bool {
        let lacks_majority = |set: &Vec<Seat>| {
            set.iter().filter(|seat| !self.is_lost(seat, losses)).count() < quorum::size(set.len())
        };
        self.question.claim.is_some() || self.policy.members.iter().any(lacks_majority)
    }

    /// A lab's own mirrors hold no bulletins, and a worker's key must not go out on any that lag.
    fn needs_bulletins(&self) -> bool {
        let is_labs = self.policy.seats().any(|Seat(_, node)| node.is_none());
        self.question.reader.is_some() && (is_labs || self.is_backup)
    }

    fn has_heard_most_nodes(&self) -> bool {
        let heard = self.listed().filter_map(|listed| self.words.get(&listed.mirror?)).count();
        self.listed.as_ref().is_some_and(|all| heard >= quorum::size(all.len()))
    }

    /// Needs every listed mirror that is up, and a majority of them all.
    fn verdict_of_relay(&self) -> Option<bool> {
        let all = self.listed.as_deref()?;
        let word = |listed: &Listed| self.words.get(&listed.mirror?);
        let words = Vec::from_iter(all.iter().filter_map(word));
        let is_enough = self.has_heard_most_nodes()
            && all.iter().all(|listed| !listed.up || word(listed).is_some());
        // A log that is older than policies has no members, and its versions say nothing.
        let is_newer =
            |word: &&Word| word.newest > self.policy.version || word.set > self.policy.set;
        is_enough.then(|| self.policy.members.is_empty() || !words.iter().any(is_newer))
    }

    fn undeleted_since(&self) -> Option<u64> {
        let words = self.policy.seats().filter_map(|seat| self.words.get(&seat.0));
        let current = words.filter(|word| word.newest == self.policy.version);
        current.filter_map(|word| word.undeleted_since).min()
    }

    fn agrees(&self, mirror: Address) -> bool {
        let word = self.words.get(&mirror);
        word.is_some_and(|word| word.newest <= self.policy.version && !self.has_left_set(word))
    }

    /// A word that only awaits the news of a handover may yet agree.
    fn has_heard(&self, mirror: Address) -> bool {
        let word = self.words.get(&mirror);
        word.is_some_and(|word| word.newest > self.policy.version || !self.has_left_set(word))
    }

    /// One that has yet to learn of the set has neither sealed it nor confirmed anything in it.
    fn has_left_set(&self, word: &Word) -> bool {
        let may_be_over = word.is_sealed == Some(true) && !self.has_no_open_successor(word);
        (word.set, may_be_over) > (self.policy.set, false)
    }

    /// A seal stops only writes. Any set that is decided has a signer in each majority, and commits
    /// nothing until most of its own members have learnt of it.
    fn has_no_open_successor(&self, sealed: &Word) -> bool {
        let Some(next) = &sealed.signed_for else { return false };
        let sound = |mirror: &Address| self.words.get(mirror).filter(|word| !word.is_lost);
        let unaware = next.iter().filter_map(sound).filter(|word| word.set == self.policy.set);
        let remembering = self.member_words().filter(|word| !word.is_lost).count();
        // A check also ends this mirror's doubt after a reboot, and it may have forgotten a signature.
        sound(&self.question.mirror).is_some()
            && remembering >= quorum::size(self.policy.seats().count())
            && (next.is_empty() || unaware.count() >= quorum::size(next.len()))
    }

    fn member_words(&self) -> impl Iterator<Item = &Word> {
        self.policy.seats().filter_map(|seat| self.words.get(&seat.0))
    }

    /// Silence is not enough. A list may be stale, so a node's new mirror must have answered.
    fn is_lost(&self, seat: &Seat, losses: &Losses) -> bool {
        let Seat(mirror, node) = seat;
        if let Some(word) = self.words.get(mirror) {
            return word.is_lost && self.agrees(*mirror);
        }
        let is_listed = self.listed().any(|listed| listed.mirror == Some(*mirror));
        let is_forgotten = node.as_ref().is_some_and(|node| losses.nodes.contains(node));
        losses.mirrors.contains(mirror)
            || is_forgotten && self.listed.is_some() && !is_listed
            || self.replacement(seat).is_some_and(|new| self.words.contains_key(&new))
    }

    /// The mirror that now has the member's node, unless the member has moved to another.
    fn replacement(&self, Seat(mirror, node): &Seat) -> Option<Address> {
        let new = self.listed().find(|listed| Some(&listed.node) == node.as_ref())?.mirror;
        new.filter(|_| self.listed().all(|listed| listed.mirror != Some(*mirror)))
    }

    fn listed(&self) -> impl Iterator<Item = &Listed> {
        self.listed.as_deref().unwrap_or_default().iter()
    }
}

impl From<&MirrorInfo> for Listed {
    fn from(MirrorInfo { node, keys, up, .. }: &MirrorInfo) -> Self {
        Self { node: node.clone(), mirror: keys.as_ref().map(|keys| keys.address()), up: *up }
    }
}
