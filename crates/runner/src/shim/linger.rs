//! How long to wait for the processes that a task leaves behind.
//!
//! A compressor that is finishing a file must be waited for, and a daemon must not. A process that
//! is idle may yet write, so it counts as a daemon only if it has let go of its job.

use std::time::{Duration, Instant};

/// How long they may be idle, if none is writing the result and if one is.
const IDLE: Duration = Duration::from_secs(10);
const IDLE_WRITER: Duration = Duration::from_secs(60);
/// However busy they are.
const LONGEST: Duration = Duration::from_secs(3600);
/// Output that grew this recently is still being written, even if no file is open just now.
const RECENT: Duration = Duration::from_secs(30);
/// They are busy from a tenth of a core, or from this much output.
const BUSY_BYTES_PER_S: f64 = 65536.0;
const BUSY_CORES: f64 = 0.1;

/// The left-over processes at one moment.
#[derive(Clone, Copy)]
pub struct Sample {
    pub at: Instant,
    /// Both count from the job's start.
    pub cpu_time: Duration,
    pub output_bytes: u64,
    /// Whether one has a file of the result open for writing, or piped input that it has not read.
    pub is_writing: bool,
    /// Whether one is in the task's session, or works in its folders.
    pub is_attached: bool,
}

pub struct Linger {
    /// The task's own setting, which replaces all guessing.
    fixed: Option<Duration>,
    began: Instant,
    last: Sample,
    busy_at: Instant,
    wrote_at: Option<Instant>,
}

impl Linger {
    pub fn new(fixed: Option<Duration>, first: Sample) -> Self {
        Self { fixed, began: first.at, last: first, busy_at: first.at, wrote_at: None }
    }

    pub fn observe(&mut self, sample: Sample) {
        let seconds = (sample.at - self.last.at).as_secs_f64();
        let bytes = sample.output_bytes.abs_diff(self.last.output_bytes);
        let cpu_time = sample.cpu_time.saturating_sub(self.last.cpu_time);
        if cpu_time.as_secs_f64() > BUSY_CORES * seconds
            || bytes as f64 > BUSY_BYTES_PER_S * seconds
        {
            self.busy_at = sample.at;
        }
        if bytes > 0 {
            self.wrote_at = Some(sample.at);
        }
        self.last = sample;
    }

    /// They may only seem idle, because their logs cannot be saved.
    pub fn excuse(&mut self, now: Instant) {
        self.busy_at = now;
    }

    /// Whether stopping them now might cut the result short.
    pub fn is_writing(&self) -> bool {
        self.last.is_writing
            || self.last.is_attached && self.fixed.is_none()
            || self.wrote_at.is_some_and(|at| self.last.at - at < RECENT)
    }

    /// When to stop them, unless a later sample says otherwise.
    pub fn deadline(&self) -> Instant {
        let idle = if self.is_writing() { IDLE_WRITER } else { IDLE };
        match self.fixed {
            Some(fixed) => self.began + fixed,
            None => (self.busy_at + idle).min(self.began + LONGEST),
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
            Sample { at, cpu_time, output_bytes, is_writing, is_attached: false }
        };
        let mut linger = Linger::new(fixed.map(Duration::from_secs), sample(0));
        let is_due = |&second: &u64| {
            linger.observe(sample(second));
            linger.deadline() <= sample(second).at
        };
        ((1..).find(is_due).unwrap(), linger.is_writing())
    }

    #[test]
    fn a_daemon_is_stopped_soon_and_spoils_nothing() {
        assert_eq!(stop(None, |s| (s * 20, 500, false)), (10, false));
        assert_eq!(stop(None, |s| (0, s.min(2), false)), (32, false));
    }

    #[test]
    fn work_is_waited_for() {
        assert_eq!(stop(None, |s| (s.min(900) * 1000, 0, s < 900)), (910, false));
        assert_eq!(stop(None, |s| (0, s.min(900) << 20, s < 900)), (930, false));
    }

    #[test]
    fn a_writer_that_never_ends_fails_the_job() {
        assert_eq!(stop(None, |_| (0, 0, true)), (60, true));
        assert_eq!(stop(None, |s| (0, s / 7, false)), (60, true));
        assert_eq!(stop(None, |s| (s * 1000, 0, true)), (3600, true));
    }

    #[test]
    fn an_idle_process_that_has_not_let_go_fails_the_job_unless_linger_is_set() {
        let (at, cpu_time) = (Instant::now(), Duration::ZERO);
        let idle = Sample { at, cpu_time, output_bytes: 0, is_writing: false, is_attached: true };
        let [guessed, fixed] = [None, Some(IDLE)].map(|fixed| Linger::new(fixed, idle));
        assert_eq!((guessed.deadline(), guessed.is_writing()), (at + IDLE_WRITER, true));
        assert!(!fixed.is_writing());
    }

    #[test]
    fn the_setting_replaces_the_guess() {
        assert_eq!(stop(Some(7200), |_| (0, 0, false)), (7200, false));
        assert_eq!(stop(Some(2), |s| (s * 1000, s, false)), (2, true));
    }
}
