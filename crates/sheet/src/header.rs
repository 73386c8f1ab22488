//! Finds the table in a text: its separator, its header, and its section if the text has sections.

use std::{cell::LazyCell, collections::HashSet};

use super::{Columns, Problem, columns::is_alike, is_comment};

const SEPARATORS: [u8; 4] = *b",;\t|";
/// A header is looked for this far down a sheet or section.
const MAX_TITLE_ROWS: usize = 1000;
/// An empty cell takes one byte in the text, and some fifty in memory.
const MAX_LINE_BYTES: usize = 2 << 20;
/// Illumina's list of samples. Their other data sections repeat it for one program each.
const MAIN_SECTIONS: [&str; 2] = ["Data", "BCLConvert_Data"];
/// Illumina's sections that hold names and values, and no table. So does each program's `…_Settings`.
const SETTINGS: [&str; 3] = ["Header", "Reads", "Manifests"];
/// Sections whose short lines are no samples.
const NOTES: [&str; 4] = ["note", "notes", "comment", "comments"];

#[derive(Clone)]
pub struct Record {
    pub number: usize,
    pub cells: Vec<String>,
    /// The first cell with padding before its quote, which then is text and holds nothing together,
    /// or with text after its closing quote.
    pub misquoted: Option<usize>,
}

pub struct Table {
    pub header: Record,
    pub separator: u8,
    pub section: Option<String>,
    /// The row that names its section, or 0.
    pub start: usize,
}

/// A later table, which may hold more samples or more about the same ones.
struct Plate {
    /// Those whose headings the table has too, and what the table's rows have under them.
    columns: Vec<usize>,
    known: HashSet<Vec<String>>,
}

/// What tells a header from other rows.
pub struct Wanted<'a> {
    pub columns: &'a Columns,
    /// The parameters of the task, if the command line names it.
    pub params: &'a [String],
}

impl Table {
    pub fn find(text: &str, wanted: &Wanted) -> Result<Self, Problem> {
        if let Some(row) = text.lines().position(|line| line.len() > MAX_LINE_BYTES) {
            let why = format!("it is over {} MiB long", MAX_LINE_BYTES >> 20);
            return Err(Problem::in_row(row + 1, why));
        }
        let tables = SEPARATORS.map(|separator| tables(text, separator, wanted));
        // A wrong separator leaves a header in one piece, and the first wins a tie.
        let width = |tables: &Vec<Table>| tables.iter().map(|it| wanted.fit(&it.header)).max();
        let mut tables = tables.into_iter().rev().max_by_key(width).unwrap_or_default();
        let is_main = |table: &Table| {
            table
                .section
                .as_ref()
                .is_some_and(|name| MAIN_SECTIONS.iter().any(|it| is_alike(it, name)))
        };
        if tables.iter().any(is_main) {
            tables.retain(is_main);
        }
        if let [_, _, ..] = tables[..] {
            let names: Vec<_> = tables.iter().filter_map(|it| it.section.as_deref()).collect();
            let advice = match names.iter().all(|it| is_alike(it, names[0])) {
                true => "run each from a sheet of its own",
                false => "--section NAME chooses one",
            };
            let why = format!("the sections {} all fit; {advice}", names.join(", "));
            return Err(Problem::whole(why));
        }
        tables.pop().ok_or_else(|| Problem::whole(wanted.lack()))
    }

    /// The rows above the header that are neither empty, short comments nor in another section.
    pub fn titles(&self, text: &str) -> impl Iterator<Item = Record> {
        let mut is_title = true;
        records(text, self.separator)
            .filter(move |record| {
                let is_label = record.section().is_some();
                is_title = if is_label { record.number == self.start } else { is_title };
                is_title && !is_label
            })
            .take_while(|record| record.number < self.header.number)
            .filter(|it| {
                it.first().is_some() && (!it.is_comment() || it.fills(self.header.filled()))
            })
    }

    /// The rows between the header and the next section, whatever its name, that are not empty.
    pub fn rows(&self, text: &str) -> impl Iterator<Item = Record> {
        records(text, self.separator)
            .skip_while(|record| record.number <= self.header.number)
            .take_while(|record| record.section().is_none())
            .filter(|record| record.first().is_some())
    }

    /// The number and the text of each row that begins another section, unless that is Illumina's.
    pub fn other_sections(&self, text: &str) -> impl Iterator<Item = (usize, String)> {
        records(text, self.separator).filter_map(|record| {
            let name = record.section().filter(|_| record.number != self.start)?;
            // People add samples at a sheet's end, so settings that follow the table may hide one.
            let is_known = match self.is_repeated() {
                true => holds_settings(name) || is_of_kind(name, &["Data"]),
                false => holds_settings(name) && record.number < self.header.number,
            };
            (!is_known).then(|| (record.number, format!("[{name}]")))
        })
    }

    /// Whether the other data sections list its samples again, for one program each.
    fn is_repeated(&self) -> bool {
        self.section.iter().any(|it| is_alike(it, "BCLConvert_Data"))
    }

    /// A section's name in the table that is commented out, although the row below it is not.
    pub fn commented_label(&self, text: &str) -> Option<usize> {
        let mut label = None;
        self.rows(text).find_map(|mut row| {
            if !row.is_comment() {
                return label;
            }
            row.cells = Vec::from_iter(row.headings().map(String::from));
            label = row.section().map(|_| row.number);
            None
        })
    }

    /// The first row in brackets below the table that is likely a mere label, with a row under it
    /// that looks like a job.
    pub fn label(&self, text: &str, wanted: &Wanted) -> Option<[usize; 2]> {
        if wanted.columns.section.is_some() {
            return None;
        }
        let below = records(text, self.separator).skip_while(|it| it.number <= self.header.number);
        let (mut label, mut plate, mut is_notes) = (None, None::<Plate>, false);
        let mut is_settings = false;
        // The columns that every job fills.
        let filled = LazyCell::new(|| {
            let mut columns = Vec::from_iter(0..self.header.cells.len());
            for row in self.rows(text).filter(|it| !it.is_comment()) {
                columns.retain(|&at| row.has_cell(at));
            }
            columns
        });
        let is_like_a_job = |record: &Record, is_notes: bool| {
            let count = filled.iter().filter(|&&at| record.has_cell(at)).count();
            record.fills(self.header.filled()) && 2 * count >= filled.len()
                || !is_notes && count > 0 && count == filled.len()
        };
        let named = || self.header.headings().filter(|it| !it.is_empty());
        let is_header =
            |it: &Record| named().all(|name| it.has(name)) && it.filled() == self.header.filled();
        for record in below.filter(|it| it.first().is_some() && (!it.is_comment() || is_header(it)))
        {
            is_settings &= !is_header(&record);
            if let Some(name) = record.section() {
                (label, is_settings) = (Some(record.number), holds_settings(name));
                (plate, is_notes) = (None, is_of_kind(name, &NOTES));
            } else if let Some(number) = label.filter(|_| !is_settings || record.filled() > 2) {
                // Another table about the same samples or projects has a header of its own.
                if plate.is_none() && named().any(|it| record.has(it)) {
                    let has_keys = self.header.has("key") && record.has("key");
                    let is_whole = has_keys
                        || named().all(|it| record.has(it))
                            && (self.header.filled() > 1 || record.filled() == 1);
                    let counts = |name: &str| is_whole || !self.is_repeated() && wanted.uses(name);
                    plate = self.plate(text, &record, counts);
                    label = label.filter(|_| plate.is_some());
                } else if plate
                    .as_ref()
                    .map_or_else(|| is_like_a_job(&record, is_notes), |it| it.is_new(&record))
                {
                    return Some([number, record.number]);
                }
            }
        }
        None
    }

    /// Rows are compared in the shared columns that count. Under the very same header, every row is
    /// another job.
    fn plate(&self, text: &str, header: &Record, counts: impl Fn(&str) -> bool) -> Option<Plate> {
        let headings = self.header.headings().enumerate().filter(|(_, name)| counts(name));
        let shared = headings.filter_map(|(own, name)| {
            let theirs = header.headings().position(|it| !it.is_empty() && is_alike(it, name));
            Some((own, theirs?))
        });
        let (own, columns): (Vec<_>, Vec<_>) = shared.unzip();
        let differs = columns.len() < header.filled().max(self.header.filled());
        let known = self.rows(text).filter(|_| differs).map(|row| row.cells_in(&own)).collect();
        (!columns.is_empty()).then_some(Plate { columns, known })
    }

    /// A row that looks like a job, under a header of its own before the first section.
    pub fn outsider(&self, text: &str, wanted: &Wanted) -> Option<usize> {
        self.section.as_ref().filter(|_| wanted.columns.section.is_none())?;
        let mut above = records(text, self.separator).take_while(|it| it.section().is_none());
        let width = above.find(|it| wanted.fit(it).is_some())?.filled();
        above
            .find(|it| !it.is_comment() && (it.fills(width) || it.filled() == width))
            .map(|it| it.number)
    }
}

impl Plate {
    fn is_new(&self, record: &Record) -> bool {
        !self.known.contains(&record.cells_in(&self.columns))
    }
}

impl Record {
    fn cells_in(&self, columns: &[usize]) -> Vec<String> {
        columns.iter().map(|&at| self.cells.get(at).cloned().unwrap_or_default()).collect()
    }

    pub fn is_comment(&self) -> bool {
        self.first().is_some_and(is_comment)
    }

    pub fn first(&self) -> Option<&str> {
        self.cells.iter().map(String::as_str).find(|cell| !cell.is_empty())
    }

    /// Some formats, such as QIIME's, put a `#` before the first heading.
    pub fn headings(&self) -> impl Iterator<Item = &str> {
        self.cells.iter().map(|cell| {
            match cell.strip_prefix('#').map(|it| it.trim_start_matches('#').trim_start()) {
                Some(name) if !name.is_empty() && Some(cell.as_str()) == self.first() => name,
                _ => cell,
            }
        })
    }

    pub fn filled(&self) -> usize {
        self.cells.iter().filter(|cell| !cell.is_empty()).count()
    }

    /// Whether it could be a job under so many headings. A title is one cell, or a name and a
    /// value, which a spreadsheet pads with empty cells.
    pub fn fills(&self, width: usize) -> bool {
        self.cells.len() >= width && self.filled() >= width.clamp(2, 3)
    }

    fn has_cell(&self, column: usize) -> bool {
        self.cells.get(column).is_some_and(|cell| !cell.is_empty())
    }

    pub fn has(&self, heading: &str) -> bool {
        self.headings().any(|name| is_alike(name, heading))
    }

    /// A section starts at a row with just its name, in brackets, and perhaps a comment.
    fn section(&self) -> Option<&str> {
        let mut cells = self.cells.iter().map(String::as_str).filter(|cell| !cell.is_empty());
        let (name, rest) = cells.next()?.strip_prefix('[')?.split_once(']')?;
        let is_gap = |c| is_padding(c) || u8::try_from(c).is_ok_and(|it| SEPARATORS.contains(&it));
        let rest = Some(rest.trim_start_matches(is_gap)).filter(|rest| !rest.is_empty());
        rest.or(cells.next()).is_none_or(is_comment).then_some(name.trim())
    }
}

impl Wanted<'_> {
    /// `None` if the row cannot be the header. Otherwise the higher, the likelier.
    pub fn fit(&self, record: &Record) -> Option<(bool, usize)> {
        let needed = self.columns.needed();
        let known = self.params.iter().map(String::as_str).chain(["key"]);
        let count = match needed.len() {
            0 => known.filter(|name| record.has(name)).count(),
            count => count,
        };
        (count > 0 && needed.iter().all(|name| record.has(name)))
            .then(|| (!record.is_comment(), count))
    }

    /// Any column may give a parameter if the rows name their own worker or task.
    fn uses(&self, heading: &str) -> bool {
        let params = self.params.iter().map(String::as_str);
        self.params.is_empty()
            || params.chain(self.columns.needed()).any(|name| is_alike(name, heading))
    }

    fn is_data(&self, section: &str) -> bool {
        match &self.columns.section {
            Some(name) => is_alike(name.trim_matches(['[', ']']), section),
            None => is_of_kind(section, &["Data"]),
        }
    }

    fn lack(&self) -> String {
        let (needed, columns) = (self.columns.needed(), self.columns);
        let place =
            columns.section.as_ref().map_or(String::new(), |it| format!(" in a section [{it}]"));
        if needed.is_empty() {
            let params = self.params.join(", ");
            return format!(
                "no row{place} names a parameter of the task ({params}); --column PARAM=HEADING says \
                 which column gives one"
            );
        }
        let advice = match columns.worker.is_some() && columns.task.is_some() {
            true => "check the headings in --column and --key",
            false => "add a header such as worker,task,key,sample, or pass --worker and --task",
        };
        format!("no row{place} names the columns {needed:?}; {advice}")
    }
}

fn holds_settings(section: &str) -> bool {
    is_of_kind(section, &["Settings"]) || SETTINGS.iter().any(|it| is_alike(it, section))
}

fn is_of_kind(section: &str, kinds: &[&str]) -> bool {
    let kind = section.rsplit('_').next().unwrap_or(section);
    kinds.iter().any(|it| is_alike(it, kind))
}

/// The best header of each data section. Failing such sections, that of each section, or else that
/// of what comes before them.
fn tables(text: &str, separator: u8, wanted: &Wanted) -> Vec<Table> {
    let mut parts = vec![(None, 0, None::<Record>)];
    let (mut is_searched, mut searched) = (wanted.columns.section.is_none(), 0);
    for record in records(text, separator) {
        if let Some(name) = record.section() {
            (is_searched, searched) = (wanted.is_data(name) || !holds_settings(name), 0);
            parts.push((Some(name.to_owned()), record.number, None));
        } else if is_searched && searched < MAX_TITLE_ROWS {
            let (.., best) = parts.last_mut().expect("it starts with one");
            if wanted.fit(&record) > best.as_ref().and_then(|best| wanted.fit(best)) {
                *best = Some(record);
            }
            searched += 1;
        } else if is_searched && parts.len() == 1 {
            break;
        }
    }
    let is_data = |name: &Option<String>| name.as_ref().is_some_and(|it| wanted.is_data(it));
    if wanted.columns.section.is_some() || parts.iter().any(|(name, ..)| is_data(name)) {
        parts.retain(|(name, ..)| is_data(name));
    } else if parts[1..].iter().any(|(.., header)| header.is_some()) {
        parts.remove(0);
    }
    let table = |(section, start, header): (_, _, Option<_>)| {
        Some(Table { header: header?, separator, section, start })
    };
    parts.into_iter().filter_map(table).collect()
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
        let is_misquoted = |cell: &str| {
            cell.starts_with(is_padding) && cell.trim_start_matches(is_padding).starts_with('"')
        };
        let misquoted = record
            .iter()
            .position(is_misquoted)
            .or_else(|| overrun_quote(text.get(start..)?, separator.into()));
        Record { number, cells: record.iter().map(trim).collect(), misquoted }
    })
}

/// The cell of the first record that goes on after its closing quote. The reader would join the two parts.
fn overrun_quote(text: &str, separator: char) -> Option<usize> {
    let (mut rest, mut cell) = (text.trim_start_matches(['\r', '\n']), 0);
    loop {
        let is_quoted = rest.starts_with('"');
        // A doubled quote closes the cell and opens it again.
        while let Some(inside) = rest.strip_prefix('"') {
            rest = inside.split_once('"')?.1;
        }
        let (tail, next) = rest.split_at(rest.find([separator, '\r', '\n']).unwrap_or(rest.len()));
        if is_quoted && !tail.chars().all(is_padding) {
            return Some(cell);
        }
        (rest, cell) = (next.strip_prefix(separator)?, cell + 1);
    }
}

/// Includes what cannot be seen, and would make a key differ from the one that was meant.
pub fn is_padding(c: char) -> bool {
    (c.is_whitespace() && c != '\n') || matches!(c, '\u{200b}'..='\u{200f}' | '\u{feff}')
}
