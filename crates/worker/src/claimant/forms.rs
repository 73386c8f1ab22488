//! A key with too many zeros to be guessed is claimed under its bare form too, as a ledger files it.
//!
//! The coordinator takes the two for separate keys. The bare one is in use while any job of this
//! worker's has a key that comes to it, so no cancel frees it under a twin.

use sealrun_protocol::{
    Address,
    coordinator::{Family, MAX_KEYS, Ruling},
    job_key,
    limits::MAX_NAME_BYTES,
};

/// One list of a batch: the forms of some keys, one key after another.
#[derive(Default)]
pub struct Forms {
    /// Each key, and how many forms it has.
    keys: Vec<(String, usize)>,
}

/// Its own first.
pub fn families(key: &str) -> impl Iterator<Item = Family> {
    [Family::of(key)].into_iter().chain(bare(key).map(|it| Family::of(&it)))
}

/// A form can be longer than its key, and a coordinator would not answer that.
pub fn bare(key: &str) -> Option<String> {
    job_key::filed_under(key).filter(|it| it.len() <= MAX_NAME_BYTES)
}

impl Forms {
    pub fn has_room(list: &[String]) -> bool {
        list.len() + 2 <= MAX_KEYS
    }

    pub fn push(&mut self, key: String, list: &mut Vec<String>) {
        let before = list.len();
        list.extend([key.clone()].into_iter().chain(bare(&key)));
        self.keys.push((key, list.len() - before));
    }

    /// Each key with the gravest ruling on its forms. The asker's own claim is the least of refusals.
    pub fn rulings(self, asker: Address, all: &[Ruling]) -> Vec<(String, Ruling)> {
        let gravity = |ruling: &Ruling| match *ruling {
            Ruling::Granted => 0,
            Ruling::Freed | Ruling::Removed => 1,
            Ruling::Taken(by) if by == asker => 2,
            Ruling::Taken(_) => 3,
        };
        let mut all = all.iter().copied();
        let gravest = |(key, count)| Some((key, all.by_ref().take(count).max_by_key(gravity)?));
        self.keys.into_iter().filter_map(gravest).collect()
    }

    pub fn into_keys(self) -> impl DoubleEndedIterator<Item = String> {
        self.keys.into_iter().map(|(key, _)| key)
    }
}
