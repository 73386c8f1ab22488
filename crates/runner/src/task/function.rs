//! A task that calls a Python function, in place of a command.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use minicbor::{Decode, Encode};
use sealrun_protocol::param::name_of;

use super::Definition;
use super::param::Param;
use super::template::{self, Template};

const SCRIPT: &str = include_str!("function.py");
const DEFAULT_INTERPRETER: &str = "python3";

#[derive(Clone, Debug, Encode, Decode)]
pub struct Function {
    /// As `module:function`.
    #[n(0)]
    pub target: String,
    /// Only for the task's digest, which stored jobs and sheets name. It changes nothing else.
    #[n(1)]
    pub is_warm: bool,
    /// Why its module's file is not covered.
    #[n(3)]
    pub trouble: Option<String>,
    /// In a launch: each name and type, and a list's length. Their texts follow the interpreter in
    /// its arguments.
    #[n(4)]
    pub params: Vec<(String, String, Option<usize>)>,
    /// Its module's, which is covered. No other file of that name may be imported in its place.
    #[n(5)]
    file: Option<PathBuf>,
}

impl Function {
    /// Leaves its interpreter as the task's command.
    pub(super) fn take_from(written: &mut Definition) -> Result<Option<Self>, String> {
        let interpreter = written.interpreter.take();
        match (written.python.take(), written.command.is_empty()) {
            (Some(target), true) => {
                written.command.push(interpreter.unwrap_or(DEFAULT_INTERPRETER.into()));
                Self::new(target, written).map(Some)
            }
            (None, false) if interpreter.is_none() && written.warm.is_none() => Ok(None),
            (None, false) => Err("`interpreter` and `warm` go only with `python`".into()),
            _ => Err("give either `python` or a `command`, which must start with a program".into()),
        }
    }

    fn new(target: String, written: &mut Definition) -> Result<Self, String> {
        let (params, consumes) = (&written.params, written.require_key);
        let env = template::env(&written.env, params)?;
        if let Some(name) = env.keys().find(|it| it.starts_with("PYTHON") && env[*it].has_value()) {
            return Err(format!("a parameter in {name} would choose the module"));
        }
        let is_name = |text: &str| template::is_name(text) && !text.contains('-');
        let parts = target.split_once(':');
        if !parts.is_some_and(|(module, name)| module.split('.').chain([name]).all(is_name)) {
            return Err(format!("`python` must be as \"module:function\", and is {target:?}"));
        }
        if let Some((name, _)) =
            params.iter().find(|(name, it)| !is_name(name) || it.flag.is_some())
        {
            return Err(format!("a function's parameter cannot have a `-` or a `flag`: {name}"));
        }
        let is_warm = match written.warm.take().map(|it| it.0) {
            Some(text) if text == "false" => false,
            Some(_) if consumes => return Err("a task with `require_key` is never `warm`".into()),
            text => super::duration("warm", text.filter(|it| it != "true")).map(|_| !consumes)?,
        };
        let trouble =
            Some("its module has not been looked for; run `sealrun worker reload`".into());
        Ok(Self { target, is_warm, trouble, params: Vec::new(), file: None })
    }

    /// Asks the interpreter for the module's file. A built-in module has none.
    pub(super) fn find(
        &mut self,
        interpreter: &str,
        env: &BTreeMap<String, Template>,
    ) -> Result<Option<PathBuf>, String> {
        let mut command = Command::new(interpreter);
        // A job's own is empty, so no module comes from there.
        command.env_clear().env("HOME", "/nonexistent").current_dir("/").stdin(Stdio::null());
        command.envs(env.iter().map(|(name, value)| (name, value.fill(&[].into()))));
        let found = match command.args(["-c", SCRIPT, "find", &self.target]).output() {
            Ok(said) => match said.stdout.iter().position(|&byte| byte == 0) {
                Some(at) if said.status.success() => Ok(said.stdout[at + 1..].to_vec()),
                _ => {
                    let errors = String::from_utf8_lossy(&said.stderr);
                    Err(format!("{:.300}", errors.lines().last().unwrap_or("it is no Python")))
                }
            },
            Err(error) => Err(format!("cannot run {interpreter}: {error}")),
        };
        let found =
            found.map_err(|why| format!("{why}; mend that, and run `sealrun worker reload`"));
        self.trouble = found.clone().err();
        self.file =
            Some(found?).filter(|it| !it.is_empty()).map(|it| OsString::from_vec(it).into());
        Ok(self.file.clone())
    }

    /// Adds the parameters' texts to `args`.
    pub(super) fn with_params(
        &self,
        params: &BTreeMap<String, Param>,
        values: &BTreeMap<&str, String>,
        args: &mut Vec<String>,
    ) -> Self {
        let mut call = self.clone();
        for (name, param) in params {
            let before = args.len();
            args.extend(values.iter().filter(|it| name_of(it.0) == name).map(|it| it.1.clone()));
            if let count @ 1.. = args.len() - before {
                let count = param.is_many().then_some(count);
                call.params.push((name.clone(), param.info.kind.clone(), count));
            }
        }
        call
    }

    /// The arguments of a job's process.
    pub(crate) fn command(&self, interpreter: &str, covered: &[PathBuf]) -> Vec<String> {
        let file = self.file.as_ref().map(|it| it.to_string_lossy()).unwrap_or_default();
        let own = [interpreter, "-c", SCRIPT, "call", &self.target, &file].map(String::from);
        own.into_iter().chain(covered.iter().map(|it| it.display().to_string())).collect()
    }
}
