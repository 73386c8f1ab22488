//! What the book says of sheets' rows without keys.

use super::{Book, Core, Reach};
use sealrun_protocol::{Address, Hash, JobId};
use std::collections::HashMap;

/// What a home has of some rows.
#[derive(Debug, Default)]
pub struct RowBook {
    /// By intent. One that would get a new request has none.
    pub reaches: HashMap<Hash, Reach>,
    /// By intent. One whose requests were all turned away has none.
    pub jobs: HashMap<Hash, RowJob>,
    /// Of the jobs that were made here.
    pub intents: HashMap<JobId, Hash>,
}

#[derive(Clone, Copy, Debug)]
pub struct RowJob {
    /// The one that answers for the row's request.
    pub job: JobId,
    pub made_ms: Option<u64>,
    /// The worker has yet to say what becomes of that request.
    pub is_pending: bool,
}

impl Core {
    /// The saved card may be a backup's, from before the worker's upgrade. Unless somebody has just
    /// said that it is still of 0.5.0, a refusal by that release is the lesser harm than a second run.
    pub(super) fn names_rows(&self, worker: Address) -> bool {
        let has_answered = self.peers.get(&worker).is_some_and(|peer| peer.card.is_some());
        let pinned = self.book.worker(worker);
        let have_mirrors = pinned.is_some_and(|it| it.reading.is_some() || it.lacks_clocks);
        self.book.knows_rows(worker) || !(has_answered || have_mirrors)
    }
}

impl Book {
    /// Whether the worker's last card, or one of its mirrors since, says that it remembers rows.
    pub fn knows_rows(&self, worker: Address) -> bool {
        let Some(pinned) = self.worker(worker) else { return false };
        pinned.has_learnt_rows || pinned.card.as_ref().and_then(|it| it.knows_rows) == Some(true)
    }

    pub fn rows(&self, intents: &[Hash], jobs: &[JobId]) -> RowBook {
        let job_of = |intent| {
            let requests = self.tagged(intent).filter(|(_, entry)| !entry.is_turned_away());
            let (request, entry) = requests.max_by_key(|(_, entry)| self.age_rank(entry))?;
            let is_pending = entry.is_open() && entry.receipt.is_none();
            Some(RowJob {
                job: entry.alias().unwrap_or(request),
                made_ms: entry.made_ms,
                is_pending,
            })
        };
        RowBook {
            reaches: intents.iter().filter_map(|&it| Some((it, self.reach(it)?))).collect(),
            jobs: intents.iter().filter_map(|&it| Some((it, job_of(it)?))).collect(),
            intents: jobs.iter().filter_map(|&it| Some((it, self.job(it)?.intent?))).collect(),
        }
    }
}
