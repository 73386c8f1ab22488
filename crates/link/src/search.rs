//! When a link that has a connection looks for another: briefly, and ever less often.

use std::time::Duration;

/// A move repeats whatever is under way, so the search waits for a pause of this length.
const QUIET: Duration = Duration::from_secs(1);
/// A busy worker never pauses, and its commits would stall if it lost both links with one node.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
const SEARCH: Duration = Duration::from_secs(3);
/// A site may be able to reach only one node, so searches that find no other become rare.
const FIRST_REST: Duration = Duration::from_secs(15);
const LONGEST_REST: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Search {
    wanted_since: Option<Duration>,
    searching_until: Option<Duration>,
    not_before: Duration,
    rest: Duration,
}

impl Search {
    /// Returns when to call it again, unless something changes sooner. With `last_work`, it waits
    /// for a pause.
    pub fn review(
        &mut self,
        is_wanted: bool,
        last_work: Option<Duration>,
        now: Duration,
    ) -> Option<Duration> {
        if self.searching_until.take_if(|until| !is_wanted || *until <= now).is_some() {
            self.rest = (self.rest * 4).clamp(FIRST_REST, LONGEST_REST);
            self.not_before = now + self.rest;
        }
        let since = self.wanted_since.unwrap_or(now);
        self.wanted_since = is_wanted.then_some(since);
        let pause = last_work.map_or(since, |at| (at + QUIET).min(since + LONGEST_WAIT));
        let start = self.not_before.max(pause);
        if is_wanted && start <= now {
            self.searching_until.get_or_insert(now + SEARCH);
        }
        is_wanted.then(|| self.searching_until.unwrap_or(start))
    }

    pub fn is_on(&self) -> bool {
        self.searching_until.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_that_never_pauses_searches_all_the_same() {
        let mut search = Search::default();
        for tenths in 0..=20 {
            let now = Duration::from_millis(100 * tenths);
            search.review(true, Some(now), now);
            assert_eq!(search.is_on(), now == LONGEST_WAIT);
        }
    }

    #[test]
    fn a_search_waits_for_a_pause_and_is_seldom_repeated() {
        let (mut search, mut now) = (Search::default(), Duration::from_secs(100));
        assert_eq!(search.review(false, None, now), None);
        assert_eq!(search.review(true, Some(now), now), Some(now + QUIET));
        assert!(!search.is_on());

        let mut searches = 0;
        while now < 3 * LONGEST_REST {
            now = search.review(true, None, now).unwrap();
            searches += u32::from(search.is_on());
        }
        assert_eq!(searches, 7);
    }
}
