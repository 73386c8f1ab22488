//! The other nodes of the cluster, up or down, by their stable names.

use super::{detector::FailureDetector, stragglers::Throughput};
use crate::{
    message::{NodeInfo, Report},
    policy::Policy,
    router::{ConnectionId, SEALING_KEY_BYTES, Settings, connections::Connections},
};
use minicbor::{Decode, Encode};
use sealrun_link::{RelayUrl, redial::backoff};
use sealrun_protocol::{Address, Now, PublicKeys, Rng, route::Lane};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// The list of mirrors must fit in one message.
const MAX_PEERS: usize = 128;
const MAX_NAME_BYTES: usize = 256;

/// What a node remembers of its cluster across restarts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Membership {
    #[n(0)]
    pub peers: Vec<NodeInfo>,
    /// Given URLs that turned out to lead to a node of another name.
    #[n(1)]
    pub aliases: BTreeMap<String, String>,
    /// When the node began without a membership, until another has told it of the cluster. Older
    /// rules come from a backup, and a URL that they forget may have been taken again since.
    #[n(2)]
    pub blank_since_ms: Option<u64>,
    /// Other mirrors that a node is said to have had. Only that node can say which is the later.
    #[n(3)]
    pub rumours: Option<BTreeSet<(String, Address)>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Dial {
    pub url: String,
    pub lane: Lane,
    /// The name of the node that is expected there.
    peer: String,
}

pub struct Peers {
    own: String,
    all: BTreeMap<String, Peer>,
    aliases: BTreeMap<String, String>,
    blank_since_ms: Option<u64>,
    rumours: BTreeSet<(String, Address)>,
    version: u64,
}

#[derive(Default)]
pub struct Peer {
    pub(super) info: Option<NodeInfo>,
    pub(super) node: Option<u64>,
    /// Other runs that have dialled in under its URL while this one was up, and since when.
    pub(super) rivals: BTreeMap<u64, Duration>,
    /// How many nodes it last said that it reaches.
    pub(super) reaches: u32,
    pub(super) report: Report,
    pub(super) detector: FailureDetector,
    pub(super) throughput: Throughput,
    /// While it is silent, it counts as a former name of this node.
    has_own_mirror: bool,
    lanes: [PeerLinks; 2],
}

#[derive(Default)]
pub struct PeerLinks {
    pub(super) inbound: Option<ConnectionId>,
    pub(super) outbound: Option<ConnectionId>,
    pub(super) failures: u32,
    pub(super) next_dial: Duration,
    dialling: bool,
}

impl Peers {
    pub fn new(settings: &Settings, mut membership: Membership) -> Self {
        membership.aliases.retain(|url, _| settings.peers.contains(url));
        let (own, aliases) = (settings.url.clone(), membership.aliases);
        let (blank_since_ms, rumours) =
            (membership.blank_since_ms, membership.rumours.unwrap_or_default());
        let mut peers =
            Self { own, all: BTreeMap::new(), aliases, blank_since_ms, rumours, version: 0 };
        membership.peers.into_iter().for_each(|known| peers.introduce(known));
        for url in &settings.peers {
            let name = peers.aliases.get(url).unwrap_or(url).clone();
            peers.ensure(&name);
        }
        peers
    }

    pub fn membership(&self) -> Membership {
        Membership {
            peers: self.known(),
            aliases: self.aliases.clone(),
            blank_since_ms: self.blank_since_ms,
            rumours: Some(self.rumours.clone()).filter(|it| !it.is_empty()),
        }
    }

    pub fn note_informed(&mut self) {
        self.version += u64::from(self.blank_since_ms.take().is_some());
    }

    /// The URLs whose forgetting this node can rely on, the latest first.
    pub fn forgotten<'a>(&self, policy: &'a Policy) -> impl Iterator<Item = &'a str> + use<'a> {
        policy.forgotten_nodes(self.blank_since_ms.unwrap_or(0))
    }

    /// Counts changes to the membership, and to the list of mirrors.
    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn note_change(&mut self) {
        self.version += 1;
    }

    pub fn get(&self, name: &str) -> Option<&Peer> {
        self.all.get(name)
    }

    pub fn get_mut(&mut self, name: &str) -> Option<&mut Peer> {
        self.all.get_mut(name)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Peer> {
        self.by_url().map(|(_, peer)| peer)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Peer> {
        self.all.values_mut()
    }

    pub fn by_url(&self) -> impl Iterator<Item = (&String, &Peer)> {
        self.all.iter().filter(|(_, peer)| !peer.has_own_mirror || !peer.connections().is_empty())
    }

    /// `None` for this node's own name, a bad one, or one too many.
    pub fn ensure(&mut self, name: &str) -> Option<&mut Peer> {
        if !self.all.contains_key(name) {
            let valid = name.len() <= MAX_NAME_BYTES && name.parse::<RelayUrl>().is_ok();
            if !valid || name == self.own || self.all.len() >= MAX_PEERS {
                return None;
            }
            self.version += 1;
        }
        Some(self.all.entry(name.into()).or_default())
    }

    /// Hearsay only fills a gap. What a node said of itself stands.
    pub fn introduce(&mut self, known: NodeInfo) {
        let unheard = self.all.get(&known.url).is_none_or(|peer| peer.info.is_none());
        if unheard && !self.aliases.contains_key(&known.url) {
            self.update(known);
        } else if self.get(&known.url).and_then(Peer::mirror).is_some_and(|it| *it != known.mirror)
        {
            self.version += u64::from(self.rumours.insert((known.url, known.mirror.address())));
        }
    }

    /// What a node says of itself.
    pub fn note_word(&mut self, known: NodeInfo) {
        self.version += self.rumours.extract_if(.., |(url, _)| *url == known.url).count() as u64;
        self.update(known);
    }

    /// Drops each silent peer whose mirror has since answered under another URL. One with this node's
    /// own mirror may be a clone, so it is still dialled.
    pub fn drop_former_names(&mut self, own: Option<&PublicKeys>) {
        let linked = self.iter().filter(|peer| !peer.connections().is_empty());
        let (before, taken) =
            (self.iter().count(), Vec::from_iter(linked.filter_map(Peer::mirror).cloned()));
        self.all.retain(|_, peer| {
            peer.has_own_mirror = own.is_some() && peer.mirror() == own;
            !peer.connections().is_empty() || peer.mirror().is_none_or(|it| !taken.contains(it))
        });
        self.version += before.abs_diff(self.iter().count()) as u64;
    }

    /// A node that has yet to join knows of the others only by the URLs that it was given.
    pub fn count_known(&self) -> usize {
        self.iter().filter(|peer| peer.info.is_some() || self.blank_since_ms.is_some()).count()
    }

    fn update(&mut self, known: NodeInfo) {
        if known.mirror.sealing.len() != SEALING_KEY_BYTES {
            return;
        }
        let Some(peer) = self.ensure(&known.url) else { return };
        if peer.info.as_ref() != Some(&known) {
            peer.info = Some(known);
            self.version += 1;
        }
    }

    /// A URL that was only given and never answered is left out, so that a typo does not spread.
    pub fn known(&self) -> Vec<NodeInfo> {
        self.iter().filter_map(|peer| peer.info.clone()).collect()
    }

    /// A node that is still running stays, whatever the rules say.
    pub fn forget(&mut self, policy: &Policy) {
        let (before, forgotten) = (self.all.len(), Vec::from_iter(self.forgotten(policy)));
        self.all.retain(|name, peer| {
            let mirror = peer.mirror().map(|keys| keys.address());
            let is_gone = policy.is_forgotten(name, mirror) && forgotten.contains(&name.as_str());
            !peer.connections().is_empty() || !is_gone
        });
        self.version += (before - self.all.len()) as u64;
    }

    pub fn links(&mut self, name: &str, lane: Lane) -> Option<&mut PeerLinks> {
        Some(&mut self.all.get_mut(name)?.lanes[lane as usize])
    }

    pub fn start_dials(&mut self, now: Now, mut dial: impl FnMut(Dial)) {
        for (name, peer) in &mut self.all {
            for (links, lane) in peer.lanes.iter_mut().zip([Lane::Control, Lane::Bulk]) {
                if links.outbound.is_none() && !links.dialling && links.next_dial <= now.tick {
                    links.dialling = true;
                    // The operator's URL is more likely to work from here than the node's own.
                    let given = self.aliases.iter().find(|(_, peer)| *peer == name);
                    let url = given.map_or(name, |(url, _)| url).clone();
                    dial(Dial { url, lane, peer: name.clone() });
                }
            }
        }
    }

    /// Returns how many dials in a row have now failed.
    pub fn back_off(&mut self, dial: &Dial, rng: &mut Rng, now: Now) -> u32 {
        let Some(links) = self.links(&dial.peer, dial.lane) else { return 0 };
        links.dialling = false;
        links.failures = links.failures.saturating_add(1);
        links.next_dial = now.tick + backoff(links.failures, rng);
        links.failures
    }

    /// The node called `name` has answered. If another was expected, the URL is an alias.
    pub fn note_answer(&mut self, dial: &Dial, name: &str) {
        if dial.peer == name {
            return;
        }
        if dial.url == name {
            self.aliases.remove(&dial.url);
        } else {
            self.aliases.insert(dial.url.clone(), name.into());
            if self.get(&dial.url).is_some_and(|peer| peer.connections().is_empty()) {
                self.all.remove(&dial.url);
            }
        }
        self.version += 1;
    }
}

impl Peer {
    pub fn mirror(&self) -> Option<&PublicKeys> {
        self.info.as_ref().map(|info| &info.mirror)
    }

    pub fn outbound(&self, lane: Lane) -> Option<ConnectionId> {
        self.lanes[lane as usize].outbound
    }

    pub fn outbound_lanes(&self) -> [Option<ConnectionId>; 2] {
        self.lanes.each_ref().map(|links| links.outbound)
    }

    /// On each of its two control links.
    pub fn last_heard(&self, connections: &Connections) -> [Option<Duration>; 2] {
        let PeerLinks { inbound, outbound, .. } = self.lanes[Lane::Control as usize];
        [inbound, outbound].map(|id| Some(connections.get(id?)?.last_heard()))
    }

    pub fn has_every_link(&self) -> bool {
        self.lanes.iter().all(|links| links.inbound.is_some() && links.outbound.is_some())
    }

    pub fn connections(&self) -> Vec<ConnectionId> {
        self.lanes.iter().flat_map(|links| [links.inbound, links.outbound]).flatten().collect()
    }
}
