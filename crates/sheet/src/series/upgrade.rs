//! Sheets that were run by 0.4.0 or earlier.
//!
//! Those releases kept no record of a row's inputs apart from its request, so the runs are worked out
//! from the requests. Their folder `sheets-1` still tells which sheets they have seen, by their text.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use sealrun_client::PastRow;
use sealrun_protocol::Hash;
use sealrun_storage::folder::{Folder, unless_missing};

use super::runs::{Ran, Run, key_name};
use super::{Attempt, choice::Overlap};
use crate::Job;

/// What that folder says of one sheet.
pub struct Traces {
    dir: Arc<dyn Folder>,
    /// A sheet with just this text has been run.
    pub has_run: bool,
    /// The ID of the first run of this text.
    first: Hash,
    /// That of the last, if `--again` began it and its end was not seen. Plates of one template have the
    /// same text, so no plate's end removes this mark.
    unfinished: Option<Hash>,
}

/// The rows that such a run has not given new jobs.
pub struct Unsent {
    pub rows: Vec<usize>,
    /// Whether each one's older job shows that the release knew it by its present text.
    pub is_exact: bool,
}

/// Takes the requests that were made together for one run.
pub fn runs(past: Vec<Vec<PastRow>>) -> Vec<Run> {
    let (mut runs, mut intents, mut lasts) = (Vec::<Run>::new(), HashSet::new(), HashMap::new());
    for group in past {
        let (mut run, mut above) = (Run::default(), HashMap::new());
        // For each earlier run, its jobs for the rows that it was the last to have.
        let mut shared = HashMap::<usize, Vec<Hash>>::new();
        for row in group {
            match row {
                PastRow::Keyed(worker, key) => _ = run.keys.insert(key_name(worker, &key)),
                PastRow::Keyless(intent, works) if intents.insert(intent) => {
                    let names = |work| Ran::new(intent, work).spelt(work, None).names;
                    let values = works.first().map(|work| work.meaning);
                    let names = works.iter().flat_map(names).collect();
                    let ran = Ran { intent, names, values, rerun: None };
                    let number = *above.entry(ran.names[0]).and_modify(|it| *it += 1).or_insert(0);
                    if let Some((at, job)) =
                        lasts.insert((ran.names[0], number), (runs.len(), intent))
                    {
                        shared.entry(at).or_default().push(job);
                    }
                    run.rows.push(ran);
                }
                // It follows a request that was refused.
                PastRow::Keyless(..) => {}
            }
        }
        for (at, jobs) in shared {
            let count = jobs.len() + run.keys.intersection(&runs[at].keys).count();
            if count == run.count().min(runs[at].count()) {
                run.replaced.extend(jobs);
            }
        }
        runs.extend(Some(run).filter(|run| !run.rows.is_empty()));
    }
    runs
}

impl Traces {
    pub fn of(home: &dyn Folder, jobs: &[Job]) -> Result<Self> {
        let (dir, first) = (home.child("sheets-1"), name_of(jobs, None));
        let mut traces = Self { dir, has_run: false, first, unfinished: None };
        if let Some(last) = traces.read(&first.to_string())? {
            let last = String::from_utf8_lossy(&last);
            traces.unfinished = traces.read(&format!("{last}.again"))?.and(last.parse().ok());
            traces.has_run = true;
        }
        Ok(traces)
    }

    /// `None` if no run was unfinished. `kept` has each row's job among the `earlier` runs.
    pub fn unsent(
        &self,
        attempt: &Attempt,
        earlier: &[Overlap],
        kept: &[Option<&Ran>],
    ) -> Result<Option<Unsent>> {
        let Some(unfinished) = self.unfinished else { return Ok(None) };
        let jobs_of = |is_imported| {
            let runs = earlier.iter().filter(|it| it.is_imported() == is_imported);
            HashSet::<_>::from_iter(runs.flat_map(Overlap::intents))
        };
        let (imported, since, older) =
            (jobs_of(true), jobs_of(false), self.runs_before(unfinished)?);
        let (mut unsent, mut above) = (Unsent { rows: Vec::new(), is_exact: true }, HashMap::new());
        for (index, (job, work)) in attempt.jobs.iter().zip(attempt.works).enumerate() {
            let (Some(work), text) = (work, text_of(job, None)) else { continue };
            let above = *above.entry(text).and_modify(|it| *it += 1).or_insert(0);
            let intents = |run: &Hash| work.contents.map(|it| intent(*run, text, above, it));
            if let Some(ran) = kept[index].filter(|ran| !since.contains(&ran.intent))
                && !intents(&unfinished).iter().any(|it| imported.contains(it))
            {
                unsent.rows.push(index);
                unsent.is_exact &= older.iter().flat_map(intents).any(|it| it == ran.intent);
            }
        }
        Ok(Some(unsent))
    }

    /// As far as they are known. Only 0.4.0 listed those that a run replaced.
    fn runs_before(&self, run: Hash) -> Result<Vec<Hash>> {
        let (prefix, mut runs) = (run.to_string(), vec![self.first]);
        for name in self.dir.names()? {
            if name.starts_with(&prefix) && name.ends_with(".replaced") {
                let bytes = self.read(&name)?.unwrap_or_default();
                runs.extend(bytes.as_chunks().0.iter().copied().map(Hash));
            }
        }
        Ok(runs)
    }

    /// A row that seems new may have made another request then, if its task has gained a parameter.
    pub fn check_new(&self, jobs: &[&Job]) -> Result<()> {
        let by_cells = HashMap::<_, _>::from_iter(jobs.iter().map(|job| (job.cells.0, job)));
        let names = if jobs.is_empty() || self.has_run { Vec::new() } else { self.dir.names()? };
        for name in names.iter().filter(|name| name.ends_with(".meanings")) {
            let bytes = self.read(name)?.unwrap_or_default();
            for [cells, text] in bytes.as_chunks::<32>().0.as_chunks().0 {
                if let Some(job) = by_cells.get(cells).filter(|job| text_of(job, None).0 != *text) {
                    bail!(
                        "row {} may have started under an earlier release, but its task or its \
                         worker's name has changed since, so its job cannot be told. `sealrun jobs` \
                         lists the jobs; --again runs every row without a key anew",
                        job.row
                    );
                }
            }
        }
        Ok(())
    }

    /// A parameter without which the sheet has been run. 0.3.0 kept no digest of a row's cells, so
    /// nothing says whether the sheet has gained that column, or the task a use for it.
    pub fn added_param<'a>(&self, jobs: &'a [Job]) -> Result<Option<&'a String>> {
        for param in BTreeSet::from_iter(jobs.iter().flat_map(|job| job.params.keys())) {
            if self.read(&name_of(jobs, Some(param)).to_string())?.is_some() {
                return Ok(Some(param));
            }
        }
        Ok(None)
    }

    fn read(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let bytes = unless_missing(self.dir.read(name));
        bytes.with_context(|| format!("cannot read {}", self.dir.path().join(name).display()))
    }
}

/// Of the file that those releases kept for a sheet.
fn name_of(jobs: &[Job], without: Option<&String>) -> Hash {
    let mut texts = Vec::from_iter(jobs.iter().map(|job| text_of(job, without).0));
    texts.sort_unstable();
    Hash::labelled("sealrun/1/sheet/rows", &[texts.as_flattened()])
}

/// The intent that those releases gave a row, which has `above` replicates above it.
fn intent(run: Hash, text: Hash, above: u64, contents: Hash) -> Hash {
    let name = Hash::labelled("sealrun/1/sheet/intent", &[&run.0, &text.0, &above.to_be_bytes()]);
    Hash::labelled("sealrun/1/client/intent", &[&name.0, &contents.0])
}

fn text_of(job: &Job, without: Option<&String>) -> Hash {
    let params = Vec::from_iter(job.params.iter().filter(|(name, _)| Some(*name) != without));
    let text = serde_json::json!([job.worker, job.task, params]).to_string();
    let work = Hash::labelled("sealrun/1/sheet/row", &[text.as_bytes()]);
    let with_key = |key: &String| Hash::labelled("sealrun/1/sheet/key", &[&work.0, key.as_bytes()]);
    job.key.as_ref().map_or(work, with_key)
}
