//! The task behind a [`crate::Link`]: it runs an [`Uplink`] on real sockets.

use crate::{
    Alarm, FarEnd, LinkConfig,
    bridge::Bridge,
    dial::dial,
    frame::Frame,
    socket::Socket,
    uplink::{Connection, Dial, Failure, Output, Uplink},
};
use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use sealrun_protocol::{Now, route::LinkEvent};
use std::{
    future::poll_fn,
    io,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

/// How long queued commands may take to leave once the link is dropped.
const FAREWELL: Duration = Duration::from_secs(1);
/// Messages in one direction before the other gets a turn.
const TURN: usize = 64;

/// With the index of its URL.
type Dialled = (usize, Result<Connection<Socket>, Failure>);

pub struct Driver {
    far: FarEnd,
    bridge: Bridge,
    uplink: Uplink<Socket>,
    dials: FuturesUnordered<BoxFuture<'static, Dialled>>,
}

/// Where a chosen connection's commands come from, and its events go.
struct Owner<'a> {
    far: &'a FarEnd,
    bridge: &'a mut Bridge,
}

impl Driver {
    pub fn new(uplink: Uplink<Socket>, far: FarEnd) -> Self {
        Self { far, uplink, bridge: Bridge::default(), dials: FuturesUnordered::new() }
    }

    pub async fn run(mut self) {
        let mut alarm = Alarm::default();
        loop {
            let is_searching = self.uplink.is_searching();
            let (far, uplink, bridge) = (&self.far, &mut self.uplink, &mut self.bridge);
            let output = poll_fn(|cx| poll(cx, uplink, bridge, far, &mut alarm));
            tokio::select! {
                // The present connection gets the last word before a new one replaces it.
                biased;
                output = output => self.carry_out(output),
                Some((index, dialled)) = self.dials.next() => match dialled {
                    Ok(new) => self.uplink.handle_dialled(new, Now::system()),
                    Err(failure) => self.uplink.handle_dial_failed(index, &failure, Now::system()),
                },
                () = self.far.closed() => break,
                () = self.far.retry_wanted(), if is_searching => self.uplink.handle_retry(),
            }
        }
        if let Some(last) = self.uplink.into_connection().filter(|last| last.line.may_send()) {
            let _ = Box::pin(tokio::time::timeout(FAREWELL, last.finish(&self.far))).await;
        }
    }

    fn carry_out(&mut self, output: Output<Socket>) {
        match output {
            Output::Dial(dial) => {
                let (index, open) =
                    (dial.index, Connection::open(dial, self.uplink.config().clone()));
                self.dials.push(open.map(move |dialled| (index, dialled)).boxed());
            }
            Output::DropDials => self.dials.clear(),
            Output::Close(socket) => drop(socket),
            Output::DropCommands => {
                self.far.discard_commands();
                // The next node may be on another side.
                self.bridge = Bridge::default();
            }
            Output::Event(event) => self.far.emit(event),
        }
    }
}

/// What is to be done about the last connection comes before anything that the next one says.
fn poll(
    cx: &mut Context<'_>,
    uplink: &mut Uplink<Socket>,
    bridge: &mut Bridge,
    far: &FarEnd,
    alarm: &mut Alarm,
) -> Poll<Output<Socket>> {
    if let Some(output) = uplink.poll_output() {
        return Poll::Ready(output);
    }
    let now = Now::system();
    far.take_followed().into_iter().for_each(|worker| uplink.follow(worker));
    uplink.handle_partner(cx.waker(), now);
    let owner = &mut Some(Owner { far, bridge });
    if let Some(Err(failure)) = uplink.connection().map(|it| it.poll(cx, owner, now)) {
        uplink.handle_lost(failure, now);
    }
    let times = [bridge.poll(cx, uplink, far, now), uplink.advance(now)];
    times.into_iter().flatten().min().into_iter().for_each(|at| alarm.set(cx, at));
    uplink.poll_output().map_or(Poll::Pending, Poll::Ready)
}

impl Connection<Socket> {
    async fn open(wanted: Dial, config: Arc<LinkConfig>) -> Result<Self, Failure> {
        let dialled = dial(&wanted.url, &config, wanted.turn, wanted.purpose).await;
        let (socket, nonce) = dialled.map_err(|error| Failure::Dial(error.to_string()))?;
        let (mut new, mut alarm) = (wanted.opened(socket, nonce, Now::system()), Alarm::default());
        let challenged = poll_fn(|cx| {
            new.poll(cx, &mut None, Now::system())?;
            alarm.set(cx, new.line.poll_timeout());
            if new.line.is_challenged() { Poll::Ready(Ok::<_, Failure>(())) } else { Poll::Pending }
        });
        challenged.await.map(|()| new)
    }

    /// Does all that can be done now. Without an owner, it only waits for the challenge.
    fn poll(
        &mut self,
        cx: &mut Context<'_>,
        owner: &mut Option<Owner>,
        now: Now,
    ) -> Result<(), Failure> {
        self.read(cx, owner, now)?;
        self.line.handle_timeout(now)?;
        if owner.is_some() || !self.line.is_challenged() {
            self.write(cx, owner, now)?;
        }
        Ok(())
    }

    fn read(
        &mut self,
        cx: &mut Context<'_>,
        owner: &mut Option<Owner>,
        now: Now,
    ) -> Result<(), Failure> {
        for turn in 1..=TURN {
            self.emit(owner, now);
            if owner.as_ref().is_some_and(|it| it.far.poll_room(cx).is_pending()) {
                self.line.handle_activity(now);
                break;
            }
            let Poll::Ready(message) = self.socket.poll_recv(cx)? else { break };
            match Frame::decode(&message) {
                Ok(frame) => self.line.handle_frame(frame, now)?,
                Err(error) => tracing::debug!(%error, "ignored a frame"),
            }
            if turn == TURN {
                cx.waker().wake_by_ref();
            }
        }
        if self.socket.take_activity() {
            self.line.handle_activity(now);
        }
        Ok(())
    }

    fn emit(&mut self, owner: &mut Option<Owner>, now: Now) {
        let Some(Owner { far, bridge }) = owner else { return };
        if let Some((to, side)) = self.line.poll_beyond() {
            bridge.crossing.handle_beyond(to, side, now.tick);
        }
        while let Some(event) = self.line.poll_event() {
            if !matches!(event, LinkEvent::Absent(address) if bridge.crossing.leads_to(address)) {
                far.emit(event);
            }
        }
    }

    fn write(
        &mut self,
        cx: &mut Context<'_>,
        owner: &mut Option<Owner>,
        now: Now,
    ) -> io::Result<()> {
        for turn in 1..=TURN {
            if self.socket.poll_ready(cx)?.is_pending() {
                return Ok(());
            }
            let frame = match (self.line.poll_frame(), &mut *owner) {
                (Some(frame), _) => frame,
                (None, Some(Owner { far, bridge })) if self.line.may_send() => {
                    let Poll::Ready(Some(command)) = far.poll_command(cx) else { break };
                    self.line.handle_sent(now);
                    bridge.handle_command(&command, now);
                    command.into()
                }
                (None, _) => break,
            };
            self.socket.queue(frame.size_hint(), |out| frame.encode_into(out));
            if turn == TURN {
                cx.waker().wake_by_ref();
            }
        }
        let _ = self.socket.poll_flush(cx)?;
        Ok(())
    }

    async fn finish(mut self, far: &FarEnd) -> io::Result<()> {
        if let Some(frame) = self.line.poll_frame() {
            self.socket.queue(frame.size_hint(), |out| frame.encode_into(out));
        }
        while let Some(command) = far.command().await {
            poll_fn(|cx| self.socket.poll_ready(cx)).await?;
            let frame = Frame::from(command);
            self.socket.queue(frame.size_hint(), |out| frame.encode_into(out));
        }
        self.socket.close().await;
        Ok(())
    }
}
