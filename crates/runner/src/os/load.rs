//! Whether starts are crowding the machine: more threads want a core than it has, as `make -l` asks,
//! while processes are being made at a great rate. To wait for any other load would gain nothing.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use super::check;

/// With fewer, some cores idle while others have a queue.
const THREADS_PER_CORE: u64 = 2;
/// In a second. So many take about a tenth of the core.
const STARTS_PER_CORE: f64 = 50.0;
const SHORTEST_SAMPLE: Duration = Duration::from_millis(50);
const LONGEST_SAMPLE: Duration = Duration::from_secs(5);

pub struct Load {
    file: File,
    gauge: Gauge,
}

struct Gauge {
    cores: u64,
    /// The newest process's number when the present sample began, and that time.
    sample: Option<(u64, Instant)>,
    has_many_starts: bool,
}

impl Load {
    pub fn open() -> io::Result<Self> {
        // The file counts the whole machine's threads, wherever this process is confined to.
        // SAFETY: it takes no pointer.
        let cores = check(unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) })? as u64;
        let gauge = Gauge { cores, sample: None, has_many_starts: false };
        Ok(Self { file: File::open("/proc/loadavg")?, gauge })
    }

    pub fn is_crowded(&mut self) -> bool {
        let mut bytes = [0; 128];
        let len = self.file.read_at(&mut bytes, 0).unwrap_or(0);
        self.gauge.judge(&String::from_utf8_lossy(&bytes[..len]), Instant::now()) == Some(true)
    }
}

impl Gauge {
    /// Takes the line that proc_loadavg(5) describes.
    fn judge(&mut self, line: &str, now: Instant) -> Option<bool> {
        let field = |index| line.trim().split([' ', '/']).nth(index)?.parse::<u64>().ok();
        let (runnable, newest) = (field(3)?, field(5)?);
        match self.sample.map(|(first, at)| (first, now - at)) {
            Some((_, age)) if age < SHORTEST_SAMPLE => {}
            Some((first, age)) if age < LONGEST_SAMPLE && first <= newest => {
                let rate = (newest - first) as f64 / age.as_secs_f64();
                self.has_many_starts = rate > STARTS_PER_CORE * self.cores as f64;
                self.sample = Some((newest, now));
            }
            // A flood may just have begun, or the numbers have wrapped. The next look will tell.
            _ => (self.sample, self.has_many_starts) = (Some((newest, now)), true),
        }
        Some(self.has_many_starts && runnable > self.cores * THREADS_PER_CORE)
    }
}

#[test]
fn only_a_queue_for_the_cores_amid_many_starts_is_crowding() {
    let (mut gauge, began) =
        (Gauge { cores: 4, sample: None, has_many_starts: false }, Instant::now());
    let mut look = |ms, runnable, newest| {
        let line = format!("0.20 0.18 0.12 {runnable}/800 {newest}\n");
        gauge.judge(&line, began + Duration::from_millis(ms)).unwrap()
    };
    assert!(!look(0, 4, 1000));
    assert!(!look(100, 90, 1005), "long computations");
    assert!(look(200, 90, 1200) && look(201, 90, 1200));
    assert!(!look(300, 5, 1400), "cores are free");
    assert!(look(400, 90, 300), "the numbers wrapped");
    let real = std::fs::read_to_string("/proc/loadavg").unwrap();
    assert!(gauge.judge(&real, began + LONGEST_SAMPLE).is_some());
    assert_eq!(gauge.judge("", began + LONGEST_SAMPLE), None);
}

/// The cores and the memory that this process may use.
pub fn machine_size() -> sealrun_protocol::Amount {
    let system = rustix::system::sysinfo();
    let installed = system.totalram as u64 * u64::from(system.mem_unit);
    sealrun_protocol::Amount {
        cpus: std::thread::available_parallelism().map_or(1, |it| it.get() as u64),
        memory_bytes: installed.min(super::cgroup::memory_limit().unwrap_or(u64::MAX)),
        gpus: 0,
    }
}
