//! The sealed entries of a worker's journal.

use super::Position;
use crate::{
    Hash, Identity, KeyProof, Label, Signature, cipher::OVERHEAD_BYTES, codec::DecodeError,
};

/// Names the bytes of a small result.
pub type Digest = [u8; 16];
/// Stands in for a result that was given up. Only its worker can make it.
pub type Tombstone = [u8; 16];

/// One group commit.
///
/// ```text
/// version u8 | sealed length u32 | term u64 | seq u64 | previous link [32] | sealed bytes
/// ```
/// Numbers are big-endian. From version 2, the sealed bytes begin with a length (u32) and that many
/// bytes in the clear. All that precedes the ciphertext is its associated data. In version 2 the
/// clear bytes are attachments. In version 3 they are:
///
/// ```text
/// results u16 | releases u16 | a digest for each result | the releases | attachments
/// ```
/// A signed entry has 4 added to its version, and its sealed bytes end in the worker's signature of
/// all that comes before. Earlier releases signed none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    pub term: u64,
    pub seq: u64,
    pub previous: Hash,
    /// The whole entry, header included.
    pub bytes: &'a [u8],
}

/// What a mirror can read of an entry.
#[derive(Clone, Copy, Default)]
pub struct Clear<'a> {
    /// Of the results that whoever holds the entry must hold too.
    pub digests: &'a [Digest],
    pub releases: &'a [[u8; Release::BYTES]],
    pub attachments: &'a [u8],
}

/// Has a result of an earlier entry erased. It is written only once the reason is committed, so it
/// holds whatever becomes of its own entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Release {
    pub seq: u64,
    pub index: u16,
    pub tombstone: Tombstone,
}

impl<'a> Entry<'a> {
    pub const HEADER_BYTES: usize = 53;
    const PLAIN: u8 = 1;
    const WITH_ATTACHMENTS: u8 = 2;
    const WITH_RESULTS: u8 = 3;
    const SIGNED: u8 = 4;
    pub const SIGNATURE_BYTES: usize = size_of::<Signature>();

    /// All that comes before a ciphertext of this length.
    pub fn header(term: u64, seq: u64, previous: Hash, sealed_len: usize) -> Vec<u8> {
        Self::header_of(term, seq, previous, Clear::default(), sealed_len)
    }

    pub fn header_of(
        term: u64,
        seq: u64,
        previous: Hash,
        Clear { digests, releases, attachments }: Clear,
        ciphertext_len: usize,
    ) -> Vec<u8> {
        let counts = [digests.len(), releases.len()].map(|count| (count as u16).to_be_bytes());
        let (version, counts) = match digests.len() + releases.len() {
            0 if attachments.is_empty() => (Self::PLAIN, &[][..]),
            0 => (Self::WITH_ATTACHMENTS, &[][..]),
            _ => (Self::WITH_RESULTS, counts.as_flattened()),
        };
        let clear = [counts, digests.as_flattened(), releases.as_flattened(), attachments];
        let clear_len: usize = clear.iter().map(|part| part.len()).sum();
        let len = ciphertext_len + if version == Self::PLAIN { 0 } else { 4 + clear_len };
        let mut bytes = Vec::with_capacity(Self::HEADER_BYTES + len + Self::SIGNATURE_BYTES);
        bytes.push(version);
        for field in
            [&(len as u32).to_be_bytes()[..], &term.to_be_bytes(), &seq.to_be_bytes(), &previous.0]
        {
            bytes.extend_from_slice(field);
        }
        if version != Self::PLAIN {
            bytes.extend_from_slice(&(clear_len as u32).to_be_bytes());
            clear.into_iter().for_each(|part| bytes.extend_from_slice(part));
        }
        bytes
    }

    /// Makes a signed entry of what [`Self::header_of`] gave. `seal` is given the associated data,
    /// and returns the ciphertext.
    pub fn sign(
        mut bytes: Vec<u8>,
        worker: &Identity,
        seal: impl FnOnce(&[u8]) -> Vec<u8>,
    ) -> Vec<u8> {
        let len =
            Self::len_of(&bytes).expect("a header") - Self::HEADER_BYTES + Self::SIGNATURE_BYTES;
        bytes[0] |= Self::SIGNED;
        bytes[1..5].copy_from_slice(&(len as u32).to_be_bytes());
        bytes.extend(seal(&bytes));
        bytes.extend(worker.sign(Label::JournalEntry, &Hash::of(&bytes).0).0);
        bytes
    }

    pub fn has_signature(&self) -> bool {
        self.bytes[0] & Self::SIGNED != 0
    }

    /// Whether this worker wrote every byte of it.
    pub fn is_signed_by(&self, worker: &KeyProof) -> bool {
        let verifies = |(signed, signature): (&[u8], &[u8; 64])| {
            worker.verify(Label::JournalEntry, &Hash::of(signed).0, &Signature(*signature)).is_ok()
        };
        self.has_signature() && self.bytes.split_last_chunk().is_some_and(verifies)
    }

    /// The length that the entry at the start of these bytes claims.
    pub fn len_of(bytes: &[u8]) -> Option<usize> {
        let len = u32::from_be_bytes(*bytes.get(1..)?.first_chunk()?);
        Self::HEADER_BYTES.checked_add(len as usize)
    }

    /// The associated data, what is clear within that, and the ciphertext.
    pub fn parts(&self) -> Option<(&'a [u8], Clear<'a>, &'a [u8])> {
        let (bytes, version) = (self.before_signature(), self.bytes[0] & !Self::SIGNED);
        let (mut rest, mut clear) = (&bytes[Self::HEADER_BYTES..], Clear::default());
        if version != Self::PLAIN {
            let len = u32::from_be_bytes(rest.split_off(..4)?.try_into().ok()?);
            clear.attachments = rest.split_off(..len as usize)?;
        }
        if version == Self::WITH_RESULTS {
            let mut take = |len| clear.attachments.split_off(..len);
            let &[results, releases] = take(4)?.as_chunks().0 else { return None };
            let [results, releases] = [results, releases].map(|it| u16::from_be_bytes(it) as usize);
            clear.digests = take(results * size_of::<Digest>())?.as_chunks().0;
            clear.releases = take(releases * Release::BYTES)?.as_chunks().0;
        }
        Some((&bytes[..bytes.len() - rest.len()], clear, rest))
    }

    pub fn attachments(&self) -> &'a [u8] {
        self.clear().attachments
    }

    pub fn digests(&self) -> &'a [Digest] {
        self.clear().digests
    }

    pub fn releases(&self) -> impl Iterator<Item = Release> + use<'a> {
        self.clear().releases.iter().filter_map(|bytes| Release::decode(bytes))
    }

    /// Returns the first entry, and the bytes after it. It checks no signature.
    pub fn parse(bytes: &'a [u8]) -> Result<(Self, &'a [u8]), DecodeError> {
        let split = || {
            let (&[version], rest) = bytes.split_first_chunk()?;
            let (len, rest) = rest.split_first_chunk()?;
            let (term, rest) = rest.split_first_chunk()?;
            let (seq, rest) = rest.split_first_chunk()?;
            let previous = Hash(*rest.first_chunk()?);
            let len = u32::from_be_bytes(*len) as usize;
            let (bytes, rest) = bytes.split_at_checked(Self::len_of(bytes)?)?;
            let (term, seq) = (u64::from_be_bytes(*term), u64::from_be_bytes(*seq));
            (len >= OVERHEAD_BYTES + Self::signature_len(version)).then_some((
                version,
                Self { term, seq, previous, bytes },
                rest,
            ))
        };
        match split() {
            Some((version, entry, rest))
                if (Self::PLAIN..=Self::WITH_RESULTS).contains(&(version & !Self::SIGNED)) =>
            {
                Ok((entry, rest))
            }
            Some((version, ..)) => Err(DecodeError::Version(version)),
            None => Err(DecodeError::Malformed("truncated journal entry".into())),
        }
    }

    /// Hashes all of a signed entry, so that one signature proves every entry that leads up to it.
    /// Of an unsigned one it hashes the header, the tag and the nonce, which only the worker can check.
    pub fn link(&self) -> Hash {
        if self.has_signature() {
            return Hash::of(self.bytes);
        }
        let trailer = &self.bytes[self.bytes.len() - OVERHEAD_BYTES..];
        Hash::labelled("sealrun/1/entry", &[&self.bytes[..Self::HEADER_BYTES], trailer])
    }

    /// Of all its bytes.
    pub fn digest(&self) -> Digest {
        *Hash::of(self.bytes).0.first_chunk().expect("a hash is longer")
    }

    /// Makes [`crate::policy::Policy::unsigned`] of those entries' digests.
    pub fn hash_of_run(digests: &[Digest]) -> Option<Hash> {
        (!digests.is_empty()).then(|| Hash::of(digests.as_flattened()))
    }

    pub fn position(&self) -> Position {
        Position { term: self.term, seq: self.seq, link: self.link() }
    }

    fn before_signature(&self) -> &'a [u8] {
        &self.bytes[..self.bytes.len() - Self::signature_len(self.bytes[0])]
    }

    fn signature_len(version: u8) -> usize {
        if version & Self::SIGNED == 0 { 0 } else { Self::SIGNATURE_BYTES }
    }

    fn clear(&self) -> Clear<'a> {
        self.parts().map(|(_, clear, _)| clear).unwrap_or_default()
    }
}

/// Zeros mark a stored result that is not erased, so as a tombstone they would read back as damage.
pub fn parse_tombstone(bytes: &[u8]) -> Option<Tombstone> {
    bytes.try_into().ok().filter(|tombstone| *tombstone != Tombstone::default())
}

impl Release {
    pub const BYTES: usize = 8 + 2 + size_of::<Tombstone>();

    pub fn encode(&self) -> [u8; Self::BYTES] {
        let fields = [&self.seq.to_be_bytes()[..], &self.index.to_be_bytes(), &self.tombstone];
        fields.concat().try_into().expect("the sum of their lengths")
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (seq, rest) = bytes.split_first_chunk()?;
        let (index, tombstone) = rest.split_first_chunk()?;
        let (seq, index) = (u64::from_be_bytes(*seq), u16::from_be_bytes(*index));
        Some(Self { seq, index, tombstone: parse_tombstone(tombstone)? })
    }
}
