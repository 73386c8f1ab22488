//! Committing and changing members, as in the journal's `leader.rs` and `leader/membership.rs`.

use crate::log::{Change, Id, MIRRORS, Manifest, Outcome, Record, Set};
use crate::search::require;
use crate::world::{Machine, Role, Step, Worker, World};
use crate::{Flaw, Scenario};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Leader {
    /// The record of this term. Nothing is committed by counting copies until it is.
    pub first_entry: usize,
    /// How far each mirror was last heard to hold this log, or 0 if that is short of this term.
    pub matched: [usize; MIRRORS],
    /// Heard to be gone, or to know nothing.
    pub lost: Set,
    /// Those of the lost that showed a higher term. It may never hear that of the others.
    pub ahead: Set,
    /// Empty mirrors that may be filled.
    pub admitted: Set,
    /// Of the announced change.
    pub newcomers: Set,
    pub authorised: bool,
    /// A restored mirror, and those that have followed no rival since this leader heard of it.
    pub consulted: Set,
}

impl Leader {
    pub fn new(first_entry: usize) -> Self {
        Self { first_entry, ..Self::default() }
    }

    pub fn founding(members: Set, held: usize) -> Self {
        let matched = std::array::from_fn(|index| if members.has(Id(index)) { held } else { 0 });
        Self { matched, ..Self::new(1) }
    }

    fn on_majority(&self, set: Set, seq: usize) -> bool {
        set.has_majority(|id| self.matched[id.0] >= seq)
    }

    /// A majority of each set, unless lost members make that impossible. The journal then waits
    /// for the survivors, but not for ever.
    fn is_agreed(&self, manifest: Manifest, seq: usize, rules: &Scenario) -> bool {
        manifest.quorums().into_iter().all(|set| {
            self.on_majority(set, seq)
                || !set.has_majority(|id| !self.lost.has(id))
                || rules.has(Flaw::GoOnAfterOneLoss) && set.ids().any(|id| self.lost.has(id))
        })
    }

    /// Only a set that is being left may do without a majority, never the one that stays.
    fn is_committed(&self, manifest: Manifest, seq: usize, rules: &Scenario) -> bool {
        self.is_agreed(manifest, seq, rules) && self.on_majority(manifest.quorums()[1], seq)
    }

    fn may_count_restored(&self, manifest: Manifest, rules: &Scenario) -> bool {
        manifest.voters().ids().all(|id| self.consulted.has(id) || self.lost.has(id))
            || rules.reboot
            || rules.has(Flaw::CountRestoredMirror)
            || rules.has(Flaw::TrustRestoredMirror)
    }

    fn is_deposed(&self, manifest: Manifest) -> bool {
        manifest.quorums().into_iter().any(|set| {
            set.ids().any(|id| self.ahead.has(id)) && !set.has_majority(|id| !self.lost.has(id))
        })
    }
}

/// The job.
impl Worker {
    pub fn write(&mut self, record: Record, rules: &Scenario) -> Option<()> {
        let has = |record| self.log.seq_of(record).is_some();
        let (is_old, has_ended) = (self.log.has_new_epoch(), self.log.outcome().is_some());
        let (is_open, has_asked) = (self.log.open_start().is_some(), has(Record::Accepted));
        require(match record {
            Record::Accepted | Record::Refused | Record::Started(_) if is_old => false,
            Record::Ended(Outcome::Succeeded) => {
                self.is_running || self.may_end(Outcome::Succeeded)
            }
            Record::Ended(Outcome::Interrupted) => {
                (is_open || is_old)
                    && !has_ended
                    && !self.has_job()
                    && self.may_end(Outcome::Interrupted)
            }
            // The relay may deliver the request at any time, and it may have expired by then.
            Record::Accepted | Record::Refused => !has_asked && !has(Record::Refused),
            Record::Started(_) => has_asked && !is_open && !has_ended,
            // Once is enough to show a second start, and it keeps the log short.
            Record::Requeued => !is_old && !has(record) && self.take_start_back(rules).is_some(),
            _ => true,
        })?;
        self.commit(0, rules)?;
        self.append(record);
        self.may_spawn |= matches!(record, Record::Started(_));
        self.is_running &= !matches!(record, Record::Ended(_));
        Some(())
    }

    /// Allows what the record is there to allow: a receipt, a refusal or a spawn.
    pub fn act_on(&mut self, record: Record, rules: &Scenario) -> Option<()> {
        let seq = self.log.seq_of(record)?;
        let hasty = match record {
            Record::Started(_) => rules.has(Flaw::StartBeforeCommit),
            Record::Accepted => rules.has(Flaw::ReceiptBeforeCommit),
            _ => false,
        };
        self.commit(if hasty { 0 } else { seq }, rules)
    }

    /// Requires this entry, and the record of the term, to be on this disk and on the mirrors.
    fn commit(&mut self, seq: usize, rules: &Scenario) -> Option<()> {
        let (leader, manifest) = self.leading()?;
        let seq = seq.max(leader.first_entry);
        require(leader.is_committed(manifest, seq, rules) || rules.has(Flaw::NoMirrors))?;
        self.sync(seq);
        Some(())
    }

    fn sync(&mut self, seq: usize) {
        self.synced = self.synced.max(seq);
    }

    fn leading(&mut self) -> Option<(&mut Leader, Manifest)> {
        let Role::Leader(leader) = &mut self.role else { return None };
        let manifest = self.log.manifest().filter(|&manifest| !leader.is_deposed(manifest))?;
        Some((leader, manifest))
    }

    pub fn leader_steps(&self, machine: Machine, scenario: &Scenario, steps: &mut Vec<Step>) {
        let active = self.log.manifest().map_or(Set::default(), Manifest::active);
        let ever =
            scenario.targets.iter().fold(scenario.members.or(active), |all, &set| all.or(set));
        for id in ever.ids().filter(|&id| !scenario.silent.has(id)) {
            if active.has(id) {
                steps.extend((1..=self.log.last_seq()).map(|upto| Step::Feed(machine, id, upto)));
                steps.push(Step::NoticeLoss(machine, id));
                if scenario.rollback_shows {
                    steps.extend([Step::Consult(machine, id), Step::Level(machine, id)]);
                }
            } else {
                steps.push(Step::Retire(machine, id));
            }
        }
        if scenario.outcomes {
            World::outcome_steps(machine, steps);
        }
        let records =
            [Record::Accepted, Record::Started(self.process), Record::Refused, Record::Compacted];
        steps.extend(records.map(|record| Step::Write(machine, record)));
        steps.extend([Step::SendReceipt, Step::SendRefusal, Step::Spawn].map(|step| step(machine)));
        steps.extend(scenario.targets.iter().map(|&target| Step::Announce(machine, target)));
        steps.extend([Step::Authorise, Step::CallOff, Step::Proceed].map(|step| step(machine)));
    }
}

/// A change of members: the target is announced, then both sets decide, then the target alone.
impl Worker {
    pub fn announce(&mut self, target: Set) -> Option<()> {
        let (leader, Manifest { members, change }) = self.leading()?;
        // A member that has forgotten this worker joins again like any newcomer.
        leader.newcomers =
            target.ids().filter(|&id| !members.has(id) || leader.lost.has(id)).collect();
        require(
            change == Change::None && (target != members || leader.newcomers != Set::default()),
        )?;
        self.append(Record::Manifest(Manifest { members, change: Change::Announced(target) }));
        Some(())
    }

    /// Only now is it certain that no other copy had taken over when the newcomers were empty.
    pub fn authorise(&mut self, rules: &Scenario) -> Option<()> {
        let seq = self.log.manifest_seq();
        let (leader, manifest) = self.leading()?;
        require(matches!(manifest.change, Change::Announced(_)) && !leader.authorised)?;
        require(leader.is_agreed(manifest, seq, rules))?;
        (leader.authorised, leader.admitted) = (true, leader.admitted.or(leader.newcomers));
        leader.newcomers.ids().for_each(|id| leader.lost.set(id, false));
        self.sync(seq);
        Some(())
    }

    pub fn call_off(&mut self) -> Option<()> {
        let (leader, manifest) = self.leading()?;
        require(matches!(manifest.change, Change::Announced(_)))?;
        leader.newcomers.ids().for_each(|id| leader.admitted.set(id, false));
        (leader.newcomers, leader.authorised) = (Set::default(), false);
        self.append(Record::Manifest(Manifest::settled(manifest.members)));
        Some(())
    }

    pub fn proceed(&mut self, rules: &Scenario) -> Option<()> {
        let seq = self.log.manifest_seq();
        let (leader, manifest) = self.leading()?;
        let next = match manifest.change {
            Change::None => return None,
            Change::Announced(target) => {
                let filled = leader.newcomers.ids().all(|id| leader.matched[id.0] >= seq);
                require(leader.authorised && filled)?;
                (leader.newcomers, leader.authorised) = (Set::default(), false);
                if target == manifest.members || rules.has(Flaw::NoJointEntry) {
                    Manifest::settled(target)
                } else {
                    require(leader.on_majority(target, seq))?;
                    Manifest { change: Change::Joint(target), ..manifest }
                }
            }
            Change::Joint(target) => {
                require(leader.is_agreed(manifest, seq, rules))?;
                Manifest::settled(target)
            }
        };
        self.sync(seq);
        self.append(Record::Manifest(next));
        Some(())
    }
}

/// Calls to mirrors.
impl World {
    pub(crate) fn feed(
        &mut self,
        machine: Machine,
        id: Id,
        upto: usize,
        rules: &Scenario,
    ) -> Option<()> {
        let worker = self.workers[machine as usize].as_mut()?;
        let (ballot, whole) = (worker.ballot, worker.log.clone());
        let (leader, manifest) = worker.leading()?;
        let mirror = &mut self.mirrors[id.0];
        let is_announced = matches!(manifest.change, Change::Announced(_));
        let entitled = manifest.members.has(id) || !is_announced || leader.authorised;
        require(manifest.active().has(id) && entitled && !self.gone.has(id))?;
        leader.lost.set(id, false);
        if rules.lies {
            // They confirm what they like. Seeing less would only leave them less to offer.
            self.seen_by_liars.extend((1..=whole.last_seq()).map(|seq| whole.prefix(seq)));
            leader.matched[id.0] = if upto >= leader.first_entry { upto } else { 0 };
            leader.admitted.set(id, false);
            return Some(());
        }
        require(mirror.knows() || leader.admitted.has(id) || rules.has(Flaw::RefillInPlace))?;
        mirror.follow(ballot)?;
        mirror.append(whole.prefix(upto));
        mirror.restored &= !rules.has(Flaw::LevelAtFirstAppend);
        if !mirror.knows() {
            return Some(());
        }
        leader.admitted.set(id, false);
        if mirror.restored {
            leader.consulted.set(id, true);
        }
        leader.matched[id.0] = match mirror.log.last_term() == ballot.term {
            _ if mirror.restored && !leader.may_count_restored(manifest, rules) => 0,
            _ if rules.has(Flaw::NoTermRecord) => upto,
            true => mirror.log.last_seq(),
            false => 0,
        };
        Some(())
    }

    pub(crate) fn consult(&mut self, machine: Machine, id: Id) -> Option<()> {
        let (worker, theirs) =
            (self.workers[machine as usize].as_mut()?, self.mirrors[id.0].ballot);
        require(theirs == worker.ballot || theirs.term < worker.ballot.term)?;
        let (leader, _) = worker.leading()?;
        require(leader.consulted != Set::default())?;
        leader.consulted.set(id, true);
        Some(())
    }

    pub(crate) fn level(&mut self, machine: Machine, id: Id, rules: &Scenario) -> Option<()> {
        let (worker, mirror) = (self.workers[machine as usize].as_mut()?, &mut self.mirrors[id.0]);
        require(mirror.ballot == worker.ballot && mirror.log == worker.log)?;
        let (leader, manifest) = worker.leading()?;
        require(leader.may_count_restored(manifest, rules))?;
        mirror.restored = false;
        Some(())
    }

    pub(crate) fn notice_loss(&mut self, machine: Machine, id: Id, rules: &Scenario) -> Option<()> {
        let worker = self.workers[machine as usize].as_mut()?;
        let (term, mirror) = (worker.ballot.term, &self.mirrors[id.0]);
        let (leader, manifest) = worker.leading()?;
        require(manifest.voters().has(id))?;
        require(self.gone.has(id) || rules.lies || !mirror.knows() && !leader.admitted.has(id))?;
        leader.lost.set(id, true);
        leader.ahead.set(id, mirror.ballot.term > term);
        leader.matched[id.0] = 0;
        Some(())
    }

    /// Once every member holds the present set. The mirror keeps its ballot.
    pub(crate) fn retire(&mut self, machine: Machine, id: Id, rules: &Scenario) -> Option<()> {
        let worker = self.workers[machine as usize].as_mut()?;
        let (ballot, seq, mirror) =
            (worker.ballot, worker.log.manifest_seq(), &mut self.mirrors[id.0]);
        let (leader, Manifest { members, change }) = worker.leading()?;
        require(change == Change::None && !members.has(id) && mirror.knows())?;
        require(members.ids().all(|member| leader.matched[member.0] >= seq))?;
        mirror.follow(ballot)?;
        let last = (mirror.log.last_term(), mirror.log.last_seq());
        mirror.dropped = (!rules.has(Flaw::VouchWhileRefilled)).then_some(last);
        mirror.log.0.clear();
        leader.matched[id.0] = 0;
        worker.sync(seq);
        Some(())
    }
}
