use super::*;
use crate::{Hash, Identity, Rng};
use std::collections::BTreeSet;

/// A node for each letter, which is its zone unless it is `-`.
fn cluster(zones: &str, sizes: &[u64]) -> Vec<MirrorInfo> {
    let mut rng = Rng::seeded(1);
    let nodes = zones.chars().zip(sizes.iter().cycle()).enumerate();
    Vec::from_iter(nodes.map(|(index, (zone, &size))| MirrorInfo {
        node: format!("n{index}"),
        keys: Some(Identity::generate(&mut rng).public().clone()),
        up: true,
        zone: (zone != '-').then(|| zone.into()),
        space: Some(Space { size, used: 0 }),
        ..MirrorInfo::default()
    }))
}

fn mirrors(list: &[MirrorInfo]) -> Vec<Address> {
    list.iter().map(|it| it.keys.as_ref().unwrap().address()).collect()
}

fn worker(number: usize) -> Address {
    Address(Hash::of(&number.to_le_bytes()).0)
}

fn first_set(number: usize, list: &[MirrorInfo]) -> Vec<Address> {
    Ranking::new(worker(number), list).found(REPLICATION_FACTOR, |_| Some(()))
}

/// Where the moves end, and how many they were.
fn settle(number: usize, list: &[MirrorInfo], mut set: Vec<Address>) -> (BTreeSet<Address>, usize) {
    let ranking = Ranking::new(worker(number), list);
    for moves in 0..10 {
        match ranking.improve(&set, 0, |_| Health::Unknown) {
            Some((better, _)) => set = better,
            None => return (set.into_iter().collect(), moves),
        }
    }
    panic!("the log goes on moving");
}

#[test]
fn equal_nodes_keep_the_order_of_earlier_releases() {
    let list = cluster("-------", &[1000]);
    for worker in (0..200).map(worker) {
        let hash =
            |(name, _): (&str, _)| Hash::labelled("sealrun/1/seat", &[&worker.0, name.as_bytes()]);
        assert!(Ranking::new(worker, &list).nodes().map(hash).is_sorted());
    }
}

#[test]
fn nodes_get_logs_in_proportion_to_their_disks() {
    const WORKERS: usize = 4000;
    for list in [
        cluster("------", &[400, 1600]),
        cluster("aaaaaa", &[400, 1600]),
        cluster("aaabbbccc", &[100, 200, 500]),
        cluster("aabbccde", &[100, 300, 200]),
    ] {
        let seats = Vec::from_iter((0..WORKERS).flat_map(|number| first_set(number, &list)));
        let total: u64 = list.iter().map(|it| it.space.unwrap().size).sum();
        for (node, mirror) in list.iter().zip(mirrors(&list)) {
            let share =
                seats.iter().filter(|it| **it == mirror).count() as f64 / seats.len() as f64;
            let ratio = share * total as f64 / node.space.unwrap().size as f64;
            assert!((0.85..1.15).contains(&ratio), "{} has {ratio} of its share", node.node);
        }
    }
}

#[test]
fn every_set_ends_as_the_first_choice_which_has_as_many_zones_as_it_can() {
    for (zones, expected) in [("aaabbbccc", 3), ("aaaaabc", 3), ("aabbc--", 3), ("aaabb", 2)] {
        let list = cluster(zones, &[100, 900, 300, 300]);
        let all = mirrors(&list);
        for number in 0..200 {
            let start = Vec::from_iter((number..number + 3).map(|at| all[at % all.len()]));
            let (set, _) = settle(number, &list, start);
            assert_eq!(set, first_set(number, &list).into_iter().collect());
            let nodes = list.iter().zip(&all).filter(|(_, mirror)| set.contains(mirror));
            let zones = nodes.map(|(it, _)| it.zone.as_ref().unwrap_or(&it.node));
            assert_eq!(BTreeSet::from_iter(zones).len(), expected);
        }
    }
}

#[test]
fn a_new_node_takes_its_share_and_nothing_else_moves() {
    let list = cluster("aabbcca", &[1000]);
    let (new, mut moved) = (mirrors(&list)[6], 0);
    for number in 0..600 {
        let (set, moves) = settle(number, &list, first_set(number, &list[..6]));
        assert_eq!(moves, usize::from(set.contains(&new)));
        moved += moves;
    }
    assert!((170..230).contains(&moved), "{moved}");
}

#[test]
fn only_a_loss_or_the_end_of_a_zone_puts_two_members_in_one() {
    let mut list = cluster("abcac", &[1000]);
    let all = mirrors(&list);
    let next = |list: &[MirrorInfo], health| {
        let health = |mirror| if mirror == all[2] { health } else { Health::Unknown };
        let better = Ranking::new(worker(0), list).improve(&all[..3], 0, health);
        better.filter(|(_, reason)| *reason != Reason::Balance).map(|(set, _)| set[2])
    };
    assert_eq!(next(&list, Health::Overdue), Some(all[4]));
    list[4].up = false;
    assert_eq!(next(&list, Health::Overdue), None);
    assert_eq!(next(&list, Health::Gone), Some(all[3]));
    list[2].draining = true;
    assert_eq!(next(&list, Health::Unknown), None);
    list[4].draining = true;
    assert_eq!(next(&list, Health::Unknown), Some(all[3]));
}

/// Logs of these sizes begin on the first three nodes, and move one at a time. Returns each disk's use.
fn used_after_moves(mut list: Vec<MirrorInfo>, logs: &[u64]) -> Vec<u64> {
    let all = mirrors(&list);
    let mut sets = vec![all[..3].to_vec(); logs.len()];
    for _ in 0..10 {
        let before = sets.clone();
        for (number, &bytes) in logs.iter().enumerate() {
            for (node, mirror) in list.iter_mut().zip(&all) {
                let held = sets.iter().zip(logs).filter(|(set, _)| set.contains(mirror));
                node.space.as_mut().unwrap().used = held.map(|(_, bytes)| bytes).sum();
            }
            let ranking = Ranking::new(worker(number), &list);
            if let Some((set, _)) = ranking.improve(&sets[number], bytes, |_| Health::Unknown) {
                sets[number] = set;
            }
        }
        if sets == before {
            return list.iter().map(|node| node.space.unwrap().used).collect();
        }
    }
    panic!("logs of {logs:?} go on moving");
}

#[test]
fn logs_of_uneven_sizes_come_to_rest_with_no_disk_full() {
    let (list, mut rng) = (cluster("------", &[1000]), Rng::seeded(2));
    for _ in 0..300 {
        let mut logs = Vec::new();
        while 3 * logs.iter().sum::<u64>() < 3600 {
            logs.push(1 + rng.below(18).pow(2));
        }
        let used = used_after_moves(list.clone(), &logs);
        assert!(used.iter().all(|&it| it < 1000), "{logs:?} end as {used:?}");
    }
}

#[test]
fn the_fuller_a_disk_the_more_logs_leave_it_but_not_for_one_as_full() {
    let leaving = |used, elsewhere| {
        let mut list = cluster("----", &[100]);
        let sets = Vec::from_iter((0..400).map(|number| first_set(number, &list)));
        for (node, used) in list.iter_mut().zip([used, elsewhere, elsewhere, elsewhere]) {
            node.space = Some(Space { size: 100, used });
        }
        sets.into_iter().enumerate().map(|(number, set)| settle(number, &list, set).1).sum()
    };
    let counts: [usize; 4] = [leaving(79, 10), leaving(85, 10), leaving(95, 10), leaving(95, 90)];
    assert!(matches!(counts, [0, 70..130, 270..330, 0]), "{counts:?}");
}

#[test]
fn a_log_does_not_return_to_a_full_disk_from_one_of_unknown_size() {
    let mut list = cluster("----", &[100]);
    list.iter_mut().for_each(|node| node.space = None);
    list[0].space = Some(Space { size: 100, used: 100 });
    let all = mirrors(&list);
    for number in 0..20 {
        assert!(!settle(number, &list, all[..3].into()).0.contains(&all[0]));
    }
}
