//! What mirrors do for a log while its worker is off.

use crate::rig::{Rig, append, small};
use sealrun_mirror::{Reclaim, Settings, Standing};
use sealrun_parcel::{Parcel, Part};
use sealrun_protocol::{
    Address, Envelope, Hash, Identity, Rng, codec,
    handover::{Ballot, Chain, Fill, Reply, Request, Set, SetId},
    left::{self, Cover, Item},
    mailbox::Slip,
    mirror::{Answer, Clear, Entry, MirrorState, Position, ToMirror},
    policy::{Policy, Seat},
    route::{Datagram, Delivery, LinkCommand, LinkEvent, MirrorInfo, Route},
};
use std::time::Duration;

const MEMBERS: [usize; 3] = [0, 1, 2];
const STEP: Duration = Duration::from_millis(50);
const REBOOTED: Option<u64> = Some(9 << 32);
const USER: usize = 1;

/// Caller 0 of each rig is the worker, whose log begins on the first three.
struct Site {
    rigs: Vec<Rig>,
    set: Set,
    down: Option<usize>,
    draining: Option<usize>,
    loss_percent: u64,
    rng: Rng,
}

/// Each entry with its one result.
#[derive(Clone, Default)]
struct Log(Vec<(Vec<u8>, Vec<u8>)>);

#[test]
fn a_new_disk_gets_the_results_and_items_of_every_survivor() {
    for seed in 0..20 {
        let mut site = Site::new(3);
        (site.loss_percent, site.rng) = (seed, Rng::seeded(seed));
        let log = site.grow(&Log::default(), 1, 80);
        // The witness has the longest log, and no result or item.
        site.give(0, &log, 1..=80, true);
        site.give(1, &log, 1..=79, true);
        site.give(2, &log, 1..=79, false);
        site.give(2, &log, 80..=80, true);
        assert_eq!([0, 1].map(|node| site.leave(node)), [left::Answer::Kept; 2]);
        site.wipe(0);
        site.run(300);
        for node in MEMBERS {
            site.cut_power(node);
            assert!(site.read(node) == log.data(1..=80, true), "seed {seed}, node {node}");
            assert!(site.state(node).left.is_some());
            assert!(site.is_open_member(node));
        }
    }
}

/// A worker that is rebuilt would otherwise wait for every mirror to deny the result.
#[test]
fn a_new_set_has_the_tombstone_of_a_result_that_the_witness_never_had() {
    let mut site = Site::new(3);
    let (log, mut released) = (site.grow(&Log::default(), 1, 1), Vec::new());
    let (entry, parts) = (Entry::parse(&log.0[0].0).unwrap().0, vec![Part::Released([7; 16])]);
    Parcel { entry, parts }.write(&mut released);
    site.rigs[1].call(0, append(1, true), &released);
    site.give(2, &log, 1..=1, false);
    site.wipe(0);
    site.run(30);
    assert_eq!(MEMBERS.map(|node| site.read(node) == released), [true; 3]);
}

#[test]
fn a_member_with_a_stale_branch_or_an_old_log_is_made_level() {
    for first_seq in [1, 50] {
        let mut site = Site::new(3);
        let shared = site.grow(&Log::default(), 1, 40);
        let (stale, log) = (site.grow(&shared, 1, 5), site.grow(&shared, 2, 50));
        site.give(2, &stale, 1..=45, true);
        [0, 1].into_iter().for_each(|node| site.give(node, &log, first_seq..=90, true));
        site.rigs[2].mirror.set_restore(REBOOTED);
        site.run(30);
        assert!(site.read(2) == log.data(first_seq..=90, true));
        assert_eq!((site.state(2).ballot.term, site.state(2).restored), (2, None));
    }
}

#[test]
fn a_reboot_heals_only_once_every_member_answers() {
    for is_labs in [false, true] {
        let mut site = Site::with(3, is_labs).with_a_log();
        site.rigs[0].mirror.set_restore(REBOOTED);
        site.down = Some(2);
        site.run(60);
        assert_eq!(site.state(0).restored, REBOOTED);
        assert!(site.is_open_member(0) && site.is_open_member(1));
        site.down = None;
        site.run(150);
        assert_eq!(site.state(0).restored, None);
    }
}

#[test]
fn a_worker_that_calls_any_member_goes_first() {
    let mut site = Site::new(3).with_a_log();
    site.wipe(0);
    for _ in 0..10 {
        assert_eq!(site.state(1).tenure.map(|it| (it.set, it.sealed)), Some((site.set.id, None)));
        site.run(10);
    }
}

#[test]
fn a_sealed_member_takes_no_item_until_the_others_have_finished_the_handover() {
    let mut site = Site::new(3).with_a_log();
    site.request(0, Request::Seal(site.chain(), Ballot::above(None, 1)));
    assert_eq!(site.leave(0), left::Answer::Elsewhere);
    site.run(30);
    assert_eq!(site.leave(0), left::Answer::Kept);
}

#[test]
fn a_lower_ballot_does_not_undo_a_fill() {
    let mut site = Site::new(3).with_a_log();
    let [lower, higher] = [1, 2].map(|nonce| Ballot::above(None, nonce));
    MEMBERS
        .into_iter()
        .for_each(|node| _ = site.request(node, Request::Seal(site.chain(), higher)));
    let (chain, sources) = (site.chain(), site.set.addresses().collect());
    let fill = Fill { last: site.state(0).last, term: 1, sources };
    let under = |ballot| Request::Fill(chain.clone(), ballot, fill.clone());
    assert_eq!(site.request(0, under(higher)), Reply::Busy);
    site.run(2);
    assert_eq!(site.request(0, under(lower)), Reply::Outbid(lower, higher));
    assert!(matches!(site.request(0, under(higher)), Reply::Receipt(..)));
}

#[test]
fn a_draining_mirror_drops_its_copy_once_the_new_set_has_it() {
    let mut site = Site::new(4).with_a_log();
    let log = site.read(0);
    assert_eq!([0, 1].map(|node| site.leave(node)), [left::Answer::Kept; 2]);
    site.draining = Some(0);
    site.run(60);
    assert!(site.is_open_member(3) && site.read(3) == log && site.state(3).left.is_some());
    assert_eq!((site.read(0), site.state(0).left), (Vec::new(), None));
}

#[test]
fn nothing_is_sealed_for_a_newcomer_that_has_no_room() {
    let mut site = Site::new(4).with_a_log();
    site.rigs[3] = Rig::seeded(Settings { quota_bytes: 100, ..small() }, 77);
    site.draining = Some(0);
    site.run(120);
    assert_eq!(site.state(0).tenure.map(|it| (it.set, it.sealed)), Some((site.set.id, None)));
}

#[test]
fn nothing_is_sealed_unless_most_members_have_room_for_what_they_lack() {
    for (full, restored) in [(1, None), (2, REBOOTED)] {
        let mut site = Site::new(3);
        let log = site.grow(&Log::default(), 1, 20);
        for node in 1..=full {
            site.rigs[node] =
                Rig::seeded(Settings { quota_bytes: 2000, ..small() }, node as u64 + 1);
        }
        site.give(0, &log, 1..=20, true);
        [1, 2].into_iter().for_each(|node| site.give(node, &log, 1..=1, true));
        site.rigs[0].mirror.set_restore(REBOOTED);
        site.run(60);
        assert!(site.is_open_member(0) && site.state(0).restored == restored);
    }
}

#[test]
fn a_spare_with_a_longer_log_of_another_history_does_not_pass_for_filled() {
    let mut site = Site::new(4).with_a_log();
    let (log, foreign) = (site.read(0), site.grow(&Log::default(), 2, 9));
    site.give(3, &foreign, 1..=9, true);
    site.draining = Some(0);
    site.run(120);
    assert!(site.is_open_member(3) && site.read(3) == log);
}

#[test]
fn forgotten_mirrors_hand_nothing_over_among_themselves() {
    for (forgotten, restored) in [(2, None), (3, REBOOTED)] {
        let mut site = Site::new(3).with_a_log();
        site.rigs[..forgotten]
            .iter_mut()
            .for_each(|it| it.mirror.set_standing(Standing::Forgotten));
        site.rigs[0].mirror.set_restore(REBOOTED);
        site.run(60);
        assert_eq!(site.state(0).restored, restored);
    }
}

#[test]
fn a_log_that_the_host_wipes_is_not_made_again() {
    let mut site = Site::new(3).with_a_log();
    let Rig { mirror, now, .. } = &mut site.rigs[0];
    let mut order =
        Reclaim { workers: Vec::new(), silent_for: Duration::ZERO, code: None, wipes: true };
    order.code = Some(mirror.reclaim(&order, *now).unwrap().code);
    assert!(mirror.reclaim(&order, *now).unwrap().is_confirmed);
    site.run(120);
    assert!(site.read(0).is_empty() && site.is_open_member(1));
}

#[test]
fn one_survivor_hands_nothing_over() {
    let mut site = Site::new(3).with_a_log();
    [0, 1].into_iter().for_each(|node| site.wipe(node));
    site.run(120);
    assert!(site.read(0).is_empty());
    assert_eq!(site.state(2).tenure.map(|it| (it.set, it.sealed)), Some((site.set.id, None)));
}

#[test]
fn bytes_that_the_worker_did_not_write_are_not_copied() {
    for (liar, spoils_result) in [(1, false), (1, true), (2, false), (2, true)] {
        let mut site = Site::new(3);
        let log = site.grow(&Log::default(), 1, 5);
        let mut forged = log.clone();
        let (entry, result) = &mut forged.0[4];
        let middle = entry.len() - 300;
        *if spoils_result { &mut result[0] } else { &mut entry[middle] } ^= 1;
        for node in MEMBERS {
            site.give(node, if node == liar { &forged } else { &log }, 1..=5, true);
        }
        site.wipe(0);
        site.run(30);
        // A forged end may pass for the best, and then nothing is handed over.
        let genuine = |end| site.read(0) == log.data(1..=end, true);
        assert!((if spoils_result { 5 } else { 4 }..=5).any(genuine));
    }
}

impl Site {
    fn new(nodes: usize) -> Self {
        Self::with(nodes, false)
    }

    fn with(nodes: usize, is_labs: bool) -> Self {
        let rigs = Vec::from_iter((1..=nodes).map(|seed| Rig::seeded(small(), seed as u64)));
        let seat = |node: usize| Seat(address(&rigs[node]), (!is_labs).then(|| node.to_string()));
        let (id, seats) = (SetId::default().next_root(1, 1), MEMBERS.map(seat).into());
        let (set, rng) = (Set { id, seats, ..Set::default() }, Rng::seeded(0));
        let mut site = Self { rigs, set, down: None, draining: None, loss_percent: 0, rng };
        MEMBERS.into_iter().for_each(|node| _ = site.request(node, Request::Learn(site.chain())));
        site
    }

    fn with_a_log(mut self) -> Self {
        let log = self.grow(&Log::default(), 1, 3);
        MEMBERS.into_iter().for_each(|node| self.give(node, &log, 1..=3, true));
        self
    }

    fn worker(&self) -> &Identity {
        &self.rigs[0].callers[0].identity
    }

    fn chain(&self) -> Chain {
        Chain::new(self.worker(), self.set.clone())
    }

    /// Each new entry has a policy, which needs no earlier entry.
    fn grow(&self, log: &Log, term: u64, count: usize) -> Log {
        let mut log = log.clone();
        for _ in 0..count {
            let end = log.0.last().map(|(entry, _)| Entry::parse(entry).unwrap().0.position());
            let Position { seq, link, .. } = end.unwrap_or_default();
            let (seq, members) = (seq + 1, vec![self.set.seats.clone()]);
            let (version, set, first_seq) = ((term, seq), Some(self.set.id), Some(seq));
            let mut policy = Policy { version, members, set, first_seq, ..Policy::default() };
            policy.rules.readers.insert(self.rigs[0].address(USER), Address([8; 32]));
            let result = format!("result {term} {seq}").into_bytes();
            let digests = &[*Hash::of(&result).0.first_chunk().unwrap()];
            let attachments = &Slip::attach(&[policy.slip(self.worker())]);
            let clear = Clear { digests, attachments, ..Clear::default() };
            let header = Entry::header_of(term, seq, link, clear, 600);
            log.0.push((Entry::sign(header, self.worker(), |_| vec![1; 600]), result));
        }
        log
    }

    fn give(&mut self, node: usize, log: &Log, seqs: Seqs, with_results: bool) {
        let term = Entry::parse(&log.0[seqs.end() - 1].0).unwrap().0.term;
        let answer = self.rigs[node].call(0, append(term, true), &log.data(seqs, with_results));
        assert!(matches!(answer, Answer::Appended(_)));
    }

    fn request(&mut self, node: usize, request: Request) -> Reply {
        let answer = self.rigs[node].call(0, ToMirror::Handover(request.into()), &[]);
        let Answer::Handover(reply) = answer else { panic!("{answer:?}") };
        *reply
    }

    fn leave(&mut self, node: usize) -> left::Answer {
        let (worker, user) = (self.worker().public(), &self.rigs[0].callers[USER].identity);
        let (blobs, epoch, grant) = Default::default();
        let cover = Cover {
            worker: worker.address(),
            lifetime_ms: 1,
            blobs,
            cancels: true,
            epoch,
            grant,
            keys: None,
        };
        let item = Item::new(user, worker, cover, Vec::new(), &mut Rng::seeded(1)).unwrap();
        let (head, data) = (Envelope::Leave.encode(), codec::encode(&item).into());
        let delivery = Delivery { from: Route::control(user.address()), head, data };
        self.deliver(node, LinkEvent::Delivery(delivery));
        let Some(LinkCommand::Send(reply)) = self.rigs[node].mirror.poll_command() else {
            panic!()
        };
        let Ok(Envelope::Left(signed)) = Envelope::decode(&reply.to[0].1) else { panic!() };
        signed.word.answer
    }

    fn state(&mut self, node: usize) -> MirrorState {
        self.rigs[node].state(0)
    }

    fn read(&mut self, node: usize) -> Vec<u8> {
        let read = ToMirror::Read(self.state(node).first_seq, None);
        self.rigs[node].try_call(0, read, &[]).unwrap().1.into()
    }

    fn is_open_member(&mut self, node: usize) -> bool {
        let Reply::Chain(chain) = self.request(node, Request::Ask) else { return false };
        let MirrorState { tenure, successors, .. } = self.state(node);
        chain.newest().names(address(&self.rigs[node]))
            && tenure.is_some_and(|it| it.sealed.is_none())
            && successors.is_none()
    }

    fn wipe(&mut self, node: usize) {
        self.rigs[node] = Rig::seeded(small(), 50 + node as u64);
    }

    fn cut_power(&mut self, node: usize) {
        self.rigs[node].disk.power_loss(0);
        self.rigs[node].reopen().unwrap();
    }

    fn deliver(&mut self, node: usize, event: LinkEvent) {
        let rig = &mut self.rigs[node];
        rig.mirror.handle_link(&event, rig.now).unwrap();
        rig.mirror.flush(rig.now).and_then(|()| rig.sync()).unwrap();
    }

    fn run(&mut self, seconds: u64) {
        let up = Vec::from_iter((0..self.rigs.len()).filter(|&node| self.down != Some(node)));
        let info = |(node, rig): (usize, &Rig)| MirrorInfo {
            node: node.to_string(),
            keys: Some(rig.mirror.identity().public().clone()),
            up: up.contains(&node),
            draining: self.draining == Some(node),
            ..MirrorInfo::default()
        };
        let listed = self.rigs.iter().enumerate().filter(|_| !self.set.is_labs());
        let list = Vec::from_iter(listed.map(info));
        up.iter().for_each(|&node| self.deliver(node, LinkEvent::Mirrors(list.clone())));
        for _ in 0..seconds * 1000 / STEP.as_millis() as u64 {
            up.iter().for_each(|&node| self.rigs[node].pass(STEP).unwrap());
            while let Some(command) = up.iter().find_map(|&at| self.rigs[at].mirror.poll_command())
            {
                let LinkCommand::Send(Datagram { mut to, data }) = command else { continue };
                let (from, head) = to.remove(0);
                let node = up.iter().find(|&&at| Route::control(address(&self.rigs[at])) == from);
                if let Some(&node) = node.filter(|_| self.rng.below(100) >= self.loss_percent) {
                    self.deliver(node, LinkEvent::Delivery(Delivery { from, head, data }));
                }
            }
        }
    }
}

type Seqs = std::ops::RangeInclusive<usize>;

impl Log {
    fn data(&self, seqs: Seqs, with_results: bool) -> Vec<u8> {
        let mut data = Vec::new();
        for (entry, result) in seqs.map(|seq| &self.0[seq - 1]) {
            let parts = vec![if with_results { Part::Bytes(result) } else { Part::Withheld }];
            Parcel { entry: Entry::parse(entry).unwrap().0, parts }.write(&mut data);
        }
        data
    }
}

fn address(rig: &Rig) -> Address {
    rig.mirror.identity().address()
}
