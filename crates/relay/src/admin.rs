//! The host's commands. They change files in a node's folder, so they work whether or not it is
//! running. A running node notices at once, and tells the rest of its cluster. A change of
//! rules succeeds only once most nodes have saved it.

use crate::{
    Error,
    disks::Obstacle,
    node::ask_for_verdict,
    policy::{Institute, Policy, Quota, Rule, token_digest},
    router::Membership,
    router::RuleCopies,
    store::Store,
};
use bytesize::ByteSize;
use sealrun_link::RelayUrl;
use sealrun_protocol::{Address, Now, Rng};
use serde_json::json;
use std::{
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::PathBuf,
    time::{Duration, Instant, UNIX_EPOCH},
};

/// More are most likely a script's mistake, and each is a way in.
const MAX_TOKENS: usize = 32;
const CONFIRMATION_WAIT: Duration = Duration::from_secs(10);
const DRAIN_LOOK_EVERY: Duration = Duration::from_millis(500);
const LONGEST_OVERLAP: Duration = Duration::from_secs(366 * 24 * 3600);

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Admit institutes, and set their quotas
    #[command(subcommand)]
    Token(TokenCommand),
    /// Shut a key out of every node
    Block {
        #[command(flatten)]
        folder: Folder,
        address: Address,
    },
    /// Let a blocked key in again
    Unblock {
        #[command(flatten)]
        folder: Folder,
        address: Address,
    },
    /// Move connections and mirrored data off this node, before retiring it
    Drain {
        #[command(flatten)]
        folder: Folder,
        /// Put the node back in service
        #[arg(long)]
        undo: bool,
        /// Wait this long for the node to be empty, and succeed only once it can go
        #[arg(long, value_name = "TIME", conflicts_with = "undo", value_parser = humantime::parse_duration)]
        wait: Option<Duration>,
    },
    /// Have the other nodes read their copies, and wait until this node's disk can be taken away
    Eject {
        #[command(flatten)]
        folder: Folder,
        /// Give up after this long [default: never]
        #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
        wait: Option<Duration>,
    },
    /// Drop a node that is gone for good from the cluster's list of mirrors
    Forget {
        #[command(flatten)]
        folder: Folder,
        /// Its URL, as `sealrun relay status` shows it
        url: RelayUrl,
    },
    /// Give your word that this node's disk was not restored, if it rebooted while another is down
    Vouch(Folder),
    /// Show the large results of workers that have vanished, and delete them once confirmed
    Reclaim(crate::reclaim::Args),
    /// Show the other nodes, the institutes and the blocked keys that this node knows
    Status(Report),
    /// Show the bytes that each institute has sent to this node, and received from it
    Usage(Report),
    /// Write a new secret for --cluster-secret or --metrics-secret
    Secret { file: PathBuf },
}

#[derive(Debug, clap::Subcommand)]
pub enum TokenCommand {
    /// Print a new token, which is shown only this once. Earlier ones stay valid
    Create(Terms),
    /// Print a new token, and have the institute's earlier ones expire
    Rotate {
        #[command(flatten)]
        folder: Folder,
        institute: String,
        /// How long the earlier ones stay valid
        #[arg(long, value_name = "TIME", default_value = "7d", value_parser = overlap)]
        overlap: Duration,
    },
    /// Change an institute's quotas
    Quota(Terms),
    /// Cancel an institute's tokens, and close the connections that used them
    Revoke {
        #[command(flatten)]
        folder: Folder,
        institute: String,
        /// Keep the newest token
        #[arg(long)]
        old: bool,
    },
    /// Show the institutes and their quotas
    List(Report),
}

#[derive(Debug, clap::Args)]
pub struct Folder {
    /// The node's folder
    #[arg(long, value_name = "D")]
    dir: PathBuf,
}

#[derive(Debug, clap::Args)]
pub struct Report {
    #[command(flatten)]
    folder: Folder,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Debug, clap::Args)]
pub struct Terms {
    #[command(flatten)]
    folder: Folder,
    #[arg(value_parser = institute_name)]
    institute: String,
    /// What it may send to each node in a second, such as 50MiB; 0 for no limit
    #[arg(long, value_name = "SIZE")]
    rate: Option<ByteSize>,
    /// What its workers may keep on each mirror, such as 2TiB; 0 for no limit
    #[arg(long, value_name = "SIZE")]
    storage: Option<ByteSize>,
    /// How many of its workers each mirror will ever take, 20000 at first
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    workers: Option<u64>,
}

pub fn run(command: Command) -> Result<(), Error> {
    match command {
        Command::Token(TokenCommand::Create(terms)) => create_token(&terms),
        Command::Token(TokenCommand::Rotate { folder, institute, overlap }) => {
            issue_token(&folder.open()?, &institute, |policy, wall_ms| {
                let expires_ms = wall_ms + overlap.as_millis() as u64;
                let institute = find(policy, &institute)?.name;
                policy.set(Rule::End { institute, expires_ms }, wall_ms);
                Ok(())
            })
        }
        Command::Token(TokenCommand::Quota(terms)) => {
            change(&terms.folder.open()?, |policy, wall_ms| {
                find(policy, &terms.institute).map(|_| terms.apply(policy, wall_ms))
            })
        }
        Command::Token(TokenCommand::Revoke { folder, institute, old: true }) => {
            revoke_old_tokens(&folder.open()?, &institute)
        }
        Command::Token(TokenCommand::Revoke { folder, institute, old: false }) => {
            change(&folder.open()?, |policy, wall_ms| {
                let institute = find(policy, &institute)?.name;
                policy.set(Rule::End { institute, expires_ms: 0 }, wall_ms);
                Ok(())
            })
        }
        Command::Token(TokenCommand::List(report)) => list_tokens(&report),
        Command::Block { folder, address } => {
            set_rule(&folder.open()?, Rule::Key { address, blocked: true })
        }
        Command::Unblock { folder, address } => {
            set_rule(&folder.open()?, Rule::Key { address, blocked: false })
        }
        Command::Drain { folder, undo, wait } => {
            folder.open()?.set_draining(!undo)?;
            wait.map_or(Ok(()), |patience| wait_until_drained(&folder, patience))
        }
        Command::Eject { folder, wait } => crate::eject::run(&folder.dir, wait),
        Command::Forget { folder, url } => {
            let (store, url) = (folder.open()?, url.to_string());
            let Membership { peers, rumours, .. } = store.membership();
            let known = peers.into_iter().map(|known| (known.url, known.mirror.address()));
            let mut mirrors = Vec::from_iter(known.filter(|it| it.0 == url));
            if !mirrors.is_empty() {
                mirrors.extend(rumours.into_iter().flatten().filter(|it| it.0 == url));
            }
            change(&store, |policy, wall_ms| {
                policy.forget(url, mirrors.into_iter().map(|it| it.1), wall_ms);
                Ok(())
            })
        }
        Command::Reclaim(args) => crate::reclaim::run(&args, &Store::open(&args.dir)?.mirror_dir()),
        Command::Vouch(folder) => crate::vouch::run(&folder.open()?.mirror_dir()),
        Command::Status(report) => status(&report),
        Command::Usage(report) => usage(&report),
        Command::Secret { file } => {
            let mut options = std::fs::File::options();
            let secret = hex::encode(Rng::system().bytes::<32>());
            let created = options.write(true).create_new(true).mode(0o600).open(&file);
            let written = created.and_then(|mut new| writeln!(new, "{secret}").and(new.sync_all()));
            written.map_err(|error| Error::File(file, error))
        }
    }
}

impl Folder {
    fn open(&self) -> Result<Store, Error> {
        Store::open(&self.dir)
    }
}

impl Terms {
    fn apply(&self, policy: &mut Policy, wall_ms: u64) {
        let [rate, storage] = [self.rate, self.storage].map(|size| Some(size?.as_u64()));
        for (quota, limit) in
            [(Quota::Rate, rate), (Quota::Storage, storage), (Quota::Workers, self.workers)]
        {
            if let Some(limit) = limit {
                let limit = Some(limit).filter(|&limit| limit > 0);
                policy.set(Rule::Quota(self.institute.clone(), quota, limit), wall_ms);
            }
        }
    }
}

fn create_token(terms: &Terms) -> Result<(), Error> {
    let store = Store::create(&terms.folder.dir)?;
    // Nodes with no secret accept each other only while anybody may connect.
    if store.has_no_secret() && !store.membership().peers.is_empty() {
        return Err(Error::SecretNeeded);
    }
    issue_token(&store, &terms.institute, |policy, wall_ms| {
        terms.apply(policy, wall_ms);
        Ok(())
    })
}

/// Gives the institute a new token after `prepare`, and prints it.
fn issue_token(
    store: &Store,
    name: &str,
    prepare: impl FnOnce(&mut Policy, u64) -> Result<(), Error>,
) -> Result<(), Error> {
    let token = format!("srt_{}", hex::encode(Rng::system().bytes::<24>()));
    store.change_policy(|policy| {
        let wall_ms = Now::system().wall_ms;
        prepare(policy, wall_ms)?;
        let mut institute = find(policy, name).unwrap_or_default();
        institute.drop_expired_tokens(wall_ms);
        if institute.tokens.len() >= MAX_TOKENS {
            return Err(Error::TooManyTokens(institute.name));
        }
        policy.set(Rule::Token(name.into(), token_digest(&token)), wall_ms);
        Ok(())
    })?;
    writeln!(io::stdout(), "{token}")?;
    confirm(store)
}

fn usage(report: &Report) -> Result<(), Error> {
    let usage = report.folder.open()?.usage()?;
    if report.json {
        let rows = usage.iter().map(|(name, it)| {
            json!({"name": name, "sent_bytes": it.sent_bytes, "received_bytes": it.received_bytes})
        });
        return Ok(writeln!(io::stdout(), "{}", serde_json::Value::from_iter(rows))?);
    }
    for (name, it) in usage {
        let (sent, received) = (ByteSize(it.sent_bytes), ByteSize(it.received_bytes));
        writeln!(io::stdout(), "{}  sent {sent}  received {received}", name.escape_debug())?;
    }
    Ok(())
}

fn list_tokens(report: &Report) -> Result<(), Error> {
    let policy = report.folder.open()?.policy()?;
    if report.json {
        return Ok(writeln!(io::stdout(), "{}", institutes_json(&policy))?);
    }
    Ok(print_institutes(&policy)?)
}

fn status(report: &Report) -> Result<(), Error> {
    let store = report.folder.open()?;
    let (policy, peers, draining) =
        (store.policy()?, store.membership().peers, store.is_draining());
    let blocked = policy.entries().into_iter().filter_map(|entry| match entry.rule {
        Rule::Key { address, blocked: true } => Some(address),
        _ => None,
    });
    let (mut out, verdict) = (io::stdout(), ask_for_verdict(&report.folder.dir));
    if report.json {
        let peers = peers.iter().map(|known| {
            json!({"url": known.url, "mirror": known.mirror.address(), "draining": known.draining})
        });
        let status = json!({
            "draining": draining,
            "all_clear": verdict.is_clear(),
            "may_lose_a_disk": verdict.lets_this_disk_go(),
            "disks": verdict.summary(),
            "counted": verdict.obstacle.is_none(),
            "short_of_copies": verdict.short_json(),
            "peers": peers.collect::<Vec<_>>(),
            "institutes": institutes_json(&policy),
            "blocked": blocked.collect::<Vec<_>>(),
        });
        return Ok(writeln!(out, "{status}")?);
    }
    let state = match &verdict.obstacle {
        Some(Obstacle::MarkHolder(node)) => &format!("waiting for {node}"),
        _ if draining => "draining",
        Some(Obstacle::NotRunning) => "not answering",
        _ => "in service",
    };
    writeln!(out, "this node  {state}")?;
    writeln!(out, "disks      {}", verdict.details())?;
    for known in &peers {
        let note = if known.draining { "  draining" } else { "" };
        writeln!(out, "peer       {}  mirror {}{note}", known.url, known.mirror.address())?;
    }
    print_institutes(&policy)?;
    Ok(blocked.into_iter().try_for_each(|address| writeln!(out, "blocked    {address}"))?)
}

/// Only the running node can say that it has been drained, and only once it has seen the mark.
fn wait_until_drained(folder: &Folder, patience: Duration) -> Result<(), Error> {
    let began = Instant::now();
    loop {
        let verdict = ask_for_verdict(&folder.dir);
        if verdict.is_draining && verdict.is_clear() {
            return Ok(writeln!(io::stdout(), "{}", verdict.summary())?);
        } else if began.elapsed() >= patience {
            return Err(Error::NotDrained(verdict.details()));
        }
        std::thread::sleep(DRAIN_LOOK_EVERY.min(patience.saturating_sub(began.elapsed())));
    }
}

fn print_institutes(policy: &Policy) -> io::Result<()> {
    let size = |bytes: Option<u64>| bytes.map_or("unlimited".into(), |b| ByteSize(b).to_string());
    current_institutes(policy).try_for_each(|(it, expiry)| {
        let (name, tokens) = (it.name.escape_debug(), it.tokens.len());
        let (rate, storage, workers) = (size(it.rate), size(it.storage), it.places());
        let quotas = format!("rate {rate}  storage {storage}  workers {workers}");
        let expiry = expiry.map_or(String::new(), |at| format!("  an old token expires {at}"));
        writeln!(io::stdout(), "institute  {name}  tokens {tokens}  {quotas}{expiry}")
    })
}

fn institutes_json(policy: &Policy) -> serde_json::Value {
    let rows = current_institutes(policy).map(|(it, expiry)| {
        let mut row = json!({
            "name": it.name,
            "tokens": it.tokens.len(),
            "rate": it.rate,
            "storage": it.storage,
            "workers": it.places(),
        });
        if let Some(at) = expiry {
            row["old_token_expires"] = at.into();
        }
        row
    });
    rows.collect()
}

/// Each without its expired tokens, and with the time at which the next one expires.
fn current_institutes(policy: &Policy) -> impl Iterator<Item = (Institute, Option<String>)> {
    let now = Now::system().wall_ms;
    policy.institutes().cloned().map(move |mut institute| {
        institute.drop_expired_tokens(now);
        let expiry = institute.next_expiry(now).map(|at| UNIX_EPOCH + Duration::from_millis(at));
        (institute, expiry.map(|at| humantime::format_rfc3339_seconds(at).to_string()))
    })
}

fn find(policy: &Policy, name: &str) -> Result<Institute, Error> {
    policy.institute(name).cloned().ok_or_else(|| Error::NoInstitute(name.into()))
}

fn set_rule(store: &Store, rule: Rule) -> Result<(), Error> {
    change(store, |policy, wall_ms| {
        policy.set(rule, wall_ms);
        Ok(())
    })
}

/// This node may have missed a rotation, and learn of it only while it waits for the others.
fn revoke_old_tokens(store: &Store, institute: &str) -> Result<(), Error> {
    loop {
        let revoke = |policy: &mut Policy| {
            find(policy, institute).map(|_| policy.revoke_old_tokens(institute))
        };
        match change(store, |policy, _| revoke(policy)) {
            Err(Error::Unconfirmed(_)) => return Err(Error::NewestUnknown),
            done => done?,
        }
        let mut policy = store.policy()?;
        let confirmed = policy.digest();
        revoke(&mut policy)?;
        if policy.digest() == confirmed {
            return Ok(());
        }
    }
}

fn change(
    store: &Store,
    edit: impl FnOnce(&mut Policy, u64) -> Result<(), Error>,
) -> Result<(), Error> {
    store.change_policy(|policy| edit(policy, Now::system().wall_ms))?;
    confirm(store)
}

/// Waits until most nodes have saved the folder's rules, unless its node is alone and not running.
fn confirm(store: &Store) -> Result<(), Error> {
    // An earlier report fits rules that are out of date and unchanged. A node that runs writes another.
    store.save_rule_copies(&RuleCopies { digest: Default::default(), ..store.rule_copies() })?;
    let give_up_at = Instant::now() + CONFIRMATION_WAIT;
    let is_running = matches!(store.lock(), Err(Error::Locked(_)));
    loop {
        let (copies, peers) = (store.rule_copies(), store.membership().peers);
        let is_current = copies.digest == store.policy()?.digest();
        let is_alone = copies.peers == 0 && peers.is_empty();
        if is_current && copies.are_a_majority() || is_alone && !is_running {
            return Ok(());
        } else if Instant::now() > give_up_at && is_alone {
            return Err(Error::NotTaken);
        } else if Instant::now() > give_up_at {
            let all = peers.into_iter().map(|known| known.url).collect();
            return Err(Error::Unconfirmed(if is_current { copies.lacking } else { all }));
        }
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn overlap(text: &str) -> Result<Duration, &'static str> {
    let overlap = humantime::parse_duration(text).ok().filter(|time| *time <= LONGEST_OVERLAP);
    overlap.ok_or("give a time of up to a year, such as 0s, 12h or 7d")
}

/// It becomes a label in the metrics, where quotes would need escaping.
fn institute_name(name: &str) -> Result<String, &'static str> {
    let plain = name.chars().all(|c| c.is_alphanumeric() || "-_.".contains(c));
    match plain && (1..=64).contains(&name.len()) {
        true => Ok(name.into()),
        false => Err("use up to 64 letters, digits, dots, dashes and underscores"),
    }
}
