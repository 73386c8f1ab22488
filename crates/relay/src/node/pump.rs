//! Moves messages between one connection and the router, a batch for each turn of the lock.

use super::hub::Attached;
use crate::{
    message::Message,
    router::{DropReason, State},
};
use sealrun_link::{
    Alarm, FarEnd, Lane,
    frame::Frame,
    socket::{Socket, Unfinished},
};
use std::{
    future::poll_fn,
    io,
    task::{Context, Poll, ready},
};

const BATCH_MESSAGES: usize = 128;
const BATCH_BYTES: usize = 128 << 10;
/// A peer link carries the traffic of thousands of parties, and would fall ever further behind with one
/// batch for each round of their tasks. A party's bulk connection gets one, to keep the rounds short.
const CONTROL_TURNS: usize = 32;
const SHARED_BULK_TURNS: usize = 16;

/// A socket, or the mirror in this process.
pub trait Port {
    /// `None` is a message that could not be decoded.
    fn poll_message(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Option<Message>>>;
    fn take_activity(&mut self) -> bool;
    fn unfinished(&self) -> Unfinished;
    fn skip_unfinished(&mut self);
    fn write(&mut self, message: Message);
    /// Ready once all that was written has left, so that the backlog stays in the router.
    fn poll_drained(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>>;
}

/// Runs until the port or the router ends the connection.
pub async fn pump(port: &mut impl Port, attached: Attached<'_>) -> io::Result<()> {
    let id = attached.id;
    let (lane, is_outbound) = attached.with(|router, _| (router.lane(id), router.is_outbound(id)));
    let is_control = lane == Some(Lane::Control);
    let turns = match attached.with(|router, _| router.is_shared(id)) {
        _ if is_control => CONTROL_TURNS,
        true => SHARED_BULK_TURNS,
        false => 1,
    };
    attached.register(&poll_fn(|cx| Poll::Ready(cx.waker().clone())).await);
    let (mut state, mut alarm) = (State::Open, Alarm::default());
    loop {
        let mut again = true;
        for _ in 0..turns {
            again = poll_fn(|cx| Poll::Ready(turn(port, &attached, &mut state, &mut alarm, cx)))
                .await?;
            if state == State::Closed {
                return Ok(());
            } else if !again {
                break;
            }
        }
        until_woken(again).await;
        // tokio runs a woken task next, so a peer link would make a system call for each datagram. This
        // lets the other ready connections add theirs first.
        if is_control && is_outbound && !again && attached.with(|router, _| router.is_busy()) {
            tokio::task::yield_now().await;
        }
    }
}

async fn until_woken(at_once: bool) {
    let mut has_waited = false;
    poll_fn(|cx| {
        if std::mem::replace(&mut has_waited, true) {
            return Poll::Ready(());
        }
        if at_once {
            cx.waker().wake_by_ref();
        }
        Poll::Pending
    })
    .await
}

/// Returns whether there is more to do at once.
fn turn(
    port: &mut impl Port,
    attached: &Attached<'_>,
    state: &mut State,
    alarm: &mut Alarm,
    cx: &mut Context<'_>,
) -> io::Result<bool> {
    let before = *state;
    let (mut incoming, mut outgoing) = (Batch::default(), Batch::default());
    let (mut malformed, mut ended) = (0, Ok(()));
    while before == State::Open && !incoming.is_full() && malformed < BATCH_MESSAGES {
        match port.poll_message(cx) {
            Poll::Ready(Ok(Some(message))) => incoming.push(message),
            Poll::Ready(Ok(None)) => malformed += 1,
            Poll::Ready(Err(error)) => {
                ended = Err(error);
                break;
            }
            Poll::Pending => break,
        }
    }
    let more_to_read = before != State::Open || incoming.is_full() || malformed == BATCH_MESSAGES;
    let (active, unfinished) = (port.take_activity(), port.unfinished());
    let drained = ended.and_then(|()| Ok(port.poll_drained(cx)?.is_ready()));

    let id = attached.id;
    let (after, linger, must_skip) = attached.with(|router, now| {
        incoming.messages.into_iter().for_each(|message| router.handle_message(id, message, now));
        (0..malformed).for_each(|_| router.count_drop(DropReason::Malformed));
        if active {
            router.handle_activity(id, now);
        }
        if matches!(drained, Ok(true)) {
            router.handle_read(id);
        }
        let linger = router.lingers_until(id, now);
        while matches!(drained, Ok(true))
            && linger.is_none()
            && !outgoing.is_full()
            && let Some(message) = router.poll_message(id, now)
        {
            outgoing.push(message);
        }
        (router.state(id), linger, router.handle_unfinished(id, unfinished, now))
    });
    drained?;
    if must_skip {
        port.skip_unfinished();
    }
    linger.into_iter().for_each(|until| alarm.set(cx, until));

    let mut again = more_to_read && after == State::Open;
    if !outgoing.messages.is_empty() {
        let (more_to_write, bytes) = (outgoing.is_full(), outgoing.bytes);
        outgoing.messages.into_iter().for_each(|message| port.write(message));
        match port.poll_drained(cx)? {
            Poll::Ready(()) => again |= more_to_write,
            Poll::Pending => attached.with(|router, now| router.handle_unread(id, bytes, now)),
        }
    }
    *state = after;
    Ok(again)
}

#[derive(Default)]
struct Batch {
    messages: Vec<Message>,
    bytes: usize,
}

impl Batch {
    fn push(&mut self, message: Message) {
        self.bytes += message.size_hint();
        self.messages.push(message);
    }

    fn is_full(&self) -> bool {
        self.messages.len() >= BATCH_MESSAGES || self.bytes >= BATCH_BYTES
    }
}

impl Port for Socket {
    fn poll_message(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Option<Message>>> {
        let bytes = ready!(self.poll_recv(cx))?;
        Poll::Ready(Ok(Message::decode(&bytes).ok()))
    }

    fn take_activity(&mut self) -> bool {
        Socket::take_activity(self)
    }

    fn unfinished(&self) -> Unfinished {
        Socket::unfinished(self)
    }

    fn skip_unfinished(&mut self) {
        Socket::skip_unfinished(self);
    }

    fn write(&mut self, message: Message) {
        self.queue(message.size_hint(), |out| message.encode_into(out));
    }

    fn poll_drained(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_flush(cx)
    }
}

impl Port for FarEnd {
    fn poll_message(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Option<Message>>> {
        let command = ready!(self.poll_command(cx)).ok_or(io::ErrorKind::UnexpectedEof)?;
        Poll::Ready(Ok(Some(Frame::from(command).into())))
    }

    fn take_activity(&mut self) -> bool {
        false
    }

    fn unfinished(&self) -> Unfinished {
        Unfinished::default()
    }

    fn skip_unfinished(&mut self) {}

    fn write(&mut self, message: Message) {
        if let Message::Party(frame) = message {
            frame.into_event().into_iter().for_each(|event| self.emit(event));
        }
    }

    fn poll_drained(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_room(cx).map(Ok)
    }
}
