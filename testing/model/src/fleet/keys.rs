//! Two workers hold, spend and free one key at one coordinator, any number of times.
//!
//! The relay may drop, delay and repeat every call and answer. Turns and calls' numbers are random
//! and never recur, so the model keeps only whether each is the present one. There are no timers:
//! a go-ahead lasts for ever, and nothing that holds here rests on its expiry.

use super::{STARTS_ONCE, only_if};
use stateright::{Model, Property};

pub const NO_ORPHAN: &str = "a worker that has no job and no doubt holds no key";
pub const STAYS_OUT: &str = "no job that asks after its user's revocation starts";

/// The processes are each worker's newest, and then the copy that the first has superseded.
const OLD_COPY: usize = 2;
const OPS: [Op; 4] = [Op::Hold, Op::Spend, Op::Release, Op::Free];

#[derive(Clone, Copy, Debug, Default)]
pub struct Scenario {
    /// Whether the first worker restarts, is restored or is cloned, at any moment.
    pub copies_worker: bool,
    /// The same for the coordinator's host.
    pub copies_host: bool,
    /// Whether the first worker and all its mirrors go back to before a job that has run.
    pub goes_back: bool,
    /// Whether an administrator frees the first worker's key. A second start is then their care,
    /// unless they are told that it was only held.
    pub frees: bool,
    pub revokes: bool,
    pub flaw: Option<Flaw>,
}

/// A simpler rule, which the model must show to be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The host answers, and loses the record in a crash.
    AnswerBeforeCommit,
    /// A call that changes nothing is answered with no commit.
    RepeatWithoutCommit,
    /// A worker frees a key, and loses the job's end in a crash.
    FreeBeforeCommit,
    /// A worker asks for a key with no record of that.
    HoldWithoutDoubt,
    /// A call names only its worker, so an old one applies again.
    NoTurns,
    /// A worker uses a turn that it was told, with no commit in between.
    TurnWithoutCommit,
    /// An answer names only its worker, so an old one counts again.
    NoNumbers,
    /// A hold is enough to start.
    NoSpend,
    /// A silent worker's claim times out.
    ClaimsExpire,
    /// A standby rebuilds the table from mirrors, which hide its last entries.
    AutomaticFailover,
    /// An administrator is told what the claim was before the coordinator had the free.
    LookBeforeTheFree,
    /// A worker may hold a key that it has spent.
    HoldOwnSpentKey,
    /// Giving up a key that no job was accepted for undoes a spend too.
    ReleaseUndoesASpend,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Gets a request, and commits that its key is in doubt.
    Want(usize),
    /// Commits that the job never starts.
    Cancel(usize),
    /// Gives up its call, is told the turn, and commits.
    LearnTurn(usize),
    Send(usize, Op),
    Serve(usize),
    ServeAndCrash(usize),
    ServeFromOldHost(usize),
    Hear(usize),
    ReplayCall(usize, Op),
    ReplayAnswer(usize),
    Start(usize),
    CopyWorker,
    CopyHost,
    GoBack,
    Forget(usize),
    DeliverFree,
    TellAdministrator,
    Revoke,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Op {
    Hold,
    Spend,
    /// Of a key for which no job was accepted.
    Release,
    /// Of a key whose job never starts.
    Free,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    host: Host,
    old_host: Option<Host>,
    processes: [Process; 3],
    /// By worker and [`Op`], the calls that nobody awaits and the coordinator would still apply.
    stray_calls: [[bool; 4]; 2],
    /// Likewise, the consents that a worker would take for a later call's.
    stray_answers: [[bool; 4]; 2],
    is_copied: bool,
    has_gone_back: bool,
    is_told_unspent: bool,
    has_cancelled_a_spend: bool,
    starts: u8,
    has_let_in: bool,
}

/// What the coordinator has committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Host {
    claims: [Claim; 2],
    is_freed: bool,
    is_revoked: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Claim {
    #[default]
    None,
    Held,
    Spent,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    /// As committed. The rest is in memory.
    job: Job,
    has_turn: bool,
    call: Option<Call>,
    /// The spend that was granted.
    go_ahead: Option<Call>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Job {
    #[default]
    None,
    Wanted,
    Refused,
    Queued,
    Cancelled,
    Started,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Call {
    op: Op,
    has_turn: bool,
    follows_revocation: bool,
    /// Once it is answered, `has_turn` is about the next turn, which the answer brings.
    is_granted: Option<bool>,
}

impl Scenario {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}

impl Host {
    fn apply(&mut self, worker: usize, op: Op, rules: &Scenario) -> bool {
        let (own, mut rival) = (self.claims[worker], self.claims[1 - worker]);
        if self.is_freed && worker == 1 {
            rival = Claim::None;
        }
        let is_barred = self.is_revoked || self.is_freed && worker == 0;
        self.claims[worker] = match op {
            Op::Hold if own == Claim::Spent && !rules.has(Flaw::HoldOwnSpentKey) => return false,
            Op::Hold if rival == Claim::None => own.max(Claim::Held),
            Op::Spend if rival != Claim::Spent && !is_barred => Claim::Spent,
            Op::Hold | Op::Spend => return false,
            Op::Release if own == Claim::Spent && !rules.has(Flaw::ReleaseUndoesASpend) => own,
            Op::Release | Op::Free => Claim::None,
        };
        true
    }
}

impl World {
    fn take(&mut self, step: Step, rules: &Scenario) -> Option<()> {
        match step {
            Step::Want(at) => {
                only_if(self.processes[at].job == Job::None)?;
                self.processes[at].job = Job::Wanted;
            }
            Step::Cancel(at) => {
                self.has_cancelled_a_spend |= at == 0 && self.processes[at].go_ahead.is_some();
                self.processes[at].end_unstarted()?;
            }
            Step::LearnTurn(at) => {
                only_if(at != OLD_COPY || self.is_copied && rules.has(Flaw::TurnWithoutCommit))?;
                self.give_up_call(at);
                self.processes[at].has_turn = true;
            }
            Step::Send(at, op) => self.send(at, op, rules)?,
            Step::Serve(at) => self.serve(at, rules)?,
            Step::ServeAndCrash(at) => {
                let before = self.host;
                only_if(rules.has(Flaw::AnswerBeforeCommit))?;
                self.serve(at, rules)?;
                self.host = before;
            }
            Step::ServeFromOldHost(at) => {
                only_if(rules.has(Flaw::RepeatWithoutCommit))?;
                let (mut host, call) = (self.old_host?, self.processes[at].call.as_mut()?);
                (call.is_granted, call.has_turn) = (Some(host.apply(at, call.op, rules)), false);
                only_if(Some(host) == self.old_host)?;
            }
            Step::Hear(at) => self.processes[at].hear(at != OLD_COPY)?,
            Step::ReplayCall(worker, op) => {
                only_if(self.stray_calls[worker][op as usize])?;
                self.host.apply(worker, op, rules);
                self.draw_turn(worker, rules);
            }
            Step::ReplayAnswer(at) => {
                let call = self.processes[at].call.as_mut()?;
                only_if(self.stray_answers[at][call.op as usize])?;
                (call.is_granted, call.has_turn) = (Some(true), false);
            }
            Step::Start(at) => {
                let Process { job, go_ahead, .. } = &mut self.processes[at];
                only_if(*job == Job::Queued && (go_ahead.is_some() || rules.has(Flaw::NoSpend)))?;
                self.has_let_in |= go_ahead.take().is_some_and(|it| it.follows_revocation);
                (*job, self.starts) = (Job::Started, self.starts + 1);
            }
            Step::CopyWorker => {
                only_if(rules.copies_worker && !self.is_copied)?;
                let job = match self.processes[0].job {
                    Job::Wanted if rules.has(Flaw::HoldWithoutDoubt) => Job::None,
                    job => job,
                };
                (self.processes[OLD_COPY], self.is_copied) = (self.processes[0], true);
                self.processes[0] = Process { job, ..Process::default() };
            }
            Step::CopyHost => {
                only_if(rules.copies_host)?;
                // Otherwise it can answer nothing, since it cannot commit.
                self.old_host = rules.has(Flaw::RepeatWithoutCommit).then_some(self.host);
                (0..2).for_each(|worker| self.draw_turn(worker, rules));
            }
            Step::GoBack => {
                only_if(rules.goes_back && self.processes[0].job == Job::Started)?;
                self.give_up_call(0);
                (self.processes[0], self.has_gone_back) = (Process::default(), true);
            }
            Step::Forget(worker) => match rules.flaw? {
                Flaw::ClaimsExpire => self.host.claims[worker] = Claim::None,
                Flaw::AutomaticFailover => self.host = Host::default(),
                _ => return None,
            },
            Step::DeliverFree => self.host.is_freed = rules.frees,
            Step::TellAdministrator => {
                only_if(self.host.is_freed || rules.has(Flaw::LookBeforeTheFree))?;
                self.is_told_unspent |= self.host.claims[0] == Claim::Held;
            }
            Step::Revoke => self.host.is_revoked = rules.revokes,
        }
        Some(())
    }

    fn send(&mut self, at: usize, op: Op, rules: &Scenario) -> Option<()> {
        let process = &mut self.processes[at];
        only_if(process.call.is_none() && std::mem::take(&mut process.has_turn))?;
        only_if(match (process.job, op) {
            (Job::Queued, Op::Free) => rules.has(Flaw::FreeBeforeCommit),
            (Job::Wanted, Op::Hold) | (Job::Queued, Op::Spend) => true,
            (Job::Refused, Op::Release) | (Job::Cancelled, Op::Free) => true,
            _ => false,
        })?;
        let follows_revocation = op == Op::Spend && self.host.is_revoked;
        process.call = Some(Call { op, has_turn: true, follows_revocation, is_granted: None });
        Some(())
    }

    fn serve(&mut self, at: usize, rules: &Scenario) -> Option<()> {
        let call = self.processes[at].call.filter(|it| it.has_turn && it.is_granted.is_none())?;
        let (worker, op) = (at % 2, call.op as usize);
        let is_granted = self.host.apply(worker, call.op, rules);
        self.draw_turn(worker, rules);
        self.stray_calls[worker][op] |= rules.has(Flaw::NoTurns);
        self.stray_answers[worker][op] |= is_granted && rules.has(Flaw::NoNumbers);
        self.processes[at].call = Some(Call { is_granted: Some(is_granted), ..call });
        Some(())
    }

    fn draw_turn(&mut self, worker: usize, rules: &Scenario) {
        if rules.has(Flaw::NoTurns) {
            return;
        }
        self.stray_calls[worker] = Default::default();
        for process in self.processes.iter_mut().skip(worker).step_by(2) {
            process.has_turn = false;
            process.call.iter_mut().for_each(|call| call.has_turn = false);
        }
    }

    fn give_up_call(&mut self, at: usize) {
        if let Some(Call { op, has_turn: true, is_granted: None, .. }) =
            self.processes[at].call.take()
        {
            self.stray_calls[at % 2][op as usize] = true;
        }
    }

    fn has_orphan(&self, worker: usize) -> bool {
        let has_run = worker == 0 && self.has_gone_back;
        self.processes[worker].job == Job::None
            && self.host.claims[worker] != Claim::None
            && !has_run
    }
}

impl Process {
    fn hear(&mut self, can_commit: bool) -> Option<()> {
        let call = self.call.take()?;
        self.has_turn = call.has_turn;
        match (self.job, call.op, call.is_granted?) {
            _ if !can_commit => {}
            (Job::Wanted, Op::Hold, true) => self.job = Job::Queued,
            (Job::Queued, Op::Spend, true) => self.go_ahead = Some(call),
            (Job::Wanted, Op::Hold, false) | (Job::Queued, Op::Spend, false) => {
                self.end_unstarted()?;
            }
            (Job::Refused, Op::Release, _) | (Job::Cancelled, Op::Free, _) => self.job = Job::None,
            _ => {}
        }
        Some(())
    }

    fn end_unstarted(&mut self) -> Option<()> {
        self.job = match self.job {
            Job::Wanted => Job::Refused,
            Job::Queued => Job::Cancelled,
            _ => return None,
        };
        self.go_ahead = None;
        Some(())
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
        for worker in 0..2 {
            let own = [Want, Cancel, Start, ServeAndCrash, ServeFromOldHost, ReplayAnswer, Forget];
            steps.extend(own.map(|step| step(worker)));
            steps.extend(OPS.map(|op| ReplayCall(worker, op)));
        }
        for at in 0..=OLD_COPY {
            steps.extend([LearnTurn(at), Serve(at), Hear(at)]);
            steps.extend(OPS.map(|op| Send(at, op)));
        }
        steps.extend([CopyWorker, CopyHost, GoBack, DeliverFree, TellAdministrator, Revoke]);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take(step, self)?;
        (next != *world && next.starts <= 2).then_some(next)
    }

    /// The promises, and then what a search must have met for its pass to count.
    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(STARTS_ONCE, |_, it: &World| {
                it.starts <= 1 || it.host.is_freed && !it.is_told_unspent
            }),
            Property::always(NO_ORPHAN, |_, it: &World| !it.has_orphan(0) && !it.has_orphan(1)),
            Property::always(STAYS_OUT, |_, world: &World| !world.has_let_in),
            Property::sometimes("a spent key that never started moves", |_, it: &World| {
                it.has_cancelled_a_spend && it.processes[1].job == Job::Started
            }),
            Property::sometimes("a silent holder's key moves", |rules: &Self, it: &World| {
                let jobs = [0, 1].map(|at| it.processes[at].job);
                !rules.frees || jobs == [Job::Queued, Job::Started]
            }),
        ]
    }
}
