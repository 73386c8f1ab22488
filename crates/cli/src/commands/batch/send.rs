//! Sends the rows that cannot go at once: those that take files from other rows, which wait for
//! their receipts, and those with large inputs, which go a window at a time for each worker.
//!
//! So uploads finish in turn, each request is signed only when its upload can begin, and the home
//! holds few sealed copies at once.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::{Duration, Instant};

use futures_util::future::LocalBoxFuture;
use futures_util::stream::{self, FuturesUnordered, LocalBoxStream};
use futures_util::{FutureExt, StreamExt};
use sealrun_client::{
    Client, Error, Rehearsal, Spec,
    core::{MAX_HELD_BYTES, NotLeft},
};
use sealrun_protocol::JobId;
use tokio::task::JoinSet;

/// The window stays in this range. No row is begun while it is full, so a larger row goes alone.
const WINDOW_BYTES: [u64; 2] = [2 << 20, 64 << 20];
/// Rows that take longer than this to get their receipts are only in each other's way.
const PROMPT: Duration = Duration::from_secs(2);
/// A worker takes 128 uploads from a user at once, and other commands may want some.
const WINDOW_ROWS: usize = 112;
/// Each holds files open.
const SEALS_AT_ONCE: usize = 8;
/// Rows with no upload that wait for the outbox together share a sync and a signature.
const SENDS_AT_ONCE: usize = 256;
/// Inputs that travel in their requests are in memory, several times over, until those are saved.
pub const INLINE_BYTES_AT_ONCE: u64 = 2 << 20;

pub struct Row {
    /// Among the sheet's jobs.
    pub index: usize,
    pub spec: Spec,
    pub needs: Rehearsal,
}

/// A row's index, and its job or why it has none.
pub type Sent = (usize, Result<JobId, Error>);

/// The worker, and the bytes that it is to be sent.
type Upload = Option<(String, u64)>;

struct Receipt {
    index: usize,
    id: JobId,
    upload: Upload,
    took: Duration,
    /// Why there is none after all.
    error: Option<Error>,
}

struct Sender<'a> {
    client: &'a Client,
    /// A row that is left on the mirrors needs no receipt.
    leaves: bool,
    /// Rows whose sources have no receipts yet.
    takers: HashMap<usize, Row>,
    /// For a row, those that name it.
    named_by: HashMap<usize, Vec<usize>>,
    /// One for each worker's uploads, and one for the rows that have none.
    queues: BTreeMap<Option<String>, Queue>,
    /// They are tasks, so that none holds the outbox while the report is busy elsewhere.
    sends: JoinSet<(Sent, Upload)>,
    receipts: FuturesUnordered<LocalBoxFuture<'a, Receipt>>,
    failed: VecDeque<Sent>,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Row>,
    sending: usize,
    /// The uploads that have been begun, and have no receipt.
    rows: usize,
    bytes: u64,
    /// How far the window has opened beyond its least.
    extra_bytes: u64,
    /// Further rows would only fill the home with their sealed inputs.
    refusal: Option<NotLeft>,
}

/// `sent` are the sheet's other rows.
pub fn in_turn<'a>(
    client: &'a Client,
    sent: &[(usize, JobId)],
    rows: Vec<Row>,
) -> LocalBoxStream<'a, Sent> {
    let leaves = rows.iter().any(|row| row.spec.leave);
    let (takers, named_by, queues, sends, receipts, failed) = Default::default();
    let mut sender = Sender { client, leaves, takers, named_by, queues, sends, receipts, failed };
    for row in rows {
        for (_, source) in &row.needs.sources {
            sender.named_by.entry(*source).or_default().push(row.index);
        }
        sender.add(row);
    }
    sent.iter().for_each(|&(index, id)| sender.await_receipt(index, id, None));
    stream::unfold(sender, async |mut it| Some((it.next().await?, it))).fuse().boxed_local()
}

impl Sender<'_> {
    async fn next(&mut self) -> Option<Sent> {
        loop {
            self.begin_rows();
            if let Some(failed) = self.failed.pop_front() {
                self.fail_takers(failed.0);
                return Some(failed);
            }
            tokio::select! {
                biased;
                Some(Receipt { index, id, upload, took, error }) = self.receipts.next() => {
                    self.queue(&upload).end_upload(&upload, Some(took), error.as_ref());
                    // If it has no receipt after all, its takers say so.
                    self.release_takers(index, id);
                }
                Some(ended) = self.sends.join_next() => {
                    let (sent, upload) = ended.expect("a submission does not panic");
                    self.queue(&upload).sending -= 1;
                    if let (index, Ok(id)) = sent {
                        self.await_receipt(index, id, upload);
                        return Some(sent);
                    }
                    self.queue(&upload).end_upload(&upload, None, None);
                    self.failed.push_back(sent);
                }
                else => return None,
            }
        }
    }

    fn add(&mut self, row: Row) {
        if row.needs.sources.is_empty() {
            self.queue(&row.upload()).waiting.push_back(row);
        } else {
            self.takers.insert(row.index, row);
        }
    }

    fn queue(&mut self, upload: &Upload) -> &mut Queue {
        self.queues.entry(upload.as_ref().map(|(worker, _)| worker.clone())).or_default()
    }

    fn begin_rows(&mut self) {
        for queue in self.queues.values_mut() {
            if let Some(why) = queue.refusal {
                let refused = queue.waiting.drain(..);
                self.failed.extend(refused.map(|row| (row.index, Err(Error::EarlierNotLeft(why)))));
            }
            while queue.rows < WINDOW_ROWS
                && queue.bytes < queue.window_bytes()
                && let Some(row) = queue.waiting.pop_front_if(|row| queue.sending < row.at_once())
            {
                let (client, upload) = (self.client.clone(), row.upload());
                queue.sending += 1;
                queue.rows += usize::from(upload.is_some());
                queue.bytes += row.needs.upload_bytes;
                self.sends
                    .spawn(async move { ((row.index, client.submit(row.spec).await), upload) });
            }
        }
    }

    /// The report follows the job too, and shows any error.
    fn await_receipt(&mut self, index: usize, id: JobId, upload: Upload) {
        if upload.is_some() || self.named_by.contains_key(&index) {
            let (client, leaves, began) = (self.client, self.leaves, Instant::now());
            let receipt = async move {
                if leaves { client.leave(id).await } else { client.accepted(id).await }
            };
            self.receipts.push(
                receipt
                    .map(move |job| Receipt {
                        index,
                        id,
                        upload,
                        took: began.elapsed(),
                        error: job.err(),
                    })
                    .boxed_local(),
            );
        }
    }

    fn release_takers(&mut self, source: usize, id: JobId) {
        for taker in self.named_by.remove(&source).unwrap_or_default() {
            let Some(mut row) = self.takers.remove(&taker) else { continue };
            for (param, _) in row.needs.sources.extract_if(.., |(_, named)| *named == source) {
                row.spec.name_source(&param, id);
            }
            self.add(row);
        }
    }

    fn fail_takers(&mut self, source: usize) {
        for taker in self.named_by.remove(&source).unwrap_or_default() {
            if self.takers.remove(&taker).is_some() {
                let (name, why) = ("another row".into(), "that was not sent either".into());
                self.failed.push_back((taker, Err(Error::BadSource { name, why })));
            }
        }
    }
}

impl Queue {
    fn window_bytes(&self) -> u64 {
        WINDOW_BYTES[0] + self.extra_bytes
    }

    /// `took` is the wait for its receipt, if it was sent.
    fn end_upload(&mut self, upload: &Upload, took: Option<Duration>, error: Option<&Error>) {
        let &Some((_, bytes)) = upload else { return };
        (self.rows, self.bytes) = (self.rows - 1, self.bytes - bytes);
        let window = match took {
            None => self.window_bytes(),
            Some(took) if took < PROMPT / 2 => self.window_bytes() + 2 * bytes,
            Some(took) if took < PROMPT => self.window_bytes() + bytes,
            Some(_) => self.window_bytes() / 2,
        };
        self.extra_bytes = window.clamp(WINDOW_BYTES[0], WINDOW_BYTES[1]) - WINDOW_BYTES[0];
        if let Some(&Error::NotLeft(
            _,
            why @ (NotLeft::Full(_)
            | NotLeft::NotListed
            | NotLeft::OtherEpoch
            | NotLeft::OtherGrant),
        )) = error
        {
            self.refusal = Some(why);
        }
    }
}

impl Row {
    /// How many such rows may be on their way into the outbox.
    fn at_once(&self) -> usize {
        let bytes = self.needs.upload_bytes + self.needs.inline_bytes;
        if bytes > MAX_HELD_BYTES as u64 { SEALS_AT_ONCE } else { SENDS_AT_ONCE }
    }

    fn upload(&self) -> Upload {
        (self.needs.upload_bytes > 0).then(|| (self.spec.worker.clone(), self.needs.upload_bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_opens_on_a_fast_line_and_closes_on_a_slow_one() {
        let mut queue = Queue { rows: 20, bytes: 200 << 20, ..Queue::default() };
        for (took, allowed) in [(PROMPT / 2, WINDOW_BYTES[1]), (PROMPT * 2, WINDOW_BYTES[0])] {
            (0..10).for_each(|_| queue.end_upload(&Some(("w".into(), 10 << 20)), Some(took), None));
            assert_eq!(queue.window_bytes(), allowed);
        }
        assert_eq!((queue.rows, queue.bytes), (0, 0));
    }
}
