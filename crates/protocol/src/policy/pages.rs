//! Holds a long list of readers outside the policy, which every manifest repeats.
//!
//! A reader's address chooses the page, so one change rewrites one page. Each is a slip in an earlier
//! entry than the policy that names its hash.

use super::{End, Ends, Rules, notice, prefix};
use crate::{
    Address, GrantId, Hash, codec,
    mailbox::{ByteTag, Slip},
};
use minicbor::{Decode, Encode, bytes::ByteArray};
use std::{collections::BTreeMap, mem};

/// An entry holds the rules twice, beside the members' keys.
const MAX_RULES_BYTES: usize = 88 << 10;
/// On average, until there are as many pages as the rules have room for.
const PAGE_BYTES: usize = 8 << 10;
const MAX_PAGES: usize = 64;
/// A page must fit in an entry. Only the worker itself serves any readers beyond that.
const MAX_PAGE_BYTES: usize = 192 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct PageRef {
    #[n(0)]
    pub hash: Hash,
    /// No entry before this one holds it.
    #[n(1)]
    pub since: u64,
}

/// Encoded rows.
pub struct Page(Vec<u8>);

type Rows = BTreeMap<ByteArray<16>, Row>;

/// A mirror skips a field that it does not know, so a new restriction needs one in [`Rules`] too.
#[derive(Encode, Decode)]
struct Row {
    #[n(0)]
    audiences: Vec<ByteArray<8>>,
    #[n(1)]
    end: Option<End>,
    #[n(2)]
    regrant: Option<GrantId>,
}

impl Rules {
    /// Takes the readers out, if they are many. The caller files the pages, and names them in order.
    pub fn take_pages(&mut self) -> Vec<Page> {
        let bytes = codec::encoded_len(&(&self.readers, &self.ends, &self.regrants));
        if bytes <= PAGE_BYTES && codec::encoded_len(self) <= MAX_RULES_BYTES {
            return Vec::new();
        }
        let count = bytes.div_ceil(PAGE_BYTES).next_power_of_two().min(MAX_PAGES);
        let mut pages = Vec::from_iter((0..count).map(|_| (Rows::new(), 0)));
        let ends = self.ends.as_mut().map(|it| mem::take(&mut it.readers)).unwrap_or_default();
        let regrants = self.regrants.take().unwrap_or_default().0;
        for (reader, audiences) in mem::take(&mut self.readers.0) {
            let (end, regrant) = (ends.get(&reader).copied(), regrants.get(&reader).copied());
            let row = Row { audiences, end, regrant };
            let (rows, bytes) = &mut pages[usize::from(reader[0]) % count];
            *bytes += codec::encoded_len(&(reader, &row));
            if *bytes <= MAX_PAGE_BYTES {
                rows.insert(reader, row);
            }
        }
        pages.iter().map(|(rows, _)| Page(codec::encode(rows))).collect()
    }

    pub fn page_of(&self, reader: Address) -> Option<PageRef> {
        let pages = self.pages.as_ref()?;
        Some(pages[usize::from(reader.0[0]).checked_rem(pages.len())?])
    }

    /// What these rules say of one reader. Any other bytes than that reader's page admit nobody.
    pub fn for_reader(&self, reader: Address, page: &[u8]) -> Self {
        let key = prefix(&reader.0);
        let row = || {
            self.page_of(reader).filter(|it| it.hash == Hash::of(page))?;
            codec::decode::<Rows>(page).ok()?.remove(&key)
        };
        let Some(Row { audiences, end, regrant }) = row() else { return Self::default() };
        let readers = BTreeMap::from_iter(end.map(|end| (key, end)));
        Self {
            readers: super::Readers([(key, audiences)].into()),
            ends: self.ends.clone().map(|ends| Ends { readers, ..ends }),
            regrants: regrant.map(|grant| [(reader, grant)].into_iter().collect()),
            ..Self::default()
        }
    }
}

impl Page {
    pub fn hash(&self) -> Hash {
        Hash::of(&self.0)
    }

    pub fn slip(self) -> Slip {
        notice(prefix(&self.hash().0), self.0)
    }
}

impl PageRef {
    pub fn tag(&self) -> ByteTag {
        prefix(&self.hash.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Rng, policy::Backup};

    fn rules_for(readers: &[Address]) -> Rules {
        let backup =
            Backup { holder: readers[0], fleet: Some(readers[0]), envelope: vec![0; 1260] };
        let mut rules = Rules { backups: vec![backup; 65], ..Rules::default() };
        readers.iter().for_each(|&reader| rules.readers.insert(reader, reader));
        rules
    }

    fn people(count: usize) -> Vec<Address> {
        let mut rng = Rng::seeded(1);
        (0..count).map(|_| Address(rng.bytes())).collect()
    }

    fn paginate(rules: &mut Rules) -> BTreeMap<Hash, Vec<u8>> {
        let pages = rules.take_pages();
        rules.pages =
            Some(pages.iter().map(|it| PageRef { hash: it.hash(), since: u64::MAX }).collect());
        pages.into_iter().map(|page| (page.hash(), page.0)).collect()
    }

    #[test]
    fn rules_fit_in_an_entry_with_every_backup_that_a_fleet_can_have() {
        let people = people(9000);
        let mut rules = rules_for(&people);
        let pages = paginate(&mut rules);
        assert!(codec::encoded_len(&rules) <= MAX_RULES_BYTES && rules.backups.len() == 65);
        for reader in people {
            let page = &pages[&rules.page_of(reader).unwrap().hash];
            assert!(rules.for_reader(reader, page).readers.clearance(reader).is_some());
        }
    }

    #[test]
    fn a_revocation_rewrites_one_page_and_the_old_one_admits_nobody() {
        let people = people(1000);
        let old = paginate(&mut rules_for(&people));
        let mut rules = rules_for(&people[1..]);
        let new = paginate(&mut rules);
        assert_eq!(new.keys().filter(|hash| !old.contains_key(hash)).count(), 1);
        for page in old.values().chain(new.values()) {
            assert_eq!(rules.for_reader(people[0], page).readers.clearance(people[0]), None);
        }
    }

    #[test]
    fn a_page_keeps_a_readers_end_and_present_grant() {
        let people = people(1000);
        let (ada, end) = (people[0], End { time_ms: 7, tags: Default::default() });
        let mut rules = rules_for(&people);
        rules.ends = Some(Ends { readers: [(prefix(&ada.0), end)].into(), fleet: ada, version: 1 });
        rules.regrants = Some([(ada, GrantId([2; 16]))].into_iter().collect());
        let pages = paginate(&mut rules);
        let own = rules.for_reader(ada, &pages[&rules.page_of(ada).unwrap().hash]);
        assert!(
            own.has_replaced(ada, GrantId([1; 16])) && !own.has_replaced(ada, GrantId([2; 16]))
        );
        assert_eq!(own.ends.unwrap().of(ada), Some(end));
    }
}
