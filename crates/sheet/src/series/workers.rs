//! Adds what the workers remember to what the home does.
//!
//! A worker's job counts here only if it is *foreign*: no run that the home has recorded accounts for
//! it. The home knows more about the others, such as which plate each belongs to. Whatever is missed
//! here, the worker still judges each request by its [`Rule`].

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{Result, bail};
use sealrun_client::{Work, core::RowJob};
use sealrun_protocol::job_key::{Case, form};
use sealrun_protocol::row::{Names, Past, Row, Rule};
use sealrun_protocol::{Hash, JobId, RowName};

use super::choice::{Overlap, Rows};
use super::runs::{Ran, names};
use super::{Attempt, Rerun};
use crate::Job;

/// How many of a row's latest intents are looked up. A daily control has thousands.
const RECENT: usize = 3;

/// How each row stands, by its index.
pub struct Standings(Vec<Standing>);

#[derive(Default)]
struct Standing {
    /// The latest job that the home has for it.
    last: Option<RowJob>,
    past: Option<Past>,
    is_newest_foreign: bool,
    /// An `--again` of this very sheet has made a foreign job.
    has_foreign_rerun: bool,
    /// It has had a foreign job before its newest.
    has_foreign_spare: bool,
}

/// What the workers know each row without a key by. Workers store these, so they must never change.
pub fn row_names(jobs: &[Job], works: &[Option<Work>]) -> Vec<Option<Names>> {
    if works.iter().all(Option::is_none) {
        return vec![None; works.len()];
    }
    let mut above = HashMap::new();
    let mut numbered = |way: Hash, work: &Work| {
        let [name, _] = names(way, work);
        let number: u64 = *above.entry(name).and_modify(|it| *it += 1).or_insert(0);
        RowName::from(Hash::labelled("sealrun/1/row", &[&name.0, &number.to_be_bytes()]))
    };
    let mut both = |work: Work| (numbered(work.spellings[1], &work), numbered(work.meaning, &work));
    let rows = Vec::from_iter(works.iter().map(|work| work.map(&mut both)));
    let keyed = jobs.iter().filter_map(|job| {
        let key = form(job.key.as_ref()?, Case::Kept);
        Some(Hash::labelled("sealrun/1/row/keyed", &[&job.address.0, key.as_bytes()]).into())
    });
    let all = BTreeSet::from_iter(rows.iter().flatten().map(|it| it.0).chain(keyed));
    let all = Vec::from_iter(all.into_iter().flat_map(|it: RowName| it.0));
    let sheet = Hash::labelled("sealrun/1/row/sheet", &[&all]).into();
    rows.into_iter().map(|row| row.map(|(given, meant)| Names { given, meant, sheet })).collect()
}

/// Each row's latest intents. `earlier` is oldest first.
pub fn recent(earlier: &[Overlap], rows: usize) -> Vec<Vec<Hash>> {
    let mut recent = vec![Vec::new(); rows];
    for (row, ran) in earlier.iter().rev().flat_map(Overlap::shared_rows) {
        if recent[row].len() < RECENT && !recent[row].contains(&ran.intent) {
            recent[row].push(ran.intent);
        }
    }
    recent
}

impl Standings {
    pub fn of(Attempt { jobs, pasts, book, .. }: &Attempt, earlier: &[Overlap]) -> Self {
        let recorded = || earlier.iter().flat_map(|it| &it.run.rows).filter(|_| !pasts.is_empty());
        let intents = HashSet::<_>::from_iter(recorded().map(|ran| ran.intent));
        let followed = recorded().filter_map(|ran| ran.rerun?.rule.follows());
        let known = HashSet::<_>::from_iter(book.jobs.values().map(|it| it.job).chain(followed));
        let is_foreign = |job: JobId| {
            !known.contains(&job) && book.intents.get(&job).is_none_or(|it| !intents.contains(it))
        };
        let shared = earlier.iter().flat_map(Overlap::shared_rows);
        let shared = shared.filter(|(row, _)| pasts.get(row).is_some_and(|it| it.older > 0));
        let mut at_home = HashMap::<_, HashSet<_>>::new();
        shared.for_each(|(row, ran)| _ = at_home.entry(row).or_default().insert(ran.intent));
        let standing = |(row, recent): (usize, Vec<Hash>)| {
            let (jobs, past) =
                (recent.iter().rev().filter_map(|it| book.jobs.get(it)), pasts.get(&row));
            Standing {
                last: jobs.max_by_key(|it| it.made_ms).copied(),
                past: past.copied(),
                is_newest_foreign: past.is_some_and(|it| is_foreign(it.newest)),
                has_foreign_rerun: past
                    .is_some_and(|it| it.is_rerun && it.own.is_some_and(is_foreign)),
                has_foreign_spare: past.is_some_and(|it| {
                    let known = at_home.get(&row).map_or(0, HashSet::len);
                    it.older as usize > known.saturating_sub(usize::from(!is_foreign(it.newest)))
                }),
            }
        };
        Self(recent(earlier, jobs.len()).into_iter().enumerate().map(standing).collect())
    }

    /// Fails if the user has yet to choose, or might repeat an `--again` that the home has not seen.
    pub fn check(
        &self,
        attempt: &Attempt,
        earlier: &[Overlap],
        kept: &[Option<&Ran>],
    ) -> Result<()> {
        let (Attempt { jobs, rerun, .. }, sheet) = (attempt, attempt.sheet());
        // The home's jobs settle only a sheet that it has run just as it is.
        let is_recorded = earlier.iter().any(|it| it.run.sheet == sheet);
        let stops = |row: usize, it: &Standing| match rerun {
            Rerun::Again => it.has_foreign_rerun,
            Rerun::Resume => false,
            Rerun::Unspecified => {
                let is_others = it.past.is_some_and(|past| past.own != Some(past.newest));
                let is_lost = kept[row].is_some_and(|ran| self.may_be_lost(row, ran, attempt));
                it.is_newest_foreign && is_others && (it.last.is_none() || !is_recorded || is_lost)
            }
        };
        let stopped = self.0.iter().enumerate().filter(|(row, it)| stops(*row, it));
        let mut stopped = stopped.map(|(row, it)| (it, &jobs[row]));
        let Some((Standing { past: Some(past), .. }, Job { row, worker, .. })) = stopped.next()
        else {
            return Ok(());
        };
        let rows = match stopped.count() {
            0 => format!("row {row}"),
            more => format!("row {row} and {more} more"),
        };
        match past.own.filter(|_| *rerun == Rerun::Again) {
            Some(job) => bail!(
                "this sheet has been run with --again on another machine, or before this home lost \
                 files, and its jobs may have started: {rows}, as job {job:.12} on {worker}. Resume \
                 it without --again; after that, --again makes new jobs"
            ),
            None => bail!(
                "some rows without keys have been run before, and may have started:\n  {rows}, as \
                 job {:.12} on {worker}, in another sheet or another version of this one, which this \
                 home has no record of\n--resume keeps their jobs; --again runs them a second time. \
                 If one is new work, such as this plate's control, give it a key",
                past.newest
            ),
        }
    }

    /// The foreign jobs that rows may have kept from another version of this sheet. A worker knows
    /// those only under that version's name.
    pub fn inherited(&self, attempt: &Attempt, earlier: &[Overlap]) -> HashMap<usize, JobId> {
        let sheet = attempt.sheet();
        let is_recorded = earlier.iter().any(|it| it.run.sheet == sheet);
        let job = |(row, it): (usize, &Standing)| {
            let past = it.past.filter(|past| past.own.is_none() && it.is_newest_foreign)?;
            (it.last.is_none() || !is_recorded).then_some((row, past.newest))
        };
        self.0.iter().enumerate().filter_map(job).collect()
    }

    /// Sheets that are joined each bring their own blank, which then has another number. So this fails
    /// if one of several identical rows would run, while their work has a job that the home cannot place.
    pub fn check_replicates(
        &self,
        Attempt { jobs, rerun, .. }: &Attempt,
        rows: &Rows,
        kept: &[Option<&Ran>],
    ) -> Result<()> {
        for group in rows.groups().filter(|_| *rerun != Rerun::Again) {
            let first = group.iter().find(|&&row| self.0[row].has_foreign_spare);
            let new = group.iter().find(|&&row| kept[row].is_none() && self.0[row].past.is_none());
            if let Some((&first, &new)) = first.zip(new) {
                bail!(
                    "row {} may have run already: it is identical to row {}, which has had several \
                     jobs on {} in sheets that this home has no record of. If this sheet joins those, \
                     first resume each of them as it was. If the row is new work, give it a key. \
                     --again runs every row without a key",
                    jobs[new].row,
                    jobs[first].row,
                    jobs[new].worker
                );
            }
        }
        Ok(())
    }

    /// The rows whose jobs in the home an `--again` has replaced.
    pub fn outdated(&self) -> impl Iterator<Item = usize> {
        self.0.iter().enumerate().filter(|(_, it)| it.is_outdated()).map(|(row, _)| row)
    }

    /// Whether the worker has a job of this sheet for the row.
    pub fn has_run(&self, row: usize) -> bool {
        self.0[row].past.is_some_and(|it| it.own.is_some())
    }

    /// For a new intent that makes a rerun, or collects one. Two machines that know of the same jobs
    /// follow the same one.
    pub fn rerun(&self, row: usize, attempt: &Attempt) -> Option<Row> {
        let it = &self.0[row];
        let newest = it.past.map(|past| past.newest).filter(|_| !it.is_pending());
        let rule = match attempt.rerun {
            Rerun::Again => Rule::After(newest.or(it.last.map(|last| last.job))),
            _ => it.is_outdated().then_some(Rule::Own)?,
        };
        Some(Row { names: attempt.names[row]?, rule })
    }

    /// Whether the home's failure has been followed by the foreign job that a resume keeps. A retry then
    /// judges that one.
    pub fn is_overtaken(&self, row: usize, ran: &Ran, attempt: &Attempt) -> bool {
        let at_home = attempt.book.jobs.get(&ran.intent).zip(attempt.failures.as_ref());
        at_home.is_some_and(|(it, failures)| failures.keyless.contains(&it.job))
            && attempt.rerun == Rerun::Resume
            && self.0[row].is_newest_foreign
            && !self.has_run(row)
    }

    /// The job that the row would be given, if that is to be retried. `ran` is what the home keeps for it.
    pub fn failure(&self, row: usize, ran: Option<&Ran>, attempt: &Attempt) -> Option<JobId> {
        let (failures, work, it) = (attempt.failures.as_ref()?, attempt.works[row]?, &self.0[row]);
        let at_home = ran.and_then(|ran| attempt.book.jobs.get(&ran.intent));
        let is_rerun = ran.and_then(|ran| ran.rerun).is_some_and(|it| it.rule != Rule::Own);
        let rival = ran.and_then(|ran| attempt.book.rivals.get(&ran.intent)).copied();
        // A rerun that has yet to be accepted is the row's newest job.
        if at_home.map_or(is_rerun && rival.is_none(), |it| it.is_pending) {
            return None;
        }
        let resumes = attempt.rerun == Rerun::Resume && it.is_newest_foreign;
        let on_worker = it.past.and_then(|past| past.own.or(resumes.then_some(past.newest)));
        // Any machine gives a step a new job once a source is replaced.
        let is_step = work.loosely().is_some();
        let later = on_worker.filter(|job| is_step && it.past.is_some_and(|it| it.newest == *job));
        let newest = later.or(rival).or(at_home.map(|it| it.job)).or(on_worker);
        newest.filter(|it| failures.keyless.contains(it))
    }

    /// For the row's request, if it needs one.
    pub fn told(&self, row: usize, ran: &Ran, attempt: &Attempt) -> Option<Row> {
        let it = &self.0[row];
        // The home has weighed the row's other jobs, and has given it none of them.
        let is_weighed = !it.is_newest_foreign && (it.past.is_some() || it.last.is_some());
        let rule = match attempt.rerun {
            Rerun::Resume if self.may_be_lost(row, ran, attempt) => Rule::Resume,
            _ if ran.rerun.is_some() => return ran.rerun,
            _ if is_weighed || it.has_foreign_rerun && it.last.is_some() => Rule::Own,
            Rerun::Resume => Rule::Resume,
            _ => Rule::First,
        };
        Some(Row { names: attempt.names[row]?, rule })
    }

    /// Whether a foreign job may be the rerun that the home meant for another version of the sheet.
    fn may_be_lost(&self, row: usize, ran: &Ran, attempt: &Attempt) -> bool {
        let is_edited = |it: Row| it.rule != Rule::Own && Some(it.names) != attempt.names[row];
        self.0[row].is_newest_foreign
            && ran.rerun.is_some_and(is_edited)
            && !attempt.book.jobs.contains_key(&ran.intent)
    }
}

impl Standing {
    /// A pending request gets its own answer.
    fn is_outdated(&self) -> bool {
        self.has_foreign_rerun && !self.is_pending()
    }

    fn is_pending(&self) -> bool {
        self.last.is_some_and(|it| it.is_pending)
    }
}
