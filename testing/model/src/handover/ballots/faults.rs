//! What befalls mirrors, when the host may let it, and whether the log can still move afterwards.

use super::world::{MAJORITY, Mirror, World};
use super::{Flaw, Scenario, Step};
use crate::{Id, Set};

impl World {
    pub(super) fn fault_steps(&self, rules: &Scenario, steps: &mut Vec<Step>) {
        let all = rules.targets.iter().fold(self.members(0), |all, &target| all.or(target));
        let live = |among| self.live(among, rules).ids();
        steps.extend(live(all).filter(|id| self.mirrors[id.0].set < self.newest).map(Step::Learn));
        if rules.flaw.is_some() {
            steps.extend(live(all).map(Step::Slip));
        }
        if !self.has_rebooted {
            steps.extend(rules.may_reboot.iter().copied().map(Step::Reboot));
        }
        if self.faults == rules.faults {
            return;
        }
        if rules.snapshots && self.snapshot.is_none() {
            steps.extend(live(rules.may_be_restored).map(Step::Snapshot));
        }
        if self.faults == 0 || rules.at_once || self.is_all_clear(rules) {
            steps.extend(live(rules.may_be_lost).map(Step::Lose));
            steps.extend(live(rules.may_be_restored).map(Step::Restore));
            steps.extend(live(rules.may_reclaim).map(Step::Reclaim));
        }
    }

    pub(super) fn suffer(&mut self, fault: Step, rules: &Scenario) -> Option<()> {
        let only = |id| Set::from_iter([id]);
        match fault {
            Step::Lose(id) => {
                (self.mirrors[id.0], self.faults) = (Mirror::default(), self.faults + 1);
                self.lost.set(id, true);
            }
            Step::Snapshot(id) => self.snapshot = Some((only(id), self.mirrors[id.0])),
            Step::Restore(id) => {
                let earlier = self.snapshot.take_if(|(of, _)| of.has(id)).unwrap_or_default().1;
                (self.mirrors[id.0], self.faults) = (earlier, self.faults + 1);
                self.reboot(only(id), rules);
            }
            Step::Reclaim(id) => {
                let mirror = &mut self.mirrors[id.0];
                (mirror.log, self.faults) = (None, self.faults + 1);
                mirror.is_lost = !rules.has(Flaw::ReclaimedStillServes);
                mirror.lacks_copy = !rules.has(Flaw::ReclaimKeepsReceipt);
            }
            Step::Reboot(machines) => {
                self.has_rebooted = true;
                self.reboot(machines, rules);
            }
            Step::Slip(id) => return self.slip(id, rules.flaw?),
            _ => return None,
        }
        Some(())
    }

    fn slip(&mut self, id: Id, flaw: Flaw) -> Option<()> {
        let is_member = self.members(self.mirrors[id.0].set).has(id);
        let mirror = &mut self.mirrors[id.0];
        match flaw {
            Flaw::SealNotSynced => mirror.is_sealed = false,
            Flaw::UnusedCopyExpires if !is_member => (mirror.log, mirror.term) = (None, 0),
            Flaw::FalseLoss if self.lost.count() == 0 => self.lost.set(id, true),
            _ => return None,
        }
        Some(())
    }

    fn reboot(&mut self, machines: Set, rules: &Scenario) {
        machines.ids().for_each(|id| self.boots[id.0] += 1);
        if !rules.has(Flaw::AnyBootCounts) {
            let among = |set: u8| self.sets[usize::from(set)].all.and(machines);
            self.starts.iter_mut().for_each(|it| it.note_reboot(among(it.set)));
            self.proposers.iter_mut().for_each(|it| it.note_reboot(among(it.set)));
        }
    }

    /// The newest set is whole, sure and unsealed, and every live former member has heard of it.
    pub(super) fn is_all_clear(&self, rules: &Scenario) -> bool {
        let is_fit = |id: Id| {
            let is_open = !self.mirrors[id.0].is_sealed || rules.has(Flaw::DiskGoesWhileSealed);
            is_open && !self.lost_to(self.newest).has(id) && self.is_sure(id, self.newest, rules)
        };
        let oldest = if rules.has(Flaw::FormerMemberUnaware) { self.newest } else { 0 };
        let mut ever =
            (oldest..=self.newest).flat_map(|it| self.members(it).without(self.lost).ids());
        self.members(self.newest).ids().all(is_fit)
            && ever.all(|id| self.mirrors[id.0].set == self.newest)
    }

    /// Whether the newest set, and any that a new ballot would have to adopt, have a live majority
    /// and the last commit.
    pub(super) fn can_go_on(&self, rules: &Scenario) -> bool {
        let is_viable = |live: Set| {
            live.count() >= MAJORITY
                && live.ids().any(|id| self.contains(self.mirrors[id.0].log, self.committed))
        };
        let live = self.members(self.newest).without(self.lost_to(self.newest));
        let signed = || {
            let mirrors = live.ids().map(|id| self.mirrors[id.0]);
            mirrors.filter(|it| it.set == self.newest).filter_map(|it| it.signed)
        };
        if rules.has(Flaw::SignOnce) {
            let against =
                |it| signed().filter(|&by| self.target_of(by) != self.target_of(it)).count();
            return live.count() - signed().map(against).min().unwrap_or(0) >= MAJORITY;
        }
        let can_open = |target: Set| {
            let listed = target.without(self.lost);
            (listed == target || !rules.has(Flaw::PoolShrinks))
                && is_viable(listed.ids().filter(|id| !self.mirrors[id.0].lacks_copy).collect())
        };
        is_viable(live) && signed().max().is_none_or(|it| can_open(self.target_of(it).all))
    }
}
