//! Follows a sheet's jobs: saves each result, prints a line for each row, and keeps count.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::future::pending;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use futures_util::stream::{self, FuturesUnordered, LocalBoxStream, SelectAll};
use futures_util::{Stream, StreamExt};
use sealrun_archive::{THIS_SYSTEM, folded_name};
use sealrun_client::{Client, Error, HeadStart, Job, JobState};
use sealrun_protocol::{
    Address, Hash, JobId,
    job::{KeyScope, Reason},
};
use sealrun_sheet as sheet;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::save::{Collected, Saver};
use super::send::Sent;
use crate::commands::{collect, describe};
use crate::output::Format;
use crate::stop::Stop;
use crate::{failure, output};

/// When no job has ended for this long, the user is told why.
const FIRST_NEWS: Duration = Duration::from_secs(2);
const LATER_NEWS: Duration = Duration::from_secs(20);
/// Saving a result that is not huge is mostly waiting for round trips and syncs.
const SAVES_AT_ONCE: usize = 64;

pub struct Report<'a> {
    rows: &'a [sheet::Job],
    /// The indexes of the rows that have no job yet.
    unsent: BTreeSet<usize>,
    /// Those of the other rows that are not printed yet. Rows that repeat a key share a job.
    followed: HashMap<JobId, Vec<usize>>,
    out: Option<&'a Path>,
    /// A row is printed once it is accepted or left, and not at its end.
    leaves: bool,
    /// Keys that two workers, or a disk that ignores case, would give the same folder.
    shared_names: HashSet<String>,
    /// Each job counts once, however many rows it has.
    states: BTreeMap<String, usize>,
    counted: HashSet<JobId>,
    /// Those under which jobs have run, by worker and task.
    definitions: BTreeMap<(Address, &'a str), HashSet<Hash>>,
    repeats: usize,
    worst: u8,
    open: bool,
    /// Whether a job that is not over needs nothing more from this machine.
    handed_over: bool,
    expired: bool,
    /// Whether a row was cancelled, and refused before that could take effect.
    withdrawn: bool,
    /// Whether a reader took any line of a job.
    is_read: bool,
    /// Whether a row could not be sent, or its result saved.
    failed: bool,
}

type Endings = LocalBoxStream<'static, sealrun_client::Result<Job>>;

impl<'a> Report<'a> {
    pub fn new(rows: &'a [sheet::Job], out: Option<&'a Path>, leaves: bool) -> Self {
        let keys = rows.iter().filter_map(|row| Some((&row.worker, row.key.as_ref()?)));
        let names = HashSet::<_>::from_iter(keys).into_iter().map(|(_, key)| folded_name(key));
        let mut seen = HashSet::new();
        Self {
            rows,
            unsent: (0..rows.len()).collect(),
            followed: HashMap::new(),
            out,
            leaves,
            handed_over: false,
            shared_names: names.filter(|name| !seen.insert(name.clone())).collect(),
            states: BTreeMap::new(),
            counted: HashSet::new(),
            definitions: BTreeMap::new(),
            repeats: 0,
            worst: 0,
            open: false,
            expired: false,
            withdrawn: false,
            is_read: false,
            failed: false,
        }
    }

    /// Prints every row: as its job ends or, after a stop, as it stands.
    pub async fn follow(
        &mut self,
        client: &Client,
        sent: Vec<(usize, JobId)>,
        mut later: impl Stream<Item = Sent> + Unpin,
        stop: &Stop,
    ) -> Result<()> {
        let mut endings = SelectAll::from_iter([self.add(client, sent).await?]);
        let (saver, mut saves) = (Saver::new(client, stop), FuturesUnordered::new());
        let (mut interval, mut told) = (FIRST_NEWS, String::new());
        let (mut delivering, mut head_starts) = (client.delivering(), HashMap::new());
        while !(self.unsent.is_empty() && self.followed.is_empty()) {
            tokio::select! {
                biased;
                Some(collected) = saves.next() => self.print(client, collected)?,
                None = stop.within(pending::<()>()) => break,
                Some(job) = endings.next(), if saves.len() < SAVES_AT_ONCE => {
                    match job {
                        Err(error @ (Error::NotLeft(id, _) | Error::CancelNotLeft(id, _) | Error::Withheld(id, _))) => {
                            self.print_stuck(client.job(id).await?, error)?;
                        }
                        job => {
                            let job = job?;
                            let is_elsewhere = self.folder(&job) != head_starts.get(&job.request).map(|it: &HeadStart| it.dir().into());
                            if is_elsewhere && let Some(head_start) = head_starts.remove(&job.request) {
                                client.discard_head_start(head_start, job.job).await;
                            }
                            saves.push(saver.save(self.folder(&job).filter(|_| job.has_something_to_save()), job));
                        }
                    }
                }
                Some((index, sent)) = later.next() => match sent {
                    Ok(id) => endings.push(self.add(client, vec![(index, id)]).await?),
                    Err(error) => self.print_unsent(index, Some(error.into()))?,
                },
                Some(id) = delivering.next(), if self.out.is_some() && !self.leaves => {
                    if self.followed.contains_key(&id) {
                        let dir = self.folder(&client.job(id).await?);
                        head_starts.extend(dir.map(|dir| (id, client.head_start(id, &dir))));
                    }
                }
                () = sleep(interval), if saves.is_empty() => {
                    let news = self.news(client).await?;
                    if news != told {
                        output::note(&news);
                    }
                    (interval, told) = (LATER_NEWS, news);
                }
            }
        }
        drop((later, endings));
        while let Some(collected) = saves.next().await {
            self.print(client, collected)?;
        }
        let remaining = Vec::from_iter(self.followed.keys().copied());
        let _ = stop.unless_interrupted(client.last_look(&remaining)).await;
        for id in remaining {
            let job = client.job(id).await?;
            saves.push(saver.save(self.folder(&job).filter(|_| job.has_something_to_save()), job));
            if saves.len() == SAVES_AT_ONCE
                && let Some(collected) = saves.next().await
            {
                self.print(client, collected)?;
            }
        }
        while let Some(collected) = saves.next().await {
            self.print(client, collected)?;
        }
        self.unsent.clone().into_iter().try_for_each(|index| self.print_unsent(index, None))
    }

    /// `resume` names the command that carries on.
    pub fn summary(&self, resume: &str) -> String {
        let counts: Vec<_> = self.states.iter().map(|(state, n)| format!("{n} {state}")).collect();
        let mut lines = vec![counts.join(", ")];
        lines.extend(sharing(self.repeats));
        for ((_, task), all) in self.definitions.iter().filter(|(_, all)| all.len() > 1) {
            lines.push(format!(
                "the task {task:?} was changed between rows, which ran {} versions of it; each \
                 row's `definition` says which",
                all.len()
            ));
        }
        if self.expired {
            lines.push(format!(
                "rows that expired never started; {resume} sends them again, and goes on from what \
                 was uploaded. A longer --ttl gives them more time"
            ));
        }
        if self.withdrawn {
            lines.push("refused rows that you had cancelled are not sent again; to run one after all, run it alone with --again".into());
        }
        if self.open {
            lines.push(format!("jobs that are not over may still run; {resume} resumes"));
        }
        if self.handed_over {
            lines.push(format!(
                "accepted and left jobs need nothing more from this machine; {resume} without --leave \
                 collects them"
            ));
        }
        lines.join("\n")
    }

    /// Whether a repeat of the command must find the same jobs.
    pub fn is_open(&self) -> bool {
        self.open || self.leaves || !(self.is_read || self.counted.is_empty())
    }

    /// Whether a row is unsent or unsaved, so that its user will want to repeat the command.
    pub fn has_errors(&self) -> bool {
        self.failed
    }

    pub fn exit_code(&self) -> ExitCode {
        match self.worst {
            _ if self.open => JobState::Pending.exit_code().into(),
            0 if self.failed => ExitCode::FAILURE,
            worst => worst.into(),
        }
    }

    /// Returns the endings of those jobs that were not followed already.
    async fn add(&mut self, client: &Client, sent: Vec<(usize, JobId)>) -> Result<Endings> {
        let mut new = Vec::new();
        for (index, id) in sent {
            self.unsent.remove(&index);
            let sharing = self.followed.entry(id).or_default();
            new.extend(sharing.is_empty().then_some(id));
            sharing.push(index);
        }
        let endings = match self.out {
            _ if self.leaves => client.leave_many(&new).await?,
            Some(_) => client.outcomes(&new).await?,
            None => client.endings(&new).await?,
        };
        Ok(stream::unfold(endings, async |mut all| Some((all.next().await?, all))).boxed_local())
    }

    async fn news(&self, client: &Client) -> Result<String> {
        let open = self.followed.len() + self.unsent.len();
        Ok(match self.followed.iter().min_by_key(|(_, rows)| rows[0]) {
            Some((&first, _)) => {
                let first = describe::headline(&client.job(first).await?);
                format!("{open} still open; the first is {first}")
            }
            None => format!("{open} still open; inputs are being sealed"),
        })
    }

    fn print(&mut self, client: &Client, (job, saved): Collected) -> Result<()> {
        let (mut line, rows) = (serde_json::to_value(&job)?, self.followed.remove(&job.request));
        let rows = rows.expect("each followed job is collected once");
        let sheet::Job { address, task, .. } = &self.rows[rows[0]];
        self.definitions.entry((*address, task)).or_default().extend(job.definition);
        if job.note.is_some() {
            output::note(format_args!(
                "row {}: {}",
                self.rows[rows[0]].row,
                describe::headline(&job)
            ));
        }
        match saved {
            Some(Ok(dir)) => line["out"] = dir.to_string_lossy().into(),
            Some(Err(error)) => {
                self.fail(rows[0], &mut line, error);
                // Whoever reads only `state` must not go on without the files.
                if job.state == JobState::Succeeded {
                    line["state"] = "unsaved".into();
                }
            }
            None => collect::warn_if_unlisted(&job),
        }
        let is_handed_over = self.leaves
            && !job.state.is_over()
            && (job.state != JobState::Pending || describe::is_left(&job) && !job.cancel_requested);
        self.handed_over |= is_handed_over;
        self.open |= !job.state.is_over() && !is_handed_over;
        self.withdrawn |= job.is_withdrawn;
        self.expired |= job.reason == Some(Reason::Expired) && !job.is_withdrawn;
        self.worst = self.worst.max(if is_handed_over { 0 } else { job.state.exit_code() });
        rows.into_iter().try_for_each(|index| {
            self.count(index, Some(job.job), &mut line);
            self.is_read |= match self.out {
                // The folder is what was asked for, so only saving it collects the result.
                Some(_) => Format::Json.deliver(&line, String::new)?,
                None => collect::print_json(client, &job, &line)?,
            };
            Ok(())
        })
    }

    fn print_stuck(&mut self, job: Job, error: Error) -> Result<()> {
        let (mut line, rows) = (serde_json::to_value(&job)?, self.followed.remove(&job.request));
        let rows = rows.expect("each followed job is collected once");
        self.fail(rows[0], &mut line, error.into());
        self.open |= !job.state.is_over();
        rows.into_iter().try_for_each(|index| {
            self.count(index, Some(job.job), &mut line);
            output::json(&line)
        })
    }

    fn print_unsent(&mut self, index: usize, error: Option<anyhow::Error>) -> Result<()> {
        let mut line = unsent(&self.rows[index]);
        match error {
            Some(error) => self.fail(index, &mut line, error),
            None => self.open = true,
        }
        self.unsent.remove(&index);
        self.count(index, None, &mut line);
        output::json(&line)
    }

    fn fail(&mut self, index: usize, line: &mut Value, error: anyhow::Error) {
        line["error"] = failure::json(&error);
        output::error(&error.context(format!("row {}", self.rows[index].row)));
        self.failed = true;
    }

    fn count(&mut self, index: usize, job: Option<JobId>, line: &mut Value) {
        if job.is_none_or(|job| self.counted.insert(job)) {
            let left = line.get("left_until").is_some_and(Value::is_string).then_some("left");
            let state = left.or(line["state"].as_str()).unwrap_or_default();
            *self.states.entry(state.into()).or_default() += 1;
        } else {
            self.repeats += 1;
        }
        line["row"] = self.rows[index].row.into();
    }

    fn folder(&self, job: &Job) -> Option<PathBuf> {
        let out = self.out?;
        let usable = |key: &&String| {
            key.starts_with(char::is_alphanumeric)
                && key.len() < 200
                && key.chars().all(|c| c.is_alphanumeric() || "-_.".contains(c))
                && THIS_SYSTEM.holds(key)
                && !self.shared_names.contains(&folded_name(key))
        };
        // The home may know the job under another spelling of its key.
        let row = self.followed.get(&job.request).and_then(|rows| rows.first());
        let key = row.map_or(&job.key, |&index| &self.rows[index].key);
        // A retry must find the key's folder empty. A reagent that has run gets none.
        let may_be_retried = job.state.is_over()
            && job.state != JobState::Succeeded
            && job.key_scope != Some(KeyScope::Worker);
        let name = key.as_ref().filter(usable).map(|key| match may_be_retried {
            true => format!("{key}.{}-{:.12}", job.state, job.job),
            false => key.clone(),
        });
        Some(out.join(name.unwrap_or_else(|| job.job.to_string())))
    }
}

/// An earlier run of the sheet may have sent the row, so nothing is said of a start.
pub fn unsent(sheet::Job { worker, task, key, params, .. }: &sheet::Job) -> Value {
    json!({
        "job": null, "state": "unsent", "started": null, "exit_code": null, "stdout": null,
        "outcome_digest": null, "worker": worker, "task": task, "key": key, "params": params,
    })
}

/// Such rows may have been meant as jobs of their own.
pub fn sharing(repeats: usize) -> Option<String> {
    let rows = match repeats {
        0 => return None,
        1 => "1 more row has the key of an earlier one, and shares".into(),
        many => format!("{many} more rows have the key of an earlier one, and share"),
    };
    Some(format!("{rows} its job"))
}
