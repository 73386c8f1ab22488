//! Two administrators edit a roster's log, and move and recover its coordinator, under a lying relay.
//!
//! There is one ticket with two holders, one key, and one person, who is given a new identity and
//! revoked. Any party's log may be shown to any other, or never. A log is what it adds up to. A census
//! is one step, as the model of the offices allows, and waives every earlier host.

use super::{STARTS_ONCE, only_if};
use stateright::{Model, Property};

pub const ADMITS_ONCE: &str = "a ticket lets one of its holders in";
pub const BINDS: &str = "once a time is promised, no coordinator confirms the person's access";

/// The administrators come first, and then the workers that can host the coordinator.
const ADMINS: usize = 2;
const ALL_ADMINS: Set = (1 << ADMINS) - 1;
const PARTIES: usize = ADMINS + 2;
/// The ticket's holders come first, and then a worker that every log has.
const HOLDERS: usize = 2;
const RUNNERS: usize = HOLDERS + 1;

type Set = u8;

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub appointments: u8,
    pub subject: Subject,
    pub flaw: Option<Flaw>,
}

/// No rule joins the two, so they are searched apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    Ticket,
    Person,
}

/// A simpler rule, which the model must show to be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    NoAdminIsAwaited,
    NoTicketIsAwaited,
    NoTicketIsBarred,
    /// A ticket that comes as an orphan counts as new.
    OrphanedTicketIsNew,
    /// A recovery at the same host keeps the tickets, even once it learns of a move.
    OrphanedMoveBarsNothing,
    AnswerBeforeOrphans,
    /// A census does not wait for its own author, even one who has orphans.
    AuthorIsNeverAwaited,
    /// A recovered coordinator confirms its roster before the other administrator has answered.
    ConfirmInACensus,
    /// A time is promised although a replaced host has yet to hear of that.
    PromiseInACensus,
    /// A time is promised for any revocation that is ordered, whichever identity it ends.
    PromiseForAnOldIdentity,
    /// A host shows a move to the next, and then loses it in a crash.
    MoveLeavesUncommitted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Show { from: usize, to: usize },
    HandOverOrphans(usize),
    Edit(usize, Edit),
    Recover { admin: usize, host: usize, wins_ties: bool },
    Join { holder: usize, host: usize },
    EndCensus(usize),
    Start { runner: usize, host: usize },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Edit {
    Issue,
    Replace,
    Revoke,
    Answer,
    Move(usize),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    logs: [Log; PARTIES],
    /// What each party has seen on any branch. Its orphans are those that its log lacks.
    seen: [Facts; PARTIES],
    /// Under the number of each census that has ended: whether it has the key as spent.
    books: [Option<bool>; 4],
    /// Each runner takes no earlier coordinator's word.
    pins: [Rank; RUNNERS],
    appointments: u8,
    admitted: Set,
    started: Set,
    is_promised: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    rank: Rank,
    host: u8,
    facts: Facts,
    /// The administrators from whom the census has had, or needs, no more word.
    answered: Set,
    awaits_ticket: bool,
    bars_ticket: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Rank {
    censuses: u8,
    /// The census's number, with the sign that settles a tie.
    lot: i8,
    moves: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Facts {
    has_ticket: bool,
    users: Set,
    is_replaced: bool,
    /// Of the person's two identities.
    revoked: Set,
    moves: Set,
}

impl Scenario {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}

impl Log {
    fn is_answered(&self) -> bool {
        self.answered == ALL_ADMINS
    }
}

impl Facts {
    fn with(self, other: Self) -> Self {
        Self {
            has_ticket: self.has_ticket | other.has_ticket,
            users: self.users | other.users,
            is_replaced: self.is_replaced | other.is_replaced,
            revoked: self.revoked | other.revoked,
            moves: self.moves | other.moves,
        }
    }

    fn identity(self) -> Set {
        1 << u8::from(self.is_replaced)
    }

    fn give_access(self) -> bool {
        self.revoked & self.identity() == 0
    }
}

impl World {
    fn take(&mut self, step: Step, rules: &Scenario) -> Option<()> {
        match step {
            Step::Show { from, to } => self.show(self.logs[from], to),
            Step::HandOverOrphans(party) => {
                let host = self.coordinator_of(party)?;
                let (mut log, orphans) = (self.logs[host], self.seen[party]);
                if orphans.has_ticket
                    && !log.facts.has_ticket
                    && !rules.has(Flaw::OrphanedTicketIsNew)
                {
                    (log.awaits_ticket, log.bars_ticket) = (true, true);
                }
                log.bars_ticket |= orphans.moves & !log.facts.moves != 0
                    && orphans.has_ticket
                    && !rules.has(Flaw::OrphanedMoveBarsNothing);
                self.show(Log { facts: log.facts.with(orphans), ..log }, host);
            }
            Step::Edit(admin, edit) => self.edit(admin, edit, rules)?,
            Step::Recover { admin, host, wins_ties } => {
                let (last, host) = (self.logs[admin], host as u8);
                let lot = self.count_appointment(rules)? as i8 * if wins_ties { 1 } else { -1 };
                let is_unused = last.facts.has_ticket && last.facts.users == 0;
                let is_barred =
                    is_unused && host != last.host && !rules.has(Flaw::NoTicketIsBarred);
                let has_told_all =
                    self.seen[admin] == last.facts || rules.has(Flaw::AuthorIsNeverAwaited);
                let log = Log {
                    rank: Rank { censuses: last.rank.censuses + 1, lot, moves: 0 },
                    host,
                    facts: last.facts,
                    answered: if rules.has(Flaw::NoAdminIsAwaited) {
                        ALL_ADMINS
                    } else {
                        Set::from(has_told_all) << admin
                    },
                    awaits_ticket: is_unused && !rules.has(Flaw::NoTicketIsAwaited),
                    bars_ticket: last.bars_ticket || is_barred,
                };
                self.show(log, admin);
            }
            Step::Join { holder, host } => {
                let mut log = self.ordered_by(host)?;
                only_if(log.facts.has_ticket && self.seen[host].users == 0 && !log.bars_ticket)?;
                (log.facts.users, self.admitted) = (1 << holder, self.admitted | 1 << holder);
                self.show(log, host);
            }
            Step::EndCensus(host) => {
                let log @ Log { rank, facts, .. } = self.ordered_by(host)?;
                only_if(log.is_answered() && !(log.awaits_ticket && facts.users == 0))?;
                let members = facts.users | 1 << HOLDERS;
                let is_spent = self.started & members != 0;
                only_if(self.book(rank).replace(is_spent).is_none())?;
                for runner in (0..RUNNERS).filter(|it| members & 1 << it != 0) {
                    self.pin(runner, rank)?;
                }
            }
            Step::Start { runner, host } => {
                let Log { rank, facts, .. } = self.ordered_by(host)?;
                only_if((facts.users | 1 << HOLDERS) & 1 << runner != 0)?;
                only_if(self.book(rank).replace(true) == Some(false))?;
                self.pin(runner, rank)?;
                self.started |= 1 << runner;
            }
        }
        Some(())
    }

    fn edit(&mut self, admin: usize, edit: Edit, rules: &Scenario) -> Option<()> {
        let (host, read) = (self.coordinator_of(admin)?, self.logs[admin]);
        let mut log = self.logs[host];
        only_if(edit == Edit::Revoke || read == log)?;
        match edit {
            Edit::Issue => {
                only_if(self.seen.iter().all(|it| !it.has_ticket))?;
                log.facts.has_ticket = true;
            }
            Edit::Replace => {
                only_if(self.seen.iter().all(|it| it.revoked == 0))?;
                log.facts.is_replaced = true;
            }
            Edit::Revoke => {
                log.facts.revoked |= read.facts.identity();
                let are_all_told = self.logs[ADMINS..].iter().all(|it| it.rank.lot == log.rank.lot);
                self.is_promised |= (log.is_answered() && are_all_told
                    || rules.has(Flaw::PromiseInACensus))
                    && (!log.facts.give_access() || rules.has(Flaw::PromiseForAnOldIdentity));
            }
            Edit::Answer => {
                only_if(self.seen[admin] == log.facts || rules.has(Flaw::AnswerBeforeOrphans))?;
                log.answered |= 1 << admin;
            }
            Edit::Move(to) => {
                log.facts.moves |= 1 << only_if(to != host).and(self.count_appointment(rules))?;
                (log.host, log.rank.moves) = (to as u8, log.rank.moves + 1);
                if rules.has(Flaw::MoveLeavesUncommitted) {
                    self.show(log, to);
                    return Some(());
                }
            }
        }
        [host, admin].into_iter().for_each(|party| self.show(log, party));
        Some(())
    }

    /// Within a branch, the longer log has the more facts.
    fn show(&mut self, log: Log, to: usize) {
        let standing = |it: Log| (it.rank, it.facts, it.answered);
        if standing(log) > standing(self.logs[to]) {
            (self.logs[to], self.seen[to]) = (log, self.seen[to].with(log.facts));
        }
    }

    /// A host orders its own orphans before anything else.
    fn ordered_by(&self, host: usize) -> Option<Log> {
        Some(self.logs[host])
            .filter(|it| usize::from(it.host) == host && it.facts == self.seen[host])
    }

    fn coordinator_of(&self, party: usize) -> Option<usize> {
        let Log { host, rank, .. } = self.logs[party];
        let is_ready = usize::from(host) == party || self.ordered_by(host.into())?.rank == rank;
        is_ready.then_some(host.into())
    }

    fn count_appointment(&mut self, rules: &Scenario) -> Option<u8> {
        self.appointments += 1;
        Some(self.appointments).filter(|&count| count <= rules.appointments)
    }

    fn book(&mut self, rank: Rank) -> &mut Option<bool> {
        &mut self.books[usize::from(rank.lot.unsigned_abs())]
    }

    fn pin(&mut self, runner: usize, rank: Rank) -> Option<()> {
        only_if(std::mem::replace(&mut self.pins[runner], rank) <= rank)
    }
}

impl Model for Scenario {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let logs = [Log { host: ADMINS as u8, answered: ALL_ADMINS, ..Log::default() }; PARTIES];
        vec![World { logs, books: [Some(false), None, None, None], ..World::default() }]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        for from in 0..PARTIES {
            steps.push(Step::HandOverOrphans(from));
            steps.extend((0..PARTIES).map(|to| Step::Show { from, to }));
        }
        for admin in 0..ADMINS {
            let edits: &[_] = match self.subject {
                Subject::Ticket => &[Edit::Answer, Edit::Issue],
                Subject::Person => &[Edit::Answer, Edit::Replace, Edit::Revoke],
            };
            steps.extend(edits.iter().map(|&edit| Step::Edit(admin, edit)));
            for host in ADMINS..PARTIES {
                steps.push(Step::Edit(admin, Edit::Move(host)));
                steps.extend([true, false].map(|wins_ties| Step::Recover {
                    admin,
                    host,
                    wins_ties,
                }));
            }
        }
        for host in (ADMINS..PARTIES).filter(|_| self.subject == Subject::Ticket) {
            steps.push(Step::EndCensus(host));
            steps.extend((0..HOLDERS).map(|holder| Step::Join { holder, host }));
            steps.extend((0..RUNNERS).map(|runner| Step::Start { runner, host }));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take(step, self)?;
        (next != *world).then_some(next)
    }

    /// The promises, and then what a search must have met for its pass to count.
    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(STARTS_ONCE, |_, it: &World| it.started.count_ones() <= 1),
            Property::always(ADMITS_ONCE, |_, it: &World| it.admitted.count_ones() <= 1),
            Property::always(BINDS, |rules: &Self, it: &World| {
                let confirms = |log: &Log| log.is_answered() || rules.has(Flaw::ConfirmInACensus);
                let logs = (ADMINS..PARTIES).filter_map(|host| it.ordered_by(host));
                !it.is_promised || logs.filter(confirms).all(|log| !log.facts.give_access())
            }),
            Property::sometimes("a recovered coordinator does its work", |_, it: &World| {
                let is_recovered =
                    it.logs.iter().all(|log| log.rank.censuses > 0 && log.is_answered());
                is_recovered && (it.is_promised || it.started == 1 && it.books[0] == Some(false))
            }),
        ]
    }
}
