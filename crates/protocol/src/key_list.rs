//! The reagents' keys that a worker has taken, as its mirrors can tell them while it is off.
//!
//! The worker files a [`Slip`] for each key, in the entry that takes it, and one more that says that
//! the list is whole. A [left](crate::left) item names its keys on its cover. Both reach a majority of
//! the members before anybody is told of them, so a key that no member of a majority has is free.
//!
//! ```text
//! client                       mirror
//!   AskKeys                ->
//!                          <-  Keys, with its signed Word
//! ```

use crate::{
    Address, Hash, Identity, KeyProof, Label, Secret, Signature, codec,
    compat::Verbatim,
    coordinator::{Family, Namer},
    handover::SetId,
    job_key,
    mailbox::{ByteTag, Deposit, Search, Slip},
};
use minicbor::{Decode, Encode};

/// In one question to a worker.
pub const MAX_KEYS: usize = 200;
/// In one question to a mirror.
pub const MAX_TAGS: usize = 4096;
/// A mirror indexes one tag for each 256 bytes of a log, and a key's own record is too short for that.
const FILLER_BYTES: usize = 224;

/// Names one worker's keys so that its mirrors cannot guess them. Its card gives it to those who may run
/// reagents there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct ListKey(#[n(0)] Secret);

/// A mirror's answer.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Word {
    /// See [`question_id`].
    #[n(0)]
    pub question: Hash,
    /// Those of the tags that are taken. `None` if it cannot say.
    #[n(1)]
    pub taken: Option<Vec<ByteTag>>,
    /// The words of a majority of each set are needed.
    #[n(2)]
    pub members: Vec<Vec<Address>>,
    /// That of the members. Only words that name the same one add up to a majority.
    #[n(3)]
    pub set: Option<SetId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct SignedWord {
    #[n(0)]
    pub word: Verbatim<Word>,
    #[n(1)]
    pub mirror: KeyProof,
    #[n(2)]
    signature: Signature,
}

impl ListKey {
    pub fn of(worker: &Identity) -> Self {
        Self(worker.derive("sealrun/1/key-list"))
    }

    pub fn slip(self, families: impl IntoIterator<Item = Family>) -> Slip {
        let tags = Vec::from_iter(families.into_iter().map(|family| self.tag(family)));
        let letter = vec![0; FILLER_BYTES * tags.len()];
        Slip(tags, Some(Deposit { reader: Address::default(), needs: 0, letter, attached: None }))
    }

    /// What a key is listed under.
    pub fn tags(self, key: &str) -> impl Iterator<Item = ByteTag> + use<> {
        let families = [Some(Family::of(key)), job_key::filed_under(key).map(|it| Family::of(&it))];
        families.into_iter().flatten().map(move |family| self.tag(family))
    }

    /// What any key that may name the same reagent is listed under.
    pub fn rival_tags(self, key: &str) -> Vec<ByteTag> {
        let names = self.namer().rivals(key).into_iter().map(|name| name.0.into());
        names.chain([self.tag(Family::of(&job_key::unpadded(key)))]).collect()
    }

    fn tag(self, family: Family) -> ByteTag {
        self.namer().name(family).0.into()
    }

    fn namer(self) -> Namer {
        Namer::new(Hash(self.0.0))
    }
}

/// A log has a deposit under it while its list is whole.
pub fn whole_tag() -> ByteTag {
    [1; 16].into()
}

pub fn whole_slip(is_whole: bool) -> Slip {
    let letter = vec![0; FILLER_BYTES];
    let deposit = Deposit { reader: Address::default(), needs: 0, letter, attached: None };
    Slip(vec![whole_tag()], is_whole.then_some(deposit))
}

/// The question's number is random, so no earlier word can answer it.
pub fn question_id(question: &Search) -> Hash {
    let Search { worker, number, tags, .. } = question;
    Hash::labelled("sealrun/1/key-list/question", &[&codec::encode(&(worker, number, tags))])
}

impl Word {
    pub fn sign(self, mirror: &Identity) -> SignedWord {
        let signature = mirror.sign(Label::KeyList, &codec::encode(&self));
        SignedWord { word: self.into(), mirror: mirror.proof(), signature }
    }
}

impl SignedWord {
    pub fn is_genuine(&self) -> bool {
        self.mirror.verify(Label::KeyList, &codec::encode(&self.word), &self.signature).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Rng;

    #[test]
    fn every_spelling_finds_a_listed_key_and_no_other_does() {
        let mut rng = Rng::seeded(1);
        let [own, other] = [(); 2].map(|()| ListKey::of(&Identity::generate(&mut rng)));
        let finds = |list: ListKey, listed, asked| {
            own.tags(listed).any(|tag| list.rival_tags(asked).contains(&tag))
        };
        let padded = "a-000000000007-000000000008";
        for (one, another) in [("FC7", "fc7"), ("FC7", "FC007"), ("7", "7.0"), (padded, "a-7-8")] {
            assert!(finds(own, one, another) && finds(own, another, one), "{one} and {another}");
        }
        assert!(!finds(own, "FC7", "FC70") && !finds(other, "FC7", "FC7"));
    }
}
