//! How long commits take, and how far apart they should begin.

use std::time::Duration;

/// The least gap between commits while slots have work in hand. Syncs are the scarcest resource.
const BUSY_GAP: Duration = Duration::from_millis(25);
const LONGEST_GAP: Duration = Duration::from_millis(250);
/// A slower commit is an outage, and says nothing of the next.
const SLOWEST_COMMIT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default)]
pub struct CommitTimes {
    pub average: Duration,
    pub last: Duration,
    pub longest: Duration,
    /// A round is the commits that began before its first one ended.
    round_ends: Duration,
    slowest_in_round: Duration,
    /// Twice the slowest of the round before.
    credible: Option<Duration>,
}

impl CommitTimes {
    /// A hang delays all the commits in flight, and says nothing of those after it. So the average
    /// follows a rise only once the next round has shown it too.
    pub(super) fn note(&mut self, began: Duration, now: Duration) {
        let took = now - began;
        if began >= self.round_ends {
            self.credible = Some(2 * self.slowest_in_round).filter(|it| !it.is_zero());
            (self.round_ends, self.slowest_in_round) = (now, Duration::ZERO);
        }
        self.slowest_in_round = self.slowest_in_round.max(took);
        let usual = took.min(self.credible.unwrap_or(took)).min(SLOWEST_COMMIT);
        self.average = moving_average(self.average, usual, 4);
        (self.last, self.longest) = (took, self.longest.max(took));
    }

    /// A busy relay makes commits slow, and is then sent fewer.
    pub fn busy_gap(&self) -> Duration {
        self.average.clamp(BUSY_GAP, LONGEST_GAP)
    }

    /// The gap behind a commit that is still in flight.
    pub(super) fn pipelined_gap(&self) -> Duration {
        (self.average / 2).min(LONGEST_GAP)
    }
}

pub fn moving_average(old: Duration, sample: Duration, weight: u32) -> Duration {
    if old.is_zero() { sample } else { (old * (weight - 1) + sample) / weight }
}

#[test]
fn one_hang_does_not_move_the_average_and_a_slow_line_does() {
    let (mut times, ms) = (CommitTimes::default(), Duration::from_millis);
    (0..10).for_each(|n| times.note(ms(n * 25), ms(n * 25 + 10)));
    (10..15).for_each(|n| times.note(ms(n * 25), ms(1500)));
    times.note(ms(1500), ms(1510));
    assert!(times.average < ms(20) && times.longest == ms(1250));
    (2..10).for_each(|n| times.note(ms(n * 1000), ms(n * 1000 + 800)));
    assert!(times.average > ms(600));
}
