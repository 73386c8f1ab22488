//! `fleet …`: what an administrator does for many workers, from anywhere.

mod args;
mod change;
mod claims;
mod coordinator;
#[cfg(target_os = "linux")]
mod enrol;
mod hosts;
mod pool;
mod resume;
mod status;

use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use sealrun_client::{Client, Fleet};
use sealrun_protocol::fleet::{
    Action, Edit, EditError, Grant, Kind, Outcome, Party, Roster, Terms, Ticket,
};
use sealrun_protocol::{Address, Now};
use serde_json::{Value, json};

use crate::output::{self, Format};
use crate::text;
use args::{Command, Patience};

pub use args::Fleet as Args;
#[cfg(target_os = "linux")]
pub use enrol::enrol;

/// As for a job that is not over.
const UNCONFIRMED: u8 = 14;

/// A whole ID is sent as it is, so that it can wait for a worker that is off.
const PAUSE_ID_DIGITS: usize = 16;

struct Admin<'a> {
    client: &'a Client,
    fleet: Fleet,
    format: Format,
    /// The names on the tickets and invitations that this command withdrew with their issuer.
    withdrawn: Vec<String>,
    /// This command takes access away, so it is not done while its change is only left.
    takes_away: bool,
}

pub async fn run(client: &Client, args: Args, format: Format) -> Result<ExitCode> {
    if let Command::Init { name, person } = &args.command {
        let fleet = Fleet::init(client.home(), name, person).await?;
        let next = "`sealrun fleet enrol NAME` adds a worker, and `sealrun fleet invite` a person";
        let made = json!({ "fleet": name, "address": fleet.address() });
        format.confirm(&made, format_args!("made the fleet {name}; {next}"))?;
        warn_if_sole_admin(fleet.roster());
        return Ok(ExitCode::SUCCESS);
    }
    let fleet = Fleet::open(client.home(), args.fleet.as_deref())?;
    Admin { client, fleet, format, withdrawn: Vec::new(), takes_away: false }
        .run(args.command)
        .await
}

/// `join`, with a fleet's invitation.
pub async fn join(dir: &Path, invitation: &Ticket, format: Format) -> Result<ExitCode> {
    let (fleet, workers) = Fleet::join(dir, invitation).await?;
    let (name, is_left) = (text::word(fleet.name()), fleet.outcome() == Outcome::Left);
    let done = match is_left {
        true => format!(
            "you join {name} once its coordinator runs, unless the invitation has expired by then"
        ),
        false => format!("joined {name}; `sealrun workers` lists its workers"),
    };
    format.confirm(&json!({ "fleet": fleet.name(), "workers": workers, "left": is_left }), done)?;
    // People may be invited before the first worker is set up.
    let is_new = fleet.roster().version() > 0 && fleet.roster().coordinators_address().is_none();
    Ok(if is_left && !is_new { UNCONFIRMED.into() } else { ExitCode::SUCCESS })
}

impl Admin<'_> {
    async fn run(&mut self, command: Command) -> Result<ExitCode> {
        let expiry =
            |lasts: Option<_>| lasts.map(|it| Now::system().wall_ms.saturating_add(ms(it)));
        match command {
            Command::Init { .. } => unreachable!("it needs no fleet"),
            Command::Enrol { name, ttl } => {
                let ticket = self.edit(|edit| edit.enrol(&name, ms(ttl))).await?;
                self.note_coordinator(&name);
                self.print_ticket(ticket, ttl, ("ticket", "worker init --dir DIR --fleet")).await
            }
            Command::Invite { person, groups, lasts, replace, ttl } => {
                let terms = Terms { groups, expires_ms: expiry(lasts), ttl_ms: ms(ttl), replace };
                let ticket = self.edit(|edit| edit.invite(&person, &terms)).await?;
                terms.groups.iter().for_each(|group| self.warn_if_idle(group));
                if self.fleet.expected().groups_of(&person).is_empty() {
                    self.warn_if_idle(&person);
                }
                if replace {
                    self.confirm(&self.all_workers(), Patience { wait: None }).await?;
                    output::note(match self.fleet.outcome() {
                        Outcome::Left => format!(
                            "until the coordinator has this, {person}'s old identity still works, and its \
                             queued jobs can start. `sealrun fleet revoke {person}` stops both, but \
                             cancels those jobs and this invitation"
                        ),
                        _ => suspension(&person),
                    });
                }
                self.takes_away |= replace;
                self.print_ticket(ticket, ttl, ("invitation", "join")).await
            }
            Command::Revoke { person, patience } => {
                let done = format!("revoked {person}; jobs that are running carry on");
                self.restrict(|edit| edit.revoke(&person), patience, &done).await
            }
            Command::Allow { to, urgent: true, patience, .. } => {
                let done = format!("the urgent jobs of {to} go before other people's");
                self.change(|edit| edit.allow_urgent(&to), patience, &done).await
            }
            Command::Disallow { to, urgent: true, patience, .. } => {
                let done = format!("took --urgent back from {to}");
                self.restrict(|edit| edit.disallow_urgent(&to), patience, &done).await
            }
            Command::Allow { to, workers, tasks, lasts, urgent: false, patience } => {
                let grant = Grant { tasks, expires_ms: expiry(lasts), ..Grant::of_all(&to) };
                let allow = |edit: &mut Edit| match workers.is_empty() {
                    true => edit.allow(grant.clone()),
                    false => workers.iter().cloned().try_for_each(|worker| {
                        edit.allow(Grant { worker: Some(worker), ..grant.clone() })
                    }),
                };
                let code = self.change(allow, patience, &format!("allowed {to}")).await?;
                self.warn_if_idle(&to);
                Ok(code)
            }
            Command::Disallow { to, worker, urgent: false, patience } => {
                let done =
                    format!("took back from {to}; `sealrun fleet people` shows what is left");
                self.restrict(|edit| edit.disallow(&to, worker.as_deref()), patience, &done).await
            }
            Command::Group { group, add, remove, patience } => {
                let change = |edit: &mut Edit| {
                    add.iter().try_for_each(|person| edit.add_to_group(&group, person))?;
                    remove.iter().try_for_each(|person| edit.remove_from_group(&group, person))
                };
                let done = format!("changed the group {group}");
                match remove.is_empty() {
                    true => self.change(change, patience, &done).await,
                    false => self.restrict(change, patience, &done).await,
                }
            }
            Command::Admin { person, remove: false, patience } => {
                let done = format!("{person} is an administrator");
                self.change(|edit| edit.appoint(&person), patience, &done).await
            }
            Command::Admin { person, remove: true, patience } => {
                let done = format!("{person} is not an administrator");
                self.restrict(|edit| edit.dismiss(&person), patience, &done).await
            }
            Command::Remove { worker, give_up, patience } => {
                let pool = self.fleet.roster().pool_named(&worker);
                ensure!(
                    give_up || pool.is_none_or(|it| it.is_coordinator.is_some()),
                    "nobody could fetch the results of {worker} afterwards. Once its users have \
                     theirs, repeat this with --give-up"
                );
                let roster = self.fleet.roster();
                let own = roster.present(Kind::Worker).filter(|(it, _)| it.name == worker);
                let hosted = own.flat_map(|(_, address)| roster.pools_only_on(address));
                let hosted = Vec::from_iter(hosted.map(String::from));
                ensure!(
                    give_up || hosted.is_empty(),
                    "only {worker} can run the pool {}, whose open jobs would never end and whose results \
                     nobody could fetch. Keep {worker}, or rebuild it with `sealrun worker recover`. To \
                     remove both, repeat this with --give-up",
                    hosted.join(" and the pool ")
                );
                self.edit(|edit| {
                    hosted.iter().chain([&worker]).try_for_each(|it| edit.remove_worker(it))
                })
                .await?;
                self.note_coordinator(&worker);
                let named =
                    self.fleet.roster().parties(Kind::Worker).filter(|it| it.1.name == worker);
                // A pool may be waiting for it, or about to give it a job.
                let pools = self.fleet.roster().pools().map(|it| it.0).filter(|it| it.is_live());
                let named = named
                    .map(|it| it.1)
                    .chain(pools)
                    .filter_map(|it| Some((it.name.clone(), it.address()?)));
                let code = self
                    .report(&Vec::from_iter(named), patience, &format!("removed {worker}"))
                    .await?;
                Ok(self.unless_left(code))
            }
            Command::Pool { name, members, patience } => {
                self.set_pool(&name, &members, patience).await
            }
            Command::Status { worker, patience } => self.status(worker, patience).await,
            Command::Coordinator(args) => self.coordinator(args).await,
            Command::Free { keys, worker } => self.free(&keys, worker.as_deref()).await,
            Command::People => self.people().await,
            Command::Pause { worker, task, patience } => {
                let address = self.find(&worker).await?;
                let done = format!("told {worker} to pause; running jobs carry on");
                self.order((worker, address), Action::Pause(task), patience, &done).await
            }
            Command::Resume { worker: None, patience, .. } => self.resume_after_gap(patience).await,
            Command::Resume { worker: Some(worker), pause, patience, .. } => {
                let address = self.find(&worker).await?;
                let pause = match pause {
                    Some(id) if id.len() == PAUSE_ID_DIGITS => id,
                    prefix => self.pick_pause((&worker, address), prefix).await?,
                };
                let done = format!("told {worker} to end the pause {pause}");
                self.order((worker, address), Action::Resume(pause), patience, &done).await
            }
            Command::Cancel { worker, job, patience } => {
                let address = self.find(&worker).await?;
                let job = match job.parse() {
                    Ok(job) => job,
                    Err(_) => {
                        let status = self.status_of((&worker, address)).await?;
                        pick((&worker, &status), ["unfinished", "job"], Some(job))?.parse()?
                    }
                };
                let done = format!("told {worker} to cancel the job, unless its task has exited");
                self.order((worker, address), Action::Cancel(job), patience, &done).await
            }
        }
    }

    fn all_workers(&self) -> Vec<(String, Address)> {
        let mut all = Vec::from_iter(self.fleet.workers().map(|(name, at)| (name.into(), at)));
        all.sort();
        all
    }

    fn unused_tickets(&self) -> Vec<&Party> {
        let unused = self.fleet.roster().unused_tickets().map(|(_, party)| party);
        unused.filter(|party| party.kind == Kind::Worker).collect()
    }

    async fn find(&mut self, worker: &str) -> Result<Address> {
        self.fleet.repair().await?;
        let found = self.fleet.workers().find(|(name, _)| *name == worker);
        Ok(found.ok_or_else(|| EditError::Unknown("worker", worker.into()))?.1)
    }

    /// It has no lists if the worker does not answer.
    async fn status_of(&mut self, (name, worker): (&str, Address)) -> Result<Value> {
        Ok(self.confirm(&[(name.into(), worker)], Patience { wait: None }).await?.0.remove(0))
    }

    /// Of a worker that is off, only the pauses that the fleet has ordered are known.
    async fn pick_pause(
        &mut self,
        (name, worker): (&str, Address),
        prefix: Option<String>,
    ) -> Result<String> {
        let (status, roster) = (self.status_of((name, worker)).await?, self.fleet.expected());
        let mut ordered = Vec::from_iter(roster.standing_pauses(worker));
        if status["pauses"].is_array() || ordered.is_empty() || prefix.is_some() {
            return pick((name, &status), ["pauses", "id"], prefix);
        }
        ordered.sort_by_key(|(_, order)| order.given_ms);
        let mut ids = Vec::from_iter(ordered.into_iter().map(|(id, _)| id));
        ensure!(
            ids.len() == 1,
            "no answer from {name}, so nothing was sent. Give one of the pauses that were ordered, of which the last is the newest: {}",
            ids.join(", ")
        );
        output::note(format_args!(
            "{name} may have other pauses; once it is on, see `sealrun fleet status {name}`"
        ));
        Ok(ids.remove(0))
    }

    async fn print_ticket(
        &self,
        ticket: Ticket,
        ttl: Duration,
        (what, command): (&str, &str),
    ) -> Result<ExitCode> {
        let link = self.client.home().relays();
        let token = sealrun_client::working_token(self.client.home()).await;
        let ticket = Ticket { relays: link.relays.clone(), token, ..ticket };
        output::note(format_args!(
            "send this privately: the first to give it to `sealrun {command}` within {} gets in",
            humantime::format_duration(ttl)
        ));
        self.format.print(&json!({ what: ticket.to_string() }), || ticket.to_string())?;
        Ok(if self.takes_away { self.unless_left(ExitCode::SUCCESS) } else { ExitCode::SUCCESS })
    }

    /// A mistyped name makes a group that gives nobody anything.
    fn warn_if_idle(&self, name: &str) {
        let roster = self.fleet.expected();
        if !roster.grants().any(|grant| grant.to == name) {
            output::note(format_args!(
                "{name} may run nothing yet; see `sealrun fleet allow {name}`"
            ));
        } else if !roster.memberships().any(|(group, _)| group == name)
            && !roster.parties(Kind::Person).any(|(_, person)| person.name == name)
        {
            output::note(format_args!("{name} is a group with no members yet"));
        }
    }
}

/// The one ID, in a list of the worker's status, that starts with `prefix`.
fn pick(
    (name, status): (&str, &Value),
    [list, field]: [&str; 2],
    prefix: Option<String>,
) -> Result<String> {
    let rows = status[list].as_array();
    let rows = rows.with_context(|| format!("no answer from {name}, so nothing was sent"))?;
    ensure!(prefix.as_deref() != Some(""), "the ID is empty");
    // Somebody who ends their own pause may not know of a gap.
    let (rows, gaps): (Vec<_>, Vec<_>) =
        rows.iter().partition(|row| prefix.is_some() || row["waiting_for"].is_null());
    if let Some(why) = gaps.first().and_then(|row| row["waiting_for"].as_str())
        && rows.is_empty()
    {
        bail!("only its ID ends the pause of {name}, which waits for {}", text::line(why));
    }
    let ids = rows.iter().filter_map(|row| row[field].as_str());
    match Vec::from_iter(ids.filter(|id| id.starts_with(prefix.as_deref().unwrap_or(""))))[..] {
        [id] => Ok(id.into()),
        [] => bail!("nothing under `{list}` in `sealrun fleet status {name}` matches"),
        _ => bail!("several match; give an ID from `{list}` in `sealrun fleet status {name}`"),
    }
}

fn warn_if_sole_admin(roster: &Roster) {
    if roster.admins().filter(|admin| !admin.removed).count() == 1 {
        output::note(
            "this fleet has one administrator, so nobody could revoke or replace that key if it \
             were lost. Appoint a second administrator with `sealrun fleet admin PERSON`",
        );
    }
}

/// What a replacement does to the person's queue.
pub fn suspension(name: &str) -> String {
    format!(
        "{name}'s queued jobs are suspended. Each starts when the new identity repeats its command \
         or runs `sealrun release JOB`, and is otherwise cancelled after 7 days"
    )
}

fn exit_code(unconfirmed: &[String], patience: Patience) -> ExitCode {
    let is_late = patience.wait.is_some() && !unconfirmed.is_empty();
    if is_late { UNCONFIRMED.into() } else { ExitCode::SUCCESS }
}

fn ms(time: Duration) -> u64 {
    time.as_millis().try_into().unwrap_or(u64::MAX)
}
