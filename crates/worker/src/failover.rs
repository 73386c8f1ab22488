//! Which of the worker's two control links carries its calls to mirrors.
//!
//! When a node dies, thousands of parties dial the others at once, and a new login can take a second.
//! The link that serves requests is on another node already, so it stands in until then.

use sealrun_protocol::route::LinkEvent;

/// Turns both links' events into those of one link.
#[derive(Default)]
pub struct Failover {
    is_serving_link_up: bool,
    is_mirror_link_up: bool,
    is_active: bool,
}

impl Failover {
    /// Whether calls go by the serving link.
    pub fn is_active(&self) -> bool {
        self.is_active
    }

    /// Returns the event for the worker. `Up` also tells it that calls under way may be lost.
    pub fn handle_mirror_link(&mut self, event: LinkEvent) -> Option<LinkEvent> {
        match event {
            LinkEvent::Up => (self.is_mirror_link_up, self.is_active) = (true, false),
            LinkEvent::Down(_) | LinkEvent::Outage if self.is_active => return None,
            LinkEvent::Down(_) => {
                self.is_active =
                    std::mem::take(&mut self.is_mirror_link_up) && self.is_serving_link_up;
                return Some(if self.is_active { LinkEvent::Up } else { event });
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
            LinkEvent::Down(_) => (self.is_serving_link_up, self.is_active) = (false, false),
            _ => {}
        }
        is_wanted.then_some(event)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use LinkEvent::Up;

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
        assert!(links.is_active());
        assert_eq!(links.handle_serving_link(list.clone()), Some(list));
        assert_eq!(links.handle_mirror_link(Up), Some(Up));
        assert!(!links.is_active());
    }

    #[test]
    fn the_worker_hears_of_an_outage_whichever_link_fails_first() {
        let mut links = both_up();
        links.handle_mirror_link(down());
        assert_eq!(links.handle_serving_link(down()), Some(down()));
        assert!(!links.is_active());

        let mut links = both_up();
        assert_eq!(links.handle_serving_link(down()), None);
        assert_eq!(links.handle_mirror_link(down()), Some(down()));
    }
}
