//! The one pass that moves all the journal's parts along, and changes its role.

use super::{Journal, Role};
use crate::{
    Gap, Result, currency,
    election::{Election, Outcome, every_mirror},
    leader::Standing,
    manifest::contains,
    mirrors::REPLICATION_FACTOR,
};
use sealrun_protocol::{Now, timers::RIVAL_PATIENCE};
use sealrun_storage::Disk;
use std::time::Duration;

const SPACE_RETRY: Duration = Duration::from_millis(500);

impl<D: Disk> Journal<D> {
    /// Whether it has had to lead a log that may lack entries which were once committed.
    pub fn gap(&self) -> Option<Gap> {
        self.log.manifest()?.gap_for_all_copies()
    }

    /// What it waits for, while a mirror that has rebooted may have forgotten a left cancel or another
    /// copy of this worker. Entries commit meanwhile,
    /// but nothing should be done that must not happen twice.
    pub fn awaited_proof(&self) -> Option<String> {
        let (Role::Leader(leader), Some(manifest)) = (&self.role, self.log.manifest()) else {
            return Some("its mirrors to show that no other copy of it runs".into());
        };
        let mut witnesses = leader.witnesses(manifest, &self.mirrors);
        if witnesses.is_empty() && manifest.left_doubt.is_some() {
            witnesses.extend(self.mirrors.unread(manifest));
        }
        (!witnesses.is_empty()).then(|| every_mirror(witnesses)).or_else(|| self.possible_gap())
    }

    /// What it waits for, while a member that was silent at a start may yet show a [gap](Self::gap).
    pub fn possible_gap(&self) -> Option<String> {
        let manifest = self.log.manifest()?;
        let late = manifest.late.as_ref()?;
        Some(every_mirror(
            manifest.active().filter(|m| late.iter().any(|it| it.member == m.address)),
        ))
    }

    /// Looks at all the state and does what is due. Every input leads here.
    pub(super) fn advance(&mut self, now: Now) -> Result<()> {
        self.mirrors.peers.clock.set(now.tick);
        self.mirrors.pauses.check(now, &mut self.mirrors.peers);
        self.mirrors.peers.expire();
        self.log.save_dead()?;
        self.log.memo.keep();
        let before = self.log.manifest().cloned();
        if let Role::Candidate(election) = &mut self.role {
            match election.advance(&mut self.log, &mut self.mirrors)? {
                Outcome::Undecided => {}
                Outcome::Won(leader) => {
                    tracing::info!(term = leader.term(), "won a term");
                    self.role = Role::Leader(leader);
                    if self.committed == 0 {
                        self.first_seq = self.log.first_seq();
                    }
                }
                Outcome::Deposed => self.step_down()?,
            }
        }
        if let (Ok(term), false) = (self.writing_term(), self.released.is_empty()) {
            self.log.append_releases(term, std::mem::take(&mut self.released))?;
        }
        let was_starting = self.committed == 0;
        self.lead()?;
        if was_starting && self.committed > 0 {
            self.log.note_caught_up()?;
        }
        self.name_loss(before.as_deref());
        self.warn_of_strangers();
        if !matches!(self.role, Role::Fenced) {
            let eager = self.is_short_of_mirrors();
            self.mirrors.directory.refresh(&mut self.mirrors.peers, eager);
        }
        self.log.flush()?;
        self.retry_for_space()
    }

    fn lead(&mut self) -> Result<()> {
        if let Role::Leader(leader) = &mut self.role {
            leader.follow(&mut self.log, &mut self.mirrors);
        }
        let (Role::Leader(leader), Some(manifest)) = (&mut self.role, self.log.manifest()) else {
            return Ok(());
        };
        match leader.standing(manifest, &mut self.mirrors) {
            Standing::Secure => {}
            Standing::Deposed => return self.step_down(),
            Standing::Outbid => return self.stand_again(Duration::ZERO),
            Standing::Blocked => return self.stand_again(RIVAL_PATIENCE),
        }
        leader.review_losses(manifest, &mut self.mirrors);
        leader.review_doubts(manifest, self.log.last().seq, &mut self.mirrors);
        // What was said of a set is not true of a part of it, which may hold none of a blob.
        let holding = &manifest.members;
        if !self.mirrors.filled.iter().all(|&mirror| contains(holding, mirror)) {
            self.mirrors.filled.clear();
        }
        let was_starting = self.committed == 0;
        let committed = leader.committed(manifest, &self.log, &self.mirrors);
        if committed > self.committed {
            currency::note_commit(&self.log.memo, manifest.epoch, leader.term(), committed);
            self.committed = committed;
        }
        if self.log.manifest_seq() <= self.committed {
            self.has_recovery = manifest.rules.as_ref().is_some_and(|it| !it.backups.is_empty());
        }
        // An earlier run's trim commits with the record of this term. It must take effect before
        // the caller replays, even if a change of members has been appended since.
        let needed = if was_starting { 1 } else { self.log.manifest_seq() };
        if needed <= self.committed && manifest.first_seq > self.first_seq {
            self.first_seq = manifest.first_seq;
            self.log.drop_before(self.first_seq)?;
        }
        leader.advance((self.first_seq, self.committed), &mut self.log, &mut self.mirrors)
    }

    /// A copy that has served goes on running its jobs while it wins a higher term.
    fn stand_again(&mut self, pause: Duration) -> Result<()> {
        if self.committed == 0 {
            return self.step_down();
        }
        tracing::warn!("mirrors show a later term; looking for another copy of this worker");
        let bid_at = self.mirrors.peers.clock.now() + pause;
        self.role = Role::Candidate(Box::new(Election::as_incumbent(bid_at)));
        self.wake();
        Ok(())
    }

    /// A copy that has served is fenced. One that is still starting may try again.
    fn step_down(&mut self) -> Result<()> {
        if self.committed == 0 {
            self.role = Role::Candidate(Box::new(Election::again(&mut self.mirrors)));
            self.wake();
            return Ok(());
        }
        tracing::error!("another copy of this worker has taken over; this one is fenced");
        self.role = Role::Fenced;
        self.mirrors.peers.commands.clear();
        self.log.fence(self.mirrors.highest_term(self.log.term()))
    }

    fn retry_for_space(&mut self) -> Result<()> {
        let clock = &self.mirrors.peers.clock;
        if self.log.wants_space() && clock.reached(self.space_retry_at) {
            self.log.use_freed_space()?;
            self.space_retry_at = clock.now() + SPACE_RETRY;
            clock.wake_at(self.space_retry_at);
        }
        Ok(())
    }

    fn is_short_of_mirrors(&self) -> bool {
        let (Role::Leader(_), Some(manifest)) = (&self.role, self.log.manifest()) else {
            return true;
        };
        manifest.active().any(|m| self.mirrors.peers.is_silent(m.address))
            || self.mirrors.own().any(|own| !manifest.names(own))
            || manifest.members.len() < REPLICATION_FACTOR.min(self.mirrors.directory.nodes().len())
    }
}
