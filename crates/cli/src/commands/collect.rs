//! Saves or prints the result of a job that has ended.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Result, anyhow};
use indicatif::ProgressBar;
use sealrun_client::{Client, Error, Glob, Job, JobState, Progress, Renamed, Saved};
use sealrun_protocol::Address;
use sealrun_protocol::limits::MAX_INLINE_BYTES;
use sealrun_protocol::message::Stream;
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout_at};

use crate::output::{self, Taken, TaskOutput};
use crate::stop::Stop;
use crate::{failure, text};

/// Past the end of `--wait`, a download goes on unless it stands still for this long.
const STALL: Duration = Duration::from_secs(10);
/// The same for one that has yet to move. That is enough to connect.
const FIRST_STALL: Duration = Duration::from_secs(4);

/// When any of the downloads that share the line last moved.
#[derive(Default)]
pub struct LastProgress {
    moved_at: Mutex<Option<Instant>>,
    is_warned: AtomicBool,
    /// The workers of which a download was given up, and none has moved since.
    stalled: Mutex<HashSet<Address>>,
}

impl LastProgress {
    fn note(&self, worker: Address) {
        *self.moved_at() = Some(Instant::now());
        self.is_warned.store(false, Ordering::Relaxed);
        self.stalled().remove(&worker);
    }

    fn warn_once(&self) {
        if !self.is_warned.swap(true, Ordering::Relaxed) {
            output::note("the download is standing still; trying on");
        }
    }

    fn stalled(&self) -> MutexGuard<'_, HashSet<Address>> {
        self.stalled.lock().expect("no panic under this lock")
    }

    fn moved_at(&self) -> MutexGuard<'_, Option<Instant>> {
        self.moved_at.lock().expect("no panic under this lock")
    }
}

/// A failure whose output is gone is still reported as that failure.
pub fn has_output(job: &Job) -> bool {
    let at_hand = !job.expired || job.stdout.is_some() || !(job.deleted || is_large(job));
    job.state == JobState::Succeeded || job.lost || (job.result_bytes.is_some() && at_hand)
}

fn is_large(job: &Job) -> bool {
    job.result_bytes > Some(MAX_INLINE_BYTES as u64)
}

/// Draws `bar`, and fills in the job's text and file names. With patterns it saves `only` some files,
/// and lists those.
pub async fn save(
    client: &Client,
    job: &mut Job,
    (dir, only): (&Path, &[Glob]),
    (last_progress, bar): (&LastProgress, ProgressBar),
    stop: &Stop,
) -> Result<Saved> {
    let (id, worker) = (job.request, job.worker_address);
    let (mut has_begun, is_on_disk) = (false, &AtomicBool::new(false));
    let progress = move |now: Progress| {
        // The first report only gives the size.
        if std::mem::replace(&mut has_begun, true) {
            last_progress.note(worker);
        }
        is_on_disk.store(now.is_on_disk, Ordering::Relaxed);
        bar.set_length(now.total);
        bar.set_position(now.done);
    };
    let download = async {
        match only {
            [] => client.fetch(id, dir, progress).await,
            _ => client.fetch_only(id, dir, only.into(), progress).await,
        }
    };
    // Checking and syncing files can take long, and a repeat would only begin that again.
    let disk_work = async {
        loop {
            sleep(FIRST_STALL / 4).await;
            is_on_disk.load(Ordering::Relaxed).then(|| last_progress.note(worker));
        }
    };
    let download = async { tokio::select!(saved = download => saved, never = disk_work => never) };
    // Otherwise each of a sheet's downloads would wait out the same silence.
    let is_skipped = is_large(job) && last_progress.stalled().contains(&worker);
    let saved = match is_skipped {
        true => Err(stalled("another download from its worker has stood still")),
        false => while_moving(download, worker, last_progress, stop).await,
    };
    // A pipeline expects the folder even if the job left nothing.
    let saved = saved.and_then(|saved| Ok(std::fs::create_dir_all(dir).map(|()| saved)?));
    let retry = || match only {
        [] => format!("`sealrun fetch {:.12} --out DIR` resumes", job.job),
        _ => format!(
            "`sealrun status {:.12}` lists its files, and the same command resumes",
            job.job
        ),
    };
    let saved =
        saved.map_err(|error| undelivered(job, error, "its result is not saved", retry()))?;
    job.expires_at.take_if(|_| only.is_empty());
    if !only.is_empty() {
        job.show_some_saved(&saved);
    } else if (!job.listed && job.result_bytes.is_some()) || !saved.renamed.is_empty() {
        job.show_saved(&saved);
    }
    note_renamed(job);
    Ok(saved)
}

/// Prints the task's standard output and error, from `saved` if they are there.
///
/// If that is the whole result, and the reader took all of it, it has been handed over. That collects
/// only a small one: a repeat of the command would empty the file that a large one was sent to.
///
/// Returns whether a reader took any of the standard output, or else of the errors, if there was any.
pub async fn print(
    client: &Client,
    job: &Job,
    saved: Option<&Saved>,
    stop: &Stop,
) -> Result<Option<bool>> {
    let last_progress = LastProgress::default();
    let (mut output, mut is_cut_short, mut is_read) = (TaskOutput::default(), false, [None; 2]);
    let mut sink = |stream, bytes: &[u8]| {
        let taken = output.offer(stream, bytes)?;
        last_progress.note(job.worker_address);
        is_cut_short |= taken < Taken::All;
        let is_read = &mut is_read[usize::from(stream == Stream::Stderr)];
        *is_read = (!bytes.is_empty()).then_some(taken > Taken::Nothing).max(*is_read);
        Ok(())
    };
    let printed = match (saved, &job.stdout, &job.stderr) {
        (Some(saved), ..) => print_saved(saved, &mut sink).map_err(Into::into),
        (None, Some(stdout), Some(stderr)) if !job.deleted => {
            sink(Stream::Stdout, stdout.as_bytes())
                .and_then(|()| sink(Stream::Stderr, stderr.as_bytes()))
                .map_err(|error| Error::Output(error).into())
        }
        _ => {
            while_moving(
                client.logs(job.request, false, &mut sink),
                job.worker_address,
                &last_progress,
                stop,
            )
            .await
        }
    };
    let value = job.value.as_ref().filter(|it| !it.is_null());
    let printed = printed.and_then(|()| match value {
        Some(value) => Ok(sink(Stream::Stdout, format!("{value}\n").as_bytes())?),
        None => Ok(()),
    });
    if printed.is_ok() && !is_cut_short && job.is_only_output() && saved.is_none() {
        client.collected(job.job);
    }
    let retry = || format!("`sealrun logs {:.12}` tries again", job.job);
    printed.map_err(|error| undelivered(job, error, "its output is not all printed", retry()))?;
    Ok(is_read[0].or(is_read[1]))
}

/// Trying again is advised only if it can help.
fn undelivered(job: &Job, error: anyhow::Error, problem: &str, retry: String) -> anyhow::Error {
    let is_gone = matches!(
        failure::cause(&error),
        Some(Error::Expired(_) | Error::Deleted(_) | Error::Lost(_) | Error::NotKept)
    );
    let retry = if is_gone { String::new() } else { format!(" ({retry})") };
    let (id, state) = (job.job, job.state);
    error.context(format!(
        "job {id:.12} is over ({state}) and will not run again, but {problem}{retry}"
    ))
}

/// Prints a job as JSON. If that holds its whole result, it has been handed over. That collects
/// only a small one: a repeat of the command would empty the file that a large one was sent to.
///
/// Returns whether a reader took any of it.
pub fn print_json(client: &Client, job: &Job, line: &impl Serialize) -> Result<bool> {
    let taken = output::deliver(text::json(line)?)?;
    if taken == Taken::All && job.is_whole() {
        client.collected(job.job);
    }
    Ok(taken > Taken::Nothing)
}

/// Empty fields must not pass for an empty result.
pub fn warn_if_unlisted(job: &Job) {
    if job.lacks_listing() {
        output::note(format_args!(
            "warning: no answer in time, so the text and file names are left out of job {0:.12}; \
             `sealrun fetch {0:.12} --out DIR` saves its result",
            job.job
        ));
    }
}

fn note_renamed(job: &Job) {
    const NAMED: usize = 20;
    for Renamed { name, saved_as } in job.renamed.iter().take(NAMED) {
        let (name, saved_as) = (text::line(name), text::line(saved_as));
        output::note(format_args!(
            "this system cannot hold \"{name}\", so it is saved as \"{saved_as}\""
        ));
    }
    if let more @ 1.. = job.renamed.len().saturating_sub(NAMED) {
        output::note(format_args!("and {more} more are renamed; --json lists them all"));
    }
}

fn print_saved(
    saved: &Saved,
    sink: &mut impl FnMut(Stream, &[u8]) -> io::Result<()>,
) -> io::Result<()> {
    for (stream, path) in [(Stream::Stdout, &saved.stdout), (Stream::Stderr, &saved.stderr)] {
        let Some(path) = path else { continue };
        let mut file = BufReader::with_capacity(256 * 1024, File::open(path)?);
        while let bytes @ [_, ..] = file.fill_buf()? {
            let length = bytes.len();
            sink(stream, bytes)?;
            file.consume(length);
        }
    }
    Ok(())
}

fn stalled(why: &str) -> anyhow::Error {
    failure::coded("stalled", anyhow!("--wait has ended, and {why}"))
}

async fn while_moving<T>(
    download: impl Future<Output = Result<T, Error>>,
    worker: Address,
    last_progress: &LastProgress,
    stop: &Stop,
) -> Result<T> {
    let (mut download, began) = (std::pin::pin!(download), Instant::now());
    let mut warned_at = None;
    loop {
        let moved_at = *last_progress.moved_at();
        let stalls_at = moved_at.map_or(began, |at| at + STALL).max(began + FIRST_STALL);
        let ends_at = stop.deadline().map(|at| at.max(stalls_at));
        let warns_at = moved_at.max(warned_at).map_or(began, |at| at.max(began)) + STALL;
        let step = timeout_at(ends_at.map_or(warns_at, |at| at.min(warns_at)), &mut download);
        let step = stop.unless_interrupted(step).await;
        match step.ok_or_else(|| failure::coded("stopped", anyhow!("stopped by a signal")))? {
            Ok(result) => return Ok(result?),
            Err(_) if *last_progress.moved_at() != moved_at => {}
            Err(_) if ends_at.is_some_and(|at| at <= Instant::now()) => {
                last_progress.stalled().insert(worker);
                return Err(stalled("neither the worker nor its mirrors are sending"));
            }
            Err(_) => {
                last_progress.warn_once();
                warned_at = Some(Instant::now());
            }
        }
    }
}
