//! One ballot: seal the old set, fill the new one, and collect signatures for it.

use super::worker::Start;
use super::world::{Log, MAJORITY, Members, Round, World};
use super::{Flaw, Proposers, Scenario, Step};
use crate::{Id, Set, search::require};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Proposer {
    phase: Phase,
    /// The one that it hands over.
    pub set: u8,
    is_worker: bool,
    needs_every_survivor: bool,
    /// It counts members that doubt.
    is_trusting: bool,
    /// It decides nothing more, though its calls can still arrive.
    has_ended: bool,
    round: Round,
    // The best of what the sealed members have said.
    log: Log,
    term: u8,
    signed: Option<u8>,
    target: Members,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Phase {
    #[default]
    Unused,
    Sealing,
    Filling,
    Signing,
    Certified,
}

impl Proposer {
    pub fn note_reboot(&mut self, members: Set) {
        if !matches!(self.phase, Phase::Unused | Phase::Certified) {
            self.round.rebooted = self.round.rebooted.or(members);
        }
    }

    pub fn note_that_the_worker_ended(&mut self) {
        self.has_ended |= self.is_worker;
    }
}

impl World {
    fn proposer(&mut self, ballot: u8) -> &mut Proposer {
        &mut self.proposers[usize::from(ballot)]
    }

    pub(super) fn target_of(&self, ballot: u8) -> Members {
        self.proposers[usize::from(ballot)].target
    }

    pub(super) fn proposer_steps(&self, rules: &Scenario, steps: &mut Vec<Step>) {
        for (ballot, it) in (0..).zip(&self.proposers[..rules.ballots]) {
            if it.phase == Phase::Unused {
                for set in 0..=if rules.first_set_only { 0 } else { self.newest } {
                    steps.push(Step::Open { ballot, set, by_worker: false });
                    if rules.proposers == Proposers::MirrorsOrWorker {
                        steps.push(Step::Open { ballot, set, by_worker: true });
                    }
                }
                continue;
            }
            let members = self.live(self.members(it.set), rules);
            steps.extend(members.ids().map(|by| Step::Seal { ballot, by }));
            for to in self.live(it.target.all, rules).ids() {
                steps.push(Step::Fill { ballot, to });
                steps.extend(rules.fills_in_parts.then_some(Step::FillInPart { ballot, to }));
            }
            if it.phase >= Phase::Signing {
                steps.extend(members.ids().map(|by| Step::Sign { ballot, by }));
            }
            match it.phase {
                _ if it.has_ended => {}
                Phase::Sealing if self.has_enough(it, rules) => {
                    steps.push(Step::Adopt { ballot });
                    steps.extend(
                        rules.targets.iter().map(|&target| Step::Choose { ballot, target }),
                    );
                }
                Phase::Filling => steps.push(Step::Offer { ballot }),
                Phase::Signing => steps.push(Step::Certify { ballot }),
                _ => {}
            }
        }
    }

    fn has_enough(&self, it: &Proposer, rules: &Scenario) -> bool {
        match it.needs_every_survivor {
            true => self.has_every_survivor(it.round, it.set, rules),
            false if it.is_trusting => it.round.heard.count() >= MAJORITY,
            false => self.has_quorum(it.round, it.set, rules),
        }
    }

    pub(super) fn open(
        &mut self,
        ballot: u8,
        set: u8,
        is_worker: bool,
        rules: &Scenario,
    ) -> Option<()> {
        if is_worker {
            self.starts.iter_mut().for_each(Start::end);
        }
        let mut log = None;
        if is_worker && rules.trusting_ballots > 0 {
            require(
                self.proposers.iter().filter(|it| it.is_worker).count() < rules.trusting_ballots,
            )?;
            log = Some(self.leaders_log(set)?);
            // Each of a leader's rounds ends the one before it, and outbids that.
            for (earlier, it) in (0..).zip(&mut self.proposers).filter(|(_, it)| it.is_worker) {
                require(earlier < ballot || rules.has(Flaw::LeaderForgetsBallot))?;
                require(it.phase != Phase::Certified)?;
                it.has_ended = true;
            }
        }
        if !is_worker && rules.first_set_only {
            let others =
                self.proposers.iter().filter(|it| it.phase != Phase::Unused && !it.is_worker);
            require(others.count() + rules.trusting_ballots < rules.ballots)?;
        }
        let is_mirror = !is_worker && rules.proposers != Proposers::Anybody;
        *self.proposer(ballot) = Proposer {
            phase: Phase::Sealing,
            set,
            is_worker,
            needs_every_survivor: is_mirror && !rules.has(Flaw::MajorityActsAlone),
            is_trusting: log.is_some(),
            log: log.filter(|_| !rules.has(Flaw::LeaderOffersNoLog)),
            term: self.position(log).0,
            round: self.new_round(set),
            ..Proposer::default()
        };
        Some(())
    }

    pub(super) fn seal(&mut self, ballot: u8, id: Id, rules: &Scenario) -> Option<()> {
        let mut it = *self.proposer(ballot);
        let mirror = self.reach(id, it.set, rules).filter(|it| !it.is_lost)?;
        require(Some(ballot) >= mirror.promised)?;
        mirror.is_sealed = true;
        mirror.promised = (!rules.has(Flaw::SignOnce)).then_some(ballot);
        let mirror = *mirror;
        if it.phase == Phase::Sealing && !it.round.rebooted.has(id) {
            let is_ignored = rules.has(Flaw::FirstLogIsCopied) && it.round.heard.count() > 0;
            if self.position(mirror.log) > self.position(it.log) && !is_ignored {
                it.log = mirror.log;
            }
            (it.term, it.signed) = (it.term.max(mirror.term), it.signed.max(mirror.signed));
            it.round.note(id, self.is_sure(id, it.set, rules));
            *self.proposer(ballot) = it;
        }
        Some(())
    }

    pub(super) fn choose(&mut self, ballot: u8, all: Set, rules: &Scenario) -> Option<()> {
        require(all.without(self.lost) == all)?;
        let it = self.proposer(ballot);
        require(it.signed.take().is_none() || rules.has(Flaw::NoAdoption))?;
        (it.phase, it.round, it.target.all) = (Phase::Filling, it.round.next(), all);
        Some(())
    }

    /// Whoever offered that set has filled it, and a copy from any sealed quorum will do.
    pub(super) fn adopt(&mut self, ballot: u8, rules: &Scenario) -> Option<()> {
        require(!rules.has(Flaw::NoAdoption))?;
        let signed = self.proposer(ballot).signed.take()?;
        let target = self.target_of(signed);
        let it = self.proposer(ballot);
        let round = it.round.next();
        *it = Proposer { phase: Phase::Signing, round, target, log: None, term: 0, ..*it };
        Some(())
    }

    pub(super) fn fill(&mut self, ballot: u8, id: Id, rules: &Scenario) -> Option<()> {
        let it = *self.proposer(ballot);
        let Some(&mut mut mirror) = self.reach(id, it.set, rules) else {
            (self.mirrors[id.0].log, self.mirrors[id.0].term) = (it.log, it.term);
            return require(rules.has(Flaw::LateFillIsTaken));
        };
        mirror.is_sealed |= self.members(it.set).has(id);
        mirror.lacks_copy = false;
        if !rules.has(Flaw::ReceiptBeforeCopy) && self.position(it.log) > self.position(mirror.log)
        {
            mirror.log = it.log;
        }
        if !rules.has(Flaw::TermNotCopied) {
            mirror.term = mirror.term.max(it.term);
        }
        self.mirrors[id.0] = mirror;
        if it.phase == Phase::Filling {
            self.proposer(ballot).target.filled.set(id, true);
            self.proposer(ballot).target.boots[id.0] = self.boots[id.0];
        }
        Some(())
    }

    pub(super) fn fill_in_part(&mut self, ballot: u8, id: Id, rules: &Scenario) -> Option<()> {
        let it = *self.proposer(ballot);
        let (mut mirror, part) = (*self.reach(id, it.set, rules)?, self.start(it.log?).base);
        require(self.position(it.log) > self.position(mirror.log))?;
        mirror.is_sealed |= self.members(it.set).has(id);
        mirror.term = mirror.term.max(it.term);
        if !self.contains(mirror.log, part) {
            mirror.log = part;
        }
        mirror.log.take_if(|_| rules.has(Flaw::FillClearsFirst));
        self.mirrors[id.0] = mirror;
        Some(())
    }

    pub(super) fn offer(&mut self, ballot: u8, rules: &Scenario) -> Option<()> {
        let it = self.proposer(ballot);
        let needed = if rules.leaves_one_unfilled { MAJORITY } else { it.target.all.count() };
        require(it.target.filled.count() >= needed).map(|()| it.phase = Phase::Signing)
    }

    pub(super) fn sign(&mut self, ballot: u8, id: Id, rules: &Scenario) -> Option<()> {
        let it = *self.proposer(ballot);
        let mut mirror = *self.reach(id, it.set, rules).filter(|it| !it.is_lost)?;
        if rules.has(Flaw::SignOnce) {
            require(mirror.signed.is_none_or(|earlier| self.target_of(earlier) == it.target))?;
        } else {
            require(Some(ballot) >= mirror.promised || rules.has(Flaw::BrokenPromise))?;
            mirror.promised = mirror.promised.max(Some(ballot));
        }
        (mirror.is_sealed, mirror.signed) = (true, Some(ballot));
        self.mirrors[id.0] = mirror;
        if it.phase == Phase::Signing {
            let is_sure = self.is_sure(id, it.set, rules) || rules.has(Flaw::DoubterSigns);
            self.proposer(ballot).round.note(id, is_sure);
        }
        Some(())
    }

    pub(super) fn certify(&mut self, ballot: u8, rules: &Scenario) -> Option<()> {
        let it = *self.proposer(ballot);
        let is_hasty = rules.has(Flaw::OneSignatureOpens) && it.round.heard.count() > 0;
        require(self.has_enough(&it, rules) || is_hasty)?;
        *self.proposer(ballot) =
            Proposer { phase: Phase::Certified, round: Round::default(), ..it };
        let next = &mut self.sets[usize::from(it.set) + 1];
        if self.newest == it.set {
            (self.newest, *next) = (it.set + 1, it.target);
        }
        self.has_two_successors |= *next != it.target;
        Some(())
    }
}
