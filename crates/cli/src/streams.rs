//! Writing to the standard streams, whose reader may be slow, or may have stopped.

use std::io::{self, ErrorKind, Write};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// A pipe's capacity. Each such step that ends shows that the reader is still reading.
const STEP_BYTES: usize = 64 << 10;
const RETRY: Duration = Duration::from_millis(1);

static WRITING_SINCE: Mutex<Option<Instant>> = Mutex::new(None);

/// Waits for its reader even if the stream is non-blocking, as any process that shares it can make it.
pub struct Blocking<W>(pub W);

impl<W: Write> Write for Blocking<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        until_taken(|| self.0.write(&bytes[..bytes.len().min(STEP_BYTES)]))
    }

    fn flush(&mut self) -> io::Result<()> {
        until_taken(|| self.0.flush())
    }
}

/// For how long the present write has waited for its reader. Zero if there is none.
pub fn stalled_for() -> Duration {
    writing_since().map_or(Duration::ZERO, |since| since.elapsed())
}

fn until_taken<T>(mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    writing_since().get_or_insert_with(Instant::now);
    let written = loop {
        match write() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => std::thread::sleep(RETRY),
            written => break written,
        }
    };
    *writing_since() = None;
    written
}

fn writing_since() -> MutexGuard<'static, Option<Instant>> {
    WRITING_SINCE.lock().unwrap_or_else(PoisonError::into_inner)
}
