//! Decides whether a pull is served. Every download passes through here.

use super::{catalog::Catalog, lock};
use crate::Denylists;
use sealrun_protocol::route::Route;
use sealrun_transfer::{
    answer::{Answer, Pulls, ReadPieces},
    wire::Pull,
};
use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
};

#[derive(Default)]
pub struct Downloads {
    pub denylists: Denylists,
    pulls: Pulls,
    answers: VecDeque<Answer>,
}

impl Downloads {
    /// A blob is for its worker, and for the users whom that worker last named.
    pub fn handle_pull(&mut self, from: Route, pull: Pull, catalog: &Mutex<Catalog>) {
        if !self.denylists.is_caught_up() {
            return;
        }
        let Some(read) = self.pulls.admit(from, pull) else { return };
        let Pull { worker, blob, .. } = read.pull;
        let served = read.asker.zip(lock(catalog).get(worker, blob)).filter(|(asker, held)| {
            let is_reader = held.readers.as_ref().is_some_and(|it| it.list().contains(asker));
            (*asker == worker || is_reader) && !self.denylists.denies(worker, *asker)
        });
        let blob = served.map(|(_, held)| held.stored as Arc<dyn ReadPieces>);
        self.answers.push_back(read.answer(blob));
    }

    pub fn poll_answer(&mut self) -> Option<Answer> {
        self.answers.pop_front()
    }
}
