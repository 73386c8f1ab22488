//! One JSON object for each job: `{"worker", "task", "params", "key"}`.

use std::fmt;

use serde::Deserialize;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::{Problem, Row};

pub fn read(text: &str, ignored: &[String], problems: &mut Vec<Problem>) -> Vec<Row> {
    let lines = (1..).zip(text.lines()).filter(|(_, line)| !line.trim().is_empty());
    lines
        .filter_map(|(number, line)| row(number, line, ignored).map_err(|p| problems.push(p)).ok())
        .collect()
}

/// Unknown fields are refused, since a mistyped `key` would leave its job without one.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    worker: String,
    task: String,
    key: Option<Box<RawValue>>,
    params: Option<Pairs>,
}

/// An object with its repeated names kept, so that the check can name them. A map would drop one.
#[derive(Default)]
struct Pairs(Vec<(String, Box<RawValue>)>);

fn row(number: usize, line: &str, ignored: &[String]) -> Result<Row, Problem> {
    let line: Line = serde_json::from_str(line).map_err(|error| {
        let message = error.to_string().replace(" at line 1 column ", " at character ");
        Problem::in_row(number, format!("{message}; each line must be one whole JSON object"))
    })?;
    let cell = |column: &str, value: &RawValue| {
        scalar(value).ok_or_else(|| {
            Problem::in_cell(number, column, "give a string, a number, true or false")
        })
    };
    let key = line.key.map(|key| cell("key", &key)).transpose()?;
    let mut params = Vec::new();
    for (name, value) in line.params.unwrap_or_default().0 {
        if value.get() != "null" && !ignored.contains(&name) {
            let value = cell(&name, &value)?;
            params.push((name, value));
        }
    }
    Ok(Row { number, worker: line.worker, task: line.task, key, params })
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
