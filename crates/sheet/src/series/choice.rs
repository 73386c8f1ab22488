//! Compares a sheet with earlier runs, and chooses among their jobs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::{Duration, UNIX_EPOCH};

use sealrun_client::core::Reach;
use sealrun_protocol::Hash;

use super::Attempt;
use super::runs::{File, IMPORTED, Ran, Run, key_name, names};
use crate::Job;

/// A sheet, arranged for that.
#[derive(Default)]
pub struct Rows {
    /// The indexes of the rows without keys, with identical ones together.
    groups: Vec<Vec<usize>>,
    by_name: HashMap<Hash, usize>,
    values: HashSet<Hash>,
    pub keys: BTreeSet<Hash>,
    /// Of all rows. Those that share a key are one.
    count: usize,
    len: usize,
}

/// An earlier run that has some of the sheet's rows without keys.
pub struct Overlap {
    pub file: File,
    pub run: Run,
    matches: Vec<Match>,
    /// How many rows both have, with keys or without.
    shared: usize,
}

/// A row of that run which is identical to some of the sheet's.
struct Match {
    /// Among the run's rows.
    at: usize,
    group: usize,
    /// The sheet's row with the same number among those, unless the sheet has too few.
    row: Option<usize>,
}

impl Rows {
    pub fn of(attempt: &Attempt) -> Self {
        let mut rows = Self { len: attempt.jobs.len(), ..Self::default() };
        for (index, (job, work)) in attempt.jobs.iter().zip(attempt.works).enumerate() {
            rows.keys.extend(job.key.as_ref().map(|key| key_name(job.address, key)));
            let Some(work) = work else { continue };
            let [meaning, _] = names(work.meaning, work);
            let group = *rows.by_name.entry(meaning).or_insert(rows.groups.len());
            rows.groups.resize_with(rows.groups.len().max(group + 1), Vec::new);
            rows.groups[group].push(index);
            rows.values.insert(work.meaning);
            // Only imported runs have loose names.
            for work in [*work].iter().chain(&work.loosely()) {
                let ways = work.spellings.into_iter().chain([job.cells, work.meaning]);
                rows.by_name
                    .extend(ways.flat_map(|way| names(way, work)).map(|name| (name, group)));
            }
            rows.count += 1;
        }
        rows.count += rows.keys.len();
        rows
    }

    /// The indexes of each set of identical rows.
    pub fn groups(&self) -> impl Iterator<Item = &Vec<usize>> {
        self.groups.iter()
    }

    pub fn overlap(&self, file: File, run: Run) -> Option<Overlap> {
        let (mut above, mut matches) = (HashMap::new(), Vec::new());
        for (at, ran) in run.rows.iter().enumerate() {
            let Some(&group) = ran.names.iter().find_map(|it| self.by_name.get(it)) else {
                continue;
            };
            let above = *above.entry(group).and_modify(|count| *count += 1).or_insert(0);
            matches.push(Match { at, group, row: self.groups[group].get::<usize>(above).copied() });
        }
        let keyless = matches.iter().filter(|it| it.row.is_some()).count();
        let shared = keyless + run.keys.intersection(&self.keys).count();
        (keyless > 0).then_some(Overlap { file, run, matches, shared })
    }

    /// Whether an imported run has one of the sheet's rows with other inputs.
    pub fn has_lookalike(&self, run: &Run) -> bool {
        let alike = |ran: &&Ran| ran.values.is_some_and(|it| self.values.contains(&it));
        let is_other = |ran: &Ran| !ran.names.iter().any(|it| self.by_name.contains_key(it));
        run.rows.iter().filter(alike).any(is_other)
    }

    /// Whether the run has all the sheet's rows.
    pub fn is_within(&self, other: &Overlap) -> bool {
        other.shared == self.count
    }

    /// Whether either has all the other's rows.
    pub fn is_nested(&self, other: &Overlap) -> bool {
        other.is_whole() || self.is_within(other)
    }

    /// For each row, its job in the run that shares most with the sheet, and then in the latest. A job
    /// that `--again` has replaced serves only a row that would otherwise run once more.
    pub fn assign<'a>(&self, runs: impl IntoIterator<Item = &'a Overlap>) -> Vec<Option<&'a Ran>> {
        let mut runs = Vec::from_iter(runs);
        runs.reverse();
        runs.sort_by_key(|it| Reverse(it.shared));
        let replaced = replaced(runs.iter().copied());
        let (mut kept, mut taken) = (vec![None; self.len], HashSet::new());
        for is_last_resort in [false, true] {
            let mut spares = BTreeMap::<_, Vec<_>>::new();
            for run in &runs {
                let jobs = run.matches.iter().map(|it| (it, &run.run.rows[it.at]));
                let jobs =
                    jobs.filter(|(_, ran)| is_last_resort || !replaced.contains(&ran.intent));
                // Replicates that were sent one by one are imported as runs of their own.
                let mut is_needed = run.is_imported();
                for (found, ran) in jobs.clone() {
                    let Some(row) = found.row.filter(|&row| kept[row].is_none()) else { continue };
                    kept[row] = taken.insert(ran.intent).then_some(ran);
                    is_needed = true;
                }
                for (found, ran) in jobs.filter(|_| is_needed) {
                    spares.entry(found.group).or_default().push(ran);
                }
            }
            // Sheets that are joined each bring their own blank, which then has another number.
            for (group, spares) in spares {
                let mut spares = spares.into_iter().filter(|ran| taken.insert(ran.intent));
                for &row in &self.groups[group] {
                    kept[row] = kept[row].or_else(|| spares.next());
                }
            }
        }
        kept
    }

    /// Each row's jobs by intent, of which nobody has meant more than one to run. Another plate's
    /// control is no rival of one that `--again` has made.
    pub fn rivals<'a>(&self, runs: &'a [Overlap]) -> BTreeMap<usize, BTreeMap<Hash, &'a Ran>> {
        let (replaced, are_first) = (replaced(runs), runs.iter().all(Overlap::is_first));
        let mut rivals = BTreeMap::<_, BTreeMap<_, _>>::new();
        for run in runs.iter().filter(|it| !it.is_imported() && (are_first || self.is_nested(it))) {
            for (row, ran) in run.shared_rows().filter(|(_, ran)| !replaced.contains(&ran.intent)) {
                rivals.entry(row).or_default().insert(ran.intent, ran);
            }
        }
        rivals
    }

    /// Gives a row the rival of its job, if that has come further. Returns whether any has.
    pub fn prefer_sent<'a>(
        &self,
        kept: &mut [Option<&'a Ran>],
        runs: &'a [Overlap],
        reaches: &HashMap<Hash, Reach>,
    ) -> bool {
        let mut taken = HashSet::<_>::from_iter(kept.iter().flatten().map(|ran| ran.intent));
        let (reach, before) = (|ran: &Ran| reaches.get(&ran.intent), taken.len());
        for (row, jobs) in self.rivals(runs) {
            let Some(own) = kept[row].filter(|it| jobs.contains_key(&it.intent)) else { continue };
            let free = jobs.into_values().filter(|ran| !taken.contains(&ran.intent));
            if let Some(best) = free.max_by_key(|it| reach(it)).filter(|it| reach(it) > reach(own))
            {
                taken.insert(best.intent);
                kept[row] = Some(best);
            }
        }
        taken.len() > before
    }
}

impl Overlap {
    /// The older is the lesser. Two machines can give the same number.
    pub fn order(&self) -> (u64, u64) {
        (self.file.number, self.run.wall_ms)
    }

    pub fn is_first(&self) -> bool {
        self.run.is_first == Some(true)
    }

    pub fn is_imported(&self) -> bool {
        self.file.number == IMPORTED
    }

    /// Whether the sheet has all the run's rows.
    pub fn is_whole(&self) -> bool {
        self.shared == self.run.count()
    }

    /// Of the rows that both have.
    pub fn intents(&self) -> impl Iterator<Item = Hash> {
        self.matches.iter().filter(|it| it.row.is_some()).map(|it| self.run.rows[it.at].intent)
    }

    /// The sheet's rows that the run has too.
    pub fn shared_rows(&self) -> impl Iterator<Item = (usize, &Ran)> {
        self.matches.iter().filter_map(|it| Some((it.row?, &self.run.rows[it.at])))
    }

    pub fn describe(&self, jobs: &[Job]) -> String {
        let first = self.rows().map(|index| jobs[index].row).min().unwrap_or_default();
        let rows = match self.rows().count() - 1 {
            0 => format!("row {first}"),
            more => format!("row {first} and {more} more"),
        };
        if self.is_imported() {
            return format!("{rows}, under an earlier release or on another machine");
        }
        let Run { path, wall_ms, .. } = &self.run;
        let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(*wall_ms));
        let sheet = if path.is_empty() { "a piped sheet".into() } else { format!("{path:?}") };
        format!("{rows}, among the {} of {sheet} at {time}", self.run.count())
    }

    fn rows(&self) -> impl Iterator<Item = usize> {
        self.matches.iter().filter_map(|it| it.row)
    }
}

/// The run that the sheet repeats or adds to. `earlier` is oldest first.
pub fn continued(earlier: &[Overlap]) -> Option<&Overlap> {
    let last = earlier.last().filter(|last| last.is_whole())?;
    let replaced = replaced(earlier);
    if last.intents().any(|it| replaced.contains(&it) && !last.run.revived.contains(&it)) {
        return None;
    }
    let rows = HashSet::<_>::from_iter(last.rows());
    earlier.iter().flat_map(Overlap::rows).all(|row| rows.contains(&row)).then_some(last)
}

/// The jobs that these runs were meant to take the place of.
pub fn replaced<'a>(runs: impl IntoIterator<Item = &'a Overlap>) -> HashSet<&'a Hash> {
    runs.into_iter().flat_map(|it| &it.run.replaced).collect()
}
