//! A roster as the mirrors keep it: who may sign it is in clear, and the rest is sealed.

use super::{
    Fact, FactId, GrantTag, Kind, MAX_ROSTER_BYTES, Roster,
    edit::{GRACE_MS, KEY_BYTES},
    ticket::admins_only,
};
use crate::{
    Address, Hash, Identity, KeyProof, Label, Rng, Secret, Signature, cipher::Cipher, codec,
};
use minicbor::{Decode, Encode, bytes::ByteVec};
use std::collections::{BTreeMap, BTreeSet, HashSet};

/// Past and present. It bounds the signatures that a stranger can make a mirror check.
pub(super) const MAX_ADMINS: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Admin {
    #[n(0)]
    pub address: Address,
    /// For good.
    #[n(1)]
    pub removed: bool,
    /// By an earlier administrator, or by the fleet's own key for the first. A ticket leaves it out.
    #[n(2)]
    pub appointment: Option<(KeyProof, Signature)>,
    /// The administrators who have set out to remove this one.
    #[n(3)]
    pub notice_from: Option<BTreeSet<Address>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct SealedRoster {
    /// An encoded [`Contents`].
    #[cbor(n(0), with = "minicbor::bytes")]
    body: Vec<u8>,
    #[n(1)]
    signer: KeyProof,
    #[n(2)]
    signature: Signature,
}

#[derive(Encode, Decode)]
pub(super) struct Contents {
    #[n(0)]
    fleet: Address,
    #[n(1)]
    pub version: u64,
    /// The digests of the copies that were merged into this one, and of some of their forebears.
    #[n(2)]
    pub replaces: Vec<Hash>,
    #[n(3)]
    pub admins: Vec<Admin>,
    /// The roster's key, sealed for each reader. An administrator's holds the fleet's secret too.
    #[n(4)]
    wrapped_keys: Vec<ByteVec>,
    #[cbor(n(5), with = "minicbor::bytes")]
    ciphertext: Vec<u8>,
    /// Tells the mirrors of renewals while a worker is off. A full roster leaves it out.
    #[n(6)]
    ends: Option<BTreeMap<GrantTag, Option<u64>>>,
}

impl Admin {
    pub(super) fn appoint(fleet: Address, address: Address, by: &Identity) -> Self {
        let signature = by.sign(Label::Appointment, &[fleet.0, address.0].concat());
        Self { appointment: Some((by.proof(), signature)), ..Self::trusted(address) }
    }

    pub(super) fn trusted(address: Address) -> Self {
        Self { address, removed: false, appointment: None, notice_from: None }
    }

    /// One address has one fact, whoever appoints it.
    pub(super) fn into_fact(self, fleet: Address) -> (FactId, Fact) {
        let hash = Hash::labelled("sealrun/1/fleet/admin", &[&fleet.0, &self.address.0]);
        (FactId::from_be_bytes(hash.0.as_chunks().0[0]), Fact::Admin(self))
    }

    fn is_appointed(&self, fleet: Address, by_one_of: &HashSet<Address>) -> bool {
        self.appointment.is_some_and(|(by, signature)| {
            let signed = [fleet.0, self.address.0].concat();
            by_one_of.contains(&by.address())
                && by.verify(Label::Appointment, &signed, &signature).is_ok()
        })
    }
}

impl SealedRoster {
    /// Members change keys without asking, which must not take the room that revocations need.
    pub(super) fn new(
        mut roster: Roster,
        keys: (Address, Secret),
        replaces: Vec<Hash>,
        signer: &Identity,
        (time_ms, rng): (u64, &mut Rng),
    ) -> Self {
        let mut ends = Some(roster.ends()).filter(|ends| !ends.is_empty());
        loop {
            let (has_ends, clear) = (ends.is_some(), (replaces.clone(), ends.take()));
            let sealed = Self::seal(&roster, keys, clear, signer, (time_ms, rng));
            let excess = codec::encoded_len(&sealed).saturating_sub(MAX_ROSTER_BYTES);
            if excess == 0 || !has_ends && !roster.shed_keys(excess.div_ceil(KEY_BYTES)) {
                return sealed;
            }
        }
    }

    fn seal(
        roster: &Roster,
        (fleet, secret): (Address, Secret),
        (replaces, ends): (Vec<Hash>, Option<BTreeMap<GrantTag, Option<u64>>>),
        signer: &Identity,
        (time_ms, rng): (u64, &mut Rng),
    ) -> Self {
        let key = Secret(rng.bytes());
        let mut seal = |key: &Secret, mut plain: Vec<u8>| {
            Cipher::new(key).seal(&[], &mut plain, 0, rng);
            plain
        };
        let people = roster.parties(Kind::Person).filter(|(_, person)| person.is_live());
        // A worker must be able to read that it has been removed.
        let workers = roster.parties(Kind::Worker).filter(|(_, worker)| {
            worker.ended_ms.is_none_or(|at| {
                worker.address().is_some() && time_ms.saturating_sub(at) < GRACE_MS
            })
        });
        let wrapped_keys = people.chain(workers).map(|(id, party)| {
            let is_admin = party.address().is_some_and(|address| roster.is_admin(address));
            let plain = codec::encode(&(key, is_admin.then_some(secret)));
            seal(&reader_key(secret, id), plain).into()
        });
        let body = codec::encode(&Contents {
            fleet,
            version: roster.version(),
            replaces,
            admins: roster.admins().cloned().collect(),
            wrapped_keys: wrapped_keys.collect(),
            ciphertext: seal(&key, codec::encode(roster)),
            ends,
        });
        let signature = signer.sign(Label::Roster, &Hash::of(&body).0);
        Self { body, signer: signer.proof(), signature }
    }

    pub fn digest(&self) -> Hash {
        Hash::of(&codec::encode(self))
    }

    pub fn signer(&self) -> Address {
        self.signer.address()
    }

    pub fn version(&self) -> u64 {
        self.claims().map_or(0, |it| it.version)
    }

    /// Whether its writer had merged that one.
    pub fn replaces(&self, other: &Self) -> bool {
        self.claims().is_some_and(|it| it.replaces.contains(&other.digest()))
    }

    pub fn has_removed(&self, admin: Address) -> bool {
        self.claims().is_some_and(|it| it.admins.iter().any(|it| it.address == admin && it.removed))
    }

    /// Whether it is later than that version, and has each tag last beyond that time.
    pub fn renews(&self, version: u64, tags: [GrantTag; 2], time_ms: u64) -> bool {
        let ends = self.claims().filter(|it| it.version > version).and_then(|it| it.ends);
        let lasts = |end: &Option<u64>| end.is_none_or(|end_ms| time_ms < end_ms);
        ends.is_some_and(|ends| tags.iter().all(|tag| ends.get(tag).is_some_and(lasts)))
    }

    /// Whether its signer is in office, as far as a mirror that holds these for the fleet can tell.
    pub fn is_signed_by_admin<'a>(&self, held: impl IntoIterator<Item = &'a Self>) -> bool {
        let Some(fleet) = self.fleet() else { return false };
        let mut known = Roster::default();
        for contents in held.into_iter().filter_map(Self::claims) {
            known.merge(admins_only(fleet, contents.admins));
        }
        let mut known = Vec::from_iter(known.admins().cloned());
        if known.is_empty() {
            known.push(Admin::trusted(fleet));
        }
        self.verify(fleet, &known).is_some()
    }

    pub(super) fn fleet(&self) -> Option<Address> {
        self.claims().map(|it| it.fleet)
    }

    /// Not verified.
    fn claims(&self) -> Option<Contents> {
        codec::decode(&self.body).ok()
    }

    /// The signer must be one of `known`, or be reached from one by appointments, without passing
    /// through any that is known to be removed.
    pub(super) fn verify(&self, fleet: Address, known: &[Admin]) -> Option<Contents> {
        let contents = self.claims()?;
        if contents.fleet != fleet || contents.admins.len() > MAX_ADMINS {
            return None;
        }
        self.signer.verify(Label::Roster, &Hash::of(&self.body).0, &self.signature).ok()?;
        let mut trusted: HashSet<_> =
            known.iter().filter(|admin| !admin.removed).map(|admin| admin.address).collect();
        let is_new = |admin: &&Admin| known.iter().all(|other| other.address != admin.address);
        let mut others: Vec<_> = contents.admins.iter().filter(is_new).collect();
        while !trusted.contains(&self.signer.address()) {
            let next = others.iter().position(|admin| admin.is_appointed(fleet, &trusted))?;
            trusted.insert(others.swap_remove(next).address);
        }
        Some(contents)
    }
}

impl Contents {
    /// Returns the roster, and the fleet's secret if the reader is an administrator.
    pub fn open(mut self, reader_key: &Secret) -> Option<(Roster, Option<Secret>)> {
        let cipher = Cipher::new(reader_key);
        let plain = self.wrapped_keys.iter_mut().find_map(|it| cipher.open(&[], it).ok())?;
        let (key, secret): (Secret, _) = codec::decode(plain).ok()?;
        let plain = Cipher::new(&key).open(&[], &mut self.ciphertext).ok()?;
        Some((codec::decode(plain).ok()?, secret))
    }
}

/// What a party unwraps rosters with. Only administrators can work out another's.
pub(super) fn reader_key(secret: Secret, party: FactId) -> Secret {
    Secret(Hash::labelled("sealrun/1/fleet/reader", &[&secret.0, &party.to_be_bytes()]).0)
}
