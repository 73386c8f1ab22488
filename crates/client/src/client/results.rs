//! The result of a job that is over.

use super::{Client, State};
use crate::{
    Error, Given, Job, Progress, Result, Saved, core::Entry, error::At, job::MAX_TEXT_BYTES,
    listing, transfers::Sources,
};
use sealrun_archive::{Filter, Glob, Inline};
use sealrun_protocol::{
    JobId, Now,
    job::{Excerpt, Payload, Verdict},
    message::{ClientMessage, WorkerMessage},
};
use sealrun_storage::on_thread;
use sealrun_transfer::{fetch::Locate, reading::Package};
use std::{path::Path, pin::pin, sync::Arc};
use tokio::time::timeout;

const MAX_LISTING_WAITS: usize = 6;

impl Client {
    /// Saves a finished job's files and output in `dir`, verified. Calling it again resumes.
    ///
    /// The result then counts as collected.
    pub async fn fetch(
        &self,
        id: JobId,
        dir: &Path,
        mut progress: impl FnMut(Progress) + Send,
    ) -> Result<Saved> {
        let job = self.over(id).await?;
        let saved = match Box::pin(self.save_result(&job, dir, &mut progress)).await {
            Err(
                gone @ (Error::NotKept
                | Error::Expired(_)
                | Error::Lost(_)
                | Error::Deleted(_)
                | Error::Unreachable { .. }),
            ) => self.find_saved(&job, dir, progress).await.ok_or(gone)?,
            saved => saved?,
        };
        if job.result_bytes.is_some() {
            let (dir, names) = (dir.to_owned(), self.0.synced_names.clone());
            on_thread(move || names.sync(&dir).at(&dir)).await?;
        }
        self.saved(job.job);
        // Otherwise the caller's next look could still say that it expires.
        if job.expires_at.is_some() {
            self.collect_handed().await;
        }
        self.note_returned(&job, Given::Files);
        Ok(saved)
    }

    /// Saves and verifies only the files that match, and pulls little else. Each pattern must match
    /// something. That does not collect the result.
    pub async fn fetch_only(
        &self,
        id: JobId,
        dir: &Path,
        only: Vec<Glob>,
        progress: impl FnMut(Progress) + Send,
    ) -> Result<Saved> {
        let job = self.over(id).await?;
        let result = self.result(&job).await?;
        let empty = || job.outcome_digest.and(sealrun_archive::inline(&[], &[]));
        let result = result.or_else(empty).ok_or(Error::NoResult(job.job))?;
        let (filter, sources) = (Filter::Only(only), self.sources(&job));
        self.check_inputs(&job, (&result, &filter), dir).await?;
        let result = self.package(id, result)?;
        match self.0.transfers.download_only((&result, &filter), &sources, dir, progress).await {
            Ok(saved) => Ok(saved),
            Err(error) => Err(self.why_unreadable(&job, error).await),
        }
    }

    async fn save_result(
        &self,
        job: &Job,
        dir: &Path,
        progress: impl FnMut(Progress) + Send,
    ) -> Result<Saved> {
        let result = self.result(job).await?;
        if let Some(result) = &result {
            self.check_inputs(job, (result, &Filter::All), dir).await?;
        }
        // An earlier wait may have pulled scratch that the task then deleted.
        if result.as_ref().is_none_or(Payload::is_inline) {
            self.0.transfers.discard_early(job.job, dir).await;
        }
        match result {
            Some(Payload::Inline(bytes)) => {
                let dir = dir.to_owned();
                Ok(on_thread(move || Inline::read(&bytes)?.unpack(&dir)).await?)
            }
            Some(large) => Box::pin(self.download(job, large, dir, progress)).await,
            None if job.outcome_digest.is_some() => Ok(Saved::default()),
            None => Err(Error::NoResult(job.job)),
        }
    }

    /// Fails if saving these files in `dir` would change an input. An empty folder does so too.
    async fn check_inputs(
        &self,
        job: &Job,
        (result, filter): (&Payload, &Filter),
        dir: &Path,
    ) -> Result<()> {
        if !self.0.input_folders.any_in(dir) {
            return Ok(());
        }
        let result = self.package(job.job, result.clone())?;
        match Box::pin(self.0.transfers.names((&result, filter), &self.sources(job))).await {
            Ok(names) => self.0.input_folders.check(dir, &names),
            Err(error) => Err(self.why_unreadable(job, error).await),
        }
    }

    /// A result that this home has fetched before, if `dir` still holds all of it.
    async fn find_saved(
        &self,
        job: &Job,
        dir: &Path,
        mut progress: impl FnMut(Progress),
    ) -> Option<Saved> {
        let (id, home, dir) = (job.job, self.home().clone(), dir.to_owned());
        let rest = self.with_jobs(vec![id], move |it| it.core.book().job(id)?.abridged().cloned());
        if let Some(rest) = rest.await.ok()? {
            return on_thread(move || Some(rest.fill(&dir).ok()?.1)).await;
        }
        let result = self.with_jobs(vec![id], move |it| it.core.book().job(id)?.result().ok()?);
        let result = match result.await.ok()?? {
            Payload::Inline(signed) => {
                let mut found = signed.clone();
                let compare = move || {
                    sealrun_archive::refill(&mut found, &dir).ok().filter(|_| found == signed)
                };
                return on_thread(compare).await;
            }
            large => large,
        };
        progress(Progress { total: result.size(), is_on_disk: true, ..Progress::default() });
        on_thread(move || {
            let listing = listing::load(&home, id)?;
            sealrun_archive::find_saved(&result, listing::checked(id, &listing)?, &dir).ok()
        })
        .await
    }

    /// Unless it is inline.
    pub(super) async fn signed_result(&self, id: JobId) -> Option<Payload> {
        let read =
            move |state: &mut State| state.core.book().answering(id)?.1.large_result().cloned();
        self.with_jobs(vec![id], read).await.ok().flatten()
    }

    pub(super) fn package(&self, id: JobId, result: Payload) -> Result<Arc<Package>> {
        Ok(Package::new(result, self.excerpt(id).map(|it| it.listing))?)
    }

    fn excerpt(&self, id: JobId) -> Option<Box<Excerpt>> {
        match self.state().core.book().answering(id)?.1.verdict()? {
            Verdict::Ended(outcome) => outcome.excerpt.clone(),
            _ => None,
        }
    }

    /// Adds the text and the file names of a large result, if they can be had in good time.
    pub(super) async fn describe_result(&self, job: &mut Job) {
        let id = job.job;
        let result = self.signed_result(id).await.filter(|_| !job.expired);
        let Some(Ok(result)) = result.map(|it| self.package(id, it)) else { return };
        let (sources, streams) =
            (self.sources(job), self.excerpt(id).map(|it| it.streams).unwrap_or_default());
        let summary = self.0.transfers.summary(&result, &streams, &sources, MAX_TEXT_BYTES as u64);
        match self.in_line(Box::pin(summary)).await {
            Some(Ok(all)) => {
                job.show_output([all.stdout.as_deref(), all.stderr.as_deref()], &all.files)
            }
            Some(Err(error)) => match self.why_unreadable(job, error).await {
                Error::Expired(_) => job.expired = true,
                Error::Deleted(_) => (job.expired, job.deleted) = (true, true),
                error => tracing::warn!(job = %id, %error, "cannot read the result"),
            },
            None => {}
        }
    }

    /// Listings share the line, so one is given longer for as long as others are arriving.
    async fn in_line<T>(&self, listing: impl Future<Output = T>) -> Option<T> {
        let mut listing = pin!(listing);
        for _ in 0..MAX_LISTING_WAITS {
            let before = self.state().listings;
            if let Ok(listing) = timeout(self.0.options.patience, &mut listing).await {
                self.state().listings += 1;
                return Some(listing);
            } else if self.state().listings == before {
                break;
            }
        }
        None
    }

    async fn download(
        &self,
        job: &Job,
        result: Payload,
        dir: &Path,
        progress: impl FnMut(Progress) + Send,
    ) -> Result<Saved> {
        self.read_ahead(job.job).await;
        let result = self.package(job.job, result)?;
        let saved =
            match self.0.transfers.download(&result, &self.sources(job), dir, progress).await {
                Ok(saved) => saved,
                Err(error) => return Err(self.why_unreadable(job, error).await),
            };
        let (home, id, names) = (self.home().clone(), job.job, saved.listing.clone());
        if let Err(error) = on_thread(move || listing::save(&home, id, &names)).await {
            tracing::warn!(job = %id, %error, "cannot keep the result's listing for its proof");
        }
        Ok(saved)
    }

    pub(super) async fn over(&self, id: JobId) -> Result<Job> {
        let mut job = self.job(id).await?;
        if !job.state.is_over() {
            self.patiently(job.worker_address, self.ask_how(&job)).await??;
            job = self.job(id).await?;
        }
        if job.state.is_over() { Ok(job) } else { Err(Error::NotOver(job.job)) }
    }

    /// The result of a job that is over, if it can still be had.
    pub(super) async fn result(&self, job: &Job) -> Result<Option<Payload>> {
        let (id, worker) = (job.job, job.worker_address);
        let read = move |it: &mut State| it.core.book().job(id).map_or(Ok(None), Entry::result);
        let mut result = self.with_jobs(vec![id], read).await?;
        if matches!(result, Err(Error::NotKept)) {
            // Its lab may keep results for longer.
            self.briefly(worker, self.ask_if_kept(job)).await;
            result = self.with_jobs(vec![id], read).await?;
        }
        match result? {
            _ if job.contradiction => Err(Error::Contradiction(id)),
            _ if job.deleted => Err(Error::Deleted(id)),
            None if job.lost => Err(Error::Lost(id)),
            None if job.expired => Err(Error::Expired(id)),
            // A worker that was restored may have it again, and says so sooner than a download.
            Some(large) if job.expired && !large.is_inline() => {
                let answer = self.ask(worker, ClientMessage::Watch(id, true)).await?;
                let is_kept = matches!(answer, WorkerMessage::Statement(signed) if Some(signed.digest()) == job.outcome_digest);
                if is_kept { Ok(Some(large)) } else { Err(Error::Expired(id)) }
            }
            result => Ok(result),
        }
    }

    /// It holds the client only while it looks.
    pub(super) fn locator(&self) -> Locate {
        let shared = Arc::downgrade(&self.0);
        Arc::new(move |worker| {
            let client = shared.upgrade().map(|shared| Self(shared, None));
            Box::pin(async move {
                let Some(client) = client else { return Vec::new() };
                if client.pin(worker).await.is_err() {
                    return Vec::new();
                }
                client.state().core.locate_mirrors(worker, Now::system());
                client.send();
                let found = |State { core, .. }: &State| {
                    (!core.is_locating(worker)).then(|| core.book().mirrors_of(worker))
                };
                client.on_link_news(found).await
            })
        })
    }

    pub(super) fn sources(&self, job: &Job) -> Sources {
        let state = self.state();
        let book = state.core.book();
        let (worker, holders) = match book.job(job.job).and_then(|entry| entry.verdict()) {
            Some(Verdict::Ended(it)) => {
                (it.holder(job.worker_address), it.holders.clone().unwrap_or_default())
            }
            _ => (job.worker_address, Vec::new()),
        };
        // This home may never have called a pool's member.
        let mirrors = Some(book.mirrors_of(worker)).filter(|it| !it.is_empty());
        Sources {
            job: job.job,
            worker,
            mirrors: mirrors.unwrap_or_else(|| holders.clone()),
            holders,
            former_keys: state.core.former_keys_at(worker).into(),
        }
    }
}
