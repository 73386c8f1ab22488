//! Reads the settings for a reload, and writes those that the journal gives back.

use super::{Event, Shell};
use crate::{
    Command, Config,
    config::SEPARATOR,
    machine::{Answer, SaveSettings},
    setup,
};
use anyhow::{Context, Result, anyhow};
use sealrun_protocol::Now;
use sealrun_storage::{create_private_dir, on_thread, replace_file};
use serde_json::Value;
use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout,
};

const READ_WAIT: Duration = Duration::from_secs(10);
/// They may hold a large model, or be on a share that hangs.
const COVERS_WAIT: Duration = Duration::from_secs(300);
const OLD_SETTINGS: &str = "worker.toml.old";
/// The journal's copies of included files, numbered in the order of `include`.
const INCLUDED: &str = "included";
/// The file may be an old one, which no other command is to apply in passing.
const NEEDS_OWN_RELOAD: &str =
    "worker.toml removes `fleet` or a `require_key`. If that is meant, run `sealrun worker reload`";

/// A command that needs the settings to be read, and who waits for its answer.
pub(super) type Reading = (Command, oneshot::Sender<Answer>);

/// Reads for one command at a time, and off the loop: an included file may be on a share that hangs.
pub(super) async fn read(
    dir: PathBuf,
    mut commands: mpsc::UnboundedReceiver<Reading>,
    events: mpsc::UnboundedSender<Event>,
) {
    while let Some(reading) = commands.recv().await {
        let dir = dir.clone();
        let config = timeout(READ_WAIT, on_thread(move || setup::check(&dir))).await;
        let late =
            |_| Err(anyhow!("worker.toml, or a file that it includes, takes too long to read"));
        let config = match config.unwrap_or_else(late) {
            Ok(config) => Ok(with_covers(config).await),
            failed => failed,
        };
        let _ = events.send(Event::Read(reading, config.into()));
    }
}

/// A task whose files cannot be read must not keep the others, or the results, from being served.
pub(super) async fn with_covers(mut config: Config) -> Config {
    let mut tasks = config.tasks.clone();
    match timeout(COVERS_WAIT, on_thread(move || (tasks.approve_covers(), tasks))).await {
        Ok((warnings, tasks)) => {
            warnings.iter().for_each(|why| tracing::warn!("{why}"));
            config.tasks = tasks;
        }
        Err(_) => tracing::warn!("tasks with `covers` wait for a reload, as reading took too long"),
    }
    config
}

/// The reload of a SIGHUP, whose answer goes to the log.
pub(super) fn reload_and_log() -> Event {
    let (asker, answer) = oneshot::channel::<Answer>();
    tokio::spawn(async move {
        match answer.await {
            Ok(Ok(status)) => {
                tracing::info!("reloaded worker.toml");
                status["settings_warning"].as_str().inspect(|why| tracing::warn!("{why}"));
            }
            Ok(Err(why)) => tracing::error!("{why}"),
            Err(_) => {}
        }
    });
    Event::Command(Command::Reload { force: false }, asker)
}

pub(super) fn save(dir: &Path, SaveSettings { restored, applied }: &SaveSettings) -> Result<()> {
    let write = |name: &str, bytes: &[u8]| {
        replace_file(&dir.join(name), bytes).with_context(|| format!("cannot write {name}"))
    };
    let mut texts = restored.iter().flat_map(|text| text.split(SEPARATOR).map(str::as_bytes));
    if let Some(own) = texts.next() {
        if let Some(old) = fs::read(dir.join(setup::SETTINGS)).ok().filter(|old| old != own) {
            write(OLD_SETTINGS, &old)?;
        }
        write(setup::SETTINGS, own)?;
    }
    for (number, text) in (1..).zip(texts) {
        create_private_dir(&dir.join(INCLUDED))?;
        write(&format!("{INCLUDED}/{number}.toml"), text)?;
    }
    applied.iter().try_for_each(|it| write(setup::APPLIED_SETTINGS, it.to_text().as_bytes()))
}

impl Shell {
    /// A link that is refused finds a new token by itself. The journal's settings must not undo that edit.
    pub(super) fn follow_early_edit(&mut self) {
        if !self.worker.is_serving()
            && !self.is_recovery
            && let Ok(text) = fs::read_to_string(self.dir.join(setup::SETTINGS))
        {
            self.worker.handle_new_token(&text);
        }
    }

    pub(super) fn handle_read(
        &mut self,
        (command, asker): Reading,
        config: Result<Config>,
        now: Now,
    ) -> Result<()> {
        let objection = config.as_ref().ok().and_then(|config| self.worker.objection(config));
        let answer = match (&command, config, objection) {
            (Command::Misfits | Command::Reread, Ok(config), None)
                if self.worker.drops_a_guard(&config) =>
            {
                Err(NEEDS_OWN_RELOAD.into())
            }
            (Command::Misfits, _, objection) => Ok(Value::from(objection)),
            (_, Err(error), _) => Err(format!("nothing was reloaded: {error:#}")),
            (Command::Reload { force: false } | Command::Reread, _, Some(why)) => {
                Err(format!("nothing was reloaded: {why}, or reload with --force"))
            }
            (_, Ok(config), _) => {
                self.worker.handle_config(config)?;
                return self.pass_on(command, asker, now);
            }
        };
        let _ = asker.send(answer);
        Ok(())
    }
}
