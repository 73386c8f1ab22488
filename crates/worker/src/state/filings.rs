//! What the worker has left on its mirrors for users to collect while it is off.

use super::State;
use minicbor::{Decode, Encode};
use sealrun_protocol::{Address, JobId, mailbox::MailboxKey};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Filings {
    /// `None` for a job whose deposit was withdrawn, and may have to be made again.
    pub jobs: BTreeMap<JobId, Option<Filing>>,
    pub keys: BTreeMap<Address, MailboxKey>,
    /// See [`Note::Through`].
    pub through: Option<u64>,
    pub listed: Option<Listed>,
}

/// How far the mirrors' [list of keys](sealrun_protocol::key_list) goes.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Listed {
    /// Those with `require_key` whose earlier keys it has too.
    #[n(0)]
    pub tasks: Vec<String>,
    /// Whether the mirrors may call any other key free.
    #[n(1)]
    pub is_whole: bool,
}

/// For whom a job's deposit was made, and under which names besides its ID.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Filing {
    #[n(0)]
    pub reader: Address,
    /// The job's oldest entry at the time.
    #[n(1)]
    pub needs: u64,
    #[n(2)]
    pub key: Option<String>,
    /// `Some` if that key leads to this job, and true if it does in any letter case.
    #[n(3)]
    pub caseless: Option<bool>,
}

#[derive(Clone, Debug, Encode, Decode)]
#[cbor(flat)]
pub enum Note {
    /// It shares an entry with the slips that it speaks of.
    #[n(0)]
    Filed(#[n(0)] JobId, #[n(1)] Option<Filing>),
    /// Each outcome up to this entry has been filed, or has reached its user.
    #[n(1)]
    Through(#[n(0)] u64),
    #[n(2)]
    Key(#[n(0)] Address, #[n(1)] MailboxKey),
    #[n(3)]
    Listed(#[n(0)] Listed),
}

impl State {
    /// The key that the job's deposit would be sealed under now.
    pub fn mailbox_key_for(&self, job: &JobId) -> Option<MailboxKey> {
        self.filings.keys.get(&self.user_of(job)?).copied()
    }
}

impl Filings {
    pub fn apply(&mut self, note: &Note) {
        match note {
            Note::Filed(job, filing) => drop(self.jobs.insert(*job, filing.clone())),
            Note::Key(reader, key) => drop(self.keys.insert(*reader, *key)),
            Note::Listed(listed) => self.listed = Some(listed.clone()),
            Note::Through(seq) => self.through = Some(*seq),
        }
    }

    pub fn of(&self, job: &JobId) -> Option<&Filing> {
        self.jobs.get(job)?.as_ref()
    }
}
