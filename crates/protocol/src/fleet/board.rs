//! Rounds of queries to the relay's mirrors, which keep a fleet's bulletins and left uses of tickets.

use super::{Bulletin, MAX_COPIES, Put, Query, Registers};
use crate::{
    Address, Envelope, Hash, Rng, backoff, codec, quorum,
    route::{Datagram, LinkCommand, LinkEvent, MirrorInfo, Route},
};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

const FIRST_TIMEOUT: Duration = Duration::from_millis(500);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct Board {
    fleet: Address,
    /// Those that the mirrors held in the last round.
    pub bulletins: BTreeMap<Hash, Bulletin>,
    /// Each mirror's address if that is known, and whether it is up.
    mirrors: Vec<(Option<Address>, bool)>,
    /// The nodes that the relay lists as down.
    pub down: Vec<String>,
    round: Option<Round>,
    commands: VecDeque<LinkCommand>,
    rng: Rng,
}

struct Round {
    query: Query,
    /// The mirrors that have yet to answer, under random numbers that no stranger can guess.
    awaited: BTreeMap<u64, Address>,
    answers: Vec<Registers>,
    /// The bulletins that have come, under the number of the mirror that sent them.
    bulletins: BTreeMap<u64, BTreeMap<Hash, Bulletin>>,
    due_at: Duration,
    timeouts: u32,
}

impl Board {
    pub fn new(fleet: Address, rng: Rng) -> Self {
        let (bulletins, mirrors, down, commands) = Default::default();
        Self { fleet, bulletins, mirrors, down, round: None, commands, rng }
    }

    /// Begins a round at that time, in place of any other. It never gives up.
    pub fn ask(&mut self, put: Option<Put>, successors_of: Vec<Address>, at: Duration) {
        let own = put.iter().filter_map(Put::bulletin).map(Bulletin::digest);
        let known = self.bulletins.keys().copied().chain(own).collect();
        let query = Query { fleet: self.fleet, put, known, successors_of };
        let mirrors = self.mirrors.iter().filter_map(|&(address, _)| address);
        let awaited = mirrors.map(|address| (self.rng.u64(), address)).collect();
        let (answers, bulletins) = Default::default();
        self.round = Some(Round { query, awaited, answers, bulletins, due_at: at, timeouts: 0 });
    }

    pub fn is_busy(&self) -> bool {
        self.round.is_some()
    }

    pub fn quorum(&self) -> usize {
        quorum::size(self.mirrors.len())
    }

    pub fn handle_link(&mut self, event: &LinkEvent, now: Duration) {
        match event {
            LinkEvent::Up if let Some(round) = &mut self.round => {
                (round.due_at, round.timeouts) = (now, 0);
            }
            LinkEvent::Mirrors(list) => self.handle_mirrors(list, now),
            LinkEvent::Delivery(delivery) => {
                if let Some(round) = &mut self.round
                    && let Ok(Envelope::FleetAnswer(number)) = Envelope::decode(&delivery.head)
                    && round.awaited.contains_key(&number)
                    && let Ok(answer) = codec::decode(&delivery.data)
                {
                    round.handle_answer(number, answer);
                }
            }
            _ => {}
        }
    }

    /// Call it after every input. A majority will do once the timer has run out.
    pub fn poll_answers(&mut self, now: Duration) -> Option<(Query, Vec<Registers>)> {
        let (quorum, mirrors) = (self.quorum(), &self.mirrors);
        let is_over = |round: &mut Round| {
            let is_down = |&mirror: &Address| mirrors.contains(&(Some(mirror), false));
            round.answers.len() >= quorum
                && (round.due_at <= now || round.awaited.values().all(is_down))
        };
        let Some(Round { query, answers, bulletins, .. }) = self.round.take_if(is_over) else {
            self.send(now);
            return None;
        };
        let own = query.put.iter().filter_map(Put::bulletin).map(|it| (it.digest(), it.clone()));
        self.bulletins.extend(bulletins.into_values().flatten().chain(own));
        self.bulletins.retain(|digest, _| answers.iter().any(|it| it.digests.contains(digest)));
        Some((query, answers))
    }

    pub fn poll_command(&mut self) -> Option<LinkCommand> {
        self.commands.pop_front()
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.round.as_ref().map(|round| round.due_at)
    }

    fn send(&mut self, now: Duration) {
        let Some(round) = self.round.as_mut().filter(|round| round.due_at <= now) else { return };
        if self.mirrors.is_empty() || round.timeouts > 0 {
            self.commands.push_back(LinkCommand::ListMirrors);
        }
        let head = |(&number, &to)| (Route::control(to), Envelope::FleetQuery(number).encode());
        let to = Vec::from_iter(round.awaited.iter().map(head));
        if !to.is_empty() {
            let data = codec::encode(&round.query).into();
            self.commands.push_back(LinkCommand::Send(Datagram { to, data }));
        }
        round.due_at = now + backoff(FIRST_TIMEOUT, round.timeouts, LONGEST_TIMEOUT);
        round.timeouts += 1;
    }

    fn handle_mirrors(&mut self, list: &[MirrorInfo], now: Duration) {
        let mirrors = quorum::voters(list);
        let is_same = mirrors.iter().map(|it| it.0).eq(self.mirrors.iter().map(|it| it.0));
        self.mirrors = mirrors;
        self.down = list.iter().filter(|it| !it.up).map(|it| it.node.clone()).collect();
        if let Some(Round { query, .. }) = self.round.take_if(|_| !is_same) {
            self.ask(query.put, query.successors_of, now);
        }
    }
}

impl Round {
    /// A mirror has answered once all the bulletins that it holds have come.
    fn handle_answer(&mut self, number: u64, mut answer: Registers) {
        answer.digests.truncate(MAX_COPIES);
        let sent = self.bulletins.entry(number).or_default();
        sent.extend(answer.bulletin.take().map(|it| (it.digest(), it)));
        sent.retain(|digest, _| answer.digests.contains(digest));
        if answer.digests.iter().all(|it| sent.contains_key(it) || self.query.known.contains(it)) {
            self.awaited.remove(&number);
            self.answers.push(answer);
        }
    }
}
