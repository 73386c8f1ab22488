//! Whether two requests with one key ask for the same work, and if not, what differs.

use crate::{
    machine::{Result, admission::clip},
    state::record::{Accepted, SpentKey},
};
use sealrun_protocol::{
    Hash, codec,
    job::{Action, Params, Replaces, Request},
};
use sealrun_runner::Tasks;
use std::collections::BTreeSet;

const SHOWN_CHARS: usize = 64;

/// What a job that spent a key asked for.
pub enum Work {
    /// With its parameters in their canonical spelling. Its readers are those that it was given.
    Whole(Box<Request>, Params),
    /// The job has been dropped.
    Digests(Box<SpentKey>),
}

impl Work {
    pub fn of(accepted: &Accepted, tasks: &Tasks) -> Result<Self> {
        let readers =
            Some(accepted.readers.iter().flatten().map(crate::fleet::as_requested).collect());
        let request = Request { readers, ..codec::decode(&accepted.request.body)? };
        let [given, filled] = canonical(&request, tasks);
        // Under another definition, today's defaults may not be the ones that it ran with.
        let is_same = request
            .task()
            .and_then(|name| tasks.get(name))
            .is_some_and(|task| task.digest() == accepted.task);
        Ok(Self::Whole(request.into(), if is_same { filled } else { given }))
    }

    /// An older entry of the ledger does not say.
    pub fn action(&self) -> Option<&Action> {
        match self {
            Self::Whole(request, _) => Some(&request.action),
            Self::Digests(spent) if spent.content.is_none() => Some(&Action::CancelKey),
            Self::Digests(spent) => spent.task.as_ref(),
        }
    }

    pub fn task(&self) -> Option<&str> {
        self.action()?.task()
    }

    pub fn replaces(&self) -> Option<Replaces> {
        match self {
            Self::Whole(request, _) => request.replaces,
            Self::Digests(spent) => spent.replaces,
        }
    }

    /// Whether a client of 0.5.0 or older may have sent it. A cancel by key does not show that.
    pub fn is_of_old_client(&self) -> bool {
        match self {
            Self::Whole(request, _) => request.task().is_some() && request.takes_trees.is_none(),
            Self::Digests(spent) => spent.is_of_old_client == Some(true),
        }
    }

    pub fn is_cancel(&self) -> bool {
        self.action() == Some(&Action::CancelKey)
    }

    /// Its content as typed, and as canonically spelled.
    pub fn digests(&self) -> [Option<Hash>; 2] {
        match self {
            Self::Whole(..) if self.is_cancel() => [None; 2],
            Self::Whole(request, params) => {
                [request.content(), request.content_with(params, request.input_contents()[0])]
                    .map(Some)
            }
            Self::Digests(spent) => [spent.content, spent.canonical],
        }
    }

    /// `None` for the same work. A cancel by key matches anything.
    pub fn difference(&self, request: &Request, tasks: &Tasks) -> Option<String> {
        let asked = request.task().filter(|_| !self.is_cancel())?;
        let ([given, filled], inputs) = (canonical(request, tasks), request.input_contents());
        let digests = self.digests();
        let is_same = |params| {
            inputs
                .iter()
                .any(|&inputs| digests.contains(&Some(request.content_with(params, inputs))))
        };
        if [&request.params, &given, &filled].into_iter().any(is_same) {
            let Self::Whole(first, _) = self else { return None };
            return request.reader_change(first.readers.as_deref()?).map(clip);
        }
        Some(match (self, self.task()) {
            (_, Some(task)) if task != asked => {
                format!("the task was {task:?}, and is now {asked:?}")
            }
            (Self::Whole(first, before), _) => {
                // What was typed alike is no difference, even where only one side could be spelled out.
                let names = BTreeSet::from_iter(first.params.keys().chain(request.params.keys()));
                let retyped = names
                    .into_iter()
                    .filter(|&name| first.params.get(name) != request.params.get(name));
                let mut parts =
                    Vec::from_iter(retyped.filter_map(|name| change(name, before, &filled)));
                if !inputs.contains(&first.input_contents()[0]) {
                    parts.push("the input files differ".into());
                }
                if parts.is_empty() {
                    parts.push("the task's definition has changed since".into());
                }
                clip(parts.join("; "))
            }
            (_, Some(_)) => "its parameters or input files differ, and are no longer kept".into(),
            (_, None) => {
                "its task, parameters or input files differ, and are no longer kept".into()
            }
        })
    }
}

/// The parameters in one spelling: those that were given, and those with the defaults added.
fn canonical(request: &Request, tasks: &Tasks) -> [Params; 2] {
    let filled = request.task().and_then(|name| tasks.get(name)?.canonical(&request.params).ok());
    let filled = filled.unwrap_or_else(|| request.params.clone());
    let mut given = filled.clone();
    given.retain(|name, _| request.params.contains_key(name));
    [given, filled]
}

fn change(name: &str, before: &Params, now: &Params) -> Option<String> {
    let shown = |params: &Params| match params.get(name) {
        None => "left out".into(),
        Some(text) => match text.char_indices().nth(SHOWN_CHARS) {
            Some((end, _)) => format!("{:?}...", &text[..end]),
            None => format!("{text:?}"),
        },
    };
    (before.get(name) != now.get(name)).then(|| {
        format!("{} was {}, and is now {}", name.escape_debug(), shown(before), shown(now))
    })
}
