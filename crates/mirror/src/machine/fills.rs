//! Decides which [fills](crate::handover) this mirror makes, and serves those of others.

use super::Mirror;
use crate::{
    Error,
    handover::{Ask, Extent, Goal, Message, Progress, Shelves, Tell, Topic},
};
use sealrun_protocol::{
    Address, Now,
    handover::{Reply, Request},
};
use sealrun_storage::Disk;
use std::time::Duration;

/// In one answer.
const MAX_ITEM_IDS: usize = 4096;

/// A mirror's request, which is handled again once its fill has ended. A worker asks again by itself.
pub(super) type Waiter = Option<(Address, Message)>;

impl<D: Disk> Mirror<D> {
    /// The part of [`Self::poll_timeout`] that fills need.
    pub fn poll_fill_timeout(&self) -> Option<Duration> {
        self.fills.poll_timeout()
    }

    /// The request's chain must have been learnt.
    pub(super) fn fill_for_worker(
        &mut self,
        worker: Address,
        request: &Request,
        now: Now,
    ) -> Progress {
        let held = self.store.acceptor(&worker).map(|it| it.chain());
        match (request, held) {
            (Request::Fill(chain, ballot, fill), Some(held))
                if !fill.sources.is_empty() && chain.newest().id == held.newest().id =>
            {
                let (set, ballot, fill) = (held.newest().id, Some(*ballot), fill.clone());
                let goal = Goal { set, ballot, fill, results_from: 0, is_workers: true };
                self.fills.want(held.key(), goal, None, now.tick)
            }
            _ => Progress::Done,
        }
    }

    /// The question must be about this mirror's newest set. `None` if the fill has just begun.
    pub(super) fn fill_for_peer(
        &mut self,
        (from, worker, nonce): (Address, Address, u64),
        ask: &Ask,
        now: Now,
    ) -> Result<Option<Tell>, Error> {
        let (was_asked, waiter) =
            (self.fills.has(worker), Message::ask(worker, nonce, ask.clone()));
        let progress = match (self.goal_for(from, worker, ask, now), self.store.acceptor(&worker)) {
            (Some(goal), Some(held)) => {
                self.fills.want(held.chain().key(), goal, Some((from, waiter)), now.tick)
            }
            _ => Progress::Failed,
        };
        Ok(match (progress, ask) {
            (Progress::Busy, _) => was_asked.then_some(Reply::Busy.into()),
            (Progress::Outbid(lower, higher), _) => Some(Reply::Outbid(lower, higher).into()),
            (Progress::Failed, _) => Some(Reply::Refused.into()),
            (Progress::Done, Ask::Request(request, _)) => {
                // The log has been cut since it was filled.
                let reply = Some(self.accept(worker, (from, None), request, now)?)
                    .filter(|it| *it != Reply::Busy);
                Some(reply.unwrap_or(Reply::Refused).into())
            }
            (Progress::Done, _) => Some(Tell::Ready),
        })
    }

    pub(super) fn advance_fills(&mut self, now: Now) -> Result<(), Error> {
        let output = self.fills.advance(&mut self.store, now.tick)?;
        output.messages.into_iter().for_each(|(to, message)| self.post(to, message));
        let mut waiters = output.waiters.into_iter().flatten();
        waiters.try_for_each(|(from, message)| self.handle_handover(from, message, now))
    }

    pub(super) fn take_for_fill(
        &mut self,
        worker: Address,
        tell: Tell,
        now: Now,
    ) -> Result<(), Error> {
        if matches!(tell, Tell::Parcels(..)) {
            // The fill may end before it has the results of these entries.
            self.surveyor.forget(worker);
            self.surveyor.doubt(worker, now.tick);
        }
        let (room, left_quota) =
            (self.space.room_for_fill(&self.store, &worker), self.settings.left);
        let shelves = Shelves { store: &mut self.store, left: &mut self.left, room, left_quota };
        self.fills.handle_tell(worker, tell, shelves, now.tick)?;
        self.name_left_inputs();
        Ok(())
    }

    /// A log goes only where a handover could take it: to a member, or to one of the relay's mirrors
    /// unless it is a lab's.
    pub(super) fn serve_fill(
        &mut self,
        asker: Address,
        worker: Address,
        topic: &Topic,
    ) -> Result<Tell, Error> {
        let may_serve = |it: &&sealrun_handover::Acceptor| {
            let set = it.chain().newest();
            set.names(self.identity.address())
                && (set.names(asker) || !set.is_labs() && self.pool.lists(asker))
                && !self.holding(worker).is_lost()
        };
        let Some(tenure) = self.store.acceptor(&worker).filter(may_serve).map(|it| it.tenure())
        else {
            return Ok(Reply::Refused.into());
        };
        Ok(match topic {
            &Topic::Extent(may_be_unsigned) => {
                let oldest = self.store.worker(&worker).map(|log| log.first_seq());
                let first_seq = self.first_vouched(worker)?.or(oldest.filter(|_| may_be_unsigned));
                let Some(first_seq) = first_seq else { return Ok(Reply::Refused.into()) };
                let policy =
                    self.held_policy(worker)?.map(|(_, signed)| signed).unwrap_or_default();
                Tell::Extent(Extent { first_seq, last: self.holding(worker).last, policy })
            }
            &Topic::Entries(from, held_from) => {
                let seqs = from..u64::MAX;
                let (tried, data) = self.store.read_parcels(&worker, seqs, Some(held_from))?;
                Tell::Parcels(tried, data)
            }
            Topic::Results(seqs) => {
                let (tried, data) = self.store.read_parcels(&worker, seqs.iter().copied(), None)?;
                Tell::Parcels(tried, data)
            }
            // An item could be confirmed after the list.
            Topic::ItemIds(_) if tenure.sealed.is_none() => Reply::Refused.into(),
            &Topic::ItemIds(after) => {
                let mut ids = self.left.all_ids(worker).into_iter().filter(|&id| Some(id) > after);
                Tell::ItemIds(ids.by_ref().take(MAX_ITEM_IDS).collect(), ids.next().is_none())
            }
            Topic::Items(ids) => {
                let (tried, items) = self.left.read_copies(&mut self.store, worker, ids)?;
                Tell::Items(tried, items)
            }
        })
    }

    /// The entry from which another mirror can copy the log. Once one is signed, so are all after it.
    /// A policy that names its first entry also vouches for those that are not.
    pub(super) fn first_vouched(&mut self, worker: Address) -> Result<Option<u64>, Error> {
        let first = self.store.worker(&worker).map_or(0, |log| log.first_seq());
        if self.store.is_signed(&worker, first)? {
            return Ok(Some(first));
        }
        Ok(self
            .held_policy(worker)?
            .and_then(|(it, _)| it.first_seq)
            .filter(|&needed| needed >= first))
    }

    /// `None` if this mirror will not make the fill.
    fn goal_for(&self, from: Address, worker: Address, ask: &Ask, now: Now) -> Option<Goal> {
        let (own, log) = (self.identity.address(), self.store.worker(&worker)?);
        let acceptor = log.acceptor.as_ref()?;
        let set = acceptor.chain().newest();
        let (ballot, mut fill, terms, optional_bytes) = match ask {
            Ask::Prepare(_, bulk, terms) => (None, bulk.fill.clone(), terms, bulk.optional_bytes),
            Ask::Request(Request::Fill(_, ballot, fill), terms) => {
                (Some(*ballot), fill.clone(), terms, None)
            }
            _ => return None,
        };
        fill.sources = set.addresses().filter(|member| fill.sources.contains(member)).collect();
        // A later term shows that the worker has come back since.
        let is_wiped = log.is_wiped() && (set.names(own) || Some(fill.last.term) <= log.retired_in);
        if !set.names(from) || !set.has_majority(|it| fill.sources.contains(&it)) || is_wiped {
            return None;
        }
        if log.bytes == 0 {
            terms.institute.iter().for_each(|institute| self.gate.charge(worker, institute));
        }
        if ballot.is_none() && acceptor.needs_copy(own) {
            // Others count on this log, so only a sealed set's may change it.
            (fill.last, fill.term) = Default::default();
        } else if ballot.is_none() && !self.fills.has(worker) {
            // A longer log may be of a history that the worker has given up, and would pass for filled.
            let is_fit = log.last <= fill.last
                && self.may_join(worker, now)
                && optional_bytes.is_none_or(|bytes| self.can_afford(worker, bytes, now));
            is_fit.then_some(())?;
        }
        Some(Goal {
            set: set.id,
            ballot,
            fill,
            results_from: terms.results_from,
            is_workers: false,
        })
    }

    fn may_join(&self, worker: Address, now: Now) -> bool {
        self.pool.lists(self.identity.address())
            && self.trust.is_good()
            && !self.space.is_disk_short(&self.store)
            && !self.was_called_lately(worker, now)
    }

    /// A move that is only for balance waits for other copies, and stays within the quotas.
    fn can_afford(&self, worker: Address, bytes: u64, now: Now) -> bool {
        !self.fills.is_crowded()
            && self.gate.admits(worker, 0)
            && self
                .blobs
                .as_ref()
                .is_none_or(|it| !it.is_copying() && bytes <= it.room(worker, now.tick))
    }
}
