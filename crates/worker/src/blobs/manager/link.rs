//! What arrives on the bulk lane: mirrors' reports, users' pulls and offers, and pulled pieces.

use super::{BlobEvent, Entry, Manager, Output};
use sealrun_protocol::{
    Address, BlobId, Envelope, codec,
    route::{Delivery, LinkEvent, Route},
};
use sealrun_transfer::{
    answer::ReadPieces,
    download::Arrival,
    replicator::Reply,
    wire::{Message, Report},
};
use std::{mem, sync::Arc, time::Duration};

impl Manager {
    pub fn handle_link(&mut self, event: LinkEvent, now: Duration) {
        self.now = now;
        match event {
            LinkEvent::Up => {
                if mem::replace(&mut self.was_up, true) {
                    self.replicator.handle_reset(None, now);
                }
                self.fills.handle(Arrival::Up, |_| true, now);
            }
            // Any room in a window would be filled with pieces that cannot arrive.
            LinkEvent::Down(_) if self.was_up => self.replicator.handle_reset(None, now),
            LinkEvent::Node(node) => self.replicator.set_own_node(node),
            LinkEvent::Absent(address) => {
                self.replicator.handle_absent(address);
                self.fills.handle(Arrival::Absent(Route::bulk(address)), |_| true, now);
            }
            LinkEvent::Delivery(delivery) => match Envelope::decode(&delivery.head) {
                Ok(Envelope::Bulk(bytes)) => match codec::decode(&bytes) {
                    Ok(message) => self.handle_message(message, delivery),
                    Err(error) => tracing::debug!(%error, "dropped a malformed bulk message"),
                },
                Ok(envelope) => match self.sessions.open(envelope) {
                    Some(Reply::Report(mirror, report)) => self.handle_report(mirror, &report),
                    Some(Reply::Restarted(mirror)) => self.handle_restart(mirror),
                    None => {}
                },
                Err(error) => tracing::debug!(%error, "dropped a malformed bulk message"),
            },
            _ => {}
        }
    }

    pub(super) fn handle_restart(&mut self, mirror: Address) {
        self.replicator.handle_reset(Some(mirror), self.now);
    }

    fn handle_message(&mut self, message: Message, Delivery { from, data, .. }: Delivery) {
        let (ticket, arrival) = match message {
            Message::Piece(ticket, index) => (ticket, Arrival::Piece(ticket, index, data)),
            Message::Has(ticket, spans) => (ticket, Arrival::Has(ticket, spans)),
            Message::Pull(pull) => {
                let Some(read) = self.pulls.admit(from, pull) else { return };
                let reader = read.reader(self.identity.address());
                let blob = reader.and_then(|reader| self.readable(read.pull.blob, reader));
                return self.outputs.push_back(Output::Answer(read.answer(blob)));
            }
            Message::Offer(id) => return self.handle_offer(id, from),
            Message::Supplied(id) => return self.handle_supplied(id),
            Message::Push(id, index) => return self.handle_push(id, index, data),
            Message::Taken(_) => return,
        };
        self.fills.handle(arrival, |it| it.transfer == ticket.transfer, self.now);
    }

    fn readable(&self, id: BlobId, asker: Address) -> Option<Arc<dyn ReadPieces>> {
        let is_reader = self.access.clearance(asker)?.covers(self.readers.get(&id)?.list());
        Some(self.shelf.get(id).filter(|_| is_reader)?)
    }

    fn handle_report(&mut self, mirror: Address, report: &Report) {
        let unread = self.replicator.unread_on(mirror);
        let mut strays = self.replicator.handle_report(mirror, report, self.now);
        if self.replicator.unread_on(mirror) < unread {
            self.emit(BlobEvent::Reread(self.replicator.reread_by()));
        }
        strays.retain(|id| !self.entries.contains_key(id));
        for holding in &report.holdings {
            self.note_copies(holding.blob);
            self.go_on(holding.blob);
        }
        if self.swept && !strays.is_empty() {
            self.emit(BlobEvent::Strays(strays));
        }
    }

    fn note_copies(&mut self, id: BlobId) {
        let is_new_result =
            |it: &&mut Entry| !it.is_input && (it.blob.is_none() || it.is_awaited());
        let Some(entry) = self.entries.get_mut(&id).filter(is_new_result) else { return };
        let copied = self.replicator.copied_pieces(id);
        let has_grown = copied > entry.most_copied;
        entry.most_copied = entry.most_copied.max(copied);
        if has_grown && self.now >= self.said_copying_at + Duration::from_secs(1) {
            self.said_copying_at = self.now;
            self.emit(BlobEvent::Copying);
        }
    }
}
