use super::*;
use crate::core::Fact;
use sealrun_protocol::{
    Address, Hash, Signature, codec,
    job::{Outcome, Payload, State, Statement, Verdict},
    signed::Signed,
};
use std::{cell::RefCell, fs, path::PathBuf};
use tempfile::TempDir;

thread_local! {
    /// The segment's bytes at each sync. The last is all that a power cut is sure to leave.
    static SYNCED: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
    /// What a tool writes over the segment during the next sync.
    static OVERWRITE: RefCell<Option<Vec<u8>>> = const { RefCell::new(None) };
}

pub fn note_sync(path: &Path) {
    SYNCED.with_borrow_mut(|all| all.push(fs::read(path).unwrap()));
    OVERWRITE.take().into_iter().for_each(|bytes| fs::write(path, bytes).unwrap());
}

fn name(dir: &Path, number: u64) -> Name {
    Name::new(number, Writer::of(&Files::new(RealFolder::at(dir))).unwrap())
}

fn segment_path(dir: &Path, number: u64) -> PathBuf {
    Segment::open(&Files::new(RealFolder::at(dir)), &name(dir, number)).unwrap().path
}

fn folder(dir: &TempDir) -> Arc<Files> {
    Files::new(RealFolder::at(dir.path()))
}

fn file(dir: &TempDir, number: u64) -> fs::File {
    fs::File::options().read(true).write(true).open(segment_path(dir.path(), number)).unwrap()
}

fn signed(number: u8) -> Signed {
    Signed { body: vec![number; 20], path: Vec::new(), signature: Signature([0; 64]) }
}

fn request(number: u8) -> Record {
    let (signed, intent) = (signed(number), Some(Hash([!number; 32])));
    Record::Job(JobId([number; 32]), Fact::Request { signed, made_ms: 0, intent })
}

fn statement(number: u8) -> Record {
    Record::Job(JobId([number; 32]), Fact::Statement(signed(number)))
}

fn lock(outbox: &mut Outbox) -> Locked<'_> {
    let mut locked = outbox.lock(true).unwrap().unwrap();
    if locked.gains().unwrap().is_some() {
        locked.note_merge(Vec::new()).unwrap();
    }
    locked
}

fn read(dir: &TempDir) -> Result<Vec<Record>> {
    Ok(Outbox::open(dir.path(), Default::default())?.lock(true)?.unwrap().news.clone())
}

/// Returns the folder, its one segment, and that segment's bytes.
fn filled(records: &[Record]) -> (TempDir, PathBuf, Vec<u8>) {
    let dir = TempDir::new().unwrap();
    let mut outbox = Outbox::open(dir.path(), Default::default()).unwrap();
    // The first lock syncs the new segment, which has no record yet.
    drop(lock(&mut outbox));
    SYNCED.take();
    records.chunks(1).for_each(|record| lock(&mut outbox).append(record).unwrap());
    let path = segment_path(dir.path(), 1);
    let bytes = fs::read(&path).unwrap();
    (dir, path, bytes)
}

fn assert_all_damage_shows(dir: &TempDir, path: &Path, bytes: &[u8]) {
    for at in 0..bytes.len() {
        let mut flipped = bytes.to_vec();
        flipped[at] ^= 0x10;
        for damaged in [&flipped[..], &bytes[..at]] {
            fs::write(path, damaged).unwrap();
            assert!(matches!(read(dir), Err(Error::Damaged { .. })), "byte {at}");
        }
    }
}

#[test]
fn a_tail_torn_at_any_byte_heals() {
    let (dir, path, before) = filled(&[request(1)]);
    let tail = segment::frames(&[request(2)]);
    for cut in 0..tail.len() {
        for padding in [0, 64] {
            fs::rename(segment_path(dir.path(), 1), &path).unwrap();
            fs::remove_dir_all(dir.path().join("copies")).unwrap();
            fs::write(&path, [&before, &tail[..cut], &vec![0; padding]].concat()).unwrap();
            lock(&mut Outbox::open(dir.path(), Default::default()).unwrap())
                .append(&[request(3)])
                .unwrap();
            assert_eq!(read(&dir).unwrap(), [request(1), request(3)], "cut at {cut}");
        }
    }
}

#[test]
fn no_flipped_byte_or_lost_end_drops_a_synced_request_in_silence() {
    let (dir, path, bytes) = filled(&[request(1), statement(1), request(2)]);
    assert_all_damage_shows(&dir, &path, &bytes);
}

#[test]
fn damage_just_after_a_power_cut_does_not_pass_for_a_torn_tail() {
    let (dir, path, _) = filled(&[request(1), request(2)]);
    let left = SYNCED.take().pop().unwrap();
    assert_all_damage_shows(&dir, &path, &left);
    fs::write(&path, left).unwrap();
    assert_eq!(read(&dir).unwrap(), [request(1), request(2)]);
}

#[test]
fn a_copy_written_in_place_during_a_sync_leaves_no_damage() {
    let (dir, _, copy) = filled(&[request(1)]);
    let mut outbox = Outbox::open(dir.path(), Default::default()).unwrap();
    lock(&mut outbox).append(&[statement(1)]).unwrap();
    let mut held = lock(&mut outbox);
    OVERWRITE.set(Some(copy));
    held.append(&[request(2)]).unwrap_err();
    drop(held);
    lock(&mut outbox).append(&[request(3)]).unwrap();
    assert_eq!(read(&dir).unwrap(), [request(1), statement(1), request(3)]);
}

#[test]
fn a_reader_finishes_whichever_sync_the_writer_died_before() {
    let (dir, path, _) = filled(&[request(1)]);
    for written in SYNCED.take() {
        fs::remove_file(&path).unwrap();
        let unsynced = format!("{}{}", name(dir.path(), 1), name::Content::EMPTY);
        fs::write(dir.path().join(unsynced), written).unwrap();
        assert_eq!(read(&dir).unwrap(), [request(1)]);
        let left = SYNCED.take().pop().expect("a sync before the request may be sent");
        assert_all_damage_shows(&dir, &path, &left);
    }
}

#[test]
fn a_request_whose_writer_died_before_the_sync_is_synced_by_its_reader() {
    let (dir, path, before) = filled(&[request(1)]);
    let whole = [before, segment::frames(&[request(2)])].concat();
    fs::write(&path, &whole).unwrap();
    assert_eq!(read(&dir).unwrap(), [request(1), request(2)]);
    assert_eq!(
        Segment::open(&folder(&dir), &name(dir.path(), 1)).unwrap().header().unwrap().synced,
        whole.len() as u64
    );
}

#[test]
fn repair_keeps_the_records_on_both_sides_of_the_damage() {
    let (dir, path, mut bytes) = filled(&[request(1), request(2), request(3)]);
    let mut running = Outbox::open(dir.path(), Default::default()).unwrap();
    drop(lock(&mut running));
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(&path, &bytes).unwrap();
    assert_eq!(
        repair(RealFolder::at(dir.path())).unwrap(),
        segment::frames(&[request(2)]).len() as u64
    );
    lock(&mut running).append(&[request(4)]).unwrap();
    assert_eq!(read(&dir).unwrap(), [request(1), request(3), request(4)]);
    assert_eq!(fs::read(path.with_extension("damaged")).unwrap(), bytes);
}

#[test]
fn a_request_that_only_an_earlier_versions_spare_has_is_kept() {
    let ((_, _, long), (_, _, short)) = (filled(&[request(1), request(2)]), filled(&[request(1)]));
    let (dir, segment) = (TempDir::new().unwrap(), "00000001-0123456789abcdef");
    let spares = folder(&dir).child("spares");
    spares.replace(&format!("{segment}@{}-00000000", long.len()), &long).unwrap();
    // A tool may shorten the segment only after the upgrade.
    for bytes in [&long, &short] {
        fs::write(dir.path().join(segment), bytes).unwrap();
        let mut outbox = Outbox::open(dir.path(), Default::default()).unwrap();
        assert!(lock(&mut outbox).history().unwrap().has(JobId([2; 32])));
        assert!(spares.names().unwrap().is_empty());
    }
}

/// Not every file system on Windows can replace a file that is open.
#[cfg(unix)]
#[test]
fn a_segment_that_is_replaced_during_a_turn_loses_no_request() {
    let (dir, path, bytes) = filled(&[request(1)]);
    let mut outbox = Outbox::open(dir.path(), Default::default()).unwrap();
    let mut held = lock(&mut outbox);
    sealrun_storage::replace_file(&path, &bytes).unwrap();
    [2, 3].into_iter().for_each(|number| held.append(&[request(number)]).unwrap());
    drop(held);
    assert_eq!(read(&dir).unwrap(), [1, 2, 3].map(request));
    assert!(!path.exists(), "it is outgrown");
}

#[test]
fn handles_take_turns_and_see_each_other_across_a_roll() {
    let dir = TempDir::new().unwrap();
    let [mut one, mut other] =
        [(); 2].map(|()| Outbox::open(dir.path(), Default::default()).unwrap());
    let mut held = lock(&mut one);
    held.append(&[request(1), request(2)]).unwrap();
    assert!(other.lock(false).unwrap().is_none());
    drop(held);
    assert_eq!(lock(&mut other).news, [request(1), request(2)]);
    lock(&mut one).roll(Framed(segment::frames(&[request(2)])), &[]).unwrap();
    let mut held = lock(&mut other);
    assert!(held.moved && !held.has(JobId([1; 32])));
    held.append(&[request(3)]).unwrap();
    drop(held);
    assert_eq!(lock(&mut one).news, [request(2), request(3)]);
}

#[test]
fn a_forked_child_keeps_no_lock_on_an_old_segment() {
    let dir = TempDir::new().unwrap();
    let [mut parent, mut roller, mut late] =
        [(); 3].map(|()| Outbox::open(dir.path(), Default::default()).unwrap());
    let inherited = fs::File::create(dir.path().join(locks::own(parent.writer))).unwrap();
    parent.standby.file = Box::new(inherited.try_clone().unwrap());
    lock(&mut roller).roll(Framed::default(), &[]).unwrap();
    drop(lock(&mut parent));
    assert!(late.lock(false).unwrap().is_some());
}

#[test]
fn a_roll_syncs_the_statements_that_it_leaves_behind() {
    let (dir, ..) = filled(&[request(1)]);
    let mut outbox = Outbox::open(dir.path(), Default::default()).unwrap();
    let mut locked = lock(&mut outbox);
    locked.append(&[statement(1)]).unwrap();
    locked.roll(Framed::default(), &[]).unwrap();
    assert!(SYNCED.take().contains(&fs::read(segment_path(dir.path(), 1)).unwrap()));
}

#[test]
fn a_roll_that_died_half_way_leaves_the_segment_in_use() {
    let (dir, ..) = filled(&[request(1)]);
    let segment = Segment::edit(&folder(&dir), &name(dir.path(), 1)).unwrap();
    segment.set_header(Header { closed: true, ..segment.header().unwrap() }).unwrap();
    lock(&mut Outbox::open(dir.path(), Default::default()).unwrap()).append(&[request(2)]).unwrap();
    assert_eq!(read(&dir).unwrap(), [request(1), request(2)]);
}

#[test]
fn history_finds_jobs_with_a_good_a_bad_or_no_index() {
    let (dir, ..) = filled(&[request(1), request(2), statement(1)]);
    lock(&mut Outbox::open(dir.path(), Default::default()).unwrap())
        .roll(Framed::default(), &[])
        .unwrap();
    let index = fs::read_dir(dir.path().join("indexes")).unwrap().next().unwrap().unwrap().path();
    let spoil = || fs::write(&index, b"\x01 not what was written").unwrap();
    let changes: [&dyn Fn(); 3] = [&|| (), &spoil, &|| fs::remove_file(&index).unwrap()];
    for change in changes {
        change();
        let history = History::open(&folder(&dir), &name(dir.path(), 2), None).unwrap();
        let (job, intent) = (Hash([1; 32]), Hash([!2; 32]));
        assert_eq!(history.records(&(job..=job)).unwrap(), [request(1), statement(1)]);
        assert_eq!(Vec::from_iter(history.find(&(intent..=intent)).unwrap()), [JobId([2; 32])]);
    }
}

#[test]
fn history_answers_alike_before_and_after_it_merges_its_indexes() {
    let dir = TempDir::new().unwrap();
    let mut outbox = Outbox::open(dir.path(), Default::default()).unwrap();
    let kinds = [request, statement, statement];
    for kind in kinds {
        let mut locked = lock(&mut outbox);
        locked.append(&Vec::from_iter((0..100).map(kind))).unwrap();
        locked.roll(Framed::default(), &[]).unwrap();
    }
    let mut locked = lock(&mut outbox);
    let history = locked.history().unwrap();
    // The first few searches go through each index, and the rest through the merged one.
    for number in 0..100 {
        let (id, intent) = (Hash([number; 32]), Hash([!number; 32]));
        assert_eq!(history.records(&(id..=id)).unwrap(), kinds.map(|kind| kind(number)));
        assert_eq!(history.records(&(intent..=intent)).unwrap(), [request(number)]);
        assert!(history.has(JobId(id.0)) && !history.has(JobId([120; 32])));
    }
    let range = Hash([7; 32])..=Hash([8; 32]);
    let oldest_first = kinds.map(|kind| [kind(7), kind(8)]);
    assert_eq!(history.records(&range).unwrap(), oldest_first.as_flattened());
}

#[test]
fn no_job_is_forgotten_however_old_and_far_behind() {
    let ended = |number: u8, facts: &[Fact]| {
        let (job, output) = (JobId([number; 32]), Some(Payload::Inline(vec![number])));
        let verdict =
            Verdict::Ended(Outcome { output, ..Outcome::new(State::Succeeded, Some(true)) });
        let body = codec::encode(&Statement { job, time_ms: 1, verdict });
        let found = Fact::Found(Address::default(), Some(number.to_string()));
        let all = [&[found], facts, &[Fact::Statement(Signed { body, ..signed(0) })]].concat();
        Vec::from_iter(all.into_iter().map(|fact| Record::Job(job, fact)))
    };
    let dir = TempDir::new().unwrap();
    let mut outbox = Outbox::open(dir.path(), Default::default()).unwrap();
    let old = [ended(1, &[Fact::Shown]), ended(2, &[]), ended(3, &[Fact::Shown, Fact::Saved])];
    let old = [old.concat(), vec![request(4), statement(4)]].concat();
    for records in [&old[..], &[], &[]] {
        let mut locked = lock(&mut outbox);
        locked.append(records).unwrap();
        locked.roll(Framed::default(), &[]).unwrap();
    }
    file(&dir, 1).set_modified(std::time::UNIX_EPOCH).unwrap();
    file(&dir, 2).set_len(300 << 20).unwrap();
    lock(&mut outbox).roll(Framed::default(), &[]).unwrap();
    let mut locked = lock(&mut outbox);
    let (history, intent) = (locked.history().unwrap(), Hash([!4; 32]));
    assert_eq!(history.records(&(Hash([1; 32])..=Hash([4; 32]))).unwrap(), old);
    assert_eq!(history.records(&(intent..=intent)).unwrap(), [request(4)]);
}

#[test]
fn a_look_needs_no_lock_and_sees_no_request_that_may_be_taken_back() {
    let dir = TempDir::new().unwrap();
    let [mut writer, mut reader] =
        [(); 2].map(|()| Outbox::open(dir.path(), Default::default()).unwrap());
    let mut held = lock(&mut writer);
    held.append(&[request(1)]).unwrap();
    let end = held.bytes();
    let (unsynced, file) =
        (segment::frames(&[statement(1), request(2)]), &held.outbox.segment.file);
    file.write(end, &unsynced, Access::Cached).unwrap();
    let view = reader.look().unwrap();
    assert_eq!(
        (view.is_held, &*view.news, &*view.tail),
        (false, &[request(1)][..], &[statement(1)][..])
    );
    drop(view);

    // That write fails and is undone, and others take its place.
    file.resize(end).unwrap();
    held.append(&[request(3)]).unwrap();
    held.roll(Framed(segment::frames(&[request(3)])), &[]).unwrap();
    let held = lock(&mut writer);
    let view = reader.look().unwrap();
    assert_eq!((view.is_held, view.moved, view.has_gap), (false, true, false));
    assert_eq!(view.news, [request(3), request(3)]);
    drop((view, held));
    let view = reader.look().unwrap();
    assert!(view.is_held && view.news.is_empty());
}

#[test]
fn a_look_reads_what_is_settled_while_a_writer_is_suspended_in_its_second_sync() {
    let dir = TempDir::new().unwrap();
    let [mut writer, mut reader] =
        [(); 2].map(|()| Outbox::open(dir.path(), Default::default()).unwrap());
    let mut held = lock(&mut writer);
    held.append(&[request(1)]).unwrap();
    let (open, unsure) = (held.outbox.segment.header().unwrap(), segment::frames(&[request(2)]));
    assert!(held.outbox.last_open(Header { closed: true, ..open }).is_none(), "the note is gone");

    let synced = open.synced + unsure.len() as u64;
    held.outbox.segment.file.write(open.synced, &unsure, Access::Cached).unwrap();
    held.outbox.note_settled(open, synced);
    held.outbox.segment.set_header(Header { synced, closed: true }).unwrap();
    let view = reader.look().unwrap();
    assert_eq!((view.is_held, &*view.news, &*view.tail), (false, &[request(1)][..], &[][..]));
    drop((view, held));
    assert_eq!(reader.look().unwrap().news, [request(2)]);
}

#[test]
fn the_lock_is_not_on_the_file_that_a_forked_child_would_share() {
    let dir = TempDir::new().unwrap();
    let mut outbox = Outbox::open(dir.path(), Default::default()).unwrap();
    let held = lock(&mut outbox);
    assert!(!held.outbox.standby.file.lock(false).unwrap());
}
