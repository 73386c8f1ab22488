//! Machines that are switched off, and clients that leave jobs for a worker that is.

use super::{PIECE_UPLOADED, RealFiles, Stop, Who, World, mirror_blobs::FOLDER, uploads::Spool};
use crate::Report;
use sealrun_client::core::Core;
use sealrun_protocol::{JobId, Now, job::Blob, left::is_tray, route::LinkCommand};
use sealrun_transfer::{piece_file::PieceFile, stored};
use std::{iter, sync::Arc};

impl World {
    /// Nothing restarts it until [`World::switch_on`].
    pub fn switch_off(&mut self, who: Who) {
        self[who].is_off = true;
        self.stop(who, Stop::PowerLoss);
    }

    pub fn switch_on(&mut self, who: Who) {
        self[who].is_off = false;
        self.boot_later(who, 100);
    }

    pub fn leave(&mut self, client: usize, jobs: &[JobId]) {
        self.step_client(client, |core, _| jobs.iter().for_each(|&job| core.leave(job)));
    }

    /// The pieces of left inputs that a node's disk has room set aside for.
    pub fn left_pieces(&self, node: usize) -> u32 {
        let folder = self.nodes[node].disk.folder(FOLDER);
        let names = folder.list().unwrap_or_default().into_iter().map(|it| it.name);
        let trays = names.filter(|name| name.parse().is_ok_and(|owner| is_tray(&owner)));
        let files = trays.flat_map(|it| stored::list_in(&*folder.child(&it)).unwrap_or_default());
        files.map(|(_, file)| PieceFile::count(file.len)).sum()
    }
}

/// What the core has for the bulk lane. `None` while it has no use for that lane.
pub fn poll_bulk(
    core: &mut Core,
    files: Option<&RealFiles>,
    report: &mut Report,
    now: Now,
) -> Option<Vec<LinkCommand>> {
    let open = |_, blob: &Blob| {
        let real = files.and_then(|it| it.spools.get(&blob.id)).cloned();
        real.unwrap_or_else(|| Arc::new(Spool(blob.clone())))
    };
    core.sends_inputs().then(|| {
        let mut commands = Vec::new();
        for step in iter::from_fn(|| core.poll_bulk(open, now)) {
            let (has_pieces, datagrams) = (step.has_pieces(), step.read());
            datagrams.iter().filter(|_| has_pieces).for_each(|_| report.count(PIECE_UPLOADED));
            commands.extend(datagrams.into_iter().map(|datagram| datagram.seal()));
        }
        commands
    })
}
