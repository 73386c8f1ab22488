//! Runs in which jobs share input files.
//!
//! From its receipt until it starts, a job's inputs must be whole on a quorum, whatever is deleted
//! or evicted meanwhile. In a calm no byte is sent twice, and in the end nothing is left.

#[cfg(test)]
mod scripted;

use super::{DAY, Story, TASKS, faults::Fault, questions::require};
use crate::{
    Promise, Report, Violation,
    dice::Dice,
    world::{PIECE_SENT, PIECE_UPLOADED, Site, Sizes, Stop, Who, World, blob_of, inputs_of},
};
use sealrun_client::core::Draft;
use sealrun_protocol::{
    JobId, Secret,
    blob::Shape,
    job::{Blob, Payload},
    message::ClientMessage,
    quorum,
};
use sealrun_transfer::{answer::ReadPieces, pieces::covers};
use sealrun_worker::Command;
use std::time::Duration;

/// Their contents and pieces. The last is too large to be pushed.
const REFERENCES: [(u64, u32); 3] = [(1, 1), (2, 3), (3, 20)];
/// So many pieces are sent again if they overtake the order that lets a mirror take them.
const FIRST_WINDOW: u64 = 16;
const SETTLE: Duration = Duration::from_secs(5);

struct Lab {
    story: Story,
    jobs: Vec<(JobId, Vec<Blob>)>,
}

/// Sometimes a reference that other jobs have too, beside so many new pieces.
pub fn any_inputs(dice: &mut Dice, pieces: u32) -> Payload {
    match dice.below(3) {
        0 => blob_of(Secret(dice.rng().bytes()), pieces),
        at => inputs_of(&[REFERENCES[at - 1], (dice.u64(), pieces)]),
    }
}

pub fn tell(mut dice: Dice) -> Result<Report, Violation> {
    let nodes = dice.pick(&[1, 3, 3, 3]);
    let mut lab = Lab::new(dice, nodes)?;
    lab.story.world.report.count("run: with shared inputs");
    for _ in 0..2 {
        lab.storm()?;
        if lab.story.world.dice.percent(30) {
            lab.story.has_lost_a_disk = true;
            lab.story.world.install(0, Site::empty());
        }
        lab.story.calm()?;
    }
    lab.send_a_reference_once()?;
    // A broken upload's week begins anew at each start of the worker.
    lab.story.world.leap(8 * DAY);
    lab.story.calm()?;
    lab.story.world.leap(2 * DAY);
    lab.story.world.run_for(12 * SETTLE)?;
    let kept = lab.jobs.iter().find(|(_, blobs)| blobs.iter().any(|it| lab.is_anywhere(it)));
    require(kept.is_none(), Promise::Custody, format!("an input is kept for good: {kept:?}"))?;
    Ok(lab.story.world.report)
}

impl Lab {
    fn new(dice: Dice, nodes: usize) -> Result<Self, Violation> {
        let mut world = World::new(dice, nodes, format!("slots = 2\n{TASKS}"));
        world.set_output_sizes(Sizes { percent: 0, pieces: Vec::new() });
        if world.dice.percent(50) {
            world.nodes.iter().for_each(|node| node.disk.allow_links());
        }
        let mut story = Story::new(world, false);
        story.calm()?;
        Ok(Self { story, jobs: Vec::new() })
    }

    /// The task `slow` is paused, so its jobs pin what the others' have finished with.
    fn storm(&mut self) -> Result<(), Violation> {
        use Fault::*;
        self.pause()?;
        self.story.world.weather = self.story.choose_weather();
        for _ in 0..30 {
            let dice = &mut self.story.world.dice;
            let files = [dice.pick(&REFERENCES), (dice.u64(), dice.pick(&[1, 2, 18]))];
            let (task, leave) = (dice.pick(&["quick", "quick", "slow"]), dice.percent(30));
            let faults =
                [StopAny, StopWorker, Trap, FillDisk, FailWrite, CutMirror, Replay, SlowDisk];
            let (fault, gap) = (dice.pick(&faults), dice.millis(1, 800));
            match (dice.below(10), dice.any(self.jobs.iter().map(|it| it.0))) {
                (0..3, _) => self.story.cause(fault),
                (3..5, Some(job)) => self.delete(job),
                _ => _ = self.submit(task, &files, leave),
            }
            self.story.world.run_for(gap)?;
            self.check_pins()?;
        }
        Ok(())
    }

    fn send_a_reference_once(&mut self) -> Result<(), Violation> {
        let reference = (self.story.world.dice.u64(), 40);
        let mut jobs = Vec::new();
        for expected in [42, 2, 2] {
            self.story.world.run_for(3 * SETTLE)?;
            let (before, own) = (self.sent(), (self.story.world.dice.u64(), 2));
            jobs.extend(self.submit("quick", &[reference, own], false));
            self.story.calm()?;
            let sent = [0, 1].map(|at| self.sent()[at] - before[at]);
            let what =
                format!("for {expected} new pieces, the client and the worker sent {sent:?}");
            require(sent[0] <= expected + FIRST_WINDOW && sent[1] == 0, Promise::Progress, what)?;
            if self.story.world.dice.percent(30) {
                self.story.world.stop(Who::Copy(0), Stop::PowerLoss);
            }
        }
        self.story.calm()?;
        jobs.iter().for_each(|&job| self.delete(job));
        self.story.world.run_for(SETTLE)?;
        let mut blobs = self.jobs.iter().filter(|it| jobs.contains(&it.0)).flat_map(|it| &it.1);
        let what = "an input outlasts the deletion of all its jobs".to_string();
        require(!blobs.any(|it| self.is_anywhere(it)), Promise::Access, what)
    }

    fn check_pins(&self) -> Result<(), Violation> {
        let world = &self.story.world;
        let Some(book) = world.clients[0].book() else { return Ok(()) };
        for (job, blobs) in &self.jobs {
            let is_queued = book.job(*job).is_some_and(|it| it.receipt.is_some())
                && !world.checker.has_run(*job)
                && book.job(*job).and_then(|it| it.task()) == Some("slow")
                && world.checker.outcome(*job).is_none();
            let is_safe =
                || blobs.iter().all(|it| self.holders(it) >= quorum::size(world.nodes.len()));
            require(
                !is_queued || is_safe(),
                Promise::P6,
                format!("no quorum has the inputs of {job:?}"),
            )?;
        }
        Ok(())
    }

    fn pause(&mut self) -> Result<(), Violation> {
        self.story.order(&Command::Pause { task: Some("slow".into()) }).map(drop)
    }

    fn submit(&mut self, task: &str, files: &[(u64, u32)], leave: bool) -> Option<JobId> {
        let draft = Draft { inputs: Some(inputs_of(files)), leave, ..self.story.draft(task) };
        let world = &mut self.story.world;
        let job = *world.is_awake(Who::Client(0)).then(|| world.submit(0, vec![draft]))?.first()?;
        self.jobs.push((job, world.clients[0].book()?.job(job)?.inputs()?.0.blobs()));
        Some(job)
    }

    fn delete(&mut self, job: JobId) {
        self.story.world.checker.note_release(job, true);
        self.story.world.query(0, ClientMessage::Delete(job));
    }

    /// By clients, and by the worker.
    fn sent(&self) -> [u64; 2] {
        let counts = &self.story.world.report.counts;
        [PIECE_UPLOADED, PIECE_SENT].map(|name| counts.get(name).copied().unwrap_or(0))
    }

    /// After a loss of power.
    fn holders(&self, blob: &Blob) -> usize {
        let (world, all) = (&self.story.world, 0..Shape { len: blob.len }.pieces());
        let held = (0..world.nodes.len()).map(|node| world.durable_on_mirror(node, blob.id).held());
        held.filter(|held| covers(held, all.clone())).count()
    }

    fn is_anywhere(&self, blob: &Blob) -> bool {
        let world = &self.story.world;
        let on_mirrors = (0..world.nodes.len()).map(|node| world.durable_on_mirror(node, blob.id));
        let mut sites = world.copies.iter().flatten().map(|copy| copy.site.disk.folder("blobs"));
        sites.any(|folder| folder.open(&blob.id.to_string()).is_ok())
            || on_mirrors.into_iter().any(|stored| !stored.held().is_empty())
    }
}
