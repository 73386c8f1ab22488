//! Lets parties send their backlogs after an outage, as fast as those are being answered.
//!
//! All at once, backlogs would keep commits and people who are at their desks waiting for seconds.
//! So they form a line, and only a window of it is under way. The parties say when
//! they have had answers, and so the window follows whatever is slowest: a node, a mirror, a worker
//! or the network. See `journal/receipts-first.md`.

use super::{
    ConnectionId,
    connections::{Connection, Connections},
};
use sealrun_link::frame::Frame;
use sealrun_protocol::{Now, timers::TURN_LASTS};
use std::{collections::BTreeMap, time::Duration};

/// No backlog counts for more, so a false size leaves most of the window to others.
const LARGEST_BACKLOG: u64 = 1000;
/// A line that is empty for less has not ended.
const RUSH_OUTLASTS: Duration = Duration::from_millis(500);
/// The last backlogs' results come after the line has ended. For this long, a busy node is put down
/// to them.
const RESULTS_WITHIN: Duration = Duration::from_secs(10);
/// In requests. It keeps a node of four cores busy at a round trip of 40 ms, and more would only
/// lengthen the queues in which newcomers wait.
const LEAST_WINDOW: u64 = 8_000;
/// An answer that takes this much longer than the quickest is a sign of queues, which may be on
/// the workers' machines, where no node sees them.
const PROMPT: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Pacer {
    line: Line,
    rush_until: Option<Duration>,
    results_until: Duration,
}

#[derive(Default)]
struct Line {
    /// A connection gets only one place, however often it asks.
    places: BTreeMap<ConnectionId, u64>,
    window: Window,
}

#[derive(Default)]
struct Window {
    /// Each one's size, by its place.
    waiting: BTreeMap<(u64, ConnectionId), u64>,
    /// Each institute's next place. Its backlogs lie as far apart as they are large, so institutes
    /// take turns, and one with many false backlogs mostly delays its own.
    ends: BTreeMap<Option<String>, u64>,
    /// The place of the last to be let go.
    head: u64,
    /// Each one's size, and when it was let go.
    under_way: BTreeMap<ConnectionId, (u64, Duration)>,
    under_way_size: u64,
    /// What the window has gained on its least size.
    growth: u64,
    /// Of the answers in this rush.
    quickest: Option<Duration>,
}

impl Pacer {
    /// Whether anybody waits at this node.
    pub fn has_line(&self) -> bool {
        !self.line.window.waiting.is_empty()
    }

    pub fn is_rush(&self) -> bool {
        self.rush_until.is_some()
    }

    /// Twice, in one packet, since a worker that misses the end keeps asking for turns.
    pub fn tell_of_rush(&self, id: ConnectionId, connections: &mut Connections, now: Now) {
        (0..2).for_each(|_| connections.hint(id, Frame::Rush(self.is_rush()), now));
    }

    /// See [`sealrun_protocol::route::LinkCommand::Backlog`].
    pub fn handle_backlog(
        &mut self,
        id: ConnectionId,
        size: u32,
        connections: &mut Connections,
        now: Now,
    ) {
        let Some(party) = connections.get(id).and_then(Connection::party) else { return };
        let line = &mut self.line;
        match line.places.get(&id) {
            _ if size == 0 => line.handle_answer(id, now),
            None => line.add(id, party.login().institute.clone(), size.into()),
            Some(&place) if line.window.waiting.contains_key(&(place, id)) => {}
            // Its go-ahead was lost.
            Some(_) => connections.wake_with(id, Connection::go_ahead),
        }
        // The party takes silence after anything that it sends for a frozen node.
        connections.hint(id, Frame::InLine, now);
        self.release(connections, now);
    }

    pub fn remove(&mut self, id: ConnectionId) {
        self.line.remove(id);
    }

    /// Returns whether a rush has begun or ended. Workers are told.
    pub fn handle_tick(
        &mut self,
        has_line_elsewhere: bool,
        is_busy: bool,
        connections: &mut Connections,
        now: Now,
    ) -> bool {
        self.line.window.expire(now);
        self.release(connections, now);
        let was_rush = self.is_rush();
        let has_line = self.has_line() || has_line_elsewhere;
        if has_line {
            self.results_until = now.tick + RESULTS_WITHIN;
        }
        if has_line || (was_rush && is_busy && now.tick < self.results_until) {
            self.rush_until = Some(now.tick + RUSH_OUTLASTS);
        }
        self.rush_until.take_if(|until| *until <= now.tick);
        was_rush != self.is_rush()
    }

    fn release(&mut self, connections: &mut Connections, now: Now) {
        while let Some(id) = self.line.window.next(now) {
            connections.wake_with(id, Connection::go_ahead);
        }
    }
}

impl Line {
    fn add(&mut self, id: ConnectionId, institute: Option<String>, size: u64) {
        let Window { waiting, ends, head, .. } = &mut self.window;
        let end = ends.entry(institute).or_default();
        let place = (*head).max(*end);
        *end = place + size.min(LARGEST_BACKLOG);
        waiting.insert((place, id), size.min(LARGEST_BACKLOG));
        self.places.insert(id, place);
    }

    /// Returns its size and when it was let go, if it was under way.
    fn remove(&mut self, id: ConnectionId) -> Option<(u64, Duration)> {
        let Window { waiting, under_way, under_way_size, .. } = &mut self.window;
        waiting.remove(&(self.places.remove(&id)?, id));
        under_way.remove(&id).inspect(|(size, _)| *under_way_size -= size)
    }

    fn handle_answer(&mut self, id: ConnectionId, now: Now) {
        let Some((size, since)) = self.remove(id) else { return };
        let (Window { waiting, growth, quickest, .. }, wait) = (&mut self.window, now.tick - since);
        let quickest = *quickest.insert(quickest.map_or(wait, |it| it.min(wait)));
        if wait >= quickest + PROMPT {
            *growth = growth.saturating_sub(size / 2);
        } else if !waiting.is_empty() {
            // Only a window that holds somebody back has shown that a larger one would do.
            *growth += size / 2;
        }
    }
}

impl Window {
    fn next(&mut self, now: Now) -> Option<ConnectionId> {
        if self.under_way_size >= LEAST_WINDOW + self.growth {
            return None;
        }
        let ((place, id), size) = self.waiting.pop_first()?;
        self.head = place;
        self.under_way.insert(id, (size, now.tick));
        self.under_way_size += size;
        Some(id)
    }

    /// A backlog that has had no answer loses its part of the window, and narrows it.
    fn expire(&mut self, now: Now) {
        let late = self.under_way.extract_if(.., |_, (_, since)| now.tick >= *since + TURN_LASTS);
        for (_, (size, _)) in late {
            self.under_way_size -= size;
            self.growth = self.growth.saturating_sub(size / 2);
        }
        if self.under_way.is_empty() && self.waiting.is_empty() {
            *self = Self::default();
        }
    }
}
