//! All that was confirmed of a worker that is away: results, left jobs and cancels, a deletion and a
//! revocation. Each is often on a bare majority, and no client is on to make up for its loss.

use super::{Absence, SECOND, Told, require};
use crate::{
    Promise,
    story::Story,
    world::{CLIENTS, Served, Taken, Who, blob_of},
};
use sealrun_client::core::{Draft, Entry};
use sealrun_protocol::{JobId, Secret, mailbox::Name, message::ClientMessage};
use sealrun_worker::{Command, machine::Activity};
use std::{mem, time::Duration};

pub const OWNER: usize = 0;
pub const GUEST: usize = CLIENTS - 1;
/// A worker that is idle for this long has asked every mirror for what was left.
const READING_TAKES: Duration = Duration::from_secs(15);
const DEPOSITS_TAKE: Duration = Duration::from_secs(12);

#[derive(Default)]
pub struct Estate {
    pub results: Vec<JobId>,
    /// Results that no mirror may serve to that client.
    taken: Vec<(usize, JobId)>,
    /// Accepted, and held back by a pause.
    pub queued: Vec<JobId>,
    pub left: Vec<JobId>,
    cancelled: Vec<JobId>,
}

impl Absence {
    pub(super) fn build_an_estate(&mut self) -> Told {
        self.world().change_grant(0, Some(Vec::new()));
        self.run_for(SECOND)?;
        self.story.ask(GUEST, &ClientMessage::Tasks)?;
        if self.dice().percent(20) {
            self.story.lengthen_log()?;
        }
        let (guests, mut owners) = (self.run_reagents(GUEST)?, self.run_reagents(OWNER)?);
        self.run_for(DEPOSITS_TAKE)?;
        self.take_snapshots();
        self.story.back_up();
        self.often_deafen_a_member();
        if let Some(job) = owners.pop() {
            self.story.take(Command::GiveUp { job }, Taken::Result(job))?;
            self.estate.taken.push((OWNER, job));
        }
        let guest = self.world().clients[GUEST].user.address();
        self.story.take(Command::Revoke { name: "guest".into() }, Taken::Grant(guest))?;
        self.estate.taken.extend(guests.into_iter().map(|job| (GUEST, job)));
        let latest = self.run_reagents(OWNER)?;
        if self.dice().percent(50) {
            self.run_for(DEPOSITS_TAKE)?;
            owners.extend(latest);
        }
        self.estate.results.extend(owners);
        if self.dice().percent(50) {
            self.story.order(&Command::Pause { task: None })?;
            let drafts = vec![self.reagent(), self.reagent()];
            self.estate.queued = self.world().submit(OWNER, drafts);
            self.run_for(SECOND)?;
        }
        Ok(())
    }

    /// Returns the jobs that have results.
    pub(super) fn run_reagents(&mut self, client: usize) -> Told<Vec<JobId>> {
        let drafts = (0..3).map(|_| self.reagent()).collect();
        let mut jobs = self.world().submit(client, drafts);
        self.story.wait_for(Story::open_work)?;
        let checker = &self.story.world.checker;
        jobs.retain(|&job| checker.outcome(job).is_some_and(|it| it.output.is_some()));
        Ok(jobs)
    }

    /// Ends with every client off.
    pub(super) fn leave_jobs(&mut self) -> Told {
        let drafts = (0..self.dice().below(4)).map(|_| self.reagent_to_leave()).collect();
        let mut left = self.world().submit(OWNER, drafts);
        self.hand_in(&left)?;
        let (dice, mut cancelled) =
            (&mut self.story.world.dice, mem::take(&mut self.estate.queued));
        cancelled.truncate(1);
        cancelled.extend(left.extract_if(.., |_| dice.percent(30)));
        cancelled.iter().for_each(|&job| self.world().cancel(OWNER, job));
        self.hand_in(&cancelled)?;
        (self.estate.left, self.estate.cancelled) = (left, cancelled);
        (0..CLIENTS).for_each(|client| self.world().switch_off(Who::Client(client)));
        Ok(())
    }

    /// Its user waits only briefly, so it may or may not be confirmed.
    pub(super) fn leave_a_job_meanwhile(&mut self) -> Told {
        self.world().switch_on(Who::Client(OWNER));
        self.run_for(SECOND / 5)?;
        let draft = self.reagent_to_leave();
        let job = self.world().submit(OWNER, vec![draft]).pop();
        self.run_for(2 * SECOND)?;
        let confirmed = job.filter(|&job| self.entry(job).is_some_and(|it| it.left));
        self.estate.left.extend(confirmed);
        self.world().switch_off(Who::Client(OWNER));
        Ok(())
    }

    /// Call it at an all-clear.
    pub(super) fn check_estate(&mut self) -> Told {
        let world = &self.story.world;
        let mirrors = Vec::from_iter(self.nodes().iter().map(|&node| world.nodes[node].address));
        for owed in world.checker.owed_blobs(world.now) {
            let (job, copies) = (owed.job, self.story.copies_on_mirrors(&owed, &mirrors));
            let what = format!("all is clear with the result of {job:?} on {copies} mirrors");
            require(copies >= 2, Promise::Custody, what)?;
        }
        // Reads take time, in which a false all-clear could come true.
        let logs = Vec::from_iter(self.nodes().into_iter().map(|node| world.logs_on(node)));
        if self.dice().percent(40) {
            self.read_estate()?;
        }
        // A holder that is behind a deletion serves nothing, so this looks at the disks themselves.
        for job in &self.estate.results {
            let Some(end) = self.story.world.access.result_ends.get(job) else { continue };
            let has_it = |(_, bytes): &(_, Vec<u8>)| bytes.windows(end.len()).any(|it| it == end);
            let copies = logs.iter().filter(|files| files.iter().any(has_it)).count();
            let what = format!("all is clear with the small result of {job:?} on {copies} disks");
            require(copies >= 2, Promise::Custody, what)?;
        }
        Ok(())
    }

    pub(super) fn read_estate(&mut self) -> Told {
        let Self { story: Story { world, .. }, estate, .. } = self;
        let owner = world.clients[OWNER].user.clone();
        let blobs = estate.results.iter().filter(|&&job| world.blob_of_job(job).is_some());
        let mut owed = Vec::from_iter(blobs.copied().map(Served::Blob));
        owed.extend(estate.results.iter().copied().map(Served::Deposit));
        owed.push(Served::Backup(owner.address()));
        world.access.served.clear();
        // A set that is being handed over serves nobody.
        for _ in 0..20 {
            let results = estate.results.iter().map(|&job| (OWNER, job));
            for (client, job) in results.chain(estate.taken.iter().copied()) {
                let user = world.clients[client].user.clone();
                world.search_for(&user, vec![(Name::Outcome(job), job)]);
                world.pull_from_all(&user, job);
            }
            world.ask_for_backups(&owner);
            world.run_for(SECOND)?;
            owed.retain(|it| !world.access.served.contains(it));
            if owed.is_empty() {
                break;
            }
        }
        require(owed.is_empty(), Promise::Custody, format!("no mirror serves {owed:?}"))
    }

    /// The worker is back, and does what was left before any client is.
    pub(super) fn settle_estate(&mut self) -> Told {
        let mut busy_at = self.world().now;
        self.wait(|it| {
            let world = it.world();
            (0..2).for_each(|copy| world.end_a_pause(copy));
            let statuses = Vec::from_iter((0..2).filter_map(|copy| world.status(copy)));
            let mut serving = statuses.iter().filter(|it| it.state == Activity::Serving);
            if !serving.any(|it| it.queued + it.running == 0 && it.journal.waiting_for.is_none()) {
                busy_at = world.now;
            }
            (world.now < busy_at + READING_TAKES).then(|| format!("it stays busy: {statuses:?}"))
        })?;
        let (world, estate) = (&mut self.story.world, &mut self.estate);
        if let Some(heir) = world.copies[1].as_ref().map(|it| it.site.copy()) {
            world.remove_copy(1);
            world.install(0, heir);
        }
        for job in mem::take(&mut estate.cancelled) {
            let what = format!("job {job:?} started although its cancel was left");
            require(!world.checker.has_run(job), Promise::P4, what)?;
        }
        let back_ms = world.clock(super::WORKER).wall_ms;
        (0..CLIENTS).for_each(|client| world.switch_on(Who::Client(client)));
        self.story.has_lost_a_disk = true;
        self.story.calm()?;
        for job in mem::take(&mut self.estate.left) {
            let receipt = self.entry(job).and_then(|entry| entry.receipt.as_ref());
            let was_read = receipt.is_some_and(|it| it.statement.time_ms <= back_ms);
            require(was_read, Promise::Custody, format!("job {job:?} was left, and then lost"))?;
        }
        Ok(())
    }

    fn hand_in(&mut self, jobs: &[JobId]) -> Told {
        self.often_deafen_a_member();
        self.wait(|it| {
            let open = jobs.iter().find(|&&job| !it.entry(job).is_some_and(Entry::is_handed_over));
            open.map(|&job| {
                format!("{job:?} is not left: {:?}", it.entry(job).map(|it| it.not_left))
            })
        })?;
        self.mend_nodes();
        Ok(())
    }

    fn often_deafen_a_member(&mut self) {
        let (members, world) = (self.members(), self.world());
        if world.dice.percent(60) {
            let node = world.dice.pick(&members);
            tracing::debug!("node {node} hears nothing");
            world.nodes[node].deaf_until = Duration::MAX;
        }
    }

    pub(super) fn reagent(&mut self) -> Draft {
        let draft = self.story.draft("reagent");
        Draft { key: Some(format!("FC-{}", self.story.drafts)), ..draft }
    }

    pub(super) fn reagent_to_leave(&mut self) -> Draft {
        let dice = self.dice();
        let inputs = dice.percent(40).then(|| blob_of(Secret(dice.rng().bytes()), 2));
        Draft { leave: true, inputs, ..self.reagent() }
    }

    pub(super) fn entry(&self, job: JobId) -> Option<&Entry> {
        self.story.world.clients[OWNER].book()?.job(job)
    }
}
