use crate::rig::{Chain, Rig, append, ballot, small};
use sealrun_mirror::Settings;
use sealrun_protocol::mirror::{Answer, ToMirror};
use std::time::Duration;

const HOUR: Duration = Duration::from_secs(3600);

/// Appends one entry at a time, and returns how many were taken before a refusal.
fn fill(rig: &mut Rig, chain: &Chain) -> usize {
    let is_refused =
        |&seq: &usize| rig.call(0, append(1, false), &chain.data(seq, seq)) == Answer::Full;
    (1..=chain.0.len()).find(is_refused).expect("a refusal") - 1
}

#[test]
fn a_quota_refuses_only_its_own_worker_until_it_trims() {
    let mut rig = Rig::new(Settings { quota_bytes: 10_000, ..small() });
    let chain = Chain::default().grown(1, 30, 900);
    let taken = fill(&mut rig, &chain);
    assert_eq!(taken, 19, "records of 1,008 bytes, up to twice the quota");
    assert!(rig.state(0).short_of_space && !rig.state(1).short_of_space);
    assert_eq!([0, 1].map(|it| rig.state(it).is_nearly_full), [Some(true), None]);
    assert_eq!(rig.call(1, append(1, false), &chain.data(1, 5)), Answer::Appended(chain.at(5)));
    rig.call(0, ToMirror::Trim(ballot(1), chain.at(taken)), &[]);
    assert_eq!(rig.call(0, append(1, false), &chain.data(20, 22)), Answer::Appended(chain.at(22)));
    assert!(!rig.state(0).short_of_space);
    rig.mirror.set_over_quota([rig.address(0)]);
    assert!(rig.state(0).short_of_space && rig.state(0).is_nearly_full.is_none());
}

#[test]
fn a_full_disk_refuses_deletes_nothing_and_resumes() {
    let (mut rig, chain) = (Rig::new(small()), Chain::default().grown(1, 100, 900));
    rig.disk.set_capacity(Some(60_000));
    rig.pass(HOUR).unwrap();
    let taken = fill(&mut rig, &chain);
    rig.disk.set_capacity(Some(0));
    rig.disk.kill(0);
    rig.reopen().unwrap();
    rig.pass(HOUR).unwrap();
    assert_eq!(rig.read_all(0).unwrap(), chain.data(1, taken));
    rig.disk.set_capacity(None);
    assert_eq!(rig.call(0, append(1, false), &chain.data(1, 100)), Answer::Appended(chain.at(100)));
}

#[test]
fn a_disk_that_others_fill_holds_the_reply_until_there_is_room() {
    let (mut rig, chain) = (Rig::new(small()), Chain::default().grown(1, 9, 900));
    rig.disk.set_capacity(Some(rig.disk.used_bytes() + 2000));
    rig.send(0, append(1, false), &chain.data(1, 9)).unwrap();
    rig.pass(Duration::from_secs(30)).unwrap();
    assert_eq!(rig.call(1, append(1, false), &chain.data(1, 1)), Answer::Full);
    rig.disk.set_capacity(None);
    rig.pass(Duration::from_secs(1)).unwrap();
    assert_eq!(rig.reply(0).unwrap().0.answer, Answer::Appended(chain.at(9)));
    rig.disk.power_loss(0);
    rig.reopen().unwrap();
    assert_eq!(rig.read_all(0).unwrap(), chain.data(1, 9));
}

#[test]
fn space_comes_back_although_another_worker_pins_every_segment() {
    assert!(
        pinned_by_entries_of(28).0 < 200 * 1024,
        "each record that stays pins two sectors at most"
    );
    let (used, live) = pinned_by_entries_of(256);
    assert!(used < 3 * live, "{used} {live}");
}

/// The bytes that are used and that are live, once the busy worker has trimmed its log.
fn pinned_by_entries_of(bytes: usize) -> (u64, u64) {
    let mut rig = Rig::new(small());
    let (busy, quiet) =
        (Chain::default().grown(1, 200, 4000), Chain::default().grown(1, 200, bytes));
    for seq in 1..=200 {
        rig.call(0, append(1, false), &busy.data(seq, seq));
        rig.call(1, append(1, false), &quiet.data(seq, seq));
    }
    rig.call(0, ToMirror::Trim(ballot(1), busy.at(200)), &[]);
    rig.pass(HOUR).unwrap();
    let sizes = (rig.disk.used_bytes(), rig.mirror.stats().live_bytes);
    rig.disk.power_loss(0);
    rig.reopen().unwrap();
    assert_eq!(rig.read_all(1).unwrap(), quiet.data(1, 200));
    sizes
}

#[test]
fn a_log_is_kept_however_long_its_worker_is_gone() {
    let mut rig = Rig::new(Settings { maintenance_interval: 12 * HOUR, ..small() });
    let chain = Chain::default().grown(4, 2, 50);
    rig.call(0, append(4, false), &chain.data(1, 2));
    rig.now.wall_ms += 1 << 40;
    for _ in 0..2 {
        rig.pass(200 * 24 * HOUR).unwrap();
        rig.disk.kill(0);
        rig.reopen().unwrap();
    }
    assert_eq!((rig.state(0).ballot, rig.state(0).last), (ballot(4), chain.at(2)));
}

#[test]
fn entries_that_free_room_go_a_little_past_a_full_disk_and_a_full_quota() {
    let frees =
        ToMirror::Append { ballot: ballot(1), restart: false, frees: true, backed_from: None };
    let settings = Settings { min_free_bytes: 4 << 20, ..small() };
    for quota_bytes in [100_000, settings.quota_bytes] {
        let mut rig = Rig::new(Settings { quota_bytes, ..settings.clone() });
        let chain = Chain::default().grown(1, 200, 10_000);
        (1..=19).for_each(|seq| _ = rig.call(0, append(1, false), &chain.data(seq, seq)));
        if quota_bytes > 100_000 {
            rig.disk.set_capacity(Some(rig.disk.used_bytes()));
        }
        rig.pass(HOUR).unwrap();
        assert_eq!(rig.call(0, append(1, false), &chain.data(20, 20)), Answer::Full);
        let is_refused =
            |&seq: &usize| rig.call(0, frees.clone(), &chain.data(seq, seq)) == Answer::Full;
        let last = (20..200).find(is_refused).expect("a refusal") - 1;
        assert!(last > 20, "{last}");

        let before = rig.disk.used_bytes();
        assert_eq!(rig.call(0, ToMirror::Trim(ballot(1), chain.at(last)), &[]), Answer::Done);
        rig.pass(HOUR).unwrap();
        assert!(rig.disk.used_bytes() < before - 100_000);
    }
}
