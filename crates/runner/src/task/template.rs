//! Arguments and variables with `{name}` in them.

use std::collections::BTreeMap;

use super::param::Param;

type Declared = BTreeMap<String, Param>;
type Values<'a> = BTreeMap<&'a str, String>;

#[derive(Debug, Clone)]
pub struct Template(Vec<Piece>);

#[derive(Debug, Clone)]
enum Piece {
    /// Never empty.
    Text(String),
    Value(String),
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
        let has_value = template.0.iter().any(|piece| matches!(piece, Piece::Value(_)));
        match name.as_str() {
            "SEALRUN_JOB_ID" | "SEALRUN_OUT" => Err(format!("the worker sets {name} itself")),
            "PATH" if has_value => Err("a parameter in PATH would choose the program".into()),
            _ if !is_name(name) => Err(format!("{name:?} is not the name of a variable")),
            _ => Ok((name.clone(), template)),
        }
    };
    variables.iter().map(parse).collect()
}

impl Template {
    pub fn fill(&self, values: &Values) -> String {
        self.0
            .iter()
            .map(|piece| match piece {
                Piece::Text(text) => text.as_str(),
                Piece::Value(name) => values[name.as_str()].as_str(),
            })
            .collect()
    }

    /// For an argument that starts with a dash: the parameter that made it so against the owner's
    /// intent, if any. An empty value does that too, by uncovering what follows it.
    pub fn blame_for_dash(&self, values: &Values, params: &Declared) -> Option<&str> {
        let Piece::Value(name) = self.0.first()? else { return None };
        (values[name.as_str()].is_empty() || !params[name].may_start_with_dash()).then_some(name)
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
                    pieces.push(Piece::Value(name.into()));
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
