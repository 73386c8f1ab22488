//! What a job without a key asks for, in terms that do not depend on where its files lie.

use super::{Client, Spec, store::Transaction, submit::Outline};
use crate::{
    Error, Result,
    core::{Book, Draft, Fact, Record},
    transfers::packing,
};
use futures_util::{StreamExt, TryStreamExt, stream};
use sealrun_archive::Inputs;
use sealrun_protocol::{
    Address, Hash, JobId, codec,
    job::{Params, Payload, Request},
    job_key::{Case, form},
    message::ParamInfo,
    param,
};
use sealrun_storage::on_thread;
use std::collections::{BTreeMap, HashMap, HashSet};

const HASHED_AT_ONCE: usize = 4;

/// Homes store digests of these, so what goes into them must never change.
#[derive(Clone, Copy, Debug)]
pub struct Work {
    /// Its task and values as they were given: with the worker's local name, and with its address.
    pub spellings: [Hash; 2],
    /// Its worker, task and values, with the task's present defaults filled in.
    pub meaning: Hash,
    /// Its input files: alone, and with the execute bits that the first releases counted.
    pub contents: [Hash; 2],
    /// The files that it takes from other jobs, by the keys or IDs that it gives for those.
    pub sources: Hash,
    /// The same by their keys in any letter case, which different jobs can share.
    like_sources: Option<Hash>,
}

/// A request of this home that may have been a row of a sheet.
pub enum PastRow {
    Keyed(Address, String),
    /// With its [intent](Spec::intent). A request does not say how its row named its sources, so
    /// there is a work for each way, the most exact first.
    Keyless(Hash, Vec<Work>),
}

/// By parameter: a worker, the key of one of its jobs or else the ID, and a path in the result.
type Sources = BTreeMap<String, (Address, String, String)>;

impl Work {
    /// Of a draft that takes no files. `name` is its worker's, and `infos` describe its task.
    pub fn new(name: &str, draft: &Draft, infos: &[ParamInfo]) -> Self {
        let of = |label, worker: &[u8], params: &Params| {
            Hash::labelled(label, &[worker, &bare(&(draft.action.task(), params))])
        };
        let (address, params) = (&draft.worker.0, &draft.params);
        Self {
            spellings: [
                of("sealrun/1/work/named", name.as_bytes(), params),
                of("sealrun/1/work/given", address, params),
            ],
            meaning: of("sealrun/1/work/meant", address, &param::canonical(infos, params)),
            contents: Default::default(),
            sources: digest(&Sources::new()),
            like_sources: None,
        }
    }

    /// The same work however its sources are named, if it has any.
    pub fn loosely(self) -> Option<Self> {
        Some(Self { sources: self.like_sources?, ..self })
    }

    fn in_book(book: &Book, name: &str, draft: &Draft, sources: &Sources) -> Self {
        let task = || book.worker(draft.worker)?.task(draft.action.task()?);
        let (sources, like_sources) = (digest(sources), like_digest(sources));
        Self {
            sources,
            like_sources,
            ..Self::new(name, draft, task().map_or(&[], |it| &it.params))
        }
    }
}

impl Client {
    /// The work of each job that has no key. It reads their input files whole, and goes by the saved tasks.
    pub async fn identify(&self, specs: impl Iterator<Item = Spec>) -> Result<Vec<Option<Work>>> {
        let (mut works, mut takers) = (Vec::new(), BTreeMap::<_, Vec<usize>>::new());
        let workers = &mut HashMap::new();
        for (index, spec) in specs.enumerate() {
            if spec.key.is_some() {
                works.push(None);
                continue;
            }
            let name = spec.worker.clone();
            let worker =
                self.find_worker_once(&name, workers).await.map_err(Error::at_index(index))?;
            let Outline { draft, files, urls, .. } =
                self.outline(worker, spec).map_err(Error::at_index(index))?;
            let (mut sources, mut by_key) = (Sources::new(), Sources::new());
            for (param, url) in urls {
                let lender = self
                    .find_worker_once(&url.worker, workers)
                    .await
                    .map_err(Error::at_index(index))?;
                let key = self.key_of(&url.job).await?.unwrap_or(url.job.clone());
                by_key.insert(param.clone(), (lender, key, url.path.clone()));
                sources.insert(param, (lender, url.job, url.path));
            }
            let work = Work::in_book(self.state().core.book(), &name, &draft, &sources);
            works.push(Some(Work { like_sources: like_digest(&by_key), ..work }));
            if !files.is_empty() {
                takers.entry(files).or_default().push(index);
            }
        }
        let hash = |(files, rows): (_, Vec<usize>)| async move {
            let contents = on_thread(move || packing::contents(&Inputs::scan(files)?)).await;
            Ok::<_, Error>((contents.map_err(|it| Error::at_index(rows[0])(it.into()))?, rows))
        };
        let mut hashed = stream::iter(takers).map(hash).buffered(HASHED_AT_ONCE);
        while let Some((contents, rows)) = hashed.try_next().await? {
            for row in rows {
                works[row] = works[row].map(|work| Work { contents, ..work });
            }
        }
        Ok(works)
    }

    /// Oldest first, and grouped by when they were made. It reads the whole outbox.
    pub async fn past_rows(&self) -> Result<Vec<Vec<PastRow>>> {
        self.look(|transaction| transaction.past_rows()).await
    }

    /// Differs whenever the requests from other machines, boots or releases do.
    pub async fn digest_of_others(&self) -> Result<Hash> {
        self.look(|transaction| transaction.digest_of_others()).await
    }

    /// Those of the requests that this home has no record of making.
    pub async fn unrecorded(&self, requests: Vec<JobId>) -> Result<HashSet<JobId>> {
        let find = move |transaction: &mut Transaction| {
            let mut missing = HashSet::new();
            for id in requests {
                match transaction.recall(id) {
                    Ok(()) | Err(Error::NoSuchJob(_)) => {}
                    Err(error) => return Err(error),
                }
                let made_ms = transaction.state().core.book().job(id).and_then(|it| it.made_ms);
                missing.extend(made_ms.is_none().then_some(id));
            }
            Ok(missing)
        };
        self.look(find).await
    }

    /// The key of the job whose ID this is, if it is one.
    async fn key_of(&self, text: &str) -> Result<Option<String>> {
        let Ok(id) = text.parse() else { return Ok(None) };
        match self.with_jobs(vec![id], move |state| state.core.book().job(id)?.key.clone()).await {
            Err(Error::NoSuchJob(_)) => Ok(None),
            key => key,
        }
    }
}

impl Transaction<'_> {
    /// See [`Client::past_rows`].
    pub fn past_rows(&mut self) -> Result<Vec<Vec<PastRow>>> {
        let (state, mut workers) = (self.state(), Book::default());
        let book = state.core.book();
        book.worker_records().into_iter().for_each(|record| workers.apply(record));
        let live = book.jobs().into_iter().map(|(job, _)| book.records_of(job));
        let live = live.collect::<Result<Vec<_>>>()?.concat();
        drop(state);
        let (mut keys, mut seen) = (HashMap::new(), HashSet::new());
        let (mut groups, mut last_ms) = (Vec::<Vec<_>>::new(), None);
        for segment in self.history()?.segments().chain([Ok(live)]) {
            for record in segment? {
                match record {
                    Record::Job(job, Fact::Found(_, Some(key))) => _ = keys.insert(job, key),
                    Record::Job(job, Fact::Body(signed)) => {
                        let request = codec::decode::<Request>(&signed.body).ok();
                        keys.extend(request.and_then(|it| Some((job, it.key?))));
                    }
                    Record::Job(job, Fact::Request { signed, made_ms, intent })
                        if seen.insert(job) =>
                    {
                        let Ok(request) = codec::decode::<Request>(&signed.body) else { continue };
                        keys.extend(request.key.clone().map(|key| (job, key)));
                        let group_ms = Some(made_ms).filter(|_| !is_sent_alone(&request));
                        let Some(row) = past_row(request, intent, &workers, &keys) else {
                            continue;
                        };
                        match groups.last_mut().filter(|_| last_ms.is_some() && last_ms == group_ms)
                        {
                            Some(group) => group.push(row),
                            None => groups.push(vec![row]),
                        }
                        last_ms = group_ms;
                    }
                    _ => {}
                }
            }
        }
        Ok(groups)
    }
}

/// Rows may be sent in turn if they have uploads or sources. Those that chance to be saved together are
/// no sheet of their own, and taking them for one would hide that `--again` has replaced them.
fn is_sent_alone(request: &Request) -> bool {
    request.inputs.as_ref().is_some_and(|it| !it.is_inline()) || request.sources.is_some()
}

fn past_row(
    request: Request,
    intent: Option<Hash>,
    book: &Book,
    keys: &HashMap<JobId, String>,
) -> Option<PastRow> {
    let Request { worker, action, params, key, inputs, plain_inputs, sources, .. } = request;
    let Some(intent) = intent else { return Some(PastRow::Keyed(worker, key?)) };
    let (mut by_key, mut by_id) = (Sources::new(), Sources::new());
    for source in sources.into_iter().flatten() {
        let id = source.job.to_string();
        let key = keys.get(&source.job).unwrap_or(&id);
        for (param, path) in source.files {
            by_key.insert(param.clone(), (source.worker, key.clone(), path.clone()));
            by_id.insert(param, (source.worker, id.clone(), path));
        }
    }
    let own = || [inputs.as_ref().map(Payload::content).unwrap_or_default(); 2];
    let draft = Draft { params, ..Draft::new(worker, action) };
    let work = Work::in_book(book, &book.name_of(worker), &draft, &by_key);
    let work = Work { contents: plain_inputs.unwrap_or_else(own), ..work };
    let others = work.loosely().map(|loose| [Work { sources: digest(&by_id), ..work }, loose]);
    Some(PastRow::Keyless(intent, [work].into_iter().chain(others.into_iter().flatten()).collect()))
}

fn digest(sources: &Sources) -> Hash {
    Hash::labelled("sealrun/1/work/sources", &[&in_form(sources, Case::Kept)])
}

fn like_digest(sources: &Sources) -> Option<Hash> {
    (!sources.is_empty())
        .then(|| Hash::labelled("sealrun/1/work/like", &[&in_form(sources, Case::Folded)]))
}

fn in_form(sources: &Sources, case: Case) -> Vec<u8> {
    let mut sources = sources.clone();
    sources.values_mut().for_each(|(_, job, _)| *job = form(job, case));
    bare(&sources)
}

fn bare(value: &impl minicbor::Encode<()>) -> Vec<u8> {
    let mut bytes = Vec::new();
    codec::append(value, &mut bytes);
    bytes
}
