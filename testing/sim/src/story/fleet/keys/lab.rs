//! The workers' owner, who sends keys, repeats what is open, and judges all that happens.

use crate::{
    Promise, Violation,
    story::fleet::FleetStory,
    world::{Instrument, Stop, Who, World},
};
use sealrun_journal::MirrorRole;
use sealrun_protocol::{
    Identity, JobId,
    job::{Action, Request, State, Verdict},
    message::ClientMessage,
    signed::Signed,
};
use sealrun_storage::fake::FakeDisk;
use sealrun_worker::Command;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

pub const WORKERS: usize = 3;
pub const SETTINGS: &str = r#"
relays = ["ws://127.0.0.1:1"]
tasks.reagent = { command = ["/reagent"], require_key = true }
"#;
const PATIENCE: Duration = Duration::from_secs(180);

pub struct Lab {
    pub(super) fleet: FleetStory,
    pub orders: BTreeMap<JobId, Order>,
    /// Keys are numbered from 0.
    pub keys: usize,
    /// Those that two workers may have accepted: before the fleet, or at an administrator's word.
    pub shared: BTreeSet<usize>,
    /// When the open requests were last repeated.
    sent_at: Duration,
    /// Each node's doubt of its store at the last calm.
    doubts: Vec<Option<u64>>,
}

pub struct Order {
    pub key: usize,
    pub worker: usize,
    pub request: Signed,
    pub cancel: bool,
}

impl Lab {
    pub(super) fn new(fleet: FleetStory) -> Self {
        let (orders, keys, shared, sent_at, doubts) = Default::default();
        Self { fleet, orders, keys, shared, sent_at, doubts }
    }

    pub fn world(&mut self) -> &mut World {
        &mut self.fleet.story.world
    }

    pub fn install(&mut self) -> Result<(), Violation> {
        for at in 0..WORKERS {
            let world = &mut self.fleet.story.world;
            let identity = Arc::new(Identity::generate(&mut world.dice.rng()));
            world.lab.instruments.push(Instrument::new(identity, FakeDisk::new(), SETTINGS.into()));
            world.boot_later(Who::Instrument(at), 50);
        }
        self.calm()
    }

    /// Starts a backup on another machine.
    pub fn start_copy(&mut self, backup: Instrument) {
        self.world().lab.instruments.push(backup);
        self.world().boot_later(Who::Instrument(WORKERS), 50);
    }

    /// Pauses the worker, and returns once it has accepted the job.
    pub fn hold_in_queue(&mut self, at: usize, key: usize) -> Result<JobId, Violation> {
        self.command(at, Command::Pause { task: None });
        let job = self.run(at, key).expect("it has shown a card");
        let status = |lab: &Self| lab.fleet.story.world.lab.instruments[at].status();
        self.wait(Duration::from_millis(20), |lab| status(lab).is_some_and(|it| it.queued > 0))?;
        self.pass(Duration::from_millis(200)).map(|()| job)
    }

    pub fn new_key(&mut self) -> usize {
        self.keys += 1;
        self.keys - 1
    }

    pub fn run(&mut self, worker: usize, key: usize) -> Option<JobId> {
        self.order(worker, key, Action::Run("reagent".into()))
    }

    pub fn order(&mut self, worker: usize, key: usize, action: Action) -> Option<JobId> {
        let world = &mut self.fleet.story.world;
        let spelling = world.dice.pick(&[
            format!("FC{key}"),
            format!("fc{key}"),
            format!("FC{key}.0"),
            format!("FC{key}.0000"),
        ]);
        self.order_as(worker, key, action, &spelling)
    }

    pub fn order_as(
        &mut self,
        worker: usize,
        key: usize,
        action: Action,
        spelling: &str,
    ) -> Option<JobId> {
        let request = self.world().request_at(worker, action, spelling)?;
        let job = Request::id(&request);
        tracing::debug!("{job:?} asks worker {worker} for {spelling}");
        self.orders.insert(job, Order { key, worker, request, cancel: false });
        self.send(job);
        Some(job)
    }

    pub fn cancel(&mut self, job: JobId) {
        self.orders.get_mut(&job).expect("it was made").cancel = true;
        self.send(job);
    }

    /// To every copy of its worker.
    pub fn send(&mut self, job: JobId) {
        let (Order { worker, request, cancel, .. }, world) =
            (&self.orders[&job], &mut self.fleet.story.world);
        let kind = if *cancel { ClientMessage::Cancel } else { ClientMessage::Submit };
        for at in 0..world.lab.instruments.len() {
            if Arc::ptr_eq(
                &world.lab.instruments[at].identity,
                &world.lab.instruments[*worker].identity,
            ) {
                world.tell_instrument(at, vec![kind(request.clone())]);
            }
        }
    }

    pub fn command(&mut self, at: usize, command: Command) {
        self.fleet.story.world.step_instrument(at, |it, now| it.handle_command(0, command, now));
    }

    pub fn is_over(&self, job: JobId) -> bool {
        self.fleet.story.world.lab.verdicts.contains_key(&job)
    }

    pub fn finish(&mut self) -> Result<(), Violation> {
        self.wait(Duration::from_millis(50), |lab| lab.orders.keys().all(|&job| lab.is_over(job)))
    }

    pub fn wait(
        &mut self,
        step: Duration,
        is_done: impl Fn(&Self) -> bool,
    ) -> Result<(), Violation> {
        let give_up_at = self.fleet.story.world.now + PATIENCE;
        while !is_done(self) {
            if self.fleet.story.world.now > give_up_at {
                let open = self.orders.keys().filter(|&&job| !self.is_over(job));
                let open =
                    Vec::from_iter(open.map(|it| (it, self.fleet.story.world.lab.waits.get(it))));
                let all = self.fleet.story.world.lab.instruments.iter().map(Instrument::status);
                let all = Vec::from_iter(all);
                let what = format!("a fleet's workers get no further, with {open:?} open: {all:?}");
                return Err(Violation { promise: Promise::Progress, what });
            }
            self.pass(step)?;
        }
        Ok(())
    }

    /// Repeats what is open, as a client would, and judges all that has happened.
    pub fn pass(&mut self, time: Duration) -> Result<(), Violation> {
        let world = &mut self.fleet.story.world;
        world.run_for(time)?;
        if world.now >= self.sent_at + Duration::from_millis(500) {
            self.sent_at = world.now;
            (0..WORKERS).for_each(|at| world.tell_instrument(at, vec![ClientMessage::Card(0)]));
            let open = Vec::from_iter(self.orders.keys().copied().filter(|&it| !self.is_over(it)));
            open.into_iter().for_each(|job| self.send(job));
        }
        self.judge()
    }

    fn judge(&self) -> Result<(), Violation> {
        if let Some(key) = (0..self.keys).find(|&key| self.starts(key) > 1) {
            let what = format!("the key FC{key} started twice in the fleet");
            return Err(Violation { promise: Promise::P1, what });
        }
        for (job, verdict) in &self.fleet.story.world.lab.verdicts {
            let own = &self.orders[job];
            if let Verdict::Ended(outcome) = verdict
                && outcome.state == State::Failed
                && !self.shared.contains(&own.key)
            {
                let what = format!("job {job:?} was accepted, and then failed: {}", outcome.note);
                return Err(Violation { promise: Promise::Truth, what });
            }
            let Verdict::Claimed(named, address) = verdict else { continue };
            let is_rival = |it: &Order| it.key == own.key && it.request != own.request;
            let is_named = |worker: usize| {
                self.fleet.story.world.lab.instruments[worker].identity.address() == *address
                    && [name(worker), address.to_string()].contains(named)
            };
            if !self.orders.values().any(|it| is_rival(it) && is_named(it.worker)) {
                let what = format!("job {job:?} lost its key to {named}, which never had it");
                return Err(Violation { promise: Promise::Truth, what });
            }
        }
        Ok(())
    }

    /// Returns what each waited for.
    pub fn end_pauses(&mut self, at: usize) -> Vec<Option<String>> {
        let pauses = self.world().lab.instruments[at].status().map_or(Vec::new(), |it| it.pauses);
        for pause in &pauses {
            self.command(at, Command::Resume { pause: Some(pause.id.clone()), task: None });
        }
        pauses.into_iter().map(|pause| pause.waiting_for).collect()
    }

    pub fn starts(&self, key: usize) -> usize {
        let starts = self.fleet.story.world.lab.starts.iter();
        starts.filter(|(job, _)| self.orders[job].key == key).count()
    }

    pub fn expect_start(&self, key: usize, or: &str) -> Result<(), Violation> {
        let what = format!("the key FC{key}: {or}");
        if self.starts(key) == 1 {
            Ok(())
        } else {
            Err(Violation { promise: Promise::Truth, what })
        }
    }

    /// The owner stops the copy, releases the original if it is fenced, and ends the pauses that
    /// the owner or a fault has given cause for. A wait for the coordinator must end by itself.
    pub fn calm(&mut self) -> Result<(), Violation> {
        self.fleet.story.end_faults();
        let world = &mut self.fleet.story.world;
        if let Some(copy) =
            world.lab.instruments.get_mut(WORKERS).filter(|it| !it.settings.is_empty())
        {
            (copy.is_fenced, copy.settings) = (true, String::new());
            let address = copy.identity.address();
            let at = world
                .lab
                .instruments
                .iter()
                .position(|it| it.identity.address() == address)
                .expect("it has an original");
            [at, WORKERS].into_iter().for_each(|at| world.stop(Who::Instrument(at), Stop::Kill));
            let original = &mut world.lab.instruments[at];
            if std::mem::take(&mut original.is_fenced) {
                sealrun_journal::release(&mut original.disk).expect("the disk is sound");
                original.disk.kill(0);
            }
        }
        world.everyone().into_iter().for_each(|who| world.boot_later(who, 100));
        world
            .lab
            .instruments
            .iter_mut()
            .for_each(|it| (it.card, it.out_of_reach) = Default::default());
        self.wait(Duration::from_millis(100), |lab| {
            let is_level = |it: &Instrument| {
                let mut mirrors = it.status().map(|it| it.journal.mirrors).unwrap_or_default();
                mirrors.retain(|mirror| mirror.role != MirrorRole::Former);
                it.card.is_some() && mirrors.len() == 3 && mirrors.iter().all(|it| it.lag == 0)
            };
            lab.fleet.story.world.lab.instruments[..WORKERS].iter().all(is_level)
        })?;
        // One new disk, or a copy of a worker, leaves a majority of mirrors that remember.
        let doubts = Vec::from_iter(self.fleet.story.world.nodes.iter().map(|node| node.doubt));
        let has_rebooted = doubts.iter().any(|it| it.is_some() && !self.doubts.contains(it));
        self.doubts = doubts;
        for at in 0..WORKERS {
            self.command(at, Command::Resume { pause: None, task: None });
            if let [why, ..] = &self.end_pauses(at)[..]
                && !(has_rebooted || self.world().fleet.is_lied_to)
            {
                let what = format!("no fault explains the pause of worker {at}: {why:?}");
                return Err(Violation { promise: Promise::Progress, what });
            }
        }
        self.finish()?;
        let what = "no node says that the next disk can go";
        self.fleet.wait_until(what, FleetStory::are_nodes_level)
    }
}

pub fn name(worker: usize) -> String {
    format!("seq{worker}")
}
