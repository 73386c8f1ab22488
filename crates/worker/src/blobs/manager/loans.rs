//! Pieces of other workers' results, which this disk keeps while a job needs them.
//!
//! They are neither mirrored nor served. The worker repeats each call until it is answered, and
//! that is what brings a transfer back after a fault of the disk.

use super::{BlobEvent, Check, Manager, Operation, Output};
use sealrun_archive::Error;
use sealrun_protocol::{Address, BlobId, JobId, blob::Shape, job::Blob, limits::PIECE_BYTES};
use sealrun_transfer::{
    download::{Batch, Download},
    pieces::{Pieces, covers, subtract},
    sequence::Sequence,
    stored::Stored,
    wire::Pass,
};
use std::{collections::BTreeMap, sync::Arc};

/// Where another worker's blob can be pulled from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lender {
    pub worker: Address,
    pub mirrors: Vec<Address>,
    pub pass: Pass,
}

#[derive(Clone, Debug)]
pub struct Borrow {
    pub job: JobId,
    /// What this disk calls its copy. The lender chose the blobs' own IDs, which may be anything.
    pub copy: BlobId,
    pub blobs: Vec<Blob>,
    pub lender: Lender,
    /// By their numbers in the blobs' [`Sequence`]. None, to learn which ones the disk has.
    pub pieces: Pieces,
}

pub struct Loan {
    blobs: Vec<Blob>,
    lender: Lender,
    stored: Arc<Stored>,
    /// `None` while the disk is being asked.
    held: Option<Pieces>,
    /// What each job still waits for. A job that has been answered keeps the file.
    wants: BTreeMap<JobId, Option<Pieces>>,
    /// Of the present download.
    asked: Pieces,
}

impl Manager {
    pub(super) fn borrow(&mut self, Borrow { job, copy, blobs, lender, pieces }: Borrow) {
        let loan = self.loans.entry(copy).or_insert_with(|| Loan {
            blobs: blobs.clone(),
            lender: lender.clone(),
            stored: self.shelf.put(copy),
            held: None,
            wants: BTreeMap::new(),
            asked: Pieces::new(),
        });
        if loan.held.is_none() {
            self.outputs.push_back(Output::Disk(Operation::Load(copy, loan.stored.clone())));
        }
        if (&loan.blobs, &loan.lender) != (&blobs, &lender) {
            (loan.blobs, loan.lender) = (blobs, lender);
            self.fills.stop(copy);
        }
        loan.wants.insert(job, Some(pieces));
        self.answer_borrowers(copy);
        self.fill_loan(copy);
    }

    pub(super) fn give_back(&mut self, job: JobId, copy: BlobId) {
        let Some(loan) = self.loans.get_mut(&copy) else { return self.remove(copy) };
        if loan.wants.remove(&job).flatten().is_some() {
            self.fills.stop(copy);
        }
        if loan.wants.is_empty() {
            self.fills.stop(copy);
            self.loans.remove(&copy);
            self.remove(copy);
        }
        self.fill_loan(copy);
    }

    pub(super) fn handle_loan_held(&mut self, copy: BlobId, held: Pieces) {
        let was_known = self.loans.get_mut(&copy).and_then(|it| it.held.replace(held)).is_some();
        self.answer_borrowers(copy);
        if !was_known {
            self.fill_loan(copy);
        }
    }

    pub(super) fn handle_loan_stored(&mut self, copy: BlobId, batch: Batch, bad: Stores) {
        match bad {
            Ok(bad) if self.fills.handle_stored(copy, batch, &bad, self.now) => {
                self.fills.stop(copy);
                self.fill_loan(copy);
            }
            Ok(_) => {}
            Err(error) => {
                tracing::warn!(%error, "cannot store another worker's result yet");
                self.fills.stop(copy);
            }
        }
    }

    fn answer_borrowers(&mut self, copy: BlobId) {
        let Some(Loan { held: Some(held), wants, .. }) = self.loans.get_mut(&copy) else { return };
        for (&job, want) in wants {
            if let Some(all) = want.take_if(|it| it.iter().all(|it| covers(held, it.clone()))) {
                let all = if all.is_empty() { held.clone() } else { all };
                self.outputs.push_back(Output::Worker(BlobEvent::Borrowed(job, copy, all)));
            }
        }
    }

    fn fill_loan(&mut self, copy: BlobId) {
        let Some(loan) = self.loans.get_mut(&copy) else { return };
        let Some(held) = &loan.held else { return };
        let mut lacking: Pieces = loan.wants.values().flatten().flat_map(Pieces::clone).collect();
        subtract(&mut lacking, held);
        if lacking.is_empty() {
            return;
        } else if !self.fills.contains(copy) {
            let (Loan { blobs, lender, stored, .. }, transfer) = (&*loan, self.rng.u64());
            let Lender { worker, mirrors, pass } = lender;
            let sequence = Arc::new(Sequence::of(blobs));
            let mut download = Download::with_pass(*pass, *worker, sequence.clone(), transfer);
            mirrors.iter().for_each(|&mirror| download.add_source(mirror, false, self.now));
            download.add_source(*worker, true, self.now);
            let shape = Shape { len: u64::from(sequence.pieces()) * PIECE_BYTES as u64 };
            let check = check_each(sequence, blobs.iter().map(self.checker).collect());
            self.fills.start(copy, download, shape, check, stored.clone(), self.now);
            loan.asked.clear();
        }
        subtract(&mut lacking, &loan.asked);
        loan.asked.extend(lacking.iter().cloned());
        self.fills.want(copy, lacking);
    }
}

fn check_each(sequence: Arc<Sequence>, checks: Vec<Check>) -> Check {
    Arc::new(move |pieces| {
        let mut bad = Vec::new();
        for (blob, own) in sequence.sort(pieces) {
            let first = sequence.pieces_of(blob).start;
            bad.extend(checks[blob](&own)?.into_iter().map(|index| first + index));
        }
        Ok(bad)
    })
}

/// The pieces of a batch that were bad, or why it could not be stored.
type Stores = Result<Vec<u32>, Error>;
