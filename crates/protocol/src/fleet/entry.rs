//! What a fleet's log is made of.

use super::{Fact, FactId, Kind, Origin, Party, Roster, Succession};
use crate::{Address, Hash, Identity, KeyProof, Label, Signature, codec};
use minicbor::{Decode, Encode};

/// An entry that holds it, even as an orphan, must fit in one entry of a worker's journal.
pub(super) const MAX_EDIT_BYTES: usize = 216 * 1024;

/// The end of a log. The default is that of an empty one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct Head {
    #[n(0)]
    pub length: u64,
    /// Of the last entry.
    #[n(1)]
    pub digest: Hash,
}

/// A change and its place, signed by whoever ordered it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Entry(#[n(0)] Signed);

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Change {
    /// An administrator's [`Delta`].
    #[n(0)]
    Edit(#[n(0)] Signed),
    /// This party uses its ticket, or changes its key.
    #[n(1)]
    Succession(#[n(0)] FactId, #[n(1)] Box<Succession>),
    /// An entry of a branch that another has outranked.
    #[n(2)]
    Orphan(#[n(0)] Entry),
}

#[derive(Encode, Decode)]
pub(super) struct Delta {
    #[n(0)]
    pub fleet: Address,
    /// The digest of the last edit that its author saw.
    #[n(1)]
    pub follows: Hash,
    /// The length of its author's log.
    #[n(2)]
    pub seen: u64,
    /// The random number of the last census in that log, or 0.
    #[n(3)]
    pub census: u64,
    #[n(4)]
    pub expires_ms: u64,
    /// Those that are new, or have changed.
    #[n(5)]
    pub facts: Roster,
}

/// What an edit does, which decides where in the log it may go.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sort {
    /// It only ends identities and offices, so it is right wherever it lands.
    Revocation,
    /// It only tells workers to pause, resume or cancel.
    Orders,
    /// It only names a coordinator that no other hands over to.
    Decree,
    Ordinary,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Signed {
    #[cbor(n(0), with = "minicbor::bytes")]
    body: Vec<u8>,
    #[n(1)]
    signer: KeyProof,
    #[n(2)]
    signature: Signature,
}

impl Entry {
    pub(super) fn new(fleet: Address, previous: Head, change: &Change, by: &Identity) -> Self {
        Self(Signed::new(Label::Entry, &(fleet, previous, change), by))
    }

    /// The head that it follows, and its change. No signature is checked.
    pub(super) fn open(&self, fleet: Address) -> Option<(Head, Change)> {
        let (of, previous, change): (Address, _, _) = self.0.read()?;
        (of == fleet).then_some((previous, change))
    }

    /// It leaves out the signer, so two who order the same change make no fork.
    pub(super) fn head_after(&self, previous: Head) -> Head {
        Head { length: previous.length.saturating_add(1), digest: self.0.digest() }
    }

    pub(super) fn orderer(&self) -> Address {
        self.0.signer()
    }

    pub(super) fn is_genuine(&self) -> bool {
        self.0.is_genuine(Label::Entry)
    }

    /// The change by which another branch takes it in.
    pub(super) fn as_orphan(&self, fleet: Address) -> Change {
        match self.open(fleet) {
            Some((_, again @ Change::Orphan(_))) => again,
            _ => Change::Orphan(self.clone()),
        }
    }
}

impl Change {
    pub(super) fn is_genuine(&self, fleet: Address) -> bool {
        match self {
            Self::Edit(edit) => edit.body.len() <= MAX_EDIT_BYTES && edit.is_genuine(Label::Edit),
            Self::Succession(_, succession) => succession.is_genuine(),
            Self::Orphan(entry) => match entry.open(fleet) {
                None | Some((_, Self::Orphan(_))) => false,
                Some((_, change)) => entry.is_genuine() && change.is_genuine(fleet),
            },
        }
    }

    pub(super) fn edit(&self) -> Option<&Signed> {
        if let Self::Edit(edit) = self { Some(edit) } else { None }
    }

    pub(super) fn delta(&self) -> Option<Delta> {
        self.edit()?.read()
    }
}

impl Delta {
    pub fn sign(&self, author: &Identity) -> Change {
        Change::Edit(Signed::new(Label::Edit, self, author))
    }

    pub fn sort(&self) -> Sort {
        let decree = self
            .facts
            .appointment()
            .filter(|(_, it)| matches!(it.origin, Origin::First(_) | Origin::Census));
        let sorts = self.facts.facts().map(|(id, fact)| match fact {
            _ if fact.is_ended() => Sort::Revocation,
            Fact::Order(_) | Fact::Resumption(_) => Sort::Orders,
            Fact::Awaited(_) if decree.is_some() => Sort::Decree,
            Fact::Coordinator(_) | Fact::Party(Party { kind: Kind::Worker, .. })
                if decree.is_some_and(|(own, it)| [own, it.host].contains(&id)) =>
            {
                Sort::Decree
            }
            _ => Sort::Ordinary,
        });
        sorts.reduce(|a, b| if a == b { a } else { Sort::Ordinary }).unwrap_or(Sort::Ordinary)
    }

    /// Whether a worker obeys it before the coordinator has ordered it.
    pub fn is_urgent(&self) -> bool {
        matches!(self.sort(), Sort::Revocation | Sort::Orders)
    }
}

impl Signed {
    pub(super) fn new(label: Label, value: &impl Encode<()>, by: &Identity) -> Self {
        let body = codec::encode(value);
        Self { signer: by.proof(), signature: by.sign(label, &Hash::of(&body).0), body }
    }

    /// Not verified.
    pub(super) fn read<T: for<'b> Decode<'b, ()>>(&self) -> Option<T> {
        codec::decode(&self.body).ok()
    }

    pub(super) fn digest(&self) -> Hash {
        Hash::of(&self.body)
    }

    pub(super) fn signer(&self) -> Address {
        self.signer.address()
    }

    pub(super) fn is_genuine(&self, label: Label) -> bool {
        self.signer.verify(label, &self.digest().0, &self.signature).is_ok()
    }
}

/// The first of these, and as many more as fit in so many bytes.
pub(super) fn fitting<T: Encode<()>>(items: impl Iterator<Item = T>, bytes: usize) -> Vec<T> {
    let mut used = 0;
    let fits = |item: &T| {
        let is_first = used == 0;
        used += codec::encoded_len(item);
        is_first || used <= bytes
    };
    items.take_while(fits).collect()
}
