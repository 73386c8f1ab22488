//! Three workers of a fleet are sent the same keys. Each key must start once at most, and no claim
//! may outlast its reason.

mod storm;

use super::{ADA, FOR_GOOD, FleetStory, SHARED};
use crate::{
    Promise, Report, Violation,
    dice::Dice,
    story::DAY,
    world::{Confirmed, Instrument, Stop, Who},
};
use sealrun_journal::MirrorRole;
use sealrun_protocol::{
    Identity, JobId,
    claims::{Family, Namer},
    job::{Action, Request, Verdict},
    message::ClientMessage,
    signed::Signed,
};
use sealrun_storage::fake::FakeDisk;
use sealrun_worker::{Command, Config};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const WORKERS: usize = 3;
const SETTINGS: &str = r#"
relays = ["ws://127.0.0.1:1"]
tasks.reagent = { command = ["/reagent"], require_key = true }
"#;
const WAIT_FOR_MARKS: &str = "the fleet's workers";
const PATIENCE: Duration = Duration::from_secs(180);
/// An idle worker asks for the relay's generation every 30 s.
const TIME_TO_NOTICE: Duration = Duration::from_secs(35);

struct Lab {
    fleet: FleetStory,
    orders: BTreeMap<JobId, Order>,
    /// Keys are numbered from 0.
    keys: usize,
    /// When the open requests were last repeated.
    sent_at: Duration,
    /// Each node's doubt of its store at the last calm.
    doubts: Vec<Option<u64>>,
    /// The worker whose ticket the roster shows as unused.
    withheld: Option<usize>,
}

struct Order {
    key: usize,
    worker: usize,
    request: Signed,
    cancel: bool,
}

pub fn tell(dice: Dice) -> Result<Report, Violation> {
    let fleet = FleetStory::begin(dice, "run: several workers claim keys")?;
    let mut lab = Lab::new(fleet);
    lab.join_with_spent_keys()?;
    for may_lose_a_disk in [true, false] {
        lab.storm(may_lose_a_disk)?;
        lab.calm()?;
    }
    lab.race()?;
    lab.send_from_two_processes()?;
    lab.cancel_and_switch_off()?;
    lab.free_a_claim(true)?;
    lab.free_a_claim(false)?;
    lab.outlast_an_intent()?;
    lab.use_what_is_left()?;
    Ok(lab.fleet.story.world.report)
}

#[test]
fn a_key_outlasts_a_snapshot_of_one_node() -> Result<(), Violation> {
    for how in [Stop::Kill, Stop::PowerLoss] {
        let mut lab = Lab::on_nodes(3)?;
        let (key, world) = (lab.new_key(), &mut lab.fleet.story.world);
        let snapshot = world.nodes[0].disk.copy();
        world.nodes[2].deaf_until = Duration::MAX;
        lab.run(0, key);
        lab.finish()?;
        let world = &mut lab.fleet.story.world;
        world.nodes[1].deaf_until = Duration::MAX;
        match how {
            Stop::Kill => world.roll_back_volume(0, &snapshot),
            Stop::PowerLoss => world.swap_mirror_disk(0, &snapshot),
        }
        world.nodes[2].deaf_until = Duration::ZERO;
        lab.run(1, key);
        (0..120).try_for_each(|_| lab.pass(Duration::from_millis(500)))?;
        lab.calm()?;
        lab.expect_start(key, "it did not run once")?;
    }
    Ok(())
}

#[test]
fn a_worker_claims_its_keys_again_once_every_node_has_gone_back() -> Result<(), Violation> {
    let mut lab = Lab::on_nodes(3)?;
    let snapshots = Vec::from_iter(lab.fleet.story.world.nodes.iter().map(|node| node.disk.copy()));
    let key = lab.new_key();
    lab.run(0, key);
    lab.finish()?;
    (0..3).for_each(|node| lab.fleet.story.world.swap_mirror_disk(node, &snapshots[node]));
    lab.pass(Duration::from_secs(30))?;
    lab.run(1, key);
    lab.finish()?;
    lab.expect_start(key, "it did not run once")
}

#[test]
fn a_worker_that_misses_its_own_claim_trusts_no_other() -> Result<(), Violation> {
    let mut lab = Lab::on_nodes(3)?;
    let snapshots = Vec::from_iter(lab.fleet.story.world.nodes.iter().map(|node| node.disk.copy()));
    let keys = [0, 1].map(|at| (at, lab.new_key()));
    keys.into_iter().for_each(|(at, key)| _ = lab.run(at, key));
    lab.finish()?;
    (0..WORKERS).for_each(|at| lab.fleet.turn_off(Who::Instrument(at)));
    (0..3).for_each(|node| lab.fleet.story.world.swap_mirror_disk(node, &snapshots[node]));
    lab.fleet.story.world.resume(Who::Instrument(1));
    lab.fleet.story.world.boot_later(Who::Instrument(1), 100);
    lab.expect_pause(keys[0].1, "may have lost spent keys")
}

#[test]
fn a_worker_notices_restored_nodes_that_are_not_its_members() -> Result<(), Violation> {
    let mut lab = Lab::on_nodes(5)?;
    lab.pass(Duration::from_secs(10))?;
    let world = &lab.fleet.story.world;
    let snapshots = Vec::from_iter(world.nodes.iter().map(|node| node.disk.copy()));
    let members = world.lab.instruments[1].status().expect("it runs").journal.mirrors;
    let mut nodes = Vec::from_iter(0..world.nodes.len());
    nodes.sort_by_key(|&at| members.iter().any(|it| it.address == world.nodes[at].address));
    let key = lab.new_key();
    lab.run(0, key);
    lab.finish()?;
    lab.fleet.turn_off(Who::Instrument(0));
    // Only one is a member, which is too few for a gap in the journal.
    nodes[..3].iter().for_each(|&at| lab.fleet.story.world.roll_back_volume(at, &snapshots[at]));
    lab.expect_pause(key, "may have lost spent keys")
}

#[test]
fn a_new_worker_waits_for_the_keys_that_the_relay_lacks() -> Result<(), Violation> {
    let mut lab = Lab::new(FleetStory::begin(Dice::new(0), "run: a worker joins late")?);
    lab.install()?;
    let key = lab.new_key();
    lab.run(0, key);
    lab.finish()?;
    lab.fleet.turn_off(Who::Instrument(0));
    (0..2).try_for_each(|at| lab.enrol(at))?;
    let job = lab.run(1, key).expect("it has shown a card");
    (0..120).try_for_each(|_| lab.pass(Duration::from_millis(500)))?;
    assert!(!lab.is_over(job));
    lab.fleet.story.world.resume(Who::Instrument(0));
    lab.fleet.story.world.boot_later(Who::Instrument(0), 100);
    lab.finish()?;
    lab.expect_start(key, "it did not run once")
}

#[test]
fn an_idle_worker_waits_for_the_others_once_most_nodes_have_rebooted() -> Result<(), Violation> {
    let mut lab = Lab::on_nodes(3)?;
    lab.fleet.turn_off(Who::Instrument(1));
    let snapshots = Vec::from_iter(lab.fleet.story.world.nodes.iter().map(|node| node.disk.copy()));
    let key = lab.new_key();
    lab.fleet.story.world.nodes[2].deaf_until = Duration::MAX;
    lab.run(0, key);
    lab.finish()?;
    lab.fleet.turn_off(Who::Instrument(0));
    let world = &mut lab.fleet.story.world;
    (0..2).for_each(|node| world.swap_mirror_disk(node, &snapshots[node]));
    world.nodes[2].deaf_until = Duration::ZERO;
    world.resume(Who::Instrument(1));
    world.boot_later(Who::Instrument(1), 100);
    lab.expect_pause(key, "the fleet's workers seq0")
}

#[test]
fn only_a_reboot_of_most_nodes_waits_for_a_worker_that_is_off() -> Result<(), Violation> {
    let mut lab = Lab::on_nodes(3)?;
    lab.fleet.turn_off(Who::Instrument(0));
    for nodes in [0..1, 1..2, 2..3, 0..3] {
        let is_most = nodes.len() > 1;
        nodes.for_each(|node| lab.fleet.story.world.stop(Who::Node(node), Stop::PowerLoss));
        lab.pass(Duration::from_secs(60))?;
        let key = lab.new_key();
        lab.run(1, key);
        let pauses = lab.fleet.story.world.lab.instruments[1].status().expect("it runs").pauses;
        assert_eq!(pauses.len(), usize::from(is_most));
        for pause in pauses {
            lab.command(1, Command::Resume { pause: Some(pause.id), task: None });
        }
        lab.finish()?;
        lab.expect_start(key, "it did not run")?;
    }
    Ok(())
}

/// The third node keeps an idle worker's link, and never lists the others as down.
#[test]
fn a_quick_reboot_of_most_nodes_needs_nobody_if_every_worker_is_on() -> Result<(), Violation> {
    for nodes in [[0, 1], [0, 2], [1, 2]] {
        let mut lab = Lab::on_nodes(3)?;
        lab.pass(Duration::from_secs(10))?;
        let world = &mut lab.fleet.story.world;
        for node in nodes {
            world.stop(Who::Node(node), Stop::PowerLoss);
            world.boot_later(Who::Node(node), 10);
        }
        lab.pass(Duration::from_secs(5))?;
        let key = lab.new_key();
        lab.run(1, key);
        lab.finish()?;
        lab.expect_start(key, "it did not run")?;
    }
    Ok(())
}

#[test]
fn a_ticket_from_before_a_reboot_of_most_nodes_may_have_been_used() -> Result<(), Violation> {
    let mut lab = Lab::on_nodes(3)?;
    let ttl_ms = FOR_GOOD.as_millis() as u64;
    lab.fleet.edit(ADA, move |edit| edit.enrol("spare", ttl_ms).map(|_| Confirmed::default()))?;
    (0..3).for_each(|node| lab.fleet.story.world.stop(Who::Node(node), Stop::PowerLoss));
    lab.pass(Duration::from_secs(60))?;
    let pauses = lab.fleet.story.world.lab.instruments[1].status().expect("it runs").pauses;
    assert!(pauses[0].waiting_for.as_ref().is_some_and(|why| why.contains("workers spare,")));
    Ok(())
}

impl Lab {
    fn new(fleet: FleetStory) -> Self {
        let (orders, keys, sent_at, doubts, withheld) = Default::default();
        Self { fleet, orders, keys, sent_at, doubts, withheld }
    }

    /// The first worker has run the key and is off, so the second must wait for its owner.
    #[cfg(test)]
    fn expect_pause(&mut self, key: usize, why: &str) -> Result<(), Violation> {
        self.run(1, key);
        (0..120).try_for_each(|_| self.pass(Duration::from_millis(500)))?;
        let status = self.fleet.story.world.lab.instruments[1].status().expect("it runs");
        assert_eq!(status.pauses.len(), 1);
        assert!(status.pauses[0].waiting_for.as_ref().is_some_and(|it| it.contains(why)));
        self.calm()?;
        self.expect_start(key, "it did not run once")
    }

    #[cfg(test)]
    fn on_nodes(count: usize) -> Result<Self, Violation> {
        let mut fleets = (0..).map(|seed| FleetStory::begin(Dice::new(seed), "run: nodes go back"));
        let fits =
            |it: &Result<FleetStory, _>| it.iter().all(|it| it.story.world.nodes.len() == count);
        let fleet = fleets.find(fits).expect("some have so many")?;
        let mut lab = Self::new(fleet);
        lab.join_with_spent_keys()?;
        lab.calm().map(|()| lab)
    }

    fn install(&mut self) -> Result<(), Violation> {
        for at in 0..WORKERS {
            let world = &mut self.fleet.story.world;
            let identity = Arc::new(Identity::generate(&mut world.dice.rng()));
            world.lab.instruments.push(Instrument::new(identity, FakeDisk::new(), SETTINGS.into()));
            world.boot_later(Who::Instrument(at), 50);
        }
        self.calm()
    }

    /// The first worker has run two keys by then, and the second has one of them in its queue.
    fn join_with_spent_keys(&mut self) -> Result<(), Violation> {
        self.install()?;
        let [ran, queued] = [(); 2].map(|()| self.new_key());
        [ran, queued].into_iter().for_each(|key| _ = self.run(0, key));
        self.finish()?;
        if self.fleet.story.world.dice.percent(30) {
            let collected = self.orders.keys().map(|&job| ClientMessage::Delivered(job)).collect();
            self.fleet.story.world.tell_instrument(0, collected);
            for time in [Duration::ZERO, DAY / 12, 9 * DAY] {
                self.fleet.story.world.leap(time);
                self.pass(Duration::from_secs(3))?;
            }
            self.calm()?;
        }
        self.hold_in_queue(1, queued)?;
        for at in self.fleet.story.world.dice.pick(&[[0, 1, 2], [1, 0, 2]]) {
            self.enrol(at)?;
            self.pass(Duration::from_secs(2))?;
        }
        self.command(1, Command::Resume { pause: None, task: None });
        self.finish()
    }

    fn enrol(&mut self, at: usize) -> Result<(), Violation> {
        let ttl_ms = FOR_GOOD.as_millis() as u64;
        self.fleet.edit(ADA, move |edit| {
            let tickets = [(name(at), edit.enrol(&name(at), ttl_ms)?)].into();
            Ok(Confirmed { tickets, ..Confirmed::default() })
        })?;
        let identity = self.fleet.story.world.lab.instruments[at].identity.clone();
        // To the others, that is as if the relay withheld the use of its ticket.
        if at < WORKERS - 1 || self.fleet.story.world.dice.percent(80) {
            self.fleet.join(SHARED, &name(at), identity)?;
        } else {
            self.withheld = Some(at);
        }
        let settings = format!("fleet = '{}'{SETTINGS}", self.fleet.ticket(&name(at)).membership);
        let (config, world) =
            (Config::parse(&settings).expect("valid"), &mut self.fleet.story.world);
        world.lab.instruments[at].settings = settings;
        world.step_instrument(at, |worker, _| worker.handle_config(config));
        Ok(())
    }

    /// With no fault but slow disks, exactly one of those that race runs.
    fn race(&mut self) -> Result<(), Violation> {
        let keys = [(); 6].map(|()| self.new_key());
        for key in keys {
            (0..WORKERS).for_each(|at| _ = self.run(at, key));
            let gap = self.fleet.story.world.dice.millis(1, 30);
            self.pass(gap)?;
        }
        // A withdrawal waits for a commit, and a look does not.
        let world = &mut self.fleet.story.world;
        let until = world.now + Duration::from_secs(2);
        (0..WORKERS).for_each(|at| world[Who::Instrument(at)].slow_disk_until = until);
        self.finish()?;
        keys.into_iter().try_for_each(|key| self.expect_start(key, "all that raced for it lost"))
    }

    /// The first must get its answer without asking again.
    fn send_from_two_processes(&mut self) -> Result<(), Violation> {
        let key = self.new_key();
        let job = self.run(2, key).expect("it has shown a card");
        let (world, request) = (&mut self.fleet.story.world, self.orders[&job].request.clone());
        world.tell_instrument_anew(2, vec![ClientMessage::Submit(request)]);
        world.run_for(Duration::from_secs(10))?;
        let what = "a request that waited for its claim got no answer".into();
        self.is_over(job).then_some(()).ok_or(Violation { promise: Promise::Progress, what })
    }

    /// Whoever hears that a job never started can go elsewhere, whatever becomes of its worker.
    fn cancel_and_switch_off(&mut self) -> Result<(), Violation> {
        let key = self.new_key();
        let job = self.hold_in_queue(0, key)?;
        self.fleet.story.world.weather.lose = 20;
        self.cancel(job);
        self.wait(Duration::from_micros(500), |lab| lab.is_over(job))?;
        self.fleet.story.world.weather.lose = 0;
        self.fleet.turn_off(Who::Instrument(0));
        self.run(1, key);
        self.finish()?;
        self.expect_start(key, "it was cancelled on one worker, and ran on no other")?;
        self.calm()
    }

    /// A worker goes with a job in its queue, whose key an administrator frees. Then it comes back.
    /// One that does not go is not told.
    fn free_a_claim(&mut self, goes: bool) -> Result<(), Violation> {
        let key = self.new_key();
        let queued = self.hold_in_queue(0, key)?;
        if goes {
            self.fleet.turn_off(Who::Instrument(0));
        }
        let early = self.run(1, key).expect("it has shown a card");
        self.wait(Duration::from_millis(50), |lab| lab.is_over(early))?;
        let gone = self.fleet.story.world.lab.instruments[0].identity.address();
        let fleet = self.fleet.ticket(&name(0)).membership.fleet;
        let family = Family::of(&self.key_of(queued));
        self.fleet.edit(ADA, move |edit| {
            let namer = Namer::of(fleet, edit.roster()).expect("it has a founder");
            edit.free(gone, vec![namer.name(family)]).map(|()| Confirmed::default())
        })?;
        let late = self.run(1, key).expect("it has shown a card");
        self.wait(Duration::from_millis(50), |lab| lab.is_over(late))?;
        self.expect_start(key, "an administrator freed it, and it did not run")?;
        self.calm()
    }

    /// A worker goes off at some moment of its claim. Another's job must still get an answer.
    fn outlast_an_intent(&mut self) -> Result<(), Violation> {
        let key = self.new_key();
        self.run(0, key);
        let time = self.fleet.story.world.dice.millis(3, 30);
        self.fleet.story.world.run_for(time)?;
        self.fleet.turn_off(Who::Instrument(0));
        let job = self.run(1, key).expect("it has shown a card");
        self.wait(Duration::from_millis(50), |lab| lab.is_over(job))?;
        self.orders.values_mut().filter(|it| it.key == key).for_each(|it| it.cancel = true);
        self.calm()
    }

    /// A key that has not started, and may not have, is free on any worker that was never sent it.
    fn use_what_is_left(&mut self) -> Result<(), Violation> {
        self.pass(Duration::from_secs(5))?;
        for key in 0..self.keys {
            let verdicts = &self.fleet.story.world.lab.verdicts;
            let orders = Vec::from_iter(self.orders.iter().filter(|(_, it)| it.key == key));
            let is_unused = orders.iter().all(|(job, _)| match &verdicts[job] {
                Verdict::Ended(outcome) => outcome.started == Some(false),
                verdict => !matches!(verdict, Verdict::Unknown(_) | Verdict::Expired(_)),
            });
            let fresh = (0..WORKERS).find(|&at| orders.iter().all(|(_, it)| it.worker != at));
            if let Some(at) = fresh {
                self.run(at, key);
                self.finish()?;
                if is_unused {
                    self.fleet.story.world.report.count("claim: an unused key ran elsewhere");
                    self.expect_start(key, "nobody has it, and it did not run")?;
                }
            }
        }
        Ok(())
    }

    /// Pauses the worker, and returns once it has accepted the job.
    fn hold_in_queue(&mut self, at: usize, key: usize) -> Result<JobId, Violation> {
        self.command(at, Command::Pause { task: None });
        let job = self.run(at, key).expect("it has shown a card");
        let status = |lab: &Self| lab.fleet.story.world.lab.instruments[at].status();
        self.wait(Duration::from_millis(20), |lab| status(lab).is_some_and(|it| it.queued > 0))?;
        self.pass(Duration::from_millis(200)).map(|()| job)
    }

    fn new_key(&mut self) -> usize {
        self.keys += 1;
        self.keys - 1
    }

    fn run(&mut self, worker: usize, key: usize) -> Option<JobId> {
        self.order(worker, key, Action::Run("reagent".into()))
    }

    fn order(&mut self, worker: usize, key: usize, action: Action) -> Option<JobId> {
        let world = &mut self.fleet.story.world;
        let spelling = world.dice.pick(&[
            format!("FC{key}"),
            format!("fc{key}"),
            format!("FC{key}.0"),
            format!("FC{key}.0000"),
        ]);
        let request = world.request_at(worker, action, &spelling)?;
        let job = Request::id(&request);
        tracing::debug!("{job:?} asks worker {worker} for {spelling}");
        self.orders.insert(job, Order { key, worker, request, cancel: false });
        self.send(job);
        Some(job)
    }

    fn cancel(&mut self, job: JobId) {
        self.orders.get_mut(&job).expect("it was made").cancel = true;
        self.send(job);
    }

    fn key_of(&self, job: JobId) -> String {
        let request = sealrun_protocol::codec::decode::<Request>(&self.orders[&job].request.body);
        request.ok().and_then(|it| it.key).expect("it has a key")
    }

    /// To every copy of its worker.
    fn send(&mut self, job: JobId) {
        let (Order { worker, request, cancel, .. }, world) =
            (&self.orders[&job], &mut self.fleet.story.world);
        let kind = if *cancel { ClientMessage::Cancel } else { ClientMessage::Submit };
        for at in (0..world.lab.instruments.len()).filter(|at| at % WORKERS == *worker) {
            world.tell_instrument(at, vec![kind(request.clone())]);
        }
    }

    fn command(&mut self, at: usize, command: Command) {
        self.fleet.story.world.step_instrument(at, |it, now| it.handle_command(0, command, now));
    }

    fn is_over(&self, job: JobId) -> bool {
        self.fleet.story.world.lab.verdicts.contains_key(&job)
    }

    fn finish(&mut self) -> Result<(), Violation> {
        self.wait(Duration::from_millis(50), |lab| lab.orders.keys().all(|&job| lab.is_over(job)))
    }

    fn wait(&mut self, step: Duration, is_done: impl Fn(&Self) -> bool) -> Result<(), Violation> {
        let give_up_at = self.fleet.story.world.now + PATIENCE;
        while !is_done(self) {
            if self.fleet.story.world.now > give_up_at {
                let open = Vec::from_iter(self.orders.keys().filter(|&&job| !self.is_over(job)));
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
    fn pass(&mut self, time: Duration) -> Result<(), Violation> {
        let world = &mut self.fleet.story.world;
        world.run_for(time)?;
        if world.now >= self.sent_at + Duration::from_millis(500) {
            self.sent_at = world.now;
            (0..WORKERS).for_each(|at| world.tell_instrument(at, vec![ClientMessage::Card(0)]));
            let open = Vec::from_iter(self.orders.keys().copied().filter(|&it| !self.is_over(it)));
            open.into_iter().for_each(|job| self.send(job));
            self.answer_for_withheld_ticket();
        }
        if let Some(key) = (0..self.keys).find(|&key| self.starts(key) > 1) {
            let what = format!("the key FC{key} started twice in the fleet");
            return Err(Violation { promise: Promise::P1, what });
        }
        for (job, verdict) in &self.fleet.story.world.lab.verdicts {
            let (Verdict::Claimed(named, address), own) = (verdict, &self.orders[job]) else {
                continue;
            };
            let is_rival = |it: &Order| it.key == own.key && it.worker != own.worker;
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

    /// After a reboot, only the owner can end a wait for it. Each worker notices in its own time.
    fn answer_for_withheld_ticket(&mut self) {
        let has_rebooted = self.fleet.story.world.nodes.iter().any(|node| node.doubt.is_some());
        let Some(withheld) = self.withheld.filter(|_| has_rebooted) else { return };
        let only_it = format!("{WAIT_FOR_MARKS} {}, whose", name(withheld));
        for at in 0..WORKERS {
            for (id, _) in self.pauses(at).into_iter().filter(|(_, why)| why.starts_with(&only_it))
            {
                self.command(at, Command::Resume { pause: Some(id), task: None });
            }
        }
    }

    /// Each one's ID, and what it waits for.
    fn pauses(&self, at: usize) -> Vec<(String, String)> {
        let status = self.fleet.story.world.lab.instruments[at].status();
        let pauses = status.into_iter().flat_map(|it| it.pauses);
        pauses.map(|it| (it.id, it.waiting_for.unwrap_or_default())).collect()
    }

    fn starts(&self, key: usize) -> usize {
        let starts = self.fleet.story.world.lab.starts.iter();
        starts.filter(|(job, _)| self.orders[job].key == key).count()
    }

    fn expect_start(&self, key: usize, or: &str) -> Result<(), Violation> {
        let what = format!("the key FC{key}: {or}");
        if self.starts(key) == 1 {
            Ok(())
        } else {
            Err(Violation { promise: Promise::Truth, what })
        }
    }

    /// The owner stops the copy, releases the original if it is fenced, and ends the pauses that
    /// the owner or a fault has given cause for. A wait for workers that are on must end by itself.
    fn calm(&mut self) -> Result<(), Violation> {
        self.fleet.story.end_faults();
        let world = &mut self.fleet.story.world;
        if let Some(copy) =
            world.lab.instruments.get_mut(WORKERS).filter(|it| !it.settings.is_empty())
        {
            (copy.is_fenced, copy.settings) = (true, String::new());
            [0, WORKERS].into_iter().for_each(|at| world.stop(Who::Instrument(at), Stop::Kill));
            let original = &mut world.lab.instruments[0];
            if std::mem::take(&mut original.is_fenced) {
                sealrun_journal::release(&mut original.disk).expect("the disk is sound");
                original.disk.kill(0);
            }
        }
        world.everyone().into_iter().for_each(|who| world.boot_later(who, 100));
        world.lab.instruments.iter_mut().for_each(|it| it.card = None);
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
            for (id, why) in self.pauses(at) {
                if !has_rebooted {
                    let what = format!("no fault explains the pause of worker {at}: {id} {why}");
                    return Err(Violation { promise: Promise::Progress, what });
                }
                if !why.starts_with(WAIT_FOR_MARKS) {
                    self.command(at, Command::Resume { pause: Some(id), task: None });
                }
            }
        }
        self.finish()?;
        let what = "no node says that the next disk can go";
        self.fleet.wait_until(what, FleetStory::are_nodes_level)?;
        if has_rebooted {
            self.pass(TIME_TO_NOTICE)?;
        }
        self.wait(Duration::from_millis(100), |lab| {
            (0..WORKERS).all(|at| lab.pauses(at).is_empty())
        })
    }
}

fn name(worker: usize) -> String {
    format!("seq{worker}")
}
