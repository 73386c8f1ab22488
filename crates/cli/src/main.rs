//! The `sealrun` command. It parses, prints and chooses exit codes; the libraries decide the rest.

mod cli;
mod commands;
mod failure;
#[cfg(target_os = "linux")]
mod local;
mod log;
#[cfg(target_os = "linux")]
mod memory;
mod os;
mod output;
mod stop;
mod streams;
#[cfg_attr(not(target_os = "linux"), allow(dead_code))] // The worker's commands use the rest.
mod text;

use std::process::ExitCode;

use sealrun_client::{Error, JobState};

fn main() -> ExitCode {
    os::start_process();
    let cli = cli::Cli::from_arguments().unwrap_or_else(|error| wrong_usage(&error));
    let result = cli.runtime().map_err(Into::into).and_then(|runtime| {
        let result = runtime.block_on(cli.execute());
        // Do not wait for a name look-up or a half-packed input that nobody needs any more.
        runtime.shutdown_background();
        result
    });
    let code = result.unwrap_or_else(|error| {
        output::error(&error);
        if wants_json() {
            let _ = output::json(&failure::report(&error));
        }
        #[cfg(target_os = "linux")]
        if let Some(code) = commands::daemons::exit_code(&error) {
            return code;
        }
        match failure::cause(&error) {
            Some(Error::KeyHeld { .. }) => JobState::Conflict.exit_code().into(),
            _ => ExitCode::FAILURE,
        }
    });
    log::finish();
    code
}

/// Also prints the help and the version.
fn wrong_usage(error: &clap::Error) -> ! {
    if error.use_stderr() && wants_json() {
        let text = error.to_string();
        let problem = anyhow::anyhow!("{}", text.trim_start_matches("error: ").trim_end());
        let _ = output::json(&failure::report(&failure::coded("usage", problem)));
    }
    error.exit()
}

/// Holds even for words that were not parsed.
fn wants_json() -> bool {
    std::env::args_os().take_while(|word| word != "--").any(|word| word == "--json")
}
