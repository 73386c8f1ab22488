//! Data goes to standard output; notes, progress and errors go to standard error.

use std::{
    fmt::Display,
    io::{self, ErrorKind, IsTerminal, Write},
};

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressStyle};
use sealrun_protocol::message::Stream;
use serde::Serialize;
use tracing::Level;
use tracing_subscriber::{filter::Targets, prelude::*};

use crate::{log::Log, streams::Blocking, text};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Format {
    Text,
    Json,
}

/// Passes on a task's output: untouched to files and pipes, escaped to a terminal.
#[derive(Default)]
pub struct TaskOutput {
    /// A character may be split between two writes.
    decoders: [Option<encoding_rs::Decoder>; 2],
}

impl Format {
    pub fn print(self, value: &impl Serialize, as_text: impl FnOnce() -> String) -> Result<()> {
        match self {
            Self::Json => json(value),
            Self::Text => data(as_text()),
        }
    }

    /// For a command whose only result, to a person, is that it worked.
    pub fn confirm(self, value: &impl Serialize, message: impl Display) -> Result<()> {
        note(message);
        if self == Self::Json { json(value) } else { Ok(()) }
    }
}

/// Passes on the client's warnings, such as that it is waiting for a lock.
pub fn show_warnings() {
    let sources = ["sealrun_client", "sealrun_link", "sealrun_storage::threads"]
        .map(|source| (source, Level::WARN));
    let lines = tracing_subscriber::fmt::layer().without_time().with_target(false).with_ansi(false);
    let lines = lines.with_writer(|| Blocking(io::stderr())).log_internal_errors(false);
    // `worker restore` has started a log already.
    let _ = tracing_subscriber::registry().with(lines).with(Targets::from_iter(sources)).try_init();
}

pub fn json(value: &impl Serialize) -> Result<()> {
    data(text::json(value)?)
}

/// Prints a line of data. A reader that has seen enough, such as `head`, is no error.
pub fn data(line: impl Display) -> Result<()> {
    deliver(line).map(drop)
}

/// Like [`data`], and returns whether the reader was still there.
pub fn deliver(line: impl Display) -> Result<bool> {
    match writeln!(Blocking(io::stdout()), "{}", text::block(&line.to_string())) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(false),
        result => result.map(|()| true).context(
            "cannot write to standard output; what was asked may have been done (`sealrun jobs` \
             lists the jobs)",
        ),
    }
}

pub fn note(message: impl Display) {
    // There is nowhere left to report a failure.
    let _ = Log.write_all(format!("{}\n", text::block(&message.to_string())).as_bytes());
}

pub fn error(error: &anyhow::Error) {
    note(format_args!("error: {}", explain(error)));
}

/// An error and its causes, leaving out those that a message has already quoted.
pub fn explain(error: &anyhow::Error) -> String {
    error.chain().skip(1).map(ToString::to_string).fold(error.to_string(), |message, cause| {
        if message.contains(&cause) { message } else { format!("{message}: {cause}") }
    })
}

/// Draws only on a terminal, and clears itself when dropped.
pub fn progress_bar(verb: &'static str) -> ProgressBar {
    let template = "{msg} {wide_bar} {bytes}/{total_bytes} {bytes_per_sec} {eta}";
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    ProgressBar::no_length().with_style(style).with_message(verb)
}

impl TaskOutput {
    pub fn write(&mut self, stream: Stream, bytes: &[u8]) -> io::Result<()> {
        let (mut sink, terminal): (Box<dyn Write>, _) = match stream {
            Stream::Stdout => (Box::new(Blocking(io::stdout())), io::stdout().is_terminal()),
            Stream::Stderr => (Box::new(Blocking(io::stderr())), io::stderr().is_terminal()),
        };
        if terminal {
            // Tools draw progress with carriage returns, which could also hide what came before.
            let lines = self.decode(stream, bytes)?.replace("\r\n", "\n").replace('\r', "\n");
            sink.write_all(text::block(&lines).as_bytes())?;
        } else {
            sink.write_all(bytes)?;
        }
        sink.flush()
    }

    /// One line for each piece, with bytes that are not UTF-8 replaced.
    pub fn write_json(&mut self, stream: Stream, bytes: &[u8]) -> io::Result<()> {
        let name = if stream == Stream::Stdout { "stdout" } else { "stderr" };
        let piece = serde_json::json!({ "stream": name, "text": self.decode(stream, bytes)? });
        writeln!(Blocking(io::stdout()), "{}", text::json(&piece)?)
    }

    fn decode(&mut self, stream: Stream, bytes: &[u8]) -> io::Result<String> {
        let decoder = self.decoders[usize::from(stream == Stream::Stderr)]
            .get_or_insert_with(|| encoding_rs::UTF_8.new_decoder_without_bom_handling());
        let room = decoder.max_utf8_buffer_length(bytes.len()).ok_or(ErrorKind::OutOfMemory)?;
        let mut decoded = String::with_capacity(room);
        let _ = decoder.decode_to_string(bytes, &mut decoded, false);
        Ok(decoded)
    }
}
