//! The Rust client's methods, each as a [`Call`] or a [`Feed`].

use crate::call::{Call, Feed, Item, failure, lock, plain_failure};
use crate::sheet;
use futures_util::{StreamExt, TryStreamExt, stream};
use pyo3::{exceptions::PyValueError, prelude::*};
use sealrun_client::{self as rust, Error, Home, Proof, Result};
use sealrun_protocol::{JobId, message::Stream, param};
use sealrun_sheet::Rerun;
use serde::Serialize;
use serde_json::json;
use std::{
    collections::BTreeMap, env, io, mem, path::PathBuf, process, sync::Mutex, time::Duration,
};
use tokio::{
    runtime::{Builder, Handle, Runtime},
    task::block_in_place,
    time::timeout,
};

/// Submissions that are under way together share a sync.
const SINGLES_AT_ONCE: usize = 64;

/// Has a runtime of its own, so that a forked child can open a client although its parent had one.
#[pyclass(frozen)]
pub struct Client {
    open: Mutex<Option<(rust::Client, Runtime)>>,
    process: u32,
}

#[derive(FromPyObject)]
struct Spec(
    String,
    String,
    BTreeMap<String, Vec<String>>,
    Option<String>,
    Option<Duration>,
    bool,
    Option<Vec<String>>,
    bool,
    Option<String>,
    String,
);

/// Checks a proof offline, and returns the job as JSON.
#[pyfunction]
pub fn verify(py: Python<'_>, proof: &str, dir: Option<PathBuf>) -> PyResult<Item> {
    let proof: Proof =
        serde_json::from_str(proof).map_err(|e| failure(Error::BadProof(e.to_string())))?;
    py.detach(|| proof.verify(dir.as_deref())).map(|job| Item::json(&job)).map_err(failure)
}

/// Makes a home usable again, and refills it from its workers.
#[pyfunction]
pub fn repair(py: Python<'_>, home: Option<PathBuf>) -> PyResult<Item> {
    let home = home.map_or_else(Home::default_dir, Ok).map_err(failure)?;
    let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let work = async {
        let lost_bytes = rust::repair(&home)?;
        let client = rust::Client::open(&home).await?;
        let refill = client.refill().await;
        client.close().await?;
        Ok((lost_bytes, refill?))
    };
    let repaired = py.detach(|| runtime.block_on(work));
    runtime.shutdown_background();
    repaired.map(|it| Item::json(&it)).map_err(failure)
}

#[pymethods]
impl Client {
    #[new]
    fn new(py: Python<'_>, home: Option<PathBuf>) -> PyResult<Self> {
        let home = home.map_or_else(Home::default_dir, Ok).map_err(failure)?;
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let options = rust::Options { says_given: true, ..Default::default() };
        let open = || runtime.block_on(rust::Client::open_with(Home::open(&home)?, options));
        let client = py.detach(open).map_err(failure)?;
        Ok(Self { open: Mutex::new(Some((client, runtime))), process: process::id() })
    }

    fn address(&self) -> PyResult<String> {
        Ok(self.parts()?.0.address().to_string())
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        let Some((client, runtime)) = self.take() else { return Ok(()) };
        let closed = py.detach(|| {
            let closed = runtime.block_on(client.close());
            runtime.shutdown_background();
            closed
        });
        match closed {
            Err(error @ Error::Unsaved(_)) => {
                py.import("warnings")?.call_method1("warn", (error.to_string(),)).map(drop)
            }
            closed => closed.map_err(failure),
        }
    }

    fn add(&self, name: String, address: &str) -> PyResult<Call> {
        let address = address.parse().map_err(|e| PyValueError::new_err(format!("{e}")))?;
        self.call(|client| async move { client.add(&name, address).await })
    }

    fn workers(&self) -> PyResult<Call> {
        self.call(|client| async move { Ok(client.refresh_workers().await) })
    }

    fn worker(&self, worker: String) -> PyResult<Call> {
        self.call(|client| async move { client.worker(&worker).await })
    }

    /// Gives the job as it is at its receipt or, with `to_end`, at its end, or when time runs out.
    fn submit(
        &self,
        spec: Spec,
        to_end: bool,
        out: Option<PathBuf>,
        limit: Option<Duration>,
    ) -> PyResult<Call> {
        let spec = rust::Spec { out: out.clone(), ..spec.try_into()? };
        self.call_for(limit, |client| async move {
            let (leaves, id) = (spec.leave, client.submit(spec).await?);
            let goal = async {
                match (leaves, to_end) {
                    (true, true) => client.leave(id).await.map(drop)?,
                    (true, false) => return client.leave(id).await,
                    (false, false) => return client.accepted(id).await,
                    (false, true) => {}
                }
                end(&client, id, &out).await
            };
            reach_and_save(&client, id, goal, &out).await
        })
    }

    /// Gives the IDs, whether time ran out, and why not all were saved, if so.
    fn submit_many(&self, specs: Vec<Spec>, limit: Option<Duration>) -> PyResult<Call> {
        let specs = specs.into_iter().map(TryInto::try_into).collect::<PyResult<Vec<_>>>()?;
        self.call_for(limit, |client| async move { submit_all(&client, specs).await })
    }

    /// Gives each one's ID once it is saved, or the code and text of its own fault. Each comes with
    /// the folder that its paths start from.
    fn save_each(&self, specs: Vec<(Spec, PathBuf)>) -> PyResult<Call> {
        let convert = |(spec, dir): (Spec, PathBuf)| {
            Ok(rust::Spec { dir: Some(dir.join(".")), ..spec.try_into()? })
        };
        let specs = specs.into_iter().map(convert).collect::<PyResult<Vec<_>>>()?;
        self.call(|client| async move {
            match client.submit_many(specs.clone()).await {
                // Only these show that none was saved.
                Err(Error::Spec { .. } | Error::Plan(_)) => {}
                ids => return Ok(Vec::from_iter(ids?.into_iter().map(Ok))),
            }
            let each =
                stream::iter(specs).map(|spec| client.submit(spec)).buffered(SINGLES_AT_ONCE);
            Ok(each.map_err(|error| (error.code(), error.to_string())).collect().await)
        })
    }

    /// Gives the same once the jobs are over, or else the text of what stops the sheet.
    fn batch(
        &self,
        specs: Vec<Spec>,
        again: bool,
        resume: bool,
        retry_failed: bool,
        limit: Option<Duration>,
    ) -> PyResult<Call> {
        let specs =
            specs.into_iter().map(TryInto::try_into).collect::<PyResult<Vec<rust::Spec>>>()?;
        let rerun = match (again, resume) {
            (true, true) => return Err(PyValueError::new_err("say `again` or `resume`, not both")),
            (true, _) if retry_failed => {
                return Err(PyValueError::new_err("say `again` or `retry_failed`, not both"));
            }
            (true, _) => Rerun::Again,
            (_, true) => Rerun::Resume,
            _ => Rerun::Unspecified,
        };
        self.call_for(limit, |client| async move {
            let leaves = specs.iter().any(|spec| spec.leave);
            let (series, specs) = match sheet::begin(&client, specs, rerun, retry_failed).await? {
                Ok(begun) => begun,
                Err(why) => return Ok(json!(why)),
            };
            let sent = submit_or(&client, specs, || series.take_back_retries()).await;
            let (ids, mut is_late, unsaved) = sent?;
            if !leaves && !is_late && unsaved.is_none() {
                let ends = sheet::finish(&client, &series, &ids);
                is_late = within(client.time_left(), ends).await?.is_none();
            }
            Ok(json!((ids, is_late, unsaved)))
        })
    }

    fn status(&self, job: String) -> PyResult<Call> {
        self.call(|client| async move {
            let job = client.status(client.resolve(&job).await?).await;
            job.inspect(|job| client.given(job, rust::Given::End))
        })
    }

    /// Gives null if time runs out before the job is found.
    fn wait(&self, job: String, out: Option<PathBuf>, limit: Option<Duration>) -> PyResult<Call> {
        self.call_for(limit, |client| async move {
            let found = client.resolve_through_outage(&job).await;
            let Some(id) = in_time(&client, found)? else { return Ok(None) };
            reach_and_save(&client, id, end(&client, id, &out), &out).await.map(Some)
        })
    }

    fn cancel(&self, job: String, leave: bool, limit: Option<Duration>) -> PyResult<Call> {
        self.call_for(limit, |client| async move {
            let id = client.cancel(&job).await?;
            let job = reach(&client, id, client.cancelled(id, leave)).await;
            job.inspect(|job| client.given(job, rust::Given::Output))
        })
    }

    /// If time runs out, gives the jobs as they are.
    fn cancel_many(
        &self,
        jobs: Vec<String>,
        queued: bool,
        abandon: bool,
        leave: bool,
        limit: Option<Duration>,
    ) -> PyResult<Call> {
        let reach = match (queued, abandon) {
            (true, true) => {
                return Err(PyValueError::new_err("say `queued` or `abandon`, not both"));
            }
            (true, _) => rust::Reach::Queued,
            (_, true) => rust::Reach::Abandon,
            _ => rust::Reach::Running,
        };
        self.call_for(limit, |client| async move {
            let ids = client.cancel_many(jobs, reach).await?;
            within(client.time_left(), client.all_cancelled(&ids, leave)).await?;
            let jobs = client.confirmed_views(&ids).await?;
            jobs.iter().for_each(|job| client.given(job, rust::Given::Output));
            Ok(jobs)
        })
    }

    fn release(&self, job: String) -> PyResult<Call> {
        self.call(|client| async move { client.release(client.resolve(&job).await?).await })
    }

    fn delete(&self, job: String) -> PyResult<Call> {
        self.call(|client| async move { client.delete(client.resolve(&job).await?).await })
    }

    fn delete_many(&self, jobs: Vec<String>) -> PyResult<Call> {
        self.call(|client| async move { client.delete_many(jobs).await })
    }

    /// Python says this itself, since a call may be cancelled after its work here is done.
    fn collected(&self, job: &str) -> PyResult<()> {
        let job = job.parse().map_err(|e| PyValueError::new_err(format!("{e}")))?;
        // If the client has been closed, the worker only keeps the result for longer.
        self.parts().into_iter().for_each(|(client, _)| client.collected(job));
        Ok(())
    }

    /// Likewise, since a feed reads ahead.
    fn seen(&self, job: &str) -> PyResult<()> {
        let job = job.parse().map_err(|e| PyValueError::new_err(format!("{e}")))?;
        self.parts().into_iter().for_each(|(client, _)| client.seen(job));
        Ok(())
    }

    fn resume(&self) -> PyResult<Call> {
        self.call(|client| async move { client.resume().await })
    }

    fn jobs(&self, limit: usize) -> PyResult<Call> {
        self.call(|client| async move {
            let jobs = client.jobs(limit).await?;
            jobs.iter().for_each(|job| client.given(job, rust::Given::End));
            Ok(jobs)
        })
    }

    fn history(
        &self,
        worker: Option<String>,
        limit: usize,
        open: bool,
        shared: bool,
    ) -> PyResult<Call> {
        let filter = rust::Filter { shared, open };
        self.call(|client| async move {
            match worker {
                Some(worker) => Ok((client.history(&worker, filter, limit).await?, Vec::new())),
                None => client.history_everywhere(filter, limit).await,
            }
        })
    }

    fn proof(&self, job: String) -> PyResult<Call> {
        self.call(|client| async move { client.proof(client.resolve(&job).await?).await })
    }

    fn fetch(&self, job: String, dir: PathBuf, only: Option<Vec<String>>) -> PyResult<Call> {
        let parse = |text: String| {
            text.parse().map_err(|why| PyValueError::new_err(format!("{text:?}: {why}")))
        };
        let only =
            only.map(|all| all.into_iter().map(parse).collect::<PyResult<_>>()).transpose()?;
        self.call(|client| async move {
            let id = client.resolve_afresh(&job).await?;
            let saved = match only {
                Some(only) => client.fetch_only(id, &dir, only, drop).await?,
                None => {
                    let saved = client.fetch(id, &dir, drop).await?;
                    client.job(id).await.iter().for_each(|it| client.given(it, rust::Given::Files));
                    saved
                }
            };
            let renamed = saved.renamed.into_iter().map(|it| (it.path, it.saved_as));
            Ok((
                Vec::from_iter(saved.files.into_iter().map(|file| file.path.to_vec())),
                Vec::from_iter(renamed),
            ))
        })
    }

    /// Gives each job as it ends. If time runs out, the last item lists the rest.
    fn endings(&self, jobs: Vec<String>, limit: Option<Duration>) -> PyResult<Feed> {
        let (client, runtime) = self.parts()?;
        Ok(Feed::start(&runtime, |items| async move {
            let client = client.within(limit);
            read_home(&client).await?;
            let Some(ids) = in_time(&client, client.resolve_all(jobs.clone()).await)? else {
                let _ = items.send(Item::json(&json!({ "remaining": jobs }))).await;
                return Ok(());
            };
            let mut endings = client.endings(&ids).await?;
            // Several requests may lead to one job.
            let mut given = std::collections::HashSet::new();
            loop {
                let left = client.time_left();
                let (item, is_last) = match within(left, async { Ok(endings.next().await) }).await?
                {
                    Some(Some(Ok(job))) if !given.insert(job.job) => continue,
                    Some(Some(job)) => (Item::json(&job?), false),
                    Some(None) => return Ok(()),
                    None => (Item::json(&json!({ "remaining": endings.remaining() })), true),
                };
                if items.send(item).await.is_err() || is_last {
                    return Ok(());
                }
            }
        }))
    }

    fn logs(&self, job: String, follow: bool, tail: Option<u64>) -> PyResult<Feed> {
        let (client, runtime) = self.parts()?;
        Ok(Feed::start(&runtime, |items| async move {
            let sink = |stream, bytes: &[u8]| {
                let name = if stream == Stream::Stdout { "stdout" } else { "stderr" };
                let sent = block_in_place(|| items.blocking_send(Item::Log(name, bytes.into())));
                sent.map_err(|_| io::ErrorKind::BrokenPipe.into())
            };
            read_home(&client).await?;
            let id = client.resolve(&job).await?;
            match tail {
                Some(lines) => client.tail(id, lines, follow, sink).await,
                None => client.logs(id, follow, sink).await,
            }
        }))
    }
}

impl Client {
    fn call<T: Serialize, F>(&self, work: impl FnOnce(rust::Client) -> F) -> PyResult<Call>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.call_for(None, work)
    }

    /// The limit runs from now, for all the steps of the work.
    fn call_for<T: Serialize, F>(
        &self,
        limit: Option<Duration>,
        work: impl FnOnce(rust::Client) -> F,
    ) -> PyResult<Call>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (client, runtime) = self.parts()?;
        let client = client.within(limit);
        // A script may have thousands of calls under way, and each async block would double their size.
        let work = Box::pin(work(client.clone()));
        Ok(Call::start(&runtime, async move {
            read_home(&client).await?;
            Ok(vec![Item::json(&work.await?)])
        }))
    }

    fn parts(&self) -> PyResult<(rust::Client, Handle)> {
        if self.process != process::id() {
            return Err(plain_failure(
                "a client does not survive a fork; open one in this process",
            ));
        }
        let open = lock(&self.open);
        let (client, runtime) =
            open.as_ref().ok_or_else(|| plain_failure("the client is closed"))?;
        client.home().check_identity().map_err(failure)?;
        Ok((client.clone(), runtime.handle().clone()))
    }

    /// In a forked child the threads are gone and the files are the parent's, so nothing is touched.
    fn take(&self) -> Option<(rust::Client, Runtime)> {
        let open = lock(&self.open).take();
        if self.process != process::id() {
            mem::forget(open);
            return None;
        }
        open
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        if let Some((client, runtime)) = self.take() {
            let _ = runtime.block_on(client.close());
            runtime.shutdown_background();
        }
    }
}

impl TryFrom<Spec> for rust::Spec {
    type Error = PyErr;

    fn try_from(
        Spec(worker, task, params, key, ttl, again, readers, leave, replace, priority): Spec,
    ) -> PyResult<Self> {
        let readers = readers
            .map(|names| names.into_iter().map(rust::Reader::try_from).collect::<Result<_, _>>());
        let readers = readers.transpose().map_err(|why| PyValueError::new_err(why.to_string()))?;
        // The script may move on before its files are read. With the dot, `.` is named as on the command line.
        let dir = env::current_dir().ok().map(|dir| dir.join("."));
        let replace = replace.map(Into::into);
        Ok(Self {
            worker,
            task,
            params: params.iter().flat_map(|(name, all)| param::list(name, all.clone())).collect(),
            dir,
            key,
            readers,
            priority: priority.parse().map_err(PyValueError::new_err)?,
            ttl,
            again,
            replace,
            leave,
            ..Self::default()
        })
    }
}

/// See [`Client::submit_many`].
async fn submit_all(
    client: &rust::Client,
    specs: Vec<rust::Spec>,
) -> Result<(Vec<JobId>, bool, Option<String>)> {
    submit_or(client, specs, || ()).await
}

/// Likewise, and calls `undo` if none was saved.
async fn submit_or(
    client: &rust::Client,
    specs: Vec<rust::Spec>,
    undo: impl FnOnce(),
) -> Result<(Vec<JobId>, bool, Option<String>)> {
    let leaves = Vec::from_iter(specs.iter().map(|spec| spec.leave));
    let (leaves, ids, unsaved) = match client.submit_many(specs).await {
        Err(ref error @ Error::PartlySent { ref sent, .. }) => {
            let (leaves, ids) = sent.iter().map(|(at, id)| (leaves[*at], *id)).unzip();
            (leaves, ids, Some(error.to_string()))
        }
        ids => (leaves, ids.inspect_err(|_| undo())?, None),
    };
    let mut answered = 0;
    let receipts = async {
        let to_leave = ids.iter().zip(&leaves).filter(|(_, leaves)| **leaves);
        let to_leave = Vec::from_iter(to_leave.map(|(id, _)| *id));
        let mut left = client.leave_many(&to_leave).await?;
        while left.next().await.transpose()?.is_some() {}
        while let Some(id) = ids.get(answered) {
            // Their worker may be off, which is then why the others were not saved.
            if !leaves[answered] && unsaved.is_none() {
                client.accepted(*id).await?;
            }
            answered += 1;
        }
        Ok(())
    };
    within(client.time_left(), receipts).await?;
    let is_late = answered < ids.len() || unsaved.is_some() && client.is_late();
    Ok((ids, is_late, unsaved))
}

/// So that each call acts as a new command would. What a locked home means is for the call to say.
async fn read_home(client: &rust::Client) -> Result<()> {
    within(None, client.read_home()).await.map(drop)
}

/// `None` if time ran out before a worker had answered.
fn in_time<T>(client: &rust::Client, found: Result<T>) -> Result<Option<T>> {
    match found {
        Err(Error::Unreachable { .. }) if client.time_left().is_some() => Ok(None),
        found => found.map(Some),
    }
}

/// Running out of time is no error: it gives the job as it is.
async fn reach(
    client: &rust::Client,
    id: JobId,
    goal: impl Future<Output = Result<rust::Job>>,
) -> Result<rust::Job> {
    let job = match within(client.time_left(), goal).await? {
        Some(job) => Ok(job),
        None => {
            async {
                client.last_look(&[id]).await?;
                client.job(id).await
            }
            .await
        }
    };
    job.map_err(|error| if matches!(error, Error::Locked(_)) { Error::NotOver(id) } else { error })
}

/// A result that is to be saved is described from its files.
async fn end(client: &rust::Client, id: JobId, out: &Option<PathBuf>) -> Result<rust::Job> {
    if out.is_some() { client.outcome(id).await } else { client.wait(id).await }
}

/// The time limit does not cover the saving, so a job that is over always comes with its files.
async fn reach_and_save(
    client: &rust::Client,
    id: JobId,
    goal: impl Future<Output = Result<rust::Job>>,
    out: &Option<PathBuf>,
) -> Result<rust::Job> {
    let _head_start = out.as_ref().map(|dir| client.head_start(id, dir));
    let mut job = reach(client, id, goal).await?;
    if let Some(dir) = out.as_ref().filter(|_| job.has_something_to_save()) {
        job.show_saved(&client.fetch(id, dir, drop).await?);
        client.given(&job, rust::Given::Files);
        job.expires_at = None;
    }
    Ok(job)
}

/// `None` if time runs out, here or in a wait for a locked home.
async fn within<T>(
    limit: Option<Duration>,
    work: impl Future<Output = Result<T>>,
) -> Result<Option<T>> {
    let ended = timeout(limit.unwrap_or(Duration::MAX), work).await.ok();
    ended.filter(|result| !matches!(result, Err(Error::Locked(_)))).transpose()
}
