//! What crosses a handover beside the log: a result, its deletion, a policy, and a left item.
//!
//! The model of ballots shows that there is one history and one next set, which was filled from some
//! sealed quorum. So a log is here only a length, and there is one proposer. The worker writes the
//! scenario's entries in order, a user leaves one item, and one reader asks for the result.
//!
//! A restored mirror counts as lost. Not covered: quotas, trims, and a check of the policy that has lost its majority.

use stateright::{Model, Property};

use crate::{Id, Set, search::require};

pub const RESULT_IS_KEPT: &str = "every majority has a committed result, until it is deleted";
pub const DELETION_ERASES: &str = "no mirror keeps a result whose deletion it has";
pub const LEFT_IS_FOUND: &str = "every majority has a request whose leaving was confirmed";
pub const CANCEL_HOLDS: &str = "no job starts after its left cancel was confirmed";
pub const POLICY_HOLDS: &str = "no read is served that began after a deletion or revocation";

const MAJORITY: usize = 2;

/// The first members are A, B and C.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scenario {
    pub target: Set,
    pub entries: &'static [Entry],
    /// Whether a user leaves a request or a cancel, which mirrors treat alike.
    pub leaves: bool,
    pub reads: bool,
    /// Whether any one disk may be lost, at any moment.
    pub loses_a_disk: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry {
    Result,
    Deletion,
    Revocation,
    Start,
}

/// A simpler rule, which the model must show to be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Results and left items come only from the member with the best log, which may be the witness.
    OnlyWhatTheBestLogHas,
    /// They are listed before the seal, and not again.
    ListedBeforeTheSeal,
    /// A member whose log is as good as the best gives its receipt without taking them.
    LevelMemberTakesNothing,
    /// A fill brings a result back to a member that has its deletion.
    UnionBeatsDeletion,
    /// A sealed member's receipt for an item counts like any other.
    LeftWhileSealed,
    /// It counts once a single member of the next set has the item.
    OneSuccessorKeeps,
    /// A user adds up receipts from members of both sets.
    ReceiptsOfBothSets,
    /// A member answers another's check of the policy without naming the set that it has signed for.
    SealedAnswersChecks,
    /// It overlooks its signature in its own check.
    SealedCountsItself,
    /// One member of the set that was signed for shows that this has yet to open.
    OneSuccessorWillDo,
    /// A member that knows of the next set answers a check for the old one from its log alone.
    ChecksNameNoSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Write,
    Append(Id),
    /// The witness gets a committed entry without its result.
    AppendBare(Id),
    Commit,
    WorkerMoves,
    Leave(Id),
    UserMoves,
    /// The proposer looks at what a member holds, so as to copy the bulk before it seals.
    Probe(Id),
    Seal(Id),
    Fill(Id),
    Sign(Id),
    Certify,
    Learn(Id),
    /// The reader asks this mirror, which begins a check of the policy.
    Read(Id),
    Check(Id),
    /// The check asks a member of the next set.
    CheckNext(Id),
    Lose(Id),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    mirrors: [Mirror; 6],
    lost: Set,
    is_handed_over: bool,
    worker: Worker,
    /// The user's receipts.
    leaving: Count,
    /// A sealed member gave one of them.
    is_left_late: bool,
    proposer: Proposer,
    read: Option<Read>,
    has_started_cancelled: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Mirror {
    knows_next: bool,
    is_sealed: bool,
    has_signed: bool,
    held: Held,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Held {
    entries: usize,
    result: bool,
    left: bool,
}

/// Replies from the members of one set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Count {
    in_next: bool,
    heard: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Worker {
    written: usize,
    committed: usize,
    appends: Count,
    /// A reply has said that an item waits.
    knows_of_left: bool,
    /// The item was confirmed before the last entry was written.
    should_know_of_left: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Proposer {
    probed: Set,
    sealed: Set,
    filled: Set,
    signed: Set,
    union: Held,
}

/// A read that began after the policy had forbidden it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Read {
    server: Id,
    /// Those that know of nothing against it.
    check: Count,
    /// One of them has signed for the next set.
    may_be_over: bool,
    /// The members of that set that have not learnt of it.
    unopened: Set,
}

impl Read {
    fn is_served(self, rules: &Scenario) -> bool {
        let enough = if rules.has(Flaw::OneSuccessorWillDo) { 1 } else { MAJORITY };
        self.check.is_majority() && (!self.may_be_over || self.unopened.count() >= enough)
    }
}

impl Count {
    fn is_majority(self) -> bool {
        self.heard.count() >= MAJORITY
    }
}

impl Scenario {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn members(&self, of_next: bool) -> Set {
        if of_next { self.target } else { Set::of("ABC") }
    }

    fn is_within(&self, entries: usize, entry: Entry) -> bool {
        self.entries[..entries].contains(&entry)
    }

    fn forbids_reads(&self, entries: usize) -> bool {
        self.is_within(entries, Entry::Deletion) || self.is_within(entries, Entry::Revocation)
    }
}

impl World {
    fn take(&mut self, step: Step, rules: &Scenario) -> Option<()> {
        match step {
            Step::Write => {
                let worker = &mut self.worker;
                require(
                    worker.written == worker.committed && worker.written < rules.entries.len(),
                )?;
                (worker.written, worker.appends.heard) = (worker.written + 1, Set::default());
                self.worker.should_know_of_left = self.is_left(rules);
            }
            Step::Append(id) => self.append(id, true, rules)?,
            Step::AppendBare(id) => {
                require(rules.is_within(self.worker.committed, Entry::Result))?;
                self.append(id, false, rules)?;
            }
            Step::Commit => {
                let worker = &mut self.worker;
                require(worker.appends.is_majority())?;
                worker.committed = worker.written;
                let starts =
                    rules.is_within(worker.committed, Entry::Start) && !worker.knows_of_left;
                self.has_started_cancelled |= starts && worker.should_know_of_left;
            }
            Step::WorkerMoves => {
                require(self.is_handed_over)?;
                self.worker.appends = Count { in_next: true, ..Count::default() };
            }
            Step::Leave(id) => {
                let in_next = self.leaving.in_next;
                let mirror = match in_next || rules.members(false).has(id) {
                    true => self.member(id, in_next, rules)?,
                    false => Some(&mut self.mirrors[id.0])
                        .filter(|it| self.is_left_late && !it.knows_next)?,
                };
                mirror.held.left = true;
                self.is_left_late |= mirror.is_sealed && !rules.has(Flaw::LeftWhileSealed);
                self.leaving.heard.set(id, true);
            }
            Step::UserMoves => {
                require(self.is_handed_over && !self.is_left(rules))?;
                self.is_left_late &= rules.has(Flaw::ReceiptsOfBothSets);
                let kept = rules.has(Flaw::ReceiptsOfBothSets).then_some(self.leaving.heard);
                self.leaving = Count { in_next: true, heard: kept.unwrap_or_default() };
            }
            Step::Probe(id) => {
                let held = self.member(id, false, rules)?.held;
                self.proposer.list(held, rules);
                self.proposer.probed.set(id, true);
            }
            Step::Seal(id) => self.seal(id, rules)?,
            Step::Fill(id) => self.fill(id, rules)?,
            Step::Sign(id) => {
                require(self.proposer.filled.count() >= MAJORITY)?;
                let mirror = self.member(id, false, rules)?;
                (mirror.is_sealed, mirror.has_signed) = (true, true);
                self.proposer.signed.set(id, true);
            }
            Step::Certify => {
                // Signatures matter only to reads.
                require(self.proposer.signed.count() >= MAJORITY || !rules.reads)?;
                require(self.proposer.filled.count() >= MAJORITY)?;
                self.is_handed_over = true;
                // It no longer matters who took part, and forgetting that saves states.
                (self.proposer.sealed, self.proposer.filled) = (rules.members(false), rules.target);
                self.proposer.signed = rules.members(false);
            }
            Step::Learn(id) => self.learn(id, rules)?,
            Step::Read(server) => {
                require(self.read.is_none() && rules.forbids_reads(self.worker.committed))?;
                let Mirror { knows_next, held, .. } = self.mirrors[server.0];
                require(held.result && !rules.forbids_reads(held.entries))?;
                let check = Count { in_next: knows_next, ..Count::default() };
                self.read =
                    Some(Read { server, check, may_be_over: false, unopened: Set::default() });
            }
            Step::Check(id) => self.check(id, rules)?,
            Step::CheckNext(id) => {
                require(rules.target.has(id) && !self.mirrors[id.0].knows_next)?;
                self.read.as_mut()?.unopened.set(id, true);
            }
            Step::Lose(id) => {
                require(self.lost.count() == 0)?;
                self.lost.set(id, true);
                self.mirrors[id.0] = Mirror::default();
            }
        }
        Some(())
    }

    /// Whether the user has been told that the item is left.
    fn is_left(&self, rules: &Scenario) -> bool {
        let among = |of_next| self.leaving.heard.and(rules.members(of_next)).count();
        let enough = if rules.has(Flaw::OneSuccessorKeeps) { 1 } else { MAJORITY };
        match self.is_left_late {
            true => among(false) >= MAJORITY && among(true) >= enough,
            false => self.leaving.is_majority(),
        }
    }

    fn learn(&mut self, id: Id, rules: &Scenario) -> Option<()> {
        require(self.is_handed_over)?;
        let held = if rules.target.has(id) { self.mirrors[id.0].held } else { Held::default() };
        self.mirrors[id.0] = Mirror { knows_next: true, held, ..Mirror::default() };
        Some(())
    }

    /// A call names its set, and brings the handover that led there.
    fn member(&mut self, id: Id, of_next: bool, rules: &Scenario) -> Option<&mut Mirror> {
        require(rules.members(of_next).has(id))?;
        if of_next {
            self.learn(id, rules)?;
        }
        Some(&mut self.mirrors[id.0]).filter(|it| it.knows_next == of_next)
    }

    fn append(&mut self, id: Id, is_whole: bool, rules: &Scenario) -> Option<()> {
        let Worker { written, appends, .. } = self.worker;
        let Mirror { is_sealed, held, .. } = self.member(id, appends.in_next, rules)?;
        require(!*is_sealed && written > 0)?;
        held.entries = written;
        held.result |= is_whole && rules.is_within(written, Entry::Result);
        held.result &= !rules.is_within(written, Entry::Deletion);
        self.worker.knows_of_left |= held.left;
        self.worker.appends.heard.set(id, true);
        Some(())
    }

    fn seal(&mut self, id: Id, rules: &Scenario) -> Option<()> {
        let mirror = self.member(id, false, rules)?;
        let held = mirror.held;
        mirror.is_sealed = true;
        let proposer = &mut self.proposer;
        if proposer.filled.count() == 0 {
            match rules.has(Flaw::ListedBeforeTheSeal) {
                true => require(proposer.probed.has(id))?,
                false => proposer.list(held, rules),
            }
            proposer.union.entries = proposer.union.entries.max(held.entries);
            proposer.sealed.set(id, true);
        }
        Some(())
    }

    fn fill(&mut self, id: Id, rules: &Scenario) -> Option<()> {
        let (Proposer { sealed, union, .. }, mirror) = (self.proposer, &mut self.mirrors[id.0]);
        require(sealed.count() >= MAJORITY && rules.target.has(id) && !mirror.knows_next)?;
        mirror.is_sealed |= rules.members(false).has(id);
        let held = &mut mirror.held;
        if held.entries < union.entries
            || !mirror.is_sealed
            || !rules.has(Flaw::LevelMemberTakesNothing)
        {
            held.entries = held.entries.max(union.entries);
            held.left |= union.left;
            held.result |= union.result;
        }
        held.result &=
            !rules.is_within(held.entries, Entry::Deletion) || rules.has(Flaw::UnionBeatsDeletion);
        self.proposer.filled.set(id, true);
        Some(())
    }

    fn check(&mut self, id: Id, rules: &Scenario) -> Option<()> {
        let Read { server, check, .. } = self.read?;
        require(rules.members(check.in_next).has(id))?;
        require(
            self.member(id, check.in_next, rules).is_some() || rules.has(Flaw::ChecksNameNoSet),
        )?;
        let Mirror { has_signed, held, .. } = self.mirrors[id.0];
        let excuse =
            if id == server { Flaw::SealedCountsItself } else { Flaw::SealedAnswersChecks };
        require(!rules.forbids_reads(held.entries))?;
        let read = self.read.as_mut()?;
        read.check.heard.set(id, true);
        read.may_be_over |= has_signed && !rules.has(excuse);
        Some(())
    }

    /// Whether no majority of the newest set could answer without it.
    fn is_in_every_majority(&self, rules: &Scenario, has: fn(Held) -> bool) -> bool {
        let live = rules.members(self.is_handed_over).without(self.lost);
        live.ids().filter(|id| !has(self.mirrors[id.0].held)).count() < MAJORITY
    }
}

impl Proposer {
    fn list(&mut self, held: Held, rules: &Scenario) {
        if !rules.has(Flaw::OnlyWhatTheBestLogHas) {
            self.union.result |= held.result;
            self.union.left |= held.left;
        } else if self.sealed.count() == 0 || held.entries > self.union.entries {
            self.union = held;
        }
    }
}

impl Model for Scenario {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend([Step::Write, Step::Commit, Step::WorkerMoves, Step::Certify]);
        steps.extend(self.leaves.then_some(Step::UserMoves));
        for id in self.members(false).or(self.target).without(world.lost).ids() {
            steps.extend(
                [Step::Append, Step::AppendBare, Step::Seal, Step::Fill, Step::Learn]
                    .map(|it| it(id)),
            );
            steps.extend(self.has(Flaw::ListedBeforeTheSeal).then_some(Step::Probe(id)));
            steps.extend(self.leaves.then_some(Step::Leave(id)));
            steps.extend(self.loses_a_disk.then_some(Step::Lose(id)));
            if self.reads {
                steps.extend(
                    [Step::Sign, Step::Read, Step::Check, Step::CheckNext].map(|it| it(id)),
                );
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        next.take(step, self)?;
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(RESULT_IS_KEPT, |rules: &Self, world: &World| {
                !rules.is_within(world.worker.committed, Entry::Result)
                    || rules.is_within(world.worker.written, Entry::Deletion)
                    || world.is_in_every_majority(rules, |held| held.result)
            }),
            Property::always(DELETION_ERASES, |rules: &Self, world: &World| {
                let keeps = |it: Held| it.result && rules.is_within(it.entries, Entry::Deletion);
                !world.mirrors.iter().any(|it| keeps(it.held))
            }),
            Property::always(LEFT_IS_FOUND, |rules, world: &World| {
                !world.is_left(rules) || world.is_in_every_majority(rules, |held| held.left)
            }),
            Property::always(CANCEL_HOLDS, |_, world: &World| !world.has_started_cancelled),
            Property::always(POLICY_HOLDS, |rules, world: &World| {
                world.read.is_none_or(|it| !it.is_served(rules))
            }),
            Property::sometimes("a sealed set takes an item", |rules: &Self, world: &World| {
                !rules.leaves || world.is_left_late && world.is_left(rules)
            }),
            Property::sometimes("all of it happens", |rules: &Self, world: &World| {
                let Worker { committed, appends, .. } = world.worker;
                (committed == rules.entries.len() && appends.in_next && appends.is_majority())
                    && world.is_left(rules) == rules.leaves
                    && world.read.is_some_and(|it| it.check.heard.count() > 0) == rules.reads
            }),
        ]
    }
}
