//! Administrators' keys, and the signatures that lead to each from the fleet's own.

use super::{Fact, FactId, Roster};
use crate::{Address, Hash, Identity, KeyProof, Label, Signature};
use minicbor::{Decode, Encode};
use std::collections::HashSet;

/// Past and present. It bounds the signatures that a stranger can make a mirror check.
pub(super) const MAX_ADMINS: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Admin {
    #[n(0)]
    pub address: Address,
    /// For good.
    #[n(1)]
    pub removed: bool,
    /// By an earlier administrator, or by the fleet's own key for the first. A ticket leaves it out.
    #[n(2)]
    pub appointment: Option<(KeyProof, Signature)>,
    // Release 0.4.0 stored another field as number 3.
}

impl Admin {
    pub(super) fn appoint(fleet: Address, address: Address, by: &Identity) -> Self {
        let signature = by.sign(Label::Appointment, &[fleet.0, address.0].concat());
        Self { appointment: Some((by.proof(), signature)), ..Self::trusted(address) }
    }

    pub(super) fn trusted(address: Address) -> Self {
        Self { address, removed: false, appointment: None }
    }

    /// One address has one fact, whoever appoints it.
    pub(super) fn id(fleet: Address, address: Address) -> FactId {
        let hash = Hash::labelled("sealrun/1/fleet/admin", &[&fleet.0, &address.0]);
        FactId::from_be_bytes(hash.0.as_chunks().0[0])
    }

    fn is_appointed(&self, fleet: Address, by_one_of: &HashSet<Address>) -> bool {
        self.appointment.is_some_and(|(by, signature)| {
            let signed = [fleet.0, self.address.0].concat();
            by_one_of.contains(&by.address())
                && by.verify(Label::Appointment, &signed, &signature).is_ok()
        })
    }
}

pub(super) fn as_roster(fleet: Address, admins: impl IntoIterator<Item = Admin>) -> Roster {
    admins.into_iter().map(|it| (Admin::id(fleet, it.address), Fact::Admin(it))).collect()
}

/// Whether `key` is one of `known`, or is reached from one by the appointments in `listed`, without
/// passing through any that is known to be removed. With none known, they begin at the fleet's key.
pub(super) fn leads_to(fleet: Address, known: &Roster, listed: &[Admin], key: Address) -> bool {
    let known = Vec::from_iter(known.admins());
    let in_office = known.iter().filter(|admin| !admin.removed).map(|admin| admin.address);
    let mut trusted = HashSet::from_iter(in_office.chain(known.is_empty().then_some(fleet)));
    let is_new = |admin: &&Admin| known.iter().all(|other| other.address != admin.address);
    let mut others = Vec::from_iter(listed.iter().take(MAX_ADMINS).filter(is_new));
    while !trusted.contains(&key) {
        let Some(next) = others.iter().position(|admin| admin.is_appointed(fleet, &trusted)) else {
            return false;
        };
        trusted.insert(others.swap_remove(next).address);
    }
    true
}
