//! One survey of one worker's data: it asks for digests, then for pages of blobs and left items, and
//! then which small results each mirror lacks. It fetches what this mirror should have as it goes.

use super::{
    Answer, Ask, Name, Output, Topic,
    plan::{Plan, Terms},
    results::Lists,
};
use sealrun_protocol::{
    Address, Hash, Rng, codec,
    left::MAX_ITEMS,
    policy::{Policy, Version},
    quorum,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

/// Between two questions, so that a long survey holds up no commit.
const STEP_PAUSE: Duration = Duration::from_millis(2);
const RETRY: Duration = Duration::from_millis(700);
const TRIES: u32 = 4;
/// In one question.
const MAX_SPARES: usize = 64;

/// Who takes part. It need not come from a policy: any set can be filled from any other.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Parties {
    /// A quorum of these is to hold each result, input and left item. It includes those that are lost.
    pub members: Vec<Address>,
    /// The round fails unless each of these answers.
    pub needed: BTreeSet<Address>,
    /// These are asked too, and left out if they are silent.
    pub optional: BTreeSet<Address>,
    /// The relay's mirrors that a lab has left for its own. Only the worker copies from these.
    pub left_behind: BTreeSet<Address>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    /// With the digest of what everybody held.
    Settled(Hash),
    /// So many were short of copies, or unread, as the round began, again with the digest.
    Short(u64, Hash),
    /// The worker no longer relies on this mirror. Only a member knows that it is no former one either.
    Moved {
        by_member: bool,
    },
    Unanswered,
}

/// What a round takes from earlier ones.
#[derive(Clone, Copy)]
pub struct Past {
    /// See [`Ask::reread`].
    pub reread: u64,
    /// The number of the host's reading, which a member asks for too.
    pub reading: Option<u64>,
    /// The digest of the last one that found nothing short.
    pub settled: Option<Hash>,
    /// Of the last one, if several in a row have found things no better.
    pub stuck: Option<Hash>,
}

pub struct Round {
    own: Address,
    parties: Parties,
    ask: Ask,
    waiting: BTreeSet<Address>,
    answers: BTreeMap<Address, Answer>,
    retired: BTreeSet<Address>,
    tries: u32,
    ask_at: Duration,
    past: Past,
    digest: Hash,
    /// If the fetch of a spare copy fails, the next round must not skip the pages.
    has_fetched: bool,
    log_start: u64,
    next_page: Option<Name>,
    items: BTreeMap<Address, Vec<Hash>>,
    /// Entries that lack their small results, and where to look for more.
    lacking: Vec<u64>,
    lacking_from: Option<u64>,
    /// Entries whose results are not short, and are fetched last if nothing else is.
    pub spares: Vec<u64>,
    pub is_fetching_spares: bool,
    /// Where this mirror's log ended at first. A busy one's present end would never be reached.
    end: Option<Version>,
    short: u64,
    /// The reading that every other member has finished.
    pub read: Option<u64>,
    pub outcome: Option<Outcome>,
}

impl Round {
    pub fn new(
        [own, worker]: [Address; 2],
        &Policy { version, set, first_seq, .. }: &Policy,
        parties: Parties,
        past: Past,
        rng: &mut Rng,
    ) -> Self {
        let reread = past.reading.or((!parties.members.contains(&own)).then_some(past.reread));
        Self {
            own,
            ask: Ask { worker, nonce: rng.u64(), version, topic: Topic::Digest, set, reread },
            waiting: &parties.needed | &parties.optional,
            parties,
            answers: BTreeMap::new(),
            retired: BTreeSet::new(),
            tries: 0,
            ask_at: Duration::ZERO,
            past,
            digest: Hash::default(),
            has_fetched: false,
            log_start: first_seq.unwrap_or(0),
            next_page: None,
            items: BTreeMap::new(),
            lacking: Vec::new(),
            lacking_from: None,
            spares: Vec::new(),
            is_fetching_spares: false,
            end: None,
            short: 0,
            read: None,
            outcome: None,
        }
    }

    pub fn drop_spares(&mut self) {
        self.spares.clear();
        self.lacking.clear();
    }

    /// Those that have yet to answer.
    pub fn waiting(&self) -> &BTreeSet<Address> {
        &self.waiting
    }

    pub fn expects(&self, from: Address, nonce: u64) -> bool {
        self.outcome.is_none() && nonce == self.ask.nonce && self.waiting.contains(&from)
    }

    /// It must be [expected](Self::expects). The caller stores any items or results in it.
    pub fn handle_answer(&mut self, from: Address, answer: Answer, now: Duration) {
        self.waiting.remove(&from);
        let [by_member, is_member] = [from, self.own].map(|it| self.parties.members.contains(&it));
        match answer {
            Answer::Moved if by_member || is_member => {
                self.outcome = Some(Outcome::Moved { by_member })
            }
            // One former member may be retired before another.
            Answer::Moved => _ = self.retired.insert(from),
            Answer::Nothing => {}
            answer => _ = self.answers.insert(from, answer),
        }
        if self.waiting.is_empty() {
            self.ask_at = now + STEP_PAUSE;
        }
    }

    /// Returns a question for all that are [waiting](Self::waiting), and adds the blobs to fetch.
    pub fn poll_ask(&mut self, output: &mut Output, now: Duration) -> Option<Ask> {
        if now < self.ask_at || self.outcome.is_some() {
            return None;
        }
        if self.tries == TRIES {
            let is_first = matches!(self.ask.topic, Topic::Digest);
            self.waiting.retain(|it| !is_first || self.parties.needed.contains(it));
            self.outcome = (!self.waiting.is_empty()).then_some(Outcome::Unanswered);
        }
        if self.waiting.is_empty() {
            let (topic, to) = self.take_answers(output).or_else(|| self.next_topic())?;
            (self.ask.topic, self.waiting, self.tries) = (topic, to, 0);
            self.ask.nonce = self.ask.nonce.wrapping_add(1);
        }
        (self.tries, self.ask_at) = (self.tries + 1, now + RETRY);
        self.outcome.is_none().then(|| self.ask.clone())
    }

    pub fn poll_timeout(&self) -> Duration {
        if self.outcome.is_some() { Duration::ZERO } else { self.ask_at }
    }

    /// Returns the question that they call for, if any.
    fn take_answers(&mut self, output: &mut Output) -> Option<(Topic, BTreeSet<Address>)> {
        let mut answers = mem::take(&mut self.answers);
        let tried = answers.values().filter_map(|answer| match answer {
            Answer::Items(tried, _) | Answer::Results(tried, _) => Some(*tried as usize),
            _ => None,
        });
        let tried = tried.min();
        match &self.ask.topic {
            Topic::Digest => {
                let members = &self.parties.members;
                let has_read = |it| matches!(answers.get(it), Some(Answer::Digest(_, None)));
                let have_read = members.iter().all(|it| *it == self.own || has_read(it));
                self.read = self.ask.reread.filter(|_| have_read);
                // A member keeps its copy meanwhile, so for it nothing is short for being unread.
                for answer in answers.values_mut().filter(|_| members.contains(&self.own)) {
                    if let Answer::Digest(_, unread) = answer {
                        *unread = None;
                    }
                }
                self.digest = Hash::of(&codec::encode(&(members, &answers)));
                for member in members {
                    if let Some(&Answer::Digest(_, Some(unread))) = answers.get(member) {
                        self.short += u64::from(unread);
                    }
                }
                self.parties.needed = answers.into_keys().collect();
                if self.past.settled != Some(self.digest) {
                    self.lacking_from = Some(0);
                    return Some((Topic::Page(None), self.parties.needed.clone()));
                }
            }
            Topic::Page(after) => {
                let page = |(from, answer)| match answer {
                    Answer::Page(page) => Some((from, page)),
                    _ => None,
                };
                let pages = answers.into_iter().filter_map(page).collect();
                let terms = Terms {
                    own: self.own,
                    members: &self.parties.members,
                    log_start: self.log_start,
                    is_stuck: self.past.stuck == Some(self.digest),
                    are_members_filled: self.is_last_left_behind(),
                };
                let plan = Plan::new(terms, &pages);
                self.next_page = plan.next.filter(|next| Some(*next) > *after);
                (self.short, self.items) = (self.short + plan.short, plan.items);
                self.has_fetched |= !plan.blobs.is_empty();
                output.blobs.extend(plan.blobs);
                output.remains.extend(plan.remains);
                // It also has the others look again, which is how a lone left item reaches them.
                if plan.short > 0 {
                    return Some((Topic::Deleted(plan.short_blobs), self.parties.needed.clone()));
                }
            }
            Topic::Deleted(asked) => {
                let counts = answers.into_values().filter_map(|answer| match answer {
                    Answer::Deleted(count) => Some(count.min(asked.len() as u64)),
                    _ => None,
                });
                // A deletion that fewer than a quorum have may never commit.
                let mut counts = Vec::from_iter(counts);
                counts.sort_unstable();
                let rank = quorum::size(self.parties.members.len()) - 1;
                self.short -= counts.into_iter().nth_back(rank).unwrap_or(0);
            }
            Topic::Items(ids) => {
                let mut first = self.items.first_entry()?;
                first.get_mut().drain(..tried.unwrap_or(ids.len()).clamp(1, ids.len()));
                self.items.retain(|_, ids| !ids.is_empty());
            }
            &Topic::Lacking(from) => {
                let lists = Lists::new(&self.parties.members, answers);
                let end = *self.end.get_or_insert(lists.end_of(self.own).unwrap_or_default());
                let (mut short, is_member) =
                    (lists.short(self.own), self.parties.members.contains(&self.own));
                short.retain(|&(seq, _)| is_member || seq <= end.1);
                let wanted = short.iter().filter(|(_, is_lacking)| *is_lacking && is_member);
                self.lacking = wanted.map(|(seq, _)| *seq).collect();
                self.lacking_from = lists.next(end).filter(|&next| next > from);
                // The census compares the members' own logs.
                let found = short.len() as u64 + u64::from(!is_member && !lists.is_log_copied(end));
                self.short += found;
                if found > 0 && !is_member {
                    return Some((Topic::Deleted(Vec::new()), self.parties.needed.clone()));
                }
            }
            Topic::Results(seqs) => {
                let done = tried.unwrap_or(seqs.len()).clamp(1, seqs.len());
                self.lacking.drain(..done.min(self.lacking.len()));
            }
        }
        None
    }

    /// Each live blob was also on one of the others, which retired only once the members had it.
    fn is_last_left_behind(&self) -> bool {
        let all = &self.parties.left_behind;
        all.len() > 1 && all.difference(&self.retired).eq([&self.own])
    }

    /// `None` ends the round.
    fn next_topic(&mut self) -> Option<(Topic, BTreeSet<Address>)> {
        let others = &self.parties.needed - &[self.own].into();
        if let Some((&source, ids)) = self.items.first_key_value() {
            Some((Topic::Items(ids.iter().take(MAX_ITEMS).copied().collect()), [source].into()))
        } else if let Some(after) = self.next_page.take() {
            Some((Topic::Page(Some(after)), self.parties.needed.clone()))
        } else if !self.lacking.is_empty() {
            Some((Topic::Results(self.lacking.clone()), others))
        } else if let Some(from) = self.lacking_from.take() {
            Some((Topic::Lacking(from), self.parties.needed.clone()))
        } else if self.short == 0 && !self.spares.is_empty() && !others.is_empty() {
            self.lacking = self.spares.split_off(self.spares.len().saturating_sub(MAX_SPARES));
            self.is_fetching_spares = true;
            self.next_topic()
        } else {
            self.outcome = Some(match self.short {
                0 if self.has_fetched => Outcome::Settled(Hash::of(&self.digest.0)),
                0 => Outcome::Settled(self.digest),
                short => Outcome::Short(short, self.digest),
            });
            None
        }
    }
}
