//! What the client makes of each thing that a worker says.

use super::{Core, Delay, Entry, Event, Fact, Hint, Observed, Record, peer::Query};
use bytes::Bytes;
use sealrun_protocol::{
    Address, JobId, Now,
    job::{Blob, Request, Statement, Verdict},
    key_move::{Question, Standing},
    message::{Card, ClientMessage, Progress, WorkerMessage},
    signed::Signed,
};
use std::time::Duration;

/// A card that differs only in its time is saved no more often than this.
const CARD_SAVE_INTERVAL_MS: u64 = 60_000;
/// A card that took longer would date requests so early that they might be expired on arrival.
const MAX_CARD_DELAY: Duration = Duration::from_secs(60);

impl Core {
    pub(super) fn handle_message(&mut self, worker: Address, message: WorkerMessage, now: Now) {
        if let WorkerMessage::Statement(signed) = message {
            self.handle_statement(worker, signed, now);
            return;
        }
        // Whoever asks for the tasks wants a fresh card too, which may be in another message.
        let card = self.peers.get(&worker).and_then(|peer| peer.card).map(|(_, number)| number);
        let is_asked = |query: &Query| {
            let has_card = query.first_number.is_some() && card >= query.first_number;
            answers(&message, &query.message) && (has_card || query.message != ClientMessage::Tasks)
        };
        if let WorkerMessage::Log(..) = message
            && let Some(peer) = self.peers.get_mut(&worker)
        {
            peer.expect_queue_behind(is_asked, now.tick, &mut self.rng);
        }
        self.answer_queries(worker, is_asked, || message.clone());
        match message {
            WorkerMessage::Card(number, card) => self.handle_card(worker, number, card, now),
            WorkerMessage::Tasks(tasks)
                if self.book.worker(worker).is_some_and(|pinned| pinned.tasks != tasks) =>
            {
                self.save(Record::Tasks(worker, tasks));
            }
            WorkerMessage::NotNow(job, why) => self.postpone(worker, job, Hint::NotNow(why), now),
            WorkerMessage::Invalid(job, why) => self.postpone(worker, job, Hint::Invalid(why), now),
            WorkerMessage::Attached(job, key) => {
                match self.attachments.add_key(worker, key, now.tick) {
                    Some(outcome) => {
                        self.handle_statement(worker, outcome, now);
                        // This attachment was behind all those that are still awaited.
                        if let Some(peer) = self.peers.get_mut(&worker) {
                            let lost = peer.overtaken.take_all();
                            peer.ask_again(lost, &self.book);
                        }
                    }
                    // It is on its way, or lost.
                    None => {
                        if let Some(peer) = self.peers.get_mut(&worker).filter(|it| it.tracks(job))
                        {
                            peer.overtaken.add(job, &peer.path, now.tick, &mut self.rng);
                        }
                    }
                }
            }
            WorkerMessage::Early(job, early) => self.handle_early(worker, job, *early),
            WorkerMessage::Rotated(..) => {}
            WorkerMessage::Keys(number, taken) => self.handle_keys((worker, number), taken, now),
            WorkerMessage::Members(keys) => self.handle_members(worker, keys, now),
            WorkerMessage::Lacking(job, blobs) => _ = self.handle_lacking(worker, job, &blobs, now),
            WorkerMessage::Loan(ticket, loan) => _ = self.handle_loan(worker, ticket, *loan),
            WorkerMessage::Missing(job) => self.handle_missing(worker, job),
            WorkerMessage::Move(Question { is_leaving: true, .. }, Standing::Unstarted(job, _))
                if self.entry(worker, job).is_some_and(|it| !it.has_moved) =>
            {
                self.save(Record::Job(job, Fact::Moved));
            }
            WorkerMessage::CancelSet(part) => self.handle_cancel_set(worker, part),
            WorkerMessage::Progress(job, progress, preview) => {
                self.handle_progress(worker, job, progress, preview)
            }
            WorkerMessage::Waiting(job, why) => self.explain(worker, job, Delay::Obstacle(why)),
            WorkerMessage::Deleted(job)
                if self.entry(worker, job).is_some_and(|it| !it.deleted) =>
            {
                self.save(Record::Job(job, Fact::Deleted));
                self.events.push_back(Event::Changed(job));
            }
            WorkerMessage::KeyHeld(key, name, _) => {
                self.explain_key(worker, &key, None, &format!("{name} has spent its key here"));
            }
            WorkerMessage::Found(key, Some(job)) => {
                self.explain_key(worker, &key, Some(job), &format!("job {job:.12} has its key"));
                if self.book.job(job).is_none() {
                    self.save(Record::Job(job, Fact::Found(worker, Some(key))));
                }
            }
            WorkerMessage::Request(signed) => {
                // The job's ID is the digest of this body, so nobody can have changed it.
                let job = Request::id(&signed);
                if self.entry(worker, job).is_some_and(|entry| entry.request.is_none()) {
                    self.save(Record::Job(job, Fact::Body(signed)));
                }
            }
            WorkerMessage::Rush => {
                if let Some(peer) = self.peers.get_mut(&worker) {
                    peer.mailbox.handle_rush(now.tick);
                }
            }
            WorkerMessage::Resync => {
                if let Some(peer) = self.peers.get_mut(&worker) {
                    peer.ask_about_all(&self.book);
                }
            }
            _ => {}
        }
    }

    pub(super) fn handle_attachments(&mut self, data: Bytes, now: Now) {
        let late = self.attachments.add_data(data, now.tick);
        // One that is ahead of its key shows no queue.
        if !late.is_empty() {
            self.peers.values_mut().for_each(|peer| peer.overtaken.note_arrival(now.tick));
        }
        for (worker, outcome) in late {
            if let Some(job) = self.handle_statement(worker, outcome, now)
                && let Some(peer) = self.peers.get_mut(&worker)
            {
                let lost = peer.overtaken.remove(job);
                peer.ask_again(lost, &self.book);
                self.active.insert(worker);
            }
        }
    }

    /// Returns its job, if it is genuine.
    fn handle_statement(&mut self, worker: Address, signed: Signed, now: Now) -> Option<JobId> {
        let peer = self.peers.get_mut(&worker)?;
        let statement = Statement::verify(&signed, &mut peer.verifier)
            .inspect_err(|error| tracing::warn!(%worker, %error, "ignored a worker's statement"))
            .ok()?;
        let job = statement.job;
        self.handle_verified(worker, statement, signed, now);
        Some(job)
    }

    fn handle_verified(&mut self, worker: Address, statement: Statement, signed: Signed, now: Now) {
        if let Some(observer) = &self.observer {
            observer.observe(Observed::Received { worker, statement: &statement, signed: &signed });
        }
        let (job, is_receipt) = (statement.job, statement.verdict == Verdict::Accepted);
        let is_asked = |query: &Query| match &query.message {
            ClientMessage::Submit(request) => !is_receipt && Request::id(request) == job,
            ClientMessage::Watch(watched, has_receipt) => {
                *watched == job && is_receipt != *has_receipt
            }
            _ => false,
        };
        self.answer_queries(worker, is_asked, || WorkerMessage::Statement(signed.clone()));
        let Some(entry) = self.entry(worker, job) else { return };
        // An outcome that overtook its receipt waits for it, or the job's proof would lack one.
        if matches!(statement.verdict, Verdict::Ended(_))
            && entry.receipt.is_none()
            && entry.is_open()
        {
            self.peers.entry(worker).and_modify(|peer| peer.note_dropped_outcome(job));
            return self.observe(job);
        }
        let held = signed.clone().into();
        if entry.is_news(&statement, &held) {
            let before = entry.fact_before(&statement.verdict);
            entry.is_receipt_new |= statement.verdict == Verdict::Accepted;
            if entry.key.is_none()
                && matches!(statement.verdict, Verdict::Ended(_))
                && let Some(peer) = self.peers.get_mut(&worker).filter(|peer| !peer.absent)
            {
                peer.mailbox.note_received(job, now.tick);
            }
            before.into_iter().for_each(|fact| self.save(Record::Job(job, fact)));
            self.events.push_back(Event::Save(Record::Job(job, Fact::Statement(signed))));
            self.book.add_statement(statement, held);
            self.review_twins(job);
            self.review_heirs(job);
        } else {
            entry.hint.take_if(|hint| *hint == Hint::Missing);
        }
        self.events.push_back(Event::Changed(job));
        if self.is_tracked(job) {
            self.settle(job, true);
        }
    }

    fn handle_card(&mut self, worker: Address, number: u64, mut card: Card, now: Now) {
        let Some(peer) = self.peers.get_mut(&worker) else { return };
        let (trip, reports) = peer.acknowledge(number, now.tick, &self.book);
        reports.into_iter().for_each(|job| self.save(Record::Job(job, Fact::Reported)));
        let (Some(peer), Some(pinned)) = (self.peers.get_mut(&worker), self.book.worker(worker))
        else {
            return;
        };
        let newest = peer.card.map_or(0, |(_, newest)| newest);
        // A card with the number 0 answers a join, and brings the new grant.
        if number != 0 && trip.is_none_or(|trip| trip > MAX_CARD_DELAY) {
            return;
        }
        peer.card = Some((now.tick, newest.max(number)));
        // They are true only for the moment, so they are not saved.
        (peer.waiting, peer.load) = (card.waiting.take(), card.load.take());
        peer.set_aside = card.pool.iter_mut().flat_map(|it| it.set_aside.drain(..)).collect();
        if card.wants_keys && !std::mem::replace(&mut peer.introduced, true) {
            peer.extras.push(ClientMessage::Introduce(self.identity.public().clone()));
        }
        let undated = |card: &Card| Card { time_ms: 0, ..card.clone() };
        let same = pinned.card.as_ref().map(undated) == Some(undated(&card));
        let recent = |saved: u64| saved.abs_diff(now.wall_ms) < CARD_SAVE_INTERVAL_MS;
        let record = Record::Card(worker, card, now.wall_ms, self.book.boot());
        let user = self.identity.address();
        if same && pinned.card_holder == Some(user) && peer.card_saved_ms.is_some_and(recent) {
            self.book.apply(record);
        } else {
            peer.card_saved_ms = Some(now.wall_ms);
            self.save(record);
            self.save(Record::CardHolder(worker, user));
        }
    }

    fn handle_progress(
        &mut self,
        worker: Address,
        job: JobId,
        progress: Progress,
        preview: Option<Box<Blob>>,
    ) {
        let hint = match progress {
            Progress::Queued(ahead) => Some(Hint::Queued(ahead)),
            Progress::Suspended => Some(Hint::Suspended),
            Progress::Running => None,
            Progress::Storing => Some(Hint::Storing(preview)),
        };
        let has_started = matches!(progress, Progress::Running | Progress::Storing);
        if self.hint(worker, job, hint).is_some_and(|entry| has_started && !entry.running) {
            self.save(Record::Job(job, Fact::Running));
        }
    }

    /// The worker has no record, which proves nothing. The request or its key gets a signed answer.
    fn handle_missing(&mut self, worker: Address, job: JobId) {
        // A second "missing" in a row waits for the next sweep, or the two would chase each other.
        let repeated = self.book.job(job).is_some_and(|entry| entry.hint == Some(Hint::Missing));
        if let Some(entry) = self.entry(worker, job).filter(|entry| !entry.is_open()) {
            entry.hint = Some(Hint::Missing);
        } else if self.hint(worker, job, Some(Hint::Missing)).is_some()
            && !repeated
            && self.is_tracked(job)
        {
            self.observe(job);
        }
    }

    fn postpone(&mut self, worker: Address, job: JobId, hint: Hint, now: Now) {
        // A "not now" that was overtaken by the receipt is no longer true.
        let accepted = |e: &Entry| e.receipt.is_some() && e.hint != Some(Hint::Missing);
        if self.book.job(job).is_some_and(|it| accepted(it) || it.is_from_elsewhere()) {
            return;
        }
        let why = if let Hint::NotNow(why) = hint { Some(why) } else { None };
        if self.hint(worker, job, Some(hint)).is_some()
            && let Some(peer) = self.peers.get_mut(&worker).filter(|peer| peer.tracks(job))
        {
            peer.park(job, why, now.tick, &mut self.rng);
        }
    }

    fn hint(&mut self, worker: Address, job: JobId, hint: Option<Hint>) -> Option<&Entry> {
        let is_held = self.inquiries.holds(job);
        let entry = self.entry(worker, job).filter(|entry| entry.is_open())?;
        entry.hint = hint;
        entry.waiting = entry.waiting.take().filter(|_| is_held && entry.receipt.is_none());
        self.events.push_back(Event::Changed(job));
        self.book.job(job)
    }

    fn explain(&mut self, worker: Address, job: JobId, why: Delay) {
        if let Some(entry) = self.entry(worker, job).filter(|entry| entry.is_open()) {
            entry.waiting = Some(why);
            self.events.push_back(Event::Changed(job));
        }
    }

    /// Tells the requests that have no receipt that their key is taken.
    fn explain_key(&mut self, worker: Address, key: &str, holder: Option<JobId>, why: &str) {
        let unsent = self.book.keyed(worker, key).filter(|(job, entry)| {
            Some(*job) != holder && entry.made_ms.is_some() && entry.receipt.is_none()
        });
        for job in Vec::from_iter(unsent.map(|(job, _)| job)) {
            self.explain(worker, job, Delay::KeyTaken(why.into()));
        }
    }

    /// A worker is believed about its own jobs only.
    pub(super) fn entry(&mut self, worker: Address, job: JobId) -> Option<&mut Entry> {
        self.book.job_mut(job).filter(|entry| entry.worker == worker)
    }

    pub(super) fn save(&mut self, record: Record) {
        self.events.push_back(Event::Save(record.clone()));
        self.learn(record);
    }

    fn answer_queries(
        &mut self,
        worker: Address,
        is_asked: impl Fn(&Query) -> bool,
        answer: impl Fn() -> WorkerMessage,
    ) {
        let Some(peer) = self.peers.get_mut(&worker) else { return };
        for (id, _) in peer.queries.extract_if(.., |_, query| is_asked(query)) {
            peer.refresh.handle_answer(id);
            self.events.push_back(Event::Answer(id, answer()));
        }
    }
}

fn answers(reply: &WorkerMessage, question: &ClientMessage) -> bool {
    match (question, reply) {
        (ClientMessage::Tasks, WorkerMessage::Tasks(_))
        | (ClientMessage::Join(_), WorkerMessage::Card(0, _))
        | (
            ClientMessage::Join(_) | ClientMessage::Rotate(..) | ClientMessage::Delete(_),
            WorkerMessage::Denied(_),
        ) => true,
        (ClientMessage::Delete(job), WorkerMessage::Deleted(of) | WorkerMessage::Missing(of)) => {
            job == of
        }
        (ClientMessage::CancelSet(part), WorkerMessage::CancelSet(id)) => part.id == *id,
        (ClientMessage::Move(question), WorkerMessage::Move(of, _)) => question == of,
        (ClientMessage::Fleet(number, _), WorkerMessage::Fleet(of, _))
        | (ClientMessage::Keys(number, _), WorkerMessage::Keys(of, _))
        | (ClientMessage::Rows(number, _), WorkerMessage::Rows(of, _)) => number == of,
        (ClientMessage::Coordinator(call), WorkerMessage::Coordinator(of, _)) => call.number == *of,
        (ClientMessage::History(query), WorkerMessage::History(of, _)) => query == of,
        (ClientMessage::SharedBy(job), WorkerMessage::SharedBy(of, _))
        | (ClientMessage::Request(job), WorkerMessage::Settled(of, _))
        | (ClientMessage::Release(job, ..), WorkerMessage::Released(of, _)) => job == of,
        (ClientMessage::Introduce(_), WorkerMessage::Card(_, card)) => !card.wants_keys,
        (ClientMessage::Rotate(_, keys, ..), WorkerMessage::Rotated(address)) => {
            keys.address() == *address
        }
        (
            ClientMessage::Find(key),
            WorkerMessage::Found(found, _) | WorkerMessage::KeyHeld(found, ..),
        ) => key == found,
        (ClientMessage::Request(job), WorkerMessage::Request(signed)) => {
            *job == Request::id(signed)
        }
        (
            ClientMessage::Request(job) | ClientMessage::Watch(job, _),
            WorkerMessage::Missing(missing),
        ) => job == missing,
        (ClientMessage::Submit(request), WorkerMessage::Invalid(job, _)) => {
            Request::id(request) == *job
        }
        (ClientMessage::EarlyFrom(job, first), WorkerMessage::Early(of, early)) => {
            job == of && early.first <= *first
        }
        (ClientMessage::Log(job, stream, offset), WorkerMessage::Log(of, from, at, _)) => {
            (job, stream, offset) == (of, from, at)
        }
        _ => false,
    }
}
