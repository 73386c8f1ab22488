//! Runs with real files: a user's folder reaches a task, and the task's folder reaches the user.
//!
//! Whatever befalls the worker, each file that a task wrote must be delivered whole, or kept whole.

mod saving;

use super::{Story, TASKS, faults::Fault, questions::require};
use crate::{
    Promise, Report, Violation,
    dice::Dice,
    tree::{Node, Tree, noise},
    world::{Plan, RealFiles, Sizes, Stop, Who, World},
};
use sealrun_archive::Inputs;
use sealrun_client::{
    core::Draft,
    transfers::{
        packing::{self, Packed},
        spool::Spool,
    },
};
use sealrun_protocol::{
    JobId, Rng,
    message::{ClientMessage, Stream},
};
use sealrun_transfer::{segment::Sealer, stored::Stored};
use std::time::Duration;

pub fn tell(mut dice: Dice) -> Result<Report, Violation> {
    let task = "tasks.files = { command = ['/files', '{reads}'], params.reads.type = 'file' }";
    let nodes = dice.pick(&[1, 3]);
    let mut world = World::new(dice, nodes, format!("slots = 2\n{TASKS}{task}"));
    world.report.count("run: with real files");
    world.files = Some(RealFiles::new());
    world.set_output_sizes(Sizes { percent: 0, pieces: Vec::new() });
    let mut story = Story::new(world, false);
    story.calm()?;
    // A result of over 16 MiB is sealed in place.
    let large: [&[usize]; 3] = [&[], &[5_000_000], &[13_000_000, 4_000_000]];
    for sizes in [&[][..], &[300_000, 70_000], story.world.dice.pick(&large)] {
        let (job, plan) = story.send_files(sizes);
        story.harass(job)?;
        story.calm()?;
        story.check_delivery(job, &plan)?;
    }
    Ok(story.world.report)
}

impl Story {
    fn send_files(&mut self, sizes: &[usize]) -> (JobId, Plan) {
        let dice = &mut self.world.dice;
        let input_sizes = dice.pick(&[&[][..], &[200_000]]);
        let (inputs, mut outputs) = (Tree::random(input_sizes, dice), Tree::random(sizes, dice));
        let first = outputs.0.keys().next().cloned().filter(|_| dice.percent(50));
        outputs.0.extend(first.map(|first| ("latest".into(), Node::Link(first))));
        let plan = Plan { inputs, stdout: noise(dice.pick(&[0, 40, 4000]), dice), outputs };
        let number = self.drafts;
        let folder = self.files().path("sent", number).join("sample");
        plan.inputs.write(&folder).expect("room for files");
        let inputs = Inputs::scan([("reads".into(), folder.clone())].into()).expect("plain files");
        let Packed { payload, plain } = self.pack(&inputs).expect("nothing changes them");
        let draft = Draft {
            params: [("reads".into(), Inputs::value("reads", &folder))].into(),
            files: vec!["reads".into()],
            plain_inputs: plain,
            inputs: Some(payload),
            ..self.draft("files")
        };
        let job = self.world.submit(0, vec![draft])[0];
        self.files().plans.insert(job, plan.clone());
        (job, plan)
    }

    /// Its spool is on the fake disk.
    fn pack(&mut self, inputs: &Inputs) -> Result<Packed, sealrun_archive::Error> {
        if let Some(packed) = packing::inline(inputs)? {
            return Ok(packed);
        }
        let client = &self.world.clients[0];
        let sealer = Sealer::for_inputs(&client.user, self.world.worker.address());
        let spool = client.disk.folder("spool");
        let claim = Spool::new(spool.clone()).claim(&mut Rng::seeded(0));
        let packed = packing::seal(inputs, &sealer, &claim)?;
        for id in packed.payload.blob_ids() {
            self.files().spools.insert(id, Stored::in_folder(spool.clone(), id, |_| {}));
        }
        Ok(packed)
    }

    /// Now and then the worker dies while it packs.
    fn harass(&mut self, job: JobId) -> Result<(), Violation> {
        let percent = self.world.dice.pick(&[0, 3, 10]);
        for _ in 0..60 {
            if self.world.checker.outcome(job).is_some() {
                break;
            }
            let world = &mut self.world;
            world.abandon_queries(0);
            world.query(0, ClientMessage::Log(job, Stream::Stdout, 0));
            if world.dice.percent(percent) {
                let fault = world.dice.pick(&[Fault::StopWorker, Fault::Trap, Fault::HangUp]);
                self.cause(fault);
            }
            self.world.run_for(Duration::from_millis(25))?;
        }
        self.world.stop(Who::Client(0), Stop::Kill);
        Ok(())
    }

    fn check_delivery(&mut self, job: JobId, plan: &Plan) -> Result<(), Violation> {
        if !self.world.checker.has_run(job) {
            return Ok(());
        }
        let result = self.world.checker.outcome(job).and_then(|it| it.output.clone());
        let (stdout, delivered) =
            result.map(|it| self.save(job, &it)).transpose()?.unwrap_or_default();
        let kept = Tree::read(&self.files().path("kept", job).join("out")).expect("a folder");
        let has = |tree: &Tree, (path, node)| tree.0.get(path) == Some(node);
        let is_genuine =
            stdout == plan.stdout && delivered.0.iter().all(|it| has(&plan.outputs, it));
        require(is_genuine, Promise::P5, format!("job {job:?} delivered what it never wrote"))?;
        let is_safe = plan.outputs.0.iter().all(|it| has(&delivered, it) || has(&kept, it));
        require(is_safe, Promise::P6, format!("a file of job {job:?} is gone, undelivered"))
    }

    fn files(&mut self) -> &mut RealFiles {
        self.world.files.as_mut().expect("this story has them")
    }
}
