//! Reading the other nodes' registers: whom to poll when, and how far each has been read.
//!
//! Reads are numbered. A peer has been *read for* a number once all that it held has come, in answer
//! to a poll that was first sent after that number was given out.

use super::neighbours::Neighbour;
use sealrun_protocol::{
    Address, Envelope, Rng, backoff,
    fleet::{Cursor, Exchange},
    quorum,
    route::{Datagram, LinkCommand, MirrorInfo, Route},
};
use std::time::Duration;

const FIRST_RETRY: Duration = Duration::from_millis(100);
/// While this mirror has no vote.
const LONGEST_RETRY: Duration = Duration::from_secs(1);
/// Between two polls of a peer that has no news.
const INTERVAL: Duration = Duration::from_secs(10);
/// The number of the read that begins as the mirror opens.
const FIRST_READ: u64 = 1;
/// A peer that has left this many polls unanswered is away, for the host's purposes.
const SILENT_POLLS: u32 = 3;

pub struct Peers {
    own: Address,
    /// `None` until the relay has listed the mirrors.
    peers: Option<Vec<Peer>>,
    /// What an earlier run had seen, until then.
    earlier: Vec<Neighbour>,
    /// Whether a node that is not among those must have joined since.
    is_earlier_whole: bool,
    has_news: bool,
    list_at: Option<Duration>,
    newest_read: u64,
    rng: Rng,
}

#[derive(Clone, Default)]
struct Peer {
    /// `None` for a node that has never been heard from. It may hold anything.
    mirror: Option<Address>,
    seen: Neighbour,
    /// It has said that it saw this mirror's node join, with a vote, in its last page.
    admits: bool,
    /// The read that began once every peer had been read.
    second_read: Option<u64>,
    cursor: Cursor,
    /// The open poll's nonce, and the newest read when it was first sent.
    poll: Option<(u64, u64)>,
    read_for: u64,
    has_vote: bool,
    /// Polls since it last answered with a vote.
    polls: u32,
    due_at: Duration,
}

impl Peer {
    fn is_voting(&self) -> bool {
        self.has_vote && self.polls < SILENT_POLLS
    }
}

impl Peers {
    pub fn new(own: Address, earlier: Vec<Neighbour>, rng: Rng) -> Self {
        Self {
            own,
            peers: None,
            earlier,
            is_earlier_whole: true,
            has_news: false,
            list_at: None,
            newest_read: FIRST_READ,
            rng,
        }
    }

    pub fn neighbours(&self) -> impl Iterator<Item = &Neighbour> {
        self.iter().map(|peer| &peer.seen).chain(&self.earlier)
    }

    /// Whether [`Self::neighbours`] may have changed. An old disk's are not saved as new ones.
    pub fn take_news(&mut self) -> bool {
        self.peers.is_some() && std::mem::take(&mut self.has_news)
    }

    /// The disk may have gone back, and then passes a node's second disk for its first.
    pub fn forget_joins(&mut self) {
        self.is_earlier_whole = false;
        self.earlier.iter_mut().for_each(|it| it.is_added = false);
        self.peers.iter_mut().flatten().for_each(|peer| peer.seen.is_added = false);
        self.has_news = true;
    }

    pub fn handle_up(&mut self, now: Duration) {
        self.list_at = Some(now);
        self.peers.iter_mut().flatten().for_each(|peer| peer.due_at = now);
        self.newest_read += 1;
    }

    /// A lab's own mirror is not in the relay's list, and has no peers.
    pub fn handle_mirrors(&mut self, list: &[MirrorInfo], now: Duration) {
        let address = |info: &MirrorInfo| info.keys.as_ref().map(|keys| keys.address());
        let is_listed = list.iter().any(|info| address(info) == Some(self.own));
        let others = list.iter().filter(|info| is_listed && address(info) != Some(self.own));
        let peer = |info: &MirrorInfo| {
            let mirror = address(info);
            let known = self.iter().find(|peer| mirror.is_some() && peer.mirror == mirror).cloned();
            Peer { mirror, seen: self.recognise(&info.node, mirror), ..known.unwrap_or_default() }
        };
        self.peers = Some(others.map(peer).collect());
        (self.earlier, self.has_news) = (Vec::new(), true);
        // The relay sends each change, but any message may be lost.
        let is_whole = self.iter().all(|peer| peer.mirror.is_some());
        self.list_at = is_listed.then_some(now + if is_whole { INTERVAL } else { LONGEST_RETRY });
    }

    fn recognise(&self, node: &str, mirror: Option<Address>) -> Neighbour {
        let same = self.neighbours().find(|it| mirror.is_some() && it.mirror == mirror);
        let is_added = match same.or_else(|| self.neighbours().find(|it| it.node == node)) {
            Some(before) if same.is_some() || mirror.is_none() => {
                return Neighbour { node: node.into(), ..before.clone() };
            }
            Some(before) => before.is_added && before.mirror.is_none(),
            None => {
                self.iter().next().is_some() || self.is_earlier_whole && !self.earlier.is_empty()
            }
        };
        Neighbour { node: node.into(), mirror, is_added }
    }

    /// Returns the number to pass to [`Self::is_majority_read`].
    pub fn begin_read(&mut self, now: Duration) -> u64 {
        // The reads that begin while a poll is open share the next one.
        for peer in self.peers.iter_mut().flatten() {
            peer.due_at = peer.due_at.min(peer.poll.map_or(now, |_| now + FIRST_RETRY));
        }
        self.newest_read += 1;
        self.newest_read
    }

    pub fn awaits(&self, nonce: u64) -> bool {
        self.iter().any(|peer| peer.poll.is_some_and(|(open, _)| open == nonce))
    }

    /// Call it once the page's values are stored.
    pub fn handle_page(&mut self, page: &Exchange, now: Duration) {
        let &Exchange::Page { nonce, cursor, is_last, has_vote, saw_it_join } = page else {
            return;
        };
        for peer in self.peers.iter_mut().flatten() {
            let Some((_, read)) = peer.poll.take_if(|(open, _)| *open == nonce) else { continue };
            (peer.cursor, peer.has_vote) = (cursor, has_vote);
            if has_vote {
                peer.polls = 0;
            }
            if is_last {
                (peer.read_for, peer.admits) = (read, has_vote && saw_it_join == Some(true));
            }
            if !is_last || read < self.newest_read {
                peer.due_at = now;
            } else if has_vote {
                peer.due_at = now + INTERVAL;
            }
        }
    }

    pub fn due(&mut self, has_vote: bool, now: Duration) -> Vec<LinkCommand> {
        let mut commands = Vec::new();
        let mut asks_for_list = self.list_at.is_some_and(|at| at <= now);
        for peer in self.peers.iter_mut().flatten().filter(|peer| peer.due_at <= now) {
            let Some(to) = peer.mirror else { continue };
            // It may be silent because it has a new disk, and so another address.
            asks_for_list |= peer.poll.is_some() && peer.polls >= SILENT_POLLS;
            let (nonce, _) = *peer.poll.get_or_insert_with(|| (self.rng.u64(), self.newest_read));
            let limit = if has_vote { INTERVAL } else { LONGEST_RETRY };
            peer.due_at = now + backoff(FIRST_RETRY, peer.polls, limit);
            peer.polls = peer.polls.saturating_add(1);
            let poll = Exchange::Poll { mirror: self.own, nonce, cursor: peer.cursor };
            let datagram = Datagram::new(Route::control(to), Envelope::Registers(poll).encode());
            commands.push(LinkCommand::Send(datagram));
        }
        if asks_for_list {
            self.list_at = Some(now + if self.peers.is_some() { INTERVAL } else { LONGEST_RETRY });
            commands.push(LinkCommand::ListMirrors);
        }
        commands
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        let reachable = self.iter().filter(|peer| peer.mirror.is_some());
        reachable.map(|peer| peer.due_at).chain(self.list_at).min()
    }

    pub fn has(&self, mirror: Address) -> bool {
        self.iter().any(|peer| peer.mirror == Some(mirror))
    }

    pub fn is_alone(&self) -> bool {
        self.peers.as_ref().is_some_and(Vec::is_empty)
    }

    /// A majority would not do: the lost disk may have been one of only two that held a value.
    pub fn are_all_read(&self) -> bool {
        self.peers.is_some() && self.iter().all(|peer| peer.read_for >= FIRST_READ)
    }

    /// Whether a new disk may vote. A node that had yet to hear of this one may have counted a write by
    /// its old list, so once all have been read they are read again.
    pub fn fill_a_new_disk(&mut self, now: Duration) -> bool {
        if self.iter().count() < 3 {
            // By a list of one or two nodes, it has that write itself.
            return self.are_all_read();
        } else if self.are_all_read() && self.iter().any(|peer| peer.second_read.is_none()) {
            let read = Some(self.begin_read(now));
            self.peers.iter_mut().flatten().for_each(|peer| peer.second_read = read);
        }
        let is_read_again = |it: &Peer| it.second_read.is_some_and(|read| it.read_for >= read);
        self.are_all_read() && self.iter().all(is_read_again) || self.admit_a_new_node()
    }

    /// Whether this mirror is a new node's, and has read enough. A node that makes their number even
    /// raises the quorum, so it must not wait for one that is down. Any other can, and must: after two
    /// additions, a quorum need not meet one that the absent node's list would give.
    fn admit_a_new_node(&self) -> bool {
        let others = self.iter().count();
        others % 2 == 1 && self.iter().filter(|peer| peer.admits).count() >= quorum::size(others)
    }

    pub fn saw_join(&self, mirror: Address) -> bool {
        self.iter().any(|peer| peer.mirror == Some(mirror) && peer.seen.is_added)
    }

    /// This mirror counts as one.
    pub fn is_majority_read(&self, read: u64) -> bool {
        let others = self.iter().filter(|peer| peer.read_for >= read).count();
        self.peers.as_ref().is_some_and(|peers| others + 1 >= quorum::size(peers.len() + 1))
    }

    /// Whether each answers, and has a vote.
    pub fn are_all_voting(&self) -> bool {
        self.are_all_read() && self.iter().all(Peer::is_voting)
    }

    fn iter(&self) -> impl Iterator<Item = &Peer> {
        self.peers.iter().flatten()
    }
}
