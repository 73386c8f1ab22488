//! Clients that fetch large results with the production puller, and check each piece.

use super::{
    Input, Who, World,
    bulk::{self, BulkInput},
};
use sealrun_protocol::{
    Address, BlobId, Envelope,
    blob::Shape,
    codec,
    job::Blob,
    route::{LinkEvent, Route},
};
use sealrun_transfer::{
    download::{Arrival, Download, Shared},
    pieces::pieces,
    wire::Message,
};
use std::{collections::BTreeSet, time::Duration};

/// One process's.
pub struct Downloads {
    shared: Shared,
    open: Vec<(Download, Blob)>,
    whole: BTreeSet<BlobId>,
    timer: Option<Duration>,
}

impl World {
    /// The worker is asked only for what no mirror has.
    pub fn download(&mut self, client: usize, blob: &Blob, mirrors: &[Address]) {
        let who = Who::Client(client);
        let worker = self.checker.member_with(blob.id).unwrap_or(self.worker.address());
        let (user, now, mut rng) = (&self.clients[client].user, self.clock(who), self.dice.rng());
        let mut download = Download::new(user, worker, blob.id, blob.len, rng.u64());
        mirrors.iter().for_each(|&mirror| download.add_source(mirror, false, now.tick));
        download.add_source(worker, true, now.tick);
        download.want(pieces(0..Shape { len: blob.len }.pieces()), Vec::new());
        let downloads = self[who].downloads.get_or_insert_with(|| Downloads {
            shared: Shared::new(rng),
            open: Vec::new(),
            whole: BTreeSet::new(),
            timer: None,
        });
        downloads.open.push((download, blob.clone()));
        self.open_bulk(who);
        self.advance_downloads(who);
    }

    pub fn has_downloaded(&self, client: usize, blob: BlobId) -> bool {
        self[Who::Client(client)].downloads.as_ref().is_some_and(|it| it.whole.contains(&blob))
    }

    pub fn abandon_downloads(&mut self, client: usize) {
        self[Who::Client(client)].downloads = None;
    }

    pub(super) fn feed_downloads(&mut self, who: Who, event: &LinkEvent) {
        let now = self.clock(who).tick;
        let Some(Downloads { shared, open, .. }) = &mut self[who].downloads else { return };
        let Some((transfer, arrival)) = arrival(event) else { return };
        for (download, _) in
            open.iter_mut().filter(|it| transfer.is_none_or(|t| t == it.0.transfer))
        {
            download.handle(arrival.clone(), shared, now);
        }
        self.advance_downloads(who);
    }

    pub(super) fn advance_downloads(&mut self, who: Who) {
        let (now, is_up) = (self.clock(who).tick, self.is_bulk_up(who));
        let Some(Downloads { shared, open, whole, timer }) =
            &mut self.machines[who.index()].downloads
        else {
            return;
        };
        let (mut commands, before) = (Vec::new(), whole.len());
        open.retain_mut(|(download, blob)| {
            while let Some(batch) = download.poll_batch() {
                let bad = batch.pieces.iter().filter(|it| !bulk::is_genuine(blob, it.0, &it.1));
                let bad = Vec::from_iter(bad.map(|piece| piece.0));
                if let Some(files) = &mut self.files {
                    files.downloaded.entry(blob.id).or_default().extend_from_slice(&batch.pieces);
                }
                download.handle_stored(batch, &bad, now);
            }
            if download.is_done() || download.is_hopeless() {
                whole.extend(download.is_done().then_some(blob.id));
                download.rest(shared);
                return false;
            } else if is_up {
                commands.extend(download.poll_commands(shared, now));
            }
            true
        });
        timer.take_if(|at| *at <= now);
        let due = open.iter().filter_map(|(download, _)| download.poll_timeout(now)).min();
        let due = due.map(|at| at.max(now + Duration::from_micros(50)));
        let due = due.filter(|&at| is_up && timer.is_none_or(|timer| at < timer));
        *timer = due.or(*timer);
        if whole.len() > before {
            self.report.count("heard: a large result, whole");
        }
        if let Some(at) = due {
            self.schedule(who, at - now, Input::Bulk(Box::new(BulkInput::DownloadTimer)));
        }
        commands.into_iter().for_each(|command| self.send_bulk(who, command));
    }
}

/// With the transfer that it is for, unless it is for all.
fn arrival(event: &LinkEvent) -> Option<(Option<u64>, Arrival)> {
    let delivery = match event {
        LinkEvent::Up => return Some((None, Arrival::Up)),
        LinkEvent::Absent(address) => return Some((None, Arrival::Absent(Route::bulk(*address)))),
        LinkEvent::Delivery(delivery) => delivery,
        _ => return None,
    };
    let Ok(Envelope::Bulk(bytes)) = Envelope::decode(&delivery.head) else { return None };
    match codec::decode(&bytes).ok()? {
        Message::Piece(ticket, index) => {
            Some((Some(ticket.transfer), Arrival::Piece(ticket, index, delivery.data.clone())))
        }
        Message::Has(ticket, spans) => Some((Some(ticket.transfer), Arrival::Has(ticket, spans))),
        _ => None,
    }
}
