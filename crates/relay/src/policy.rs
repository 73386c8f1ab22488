//! The host's rules: who is admitted, who is blocked, and which nodes are gone for good.
//!
//! A rule can be set on any node. Nodes pass on what is new to them, and for each subject the
//! latest rule wins, so they agree without a leader. Each token, each end of tokens and each quota
//! is a subject of its own, so no edit overwrites a revocation. No rule has any power over a job.

use minicbor::{Decode, Encode};
use sealrun_protocol::{Address, Hash, codec};
use std::collections::{BTreeMap, BTreeSet};

/// A tenth of a mirror's places, so that no one token can take them all.
pub(crate) const DEFAULT_PLACES: u64 = 20_000;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Policy {
    entries: BTreeMap<Subject, Entry>,
    /// What the entries add up to.
    institutes: BTreeMap<String, Institute>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Entry {
    /// Milliseconds since 1970, raised if need be above the entry that it replaces.
    #[n(0)]
    pub stamp: u64,
    #[n(1)]
    pub rule: Rule,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(flat)]
pub enum Rule {
    /// A whole institute, as releases before 0.3.0 stored it. The other rules apply on top.
    #[n(0)]
    Institute(#[n(0)] Institute),
    #[n(1)]
    Key {
        #[n(0)]
        address: Address,
        #[n(1)]
        blocked: bool,
    },
    #[n(2)]
    Forget {
        #[n(0)]
        url: String,
        /// The mirror that it had. A new node may take the URL later.
        #[n(1)]
        mirror: Option<Address>,
        /// Those that other nodes know it by, if some were down while its disk was replaced.
        #[n(2)]
        others: Option<Vec<Address>>,
    },
    /// An institute, and its token's digest. The entry's stamp orders it among the others.
    #[n(3)]
    Token(#[n(0)] String, #[n(1)] Hash),
    /// Ends the tokens that are stamped before this entry, those on an absent node too.
    #[n(4)]
    End {
        #[n(0)]
        institute: String,
        /// 0 for a revocation, which no clock can undo.
        #[n(1)]
        expires_ms: u64,
    },
    /// An institute, and one of its limits. `None` for the default.
    #[n(5)]
    Quota(#[n(0)] String, #[n(1)] Quota, #[n(2)] Option<u64>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Quota {
    #[n(0)]
    Rate,
    #[n(1)]
    Storage,
    #[n(2)]
    Workers,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Institute {
    #[n(0)]
    pub name: String,
    /// Digests of its tokens, oldest first. With none it is shut out.
    #[n(1)]
    pub tokens: Vec<Hash>,
    /// Bytes a second that its connections may send to each node.
    #[n(2)]
    pub rate: Option<u64>,
    /// Bytes that its workers may keep on each mirror.
    #[n(3)]
    pub storage: Option<u64>,
    /// See [`Institute::places`].
    #[n(4)]
    pub workers: Option<u64>,
    /// When each token that has been rotated out stops working, in milliseconds since 1970.
    #[cbor(n(5), default)]
    pub expiries: BTreeMap<Hash, u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Institute(String),
    Quota(String, Quota),
    Token(Hash),
    /// Of two that expire together, the later ends all that the earlier does.
    End(String, u64),
    Key(Address),
    Node(String),
}

impl Policy {
    /// An unblocking lifts the block that is held here, and no later one, whatever the clock says.
    /// With none held it goes by the clock, since a running node saves a block after it applies it.
    pub fn set(&mut self, rule: Rule, wall_ms: u64) {
        let after = match &rule {
            Rule::Token(name, _) | Rule::End { institute: name, .. } => self.newest_stamp(name),
            _ => self.entries.get(&rule.subject()).map(|old| old.stamp),
        };
        let after = after.map_or(0, |stamp| stamp.saturating_add(1));
        let is_unblocking =
            matches!(rule, Rule::Key { address, blocked: false } if self.is_blocked(address));
        self.merge([Entry { stamp: if is_unblocking { after } else { wall_ms.max(after) }, rule }]);
    }

    /// Revokes all of an institute's tokens but the newest.
    pub fn revoke_old_tokens(&mut self, name: &str) {
        let newest = self.institute(name).and_then(|it| it.tokens.last());
        if let Some((stamp, _)) = self.issued(name).into_iter().find(|it| Some(&it.1) == newest) {
            let rule = Rule::End { institute: name.into(), expires_ms: 0 };
            self.merge([Entry { stamp, rule }]);
        }
    }

    /// Returns the entries that were news.
    pub fn merge(&mut self, entries: impl IntoIterator<Item = Entry>) -> Vec<Entry> {
        let mut news = Vec::new();
        for entry in entries {
            let subject = entry.rule.subject();
            if self.entries.get(&subject).is_none_or(|old| *old < entry) {
                self.entries.insert(subject, entry.clone());
                news.push(entry);
            }
        }
        for name in BTreeSet::from_iter(news.iter().filter_map(|entry| entry.rule.institute())) {
            self.institutes.insert(name.into(), self.add_up(name));
        }
        news
    }

    /// Tokens come last, so that a node which gets these in parts never has one without its end.
    pub fn entries(&self) -> Vec<Entry> {
        let mut entries = Vec::from_iter(self.entries.values().cloned());
        entries.sort_by_key(|entry| matches!(entry.rule, Rule::Token(..) | Rule::Institute(_)));
        entries
    }

    /// Equal on nodes that have the same rules.
    pub fn digest(&self) -> u64 {
        let hash = Hash::of(&codec::encode(&self.entries()));
        u64::from_be_bytes(*hash.0.first_chunk().expect("a hash is longer"))
    }

    pub fn institutes(&self) -> impl Iterator<Item = &Institute> {
        self.institutes.values()
    }

    pub fn institute(&self, name: &str) -> Option<&Institute> {
        self.institutes.get(name)
    }

    pub fn holder(&self, token: &Hash) -> Option<&Institute> {
        self.institutes().find(|institute| institute.tokens.contains(token))
    }

    pub fn is_blocked(&self, address: Address) -> bool {
        let entry = self.entries.get(&Subject::Key(address));
        entry.is_some_and(|entry| matches!(entry.rule, Rule::Key { blocked: true, .. }))
    }

    /// Those from that time on, the latest first. Some may have been taken again since.
    pub fn forgotten_nodes(&self, since_ms: u64) -> impl Iterator<Item = &str> {
        let rules = self.entries.range(Subject::Node(String::new())..);
        let peers = rules.filter_map(|(_, entry)| match &entry.rule {
            Rule::Forget { url, .. } if entry.stamp >= since_ms => {
                Some((entry.stamp, url.as_str()))
            }
            _ => None,
        });
        let mut peers: Vec<_> = peers.collect();
        peers.sort_unstable();
        peers.into_iter().rev().map(|(_, url)| url)
    }

    /// `mirrors` are all that the node is still known by. A repeat keeps those that the rule has.
    pub fn forget(
        &mut self,
        url: String,
        mirrors: impl IntoIterator<Item = Address>,
        wall_ms: u64,
    ) {
        let mut mirrors = mirrors.into_iter();
        let rule = match (mirrors.next(), self.entries.get(&Subject::Node(url.clone()))) {
            (None, Some(earlier)) => earlier.rule.clone(),
            (mirror, _) => {
                let others = Some(Vec::from_iter(mirrors)).filter(|it| !it.is_empty());
                Rule::Forget { url, mirror, others }
            }
        };
        self.set(rule, wall_ms);
    }

    /// The rule that forgets this node, if it does not name the node's mirror.
    pub fn unaddressed_forget(&self, url: &str) -> Option<&Entry> {
        let entry = self.entries.get(&Subject::Node(url.into()));
        entry.filter(|entry| matches!(entry.rule, Rule::Forget { mirror: None, .. }))
    }

    /// The entry that would fill in that rule's mirror, and override no later rule.
    pub fn address_forget(&self, url: &str, mirror: Address) -> Option<Entry> {
        let stamp = self.unaddressed_forget(url)?.stamp.saturating_add(1);
        Some(Entry {
            stamp,
            rule: Rule::Forget { url: url.into(), mirror: Some(mirror), others: None },
        })
    }

    pub fn is_forgotten(&self, url: &str, mirror: Option<Address>) -> bool {
        match self.entries.get(&Subject::Node(url.into())).map(|entry| &entry.rule) {
            Some(Rule::Forget { mirror: gone, others, .. }) => mirror.is_none_or(|it| {
                gone.iter().chain(others.iter().flatten()).any(|gone| *gone == it)
            }),
            _ => false,
        }
    }

    fn about<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Entry> {
        self.entries.values().filter(move |entry| entry.rule.institute() == Some(name))
    }

    fn newest_stamp(&self, name: &str) -> Option<u64> {
        self.about(name).map(|entry| entry.stamp).max()
    }

    /// Every token with its stamp, oldest first. One from before 0.3.0 has its place for a stamp.
    fn issued(&self, name: &str) -> Vec<(u64, Hash)> {
        let mut tokens = Vec::new();
        for Entry { stamp, rule } in self.about(name) {
            match rule {
                Rule::Institute(old) => tokens.extend((0..).zip(old.tokens.iter().copied())),
                Rule::Token(_, token) => tokens.push((*stamp, *token)),
                _ => {}
            }
        }
        tokens.sort_unstable();
        tokens
    }

    fn add_up(&self, name: &str) -> Institute {
        let (mut sum, issued) =
            (Institute { name: name.into(), ..Institute::default() }, self.issued(name));
        for Entry { stamp, rule } in self.about(name) {
            match rule {
                Rule::Institute(old) => sum.clone_from(old),
                Rule::Quota(_, Quota::Rate, limit) => sum.rate = *limit,
                Rule::Quota(_, Quota::Storage, limit) => sum.storage = *limit,
                Rule::Quota(_, Quota::Workers, limit) => sum.workers = *limit,
                Rule::End { expires_ms, .. } => {
                    // Of the tokens that share its stamp it spares one, which `--old` relies on.
                    let spared = issued.iter().rfind(|(issued, _)| issued == stamp);
                    for (_, token) in
                        issued.iter().filter(|it| it.0 <= *stamp && Some(*it) != spared)
                    {
                        let expiry = sum.expiries.entry(*token).or_insert(*expires_ms);
                        *expiry = *expires_ms.min(expiry);
                    }
                }
                _ => {}
            }
        }
        sum.tokens = issued.into_iter().map(|(_, token)| token).collect();
        sum.drop_expired_tokens(0);
        sum
    }
}

impl Institute {
    pub fn drop_expired_tokens(&mut self, wall_ms: u64) {
        for (expired, _) in self.expiries.extract_if(.., |_, expiry| *expiry <= wall_ms) {
            self.tokens.retain(|token| *token != expired);
        }
    }

    /// When the next of its tokens expires.
    pub fn next_expiry(&self, after_ms: u64) -> Option<u64> {
        self.expiries.values().copied().filter(|expiry| *expiry > after_ms).min()
    }

    /// How many of its workers each mirror will ever take.
    pub fn places(&self) -> u64 {
        self.workers.unwrap_or(DEFAULT_PLACES)
    }
}

impl Rule {
    fn subject(&self) -> Subject {
        match self {
            Self::Institute(institute) => Subject::Institute(institute.name.clone()),
            Self::Key { address, .. } => Subject::Key(*address),
            Self::Forget { url, .. } => Subject::Node(url.clone()),
            Self::Token(_, token) => Subject::Token(*token),
            Self::End { institute, expires_ms } => Subject::End(institute.clone(), *expires_ms),
            Self::Quota(name, quota, _) => Subject::Quota(name.clone(), *quota),
        }
    }

    fn institute(&self) -> Option<&str> {
        match self {
            Self::Institute(Institute { name, .. })
            | Self::Token(name, _)
            | Self::End { institute: name, .. }
            | Self::Quota(name, ..) => Some(name),
            Self::Key { .. } | Self::Forget { .. } => None,
        }
    }
}

/// Nodes keep only this, so their folders reveal no token.
pub fn token_digest(token: &str) -> Hash {
    Hash::labelled("sealrun/1/token", &[token.trim().as_bytes()])
}
