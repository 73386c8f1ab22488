//! Machines that are switched off, and clients that leave jobs for a worker that is.

use super::{Stop, Who, World, mirror_blobs::FOLDER, uploads::Spool};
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
pub fn poll_bulk(core: &mut Core, now: Now) -> Option<Vec<LinkCommand>> {
    let open = |blob: &Blob| Some(Arc::new(Spool(blob.clone())) as _);
    core.is_leaving_inputs().then(|| {
        let steps = iter::from_fn(|| core.poll_bulk(open, now));
        steps.flat_map(|step| step.read()).map(|datagram| datagram.seal()).collect()
    })
}
