//! Which of the worker's two control links carries each call to its mirrors.
//!
//! Usually one link carries them all, so that an entry goes up the lab's line once. The link that
//! serves requests is on another node, and helps in two cases:
//! - When a node dies, thousands of parties dial the others at once, and a new login can take a
//!   second. It stands in until then.
//! - In a rush, the links between nodes are the narrowest part. It then takes its own node's mirror
//!   a copy of its own. See `journal/around-the-trunks.md`.

use sealrun_protocol::route::{Datagram, LinkCommand, LinkEvent, Route};

/// Turns both links' events into those of one link.
#[derive(Default)]
pub struct Failover {
    is_serving_link_up: bool,
    is_mirror_link_up: bool,
    /// All calls go by the serving link.
    is_active: bool,
    serving_node: Option<u64>,
    mirror_node: Option<u64>,
    /// Each node's ID, and the route to its mirror.
    mirrors: Vec<(u64, Route)>,
    is_rush: bool,
}

/// One command, or the parts of one datagram.
#[derive(Debug, Default, PartialEq)]
pub struct Shares {
    pub serving_link: Option<LinkCommand>,
    pub mirror_link: Option<LinkCommand>,
}

impl Failover {
    /// Returns the event for the worker. `Up` also tells it that calls under way may be lost.
    pub fn handle_mirror_link(&mut self, event: LinkEvent) -> Option<LinkEvent> {
        match &event {
            LinkEvent::Up => (self.is_mirror_link_up, self.is_active) = (true, false),
            LinkEvent::Down(_) | LinkEvent::Outage if self.is_active => return None,
            LinkEvent::Down(_) => {
                self.mirror_node = None;
                self.is_active =
                    std::mem::take(&mut self.is_mirror_link_up) && self.is_serving_link_up;
                return Some(if self.is_active { LinkEvent::Up } else { event });
            }
            LinkEvent::Node(node) => self.mirror_node = Some(*node),
            LinkEvent::Rush(is_on) => self.is_rush = *is_on,
            LinkEvent::Mirrors(list) => {
                let known = list.iter().filter_map(|it| it.id.zip(it.keys.as_ref()));
                self.mirrors =
                    known.map(|(node, keys)| (node, Route::control(keys.address()))).collect();
            }
            _ => {}
        }
        Some(event)
    }

    /// Returns the event for the worker.
    pub fn handle_serving_link(&mut self, event: LinkEvent) -> Option<LinkEvent> {
        let is_wanted = self.is_active || matches!(event, LinkEvent::Delivery(_));
        match event {
            LinkEvent::Up => self.is_serving_link_up = true,
            LinkEvent::Down(_) => {
                let had_calls = self.shortcut().is_some();
                (self.is_serving_link_up, self.is_active, self.serving_node) = (false, false, None);
                if had_calls {
                    return Some(LinkEvent::Up);
                }
            }
            LinkEvent::Node(node) => {
                self.serving_node = Some(node);
                return Some(if is_wanted { event } else { LinkEvent::OtherNode(node) });
            }
            _ => {}
        }
        is_wanted.then_some(event)
    }

    /// Whether the worker can commit, although clients cannot reach it.
    pub fn is_serving_link_behind(&self) -> bool {
        self.is_mirror_link_up && !self.is_serving_link_up
    }

    /// Whether this event of the mirror link is a reason for the serving link to dial at once.
    pub fn wakes_serving_link(&self, event: &LinkEvent) -> bool {
        *event == LinkEvent::Up && !self.is_serving_link_up
    }

    pub fn share(&self, command: LinkCommand) -> Shares {
        match (command, self.shortcut()) {
            (command, _) if self.is_active => {
                Shares { serving_link: Some(command), mirror_link: None }
            }
            (LinkCommand::Send(Datagram { to, data }), Some((node, mirror)))
                if to.iter().any(|(route, _)| *route == mirror) =>
            {
                let (there, others) = to.into_iter().partition(|(route, _)| match route {
                    Route::Service { .. } => *route == mirror,
                    Route::Back { node: at, .. } | Route::Part { node: at, .. } => *at == node,
                });
                let [serving_link, mirror_link] = [there, others].map(|to: Vec<_>| {
                    (!to.is_empty()).then(|| LinkCommand::Send(Datagram { to, data: data.clone() }))
                });
                Shares { serving_link, mirror_link }
            }
            (command, _) => Shares { serving_link: None, mirror_link: Some(command) },
        }
    }

    /// The serving link's node and its mirror, while that mirror's calls go by that link.
    fn shortcut(&self) -> Option<(u64, Route)> {
        let node = self.serving_node.filter(|_| self.is_rush)?;
        self.mirror_node.filter(|&other| other != node)?;
        self.mirrors.iter().copied().find(|(at, _)| *at == node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use LinkEvent::Up;
    use sealrun_protocol::{Identity, Rng, route::MirrorInfo};

    fn down() -> LinkEvent {
        LinkEvent::Down("lost".into())
    }

    fn both_up() -> Failover {
        let mut links = Failover::default();
        assert_eq!(links.handle_serving_link(Up), None);
        assert_eq!(links.handle_mirror_link(down()), Some(down()), "it has never been up");
        assert_eq!(links.handle_mirror_link(Up), Some(Up));
        links
    }

    #[test]
    fn the_serving_link_stands_in_until_the_mirror_link_is_back() {
        let (mut links, list) = (both_up(), LinkEvent::Mirrors(Vec::new()));
        assert_eq!(links.handle_serving_link(list.clone()), None);
        assert_eq!(links.handle_mirror_link(down()), Some(Up));
        assert_eq!(links.handle_mirror_link(down()), None);
        assert!(links.is_active);
        assert_eq!(links.handle_serving_link(list.clone()), Some(list));
        assert_eq!(links.handle_mirror_link(Up), Some(Up));
        assert!(!links.is_active);
    }

    #[test]
    fn the_serving_link_is_behind_while_only_the_other_is_up() {
        let mut links = both_up();
        links.handle_serving_link(down());
        links.handle_mirror_link(down());
        assert!(links.wakes_serving_link(&Up) && !links.wakes_serving_link(&down()));
        assert!(!links.is_serving_link_behind());
        links.handle_mirror_link(Up);
        assert!(links.is_serving_link_behind());
        links.handle_serving_link(Up);
        assert!(!links.is_serving_link_behind() && !links.wakes_serving_link(&Up));
    }

    #[test]
    fn the_worker_hears_of_an_outage_whichever_link_fails_first() {
        let mut links = both_up();
        links.handle_mirror_link(down());
        assert_eq!(links.handle_serving_link(down()), Some(down()));
        assert!(!links.is_active);

        let mut links = both_up();
        assert_eq!(links.handle_serving_link(down()), None);
        assert_eq!(links.handle_mirror_link(down()), Some(down()));
    }

    #[test]
    fn in_a_rush_each_node_gets_its_own_copy_and_a_loss_is_reported() {
        let keys = [1, 2].map(|seed| Identity::generate(&mut Rng::seeded(seed)).public().clone());
        let [near, far] = [0, 1].map(|at| Route::control(keys[at].address()));
        let [near_client, far_client, elsewhere] =
            [0, 1, 2].map(|node| Route::Part { node, connection: 9, start: 0, end: 1 });
        let send = |to: &[Route]| {
            let to = to.iter().map(|&route| (route, "head".into())).collect();
            Some(LinkCommand::Send(Datagram { to, data: "data".into() }))
        };
        let mut links = both_up();
        let list = keys.into_iter().zip(0..).map(|(keys, id)| MirrorInfo {
            node: id.to_string(),
            keys: Some(keys),
            up: true,
            draining: false,
            id: Some(id),
            ..MirrorInfo::default()
        });
        links.handle_mirror_link(LinkEvent::Mirrors(list.collect()));
        links.handle_mirror_link(LinkEvent::Node(0));
        assert_eq!(links.handle_serving_link(LinkEvent::Node(1)), Some(LinkEvent::OtherNode(1)));
        let all = [near, far, near_client, far_client, elsewhere];
        let whole = |to| Shares { serving_link: None, mirror_link: send(to) };
        assert_eq!(links.share(send(&all).unwrap()), whole(&all));

        links.handle_mirror_link(LinkEvent::Rush(true));
        let (serving_link, mirror_link) =
            (send(&[far, far_client]), send(&[near, near_client, elsewhere]));
        assert_eq!(links.share(send(&all).unwrap()), Shares { serving_link, mirror_link });
        let without_its_mirror = [near, far_client];
        assert_eq!(links.share(send(&without_its_mirror).unwrap()), whole(&without_its_mirror));
        assert_eq!(links.handle_serving_link(down()), Some(Up));
        assert_eq!(links.share(send(&all).unwrap()), whole(&all));
    }
}
