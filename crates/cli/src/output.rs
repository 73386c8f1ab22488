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

/// How much a reader took before it went.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Taken {
    Nothing,
    Some,
    All,
}

/// Passes on a task's output: untouched to files and pipes, escaped to a terminal.
#[derive(Default)]
pub struct TaskOutput {
    /// A character may be split between two writes.
    decoders: [Option<encoding_rs::Decoder>; 2],
}

impl Format {
    pub fn print(self, value: &impl Serialize, as_text: impl FnOnce() -> String) -> Result<()> {
        self.deliver(value, as_text).map(drop)
    }

    /// Like [`Format::print`], and returns whether a reader took any of it.
    pub fn deliver(self, value: &impl Serialize, as_text: impl FnOnce() -> String) -> Result<bool> {
        let line = if self == Self::Json { text::json(value)? } else { as_text() };
        Ok(deliver(line)? > Taken::Nothing)
    }

    /// For a command whose only result, to a person, is that it worked.
    pub fn confirm(self, value: &impl Serialize, message: impl Display) -> Result<()> {
        self.tell(value, message).map(drop)
    }

    /// Like [`Format::confirm`], and returns whether a reader took any of it.
    pub fn tell(self, value: &impl Serialize, message: impl Display) -> Result<bool> {
        let is_read = tell(message);
        if self == Self::Json { self.deliver(value, String::new) } else { Ok(is_read) }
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

/// Like [`data`], and returns how much the reader took.
pub fn deliver(line: impl Display) -> Result<Taken> {
    offer(Blocking(io::stdout()), format!("{}\n", text::block(&line.to_string())).as_bytes())
        .context(
            "cannot write to standard output; what was asked may have been done (`sealrun jobs` \
         lists the jobs)",
        )
}

pub fn note(message: impl Display) {
    tell(message);
}

/// Like [`note`], and returns whether any of it could be written.
pub fn tell(message: impl Display) -> bool {
    let line = format!("{}\n", text::block(&message.to_string()));
    // There is nowhere left to report a failure.
    offer(Log, line.as_bytes()).is_ok_and(|taken| taken > Taken::Nothing)
}

/// Writes until the reader has gone.
fn offer(sink: impl Write, bytes: &[u8]) -> io::Result<Taken> {
    let mut sink = Watched { sink, has_taken: false };
    match sink.write_all(bytes) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe && sink.has_taken => Ok(Taken::Some),
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(Taken::Nothing),
        result => result.map(|()| Taken::All),
    }
}

struct Watched<W> {
    sink: W,
    has_taken: bool,
}

impl<W: Write> Write for Watched<W> {
    /// Bytes in this process's own buffer have reached nobody.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let count = self.sink.write(bytes)?;
        self.sink.flush()?;
        self.has_taken = true;
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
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
        match self.offer(stream, bytes)? {
            Taken::All => Ok(()),
            _ => Err(ErrorKind::BrokenPipe.into()),
        }
    }

    /// Like [`TaskOutput::write`], but a reader that has gone is no error.
    pub fn offer(&mut self, stream: Stream, bytes: &[u8]) -> io::Result<Taken> {
        let (sink, terminal): (Box<dyn Write>, _) = match stream {
            Stream::Stdout => (Box::new(Blocking(io::stdout())), io::stdout().is_terminal()),
            Stream::Stderr => (Box::new(Blocking(io::stderr())), io::stderr().is_terminal()),
        };
        if terminal {
            // Tools draw progress with carriage returns, which could also hide what came before.
            let lines = self.decode(stream, bytes)?.replace("\r\n", "\n").replace('\r', "\n");
            offer(sink, text::block(&lines).as_bytes())
        } else {
            offer(sink, bytes)
        }
    }

    /// One line for each piece, with bytes that are not UTF-8 replaced.
    pub fn write_json(&mut self, stream: Stream, bytes: &[u8]) -> io::Result<()> {
        writeln!(Blocking(io::stdout()), "{}", text::json(&self.piece(stream, bytes)?)?)
    }

    pub fn piece(&mut self, stream: Stream, bytes: &[u8]) -> io::Result<serde_json::Value> {
        let name = if stream == Stream::Stdout { "stdout" } else { "stderr" };
        Ok(serde_json::json!({ "stream": name, "text": self.decode(stream, bytes)? }))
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
