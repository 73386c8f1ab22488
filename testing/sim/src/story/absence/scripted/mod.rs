//! A story for each rule of handovers that chance would seldom put to the test.

mod copies;
mod doubts;
mod inputs;
mod lies;
mod reclaims;
mod rounds;

use super::{
    Absence, Return, SECOND, TASKS, Told, WORKER,
    estate::{GUEST, OWNER},
    require,
};
use crate::{
    Promise,
    dice::Dice,
    world::{Letter, Site, Sizes, Stage, Who, World},
};
use sealrun_protocol::{JobId, handover::SetId};
use sealrun_worker::machine::Activity;
use std::time::Duration;

/// Mirrors that would act at all have done so by then.
const A_WHILE: Duration = Duration::from_secs(40);

impl Absence {
    /// Also returns the members' nodes. The worker is still running.
    fn settled(seed: u64, nodes: usize) -> Told<(Self, [usize; 3])> {
        let mut world = World::new(Dice::new(seed), nodes, format!("slots = 2\n{TASKS}"));
        (world.are_tasks_sure, world.supervisors_survive_percent) = (true, 100);
        world.has_undeliverable_files = true;
        world.tampering_percent = 0;
        let it = Self::new(world)?;
        let members = it.members().try_into().expect("the all-clear needs three");
        Ok((it, members))
    }

    /// Runs until a letter has been held back, and its like have had time to follow.
    fn stall(&mut self, holds: impl FnMut(&Letter) -> bool + 'static) -> Told<Letter> {
        self.world().mail.hold(holds);
        self.wait(|it| it.world().mail.held.is_empty().then(|| "no round begins".into()))?;
        self.run_for(SECOND / 20)?;
        Ok(self.world().mail.held[0].clone())
    }

    /// Every member has signed for a set without these nodes, and none has heard of the decision.
    fn leave_undecided(&mut self, drained: &[usize]) -> Told {
        drained.iter().for_each(|&node| self.drain(node));
        self.stall(|it| it.stage == Stage::Consent).map(drop)
    }

    fn set(&self) -> SetId {
        self.story.world.newest_chain().expect("some mirror is running").newest().id
    }

    fn ensure_no_handover(&mut self, since: SetId, or: &str) -> Told {
        self.run_for(A_WHILE)?;
        require(self.set() <= since, Promise::P6, format!("the log was handed over {or}"))
    }

    /// Returns as soon as it has started.
    fn start_a_reagent(&mut self) -> Told<JobId> {
        let draft = self.reagent();
        let job = self.world().submit(OWNER, vec![draft])[0];
        self.wait(|it| (!it.world().checker.has_run(job)).then(|| "no reagent starts".into()))?;
        Ok(job)
    }

    /// The worker starts from this folder, and is sent every request again.
    fn tempt(&mut self, folder: Site) -> Told {
        self.world().install(0, folder);
        self.world().switch_on(WORKER);
        for _ in 0..4 {
            self.run_for(A_WHILE / 4)?;
            self.world().end_a_pause(0);
            self.story.ask_again();
        }
        Ok(())
    }

    fn finish(&mut self) -> Told {
        self.nodes().into_iter().for_each(|node| self.world().switch_on(Who::Node(node)));
        self.world().switch_on(WORKER);
        self.mend_nodes();
        self.settle_estate()?;
        self.story.audit()
    }
}

#[test]
fn a_log_outlives_every_node_that_its_worker_has_known() -> Told {
    for seed in 0..3 {
        let (mut it, members) = Absence::settled(seed, 3)?;
        it.build_an_estate()?;
        it.go_away(Return::OwnDisk);
        it.leave_jobs()?;
        for node in members {
            it.grow();
            it.await_all_clear()?;
            it.drain(node);
            it.retire_once_drained(node)?;
            it.await_all_clear()?;
            it.check_estate()?;
        }
        it.read_estate()?;
        let backup = it.story.worker_backups[0].copy();
        match seed {
            0 => it.world().install(0, backup),
            1 => it.world().install(0, Site::empty()),
            _ => {}
        }
        it.finish()?;
    }
    Ok(())
}

#[test]
fn former_members_keep_a_result_until_the_members_have_it() -> Told {
    let (mut it, [a, b, c]) = Absence::settled(0, 5)?;
    it.world().set_output_sizes(Sizes { percent: 100, pieces: vec![1] });
    it.world().refuse_blobs(c, true);
    it.estate.results = it.run_reagents(OWNER)?;
    it.run_for(A_WHILE)?;
    it.world().switch_off(WORKER);
    it.world().refuse_blobs(c, false);
    it.world().access.loses_surveys = true;
    [a, b].into_iter().for_each(|node| it.drain(node));
    it.run_for(2 * A_WHILE)?;
    assert!(!it.members().contains(&a) && !it.members().contains(&b));
    it.world().access.loses_surveys = false;
    [a, b].into_iter().try_for_each(|node| it.retire_once_drained(node))?;
    it.await_all_clear()?;
    it.check_estate()?;
    it.read_estate()
}

#[test]
fn a_worker_that_wakes_and_dials_again_before_it_finds_its_new_set_has_no_gap() -> Told {
    for seed in 0..8 {
        let (mut it, [a, b, _]) = Absence::settled(seed, 5)?;
        it.go_away(Return::Wakes);
        [a, b].into_iter().for_each(|node| it.drain(node));
        [a, b].into_iter().try_for_each(|node| it.retire_once_drained(node))?;
        it.await_all_clear()?;
        it.world().nodes.iter_mut().for_each(|node| node.lag = SECOND / 3);
        it.world().resume(WORKER);
        it.run_for(SECOND / 8 * (seed as u32 + 1))?;
        it.world().hang_up(WORKER);
        it.run_for(A_WHILE)?;
        let pauses = it.world().status(0).expect("it is running").pauses;
        require(
            pauses.is_empty(),
            Promise::Progress,
            format!("it waits for its owner: {pauses:?}"),
        )?;
        it.start_a_reagent()?;
    }
    Ok(())
}

#[test]
fn a_last_copy_that_missed_a_compaction_holds_back_the_all_clear() -> Told {
    for seed in 0..3 {
        let (mut it, [a, b, c]) = Absence::settled(seed, 3)?;
        it.world().set_output_sizes(Sizes { percent: 100, pieces: vec![1] });
        it.world().refuse_blobs(c, true);
        it.estate.results = it.run_reagents(OWNER)?;
        it.world().leap(super::DAY);
        it.run_for(A_WHILE)?;
        it.world().switch_off(Who::Node(a));
        it.world().leap(9 * super::DAY);
        it.run_for(A_WHILE)?;
        it.world().switch_off(WORKER);
        it.world().refuse_blobs(c, false);
        it.replace_disk(b);
        it.world().switch_on(Who::Node(a));
        it.run_for(4 * A_WHILE)?;
        if it.withheld_all_clear().is_none() {
            it.check_estate()?;
        }
        it.world().switch_on(WORKER);
        it.await_all_clear()?;
        it.check_estate()?;
    }
    Ok(())
}
