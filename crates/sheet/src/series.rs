//! Recognises a sample sheet that has been run before, so that rows without keys resume too.
//!
//! One run of a sheet is a *series*. A sheet belongs to the series last saved for its path or, if
//! there is none, for its rows. So neither editing a sheet nor moving it repeats a job. After both
//! at once, it can only be said to resemble an earlier one, and the user must choose.
//!
//! A series that `--again` began is marked until its end has been seen, or repeating that command
//! after a crash would begin one more.

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use sealrun_protocol::{Hash, Rng};
use sealrun_storage::folder::{Folder, unless_missing};

use crate::Job;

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

impl Series {
    /// `path` is canonical.
    pub fn join(
        home: &dyn Folder,
        rows: &[Job],
        path: Option<&Path>,
        rerun: Rerun,
        rng: &mut Rng,
    ) -> Result<Self> {
        let works: Vec<_> = rows.iter().map(|row| row.key.is_none().then(|| work(row))).collect();
        if works.iter().all(Option::is_none) {
            return Ok(Self { intents: vec![None; rows.len()], is_known: false, mark: None });
        }
        let (dir, all) = (home.child("sheets-1"), works.iter().flatten().copied().collect());
        let (series, is_known) = find(&*dir, all, path, rerun, rng)?;
        let mut seen = HashMap::new();
        let mut tag = |work: Hash| {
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

fn work(row: &Job) -> Hash {
    let work = serde_json::json!([row.worker, row.task, Vec::from_iter(&row.params)]).to_string();
    Hash::labelled("sealrun/1/sheet/row", &[work.as_bytes()])
}

/// The series is on disk before any of its jobs can be.
fn find(
    dir: &dyn Folder,
    mut works: Vec<Hash>,
    path: Option<&Path>,
    rerun: Rerun,
    rng: &mut Rng,
) -> Result<(Hash, bool)> {
    works.sort();
    let parts: Vec<_> = works.iter().map(|work| &work.0[..]).collect();
    let by_rows = Hash::labelled("sealrun/1/sheet/rows", &parts);
    let by_path =
        path.map(|p| Hash::labelled("sealrun/1/sheet/path", &[p.as_os_str().as_encoded_bytes()]));

    let files = Vec::from_iter(by_path.iter().chain([&by_rows]).map(Hash::to_string));
    let saved = files.iter().map(|file| load(dir, file)).collect::<Result<Vec<_>>>()?;
    let last = saved.iter().flatten().next().copied();
    let series = match last {
        _ if rerun == Rerun::Again => begin_again(dir, last, rng)?,
        Some(series) => series,
        None => match most_alike(dir, &works, by_rows)? {
            Some((shared, series)) => {
                ensure!(
                    rerun == Rerun::Resume,
                    "{shared} rows without keys were in a sheet that has been run before, and may have \
                     started. --resume keeps their jobs; --again runs them a second time"
                );
                series
            }
            // Not random, so that two processes that start together agree.
            None => by_rows,
        },
    };
    for (file, _) in files.iter().zip(saved).filter(|(_, saved)| *saved != Some(series)) {
        save(dir, file, series.to_string().as_bytes())?;
    }
    save(dir, &format!("{by_rows}.rows"), &parts.concat())?;
    Ok((series, last == Some(series)))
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

/// Among the sheets that share over half of their rows or of these, the one that shares most, and
/// then the latest. Returns how many, and its series. A common control row is not enough.
fn most_alike(dir: &dyn Folder, works: &[Hash], own: Hash) -> Result<Option<(usize, Hash)>> {
    let works: HashSet<_> = works.iter().map(|work| &work.0).collect();
    let mut best = None;
    for list in dir.names()? {
        let Some(sheet) = list.strip_suffix(".rows").filter(|it| *it != own.to_string()) else {
            continue;
        };
        let bytes =
            dir.read(&list).with_context(|| format!("cannot read {}", shown(dir, &list)))?;
        let earlier: HashSet<_> = bytes.as_chunks().0.iter().collect();
        let shared = earlier.intersection(&works).count();
        if 2 * shared > earlier.len().min(works.len()) {
            best = best.max(Some((shared, dir.replaced_at(&list)?, sheet.to_owned())));
        }
    }
    let Some((shared, _, sheet)) = best else { return Ok(None) };
    Ok(load(dir, &sheet)?.map(|series| (shared, series)))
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
