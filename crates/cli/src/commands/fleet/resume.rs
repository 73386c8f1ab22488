//! `fleet resume --after-gap`: one word for every worker that waits because the relay lost its disks.

use std::collections::BTreeSet;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use sealrun_protocol::{Address, fleet::Edit};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{Admin, UNCONFIRMED, args::Patience, exit_code};
use crate::{output, text};

const OTHER_CAUSE: &str = "its gap has another cause than lost disks, or its sealrun is older";
const STILL_IN_USE: &str = "a mirror that it takes for lost answers other workers";

/// What matters here of a worker's status.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Status {
    pauses: Vec<Pause>,
    /// Also if it does not wait, since its original may yet come back.
    needs_own_word: Option<String>,
    recoveries: Vec<Value>,
    journal: Journal,
}

#[derive(Deserialize)]
struct Pause {
    id: String,
    waiting_for: Option<String>,
    lost_mirrors: Option<Vec<String>>,
}

#[derive(Default, Deserialize)]
struct Journal {
    mirrors: Vec<Value>,
}

#[derive(Serialize)]
struct LeftOut<'a> {
    name: &'a str,
    reason: String,
    /// If it waits.
    pause: Option<&'a str>,
}

impl Admin<'_> {
    pub(super) async fn resume_after_gap(&mut self, patience: Patience) -> Result<ExitCode> {
        self.fleet.repair().await?;
        let workers = self.all_workers();
        let (answers, _) = self.confirm(&workers, Patience { wait: None }).await?;
        let statuses = Vec::from_iter(answers.iter().map(Status::read));
        let in_use =
            BTreeSet::from_iter(statuses.iter().flatten().flat_map(Status::mirrors_in_use));
        let lost = statuses.iter().flatten().filter_map(Status::lost_mirrors).flatten();
        let lost = &BTreeSet::from_iter(lost) - &in_use;

        let (mut covered, mut left_out, mut except) = (Vec::new(), Vec::new(), Vec::new());
        let (mut waiting, mut silent) = (Vec::new(), Vec::new());
        for (worker @ (name, address), status) in workers.iter().zip(&statuses) {
            let pause = status.as_ref().and_then(Status::gap).map(|pause| &*pause.id);
            if let Some(reason) = status.as_ref().and_then(|it| it.objection(&lost)) {
                left_out.push(LeftOut { name, reason, pause });
                except.push(*address);
                continue;
            }
            covered.push(worker.clone());
            waiting.extend(pause.map(|_| &**name));
            silent.extend(status.is_none().then_some(&**name));
        }
        left_out.iter().for_each(LeftOut::note);
        ensure!(
            !lost.is_empty(),
            "no worker that answers waits because the relay's disks were lost, so nothing was sent"
        );
        let word = |edit: &mut Edit| {
            edit.resume_after_gap(Vec::from_iter(lost.iter().copied()), except.clone());
            Ok(())
        };
        self.edit(word).await?;

        let (answers, unconfirmed) = self.confirm(&covered, patience).await?;
        let (mut resumed, mut still_waiting) = (Vec::new(), Vec::new());
        for ((name, _), answer) in covered.iter().zip(&answers) {
            let waits = Status::read(answer).map(|status| status.gap().is_some());
            let waited = waiting.contains(&&**name);
            match waits.filter(|_| !unconfirmed.contains(name)).unwrap_or(waited) {
                true => still_waiting.push(&**name),
                false => resumed.extend(waited.then_some(&**name)),
            }
        }
        if !silent.is_empty() {
            output::note(text::line(&format!(
                "no answer from {}. Each goes on when it is back, unless it has rebooted, was \
                 recovered or copied, or has lost other mirrors too",
                silent.join(", ")
            )));
        }
        let all = json!({
            "lost_mirrors": lost,
            "resumed": resumed,
            "still_waiting": still_waiting,
            "left_out": left_out,
            "unconfirmed": unconfirmed,
        });
        let row = |state: &str, name: &str| vec![text::word(name).to_string(), state.into()];
        let rows = (resumed.iter().map(|name| row("resumed", name)))
            .chain(still_waiting.iter().map(|name| row("still waiting", name)))
            .chain(left_out.iter().map(|it| row("left out", it.name)));
        let heading = vec!["WORKER".into(), "STATE".into()];
        self.format.print(&all, || text::table([heading].into_iter().chain(rows)))?;
        Ok(match still_waiting.is_empty() {
            true => exit_code(&unconfirmed, patience),
            false => UNCONFIRMED.into(),
        })
    }
}

impl Status {
    /// `None` if the worker did not answer.
    fn read(answer: &Value) -> Option<Self> {
        Self::deserialize(answer).ok()
    }

    fn gap(&self) -> Option<&Pause> {
        self.pauses.iter().find(|pause| pause.waiting_for.is_some())
    }

    fn lost_mirrors(&self) -> Option<Vec<Address>> {
        self.gap()?.lost_mirrors.as_ref()?.iter().map(|it| it.parse().ok()).collect()
    }

    fn mirrors_in_use(&self) -> impl Iterator<Item = Address> {
        let answering = self.journal.mirrors.iter().filter(|it| it["state"] == "answering");
        answering.filter_map(|it| it["address"].as_str()?.parse().ok())
    }

    /// Why the word must leave this worker out.
    fn objection(&self, lost: &BTreeSet<Address>) -> Option<String> {
        let recovered = (!self.recoveries.is_empty()).then(|| "it was recovered".into());
        recovered.or_else(|| self.needs_own_word.clone()).or_else(|| match self.lost_mirrors() {
            None => self.gap().map(|_| OTHER_CAUSE.into()),
            Some(own) => own.iter().any(|it| !lost.contains(it)).then(|| STILL_IN_USE.into()),
        })
    }
}

impl LeftOut<'_> {
    fn note(&self) {
        let Self { name, reason, pause } = self;
        let advice = pause.map(|id| {
            format!(". Check its grants and queue, and then run `sealrun fleet resume {name} {id}`")
        });
        let advice = advice.unwrap_or_default();
        output::note(text::line(&format!("leaving out {name}, since {reason}{advice}")));
    }
}
