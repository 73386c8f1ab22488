//! From what a user asks for to durable, signed requests.

use super::{
    Client,
    deadline::Decision,
    sources::{FileUrl, Urls, waves},
    spool,
    store::Transaction,
};
use crate::{
    Error, Result,
    core::{Draft, LARGE_INPUTS, OTHER_WORKERS_FILES, Spread},
    transfers::{
        packing::{self, Packed},
        spool::Claim,
    },
};
use futures_util::{StreamExt, future::join_all, stream};
use sealrun_archive::Inputs;
use sealrun_protocol::{
    Address, Hash, JobId, Rng,
    job::{Action, Params},
    limits::{MAX_INLINE_BYTES, MAX_SIGNED_BATCH},
    param,
    row::Row,
    source::{self, MAX_SOURCES, Source},
};
use sealrun_storage::on_thread;
use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio::sync::oneshot;

/// Sealing a medium input is mostly waiting for syncs, which the disk can share.
const DRAFTS_AT_ONCE: usize = 4;

/// A job to submit.
#[derive(Clone, Debug, Default)]
pub struct Spec {
    /// A local name or an address.
    pub worker: String,
    pub task: String,
    /// The value of a `file` parameter is the path of a local file or folder, which is sent along,
    /// or a [`FileUrl`]. Several are given as a [`param::list`].
    pub params: Params,
    /// What such paths are relative to, in place of the current folder.
    pub dir: Option<PathBuf>,
    /// Where the result is to be saved. That must not change the inputs, or a repeat would be other work.
    pub out: Option<PathBuf>,
    /// Submitting the same key again leads to the same job, from any machine.
    pub key: Option<String>,
    /// Who else may read the job. `None` leaves that to the task.
    pub readers: Option<Vec<crate::Reader>>,
    /// A repeat leaves the job with the one that it has.
    pub priority: crate::Priority,
    /// For how long the worker may accept the request. An hour by default.
    pub ttl: Option<Duration>,
    /// The caller goes on to [`Client::leave`] it, so that it runs with no client, and `ttl` is 7 days
    /// by default. It is off because such a job may start days later, when its reagent has gone
    /// elsewhere. Turn it on if it should run whenever the worker returns. See journal/leaving-jobs.md.
    pub leave: bool,
    /// A second run is meant, although an identical request without a key is still open.
    pub again: bool,
    /// Asks for the key of a job that never started, or that is no reagent and did not succeed.
    pub replace: Option<super::Replace>,
    /// A name that only this home knows, for resuming a batch without keys. Submitting it again
    /// leads to the same job, unless that was refused.
    pub intent: Option<[u8; 32]>,
    /// What the worker is to remember it by, if it has an intent and the worker knows rows.
    pub row: Option<Row>,
    /// A pool runs the jobs of one task that have the same name here under one definition.
    pub sheet: Option<sealrun_protocol::RowName>,
    /// The input files for which that was chosen, as [`Client::identify`] found them. Any others are
    /// then an error, and not another job.
    pub contents: Option<Hash>,
    /// For part of a set that is submitted in several calls: what [`Client::check_moves`] gave.
    pub spread: Option<Spread>,
}

/// What [`Client::rehearse`] finds of one job.
#[derive(Clone, Debug, Default)]
pub struct Rehearsal {
    /// What it would upload apart from its request.
    pub upload_bytes: u64,
    /// The inputs that its request would hold.
    pub inline_bytes: u64,
    /// The parameters that name another of the jobs, with its index. See [`Spec::name_source`].
    pub sources: Vec<(String, usize)>,
}

pub(super) struct Outline {
    /// Without its inputs.
    pub draft: Draft,
    /// What each file parameter was given.
    pub files: BTreeMap<String, PathBuf>,
    pub urls: Urls,
    pub out: Option<PathBuf>,
}

/// One call's jobs, which are saved all or none.
pub(super) struct Submission {
    drafts: Vec<Draft>,
    claim: Arc<Claim>,
    /// Any caller's turn at the outbox may save it, unless its own caller has given up first.
    decision: Decision,
    reply: oneshot::Sender<Result<Vec<JobId>>>,
}

impl Spec {
    pub fn new(worker: &str, task: &str) -> Self {
        Self { worker: worker.into(), task: task.into(), ..Self::default() }
    }

    pub fn param(mut self, name: &str, value: impl ToString) -> Self {
        self.params.insert(name.into(), value.to_string());
        self
    }

    pub fn key(self, key: &str) -> Self {
        Self { key: Some(key.into()), ..self }
    }
}

impl Client {
    /// Returns once the request is durable, with or without a relay. It is sent in the background.
    /// After [`Error::Locked`], no request that could start was sent.
    pub async fn submit(&self, spec: Spec) -> Result<JobId> {
        self.expect_upload(&spec).await;
        self.submit_many(vec![spec]).await.map(|jobs| jobs[0]).map_err(Error::without_index)
    }

    /// Submits all or none, under one sync and one signature for every 256.
    ///
    /// If some take files from others, all are checked first, and then each waits for those receipts.
    /// A failure after the first of them have been saved is [`Error::PartlySent`].
    pub async fn submit_many(&self, specs: Vec<Spec>) -> Result<Vec<JobId>> {
        self.allowing_spent_keys(specs, |specs| self.submit_in_waves(specs)).await
    }

    async fn submit_in_waves(&self, mut specs: Vec<Spec>) -> Result<Vec<JobId>> {
        let workers = self.prepare_workers(&specs).await?;
        let spread = Spread::of(specs.iter().map(|it| (workers[&it.worker], &it.key)));
        specs.iter_mut().for_each(|it| _ = it.spread.get_or_insert_with(|| spread.clone()));
        let sources = self.inner_sources(&specs, &workers).await?;
        if sources.iter().all(Vec::is_empty) {
            return self.submit_together(specs, &workers).await;
        }
        self.rehearse_as_given(specs.clone()).await?;
        let mut jobs = vec![JobId::default(); specs.len()];
        let mut sent = BTreeSet::new();
        let are_named = BTreeSet::from_iter(sources.iter().flatten().map(|it| it.1));
        for wave in waves(sources.iter())? {
            let named = |&index: &usize| {
                let mut spec = specs[index].clone();
                sources[index].iter().for_each(|(param, at)| spec.name_source(param, jobs[*at]));
                spec
            };
            let part = wave.iter().map(named).collect();
            let ids = self.submit_together(part, &workers).await.map_err(|error| {
                let error = match error {
                    Error::Spec { index, source } => Error::Spec { index: wave[index], source },
                    other => other,
                };
                match BTreeMap::from_iter(sent.iter().map(|&index: &usize| (index, jobs[index]))) {
                    sent if sent.is_empty() => error,
                    sent => Error::PartlySent { sent, cause: error.into() },
                }
            })?;
            // A request that is left can be named. If that fails, its takers say so.
            let named =
                wave.iter().zip(&ids).filter(|it| specs[*it.0].leave && are_named.contains(it.0));
            join_all(Vec::from_iter(named.map(|(_, &id)| self.leave(id)))).await;
            sent.extend(&wave);
            wave.into_iter().zip(ids).for_each(|(index, id)| jobs[index] = id);
        }
        Ok(jobs)
    }

    async fn submit_together(
        &self,
        specs: Vec<Spec>,
        workers: &BTreeMap<String, Address>,
    ) -> Result<Vec<JobId>> {
        let mut drafts = Vec::with_capacity(specs.len());
        let claim = Arc::new(self.0.spool.claim(&mut Rng::system()));
        let mut replaced = self.choose_replaced(&specs, workers).await?;
        let draft = |spec: Spec| self.draft(workers[&spec.worker], spec, &claim);
        let mut drafted = stream::iter(specs).map(draft).buffered(DRAFTS_AT_ONCE);
        while let Some(next) = drafted.next().await {
            let mut draft = next.map_err(Error::at_index(drafts.len()))?;
            if let Some(choice) = replaced.remove(&drafts.len()) {
                draft.replaces = self.replaced_by(&draft, choice).await?;
            }
            if draft.again {
                draft.replaces = draft.replaces.map(|it| self.state().core.book().insisting(it));
            }
            let own = draft.worker;
            self.state().core.authorise(&mut draft, |lender| lender != own);
            self.check_lenders(&draft).await.map_err(Error::at_index(drafts.len()))?;
            drafts.push(draft);
        }
        drop(drafted);
        self.note_returns(&mut drafts).await?;
        self.clear_moves(&drafts, true).await?;
        let keyed = Vec::from_iter(drafts.iter().map(|draft| draft.key.is_some()));
        let jobs = self.save_drafts(drafts, claim).await?;
        self.release_repeats(jobs.iter().zip(keyed).filter_map(|(job, is)| is.then_some(*job)))
            .await;
        Ok(jobs)
    }

    /// If the saved tasks suggest a large upload, dials for it while the fresh card is on its way.
    async fn expect_upload(&self, spec: &Spec) {
        let worker = self.state().core.book().names().get(&spec.worker).copied();
        let Some(Ok(Outline { files, .. })) =
            worker.map(|worker| self.outline(worker, spec.clone()))
        else {
            return;
        };
        let is_large = |path: &PathBuf| {
            path.metadata().is_ok_and(|it| it.is_dir() || it.len() > MAX_INLINE_BYTES as u64)
        };
        if !files.is_empty() && on_thread(move || files.values().any(is_large)).await {
            self.expect_transfer();
        }
    }

    async fn save_drafts(&self, drafts: Vec<Draft>, claim: Arc<Claim>) -> Result<Vec<JobId>> {
        self.link();
        let (reply, mut saved) = oneshot::channel();
        let decision = Decision::default();
        let submission = Submission { drafts, claim, decision: decision.clone(), reply };
        self.state().submissions.push_back(submission);
        // Whoever gets the outbox first saves the others' submissions too, under one sync.
        loop {
            tokio::select! {
                biased;
                jobs = &mut saved => break jobs,
                turn = self.transact(save_waiting) => match turn {
                    Ok(()) => {}
                    Err(error) if decision.claim() => return Err(error),
                    Err(_) => break saved.await,
                },
            }
        }
        .expect("every submission gets a reply")
    }

    /// Finds what [`Client::submit_many`] would object to, but reads little of the files and saves nothing.
    pub async fn rehearse(&self, specs: Vec<Spec>) -> Result<Vec<Rehearsal>> {
        self.allowing_spent_keys(specs, |specs| self.rehearse_as_given(specs)).await
    }

    async fn rehearse_as_given(&self, specs: Vec<Spec>) -> Result<Vec<Rehearsal>> {
        let workers = self.prepare_workers(&specs).await?;
        let sources = self.inner_sources(&specs, &workers).await?;
        waves(sources.iter())?;
        let (mut drafts, mut found, mut lenders) = (Vec::new(), Vec::new(), Default::default());
        for (index, (spec, sources)) in specs.into_iter().zip(sources).enumerate() {
            // Without the outcome that it replaces, a left job would find its key taken.
            let spec = Spec { leave: spec.leave && spec.replace.is_none(), ..spec };
            let Outline { mut draft, files, urls, out } =
                self.outline(workers[&spec.worker], spec).map_err(Error::at_index(index))?;
            // A long list of sources takes far less room in its request.
            let is_further = |it: &String| param::name_of(it) != it && !it.ends_with(".0000");
            draft.params.retain(|it, _| !(is_further(it) && urls.contains_key(it)));
            draft.files.retain(|it| draft.params.contains_key(it));
            let mut bytes = 0;
            if !files.is_empty() {
                (_, bytes) = self.scan(files, out).await.map_err(Error::at_index(index))?;
            }
            let needs = [
                (bytes > MAX_INLINE_BYTES as u64, LARGE_INPUTS),
                (self.names_others(&draft, &urls, &mut lenders).await, OTHER_WORKERS_FILES),
            ];
            for (_, what) in needs.into_iter().filter(|it| it.0) {
                let checked = self.state().core.book().check_release(draft.worker, what);
                checked.map_err(|error| Error::at_index(index)(error.into()))?;
            }
            let upload_bytes = if bytes > MAX_INLINE_BYTES as u64 { bytes } else { 0 };
            found.push(Rehearsal { upload_bytes, inline_bytes: bytes - upload_bytes, sources });
            // Without their inputs, jobs that differ may look the same, and a left one like other work.
            let lacks_inputs = bytes > 0 || !urls.is_empty();
            let again = draft.again || lacks_inputs && draft.key.is_none();
            drafts.push(Draft { again, leave: draft.leave && !lacks_inputs, ..draft });
        }
        self.clear_moves(&drafts, false).await?;
        self.transact(move |transaction| transaction.plan(drafts).map(|_| found)).await
    }

    /// Finds each worker, and refreshes the cards side by side.
    async fn prepare_workers(&self, specs: &[Spec]) -> Result<BTreeMap<String, Address>> {
        let mut wanted = BTreeMap::<&str, (usize, BTreeSet<&str>, Vec<&str>)>::new();
        for (index, spec) in specs.iter().enumerate() {
            let new = || (index, BTreeSet::new(), Vec::new());
            let (_, tasks, keys) = wanted.entry(&spec.worker).or_insert_with(new);
            tasks.insert(&spec.task);
            keys.extend(spec.key.as_deref());
        }
        let leaving =
            &BTreeSet::from_iter(specs.iter().filter(|it| it.leave).map(|it| &*it.worker));
        let mut prepared = Vec::new();
        for (name, (index, tasks, keys)) in wanted {
            prepared.push(async move {
                let worker = self.find_worker(name).await.map_err(Error::at_index(index))?;
                self.freshen(worker, &Vec::from_iter(tasks))
                    .await
                    .map_err(Error::at_index(index))?;
                if leaving.contains(name) {
                    self.refuse_removed(worker).map_err(Error::at_index(index))?;
                }
                self.learn_keys(worker, &keys).await;
                self.learn_withdrawn(worker, &keys).await.map_err(Error::at_index(index))?;
                Ok((name.to_string(), worker))
            });
        }
        let workers = join_all(prepared).await.into_iter().collect::<Result<_>>()?;
        self.ask_other_workers(specs, &workers).await.map(|()| workers)
    }

    /// A cancelled request's refusal must not answer for a key that another machine has spent since.
    async fn learn_withdrawn(&self, worker: Address, keys: &[&str]) -> Result<()> {
        if keys.is_empty() {
            return Ok(());
        }
        let mut keys = Vec::from_iter(keys.iter().map(ToString::to_string));
        let withdrawn = self.look(move |transaction| {
            keys.iter().try_for_each(|key| transaction.recall_key(worker, key))?;
            let core = &transaction.state().core;
            keys.retain(|key| core.key_jobs(worker, key).withdrawn().next().is_some());
            Ok(keys)
        });
        join_all(withdrawn.await?.iter().map(|key| self.find_key(worker, key))).await;
        Ok(())
    }

    async fn draft(&self, worker: Address, spec: Spec, claim: &Arc<Claim>) -> Result<Draft> {
        let expected = spec.contents;
        let is_listed = self.state().core.lists(worker, &spec.task);
        if let Some(key) = spec.key.as_ref().filter(|_| !is_listed) {
            // It can only be a repeat or be refused, and the worker will say which.
            let _ = self.find_key(worker, key).await;
        }
        let Outline { mut draft, files, urls, out } = self.outline(worker, spec)?;
        draft.sources = self.named_sources((worker, draft.key.as_deref()), urls).await?;
        let mut contents = [Hash::default(); 2];
        if let Some(first) = files.values().next().cloned() {
            let (inputs, _) = self.scan(files, out).await?;
            let Packed { payload, plain } =
                match on_thread(|| (packing::inline(&inputs), inputs)).await {
                    (Ok(None), inputs) => self.seal(&draft, inputs, claim.clone()).await?,
                    (Ok(Some(packed)), _) => packed,
                    (Err(error), _) => return Err(error.into()),
                };
            contents = plain.unwrap_or([payload.content(); 2]);
            if expected.is_some_and(|it| it != contents[0]) {
                return Err(sealrun_archive::Error::Changed(first).into());
            }
            (draft.inputs, draft.plain_inputs) = (Some(payload), plain);
        }
        if let Some(name) = draft.intent {
            let intent =
                if expected.is_some() { name } else { self.intent(name, contents).await? };
            draft.intent = Some(intent);
        }
        self.keep_earlier_names(&mut draft).await?;
        if let Some(intent) = draft.intent {
            draft.intent = Some(self.intent_for_sources(intent, &draft).await?);
        }
        Ok(draft)
    }

    pub(super) fn outline(&self, worker: Address, spec: Spec) -> Result<Outline> {
        let Spec { task, mut params, dir, out, key, readers, ttl, again, leave, intent, .. } = spec;
        let (mut files, mut urls) = (BTreeMap::new(), Urls::new());
        let of_kind = |kind| self.state().core.params_of_kind(worker, &task, kind);
        for name in of_kind("int") {
            // A data frame turns a column of whole numbers into floats if it has a blank cell.
            let whole = params.get(&name).and_then(|value| value.strip_suffix(".0"));
            params.extend(whole.map(|whole| (name, whole.to_owned())));
        }
        let former = self.state().core.former_files(worker, &task, key.as_deref());
        self.check_lists(worker, &task, &params)?;
        let names = [of_kind("file"), former].concat();
        let items = names.iter().flat_map(|name| param::items(&params, name));
        for name in BTreeSet::from_iter(items.map(|it| it.0.clone())) {
            // An empty value leaves a parameter out.
            let Some(value) = params.get_mut(&name).filter(|value| !value.is_empty()) else {
                continue;
            };
            if let Some(url) = FileUrl::parse(value).transpose()? {
                *value = Source::value(&name, &url.path);
                urls.insert(name, url);
                continue;
            }
            let path = dir.as_deref().unwrap_or(Path::new("")).join(&*value);
            out.iter().try_for_each(|out| self.0.input_folders.add(&path, out))?;
            *value = Inputs::value(&name, &path);
            files.insert(name, path);
        }
        let lifetime_ms = ttl.map(|ttl| ttl.as_millis().try_into().unwrap_or(u64::MAX));
        let intent = intent.map(Hash);
        let draft = Draft {
            params,
            files: files.keys().chain(urls.keys()).cloned().collect(),
            key,
            readers,
            priority: spec.priority,
            lifetime_ms,
            again,
            leave,
            intent,
            wants_files: out.is_some(),
            spread: spec.spread,
            row: spec.row,
            sheet: spec.sheet,
            ..Draft::new(worker, Action::Run(task))
        };
        Ok(Outline { draft, files, urls, out })
    }

    /// Also returns the length of their archive. Folders that they link to are inputs too.
    async fn scan(
        &self,
        files: BTreeMap<String, PathBuf>,
        out: Option<PathBuf>,
    ) -> Result<(Inputs, u64)> {
        let shared = self.0.clone();
        on_thread(move || {
            let refuse_home =
                |path: &Path| super::input_folders::refuse_home(path, shared.home.dir());
            files.values().try_for_each(|path| refuse_home(path))?;
            let inputs = Inputs::scan(files)?;
            inputs.links().try_for_each(|link| refuse_home(&link))?;
            if let Some(out) = out {
                inputs.links().try_for_each(|link| shared.input_folders.add(&link, &out))?;
            }
            Ok(inputs.bytes().map(|bytes| (inputs, bytes))?)
        })
        .await
    }

    fn check_lists(&self, worker: Address, task: &str, params: &Params) -> Result<()> {
        let state = self.state();
        let task = state.core.book().worker(worker).and_then(|it| it.task(task));
        for info in task.iter().flat_map(|it| &it.params) {
            if param::items(params, &info.name).nth(1).is_none() {
                continue;
            } else if info.many.is_none() {
                return Err(Error::GivenTwice(info.name.clone()));
            } else if params.contains_key(&format!("{}.{MAX_SOURCES}", info.name)) {
                return Err(Error::TooManyFiles);
            }
        }
        Ok(())
    }

    /// Releases up to 0.6.0 kept a step's later jobs under intents that they derived from its sources.
    pub(super) async fn intent_for_sources(&self, intent: Hash, draft: &Draft) -> Result<Hash> {
        let Some(sources) = &draft.sources else { return Ok(intent) };
        let named = if source::are_many(sources) { JobId::short } else { |job| job };
        let ids = BTreeSet::from_iter(sources.iter().map(|it| named(it.job).0));
        let ids = Vec::from_iter(ids).concat();
        let derived = Hash::labelled("sealrun/1/client/intent/sources", &[&intent.0, &ids]);
        self.transact(move |transaction| {
            transaction.recall_tagged(derived)?;
            let state = transaction.state();
            let mut saved = state.core.book().tagged(derived);
            let is_held = saved.any(|(_, it)| !it.is_turned_away() || it.is_withdrawn());
            Ok(if is_held { derived } else { intent })
        })
        .await
    }

    /// The caller knows only the paths of the inputs, and other contents are other work. A home may
    /// hold the intent under the content with execute bits, and must then find it there.
    async fn intent(&self, name: Hash, contents: [Hash; 2]) -> Result<Hash> {
        let [bare, with_bits] =
            contents.map(|it| Hash::labelled("sealrun/1/client/intent", &[&name.0, &it.0]));
        if bare == with_bits {
            return Ok(bare);
        }
        self.transact(move |transaction| {
            transaction.recall_tagged(with_bits)?;
            let is_held = transaction.state().core.book().tagged(with_bits).next().is_some();
            Ok(if is_held { with_bits } else { bare })
        })
        .await
    }
}

fn save_waiting(transaction: &mut Transaction) -> Result<()> {
    let mut state = transaction.state();
    let count = state.submissions.len().min(MAX_SIGNED_BATCH);
    let group: Vec<_> = state.submissions.drain(..count).filter(|s| s.decision.claim()).collect();
    drop(state);
    // If they fail together, each is tried alone, so that an error reaches only its own caller.
    let all = || group.iter().flat_map(|each| each.drafts.clone()).collect();
    let together = (group.len() > 1).then(|| transaction.save(all()));
    let mut together = together.and_then(Result::ok).map(Vec::into_iter);
    for Submission { drafts, claim, reply, .. } in group {
        let jobs = match &mut together {
            Some(jobs) => Ok(jobs.take(drafts.len()).collect()),
            None => transaction.save(drafts),
        };
        spool::settle(&claim, transaction.state().core.book(), jobs.as_deref().unwrap_or_default());
        drop(claim);
        let _ = reply.send(jobs);
    }
    Ok(())
}
