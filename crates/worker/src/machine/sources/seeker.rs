//! Looks for sources' outcomes on the mirrors of workers that do not answer.
//!
//! A round finds the worker's members, and asks one after another for whatever is still lacking.
//! Finding nothing proves nothing, so rounds are repeated for as long as the worker is away.

use super::asker::Slot;
use sealrun_link::timing::backoff;
use sealrun_protocol::{
    Address, Envelope, JobId, Rng,
    job::Statement,
    mailbox::{ByteTag, MAX_SEARCH_TAGS, Message, Search},
    route::{Datagram, LinkCommand, LinkEvent, Route},
    source::{Loan, LoanKey},
};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

/// A worker that is on has usually answered by then.
const HEAD_START: Duration = Duration::from_millis(300);
/// The wait for a mirror, and the rest between rounds. It doubles while they find nothing.
const PATIENCE: Duration = Duration::from_secs(1);
/// A note that was found is read again after this too, which revives a transfer that has failed.
const LONGEST: Duration = Duration::from_secs(30);
const MAX_LOCATED: usize = 128;
const SEARCHES_AT_ONCE: usize = 16;

/// What finds and opens one source's note.
#[derive(Clone)]
pub struct Clue {
    pub job: JobId,
    pub key: LoanKey,
    /// Signed by the user, for the source's whole group.
    pub search: Arc<Search>,
    pub place: u8,
}

pub struct Seeker {
    lender: Address,
    rng: Rng,
    /// Each with the time before which it is not sought.
    sought: BTreeMap<Slot, (Clue, Duration)>,
    by_tag: BTreeMap<ByteTag, BTreeSet<Slot>>,
    round: Option<Round>,
    rest_until: Duration,
    is_away: bool,
    vain_rounds: u32,
    pub commands: Vec<LinkCommand>,
    pub found: VecDeque<(Slot, Statement, Loan)>,
}

#[derive(Default)]
struct Round {
    nonce: u64,
    /// Those that were asked for the members.
    located: BTreeSet<Address>,
    members: Vec<Address>,
    /// How many of those have had their turn, or have it now.
    turns: usize,
    /// What that one has yet to be asked for, and its unanswered searches.
    unasked: VecDeque<Slot>,
    searches: BTreeMap<u64, Vec<Slot>>,
    give_up_at: Duration,
}

impl Seeker {
    pub fn new(lender: Address, rng: Rng) -> Self {
        let (sought, by_tag, round, is_away, vain_rounds, commands, found) = Default::default();
        let rest_until = Duration::MAX;
        Self {
            lender,
            rng,
            sought,
            by_tag,
            round,
            rest_until,
            is_away,
            vain_rounds,
            commands,
            found,
        }
    }

    pub fn seek(&mut self, slot: Slot, clue: Clue, now: Duration) {
        if !self.sought.contains_key(&slot) {
            self.by_tag.entry(clue.tag()).or_default().insert(slot);
            self.sought.insert(slot, (clue, now));
            self.rest_until = self.rest_until.min(now + HEAD_START);
        }
    }

    /// Returns whether anything is still sought.
    pub fn stop(&mut self, slot: Slot) -> bool {
        if let Some((clue, _)) = self.sought.remove(&slot)
            && let Some(slots) = self.by_tag.get_mut(&clue.tag())
            && slots.remove(&slot)
            && slots.is_empty()
        {
            self.by_tag.remove(&clue.tag());
        }
        self.found.retain(|it| it.0 != slot);
        !self.sought.is_empty()
    }

    pub fn handle_link(&mut self, event: &LinkEvent) {
        if let LinkEvent::Mirrors(list) = event {
            let up = list.iter().filter(|it| it.up).filter_map(|it| it.keys.as_ref());
            self.locate(up.map(|it| it.address()).collect());
        }
    }

    pub fn handle_message(&mut self, message: Message, data: &[u8], now: Duration) -> Option<()> {
        let give_up_at = now + self.patience();
        let round = self.round.as_mut()?;
        match message {
            Message::Located(_, nonce, mirror, members, ..) => {
                (nonce == round.nonce && round.located.contains(&mirror)).then_some(())?;
                if members.contains(&mirror) && !round.members.contains(&mirror) {
                    round.members.push(mirror);
                }
                self.locate(members);
            }
            Message::Searched(_, number, tried) => {
                let asked = round.searches.remove(&number)?;
                let untried = asked.get(tried as usize..).filter(|_| tried > 0)?;
                untried.iter().rev().for_each(|&slot| round.unasked.push_front(slot));
                round.give_up_at = give_up_at;
            }
            Message::Found(_, len) => {
                for slot in self.by_tag.get(&ByteTag::from(*data.first_chunk()?))? {
                    let Some((clue, from)) = self.sought.get_mut(slot).filter(|it| it.1 <= now)
                    else {
                        continue;
                    };
                    let (statement, mut loan) =
                        clue.key.open((self.lender, clue.job), data, len)?;
                    // The members may have changed since the note was written.
                    let access = loan.access.as_mut();
                    if let Some(it) = access.filter(|it| it.holder.address() == self.lender) {
                        let new = round.members.iter().filter(|new| !it.mirrors.contains(new));
                        it.mirrors.extend(Vec::from_iter(new));
                    }
                    (*from, round.give_up_at, self.vain_rounds) = (now + LONGEST, give_up_at, 0);
                    self.found.push_back((*slot, statement, loan));
                }
            }
            Message::Search(_)
            | Message::Locate(..)
            | Message::AskKeys(_)
            | Message::Keys(_)
            | Message::HeldBack(..) => {}
        }
        Some(())
    }

    pub fn advance(&mut self, is_away: bool, now: Duration) {
        self.is_away = is_away;
        if !is_away && self.round.take().is_some() {
            self.rest_until = now;
        } else if is_away && self.round.is_none() && self.rest_until <= now {
            let (nonce, give_up_at) = (self.rng.u64(), now + self.patience());
            self.round = Some(Round { nonce, give_up_at, ..Round::default() });
            self.rest_until = Duration::MAX;
            self.commands.push(LinkCommand::ListMirrors);
        }
        let later = now + self.patience();
        let Some(round) = &mut self.round else { return };
        let is_over = round.give_up_at <= now;
        let is_idle = round.unasked.is_empty() && round.searches.is_empty();
        if (is_over || is_idle) && round.turns < round.members.len() {
            let lacking = self.sought.iter().filter(|(_, (_, from))| *from <= now);
            round.unasked = lacking.map(|(slot, _)| *slot).collect();
            round.searches.clear();
            (round.turns, round.give_up_at) = (round.turns + 1, later);
        } else if is_over {
            (self.round, self.rest_until) = (None, self.rest_until.min(later));
            self.vain_rounds += 1;
        }
        while self.search().is_some() {}
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        let at = self.round.as_ref().map_or(self.rest_until, |round| round.give_up_at);
        self.is_away.then_some(at)
    }

    /// Asks the present mirror for the next run of sources that share a search.
    fn search(&mut self) -> Option<()> {
        let Round { members, turns, unasked, searches, .. } = self.round.as_mut()?;
        let tags: usize = searches.values().map(Vec::len).sum();
        (searches.len() < SEARCHES_AT_ONCE && tags < MAX_SEARCH_TAGS / 2).then_some(())?;
        let clue = |slot: &Slot| self.sought.get(slot).map(|it| &it.0);
        while unasked.pop_front_if(|it| clue(it).is_none()).is_some() {}
        let shared = &clue(unasked.front()?)?.search;
        let shares = |it: &mut Slot| clue(it).is_some_and(|it| Arc::ptr_eq(&it.search, shared));
        let slots = Vec::from_iter(std::iter::from_fn(|| unasked.pop_front_if(shares)));
        let only = Some(slots.iter().filter_map(clue).map(|it| it.place).collect());
        let search = Search { number: self.rng.u64(), only, ..Search::clone(shared) };
        searches.insert(search.number, slots);
        self.commands.push(send(members[*turns - 1], Message::Search(search)));
        Some(())
    }

    fn locate(&mut self, mirrors: Vec<Address>) {
        let Some(Round { nonce, located, .. }) = &mut self.round else { return };
        let new =
            mirrors.into_iter().filter(|&it| located.len() < MAX_LOCATED && located.insert(it));
        self.commands.extend(new.map(|it| send(it, Message::Locate(self.lender, *nonce, None))));
    }

    fn patience(&self) -> Duration {
        backoff(PATIENCE, self.vain_rounds, LONGEST)
    }
}

impl Clue {
    fn tag(&self) -> ByteTag {
        self.search.tags[usize::from(self.place)]
    }
}

fn send(mirror: Address, message: Message) -> LinkCommand {
    LinkCommand::Send(Datagram::new(Route::control(mirror), Envelope::Mailbox(message).encode()))
}
