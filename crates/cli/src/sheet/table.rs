//! CSV and TSV: columns `worker`, `task`, optionally `key`, and one for each parameter.

use super::{Problem, Row};

const SEPARATORS: [u8; 4] = *b",;\t|";
const FORMULA_ERRORS: [&str; 7] =
    ["#N/A", "#REF!", "#VALUE!", "#NAME?", "#DIV/0!", "#NUM!", "#NULL!"];

/// The header is the first row that names `worker` and `task`, and the separator is the one under
/// which it does. Rows above it are a title.
pub fn read(text: &str, ignored: &[String], problems: &mut Vec<Problem>) -> Vec<Row> {
    let found = SEPARATORS.into_iter().find_map(|separator| {
        let mut records = records(text, separator);
        records.find(Record::is_header).map(|header| (header, records))
    });
    let Some((header, records)) = found else {
        problems.push(Problem::whole(
            "no row names the columns \"worker\" and \"task\"; add a header such as \
             worker,task,key,sample, or give one JSON object on each line",
        ));
        return Vec::new();
    };
    problems.extend(repeated_columns(&header));
    records
        .filter(|record| record.cells.iter().any(|cell| !cell.is_empty()))
        // Sheets that were joined end to end repeat their header.
        .filter(|record| record.cells != header.cells)
        .filter_map(|record| row(&header, record, ignored).map_err(|p| problems.push(p)).ok())
        .collect()
}

struct Record {
    number: usize,
    cells: Vec<String>,
}

impl Record {
    fn is_header(&self) -> bool {
        let has = |name| self.cells.iter().any(|cell| cell.eq_ignore_ascii_case(name));
        has("worker") && has("task")
    }
}

fn records(text: &str, separator: u8) -> impl Iterator<Item = Record> {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(separator).has_headers(false).flexible(true);
    let mut number = 0;
    // A flexible reader of valid text in memory has no way to fail.
    builder.from_reader(text.as_bytes()).into_records().map_while(Result::ok).map(move |record| {
        // The reader skips empty lines, but a spreadsheet numbers them.
        let start = record.position().map_or(0, |at| at.byte() as usize);
        number += 1 + text.bytes().skip(start).take_while(|&byte| byte == b'\n').count();
        let trim = |cell: &str| cell.trim_matches(is_padding).into();
        Record { number, cells: record.iter().map(trim).collect() }
    })
}

fn repeated_columns(header: &Record) -> impl Iterator<Item = Problem> {
    header.cells.iter().enumerate().filter(|(_, name)| !name.is_empty()).filter_map(|(i, name)| {
        let repeated = header.cells[..i].iter().any(|other| other.eq_ignore_ascii_case(name));
        repeated.then(|| Problem::in_cell(header.number, name, "the header names it twice"))
    })
}

fn row(header: &Record, record: Record, ignored: &[String]) -> Result<Row, Problem> {
    let (number, cells) = (record.number, record.cells.len());
    let mut row = Row { number, worker: "".into(), task: "".into(), key: None, params: vec![] };
    let is_ignored = |name: &str| ignored.iter().any(|other| other.eq_ignore_ascii_case(name));
    for (index, cell) in record.cells.into_iter().enumerate().filter(|(_, c)| !c.is_empty()) {
        let Some(name) = header.cells.get(index).filter(|name| !name.is_empty()) else {
            let message = format!(
                "{cell:?} has no heading; name its column, or put quotes around a value that \
                 holds the separator"
            );
            return Err(Problem::in_cell(number, &(index + 1).to_string(), message));
        };
        if is_ignored(name) && !cell.contains('\n') {
            continue;
        } else if let Some(message) = damage(&cell) {
            return Err(Problem::in_cell(number, name, message));
        }
        match name.to_ascii_lowercase().as_str() {
            "worker" => row.worker = cell,
            "task" => row.task = cell,
            "key" => row.key = Some(cell),
            _ => row.params.push((name.clone(), cell)),
        }
    }
    for (column, cell) in [("worker", &row.worker), ("task", &row.task)] {
        if cell.is_empty() {
            let message = "the cell is empty; every row below the header must be a job";
            return Err(Problem::in_cell(number, column, message));
        }
    }
    // A forgotten cell moves those after it into the wrong columns.
    let is_read = |name: &&String| !name.is_empty() && !is_ignored(name);
    if let Some(name) = header.cells.iter().skip(cells).find(is_read) {
        let message = "the row ends before this column; if the cell is meant to be empty, add its \
                       separator";
        return Err(Problem::in_cell(number, name, message));
    }
    Ok(row)
}

/// Includes what cannot be seen, and would make a key differ from the one that was meant.
fn is_padding(c: char) -> bool {
    (c.is_whitespace() && c != '\n') || matches!(c, '\u{200b}'..='\u{200f}' | '\u{feff}')
}

/// Cells that are more likely accidents than values. JSON lines can hold any of them.
fn damage(cell: &str) -> Option<String> {
    if cell.contains('\n') {
        // A quote that is never closed swallows the rows below it, and looks just like this.
        Some("the cell holds a line break, or a quote that is never closed".into())
    } else if cell.contains(char::is_control) {
        Some(format!("{cell:?} holds a control character"))
    } else {
        FORMULA_ERRORS.contains(&cell).then(|| format!("{cell} is a spreadsheet's error"))
    }
}
