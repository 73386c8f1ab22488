//! Which outcomes two mirrors may serve when they return from an outage without the third.
//!
//! Meanwhile their host may have given them up, and a restored worker may have begun an epoch on the
//! best log that was left. Such a worker signs `interrupted` unless that log has the job's end.

use sealrun_model::search::{prove, violation};
use stateright::{Model, Property};

const AGREE: &str = "no mirror serves an outcome that a new epoch has replaced";

#[derive(Clone, Copy, PartialEq)]
enum Serves {
    Everything,
    WhatAllHeld,
}

struct Rules {
    serves: Serves,
    /// Whether the third may lose its disk too.
    loses_all: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    /// Which mirrors have the outcome. The first two will be away.
    holds: [bool; 3],
    has_note: bool,
    are_away: bool,
    is_worker_restored: bool,
    is_replaced: bool,
    is_served: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Copy(usize),
    Note,
    Outage,
    RestoreWorker,
    LoseThird,
    NewEpoch,
    Serve,
}

impl Model for Rules {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Note, Outage, RestoreWorker, LoseThird, NewEpoch, Serve]);
        steps.extend((0..3).map(Copy));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        let is_running = !world.are_away && !world.is_worker_restored;
        let is_committed = world.holds.iter().filter(|&&it| it).count() >= 2;
        match step {
            Step::Copy(to) if is_running => next.holds[to] = true,
            Step::Note if is_running && world.holds == [true; 3] => next.has_note = true,
            Step::Outage => next.are_away = true,
            Step::RestoreWorker => next.is_worker_restored = true,
            Step::LoseThird if self.loses_all && world.are_away => next.holds[2] = false,
            Step::NewEpoch if world.are_away => {
                next.is_replaced |= world.is_worker_restored && !world.holds[2];
            }
            Step::Serve if world.are_away && is_committed => {
                next.is_served |= self.serves == Serves::Everything || world.has_note;
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AGREE, |_, world: &World| !(world.is_served && world.is_replaced)),
            Property::sometimes("they serve", |_, world: &World| world.is_served),
        ]
    }
}

#[test]
fn what_every_member_has_held_is_not_replaced() {
    println!("{} states", prove(Rules { serves: Serves::WhatAllHeld, loses_all: false }));
}

#[test]
fn what_the_third_has_missed_can_be() {
    assert!(violation(Rules { serves: Serves::Everything, loses_all: false }, AGREE).is_some());
}

#[test]
fn anything_can_be_if_all_four_disks_go() {
    assert!(violation(Rules { serves: Serves::WhatAllHeld, loses_all: true }, AGREE).is_some());
}
