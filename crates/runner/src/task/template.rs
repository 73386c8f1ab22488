//! Arguments and variables with `{name}` in them.

use std::collections::BTreeMap;

use sealrun_protocol::param::name_of;

use super::ParamError;
use super::param::Param;

type Declared = BTreeMap<String, Param>;
/// A list has its items here, under their own names.
type Values<'a> = BTreeMap<&'a str, String>;

#[derive(Debug, Clone)]
pub struct Template(Vec<Piece>);

#[derive(Debug, Clone)]
enum Piece {
    /// Never empty.
    Text(String),
    Value(String),
    /// A bool by its name, and the flag that it becomes when it is true.
    Switch(String, String),
}

pub fn is_name(text: &str) -> bool {
    text.starts_with(|c: char| c.is_ascii_alphabetic() || c == '_')
        && text.chars().all(|c| c.is_ascii_alphanumeric() || c == '_' || c == '-')
}

pub fn command(args: &[String], params: &Declared) -> Result<Vec<Template>, String> {
    let command: Vec<_> =
        args.iter().map(|arg| Template::parse(arg, params)).collect::<Result<_, _>>()?;
    match command.first().map(|program| &program.0[..]) {
        Some([Piece::Text(path)]) if path.starts_with('/') || !path.contains('/') => {}
        Some([Piece::Text(path)]) => return Err(format!("give the full path of {path}")),
        None | Some([]) => return Err("`command` must start with a program".into()),
        Some(_) => return Err("a parameter cannot choose the program".into()),
    }
    for (arg, template) in args.iter().zip(&command) {
        if template.0.len() > 1 {
            template.refuse_lists(params)?;
        }
        if let [Piece::Switch(name, _), _, ..] = &template.0[..] {
            return Err(format!("{arg}: the flag `{name}` must be an argument of its own"));
        }
        if let [Piece::Text(text), Piece::Value(name), ..] = &template.0[..]
            && text.chars().all(|c| c == '-')
            && params[name].is_free_text()
        {
            return Err(format!("{arg} would let users pick any option; make `{name}` a choice"));
        }
    }
    Ok(command)
}

pub fn env(
    variables: &BTreeMap<String, String>,
    params: &Declared,
) -> Result<BTreeMap<String, Template>, String> {
    let parse = |(name, value): (&String, &String)| {
        let template = Template::parse(value, params)?;
        template.refuse_lists(params)?;
        match name.as_str() {
            "SEALRUN_JOB_ID" | "SEALRUN_OUT" => Err(format!("the worker sets {name} itself")),
            "PATH" if template.has_value() => {
                Err("a parameter in PATH would choose the program".into())
            }
            _ if !is_name(name) => Err(format!("{name:?} is not the name of a variable")),
            _ => Ok((name.clone(), template)),
        }
    };
    variables.iter().map(parse).collect()
}

pub fn outputs(patterns: &[String], params: &Declared) -> Result<Vec<Template>, String> {
    let parse = |source: &String| {
        let pattern = source.trim_start_matches("./").trim_end_matches('/');
        if pattern.split('/').any(|part| matches!(part, "" | "." | "..")) {
            return Err(format!("the output {source:?} must be a path inside SEALRUN_OUT"));
        }
        glob::Pattern::new(pattern).map_err(|error| format!("the output {source:?}: {error}"))?;
        let template = Template::parse(pattern, params)?;
        let is_file = |piece: &Piece| matches!(piece, Piece::Value(name) if params[name].is_file());
        if template.0.iter().any(is_file) {
            return Err(format!("the output {source:?} cannot be named after a file parameter"));
        }
        Ok(template)
    };
    patterns.iter().map(parse).collect()
}

impl Piece {
    /// `None` for a parameter that is left out, or a switch that is off.
    fn text<'a>(&'a self, values: &'a Values) -> Option<&'a str> {
        match self {
            Self::Text(text) => Some(text),
            Self::Value(name) => values.get(name.as_str()).map(String::as_str),
            Self::Switch(name, flag) => (values.get(name.as_str())? == "true").then_some(flag),
        }
    }
}

impl Template {
    pub fn has_value(&self) -> bool {
        self.0.iter().any(|piece| !matches!(piece, Piece::Text(_)))
    }

    pub fn fill(&self, values: &Values) -> String {
        self.0.iter().filter_map(|piece| piece.text(values)).collect()
    }

    /// A glob pattern in which values match only themselves, unless one of them is left out.
    pub fn fill_pattern(&self, values: &Values) -> Option<String> {
        let escape = |piece: &Piece| match piece {
            Piece::Text(text) => Some(text.clone()),
            _ => piece.text(values).map(glob::Pattern::escape),
        };
        self.0.iter().map(escape).collect()
    }

    /// Whether this is only `{name}` or an option such as `--name={name}`, and has no value.
    pub fn is_left_out(&self, values: &Values) -> bool {
        let is_option = |text: &str| text.starts_with('-') && !text.contains(char::is_whitespace);
        match &self.0[..] {
            [only] => only.text(values).is_none(),
            [Piece::Text(text), last] => is_option(text) && last.text(values).is_none(),
            _ => false,
        }
    }

    /// Adds no argument, one, or a flag and its value. A list adds that for each of its items.
    pub fn push_arguments(
        &self,
        values: &Values,
        params: &Declared,
        args: &mut Vec<String>,
    ) -> Result<(), ParamError> {
        if let [Piece::Value(name)] = &self.0[..]
            && params[name].is_many()
        {
            let items = values.iter().filter(|(item, _)| name_of(item) == name);
            args.extend(items.flat_map(|(_, it)| params[name].flag.iter().chain([it])).cloned());
            return Ok(());
        } else if self.is_left_out(values) {
            return Ok(());
        }
        let arg = self.fill(values);
        // An empty value can make an option too, by uncovering what follows it.
        if let Some(first @ Piece::Value(name)) = self.0.first()
            && arg.starts_with('-')
            && (first.text(values).is_none_or(str::is_empty) || !params[name].may_start_with_dash())
        {
            return Err(ParamError::LooksLikeOption(name.clone()));
        }
        if let [Piece::Value(name)] = &self.0[..] {
            args.extend(params[name].flag.clone());
        }
        args.push(arg);
        Ok(())
    }

    fn refuse_lists(&self, params: &Declared) -> Result<(), String> {
        self.0.iter().try_for_each(|piece| match piece {
            Piece::Value(name) if params[name].is_many() => Err(format!(
                "`{name}` takes many files, so {{{name}}} must be an argument of its own"
            )),
            _ => Ok(()),
        })
    }

    /// Other braces stay as they are, so that scripts and JSON need no escapes.
    fn parse(source: &str, params: &Declared) -> Result<Self, String> {
        if source.contains('\0') {
            return Err("a command or variable cannot contain a zero byte".into());
        }
        let is_script = source.contains(|c: char| c.is_whitespace() || "\"'(".contains(c));
        let (mut pieces, mut text, mut rest) = (Vec::new(), String::new(), source);
        while let Some((before, after)) = rest.split_once('{') {
            text += before;
            let named = after.split_once('}').filter(|(name, _)| is_name(name));
            match named.filter(|_| !before.ends_with('$')) {
                Some((name, tail))
                    if before.is_empty() && text.ends_with('{') && tail.starts_with('}') =>
                {
                    text += name;
                    rest = tail;
                }
                Some((name, tail)) if params.contains_key(name) => {
                    pieces
                        .extend((!text.is_empty()).then(|| Piece::Text(std::mem::take(&mut text))));
                    pieces.push(match params[name].switch() {
                        Some(flag) => Piece::Switch(name.into(), flag.into()),
                        None => Piece::Value(name.into()),
                    });
                    rest = tail;
                }
                Some((name, _)) if !is_script => {
                    return Err(format!(
                        "{{{name}}} is not a parameter: add `params.{name}`, or write {{{{{name}}}}} for the text itself"
                    ));
                }
                _ => {
                    text.push('{');
                    rest = after;
                }
            }
        }
        text += rest;
        pieces.extend((!text.is_empty()).then_some(Piece::Text(text)));
        Ok(Self(pieces))
    }
}
