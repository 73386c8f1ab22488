//! Shows the store to the [surveys](crate::survey) of this mirror and of others, and stores the left
//! items and small results that they bring.

use super::{Mirror, access::Read};
use crate::{
    Error,
    blobs::Blobs,
    survey::{Answer, Ask, Details, Holding, Message, Name, Page, Topic},
};
use sealrun_protocol::{
    Address, Hash, Now, codec,
    limits::MAX_ENTRY_PAYLOAD_BYTES,
    policy::{Policy, tombstone_tag},
    route::LinkCommand,
};
use sealrun_storage::Disk;

const PAGE_HOLDINGS: usize = 512;

impl<D: Disk> Mirror<D> {
    /// Whether any of the worker's results, inputs or left items is on fewer than a quorum. That
    /// is assumed from any news of the members or their nodes until they have been compared.
    pub fn is_short_of_copies(&self, worker: Address) -> bool {
        self.policy_entry(worker).is_some() && self.surveyor.is_short(worker)
    }

    /// The one test before this mirror gives up a worker's data: a survey since the last news has
    /// found all of it on a quorum of the members.
    pub(super) fn are_copies_made(&self, worker: Address) -> bool {
        if self.surveyor.is_relied_on(worker) {
            return self.surveyor.is_settled(worker);
        }
        // It then has only entries and items that the members have, or that the worker has read.
        self.holdings(worker, Some(Name::Item(Hash([u8::MAX; 32]))), 1).is_empty()
    }

    /// Call it before anything rests on the last survey.
    pub(super) fn take_news_of_blobs(&mut self, now: Now) {
        while let Some(worker) = self.blobs.as_ref().and_then(Blobs::poll_damaged) {
            self.surveyor.doubt(worker, now.tick);
        }
        while let Some((worker, blob)) = self.blobs.as_ref().and_then(Blobs::poll_whole_input) {
            self.surveyor.handle_whole_input(worker, blob, now.tick);
        }
    }

    pub(super) fn doubt_all_copies(&mut self, now: Now) {
        for &worker in self.store.index.workers.keys() {
            if self.policy_entry(worker).is_some() {
                self.surveyor.doubt(worker, now.tick);
            }
        }
    }

    /// Changes whenever the worker's members may have.
    pub(super) fn policy_entry(&self, worker: Address) -> Option<(u64, u64)> {
        let log = self.store.worker(&worker).filter(|log| log.successors.is_none())?;
        Some((log.last.term, log.slip_entry(&Policy::tag())?))
    }

    /// `before` is the [`Self::policy_entry`] that the worker's call found.
    pub(super) fn note_policy(
        &mut self,
        worker: Address,
        before: Option<(u64, u64)>,
        now: Now,
    ) -> Result<(), Error> {
        if self.policy_entry(worker) == before {
            return Ok(());
        } else if before.is_none() {
            // The host may have wiped its blobs with its log.
            self.surveyor.forget(worker);
        }
        self.survey_by_policy(worker, now)
    }

    pub(super) fn survey_by_policy(&mut self, worker: Address, now: Now) -> Result<(), Error> {
        match self.live_policy(worker)? {
            Some(policy) => self.surveyor.handle_policy(worker, &policy, now.tick),
            None => self.surveyor.forget(worker),
        }
        Ok(())
    }

    pub(super) fn advance_surveys(&mut self, now: Now) -> Result<(), Error> {
        self.take_news_of_blobs(now);
        if let Some(worker) = self.surveyor.poll_due(now.tick) {
            match self.live_policy(worker)? {
                Some(policy) => {
                    let (inputs, is_running) =
                        (self.left.all_inputs(worker), self.was_called_lately(worker, now));
                    self.surveyor.begin(worker, &policy, inputs, is_running, now.tick);
                    if policy.names(self.identity.address()) {
                        let (seqs, delay) = (self.store.spares(&worker), self.settings.spare_delay);
                        self.surveyor.add_spares(worker, seqs, delay, now.tick);
                    }
                }
                None => self.surveyor.forget(worker),
            }
        }
        let mut output = self.surveyor.advance(now.tick);
        // The host goes from node to node, and would never get ahead of the repairs.
        let is_reclaimed = |owner| self.store.worker(&owner).and_then(|it| it.is_reclaimed);
        output.blobs.retain(|want| is_reclaimed(want.owner).is_none());
        if let Some(blobs) = &self.blobs {
            output.blobs.into_iter().for_each(|want| blobs.repair(want));
            output.remains.into_iter().for_each(|(owner, blob)| blobs.mark_as_remains(owner, blob));
        }
        for (to, ask) in output.asks {
            if to == self.identity.address() {
                let answer = self.answer(to, &ask, now)?;
                self.surveyor.handle_answer(to, ask.worker, answer, now.tick);
            } else {
                self.commands
                    .push_back(LinkCommand::Send(Message::Ask(ask).to(to, &self.identity)));
            }
        }
        Ok(())
    }

    pub(super) fn handle_copies(&mut self, data: &[u8], now: Now) -> Result<(), Error> {
        match Message::open(data, self.identity.address()) {
            Some((asker, Message::Ask(ask))) => self.handle_ask(asker, ask, now),
            Some((from, Message::Tell(worker, nonce, answer))) => {
                match self.surveyor.expects(from, worker, nonce) {
                    true => self.handle_tell(from, worker, answer, now),
                    false => Ok(()),
                }
            }
            Some((from, Message::Handover(message))) => self.handle_handover(from, *message, now),
            Some((from, Message::Mark(message))) => self.handle_mark(from, message, now),
            None => self.reject(),
        }
    }

    pub(super) fn serve_ask(
        &mut self,
        asker: Address,
        ask: &Ask,
        is_allowed: bool,
        now: Now,
    ) -> Result<(), Error> {
        let answer = if is_allowed { self.answer(asker, ask, now)? } else { Answer::Nothing };
        self.tell(asker, ask, answer);
        Ok(())
    }

    /// A list needs no check of the policy, since each copy that follows from it gets one.
    fn handle_ask(&mut self, asker: Address, ask: Ask, now: Now) -> Result<(), Error> {
        let has_moved = match self.live_policy(ask.worker)? {
            // The asker would take a refusal to mean that there is nothing here.
            Some(it) if it.set < ask.set && !it.relies_on(asker) => return Ok(()),
            Some(it) if it.relies_on(asker) && !ask.topic.is_data() => {
                if matches!(ask.topic, Topic::Deleted(_)) {
                    self.surveyor.hasten(ask.worker, now.tick);
                }
                return self.serve_ask(asker, &ask, true, now);
            }
            Some(it) => it.version > ask.version && !it.relies_on(asker),
            None => self.store.worker(&ask.worker).is_some_and(|log| {
                log.retired_in.zip(log.retired_at) > Some(ask.version)
                    && log.successors.as_ref().is_some_and(|it| !it.contains(&asker))
            }),
        };
        if has_moved {
            self.tell(asker, &ask, Answer::Moved);
            return Ok(());
        }
        self.handle_read(Read::Copy(asker, ask.into()), now)
    }

    fn handle_tell(
        &mut self,
        from: Address,
        worker: Address,
        mut answer: Answer,
        now: Now,
    ) -> Result<(), Error> {
        match &mut answer {
            Answer::Page(page) => self.discount_deleted(worker, &mut page.holdings),
            Answer::Items(_, items) => self.take_copies(worker, std::mem::take(items), now)?,
            Answer::Results(_, parcels)
                if !self.has_room_to_spare(worker, parcels.len())
                    && self.surveyor.drop_spares(worker) => {}
            Answer::Results(..) if self.space.is_disk_short(&self.store) => {
                answer = Answer::Nothing
            }
            Answer::Results(_, parcels) => self.store.take_results(worker, parcels)?,
            _ => {}
        }
        self.surveyor.handle_answer(from, worker, answer, now.tick);
        self.store.spill()
    }

    fn answer(
        &mut self,
        asker: Address,
        &Ask { worker, ref topic, reread, .. }: &Ask,
        now: Now,
    ) -> Result<Answer, Error> {
        Ok(match topic {
            Topic::Digest => {
                let is_asked = reread.is_some() && asker != self.identity.address();
                let blobs = self.blobs.as_ref().filter(|_| is_asked);
                let unread = blobs.map_or(0, |it| it.reread([worker, asker], reread).unread);
                let unread = (unread > 0).then(|| unread.try_into().unwrap_or(u32::MAX));
                let withheld = self.store.worker(&worker).and_then(|it| it.results.as_ref()?.lacks);
                let all = (self.holdings(worker, None, usize::MAX), withheld);
                Answer::Digest(Hash::of(&codec::encode(&all)), unread)
            }
            &Topic::Page(after) => {
                let (mut holdings, mut bytes) = (self.holdings(worker, after, PAGE_HOLDINGS), 0);
                let found = holdings.len();
                holdings.retain(|holding| {
                    bytes += codec::encoded_len(holding);
                    bytes <= MAX_ENTRY_PAYLOAD_BYTES / 2
                });
                let is_last = found < PAGE_HOLDINGS && holdings.len() == found;
                let room =
                    self.blobs.as_ref().map_or(0, |blobs| blobs.room_for_repairs(worker, now.tick));
                Answer::Page(Page { holdings, is_last, room })
            }
            Topic::Items(ids) => {
                let (tried, items) = self.left.read_copies(&mut self.store, worker, ids)?;
                Answer::Items(tried, items)
            }
            &Topic::Lacking(from) => {
                let (seqs, next) = self.store.withheld(&worker, from)?;
                let mut entries = Vec::new();
                for &seq in &seqs {
                    let (term, bits) = self.store.withheld_from(&worker, seq)?;
                    entries.push((term, bits.into()));
                }
                let details = self.store.worker(&worker).map(|log| Details {
                    first_seq: log.first_seq(),
                    last: (log.last.term, log.last.seq),
                    entries,
                });
                Answer::Lacking(seqs, next, details)
            }
            Topic::Results(seqs) => {
                let (tried, parcels) =
                    self.store.read_parcels(&worker, seqs.iter().copied(), None)?;
                Answer::Results(tried, parcels)
            }
            Topic::Deleted(blobs) => {
                let log = self.store.worker(&worker);
                let tombstones = blobs.iter().filter_map(|&it| log?.slip_entry(&tombstone_tag(it)));
                Answer::Deleted(tombstones.count() as u64)
            }
        })
    }

    /// Whether the worker's log, and everybody's, would still take under half of their room.
    fn has_room_to_spare(&self, worker: Address, bytes: usize) -> bool {
        let (Self { store, space, settings, .. }, added) = (self, 2 * bytes as u64);
        let own = store.worker(&worker).map_or(0, |log| log.used_bytes());
        let on_disk = space.free_bytes(store).saturating_sub(2 * settings.min_free_bytes);
        !space.is_short(store, &worker)
            && own + added <= settings.quota_bytes.saturating_sub(own).min(self.gate.room(worker))
            && store.log.disk_bytes() + added <= on_disk
    }

    fn holdings(&self, worker: Address, after: Option<Name>, most: usize) -> Vec<Holding> {
        let names = self.left.all_ids(worker).into_iter().map(Name::Item);
        let item = |name| Holding::whole(name, 0);
        let mut all = Vec::from_iter(names.filter(|&name| Some(name) > after).take(most).map(item));
        if let Some(blobs) = &self.blobs {
            all.extend(blobs.holdings(worker, after, most - all.len()));
        }
        self.discount_deleted(worker, &mut all);
        all
    }

    /// A blob with a tombstone is no copy to count on, or to make another from. One without may be
    /// the last of a live result, however old its list of readers is.
    fn discount_deleted(&self, worker: Address, holdings: &mut [Holding]) {
        for holding in holdings {
            if let Name::Blob(_, blob) = holding.name
                && self.undeleted_since(worker, blob).is_none()
            {
                (holding.is_whole, holding.was_whole) = (false, None);
            }
        }
    }

    /// `None` unless the worker relies on this mirror, as far as this knows.
    fn live_policy(&mut self, worker: Address) -> Result<Option<Policy>, Error> {
        let policy = self.held_policy(worker)?.filter(|_| self.policy_entry(worker).is_some());
        Ok(policy.map(|(it, _)| it).filter(|it| it.relies_on(self.identity.address())))
    }

    fn tell(&mut self, asker: Address, ask: &Ask, answer: Answer) {
        // A former member drops its own copies on the strength of these.
        let needs_probe = ask.reread.is_some()
            && matches!(answer, Answer::Digest(_, None) | Answer::Page(_) | Answer::Lacking(..));
        let datagram = Message::Tell(ask.worker, ask.nonce, answer).to(asker, &self.identity);
        match needs_probe {
            true => self.probes.hold(datagram),
            false => self.commands.push_back(LinkCommand::Send(datagram)),
        }
    }
}
