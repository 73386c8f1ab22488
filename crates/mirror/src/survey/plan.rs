//! Works out from the mirrors' pages what is short of copies, and which of it this mirror fetches.
//!
//! Each member reads the same pages and ranks the takers alike, so they need no leader. If that gets
//! nowhere, every member tries.

use super::{Holding, Name, Page};
use crate::blobs::Want;
use sealrun_protocol::{
    Address, BlobId, Hash,
    left::is_tray,
    policy::{date_of, is_vouched_for},
    quorum,
};
use sealrun_transfer::{
    piece_file::SLOT_BYTES,
    pieces::{Pieces, covers, pieces},
    replicator::holder_rank,
    wire::{Item, Readers, Retention, Urgency},
};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Plan {
    pub short: u64,
    /// The blobs among those.
    pub short_blobs: Vec<BlobId>,
    pub blobs: Vec<Want>,
    /// This mirror's partial copies that it has yet to mark as the remains of whole ones.
    pub remains: Vec<(Address, BlobId)>,
    /// By the mirror to ask for them.
    pub items: BTreeMap<Address, Vec<Hash>>,
    /// Where the next pages begin, unless these were the last.
    pub next: Option<Name>,
}

#[derive(Clone, Copy)]
pub struct Terms<'a> {
    pub own: Address,
    pub members: &'a [Address],
    /// No reader is served a copy whose list is older than this entry.
    pub log_start: u64,
    /// Nothing has changed for several rounds.
    pub is_stuck: bool,
    /// The members have every blob that the worker needs, so any other of its blobs is a stray.
    pub are_members_filled: bool,
}

/// What the mirrors have under one name.
struct Copies<'a> {
    name: Name,
    all: BTreeMap<Address, &'a Holding>,
    /// The most pieces that any says it has. A file that was cut short looks whole to its own mirror.
    count: u32,
}

impl Plan {
    /// A quorum of the members is to hold all that any page lists as whole, or as once whole. A
    /// missing spare copy is fetched too, but does not count as short.
    pub fn new(terms: Terms, pages: &BTreeMap<Address, Page>) -> Self {
        let Terms { own, members, log_start, is_stuck, are_members_filled } = terms;
        let unfinished = pages.values().filter(|page| !page.is_last);
        let next = unfinished.filter_map(|page| Some(page.holdings.last()?.name)).min();
        let mut all = BTreeMap::<Name, BTreeMap<Address, &Holding>>::new();
        for (&mirror, page) in pages {
            for holding in page.holdings.iter().filter(|it| next.is_none_or(|end| it.name <= end)) {
                all.entry(holding.name).or_default().insert(mirror, holding);
            }
        }
        let mut plan = Self { next, ..Self::default() };
        let mut unheld = Vec::new();
        // A mirror that has left waits only for what it has itself.
        all.retain(|name, all| {
            let is_workers = matches!(name, Name::Blob(owner, _) if !is_tray(owner));
            members.contains(&own) || all.contains_key(&own) && !(is_workers && are_members_filled)
        });
        for (name, all) in all {
            let count = all.values().map(|it| it.count).max().unwrap_or(0);
            let copies = Copies { name, all, count };
            let sources = copies.sources(log_start);
            let held = sources.iter().filter(|it| members.contains(it)).count();
            let lacking = quorum::size(members.len()).saturating_sub(held);
            let Some(&first) = sources.first() else {
                plan.save_remains(terms, &copies);
                continue;
            };
            let want = |urgency| copies.want(pieces(0..count), sources.clone(), urgency);
            if lacking == 0 {
                if members.contains(&own) && !sources.contains(&own) {
                    // A whole copy lacks only the newer list of readers.
                    let is_whole = copies.all.get(&own).is_some_and(|it| it.is_whole);
                    let spare = copies.wants_spare().then_some(Urgency::Spare);
                    plan.blobs.extend(is_whole.then_some(Urgency::Repair).or(spare).and_then(want));
                }
                if let (Name::Item(id), false) = (name, copies.all.contains_key(&own)) {
                    unheld.push((first, id));
                }
                continue;
            }
            plan.note_short(name);
            let has_room = |mirror: &Address| {
                let room = pages.get(mirror).map(|page| page.room);
                copies.all.contains_key(mirror)
                    || room >= Some(u64::from(count) * SLOT_BYTES as u64)
            };
            let takers = members.iter().copied().filter(|it| !sources.contains(it) && has_room(it));
            let mut takers = Vec::from_iter(takers);
            if let Name::Blob(_, blob) = name {
                takers.sort_by_key(|&it| (!copies.all.contains_key(&it), holder_rank(blob, it)));
                takers.truncate(if is_stuck { members.len() } else { lacking });
            }
            match name {
                _ if !takers.contains(&own) => {}
                Name::Item(id) => plan.items.entry(first).or_default().push(id),
                Name::Blob(..) => plan.blobs.extend(want(Urgency::Repair)),
            }
        }
        // A spare copy never gives way, so it must not take the room that a repair needs.
        if !plan.short_blobs.is_empty() {
            plan.blobs.retain(|want| want.urgency != Urgency::Spare);
        }
        // A left input is taken only beside the item that names it, which may be any of these.
        if plan.blobs.iter().any(|want| is_tray(&want.owner)) {
            unheld.into_iter().for_each(|(from, id)| plan.items.entry(from).or_default().push(id));
        }
        plan
    }

    fn note_short(&mut self, name: Name) {
        self.short += 1;
        if let Name::Blob(_, blob) = name {
            self.short_blobs.push(blob);
        }
    }

    /// For a blob with no whole copy. Every member gathers what is left, which may be all of it.
    /// It stays short for them until it is whole, but a mirror that has left is then free to go.
    fn save_remains(&mut self, Terms { own, members, .. }: Terms, copies: &Copies) {
        let is_remnant = |it: &&Holding| it.is_whole || it.was_whole == Some(true);
        let (Name::Blob(owner, blob), true) = (copies.name, copies.all.values().any(is_remnant))
        else {
            return;
        };
        let left: Pieces = copies.all.keys().flat_map(|&mirror| copies.pieces_on(mirror)).collect();
        let has_all = |mirror| {
            let held = copies.pieces_on(mirror);
            left.iter().all(|run| covers(&held, run.clone()))
        };
        let is_marked = |mirror| copies.all.get(&mirror).is_some_and(is_remnant);
        if !members.contains(&own) {
            let keepers = members.iter().filter(|&&it| has_all(it) && is_marked(it)).count();
            if !left.is_empty() && keepers < quorum::size(members.len()) {
                self.note_short(copies.name);
            }
            return;
        }
        self.note_short(copies.name);
        self.remains.extend((!is_marked(own)).then_some((owner, blob)));
        if !has_all(own) {
            let others = copies.all.keys().copied().filter(|&mirror| mirror != own);
            self.blobs.extend(copies.want(left, others.collect(), Urgency::Repair));
        }
    }
}

impl Copies<'_> {
    /// The mirrors with whole copies. Those that readers would be refused count only if all would.
    fn sources(&self, log_start: u64) -> Vec<Address> {
        let whole = || self.all.iter().filter(|(_, it)| it.is_whole && it.count == self.count);
        let is_served = |it: &Holding| is_vouched_for(&it.readers, log_start);
        let is_any_served = whole().any(|(_, it)| is_served(it));
        whole()
            .filter(|(_, it)| is_served(it) == is_any_served)
            .map(|(&mirror, _)| mirror)
            .collect()
    }

    fn pieces_on(&self, mirror: Address) -> Pieces {
        match self.all.get(&mirror) {
            Some(Holding { is_whole: true, count, .. }) => pieces(0..*count),
            Some(Holding { pieces: Some(spans), .. }) => spans.pieces(),
            _ => Pieces::new(),
        }
    }

    fn wants_spare(&self) -> bool {
        self.all.values().any(|it| it.wants_spare)
    }

    fn want(&self, pieces: Pieces, sources: Vec<Address>, urgency: Urgency) -> Option<Want> {
        let Name::Blob(owner, blob) = self.name else { return None };
        let lists = self.all.values().map(|it| &it.readers);
        let newest = lists.max_by_key(|list| list.first().map(date_of));
        let item = Item {
            wants_spare: self.wants_spare().then_some(true),
            ..Item::new(blob, self.count, Retention::Keep)
        };
        let readers = newest.and_then(|list| Readers::new(list));
        Some(Want { owner, item, pieces, sources, readers, urgency })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBERS: [Address; 3] = [Address([1; 32]), Address([2; 32]), Address([3; 32])];

    fn name(blob: u8) -> Name {
        Name::Blob(Address([9; 32]), BlobId([blob; 16]))
    }

    fn page(blobs: &[u8], is_last: bool, room: u64) -> Page {
        let holding = |&blob| Holding::whole(name(blob), 1);
        Page { holdings: blobs.iter().map(holding).collect(), is_last, room }
    }

    fn plans(pages: [Page; 3]) -> [Plan; 3] {
        let pages = MEMBERS.into_iter().zip(pages).collect();
        MEMBERS.map(|own| Plan::new(terms(own), &pages))
    }

    fn terms(own: Address) -> Terms<'static> {
        Terms { own, members: &MEMBERS, log_start: 0, is_stuck: false, are_members_filled: false }
    }

    #[test]
    fn a_former_member_waits_only_for_its_own_blobs_that_may_be_needed() {
        let former = Address([4; 32]);
        let pages = [(MEMBERS[0], page(&[1], true, 0)), (former, page(&[2], true, 0))].into();
        assert_eq!(Plan::new(terms(former), &pages).short_blobs, [BlobId([2; 16])]);
        assert_eq!(Plan::new(Terms { are_members_filled: true, ..terms(former) }, &pages).short, 0);
    }

    #[test]
    fn just_one_member_with_room_takes_each_missing_copy() {
        let all = Vec::from_iter(0..20);
        let taken = |room| {
            let pages = [page(&all, true, 0), page(&[], true, room), page(&[0], true, u64::MAX)];
            plans(pages).map(|plan| plan.blobs.len())
        };
        assert_eq!(taken(0), [0, 0, 19]);
        assert!(matches!(taken(u64::MAX), [0, b @ (1..), c @ (1..)] if b + c == 19));
    }

    #[test]
    fn the_taker_of_a_left_input_also_takes_the_items_that_it_lacks() {
        let holding = Holding::whole;
        let (id, tray) = (Hash([7; 32]), sealrun_protocol::left::tray(MEMBERS[0], MEMBERS[1]));
        let (item, input) =
            (holding(Name::Item(id), 0), holding(Name::Blob(tray, BlobId([1; 16])), 1));
        let pages = [(vec![item.clone(), input], 0), (vec![item], 0), (vec![], u64::MAX)];
        let [.., taker] =
            plans(pages.map(|(holdings, room)| Page { holdings, is_last: true, room }));
        assert_eq!((taker.blobs.len(), taker.items), (1, [(MEMBERS[0], vec![id])].into()));
    }

    #[test]
    fn nothing_is_judged_beyond_the_shortest_page() {
        let [plan, ..] =
            plans([page(&[1], false, 0), page(&[1, 5], false, 0), page(&[7], true, 0)]);
        assert_eq!((plan.short, plan.next), (0, Some(name(1))));
    }
}
