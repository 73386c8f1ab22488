//! Sends the rows that take files from other rows, each as soon as those have their receipts.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use futures_util::stream::{self, FuturesUnordered, LocalBoxStream};
use futures_util::{FutureExt, Stream, StreamExt, future::LocalBoxFuture};
use sealrun_client::{Client, Error};
use sealrun_protocol::JobId;
use tokio::{sync::Semaphore, task::JoinSet};

use super::send::{Sent, Upload};

/// Those that wait for the outbox together share a sync and a signature.
const SENDS_AT_ONCE: usize = 256;
/// Each has a sealed copy in the home until its receipt.
const UPLOADS_AT_ONCE: usize = 4;

/// A row, and the row that each of some parameters names.
pub type Taker = (Upload, Vec<(String, usize)>);

struct Takers<'a, S> {
    client: &'a Client,
    others: S,
    waiting: HashMap<usize, Taker>,
    /// For a row, those that name it.
    named_by: HashMap<usize, Vec<usize>>,
    receipts: FuturesUnordered<LocalBoxFuture<'a, (usize, JobId)>>,
    ready: VecDeque<Upload>,
    sends: JoinSet<Sent>,
    uploads: Arc<Semaphore>,
    failed: VecDeque<Sent>,
    leaves: bool,
}

/// Passes on `others`, the rows that are sent later for another reason, with these among them.
pub fn after_sources<'a>(
    client: &'a Client,
    sent: &[(usize, JobId)],
    others: impl Stream<Item = Sent> + Unpin + 'a,
    takers: Vec<Taker>,
) -> LocalBoxStream<'a, Sent> {
    let mut named_by = HashMap::<_, Vec<_>>::new();
    for (row, sources) in &takers {
        sources.iter().for_each(|(_, source)| named_by.entry(*source).or_default().push(row.index));
    }
    let leaves = takers.iter().any(|(row, _)| row.spec.leave);
    let waiting = takers.into_iter().map(|taker| (taker.0.index, taker)).collect();
    let (receipts, ready, sends, failed) = Default::default();
    let (others, uploads) = (others.fuse(), Semaphore::new(UPLOADS_AT_ONCE).into());
    let mut all = Takers {
        client,
        others,
        waiting,
        named_by,
        receipts,
        ready,
        sends,
        uploads,
        failed,
        leaves,
    };
    sent.iter().for_each(|&(index, id)| all.note(&(index, Ok(id))));
    stream::unfold(all, async |mut all| Some((all.next().await?, all))).fuse().boxed_local()
}

impl<S: Stream<Item = Sent> + Unpin> Takers<'_, S> {
    async fn next(&mut self) -> Option<Sent> {
        let sent = loop {
            if let Some(failed) = self.failed.pop_front() {
                break failed;
            }
            while self.sends.len() < SENDS_AT_ONCE
                && let Some(row) = self.ready.pop_front()
            {
                self.sends.spawn(send(self.client.clone(), row, self.uploads.clone()));
            }
            tokio::select! {
                biased;
                Some((source, id)) = self.receipts.next() => self.release(source, id),
                Some(sent) = self.sends.join_next() => break sent.expect("a submission does not panic"),
                Some(sent) = self.others.next() => break sent,
                else => return None,
            }
        };
        self.note(&sent);
        Some(sent)
    }

    fn note(&mut self, &(index, ref sent): &Sent) {
        match *sent {
            _ if !self.named_by.contains_key(&index) => {}
            // If that brings no receipt, its takers say so.
            Ok(id) => {
                let answer = handed_over(self.client.clone(), id, self.leaves);
                self.receipts.push(answer.map(move |()| (index, id)).boxed_local());
            }
            Err(_) => {
                for taker in self.named_by.remove(&index).unwrap_or_default() {
                    let (name, why) = ("another row".into(), "that was not sent either".into());
                    let error = self.waiting.remove(&taker).map(|_| Error::BadSource { name, why });
                    self.failed.extend(error.map(|error| (taker, Err(error))));
                }
            }
        }
    }

    fn release(&mut self, source: usize, id: JobId) {
        for taker in self.named_by.remove(&source).unwrap_or_default() {
            let Some((row, sources)) = self.waiting.get_mut(&taker) else { continue };
            for (param, _) in sources.extract_if(.., |(_, named)| *named == source) {
                row.spec.name_source(&param, id);
            }
            if sources.is_empty() {
                self.ready.extend(self.waiting.remove(&taker).map(|(row, _)| row));
            }
        }
    }
}

async fn send(
    client: Client,
    Upload { index, spec, bytes }: Upload,
    uploads: Arc<Semaphore>,
) -> Sent {
    let permit = uploads.acquire_many_owned((bytes > 0).into()).await;
    let (leaves, sent) = (spec.leave, client.submit(spec).await);
    if let (Ok(id), 1..) = (&sent, bytes) {
        tokio::spawn(handed_over(client, *id, leaves).map(|()| drop(permit)));
    }
    (index, sent)
}

/// The report follows the job too, and shows any error.
async fn handed_over(client: Client, id: JobId, leaves: bool) {
    let _ = if leaves { client.leave(id).await } else { client.accepted(id).await };
}
