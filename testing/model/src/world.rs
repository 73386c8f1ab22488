//! The state of everything, and the steps between states.

use std::collections::BTreeSet;

use crate::candidate::Candidate;
use crate::leader::Leader;
use crate::log::{Ballot, Entry, Id, Log, MIRRORS, Manifest, Outcome, Position, Record, Set};
use crate::search::require;
use crate::supervisors::Supervisor;
use crate::{Flaw, Scenario};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Machine {
    Original,
    Copy,
}

/// All that can happen. A rule that forbids a step returns `None` for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The machine crashes or is stopped, keeps this many entries, and bids for this term.
    Restart {
        machine: Machine,
        keep: usize,
        term: u8,
    },
    /// The same, but for the worker's process alone.
    RestartProcess {
        machine: Machine,
        keep: usize,
        term: u8,
    },
    /// A leader that was outbid on a minority bids again, without stopping.
    Rebid {
        machine: Machine,
        term: u8,
    },
    AskVote(Machine, Id),
    /// Has a majority's votes, and asks one mirror whether its own still stands.
    Recount(Machine, Id),
    /// Copies a mirror's log, up to this entry.
    Adopt(Machine, Id, usize),
    Win(Machine),
    /// Wins without a majority of the members, which are lost, and begins a new epoch.
    Found(Machine),

    /// Sends a mirror the log, up to this entry.
    Feed(Machine, Id, usize),
    /// Learns that a mirror is gone, or knows nothing.
    NoticeLoss(Machine, Id),
    Write(Machine, Record),
    SendReceipt(Machine),
    SendRefusal(Machine),
    /// Where there are supervisors, it only offers the job to its own.
    Spawn(Machine),
    SendOutcome(Machine),
    /// Lets a mirror hand out the outcome.
    Release(Machine, Id),
    /// Has heard of a restored mirror, and asks another whether it follows a rival.
    Consult(Machine, Id),
    /// Tells a restored mirror that it is level again.
    Level(Machine, Id),

    /// The machine's nth supervisor spawns the job. It may not have noticed that its worker is dead.
    Claim(Machine, usize),
    Exit(Machine, usize),
    /// It notices, destroys its offer, and writes down what it has claimed.
    HandOver(Machine, usize),
    /// The worker lets its supervisor forget the job.
    Acknowledge(Machine),

    Announce(Machine, Set),
    /// The announcement is agreed, so the newcomers may be filled.
    Authorise(Machine),
    CallOff(Machine),
    /// Appends the change's next entry: the joint one, or the last.
    Proceed(Machine),
    /// Lets a former member drop the log.
    Retire(Machine, Id),

    /// A second worker starts from the disk as it was at this entry, or from an empty one.
    StartCopy {
        keep: usize,
        term: u8,
    },
    Wipe(Id),
    BackUpMirror(Id),
    RollBackMirror,
    MirrorForgets(Id),
    /// Liars offer the nth log that they have ever seen.
    AdoptFromLiar(Machine, usize),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct World {
    pub(crate) workers: [Option<Worker>; 2],
    pub(crate) mirrors: [Mirror; MIRRORS],
    /// For each mirror, which of the scenario's sets it is in.
    pub(crate) kinds: [u8; MIRRORS],
    /// Wiped mirrors, which never answer again.
    pub(crate) gone: Set,
    pub(crate) backup: Option<(Id, Mirror)>,
    /// Every log that lying mirrors could offer.
    pub(crate) seen_by_liars: BTreeSet<Log>,
    pub(crate) budget: Budget,
    // What the world outside has seen.
    pub(crate) starts: u8,
    pub(crate) told_accepted: bool,
    pub(crate) told_refused: bool,
    /// The latest.
    pub(crate) told_outcome: Option<Outcome>,
    pub(crate) outcome_replaced: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Worker {
    pub log: Log,
    /// The entries up to here survive a crash.
    pub synced: usize,
    /// The last one that it bid for, synced before the bid.
    pub ballot: Ballot,
    pub role: Role,
    /// This process wrote the job's start, and has yet to spawn it.
    pub may_spawn: bool,
    /// This process has spawned the job, and has yet to write its outcome.
    pub is_running: bool,
    /// The ID of this process's supervisor, or the default where the scenario has none.
    pub process: Ballot,
    /// That one is the last.
    pub supervisors: Vec<Supervisor>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Candidate(Candidate),
    Leader(Leader),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Mirror {
    pub ballot: Ballot,
    pub log: Log,
    /// Where its log ended when it was retired, until it has been refilled that far.
    pub dropped: Option<Position>,
    pub restored: bool,
    pub released: Option<Outcome>,
}

/// How many more times each of these may happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Budget {
    pub changes: u8,
    pub compactions: u8,
    pub wipes: u8,
    pub mirror_rollbacks: u8,
}

pub(crate) fn spend(budget: &mut u8) -> Option<()> {
    budget.checked_sub(1).map(|left| *budget = left)
}

impl World {
    /// A leader in term 1, whose members all hold its log.
    pub(crate) fn new(scenario: &Scenario) -> Self {
        let ballot = Ballot { term: 1, candidate: 0 };
        let records = [Record::Manifest(Manifest::settled(scenario.members)), Record::Accepted];
        let synced = if scenario.accepted { 2 } else { 1 };
        let log = Log(records[..synced].iter().map(|&record| Entry { ballot, record }).collect());
        let mirror = |index| match scenario.members.has(Id(index)) {
            true => Mirror { ballot, log: log.clone(), ..Mirror::default() },
            false => Mirror::default(),
        };
        let sets = || {
            let others =
                [&scenario.members, &scenario.silent].into_iter().chain(&scenario.founders);
            scenario.targets.iter().chain(others)
        };
        let kind = |index| sets().fold(0, |bits, set| bits << 1 | u8::from(set.has(Id(index))));
        let role = Role::Leader(Leader::founding(scenario.members, synced));
        let first =
            scenario.supervisors.then(|| Supervisor { id: ballot, ..Supervisor::default() });
        let (process, supervisors) = (first.unwrap_or_default().id, Vec::from_iter(first));
        let worker = Worker {
            log: log.clone(),
            synced,
            ballot,
            role,
            may_spawn: false,
            is_running: false,
            process,
            supervisors,
        };
        Self {
            mirrors: std::array::from_fn(mirror),
            workers: [Some(worker), None],
            kinds: std::array::from_fn(kind),
            gone: Set::default(),
            backup: None,
            seen_by_liars: BTreeSet::new(),
            budget: Budget {
                changes: scenario.changes,
                compactions: scenario.compactions,
                wipes: scenario.wipes,
                mirror_rollbacks: scenario.mirror_rollback.into(),
            },
            starts: 0,
            told_accepted: scenario.accepted,
            told_refused: false,
            told_outcome: None,
            outcome_replaced: false,
        }
    }

    pub(crate) fn answers(&self, id: Id, rules: &Scenario) -> bool {
        !self.gone.has(id) && !rules.silent.has(id)
    }

    pub(crate) fn logs(&self) -> impl Iterator<Item = &Log> {
        self.workers.iter().flatten().map(|worker| &worker.log)
    }

    pub(crate) fn conceivable_steps(&self, scenario: &Scenario, steps: &mut Vec<Step>) {
        for (machine, worker) in [Machine::Original, Machine::Copy].into_iter().zip(&self.workers) {
            let Some(worker) = worker else { continue };
            let on_disk = match scenario.has(Flaw::TermNotOnDisk) {
                true => 0,
                false => worker.ballot.term.max(worker.log.last_term()),
            };
            // How far above its own term it bids depends on which mirrors it has heard from.
            for term in on_disk + 1..=scenario.last_term {
                let kept = worker.synced..=worker.log.last_seq();
                if scenario.supervisors {
                    steps.extend(kept.clone().map(|keep| Step::RestartProcess {
                        machine,
                        keep,
                        term,
                    }));
                }
                steps.extend(kept.map(|keep| Step::Restart { machine, keep, term }));
                // With no job in hand, a new bid is no different from a restart.
                if worker.has_job() && term > worker.ballot.term {
                    steps.push(Step::Rebid { machine, term });
                }
            }
            if scenario.supervisors {
                Self::supervisor_steps(machine, worker, steps);
            }
            match worker.role {
                Role::Candidate(_) => self.candidate_steps(machine, scenario, steps),
                Role::Leader(_) => worker.leader_steps(machine, scenario, steps),
            }
        }
        self.fault_steps(scenario, steps);
    }

    pub(crate) fn take(&mut self, step: Step, rules: &Scenario) -> Option<()> {
        match step {
            Step::RestartProcess { machine, keep, term } => {
                self.worker(machine)?.restart(machine, keep, term)
            }
            Step::Restart { machine, keep, term } => {
                self.worker(machine)?.lose_supervisors();
                self.worker(machine)?.restart(machine, keep, term)
            }
            Step::Rebid { machine, term } => self.worker(machine)?.bid(machine, term),
            Step::AskVote(machine, id) => self.ask_vote(machine, id, rules),
            Step::Recount(machine, id) => self.recount(machine, id, rules),
            Step::Adopt(machine, id, upto) => {
                let offered = self.mirrors[id.0].log.prefix(upto);
                self.worker(machine)?.adopt(offered, rules)
            }
            Step::AdoptFromLiar(machine, nth) => {
                let offered = self.seen_by_liars.iter().nth(nth)?.clone();
                self.worker(machine)?.adopt(offered, rules)
            }
            Step::Win(machine) => {
                let lost = self.lost();
                self.worker(machine)?.win(lost, rules)
            }
            Step::Found(machine) => self.found(machine, rules),

            Step::Feed(machine, id, upto) => self.feed(machine, id, upto, rules),
            Step::NoticeLoss(machine, id) => self.notice_loss(machine, id, rules),
            Step::Write(machine, record) => {
                if record == Record::Compacted {
                    spend(&mut self.budget.compactions)?;
                }
                self.worker(machine)?.write(record, rules)
            }
            Step::SendReceipt(machine) => {
                self.told_accepted = true;
                self.worker(machine)?.act_on(Record::Accepted, rules)
            }
            Step::SendRefusal(machine) => {
                self.told_refused = true;
                self.worker(machine)?.act_on(Record::Refused, rules)
            }
            Step::Spawn(machine) => {
                self.starts += u8::from(!rules.supervisors);
                let worker = self.worker(machine)?;
                require(std::mem::take(&mut worker.may_spawn))?;
                match worker.supervisors.last_mut() {
                    Some(own) => own.has_offer = true,
                    None => worker.is_running = rules.outcomes,
                }
                worker.act_on(Record::Started(worker.process), rules)
            }
            Step::Claim(..) | Step::Exit(..) | Step::HandOver(..) | Step::Acknowledge(_) => {
                self.supervise(step, rules)
            }
            Step::SendOutcome(machine) => self.send_outcome(machine, rules),
            Step::Release(machine, id) => self.release(machine, id, rules),
            Step::Consult(machine, id) => self.consult(machine, id),
            Step::Level(machine, id) => self.level(machine, id, rules),

            Step::Announce(machine, target) => {
                spend(&mut self.budget.changes)?;
                self.worker(machine)?.announce(target)
            }
            Step::Authorise(machine) => self.worker(machine)?.authorise(rules),
            Step::CallOff(machine) => self.worker(machine)?.call_off(),
            Step::Proceed(machine) => self.worker(machine)?.proceed(rules),
            Step::Retire(machine, id) => self.retire(machine, id, rules),

            fault => self.suffer(fault, rules),
        }
    }

    pub(crate) fn worker(&mut self, machine: Machine) -> Option<&mut Worker> {
        self.workers[machine as usize].as_mut()
    }
}

impl Worker {
    /// Whether it has anything that a restart would lose. It then bids as an incumbent.
    pub fn has_job(&self) -> bool {
        let is_supervised = self.supervisors.last().is_some_and(|it| it.has_offer || it.has_claim);
        self.may_spawn || self.is_running || is_supervised
    }

    pub fn is_leader(&self) -> bool {
        matches!(self.role, Role::Leader(_))
    }

    pub fn append(&mut self, record: Record) {
        self.log.0.push(Entry { ballot: self.ballot, record });
    }
}

impl Mirror {
    /// A mirror without entries can vouch for nothing, even if it has voted.
    pub fn knows(&self) -> bool {
        self.log.last_seq() > 0 && self.dropped.is_none()
    }

    pub fn vote(&mut self, ballot: Ballot) {
        if ballot.term > self.ballot.term {
            self.ballot = ballot;
        }
    }

    /// Only a winner sends anything but a vote, so the mirror takes an equal term as its own.
    pub fn follow(&mut self, ballot: Ballot) -> Option<()> {
        require(ballot.term >= self.ballot.term).map(|()| self.ballot = ballot)
    }

    /// Entries that it has are skipped, and one that conflicts replaces the whole suffix.
    pub fn append(&mut self, log: Log) {
        if !self.log.continues(&log) {
            self.log = log;
        }
        self.dropped.take_if(|dropped| (self.log.last_term(), self.log.last_seq()) >= *dropped);
    }
}
