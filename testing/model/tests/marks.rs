//! One node that stops, reboots and is restored, and another that holds the ticket for its mark.
//!
//! The node confirms writes with the help of a third, so the holder need not hear of them. Messages
//! may be lost, late or repeated. A clone that takes the node's place is a restore.

use sealrun_model::search::{prove, violation};
use stateright::{Model, Property};

const IS_CURRENT: &str = "a node that a mark has vouched for has all that it confirmed";
const WRITES: u8 = 2;
const STOPS: u8 = 2;

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    /// The holder keeps the ticket once it has vouched.
    CountsTwice,
    /// A node that has its memo, or gets no answer, goes on without withdrawing the mark.
    NotWithdrawn,
    /// A stopping node serves until it exits.
    ServesAfterItsMark,
    /// The stopping node draws the ticket, so a late message has it held again.
    OwnTicket,
}

struct Rules {
    flaw: Option<Flaw>,
    restores: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    /// A bit for each write.
    writes: u8,
    mark: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Run {
    #[default]
    Serving,
    Stopping,
    Stopped,
    Redeeming,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    disk: Disk,
    snapshot: Option<Disk>,
    run: Run,
    confirmed: u8,
    stops: u8,
    restores: u8,
    /// The stop that the holder last heard of, and the ticket that it gave.
    held: Option<(u8, u8)>,
    tickets: u8,
    /// Whether the disk was current, when a mark last vouched for it.
    vouched: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Confirm,
    BeginStop,
    /// The holder hears of that stop.
    Hear(u8),
    SaveMark,
    Restart,
    Redeem {
        is_heard: bool,
    },
    GoOn,
    RestartHolder,
    TakeSnapshot,
    /// The disk that is taken out becomes the snapshot.
    Restore,
}

impl Model for Rules {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Confirm, BeginStop, SaveMark, Restart, GoOn, RestartHolder, TakeSnapshot]);
        steps.extend([Restore, Redeem { is_heard: true }, Redeem { is_heard: false }]);
        steps.extend((1..=world.stops).map(Hear));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let (mut next, has) = (*world, |flaw| self.flaw == Some(flaw));
        let start = |disk: Disk| if disk.mark.is_some() { Run::Redeeming } else { Run::Serving };
        let serves =
            world.run == Run::Serving || world.run == Run::Stopped && has(Flaw::ServesAfterItsMark);
        match (step, world.run) {
            (Step::Confirm, _) if serves && world.confirmed < WRITES => {
                next.disk.writes |= 1 << world.confirmed;
                next.confirmed += 1;
            }
            // A node that doubts its store keeps that doubt in its mark.
            (Step::BeginStop, Run::Serving) if world.stops < STOPS && world.is_current() => {
                (next.run, next.stops) = (Run::Stopping, world.stops + 1);
            }
            (Step::Hear(stop), _)
                if world.tickets <= STOPS && world.held.is_none_or(|it| it.0 != stop) =>
            {
                next.tickets += 1;
                next.held = Some((stop, if has(Flaw::OwnTicket) { stop } else { next.tickets }));
            }
            (Step::SaveMark, Run::Stopping) => {
                let (_, ticket) = world.held.filter(|(stop, _)| *stop == world.stops)?;
                (next.disk.mark, next.run) = (Some(ticket), Run::Stopped);
            }
            (Step::Restart, _) => next.run = start(world.disk),
            (Step::Redeem { is_heard }, Run::Redeeming) => {
                let counts = world.held.map(|it| it.1) == world.disk.mark;
                next.held.take_if(|_| counts && !has(Flaw::CountsTwice));
                if is_heard {
                    (next.disk.mark, next.run) = (None, Run::Serving);
                    next.vouched = counts.then(|| world.is_current());
                }
            }
            (Step::GoOn, Run::Redeeming) if has(Flaw::NotWithdrawn) => {
                (next.disk.mark, next.run) = (None, Run::Serving);
            }
            (Step::RestartHolder, _) => next.held = None,
            (Step::TakeSnapshot, _) => next.snapshot = Some(world.disk),
            (Step::Restore, _) if world.restores < self.restores => {
                (next.disk, next.snapshot) = (world.snapshot?, Some(world.disk));
                (next.run, next.restores) = (start(next.disk), world.restores + 1);
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IS_CURRENT, |_, world: &World| world.vouched != Some(false)),
            Property::sometimes("a mark vouches after a second stop", |_, world: &World| {
                world.vouched.is_some() && world.stops == STOPS && world.confirmed == WRITES
            }),
        ]
    }
}

impl World {
    fn is_current(&self) -> bool {
        self.disk.writes == (1 << self.confirmed) - 1
    }
}

#[test]
fn a_mark_vouches_for_no_restored_disk() {
    println!("{} states", prove(Rules { flaw: None, restores: 1 }));
}

#[test]
fn each_simpler_rule_vouches_for_one() {
    use Flaw::*;
    for flaw in [CountsTwice, NotWithdrawn, ServesAfterItsMark, OwnTicket] {
        assert!(violation(Rules { flaw: Some(flaw), restores: 1 }, IS_CURRENT).is_some());
    }
}

/// The node runs on an older disk, which knows of no mark, and then on the marked one. A real holder
/// drops the ticket when it hears from that run, so this takes a cut too.
#[test]
fn two_restores_that_the_holder_does_not_see_are_too_many() {
    assert!(violation(Rules { flaw: None, restores: 2 }, IS_CURRENT).is_some());
}
