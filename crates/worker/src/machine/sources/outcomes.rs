//! Whether a job may take its sources' files, and what became of those sources.

use super::{
    BLAMES_A_SOURCE,
    asker::{Question, Slot},
    seeker::Clue,
    state::{Held, Reach, Step, Wanted, succeeded},
};
use crate::{
    blobs::{Lender, Pick},
    machine::{Result, Worker, ending::unstarted, lending::UNREADABLE},
    state::record::{Claim, Record},
};
use sealrun_protocol::{
    Address, Hash, JobId, codec,
    job::{Request, State, Statement, Verdict},
    source::{self, Access, Loan, MAX_SOURCES, Permit, Source, Terms, Voucher},
};
use sealrun_storage::Disk;
use sealrun_transfer::wire::Pass;
use std::{collections::BTreeSet, ops::RangeBounds, sync::Arc};

impl<D: Disk> Worker<D> {
    /// A permit is part of a request, which colleagues may read. It serves only its own user's jobs.
    pub(in crate::machine) fn check_sources(
        &self,
        request: &Request,
    ) -> std::result::Result<(), String> {
        let Some(sources) = &request.sources else { return Ok(()) };
        if sources.is_empty() || source::are_too_many(sources) {
            return Err(format!("a job can take at most {MAX_SOURCES} files from others"));
        }
        let (own, mut params) = (self.identity.address(), BTreeSet::new());
        let is_permitted = |group: &[Source]| {
            group[0]
                .permit
                .map(|it| it.user.address() == request.user && it.allows(Terms::of(group, own)))
        };
        let permitted =
            source::groups(sources).flat_map(|it| std::iter::repeat_n(is_permitted(it), it.len()));
        for (source, is_permitted) in sources.iter().zip(permitted) {
            let job = self.state.whole_id(source.job);
            let is_awaited = source.due_ms.is_some() && !self.state.jobs.contains_key(&job);
            let is_allowed = is_permitted.unwrap_or_else(|| {
                source.worker == own && (is_awaited || self.state.may_read(request.user, &job))
            });
            let fits = |(param, path): (&String, &String)| {
                let is_named = match request.params.get(param) {
                    None => source.job.is_short() && request.files.is_some(),
                    Some(value) => {
                        *value == Source::value(param, path)
                            && request.files.iter().flatten().any(|file| file == param)
                    }
                };
                is_named && params.insert(param.clone())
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
        let firsts = self.sources.groups(&job).map(|it| &it[0]);
        let remote = Vec::from_iter(firsts.filter(|it| it.source.permit.is_some()));
        let terms = |Wanted { source, path, .. }: &Wanted| {
            Terms { lender: source.worker, job: source.job, borrower: self.identity.address() }
                .along(path)
        };
        let is_users = |permit: &Permit| permit.user.address() == user;
        let is_news = remote.len() == permits.len()
            && !remote.iter().flat_map(|it| &it.source.permit).all(is_users)
            && remote.iter().zip(permits).all(|(it, new)| is_users(new) && new.allows(terms(it)));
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
    pub(in crate::machine) fn fail_if_withdrawn(
        &mut self,
        job: JobId,
        among: impl RangeBounds<usize>,
    ) -> Result<bool> {
        let is_withdrawn = |it: &Wanted| {
            let source = it.job;
            it.source.permit.is_none()
                && !(self.may_take(job, source) && self.state.jobs[&source].claim != Claim::GivenUp)
        };
        // Whoever releases it may have the right again.
        let index = self
            .sources
            .wanted(&job)
            .enumerate()
            .position(|(index, it)| among.contains(&index) && is_withdrawn(it));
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
        let Wanted { source, path, stage, .. } = self.sources.at(slot);
        let Some(permit) = source.permit else { return self.look_up(slot) };
        let question =
            Question { worker: source.worker, job: source.job, permit: (permit, path.clone()) };
        if matches!(stage, Reach::Unasked) {
            *stage = Reach::Asked;
        }
        let asked = self.relayed(slot).map_or_else(|| (question, self.clue(slot)), |it| (it, None));
        let means = (&self.identity, &mut self.rng, self.now);
        self.commands.extend(self.sources.asker.ask(slot, asked, means));
        Ok(true)
    }

    fn clue(&mut self, (job, index): Slot) -> Option<Clue> {
        let wanted = &mut self.sources.jobs.get_mut(&job)?.wanted;
        let Wanted { source, group, clue, .. } = &wanted[index];
        if clue.is_none() && source.voucher.is_some() {
            let mailbox = self.state.filings.keys.get(&source.permit?.user.address())?;
            let indexes = group.clone();
            let group = &mut wanted[indexes];
            let sources = Vec::from_iter(group.iter().map(|it| it.source.clone()));
            let (key, search) = Voucher::redeem(&sources, mailbox)?;
            let search = Arc::new(search);
            for (place, it) in (0..=u8::MAX).zip(group) {
                it.clue = Some(Clue { job: it.source.job, key, search: search.clone(), place });
            }
        }
        wanted[index].clue.clone()
    }

    /// Like [`Self::ask`], for a job of this worker.
    fn look_up(&mut self, slot: Slot) -> Result<bool> {
        let (job, Source { job: named, due_ms, .. }) = (slot.0, &self.sources.at(slot).source);
        let (named, due_ms) = (self.state.whole_id(*named), *due_ms);
        // A left request may have turned out to repeat another job.
        let source = if self.is_open(named) { named } else { self.original(named)? };
        self.sources.at(slot).job = source;
        let is_awaited = due_ms.is_some_and(|it| !self.state.has_passed(it))
            && !self.state.jobs.contains_key(&named);
        if is_awaited || self.is_open(source) {
            self.sources.local.insert((source, job));
            self.sources.await_left.extend(is_awaited.then_some(job));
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
        let digest = loan.digest.filter(|_| !self.sources.at(slot).job.names(statement.job));
        let digest = digest.unwrap_or_else(|| loan.statement.digest());
        let worker = self.sources.at(slot).source.worker;
        let access = loan.into_access(self.sources.asker.key_of(worker));
        if let Some(question) = self.sources.questions.remove(&slot) {
            self.sources.asker.stop(slot);
            self.pass_on(question, statement.verdict, digest, access);
            return Ok(());
        }
        let lender = access.map(|Access { holder: key, user, pass: signature, mirrors }| Lender {
            worker: key.address(),
            mirrors,
            pass: Pass { key, signature, user: Some(user) },
        });
        self.hold(slot, statement.verdict, digest, lender)?;
        self.sources.due.insert(slot.0);
        Ok(())
    }

    pub(super) fn fail_for(&mut self, slot: Slot, why: &str) -> Result {
        let source = self.sources.at(slot).source.job;
        let note = format!("{BLAMES_A_SOURCE} {source:.12}: {why}");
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
        let wanted = self.sources.at(slot);
        let (holder, is_inputs) = (outcome.holder(wanted.source.worker), wanted.is_inputs());
        let payload = outcome.output.or_else(|| sealrun_archive::inline(&[], &[]));
        let payload = payload.expect("an empty archive is small");
        if !is_inputs && payload.check(holder).is_err() {
            return self.fail_for(slot, "its result is malformed");
        }
        // A member may have run the source itself.
        let own_job = outcome.ran_on.map_or(self.sources.at(slot).job, |it| it.child);
        let is_here = holder == self.identity.address() && self.state.blobs.contains_key(&own_job);
        let (wanted, lender) = (self.sources.at(slot), lender.filter(|_| !is_here));
        let copy = wanted.copy().filter(|_| !payload.is_inline() && !is_here);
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
                let (pick, step) =
                    (Pick { index: slot.1, files, listing, copy, pieces: None }, Step::Unlisted);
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
