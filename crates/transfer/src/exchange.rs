//! Shares one link among a client's transfers.

use super::{
    answer::Pulls,
    download::Shared,
    server::{Lookup, Server},
    wire::{Message, Ticket},
};
use sealrun_link::{Link, LinkSender};
use sealrun_protocol::{
    BlobId, Envelope, Identity, Rng, codec,
    route::{LinkEvent, Route},
};
use std::{
    collections::HashMap,
    sync::{Arc, LazyLock, Mutex, MutexGuard},
};
use tokio::{
    runtime,
    sync::{mpsc, oneshot},
};

pub use crate::download::Arrival;

/// A transfer that falls this far behind loses messages, rather than hold up the others.
const QUEUED_ARRIVALS: usize = 512;

/// The link opens when it is first used, and closes when the last clone is dropped.
#[derive(Clone)]
pub struct Exchange {
    pub identity: Arc<Identity>,
    mailboxes: Mailboxes,
    downloads: Arc<Mutex<Shared>>,
    running: Arc<LazyLock<Running, Box<dyn FnOnce() -> Running + Send>>>,
}

/// A link on a thread of its own, which ends when this is dropped.
pub struct Running {
    pub link: LinkSender,
    _stop: oneshot::Sender<()>,
}

/// Makes a party's link when it is first needed.
pub type Connect = Box<dyn FnOnce() -> Link + Send>;

/// One transfer's share of what arrives.
pub struct Mailbox {
    pub transfer: u64,
    pub arrivals: mpsc::Receiver<Arrival>,
    /// Whether the link had ever been up when this was made. If not, [`Arrival::Up`] follows.
    pub was_up: bool,
    mailboxes: Mailboxes,
}

#[derive(Clone, Default)]
struct Mailboxes(Arc<Mutex<Addressees>>);

#[derive(Default)]
struct Addressees {
    by_transfer: HashMap<u64, Addressee>,
    was_up: bool,
    listener: Option<mpsc::Sender<LinkEvent>>,
}

struct Addressee {
    blob: BlobId,
    sender: mpsc::Sender<Arrival>,
}

impl Exchange {
    /// Pulls are answered from `lookup`.
    pub fn new(identity: Arc<Identity>, connect: Connect, lookup: Lookup) -> Self {
        let mailboxes = Mailboxes::default();
        let addressees = mailboxes.clone();
        let start = move || Running::start(connect, |link| route(link, lookup, addressees));
        let downloads = Arc::new(Shared::new(Rng::system()).into());
        let running = Arc::new(LazyLock::new(Box::new(start) as Box<_>));
        Self { identity, mailboxes, downloads, running }
    }

    /// The first call must be inside tokio.
    pub fn link(&self) -> &LinkSender {
        &self.running.link
    }

    pub fn mailbox(&self, blob: BlobId) -> Mailbox {
        let (sender, arrivals) = mpsc::channel(QUEUED_ARRIVALS);
        let (transfer, mut addressees) = (Rng::system().u64(), self.mailboxes.lock());
        addressees.by_transfer.insert(transfer, Addressee { blob, sender });
        Mailbox { transfer, arrivals, was_up: addressees.was_up, mailboxes: self.mailboxes.clone() }
    }

    /// What the link says from now on that is not part of a pull. It takes the last listener's place.
    pub fn listen(&self) -> mpsc::Receiver<LinkEvent> {
        let ((sender, events), mut addressees) =
            (mpsc::channel(QUEUED_ARRIVALS), self.mailboxes.lock());
        addressees.listener = Some(sender);
        if addressees.was_up {
            addressees.pass_on(LinkEvent::Up);
        }
        events
    }

    pub fn downloads(&self) -> MutexGuard<'_, Shared> {
        self.downloads.lock().expect("no panic under this lock")
    }
}

impl Running {
    /// The link gets a thread to itself. Its bytes then never delay the caller's runtime, and pieces
    /// come from one of the allocator's arenas, rather than swelling one for each of its threads.
    pub fn start<F>(connect: Connect, route: impl FnOnce(Link) -> F) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (finished, until_finished) = oneshot::channel::<()>();
        // With no descriptors or threads to spare, sharing is better than failing.
        let runtime = own_thread(until_finished).unwrap_or_else(|_| runtime::Handle::current());
        let link = {
            let _inside = runtime.enter();
            connect()
        };
        let (sender, (stop, stopped)) = (link.sender(), oneshot::channel());
        let routing = route(link);
        runtime.spawn(async move {
            tokio::select! { () = routing => {} _ = stopped => {} }
            drop(finished);
        });
        Self { link: sender, _stop: stop }
    }
}

/// A runtime that runs until `end`. A thread of the pool for files would be missed there.
fn own_thread(end: oneshot::Receiver<()>) -> std::io::Result<runtime::Handle> {
    let (give, take) = std::sync::mpsc::channel::<runtime::Runtime>();
    let serve = move || take.recv().map(|own| own.block_on(end));
    std::thread::Builder::new().name("bulk".into()).spawn(serve)?;
    let own = runtime::Builder::new_current_thread().enable_all().build()?;
    let handle = own.handle().clone();
    give.send(own).expect("the thread waits for it");
    Ok(handle)
}

impl Drop for Mailbox {
    fn drop(&mut self) {
        self.mailboxes.lock().by_transfer.remove(&self.transfer);
    }
}

impl Mailboxes {
    fn lock(&self) -> MutexGuard<'_, Addressees> {
        self.0.lock().expect("no panic under this lock")
    }
}

impl Addressees {
    fn answer(&self, ticket: Ticket, arrival: Arrival) {
        if let Some(to) = self.by_transfer.get(&ticket.transfer) {
            let _ = to.sender.try_send(arrival);
        }
    }

    fn pass_on(&self, event: LinkEvent) {
        let _ = self.listener.as_ref().map(|listener| listener.try_send(event));
    }

    /// To each transfer of one blob, or of any.
    fn tell(&self, blob: Option<BlobId>, arrival: Arrival) {
        let chosen = self.by_transfer.values().filter(|to| blob.is_none_or(|blob| blob == to.blob));
        for to in chosen {
            let _ = to.sender.try_send(arrival.clone());
        }
    }
}

async fn route(link: Link, lookup: Lookup, mailboxes: Mailboxes) {
    let (server, mut pulls) = (Server::start(link.sender()), Pulls::default());
    loop {
        let delivery = match link.recv().await {
            LinkEvent::Delivery(delivery) => delivery,
            LinkEvent::Up => {
                let mut addressees = mailboxes.lock();
                addressees.was_up = true;
                addressees.tell(None, Arrival::Up);
                addressees.pass_on(LinkEvent::Up);
                continue;
            }
            LinkEvent::Absent(address) => {
                let addressees = mailboxes.lock();
                addressees.tell(None, Arrival::Absent(Route::bulk(address)));
                addressees.pass_on(LinkEvent::Absent(address));
                continue;
            }
            _ => continue,
        };
        let message = match Envelope::decode(&delivery.head) {
            Ok(Envelope::Bulk(bytes)) => codec::decode(&bytes),
            Ok(_) => {
                mailboxes.lock().pass_on(LinkEvent::Delivery(delivery));
                continue;
            }
            Err(error) => Err(error),
        };
        let (from, data) = (delivery.from, delivery.data);
        match message {
            Ok(Message::Pull(pull)) => {
                let Some(read) = pulls.admit(from, pull) else { continue };
                let (worker, blob) = (read.pull.worker, read.pull.blob);
                let blob = read.reader(worker).and_then(|it| lookup(worker, blob, it));
                server.send(read.answer(blob));
            }
            Ok(Message::Piece(ticket, index)) => {
                mailboxes.lock().answer(ticket, Arrival::Piece(ticket, index, data));
            }
            Ok(Message::Has(ticket, spans)) => {
                mailboxes.lock().answer(ticket, Arrival::Has(ticket, spans));
            }
            Ok(Message::Taken(blob)) => mailboxes.lock().tell(Some(blob), Arrival::Taken),
            Ok(Message::Offer(_) | Message::Push(..)) => {}
            Err(error) => tracing::debug!(%error, "dropped a malformed bulk message"),
        }
    }
}
