//! Opens each datagram, and hands it to the part that answers it.

use super::{MAX_PENDING_BYTES, Mirror, access::Read};
use crate::{
    Error,
    blobs::Gate,
    calls::Call,
    mailbox, registers,
    space::Space,
    store::{Store, Worker},
};
use bytes::Bytes;
use sealrun_protocol::{
    Address, Envelope, Now, codec,
    fleet::Exchange,
    mailbox::Message,
    mirror::{Answer, MirrorCall, MirrorReply, MirrorState, ToMirror},
    route::{Datagram, Delivery, LinkCommand},
    session::{DataDigest, SessionError},
};
use sealrun_storage::Disk;

impl<D: Disk> Mirror<D> {
    pub(super) fn handle_delivery(&mut self, delivery: &Delivery, now: Now) -> Result<(), Error> {
        let (sealed, opening) = match Envelope::decode(&delivery.head) {
            Ok(Envelope::Call(sealed, opening)) => (sealed, opening),
            Ok(Envelope::Mailbox(Message::Search(search))) => {
                // The reader asks again, as of a mirror that is down.
                if self.trust.is_left_out_by(search.worker)
                    && mailbox::may_find(&self.store, &search)
                {
                    return Ok(());
                }
                return self.handle_read(Read::Search(search.into(), delivery.from), now);
            }
            Ok(Envelope::Mailbox(Message::Locate(worker, nonce, user))) => {
                return self.handle_locate((worker, nonce), user, delivery.from, now);
            }
            Ok(Envelope::Mailbox(Message::AskKeys(question))) => {
                return self.handle_ask_keys(question.into(), delivery.from, now);
            }
            Ok(Envelope::Copies) => return self.handle_copies(&delivery.data, now),
            Ok(Envelope::Leave) => return self.handle_leave(delivery, now),
            Ok(Envelope::Policy(message)) => {
                if let sealrun_protocol::policy::Message::Question(question) = &*message {
                    self.audit_on_question(question.worker, now)?;
                }
                return self.handle_policy(*message, &delivery.data);
            }
            Ok(Envelope::FleetQuery(number)) if let Ok(query) = codec::decode(&delivery.data) => {
                self.registers.handle_query(query, (delivery.from, number), now);
                return self.advance_registers(now);
            }
            Ok(Envelope::OldClaimsQuery(number)) if self.held_bytes <= 2 * MAX_PENDING_BYTES => {
                let page = self.registers.old_claims(number, delivery, &mut self.store)?;
                page.into_iter().for_each(|page| self.reply(Default::default(), page));
                return Ok(());
            }
            Ok(Envelope::Census) => {
                match self.census.handle_message(&delivery.data) {
                    Some((reply, true)) => self.probes.hold(reply),
                    Some((reply, false)) => self.commands.push_back(LinkCommand::Send(reply)),
                    None => {}
                }
                return Ok(());
            }
            Ok(Envelope::Registers(message)) => {
                if let Exchange::Poll { mirror, .. } = message {
                    self.marks.note_active(mirror);
                }
                let has_room = self.space.room_for(&self.store, &self.identity.address()) > Some(0);
                let (message, store) = ((message, &*delivery.data), &mut self.store);
                let answer = self.registers.handle_exchange(message, store, has_room, now)?;
                // A peer counts the votes in a page, so no power cut may take one back.
                let newest = self.registers.newest_slot().unwrap_or_default();
                let answer = answer.filter(|_| self.held_bytes <= 2 * MAX_PENDING_BYTES);
                answer.into_iter().for_each(|page| self.reply(newest, page));
                return Ok(());
            }
            _ => return self.reject(),
        };
        if self.held_bytes > 2 * MAX_PENDING_BYTES {
            // Only a full disk lets replies pile up this far. The worker will call again.
            return Ok(());
        }
        let (id, digest) = (sealed.session, DataDigest::of(&delivery.data));
        let (caller, MirrorCall(number, call)) =
            match self.sessions.open((sealed, opening), digest, &mut self.rng, |_| ()) {
                Ok((session, call)) => (session.address(), call),
                Err(SessionError::NoSession) => {
                    let datagram = Datagram::new(delivery.from, Envelope::NoSession(id).encode());
                    self.commands.push_back(LinkCommand::Send(datagram));
                    return Ok(());
                }
                Err(_) => return self.reject(),
            };
        if let ToMirror::GetRecovery(worker) = call {
            let (holder, from) = (caller, delivery.from);
            return self.handle_read(
                Read::Backup { worker, holder, session: id, call: number, from },
                now,
            );
        }
        if self.store.worker(&caller).is_some_and(registers::is_register) {
            return self.reject();
        }
        if self.space.is_disk_short(&self.store) {
            self.space.measure(&self.store)?;
        }
        self.admit_repair(caller);
        let (room, short_of_space) =
            (self.space.room_for(&self.store, &caller), self.space.is_short(&self.store, &caller));
        let is_redirect = matches!(call, ToMirror::Redirect(_));
        let wall_ms = Some(now.wall_ms);
        let served = match &call {
            ToMirror::Handover(request) => {
                Some((self.serve_workers_request(caller, request, now)?, Vec::new()))
            }
            ToMirror::Left(ballot, from, done) => {
                Some(self.serve_left(caller, (*ballot, *from, done.clone()))?)
            }
            _ => None,
        };
        let may_retire = match &call {
            ToMirror::Retire(ballot, to, _) => self.may_retire(caller, (ballot.term, to), now)?,
            _ => false,
        };
        let spares = self.store.count_spares(&caller);
        let policy_entry = self.policy_entry(caller);
        let mut context = Call {
            store: &mut self.store,
            gate: &self.gate,
            caller,
            number,
            room,
            is_repair: self.space.is_repairing(&caller),
            may_retire,
            restore: self.restore,
        };
        let Some((answer, data)) = served.or(context.serve(call, &delivery.data)?) else {
            return self.reject();
        };
        let is_full = answer == Answer::Full;
        if is_redirect && !is_full {
            self.registers.note_redirect(caller);
        }
        let blob_room = self.blobs.as_ref().map(|blobs| blobs.room(caller, now.tick));
        let mut state = context.state(short_of_space || is_full, blob_room);
        state.overdraft_room = self.blobs.as_ref().map(|it| it.overdraft_room(caller, now.tick));
        if matches!(answer, Answer::Appended(end) if end.term == state.ballot.term) {
            self.trust.note_writer(caller);
            self.absence.settle(caller);
        }
        let is_nearly_full =
            (is_full || self.space.is_nearly_full(&self.store, &caller)).then_some(true);
        let (left, held_bytes) = (self.left.mark(caller), self.held_bytes(caller));
        let state = MirrorState { is_nearly_full, wall_ms, left, held_bytes, ..state };
        let reply = MirrorReply { call: number, state, answer };
        self.note_policy(caller, policy_entry, now)?;
        if self.store.count_spares(&caller) > spares {
            self.surveyor.want_spares(caller, now.tick);
        }
        self.stats.calls += 1;
        self.stats.full_replies += u64::from(is_full);
        if let Some(worker) = self.store.index.workers.get_mut(&caller) {
            (worker.heard_ms, worker.called_at) = (self.store.index.uptime_ms, Some(now.tick));
        }
        let session = self.sessions.get_mut(&id).expect("just used");
        let head = session.seal(&reply, DataDigest::of(&data), &mut self.rng);
        self.reply(caller, Datagram { to: vec![(delivery.from, head)], data: Bytes::from(data) });
        self.store.spill()
    }

    pub fn register_keys(&self) -> impl Iterator<Item = Address> {
        let logs = self.store.index.workers.iter();
        logs.filter(|(_, log)| registers::is_register(log)).map(|(&key, _)| key)
    }

    pub(super) fn advance_registers(&mut self, now: Now) -> Result<(), Error> {
        self.commands.extend(self.registers.advance(&mut self.store, now)?);
        while self.held_bytes <= 2 * MAX_PENDING_BYTES
            && let Some(answer) =
                self.registers.poll_answer(&mut self.store, admits(&self.space, &self.gate))?
        {
            let newest = self.registers.newest_slot().unwrap_or_default();
            answer.into_iter().for_each(|datagram| self.reply(newest, datagram));
        }
        Ok(())
    }

    pub(super) fn reject(&mut self) -> Result<(), Error> {
        self.stats.rejected += 1;
        Ok(())
    }
}

/// Whether a party may store so many bytes in a register.
fn admits<D: Disk>(space: &Space, gate: &Gate) -> impl FnOnce(&Store<D>, Address, u64) -> bool {
    |store, key, bytes| {
        Some(bytes) <= space.room_for(store, &key)
            && (store.worker(&key).is_some_and(Worker::has_place) || gate.admits_register(key))
    }
}
