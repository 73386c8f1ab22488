//! What tells an edit of the journal's settings from a file that a backup has brought back.

use super::{Config, ConfigError, SEPARATOR, own_text};
use sealrun_protocol::{Address, fleet::FactId};
use std::sync::Arc;
use toml_edit::DocumentMut;

/// A worker needs these to reach its journal at all, so the file always has a say in them.
const CONNECTION: [&str; 4] = ["relays", "token", "ca", "proxy"];

/// The settings that a folder's files last gave to the journal, or took from it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Applied {
    /// Its term and number. Releases up to 0.3.0 counted none, and saved no included file's text.
    pub revision: Option<(u64, u64)>,
    /// Of `worker.toml` alone while an included file has yet to be put back.
    pub text: String,
    /// It may have been copied from another worker's folder. Those releases did not say.
    pub worker: Option<Address>,
    /// The tickets of its earlier stays in fleets. No coordinator waits for a worker that uses one again.
    pub former_tickets: Arc<Vec<FactId>>,
}

/// The journal's settings, as they replace those of files that are out of date.
pub struct Restored {
    pub config: Config,
    /// The settings whose edits are left out.
    pub dropped: Vec<String>,
}

impl Applied {
    pub fn from_text(saved: &str) -> Self {
        let parse = |revision: &str| {
            let (term, number) = revision.split_once('.').unwrap_or(("0", revision));
            term.parse().ok().zip(number.parse().ok())
        };
        match saved.split_once(SEPARATOR) {
            Some((head, text)) => {
                let mut words = head.split(' ');
                Self {
                    revision: words.next().and_then(parse),
                    worker: words.next().and_then(|it| it.parse().ok()),
                    former_tickets: Arc::new(words.filter_map(|it| it.parse().ok()).collect()),
                    text: text.into(),
                }
            }
            None => Self { text: saved.into(), ..Self::default() },
        }
    }

    pub fn to_text(&self) -> String {
        let (term, number) = self.revision.unwrap_or_default();
        let worker = self.worker.map(|it| it.to_string()).unwrap_or_default();
        let tickets = String::from_iter(self.former_tickets.iter().map(|it| format!(" {it}")));
        format!("{term}.{number} {worker}{tickets}{SEPARATOR}{}", self.text)
    }
}

impl Config {
    /// Whether `worker.toml` descends from the journal's text `saved`, and its included files may not.
    pub(crate) fn has_seen_only_own(&self, saved: &str, latest: (u64, u64)) -> bool {
        let Some(Applied { revision: Some(seen), text, .. }) = &self.applied else { return false };
        saved.contains(SEPARATOR)
            && !text.contains(SEPARATOR)
            && (*seen > latest || *seen == latest && text == own_text(saved))
    }

    /// Whether it lacks the `fleet` of the journal's text `saved`, or a task's `require_key`.
    pub(crate) fn drops_a_guard_of(&self, saved: &str) -> bool {
        // Settings that this release cannot use must give way to the owner's correction.
        let Ok(journal) = Self::parse(saved) else { return false };
        let is_unguarded = |name: &String| self.tasks.get(name).is_some_and(|it| !it.require_key);
        journal.fleet.is_some() && self.fleet.is_none()
            || journal.keyed_tasks.iter().any(is_unguarded)
    }

    /// These settings, with each limit of the journal's text `saved` that keeps more. `None` if none does.
    pub(crate) fn with_limits_of(&self, saved: &str) -> Result<Option<Self>, ConfigError> {
        let (journal, mut own) = (Self::parse(saved)?, self.text.parse::<DocumentMut>()?);
        let raised = Self {
            retention_ms: self.retention_ms.max(journal.retention_ms),
            max_keys: self.max_keys.max(journal.max_keys),
            max_rows: self.max_rows.max(journal.max_rows),
            ..Self::default()
        };
        let limits = raised.limits();
        if limits == self.limits() {
            return Ok(None);
        }
        own.extend(
            limits.to_string().parse::<DocumentMut>()?.iter().map(|(key, it)| (key, it.clone())),
        );
        Ok(Some(Self { applied: self.applied.clone(), ..Self::parse(&own.to_string())? }))
    }

    /// The settings that say how much is kept, as they are written.
    pub(crate) fn limits(&self) -> toml::Table {
        let count = |it: u64| toml::Value::from(i64::try_from(it).unwrap_or(i64::MAX));
        toml::Table::from_iter([
            ("retention".into(), format!("{}ms", self.retention_ms).into()),
            ("max_keys".into(), count(self.max_keys as u64)),
            ("max_rows".into(), count(self.max_rows)),
        ])
    }

    /// This `worker.toml`, with the journal's copy of each included file that it has one of.
    pub(crate) fn restore_included(&self, saved: &str) -> Result<Self, ConfigError> {
        let journal = Self::parse(saved)?;
        let copy =
            |(path, text)| journal.included().find(|it| it.0 == path).map_or(text, |it| it.1);
        let texts = [own_text(&self.text)].into_iter().chain(self.included().map(copy));
        Self::parse(&Vec::from_iter(texts).join(&SEPARATOR.to_string()))
    }

    /// The journal's text `saved`, with the edits that this file has made to its connection. So it
    /// is with a ticket that is none of the `former` ones, since its fleet counts on the worker.
    pub(crate) fn restore(&self, saved: &str, former: &[FactId]) -> Result<Restored, ConfigError> {
        let table = |text: &str| own_text(text).parse::<toml::Table>();
        let (file, journal) = (table(&self.text)?, table(saved)?);
        let base = self.applied.as_ref().and_then(|it| table(&it.text).ok());
        let base = base.as_ref().unwrap_or(&journal);
        let mut edited = Vec::from_iter(file.keys().chain(base.keys()).cloned());
        edited.retain(|key| [base, &journal].iter().all(|it| it.get(key) != file.get(key)));
        // A worker that is being recovered has no file.
        edited.retain(|_| !self.text.is_empty());
        edited.sort();
        edited.dedup();
        let is_enrolled = self.fleet.as_ref().is_some_and(|it| !former.contains(&it.party));
        let is_kept = |key: &String| CONNECTION.contains(&&**key) || key == "fleet" && is_enrolled;
        let (kept, dropped): (Vec<_>, _) = edited.into_iter().partition(is_kept);

        let (own, included) = saved.split_at(own_text(saved).len());
        let (mut merged, mut file): (DocumentMut, DocumentMut) =
            (own.parse()?, own_text(&self.text).parse()?);
        for key in &kept {
            match file.remove(key) {
                Some(item) => merged[key] = item,
                None => drop(merged.remove(key)),
            }
        }
        let text = if kept.is_empty() { saved.into() } else { format!("{merged}{included}") };
        Ok(Restored { config: Self::parse(&text)?, dropped })
    }
}
