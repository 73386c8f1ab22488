//! A job, in words. Whatever else is said, the reader learns whether the task may have started.

use indicatif::HumanBytes;
use sealrun_client::{Job, JobState, Priority};
use sealrun_protocol::{Now, job::Reason};

use crate::text;

/// One line: where the job stands.
pub fn headline(job: &Job) -> String {
    let mut details = Vec::new();
    details.extend(job.exit_code.filter(|&code| code != 0).map(|code| format!("exit code {code}")));
    details.extend(job.note.clone().filter(|note| !note.is_empty()));
    details.extend(job.queue_place.map(|ahead| format!("{ahead} ahead of it in the queue")));
    details.extend(job.waiting.clone());
    details.extend(left(job));
    if job.cancel_requested && !job.state.is_over() {
        details.push("the cancel is not confirmed yet".into());
    }
    let details = if details.is_empty() { "".into() } else { format!(" ({})", details.join("; ")) };
    format!("job {:.12}: {}{}", job.job, job.state, text::line(&details))
}

/// What waits for the worker on its mirrors.
pub fn left(job: &Job) -> Option<String> {
    match job.left_until {
        _ if job.cancel_left => Some("a cancel is left on its mirrors".into()),
        until => Some(format!("left on its mirrors until {}", text::time(until?.0))),
    }
}

/// Whether the worker will find the request or its cancel, with no help from this home.
pub fn is_left(job: &Job) -> bool {
    match job.cancel_requested {
        true => job.cancel_left,
        false => job.left_until.is_some_and(|until| until.0 > Now::system().wall_ms),
    }
}

/// Whether the reagent may have been used. "Never will" is the permission to use it elsewhere.
pub fn started(job: &Job) -> String {
    if let Some(other) = &job.other_worker {
        return format!(
            "not on this worker, but its key was also given to {other}, where it may have"
        );
    }
    if let Some(heir) = job.replaced_by.filter(|_| job.started == Some(false)) {
        return format!(
            "this job did not, but its key was given to job {heir:.12}, which may have"
        );
    }
    let answer = match (job.started, job.state) {
        (Some(true), _) => "yes",
        (_, JobState::Conflict) if job.key.is_none() => {
            "this request did not, but its row's other job may have"
        }
        _ if job.conflict_never_started => "this request did not, nor did the job that has its key",
        (_, JobState::Conflict) => "this request did not, but the job that has its key may have",
        _ if job.never_will() && job.key.is_some() => {
            return format!("no, and it never will on {}", text::line(&job.worker));
        }
        _ if job.never_will() => "no, and it never will",
        _ if job.may_be_replaced => {
            "this job did not, but its worker has not confirmed that no other job has its key now"
        }
        (_, JobState::Refused) if job.key.is_none() => "this request did not, and cannot",
        (_, JobState::Refused) => {
            "this request did not, and cannot; that says nothing of other requests with its key"
        }
        (Some(false), state) if state.is_over() => {
            "your job did not, and cannot; that says nothing of other users' jobs with its key"
        }
        (_, state) if state.is_over() => "maybe: the worker cannot tell",
        _ => "maybe: it may have started already, or start later",
    };
    answer.into()
}

/// What to do about a job that has not succeeded.
pub fn next_step(job: &Job) -> Option<String> {
    let id = format!("{:.12}", job.job);
    Some(match job.state {
        JobState::Succeeded => return None,
        _ if job.cancel_left => format!(
            "the worker reads the cancel when it returns, and `sealrun wait {id}` gives its answer; \
             until then, do not run this work elsewhere"
        ),
        JobState::Pending if is_left(job) && !job.is_missing => format!(
            "it is not accepted yet, and needs nothing more from this machine; `sealrun wait {id}` \
             collects it, and `sealrun cancel {id}` stops it"
        ),
        JobState::Pending | JobState::Accepted | JobState::Running if job.cancel_requested => {
            format!("`sealrun wait {id}` goes on sending the cancel until the worker answers")
        }
        JobState::Pending => format!(
            "`sealrun wait {id}` sends it, and `sealrun cancel {id}` stops it; until \
             one of them has an answer, do not run this work elsewhere"
        ),
        JobState::Accepted if job.suspended && job.waiting.as_ref().is_some_and(|it| it.contains("cancel or release")) => {
            format!("`sealrun cancel {id}` ends it, and only `sealrun release {id}` lets it start")
        }
        JobState::Accepted if job.suspended => format!(
            "if you sent it, `sealrun release {id}` lets it start; if not, `sealrun cancel {id}`. \
             It is cancelled 7 days after the replacement"
        ),
        JobState::Accepted | JobState::Running => {
            format!("it carries on without you; `sealrun wait {id}` collects it")
        }
        JobState::Refused if job.is_withdrawn && job.key.is_some() => {
            "you cancelled it, so a repeat does not send it again; to run it after all, add --again".into()
        }
        JobState::Refused if job.reason == Some(Reason::Expired) => {
            "repeat the command, which goes on from any input that was uploaded; --ttl gives it \
             longer"
                .into()
        }
        JobState::Refused if job.reason == Some(Reason::BadKey) => {
            "correct the key as the worker's reason says, and repeat the command".into()
        }
        JobState::Refused if job.key.is_some() => {
            "fix the cause and repeat the command, with the same worker and key".into()
        }
        JobState::Refused => "fix the cause and repeat the command".into(),
        JobState::Conflict
            if let Some((other, key)) = job.claimed_by.as_ref().zip(job.key.as_ref()) =>
        {
            let there = text::word(&format!("{other}/{key}"));
            format!("`sealrun status {there}` shows that job; check the key for a mistake")
        }
        JobState::Conflict if let Some(first) = job.conflicts_with.filter(|_| job.conflict_never_started) => {
            format!("check the key for a mistake; if it is right, add --replace={first:.12}")
        }
        JobState::Conflict => match (&job.held_by, job.conflicts_with) {
            (Some(name), _) => {
                format!("ask {} or the lab what became of that job", text::line(name))
            }
            (None, first) => {
                let first = first.map_or("JOB".into(), |first| format!("{first:.12}"));
                let advice = if job.key.is_some() { "check the key for a mistake" } else { "run the sheet again" };
                format!("`sealrun status {first}` shows that job; {advice}")
            }
        },
        JobState::Unknown => "only the lab can tell you whether it ran".into(),
        _ if let Some(heir) = job.replaced_by => format!("`sealrun status {heir:.12}` shows its replacement"),
        _ if let Some((other, key)) = job.other_worker.as_ref().zip(job.key.as_ref()) => {
            format!("`sealrun status {}` shows that job", text::word(&format!("{other}/{key}")))
        }
        _ if job.never_will() && job.key.is_some() => {
            format!("its key stays spent on this worker, and the work may go to another; to run it here after all, add --replace={id}")
        }
        _ if job.may_be_replaced => format!(
            "another of your machines may have replaced it, or the lab freed its key; before you take \
             the work elsewhere, see `sealrun status {id}` while the worker is on"
        ),
        _ if job.never_will() => "to run the work after all, repeat the command".into(),
        JobState::Failed if job.started == Some(false) && !job.sources.is_empty() => {
            format!("your key stays spent; unless another job may have used its sample, fix the cause, and \
             repeat the command with --replace={id} or a new key")
        }
        _ if job.started == Some(false) => {
            "your key stays spent; ask the lab before you use its sample elsewhere".into()
        }
        _ if job.expired => {
            "the worker no longer has what it left. It is never rerun, and may have used up what it \
             was given"
                .into()
        }
        _ => format!(
            "`sealrun fetch {id} --out DIR` saves what it left. It is never rerun, and may have used \
             up what it was given"
        ),
    })
}

/// Whether a request or a cancel of this home waits for a command to send it.
pub fn is_unsent(job: &Job) -> bool {
    is_unanswered(job) && !is_left(job)
}

pub fn is_unanswered(job: &Job) -> bool {
    let is_pending = job.state == JobState::Pending && job.submitted_at.is_some();
    is_pending || (job.cancel_requested && !job.state.is_over())
}

/// Points out such jobs, if there are any.
pub fn unsent(jobs: &[Job]) -> Option<String> {
    let name = |job: &Job| match &job.key {
        Some(key) => format!("{}/{key}", job.worker),
        None => format!("{:.12}", job.job),
    };
    let names: Vec<_> = jobs.iter().filter(|job| is_unsent(job)).map(name).collect();
    (!names.is_empty()).then(|| {
        format!(
            "unsent, or with no answer yet: {}. `sealrun resume` sends every such request and \
             cancel; first withdraw any that you no longer want with `sealrun cancel JOB`",
            some_of(&names)
        )
    })
}

/// For a repeat that asks for another priority than its waiting job has.
pub fn kept_priority(job: &Job, asked: Priority) -> Option<String> {
    let kept = job.priority.filter(|&it| it != asked && job.state < JobState::Running)?;
    Some(format!(
        "job {:.12} was sent before, so its priority stays {kept}. To change that, cancel it, and \
         send it anew with {}",
        job.job,
        if job.key.is_some() { "--replace" } else { "a key" }
    ))
}

/// The note that ends a wait.
pub fn verdict(job: &Job) -> String {
    let mut lines = vec![headline(job)];
    if let Some(next) = next_step(job) {
        lines.push(format!("  started: {}", started(job)));
        if let Some(until) = job.may_start_until.filter(|_| job.left_until.is_none()) {
            lines.push(format!("  may be accepted until: {}", text::moment(until.0)));
        }
        lines.push(format!("  next: {next}"));
    }
    lines.join("\n")
}

/// Everything known about a job but its output, and what to do about it.
pub fn sheet(job: &Job) -> String {
    text::table(facts(job).chain(next_step(job).map(|next| ["next".into(), next])))
}

/// For a job that was read from a proof, and that the reader may not own.
pub fn signed_facts(job: &Job) -> String {
    let facts = facts(job).filter(|[name, _]| name != "worker");
    let signers = [("asked by user", job.user), ("signed by worker", Some(job.worker_address))];
    let signers = signers.map(|(role, address)| Some([role.into(), address?.to_string()]));
    text::table(facts.chain(signers.into_iter().flatten()))
}

fn facts(job: &Job) -> impl Iterator<Item = [String; 2]> {
    let moment = |time: Option<sealrun_client::Time>| time.map(|time| text::moment(time.0));
    let ran =
        job.started_at.zip(job.exited_at).map(|(from, to)| (text::time(from.0), text::time(to.0)));
    let params = job.params.iter().map(|(name, value)| format!(" {name}={}", text::word(value)));
    let files = (!job.files.is_empty()).then(|| some_of(&job.files));
    let gone = if job.deleted {
        "its result was deleted"
    } else {
        "the worker no longer keeps its output"
    };
    let delivered = job.delivered_bytes.zip(job.written_bytes);
    let fields = [
        ("job", Some(job.job.to_string())),
        ("worker", Some(job.worker.clone())),
        ("task", job.task.clone().map(|task| task + &params.collect::<String>())),
        ("key", job.key.clone()),
        ("priority", job.priority.and_then(|it| it.unless_normal()).map(|it| it.to_string())),
        ("state", Some(job.state.to_string())),
        ("started", Some(started(job))),
        ("exit code", job.exit_code.map(|code| code.to_string())),
        ("note", job.note.clone().filter(|note| !note.is_empty())),
        ("ahead in queue", job.queue_place.map(|ahead| ahead.to_string())),
        ("waiting", job.waiting.as_ref().map(|why| why.trim_start_matches("waiting ").into())),
        (
            "delivered",
            delivered.map(|(done, all)| {
                format!("{} of the {} written so far", HumanBytes(done), HumanBytes(all))
            }),
        ),
        ("cancel", job.cancel_requested.then(|| "requested".into())),
        ("submitted", moment(job.submitted_at)),
        ("left", left(job).map(|left| left.replace("left on", "on"))),
        ("may be accepted until", moment(job.may_start_until)),
        ("ran", ran.map(|(from, to)| format!("from {from} to {to}, by the worker's clock"))),
        ("ran on", job.ran_on.clone()),
        ("CPU time", job.cpu_time.map(|time| format!("{:.3} s", time.as_secs_f64()))),
        ("peak memory", job.peak_memory_bytes.map(|bytes| HumanBytes(bytes).to_string())),
        ("ended", moment(job.ended_at)),
        ("worker last seen", moment(job.last_seen).filter(|_| !job.state.is_over())),
        ("result size", job.result_bytes.map(|bytes| HumanBytes(bytes).to_string())),
        ("files", files),
        ("fetch before", moment(job.expires_at)),
        ("expired", job.expired.then(|| gone.into())),
        ("lost", job.lost.then(|| "the worker and its mirrors lost its result".into())),
        ("task definition", job.definition.map(|digest| digest.to_string())),
        ("outcome digest", job.outcome_digest.map(|digest| digest.to_string())),
        ("warning", job.contradiction.then(|| "the worker signed two different outcomes".into())),
    ];
    let sources = job.sources.iter().map(|it| {
        let outcome = it.outcome_digest.map(|digest| format!(", outcome {digest}"));
        let from = format!("{} of job {}", text::word(&it.path), it.job.as_typed());
        [format!("input {}", text::word(&it.param)), from + &outcome.unwrap_or_default()]
    });
    fields.into_iter().filter_map(|(name, value)| Some([name.into(), value?])).chain(sources)
}

pub fn some_of(files: &[String]) -> String {
    const SHOWN: usize = 5;
    let shown: Vec<_> = files.iter().take(SHOWN).map(|file| text::word(file)).collect();
    match files.len().saturating_sub(SHOWN) {
        0 => shown.join(", "),
        more => format!("{} and {more} more", shown.join(", ")),
    }
}
