//! Remembers the jobs of sheets' rows without keys, so that a home which has lost them repeats none.

use super::{
    Result, Worker, admission::clip, commits::Step, ending::MAY_HAVE_ENDED, lookup::Work,
    scheduler::Stage, sessions::Caller,
};
use crate::state::{
    Job, Phase,
    ledger::NameId,
    record::{Grant, Record},
    rows::{Ids, Place, RowJob},
};
use sealrun_protocol::{
    JobId, RowName, codec,
    job::{Request, State, Verdict},
    message::WorkerMessage,
    row::{MAX_ASKED, Names, Past, Rule},
};
use sealrun_storage::Disk;

const OTHER_SHEET: &str = "this row has been run in another sheet, or in another version of this \
    one; run the sheet again, which says how to choose";
const OTHER_RERUN: &str = "another --again has given this row its new job; run the sheet without \
    --again to get that";
const NO_FAILURE: &str = "only a job that has ended with no success is retried";
const NO_FAILED_STEP: &str = "this step's job is open, or has not failed; once that has ended, run the \
    sheet again, and add --again if a success is to be repeated";
const OTHER_SOURCES: &str = "this step's job takes the files of other jobs than this machine names; run \
    the sheet again, with --retry-failed if that job has failed, or with --again to repeat a success";

impl<D: Disk> Worker<D> {
    /// The alias or conflict that an earlier job of its row makes of a request. A row that has a job
    /// gets another only by naming it.
    pub(super) fn row_verdict(
        &mut self,
        request: &Request,
        grant: &Grant,
        is_cancel: bool,
    ) -> Result<Option<Verdict>> {
        let Some(row) = request.row.as_ref().filter(|_| request.key.is_none()) else {
            return Ok(None);
        };
        let user = NameId::new(&grant.name);
        let (ids, contents) = (Ids::of(user, row), self.contents(request));
        let follows = row.rule.follows().map(|job| self.original(job)).transpose()?;
        let old = self.row_job(follows.and_then(|job| self.state.rows.place_of(job)))?;
        let old = old.filter(|it| it.user == user);
        // A step's content holds the IDs of its sources, on which its user's machines may differ.
        let counts = |it: &RowJob| request.sources.is_some() || it.has_any_of(contents);
        let mut earlier = |id: Option<RowName>| {
            let found = self.row_job(id.and_then(|id| self.state.rows.place(id)))?;
            Result::Ok(found.filter(counts))
        };
        let (own, meant) = (earlier(Some(ids.own))?, earlier(Some(ids.meant))?);
        let (given, rerun) = (earlier(Some(ids.given))?, earlier(ids.step)?);
        let (retry, beside_old) =
            (earlier(ids.retry)?, earlier(old.as_ref().map(|it| it.ids.own))?);
        // Unless the task has changed, `meant` numbers replicates better: it sees through spellings.
        let given = given.filter(|it| it.contents[1] != contents[1]);
        let is_later = |it: &RowJob| old.as_ref().is_none_or(|old| it.number > old.number);
        let conflict = |with: &RowJob, why: &str| Verdict::Conflict(with.job, Some(why.into()));
        let answering = match (row.rule, follows) {
            (Rule::After(_), _) => {
                let rival = rerun.or(own.filter(|it| it.ids.step.is_some() && is_later(it)));
                return Ok(rival.map(|it| conflict(&it, OTHER_RERUN)));
            }
            (Rule::Retry(_), Some(old))
                if !self.may_retry(old, grant)? && self.superseded(request, grant)?.is_none() =>
            {
                let why = if request.sources.is_some() { NO_FAILED_STEP } else { NO_FAILURE };
                return Ok(Some(Verdict::Conflict(old, Some(why.into()))));
            }
            (Rule::Retry(_), _) => {
                let next = own.filter(is_later).or(beside_old.filter(is_later)).or(retry);
                // A plain repeat sends this too, so the step may have had its new sources in any sheet.
                let has_new_sources = old.as_ref().is_some_and(|it| !it.has_any_of(contents));
                let is_done =
                    |it: &RowJob| has_new_sources && is_later(it) && it.has_any_of(contents);
                next.or(meant.filter(is_done)).or(given.filter(is_done))
            }
            (Rule::Own, _) => own,
            (Rule::Resume, _) => own.or(meant).or(given),
            (Rule::First, _) => match given.iter().chain(&meant).max_by_key(|it| it.number) {
                Some(newest) if newest.ids.own != ids.own => {
                    return Ok(Some(conflict(newest, OTHER_SHEET)));
                }
                _ => own,
            },
        };
        let Some(found) = answering else { return Ok(None) };
        let is_open = self.state.jobs.get(&found.job).is_some_and(|it| !it.phase.is_final());
        // A cancel stops the row's job, whichever sources its sender knows of.
        if !(found.has_any_of(contents)
            || is_cancel && is_open
            || self.repeats(request, found.job)?)
        {
            return Ok(Some(conflict(&found, OTHER_SOURCES)));
        }
        Ok(Some(match self.reader_change(request, found.job)? {
            None => Verdict::Alias(found.job),
            why => Verdict::Conflict(found.job, why),
        }))
    }

    /// The job that a step retries, if that still waits for other sources. It may have yet to hear that
    /// one has failed, as when both were left, and it ends unstarted as the step is accepted.
    pub(super) fn superseded(&mut self, request: &Request, grant: &Grant) -> Result<Option<JobId>> {
        let is_step = request.key.is_none() && request.row.is_some() && request.sources.is_some();
        let Some(old) = request.retried().filter(|_| is_step) else { return Ok(None) };
        let old = self.original(old)?;
        let waits =
            self.scheduler.get(&old).is_some_and(|it| matches!(it.stage(), Stage::Awaiting));
        let is_own = self.state.job_of(grant.address, &old).is_some();
        Ok((waits && is_own && !self.repeats(request, old)?).then_some(old))
    }

    /// What must be committed together with a request's acceptance.
    pub(super) fn row_record(
        &self,
        job: JobId,
        request: &Request,
        grant: &Grant,
    ) -> Option<Record> {
        let row = request.row.as_ref().filter(|_| request.key.is_none())?;
        let (user, number) = (NameId::new(&grant.name), self.state.rows.next_number);
        let (ids, contents) = (Ids::of(user, row), self.contents(request));
        Some(Record::Row(RowJob { job, number, user, ids, contents, summary: None }.into()))
    }

    pub(super) fn list_rows(&mut self, caller: Caller, number: u64, asked: Vec<Names>) -> Result {
        let user = self.state.grant_of(caller.user).map(|grant| NameId::new(&grant.name));
        let Some(user) = user.filter(|_| asked.len() <= MAX_ASKED) else {
            self.sessions.send(caller.session, WorkerMessage::Rows(number, None));
            return Ok(());
        };
        let pasts = asked.into_iter().map(|names| self.past(Ids::of_names(user, names)));
        let answer = WorkerMessage::Rows(number, Some(pasts.collect::<Result<_>>()?));
        self.after_commit(Step::Reply(caller.session, answer));
        Ok(())
    }

    /// Says how a row's job ended, if it is the caller's and has been dropped. Returns whether it is.
    pub(super) fn answer_dropped_row(&mut self, caller: Caller, job: JobId) -> Result<bool> {
        let place = self.state.rows.place_of(job).filter(|_| !self.state.jobs.contains_key(&job));
        let user = self.state.grant_of(caller.user).map(|grant| NameId::new(&grant.name));
        let is_own = |it: &RowJob| it.job == job && Some(it.user) == user;
        let Some(RowJob { summary, .. }) = self.row_job(place)?.filter(is_own) else {
            return Ok(false);
        };
        let known = summary.filter(|it| it.unknown != Some(true));
        let verdict = known.map_or(Verdict::Unknown(MAY_HAVE_ENDED.into()), Verdict::Expired);
        self.declare(caller.session, job, verdict);
        Ok(true)
    }

    /// For a job that is about to be dropped.
    pub(super) fn keep_row_ending(&mut self, job: JobId, known: Job) -> Result {
        let Some(row) = self.row_job(self.state.rows.place_of(job))? else { return Ok(()) };
        let summary = Some(self.ending(job, known)?.summary);
        self.record(Record::Row(RowJob { summary, ..row }.into()))
    }

    /// Carries a row's job out of an entry that is to be trimmed, unless it is dropped and too old.
    pub(super) fn review_row(&mut self, job: JobId, seq: u64) -> Result {
        let place = self.state.rows.place_of(job).filter(|it| it.seq == seq);
        let Some(row) = self.row_job(place)? else { return Ok(()) };
        let is_old = self.state.rows.next_number - row.number > self.config.max_rows;
        if is_old && !self.state.jobs.contains_key(&job) {
            self.state.rows.forget(&row);
            return Ok(());
        }
        self.record(Record::Row(row.into()))
    }

    /// Its user holds the outcome of a job that this worker has forgotten.
    fn may_retry(&mut self, job: JobId, grant: &Grant) -> Result<bool> {
        let summary = match self.state.job_of(grant.address, &job) {
            Some(known) if known.phase != Phase::Ended => return Ok(false),
            Some(known) => Some(self.ending(job, known)?.summary),
            None => {
                let row = self.row_job(self.state.rows.place_of(job))?;
                row.filter(|it| it.user == NameId::new(&grant.name)).and_then(|it| it.summary)
            }
        };
        Ok(summary.is_none_or(|it| it.state != State::Succeeded && it.unknown != Some(true)))
    }

    fn past(&mut self, ids: Ids) -> Result<Option<Past>> {
        let places = [ids.given, ids.meant].map(|id| self.state.rows.place(id));
        let newest = self.row_job(places.into_iter().flatten().max_by_key(|it| it.number))?;
        let own = self.row_job(self.state.rows.place(ids.own))?;
        let is_rerun = own.as_ref().is_some_and(|it| it.ids.step.is_some());
        let own = own.map(|it| it.job);
        let older = self.state.rows.older(ids.given).max(self.state.rows.older(ids.meant));
        Ok(newest.map(|it| it.job).or(own).map(|newest| Past { newest, own, is_rerun, older }))
    }

    fn row_job(&mut self, place: Option<Place>) -> Result<Option<RowJob>> {
        let Some(Place { number, seq }) = place else { return Ok(None) };
        self.find(seq, |record| match record {
            Record::Row(row) if row.number == number => Some(Some(RowJob::clone(row))),
            _ => None,
        })
    }

    fn contents(&self, request: &Request) -> [RowName; 2] {
        let task = request.task().and_then(|name| self.config.tasks.get(name));
        let canonical = task.and_then(|task| task.canonical(&request.params).ok());
        let inputs = request.input_contents()[0];
        [&request.params, canonical.as_ref().unwrap_or(&request.params)]
            .map(|params| request.content_with(params, inputs).into())
    }

    /// Whether a step has the content of its row's job, once each alias among their sources is resolved.
    fn repeats(&mut self, request: &Request, job: JobId) -> Result<bool> {
        let Some(&known) = self.state.jobs.get(&job) else { return Ok(false) };
        let first: Request = codec::decode(&self.accepted(job, known)?.request.body)?;
        let (own, theirs) = (self.resolved(request.clone())?, self.resolved(first)?);
        Ok(self.contents(&own).iter().any(|it| self.contents(&theirs).contains(it)))
    }

    /// Only this worker's own aliases are known here.
    fn resolved(&mut self, mut request: Request) -> Result<Request> {
        let Some(sources) = &mut request.sources else { return Ok(request) };
        for source in sources.iter_mut().filter(|it| it.worker == request.worker) {
            source.job = self.original(self.state.whole_id(source.job))?.short();
        }
        sources.sort_by(|a, b| a.files.cmp(&b.files));
        Ok(request)
    }

    /// A repeat must not pass for a change of who may read the job.
    fn reader_change(&mut self, request: &Request, job: JobId) -> Result<Option<String>> {
        let known = self.state.jobs.get(&job).filter(|_| request.readers.is_some());
        let Some(&known) = known else { return Ok(None) };
        let Work::Whole(first, _) = Work::of(&self.accepted(job, known)?, &self.config.tasks)?
        else {
            return Ok(None);
        };
        Ok(request.reader_change(first.readers.as_deref().unwrap_or_default()).map(clip))
    }
}
