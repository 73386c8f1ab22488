//! What a coordinator's records add up to. They lie in the journal of the worker that hosts it.

use super::{
    View,
    table::{Row, Table},
};
use minicbor::{Decode, Encode};
use sealrun_protocol::{
    Address, KeyName,
    coordinator::{Claim, Claims, Enrolment, MAX_NAMES, Round, TaskTag, Uploader},
    fleet::{FactId, Loss, Party},
};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Record {
    #[n(0)]
    Office(#[n(0)] Office),
    /// Whether the journal may have lost records, and no census has begun since.
    #[n(1)]
    Gap(#[n(0)] bool),
    #[n(2)]
    Uploaded(#[n(0)] Uploader, #[n(1)] Round),
    /// It never makes a spent key a held one.
    #[n(3)]
    Claims(#[n(0)] Claims),
    #[n(4)]
    Free(#[n(0)] Address, #[n(1)] Vec<KeyName>),
    /// Drops every claim, since another host's are newer.
    #[n(5)]
    Clear,
    /// Another worker has seen this ticket used, which the relay may hide from the host.
    #[n(6)]
    Used(#[n(0)] FactId),
    /// The journal may have lost entries of the roster's log, and with them whole workers. Only an
    /// administrator's census that names this number makes up for that.
    #[n(7)]
    Loss(#[n(0)] Option<Loss>),
}

#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct Office {
    #[n(0)]
    pub appointment: FactId,
    #[n(1)]
    pub round: Round,
    /// It has the claims of the last host, or those on the mirrors.
    #[n(2)]
    pub is_filled: bool,
    /// It may lack any worker's keys.
    #[n(3)]
    pub is_census: bool,
    /// The only appointment that may fetch the claims.
    #[n(4)]
    pub handed_to: Option<FactId>,
    /// The census only checks a book that was whole. Never `Some(false)`.
    #[n(5)]
    pub is_recount: Option<bool>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Subject {
    Office,
    Gap,
    Loss,
    Uploaded(Uploader),
    Used(FactId),
}

#[derive(Default)]
pub struct Book {
    pub office: Option<Office>,
    pub has_gap: bool,
    pub loss: Option<Loss>,
    uploaded: BTreeMap<Uploader, Round>,
    used_tickets: BTreeSet<FactId>,
    /// Under a name, and a place in `workers`. Only uploads give a name to several.
    claims: Table,
    /// The others are spent.
    held: BTreeSet<(u32, KeyName)>,
    /// The claims that stand for tasks, by each worker's place.
    tasks: BTreeMap<u32, BTreeSet<TaskTag>>,
    workers: Vec<Address>,
    places: BTreeMap<Address, u32>,
}

impl Record {
    pub fn subject(&self) -> Option<Subject> {
        match *self {
            Self::Office(_) => Some(Subject::Office),
            Self::Gap(_) => Some(Subject::Gap),
            Self::Loss(_) => Some(Subject::Loss),
            Self::Uploaded(worker, _) => Some(Subject::Uploaded(worker)),
            Self::Used(ticket) => Some(Subject::Used(ticket)),
            Self::Claims(_) | Self::Free(..) | Self::Clear => None,
        }
    }
}

impl Book {
    pub fn apply(&mut self, record: &Record) {
        match record {
            Record::Office(office) => self.office = Some(*office),
            Record::Gap(has_gap) => self.has_gap = *has_gap,
            Record::Loss(loss) => self.loss = *loss,
            Record::Uploaded(worker, round) => _ = self.uploaded.insert(*worker, *round),
            Record::Claims(Claims { worker, claim, names }) => {
                let place = self.place(*worker);
                for &name in names {
                    match claim {
                        Claim::Held if self.claim(*worker, name).is_some() => continue,
                        Claim::Held => self.held.insert((place, name)),
                        Claim::Spent => self.held.remove(&(place, name)),
                    };
                    self.claims.insert((name, place));
                    if let Some(task) = TaskTag::named(name) {
                        self.tasks.entry(place).or_default().insert(task);
                    }
                }
            }
            Record::Free(worker, names) => {
                let place = self.place(*worker);
                for &name in names {
                    self.claims.remove((name, place));
                    self.held.remove(&(place, name));
                    if let Some(task) = TaskTag::named(name) {
                        self.tasks.entry(place).or_default().remove(&task);
                    }
                }
            }
            Record::Used(ticket) => _ = self.used_tickets.insert(*ticket),
            Record::Clear => (self.claims, self.held, self.tasks) = Default::default(),
        }
    }

    pub fn current(&self, subject: Subject) -> Option<Record> {
        Some(match subject {
            Subject::Office => Record::Office(self.office?),
            Subject::Used(ticket) => Record::Used(ticket),
            Subject::Loss => Record::Loss(self.loss),
            Subject::Gap => Record::Gap(self.has_gap),
            Subject::Uploaded(worker) => Record::Uploaded(worker, *self.uploaded.get(&worker)?),
        })
    }

    /// What compaction must keep of these claims.
    pub fn still_standing(&self, mut claims: Claims) -> Option<Claims> {
        claims.names.retain(|&name| self.claim(claims.worker, name) == Some(claims.claim));
        Some(claims).filter(|it| !it.names.is_empty())
    }

    pub fn claim(&self, worker: Address, name: KeyName) -> Option<Claim> {
        self.claims_to(name).find(|it| it.0 == worker).map(|(_, claim)| claim)
    }

    pub fn claims_to(&self, name: KeyName) -> impl Iterator<Item = (Address, Claim)> {
        self.claims.rows_of(name).into_iter().map(|row| self.read(row))
    }

    /// Whether it has no key.
    pub fn is_empty(&self) -> bool {
        self.claims.names().all(|name| TaskTag::named(name).is_some())
    }

    /// In order.
    pub fn tasks_of(&self, worker: Address) -> impl Iterator<Item = TaskTag> {
        self.places.get(&worker).and_then(|it| self.tasks.get(it)).into_iter().flatten().copied()
    }

    pub fn held_by(&self, worker: Address) -> impl Iterator<Item = KeyName> {
        let range = |&it| self.held.range((it, KeyName([0; 16]))..=(it, KeyName([0xff; 16])));
        self.places.get(&worker).into_iter().flat_map(range).map(|&(_, name)| name)
    }

    /// The claims to the next names. It is empty at the end.
    pub fn page(&self, after: Option<KeyName>) -> Vec<Claims> {
        let (mut lists, mut last) = (BTreeMap::<_, Vec<_>>::new(), None);
        for (count, row @ (name, _)) in self.claims.rows_after(after).enumerate() {
            if last.replace(name) != Some(name) && count >= MAX_NAMES {
                break;
            }
            lists.entry(self.read(row)).or_default().push(name);
        }
        lists.into_iter().map(|((worker, claim), names)| Claims { worker, claim, names }).collect()
    }

    pub fn has_upload(&self, worker: Address, round: Round, view: &View) -> bool {
        view.joined.contains_key(&worker)
            && view.tickets_of(worker).all(|it| self.is_uploader(it, round))
    }

    pub fn uploaders(&self, round: Round) -> Vec<Uploader> {
        self.uploaded.keys().copied().filter(|&it| self.is_uploader(it, round)).collect()
    }

    pub fn enrolments(&self, view: &View) -> Vec<Enrolment> {
        let is_used = |it: Enrolment| it.is_used || self.used_tickets.contains(&it.ticket);
        view.enrolments().map(|it| Enrolment { is_used: is_used(it), ..it }).collect()
    }

    /// Records of those uses of tickets that the host has not heard of.
    pub fn news(&self, listed: &[Enrolment], view: &View) -> Vec<Record> {
        let is_known = |ticket| {
            self.used_tickets.contains(ticket)
                || view.workers.get(ticket).and_then(Party::address).is_some()
        };
        listed
            .iter()
            .filter(|it| it.is_used && !is_known(&it.ticket))
            .map(|it| Record::Used(it.ticket))
            .collect()
    }

    /// The names of the workers that may have spent keys which it lacks.
    pub fn awaited(&self, office: Office, view: &View) -> Vec<String> {
        let Office { round, is_census, .. } = office;
        let is_wanted = |id: &FactId| !view.waived.contains(&(round, *id));
        let lacking = |(id, it): &(&FactId, &Party)| self.lacks(id, it, office, view);
        let lacking = Vec::from_iter(view.workers.iter().filter(lacking));
        let workers = lacking.iter().map(|&(id, worker)| {
            // Its user knows it by its own name. It needs another only if that would give up a namesake.
            let is_shared = || lacking.iter().any(|it| it.0 != id && it.1.name == worker.name);
            let other = view.awaited_names.get(id).filter(|it| **it != worker.name && is_shared());
            (id, other.unwrap_or(&worker.name))
        });
        // No upload can show that a ticket had no other holder.
        let holders = view.earlier_holders.iter().filter(|_| is_census);
        let names = workers.chain(holders).filter(|(id, _)| is_wanted(id)).map(|it| it.1);
        BTreeSet::from_iter(names).into_iter().cloned().collect()
    }

    /// Whether a key that this worker's ledger has lost may have no other record.
    pub fn relies_on(&self, worker: Address, office: Office, view: &View) -> bool {
        view.tickets_of(worker).any(|uploader @ Uploader { ticket, .. }| {
            let entry = &view.workers[&ticket];
            let was_known = entry.is_new.is_some() || self.uploaded.contains_key(&uploader);
            self.lacks(&ticket, entry, office, view)
                && !(office.is_recount.is_some() && was_known)
                && !view.waived.contains(&(office.round, ticket))
        })
    }

    fn lacks(&self, id: &FactId, worker: &Party, office: Office, view: &View) -> bool {
        let Office { round, is_census, .. } = office;
        match worker.address() {
            _ if view.retired.contains(id) => false,
            Some(worker) if self.is_uploader(Uploader { ticket: *id, worker }, round) => false,
            Some(_) => is_census || worker.is_live() && worker.is_new.is_none(),
            None if self.used_tickets.contains(id) => is_census,
            // The relay can hide that a ticket has been used.
            None => is_census && (worker.is_live() || view.doubtful.contains(id)),
        }
    }

    fn read(&self, (name, place): Row) -> (Address, Claim) {
        let claim = if self.held.contains(&(place, name)) { Claim::Held } else { Claim::Spent };
        (self.workers[place as usize], claim)
    }

    fn is_uploader(&self, uploader: Uploader, round: Round) -> bool {
        self.uploaded.get(&uploader) == Some(&round)
    }

    fn place(&mut self, worker: Address) -> u32 {
        *self.places.entry(worker).or_insert_with(|| {
            self.workers.push(worker);
            self.workers.len() as u32 - 1
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use sealrun_protocol::Rng;
    use std::collections::VecDeque;

    fn replay<'a>(log: impl IntoIterator<Item = &'a Record>) -> Book {
        let mut book = Book::default();
        log.into_iter().for_each(|record| book.apply(record));
        book
    }

    #[test]
    fn a_compacted_log_has_the_same_claims() {
        let (mut rng, mut book, mut log) = (Rng::seeded(1), Book::default(), VecDeque::new());
        for _ in 0..3000 {
            let worker = Address([rng.below(2) as u8; 32]);
            let names = Vec::from_iter((0..2).map(|_| KeyName([rng.below(8) as u8; 16])));
            let record = match rng.below(100) {
                0 => Some(Record::Clear),
                1..15 => Some(Record::Free(worker, names)),
                15..30 => Some(Record::Claims(Claims { worker, claim: Claim::Held, names })),
                30..40 => Some(Record::Claims(Claims { worker, claim: Claim::Spent, names })),
                _ => match log.pop_front() {
                    Some(Record::Claims(claims)) => book.still_standing(claims).map(Record::Claims),
                    _ => None,
                },
            };
            record.iter().for_each(|record| book.apply(record));
            log.extend(record);
            assert_eq!(replay(&log).page(None), book.page(None));
        }
    }

    #[test]
    fn millions_of_freed_keys_leave_nothing_to_keep_or_to_search() {
        let (mut rng, mut book) = (Rng::seeded(1), Book::default());
        for _ in 0..512 {
            let worker = Address(rng.bytes());
            let names = Vec::from_iter((0..8192).map(|_| KeyName(rng.bytes())));
            let claims = Claims { worker, claim: Claim::Held, names: names.clone() };
            book.apply(&Record::Claims(claims.clone()));
            assert_eq!(book.held_by(worker).count(), names.len());
            book.apply(&Record::Free(worker, names));
            assert!(book.page(None).is_empty() && book.held.is_empty());
            assert!(book.still_standing(claims).is_none());
        }
    }

    #[test]
    fn pages_hold_every_claim_although_several_workers_share_each_name() {
        let mut rng = Rng::seeded(1);
        let names = Vec::from_iter((0..MAX_NAMES).map(|_| KeyName(rng.bytes())));
        let claims =
            |it| Claims { worker: Address([it; 32]), claim: Claim::Spent, names: names.clone() };
        let book = replay(&[1, 2, 3].map(claims).map(Record::Claims));
        let (mut fetched, mut page) = (Vec::new(), book.page(None));
        while let Some(&last) = page.iter().flat_map(|it| &it.names).max() {
            fetched.extend(page.into_iter().map(Record::Claims));
            page = book.page(Some(last));
        }
        let all =
            |it: &Book| Vec::from_iter(it.claims.rows_after(None).map(|row| (row, it.read(row))));
        assert!(fetched.len() > 3 && all(&replay(&fetched)) == all(&book));
    }
}
