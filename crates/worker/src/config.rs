//! `worker.toml`.

mod applied;

pub use applied::{Applied, Restored};

use sealrun_link::{LinkConfig, UrlError};
use sealrun_protocol::{
    Address, Amount, codec,
    fleet::Membership,
    limits::{MAX_REQUEST_BYTES, RETENTION_MS},
};
use sealrun_runner::{Resources, Tasks};
use serde::{Deserialize, Deserializer, de::Error};
use std::{
    collections::BTreeMap,
    net::SocketAddr,
    path::{Path, PathBuf},
};

/// The text is one journal record, and the tasks' descriptions are one message.
const MAX_TEXT_BYTES: usize = MAX_REQUEST_BYTES;
/// Joins the texts of several files, so that the journal holds them all. TOML cannot contain it.
pub const SEPARATOR: char = '\0';
const MAX_SLOTS: usize = 4096;
const MAX_MIRRORS: usize = 7;
const MAX_RETENTION_MS: u64 = 100 * 366 * 24 * 3600 * 1000;

#[derive(Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    pub relays: Vec<String>,
    pub token: Option<String>,
    pub ca: Option<PathBuf>,
    pub proxy: Option<String>,
    /// Mirrors that the lab runs itself, in place of the relay's.
    pub mirrors: Vec<Address>,
    /// Jobs that may run at once.
    pub slots: usize,
    /// What is shared among the jobs whose tasks have `needs`.
    pub resources: Resources,
    pub max_keys: usize,
    /// How many jobs of sheets' rows without keys are remembered past their retention.
    pub max_rows: u64,
    /// How long an ended job is kept at least.
    #[serde(rename = "retention", deserialize_with = "retention")]
    pub retention_ms: u64,
    /// Whether tasks are kept out of the worker's folder.
    pub sandbox: bool,
    /// Other folders that the sandbox keeps them out of.
    pub hide: Vec<PathBuf>,
    /// Where to serve `/metrics`. Without it, the worker listens on no port.
    pub metrics: Option<SocketAddr>,
    /// Where its roster is, if it is in a fleet.
    #[serde(deserialize_with = "membership")]
    pub fleet: Option<Membership>,
    /// Files with more tasks.
    pub include: Vec<PathBuf>,
    pub tasks: Tasks,
    /// The names of those with `require_key`.
    #[serde(skip)]
    pub keyed_tasks: Vec<String>,
    /// Of `worker.toml`, then of each included file. Empty only while a worker is being recovered.
    #[serde(skip)]
    pub text: String,
    /// What the folder held beside the files when they were read.
    #[serde(skip)]
    pub applied: Option<Applied>,
    /// The folder of a pool's host, whose `worker.toml` has any new token.
    #[serde(skip)]
    pub token_from: Option<PathBuf>,
}

/// A shared file has no say in the worker's settings.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Included<T> {
    #[serde(default)]
    tasks: T,
}

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error(transparent)]
    Toml(#[from] toml::de::Error),
    #[error(transparent)]
    Edit(#[from] toml_edit::TomlError),
    #[error("relays: {0}")]
    Relays(#[from] UrlError),
    #[error("slots must be from 1 to {MAX_SLOTS}")]
    Slots,
    #[error("mirrors must name at most {MAX_MIRRORS} mirrors, each once")]
    Mirrors,
    #[error("hide must list full paths")]
    Hide,
    #[error("in {0}: {1}")]
    Included(PathBuf, toml::de::Error),
    #[error("the task {0:?} is defined twice, the second time in {1}")]
    Twice(String, PathBuf),
    #[error("with what it includes, it is over the limit of {} KiB", MAX_TEXT_BYTES / 1024)]
    TooLarge,
}

impl Config {
    pub fn is_pool(&self) -> bool {
        self.fleet.as_ref().is_some_and(|it| it.is_pool.is_some())
    }

    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        if text.len() > MAX_TEXT_BYTES {
            return Err(ConfigError::TooLarge);
        }
        let mut config = Self { text: text.into(), ..toml::from_str(own_text(text))? };
        config.include_tasks()?;
        let tasks = config.tasks.describe();
        config
            .keyed_tasks
            .extend(tasks.iter().filter(|it| it.require_key).map(|it| it.name.clone()));
        config.link().urls()?;
        let mirrors = &config.mirrors;
        let repeated = (1..mirrors.len()).any(|index| mirrors[..index].contains(&mirrors[index]));
        if !(1..=MAX_SLOTS).contains(&config.slots) {
            Err(ConfigError::Slots)
        } else if repeated || mirrors.len() > MAX_MIRRORS {
            Err(ConfigError::Mirrors)
        } else if config.hide.iter().any(|path| path.is_relative()) {
            Err(ConfigError::Hide)
        } else if codec::encode(&tasks).len() > MAX_TEXT_BYTES {
            Err(ConfigError::TooLarge)
        } else {
            Ok(config)
        }
    }

    /// The tasks whose jobs can never fit on this machine, each with its [`Amount::excess`].
    pub fn too_large(&self, machine: Amount) -> BTreeMap<String, String> {
        let total = self.resources.total(machine);
        let all = self.tasks.iter();
        all.filter_map(|(name, it)| Some((name.into(), it.needs?.excess("the worker", total)?)))
            .collect()
    }

    pub fn link(&self) -> LinkConfig {
        let Self { relays, token, ca, proxy, .. } = self.clone();
        LinkConfig { relays, token, ca, proxy, ..LinkConfig::default() }
    }

    /// Whether a runner that was made for `other` suits these settings.
    pub(crate) fn runs_like(&self, other: &Self) -> bool {
        (self.slots, self.sandbox, &self.hide) == (other.slots, other.sandbox, &other.hide)
    }

    /// Whether they agree on all that only a restart changes.
    pub(crate) fn starts_like(&self, other: &Self) -> bool {
        let fixed = |it: &Self| (LinkConfig { token: None, ..it.link() }, it.metrics);
        self.runs_like(other) && fixed(self) == fixed(other)
    }

    /// Each included file, with its text.
    pub(crate) fn included(&self) -> impl Iterator<Item = (&Path, &str)> {
        self.include.iter().map(PathBuf::as_path).zip(self.text.split(SEPARATOR).skip(1))
    }

    fn include_tasks(&mut self) -> Result<(), ConfigError> {
        if self.include.is_empty() {
            return Ok(());
        }
        let mut texts = self.text.split(SEPARATOR);
        let mut own: toml::Table = toml::from_str(texts.next().unwrap_or_default())?;
        let mut tasks: toml::Table =
            own.remove("tasks").map_or(Ok(Default::default()), |it| it.try_into())?;
        for (path, text) in self.include.iter().zip(texts) {
            let in_file = |error| ConfigError::Included(path.clone(), error);
            // Only now can a mistake in a task be shown on its line.
            toml::from_str::<Included<Tasks>>(text).map_err(in_file)?;
            for (name, task) in
                toml::from_str::<Included<toml::Table>>(text).map_err(in_file)?.tasks
            {
                if tasks.insert(name.clone(), task).is_some() {
                    return Err(ConfigError::Twice(name, path.clone()));
                }
            }
        }
        self.tasks = tasks.try_into()?;
        Ok(())
    }
}

/// The text of `worker.toml` alone.
pub fn own_text(text: &str) -> &str {
    text.split(SEPARATOR).next().unwrap_or_default()
}

fn membership<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Membership>, D::Error> {
    String::deserialize(deserializer)?.parse().map(Some).map_err(Error::custom)
}

/// Clients count on 7 days, since a request can stay valid for that long.
fn retention<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    let time = humantime::parse_duration(&String::deserialize(deserializer)?).ok();
    let ms = time.and_then(|time| time.as_millis().try_into().ok());
    ms.filter(|ms| (RETENTION_MS..=MAX_RETENTION_MS).contains(ms))
        .ok_or_else(|| Error::custom("retention must be a time from \"7d\" to \"100y\""))
}

impl Default for Config {
    fn default() -> Self {
        Self {
            relays: Vec::new(),
            token: None,
            ca: None,
            proxy: None,
            mirrors: Vec::new(),
            slots: 4,
            resources: Resources::default(),
            max_keys: 1_000_000,
            max_rows: 1_000_000,
            retention_ms: RETENTION_MS,
            sandbox: true,
            hide: Vec::new(),
            metrics: None,
            fleet: None,
            include: Vec::new(),
            tasks: Tasks::default(),
            keyed_tasks: Vec::new(),
            text: String::new(),
            applied: None,
            token_from: None,
        }
    }
}
