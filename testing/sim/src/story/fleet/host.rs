//! What the relay's host does: takes nodes away, replaces a disk whenever a node has said that the
//! next can go, and edits tokens, quotas and blocks on any node, running or not.

use super::FleetStory;
use crate::{Promise, Violation, world::Who};
use sealrun_protocol::{Address, Hash};
use sealrun_relay::policy::{Policy, Quota, Rule};
use sealrun_storage::fake::FakeDisk;
use std::{collections::BTreeSet, time::Duration};

const INSTITUTE: &str = "oxford";

#[derive(Default)]
pub struct Host {
    /// The node whose new disk has yet to say that the next can go.
    refilling: Option<usize>,
    /// The nodes that have had one since the last calm.
    pub replaced: BTreeSet<usize>,
    /// Each with whether a node that holds it has said that most nodes do.
    bans: Vec<(Ban, bool)>,
}

#[derive(Clone, Copy, Debug)]
enum Ban {
    Token(Hash),
    Key(Address),
}

impl FleetStory {
    pub(super) fn tend_nodes(&mut self) {
        let world = &mut self.story.world;
        let nodes = (0..world.nodes.len()).map(Who::Node);
        let (away, up): (Vec<_>, Vec<_>) =
            nodes.partition(|&it| world[it].paused_until > world.now);
        match (world.dice.below(5), world.dice.any(away.iter().copied()), world.dice.any(up)) {
            (0, ..) => self.replace_a_disk(),
            (1, ..) => self.block_and_lose_the_disk(),
            (2, Some(back), Some(next)) => {
                world.resume(back);
                self.turn_off(next);
            }
            (_, None, Some(next)) => {
                world.report.count("fleet: a node was away");
                self.turn_off(next);
            }
            _ => away.into_iter().for_each(|back| world.resume(back)),
        }
    }

    pub(super) fn replace_a_disk(&mut self) {
        let world = &mut self.story.world;
        let node = self.host.refilling.unwrap_or_else(|| world.dice.below(world.nodes.len()));
        tracing::debug!("node {node} gets a new disk");
        world.report.count("fleet: a node got a new disk");
        world.swap_mirror_disk(node, &FakeDisk::new());
        world.epoch_may_change = true;
        self.host.refilling = Some(node);
        self.host.replaced.insert(node);
    }

    pub(super) fn edit_rules(&mut self) {
        let (world, host) = (&mut self.story.world, &mut self.host);
        let node = world.dice.below(world.nodes.len());
        let (choice, random) = (world.dice.below(8), world.dice.rng().bytes());
        let (wall_ms, name) = (world.clock(Who::Node(node)).wall_ms, || INSTITUTE.to_owned());
        world.change_rules(node, |policy| {
            let tokens = policy.institute(INSTITUTE).map_or(Vec::new(), |it| it.tokens.clone());
            let mut ban = |tokens: &[Hash]| {
                host.bans.extend(tokens.iter().map(|&token| (Ban::Token(token), false)));
            };
            tracing::debug!("edit {choice} of the rules on node {node}");
            match (choice, tokens.split_last()) {
                (0 | 1, Some(_)) => {
                    ban(&tokens);
                    policy.set(Rule::End { institute: name(), expires_ms: 0 }, wall_ms);
                }
                (2, Some((_, older))) => {
                    ban(older);
                    policy.revoke_old_tokens(INSTITUTE);
                }
                (3 | 4, Some(_)) => policy.set(Rule::Quota(name(), Quota::Storage, None), wall_ms),
                (5, _) => {
                    host.bans.push((Ban::Key(Address(random)), false));
                    policy.set(Rule::Key { address: Address(random), blocked: true }, wall_ms);
                }
                _ => policy.set(Rule::Token(name(), Hash(random)), wall_ms),
            }
        });
    }

    /// A key is blocked on a node that reaches no other, and then that node's disk is lost.
    fn block_and_lose_the_disk(&mut self) {
        let world = &mut self.story.world;
        let node = *self.host.refilling.get_or_insert(world.dice.below(world.nodes.len()));
        for other in (0..world.nodes.len()).filter(|&other| other != node) {
            world.cut(Who::Node(node), Who::Node(other), Duration::from_millis(100));
        }
        let address = Address(world.dice.rng().bytes());
        let wall_ms = world.clock(Who::Node(node)).wall_ms;
        world.change_rules(node, |it| it.set(Rule::Key { address, blocked: true }, wall_ms));
        self.host.bans.push((Ban::Key(address), world.are_rules_confirmed(node)));
        self.replace_a_disk();
    }

    /// The host looks at the nodes' status.
    pub(super) fn watch_nodes(&mut self) {
        let world = &mut self.story.world;
        self.host.refilling.take_if(|node| world.nodes[*node].are_registers_copied());
        let confirming = (0..world.nodes.len()).filter(|&node| world.are_rules_confirmed(node));
        let policies = Vec::from_iter(confirming.map(|node| world.nodes[node].rules()));
        for (ban, is_confirmed) in &mut self.host.bans {
            *is_confirmed |= policies.iter().any(|policy| ban.is_held_by(policy));
        }
    }

    pub(super) fn are_nodes_level(&mut self) -> bool {
        self.watch_nodes();
        self.story.world.nodes.iter().all(|node| node.are_registers_copied())
    }

    pub(super) fn check_tokens(&mut self) -> Result<(), Violation> {
        self.wait_until("the nodes' rules stay apart", |fleet| {
            let nodes = &fleet.story.world.nodes;
            nodes.iter().all(|node| node.rules() == nodes[0].rules())
        })?;
        let world = &mut self.story.world;
        for (ban, _) in self.host.bans.iter().filter(|(_, is_confirmed)| *is_confirmed) {
            world.report.count("fleet: a revoked token or blocked key was tried");
            if ban.is_broken_by(world.nodes[0].rules()) {
                world.checker.fail(Promise::Access, format!("{ban:?} is admitted again"));
            }
        }
        world.checker.verdict()
    }
}

impl Ban {
    /// A node that has never heard of a token has not heard of its revocation either.
    fn is_held_by(self, policy: &Policy) -> bool {
        let is_known = |token| {
            policy.entries().iter().any(|it| it.rule == Rule::Token(INSTITUTE.into(), token))
        };
        !self.is_broken_by(policy) && !matches!(self, Self::Token(token) if !is_known(token))
    }

    fn is_broken_by(self, policy: &Policy) -> bool {
        match self {
            Self::Token(token) => policy.holder(&token).is_some(),
            Self::Key(address) => !policy.is_blocked(address),
        }
    }
}
