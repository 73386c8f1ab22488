//! Shows the store to the [steward](crate::handover), and answers the stewards of other mirrors.

use super::Mirror;
use crate::{
    Error,
    handover::{ABSENT_AFTER, Ask, Body, Case, Load, Message, Status, Tell, Terms},
    left::Left,
    store::{Change, Record},
    survey,
};
use sealrun_protocol::{
    Address, Hash, Now, codec,
    handover::{Chain, Reply, Request},
    route::{LinkCommand, LinkEvent},
};
use sealrun_storage::Disk;
use std::time::Duration;

/// The logs that one step looks at.
const CASES: usize = 32;

/// One warning serves a burst of items. A user's next try comes later, and repeats one that was lost.
const WARNING_PAUSE: Duration = Duration::from_millis(250);

impl<D: Disk> Mirror<D> {
    /// A lab runs it, so it is none of the relay's mirrors, whatever the relay lists.
    pub fn set_labs_own(&mut self) {
        self.pool.is_labs_own = true;
    }

    pub(super) fn note_pool(&mut self, event: &LinkEvent, now: Now) {
        if self.pool.handle_link(event) || *event == LinkEvent::Up {
            self.look_at_every_log(now.tick);
        }
    }

    pub(super) fn look_at_every_log(&mut self, at: Duration) {
        for (&worker, log) in &self.store.index.workers {
            if log.acceptor.is_some() && log.bytes > 0 {
                self.steward.handle_news(worker, at);
            }
        }
    }

    pub(super) fn advance_handovers(&mut self, now: Now) -> Result<(), Error> {
        for _ in 0..CASES {
            let Some(worker) = self.steward.poll_due(now.tick) else { break };
            let case = self.case(worker, now);
            self.steward.begin(worker, case, &self.pool, now.tick);
        }
        let output = self.steward.advance(&self.pool, now.tick);
        output.messages.into_iter().for_each(|(to, message)| self.post(to, message));
        output.released.into_iter().try_for_each(|worker| self.drop_copy(worker, now))?;
        self.advance_fills(now)
    }

    pub(super) fn handle_handover(
        &mut self,
        from: Address,
        Message { worker, nonce, body }: Message,
        now: Now,
    ) -> Result<(), Error> {
        // Anybody can make a key and a chain, so a stranger must not be able to take up room.
        let chain = self.store.acceptor(&worker).map(|it| it.chain());
        let is_known =
            self.pool.lists(from) || chain.is_some_and(|it| it.sets().any(|set| set.names(from)));
        if !is_known || self.store.is_blocked() {
            return Ok(());
        }
        match body {
            Body::Tell(Tell::Reply(ref reply)) if let Reply::Chain(chain) = &**reply => {
                self.learn_from_peer(worker, chain, now)?;
            }
            Body::Tell(tell) if self.fills.expects(from, worker, nonce) => {
                self.take_for_fill(worker, tell, now)?;
            }
            Body::Tell(tell) => self.steward.handle_tell(from, worker, nonce, tell),
            Body::Ask(ask) => {
                ask.chain().map_or(Ok(()), |chain| self.learn_from_peer(worker, chain, now))?;
                if let Some(tell) = self.answer_peer((from, worker, nonce), &ask, now)? {
                    let message = Message { worker, nonce, body: Body::Tell(tell) };
                    let datagram =
                        survey::Message::Handover(message.into()).to(from, &self.identity);
                    // A receipt speaks for the left items too.
                    let changed_at = |log: &_| self.store.worker(log).map(|it| it.changed_at);
                    let logs = [worker, Left::log_of(worker)];
                    self.reply(logs.into_iter().max_by_key(changed_at).unwrap_or(worker), datagram);
                }
            }
        }
        self.store.spill()
    }

    /// To a mirror that has shown an earlier one.
    pub(super) fn send_chain(&mut self, to: Address, worker: Address) {
        if let Some(acceptor) = self.store.acceptor(&worker) {
            self.post(to, Message::ask(worker, 0, Ask::learn(acceptor.chain().clone())));
        }
    }

    /// Passes the seal on to the newcomers, which take left items only once they know of it.
    pub(super) fn warn_newcomers(&mut self, worker: Address, now: Now) {
        if self.warned.is_some_and(|(last, at)| last == worker && now.tick < at + WARNING_PAUSE) {
            return;
        }
        self.warned = Some((worker, now.tick));
        let Some(acceptor) = self.store.acceptor(&worker).cloned() else { return };
        let (chain, Some(ballot)) = (acceptor.chain(), acceptor.tenure().sealed) else { return };
        for target in acceptor.proposed().unwrap_or_default() {
            let terms = Terms { target: Some(target.clone()), ..Terms::default() };
            let ask = Ask::Request(Request::Seal(chain.clone(), ballot), terms);
            for &to in target.iter().filter(|&&it| !chain.newest().names(it)) {
                self.post(to, Message::ask(worker, 0, ask.clone()));
            }
        }
    }

    pub(super) fn post(&mut self, to: Address, message: Message) {
        let datagram = survey::Message::Handover(message.into()).to(to, &self.identity);
        self.commands.push_back(LinkCommand::Send(datagram));
    }

    pub(super) fn was_called_lately(&self, worker: Address, now: Now) -> bool {
        let called_at = self.store.worker(&worker).and_then(|log| log.called_at);
        called_at.is_some_and(|at| now.tick < at + ABSENT_AFTER)
    }

    fn learn_from_peer(&mut self, worker: Address, chain: &Chain, now: Now) -> Result<(), Error> {
        match self.space.room_for(&self.store, &worker) {
            Some(_) => self.learn(worker, chain, now),
            None => Ok(()),
        }
    }

    /// `None` if it is answered once a fill has ended.
    fn answer_peer(
        &mut self,
        (from, worker, nonce): (Address, Address, u64),
        ask: &Ask,
        now: Now,
    ) -> Result<Option<Tell>, Error> {
        let Some(chain) = self.store.acceptor(&worker).map(|it| it.chain()) else {
            return Ok(Some(Reply::Refused.into()));
        };
        let about = match ask {
            Ask::Read(set, _) | Ask::Request(Request::Sign(set, ..), _) => Some(*set),
            _ => ask.chain().map(|chain| chain.newest().id),
        };
        Ok(Some(match ask {
            _ if about < Some(chain.newest().id) => Reply::Chain(chain.clone()).into(),
            _ if about > Some(chain.newest().id) => Reply::Refused.into(),
            Ask::Status(_) => Tell::Status(Status {
                can_be_copied: self.first_vouched(worker)?.is_some(),
                is_superseded: self.held_policy(worker)?.is_some_and(|(it, _)| it.set > about),
                load: self.load(worker),
                ..self.status(worker, now)
            }),
            Ask::Read(_, topic) => self.serve_fill(from, worker, topic)?,
            Ask::Prepare(..) | Ask::Request(Request::Fill(..), _) => {
                return self.fill_for_peer((from, worker, nonce), ask, now);
            }
            Ask::Request(request, terms) => {
                self.accept(worker, (from, terms.target.as_deref()), request, now)?.into()
            }
        }))
    }

    fn case(&self, worker: Address, now: Now) -> Option<Case> {
        let log = self.store.worker(&worker).filter(|log| log.bytes > 0)?;
        Some(Case {
            mirror: self.identity.address(),
            chain: log.acceptor.as_ref()?.chain().clone(),
            status: self.status(worker, now),
            bytes: self.held_bytes(worker)?,
            institute: self.census.institute_of(worker),
            is_uneven: self.census.is_uneven(worker),
            are_copies_made: self.are_copies_made(worker),
        })
    }

    /// Without what takes a read of the disk.
    fn status(&self, worker: Address, now: Now) -> Status {
        let Some(log) = self.store.worker(&worker) else { return Status::default() };
        Status {
            tenure: log.acceptor.as_ref().map(|it| it.tenure()).unwrap_or_default(),
            holding: self.holding(worker),
            doubts: log.is_in_doubt(self.restore),
            silent_for: log.called_at.map(|at| now.tick.saturating_sub(at)),
            running_for: now.tick.saturating_sub(self.opened.0),
            is_wiped: log.is_wiped(),
            may_be_forgotten: !self.trust.is_good(),
            is_proposing: self.steward.is_proposing(worker),
            ..Status::default()
        }
    }

    fn load(&self, worker: Address) -> Load {
        Load {
            log: self.store.worker(&worker).map_or(0, |log| log.used_bytes()),
            items: self.left.bytes(worker),
            room: self.space.room_for_fill(&self.store, &worker),
            held: self.held_bytes(worker),
            items_digest: Hash::of(&codec::encode(&self.left.all_ids(worker))),
        }
    }

    /// Whether the log may go at its worker's word, who knows nothing of left items, and may be wrong
    /// about what a newcomer was given.
    pub(super) fn may_retire(
        &mut self,
        worker: Address,
        (term, successors): (u64, &[Address]),
        now: Now,
    ) -> Result<bool, Error> {
        // A worker of an earlier release keeps no chain, without which the successors cannot be asked.
        let Some(acceptor) = self.store.acceptor(&worker) else { return Ok(true) };
        let set = acceptor.chain().newest();
        if acceptor.needs_copy(self.identity.address())
            || term < self.holding(worker).term
            || !successors.iter().all(|&it| set.names(it))
        {
            return Ok(false);
        } else if !self.surveyor.is_relied_on(worker) {
            return Ok(true);
        }
        self.surveyor.hurry(worker, now.tick);
        self.drop_all_but_the_log(worker, now)
    }

    /// Returns whether only the log is left. That goes last, so that a crash leaves nothing that
    /// nobody looks after.
    fn drop_all_but_the_log(&mut self, worker: Address, now: Now) -> Result<bool, Error> {
        self.take_news_of_blobs(now);
        if !self.are_copies_made(worker) || self.store.is_blocked() {
            return Ok(false);
        }
        self.left.drop(&mut self.store, worker, |_| true)?;
        self.name_left_inputs();
        Ok(!self.blobs.as_ref().is_some_and(|blobs| blobs.give_up(worker)))
    }

    fn drop_copy(&mut self, worker: Address, now: Now) -> Result<(), Error> {
        let is_spare = !self.fills.has(worker) && !self.was_called_lately(worker, now);
        let acceptor = self.store.acceptor(&worker).filter(|_| is_spare);
        let Some(acceptor) = acceptor.filter(|it| !it.needs_copy(self.identity.address())) else {
            return Ok(());
        };
        let successors = acceptor.chain().newest().addresses().collect();
        if !self.drop_all_but_the_log(worker, now)? {
            return Ok(());
        }
        tracing::debug!(%worker, "dropping a log that has moved to other mirrors");
        self.store.add(&Record::Change(worker, Change::Retire(successors, None)))?;
        self.surveyor.forget(worker);
        self.review(worker, now).map(drop)
    }
}
