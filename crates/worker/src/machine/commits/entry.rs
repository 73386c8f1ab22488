//! How a batch of records lies in a journal entry.
//!
//! An outcome with its result inside follows the entry as an [`attachment`], so that one copy serves
//! the mirrors, a client that is waiting, and a later deposit. [`Record::Stored`] stands for it.
//! Release 0.2.0 put it among the slips, inside the entry. Reading puts that kind back.
//!
//! The records' [`repeats`] are written once.
//!
//! ```text
//! version 1 | records
//! version 2 | length of the records u32 | records | slips
//! ```

use crate::state::record::{Claim, Record, Stored};
use minicbor::Decoder;
use sealrun_journal::{Attached, Attachments, Recipient};
use sealrun_protocol::{
    Hash, Identity, JobId, Rng, Secret, SessionId, attachment,
    codec::{self, DecodeError},
    mailbox::Slip,
    repeats,
    route::Route,
};
use std::collections::{BTreeMap, HashMap};

/// What an outcome gains by becoming an attachment.
pub const ATTACHMENT_OVERHEAD_BYTES: usize = 128 + Attachments::RESULT_OVERHEAD_BYTES;
const WITH_SLIPS: u8 = 2;
/// A shorter outcome costs less to send to its client again than its key does.
const LEAST_FORWARDED_BYTES: usize = 768;

/// Who is sent each attached outcome, and the key that they get at the commit.
pub type Keys = HashMap<JobId, (SessionId, Secret)>;

pub struct Entry {
    pub payload: Vec<u8>,
    pub attachments: Attachments,
    pub keys: Keys,
}

/// Makes entry `seq`. `waiting` names a client that is waiting for a job.
pub fn encode(
    (seq, records, slips): (u64, &mut [Record], &[Slip]),
    waiting: impl Fn(JobId) -> Option<(SessionId, Route)>,
    identity: &Identity,
    rng: &mut Rng,
) -> Result<Entry, DecodeError> {
    let mut by_client = BTreeMap::<_, Vec<_>>::new();
    for record in &*records {
        if let Record::Ended(job, outcome, blobs) = record
            && blobs.is_empty()
            && let Some(stored) = Stored::of(outcome)?
        {
            let client = waiting(*job).filter(|_| outcome.body.len() >= LEAST_FORWARDED_BYTES);
            by_client.entry(client).or_default().push((stored, outcome));
        }
    }
    let (mut results, mut recipients) = (Vec::new(), Vec::new());
    let (mut keys, mut stand_ins) = (HashMap::new(), HashMap::new());
    for (client, outcomes) in by_client {
        let client = client.filter(|_| recipients.len() < Attachments::MAX_RECIPIENTS);
        let first = results.len();
        for (stored @ Stored { job, .. }, outcome) in outcomes {
            let (key, index) = (key(identity, &stored), Some(results.len() as u16));
            results.push(Attached::New(attachment::seal(&key, outcome, rng)));
            stand_ins.insert(job, Record::Stored(Stored { index, ..stored }));
            keys.extend(client.map(|(session, _)| (job, (session, key))));
        }
        recipients
            .extend(client.map(|(_, route)| Recipient { route, results: first..results.len() }));
    }

    let frees = records.iter().any(|record| matches!(record, Record::Claim(_, Claim::GivenUp)));
    let mut encoded = Vec::new();
    for record in records {
        if let Record::Stored(Stored { entry, index: Some(index), .. }) = record {
            results.push(Attached::Kept(*entry, *index));
            (*entry, *index) = (seq, results.len() as u16 - 1);
        }
        let stand_in = if let Record::Ended(job, ..) = record { stand_ins.get(job) } else { None };
        codec::append(stand_in.unwrap_or(record), &mut encoded);
    }
    let encoded = repeats::shorten(encoded);
    let payload = match slips {
        [] => [&[codec::VERSION], &encoded[..]].concat(),
        _ => [&[WITH_SLIPS], &(encoded.len() as u32).to_be_bytes()[..], &encoded].concat(),
    };
    let attachments = Attachments { bytes: Slip::attach(slips), results, recipients, frees };
    Ok(Entry { payload, attachments, keys })
}

/// `bytes` is the payload of entry `seq`, followed by its slips.
pub fn decode(seq: u64, bytes: &[u8]) -> Result<Vec<Record>, DecodeError> {
    let (mut records, attachments) = split(bytes)?;
    for record in &mut records {
        if let Record::Stored(stored) = record {
            stored.entry = seq;
        } else if let Record::Attached { job, key, start } = *record {
            let sealed = attachments.get(start as usize..).ok_or_else(malformed)?;
            *record = Record::Ended(
                job,
                attachment::open(&key, sealed).ok_or_else(malformed)?,
                Vec::new(),
            );
        }
    }
    Ok(records)
}

/// It is derived, so that the entry need not hold it.
pub fn key(identity: &Identity, stored: &Stored) -> Secret {
    let parts = [&identity.derive("sealrun/1/results").0[..], &stored.summary.outcome_digest.0];
    Secret(Hash::labelled("sealrun/1/result", &parts).0)
}

/// The key and the place of a job's outcome, if it is an attachment of this entry.
pub fn attachment_of(
    bytes: &[u8],
    of: JobId,
    identity: &Identity,
) -> Result<Option<(Secret, u32)>, DecodeError> {
    Ok(split(bytes)?.0.into_iter().rev().find_map(|record| match record {
        Record::Stored(it) if it.job == of => Some((key(identity, &it), it.index?.into())),
        Record::Attached { job, key, start } if job == of => Some((key, start)),
        _ => None,
    }))
}

/// The records as they are stored, and the attachments.
fn split(bytes: &[u8]) -> Result<(Vec<Record>, &[u8]), DecodeError> {
    let (records, attachments) = match bytes {
        [WITH_SLIPS, rest @ ..] => {
            let (len, rest) = rest.split_first_chunk().ok_or_else(malformed)?;
            rest.split_at_checked(u32::from_be_bytes(*len) as usize).ok_or_else(malformed)?
        }
        _ => (codec::versioned(bytes)?, &[][..]),
    };
    let records = repeats::restore(records)?;
    let (mut decoder, mut decoded) = (Decoder::new(&records), Vec::new());
    while decoder.position() < records.len() {
        decoded.push(decoder.decode()?);
    }
    Ok((decoded, attachments))
}

fn malformed() -> DecodeError {
    DecodeError::Malformed("an entry lacks an attachment".into())
}
