use super::*;
use sealrun_protocol::{
    Identity,
    policy::{Policy, Seat},
};

const SECOND: Duration = Duration::from_secs(1);

/// Censuses that are joined without loss. Worker `n` has the three mirrors from the `n`th on.
struct Cluster {
    nodes: Vec<MirrorInfo>,
    censuses: Vec<Census>,
    journals: Vec<Vec<(Address, Policy)>>,
    now: Duration,
    rng: Rng,
}

#[test]
fn whole_journals_cost_no_traffic_and_an_empty_disk_names_every_worker_that_it_lost() {
    let mut cluster = Cluster::new(12, 35_000);
    // A mirror shares six polls' worth of journals with each neighbour.
    cluster.run_for(15);
    assert!(cluster.reports().all(|it| it.uncounted.is_empty() && it.short.is_empty()));
    let idle_bytes = Cluster::new(12, 0).run_for(5);
    assert!(cluster.run_for(1) < idle_bytes * 11 / 10);

    let lost = BTreeSet::from_iter(cluster.journals[0].iter().map(|(worker, _)| *worker));
    cluster.replace_disk(0);
    for _ in 0..20 {
        assert!(cluster.reports().all(|it| !it.uncounted.is_empty() || !it.short.is_empty()));
        cluster.run_for(1);
    }
    for report in cluster.reports() {
        assert!(report.uncounted.is_empty() && report.short.keys().eq(&lost));
        assert!(report.short.values().all(|it| it.shortage == Shortage::LostMirror));
    }
    assert!(cluster.run_for(1) < idle_bytes * 11 / 10);
}

#[test]
fn a_copy_that_its_worker_has_left_behind_is_no_shortage() {
    let mut cluster = Cluster::new(5, 1);
    cluster.replace_disk(1);
    let worker = cluster.journals[0][0].0;
    let moved = Policy { version: (2, 1), ..cluster.policy_from(2) };
    cluster.journals[2..].fill(vec![(worker, moved)]);
    cluster.run_for(6);
    assert!(cluster.reports().all(|it| it.uncounted.is_empty() && it.short.is_empty()));
}

#[test]
fn retired_mirrors_tell_a_member_that_missed_the_move_until_the_journal_is_back() {
    let mut cluster = Cluster::new(3, 1);
    let (worker, policy) = cluster.journals[0][0].clone();
    for retired in [1, 2] {
        cluster.journals[retired].clear();
        let to = Members::of_successors(vec![Address([7; 32])], (2, 1));
        cluster.censuses[retired].handle_worker(worker, Held::Moved(to, None), false);
    }
    cluster.run_for(6);
    assert!(cluster.reports().all(|it| it.uncounted.is_empty() && it.short.is_empty()));

    let back = Members::of(&Policy { version: (3, 1), ..policy });
    cluster.censuses[0].journals.get_mut(&worker).unwrap().set_members(back);
    cluster.run_for(3);
    assert!(cluster.reports().all(|it| it.short.contains_key(&worker)));
}

#[test]
fn a_worker_has_its_institute_if_any_mirror_knows_that() {
    let mut cluster = Cluster::new(3, 1);
    let worker = cluster.journals[0][0].0;
    cluster.censuses[1].set_institutes([(worker, "oxford".into())].into());
    cluster.replace_disk(0);
    cluster.run_for(6);
    assert!(cluster.reports().all(|it| it.short[&worker].institute.as_deref() == Some("oxford")));
}

#[test]
fn only_a_listed_mirror_is_answered() {
    let mut cluster = Cluster::new(3, 1);
    for (asker, is_answered) in [(cluster.censuses[1].own, true), (Address([7; 32]), false)] {
        let poll = Message::Poll(Peer::default().poll((asker, 1), Vec::new(), cluster.now));
        let reply = cluster.censuses[0].handle_message(&codec::encode(&poll));
        assert_eq!(reply.is_some(), is_answered);
    }
}

impl Cluster {
    fn new(nodes: usize, workers: usize) -> Self {
        let (mut rng, journals) = (Rng::seeded(1), vec![Vec::new(); nodes]);
        let (infos, censuses) = (0..nodes).map(|index| new_node(index, &mut rng)).unzip();
        let mut cluster = Self { nodes: infos, censuses, journals, now: SECOND, rng };
        for first in 0..workers {
            let journal = (Address(cluster.rng.bytes()), cluster.policy_from(first));
            (first..first + 3).for_each(|at| cluster.journals[at % nodes].push(journal.clone()));
        }
        cluster.publish();
        cluster
    }

    fn policy_from(&self, first: usize) -> Policy {
        let seats =
            (first..first + 3).map(|at| Seat(self.censuses[at % self.nodes.len()].own, None));
        Policy { version: (1, 1), members: vec![seats.collect()], ..Policy::default() }
    }

    fn replace_disk(&mut self, index: usize) {
        (self.nodes[index], self.censuses[index]) = new_node(index, &mut self.rng);
        self.journals[index].clear();
        self.publish();
    }

    fn publish(&mut self) {
        self.censuses.iter_mut().for_each(|census| census.handle_mirrors(&self.nodes));
    }

    /// Returns the bytes that were sent in the last second.
    fn run_for(&mut self, seconds: usize) -> usize {
        (0..seconds).fold(0, |_, _| {
            self.now += SECOND;
            (0..self.nodes.len()).map(|index| self.step(index)).sum()
        })
    }

    fn step(&mut self, index: usize) -> usize {
        let (census, mut bytes) = (&mut self.censuses[index], 0);
        census.begin_review();
        for (worker, policy) in &self.journals[index] {
            let members = (!census.journals.contains_key(worker)).then(|| Members::of(policy));
            let held = Held::Journal {
                members,
                end: policy.version,
                last_withheld: None,
                bytes: 1,
                is_restored: false,
                handovers: Handovers::default(),
            };
            census.handle_worker(*worker, held, false);
        }
        census.end_review();
        while let Some(poll) = self.censuses[index].poll_datagram(self.now) {
            let asked = self.censuses.iter_mut().find(|it| Route::control(it.own) == poll.to[0].0);
            let (reply, _) = asked.unwrap().handle_message(&poll.data).unwrap();
            self.censuses[index].handle_message(&reply.data);
            bytes += poll.data.len() + reply.data.len();
        }
        bytes
    }

    fn reports(&self) -> impl Iterator<Item = Report> {
        self.censuses.iter().map(|census| census.report(&[], self.now))
    }
}

fn new_node(index: usize, rng: &mut Rng) -> (MirrorInfo, Census) {
    let keys = Identity::generate(rng).public().clone();
    let (node, census) = (format!("ws://node{index}"), Census::new(keys.address(), rng.fork()));
    (
        MirrorInfo {
            node,
            keys: Some(keys),
            up: true,
            draining: false,
            id: Some(rng.u64()),
            ..MirrorInfo::default()
        },
        census,
    )
}
