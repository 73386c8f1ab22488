//! `doctor`: tries each thing that a job depends on, and says how to fix what fails.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::join_all;
use sealrun_client::{Client, Home, Worker};
use sealrun_link::{Lane, Link, LinkCommand, LinkConfig, LinkEvent};
use sealrun_protocol::Identity;
use serde::Serialize;

use super::{describe, workers};
use crate::output::{self, Format};
use crate::{os, text};

/// Longer than a dial, so that the link's own explanation arrives first.
const PATIENCE: Duration = Duration::from_secs(20);
/// The question or its answer may be lost.
const ASK_EVERY: Duration = Duration::from_millis(500);

#[derive(Serialize)]
pub struct Finding {
    check: String,
    ok: bool,
    /// Nothing is broken, but something is held up.
    warning: bool,
    detail: String,
}

pub async fn run(worker_dir: Option<PathBuf>, format: Format) -> Result<ExitCode> {
    let findings = match worker_dir {
        Some(dir) => os::examine_worker(&dir).await,
        None => examine_user(&Home::default_dir()?).await,
    };
    let rows = findings.iter().map(|Finding { check, ok, warning, detail }| {
        let passed = if *warning { "WARN" } else { "ok" };
        [if *ok { passed } else { "FAIL" }.into(), check.clone(), detail.clone()]
    });
    format.print(&findings, || text::table(rows))?;
    Ok(if findings.iter().all(|found| found.ok) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

async fn examine_user(dir: &Path) -> Vec<Finding> {
    let client = match Client::open(dir).await {
        Ok(client) => client,
        Err(error) => return vec![finding("identity", Err(error.into()))],
    };
    let home = client.home();
    let mut findings =
        vec![finding("identity", Ok(home.address().to_string())), finding("folder", folder(dir))];
    let (relays, known) =
        tokio::join!(relays(home.relays().clone(), home.identity()), client.refresh_workers());
    findings.extend(relays);
    for known in &known {
        let check = format!("worker {}", known.name);
        findings.push(finding(&check, worker(&client, known)));
        findings.extend(
            known.waiting.as_ref().map(|why| warning(&check, format!("waiting for {why}"))),
        );
    }
    match client.check_complete().await.and(client.jobs(0).await) {
        Ok(open) => findings.extend(describe::unsent(&open).map(|text| warning("requests", text))),
        Err(error) => findings.push(finding("requests", Err(error.into()))),
    }
    findings
}

pub fn finding(check: &str, result: Result<String>) -> Finding {
    let ok = result.is_ok();
    Finding {
        check: check.into(),
        ok,
        warning: false,
        detail: result.unwrap_or_else(|e| output::explain(&e)),
    }
}

pub fn warning(check: &str, detail: String) -> Finding {
    Finding { warning: true, ..finding(check, Ok(detail)) }
}

pub fn folder(dir: &Path) -> Result<String> {
    let name = text::word(&dir.to_string_lossy());
    let fix = os::make_private_command(&name);
    ensure!(sealrun_storage::os::is_private(dir)?, "other accounts can look into it: run `{fix}`");
    tempfile::tempfile_in(dir).with_context(|| format!("cannot write in {name}"))?;
    let free = indicatif::HumanBytes(sealrun_storage::free_bytes(dir)?);
    ensure!(free.0 >= 64 << 20, "only {free} is free on the disk of {name}: make room");
    Ok(format!("{name} is private, with {free} free"))
}

/// Each URL alone, since a link that has several hides the failure of one.
pub async fn relays(config: LinkConfig, identity: Arc<Identity>) -> Vec<Finding> {
    let examine = async |url: &String| {
        let config = LinkConfig { relays: vec![url.clone()], ..config.clone() };
        let mut found = finding(&format!("relay {url}"), gets_in(config, identity.clone()).await);
        found.detail = found.detail.replacen(&format!("{}: ", found.check), "", 1);
        found
    };
    join_all(config.relays.iter().map(examine)).await
}

pub async fn gets_in(config: LinkConfig, identity: Arc<Identity>) -> Result<String> {
    let link = Link::connect(config, identity, None, Lane::Control);
    let answer = tokio::time::timeout(PATIENCE, count_mirrors(&link)).await;
    answer
        .unwrap_or_else(|_| Err(anyhow!("no answer: something on the way is holding the traffic")))
}

async fn count_mirrors(link: &Link) -> Result<String> {
    loop {
        match tokio::time::timeout(ASK_EVERY, link.recv()).await {
            Ok(LinkEvent::Up) | Err(_) => drop(link.send(LinkCommand::ListMirrors)),
            Ok(LinkEvent::Down(why)) => bail!(why),
            Ok(LinkEvent::Mirrors(mirrors)) => {
                let up = mirrors.iter().filter(|mirror| mirror.up).count();
                return Ok(format!("connected; {up} of its {} mirrors are up", mirrors.len()));
            }
            _ => {}
        }
    }
}

fn worker(client: &Client, worker: &Worker) -> Result<String> {
    let seen = workers::last_seen(worker);
    ensure!(worker.online, "no answer (last seen: {seen}); ask its administrator if it is running");
    if !worker.allowed {
        let why = workers::not_allowed(client, worker.address);
        // A member is given the names of all the fleet's workers, even of those that are for others.
        ensure!(workers::fleet_of(client, worker.address).is_some(), why);
        return Ok(format!("online, but {why}"));
    }
    let offset = worker.clock_offset_ms.unwrap_or(0) / 1000;
    Ok(format!("online, with {} tasks; its clock is {offset:+} s from yours", worker.tasks.len()))
}
