//! Outcomes that wait on the mirrors, so that their user can collect them while the worker is off.
//!
//! A worker leaves a [`Slip`] in a journal entry, after the outcome that it holds is committed. So a
//! mirror that has the slip also has that outcome's entry, and no recovery can replace it. The slips
//! of an entry are its first [attachment](crate::attachment), which has the tag zero and no seal.
//!
//! ```text
//! client                       mirror
//!   Search                 ->
//!                          <-  Found, with the deposit as its data, for each that it has
//!                          <-  HeldBack, if any must wait
//!                          <-  Searched
//!   Locate                 ->
//!                          <-  Located
//! ```

use crate::{
    Address, Hash, Identity, JobId, KeyProof, Label, Rng, Secret, Signature,
    attachment::{self, Tag},
    cipher::Cipher,
    codec,
    job_key::{Case, fold},
    signed::Signed,
};
use minicbor::{Decode, Encode};

/// The most tags in one [`Search`].
pub const MAX_SEARCH_TAGS: usize = 256;
/// A log may have one tag for this many of its bytes, so that its quota bounds their memory too. A
/// job takes several times as much for each of its tags.
pub const BYTES_PER_TAG: u64 = 256;
const SLIPS: Tag = [0; 16];

/// Names and seals what one worker leaves for one user. It comes from the user's identity, so all
/// their machines have it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct MailboxKey(#[n(0)] Secret);

/// What a deposit can be found by.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Name {
    Outcome(JobId),
    /// A request that is too large to share its outcome's deposit.
    Request(JobId),
    Key(String),
    /// A key that is one key in any letter case.
    CaselessKey(String),
}

/// Files a deposit under these tags, in place of any earlier one. `None` withdraws them.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Slip(#[n(0)] pub Vec<ByteTag>, #[n(1)] pub Option<Deposit>);

/// A [`Tag`] that is encoded as a string of bytes.
pub type ByteTag = minicbor::bytes::ByteArray<16>;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Deposit {
    /// Only this address is served.
    #[n(0)]
    pub reader: Address,
    /// The job's oldest entry. The deposit ends when that is trimmed.
    #[n(1)]
    pub needs: u64,
    /// A sealed [`Letter`].
    #[cbor(n(2), with = "minicbor::bytes")]
    pub letter: Vec<u8>,
    /// The entry, and the place among its results, of an outcome that is served with the letter.
    #[n(3)]
    pub attached: Option<(u64, u32)>,
}

/// A worker's note that every member has held its log up to this entry. A new epoch begins on the
/// best log that survives, so none that has any of those members can replace an outcome in that part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Everywhere(pub u64);

/// What the reader gets. The signatures in it are still to be checked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Letter {
    /// So that a mirror cannot answer for one name with the letter of another.
    #[n(0)]
    pub tags: Vec<ByteTag>,
    #[n(1)]
    pub job: JobId,
    #[n(2)]
    pub key: Option<String>,
    #[n(3)]
    pub request: Option<Signed>,
    /// The receipt, then the outcome.
    #[n(4)]
    pub statements: Vec<Signed>,
    /// Opens the outcome, if that is an attachment.
    #[n(5)]
    pub attached: Option<Secret>,
}

/// What a client and a mirror say to each other. They need no session, since all of it is sealed
/// or a hint.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Message {
    #[n(0)]
    Search(#[n(0)] Search),
    /// The data is a letter of this many bytes from this worker, and then any attachment.
    #[n(1)]
    Found(#[n(0)] Address, #[n(1)] u32),
    /// Ends the answer to the search with this worker and number, of which this many tags were tried.
    #[n(2)]
    Searched(#[n(0)] Address, #[n(1)] u64, #[n(2)] u32),
    /// Asks which mirrors this worker has. The number is random, so that nobody answers unasked.
    /// It may also ask whether a user has [left](crate::left) anything for that worker.
    #[n(3)]
    Locate(#[n(0)] Address, #[n(1)] u64, #[n(2)] Option<Address>),
    /// Repeats the question, and adds the mirror that answers and the members as it last knew them.
    /// Then come the items that it keeps of that user, up to [`crate::left::MAX_NAMED`], its clock, and
    /// whether its policy [knows rows](crate::policy::Policy::knows_rows).
    #[n(4)]
    Located(
        #[n(0)] Address,
        #[n(1)] u64,
        #[n(2)] Address,
        #[n(3)] Vec<Address>,
        #[n(4)] Option<Vec<Hash>>,
        #[n(5)] Option<u64>,
        #[n(6)] Option<bool>,
    ),
    /// Asks which of these tags are in the worker's [list of keys](crate::key_list).
    #[n(5)]
    AskKeys(#[n(0)] Search),
    #[n(6)]
    Keys(#[n(0)] Box<crate::key_list::SignedWord>),
    /// The mirror has a deposit from this worker that it may not serve until it has heard these nodes
    /// or mirrors. With none named, it waits for some other node of the relay.
    #[n(7)]
    HeldBack(#[n(0)] Address, #[n(1)] Vec<String>),
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Search {
    #[n(0)]
    pub worker: Address,
    #[n(1)]
    pub number: u64,
    #[n(2)]
    pub tags: Vec<ByteTag>,
    #[n(3)]
    pub reader: KeyProof,
    #[n(4)]
    pub signature: Signature,
    /// The places of the tags that are wanted now, in a search that was signed for another to make.
    #[cbor(n(5), with = "minicbor::bytes")]
    pub only: Option<Vec<u8>>,
}

impl MailboxKey {
    pub fn new(reader: &Identity, worker: Address) -> Self {
        Self(Secret(
            Self(reader.derive("sealrun/1/mailbox")).hash("sealrun/1/mailbox/worker", &worker.0),
        ))
    }

    pub fn tag(&self, name: &Name) -> ByteTag {
        let hash = match name {
            Name::Outcome(job) => self.hash("sealrun/1/mailbox/outcome", &job.0),
            Name::Request(job) => self.hash("sealrun/1/mailbox/request", &job.0),
            Name::Key(key) => self.hash("sealrun/1/mailbox/key", fold(key, Case::Kept).as_bytes()),
            Name::CaselessKey(key) => {
                self.hash("sealrun/1/mailbox/caseless", fold(key, Case::Folded).as_bytes())
            }
        };
        Tag::into(std::array::from_fn(|index| hash[index]))
    }

    pub fn seal(&self, letter: &Letter, rng: &mut Rng) -> Vec<u8> {
        let mut sealed = codec::encode(letter);
        self.cipher().seal(&[], &mut sealed, 0, rng);
        sealed
    }

    /// Opens the data of a [`Message::Found`]. An attached outcome joins the statements.
    pub fn open(&self, data: &[u8], letter_len: u32) -> Option<Letter> {
        let (sealed, attached) = data.split_at_checked(letter_len as usize)?;
        let mut letter: Letter =
            codec::decode(self.cipher().open(&[], &mut sealed.to_vec()).ok()?).ok()?;
        if let Some(key) = letter.attached.take() {
            letter.statements.push(attachment::open(&key, attached)?);
        }
        Some(letter)
    }

    fn cipher(&self) -> Cipher {
        Cipher::new(&Secret(self.hash("sealrun/1/mailbox/seal", &[])))
    }

    pub(crate) fn hash(&self, label: &str, input: &[u8]) -> [u8; 32] {
        Hash::labelled(label, &[&self.0.0, input]).0
    }
}

impl Slip {
    /// The attachment that holds an entry's slips. Empty if there are none.
    pub fn attach(slips: &[Self]) -> Vec<u8> {
        if slips.is_empty() {
            return Vec::new();
        }
        let body = codec::encode(slips);
        [&SLIPS[..], &(body.len() as u32).to_be_bytes(), &body].concat()
    }

    /// The slips among an entry's attachments, oldest first.
    pub fn all_in(attachments: &[u8]) -> Vec<Self> {
        let body = attachments.strip_prefix(&SLIPS).and_then(|rest| rest.get(4..));
        let slips = body.and_then(|body| codec::decode_prefix(body).ok());
        slips.map(|(slips, _)| slips).unwrap_or_default()
    }
}

impl Everywhere {
    pub fn tag() -> ByteTag {
        let hash = Hash::labelled("sealrun/1/everywhere", &[]).0;
        Tag::into(std::array::from_fn(|index| hash[index]))
    }

    pub fn slip(self) -> Slip {
        let mut letter = self.0.to_be_bytes().to_vec();
        letter.resize(BYTES_PER_TAG as usize, 0);
        crate::policy::notice(Self::tag(), letter)
    }

    pub fn in_slip(Slip(_, deposit): Slip) -> Option<Self> {
        Some(Self(u64::from_be_bytes(*deposit?.letter.first_chunk()?)))
    }
}

impl Search {
    pub fn new(reader: &Identity, worker: Address, number: u64, tags: Vec<ByteTag>) -> Self {
        let signature = reader.sign(Label::Search, &codec::encode(&(worker, &tags)));
        Self { worker, number, tags, reader: reader.proof(), signature, only: None }
    }

    pub fn wanted(&self) -> impl Iterator<Item = &ByteTag> {
        let is_wanted =
            |place: &u8| self.only.as_ref().is_none_or(|it| it.binary_search(place).is_ok());
        (0..=u8::MAX).zip(&self.tags).filter(move |it| is_wanted(&it.0)).map(|it| it.1)
    }

    /// Whether [`Self::reader`] asked for these tags.
    pub fn is_genuine(&self) -> bool {
        let signed = codec::encode(&(self.worker, &self.tags));
        self.reader.verify(Label::Search, &signed, &self.signature).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_and_letters_belong_to_one_reader() {
        let mut rng = Rng::seeded(1);
        let [ada, bob] =
            [(); 2].map(|()| MailboxKey::new(&Identity::generate(&mut rng), Address([1; 32])));
        let [key, caseless] =
            [Name::Key, Name::CaselessKey].map(|name| move |text: &str| name(text.into()));
        assert_eq!(ada.tag(&key("FC1")), ada.tag(&key("FC1 ")));
        assert_eq!(ada.tag(&caseless("FC1")), ada.tag(&caseless("fc1")));
        assert_ne!(ada.tag(&key("FC1")), ada.tag(&key("fc1")));
        assert_ne!(ada.tag(&key("FC1")), ada.tag(&caseless("FC1")));
        assert_ne!(ada.tag(&key("FC1")), bob.tag(&key("FC1")));

        let letter = Letter { key: Some("FC1".into()), ..Letter::default() };
        let sealed = ada.seal(&letter, &mut rng);
        assert_eq!(ada.open(&sealed, sealed.len() as u32), Some(letter));
        assert_eq!(bob.open(&sealed, sealed.len() as u32), None);
        assert_eq!(ada.open(&sealed, u32::MAX), None);
    }
}
