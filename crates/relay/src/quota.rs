//! Adds up what each institute's workers keep on this node's mirror.

use crate::{policy::Policy, router::Router};
use sealrun_protocol::Address;
use std::collections::{BTreeMap, HashSet};

/// The institute of each worker, remembered so that one that is offline still counts.
pub type Accounts = BTreeMap<Address, String>;

#[derive(Default)]
pub struct Audit {
    pub accounts: Accounts,
    pub totals: BTreeMap<String, u64>,
}

impl Audit {
    /// Takes in the bytes that some workers keep.
    pub fn add(&mut self, usage: &[(Address, u64)], router: &Router, earlier: &Accounts) {
        for &(worker, bytes) in usage {
            let remembered = earlier.get(&worker).map(String::as_str);
            if let Some(institute) = router.institute_of(worker).or(remembered) {
                *self.totals.entry(institute.into()).or_default() += bytes;
                self.accounts.insert(worker, institute.into());
            }
        }
    }

    /// Every worker of an institute that has reached its quota.
    pub fn over_quota(&self, policy: &Policy) -> HashSet<Address> {
        let is_over = |name: &String| {
            let quota = policy.institute(name).and_then(|institute| institute.storage);
            quota.is_some_and(|quota| self.totals[name] >= quota)
        };
        self.accounts.iter().filter(|(_, name)| is_over(name)).map(|(worker, _)| *worker).collect()
    }
}
