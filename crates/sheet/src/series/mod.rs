//! Gives each row without a key its job, so that a sheet which is run again repeats nothing.
//!
//! Such a row is known by its [`Work`], and by its number among identical rows. The home records each
//! *run* of a sheet: its rows, with the intent under which the client keeps each one's job. A sheet goes
//! on unasked if none of those rows has run, or if one run was the last to have all that have, and the
//! sheet still has all of that run's rows. Otherwise its user must choose.
//!
//! The home may have lost any of this, so the [workers] remember the rows too.

mod begin;
mod choice;
mod retries;
mod runs;
mod sent;
mod upgrade;
mod workers;

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{Result, bail, ensure};
use sealrun_client::{PastRow, Work, core::RowBook};
use sealrun_protocol::row::{Names, Past, Row, Rule};
use sealrun_protocol::{Hash, JobId, Rng, RowName};
use sealrun_storage::folder::Folder;

use crate::Job;
use choice::{Overlap, Rows};
pub use retries::Failures;
use runs::{File, IMPORTED, Ran, Run, Runs};
pub use sent::SentRows;
use upgrade::Traces;
use workers::Standings;
pub use workers::row_names;

/// How many earlier runs an error lists.
const LISTED: usize = 10;

/// What the user has said of the sheet's earlier runs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rerun {
    Unspecified,
    Again,
    Resume,
}

/// One `batch` command.
pub struct Attempt<'a> {
    pub jobs: &'a [Job],
    /// For each of those that has no key.
    pub works: &'a [Option<Work>],
    /// Empty for a pipe. It never chooses a job.
    pub path: String,
    pub wall_ms: u64,
    pub rerun: Rerun,
    /// Their [`row_names`].
    pub names: Vec<Option<Names>>,
    /// What the workers that have answered remember, by the row's index.
    pub pasts: HashMap<usize, Past>,
    /// The client's word on the intents [to look up](Series::to_look_up), and on the jobs of those pasts.
    pub book: RowBook,
    /// For `--retry-failed`. [`Series::begin`] finds them.
    pub failures: Option<Failures>,
    /// See [`Attempt::prepare_retries`].
    resumed: Vec<Option<Hash>>,
}

#[derive(Default)]
pub struct Series {
    /// For each row without a key, the tag under which the client keeps its job.
    pub intents: Vec<Option<Hash>>,
    /// And what its worker is told of it.
    pub rows: Vec<Option<Row>>,
    /// How many of those rows have been run before.
    pub kept: usize,
    /// After [`Series::find`], the rows' jobs that only their workers have named, by the row's index.
    pub foreign: HashMap<usize, JobId>,
    /// And those that may be another sheet's, unless the user has said [`Rerun::Resume`].
    pub doubted: HashMap<usize, JobId>,
    /// What the workers know the run by that the sheet continues, if it has been edited since.
    former_name: Option<RowName>,
    /// The jobs in whose place rows get new ones, by the row's index.
    pub retried: HashMap<usize, JobId>,
    /// For [`sealrun_client::Spec::sheet`]. Replacements are often meant for a mended task.
    name: Option<RowName>,
    name_of_replacements: Option<RowName>,
    /// The runs by `--again` whose end will be this one's.
    open: Option<(Runs, Vec<File>)>,
    /// The new record of a run that retries rows without keys.
    retry: Option<File>,
}

impl<'a> Attempt<'a> {
    /// Of which neither the client nor a worker has said anything yet.
    pub fn new(jobs: &'a [Job], works: &'a [Option<Work>], rerun: Rerun) -> Self {
        let (path, wall_ms, pasts, book, failures, resumed) = Default::default();
        let names = row_names(jobs, works);
        Self { jobs, works, path, wall_ms, rerun, names, pasts, book, failures, resumed }
    }

    fn sheet(&self) -> Option<RowName> {
        self.names.iter().flatten().next().map(|it| it.sheet)
    }

    /// The jobs that its pasts name.
    pub fn past_jobs(&self) -> Vec<JobId> {
        let own = self.pasts.values().filter_map(|it| it.own.filter(|own| *own != it.newest));
        self.pasts.values().map(|it| it.newest).chain(own).collect()
    }
}

impl Series {
    /// Whether [`Series::import`] must come first. `requests` is the home's
    /// [`sealrun_client::Client::digest_of_others`].
    pub fn lacks_runs(home: &dyn Folder, requests: Hash) -> Result<bool> {
        Ok(!Runs::of(home).has_imported(requests)?)
    }

    /// Works out the runs that have no record from the home's requests, which every release has kept.
    pub fn import(home: &dyn Folder, requests: Hash, past: Vec<Vec<PastRow>>) -> Result<()> {
        let (store, mut runs) = (Runs::of(home), upgrade::runs(past));
        let _lock = store.lock()?;
        let mut known = HashSet::new();
        for file in store.files()? {
            known.extend(store.load(file)?.into_iter().flat_map(|it| it.rows).map(|it| it.intent));
        }
        runs.retain(|run| run.rows.iter().any(|ran| !known.contains(&ran.intent)));
        if !runs.is_empty() {
            store.save(IMPORTED, &runs)?;
        }
        store.note_import(requests)
    }

    /// Each row's latest intents, and all of those that have rivals, as after two machines have each
    /// begun the sheet.
    pub fn to_look_up(home: &dyn Folder, attempt: &Attempt) -> Result<Vec<Hash>> {
        if attempt.works.iter().all(Option::is_none) {
            return Ok(Vec::new());
        }
        let (store, rows, mut earlier) = (Runs::of(home), Rows::of(attempt), Vec::new());
        let _lock = store.lock()?;
        for file in store.files()? {
            earlier.extend(store.load(file)?.into_iter().filter_map(|run| rows.overlap(file, run)));
        }
        earlier.sort_by_key(Overlap::order);
        let several = rows.rivals(&earlier).into_values().filter(|jobs| jobs.len() > 1);
        let recent = workers::recent(&earlier, attempt.jobs.len()).into_iter().flatten();
        let resumed = attempt.resumed.iter().flatten().copied();
        Ok(several.flat_map(|jobs| jobs.into_keys()).chain(recent).chain(resumed).collect())
    }

    /// The run is on disk before any of its jobs can be.
    pub fn join(home: &dyn Folder, attempt: &Attempt, rng: &mut Rng) -> Result<Self> {
        let mut retried = attempt.failures.as_ref().map(|it| it.keyed.clone()).unwrap_or_default();
        if attempt.works.iter().all(Option::is_none) {
            let (intents, rows) = (vec![None; attempt.jobs.len()], vec![None; attempt.jobs.len()]);
            return Ok(Self { intents, rows, retried, ..Self::default() });
        }
        let (store, rows) = (Runs::of(home), Rows::of(attempt));
        let _lock = store.lock()?;
        let (files, mut earlier, mut has_lookalike) = (store.files()?, Vec::new(), false);
        for &file in &files {
            for run in store.load(file)? {
                has_lookalike |= rows.has_lookalike(&run);
                earlier.extend(rows.overlap(file, run));
            }
        }
        earlier.sort_by_key(Overlap::order);
        let standings = Standings::of(attempt, &earlier);
        let traces = Traces::of(home, attempt.jobs)?;
        let is_unfinished =
            |it: &&Overlap| it.run.is_open && (rows.is_nested(it) || it.run.path == attempt.path);
        let mut open = Vec::from_iter(earlier.iter().filter(is_unfinished).map(|it| it.file));
        let is_inherited = earlier.iter().any(Overlap::is_imported)
            && !earlier.iter().any(|it| !it.is_imported() && rows.is_within(it));
        let inherited = is_inherited.then(|| rows.assign(&earlier));
        let unsent =
            inherited.as_ref().map_or(Ok(None), |it| traces.unsent(attempt, &earlier, it))?;
        let is_open = !open.is_empty() || unsent.is_some();
        let unsent = unsent.filter(|it| !it.rows.is_empty());
        // With another plate about, the unfinished run may have been that one's.
        let is_in_doubt = unsent.as_ref().is_some_and(|it| has_lookalike || !it.is_exact);
        let is_again = attempt.rerun == Rerun::Again && !is_in_doubt;
        ensure!(
            !(is_again && is_open),
            "this sheet's last run with --again was not seen to end, and its jobs may have started. \
             Resume it without --again; after that, --again makes new jobs"
        );
        let (mut kept, dropped) = match unsent.zip(inherited) {
            Some((unsent, kept)) => without_unsent(attempt, kept, &unsent.rows, is_in_doubt)?,
            None if is_again => (rows.assign([]), Vec::new()),
            None => (kept(attempt, &rows, &earlier, &traces)?, Vec::new()),
        };
        standings.check(attempt, &earlier, &kept)?;
        standings.check_replicates(attempt, &rows, &kept)?;
        let outdated = standings.outdated().filter_map(|row| Some(kept[row].take()?.intent));
        let mut outdated = HashSet::<_>::from_iter(outdated);
        // Another plate's job gives way to one that the worker has for this very sheet.
        let versions = earlier.iter().filter(|it| rows.is_nested(it)).flat_map(|it| &it.run.rows);
        let versions = HashSet::<_>::from_iter(versions.map(|ran| ran.intent));
        for (row, ran) in kept.iter_mut().enumerate() {
            ran.take_if(|ran| standings.has_run(row) && !versions.contains(&ran.intent));
        }
        let mut has_retries = false;
        for (row, ran) in kept.iter_mut().enumerate() {
            let stale = ran.take_if(|ran| standings.is_overtaken(row, ran, attempt));
            outdated.extend(stale.map(|it| it.intent));
            if let Some(job) = standings.failure(row, *ran, attempt) {
                retried.insert(row, job);
                outdated.extend(ran.take().map(|it| it.intent));
                has_retries = true;
            }
        }
        let ran = |(index, work): (usize, &Option<Work>)| {
            let work = work.as_ref()?;
            let retry = retried.get(&index).zip(attempt.names[index]);
            let retry = retry.map(|(&job, names)| Row { names, rule: Rule::Retry(job) });
            let ran = kept[index].cloned().unwrap_or_else(|| Ran {
                rerun: retry.or_else(|| standings.rerun(index, attempt)),
                ..Ran::new(Hash(rng.bytes()), work)
            });
            Some(ran.spelt(work, Some(attempt.jobs[index].cells)))
        };
        let all = Vec::from_iter(attempt.works.iter().enumerate().map(ran));
        let intents = Vec::from_iter(all.iter().map(|it| Some(it.as_ref()?.intent)));
        let told =
            |(index, ran): (usize, &Option<Ran>)| standings.told(index, ran.as_ref()?, attempt);
        let told = Vec::from_iter(all.iter().enumerate().map(told));

        // An earlier run that has become this one needs no record of its own.
        let own = HashSet::<_>::from_iter(intents.iter().flatten());
        let continued = choice::continued(&earlier).map(|it| it.file);
        let merged = Vec::from_iter(earlier.iter().filter(|it| {
            (continued == Some(it.file) || it.is_whole() && rows.is_within(it))
                && !it.is_imported()
                && it.run.rows.iter().all(|ran| own.contains(&ran.intent))
        }));
        let mut replaced =
            BTreeSet::from_iter(merged.iter().flat_map(|it| &it.run.replaced).copied());
        // Two plates that only share a control are no versions of each other, and each keeps its own.
        let nested = earlier.iter().filter(|it| rows.is_nested(it)).flat_map(Overlap::intents);
        replaced.extend(nested.filter(|it| is_again || outdated.contains(it)).chain(dropped));
        let run = Run {
            path: attempt.path.clone(),
            wall_ms: merged.first().map_or(attempt.wall_ms, |it| it.run.wall_ms),
            keys: rows.keys.clone(),
            rows: all.into_iter().flatten().collect(),
            replaced,
            revived: choice::replaced(&earlier).intersection(&own).map(|it| **it).collect(),
            is_open: is_again || is_open,
            is_first: Some(
                !is_again
                    && !has_retries
                    && outdated.is_empty()
                    && earlier.iter().all(Overlap::is_first),
            ),
            sheet: attempt.sheet(),
        };
        let mut retry = None;
        if !merged.iter().any(|it| continued == Some(it.file) && it.run == run) {
            let (number, is_open) =
                (files.last().map_or(IMPORTED, |it| it.number) + 1, run.is_open);
            let file = store.save(number, &[run])?;
            open.extend(is_open.then_some(file));
            retry = has_retries.then_some(file);
            merged.iter().filter(|_| !has_retries).for_each(|it| store.remove(it.file));
        }
        let has_run = |&row: &usize| kept[row].is_some() || !is_again && standings.has_run(row);
        let kept = (0..kept.len()).filter(has_run).count();
        Ok(Self {
            intents,
            rows: told,
            kept,
            retried,
            open: Some((store, open)),
            retry,
            ..Self::default()
        })
    }

    /// The jobs that a resume would keep. It records no run, so a row that has had none has no intent.
    pub fn find(home: &dyn Folder, attempt: &Attempt) -> Result<Self> {
        let (store, rows, mut earlier) = (Runs::of(home), Rows::of(attempt), Vec::new());
        if attempt.works.iter().any(Option::is_some) {
            let _lock = store.lock()?;
            for file in store.files()? {
                earlier
                    .extend(store.load(file)?.into_iter().filter_map(|it| rows.overlap(file, it)));
            }
        }
        earlier.sort_by_key(Overlap::order);
        let mut kept = match choice::continued(&earlier).filter(|run| !run.is_imported()) {
            Some(run) => rows.assign([run]),
            None if earlier.is_empty() || attempt.rerun == Rerun::Resume => rows.assign(&earlier),
            None => bail!(
                "some rows without keys were run as part of other sheets:{}\n--resume takes those \
                 jobs for this sheet's",
                list(&earlier, attempt.jobs)
            ),
        };
        let standings = Standings::of(attempt, &earlier);
        standings.outdated().for_each(|row| kept[row] = None);
        let told = |(row, ran): (usize, &Option<&Ran>)| standings.told(row, (*ran)?, attempt);
        let pasts = attempt.pasts.iter().filter(|(row, _)| kept[**row].is_none());
        let mut foreign =
            HashMap::from_iter(pasts.filter_map(|(row, past)| Some((*row, past.own?))));
        let mut doubted = standings.inherited(attempt, &earlier);
        if attempt.rerun == Rerun::Resume {
            foreign.extend(doubted.drain());
        }
        let former_name = choice::continued(&earlier).and_then(|it| it.run.sheet);
        Ok(Self {
            intents: kept.iter().map(|ran| Some((*ran)?.intent)).collect(),
            rows: kept.iter().enumerate().map(told).collect(),
            kept: kept.iter().flatten().count(),
            foreign,
            doubted,
            former_name: former_name.filter(|it| Some(*it) != attempt.sheet()),
            ..Self::default()
        })
    }

    /// For a command that has saved no request. A plain repeat would otherwise send its retries.
    pub fn take_back_retries(&self) {
        if let Some(((store, _), file)) = self.open.as_ref().zip(self.retry) {
            store.remove(file);
            // This makes the removal durable.
            let _ = store.lock();
        }
    }

    /// Lets `--again` begin another.
    pub fn finish(&self) {
        if let Some((store, files)) = &self.open {
            // If one stays open, `--again` only asks for one more resume.
            files.iter().for_each(|&file| _ = store.close(file));
        }
    }
}

/// Takes their older jobs from the rows that an earlier release's `--again` left unsent. Returns those too.
fn without_unsent<'a>(
    attempt: &Attempt,
    mut kept: Vec<Option<&'a Ran>>,
    unsent: &[usize],
    is_in_doubt: bool,
) -> Result<(Vec<Option<&'a Ran>>, Vec<Hash>)> {
    let unsent = match attempt.rerun {
        Rerun::Unspecified if is_in_doubt => bail!(
            "under an earlier release, --again was cut short on this sheet or on one with the same \
             text, and the home cannot tell which. It gave no new jobs to {} of these rows, from row \
             {} on. --resume keeps their older jobs; --again runs just those rows a second time",
            unsent.len(),
            attempt.jobs[unsent[0]].row
        ),
        Rerun::Resume if is_in_doubt => &[],
        _ => unsent,
    };
    let dropped = unsent.iter().filter_map(|&row| Some(kept[row].take()?.intent)).collect();
    Ok((kept, dropped))
}

/// The earlier job of each row that has one, unless the user has yet to choose.
fn kept<'a>(
    attempt: &Attempt,
    rows: &Rows,
    earlier: &'a [Overlap],
    traces: &Traces,
) -> Result<Vec<Option<&'a Ran>>> {
    let continued = choice::continued(earlier);
    let own = continued.filter(|run| !run.is_imported());
    let mut kept = own.map_or_else(|| rows.assign(earlier), |run| rows.assign([run]));
    let is_overtaken = rows.prefer_sent(&mut kept, earlier, &attempt.book.reaches);
    let new =
        attempt.jobs.iter().zip(&kept).filter(|(job, ran)| job.key.is_none() && ran.is_none());
    let new = Vec::from_iter(new.map(|(job, _)| job));
    traces.check_new(&new)?;
    if earlier.is_empty()
        && let Some(param) = traces.added_param(attempt.jobs)?
    {
        bail!(
            "this sheet was run under an earlier release, without its values for {param}, and its \
             jobs may have started. `sealrun jobs` lists them; --again runs it with those values"
        );
    }
    // An imported run may be any part of a sheet, so only a sheet that is unchanged goes on.
    let is_sole = || {
        let jobs = HashSet::<_>::from_iter(earlier.iter().flat_map(Overlap::intents));
        earlier.iter().all(|it| it.is_imported() && it.is_whole())
            && jobs.len() == kept.iter().flatten().count()
    };
    let is_unchanged = traces.has_run && new.is_empty();
    let is_sure = own.is_some() || is_unchanged && (continued.is_some() || is_sole());
    if is_sure && !is_overtaken || earlier.is_empty() || attempt.rerun == Rerun::Resume {
        return Ok(kept);
    }
    let list = list(earlier, attempt.jobs);
    bail!(
        "some rows without keys have been run before, and may have started:{list}\n--resume keeps \
         their jobs; --again runs them a second time. If one is new work, such as this \
         plate's control, give it a key"
    )
}

fn list(earlier: &[Overlap], jobs: &[Job]) -> String {
    let line = |it: &Overlap| format!("\n  {}", it.describe(jobs));
    let mut list = String::from_iter(earlier.iter().rev().take(LISTED).map(line));
    if let more @ 1.. = earlier.len().saturating_sub(LISTED) {
        list += &format!("\n  and {more} earlier runs");
    }
    list
}
