//! Commands from the worker's own machine.

mod results;

use super::{Effect, Mode, Result, Worker, commits::Step, grants::OWNER, scheduler::Stage};
use crate::state::{ledger::KeyId, record::Record};
use sealrun_protocol::{Address, Invitation, JobId, Now, limits::MAX_NAME_BYTES};
use sealrun_storage::Disk;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::time::Duration;

const MAX_TASKS_PER_GRANT: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// No tasks means all of them. Allowing the name `owner` changes the owner.
    Allow {
        name: String,
        address: Address,
        tasks: Vec<String>,
    },
    Revoke {
        name: String,
    },
    /// Answers `{"invitation": text}`.
    Invite {
        name: String,
        tasks: Vec<String>,
        ttl: Duration,
    },
    /// An `Allow` or an `Invite` that may take its name from another address. No tasks then means
    /// those that the name has.
    Replacing(Box<Command>),
    /// A change that is saved under this ID until it is confirmed. A backup may bring it back after a
    /// later command has undone it, so it is obeyed once.
    Once(u64, Box<Command>),
    Status,
    /// Answers with text for Prometheus.
    Metrics,
    /// Answers with the live grants.
    Users,
    /// Reads `worker.toml` again, and ends a drain.
    Reload {
        /// Even if queued jobs would then fail.
        force: bool,
    },
    /// A reload that is answered at once, since the mirrors that would confirm it may be gone.
    /// It ends no drain.
    Reread,
    /// Answers with why a reload would need `force`, or else with null. It fails if the files remove a guard.
    Misfits,
    /// Answers with what a move to another fleet would give up, or else with null.
    Ties,
    /// Accepts no new jobs, and finishes those that it has.
    Drain,
    /// Starts no more jobs. The shell then exits, with `wait` only once the running ones have ended.
    Stop {
        wait: bool,
    },
    /// Answers with a row for each retained job.
    Export,
    /// One part of an export: `{"rows": [...], "next": entry or null}`.
    ExportFrom {
        entry: u64,
    },
    /// No keys means all of that name's keys.
    ForgetKeys {
        name: String,
        keys: Vec<String>,
    },
    /// One part of the list of uncollected results: `{"rows": [...], "next": job or null}`.
    Uncollected {
        from: JobId,
    },
    /// Answers with the bytes of an uncollected result's payload, or with null.
    Result {
        job: JobId,
    },
    GiveUp {
        job: JobId,
    },
    /// No task means the whole worker. Answers `{"pause": ID}`.
    Pause {
        task: Option<String>,
    },
    /// Stands in for a command that an earlier process obeyed, and could not save.
    PauseForUnsaved,
    /// Ends the pause with this ID or of this task, or with neither, every pause.
    Resume {
        pause: Option<String>,
        task: Option<String>,
    },
    /// Counts the time on which the clocks disagree as passed. Answers `{"counted_ms": number}`.
    ConfirmTime,
    /// Takes a job's ID, or a prefix that only one unfinished job has.
    Cancel {
        job: String,
    },
    DeclareDead {
        mirror: Address,
    },
}

pub type Answer = std::result::Result<Value, String>;

impl<D: Disk> Worker<D> {
    /// Answered by [`Effect::Answer`] with this number: for a change, once it is confirmed.
    pub fn handle_command(&mut self, number: u64, command: Command, now: Now) -> Result {
        self.set_time(now);
        let answer = match command {
            Command::Status | Command::Reread => Ok(json!(self.status())),
            Command::Metrics => Ok(self.metrics().into()),
            Command::DeclareDead { mirror } => {
                self.journal.declare_dead(mirror);
                Ok(json!(self.status()))
            }
            // The shell answers this at its exit.
            Command::Stop { wait: true } => {
                self.handle_stop_with_proof();
                return Ok(());
            }
            Command::Stop { wait: false } => {
                self.handle_stop();
                Ok(Value::Null)
            }
            Command::Drain => {
                self.change_mode(Mode::Open, Mode::Draining);
                Ok(json!(self.status()))
            }
            // Only the shell can read the file, so it answers this itself.
            Command::Misfits => Ok(Value::Null),
            command if !self.serving => {
                self.backlog.hold_command(number, command);
                return Ok(());
            }
            Command::Reload { force } => {
                self.change_mode(Mode::Draining, Mode::Open);
                return self.confirm_reload(number, force);
            }
            Command::Ties => return self.answer_about_ties(number),
            Command::Users => Ok(self.users()),
            Command::Export => Ok(self.export(0)?),
            Command::ExportFrom { entry } => Ok(self.export(entry)?),
            Command::Uncollected { from } => Ok(self.uncollected(from)?),
            Command::Result { job } => Ok(self.result(job)?),
            command => {
                let answer = match command {
                    Command::Replacing(command) => self.change(*command, true)?,
                    Command::Once(id, command) => self.change_once(id, *command)?,
                    command => self.change(command, false)?,
                };
                self.after_policy(Step::Effect(Effect::Answer(number, answer)));
                return Ok(());
            }
        };
        self.effects.push_back(Effect::Answer(number, answer));
        Ok(())
    }

    fn change_mode(&mut self, from: Mode, to: Mode) {
        if self.mode == from {
            self.mode = to;
        }
    }

    fn change_once(&mut self, id: u64, command: Command) -> Result<Answer> {
        if self.state.obeyed.values().any(|&obeyed| obeyed == id) {
            return Ok(Ok(Value::Null));
        }
        // First, since a crash in between may repeat the command but must not lose it.
        let answer = self.change(command, false)?;
        let number = self.state.obeyed.last_key_value().map_or(0, |(last, _)| last + 1);
        self.record(Record::Obeyed(number, id))?;
        Ok(answer)
    }

    fn change(&mut self, command: Command, replace: bool) -> Result<Answer> {
        if let Command::Allow { name, tasks, .. } | Command::Invite { name, tasks, .. } = &command
            && let Some(why) = self.bad_grant(name, tasks)
        {
            return Ok(Err(why));
        }
        let rival = match &command {
            Command::Allow { name, address, .. } => self.rival(name, Some(*address)),
            Command::Invite { name, .. } => self.rival(name, None),
            _ => None,
        };
        Ok(match command {
            Command::Allow { name, .. } | Command::Invite { name, .. }
                if let Some(rival) = rival.filter(|_| !replace) =>
            {
                Err(format!(
                    "the name {name:?} is in use, by {rival}. Whoever gets it gets that user's \
                     results and keys. If it is the same person, add --replace; if not, choose \
                     another name"
                ))
            }
            Command::Allow { name, address, tasks } => match self.name_clash(&name, address) {
                Some(why) => Err(why),
                None => {
                    let given =
                        if replace { &self.inherited_tasks(&name, tasks.clone()) } else { &tasks };
                    let mut answer = self.effect_of(&name, given, rival);
                    answer["address"] = json!(address);
                    self.take_name(&name, address, tasks, replace)?;
                    Ok(answer)
                }
            },
            Command::Revoke { name } if name == OWNER && self.state.is_owned_by(OWNER) => {
                Err("the owner cannot be revoked; allow `owner` with another address instead"
                    .into())
            }
            Command::Revoke { name } => match self.revoke_locally(&name)? {
                true => Ok(json!({ "name": name, "revoked": true })),
                false => Err(format!("no user or invitation has the name {name:?}")),
            },
            Command::Invite { name, tasks, ttl } => {
                let given = self.inherited_tasks(&name, tasks.clone());
                let mut answer = self.effect_of(&name, &given, rival);
                let ttl_ms = ttl.as_millis().try_into().unwrap_or(u64::MAX);
                let invitation = Invitation {
                    worker: self.identity.address(),
                    secret: self.invite(name, tasks, ttl_ms)?,
                    relays: self.config.relays.clone(),
                    token: self.config.token.clone(),
                };
                answer["invitation"] = json!(invitation.to_string());
                Ok(answer)
            }
            Command::ForgetKeys { name, keys } => {
                let before = self.state.keys.len();
                if keys.is_empty() {
                    for (low, high) in KeyId::bounds(&name) {
                        self.record(Record::ForgetKeys(low, high))?;
                    }
                    // A batch is applied again as it is appended, and must then find no later key.
                    self.append_batch()?;
                }
                for key in keys {
                    for id in self.entries_of(&name, &key)? {
                        self.record(Record::ForgetKeys(id, id))?;
                    }
                }
                Ok(json!({ "forgotten": before - self.state.keys.len() }))
            }
            Command::GiveUp { job } if self.state.jobs.contains_key(&job) => {
                self.give_up(job)?.map_or(Ok(json!({ "job": job })), |why| Err(why.into()))
            }
            Command::GiveUp { job } => Err(format!("the worker has no job {job}")),
            Command::Pause { task } => self.pause(task)?.map(|id| json!({ "pause": id })),
            Command::PauseForUnsaved => self.pause_for_unsaved().map(|()| Ok(Value::Null))?,
            Command::Resume { pause: Some(id), .. } => match self.resume(&id)? {
                true => Ok(json!({ "pauses": self.pauses() })),
                false => Err(format!(
                    "no pause has the ID {id:?} now; `sealrun worker status` lists the pauses"
                )),
            },
            Command::Resume { task, .. } => {
                let any = self.end_pauses(|pause| task.is_none() || pause.task == task)?;
                match task.filter(|task| !any && self.config.tasks.get(task).is_none()) {
                    Some(task) => Err(format!("the worker has no task {task:?}")),
                    None => Ok(json!({ "pauses": self.pauses() })),
                }
            }
            Command::ConfirmTime if self.has_old_clocks() => Err(format!(
                "there is nothing to confirm yet: the worker waits for {}",
                super::time::UNHEARD
            )),
            Command::ConfirmTime => Ok(json!({ "counted_ms": self.confirm_time()? })),
            Command::Cancel { job: prefix } => self.cancel_by_prefix(&prefix)?,
            _ => Err("that command does not take --replace".into()),
        })
    }

    fn cancel_by_prefix(&mut self, prefix: &str) -> Result<Answer> {
        // Users know a child by its job's ID.
        let children = Vec::from_iter(
            prefix.parse().into_iter().flat_map(|it| self.state.pools.children_of(it)),
        );
        let named = |job: &JobId| {
            !prefix.is_empty() && job.to_string().starts_with(prefix) || children.contains(job)
        };
        let jobs = self.scheduler.jobs().map(|(job, _)| job);
        Ok(match Vec::from_iter(jobs.filter(named).take(2))[..] {
            [job] => {
                self.cancel(job, "cancelled by the worker's owner")?;
                Ok(json!({ "job": job }))
            }
            [] => Err(format!(
                "no unfinished job's ID starts with {prefix:?}; `sealrun worker export` lists the jobs"
            )),
            _ => Err(format!("several jobs' IDs start with {prefix:?}; give more of it")),
        })
    }

    /// What a grant of these tasks would take away from the name's present one.
    fn effect_of(&self, name: &str, tasks: &[String], replaces: Option<Address>) -> Value {
        let old = self.state.grant_named(name);
        let is_lost = |task: &str| {
            old.is_some_and(|old| old.allows(task))
                && !tasks.is_empty()
                && tasks.iter().all(|it| it != task)
        };
        let all = self.config.tasks.describe().into_iter().map(|task| task.name);
        let unstarted = self.scheduler.jobs().map(|(_, active)| active).filter(|active| {
            active.is_queued() || matches!(active.stage(), Stage::Staging | Stage::Starting(_))
        });
        let theirs = unstarted.filter(|it| it.user() == name);
        let (cancelled, suspended) = match replaces {
            None => (theirs.filter(|it| is_lost(it.task())).count(), 0),
            Some(_) => (0, theirs.count()),
        };
        json!({
            "name": name,
            "tasks": tasks,
            "replaces": replaces,
            "tasks_lost": Vec::from_iter(all.filter(|task| is_lost(task))),
            "jobs_cancelled": cancelled,
            "jobs_suspended": suspended,
        })
    }

    fn bad_grant(&self, name: &str, tasks: &[String]) -> Option<String> {
        if name.is_empty() || name.len() > MAX_NAME_BYTES || name.contains(char::is_control) {
            Some(format!("a name has 1 to {MAX_NAME_BYTES} bytes and no control characters"))
        } else if tasks.len() > MAX_TASKS_PER_GRANT {
            Some(format!("a grant names at most {MAX_TASKS_PER_GRANT} tasks"))
        } else {
            let unknown = tasks.iter().find(|task| self.config.tasks.get(task).is_none())?;
            Some(format!(
                "the worker has no task {unknown:?}; if it is new, reload the worker first"
            ))
        }
    }
}
