//! The journal owns the settings. The files replace them only if they have seen its latest.
//!
//! | At a start, the files | Then |
//! |---|---|
//! | say what the journal does | nothing changes |
//! | lack its `fleet`, or a task's `require_key` | they count as old. Only a reload removes those |
//! | name a former fleet in place of its own | they count as old, and a reload needs `--force` |
//! | have seen its latest revision | they replace it. Queued jobs that no longer fit wait for `reload --force` |
//! | have not, as after a restore | it replaces them, but for edits of the connection, and a new ticket. A reload needs `--force` |
//! | have seen it only in `worker.toml`, as after a recovery | that file counts, with the journal's copies of those that it includes |
//! | are a pool's | they replace it, since its host has written them from the settings in force there |

use super::{Effect, Error, Mode, Result, Worker, commits::Step};
use crate::{
    Applied, Config,
    config::{Restored, own_text},
    state::record::{Record, Revision, Settings},
};
use sealrun_protocol::{JobId, fleet::FactId};
use sealrun_storage::Disk;

const NEEDS_RESTART: &str =
    "a change of relays, ca, proxy, slots, sandbox, hide or metrics needs a restart";
const NEEDS_RELOAD: &str =
    "To remove require_key or fleet, edit the file while the worker runs, and reload it.";
const OLD_INCLUDED: &str = "a file that worker.toml includes may be older than the settings in force. \
    Put back the journal's copies, from the folder `included`";
const OLD_FOLDER: &str = "worker.toml may be older than the settings in force, as after a restore. \
    Restart the worker, which writes those in its place";
const OLD_FLEET: &str = "worker.toml names a former ticket, so it may be old. Put back the `fleet` \
    line from worker.toml.applied";

pub struct Standing {
    /// The runner and the links were made from these.
    started_with: Config,
    needs_restart: bool,
    /// What was left out when the journal's settings replaced the files.
    warning: Option<String>,
}

/// What to write in the worker's folder: `restored` first, and `applied` only if that worked.
#[derive(Debug)]
pub struct SaveSettings {
    /// The text of `worker.toml`, and then of each file that it includes.
    pub restored: Option<String>,
    pub applied: Option<Applied>,
}

impl Standing {
    pub fn new(started_with: Config) -> Self {
        Self { started_with, needs_restart: false, warning: None }
    }

    /// The worker is being rebuilt on an empty disk.
    pub fn is_recovery(&self) -> bool {
        self.started_with.text.is_empty()
    }

    pub fn warning(&self) -> Option<String> {
        self.warning.clone().or(self.needs_restart.then(|| NEEDS_RESTART.into()))
    }
}

impl<D: Disk> Worker<D> {
    /// Why these settings should be reloaded only with `--force`.
    pub fn objection(&self, config: &Config) -> Option<String> {
        if self.config.is_pool() {
            return None;
        }
        let saved = self.state.settings.as_deref().filter(|saved| *saved != config.text);
        let old = saved.and_then(|saved| {
            if config.has_seen_only_own(saved, self.state.revision.version()) {
                Some(OLD_INCLUDED)
            } else if !(self.state.revision.is_unnoted || self.has_seen(config, saved)) {
                Some(OLD_FOLDER)
            } else {
                self.goes_back_to_a_fleet(config, saved).then_some(OLD_FLEET)
            }
        });
        let old = old.map(String::from);
        let pools = self.stranded_pools().filter(|_| config.fleet.is_none());
        let reasons = [old, pools, self.unfreed_keys(config), self.misfit_warning(config)];
        let reasons = Vec::from_iter(reasons.into_iter().flatten());
        (!reasons.is_empty()).then(|| reasons.join("; and "))
    }

    /// Whether these settings would let a key run that those in force hold back.
    pub fn drops_a_guard(&self, config: &Config) -> bool {
        let drops =
            |saved| config.drops_a_guard_of(saved) || self.goes_back_to_a_fleet(config, saved);
        self.state.settings.as_deref().is_some_and(drops)
    }

    pub fn settings_in_force(&self) -> &Config {
        &self.config
    }

    /// Takes new tasks and settings. Running jobs keep the definition that they started with.
    pub fn handle_config(&mut self, config: Config) -> Result {
        self.use_config(config);
        if !self.serving {
            return Ok(());
        }
        self.keep_shared_limits()?;
        self.config.slots = self.settings.started_with.slots;
        self.settings.warning = None;
        self.save_settings(false)
    }

    /// Before the worker serves: takes this text of `worker.toml`, if it has another token.
    pub fn handle_new_token(&mut self, own: &str) {
        let (last, included) = self.config.text.split_at(own_text(&self.config.text).len());
        if own != last
            && let Ok(config) = Config::parse(&format!("{own}{included}"))
            && config.token != self.config.token
            && config.include == self.config.include
        {
            self.use_config(Config { applied: self.config.applied.clone(), ..config });
        }
    }

    /// The end of an [`Effect::SaveSettings`]. Until `applied` is written, the journal stands in for it.
    pub fn handle_saved_settings(&mut self, files: &SaveSettings, error: Option<String>) -> Result {
        let revision = Revision { is_unnoted: error.is_some(), ..self.state.revision };
        let is_news = revision.is_unnoted != self.state.revision.is_unnoted;
        error.filter(|_| is_news).inspect(|error| tracing::error!("{error}"));
        if is_news && files.restored.is_none() && files.applied == Some(self.applied(true)) {
            self.record(Record::Settings(Settings { text: self.config.text.clone(), revision }))?;
        }
        Ok(())
    }

    pub(super) fn recheck_applied(&mut self) {
        if self.state.revision.is_unnoted && self.journal.has_room_on_disk() {
            self.effects.push_back(self.save_effect(None, true));
        }
    }

    /// Comes before anything else acts on the settings.
    pub(super) fn recover_settings(&mut self) -> Result {
        let has_jobs = self.state.jobs.values().any(|job| !job.phase.is_final());
        match self.state.settings.clone() {
            _ if self.config.is_pool() => {
                self.keep_shared_limits()?;
                self.save_settings(false)?
            }
            Some(saved) if saved == self.config.text => {
                self.save_settings(self.state.revision.is_unchecked)?
            }
            Some(saved) if self.config.has_seen_only_own(&saved, self.state.revision.version()) => {
                match self.config.restore_included(&saved) {
                    Ok(config) if self.drops_a_guard(&config) => self.keep_guards(&saved)?,
                    Ok(config) if config.text == self.config.text => {
                        self.save_settings(has_jobs)?
                    }
                    Ok(config) => {
                        self.restore_settings(Restored { config, dropped: Vec::new() }, has_jobs)?
                    }
                    // The edit clashes with one of those copies.
                    Err(_) => self.restore_settings(self.journals_settings(&saved)?, false)?,
                }
            }
            Some(saved) if !self.has_seen(&self.config, &saved) => {
                self.restore_settings(self.journals_settings(&saved)?, false)?
            }
            Some(saved) if self.drops_a_guard(&self.config) => self.keep_guards(&saved)?,
            _ => self.save_settings(has_jobs)?,
        }
        self.config.slots = self.settings.started_with.slots;
        Ok(())
    }

    /// Answers a reload whose settings have been handled. That may have been before the worker served.
    pub(super) fn confirm_reload(&mut self, number: u64, force: bool) -> Result {
        let misfits = self.misfit_warning(&self.config).filter(|_| !force);
        let misfits = misfits.map(|why| format!("{why}, or reload with --force"));
        let Some(why) = self.settings.warning.clone().or(misfits) else {
            if self.state.revision.is_unchecked {
                self.save_settings(false)?;
            }
            return self.answer_after_upload(number);
        };
        self.after_policy(Step::Effect(Effect::Answer(number, Err(why))));
        Ok(())
    }

    /// Why a queued job would fail, if that is under an edit that nobody was warned of.
    pub(super) fn awaits_force(&self, job: JobId) -> Option<String> {
        let unfit = || self.scheduler[&job].launch_under(&self.config.tasks, job).err();
        self.state.revision.is_unchecked.then(unfit)?
    }

    fn misfit_warning(&self, config: &Config) -> Option<String> {
        let (mut count, mut why) = self.misfits(&config.tasks).unzip();
        for (job, active) in self.scheduler.jobs().filter(|(_, it)| it.is_queued()) {
            if self.awaits_force(job).is_some()
                && let Err(reason) = active.launch_under(&config.tasks, job)
            {
                (count, why) = (Some(count.unwrap_or(0) + 1), Some(reason));
            }
        }
        let (count, why) = count.zip(why)?;
        Some(format!(
            "queued jobs would fail without starting, and spend their keys ({count} of them; for \
             one, {why}). Let them run first"
        ))
    }

    /// Three hosts may differ, and a takeover must drop nothing that the last one would have kept.
    fn keep_shared_limits(&mut self) -> Result {
        if let Some(saved) = self.state.settings.as_deref().filter(|_| self.journal.has_pins())
            && let Some(config) = self.config.with_limits_of(saved)?
        {
            self.use_config(config);
        }
        Ok(())
    }

    fn use_config(&mut self, config: Config) {
        if config.mirrors != self.config.mirrors {
            self.journal.set_own_mirrors(config.mirrors.clone());
        }
        self.settings.needs_restart = !config.starts_like(&self.settings.started_with);
        (self.config, self.parents.tasks) = (config, None);
        self.scheduler.stock.configure(&self.config);
        self.use_members_tasks();
        self.scheduler.recall();
    }

    /// Whether the files descend from the journal's text. They are ahead of it if a crash has undone
    /// a reload.
    fn has_seen(&self, config: &Config, saved: &str) -> bool {
        let is_current = !self.journal.was_behind();
        if self.state.revision.is_unnoted && is_current {
            return true;
        }
        let Some(Applied { revision, text, .. }) = &config.applied else { return false };
        let latest = self.state.revision.version();
        match *revision {
            Some(seen) => seen > latest || seen == latest && text == saved,
            None if latest > (0, 0) => false,
            // 0.3.0 noted a reload only once it was committed, so its note may lag this disk's log.
            None => {
                let is_edited = text != own_text(&config.text);
                text == saved || is_current && (is_edited || text == own_text(saved))
            }
        }
    }

    fn goes_back_to_a_fleet(&self, config: &Config, saved: &str) -> bool {
        config.fleet.as_ref().is_some_and(|it| self.former_tickets(saved).contains(&it.party))
            && Config::parse(saved).is_ok_and(|it| it.fleet.is_some())
    }

    fn former_tickets(&self, saved: &str) -> Vec<FactId> {
        let present = Config::parse(saved).ok().and_then(|it| it.fleet);
        self.state.fleet.former_tickets(self.identity.address(), present.as_ref())
    }

    fn journals_settings(&self, saved: &str) -> Result<Restored> {
        Ok(self.config.restore(saved, &self.former_tickets(saved))?)
    }

    /// One old file that is put back looks like an edit, and this edit could let a key run twice.
    fn keep_guards(&mut self, saved: &str) -> Result {
        tracing::warn!("{NEEDS_RELOAD}");
        self.restore_settings(self.journals_settings(saved)?, false)?;
        self.settings.warning.iter_mut().for_each(|it| *it = format!("{it} {NEEDS_RELOAD}"));
        Ok(())
    }

    fn restore_settings(&mut self, restored: Restored, is_unchecked: bool) -> Result {
        let Restored { config, dropped } = restored;
        // Other workers may share an included file, so none is written back.
        let differs = |file: &_| !self.config.included().any(|known| known == *file);
        let stale = Vec::from_iter(config.included().filter(differs).map(|it| it.0.to_owned()));
        let dropped = (!dropped.is_empty()).then(|| {
            let keys = dropped.join(", ");
            format!("Edits of {keys} were not applied, and are in worker.toml.old.")
        });
        let included = (!stale.is_empty()).then(|| {
            format!("Its copies of {stale:?} are in force, and are in the folder `included`.")
        });
        let notes = Vec::from_iter(dropped.into_iter().chain(included)).join(" ");
        let warning = format!("the journal has newer settings than the worker's files. {notes}");
        tracing::warn!("{warning}");
        self.settings.warning = (!notes.is_empty()).then_some(warning);
        self.use_config(config);

        let text = Some(self.config.text.clone());
        let fits_runner = self.config.runs_like(&self.settings.started_with);
        if !fits_runner && self.mode != Mode::Stopping {
            let applied = Some(self.applied(stale.is_empty()));
            return Err(Error::Restart(SaveSettings { restored: text, applied }));
        }
        // The files may stay as they are, and must not count once this disk's log has caught up.
        let Revision { number, is_unnoted, .. } = self.state.revision;
        if self.state.settings != text || is_unnoted || number == 0 {
            self.record_settings(is_unchecked || self.state.revision.is_unchecked)?;
        }
        self.effects.push_back(self.save_effect(text, stale.is_empty()));
        Ok(())
    }

    /// The folder's copy does not wait for the commit, or an edit in an outage would seem stale.
    fn save_settings(&mut self, is_unchecked: bool) -> Result {
        if self.state.settings.as_ref() != Some(&self.config.text)
            || self.state.revision.is_unchecked != is_unchecked
        {
            self.record_settings(is_unchecked)?;
        }
        if self.config.applied != Some(self.applied(true)) {
            self.effects.push_back(self.save_effect(None, true));
        }
        Ok(())
    }

    fn record_settings(&mut self, is_unchecked: bool) -> Result {
        let (term, number) = (self.journal.writing_term()?, self.state.revision.number + 1);
        let revision = Revision { term, number, is_unchecked, is_unnoted: false };
        self.record(Record::Settings(Settings { text: self.config.text.clone(), revision }))
    }

    fn save_effect(&self, restored: Option<String>, files_match: bool) -> Effect {
        Effect::SaveSettings(SaveSettings { restored, applied: Some(self.applied(files_match)) })
    }

    fn applied(&self, files_match: bool) -> Applied {
        let all = self.state.settings.as_deref().unwrap_or_default();
        let text = if files_match { all } else { own_text(all) }.into();
        let worker = Some(self.identity.address());
        let former_tickets = self.former_tickets(all).into();
        Applied { revision: Some(self.state.revision.version()), text, worker, former_tickets }
    }
}
