//! CSV and TSV: the rows below a header, as cells under its headings.

use super::{
    Entry, NOT_UTF_8, Problem,
    columns::{Cell, Line, is_alike},
    header::{Record, Table},
    is_comment,
};

const FORMULA_ERRORS: [&str; 7] =
    ["#N/A", "#REF!", "#VALUE!", "#NAME?", "#DIV/0!", "#NUM!", "#NULL!"];
const TOTALS: [&str; 3] = ["total", "totals", "grand total"];
/// A row that someone meant to comment out must not run, least of all under another key.
const OTHER_COMMENT_MARKS: [&str; 3] = ["//", ";", "%"];
const LINE_BREAK: &str = "the cell holds a line break, or a quote that is never closed";

pub fn read(text: &str, table: &Table) -> impl Iterator<Item = Result<Entry, Problem>> {
    let headings = Vec::from_iter(table.header.headings());
    let is_repeated = |name: &&str| headings.iter().filter(|it| is_alike(it, name)).count() > 1;
    let headings = Vec::from_iter(headings.iter().map(|name| (*name, is_repeated(name))));
    // Sheets that were joined end to end repeat their header.
    let rows = table.rows(text).filter(|record| record.cells != table.header.cells);
    rows.map(move |record| entry(&headings, table.separator.into(), record))
}

/// Each heading comes with whether the header repeats it.
fn entry(headings: &[(&str, bool)], separator: char, record: Record) -> Result<Entry, Problem> {
    let number = record.number;
    let column = |index: usize| match headings.get(index) {
        Some((name, _)) if !name.is_empty() => name.to_string(),
        _ => (index + 1).to_string(),
    };
    // A quote that is never closed swallows the rows below it, and looks just like this.
    let may_hold_rows =
        |cell: &String| cell.contains('\n') && (cell.contains(separator) || headings.len() == 1);
    if let Some(index) = record.cells.iter().position(may_hold_rows) {
        return Err(Problem::in_cell(number, &column(index), LINE_BREAK));
    }
    if let Some(total) = record.first().filter(|it| TOTALS.iter().any(|name| is_alike(name, it)))
        && record.cells.iter().filter(|cell| !cell.is_empty()).skip(1).all(|cell| is_number(cell))
    {
        let why = format!("{total:?} looks like a row of totals; if it is, put a '#' before it");
        return Err(Problem::in_row(number, why));
    }
    if let Some(first) = record.first().filter(|it| is_comment(it) && !FORMULA_ERRORS.contains(it))
    {
        return Ok(Entry::Comment(number, first.into()));
    }
    let first = record.cells.first().map_or("", String::as_str);
    if let Some(mark) = OTHER_COMMENT_MARKS.iter().find(|&mark| first.starts_with(mark)) {
        let why = format!(
            "{first:?} starts with '{mark}', like a comment, but only '#' marks one; if it is a \
             value, put another column first"
        );
        return Err(Problem::in_row(number, why));
    }
    let width = headings.iter().rposition(|(name, _)| !name.is_empty()).map_or(0, |last| last + 1);
    if let Some((index, cell)) =
        record.cells.iter().enumerate().skip(width).find(|it| !it.1.is_empty())
    {
        let why = format!(
            "{cell:?} has no heading; name its column, or put quotes around a value that holds the \
             separator"
        );
        return Err(Problem::in_cell(number, &column(index), why));
    }
    let mut line = Line { number, has_semicolons: separator == ';', ..Line::default() };
    let mut cells = record.cells.into_iter();
    for (index, &(name, is_repeated)) in headings[..width].iter().enumerate() {
        let value = match cells.next() {
            Some(cell) if cell.is_empty() => continue,
            // A forgotten cell moves those after it into the wrong columns.
            None => {
                Err("the row ends before this column; if the cell is meant to be empty, add its \
                         separator"
                    .into())
            }
            Some(_) if is_repeated && !name.is_empty() => Err("the header names it twice".into()),
            Some(cell) if is_alike(name, "key") && is_comment(&cell) && damage(&cell).is_none() => {
                Err(super::MARKED_KEY.into())
            }
            Some(cell) => damage(&cell).map_or(Ok(cell), Err),
        };
        let cell = Cell { heading: column(index), value };
        match name.to_ascii_lowercase().as_str() {
            "worker" => line.worker = Some(cell),
            "task" => line.task = Some(cell),
            "key" => line.key = Some(cell),
            _ => line.others.push(cell),
        }
    }
    Ok(Entry::Line(line))
}

fn is_number(cell: &str) -> bool {
    cell.chars().all(|c| c.is_ascii_digit() || "+-.,% ".contains(c))
}

/// Cells that are more likely accidents than values. JSON lines can hold any of them.
fn damage(cell: &str) -> Option<String> {
    if cell.contains(char::REPLACEMENT_CHARACTER) {
        Some(NOT_UTF_8.into())
    } else if cell.contains('\n') {
        Some(LINE_BREAK.into())
    } else if cell.contains(char::is_control) {
        Some(format!("{cell:?} holds a control character"))
    } else {
        FORMULA_ERRORS.contains(&cell).then(|| format!("{cell} is a spreadsheet's error"))
    }
}
