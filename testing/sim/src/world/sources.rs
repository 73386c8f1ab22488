//! Results with a listing, jobs that take files out of them, and a client that plays another worker.

use super::{World, bulk};
use sealrun_archive::{Entry, Error, Kind, Manifest};
use sealrun_protocol::{
    JobId,
    blob::runs,
    job::{Excerpt, Part, Statement},
    source::{Loan, Permit},
};
use sealrun_transfer::{answer::ReadPieces, sequence::Sequence, stored::Stored};
use sealrun_worker::blobs::{Listed, Pick, Unpack};
use std::{ops::Range, sync::Arc};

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
        stored: &[Arc<Stored>],
    ) -> Result<bool, Error> {
        let Listed::Found(extent) = pick.list(payload, &[])? else {
            panic!("the listing is in the outcome");
        };
        let blobs = payload.blobs();
        let sequence = Sequence::of(&blobs);
        let is_there = |(blob, run): (usize, Range<u32>)| {
            let (file, first) =
                pick.copy.map_or((blob, 0), |_| (0, sequence.pieces_of(blob).start));
            let found = stored.get(file).map(|it| it.read(first + run.start..first + run.end));
            let found = found.into_iter().flatten();
            found.filter(|it| bulk::is_genuine(&blobs[blob], it.0 - first, &it.1)).count()
                == run.len()
        };
        let is_whole = extent
            .pieces
            .into_iter()
            .flat_map(runs)
            .flat_map(|run| sequence.split(run))
            .all(is_there);
        if is_whole {
            self.checker.note_unpacked(*job, pick.index, payload.content());
            self.report.count(match (pick.copy, blobs.first()) {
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
        self.step_client(client, |core, _| core.borrow(worker, ticket, job, (permit, Vec::new())));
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
