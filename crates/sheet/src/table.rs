//! CSV and TSV: the rows below a header, as cells under its headings.

use super::{
    Entry, NOT_UTF_8, Problem,
    columns::{Cell, Line, is_alike},
    header::{Record, Table, Wanted},
    is_comment,
};

/// `#N/A` in several languages. Other errors end in `!` or `?`.
const NOT_AVAILABLE: [&str; 9] =
    ["#N/A", "#NV", "#N/D", "#N/B", "#N/V", "#I/T", "#N/I", "#YOK", "#Н/Д"];
const TOTALS: [&str; 3] = ["total", "totals", "grand total"];
/// A row that someone meant to comment out must not run, least of all under another key.
const OTHER_COMMENT_MARKS: [&str; 3] = ["//", ";", "%"];
const LINE_BREAK: &str = "the cell holds a line break, or a quote that is never closed";
const MISQUOTED: &str = "a space comes before its quote, or text after its closing one; remove the space, or write a quote within a value as two";

pub fn read(
    text: &str,
    table: &Table,
    wanted: &Wanted,
) -> impl Iterator<Item = Result<Entry, Problem>> {
    let headings = Vec::from_iter(table.header.headings());
    let is_repeated = |name: &&str| headings.iter().filter(|it| is_alike(it, name)).count() > 1;
    let headings = Vec::from_iter(headings.iter().map(|name| (*name, is_repeated(name))));
    // Sheets that were joined end to end repeat their header.
    let is_header = |record: &Record| {
        let filled = table.header.filled();
        // Under one heading, a cell in another letter case may be a value.
        let is_same = |(a, b): &(&str, &str)| a == b || filled > 1 && is_alike(a, b);
        let alike = record.headings().zip(table.header.headings()).filter(is_same);
        record.filled() == filled && alike.filter(|(name, _)| !name.is_empty()).count() == filled
    };
    let rows = table.rows(text).filter(move |record| !is_header(record));
    let end = table.label(text, wanted).map(|[label, row]| {
        let choice = match &table.section {
            Some(name) => format!("pass --section {name:?}"),
            None => "put a row [Data] above the header, and pass --section Data".into(),
        };
        // Advice to remove the label would turn a whole section into jobs.
        let why = format!(
            "it would end the table, but row {row} looks like a job; to run only the rows above \
             it, {choice}. Any jobs below it need a sheet of their own"
        );
        Err(Problem::in_row(label, why))
    });
    let outsider = table.outsider(text, wanted).map(|row| {
        let why = "it looks like a job, but is in no section; keep one table of jobs in a file";
        Err(Problem::in_row(row, why))
    });
    let commented = table.commented_label(text).map(|row| {
        let why = "a comment does not end the table, so the rows below this name would run; if \
                   they are another section, remove the '#', and if they are all jobs, the brackets";
        Err(Problem::in_row(row, why))
    });
    let header = flaw_in_header(table).map(|(index, why)| {
        Err(Problem::in_cell(table.header.number, &(index + 1).to_string(), why))
    });
    let above = outsider.into_iter().chain(titles(text, table, wanted)).chain(header);
    let row = move |record: Record| match record.first() {
        Some(first) if table.section.is_some() && first.starts_with('[') || is_label(first) => {
            let why = format!(
                "{first:?} starts like a section's name, but the row has more; put such a name \
                 in a row of its own, and a value like it in a later column"
            );
            Err(Problem::in_row(record.number, why))
        }
        _ if record.cells.iter().any(|it| it.ends_with("[Header]")) && !record.is_comment() => {
            let why = "another sheet seems to begin in this row, at [Header]; run each sheet alone";
            Err(Problem::in_row(record.number, why))
        }
        _ if record.number == table.header.number + 1 && is_underline(&record) => {
            let why = "it looks like a line under the header; if it is, put a '#' before it";
            Err(Problem::in_row(record.number, why))
        }
        _ => entry(&headings, table.separator.into(), record),
    };
    let sections = table.other_sections(text).map(|(row, name)| Ok(Entry::Section(row, name)));
    above.chain(rows.map(row)).chain(commented).chain(end).chain(sections)
}

fn flaw_in_header(table: &Table) -> Option<(usize, &'static str)> {
    // An open quote takes in the rows up to the next one. If that is in another column, the header's
    // width gives it away. A heading that is merely wrapped has fewer separators, or spaces after them.
    let holds_rows = |(column, cell): (usize, &String)| {
        cell.split_once('\n').is_some_and(|(_, below)| {
            let cells = below.split(char::from(table.separator)).skip(1);
            cells.filter(|it| !it.starts_with(' ') || below.contains('"')).count() >= column.max(1)
        })
    };
    let open = table.header.cells.iter().enumerate().position(holds_rows);
    open.map(|at| (at, LINE_BREAK)).or(table.header.misquoted.map(|at| (at, MISQUOTED)))
}

/// As Markdown and SQL shells draw under a header.
fn is_underline(record: &Record) -> bool {
    let line = record.cells.concat();
    line.len() > 1 && line.chars().all(|c| "-=:+".contains(c))
}

/// Whether a cell starts with a word in brackets. A formula such as `[Na+]` or `[3H]` is none.
fn is_label(cell: &str) -> bool {
    let parts = cell.strip_prefix('[').and_then(|rest| rest.split_once(']'));
    parts.is_some_and(|(name, rest)| {
        name.split(|c: char| !c.is_alphabetic()).any(|word| word.chars().count() > 3)
            && !rest.starts_with(char::is_alphanumeric)
    })
}

/// Jobs come to be above the header when it is sorted with them, or when sheets are joined.
fn titles(text: &str, table: &Table, wanted: &Wanted) -> Vec<Result<Entry, Problem>> {
    let (width, mut other_header) = (table.header.filled(), None);
    let entry = |record: Record| {
        let first = record.first().unwrap_or_default().into();
        if record.is_comment() {
            let count = |it| wanted.fit(it).map(|(_, count)| count);
            let differs = table.header.headings().any(|it| !it.is_empty() && !record.has(it));
            if count(&record) >= count(&table.header) && differs {
                let why = format!(
                    "it looks like the header, and so does row {}; remove its '#' if it is, and \
                     otherwise the whole row",
                    table.header.number
                );
                return Err(Problem::in_row(record.number, why));
            }
            return Ok(Entry::Comment(record.number, first));
        }
        let is_left_out = wanted.columns.section.is_some() && record.number < table.start;
        if !is_left_out && [width].iter().chain(&other_header).any(|it| record.fills(*it)) {
            let why = format!(
                "it looks like a job, but is above the header in row {}; move the header to the top \
                 or, if this is a title, put a '#' before it",
                table.header.number
            );
            return Err(Problem::in_row(record.number, why));
        }
        other_header = other_header.or(wanted.fit(&record).map(|_| record.filled()));
        Ok(Entry::Title(record.number, first))
    };
    table.titles(text).map(entry).collect()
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
    let named = headings.iter().filter(|(name, _)| !name.is_empty());
    if named.clone().filter(|(name, _)| record.has(name)).count() >= named.count().min(2) {
        let why = "it looks like a second header, which differs from the first; run each sheet alone or, if it is a value, add a column";
        return Err(Problem::in_row(number, why));
    }
    if let Some(first) = record.first().filter(|it| is_comment(it) && !is_formula_error(it)) {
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
    if let Some(index) = record.misquoted {
        return Err(Problem::in_cell(number, &column(index), MISQUOTED));
    }
    // A forgotten cell moves those after it into the wrong columns, even if the last is skipped.
    if record.cells.len() < width {
        let why =
            "the row ends before this column; if the cell is meant to be empty, add its separator";
        return Err(Problem::in_cell(number, &column(record.cells.len()), why));
    }
    // So does a cell too many, which empty last columns would hide.
    if ![width, headings.len()].contains(&record.cells.len()) {
        let why = format!(
            "it has {} cells and the header has {}, so values may be in the wrong columns; put \
             quotes around a value that holds the separator, name every column, or remove a spare separator",
            record.cells.len(),
            headings.len()
        );
        return Err(Problem::in_row(number, why));
    }
    let mut line = Line { number, has_semicolons: separator == ';', ..Line::default() };
    for (index, (&(name, is_repeated), cell)) in headings.iter().zip(record.cells).enumerate() {
        let value = if cell.is_empty() {
            continue;
        } else if is_repeated && !name.is_empty() {
            Err("the header names it twice".into())
        } else if is_alike(name, "key") && is_comment(&cell) && damage(&cell).is_none() {
            Err(super::MARKED_KEY.into())
        } else {
            damage(&cell).map_or(Ok(cell), Err)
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

/// Such as `#DIV/0!`, `#BEZUG!` or LibreOffice's `Err:502`.
fn is_formula_error(cell: &str) -> bool {
    let name = cell.strip_prefix('#').and_then(|rest| rest.strip_suffix(['!', '?']));
    name.is_some_and(|it| {
        it.contains(char::is_uppercase) && !it.contains(char::is_lowercase) && !it.starts_with(' ')
    }) || cell.strip_prefix("Err:").is_some_and(|code| code.parse::<u16>().is_ok())
        || NOT_AVAILABLE.contains(&cell)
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
        // A column that is too narrow shows only these.
        let is_overflow = cell.len() > 2 && cell.bytes().all(|byte| byte == b'#');
        (is_formula_error(cell) || is_overflow).then(|| format!("{cell} is a spreadsheet's error"))
    }
}
