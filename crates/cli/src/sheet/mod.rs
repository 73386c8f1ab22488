//! Sample sheets: JSON lines, CSV and TSV, as people and spreadsheets save them.
//!
//! [`read`] turns bytes into rows and [`check`] fits the rows to the workers' tasks. Both report
//! every problem that they find, by row and column, and `batch` sends nothing unless both pass.

mod check;
mod json_lines;
mod table;

use std::fmt;

pub use check::{Catalogue, check};

/// One job, as the sheet gives it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Row {
    /// The number that a spreadsheet or an editor shows beside it.
    pub number: usize,
    pub worker: String,
    pub task: String,
    pub key: Option<String>,
    /// Names and values, in the sheet's order and spelling.
    pub params: Vec<(String, String)>,
}

/// Something wrong with a sheet, and where.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Problem {
    pub row: Option<usize>,
    pub column: Option<String>,
    pub message: String,
}

/// Reads a whole sheet. The content decides its format, since file names often mislead.
pub fn read(bytes: &[u8], ignored_columns: &[String]) -> Result<Vec<Row>, Vec<Problem>> {
    let text = decode(bytes).map_err(|problem| vec![problem])?;
    let mut problems = Vec::new();
    let rows = if text.trim_start().starts_with('{') {
        json_lines::read(&text, ignored_columns, &mut problems)
    } else {
        table::read(&text, ignored_columns, &mut problems)
    };
    if rows.is_empty() && problems.is_empty() {
        problems.push(Problem::whole("it holds no jobs"));
    }
    if problems.is_empty() { Ok(rows) } else { Err(problems) }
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

/// UTF-8, or whatever a byte-order mark names. A code page is never guessed: a misread key would
/// name another job.
fn decode(bytes: &[u8]) -> Result<String, Problem> {
    let (text, _, malformed) = encoding_rs::UTF_8.decode(bytes);
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    match text.find(|c| c == '\0' || (malformed && c == char::REPLACEMENT_CHARACTER)) {
        None => Ok(text),
        Some(at) => Err(Problem::in_row(
            1 + text[..at].matches('\n').count(),
            "this is not UTF-8 text; in the spreadsheet, save the sheet as \"CSV UTF-8\"",
        )),
    }
}

#[cfg(test)]
mod tests;
