//! Lets parties send their backlogs after an outage, as fast as those are being answered.
//!
//! All at once, backlogs would keep commits and people who are at their desks waiting for seconds.
//! So each kind of [`Cargo`] has a line, and only a window of it is under way. The parties say when
//! they have had answers, and so the window follows whatever is slowest: a node, a mirror, a worker
//! or the network. See `journal/receipts-first.md`.

use super::{
    ConnectionId,
    connections::{Connection, Connections},
};
use sealrun_link::frame::Frame;
use sealrun_protocol::{Now, route::Cargo};
use sealrun_protocol::{x, xms, xv}; // X
use std::{collections::BTreeMap, time::Duration};

/// No backlog counts for more, so a false size leaves most of the window to others.
const LARGEST_BACKLOG: u64 = 1000;
/// A backlog that has had no answer by then loses its place, and narrows the window.
const PATIENCE: Duration = Duration::from_secs(1);
/// A line that is empty for less has not ended.
const RUSH_OUTLASTS: Duration = Duration::from_millis(500);

pub struct Pacer {
    /// In the order of their cargoes.
    lines: [Line; 3],
    /// The earliest cargo that waits at another node.
    elsewhere: Option<Cargo>,
    rush_until: Option<Duration>,
    is_full: bool,
    peers_full: bool,
}

struct Line {
    cargo: Cargo,
    /// A connection gets only one place, however often it asks.
    places: BTreeMap<ConnectionId, u64>,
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

impl Default for Pacer {
    fn default() -> Self {
        let lines = [Cargo::Requests, Cargo::Results, Cargo::Blobs].map(Line::new);
        Self { lines, elsewhere: None, rush_until: None, is_full: false, peers_full: false }
    }
}

impl Pacer {
    /// The earliest cargo that waits here.
    pub fn first_in_line(&self) -> Option<Cargo> {
        self.lines.iter().find(|line| !line.waiting.is_empty()).map(|line| line.cargo)
    }

    pub fn report(&self) -> (Option<Cargo>, bool) { (self.first_in_line(), self.is_full) } // X

    /// Returns whether a rush has begun or ended. Workers are told, and then get in line too.
    pub fn review_rush(&mut self, now: Now) -> bool {
        let was_rush = self.is_rush();
        if self.first_in_line().or(self.elsewhere).is_some() {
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
        (id, cargo): (ConnectionId, Cargo),
        size: u32,
        connections: &mut Connections,
        now: Now,
    ) {
        let Some(party) = connections.get(id).and_then(Connection::party) else { return };
        let line = &mut self.lines[cargo as usize];
        match line.places.get(&id) {
            _ if size == 0 => line.handle_answer(id, now),
            None => line.add(id, party.login().institute.clone(), size.into()),
            Some(&place) if line.waiting.contains_key(&(place, id)) => {}
            // Its go-ahead was lost.
            Some(_) => connections.wake_with(id, |it| it.go_ahead(cargo)),
        }
        // The party takes silence after anything that it sends for a frozen node.
        connections.hint(id, Frame::InLine(cargo), now);
        self.release(connections, now);
    }

    pub fn remove(&mut self, id: ConnectionId) {
        self.lines.iter_mut().for_each(|line| _ = line.remove(id));
    }

    pub fn handle_tick(
        &mut self,
        queue_bytes: usize,
        elsewhere: (Option<Cargo>, bool),
        connections: &mut Connections,
        now: Now,
    ) {
        (self.elsewhere, self.peers_full) = elsewhere;
        self.is_full = queue_bytes >= xv!("X_FULL", 1000000) as usize * 1024;
        for (k, v) in [("queue_kb", queue_bytes as u64 >> 10), ("full", self.is_full as u64 * 100), ("rush", self.is_rush() as u64 * 100)] { x::add("p", k, v); } // X
        for (l, k) in self.lines.iter().zip([["wait0", "way0"], ["wait1", "way1"], ["wait2", "way2"]]) { x::add("p", k[0], l.waiting.len() as u64); x::add("p", k[1], l.under_way_size); } // X
        self.lines.iter_mut().for_each(|line| line.expire(now));
        self.release(connections, now);
    }

    fn release(&mut self, connections: &mut Connections, now: Now) {
        let Some(first) = self.first_in_line().into_iter().chain(self.elsewhere).min() else { return };
        for line in &mut self.lines {
            let least = [xv!("X_WIN", 12000), xv!("X_RWIN", 8000), xv!("X_BWIN", 16000)][line.cargo as usize];
            let mut window = match line.cargo {
                cargo if cargo == first => least + line.growth,
                Cargo::Results => least * xv!("X_SHARE", 70) / 100,
                _ => 0,
            };
            if (self.is_full || self.peers_full) && line.cargo != Cargo::Requests { window /= 2; }
            while line.under_way_size < window
                && let Some(id) = line.next(now)
            {
                connections.wake_with(id, |it| it.go_ahead(line.cargo));
            }
            line.growth = line.growth.min(window.saturating_sub(least));
        }
    }
}

impl Line {
    fn new(cargo: Cargo) -> Self {
        let (places, waiting, ends, head, under_way, under_way_size, growth, quickest) =
            Default::default();
        Self { cargo, places, waiting, ends, head, under_way, under_way_size, growth, quickest }
    }

    fn add(&mut self, id: ConnectionId, institute: Option<String>, size: u64) {
        let end = self.ends.entry(institute).or_default();
        let place = if self.cargo == Cargo::Blobs { size } else { self.head.max(*end) };
        *end = place + size.min(LARGEST_BACKLOG);
        self.places.insert(id, place);
        self.waiting.insert((place, id), size.min(LARGEST_BACKLOG));
    }

    fn next(&mut self, now: Now) -> Option<ConnectionId> {
        let ((place, id), size) = self.waiting.pop_first()?;
        self.head = place;
        self.under_way.insert(id, (size, now.tick));
        self.under_way_size += size;
        Some(id)
    }

    /// Returns its size and when it was let go, if it was under way.
    fn remove(&mut self, id: ConnectionId) -> Option<(u64, Duration)> {
        self.waiting.remove(&(self.places.remove(&id)?, id));
        self.under_way.remove(&id).inspect(|(size, _)| self.under_way_size -= size)
    }

    fn handle_answer(&mut self, id: ConnectionId, now: Now) {
        let Some((size, since)) = self.remove(id) else { return };
        let wait = now.tick - since;
        x::add("p", ["answer_ms", "ranswer_ms", "banswer_ms"][self.cargo as usize], wait.as_millis() as u64); // X
        let quickest = *self.quickest.insert(self.quickest.map_or(wait, |it| it.min(wait)));
        if wait >= quickest + if self.cargo == Cargo::Results { xms!("X_PROMPT", 200) } else { xms!("X_RPROMPT", 300) } {
            self.growth = self.growth.saturating_sub(size / 2);
        } else if !self.waiting.is_empty() {
            // Only a window that holds somebody back has shown that a larger one would do.
            self.growth += size / 2;
        }
    }

    fn expire(&mut self, now: Now) {
        let late = self.under_way.extract_if(.., |_, (_, since)| now.tick >= *since + xms!("X_PATIENCE", 3000));
        for (_, (size, _)) in late {
            x::add("p", "expired", 1); // X
            self.under_way_size -= size;
            self.growth = self.growth.saturating_sub(size / 2);
        }
        if self.under_way.is_empty() && self.waiting.is_empty() {
            *self = Self { places: std::mem::take(&mut self.places), ..Self::new(self.cargo) };
        }
    }
}
