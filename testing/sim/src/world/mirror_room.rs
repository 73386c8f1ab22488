//! What a mirror has on its disk, and what its host may do about that.

use super::{Who, World, mirror_blobs::FOLDER, worker_blobs::BLOBS};
use sealrun_mirror::{Reclaim, VANISHED_AFTER, census::Reading};
use sealrun_protocol::{Address, BlobId};
use sealrun_transfer::{
    answer::ReadPieces,
    piece_file::{PieceFile, SLOT_BYTES},
    stored::{self, Stored},
};
use std::{collections::BTreeMap, sync::Arc};

impl World {
    /// A blob as a loss of power would leave it.
    pub fn durable_on_mirror(&self, node: usize, blob: BlobId) -> Arc<Stored> {
        self.durable_for(self.worker.address(), node, blob)
    }

    /// Whether any mirror has synced pieces of it for this copy's worker.
    pub(super) fn is_on_a_mirror(&self, copy: usize, blob: BlobId) -> bool {
        let worker = self.identity_of(Who::Copy(copy)).address();
        (0..self.nodes.len()).any(|node| !self.durable_for(worker, node, blob).held().is_empty())
    }

    fn durable_for(&self, worker: Address, node: usize, blob: BlobId) -> Arc<Stored> {
        let folder = self.nodes[node].disk.durable_folders().folder(FOLDER);
        Stored::in_folder(folder.child(&worker.to_string()), blob, |_| {})
    }

    /// The mirror finds that out at its next read.
    #[cfg(test)]
    pub fn lose_blob_file(&self, node: usize, blob: BlobId) {
        let folder = self.nodes[node].disk.folder(FOLDER).child(&self.worker.address().to_string());
        folder.remove(&blob.to_string()).and_then(|()| folder.sync_names()).expect("it is there");
    }

    /// The mirror finds that out only if it reads the piece.
    pub fn spoil_piece(&self, node: usize, blob: BlobId, piece: u64) {
        let folder = self.nodes[node].disk.folder(FOLDER).child(&self.worker.address().to_string());
        let (file, at) =
            (folder.create(&blob.to_string()).expect("it opens"), piece * SLOT_BYTES as u64);
        let written = file.write(at + 12, b"rot!", sealrun_storage::folder::Access::Cached);
        written.and_then(|()| file.sync()).expect("the disk is well");
    }

    /// The files that hold a mirror's records, each with its bytes.
    pub fn logs_on(&self, node: usize) -> Vec<(String, Vec<u8>)> {
        use sealrun_storage::Disk;
        let mut disk = self.nodes[node].disk.copy();
        let names =
            disk.list().expect("a copy is sound").into_iter().filter(|it| it.contains(".log"));
        names.map(|name| (name.clone(), disk.read(&name).expect("a copy is sound"))).collect()
    }

    /// A byte amid its records. The mirror finds that out only if it reads them.
    #[cfg(test)]
    pub fn spoil_record(&mut self, node: usize) {
        let is_used = |byte: &&mut u8| **byte != 0;
        let sized =
            |(name, mut bytes): (_, Vec<u8>)| (bytes.iter_mut().filter(is_used).count(), name);
        let (used, name) = self.logs_on(node).into_iter().map(sized).max().expect("it has a log");
        let node = &mut self.nodes[node];
        node.disk
            .edit(&name, |bytes| *bytes.iter_mut().filter(is_used).nth(used / 2).unwrap() ^= 1);
        node.is_damaged = true;
    }

    /// The mirror knows, and tells nobody until it is asked.
    #[cfg(test)]
    pub fn lose_blobs(&mut self, node: usize) {
        let worker = self.worker.address();
        self.nodes[node].blobs().expect("it is running").blobs.reclaim(worker).expect("no fault");
    }

    /// Spoils the first piece of each blob, and tells nobody.
    #[cfg(test)]
    pub fn damage_blobs(&mut self, node: usize) {
        use sealrun_storage::folder::Access;
        let folder = self.nodes[node].disk.folder(FOLDER).child(&self.worker.address().to_string());
        for (_, listed) in stored::list_in(&*folder).expect("no fault") {
            let file = folder.edit(&listed.name).expect("it was listed");
            file.write(0, b"damage", Access::Cached).and_then(|()| file.sync()).expect("no fault");
        }
    }

    /// What a loss of power would leave it, of all blobs.
    #[cfg(test)]
    pub fn durable_pieces(&self, node: usize) -> u64 {
        let folder = self.nodes[node].disk.folder(FOLDER).child(&self.worker.address().to_string());
        let blobs = stored::list_in(&*folder).unwrap_or_default().into_iter();
        let held = blobs.flat_map(|(blob, _)| self.durable_on_mirror(node, blob).try_held());
        held.map(|it| sealrun_transfer::pieces::count(&it) as u64).sum()
    }

    /// A mirror that has a piece of a blob owes room for all of it. Returns what it has not counted.
    pub fn forgotten_promises(&mut self, node: usize) -> Option<u64> {
        let counted: u64 = self.nodes[node].blobs()?.blobs.usage().iter().map(|it| it.1).sum();
        let sites = self.copies.iter().flatten().map(|copy| copy.site.disk.folder(BLOBS));
        let files = sites.flat_map(|folder| stored::list_in(&*folder).unwrap_or_default());
        let counts = BTreeMap::from_iter(files.map(|(id, file)| (id, PieceFile::count(file.len))));
        let folder = self.nodes[node].disk.folder(FOLDER).child(&self.worker.address().to_string());
        let begun = stored::list_in(&*folder).ok()?.into_iter().filter(|it| it.1.allocated > 0);
        let pieces: u32 = begun.filter_map(|(id, _)| counts.get(&id)).sum();
        (u64::from(pieces) * SLOT_BYTES as u64).checked_sub(counted).filter(|&bytes| bytes > 0)
    }

    /// The worker is not told.
    #[cfg(test)]
    pub fn drop_blobs(&mut self, node: usize) {
        let blobs = &self.nodes[node].blobs().expect("it is running").blobs;
        blobs.reclaim(self.worker.address()).expect("a sound disk");
    }

    /// As if the worker were over its quota there.
    #[cfg(test)]
    pub fn refuse_blobs(&mut self, node: usize, refuses: bool) {
        let workers = refuses.then(|| self.worker.address()).into_iter().collect();
        self.nodes[node].blobs().expect("it is running").blobs.set_over_quota(workers);
    }

    /// No sync that it starts from now on ends within that time.
    #[cfg(test)]
    pub fn hang_disk(&mut self, node: usize, span: std::time::Duration) {
        self[Who::Node(node)].syncing.1 = self.now + span;
    }

    /// Returns the code of what is silent just now, having tried to confirm it with `code`.
    #[cfg(test)]
    pub fn try_reclaim(&mut self, node: usize, code: Option<String>) -> Option<String> {
        let (mut shown, silent_for) = (None, std::time::Duration::ZERO);
        self.step_mirror(node, |mirror, now| {
            let plan = mirror
                .reclaim(&Reclaim { workers: Vec::new(), silent_for, code, wipes: true }, now)?;
            shown = Some(plan.code);
            Ok(())
        });
        shown
    }

    /// One step of `relay eject`.
    pub fn read_other_copies(&mut self, node: usize, reading: Reading) {
        if self.is_awake(Who::Node(node)) {
            self.step_mirror(node, |mirror, now| {
                mirror.read_other_copies(reading, now);
                Ok(())
            });
        }
    }

    /// The host confirms whatever `reclaim` shows.
    pub fn reclaim(&mut self, node: usize) {
        self.reclaim_after(node, VANISHED_AFTER);
    }

    /// With `--wipe`.
    pub fn reclaim_after(&mut self, node: usize, silent_for: std::time::Duration) {
        self.confirm_reclaim(node, silent_for, true);
    }

    /// Without `--wipe`, and however lately the worker was heard.
    #[cfg(test)]
    pub fn reclaim_blobs(&mut self, node: usize) {
        self.confirm_reclaim(node, std::time::Duration::ZERO, false);
    }

    fn confirm_reclaim(&mut self, node: usize, silent_for: std::time::Duration, wipes: bool) {
        let Some(blobs) = self.nodes[node].blobs().map(|it| it.blobs.clone()) else { return };
        if self.is_awake(Who::Node(node)) {
            self.step_mirror(node, |mirror, now| {
                let mut order = Reclaim { workers: Vec::new(), silent_for, code: None, wipes };
                order.code = Some(mirror.reclaim(&order, now)?.code);
                let plan = mirror.reclaim(&order, now)?;
                Ok(plan.tenants.iter().try_for_each(|tenant| blobs.reclaim(tenant.worker))?)
            });
        }
    }
}
