//! The index of spent keys. It holds hashes, and finds every user's uses of a key at once.

use minicbor::{Decode, Encode};
use sealrun_protocol::{
    Hash, JobId,
    coordinator::Family,
    job::KeyScope,
    job_key::{Case, Root, digest, fold, form, numberings, spellings},
};
use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

const NAME: Range<usize> = 0..16;
/// The same for keys that differ only in case.
const FAMILY: Range<usize> = 16..32;
const SPELLING: Range<usize> = 32..40;
/// Begins the name of an entry that a member has for a pool's job.
const FOR_A_POOL: [u8; 6] = [0xff; 6];

/// Hashes of a user's name, of the key with its case folded, and of the key with its case kept.
/// An entry without a scope is older, and has one hash of the key as typed in place of those two.
/// Those of release 0.2.0 have the key's numbers as typed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct KeyId(#[cbor(n(0), with = "minicbor::bytes")] [u8; 40]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct NameId(#[cbor(n(0), with = "minicbor::bytes")] [u8; NAME.end]);

#[derive(Default)]
pub struct Ledger {
    keys: BTreeMap<KeyId, (KeyHome, Option<KeyScope>)>,
    /// For each older entry whose key is still known: its [`KeyId::folded`], and its ID.
    refolded: BTreeSet<(KeyId, KeyId)>,
    /// The keys that have too many zeros to be guessed, under their unpadded forms.
    padded: BTreeSet<(Family, KeyId)>,
    /// When each key was last forgotten. A restart learns only what the log still shows.
    forgotten_ms: BTreeMap<KeyId, u64>,
    /// How many entries have been made with each root. Forgetting one leaves it counted.
    roots: BTreeMap<Root, u32>,
    /// Whether a release has left an entry that does not say its root.
    lacks_roots: bool,
    has_older_keys: bool,
    /// How many entries are [a child's](KeyId::of_child).
    of_children: usize,
    /// Whether a release has left an entry that only a guess at its numbering finds.
    pub needs_guesses: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum KeyHome {
    Job(JobId),
    /// The job is dropped, and this entry has its `SpentKey` record.
    Spent(u64),
}

/// Some user's entry for a key.
#[derive(Clone, Copy)]
pub struct Match {
    pub id: KeyId,
    pub home: KeyHome,
    pub scope: Option<KeyScope>,
    pub same_case: bool,
}

impl Ledger {
    pub fn len(&self) -> usize {
        self.keys.len()
    }

    /// Leaves out the entries of children, which count against their pools' limits.
    pub fn own_len(&self) -> usize {
        self.keys.len() - self.of_children
    }

    pub fn home(&self, id: &KeyId) -> Option<KeyHome> {
        Some(self.keys.get(id)?.0)
    }

    pub fn insert(&mut self, id: KeyId, home: KeyHome, scope: Option<KeyScope>) {
        self.has_older_keys |= scope.is_none();
        let is_new = self.keys.insert(id, (home, scope)).is_none();
        self.of_children += usize::from(is_new && id.is_of_child());
    }

    /// For an entry that never held its key.
    pub fn remove(&mut self, id: &KeyId) {
        self.of_children -= usize::from(self.keys.remove(id).is_some() && id.is_of_child());
    }

    /// Call it just before the entry is [inserted](Self::insert).
    pub fn count(&mut self, id: KeyId, root: Option<Root>) {
        match root {
            Some(_) if self.keys.contains_key(&id) => {}
            Some(root) => *self.roots.entry(root).or_default() += 1,
            None => self.lacks_roots = true,
        }
    }

    /// Whether an entry may differ from this key only in its zeros. It spares hundreds of guesses.
    pub fn may_have_other_zeros(&self, key: &str) -> bool {
        let is_counted = !(self.lacks_roots || self.needs_guesses || self.has_older_keys);
        Root::shared(key).filter(|_| is_counted).is_none_or(|root| {
            let own = || self.of_family(Family::of(key)).len();
            self.roots.get(&root).is_some_and(|&all| all as usize > own())
        })
    }

    /// Lets every spelling find an older entry.
    pub fn refold(&mut self, id: KeyId, folded: Option<KeyId>) {
        self.refolded.extend(folded.map(|folded| (folded, id)));
    }

    pub fn file_under(&mut self, id: KeyId, unpadded: Option<Family>) {
        self.padded.extend(unpadded.map(|unpadded| (unpadded, id)));
    }

    /// Every user's entries that are filed under this unpadded form.
    pub fn padded(&self, unpadded: Family) -> Vec<Match> {
        let ids = self.padded.range((unpadded, KeyId([0; 40]))..=(unpadded, KeyId([0xff; 40])));
        let entries = ids.filter_map(|(_, id)| self.keys.get_key_value(id));
        entries.map(|(&id, &(home, scope))| Match { id, home, scope, same_case: false }).collect()
    }

    /// The bounds are in the order of the bytes.
    pub fn forget(&mut self, low: KeyId, high: KeyId, time_ms: u64) {
        if low == high {
            self.remove(&low);
            self.forgotten_ms.insert(low, time_ms);
        } else {
            for (id, _) in self.keys.extract_if(.., |id, _| (low.0..=high.0).contains(&id.0)) {
                self.of_children -= usize::from(id.is_of_child());
                self.forgotten_ms.insert(id, time_ms);
            }
        }
    }

    pub fn forgotten_ms(&self, id: &KeyId) -> Option<u64> {
        self.forgotten_ms.get(id).copied()
    }

    pub fn drop_times_before(&mut self, time_ms: u64) {
        self.forgotten_ms.retain(|_, it| *it >= time_ms);
    }

    /// Every user's entries for a key, in any case and numbering. One that was typed just so is
    /// first. `older` says whether to guess at the case of older ones too.
    pub fn matches(&self, key: &str, older: Case) -> Vec<Match> {
        let (id, mut all) = (KeyId::folded(key), Vec::new());
        let guesses = if self.needs_guesses { numberings(key) } else { vec![key.into()] };
        for guess in guesses {
            all.extend(self.matches_as_numbered(&guess, older));
        }
        for current in self.cased_family(id) {
            all.extend(all.iter().all(|it| it.id != current.id).then_some(current));
        }
        self.add_refolded(id, &mut all);
        all
    }

    /// Whether a key in its [`form`] may have [matches](Self::matches), at the cost of one hash.
    pub fn may_match(&self, key: &str) -> bool {
        self.needs_guesses || self.has_older_keys || !self.of_family(Family::of(key)).is_empty()
    }

    /// Every entry. An older one whose key is still known comes under both of its hashes.
    pub fn families(&self) -> impl Iterator<Item = (Family, KeyHome, Option<KeyScope>)> {
        let refolded = self.refolded.iter().filter_map(|(id, old)| Some((id, self.keys.get(old)?)));
        self.keys.iter().chain(refolded).map(|(id, &(home, scope))| (id.family(), home, scope))
    }

    /// Every entry that is filed under an unpadded form, with that form.
    pub fn bare_forms(&self) -> impl Iterator<Item = (Family, KeyHome, Option<KeyScope>)> {
        let entries = self.padded.iter().filter_map(|(bare, id)| Some((*bare, self.keys.get(id)?)));
        entries.map(|(bare, &(home, scope))| (bare, home, scope))
    }

    /// Every user's entries with this hash.
    pub fn of_family(&self, family: Family) -> Vec<Match> {
        let mut id = KeyId([0; 40]);
        id.0[FAMILY].copy_from_slice(&family.0);
        let mut all = self.family(id);
        self.add_refolded(id, &mut all);
        all
    }

    pub fn jobs_of(&self, family: Family) -> impl Iterator<Item = JobId> {
        let job = |it: Match| if let KeyHome::Job(job) = it.home { Some(job) } else { None };
        self.of_family(family).into_iter().filter_map(job)
    }

    fn matches_as_numbered(&self, key: &str, older: Case) -> Vec<Match> {
        let mut current = self.cased_family(KeyId::of("").with_key(key, fold));
        if !self.has_older_keys {
            return current;
        }
        let (mut all, kept) = (Vec::new(), fold(key, Case::Kept));
        for spelling in spellings(key, older) {
            let family = self.family(KeyId::as_typed("", &spelling)).into_iter();
            all.extend(
                family.map(|it| Match { same_case: fold(&spelling, Case::Kept) == kept, ..it }),
            );
            all.append(&mut current);
        }
        all
    }

    fn cased_family(&self, id: KeyId) -> Vec<Match> {
        let mut all = self.family(id);
        all.iter_mut().for_each(|it| it.same_case = it.id.0[SPELLING] == id.0[SPELLING]);
        all
    }

    fn add_refolded(&self, id: KeyId, all: &mut Vec<Match>) {
        let (low, high) = id.family_bounds();
        let (least, most) = (KeyId([0; 40]), KeyId([0xff; 40]));
        for &(folded, older) in self.refolded.range((low, least)..=(high, most)) {
            if let Some(&(home, scope)) = self.keys.get(&older)
                && all.iter().all(|it| it.id != older)
            {
                all.push(Match { id: older, home, scope, same_case: folded == id });
            }
        }
    }

    fn family(&self, id: KeyId) -> Vec<Match> {
        let (low, high) = id.family_bounds();
        let entries = self.keys.range(low..=high);
        entries.map(|(&id, &(home, scope))| Match { id, home, scope, same_case: false }).collect()
    }
}

impl KeyId {
    pub fn new(name: &str, key: &str) -> Self {
        Self::of(name).with_key(key, form)
    }

    /// Stands for a key, whoever has it.
    pub fn folded(key: &str) -> Self {
        Self::new("", key)
    }

    /// What a member files a pool's job under. It is not the user's own, so it answers none of their
    /// requests. And each child has one, so that none takes the place of one that ran.
    pub fn of_child(name: &str, key: &str, child: JobId) -> Self {
        Self::new(name, key).for_a_pool().with(SPELLING, Hash::of(&child.0))
    }

    pub fn is_of_child(&self) -> bool {
        self.0.starts_with(&FOR_A_POOL)
    }

    /// The lowest and highest ID of a name's own keys, and of its children's, in the order of the bytes.
    pub fn bounds(name: &str) -> [(Self, Self); 2] {
        let lowest = [Self::of(name), Self::of(name).for_a_pool()];
        lowest.map(|low| (low, low.filled(FAMILY.start..SPELLING.end, 0xff)))
    }

    pub fn is_spelt_as(&self, other: Self) -> bool {
        self.0[FAMILY.start..] == other.0[FAMILY.start..]
    }

    pub fn name(&self) -> NameId {
        NameId(*self.0.first_chunk().expect("it begins with the name"))
    }

    pub fn family(&self) -> Family {
        Family(self.0[FAMILY].try_into().expect("it has that length"))
    }

    fn for_a_pool(mut self) -> Self {
        self.0[..FOR_A_POOL.len()].copy_from_slice(&FOR_A_POOL);
        self
    }

    fn family_bounds(self) -> (Self, Self) {
        [0, 0xff].map(|byte| self.filled(NAME, byte).filled(SPELLING, byte)).into()
    }

    fn with_key(self, key: &str, text: fn(&str, Case) -> String) -> Self {
        let hash = |case| digest(&text(key, case));
        self.with(FAMILY, hash(Case::Folded)).with(SPELLING, hash(Case::Kept))
    }

    fn as_typed(name: &str, key: &str) -> Self {
        Self::of(name).with(FAMILY.start..SPELLING.end, Hash::of(key.as_bytes()))
    }

    fn of(name: &str) -> Self {
        Self([0; 40]).with(NAME, Hash::of(name.as_bytes()))
    }

    fn with(mut self, part: Range<usize>, hash: Hash) -> Self {
        self.0[part.clone()].copy_from_slice(&hash.0[..part.len()]);
        self
    }

    fn filled(mut self, part: Range<usize>, byte: u8) -> Self {
        self.0[part].fill(byte);
        self
    }
}

impl NameId {
    pub fn new(name: &str) -> Self {
        KeyId::of(name).name()
    }

    /// See [`KeyId::of_child`].
    pub fn in_pools(name: &str) -> Self {
        KeyId::of(name).for_a_pool().name()
    }
}

/// By key first, so that all its users are neighbours.
impl Ord for KeyId {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0[FAMILY].cmp(&other.0[FAMILY]).then_with(|| self.0.cmp(&other.0))
    }
}

impl PartialOrd for KeyId {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_older_key_that_is_still_known_is_found_in_every_spelling() {
        let (mut ledger, typed) = (Ledger::default(), "fL\u{41e}w3x");
        let id = KeyId::as_typed("ada", typed);
        ledger.insert(id, KeyHome::Spent(0), None);
        ledger.refold(id, Some(KeyId::folded(typed)));
        for (key, same_case) in [(typed, true), ("fLOw3x", true), ("FLOW3X", false)] {
            let found = ledger.matches(key, Case::Folded).into_iter();
            assert_eq!(Vec::from_iter(found.map(|it| (it.id, it.same_case))), [(id, same_case)]);
        }
        ledger.forget(id, id, 0);
        assert!(ledger.matches("FLOW3X", Case::Folded).is_empty());
    }

    #[test]
    fn a_number_that_a_release_kept_as_typed_is_found() {
        let mut ledger = Ledger { needs_guesses: true, ..Ledger::default() };
        for (typed, is_known) in [("a-1 234,0", true), ("b-1234.00", false), ("c-1,234", false)] {
            let id = KeyId::of("ada").with_key(typed, fold);
            ledger.insert(id, KeyHome::Spent(0), Some(KeyScope::Worker));
            ledger.refold(id, is_known.then(|| KeyId::folded(typed)));
            for key in [typed, &format!("{typed:.2}1234"), &format!("{typed:.2}1234.0000")] {
                let found = ledger.matches(key, Case::Folded).into_iter();
                assert_eq!(Vec::from_iter(found.map(|it| (it.id, it.same_case))), [(id, true)]);
            }
        }
    }

    #[test]
    fn older_keys_are_found_under_every_name_and_as_typed_first() {
        let mut ledger = Ledger::default();
        for (seq, (name, key)) in (0..).zip([("ada", "FC1"), ("ada", "FC1 "), ("bob", "fc1\r")]) {
            ledger.insert(KeyId::as_typed(name, key), KeyHome::Spent(seq), None);
        }
        let found = |ledger: &Ledger, key, case| {
            let seq = |it: Match| if let KeyHome::Spent(seq) = it.home { seq } else { u64::MAX };
            Vec::from_iter(ledger.matches(key, case).into_iter().map(seq))
        };
        assert_eq!(found(&ledger, "FC1 ", Case::Kept), [1, 0]);
        assert_eq!(found(&ledger, "FC1", Case::Folded), [0, 1, 2]);
        assert_eq!(found(&ledger, "FC2", Case::Folded), [0; 0]);
        let [(low, high), _] = KeyId::bounds("ada");
        ledger.forget(low, high, 7);
        let time = |name, key| ledger.forgotten_ms(&KeyId::as_typed(name, key));
        assert_eq!((time("ada", "FC1"), time("ada", "FC2")), (Some(7), None));
        assert_eq!(found(&ledger, "Fc1", Case::Folded), [2]);
    }
}
