//! Whether a job may take its sources' files, and what became of those sources.

use super::{
    Sources,
    asker::Slot,
    state::{Held, Reach, Step, Wanted, succeeded},
};
use crate::{
    blobs::{Lender, Pick},
    machine::{Result, Worker, ending::unstarted, lending::UNREADABLE},
    state::record::{Claim, Record},
};
use sealrun_protocol::{
    Address, Hash, JobId,
    blob::Shape,
    codec,
    job::{Request, State, Statement, Verdict},
    source::{Loan, MAX_SOURCES, Permit, Source},
};
use sealrun_storage::Disk;
use sealrun_transfer::wire::Pass;
use std::collections::BTreeSet;

impl<D: Disk> Worker<D> {
    /// A permit is part of a request, which colleagues may read. It serves only its own user's jobs.
    pub(in crate::machine) fn check_sources(
        &self,
        request: &Request,
    ) -> std::result::Result<(), String> {
        let Some(sources) = &request.sources else { return Ok(()) };
        if !(1..=MAX_SOURCES).contains(&sources.len()) {
            return Err(format!("a job can take files from at most {MAX_SOURCES} others"));
        }
        let (own, mut params) = (self.identity.address(), BTreeSet::new());
        for source in sources {
            let job = source.job;
            let is_allowed = match source.permit {
                Some(it) => it.user.address() == request.user && it.allows(source.terms(own)),
                None => source.worker == own && self.state.may_read(request.user, &job),
            };
            let fits = |(param, path): (&String, &String)| {
                request.params.get(param) == Some(&Source::value(param, path))
                    && request.files.iter().flatten().any(|file| file == param)
                    && params.insert(param.clone())
            };
            if !is_allowed {
                return Err(format!("it cannot take files from job {job:.12}: {UNREADABLE}"));
            } else if !source.files.iter().all(fits) {
                return Err(format!("its parameters do not name the files of job {job:.12}"));
            }
        }
        Ok(())
    }

    /// Takes the permits of the user's present key, if the job has an earlier key's.
    pub(in crate::machine) fn renew_permits(
        &mut self,
        job: JobId,
        user: Address,
        permits: &[Permit],
    ) -> Result {
        let sources = self.sources.wanted(&job).map(|it| &it.source);
        let (own, remote) =
            (self.identity.address(), Vec::from_iter(sources.filter(|it| it.permit.is_some())));
        let is_users = |permit: &Permit| permit.user.address() == user;
        let is_news = remote.len() == permits.len()
            && !remote.iter().flat_map(|it| &it.permit).all(is_users)
            && remote
                .iter()
                .zip(permits)
                .all(|(it, new)| is_users(new) && new.allows(it.terms(own)));
        if !is_news {
            return Ok(());
        }
        self.record(Record::Permits(job, permits.into()))?;
        self.sources.set_permits(job, permits);
        if self.is_awaiting(job) {
            self.reset_sources(job);
            self.follow_stage(job);
        }
        Ok(())
    }

    /// A result of this worker may have been deleted, or its readers changed, since it was looked up.
    pub(in crate::machine) fn fail_if_withdrawn(&mut self, job: JobId) -> Result<bool> {
        let is_withdrawn = |it: &Wanted| {
            let source = it.source.job;
            it.source.permit.is_none()
                && !(self.may_take(job, source) && self.state.jobs[&source].claim != Claim::GivenUp)
        };
        // Whoever releases it may have the right again.
        let index = self.sources.wanted(&job).position(is_withdrawn);
        match index {
            Some(_) if let Some(obstacle) = self.gate().of_right(job) => {
                self.turn_away(job, obstacle)?
            }
            Some(index) => self.fail_for((job, index), UNREADABLE)?,
            None => {}
        }
        Ok(index.is_some())
    }

    /// Returns false if that has ended the job.
    pub(super) fn ask(&mut self, slot: Slot) -> Result<bool> {
        let Sources { jobs, asker, local, .. } = &mut self.sources;
        let wanted = &mut jobs.get_mut(&slot.0).expect("it has sources").wanted[slot.1];
        let (job, source) = (slot.0, wanted.source.job);
        if let Some(permit) = wanted.source.permit {
            let means = (&self.identity, &mut self.rng, self.now);
            self.commands.extend(asker.ask(slot, (&wanted.source, permit), means));
            if matches!(wanted.stage, Reach::Unasked) {
                wanted.stage = Reach::Asked;
            }
            return Ok(true);
        }
        let is_open =
            |it: &crate::state::Job| !it.phase.is_final() || it.last_seq > self.journal.committed();
        if self.state.jobs.get(&source).is_some_and(is_open) {
            local.insert((source, job));
        } else if self.may_take(job, source) {
            let signed = self.last_statement(source, self.state.jobs[&source])?;
            let Statement { verdict, .. } = codec::decode(&signed.body)?;
            self.hold(slot, verdict, signed.digest(), None)?;
        } else {
            self.fail_for(slot, UNREADABLE)?;
        }
        Ok(self.is_awaiting(job))
    }

    pub(super) fn handle_loan(&mut self, slot: Slot, statement: Statement, loan: Loan) -> Result {
        let worker = self.sources.at(slot).source.worker;
        let lender = || {
            let (key, (user, signature)) = (self.sources.asker.key_of(worker)?, loan.pass?);
            let pass = Pass { key, signature, user: Some(user) };
            Some(Lender { worker, mirrors: loan.mirrors, pass })
        };
        self.hold(slot, statement.verdict, loan.statement.digest(), lender())?;
        self.sources.due.insert(slot.0);
        Ok(())
    }

    pub(super) fn fail_for(&mut self, slot: Slot, why: &str) -> Result {
        let source = self.sources.at(slot).source.job;
        let note = format!("it cannot take files from job {source:.12}: {why}");
        self.end(slot.0, unstarted(State::Failed, &note))
    }

    /// Takes a source's signed word. While pieces are being fetched, it comes again now and then.
    fn hold(
        &mut self,
        slot: Slot,
        verdict: Verdict,
        digest: Hash,
        lender: Option<Lender>,
    ) -> Result {
        let outcome = match succeeded(verdict) {
            Ok(outcome) => outcome,
            Err(why) => return self.fail_for(slot, &why),
        };
        let payload = outcome.output.or_else(|| sealrun_archive::inline(&[], &[]));
        let payload = payload.expect("an empty archive is small");
        if payload.blob().is_some_and(|blob| Shape::of(blob).is_err()) {
            return self.fail_for(slot, "its result is malformed");
        }
        let wanted = self.sources.at(slot);
        let copy = wanted.copy().filter(|_| payload.blob().is_some());
        match &mut wanted.stage {
            // Its deletion is being committed.
            _ if copy.is_some() && lender.is_none() => {}
            Reach::Held(held) => {
                held.lender = lender;
                self.borrow(slot);
            }
            stage => {
                let (files, listing) =
                    (wanted.source.files.clone(), outcome.excerpt.map(|it| it.listing));
                let (pick, step) = (Pick { index: slot.1, files, listing, copy }, Step::Unlisted);
                let on_disk = Default::default();
                *stage = Reach::Held(Held { digest, payload, pick, lender, step, on_disk }.into());
            }
        }
        Ok(())
    }

    fn may_take(&self, job: JobId, source: JobId) -> bool {
        self.state.user_of(&job).is_some_and(|user| self.state.may_read(user, &source))
    }
}
