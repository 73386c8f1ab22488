//! Reads every stored blob once a day, to find rot while other copies exist.
//!
//! The folder's file `scrub` says how far the last pass has come, so a restart only interrupts it.

use crate::{answer::ReadPieces, stored::Stored};
use minicbor::{Decode, Encode};
use sealrun_protocol::{BlobId, Now, blob::runs, codec};
use sealrun_storage::{folder::Folder, on_disk};
use std::{sync::Arc, time::Duration};

const FILE: &str = "scrub";
const PASS_EVERY_MS: u64 = 24 * 3600 * 1000;
/// Between two looks at the clock, and before the first, so that a start has the disk to itself.
const LOOK_EVERY: Duration = Duration::from_secs(600);
/// A pass aims to end so long after it began, which leaves some slack in its period.
const ENDS_WITHIN_MS: u64 = PASS_EVERY_MS / 4 * 3;
/// One that is late, as after a long stop, still leaves the disk to live work.
const LEAST_TIME_MS: u64 = PASS_EVERY_MS / 4;
/// For a run of pieces, which is about 50 MB/s.
const SLOWEST_PACE: Duration = Duration::from_millis(20);
/// Each save costs a sync.
const SAVE_EVERY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
struct Pass {
    #[n(0)]
    began_ms: u64,
    /// Blobs are read in the order of their IDs. `None` once all have been.
    #[n(1)]
    next: Option<BlobId>,
}

/// Never ends. Damage that it finds is discarded, and so is repaired like any missing piece.
pub async fn scrub_daily(folder: Arc<dyn Folder>, list: impl Fn() -> Vec<Arc<Stored>>) {
    let saved = folder.clone();
    let mut last = on_disk(move || codec::decode(&saved.read(FILE).ok()?).ok()).await;
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let Some(pass) = Pass::due(last, Now::system().wall_ms) else { continue };
        let mut blobs = list();
        if blobs.is_empty() {
            continue;
        }
        blobs.retain(|stored| Some(stored.id()) >= pass.next);
        blobs.sort_by_key(|stored| stored.id());
        let all = blobs.clone();
        let count = on_disk(move || all.iter().flat_map(|it| it.held()).flat_map(runs).count());
        let mut pace = tokio::time::interval(pass.pace(count.await, Now::system().wall_ms));
        let mut save_at = crate::now() + SAVE_EVERY;
        for stored in blobs {
            if crate::now() >= save_at {
                Pass { next: Some(stored.id()), ..pass }.save(&folder).await;
                save_at = crate::now() + SAVE_EVERY;
            }
            stored.scrub(&mut pace).await;
        }
        last.insert(Pass { next: None, ..pass }).save(&folder).await;
    }
}

/// Reads one blob out of turn.
pub async fn scrub_now(stored: Arc<Stored>) {
    stored.scrub(&mut tokio::time::interval(SLOWEST_PACE)).await;
}

impl Pass {
    /// A pass that is dated in the future says nothing of when the blobs were read.
    fn due(last: Option<Self>, wall_ms: u64) -> Option<Self> {
        match last {
            Some(Self { next: Some(_), .. }) => last,
            Some(last)
                if wall_ms.checked_sub(last.began_ms).is_some_and(|ms| ms < PASS_EVERY_MS) =>
            {
                None
            }
            _ => Some(Self { began_ms: wall_ms, next: Some(BlobId::default()) }),
        }
    }

    /// The time for each of the runs that are left.
    fn pace(self, runs: usize, wall_ms: u64) -> Duration {
        let left_ms = ENDS_WITHIN_MS.saturating_sub(wall_ms.saturating_sub(self.began_ms));
        let left = Duration::from_millis(left_ms.max(LEAST_TIME_MS));
        left.div_f64(runs.max(1) as f64).clamp(Duration::from_nanos(1), SLOWEST_PACE)
    }

    async fn save(self, folder: &Arc<dyn Folder>) {
        let folder = folder.clone();
        if let Err(error) = on_disk(move || folder.replace(FILE, &codec::encode(&self))).await {
            tracing::warn!(%error, "cannot note how far the scrub has come");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_disk_is_read_fast_enough_to_end_within_the_period() {
        let (pass, runs) = (Pass { began_ms: 0, next: Some(BlobId::default()) }, 20_000_000);
        assert_eq!(pass.pace(100, 0), SLOWEST_PACE);
        for wall_ms in [0, PASS_EVERY_MS / 2] {
            let needed = pass.pace(runs, wall_ms) * runs as u32;
            assert!(
                (PASS_EVERY_MS / 2..PASS_EVERY_MS).contains(&(wall_ms + needed.as_millis() as u64))
            );
        }
    }

    #[test]
    fn a_pass_is_due_by_the_last_one_and_not_by_the_start() {
        let new = |began_ms| Some(Pass { began_ms, next: Some(BlobId::default()) });
        let done = Some(Pass { began_ms: 9, next: None });
        let broken_off = Some(Pass { began_ms: 9, next: Some(BlobId([7; 16])) });
        assert_eq!(Pass::due(None, 10), new(10));
        assert_eq!(Pass::due(done, 8 + PASS_EVERY_MS), None);
        assert_eq!(Pass::due(done, 9 + PASS_EVERY_MS), new(9 + PASS_EVERY_MS));
        assert_eq!(Pass::due(done, 8), new(8));
        assert_eq!(Pass::due(broken_off, 10), broken_off);
    }
}
