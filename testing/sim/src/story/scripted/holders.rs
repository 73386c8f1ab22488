//! Stories of a large result's holders.

use super::WORKER;
use crate::{
    Promise, Violation,
    checker::Owed,
    story::Story,
    world::{Sizes, Stop},
};
use sealrun_storage::fake::FakeDisk;
use sealrun_transfer::answer::ReadPieces;
use std::time::Duration;

const MOMENT: Duration = Duration::from_millis(1);

/// Once, pieces whose room had been promised took the last byte, and no deletion could commit.
#[test]
fn a_delete_succeeds_on_mirrors_that_filled_under_a_promised_result() -> Result<(), Violation> {
    for seed in 0..5 {
        let (mut story, owed) = Story::with_a_large_result(seed)?;
        let used = |story: &Story| {
            Vec::from_iter(story.world.nodes.iter().map(|node| node.disk.used_bytes()))
        };
        let before = used(&story);
        story.send_job_of(32);
        let has_begun = |(now, before): &(u64, &u64)| *now > *before + 100_000;
        while used(&story).into_iter().zip(&before).filter(has_begun).count() < 2 {
            story.world.run_for(MOMENT)?;
        }
        story.fill_mirrors();
        story.world.run_for(Duration::from_secs(3))?;
        assert!(story.open_work().is_some(), "the second result was stored in time");
        story.delete_from_mirrors(&owed)?;
        story.calm()?;
    }
    Ok(())
}

#[test]
fn a_result_whose_holders_were_both_replaced_is_copied_again_at_once() -> Result<(), Violation> {
    for seed in 0..5 {
        let (mut story, owed) = Story::with_a_large_result(seed)?;
        story.world.stop(WORKER, Stop::PowerLoss);
        story.world.epoch_may_change = true;
        for node in 0..story.world.nodes.len() {
            if !story.world.durable_on_mirror(node, owed.blob.id).held().is_empty() {
                story.world.swap_mirror_disk(node, &FakeDisk::new());
            }
        }
        let mirrors = story.mirrors(true);
        assert_eq!(story.copies(&owed, &mirrors), 1);
        story.wait_for(Story::lagging_mirrors)?;
        story.world.run_for(Duration::from_secs(2))?;
        let mirrors = story.mirrors(true);
        if let found @ ..3 = story.copies(&owed, &mirrors) {
            let what = format!("the result is on {found} disks");
            return Err(Violation { promise: Promise::Custody, what });
        }
    }
    Ok(())
}

impl Story {
    pub(super) fn with_a_large_result(seed: u64) -> Result<(Self, Owed), Violation> {
        let mut story = Self::settled(seed)?;
        loop {
            story.send_job_of(3);
            story.wait_for(Self::open_work)?;
            if let Some(owed) = story.world.checker.owed_blobs(story.world.now).pop() {
                return story.wait_for(Self::lagging_mirrors).map(|()| (story, owed));
            }
        }
    }

    pub(super) fn send_job_of(&mut self, pieces: u32) {
        self.world.set_output_sizes(Sizes { percent: 100, pieces: vec![pieces] });
        let draft = self.draft("quick");
        self.world.submit(0, vec![draft]);
    }
}
