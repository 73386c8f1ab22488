//! One asking of some workers about some keys. Its answers count together, from its end.

use super::{
    Core, Finding, Inquiry,
    glance::{Glance, Sight},
    is_fresh,
    mirrors::{Poll, tags_of},
};
use crate::core::{Pinned, QueryId};
use sealrun_protocol::{
    Address, JobId, Now, backoff,
    key_list::{MAX_KEYS, SignedWord},
    message::ClientMessage,
};
use std::{collections::BTreeSet, mem, time::Duration};

/// A round ends when it has got no further for so long. That doubles while a request stays held.
const PATIENCE: Duration = Duration::from_secs(6);
const LONGEST_PATIENCE: Duration = Duration::from_secs(60);
/// The relay is slow to notice a machine that lost power, so the mirrors are asked after this too.
const SILENCE: Duration = Duration::from_millis(700);
/// Parts about which one worker's mirrors are being asked at once.
const WINDOW: usize = 2;

pub(super) struct Round {
    /// The one that is to get the keys.
    worker: Address,
    keys: Vec<String>,
    /// Each worker's lie together.
    parts: Vec<Part>,
    /// At the workers that were no rivals when they were last reached.
    glances: Vec<Glance>,
    /// Those that still are none.
    bystanders: Vec<Address>,
    /// The requests that wait for it.
    jobs: Vec<JobId>,
    patience: Duration,
    /// When it began, or a part was last answered.
    progress: Now,
    /// `None` once it has passed.
    silent_at: Option<Duration>,
}

/// One question to one worker.
struct Part {
    worker: Address,
    keys: Vec<String>,
    number: u64,
    query: QueryId,
    poll: Option<Poll>,
    /// The places of the keys that are not free, and what they are.
    answer: Option<(BTreeSet<u32>, Finding)>,
}

impl Round {
    pub fn timeout(&self) -> Duration {
        let polls = self.open().filter_map(|part| Some(part.poll.as_ref()?.retry_at));
        let all = polls.chain(self.glances.iter().filter_map(Glance::timeout));
        all.chain(self.silent_at).fold(self.progress.tick + self.patience, Duration::min)
    }

    fn open(&self) -> impl Iterator<Item = &Part> {
        self.parts.iter().filter(|part| part.answer.is_none())
    }

    /// Its first answers would be old, as after the machine has slept.
    fn is_overdue(&self, now: Now) -> bool {
        let on_the_wall = Duration::from_millis(now.wall_ms.abs_diff(self.progress.wall_ms));
        now.tick.saturating_sub(self.progress.tick).max(on_the_wall) > 2 * self.patience
    }
}

impl Core {
    pub(in crate::core) fn handle_keys(&mut self, from: (Address, u64), taken: Vec<u32>, now: Now) {
        let answer = |part: &mut Part| ((part.worker, part.number) == from).then(|| taken.clone());
        self.answer_part(answer, Finding::Taken, now);
    }

    pub(in crate::core) fn handle_key_word(&mut self, word: &SignedWord, now: Now) {
        self.answer_part(|part| part.poll.as_mut()?.handle_word(word), Finding::Listed, now);
        let glances = self.inquiries.rounds.values_mut().flat_map(|round| &mut round.glances);
        glances.for_each(|glance| glance.handle_word(word));
    }

    pub(super) fn begin_round(
        &mut self,
        (worker, others): (Address, Vec<Address>),
        keys: BTreeSet<String>,
        jobs: Vec<JobId>,
        now: Now,
    ) -> Inquiry {
        let failures = if jobs.is_empty() { 0 } else { self.inquiries.failures };
        let mut round = Round {
            worker,
            keys: keys.into_iter().collect(),
            parts: Vec::new(),
            glances: Vec::new(),
            bystanders: Vec::new(),
            jobs,
            patience: backoff(PATIENCE, failures, LONGEST_PATIENCE),
            progress: now,
            silent_at: Some(now.tick + SILENCE),
        };
        let fleet = self.book.fleet_of(worker);
        for other in others {
            match self.book.worker(other).is_some_and(|it| it.is_rival_of(fleet)) {
                true => self.add_parts(&mut round, other),
                false => round.glances.push(self.begin_glance(other, fleet, now)),
            }
        }
        self.inquiries.last += 1;
        let inquiry = Inquiry(self.inquiries.last);
        self.inquiries.rounds.insert(inquiry, round);
        inquiry
    }

    pub(super) fn advance_rounds(&mut self, now: Now) {
        for (inquiry, mut round) in mem::take(&mut self.inquiries.rounds) {
            round.silent_at.take_if(|at| *at <= now.tick);
            self.advance_glances(&mut round, now);
            self.excuse_former_rivals(&mut round);
            let is_over = round.glances.is_empty() && round.open().next().is_none();
            if is_over || round.progress.tick + round.patience <= now.tick {
                self.end_round(round, now);
            } else {
                self.poll_mirrors(&mut round, now);
                self.inquiries.rounds.insert(inquiry, round);
            }
        }
    }

    pub(super) fn send_poll(&mut self, worker: Address, poll: &mut Poll, now: Now) {
        if poll.send(self.book.mirrors_of(worker), &mut self.commands, now.tick) {
            self.locate_mirrors(worker, now);
        }
    }

    fn add_parts(&mut self, round: &mut Round, worker: Address) {
        for keys in round.keys.chunks(MAX_KEYS).map(<[_]>::to_vec) {
            let number = self.rng.u64();
            let query = self.query(worker, ClientMessage::Keys(number, keys.clone()));
            round.parts.push(Part { worker, keys, number, query, poll: None, answer: None });
        }
    }

    /// A new card may show that a worker has ended the user's grant, and so says no more. Or it has
    /// joined the fleet, whose coordinator then answers for it.
    fn excuse_former_rivals(&self, round: &mut Round) {
        let fleet = self.book.fleet_of(round.worker);
        for part in &mut round.parts {
            let is_excused =
                |it: &Pinned| it.is_in(fleet) || part.answer.is_none() && !it.is_granted();
            if self.book.worker(part.worker).is_none_or(is_excused) {
                part.answer = Some((BTreeSet::new(), Finding::Free));
            }
        }
    }

    fn advance_glances(&mut self, round: &mut Round, now: Now) {
        for mut glance in mem::take(&mut round.glances) {
            let Some(sight) = self.look(&mut glance, round.silent_at.is_none(), now) else {
                round.glances.push(glance);
                continue;
            };
            self.abandon(glance.query);
            match sight {
                Sight::Reagents => self.add_parts(round, glance.worker),
                Sight::Nothing => round.bystanders.push(glance.worker),
            }
        }
    }

    fn answer_part(
        &mut self,
        mut answer: impl FnMut(&mut Part) -> Option<Vec<u32>>,
        finding: Finding,
        now: Now,
    ) {
        for round in self.inquiries.rounds.values_mut().filter(|round| !round.is_overdue(now)) {
            for part in round.parts.iter_mut().filter(|part| part.answer.is_none()) {
                if let Some(taken) = answer(part) {
                    part.answer = Some((taken.into_iter().collect(), finding));
                    round.progress = now;
                    return;
                }
            }
        }
    }

    fn poll_mirrors(&mut self, round: &mut Round, now: Now) {
        let is_late = round.silent_at.is_none();
        for parts in round.parts.chunk_by_mut(|one, next| one.worker == next.worker) {
            let worker = parts[0].worker;
            let card = self.book.worker(worker).and_then(|it| it.card.as_ref());
            let list_key = card.and_then(|it| it.list_key);
            let Some(list_key) = list_key.filter(|_| is_late || self.is_absent(worker)) else {
                continue;
            };
            for part in parts.iter_mut().filter(|part| part.answer.is_none()).take(WINDOW) {
                let user = self.card_holder(worker).clone();
                let new =
                    || Poll::new((&user, worker), tags_of(&part.keys, list_key), &mut self.rng);
                let poll = part.poll.get_or_insert_with(new);
                self.send_poll(worker, poll, now);
            }
        }
    }

    fn end_round(&mut self, round: Round, now: Now) {
        let Round { keys, parts, glances, bystanders, jobs, .. } = &round;
        parts.iter().for_each(|part| self.abandon(part.query));
        glances.iter().for_each(|glance| self.abandon(glance.query));
        let inquiries = &mut self.inquiries;
        inquiries.findings.retain(|_, keys| {
            keys.retain(|_, (_, then)| is_fresh(*then, now));
            !keys.is_empty()
        });
        // With no link, or after a sleep, it has found out nothing.
        let counts = self.link_is_up && !round.is_overdue(now);
        for Part { worker, keys, answer, .. } in parts.iter().filter(|_| counts) {
            let found = (0..).zip(keys).map(|(place, key)| {
                let finding = match answer {
                    Some((taken, finding)) if taken.contains(&place) => *finding,
                    Some(_) => Finding::Free,
                    None => Finding::Unanswered,
                };
                (key.clone(), (finding, now))
            });
            inquiries.findings.entry((round.worker, *worker)).or_default().extend(found);
        }
        let unseen = glances.iter().map(|it| (it.worker, Finding::Unanswered));
        let seen = bystanders.iter().map(|&worker| (worker, Finding::Free));
        for (worker, finding) in unseen.chain(seen).filter(|_| counts) {
            let found = keys.iter().map(|key| (key.clone(), (finding, now)));
            inquiries.findings.entry((round.worker, worker)).or_default().extend(found);
        }
        if glances.is_empty() && round.open().next().is_none() {
            inquiries.failures = 0;
        } else if counts && !jobs.is_empty() {
            inquiries.failures = inquiries.failures.saturating_add(1);
        }
        self.searches_ended += 1;
        self.bring_up(round.jobs);
    }
}
