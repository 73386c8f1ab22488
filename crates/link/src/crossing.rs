//! When a link needs a second connection to get past a cut between nodes, and what goes by that.
//!
//! No node can bridge a clean cut, but a party that reaches both sides can. Its own node goes on
//! getting every datagram, so that its silence about a recipient shows that the cut has healed.

use crate::{frame::Side, search::Search};
use sealrun_protocol::{
    Address,
    route::{Datagram, Route},
};
use std::{collections::BTreeMap, time::Duration};

/// The node has found a way to a recipient if it has not complained within this time.
const COMPLAINT_WITHIN: Duration = Duration::from_secs(3);
/// After the last complaint. An idle worker calls its mirrors more often.
const LINGER: Duration = Duration::from_secs(120);
const MAX_RECIPIENTS: usize = 1 << 14;

#[derive(Default)]
pub struct Crossing {
    /// The nodes on this side, and until when the other side is of interest.
    cut: Option<(Side, Duration)>,
    /// Each with the time of the first datagram for it since the last complaint.
    beyond: BTreeMap<Recipient, Option<Duration>>,
    is_up: bool,
    search: Search,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Recipient {
    Service(Address),
    AtNode(u64),
}

impl Crossing {
    /// The node has no way to this recipient, and reaches only the nodes of `side`.
    pub fn handle_beyond(&mut self, to: Route, side: Side, now: Duration) {
        if !self.is_up && self.cut.as_ref().is_some_and(|(old, _)| *old != side) {
            self.search = Search::default();
        }
        self.cut = Some((side, now + LINGER));
        if self.beyond.len() >= MAX_RECIPIENTS {
            self.beyond.clear();
        }
        self.beyond.insert(to.into(), None);
    }

    /// Whether the second connection has logged in.
    pub fn set_up(&mut self, is_up: bool) {
        if std::mem::replace(&mut self.is_up, is_up) != is_up {
            self.search = Search::default();
        }
    }

    /// Returns when to call it again, unless something changes sooner.
    pub fn review(&mut self, now: Duration) -> Option<Duration> {
        let until = self.cut.as_ref()?.1;
        if now >= until {
            *self = Self::default();
            return None;
        }
        Some(self.search.review(!self.is_up, None, now).map_or(until, |at| at.min(until)))
    }

    /// While a second connection is wanted, the nodes that are of no use for it.
    pub fn wanted_beyond(&self) -> Option<&Side> {
        self.cut.as_ref().filter(|_| self.is_up || self.search.is_on()).map(|(side, _)| side)
    }

    /// Whether it is for the other side to say that this address is absent.
    pub fn leads_to(&self, address: Address) -> bool {
        self.is_up && self.beyond.contains_key(&Recipient::Service(address))
    }

    /// The part of a datagram that goes by the second connection too.
    pub fn share(&mut self, datagram: &Datagram, now: Duration) -> Option<Datagram> {
        let mut to = Vec::new();
        for (route, head) in datagram.to.iter().filter(|_| self.is_up) {
            let Some(since) = self.beyond.get_mut(&(*route).into()) else { continue };
            if now >= *since.get_or_insert(now) + COMPLAINT_WITHIN {
                self.beyond.remove(&(*route).into());
            }
            to.push((*route, head.clone()));
        }
        (!to.is_empty()).then(|| Datagram { to, data: datagram.data.clone() })
    }
}

impl From<Route> for Recipient {
    fn from(route: Route) -> Self {
        match route {
            Route::Service { address, .. } => Self::Service(address),
            Route::Back { node, .. } | Route::Part { node, .. } => Self::AtNode(node),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn only_what_is_beyond_the_cut_crosses_and_only_until_it_heals() {
        let [near, far] = [1, 2].map(|it| Route::control(Address([it; 32])));
        let to = vec![(near, "a".into()), (far, "b".into())];
        let (mut crossing, datagram) = (Crossing::default(), Datagram { to, data: "c".into() });
        for now in (0..600).map(|second| second * SECOND) {
            if now < 300 * SECOND {
                crossing.handle_beyond(far, Side::new(), now);
            }
            crossing.review(now);
            crossing.set_up(crossing.wanted_beyond().is_some());
            let expected = (now < 303 * SECOND).then(|| datagram.to[1..].to_vec());
            assert_eq!(crossing.share(&datagram, now).map(|it| it.to), expected, "{now:?}");
        }
        assert_eq!(crossing.wanted_beyond(), None);
    }

    #[test]
    fn nodes_that_are_merely_dead_are_seldom_looked_for() {
        let (mut crossing, mut seconds) = (Crossing::default(), 0);
        for now in (0..3600).map(|second| second * SECOND) {
            crossing.handle_beyond(Route::Back { node: 1, connection: 1 }, Side::new(), now);
            crossing.review(now);
            seconds += u32::from(crossing.wanted_beyond().is_some());
        }
        assert_eq!(seconds, 15);
    }
}
