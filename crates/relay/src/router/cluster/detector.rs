//! Tells a frozen node from a busy one, on behalf of the parties.
//!
//! Nodes beat at every tick, so they notice a freeze for a few frames, where thousands of idle
//! workers would each have to ping. A busy node says that it is, and is then given more time.

use crate::router::{Counters, TICK};
use sealrun_protocol::{Now, timers::LONGEST_PATIENCE};
use std::time::Duration;

/// Received in one tick. A ping for each would take a tenth of a core.
const BUSY_DATAGRAMS: u64 = 1000;
/// A login and its handshakes cost about as much as this many datagrams.
const LOGIN_DATAGRAMS: u64 = 10;
/// A node that runs this late twice in a row is short of CPU. One late tick may be a mere stall.
const BUSY_LAG: Duration = Duration::from_millis(50);
/// A burst must not slow failover.
const CROWDED_TICKS: u32 = 5;
const CROWDED_PATIENCE: Duration = Duration::from_millis(500);
/// A node pays more for a packet than for a short message. For each datagram beyond these in a tick,
/// it lets a party's messages wait a little longer, so that they share one. See
/// `journal/fewer-packets.md`.
const QUIET_DATAGRAMS: u64 = 250;
const LINGER_PER_DATAGRAM: Duration = Duration::from_micros(60);
const LONGEST_LINGER: Duration = Duration::from_millis(50);
/// Floods come in waves.
const BUSY_FOR: Duration = Duration::from_secs(5);
/// Ticks are counted rather than timed, so that a stall of this node accuses nobody.
const TICKS_TO_DOUBT: u32 = 2;
/// Further ticks at which a doubt is sent, since any may be lost.
const DOUBT_REPEATS: [u32; 4] = [0, 2, 8, 32];
/// A silence that ended within this many ticks was the network's, and as much is allowed next time.
const HICCUP_TICKS: u32 = 10;
const HICCUP_MEMORY: Duration = Duration::from_secs(60);

/// How busy this node is.
#[derive(Default)]
pub struct Load {
    patience: Duration,
    announced: Duration,
    until: Duration,
    datagrams: u64,
    logins: u64,
    lag: Duration,
    crowded_ticks: u32,
    linger: Duration,
}

/// How long another node has been silent.
#[derive(Default)]
pub struct FailureDetector {
    silent_ticks: u32,
    /// The longest recent silence that came to nothing, and when to forget it.
    hiccup: (u32, Duration),
}

impl Load {
    /// How much longer than usual this node asks to be waited for.
    pub fn patience_ms(&self) -> u32 {
        self.patience.as_millis() as u32
    }

    pub fn is_crowded(&self) -> bool {
        self.crowded_ticks > 0
    }

    /// How long a message for a party waits for others.
    pub fn linger(&self) -> Duration {
        self.linger
    }

    /// Beats come late if either end is busy, and that is no cut.
    pub fn patience_with(&self, asked_ms: u32) -> Duration {
        Duration::from_millis(asked_ms.into()).min(LONGEST_PATIENCE).max(self.patience)
    }

    /// Returns whether the parties must be told: one whose answers come on time never pings, and so
    /// would never learn of a change.
    pub fn handle_tick(
        &mut self,
        (counters, demand, is_rush): (&Counters, u64, bool),
        last_tick: Duration,
        now: Now,
    ) -> bool {
        let logins = counters.logins - std::mem::replace(&mut self.logins, counters.logins);
        let (datagrams, for_logins) = (counters.received_datagrams, LOGIN_DATAGRAMS * logins);
        let lag = now.tick.saturating_sub(last_tick + TICK);
        let lag = lag.min(std::mem::replace(&mut self.lag, lag));
        let received = for_logins + datagrams - std::mem::replace(&mut self.datagrams, datagrams);
        self.crowded_ticks = if received < BUSY_DATAGRAMS { 0 } else { self.crowded_ticks + 1 };
        let excess = (demand + for_logins).saturating_sub(QUIET_DATAGRAMS);
        let excess = u32::try_from(excess).unwrap_or(u32::MAX);
        self.linger = (self.linger + (LINGER_PER_DATAGRAM * excess).min(LONGEST_LINGER)) / 2;
        // Results come in few datagrams, and are as much work.
        let is_crowded = is_rush || self.crowded_ticks >= CROWDED_TICKS;
        if now.tick >= self.until {
            self.patience = Duration::ZERO;
        }
        if is_crowded || lag >= BUSY_LAG {
            let least = if is_crowded { CROWDED_PATIENCE } else { Duration::ZERO };
            let wanted = (4 * lag).clamp(least, LONGEST_PATIENCE);
            self.patience = wanted.max(self.patience - self.patience / 16);
            self.until = now.tick + BUSY_FOR;
        }
        let is_news = self.patience > 2 * self.announced || self.patience < self.announced / 4;
        if is_news {
            self.announced = self.patience;
        }
        is_news
    }
}

impl FailureDetector {
    /// Returns whether to tell the workers.
    pub fn handle_tick(&mut self, heard: bool, patience_ms: u32, now: Now) -> bool {
        if now.tick >= self.hiccup.1 {
            self.hiccup.0 = 0;
        }
        if heard {
            let silence = std::mem::take(&mut self.silent_ticks);
            if (TICKS_TO_DOUBT.max(self.hiccup.0)..=HICCUP_TICKS).contains(&silence) {
                self.hiccup = (silence, now.tick + HICCUP_MEMORY);
            }
            return false;
        }
        self.silent_ticks = self.silent_ticks.saturating_add(1);
        let patience =
            patience_ms.min(LONGEST_PATIENCE.as_millis() as u32) / TICK.as_millis() as u32;
        let allowed = TICKS_TO_DOUBT.max(self.hiccup.0 + 1) + patience;
        self.silent_ticks.checked_sub(allowed).is_some_and(|over| DOUBT_REPEATS.contains(&over))
    }
}
