//! Three workers are sent one key while their fleet upgrades, and moves or recovers its coordinator.
//!
//! A roster is a set of edits, and each edit brings all that its author had read. A worker's roster
//! is committed, only grows, and may lag for ever. A lying relay also chooses what administrators
//! read, so that their edits fork. A call is one step, as the model of the keys allows.

use super::{STARTS_ONCE, only_if};
use arrayvec::ArrayVec;
use stateright::{Model, Property};

const WORKERS: usize = 3;
/// The worker that the first roster may lack.
const NEWCOMER: usize = 2;

/// One bit for each edit, or for each worker.
type Set = u8;

#[derive(Clone, Copy, Debug, Default)]
pub struct Scenario {
    /// How many appointments may be made, besides a new fleet's first.
    pub appointments: usize,
    /// Whether the fleet begins with no coordinator, and its claims on the mirrors.
    pub upgrades: bool,
    /// Whether the third worker is enrolled during the search.
    pub enrols: bool,
    pub lies: bool,
    /// Whether one machine goes for good, and is waived. Its keys are then the administrator's
    /// care, so it has spent none, unless honest mirrors have its claim from before the upgrade.
    pub loses_a_machine: bool,
    /// Whether a host's journal loses its table, and notices a gap.
    pub has_gap: bool,
    pub flaw: Option<Flaw>,
}

/// A simpler rule, which the model must show to be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A census waits for nobody.
    OpenAtOnce,
    /// A census waits only for the workers in its host's roster.
    UploadListsNoWorkers,
    /// A census does not wait for a ticket that the relay shows as unused.
    SkipUnusedTickets,
    /// An appointment opens at once if the relay shows every ticket as unused.
    SecondFirst,
    /// An upload leaves out a job that has its go-ahead and has not started.
    UploadOnlyStarted,
    /// A census does not read the claims on the mirrors.
    NoImport,
    /// A worker goes by the roster that it read last.
    RosterGoesBack,
    /// The old host hands its table to whoever asks, and goes on.
    MoveWithoutSeal,
    /// The old host stops, and does not record for whom.
    SealNamesNobody,
    /// A move counts as much as a census, so one that is shown late can outrank it.
    MovesRankAsCensuses,
    /// A move forgets whose keys are still awaited.
    MoveEndsTheCensus,
    /// A census that moves waits only for the workers in its new host's roster.
    MoveListsNoWorkers,
    GapWithoutCensus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// An administrator who has read `base` names a host. Its random ID wins ties, or loses them.
    Appoint {
        base: Set,
        host: usize,
        origin: Origin,
        wins_ties: bool,
    },
    Enrol {
        base: Set,
    },
    Read {
        worker: usize,
        edit: usize,
    },
    RunBeforeTheUpgrade(usize),
    /// Its predecessor commits the handover to this worker.
    Seal(usize),
    TakeOffice(usize),
    Upload(usize),
    Open(usize),
    Spend(usize),
    Start(usize),
    Lose(usize),
    Gap(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Origin {
    First,
    Move,
    Census,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    edits: ArrayVec<Edit, 6>,
    workers: [Worker; WORKERS],
    /// Whose claims the mirrors have from before the upgrade.
    old_claims: Set,
    lost: Set,
    has_had_gap: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Edit {
    base: Set,
    /// `None` enrols the newcomer.
    appointment: Option<Appointment>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Appointment {
    rank: Rank,
    host: u8,
    origin: Origin,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Rank {
    /// Each is a count, and the random number that settles a tie.
    censuses: (u8, i8),
    moves: (u8, i8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Worker {
    roster: Set,
    job: Job,
    office: Option<Office>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Job {
    #[default]
    None,
    Cleared,
    Started,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Office {
    /// The edit that made it.
    edit: u8,
    spent: Set,
    uploaded: Set,
    is_open: bool,
    handed_to: Option<u8>,
}

impl Scenario {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}

impl World {
    fn take(&mut self, step: Step, rules: &Scenario) -> Option<()> {
        match step {
            Step::Appoint { base, host, origin, wins_ties } => {
                let last = self.newest(base).map(|(_, it)| it);
                only_if(self.members(base, rules) & !self.lost & 1 << host != 0)?;
                only_if(match origin {
                    Origin::First => rules.lies && rules.has(Flaw::SecondFirst),
                    Origin::Move => usize::from(last?.host) != host,
                    Origin::Census => true,
                })?;
                let lot = self.edits.len() as i8 * if wins_ties { 1 } else { -1 };
                let last = last.map(|it| it.rank).unwrap_or_default();
                let rank = match origin == Origin::Move && !rules.has(Flaw::MovesRankAsCensuses) {
                    true => Rank { moves: (last.moves.0 + 1, lot), ..last },
                    false => Rank { censuses: (last.censuses.0 + 1, lot), moves: (0, 0) },
                };
                let is_tied =
                    |it: Rank| (it.censuses.0, it.moves.0) == (rank.censuses.0, rank.moves.0);
                only_if(wins_ties || self.appointments().any(|(_, it)| is_tied(it.rank)))?;
                let appointment = Some(Appointment { rank, host: host as u8, origin });
                self.edits.push(Edit { base, appointment });
            }
            Step::Enrol { base } => {
                only_if(self.members(Set::MAX, rules) & 1 << NEWCOMER == 0)?;
                self.workers[NEWCOMER].roster = base | 1 << self.edits.len();
                self.edits.push(Edit { base, appointment: None });
            }
            Step::Read { worker, edit } => {
                let roster = &mut self.workers[worker].roster;
                let kept = if rules.has(Flaw::RosterGoesBack) { 0 } else { *roster };
                *roster = kept | self.edits[edit].base | 1 << edit;
            }
            Step::RunBeforeTheUpgrade(at) => {
                only_if(
                    rules.upgrades && self.old_claims == 0 && self.appointments().count() == 0,
                )?;
                (self.workers[at].job, self.old_claims) = (Job::Started, 1 << at);
            }
            Step::Seal(at) => {
                let (edit, old) = self.predecessor(at)?;
                only_if(self.pin(old)?.0 == edit)?;
                self.workers[old].office.as_mut()?.handed_to.get_or_insert(edit);
            }
            Step::TakeOffice(at) => self.take_office(at, rules)?,
            Step::Upload(at) => {
                let (host, job) = (self.coordinator_of(at)?, self.workers[at].job);
                only_if(
                    self.knows_workers_of(host, at, rules) || rules.has(Flaw::UploadListsNoWorkers),
                )?;
                let is_listed = job == Job::Started
                    || job == Job::Cleared && !rules.has(Flaw::UploadOnlyStarted);
                let office = self.workers[host].office.as_mut()?;
                office.spent |= Set::from(is_listed) << at;
                office.uploaded |= 1 << at;
            }
            Step::Open(at) => {
                let mut awaited = self.members(self.workers[at].roster, rules) & !self.lost;
                if rules.lies && rules.has(Flaw::SkipUnusedTickets) {
                    awaited &= !(1 << NEWCOMER);
                }
                let office = self.workers[at].office.as_mut()?;
                office.is_open |= awaited & !office.uploaded == 0 || rules.has(Flaw::OpenAtOnce);
            }
            Step::Spend(at) => {
                only_if(self.workers[at].job == Job::None)?;
                let office = self.workers[self.coordinator_of(at)?].office.as_mut()?;
                only_if(office.is_open && office.uploaded & 1 << at != 0 && office.spent == 0)?;
                office.spent |= 1 << at;
                self.workers[at].job = Job::Cleared;
            }
            Step::Start(at) => {
                only_if(self.workers[at].job == Job::Cleared)?;
                self.workers[at].job = Job::Started;
            }
            Step::Lose(at) => {
                only_if(rules.loses_a_machine && self.lost == 0)?;
                let is_on_the_mirrors = self.old_claims == 1 << at && !rules.lies;
                only_if(self.workers[at].job == Job::None || is_on_the_mirrors)?;
                (self.lost, self.workers[at].roster, self.workers[at].office) = (1 << at, 0, None);
            }
            Step::Gap(at) => {
                only_if(rules.has_gap && !std::mem::replace(&mut self.has_had_gap, true))?;
                let office = self.workers[at].office.as_mut()?;
                (office.spent, office.handed_to) = (0, None);
                if !rules.has(Flaw::GapWithoutCensus) {
                    (office.uploaded, office.is_open) = (0, false);
                }
            }
        }
        Some(())
    }

    fn take_office(&mut self, at: usize, rules: &Scenario) -> Option<()> {
        let (edit, Appointment { host, origin, .. }) = self.pin(at)?;
        only_if(usize::from(host) == at)?;
        only_if(self.workers[at].office.is_none_or(|it| it.edit != edit))?;
        let empty = Office { edit, ..Office::default() };
        self.workers[at].office = Some(match origin {
            Origin::First => Office { is_open: true, ..empty },
            Origin::Census if rules.lies || rules.has(Flaw::NoImport) => empty,
            Origin::Census => Office { spent: self.old_claims, ..empty },
            Origin::Move => {
                let from = self.predecessor(at)?.1;
                only_if(
                    self.knows_workers_of(at, from, rules) || rules.has(Flaw::MoveListsNoWorkers),
                )?;
                let old = self.workers[from].office?;
                only_if(match rules.flaw {
                    Some(Flaw::MoveWithoutSeal) => true,
                    Some(Flaw::SealNamesNobody) => old.handed_to.is_some(),
                    _ => old.handed_to == Some(edit),
                })?;
                let is_open = old.is_open || rules.has(Flaw::MoveEndsTheCensus);
                Office { edit, handed_to: None, is_open, ..old }
            }
        });
        Some(())
    }

    fn appointments(&self) -> impl Iterator<Item = (u8, Appointment)> {
        (0..).zip(&self.edits).filter_map(|(edit, it)| Some((edit, it.appointment?)))
    }

    fn newest(&self, roster: Set) -> Option<(u8, Appointment)> {
        self.appointments().filter(|(edit, _)| roster & 1 << edit != 0).max_by_key(|it| it.1.rank)
    }

    fn pin(&self, worker: usize) -> Option<(u8, Appointment)> {
        self.newest(self.workers[worker].roster)
    }

    /// The appointment that this one is a move from.
    fn source_of(&self, edit: u8) -> Option<(u8, Appointment)> {
        let Edit { base, appointment } = self.edits[usize::from(edit)];
        only_if(appointment?.origin == Origin::Move).and(self.newest(base))
    }

    /// The move that names this worker, and the worker that has the office to be moved.
    fn predecessor(&self, worker: usize) -> Option<(u8, usize)> {
        let (edit, _) = self.pin(worker).filter(|(_, it)| usize::from(it.host) == worker)?;
        let (source, Appointment { host, .. }) = self.source_of(edit)?;
        (self.workers[usize::from(host)].office?.edit == source).then_some((edit, host.into()))
    }

    /// The host that answers this worker's calls.
    fn coordinator_of(&self, worker: usize) -> Option<usize> {
        let (edit, appointment) = self.pin(worker)?;
        let host = usize::from(appointment.host);
        let office = self.workers[host].office.filter(|it| it.handed_to.is_none())?;
        (office.edit == edit && self.pin(host)?.0 == edit).then_some(host)
    }

    fn members(&self, roster: Set, rules: &Scenario) -> Set {
        let enrolment = self.edits.iter().position(|edit| edit.appointment.is_none());
        let has_all = !rules.enrols || enrolment.is_some_and(|edit| roster & 1 << edit != 0);
        0b11 | Set::from(has_all) << NEWCOMER
    }

    fn knows_workers_of(&self, host: usize, other: usize, rules: &Scenario) -> bool {
        let [known, listed] = [host, other].map(|at| self.members(self.workers[at].roster, rules));
        listed & !known == 0
    }

    /// What an administrator may have read. All know a new fleet's first appointment.
    fn bases(&self, rules: &Scenario) -> impl Iterator<Item = Set> {
        let all: Set = (1 << self.edits.len()) - 1;
        let is_whole = move |&base: &Set| {
            let mut edits = self.edits.iter().enumerate();
            (rules.upgrades || base & 1 != 0)
                && edits.all(|(edit, it)| base & 1 << edit == 0 || it.base & !base == 0)
        };
        (if rules.lies { 0 } else { all }..=all).filter(is_whole)
    }

    fn starts(&self) -> usize {
        self.workers.iter().filter(|it| it.job == Job::Started).count()
    }
}

impl Model for Scenario {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut world = World::default();
        if !self.upgrades {
            let first = Appointment { rank: Rank::default(), host: 0, origin: Origin::First };
            world.edits.push(Edit { base: 0, appointment: Some(first) });
            world.workers.iter_mut().for_each(|worker| worker.roster = 1);
            let uploaded = world.members(1, self);
            world.workers[0].office = Some(Office { is_open: true, uploaded, ..Office::default() });
        }
        vec![world]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        use Step::*;
        let running = world.members(Set::MAX, self) & !world.lost;
        for worker in (0..WORKERS).filter(|worker| running & 1 << worker != 0) {
            let own =
                [RunBeforeTheUpgrade, Seal, TakeOffice, Upload, Open, Spend, Start, Lose, Gap];
            steps.extend(own.map(|step| step(worker)));
            steps.extend((0..world.edits.len()).map(|edit| Read { worker, edit }));
        }
        let made = world.appointments().count() - usize::from(!self.upgrades);
        for base in world.bases(self) {
            steps.push(Enrol { base });
            for host in (0..WORKERS).filter(|_| made < self.appointments) {
                for origin in [Origin::First, Origin::Move, Origin::Census] {
                    steps.extend([true, false].map(|wins_ties| Appoint {
                        base,
                        host,
                        origin,
                        wins_ties,
                    }));
                }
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
        vec![
            Property::always(STARTS_ONCE, |_, world: &World| world.starts() <= 1),
            Property::sometimes(
                "the last coordinator gives the key",
                |rules: &Self, it: &World| {
                    let last = rules.appointments - usize::from(rules.upgrades);
                    let last = it.appointments().nth(last).map(|(edit, _)| edit);
                    let mut offices = it.workers.iter().filter_map(|worker| worker.office);
                    offices.any(|office| {
                        Some(office.edit) == last && office.is_open && office.spent != 0
                    }) && (it.old_claims, it.starts()) == (0, 1)
                        && (it.lost != 0, it.has_had_gap) == (rules.loses_a_machine, rules.has_gap)
                },
            ),
        ]
    }
}
