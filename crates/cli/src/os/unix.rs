//! Signals and shells on Linux and macOS.

use std::borrow::Cow;
use std::io;

use tokio::signal::unix::{SignalKind, signal};

/// Ends when the user or the system asks the process to stop. From now on, that no longer ends it.
pub fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// From now on, a write past the limit on a file's size fails, instead of ending the process.
pub fn survive_file_limit() {
    // The handler outlives its stream.
    let _ = signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()));
}

/// Makes one word of it, for the system's shell.
pub fn quote(text: &str) -> String {
    shlex::try_quote(text).map_or_else(|_| text.into(), Cow::into_owned)
}

/// Advice for a folder that other accounts can look into. Its name is quoted already.
pub fn make_private_command(folder: &str) -> String {
    format!("chmod 700 {folder}")
}
