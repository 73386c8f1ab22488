//! Finds out whether a worker has gained its first reagent task since this home last reached it.
//!
//! Most such workers never will, so one of which nothing can be learnt stops no reagent elsewhere.

use super::{Core, mirrors::Poll};
use crate::core::QueryId;
use sealrun_protocol::{
    Address, Now,
    key_list::{SignedWord, whole_tag},
    message::ClientMessage,
};
use std::time::Duration;

/// For the worker, or one of its mirrors, to show that it has reagents.
const PATIENCE: Duration = Duration::from_secs(2);

pub(super) struct Glance {
    pub worker: Address,
    pub query: QueryId,
    poll: Option<Poll>,
    /// Whether its mirrors keep a list of keys, once they have said.
    has_list: Option<bool>,
    give_up_at: Duration,
}

pub(super) enum Sight {
    /// Its new card or tasks show them, so it can be asked like any other.
    Reagents,
    Nothing,
}

impl Glance {
    pub fn handle_word(&mut self, word: &SignedWord) {
        self.has_list = self.has_list.or_else(|| self.poll.as_mut()?.shows_list(word));
    }

    pub fn timeout(&self) -> Option<Duration> {
        let retry_at = self.poll.as_ref().map_or(Duration::MAX, |poll| poll.retry_at);
        self.has_list.is_none().then(|| retry_at.min(self.give_up_at))
    }
}

impl Core {
    pub(super) fn begin_glance(&mut self, worker: Address, now: Now) -> Glance {
        let query = self.query(worker, ClientMessage::Tasks);
        Glance { worker, query, poll: None, has_list: None, give_up_at: now.tick + PATIENCE }
    }

    /// `None` while it must go on. `is_late` says that the worker may have lost power unnoticed.
    pub(super) fn look(&mut self, glance: &mut Glance, is_late: bool, now: Now) -> Option<Sight> {
        let worker = glance.worker;
        let Some(pinned) = self.book.worker(worker).filter(|it| it.is_in_use()) else {
            return Some(Sight::Nothing);
        };
        let is_open =
            self.peers.get(&worker).is_some_and(|it| it.queries.contains_key(&glance.query));
        let is_hidden = pinned.card.as_ref().is_some_and(|it| it.hides_keys == Some(true));
        match glance.has_list {
            _ if pinned.shows_reagents() => Some(Sight::Reagents),
            _ if !is_open => Some(Sight::Nothing),
            // Only a card has the secret with which to search that list.
            Some(true) => None,
            Some(false) => Some(Sight::Nothing),
            None if glance.give_up_at <= now.tick => Some(Sight::Nothing),
            None if !is_late && !self.is_absent(worker) => None,
            // Its mirrors would show the list that it had then, of reagents that this user may not run.
            None if is_hidden => Some(Sight::Nothing),
            None => {
                let user = self.card_holder(worker).clone();
                let new = || Poll::new((&user, worker), vec![(whole_tag(), 0)], &mut self.rng);
                let poll = glance.poll.get_or_insert_with(new);
                self.send_poll(worker, poll, now);
                None
            }
        }
    }
}
