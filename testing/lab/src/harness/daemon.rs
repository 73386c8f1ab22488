//! A server process with a disk of its own, and the harm that can be done to both.

use super::{CpuSnapshot, Process, Programs};
use anyhow::{Context, Result, bail, ensure};
use std::{
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
};

#[derive(Clone)]
struct Recipe {
    programs: Programs,
    arguments: Vec<OsString>,
}

pub struct Daemon {
    /// Its disk.
    pub dir: PathBuf,
    /// Outside that, so that it survives a wipe.
    pub log: PathBuf,
    /// Applies from the next start.
    pub env: Vec<(String, String)>,
    /// How often it has been ended, or has ended by itself.
    pub deaths: usize,
    recipe: Recipe,
    process: Option<Process>,
    peak_rss_bytes: u64,
}

impl Daemon {
    /// It will run `sealrun ARGUMENTS --dir DIR`.
    pub fn new(programs: &Programs, dir: PathBuf, arguments: Vec<OsString>) -> Self {
        let recipe = Recipe { programs: programs.clone(), arguments };
        let log = dir.with_extension("log");
        Self { dir, log, env: Vec::new(), deaths: 0, recipe, process: None, peak_rss_bytes: 0 }
    }

    /// Does nothing if it is running.
    pub fn start(&mut self) -> Result<()> {
        if self.process.is_none() {
            let Recipe { programs, arguments } = &self.recipe;
            let mut command = programs.tied(&programs.sealrun, &self.env);
            command.args(arguments).arg("--dir").arg(&self.dir);
            command.env(sealrun_runner::PARENT_VARIABLE, std::process::id().to_string());
            command.stdout(std::process::Stdio::null());
            self.process = Some(Process::spawn(&mut command, &self.log)?);
        }
        Ok(())
    }

    pub fn process(&self) -> Option<&Process> {
        self.process.as_ref()
    }

    /// As if its machine had gone, so a worker's shims and tasks die too. It is an error if the
    /// process had already ended by itself.
    pub async fn kill(&mut self) -> Result<()> {
        self.check_alive()?;
        // Paused, it can neither see them die nor start others.
        self.process().map(Process::pause).transpose()?;
        sealrun_runner::kill_tasks_in(&sealrun_runner::run_folder_of(&self.dir)?)?;
        self.kill_process().await
    }

    /// SIGKILL for its own process alone.
    pub async fn kill_process(&mut self) -> Result<()> {
        self.check_alive()?;
        match self.take() {
            Some(process) => process.kill().await,
            None => Ok(()),
        }
    }

    /// SIGTERM, to which it must answer by ending cleanly.
    pub async fn terminate(&mut self) -> Result<()> {
        let process = self.take().context("it is not running")?;
        let status = tokio::time::timeout(super::PATIENCE, process.terminate()).await??;
        ensure!(status.success(), "{} ended with {status}", self.dir.display());
        Ok(())
    }

    pub async fn restart(&mut self) -> Result<()> {
        self.kill().await?;
        self.start()
    }

    pub fn pause(&self) -> Result<()> {
        self.process().context("it is not running")?.pause()
    }

    pub fn resume(&self) -> Result<()> {
        self.process().context("it is not running")?.resume()
    }

    /// Kills it and empties its disk.
    pub async fn wipe(&mut self) -> Result<()> {
        self.kill().await?;
        let run_folder = sealrun_runner::run_folder_of(&self.dir)?;
        if run_folder.exists() {
            super::remove(&run_folder).await?;
        }
        super::remove(&self.dir).await
    }

    /// Copies its disk while it is paused, as a snapshot of a virtual machine would.
    pub async fn back_up(&self, to: &Path) -> Result<()> {
        self.process().map(Process::pause).transpose()?;
        super::sleep_ms(20).await;
        let copied = copy(&self.dir, to);
        self.process().map(Process::resume).transpose()?;
        copied
    }

    /// Kills it and puts a backup in place of its disk.
    pub async fn restore(&mut self, backup: &Path) -> Result<()> {
        self.wipe().await?;
        copy(backup, &self.dir)
    }

    /// Another daemon, not yet started, on a copy of this one's disk.
    pub async fn clone_to(&self, dir: PathBuf) -> Result<Self> {
        self.back_up(&dir).await?;
        let (env, recipe) = (self.env.clone(), self.recipe.clone());
        let log = dir.with_extension("log");
        Ok(Self { dir, log, env, deaths: 0, recipe, process: None, peak_rss_bytes: 0 })
    }

    /// Forgets the process if it has ended by itself, and says whether it had.
    pub fn reap(&mut self) -> bool {
        self.process.as_mut().and_then(Process::exited).is_some() && self.take().is_some()
    }

    pub fn check_alive(&mut self) -> Result<()> {
        match self.process.as_mut().and_then(Process::exited) {
            Some(status) => {
                bail!("{} ended by itself ({status}): {}", self.dir.display(), self.last_words())
            }
            None => Ok(()),
        }
    }

    /// Over all its lives.
    pub fn peak_rss_bytes(&self) -> u64 {
        self.peak_rss_bytes.max(self.process().map_or(0, Process::peak_rss_bytes))
    }

    /// Of its present life, with all that it started.
    pub fn cpu_seconds(&self, snapshot: &CpuSnapshot) -> f64 {
        self.process().map_or(0.0, |process| snapshot.tree_seconds(process.pid()))
    }

    pub fn disk_bytes(&self) -> u64 {
        size(&self.dir)
    }

    fn last_words(&self) -> String {
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        log.lines().next_back().unwrap_or_default().to_owned()
    }

    fn take(&mut self) -> Option<Process> {
        self.peak_rss_bytes = self.peak_rss_bytes();
        self.deaths += usize::from(self.process.is_some());
        self.process.take()
    }
}

/// Leaves out sockets, and files that a running task removes meanwhile.
fn copy(from: &Path, to: &Path) -> Result<()> {
    let copy_entry = || -> Result<()> {
        let metadata = fs::symlink_metadata(from)?;
        if metadata.is_dir() {
            fs::create_dir(to)?;
            fs::set_permissions(to, metadata.permissions())?;
            for entry in fs::read_dir(from)? {
                let name = entry?.file_name();
                copy(&from.join(&name), &to.join(&name))?;
            }
        } else if metadata.is_file() {
            fs::copy(from, to)?;
        }
        Ok(())
    };
    copy_entry().or_else(|error| if from.exists() { Err(error) } else { Ok(()) })
}

fn size(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| size(&entry.path())).sum(),
        Err(_) => fs::symlink_metadata(path).map_or(0, |metadata| metadata.len()),
    }
}
