//! `--retry-failed`, for rows without keys. Those with keys are [replacements](crate::story::replacements).

use super::*;
use std::collections::HashSet;

impl Lab {
    /// Each row whose newest job has failed must get one that names it, through crashes of the command.
    pub(super) fn retry_failed(&mut self) -> Result<(), Violation> {
        let before = self.keyless_jobs();
        let named = BTreeSet::from_iter(before.values().flatten().copied());
        let mut due = self.failures();
        due.retain(|job| !named.contains(job));
        self.is_retrying = true;
        let ended = self.run_to_the_end(Rerun::Unspecified);
        self.is_retrying = false;
        ended?;
        self.story.world.report.count("sheet: its failed rows were retried");
        let named = BTreeSet::from_iter(self.keyless_jobs().into_values().flatten());
        require(
            due.iter().all(|it| named.contains(it)),
            Promise::Progress,
            "a failed row got no new job",
        )
    }

    /// Takes the first retry of each failure for meant, and no other.
    pub(super) fn mean_retries(&mut self) {
        let (failures, world) = (self.failures(), &self.story.world);
        for known in world.checker.accepted(world.now) {
            let n = known.request.params.get("n");
            let sample = self.samples.iter().find(|it| Some(&it.n.to_string()) == n);
            let old = known.request.retried().filter(|it| failures.contains(it));
            if let Some((sample, _)) = sample.zip(old.filter(|it| self.retried.insert(*it))) {
                *self.meant.entry(sample.args()).or_default() += 1;
            }
        }
    }

    pub(super) fn failures(&self) -> HashSet<JobId> {
        let checker = &self.story.world.checker;
        let has_failed =
            |job: &JobId| checker.outcome(*job).is_some_and(|it| it.state != State::Succeeded);
        self.keyless_jobs()
            .into_keys()
            .filter(has_failed)
            .chain(self.false_failures.clone())
            .collect()
    }

    /// Each with the one that it retries.
    fn keyless_jobs(&self) -> BTreeMap<JobId, Option<JobId>> {
        let world = &self.story.world;
        let all = world.checker.accepted(world.now);
        let rows = all.filter(|it| it.request.task() == Some("assay") && it.request.key.is_none());
        rows.map(|it| (it.job, it.request.retried())).collect()
    }
}

#[cfg(test)]
fn lab_that(fails: bool) -> Result<Lab, Violation> {
    let mut lab = Lab::new(Dice::new(1))?;
    lab.story.world.are_tasks_sure = true;
    lab.story.world.broken = Vec::from_iter(fails.then_some(0));
    (0..3).for_each(|_| lab.add_row(0));
    lab.run_to_the_end(Rerun::Unspecified)?;
    Ok(lab)
}

#[test]
fn a_failed_row_gets_one_new_job_each_time_until_it_succeeds() -> Result<(), Violation> {
    let mut lab = lab_that(true)?;
    lab.retry_failed()?;
    lab.lose_rows();
    lab.retry_failed()?;
    lab.story.world.broken.clear();
    (0..3).try_for_each(|_| lab.retry_failed())?;
    let jobs = lab.keyless_jobs();
    let last = lab.run_to_the_end(Rerun::Unspecified)?;
    let intents = Vec::from_iter(last.into_iter().flatten());
    let mut book = || lab.story.world.run_command(0, |it| it.row_book(&intents, &[])).ok();
    let book = (0..30).find_map(|_| book()).expect("the home can be read");
    assert!(book.jobs.values().all(|it| !lab.failures().contains(&it.job)));
    assert_eq!(lab.keyless_jobs(), jobs);
    Ok(())
}

#[test]
fn two_machines_make_one_retry_of_a_row_even_in_an_edited_sheet() -> Result<(), Violation> {
    for is_edited in [false, true] {
        let mut lab = lab_that(true)?;
        (0..usize::from(is_edited))
            .for_each(|_| lab.samples.push(Sample::new(77, true, &mut Dice::new(2))));
        let rows = lab.rows()?;
        lab.ask_about(&rows)?;
        let pasts = std::mem::take(&mut lab.pasts);
        if is_edited {
            lab.samples.pop();
        }
        lab.story.world.broken.clear();
        lab.retry_failed()?;
        let jobs = lab.keyless_jobs();
        lab.retry_as_another_machine(&rows, &pasts)?;
        require(lab.keyless_jobs() == jobs, Promise::P1, "a failure was retried twice")?;
    }
    Ok(())
}

#[test]
fn a_late_retry_does_not_repeat_a_row_that_has_been_run_again() -> Result<(), Violation> {
    let mut lab = lab_that(true)?;
    let rows = lab.rows()?;
    lab.ask_about(&rows)?;
    let pasts = std::mem::take(&mut lab.pasts);
    lab.story.world.broken.clear();
    lab.mean_each_row(|_| true);
    lab.run_to_the_end(Rerun::Again)?;
    let jobs = lab.keyless_jobs();
    lab.retry_as_another_machine(&rows, &pasts)?;
    require(lab.keyless_jobs() == jobs, Promise::P1, "a row that had succeeded was retried")
}

#[test]
fn a_worker_retries_no_row_that_has_succeeded() -> Result<(), Violation> {
    let mut lab = lab_that(false)?;
    let (rows, jobs) = (lab.rows()?, lab.keyless_jobs());
    lab.ask_about(&rows)?;
    lab.false_failures = jobs.keys().copied().collect();
    let pasts = std::mem::take(&mut lab.pasts);
    lab.retry_as_another_machine(&rows, &pasts)?;
    require(lab.keyless_jobs() == jobs, Promise::P1, "a success was retried")
}

#[cfg(test)]
impl Lab {
    /// That machine has no record of the sheet, and the worker told it `pasts` some time ago.
    fn retry_as_another_machine(
        &mut self,
        rows: &[Job],
        pasts: &HashMap<usize, Past>,
    ) -> Result<(), Violation> {
        self.lose_rows();
        self.is_retrying = true;
        let series = (0..30).find_map(|_| {
            self.pasts = pasts.clone();
            self.submit(rows, Rerun::Resume).ok()
        });
        assert_eq!(series.expect("nothing stops it").retried.len(), pasts.len());
        self.story.calm()
    }
}
