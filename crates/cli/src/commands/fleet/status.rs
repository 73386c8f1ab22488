//! `fleet status` and `fleet people`.

use std::process::ExitCode;

use anyhow::Result;
use indicatif::HumanBytes;
use sealrun_protocol::Now;
use sealrun_protocol::fleet::{Access, Grant, Kind, Party, Roster};
use serde_json::{Value, json};

use super::{Admin, args::Patience, exit_code, warn_if_sole_admin};
use crate::text;

/// An answer may be as old as the wait for the slowest worker.
const CLOCK_SLACK_MS: u64 = 15 * 60_000;

impl Admin<'_> {
    pub async fn status(&mut self, only: Option<String>, patience: Patience) -> Result<ExitCode> {
        let workers = match &only {
            Some(name) => vec![(name.clone(), self.find(name).await?)],
            None => self.fleet.repair().await.map(|()| self.all_workers())?,
        };
        let (statuses, unconfirmed) = self.confirm(&workers, patience).await?;
        let row = |((name, address), status): (&(String, _), Value)| {
            let (online, confirmed) = (!status.is_null(), !unconfirmed.contains(name));
            let mut row = json!({ "name": name, "online": online, "confirmed": confirmed });
            row["address"] = json!(address);
            // A worker must not be able to pass for another.
            for (key, value) in status.as_object().into_iter().flatten() {
                if row.get(key).is_none() {
                    row[key] = value.clone();
                }
            }
            row
        };
        let rows = Vec::from_iter(workers.iter().zip(statuses).map(row));
        self.note_left_edits();
        let keys_not_uploaded = self.keys_not_uploaded(&workers).await;
        let roster = self.fleet.roster();
        warn_if_sole_admin(roster);
        rows.iter().for_each(|worker| note_recovery(worker, roster));
        rows.iter().for_each(super::pool::note_unused_members);
        let unused = self.unused_tickets();
        let all = json!({
            "fleet": self.fleet.name(),
            "roster_version": roster.version(),
            "current": self.fleet.is_current(),
            "left_edits": self.fleet.left_edits(),
            "coordinator": self.coordinators_name(),
            "workers": rows,
            "unconfirmed": unconfirmed,
            "keys_not_uploaded": keys_not_uploaded,
            "unused_tickets": Vec::from_iter(unused.iter().map(|worker| &worker.name)),
        });
        match only {
            Some(_) => self.format.print(&rows[0], || text::outline(&rows[0]))?,
            None => self.format.print(&all, || table(&rows, &unused, self.fleet.is_current()))?,
        }
        Ok(exit_code(&unconfirmed, patience))
    }

    pub async fn people(&mut self) -> Result<ExitCode> {
        self.fleet.repair().await?;
        self.note_left_edits();
        let roster = self.fleet.roster();
        let (access, admins) = (
            Access::of(roster),
            Vec::from_iter(roster.admins().filter(|it| !it.removed).map(|it| it.address)),
        );
        let live = roster.parties(Kind::Person).map(|(_, it)| it).filter(|it| it.is_live());
        let mut people = Vec::from_iter(live.map(|person| {
            let admin = person.address().is_some_and(|address| admins.contains(&address));
            let (groups, address) =
                (Vec::from_iter(access.groups_of(&person.name)), person.address());
            let state =
                if admin { "administrator" } else { state(person, self.fleet.is_current()) };
            json!({ "name": person.name, "state": state, "groups": groups, "address": address })
        }));
        people.sort_by_key(|person| person["name"].to_string());
        // Whoever holds an administrator's key can appoint one that is nobody's.
        let unnamed = admins
            .iter()
            .copied()
            .filter(|&key| roster.present(Kind::Person).all(|it| it.1 != key));
        people.extend(unnamed.map(|key| json!({ "state": "administrator", "address": key })));
        let revoked = roster.revoked_names();
        let mut grants = Vec::from_iter(roster.grants().filter(|it| !revoked.contains(&*it.to)));
        grants.sort_by_key(|grant| (&grant.to, &grant.worker));
        let grant = |Grant { to, worker, tasks, expires_ms, .. }: &Grant| {
            let expires = expires_ms.map(text::time);
            json!({ "to": to, "worker": worker, "tasks": tasks, "expires": expires })
        };
        let grants = Vec::from_iter(grants.into_iter().map(grant));
        let mut urgent = roster.urgent_names();
        urgent.retain(|name| !revoked.contains(name));
        let current = self.fleet.is_current();
        let all =
            json!({ "people": people, "grants": grants, "urgent": urgent, "current": current });
        crate::output::note("a grant with no worker or no tasks listed is for all of them");
        self.format.print(&all, || text::outline(&all))?;
        Ok(ExitCode::SUCCESS)
    }

    fn note_left_edits(&self) {
        if let count @ 1.. = self.fleet.left_edits() {
            crate::output::note(format_args!(
                "changes that wait for the fleet's coordinator, and are not shown: {count}"
            ));
        }
    }
}

/// Whoever rebuilds a worker has had its secret key, so the other administrators should know.
fn note_recovery(worker: &Value, roster: &Roster) {
    let name = text::scalar(&worker["name"]);
    let person = |address: &Value| {
        let is_theirs = |it: &&Party| it.addresses().iter().any(|it| json!(it) == *address);
        let person = roster.parties(Kind::Person).map(|(_, it)| it).find(is_theirs);
        person.map_or_else(|| text::scalar(address), |person| person.name.clone())
    };
    let note = |line: String| crate::output::note(text::line(&line));
    for recovery in worker["recoveries"].as_array().into_iter().flatten() {
        let (by, at) = (person(&recovery["by"]), text::scalar(&recovery["at"]));
        note(format!("{name} was recovered by {by} at {at}"));
    }
    let Some(able) = worker["recoverable_by"].as_array() else { return };
    let admins = roster.admins().filter(|admin| !admin.removed).map(|admin| json!(admin.address));
    for admin in admins.filter(|admin| worker["confirmed"] == true && !able.contains(admin)) {
        let admin = person(&admin);
        note(format!("{admin} cannot recover {name} until they have run `sealrun fleet status`"));
    }
}

/// A worker counts the days that it is off by its own clock.
pub fn warn_of_clock(worker: &str, status: &Value) {
    let own_ms = Now::system().wall_ms;
    if let Some(its_ms) = status["clock_ms"].as_u64()
        && its_ms.abs_diff(own_ms) > CLOCK_SLACK_MS
    {
        crate::output::note(format_args!(
            "warning: the clock of {} says {}, and this machine's says {}. Set the wrong one, or \
             grants may end {} there",
            text::word(worker),
            text::time(its_ms),
            text::time(own_ms),
            if its_ms < own_ms { "late" } else { "early" }
        ));
    }
}

fn state(party: &Party, is_current: bool) -> &'static str {
    match party.address() {
        Some(_) => "joined",
        None if !is_current => "not known to have joined",
        None if Now::system().wall_ms < party.expires_ms => "invited",
        None => "invitation expired",
    }
}

fn table(workers: &[Value], unused: &[&Party], is_current: bool) -> String {
    let heading = [
        "WORKER",
        "STATE",
        "ROSTER",
        "VERSION",
        "QUEUED",
        "RUNNING",
        "ROOM",
        "MIRRORS",
        "WAITING FOR",
    ];
    let row = |worker: &Value| {
        let field = |name: &str| text::scalar(&worker[name]);
        let roster = if worker["confirmed"] == true { "confirmed" } else { "unconfirmed" }.into();
        let Some(mirrors) = worker["journal"]["mirrors"].as_array() else {
            return vec![field("name"), "no answer".into(), roster];
        };
        let members = Vec::from_iter(mirrors.iter().filter(|it| it["role"] == "member"));
        let answering = members.iter().filter(|it| it["state"] == "answering").count();
        let room = worker["disk_free_bytes"].as_u64().filter(|_| worker["has_room"] == true);
        let waiting = worker["journal"]["waiting_for"].as_str().or(worker["waiting_for"].as_str());
        let aside = if super::pool::is_set_aside(worker, workers) { ", set aside" } else { "" };
        let mut row = vec![field("name"), field("state") + aside, roster];
        row.extend(["version", "queued", "running"].map(field));
        row.push(room.map_or("full".into(), |bytes| HumanBytes(bytes).to_string()));
        row.push(format!("{answering}/{}", members.len()));
        row.push(waiting.unwrap_or_default().into());
        row
    };
    let unused =
        unused.iter().map(|worker| vec![worker.name.clone(), state(worker, is_current).into()]);
    text::table(
        [heading.map(Into::into).into()].into_iter().chain(workers.iter().map(row)).chain(unused),
    )
}
