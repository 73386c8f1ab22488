//! Finds out whether a worker must be asked about keys, if its saved card says that it need not.
//!
//! It may since have gained its first reagent task, allowed this user, or left its fleet.

use super::{Core, mirrors::Poll};
use crate::core::{Pinned, QueryId};
use sealrun_protocol::{
    Address, Now,
    key_list::{SignedWord, whole_tag},
    message::ClientMessage,
};
use std::time::Duration;

/// For a worker of the job's own fleet to show that it has left. A third of them may be off.
const PATIENCE: Duration = Duration::from_secs(2);

pub(super) struct Glance {
    pub worker: Address,
    pub query: QueryId,
    poll: Option<Poll>,
    /// Whether its mirrors keep a list of keys, once they have said.
    has_list: Option<bool>,
    /// That of the worker which is to get the keys.
    fleet: Option<Address>,
    /// Only if it may be in that fleet, since silence excuses no other worker.
    give_up_at: Option<Duration>,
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
        let poll = self.poll.as_ref().filter(|_| self.has_list.is_none());
        poll.map(|it| it.retry_at).or(self.give_up_at)
    }
}

impl Core {
    pub(super) fn begin_glance(
        &mut self,
        worker: Address,
        fleet: Option<Address>,
        now: Now,
    ) -> Glance {
        let query = self.query(worker, ClientMessage::Tasks);
        // A card names its fleet only to a user who has a grant.
        let may_be_in = |it: &Pinned| it.is_in(fleet) || fleet.is_some() && !it.is_granted();
        let give_up_at =
            self.book.worker(worker).is_some_and(may_be_in).then(|| now.tick + PATIENCE);
        Glance { worker, query, poll: None, has_list: None, fleet, give_up_at }
    }

    /// `None` while it must go on. `is_late` says that the worker may have lost power unnoticed.
    pub(super) fn look(&mut self, glance: &mut Glance, is_late: bool, now: Now) -> Option<Sight> {
        let worker = glance.worker;
        let Some(pinned) = self.book.worker(worker) else { return Some(Sight::Nothing) };
        let is_open =
            self.peers.get(&worker).is_some_and(|it| it.queries.contains_key(&glance.query));
        let is_hidden = pinned.card.as_ref().is_some_and(|it| it.hides_keys == Some(true));
        match glance.has_list {
            _ if pinned.is_rival_of(glance.fleet) => Some(Sight::Reagents),
            _ if !is_open => Some(Sight::Nothing),
            _ if let Some(at) = glance.give_up_at => {
                (at <= now.tick || self.is_absent(worker)).then_some(Sight::Nothing)
            }
            // Only a card has the secret with which to search that list.
            Some(true) => None,
            Some(false) => Some(Sight::Nothing),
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
