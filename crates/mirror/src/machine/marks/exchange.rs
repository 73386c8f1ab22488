//! Leaving a mark with another node, holding other nodes' marks, and redeeming one.
//!
//! ```text
//! stopping mirror              holder
//!   Stopping               ->
//!                          <-  Ticket
//!   saves the mark, stops and starts
//!   Redeem                 ->
//!                          <-  Redeemed
//! ```

use crate::handover::{Pool, Whereabouts};
use minicbor::{Decode, Encode};
use sealrun_protocol::{Address, Rng, backoff, policy::Seat, route::MirrorInfo};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

const FIRST_RETRY: Duration = Duration::from_millis(100);
const LONGEST_RETRY: Duration = Duration::from_secs(1);
/// How long a stop waits for the other nodes. Those of an earlier release never answer.
pub const STOP_PATIENCE: Duration = Duration::from_secs(1);
/// A node that stopped in order is expected back for so long. The holder may well be the next to stop,
/// and a mirror that has left a mark cannot return without it.
const EXPECTED_BACK: Duration = Duration::from_secs(120);
/// The tries after which a start says what it is waiting for.
const QUIET_TRIES: u32 = 8;

/// Each has a random number from the asker's present run.
#[derive(Clone, Copy, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Message {
    #[n(0)]
    Stopping(#[n(0)] u64),
    /// `None` from a mirror that is stopping too.
    #[n(1)]
    Ticket(#[n(0)] u64, #[n(1)] Option<u64>),
    /// With the ticket.
    #[n(2)]
    Redeem(#[n(0)] u64, #[n(1)] u64),
    /// Says whether the ticket counts for that run. It counts for no other.
    #[n(3)]
    Redeemed(#[n(0)] u64, #[n(1)] bool),
}

/// What shows that a disk is the one on which its mirror last stopped.
#[derive(Clone, Encode, Decode)]
pub struct Ticket {
    #[n(0)]
    holder: Seat,
    #[n(1)]
    number: u64,
}

pub struct Marks {
    phase: Phase,
    /// Only in memory, so that no restore brings back one that has been redeemed.
    held: BTreeMap<Address, Held>,
    /// When each mirror last said that it was stopping.
    stopped_at: BTreeMap<Address, Duration>,
    outbox: VecDeque<(Address, Message)>,
    rng: Rng,
}

struct Held {
    asked_by: u64,
    ticket: u64,
    redeemed_by: Option<u64>,
}

enum Phase {
    Redeeming(Call, Ticket),
    Serving,
    Stopping(Call, Stop),
    Stopped,
}

struct Call {
    nonce: u64,
    tries: u32,
    retry_at: Duration,
}

struct Stop {
    unanswered: Vec<Address>,
    /// Those whose ticket would be worth saving. None would while every node is up.
    holders: Vec<Seat>,
    give_up_at: Duration,
}

pub enum Order {
    Save(Ticket),
    /// The ticket can never count again. It says whether it does now.
    Resume(bool),
}

impl Marks {
    pub fn new(saved: Option<Ticket>, mut rng: Rng) -> Self {
        let phase = saved.map_or(Phase::Serving, |it| Phase::Redeeming(Call::new(&mut rng), it));
        let (held, stopped_at, outbox) = Default::default();
        Self { phase, held, stopped_at, outbox, rng }
    }

    /// The mirror must then confirm nothing, or a disk with its mark could lack that.
    pub fn is_mute(&self) -> bool {
        !matches!(self.phase, Phase::Serving)
    }

    pub fn is_redeeming(&self) -> bool {
        matches!(self.phase, Phase::Redeeming(..))
    }

    /// The node whose answer it needs before it serves.
    pub fn awaited_holder(&self) -> Option<&str> {
        let Phase::Redeeming(_, ticket) = &self.phase else { return None };
        Some(ticket.holder.1.as_deref().unwrap_or_default())
    }

    pub fn is_stopping(&self) -> bool {
        matches!(self.phase, Phase::Stopping(..))
    }

    /// Only the host may say that the holder has lost its memory.
    pub fn stop_redeeming(&mut self) {
        if self.is_redeeming() {
            self.phase = Phase::Serving;
        }
    }

    pub fn begin_stop(&mut self, own: Address, pool: &Pool, now: Duration) {
        if self.is_mute() {
            return;
        }
        let mirror = |node: &MirrorInfo| node.keys.as_ref().map(|keys| keys.address());
        let others = || pool.nodes().iter().filter(|node| mirror(node) != Some(own));
        let is_missed = |node: &MirrorInfo| {
            let stopped_at = mirror(node).and_then(|it| self.stopped_at.get(&it));
            !node.up && stopped_at.is_none_or(|&at| now > at + EXPECTED_BACK)
        };
        // A zone's machines may reboot together.
        let zone =
            pool.nodes().iter().find(|it| mirror(it) == Some(own)).and_then(|it| it.zone.as_ref());
        let mut holders = Vec::from_iter(others().filter(|node| node.up && !node.draining));
        if holders.iter().any(|node| node.zone.as_ref() != zone) {
            holders.retain(|node| node.zone.as_ref() != zone);
        }
        let is_wanted = others().any(is_missed);
        let seat = |node: &MirrorInfo| Some(Seat(mirror(node)?, Some(node.node.clone())));
        let stop = Stop {
            unanswered: others().filter(|node| node.up).filter_map(mirror).collect(),
            holders: holders.into_iter().filter(|_| is_wanted).filter_map(seat).collect(),
            give_up_at: now + STOP_PATIENCE,
        };
        self.phase = Phase::Stopping(Call::new(&mut self.rng), stop);
    }

    /// `from` has signed it.
    pub fn handle(
        &mut self,
        from: Address,
        message: Message,
        pool: &Pool,
        now: Duration,
    ) -> Option<Order> {
        match (message, &mut self.phase) {
            (Message::Stopping(nonce), _) if pool.lists(from) => {
                self.stopped_at.insert(from, now);
                let ticket = self.issue_ticket(from, nonce);
                self.outbox.push_back((from, Message::Ticket(nonce, ticket)));
            }
            (Message::Redeem(nonce, ticket), _) => {
                let held = self.held.get_mut(&from).filter(|it| it.ticket == ticket);
                let counts = held.is_some_and(|it| *it.redeemed_by.get_or_insert(nonce) == nonce);
                self.outbox.push_back((from, Message::Redeemed(nonce, counts)));
            }
            (Message::Ticket(nonce, number), Phase::Stopping(call, stop))
                if nonce == call.nonce =>
            {
                stop.unanswered.retain(|&it| it != from);
                let holder = stop.holders.iter().find(|it| it.0 == from).cloned();
                let (holder, number) = holder.zip(number)?;
                self.phase = Phase::Stopped;
                return Some(Order::Save(Ticket { holder, number }));
            }
            (Message::Redeemed(nonce, counts), Phase::Redeeming(call, Ticket { holder, .. }))
                if nonce == call.nonce && askees(holder, pool).any(|it| it == from) =>
            {
                let counts = counts && from == holder.0;
                self.phase = Phase::Serving;
                return Some(Order::Resume(counts));
            }
            _ => {}
        }
        None
    }

    /// A mirror with a mark is mute until it has redeemed that. So this one runs on some other disk.
    pub fn note_active(&mut self, mirror: Address) {
        self.held.remove(&mirror);
        self.stopped_at.remove(&mirror);
    }

    /// Workers take a mirror for lost once another has stood in for it, or its node is forgotten.
    pub fn handle_list(&mut self, pool: &Pool) {
        self.held.retain(|&mirror, _| pool.lists(mirror));
        self.stopped_at.retain(|&mirror, _| pool.lists(mirror));
    }

    /// Also returns whether to ask the relay for its list.
    pub fn advance(&mut self, pool: &Pool, now: Duration) -> (Option<Order>, bool) {
        match &mut self.phase {
            Phase::Redeeming(_, ticket)
                if pool.whereabouts(&ticket.holder) == Whereabouts::Forgotten =>
            {
                self.phase = Phase::Serving;
                return (Some(Order::Resume(false)), false);
            }
            Phase::Redeeming(call, Ticket { holder, number }) if call.retry_at <= now => {
                let message = Message::Redeem(call.note_try(now), *number);
                self.outbox.extend(askees(holder, pool).map(|to| (to, message)));
                if call.tries == QUIET_TRIES {
                    let node = holder.1.as_deref().unwrap_or_default();
                    tracing::warn!(
                        "the mirror waits for the node {node:?}, with which it left a mark when it \
                         stopped. Start that node, or run `sealrun relay forget URL` if it is gone for \
                         good. If it has stopped since, and this disk was not restored, run `sealrun relay vouch`"
                    );
                }
                return (None, true);
            }
            Phase::Stopping(_, stop) if stop.unanswered.is_empty() || stop.give_up_at <= now => {
                self.phase = Phase::Stopped;
            }
            Phase::Stopping(call, stop) if call.retry_at <= now => {
                let message = Message::Stopping(call.note_try(now));
                self.outbox.extend(stop.unanswered.iter().map(|&to| (to, message)));
            }
            _ => {}
        }
        (None, false)
    }

    pub fn poll_message(&mut self) -> Option<(Address, Message)> {
        self.outbox.pop_front()
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        match &self.phase {
            Phase::Redeeming(call, _) => Some(call.retry_at),
            Phase::Stopping(call, stop) => Some(call.retry_at.min(stop.give_up_at)),
            Phase::Serving | Phase::Stopped => None,
        }
    }

    /// The holder draws the number, so that no late message brings back a ticket that a disk has.
    fn issue_ticket(&mut self, to: Address, nonce: u64) -> Option<u64> {
        if matches!(self.phase, Phase::Stopping(..) | Phase::Stopped) {
            return None;
        }
        if self.held.get(&to).is_none_or(|it| it.asked_by != nonce) {
            let held = Held { asked_by: nonce, ticket: self.rng.u64(), redeemed_by: None };
            self.held.insert(to, held);
        }
        Some(self.held[&to].ticket)
    }
}

impl Call {
    fn new(rng: &mut Rng) -> Self {
        Self { nonce: rng.u64(), tries: 0, retry_at: Duration::ZERO }
    }

    fn note_try(&mut self, now: Duration) -> u64 {
        self.retry_at = now + backoff(FIRST_RETRY, self.tries, LONGEST_RETRY);
        self.tries = self.tries.saturating_add(1);
        self.nonce
    }
}

/// The holder, and any mirror that its node runs now. That one's answer shows the ticket to be gone.
fn askees(holder: &Seat, pool: &Pool) -> impl Iterator<Item = Address> {
    let successor = match pool.whereabouts(holder) {
        Whereabouts::ReplacedBy(new) => Some(new),
        _ => None,
    };
    [holder.0].into_iter().chain(successor)
}
