//! The journal's own entries. Each is complete, so only the last one in a log matters.

use crate::{Gap, pins::Pins};
use minicbor::{Decode, Encode};
use sealrun_protocol::{
    Address, Epoch, Hash, PublicKeys,
    handover::{Set, SetId},
    mirror::Position,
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
    /// The members whose reboots that is about, if none of them is known to have been restored.
    #[n(17)]
    pub rebooted: Option<Vec<Address>>,
    /// Names the members. Earlier releases wrote none.
    #[n(15)]
    pub set: Option<SetId>,
    /// That set's [`Set::gap`], on which the worker has acted.
    #[n(16)]
    pub unvouched: Option<SetId>,
    /// A member may have forgotten a left cancel, and the others have yet to be read.
    #[n(20)]
    pub left_doubt: Option<LeftDoubt>,
    /// Members that were unheard at an earlier start, and can still rule out a gap.
    #[n(24)]
    pub late: Option<Vec<LateWitness>>,
    /// The gap has more behind it than one mirror's reboot and another's silence, which are common.
    #[n(27)]
    pub is_gap_grave: Option<bool>,
    /// The names that gaps have given to epochs, each with its epoch, oldest first.
    #[n(26)]
    pub names: Option<Vec<(Epoch, Epoch)>>,
    /// Set for good once the log is on the mirrors of its hosts.
    #[n(28)]
    pub pins: Option<Pins>,
    /// See [`Policy::has_sole_copies`].
    #[n(29)]
    pub has_sole_copies: Option<bool>,
    // Release 0.4.0 stored other fields as numbers 11 and 12.
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct LateWitness {
    #[n(0)]
    pub member: Address,
    /// Where the log ended at that start. Whatever the member has beyond it may be another copy's.
    #[n(1)]
    pub end: Position,
    /// As [`Manifest::rebooted`] then was.
    #[n(2)]
    pub rebooted: Option<Vec<Address>>,
}

/// The graver is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub(crate) enum LeftDoubt {
    #[n(0)]
    Rebooted,
    #[n(1)]
    Restored,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Member {
    #[n(0)]
    pub address: Address,
    /// `None` for one that mirrors chose, and that the relay has not shown since.
    #[n(1)]
    pub keys: Option<PublicKeys>,
    /// `None` for a mirror that the lab named itself.
    #[n(2)]
    pub node: Option<String>,
}

/// The set to which a leader means to hand the log over. Its newcomers are fed meanwhile.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Change {
    #[n(0)]
    pub target: Vec<Member>,
    /// Only earlier releases set it. A start then needs a majority of `target` too.
    #[n(1)]
    pub joint: bool,
}

impl Manifest {
    pub fn set_id(&self) -> SetId {
        self.set.unwrap_or_default()
    }

    pub fn set(&self) -> Set {
        let seats = self.members.iter().map(Member::seat).collect();
        Set { id: self.set_id(), seats, boots: Vec::new(), gap: self.unvouched }
    }

    /// The second set of a change that an earlier release left half done.
    pub fn joint(&self) -> Option<&[Member]> {
        self.change.as_ref().filter(|change| change.joint).map(|change| &change.target[..])
    }

    /// The sets from each of which a start needs a majority.
    pub fn quorums(&self) -> impl Iterator<Item = &[Member]> {
        [&self.members[..]].into_iter().chain(self.joint())
    }

    /// What the mirrors may see of it, if it is the entry with this term and number.
    pub fn policy(&self, version: Version, unsigned: Option<Hash>) -> Option<Policy> {
        let seats = |set: &[Member]| set.iter().map(Member::seat).collect();
        let members = self.quorums().map(seats).collect();
        let former = (!self.former.is_empty()).then(|| seats(&self.former));
        let (set, first_seq) = (self.set, Some(self.first_seq));
        Some(Policy {
            version,
            members,
            rules: self.rules.clone()?,
            former,
            set,
            first_seq,
            unsigned,
            knows_rows: Some(true),
            has_sole_copies: self.has_sole_copies,
        })
    }

    /// The members, and those that a change would add.
    pub fn active(&self) -> impl Iterator<Item = &Member> + Clone {
        let target = self.change.iter().flat_map(|change| &change.target);
        self.members.iter().chain(target.filter(|member| !contains(&self.members, member.address)))
    }

    /// For when most members are known to be lost or restored, or this disk to be old.
    pub fn note_grave_gap(&mut self, gap: Gap) {
        (self.gap, self.is_gap_grave) = (self.gap.max(Some(gap)), Some(true));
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
        Self { address: keys.address(), keys: Some(keys), node }
    }

    pub fn seat(&self) -> Seat {
        Seat(self.address, self.node.clone())
    }
}

pub(crate) fn contains(set: &[Member], address: Address) -> bool {
    set.iter().any(|member| member.address == address)
}
