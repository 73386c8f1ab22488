//! An exhaustive model of one small result on three members, of which one may be its witness.
//!
//! To the terms and changes of members in the main model, a witness is only a member that lags. So
//! this asks just one thing: once the outcome is committed, does every majority have its bytes, in
//! case the worker's disk dies while a member is down? Mirrors are wiped or restored one at a time.

use stateright::{Checker, Model, Property};

/// A further time at which results are withheld, which the search must show to be wrong.
#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    /// The witness stands in for a slow holder with the entry alone.
    BeforeCommit,
    /// A mirror that replaces a lost one is sent entries alone.
    FromNewcomer,
    /// So is one that was sent the entry before, and was then restored without it.
    OnResend,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Member {
    has_entry: bool,
    has_bytes: bool,
    was_sent: bool,
    has_confirmed: bool,
    /// It has lost its disk, and is not level yet.
    is_behind: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    members: [Member; 3],
    is_committed: bool,
    /// The members have changed since the entry was written.
    goes_whole: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Send { to: usize, whole: bool, arrives: bool },
    Confirm(usize),
    Commit,
    Replace(usize),
    Restore(usize),
}

struct Rules(Option<Flaw>);

impl Rules {
    fn may_withhold(&self, world: &World, to: usize) -> bool {
        let has = |flaw| self.0 == Some(flaw);
        (world.is_committed || has(Flaw::BeforeCommit))
            && (!world.goes_whole || has(Flaw::FromNewcomer))
            && (!world.members[to].was_sent || has(Flaw::OnResend))
    }
}

impl Model for Rules {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.push(Step::Commit);
        for to in 0..3 {
            steps.extend([Step::Confirm(to), Step::Replace(to), Step::Restore(to)]);
            for (whole, arrives) in [(true, true), (true, false), (false, true), (false, false)] {
                steps.push(Step::Send { to, whole, arrives });
            }
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        let is_sound = before.members.iter().all(|member| !member.is_behind);
        let lost = Member { is_behind: true, ..Member::default() };
        match step {
            Step::Send { to, whole, arrives } if whole || self.may_withhold(before, to) => {
                let member = &mut world.members[to];
                member.was_sent = true;
                if arrives && !member.has_entry {
                    (member.has_entry, member.has_bytes, member.is_behind) = (true, whole, false);
                }
            }
            Step::Confirm(at) => world.members[at].has_confirmed |= before.members[at].has_entry,
            Step::Commit if before.members.iter().filter(|it| it.has_confirmed).count() >= 2 => {
                world.is_committed = true
            }
            Step::Replace(at) if is_sound => (world.members[at], world.goes_whole) = (lost, true),
            // The worker may not be able to tell.
            Step::Restore(at) if is_sound && before.members[at].has_entry => {
                let Member { was_sent, has_confirmed, .. } = before.members[at];
                world.members[at] = Member { was_sent, has_confirmed, ..lost };
            }
            _ => return None,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "two members have the bytes, or one while a loss is made good",
                |_, world: &World| {
                    let counts = world.members.iter().filter(|it| it.has_bytes || it.is_behind);
                    !world.is_committed || counts.count() >= 2
                },
            ),
            Property::sometimes("a witness goes without them", |_, world: &World| {
                world.members.iter().any(|it| it.has_entry && !it.has_bytes)
            }),
        ]
    }
}

#[test]
fn every_majority_has_a_committed_result() {
    Rules(None).checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_simpler_rule_leaves_a_majority_without_it() {
    use Flaw::*;
    for flaw in [BeforeCommit, FromNewcomer, OnResend] {
        let rules = Rules(Some(flaw));
        let promise = rules.properties()[0].name;
        rules.checker().spawn_bfs().join().assert_any_discovery(promise);
    }
}
