//! A member keeps a result for as long as the pool owes it, and no longer.

use super::{FIRST, POOL, PoolStory, SECOND, SUCCEEDED, Told};
use crate::{
    story::{
        fleet::{ADA, GROUP, pools::name},
        grants::GUEST,
    },
    world::{Confirmed, Sizes, Who, blob_of},
};
use sealrun_client::core::Draft;
use sealrun_protocol::{BlobId, JobId, Secret, fleet::Grant, message::ClientMessage};
use sealrun_transfer::{answer::ReadPieces, stored::Stored};
use std::time::Duration;

#[test]
fn a_member_keeps_a_result_while_its_pool_is_off_for_weeks() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let job = pool.start("slow")?;
    pool.world().switch_off(POOL);
    pool.pass_weeks(4)?;
    pool.calm()?;
    assert_eq!(pool.ending(job), Some(SUCCEEDED));
    Ok(())
}

#[test]
fn a_member_keeps_only_the_large_results_that_are_uncollected() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let (_, keyed) = pool.make_large_result(0, Some("A1"))?;
    let (_, keyless) = pool.make_large_result(0, None)?;
    pool.pass_weeks_with_reviews()?;
    assert!(pool.keeps(keyed) && !pool.keeps(keyless));
    pool.calm()
}

#[test]
fn a_collected_result_is_kept_for_a_week_from_the_pools_outcome() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    pool.world().set_output_sizes(Sizes { percent: 100, pieces: vec![2] });
    let draft = Draft { key: Some("A1".into()), ..pool.story().draft("slow") };
    let job = pool.world().submit(0, vec![draft])[0];
    pool.step_until(|pool| pool.has_run(job))?;
    pool.world().switch_off(POOL);
    pool.idle(120)?;
    pool.pass_days_with_reviews(5)?;
    pool.world().switch_on(POOL);
    assert_eq!(pool.await_ending(job)?, SUCCEEDED);
    let blob = pool.world().blob_of_job(job).expect("it is large");
    pool.world().checker.note_release(job, false);
    pool.world().query(0, ClientMessage::Delivered(job));
    pool.pass_days_with_reviews(6)?;
    assert!(pool.keeps(blob));
    pool.pass_weeks_with_reviews()?;
    assert!(!pool.keeps(blob));
    Ok(())
}

#[test]
fn a_deletion_reaches_a_member_that_was_off() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let (job, blob) = pool.make_large_result(0, Some("A1"))?;
    pool.world().switch_off(Who::Copy(FIRST));
    pool.world().checker.note_release(job, true);
    pool.world().query(0, ClientMessage::Delete(job));
    pool.idle(60)?;
    pool.world().switch_on(Who::Copy(FIRST));
    pool.idle(120)?;
    assert!(!pool.keeps(blob));
    Ok(())
}

#[test]
fn a_replaced_copy_of_a_pool_releases_no_result() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let world = pool.world();
    world[POOL].paused_until = Duration::MAX;
    world.hang_up(POOL);
    world.install(1, world.site(0).copy());
    pool.idle(10)?;
    let (_, blob) = pool.make_large_result(0, Some("A1"))?;
    // It reaches the member, and no mirror tells it of the other copy.
    pool.world().switch_off(Who::Copy(1));
    pool.world().nodes.iter_mut().for_each(|node| node.deaf_until = Duration::MAX);
    pool.world().resume(POOL);
    pool.idle(120)?;
    assert!(pool.world().is_awake(POOL));
    pool.world().remove_copy(0);
    pool.calm()?;
    pool.pass_weeks_with_reviews()?;
    assert!(pool.keeps(blob));
    Ok(())
}

#[test]
fn a_revoked_user_releases_no_result_in_a_pool() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    pool.story().guests_card()?;
    let (job, blob) = pool.make_large_result(GUEST, Some("A1"))?;
    pool.allow_the_guest(false);
    pool.spread_edits()?;
    pool.world().query(GUEST, ClientMessage::Delivered(job));
    pool.pass_weeks_with_reviews()?;
    assert!(pool.keeps(blob));
    Ok(())
}

#[test]
fn a_pools_result_outlasts_its_users_grant_on_a_member_that_is_off() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    pool.story().guests_card()?;
    let (job, _) = pool.make_large_result(GUEST, Some("A1"))?;
    pool.idle(10)?;
    pool.world().switch_off(Who::Copy(FIRST));
    pool.fleet.edit(ADA, |edit| {
        edit.disallow(GROUP, None)?;
        edit.allow(Grant { worker: Some(name(SECOND)), ..Grant::of_all(GROUP) })?;
        Ok(Confirmed::default())
    })?;
    pool.spread_edits()?;
    let by = pool.world().now + Duration::from_secs(180);
    assert!(pool.world().checker.owed_blobs(by).into_iter().any(|it| it.job == job));
    pool.fetch_what_is_owed()
}

#[test]
fn a_pools_input_skips_its_disk_and_outlasts_silent_mirrors() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    pool.pause(FIRST);
    // A member lists what it borrows, and a simulated tree has no manifest.
    let inputs = blob_of(Secret(pool.world().dice.rng().bytes()), 40);
    let draft = Draft { inputs: Some(inputs.clone()), ..pool.story().draft("quick") };
    let job = pool.world().submit(0, vec![draft])[0];
    pool.idle(60)?;
    pool.world().nodes.iter_mut().for_each(|node| node.deaf_until = Duration::MAX);
    pool.idle(120)?;
    for blob in inputs.blob_ids() {
        let folder = pool.world().site(0).disk.folder("blobs");
        assert!(Stored::in_folder(folder, blob, |_| {}).held().is_empty());
    }
    pool.story().end_faults();
    pool.resume(FIRST);
    assert_eq!(pool.await_ending(job)?, SUCCEEDED);
    Ok(())
}

impl PoolStory {
    fn make_large_result(&mut self, client: usize, key: Option<&str>) -> Told<(JobId, BlobId)> {
        self.world().set_output_sizes(Sizes { percent: 100, pieces: vec![2] });
        let draft = Draft { key: key.map(Into::into), ..self.story().draft("quick") };
        let job = self.world().submit(client, vec![draft])[0];
        self.await_ending(job)?;
        Ok((job, self.world().blob_of_job(job).expect("it is large")))
    }

    fn pass_weeks_with_reviews(&mut self) -> Told {
        (0..5).try_for_each(|_| self.idle(60).and_then(|()| self.pass_weeks(1)))
    }

    fn pass_days_with_reviews(&mut self, days: usize) -> Told {
        for _ in 0..days {
            self.idle(60)?;
            self.world().leap(Duration::from_secs(24 * 3600));
        }
        self.idle(60)
    }

    fn keeps(&mut self, blob: BlobId) -> bool {
        let folder = self.world().site(FIRST).disk.folder("blobs");
        !Stored::in_folder(folder, blob, |_| {}).held().is_empty()
    }
}
