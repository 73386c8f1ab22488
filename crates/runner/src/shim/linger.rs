//! How long to wait for the processes that a task leaves behind.
//!
//! A compressor that is finishing a file must be waited for. So must an idle process, which may
//! yet write, and which nothing tells from a daemon but the task's own `linger`.

use std::time::{Duration, Instant};

/// How long they may be idle.
const IDLE: Duration = Duration::from_secs(60);
/// However busy they are.
const LONGEST: Duration = Duration::from_secs(3600);
/// Work that was seen this recently is still going on, even if no file is open just now.
const RECENT: Duration = Duration::from_secs(30);
/// They are busy from a tenth of a core, or from this much output.
const BUSY_BYTES_PER_S: f64 = 65536.0;
const BUSY_CORES: f64 = 0.1;

/// The left-over processes at one moment.
#[derive(Clone, Copy)]
pub struct Sample {
    pub at: Instant,
    /// It counts from the job's start.
    pub cpu_time: Duration,
    /// What the live ones have written to anything.
    pub written_bytes: u64,
    /// The length of the logs and the job's files.
    pub output_bytes: u64,
    /// The sum of those files' times. The latest alone could be that of a file that is dated ahead.
    pub modified: u64,
    /// Whether one may have a file of the result open for writing, or has piped input to read.
    pub is_writing: bool,
    /// Whether one has only paused, so that it has more to do.
    pub is_pausing: bool,
}

pub struct Linger {
    /// The task's own setting, which says that whatever is idle by then can go.
    fixed: Option<Duration>,
    began: Instant,
    last: Sample,
    busy_at: Instant,
    /// When they were last busy or pausing, or changed the output at all.
    worked_at: Option<Instant>,
}

impl Linger {
    pub fn new(fixed: Option<Duration>, first: Sample) -> Self {
        Self { fixed, began: first.at, last: first, busy_at: first.at, worked_at: None }
    }

    pub fn observe(&mut self, sample: Sample) {
        // CPU time comes in ticks, and one would pass for work in a shorter while.
        let seconds = (sample.at - self.last.at).as_secs_f64().max(1.0);
        let growth = sample.output_bytes.abs_diff(self.last.output_bytes);
        let bytes = growth.max(sample.written_bytes.saturating_sub(self.last.written_bytes));
        let cpu_time = sample.cpu_time.saturating_sub(self.last.cpu_time);
        let is_busy = cpu_time.as_secs_f64() > BUSY_CORES * seconds
            || bytes as f64 > BUSY_BYTES_PER_S * seconds;
        if is_busy {
            self.busy_at = sample.at;
        }
        if is_busy || sample.is_pausing || growth > 0 || sample.modified != self.last.modified {
            self.worked_at = Some(sample.at);
        }
        self.last = sample;
    }

    /// Their logs cannot be saved, so they have been held up since the last sample.
    pub fn excuse(&mut self, now: Instant) {
        self.began += now - self.last.at;
        (self.busy_at, self.worked_at) = (now, Some(now));
    }

    /// Whether stopping them now might cut the result short.
    pub fn is_writing(&self) -> bool {
        self.fixed.is_none()
            || self.last.is_writing
            || self.worked_at.is_some_and(|at| self.last.at - at < RECENT)
    }

    /// When to stop them, unless a later sample says otherwise.
    pub fn deadline(&self) -> Instant {
        match self.fixed {
            Some(fixed) => self.began + fixed,
            None => (self.busy_at + IDLE).min(self.began + LONGEST),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When they are stopped, in seconds, and whether the job then fails. `at` gives the CPU
    /// milliseconds and the bytes so far, and whether a result is open.
    fn stop(fixed: Option<u64>, at: impl Fn(u64) -> (u64, u64, bool)) -> (u64, bool) {
        let began = Instant::now();
        let sample = |second| {
            let (cpu_ms, output_bytes, is_writing) = at(second);
            let (at, cpu_time) =
                (began + Duration::from_secs(second), Duration::from_millis(cpu_ms));
            Sample {
                at,
                cpu_time,
                written_bytes: 0,
                output_bytes,
                modified: 0,
                is_writing,
                is_pausing: false,
            }
        };
        let mut linger = Linger::new(fixed.map(Duration::from_secs), sample(0));
        let is_due = |&second: &u64| {
            linger.observe(sample(second));
            linger.deadline() <= sample(second).at
        };
        ((1..).find(is_due).unwrap(), linger.is_writing())
    }

    #[test]
    fn stopping_even_an_idle_process_fails_the_job() {
        assert_eq!(stop(None, |s| (s * 20, 500, false)), (60, true));
        assert_eq!(stop(None, |s| (s * 1000, 0, false)), (3600, true));
    }

    #[test]
    fn work_is_waited_for() {
        assert_eq!(stop(None, |s| (s.min(900) * 1000, 0, s < 900)).0, 960);
        assert_eq!(stop(None, |s| (0, s.min(900) << 20, s < 900)).0, 960);
    }

    #[test]
    fn a_writer_that_never_ends_fails_the_job() {
        assert_eq!(stop(None, |_| (0, 0, true)), (60, true));
        assert_eq!(stop(None, |s| (0, s / 7, false)), (60, true));
        assert_eq!(stop(None, |s| (s * 1000, 0, true)), (3600, true));
    }

    #[test]
    fn filling_a_file_that_has_its_full_length_is_work() {
        let (at, cpu_time, modified) = (Instant::now(), Duration::ZERO, 0);
        let first = Sample {
            at,
            cpu_time,
            written_bytes: 0,
            output_bytes: 1 << 30,
            modified,
            is_writing: true,
            is_pausing: false,
        };
        let mut linger = Linger::new(None, first);
        linger.observe(Sample { at: at + IDLE, written_bytes: 60 << 20, ..first });
        assert_eq!(linger.deadline(), at + 2 * IDLE);
    }

    #[test]
    fn the_setting_replaces_the_guess() {
        assert_eq!(stop(Some(7200), |_| (0, 0, false)), (7200, false));
        assert_eq!(stop(Some(2), |s| (s * 1000, s, false)), (2, true));
        assert_eq!(stop(Some(2), |s| (s * 1000, 0, false)), (2, true));
        assert_eq!(stop(Some(2), |s| (s * 20, 500, false)), (2, false));
    }
}
