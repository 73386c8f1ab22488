//! What was left for a worker that returns while the coordinator is off.

use super::{HUB, Lab, Told};
use crate::world::{Stop, Who};
use sealrun_client::core::Draft;
use sealrun_protocol::{job::Action, message::ClientMessage};
use sealrun_storage::fake::FakeDisk;

const WORKER: Who = Who::Copy(0);

/// The worker is back, has run a job that was left, and waits with a cancel by key.
fn with_a_waiting_cancel() -> Told<Lab> {
    let mut lab = Lab::with_hub(0)?;
    lab.world().are_tasks_sure = true;
    lab.world().stop(WORKER, Stop::Kill);
    lab.idle(30)?;
    lab.world().query(0, ClientMessage::Tasks);
    lab.idle(5)?;
    lab.turn_off(HUB);
    let story = &mut lab.fleet.story;
    story.world.switch_off(WORKER);
    let cancel = Draft { action: Action::CancelKey, key: Some("FC".into()), ..story.draft("") };
    let drafts = [story.draft("quick"), cancel].map(|draft| Draft { leave: true, ..draft });
    let jobs = story.world.submit(0, drafts.into());
    lab.idle(10)?;
    let book = lab.world().clients[0].book().expect("it runs");
    let left = jobs.iter().map(|&job| book.job(job).map(|it| (it.left, it.cancel_left)));
    assert_eq!(Vec::from_iter(left), [Some((true, false)), Some((false, true))]);
    lab.world().switch_off(Who::Client(0));
    lab.idle(60)?;
    lab.world().switch_on(WORKER);
    lab.idle(30)?;
    let checker = &lab.world().checker;
    assert!(checker.has_run(jobs[0]), "{:?}", checker.outcome(jobs[0]));
    Ok(lab)
}

#[test]
fn a_waiting_cancel_counts_although_only_the_journal_has_it() -> Told {
    let mut lab = with_a_waiting_cancel()?;
    // One at a time, they would copy it from each other.
    lab.world().epoch_may_change = true;
    (0..3).for_each(|node| lab.world().swap_mirror_disk(node, &FakeDisk::new()));
    lab.idle(90)?;
    assert!(lab.world().nodes.iter().all(|node| node.left_bytes() == 0));
    lab.world().stop(WORKER, Stop::PowerLoss);
    lab.idle(30)?;
    assert_eq!(lab.world().status(0).map(|it| it.keys), Some(0));
    lab.turn_on(HUB);
    lab.idle(60)?;
    lab.end_pauses(HUB);
    lab.repair_roster()?;
    lab.idle(60)?;
    assert_eq!(lab.world().status(0).map(|it| it.keys), Some(1), "the cancel is lost");
    Ok(())
}

#[test]
fn a_left_cancel_that_awaits_the_coordinator_holds_up_nothing_else() -> Told {
    let mut lab = with_a_waiting_cancel()?;
    for node in 0..3 {
        lab.world().swap_mirror_disk(node, &FakeDisk::new());
        lab.idle(60)?;
        assert_eq!(lab.fleet.story.member_nodes().len(), 3);
    }
    lab.world().stop(WORKER, Stop::PowerLoss);
    lab.idle(30)?;
    let status = lab.world().status(0).expect("it runs");
    assert!(status.waiting_for.is_some_and(|it| it.contains("coordinator")), "the cancel is lost");
    Ok(())
}
