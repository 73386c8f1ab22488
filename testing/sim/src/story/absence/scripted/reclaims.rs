//! The host frees the room of a worker that is only away.

use super::{A_WHILE, Absence, OWNER, Return, SECOND, Sizes, Told, WORKER};
use crate::story::chores::NEWS_TAKES;
use sealrun_protocol::job::State;
use sealrun_worker::Command;

impl Absence {
    /// Each node a while after the last, so that repairs have time to undo it.
    fn reclaim_in_turn(&mut self) -> Told {
        for node in self.nodes() {
            self.world().reclaim_blobs(node);
            self.note("host: reclaimed a worker's blobs", node);
            self.run_for(A_WHILE)?;
        }
        let world = &self.story.world;
        let mirrors = Vec::from_iter(world.nodes.iter().map(|it| it.address));
        let owed = world.checker.owed_blobs(world.now);
        assert!(!owed.is_empty(), "there was nothing to reclaim");
        assert!(owed.iter().all(|it| self.story.copies_on_mirrors(it, &mirrors) == 0));
        Ok(())
    }

    fn with_large_results(seed: u64) -> Told<Self> {
        let (mut it, _) = Self::settled(seed, 3)?;
        it.world().set_output_sizes(Sizes { percent: 100, pieces: vec![1] });
        it.estate.results = it.run_reagents(OWNER)?;
        it.run_for(A_WHILE).map(|()| it)
    }
}

#[test]
fn a_reclaimed_worker_returns_to_its_queue_and_to_what_was_left() -> Told {
    for (seed, how) in (0..).zip([Return::OwnDisk, Return::Wakes, Return::OwnDisk]) {
        let mut it = Absence::with_large_results(seed)?;
        // The queued job must succeed.
        it.world().has_undeliverable_files = false;
        it.story.order(&Command::Pause { task: None })?;
        let drafts = vec![it.reagent(), it.reagent()];
        let queue = it.world().submit(OWNER, drafts);
        it.run_for(SECOND)?;
        it.go_away(how);
        it.estate.queued = vec![queue[0]];
        it.leave_jobs()?;
        it.reclaim_in_turn()?;
        // What the host has deleted holds up no chore.
        for node in 0..3 {
            it.await_all_clear()?;
            it.eject(node)?;
            it.replace_disk(node);
            it.run_for(NEWS_TAKES)?;
        }
        it.await_all_clear()?;
        it.world().resume(WORKER);
        it.finish()?;
        let ended = it.story.world.checker.outcome(queue[1]).map(|it| it.state);
        assert_eq!(ended, Some(State::Succeeded));
        it.await_all_clear()?;
        it.check_estate()?;
    }
    Ok(())
}

#[test]
fn a_worker_that_has_returned_from_a_reclaim_gets_its_copies_mended_again() -> Told {
    let mut it = Absence::with_large_results(0)?;
    it.go_away(Return::OwnDisk);
    it.reclaim_in_turn()?;
    it.world().switch_on(WORKER);
    it.run_for(2 * A_WHILE)?;
    it.go_away(Return::OwnDisk);
    let world = it.world();
    let blob = world.checker.owed_blobs(world.now)[0].blob.id;
    [1, 2].into_iter().for_each(|node| world.spoil_piece(node, blob, 0));
    it.eject(0)?;
    it.check_estate()
}

#[test]
fn a_reclaim_that_leaves_one_copy_withholds_the_all_clear() -> Told {
    let mut it = Absence::with_large_results(0)?;
    it.go_away(Return::OwnDisk);
    it.await_all_clear()?;
    [0, 1].into_iter().for_each(|node| it.world().reclaim_blobs(node));
    it.run_for(NEWS_TAKES)?;
    for _ in 0..60 {
        assert!((0..3).all(|node| !it.world().verdict(node).is_clear()));
        it.run_for(SECOND)?;
    }
    it.world().reclaim_blobs(2);
    it.await_all_clear()
}
