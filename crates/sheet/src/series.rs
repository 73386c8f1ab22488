//! Recognises a sample sheet that has been run before, so that rows without keys resume too.
//!
//! One run of a sheet is a *series*. The home saves the last series of each path and of each set of
//! rows, so neither editing a sheet nor moving it repeats a job. When the two disagree, or the sheet
//! only resembles an earlier one, the user must choose. A row that is pasted from another sheet is
//! *adopted*: it stays in the series in which it has run. Each replicate is adopted by itself.
//!
//! Sheets from one template differ only in their input files. One that is known by its
//! files' fingerprints brings its series to any path. Fingerprints can change while the contents
//! do not, so a series that takes in any other moved or doubtful sheet notes its *kin*: the others in
//! which that may have run.
//!
//! A series that `--again` began is marked until its end has been seen, or repeating that command
//! after a crash would begin one more.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, hash_map};
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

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
    /// For each such row, its name and how many replicates are above it.
    replicates: Vec<Option<Replicate>>,
    /// For each name, the series of each replicate.
    homes: HashMap<Hash, Vec<Hash>>,
    kin: Vec<Hash>,
    /// The rows for whose present input files `--again` was said, so that no kin answers for them.
    fresh: HashSet<usize>,
    /// It was found by its path or its rows.
    pub is_known: bool,
    marks: Option<(Arc<dyn Folder>, Vec<String>)>,
}

/// A sheet that was run before, and has some of this one's rows without keys.
struct Earlier {
    series: Hash,
    /// Every series that has had just its rows.
    all_series: Vec<Hash>,
    saved_at: SystemTime,
    /// Those rows, each with its number of replicates there.
    shared: HashMap<Hash, usize>,
    /// How many rows those are, with the replicates that both have.
    shared_rows: usize,
    /// Half of the shorter one's rows, with keys or without, are in the other.
    is_version: bool,
    /// Controls alone do not make it one.
    is_close_version: bool,
}

/// What a sheet continues.
struct Choice {
    series: Hash,
    /// How many rows keep their jobs only if the user says so.
    doubt: Option<usize>,
    /// The replicates that have run only in other series, each with one of those.
    pasted: BTreeMap<Replicate, Hash>,
}

/// A row, and how many like it are above it.
type Replicate = (Hash, usize);

/// Each row without a key, with the numbers that its replicates have in the sheet.
type Keyless = HashMap<Hash, Vec<usize>>;

impl Choice {
    fn plain(series: Hash) -> Self {
        Self { series, doubt: None, pasted: BTreeMap::new() }
    }
}

impl Series {
    /// `path` is canonical. `inputs` has the fingerprint of each row that has input files and no key.
    pub fn join(
        home: &dyn Folder,
        rows: &[Job],
        inputs: &[Option<Hash>],
        path: Option<&Path>,
        rerun: Rerun,
        rng: &mut Rng,
    ) -> Result<Self> {
        if rows.iter().all(|row| row.key.is_some()) {
            let (replicates, homes, kin, fresh, is_known, marks) = Default::default();
            return Ok(Self {
                intents: vec![None; rows.len()],
                replicates,
                homes,
                kin,
                fresh,
                is_known,
                marks,
            });
        }
        let dir = home.child("sheets-1");
        let all = as_first_written(&*dir, rows)?;
        let mut keyless = Keyless::new();
        let replicates = Vec::from_iter(rows.iter().zip(&all).map(|(row, &work)| {
            let above = row.key.is_none().then(|| keyless.entry(work).or_default())?;
            above.push(row.row);
            Some((work, above.len() - 1))
        }));
        let with_inputs = |(inputs, work): (&Option<Hash>, &Hash)| {
            inputs.map(|it| Hash::labelled("sealrun/1/sheet/row/inputs", &[&work.0, &it.0]))
        };
        let inputs = Vec::from_iter(inputs.iter().zip(&all).map(with_inputs));
        let sheet = (all, BTreeSet::from_iter(inputs.iter().flatten().copied()));
        let (series, by_inputs, is_known) = find(&*dir, sheet, &keyless, path, rerun, rng)?;
        let fresh = lists(&*dir, series, "fresh")?;
        let is_fresh = |index: &usize| inputs[*index].is_some_and(|it| fresh.contains(&[it]));
        let fresh = HashSet::from_iter((0..rows.len()).filter(is_fresh));
        let (mut seen, adopted) = (HashMap::new(), adopted(&*dir, series)?);
        let place = |it: Replicate| (*adopted.get(&name_of(it)).unwrap_or(&series), it.0);
        let works = as_run(&*dir, rows, replicates.into_iter().map(|it| it.map(place)).collect())?;
        let (mut intents, mut replicates) = (Vec::new(), Vec::new());
        let mut homes = HashMap::<_, Vec<_>>::new();
        for place in works {
            intents.push(place.map(|(series, work)| {
                // Identical rows are replicates, each with its own job.
                let above =
                    *seen.entry((series, work)).and_modify(|count| *count += 1).or_default();
                intent(series, (work, above))
            }));
            replicates.push(place.map(|(series, work)| {
                let homes = homes.entry(work).or_default();
                homes.push(series);
                (work, homes.len() - 1)
            }));
        }
        let mut kin = lists(&*dir, series, "kin")?;
        // Rows that `--again` has yet to send must not get the jobs that it replaces.
        if !kin.is_empty() && dir.open(&mark(series)).is_ok() {
            kin = &kin - &lists(&*dir, series, "replaced")?;
        }
        // An adopted row may have been another plate's, and have its job here.
        let kin = Vec::from_iter(kin.into_iter().map(|[it]| it).chain([series]));
        let marks = Some((dir, by_inputs.into_iter().chain([series]).map(mark).collect()));
        Ok(Self { intents, replicates, homes, kin, fresh, is_known, marks })
    }

    /// The row's tags in the other series in which it may have run with its present input files.
    pub fn other_intents(&self, index: usize) -> Vec<[u8; 32]> {
        let replicate = self.replicates.get(index).filter(|_| !self.fresh.contains(&index));
        let Some(&Some((work, above))) = replicate else { return Vec::new() };
        let homes = &self.homes[&work];
        // The replicates that were adopted from a series have its first jobs.
        let tag = |kin: &Hash| {
            let adopted_below = homes[above..].iter().filter(|it| *it == kin).count();
            intent(*kin, (work, above + adopted_below))
        };
        self.kin.iter().filter(|kin| **kin != homes[above]).map(tag).collect()
    }

    /// Lets `--again` begin another.
    pub fn finish(&self) {
        if let Some((dir, marks)) = &self.marks {
            // If it stays, `--again` only asks for one more resume.
            marks.iter().for_each(|mark| _ = dir.remove(mark));
        }
    }
}

fn intent(series: Hash, (work, above): Replicate) -> [u8; 32] {
    Hash::labelled("sealrun/1/sheet/intent", &[&series.0, &work.0, &(above as u64).to_be_bytes()]).0
}

/// A row is known by the hash of its text, unless an earlier sheet meant the same in other words.
fn as_first_written(dir: &dyn Folder, rows: &[Job]) -> Result<Vec<Hash>> {
    let with_key = |row: &Job, work: Hash| match &row.key {
        Some(key) => Hash::labelled("sealrun/1/sheet/key", &[&work.0, key.as_bytes()]),
        None => work,
    };
    let text = |row: &Job| with_key(row, text_of(row));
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
    let (mut new, mut above) = (Vec::new(), HashMap::new());
    for (row, meanings) in all.iter_mut().zip(meanings) {
        let found = meanings.iter().find_map(|it| firsts[it]);
        let known = if unseen.contains(row) { found } else { Some(*row) };
        // New rows that mean the same are replicates, however each is spelt.
        *row = known.unwrap_or_else(|| *above.entry(meanings[0]).or_insert(*row));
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

fn text_of(row: &Job) -> Hash {
    let text = serde_json::json!([row.worker, row.task, Vec::from_iter(&row.params)]).to_string();
    Hash::labelled("sealrun/1/sheet/row", &[text.as_bytes()])
}

/// Each row's series, and its name there. The words that it was first written in may have run in that
/// series under other defaults, and then it goes by its meaning.
fn as_run(
    dir: &dyn Folder,
    rows: &[Job],
    works: Vec<Option<(Hash, Hash)>>,
) -> Result<Vec<Option<(Hash, Hash)>>> {
    // For a series and a work: each text, set of cells or meaning that it was given with, and its name then.
    let mut known = HashMap::<_, HashMap<Hash, Hash>>::new();
    for series in BTreeSet::from_iter(works.iter().flatten().map(|(series, _)| *series)) {
        for [work, given, name] in lists(dir, series, "run")? {
            known.entry((series, work)).or_default().insert(given, name);
        }
    }
    let (mut names, mut new) = (Vec::new(), BTreeMap::<_, Vec<u8>>::new());
    for (row, work) in rows.iter().zip(works) {
        names.push(work.map(|(series, work)| {
            let given = known.entry((series, work)).or_default();
            let ways = [text_of(row), row.cells, row.meaning];
            let found = ways.iter().find_map(|it| given.get(it)).copied();
            let name = found.unwrap_or(if given.is_empty() { work } else { row.meaning });
            // Once it has a job, its meaning under today's defaults says nothing of that.
            let has_job = given.values().any(|it| *it == name);
            for &it in &ways[..if has_job { 2 } else { 3 }] {
                if let hash_map::Entry::Vacant(place) = given.entry(it) {
                    place.insert(name);
                    new.entry(series).or_default().extend([work.0, it.0, name.0].as_flattened());
                }
            }
            (series, name)
        }));
    }
    new.iter().try_for_each(|(series, bytes)| add_list(dir, *series, "run", bytes))?;
    Ok(names)
}

/// The series is on disk before any of its jobs can be. `inputs` has a hash of each row that has a
/// fingerprint, together with that. Also returns the sheet's name by those, and whether it was known.
fn find(
    dir: &dyn Folder,
    (mut rows, inputs): (Vec<Hash>, BTreeSet<Hash>),
    keyless: &Keyless,
    path: Option<&Path>,
    rerun: Rerun,
    rng: &mut Rng,
) -> Result<(Hash, Option<Hash>, bool)> {
    rows.sort();
    let parts: Vec<_> = rows.iter().map(|row| &row.0[..]).collect();
    let by_rows = Hash::labelled("sealrun/1/sheet/rows", &parts);
    let (by_path, bytes) =
        (path.map(name_of_path), path.map(|it| it.as_os_str().as_encoded_bytes()));
    let by_both = bytes.map(|path| Hash::labelled("sealrun/1/sheet/both", &[&by_rows.0, path]));
    let listed = Vec::from_iter(inputs.iter().flat_map(|it| it.0));
    let by_inputs = (!inputs.is_empty())
        .then(|| Hash::labelled("sealrun/1/sheet/inputs", &[&by_rows.0, &listed]));

    // In this order, a crash between two of them leaves no disagreement.
    let files =
        [by_inputs, by_both, by_path, Some(by_rows)].map(|it| it.as_ref().map(Hash::to_string));
    let saved = |file: &Option<String>| file.as_ref().map_or(Ok(None), |file| load(dir, file));
    let saved @ [of_inputs, of_both, of_path, of_rows] =
        [saved(&files[0])?, saved(&files[1])?, saved(&files[2])?, saved(&files[3])?];
    let placed = by_path.filter(|_| !inputs.is_empty()).map(|path| placed(dir, path));
    let is_in_place = placed.transpose()?.flatten().map(|it| mostly_shared(&it, &inputs).is_some());
    // The text of a sheet says less than the files of most of its rows do.
    let goes_by_files = 2 * inputs.len() > keyless.len();
    let (brought, shared) = match of_inputs {
        _ if is_in_place.unwrap_or(of_path.is_some()) => None,
        None if goes_by_files && rerun != Rerun::Again => with_like_inputs(dir, &inputs)?,
        series => series.map(|it| (it, keyless.len())),
    }
    .unzip();
    let is_doubted = brought.is_some_and(|it| of_inputs.is_none() || of_path.unwrap_or(it) != it);
    let of_path = brought.or(of_path);
    let is_known = goes_by_files && (brought.is_some() || is_in_place == Some(true));
    // The last series that has run just these rows.
    let last = match brought {
        Some(_) => of_inputs,
        // Another plate may have had these rows, where this one has only now gained them.
        None => of_both.filter(|_| of_both == of_path).or(of_rows.filter(|_| !is_known)),
    };
    let is_plain = rerun == Rerun::Again || last.is_some() && last == of_path;
    let earlier = if is_plain { Vec::new() } else { earlier(dir, &rows, keyless, of_path)? };
    let Choice { series, doubt, pasted } = match last {
        _ if rerun == Rerun::Again => {
            Choice::plain(begin_again(dir, [last.or(of_path), by_inputs], rng)?)
        }
        Some(series) => {
            let own = of_path.filter(|it| *it != series);
            // The path has run afresh since these rows last ran, here or anywhere.
            let ran_at =
                earlier.iter().filter(|it| it.series == series).map(|it| it.saved_at).max();
            let is_later = |it: &&Earlier| {
                Some(it.series) == own
                    && it.is_close_version
                    && (of_both == last || Some(it.saved_at) > ran_at)
            };
            let choice = match earlier.iter().find(is_later) {
                Some(later) => continued(dir, &earlier, later.series, true, keyless)?,
                None => Choice::plain(series),
            };
            Choice { doubt: own.map(|_| keyless.len()), ..choice }
        }
        None => {
            let own = of_path.filter(|_| is_known);
            match own.or_else(|| closest(&earlier, of_path, keyless.len())) {
                Some(series) => continued(dir, &earlier, series, Some(series) == of_path, keyless)?,
                // Not random, so that two processes that start together agree.
                None => Choice::plain(of_path.unwrap_or(by_rows)),
            }
        }
    };
    let doubt = doubt.or(shared.filter(|_| is_doubted && rerun != Rerun::Again));
    if let Some(shared) = doubt {
        let first = pasted.keys().map(|(row, above)| keyless[row][*above]).min();
        let way_out = first.map_or(String::new(), |row| {
            format!(". If one is new work, as row {row} may be, give it a key")
        });
        ensure!(
            rerun == Rerun::Resume,
            "{shared} rows without keys were in a sheet that has been run before, and may have \
             started. --resume keeps their jobs; --again runs them a second time{way_out}"
        );
    }
    let pairs = pasted.iter().flat_map(|(replicate, from)| [name_of(*replicate).0, from.0]);
    add_list(dir, series, "adopted", Vec::from_iter(pairs).as_flattened())?;
    if rerun == Rerun::Again {
        add_list(dir, series, "fresh", &listed)?;
    }
    let replaced = if path.is_some() { of_path } else { last };
    if let Some(replaced) = replaced.filter(|_| rerun == Rerun::Again) {
        let all = lists(dir, replaced, "replaced")?.into_iter().chain([[replaced]]);
        add_list(dir, series, "replaced", Vec::from_iter(all.map(|[it]| it.0)).as_flattened())?;
    }
    // Even where rows and path agree, another plate may have been moved to this path.
    if doubt.is_some() || of_path != Some(series) || dir.open(&mark(series)).is_err() {
        let close = earlier.iter().filter(|it| it.is_close_version);
        let formers = lists(dir, by_rows, "former")?.into_iter().map(|[it]| it).chain(of_rows);
        // A sheet's first series is named for its rows, and 0.3.0 kept no other trace of it.
        let formers = formers.chain(of_path).chain([by_rows]).filter(|_| rerun != Rerun::Again);
        let kin = close.flat_map(|it| it.all_series.iter().copied()).chain(formers);
        let kin = BTreeSet::from_iter(kin.filter(|it| *it != series).map(|it| it.0));
        add_list(dir, series, "kin", Vec::from_iter(kin).as_flattened())?;
    }
    if let Some(former) = of_rows.filter(|it| *it != series) {
        add_list(dir, by_rows, "former", &former.0)?;
    }
    for (file, _) in files.iter().zip(saved).filter(|(_, saved)| *saved != Some(series)) {
        file.iter().try_for_each(|file| save(dir, file, series.to_string().as_bytes()))?;
    }
    if let Some(sheet) = by_inputs {
        save(dir, &format!("{sheet}.inputs"), &listed)?;
        path.iter().try_for_each(|path| place(dir, sheet, path, &listed))?;
        if rerun == Rerun::Again {
            // Another plate may join the series, and end it.
            save(dir, &mark(sheet), b"")?;
        }
    }
    save(dir, &format!("{by_rows}.rows"), &parts.concat())?;
    Ok((series, by_inputs, saved.contains(&Some(series))))
}

/// The rows and files that were last run at this path, if that is known.
fn placed(dir: &dyn Folder, path: Hash) -> Result<Option<Vec<Hash>>> {
    let name = format!("{path}.placed");
    dir.open(&name).is_ok().then(|| hashes(dir, &name)).transpose()
}

/// A plate that has left a path brings its latest series when it returns. A copy leaves it alone.
fn place(dir: &dyn Folder, sheet: Hash, path: &Path, listed: &[u8]) -> Result<()> {
    let name = format!("{sheet}.path");
    let former = unless_missing(dir.read(&name))?.and_then(|it| String::from_utf8(it).ok());
    if let Some(former) = former.filter(|it| Path::new(it).try_exists().is_ok_and(|is| !is)) {
        save(dir, &format!("{}.placed", name_of_path(former.as_ref())), b"")?;
    }
    save(dir, &name, path.as_os_str().as_encoded_bytes())?;
    save(dir, &format!("{}.placed", name_of_path(path)), listed)
}

fn name_of_path(path: &Path) -> Hash {
    Hash::labelled("sealrun/1/sheet/path", &[path.as_os_str().as_encoded_bytes()])
}

/// The series of the latest sheet to which this one only adds rows, or from which it only takes some,
/// and how many they share. Different plates may have the same standards.
fn with_like_inputs(dir: &dyn Folder, inputs: &BTreeSet<Hash>) -> Result<Option<(Hash, usize)>> {
    let mut found = Vec::new();
    for list in dir.names()?.iter().filter(|_| inputs.len() > CONTROL_ROWS) {
        let Some(sheet) = list.strip_suffix(".inputs") else { continue };
        let theirs = hashes(dir, list)?;
        let shorter = theirs.len().min(inputs.len());
        if shorter > CONTROL_ROWS && mostly_shared(&theirs, inputs) == Some(shorter) {
            found.push((dir.replaced_at(list)?, load(dir, sheet)?.map(|it| (it, shorter))));
        }
    }
    Ok(found.into_iter().max().and_then(|(_, series)| series))
}

/// How many are in both, if that is most of the shorter.
fn mostly_shared(earlier: &[Hash], inputs: &BTreeSet<Hash>) -> Option<usize> {
    let shared = earlier.iter().filter(|it| inputs.contains(it)).count();
    (2 * shared > earlier.len().min(inputs.len())).then_some(shared)
}

fn begin_again(dir: &dyn Folder, last: [Option<Hash>; 2], rng: &mut Rng) -> Result<Hash> {
    let is_open = last.into_iter().flatten().any(|last| dir.open(&mark(last)).is_ok());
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
fn closest(earlier: &[Earlier], of_path: Option<Hash>, keyless: usize) -> Option<Hash> {
    let is_own = |it: &&Earlier| Some(it.series) == of_path;
    let is_related = |it: &&Earlier| {
        is_own(it)
            || it.is_version
            || it.shared_rows > CONTROL_ROWS
            || 2 * it.shared.len() >= keyless
    };
    // Of those that share most, the path's own.
    let most = earlier.iter().filter(is_related).max_by_key(|it| (it.shared.len(), is_own(it)))?;
    // The same samples have been run afresh since, in a sheet that is close to this one.
    let replaces = |new: &Earlier, old: &Earlier| {
        let common = old.shared.keys().filter(|it| new.shared.contains_key(it)).count();
        new.is_close_version
            && new.saved_at > old.saved_at
            && common > CONTROL_ROWS
            && 2 * common > old.shared.len()
    };
    let chosen = match earlier.iter().filter(is_own).rfind(|it| it.is_close_version) {
        Some(own) => Some(own).filter(|own| !replaces(most, own)),
        None => earlier.iter().filter(|it| replaces(it, most)).max_by_key(|it| it.saved_at),
    };
    Some(chosen.unwrap_or(most).series)
}

/// The sheet as the next version of `series`, with what it has gained from others.
fn continued(
    dir: &dyn Folder,
    earlier: &[Earlier],
    series: Hash,
    is_own: bool,
    keyless: &Keyless,
) -> Result<Choice> {
    let (same, others): (Vec<_>, Vec<_>) = earlier.iter().partition(|it| it.series == series);
    let had =
        |row: &Hash| same.iter().filter_map(|it| it.shared.get(row)).max().map_or(0, |it| *it);
    // For each row, the series of each replicate that has a job.
    let (ours, mut held) = (adopted(dir, series)?, HashMap::new());
    for &row in keyless.keys() {
        let of = |above| ours.get(&name_of((row, above))).copied();
        let jobs = (0..).map_while(|above| of(above).or((above < had(&row)).then_some(series)));
        held.insert(row, Vec::from_iter(jobs));
    }
    let mut pasted = BTreeMap::new();
    for other in others.iter().rev() {
        // An added replicate is new work, unless it came with another sheet's rows or is put back.
        let is_joined = other.shared.keys().any(|row| had(row) == 0);
        let lacking = Vec::from_iter(other.shared.iter().filter(|&(row, &copies)| {
            held[row].len() < keyless[row].len()
                && (is_joined || other.is_version && copies > had(row))
        }));
        let theirs = if lacking.is_empty() { continue } else { adopted(dir, other.series)? };
        for (&row, &copies) in lacking {
            let jobs = held.get_mut(&row).expect("it is a row of this sheet");
            let mut unmatched = count(jobs);
            for above in 0..copies {
                let from = *theirs.get(&name_of((row, above))).unwrap_or(&other.series);
                if let Some(left) = unmatched.get_mut(&from).filter(|left| **left > 0) {
                    *left -= 1;
                } else if jobs.len() < keyless[&row].len() {
                    pasted.insert((row, jobs.len()), from);
                    jobs.push(from);
                }
            }
        }
    }
    // A new sheet may have been saved over last week's.
    let is_edit = is_own && same.iter().any(|it| it.is_version);
    let kept = keyless.keys().filter(|row| had(row) > 0).count();
    let doubted = pasted.len() + if is_edit { 0 } else { kept };
    Ok(Choice { series, doubt: (doubted > 0).then_some(doubted), pasted })
}

fn name_of((row, above): Replicate) -> Hash {
    Hash::labelled("sealrun/1/sheet/replicate", &[&row.0, &(above as u64).to_be_bytes()])
}

/// The [names](name_of) of the replicates that have their jobs in another series, each with that series.
fn adopted(dir: &dyn Folder, series: Hash) -> Result<BTreeMap<Hash, Hash>> {
    Ok(lists(dir, series, "adopted")?.into_iter().map(|[row, from]| (row, from)).collect())
}

/// Each list is a file of its own, so that two processes never replace each other's.
fn add_list(dir: &dyn Folder, series: Hash, kind: &str, bytes: &[u8]) -> Result<()> {
    if bytes.is_empty() {
        return Ok(());
    }
    save(dir, &format!("{series}.{:.32}.{kind}", Hash::of(bytes)), bytes)
}

/// The entries of all a series' lists of one kind.
fn lists<const N: usize>(
    dir: &dyn Folder,
    series: Hash,
    kind: &str,
) -> Result<BTreeSet<[Hash; N]>> {
    let (prefix, mut entries) = (series.to_string(), BTreeSet::new());
    for name in dir.names()?.iter().filter(|it| it.starts_with(&prefix) && it.ends_with(kind)) {
        entries.extend(hashes(dir, name)?.as_chunks().0);
    }
    Ok(entries)
}

/// Those that share most come last, and among them the latest.
fn earlier(
    dir: &dyn Folder,
    rows: &[Hash],
    keyless: &Keyless,
    of_path: Option<Hash>,
) -> Result<Vec<Earlier>> {
    let (copies, mut found) = (count(rows), Vec::new());
    let names = dir.names()?;
    let mut formers = HashMap::<_, Vec<_>>::new();
    for name in names.iter().filter(|it| it.ends_with(".former")) {
        formers.entry(name.split('.').next()).or_default().extend(hashes(dir, name)?);
    }
    for list in &names {
        let Some(sheet) = list.strip_suffix(".rows") else { continue };
        let theirs = count(&hashes(dir, list)?);
        let mut shared = theirs.clone();
        shared.retain(|row, _| keyless.contains_key(row));
        if !shared.is_empty()
            && let Some(series) = load(dir, sheet)?
        {
            let common = theirs.keys().filter(|it| copies.contains_key(it)).count();
            let shorter = theirs.len().min(copies.len());
            let is_version = 2 * common >= shorter;
            let mut all_series = formers.remove(&Some(sheet)).unwrap_or_default();
            // A sheet with the same text may have been run afresh under another path.
            let own = of_path.filter(|it| all_series.contains(it));
            all_series.push(series);
            found.push(Earlier {
                series: own.unwrap_or(series),
                all_series,
                saved_at: dir.replaced_at(list)?,
                shared_rows: shared.iter().map(|(row, theirs)| copies[row].min(*theirs)).sum(),
                shared,
                is_version,
                is_close_version: is_version && (common > CONTROL_ROWS || common == shorter),
            });
        }
    }
    found.sort_by_key(|it| (it.shared.len(), it.saved_at, it.series));
    Ok(found)
}

fn count(rows: &[Hash]) -> HashMap<Hash, usize> {
    let mut copies = HashMap::new();
    rows.iter().for_each(|row| *copies.entry(*row).or_default() += 1);
    copies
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
