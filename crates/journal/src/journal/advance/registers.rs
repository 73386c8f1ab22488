//! Watches the disks that have a fleet's claims, where those are not just this journal's members.

use super::Journal;
use crate::{Result, mirrors::REPLICATION_FACTOR};
use sealrun_protocol::{claims::Restores, policy::Seat, quorum};
use sealrun_storage::Disk;

impl<D: Disk> Journal<D> {
    /// Notes a gap if most of those disks are lost or restored. Returns whether every mirror should
    /// be asked, for [`Self::confirm_registers`].
    pub fn review_registers(&mut self, reported: &Restores) -> Result<bool> {
        let (known, directory) = (self.known_registers(), &self.mirrors.directory);
        // Otherwise the members are those disks, and their loss is a gap already.
        let is_apart = self.mirrors.has_own()
            || directory.nodes().len().max(known.map_or(0, <[_]>::len)) > REPLICATION_FACTOR;
        if !is_apart && known.is_none() {
            return Ok(false);
        }
        let has_forgotten = |it: &&Seat| directory.has_lost(it) || self.is_restored(it, reported);
        if known.is_some_and(|it| it.iter().filter(has_forgotten).count() >= quorum::size(it.len()))
        {
            self.note_gap()?;
            return self.note_registers(None).map(|()| false);
        }
        let Some(seats) = directory.seats_after(known.unwrap_or_default()) else {
            return Ok(self.doubts_registers(reported));
        };
        let is_news =
            |it: &Seat| self.restore_of(it).is_none_or(|old| reported.get(&it.0) != Some(&old));
        match known {
            Some(known) if is_apart => Ok(seats != known || seats.iter().any(is_news)),
            _ => self.note_registers(is_apart.then_some(seats)).map(|()| is_apart),
        }
    }

    /// Whether one has been restored, so that only the word of all can show that most were not.
    pub fn doubts_registers(&self, reported: &Restores) -> bool {
        self.known_registers().into_iter().flatten().any(|seat| self.is_restored(seat, reported))
    }

    /// Call it once every listed mirror has answered about claims, and so has been filled with them.
    pub fn confirm_registers(&mut self, reported: &Restores) -> Result<()> {
        let Some(known) = self.known_registers() else { return Ok(()) };
        let seats = self.mirrors.directory.seats_after(known).unwrap_or_else(|| known.into());
        let restore =
            |it: &Seat| Some((it.0, reported.get(&it.0).copied().or(self.restore_of(it))?));
        let restores = Some(seats.iter().filter_map(restore).collect());
        self.amend(|it| (it.registers, it.restores) = (Some(seats), restores))
    }

    fn note_registers(&mut self, seats: Option<Vec<Seat>>) -> Result<()> {
        self.amend(|manifest| (manifest.registers, manifest.restores) = (seats, None))
    }

    fn known_registers(&self) -> Option<&[Seat]> {
        self.log.manifest()?.registers.as_deref()
    }

    fn restore_of(&self, Seat(mirror, _): &Seat) -> Option<u32> {
        self.log.manifest()?.restores.as_ref()?.get(mirror).copied()
    }

    fn is_restored(&self, seat: &Seat, reported: &Restores) -> bool {
        self.restore_of(seat).zip(reported.get(&seat.0)).is_some_and(|(old, &new)| old != new)
    }
}
