//! The task behind a [`crate::Link`]: it runs [`Line`] and [`Redial`] on real sockets.

use crate::{
    Alarm, FarEnd, LinkConfig, RelayUrl,
    dial::{DialError, Purpose, dial},
    frame::Frame,
    line::{Credentials, Line, LineError},
    partner::{Parting, Partner, Place},
    redial::Redial,
    socket::Socket,
};
use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use sealrun_protocol::{Now, Rng, route::LinkEvent};
use std::{
    future::{pending, poll_fn},
    io,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

/// How long queued commands may take to leave once the link is dropped.
const FAREWELL: Duration = Duration::from_secs(1);
/// For the round trip, from a dial that may have been slow for other reasons.
const LONGEST_GUESS: Duration = Duration::from_millis(500);
const PLAIN_EVERY: usize = 8;
/// Messages in one direction before the other gets a turn.
const TURN: usize = 64;

pub struct Driver {
    config: Arc<LinkConfig>,
    credentials: Arc<Credentials>,
    far: FarEnd,
    partner: Option<Partner>,
    urls: Vec<RelayUrl>,
    redial: Redial,
    current: Option<Connection>,
    dials: FuturesUnordered<BoxFuture<'static, (usize, Result<Connection, Failure>)>>,
    /// Why each URL last failed.
    failures: Vec<Option<String>>,
    /// How often each URL has been dialled.
    turns: Vec<usize>,
    reported: Option<String>,
    /// Cleared by the first connection, so that a refusal is not announced as `Up` again and again.
    early: bool,
    /// A login has got through by the [shortcut](crate::shortcut).
    has_shortcut: bool,
    has_warned: bool,
}

struct Connection {
    url: usize,
    took_shortcut: bool,
    socket: Socket,
    line: Line,
    parting: Parting,
    alarm: Alarm,
}

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Dial(#[from] DialError),
    #[error(transparent)]
    Line(#[from] LineError),
    #[error("the connection was lost ({0})")]
    Io(#[from] io::Error),
    #[error("the node stopped answering, is cut off or is being drained; moving to another")]
    Left,
    #[error("moving away from the node of the worker's other link")]
    Parted,
    #[error("logging in again with the new token")]
    NewToken,
}

impl Driver {
    pub fn new(
        config: LinkConfig,
        credentials: Credentials,
        far: FarEnd,
        partner: Option<Partner>,
        early: bool,
    ) -> Self {
        let urls = config.urls().unwrap_or_else(|error| {
            far.emit(LinkEvent::Down(error.to_string()));
            Vec::new()
        });
        Self {
            credentials: Arc::new(credentials),
            config: Arc::new(config),
            far,
            partner,
            redial: Redial::new(urls.len(), Rng::system()),
            current: None,
            dials: FuturesUnordered::new(),
            failures: vec![None; urls.len()],
            turns: vec![0; urls.len()],
            reported: None,
            early,
            has_shortcut: false,
            has_warned: false,
            urls,
        }
    }

    pub async fn run(mut self) {
        let (mut was_suspect, mut was_outage) = (false, false);
        loop {
            let is_outage = self.current.is_none() && self.redial.is_outage();
            if !std::mem::replace(&mut was_outage, is_outage) && is_outage {
                self.far.emit(LinkEvent::Outage);
            }
            let suspect = self.current.as_ref().is_some_and(|current| current.line.is_suspect());
            if !std::mem::replace(&mut was_suspect, suspect) && suspect {
                self.redial.handle_suspicion(Now::system());
                let node = self.current.as_ref().and_then(|current| current.line.node());
                self.partner.iter().zip(node).for_each(|(partner, node)| partner.pass_doubt(node));
            }
            self.redial.set_content(self.current.is_some() && !suspect);
            let searching = self.current.as_ref().is_none_or(Connection::wants_out);
            let next_dial = if searching { self.start_dials() } else { self.abandon_dials() };
            let was_open = self.current.as_ref().is_some_and(|current| current.line.is_open());
            let change = poll_fn(|cx| {
                let Some(current) = &mut self.current else { return Poll::Pending };
                if let Some(node) = self.partner.as_ref().and_then(|it| it.take_doubt(cx.waker())) {
                    current.line.handle_doubt(node, Now::system());
                }
                current.poll(cx, Some(&self.far))?;
                if let Some(partner) = &self.partner {
                    current.confer(cx, partner, self.credentials.serve.is_none());
                }
                let expiry = current.line.poll_token_expiry();
                let same = expiry.is_none()
                    && current.wants_out() == searching
                    && current.line.is_suspect() == suspect
                    && current.line.is_open() == was_open;
                if same { Poll::Pending } else { Poll::Ready(Ok(expiry)) }
            });
            tokio::select! {
                // The present connection gets the last word before a new one replaces it.
                biased;
                change = change => match change {
                    Ok(expiry) => self.handle_change(expiry),
                    Err(failure) => self.handle_lost(failure),
                },
                Some((url, dialled)) = self.dials.next() => self.handle_dialled(url, dialled),
                () = self.far.closed() => break,
                () = self.far.retry_wanted(), if searching => self.redial.handle_retry(),
                () = sleep_until(next_dial) => {}
            }
        }
        if let Some(current) = self.current.take().filter(|current| current.line.may_send()) {
            let _ = Box::pin(tokio::time::timeout(FAREWELL, current.finish(&self.far))).await;
        }
    }

    /// Returns when to look again.
    fn start_dials(&mut self) -> Option<Duration> {
        self.redial.set_partner(self.partner_place().url);
        while let Some(index) = self.redial.poll_dial(Now::system()) {
            if let (Some(partner), None) = (&self.partner, &self.current) {
                partner.set_own_place(Place { url: Some(index), ..Place::default() });
            }
            let (url, config) = (self.urls[index].clone(), self.config.clone());
            let turn = self.turns[index];
            self.turns[index] += 1;
            // After a silent node, commands are late already, and the login is known to be good.
            let old = self.current.as_ref().map(|current| &current.line);
            let is_failover = old.is_some_and(|old| old.is_open() && old.is_suspect());
            let early = is_failover || (self.early && turn == 0);
            // A firewall on the way may object to the shortcut, so some dials are always plain. And
            // only a plain one learns, before it logs in, whether its node is better than the last.
            let is_promising = turn == 0 || (self.has_shortcut && turn % PLAIN_EVERY != 1);
            let purpose = match is_promising && (early || old.is_none()) {
                true => Purpose::EarlyLink,
                false => Purpose::Link,
            };
            let credentials = self.credentials.clone();
            let open = Connection::open(index, url, turn, (early, purpose), config, credentials);
            self.dials.push(open.map(move |dialled| (index, dialled)).boxed());
        }
        self.redial.poll_timeout()
    }

    fn abandon_dials(&mut self) -> Option<Duration> {
        self.dials.clear();
        self.redial.handle_abandoned();
        None
    }

    fn handle_change(&mut self, token_expiry: Option<u64>) {
        if let Some(current) = self.current.as_ref().filter(|current| current.line.is_open()) {
            self.has_shortcut |= current.took_shortcut;
            self.failures.fill(None);
            self.reported = None;
        }
        let Some(expiry_ms) = token_expiry else { return };
        if self.reload_tokens() {
            self.handle_lost(Failure::NewToken);
        } else if !std::mem::replace(&mut self.has_warned, true) {
            let hours = expiry_ms.saturating_sub(Now::system().wall_ms).div_ceil(3_600_000);
            tracing::warn!(
                "the relay's token expires within {hours} h: get the new one from your institute, \
                 for `sealrun init --token` or the `token` in worker.toml"
            );
        }
    }

    /// Returns whether they have changed.
    fn reload_tokens(&mut self) -> bool {
        let tokens = self.config.reload_tokens().filter(|new| *new != self.credentials.tokens);
        let Some(tokens) = tokens else { return false };
        Arc::make_mut(&mut self.credentials).tokens = tokens;
        self.has_warned = false;
        true
    }

    fn handle_dialled(&mut self, url: usize, dialled: Result<Connection, Failure>) {
        let now = Now::system();
        match dialled {
            Ok(new) if !self.is_better(&new.line) => self.redial.handle_declined(url, now),
            Ok(new) => {
                let old = self.current.as_ref().map(|current| &current.line);
                let is_fine = old.is_some_and(|old| !old.is_suspect() && !old.is_draining());
                self.handle_lost(if is_fine { Failure::Parted } else { Failure::Left });
                self.dials.clear();
                self.redial.handle_chosen(url, now);
                (self.current, self.early) = (Some(new), false);
            }
            Err(failure) => {
                self.redial.handle_failure(url, now);
                self.failures[url] = Some(self.describe(url, &failure));
                if self.current.is_none() && self.failures.iter().all(Option::is_some) {
                    let reasons: Vec<_> = self.failures.iter().flatten().cloned().collect();
                    self.report(reasons.join("; "));
                }
            }
        }
    }

    fn is_better(&self, new: &Line) -> bool {
        match self.current.as_ref().map(|current| &current.line) {
            None => true,
            Some(old) if old.is_suspect() => true,
            Some(old) => !new.is_draining() && (old.is_draining() || new.node() != old.node()),
        }
    }

    fn partner_place(&self) -> Place {
        self.partner.as_ref().map(Partner::place).unwrap_or_default()
    }

    fn handle_lost(&mut self, failure: Failure) {
        let Some(lost) = self.current.take() else { return };
        if matches!(failure, Failure::Line(LineError::Refused(_))) {
            self.reload_tokens();
        }
        self.redial.set_eager(lost.line.is_in_demand());
        self.redial.handle_lost(lost.url, Now::system());
        // The owner never knew of that connection, and a better one is already there.
        if matches!(failure, Failure::Left) && !lost.line.was_announced() {
            return;
        }
        let reason = self.describe(lost.url, &failure);
        self.failures[lost.url] = Some(reason.clone());
        if lost.line.was_announced() {
            self.reported = None;
        }
        self.report(reason);
    }

    fn report(&mut self, reason: String) {
        self.far.discard_commands();
        if self.reported.as_ref() != Some(&reason) {
            self.reported = Some(reason.clone());
            self.far.emit(LinkEvent::Down(reason));
        }
    }

    fn describe(&self, url: usize, failure: &Failure) -> String {
        let reason = format!("relay {}: {failure}", self.urls[url]);
        tracing::debug!("{reason}");
        reason
    }
}

impl Connection {
    /// Stops short of the login, so that a dial that loses its race disturbs no routes.
    async fn open(
        index: usize,
        url: RelayUrl,
        turn: usize,
        (early, purpose): (bool, Purpose),
        config: Arc<LinkConfig>,
        credentials: Arc<Credentials>,
    ) -> Result<Self, Failure> {
        let began = Now::system();
        let (socket, nonce) = dial(&url, &config, turn, purpose).await?;
        let now = Now::system();
        let mut line = Line::new(credentials, Rng::system().u64(), now);
        // TCP, TLS and the upgrade take a round trip each.
        let trips = 1 + u32::from(url.tls) + u32::from(nonce.is_none());
        line.set_round_trip(((now.tick - began.tick) / trips).min(LONGEST_GUESS));
        if early {
            line.set_early();
        }
        if let Some(nonce) = nonce {
            line.handle_nonce(nonce, now);
        }
        let mut new = Self {
            url: index,
            took_shortcut: nonce.is_some(),
            socket,
            line,
            parting: Parting::default(),
            alarm: Alarm::default(),
        };
        let challenged = poll_fn(|cx| {
            new.poll(cx, None)?;
            if new.line.is_challenged() { Poll::Ready(Ok::<_, Failure>(())) } else { Poll::Pending }
        });
        challenged.await.map(|()| new)
    }

    fn wants_out(&self) -> bool {
        self.line.is_suspect() || self.line.is_draining() || self.parting.is_searching()
    }

    /// Of two links on one node, the one that serves nothing moves, since no client notices that.
    fn confer(&mut self, cx: &mut Context<'_>, partner: &Partner, may_move: bool) {
        self.line.poll_doubt().into_iter().for_each(|node| partner.pass_doubt(node));
        let (node, has_peers, other) = (self.line.node(), self.line.has_peers(), partner.place());
        partner.set_own_place(Place { url: Some(self.url), node, has_peers });
        let together = may_move && node == other.node && (has_peers || other.has_peers);
        if let Some(at) = self.parting.review(together, self.line.last_work(), Now::system().tick) {
            self.alarm.set(cx, at.min(self.line.poll_timeout()));
        }
    }

    /// Does all that can be done now. Without `far`, it only waits for the challenge.
    fn poll(&mut self, cx: &mut Context<'_>, far: Option<&FarEnd>) -> Result<(), Failure> {
        let now = Now::system();
        self.read(cx, far, now)?;
        self.line.handle_timeout(now)?;
        if far.is_some() || !self.line.is_challenged() {
            self.write(cx, far, now)?;
        }
        self.alarm.set(cx, self.line.poll_timeout());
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

async fn sleep_until(tick: Option<Duration>) {
    match tick {
        Some(tick) => tokio::time::sleep_until(Now::instant(tick).into()).await,
        None => pending().await,
    }
}
