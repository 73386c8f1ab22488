//! One survey of one worker's data: it asks for digests, then for pages, and then for the left items
//! and small results that this mirror should have.

use super::{Answer, Ask, Name, Topic, plan::Plan};
use crate::blobs::Want;
use sealrun_protocol::{Address, Hash, Rng, codec, left::MAX_ITEMS, policy::Policy, quorum};
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

/// Between two questions, so that a long survey holds up no commit.
const STEP_PAUSE: Duration = Duration::from_millis(2);
const RETRY: Duration = Duration::from_millis(700);
const TRIES: u32 = 4;

/// Who takes part. It need not come from a policy: any set can be filled from any other.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Parties {
    /// A quorum of these is to hold each blob and left item. It includes those that are lost.
    pub members: Vec<Address>,
    /// The round fails unless each of these answers.
    pub needed: BTreeSet<Address>,
    /// These are asked too, and left out if they are silent.
    pub optional: BTreeSet<Address>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    /// With the digest of what everybody held.
    Settled(Hash),
    /// So many were short of copies as the round began.
    Short(u64),
    /// The worker no longer relies on this mirror. Only a member knows that it is no former one either.
    Moved {
        by_member: bool,
    },
    Unanswered,
}

pub struct Round {
    own: Address,
    parties: Parties,
    ask: Ask,
    waiting: BTreeSet<Address>,
    answers: BTreeMap<Address, Answer>,
    tries: u32,
    ask_at: Duration,
    /// Of the last round that was settled, and then of this one.
    digest: Option<Hash>,
    next_page: Option<Name>,
    items: BTreeMap<Address, Vec<Hash>>,
    /// Entries that lack their small results, and where to look for more.
    lacking: Vec<u64>,
    lacking_from: Option<u64>,
    short: u64,
    pub outcome: Option<Outcome>,
}

impl Round {
    pub fn new(
        [own, worker]: [Address; 2],
        &Policy { version, set, .. }: &Policy,
        parties: Parties,
        settled: Option<Hash>,
        rng: &mut Rng,
    ) -> Self {
        Self {
            own,
            ask: Ask { worker, nonce: rng.u64(), version, topic: Topic::Digest, set },
            waiting: &parties.needed | &parties.optional,
            parties,
            answers: BTreeMap::new(),
            tries: 0,
            ask_at: Duration::ZERO,
            digest: settled,
            next_page: None,
            items: BTreeMap::new(),
            lacking: Vec::new(),
            lacking_from: None,
            short: 0,
            outcome: None,
        }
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
        match answer {
            Answer::Moved => {
                self.outcome =
                    Some(Outcome::Moved { by_member: self.parties.members.contains(&from) })
            }
            Answer::Nothing => {}
            answer => _ = self.answers.insert(from, answer),
        }
        if self.waiting.is_empty() {
            self.ask_at = now + STEP_PAUSE;
        }
    }

    /// Returns a question for all that are [waiting](Self::waiting), and adds the blobs to fetch.
    pub fn poll_ask(&mut self, blobs: &mut Vec<Want>, now: Duration) -> Option<Ask> {
        if now < self.ask_at || self.outcome.is_some() {
            return None;
        }
        if self.tries == TRIES {
            let is_first = matches!(self.ask.topic, Topic::Digest);
            self.waiting.retain(|it| !is_first || self.parties.needed.contains(it));
            self.outcome = (!self.waiting.is_empty()).then_some(Outcome::Unanswered);
        }
        if self.waiting.is_empty() {
            let (topic, to) = self.take_answers(blobs).or_else(|| self.next_topic())?;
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
    fn take_answers(&mut self, blobs: &mut Vec<Want>) -> Option<(Topic, BTreeSet<Address>)> {
        let answers = mem::take(&mut self.answers);
        let tried = answers.values().filter_map(|answer| match answer {
            Answer::Items(tried, _) | Answer::Results(tried, _) => Some(*tried as usize),
            _ => None,
        });
        let tried = tried.min();
        match &self.ask.topic {
            Topic::Digest => {
                let digest = Hash::of(&codec::encode(&(&self.parties.members, &answers)));
                self.parties.needed = answers.into_keys().collect();
                if self.digest.replace(digest) != Some(digest) {
                    // While every member has its log, each small result is on a quorum.
                    let Parties { members, needed, .. } = &self.parties;
                    let is_whole = members.iter().all(|it| needed.contains(it));
                    self.lacking_from = (!is_whole && members.contains(&self.own)).then_some(0);
                    return Some((Topic::Page(None), needed.clone()));
                }
            }
            Topic::Page(after) => {
                let page = |(from, answer)| match answer {
                    Answer::Page(page) => Some((from, page)),
                    _ => None,
                };
                let pages = answers.into_iter().filter_map(page).collect();
                let plan = Plan::new(self.own, &self.parties.members, &pages);
                self.next_page = plan.next.filter(|next| Some(*next) > *after);
                (self.short, self.items) = (self.short + plan.short, plan.items);
                if !plan.blobs.is_empty() {
                    // If the fetch of a spare copy fails, the next round must not skip the pages.
                    self.digest = self.digest.map(|it| Hash::of(&it.0));
                }
                blobs.extend(plan.blobs);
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
            Topic::Lacking(_) => {
                if let Some(Answer::Lacking(seqs, next)) = answers.into_values().next() {
                    (self.lacking, self.lacking_from) = (seqs, next);
                }
            }
            Topic::Results(seqs) => {
                self.short += u64::from(tried.is_none());
                self.lacking.drain(..tried.unwrap_or(seqs.len()).clamp(1, seqs.len()));
            }
        }
        None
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
        } else if let Some(from) = self.lacking_from.take().filter(|_| !others.is_empty()) {
            Some((Topic::Lacking(from), [self.own].into()))
        } else {
            let settled = self.digest.filter(|_| self.short == 0);
            self.outcome = Some(settled.map_or(Outcome::Short(self.short), Outcome::Settled));
            None
        }
    }
}
