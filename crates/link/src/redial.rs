//! Which URL to dial, and when.
//!
//! Dials overlap: one that hangs, as it does on a frozen node, delays the next only briefly.
//! But a busy relay looks much like a frozen one, and every dial makes it busier. So only the first
//! sign of slowness is acted on at once, and each further one doubles the wait.
//!
//! In an outage, a link that has a [ranking](crate::affinity) tries all URLs in rounds, best first.

use crate::timing;
use sealrun_protocol::{Now, Rng, timers::LONGEST_REDIAL};
use std::time::Duration;

const FIRST_DELAY: Duration = Duration::from_millis(20);
/// For a worker that was in use. Behind its clients, it would find its mirrors behind all their
/// requests, and could start nothing until the relay had passed those on.
const LONGEST_EAGER_DELAY: Duration = Duration::from_millis(320);
/// With more URLs than this, each is dialled less often, so that a link's rate stays the same.
const USUAL_URLS: u32 = 3;
/// The head start of one dial over the next.
const STAGGER: Duration = Duration::from_millis(250);
/// The same after an outage or the loss of a busy node, when thousands dial at once. Each dial then
/// takes longer than a [`STAGGER`], and so would be repeated at every node.
const STAGGER_IN_A_RUSH: Duration = Duration::from_secs(3);
/// Failures in a row at every URL that show an outage. With their delays, they take about a second.
const OUTAGE_FAILURES: u32 = 6;
/// More than one, because a load balancer may have handed the first to a frozen node.
const DIALS_PER_URL: u32 = 3;
/// Parties that lost the same node do not all come back in the same instant.
const SPREAD: Duration = Duration::from_millis(50);
/// Slowness is forgotten once there has been none for this long.
const CALM: Duration = Duration::from_secs(20);
/// Caps the waits that slowness doubles.
const LONGEST_STAGGER: Duration = Duration::from_secs(8);
/// A connection that ends sooner counts as a failed dial.
const SETTLED: Duration = Duration::from_secs(1);
/// Thousands of parties may look for a better node for hours, and each look costs a handshake.
const LONGEST_DECLINE: Duration = Duration::from_secs(30);

pub struct Redial {
    targets: Vec<Target>,
    /// Where the search for a target starts. Random at first, which spreads parties over nodes.
    next: usize,
    not_before: Duration,
    chosen_at: Duration,
    /// Recent signs of slowness, and when the last was.
    alarms: (u32, Duration),
    longest_delay: Duration,
    content: bool,
    is_outage: bool,
    was_busy: bool,
    chosen: Option<usize>,
    partner: Option<usize>,
    /// Since the partner took that URL, which may be the only one that works.
    has_sidestepped: bool,
    is_partner_up: bool,
    /// The indexes of all URLs, best first, or none.
    ranking: Vec<usize>,
    next_round: Duration,
    rng: Rng,
}

#[derive(Clone, Default)]
struct Target {
    dialling: u32,
    failures: u32,
    not_before: Duration,
    declines: u32,
    declined_until: Duration,
}

impl Redial {
    pub fn new(urls: usize, mut rng: Rng) -> Self {
        let next = rng.below(urls as u64) as usize;
        let targets = vec![Target::default(); urls];
        Self {
            targets,
            next,
            not_before: Duration::ZERO,
            chosen_at: Duration::ZERO,
            alarms: (0, Duration::ZERO),
            longest_delay: LONGEST_REDIAL,
            content: false,
            is_outage: false,
            was_busy: false,
            chosen: None,
            partner: None,
            has_sidestepped: false,
            is_partner_up: false,
            ranking: Vec::new(),
            next_round: Duration::ZERO,
            rng,
        }
    }

    /// The index of a URL to dial now.
    pub fn poll_dial(&mut self, now: Now) -> Option<usize> {
        if now.tick < self.not_before {
            return None;
        }
        let count = self.targets.len();
        let index = if self.has_rounds() { self.best(now) } else { self.next_in_turn(now) }?;
        let target = &mut self.targets[index];
        target.dialling += 1;
        target.not_before = now.tick + STAGGER * (1 << target.dialling);
        let least = if self.is_outage || self.was_busy { STAGGER_IN_A_RUSH } else { STAGGER };
        self.next = index + 1;
        // Once every URL has a dial that hangs, the relay is busy rather than frozen.
        let stagger = doubled((self.dialling() + 1).saturating_sub(count as u32));
        self.not_before = now.tick + stagger.max(least);
        Some(index)
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        let free = self.targets.iter().filter(|target| target.dialling < DIALS_PER_URL);
        Some(free.map(|target| self.free_at(target)).min()?.max(self.not_before))
    }

    pub fn handle_failure(&mut self, index: usize, now: Now) {
        let longest = self.longest_delay * (self.targets.len() as u32).max(USUAL_URLS) / USUAL_URLS;
        let has_rounds = self.has_rounds();
        let target = &mut self.targets[index];
        target.dialling = target.dialling.saturating_sub(1);
        target.failures += 1;
        target.not_before = now.tick + self.rng.jitter(delay(target.failures, longest));
        if has_rounds {
            if self.next_round <= now.tick {
                self.next_round = target.not_before;
            }
            target.not_before = self.next_round;
        }
        self.not_before = now.tick;
        self.is_outage |= self.targets.iter().all(|target| target.failures >= OUTAGE_FAILURES);
    }

    /// A dial found a node that is no better than the present one.
    pub fn handle_declined(&mut self, index: usize, now: Now) {
        self.handle_failure(index, now);
        // A sole URL may be a load balancer's, and lead to another node next time.
        let first = if self.targets.len() == 1 { FIRST_DELAY } else { LONGEST_REDIAL };
        let target = &mut self.targets[index];
        let wait = timing::backoff(first, target.declines, LONGEST_DECLINE);
        target.declines = target.declines.saturating_add(1);
        target.declined_until = now.tick + self.rng.jitter(wait);
    }

    pub fn is_outage(&self) -> bool {
        self.is_outage
    }

    /// Whether the present node answers. Otherwise even one that was declined will do.
    pub fn set_content(&mut self, content: bool) {
        self.content = content;
    }

    /// What the present node asks for.
    pub fn set_patience(&mut self, patience: Duration) {
        self.was_busy = !patience.is_zero();
    }

    pub fn set_ranking(&mut self, ranking: Vec<usize>) {
        self.ranking = ranking;
    }

    /// The URL of the party's other link, which is passed over if another is as good.
    pub fn set_partner(&mut self, url: Option<usize>, is_up: bool) {
        self.is_partner_up = is_up;
        self.has_sidestepped &= std::mem::replace(&mut self.partner, url) == url;
    }

    /// A dial has won, and the others were dropped.
    pub fn handle_chosen(&mut self, index: usize, now: Now) {
        if self.dialling() > 1 {
            self.note_alarm(now);
        }
        self.handle_abandoned();
        (self.chosen, self.chosen_at, self.is_outage) = (Some(index), now.tick, false);
        self.not_before = now.tick;
        // If this node fails, its parties scatter over the others, and try it last.
        let others = self.targets.len() as u64 - 1;
        self.next = index + 1 + self.rng.below(others) as usize;
    }

    /// The chosen connection has gone quiet, and the search for another begins.
    pub fn handle_suspicion(&mut self, now: Now) {
        if let earlier @ 1.. = self.note_alarm(now) {
            self.not_before = self.not_before.max(now.tick + self.rng.jitter(doubled(earlier)));
        }
    }

    /// The dials in progress were dropped.
    pub fn handle_abandoned(&mut self) {
        for target in &mut self.targets {
            (target.dialling, target.declines, target.declined_until) = (0, 0, Duration::ZERO);
        }
    }

    /// The chosen connection has ended.
    pub fn handle_lost(&mut self, index: usize, now: Now) {
        if now.tick - self.chosen_at >= SETTLED {
            self.targets.iter_mut().for_each(|target| target.failures = 0);
        }
        self.targets[index].dialling += 1;
        self.handle_failure(index, now);
        self.not_before += Duration::from_micros(self.rng.below(SPREAD.as_micros() as u64));
    }

    /// Whether to keep dialling often, however long the relay stays away.
    pub fn set_eager(&mut self, eager: bool) {
        self.longest_delay = if eager { LONGEST_EAGER_DELAY } else { LONGEST_REDIAL };
    }

    /// Forgets every delay.
    pub fn handle_retry(&mut self) {
        self.next_round = Duration::ZERO;
        for target in self.targets.iter_mut().filter(|target| target.dialling == 0) {
            *target = Target::default();
        }
    }

    fn has_rounds(&self) -> bool {
        self.is_outage && !self.ranking.is_empty()
    }

    /// What is left of an earlier round comes first, so that slow failures keep no URL from its turn.
    fn best(&self, now: Now) -> Option<usize> {
        let free = self.ranking.iter().copied().filter(|&index| self.is_free(index, now));
        free.min_by_key(|&index| {
            (self.targets[index].not_before, self.is_partner_up && self.partner == Some(index))
        })
    }

    fn next_in_turn(&mut self, now: Now) -> Option<usize> {
        let count = self.targets.len();
        let all = (self.next..self.next + count).map(|index| index % count);
        let mut free = all.filter(|&index| self.is_free(index, now));
        let mut index = free.next()?;
        if Some(index) == self.partner {
            // In an outage, a URL that has just failed is as likely to work as any other.
            let is_as_good = self.is_outage && !self.has_sidestepped;
            let fallback = if is_as_good { (index + 1) % count } else { index };
            index = free.find(|&other| Some(other) != self.chosen).unwrap_or(fallback);
            self.has_sidestepped = true;
        }
        Some(index)
    }

    fn is_free(&self, index: usize, now: Now) -> bool {
        let target = &self.targets[index];
        target.dialling < DIALS_PER_URL && self.free_at(target) <= now.tick
    }

    fn free_at(&self, target: &Target) -> Duration {
        if self.content { target.not_before.max(target.declined_until) } else { target.not_before }
    }

    fn dialling(&self) -> u32 {
        self.targets.iter().map(|target| target.dialling).sum()
    }

    /// Returns how many came shortly before it.
    fn note_alarm(&mut self, now: Now) -> u32 {
        let (count, last) = self.alarms;
        let earlier = if now.tick < last + CALM { count } else { 0 };
        self.alarms = (earlier.saturating_add(1), now.tick);
        earlier
    }
}

/// How long to wait after this many failures in a row.
pub fn backoff(failures: u32, rng: &mut Rng) -> Duration {
    rng.jitter(delay(failures, LONGEST_REDIAL))
}

fn delay(failures: u32, longest: Duration) -> Duration {
    timing::backoff(FIRST_DELAY, failures, longest)
}

fn doubled(times: u32) -> Duration {
    timing::backoff(STAGGER, times, LONGEST_STAGGER)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long after a suspicion at this second the first dial leaves. That dial wins.
    fn wait(redial: &mut Redial, second: u64) -> Duration {
        let mut now = Now { tick: Duration::from_secs(second), wall_ms: 0 };
        redial.handle_suspicion(now);
        let wait = redial.poll_timeout().unwrap().saturating_sub(now.tick);
        now.tick += wait;
        let index = redial.poll_dial(now).unwrap();
        redial.handle_chosen(index, now);
        wait
    }

    #[test]
    fn a_declined_node_is_seldom_asked_again_until_the_present_one_fails() {
        let (mut redial, mut now) = (Redial::new(3, Rng::seeded(1)), Now::default());
        redial.set_content(true);
        for _ in 0..60 {
            now.tick = now.tick.max(redial.poll_timeout().unwrap());
            let index = redial.poll_dial(now).unwrap();
            redial.handle_declined(index, now);
        }
        assert!(now.tick > 7 * LONGEST_DECLINE, "{now:?}");
        redial.set_content(false);
        assert!(redial.poll_timeout().unwrap() <= now.tick + LONGEST_REDIAL);
    }

    #[test]
    fn after_an_outage_a_slow_dial_is_not_repeated_at_other_nodes() {
        let (mut redial, mut now) = (Redial::new(3, Rng::seeded(1)), Now::default());
        let dial = |redial: &mut Redial, now: &mut Now| {
            now.tick = now.tick.max(redial.poll_timeout().unwrap());
            redial.poll_dial(*now).unwrap()
        };
        while now.tick < Duration::from_secs(5) {
            let index = dial(&mut redial, &mut now);
            redial.handle_failure(index, now);
        }
        redial.handle_retry();
        let index = dial(&mut redial, &mut now);
        assert_eq!(redial.poll_timeout(), Some(now.tick + STAGGER_IN_A_RUSH));
        redial.handle_chosen(index, now);
        dial(&mut redial, &mut now);
        assert_eq!(redial.poll_timeout(), Some(now.tick + STAGGER));
    }

    #[test]
    fn in_an_outage_the_partners_url_is_passed_over_once_though_only_it_is_due() {
        let (mut redial, now) = (Redial::new(3, Rng::seeded(1)), Now::default());
        redial.is_outage = true;
        redial.targets[1..].iter_mut().for_each(|target| target.not_before = LONGEST_REDIAL);
        redial.set_partner(Some(0), false);
        assert_eq!(redial.poll_dial(now), Some(1));
        redial.handle_failure(1, now);
        redial.set_partner(Some(0), false);
        assert_eq!(redial.poll_dial(now), Some(0));
    }

    #[test]
    fn only_the_first_of_many_alarms_causes_a_dial_at_once() {
        let mut redial = Redial::new(3, Rng::seeded(1));
        let waits = [10, 20, 30, 40, 50, 60].map(|second| wait(&mut redial, second));
        assert_eq!(waits[0], Duration::ZERO);
        assert!(waits[1] >= STAGGER && waits[5] >= STAGGER * 16, "{waits:?}");
        assert_eq!(wait(&mut redial, 100), Duration::ZERO);
    }
}
