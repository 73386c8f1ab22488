//! An outcome without the contents of its inline result, which its user has saved elsewhere.
//!
//! The result's listing stays, so that the saved folder can make the signed bytes whole again.

use crate::{Error, Result};
use minicbor::{Decode, Encode};
use sealrun_archive::{self as archive, Header, Saved};
use sealrun_protocol::{
    Hash, codec,
    job::{Payload, Statement, Verdict},
    limits::MAX_INLINE_BYTES,
    signed::Signed,
};
use std::path::Path;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Abridged {
    #[n(0)]
    pub(super) rest: Signed,
    /// Of the whole outcome.
    #[n(1)]
    pub(super) digest: Hash,
    /// Where in the whole body the archive begins, where its listing ends, and where it ends.
    #[n(2)]
    places: [usize; 3],
}

impl Abridged {
    /// `None` unless it has an inline result.
    pub fn of(signed: &Signed) -> Option<Self> {
        let Verdict::Ended(outcome) = codec::decode::<Statement>(&signed.body).ok()?.verdict else {
            return None;
        };
        let Payload::Inline(bytes) = outcome.output? else { return None };
        let kept = Header::decode(&bytes).ok()?.manifest_len().min(bytes.len());
        let start = signed.body.windows(bytes.len()).position(|it| it == bytes)?;
        let (mut rest, places) = (signed.clone(), [start, start + kept, start + bytes.len()]);
        rest.body.drain(places[1]..places[2]);
        Some(Self { rest, digest: signed.digest(), places })
    }

    /// With zeros for the contents. `None` if it is malformed.
    pub fn blank(&self) -> Option<Signed> {
        let [start, cut, end] = self.places;
        let is_sound = self.places.is_sorted() && end - start <= MAX_INLINE_BYTES;
        let (before, after) = self.rest.body.split_at_checked(cut).filter(|_| is_sound)?;
        Some(Signed { body: [before, &vec![0; end - cut], after].concat(), ..self.rest.clone() })
    }

    /// Takes the contents from the folder in which the result was saved.
    pub fn fill(&self, dir: &Path) -> Result<(Signed, Saved)> {
        let malformed = || Error::BadProof("its outcome is malformed".into());
        let (mut signed, [start, _, end]) = (self.blank().ok_or_else(malformed)?, self.places);
        let saved = archive::refill(&mut signed.body[start..end], dir)?;
        if signed.digest() != self.digest {
            return Err(archive::Error::Differs("a file has changed".into()).into());
        }
        Ok((signed, saved))
    }
}
