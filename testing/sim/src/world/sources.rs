//! Results with a listing, jobs that take files out of them, and a client that plays another worker.

use super::{World, bulk};
use sealrun_archive::{Entry, Error, Kind, Manifest};
use sealrun_protocol::{
    JobId,
    blob::runs,
    job::{Excerpt, Part, Statement},
    source::{Loan, Permit},
};
use sealrun_transfer::{answer::ReadPieces, stored::Stored};
use sealrun_worker::blobs::{Pick, Unpack};

/// Standard output takes the first half of an archive of this length, and `data` the rest.
pub fn excerpt(len: u64) -> Option<Box<Excerpt>> {
    let manifest = |data| {
        let file = Entry { path: "data".into(), kind: Kind::File, len: data };
        Manifest::new([len / 2, 0], vec![file]).expect("it is well formed")
    };
    let trial = (len > 0).then(|| manifest(len / 2))?;
    let listing = manifest(len / 2 + len - trial.len());
    (listing.len() == len).then(|| {
        Excerpt { listing: Part::Bytes(listing.head().into()), streams: [None, None] }.into()
    })
}

impl World {
    /// As the shell's unpacking does, it reads the chunks that the production code selects.
    pub(super) fn pick_files(
        &mut self,
        Unpack { job, payload, .. }: &Unpack,
        pick: &Pick,
        stored: Option<&Stored>,
    ) -> Result<bool, Error> {
        let extent = pick.extent(payload, None)?.expect("the listing is in the outcome");
        let is_there = |run: std::ops::Range<u32>| {
            let (Some(blob), found) = (payload.blob(), stored.map(|it| it.read(run.clone())))
            else {
                return true;
            };
            let found = found.into_iter().flatten();
            found.filter(|(index, sealed)| bulk::is_genuine(blob, *index, sealed)).count()
                == run.len()
        };
        let is_whole = extent.pieces.into_iter().flat_map(runs).all(is_there);
        if is_whole {
            self.checker.note_unpacked(*job, pick.index, payload.content());
            self.report.count(match (pick.copy, payload.blob()) {
                (Some(_), _) => "source: a large result, borrowed",
                (_, Some(_)) => "source: a large result on this disk",
                _ => "source: a small result",
            });
        }
        Ok(is_whole)
    }

    /// Has a client ask as another worker would, and go on asking.
    pub fn borrow(&mut self, client: usize, ticket: JobId, job: JobId, permit: Permit) {
        let worker = self.worker.address();
        self.step_client(client, |core, _| core.borrow(worker, ticket, job, permit));
    }

    /// Ends the question, and returns its answer.
    pub fn end_borrowing(&mut self, client: usize, ticket: JobId) -> Option<(Statement, Loan)> {
        let mut answer = None;
        self.step_client(client, |core, _| {
            let all = std::iter::from_fn(|| core.poll_loan());
            answer = all.filter(|it| it.0 == ticket).last().map(|(_, said, loan)| (said, loan));
            core.end_borrowing(ticket);
        });
        answer
    }
}
