//! An exhaustive model of two workers that claim one key on three mirrors.
//!
//! It follows `crates/worker/src/machine/claims`, and shares no code with it. The journal is what
//! the other model shows it to be: a commit is one step, which only a worker's newest copy can take.
//! An older copy goes on with its round. A query and its answer are one step, and no step is forced.

use stateright::{Checker, HasDiscoveries, Model, Property};

pub const STARTS_ONCE: &str = "the key starts at most once in the fleet";
pub const NEVER_WILL: &str = "a cancel is confirmed only of a key that has not started";
pub const NO_ORPHAN: &str = "a worker that holds nothing and doubts nothing has no live claim";
pub const ONE_WINS: &str = "two that race do not both lose";

/// The disks: three, and the one that replaces the first.
const NEW_DISK: usize = 3;
/// The processes: one of each worker, and a later copy of the first.
const CLONE: usize = 2;

#[derive(Clone, Copy, Debug, Default)]
pub struct Scenario {
    /// How many stamps each worker may use.
    pub stamps: [u8; 2],
    pub wipe: bool,
    /// Whether the first worker restarts, is restored or is cloned, at any moment.
    pub clone: bool,
    pub cancel: bool,
    /// Whether a worker may stop waiting for a rival's intent, at any moment.
    pub impatience: bool,
    pub flaw: Option<Flaw>,
}

/// A simpler rule, which the model must show to be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A worker takes at once.
    NoIntent,
    /// The answers to a take are not looked at.
    BlindTake,
    /// A new disk answers before it has read the others.
    VoteAtOnce,
    /// A mirror answers a query that counts a disk whose successor has read it.
    CountLostDisk,
    /// A free overrules every claim of its worker, whatever their stamps.
    NoStamps,
    /// A claim is freed as soon as the outcome is in the log.
    FreeBeforeCommit,
    /// A worker claims with no record of that.
    NoClaimingRecord,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Commits *claiming*.
    Claim(usize),
    Ask(usize, usize),
    /// Learns of the new disk, and begins its round again.
    Relist(usize),
    Judge(usize),
    JudgeImpatiently(usize),
    Accept(usize),
    Start(usize),
    Cancel(usize),
    /// Frees a claim that is in doubt.
    Free(usize),
    TakeOver,
    Wipe,
    Refill(usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Kind {
    Intend,
    Take,
    #[default]
    Free,
}

/// A stamp, and what it says.
type Claim = (u8, Kind);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    disks: [[Claim; 2]; 4],
    is_wiped: bool,
    /// Which disks the new one has read.
    is_read: [bool; 3],
    journals: [Journal; 2],
    processes: [Process; 3],
    is_cloned: bool,
    starts: u8,
    has_lied: bool,
    has_withdrawn: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Journal {
    seq: u8,
    is_in_doubt: bool,
    job: Job,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Job {
    #[default]
    None,
    Accepted,
    Started,
    Cancelled,
    Conflict,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Process {
    #[default]
    Idle,
    /// With no claim, it only looks.
    Asking(Option<Claim>, Round),
    Won,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Round {
    counts_new_disk: bool,
    answered: [bool; 4],
    rival: Claim,
}

impl Scenario {
    /// Returns the number of states, and the steps that break one of these promises.
    pub fn check(self, promises: &[&'static str]) -> (usize, Option<Vec<Step>>) {
        let until = HasDiscoveries::AnyOf(promises.iter().copied().collect());
        let checker = self.checker().finish_when(until).spawn_bfs().join();
        let violation = promises.iter().find_map(|it| Some(checker.discovery(it)?.into_actions()));
        for hope in self.properties().iter().skip(4).filter(|_| violation.is_none()) {
            assert!(checker.discovery(hope.name).is_some(), "never seen: {}", hope.name);
        }
        (checker.unique_state_count(), violation)
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}

impl World {
    fn take(&mut self, step: Step, rules: &Scenario) -> Option<()> {
        let only_if = |holds: bool| holds.then_some(());
        match step {
            Step::Claim(at) => {
                only_if(self.processes[at] == Process::Idle && self.job(at)? == Job::None)?;
                let stamp = self.stamp(at, rules)?;
                self.journals[at % 2].is_in_doubt |= !rules.has(Flaw::NoClaimingRecord);
                let first = if rules.has(Flaw::NoIntent) { Kind::Take } else { Kind::Intend };
                self.begin(at, Some((stamp, first)), false);
            }
            Step::Ask(at, disk) => self.ask(at, disk, rules)?,
            Step::Relist(at) => {
                let Process::Asking(claim, round) = self.processes[at] else { return None };
                only_if(self.is_wiped && !round.counts_new_disk)?;
                self.begin(at, claim, true);
            }
            Step::Judge(at) => self.judge(at, false, rules)?,
            Step::JudgeImpatiently(at) => {
                only_if(rules.impatience).and(self.judge(at, true, rules))?
            }
            Step::Accept(at) => {
                only_if(self.processes[at] == Process::Won && self.job(at)? == Job::None)?;
                let journal = &mut self.journals[at % 2];
                (journal.job, journal.is_in_doubt) = (Job::Accepted, false);
                self.processes[at] = Process::Idle;
            }
            Step::Start(at) => {
                only_if(self.job(at)? == Job::Accepted)?;
                (self.journals[at % 2].job, self.starts) = (Job::Started, self.starts + 1);
            }
            Step::Cancel(at) if rules.has(Flaw::FreeBeforeCommit) => {
                only_if(self.job(at)? == Job::Accepted && !self.is_cloned && at == 0)?;
                // The process ends before the outcome commits.
                self.begin(at, Some((self.journals[0].seq + 1, Kind::Free)), false);
                self.is_cloned = true;
            }
            Step::Cancel(at) => {
                only_if(rules.cancel && self.job(at)? == Job::Accepted)?;
                let journal = &mut self.journals[at % 2];
                (journal.job, journal.is_in_doubt) = (Job::Cancelled, true);
                self.has_lied |= self.starts > 0;
            }
            Step::Free(at) => {
                let is_idle =
                    matches!(self.processes[at], Process::Idle | Process::Asking(None, _));
                only_if(is_idle && self.job(at).is_some() && self.journals[at % 2].is_in_doubt)?;
                let stamp = self.stamp(at, rules)?;
                self.begin(at, Some((stamp, Kind::Free)), false);
            }
            Step::TakeOver => self.is_cloned |= rules.clone,
            Step::Wipe => {
                only_if(rules.wipe)?;
                (self.is_wiped, self.disks[0]) = (true, Default::default());
            }
            Step::Refill(from) => {
                only_if(self.is_wiped && from != 0)?;
                self.is_read[from] = true;
                for worker in 0..2 {
                    let claim = self.disks[from][worker];
                    self.merge(NEW_DISK, worker, claim, rules);
                }
            }
        }
        Some(())
    }

    /// `None` unless this process can commit.
    fn job(&self, at: usize) -> Option<Job> {
        (at == 1 || (at == CLONE) == self.is_cloned).then_some(self.journals[at % 2].job)
    }

    fn stamp(&mut self, at: usize, rules: &Scenario) -> Option<u8> {
        let journal = &mut self.journals[at % 2];
        journal.seq += 1;
        (journal.seq <= rules.stamps[at % 2]).then_some(journal.seq)
    }

    fn begin(&mut self, at: usize, claim: Option<Claim>, counts_new_disk: bool) {
        self.processes[at] = Process::Asking(claim, Round { counts_new_disk, ..Round::default() });
    }

    fn merge(&mut self, disk: usize, worker: usize, claim: Claim, rules: &Scenario) {
        let held = &mut self.disks[disk][worker];
        let overrules = rules.has(Flaw::NoStamps) && claim.1 == Kind::Free && claim.0 > 0;
        *held = if overrules { claim } else { claim.max(*held) };
    }

    fn ask(&mut self, at: usize, disk: usize, rules: &Scenario) -> Option<()> {
        let Process::Asking(claim, mut round) = self.processes[at] else { return None };
        let has_vote = self.is_read[1] && self.is_read[2] || rules.has(Flaw::VoteAtOnce);
        let answers = match disk {
            0 => !self.is_wiped,
            NEW_DISK => round.counts_new_disk && has_vote,
            _ => round.counts_new_disk || !self.is_read[disk] || rules.has(Flaw::CountLostDisk),
        };
        (answers && !round.answered[disk]).then_some(())?;
        claim.into_iter().for_each(|claim| self.merge(disk, at % 2, claim, rules));
        round.answered[disk] = true;
        if claim.is_none_or(|claim| claim.1 != Kind::Free) {
            round.rival = round.rival.max(self.disks[disk][1 - at % 2]);
        }
        self.processes[at] = Process::Asking(claim, round);
        Some(())
    }

    fn judge(&mut self, at: usize, is_impatient: bool, rules: &Scenario) -> Option<()> {
        let Process::Asking(claim, round) = self.processes[at] else { return None };
        (round.answered.iter().filter(|&&it| it).count() >= 2).then_some(())?;
        let rival = match (claim, round.rival.1) {
            (Some((_, Kind::Take)), _) if rules.has(Flaw::BlindTake) => Kind::Free,
            (Some((_, Kind::Take)), Kind::Intend) => Kind::Free,
            (_, Kind::Intend) if is_impatient => Kind::Free,
            (_, rival) => rival,
        };
        self.processes[at] = Process::Idle;
        let leads = self.job(at).is_some();
        let journal = &mut self.journals[at % 2];
        match (claim, rival) {
            (Some((_, Kind::Free)), _) => journal.is_in_doubt &= !leads,
            (Some((stamp, Kind::Intend)), Kind::Free) => {
                self.begin(at, Some((stamp, Kind::Take)), round.counts_new_disk);
            }
            (Some((_, Kind::Take)), Kind::Free) => self.processes[at] = Process::Won,
            // The first worker has the lower address.
            (Some((_, Kind::Intend)), Kind::Intend) if at != 1 => {
                self.begin(at, claim, round.counts_new_disk);
            }
            (None, Kind::Take) if leads => journal.job = Job::Conflict,
            (None, Kind::Free | Kind::Take) => {}
            _ => {
                self.has_withdrawn = true;
                self.begin(at, None, round.counts_new_disk);
            }
        }
        Some(())
    }

    /// Disks that cannot be wiped are alike, so one order of them stands for all. A step's number
    /// for a disk is therefore its place in that order.
    fn sort_disks(&mut self, rules: &Scenario) {
        let answered = |process: Process, disk: usize| matches!(process, Process::Asking(_, round) if round.answered[disk]);
        let mut order = [0, 1, 2];
        order[usize::from(rules.wipe)..].sort_by_key(|&disk| {
            (self.disks[disk], self.is_read[disk], self.processes.map(|it| answered(it, disk)))
        });
        let old = self.clone();
        for (to, from) in order.into_iter().enumerate() {
            (self.disks[to], self.is_read[to]) = (old.disks[from], old.is_read[from]);
            for (process, &was) in self.processes.iter_mut().zip(&old.processes) {
                if let Process::Asking(_, round) = process {
                    round.answered[to] = answered(was, from);
                }
            }
        }
    }

    fn has_orphan(&self, worker: usize) -> bool {
        let Journal { is_in_doubt, job, .. } = self.journals[worker];
        let newest = self.disks.iter().map(|disk| disk[worker]).max().unwrap_or_default();
        let leader = if worker == 0 && self.is_cloned { CLONE } else { worker };
        let is_busy = is_in_doubt || self.processes[leader] != Process::Idle;
        !is_busy && !matches!(job, Job::Accepted | Job::Started) && newest.1 != Kind::Free
    }
}

impl Model for Scenario {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        use Step::*;
        for at in 0..3 {
            let own = [Claim, Relist, Judge, JudgeImpatiently, Accept, Start, Cancel, Free, Refill];
            steps.extend(own.map(|step| step(at)));
            steps.extend((0..4).map(|disk| Ask(at, disk)));
        }
        steps.extend([TakeOver, Wipe]);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take(step, self)?;
        next.sort_disks(self);
        (next != *world).then_some(next)
    }

    /// The promises, and then what a search must have met for its pass to count.
    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(STARTS_ONCE, |_, world: &World| world.starts <= 1),
            Property::always(NEVER_WILL, |_, world: &World| !world.has_lied),
            Property::always(NO_ORPHAN, |_, it: &World| !it.has_orphan(0) && !it.has_orphan(1)),
            Property::always(ONE_WINS, |_, world: &World| {
                world.journals.iter().any(|journal| journal.job != Job::Conflict)
            }),
            Property::sometimes("a contested key starts", |_, world: &World| {
                world.has_withdrawn && world.starts == 1
            }),
            Property::sometimes("a freed key starts elsewhere", |rules: &Self, world: &World| {
                !rules.cancel || world.starts == 1 && world.journals[0].job == Job::Cancelled
            }),
            Property::sometimes("the new disk holds a winner", |rules: &Self, world: &World| {
                !rules.wipe || world.starts == 1 && world.disks[NEW_DISK][0].1 == Kind::Take
            }),
        ]
    }
}
