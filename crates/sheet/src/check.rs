//! Fits rows to the tasks that their workers describe.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::{Component, Path, PathBuf};

use sealrun_archive::Inputs;
use sealrun_client::{FileUrl, Spec};
use sealrun_protocol::job::{Params, Priority};
use sealrun_protocol::job_key::{self, BadKey, Case, form};
use sealrun_protocol::message::{ParamInfo, TaskInfo};
use sealrun_protocol::param::{items, list, name_of};
use sealrun_protocol::{Address, Hash};

use super::columns::{is_alike, plain};
use super::json_lines::{ITEM_MARK, NOT_SCALAR};
use super::{Columns, Job, Problem, Row};

/// Each worker that a sheet names, or why its tasks are not known.
pub type Catalogue = BTreeMap<String, Result<Known, String>>;

pub struct Known {
    pub address: Address,
    pub tasks: Vec<TaskInfo>,
}

#[derive(Default)]
pub struct Checked {
    pub jobs: Vec<Job>,
    /// How many of those rows repeat the key of an earlier one, and so share its job.
    pub repeats: usize,
    pub has_files: bool,
    /// Problems with keys, each with the index of its job. A key that is spent already has none,
    /// and changing it would spend its reagent again.
    pub unless_spent: Vec<(usize, Problem)>,
    /// Columns that gave nothing to a job.
    pub skipped: BTreeSet<String>,
}

struct Checker<'a> {
    columns: &'a Columns,
    dir: &'a Path,
    /// Those under which some row has a cell.
    headings: HashSet<String>,
    checked: Checked,
    problems: Vec<Problem>,
    has_decimal_commas: bool,
    /// Numbers such as `1.500`, which are problems only beside decimal commas.
    pointed: Vec<Problem>,
}

/// Rows that have each been checked alone.
#[derive(Default)]
pub struct Fitted {
    pub checked: Checked,
    pub problems: Vec<Problem>,
    /// Whether each job's task needs a key.
    are_reagents: Vec<bool>,
    /// The rows that their workers would refuse too, so that none can start even if it is sent.
    pub misfits: HashSet<usize>,
}

impl Fitted {
    /// Compares the rows' keys, if nothing else is wrong.
    pub fn finish(self) -> Result<Checked, Vec<Problem>> {
        let Self { mut checked, mut problems, are_reagents, .. } = self;
        if problems.is_empty() {
            (problems, checked.repeats) = repeated_keys(&checked.jobs, &are_reagents);
            checked.unless_spent.extend(refused_keys(&checked.jobs, &are_reagents));
        }
        if problems.is_empty() { Ok(checked) } else { Err(problems) }
    }
}

/// Respells each row's parameters as its task does, so that every way of saving a sheet gives
/// the same jobs. The paths of input files are relative to `dir`.
pub fn check(
    rows: Vec<Row>,
    catalogue: &Catalogue,
    columns: &Columns,
    dir: &Path,
) -> Result<Checked, Vec<Problem>> {
    fit(rows, catalogue, columns, dir).finish()
}

/// A row whose task is gone keeps its cells as they are.
pub fn fit(rows: Vec<Row>, catalogue: &Catalogue, columns: &Columns, dir: &Path) -> Fitted {
    let (checked, problems, has_decimal_commas, pointed) = Default::default();
    let headings =
        HashSet::<&String>::from_iter(rows.iter().flat_map(|row| &row.cells).map(|it| &it.heading));
    let headings = headings.into_iter().cloned().collect();
    let mut checker =
        Checker { columns, dir, headings, checked, problems, has_decimal_commas, pointed };
    let (mut are_reagents, mut misfits) = (Vec::new(), HashSet::new());
    for row in rows {
        let (known, earlier) = (&catalogue[&row.worker], checker.problems.len());
        let task = find_task(&row.worker, known, &row.task).map(|(_, task)| task);
        let problem = |(column, why)| Problem::in_cell(row.number, column, why);
        let task = task.map_err(|it| checker.problems.push(problem(it))).ok();
        let &Ok(Known { address, .. }) = known else { continue };
        let (params, priority) = match task {
            Some(task) => {
                checker.problems.extend(check_key(row.number, row.key.as_deref(), task));
                checker.fit_params(&row, task)
            }
            None => {
                let cells =
                    row.cells.iter().map(|it| Some((it.heading.clone(), it.value.clone().ok()?)));
                (cells.flatten().collect(), row.priority)
            }
        };
        match task {
            Some(_) if checker.problems.len() == earlier => {}
            Some(task) => _ = check_params(&params, task, |_, _| _ = misfits.insert(row.number)),
            None => _ = misfits.insert(row.number),
        }
        if row.is_key_missing {
            let why = "it comes from a cell such as NA, which programs write for an empty \
                       one; fill or empty that cell, unless this row has run before";
            let index = checker.checked.jobs.len();
            checker.checked.unless_spent.push((index, Problem::in_cell(row.number, "key", why)));
        }
        let cells = Vec::from_iter(row.cells.iter().map(|it| (&it.heading, &it.value)));
        let cells = digest("sealrun/1/sheet/cells", address, &row.task, cells);
        let files = task.iter().flat_map(|it| &it.params).filter(|it| it.kind == "file");
        let files = files.flat_map(|it| items(&params, &it.name).map(|(_, path)| path.clone()));
        checker.checked.jobs.push(Job {
            row: row.number,
            worker: row.worker,
            address,
            task: row.task,
            key: row.key,
            files: files.collect(),
            meaning: task.map_or(cells, |task| meaning(address, task, &params)),
            cells,
            priority,
            params,
        });
        are_reagents.push(task.is_some_and(|it| it.require_key));
    }
    let Checker { checked, mut problems, has_decimal_commas, pointed, .. } = checker;
    problems.extend(pointed.into_iter().filter(|_| has_decimal_commas));
    Fitted { checked, problems, are_reagents, misfits }
}

/// Like [`fit`], for a program's values. Those are sent as they are, since another spelling would give
/// a row without a key another name. Their files are left to [`sealrun_client::Client::rehearse`].
pub fn fit_specs(specs: &[Spec], catalogue: &Catalogue) -> Fitted {
    let mut fitted = Fitted::default();
    for (row, spec) in (1..).zip(specs) {
        let known = &catalogue[&spec.worker];
        let task = find_task(&spec.worker, known, &spec.task).map(|(_, task)| task);
        let problem = |(column, why)| Problem::in_cell(row, column, why);
        let task = task.map_err(|it| fitted.problems.push(problem(it))).ok();
        let &Ok(Known { address, .. }) = known else { continue };
        let mut values = spec.params.clone();
        if let Some(task) = task {
            fitted.problems.extend(check_key(row, spec.key.as_deref(), task));
            values = check_params(&spec.params, task, |name, why| {
                fitted.problems.push(Problem::in_cell(row, name, why))
            });
        }
        let cells = digest("sealrun/1/sheet/cells", address, &spec.task, &values);
        let Spec { worker, task: name, key, params, priority, .. } = spec.clone();
        let meaning = task.map_or(cells, |task| meaning(address, task, &values));
        let (files, priority) = (Vec::new(), Some(priority));
        let job =
            Job { row, worker, address, task: name, key, params, files, priority, meaning, cells };
        fitted.checked.jobs.push(job);
        fitted.are_reagents.push(task.is_some_and(|it| it.require_key));
    }
    fitted.misfits = fitted.problems.iter().filter_map(|it| it.row).collect();
    fitted
}

/// Reports what a worker would refuse. Returns the values in a sheet's spelling.
fn check_params(params: &Params, task: &TaskInfo, mut report: impl FnMut(&str, String)) -> Params {
    let mut values = Params::new();
    for (name, value) in params {
        let Some(param) = task.params.iter().find(|it| it.name == name_of(name)) else {
            let names = listed(task.params.iter().map(|param| &param.name));
            report(name, format!("the task {} has no such parameter; it has {names}", task.name));
            continue;
        };
        // The client takes `151.0` for a whole number.
        let sent = value.strip_suffix(".0").filter(|_| param.kind == "int").unwrap_or(value);
        if param.kind != "file"
            && let Err(why) = sealrun_protocol::param::check_value(param, sent)
        {
            report(name, why.to_string());
        }
        values.insert(name.clone(), respell(&param.kind, value));
    }
    let is_unset = |it: &&ParamInfo| is_needed(it) && items(&values, &it.name).next().is_none();
    for param in task.params.iter().filter(is_unset) {
        report(&param.name, format!("the task {} needs a value here", task.name));
    }
    values
}

/// An error comes with the column that it is about.
pub fn find_task<'a>(
    worker: &str,
    known: &'a Result<Known, String>,
    name: &str,
) -> Result<(Address, &'a TaskInfo), (&'static str, String)> {
    let Known { address, tasks } = known.as_ref().map_err(|why| ("worker", why.clone()))?;
    tasks.iter().find(|task| task.name == name).map(|task| (*address, task)).ok_or_else(|| {
        let names = listed(tasks.iter().map(|task| &task.name));
        ("task", format!("{worker} has no task {name:?} for you; it has {names}"))
    })
}

fn meaning(worker: Address, task: &TaskInfo, params: &Params) -> Hash {
    let value = |(param, value): (&ParamInfo, Option<String>)| match param.kind.as_str() {
        "file" => value.map(|path| {
            let parts = Path::new(&path).components().filter(|it| *it != Component::CurDir);
            PathBuf::from_iter(parts).display().to_string()
        }),
        _ => value,
    };
    let values =
        task.params.iter().zip(with_defaults(params, task)).map(|it| (&it.0.name, value(it)));
    digest("sealrun/1/sheet/meaning", worker, &task.name, Vec::from_iter(values))
}

fn digest(label: &'static str, worker: Address, task: &str, values: impl serde::Serialize) -> Hash {
    Hash::labelled(label, &[&worker.0, serde_json::json!([task, values]).to_string().as_bytes()])
}

fn check_key(row: usize, key: Option<&str>, task: &TaskInfo) -> Option<Problem> {
    let message = match key {
        None if task.require_key => format!("the task {} needs a key", task.name),
        Some(key) if job_key::is_rounded(key) => BadKey::Rounded(key.into()).to_string(),
        Some(key) if let Err(why @ BadKey::TooLong) = job_key::check(key) => why.to_string(),
        Some("") => "a key cannot be empty; leave it out, or give one".into(),
        _ => return None,
    };
    Some(Problem::in_cell(row, "key", message))
}

impl Checker<'_> {
    fn fit_params(&mut self, row: &Row, task: &TaskInfo) -> (Params, Option<Priority>) {
        let mut priority = row.priority;
        let (mut params, mut strays, columns) = (Params::new(), Vec::new(), self.columns);
        let mut report =
            |column: &str, why| self.problems.push(Problem::in_cell(row.number, column, why));
        for cell in &row.cells {
            let Some(param) = find_param(task, &cell.heading) else {
                // Another program's sheet may have such a column, with words of its own.
                let may_skip = columns.may_skip(&cell.heading) && !columns.is_mapped(&cell.heading);
                let text = cell.value.as_deref().unwrap_or_default();
                match is_alike(&cell.heading, "priority").then(|| text.parse::<Priority>()) {
                    Some(Ok(given)) => priority = Some(given),
                    Some(Err(why)) if !may_skip => report(&cell.heading, why.into()),
                    _ => strays.push(&cell.heading),
                }
                continue;
            };
            let value = cell.value.clone().map(|value| respell(&param.kind, &value));
            let values = value.and_then(|value| split(param, value));
            let check =
                |all: Vec<String>| all.iter().try_for_each(|it| check_value(param, it, self.dir));
            if let Err(why) = values.clone().and_then(check) {
                report(&cell.heading, why);
            }
            if let (Ok(text), "int" | "float") = (&cell.value, param.kind.as_str()) {
                self.has_decimal_commas |=
                    row.has_semicolons || (text.contains(',') && !may_be_thousands(text, ','));
                if param.kind == "float" && may_be_thousands(text, '.') {
                    let why = format!(
                        "in a sheet with semicolons or decimal commas, {text} may mean {}; write \
                         that, or else {text}0",
                        text.replace('.', "")
                    );
                    self.pointed.push(Problem::in_cell(row.number, &cell.heading, why));
                }
            }
            self.checked.has_files |= param.kind == "file";
            if items(&params, &param.name).next().is_some() && values.is_ok() {
                report(&cell.heading, "it is given twice".into());
            }
            params.extend(list(&param.name, values.unwrap_or_else(|_| vec![String::new()])));
        }
        let unset = Vec::from_iter(
            task.params.iter().filter(|it| items(&params, &it.name).next().is_none()),
        );
        for heading in row.overridden.iter().filter(|it| !columns.names(it)) {
            if let Some(param) = unset.iter().find(|it| it.name == *heading) {
                let why = format!(
                    "an option gives a parameter of nearly this name, so this column would be lost; \
                     add --column {0}={0} or --ignore-column {0}",
                    param.name
                );
                report(heading, why);
            }
        }
        // Any column may be meant for it, and a reagent gets no second try.
        let has_column =
            |name| columns.is_mapped(name) || self.headings.iter().any(|it| is_alike(it, name));
        let lacks_column =
            task.require_key && unset.iter().any(|it| !is_needed(it) && !has_column(&it.name));
        let is_like = |heading: &str| unset.iter().any(|it| is_misspelt(heading, &it.name));
        let is_used = |it: &str| columns.names(it) && !columns.is_mapped(it) && !is_like(it);
        for heading in strays.into_iter().filter(|it| !is_used(it)) {
            let is_meant = lacks_column
                || is_like(heading)
                || unset.iter().any(|it| !is_needed(it) && shares_words(heading, &it.name));
            if columns.may_skip(heading) && !columns.is_mapped(heading) && !is_meant {
                self.checked.skipped.insert(heading.clone());
                continue;
            }
            let names = listed(task.params.iter().map(|param| &param.name));
            let why = format!(
                "the task {} has no such parameter; it has {names} (--column PARAM=HEADING takes one \
                 from a column, and --ignore-column skips a column)",
                task.name
            );
            report(heading, why);
            // The task may have had such a parameter when the row ran.
            let cell = row.cells.iter().find(|it| it.heading == *heading);
            let value = cell.and_then(|it| it.value.clone().ok());
            params.extend(
                value.filter(|_| !columns.may_skip(heading)).map(|it| (heading.clone(), it)),
            );
        }
        for param in unset.iter().filter(|param| is_needed(param)) {
            report(&param.name, format!("the task {} needs a value here", task.name));
        }
        (params, priority)
    }
}

/// The values in a cell. Only a parameter that takes many files can have several.
fn split(param: &ParamInfo, cell: String) -> Result<Vec<String>, String> {
    let values: Vec<String> = match (param.many, cell.strip_prefix(ITEM_MARK)) {
        (Some(true), Some(items)) => items.split(ITEM_MARK).map(Into::into).collect(),
        (Some(true), None) => cell.split('|').map(|it| it.trim().into()).collect(),
        (_, Some(_)) => return Err(NOT_SCALAR.into()),
        (_, None) => vec![cell],
    };
    match values.len() > 1 && values.iter().any(String::is_empty) {
        true => Err("one of its paths is empty".into()),
        false => Ok(values),
    }
}

/// By its exact name, or else by the only one that differs just in case, spaces and dashes.
fn find_param<'a>(task: &'a TaskInfo, column: &str) -> Option<&'a ParamInfo> {
    task.params.iter().find(|param| param.name == column).or_else(|| {
        let mut alike = task.params.iter().filter(|param| is_alike(&param.name, column));
        alike.next().filter(|_| alike.next().is_none())
    })
}

/// Whether a heading is one slip of the fingers away from a name. `index2` is no slip for `index`.
fn is_misspelt(heading: &str, name: &str) -> bool {
    let [heading, name] = [heading, name].map(|text| String::from_iter(plain(text)));
    let digits = |text: &str| String::from_iter(text.matches(char::is_numeric));
    name.len() > 3
        && digits(&heading) == digits(&name)
        && strsim::osa_distance(&heading, &name) <= 1
}

/// Whether either has all the words of the other, as `n_cycles` and `Read1Cycles` have of `cycles`.
fn shares_words(heading: &str, name: &str) -> bool {
    let [heading, name] = [heading, name].map(words);
    let has_all = |all: &[String], some: &[String]| {
        let has = |word: &String| all.iter().any(|it| it == word || is_misspelt(it, word));
        !some.is_empty() && some.iter().all(has)
    };
    has_all(&heading, &name) || has_all(&name, &heading)
}

fn words(text: &str) -> Vec<String> {
    let chars = Vec::from_iter(text.chars());
    let parts = chars.split(|c| !c.is_alphanumeric());
    let words = parts.flat_map(|it| it.chunk_by(|a, b| a.is_uppercase() || !b.is_uppercase()));
    words.map(|word| String::from_iter(word).to_lowercase()).collect()
}

/// Three digits after a comma or a point could be a group of thousands.
fn may_be_thousands(cell: &str, mark: char) -> bool {
    cell.trim_start_matches(['-', '+']).split_once(mark).is_some_and(|(whole, rest)| {
        whole != "0" && rest.len() == 3 && rest.bytes().all(|digit| digit.is_ascii_digit())
    })
}

/// Gives each value one spelling, whatever a spreadsheet has made of it: `TRUE`, `151.00`, `0,5`.
/// What is unclear is left as it is, for the check to refuse.
fn respell(kind: &str, cell: &str) -> String {
    let pointed = if may_be_thousands(cell, ',') { cell.into() } else { cell.replace(',', ".") };
    let plain = match kind {
        "bool" => Some(cell.to_lowercase()),
        "int" if !may_be_thousands(cell, '.') => {
            let (whole, fraction) = pointed.split_once('.').unwrap_or((&pointed, ""));
            let is_whole = fraction.bytes().all(|digit| digit == b'0');
            whole.parse::<i64>().ok().filter(|_| is_whole).map(|number| number.to_string())
        }
        "float" => pointed.parse::<f64>().ok().map(|number| number.to_string()),
        _ => None,
    };
    plain.unwrap_or_else(|| cell.into())
}

fn check_value(param: &ParamInfo, value: &str, dir: &Path) -> Result<(), String> {
    if value.is_empty() && is_optional(param) {
        Ok(())
    } else if param.kind == "file" && value.is_empty() {
        Err("the path is empty".into())
    } else if let Some(url) = FileUrl::parse(value).filter(|_| param.kind == "file") {
        url.map(drop).map_err(|why| why.to_string())
    } else if param.kind == "file"
        && Path::new(value).components().all(|it| it == Component::CurDir)
    {
        Err("the task would get this folder under a name that depends on where `batch` is called; write \
             it as ../NAME. That is new work, so if this row has run, collect it with `sealrun fetch` instead"
            .into())
    } else if param.kind == "file" {
        let path = dir.join(value);
        path.metadata().map_err(|why| format!("cannot read {}: {why}", path.display()))?;
        let sent = Inputs::value(&param.name, &path);
        sealrun_protocol::param::check_value(param, &sent).map_err(|why| why.to_string())
    } else {
        sealrun_protocol::param::check_value(param, value).map_err(|why| why.to_string())
    }
}

/// The worker would run the first of two such rows before it refused the second.
/// Returns the rows that give a key to other work, and how many repeat a key at all.
fn repeated_keys(jobs: &[Job], are_reagents: &[bool]) -> (Vec<Problem>, usize) {
    let (mut firsts, mut problems, mut repeats) = (HashMap::new(), Vec::new(), 0);
    for (job, &is_reagent) in jobs.iter().zip(are_reagents) {
        let (Some(key), worker) = (&job.key, job.address) else { continue };
        // Letter case is folded only between tasks that both need a key.
        let cases = [Case::Kept, Case::Folded].into_iter().take(1 + usize::from(is_reagent));
        let found = cases.map(|case| *firsts.entry((worker, case, form(key, case))).or_insert(job));
        let earlier = Vec::from_iter(found.filter(|first| first.row != job.row));
        repeats += usize::from(!earlier.is_empty());
        problems.extend(earlier.iter().find(|first| first.meaning != job.meaning).map(|first| {
            let message = format!("row {} gives the key {key:?} to other work", first.row);
            Problem::in_cell(job.row, "key", message)
        }));
    }
    (problems, repeats)
}

/// The keys that a worker would refuse as new ones.
fn refused_keys(jobs: &[Job], are_reagents: &[bool]) -> Vec<(usize, Problem)> {
    let (mut reagents, mut faults) = (HashMap::new(), Vec::new());
    for (index, (job, &is_reagent)) in jobs.iter().zip(are_reagents).enumerate() {
        let (Some(key), worker) = (&job.key, job.address) else { continue };
        let numbers = |()| if is_reagent { job_key::check_numbers(key) } else { Ok(()) };
        if let Err(why) = job_key::check(key).and_then(numbers) {
            faults.push((index, why.to_string()));
        } else if key.contains("=\"") {
            faults.push((
                index,
                format!("a spreadsheet would save {key} as its bare value; write that"),
            ));
        } else if is_reagent {
            reagents.entry((worker, form(key, Case::Folded))).or_insert(index);
            let like = |key: &String| reagents.get(&(worker, form(key, Case::Folded))).copied();
            let Some(earlier) = job_key::lookalikes(key).iter().find_map(like) else { continue };
            // If one of the two is spent, the worker refuses the other, whichever comes first.
            for (one, other) in [(index, earlier), (earlier, index)] {
                let row = jobs[other].row;
                let why = format!(
                    "it differs only in zeros from the key of row {row}; add a letter to it"
                );
                faults.push((one, why));
            }
        }
    }
    let problem = |(index, why): (usize, String)| {
        let why = format!("{why}, unless this row has run before");
        (index, Problem::in_cell(jobs[index].row, "key", why))
    };
    faults.into_iter().map(problem).collect()
}

fn with_defaults(params: &Params, task: &TaskInfo) -> Vec<Option<String>> {
    let value = |param: &ParamInfo| match params.get(&param.name) {
        Some(given) => (!param.is_left_out(Some(given))).then(|| given.clone()),
        None if items(params, &param.name).next().is_some() => {
            Some(items(params, &param.name).map(|it| format!("{ITEM_MARK}/{}/", it.1)).collect())
        }
        None => param.default.as_ref().map(|default| respell(&param.kind, default)),
    };
    task.params.iter().map(value).collect()
}

fn is_needed(param: &ParamInfo) -> bool {
    param.default.is_none() && !is_optional(param)
}

fn is_optional(param: &ParamInfo) -> bool {
    param.optional == Some(true)
}

fn listed<'a>(names: impl Iterator<Item = &'a String>) -> String {
    let names: Vec<_> = names.map(String::as_str).collect();
    if names.is_empty() { "none".into() } else { names.join(", ") }
}

#[cfg(test)]
mod tests {
    use super::respell;

    #[test]
    fn only_unambiguous_values_are_respelt() {
        let cases = [
            ("bool", "TRUE", "true"),
            ("int", "151.00", "151"),
            ("int", "151,0", "151"),
            ("int", "1.000", "1.000"),
            ("int", "1,000", "1,000"),
            ("float", "-0,125", "-0.125"),
            ("int", "1.2E+03", "1.2E+03"),
            ("float", "2,50", "2.5"),
            ("float", "2.5E-01", "0.25"),
            ("float", "3.0", "3"),
            ("float", "1,500.75", "1,500.75"),
            ("float", "1,234", "1,234"),
            ("float", "1.234", "1.234"),
            ("string", "007,0", "007,0"),
        ];
        for (kind, cell, expected) in cases {
            assert_eq!(respell(kind, cell), expected, "{kind} {cell}");
        }
    }
}
