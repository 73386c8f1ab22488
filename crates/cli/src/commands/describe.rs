//! A job, in words. Whatever else is said, the reader learns whether the task may have started.

use sealrun_client::{Job, JobState};

use crate::text;

/// One line: where the job stands.
pub fn headline(job: &Job) -> String {
    let mut details = Vec::new();
    details.extend(job.exit_code.filter(|&code| code != 0).map(|code| format!("exit code {code}")));
    details.extend(job.note.clone().filter(|note| !note.is_empty()));
    details.extend(job.queue_place.map(|ahead| format!("{ahead} ahead of it in the queue")));
    details.extend(job.waiting.clone());
    if job.cancel_requested && !job.state.is_over() {
        details.push("the cancel is not confirmed yet".into());
    }
    let details = if details.is_empty() { "".into() } else { format!(" ({})", details.join("; ")) };
    format!("job {:.12}: {}{}", job.job, job.state, text::line(&details))
}

/// Whether the reagent may have been used.
pub fn started(job: &Job) -> &'static str {
    match (job.started, job.state) {
        (Some(true), _) => "yes",
        (_, JobState::Conflict) => "this request did not, but the job that has its key may have",
        (Some(false), state) if state.is_over() => "no, and it never will",
        (_, state) if state.is_over() => "maybe: the worker cannot tell",
        _ => "maybe: it may have started already, or start later",
    }
}

/// What to do about a job that has not succeeded.
pub fn next_step(job: &Job) -> Option<String> {
    let id = format!("{:.12}", job.job);
    let again = if job.key.is_some() { "give it a new key" } else { "repeat the command" };
    Some(match job.state {
        JobState::Succeeded => return None,
        JobState::Pending | JobState::Accepted | JobState::Running if job.cancel_requested => {
            format!("`sealrun wait {id}` goes on sending the cancel until the worker answers")
        }
        JobState::Pending => format!(
            "`sealrun wait {id}` goes on sending it, and `sealrun cancel {id}` stops it; until \
             one of them has an answer, do not run this work elsewhere"
        ),
        JobState::Accepted | JobState::Running => {
            format!("it carries on without you; `sealrun wait {id}` collects it")
        }
        JobState::Refused => "fix the cause and repeat the command, or use another worker".into(),
        JobState::Conflict => {
            let first = job.conflicts_with.map_or("JOB".into(), |first| format!("{first:.12}"));
            format!("`sealrun status {first}` shows that job; different work needs another key")
        }
        JobState::Unknown => "ask the lab whether it ran before you run it again".into(),
        _ if job.started == Some(false) => format!("to run the work after all, {again}"),
        _ => format!(
            "`sealrun fetch {id} --out DIR` saves what it left. It is never rerun for you; for \
             a second run, {again}"
        ),
    })
}

/// The note that ends a wait.
pub fn verdict(job: &Job) -> String {
    let mut lines = vec![headline(job)];
    if let Some(next) = next_step(job) {
        lines.push(format!("  started: {}", started(job)));
        if let Some(until) = job.may_start_until {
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
    let params = job.params.iter().map(|(name, value)| format!(" {name}={}", text::word(value)));
    let files = (!job.files.is_empty()).then(|| some_of(&job.files));
    let fields = [
        ("job", Some(job.job.to_string())),
        ("worker", Some(job.worker.clone())),
        ("task", job.task.clone().map(|task| task + &params.collect::<String>())),
        ("key", job.key.clone()),
        ("state", Some(job.state.to_string())),
        ("started", Some(started(job).into())),
        ("exit code", job.exit_code.map(|code| code.to_string())),
        ("note", job.note.clone().filter(|note| !note.is_empty())),
        ("ahead in queue", job.queue_place.map(|ahead| ahead.to_string())),
        ("waiting", job.waiting.clone()),
        ("cancel", job.cancel_requested.then(|| "requested".into())),
        ("submitted", moment(job.submitted_at)),
        ("may be accepted until", moment(job.may_start_until)),
        ("ended", moment(job.ended_at)),
        ("worker last seen", moment(job.last_seen).filter(|_| !job.state.is_over())),
        ("result size", job.result_bytes.map(|bytes| indicatif::HumanBytes(bytes).to_string())),
        ("files", files),
        ("fetch before", moment(job.expires_at)),
        ("expired", job.expired.then(|| "the worker no longer keeps its output".into())),
        ("outcome digest", job.outcome_digest.map(|digest| digest.to_string())),
        ("warning", job.contradiction.then(|| "the worker signed two different outcomes".into())),
    ];
    fields.into_iter().filter_map(|(name, value)| Some([name.into(), value?]))
}

pub fn some_of(files: &[String]) -> String {
    const SHOWN: usize = 5;
    let shown: Vec<_> = files.iter().take(SHOWN).map(|file| text::word(file)).collect();
    match files.len().saturating_sub(SHOWN) {
        0 => shown.join(", "),
        more => format!("{} and {more} more", shown.join(", ")),
    }
}
