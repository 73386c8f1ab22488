//! Recognises a sample sheet that has been run before, so that rows without keys resume too.
//!
//! One run of a sheet is a *series*. The home saves the last series of each path and of each set of
//! rows, so neither editing a sheet nor moving it repeats a job. When the two disagree, or the sheet
//! only resembles an earlier one, the user must choose. A row that is pasted from another sheet is
//! *adopted*: it stays in the series in which it has run.
//!
//! A series that `--again` began is marked until its end has been seen, or repeating that command
//! after a crash would begin one more.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use sealrun_protocol::{Hash, Rng};
use sealrun_storage::folder::{Folder, unless_missing};

use crate::Job;

/// Unrelated sheets may share this many rows without keys, such as a blank and a standard.
const CONTROL_ROWS: usize = 2;

/// What the user has said of the sheet's earlier runs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rerun {
    Unspecified,
    Again,
    Resume,
}

pub struct Series {
    /// For each row without a key, the tag under which the client keeps its job.
    pub intents: Vec<Option<[u8; 32]>>,
    /// It was found by its path or its rows.
    pub is_known: bool,
    mark: Option<(Arc<dyn Folder>, String)>,
}

/// A sheet that was run before, and has some of this one's rows without keys.
struct Earlier {
    series: Hash,
    shared: HashSet<Hash>,
    /// Half of the shorter one's rows, with keys or without, are in the other.
    is_version: bool,
}

/// What a sheet continues.
struct Choice {
    series: Hash,
    /// How many rows keep their jobs only if the user says so.
    doubt: Option<usize>,
    /// The rows that have run only in other series, each with one of those.
    pasted: BTreeMap<Hash, Hash>,
}

impl Choice {
    fn plain(series: Hash) -> Self {
        Self { series, doubt: None, pasted: BTreeMap::new() }
    }
}

impl Series {
    /// `path` is canonical.
    pub fn join(
        home: &dyn Folder,
        rows: &[Job],
        path: Option<&Path>,
        rerun: Rerun,
        rng: &mut Rng,
    ) -> Result<Self> {
        if rows.iter().all(|row| row.key.is_some()) {
            return Ok(Self { intents: vec![None; rows.len()], is_known: false, mark: None });
        }
        let dir = home.child("sheets-1");
        let all = as_first_written(&*dir, rows)?;
        let works =
            Vec::from_iter(rows.iter().zip(&all).map(|(row, it)| row.key.is_none().then_some(*it)));
        let keyless = works.iter().flatten().copied().collect();
        let (series, is_known) = find(&*dir, all, keyless, path, rerun, rng)?;
        let (mut seen, adopted) = (HashMap::new(), adopted(&*dir, series)?);
        let mut tag = |work: Hash| {
            let series = adopted.get(&work).unwrap_or(&series);
            // Identical rows are replicates, each with its own job.
            let replicate: u64 = *seen.entry(work).and_modify(|count| *count += 1).or_default();
            Hash::labelled(
                "sealrun/1/sheet/intent",
                &[&series.0, &work.0, &replicate.to_be_bytes()],
            )
            .0
        };
        let intents = works.into_iter().map(|work| work.map(&mut tag)).collect();
        Ok(Self { intents, is_known, mark: Some((dir, mark(series))) })
    }

    /// Lets `--again` begin another.
    pub fn finish(&self) {
        if let Some((dir, mark)) = &self.mark {
            // If it stays, `--again` only asks for one more resume.
            let _ = dir.remove(mark);
        }
    }
}

/// A row is known by the hash of its text, unless an earlier sheet meant the same in other words.
fn as_first_written(dir: &dyn Folder, rows: &[Job]) -> Result<Vec<Hash>> {
    let with_key = |row: &Job, work: Hash| match &row.key {
        Some(key) => Hash::labelled("sealrun/1/sheet/key", &[&work.0, key.as_bytes()]),
        None => work,
    };
    let text = |row: &Job| {
        let work =
            serde_json::json!([row.worker, row.task, Vec::from_iter(&row.params)]).to_string();
        with_key(row, Hash::labelled("sealrun/1/sheet/row", &[work.as_bytes()]))
    };
    let mut all = Vec::from_iter(rows.iter().map(text));
    let meanings =
        Vec::from_iter(rows.iter().map(|row| [row.meaning, row.cells].map(|it| with_key(row, it))));
    let mut unseen = HashSet::<Hash>::from_iter(all.iter().copied());
    let mut firsts = HashMap::<_, _>::from_iter(meanings.iter().flatten().map(|it| (*it, None)));
    for name in dir.names()? {
        if name.ends_with(".rows") {
            hashes(dir, &name)?.iter().for_each(|row| _ = unseen.remove(row));
        } else if name.ends_with(".meanings") {
            for &[meaning, row] in hashes(dir, &name)?.as_chunks().0 {
                firsts.entry(meaning).and_modify(|first| *first = (*first).max(Some(row)));
            }
        }
    }
    let mut new = Vec::new();
    for (row, meanings) in all.iter_mut().zip(meanings) {
        let found = meanings.iter().find_map(|it| firsts[it]);
        let known = if unseen.contains(row) { found } else { Some(*row) };
        *row = known.unwrap_or(*row);
        // A known row may have run under other defaults, so only its cells are sure to be the same.
        let sure = &meanings[usize::from(known.is_some())..];
        for meaning in sure.iter().filter(|it| firsts[it].is_none()) {
            new.extend([meaning.0, row.0].as_flattened());
        }
    }
    if !new.is_empty() {
        save(dir, &format!("{}.meanings", Hash::of(&new)), &new)?;
    }
    Ok(all)
}

/// The series is on disk before any of its jobs can be.
fn find(
    dir: &dyn Folder,
    mut rows: Vec<Hash>,
    keyless: HashSet<Hash>,
    path: Option<&Path>,
    rerun: Rerun,
    rng: &mut Rng,
) -> Result<(Hash, bool)> {
    rows.sort();
    let parts: Vec<_> = rows.iter().map(|row| &row.0[..]).collect();
    let by_rows = Hash::labelled("sealrun/1/sheet/rows", &parts);
    let path = path.map(|path| path.as_os_str().as_encoded_bytes());
    let by_path = path.map(|path| Hash::labelled("sealrun/1/sheet/path", &[path]));
    let by_both = path.map(|path| Hash::labelled("sealrun/1/sheet/both", &[&by_rows.0, path]));

    // In this order, a crash between two of them leaves no disagreement.
    let files = [by_both, by_path, Some(by_rows)].map(|it| it.as_ref().map(Hash::to_string));
    let saved = |file: &Option<String>| file.as_ref().map_or(Ok(None), |file| load(dir, file));
    let saved @ [of_both, of_path, of_rows] =
        [saved(&files[0])?, saved(&files[1])?, saved(&files[2])?];
    // The last series that has run just these rows.
    let last = of_both.filter(|_| of_both == of_path).or(of_rows);
    let Choice { series, doubt, pasted } = match last {
        _ if rerun == Rerun::Again => Choice::plain(begin_again(dir, last.or(of_path), rng)?),
        Some(series) => {
            let doubt = of_path.is_some_and(|it| it != series).then_some(keyless.len());
            Choice { doubt, ..Choice::plain(series) }
        }
        None => continued(&earlier(dir, &rows, &keyless)?, of_path, keyless.len())
            // Not random, so that two processes that start together agree.
            .unwrap_or(Choice::plain(of_path.unwrap_or(by_rows))),
    };
    if let Some(shared) = doubt {
        ensure!(
            rerun == Rerun::Resume,
            "{shared} rows without keys were in a sheet that has been run before, and may have \
             started. --resume keeps their jobs; --again runs them a second time"
        );
    }
    adopt(dir, series, &pasted)?;
    for (file, _) in files.iter().zip(saved).filter(|(_, saved)| *saved != Some(series)) {
        file.iter().try_for_each(|file| save(dir, file, series.to_string().as_bytes()))?;
    }
    save(dir, &format!("{by_rows}.rows"), &parts.concat())?;
    Ok((series, saved.contains(&Some(series))))
}

fn begin_again(dir: &dyn Folder, last: Option<Hash>, rng: &mut Rng) -> Result<Hash> {
    let is_open = last.is_some_and(|last| dir.open(&mark(last)).is_ok());
    if is_open {
        // Its writer may have died before the sync, and a resume must not find the series before it.
        dir.sync_names()?;
    }
    ensure!(
        !is_open,
        "this sheet's last run with --again was not seen to end, and its jobs may have started. \
         Resume it without --again; after that, --again makes new jobs"
    );
    let series = Hash(rng.bytes());
    save(dir, &mark(series), b"").map(|()| series)
}

fn mark(series: Hash) -> String {
    format!("{series}.again")
}

/// The series that an edited sheet may continue. `None` if the sheet is new.
fn continued(earlier: &[Earlier], of_path: Option<Hash>, keyless: usize) -> Option<Choice> {
    let is_own = |it: &&Earlier| Some(it.series) == of_path;
    let is_related = |it: &&Earlier| {
        is_own(it) || it.is_version || it.shared.len() > CONTROL_ROWS.min((keyless - 1) / 2)
    };
    // Of those that share most, the path's own.
    let closest = earlier.iter().filter(is_related).max_by_key(|it| (it.shared.len(), is_own(it)));
    let series = closest?.series;
    let (same, others): (Vec<_>, Vec<_>) = earlier.iter().partition(|it| it.series == series);
    let run = HashSet::<&Hash>::from_iter(same.iter().flat_map(|it| &it.shared));
    let elsewhere = others.iter().flat_map(|it| it.shared.iter().map(|row| (*row, it.series)));
    let pasted = BTreeMap::from_iter(elsewhere.filter(|(row, _)| !run.contains(row)));
    // A new sheet may have been saved over last week's.
    let is_edit = Some(series) == of_path && same.iter().any(|it| it.is_version);
    let doubted = pasted.len() + if is_edit { 0 } else { run.len() };
    Some(Choice { series, doubt: (doubted > 0).then_some(doubted), pasted })
}

fn adopt(dir: &dyn Folder, series: Hash, pasted: &BTreeMap<Hash, Hash>) -> Result<()> {
    let mut pairs = Vec::new();
    for other in BTreeSet::from_iter(pasted.values()) {
        let theirs = adopted(dir, *other)?;
        for (row, _) in pasted.iter().filter(|(_, from)| *from == other) {
            pairs.extend([row.0, theirs.get(row).unwrap_or(other).0].as_flattened());
        }
    }
    if pairs.is_empty() {
        return Ok(());
    }
    save(dir, &format!("{series}.{:.32}.adopted", Hash::of(&pairs)), &pairs)
}

/// The rows that have their jobs in another series, each with that series.
fn adopted(dir: &dyn Folder, series: Hash) -> Result<BTreeMap<Hash, Hash>> {
    let (prefix, mut pairs) = (series.to_string(), BTreeSet::new());
    for name in dir.names()?.iter().filter(|it| it.starts_with(&prefix) && it.ends_with(".adopted"))
    {
        pairs.extend(hashes(dir, name)?.as_chunks().0.iter().map(|&[row, from]| (row, from)));
    }
    Ok(pairs.into_iter().collect())
}

/// Those that share most come last, and among them the latest.
fn earlier(dir: &dyn Folder, rows: &[Hash], keyless: &HashSet<Hash>) -> Result<Vec<Earlier>> {
    let (rows, mut found) = (HashSet::from_iter(rows.iter().copied()), Vec::new());
    for list in dir.names()? {
        let Some(sheet) = list.strip_suffix(".rows") else { continue };
        let theirs = HashSet::from_iter(hashes(dir, &list)?);
        let shared = &theirs & keyless;
        if !shared.is_empty()
            && let Some(series) = load(dir, sheet)?
        {
            let is_version = 2 * theirs.intersection(&rows).count() >= theirs.len().min(rows.len());
            found.push((dir.replaced_at(&list)?, Earlier { series, shared, is_version }));
        }
    }
    found.sort_by_key(|(saved_at, it)| (it.shared.len(), *saved_at, it.series));
    Ok(found.into_iter().map(|(_, it)| it).collect())
}

fn hashes(dir: &dyn Folder, name: &str) -> Result<Vec<Hash>> {
    let bytes = dir.read(name).with_context(|| format!("cannot read {}", shown(dir, name)))?;
    Ok(bytes.as_chunks().0.iter().copied().map(Hash).collect())
}

fn load(dir: &dyn Folder, name: &str) -> Result<Option<Hash>> {
    let parse = |bytes: Vec<u8>| Ok(String::from_utf8(bytes)?.parse()?);
    let read = || -> Result<_> { unless_missing(dir.read(name))?.map(parse).transpose() };
    read().with_context(|| {
        format!("cannot tell from {} whether this sheet has been run before", shown(dir, name))
    })
}

fn save(dir: &dyn Folder, name: &str, bytes: &[u8]) -> Result<()> {
    dir.replace(name, bytes).with_context(|| format!("cannot write {}", shown(dir, name)))
}

fn shown(dir: &dyn Folder, name: &str) -> String {
    dir.path().join(name).display().to_string()
}
