//! Hands the state machine's effects to the runner, the vault and the administrator.

use super::Shell;
use crate::{machine::Effect, setup};
use anyhow::Result;
use sealrun_disk::{create_private_dir, replace_file};
use sealrun_protocol::{JobId, limits::BATCH_BYTES};
use sealrun_runner::Runner;
use serde_json::json;
use std::{fs, io, sync::mpsc, thread};

/// Deletes jobs' folders, since a large result takes long enough to hold up other jobs. Its thread
/// starts with the worker: later on, the machine may have none to spare.
pub(super) struct Sweeper(Option<(mpsc::Sender<JobId>, thread::JoinHandle<()>)>);

impl Sweeper {
    pub fn start(runner: Runner) -> io::Result<Self> {
        // The queue holds one ID for each folder that is still on disk.
        let (sender, jobs) = mpsc::channel();
        let sweep = move || jobs.into_iter().for_each(|job| runner.discard(job));
        Ok(Self(Some((sender, thread::Builder::new().name("sweeper".into()).spawn(sweep)?))))
    }

    fn discard(&self, job: JobId) {
        self.0.iter().for_each(|(sender, _)| _ = sender.send(job));
    }
}

impl Drop for Sweeper {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.0.take() {
            drop(sender);
            let _ = thread.join();
        }
    }
}

impl Shell {
    /// Returns whether any was answered at once, which gives the state machine more to do.
    pub(super) fn carry_out_effects(&mut self) -> Result<bool> {
        let mut answered = false;
        while let Some(effect) = self.worker.poll_effect() {
            answered |= matches!(effect, Effect::Recall | Effect::Salvage(_));
            self.carry_out(effect)?;
        }
        Ok(answered)
    }

    fn carry_out(&mut self, effect: Effect) -> Result<()> {
        let Self { worker, runner, vault, .. } = self;
        match effect {
            Effect::Launch(launch) => runner.launch(launch),
            Effect::Cancel(job) => runner.cancel(job),
            Effect::Recall => worker.handle_recalled(runner.recall())?,
            Effect::Salvage(job) => worker.handle_salvaged(job, runner.salvage(job))?,
            Effect::ReadLog { session, job, stream, offset } => {
                let bytes = runner.read_log(job, stream, offset, BATCH_BYTES);
                worker.handle_log(session, (job, stream, offset), bytes);
            }
            Effect::Discard(job) => self.sweeper.discard(job),
            Effect::SetAside(job, folder) => {
                let aside = self.dir.join("oversize");
                let moved = create_private_dir(&aside)
                    .and_then(|()| fs::rename(folder, aside.join(job.to_string())));
                if let Err(error) = moved {
                    tracing::error!(%job, %error, "cannot set oversize output aside");
                }
            }
            Effect::Pack(job, folder) => vault.pack(job, folder),
            Effect::Keep(job, blob) => vault.keep(job, blob),
            Effect::Expect(job, blob, user) => vault.expect(job, blob, user),
            Effect::Unpack(job, payload) => {
                // An earlier run may have left some of them.
                runner.discard(job);
                vault.unpack(job, payload, runner.inputs_dir(job));
            }
            Effect::Delivered(blob) => vault.delivered(blob),
            Effect::Forget(blob) => vault.forget(blob),
            Effect::Sweep { blobs, jobs } => {
                vault.sweep(blobs);
                let leftovers = runner.leftovers().into_iter();
                leftovers.filter(|job| !jobs.contains(job)).for_each(|job| runner.discard(job));
            }
            Effect::SetMirrors(members, former) => vault.set_mirrors(members, former),
            Effect::SettingsSaved { text, restore } => {
                let names =
                    restore.then_some(setup::SETTINGS).into_iter().chain([setup::APPLIED_SETTINGS]);
                for name in names {
                    if let Err(error) = replace_file(&self.dir.join(name), text.as_bytes()) {
                        tracing::error!(%error, "cannot write {name}");
                        break;
                    }
                }
            }
            Effect::Answer(number, mut answer) => {
                if let Ok(status) = &mut answer
                    && status.get("journal").is_some()
                {
                    status["relay"] = json!(self.offline.as_deref().unwrap_or("connected"));
                }
                self.askers.remove(&number).map(|asker| asker.send(answer));
            }
        }
        Ok(())
    }
}
