//! Which values a task's parameter takes. Clients and workers apply the same rules.

use crate::{job::Params, message::ParamInfo};
use regex_lite::Regex;
use std::{ops::Bound, str::FromStr};

/// Why a value does not fit its parameter. It never repeats the value, which may be private.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ValueError {
    #[error("must be a whole number")]
    NotInt,
    #[error("must be a number, such as 0.5")]
    NotFloat,
    #[error("must be true or false")]
    NotBool,
    #[error("must be at least {0}")]
    BelowMin(String),
    #[error("must be at most {0}")]
    AboveMax(String),
    #[error("must match the pattern {0}")]
    NoMatch(String),
    #[error("must be one of: {0}")]
    NotAChoice(String),
    #[error("must name a file or folder among the job's inputs")]
    NotAnInput,
    #[error("takes a file, but was sent as text; repeat the command")]
    SentAsText,
    #[error("takes text, but was sent as a file; repeat the command")]
    SentAsFile,
    #[error("is given twice, but takes one value")]
    Repeated,
    #[error("must not contain a zero byte")]
    ZeroByte,
    #[error("is not usable as defined: {0}")]
    BadDefinition(String),
}

/// A parameter's type, with its limits parsed.
#[derive(Debug, Clone)]
pub enum Kind {
    Int(Range<i64>),
    Float(Range<f64>),
    Bool,
    String(Option<Regex>),
    Choice,
    File(Option<Regex>),
}

#[derive(Debug, Clone)]
pub struct Range<T> {
    pub min: Option<T>,
    pub max: Option<T>,
}

/// Checks a value as its worker will, from the worker's description of the parameter. The worker
/// may still refuse a value that starts with `-`, because of where it stands in the command.
pub fn check_value(info: &ParamInfo, value: &str) -> Result<(), ValueError> {
    let kind = Kind::of(info).map_err(ValueError::BadDefinition)?;
    if info.is_left_out(Some(value)) { Ok(()) } else { kind.check(info, value).map(drop) }
}

/// How a request gives a parameter several values: as `name.0000`, `name.0001` and so on. One value
/// goes under the name itself.
pub fn list(name: &str, values: Vec<String>) -> impl Iterator<Item = (String, String)> {
    let is_single = values.len() == 1;
    let item = move |place| if is_single { name.into() } else { format!("{name}.{place:04}") };
    (0usize..).map(item).zip(values)
}

/// The parameter that an item of a [`list`] belongs to. Any other name stays as it is.
pub fn name_of(item: &str) -> &str {
    let is_place = |text: &str| text.len() == 4 && text.bytes().all(|it| it.is_ascii_digit());
    item.split_once('.').filter(|it| is_place(it.1)).map_or(item, |it| it.0)
}

/// What was given for a parameter, in order, with the name of each item.
pub fn items<'a>(
    given: &'a Params,
    name: &'a str,
) -> impl Iterator<Item = (&'a String, &'a String)> {
    let from = given.range::<str, _>((Bound::Included(name), Bound::Unbounded));
    from.take_while(move |it| it.0.starts_with(name)).filter(move |it| name_of(it.0) == name)
}

/// With the defaults added and one spelling for each value, so that they are equal for the same work.
/// What does not fit its parameter stays as it is.
pub fn canonical(infos: &[ParamInfo], given: &Params) -> Params {
    let mut all = given.clone();
    for info in infos {
        let value = all.remove(&info.name).or_else(|| info.default.clone());
        if let Some(value) = value.filter(|value| !info.is_left_out(Some(value))) {
            let spelt = Kind::of(info).ok().and_then(|kind| kind.canonical(info, &value).ok());
            all.insert(info.name.clone(), spelt.unwrap_or(value));
        }
    }
    all
}

impl ParamInfo {
    /// An empty value, as from an empty cell of a sheet, leaves an optional parameter out too.
    pub fn is_left_out(&self, value: Option<&str>) -> bool {
        self.optional == Some(true) && value.is_none_or(str::is_empty)
    }
}

impl Kind {
    pub fn of(info: &ParamInfo) -> Result<Self, String> {
        Ok(match info.kind.as_str() {
            "int" => Self::Int(Range::new(info)?),
            "float" => Self::Float(Range::new(info)?),
            "bool" => Self::Bool,
            "string" => Self::String(pattern(info)?),
            "choice" if info.choices.is_empty() => return Err("a choice needs `choices`".into()),
            "choice" => Self::Choice,
            "file" => Self::File(pattern(info)?),
            other => {
                return Err(format!(
                    "unknown type {other:?}; use int, float, bool, string, choice or file"
                ));
            }
        })
    }

    /// One spelling for all those that mean the same value.
    pub fn canonical(&self, info: &ParamInfo, value: &str) -> Result<String, ValueError> {
        let text = self.check(info, value)?;
        Ok(match (self, text.parse::<f64>()) {
            // The sum turns -0 into 0.
            (Self::Float(_), Ok(number)) => format!("{:?}", number + 0.0),
            _ => text,
        })
    }

    /// Returns the value as a task should get it.
    pub fn check(&self, info: &ParamInfo, value: &str) -> Result<String, ValueError> {
        if value.contains('\0') {
            return Err(ValueError::ZeroByte);
        }
        // A file's value is its path among the inputs.
        let name = value.rsplit('/').next().filter(|_| matches!(self, Self::File(_)));
        if let Self::String(Some(pattern)) | Self::File(Some(pattern)) = self
            && !pattern.is_match(name.unwrap_or(value))
        {
            return Err(ValueError::NoMatch(info.pattern.clone().unwrap_or_default()));
        }
        let is_plain = |part| !matches!(part, "" | "." | "..");
        match self {
            // Written afresh, because some programs read 010 as eight.
            Self::Int(range) => {
                range.check(value.parse().map_err(|_| ValueError::NotInt)?).map(|n| n.to_string())
            }
            Self::Float(range) => {
                let number = value.parse().ok().filter(|number: &f64| number.is_finite());
                range.check(number.ok_or(ValueError::NotFloat)?).map(|_| value.to_owned())
            }
            // Spreadsheets write TRUE.
            Self::Bool => match value.to_ascii_lowercase() {
                text if text == "true" || text == "false" => Ok(text),
                _ => Err(ValueError::NotBool),
            },
            Self::String(_) => Ok(value.to_owned()),
            Self::Choice if info.choices.iter().any(|c| c == value) => Ok(value.to_owned()),
            Self::Choice => Err(ValueError::NotAChoice(info.choices.join(", "))),
            Self::File(_) if value.split('/').all(is_plain) => Ok(value.to_owned()),
            Self::File(_) => Err(ValueError::NotAnInput),
        }
    }
}

impl<T: FromStr + PartialOrd + ToString> Range<T> {
    fn new(info: &ParamInfo) -> Result<Self, String> {
        let bound = |text: &String| {
            // NaN is the one value that does not compare with itself.
            let bound = text.parse::<T>().ok().filter(|n| n.partial_cmp(n).is_some());
            bound.ok_or_else(|| format!("the bound {text} is not a valid {}", info.kind))
        };
        match (info.min.as_ref().map(bound).transpose()?, info.max.as_ref().map(bound).transpose()?)
        {
            (Some(min), Some(max)) if min > max => Err("`min` is above `max`".into()),
            (min, max) => Ok(Self { min, max }),
        }
    }

    fn check(&self, number: T) -> Result<T, ValueError> {
        match (&self.min, &self.max) {
            (Some(min), _) if number < *min => Err(ValueError::BelowMin(min.to_string())),
            (_, Some(max)) if number > *max => Err(ValueError::AboveMax(max.to_string())),
            _ => Ok(number),
        }
    }
}

/// A pattern must match the whole value.
fn pattern(info: &ParamInfo) -> Result<Option<Regex>, String> {
    // Compiled alone first, so that a stray bracket cannot undo the anchors.
    let whole =
        |text: &String| Regex::new(text).and_then(|_| Regex::new(&format!(r"\A(?:{text})\z")));
    info.pattern.as_ref().map(whole).transpose().map_err(|error| format!("bad `pattern`: {error}"))
}
