//! `worker init --fleet`: the workstation's side of `fleet enrol`.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use sealrun_protocol::Address;
use sealrun_protocol::fleet::{Kind, Outcome, Ticket};
use sealrun_worker::Command;

use crate::commands::admin;
use crate::commands::identity::{self, Relays};
use crate::{failure, output};

/// Makes a worker in `dir` unless it holds one, and has it join the ticket's fleet.
pub async fn enrol(
    dir: &Path,
    ticket: String,
    Relays { token, ca, .. }: Relays,
) -> Result<Address> {
    let ticket = Ticket::parse(Kind::Worker, &identity::pasted(ticket)?);
    let ticket = ticket.map_err(|error| failure::coded("bad_invitation", error))?;
    let ca = ca.map(std::path::absolute).transpose()?;
    let is_new = !dir.join("identity").exists();
    if is_new {
        let relays = Relays {
            relays: ticket.relays.clone(),
            token: token.or(ticket.token.clone()),
            ca: ca.clone(),
        };
        admin::init(dir, relays, ticket.issuer)?;
    }
    admin::ensure_own(dir)?;
    let (mut link, worker) = (sealrun_worker::check(dir)?.link(), sealrun_worker::identity(dir)?);
    // A first try may have lacked it. It is saved only once it has worked.
    let new_ca = ca.filter(|ca| link.ca.as_ref() != Some(ca));
    link.ca = new_ca.clone().or(link.ca);
    let (address, worker) = (worker.address(), Arc::new(worker));
    let has_run = sealrun_worker::has_run(dir);
    let used = sealrun_client::use_ticket(&link, &ticket, worker, !has_run).await;
    let replica =
        used.with_context(|| format!("{} has not joined; run this again with it", dir.display()))?;
    if let Some(ca) = new_ca {
        admin::set(dir, "ca", ca.display().to_string().into())?;
    }
    admin::set(dir, "fleet", ticket.membership.to_string().into())?;
    if !is_new
        && let Err(error) = sealrun_worker::admin(dir, Command::Reload { force: false }).await
    {
        let why = output::explain(&error);
        output::note(format_args!("it joins at its next start or reload, since {why}"));
    }
    let is_left = replica.outcome() == Outcome::Left;
    if is_left
        && has_run
        && ticket.membership.host.or(replica.roster().coordinators_address()).is_some()
    {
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
