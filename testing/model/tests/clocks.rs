//! An exhaustive model of worker time, as in the worker's `machine/time.rs`, and of one request.
//!
//! Time passes in whole units, each longer than the step that a worker takes unasked. The mirrors are
//! one clock, which stands for what most of them show. Either clock can be set to any skew at any
//! moment, and the worker can be off, suspended, or paused with its clock standing still.
//!
//! Not covered: the client's clock, which is right, mirrors that differ, and a journal that loses
//! its last entries.

use sealrun_model::search::{prove, violation};
use stateright::{Model, Property};

const LAST_TIME: i8 = 3;
const SKEWS: [i8; 5] = [-2, -1, 0, 1, 2];
const STEPS: u8 = 3;

const NEVER_LATE: &str = "no expired request starts, if one of the clocks never steps or stops";
const NEVER_AHEAD: &str = "one wrong clock never puts worker time ahead, unless the owner says so";
const NO_STALL: &str = "nothing waits once the clocks agree, or the owner has confirmed the time";
const TRUE_CARDS: &str = "a card is not stale while both clocks have always been right";

/// A simpler rule, which the search must show to be wrong.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// A step ahead of the worker's clock counts at once.
    BelieveOwnStep,
    /// So does one of the mirrors'.
    BelieveMirrorsStep,
    /// A step of the worker's clock that the mirrors do not show is no reason to wait.
    IgnoreOwnStep,
    /// Nor is one of the mirrors' that the worker's clock does not show.
    IgnoreMirrorsStep,
    /// A step that makes the clocks agree is forgiven, although that clock was never seen to go back.
    ForgiveAnyCorrection,
    /// It is counted, although it only undoes a step back.
    ForgiveNothing,
    /// It stays in dispute unless it undoes a step back.
    AwaitUnseenCorrections,
    /// The owner's word is taken to mean that this machine's clock is right.
    ConfirmOwnClock,
    /// The clock that lacked the confirmed time counts as set back, so that its correction is forgiven.
    ConfirmSetsBack,
    /// A job starts although the replies that commit it show that it came late.
    NoHold,
    /// A card is dated before the mirrors have been heard after a step.
    HastyCard,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Clock {
    skew: i8,
    has_failed: bool,
    /// What the worker adds to this clock to get worker time.
    lead: i8,
    /// How far the worker has seen it go back, and not yet come forward again.
    set_back: i8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Request {
    #[default]
    Unmade,
    Made,
    Uncommitted,
    Held,
    Refused,
    Started,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    now: i8,
    own: Clock,
    mirrors: Clock,
    steps: u8,
    began_right: bool,
    is_off: bool,
    lower: i8,
    /// The mirrors' clock as last heard, and moved on by the running time since.
    heard: i8,
    /// This machine's clock as last read, likewise.
    read: i8,
    /// That has stepped ahead since the mirrors were heard.
    is_unheard: bool,
    has_just_confirmed: bool,
    was_confirmed: bool,
    /// How far the client's card was ahead of true time.
    card: Option<i8>,
    request: Request,
    deadline: i8,
    true_deadline: i8,
    came_late: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Run,
    Suspend,
    Pause,
    SetOwn(i8),
    SetMirrors(i8),
    Stop,
    Start,
    Hear,
    Confirm,
    Card,
    Make { lifetime: i8 },
    Deliver,
}

struct Rules(Option<Flaw>);

impl Rules {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }
}

impl Clock {
    /// A clock that has gone back goes on from worker time.
    fn keep_up(&mut self, shown: i8, lower: i8) {
        let behind = (lower - shown - self.lead).max(0);
        (self.lead, self.set_back) = (self.lead + behind, self.set_back + behind);
    }
}

impl World {
    fn by_own(&self) -> i8 {
        self.read + self.own.lead
    }

    fn by_mirrors(&self) -> i8 {
        self.heard + self.mirrors.lead
    }

    fn upper(&self, rules: &Rules) -> i8 {
        let own = if rules.has(Flaw::IgnoreOwnStep) { self.lower } else { self.by_own() };
        let theirs = if rules.has(Flaw::IgnoreMirrorsStep) { own } else { self.by_mirrors() };
        self.lower.max(own).max(theirs)
    }

    fn read_own_clock(&mut self, rules: &Rules) {
        let shown = self.now + self.own.skew;
        self.is_unheard |= shown > self.read;
        self.read = shown;
        self.own.keep_up(shown, self.lower);
        if rules.has(Flaw::BelieveOwnStep) {
            self.count(self.by_own());
        }
    }

    fn hear_mirrors(&mut self, rules: &Rules) {
        (self.heard, self.is_unheard) = (self.now + self.mirrors.skew, false);
        if self.request == Request::Uncommitted {
            let is_late = self.deadline <= self.by_mirrors() && !rules.has(Flaw::NoHold);
            self.request = if is_late { Request::Held } else { Request::Started };
        }
        self.mirrors.keep_up(self.heard, self.lower);
        if rules.has(Flaw::BelieveMirrorsStep) {
            self.count(self.by_mirrors());
        }
        self.settle(rules);
        if self.request == Request::Held && self.upper(rules) < self.deadline {
            self.request = Request::Started;
        }
    }

    fn settle(&mut self, rules: &Rules) {
        self.lower = self.lower.max(self.by_own().min(self.by_mirrors()));
        let gain = self.by_own().max(self.by_mirrors()) - self.lower;
        let (clock, overshoot) = match self.by_own() > self.lower {
            true => (&mut self.own, self.read - self.heard),
            false => (&mut self.mirrors, self.heard - self.read),
        };
        let forgiven = match rules.0 {
            Some(Flaw::ForgiveAnyCorrection) => gain,
            Some(Flaw::ForgiveNothing) => 0,
            _ => gain.min(clock.set_back),
        };
        if overshoot <= 0 && (forgiven == gain || !rules.has(Flaw::AwaitUnseenCorrections)) {
            (clock.lead, clock.set_back) =
                (clock.lead - forgiven, 0.max(clock.set_back - forgiven));
            self.count(self.lower + gain - forgiven);
        }
    }

    /// A clock that did not show this time has not gone back, so none of its later steps is forgiven for it.
    fn count(&mut self, time: i8) {
        self.lower = self.lower.max(time);
        self.own.lead = self.own.lead.max(self.lower - self.read);
        self.mirrors.lead = self.mirrors.lead.max(self.lower - self.heard);
    }

    fn start(&mut self, rules: &Rules) {
        let set_back = self.own.set_back;
        (self.is_off, self.heard) = (false, self.now + self.mirrors.skew);
        self.read_own_clock(rules);
        // A clock that has gone back cannot say how long the worker was off.
        if self.own.set_back > set_back {
            self.lower = self.lower.max(self.by_mirrors());
            self.own.keep_up(self.read, self.lower);
        }
        self.hear_mirrors(rules);
    }

    fn take(&mut self, step: Step, rules: &Rules) {
        self.has_just_confirmed = step == Step::Confirm;
        match step {
            Step::Run if !self.is_off => {
                self.now += 1;
                (self.lower, self.heard, self.read) =
                    (self.lower + 1, self.heard + 1, self.read + 1);
            }
            Step::Run | Step::Suspend => self.now += 1,
            Step::Pause => {
                (self.now, self.own.skew) = (self.now + 1, self.own.skew - 1);
                (self.own.has_failed, self.steps) = (true, self.steps + 1);
            }
            Step::SetOwn(skew) => {
                (self.own.skew, self.own.has_failed, self.steps) = (skew, true, self.steps + 1)
            }
            Step::SetMirrors(skew) => {
                (self.mirrors.skew, self.mirrors.has_failed) = (skew, true);
                self.steps += 1;
            }
            Step::Stop => self.is_off = true,
            Step::Start => self.start(rules),
            Step::Hear => self.hear_mirrors(rules),
            Step::Confirm if rules.has(Flaw::ConfirmOwnClock) => {
                self.was_confirmed = true;
                self.count(self.by_own());
                self.mirrors.lead = self.lower - self.heard;
            }
            Step::Confirm if rules.has(Flaw::ConfirmSetsBack) => {
                (self.was_confirmed, self.lower) = (true, self.upper(rules));
                self.own.keep_up(self.read, self.lower);
                self.mirrors.keep_up(self.heard, self.lower);
            }
            Step::Confirm => {
                self.was_confirmed = true;
                self.count(self.upper(rules));
            }
            Step::Card => self.card = Some(self.lower - self.now),
            Step::Make { lifetime } => {
                (self.request, self.true_deadline) = (Request::Made, self.now + lifetime);
                self.deadline = self.true_deadline + self.card.expect("it is dated by a card");
            }
            Step::Deliver if self.deadline <= self.lower => self.request = Request::Refused,
            Step::Deliver if self.deadline <= self.upper(rules) => {}
            Step::Deliver => {
                (self.request, self.came_late) =
                    (Request::Uncommitted, self.true_deadline <= self.now)
            }
        }
        if !self.is_off {
            self.read_own_clock(rules);
        }
    }

    fn failed_clocks(&self) -> u8 {
        u8::from(self.own.has_failed) + u8::from(self.mirrors.has_failed)
    }
}

impl Model for Rules {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let clock = |skew| Clock { skew, lead: -skew, ..Clock::default() };
        let world = |(read, heard)| World {
            own: clock(read),
            mirrors: clock(heard),
            began_right: read == heard,
            read,
            heard,
            ..World::default()
        };
        [(0, 0), (1, 0), (-1, 0), (0, 1), (0, -1)].map(world).into()
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let mut allow = |is_allowed: bool, step| steps.extend(is_allowed.then_some(step));
        let (is_on, has_time) = (!world.is_off, world.now < LAST_TIME);
        let is_unmade = world.request == Request::Unmade;
        allow(has_time, Step::Run);
        allow(has_time && is_on, Step::Suspend);
        allow(has_time && world.steps < STEPS, Step::Pause);
        for skew in SKEWS.into_iter().filter(|_| world.steps < STEPS) {
            allow(skew != world.own.skew, Step::SetOwn(skew));
            allow(skew != world.mirrors.skew, Step::SetMirrors(skew));
        }
        allow(is_on && world.request != Request::Uncommitted, Step::Stop);
        allow(world.is_off, Step::Start);
        allow(is_on, Step::Hear);
        allow(is_on && !world.is_unheard && world.upper(self) > world.lower, Step::Confirm);
        allow(is_on && is_unmade && (!world.is_unheard || self.has(Flaw::HastyCard)), Step::Card);
        for lifetime in [1, 2] {
            allow(is_unmade && world.card.is_some(), Step::Make { lifetime });
        }
        allow(is_on && world.request == Request::Made, Step::Deliver);
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = *before;
        world.take(step, self);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NEVER_LATE, |_, it: &World| {
                !(it.request == Request::Started && it.came_late) || it.failed_clocks() == 2
            }),
            Property::always(NEVER_AHEAD, |_, it: &World| {
                it.lower <= it.now || it.was_confirmed || !it.began_right || it.failed_clocks() == 2
            }),
            Property::always(NO_STALL, |rules, it: &World| {
                let mut heard = *it;
                heard.hear_mirrors(rules);
                let agree = !it.is_off && it.own.skew == it.mirrors.skew;
                (!agree || heard.upper(rules) == heard.lower)
                    && (!it.has_just_confirmed || it.upper(rules) == it.lower)
            }),
            Property::always(TRUE_CARDS, |_, it: &World| {
                it.failed_clocks() > 0 || it.card.is_none_or(|ahead| ahead == 0)
            }),
            Property::sometimes("a job is held", |_, it: &World| it.request == Request::Held),
            Property::sometimes("a request is refused", |_, it: &World| {
                it.request == Request::Refused
            }),
            Property::sometimes("a job starts after three steps of one clock", |_, it: &World| {
                it.request == Request::Started && it.steps == STEPS && it.failed_clocks() == 1
            }),
        ]
    }
}

#[test]
fn two_times_keep_every_promise() {
    println!("{} states", prove(Rules(None)));
}

#[test]
fn each_simpler_rule_breaks_one() {
    use Flaw::*;
    for (flaw, promise) in [
        (BelieveOwnStep, NEVER_AHEAD),
        (BelieveMirrorsStep, NEVER_AHEAD),
        (IgnoreOwnStep, NEVER_LATE),
        (IgnoreMirrorsStep, NEVER_LATE),
        (ForgiveAnyCorrection, NEVER_LATE),
        (ForgiveNothing, NEVER_AHEAD),
        (AwaitUnseenCorrections, NO_STALL),
        (ConfirmOwnClock, NEVER_LATE),
        (ConfirmSetsBack, NEVER_LATE),
        (NoHold, NEVER_LATE),
        (HastyCard, TRUE_CARDS),
    ] {
        let steps = violation(Rules(Some(flaw)), promise);
        println!("{flaw:?}: {steps:?}");
        assert!(steps.is_some(), "{flaw:?} keeps the promise: {promise}");
    }
}
