//! Three machines each keep a mirror of the coordinator's journal, and any copy may take over at any time.
//!
//! The other models take a commit as given. This one asks whether it still holds when a second copy is
//! no fault, and the mirrors are workstations that reboot. An election is one step, and so is bringing
//! a mirror level, since the journal's model has their messages. A disk that is lost is a mirror that
//! takes no more steps.
//!
//! The journal may be a pool's, on whose mirrors a user leaves a cancel. That is one step too.

use super::{STARTS_ONCE, only_if};
use arrayvec::ArrayVec;
use stateright::{Model, Property};

pub const OBEYS_CANCELS: &str = "no job starts whose cancel was left before";

const SEATS: usize = 3;
/// A second machine that answers for the first seat.
const CLONE: usize = SEATS;
const COPIES: usize = 2;

/// It is new after each reboot, whether or not that hid a restore.
type Boot = u8;
/// The boot in which each seat counts.
type Pins = [Option<Boot>; SEATS];
type Log = ArrayVec<Entry, 8>;

#[derive(Clone, Copy, Debug, Default)]
pub struct Scenario {
    pub takeovers: u8,
    pub reboots: u8,
    /// How long a log may grow.
    pub entries: usize,
    /// Whether the journal begins on the relay's mirrors, which confirm whatever they are asked.
    pub leaves_a_lying_relay: bool,
    pub harm: Option<Harm>,
    pub cancel: Option<Cancel>,
    pub flaw: Option<Flaw>,
}

/// What is done with a snapshot of the first machine's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    Restore,
    /// The first copy's own log goes back with it, and so is no witness against its mirror.
    RestoreWithItsCopy,
    /// The mirror keeps its boot, so nothing shows that it has gone back. No rule withstands that.
    RestoreWithMemory,
    Clone,
}

/// When a user leaves a cancel, before any copy begins to start the job. It goes to the seat that is
/// harmed and to the second, which is like the third. Any other pair keeps both of its copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cancel {
    /// Before the snapshot is used, which therefore lacks it.
    AfterTheSnapshot,
    /// The user may then reach a machine while the leader reaches its clone. No rule withstands that.
    AfterTheHarm,
}

/// A simpler rule, which the model must show to be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Any two mirrors are a quorum, whether or not one has rebooted.
    RebootsAreIgnored,
    /// A mirror that has rebooted counts again once a leader has heard the other two, as for a worker.
    HearsAllOnce,
    /// One entry replaces a seat's boot by the next.
    PinsInOneStep,
    /// A seat is pinned again before the entry that unpinned it is committed.
    PinsBeforeTheCommit,
    VotesIgnorePins,
    CommitsIgnorePins,
    /// Any two mirrors show that no cancel has been left, as for a worker.
    ReadsIgnorePins,
    /// A seat is pinned again before the log has the cancels that it may have lost.
    PinsBeforeTheRead,
    /// A standby leads whatever log it is shown.
    NoFloor,
    /// A standby gets the key as soon as the move is in the log.
    KeyBeforeTheCommit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Move,
    /// The first copy loses power before it has synced the move.
    Tear,
    GiveKey,
    /// A copy takes a mirror's log, if that is better.
    Follow {
        copy: usize,
        mirror: usize,
    },
    /// The voters are one bit for each mirror.
    Elect {
        copy: usize,
        voters: u8,
    },
    Send {
        copy: usize,
        mirror: usize,
    },
    LeaveCancel,
    /// A copy fetches the cancel from a mirror, and records it.
    Read {
        copy: usize,
        mirror: usize,
    },
    Repin(usize),
    Spend(usize),
    /// It answers the worker, which starts the job.
    Grant(usize),
    Reboot(usize),
    Snapshot,
    UseSnapshot,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    mirrors: ArrayVec<Mirror, { SEATS + 1 }>,
    copies: [Copy; COPIES],
    /// The standby has the key, and leads no log that is behind this.
    floor: Option<(u8, usize)>,
    /// With the first copy's log, if that goes back too.
    snapshot: Option<(Mirror, Option<Log>)>,
    is_cancel_left: bool,
    is_harmed: bool,
    terms: u8,
    boots: u8,
    starts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry {
    term: u8,
    /// `None` while the relay's mirrors are the members.
    pins: Option<Pins>,
    /// The key has been spent by this entry, or by an earlier one.
    is_spent: bool,
    /// Likewise.
    is_cancelled: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Mirror {
    term: u8,
    log: Log,
    boot: Boot,
    has_cancel: bool,
    /// Only [`Flaw::HearsAllOnce`] looks at it.
    doubts: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Copy {
    log: Log,
    lead: Option<Lead>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Lead {
    /// Each seat's last reply: its boot, and how much of this log it holds.
    replies: [Option<(Boot, u8)>; SEATS],
    /// The seats whose last replies showed the cancel.
    unread: [bool; SEATS],
    /// How long the log was with its own spend, until it has answered.
    owes: Option<u8>,
    /// For [`Flaw::HearsAllOnce`]: the seats that have not replied since another's new doubt.
    unheard: u8,
}

impl Scenario {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn has_pins(&self) -> bool {
        !self.has(Flaw::RebootsAreIgnored) && !self.has(Flaw::HearsAllOnce)
    }

    /// Two seats in the boots that are pinned, or all three in any.
    fn is_quorum(&self, pins: Pins, boots: Pins, unless: Flaw) -> bool {
        let is_lax = !self.has_pins() || self.has(unless);
        let counts = |&at: &usize| boots[at].is_some() && (is_lax || boots[at] == pins[at]);
        (0..SEATS).filter(counts).count() >= 2 || boots.iter().all(Option::is_some)
    }
}

fn end(log: &Log) -> (u8, usize) {
    (log.last().map_or(0, |it| it.term), log.len())
}

impl Copy {
    fn has_committed(&self, length: u8, rules: &Scenario) -> Option<()> {
        let holders = self.lead?.replies.map(|it| Some(it.filter(|it| it.1 >= length)?.0));
        let pins = self.log.last()?.pins;
        only_if(pins.is_none_or(|pins| rules.is_quorum(pins, holders, Flaw::CommitsIgnorePins)))
    }

    /// Whether it has found any cancel that was left before the log had this length. A coordinator
    /// does not look.
    fn has_read(&self, length: u8, rules: &Scenario) -> bool {
        let (Some(lead), Some(last)) = (self.lead, self.log.last()) else { return false };
        let read = std::array::from_fn(|seat| {
            Some(lead.replies[seat].filter(|it| it.1 >= length && !lead.unread[seat])?.0)
        });
        rules.cancel.is_none()
            || last.is_cancelled
            || last.pins.is_none_or(|pins| rules.is_quorum(pins, read, Flaw::ReadsIgnorePins))
    }

    fn commits_without_one(&self, rules: &Scenario) -> Option<Lead> {
        let lead = self.lead.filter(|it| it.replies.contains(&None))?;
        self.has_committed(lead.owes?, rules).map(|()| lead)
    }

    fn append(&mut self, rules: &Scenario, change: impl FnOnce(&mut Entry)) -> Option<()> {
        let mut next = *self.log.last()?;
        change(&mut next);
        only_if(self.lead.is_some() && self.log.len() < rules.entries)?;
        only_if(Some(&next) != self.log.last()).map(|()| self.log.push(next))
    }

    fn repin(&mut self, rules: &Scenario) -> Option<()> {
        let (mut pins, length) = (self.log.last()?.pins?, self.log.len() as u8);
        let may_pin =
            self.has_committed(length, rules).is_some() || rules.has(Flaw::PinsBeforeTheCommit);
        let may_pin =
            may_pin && (self.has_read(length, rules) || rules.has(Flaw::PinsBeforeTheRead));
        for (pin, reply) in pins.iter_mut().zip(self.lead?.replies) {
            *pin = match (*pin, reply) {
                (_, Some((boot, _))) if may_pin && rules.has(Flaw::PinsInOneStep) => Some(boot),
                (Some(pinned), Some((boot, _))) if pinned != boot => None,
                (None, Some((boot, held))) if may_pin && held == length => Some(boot),
                (pin, _) => pin,
            };
        }
        only_if(rules.has_pins()).and_then(|()| self.append(rules, |it| it.pins = Some(pins)))
    }
}

impl World {
    fn take(&mut self, step: Step, rules: &Scenario) -> Option<()> {
        match step {
            Step::Move => {
                only_if(self.copies[0].log.last()?.pins.is_none())?;
                self.copies[0].append(rules, |it| it.pins = Some(Pins::default()))?;
            }
            Step::Tear => {
                let first = &mut self.copies[0];
                let length = first.log.len() as u8;
                only_if(first.lead.is_some() && first.has_committed(length, rules).is_none())?;
                only_if(first.log.pop()?.pins.is_some() && first.log.last()?.pins.is_none())?;
                first.lead = None;
            }
            Step::GiveKey => {
                let first = &self.copies[0];
                only_if(self.floor.is_none() && first.log.last()?.pins.is_some())?;
                if !rules.has(Flaw::KeyBeforeTheCommit) {
                    first.has_committed(first.log.len() as u8, rules)?;
                }
                self.floor = Some(if rules.has(Flaw::NoFloor) { (0, 0) } else { end(&first.log) });
            }
            Step::Follow { copy, mirror } => {
                let log = self.mirrors[mirror].log.clone();
                only_if(end(&log) > end(&self.copies[copy].log))?;
                only_if(copy == 0 || self.floor.is_some())?;
                self.copies[copy] = Copy { log, lead: None };
            }
            Step::Elect { copy, voters } => self.elect(copy, voters, rules)?,
            Step::Send { copy, mirror } => {
                let (seat, mirror) = (mirror % SEATS, &mut self.mirrors[mirror]);
                let own = &self.copies[copy];
                let is_answered = own.log.last()?.is_cancelled
                    && own.has_committed(own.log.len() as u8, rules).is_some();
                let Copy { log, lead: Some(lead) } = &mut self.copies[copy] else { return None };
                only_if(mirror.term <= end(log).0)?;
                if mirror.doubts && lead.replies[seat].is_none_or(|it| it.0 != mirror.boot) {
                    lead.unheard = 0b111;
                }
                lead.unheard &= !(1 << seat);
                mirror.doubts &= lead.unheard != 0;
                (mirror.term, mirror.log) = (end(log).0, log.clone());
                lead.replies[seat] = Some((mirror.boot, log.len() as u8));
                mirror.has_cancel &= !is_answered;
                lead.unread[seat] = mirror.has_cancel;
            }
            Step::LeaveCancel => {
                only_if(match rules.cancel? {
                    Cancel::AfterTheSnapshot => self.snapshot.is_some(),
                    Cancel::AfterTheHarm => self.is_harmed,
                })?;
                only_if(!std::mem::replace(&mut self.is_cancel_left, true))?;
                self.mirrors[..2].iter_mut().for_each(|it| it.has_cancel = true);
            }
            Step::Read { copy, mirror } => {
                only_if(self.mirrors[mirror].has_cancel)?;
                self.copies[copy].append(rules, |it| it.is_cancelled = true)?;
            }
            Step::Repin(copy) => self.copies[copy].repin(rules)?,
            Step::Spend(copy) => {
                let copy = &mut self.copies[copy];
                only_if(self.is_cancel_left || rules.cancel.is_none())?;
                only_if(!copy.log.last()?.is_cancelled)?;
                copy.append(rules, |it| it.is_spent = true)?;
                copy.lead.as_mut()?.owes = Some(copy.log.len() as u8);
            }
            Step::Grant(copy) => {
                let copy = &mut self.copies[copy];
                let length = copy.lead.as_mut().filter(|it| it.unheard == 0)?.owes.take()?;
                copy.has_committed(length, rules)?;
                only_if(copy.has_read(length, rules) && !copy.log.last()?.is_cancelled)?;
                self.starts += 1;
            }
            Step::Reboot(at) => {
                only_if(self.boots < rules.reboots + u8::from(self.is_harmed))?;
                self.boot(at, rules);
            }
            Step::Snapshot => {
                only_if(rules.harm.is_some() && !self.is_harmed && self.snapshot.is_none())?;
                let has_copy = rules.harm == Some(Harm::RestoreWithItsCopy);
                let log = has_copy.then(|| self.copies[0].log.clone());
                self.snapshot = Some((self.mirrors[0].clone(), log));
            }
            Step::UseSnapshot => {
                let (mirror, log) = self.snapshot.take()?;
                if let Some(log) = log {
                    self.copies[0] = Copy { log, lead: None };
                }
                self.mirrors.push(mirror);
                if rules.harm != Some(Harm::Clone) {
                    self.mirrors.swap_remove(0);
                }
                if rules.harm != Some(Harm::RestoreWithMemory) {
                    self.boot(if rules.harm == Some(Harm::Clone) { CLONE } else { 0 }, rules);
                }
                self.is_harmed = true;
            }
        }
        Some(())
    }

    fn boot(&mut self, at: usize, rules: &Scenario) {
        self.boots += 1;
        self.mirrors[at].boot = self.boots;
        self.mirrors[at].doubts = rules.has(Flaw::HearsAllOnce);
    }

    fn elect(&mut self, at: usize, voters: u8, rules: &Scenario) -> Option<()> {
        let copy = &mut self.copies[at];
        only_if(self.terms < rules.takeovers && (at == 0 || self.floor? <= end(&copy.log)))?;
        self.terms += 1;
        let mut boots = Pins::default();
        for (at, mirror) in self.mirrors.iter_mut().enumerate().filter(|it| voters & 1 << it.0 != 0)
        {
            only_if(end(&mirror.log) <= end(&copy.log))?;
            only_if(!mirror.doubts || voters.count_ones() == 3)?;
            only_if(boots[at % SEATS].replace(mirror.boot).is_none())?;
            mirror.term = self.terms;
        }
        let is_quorum = |pins| rules.is_quorum(pins, boots, Flaw::VotesIgnorePins);
        only_if(copy.log.last()?.pins.map_or(voters == 0, is_quorum))?;
        copy.lead = Some(Lead::default());
        copy.append(rules, |it| it.term = self.terms)
    }
}

impl Model for Scenario {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let pins = (!self.leaves_a_lying_relay).then_some([Some(0); SEATS]);
        let log = Log::from_iter([Entry { term: 0, pins, is_spent: false, is_cancelled: false }]);
        let mirror = Mirror { log: log.clone(), ..Mirror::default() };
        vec![World {
            mirrors: std::iter::repeat_n(mirror, SEATS).collect(),
            copies: [Some(Lead::default()), None].map(|lead| Copy { log: log.clone(), lead }),
            floor: pins.map(|_| end(&log)),
            ..World::default()
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        use Step::*;
        let mirrors = 0..world.mirrors.len();
        steps.extend([Move, Tear, GiveKey, Snapshot, UseSnapshot, LeaveCancel]);
        steps.extend(mirrors.clone().map(Reboot));
        for copy in 0..COPIES {
            steps.extend([Repin(copy), Spend(copy), Grant(copy)]);
            steps.extend((0..1 << mirrors.end).map(|voters| Elect { copy, voters }));
            for mirror in mirrors.clone() {
                steps.extend([
                    Follow { copy, mirror },
                    Send { copy, mirror },
                    Read { copy, mirror },
                ]);
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take(step, self)?;
        (next != *world).then_some(next)
    }

    /// The promise, and then what a search must have met for its pass to count.
    fn properties(&self) -> Vec<Property<Self>> {
        let goes_on = match self.harm {
            _ if self.cancel.is_some() => Property::sometimes(
                "the harmed seat is pinned again, in a log that has the cancel",
                |_, world: &World| {
                    let mut ends = world.copies.iter().filter_map(|it| it.log.last());
                    ends.any(|it| it.is_cancelled && it.pins.is_some_and(|all| all[0] > Some(0)))
                },
            ),
            Some(Harm::RestoreWithItsCopy) => Property::sometimes(
                "the restored copy commits a spend without one machine",
                |rules: &Self, world: &World| {
                    world.is_harmed && world.copies[0].commits_without_one(rules).is_some()
                },
            ),
            _ => Property::sometimes(
                "the standby commits a spend without one machine, and with one that has rebooted",
                |rules: &Self, world: &World| {
                    let lead = world.copies[1].commits_without_one(rules);
                    lead.is_some_and(|it| it.replies.iter().flatten().any(|it| it.0 > 0))
                },
            ),
        };
        vec![
            Property::always(STARTS_ONCE, |_, world: &World| world.starts <= 1),
            Property::always(OBEYS_CANCELS, |_, it: &World| !it.is_cancel_left || it.starts == 0),
            goes_on,
        ]
    }
}
