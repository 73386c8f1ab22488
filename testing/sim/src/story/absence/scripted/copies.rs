//! What must have been copied before the all-clear, and before a former member drops anything.

use super::*;
use sealrun_mirror::census::Reading;
use sealrun_mirror::wire::{Ask, Body, Topic};

#[test]
fn a_worker_that_cuts_a_fill_short_leaves_no_small_result_on_one_mirror() -> Told {
    for (seed, drains) in (0..6).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut it, mut members) = Absence::settled(seed, 3 + usize::from(drains))?;
        it.world().set_output_sizes(Sizes { percent: 0, pieces: Vec::new() });
        it.world().large_outputs_percent = 100;
        (0..3).try_for_each(|_| it.run_reagents(OWNER).map(drop))?;
        it.run_for(A_WHILE)?;
        let held = |it: &Absence, node: usize| it.story.world.nodes[node].usage()[0];
        members.sort_by_key(|&node| held(&it, node));
        let (holder, all) = (members[2], held(&it, members[1]));
        it.world().switch_off(WORKER);
        if drains {
            it.drain(holder)
        } else {
            it.replace_disk(holder)
        }
        it.world().access.loses_surveys = true;
        it.stall(|letter| {
            matches!(letter.message.body, Body::Ask(Ask::Read(_, Topic::Results(_))))
                || letter.stage == Stage::Seal
        })?;
        let before = it.set();
        it.world().switch_on(WORKER);
        it.wait(|it| (it.set() <= before).then(|| "the worker does not take over".into()))?;
        it.world().switch_off(WORKER);
        it.world().access.loses_surveys = false;
        it.await_all_clear()?;
        let holders = it.nodes().into_iter().filter(|&node| held(&it, node) >= all).count();
        require(holders >= 2, Promise::Custody, "all is clear with the results on one disk")?;
        // A node's report is up to a second old, so that one may still count on a draining node.
        it.run_for(2 * SECOND)?;
        it.await_all_clear()?;
        let sizes = Vec::from_iter(it.members().into_iter().map(|node| held(&it, node)));
        let holders = sizes.iter().filter(|&&bytes| bytes >= all).count();
        require(
            holders >= 2,
            Promise::Custody,
            format!("all is clear with {sizes:?} of {all} bytes"),
        )?;
    }
    Ok(())
}

#[test]
fn a_former_member_is_retired_only_once_it_has_seen_the_copies_itself() -> Told {
    let (mut it, [leaver, ..]) = Absence::settled(0, 4)?;
    it.run_reagents(OWNER)?;
    it.world().access.loses_surveys = true;
    it.drain(leaver);
    it.run_for(A_WHILE)?;
    assert!(!it.members().contains(&leaver));
    let has_log = |it: &mut Absence| it.world().nodes[leaver].usage()[0] > 0;
    require(has_log(&mut it), Promise::Custody, "a log went on its worker's word alone")?;
    it.world().access.loses_surveys = false;
    it.wait(|it| has_log(it).then(|| "the former member is never retired".into()))
}

#[test]
fn a_drain_counts_only_copies_that_have_been_read() -> Told {
    let (mut it, [leaver, a, b]) = Absence::settled(0, 4)?;
    it.world().set_output_sizes(Sizes { percent: 100, pieces: vec![1] });
    it.estate.results = it.run_reagents(OWNER)?;
    it.run_for(A_WHILE)?;
    let (job, world) = (it.estate.results[0], it.world());
    world.switch_off(WORKER);
    let owed = world.checker.owed_blobs(world.now).into_iter().find(|it| it.job == job);
    let blob = owed.expect("nobody has collected it").blob.id;
    [a, b].into_iter().for_each(|node| world.spoil_piece(node, blob, 0));
    // So that no fetch of a spare copy reads the others.
    let newcomer = (0..4).find(|it| ![leaver, a, b].contains(it)).expect("there are four");
    world.refuse_blobs(newcomer, true);
    it.drain(leaver);
    it.retire_once_drained(leaver)?;
    it.check_estate()
}

#[test]
fn an_eject_counts_only_copies_that_were_read_since_it_began() -> Told {
    let (mut it, [leaver, a, b]) = Absence::settled(0, 3)?;
    it.world().set_output_sizes(Sizes { percent: 100, pieces: vec![1] });
    it.estate.results = it.run_reagents(OWNER)?;
    it.run_for(A_WHILE)?;
    it.world().switch_off(WORKER);
    it.eject(leaver)?;
    let (job, world) = (it.estate.results[0], it.world());
    let owed = world.checker.owed_blobs(world.now).into_iter().find(|it| it.job == job);
    let blob = owed.expect("nobody has collected it").blob.id;
    [a, b].into_iter().for_each(|node| world.spoil_piece(node, blob, 0));
    it.eject(leaver)?;
    it.replace_disk(leaver);
    it.await_all_clear()?;
    it.check_estate()
}

#[test]
fn a_reading_withholds_no_all_clear_and_ends_with_its_command() -> Told {
    let (mut it, [leaver, other, _]) = Absence::settled(0, 3)?;
    it.estate.results = it.run_reagents(OWNER)?;
    it.run_for(A_WHILE)?;
    it.world().switch_off(WORKER);
    it.await_all_clear()?;
    it.world().read_other_copies(leaver, Reading::Begin);
    it.wait(|it| it.world().verdict(leaver).unread.is_none().then(|| "no reading".into()))?;
    let verdict = it.world().verdict(leaver);
    assert!(verdict.is_clear() && !verdict.lets_this_disk_go(), "{}", verdict.details());
    it.reboot(other);
    it.mend_nodes();
    it.eject(leaver)?;
    it.run_for(A_WHILE)?;
    assert!(!it.world().verdict(leaver).lets_this_disk_go(), "a reading outlives its command");
    Ok(())
}

#[test]
fn a_drain_counts_no_disk_that_hangs() -> Told {
    let (mut it, [leaver, ..]) = Absence::settled(0, 4)?;
    it.world().set_output_sizes(Sizes { percent: 100, pieces: vec![1] });
    it.estate.results = it.run_reagents(OWNER)?;
    it.run_for(A_WHILE)?;
    it.world().switch_off(WORKER);
    it.world().access.loses_surveys = true;
    it.drain(leaver);
    it.wait(|it| it.members().contains(&leaver).then(|| "it stays a member".into()))?;
    it.run_for(A_WHILE)?;
    (0..4).filter(|&node| node != leaver).for_each(|node| it.world().hang_disk(node, 3 * A_WHILE));
    it.world().access.loses_surveys = false;
    let held = it.world().nodes[leaver].usage()[0];
    it.run_for(2 * A_WHILE)?;
    assert!(held > 0 && it.world().nodes[leaver].usage()[0] == held, "it has dropped its copy");
    it.retire_once_drained(leaver)?;
    it.check_estate()
}

#[test]
fn left_inputs_follow_two_moves_that_no_survey_came_between() -> Told {
    for seed in 0..4 {
        let (mut it, [a, b, c]) = Absence::settled(seed, 5)?;
        it.build_an_estate()?;
        it.go_away(Return::OwnDisk);
        let has_inputs = |it: &Absence, job| {
            it.story.world.checker.request(job).is_some_and(|it| it.inputs.is_some())
        };
        while !it.estate.left.iter().any(|&job| has_inputs(&it, job)) {
            it.world().switch_on(Who::Client(OWNER));
            it.run_for(SECOND)?;
            it.leave_jobs()?;
        }
        it.world().access.loses_surveys = true;
        for node in [a, b] {
            it.drain(node);
            it.wait(|it| it.members().contains(&node).then(|| "it stays a member".into()))?;
        }
        it.world().access.loses_surveys = false;
        [a, b].into_iter().try_for_each(|node| it.retire_once_drained(node))?;
        it.await_all_clear()?;
        it.replace_disk(c);
        it.await_all_clear()?;
        it.finish()?;
    }
    Ok(())
}
