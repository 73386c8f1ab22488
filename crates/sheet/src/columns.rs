//! What the command line says of a sheet, and how that turns its lines into jobs.

use std::str::FromStr;

use clap::Args;
use sealrun_protocol::job_key::{BadKey, MISSING, is_rounded};

use super::{Priority, Problem, Row, is_comment};

#[derive(Args, Default)]
pub struct Columns {
    /// The worker for every row, in place of a column
    #[arg(long)]
    pub worker: Option<String>,
    /// The task for every row, in place of a column. Columns that it has no parameter for are skipped
    #[arg(long)]
    pub task: Option<String>,
    /// Take a parameter from the column with this heading, or make it from cells, as in
    /// 'reads=fastq/{Sample_ID}.fastq'. May be repeated
    #[arg(long = "column", value_name = "PARAM=HEADING", value_parser = source)]
    sources: Vec<(String, Source)>,
    /// Give every row this value. May be repeated
    #[arg(long = "param", value_name = "PARAM=VALUE", value_parser = constant)]
    constants: Vec<(String, Source)>,
    /// Make each row's key from its cells, as in 'run7-{Sample_ID}'
    #[arg(long, value_name = "PATTERN")]
    pub key: Option<Pattern>,
    /// Skip a column that is not a parameter, such as notes. May be repeated
    #[arg(long = "ignore-column", value_name = "NAME")]
    pub ignored: Vec<String>,
    /// The section to read, in a sheet that has several with data
    #[arg(long, value_name = "NAME")]
    pub section: Option<String>,
}

#[derive(Clone)]
enum Source {
    Column(String),
    Pattern(Pattern),
}

/// Text, and after each part of it but the last, a heading.
#[derive(Clone)]
pub struct Pattern(Vec<(String, Option<String>)>);

/// A row as its file has it.
#[derive(Default)]
pub struct Line {
    pub number: usize,
    pub worker: Option<Cell>,
    pub task: Option<Cell>,
    pub key: Option<Cell>,
    pub priority: Option<Priority>,
    pub others: Vec<Cell>,
    pub has_semicolons: bool,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Cell {
    pub heading: String,
    /// An error says why the cell cannot be trusted, which matters only if it is used.
    pub value: Result<String, String>,
}

impl Columns {
    /// The headings that a table must have.
    pub fn needed(&self) -> Vec<&str> {
        let lacks = |name, given: &Option<_>| given.is_none() && !self.is_mapped(name);
        let fields = [("worker", &self.worker), ("task", &self.task)];
        let fields = fields.into_iter().filter(|(name, given)| lacks(name, given));
        let mut needed = Vec::from_iter(fields.map(|(name, _)| name).chain(self.named()));
        needed.dedup();
        needed
    }

    /// Whether it is no mistake that no parameter takes this column.
    pub fn may_skip(&self, heading: &str) -> bool {
        self.task.is_some() || self.names(heading)
    }

    pub fn names(&self, heading: &str) -> bool {
        self.named().any(|name| is_alike(name, heading))
    }

    pub fn is_mapped(&self, param: &str) -> bool {
        self.sources.iter().chain(&self.constants).any(|(name, _)| is_alike(name, param))
    }

    pub fn row(&self, mut line: Line) -> Result<Row, Problem> {
        let number = line.number;
        let key = self.key.as_ref().map(|pattern| pattern.fill(&line, "key")).transpose()?;
        let mapped = self.sources.iter().filter_map(|(name, source)| match source {
            Source::Pattern(pattern) if is_alike(name, "key") => Some(pattern),
            _ => None,
        });
        let is_made_of_gaps = self.key.iter().chain(mapped).any(|it| it.has_only_gaps(&line));
        let mut params = Vec::new();
        for (param, source) in self.sources.iter().chain(&self.constants) {
            let value = match source {
                Source::Column(heading) => line.cell(heading).map(|cell| match &cell.value {
                    Ok(key) if is_alike(param, "key") && is_comment(key) => {
                        Err(super::MARKED_KEY.into())
                    }
                    value => value.clone(),
                }),
                Source::Pattern(pattern) => Some(Ok(pattern.fill(&line, param)?)),
            };
            params.extend(value.map(|value| Cell { heading: param.clone(), value }));
        }
        let is_ignored = |cell: &Cell| self.ignored.iter().any(|it| is_alike(it, &cell.heading));
        let mut field = |name: &str, own: &mut Option<Cell>, given: Option<&String>| {
            let mapped = params.extract_if(.., |cell| is_alike(&cell.heading, name)).next();
            let is_mere_source = (given.is_some() || mapped.is_some()) && self.names(name);
            let own = own.take().filter(|cell| !is_ignored(cell) && !is_mere_source);
            match (mapped.or(own).map(|cell| cell.text(number)).transpose()?, given) {
                (Some(cell), Some(given)) if cell != *given => {
                    let why = format!(
                        "it is {cell:?}, but --{name} makes it {given:?}; drop the option, or add \
                         --ignore-column {name}"
                    );
                    Err(Problem::in_cell(number, name, why))
                }
                (cell, given) => Ok(cell.or(given.cloned())),
            }
        };
        let empty = |name| {
            Problem::in_cell(
                number,
                name,
                "the cell is empty; every row below the header must be a job",
            )
        };
        let worker = field("worker", &mut line.worker, self.worker.as_ref())?;
        let task = field("task", &mut line.task, self.task.as_ref())?;
        let key = field("key", &mut line.key, key.as_ref())?;
        line.others.retain(|cell| !is_ignored(cell));
        let overridden = line.others.extract_if(.., |cell| self.is_mapped(&cell.heading));
        let overridden = overridden.map(|cell| cell.heading).collect();
        params.append(&mut line.others);
        let (worker, task) =
            (worker.ok_or_else(|| empty("worker"))?, task.ok_or_else(|| empty("task"))?);
        let is_key_missing = is_made_of_gaps || key.as_deref().is_some_and(is_gap);
        let Line { priority, has_semicolons, .. } = line;
        Ok(Row {
            number,
            worker,
            task,
            key,
            is_key_missing,
            priority,
            cells: params,
            overridden,
            has_semicolons,
        })
    }

    pub fn named(&self) -> impl Iterator<Item = &str> {
        let in_sources = self.sources.iter().flat_map(|(_, source)| match source {
            Source::Column(heading) => vec![heading.as_str()],
            Source::Pattern(pattern) => pattern.headings().collect(),
        });
        in_sources.chain(self.key.iter().flat_map(Pattern::headings))
    }
}

impl Pattern {
    fn headings(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter_map(|(_, heading)| heading.as_deref())
    }

    /// One such cell among others is more likely a value, as influenza's segment NA is.
    fn has_only_gaps(&self, line: &Line) -> bool {
        let mut values = self.headings().map(|heading| line.cell(heading)?.value.as_deref().ok());
        values.all(|value| value.is_some_and(is_gap))
    }

    /// `name` is that of the parameter or field that it makes.
    fn fill(&self, line: &Line, name: &str) -> Result<String, Problem> {
        let mut filled = String::new();
        for (text, heading) in &self.0 {
            filled += text;
            let Some(heading) = heading else { continue };
            let why = match line.cell(heading).map(|cell| cell.text(line.number)).transpose()? {
                None if name == "key" => "the cell is empty, and the key is made from it".into(),
                None => format!("the cell is empty, and the value of {name} is made from it"),
                Some(value) if is_alike(name, "key") && is_comment(&value) => {
                    super::MARKED_KEY.into()
                }
                Some(value) if is_rounded(&value) => BadKey::Rounded(value).to_string(),
                Some(value) => {
                    filled += &value;
                    continue;
                }
            };
            return Err(Problem::in_cell(line.number, heading, why));
        }
        Ok(filled)
    }
}

impl FromStr for Pattern {
    type Err = &'static str;

    fn from_str(mut text: &str) -> Result<Self, Self::Err> {
        let mut parts = Vec::new();
        while let Some((before, rest)) = text.split_once('{') {
            let (heading, after) = rest.split_once('}').ok_or("a '{' is never closed")?;
            parts.push((before.into(), Some(heading.trim().into())));
            text = after;
        }
        if parts.is_empty() {
            return Err(
                "it would give all rows one key; name a column in braces, as in 'run7-{Sample_ID}'",
            );
        }
        parts.push((text.into(), None));
        Ok(Self(parts))
    }
}

impl Line {
    pub fn cell(&self, heading: &str) -> Option<&Cell> {
        let cells = [&self.worker, &self.task, &self.key].into_iter().flatten();
        cells.chain(&self.others).find(|cell| is_alike(&cell.heading, heading))
    }
}

impl Cell {
    pub fn new(heading: &str, value: String) -> Self {
        Self { heading: heading.into(), value: Ok(value) }
    }

    pub fn text(&self, row: usize) -> Result<String, Problem> {
        self.value.clone().map_err(|why| Problem::in_cell(row, &self.heading, why))
    }
}

/// Whether two headings differ at most in case, spaces and dashes.
pub fn is_alike(a: &str, b: &str) -> bool {
    plain(a).eq(plain(b))
}

pub fn plain(heading: &str) -> impl Iterator<Item = char> {
    heading.chars().flat_map(char::to_lowercase).map(|c| if " -".contains(c) { '_' } else { c })
}

fn constant(text: &str) -> Result<(String, Source), &'static str> {
    let (param, value) =
        text.split_once('=').filter(|it| !it.0.is_empty()).ok_or("write it as PARAM=VALUE")?;
    Ok((param.into(), Source::Pattern(Pattern(vec![(value.into(), None)]))))
}

fn source(text: &str) -> Result<(String, Source), &'static str> {
    let parts =
        text.split_once('=').filter(|(param, source)| !param.is_empty() && !source.is_empty());
    let (param, source) = parts.ok_or("write it as PARAM=HEADING")?;
    let source = match source.contains('{') {
        true => Source::Pattern(source.parse()?),
        false => Source::Column(source.into()),
    };
    Ok((param.into(), source))
}

/// People write a dash or a question mark.
fn is_gap(cell: &str) -> bool {
    MISSING.iter().any(|it| it.eq_ignore_ascii_case(cell))
        || !cell.is_empty() && !cell.contains(char::is_alphanumeric)
}
