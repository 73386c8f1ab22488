//! The one account of the room that finished results take beside their files, as blobs or as trees.

use super::state::Packing;
use crate::machine::Worker;
use sealrun_protocol::JobId;
use sealrun_storage::Disk;

/// In bytes of this disk.
#[derive(Default)]
pub struct Taken {
    /// What is sealed beside the files, or is bound to be.
    pub copies: u64,
    /// What is being written, though it was not promised. The disk may still count it as free.
    pub under_way: u64,
    /// Of the room that is kept for sealing on a tight disk: by small results, and by large ones.
    pub borrowed: [u64; 2],
}

impl<D: Disk> Worker<D> {
    pub(in crate::machine) fn taken_besides(&self, job: JobId) -> Taken {
        let others = self.packers.keys().filter(|&&other| other != job);
        others.map(|&other| self.taken_by(other)).fold(Taken::default(), Taken::plus)
    }

    /// A job that ends as a blob may still have the segments that it began.
    pub(super) fn taken_by(&self, job: JobId) -> Taken {
        let Some(packer) = self.packers.get(&job) else { return Taken::default() };
        let (copies, under_way) = match &packer.state {
            Packing::Sealing(sealing) => (sealing.doubled_bytes(), sealing.bytes_under_way()),
            Packing::Mirroring if !packer.may_have_holes => {
                (self.payload(job).blob().map_or(0, |blob| blob.len), 0)
            }
            _ => (0, 0),
        };
        let of_tree = self.outflows.get(job).map(|tree| {
            let promised = tree.needed_disk(self.has_two_holders());
            Taken {
                copies: tree.local_bytes() + promised,
                under_way: tree.bytes_under_way().saturating_sub(promised),
                borrowed: [0, tree.borrowed()],
            }
        });
        Taken { copies, under_way, borrowed: packer.borrowed }.plus(of_tree.unwrap_or_default())
    }
}

impl Taken {
    fn plus(self, other: Self) -> Self {
        Self {
            copies: self.copies + other.copies,
            under_way: self.under_way + other.under_way,
            borrowed: [0, 1].map(|sort| self.borrowed[sort] + other.borrowed[sort]),
        }
    }
}
