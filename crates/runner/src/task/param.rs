//! Typed parameters.

use std::fmt;

use sealrun_protocol::message::ParamInfo;
use sealrun_protocol::param::Kind;
pub use sealrun_protocol::param::ValueError;
use serde::Deserialize;
use serde::de::{self, Deserializer};

use super::INPUTS_TOKEN;

#[derive(Debug, Clone, Deserialize)]
#[serde(try_from = "Definition")]
pub struct Param {
    pub info: ParamInfo,
    /// The argument that a true bool becomes, or that goes before any other value.
    pub flag: Option<String>,
    kind: Kind,
}

impl Param {
    /// For a new request.
    pub fn check(&self, value: &str) -> Result<String, ValueError> {
        self.kind.check(&self.info, value)
    }

    /// The text that the task gets for this value.
    pub fn text(&self, value: &str) -> Result<String, ValueError> {
        let text = match &self.kind {
            // Up to 0.3.0 a pattern applied to the whole path, and such a job may still be queued.
            Kind::File(Some(it)) if it.is_match(value) => Kind::File(None).check(&self.info, value),
            _ => self.check(value),
        }?;
        Ok(if self.is_file() { format!("{INPUTS_TOKEN}/{text}") } else { text })
    }

    /// One spelling for all those that mean the same value.
    pub fn canonical(&self, value: &str) -> Result<String, ValueError> {
        match self.kind {
            Kind::File(_) => self.text(value).map(|_| value.to_owned()),
            _ => self.kind.canonical(&self.info, value),
        }
    }

    /// Whether the owner has foreseen values that start with a dash.
    pub fn may_start_with_dash(&self) -> bool {
        match &self.kind {
            Kind::Int(range) => range.min.is_some_and(|min| min < 0),
            Kind::Float(range) => range.min.is_some_and(|min| min < 0.0),
            Kind::Choice => true,
            Kind::Bool | Kind::String(_) | Kind::File(_) => false,
        }
    }

    pub fn is_left_out(&self, value: Option<&str>) -> bool {
        self.info.is_left_out(value)
    }

    /// The flag of a bool that has one.
    pub fn switch(&self) -> Option<&str> {
        self.flag.as_deref().filter(|_| matches!(self.kind, Kind::Bool))
    }

    pub fn is_file(&self) -> bool {
        matches!(self.kind, Kind::File(_))
    }

    pub fn is_many(&self) -> bool {
        self.info.many == Some(true)
    }

    pub fn is_free_text(&self) -> bool {
        matches!(self.kind, Kind::String(_))
    }

    pub(super) fn new(info: ParamInfo) -> Result<Self, String> {
        Ok(Self { kind: Kind::of(&info)?, info, flag: None })
    }
}

/// A parameter as it is written.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Definition {
    r#type: String,
    #[serde(default)]
    description: String,
    default: Option<Scalar>,
    min: Option<Scalar>,
    max: Option<Scalar>,
    pattern: Option<String>,
    #[serde(default, alias = "values")]
    choices: Vec<Scalar>,
    #[serde(default)]
    optional: bool,
    #[serde(default)]
    many: bool,
    flag: Option<String>,
}

impl TryFrom<Definition> for Param {
    type Error = String;

    fn try_from(written: Definition) -> Result<Self, String> {
        let text = |Scalar(text)| text;
        let mut param = Self::new(ParamInfo {
            name: String::new(),
            kind: written.r#type,
            description: written.description,
            default: written.default.map(text),
            min: written.min.map(text),
            max: written.max.map(text),
            pattern: written.pattern,
            choices: written.choices.into_iter().map(text).collect(),
            optional: written.optional.then_some(true),
            many: written.many.then_some(true),
        })?;
        param.flag = written.flag;
        if param.flag.as_ref().is_some_and(|flag| flag.is_empty() || flag.contains('\0')) {
            return Err("`flag` must be an argument, such as \"--fast\"".into());
        }
        if written.optional && param.info.default.is_some() {
            return Err("a parameter with a `default` is never left out; remove `optional`".into());
        }
        if param.switch().is_some() && !written.optional {
            param.info.default.get_or_insert_with(|| "false".into());
        }
        let (info, kind) = (&param.info, &param.kind);
        let is_number = matches!(kind, Kind::Int(_) | Kind::Float(_));
        for (field, given, allowed) in [
            ("min", info.min.is_some(), is_number),
            ("max", info.max.is_some(), is_number),
            ("pattern", info.pattern.is_some(), matches!(kind, Kind::String(_) | Kind::File(_))),
            ("choices", !info.choices.is_empty(), matches!(kind, Kind::Choice)),
            ("many", written.many, matches!(kind, Kind::File(_))),
            ("default", info.default.is_some(), !matches!(kind, Kind::File(_))),
        ] {
            if given && !allowed {
                return Err(format!("`{field}` does not apply to the type {}", info.kind));
            }
        }
        if let Some(default) = &info.default {
            param.text(default).map_err(|error| format!("the default {error}"))?;
        }
        Ok(param)
    }
}

/// A string, a number or a boolean, as text.
pub struct Scalar(pub String);

impl<'de> Deserialize<'de> for Scalar {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Visitor;
        impl de::Visitor<'_> for Visitor {
            type Value = String;
            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("a string, a number, true or false")
            }
            fn visit_str<E>(self, value: &str) -> Result<String, E> {
                Ok(value.to_owned())
            }
            fn visit_bool<E>(self, value: bool) -> Result<String, E> {
                Ok(value.to_string())
            }
            fn visit_i64<E>(self, value: i64) -> Result<String, E> {
                Ok(value.to_string())
            }
            fn visit_u64<E>(self, value: u64) -> Result<String, E> {
                Ok(value.to_string())
            }
            fn visit_f64<E>(self, value: f64) -> Result<String, E> {
                Ok(format!("{value:?}"))
            }
        }
        deserializer.deserialize_any(Visitor).map(Self)
    }
}
