//! One test for each row of the recovery table.

use crate::bench::*;
use sealrun_archive::Inline;
use sealrun_protocol::{
    Hash, JobId,
    job::{Blob, Payload, State, Verdict},
    message::ClientMessage,
};
use sealrun_runner::{End, Output};
use sealrun_worker::{
    blobs::{BlobEvent, Opened, Purpose, Survey, Trust},
    machine::{DiskOp, Effect, OutputDisk},
};
use std::{io, ops::Range, time::Duration};

#[test]
fn accepted_is_queued_again_and_started_is_interrupted() {
    let mut bench = Bench::new();
    let (started, queued) = (bench.start(OWNER, "single"), bench.start(OWNER, "single"));
    assert_eq!(bench.spawned, [started]);
    bench.restart();
    assert_eq!(bench.spawned, [started, queued]);
    let outcome = bench.outcome(OWNER, started);
    assert_eq!((outcome.state, outcome.started), (State::Interrupted, Some(true)));
    let Some(Payload::Inline(archive)) = outcome.output else { panic!("no output") };
    assert_eq!(Inline::read(&archive).unwrap().stdout, b"so far");
}

#[test]
fn started_ahead_is_interrupted_and_may_not_have_run() {
    let mut bench = Bench::new();
    let ahead = crate::scheduling::start_one_ahead(&mut bench);
    bench.restart();
    assert_eq!((bench.ending(ahead), bench.runs(ahead)), ((State::Interrupted, None), 0));
}

#[test]
fn requeued_is_queued_again() {
    let mut bench = Bench::new();
    let ahead = crate::scheduling::start_one_ahead(&mut bench);
    bench.pass(Duration::from_secs(1));
    bench.restart();
    assert_eq!(bench.runs(ahead), 1);
}

#[test]
fn exited_gets_its_true_outcome_once_its_blob_is_mirrored() {
    let (mut bench, job) = exited_then_restarted();
    assert_eq!(bench.verdict(job), Some(Verdict::Accepted));
    bench.worker.handle_blob_event(BlobEvent::Kept(Purpose::Result(job)), bench.now).unwrap();
    let outcome = bench.outcome(OWNER, job);
    assert_eq!((outcome.state, outcome.exit_code), (State::Failed, Some(3)));
    assert_eq!(outcome.output, Some(Payload::Blob(blob(&bench))));
}

#[test]
fn exited_with_its_blob_lost_is_interrupted_with_its_exit_code() {
    let (mut bench, job) = exited_then_restarted();
    bench.worker.handle_blob_event(BlobEvent::Lost(Purpose::Result(job)), bench.now).unwrap();
    serve_disk(&mut bench, &Folder::Gone);
    let outcome = bench.outcome(OWNER, job);
    assert_eq!(
        (outcome.state, outcome.exit_code, outcome.output),
        (State::Interrupted, Some(3), None)
    );
}

#[test]
fn exited_is_sealed_from_its_folder_without_a_silent_mirror() {
    let (mut bench, job) = exited_then_restarted();
    bench.effects.clear();
    bench.worker.handle_blob_event(BlobEvent::Missing(job), bench.now).unwrap();
    serve_disk(&mut bench, &Folder::Small);
    assert!(bench.effects.iter().any(|it| matches!(it, Effect::Keep(Purpose::Result(_), _))));
    bench.worker.handle_blob_event(BlobEvent::Kept(Purpose::Result(job)), bench.now).unwrap();
    assert_eq!(bench.outcome(OWNER, job).state, State::Failed);
}

#[test]
fn exited_with_no_folder_waits_for_a_silent_mirror() {
    let (mut bench, job) = exited_then_restarted();
    for _ in 0..2 {
        bench.worker.handle_blob_event(BlobEvent::Missing(job), bench.now).unwrap();
        serve_disk(&mut bench, &Folder::Gone);
        assert_eq!(bench.verdict(job), Some(Verdict::Accepted));
    }
    bench.worker.handle_blob_event(BlobEvent::Kept(Purpose::Result(job)), bench.now).unwrap();
    assert_eq!(bench.outcome(OWNER, job).output, Some(Payload::Blob(blob(&bench))));
}

#[test]
fn exited_with_no_blob_yet_is_interrupted_with_its_exit_code() {
    let mut bench = Bench::new();
    let job = bench.start(OWNER, "echo");
    bench.finish_with(job, End::Exited(0), Output::Folder("out".into()));
    serve_disk(&mut bench, &Folder::Failing);
    bench.restart();
    serve_disk(&mut bench, &Folder::Small);
    bench.worker.handle_blob_event(BlobEvent::Kept(Purpose::Result(job)), bench.now).unwrap();
    let outcome = bench.outcome(OWNER, job);
    assert_eq!(
        (outcome.state, outcome.exit_code, outcome.output),
        (State::Interrupted, Some(0), Some(Payload::Blob(blob(&bench))))
    );
}

/// A clone may have made that blob, from a copy of the folder that had lost something.
#[test]
fn an_interrupted_blob_of_an_earlier_run_is_no_reason_to_delete_the_folder() {
    let mut bench = Bench::new();
    let job = bench.start(OWNER, "echo");
    bench.finish_with(job, End::Lost, Output::Folder("out".into()));
    serve_disk(&mut bench, &Folder::Small);
    bench.pass(Duration::from_secs(1));
    bench.effects.clear();
    bench.restart();
    bench.worker.handle_blob_event(BlobEvent::Kept(Purpose::Result(job)), bench.now).unwrap();
    bench.pass(Duration::from_secs(1));
    // That touches no folder but the one from which the blob was made.
    let prunes = |it: &Effect| matches!(it, Effect::Pack { op: DiskOp::Prune(_), .. });
    let index = bench.effects.iter().position(prunes).unwrap();
    let Effect::Pack { op, .. } = bench.effects.remove(index) else { panic!() };
    bench
        .worker
        .handle_tried(job, op.perform(&crate::packing::Folder::default()), bench.now)
        .unwrap();
    bench.pass(Duration::from_secs(1));
    let sets_aside = |it: &Effect| matches!(it, Effect::Pack { op: DiskOp::SetAside, .. });
    assert!(bench.effects.iter().any(sets_aside));
    serve_disk(&mut bench, &Folder::Small);
    assert_eq!(bench.outcome(OWNER, job).output, Some(Payload::Blob(blob(&bench))));
}

#[test]
fn output_that_never_holds_still_is_kept_for_the_owner() {
    let mut bench = Bench::new();
    let job = bench.start(OWNER, "echo");
    bench.finish_with(job, End::Exited(0), Output::Folder("out".into()));
    serve_disk(&mut bench, &Folder::Changed);
    let outcome = bench.outcome(OWNER, job);
    assert_eq!((outcome.state, outcome.exit_code), (State::Interrupted, Some(0)));
    assert!(outcome.output.is_none() && outcome.kept.is_some(), "{outcome:?}");
}

#[test]
fn output_is_waited_for_through_any_fault_until_its_user_cancels() {
    let mut bench = Bench::new();
    let request = bench.request(OWNER, "echo", |_| ());
    let job = bench.submit(OWNER, &request);
    bench.finish_with(job, End::Exited(0), Output::Folder("out".into()));
    for _ in 0..100 {
        serve_disk(&mut bench, &Folder::Failing);
        bench.pass(Duration::from_secs(2));
    }
    assert_eq!(bench.verdict(job), Some(Verdict::Accepted));
    bench.ask(OWNER, ClientMessage::Cancel(request));
    for _ in 0..2 {
        serve_disk(&mut bench, &Folder::Failing);
        bench.pass(Duration::from_secs(2));
    }
    let outcome = bench.outcome(OWNER, job);
    assert_eq!((outcome.state, outcome.exit_code), (State::Cancelled, Some(0)));
    assert!(outcome.note.contains("sealrun worker kept"), "{}", outcome.note);
}

#[test]
fn a_result_that_the_mirrors_refuse_holds_up_no_small_job_and_can_be_cancelled() {
    let mut bench = Bench::new();
    let request = bench.request(OWNER, "single", |_| ());
    let job = bench.submit(OWNER, &request);
    bench.finish_with(job, End::Exited(0), Output::Folder("out".into()));
    serve_disk(&mut bench, &Folder::Small);
    bench.worker.handle_blob_event(BlobEvent::Full(true), bench.now).unwrap();
    let (small, reagent) = (bench.start(OWNER, "echo"), bench.keyed("sequence", "K"));
    let reagent = bench.submit(OWNER, &reagent);
    assert_eq!([bench.runs(small), bench.runs(reagent)], [1, 0]);
    bench.ask(OWNER, ClientMessage::Cancel(request));
    serve_disk(&mut bench, &Folder::Small);
    let outcome = bench.outcome(OWNER, job);
    assert_eq!((outcome.state, outcome.exit_code), (State::Cancelled, Some(0)));
    assert!(outcome.note.contains("sealrun worker kept"), "{}", outcome.note);
    assert!(
        bench.effects.iter().any(|it| matches!(it, Effect::Forget(id) if *id == blob(&bench).id))
    );
}

/// What a job's folder is like. The simulator has one with contents.
pub enum Folder {
    Small,
    /// No longer what it was when it was hashed.
    Changed,
    Failing,
    Gone,
}

impl sealrun_worker::blobs::Writes for Folder {
    fn failed_write(&self) -> io::Result<Option<io::Error>> {
        Ok(None)
    }
}

impl OutputDisk for Folder {
    type Error = io::Error;

    fn survey(&self, _: u64) -> io::Result<Option<Survey>> {
        match self {
            Self::Small | Self::Changed => Ok(Some(Survey {
                len: 1 << 20,
                bytes_as_files: 1 << 20,
                inline: None,
                excerpt: None,
                note: None,
                is_whole: true,
            })),
            Self::Failing => Err(io::Error::other("an I/O error")),
            Self::Gone => Ok(None),
        }
    }

    fn hash(&self) -> io::Result<Vec<Hash>> {
        Ok(vec![Hash([3; 32])])
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn open(&self, _: &Blob, _: u64, _: Trust) -> io::Result<Opened> {
        Ok(Opened { missing: vec![0], listing_chunks: 1, ..Opened::default() })
    }

    fn seal(&self, _: u32) -> io::Result<bool> {
        Ok(matches!(self, Self::Small))
    }

    fn release(&self, _: Range<u32>) -> io::Result<()> {
        unreachable!("it is small")
    }

    fn restore(&self, _: &Blob, _: Trust) -> io::Result<bool> {
        Ok(true)
    }

    fn prune(&self, _: Option<&Blob>) -> io::Result<()> {
        unreachable!("it is whole")
    }

    fn set_aside(&self) -> io::Result<()> {
        Ok(())
    }
}

pub fn serve_disk(bench: &mut Bench, folder: &Folder) {
    bench.pass(Duration::from_millis(30));
    let find =
        |bench: &Bench| bench.effects.iter().position(|it| matches!(it, Effect::Pack { .. }));
    while let Some(Effect::Pack { job, op, .. }) = find(bench).map(|at| bench.effects.remove(at)) {
        bench.worker.handle_tried(job, op.perform(folder), bench.now).unwrap();
        bench.pass(Duration::from_millis(30));
    }
}

/// The last one that the blob store was told to keep.
fn blob(bench: &Bench) -> Blob {
    let kept =
        |it: &Effect| if let Effect::Keep(_, blobs) = it { Some(blobs[0].clone()) } else { None };
    bench.effects.iter().rev().find_map(kept).unwrap()
}

pub fn exited_then_restarted() -> (Bench, JobId) {
    let mut bench = Bench::new();
    let job = bench.start(OWNER, "echo");
    bench.finish_with(job, End::Exited(3), Output::Folder("out".into()));
    serve_disk(&mut bench, &Folder::Small);
    bench.pass(Duration::from_secs(1));
    bench.effects.clear();
    bench.restart();
    assert!(
        bench
            .effects
            .iter()
            .any(|effect| matches!(effect, Effect::Keep(Purpose::Result(id), _) if *id == job))
    );
    (bench, job)
}

#[test]
fn in_a_new_epoch_nothing_old_starts_and_outcomes_are_still_served() {
    let mut bench = Bench::new();
    let (done, held) = (bench.start(OWNER, "echo"), bench.request(OWNER, "echo", |_| ()));
    bench.finish(done);
    let (started, queued) = (bench.start(OWNER, "single"), bench.start(OWNER, "single"));
    bench.wipe_mirror();
    bench.restart();
    assert_eq!(bench.ending(done), (State::Succeeded, Some(true)));
    assert_eq!(bench.ending(started), (State::Interrupted, Some(true)));
    assert_eq!(bench.ending(queued), (State::Interrupted, None));
    let held = bench.submit(OWNER, &held);
    assert!(matches!(bench.verdict(held), Some(Verdict::Unknown(_))));
    assert_eq!(bench.spawned, [done, started]);
}

#[test]
fn an_outcome_that_release_0_3_0_held_back_stays_until_it_is_committed() {
    use sealrun_protocol::{Rng, cipher::Cipher, codec, job::Outcome};
    use sealrun_storage::Disk;
    let mut bench = Bench::new();
    let job = bench.start(OWNER, "single");
    let output = sealrun_archive::inline(b"held", b"");
    let outcome = Outcome { output: output.clone(), ..Outcome::new(State::Succeeded, Some(true)) };
    let mut sealed = codec::encode(&vec![(job, outcome)]);
    let cipher = Cipher::new(&bench.identity.derive("sealrun/1/held"));
    cipher.seal(&[], &mut sealed, 0, &mut Rng::seeded(1));
    bench.disk.write_at("held-1", 0, &sealed).unwrap();
    bench.disk.sync_now().unwrap();
    bench.is_cut_off_once_serving = true;
    bench.restart();
    bench.pass(Duration::from_secs(10));
    assert!(!bench.worker.is_all_committed() && bench.disk.exists("held-1").unwrap());
    (bench.is_cut_off_once_serving, bench.relay_swallows) = (false, false);
    bench.restart();
    let outcome = bench.outcome(OWNER, job);
    assert_eq!((outcome.state, outcome.output), (State::Succeeded, output));
    assert!(!bench.disk.exists("held-1").unwrap());
}
