//! An exhaustive model of one job under the journal's terms and changes of members.
//!
//! It follows `crates/journal` and uses its names, but shares no code with it. Start with
//! [`Step`], which lists all that can happen; `candidate.rs` and `leader.rs` hold the rules, and
//! `faults.rs` what goes wrong. Each [`Flaw`] swaps one rule for a simpler one that fails.
//!
//! What is simplified, and why that hides nothing:
//!
//! - A call and its reply are one step. No step is ever forced, so a lost reply is one that the
//!   worker does not act on, and what it has heard may be stale for ever.
//! - There are no timers: whatever a timeout allows is always allowed. So a leader that has lost a
//!   majority never waits for the rest, and nothing that holds here rests on noticing a pause.
//! - An entry is synced only when something relies on it. A restart may lose any of the rest.
//! - A new epoch begins only where the scenario asks for outcomes. It never starts the job, which
//!   belongs to the old one.
//!
//! Not covered: keys, clocks, chunks, liveness, a log that moves during the search before a new
//! epoch, and calls that outlive the process that made them.

mod candidate;
mod faults;
pub mod fleet;
pub mod handover;
mod leader;
mod log;
mod outcomes;
pub mod search;
mod supervisors;
mod symmetry;
mod world;

use stateright::{Checker, CheckerBuilder, Expectation, HasDiscoveries, Model, Property};

pub use log::{Id, Set};
pub use world::{Machine, Step, World};

/// The bounds of one search, and the faults that it may use.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// The first members. Other mirrors begin empty.
    pub members: Set,
    /// The search begins with a leader in term 1.
    pub last_term: u8,
    /// Whether the job is already accepted then, which makes a search far smaller.
    pub accepted: bool,
    /// How many changes of members may be announced, and the sets that they may lead to.
    pub changes: u8,
    pub targets: Vec<Set>,
    pub compactions: u8,
    /// Whether the worker's disk may be copied once, at any moment, to run beside the original.
    /// If the original never runs again that is a rollback; the copy may also be an empty disk.
    pub copy: bool,
    /// Whether the original stops for good when the copy starts, which leaves only a rollback.
    pub original_stops: bool,
    /// Mirrors that never answer, and are never known to be lost.
    pub silent: Set,
    /// How many mirrors may lose their disk and with it their address, or be forgotten by the host.
    pub wipes: u8,
    /// Whether one mirror may return to an earlier state, or to an empty one, under its address.
    pub mirror_rollback: bool,
    /// Whether that mirror doubts its store, and says so until a leader has brought it level.
    pub rollback_shows: bool,
    /// Whether its machine reboots too, so that it cannot tell the rollback from a power cut.
    pub reboot: bool,
    /// Whether the job ends, and its outcome is left on the mirrors.
    pub outcomes: bool,
    /// Whether tasks run under supervisors, and the worker's process can stop without them.
    pub supervisors: bool,
    /// The members of a new epoch, if one may begin.
    pub founders: Option<Set>,
    /// Whether all mirrors say whatever they like. They still cannot forge an entry.
    pub lies: bool,
    pub flaw: Option<Flaw>,
}

/// A simpler rule, which the model must show to be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The worker's own disk is enough.
    NoMirrors,
    /// A winner writes no record of its term, and counts copies of older entries.
    NoTermRecord,
    /// A worker takes its term from the mirrors alone.
    TermNotOnDisk,
    /// Within a term, the log that stores more entries is the better one.
    CompareStoredLength,
    /// A wiped mirror keeps its place, and is filled with no change of members.
    RefillInPlace,
    /// The task is spawned as soon as its start is in the log.
    StartBeforeCommit,
    /// The receipt leaves as soon as the acceptance is in the log.
    ReceiptBeforeCommit,
    /// The target takes over as soon as it is filled, with no entry that needs both sets.
    NoJointEntry,
    /// A retired mirror that joins again vouches for the log from the first entry that it gets.
    VouchWhileRefilled,
    /// A leader goes on without a majority as soon as one member is lost.
    GoOnAfterOneLoss,
    /// A start takes the vote of a restored mirror like any other.
    TrustRestoredMirror,
    /// A restored mirror stops saying so at the first entries that it is sent.
    LevelAtFirstAppend,
    /// A leader counts a restored mirror before it has heard from the other members again.
    CountRestoredMirror,
    /// A start does not ask whether the votes that it has collected still stand.
    NoRecount,
    /// A mirror hands out an outcome as soon as it has the entry.
    ServeOnAppend,
    /// The worker releases an outcome once a majority has it, though its own disk may not.
    ReleaseBeforeOwnSync,
    /// A mirror takes the release of an outcome whose entry it lacks.
    ReleaseWithoutEntry,
    /// A start is handed back by a supervisor that never used it, whichever one the start names.
    AnyHandoverCounts,
    /// A supervisor says what it has claimed while it can still claim more.
    HandOverUnsealed,
    /// A supervisor forgets a job as soon as its outcome is in the log.
    AcknowledgeBeforeCommit,
    /// A starting worker lets every task on its machine run on.
    SpareStrays,
}

/// What a search found.
pub struct Verdict {
    pub states: usize,
    /// The steps that break a promise.
    pub violation: Option<Vec<Step>>,
    /// What should have been possible and was not, which would make a pass worthless.
    pub never_seen: Vec<&'static str>,
}

pub const STARTS_ONCE: &str = "the job starts at most once";
pub const REFUSAL_HOLDS: &str = "a refused job is never accepted or started";
pub const ENDS_ONCE: &str = "no outcome that has left the worker is replaced";
pub const NO_STRAYS: &str = "no task runs on a machine that serves its outcome";
pub const MIRRORS_AGREE: &str = "no mirror hands out an outcome that the worker has replaced";

impl Default for Scenario {
    fn default() -> Self {
        Self {
            members: Set::of("ABC"),
            last_term: 2,
            accepted: false,
            changes: 0,
            targets: Vec::new(),
            compactions: 0,
            copy: false,
            original_stops: false,
            silent: Set::default(),
            wipes: 0,
            mirror_rollback: false,
            rollback_shows: false,
            reboot: false,
            outcomes: false,
            supervisors: false,
            founders: None,
            lies: false,
            flaw: None,
        }
    }
}

impl Scenario {
    /// Visits every state, breadth first, or stops when one of these promises is broken. With one
    /// thread the result is always the same, and its trace is a shortest one.
    pub fn check(self, promises: &[&'static str], threads: usize) -> Verdict {
        Verdict::of(self.search(promises, threads).spawn_bfs().join(), promises)
    }

    /// The same, depth first. Its traces are long, but it keeps only a hash of each state, and
    /// not a frontier of whole ones.
    pub fn check_frugally(self, promises: &[&'static str], threads: usize) -> Verdict {
        Verdict::of(self.search(promises, threads).spawn_dfs().join(), promises)
    }

    fn search(self, promises: &[&'static str], threads: usize) -> CheckerBuilder<Self> {
        let until = HasDiscoveries::AnyOf(promises.iter().copied().collect());
        self.checker().threads(threads).finish_when(until)
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}

impl Verdict {
    fn of(checker: impl Checker<Scenario>, promises: &[&'static str]) -> Self {
        let properties = checker.model().properties().into_iter();
        let hopes = properties.filter(|it| it.expectation == Expectation::Sometimes);
        let hopes = hopes.map(|property| property.name);
        Self {
            states: checker.unique_state_count(),
            violation: promises.iter().find_map(|p| Some(checker.discovery(p)?.into_actions())),
            never_seen: hopes.filter(|name| checker.discovery(name).is_none()).collect(),
        }
    }
}

impl Model for Scenario {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self)]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        world.conceivable_steps(self, steps);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take(step, self)?;
        (next != *world).then_some(next)
    }

    /// A receipt or a start that the journal forgets shows as one of the two broken promises,
    /// since the relay can always deliver the request again.
    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(STARTS_ONCE, |_, world: &World| world.starts <= 1),
            Property::always(REFUSAL_HOLDS, |_, world: &World| {
                !(world.told_refused && (world.told_accepted || world.starts > 0))
            }),
            Property::always(ENDS_ONCE, |_, world: &World| !world.outcome_replaced),
            Property::always(MIRRORS_AGREE, |rules, world: &World| !world.is_contradicted(rules)),
            Property::always(NO_STRAYS, |_, world: &World| !world.has_stray_task()),
            Property::sometimes(
                "a start is handed back and used",
                |rules: &Self, world: &World| {
                    let is_back =
                        |log: &log::Log| log.has_handed_back() && log.open_start().is_some();
                    !rules.supervisors || world.starts == 1 && world.logs().any(is_back)
                },
            ),
            Property::sometimes("a job outlives its worker", |rules: &Self, world: &World| {
                !(rules.supervisors && rules.outcomes) || world.logs().any(log::Log::has_adopted)
            }),
            Property::sometimes("a later term starts the job", |_, world: &World| {
                world.starts == 1 && world.logs().any(|log| log.term_of_start() > Some(1))
            }),
            Property::sometimes("a mirror serves an outcome", |rules: &Self, world: &World| {
                !rules.outcomes || world.mirrors.iter().any(|mirror| mirror.serves(rules).is_some())
            }),
            Property::sometimes("a new epoch ends the job", |rules: &Self, world: &World| {
                let ends = |log: &log::Log| log.has_new_epoch() && log.outcome().is_some();
                rules.founders.is_none() || world.told_outcome.is_some() && world.logs().any(ends)
            }),
            Property::sometimes("the members change", |scenario: &Self, world: &World| {
                scenario.targets.iter().all(|&target| target == scenario.members)
                    || world
                        .logs()
                        .flat_map(|l| l.manifest())
                        .any(|m| m.members != scenario.members)
            }),
        ]
    }
}
