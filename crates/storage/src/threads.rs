//! Threads for blocking work.
//!
//! Other programs can use up the machine's threads for a while. tokio's pool then panics if it
//! happens to be empty. Here the work waits, and another try is made until a thread starts.

use crate::PerProcess;
use std::{
    collections::VecDeque,
    io,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::{Condvar, Mutex, MutexGuard},
    thread,
    time::Duration,
};
use tokio::sync::{Semaphore, oneshot};

/// As in tokio's pool. More work than this waits its turn.
const MAX_THREADS: usize = 512;
const DISK_THREADS: usize = 24;
const KEEP_IDLE: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

static POOL: PerProcess<Pool> = PerProcess::new(|| Pool::new(Pool::start));

struct Pool {
    /// Each thread that touches pieces keeps buffers.
    disk_threads: Semaphore,
    state: Mutex<State>,
    more: Condvar,
    start_thread: fn(&'static Pool) -> io::Result<()>,
}

#[derive(Default)]
struct State {
    queue: VecDeque<Box<dyn FnOnce() + Send>>,
    /// Threads that will look at the queue before they do anything else.
    free: usize,
    threads: usize,
    warned: bool,
    uses_callers: bool,
}

/// Runs blocking work. As with tokio's `spawn_blocking`, it begins at once and runs to its end even
/// if the future is dropped. If no thread can start, it waits for one. Call it inside tokio.
pub fn on_thread<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = T> + Send + 'static {
    POOL.get().run(work)
}

/// From now on, work is done on the calling thread if the pool has none and none can start. That
/// suits a command, which must end, and not a daemon, which must stay responsive.
pub fn never_wait_for_threads() {
    POOL.get().lock().uses_callers = true;
}

/// Runs a short piece of disk work.
pub async fn on_disk<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let permit = POOL.get().disk_threads.acquire().await;
    on_thread(move || (work(), permit).0).await
}

impl Pool {
    fn new(start_thread: fn(&'static Pool) -> io::Result<()>) -> Self {
        let (state, more) = Default::default();
        Self { disk_threads: Semaphore::new(DISK_THREADS), state, more, start_thread }
    }

    fn start(&'static self) -> io::Result<()> {
        thread::Builder::new().name("files".into()).spawn(|| self.serve()).map(drop)
    }

    fn run<T: Send + 'static>(
        &'static self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = T> + Send + 'static {
        let (done, result) = oneshot::channel();
        let work = move || drop(done.send(catch_unwind(AssertUnwindSafe(work))));
        self.lock().queue.push_back(Box::new(work));
        self.more.notify_one();
        if !self.staff() && !self.serve_here() {
            tokio::spawn(async {
                while !self.staff() {
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
            });
        }
        async {
            result.await.expect("all work is run").unwrap_or_else(|panic| resume_unwind(panic))
        }
    }

    /// Returns false if a thread is needed and cannot start.
    fn staff(&'static self) -> bool {
        let mut state = self.lock();
        while state.free < state.queue.len() && state.threads < MAX_THREADS {
            if let Err(error) = (self.start_thread)(self) {
                if !state.uses_callers && !std::mem::replace(&mut state.warned, true) {
                    tracing::warn!(%error, "cannot start a thread; files wait until one can start");
                }
                return false;
            }
            (state.free, state.threads, state.warned) = (state.free + 1, state.threads + 1, false);
        }
        true
    }

    /// Returns whether it has done the work that was queued last.
    fn serve_here(&self) -> bool {
        let mut state = self.lock();
        let work = (state.uses_callers && state.threads == 0).then(|| state.queue.pop_back());
        drop(state);
        work.flatten().map(|work| work()).is_some()
    }

    fn serve(&self) {
        let mut state = self.lock();
        loop {
            let waited = self.more.wait_timeout_while(state, KEEP_IDLE, |it| it.queue.is_empty());
            state = waited.expect("no panic under this lock").0;
            state.free -= 1;
            let Some(work) = state.queue.pop_front() else {
                state.threads -= 1;
                return;
            };
            drop(state);
            work();
            state = self.lock();
            state.free += 1;
        }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no panic under this lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::{
        Arc, Barrier,
        atomic::{AtomicU32, Ordering},
    };

    #[tokio::test]
    async fn work_waits_until_threads_can_start() {
        static TRIES: AtomicU32 = AtomicU32::new(0);
        let starved =
            &*Box::leak(Box::new(Pool::new(|pool| match TRIES.fetch_add(1, Ordering::Relaxed) {
                ..6 => Err(io::ErrorKind::WouldBlock.into()),
                _ => pool.start(),
            })));
        // Neither ends unless each has a thread.
        let both = Arc::new(Barrier::new(2));
        let [a, b] = [both.clone(), both].map(|both| starved.run(move || both.wait().is_leader()));
        assert_ne!(a.await, b.await);
    }

    #[tokio::test]
    async fn a_command_with_no_thread_does_the_work_itself() {
        let starved = &*Box::leak(Box::new(Pool::new(|_| Err(io::ErrorKind::WouldBlock.into()))));
        starved.lock().uses_callers = true;
        assert_eq!(tokio::time::timeout(RETRY_PAUSE, starved.run(|| 7)).await, Ok(7));
    }

    #[tokio::test]
    async fn a_panic_reaches_the_caller() {
        assert!(tokio::spawn(on_thread(|| panic!("on purpose"))).await.is_err());
        assert_eq!(on_thread(|| 7).await, 7);
    }
}
