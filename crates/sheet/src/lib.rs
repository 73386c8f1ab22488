//! Sample sheets: JSON lines, CSV and TSV, as people and spreadsheets save them.
//!
//! [`read`] turns bytes into rows and [`check`] fits the rows to the workers' tasks. Both report
//! every problem that they find, by row and column, and `batch` sends nothing unless both pass.
//! A [`Series`] then says which rows already have jobs.

mod check;
mod columns;
mod header;
mod json_lines;
mod series;
mod spent;
mod table;

use std::fmt;
use std::io::{self, Read};

use sealrun_protocol::{
    Address, Hash,
    job::{Params, Priority},
};

pub use check::{Catalogue, Checked, Known, check, find_task};
pub use columns::Columns;
use columns::{Cell, Line};
use header::{Table, Wanted};
pub use series::{Attempt, Failures, Rerun, SentRows, Series, row_names};
pub use spent::{check_rows, check_specs};

/// A file that shows no header this early is refused without reading on.
const HEAD_BYTES: u64 = 1 << 20;
/// Enough for a few million rows.
const MAX_BYTES: u64 = 256 << 20;
const MAX_PROBLEMS: usize = 10_000;
const NOT_UTF_8: &str =
    "this is not UTF-8 text; in the spreadsheet, save the sheet as \"CSV UTF-8\"";
const MARKED_KEY: &str =
    "a key cannot start with '#'; to comment the row out, put the '#' at the row's start";

#[derive(Debug, Default)]
pub struct Sheet {
    pub rows: Vec<Row>,
    /// The number and the start of each row that is commented out.
    pub comments: Vec<(usize, String)>,
    /// The same of each title above the header.
    pub titles: Vec<(usize, String)>,
    /// The same of each row that begins a section which is not read.
    pub sections: Vec<(usize, String)>,
}

/// One job, as the sheet gives it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Row {
    /// The number that a spreadsheet or an editor shows beside it.
    pub number: usize,
    pub worker: String,
    pub task: String,
    pub key: Option<String>,
    /// All the cells that make the key are some program's word for an empty one.
    is_key_missing: bool,
    /// Of a JSON line. A table's is among its cells, since the task may have such a parameter.
    priority: Option<Priority>,
    /// Those that may be parameters.
    cells: Vec<Cell>,
    /// The headings of its cells in whose place an option gives a value.
    overridden: Vec<String>,
    /// Spreadsheets separate cells with these where the comma is the decimal mark.
    has_semicolons: bool,
}

/// One job, fitted to its task.
pub struct Job {
    pub row: usize,
    pub worker: String,
    pub address: Address,
    pub task: String,
    pub key: Option<String>,
    pub params: Params,
    /// The values of its `file` parameters.
    pub files: Vec<String>,
    pub priority: Option<Priority>,
    /// Its worker and parameters, however the one is named and its files' paths are written.
    pub meaning: Hash,
    /// Its worker and cells, which stay the same when the lab edits the task.
    pub cells: Hash,
}

enum Entry {
    Line(Line),
    Comment(usize, String),
    Title(usize, String),
    Section(usize, String),
}

/// Something wrong with a sheet, and where.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Problem {
    pub row: Option<usize>,
    pub column: Option<String>,
    pub message: String,
}

/// Reads a whole sheet. The content decides its format, since file names often mislead.
///
/// `params` are those of the task that `columns` names, if it does.
pub fn read(
    mut source: impl Read,
    columns: &Columns,
    params: &[String],
) -> io::Result<Result<Sheet, Vec<Problem>>> {
    let (mut bytes, wanted) = (Vec::new(), Wanted { columns, params });
    if source.by_ref().take(HEAD_BYTES).read_to_end(&mut bytes)? as u64 == HEAD_BYTES {
        if let Err(problem) = decode(&bytes).and_then(|(text, _)| find_table(&text, &wanted)) {
            return Ok(Err(vec![problem]));
        }
        source.take(MAX_BYTES + 1 - HEAD_BYTES).read_to_end(&mut bytes)?;
    }
    if bytes.len() as u64 > MAX_BYTES {
        let why = format!("it is over {} MiB; if it is a sheet, split it", MAX_BYTES >> 20);
        return Ok(Err(vec![Problem::whole(why)]));
    }
    Ok(parse(&bytes, &wanted))
}

fn parse(bytes: &[u8], wanted: &Wanted) -> Result<Sheet, Vec<Problem>> {
    let (text, is_malformed) = decode(bytes).map_err(|problem| vec![problem])?;
    let misread = text.find(char::REPLACEMENT_CHARACTER).filter(|_| is_malformed);
    match (find_table(&text, wanted), misread) {
        // A table may have such text in a title, or in a column that is skipped.
        (Ok(Some(table)), _) => collect(table::read(&text, &table, wanted), wanted.columns),
        (_, Some(at)) => Err(vec![not_text(&text, at)]),
        (Ok(None), None) => collect(json_lines::read(&text, wanted.columns), wanted.columns),
        (Err(problem), None) => Err(vec![problem]),
    }
}

/// `None` for JSON lines.
fn find_table(text: &str, wanted: &Wanted) -> Result<Option<Table>, Problem> {
    (!json_lines::is_json(text)).then(|| Table::find(text, wanted)).transpose()
}

fn collect(
    entries: impl Iterator<Item = Result<Entry, Problem>>,
    columns: &Columns,
) -> Result<Sheet, Vec<Problem>> {
    let (mut sheet, mut problems) = (Sheet::default(), Vec::new());
    for entry in entries {
        let added = entry.and_then(|entry| match entry {
            Entry::Line(line) => columns.row(line).map(|row| sheet.rows.push(row)),
            Entry::Comment(number, start) => {
                sheet.comments.push((number, start));
                Ok(())
            }
            Entry::Section(number, name) => {
                sheet.sections.push((number, name));
                Ok(())
            }
            Entry::Title(number, start) => {
                sheet.titles.push((number, start));
                Ok(())
            }
        });
        problems.extend(added.err());
        if problems.len() == MAX_PROBLEMS {
            break;
        }
    }
    if sheet.rows.is_empty() && problems.is_empty() {
        let but = if sheet.comments.is_empty() { "" } else { ", only rows that start with '#'" };
        problems.push(Problem::whole(format!("it holds no jobs{but}")));
    }
    if problems.is_empty() { Ok(sheet) } else { Err(problems) }
}

impl Problem {
    pub fn whole(message: impl Into<String>) -> Self {
        Self { row: None, column: None, message: message.into() }
    }

    pub fn in_row(row: usize, message: impl Into<String>) -> Self {
        Self { row: Some(row), ..Self::whole(message) }
    }

    pub fn in_cell(row: usize, column: &str, message: impl Into<String>) -> Self {
        Self { column: Some(column.to_owned()), ..Self::in_row(row, message) }
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.row, &self.column) {
            (Some(row), Some(column)) => write!(f, "row {row}, column {column}: ")?,
            (Some(row), None) => write!(f, "row {row}: ")?,
            (None, _) => {}
        }
        f.write_str(&self.message)
    }
}

/// UTF-8, or whatever a byte-order mark names, and whether any of it is malformed. A code page is
/// never guessed: a misread key would name another job.
fn decode(bytes: &[u8]) -> Result<(String, bool), Problem> {
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    match text.find('\0') {
        None => Ok((text, is_malformed)),
        Some(at) => Err(not_text(&text, at)),
    }
}

fn not_text(text: &str, at: usize) -> Problem {
    Problem::in_row(1 + text[..at].matches('\n').count(), NOT_UTF_8)
}

fn is_comment(start: &str) -> bool {
    start.starts_with(['#', '＃'])
}

#[cfg(test)]
mod tests;
