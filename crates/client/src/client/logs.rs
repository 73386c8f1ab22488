//! A task's standard output and error, while it runs and afterwards.

use super::{Client, State, updates::Goal};
use crate::{
    Error, Job, JobState, Result,
    last_lines::{Search, Start},
};
use futures_util::{StreamExt, stream::FuturesOrdered};
use sealrun_archive::Inline;
use sealrun_protocol::{
    JobId,
    job::Payload,
    limits::BATCH_BYTES,
    message::{ClientMessage, Stream, WorkerMessage},
};
use std::{io, time::Duration};
use tokio::time::{Instant, sleep};

const LOG_POLL: Duration = Duration::from_millis(200);
/// The parts of a live log that are asked for at once. Each has [`BATCH_BYTES`], but for the last.
const MAX_WINDOW: usize = 48;
/// Parts that take this much longer than the quickest one are only queueing, ahead of receipts.
const QUEUEING: Duration = Duration::from_millis(500);

/// Passes on each stream from where the last call left off.
struct Tail<F> {
    sink: F,
    next: [Start; 2],
}

impl Client {
    /// Passes on the job's output so far or, with `follow`, as it comes until the job is over.
    ///
    /// For a job that is over, that is its whole verified output, of any size. It sends no request.
    pub async fn logs(
        &self,
        id: JobId,
        follow: bool,
        sink: impl FnMut(Stream, &[u8]) -> io::Result<()> + Send,
    ) -> Result<()> {
        self.logs_from(id, Start::Offset(0), follow, sink).await
    }

    /// Like [`Client::logs`], but begins with the last `lines` of each stream, and fetches little else.
    pub async fn tail(
        &self,
        id: JobId,
        lines: u64,
        follow: bool,
        sink: impl FnMut(Stream, &[u8]) -> io::Result<()> + Send,
    ) -> Result<()> {
        self.logs_from(id, Start::LastLines(lines), follow, sink).await
    }

    async fn logs_from(
        &self,
        id: JobId,
        start: Start,
        follow: bool,
        sink: impl FnMut(Stream, &[u8]) -> io::Result<()> + Send,
    ) -> Result<()> {
        let mut tail = Tail { sink, next: [start; 2] };
        if let Some(bytes) = self.with_jobs(vec![id], move |state| small_result(state, id)).await? {
            return tail.pass_all(&bytes);
        }
        let mut job = self.job(id).await?;
        // The request may turn out to repeat another job, whose log is then the one to read.
        if job.state == JobState::Pending && !follow {
            job = self.patiently(job.worker_address, self.reach(id, Goal::Reply)).await??;
            if job.state == JobState::Pending {
                return Err(Error::Unsent(id));
            }
        }
        if !job.state.is_over() {
            job = tokio::select! {
                biased;
                job = self.reach(id, Goal::Observed) => job?,
                live = self.live_logs(id, follow, &mut tail) => return live,
            };
        }
        let result = match self.result(&job).await? {
            Some(Payload::Inline(bytes)) => return tail.pass_all(&bytes),
            Some(large) => self.package(id, large)?,
            None => return Ok(()),
        };
        let (starts, sources, mut failure) = (tail.next, self.sources(&job), None);
        let pass = |stream, offset, bytes: &[u8]| {
            tail.pass(stream, offset, bytes).map_err(|error| failure.insert(error).kind().into())
        };
        let outcome = self.0.transfers.streams(&result, &sources, starts, pass).await;
        match (failure, outcome) {
            (Some(failure), _) => Err(Error::Output(failure)),
            (None, Err(error)) => Err(self.why_unreadable(&job, error).await),
            (None, Ok(())) => Ok(()),
        }
    }

    async fn live_logs<F>(&self, id: JobId, follow: bool, tail: &mut Tail<F>) -> Result<()>
    where
        F: FnMut(Stream, &[u8]) -> io::Result<()>,
    {
        loop {
            let job = self.job(id).await?;
            for stream in [Stream::Stdout, Stream::Stderr] {
                self.read_to_end(&job, stream, follow, tail).await?;
            }
            if !follow {
                return Ok(());
            }
            sleep(LOG_POLL).await;
        }
    }

    /// Asks for one part, and for more at once while full ones come promptly.
    async fn read_to_end<F>(
        &self,
        job: &Job,
        stream: Stream,
        follow: bool,
        tail: &mut Tail<F>,
    ) -> Result<()>
    where
        F: FnMut(Stream, &[u8]) -> io::Result<()>,
    {
        let worker = job.worker_address;
        let read = |offset| async move {
            let asked_at = Instant::now();
            (
                self.query(worker, ClientMessage::Log(job.job, stream, offset)).await,
                asked_at.elapsed(),
            )
        };
        let mut next_offset = match tail.next[stream as usize] {
            Start::Offset(offset) => offset,
            start => self.find_start(job, stream, start, follow).await?,
        };
        tail.next[stream as usize] = Start::Offset(next_offset);
        let mut parts = FuturesOrdered::new();
        let (mut window, mut quickest) = (1, Duration::MAX);
        loop {
            while parts.len() < window {
                parts.push_back(read(next_offset));
                next_offset += BATCH_BYTES as u64;
            }
            let part = match follow {
                true => parts.next().await,
                false => self.patiently(worker, parts.next()).await?,
            };
            let Some((WorkerMessage::Log(_, _, offset, bytes), took)) = part else { return Ok(()) };
            tail.pass(stream, offset, &bytes).map_err(Error::Output)?;
            if bytes.len() < BATCH_BYTES {
                return Ok(());
            }
            quickest = quickest.min(took);
            window = if took < quickest + QUEUEING { window + 2 } else { window - 1 };
            window = window.clamp(1, MAX_WINDOW);
        }
    }

    /// A worker does not say how long a live log is, so its last part is found by bisection.
    async fn find_start(
        &self,
        job: &Job,
        stream: Stream,
        start: Start,
        follow: bool,
    ) -> Result<u64> {
        const PART: u64 = BATCH_BYTES as u64;
        let worker = job.worker_address;
        let read = |offset| async move {
            let part = self.query(worker, ClientMessage::Log(job.job, stream, offset));
            let part = if follow { part.await } else { self.patiently(worker, part).await? };
            Ok::<_, Error>(if let WorkerMessage::Log(.., bytes) = part {
                bytes
            } else {
                Vec::new()
            })
        };
        // The parts before `full` are full, and the one at `empty` was not there. It may be by now.
        let (mut full, mut empty) = (0u64, None);
        let (last, bytes) = loop {
            let number = empty.map_or(full * 4, |empty| full.midpoint(empty));
            let bytes = read(number * PART).await?;
            match bytes.len() as u64 {
                PART if empty != Some(number) => full = number + 1,
                0 if number > full => empty = Some(number),
                _ => break (number * PART, bytes),
            }
        };
        let mut search = Search::new(start, last + bytes.len() as u64);
        while let Some(span) = search.wanted(PART) {
            match span.start == last {
                true => search.take(span, &bytes),
                false => search.take(span.clone(), &read(span.start).await?),
            }
        }
        Ok(search.start)
    }
}

impl<F: FnMut(Stream, &[u8]) -> io::Result<()>> Tail<F> {
    fn pass_all(&mut self, archive: &[u8]) -> Result<()> {
        let all = Inline::read(archive)?;
        for (stream, bytes) in [(Stream::Stdout, all.stdout), (Stream::Stderr, all.stderr)] {
            let mut search = Search::new(self.next[stream as usize], bytes.len() as u64);
            search.wanted(u64::MAX).into_iter().for_each(|span| search.take(span, bytes));
            self.pass(stream, search.start, &bytes[search.start as usize..])
                .map_err(Error::Output)?;
        }
        Ok(())
    }

    /// `offset` is where the stream was to go on.
    fn pass(&mut self, stream: Stream, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.next[stream as usize] = Start::Offset(offset + bytes.len() as u64);
        if bytes.is_empty() { Ok(()) } else { (self.sink)(stream, bytes) }
    }
}

/// The usual case, which needs no view of the job.
fn small_result(state: &State, id: JobId) -> Option<Vec<u8>> {
    let entry = state.core.book().job(id)?;
    match entry.result().ok()?.filter(|_| entry.contradiction.is_none() && !entry.deleted)? {
        Payload::Inline(bytes) => Some(bytes),
        Payload::Blob(_) | Payload::Tree(_) => None,
    }
}
