//! Who may log in, how fast each institute may send, and how much traffic it has had.

use super::{ConnectionId, connections::Connections};
use crate::policy::{Entry, Policy, token_digest};
use minicbor::{Decode, Encode};
use sealrun_link::{
    MAX_TOKENS,
    frame::{Frame, Older, RELEASE, Release},
};
use sealrun_protocol::{Address, Hash, Now, route::Lane};
use std::{collections::BTreeMap, time::Duration};

/// A message counts as at least this against a rate, since small ones cost more than their bytes.
const LEAST_CHARGE_BYTES: usize = 1024;
/// An idle institute may send this much of its rate at once.
const BURST: Duration = Duration::from_secs(1);
/// How often a party whose token will expire is told so. It then looks for a new one.
const REMINDER_MS: u64 = 10_000;

/// Who may log in without a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Open,
    /// Anybody on this machine, until the first token is made.
    UntilTokens,
    Tokens,
}

/// A login whose signature has been checked.
#[derive(Clone, Debug)]
pub struct Party {
    pub address: Address,
    pub lane: Lane,
    pub serve: Option<Lane>,
    /// The first that is valid says which institute is charged.
    pub tokens: Vec<String>,
    pub attempt: u64,
    pub release: Release,
    /// It came from another machine, or through a proxy.
    pub remote: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Refusal {
    #[error("the login's signature does not match its key")]
    BadSignature,
    #[error(
        "the node does not go by the host name that was dialled: check the URL, or have the relay's \
         host start each node with --public-name for that name"
    )]
    OtherName,
    #[error(
        "a token is needed: ask the relay's host for your institute's, and give it with --token"
    )]
    TokenMissing,
    #[error("the token is unknown or has been revoked: ask the relay's host for a current one")]
    TokenUnknown,
    #[error("the token has expired: ask your institute or the relay's host for the new one")]
    TokenExpired,
    #[error(
        "the relay has no tokens yet, so it admits only programs on its own machine that dial \
         localhost: its host must run `sealrun relay token create`, or start it with --open"
    )]
    NoTokens,
    #[error("the relay's host has blocked this key")]
    Blocked,
    #[error("the nodes have no secret in common: give each the same file with --cluster-secret")]
    ClusterSecret,
    #[error("another node has the same URL: give each node its own with --advertise")]
    SameUrl,
    #[error("its URL leads to another node, which has gone on running")]
    Twin,
    #[error("the cluster is full, or the node's URL is not valid")]
    NotJoinable,
    #[error("the node is full: its host must add nodes, or raise its limit on open files")]
    Full,
    #[error("{}", .0.advice())]
    Version(Older),
    /// Both nodes log this, so it must make sense to either.
    #[error("the nodes run different versions of sealrun: upgrade the one that {}", match .0 {
        Older::Dialler => "dialled",
        Older::Acceptor => "was dialled",
    })]
    NodeVersion(Older),
}

/// A party that has been admitted.
#[derive(Clone)]
pub struct Login {
    pub address: Address,
    pub serve: Option<Lane>,
    pub institute: Option<String>,
    pub release: Release,
    /// No rule or timeout applies to the node's own mirror.
    pub is_own_mirror: bool,
    tokens: Vec<Hash>,
    /// An index, so that counting a message needs no search.
    meter: Option<usize>,
}

/// The bytes that each institute's connections have exchanged with this node.
pub type Usage = BTreeMap<String, Traffic>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Traffic {
    #[n(0)]
    pub sent_bytes: u64,
    #[n(1)]
    pub received_bytes: u64,
}

pub struct Admission {
    access: Access,
    policy: Policy,
    meters: Vec<Meter>,
    /// When open connections were last checked against the rules.
    reviewed_ms: u64,
}

/// One institute at this node.
#[derive(Default)]
struct Meter {
    institute: String,
    traffic: Traffic,
    rate: Option<u64>,
    /// When all that it has sent will have been paid for.
    paid_at: Duration,
    /// The same for the control lane alone, which must not wait for what transfers owe.
    control_paid_at: Duration,
    /// As of the last review.
    expiring_logins: usize,
}

impl Refusal {
    /// With their names in the metrics.
    pub const ALL: [(Self, &str); 14] = [
        (Self::BadSignature, "bad_signature"),
        (Self::OtherName, "other_name"),
        (Self::TokenMissing, "token_missing"),
        (Self::TokenUnknown, "token_unknown"),
        (Self::TokenExpired, "token_expired"),
        (Self::NoTokens, "no_tokens"),
        (Self::Blocked, "blocked"),
        (Self::ClusterSecret, "cluster_secret"),
        (Self::SameUrl, "same_seat"),
        (Self::Twin, "twin"),
        (Self::NotJoinable, "no_seat"),
        (Self::Full, "full"),
        (Self::Version(Older::Dialler), "older_program"),
        (Self::NodeVersion(Older::Dialler), "older_node"),
    ];
}

impl Party {
    /// One with no token, from this machine.
    pub fn new(address: Address, serve: Option<Lane>, lane: Lane) -> Self {
        Self {
            address,
            lane,
            serve,
            tokens: Vec::new(),
            attempt: 0,
            release: RELEASE,
            remote: false,
        }
    }
}

impl Login {
    pub fn own_mirror(address: Address, lane: Lane) -> Self {
        let (serve, tokens) = (Some(lane), Vec::new());
        Self {
            address,
            serve,
            institute: None,
            release: RELEASE,
            is_own_mirror: true,
            tokens,
            meter: None,
        }
    }
}

impl Admission {
    pub fn new(access: Access) -> Self {
        Self { access, policy: Policy::default(), meters: Vec::new(), reviewed_ms: 0 }
    }

    pub fn policy(&self) -> &Policy {
        &self.policy
    }

    pub fn is_open(&self) -> bool {
        match self.access {
            Access::Open => true,
            Access::UntilTokens => self.policy.institutes().next().is_none(),
            Access::Tokens => false,
        }
    }

    /// Also returns when the login expires, if it does.
    pub fn admit(&mut self, party: &Party, now: Now) -> Result<(Login, Option<u64>), Refusal> {
        let Party { address, serve, release, .. } = *party;
        let tokens = party.tokens.iter().take(MAX_TOKENS).map(|token| token_digest(token));
        let tokens: Vec<_> = tokens.collect();
        let (institute, expiry) = self.check(address, &tokens, now)?;
        if party.remote && institute.is_none() && self.access != Access::Open {
            return Err(Refusal::NoTokens);
        }
        let institute = institute.map(String::from);
        let meter = institute.as_deref().map(|name| self.meter(name));
        Ok((
            Login { address, serve, institute, release, is_own_mirror: false, tokens, meter },
            expiry,
        ))
    }

    /// Returns the entries that were news.
    pub fn merge(&mut self, entries: Vec<Entry>) -> Vec<Entry> {
        let news = self.policy.merge(entries);
        let rates = self.policy.institutes().filter(|_| !news.is_empty());
        for (name, rate) in Vec::from_iter(rates.map(|it| (it.name.clone(), it.rate))) {
            let meter = self.meter(&name);
            let meter = &mut self.meters[meter];
            if std::mem::replace(&mut meter.rate, rate) != rate {
                (meter.paid_at, meter.control_paid_at) = Default::default();
            }
        }
        news
    }

    /// Whether a token has expired since the last review, or its holders are due a reminder.
    pub fn is_review_due(&mut self, now: Now) -> bool {
        self.reviewed_ms = self.reviewed_ms.min(now.wall_ms);
        let next = self.policy.institutes().filter_map(|it| it.next_expiry(self.reviewed_ms)).min();
        next.is_some_and(|expiry| now.wall_ms >= expiry.min(self.reviewed_ms + REMINDER_MS))
    }

    /// Warns those whose tokens will expire, and returns those that must be closed. One that has
    /// another institute's token is among them, so that it comes back as that institute's.
    pub fn review(&mut self, connections: &mut Connections, now: Now) -> Vec<ConnectionId> {
        self.reviewed_ms = now.wall_ms;
        self.meters.iter_mut().for_each(|meter| meter.expiring_logins = 0);
        let (mut invalid, mut expiring) = (Vec::new(), Vec::new());
        for (id, party) in connections.parties().filter(|(_, party)| !party.is_own_mirror()) {
            let login = party.login();
            match self.check(login.address, &login.tokens, now) {
                Ok((institute, expiry)) if institute == login.institute.as_deref() => {
                    expiring.extend(expiry.zip(login.meter).map(|(at, meter)| (id, at, meter)));
                }
                _ => invalid.push(id),
            }
        }
        for (id, expiry, meter) in expiring {
            self.meters[meter].expiring_logins += 1;
            connections.hint(id, Frame::TokenExpires(expiry), now);
        }
        invalid
    }

    /// Returns when the sender may go on, if it belongs to an institute.
    pub fn count_sent(
        &mut self,
        login: &Login,
        lane: Lane,
        bytes: usize,
        now: Now,
    ) -> Option<Duration> {
        Some(self.meters[login.meter?].charge(lane, bytes, now))
    }

    /// Nobody waits for longer than their institute owes, which a new rate forgives.
    pub fn review_throttles(&self, connections: &mut Connections) {
        for party in connections.parties_mut() {
            let Some(meter) = party.login().meter else { continue };
            party.throttle_at_most(self.meters[meter].paid_at);
        }
    }

    pub fn count_received(&mut self, login: &Login, frame: &Frame) {
        if let (Some(meter), Frame::Deliver { .. }) = (login.meter, frame) {
            self.meters[meter].traffic.received_bytes += frame.size_hint() as u64;
        }
    }

    pub fn usage(&self) -> Usage {
        self.meters.iter().map(|meter| (meter.institute.clone(), meter.traffic)).collect()
    }

    /// No counter falls, and a backup that is restored twice counts once.
    pub fn restore_usage(&mut self, usage: Usage) {
        for (institute, traffic) in usage {
            let meter = self.meter(&institute);
            let counted = &mut self.meters[meter].traffic;
            counted.sent_bytes = counted.sent_bytes.max(traffic.sent_bytes);
            counted.received_bytes = counted.received_bytes.max(traffic.received_bytes);
        }
    }

    pub fn expiring_logins(&self) -> BTreeMap<String, usize> {
        self.meters.iter().map(|meter| (meter.institute.clone(), meter.expiring_logins)).collect()
    }

    fn meter(&mut self, institute: &str) -> usize {
        self.meters.iter().position(|meter| meter.institute == institute).unwrap_or_else(|| {
            self.meters.push(Meter { institute: institute.into(), ..Meter::default() });
            self.meters.len() - 1
        })
    }

    /// Returns the institute of the first valid token, and when the last of its tokens expires.
    fn check(
        &self,
        address: Address,
        tokens: &[Hash],
        now: Now,
    ) -> Result<(Option<&str>, Option<u64>), Refusal> {
        if self.policy.is_blocked(address) {
            return Err(Refusal::Blocked);
        }
        let known = tokens.iter().filter_map(|token| {
            let institute = self.policy.holder(token)?;
            Some((institute.name.as_str(), institute.expiries.get(token).copied()))
        });
        let known: Vec<_> = known.collect();
        match known.iter().find(|(_, expiry)| expiry.is_none_or(|at| now.wall_ms < at)) {
            Some((name, _)) => {
                let expiries = known.iter().filter(|it| it.0 == *name).map(|it| it.1);
                Ok((Some(name), expiries.max_by_key(|at| at.unwrap_or(u64::MAX)).flatten()))
            }
            None if self.is_open() => Ok((None, None)),
            None if tokens.is_empty() => Err(Refusal::TokenMissing),
            None if known.is_empty() => Err(Refusal::TokenUnknown),
            None => Err(Refusal::TokenExpired),
        }
    }
}

impl Meter {
    /// Returns when the sender may go on.
    fn charge(&mut self, lane: Lane, bytes: usize, now: Now) -> Duration {
        self.traffic.sent_bytes += bytes as u64;
        let Some(rate) = self.rate else { return Duration::ZERO };
        let nanos = bytes.max(LEAST_CHARGE_BYTES) as u64 * 1_000_000_000 / rate.max(1);
        let pay = |paid_at: &mut Duration| {
            *paid_at = now.tick.max(*paid_at) + Duration::from_nanos(nanos);
            paid_at.saturating_sub(BURST)
        };
        let for_all = pay(&mut self.paid_at);
        if lane == Lane::Control { pay(&mut self.control_paid_at) } else { for_all }
    }
}
