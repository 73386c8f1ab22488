//! One JSON object for each job: `{"worker", "task", "params", "key", "priority"}`.

use std::fmt;

use serde::Deserialize;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::{
    Entry, Problem,
    columns::{Cell, Columns, Line},
    header::is_padding,
    is_comment,
};

pub const NOT_SCALAR: &str = "give a string, a number, true or false";
/// In a cell that holds a list, this goes before each item. No value can contain it.
pub const ITEM_MARK: char = '\0';

pub fn is_json(text: &str) -> bool {
    lines(text).find(|(_, line)| !is_comment(line)).is_some_and(|(_, line)| line.starts_with('{'))
}

pub fn read(text: &str, columns: &Columns) -> impl Iterator<Item = Result<Entry, Problem>> {
    let entries = lines(text).map(|(number, text)| match is_comment(text) {
        true => Ok(Entry::Comment(number, text.into())),
        false => line(number, text).map(Entry::Line),
    });
    let objects = move || lines(text).filter_map(|(number, text)| line(number, text).ok());
    let absent = columns.named().filter(move |name| !objects().any(|it| it.cell(name).is_some()));
    let problem = |name| Problem::whole(format!("no line has {name:?}; check --column and --key"));
    entries.chain(absent.map(problem).map(Err))
}

/// Unknown fields are refused, since a mistyped `key` would leave its job without one.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Object {
    worker: Option<String>,
    task: Option<String>,
    key: Option<Box<RawValue>>,
    params: Option<Pairs>,
    priority: Option<String>,
}

/// An object with its repeated names kept, so that the check can name them. A map would drop one.
#[derive(Default)]
struct Pairs(Vec<(String, Box<RawValue>)>);

fn lines(text: &str) -> impl Iterator<Item = (usize, &str)> {
    let trimmed = text.lines().map(|line| line.trim_matches(is_padding));
    (1..).zip(trimmed).filter(|(_, line)| !line.is_empty())
}

fn line(number: usize, text: &str) -> Result<Line, Problem> {
    let object: Object = serde_json::from_str(text).map_err(|error| {
        let message = error.to_string().replace(" at line 1 column ", " at character ");
        Problem::in_row(number, format!("{message}; each line must be one whole JSON object"))
    })?;
    let cell = |heading: String, value: &RawValue| {
        let value = scalar(value).ok_or_else(|| NOT_SCALAR.into());
        Cell { heading, value }
    };
    let param = |(heading, value): (String, Box<RawValue>)| match list(&value) {
        Some(list) => Cell { heading, value: Ok(list) },
        None => cell(heading, &value),
    };
    let params = object.params.unwrap_or_default().0.into_iter();
    let params = params.filter(|(_, value)| value.get() != "null");
    let priority = object.priority.map(|it| it.parse()).transpose();
    Ok(Line {
        number,
        priority: priority.map_err(|why: &str| Problem::in_cell(number, "priority", why))?,
        worker: object.worker.map(|name| Cell::new("worker", name)),
        task: object.task.map(|name| Cell::new("task", name)),
        key: object.key.map(|key| cell("key".into(), &key)),
        others: params.map(param).collect(),
        has_semicolons: false,
    })
}

fn list(value: &RawValue) -> Option<String> {
    let items: Vec<String> =
        value.get().starts_with('[').then(|| serde_json::from_str(value.get()))?.ok()?;
    let marked = |item: &String| (!item.contains(ITEM_MARK)).then(|| format!("{ITEM_MARK}{item}"));
    if items.is_empty() { Some(ITEM_MARK.into()) } else { items.iter().map(marked).collect() }
}

/// A number keeps its digits as written: going through a float would round a long barcode.
fn scalar(value: &RawValue) -> Option<String> {
    match value.get().chars().next()? {
        '"' => serde_json::from_str(value.get()).ok(),
        '[' | '{' => None,
        _ => Some(value.get().to_owned()),
    }
}

impl<'de> Deserialize<'de> for Pairs {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Pairs::default())
    }
}

impl<'de> Visitor<'de> for Pairs {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object of parameters")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(pair) = map.next_entry()? {
            self.0.push(pair);
        }
        Ok(self)
    }
}
