//! Two padded spellings of one key, which no guess at either finds from the other.
//!
//! Each is claimed under its own name and under the bare form that they share. [`super::keys`] shows
//! that a call applies once and in order, so here each is one step. A worker accepts a second
//! spelling only as a cancel, whose job ends at once.

use super::{STARTS_ONCE, only_if};
use stateright::{Model, Property};

pub const NO_ORPHAN: &str = "a worker with nothing in use or in doubt has no claim";

/// The names are each spelling's own, and then this one.
const BARE: usize = 2;

#[derive(Clone, Copy, Debug, Default)]
pub struct Scenario {
    pub flaw: Option<Flaw>,
}

/// A simpler rule, which the model must show to be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// As release 0.5.0 did.
    NoBareForm,
    /// The bare form is held, and never spent.
    SpendOnlyItsOwn,
    /// The bare form is freed with any key that comes to it.
    FreeUnderATwin,
    /// Only a key's own name is ever in doubt.
    KeepTheBareForm,
    /// An upload has only each key's own name.
    UploadOnlyItsOwn,
}

/// Most name a worker, and then a spelling or a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The request is then accepted if `true`, or has gone, as after a crash.
    Hold(usize, usize, bool),
    Spend(usize, usize),
    Start(usize, usize),
    Cancel(usize, usize),
    Settle(usize, usize),
    /// A new coordinator takes both workers' uploads.
    Census,
    /// An administrator frees the first worker's bare form, having been told that it is only held.
    FreeHeld,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    jobs: [[Job; 2]; 2],
    doubts: [[bool; 3]; 2],
    claims: [[Claim; 3]; 2],
    is_freed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Job {
    #[default]
    None,
    Queued,
    Cleared,
    Started,
    Cancelled,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Claim {
    #[default]
    None,
    Held,
    Spent,
}

impl Scenario {
    /// A spelling's names, under a rule that this flaw would break.
    fn names(&self, spelling: usize, flaw: Flaw) -> Vec<usize> {
        let lacks_bare = [Some(Flaw::NoBareForm), Some(flaw)].contains(&self.flaw);
        if lacks_bare { vec![spelling] } else { vec![spelling, BARE] }
    }
}

impl Job {
    fn consumes(self) -> bool {
        matches!(self, Self::Queued | Self::Cleared | Self::Started)
    }
}

impl World {
    fn take(&mut self, step: Step, rules: &Scenario) -> Option<()> {
        match step {
            Step::Hold(at, spelling, is_wanted) => {
                only_if(self.jobs[at][spelling] == Job::None)?;
                self.doubt(at, spelling, rules);
                if self.ask(at, rules.names(spelling, Flaw::NoBareForm), Claim::Held) && is_wanted {
                    let is_first = self.jobs[at][1 - spelling] == Job::None;
                    self.jobs[at][spelling] = if is_first { Job::Queued } else { Job::Cancelled };
                }
            }
            Step::Spend(at, spelling) => {
                only_if(self.jobs[at][spelling] == Job::Queued)?;
                match self.ask(at, rules.names(spelling, Flaw::SpendOnlyItsOwn), Claim::Spent) {
                    true => self.jobs[at][spelling] = Job::Cleared,
                    false => self.take(Step::Cancel(at, spelling), rules)?,
                }
            }
            Step::Start(at, spelling) => {
                only_if(self.jobs[at][spelling] == Job::Cleared)?;
                self.jobs[at][spelling] = Job::Started;
            }
            Step::Cancel(at, spelling) => {
                only_if(matches!(self.jobs[at][spelling], Job::Queued | Job::Cleared))?;
                self.jobs[at][spelling] = Job::Cancelled;
                self.doubt(at, spelling, rules);
            }
            Step::Settle(at, name) => {
                only_if(std::mem::take(&mut self.doubts[at][name]))?;
                let jobs =
                    if name == BARE { &self.jobs[at][..] } else { &self.jobs[at][name..=name] };
                let is_hasty =
                    rules.flaw == Some(Flaw::FreeUnderATwin) && jobs.contains(&Job::Cancelled);
                if is_hasty || !jobs.iter().any(|job| job.consumes()) {
                    self.claims[at][name] = Claim::None;
                }
            }
            Step::Census => {
                self.claims = Default::default();
                for (at, spelling) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
                    for name in rules.names(spelling, Flaw::UploadOnlyItsOwn) {
                        if self.jobs[at][spelling].consumes() {
                            self.claims[at][name] = Claim::Spent;
                        }
                    }
                }
            }
            Step::FreeHeld => {
                only_if(self.claims[0][BARE] == Claim::Held)?;
                self.is_freed = true;
            }
        }
        Some(())
    }

    fn doubt(&mut self, at: usize, spelling: usize, rules: &Scenario) {
        for name in rules.names(spelling, Flaw::KeepTheBareForm) {
            self.doubts[at][name] = true;
        }
    }

    /// The coordinator rules on each name alone.
    fn ask(&mut self, at: usize, names: Vec<usize>, wanted: Claim) -> bool {
        let mut has_all = true;
        for name in names {
            let is_freed = self.is_freed && name == BARE;
            let is_taken = self.claims[1 - at][name] >= wanted && !(is_freed && at == 1);
            match is_taken || is_freed && at == 0 {
                true => has_all = false,
                false => self.claims[at][name] = self.claims[at][name].max(wanted),
            }
        }
        has_all
    }

    fn has_orphan(&self, at: usize) -> bool {
        !self.jobs[at].iter().any(|job| job.consumes())
            && self.doubts[at] == [false; 3]
            && self.claims[at] != [Claim::None; 3]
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
        for (at, spelling) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            steps.extend([true, false].map(|is_wanted| Hold(at, spelling, is_wanted)));
            steps.extend([Spend, Start, Cancel, Settle].map(|step| step(at, spelling)));
        }
        steps.extend([Settle(0, BARE), Settle(1, BARE), Census, FreeHeld]);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take(step, self)?;
        (next != *world).then_some(next)
    }

    /// The promises, and then what a search must have met for its pass to count.
    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(STARTS_ONCE, |_, it: &World| {
                it.jobs.as_flattened().iter().filter(|&&job| job == Job::Started).count() <= 1
            }),
            Property::always(NO_ORPHAN, |_, it: &World| !it.has_orphan(0) && !it.has_orphan(1)),
            Property::sometimes("a cancelled key runs elsewhere, respelt", |_, it: &World| {
                it.jobs[0][0] == Job::Cancelled && it.jobs[1][1] == Job::Started
            }),
            Property::sometimes("a twin is cancelled beside a queued job", |_, it: &World| {
                it.jobs[0] == [Job::Queued, Job::Cancelled]
            }),
        ]
    }
}
