//! What a mirror serves, and whom it asks first.

use crate::rig::{Caller, Rig, append, ballot, small};
use sealrun_mirror::{Download, Settings};
use sealrun_protocol::{
    Address, BlobId, Envelope, Hash, Identity, Label, Rng, codec,
    mailbox::{Deposit, Message, Search, Slip},
    mirror::Clear,
    mirror::{Answer, Entry, Position, ToMirror},
    policy::{Backup, Policy, Rules, Seat, dated, tombstone},
    route::{Datagram, Delivery, LinkCommand, LinkEvent, MirrorInfo, Route},
};
use std::time::Duration;

const BLOB: BlobId = BlobId([7; 16]);
const AUDIENCE: Address = Address([8; 32]);
const ALL: [usize; 3] = [0, 1, 2];
/// Caller 0 of each rig is the worker, and caller 1 is its one user, who may also recover it.
const USER: usize = 1;

/// A worker's log on a relay of five nodes, three of which are members at first.
struct Cluster {
    rigs: Vec<Rig>,
    up: Vec<usize>,
    log: Vec<Vec<u8>>,
    policy: Policy,
    /// Between mirrors.
    datagrams: Vec<Datagram>,
}

impl Cluster {
    fn new() -> Self {
        Self::with(|_| small())
    }

    fn with(settings: impl Fn(&[Rig]) -> Settings) -> Self {
        let mut rigs = Vec::new();
        (1..=5).for_each(|seed| rigs.push(Rig::seeded(settings(&rigs), seed)));
        let (log, policy, datagrams) = Default::default();
        let mut it = Self { rigs, up: (0..5).collect(), log, policy, datagrams };
        let user = it.rigs[0].address(USER);
        it.policy.members = vec![it.seats(ALL)];
        it.policy.rules.readers.insert(user, AUDIENCE);
        it.policy.rules.backups = vec![Backup { holder: user, fleet: None, envelope: vec![1] }];
        let deposit = Deposit { reader: user, needs: 1, letter: vec![1], attached: None };
        it.append(&[Slip(vec![[1; 16].into()], Some(deposit))]);
        it.publish(&ALL);
        it
    }

    fn mirror(&self, node: usize) -> Address {
        self.rigs[node].mirror.identity().address()
    }

    fn seats(&self, nodes: [usize; 3]) -> Vec<Seat> {
        nodes.map(|node| Seat(self.mirror(node), Some(node.to_string()))).into()
    }

    fn append(&mut self, slips: &[Slip]) {
        let end = |entry: &Vec<u8>| Entry::parse(entry).unwrap().0.position();
        let Position { seq, link, .. } = self.log.last().map(end).unwrap_or_default();
        let clear = Clear { attachments: &Slip::attach(slips), ..Clear::default() };
        let header = Entry::header_of(1, seq + 1, link, clear, 600);
        self.log.push([header, vec![1; 600]].concat());
    }

    /// Appends the policy, and gives these mirrors the whole log.
    fn publish(&mut self, to: &[usize]) {
        self.policy.version = (1, self.log.len() as u64 + 1);
        self.publish_slip(self.policy.slip(&self.rigs[0].callers[0].identity), to);
    }

    fn publish_slip(&mut self, policy: Slip, to: &[usize]) {
        self.append(&[policy]);
        for &node in to {
            let answer = self.rigs[node].call(0, append(1, true), &self.log.concat());
            assert!(matches!(answer, Answer::Appended(_)));
        }
    }

    fn revoke(&mut self, on: &[usize]) {
        self.policy.rules = Rules::default();
        self.publish(on);
    }

    fn move_to(&mut self, members: [usize; 3], told: &[usize]) {
        self.policy.members.push(self.seats(members));
        self.publish(told);
        self.policy.members.remove(0);
        self.publish(&members);
    }

    fn wipe(&mut self, node: usize) {
        self.rigs[node] = Rig::seeded(small(), 50 + node as u64);
    }

    fn deliver(&mut self, node: usize, event: LinkEvent) {
        let rig = &mut self.rigs[node];
        rig.mirror.handle_link(&event, rig.now).unwrap();
    }

    /// Carries messages for longer than any check lasts. Returns what `node` sent to the user.
    fn run(&mut self, node: usize) -> Vec<Datagram> {
        let (user, mut sent) = (Route::control(self.rigs[0].address(USER)), Vec::new());
        for _ in 0..60 {
            while let Some((from, command)) =
                self.up.iter().find_map(|&at| Some((at, self.rigs[at].mirror.poll_command()?)))
            {
                match command {
                    LinkCommand::Send(datagram) if datagram.to[0].0 == user => sent.push(datagram),
                    LinkCommand::Send(datagram) => self.carry(datagram),
                    LinkCommand::ListMirrors => self.deliver(from, LinkEvent::Mirrors(self.list())),
                    _ => {}
                }
            }
            self.rigs[node].pass(Duration::from_millis(100)).unwrap();
        }
        sent
    }

    fn carry(&mut self, datagram: Datagram) {
        let (to, head) = datagram.to[0].clone();
        if let Some(&node) = self.up.iter().find(|&&at| Route::control(self.mirror(at)) == to) {
            let delivery = Delivery { from: to, head, data: datagram.data.clone() };
            self.deliver(node, LinkEvent::Delivery(delivery));
        }
        self.datagrams.push(datagram);
    }

    fn list(&self) -> Vec<MirrorInfo> {
        let info = |(node, rig): (usize, &Rig)| MirrorInfo {
            node: node.to_string(),
            keys: Some(rig.mirror.identity().public().clone()),
            up: self.up.contains(&node),
            draining: false,
            id: None,
            ..MirrorInfo::default()
        };
        self.rigs.iter().enumerate().map(info).collect()
    }

    fn search(&mut self, node: usize, tag: u8) {
        let (worker, user) = (self.rigs[0].address(0), &self.rigs[0].callers[USER].identity);
        let search = Search::new(user, worker, 1, vec![[tag; 16].into()]);
        let head = Envelope::Mailbox(Message::Search(search)).encode();
        let from = Route::control(user.address());
        self.deliver(node, LinkEvent::Delivery(Delivery { from, head, data: Default::default() }));
    }

    fn serves_deposit(&mut self, node: usize) -> bool {
        self.search(node, 1);
        self.run(node).iter().any(|datagram| !datagram.data.is_empty())
    }

    fn serves_blob(&mut self, node: usize) -> bool {
        self.serves_blob_for(node, dated(AUDIENCE, 1))
    }

    fn serves_blob_for(&mut self, node: usize, audience: Address) -> bool {
        let rig = &mut self.rigs[node];
        let (worker, reader) = (rig.address(0), rig.address(USER));
        let download = Download { worker, blob: BLOB, reader, transfer: 1 };
        rig.mirror.handle_download(download, rig.now).unwrap();
        self.run(node);
        let clearance = self.rigs[node].mirror.poll_download().and_then(|(_, it)| it);
        clearance.is_some_and(|clearance| clearance.covers(&[audience]))
    }

    fn serves_backup(&mut self, node: usize) -> bool {
        let rig = &mut self.rigs[node];
        rig.send(USER, ToMirror::GetRecovery(rig.address(0)), &[]).unwrap();
        let replies = self.run(node).into_iter().map(LinkCommand::Send);
        let mut answers = replies.map(|reply| self.rigs[node].callers[USER].open(reply).0.answer);
        answers.any(|answer| answer == Answer::Recovery(Some(vec![1])))
    }

    /// Every way of reading must agree.
    fn serves(&mut self, node: usize) -> bool {
        let ways = [self.serves_deposit(node), self.serves_blob(node), self.serves_backup(node)];
        assert!(ways == [true; 3] || ways == [false; 3], "{ways:?}");
        ways[0]
    }
}

#[test]
fn a_mirror_serves_with_one_member_down_and_not_with_two() {
    let mut cluster = Cluster::new();
    cluster.up = vec![0, 2];
    assert!(cluster.serves(2));
    cluster.up = vec![2, 3, 4];
    assert!(!cluster.serves(2));
}

#[test]
fn a_mirror_that_missed_a_revocation_learns_of_it_before_it_serves() {
    let mut cluster = Cluster::new();
    assert!(cluster.serves(2));
    cluster.revoke(&[0, 1]);
    cluster.up = vec![1, 2];
    assert!(!cluster.serves(2));
}

#[test]
fn an_unknown_rule_stops_a_mirror_that_holds_it_or_hears_of_it() {
    for rule in [None, Some("on weekdays")] {
        let mut cluster = Cluster::new();
        let (worker, null) = (&cluster.rigs[0].callers[0].identity, None::<u8>);
        let Policy { members, rules: Rules { readers, backups, .. }, .. } = &cluster.policy;
        let rules = (readers, backups, (0, 0), [0; 0], null, null, null, null, null, null, rule);
        let body = codec::encode(&((1, cluster.log.len() + 1), members, rules));
        let signature = worker.sign(Label::Policy, &Hash::of(&body).0);
        let mut slip = cluster.policy.slip(worker);
        slip.1.as_mut().unwrap().letter =
            codec::encode(&(minicbor::bytes::ByteVec::from(body), worker.proof(), signature));
        cluster.publish_slip(slip, &[0, 1]);
        assert_eq!([cluster.serves(0), cluster.serves(2)], [rule.is_none(); 2]);
    }
}

#[test]
fn a_mirror_that_missed_only_a_grant_serves_by_the_newer_policy() {
    let mut cluster = Cluster::new();
    let rules = cluster.policy.rules.clone();
    cluster.revoke(&ALL);
    cluster.policy.rules = rules;
    cluster.publish(&[0, 1]);
    cluster.up = vec![1, 2];
    assert!(cluster.serves_deposit(2) && cluster.serves_blob(2));
}

#[test]
fn a_mirror_that_is_behind_a_deletion_serves_nothing_and_then_all_but_the_deleted_blob() {
    let mut cluster = Cluster::new();
    cluster.append(&[tombstone(BLOB)]);
    cluster.policy.rules.last_deletion = (1, 4);
    cluster.publish(&[0, 1]);
    assert!(!cluster.serves(2));
    cluster.publish(&ALL);
    assert!(cluster.serves_deposit(2) && !cluster.serves_blob(2));
}

#[test]
fn a_mirror_that_returns_after_a_tombstone_was_trimmed_serves_only_blobs_that_were_named_since() {
    let mut cluster = Cluster::new();
    assert!(cluster.serves_blob(2) && !cluster.serves_blob_for(2, AUDIENCE));
    cluster.append(&[tombstone(BLOB)]);
    cluster.policy.rules.last_deletion = (1, 4);
    cluster.publish(&[0, 1]);
    let rest = cluster.log[3].clone();
    assert!(matches!(cluster.rigs[2].call(0, append(1, true), &rest), Answer::Appended(_)));
    assert!(!cluster.serves_blob(2) && !cluster.serves_blob_for(2, dated(AUDIENCE, 3)));
    assert!(cluster.serves_blob_for(2, dated(AUDIENCE, 4)));
}

#[test]
fn a_former_member_serves_nothing_whether_or_not_it_was_told() {
    for told in [&[0, 1, 2, 3][..], &[0, 1, 3]] {
        let mut cluster = Cluster::new();
        cluster.move_to([0, 1, 3], told);
        assert!(!cluster.serves(2) && cluster.serves(3));
        // Its fellow members leave too, and are shown none of the later policies.
        cluster.move_to([0, 3, 4], &[0, 1, 3, 4]);
        let successors = [0, 3, 4].map(|node| cluster.mirror(node)).into();
        cluster.rigs[1].call(0, ToMirror::Retire(ballot(1), successors, 6), &[]);
        cluster.up = vec![1, 2];
        assert!(!cluster.serves(1) && !cluster.serves(2));
    }
}

#[test]
fn the_last_member_serves_once_the_others_have_new_disks() {
    let mut cluster = Cluster::new();
    cluster.wipe(0);
    cluster.up = vec![0, 2, 3, 4];
    assert!(!cluster.serves(2), "unreachable is not lost");
    cluster.wipe(1);
    cluster.up.push(1);
    assert!(cluster.serves(2));
}

#[test]
fn a_new_disk_does_not_stand_in_for_the_member_that_holds_a_revocation() {
    let mut cluster = Cluster::new();
    cluster.revoke(&[0, 1]);
    cluster.wipe(0);
    cluster.up = vec![0, 2, 3, 4];
    assert!(!cluster.serves(2));
}

#[test]
fn a_member_that_was_left_behind_finds_its_successors_when_its_fellows_are_lost() {
    let mut cluster = Cluster::new();
    cluster.move_to([0, 1, 3], &[0, 1, 3]);
    [0, 1].into_iter().for_each(|node| cluster.wipe(node));
    assert!(!cluster.serves(2));
}

#[test]
fn a_restored_member_has_no_vote_while_a_majority_is_whole() {
    let mut cluster = Cluster::new();
    cluster.revoke(&[0]);
    cluster.rigs[1].mirror.set_restore(Some(9));
    cluster.up = vec![1, 2];
    assert!(!cluster.serves(1) && !cluster.serves(2));
}

#[test]
fn a_rebooted_member_has_no_vote_until_it_has_heard_every_other() {
    for has_heard in [false, true] {
        let mut cluster = Cluster::new();
        if !has_heard {
            cluster.revoke(&[0]);
            cluster.up = vec![1, 2];
        }
        cluster.rigs[1].mirror.set_restore(Some(9 << 32));
        cluster.deliver(1, LinkEvent::Up);
        cluster.run(1);
        cluster.up = vec![1, 2];
        assert_eq!([cluster.serves(1), cluster.serves(2)], [has_heard; 2]);
        // A restart keeps the doubt's number, and another reboot draws a new one.
        for (doubt, serves) in [(9 << 32, has_heard), (10 << 32, false)] {
            let rig = &mut cluster.rigs[1];
            rig.mirror.flush(rig.now).unwrap();
            rig.sync().and_then(|()| rig.reopen()).unwrap();
            rig.mirror.set_restore(Some(doubt));
            assert_eq!(cluster.serves(2), serves);
        }
    }
}

#[test]
fn the_operator_of_a_labs_last_mirror_can_give_up_the_others() {
    let addresses = |rigs: &[Rig]| rigs.iter().map(|it| it.mirror.identity().address()).collect();
    let mut cluster =
        Cluster::with(|earlier| Settings { lost_mirrors: addresses(earlier), ..small() });
    cluster.up = vec![2, 3, 4];
    assert!(cluster.serves(2));
}

#[test]
fn an_earlier_word_does_not_answer_a_later_read() {
    let mut cluster = Cluster::new();
    assert!(cluster.serves_deposit(2));
    let recorded = std::mem::take(&mut cluster.datagrams);
    cluster.revoke(&[0, 1]);
    cluster.up = vec![2];
    cluster.search(2, 1);
    recorded.into_iter().for_each(|datagram| cluster.carry(datagram));
    assert_eq!(cluster.run(2), []);
}

/// Their own first questions were lost, as before a restarted node has its links.
#[test]
fn mirrors_that_were_away_settle_with_a_member_that_asks_them() {
    let mut cluster = Cluster::new();
    for node in [0, 1] {
        cluster.deliver(node, LinkEvent::Up);
        while cluster.rigs[node].mirror.poll_command().is_some() {}
    }
    cluster.search(2, 1);
    let served = cluster.run(2).len();
    cluster.up.retain(|&node| node != 2);
    cluster.search(0, 1);
    assert_eq!([served, cluster.run(0).len()], [2, 2], "the deposit, and the end of the search");
}

#[test]
fn mirrors_say_nothing_to_each_other_unless_there_is_something_to_serve() {
    let to_mirrors =
        |it: &Datagram| matches!(Envelope::decode(&it.to[0].1), Ok(Envelope::Policy(_)));
    let mut cluster = Cluster::new();
    cluster.deliver(2, LinkEvent::Up);
    cluster.run(2);
    // A login costs a question to each other member, and its answer.
    assert_eq!(cluster.datagrams.drain(..).filter(to_mirrors).count(), 4);
    cluster.rigs[2].pass(Duration::from_secs(600)).unwrap();
    cluster.search(2, 2);
    assert_eq!(cluster.run(2).len(), 1, "the end of the search");
    let rig = &mut cluster.rigs[2];
    rig.callers[USER] = Caller::new(9, rig.mirror.identity().public());
    assert!(!cluster.serves_backup(2));
    assert!(!cluster.datagrams.iter().any(to_mirrors));
}

#[test]
fn a_policy_that_another_key_signed_lets_nobody_in() {
    let mut cluster = Cluster::new();
    let forger = Identity::generate(&mut Rng::seeded(9));
    cluster.append(&[cluster.policy.slip(&forger)]);
    cluster.rigs[2].call(0, append(1, true), &cluster.log.concat());
    assert!(!cluster.serves(2));
}

/// After an outage every client asks, on the thread that commits journals.
#[test]
fn a_policy_is_read_once_for_all_who_locate_its_worker_and_a_newer_one_counts_at_once() {
    fn located(cluster: &mut Cluster) -> Vec<Address> {
        let head = Envelope::Mailbox(Message::Locate(cluster.rigs[0].address(0), 1, None)).encode();
        let from = Route::control(cluster.rigs[0].address(USER));
        cluster.deliver(0, LinkEvent::Delivery(Delivery { from, head, data: Default::default() }));
        let last = std::iter::from_fn(|| cluster.rigs[0].mirror.poll_command()).last();
        let Some(LinkCommand::Send(answer)) = last else { panic!("no answer") };
        match Envelope::decode(&answer.to[0].1) {
            Ok(Envelope::Mailbox(Message::Located(_, _, _, members, ..))) => members,
            _ => panic!("another answer"),
        }
    }
    let mut cluster = Cluster::new();
    let (members, disk) = (ALL.map(|node| cluster.mirror(node)), cluster.rigs[0].disk.clone());
    assert_eq!(located(&mut cluster), members);

    let invert = || disk.edit("00000000.log", |bytes| bytes.iter_mut().for_each(|it| *it = !*it));
    invert();
    assert_eq!(located(&mut cluster), members);
    invert();

    cluster.move_to([0, 3, 4], &ALL);
    assert_eq!(located(&mut cluster), [0, 3, 4].map(|node| cluster.mirror(node)));
}
