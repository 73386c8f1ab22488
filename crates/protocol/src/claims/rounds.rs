//! Sends queries about claims to all the relay's mirrors, until a majority has answered each.

use super::{Answer, Batch, Claim, Generation, MAX_PARTS, Query, Restores, check};
use crate::{
    Address, Envelope, Hash, KeyName, Rng, backoff, codec, quorum,
    route::{Datagram, Delivery, LinkCommand, LinkEvent, MirrorInfo, Route},
    timers::LONGEST_CLAIM_ROUND,
};
use bytes::Bytes;
use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

const FIRST_TIMEOUT: Duration = Duration::from_millis(500);

/// For each name that was looked at, each worker's latest claim that any answer showed.
pub type Seen = Vec<BTreeMap<Address, Claim>>;

/// Each round carries a `T`, which comes back with its result. It never gives up.
pub struct Rounds<T> {
    /// Each mirror's address, if that is known.
    mirrors: Vec<Option<Address>>,
    /// As last reported.
    restores: Restores,
    /// Under random numbers that no stranger can guess.
    open: BTreeMap<u64, Round<T>>,
    done: VecDeque<(T, Seen, Generation)>,
    commands: VecDeque<LinkCommand>,
    rng: Rng,
}

struct Round<T> {
    about: T,
    query: Query,
    data: Bytes,
    digest: Hash,
    answered: Vec<Address>,
    seen: Seen,
    generation: Generation,
    due_at: Duration,
    timeouts: u32,
    needs_all: bool,
    /// Of long answers, under their checks and places.
    parts: BTreeMap<(Hash, u8), Bytes>,
}

impl<T> Rounds<T> {
    pub fn new(rng: Rng) -> Self {
        let (mirrors, restores, open, done, commands) = Default::default();
        Self { mirrors, restores, open, done, commands, rng }
    }

    pub fn count(&self) -> usize {
        self.open.len()
    }

    /// Whether a round has been repeated several times in vain.
    pub fn is_stalled(&self) -> bool {
        self.open.values().any(|round| round.timeouts > 3 && !round.needs_all)
    }

    pub fn restores(&self) -> &Restores {
        &self.restores
    }

    /// For when a mirror may have gone back since its last answer.
    pub fn forget_answers(&mut self) {
        self.restores.clear();
        self.open.values_mut().for_each(|round| round.answered.clear());
    }

    pub fn begin(&mut self, about: T, put: Option<Batch>, look: Vec<KeyName>, now: Duration) {
        self.send(about, put, look, false, now);
    }

    /// A round that asks nothing, and ends only once every mirror has answered.
    pub fn call_roll(&mut self, about: T, now: Duration) {
        self.send(about, None, Vec::new(), true, now);
    }

    fn send(
        &mut self,
        about: T,
        put: Option<Batch>,
        look: Vec<KeyName>,
        needs_all: bool,
        now: Duration,
    ) {
        let seen = vec![BTreeMap::new(); look.len()];
        let query = Query { put, look, voters: self.mirrors.iter().flatten().copied().collect() };
        let data = Bytes::from(codec::encode(&query));
        let (digest, answered) = (Hash::of(&data), Vec::new());
        let round = Round {
            about,
            query,
            data,
            digest,
            answered,
            seen,
            generation: 0,
            due_at: now,
            timeouts: 0,
            parts: BTreeMap::new(),
            needs_all,
        };
        self.open.insert(self.rng.u64(), round);
        self.handle_timeout(now);
    }

    pub fn handle_link(&mut self, event: &LinkEvent, now: Duration) {
        match event {
            LinkEvent::Up => {
                self.open.values_mut().for_each(|round| (round.due_at, round.timeouts) = (now, 0));
            }
            LinkEvent::Mirrors(list) => self.handle_mirrors(list, now),
            LinkEvent::Delivery(delivery) if !self.open.is_empty() => self.handle_answer(delivery),
            _ => {}
        }
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        let mut asks_for_list = false;
        for (&number, round) in self.open.iter_mut().filter(|(_, round)| round.due_at <= now) {
            asks_for_list |= self.mirrors.is_empty() || round.timeouts > 0;
            // One that answered earlier may since have been restored, and have caught up without it.
            round.answered.clear();
            let awaited = round.query.voters.iter();
            let head = Envelope::ClaimQuery(number).encode();
            let to = Vec::from_iter(awaited.map(|&mirror| (Route::control(mirror), head.clone())));
            if !to.is_empty() {
                self.commands
                    .push_back(LinkCommand::Send(Datagram { to, data: round.data.clone() }));
            }
            round.due_at = now + backoff(FIRST_TIMEOUT, round.timeouts, LONGEST_CLAIM_ROUND);
            round.timeouts += 1;
        }
        self.commands.extend(asks_for_list.then_some(LinkCommand::ListMirrors));
    }

    pub fn poll_done(&mut self) -> Option<(T, Seen, Generation)> {
        self.done.pop_front()
    }

    pub fn poll_command(&mut self) -> Option<LinkCommand> {
        self.commands.pop_front()
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.open.values().map(|round| round.due_at).min()
    }

    /// An answer counts only towards the list that its query named.
    fn handle_mirrors(&mut self, list: &[MirrorInfo], now: Duration) {
        let mirrors = Vec::from_iter(quorum::voters(list).into_iter().map(|(address, _)| address));
        if mem::replace(&mut self.mirrors, mirrors) != self.mirrors {
            for Round { about, query, needs_all, .. } in mem::take(&mut self.open).into_values() {
                self.send(about, query.put, query.look, needs_all, now);
            }
        }
    }

    fn handle_answer(&mut self, Delivery { head, data, .. }: &Delivery) {
        let Ok(Envelope::ClaimAnswer(number, sum, part)) = Envelope::decode(head) else { return };
        let Some(round) = self.open.get_mut(&number) else { return };
        let whole = part.map_or(Some(data.clone()), |part| round.join(sum, part, data));
        let Some(data) = &whole else { return };
        let mut awaited = round.query.voters.iter().filter(|it| !round.answered.contains(it));
        let Some(&mirror) = awaited.find(|&&it| check(round.digest, it, data) == sum) else {
            return;
        };
        let Ok(answer) = codec::decode::<Answer>(data) else { return };
        self.restores.insert(mirror, answer.restore);
        for (worker, claims) in answer.claims {
            for (place, claim) in claims {
                let Some(seen) = round.seen.get_mut(place) else { continue };
                seen.entry(worker).and_modify(|it| *it = claim.max(*it)).or_insert(claim);
            }
        }
        // An answer that was dropped may have come from a store that has gone back since.
        let earlier = if round.answered.is_empty() { 0 } else { round.generation };
        round.generation = answer.generation.max(earlier);
        round.answered.push(mirror);
        let needed =
            if round.needs_all { self.mirrors.len() } else { quorum::size(self.mirrors.len()) };
        if round.answered.len() >= needed {
            self.done
                .extend(self.open.remove(&number).map(|it| (it.about, it.seen, it.generation)));
        }
    }
}

impl<T> Round<T> {
    /// Returns the answer once all its parts have come. A repeat fills in those that were lost.
    fn join(&mut self, sum: Hash, (place, count): (u8, u8), data: &Bytes) -> Option<Bytes> {
        if self.parts.len() >= 2 * MAX_PARTS * self.query.voters.len() {
            self.parts.clear();
        }
        self.parts.insert((sum, place), data.clone());
        let places = (sum, 0)..(sum, count);
        (self.parts.range(places.clone()).count() == count.into())
            .then(|| self.parts.extract_if(places, |_, _| true).flat_map(|it| it.1).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answers_make_a_majority_only_between_two_sendings() {
        let mirrors = [1, 2, 3].map(|byte| Address([byte; 32]));
        let mut rounds =
            Rounds { mirrors: mirrors.map(Some).into(), ..Rounds::new(Rng::seeded(0)) };
        rounds.begin((), None, Vec::new(), Duration::ZERO);
        let (&number, &Round { digest, .. }) = rounds.open.first_key_value().unwrap();
        let answer = |rounds: &mut Rounds<()>, mirror| {
            let data = Bytes::from(codec::encode(&Answer::default()));
            let head = Envelope::ClaimAnswer(number, check(digest, mirror, &data), None).encode();
            rounds.handle_answer(&Delivery { from: Route::control(mirror), head, data });
            rounds.poll_done().is_some()
        };
        assert!(!answer(&mut rounds, mirrors[0]));
        rounds.handle_timeout(FIRST_TIMEOUT);
        assert!(!answer(&mut rounds, mirrors[1]));
        assert!(answer(&mut rounds, mirrors[0]));
    }
}
