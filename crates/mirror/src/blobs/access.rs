//! Decides whether a pull is served. Every download passes through here.
//!
//! The first pull of a user, or of another mirror, waits while the [`crate::Mirror`] checks the
//! worker's policy, and the verdict then holds for the rest of that download.

use super::{catalog::Catalog, lock};
use crate::Download;
use sealrun_protocol::{
    Identity,
    policy::Clearance,
    route::Route,
    timers::{CHECK_PATIENCE, REFUSAL_LASTS},
};
use sealrun_transfer::{
    answer::{Answer, Pulls, Read, ReadPieces},
    wire::Pull,
};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex},
    task::Waker,
    time::Duration,
};

/// Pulls are repeated, so those that find no room are dropped.
const MAX_DOWNLOADS: usize = 16_384;
const MAX_WAITING_PULLS: usize = 16;
/// The reader names the download, and could otherwise make one last for ever.
const LONGEST_DOWNLOAD: Duration = Duration::from_secs(30);

pub struct Downloads {
    identity: Arc<Identity>,
    /// Of whoever polls for questions.
    pub checker: Option<Waker>,
    pulls: Pulls,
    /// Each with the time at which it is forgotten, and so checked again.
    known: BTreeMap<Download, (Stage, Duration)>,
    questions: VecDeque<Download>,
    answers: VecDeque<Answer>,
    tidy_at: Duration,
}

enum Stage {
    Waiting(Vec<Read>),
    Checked(Option<Clearance>),
}

impl Downloads {
    pub fn new(identity: Arc<Identity>) -> Self {
        let (checker, pulls, known, questions, answers, tidy_at) = Default::default();
        Self { identity, checker, pulls, known, questions, answers, tidy_at }
    }

    pub fn handle_pull(&mut self, from: Route, pull: Pull, catalog: &Mutex<Catalog>) {
        if let Some(read) = self.pulls.admit(from, pull) {
            self.judge(read, catalog);
        }
    }

    pub fn poll_question(&mut self, now: Duration) -> Option<Download> {
        if self.tidy_at <= now {
            self.tidy_at = now + REFUSAL_LASTS / 2;
            self.known.retain(|_, (_, until)| now < *until);
        }
        let download = self.questions.pop_front()?;
        self.known.entry(download).and_modify(|(_, until)| *until = now + CHECK_PATIENCE);
        Some(download)
    }

    pub fn handle_verdict(
        &mut self,
        (download, clearance): (Download, Option<Clearance>),
        catalog: &Mutex<Catalog>,
        now: Duration,
    ) {
        let until = now + if clearance.is_some() { LONGEST_DOWNLOAD } else { REFUSAL_LASTS };
        if let Some((Stage::Waiting(reads), _)) =
            self.known.insert(download, (Stage::Checked(clearance), until))
        {
            reads.into_iter().for_each(|read| self.judge(read, catalog));
        }
    }

    pub fn poll_answer(&mut self) -> Option<Answer> {
        self.answers.pop_front()
    }

    /// A blob is for its worker, for the worker's members, and for whoever is in one of its audiences.
    fn judge(&mut self, read: Read, catalog: &Mutex<Catalog>) {
        let Pull { worker, blob, ticket, .. } = read.pull;
        let Some((reader, held)) = read.reader(worker).zip(lock(catalog).get(worker, blob)) else {
            return self.answers.push_back(read.answer(None));
        };
        let Some(worker) = lock(catalog).worker_of(worker) else {
            return self.answers.push_back(read.answer(None));
        };
        let download = Download { worker, blob, reader, transfer: ticket.transfer };
        let has_room = self.known.len() < MAX_DOWNLOADS;
        let is_allowed = match (&held.readers, self.known.get_mut(&download)) {
            _ if worker == reader => true,
            (_, Some((Stage::Checked(Some(it)), _))) if it.is_member => {
                return self.answers.push_back(read.answer_as(self.identity.clone(), held.stored));
            }
            (None, Some((Stage::Checked(_), _))) => false,
            (Some(audiences), Some((Stage::Checked(clearance), _))) => {
                clearance.as_ref().is_some_and(|it| it.covers(audiences.list()))
            }
            (_, Some((Stage::Waiting(reads), _))) => {
                return reads.extend((reads.len() < MAX_WAITING_PULLS).then_some(read));
            }
            (_, None) if has_room => {
                self.known.insert(download, (Stage::Waiting(vec![read]), Duration::MAX));
                self.questions.push_back(download);
                return self.checker.iter().for_each(Waker::wake_by_ref);
            }
            (_, None) => return,
        };
        let blob = is_allowed.then_some(held.stored as Arc<dyn ReadPieces>);
        self.answers.push_back(read.answer(blob));
    }
}
