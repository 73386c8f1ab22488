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
    /// Delete their journals too, for workers that are gone for good. One that returns loses its queue
    #[arg(long)]
    wipe: bool,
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
    let (workers, code) = (args.workers.clone(), args.confirm.clone());
    let order = Reclaim { workers, silent_for, code, wipes: args.wipe };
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
    Ok(if args.json { print_json(&plan) } else { print(&plan, args.wipe) }?)
}

fn print(plan: &Plan, wipes: bool) -> io::Result<()> {
    for &Tenant { worker, silent_for, journal_bytes, blob_bytes } in &plan.tenants {
        let hours = silent_for.as_secs() / 3600;
        let journal =
            wipes.then(|| format!("journal and small results {}  ", ByteSize(journal_bytes)));
        writeln!(
            io::stdout(),
            "{worker}  silent {}d {}h  {}large results and inputs {}",
            hours / 24,
            hours % 24,
            journal.unwrap_or_default(),
            ByteSize(blob_bytes)
        )?;
    }
    let total = ByteSize(plan.tenants.iter().map(|it| it.journal_bytes + it.blob_bytes).sum());
    let note = match (plan.tenants.is_empty(), plan.is_confirmed) {
        (true, _) => "No worker with data to delete here has been silent for so long.".into(),
        (false, true) => format!("Deleted {total}."),
        (false, false) => format!(
            "Nothing was deleted. These {total} may be the last copies of results that nobody has \
             collected. To delete them, repeat the command with --confirm {}",
            plan.code
        ),
    };
    let rest = match wipes {
        true => "A worker that returns after a wipe ends its queued jobs as interrupted.",
        false => {
            "Journals, small results and left jobs stay, unless you add --wipe. So does all the data of a \
                  pool, and of a worker that lacks its own copy of any."
        }
    };
    writeln!(io::stderr(), "{rest}\n{note}")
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
