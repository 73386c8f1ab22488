//! Rounds that stall halfway.

use super::*;
use crate::world::{Stop, Taken};
use sealrun_mirror::wire::{Ask, Message};
use sealrun_protocol::{
    handover::{Ballot, Request},
    mailbox::Name,
    message::ClientMessage,
};
use sealrun_worker::Command;

/// Its proposer took the worker for absent, and was slow.
#[test]
fn a_running_worker_commits_nothing_in_a_set_that_is_sealed_under_it() -> Told {
    let (mut it, members @ [a, ..]) = Absence::settled(0, 3)?;
    let (sealed, world) = (it.set(), it.world());
    let chain = world.chain(a).expect("it is a member").clone();
    let seal = Ask::Request(Request::Seal(chain, Ballot::above(None, 0)), Default::default());
    let message = Message::ask(world.worker.address(), 0, seal);
    members.into_iter().for_each(|to| world.forge(a, to, message.clone()));
    world.run_for(SECOND / 50)?;
    world.command_to_confirm(0, Command::Pause { task: None });
    let give_up_at = world.now + A_WHILE;
    while !world.access.is_answered {
        require(world.now < give_up_at, Promise::Progress, "the set stays sealed")?;
        world.run_through_event_at(WORKER)?;
    }
    require(it.set() > sealed, Promise::P6, "a sealed set has confirmed a command")?;
    it.finish()
}

#[test]
fn a_worker_that_returns_to_a_sealed_set_finishes_its_handover() -> Told {
    for is_suspended in [false, true] {
        let (mut it, [a, _, c]) = Absence::settled(0, 4)?;
        let sealed = it.set();
        it.go_away(if is_suspended { Return::Wakes } else { Return::OwnDisk });
        it.leave_undecided(&[a])?;
        it.world().switch_off(Who::Node(c));
        it.world().resume(WORKER);
        it.world().switch_on(WORKER);
        it.start_a_reagent()?;
        require(it.set() > sealed, Promise::P6, "a job started on the word of a sealed set")?;
        it.finish()?;
    }
    Ok(())
}

#[test]
fn a_sealed_set_withholds_the_all_clear_until_another_member_finishes_its_handover() -> Told {
    let (mut it, [a, ..]) = Absence::settled(0, 4)?;
    it.world().switch_off(WORKER);
    it.drain(a);
    let proposer = it.stall(|it| it.stage == Stage::Promise)?.to;
    // Nothing calls for a handover now, but for the seal.
    it.world().set_draining(a, false);
    it.world().stop(Who::Node(proposer), Stop::Kill);
    it.run_for(A_WHILE)?;
    require(it.withheld_all_clear().is_some(), Promise::Custody, "all is clear under a seal")?;
    it.world().mail.held.clear();
    it.await_all_clear()
}

#[test]
fn results_are_served_if_a_member_dies_at_any_step_of_a_handover() -> Told {
    for stage in [Stage::Promise, Stage::Receipt, Stage::Consent] {
        let (mut it, [a, ..]) = Absence::settled(0, 4)?;
        it.estate.results = it.run_reagents(OWNER)?;
        it.run_for(A_WHILE)?;
        it.world().switch_off(WORKER);
        it.drain(a);
        it.stall(move |it| it.stage == stage)?;
        it.world().switch_off(Who::Node(a));
        it.read_estate()?;
    }
    Ok(())
}

#[test]
fn no_set_opens_before_every_member_has_signed_for_it() -> Told {
    let (mut it, [a, ..]) = Absence::settled(0, 4)?;
    let first = it.set();
    it.world().switch_off(WORKER);
    it.drain(a);
    it.stall(|it| it.stage == Stage::Sign && it.to != it.from)?;
    it.ensure_no_handover(first, "on one signature")?;
    it.finish()
}

#[test]
fn a_later_ballot_decides_the_same_set() -> Told {
    let (mut it, [a, ..]) = Absence::settled(0, 4)?;
    it.world().switch_off(WORKER);
    it.drain(a);
    it.stall(|it| it.stage == Stage::Learn)?;
    let seals = |it: &mut Absence| {
        it.world().mail.delivered.iter().filter(|it| it.stage == Stage::Seal).count()
    };
    let before = seals(&mut it);
    it.run_for(A_WHILE)?;
    assert!(seals(&mut it) > before);
    it.finish()
}

/// The all-clear may be a second old, and a move for balance may have begun since.
#[test]
fn mirrors_finish_a_half_signed_handover_whose_newcomer_has_lost_its_disk() -> Told {
    let (mut it, members @ [a, ..]) = Absence::settled(0, 4)?;
    it.world().switch_off(WORKER);
    it.drain(a);
    it.stall(|it| it.stage == Stage::Sign && it.to != it.from)?;
    it.world().set_draining(a, false);
    it.replace_disk((0..4).find(|node| !members.contains(node)).expect("one is no member"));
    it.run_for(A_WHILE)?;
    members.into_iter().for_each(|node| it.world().stop(Who::Node(node), Stop::Kill));
    it.world().mail.held.clear();
    it.await_all_clear()?;
    it.world().install(0, Site::empty());
    it.finish()
}

#[test]
fn no_member_signs_under_a_ballot_that_was_outbid() -> Told {
    let (mut it, [a, ..]) = Absence::settled(0, 4)?;
    it.world().switch_off(WORKER);
    it.drain(a);
    let late = it.stall(|it| it.stage == Stage::Sign)?;
    let first = it.world().tenure(late.to);
    it.wait(|it| (it.world().tenure(late.to) == first).then(|| "nobody bids again".into()))?;
    it.world().deliver(&late);
    it.run_for(SECOND)?;
    let has_signed = it.world().mail.delivered.iter().any(|it| it.stage == Stage::Consent);
    require(!has_signed, Promise::P6, "a member broke its promise")?;
    it.finish()
}

/// It may have come back from a snapshot, and have signed for another set meanwhile.
#[test]
fn a_ballot_fails_if_a_member_reboots_between_its_promise_and_its_signature() -> Told {
    let (mut it, [a, ..]) = Absence::settled(0, 4)?;
    let first = it.set();
    it.world().switch_off(WORKER);
    it.drain(a);
    let voter = it.stall(|it| it.stage == Stage::Sign && it.to != it.from)?.to;
    it.reboot(voter);
    it.world().boot_later(Who::Node(voter), 10);
    it.world().mail.hold(|it| it.stage == Stage::Seal);
    it.ensure_no_handover(first, "on a signature from a later boot")?;
    let mut mail = it.world().mail.delivered.iter();
    assert!(mail.any(|it| it.stage == Stage::Consent && it.from == voter));
    it.finish()
}

#[test]
fn a_job_can_be_left_if_any_member_dies_at_any_step_of_a_handover() -> Told {
    for stage in [Stage::Promise, Stage::Receipt, Stage::Consent] {
        for victim in 0..3 {
            let (mut it, members) = Absence::settled(0, 4)?;
            it.world().switch_off(WORKER);
            it.drain(members[0]);
            it.stall(move |it| it.stage == stage)?;
            it.world().switch_off(Who::Node(members[victim]));
            let (sealed, draft) = (it.set(), it.reagent_to_leave());
            let job = it.world().submit(OWNER, vec![draft])[0];
            let is_left = |it: &Absence| it.entry(job).is_some_and(|entry| entry.left);
            it.wait(|it| (!is_left(it)).then(|| "the job is never left".into()))?;
            assert_eq!(it.set(), sealed);
            it.estate.left.push(job);
            it.world().switch_off(Who::Client(OWNER));
            it.finish()?;
        }
    }
    Ok(())
}

/// As a worker's seal does not, and a mirror's of an earlier release.
#[test]
fn no_job_is_left_under_a_seal_that_names_no_next_set() -> Told {
    let (mut it, members @ [a, ..]) = Absence::settled(0, 3)?;
    let world = it.world();
    world.switch_off(WORKER);
    let chain = world.chain(a).expect("it is a member").clone();
    let seal = Ask::Request(Request::Seal(chain, Ballot::above(None, 0)), Default::default());
    let message = Message::ask(world.worker.address(), 0, seal);
    members.into_iter().for_each(|to| world.forge(a, to, message.clone()));
    it.run_for(SECOND)?;
    let draft = it.reagent_to_leave();
    let job = it.world().submit(OWNER, vec![draft])[0];
    let is_left = |it: &Absence| it.entry(job).is_some_and(|entry| entry.left);
    let sealed = it.set();
    it.wait(|it| (!is_left(it)).then(|| "the job is never left".into()))?;
    require(it.set() > sealed, Promise::Custody, "a sealed set has confirmed a left job")?;
    it.estate.left.push(job);
    it.finish()
}

#[test]
fn a_sealed_set_takes_no_left_job_without_most_of_the_next_one() -> Told {
    let (mut it, members @ [a, b, c]) = Absence::settled(0, 5)?;
    it.world().switch_off(WORKER);
    it.leave_undecided(&[a, b])?;
    // Of the next set, one is off and another never hears of the seal.
    it.world().switch_off(Who::Node(c));
    it.world().mail.hold(move |it| it.stage == Stage::Consent || !members.contains(&it.to));
    let draft = it.reagent_to_leave();
    let job = it.world().submit(OWNER, vec![draft])[0];
    let is_left = |it: &Absence| it.entry(job).is_some_and(|entry| entry.left);
    it.run_for(10 * SECOND)?;
    require(!is_left(&it), Promise::Custody, "a job was left after the next set was filled")?;
    it.world().switch_on(Who::Node(c));
    it.mend_nodes();
    it.wait(|it| (!is_left(it)).then(|| "the job is never left".into()))?;
    it.estate.left.push(job);
    it.world().switch_off(Who::Client(OWNER));
    [a, b].into_iter().try_for_each(|node| it.retire_once_drained(node))?;
    it.finish()
}

/// A survey would bring them too, but the worker may start before that, and hear only newcomers.
#[test]
fn newcomers_have_every_left_cancel_and_small_result_when_their_set_opens() -> Told {
    let (mut it, members @ [a, b, c]) = Absence::settled(0, 5)?;
    it.world().set_output_sizes(Sizes { percent: 100, pieces: vec![0] });
    (0..4).try_for_each(|_| it.run_reagents(OWNER).map(drop))?;
    it.story.order(&Command::Pause { task: None })?;
    let draft = it.reagent();
    let job = it.world().submit(OWNER, vec![draft])[0];
    it.run_for(SECOND)?;
    it.world().switch_off(WORKER);
    it.world().cancel(OWNER, job);
    it.wait(|it| (!it.entry(job)?.cancel_left).then(|| "the cancel is not left".into()))?;
    it.world().switch_off(Who::Client(OWNER));
    it.world().access.loses_surveys = true;
    [a, b].into_iter().for_each(|node| it.drain(node));
    it.run_for(A_WHILE)?;
    assert_eq!(Vec::from_iter(it.members().into_iter().filter(|it| members.contains(it))), [c]);
    members.into_iter().for_each(|node| it.world().nodes[node].deaf_until = Duration::MAX);
    it.tempt(Site::empty())?;
    let has_started =
        |it: &mut Absence| it.world().status(0).is_some_and(|it| it.state == Activity::Serving);
    require(!has_started(&mut it), Promise::Custody, "a new disk overlooks a silent member")?;
    let silent = it.world().nodes[c].address;
    it.world().declare_dead(0, silent);
    it.run_for(A_WHILE)?;
    it.story.ask_again();
    it.run_for(A_WHILE)?;
    require(has_started(&mut it), Promise::Custody, "two members cannot rebuild the worker")?;
    require(!it.world().checker.has_run(job), Promise::P4, "a job outran its left cancel")?;
    it.world().access.loses_surveys = false;
    it.finish()
}

#[test]
fn two_sealed_members_serve_nobody_whom_the_next_set_has_revoked() -> Told {
    let (mut it, [a, b, _]) = Absence::settled(0, 5)?;
    it.world().change_grant(0, Some(Vec::new()));
    it.run_for(SECOND)?;
    it.story.ask(GUEST, &ClientMessage::Tasks)?;
    let jobs = it.run_reagents(GUEST)?;
    it.run_for(A_WHILE)?;
    it.world().switch_off(WORKER);
    it.leave_undecided(&[a, b])?;
    let (sealed, others) = (it.set(), Vec::from_iter((0..5).filter(|it| ![a, b].contains(it))));
    it.world().mail.hold(move |it| it.stage == Stage::Learn && [a, b].contains(&it.to));
    it.wait(|it| (it.set() == sealed).then(|| "the handover never ends".into()))?;
    [a, b].into_iter().for_each(|node| it.world().nodes[node].deaf_until = Duration::MAX);
    it.world().switch_on(WORKER);
    it.start_a_reagent()?;
    let guest = it.world().clients[GUEST].user.clone();
    it.story.take(Command::Revoke { name: "guest".into() }, Taken::Grant(guest.address()))?;

    let world = it.world();
    world.switch_off(WORKER);
    others.into_iter().for_each(|node| world.switch_off(Who::Node(node)));
    world.run_for(5 * SECOND)?;
    [a, b].into_iter().for_each(|node| world.nodes[node].deaf_until = Duration::ZERO);
    world.search_for(&guest, jobs.iter().map(|&job| (Name::Outcome(job), job)).collect());
    world.run_for(5 * SECOND)?;
    assert_eq!(world.tenure(a).map(|it| it.set), Some(sealed));
    Ok(())
}
