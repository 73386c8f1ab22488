//! Hands the state machine's effects to the runner, the blob store and the administrator.

use super::Shell;
use crate::blobs::{Call, Unpack, saved_tables};
use crate::machine::Effect;
use anyhow::Result;
use sealrun_protocol::limits::BATCH_BYTES;

impl Shell {
    /// Returns whether any was answered at once, which gives the state machine more to do.
    pub(super) fn carry_out_effects(&mut self) -> Result<bool> {
        self.settle_run_folder()?;
        let mut answered = false;
        while let Some(effect) = self.worker.poll_effect() {
            answered |= matches!(
                effect,
                Effect::Recall
                    | Effect::Salvage(_)
                    | Effect::Sweep { .. }
                    | Effect::SaveSettings(_)
            );
            self.carry_out(effect)?;
        }
        Ok(answered)
    }

    fn carry_out(&mut self, effect: Effect) -> Result<()> {
        let Self { worker, launcher, store, outputs, .. } = self;
        let runner = launcher.files();
        match effect {
            Effect::Launch(permit) => launcher.launch(permit),
            Effect::Adopt(jobs) => runner.adopt(jobs),
            Effect::Acknowledge(job) => runner.acknowledge(job),
            Effect::Cancel(job) => launcher.cancel(job),
            Effect::Recall => worker.handle_recalled(launcher.recall())?,
            Effect::Salvage(job) => {
                let found = runner.try_salvage(job).map(|output| (output, runner.has_started(job)));
                if found.is_ok() {
                    worker.handle_salvage_notes(job, runner.salvage_notes(job));
                }
                worker.handle_salvaged(job, found)?;
            }
            Effect::ReadLog { session, job, stream, offset, blob: Some(blob) } => {
                outputs.read_log(session, (job, stream, offset), blob);
            }
            Effect::ReadLog { session, job, stream, offset, blob: None } => {
                let bytes = runner.read_log(job, stream, offset, BATCH_BYTES);
                worker.handle_log(session, (job, stream, offset), bytes);
            }
            Effect::Pack { job, folder, op } => outputs.perform(job, folder, op),
            Effect::Segments(job, op) => outputs.work_on_segments(job, worker.sealer(job), op),
            Effect::CloseSegments(job) => outputs.close_segments(job),
            Effect::Measure(jobs) => outputs.measure(jobs),
            Effect::Discard(proof) => outputs.discard(proof),
            Effect::Rescue(job) => outputs.rescue_later(job, worker.sealer(job)),
            Effect::Keep(purpose, blob) => store.call(Call::Keep(purpose, blob)),
            Effect::Unpack(job, payload, pick) => {
                let (dest, room) = (runner.inputs_dir(job), worker.room_to_unpack(job));
                let owed = worker.owed_to_runs();
                store.call(Call::Unpack(Unpack { job, payload, pick, dest, room, owed }))
            }
            Effect::Forget(blob) => store.call(Call::Forget(blob)),
            Effect::Blobs(call) => store.call(call),
            Effect::RestoreStrays(live) => outputs.restore_strays(&live)?,
            Effect::Sweep { mut blobs } => {
                blobs.extend(worker.handle_tables(saved_tables(store.shelf())));
                for job in worker
                    .handle_leftovers(launcher.leftovers(), |job| outputs.has_holes_of_tree(job))?
                {
                    outputs.rescue_now(job, worker.sealer(job), &blobs);
                }
                store.call(Call::Sweep(blobs));
            }
            Effect::SaveSettings(files) => {
                let error = super::settings::save(&self.dir, &files).err();
                worker.handle_saved_settings(&files, error.map(|it| format!("{it:#}")))?;
            }
            Effect::RenewOrigin => self.restores.renew(),
            Effect::Answer(number, answer) => {
                self.askers.remove(&number).map(|asker| asker.send(answer));
            }
        }
        Ok(())
    }
}
