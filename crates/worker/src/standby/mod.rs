//! A coordinator or a pool that three machines share. One copy of it runs, and the others stand by.
//!
//! Each host's [`Reporter`] tells the running copy of that machine's mirror, and is given the key. That
//! copy keeps the reports in its `Roll`. A [`Standby`] follows the journal, and says when to start a
//! worker on it. The journal's election then decides, so nothing here bears on safety but the key.

mod reporter;
mod roll;

pub use reporter::Reporter;
pub(crate) use roll::Roll;

use sealrun_journal::{Journal, Result, Settings};
use sealrun_protocol::{
    Address, Identity, Now, Rng,
    coordinator::{Answer, Call, Line, Question},
    fleet::{FactId, Ticket},
    route::{LinkCommand, LinkEvent},
    standby::Readiness,
    timers::{PULSE, TAKE_OVER_AFTER, TAKEOVER_LASTS},
};
use sealrun_storage::Disk;
use std::{sync::Arc, time::Duration};

/// So that two standbys seldom bid together.
const SPREAD: Duration = Duration::from_secs(2);
/// Slower than any start replays its journal.
const REPLAYED_BYTES_PER_MS: u64 = 10_000;

/// What the roster asks of this machine for one pool or coordinator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hosting {
    pub fleet: Address,
    pub party: FactId,
    pub address: Address,
    /// Only its first host has one, and only until all its hosts have the key.
    pub ticket: Option<Ticket>,
    pub duty: Duty,
    pub name: String,
    /// It is a pool that was given up, with its jobs.
    pub is_removed: bool,
    /// The mirrors that this machine's owner had declared dead by then, as during a recovery.
    pub dead: Vec<Address>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    None,
    Alone,
    /// It also keeps a mirror.
    Shared,
}

/// After any call, drain [`Self::poll_command`] and ask [`Self::poll_timeout`].
pub struct Standby<D> {
    journal: Journal<D>,
    /// To its own address, which leads to the copy that is running.
    line: Line,
    ask_at: Duration,
    /// The last sign of another copy, or of a reason why none could be seen.
    sign_at: Duration,
    term: u64,
    last_seq: u64,
    /// The holder of that term has finished starting.
    has_answered: bool,
    spread: Duration,
    rng: Rng,
}

impl<D: Disk> Standby<D> {
    /// `settings` has the foothold. The disk may be that of a copy which has been fenced.
    pub fn open(
        mut disk: D,
        identity: Arc<Identity>,
        settings: Settings,
        mut rng: Rng,
        now: Now,
    ) -> Result<Self> {
        sealrun_journal::release(&mut disk)?;
        let settings = Settings { follows: true, heartbeat: PULSE, ..settings };
        Ok(Self {
            journal: Journal::open(disk, identity.clone(), settings, rng.fork(), now)?,
            line: Line::new(identity.clone(), identity.address(), rng.fork()),
            ask_at: now.tick,
            sign_at: now.tick,
            term: 0,
            last_seq: 0,
            has_answered: false,
            spread: Duration::from_millis(rng.below(SPREAD.as_millis() as u64)),
            rng,
        })
    }

    /// The link must not serve the identity's address.
    pub fn handle_link(&mut self, event: &LinkEvent, now: Now) -> Result<()> {
        if let Some((_, Answer::Readiness(Readiness { can_commit: true, .. }))) =
            self.line.handle_link(event)
        {
            (self.sign_at, self.has_answered) = (now.tick, true);
        } else if *event == LinkEvent::Up {
            self.sign_at = now.tick;
        }
        self.journal.handle_link(event, now)
    }

    pub fn handle_synced(&mut self, now: Now) -> Result<()> {
        self.journal.handle_synced(now)
    }

    /// Call it after any input. Returns whether it is time to start a worker on this disk.
    pub fn advance(&mut self, now: Now) -> Result<bool> {
        self.journal.handle_timeout(now)?;
        if now.tick >= self.ask_at {
            // This machine was frozen itself.
            if now.tick > self.ask_at + PULSE {
                self.sign_at = now.tick;
            }
            let question = Question::Readiness;
            self.line.call(Call { number: self.rng.u64(), appointment: 0, question });
            self.ask_at = now.tick + PULSE;
        }
        // A copy that commits is alive, even if a flood of calls keeps it from answering.
        let (term, last_seq) = (self.journal.members_term(), self.journal.last_seq());
        if (term, last_seq) != (self.term, self.last_seq) {
            self.has_answered &= term == self.term;
            (self.term, self.last_seq, self.sign_at) = (term, last_seq, now.tick);
        }
        let replay = Duration::from_millis(self.journal.bytes() / REPLAYED_BYTES_PER_MS);
        let patience = if self.has_answered { TAKE_OVER_AFTER } else { TAKEOVER_LASTS + replay };
        Ok(now.tick >= self.sign_at + patience + self.spread && self.journal.could_win())
    }

    pub fn poll_command(&mut self, now: Now) -> Option<LinkCommand> {
        self.journal.poll_command().or_else(|| self.line.poll_command(now.tick))
    }

    pub fn poll_timeout(&self) -> Duration {
        let others = self.journal.poll_timeout().into_iter().chain(self.line.poll_timeout());
        others.fold(self.ask_at, Duration::min)
    }
}
