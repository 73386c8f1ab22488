//! Rounds among real acceptors, with the messages carried by hand.

use sealrun_handover::{Acceptor, Asked, Plan, Progress, Round};
use sealrun_protocol::{
    Address, Identity, Rng, codec,
    handover::{Ballot, Chain, Consent, Handover, Holding, Offer, Reply, Request, Set, SetId},
    mirror::Position,
    policy::Seat,
};
use std::sync::Arc;

const ALL: &[usize] = &[0, 1, 2, 3, 4, 5];
/// The relay has never listed it.
const PUPPET: usize = 5;

struct Mirror {
    identity: Identity,
    acceptor: Option<Acceptor>,
    holding: Holding,
}

struct Cluster {
    worker: Arc<Identity>,
    mirrors: Vec<Mirror>,
    chain: Chain,
    is_labs: bool,
    ballots: u64,
}

impl Cluster {
    /// The first three are the members.
    fn new(is_labs: bool) -> Self {
        let rng = &mut Rng::seeded(1);
        let worker = Arc::new(Identity::generate(rng));
        let holding = Holding { last: end(7), term: 1, ..Holding::default() };
        let mirror = |_| Mirror { identity: Identity::generate(rng), acceptor: None, holding };
        let (mirrors, chain) =
            (ALL.iter().map(mirror).collect(), Chain::new(&worker, Set::default()));
        let mut cluster = Self { worker, mirrors, chain, is_labs, ballots: 0 };
        let (id, seats) = (SetId::default().next_root(1, 0), cluster.seats(&[0, 1, 2]));
        cluster.chain = Chain::new(&cluster.worker, Set { id, seats, ..Set::default() });
        cluster
    }

    fn address(&self, index: usize) -> Address {
        self.mirrors[index].identity.address()
    }

    fn seats(&self, indices: &[usize]) -> Vec<Seat> {
        let node = |index| (!self.is_labs).then(|| format!("node{index}"));
        indices.iter().map(|&index| Seat(self.address(index), node(index))).collect()
    }

    fn round(&mut self, voters: &[usize], seats: &[usize]) -> Round {
        self.ballots += 1;
        let voters = voters.iter().map(|&index| self.address(index)).collect();
        let plan = Plan { chain: self.chain.clone(), voters, seats: self.seats(seats) };
        Round::of_member(plan, Ballot { round: self.ballots, nonce: self.ballots })
    }

    fn ask(&mut self, index: usize, sender: Address, request: &Request) -> Reply {
        let (worker, puppet) = (self.worker.address(), self.address(PUPPET));
        let Mirror { identity, acceptor, holding } = &mut self.mirrors[index];
        let learnt = request.chain().and_then(|it| Acceptor::learn(acceptor.as_ref(), worker, it));
        *acceptor = learnt.or(acceptor.take());
        let is_in_pool = &|seat: &Seat| seat.0 != puppet;
        let asked = Asked { mirror: identity, sender, target: None, holding: *holding, is_in_pool };
        acceptor.as_mut().map_or(Reply::Refused, |it| it.handle(request, &asked))
    }

    /// Only these mirrors get the requests of the round's present phase.
    fn step(&mut self, round: &mut Round, reached: &[usize]) {
        if let Progress::Sealed(fill) = round.progress() {
            round.fill(fill);
        }
        for (to, request) in round.requests() {
            if let Some(&index) = reached.iter().find(|&&index| self.address(index) == to) {
                round.handle_reply(to, &self.ask(index, round.plan().voters[0], &request));
            }
        }
    }

    fn finish(&mut self, mut round: Round) -> Progress {
        (0..3).for_each(|_| self.step(&mut round, ALL));
        if let Progress::Decided(handover) = round.progress() {
            self.chain = self.chain.clone().extended(handover);
            assert!(self.chain.is_genuine(self.worker.address()));
        }
        round.progress()
    }

    fn run(&mut self, voters: &[usize], seats: &[usize]) -> Progress {
        let round = self.round(voters, seats);
        self.finish(round)
    }

    fn has_members(&self, indices: &[usize]) -> bool {
        self.chain.newest().seats == self.seats(indices)
    }

    /// What these members could make without any round.
    fn forged(&self, liars: &[usize], Offer { set, endorsement, .. }: Offer) -> Chain {
        let ballot = Ballot::default();
        let sign =
            |&it: &usize| Consent::new(&self.mirrors[it].identity, &self.chain, ballot, &set);
        let consents = liars.iter().map(sign).collect();
        self.chain.clone().extended(Handover { ballot, set, endorsement, consents })
    }

    fn offer(&self, seats: &[usize]) -> Offer {
        let set =
            Set { id: self.chain.newest().id.next(0), seats: self.seats(seats), ..Set::default() };
        Offer { set, receipts: Vec::new(), endorsement: None }
    }
}

fn end(seq: u64) -> Position {
    Position { term: 1, seq, ..Position::default() }
}

#[test]
fn a_later_ballot_finishes_the_set_that_one_member_signed() {
    let mut cluster = Cluster::new(false);
    let mut first = cluster.round(&[0, 1, 2], &[1, 2, 3]);
    [ALL, ALL, &[1]].into_iter().for_each(|reached| cluster.step(&mut first, reached));
    cluster.run(&[0, 1, 2], &[0, 1, 4]);
    assert!(cluster.has_members(&[1, 2, 3]));
    assert!(matches!(cluster.finish(first), Progress::Failed(Ballot { round: 2, .. })));
}

#[test]
fn a_majority_of_the_new_set_must_have_the_best_log_and_the_highest_term() {
    let mut cluster = Cluster::new(false);
    (cluster.mirrors[0].holding.last, cluster.mirrors[1].holding.term) = (end(9), 4);
    let filled = Holding { last: end(9), term: 4, ..Holding::default() };
    cluster.mirrors[3].holding = filled;
    assert_eq!(cluster.run(&[0, 1, 2], &[0, 1, 3]), Progress::Filling);
    let mut round = cluster.round(&[0, 1, 2], &[0, 1, 3]);
    for is_enough in [false, true] {
        (0..2).for_each(|_| cluster.step(&mut round, ALL));
        round.offer();
        assert_eq!(round.progress() == Progress::Signing, is_enough);
        cluster.mirrors[1].holding = filled;
    }
}

#[test]
fn a_voter_that_is_lost_or_reboots_after_its_promise_ends_the_round() {
    let mut cluster = Cluster::new(false);
    let mut round = cluster.round(&[0, 1, 2], &[1, 2, 3]);
    cluster.step(&mut round, ALL);
    cluster.mirrors[0].holding.boot = 5;
    assert!(matches!(cluster.finish(round), Progress::Failed(_)));
    cluster.mirrors[0].holding.last = Position::default();
    assert!(matches!(cluster.run(&[0, 1], &[1, 2, 3]), Progress::Failed(_)));
}

#[test]
fn a_gap_is_noted_if_most_members_were_lost_or_restored_and_is_never_erased() {
    let mut cluster = Cluster::new(false);
    cluster.mirrors[1].holding.is_restored = true;
    cluster.run(&[0, 1, 2], &[0, 1, 2]);
    assert_eq!(cluster.chain.newest().gap, None);
    cluster.run(&[1, 2], &[1, 2, 3]);
    let unvouched = cluster.chain.newest().id;
    cluster.run(&[1, 2, 3], &[2, 3, 4]);
    assert_eq!(cluster.chain.newest().gap, Some(unvouched));
    let erased = cluster.forged(&[2, 3, 4], cluster.offer(&[2, 3, 4]));
    assert!(!erased.is_genuine(cluster.worker.address()));
}

#[test]
fn a_member_cannot_hand_the_log_to_a_puppet_or_to_itself_alone() {
    for seats in [&[0, 1, PUPPET][..], &[0], &[0, 0, 0]] {
        let mut cluster = Cluster::new(false);
        cluster.run(&[0, 1, 2], seats);
        assert_eq!(cluster.chain.handovers(), 0);
    }
}

#[test]
fn a_stranger_cannot_seal() {
    let mut cluster = Cluster::new(false);
    let seal = Request::Seal(cluster.chain.clone(), Ballot::default());
    assert_eq!(cluster.ask(0, cluster.address(3), &seal), Reply::Refused);
    assert_eq!(cluster.mirrors[0].acceptor.as_ref().unwrap().tenure().sealed, None);
}

#[test]
fn only_the_worker_changes_a_labs_mirrors() {
    let mut cluster = Cluster::new(true);
    assert_eq!(cluster.run(&[0, 1, 2], &[0, 1, 3]), Progress::Signing);
    let forged = cluster.forged(&[0, 1, 2], cluster.offer(&[0, 1, 3]));
    assert!(!forged.is_genuine(cluster.worker.address()));
    assert!(matches!(cluster.run(&[0, 1, 2], &[0, 1, 2]), Progress::Decided(_)));

    let (like, id) =
        (cluster.round(&[0, 1], &[0, 1, 3]), cluster.chain.newest().id.next_root(1, 0));
    cluster.finish(Round::of_worker(
        like.plan().clone(),
        like.ballot(),
        id,
        cluster.worker.clone(),
    ));
    assert!(cluster.has_members(&[0, 1, 3]));
}

#[test]
fn the_relay_cannot_use_an_offer_that_lost_to_take_a_log_back_from_a_lab() {
    let relay = Cluster::new(false);
    let id = relay.chain.newest().id.next_root(1, 0);
    let labs = Set { id, seats: Cluster::new(true).seats(&[3, 4, 5]), ..Set::default() };
    let mut lost = relay.offer(&[0, 1, 2]);
    lost.set.id = id.next_root(1, 0);
    lost.endorse(&relay.worker);
    let forged = relay.forged(&[0, 1, 2], lost.clone());
    assert!(forged.is_genuine(relay.worker.address()) && !forged.overrides(&labs));
    assert!(Chain::new(&relay.worker, lost.set).overrides(&labs));
}

#[test]
fn a_chain_needs_a_majority_and_every_byte() {
    let mut cluster = Cluster::new(false);
    let worker = cluster.worker.address();
    for (liars, is_enough) in [(&[0, 0][..], false), (&[0, 3, 4], false), (&[0, 2], true)] {
        assert_eq!(cluster.forged(liars, cluster.offer(&[0, 3, 4])).is_genuine(worker), is_enough);
    }
    cluster.run(&[1, 2], &[1, 2, 3]);
    assert!(!cluster.chain.is_genuine(cluster.address(0)));
    let bytes = codec::encode(&cluster.chain);
    for index in 0..bytes.len() {
        let mut spoilt = bytes.clone();
        spoilt[index] ^= 1;
        let other = codec::decode::<Chain>(&spoilt).ok().filter(|it| *it != cluster.chain);
        assert!(!other.is_some_and(|it| it.is_genuine(worker)), "byte {index}");
    }
}

#[test]
fn reboots_do_not_lengthen_a_chain() {
    let mut cluster = Cluster::new(false);
    cluster.run(&[0, 1, 2], &[1, 2, 3]);
    (0..5).for_each(|_| _ = cluster.run(&[1, 2, 3], &[1, 2, 3]));
    cluster.run(&[1, 2, 3], &[2, 3, 4]);
    assert_eq!((cluster.chain.handovers(), cluster.chain.newest().id.number), (2, 7));
}

#[test]
fn neither_an_older_chain_nor_the_workers_own_signature_unseals_a_set() {
    let mut cluster = Cluster::new(false);
    let first = cluster.chain.clone();
    cluster.run(&[0, 1, 2], &[1, 2, 3]);
    let mut round = cluster.round(&[1, 2, 3], &[1, 2, 3]);
    cluster.step(&mut round, ALL);
    let anchored = Chain::new(&cluster.worker, cluster.chain.newest().clone());
    for chain in [first, anchored] {
        cluster.ask(1, cluster.worker.address(), &Request::Learn(chain));
    }
    let tenure = cluster.mirrors[1].acceptor.as_ref().unwrap().tenure();
    assert_eq!((tenure.sealed, tenure.handovers), (Some(round.ballot()), 0));
}
