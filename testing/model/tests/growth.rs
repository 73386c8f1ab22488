//! A cluster of three grows to five while one register is written, by any node's list of nodes.
//!
//! Not covered: lost disks, and nodes that are forgotten.

use sealrun_model::search::{prove, violation};
use stateright::{Model, Property};

const IS_READ: &str = "every quorum of votes has a confirmed value";
const NODES: usize = 5;

struct Rule {
    /// Given how many nodes there are, how many voters a new one must read, unless it reads every node.
    enough: fn(u32) -> u32,
    /// It does that twice over.
    reads_again: bool,
}

/// Sets of nodes are bits, and a list is the first so many.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    listed: u32,
    lists: [u32; NODES],
    read: [u8; NODES],
    read_as_voters: [u8; NODES],
    /// How many nodes each had read or been, when it began to read again.
    first_pass: [u32; NODES],
    voters: u8,
    holders: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Add,
    Read { by: usize, of: usize },
    ReadAgain(usize),
    Vote(usize),
    Write { through: usize, to: u8 },
}

fn quorums(listed: u32, voters: u8) -> impl Iterator<Item = u8> {
    (0..1u8 << listed).filter(move |set| set & !voters == 0 && set.count_ones() > listed / 2)
}

impl Model for Rule {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World { listed: 3, lists: [3, 3, 3, 4, 5], voters: 0b111, ..World::default() }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let nodes = 0..world.listed as usize;
        steps.extend((nodes.end < NODES).then_some(Step::Add));
        for node in nodes.clone() {
            let sets = quorums(world.lists[node], world.voters).filter(|_| world.holders == 0);
            steps.extend(sets.map(|to| Step::Write { through: node, to }));
            if world.voters >> node & 1 == 0 {
                let others = nodes.clone().filter(|&of| of != node);
                steps.extend(others.map(|of| Step::Read { by: node, of }));
                let has_read_all = world.read[node].count_ones() + 1 == world.lists[node];
                let is_again = world.first_pass[node] == world.lists[node];
                steps.extend((has_read_all && !is_again).then_some(Step::ReadAgain(node)));
                let is_ready = has_read_all && (is_again || !self.reads_again)
                    || world.read_as_voters[node].count_ones() >= (self.enough)(world.lists[node]);
                steps.extend(is_ready.then_some(Step::Vote(node)));
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        match step {
            Step::Add => next.listed += 1,
            Step::Read { by, of } => {
                let list = next.lists[by].max(next.lists[of]);
                (next.lists[by], next.lists[of]) = (list, list);
                next.read[by] |= 1 << of;
                next.read_as_voters[by] |= next.voters & (1 << of);
                next.holders |= ((next.holders >> of) & 1) << by;
            }
            Step::ReadAgain(node) => {
                (next.read[node], next.first_pass[node]) = (0, next.lists[node])
            }
            Step::Vote(node) => next.voters |= 1 << node,
            Step::Write { to, .. } => next.holders = to,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IS_READ, |_, world: &World| {
                let mut all = world.lists.iter().flat_map(|&list| quorums(list, world.voters));
                world.holders == 0 || all.all(|set| set & world.holders != 0)
            }),
            Property::sometimes(
                "a node votes that another has not heard of",
                |_, world: &World| world.voters > 0b111 && world.lists[0] == 3,
            ),
        ]
    }
}

#[test]
fn only_a_node_that_makes_their_number_even_may_vote_on_the_word_of_a_majority() {
    assert!(
        violation(Rule { enough: |nodes| (nodes - 1) / 2 + 1, reads_again: true }, IS_READ)
            .is_some()
    );
    let enough = |nodes| if nodes % 2 == 0 { nodes / 2 } else { nodes };
    println!("{} states", prove(Rule { enough, reads_again: true }));
}

#[test]
fn new_nodes_that_read_every_node_only_once_can_miss_a_write() {
    assert!(violation(Rule { enough: |nodes| nodes, reads_again: false }, IS_READ).is_some());
}
