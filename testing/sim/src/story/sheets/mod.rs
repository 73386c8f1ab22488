//! Runs of a sample sheet, which its user repeats after each crash, saves anew, edits and moves.
//!
//! Each row must become exactly one job for each run that was meant, with the command that it means.

mod file;
#[cfg(test)]
mod harms;
mod retries;

use super::{Story, TASKS, questions::require};
use crate::{
    Promise, Report, Violation,
    dice::Dice,
    world::{Stop, Who, World},
};
use clap::Parser;
use file::{File, Flaw, Sample};
use sealrun_client::{Work, core::Draft};
use sealrun_protocol::{
    Hash, JobId,
    job::{Action, State},
    message::{ClientMessage, ParamInfo, WorkerMessage},
    row::Past,
};
use sealrun_sheet::{Attempt, Catalogue, Columns, Failures, Job, Known, Rerun, Series, row_names};
use sealrun_worker::Command;
use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    path::Path,
};

const ASSAY: &str = r#"
tasks.assay.command = ["/assay", "{n}", "--mode={mode}", "{fast}", "{region}", "{volume}"]
tasks.assay.outputs = ["{n}-*.vcf"]
tasks.assay.timeout = "48h"
tasks.assay.params.n = { type = "int", min = 0 }
tasks.assay.params.mode = { type = "choice", choices = ["dna", "rna"] }
tasks.assay.params.fast = { type = "bool", flag = "--fast", default = false }
tasks.assay.params.region = { type = "string", flag = "-r", optional = true, pattern = "[^/]+" }
tasks.assay.params.volume = { type = "float", min = 0, max = 100, default = 1.5 }
"#;
const USER: Who = Who::Client(0);

struct Lab {
    story: Story,
    samples: Vec<Sample>,
    path: String,
    /// Those of the task, as the worker last described it.
    params: Vec<ParamInfo>,
    /// For each command, how many jobs are meant to have it.
    meant: BTreeMap<Vec<String>, usize>,
    /// What the worker has said of the sheet's rows, if it has been asked.
    pasts: HashMap<usize, Past>,
    /// The command has `--retry-failed`.
    is_retrying: bool,
    /// The failures whose retries are among the meant jobs.
    retried: BTreeSet<JobId>,
    /// Jobs that a faulty client takes for failures.
    false_failures: Vec<JobId>,
}

#[derive(Parser)]
struct Batch {
    #[command(flatten)]
    columns: Columns,
}

pub fn tell(dice: Dice) -> Result<Report, Violation> {
    let mut lab = Lab::new(dice)?;
    let keyed_percent = lab.story.world.dice.pick(&[0, 0, 50, 100]);
    (0..6).for_each(|_| lab.add_row(keyed_percent));
    lab.send_what_is_wrong()?;
    lab.run_to_the_end(Rerun::Unspecified)?;
    for round in 0..3 {
        let (moves, edits) = (lab.story.world.dice.percent(50), lab.story.world.dice.percent(50));
        lab.path = if moves { format!("/{round}.csv") } else { lab.path };
        (0..usize::from(edits)).for_each(|_| lab.add_row(keyed_percent));
        if lab.story.world.dice.percent(20) {
            lab.forget_runs();
        } else if lab.story.world.dice.percent(30) {
            lab.lose_rows();
        }
        lab.run_to_the_end(Rerun::Unspecified)?;
    }
    for _ in 0..lab.story.world.dice.below(3) {
        if lab.story.world.dice.percent(30) {
            lab.lose_rows();
        }
        lab.retry_failed()?;
    }
    lab.mean_each_row(|sample| !sample.has_key);
    lab.run_to_the_end(Rerun::Again)?;
    if lab.story.world.dice.percent(30) {
        lab.lose_rows();
        lab.run_to_the_end(Rerun::Unspecified)?;
    }
    lab.narrow_the_task()?;
    Ok(lab.story.world.report)
}

impl Lab {
    fn new(mut dice: Dice) -> Result<Self, Violation> {
        let nodes = dice.pick(&[1, 3]);
        let mut world = World::new(dice, nodes, format!("slots = 4\n{TASKS}"));
        world.report.count("run: with a sample sheet");
        let mut story = Story::new(world, false);
        story.calm()?;
        story.world.add_setting(0, ASSAY);
        story.calm()?;
        let (samples, params, meant, pasts, is_retrying, retried, false_failures) =
            Default::default();
        Ok(Self {
            story,
            samples,
            path: "/a.csv".into(),
            params,
            meant,
            pasts,
            is_retrying,
            retried,
            false_failures,
        })
    }

    /// With it may come a replicate, and a row that is commented out.
    fn add_row(&mut self, keyed_percent: usize) {
        let (dice, n) = (&mut self.story.world.dice, self.samples.len() as u64);
        let sample = Sample::new(n, dice.percent(keyed_percent), dice);
        let copies = 1 + usize::from(dice.percent(20));
        self.meant.insert(sample.args(), if sample.has_key { 1 } else { copies });
        self.samples.extend(vec![sample; copies]);
        if dice.percent(20) {
            let mut skipped = Sample::new(500 + n, true, dice);
            skipped.is_commented_out = true;
            self.samples.insert(dice.below(self.samples.len()), skipped);
        }
    }

    /// The home is then like one from before there was a record of runs.
    fn forget_runs(&mut self) {
        let disk = &self.story.world.clients[0].disk;
        disk.mend();
        let runs = disk.folder("home").child("sheets-2");
        runs.remove_all().and_then(|()| runs.sync_names()).expect("the disk is mended");
    }

    /// The home can then tie no row to a job, like one that has been restored from a backup.
    fn lose_rows(&mut self) {
        self.forget_runs();
        self.story.world.report.count("sheet: its home lost its rows");
        let home = self.story.world.clients[0].disk.folder("home");
        Series::import(&*home, Hash::default(), Vec::new()).expect("the disk is mended");
    }

    fn mean_each_row(&mut self, is_meant: impl Fn(&Sample) -> bool) {
        for sample in self.samples.iter().filter(|it| !it.is_commented_out && is_meant(it)) {
            *self.meant.entry(sample.args()).or_default() += 1;
        }
    }

    /// The sheet's check must stop the slips in a sheet, and the worker those of other clients.
    fn send_what_is_wrong(&mut self) -> Result<(), Violation> {
        for flaw in Flaw::ALL {
            let file = file::save(&self.samples, Some(flaw), &mut self.story.world.dice);
            let is_stopped = self.read(&file)?.is_err();
            require(is_stopped, Promise::P4, format!("a sheet passed with {flaw:?}"))?;
        }
        let wrong = [("volume", "101"), ("region", "-x"), ("mode", "x"), ("n", "-1"), ("m", "1")];
        for (name, value) in wrong {
            let mut draft = self.story.draft("assay");
            draft
                .params
                .extend([("mode", "dna"), (name, value)].map(|(a, b)| (a.into(), b.into())));
            self.story.world.submit(0, vec![draft]);
        }
        Ok(())
    }

    /// The user repeats the command after each crash, and does what its errors say. Returns the intents.
    fn run_to_the_end(&mut self, mut rerun: Rerun) -> Result<Vec<Option<Hash>>, Violation> {
        for _ in 0..30 {
            let file = file::save(&self.samples, None, &mut self.story.world.dice);
            let unread = |why| Violation { promise: Promise::Progress, what: why };
            let rows = self.read(&file)?.map_err(unread)?;
            self.ask_about(&rows)?;
            let world = &mut self.story.world;
            let crashes = world.dice.percent(50);
            if crashes {
                world.clients[0].disk.fail_after(world.dice.below(14) as u64);
            }
            match self.submit(&rows, rerun) {
                Ok(series) if !crashes => {
                    self.story.trouble()?;
                    self.story.wait_for(Story::open_work)?;
                    series.finish();
                    self.mean_retries();
                    return self.check_jobs().map(|()| series.intents);
                }
                Err(why) if why.contains("--resume keeps") => rerun = Rerun::Resume,
                Err(why) if why.contains("Resume it without") => rerun = Rerun::Unspecified,
                _ => {}
            }
            let world = &mut self.story.world;
            let (time, how) =
                (world.dice.millis(1, 50), world.dice.pick(&[Stop::Kill, Stop::PowerLoss]));
            world.run_for(time)?;
            world.report.count("sheet: its command was repeated");
            world.stop(USER, how);
        }
        require(false, Promise::Progress, "a sheet is never taken").map(|()| Vec::new())
    }

    /// The inner error is what its user is told.
    fn read(&mut self, file: &File) -> Result<Result<Vec<Job>, String>, Violation> {
        let WorkerMessage::Tasks(tasks) = self.story.ask(0, &ClientMessage::Tasks)? else {
            unreachable!("nothing else answers it")
        };
        let Batch { columns } = Batch::parse_from([&["batch"], &file.options[..]].concat());
        let named = tasks.iter().filter(|task| Some(&task.name) == columns.task.as_ref());
        let params = Vec::from_iter(named.flat_map(|task| &task.params).map(|it| it.name.clone()));
        let assay = tasks.iter().filter(|task| task.name == "assay");
        self.params = assay.flat_map(|task| task.params.clone()).collect();
        let address = self.story.world.worker.address();
        let catalogue = Catalogue::from([("lab".into(), Ok(Known { address, tasks }))]);
        let sheet =
            sealrun_sheet::read(&file.bytes[..], &columns, &params).expect("it is in memory");
        let checked =
            sheet.and_then(|it| sealrun_sheet::check(it.rows, &catalogue, &columns, Path::new("")));
        Ok(checked.map(|it| it.jobs).map_err(|problems| problems[0].to_string()))
    }

    fn works(&self, rows: &[Job]) -> Vec<Option<Work>> {
        let work =
            |row: &Job| row.key.is_none().then(|| Work::new("lab", &plain(row), &self.params));
        rows.iter().map(work).collect()
    }

    /// For the next [`Self::submit`]. Without this, that goes on as if the worker were off.
    fn ask_about(&mut self, rows: &[Job]) -> Result<(), Violation> {
        let names = row_names(rows, &self.works(rows)).into_iter().enumerate();
        let (indexes, names): (Vec<_>, _) = names.filter_map(|(at, it)| Some((at, it?))).unzip();
        let question = ClientMessage::Rows(self.story.world.dice.u64(), names);
        let WorkerMessage::Rows(_, Some(pasts)) = self.story.ask(0, &question)? else {
            return require(false, Promise::Progress, "the worker does not list its rows");
        };
        self.pasts =
            indexes.into_iter().zip(pasts).filter_map(|(at, it)| Some((at, it?))).collect();
        Ok(())
    }

    fn submit(&mut self, rows: &[Job], rerun: Rerun) -> Result<Series, String> {
        let mut failed = self.failures();
        let (works, world) = (&self.works(rows), &mut self.story.world);
        let home = &*world.clients[0].disk.folder("home");
        if Series::lacks_runs(home, Hash::default()).map_err(|error| error.to_string())? {
            let past = world.run_command(0, |it| it.past_rows()).map_err(|it| it.to_string())?;
            Series::import(home, Hash::default(), past).map_err(|error| error.to_string())?;
        }
        let (path, pasts) = (self.path.clone(), std::mem::take(&mut self.pasts));
        let mut attempt = Attempt::new(rows, works, rerun);
        (attempt.path, attempt.pasts) = (path, pasts);
        if self.is_retrying {
            attempt.prepare_retries(home).map_err(|error| error.to_string())?;
        }
        let intents = Series::to_look_up(home, &attempt).map_err(|error| error.to_string())?;
        let book = world.run_command(0, |it| it.row_book(&intents, &attempt.past_jobs()));
        attempt.book = book.map_err(|error| error.to_string())?;
        let candidates = attempt.candidates();
        failed.retain(|job| candidates.contains_key(job));
        attempt.failures =
            self.is_retrying.then(|| Failures { keyless: failed, ..Failures::default() });
        let series = Series::join(home, &attempt, &mut world.dice.rng());
        let series = series.map_err(|error| error.to_string())?;
        let draft = |(index, row): (usize, &Job)| Draft {
            again: rerun == Rerun::Again || row.key.is_none(),
            intent: series.intents[index],
            row: series.rows[index],
            ..plain(row)
        };
        let drafts = Vec::from_iter(rows.iter().enumerate().map(draft));
        // The running client has every job in its book. A new process must search history.
        let is_saved = match world.dice.percent(50) {
            true => world.run_command(0, |it| it.save(drafts)).is_ok(),
            false => !world.submit(0, drafts).is_empty(),
        };
        is_saved.then_some(series).ok_or_else(String::new)
    }

    fn check_jobs(&mut self) -> Result<(), Violation> {
        let (world, mut jobs) = (&self.story.world, BTreeMap::new());
        for known in
            world.checker.accepted(world.now).filter(|it| it.request.task() == Some("assay"))
        {
            let sample =
                self.samples.iter().find(|it| it.n.to_string() == known.request.params["n"]);
            let meant = sample.map(Sample::args);
            let is_meant =
                meant.as_ref().is_some_and(|it| known.args.is_none_or(|args| args == it));
            require(
                is_meant,
                Promise::P4,
                format!("nobody meant the job {:?}", known.request.params),
            )?;
            *jobs.entry(meant.unwrap_or_default()).or_default() += 1;
        }
        let wrong =
            self.meant.iter().chain(&jobs).find(|(it, _)| jobs.get(*it) != self.meant.get(*it));
        let what = |(args, _)| {
            format!("a row has {:?} jobs, and not {:?}", jobs.get(args), self.meant.get(args))
        };
        require(wrong.is_none(), Promise::P1, wrong.map(what).unwrap_or_default())
    }

    /// The owner is warned of just the queued jobs that then fail, and none of those starts.
    fn narrow_the_task(&mut self) -> Result<(), Violation> {
        self.samples.retain(|it| !it.is_commented_out);
        self.samples.iter_mut().for_each(|sample| sample.has_key = false);
        let file = file::save(&self.samples, None, &mut self.story.world.dice);
        let rows = self.read(&file)?.unwrap_or_default();
        self.story.order(&Command::Pause { task: Some("assay".into()) })?;
        let draft =
            |row: Job| Draft { params: row.params, again: true, ..self.story.draft("assay") };
        let drafts = Vec::from_iter(rows.into_iter().map(draft));
        let jobs = self.story.world.submit(0, drafts);
        self.story.until("a paused task takes no jobs", |story| {
            Ok(story.world.status(0).is_some_and(|it| it.queued == jobs.len()))
        })?;
        let narrow = ASSAY.replace("max = 100", "max = 50");
        let warned = self.story.world.count_misfits(0, &narrow);
        self.story.world.add_setting(0, &narrow);
        self.story.calm()?;
        let (checker, mut large) = (&self.story.world.checker, 0);
        for (&job, _) in jobs.iter().zip(&self.samples).filter(|(_, it)| it.is_large()) {
            let has_failed = checker.outcome(job).is_some_and(|it| it.state == State::Failed);
            require(
                has_failed && !checker.has_run(job),
                Promise::P4,
                "a job ran under an old task",
            )?;
            large += 1;
        }
        require(warned == Some(large), Promise::Truth, "a reload's warning has the wrong count")
    }
}

fn plain(row: &Job) -> Draft {
    let (params, key) = (row.params.clone(), row.key.clone());
    Draft { params, key, ..Draft::new(row.address, Action::Run(row.task.clone())) }
}

#[test]
fn a_sheet_that_is_run_again_through_a_kill_and_a_power_cut_runs_once_more() -> Result<(), Violation>
{
    for (seed, writes) in (0..8).flat_map(|seed| (0..12).map(move |writes| (seed, writes))) {
        let mut lab = Lab::new(Dice::new(seed * 12 + writes))?;
        lab.add_row(0);
        lab.run_to_the_end(Rerun::Unspecified)?;
        lab.story.calm()?;
        lab.mean_each_row(|_| true);
        let file = file::save(&lab.samples, None, &mut lab.story.world.dice);
        let rows = lab.read(&file)?.expect("the sheet is sound");
        lab.story.world.clients[0].disk.fail_after(writes);
        let _ = lab.submit(&rows, Rerun::Again);
        lab.story.world.stop(USER, Stop::Kill);
        lab.story.world.clients[0].disk.mend();
        let is_told_to_resume =
            lab.submit(&rows, Rerun::Again).is_err_and(|why| why.contains("Resume it without"));
        lab.story.world.clients[0].disk.power_loss(seed);
        lab.run_to_the_end(if is_told_to_resume { Rerun::Unspecified } else { Rerun::Again })?;
    }
    Ok(())
}

#[test]
fn a_sheet_that_is_moved_and_edited_repeats_no_row() -> Result<(), Violation> {
    // Each step keeps the last rows of the sheet before it, adds some, and saves it under a path.
    let onto_an_older_one = [(0, 4, "/a.csv"), (0, 4, "/b.csv"), (4, 0, "/a.csv")];
    let with_a_new_row = [(0, 4, "/a.csv"), (0, 4, "/b.csv"), (4, 1, "/a.csv")];
    let mostly_edited = [(0, 12, "/a.csv"), (3, 9, "/b.csv"), (1, 1, "/c.csv")];
    for steps in [onto_an_older_one, with_a_new_row, mostly_edited] {
        let mut lab = Lab::new(Dice::new(1))?;
        for (kept, added, path) in steps {
            let dropped = lab.samples.len() - kept;
            lab.samples[..dropped].iter_mut().for_each(|it| it.is_commented_out = true);
            for _ in 0..added {
                let sample =
                    Sample::new(lab.samples.len() as u64, false, &mut lab.story.world.dice);
                lab.meant.insert(sample.args(), 1);
                lab.samples.push(sample);
            }
            lab.path = path.into();
            lab.run_to_the_end(Rerun::Unspecified)?;
        }
    }
    Ok(())
}

#[test]
fn a_row_that_is_pasted_into_another_sheet_keeps_its_job() -> Result<(), Violation> {
    let mut lab = Lab::new(Dice::new(1))?;
    let all = Vec::from_iter((0..12).map(|n| Sample::new(n, false, &mut lab.story.world.dice)));
    let steps: [(&str, &[usize]); 6] = [
        ("/a.csv", &[0, 1, 2, 3]),
        ("/b.csv", &[4, 5, 6, 7]),
        ("/c.csv", &[8, 9, 10, 11]),
        ("/a.csv", &[0, 1, 2, 3, 4]),
        ("/c.csv", &[8, 9, 10, 11, 0, 4]),
        ("/d.csv", &[0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11]),
    ];
    for (path, rows) in steps {
        lab.samples.iter_mut().for_each(|it| it.is_commented_out = true);
        lab.samples.extend(rows.iter().map(|&at| all[at].clone()));
        lab.meant.extend(rows.iter().map(|&at| (all[at].args(), 1)));
        lab.path = path.into();
        lab.run_to_the_end(Rerun::Unspecified)?;
    }
    Ok(())
}

#[test]
fn sheets_that_are_joined_keep_the_job_of_each_replicate() -> Result<(), Violation> {
    let mut lab = Lab::new(Dice::new(1))?;
    let all = Vec::from_iter((0..11).map(|n| Sample::new(n, false, &mut lab.story.world.dice)));
    // The last number is how many jobs the control has by then.
    let steps: [(&str, &[usize], usize); 4] = [
        ("/a.csv", &[0, 0, 1, 2, 3, 4], 2),
        ("/b.csv", &[0, 5, 6, 7, 8, 9, 10], 3),
        ("/c.csv", &[0, 0, 1, 2, 3, 4, 0, 5, 6, 7, 8, 9, 10], 3),
        ("/c.csv", &[0, 0, 1, 2, 3, 4, 0, 5, 6, 7, 8, 9, 10, 0], 4),
    ];
    for (path, rows, controls) in steps {
        lab.samples.iter_mut().for_each(|it| it.is_commented_out = true);
        lab.samples.extend(rows.iter().map(|&at| all[at].clone()));
        lab.meant.extend(rows.iter().map(|&at| (all[at].args(), 1)));
        lab.meant.insert(all[0].args(), controls);
        lab.path = path.into();
        let rerun = if path == "/b.csv" { Rerun::Again } else { Rerun::Unspecified };
        let jobs = std::collections::BTreeSet::from_iter(lab.run_to_the_end(rerun)?);
        require(jobs.len() == rows.len(), Promise::Truth, "two replicates have one job")?;
    }
    Ok(())
}

#[test]
fn a_new_sheet_does_not_get_last_weeks_control_unasked() -> Result<(), Violation> {
    for path in ["/a.csv", "/b.csv"] {
        let mut lab = Lab::new(Dice::new(1))?;
        let dice = &mut lab.story.world.dice;
        let samples = Vec::from_iter((0..7).map(|n| Sample::new(n, n != 3, dice)));
        let [first, second] = [&samples[..4], &samples[3..]].map(|it| file::save(it, None, dice));
        let rows = lab.read(&first)?.expect("the sheet is sound");
        (0..30).find_map(|_| lab.submit(&rows, Rerun::Unspecified).ok()).expect("the home is new");
        lab.path = path.into();
        let rows = lab.read(&second)?.expect("the sheet is sound");
        let is_asked =
            lab.submit(&rows, Rerun::Unspecified).is_err_and(|it| it.contains("--resume"));
        require(is_asked, Promise::Truth, "a control was answered with another sheet's job")?;
    }
    Ok(())
}

#[test]
fn each_plate_keeps_its_own_control_and_its_latest_jobs() -> Result<(), Violation> {
    use Rerun::{Again, Resume};
    for is_upgraded in [false, true] {
        let mut lab = Lab::new(Dice::new(1))?;
        let all = Vec::from_iter((0..8).map(|n| Sample::new(n, false, &mut lab.story.world.dice)));
        let run = |lab: &mut Lab, rows: &[usize], rerun| {
            lab.samples.iter_mut().for_each(|it| it.is_commented_out = true);
            lab.samples.extend(rows.iter().map(|&at| all[at].clone()));
            lab.mean_each_row(|_| rerun == Again);
            lab.run_to_the_end(rerun)
        };
        let monday = run(&mut lab, &[0, 1, 2, 3], Again)?;
        let redone = run(&mut lab, &[2, 3], Again)?;
        let tuesday = run(&mut lab, &[0, 4, 5, 6], Again)?;
        if is_upgraded {
            lab.forget_runs();
        }
        let is_right = run(&mut lab, &[0, 1, 2, 3], Resume)? == [&monday[..2], &redone].concat()
            && run(&mut lab, &[0, 4, 5], Resume)? == tuesday[..3];
        require(is_right, Promise::Truth, "a row got another plate's job, or one that was redone")?;
    }
    Ok(())
}

/// Only the records of runs are copied here, so a row's intent stands for its job.
#[test]
fn machines_that_synchronise_a_home_keep_each_others_runs() -> Result<(), Violation> {
    use Rerun::{Again, Resume, Unspecified};
    for copies_deletions in [false, true] {
        let (mut lab, mut dice) = (Lab::new(Dice::new(1))?, Dice::new(2));
        let samples = Vec::from_iter((0..9).map(|n| Sample::new(n, false, &mut dice)));
        let rows = lab.read(&file::save(&samples, None, &mut dice))?.expect("the sheet is sound");
        let homes = [(); 2].map(|()| sealrun_storage::fake::FakeDisk::new().folder("home"));
        let folders = homes.iter().map(|home| home.child("sheets-2"));
        let mut tool = super::scripted::synchronised_homes::Tool::new(folders, copies_deletions);
        let sent = std::cell::RefCell::new(Vec::<Option<Hash>>::new());
        let mut run = |machine: usize, jobs: &[Job], rerun| {
            let draft = Draft::new(jobs[0].address, Action::Run("assay".into()));
            let draft = |row: &Job| Draft { params: row.params.clone(), ..draft.clone() };
            let works = jobs.iter().map(|row| Some(Work::new("lab", &draft(row), &[])));
            let works = &Vec::from_iter(works);
            let decided = |intent: &Hash| (*intent, sealrun_client::core::Reach::Decided);
            let reaches = sent.borrow().iter().flatten().map(decided).collect();
            let mut attempt = Attempt::new(jobs, works, rerun);
            attempt.book.reaches = reaches;
            let series = Series::join(&*homes[machine], &attempt, &mut dice.rng()).ok()?;
            series.finish();
            Some(series.intents)
        };
        let (one, other) = (run(0, &rows[..3], Unspecified), run(1, &rows[6..], Unspecified));
        tool.copy_all();
        assert!(one.is_some() && run(1, &rows[..3], Unspecified) == one);
        assert!(other.is_some() && run(0, &rows[6..], Unspecified) == other);

        let redone = run(0, &rows[..3], Again).expect("no run is open");
        run(1, &rows[..4], Unspecified);
        let longer = run(1, &rows[..5], Unspecified).expect("rows were only added");
        tool.copy_all();
        assert_eq!(run(0, &rows[..5], Unspecified), None, "the user must choose");
        for rerun in [Resume, Unspecified] {
            assert_eq!(run(0, &rows[..5], rerun), Some([&redone, &longer[3..]].concat()));
            tool.copy_all();
        }

        // Both begin the same rows, and only one sends them.
        for sender in [0, 1] {
            let both = [0, 1].map(|machine| run(machine, &rows[6..], Again).expect("none is open"));
            sent.replace(both[sender].clone());
            tool.copy_all();
            assert!(run(0, &rows[6..], Unspecified).is_none_or(|it| it == both[sender]));
            for rerun in [Resume, Unspecified] {
                assert_eq!(run(0, &rows[6..], rerun).as_ref(), Some(&both[sender]));
                tool.copy_all();
            }
        }
    }
    Ok(())
}

#[test]
fn a_key_that_a_spreadsheet_has_changed_spends_no_second_reagent() -> Result<(), Violation> {
    let story = &mut Lab::new(Dice::new(1))?.story;
    let far =
        [["a00003-000004", "a3-4"], ["b01-2-3-4", "b1-02-03-04"], ["c1-2-3-4", "c01-02-03-04"]];
    for keys in [["007123", "7123"], ["01-02", "1-2"], ["40000", "40.000"]].into_iter().chain(far) {
        let mut runs = 0;
        for key in keys {
            let draft = Draft { key: Some(key.into()), ..story.draft("reagent") };
            let job = story.world.submit(0, vec![draft])[0];
            story.calm()?;
            runs += usize::from(story.world.checker.has_run(job));
        }
        require(runs == 1, Promise::P1, format!("{keys:?} ran {runs} times"))?;
    }
    Ok(())
}

#[test]
fn a_cancel_of_a_changed_key_frees_no_used_reagent() -> Result<(), Violation> {
    let story = &mut Lab::new(Dice::new(1))?.story;
    let run = Draft { key: Some("007".into()), ..story.draft("reagent") };
    let cancel = Draft { key: Some("7".into()), ..Draft::new(run.worker, Action::CancelKey) };
    story.world.submit(0, vec![run]);
    story.calm()?;
    let job = story.world.submit(0, vec![cancel])[0];
    story.calm()?;
    let scope = story.world.checker.outcome(job).and_then(|it| it.key_scope);
    require(
        scope == Some(sealrun_protocol::job::KeyScope::User),
        Promise::Truth,
        "a used reagent may go elsewhere",
    )
}
