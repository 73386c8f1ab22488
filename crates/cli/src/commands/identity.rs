//! The user's identity: `init`, `join`, `address`, `rotate-key`, `repair`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use sealrun_client::{Home, Refill};
use sealrun_link::{LinkConfig, RelayUrl, UrlError};
use sealrun_protocol::fleet::{Kind, Ticket};
use sealrun_protocol::{Address, Invitation};
use serde_json::json;

use crate::output::{self, Format};
use crate::{failure, text};

/// How to reach the relay.
#[derive(Args)]
pub struct Relays {
    /// wss://HOST:PORT, or ws://HOST:PORT, which shows the token to the network. Repeat it for more nodes
    #[arg(long = "relay", value_name = "URL", required = true, value_parser = relay_url)]
    pub relays: Vec<String>,
    /// Your institute's token, if the relay asks for one
    #[arg(long, env = "SEALRUN_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// A PEM file of certificate authorities to trust beside the system's
    #[arg(long, value_name = "FILE", value_parser = existing_file)]
    pub ca: Option<PathBuf>,
}

#[derive(Args)]
pub struct Join {
    /// The pasted invitation, or - to read it from standard input, out of other accounts' sight
    invitation: String,
    /// What you will call the worker, unless it is a fleet's invitation [default: lab]
    name: Option<String>,
    /// A PEM file of certificate authorities to trust beside the system's
    #[arg(long, value_name = "FILE", value_parser = existing_file)]
    ca: Option<PathBuf>,
}

impl From<Relays> for LinkConfig {
    fn from(Relays { relays, token, ca }: Relays) -> Self {
        Self { relays, token, ca, ..Self::default() }
    }
}

pub async fn init(relays: Relays, format: Format) -> Result<()> {
    let dir = Home::default_dir()?;
    if relays.relays.is_empty() && Home::open(&dir).is_err() {
        let mut command = clap::Command::new("sealrun init");
        let kind = clap::error::ErrorKind::MissingRequiredArgument;
        crate::wrong_usage(&command.error(kind, "a new home needs --relay URL"));
    }
    print(sealrun_client::init(&dir, relays.into()).await?, format)
}

pub async fn join(args: Join, format: Format) -> Result<ExitCode> {
    let (pasted, dir) = (pasted(args.invitation)?, Home::default_dir()?);
    let bad =
        |error| failure::coded("bad_invitation", anyhow!("paste the whole invitation: {error}"));
    let trust_ca = |urls: &[String], token: &Option<String>| {
        if args.ca.is_some() {
            let invited = LinkConfig { token: token.clone(), ..LinkConfig::new(urls) };
            let relays = Home::open(&dir).map_or(invited, |home| home.relays().clone());
            Home::create(&dir, LinkConfig { ca: args.ca.clone(), ..relays })?;
        }
        anyhow::Ok(())
    };
    if pasted.trim_start().starts_with(Ticket::prefix(Kind::Person)) {
        let invitation = Ticket::parse(Kind::Person, &pasted).map_err(bad)?;
        ensure!(args.name.is_none(), "a fleet names its own workers; leave the name out");
        trust_ca(&invitation.relays, &invitation.token)?;
        return super::fleet::join(&dir, &invitation, format).await;
    }
    let invitation = pasted.parse::<Invitation>().map_err(bad)?;
    trust_ca(&invitation.relays, &invitation.token)?;
    let worker =
        sealrun_client::join(&dir, &invitation, args.name.as_deref().unwrap_or("lab")).await?;
    let name = text::word(&worker.name);
    format
        .confirm(&worker, format_args!("joined {name}; `sealrun tasks {name}` lists its tasks"))?;
    Ok(ExitCode::SUCCESS)
}

/// An argument that holds a secret, or standard input if it is `-`.
pub fn pasted(argument: String) -> Result<String> {
    match argument.as_str() {
        "-" => std::io::read_to_string(std::io::stdin()).context("cannot read standard input"),
        _ => Ok(argument),
    }
}

pub async fn rotate(format: Format) -> Result<()> {
    let dir = Home::default_dir()?;
    let warn = |worker: &str| {
        output::note(format_args!(
            "{} has not confirmed the new key. Until it has, the old one can still read its \
             results there, and your other machines cannot",
            text::word(worker)
        ))
    };
    super::with_client(async |client| Ok(client.keep_backups().await?)).await?;
    let address = sealrun_client::rotate(&dir, warn).await?;
    let kept = super::with_client(async |client| Ok(client.tidy_backups().await)).await;
    if kept.ok() != Some(0) {
        output::note(format_args!(
            "until they have run again, some workers can be recovered only from {}, so back up \
             that whole folder",
            dir.display()
        ));
    }
    output::note("your key is replaced; copy it again to your other machines and your backup");
    print(address, format)
}

pub async fn repair(format: Format) -> Result<()> {
    let lost = sealrun_client::repair(&Home::default_dir()?)?;
    let refilled = super::with_client(async |client| Ok(client.refill().await?)).await;
    let Refill { found_jobs, unreached } = refilled.with_context(|| {
        format!("{lost} bytes could not be read, and the home is usable, but it was not refilled")
    })?;
    let mut lines = Vec::new();
    if lost > 0 {
        lines.push(format!(
            "{lost} bytes could not be read. Jobs recorded there may have run: look at `sealrun \
             jobs`, or ask the lab, before you repeat a single job that had no key"
        ));
    }
    if found_jobs > 0 {
        lines.push(format!(
            "jobs that this home lacked, and now has from its workers: {found_jobs}"
        ));
    }
    if lines.is_empty() {
        lines.push("nothing was damaged".into());
    }
    if !unreached.is_empty() {
        let names = Vec::from_iter(unreached.iter().map(|name| text::line(name))).join(", ");
        lines.push(format!(
            "these workers did not list their jobs, so run this again later: {names}"
        ));
    }
    let json = json!({ "lost_bytes": lost, "found_jobs": found_jobs, "unreached": unreached });
    format.confirm(&json, lines.join("\n"))
}

/// An address, alone on a line.
pub fn print(address: Address, format: Format) -> Result<()> {
    format.print(&json!({ "address": address }), || address.to_string())
}

fn relay_url(text: &str) -> Result<String, UrlError> {
    text.parse::<RelayUrl>().map(|_| text.trim().into())
}

/// The path is saved, and used later from other folders.
fn existing_file(text: &str) -> std::io::Result<PathBuf> {
    std::fs::File::open(text)?;
    std::path::absolute(text)
}
