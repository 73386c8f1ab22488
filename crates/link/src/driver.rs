//! The task behind a [`crate::Link`]: it runs an [`Uplink`] on real sockets.

use crate::{
    Alarm, FarEnd, LinkConfig,
    dial::dial,
    frame::Frame,
    line::Credentials,
    partner::Partner,
    socket::Socket,
    uplink::{Connection, Dial, Failure, Output, Uplink},
};
use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use sealrun_protocol::{Now, Rng};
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
    config: Arc<LinkConfig>,
    far: FarEnd,
    uplink: Uplink<Socket>,
    dials: FuturesUnordered<BoxFuture<'static, Dialled>>,
}

impl Driver {
    pub fn new(
        config: LinkConfig,
        credentials: Credentials,
        far: FarEnd,
        partner: Option<Partner>,
        early: bool,
    ) -> Self {
        let config = Arc::new(config);
        let uplink = Uplink::new(config.clone(), credentials, partner, early, Rng::system());
        Self { config, far, uplink, dials: FuturesUnordered::new() }
    }

    pub async fn run(mut self) {
        let mut alarm = Alarm::default();
        loop {
            let is_searching = self.uplink.is_searching();
            let (far, uplink) = (&self.far, &mut self.uplink);
            let output = poll_fn(|cx| poll(cx, uplink, far, &mut alarm));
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
                let (index, open) = (dial.index, Connection::open(dial, self.config.clone()));
                self.dials.push(open.map(move |dialled| (index, dialled)).boxed());
            }
            Output::DropDials => self.dials.clear(),
            Output::Close(socket) => drop(socket),
            Output::DropCommands => self.far.discard_commands(),
            Output::Event(event) => self.far.emit(event),
        }
    }
}

/// What is to be done about the last connection comes before anything that the next one says.
fn poll(
    cx: &mut Context<'_>,
    uplink: &mut Uplink<Socket>,
    far: &FarEnd,
    alarm: &mut Alarm,
) -> Poll<Output<Socket>> {
    if let Some(output) = uplink.poll_output() {
        return Poll::Ready(output);
    }
    let now = Now::system();
    uplink.handle_partner(cx.waker(), now);
    if let Some(Err(failure)) = uplink.connection().map(|it| it.poll(cx, Some(far), now)) {
        uplink.handle_lost(failure, now);
    }
    uplink.advance(now).into_iter().for_each(|at| alarm.set(cx, at));
    uplink.poll_output().map_or(Poll::Pending, Poll::Ready)
}

impl Connection<Socket> {
    async fn open(wanted: Dial, config: Arc<LinkConfig>) -> Result<Self, Failure> {
        let dialled = dial(&wanted.url, &config, wanted.turn, wanted.purpose).await;
        let (socket, nonce) = dialled.map_err(|error| Failure::Dial(error.to_string()))?;
        let (mut new, mut alarm) = (wanted.opened(socket, nonce, Now::system()), Alarm::default());
        let challenged = poll_fn(|cx| {
            new.poll(cx, None, Now::system())?;
            alarm.set(cx, new.line.poll_timeout());
            if new.line.is_challenged() { Poll::Ready(Ok::<_, Failure>(())) } else { Poll::Pending }
        });
        challenged.await.map(|()| new)
    }

    /// Does all that can be done now. Without `far`, it only waits for the challenge.
    fn poll(
        &mut self,
        cx: &mut Context<'_>,
        far: Option<&FarEnd>,
        now: Now,
    ) -> Result<(), Failure> {
        self.read(cx, far, now)?;
        self.line.handle_timeout(now)?;
        if far.is_some() || !self.line.is_challenged() {
            self.write(cx, far, now)?;
        }
        Ok(())
    }

    fn read(
        &mut self,
        cx: &mut Context<'_>,
        far: Option<&FarEnd>,
        now: Now,
    ) -> Result<(), Failure> {
        for turn in 1..=TURN {
            self.emit(far);
            if far.is_some_and(|far| far.poll_room(cx).is_pending()) {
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

    fn emit(&mut self, far: Option<&FarEnd>) {
        if let Some(far) = far {
            std::iter::from_fn(|| self.line.poll_event()).for_each(|event| far.emit(event));
        }
    }

    fn write(&mut self, cx: &mut Context<'_>, far: Option<&FarEnd>, now: Now) -> io::Result<()> {
        for turn in 1..=TURN {
            if self.socket.poll_ready(cx)?.is_pending() {
                return Ok(());
            }
            let frame = match (self.line.poll_frame(), far) {
                (Some(frame), _) => frame,
                (None, Some(far)) if self.line.may_send() => {
                    let Poll::Ready(Some(command)) = far.poll_command(cx) else { break };
                    self.line.handle_sent(now);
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
