//! A home that has lost its sheets' rows, which only the worker then remembers.

use super::*;
use std::time::Duration;

const HOUR: Duration = Duration::from_secs(3600);

fn lab_with_rows(seed: u64) -> Result<Lab, Violation> {
    let mut lab = Lab::new(Dice::new(seed))?;
    (0..3).for_each(|_| lab.add_row(0));
    lab.run_to_the_end(Rerun::Unspecified)?;
    Ok(lab)
}

impl Lab {
    pub(super) fn rows(&mut self) -> Result<Vec<Job>, Violation> {
        let file = file::save(&self.samples, None, &mut Dice::new(0));
        Ok(self.read(&file)?.expect("the sheet is sound"))
    }

    /// As when the worker is off, so that it can only judge the requests.
    fn send_unasked(&mut self, rows: &[Job], rerun: Rerun) -> Result<Series, Violation> {
        self.pasts.clear();
        let series = (0..30).find_map(|_| self.submit(rows, rerun).ok()).expect("nothing stops it");
        self.story.calm().map(|()| series)
    }

    /// The job that answers for each row, if any does.
    fn jobs_of(&mut self, series: &Series) -> Vec<Option<sealrun_protocol::JobId>> {
        let intents = Vec::from_iter(series.intents.iter().flatten().copied());
        let mut book = || self.story.world.run_command(0, |it| it.row_book(&intents, &[])).ok();
        let book = (0..30).find_map(|_| book()).expect("the home can be read");
        intents.iter().map(|it| Some(book.jobs.get(it)?.job)).collect()
    }
}

#[test]
fn a_home_that_loses_its_rows_week_after_week_repeats_none() -> Result<(), Violation> {
    let mut lab = lab_with_rows(1)?;
    for _ in 0..3 {
        lab.lose_rows();
        let rows = lab.rows()?;
        lab.send_unasked(&rows, Rerun::Resume)?;
        lab.check_jobs()?;
        for time in [2 * HOUR, 8 * 24 * HOUR, 2 * HOUR] {
            lab.story.world.leap(time);
            lab.story.calm()?;
        }
    }
    Ok(())
}

#[test]
fn a_home_that_has_lost_a_plate_gives_the_next_no_control_of_that() -> Result<(), Violation> {
    let mut lab = lab_with_rows(1)?;
    lab.lose_rows();
    lab.samples.truncate(1);
    lab.samples.push(Sample::new(77, false, &mut lab.story.world.dice));
    let rows = lab.rows()?;
    lab.ask_about(&rows)?;
    let pasts = lab.pasts.clone();
    let is_asked = (0..30).any(|_| {
        lab.pasts = pasts.clone();
        lab.submit(&rows, Rerun::Unspecified).is_err_and(|it| it.contains("--resume keeps"))
    });
    require(is_asked, Promise::Truth, "the user is not asked about another plate's control")?;
    let series = lab.send_unasked(&rows, Rerun::Unspecified)?;
    let answered = lab.jobs_of(&series).into_iter().flatten().count();
    require(answered == 1, Promise::Truth, "a control was answered with another plate's job")
}

#[test]
fn a_rerun_that_a_home_has_lost_is_not_made_again() -> Result<(), Violation> {
    let mut lab = lab_with_rows(1)?;
    let rows = lab.rows()?;
    lab.mean_each_row(|_| true);
    for _ in 0..2 {
        lab.lose_rows();
        lab.send_unasked(&rows, Rerun::Again)?;
        lab.check_jobs()?;
    }
    Ok(())
}
