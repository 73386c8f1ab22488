//! The all-clear: whether the mirrors count enough copies to bear the loss of one more disk, and if not,
//! what stands in the way. That is enough for a reboot. A disk goes only once the copies have been read too.

use crate::router::Router;
use minicbor::{Decode, Encode};
use sealrun_mirror::census::{Report, Short, Shortage};
use sealrun_protocol::{Address, Now};
use serde_json::json;
use std::{collections::BTreeMap, fmt};

/// Text names this many workers of each institute. JSON names them all.
const NAMED_WORKERS: usize = 20;

#[derive(Clone, Debug, Encode, Decode)]
pub struct Verdict {
    #[n(0)]
    pub obstacle: Option<Obstacle>,
    /// With an obstacle, there may be more.
    #[n(1)]
    pub short: BTreeMap<Address, Short>,
    /// The verdict is then about this node's disk alone, and whatever is on that counts as short.
    #[n(2)]
    pub is_draining: bool,
    /// See [`Report::unread`].
    #[n(3)]
    pub unread: Option<u64>,
}

/// Why a node cannot vouch for the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Obstacle {
    #[n(0)]
    NotRunning,
    #[n(1)]
    OnlyNode,
    #[n(2)]
    Silent(#[n(0)] Vec<String>),
    #[n(3)]
    Uncounted(#[n(0)] Vec<String>),
    #[n(4)]
    Merging,
    #[n(5)]
    AllDraining,
    /// This node's mirror serves nobody until that node has answered.
    #[n(6)]
    MarkHolder(#[n(0)] String),
}

impl Verdict {
    /// `census` is the latest of the router's own mirror.
    pub fn new(router: &Router, census: Report, now: Now) -> Self {
        let nodes = Vec::from_iter(router.mirrors(now).iter().map(|it| it.without_space()));
        let silent = Vec::from_iter(nodes.iter().filter(|it| !it.up).map(|it| it.node.clone()));
        // A peer's rules come before the news of its mirror, so the census covers their spread.
        let are_rules_saved = router.rule_copies(now).digest == router.policy().digest();
        let obstacle = if nodes.len() == 1 {
            Some(Obstacle::OnlyNode)
        } else if !silent.is_empty() {
            Some(Obstacle::Silent(silent))
        } else if nodes.iter().all(|it| it.draining) {
            Some(Obstacle::AllDraining)
        } else if census.nodes != nodes {
            Some(Obstacle::Uncounted(vec![router.member().url.clone()]))
        } else if !census.uncounted.is_empty() {
            Some(Obstacle::Uncounted(census.uncounted))
        } else if !(census.are_registers_copied && router.are_keys_copied() && are_rules_saved) {
            Some(Obstacle::Merging)
        } else {
            None
        };
        let is_draining = nodes.iter().any(|it| it.draining && it.node == router.member().url);
        Self { obstacle, short: census.short, is_draining, unread: census.unread }
    }

    pub fn is_clear(&self) -> bool {
        self.obstacle.is_none() && self.short.is_empty()
    }

    /// A mere count may include a copy that has rotted. A drain has the copies read too.
    pub fn lets_this_disk_go(&self) -> bool {
        self.is_clear() && (self.unread == Some(0) || self.is_draining)
    }

    /// On a relay that needs no tokens, workers have no institute.
    pub fn by_institute(&self) -> BTreeMap<Option<&str>, Vec<(Address, &Short)>> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for (&worker, short) in &self.short {
            all.entry(short.institute.as_deref()).or_default().push((worker, short));
        }
        all
    }

    /// One line, which names none of the host's customers.
    pub fn summary(&self) -> String {
        let short = (!self.short.is_empty()).then(|| {
            format!(
                "the data of {} is short of copies. The mirrors mend that by themselves if they can. \
                 Have any worker that stays listed run once, or if it is gone for good, run \
                 `sealrun relay reclaim --wipe` for it on every node",
                workers(self.short.len())
            )
        });
        match Vec::from_iter(self.obstacle.iter().map(Obstacle::to_string).chain(short)) {
            reasons if reasons.is_empty() && self.is_draining => {
                "this node is drained, and can go".into()
            }
            reasons if reasons.is_empty() => match self.unread {
                None => "all clear: a node can reboot. Before you take a disk away, run `sealrun \
                         relay eject` on its node"
                    .into(),
                Some(0) => "the other copies have been read, and this node's disk can go".into(),
                Some(count) => format!(
                    "replace none yet: the other nodes are still reading the data of {}",
                    workers(count as usize)
                ),
            },
            reasons => format!("replace none yet: {}", reasons.join(". Also, ")),
        }
    }

    /// The summary, and then lines for each institute and its workers.
    pub fn details(&self) -> String {
        let mut lines = vec![self.summary()];
        for (institute, short) in self.by_institute() {
            let name = institute.unwrap_or("no institute").escape_debug();
            lines.push(format!("short      {name}: {}", workers(short.len())));
            for (worker, it) in short.iter().take(NAMED_WORKERS) {
                let note =
                    if it.needs_worker { ", and it must run once under this release" } else { "" };
                lines.push(format!("           {worker}  {}{note}", describe(it.shortage).1));
            }
            if let more @ 1.. = short.len().saturating_sub(NAMED_WORKERS) {
                lines
                    .push(format!("           and {more} more: see `sealrun relay status --json`"));
            }
        }
        lines.join("\n")
    }

    pub fn short_json(&self) -> serde_json::Value {
        let rows = self.by_institute().into_iter().map(|(institute, short)| {
            let named = short.iter().map(|(worker, it)| {
                let reason = describe(it.shortage).0;
                json!({"worker": worker, "reason": reason, "must_run": it.needs_worker})
            });
            json!({"institute": institute, "count": short.len(), "workers": Vec::from_iter(named)})
        });
        rows.collect()
    }
}

impl From<Obstacle> for Verdict {
    fn from(obstacle: Obstacle) -> Self {
        Self { obstacle: Some(obstacle), short: BTreeMap::new(), is_draining: false, unread: None }
    }
}

impl fmt::Display for Obstacle {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::NotRunning => write!(out, "this node is not running, or does not answer"),
            Self::OnlyNode => write!(out, "this is the only node"),
            Self::Silent(nodes) => write!(
                out,
                "there is no word from {}. If another node has rebooted, fleets and starting \
                 workers wait until you run `sealrun relay vouch` there. Start it, or if it is gone \
                 for good, run `sealrun relay forget URL`",
                nodes.join(", ")
            ),
            Self::Uncounted(nodes) => {
                write!(out, "there is no fresh count of the copies on {}", nodes.join(", "))
            }
            Self::AllDraining => {
                write!(out, "every node is being drained, so none would keep the rosters and rules")
            }
            Self::MarkHolder(node) => write!(
                out,
                "this node stores and serves nothing until {node}, which holds its mark, has \
                 answered. Start that node, or if it is gone for good, run `sealrun relay forget URL`"
            ),
            Self::Merging => write!(out, "a node is still merging rosters, rules and keys"),
        }
    }
}

/// Its name in JSON, and its words.
fn describe(shortage: Shortage) -> (&'static str, &'static str) {
    match shortage {
        Shortage::LostMirror => ("lost_mirror", "one of its mirrors is no longer in the cluster"),
        Shortage::FewMirrors => ("few_mirrors", "it has fewer than three mirrors"),
        Shortage::UnknownMirrors => ("unknown_mirrors", "its journal does not name its mirrors"),
        Shortage::RestoredMirror => {
            ("restored_mirror", "one of its mirrors was copied or restored")
        }
        Shortage::Moving => ("moving", "it is changing mirrors"),
        Shortage::Journal => ("journal", "too few mirrors have been shown to hold its journal"),
        Shortage::Results => ("results", "a result, an input or a left job has too few copies"),
        Shortage::RebootedMirror => ("rebooted_mirror", "one of its mirrors has rebooted"),
        Shortage::Undrained => ("undrained", "it has yet to move off this node"),
    }
}

fn workers(count: usize) -> String {
    format!("{count} worker{}", if count == 1 { "" } else { "s" })
}
