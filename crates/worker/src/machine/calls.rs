//! Opens a client's call and hands each thing that it asks to the part that decides it.

use super::{
    Command, Result, Worker,
    commits::Step,
    sessions::{Call, Caller, Stored},
};
use crate::state::{Phase, Subject};
use sealrun_protocol::{
    Envelope, JobId, SessionId,
    cancel_set::Reach,
    limits::{BATCH_BYTES, MAX_NAME_BYTES},
    message::{Card, ClientMessage, Stream, WorkerMessage},
    route::{Datagram, LinkCommand, Route},
    session::SessionError,
};
use sealrun_storage::Disk;
use std::mem;

const MAX_BACKLOG_BYTES: usize = 4 << 20;
const MAX_QUEUED_COMMANDS: usize = 1024;
/// Enough to join. One call could otherwise fill the room for every user's replies.
const MAX_STRANGER_MESSAGES: usize = 8;

/// Commands and calls that came before the worker was serving.
#[derive(Default)]
pub struct Backlog {
    commands: Vec<(u64, Command)>,
    calls: Vec<(Route, Call)>,
    bytes: usize,
}

impl Backlog {
    pub fn hold_command(&mut self, number: u64, command: Command) {
        self.commands.push((number, command));
    }

    pub fn hold_call(&mut self, from: Route, call: Call) {
        self.bytes += call.0.ciphertext.len() + 2048;
        if self.bytes < MAX_BACKLOG_BYTES {
            self.calls.push((from, call));
        }
    }
}

impl<D: Disk> Worker<D> {
    pub fn handle_log(&mut self, to: SessionId, at: (JobId, Stream, u64), bytes: Vec<u8>) {
        self.sessions.send(to, WorkerMessage::Log(at.0, at.1, at.2, bytes));
    }

    /// The link that clients' calls come by is new, so calls and replies may have been lost.
    pub fn handle_reconnected(&mut self) {
        self.sessions.wake_watchers();
        self.doubt_roster();
    }

    /// Commands go first, since a revocation that waited must come before any start.
    pub(super) fn replay_backlog(&mut self) -> Result {
        let Backlog { commands, calls, .. } = mem::take(&mut self.backlog);
        for (number, command) in commands {
            self.handle_command(number, command, self.now)?;
        }
        calls.into_iter().try_for_each(|(from, call)| self.handle_call(from, call))
    }

    pub(super) fn handle_call(&mut self, from: Route, call: Call) -> Result {
        if !self.serving || self.awaits_roster() || self.awaits_clocks() {
            self.backlog.hold_call(from, call);
            return Ok(());
        }
        // A grant may have expired since the last advance.
        self.update_grants()?;
        // A client sizes its window by how soon its large calls are acknowledged.
        let (id, is_small) = (call.0.session, call.0.ciphertext.len() < BATCH_BYTES / 4);
        match self.sessions.open_call(from, call, &mut self.rng) {
            Ok((caller, mut messages)) => {
                let is_pool = self.parents.has(caller.user);
                if !self.state.has_had_grant(caller.user) && !is_pool {
                    self.limit_stranger(&mut messages);
                }
                self.drop_false_permits(caller, &mut messages);
                // Each page reads much of the journal. A client asks again for the others.
                let mut has_page = false;
                messages.retain(|it| {
                    !(matches!(it, ClientMessage::History(_)) && mem::replace(&mut has_page, true))
                });
                if messages.is_empty() {
                    self.sessions.wake(id);
                }
                let is_greeting = messages.iter().all(|message| {
                    matches!(
                        message,
                        ClientMessage::Card(_) | ClientMessage::Tasks | ClientMessage::Mailbox(_)
                    )
                });
                // Every request gets an answer, at once or at its commit.
                let has_request = messages.iter().any(|it| matches!(it, ClientMessage::Submit(_)));
                if has_request && self.journal.is_rush() {
                    self.mailbox.note_rush(self.now.tick);
                    self.sessions.send_with_next(id, WorkerMessage::Rush);
                }
                messages.into_iter().try_for_each(|message| match message {
                    ClientMessage::Card(number)
                        if has_request && is_small && self.may_name_grant(caller) =>
                    {
                        self.sessions
                            .send_with_next(id, WorkerMessage::Card(number, self.card(caller)));
                        Ok(())
                    }
                    message => self.handle_message(caller, message),
                })?;
                self.keep_mailbox_key(caller, is_greeting)?;
                if self.state.grant_of(caller.user).is_none() && !is_pool {
                    self.sessions.demote(id);
                }
            }
            Err(SessionError::NoSession) if self.commands.len() < MAX_QUEUED_COMMANDS => {
                let head = Envelope::NoSession(id).encode();
                self.commands.push_back(LinkCommand::Send(Datagram::new(from, head)));
            }
            Err(error) => tracing::debug!(%error, "dropped a call"),
        }
        Ok(())
    }

    /// Another worker asks on its users' behalf, and often for many jobs at once.
    fn limit_stranger(&self, messages: &mut Vec<ClientMessage>) {
        let mut left = 0..MAX_STRANGER_MESSAGES;
        messages.retain(|message| match message {
            ClientMessage::Borrow(_, _, it, _) if self.state.has_had_grant(it.user.address()) => {
                true
            }
            ClientMessage::Borrow(_, _, it, _) if self.executor.has_member(it.user.address()) => {
                true
            }
            _ => left.next().is_some(),
        });
    }

    pub(super) fn send_card(&mut self, caller: Caller, number: u64) {
        self.send_after_grant(caller, WorkerMessage::Card(number, self.card(caller)));
    }

    fn card(&self, caller: Caller) -> Card {
        let grant = self.state.grant_of(caller.user).map(|grant| grant.id);
        let list_key = self.state.grant_of(caller.user).and_then(|it| self.list_key_for(it));
        Card {
            epoch: self.journal.epoch(),
            time_ms: self.state.clock.time_ms(),
            grant,
            mirrors: self.readers.mirrors().to_vec(),
            wants_keys: self.policy.keys_wanted().any(|holder| holder == caller.user),
            waiting: grant.and_then(|_| self.waiting()),
            load: grant.map(|_| self.load().into()),
            fleet: grant.and(self.config.fleet.as_ref()).map(|it| it.fleet),
            knows_rows: Some(true),
            knows_trees: Some(true),
            takes_cancelled_tasks: Some(true),
            list_key,
            hides_keys: (grant.is_some() && list_key.is_none() && !self.has_had_no_reagents())
                .then_some(true),
            takes_replacements: Some(true),
            pool: self.pool_card(caller.user).map(Box::new),
        }
    }

    /// A card names a grant, so it waits until that is confirmed. The tasks must not overtake it.
    fn send_after_grant(&mut self, caller: Caller, message: WorkerMessage) {
        if self.may_name_grant(caller) {
            self.sessions.send(caller.session, message);
        } else {
            self.after_policy(Step::Reply(caller.session, message));
        }
    }

    fn may_name_grant(&self, caller: Caller) -> bool {
        // A rotation that was cut short takes a card with no grant to mean that it is over.
        let successor = || {
            let mut all = self.state.grants.values().filter(|it| it.address == caller.user);
            all.find_map(|old| self.state.grant_named(&old.name))
        };
        let grant = self.state.grant_of(caller.user);
        let grant = grant.or_else(|| self.state.has_had_grant(caller.user).then(successor)?);
        let home = grant.and_then(|grant| self.state.homes.get(&Subject::Grant(grant.id)));
        home.is_none_or(|&seq| self.policy.confirms(seq))
    }

    fn handle_message(&mut self, caller: Caller, message: ClientMessage) -> Result {
        let Caller { session, user } = caller;
        match message {
            ClientMessage::Card(number) => self.send_card(caller, number),
            ClientMessage::Tasks => {
                let mut tasks = self.config.tasks.describe();
                // So that asking for one gets the reason for its refusal.
                tasks.extend(self.executor.refused_tasks().cloned());
                let grant = self.state.grant_of(user);
                tasks.retain(|task| grant.is_some_and(|grant| grant.allows(&task.name)));
                self.send_after_grant(caller, WorkerMessage::Tasks(tasks));
            }
            ClientMessage::Submit(request) => self.submit(caller, request, false)?,
            ClientMessage::Cancel(request) => self.submit(caller, request, true)?,
            ClientMessage::CancelQueued(request) => {
                self.with_reach(Reach::Queued, |worker| worker.submit(caller, request, true))?
            }
            ClientMessage::CancelSet(part) => self.take_cancel_set(caller, part)?,
            ClientMessage::Find(key) if key.len() <= MAX_NAME_BYTES => {
                self.find_key(caller, key)?
            }
            ClientMessage::Move(it) if it.key.len() <= MAX_NAME_BYTES => {
                self.answer_move(caller, it)?
            }
            ClientMessage::Find(_) | ClientMessage::Move(_) => {}
            ClientMessage::Members(known) => self.name_members(caller, &known),
            ClientMessage::Keys(number, keys) => self.answer_keys(caller, number, &keys)?,
            ClientMessage::Rows(number, asked) => self.list_rows(caller, number, asked)?,
            ClientMessage::Watch(job, _) | ClientMessage::CancelId(job)
                if self.answer_dropped_row(caller, job)? => {}
            ClientMessage::Unknown(it) => {
                self.sessions.send(session, WorkerMessage::Unsupported(it))
            }
            ClientMessage::Mailbox(key) => self.sessions.offer_mailbox_key(session, key),
            ClientMessage::Received(jobs) => self.note_received(user, jobs),
            ClientMessage::Missed(counters) => self.send_missed(caller, counters),
            ClientMessage::Join(secret) => self.join(caller, secret)?,
            ClientMessage::Rotate(grant, keys, borrowers, consent) => {
                self.rotate(caller, grant, (&keys, consent), &borrowers)?
            }
            ClientMessage::Release(job, grant, permits) => {
                self.ask_to_release(caller, job, grant, permits.as_deref())?
            }
            ClientMessage::Pool(order) => self.obey_pool(caller, *order)?,
            ClientMessage::Introduce(keys) => self.introduce(&keys),
            ClientMessage::Fleet(number, mark) => self.report_to_fleet(caller, number, &mark),
            ClientMessage::Coordinator(call) => self.answer_as_coordinator(caller, *call)?,
            ClientMessage::Watch(job, _)
            | ClientMessage::CancelId(job)
            | ClientMessage::Request(job)
            | ClientMessage::Log(job, ..)
            | ClientMessage::EarlyFrom(job, _)
            | ClientMessage::Delivered(job)
            | ClientMessage::Delete(job)
                if !self.state.may_read(user, &job) =>
            {
                self.sessions.send(session, WorkerMessage::Missing(job));
                self.explain_claim(caller, job);
            }
            // A colleague can only read. The result stays until its own user has collected it.
            ClientMessage::CancelId(job) if self.is_colleague(user, job) => {
                self.watch(session, job, true)
            }
            ClientMessage::Delivered(job) if self.is_colleague(user, job) => {}
            ClientMessage::Delete(job) if self.is_colleague(user, job) => {
                let why = "only the job's own user can give up its result".into();
                self.sessions.send(session, WorkerMessage::Denied(why));
            }
            ClientMessage::SharedBy(job) => {
                let grant = self.is_colleague(user, job).then(|| self.state.jobs[&job].grant);
                let name = grant.and_then(|id| Some(self.state.grants.get(&id)?.name.clone()));
                self.sessions.send(session, WorkerMessage::SharedBy(job, name));
            }
            ClientMessage::Borrow(ticket, job, permit, _) => {
                self.lend(caller, (ticket, job), *permit)?
            }
            ClientMessage::History(query) => self.list_jobs(caller, query)?,
            ClientMessage::Watch(job, has_receipt) => {
                self.watch(session, job, !has_receipt);
                self.explain_claim(caller, job);
            }
            ClientMessage::CancelId(job) => self.cancel_known(caller, job)?,
            ClientMessage::Request(job) if self.state.jobs[&job].phase == Phase::Settled => {
                let first = Some(self.original(job)?).filter(|first| *first != job);
                self.after_commit(Step::Reply(session, WorkerMessage::Settled(job, first)));
            }
            ClientMessage::Request(job) => self.sessions.send_stored(session, job, Stored::Request),
            // Its log is in its outcome now, and an empty answer would pass for all of it.
            ClientMessage::Log(job, stream, offset)
                if self.state.jobs[&job].phase == Phase::Ended =>
            {
                self.read_uncommitted_log(session, (job, stream, offset))?;
                self.watch(session, job, true);
            }
            ClientMessage::Log(job, stream, offset) => {
                self.read_log(session, (job, stream, offset))
            }
            ClientMessage::EarlyFrom(job, first) => self.announce_to(session, job, first),
            ClientMessage::Delivered(job) => self.collected(caller, job)?,
            ClientMessage::Delete(job) => self.delete(caller, job)?,
        }
        Ok(())
    }

    fn send_missed(&mut self, Caller { session, user }: Caller, counters: Vec<u64>) {
        self.sessions.wake(session);
        match self.sessions.missed(session, counters) {
            Some(mut jobs) => {
                jobs.retain(|job| {
                    !self.state.jobs.contains_key(job) || self.state.may_read(user, job)
                });
                jobs.into_iter().for_each(|job| self.answer(session, job, true));
            }
            None => self.sessions.send(session, WorkerMessage::Resync),
        }
    }
}
