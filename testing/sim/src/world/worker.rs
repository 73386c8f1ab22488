//! Copies of the one worker, each the production core on its own disk, and the way to recover it.

use super::{
    Input, Role, Stop, Taken, Who, World,
    access::Access,
    output::Outputs,
    runner::{Handovers, Supervisor},
    worker_blobs::Store,
};
use crate::{Promise, checker::Informed};
use sealrun_journal::{Finder, Phase, Repair, Settings};
use sealrun_protocol::{
    Address, Identity, Now,
    route::{LinkCommand, LinkEvent},
};
use sealrun_runner::SupervisorId;
use sealrun_storage::{Memo, fake::FakeDisk};
use sealrun_worker::{
    Applied, Command, Config, Failover, Shares,
    machine::{Effect, Error, Status, Unproved, Worker},
    unseal_recovery,
};
use std::{iter, sync::Arc, time::Duration};

/// A worker's folder.
pub struct Site {
    pub disk: FakeDisk,
    pub outputs: Outputs,
    pub(super) handovers: Handovers,
    /// False on an empty disk, until the owner has fetched them from a mirror.
    pub has_keys: bool,
    /// Whose it is, if it is not the one worker's.
    pub member: Option<Arc<Identity>>,
    pub settings: String,
    applied: Option<Applied>,
}

pub struct Copy {
    pub site: Site,
    pub fenced: bool,
    pub(super) process: Option<Process>,
    /// Its owner has stopped it, and does not start it again.
    pub is_disabled: bool,
    /// What its last gentle stop found.
    pub stop_verdict: Option<Result<(), Unproved>>,
    /// Copies with the same number are folders on one computer.
    computer: u64,
    /// The supervisors that had run anywhere when this folder was made.
    originals: Vec<SupervisorId>,
    /// Blank after a power cut.
    pub(super) memo: Memo,
}

pub(super) struct Process {
    pub worker: Worker<FakeDisk>,
    pub supervisor: Supervisor,
    pub store: Store,
    failover: Failover,
    has_served: bool,
    stopping: bool,
}

/// Cuts a worker's power, or kills its process, just after it next does this, when a crash is most likely to matter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trap {
    Spawn,
    Reply,
    Append,
    DiskOp,
}

impl Site {
    pub fn new(settings: String) -> Self {
        Self {
            disk: FakeDisk::new(),
            outputs: Outputs::default(),
            handovers: Handovers::default(),
            has_keys: true,
            member: None,
            settings,
            applied: None,
        }
    }

    pub fn empty() -> Self {
        Self { has_keys: false, ..Self::new(String::new()) }
    }

    /// With its keys and its settings, and nothing else.
    pub fn emptied(&self) -> Self {
        Self { member: self.member.clone(), ..Self::new(self.settings.clone()) }
    }

    pub fn copy(&self) -> Self {
        Self {
            disk: self.disk.copy(),
            outputs: self.outputs.clone(),
            handovers: self.handovers.clone(),
            member: self.member.clone(),
            settings: self.settings.clone(),
            applied: self.applied.clone(),
            ..*self
        }
    }
}

impl Copy {
    pub(super) fn may_boot(&self) -> bool {
        self.site.has_keys && !self.fenced && !self.is_disabled
    }
}

impl World {
    /// Puts this folder on that machine, in place of whatever it had.
    pub fn install(&mut self, copy: usize, mut site: Site) {
        site.outputs.sizes = self.output_sizes.clone();
        self.stop(Who::Copy(copy), Stop::PowerLoss);
        if !site.has_keys {
            self.boot_later(Who::Finder, 500);
        }
        self.shims.kill_all_of(copy);
        let (computer, memo) = (self.dice.u64(), Memo::default());
        self.copies[copy] = Some(Copy {
            site,
            fenced: false,
            process: None,
            is_disabled: false,
            stop_verdict: None,
            computer,
            originals: self.shims.supervisors(),
            memo,
        });
    }

    /// Puts a folder on the computer that has the `original`.
    pub fn install_beside(&mut self, original: usize, copy: usize, site: Site) {
        self.install(copy, site);
        self.copy(copy).computer = self.copy(original).computer;
    }

    /// Kills the worker, and writes a backup over its folder. Its shims go on working there.
    pub fn restore_in_place(&mut self, copy: usize, mut site: Site) {
        self.stop(Who::Copy(copy), Stop::Kill);
        // As `cp -a` does, where `rsync --delete` would not.
        if self.dice.percent(50) {
            site.handovers.append(&mut self.copy(copy).site.handovers);
        }
        self.copy(copy).site = site;
        self.shims.note_restore(copy);
    }

    pub fn remove_copy(&mut self, copy: usize) {
        self.stop(Who::Copy(copy), Stop::Kill);
        self.shims.kill_all_of(copy);
        self.copies[copy] = None;
    }

    /// The owner's `sealrun worker release`.
    pub fn release(&mut self, copy: usize) {
        let Some(found) = self.copies[copy].as_mut().filter(|found| found.fenced) else { return };
        found.fenced = sealrun_journal::release(&mut found.site.disk).is_err();
        found.site.disk.kill(0);
        self.report.count("owner: released a fenced copy");
        self.boot_later(Who::Copy(copy), 100);
    }

    /// What `sealrun worker status` would print.
    pub fn status(&self, copy: usize) -> Option<Status> {
        Some(self.copies[copy].as_ref()?.process.as_ref()?.worker.status())
    }

    /// `sealrun worker stop --wait`. A plain stop differs from [`Stop::Kill`] only by a last commit.
    pub fn stop_gently(&mut self, copy: usize) {
        if let Some(process) = self.process(copy) {
            process.stopping = true;
            process.worker.handle_stop_with_proof();
            self.copy(copy).stop_verdict = None;
            self.step_worker(copy, |_, _| Ok(()));
        }
    }

    /// Edits `worker.toml` to name [`World::own_mirrors`], if it does not, and reloads it.
    pub fn name_own_mirrors(&mut self, copy: usize) {
        self.add_setting(copy, &format!("mirrors = {}", serde_json::json!(self.own_mirrors)));
    }

    /// Makes `worker.toml` the usual settings and this line, and reloads it if that is a change.
    pub fn add_setting(&mut self, copy: usize, line: &str) {
        self.reload(copy, format!("{line}\n{}", self.settings));
    }

    pub fn reload(&mut self, copy: usize, text: String) {
        let site = &mut self.copy(copy).site;
        if !site.settings.is_empty() && site.settings != text {
            let applied = site.applied.clone();
            let config = Config { applied, ..Config::parse(&text).expect("valid settings") };
            site.settings = text;
            self.step_worker(copy, |worker, _| worker.handle_config(config));
        }
    }

    /// How many queued jobs a reload with this line would make fail, as the worker would warn.
    pub fn count_misfits(&mut self, copy: usize, line: &str) -> Option<usize> {
        let config = Config::parse(&format!("{line}\n{}", self.settings)).expect("valid settings");
        Some(self.process(copy)?.worker.misfits(&config.tasks).map_or(0, |(count, _)| count))
    }

    pub fn declare_dead(&mut self, copy: usize, mirror: Address) {
        self.command(copy, Command::DeclareDead { mirror });
    }

    /// Nobody waits for its answer.
    pub fn command(&mut self, copy: usize, command: Command) {
        self.step_worker(copy, |worker, now| worker.handle_command(0, command, now));
    }

    /// The owner looks at the instrument, and ends a pause that the status shows.
    pub fn end_a_pause(&mut self, copy: usize) {
        let Some(pause) = self.status(copy).and_then(|mut it| it.pauses.pop()) else { return };
        tracing::debug!("the owner ends {pause:?}");
        self.report.count("owner: resumed after an interruption");
        self.checker.note_instrument_clear(None);
        self.command(copy, Command::Resume { pause: Some(pause.id), task: None });
    }

    /// Allows the guest to run these tasks, or revokes it.
    pub fn change_grant(&mut self, copy: usize, tasks: Option<Vec<String>>) {
        let (name, address) = ("guest".into(), self.guest());
        self.checker.note_revocation(address, None);
        self.access.give_back(&Taken::Grant(address));
        self.grant_changes += 1;
        let (number, command) = match tasks {
            Some(tasks) => (0, Command::Allow { name, address, tasks }),
            None => (self.grant_changes, Command::Revoke { name }),
        };
        self.step_worker(copy, |worker, now| worker.handle_command(number, command, now));
    }

    pub(super) fn copy(&mut self, copy: usize) -> &mut Copy {
        self.copies[copy].as_mut().expect("only a copy that exists gets events")
    }

    /// The folders on its computer, with its own.
    pub(super) fn copies_beside(&self, copy: usize) -> Vec<usize> {
        let computer = |copy: usize| Some(self.copies[copy].as_ref()?.computer);
        (0..self.copies.len()).filter(|&other| computer(other) == computer(copy)).collect()
    }

    pub(super) fn stop_copy(&mut self, copy: usize, how: Stop) {
        let Some(Copy { process, site, .. }) = &mut self.copies[copy] else { return };
        *process = None;
        if how == Stop::PowerLoss {
            site.outputs.lose_power(&mut self.dice);
        }
        match how == Stop::Kill && self.dice.percent(self.supervisors_survive_percent) {
            true => self.orphan_shims(copy),
            false => self.shims.kill_all_of(copy),
        }
    }

    pub(super) fn process(&mut self, copy: usize) -> Option<&mut Process> {
        self.copies[copy].as_mut()?.process.as_mut()
    }

    pub(super) fn boot_worker(&mut self, copy: usize) {
        let (mirrors, id) = (self.own_mirrors.clone(), SupervisorId(self.dice.u64()));
        let reserve_bytes = (self.margin_bytes / 2).min(256 << 10);
        let Copy { site, memo, .. } = &*self.copy(copy);
        let recovering = site.settings.is_empty();
        let mut config = match recovering {
            true => Config { mirrors, ..Config::default() },
            false => Config::parse(&site.settings).expect("valid settings"),
        };
        let slots = config.slots;
        config.applied.clone_from(&site.applied);
        let journal = Settings {
            reserve_bytes,
            segment_bytes: 16 << 10,
            memo: memo.clone(),
            ..Settings::default()
        };
        let (disk, now) = (site.disk.clone(), self.clock(Who::Copy(copy)));
        let owner = (self.clients[0].user.address(), Some(self.clients[0].user.public().clone()));
        let identity = self.identity_of(Who::Copy(copy));
        let store = Store::new(identity.clone(), &disk, &mut self.dice, now.tick);
        match Worker::open(disk, journal, identity, config, owner, self.dice.rng(), now) {
            Ok(mut worker) => {
                worker.set_supervisor(id);
                worker.set_originals(self.copy(copy).originals.clone());
                let supervisor = self.new_supervisor(copy, id, slots);
                self.copy(copy).process = Some(Process {
                    worker,
                    supervisor,
                    store,
                    failover: Failover::default(),
                    has_served: false,
                    stopping: recovering,
                });
                if recovering {
                    self.step_worker(copy, |worker, _| {
                        worker.handle_stop();
                        Ok(())
                    });
                }
                self.advance_worker(copy);
            }
            Err(error) => self.fail_worker(copy, error),
        }
    }

    /// Like the real shell, it sometimes takes in several events before it advances.
    pub(super) fn step_worker(
        &mut self,
        copy: usize,
        act: impl FnOnce(&mut Worker<FakeDisk>, Now) -> Result<(), Error>,
    ) {
        let now = self.clock(Who::Copy(copy));
        let Some(process) = self.process(copy) else { return };
        if let Err(error) =
            act(&mut process.worker, now).and_then(|()| self.carry_out_effects(copy))
        {
            self.fail_worker(copy, error);
        } else if self.dice.percent(25) {
            self.wake_at(Who::Copy(copy), Some(now.tick + Duration::from_micros(300)));
        } else {
            self.advance_worker(copy);
        }
    }

    pub(super) fn handle_worker_link(&mut self, copy: usize, role: Role, event: LinkEvent) {
        if event == LinkEvent::Up {
            self.report.count("link: a worker logged in");
        }
        let Some(Process { worker, failover, .. }) = self.process(copy) else { return };
        let is_back = role == Role::Control && event == LinkEvent::Up;
        let wakes_serving_link = role == Role::Mirrors && failover.wakes_serving_link(&event);
        let event = match role {
            Role::Mirrors => failover.handle_mirror_link(event),
            _ => failover.handle_serving_link(event),
        };
        if is_back {
            worker.handle_reconnected();
            self.retry_now(Who::Copy(copy), Role::Mirrors);
        } else if wakes_serving_link {
            self.retry_now(Who::Copy(copy), Role::Control);
        }
        self.step_worker(copy, |worker, now| {
            event.map_or(Ok(()), |it| worker.handle_link(it, now))
        });
    }

    pub(super) fn advance_worker(&mut self, copy: usize) {
        if let Err(error) = self.try_advance(copy) {
            self.fail_worker(copy, error);
        }
    }

    pub(super) fn spring(&mut self, copy: usize, moment: Trap) {
        if self.trap == Some(moment)
            && self.dice.percent(if moment == Trap::DiskOp { 15 } else { 50 })
        {
            self.trap = None;
            let delay = self.dice.micros(1, 2000);
            let how = self.dice.pick(&[Stop::PowerLoss, Stop::Kill]);
            self.schedule(Who::Copy(copy), delay, Input::Stop(how));
        }
    }

    pub(super) fn boot_finder(&mut self) {
        let (owner, worker) = (self.clients[0].user.clone(), self.worker.address());
        self.finder = Some(Finder::new(owner, worker, self.own_mirrors.clone(), self.dice.rng()));
    }

    pub(super) fn step_finder(&mut self, act: impl FnOnce(&mut Finder, Now)) {
        let now = self.clock(Who::Finder);
        let Some(finder) = &mut self.finder else { return };
        act(finder, now);
        let opens = |envelope: Vec<u8>| {
            unseal_recovery(&self.clients[0].user, self.worker.address(), &envelope)
        };
        if iter::from_fn(|| finder.poll_envelope()).find_map(opens).is_some() {
            self.copies.iter_mut().flatten().for_each(|copy| copy.site.has_keys = true);
            self.everyone().into_iter().for_each(|who| self.boot_later(who, 50));
        } else if !finder.is_exhausted() {
            let (commands, timeout) =
                (iter::from_fn(|| finder.poll_command()).collect(), finder.poll_timeout());
            self.send_all(Who::Finder, commands);
            return self.wake_at(Who::Finder, timeout);
        }
        self.stop(Who::Finder, Stop::Kill);
    }

    fn guest(&self) -> Address {
        self.clients[super::CLIENTS - 1].user.address()
    }

    fn try_advance(&mut self, copy: usize) -> Result<(), Error> {
        let (who, now) = (Who::Copy(copy), self.clock(Who::Copy(copy)));
        self.expect_starts(copy);
        let Some(process) = self.process(copy) else { return Ok(()) };
        process.worker.advance(now)?;
        self.expect_starts(copy);
        self.carry_out_effects(copy)?;
        let unreachable = self
            .loses_calls_to_self
            .then(|| sealrun_protocol::route::Route::control(self.worker.address()));
        let Process { worker, failover, has_served, stopping, .. } =
            self.process(copy).expect("still running");
        let is_lost = |command: &LinkCommand| matches!(command, LinkCommand::Send(it) if it.to.iter().any(|to| Some(to.0) == unreachable));
        let commands =
            Vec::from_iter(iter::from_fn(|| worker.poll_command()).filter(|it| !is_lost(it)));
        let appends =
            commands.iter().any(|c| matches!(c, LinkCommand::Send(p) if !p.data.is_empty()));
        let replies =
            iter::from_fn(|| worker.poll_reply().transpose()).collect::<Result<Vec<_>, _>>()?;
        let (timeout, begins) = (worker.poll_timeout(), worker.is_serving() && !*has_served);
        let shares = Vec::from_iter(commands.into_iter().map(|command| failover.share(command)));
        *has_served |= begins;
        let verdict = (*stopping && *has_served && worker.is_idle()).then(|| worker.stop_verdict());
        let is_done = verdict.is_some() && worker.is_all_committed() && worker.has_taken_leave();
        if verdict.is_some() {
            self.copy(copy).stop_verdict = verdict;
        }
        if begins {
            self.note_serving(copy);
        }
        for (happened, moment) in [(appends, Trap::Append), (!replies.is_empty(), Trap::Reply)] {
            if happened {
                self.spring(copy, moment);
            }
        }
        for Shares { serving_link, mirror_link } in shares {
            serving_link.into_iter().for_each(|share| self.send_on(who, Role::Control, share));
            mirror_link.into_iter().for_each(|share| self.send_on(who, Role::Mirrors, share));
        }
        self.send_all(who, replies);
        self.watch_syncs(who);
        self.wake_at(who, timeout);
        if is_done {
            self.stop(who, Stop::Kill);
        }
        Ok(())
    }

    fn note_serving(&mut self, copy: usize) {
        let journal = self.status(copy).expect("it is running").journal;
        tracing::debug!("serves: {journal:?}");
        self.report.count("state: a worker began to serve");
        if let Some(Repair::Damage { .. }) = journal.repair {
            self.report.count("state: a worker repaired damage");
        }
        assert_eq!(journal.phase, Phase::Leading);
        let (address, epoch) = (self.identity_of(Who::Copy(copy)).address(), journal.epoch);
        if self.epochs.insert(address, epoch).is_some_and(|old| old != epoch) {
            self.report.count("state: a new epoch");
            self.access.excuse();
            if !self.epoch_may_change {
                self.checker.fail(
                    Promise::P6,
                    "a new epoch began, with no majority of mirrors lost".into(),
                );
            }
        }
    }

    fn carry_out_effects(&mut self, copy: usize) -> Result<(), Error> {
        while let Some(effect) = self.process(copy).and_then(|process| process.worker.poll_effect())
        {
            match effect {
                Effect::SaveSettings(files) => {
                    let site = &mut self.copy(copy).site;
                    site.settings = files.restored.unwrap_or(site.settings.clone());
                    site.applied = files.applied.or(site.applied.take());
                }
                Effect::Answer(Access::COMMAND, answer) => {
                    self.access.is_answered |= answer.is_ok();
                    self.access.answer = Some(answer);
                }
                Effect::Answer(number, Ok(_)) if number != 0 && number == self.grant_changes => {
                    // With other copies about, one of them may yet take an earlier `allow`.
                    if self.copies.iter().flatten().count() == 1 {
                        self.access.confirm(Taken::Grant(self.guest()));
                        let (process, from_process) =
                            (self[Who::Copy(copy)].process, self.processes + 1);
                        self.checker.note_revocation(
                            self.guest(),
                            Some(Informed { process, from_process }),
                        );
                    }
                }
                effect => self.operate(copy, effect)?,
            }
        }
        Ok(())
    }

    fn fail_worker(&mut self, copy: usize, error: Error) {
        use sealrun_journal::Error::{Damaged, Disk};
        tracing::debug!("fails: {error}");
        match error {
            Error::Fenced => {
                self.report.count("state: a copy was fenced");
                self.kill_all_tasks(copy);
                self.copy(copy).fenced = true;
            }
            Error::Journal(Disk(_) | Damaged(_)) => {}
            error => self.checker.fail(Promise::Progress, format!("a worker stopped: {error}")),
        }
        self.stop(Who::Copy(copy), Stop::Kill);
    }
}
