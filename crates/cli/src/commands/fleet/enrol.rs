//! `worker init --fleet`: the workstation's side of `fleet enrol`.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use sealrun_client::{Error, FleetError};
use sealrun_protocol::Address;
use sealrun_protocol::fleet::{Kind, Membership, Outcome, Ticket};
use sealrun_worker::{Command, Config};
use serde_json::Value;

use crate::commands::admin;
use crate::commands::identity::{self, Relays};
use crate::{failure, output, text};

/// Names the ticket for which the worker's identity was made.
const FIRST_TICKET: &str = "first-ticket";
const HAS_LEFT: &str = "the worker has used this ticket and left since, so the fleet would not wait for \
    the keys that it has spent meanwhile. Run `sealrun fleet remove` for it, and enrol it under a new name";

/// Makes a worker in `dir` unless it holds one, and has it join the ticket's fleet.
pub async fn enrol(
    dir: &Path,
    ticket: String,
    Relays { token, ca, .. }: Relays,
    leave_fleet: bool,
) -> Result<Address> {
    let ticket = Ticket::parse(Kind::Worker, &identity::pasted(ticket)?);
    let ticket = ticket.map_err(|error| failure::coded("bad_invitation", error))?;
    let ca = ca.map(std::path::absolute).transpose()?;
    let (membership, id) = (&ticket.membership, ticket.membership.party.to_string());
    let makes_it = !dir.join("identity").exists();
    if makes_it {
        let relays = Relays {
            relays: ticket.relays.clone(),
            token: token.clone().or(ticket.token.clone()),
            ca: ca.clone(),
        };
        admin::init(dir, relays, ticket.issuer)?;
        // Now, so that it cannot run by itself if the rest fails.
        admin::set(dir, "fleet", membership.to_string().into())?;
        sealrun_storage::replace_file(&dir.join(FIRST_TICKET), id.as_bytes())?;
    }
    admin::ensure_own(dir)?;
    let (config, worker) = (sealrun_worker::check(dir)?, sealrun_worker::identity(dir)?);
    let checked = check(dir, &config, membership, leave_fleet).await;
    checked.context("nothing was changed")?;
    // Any other folder may be a backup, however unused it looks.
    let is_new = config.applied.is_none()
        && config.fleet.as_ref() == Some(membership)
        && std::fs::read_to_string(dir.join(FIRST_TICKET)).is_ok_and(|it| it == id);

    let mut link = config.link();
    // A first try may have lacked these. They are saved only once they have worked.
    let new_ca = ca.filter(|ca| link.ca.as_ref() != Some(ca));
    link.ca = new_ca.clone().or(link.ca);
    let is_unused = config.applied.is_none() && dir.join(FIRST_TICKET).exists();
    let of_new_ticket =
        ticket.token.clone().filter(|_| is_unused && config.fleet.as_ref() != Some(membership));
    let new_token =
        token.or(of_new_ticket).filter(|it| is_unused && link.token.as_ref() != Some(it));
    link.token = new_token.clone().or(link.token);
    let (address, worker) = (worker.address(), Arc::new(worker));
    let not_joined = || format!("{} has not joined; run this again with it", dir.display());
    let used = sealrun_client::use_ticket(&link, &ticket, worker, is_new).await;
    if makes_it && let Err(Error::Fleet(error @ FleetError::Refused(..))) = used {
        // Under another ticket it would not count as new, and the fleet would wait for it.
        unmake(dir)?;
        return Err(Error::from(error).into());
    }
    let replica = used.with_context(not_joined)?;
    let is_awaited = replica.roster().party(membership.party).is_none_or(|it| it.is_new.is_none());
    let line = membership.to_string();
    // Such a worker may have left before it ever read the roster.
    ensure!(is_awaited || config.applied.iter().all(|it| it.text.contains(&line)), HAS_LEFT);
    if let Some(token) = new_token {
        admin::set(dir, "token", token.into())?;
    }
    if let Some(ca) = new_ca {
        admin::set(dir, "ca", ca.display().to_string().into())?;
    }
    admin::set(dir, "fleet", line.into())?;
    if is_running(dir).await {
        admin::ask(dir, Command::Reload { force: false }).await.with_context(not_joined)?;
    } else if !is_new && is_awaited {
        output::note("it joins at its next start, and the fleet's reagents wait for that");
    }
    let is_left = replica.outcome() == Outcome::Left;
    if is_left && !is_new && membership.host.or(replica.roster().coordinators_address()).is_some() {
        return Err(failure::coded(
            "unreachable",
            anyhow!(
                "the fleet's coordinator does not answer, so it does not yet wait for the keys that were spent \
             here. Run this again once it is running"
            ),
        ));
    } else if is_left {
        output::note(
            "it joins once the fleet's coordinator runs, unless the ticket has expired by then",
        );
    }
    Ok(address)
}

/// Whatever would stop the worker from joining must show before the ticket is used.
async fn check(dir: &Path, config: &Config, next: &Membership, leave_fleet: bool) -> Result<()> {
    ensure!(config.applied.iter().all(|it| !it.former_tickets.contains(&next.party)), HAS_LEFT);
    let is_running = is_running(dir).await;
    if is_running && let Value::String(why) = admin::ask(dir, Command::Misfits).await? {
        bail!("the worker would not reload its settings: {why}, or reload with --force");
    }
    let other = config.fleet.as_ref().filter(|it| it.fleet != next.fleet && !leave_fleet);
    let Some(other) = other else { return Ok(()) };
    let ties = match is_running {
        true => admin::ask(dir, Command::Ties).await?,
        false => "only a running worker can tell whether keys were spent there, or jobs are queued"
            .into(),
    };
    let Value::String(why) = ties else { return Ok(()) };
    bail!(
        "the worker is in the fleet {}, and {why}. To move it all the same, add --leave-fleet. The \
         new fleet learns a key only from the worker that spent it, so send it no reagent until \
         every such worker has joined, removed ones too",
        text::word(&other.fleet_name)
    )
}

/// Removes the worker that this command has made, unless somebody has started it meanwhile.
fn unmake(dir: &Path) -> Result<()> {
    let _lock = sealrun_worker::lock(dir)?;
    if !dir.join("journal").try_exists()? {
        for name in [FIRST_TICKET, "worker.toml", "identity", "owner", "worker.toml.applied"] {
            std::fs::remove_file(dir.join(name))?;
        }
    }
    Ok(())
}

/// One that has only just been started has its lock before its socket.
async fn is_running(dir: &Path) -> bool {
    sealrun_worker::admin(dir, Command::Status).await.is_ok() || sealrun_worker::lock(dir).is_err()
}
