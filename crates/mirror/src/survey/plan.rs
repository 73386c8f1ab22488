//! Works out from the mirrors' pages what is short of copies, and which of it this mirror fetches.
//!
//! Each member reads the same pages and ranks the takers alike, so they need no leader.

use super::{Holding, Name, Page};
use crate::blobs::Want;
use sealrun_protocol::{Address, BlobId, Hash, left::is_tray, policy::date_of, quorum};
use sealrun_transfer::{
    piece_file::SLOT_BYTES,
    pieces::pieces,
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
    /// By the mirror to ask for them.
    pub items: BTreeMap<Address, Vec<Hash>>,
    /// Where the next pages begin, unless these were the last.
    pub next: Option<Name>,
}

impl Plan {
    /// A quorum of the `members` is to hold all that any page lists as whole. A missing spare copy
    /// is fetched too, but does not count as short.
    pub fn new(own: Address, members: &[Address], pages: &BTreeMap<Address, Page>) -> Self {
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
        for (name, copies) in all {
            // A file that was cut short looks whole to its own mirror.
            let count = copies.values().map(|it| it.count).max().unwrap_or(0);
            let whole = copies.iter().filter(|(_, it)| it.is_whole && it.count == count);
            let sources = Vec::from_iter(whole.map(|(&mirror, _)| mirror));
            let held = sources.iter().filter(|it| members.contains(it)).count();
            let lacking = quorum::size(members.len()).saturating_sub(held);
            let Some(&first) = sources.first() else { continue };
            let wants_spare = copies.values().any(|it| it.wants_spare);
            let want = |urgency| {
                let Name::Blob(owner, blob) = name else { return None };
                let lists = copies.values().map(|it| &it.readers);
                let newest = lists.max_by_key(|list| list.first().map(date_of));
                Some(Want {
                    owner,
                    item: Item {
                        wants_spare: wants_spare.then_some(true),
                        ..Item::new(blob, count, Retention::Keep)
                    },
                    pieces: pieces(0..count),
                    sources: sources.clone(),
                    readers: newest.and_then(|list| Readers::new(list)),
                    urgency,
                })
            };
            if lacking == 0 {
                if wants_spare && members.contains(&own) && !sources.contains(&own) {
                    plan.blobs.extend(want(Urgency::Spare));
                }
                if let (Name::Item(id), false) = (name, copies.contains_key(&own)) {
                    unheld.push((first, id));
                }
                continue;
            }
            plan.short += 1;
            let has_room = |mirror: &Address| {
                let room = pages.get(mirror).map(|page| page.room);
                copies.contains_key(mirror) || room >= Some(u64::from(count) * SLOT_BYTES as u64)
            };
            let takers = members.iter().copied().filter(|it| !sources.contains(it) && has_room(it));
            let mut takers = Vec::from_iter(takers);
            if let Name::Blob(_, blob) = name {
                plan.short_blobs.push(blob);
                takers.sort_by_key(|&it| (!copies.contains_key(&it), holder_rank(blob, it)));
                takers.truncate(lacking);
            }
            match name {
                _ if !takers.contains(&own) => {}
                Name::Item(id) => plan.items.entry(first).or_default().push(id),
                Name::Blob(..) => plan.blobs.extend(want(Urgency::Repair)),
            }
        }
        // A left input is taken only beside the item that names it, which may be any of these.
        if plan.blobs.iter().any(|want| is_tray(&want.owner)) {
            unheld.into_iter().for_each(|(from, id)| plan.items.entry(from).or_default().push(id));
        }
        plan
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
        let holding = |&blob| Holding {
            name: name(blob),
            count: 1,
            is_whole: true,
            readers: vec![],
            wants_spare: false,
        };
        Page { holdings: blobs.iter().map(holding).collect(), is_last, room }
    }

    fn plans(pages: [Page; 3]) -> [Plan; 3] {
        let pages = MEMBERS.into_iter().zip(pages).collect();
        MEMBERS.map(|own| Plan::new(own, &MEMBERS, &pages))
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
        let holding = |name, count| Holding {
            name,
            count,
            is_whole: true,
            readers: vec![],
            wants_spare: false,
        };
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
