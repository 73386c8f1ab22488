//! A source's outcome on its mirrors, for a borrower to read while the source's worker is off.
//!
//! Beside each [deposit](crate::mailbox) for a user lies a [`Slip`](crate::mailbox::Slip) with a
//! [`Note`]. Its tag and its seal follow from the user's [`LoanKey`] and the job's ID. A request's
//! [`Voucher`] gives the borrower that key, and the user's signature of a search for just those tags.

use super::{Access, Loan, Source};
use crate::{
    Address, Hash, Identity, JobId, KeyProof, Rng, Secret, Signature,
    attachment::{self, Tag},
    cipher::Cipher,
    codec,
    job::Statement,
    mailbox::{ByteTag, MailboxKey, Search},
    signed::{Signed, Verifier},
};
use minicbor::{Decode, Encode};

/// Names and seals what one worker leaves for the other workers of one user.
#[derive(Clone, Copy)]
pub struct LoanKey(Secret);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Voucher {
    /// Colleagues may read the request, so only the borrower can unmask it.
    #[n(0)]
    masked_key: Secret,
    #[n(1)]
    search: Signature,
}

#[derive(Encode, Decode)]
pub struct Note {
    /// The relay may not know the keys of a worker that is off.
    #[n(0)]
    pub lender: KeyProof,
    #[n(1)]
    pub statement: Enclosure,
    #[n(2)]
    pub access: Option<Access>,
}

#[derive(Encode, Decode)]
#[cbor(flat)]
pub enum Enclosure {
    #[n(0)]
    Inside(#[n(0)] Signed),
    /// Opens the attachment that is served with the note.
    #[n(1)]
    Attached(#[n(0)] Secret),
}

impl LoanKey {
    /// `mailbox` is the user's, at the lender.
    pub fn new(mailbox: &MailboxKey) -> Self {
        Self(Secret(mailbox.hash("sealrun/1/mailbox/loans", &[])))
    }

    pub fn tag(&self, job: JobId) -> ByteTag {
        let hash = self.hash("sealrun/1/loan/tag", job);
        Tag::into(std::array::from_fn(|index| hash[index]))
    }

    /// It begins with its tag, by which the borrower knows whose it is.
    pub fn seal(&self, job: JobId, note: &Note, rng: &mut Rng) -> Vec<u8> {
        let mut sealed = [&self.tag(job)[..], &codec::encode(note)].concat();
        self.cipher(job).seal(&[], &mut sealed, size_of::<Tag>(), rng);
        sealed
    }

    /// Opens what a mirror has found. `None` unless `lender` has signed it about this job.
    pub fn open(
        &self,
        (lender, job): (Address, JobId),
        data: &[u8],
        note_len: u32,
    ) -> Option<(Statement, Loan)> {
        let (sealed, attached) = data.split_at_checked(note_len as usize)?;
        let mut sealed = sealed.get(size_of::<Tag>()..)?.to_vec();
        let note: Note = codec::decode(self.cipher(job).open(&[], &mut sealed).ok()?).ok()?;
        let signed = match note.statement {
            Enclosure::Inside(signed) => signed,
            Enclosure::Attached(key) => attachment::open(&key, attached)?,
        };
        let statement = Statement::verify(&signed, &mut Verifier::new(note.lender)).ok()?;
        (note.lender.address() == lender && job.names(statement.job))
            .then_some((statement, Loan::new(signed, note.access, None)))
    }

    fn cipher(&self, job: JobId) -> Cipher {
        Cipher::new(&Secret(self.hash("sealrun/1/loan/seal", job)))
    }

    fn hash(&self, label: &str, job: JobId) -> [u8; 32] {
        Hash::labelled(label, &[&self.0.0, &job.short().0]).0
    }

    fn tags(&self, group: &[Source]) -> Vec<ByteTag> {
        group.iter().map(|it| self.tag(it.job)).collect()
    }
}

impl Voucher {
    pub fn new(user: &Identity, group: &[Source], borrower: Address) -> Self {
        let lender = group[0].worker;
        let key = LoanKey::new(&MailboxKey::new(user, lender));
        Self {
            masked_key: mask(key.0, &MailboxKey::new(user, borrower), lender),
            search: Search::new(user, lender, 0, key.tags(group)).signature,
        }
    }

    /// The group's key and search, if it has a voucher. `mailbox` is the user's, at the borrower.
    pub fn redeem(group: &[Source], mailbox: &MailboxKey) -> Option<(LoanKey, Search)> {
        let Source { worker, permit, voucher, .. } = *group.first()?;
        let (reader, Self { masked_key, search: signature }) = (permit?.user, voucher?);
        let key = LoanKey(mask(masked_key, mailbox, worker));
        Some((
            key,
            Search { worker, number: 0, tags: key.tags(group), reader, signature, only: None },
        ))
    }
}

/// Its own inverse. One mask only ever meets one key.
fn mask(key: Secret, mailbox: &MailboxKey, lender: Address) -> Secret {
    let mask = mailbox.hash("sealrun/1/mailbox/mask", &lender.0);
    Secret(std::array::from_fn(|index| key.0[index] ^ mask[index]))
}
