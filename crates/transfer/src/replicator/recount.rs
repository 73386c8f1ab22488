//! Asks the members afresh about every blob, and has them read their copies, before this disk goes.

use super::{Replicator, mirror::Mirror};
use crate::{
    window::stamp,
    wire::{Report, Reread},
};
use sealrun_protocol::{Address, BlobId};
use std::time::Duration;

impl Replicator {
    /// [`Self::short`] then counts only once [`Self::is_reread`].
    pub fn recount(&mut self, now: Duration) {
        let reread = Reread { number: stamp(now), unread: u64::MAX };
        for mirror in self.mirrors.iter_mut().filter(|it| !it.former) {
            mirror.reread.get_or_insert(reread);
            mirror.window.probe_soon(now);
        }
        self.ask_afresh(|mirror| !mirror.former, now);
    }

    /// Forgets what the members have reported of one blob, and asks them again.
    pub fn recount_one(&mut self, blob: BlobId, now: Duration) {
        let Some(tracked) = self.blobs.get_mut(&blob) else { return };
        tracked.reports_from = stamp(now);
        for mirror in self.mirrors.iter_mut().filter(|mirror| !mirror.former) {
            mirror.copies.remove(&blob);
            mirror.ask([blob], now);
        }
        self.to_place.insert(blob);
    }

    /// Whether every member that has reported a copy has also read it.
    pub fn is_reread(&self) -> bool {
        self.members().all(|it| it.reread.is_none() || it.copies.values().all(|it| it.is_empty()))
    }

    /// The members that have read all that they have, the journal too.
    pub fn reread_by(&self) -> Vec<Address> {
        self.members().filter(|it| it.reread.is_none()).map(|it| it.address).collect()
    }

    /// How many pieces and records the mirror has yet to read.
    pub fn unread_on(&self, mirror: Address) -> Option<u64> {
        Some(self.members().find(|it| it.address == mirror)?.reread?.unread)
    }

    pub(super) fn note_reread(
        &mut self,
        from: Address,
        report: &Report,
        now: Duration,
    ) -> Option<()> {
        let mirror = self.mirrors.iter_mut().find(|it| it.address == from)?;
        let asked = mirror.reread.filter(|asked| asked.number <= report.stamp)?;
        let told = report.reread.unwrap_or(Reread { unread: 0, ..asked });
        (told.number == asked.number).then_some(())?;
        mirror.reread = (told.unread > 0).then_some(told);
        if told.unread == 0 {
            self.ask_afresh(|mirror| mirror.address == from, now);
        }
        Some(())
    }

    /// Forgets what these have reported, and what is on its way.
    fn ask_afresh(&mut self, is_asked: impl Fn(&Mirror) -> bool, now: Duration) {
        for mirror in self.mirrors.iter_mut().filter(|mirror| is_asked(mirror)) {
            mirror.copies.clear();
            mirror.ask(self.blobs.keys().copied(), now);
        }
        self.blobs.values_mut().for_each(|tracked| tracked.reports_from = stamp(now));
        self.to_place.extend(self.blobs.keys());
    }
}
