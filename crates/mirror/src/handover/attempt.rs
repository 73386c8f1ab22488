//! One try at a handover of one log. It seals last, since a sealed set serves nobody.

use super::{
    Ask, Case, Message, Pool, RETRY, TRIES, Tell,
    choice::{Choice, Proposal, Statuses},
};
use sealrun_handover::{Progress, Round};
use sealrun_protocol::{
    Address,
    handover::{Ballot, Reply},
};
use std::{collections::BTreeMap, mem, time::Duration};

pub struct Attempt {
    case: Case,
    /// Newcomers that could not be filled, in this attempt or in earlier ones.
    pub unfit: Vec<Address>,
    /// The members that can be reached.
    present: Vec<Address>,
    phase: Phase,
    /// How far the round had come when it was last asked for its requests.
    step: Option<Progress>,
    /// Of the present questions.
    nonce: u64,
    /// Each with how often it has been sent since that mirror last answered.
    open: BTreeMap<Address, (Ask, u32)>,
    ask_at: Duration,
}

enum Phase {
    Probing(Statuses),
    Preparing(Box<Proposal>),
    Deciding(Box<Proposal>, Box<Round>),
    Spreading,
    Ended(Choice),
}

impl Attempt {
    pub fn new(case: Case, witnesses: Vec<Address>, unfit: Vec<Address>, nonce: u64) -> Self {
        let (phase, ask) = (Phase::Probing(Statuses::new()), Ask::Status(case.chain.clone()));
        let present = case.chain.newest().addresses().filter(|it| witnesses.contains(it)).collect();
        let (step, open, ask_at) = Default::default();
        let mut attempt = Self { case, unfit, present, phase, step, nonce, open, ask_at };
        attempt.ask_all(witnesses, ask);
        attempt
    }

    pub fn is_proposing(&self) -> bool {
        matches!(self.phase, Phase::Preparing(_) | Phase::Deciding(..))
    }

    /// This mirror has learnt of a later set.
    pub fn overtake(&mut self) {
        if !matches!(self.phase, Phase::Spreading) {
            self.phase = Phase::Ended(Choice::Blocked);
        }
    }

    pub fn handle_tell(&mut self, from: Address, nonce: u64, tell: Tell) {
        let Some((_, tries)) = self.open.get_mut(&from).filter(|_| nonce == self.nonce) else {
            return;
        };
        match (&mut self.phase, tell) {
            (_, Tell::Reply(reply)) if *reply == Reply::Busy => return *tries = 0,
            (Phase::Probing(statuses), Tell::Status(status)) => _ = statuses.insert(from, status),
            (Phase::Preparing(_), Tell::Ready) => {}
            (Phase::Deciding(_, round), Tell::Reply(reply)) if *reply != Reply::Refused => {
                round.handle_reply(from, &reply);
            }
            _ => return self.give_up_on(from),
        }
        self.close(from);
    }

    /// Returns what to send, and to whom.
    pub fn advance(&mut self, pool: &Pool, now: Duration) -> Vec<(Address, Message)> {
        if now < self.ask_at {
            return Vec::new();
        }
        let silent = self.open.iter().filter(|(_, (_, tries))| *tries >= TRIES);
        for mirror in Vec::from_iter(silent.map(|(&mirror, _)| mirror)) {
            self.give_up_on(mirror);
            // A round needs every member, so nothing is sealed while one is silent.
            if let Phase::Preparing(_) = self.phase {
                self.phase = Phase::Ended(Choice::Blocked);
            }
        }
        if self.open.is_empty() {
            let phase = mem::replace(&mut self.phase, Phase::Spreading);
            self.phase = self.after(phase, pool);
        }
        self.ask_at = now + RETRY;
        let (worker, nonce) = (self.case.chain.worker(), self.nonce);
        let send = |(&to, (ask, tries)): (&Address, &mut (Ask, u32))| {
            *tries += 1;
            (to, Message::ask(worker, nonce, ask.clone()))
        };
        if self.has_ended() { Vec::new() } else { self.open.iter_mut().map(send).collect() }
    }

    pub fn poll_timeout(&self) -> Duration {
        if self.has_ended() { Duration::ZERO } else { self.ask_at }
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.phase, Phase::Ended(_))
    }

    /// After a handover that too is [`Choice::Blocked`], so that the log is looked at again.
    pub fn into_ending(self) -> Choice {
        if let Phase::Ended(choice) = self.phase { choice } else { Choice::Blocked }
    }

    /// Every question of that phase has been answered or given up.
    fn after(&mut self, phase: Phase, pool: &Pool) -> Phase {
        match phase {
            Phase::Probing(statuses) => match self.case.choose(&statuses, pool, &self.unfit) {
                Choice::Propose(proposal) => {
                    let Some(bulk) = proposal.preparation.clone() else {
                        return self.seal(proposal);
                    };
                    let ask = Ask::Prepare(self.case.chain.clone(), bulk, proposal.terms.clone());
                    self.ask_all(proposal.takers.clone(), ask);
                    Phase::Preparing(proposal)
                }
                other => Phase::Ended(other),
            },
            Phase::Preparing(proposal) => self.seal(proposal),
            Phase::Deciding(proposal, mut round) => {
                match round.progress() {
                    Progress::Sealed(fill) => round.fill(fill),
                    Progress::Filling => round.offer(),
                    _ => {}
                }
                self.go_on(proposal, round)
            }
            Phase::Spreading => Phase::Ended(Choice::Blocked),
            ended @ Phase::Ended(_) => ended,
        }
    }

    fn seal(&mut self, proposal: Box<Proposal>) -> Phase {
        if !proposal.can_succeed() {
            return Phase::Ended(Choice::Blocked);
        }
        let ballot = Ballot::above(proposal.sealed, self.nonce);
        let round = Round::of_member(proposal.plan.clone(), ballot);
        self.go_on(proposal, round.into())
    }

    fn go_on(&mut self, proposal: Box<Proposal>, round: Box<Round>) -> Phase {
        let progress = round.progress();
        if let Progress::Decided(handover) = progress {
            let chain = self.case.chain.clone().extended(handover);
            tracing::debug!(worker = %chain.worker(), to = ?proposal.takers, "handed a log over");
            self.ask_all([&self.present[..], &proposal.takers].concat(), Ask::learn(chain));
            return Phase::Spreading;
        }
        let has_stalled = self.step.replace(progress.clone()).as_ref() == Some(&progress);
        if has_stalled || matches!(progress, Progress::Failed(_)) {
            return Phase::Ended(Choice::Blocked);
        }
        let is_due = |to: &Address| progress != Progress::Filling || proposal.takers.contains(to);
        let requests = round.requests().into_iter().filter(|(to, _)| is_due(to));
        self.ask(requests.map(|(to, it)| (to, Ask::Request(it, proposal.terms.clone()))));
        Phase::Deciding(proposal, round)
    }

    /// A member that stays may lag, but no log goes to a newcomer that does not have it.
    fn give_up_on(&mut self, mirror: Address) {
        self.close(mirror);
        let is_newcomer = self.is_proposing() && !self.case.chain.newest().names(mirror);
        // A move for balance waits for the best newcomer.
        let is_optional = matches!(&self.phase, Phase::Preparing(it) if it.is_optional());
        self.unfit.extend((is_newcomer && !is_optional).then_some(mirror));
        if is_newcomer || matches!(self.phase, Phase::Probing(_)) {
            self.phase = Phase::Ended(Choice::Blocked);
        } else if let Phase::Preparing(proposal) = &mut self.phase {
            proposal.takers.retain(|&taker| taker != mirror);
        }
    }

    fn close(&mut self, mirror: Address) {
        self.open.remove(&mirror);
        if self.open.is_empty() {
            self.ask_at = Duration::ZERO;
        }
    }

    fn ask_all(&mut self, mirrors: Vec<Address>, ask: Ask) {
        self.ask(mirrors.into_iter().map(|mirror| (mirror, ask.clone())));
    }

    fn ask(&mut self, asks: impl Iterator<Item = (Address, Ask)>) {
        self.open = asks.map(|(mirror, ask)| (mirror, (ask, 0))).collect();
        self.nonce = self.nonce.wrapping_add(1);
    }
}
