//! Whether a download is slow enough to be tried at another node.
//!
//! A party cannot tell a slow node from its own thin line, and nor can the node. But a move costs only
//! a handshake and the piece that was on its way, so it tries, and tries ever less often.

use crate::search::Search;
use std::time::Duration;

/// A longer pause between bytes may only mean that nothing was asked for.
const LONGEST_GAP: Duration = Duration::from_millis(500);
const SAMPLE_TIME: Duration = Duration::from_secs(3);
const SAMPLE_BYTES: usize = 256 << 10;
/// In bytes a second.
const SLOW_RATE: f64 = 4e6;

#[derive(Default)]
pub struct Pace {
    /// Of the sample that is being taken.
    time: Duration,
    bytes: usize,
    last_heard: Duration,
    /// The last sample's, which may have been at the node before.
    rate: f64,
    is_slow: bool,
    search: Search,
}

impl Pace {
    /// So many more bytes have been delivered, and the node was last `heard` at this time.
    pub fn handle_progress(&mut self, bytes: usize, heard: Duration) {
        let gap = heard.saturating_sub(std::mem::replace(&mut self.last_heard, heard));
        self.time += if gap <= LONGEST_GAP { gap } else { Duration::ZERO };
        self.bytes += bytes;
        if self.time >= SAMPLE_TIME && self.bytes >= SAMPLE_BYTES {
            let rate = self.bytes as f64 / self.time.as_secs_f64();
            // The party's own line has just carried far more.
            if 4.0 * rate < self.rate {
                self.search = Search::default();
            }
            (self.time, self.bytes) = Default::default();
            (self.rate, self.is_slow) = (rate, rate < SLOW_RATE);
        }
    }

    pub fn handle_move(&mut self) {
        (self.time, self.bytes, self.is_slow) = Default::default();
    }

    /// Returns when to call it again, unless something changes sooner.
    pub fn review(&mut self, may_move: bool, now: Duration) -> Option<Duration> {
        self.is_slow &= now < self.last_heard + SAMPLE_TIME;
        self.search.review(may_move && self.is_slow, None, now)
    }

    pub fn is_searching(&self) -> bool {
        self.search.is_on()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds of an hour at which it moves. Each node in turn delivers so many bytes after each gap.
    fn moves(gap_ms: u64, nodes: &[usize]) -> Vec<u64> {
        let (mut pace, mut moves) = (Pace::default(), Vec::new());
        for now in (1..3_600_000 / gap_ms).map(|step| Duration::from_millis(step * gap_ms)) {
            pace.handle_progress(nodes[moves.len() % nodes.len()], now);
            pace.review(true, now);
            if pace.is_searching() {
                pace.handle_move();
                moves.push(now.as_secs());
            }
        }
        moves
    }

    #[test]
    fn a_download_leaves_a_slow_node_and_stays_on_a_fast_one() {
        assert_eq!(moves(100, &[20_000, 2_000_000]), [3]);
    }

    #[test]
    fn a_thin_line_seldom_moves_unless_that_has_made_it_worse() {
        assert_eq!(moves(100, &[20_000]).len(), 5);
        assert_eq!(moves(100, &[200_000, 20_000])[..2], [3, 6]);
    }

    #[test]
    fn small_downloads_now_and_then_are_not_a_slow_one() {
        assert_eq!(moves(1000, &[200_000]), [0; 0]);
    }
}
