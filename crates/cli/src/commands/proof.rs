//! Evidence that outlives the worker: `proof` and `verify`.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use sealrun_client::{Client, Proof};
use sealrun_protocol::Address;

use super::describe;
use super::jobs::Reference;
use crate::output::{self, Format};

/// The longest listing, as hex in UTF-16, and room for the rest.
const MAX_PROOF_BYTES: u64 = 560 << 20;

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
    let bytes = read_proof(&args.file).with_context(|| format!("cannot read {name}"))?;
    let bytes = bytes.with_context(|| format!("{name} is far too large to be a proof"))?;
    // PowerShell saves redirected output as UTF-16.
    let proof: Proof = serde_json::from_str(&encoding_rs::UTF_8.decode(&bytes).0)
        .with_context(|| format!("{name} is not a proof as `sealrun proof` prints one"))?;
    // It may list a million files.
    drop(bytes);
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

/// `None` if it is over the limit. A pipe has no length to ask for.
fn read_proof(path: &Path) -> io::Result<Option<Vec<u8>>> {
    let (file, mut bytes) = (File::open(path)?, Vec::new());
    let fits = file.metadata()?.len() <= MAX_PROOF_BYTES
        && file.take(MAX_PROOF_BYTES + 1).read_to_end(&mut bytes)? as u64 <= MAX_PROOF_BYTES;
    Ok(fits.then_some(bytes))
}

fn note_gaps(proof: &Proof) {
    if proof.request.is_none() {
        output::note("the proof holds no request, so it does not show what was asked");
    }
    if proof.outcome.is_none() {
        output::note("the proof holds no outcome; take it again after `sealrun wait JOB`");
    }
}
