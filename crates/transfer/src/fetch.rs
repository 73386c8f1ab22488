//! Runs a [`Download`] on a link, and hands what comes to a sink.

use crate::{
    download::{Arrival, Download},
    exchange::{Exchange, Mailbox},
    inbox::Inbox,
    now,
    pieces::{Piece, Pieces},
    sequence::Sequence,
    sleep_until,
    wire::Pass,
};
use futures_util::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use sealrun_archive::Error;
use sealrun_protocol::{Address, Identity};
use sealrun_storage::on_disk;
use std::{pin::pin, sync::Arc, time::Duration};

const KEYS_TURN: Duration = Duration::from_secs(3);
/// A download that gets nothing for this long looks for other sources.
const STANDSTILL: Duration = Duration::from_secs(1);

/// Checks and stores pieces, which are in order. Returns the indexes of those that were bad.
pub type Sink = Arc<dyn Fn(&[Piece]) -> Result<Vec<u32>, Error> + Send + Sync>;

/// Gives the mirrors that a worker has now, as far as they can be found.
pub type Locate = Arc<dyn Fn(Address) -> BoxFuture<'static, Vec<Address>> + Send + Sync>;

/// One payload's transfer. What it learns about its sources lasts from one `run` to the next.
pub struct Fetch {
    /// Bytes of pieces that have arrived, repeats included.
    pub received: u64,
    /// Whether to fail with [`Error::Nowhere`], and not wait for a source to get what all lack.
    pub gives_up: bool,
    /// Where to look before pulling.
    pub inbox: Option<Inbox>,
    /// The next run takes these without pulling them, if it wants them.
    pub at_hand: Vec<Piece>,
    pub locate: Option<Locate>,
    /// Earlier keys by which the sources may know the reader. All take turns until a piece comes.
    pub former_keys: Vec<Arc<Identity>>,
    worker: Address,
    exchange: Exchange,
    mailbox: Mailbox,
    download: Download,
}

impl Fetch {
    pub fn new(exchange: &Exchange, worker: Address, sequence: Arc<Sequence>) -> Self {
        let mailbox = exchange.mailbox();
        let pass = Pass::new(&exchange.identity, sequence.root());
        Self {
            received: 0,
            gives_up: false,
            inbox: None,
            at_hand: Vec::new(),
            locate: None,
            former_keys: Vec::new(),
            worker,
            exchange: exchange.clone(),
            download: Download::with_pass(pass, worker, sequence, mailbox.transfer),
            mailbox,
        }
    }

    pub fn add_source(&mut self, address: Address, reserve: bool) {
        self.download.add_source(address, reserve, now());
    }

    /// The sources are still being filled.
    pub fn expect_growth(&mut self) {
        self.download.expect_growth();
    }

    /// Returns once `sink` has taken all of `wanted`, or fails. After each batch with a good piece,
    /// `progress` gets the bytes of plaintext stored, and [`Self::received`]. It also hears of each
    /// of the few pushes that are waited for.
    pub async fn run(
        &mut self,
        wanted: &Pieces,
        sink: Sink,
        mut progress: impl FnMut(u64, u64),
    ) -> Result<(), Error> {
        let (mut at_hand, mut lacking) = (std::mem::take(&mut self.at_hand), wanted.clone());
        at_hand.retain(|piece| wanted.contains(&piece.0));
        at_hand.iter().for_each(|&(index, _)| lacking.remove(index..index + 1));
        if let Some(inbox) = &self.inbox {
            let on_push = || progress(0, self.received);
            at_hand.extend(inbox.get(self.download.blob, &lacking, on_push).await);
        }
        self.rest();
        self.download.want(wanted.clone(), at_hand);
        let mut batches = FuturesUnordered::new();
        let (mut lookout, mut received) = (pin!(self.look_out(false)), self.received);
        let mut keys =
            self.former_keys.clone().into_iter().chain([self.exchange.identity.clone()]).cycle();
        let mut next_key_at = (!self.former_keys.is_empty()).then(|| now() + KEYS_TURN);
        while !self.download.is_done() {
            while let Some(batch) = self.download.poll_batch() {
                let sink = sink.clone();
                batches.push(on_disk(move || (sink(&batch.pieces), batch)));
            }
            if self.gives_up && self.download.is_hopeless() {
                return Err(Error::Nowhere);
            }
            let asked_at = now();
            self.ask(asked_at);
            tokio::select! {
                biased;
                Some((bad, batch)) = batches.next() => {
                    // A lying source can send bad pieces for ever.
                    if let stored @ 1.. = self.download.handle_stored(batch, &bad?, now()) {
                        progress(stored, self.received);
                    }
                }
                Some(arrival) = self.mailbox.arrivals.recv() => self.handle(arrival),
                () = sleep_until(self.download.poll_timeout(asked_at)) => {}
                () = sleep_until(next_key_at), if self.download.received == 0 => {
                    self.download.ask_as(&keys.next().expect("it has the present key"));
                    self.handle(Arrival::Up);
                    next_key_at = Some(now() + KEYS_TURN);
                }
                found = &mut lookout => {
                    let is_still = std::mem::replace(&mut received, self.received) == self.received;
                    lookout.set(self.look_out(is_still && found.is_none()));
                    found.into_iter().flatten().for_each(|mirror| self.add_source(mirror, false));
                }
            }
            // Nothing may be called lost while it waits here.
            while let Ok(arrival) = self.mailbox.arrivals.try_recv() {
                self.handle(arrival);
            }
        }
        self.rest();
        Ok(())
    }

    /// Looks for sources if the download `is_still`, and otherwise pauses.
    fn look_out(&self, is_still: bool) -> impl Future<Output = Option<Vec<Address>>> + use<> {
        let search = self.locate.as_ref().filter(|_| is_still).map(|locate| locate(self.worker));
        let pause_until = self.locate.as_ref().map(|_| now() + STANDSTILL);
        async move {
            if let Some(search) = search {
                return Some(search.await);
            }
            sleep_until(pause_until).await;
            None
        }
    }

    fn ask(&mut self, now: Duration) {
        if self.download.needs_link() {
            self.exchange.link();
            if self.mailbox.was_up {
                let commands = self.download.poll_commands(&mut self.exchange.downloads(), now);
                commands.into_iter().for_each(|command| self.exchange.pull(command));
            }
        }
    }

    fn handle(&mut self, arrival: Arrival) {
        self.mailbox.was_up |= matches!(arrival, Arrival::Up);
        self.download.handle(arrival, &mut self.exchange.downloads(), now());
        self.received = self.download.received;
    }

    fn rest(&mut self) {
        self.download.rest(&mut self.exchange.downloads());
    }
}

impl Drop for Fetch {
    fn drop(&mut self) {
        self.rest();
    }
}
