//! Sends the rows that have large inputs, a window of bytes at a time for each worker.
//!
//! So they finish in turn, each request is signed only when its upload can begin, and the home
//! holds few sealed copies at once.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use futures_util::future::LocalBoxFuture;
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{FutureExt, Stream, StreamExt};
use sealrun_client::{Client, Error, Spec, core::NotLeft};
use sealrun_protocol::JobId;
use tokio::task::JoinSet;

/// The window stays in this range. No row is begun while it is full, so a larger row goes alone.
const WINDOW_BYTES: [u64; 2] = [2 << 20, 64 << 20];
/// A worker takes 128 uploads from a user at once, and other commands may want some.
const WINDOW_ROWS: usize = 112;
/// Sealing a small row is mostly waiting for syncs, which the disk can share.
const SEALS_AT_ONCE: usize = 8;
/// Rows that take longer than this to get their receipts are only in each other's way.
const PROMPT: Duration = Duration::from_secs(2);

pub struct Upload {
    /// Among the sheet's jobs.
    pub index: usize,
    pub spec: Spec,
    pub bytes: u64,
}

/// A row's index, and its job or why it has none.
pub type Sent = (usize, Result<JobId, Error>);

struct WorkerQueue<'a> {
    client: &'a Client,
    waiting: VecDeque<Upload>,
    /// Each also gives its row's bytes. They are tasks, so that none holds the outbox while the
    /// report is busy elsewhere.
    seals: JoinSet<(Sent, u64)>,
    /// Each gives its row's bytes, how long they took, and any error.
    receipts: FuturesUnordered<LocalBoxFuture<'a, (u64, Duration, Option<Error>)>>,
    window: Window,
    /// A row that is left on the mirrors needs no receipt.
    leaves: bool,
    /// Further rows would only fill the home with their sealed inputs.
    refusal: Option<NotLeft>,
}

/// Counts the bytes that await their receipts.
struct Window {
    allowed: u64,
    under_way: u64,
}

pub fn in_turn(client: &Client, uploads: Vec<Upload>) -> impl Stream<Item = Sent> + Unpin {
    let mut queues = BTreeMap::<_, VecDeque<_>>::new();
    for upload in uploads {
        queues.entry(upload.spec.worker.clone()).or_default().push_back(upload);
    }
    stream::select_all(queues.into_values().map(|waiting| {
        let window = Window { allowed: WINDOW_BYTES[0], under_way: 0 };
        let (seals, receipts) = Default::default();
        let leaves = waiting.iter().all(|upload| upload.spec.leave);
        let queue = WorkerQueue { client, waiting, seals, receipts, window, leaves, refusal: None };
        Box::pin(stream::unfold(queue, async |mut queue| Some((queue.send_next().await?, queue))))
    }))
}

impl WorkerQueue<'_> {
    async fn send_next(&mut self) -> Option<Sent> {
        loop {
            if let Some(why) = self.refusal
                && let Some(Upload { index, .. }) = self.waiting.pop_front()
            {
                return Some((index, Err(Error::EarlierNotLeft(why))));
            }
            self.begin_rows();
            if self.seals.is_empty() && self.waiting.is_empty() {
                return None;
            }
            tokio::select! {
                biased;
                Some((bytes, took, error)) = self.receipts.next() => {
                    self.window.release(bytes, took);
                    if let Some(Error::NotLeft(_, why @ (NotLeft::Full(_) | NotLeft::NotListed))) = error {
                        self.refusal = Some(why);
                    }
                }
                Some(sealed) = self.seals.join_next() => {
                    let (sent, bytes) = sealed.expect("a submission does not panic");
                    match sent.1 {
                        Ok(id) => self.await_receipt(id, bytes),
                        Err(_) => self.window.under_way -= bytes,
                    }
                    return Some(sent);
                }
            }
        }
    }

    fn begin_rows(&mut self) {
        while !self.window.is_full()
            && self.seals.len() < SEALS_AT_ONCE
            && self.seals.len() + self.receipts.len() < WINDOW_ROWS
            && let Some(Upload { index, spec, bytes }) = self.waiting.pop_front()
        {
            self.window.under_way += bytes;
            let client = self.client.clone();
            self.seals.spawn(async move { ((index, client.submit(spec).await), bytes) });
        }
    }

    /// The report follows the job too, and shows any error.
    fn await_receipt(&mut self, id: JobId, bytes: u64) {
        let began = Instant::now();
        let (client, leaves) = (self.client, self.leaves);
        let receipt =
            async move { if leaves { client.leave(id).await } else { client.accepted(id).await } };
        let receipt = receipt.map(move |job| (bytes, began.elapsed(), job.err()));
        self.receipts.push(receipt.boxed_local());
    }
}

impl Window {
    fn is_full(&self) -> bool {
        self.under_way >= self.allowed
    }

    fn release(&mut self, bytes: u64, took: Duration) {
        let allowed = match took {
            took if took < PROMPT / 2 => self.allowed + 2 * bytes,
            took if took < PROMPT => self.allowed + bytes,
            _ => self.allowed / 2,
        };
        self.allowed = allowed.clamp(WINDOW_BYTES[0], WINDOW_BYTES[1]);
        self.under_way -= bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_opens_on_a_fast_line_and_closes_on_a_slow_one() {
        let mut window = Window { allowed: WINDOW_BYTES[0], under_way: 200 << 20 };
        for (took, allowed) in [(PROMPT / 2, WINDOW_BYTES[1]), (PROMPT * 2, WINDOW_BYTES[0])] {
            assert!(window.is_full());
            (0..10).for_each(|_| window.release(10 << 20, took));
            assert_eq!(window.allowed, allowed);
        }
        assert!(!window.is_full());
    }
}
