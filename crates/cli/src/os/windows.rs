//! Signals and shells on Windows. The Unix half documents each function.

use std::io;

use tokio::signal::windows::{ctrl_break, ctrl_c};

pub fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (ctrl_c()?, ctrl_break()?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// For PowerShell, which takes curly quotes for straight ones.
pub fn quote(text: &str) -> String {
    if !text.is_empty() && text.chars().all(|c| c.is_alphanumeric() || r"-_./\:".contains(c)) {
        return text.into();
    }
    let doubled = |c| std::iter::repeat_n(c, if "'‘’‚‛".contains(c) { 2 } else { 1 });
    format!("'{}'", String::from_iter(text.chars().flat_map(doubled)))
}

pub fn make_private_command(folder: &str) -> String {
    format!(r#"icacls {folder} /inheritance:r /grant:r "${{env:USERNAME}}:(OI)(CI)F""#)
}

/// Windows has no such limit.
pub fn survive_file_limit() {}
