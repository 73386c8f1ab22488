//! Fits rows to the tasks that their workers describe.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use sealrun_protocol::job::Params;
use sealrun_protocol::limits::MAX_NAME_BYTES;
use sealrun_protocol::message::{ParamInfo, TaskInfo};

use super::{Problem, Row};

/// The tasks of each worker that a sheet names, or why they are not known.
pub type Catalogue = BTreeMap<String, Result<Vec<TaskInfo>, String>>;

/// Respells each row's parameters as its task does, so that every way of saving a sheet gives
/// the same jobs. The paths of input files are relative to `dir`.
pub fn check(rows: &mut [Row], catalogue: &Catalogue, dir: &Path) -> Vec<Problem> {
    let mut problems = Vec::new();
    for row in rows.iter_mut() {
        match task_of(row, catalogue) {
            Ok(task) => {
                problems.extend(check_key(row, task));
                row.params = fit_params(row, task, dir, &mut problems).into_iter().collect();
            }
            Err(problem) => problems.push(problem),
        }
    }
    if problems.is_empty() { clashing_keys(rows) } else { problems }
}

fn task_of<'a>(row: &Row, catalogue: &'a Catalogue) -> Result<&'a TaskInfo, Problem> {
    let tasks = catalogue[&row.worker].as_ref();
    let tasks = tasks.map_err(|why| Problem::in_cell(row.number, "worker", why))?;
    tasks.iter().find(|task| task.name == row.task).ok_or_else(|| {
        let names = listed(tasks.iter().map(|task| &task.name));
        let message = format!("{} has no task {:?} for you; it has {names}", row.worker, row.task);
        Problem::in_cell(row.number, "task", message)
    })
}

fn check_key(row: &Row, task: &TaskInfo) -> Option<Problem> {
    let message = match row.key.as_deref() {
        None if task.require_key => format!("the task {} needs a key", task.name),
        Some(key) if is_rounded(key) => {
            format!("{key} is a long number that a spreadsheet has rounded; format it as text")
        }
        Some("") => "a key cannot be empty; leave it out, or give one".into(),
        Some(key) if key.len() > MAX_NAME_BYTES => format!("it is over {MAX_NAME_BYTES} bytes"),
        _ => return None,
    };
    Some(Problem::in_cell(row.number, "key", message))
}

fn fit_params(row: &Row, task: &TaskInfo, dir: &Path, problems: &mut Vec<Problem>) -> Params {
    let mut params = Params::new();
    let mut report = |column: &str, why| problems.push(Problem::in_cell(row.number, column, why));
    for (column, cell) in &row.params {
        let Some(param) = find_param(task, column) else {
            let names = listed(task.params.iter().map(|param| &param.name));
            let why = format!(
                "the task {} has no such parameter; it has {names} (--ignore-column skips a column)",
                task.name
            );
            report(column, why);
            continue;
        };
        let value = respell(&param.kind, cell);
        if let Err(why) = check_value(param, &value, dir) {
            report(column, why);
        }
        if params.insert(param.name.clone(), value).is_some() {
            report(column, "it is given twice".into());
        }
    }
    for param in task.params.iter().filter(|p| p.default.is_none()) {
        if !params.contains_key(&param.name) {
            report(&param.name, format!("the task {} needs a value here", task.name));
        }
    }
    params
}

/// By its exact name, or else by the only one that differs just in case, spaces and dashes.
fn find_param<'a>(task: &'a TaskInfo, column: &str) -> Option<&'a ParamInfo> {
    task.params.iter().find(|param| param.name == column).or_else(|| {
        let plain = |name: &str| name.to_lowercase().replace([' ', '-'], "_");
        let mut alike = task.params.iter().filter(|param| plain(&param.name) == plain(column));
        alike.next().filter(|_| alike.next().is_none())
    })
}

/// Gives each value one spelling, whatever a spreadsheet has made of it: `TRUE`, `151.00`, `0,5`.
/// What is unclear is left as it is, for the check to refuse.
fn respell(kind: &str, cell: &str) -> String {
    // Three digits after a comma or a point could be a group of thousands.
    let may_be_thousands = |mark| {
        let parts = cell.trim_start_matches(['-', '+']).split_once(mark);
        parts.is_some_and(|(whole, rest)| whole != "0" && rest.len() == 3)
    };
    let pointed = if may_be_thousands(',') { cell.into() } else { cell.replace(',', ".") };
    let plain = match kind {
        "bool" => Some(cell.to_lowercase()),
        "int" if !may_be_thousands('.') => {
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
    if param.kind == "file" {
        let path = dir.join(value);
        path.metadata().map(drop).map_err(|why| format!("cannot read {}: {why}", path.display()))
    } else {
        sealrun_runner::check_value(param, value).map_err(|why| why.to_string())
    }
}

/// Such as `1.23457E+12`.
fn is_rounded(key: &str) -> bool {
    key.contains("E+") && key.replace(',', ".").parse::<f64>().is_ok()
}

/// The worker would run the first of two such rows before it refused the second.
fn clashing_keys(rows: &[Row]) -> Vec<Problem> {
    let mut firsts = HashMap::new();
    let clashes = rows.iter().filter_map(|row| {
        let key = row.key.as_ref()?;
        let first = *firsts.entry((&row.worker, key)).or_insert(row);
        ((&first.task, &first.params) != (&row.task, &row.params)).then(|| {
            let message = format!("row {} gives the key {key:?} to other work", first.number);
            Problem::in_cell(row.number, "key", message)
        })
    });
    clashes.collect()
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
