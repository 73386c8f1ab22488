//! The journal's own entries. Each is complete, so only the last one in a log matters.

use crate::Gap;
use minicbor::{Decode, Encode};
use sealrun_protocol::{
    Address, Epoch, PublicKeys,
    policy::{Policy, Rules, Seat, Version},
};

/// Older ones are forgotten, and left to drop their copies for age.
const MAX_FORMER: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Manifest {
    #[n(0)]
    pub epoch: Epoch,
    /// The epoch before it, if the log lacks nothing of that unless a member was restored unseen.
    #[n(14)]
    pub follows: Option<Epoch>,
    /// A log that ends here needs nothing older than this.
    #[n(1)]
    pub first_seq: u64,
    #[n(2)]
    pub members: Vec<Member>,
    #[n(3)]
    pub change: Option<Change>,
    /// Mirrors that have left but still hold data, oldest first.
    #[n(4)]
    pub former: Vec<Member>,
    /// `None` until the worker has read its log for the first time.
    #[n(6)]
    pub rules: Option<Rules>,
    /// The log may lack entries that were once committed, and the worker has yet to act on that.
    #[n(8)]
    pub gap: Option<Gap>,
    /// Members that have not answered since another doubted its store. A start needs their votes.
    #[n(9)]
    pub awaited: Option<Vec<Address>>,
    /// Members that have not answered since another rebooted. Only they can rule out a gap.
    #[n(10)]
    pub unheard: Option<Vec<Address>>,
    // Release 0.4.0 stored other fields as numbers 11 and 12.
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Member {
    #[n(0)]
    pub address: Address,
    #[n(1)]
    pub keys: PublicKeys,
    /// `None` for a mirror that the lab named itself.
    #[n(2)]
    pub node: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Change {
    #[n(0)]
    pub target: Vec<Member>,
    /// Whether a majority of `target` is needed too. Until then its newcomers are only filled.
    #[n(1)]
    pub joint: bool,
}

impl Manifest {
    /// The sets from each of which a majority is needed.
    pub fn quorums(&self) -> impl Iterator<Item = &[Member]> {
        let joint = self.change.iter().filter(|change| change.joint);
        [&self.members[..]].into_iter().chain(joint.map(|change| &change.target[..]))
    }

    /// What the mirrors may see of it, if it is the entry with this term and number.
    pub fn policy(&self, version: Version) -> Option<Policy> {
        let seats =
            |set: &[Member]| set.iter().map(|it| Seat(it.address, it.node.clone())).collect();
        let members = self.quorums().map(seats).collect();
        let former = (!self.former.is_empty()).then(|| seats(&self.former));
        let first_seq = Some(self.first_seq);
        Some(Policy { version, members, rules: self.rules.clone()?, former, set: None, first_seq })
    }

    /// The members, and those that a change would add.
    pub fn active(&self) -> impl Iterator<Item = &Member> + Clone {
        let target = self.change.iter().flat_map(|change| &change.target);
        self.members.iter().chain(target.filter(|member| !contains(&self.members, member.address)))
    }

    pub fn awaits(&self, member: &Member) -> bool {
        self.awaited.as_ref().is_some_and(|awaited| awaited.contains(&member.address))
    }

    pub fn names(&self, address: Address) -> bool {
        self.active().chain(&self.former).any(|member| member.address == address)
    }

    /// Makes `members` the only set. The others become former if they are `worth_keeping`.
    pub fn settle_on(&mut self, members: Vec<Member>, worth_keeping: impl Fn(&Member) -> bool) {
        let all = self.former.iter().filter(|old| !self.active().any(|m| m.address == old.address));
        let left = all.chain(self.active()).filter(|old| !contains(&members, old.address));
        let mut former: Vec<Member> = left.filter(|old| worth_keeping(old)).cloned().collect();
        former.drain(..former.len().saturating_sub(MAX_FORMER));
        (self.members, self.former, self.change) = (members, former, None);
    }
}

impl Member {
    pub fn new(keys: PublicKeys, node: Option<String>) -> Self {
        Self { address: keys.address(), keys, node }
    }
}

pub(crate) fn contains(set: &[Member], address: Address) -> bool {
    set.iter().any(|member| member.address == address)
}
