//! The rows of the recovery table that concern the worker's own disk.

use crate::world::{SECOND, World};
use proptest::prelude::*;
use sealrun_journal::{Error, Journal, Phase, Repair, Settings};
use sealrun_protocol::{Identity, Now, Rng, limits::MAX_ENTRY_PAYLOAD_BYTES, mirror::Entry};
use sealrun_storage::{Disk, fake::FakeDisk};
use std::sync::{Arc, LazyLock};

const FIRST_SEGMENT: &str = "000000000000.log";

fn with_entries(count: usize, bytes: usize) -> (World, Vec<String>) {
    let mut world = World::running(3);
    let payloads: Vec<String> = (0..count).map(|index| format!("{index:bytes$}")).collect();
    payloads.iter().for_each(|payload| _ = world.commit(0, payload.as_bytes()));
    (world, payloads)
}

fn restart_after(world: &mut World, damage: impl FnOnce(&mut FakeDisk)) -> Option<Repair> {
    world.cut_power(0, 0);
    damage(&mut world.copies[0].disk);
    world.lead(0);
    world.journal(0).status().repair
}

#[test]
fn a_clean_log_is_kept_whole() {
    let (mut world, payloads) = with_entries(40, 3000);
    let epoch = world.journal(0).epoch();
    assert_eq!(restart_after(&mut world, |_| {}), None);
    assert_eq!((world.payloads(0), world.journal(0).epoch()), (payloads, epoch));
    assert_eq!(world.journal(0).read(1).unwrap(), None);
}

#[test]
fn a_torn_tail_is_cut_off() {
    let (mut world, payloads) = with_entries(3, 100);
    world.confine(0, &[]);
    world.write(0, &[7; 100]);
    world.run_for(SECOND);
    world.cuts.clear();
    let repair =
        restart_after(&mut world, |disk| disk.edit(FIRST_SEGMENT, |b| b.truncate(b.len() - 50)));
    assert!(matches!(repair, Some(Repair::TornTail { .. })), "{repair:?}");
    assert_eq!(world.payloads(0), payloads);
}

#[test]
fn unsynced_writes_that_land_out_of_order_are_a_torn_tail() {
    let mut torn = 0;
    for seed in 0..12 {
        let (mut world, payloads) = with_entries(2, 100);
        world.confine(0, &[]);
        (0..8).for_each(|_| _ = world.write(0, &[7; 9000]));
        world.cut_power(0, seed);
        world.cuts.clear();
        world.lead(0);
        let repair = world.journal(0).status().repair;
        assert!(!matches!(repair, Some(Repair::Damage { .. })), "seed {seed}");
        assert!(world.payloads(0).starts_with(&payloads));
        torn += usize::from(repair.is_some());
    }
    assert!(torn > 0);
}

#[test]
fn damage_in_the_middle_is_named_and_mended_from_mirrors() {
    let (mut world, payloads) = with_entries(10, 1000);
    let repair = restart_after(&mut world, |disk| disk.edit(FIRST_SEGMENT, |b| b[8000] ^= 1));
    assert!(matches!(repair, Some(Repair::Damage { intact_through: 1..10 })), "{repair:?}");
    assert_eq!(world.payloads(0), payloads);
}

#[test]
fn damage_to_the_last_entry_looks_torn_and_is_mended_all_the_same() {
    let (mut world, payloads) = with_entries(3, 100);
    let flip = |bytes: &mut Vec<u8>| *bytes.last_mut().unwrap() ^= 1;
    let repair = restart_after(&mut world, |disk| disk.edit(FIRST_SEGMENT, flip));
    assert!(matches!(repair, Some(Repair::TornTail { .. })), "{repair:?}");
    assert_eq!(world.payloads(0), payloads);
}

#[test]
fn an_unreadable_sector_is_damage() {
    let (mut world, payloads) = with_entries(10, 1000);
    let repair = restart_after(&mut world, |disk| disk.spoil_sector(FIRST_SEGMENT, 8192));
    assert!(matches!(repair, Some(Repair::Damage { intact_through: 1..10 })), "{repair:?}");
    assert_eq!(world.payloads(0), payloads);
}

#[test]
fn an_entry_that_a_failed_sync_left_only_in_memory_is_written_again() {
    let (mut world, _) = with_entries(3, 100);
    world.copies[0].disk.fail_next_sync();
    world.write(0, &[7; 100]);
    let mut disk = world.copies[0].disk.clone();
    assert!(disk.sync_now().is_err());
    disk.kill(1);
    let (settings, identity) = (Settings::default(), world.identity.clone());
    Journal::open(disk.clone(), identity, settings, Rng::seeded(1), Now::default()).unwrap();
    let shown = disk.read(FIRST_SEGMENT).unwrap();
    disk.power_loss(0);
    assert!(disk.read(FIRST_SEGMENT).unwrap() == shown);
}

#[test]
fn a_missing_segment_is_damage() {
    for missing in [FIRST_SEGMENT, "000000000001.log"] {
        let (mut world, payloads) = with_entries(40, 3000);
        let repair = restart_after(&mut world, |disk| disk.remove(missing).unwrap());
        assert!(matches!(repair, Some(Repair::Damage { .. })), "{repair:?}");
        assert_eq!(world.payloads(0), payloads);
    }
}

#[test]
fn damaged_marks_are_named_and_rebuilt() {
    let (mut world, payloads) = with_entries(3, 100);
    let repair = restart_after(&mut world, |disk| disk.edit("marks", |bytes| bytes[2] ^= 1));
    assert!(matches!(repair, Some(Repair::Damage { .. })), "{repair:?}");
    assert_eq!(world.payloads(0), payloads);
    assert_eq!(restart_after(&mut world, |_| {}), None);
}

#[test]
fn earlier_marks_are_raised_at_opening_and_later_ones_stop_the_worker() {
    let identity = Arc::new(Identity::generate(&mut Rng::seeded(1)));
    let mut disk = FakeDisk::new();
    let mut open_from = |version| {
        // Term 7, not fenced, and nothing held.
        let mut marks = vec![version, 0x83, 7, 0xf4, 0x82, 0, 0];
        marks.extend(crc32fast::hash(&marks).to_be_bytes());
        disk.replace("marks", &marks).unwrap();
        let (settings, rng) = (Settings::default(), Rng::seeded(1));
        let opened = Journal::open(disk.clone(), identity.clone(), settings, rng, Now::default());
        disk.power_loss(0);
        let marks = disk.read("marks").unwrap();
        (opened.err(), marks[0], marks[2])
    };
    assert!(matches!(open_from(1), (None, 8, 7)));
    assert!(matches!(open_from(2), (None, 8, 7)));
    assert!(matches!(open_from(4), (None, 8, 7)));
    assert!(matches!(open_from(5), (None, 8, 7)));
    assert!(matches!(open_from(6), (None, 8, 7)));
    assert!(matches!(open_from(7), (None, 8, 7)));
    assert!(matches!(open_from(9), (Some(Error::Version(9)), 9, 7)));
}

#[test]
fn a_damaged_disk_never_takes_silence_for_an_empty_history() {
    let (mut world, payloads) = with_entries(3, 100);
    let stranger = world.add_node();
    let other = world.add_node();
    world.cut_power(0, 0);
    world.copies[0].disk.edit(FIRST_SEGMENT, |bytes| bytes[10] ^= 1);
    world.wipe_node(0);
    world.wipe_node(1);
    world.confine(0, &[0, 1, stranger, other]);
    for _ in 0..2 {
        world.start(0);
        world.run_for(600 * SECOND);
        assert_eq!(world.phase(0), Some(Phase::Starting));
        world.cut_power(0, 0);
    }
    world.cuts.clear();
    world.lead(0);
    assert_eq!(world.payloads(0), payloads);
}

#[test]
fn damage_found_by_a_read_is_an_error() {
    let (mut world, _) = with_entries(3, 100);
    world.copies[0].disk.edit(FIRST_SEGMENT, |bytes| *bytes.last_mut().unwrap() ^= 1);
    assert!(matches!(world.journal(0).read(4), Err(Error::Damaged(4))));
    assert!(matches!(world.journal(0).replay(|_, _| {}), Err(Error::Damaged(4))));
    assert!(matches!(world.journal(0).read(5), Err(Error::NotHeld(5))));
}

#[test]
fn another_workers_journal_is_refused_and_left_alone() {
    let (world, _) = with_entries(3, 100);
    let (disk, mut rng) = (world.copies[0].disk.copy(), Rng::seeded(99));
    let (before, stranger) = (disk.used_bytes(), Arc::new(Identity::generate(&mut rng)));
    let opened = Journal::open(disk.clone(), stranger, Settings::default(), rng, Now::default());
    assert!(matches!(opened, Err(Error::WrongKey)));
    assert_eq!(disk.used_bytes(), before);
}

#[test]
fn payloads_are_sealed_on_every_disk() {
    let mut world = World::running(1);
    world.commit(0, b"patient 4711");
    for mut disk in [world.copies[0].disk.copy(), world.nodes[0].disk.copy()] {
        for name in disk.list().unwrap() {
            assert!(!disk.read(&name).unwrap().windows(7).any(|window| window == b"patient"));
        }
    }
}

#[test]
fn a_failed_sync_is_fatal_and_commits_nothing() {
    let mut world = World::running(3);
    world.copies[0].disk.fail_next_sync();
    let (seq, now) = (world.write(0, b"started"), world.time());
    world.copies[0].disk.finish_syncs();
    for _ in 0..2 {
        assert!(matches!(world.journal(0).handle_synced(now), Err(Error::Disk(_))));
        assert!(world.journal(0).committed() < seq);
    }
}

#[test]
fn a_full_disk_spends_its_reserve_then_holds_entries_until_there_is_room() {
    let mut world = World::running(3);
    assert!(world.journal(0).has_room());
    let disk = world.copies[0].disk.clone();
    disk.set_capacity(Some(disk.used_bytes()));
    assert!(!world.journal(0).has_room());
    world.commit(0, &[1; 20_000]);
    world.cut_power(0, 0);
    world.lead(0);

    let held = [world.write(0, &[2; 100_000]), world.write(0, b"behind it")];
    world.run_for(10 * SECOND);
    assert!(world.journal(0).committed() < held[0]);
    assert_eq!(world.journal(0).read(held[0]).unwrap(), Some(vec![2; 100_000]));
    assert_eq!(world.journal(0).status().waiting_for.unwrap(), "space on the worker's disk");

    disk.set_capacity(None);
    world.run_until("room", |w| w.journal(0).committed() >= held[1] && w.journal(0).has_room());
    assert_eq!(restart_after(&mut world, |_| {}), None);
    assert_eq!(world.payloads(0).len(), 3);
}

#[test]
fn trimming_takes_effect_on_commit_and_levels_off_every_disk() {
    let mut world = World::running(3);
    let mut sizes = Vec::new();
    for _ in 0..12 {
        let kept = world.commit(0, b"still live");
        (0..5).for_each(|_| _ = world.commit(0, &[0; 2000]));
        world.journal(0).trim(kept).unwrap();
        assert!(world.journal(0).first_seq() < kept);
        world.run_for(SECOND);
        assert_eq!(world.journal(0).first_seq(), kept);
        sizes.push((world.copies[0].disk.used_bytes(), world.entries_on(0)));
    }
    assert!(sizes[11].0 < sizes[2].0 + 100 && sizes[11].1 == 7, "{sizes:?}");
    restart_after(&mut world, |_| {});
    assert_eq!(world.payloads(0).len(), 6);
}

#[test]
fn the_largest_entry_fits_everywhere_and_a_larger_one_is_refused() {
    let mut world = World::running(3);
    world.commit(0, &vec![b'x'; MAX_ENTRY_PAYLOAD_BYTES]);
    let refused = world.journal(0).append(&vec![0; MAX_ENTRY_PAYLOAD_BYTES + 1]);
    assert!(matches!(refused, Err(Error::TooLarge(_))));
    world.restore(0, &FakeDisk::new());
    world.lead(0);
    assert_eq!(world.payloads(0)[0].len(), MAX_ENTRY_PAYLOAD_BYTES);
}

static SAMPLE: LazyLock<(FakeDisk, Arc<Identity>, Vec<String>)> = LazyLock::new(|| {
    let (world, payloads) = with_entries(30, 2500);
    (world.copies[0].disk.copy(), world.identity, payloads)
});

proptest! {
    #[test]
    fn whatever_is_done_to_a_segment_only_a_true_prefix_is_read(
        file in 0..3usize,
        at in any::<prop::sample::Index>(),
        removed in 0..5000usize,
        inserted in prop::collection::vec(any::<u8>(), 0..200),
    ) {
        let (disk, identity, payloads) = &*SAMPLE;
        let disk = disk.copy();
        disk.edit(&format!("{file:012}.log"), |bytes| {
            let start = at.index(bytes.len());
            bytes.splice(start..(start + removed).min(bytes.len()), inserted.clone());
        });
        let settings = Settings { reserve_bytes: 0, ..Settings::default() };
        let mut journal = Journal::open(disk, identity.clone(), settings, Rng::seeded(0), Now::default())?;
        let mut read = Vec::new();
        journal.replay(|_, payload| read.push(String::from_utf8_lossy(payload).into_owned()))?;
        prop_assert!(payloads.starts_with(&read));
        let named = matches!(journal.status().repair, Some(Repair::Damage { .. }));
        prop_assert!(named || read.len() == payloads.len() || file == 2);
    }
}

/// Fuzzing found that the frame after such a one, in its segment or the next, overflowed.
#[test]
fn the_largest_sequence_number_under_a_good_checksum_is_damage() {
    const SEQ_AT: usize = 17 + 13;
    for alone_in_its_segment in [false, true] {
        let (mut world, payloads) = with_entries(40, 3000);
        let repair = restart_after(&mut world, |disk| {
            disk.edit("000000000001.log", |bytes| {
                let end = 17 + Entry::parse(&bytes[17..]).unwrap().0.bytes.len();
                bytes[SEQ_AT..SEQ_AT + 8].fill(0xff);
                let crc = crc32fast::hash(&bytes[8..end]);
                bytes[4..8].copy_from_slice(&crc.to_be_bytes());
                bytes.truncate(if alone_in_its_segment { end } else { bytes.len() });
            })
        });
        assert!(matches!(repair, Some(Repair::Damage { .. })), "{repair:?}");
        assert_eq!(world.payloads(0), payloads);
    }
}
