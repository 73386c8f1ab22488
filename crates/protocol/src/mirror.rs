//! What a worker and a mirror say inside a session, and the sealed entries that they exchange.
//!
//! The session's initiator is the worker whose log is meant. Every call gets one reply, sent only
//! once all that it reports is synced.

mod entry;

pub use entry::{Clear, Digest, Entry, Release, Tombstone, parse_tombstone};

use crate::{
    Address, Hash, Identity, KeyProof, Label, Signature, codec, compat,
    handover::{self, Tenure},
    left::Mark,
};
use minicbor::{Decode, Encode};

/// Where a log ends. Logs compare by term, then by sequence number. The default is an empty log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Position {
    #[n(0)]
    pub term: u64,
    /// From 1, and never reset.
    #[n(1)]
    pub seq: u64,
    /// [`Entry::link`] of that entry.
    #[n(2)]
    pub link: Hash,
}

/// A term, and the random number of the one worker process that may hold it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Ballot {
    #[n(0)]
    pub term: u64,
    #[n(1)]
    pub candidate: u64,
}

/// A call, with a number that its reply repeats.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct MirrorCall(
    #[n(0)] pub u64,
    #[cbor(n(1), decode_with = "compat::or_default")] pub ToMirror,
);

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum ToMirror {
    /// Stands for one that was not understood. Answered by [`Answer::Unsupported`].
    #[n(63)]
    #[default]
    Unknown,
    /// Changes nothing.
    #[n(0)]
    Probe,
    /// Granted if the term is above the mirror's. The reply's ballot says who holds it.
    #[n(1)]
    Vote(#[n(0)] Ballot),
    /// The data holds consecutive entries, each with its results. Only the winner of a term sends this, so a mirror
    /// whose term is not higher takes the ballot as its own.
    ///
    /// Entries that the mirror has already are skipped, and one that conflicts replaces its whole
    /// suffix. If it lacks the entry before the first, it answers [`Answer::Gap`], unless `restart`
    /// says that the worker has nothing older: then it drops its log and begins with these.
    /// An entry that it has without its results gains those that come with it.
    /// A log that ends in the ballot's own term is never contradicted: that too gets a gap.
    #[n(2)]
    Append {
        #[n(0)]
        ballot: Ballot,
        #[n(1)]
        restart: bool,
        /// They lead up to a deletion or a trim, so they may go a little past the limits on room.
        #[n(2)]
        frees: bool,
        /// They are taken only if the mirror has the results that they point at in the entries from
        /// this one on. Otherwise it answers [`Answer::Lacks`]. A witness is sent `None`.
        #[n(3)]
        backed_from: Option<u64>,
    },
    /// Asks for as many entries from this sequence number as fit in a datagram. The second number says
    /// that the caller has the results of the entries from there on.
    #[n(3)]
    Read(#[n(0)] u64, #[n(1)] Option<u64>),
    /// Entries before this one are no longer needed. Ignored unless the mirror holds it.
    #[n(4)]
    Trim(#[n(0)] Ballot, #[n(1)] Position),
    /// Asks for that worker's keys, sealed to the caller. The reply waits for a check of the policy,
    /// and its state is empty.
    #[n(6)]
    GetRecovery(#[n(0)] Address),
    /// The mirror is no longer a member. It drops the log, and keeps the ballot and these
    /// successors. It vouches for the log again only once appends have refilled it as far as
    /// it was. The number is of a manifest that no longer has it as a member. Nothing is done
    /// while the mirror's newest set, or an undecided handover, needs its copy.
    #[n(7)]
    Retire(#[n(0)] Ballot, #[n(1)] Vec<Address>, #[n(2)] u64),
    /// The mirror again holds all that it may have lost in this [`MirrorState::restored`].
    #[n(8)]
    Level(#[n(0)] Ballot, #[n(1)] u64),
    /// Drops the [left items](crate::left) with these IDs, and asks for those after the mark.
    #[n(40)]
    Left(#[n(0)] Ballot, #[n(1)] Option<Mark>, #[n(2)] Vec<Hash>),
    /// The mirror keeps the latest of these, and changes nothing else.
    #[n(9)]
    Redirect(#[n(0)] Redirect),
    /// Answered by [`Answer::Handover`].
    #[n(10)]
    Handover(#[n(0)] Box<handover::Request>),
}

/// Tells whoever looks for a log among the relay's mirrors that it is on the lab's own. It is
/// signed, since those mirrors copy it from each other.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Redirect {
    #[n(0)]
    pub members: Vec<Address>,
    /// The term and sequence number of a committed manifest that names them.
    #[n(1)]
    pub at: (u64, u64),
    #[n(2)]
    pub worker: KeyProof,
    #[n(3)]
    signature: Signature,
}

impl Redirect {
    pub fn new(worker: &Identity, members: Vec<Address>, at: (u64, u64)) -> Self {
        let signature = worker.sign(Label::Redirect, &codec::encode(&(&members, at)));
        Self { members, at, worker: worker.proof(), signature }
    }

    pub fn is_genuine(&self) -> bool {
        let signed = codec::encode(&(&self.members, self.at));
        self.worker.verify(Label::Redirect, &signed, &self.signature).is_ok()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct MirrorReply {
    #[n(0)]
    pub call: u64,
    #[n(1)]
    pub state: MirrorState,
    #[n(2)]
    pub answer: Answer,
}

/// What a mirror holds of one worker. The default means that it has never heard of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct MirrorState {
    #[n(0)]
    pub ballot: Ballot,
    /// The oldest entry that it holds, or 0.
    #[n(1)]
    pub first_seq: u64,
    #[n(2)]
    pub last: Position,
    /// Set once it is retired, or has dropped the log for age: it says "I don't know".
    #[n(4)]
    pub successors: Option<Vec<Address>>,
    /// The worker is near its quota, or the disk nearly full, so it should accept no new work.
    #[n(5)]
    pub short_of_space: bool,
    /// Set beside that once half of the room for finishing jobs is gone.
    #[n(18)]
    pub is_nearly_full: Option<bool>,
    /// The term in which `successors` was set. A log of a later term knows better than they do.
    #[n(6)]
    pub retired_in: Option<u64>,
    /// So does a log of that term which has passed this entry.
    #[n(10)]
    pub retired_at: Option<u64>,
    /// Its store was copied or restored, so it may have forgotten entries and votes. The number is
    /// random for each restore. Set until [`ToMirror::Level`].
    #[n(7)]
    pub restored: Option<u64>,
    /// Set beside that if the mirror knows of no restore, but cannot rule one out after a reboot.
    #[n(17)]
    pub is_unproven: Option<bool>,
    /// The host has given its word that none of the mirror's reboots so far has hidden a restore.
    #[n(21)]
    pub is_vouched: Option<bool>,
    /// The number of its last doubt, even if that has ended. Each reboot, restore or clone has a new one.
    #[n(22)]
    pub boot: Option<u64>,
    /// How many more bytes of results and inputs it can take from the worker, if there is a limit.
    #[n(8)]
    pub blob_room: Option<u64>,
    /// How many bytes of the worker's it holds, which a move would take elsewhere.
    #[n(30)]
    pub held_bytes: Option<u64>,
    /// By how much a result could pass that, if inputs held as much.
    #[n(25)]
    pub overdraft_room: Option<u64>,
    /// How often its host has deleted the worker's blobs. A change voids what it has said of them.
    #[n(40)]
    pub reclaims: Option<u64>,
    /// The first entry whose results it may lack, because they were withheld.
    #[n(13)]
    pub lacks_from: Option<u64>,
    /// The newest item that users have left for the worker, if there is any.
    #[n(14)]
    pub left: Option<Mark>,
    /// The mirror's clock. A worker sees from it that it has been paused. Earlier releases gave it only to a probe.
    #[n(9)]
    pub wall_ms: Option<u64>,
    #[n(15)]
    pub redirect: Option<Redirect>,
    /// `None` until it has learnt a chain. A sealed mirror still votes and appends, so that a leader
    /// can fill it, but a worker counts neither.
    #[n(19)]
    pub tenure: Option<Tenure>,
    /// It has given up no entry after this term and number, other than by a trim.
    #[n(42)]
    pub replaced_through: Option<(u64, u64)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Answer {
    /// The state says it all. A read's entries are the data.
    #[n(0)]
    Done,
    /// The mirror's log matches the worker's up to here.
    #[n(1)]
    Appended(#[n(0)] Position),
    #[n(2)]
    Gap,
    /// The mirror has a higher term.
    #[n(3)]
    Stale,
    #[n(4)]
    Full,
    #[n(5)]
    Recovery(#[cbor(n(0), with = "minicbor::bytes")] Option<Vec<u8>>),
    /// The data is a list of the left items up to the mark. Those with these IDs are gone.
    #[n(40)]
    Left(#[n(0)] Mark, #[n(1)] Vec<Hash>),
    /// Nothing was appended, because the mirror has these entries without their results. In order.
    #[n(6)]
    Lacks(#[n(0)] Vec<u64>),
    #[n(7)]
    Handover(#[n(0)] Box<handover::Reply>),
    /// The call was not understood, and nothing was done about it.
    #[n(62)]
    Unsupported,
}
