//! Requests and cancels that wait on a worker's mirrors while the worker is off.
//!
//! ```text
//! client                 mirror                      worker
//!   Item             ->
//!                    <-  Word, once it is synced
//!                        a Mark, in every reply  ->
//!                                                <-  ToMirror::Left
//!                        the Items               ->
//! ```
//! Nothing here accepts a job. The worker judges each [`Wish`] as if its user had just sent it.

use crate::{
    Address, BlobId, Epoch, GrantId, Hash, Identity, JobId, KeyProof, Label, PublicKeys, Rng,
    Signature, cancel_set, codec,
    compat::{self, List, Unread, Verbatim},
    handover::SetId,
    keys::KeyError,
    mailbox::{ByteTag, MailboxKey},
    policy::Version,
    signed::Signed,
};
use minicbor::{Decode, Decoder, Encode, decode};

/// In one call of a worker, or its answer.
pub const MAX_ITEMS: usize = 256;
/// That one [`Cover`] may name.
pub const MAX_BLOBS: usize = crate::limits::MAX_SEGMENTS;
/// At most.
pub const COVER_BYTES_PER_BLOB: usize = 23;
/// That a mirror names to a client. So many may stand for more.
pub const MAX_NAMED: usize = 256;
const PURPOSE: &str = "sealrun/1/letter";
const TRAY_PREFIX: [u8; 8] = [0; 8];

/// What a user leaves in one datagram.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Item {
    #[n(0)]
    pub cover: Verbatim<Cover>,
    #[n(1)]
    pub user: KeyProof,
    /// A [`Letter`], sealed to the worker.
    #[cbor(n(2), with = "minicbor::bytes")]
    sealed: Vec<u8>,
    /// Of [`Self::id`].
    #[n(3)]
    signature: Signature,
}

/// What a mirror may know of an item.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Cover {
    #[n(0)]
    pub worker: Address,
    /// For how long it is of any use.
    #[n(1)]
    pub lifetime_ms: u64,
    /// The inputs that the user may store in their [`tray`] meanwhile, and how many pieces each has.
    #[n(2)]
    pub blobs: Vec<(BlobId, u32)>,
    /// It holds only cancels, for which a full quota still has room.
    #[n(3)]
    pub cancels: bool,
    /// That of its requests, which the worker would not run in any other. `None` for cancels.
    #[n(4)]
    pub epoch: Option<Epoch>,
    /// Likewise.
    #[n(5)]
    pub grant: Option<GrantId>,
    /// What its reagents' keys are [listed](crate::key_list) under. `None` if it may hold any.
    #[n(6)]
    pub keys: Option<Vec<ByteTag>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Letter {
    /// So that nobody else can sign for it.
    #[n(0)]
    pub user: Address,
    /// The worker may be off again by the time that the user asks for the outcome.
    #[n(1)]
    pub mailbox: MailboxKey,
    #[cbor(n(2), decode_with = "Wish::understood")]
    pub wishes: Vec<Wish>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Wish {
    /// Holds room for the inputs of a request with this deadline. The request follows once they are
    /// whole, so that the worker never waits for an upload that was broken off.
    #[n(0)]
    Announce(#[n(0)] JobId, #[n(1)] u64),
    #[n(1)]
    Submit(#[n(0)] Signed),
    #[n(2)]
    Cancel(#[n(0)] Signed),
    #[n(3)]
    CancelId(#[n(0)] JobId),
    /// The first request repeats the second for longer. The mirrors may have dropped that one, whose
    /// ID is all that an administrator has to cancel.
    #[n(4)]
    Extends(#[n(0)] JobId, #[n(1)] JobId),
    #[n(8)]
    CancelSet(#[n(0)] cancel_set::Part),
    /// Like [`Self::Cancel`], but spares a job that has started.
    #[n(9)]
    CancelQueued(#[n(0)] Signed),
    /// The same for [`Self::CancelId`].
    #[n(10)]
    CancelQueuedId(#[n(0)] JobId),
}

/// A mirror's answer to an item.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Word {
    #[n(0)]
    pub worker: Address,
    #[n(1)]
    pub item: Hash,
    #[n(2)]
    pub answer: Answer,
    /// Of the mirror's newest policy. Zero if it has none, and `members` is only whom to ask.
    #[n(3)]
    pub version: Version,
    /// The item is left once a majority of each set has it.
    #[n(4)]
    pub members: Vec<Vec<Address>>,
    /// That of the members. Only answers that name the same one add up to a majority.
    #[n(5)]
    pub set: Option<SetId>,
    /// Whatever the answer, it has kept the item amid a handover. That counts once a majority of each
    /// of these sets, which may come next, has it too.
    #[n(6)]
    pub kept_for: Option<Vec<Vec<Address>>>,
    /// Set beside [`Limit::Room`] if the true reason is [`Limit::Account`].
    #[n(7)]
    pub lacks_account: Option<bool>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct SignedWord {
    #[n(0)]
    pub word: Verbatim<Word>,
    /// Inputs are sent in a session with these.
    #[n(1)]
    pub mirror: PublicKeys,
    #[n(2)]
    signature: Signature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Answer {
    #[n(0)]
    Kept,
    /// The mirror is not one of the worker's members, or they are about to change.
    #[n(1)]
    Elsewhere,
    /// The policy does not list the user.
    #[n(2)]
    NotListed,
    #[n(3)]
    Full(#[n(0)] Limit),
    /// The policy names another epoch than the cover.
    #[n(4)]
    OtherEpoch,
    /// The policy names another grant for the user than the cover.
    #[n(5)]
    OtherGrant,
}

/// What an item would have exceeded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
#[cbor(flat)]
pub enum Limit {
    /// So many bytes of requests, with their small inputs.
    #[n(0)]
    Requests(#[n(0)] u64),
    /// So many bytes of large inputs.
    #[n(1)]
    Inputs(#[n(0)] u64),
    /// The mirror's disk, or what its host allows the worker.
    #[n(2)]
    Room,
    /// No institute pays for the worker's large inputs, since it has yet to log in with a token.
    /// Release 0.5.0 could not read it, so it travels as [`Word::lacks_account`].
    #[n(3)]
    Account,
}

/// A place in what one mirror keeps for one worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Mark {
    /// Random at each start of the mirror, since a crash may let it use a number again.
    #[n(0)]
    pub run: u64,
    #[n(1)]
    pub seq: u64,
}

/// The name under which a mirror files what this user has left for this worker. Nobody has its key.
pub fn tray(worker: Address, user: Address) -> Address {
    let mut bytes = Hash::labelled("sealrun/1/tray", &[&worker.0, &user.0]).0;
    bytes[..TRAY_PREFIX.len()].copy_from_slice(&TRAY_PREFIX);
    Address(bytes)
}

/// Trays sort before all other addresses.
pub fn is_tray(address: &Address) -> bool {
    address.0.starts_with(&TRAY_PREFIX)
}

impl Item {
    pub fn new(
        user: &Identity,
        worker: &PublicKeys,
        cover: Cover,
        wishes: Vec<Wish>,
        rng: &mut Rng,
    ) -> Result<Self, KeyError> {
        let mailbox = MailboxKey::new(user, cover.worker);
        let letter = Letter { user: user.address(), mailbox, wishes };
        let sealed = worker.seal(PURPOSE, &codec::encode(&letter), rng)?;
        let item =
            Self { cover: cover.into(), user: user.proof(), sealed, signature: Signature([0; 64]) };
        Ok(Self { signature: user.sign(Label::Leave, &item.id().0), ..item })
    }

    pub fn id(&self) -> Hash {
        let (cover, user) = (codec::encode(&self.cover), self.user.address());
        Hash::labelled("sealrun/1/item", &[&user.0, &Hash::of(&cover).0, &self.sealed])
    }

    pub fn is_genuine(&self) -> bool {
        self.user.verify(Label::Leave, &self.id().0, &self.signature).is_ok()
    }

    /// `None` unless [`Self::user`] wrote it to this worker.
    pub fn open(&self, worker: &Identity) -> Option<Letter> {
        let plain = self.is_genuine().then(|| worker.unseal(PURPOSE, &self.sealed))?.ok()?;
        codec::decode(&plain).ok().filter(|letter: &Letter| letter.user == self.user.address())
    }
}

impl Wish {
    fn understood<C>(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Vec<Self>, decode::Error> {
        decoder.decode().map(|List(wishes)| wishes)
    }
}

impl compat::Message for Wish {
    /// Its user is not there to be told.
    fn unknown(_: Unread) -> Option<Self> {
        None
    }

    fn may_skip_fields(&self) -> bool {
        !matches!(
            self,
            Self::CancelId(_)
                | Self::CancelSet(_)
                | Self::CancelQueued(_)
                | Self::CancelQueuedId(_)
        )
    }
}

impl Word {
    /// With what the later fields add to it.
    pub fn full_answer(&self) -> Answer {
        match self.answer {
            _ if self.kept_for.is_some() => Answer::Kept,
            Answer::Full(_) if self.lacks_account == Some(true) => Answer::Full(Limit::Account),
            answer => answer,
        }
    }

    pub fn sign(self, mirror: &Identity) -> SignedWord {
        let signature = mirror.sign(Label::Left, &codec::encode(&self));
        SignedWord { word: self.into(), mirror: mirror.public().clone(), signature }
    }
}

impl SignedWord {
    pub fn is_genuine(&self) -> bool {
        self.mirror.proof().verify(Label::Left, &codec::encode(&self.word), &self.signature).is_ok()
    }
}

impl Mark {
    /// Whether a reader who has got this far has seen all that `newest` stands for.
    pub fn covers(self, newest: Self) -> bool {
        self.run == newest.run && self.seq >= newest.seq
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_worker_opens_an_item_and_only_under_its_writers_name() {
        let mut rng = Rng::seeded(1);
        let [ada, bob, worker] = [(); 3].map(|()| Identity::generate(&mut rng));
        let cover = Cover {
            worker: worker.address(),
            lifetime_ms: 1,
            blobs: Vec::new(),
            cancels: true,
            epoch: None,
            grant: None,
            keys: None,
        };
        let wishes = vec![Wish::CancelId(JobId([1; 32]))];
        let item = Item::new(&ada, worker.public(), cover, wishes.clone(), &mut rng).unwrap();
        assert_eq!(item.open(&worker).map(|letter| letter.wishes), Some(wishes));
        assert_eq!(item.open(&bob), None);

        let mut altered = item.clone();
        altered.cover = Cover { lifetime_ms: 2, ..(*item.cover).clone() }.into();
        assert!(!altered.is_genuine() && altered.open(&worker).is_none());

        let mut taken = Item { user: bob.proof(), ..item };
        taken.signature = bob.sign(Label::Leave, &taken.id().0);
        assert!(taken.is_genuine() && taken.open(&worker).is_none());
    }
}
