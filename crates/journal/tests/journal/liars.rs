//! Mirrors that answer with their true keys, and say anything.

use crate::world::{SECOND, World};
use sealrun_journal::Phase;
use sealrun_protocol::{
    Rng,
    mirror::{Answer, Ballot, Entry, MirrorCall, MirrorReply, MirrorState, Position, ToMirror},
};
use sealrun_storage::fake::FakeDisk;

/// Grants every vote, claims `last`, and answers every read with `data`.
fn claim(world: &mut World, node: usize, term: u64, last: Position, data: Vec<u8>) {
    let mut ballot = Ballot { term, candidate: 0 };
    world.corrupt(node, move |MirrorCall(call, message)| {
        if let ToMirror::Vote(vote) = message {
            ballot = vote;
        }
        let state = MirrorState { ballot, first_seq: 1, last, ..MirrorState::default() };
        let data = if matches!(message, ToMirror::Read(..)) { data.clone() } else { Vec::new() };
        (MirrorReply { call, state, answer: Answer::Done }, data)
    });
}

#[test]
fn one_liar_cannot_fence_a_worker_and_stops_only_a_rebuilt_one_until_it_is_given_up() {
    let endless = Position { term: u64::MAX, seq: u64::MAX, ..Position::default() };
    for term in [0, 1000, u64::MAX] {
        let mut world = World::running(3);
        world.commit(0, b"started");
        let true_prefix = world.call(1, ToMirror::Read(1, None)).1;
        claim(&mut world, 0, term, endless, true_prefix);
        world.run_for(60 * SECOND);
        assert_eq!(world.phase(0), Some(Phase::Leading));
        world.cut_power(0, 0);
        world.lead(0);
        world.restore(0, &FakeDisk::new());
        world.lead_without(0, 0);
        assert_eq!(world.payloads(0), ["started"]);
        assert!(world.journal(0).status().term < 2000);
    }
}

#[test]
fn a_forged_spliced_or_headless_log_is_never_adopted() {
    let mut world = World::running(1);
    let backup = world.copies[0].disk.copy();
    (0..3).for_each(|_| _ = world.commit(0, b"entry"));
    world.cut_power(0, 0);
    world.lead(0);
    let (reply, whole) = world.call(0, ToMirror::Read(1, None));
    let mut entries = Vec::new();
    let mut rest = &whole[..];
    while let Ok((entry, after)) = Entry::parse(rest) {
        entries.push(entry.bytes);
        rest = after;
    }
    let mut altered = entries[1..].concat();
    altered[Entry::HEADER_BYTES + 2] ^= 1;
    let spliced = [entries[0], entries[2], entries[3], entries[4]].concat();
    for data in [altered, spliced, entries[2..].concat()] {
        claim(&mut world, 0, 2, reply.state.last, data);
        world.restore(0, &backup);
        world.start(0);
        world.run_for(60 * SECOND);
        assert_eq!((world.phase(0), world.journal(0).last_seq()), (Some(Phase::Starting), 1));
    }
}

#[test]
fn random_lies_from_every_mirror_cost_an_intact_disk_no_entry() {
    for seed in 0..20 {
        let mut world = World::new(seed, 3);
        world.lead(0);
        let first = world.commit(0, b"accepted");
        let data = [1, first].map(|from| world.call(0, ToMirror::Read(from, None)).1);
        world.commit(0, b"started");
        for node in 0..3 {
            let (mut rng, data, mut ballot) = (world.rng.fork(), data.clone(), Ballot::default());
            world.corrupt(node, move |MirrorCall(call, message)| {
                if let ToMirror::Vote(theirs) | ToMirror::Append { ballot: theirs, .. } = message {
                    ballot = theirs;
                }
                let number =
                    |rng: &mut Rng| [0, 1, 2, 4, ballot.term, u64::MAX][rng.below(6) as usize];
                let last = Position {
                    term: number(&mut rng),
                    seq: number(&mut rng),
                    ..Position::default()
                };
                let state = MirrorState {
                    ballot,
                    first_seq: number(&mut rng),
                    last,
                    ..MirrorState::default()
                };
                let answers = [Answer::Done, Answer::Gap, Answer::Full, Answer::Appended(last)];
                let answer = answers[rng.below(4) as usize].clone();
                (MirrorReply { call, state, answer }, data[rng.below(2) as usize].clone())
            });
        }
        for _ in 0..3 {
            world.run_for(20 * SECOND);
            assert_eq!(world.payloads(0), ["accepted", "started"], "seed {seed}");
            world.cut_power(0, seed);
            world.start(0);
        }
    }
}

#[test]
fn a_worker_that_is_sent_its_own_entries_does_not_take_its_disk_for_old() {
    let endless = Position { term: u64::MAX, seq: u64::MAX, ..Position::default() };
    let mut world = World::running(3);
    let before = world.commit(0, b"started");
    world.cut_power(0, 0);
    world.start(0);
    // It wins a term, and is outbid before it can commit.
    world.run_until("a term", |world| world.journal(0).last_seq() > before);
    (1..3).for_each(|node| world.nodes[node].up = false);
    world.run_for(SECOND);
    let true_log = world.call(0, ToMirror::Read(1, None)).1;
    (1..3).for_each(|node| world.nodes[node].up = true);
    (0..3).for_each(|node| claim(&mut world, node, 1000, endless, true_log.clone()));
    world.run_for(60 * SECOND);
    assert!(world.journal(0).was_behind(), "no copy was begun");
    assert!(!world.journal(0).went_back());
}

#[test]
fn all_mirrors_together_cannot_fence_a_worker_without_a_rivals_entry() {
    let endless = Position { term: u64::MAX, seq: u64::MAX, ..Position::default() };
    for (nodes, term) in [(1, 1000), (3, 1000), (3, u64::MAX)] {
        let mut world = World::running(nodes);
        world.commit(0, b"started");
        let (reply, true_log) = world.call(0, ToMirror::Read(1, None));
        let honest = Vec::from_iter(world.nodes.iter().map(|node| node.disk.copy()));
        for last in [endless, Position::default(), reply.state.last] {
            (0..nodes).for_each(|node| claim(&mut world, node, term, last, true_log.clone()));
            world.run_for(60 * SECOND);
            assert_eq!(world.phase(0), Some(Phase::Leading));
        }
        let seq = world.write(0, b"ended");
        (0..nodes).for_each(|node| world.reform(node, &honest[node]));
        world.run_until("a commit", |world| world.journal(0).committed() >= seq);
        assert_eq!(world.payloads(0), ["started", "ended"]);
    }
}
