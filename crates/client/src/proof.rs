//! Evidence of what a worker signed, which needs no key, relay or home to check.

use crate::{
    Error, Home, Job, Result,
    core::{Abridged, Book, Fact, Held, Record},
    listing,
};
use minicbor::{Decode, Encode};
use sealrun_archive as archive;
use sealrun_protocol::{
    Address, JobId, KeyProof, codec,
    job::{Outcome, Payload, Request, Statement, Verdict},
    signed::{Signed, Verifier},
};
use serde::{Deserialize, Serialize};
use std::path::Path;

const FORMAT: &str = "sealrun-proof/1";
/// For an outcome with a tree, which a release that knows none would take for an empty result.
const TREE_FORMAT: &str = "sealrun-proof/2";

/// Keys and signed objects are the hex of their encoding on the wire.
///
/// It shows the job's parameters and result, or the key to a large one, so treat it as you would them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proof {
    pub format: String,
    pub job: JobId,
    /// Compare this with the address of the worker that you mean.
    pub worker: Address,
    pub worker_key: String,
    /// `None` if the request was signed with an earlier key of the user.
    pub user_key: Option<String>,
    pub request: Option<String>,
    pub receipt: Option<String>,
    /// The statement that settles the job.
    pub outcome: Option<String>,
    /// Whether that is [`Abridged`], so that it can be checked only together with the saved result.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub abridged: bool,
    /// A further statement, which cannot be true together with those.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub contradiction: Option<String>,
    /// The names in a large result that was fetched. With it, a folder may hold other files too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub listing: Option<String>,
}

impl Proof {
    /// Checks every signature and, with `dir`, that it holds the job's files.
    ///
    /// The returned view comes from signed bytes alone, and its times are the worker's.
    pub fn verify(&self, dir: Option<&Path>) -> Result<Job> {
        let worker: KeyProof = decode(&self.worker_key)?;
        let is_known = [FORMAT, TREE_FORMAT].contains(&self.format.as_str());
        require(is_known, "its format is not one that this program reads")?;
        require(worker.address() == self.worker, "the worker's key does not fit its address")?;
        require(self.receipt.is_some() || self.outcome.is_some(), "the worker signed none of it")?;
        let mut book = Book::default();
        for fact in self.facts(&mut Verifier::new(worker), dir)? {
            book.apply(Record::Job(self.job, fact));
        }
        let view = Job::of(&book, self.job, 0).filter(|view| view.job == self.job);
        let view = view.ok_or_else(|| bad("the job is an alias of another"))?;
        if view.contradiction {
            return Err(Error::Contradiction(self.job));
        }
        let saved = self.listing.as_ref().map(hex::decode).transpose().map_err(bad)?;
        let listing = saved.as_ref().and_then(|saved| listing::checked(self.job, saved));
        require(listing.is_some() == saved.is_some(), "its listing is damaged")?;
        if let Some(dir) = dir {
            let payload = book.job(self.job).map_or(Ok(None), |entry| entry.result())?;
            match (payload.ok_or_else(|| bad("it lists no files to check"))?, listing) {
                (payload, Some(names)) => archive::verify_listed(&payload, names, dir)?,
                (payload, None) => archive::verify(&payload, dir)?,
            };
        }
        Ok(Job { expires_at: None, ..view })
    }

    /// Of what a book has. `user` is its own user's key.
    pub fn of(book: &Book, job: JobId, user: KeyProof) -> Result<Self> {
        let (job, entry) = book.answering(job).ok_or(Error::NotOver(job))?;
        let (request, worker) = (entry.request.as_ref(), book.worker(entry.worker));
        let text = |held: Option<&Held>| held.map(|it| it.get().map(|it| encode(&*it))).transpose();
        let format = match entry.verdict() {
            Some(Verdict::Ended(Outcome { output: Some(Payload::Tree(_)), .. })) => TREE_FORMAT,
            _ => FORMAT,
        };
        Ok(Self {
            format: format.into(),
            job,
            worker: entry.worker,
            worker_key: encode(&worker.ok_or(Error::NotOver(job))?.keys.proof()),
            user_key: request.filter(|(r, _)| r.user == user.address()).map(|_| encode(&user)),
            request: text(request.map(|(_, signed)| signed))?,
            receipt: text(entry.receipt.as_ref().map(|said| &said.signed))?,
            outcome: match entry.abridged() {
                Some(rest) => Some(encode(rest)),
                None => text(entry.last_word.as_ref().map(|said| &said.signed))?,
            },
            abridged: entry.abridged().is_some(),
            contradiction: text(entry.contradiction.as_deref())?,
            listing: None,
        })
    }

    pub(crate) fn with_listing(self, home: &Home) -> Self {
        Self { listing: listing::load(home, self.job).map(hex::encode), ..self }
    }

    fn facts(&self, worker: &mut Verifier, dir: Option<&Path>) -> Result<Vec<Fact>> {
        let mut facts = vec![match &self.request {
            Some(request) => Fact::Body(self.checked_request(decode(request)?)?),
            None => Fact::Found(self.worker, None),
        }];
        let parts = [
            (&self.receipt, Some(true)),
            (&self.outcome, Some(false)),
            (&self.contradiction, None),
        ];
        for (text, is_receipt) in parts {
            let Some(text) = text else { continue };
            let signed = match (self.abridged && is_receipt == Some(false), dir) {
                (false, _) => decode(text)?,
                (true, Some(dir)) => decode::<Abridged>(text)?.fill(dir)?.0,
                (true, None) => return Err(bad("it can be checked only with the result's folder")),
            };
            let statement = Statement::verify(&signed, worker).map_err(bad)?;
            require(statement.job == self.job, "a statement is about another job")?;
            let fits = is_receipt.is_none_or(|it| it == (statement.verdict == Verdict::Accepted));
            require(fits, "the receipt and the outcome are mixed up")?;
            facts.push(Fact::Statement(signed));
        }
        Ok(facts)
    }

    fn checked_request(&self, signed: Signed) -> Result<Signed> {
        require(Request::id(&signed) == self.job, "the request is not this job's")?;
        let request: Request = codec::decode(&signed.body).map_err(bad)?;
        require(request.worker == self.worker, "the request is for another worker")?;
        if let Some(user) = &self.user_key {
            Request::verify(&signed, &mut Verifier::new(decode(user)?), self.worker)
                .map_err(bad)?;
        }
        Ok(signed)
    }
}

fn encode(value: &impl Encode<()>) -> String {
    hex::encode(codec::encode(value))
}

fn decode<T: for<'b> Decode<'b, ()>>(text: &str) -> Result<T> {
    codec::decode(&hex::decode(text).map_err(bad)?).map_err(bad)
}

fn require(holds: bool, problem: &str) -> Result<()> {
    if holds { Ok(()) } else { Err(bad(problem)) }
}

fn bad(problem: impl ToString) -> Error {
    Error::BadProof(problem.to_string())
}
