//! Inputs that name another job's file, as `sealrun://WORKER/JOB/PATH`.

use super::{Client, Spec, sharing::Owner};
use crate::{Error, JobState, Result, core::Draft};
use futures_util::{StreamExt, stream};
use sealrun_protocol::{
    Address, JobId,
    job::Request,
    job_key::{Case, form},
    message::{ClientMessage, WorkerMessage},
    source::{self, Source},
};
use std::collections::{BTreeMap, BTreeSet, HashMap};

const SCHEME: &str = "sealrun://";
/// A job that was made on another machine takes a round trip or two.
const LOOKUPS_AT_ONCE: usize = 64;

/// The value of a `file` parameter that is no local path.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileUrl {
    pub worker: String,
    /// A key or an ID.
    pub job: String,
    pub path: String,
}

/// By parameter.
pub(super) type Urls = BTreeMap<String, FileUrl>;

/// Parameters that name another job of one batch, each with that job's index.
pub(super) type Inner = Vec<(String, usize)>;

/// A spec's index, and one of its parameters with its URL.
type Taker = (usize, String, FileUrl);

impl Spec {
    /// Makes a parameter's URL name this request, and not whichever job has its key.
    pub fn name_source(&mut self, param: &str, job: JobId) {
        if let Some(value) = self.params.get_mut(param)
            && let Some(Ok(FileUrl { worker, path, .. })) = FileUrl::parse(value)
        {
            *value = format!("{SCHEME}{worker}/{job}/{path}");
        }
    }
}

impl FileUrl {
    /// `None` for a local path. Nothing is escaped, so a path is written as it is.
    pub fn parse(value: &str) -> Option<Result<Self>> {
        let mut parts = value.strip_prefix(SCHEME)?.splitn(3, '/');
        let [worker, job, path] = [(); 3].map(|()| parts.next().unwrap_or_default());
        let path = path.strip_suffix('/').unwrap_or(path);
        let is_plain = |name| !matches!(name, "" | "." | "..");
        Some(match !worker.is_empty() && !job.is_empty() && path.split('/').all(is_plain) {
            true => Ok(Self { worker: worker.into(), job: job.into(), path: path.into() }),
            false => Err(Error::BadFileUrl(value.into())),
        })
    }

    fn job_name(&self) -> String {
        format!("{}/{}", self.worker, self.job)
    }
}

impl Client {
    /// Names each job by the ID on its receipt, which is the same from every machine, or else by that
    /// of its left request. [`Core::authorise`](crate::core::Core::authorise) completes them.
    pub(super) async fn named_sources(
        &self,
        (worker, key): (Address, Option<&str>),
        urls: Urls,
    ) -> Result<Option<Vec<Source>>> {
        let mut named = BTreeMap::<_, Vec<_>>::new();
        urls.into_iter().for_each(|it| named.entry(it.1.job_name()).or_default().push(it));
        let look_up = |urls: Vec<(String, FileUrl)>| async move {
            self.source_for((worker, key), &urls[0].1).await.map(|source| (source, urls))
        };
        let mut lookups = stream::iter(named.into_values()).map(look_up).buffered(LOOKUPS_AT_ONCE);
        let mut jobs = BTreeMap::new();
        while let Some((source, urls)) = lookups.next().await.transpose()? {
            let Source { files, .. } = jobs.entry((source.worker, source.job)).or_insert(source);
            files.extend(urls.into_iter().map(|(param, url)| (param, url.path)));
        }
        let sources = Vec::from_iter(jobs.into_values());
        if source::are_too_many(&sources) {
            return Err(Error::TooManyFiles);
        }
        Ok(Some(sources).filter(|all| !all.is_empty()))
    }

    /// Fails if a worker of this authorised step needs an upgrade for it.
    pub(super) async fn check_lenders(&self, draft: &Draft) -> Result<()> {
        let many = draft.sources.iter().flatten().filter(|it| it.job.is_short());
        for lender in BTreeSet::from_iter(many.map(|it| it.worker)) {
            // It may have been upgraded since its card was saved.
            if self.state().core.book().is_outdated(lender) {
                self.freshen(lender, &[]).await?;
            }
        }
        Ok(self.state().core.book().check_releases_for_sources(draft)?)
    }

    /// Whether any of the draft's URLs names another worker.
    pub(super) async fn names_others(
        &self,
        draft: &Draft,
        urls: &Urls,
        found: &mut HashMap<String, Address>,
    ) -> bool {
        for name in BTreeSet::from_iter(urls.values().map(|url| &url.worker)) {
            if self.find_worker_once(name, found).await.is_ok_and(|worker| worker != draft.worker) {
                return true;
            }
        }
        false
    }

    /// A left request may turn out to repeat another job, or be followed by a twin that lasts longer. A
    /// step that named it goes on doing so, or its own repeat would be other work.
    pub(super) async fn keep_earlier_names(&self, draft: &mut Draft) -> Result<()> {
        let Some(mut sources) = draft.sources.take() else { return Ok(()) };
        let (tags, action, params) =
            (Vec::from_iter(draft.tags()), draft.action.clone(), draft.params.clone());
        let renamed = self.look(move |transaction| {
            tags.iter().try_for_each(|&tag| transaction.recall_tagged(tag))?;
            let mut left = BTreeMap::new();
            let state = transaction.state();
            let book = state.core.book();
            let mut earlier = Vec::from_iter(tags.iter().flat_map(|&tag| book.tagged(tag)));
            // A step with no name is known only by its work.
            if tags.is_empty() && sources.iter().any(|it| it.due_ms.is_some()) {
                let is_like = |it: &Request| it.action == action && *it.all_params() == params;
                let open = book.jobs().into_iter().filter(|(_, it)| it.is_open());
                earlier.extend(
                    open.filter(|(_, it)| it.request.as_ref().is_some_and(|it| is_like(&it.0))),
                );
            }
            for (_, entry) in earlier {
                let request = entry.request.as_ref().filter(|_| !entry.is_turned_away());
                let named = request.and_then(|it| it.0.sources.as_deref()).unwrap_or_default();
                left.extend(named.iter().filter_map(|it| Some((it.job.short(), it.due_ms?))));
            }
            drop(state);
            let is_new = |it: &&mut Source| !left.is_empty() && !left.contains_key(&it.job.short());
            for source in sources.iter_mut().filter(is_new) {
                let key =
                    transaction.state().core.book().job(source.job).and_then(|it| it.key.clone());
                let Some(key) = key else { continue };
                transaction.recall_key(source.worker, &key)?;
                let state = transaction.state();
                let keyed = state.core.book().keyed(source.worker, &key);
                let twins = state.core.book().with_twins(source.job);
                let aliases = keyed.filter(|(id, entry)| {
                    entry.alias() == Some(source.job) || twins.contains(id) && !entry.cancel
                });
                let named =
                    aliases.filter_map(|(id, _)| Some((id, *left.get(&id.short())?))).last();
                if let Some((alias, due_ms)) = named {
                    (source.job, source.due_ms) = (alias, Some(due_ms));
                }
            }
            Ok(sources)
        });
        draft.sources = Some(renamed.await?);
        Ok(())
    }

    /// For each spec, the others whose files it takes, by parameter. Any other source is looked up, and must be there.
    pub(super) async fn inner_sources(
        &self,
        specs: &[Spec],
        workers: &BTreeMap<String, Address>,
    ) -> Result<Vec<Inner>> {
        let (mut found, mut urls) = (vec![Inner::new(); specs.len()], BTreeMap::<_, Vec<_>>::new());
        let has_url = |spec: &Spec| spec.params.values().any(|value| value.starts_with(SCHEME));
        if !specs.iter().any(has_url) {
            return Ok(found);
        }
        let (mut keyed, mut lenders) = (BTreeMap::new(), HashMap::new());
        for (index, spec) in specs.iter().enumerate() {
            let (worker, Some(key)) = (workers[&spec.worker], &spec.key) else { continue };
            let is_caseless = self.state().core.book().requires_key(worker, &spec.task);
            let case = if is_caseless { Case::Folded } else { Case::Kept };
            keyed.entry((worker, is_caseless, form(key, case))).or_insert(index);
        }
        for (index, spec) in specs.iter().enumerate().filter(|(_, spec)| has_url(spec)) {
            let outline = self.outline(workers[&spec.worker], spec.clone());
            for (param, url) in outline.map_err(Error::at_index(index))?.urls {
                let worker = self.find_worker_once(&url.worker, &mut lenders).await;
                let worker = worker.map_err(Error::at_index(index))?;
                let named =
                    |(is_caseless, case)| keyed.get(&(worker, is_caseless, form(&url.job, case)));
                let row = [(false, Case::Kept), (true, Case::Folded)].into_iter().find_map(named);
                urls.entry((worker, url.job.clone(), row.copied()))
                    .or_default()
                    .push((index, param, url));
            }
        }
        let look_up = |((worker, _, row), takers): ((_, _, Option<usize>), Vec<Taker>)| async move {
            let (index, _, url) = &takers[0];
            // An ID comes before a key that spells it.
            if row.is_some() && self.whole_id(worker, url).await.is_none() {
                return Ok((row, takers));
            }
            let Spec { worker, key, .. } = &specs[*index];
            let source = self.source_for((workers[worker], key.as_deref()), url).await;
            source.map_err(Error::at_index(*index)).map(|_| (None, takers))
        };
        let mut lookups = stream::iter(urls).map(look_up).buffered(LOOKUPS_AT_ONCE);
        while let Some((row, takers)) = lookups.next().await.transpose()? {
            for (index, param, _) in takers {
                found[index].extend(row.map(|row| (param, row)));
            }
        }
        found.iter_mut().for_each(|inner| inner.sort());
        Ok(found)
    }

    /// The job that the URL names by its ID, if this home or that worker knows one.
    async fn whole_id(&self, worker: Address, url: &FileUrl) -> Option<JobId> {
        self.find_id(url.job.parse().ok()?, Some(worker)).await.ok()
    }

    /// A worker forgets a source after its time. A taker whose key is spent cannot run again, and
    /// needs only the source's ID to be recognised.
    async fn source_for(
        &self,
        (worker, key): (Address, Option<&str>),
        url: &FileUrl,
    ) -> Result<Source> {
        let source = self.source_job(url).await;
        if let (Err(error), Some(key)) = (&source, key)
            && let Some(id) = self.dropped_source(url, error).await?
            && let WorkerMessage::Found(_, Some(job)) =
                self.ask(worker, ClientMessage::Find(key.into())).await?
        {
            match self.owner(job).await? {
                Owner::User => {
                    return Ok(Source::new(self.find_worker(&url.worker).await?, id, [].into()));
                }
                Owner::Unknown => return Err(self.unreachable(worker)),
                Owner::Colleague(_) => {}
            }
        }
        source
    }

    /// The ID of a source that was not found, if that may be because it is dropped.
    async fn dropped_source(&self, url: &FileUrl, error: &Error) -> Result<Option<JobId>> {
        Ok(match error {
            Error::NoSourceKey(_) => url.job.parse().ok(),
            Error::KeyHeld { key, .. } => {
                let worker = self.find_worker(&url.worker).await?;
                match self.ask(worker, ClientMessage::Find(key.clone())).await? {
                    WorkerMessage::KeyHeld(.., job) => job,
                    _ => None,
                }
            }
            _ => None,
        })
    }

    /// With no files yet. It waits for the receipt only if this client is sending the request.
    async fn source_job(&self, url: &FileUrl) -> Result<Source> {
        let worker = self.find_worker(&url.worker).await?;
        let id = match self.whole_id(worker, url).await {
            Some(id) => id,
            None => self.resolve_afresh(&url.job_name()).await.map_err(|error| match error {
                Error::NoSuchKey(name) => Error::NoSourceKey(name),
                other => other,
            })?,
        };
        let mut job = self.job(id).await?;
        let is_accepted = |job: &crate::Job| job.receipt_digest.or(job.outcome_digest).is_some();
        // The worker may have taken a left one long ago, and nothing below waits for it to say so.
        if !is_accepted(&job) && (job.left_until.is_some() || !self.state().core.is_sent(id)) {
            job = self.catch_up(id).await?;
        }
        let is_due = |job: &crate::Job| job.state == JobState::Pending && job.left_until.is_none();
        while is_due(&job) && self.state().core.is_sent(id) {
            let (uploaded, answer) = (job.upload, self.patiently(worker, self.accepted(id)).await);
            job = self.job(id).await?;
            if job.upload == uploaded {
                job = answer??;
            } else if self.is_late() {
                break;
            }
        }
        let is_left = job.state == JobState::Pending && job.left_until.is_some();
        let deadline =
            || Some(self.state().core.book().job(job.job)?.request.as_ref()?.0.deadline_ms);
        let due_ms = is_left.then(deadline).flatten();
        let why = match is_accepted(&job) || due_ms.is_some() {
            true if job.worker_address == worker => {
                return Ok(Source { due_ms, ..Source::new(worker, job.job, [].into()) });
            }
            true => format!("it is a job of {}", job.worker),
            false => format!("it has no receipt, and its state is {}", job.state),
        };
        let name = job.key.map_or(url.job_name(), |key| format!("{}/{key}", url.worker));
        Err(Error::BadSource { name, why })
    }
}

/// Groups specs so that each comes after those whose files it takes.
pub(super) fn waves<'a>(sources: impl Iterator<Item = &'a Inner>) -> Result<Vec<Vec<usize>>> {
    let mut lacking =
        Vec::from_iter(sources.map(|it| BTreeSet::from_iter(it.iter().map(|it| it.1))));
    let mut takers = vec![Vec::new(); lacking.len()];
    for (index, sources) in lacking.iter().enumerate() {
        sources.iter().for_each(|&source| takers[source].push(index));
    }
    let mut wave = Vec::from_iter((0..lacking.len()).filter(|&index| lacking[index].is_empty()));
    let mut waves = Vec::new();
    while !wave.is_empty() {
        let mut next = Vec::new();
        for &source in &wave {
            let is_freed =
                |&taker: &usize| lacking[taker].remove(&source) && lacking[taker].is_empty();
            next.extend(takers[source].iter().copied().filter(is_freed));
        }
        next.sort_unstable();
        waves.push(std::mem::replace(&mut wave, next));
    }
    match lacking.iter().position(|sources| !sources.is_empty()) {
        Some(index) => Err(Error::at_index(index)(Error::SourceCycle)),
        None => Ok(waves),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_has_a_worker_a_job_and_a_plain_path() {
        let url = FileUrl::parse("sealrun://seq/FC 1/a b/%20#?/").unwrap().unwrap();
        assert_eq!([url.worker, url.job, url.path], ["seq", "FC 1", "a b/%20#?"]);
        assert!(FileUrl::parse("./sealrun://seq/FC1/a").is_none());
        for rest in
            ["", "seq", "seq/FC1", "seq/FC1/", "/FC1/a", "seq//a", "seq/FC1/../a", "s/k/a//b"]
        {
            assert!(FileUrl::parse(&format!("{SCHEME}{rest}")).unwrap().is_err(), "{rest}");
        }
    }

    #[test]
    fn each_job_follows_its_sources_and_a_circle_is_refused() {
        let inner = |rows: &[usize]| Inner::from_iter(rows.iter().map(|&row| ("p".into(), row)));
        let sources = [&[2, 3, 3][..], &[], &[1], &[]].map(inner);
        assert_eq!(waves(sources.iter()).unwrap(), [vec![1, 3], vec![2], vec![0]]);
        let circle = waves([&[][..], &[2], &[1]].map(inner).iter());
        assert!(matches!(circle, Err(Error::Spec { index: 1, .. })));
    }
}
