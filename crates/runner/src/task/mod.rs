//! The `[tasks]` table of `worker.toml`, and the commands that it allows.

mod covers;
mod daemons;
mod elsewhere;
mod function;
mod needs;
mod param;
mod template;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use minicbor::{Decode, Encode};
use sealrun_protocol::job::Params;
use sealrun_protocol::limits::{MAX_CONTENT_BYTES, MAX_NAME_BYTES};
use sealrun_protocol::message::{ParamInfo, TaskInfo};
use sealrun_protocol::param::{items, name_of};
use sealrun_protocol::{Amount, Hash, JobId, MAX_NAMED_READERS, Reader, codec};
use serde::Deserialize;

use crate::verdict::EndRules;
use covers::Covers;
pub(crate) use covers::Seen;
pub(crate) use function::Function;
pub use needs::Resources;
pub use param::ValueError;
use param::{Param, Scalar};
use template::Template;

/// Stands for the folder of inputs, which depends on the slot. No value can contain it.
pub(crate) const INPUTS_TOKEN: &str = "\0";

/// Unless `max_output` is set, logs past this are taken for a runaway's, though files may go on.
/// It is part of such a task's digest, so a change would cancel queued jobs.
const DEFAULT_EXPECTED_OUTPUT: u64 = 16 << 30;
const DEFAULT_STOP_GRACE: Duration = Duration::from_secs(5);
const DEFAULT_LINGER: Duration = Duration::from_secs(3600);
const DEFAULT_PATH: &str = "/usr/local/bin:/usr/bin:/bin";
/// Arguments and variables together. Linux refuses any one of them that is longer.
const MAX_COMMAND_BYTES: usize = 127 * 1024;

/// The approved tasks, by name.
#[derive(Debug, Clone, Default, Deserialize)]
#[serde(try_from = "BTreeMap<String, Task>")]
pub struct Tasks(BTreeMap<String, Task>);

/// A definition that has passed every check.
#[derive(Debug, Clone, Deserialize)]
#[serde(try_from = "Definition")]
pub struct Task {
    /// At most this many jobs of the task run at once. The caller enforces it.
    pub slots: Option<u32>,
    /// What each job takes beside its slot. The caller sets it aside.
    pub needs: Option<Amount>,
    pub require_key: bool,
    /// What the caller pauses when a job of the task is interrupted.
    pub pause_on_interrupt: Option<PauseScope>,
    /// Who else may read a job that names no readers itself.
    pub readers: Vec<Reader>,
    description: String,
    /// For a function, only its interpreter.
    command: Vec<Template>,
    function: Option<Function>,
    env: BTreeMap<String, Template>,
    params: BTreeMap<String, Param>,
    outputs: Vec<Template>,
    timeout: Option<Duration>,
    linger: Option<Duration>,
    daemons: Option<Vec<String>>,
    rewinds: bool,
    stop_grace: Duration,
    max_output: u64,
    expected_output: u64,
    stops_at_limit: bool,
    reserve: Option<u64>,
    covers: Covers,
    /// Without its `covers`.
    digest: Hash,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PauseScope {
    Task,
    Worker,
}

/// One job's command, ready to run.
#[derive(Debug, Encode, Decode)]
pub struct Launch {
    #[n(0)]
    pub job: JobId,
    /// Whether the task takes files, so that the caller must first fill
    /// [`Runner::inputs_dir`](crate::Runner::inputs_dir).
    #[n(1)]
    pub has_inputs: bool,
    #[n(2)]
    pub args: Vec<String>,
    #[n(3)]
    pub(crate) env: Vec<String>,
    #[n(4)]
    pub(crate) input_files: Vec<String>,
    #[n(5)]
    pub(crate) timeout: Option<Duration>,
    #[n(6)]
    pub(crate) end_rules: EndRules,
    #[n(7)]
    pub(crate) max_output: u64,
    /// The name of the job's user, and its key, which the caller fills in for the task to see.
    #[n(8)]
    pub user: String,
    #[n(9)]
    pub key: Option<String>,
    /// Patterns that must each match something in the output folder.
    #[n(10)]
    pub(crate) outputs: Vec<String>,
    /// Whether its task consumes something, so that it cannot be run again.
    #[n(12)]
    pub(crate) consumes: bool,
    /// Running jobs with the same one get different numbers. The caller fills it in.
    #[n(13)]
    pub pool: Hash,
    /// Whether it gives way to other programs that want a core.
    #[n(14)]
    pub yields: bool,
    /// Whether files past `max_output` stop the task.
    #[n(15)]
    pub(crate) stops_at_limit: bool,
    /// Logs past this always do.
    #[n(19)]
    pub(crate) max_logs: u64,
    #[n(20)]
    pub(crate) covers: Covers,
    /// The most that it may take, where its slot has a cgroup.
    #[n(21)]
    pub(crate) memory_bytes: Option<u64>,
    #[n(30)]
    pub(crate) function: Option<Box<Function>>,
}

/// Why a job's parameters do not fit its task.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParamError {
    #[error("the task has no parameter {name:?}; it takes {known}")]
    Unknown { name: String, known: String },
    #[error("parameter `{0}` is missing, and has no default")]
    Missing(String),
    #[error("parameter `{0}` {1}")]
    Invalid(String, ValueError),
    #[error("parameter `{0}` would make an argument start with `-`, like an option")]
    LooksLikeOption(String),
    #[error("the parameters make a command of over {MAX_COMMAND_BYTES} bytes; send a file instead")]
    TooLong,
}

impl Tasks {
    pub fn get(&self, name: &str) -> Option<&Task> {
        self.0.get(name)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, &Task)> {
        self.0.iter().map(|(name, task)| (&**name, task))
    }

    /// Reads the files that the tasks cover. Says which tasks' jobs must wait, and why.
    pub fn approve_covers(&mut self) -> Vec<String> {
        let approve = |(name, task): (&String, &mut Task)| {
            if let Some(function) = &mut task.function {
                match function.find(&task.command[0].fill(&[].into()), &task.env) {
                    Ok(file) => task.covers.add(file),
                    Err(why) => return Some(format!("task {name} cannot start: {why}")),
                }
            }
            let error = task.covers.approve().err()?;
            Some(format!("task {name} waits for a reload, as its `covers` cannot be read: {error}"))
        };
        self.0.iter_mut().filter_map(approve).collect()
    }

    /// Says which tasks' programs this account could not start just now, and why.
    pub fn missing_programs(&self) -> Vec<String> {
        let check = |(name, task): (&String, &Task)| {
            // Neither of these can hold a parameter.
            let [program, path] = [&task.command[0], &task.env["PATH"]].map(|t| t.fill(&[].into()));
            let why = crate::os::check_program(&program, &path, &[]).err()?;
            Some(format!("task {name} cannot start {program}: {why}"))
        };
        self.0.iter().filter_map(check).collect()
    }

    /// Names the tasks that show a sign of leaving or killing processes, and have no `daemons`.
    pub fn missing_daemons(&self) -> Vec<String> {
        let check = |(name, task): (&String, &Task)| {
            let sign = daemons::sign_in(task.command.iter().map(|word| word.fill(&[].into())));
            let sign = task.linger.map(|_| "linger").or(sign)?;
            Some(format!(
                "task {name} uses `{sign}` and has no `daemons` line, so its job fails if a process \
                 that it leaves is stopped or ends badly; name those that do not matter, as in \
                 `daemons = [\"Xvfb\"]`, or write `daemons = []`"
            ))
        };
        self.0.iter().filter(|(_, task)| task.daemons.is_none()).filter_map(check).collect()
    }

    /// What users may know of the tasks. Commands and variables stay on the worker.
    pub fn describe(&self) -> Vec<TaskInfo> {
        let describe = |(name, task): (&String, &Task)| TaskInfo {
            name: name.clone(),
            description: task.description.clone(),
            require_key: task.require_key,
            readers: task.readers.clone(),
            needs: task.needs,
            params: task.params.values().map(|param| param.info.clone()).collect(),
        };
        self.0.iter().map(describe).collect()
    }
}

impl Task {
    /// Changes with anything that changes what a job does, but not with descriptions,
    /// `slots`, `needs`, `require_key`, `reserve`, `linger`, `daemons`, `rewinds`, `stop_grace`,
    /// `pause_on_interrupt` or `readers`.
    pub fn digest(&self) -> Hash {
        let with =
            |files: Hash| Hash::labelled("sealrun/1/task-covers", &[&self.digest.0, &files.0]);
        self.covers.contents().map_or(self.digest, with)
    }

    /// The most that a job's logs and files may hold together, in bytes.
    pub fn max_output(&self) -> u64 {
        self.max_output
    }

    /// The most room that is kept free for a run of which nothing is known.
    pub fn expected_output(&self) -> u64 {
        self.expected_output
    }

    /// The bytes that must be free for a job to start, if the owner has said.
    pub fn reserve(&self) -> Option<u64> {
        self.reserve
    }

    /// The parameters with defaults filled in and one spelling for each number and bool, so that
    /// they are equal for the same work. For comparing only: launch a job as it was typed.
    pub fn canonical(&self, params: &Params) -> Result<Params, ParamError> {
        let values = self.values(params, Param::canonical)?;
        Ok(values.into_iter().map(|(name, value)| (name.to_owned(), value)).collect())
    }

    /// Whether each value is what its sender meant it to be, where `files` names those that are
    /// files. A sender may have known an earlier definition.
    pub fn check_kinds(&self, params: &Params, files: Option<&[String]>) -> Result<(), ParamError> {
        let Some(files) = files.map(BTreeSet::from_iter) else { return Ok(()) };
        for (name, _) in params.iter().filter(|(_, value)| !value.is_empty()) {
            let error =
                match (self.params.get(name_of(name)).map(Param::is_file), files.contains(name)) {
                    (Some(true), false) => ValueError::SentAsText,
                    (Some(false), true) => ValueError::SentAsFile,
                    _ => continue,
                };
            return Err(ParamError::Invalid(name.clone(), error));
        }
        Ok(())
    }

    /// For a new request. [`Self::launch`] takes whatever passes.
    pub fn check(&self, params: &Params) -> Result<(), ParamError> {
        self.values(params, Param::check)?;
        self.launch(JobId::default(), params).map(drop)
    }

    pub fn launch(&self, job: JobId, params: &Params) -> Result<Launch, ParamError> {
        let values = self.values(params, Param::text)?;
        let mut args = Vec::with_capacity(self.command.len());
        let mut bytes = 0;
        for template in &self.command {
            let first = args.len();
            template.push_arguments(&values, &self.params, &mut args)?;
            // A list has limits of its own.
            bytes += args[first..].iter().take(2).map(String::len).sum::<usize>();
        }
        let call = |it: &Function| Box::new(it.with_params(&self.params, &values, &mut args));
        let function = self.function.as_ref().map(call);
        let env = self.env.iter().filter(|(_, value)| !value.is_left_out(&values));
        let env: Vec<_> = env.map(|(k, v)| format!("{k}={}", v.fill(&values))).collect();
        let outputs = self.outputs.iter().filter_map(|output| output.fill_pattern(&values));
        let outputs = outputs.collect();
        if bytes + env.iter().map(String::len).sum::<usize>() > MAX_COMMAND_BYTES {
            return Err(ParamError::TooLong);
        }
        let in_inputs = |value: &String| Some(value.strip_prefix(INPUTS_TOKEN)?[1..].to_owned());
        let input_files: Vec<_> = values.values().filter_map(in_inputs).collect();
        Ok(Launch {
            job,
            has_inputs: !input_files.is_empty(),
            args,
            function,
            env,
            input_files,
            timeout: self.timeout,
            end_rules: EndRules {
                stop_grace: self.stop_grace,
                linger: self.linger.unwrap_or(DEFAULT_LINGER),
                daemons: self.daemons.clone().unwrap_or_default(),
                rewinds: self.rewinds,
            },
            max_output: self.max_output,
            max_logs: self.expected_output,
            covers: self.covers.clone(),
            memory_bytes: self.needs.map(|it| it.memory_bytes).filter(|&it| it > 0),
            stops_at_limit: self.stops_at_limit,
            user: String::new(),
            pool: Hash::default(),
            yields: false,
            key: None,
            outputs,
            consumes: self.require_key,
        })
    }

    /// Each parameter's value or default, as `spell` writes it. One that is left out has none.
    fn values<'a>(
        &'a self,
        given: &'a Params,
        spell: fn(&Param, &str) -> Result<String, ValueError>,
    ) -> Result<BTreeMap<&'a str, String>, ParamError> {
        if let Some(name) = given.keys().find(|name| !self.params.contains_key(name_of(name))) {
            let known: Vec<_> = self.params.keys().map(String::as_str).collect();
            let known = if known.is_empty() { "none".into() } else { known.join(", ") };
            return Err(ParamError::Unknown { name: name.chars().take(64).collect(), known });
        }
        let mut values = BTreeMap::new();
        for (name, param) in &self.params {
            let invalid = |error| ParamError::Invalid(name.clone(), error);
            if items(given, name).any(|(item, _)| item != name) {
                param.is_many().then_some(()).ok_or_else(|| invalid(ValueError::Repeated))?;
                for (item, value) in items(given, name) {
                    values.insert(item.as_str(), spell(param, value).map_err(invalid)?);
                }
                continue;
            }
            let value = given.get(name).or(param.info.default.as_ref());
            if param.is_left_out(value.map(String::as_str)) {
                continue;
            }
            let value = value.ok_or_else(|| ParamError::Missing(name.clone()))?;
            let text = spell(param, value).map_err(invalid)?;
            values.insert(name.as_str(), text);
        }
        Ok(values)
    }
}

/// A task as it is written.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Definition {
    #[serde(default)]
    command: Vec<String>,
    python: Option<String>,
    interpreter: Option<String>,
    warm: Option<Scalar>,
    #[serde(default)]
    description: String,
    #[serde(default)]
    params: BTreeMap<String, Param>,
    #[serde(default)]
    env: BTreeMap<String, String>,
    #[serde(default)]
    outputs: Vec<String>,
    #[serde(default)]
    covers: Vec<PathBuf>,
    timeout: Option<String>,
    linger: Option<String>,
    daemons: Option<Vec<String>>,
    #[serde(default)]
    rewinds: bool,
    stop_grace: Option<String>,
    max_output: Option<Scalar>,
    reserve: Option<Scalar>,
    slots: Option<u32>,
    needs: Option<needs::Needs>,
    #[serde(default)]
    require_key: bool,
    pause_on_interrupt: Option<PauseScope>,
    #[serde(default)]
    readers: Vec<Reader>,
}

impl TryFrom<BTreeMap<String, Task>> for Tasks {
    type Error = String;

    fn try_from(tasks: BTreeMap<String, Task>) -> Result<Self, String> {
        match tasks.keys().find(|name| name.is_empty() || name.len() > MAX_NAME_BYTES) {
            Some(name) => Err(format!("task name {name:?} must have 1 to {MAX_NAME_BYTES} bytes")),
            None => Ok(Self(tasks)),
        }
    }
}

impl TryFrom<Definition> for Task {
    type Error = String;

    fn try_from(mut written: Definition) -> Result<Self, String> {
        if written.slots == Some(0) {
            return Err("`slots` must be at least 1".into());
        }
        if written.readers.len() > MAX_NAMED_READERS {
            return Err(format!("`readers` can name at most {MAX_NAMED_READERS}; use a group"));
        }
        daemons::check(written.daemons.as_deref().unwrap_or_default())?;
        for (name, param) in &mut written.params {
            if !template::is_name(name) {
                return Err(format!("parameter {name:?} must be named with letters, digits, _, -"));
            }
            param.info.name.clone_from(name);
        }
        written.env.entry("PATH".into()).or_insert_with(|| DEFAULT_PATH.into());
        let function = Function::take_from(&mut written)?;
        let timeout = duration("timeout", written.timeout)?;
        // A limit that nobody chose must not spoil a reagent.
        let stops_at_limit = written.max_output.is_some() || !written.require_key;
        let chosen = size("max_output", written.max_output)?;
        let max_output = chosen.unwrap_or(MAX_CONTENT_BYTES);
        let expected_output = chosen.unwrap_or(DEFAULT_EXPECTED_OUTPUT);
        if max_output > MAX_CONTENT_BYTES {
            return Err(format!("`max_output` can be at most {} TiB", MAX_CONTENT_BYTES >> 40));
        }

        let undescribed = |p: &Param| ParamInfo { description: String::new(), ..p.info.clone() };
        let params: Vec<_> = written.params.values().map(undescribed).collect();
        let behaviour = (&written.command, &written.env, params, timeout, expected_output);
        let mut behaviour = codec::encode(&behaviour);
        // Stored jobs name their task by digest, so a task without these keeps the one that it had.
        let flags = written.params.iter().filter_map(|(name, p)| Some((name, p.flag.as_ref()?)));
        let flags: Vec<_> = flags.collect();
        if !flags.is_empty() || !written.outputs.is_empty() {
            behaviour.extend(codec::encode(&(flags, &written.outputs)));
        }
        if let Some(function) = &function {
            behaviour.extend(codec::encode(&(&function.target, function.is_warm)));
        }
        Ok(Self {
            function,
            digest: Hash::labelled("sealrun/1/task", &[&behaviour]),
            outputs: template::outputs(&written.outputs, &written.params)?,
            linger: duration("linger", written.linger)?,
            command: template::command(&written.command, &written.params)?,
            env: template::env(&written.env, &written.params)?,
            stop_grace: duration("stop_grace", written.stop_grace)?.unwrap_or(DEFAULT_STOP_GRACE),
            reserve: size("reserve", written.reserve)?,
            covers: Covers::new(written.covers)?,
            daemons: written.daemons,
            rewinds: written.rewinds,
            slots: written.slots,
            needs: written.needs.map(|it| it.checked(&written.env)).transpose()?,
            require_key: written.require_key,
            pause_on_interrupt: written.pause_on_interrupt,
            readers: written.readers,
            description: written.description,
            params: written.params,
            timeout,
            max_output,
            expected_output,
            stops_at_limit,
        })
    }
}

fn duration(field: &str, text: Option<String>) -> Result<Option<Duration>, String> {
    const LONGEST: Duration = Duration::from_secs(10 * 366 * 24 * 3600);
    let Some(text) = text else { return Ok(None) };
    match humantime::parse_duration(&text) {
        Ok(duration) if !duration.is_zero() && duration <= LONGEST => Ok(Some(duration)),
        Ok(_) => Err(format!("`{field}` must be more than zero and at most 10 years")),
        Err(error) => Err(format!("`{field}` is not a time such as \"90s\" or \"48h\": {error}")),
    }
}

fn size(field: &str, text: Option<Scalar>) -> Result<Option<u64>, String> {
    let Some(Scalar(text)) = text else { return Ok(None) };
    match text.parse() {
        Ok(bytesize::ByteSize(bytes)) => Ok(Some(bytes)),
        Err(_) => Err(format!("`{field}` is not a size such as \"2GiB\": {text:?}")),
    }
}

#[cfg(test)]
mod tests;
