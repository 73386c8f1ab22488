//! Clients that offer a job's input files, and answer the worker's pulls.

use super::{CLIENTS, Who, World, bulk, worker_blobs::Work};
use bytes::Bytes;
use sealrun_protocol::{
    BlobId, Envelope, Hash, JobId, Secret,
    blob::{Shape, id_of},
    codec,
    job::{Blob, Payload},
    limits::PIECE_BYTES,
    route::{LinkEvent, Route},
};
use sealrun_transfer::{
    answer::{Pulls, ReadPieces},
    pieces::{Piece, Pieces, pieces},
    wire::Message,
};
use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

/// One client's.
#[derive(Default)]
pub struct Uploads {
    spools: BTreeMap<JobId, (BlobId, Arc<dyn ReadPieces>)>,
    /// The process whose next offer is scheduled.
    offering: u64,
}

pub struct Spool(pub Blob);

/// Input files that take so many pieces.
pub fn blob_of(key: Secret, pieces: u32) -> Payload {
    let len = u64::from(pieces) * PIECE_BYTES as u64;
    let chunks = vec![Hash::default(); Shape { len }.chunks() as usize];
    Payload::Blob(Blob { id: id_of(&key), key, len, chunks })
}

impl ReadPieces for Spool {
    fn held(&self) -> Pieces {
        pieces(0..Shape { len: self.0.len }.pieces())
    }

    fn read(&self, run: Range<u32>) -> Vec<Piece> {
        let held = self.held();
        run.filter(|index| held.contains(index)).map(|at| (at, bulk::piece(&self.0, at))).collect()
    }
}

impl World {
    /// The job's client offers the blob until the request is answered.
    pub(super) fn begin_upload(&mut self, job: JobId, blob: Blob) {
        let has_job =
            |&client: &usize| self.clients[client].book().is_some_and(|it| it.is_open(job));
        let Some(client) = (0..CLIENTS).find(has_job) else { return };
        let (who, uploads) = (Who::Client(client), &mut self.uploads[client]);
        let real = self.files.as_ref().and_then(|it| it.spools.get(&blob.id)).cloned();
        uploads.spools.insert(job, (blob.id, real.unwrap_or_else(|| Arc::new(Spool(blob)))));
        if uploads.offering != self[who].process {
            self.uploads[client].offering = self[who].process;
            self.schedule_work(who, Duration::from_millis(1), Work::Offer);
        }
    }

    pub(super) fn offer_inputs(&mut self, client: usize) {
        let (who, to) = (Who::Client(client), Route::bulk(self.worker.address()));
        let (book, uploads) = (self.clients[client].book(), &mut self.uploads[client]);
        uploads.spools.retain(|&job, _| {
            book.is_some_and(|book| book.job(job).is_some_and(|it| it.verdict().is_none()))
        });
        if uploads.spools.is_empty() {
            uploads.offering = 0;
            return;
        }
        for blob in Vec::from_iter(uploads.spools.values().map(|spool| spool.0)) {
            self.send_bulk(who, Message::Offer(blob).to(to, Bytes::new()));
        }
        let pause = self.dice.millis(100, 800);
        self.schedule_work(who, pause, Work::Offer);
    }

    pub(super) fn answer_pull(&mut self, client: usize, event: &LinkEvent) {
        let LinkEvent::Delivery(delivery) = event else { return };
        let Ok(Envelope::Bulk(bytes)) = Envelope::decode(&delivery.head) else { return };
        let Ok(Message::Pull(pull)) = codec::decode(&bytes) else { return };
        let spool = self.uploads[client].spools.values().find(|spool| spool.0 == pull.blob);
        let spool = spool.map(|spool| spool.1.clone());
        let read = Pulls::default().admit(delivery.from, pull).expect("it is the first");
        for command in read.answer(spool).flatten() {
            self.send_bulk(Who::Client(client), command);
        }
    }
}
