//! The worker's part in handovers. The simulator has those that mirrors make alone.

use crate::world::{MS, SECOND, World};
use sealrun_journal::{MirrorRole, Phase};
use sealrun_protocol::{
    cipher::{Cipher, OVERHEAD_BYTES},
    handover::{Ballot, Chain, Reply, Request, Tenure},
    mirror::{Answer, Entry, MirrorCall, MirrorReply, MirrorState, ToMirror},
};
use sealrun_storage::fake::FakeDisk;

fn tenure(world: &mut World, node: usize) -> Tenure {
    world.call(node, ToMirror::Probe).0.state.tenure.unwrap()
}

fn chain(world: &mut World, node: usize) -> Chain {
    let answer = world.call(node, ToMirror::Handover(Request::Ask.into())).0.answer;
    let Answer::Handover(reply) = answer else { panic!("{answer:?}") };
    let Reply::Chain(chain) = *reply else { panic!("{reply:?}") };
    chain
}

/// As a proposer would that then died.
fn seal(world: &mut World, nodes: &[usize]) {
    let chain = chain(world, nodes[0]);
    for &node in nodes {
        let request = Request::Seal(chain.clone(), Ballot { round: 7, nonce: 1 });
        world.call(node, ToMirror::Handover(request.into()));
        assert!(tenure(world, node).sealed.is_some());
    }
}

#[test]
fn a_move_holds_commits_up_for_five_round_trips_at_most_and_keeps_the_term() {
    let mut world = World::running(4);
    let (before, term) = (world.members(0), world.journal(0).status().term);
    (world.latency, world.nodes[before[0]].draining) = (10 * MS, true);
    let mut longest = MS;
    while world.members(0) == before || world.journal(0).committed() < world.journal(0).last_seq() {
        let began = world.now;
        world.commit(0, b"entry");
        longest = longest.max(world.now - began);
    }
    assert!(longest <= 5 * 20 * MS, "{longest:?}");
    assert_eq!((world.journal(0).status().term, world.journal(0).gap()), (term, None));
}

#[test]
fn a_sealed_member_takes_an_entry_but_does_not_commit_it() {
    let mut world = World::running(3);
    let old = tenure(&mut world, 0).set;
    world.confine(0, &[0, 1]);
    seal(&mut world, &[1]);
    let seq = world.write(0, b"entry");
    world.run_for(3 * MS);
    assert_eq!((world.entries_on(1), world.journal(0).committed()), (seq, seq - 1));
    world.run_until("the commit", |world| world.journal(0).committed() >= seq);
    assert!([0, 1].into_iter().all(|node| tenure(&mut world, node).set > old));
}

#[test]
fn a_start_finishes_a_handover_with_a_member_down_and_the_other_behind() {
    let mut world = World::running(3);
    let epoch = world.journal(0).epoch();
    world.confine(0, &[0, 1]);
    world.commit(0, b"kept");
    world.restore(0, &FakeDisk::new());
    seal(&mut world, &[0, 1, 2]);
    world.cuts.clear();
    world.nodes[0].up = false;
    world.lead_without(0, 0);
    assert_eq!(world.payloads(0), ["kept"]);
    assert_eq!((world.journal(0).epoch(), world.journal(0).gap()), (epoch, None));
}

#[test]
fn a_member_that_keeps_claiming_a_seal_and_never_signs_cannot_stop_commits() {
    let mut world = World::running(3);
    let mut state = world.call(0, ToMirror::Probe).0.state;
    world.corrupt(0, move |MirrorCall(call, message)| {
        let tenure = state.tenure.as_mut().unwrap();
        if let ToMirror::Handover(request) = message {
            tenure.set = request.chain().map_or(tenure.set, |chain| chain.newest().id);
        }
        tenure.sealed = Some(Ballot { round: u64::MAX, nonce: 0 });
        (MirrorReply { call, state: state.clone(), answer: Answer::Done }, Vec::new())
    });
    let (end, mut commits) = (world.now + 60 * SECOND, 0);
    while world.now < end {
        world.commit(0, b"entry");
        world.run_for(98 * MS);
        commits += 1;
    }
    assert!(commits > 540, "{commits} of 600");
}

#[test]
fn an_entry_of_the_leaders_own_with_a_spoilt_signature_proves_no_rival() {
    let mut world = World::running(3);
    let seq = world.commit(0, b"entry");
    let (reply, mut bytes) = world.call(0, ToMirror::Read(seq, None));
    *bytes.last_mut().unwrap() ^= 1;
    let state = MirrorState { last: Entry::parse(&bytes).unwrap().0.position(), ..reply.state };
    world.corrupt(0, move |MirrorCall(call, _)| {
        (MirrorReply { call, state: state.clone(), answer: Answer::Done }, bytes.clone())
    });
    world.run_for(30 * SECOND);
    assert_eq!(world.phase(0), Some(Phase::Leading));
}

/// Node 0 was the one member, and a worker of an earlier release died as it grew to three. Only
/// node 0 has the manifest under which both sets decide.
fn with_a_joint_manifest() -> World {
    let mut world = World::running(1);
    world.commit(0, b"kept");
    (0..2).for_each(|_| _ = world.add_node());
    world.run_until("the newcomers", |world| world.entries_on(1).min(world.entries_on(2)) == 3);
    world.restore(0, &FakeDisk::new());
    let (MirrorReply { state, .. }, announced) = world.call(0, ToMirror::Read(3, None));
    let (associated, _, sealed) = Entry::parse(&announced).unwrap().0.parts().unwrap();
    let cipher = Cipher::new(&world.identity.derive("sealrun/1/journal"));
    let mut body = cipher.open(associated, &mut sealed.to_vec()).unwrap().to_vec();
    // The flag follows the name of the target's last node, and CBOR's `true` follows its `false`.
    let flag = body.windows(6).rposition(|it| it.starts_with(b"node") && it[5] == 0xf4).unwrap();
    body[flag + 5] += 1;
    let header = Entry::header(state.last.term, 4, state.last.link, body.len() + OVERHEAD_BYTES);
    cipher.seal(&header, &mut body, 0, &mut world.rng);
    let append =
        ToMirror::Append { ballot: state.ballot, restart: false, frees: false, backed_from: None };
    world.call_with(0, append, [header, body].concat());
    assert_eq!(world.entries_on(0), 4);
    // That release named no sets, so its newcomers counted in the same one as its members.
    let learn = ToMirror::Handover(Request::Learn(chain(&mut world, 0)).into());
    [1, 2].into_iter().for_each(|node| _ = world.call(node, learn.clone()));
    world
}

#[test]
fn a_change_that_an_earlier_release_left_joint_needs_both_sets_and_is_finished() {
    for reached in [&[0][..], &[1, 2]] {
        let mut world = with_a_joint_manifest();
        world.confine(0, reached);
        world.start(0);
        world.run_for(30 * SECOND);
        assert_eq!(world.phase(0), Some(Phase::Starting));
        world.cuts.clear();
        world.run_until("leading", |world| world.phase(0) == Some(Phase::Leading));
        let roles = world.journal(0).status().mirrors.into_iter().map(|mirror| mirror.role);
        assert_eq!(Vec::from_iter(roles), [MirrorRole::Member; 3]);
        world.confine(0, &[1, 2]);
        world.commit(0, b"new");
        assert_eq!(world.payloads(0), ["kept", "new"]);
        assert_eq!(world.journal(0).gap(), None);
    }
}
