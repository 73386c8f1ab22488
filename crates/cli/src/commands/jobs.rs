//! One job at a time: `run`, `submit`, `wait`, `status`, `cancel`, `fetch`, `logs`; and
//! all of them: `jobs`, `resume`.

use std::collections::HashSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use clap::Args;
use sealrun_client::{Client, Error, Given, Glob, Job, JobState, Priority, Saved, Spec};
use sealrun_protocol::JobId;
use sealrun_protocol::job::Params;

use super::{about, collect, describe};
use crate::output::{self, Format, TaskOutput};
use crate::stop::Stop;
use crate::{failure, text};

const MOMENT: Duration = Duration::from_secs(3);
const SUSPENDED: &str = "suspended: `sealrun release JOB` lets it start";

#[derive(Args)]
pub struct Request {
    /// A name from `sealrun workers`
    worker: String,
    /// A name from `sealrun tasks WORKER`
    task: String,
    /// The task's parameters. The value of a `file` parameter is a local file or folder to send, or
    /// another job's, as sealrun://WORKER/KEY/PATH
    #[arg(value_name = "NAME=VALUE", value_parser = name_and_value)]
    params: Vec<(String, String)>,
    /// Names the job, or what it uses up. On one worker, a key never leads to a second run
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    key: Option<String>,
    /// How long the worker may take to accept the request [default: 1h, or 7d with --leave; at most 7d]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    ttl: Option<Duration>,
    /// If the worker is off, leave the request and its inputs on its mirrors, to run when it returns
    #[arg(long)]
    leave: bool,
    /// A second run is meant: of an identical job with no key whose end you have not seen, of a key
    /// that another worker was given, or of one that the lab has freed
    #[arg(long)]
    again: bool,
    /// Give the key to this job, if its first job never started, or is no reagent and did not
    /// succeed. To replace a replacement, name it by its ID
    #[arg(long, value_name = "JOB", num_args = 0..=1, require_equals = true, default_missing_value = "", requires = "key")]
    replace: Option<String>,
    /// low, normal or urgent. It orders your own jobs; to pass other people's needs `fleet allow --urgent`
    #[arg(long, default_value_t)]
    priority: Priority,
    #[command(flatten)]
    sharing: super::sharing::Sharing,
}

#[derive(Args)]
pub struct Reference {
    /// A job's ID, a unique prefix of one, or WORKER/KEY
    pub job: String,
}

#[derive(Args)]
pub struct TimeLimit {
    /// Detach after this long, such as 30s or 10m, and leave the job alone [default: no limit]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub wait: Option<Duration>,
}

#[derive(Args)]
pub struct Delivery {
    #[command(flatten)]
    limit: TimeLimit,
    /// Save the job's files, and its standard output and error, in this folder
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

impl TimeLimit {
    /// Time that was spent waiting for a locked home has been used up already.
    pub fn start(&self, client: &Client) -> std::io::Result<Stop> {
        self.start_later(client)()
    }

    /// The time counts from now, but signals end the process until the closure is called. What has
    /// been saved meanwhile still gets a moment to be sent.
    pub fn start_later(&self, client: &Client) -> impl FnOnce() -> std::io::Result<Stop> + use<> {
        let wait = self.wait.map(|wait| wait.saturating_sub(client.time_locked_out()));
        let began = Instant::now();
        move || {
            let left = |wait: Duration| wait.saturating_sub(began.elapsed()).max(wait.min(MOMENT));
            let stop = Stop::after(wait.map(left))?;
            stop.watch_output();
            Ok(stop)
        }
    }
}

pub async fn run(
    client: &Client,
    request: Request,
    to: Delivery,
    format: Format,
) -> Result<ExitCode> {
    let stop = to.limit.start(client)?;
    let (keyed, leaves) = (request.key.is_some(), request.leave);
    let id = send(client, request, to.out.clone(), &stop).await?;
    if leaves {
        follow(client, id, client.leave(id), &stop).await?;
    }
    let job = about(client, id, finish(client, id, to, &stop, format).await).await?;
    let is_earlier = job.job != job.request || job.was_accepted;
    if keyed && is_earlier && job.state != JobState::Conflict {
        let ended = job.ended_at.map(|at| format!(", which ended {}", text::relative(at.0)));
        output::note(format_args!("  the key led to an earlier job{}", ended.unwrap_or_default()));
        if job.state.is_over() && job.was_accepted && job.submitted_at.is_some() {
            output::note("  if the lab has freed the key for a second run, add --again");
        }
    }
    Ok(exit_code(&job))
}

pub async fn wait(
    client: &Client,
    job: Reference,
    to: Delivery,
    format: Format,
) -> Result<ExitCode> {
    let stop = to.limit.start(client)?;
    let id = find(client, &job, &stop).await?;
    Ok(exit_code(&about(client, id, finish(client, id, to, &stop, format).await).await?))
}

pub async fn submit(
    client: &Client,
    request: Request,
    limit: TimeLimit,
    format: Format,
) -> Result<ExitCode> {
    let stop = limit.start(client)?;
    let leaves = request.leave;
    let id = send(client, request, None, &stop).await?;
    let goal = async { if leaves { client.leave(id).await } else { client.accepted(id).await } };
    let job = follow(client, id, goal, &stop).await?;
    format.print(&job, || job.job.to_string())?;
    let accepted = is_accepted(&job);
    output::note(if accepted { describe::headline(&job) } else { describe::verdict(&job) });
    Ok(if accepted || leaves && describe::is_left(&job) && !job.cancel_requested {
        ExitCode::SUCCESS
    } else {
        exit_code(&job)
    })
}

pub async fn status(client: &Client, job: Reference, format: Format) -> Result<ExitCode> {
    let job = client.status(client.resolve(&job.job).await?).await?;
    collect::warn_if_unlisted(&job);
    if format.deliver(&job, || describe::sheet(&job))? {
        client.given(&job, Given::End);
    }
    Ok(if job.state.is_over() { exit_code(&job) } else { ExitCode::SUCCESS })
}

pub async fn cancel(
    client: &Client,
    job: Reference,
    (limit, leave): (TimeLimit, bool),
    format: Format,
) -> Result<ExitCode> {
    let start = limit.start_later(client);
    let id = client.cancel(&job.job).await?;
    let job = follow(client, id, client.cancelled(id, leave), &start()?).await?;
    if job.outcome_digest.is_some() && job.state != JobState::Cancelled {
        output::note("the job had ended before the cancel reached it");
    }
    if format.tell(&job, describe::verdict(&job))? {
        client.given(&job, Given::Output);
    }
    Ok(exit_code(&job))
}

pub async fn release(client: &Client, references: Vec<String>, format: Format) -> Result<()> {
    let mut jobs = Vec::new();
    for reference in references {
        let id = client.resolve(&reference).await?;
        jobs.push(about(client, id, client.release(id).await.map_err(Into::into)).await?);
    }
    format.confirm(&jobs, Vec::from_iter(jobs.iter().map(describe::headline)).join("\n"))
}

pub async fn fetch(
    client: &Client,
    job: Reference,
    (out, only): (PathBuf, Vec<Glob>),
    limit: TimeLimit,
    format: Format,
) -> Result<ExitCode> {
    let stop = limit.start(client)?;
    let id = find(client, &job, &stop).await?;
    let _head_start = only.is_empty().then(|| client.head_start(id, &out));
    let mut job = follow(client, id, client.outcome(id), &stop).await?;
    let message = if job.has_something_to_save() {
        save(client, &mut job, (&out, &only), &stop).await?;
        output::note(format_args!("verified and saved in {}", out.display()));
        describe::headline(&job)
    } else {
        describe::verdict(&job)
    };
    // A part is not what was asked for, so the job still stops a repeat.
    if format.tell(&job, message)? && only.is_empty() {
        client.given(&job, Given::Files);
    }
    Ok(exit_code(&job))
}

pub async fn logs(
    client: &Client,
    job: Reference,
    follow: bool,
    tail: Option<u64>,
    format: Format,
) -> Result<()> {
    let id = client.resolve(&job.job).await?;
    let mut plain = TaskOutput::default();
    let sink = |stream, bytes: &[u8]| match format {
        Format::Text => plain.write(stream, bytes),
        Format::Json => plain.write_json(stream, bytes),
    };
    let printed = match tail {
        Some(lines) => client.tail(id, lines, follow, sink).await,
        None => client.logs(id, follow, sink).await,
    };
    match printed {
        // The reader, such as `head`, has seen enough.
        Err(Error::Output(error)) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        result => about(client, id, result.map_err(Into::into)).await,
    }
}

pub async fn resume(client: &Client, limit: TimeLimit, format: Format) -> Result<ExitCode> {
    let stop = limit.start(client)?;
    let mut jobs = client.jobs(0).await?;
    jobs.retain(describe::is_unanswered);
    client.resume().await?;
    // One job's wait must not keep the others from being left again. Each gives its error below.
    for job in jobs.iter().filter(|job| describe::is_left(job)) {
        let _ = client.leave_many(&[job.request]).await;
    }
    let (mut confirmed, mut failures) = (HashSet::new(), Vec::new());
    for job in &mut jobs {
        let (id, cancels, is_left) = (job.request, job.cancel_requested, describe::is_left(job));
        let answer = async {
            match (is_left, cancels) {
                // The mirrors may have lost it.
                (true, _) => client.leave(id).await.inspect(|_| _ = confirmed.insert(id)),
                (false, true) => client.wait(id).await,
                (false, false) => client.accepted(id).await,
            }
        };
        match follow(client, id, answer, &stop).await {
            Ok(now) => *job = now,
            Err(error) => failures.push((id, error)),
        }
    }
    let failed = HashSet::<_>::from_iter(failures.iter().map(|(id, _)| *id));
    jobs.retain(|job| !failed.contains(&job.request));
    // A request and a cancel of its key end as one job.
    let mut seen = HashSet::new();
    jobs.retain(|job| seen.insert(job.job));
    if let Some((_, last)) = failures.pop() {
        jobs.iter().for_each(|job| output::note(describe::verdict(job)));
        failures.iter().for_each(|(_, error)| output::note(format_args!("{error:#}")));
        return Err(last);
    } else if jobs.is_empty() {
        output::note("no request of this home is waiting to be sent");
    }
    show(client, &jobs, Given::Output, format)?;
    let is_done = |job: &Job| {
        describe::is_left(job) && confirmed.contains(&job.request)
            || if job.cancel_requested { job.outcome_digest.is_some() } else { is_accepted(job) }
    };
    let undone: Vec<_> = jobs.iter().filter(|job| !is_done(job)).collect();
    undone.iter().for_each(|job| output::note(describe::verdict(job)));
    // As for a sheet, a job that is not over counts before any that is.
    let worst = undone.into_iter().max_by_key(|job| (!job.state.is_over(), job.state.exit_code()));
    Ok(worst.map_or(ExitCode::SUCCESS, exit_code))
}

pub async fn list(client: &Client, limit: usize, open: bool, format: Format) -> Result<()> {
    let mut jobs = client.jobs(if open { 0 } else { limit }).await?;
    jobs.retain(|job| !(open && job.state.is_over()));
    if jobs.iter().any(|job| !job.state.is_over()) {
        output::note("open jobs are shown as last heard of; `sealrun status JOB` asks the worker");
    }
    describe::unsent(&jobs).into_iter().for_each(output::note);
    show(client, &jobs, Given::End, format)
}

fn show(client: &Client, jobs: &[Job], given: Given, format: Format) -> Result<()> {
    if format.deliver(&jobs, || table(jobs, 12))? {
        jobs.iter().for_each(|job| client.given(job, given));
    }
    Ok(())
}

pub(super) fn table(jobs: &[Job], id_digits: usize) -> String {
    let heading =
        ["JOB", "STATE", "STARTED", "WORKER", "TASK", "KEY", "SUBMITTED", "NOTE"].map(Into::into);
    let rows = jobs.iter().map(|job| {
        let started = match job.started {
            Some(true) => "yes",
            _ if job.never_will() => "no",
            Some(false) if job.state.is_over() => "not this request",
            _ => "maybe",
        };
        [
            format!("{:.id_digits$}", job.job),
            job.state.to_string(),
            started.into(),
            job.worker.clone(),
            job.task.clone().unwrap_or_default(),
            job.key.clone().unwrap_or_default(),
            job.submitted_at.map(|time| text::time(time.0)).unwrap_or_default(),
            if job.suspended {
                SUSPENDED.into()
            } else {
                job.note.clone().or(describe::left(job)).unwrap_or_default()
            },
        ]
    });
    text::table([heading].into_iter().chain(rows))
}

/// A quick job may be over by the time that its receipt arrives, and was accepted all the same.
fn is_accepted(job: &Job) -> bool {
    match job.state {
        JobState::Pending | JobState::Refused | JobState::Unknown | JobState::Conflict => false,
        JobState::Cancelled => job.receipt_digest.is_some(),
        _ => true,
    }
}

fn exit_code(job: &Job) -> ExitCode {
    job.state.exit_code().into()
}

fn name_and_value(text: &str) -> Result<(String, String), String> {
    match text.split_once('=') {
        Some((name, value)) if !name.is_empty() => Ok((name.into(), value.into())),
        _ => Err("a parameter is written as NAME=VALUE".into()),
    }
}

/// A silent worker is asked until `--wait` ends. With no such limit, what may be mistyped must not wait for good.
async fn find(client: &Client, Reference { job }: &Reference, stop: &Stop) -> Result<JobId> {
    let search = async {
        if stop.deadline().is_none() {
            match client.resolve_afresh(job).await {
                Err(error @ Error::Unreachable { .. }) if client.has_led_to_a_job(job).await => {
                    output::note(format_args!("still asking: {error}"));
                }
                answer => return answer,
            }
        }
        client.resolve_through_outage(job).await
    };
    let found = stop.unless_interrupted(search).await;
    Ok(found.ok_or_else(|| failure::coded("stopped", anyhow!("stopped by a signal")))??)
}

async fn send(
    client: &Client,
    request: Request,
    out: Option<PathBuf>,
    stop: &Stop,
) -> Result<JobId> {
    let readers = request.sharing.readers();
    let Request { worker, task, key, ttl, again, leave, .. } = request;
    let mut lists = std::collections::BTreeMap::<_, Vec<_>>::new();
    request.params.into_iter().for_each(|(name, value)| lists.entry(name).or_default().push(value));
    let mut params = Params::new();
    lists
        .into_iter()
        .for_each(|(name, values)| params.extend(sealrun_protocol::param::list(&name, values)));
    let replace = request.replace.map(Into::into);
    let spec = Spec {
        worker,
        task,
        params,
        out,
        key,
        readers,
        ttl,
        again,
        replace,
        leave,
        priority: request.priority,
        ..Spec::default()
    };
    let Some(saved) = stop.unless_interrupted(client.submit(spec)).await else {
        let why = "stopped while preparing the request. It may run only if `sealrun jobs` lists it";
        return Err(failure::coded("stopped", anyhow!(why)));
    };
    let id = saved?;
    if request.priority != Priority::Normal {
        describe::kept_priority(&client.job(id).await?, request.priority)
            .into_iter()
            .for_each(output::note);
    }
    Ok(id)
}

async fn finish(
    client: &Client,
    id: JobId,
    to: Delivery,
    stop: &Stop,
    format: Format,
) -> Result<Job> {
    let _head_start = to.out.as_ref().map(|dir| client.head_start(id, dir));
    let end = async {
        match to.out {
            Some(_) => client.outcome(id).await,
            None => client.wait(id).await,
        }
    };
    let mut job = follow(client, id, end, stop).await?;
    let mut saved = None;
    if let Some(dir) = to.out.as_ref().filter(|_| job.has_something_to_save()) {
        saved = Some(save(client, &mut job, (dir, &[]), stop).await?);
    }
    collect::warn_if_unlisted(&job);
    let is_read = match format {
        Format::Json if saved.is_some() => Some(format.deliver(&job, String::new)?),
        Format::Json => Some(collect::print_json(client, &job, &job)?),
        Format::Text if collect::has_output(&job) => {
            collect::print(client, &job, saved.as_ref(), stop).await?
        }
        Format::Text => {
            job.is_whole().then(|| client.collected(job.job));
            None
        }
    };
    let is_told = output::tell(describe::verdict(&job));
    if is_read.unwrap_or(is_told) {
        client.given(&job, if saved.is_some() { Given::Files } else { Given::Output });
    }
    if saved.is_none() && !job.files.is_empty() {
        let files = describe::some_of(&job.files);
        output::note(format_args!("  `sealrun fetch {:.12} --out DIR` saves {files}", job.job));
    }
    Ok(job)
}

async fn save(
    client: &Client,
    job: &mut Job,
    what: (&Path, &[Glob]),
    stop: &Stop,
) -> Result<Saved> {
    let display = (&collect::LastProgress::default(), output::progress_bar("fetching"));
    let saved = collect::save(client, job, what, display, stop).await;
    saved.map_err(|error| failure::about(job.clone(), error))
}

/// Waits for `goal`, telling the user how the job gets on. After a stop, gives the job as it is.
async fn follow(
    client: &Client,
    id: JobId,
    goal: impl Future<Output = Result<Job, Error>>,
    stop: &Stop,
) -> Result<Job> {
    let reached = stop.within(async {
        tokio::select! {
            job = goal => job,
            error = narrate(client, id) => Err(error),
        }
    });
    let job = match reached.await {
        Some(job) => job,
        None => {
            let _ = stop.unless_interrupted(client.last_look(&[id])).await;
            client.job(id).await
        }
    };
    if let Err(error @ (Error::NotLeft(..) | Error::CancelNotLeft(..) | Error::Withheld(..))) = job
    {
        return about(client, id, Err(error.into())).await;
    }
    let lost = || format!("lost track of job {id:.12}, which may have started");
    about(client, id, job.with_context(lost)).await
}

/// A job that ends at once gets no commentary.
pub(super) async fn narrate(client: &Client, id: JobId) -> Error {
    let (mut told, mut bar) = (String::new(), None);
    loop {
        tokio::time::sleep(Duration::from_millis(500)).await;
        let job = match client.job(id).await {
            Ok(job) => job,
            Err(error) => return error,
        };
        let sent = job.upload.map(|it| ("sending", (it.done, it.total)));
        let delivered = job.delivered_bytes.zip(job.written_bytes).map(|it| ("delivered", it));
        if let Some((verb, (done, total))) = sent.or(delivered) {
            let bar = bar.get_or_insert_with(|| output::progress_bar(verb));
            bar.set_message(verb);
            bar.set_length(total);
            bar.set_position(done);
        } else {
            bar = None;
        }
        let headline = describe::headline(&job);
        if headline != told && !job.state.is_over() {
            match &bar {
                Some(bar) => bar.suspend(|| output::note(&headline)),
                None => output::note(&headline),
            }
            told = headline;
        }
    }
}
