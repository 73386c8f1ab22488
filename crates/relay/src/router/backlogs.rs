//! Lets clients send their backlogs after an outage, as fast as those are being answered.
//!
//! All at once, backlogs would keep commits and people who are at their desks waiting for seconds.
//! So only a window of them is under way. The clients say when they have had answers, and so the
//! window follows whatever is slowest: a node, a mirror, a worker or the network.

use super::{ConnectionId, Router};
use sealrun_protocol::Now;
use std::{collections::BTreeMap, time::Duration};

/// In requests.
const LEAST_WINDOW: u64 = 3000;
/// No backlog counts for more, so a false size leaves most of the window to others.
const LARGEST_BACKLOG: u32 = 1000;
/// An answer that takes longer is a sign of queues.
const PROMPT: Duration = Duration::from_millis(300);
/// A backlog that has had no answer by then loses its place. Its worker may be away.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Backlogs {
    /// Each one's size. Connections are numbered in the order of their logins.
    waiting: BTreeMap<ConnectionId, u64>,
    /// Each one's size, and when it was let go.
    under_way: BTreeMap<ConnectionId, (u64, Duration)>,
    under_way_requests: u64,
    /// What the window has gained on its least size.
    growth: u64,
}

impl Backlogs {
    /// It has been answered, has left, or has run out of time.
    pub fn remove(&mut self, id: ConnectionId, now: Now) {
        self.waiting.remove(&id);
        let Some((requests, since)) = self.under_way.remove(&id) else { return };
        self.under_way_requests -= requests;
        if now.tick >= since + PROMPT {
            self.growth = self.growth.saturating_sub(requests / 2);
        } else if !self.waiting.is_empty() {
            // Only a window that holds somebody back has shown that a larger one would do.
            self.growth += requests / 2;
        }
    }

    fn expire(&mut self, now: Now) {
        let late = self.under_way.iter().filter(|(_, (_, since))| now.tick >= *since + PATIENCE);
        for id in late.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.remove(id, now);
        }
        if self.under_way.is_empty() && self.waiting.is_empty() {
            self.growth = 0;
        }
    }

    fn next(&mut self, now: Now) -> Option<ConnectionId> {
        if self.under_way_requests >= LEAST_WINDOW + self.growth {
            return None;
        }
        let (id, requests) = self.waiting.pop_first()?;
        self.under_way.insert(id, (requests, now.tick));
        self.under_way_requests += requests;
        Some(id)
    }
}

impl Router {
    /// See [`sealrun_protocol::route::LinkCommand::Backlog`].
    pub(super) fn handle_backlog(&mut self, id: ConnectionId, requests: u32, now: Now) {
        let Some(guest) = self.guest(id) else { return };
        // A connection gets one place, so that it cannot keep the head of the line.
        let has_named = std::mem::replace(&mut guest.has_named_backlog, true);
        if requests == 0 {
            self.backlogs.remove(id, now);
        } else if !has_named {
            self.backlogs.waiting.insert(id, requests.min(LARGEST_BACKLOG).into());
        } else if !self.backlogs.waiting.contains_key(&id) {
            self.tell_to_go_ahead(id);
        }
        // The party takes silence after anything that it sends for a frozen node.
        self.reassure(id);
        self.release_backlogs(now);
    }

    pub(super) fn review_backlogs(&mut self, now: Now) {
        self.backlogs.expire(now);
        self.release_backlogs(now);
    }

    fn release_backlogs(&mut self, now: Now) {
        while let Some(id) = self.backlogs.next(now) {
            self.tell_to_go_ahead(id);
        }
    }

    fn tell_to_go_ahead(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.go_ahead_due = true;
            self.wake(id);
        }
    }
}
