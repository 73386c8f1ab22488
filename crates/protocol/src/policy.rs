//! Who may read a worker's results, and who may rebuild it.
//!
//! The policy is a [`Slip`] in the journal, so it is committed, copied and ordered like any record.
//! Before a mirror serves anybody but the worker, it asks the other members for a newer one.
//!
//! ```text
//! mirror                       another mirror
//!   Question               ->
//!                          <-  Word, with any newer policy as its data
//! ```

mod pages;

pub use pages::{Page, PageRef};

use crate::{
    Address, BlobId, Epoch, GrantId, Hash, Identity, KeyProof, Label, Signature, codec,
    compat::{self, Verbatim},
    fleet::{Aliases, GrantTag},
    handover::SetId,
    mailbox::{ByteTag, Deposit, Slip},
};
use minicbor::{Decode, Decoder, Encode, bytes::ByteArray, decode};
use std::collections::BTreeMap;

/// The term and the sequence number of an entry. A later one replaces an earlier.
pub type Version = (u64, u64);

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Policy {
    /// Of the entry that holds it.
    #[n(0)]
    pub version: Version,
    /// The members. An earlier release named two sets during a change, and a majority of each is needed.
    #[n(1)]
    pub members: Vec<Vec<Seat>>,
    /// Whatever restricts belongs here. A mirror may skip any other field that it does not know.
    #[cbor(n(2), decode_with = "Rules::or_closed")]
    pub rules: Rules,
    /// Those that have left the set, and serve their blobs until the members have them.
    #[n(3)]
    pub former: Option<Vec<Seat>>,
    /// That of the members. A chain with a later one knows better. Earlier releases wrote none.
    #[n(4)]
    pub set: Option<SetId>,
    /// A log that ends here needs nothing older than this.
    #[n(5)]
    pub first_seq: Option<u64>,
    /// Stands for the entries from there on that an earlier release wrote, and so did not sign.
    #[n(6)]
    pub unsigned: Option<Hash>,
    /// As on the worker's [card](crate::message::Card::knows_rows), which a client may have saved before an upgrade.
    #[n(7)]
    pub knows_rows: Option<bool>,
    /// The worker's disk may lack some of its blobs, so a host can reclaim those only by a wipe.
    #[n(8)]
    pub has_sole_copies: Option<bool>,
}

/// A member, and its node unless the lab runs it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Seat(#[n(0)] pub Address, #[n(1)] pub Option<String>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Rules {
    /// They come from a later release, and all the rest is empty.
    #[cbor(skip)]
    pub are_unknown: bool,
    #[n(0)]
    pub readers: Readers,
    #[n(1)]
    pub backups: Vec<Backup>,
    /// The first policy after the last entry that deleted a result or forgot a key. A mirror that
    /// lacks it serves nothing.
    #[n(2)]
    pub last_deletion: Version,
    /// Who has rebuilt the worker, and at which worker time. The latest few.
    #[n(3)]
    pub recoveries: Vec<(Address, u64)>,
    #[n(4)]
    pub ends: Option<Ends>,
    /// The journal's, so that no request for another is confirmed as left.
    #[n(5)]
    pub epoch: Option<Epoch>,
    /// Likewise for a grant.
    #[n(6)]
    pub regrants: Option<Regrants>,
    /// If there are any, they hold all that concerns single readers.
    #[n(7)]
    pub pages: Option<Vec<PageRef>>,
}

/// When the grants of some readers expire. The worker may be off then, so the mirrors must know.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Ends {
    #[n(0)]
    readers: BTreeMap<ByteArray<16>, End>,
    #[n(1)]
    pub fleet: Address,
    /// Of the roster that they come from. Only a later one can renew a grant, or revoke a reader.
    #[n(2)]
    pub version: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct End {
    #[n(0)]
    pub time_ms: u64,
    /// The grant that lasts until then, and the reader's hold on it.
    #[n(1)]
    pub tags: [GrantTag; 2],
}

/// The present grants of the readers who may have had another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Regrants(#[n(0)] BTreeMap<ByteArray<16>, GrantId>);

/// The identities with a live grant, and the audiences that each is in. An audience stands for a
/// user's name or a group. A blob names audiences, so its own list need not follow their changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Readers(#[n(0)] BTreeMap<ByteArray<16>, Vec<ByteArray<8>>>);

/// What one identity may read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Clearance {
    reader: Address,
    audiences: Vec<ByteArray<8>>,
    /// The tombstones before this entry have been trimmed from the server's log.
    log_start: u64,
    /// It is one of the worker's members, which may copy any blob.
    pub is_member: bool,
}

/// The worker's keys, sealed to somebody who may rebuild it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Backup {
    #[n(0)]
    pub holder: Address,
    /// The holder has it as an administrator of this fleet, whose roster must still agree.
    #[n(1)]
    pub fleet: Option<Address>,
    #[cbor(n(2), with = "minicbor::bytes")]
    pub envelope: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct SignedPolicy {
    #[cbor(n(0), with = "minicbor::bytes")]
    body: Vec<u8>,
    #[n(1)]
    worker: KeyProof,
    #[n(2)]
    signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
#[expect(clippy::large_enum_variant, reason = "its envelope boxes it")]
pub enum Message {
    #[n(0)]
    Question(#[n(0)] Question),
    #[n(1)]
    Word(#[n(0)] Verbatim<Word>, #[n(1)] KeyProof, #[n(2)] Signature),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Question {
    /// The word goes to this address, and nowhere else.
    #[n(0)]
    pub mirror: Address,
    /// Random for each read, so that no earlier word can answer it.
    #[n(1)]
    pub nonce: [u64; 2],
    #[n(2)]
    pub worker: Address,
    /// Of the asker's policy.
    #[n(3)]
    pub version: Version,
    #[n(4)]
    pub claim: Option<Claim>,
    /// The blob that is to be served.
    #[n(5)]
    pub blob: Option<BlobId>,
    /// The newest that the asker knows. It is sent the chain to any later one.
    #[n(6)]
    pub set: Option<SetId>,
    /// Who is to be served, if the worker is in a fleet.
    #[n(7)]
    pub reader: Option<FleetReader>,
}

/// Somebody whom a fleet may have revoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct FleetReader {
    #[n(0)]
    pub fleet: Address,
    #[n(1)]
    pub aliases: Aliases,
}

/// Why somebody should get a backup, where a policy alone cannot say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Claim {
    #[n(0)]
    Administrator {
        #[n(0)]
        holder: Address,
        #[n(1)]
        fleet: Address,
    },
    /// Of a worker whose log is older than policies.
    #[n(1)]
    Owner(#[n(0)] Address),
}

/// A mirror's signed answer.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Word {
    #[n(0)]
    pub question: Question,
    /// It knows of no policy after this one.
    #[n(1)]
    pub newest: Version,
    /// Nor of a set after this one.
    #[n(6)]
    pub set: Option<SetId>,
    /// It has sealed that set, whose successor may have a later policy by now.
    #[n(7)]
    pub is_sealed: Option<bool>,
    /// The members of the last successor that it has signed for, if any. An earlier release does not say.
    #[n(12)]
    pub signed_for: Option<Vec<Address>>,
    /// It has dropped the log, or was restored, and so may have forgotten a policy.
    #[n(2)]
    pub is_lost: bool,
    /// It knows the claim to be false.
    #[n(3)]
    pub objects: bool,
    /// Its log has the `newest` policy, begins with this entry, and has no tombstone for the blob.
    #[n(4)]
    pub undeleted_since: Option<u64>,
    /// It has been running and on the relay ever since it last knew itself to be a member.
    #[n(5)]
    pub has_stayed: Option<bool>,
    /// The version of the roster that last revoked the reader, by its bulletins.
    #[n(8)]
    pub revocation: Option<u64>,
}

impl Policy {
    /// Where a log's newest policy is filed. Every other tag is a hash.
    pub fn tag() -> ByteTag {
        [0; 16].into()
    }

    pub fn seats(&self) -> impl Iterator<Item = &Seat> {
        self.members.iter().flatten()
    }

    pub fn names(&self, mirror: Address) -> bool {
        self.seats().any(|seat| seat.0 == mirror)
    }

    pub fn former(&self) -> &[Seat] {
        self.former.as_deref().unwrap_or_default()
    }

    /// Whether it is a member, or a former one that may still have blobs.
    pub fn relies_on(&self, mirror: Address) -> bool {
        self.seats().chain(self.former()).any(|seat| seat.0 == mirror)
    }

    pub fn slip(&self, worker: &Identity) -> Slip {
        let body = codec::encode(self);
        let signature = worker.sign(Label::Policy, &Hash::of(&body).0);
        let signed = SignedPolicy { body, worker: worker.proof(), signature };
        notice(Self::tag(), codec::encode(&signed))
    }

    /// Opens an encoded [`SignedPolicy`], if that worker made it.
    pub fn verify(bytes: &[u8], worker: Address) -> Option<Self> {
        let SignedPolicy { body, worker: key, signature } = codec::decode(bytes).ok()?;
        (key.address() == worker).then_some(())?;
        key.verify(Label::Policy, &Hash::of(&body).0, &signature).ok()?;
        codec::decode(&body).ok()
    }
}

impl Rules {
    /// An unknown rule may shut anybody out, so rules that have one admit nobody.
    fn or_closed<C>(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
        let rules = compat::strictly(decoder, &mut ());
        Ok(rules.unwrap_or(Self { are_unknown: true, ..Self::default() }))
    }

    /// Releases up to 0.4.0 may name it only in its administrators' backups.
    pub fn fleet(&self) -> Option<Address> {
        self.ends
            .as_ref()
            .map(|it| it.fleet)
            .or_else(|| self.backups.iter().find_map(|it| it.fleet))
    }

    pub fn backup_of(&self, holder: Address) -> Option<&Backup> {
        self.backups.iter().find(|backup| backup.holder == holder)
    }

    /// Whether the user is known to have another grant now.
    pub fn has_replaced(&self, user: Address, grant: GrantId) -> bool {
        let present = self.regrants.as_ref().and_then(|it| it.0.get(&prefix(&user.0)));
        present.is_some_and(|present| *present != grant)
    }
}

impl Ends {
    pub fn new(fleet: Address, version: u64, ends: impl Iterator<Item = (Address, End)>) -> Self {
        Self {
            readers: ends.map(|(reader, end)| (prefix(&reader.0), end)).collect(),
            fleet,
            version,
        }
    }

    pub fn of(&self, reader: Address) -> Option<End> {
        self.readers.get(&prefix(&reader.0)).copied()
    }
}

impl FromIterator<(Address, GrantId)> for Regrants {
    fn from_iter<I: IntoIterator<Item = (Address, GrantId)>>(grants: I) -> Self {
        Self(grants.into_iter().map(|(reader, grant)| (prefix(&reader.0), grant)).collect())
    }
}

impl Readers {
    pub fn insert(&mut self, reader: Address, audience: Address) {
        self.0.entry(prefix(&reader.0)).or_default().push(prefix(&audience.0));
    }

    /// What a pool's member lists a user under once more, with only their results of pools. That entry
    /// outlasts their grant on the member. It has the same aliases and page, so the fleet revokes both.
    pub fn in_pools(mut reader: Address) -> Address {
        reader.0[8..16].iter_mut().for_each(|byte| *byte = !*byte);
        reader
    }

    pub fn aliases(&self, reader: Address) -> Aliases {
        let audiences = self.0.get(&prefix(&reader.0));
        Aliases::in_policy(reader, audiences.and_then(|it| it.last()).map(|it| **it))
    }

    /// Whether the reader has no grant but their fleet's.
    pub fn is_fleets_own(&self, reader: Address) -> bool {
        self.0
            .get(&prefix(&reader.0))
            .is_some_and(|it| it.contains(&prefix(&Aliases::FLEETS_OWN.0)))
    }

    /// `None` for an identity that may read nothing.
    pub fn clearance(&self, reader: Address) -> Option<Clearance> {
        let audiences = self.0.get(&prefix(&reader.0))?.clone();
        Some(Clearance { reader, audiences, log_start: 0, is_member: false })
    }
}

impl Clearance {
    pub fn of_member(reader: Address) -> Self {
        Self { reader, audiences: Vec::new(), log_start: 0, is_member: true }
    }

    /// For a mirror, which knows of deletions only from its log.
    pub fn with_log_start(self, log_start: u64) -> Self {
        Self { log_start, ..self }
    }

    /// Whether it may read a blob with this list, of audiences or identities.
    pub fn covers(&self, list: &[Address]) -> bool {
        list.first().is_some_and(|first| date_of(first) >= self.log_start)
            && list.iter().any(|it| *it == self.reader || self.audiences.contains(&prefix(&it.0)))
    }
}

/// An audience for the head of a blob's list, which also says that the blob had not been deleted by
/// entry `seq`. A log that begins later may have lost its tombstone, and so cannot vouch for it.
pub fn dated(audience: Address, seq: u64) -> Address {
    let mut bytes = [0; 32];
    bytes[..8].copy_from_slice(&audience.0[..8]);
    bytes[24..].copy_from_slice(&seq.to_be_bytes());
    Address(bytes)
}

/// Whether a log with this first entry would have the tombstone of a blob with this list, if any.
pub fn is_vouched_for(list: &[Address], log_start: u64) -> bool {
    list.first().is_none_or(|head| log_start <= date_of(head))
}

/// Before every entry, for the lists that 0.2.0 stored.
pub fn date_of(head: &Address) -> u64 {
    let seq = u64::from_be_bytes(*prefix(&head.0[24..]));
    if dated(*head, seq) == *head { seq } else { 0 }
}

impl Word {
    pub fn sign(self, mirror: &Identity) -> Message {
        let signature = mirror.sign(Label::Word, &codec::encode(&self));
        Message::Word(self.into(), mirror.proof(), signature)
    }
}

impl Verbatim<Word> {
    pub fn is_signed(&self, mirror: &KeyProof, signature: &Signature) -> bool {
        mirror.verify(Label::Word, &codec::encode(self), signature).is_ok()
    }
}

/// Marks a blob as deleted. A mirror whose log has the mark never serves it, even if it has a copy.
pub fn tombstone(blob: BlobId) -> Slip {
    // A mirror would not file all of a tree's tombstones if they took less of its log.
    notice(tombstone_tag(blob), vec![0; crate::mailbox::BYTES_PER_TAG as usize])
}

pub fn tombstone_tag(blob: BlobId) -> ByteTag {
    prefix(&Hash::labelled("sealrun/1/tombstone", &[&blob.0]).0)
}

/// A slip for the mirrors themselves. Its reader is nobody's address.
pub(crate) fn notice(tag: ByteTag, letter: Vec<u8>) -> Slip {
    Slip(vec![tag], Some(Deposit { reader: Address::default(), needs: 0, letter, attached: None }))
}

fn prefix<const N: usize>(bytes: &[u8]) -> ByteArray<N> {
    std::array::from_fn(|index| bytes[index]).into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Rng;

    #[test]
    fn only_its_worker_can_make_a_policy() {
        let mut rng = Rng::seeded(1);
        let [worker, other] = [(); 2].map(|()| Identity::generate(&mut rng));
        let policy = Policy { version: (3, 9), ..Policy::default() };
        let mut bytes = policy.slip(&worker).1.unwrap().letter;
        assert_eq!(Policy::verify(&bytes, worker.address()), Some(policy));
        assert_eq!(Policy::verify(&bytes, other.address()), None);
        let term = bytes.windows(2).position(|it| it == [3, 9]).unwrap();
        bytes[term] += 1;
        assert_eq!(Policy::verify(&bytes, worker.address()), None);
    }

    #[test]
    fn a_reader_is_cleared_for_their_own_audiences() {
        let [ada, bob, name, group, other] = [1, 2, 3, 4, 5].map(|byte| Address([byte; 32]));
        let mut readers = Readers::default();
        [name, group].into_iter().for_each(|audience| readers.insert(ada, audience));
        let clearance = readers.clearance(ada).unwrap();
        let covered = [name, group, ada, other, bob].map(|it| clearance.covers(&[other, it]));
        assert_eq!(covered, [true, true, true, false, false]);
        assert_eq!(readers.clearance(bob), None);
    }
}
