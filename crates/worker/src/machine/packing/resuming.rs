//! The folders of signed trees of which this disk may not have its own copy yet.
//!
//! Such a folder may have the last copy of some segments, so those are sealed from it first. It is
//! deleted once a quorum has confirmed each segment to this process and two disks have them, or once the
//! result is deleted. If a segment is nowhere and the folder has given all that it can, it is set aside.

use super::Disposable;
use crate::{
    blobs::{Allowance, BlobEvent, Purpose, Rest, SegmentOp},
    machine::{Effect, space::sealed},
};
use sealrun_link::timing::backoff;
use sealrun_protocol::{JobId, job::Blob, tree::Segment};
use std::{collections::BTreeMap, io, time::Duration};

const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Resuming {
    folders: BTreeMap<JobId, Folder>,
    /// The blob store knows every blob that is retained.
    is_swept: bool,
}

struct Folder {
    segments: Vec<Segment>,
    blobs: Vec<Blob>,
    stage: Stage,
    tries: u32,
    try_at: Duration,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// For the first try, or to be tried again if the mirrors' answer settles nothing.
    Waiting(Option<Own>),
    Sealing,
    Sealed(Own),
    Kept(Own),
    Lost(Own),
}

/// This disk's copy, after the last try.
#[derive(Clone, Copy, PartialEq)]
enum Own {
    Whole,
    /// The folder lacks the rest.
    Partial,
    /// The folder may have more.
    Unfinished,
}

#[derive(Default)]
pub struct Orders {
    pub now: Vec<Effect>,
    /// A commit shows that no other copy of the worker has taken over.
    pub after_commit: Vec<Effect>,
}

impl Resuming {
    pub fn add(&mut self, job: JobId, segments: Vec<Segment>, blobs: Vec<Blob>) {
        let (stage, try_at) = (Stage::Waiting(None), Duration::ZERO);
        self.folders.insert(job, Folder { segments, blobs, stage, tries: 0, try_at });
    }

    pub fn handle_blob_event(&mut self, event: &BlobEvent) {
        let (job, next): (_, fn(Own) -> Stage) = match *event {
            // The blob store first says this after the sweep.
            BlobEvent::Returning(_) => return self.is_swept = true,
            BlobEvent::Kept(Purpose::Result(job)) => (job, Stage::Kept),
            BlobEvent::Lost(Purpose::Result(job)) => (job, Stage::Lost),
            _ => return,
        };
        if let Some(folder) = self.folders.get_mut(&job)
            && let Stage::Waiting(Some(own)) = folder.stage
        {
            folder.stage = next(own);
        }
    }

    /// The answer to [`SegmentOp::Resume`].
    pub fn handle_resumed(&mut self, job: JobId, is_whole: io::Result<bool>) {
        let own = match is_whole {
            Ok(true) => Own::Whole,
            Ok(false) => Own::Partial,
            Err(error) => {
                tracing::warn!(%job, %error, "cannot seal the rest of its result from its folder yet");
                Own::Unfinished
            }
        };
        self.folders.entry(job).and_modify(|folder| folder.stage = Stage::Sealed(own));
    }

    pub fn advance(
        &mut self,
        now: Duration,
        has_two_holders: bool,
        is_retained: impl Fn(JobId) -> bool,
        allowance: impl Fn() -> Allowance,
    ) -> Orders {
        let mut orders = Orders::default();
        self.folders.retain(|&job, folder| {
            let discard = || [Effect::Discard(Disposable(job)), Effect::CloseSegments(job)];
            folder.stage = match folder.stage {
                Stage::Sealing => Stage::Sealing,
                _ if !is_retained(job) => {
                    orders.after_commit.extend(discard());
                    return false;
                }
                Stage::Kept(own) if own == Own::Whole || has_two_holders => {
                    orders.after_commit.extend(discard());
                    return false;
                }
                Stage::Lost(own) if own != Own::Unfinished => {
                    orders.after_commit.push(Effect::Rescue(job));
                    return false;
                }
                Stage::Kept(own) | Stage::Lost(own) => Stage::Waiting(Some(own)),
                Stage::Sealed(own) => {
                    orders.now.push(Effect::Keep(Purpose::Result(job), folder.blobs.clone()));
                    folder.try_at = now + backoff(FIRST_PAUSE, folder.tries, LONGEST_PAUSE);
                    folder.tries += 1;
                    Stage::Waiting(Some(own))
                }
                Stage::Waiting(_) if self.is_swept && folder.try_at <= now => {
                    let op = SegmentOp::Resume(Rest {
                        segments: folder.segments.clone(),
                        allowance: allowance(),
                    });
                    orders.now.push(Effect::Segments(job, op));
                    Stage::Sealing
                }
                waiting => waiting,
            };
            true
        });
        orders
    }

    /// The most that the tries under way may write.
    pub fn bytes_under_way(&self) -> u64 {
        let sealing = self.folders.values().filter(|it| it.stage == Stage::Sealing);
        sealing.flat_map(|it| &it.blobs).map(|blob| sealed(blob.len)).sum()
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        let waiting = self.folders.values().filter(|it| matches!(it.stage, Stage::Waiting(_)));
        waiting.map(|folder| folder.try_at).min().filter(|_| self.is_swept)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const JOB: JobId = JobId([7; 32]);
    const KEPT: BlobEvent = BlobEvent::Kept(Purpose::Result(JOB));
    const LOST: BlobEvent = BlobEvent::Lost(Purpose::Result(JOB));

    /// What becomes of the folder after each try, with the disk's answer and then the mirrors'.
    fn fates(
        has_two_holders: bool,
        tries: Vec<(io::Result<bool>, BlobEvent)>,
    ) -> Vec<&'static str> {
        let mut resuming = Resuming::default();
        resuming.add(JOB, Vec::new(), Vec::new());
        assert!(resuming.advance(Duration::ZERO, has_two_holders, |_| true, room).now.is_empty());
        resuming.handle_blob_event(&BlobEvent::Returning(Default::default()));
        let play = |(is_whole, answer)| {
            let now = resuming.poll_timeout().expect("a try is due");
            let advance = |it: &mut Resuming| it.advance(now, has_two_holders, |_| true, room);
            assert!(matches!(advance(&mut resuming).now[..], [Effect::Segments(..)]));
            resuming.handle_resumed(JOB, is_whole);
            assert!(matches!(advance(&mut resuming).now[..], [Effect::Keep(..)]));
            resuming.handle_blob_event(&answer);
            match advance(&mut resuming).after_commit[..] {
                [Effect::Discard(_), _] => "deleted",
                [Effect::Rescue(_)] => "set aside",
                [] => "stays",
                ref other => panic!("{other:?}"),
            }
        };
        tries.into_iter().map(play).collect()
    }

    fn room() -> Allowance {
        Allowance::UNLIMITED
    }

    fn full() -> io::Result<bool> {
        Err(io::ErrorKind::StorageFull.into())
    }

    #[test]
    fn beside_one_holder_a_folder_stays_until_this_disk_has_its_copy() {
        let tries = vec![(full(), KEPT), (Ok(false), KEPT), (Ok(true), KEPT)];
        assert_eq!(fates(false, tries), ["stays", "stays", "deleted"]);
        assert_eq!(fates(true, vec![(full(), KEPT)]), ["deleted"]);
    }

    #[test]
    fn a_folder_is_set_aside_only_once_it_has_given_all_that_it_can() {
        assert_eq!(fates(true, vec![(full(), LOST), (Ok(false), LOST)]), ["stays", "set aside"]);
    }

    #[test]
    fn the_folder_of_a_deleted_result_goes_once_nothing_reads_it() {
        let mut resuming = Resuming::default();
        resuming.add(JOB, Vec::new(), Vec::new());
        resuming.handle_blob_event(&BlobEvent::Returning(Default::default()));
        resuming.advance(Duration::ZERO, false, |_| true, room);
        assert!(resuming.advance(Duration::ZERO, false, |_| false, room).after_commit.is_empty());
        resuming.handle_resumed(JOB, Ok(false));
        let orders = resuming.advance(Duration::ZERO, false, |_| false, room);
        assert!(matches!(orders.after_commit[..], [Effect::Discard(_), _]));
    }
}
