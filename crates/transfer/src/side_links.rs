//! Links of a downloading client to the nodes of its sources.
//!
//! A piece that is pulled through another node loads two nodes' lines, and not one. Once many have come
//! that way, the client dials the source's own node too, if that is among the URLs that it was given.

use crate::Task;
use sealrun_link::{Link, LinkConfig, LinkSender};
use sealrun_protocol::{
    Address, Identity,
    route::{Lane, MirrorInfo},
};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// So many bytes cost a node far more than a login does.
const WORTH_A_LINK_BYTES: usize = 8 << 20;
const MAX_LINKS: usize = 4;
/// The relay can make up any number.
const MAX_NODES: usize = 256;
pub const IDLE: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct SideLinks {
    /// Without it, nothing is dialled.
    pub settings: Option<(LinkConfig, Arc<Identity>)>,
    pub own_node: Option<u64>,
    /// The bytes that the main link has brought from each other node.
    detours: BTreeMap<u64, usize>,
    /// By mirror.
    links: BTreeMap<Address, Side>,
}

struct Side {
    sender: LinkSender,
    is_up: bool,
    used_at: Duration,
    _task: Task,
}

impl SideLinks {
    /// Returns whether to ask the relay for its list of mirrors.
    pub fn note_piece(&mut self, node: u64, bytes: usize) -> bool {
        if self.settings.is_none() || self.own_node.is_none_or(|own| own == node) {
            return false;
        }
        if self.detours.len() > MAX_NODES {
            self.detours.clear();
        }
        let total = self.detours.entry(node).or_default();
        let before = std::mem::replace(total, total.saturating_add(bytes));
        before < WORTH_A_LINK_BYTES && WORTH_A_LINK_BYTES <= *total
    }

    /// `serve` takes each new link, with its mirror. Must be called inside tokio.
    pub fn handle_mirrors(
        &mut self,
        mirrors: &[MirrorInfo],
        serve: impl Fn(Link, Address) -> Task,
    ) {
        let Some((config, identity)) = &self.settings else { return };
        for info in mirrors.iter().filter(|info| info.up && !info.draining) {
            let Some((node, keys)) = info.id.zip(info.keys.as_ref()) else { continue };
            let direct = LinkConfig { relays: vec![info.node.clone()], ..config.clone() };
            if self.detours.get(&node) >= Some(&WORTH_A_LINK_BYTES)
                && self.links.len() < MAX_LINKS
                && !self.links.contains_key(&keys.address())
                && config.covers(&direct)
            {
                let link = Link::connect(direct, identity.clone(), None, Lane::Bulk);
                let (sender, _task) = (link.sender(), serve(link, keys.address()));
                self.links.insert(
                    keys.address(),
                    Side { sender, is_up: false, used_at: crate::now(), _task },
                );
                self.detours.remove(&node);
            }
        }
    }

    pub fn set_up(&mut self, mirror: Address, is_up: bool) {
        self.links.entry(mirror).and_modify(|side| side.is_up = is_up);
    }

    pub fn link_to(&mut self, mirror: Address, now: Duration) -> Option<&LinkSender> {
        let side = self.links.get_mut(&mirror)?;
        side.used_at = now;
        side.is_up.then_some(&side.sender)
    }

    pub fn close_idle(&mut self, now: Duration) {
        self.links.retain(|_, side| now < side.used_at + IDLE);
    }
}
