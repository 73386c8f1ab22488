//! What nodes tell each other: their seats, the services connected to them, and the host's rules.
//!
//! Gossip on a trunk is numbered. A receiver that finds a gap says so, and gets everything again.

use super::{
    ConnectionId, Router,
    connection::Kind,
    services::{Claim, Service},
};
use crate::message::{KnownSeat, News, Offer, PeerFrame};
use sealrun_protocol::Now;
use std::time::Duration;

const OFFERS_PER_FRAME: usize = 1000;
pub const RULES_PER_FRAME: usize = 100;
/// Reports of the same gap keep coming until the reset has arrived.
const RESET_GAP: Duration = Duration::from_millis(300);

impl Router {
    pub(super) fn handle_gossip(&mut self, id: ConnectionId, number: u64, news: News, now: Now) {
        let connection = self.connections.get_mut(&id).map(|connection| &mut connection.kind);
        let Some(Kind::Inbound(trunk)) = connection else { return };
        if news != News::Reset && trunk.next_gossip != Some(number) {
            return;
        }
        trunk.next_gossip = number.checked_add(1);
        let (speaker, node) = (trunk.seat.clone(), trunk.node);
        match news {
            News::Reset => self.withdraw_all(node, now),
            News::Seats(seats) => self.handle_seats(&speaker, seats),
            News::Rules(entries) => self.handle_rules(entries, now),
            News::Offers(offers) => {
                offers.into_iter().for_each(|o| self.handle_offer(node, o, now))
            }
        }
        self.start_dials(now);
    }

    pub(super) fn withdraw_all(&mut self, node: u64, now: Now) {
        for (address, lane) in self.services.at_node(node) {
            self.handle_offer(node, Offer { address, lane, rank: None, institute: None }, now);
        }
    }

    pub(super) fn gossip_again(&mut self, id: ConnectionId, now: Now) {
        if self.outbound(id).is_some_and(|trunk| now.tick >= trunk.last_reset + RESET_GAP) {
            self.gossip_everything(id, now);
        }
    }

    /// Offers come before seats, so that a mirror is reachable by the time that it is listed.
    pub(super) fn gossip_everything(&mut self, id: ConnectionId, now: Now) {
        let Some(trunk) = self.outbound(id) else { return };
        trunk.last_reset = now.tick;
        self.gossip(id, News::Reset);
        for rules in self.policy.entries().chunks(RULES_PER_FRAME) {
            self.gossip(id, News::Rules(rules.to_vec()));
        }
        for service in self.services.at_node(self.me.node) {
            self.gossip(id, News::Offers(vec![self.offer(service)]));
        }
        let seats = self.own_seat().into_iter().chain(self.seats.known()).collect();
        self.gossip(id, News::Seats(seats));
    }

    pub(super) fn announce_service(&mut self, service: Service) {
        self.gossip_to_all(&News::Offers(vec![self.offer(service)]));
    }

    pub(super) fn announce_seat(&mut self) {
        self.seats.version += 1;
        self.gossip_to_all(&News::Seats(self.own_seat().into_iter().collect()));
    }

    pub(super) fn gossip_to_all(&mut self, news: &News) {
        for id in self.seats.control_trunks() {
            self.gossip(id, news.clone());
        }
    }

    fn gossip(&mut self, id: ConnectionId, news: News) {
        let Some(trunk) = self.outbound(id) else { return };
        match (trunk.urgent.back_mut(), news) {
            (Some(PeerFrame::Gossip { news: News::Offers(batch), .. }), News::Offers(offers))
                if batch.len() < OFFERS_PER_FRAME =>
            {
                batch.extend(offers);
            }
            (_, news) => {
                trunk.urgent.push_back(PeerFrame::Gossip { number: trunk.next_gossip, news });
                trunk.next_gossip += 1;
            }
        }
        self.wake(id);
    }

    fn handle_seats(&mut self, speaker: &str, seats: Vec<KnownSeat>) {
        for known in seats {
            if known.seat == speaker {
                let version = self.seats.version;
                self.seats.update(known.clone());
                // Two nodes that join through this one at the same time must learn of each other.
                if self.seats.version != version {
                    self.gossip_to_all(&News::Seats(vec![known]));
                }
            } else if !self.policy.is_forgotten(&known.seat, Some(known.mirror.address())) {
                self.seats.introduce(known);
            }
        }
    }

    fn handle_offer(&mut self, node: u64, offer: Offer, now: Now) {
        let service = (offer.address, offer.lane);
        self.move_service(service, now, |router| {
            router.services.remove(service, node, None);
            if let Some(rank) = offer.rank {
                let claim = Claim { rank, node, connection: None, institute: offer.institute };
                router.services.add(service, claim);
            }
        });
    }

    fn offer(&self, (address, lane): Service) -> Offer {
        let claim = self.services.best_here((address, lane));
        let institute = claim.and_then(|claim| claim.institute.clone());
        Offer { address, lane, rank: claim.map(|claim| claim.rank), institute }
    }

    fn own_seat(&self) -> Option<KnownSeat> {
        let mirror = self.mirror.clone()?;
        Some(KnownSeat { seat: self.me.seat.clone(), mirror, draining: self.draining })
    }
}
