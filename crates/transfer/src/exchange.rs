//! Shares one link among a client's transfers.

use super::{
    Task,
    download::Shared,
    now,
    side_links::{IDLE, SideLinks},
    wire::{Message, Ticket},
};
use sealrun_link::{Link, LinkConfig, LinkSender};
use sealrun_protocol::{
    Address, Envelope, Identity, Rng, codec,
    route::{Delivery, LinkCommand, LinkEvent, Route},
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
    by_transfer: HashMap<u64, mpsc::Sender<Arrival>>,
    was_up: bool,
    listener: Option<mpsc::Sender<LinkEvent>>,
    sides: SideLinks,
}

impl Exchange {
    pub fn new(identity: Arc<Identity>, connect: Connect) -> Self {
        let mailboxes = Mailboxes::default();
        let addressees = mailboxes.clone();
        let start = move || Running::start(connect, |link| route(link, addressees));
        let downloads = Arc::new(Shared::new(Rng::system()).into());
        let running = Arc::new(LazyLock::new(Box::new(start) as Box<_>));
        Self { identity, mailboxes, downloads, running }
    }

    /// The first call must be inside tokio.
    pub fn link(&self) -> &LinkSender {
        &self.running.link
    }

    /// Lets large downloads dial their sources' nodes, at any of these URLs.
    pub fn allow_side_links(&self, config: LinkConfig) {
        self.mailboxes.lock().sides.settings = Some((config, self.identity.clone()));
    }

    /// Sends a pull by the shortest way to its source.
    pub fn pull(&self, command: LinkCommand) {
        let side = match &command {
            LinkCommand::Send(datagram)
                if let [(Route::Service { address, .. }, _)] = datagram.to[..] =>
            {
                self.mailboxes.lock().sides.link_to(address, now()).cloned()
            }
            _ => None,
        };
        side.as_ref().unwrap_or(self.link()).send(command);
    }

    pub fn mailbox(&self) -> Mailbox {
        let (sender, arrivals) = mpsc::channel(QUEUED_ARRIVALS);
        let (transfer, mut addressees) = (Rng::system().u64(), self.mailboxes.lock());
        addressees.by_transfer.insert(transfer, sender);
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
            let _ = to.try_send(arrival);
        }
    }

    fn deliver(&self, delivery: Delivery) {
        let message = match Envelope::decode(&delivery.head) {
            Ok(Envelope::Bulk(bytes)) => codec::decode(&bytes),
            Ok(_) => return self.pass_on(LinkEvent::Delivery(delivery)),
            Err(error) => Err(error),
        };
        match message {
            Ok(Message::Piece(ticket, index)) => {
                self.answer(ticket, Arrival::Piece(ticket, index, delivery.data))
            }
            Ok(Message::Has(ticket, spans)) => self.answer(ticket, Arrival::Has(ticket, spans)),
            Ok(
                Message::Pull(_)
                | Message::Offer(_)
                | Message::Taken(_)
                | Message::Push(..)
                | Message::Supplied(_),
            ) => {}
            Err(error) => tracing::debug!(%error, "dropped a malformed bulk message"),
        }
    }

    fn pass_on(&self, event: LinkEvent) {
        let _ = self.listener.as_ref().map(|listener| listener.try_send(event));
    }

    fn tell_all(&self, arrival: Arrival) {
        self.by_transfer.values().for_each(|to| _ = to.try_send(arrival.clone()));
    }
}

async fn route(link: Link, mailboxes: Mailboxes) {
    let serve = |side, mirror| Task::spawn(route_side(side, mirror, mailboxes.clone()));
    loop {
        let event = link.recv().await;
        let mut addressees = mailboxes.lock();
        match event {
            LinkEvent::Delivery(delivery) => {
                if let Route::Back { node, .. } = delivery.from
                    && addressees.sides.note_piece(node, delivery.data.len())
                {
                    link.send(LinkCommand::ListMirrors);
                }
                addressees.deliver(delivery);
            }
            LinkEvent::Up => {
                addressees.was_up = true;
                addressees.tell_all(Arrival::Up);
                addressees.pass_on(event);
            }
            LinkEvent::Absent(address) => {
                addressees.tell_all(Arrival::Absent(Route::bulk(address)));
                addressees.pass_on(event);
            }
            LinkEvent::Node(node) => addressees.sides.own_node = Some(node),
            LinkEvent::Mirrors(mirrors) => addressees.sides.handle_mirrors(&mirrors, serve),
            _ => {}
        }
    }
}

/// While it is down, the main link takes its pulls again.
async fn route_side(link: Link, mirror: Address, mailboxes: Mailboxes) {
    loop {
        let event = tokio::time::timeout(IDLE / 4, link.recv()).await;
        let mut addressees = mailboxes.lock();
        match event {
            Ok(LinkEvent::Delivery(delivery)) => addressees.deliver(delivery),
            Ok(LinkEvent::Up) => addressees.sides.set_up(mirror, true),
            Ok(LinkEvent::Down(_)) => addressees.sides.set_up(mirror, false),
            _ => {}
        }
        addressees.sides.close_idle(now());
    }
}
