//! Whether one journal can bear the loss of any one of its mirrors.
//!
//! It can if it has three members or more, each holds it and names the same members, and a quorum
//! has all of it, small results included. The rest need only its policy. Later
//! commits are on a quorum by themselves, so one check stands until a member restarts or they change.

use super::{
    Shortage,
    wire::{Finding, Known},
};
use sealrun_protocol::{
    Address, Hash, codec,
    handover::SetId,
    policy::{Policy, Version},
    quorum,
};

/// Far more than any worker has. A policy that names more is not worth the memory.
const MAX_MEMBERS: usize = 32;

/// What a journal's newest policy says of its mirrors.
#[derive(Default)]
pub struct Members {
    all: Vec<Address>,
    is_changing: bool,
    digest: Hash,
    version: Version,
}

/// What one mirror knows of a journal's handovers.
#[derive(Clone, Copy, Default)]
pub struct Handovers {
    /// The newest of its chain, if it has one.
    pub set: Option<SetId>,
    /// It has sealed that set, or been filled for the next.
    pub is_under_way: bool,
    /// It has rebooted since the log was last shown to be current.
    pub is_due: bool,
}

#[derive(Default)]
pub struct Journal {
    pub bytes: u64,
    handovers: Handovers,
    members: Members,
    end: Version,
    is_restored: bool,
    /// Where it ended when the check began. A busy journal's present end would never be matched.
    target: Option<Version>,
    /// The last entry by then whose results were withheld from this mirror, as the witness.
    last_withheld: Option<u64>,
    findings: Vec<(Address, Finding)>,
}

impl Members {
    pub fn of(policy: &Policy) -> Self {
        let mut all = Vec::from_iter(policy.seats().map(|seat| seat.0));
        all.sort_unstable();
        let digest = Hash::of(&codec::encode(&all));
        all.dedup();
        if all.len() > MAX_MEMBERS {
            return Self::default();
        }
        Self { all, is_changing: policy.members.len() > 1, digest, version: policy.version }
    }

    /// All that a retired mirror knows.
    pub fn of_successors(all: Vec<Address>, version: Version) -> Self {
        Self { all, version, ..Self::default() }
    }
}

impl Journal {
    pub fn set_members(&mut self, members: Members) {
        if members.digest != self.members.digest {
            self.check_again();
        } else if members.version != self.members.version {
            // It may have moved back.
            self.findings.retain(|(_, it)| *it != Finding::Moved);
        }
        self.members = members;
    }

    pub fn set_handovers(&mut self, handovers: Handovers) {
        if std::mem::replace(&mut self.handovers, handovers).set != handovers.set {
            self.check_again();
        }
    }

    pub fn set_state(&mut self, end: Version, last_withheld: Option<u64>, is_restored: bool) {
        (self.end, self.is_restored) = (end, is_restored);
        if self.target.is_none() {
            (self.target, self.last_withheld) = (Some(end), last_withheld);
        }
    }

    pub fn check_again(&mut self) {
        (self.target, self.findings) = (None, Vec::new());
    }

    pub fn known(&self) -> Known {
        (self.handovers.set, self.members.version)
    }

    /// A newcomer that is still being filled is not, and the members speak for the journal.
    pub fn may_rely_on(&self, mirror: Address) -> bool {
        self.members.all.is_empty() || self.members.all.contains(&mirror)
    }

    pub fn finding_for(&self, asker: Address, (set, version): Known) -> Finding {
        if self.handovers.set > set {
            Finding::HandedOver
        } else if !self.may_rely_on(asker) && self.known() > (set, version) {
            Finding::Moved
        } else {
            Finding::Holds(self.digest(), self.end)
        }
    }

    pub fn note(&mut self, mirror: Address, finding: Finding) {
        self.findings.retain(|(other, _)| *other != mirror);
        self.findings.push((mirror, finding));
    }

    pub fn shortage(&self, own: Address, is_listed: impl Fn(&Address) -> bool) -> Option<Shortage> {
        let all = &self.members.all;
        let others = || all.iter().filter(|&&member| member != own);
        let level = 1 + others().filter(|&&member| self.is_level(member)).count();
        let has_withheld =
            |it| self.end_at(it).is_some_and(|end| Some(end.1) >= self.last_withheld);
        // It judges left items by its own policy. Only a log with a chain can be brought level.
        let policy =
            self.target.filter(|_| self.handovers.set.is_some()).min(Some(self.members.version));
        let is_current = |it| has_withheld(it) && self.end_at(it) >= policy;
        if self.findings.iter().any(|(_, it)| *it == Finding::Moved) {
            None
        } else if !self.may_rely_on(own) {
            self.handovers.is_under_way.then_some(Shortage::Moving)
        } else if all.is_empty() {
            Some(Shortage::UnknownMirrors)
        } else if !others().all(is_listed) {
            Some(Shortage::LostMirror)
        } else if self.is_changing() {
            Some(Shortage::Moving)
        } else if quorum::size(all.len()) == all.len() {
            Some(Shortage::FewMirrors)
        } else if self.is_restored {
            Some(Shortage::RestoredMirror)
        } else if level < quorum::size(all.len()) || !others().copied().all(is_current) {
            Some(Shortage::Journal)
        } else {
            self.handovers.is_due.then_some(Shortage::RebootedMirror)
        }
    }

    pub fn has_heard_every_member(&self, own: Address) -> bool {
        let is_heard = |member| self.findings.iter().any(|(other, _)| other == member);
        self.members.all.iter().all(|member| *member == own || is_heard(member))
    }

    /// Whether this mirror's word could end that shortage.
    pub fn awaits(&self, mirror: Address, shortage: Shortage) -> bool {
        let is_asked = self.findings.iter().any(|it| it.0 == mirror && it.1 != Finding::HandedOver);
        match self.members.all.contains(&mirror) {
            true => self.is_changing() || !self.is_level(mirror),
            // The journal may have moved there while this mirror was away.
            false if shortage == Shortage::LostMirror => !is_asked,
            false => shortage == Shortage::UnknownMirrors,
        }
    }

    fn is_changing(&self) -> bool {
        self.members.is_changing || self.handovers.is_under_way
    }

    fn digest(&self) -> (Hash, Option<SetId>) {
        (self.members.digest, self.handovers.set)
    }

    fn is_level(&self, mirror: Address) -> bool {
        self.end_at(mirror).zip(self.target).is_some_and(|(end, target)| end >= target)
    }

    fn end_at(&self, mirror: Address) -> Option<Version> {
        match self.findings.iter().find(|(other, _)| *other == mirror)?.1 {
            Finding::Holds(members, end) if members == self.digest() => Some(end),
            _ => None,
        }
    }
}
