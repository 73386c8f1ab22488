//! Which mirrors count in a journal whose standbys take over by themselves.
//!
//! There a second copy of the worker is no fault, so one mirror that was restored or cloned must not
//! be enough to make two quorums. Either looks like a reboot. So the log *pins* the boot in which each
//! member counts, and a quorum is a majority in those boots, or else every member. See
//! journal/three-coordinators.md.

use crate::{
    Gap,
    manifest::{Manifest, Member},
    mirrors::{Mirrors, has_majority},
};
use minicbor::{Decode, Encode};
use sealrun_protocol::{Address, mirror::MirrorState};
use std::collections::BTreeMap;

pub(crate) type Pins = BTreeMap<Address, Pin>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Pin {
    /// `None` between two boots, so that no quorum with the first misses one with the second.
    #[n(0)]
    boot: Option<u64>,
    /// The last boot that was pinned on a person's word, which is good only once.
    #[n(1)]
    vouched: Option<u64>,
}

impl Pin {
    fn counts(self, state: &MirrorState) -> bool {
        self.boot == boot_of(state) || self.is_newly_vouched(state)
    }

    fn is_newly_vouched(self, state: &MirrorState) -> bool {
        state.is_vouched.is_some() && self.vouched != boot_of(state)
    }

    fn next(self, state: &MirrorState, may_pin: bool) -> Self {
        let boot = boot_of(state);
        match self.boot {
            _ if self.is_newly_vouched(state) => Self { boot, vouched: boot },
            None if may_pin => Self { boot, ..self },
            pinned => Self { boot: pinned.filter(|_| pinned == boot), ..self },
        }
    }
}

impl Manifest {
    /// Whether those that agree are enough for the pins. Without pins, any are.
    pub fn satisfies_pins(&self, mirrors: &Mirrors, agrees: impl Fn(&Member) -> bool) -> bool {
        self.pins.is_none()
            || has_majority(&self.members, |it| agrees(it) && self.is_pinned(it.address, mirrors))
            || self.members.iter().all(|it| agrees(it) || mirrors.is_gone(it))
    }

    /// What standbys have committed was said in this worker's name, as much as its own entries.
    pub fn gap_for_all_copies(&self) -> Option<Gap> {
        self.gap.map(|gap| if self.pins.is_some() { gap.max(Gap::Own) } else { gap })
    }

    pub fn is_pinned(&self, mirror: Address, mirrors: &Mirrors) -> bool {
        let known = self.pins.as_ref().zip(mirrors.peers.state(mirror));
        known
            .is_some_and(|(all, state)| all.get(&mirror).copied().unwrap_or_default().counts(state))
    }

    /// The next manifest, if a pin is due to change. `may_pin` says that this one is committed, that
    /// the member holds it, and that the log has every left cancel which the member may have lost.
    pub fn repinned(&self, mirrors: &Mirrors, may_pin: impl Fn(&Member) -> bool) -> Option<Self> {
        let next = |pins: &Pins, member: &Member| {
            let pin = pins.get(&member.address).copied().unwrap_or_default();
            let state = mirrors.peers.state(member.address);
            (member.address, state.map_or(pin, |state| pin.next(state, may_pin(member))))
        };
        let pins = match &self.pins {
            Some(pins) => Some(self.members.iter().map(|member| next(pins, member)).collect()),
            None => (self.change.is_none() && mirrors.are_hosts(&self.members)).then(Pins::new),
        };
        (pins != self.pins).then(|| Self { pins, ..self.clone() })
    }
}

fn boot_of(state: &MirrorState) -> Option<u64> {
    state.boot.or(Some(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn booted(boot: u64) -> MirrorState {
        MirrorState { boot: Some(boot), ..MirrorState::default() }
    }

    #[test]
    fn neither_boot_counts_between_two_pins() {
        let (old, new) = (booted(1), booted(2));
        let between = Pin::default().next(&old, true).next(&new, true);
        assert!(!between.counts(&old) && !between.counts(&new));
        assert_eq!(between.next(&new, false), between);
        let after = between.next(&new, true);
        assert!(!after.counts(&old) && after.counts(&new));
    }

    #[test]
    fn a_gap_in_a_shared_log_is_never_only_a_strangers() {
        let alone = Manifest { gap: Some(Gap::Foreign), ..Manifest::default() };
        let shared = Manifest { pins: Some(Pins::new()), ..alone.clone() };
        assert_eq!(alone.gap_for_all_copies(), Some(Gap::Foreign));
        assert_eq!(shared.gap_for_all_copies(), Some(Gap::Own));
        assert_eq!(Manifest { gap: None, ..shared }.gap_for_all_copies(), None);
    }

    #[test]
    fn a_machine_that_was_vouched_for_does_not_count_beside_a_later_clone() {
        let (vouched, clone) = (MirrorState { is_vouched: Some(true), ..booted(1) }, booted(2));
        assert!(Pin::default().counts(&vouched));
        let pin = Pin::default().next(&vouched, false);
        assert!(pin.counts(&vouched));
        assert!(!pin.next(&clone, true).next(&clone, true).counts(&vouched));
    }
}
