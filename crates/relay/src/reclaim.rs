//! The host's `reclaim`, for a node's mirror and for a lab's own.

use crate::Error;
use bytesize::ByteSize;
use sealrun_mirror::{Plan, Reclaim, Tenant, VANISHED_AFTER};
use sealrun_protocol::Address;
use serde_json::json;
use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

#[derive(Debug, clap::Args)]
#[group(id = "reclaim")]
pub struct Args {
    /// The folder of the node or mirror
    #[arg(long, value_name = "D")]
    pub dir: PathBuf,
    /// Only these workers
    #[arg(value_name = "WORKER")]
    workers: Vec<Address>,
    /// Only workers that this mirror has not heard from in so much of its running time [default: 30d]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    silent_for: Option<Duration>,
    /// Delete what an earlier run showed with this code
    #[arg(long, value_name = "CODE")]
    confirm: Option<String>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// It blocks.
pub fn run(args: &Args, mirror_dir: &Path) -> Result<(), Error> {
    let silent_for = args.silent_for.unwrap_or(VANISHED_AFTER);
    let order = Reclaim { workers: args.workers.clone(), silent_for, code: args.confirm.clone() };
    let plan = sealrun_mirror::reclaim(mirror_dir, &order)?;
    if order.code.is_some() && !plan.is_confirmed {
        return Err(Error::OtherPlan);
    }
    let is_listed = |worker: &&Address| plan.tenants.iter().any(|it| it.worker == **worker);
    if let Some(&worker) =
        order.workers.iter().find(|worker| !is_listed(worker) && !plan.is_confirmed)
    {
        return Err(Error::NotVanished(worker));
    }
    Ok(if args.json { print_json(&plan) } else { print(&plan) }?)
}

fn print(plan: &Plan) -> io::Result<()> {
    for &Tenant { worker, silent_for, journal_bytes, blob_bytes } in &plan.tenants {
        let (hours, journal) = (silent_for.as_secs() / 3600, ByteSize(journal_bytes));
        writeln!(
            io::stdout(),
            "{worker}  silent {}d {}h  journal and small results {journal}  large results and inputs {}",
            hours / 24,
            hours % 24,
            ByteSize(blob_bytes)
        )?;
    }
    let total = ByteSize(plan.tenants.iter().map(|it| it.journal_bytes + it.blob_bytes).sum());
    let note = match (plan.tenants.is_empty(), plan.is_confirmed) {
        (true, _) => "No worker with data here has been silent for so long.".into(),
        (false, true) => format!("Deleted {total}."),
        (false, false) => format!(
            "Nothing was deleted. These {total} may be the last copies of results that nobody has \
             collected. To delete them, repeat the command with --confirm {}",
            plan.code
        ),
    };
    writeln!(io::stderr(), "{note}")
}

fn print_json(plan: &Plan) -> io::Result<()> {
    let rows = plan.tenants.iter().map(|it| {
        json!({
            "worker": it.worker,
            "silent_seconds": it.silent_for.as_secs(),
            "journal_bytes": it.journal_bytes,
            "blob_bytes": it.blob_bytes,
        })
    });
    let rows = Vec::from_iter(rows);
    let report = json!({"workers": rows, "code": plan.code, "deleted": plan.is_confirmed});
    writeln!(io::stdout(), "{report}")
}
