//! The handle through which a party sends commands and receives events.

use crate::{
    LinkConfig, driver::Driver, frame, line::Credentials, partner::Partner, pipe::Pipe,
    socket::Socket, uplink::Uplink,
};
use sealrun_protocol::{
    Address, Envelope, Identity, Rng,
    route::{Datagram, Lane, LinkCommand, LinkEvent},
};
use std::{
    future::poll_fn,
    sync::{Arc, Mutex, PoisonError},
    task::{Context, Poll},
};
use tokio::sync::Notify;

/// Commands beyond this are dropped, as the network might drop them.
const COMMAND_BYTES: usize = 32 << 20;
/// A sender that can wait does so here, which leaves room for those that cannot.
const PATIENT_COMMAND_BYTES: usize = 2 << 20;
/// Beyond this the link stops reading, and the relay's queues take over.
const EVENT_BYTES: usize = 4 << 20;

/// A logged-in connection to one of the relay's nodes, replaced whenever it fails.
///
/// Nothing is sent twice. Commands given while the link is down wait only for the dial in progress,
/// so send what matters again on [`LinkEvent::Up`]. Dropping the link ends it.
pub struct Link {
    sender: LinkSender,
}

/// Sends through a [`Link`] from any task or thread.
#[derive(Clone)]
pub struct LinkSender(Arc<Shared>);

/// The relay's side of a [`Link`].
pub struct FarEnd(Arc<Shared>);

struct Shared {
    commands: Pipe<LinkCommand>,
    events: Pipe<LinkEvent>,
    retry: Notify,
    /// A worker to follow, which the driver has yet to hear of.
    followed: Mutex<Option<Address>>,
}

impl Link {
    /// Returns at once and connects in the background, so it must be called inside tokio.
    ///
    /// With `serve`, the link receives what is sent to the identity's address on that lane.
    /// `lane` is the kind of traffic that it carries.
    pub fn connect(
        config: LinkConfig,
        identity: Arc<Identity>,
        serve: Option<Lane>,
        lane: Lane,
    ) -> Self {
        Self::spawn(config, identity, serve, lane, None, false)
    }

    /// A link that serves nothing, for a program whose user is waiting. Its first commands leave up
    /// to two round trips sooner, but its first `Up` comes before the node has accepted the login.
    /// A refusal then follows as `Down`.
    pub fn connect_early(config: LinkConfig, identity: Arc<Identity>, lane: Lane) -> Self {
        Self::spawn(config, identity, None, lane, None, true)
    }

    /// A worker's two control links: one that serves its requests, and one for its mirrors. They
    /// keep to different nodes, so that each hears when the other's has frozen.
    pub fn connect_pair(config: LinkConfig, identity: Arc<Identity>) -> (Self, Self) {
        let spawn = |serve, partner| {
            Self::spawn(
                config.clone(),
                identity.clone(),
                serve,
                Lane::Control,
                Some(partner),
                false,
            )
        };
        let [first, second] = Partner::pair();
        (spawn(Some(Lane::Control), first), spawn(None, second))
    }

    /// A link with no socket, whose other end is in this process.
    pub fn pair() -> (Self, FarEnd) {
        let (retry, followed) = Default::default();
        let shared =
            Arc::new(Shared { commands: Pipe::new(), events: Pipe::new(), retry, followed });
        (Self { sender: LinkSender(shared.clone()) }, FarEnd(shared))
    }

    /// See [`LinkSender::send`].
    pub fn send(&self, command: LinkCommand) -> bool {
        self.sender.send(command)
    }

    /// See [`LinkSender::send_wait`].
    pub async fn send_wait(&self, command: LinkCommand) -> bool {
        self.sender.send_wait(command).await
    }

    /// The next event. Cancelling the call loses none.
    pub async fn recv(&self) -> LinkEvent {
        poll_fn(|cx| self.poll_recv(cx)).await
    }

    pub fn poll_recv(&self, cx: &mut Context<'_>) -> Poll<LinkEvent> {
        match self.sender.0.events.poll_pop(cx) {
            Poll::Ready(Some(event)) => Poll::Ready(event),
            _ => Poll::Pending,
        }
    }

    pub fn try_recv(&self) -> Option<LinkEvent> {
        self.sender.0.events.pop()
    }

    pub fn sender(&self) -> LinkSender {
        self.sender.clone()
    }

    /// See [`LinkSender::retry_now`].
    pub fn retry_now(&self) {
        self.sender.retry_now();
    }

    /// After an outage, it tries [this worker's node](crate::affinity) first.
    pub fn follow(&self, worker: Address) {
        *self.sender.0.followed.lock().unwrap_or_else(PoisonError::into_inner) = Some(worker);
    }

    /// Ends the link, and waits up to a second for queued commands to leave.
    pub async fn close(self) {
        self.sender.0.commands.close();
        while poll_fn(|cx| self.sender.0.events.poll_pop(cx)).await.is_some() {}
    }

    fn spawn(
        config: LinkConfig,
        identity: Arc<Identity>,
        serve: Option<Lane>,
        lane: Lane,
        partner: Option<Partner>,
        early: bool,
    ) -> Self {
        let credentials = Credentials { identity, tokens: config.tokens(), serve, lane };
        Self::run(Uplink::new(config.into(), credentials, partner, early, Rng::system()))
    }

    pub(crate) fn run(uplink: Uplink<Socket>) -> Self {
        let (link, far) = Self::pair();
        tokio::spawn(Driver::new(uplink, far).run());
        link
    }
}

impl LinkSender {
    /// Never waits. Returns false if the command was dropped, because it is too large for a
    /// message, the queue is full or the link has ended.
    pub fn send(&self, command: LinkCommand) -> bool {
        let bytes = match &command {
            LinkCommand::Send(datagram) => {
                match frame::datagram_bytes(&datagram.to, &datagram.data) {
                    Some(bytes) => bytes,
                    None => {
                        tracing::error!("dropped a datagram that does not fit in one message");
                        return false;
                    }
                }
            }
            LinkCommand::Publish(keys) => keys.sealing.len(),
            LinkCommand::ListMirrors | LinkCommand::Lookup(_) | LinkCommand::Backlog(..) => 0,
        };
        self.0.commands.push(command, bytes, COMMAND_BYTES)
    }

    /// Waits until the queue is short, so that a transfer runs at the speed of the network.
    pub async fn send_wait(&self, command: LinkCommand) -> bool {
        poll_fn(|cx| self.0.commands.poll_room(cx, PATIENT_COMMAND_BYTES)).await;
        self.send(command)
    }

    /// Bytes that have not yet been handed to the socket.
    pub fn queued_bytes(&self) -> usize {
        self.0.commands.bytes()
    }

    /// Cuts short the wait before the next dial, for a caller that knows the relay is back.
    pub fn retry_now(&self) {
        self.0.retry.notify_one();
    }
}

impl FarEnd {
    /// `None` once the link has ended and every command has been taken.
    pub fn poll_command(&self, cx: &mut Context<'_>) -> Poll<Option<LinkCommand>> {
        self.0.commands.poll_pop(cx)
    }

    pub async fn command(&self) -> Option<LinkCommand> {
        poll_fn(|cx| self.poll_command(cx)).await
    }

    pub(crate) fn take_followed(&self) -> Option<Address> {
        self.0.followed.lock().unwrap_or_else(PoisonError::into_inner).take()
    }

    /// Ready while the link's owner keeps up with its events. Ask before each [`Self::emit`].
    pub fn poll_room(&self, cx: &mut Context<'_>) -> Poll<()> {
        self.0.events.poll_room(cx, EVENT_BYTES)
    }

    /// A datagram of an unknown kind is answered here, for every party alike.
    pub fn emit(&self, event: LinkEvent) {
        if let LinkEvent::Delivery(delivery) = &event
            && let Some(answer) = Envelope::answer_if_unknown(&delivery.head)
        {
            let head = answer.encode();
            let (bytes, answer) = (head.len(), Datagram::new(delivery.from, head));
            self.0.commands.push(LinkCommand::Send(answer), bytes, PATIENT_COMMAND_BYTES / 2);
            return;
        }
        let bytes = match &event {
            LinkEvent::Delivery(delivery) => delivery.head.len() + delivery.data.len(),
            LinkEvent::Keys(keys) => keys.sealing.len(),
            LinkEvent::Mirrors(mirrors) => mirrors.len() * 2048,
            LinkEvent::Forgotten(nodes) => nodes.iter().map(String::len).sum(),
            LinkEvent::Down(reason) => reason.len(),
            LinkEvent::Up | LinkEvent::Node(_) | LinkEvent::OtherNode(_) | LinkEvent::Absent(_) => {
                0
            }
            LinkEvent::Outage | LinkEvent::Rush(_) | LinkEvent::InLine | LinkEvent::GoAhead => 0,
        };
        self.0.events.push(event, bytes, 2 * EVENT_BYTES);
    }

    pub(crate) fn discard_commands(&self) {
        while self.0.commands.pop().is_some() {}
    }

    pub(crate) async fn closed(&self) {
        poll_fn(|cx| self.0.commands.poll_closed(cx)).await;
    }

    pub(crate) async fn retry_wanted(&self) {
        self.0.retry.notified().await;
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.sender.0.commands.close();
        self.sender.0.events.close();
    }
}

impl Drop for FarEnd {
    fn drop(&mut self) {
        self.0.commands.close();
        self.0.events.close();
    }
}
