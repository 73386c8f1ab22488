//! Evidence that outlives the worker: `proof` and `verify`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use sealrun_client::{Client, Proof};
use sealrun_protocol::Address;

use super::describe;
use super::jobs::Reference;
use crate::output::{self, Format};

#[derive(Args)]
pub struct Verify {
    /// What `sealrun proof` printed
    file: PathBuf,
    /// The folder that --out filled. It must hold the signed result; other files in it are ignored
    dir: Option<PathBuf>,
    /// Fail unless this worker signed it
    #[arg(long, value_name = "ADDRESS")]
    worker: Option<Address>,
}

pub async fn print(client: &Client, job: Reference) -> Result<()> {
    let proof = client.proof(client.resolve(&job.job).await?).await?;
    note_gaps(&proof);
    output::json(&proof)
}

pub fn verify(args: Verify, format: Format) -> Result<()> {
    let name = args.file.display();
    let bytes = std::fs::read(&args.file).with_context(|| format!("cannot read {name}"))?;
    // PowerShell saves redirected output as UTF-16.
    let (text, ..) = encoding_rs::UTF_8.decode(&bytes);
    let proof: Proof = serde_json::from_str(&text)
        .with_context(|| format!("{name} is not a proof as `sealrun proof` prints one"))?;
    let job =
        proof.verify(args.dir.as_deref()).with_context(|| format!("{name} does not verify"))?;
    let signer = job.worker_address;
    ensure!(
        args.worker.is_none_or(|expected| expected == signer),
        "{name} was signed by another worker, {signer}"
    );
    format.print(&job, || describe::signed_facts(&job))?;
    let files =
        if args.dir.is_some() { "and the files match" } else { "but no files were checked" };
    output::note(format_args!("the signatures are good, {files}"));
    note_gaps(&proof);
    if args.worker.is_none() {
        output::note("anyone can make a worker: compare this one's address with the lab's own");
    }
    Ok(())
}

fn note_gaps(proof: &Proof) {
    if proof.request.is_none() {
        output::note("the proof holds no request, so it does not show what was asked");
    }
    if proof.outcome.is_none() {
        output::note("the proof holds no outcome; take it again after `sealrun wait JOB`");
    }
}
