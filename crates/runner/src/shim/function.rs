//! Calling a Python function, in a process that may have imported it for an earlier job.
//!
//! That process is the job's task until it reports how its fork has ended. So an import that fails,
//! hangs or is cancelled ends as any program does. See `task/function.py` for the other side.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::{fs::FileExt, process::ExitStatusExt};
use std::process::ExitStatus;
use std::time::Duration;

use sealrun_protocol::{Hash, codec, limits::MAX_VALUE_BYTES};
use serde_json::json;

use crate::Launch;
use crate::os::{self, Channel, Children, Command, Process, Usage};
use crate::task::Function;
use crate::verdict::Status;

/// For each slot. With one, two users who take turns would import for every second job.
const MAX_IDLE: usize = 4;

/// The idle ones, with the least recently used first.
#[derive(Default)]
pub struct Importers(Vec<(Process, Importer)>);

struct Importer {
    /// Of all that its jobs must have in common.
    identity: Hash,
    channel: Channel,
    /// What it has reported so far.
    cpu_time: Duration,
}

/// One job's.
pub struct Call {
    /// `None` if the function is not warm, or its importer is gone.
    importer: Option<Importer>,
    is_answered: bool,
    earlier_cpu_time: Duration,
    /// Holds the call, and then the value.
    file: File,
    value_at: u64,
}

impl Importers {
    /// `command` is as for any task. With no function, it is just spawned.
    pub fn spawn(
        &mut self,
        children: &Children,
        launch: &Launch,
        command: Command,
    ) -> io::Result<(Process, Option<Call>)> {
        let identity = launch.function.as_ref().map(|function| identity(launch, function));
        let written = launch.function.as_ref().map(|it| write_call(it, &command)).transpose()?;
        let same = self.0.iter().position(|(_, it)| Some(it.identity) == identity);
        let same = same.map(|index| self.0.remove(index));
        // They would take the job's memory, and their death for lack of it would fail the job.
        let is_alone = launch.consumes || launch.memory_bytes.is_some();
        let has_ended = |(process, _): &mut (Process, _)| is_alone || !children.is_resting(process);
        self.0.extract_if(.., has_ended).for_each(|(process, _)| children.dismiss(process));
        let (Some(function), Some(identity), Some((file, value_at))) =
            (&launch.function, identity, written)
        else {
            return Ok((Process::spawn(command)?, None));
        };
        let send = |channel: &Channel| {
            let logs = command.outputs.each_ref().map(AsFd::as_fd);
            channel.try_send_files(&Vec::from_iter(
                [file.as_fd()].into_iter().chain(logs).chain(command.rules),
            ))
        };
        let (process, importer) = match same {
            // A call that could not be sent was never read, so a new importer may have it.
            Some((process, it)) if children.is_resting(&process) && send(&it.channel).is_ok() => {
                children.wake(&process);
                (process, it)
            }
            ended => {
                ended.into_iter().for_each(|(process, _)| children.dismiss(process));
                let (channel, input) = Channel::pair()?;
                send(&channel)?;
                let args = function.command(&command.args[0], launch.covers.paths());
                let input = Some(input.as_fd());
                let process = Process::spawn(Command { args, input, yields: false, ..command })?;
                (process, Importer { identity, channel, cpu_time: Duration::ZERO })
            }
        };
        let earlier_cpu_time = importer.cpu_time;
        let importer = function.warm.map(|_| importer);
        Ok((process, Some(Call { importer, is_answered: false, earlier_cpu_time, file, value_at })))
    }

    /// One that `was_stopped` may be dying, and would take the next job with it.
    pub fn keep(&mut self, children: &Children, process: Process, call: Call, was_stopped: bool) {
        match call.importer.filter(|_| call.is_answered && !was_stopped) {
            Some(importer) => self.0.push((process, importer)),
            None => children.dismiss(process),
        }
        if self.0.len() > MAX_IDLE {
            children.dismiss(self.0.remove(0).0);
        }
    }
}

impl Call {
    /// Readable once the fork has ended.
    pub fn awaited(&self) -> Option<BorrowedFd<'_>> {
        self.importer.as_ref().filter(|_| !self.is_answered).map(|it| it.channel.as_fd())
    }

    /// How the fork has ended, once.
    pub fn take_status(&mut self, used: &mut Usage) -> Option<Status> {
        let importer = self.importer.as_mut().filter(|_| !self.is_answered)?;
        let mut buffer = [0; 32];
        let report = match importer.channel.try_receive(&mut buffer).map(<[u8]>::as_chunks) {
            Ok((&[status, cpu, peak], [])) => [status, cpu, peak].map(u64::from_ne_bytes),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return None,
            _ => {
                self.importer = None;
                return None;
            }
        };
        let (status, cpu_time) =
            (ExitStatus::from_raw(report[0] as i32), Duration::from_micros(report[1]));
        self.is_answered = true;
        importer.cpu_time += cpu_time;
        used.cpu_time += cpu_time;
        used.peak_bytes = used.peak_bytes.max(report[2]);
        Some(status.code().map_or(Status::Signal(status.signal().unwrap_or(0)), Status::Code))
    }

    /// An importer's own end counts all its earlier forks.
    pub fn discount_earlier_jobs(&self, used: &mut Usage) {
        used.cpu_time = used.cpu_time.saturating_sub(self.earlier_cpu_time);
    }

    /// An exit with 0 does not show that the function returned, or was ever called.
    pub fn value(&self) -> Result<String, String> {
        let mut bytes = vec![0; MAX_VALUE_BYTES + 1];
        let read = self.file.read_at(&mut bytes, self.value_at);
        match read.map_err(|error| format!("cannot read the function's value: {error}"))? {
            0 => Err("its process ended before the function had returned".into()),
            len if len > MAX_VALUE_BYTES => Err("the function's value is too long".into()),
            len => serde_json::from_slice::<serde_json::Value>(&bytes[..len])
                .map(|_| String::from_utf8_lossy(&bytes[..len]).into())
                .map_err(|error| format!("the function's value cannot be read as JSON: {error}")),
        }
    }
}

/// Its variables include its cores and GPUs.
fn identity(launch: &Launch, function: &Function) -> Hash {
    Hash::labelled(
        "sealrun/1/import",
        &[&codec::encode(&(function.reading, &launch.user, &launch.env))],
    )
}

/// Also returns its length. Only the fork reads it, so no job finds another's in its memory.
fn write_call(function: &Function, command: &Command) -> io::Result<(File, u64)> {
    function.trouble.iter().try_for_each(|why| Err(io::Error::other(why.clone())))?;
    let call = json!({
        "params": function.params,
        "texts": command.args[1..],
        "env": command.env,
        "out": command.dir.to_string_lossy(),
        "nice": if command.yields { os::YIELDING_NICE } else { 0 },
        "most_bytes": MAX_VALUE_BYTES,
    });
    let (mut file, call) = (os::memory_file()?, call.to_string());
    file.write_all(call.as_bytes())?;
    Ok((file, call.len() as u64))
}
