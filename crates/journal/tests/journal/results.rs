//! Small results, which outlast the entries that brought them.

use crate::world::{SECOND, World};
use sealrun_journal::{Attached, Attachments, Phase, Repair};
use sealrun_parcel::{Parcel, Part};
use sealrun_protocol::mirror::{Entry, MirrorCall, MirrorReply, ToMirror};
use sealrun_storage::{Disk, fake::FakeDisk};

pub const BYTES: usize = 40_000;
pub const COUNT: u8 = 20;

pub fn result(number: u8) -> Vec<u8> {
    vec![number | 0x80; BYTES]
}

pub fn commit(world: &mut World, results: Vec<Attached>) -> u64 {
    let attachments = Attachments { results, ..Attachments::default() };
    let seq = world.journal(0).append_with(b"payload", attachments).unwrap();
    world.commit(0, b"");
    seq
}

pub fn with_results(nodes: usize) -> (World, Vec<u64>) {
    let mut world = World::running(nodes);
    let seqs = (0..COUNT).map(|it| commit(&mut world, vec![Attached::New(result(it))])).collect();
    world.run_for(2 * SECOND);
    (world, seqs)
}

/// Names the results of these entries again, and trims all that came before.
pub fn carry(world: &mut World, seqs: &[u64]) -> Vec<u64> {
    let again = Vec::from_iter(seqs.iter().map(|&it| commit(world, vec![Attached::Kept(it, 0)])));
    world.journal(0).trim(again[0]).unwrap();
    world.commit(0, b"");
    world.run_for(60 * SECOND);
    assert_eq!(world.journal(0).first_seq(), again[0]);
    // The world leaves the mirrors' maintenance out.
    for _ in 0..10 {
        let now = world.time();
        world.nodes.iter_mut().for_each(|node| node.mirror.handle_timeout(now).unwrap());
        world.run_for(SECOND);
    }
    again
}

pub fn results(world: &mut World, seqs: &[u64]) -> Vec<Option<Vec<u8>>> {
    seqs.iter().map(|&seq| world.journal(0).result(seq, 0).unwrap()).collect()
}

pub fn all() -> Vec<Option<Vec<u8>>> {
    (0..COUNT).map(|number| Some(result(number))).collect()
}

fn disks(world: &World) -> Vec<FakeDisk> {
    let nodes = world.nodes.iter().map(|node| node.disk.clone());
    nodes.chain([world.copies[0].disk.clone()]).collect()
}

/// How many of the disks have any of the result's bytes.
pub fn copies_of(world: &World, number: u8) -> usize {
    let has = |mut disk: FakeDisk| {
        let mut files = disk.list().unwrap().into_iter().map(|name| disk.read(&name).unwrap());
        files.any(|bytes| bytes.windows(32).any(|part| *part == [number | 0x80; 32]))
    };
    disks(world).into_iter().filter(|disk| has(disk.clone())).count()
}

pub fn rebuild(world: &mut World) {
    world.restore(0, &FakeDisk::new());
    world.lead(0);
}

#[test]
fn a_trim_copies_no_result_and_frees_those_that_are_not_named_again() {
    let (mut world, mut seqs) = with_results(3);
    let used = |world: &World| Vec::from_iter(disks(world).iter().map(FakeDisk::used_bytes));
    let (before, sent, bytes) = (used(&world), world.uplink_results, world.uplink_bytes);
    for _ in 0..3 {
        seqs = carry(&mut world, &seqs);
    }
    assert_eq!(world.uplink_results, sent, "no result is sent again");
    // Each carry has 42 entries, which the witness is sent apart from the others.
    let signatures = 3 * 42 * 2 * Entry::SIGNATURE_BYTES;
    assert!(world.uplink_bytes - bytes < 50_000 + signatures, "{}", world.uplink_bytes - bytes);
    assert!(used(&world).iter().zip(&before).all(|(now, before)| *now < before + BYTES as u64));
    world.cut_power(0, 0);
    world.lead(0);
    assert_eq!((results(&mut world, &seqs), world.journal(0).status().repair), (all(), None));

    carry(&mut world, &seqs[..1]);
    assert_eq!([0, 1].map(|number| copies_of(&world, number)), [3, 0]);
    assert!(used(&world).iter().all(|now| *now < 64 * 1024 + 4 * BYTES as u64));
}

#[test]
fn a_new_member_and_a_rebuilt_worker_get_the_results_whose_entries_are_gone() {
    let (mut world, seqs) = with_results(3);
    let seqs = carry(&mut world, &seqs);
    for node in 0..3 {
        world.wipe_node(node);
        world.run_for(60 * SECOND);
    }
    rebuild(&mut world);
    assert_eq!(results(&mut world, &seqs), all());
}

#[test]
fn a_mirror_that_was_away_during_a_trim_is_sent_what_it_lacks() {
    for comes_back_to in [0, COUNT as usize / 2] {
        let (mut world, seqs) = with_results(3);
        let mut again = Vec::new();
        for (index, &seq) in seqs.iter().enumerate() {
            world.nodes[0].up = index < comes_back_to;
            again.push(commit(&mut world, vec![Attached::Kept(seq, 0)]));
        }
        world.journal(0).trim(again[0]).unwrap();
        world.commit(0, b"");
        world.nodes[0].up = true;
        world.run_for(60 * SECOND);
        assert!(copies_of(&world, COUNT - 1) >= 3);
        assert!(world.journal(0).status().mirrors.iter().all(|mirror| mirror.lag == 0));
    }
}

#[test]
fn a_released_result_leaves_every_disk_whenever_the_power_is_cut() {
    for (steps, is_carried) in (0..12).flat_map(|steps| [(steps, false), (steps, true)]) {
        let (mut world, seqs) = with_results(3);
        let seqs = if is_carried { carry(&mut world, &seqs) } else { seqs };
        world.journal(0).release(seqs[3], 0);
        world.run_for(steps * SECOND / 2000);
        world.cut_power(0, steps.into());
        world.lead(0);
        assert!(!matches!(world.journal(0).status().repair, Some(Repair::Damage { .. })));
        world.journal(0).release(seqs[3], 0);
        world.run_for(SECOND);
        assert_eq!([3, 4].map(|number| copies_of(&world, number)), [0, 3]);

        world.wipe_node(0);
        world.run_for(60 * SECOND);
        rebuild(&mut world);
        let mut expected = all();
        expected[3] = None;
        assert_eq!(results(&mut world, &seqs), expected);
    }
}

#[test]
fn a_damaged_result_is_fetched_again() {
    let (mut world, seqs) = with_results(3);
    let seqs = carry(&mut world, &seqs);
    world.cut_power(0, 0);
    world.copies[0].disk.edit("000000000000.log", |bytes| {
        let at = bytes.iter().rposition(|&byte| byte == 0x80).unwrap();
        bytes[at] ^= 1;
    });
    world.lead(0);
    assert!(matches!(world.journal(0).status().repair, Some(Repair::Damage { .. })));
    assert_eq!(results(&mut world, &seqs), all());
}

#[test]
fn a_mirror_cannot_pass_off_a_result_as_released_or_alter_it() {
    let other = result(9);
    for lie in [Part::Released([7; 16]), Part::Kept(1), Part::Bytes(&other)] {
        let mut world = World::running(1);
        commit(&mut world, vec![Attached::New(result(0))]);
        let (reply, log) = world.call(0, ToMirror::Read(1, None));
        let (mut rest, mut data) = (&log[..], Vec::new());
        while let Some((mut parcel, after)) = Parcel::parse(rest) {
            parcel.parts.fill(lie);
            parcel.write(&mut data);
            rest = after;
        }
        world.corrupt(0, move |MirrorCall(call, _)| {
            (MirrorReply { call, ..reply.clone() }, data.clone())
        });
        world.restore(0, &FakeDisk::new());
        world.start(0);
        world.run_for(60 * SECOND);
        assert_eq!((world.phase(0), world.journal(0).last_seq()), (Some(Phase::Starting), 1));
    }
}
