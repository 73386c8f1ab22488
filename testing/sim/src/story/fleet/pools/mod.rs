//! The users' worker is a pool of three members. It must keep every promise that a worker makes.

#[cfg(test)]
mod scripted;
mod sets;
mod storm;

use super::{ADA, BOB, FOR_GOOD, FleetStory, GROUP, SHARED, WORKER};
use crate::{
    Promise, Report, Violation,
    dice::Dice,
    story::{
        Story, TASKS,
        needs::{MACHINES, SIZED},
        pipelines::JOIN,
    },
    world::{CLIENTS, Confirmed, MEMBERS, SPARE, Site, Sizes, Stop, Who, World},
};
use sealrun_protocol::{Identity, fleet::Grant};
use std::{sync::Arc, time::Duration};
use storm::Harm;

const POOL: &str = "cpu";
/// The fleet's first worker, which is its coordinator too.
const HOST: usize = MEMBERS.start;
/// A worker asks its mirrors about every blob, and reads the roster, at least this often.
const ROUNDS: Duration = Duration::from_secs(600);

type Told<T = ()> = Result<T, Violation>;

struct PoolStory {
    fleet: FleetStory,
    /// Of the pool and of its members.
    backups: Vec<Site>,
    /// Of the roster, since the last calm.
    has_edits: bool,
    /// A node's disk was lost when drains may have made it a sole mirror, which is a gap.
    may_have_gap: bool,
}

pub fn tell(dice: Dice) -> Told<Report> {
    go_on(PoolStory::begin(dice, &[1, 2, 4])?, small_results())
}

/// Some results leave their members as trees, while their tasks run.
pub fn tell_with_trees(dice: Dice) -> Told<Report> {
    let mut pool = PoolStory::begin(dice, &[1, 2, 4])?;
    let world = pool.world();
    world.report.count("run: a pool with instruments");
    (world.instrument_time, world.in_place_percent) = (world.dice.millis(1000, 4000), 10);
    go_on(pool, Sizes { percent: 10, pieces: vec![1, 161, 225] })
}

pub fn tell_with_needs(dice: Dice) -> Told<Report> {
    let change = |it: &mut World| (it.has_needs, it.times_runs) = (true, true);
    let mut pool = PoolStory::begin_with(dice, &[2, 4, 8], change)?;
    pool.allow_urgent(GROUP)?;
    go_on(pool, small_results())
}

fn small_results() -> Sizes {
    Sizes { percent: 40, pieces: vec![0, 1, 1, 2, 3] }
}

fn go_on(mut pool: PoolStory, sizes: Sizes) -> Told<Report> {
    pool.world().set_output_sizes(sizes);
    for _ in 0..2 {
        let harm = pool.world().dice.pick(&[Harm::None, Harm::OneDisk, Harm::OneDisk]);
        pool.storm(harm)?;
        if pool.world().dice.percent(20) {
            pool.leave_one_off_for_weeks()?;
        }
        if std::mem::take(&mut pool.may_have_gap) {
            pool.vouch_for_the_roster()?;
        }
        pool.calm()?;
        pool.story().judge_takers()?;
        if pool.world().dice.percent(40) {
            pool.story().pass_days()?;
        }
    }
    pool.calm()?;
    pool.story().audit()?;
    if pool.world().dice.percent(60) {
        pool.cancel_a_sweep()?;
    }
    if pool.world().dice.percent(35) {
        pool.storm(Harm::Gap)?;
        pool.vouch_for_the_roster()?;
        pool.calm()?;
        pool.world().checker.note_end_of_gap();
        pool.storm(Harm::PastGap)?;
        pool.calm()?;
    }
    Ok(pool.fleet.story.world.report)
}

impl PoolStory {
    /// Each member has one of these numbers of slots.
    fn begin(dice: Dice, slots: &[usize]) -> Told<Self> {
        Self::begin_with(dice, slots, |_| ())
    }

    fn begin_with(dice: Dice, slots: &[usize], change: fn(&mut World)) -> Told<Self> {
        let mut fleet = FleetStory::with_laptops(dice, "run: a pool")?;
        change(&mut fleet.story.world);
        // A worker that begins in a fleet has only the roster's users.
        fleet.story.world.fleet.laptops[ADA].identity = fleet.story.world.clients[0].user.clone();
        fleet.story.world.has_pipelines = true;
        fleet.set_up()?;
        fleet.edit(ADA, |edit| edit.allow(Grant::of_all("ada")).map(|()| Confirmed::default()))?;
        let mut pool = Self { fleet, backups: Vec::new(), has_edits: false, may_have_gap: false };
        MEMBERS.into_iter().try_for_each(|member| pool.install(member, slots))?;
        pool.set_members(MEMBERS);
        pool.fleet.wait_for_laptops()?;
        // A worker reads the roster as it starts. The other members must find out by themselves.
        pool.world().stop(Who::Copy(HOST), Stop::Kill);
        pool.fleet.wait_until("the host does not run its pool", |fleet| {
            let world = &mut fleet.story.world;
            world.take_pool_from(HOST).map(|ticket| world.run_pool(&ticket)).is_some()
        })?;
        pool.calm().map(|()| pool)
    }

    fn story(&mut self) -> &mut Story {
        &mut self.fleet.story
    }

    fn world(&mut self) -> &mut World {
        &mut self.fleet.story.world
    }

    fn enrol(&mut self, member: usize) -> Told<Arc<Identity>> {
        self.fleet.edit(ADA, move |edit| {
            let ticket = edit.enrol(&name(member), FOR_GOOD.as_millis() as u64)?;
            Ok(Confirmed { tickets: [(name(member), ticket)].into(), ..Confirmed::default() })
        })?;
        let identity = Arc::new(Identity::generate(&mut self.world().dice.rng()));
        self.fleet.join(SHARED, &name(member), identity.clone()).map(|()| identity)
    }

    fn install(&mut self, member: usize, slots: &[usize]) -> Told {
        let identity =
            if member == HOST { self.world().worker.clone() } else { self.enrol(member)? };
        let membership = self.fleet.ticket(&name(member)).membership;
        let slots = self.world().dice.pick(slots);
        let mut settings =
            format!("fleet = '{membership}'\nslots = {slots}\n{TASKS}{JOIN}{MARATHON}");
        if self.world().has_needs {
            settings.extend([SIZED, MACHINES[member - MEMBERS.start]]);
        }
        self.world().install_member(member, identity, settings);
        Ok(())
    }

    fn set_members(&mut self, members: impl Iterator<Item = usize>) {
        self.has_edits = true;
        let (names, world) = (Vec::from_iter(members.map(name)), self.world());
        let host = world.member_at(HOST).expect("it is enrolled").public().clone();
        world.edit_roster(ADA, move |edit| {
            edit.set_pool(POOL, &names, &host).map(|()| Confirmed::default())
        });
    }

    fn allow_the_guest(&mut self, is_allowed: bool) {
        self.has_edits = true;
        self.world().edit_roster(ADA, move |edit| {
            match is_allowed {
                true => edit.allow(Grant::of_all(GROUP))?,
                false => edit.disallow(GROUP, None)?,
            }
            Ok(Confirmed::default())
        });
    }

    fn allow_urgent(&mut self, to: &'static str) -> Told {
        self.fleet.edit(ADA, move |edit| edit.allow_urgent(to).map(|()| Confirmed::default()))?;
        self.spread_edits()
    }

    /// Each administrator runs `sealrun fleet status`, as workers ask once their mirrors are lost.
    fn vouch_for_the_roster(&mut self) -> Told {
        self.story().end_faults();
        self.world().everyone().into_iter().for_each(|who| self.world().switch_on(who));
        let had_edits = self.has_edits;
        for admin in [BOB, ADA, BOB] {
            self.spread_edits()?;
            self.fleet.edit(admin, |_| Ok(Confirmed::default()))?;
        }
        self.spread_edits()?;
        // The guest may be revoked, until the calm.
        self.has_edits = had_edits;
        Ok(())
    }

    fn spread_edits(&mut self) -> Told {
        self.has_edits = false;
        self.fleet.wait_for_laptops()?;
        self.world().leap(ROUNDS);
        self.world().run_for(Duration::from_secs(5))
    }

    fn back_up(&mut self) {
        let world = &self.fleet.story.world;
        self.backups.extend(world.installed().map(|copy| world.site(copy).copy()));
    }

    /// Every job gets its outcome, and every large result that is owed is fetched.
    fn calm(&mut self) -> Told {
        tracing::debug!("calm");
        self.story().end_faults();
        let world = self.world();
        if let Some(clone) = world.member_at(SPARE).map(|it| it.address()) {
            world.remove_copy(SPARE);
            let is_original =
                |&it: &usize| world.member_at(it).is_some_and(|it| it.address() == clone);
            let original = MEMBERS.into_iter().find(is_original).expect("it has one");
            world.stop(Who::Copy(original), Stop::Kill);
        }
        world.everyone().into_iter().for_each(|who| world.switch_on(who));
        self.story().keep_one_copy()?;
        self.fleet.wait_for_laptops()?;
        if self.has_edits {
            self.allow_the_guest(true);
            self.spread_edits()?;
        }
        let story = self.story();
        story.wait_for(Story::open_work).inspect_err(|_| {
            MEMBERS.for_each(|it| tracing::debug!("member {it}: {:?}", story.world.status(it)))
        })?;
        story.wait_for(|story| {
            let members = story.world.status(story.only_copy()).and_then(|it| it.members);
            let answers = |member| serde_json::json!(member)["answers"] == true;
            let all_answer =
                members.as_ref().is_some_and(|it| it.len() > 1 && it.iter().all(answers));
            (!all_answer).then(|| "the pool does not hear its members".into())
        })?;
        story.run_a_new_job()?;
        story.wait_for(|story| {
            let mut all = Vec::from_iter(story.world.installed()).into_iter();
            all.find_map(|copy| Some(format!("{copy}: {}", story.lagging_mirrors_of(copy)?)))
        })?;
        if std::mem::take(&mut story.has_lost_a_disk) {
            story.world.leap(ROUNDS);
            story.world.run_for(Duration::from_secs(5))?;
        }
        self.fleet.wait_until("the nodes do not get level", FleetStory::are_nodes_level)?;
        self.back_up();
        self.fetch_what_is_owed()
    }

    fn fetch_what_is_owed(&mut self) -> Told {
        let world = self.world();
        (0..CLIENTS).for_each(|client| world.abandon_downloads(client));
        let mirrors = Vec::from_iter(world.nodes.iter().map(|node| node.address));
        let give_up_at = world.now + Duration::from_secs(180);
        for owed in world.checker.owed_blobs(give_up_at) {
            let is_its = |&it: &usize| world.clients[it].user.address() == owed.user;
            let client = (0..CLIENTS).find(is_its).unwrap_or(CLIENTS - 1);
            world.download(client, &owed.blob, &mirrors);
            while !world.has_downloaded(client, owed.blob.id) {
                if world.now > give_up_at {
                    let what = format!("nobody serves the result of job {:?}", owed.job);
                    return Err(Violation { promise: Promise::Custody, what });
                }
                world.run_for(Duration::from_millis(10))?;
            }
        }
        Ok(())
    }
}

const MARATHON: &str =
    r#"tasks.marathon = { command = ["/marathon", "{n}"], params.n = { type = "int" } }"#;

fn name(member: usize) -> String {
    if member == HOST { WORKER.into() } else { format!("node{member}") }
}
