//! A client opens an edited outbox and lists it, and once repaired it is no longer damaged.
#![no_main]

use sealrun_client::{
    Client, Error, Home, LinkConfig,
    core::{Fact, Record},
};
use sealrun_fuzz::Edit;
use sealrun_protocol::{
    Identity, Label, Secret, codec,
    job::{Action, Request, Statement, Verdict},
    signed::Signed,
};
use std::{fs, net::TcpListener, path::Path, sync::LazyLock};
use tokio::runtime::{Builder, Runtime};

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build().unwrap());
/// A home must name a relay. This one never answers.
static RELAY: LazyLock<TcpListener> = LazyLock::new(|| TcpListener::bind("127.0.0.1:0").unwrap());
static SEGMENT: LazyLock<Vec<u8>> = LazyLock::new(segment);

libfuzzer_sys::fuzz_target!(|edits: Vec<Edit>| {
    let mut bytes = SEGMENT.clone();
    edits.iter().for_each(|edit| edit.apply(&mut bytes));
    let scratch = tempfile::tempdir().unwrap();
    let home = scratch.path();
    Home::create(home, LinkConfig::new([format!("ws://{}", RELAY.local_addr().unwrap())])).unwrap();
    fs::create_dir(home.join("outbox")).unwrap();
    fs::write(home.join("outbox/00000001"), bytes).unwrap();
    let listed = RUNTIME.block_on(list(home));
    assert!(!edits.is_empty() || matches!(listed, Ok(1)), "{listed:?}");
    if matches!(listed, Err(Error::Damaged { .. })) && sealrun_client::repair(home).is_ok() {
        assert!(!matches!(RUNTIME.block_on(list(home)), Err(Error::Damaged { .. })));
    }
});

async fn list(home: &Path) -> Result<usize, Error> {
    let client = Client::open(home).await?;
    let jobs = client.jobs(10).await?.len();
    client.close().await.map(|()| jobs)
}

/// A worker, and one accepted job. Every checksum is zero.
fn segment() -> Vec<u8> {
    let [user, worker] = [1, 2].map(|seed| Identity::from_seed(Secret([seed; 32])));
    let request = Request {
        user: user.address(),
        worker: worker.address(),
        epoch: Default::default(),
        grant: Default::default(),
        deadline_ms: 1_800_000_000_000,
        nonce: Default::default(),
        action: Action::Run("sequence".into()),
        params: [("cycles".into(), "151".into())].into(),
        key: Some("FC8812".into()),
        inputs: None,
        plain_inputs: None,
        key_status: None,
        takes_trees: None,
        cancelled_task: None,
        sheet: None,
        row: None,
        priority: None,
        replaces: None,
        readers: None,
        files: None,
        sources: None,
    };
    let signed = Signed::batch(&user, Label::Request, vec![codec::encode(&request)]).remove(0);
    let job = Request::id(&signed);
    let receipt = codec::encode(&Statement { job, time_ms: 1, verdict: Verdict::Accepted });
    let receipt = Signed::batch(&worker, Label::Statement, vec![receipt]).remove(0);
    let records = [
        Record::Worker(worker.public().clone()),
        Record::Name("lab".into(), Some(worker.address())),
        Record::Job(job, Fact::Request { signed, made_ms: 1_800_000_000_000, intent: None }),
        Record::Job(job, Fact::Statement(receipt)),
        Record::Job(job, Fact::Cancel),
    ];
    let frame = |body: Vec<u8>| [&(body.len() as u32).to_le_bytes()[..], &[0; 4], &body].concat();
    let frames = records.map(|record| frame(codec::encode(&record))).concat();
    let synced = (21 + frames.len() as u64).to_le_bytes();
    [&b"sealbox\x01"[..], &synced, &[0; 5], &frames].concat()
}
