//! What the owner tells a host reaches its pools too, and succeeds only if they all obey.

use super::settings::Inheritance;
use crate::{Command, machine::Answer, setup, shell::admin};
use anyhow::{Context, Result};
use futures_util::future::join_all;
use sealrun_storage::on_thread;
use serde_json::{Value, json};
use std::{
    io::{self, ErrorKind},
    path::PathBuf,
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout};

/// How long a pool gets to open its socket. It outlasts the pause after a fault.
const START_WAIT: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// A pool that replays a long journal must not keep its host's status back.
const STATUS_WAIT: Duration = Duration::from_secs(2);

pub struct Hosted {
    pub dir: PathBuf,
    pub name: String,
    /// No other machine can run it, so it must answer. Any other may be standing by.
    pub is_own: bool,
    pub settings: Inheritance,
}

pub fn concerns_pools(command: &Command) -> bool {
    use Command::{ConfirmTime, DeclareDead, Reload, Reread, Status};
    matches!(command, Status | Reload { .. } | Reread | ConfirmTime | DeclareDead { .. })
}

/// Takes the host's answer, and returns the whole one.
pub async fn pass_on(command: Command, mut answer: Value, pools: Vec<Hosted>) -> Answer {
    let answers = join_all(pools.iter().map(|pool| pool.obey(&command))).await;
    let mut rows = Vec::new();
    for (pool, said) in pools.iter().zip(answers) {
        match (&command, said) {
            (Command::Status, said) => {
                let row = pool.row(said);
                if pool.is_own {
                    let short = row["short_of_copies"].as_u64().unwrap_or(1);
                    let own = answer["short_of_copies"].as_u64().unwrap_or(0);
                    answer["short_of_copies"] = (own + short).into();
                }
                rows.push(row);
            }
            (_, Err(error)) => {
                return Err(format!(
                    "this worker has obeyed, but {}, which it hosts, has not: {error:#}",
                    pool.name
                ));
            }
            (Command::ConfirmTime, Ok(Some(said))) => {
                let most = answer["counted_ms"].as_u64().max(said["counted_ms"].as_u64());
                answer["counted_ms"] = most.into();
            }
            _ => {}
        }
    }
    if !rows.is_empty() {
        answer["pools"] = rows.into();
    }
    Ok(answer)
}

impl Hosted {
    /// `None` if it only stands by. It then gets the host's settings as it takes over.
    pub async fn obey(&self, command: &Command) -> Result<Option<Value>> {
        let give_up_at = Instant::now() + START_WAIT;
        loop {
            let said = self.tell(command).await;
            if !said.as_ref().is_err_and(is_absent) {
                return said.map(Some);
            } else if !self.is_own {
                return Ok(None);
            } else if matches!(command, Command::Status) || Instant::now() > give_up_at {
                anyhow::bail!("it is not running, and the worker's log says why");
            }
            sleep(LOOK_EVERY).await;
        }
    }

    async fn tell(&self, command: &Command) -> Result<Value> {
        match command {
            Command::Status => {
                let said = timeout(STATUS_WAIT, admin(&self.dir, Command::Status)).await;
                said.ok().context("it is slow to answer")?
            }
            // No commit is awaited, since the host's journal has these settings for the next start.
            Command::Reload { .. } | Command::Reread => {
                let (dir, settings) = (self.dir.clone(), self.settings.clone());
                let write = move || {
                    let membership = setup::check_alone(&dir)?.fleet;
                    settings.write(&dir, &membership.context("its worker.toml names no fleet")?)
                };
                on_thread(write).await?;
                admin(&self.dir, Command::Reread).await
            }
            command => admin(&self.dir, command.clone()).await,
        }
    }

    fn row(&self, said: Result<Option<Value>>) -> Value {
        let mut row = json!({ "name": self.name, "is_shared": !self.is_own });
        match said {
            Ok(Some(mut status)) => {
                for field in ["state", "queued", "running", "waiting_for", "short_of_copies"] {
                    row[field] = status[field].take();
                }
                for field in ["mirrors", "unheard"] {
                    row[field] = status["journal"][field].take();
                }
            }
            Ok(None) => row["state"] = "standing by".into(),
            Err(error) => row["state"] = format!("unknown: {error:#}").into(),
        }
        row
    }
}

/// Its files or its socket have yet to be made, or nothing listens there.
fn is_absent(error: &anyhow::Error) -> bool {
    let kind = error.downcast_ref().map(io::Error::kind);
    matches!(kind, Some(ErrorKind::NotFound | ErrorKind::ConnectionRefused))
}
