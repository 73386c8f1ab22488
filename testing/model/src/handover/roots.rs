//! Two members are lost at some moment of a handover by mirrors, and the worker signs a new root.
//!
//! There is one ballot, since [`super::ballots`] has the rivals. A start that finds most of its set
//! lost asks every mirror, and founds a set that overrides the others unless one knows better.
//! It commits only once every mirror that had a copy has learnt of that set.

use crate::{Id, Set, search::require};
use stateright::{Model, Property};
use std::iter::successors;

pub const KEEPS_COMMITS: &str = "no commit lacks an earlier one that a mirror has kept";

const MIRRORS: usize = 5;
const STARTS: usize = 2;

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// The first members are A, B and C, of which A and B are lost.
    pub target: Set,
    pub founders: Set,
    pub second_start: SecondStart,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SecondStart {
    /// It follows the first, with its disk.
    OwnDisk,
    /// It follows the first with any disk, and no mirror is silent.
    HearsEveryMirror,
    /// It follows the first with any disk, and hears whichever mirrors it happens to.
    AnyDisk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A start asks only the members that it knows before it founds a set.
    AsksOnlySurvivors,
    /// A set that mirrors have handed over replaces the root.
    HandoverOverridesRoot,
    /// A root commits before the mirrors that had a copy have learnt of it.
    TellsOnlyFounders,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Tenure {
    #[default]
    First,
    Sealed,
    Handed,
    Root,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Seal(Id),
    Fill(Id),
    Decide,
    Learn(Id, Tenure),
    LoseTwo,
    Start { set: Tenure, base: Log },
    Ask(Id),
    Vote(Id),
    Append { start: u8, to: Id },
}

/// A log is known by the start that wrote its last entry, and each start has a higher term.
type Log = Option<u8>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    mirrors: [Mirror; MIRRORS],
    lost: Set,
    /// The members that have promised, and the best that they had.
    promises: (Set, Mirror),
    filled: Set,
    is_decided: bool,
    starts: [Start; STARTS],
    begun: u8,
    committed: Log,
    has_forked: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Mirror {
    tenure: Tenure,
    term: Log,
    log: Log,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Start {
    set: Tenure,
    base: Log,
    is_founding: bool,
    /// These have yet to show that they know of no later set or log.
    unasked: Set,
    /// Those that had a copy when they were asked.
    holders: Set,
    has_won: bool,
    /// Its votes, and then the copies of its entry.
    heard: Set,
}

impl Scenario {
    fn members(&self, set: Tenure) -> Set {
        match set {
            Tenure::First | Tenure::Sealed => Set::of("ABC"),
            Tenure::Handed => self.target,
            Tenure::Root => self.founders,
        }
    }

    fn overrides(&self, new: Tenure, old: Tenure) -> bool {
        match (new, old, self.flaw) {
            (Tenure::Handed, Tenure::Root, Some(Flaw::HandoverOverridesRoot)) => true,
            _ => new > old,
        }
    }
}

impl World {
    fn live(&self) -> Set {
        Set::from_iter((0..MIRRORS).map(Id)).without(self.lost)
    }

    fn exists(&self, set: Tenure) -> bool {
        set == Tenure::First
            || set == Tenure::Handed && self.is_decided
            || self.starts.iter().any(|it| it.has_won && it.set == set)
    }

    fn contains(&self, log: Log, prefix: Log) -> bool {
        let mut entries = successors(log, |&entry| self.starts[usize::from(entry)].base);
        prefix.is_none_or(|last| entries.any(|entry| entry == last))
    }

    fn take(&mut self, step: Step, rules: &Scenario) -> Option<()> {
        let absorb = |into: &mut Mirror, from: Mirror| {
            (into.log, into.term) = (into.log.max(from.log), into.term.max(from.term));
        };
        match step {
            Step::Seal(id) => {
                let mirror = &mut self.mirrors[id.0];
                require(mirror.tenure == Tenure::First && rules.members(mirror.tenure).has(id))?;
                mirror.tenure = Tenure::Sealed;
                self.promises.0.set(id, true);
                absorb(&mut self.promises.1, *mirror);
            }
            Step::Fill(id) => {
                require(self.promises.0.count() == 3 && rules.target.has(id))?;
                require(self.mirrors[id.0].tenure <= Tenure::Sealed)?;
                absorb(&mut self.mirrors[id.0], self.promises.1);
                self.filled.set(id, true);
            }
            Step::Decide => {
                require(self.filled == rules.target && self.lost.count() == 0)?;
                self.is_decided = true;
            }
            Step::Learn(id, set) => {
                require(self.exists(set) && rules.overrides(set, self.mirrors[id.0].tenure))?;
                let mirror = &mut self.mirrors[id.0];
                mirror.tenure = set;
                mirror.log.take_if(|_| set == Tenure::Handed && !rules.target.has(id));
            }
            Step::LoseTwo => {
                require(self.lost.count() == 0)?;
                self.lost = Set::of("AB");
                self.lost.ids().for_each(|id| self.mirrors[id.0] = Mirror::default());
                let is_kept = self.mirrors.iter().any(|it| self.contains(it.log, self.committed));
                self.committed.take_if(|_| !is_kept);
            }
            Step::Start { set, base } => return self.start(set, base, rules),
            Step::Ask(id) => {
                let has_copy = self.filled.has(id) || rules.members(Tenure::First).has(id);
                let (mirror, start) = (self.mirrors[id.0], self.latest()?);
                require(
                    mirror.tenure <= start.set.max(Tenure::Sealed) && mirror.log <= start.base,
                )?;
                start.unasked.set(id, false);
                start.holders.set(id, has_copy && start.is_founding);
            }
            Step::Vote(id) => return self.vote(id, rules),
            Step::Append { start, to } => return self.append(start, to, rules),
        }
        Some(())
    }

    fn latest(&mut self) -> Option<&mut Start> {
        self.starts[..usize::from(self.begun)].last_mut()
    }

    fn start(&mut self, set: Tenure, base: Log, rules: &Scenario) -> Option<()> {
        let (first, members) = (self.starts[0], rules.members(set));
        require(self.exists(set) && (base.is_none() || first.has_won && set >= first.set))?;
        require(rules.second_start != SecondStart::OwnDisk || base.is_some() == first.has_won)?;
        let is_founding = !members.has_majority(|id| !self.lost.has(id));
        let unasked = match is_founding {
            true if rules.flaw == Some(Flaw::AsksOnlySurvivors) => self.live().and(members),
            false if rules.second_start != SecondStart::HearsEveryMirror => Set::default(),
            _ => self.live(),
        };
        *self.starts.get_mut(usize::from(self.begun))? =
            Start { set, base, is_founding, unasked, ..Start::default() };
        self.begun += 1;
        Some(())
    }

    fn vote(&mut self, id: Id, rules: &Scenario) -> Option<()> {
        let (mirror, live, term) = (self.mirrors[id.0], self.live(), self.begun.checked_sub(1));
        let it = self.latest().filter(|it| !it.has_won && it.unasked.count() == 0)?;
        let members = rules.members(it.set);
        let has_say = match it.is_founding {
            true => members.or(rules.founders).has(id),
            false => members.has(id) && mirror.tenure == it.set,
        };
        require(has_say && mirror.log <= it.base)?;
        it.heard.set(id, true);
        let has_voted = |id| it.heard.has(id);
        if it.is_founding {
            if rules.founders.has_majority(has_voted) && members.and(live).ids().all(has_voted) {
                (it.has_won, it.heard, it.set) = (true, Set::default(), Tenure::Root);
            }
        } else if members.has_majority(has_voted) {
            (it.has_won, it.heard) = (true, Set::default());
        }
        self.mirrors[id.0].term = term;
        Some(())
    }

    fn append(&mut self, start: u8, id: Id, rules: &Scenario) -> Option<()> {
        let is_told = |id: Id| self.mirrors[id.0].tenure == Tenure::Root;
        let are_all_told = self.starts[usize::from(start)].holders.ids().all(is_told)
            || rules.flaw == Some(Flaw::TellsOnlyFounders);
        let (it, mirror) = (&mut self.starts[usize::from(start)], &mut self.mirrors[id.0]);
        let members = rules.members(it.set);
        require(it.has_won && members.has(id) && mirror.term <= Some(start))?;
        (mirror.term, mirror.log) = (Some(start), Some(start));
        if mirror.tenure == it.set && start + 1 == self.begun {
            it.heard.set(id, true);
            if members.has_majority(|id| it.heard.has(id)) && are_all_told {
                self.has_forked |= !self.contains(Some(start), self.committed);
                self.committed = Some(start);
            }
        }
        Some(())
    }
}

impl Model for Scenario {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        use {Step::*, Tenure::*};
        steps.extend([Decide, LoseTwo]);
        for set in [First, Handed, Root] {
            steps.extend([None, Some(0)].map(|base| Step::Start { set, base }));
        }
        for id in world.live().ids() {
            steps.extend([
                Seal(id),
                Fill(id),
                Learn(id, Handed),
                Learn(id, Root),
                Ask(id),
                Vote(id),
            ]);
            steps.extend((0..world.begun).map(|start| Append { start, to: id }));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        next.take(step, self)?;
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEEPS_COMMITS, |_, world: &World| !world.has_forked),
            Property::sometimes("a root commits after a decision", |_, world: &World| {
                let set = world.committed.map(|it| world.starts[usize::from(it)].set);
                world.is_decided && set == Some(Tenure::Root)
            }),
        ]
    }
}
