//! One user: their client, and the recording of what it sends and gets.

use super::{Instruments, home};
use crate::{
    record::{End, Event, State},
    task,
    workload::Job,
};
use anyhow::{Context, Result, ensure};
use sealrun_client::{Client, Home, JobState, Observed, Observer, Options, Spec};
use sealrun_protocol::{
    Address, JobId,
    job::{self, Statement, Verdict},
    message::Stream,
    signed::Signed,
};
use std::{
    collections::{HashMap, HashSet},
    fs,
    sync::{Arc, Mutex, MutexGuard, PoisonError, atomic::Ordering::Relaxed},
    time::Duration,
};

/// With its 16-digit label, a benchmark job's parameters are 256 bytes.
const PADDING_BYTES: u64 = 240;

pub struct User {
    pub client: Client,
    witness: Arc<Witness>,
}

/// Writes the record.
struct Witness {
    instruments: Arc<Instruments>,
    memory: Mutex<Memory>,
}

#[derive(Default)]
struct Memory {
    jobs: HashMap<JobId, Job>,
    /// Statements that came before the library had told us their job's ID.
    early: HashMap<JobId, Vec<Event>>,
}

impl User {
    pub async fn open(number: usize, instruments: Arc<Instruments>) -> Result<Arc<Self>> {
        let home = Home::open(&home(&instruments.settings.dir, number))?;
        let witness = Arc::new(Witness { instruments, memory: Mutex::default() });
        let options = Options { observer: Some(witness.clone()), ..Options::default() };
        Ok(Arc::new(Self { client: Client::open_with(home, options).await?, witness }))
    }

    pub async fn add(&self, worker: usize, address: Address) -> Result<()> {
        let added = self.client.add(&worker_name(worker), address).await?;
        ensure!(added.allowed, "worker {worker} does not know of a grant that it confirmed");
        Ok(())
    }

    /// Returns once the jobs are in the outbox, and follows them in the background.
    pub async fn submit(self: Arc<Self>, jobs: Vec<Job>) {
        jobs.iter().for_each(|job| self.witness.record(job, Event::Submit));
        let ids = match self.client.submit_many(jobs.iter().map(spec).collect()).await {
            Ok(ids) => ids,
            Err(error) => {
                return jobs
                    .iter()
                    .for_each(|job| self.witness.close(job, Err(anyhow::anyhow!("{error}"))));
            }
        };
        for (&id, job) in ids.iter().zip(jobs) {
            if let Some(delay) = job.cancel_after_ms {
                tokio::spawn(self.clone().cancel(id, job.clone(), Duration::from_millis(delay)));
            }
            self.witness.learn(id, job);
        }
        tokio::spawn(async move {
            if let Err(error) = self.follow(&ids).await {
                self.witness.record(&self.witness.job(ids[0]), Event::Error(format!("{error:#}")));
            }
        });
    }

    pub fn retry_all(self: &Arc<Self>) {
        for (id, job) in self.witness.memory().jobs.clone() {
            self.witness.instruments.open.fetch_add(1, Relaxed);
            self.witness.record(&job, Event::Retry);
            let user = self.clone();
            tokio::spawn(async move { user.witness.close(&job, user.retry(id, &job).await) });
        }
    }

    pub fn fetch_before(self: &Arc<Self>, end: usize) {
        let jobs = self.witness.memory().jobs.clone();
        for (id, job) in
            jobs.into_iter().filter(|(_, job)| job.number < end && job.file_bytes() > 0)
        {
            self.witness.instruments.open.fetch_add(1, Relaxed);
            self.witness.record(&job, Event::Retry);
            let user = self.clone();
            tokio::spawn(async move { user.witness.close(&job, user.fetch(id, &job).await) });
        }
    }

    async fn fetch(&self, id: JobId, job: &Job) -> Result<End> {
        let end = end_of(&self.client.wait(id).await?).context("a job that had ended is open")?;
        self.collect(id, job, end).await
    }

    async fn follow(self: &Arc<Self>, ids: &[JobId]) -> Result<()> {
        let mut updates = self.client.updates(ids).await?;
        let mut receipts = HashSet::new();
        while let Some(view) = updates.next().await {
            let view = view?;
            let job = self.witness.job(view.request);
            if let Some(digest) = view.receipt_digest.filter(|_| receipts.insert(job.number)) {
                self.witness.record(&job, Event::Receipt { digest: digest.to_string() });
            }
            let Some(end) = end_of(&view) else { continue };
            if job.file_bytes() == 0 {
                self.witness.close(&job, self.collect(view.request, &job, end).await);
            } else {
                self.witness.record(&job, Event::End(end.clone()));
                let (user, id) = (self.clone(), view.request);
                tokio::spawn(
                    async move { user.witness.close(&job, user.collect(id, &job, end).await) },
                );
            }
        }
        Ok(())
    }

    async fn cancel(self: Arc<Self>, id: JobId, job: Job, delay: Duration) {
        tokio::time::sleep(delay).await;
        self.witness.record(&job, Event::Cancel);
        if let Err(error) = self.client.cancel(&id.to_string()).await {
            self.witness.record(&job, Event::Error(error.to_string()));
        }
    }

    async fn retry(&self, id: JobId, job: &Job) -> Result<End> {
        let (statement, signed) = self.client.ask_again(id).await?;
        let Some(Event::End(end)) = event(&statement, &signed) else {
            anyhow::bail!("a retry was answered by {:?}", statement.verdict);
        };
        self.collect(id, job, end).await
    }

    /// Adds the hash of a successful job's result, read as any user of the library would.
    async fn collect(&self, id: JobId, job: &Job, end: End) -> Result<End> {
        if end.state != State::Succeeded {
            return Ok(end);
        }
        let mut hasher = blake3::Hasher::new();
        if job.file_bytes() == 0 {
            let sink = |stream, bytes: &[u8]| {
                if stream == Stream::Stdout {
                    hasher.update(bytes);
                }
                Ok(())
            };
            self.client.logs(id, false, sink).await?;
        } else {
            hasher = self.download(id, job).await?;
        }
        Ok(End { output: Some(hasher.finalize().to_hex().to_string()), ..end })
    }

    async fn download(&self, id: JobId, job: &Job) -> Result<blake3::Hasher> {
        let instruments = &self.witness.instruments;
        let dir = instruments.settings.dir.join(format!("result-{}", job.number));
        let (mut done, mut received) = (0, 0);
        let progress = |now: sealrun_client::Progress| {
            instruments.fetched_bytes.fetch_add(now.done.saturating_sub(done), Relaxed);
            instruments.received_bytes.fetch_add(now.received.saturating_sub(received), Relaxed);
            (done, received) = (now.done.max(done), now.received);
        };
        self.client.fetch(id, &dir, progress).await?;
        tokio::task::spawn_blocking(move || {
            let mut hasher = blake3::Hasher::new();
            hasher.update_reader(fs::File::open(dir.join(task::RESULT_FILE))?)?;
            // A retry must then download it again.
            fs::remove_dir_all(&dir).context("cannot remove a checked result")?;
            Ok(hasher)
        })
        .await?
    }
}

impl Observer for Witness {
    fn copies(&self) -> u32 {
        self.instruments.settings.copies
    }

    fn observe(&self, observed: Observed<'_>) {
        match observed {
            Observed::Sent { cancel, .. } => {
                self.instruments.sent.fetch_add(u64::from(!cancel), Relaxed);
            }
            Observed::Received { statement, signed, .. } if self.instruments.settings.audit => {
                let Some(event) = event(statement, signed) else { return };
                let mut memory = self.memory();
                match memory.jobs.get(&statement.job) {
                    Some(job) => self.record(job, event),
                    None => memory.early.entry(statement.job).or_default().push(event),
                }
            }
            Observed::Received { .. } => {}
        }
    }
}

impl Witness {
    fn learn(&self, id: JobId, job: Job) {
        let mut memory = self.memory();
        memory.early.remove(&id).into_iter().flatten().for_each(|event| self.record(&job, event));
        memory.jobs.insert(id, job);
    }

    fn job(&self, id: JobId) -> Job {
        self.memory().jobs[&id].clone()
    }

    fn close(&self, job: &Job, end: Result<End>) {
        self.record(job, end.map_or_else(|error| Event::Error(format!("{error:#}")), Event::End));
        self.instruments.open.fetch_sub(1, Relaxed);
    }

    fn record(&self, job: &Job, event: Event) {
        if let Err(error) = self.instruments.recorder.record(job.number, event) {
            // A record with a hole in it could hide a violation.
            eprintln!("cannot write the record: {error}");
            std::process::exit(1);
        }
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn worker_name(worker: usize) -> String {
    format!("worker{worker}")
}

fn spec(job: &Job) -> Spec {
    let (worker, label) = (worker_name(job.worker), task::label(job.number));
    let spec = match (job.script, job.printed_bytes) {
        (None, None) => Spec::new(&worker, "bench").param("padding", padding(job.number)),
        (None, Some(bytes)) => {
            Spec::new(&worker, "print").param("padding", padding(job.number)).param("bytes", bytes)
        }
        (Some(script), _) => Spec::new(&worker, if job.require_key { "reagent" } else { "script" })
            .param("sleep_ms", script.sleep_ms)
            .param("file_bytes", script.file_bytes),
    };
    Spec {
        key: (job.keyed || job.require_key).then(|| label.clone()),
        ttl: job.ttl_s.map(Duration::from_secs),
        // A driver that was killed submits its jobs again, as `sealrun batch` does.
        intent: Some(*blake3::hash(label.as_bytes()).as_bytes()),
        ..spec.param("label", label)
    }
}

/// The NATS harness's padding, folded into letters because parameters are text.
fn padding(job: usize) -> String {
    let mut noise = Vec::new();
    task::write_noise(&format!("request {job}"), PADDING_BYTES, &mut noise).expect("in memory");
    noise.iter().map(|byte| char::from(b'a' + byte % 26)).collect()
}

fn event(statement: &Statement, signed: &Signed) -> Option<Event> {
    let digest = signed.digest().to_string();
    let (state, started, digest) = match &statement.verdict {
        Verdict::Accepted => return Some(Event::Receipt { digest }),
        Verdict::Alias(_) => return None,
        Verdict::Ended(outcome) => (outcome_state(outcome.state), outcome.started, Some(digest)),
        Verdict::Expired(summary) => (
            outcome_state(summary.state),
            summary.started,
            Some(summary.outcome_digest.to_string()),
        ),
        Verdict::Refused(..) => (State::Refused, Some(false), None),
        Verdict::Unknown(_) => (State::Unknown, None, None),
        Verdict::Conflict(..) | Verdict::Held(_) | Verdict::Claimed(..) => {
            (State::Conflict, None, None)
        }
    };
    Some(Event::End(End { state, started, digest, output: None }))
}

fn outcome_state(state: job::State) -> State {
    match state {
        job::State::Succeeded => State::Succeeded,
        job::State::Failed => State::Failed,
        job::State::Cancelled => State::Cancelled,
        job::State::Interrupted => State::Interrupted,
    }
}

fn end_of(view: &sealrun_client::Job) -> Option<End> {
    let digest = view.outcome_digest.map(|digest| digest.to_string());
    Some(End { state: final_state(view.state)?, started: view.started, digest, output: None })
}

fn final_state(state: JobState) -> Option<State> {
    match state {
        JobState::Pending | JobState::Accepted | JobState::Running => None,
        JobState::Succeeded => Some(State::Succeeded),
        JobState::Failed => Some(State::Failed),
        JobState::Cancelled => Some(State::Cancelled),
        JobState::Interrupted => Some(State::Interrupted),
        JobState::Refused => Some(State::Refused),
        JobState::Unknown => Some(State::Unknown),
        JobState::Conflict => Some(State::Conflict),
    }
}
