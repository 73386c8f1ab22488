//! Lets clients send their backlogs after an outage, as fast as those are being answered.
//!
//! All at once, backlogs would keep commits and people who are at their desks waiting for seconds.
//! So only a window of them is under way. The clients say when they have had answers, and so the
//! window follows whatever is slowest: a node, a mirror, a worker or the network.

use super::{
    ConnectionId,
    connections::{Connection, Connections},
};
use sealrun_link::frame::Frame;
use sealrun_protocol::Now;
use std::{collections::BTreeMap, time::Duration};

/// In requests.
const LEAST_WINDOW: u64 = 4000;
/// No backlog counts for more, so a false size leaves most of the window to others.
const LARGEST_BACKLOG: u32 = 1000;
/// An answer that takes this much longer than the quickest is a sign of queues, which may be on the
/// workers' machines, where no node sees them.
const PROMPT: Duration = Duration::from_millis(300);
/// A backlog that has had no answer by then loses its place, and narrows the window.
const PATIENCE: Duration = Duration::from_secs(1);
/// While this much waits to reach this node or its mirror, nobody is let go.
const FULL_QUEUE_BYTES: usize = 2 << 20;
/// A line that is empty for less has not ended.
const RUSH_OUTLASTS: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Pacer {
    /// A connection gets only one place in the line, however often it asks.
    places: BTreeMap<ConnectionId, u64>,
    window: Window,
    rush_until: Option<Duration>,
    is_full: bool,
}

#[derive(Default)]
struct Window {
    /// Each one's size, by its place.
    waiting: BTreeMap<(u64, ConnectionId), u64>,
    /// Each institute's next place. Its backlogs lie as far apart as they are large, so institutes
    /// take turns, and one with many false backlogs mostly delays its own.
    ends: BTreeMap<(bool, Option<String>), u64>,
    /// The place of the last to be let go.
    head: [u64; 2],
    /// Each one's size, and when it was let go.
    under_way: BTreeMap<ConnectionId, (u64, Duration)>,
    under_way_requests: u64,
    /// What the window has gained on its least size.
    growth: u64,
    /// Of the answers in this rush.
    quickest: Option<Duration>,
}

impl Pacer {
    /// Whether clients wait for their turn.
    pub fn is_pacing(&self) -> bool {
        !self.window.waiting.is_empty()
    }

    /// Returns whether a rush has begun or ended. Workers are told, since their large results would
    /// otherwise take a fifth of the network, only to wait in this node's memory.
    pub fn review_rush(&mut self, is_any_peer_pacing: bool, now: Now) -> bool {
        let was_rush = self.is_rush();
        if self.is_pacing() || is_any_peer_pacing {
            self.rush_until = Some(now.tick + RUSH_OUTLASTS);
        }
        self.rush_until.take_if(|until| *until <= now.tick);
        was_rush != self.is_rush()
    }

    pub fn is_rush(&self) -> bool {
        self.rush_until.is_some()
    }

    /// Twice, in one packet, since a worker that misses the end keeps its results waiting.
    pub fn tell_of_rush(&self, id: ConnectionId, connections: &mut Connections, now: Now) {
        (0..2).for_each(|_| connections.hint(id, Frame::Rush(self.is_rush()), now));
    }

    /// See [`sealrun_protocol::route::LinkCommand::Backlog`].
    pub fn handle_backlog(
        &mut self,
        id: ConnectionId,
        (requests, is_worker): (u32, bool),
        connections: &mut Connections,
        now: Now,
    ) {
        let Some(party) = connections.get(id).and_then(Connection::party) else { return };
        match self.places.get(&id).copied() {
            _ if requests == 0 => self.window.handle_answer(id, self.places.remove(&id), now),
            None => {
                let (institute, requests) =
                    (party.login().institute.clone(), requests.min(LARGEST_BACKLOG));
                self.places.insert(id, self.window.add(id, (is_worker, institute), requests.into()));
            }
            Some(place) if self.window.waiting.contains_key(&(place, id)) => {}
            // Its go-ahead was lost.
            Some(_) => connections.wake_with(id, Connection::go_ahead),
        }
        // The party takes silence after anything that it sends for a frozen node.
        connections.hint(id, Frame::InLine, now);
        self.release(connections, now);
    }

    pub fn remove(&mut self, id: ConnectionId) {
        self.window.remove(id, self.places.remove(&id));
    }

    pub fn handle_tick(&mut self, queue_bytes: usize, connections: &mut Connections, now: Now) {
        self.is_full = queue_bytes >= sealrun_protocol::xv!("X_FULL", 2 << 20) as usize;
        for (k, v) in [("queue_kb", queue_bytes as u64 >> 10), ("full", self.is_full as u64 * 100), ("rush", self.is_rush() as u64 * 100), ("waiting", self.window.waiting.len() as u64), ("under_way", self.window.under_way_requests), ("growth", self.window.growth)] { sealrun_protocol::x::add("p", k, v); } // X
        self.window.expire(now);
        self.release(connections, now);
    }

    fn release(&mut self, connections: &mut Connections, now: Now) {
        while !(self.is_full && (sealrun_protocol::xv!("X_BRAKE", 0) == 1 || self.window.waiting.first_key_value().is_some_and(|(it, _)| it.0 >> 48 > 0)))
            && let Some(id) = self.window.next(now)
        {
            connections.wake_with(id, Connection::go_ahead);
        }
    }
}

impl Window {
    /// Returns its place.
    fn add(&mut self, id: ConnectionId, institute: (bool, Option<String>), requests: u64) -> u64 {
        let class = usize::from(institute.0);
        let end = self.ends.entry(institute).or_default();
        let place = self.head[class].max(*end).max((class as u64) << 48);
        *end = place + requests;
        self.waiting.insert((place, id), requests);
        place
    }

    /// Returns its size if it was under way.
    fn remove(&mut self, id: ConnectionId, place: Option<u64>) -> u64 {
        if let Some(place) = place {
            self.waiting.remove(&(place, id));
        }
        let requests = self.under_way.remove(&id).map_or(0, |(requests, _)| requests);
        self.under_way_requests -= requests;
        requests
    }

    fn handle_answer(&mut self, id: ConnectionId, place: Option<u64>, now: Now) {
        let wait = self.under_way.get(&id).map(|&(_, since)| now.tick - since);
        let requests = self.remove(id, place);
        let Some(wait) = wait else { return };
        sealrun_protocol::x::add("p", "answer_ms", wait.as_millis() as u64); // X
        let quickest = *self.quickest.insert(self.quickest.map_or(wait, |it| it.min(wait)));
        if wait >= quickest + sealrun_protocol::xms!("X_PROMPT", 300) {
            self.growth = self.growth.saturating_sub(requests / 2);
        } else if !self.waiting.is_empty() {
            // Only a window that holds somebody back has shown that a larger one would do.
            self.growth += requests / 2;
        }
    }

    fn expire(&mut self, now: Now) {
        let late = self.under_way.iter().filter(|(_, (_, since))| now.tick >= *since + sealrun_protocol::xms!("X_PATIENCE", 1000));
        for id in late.map(|(id, _)| *id).collect::<Vec<_>>() {
            sealrun_protocol::x::add("p", "expired", 1); // X
            let requests = self.remove(id, None);
            self.growth = self.growth.saturating_sub(requests / 2);
        }
        if self.under_way.is_empty() && self.waiting.is_empty() {
            *self = Self::default();
        }
    }

    fn next(&mut self, now: Now) -> Option<ConnectionId> {
        if self.under_way_requests >= sealrun_protocol::xv!("X_WIN", 12000) + self.growth {
            return None;
        }
        let ((place, id), requests) = self.waiting.pop_first()?;
        self.head[(place >> 48) as usize] = place;
        self.under_way.insert(id, (requests, now.tick));
        self.under_way_requests += requests;
        Some(id)
    }
}
