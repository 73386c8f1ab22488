//! Calling a Python function. See `task/function.py` for the other side.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;

use sealrun_protocol::limits::MAX_VALUE_BYTES;
use serde_json::json;

use crate::Launch;
use crate::os::{self, Command, Process};

/// The interpreter's standard input, which holds the call and then the value.
pub struct Call {
    file: File,
    value_at: u64,
}

/// `command` is as for any task. With no function, it is just spawned.
pub fn spawn(launch: &Launch, command: Command) -> io::Result<(Process, Option<Call>)> {
    let Some(function) = &launch.function else { return Ok((Process::spawn(command)?, None)) };
    function.trouble.iter().try_for_each(|why| Err(io::Error::other(why.clone())))?;
    let call = json!({
        "params": function.params,
        "texts": command.args[1..],
        "out": command.dir.to_string_lossy(),
        "most_bytes": MAX_VALUE_BYTES,
    });
    let (mut file, call) = (os::memory_file()?, call.to_string());
    file.write_all(call.as_bytes())?;
    let args = function.command(&command.args[0], launch.covers.paths());
    let process = Process::spawn(Command { args, input: Some(file.as_fd()), ..command })?;
    Ok((process, Some(Call { file, value_at: call.len() as u64 })))
}

impl Call {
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
