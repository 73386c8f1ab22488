//! The `sealrun` command. It parses, prints and chooses exit codes; the libraries decide the rest.

mod cli;
mod commands;
mod local;
mod memory;
mod output;
mod sheet;
mod stop;
mod text;

use std::process::ExitCode;

use clap::Parser;

fn main() -> ExitCode {
    sealrun_runner::helper_main();
    local::follow_parent();
    let cli = cli::Cli::parse();
    let result = cli.runtime().map_err(Into::into).and_then(|runtime| {
        let result = runtime.block_on(cli.execute());
        // Do not wait for a name look-up or a half-packed input that nobody needs any more.
        runtime.shutdown_background();
        result
    });
    result.unwrap_or_else(|error| {
        output::error(&error);
        ExitCode::FAILURE
    })
}
