//! Stories of shared inputs that chance would seldom tell in full.

use super::*;

type Told = Result<(), Violation>;

const WORKER: Who = Who::Copy(0);
const REFERENCE: (u64, u32) = (1, 40);

#[test]
fn a_left_input_is_adopted_both_ways_with_or_without_hard_links() -> Told {
    for seed in 0..6 {
        let mut lab = Lab::new(Dice::new(seed), 3)?;
        for (own, sent) in [(2, [82, 0]), (3, [84, 0])] {
            lab.story.world.switch_off(WORKER);
            let job = lab.submit("quick", &[(1, 80), (own, 2)], true).unwrap();
            lab.story.world.run_for(4 * SETTLE)?;
            assert!(lab.story.world.clients[0].book().unwrap().job(job).unwrap().is_left());
            lab.story.world.switch_off(Who::Client(0));
            (0..3).for_each(|node| lab.story.world.stop(Who::Node(node), Stop::PowerLoss));
            lab.story.world.run_for(4 * SETTLE)?;
            lab.story.world.switch_on(WORKER);
            lab.story.world.run_for(8 * SETTLE)?;
            assert_eq!(
                (lab.sent(), [0, 1, 2].map(|it| lab.story.world.left_pieces(it))),
                (sent, [0; 3])
            );
            assert_eq!(lab.holders(&lab.jobs[0].1[0]), 2);
            lab.story.world.switch_on(Who::Client(0));
            lab.story.calm()?;
            assert!(lab.story.world.checker.outcome(job).is_some());
        }
    }
    Ok(())
}

#[test]
fn a_full_disk_evicts_what_is_cached_and_nothing_that_is_pinned() -> Told {
    let mut lab = Lab::new(Dice::new(0), 3)?;
    lab.pause()?;
    lab.submit("quick", &[REFERENCE, (2, 30)], false);
    let queued = lab.submit("slow", &[REFERENCE, (3, 2)], false).unwrap();
    lab.story.world.run_for(SETTLE)?;
    let cached = lab.jobs[0].1[1].clone();
    assert_eq!(lab.holders(&cached), 2);
    let disk = lab.story.world.disk(WORKER).unwrap();
    disk.set_capacity(Some(disk.used_bytes() + (20 << 20)));
    lab.story.world.run_for(SETTLE)?;
    assert!(!lab.is_anywhere(&cached));
    lab.check_pins()?;
    lab.story.calm()?;
    assert!(lab.story.world.checker.outcome(queued).is_some());
    Ok(())
}

#[test]
fn a_shared_input_goes_with_the_last_of_its_jobs() -> Told {
    let mut lab = Lab::new(Dice::new(0), 3)?;
    lab.pause()?;
    let [first, second, queued] = [("quick", 2), ("quick", 3), ("slow", 4)]
        .map(|(task, own)| lab.submit(task, &[REFERENCE, (own, 1)], false).unwrap());
    lab.story.world.run_for(SETTLE)?;
    lab.delete(first);
    lab.delete(second);
    lab.story.world.run_for(SETTLE)?;
    let [reference, own] = [0, 1].map(|at| lab.jobs[0].1[at].clone());
    assert_eq!((lab.holders(&reference), lab.is_anywhere(&own), lab.sent()), (2, false, [43, 0]));
    let last = lab.submit("quick", &[REFERENCE], false).unwrap();
    lab.story.calm()?;
    lab.story.world.stop(WORKER, Stop::PowerLoss);
    for (job, is_kept) in [(queued, true), (last, false)] {
        lab.delete(job);
        lab.story.world.run_for(4 * SETTLE)?;
        assert_eq!(lab.is_anywhere(&reference), is_kept);
    }
    Ok(())
}

#[test]
fn a_receipt_does_not_go_by_what_mirrors_said_of_a_cached_input() -> Told {
    let mut lab = Lab::new(Dice::new(0), 3)?;
    lab.pause()?;
    lab.submit("quick", &[REFERENCE], false);
    lab.story.world.run_for(SETTLE)?;
    (0..3).for_each(|node| lab.story.world.drop_blobs(node));
    let job = lab.submit("slow", &[REFERENCE], false).unwrap();
    for _ in 0..1000 {
        lab.story.world.run_for(Duration::from_micros(500))?;
        lab.check_pins()?;
    }
    assert!(lab.story.world.clients[0].book().unwrap().job(job).unwrap().receipt.is_some());
    Ok(())
}

/// On a slow disk, the first piece can overtake the file that marks it as an upload.
#[test]
fn a_cached_input_outlives_a_power_cut() -> Told {
    for seed in 0..20 {
        let mut lab = Lab::new(Dice::new(seed), 3)?;
        lab.story.world[WORKER].slow_disk_until = Duration::MAX;
        lab.submit("quick", &[(1, 3)], false);
        lab.story.world.run_for(4 * SETTLE)?;
        lab.story.calm()?;
        lab.story.world.stop(WORKER, Stop::PowerLoss);
        lab.story.world.run_for(3 * SETTLE)?;
        let before = lab.sent();
        lab.submit("quick", &[(1, 3)], false);
        lab.story.calm()?;
        assert!(lab.is_anywhere(&lab.jobs[0].1[0]) && lab.sent() == before, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_sheet_that_shares_a_reference_drains_through_a_small_quota() -> Told {
    let mut world = World::new(Dice::new(0), 3, format!("slots = 2\n{TASKS}"));
    world.blob_quota = 100 * sealrun_transfer::piece_file::SLOT_BYTES as u64;
    world.set_output_sizes(Sizes { percent: 0, pieces: Vec::new() });
    let mut lab = Lab { story: Story::new(world, false), jobs: Vec::new() };
    lab.story.calm()?;
    (2..42).for_each(|own| _ = lab.submit("quick", &[REFERENCE, (own, 5)], false));
    lab.story.calm()?;
    assert!(lab.jobs.iter().all(|it| lab.story.world.checker.outcome(it.0).is_some()));
    assert!(lab.sent()[0] <= 240 * 5 / 4 && lab.sent()[1] == 0, "{:?}", lab.sent());
    Ok(())
}

#[test]
fn a_deletion_that_the_disk_refuses_is_tried_again() -> Told {
    let mut lab = Lab::new(Dice::new(0), 3)?;
    let job = lab.submit("quick", &[REFERENCE], false).unwrap();
    lab.story.world.run_for(SETTLE)?;
    lab.story.world.disk(WORKER).unwrap().fail_next_removal();
    lab.delete(job);
    for (wait, is_kept) in [(SETTLE, true), (20 * SETTLE, false)] {
        lab.story.world.run_for(wait)?;
        assert_eq!(lab.is_anywhere(&lab.jobs[0].1[0]), is_kept);
    }
    Ok(())
}
