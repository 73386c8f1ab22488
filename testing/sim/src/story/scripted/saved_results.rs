//! When a home lets go of the contents of a result.

use super::synchronised_homes::{Program, Tool, outbox};
use crate::dice::Dice;
use sealrun_client::{
    Error, Result,
    core::{Fact, Handed, Record},
    store::Transaction,
};
use sealrun_protocol::{
    Identity, JobId, Label, Now, codec,
    job::{Outcome, State, Statement, Verdict},
    signed::Signed,
};
use sealrun_storage::{fake::FakeDisk, folder::Access};
use std::sync::Arc;

const WAYS: [Option<Handed>; 3] = [Some(Handed::Saved), Some(Handed::Shown), None];

fn day(number: u64) -> Now {
    Now { wall_ms: number * 24 * 3600 * 1000, tick: Default::default() }
}

fn end(home: &mut Transaction, worker: &Identity, number: u8, how: Option<Handed>) -> Result<()> {
    let (job, output) = (JobId([number; 32]), sealrun_archive::inline(&[number; 4200], &[]));
    let verdict = Verdict::Ended(Outcome { output, ..Outcome::new(State::Succeeded, Some(true)) });
    let body = codec::encode(&Statement { job, time_ms: 0, verdict });
    let signed = Signed::batch(worker, Label::Statement, vec![body]).remove(0);
    let facts = [Fact::Found(worker.address(), None), Fact::Statement(signed)];
    home.commit(facts.map(|fact| Record::Job(job, fact)).into())?;
    home.state().handed.extend(how.map(|how| (job, how)));
    home.collect().map(drop)
}

fn is_kept(home: &mut Transaction, number: u8) -> Result<bool> {
    let job = JobId([number; 32]);
    home.recall(job)?;
    match home.state().core.book().job(job).expect("it was recalled").result() {
        Err(Error::NotKept) => return Ok(false),
        result => assert_eq!(result?, sealrun_archive::inline(&[number; 4200], &[])),
    }
    Ok(true)
}

#[test]
fn only_a_result_that_was_saved_goes_and_only_after_30_days() -> Result<()> {
    for writes in 0..24 {
        let (disk, mut dice) = (FakeDisk::new(), Dice::new(writes));
        let user = Arc::new(Identity::generate(&mut dice.rng()));
        let mut start = || Program::start(&disk, &user, dice.rng());
        let kept = |home: &mut Transaction| (0..3).map(|it| is_kept(home, it)).collect();
        start()
            .turn(day(0), |it| (0..).zip(WAYS).try_for_each(|(n, how)| end(it, &user, n, how)))?;
        start().turn(day(30), |_| Ok(()))?;
        let mut open = start();
        assert_eq!(start().turn::<Vec<_>>(day(30), kept)?, [true; 3]);
        assert!(open.turn(day(30), |it| is_kept(it, 1))?);

        let mut cut_short = start();
        disk.fail_after(writes / 2);
        let _ = cut_short.turn(day(31), |_| Ok(()));
        disk.mend();
        if writes % 2 == 0 {
            disk.power_loss(writes);
        }
        start().turn(day(31), |_| Ok(()))?;
        assert_eq!(start().turn::<Vec<_>>(day(31), kept)?, [false, true, true]);
        assert_eq!(open.turn::<Vec<_>>(day(31), kept)?, [false, true, true]);
    }
    Ok(())
}

#[test]
fn a_part_of_another_machines_segment_is_not_shortened() -> Result<()> {
    let (disk, mut dice) = (FakeDisk::new(), Dice::new(0));
    let (disks, user) = ([disk.copy(), disk], Arc::new(Identity::generate(&mut dice.rng())));
    let mut tool = Tool::new(disks.iter().map(outbox), true);
    let [mut one, mut other] = disks.each_ref().map(|it| Program::start(it, &user, dice.rng()));
    one.turn(day(0), |it| end(it, &user, 0, WAYS[0]))?;
    tool.copy_all();
    Tool::new(disks.iter().map(|it| outbox(it).child("saved")), true).copy_all();
    one.turn(day(0), |it| end(it, &user, 1, None))?;
    other.turn(day(31), |_| Ok(()))?;
    tool.copy_all();
    assert!(Program::start(&disks[0], &user, dice.rng()).turn(day(31), |it| is_kept(it, 1))?);
    Ok(())
}

/// The result puts the segments back as they are now, as a tool does that writes in place.
fn copy_segments(disk: &FakeDisk) -> impl FnOnce() + use<> {
    let folder = outbox(disk);
    let segments = folder.names().unwrap().into_iter().filter(|it| it.contains('@'));
    let copies = Vec::from_iter(segments.map(|it| (folder.read(&it).unwrap(), it)));
    move || {
        for (bytes, name) in copies {
            let file = folder.create(&name).unwrap();
            file.resize(0).and_then(|()| file.write(0, &bytes, Access::Cached)).unwrap();
        }
    }
}

#[test]
fn a_result_that_was_handed_over_is_not_taken_back() -> Result<()> {
    for how in [Handed::Saved, Handed::Shown] {
        let (disk, mut dice) = (FakeDisk::new(), Dice::new(0));
        let user = Arc::new(Identity::generate(&mut dice.rng()));
        let mut start = || Program::start(&disk, &user, dice.rng());
        let (mut first, put_back) = (start(), copy_segments(&disk));
        first.turn(day(0), |it| end(it, &user, 0, Some(how)))?;
        put_back();
        assert!(start().turn(day(0), |it| is_kept(it, 0))?);
    }
    Ok(())
}

/// It has written that outcome or read it, and another program may roll before its next turn.
#[test]
fn an_open_program_saves_an_outcome_again_that_was_taken_back() -> Result<()> {
    for (has_written, later_jobs) in [(true, 0), (false, 0), (true, 1), (true, 2), (false, 4)] {
        let (disk, mut dice) = (FakeDisk::new(), Dice::new(0));
        let user = Arc::new(Identity::generate(&mut dice.rng()));
        let mut start = || Program::start(&disk, &user, dice.rng());
        let (mut open, mut other, put_back) = (start(), start(), copy_segments(&disk));
        let writer = if has_written { &mut open } else { &mut other };
        writer.turn(day(0), |it| end(it, &user, 0, None))?;
        assert!(open.turn(day(0), |it| is_kept(it, 0))?);
        put_back();
        (1..=later_jobs).try_for_each(|n| start().turn(day(0), |it| end(it, &user, n, None)))?;
        open.turn(day(0), |_| Ok(()))?;
        for number in 0..=later_jobs {
            assert!(start().turn(day(0), |it| is_kept(it, number))?);
        }
    }
    Ok(())
}
