//! Whether a log needs a handover, whether its mirrors may make one, and to which set.

use super::{ABSENT_AFTER, Pool, Preparation, Status, Terms, pool::Whereabouts};
use sealrun_handover::Plan;
use sealrun_protocol::{
    Address,
    handover::{Ballot, Chain, Fill},
    placement::{Health, REPLICATION_FACTOR, Ranking, Reason},
    policy::Seat,
    quorum,
};
use std::{collections::BTreeMap, time::Duration};

pub type Statuses = BTreeMap<Address, Status>;

/// What a mirror knows of a log before it has asked anybody.
pub struct Case {
    pub mirror: Address,
    pub chain: Chain,
    pub status: Status,
    /// Of the log and the blobs.
    pub bytes: u64,
    pub institute: Option<String>,
    /// The census has heard every member, and too few of them have the whole log.
    pub is_uneven: bool,
    /// A quorum of the members has each blob and left item that this mirror has.
    pub are_copies_made: bool,
}

/// A handover that is about to be tried.
pub struct Proposal {
    pub plan: Plan,
    /// The highest ballot that a member has promised.
    pub sealed: Option<Ballot>,
    /// Those of the new seats that are not lost, and have room.
    pub takers: Vec<Address>,
    /// `None` if there is no bulk to copy.
    pub preparation: Option<Preparation>,
    pub terms: Terms,
}

pub enum Choice {
    Propose(Box<Proposal>),
    /// This mirror is no member, and the members need nothing that it has.
    Release,
    Nothing,
    /// The worker may be running until then, and goes first.
    WaitForWorker(Duration),
    Blocked,
}

impl Proposal {
    pub fn can_succeed(&self) -> bool {
        self.takers.len() >= quorum::size(self.plan.seats.len())
    }

    pub fn is_optional(&self) -> bool {
        self.preparation.as_ref().is_some_and(|it| it.optional_bytes.is_some())
    }
}

impl Case {
    /// The mirrors that must be asked before [`Self::choose`], or else what to do without asking.
    pub fn whom_to_ask(&self, pool: &Pool, unfit: &[Address]) -> Result<Vec<Address>, Choice> {
        let (set, own) = (self.chain.newest(), &self.status);
        let is_wanted = match set.names(self.mirror) {
            true => {
                self.is_uneven
                    || self.is_ailing(own)
                    || self.better_seats(self.bytes, pool, unfit).is_some()
            }
            false => !set.is_labs() && pool.lists(self.mirror),
        };
        if !is_wanted {
            return Err(Choice::Nothing);
        } else if let Some(wait) = own.silent_for.and_then(rest_of_patience) {
            return Err(Choice::WaitForWorker(wait));
        }
        let witness = |seat: &Seat| match self.whereabouts(seat, pool) {
            Whereabouts::Up => Some(Ok(seat.0)),
            Whereabouts::ReplacedBy(new) => Some(Ok(new)),
            Whereabouts::Down => Some(Err(Choice::Blocked)),
            Whereabouts::Forgotten => None,
        };
        set.seats.iter().filter_map(witness).collect()
    }

    /// All that were to be asked have answered, so a member that has no status is lost.
    pub fn choose(&self, statuses: &Statuses, pool: &Pool, unfit: &[Address]) -> Choice {
        let set = self.chain.newest();
        let members = || statuses.iter().filter(|(mirror, _)| set.names(**mirror));
        let voters = members().filter(|(_, it)| !it.holding.is_lost());
        let voters = Statuses::from_iter(voters.map(|(&mirror, &status)| (mirror, status)));
        let watched_for = members().map(|(_, it)| it.running_for).max();
        let silent_for = members().filter_map(|(_, it)| it.silent_for).chain(watched_for).min();
        if let Some(wait) = silent_for.and_then(rest_of_patience) {
            return Choice::WaitForWorker(wait);
        } else if members().any(|(_, it)| it.is_proposing || it.is_wiped) {
            return Choice::Blocked;
        } else if !set.names(self.mirror) {
            return if self.may_release(&voters, pool) { Choice::Release } else { Choice::Blocked };
        }
        let better = self.better_seats(self.most_bytes(&voters), pool, unfit);
        let is_uneven = members().any(|(_, it)| it.holding.last != self.status.holding.last);
        let is_due = members().any(|(_, it)| self.is_ailing(it)) || is_uneven && self.is_uneven;
        if !is_due && better.is_none() {
            return Choice::Nothing;
        }
        // A set that is sealed and cannot be filled would serve nobody until its worker ran.
        let best = voters.values().map(|it| (it.holding.last, it.can_be_copied)).max();
        let can_copy = best.is_some_and(|(_, can_be_copied)| can_be_copied);
        let may_balance = self.are_copies_made && !is_due;
        let better = better.filter(|it| can_copy && (it.1 != Reason::Balance || may_balance));
        let is_sealed = members().any(|(_, it)| it.tenure.sealed.is_some());
        let may_begin = !self.chain.is_full() && members().all(|(_, it)| !it.is_superseded);
        let is_possible = (better.is_some() || is_due && (can_copy || !is_uneven))
            && (may_begin || is_sealed)
            && voters.values().any(|it| !it.may_be_forgotten)
            && set.has_majority(|it| voters.contains_key(&it));
        match is_possible {
            true => Choice::Propose(self.propose(statuses, &voters, better).into()),
            false => Choice::Blocked,
        }
    }

    fn propose(
        &self,
        statuses: &Statuses,
        voters: &Statuses,
        better: Option<(Vec<Seat>, Reason)>,
    ) -> Proposal {
        let set = self.chain.newest();
        let (seats, reason) = better.unzip();
        let seats = seats.unwrap_or_else(|| set.seats.clone());
        let sealed = statuses.values().filter_map(|it| it.tenure.sealed).max();
        let may_fill = |member: &Status| sealed.is_some() || has_room(member, voters);
        let is_taker = |at: &Address| !set.names(*at) || statuses.get(at).is_some_and(may_fill);
        let takers = seats.iter().map(|seat| seat.0).filter(is_taker).collect();
        let ends = || voters.values().map(|it| it.holding.last);
        let (worst, best) = (ends().min().unwrap_or_default(), ends().max().unwrap_or_default());
        let is_intact = |it| voters.get(&it).is_some_and(|it| !it.holding.is_restored);
        let stays = reason.is_none() && set.addresses().all(is_intact) && worst.term == best.term;
        let sources = Vec::from_iter(voters.keys().copied());
        // Even a member that is level may lack the room for results that were withheld from it.
        let preparation = (!stays || worst < best).then(|| Preparation {
            fill: Fill { last: best, term: best.term, sources: sources.clone() },
            optional_bytes: (reason == Some(Reason::Balance)).then(|| self.most_bytes(voters)),
        });
        let results_from = if stays { worst.seq.saturating_add(1) } else { 0 };
        let target = Some(seats.iter().map(|seat| seat.0).collect());
        Proposal {
            plan: Plan { chain: self.chain.clone(), voters: sources, seats },
            sealed,
            takers,
            preparation,
            terms: Terms { results_from, institute: self.institute.clone(), target },
        }
    }

    /// A sole member has nobody to compare its store with.
    fn is_ailing(&self, member: &Status) -> bool {
        member.tenure.sealed.is_some() || member.doubts && self.chain.newest().seats.len() > 1
    }

    /// A member without the blobs would otherwise move them back onto a disk that they have just left.
    fn most_bytes(&self, voters: &Statuses) -> u64 {
        voters.values().filter_map(|it| it.load.held).fold(self.bytes, u64::max)
    }

    fn better_seats(
        &self,
        bytes: u64,
        pool: &Pool,
        unfit: &[Address],
    ) -> Option<(Vec<Seat>, Reason)> {
        let set = Some(self.chain.newest()).filter(|it| !it.is_labs())?;
        let old_seat = |mirror| set.seats.iter().find(|seat| seat.0 == mirror);
        let health = |mirror| match old_seat(mirror).map(|seat| pool.whereabouts(seat)) {
            Some(Whereabouts::Forgotten | Whereabouts::ReplacedBy(_)) => Health::Gone,
            None if unfit.contains(&mirror) => Health::Unfit,
            _ => Health::Unknown,
        };
        let ranking = Ranking::new(self.chain.worker(), pool.nodes());
        let (members, reason) = ranking.improve(&Vec::from_iter(set.addresses()), bytes, health)?;
        let seat = |&mirror: &Address| pool.seat_of(mirror).or(old_seat(mirror).cloned());
        let seats = members.iter().map(seat).collect::<Option<Vec<_>>>()?;
        (seats.len() >= set.seats.len().min(REPLICATION_FACTOR)).then_some((seats, reason))
    }

    fn may_release(&self, voters: &Statuses, pool: &Pool) -> bool {
        let set = self.chain.newest();
        let best = voters.values().map(|it| it.holding.last).max();
        // This copy may end in entries that were never committed.
        let enough = best.min(Some(self.status.holding.last));
        let is_whole =
            |it: &Status| it.tenure.is_open_in(set.id) && Some(it.holding.last) >= enough;
        self.are_copies_made
            && set.seats.len() >= REPLICATION_FACTOR
            && set.addresses().all(|it| pool.lists(it) && voters.get(&it).is_some_and(is_whole))
    }

    /// The relay's word makes no member of a lab's set lost.
    fn whereabouts(&self, seat: &Seat, pool: &Pool) -> Whereabouts {
        if self.chain.newest().is_labs() { Whereabouts::Up } else { pool.whereabouts(seat) }
    }
}

/// At worst, a member that differs from the others must copy all that they have.
fn has_room(member: &Status, voters: &Statuses) -> bool {
    let ahead = voters.values().filter(|it| it.holding.last > member.holding.last);
    let log = ahead.map(|it| it.load.log).max().unwrap_or(0);
    let others = voters.values().filter(|it| it.load.items_digest != member.load.items_digest);
    others.map(|it| it.load.items).fold(log, u64::saturating_add) <= member.load.room
}

fn rest_of_patience(silent_for: Duration) -> Option<Duration> {
    ABSENT_AFTER.checked_sub(silent_for).filter(|rest| !rest.is_zero())
}
