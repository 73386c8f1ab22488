//! Which connection a link keeps, and what its owner is told, with no I/O.

use crate::{
    LinkConfig, RelayUrl, affinity,
    dial::Purpose,
    frame::Side,
    line::{Credentials, Line, LineError},
    pace::Pace,
    partner::{Partner, Place},
    redial::Redial,
    search::Search,
};
use sealrun_protocol::{
    Address, Now, Rng,
    route::{Lane, LinkEvent},
};
use std::{collections::VecDeque, mem, sync::Arc, task::Waker, time::Duration};

/// For the round trip, from a dial that may have been slow for other reasons.
const LONGEST_GUESS: Duration = Duration::from_millis(500);
const PLAIN_EVERY: u64 = 8;

/// The caller runs the [`Line`] of [`Self::connection`] on its socket, which is an `S`. After that
/// and after each `handle_*`, it calls [`Self::advance`] and drains [`Self::poll_output`].
pub struct Uplink<S> {
    config: Arc<LinkConfig>,
    credentials: Arc<Credentials>,
    partner: Option<Partner>,
    urls: Vec<RelayUrl>,
    redial: Redial,
    pace: Pace,
    /// The sides of a cut that the party has other links to.
    avoided: Vec<Side>,
    current: Option<Connection<S>>,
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
    was_suspect: bool,
    was_outage: bool,
    was_searching: bool,
    rng: Rng,
    outputs: VecDeque<Output<S>>,
}

pub enum Output<S> {
    /// Run its line until [`Line::is_challenged`], and then call [`Uplink::handle_dialled`]. That
    /// stops short of the login, so that a dial that loses its race disturbs no routes.
    Dial(Dial),
    /// Those in progress are to be dropped without an answer.
    DropDials,
    Close(S),
    /// Those that wait for a connection are to be dropped.
    DropCommands,
    Event(LinkEvent),
}

pub struct Dial {
    /// Of the URL, in the settings.
    pub index: usize,
    pub url: RelayUrl,
    /// How often that URL was dialled before.
    pub turn: usize,
    pub purpose: Purpose,
    early: bool,
    attempt: u64,
    began: Duration,
    credentials: Arc<Credentials>,
}

pub struct Connection<S> {
    pub socket: S,
    pub line: Line,
    url: usize,
    took_shortcut: bool,
    /// For a node other than its partner's.
    parting: Search,
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("{0}")]
    Dial(String),
    #[error(transparent)]
    Line(#[from] LineError),
    #[error("the connection was lost ({0})")]
    Io(#[from] std::io::Error),
    #[error("the node stopped answering, is cut off or is being drained; moving to another")]
    Left,
    #[error("moving away from the node of the worker's other link")]
    Parted,
    #[error("the download is slow; trying another node")]
    Slow,
    #[error("logging in again with the new token")]
    NewToken,
}

impl<S> Uplink<S> {
    /// With `early`, see [`Line::set_early`].
    pub fn new(
        config: Arc<LinkConfig>,
        credentials: Credentials,
        partner: Option<Partner>,
        early: bool,
        mut rng: Rng,
    ) -> Self {
        let mut outputs = VecDeque::new();
        let urls = config.urls().unwrap_or_else(|error| {
            outputs.push_back(Output::Event(LinkEvent::Down(error.to_string())));
            Vec::new()
        });
        let mut redial = Redial::new(urls.len(), rng.fork());
        if partner.is_some() && !urls.is_empty() {
            let mut ranking = affinity::ranking(&urls, credentials.identity.address());
            // The best node is for the link that serves clients.
            ranking.rotate_left(usize::from(credentials.serve.is_none()));
            redial.set_ranking(ranking);
        }
        Self {
            credentials: Arc::new(credentials),
            config,
            partner,
            redial,
            pace: Pace::default(),
            avoided: Vec::new(),
            current: None,
            failures: vec![None; urls.len()],
            turns: vec![0; urls.len()],
            reported: None,
            early,
            has_shortcut: false,
            has_warned: false,
            was_suspect: false,
            was_outage: false,
            was_searching: false,
            rng,
            outputs,
            urls,
        }
    }

    /// It takes any node but theirs, even one that asks parties to leave.
    pub fn avoiding(self, avoided: Vec<Side>) -> Self {
        Self { avoided, ..self }
    }

    pub fn avoided(&self) -> &[Side] {
        &self.avoided
    }

    pub fn config(&self) -> &Arc<LinkConfig> {
        &self.config
    }

    pub fn credentials(&self) -> &Credentials {
        &self.credentials
    }

    pub fn connection(&mut self) -> Option<&mut Connection<S>> {
        self.current.as_mut()
    }

    /// Whether it wants a connection, or a better one.
    pub fn is_searching(&self) -> bool {
        self.current.as_ref().is_none_or(|Connection { line, parting, .. }| {
            let has_better = line.is_draining() || parting.is_on() || self.pace.is_searching();
            line.is_suspect() || (has_better && self.avoided.is_empty())
        })
    }

    /// Call it before the line is run. `task` is woken when the partner has more news.
    pub fn handle_partner(&mut self, task: &Waker, now: Now) {
        if let (Some(current), Some(partner)) = (&mut self.current, &self.partner)
            && let Some(node) = partner.take_doubt(task)
        {
            current.line.handle_doubt(node, now);
        }
    }

    pub fn handle_dialled(&mut self, new: Connection<S>, now: Now) {
        let old = self.line();
        let is_better = old.is_none_or(|old| {
            let is_another = old.is_draining() || new.line.node() != old.node();
            old.is_suspect() || (!new.line.is_draining() && is_another)
        });
        let is_avoided = |node| self.avoided.iter().any(|side| side.contains_key(&node));
        if !is_better || new.line.node().is_some_and(is_avoided) {
            self.outputs.push_back(Output::Close(new.socket));
            return self.redial.handle_declined(new.url, now);
        }
        let is_fine = old.is_some_and(|old| !old.is_suspect() && !old.is_draining());
        let choice = if self.pace.is_searching() { Failure::Slow } else { Failure::Parted };
        self.handle_lost(if is_fine { choice } else { Failure::Left }, now);
        self.outputs.push_back(Output::DropDials);
        self.redial.handle_chosen(new.url, now);
        (self.current, self.early) = (Some(new), false);
    }

    pub fn handle_dial_failed(&mut self, index: usize, failure: &Failure, now: Now) {
        self.redial.handle_failure(index, now);
        self.failures[index] = Some(self.describe(index, failure));
        if self.current.is_none() && self.failures.iter().all(Option::is_some) {
            let reasons: Vec<_> = self.failures.iter().flatten().cloned().collect();
            self.report(reasons.join("; "));
        }
    }

    pub fn handle_lost(&mut self, failure: Failure, now: Now) {
        let Some(Connection { socket, line, url, .. }) = self.current.take() else { return };
        self.outputs.push_back(Output::Close(socket));
        let is_refused = matches!(failure, Failure::Line(LineError::Refused(_)));
        if is_refused {
            self.reload_tokens();
        }
        self.pace.handle_move();
        // A login that was cut short, as when nodes die one after another, says nothing of demand.
        if line.is_open() || is_refused {
            self.redial.set_eager(line.is_in_demand());
        }
        self.redial.handle_lost(url, now);
        // The owner never knew of that connection, and a better one is already there.
        if matches!(failure, Failure::Left) && !line.was_announced() {
            return;
        }
        let reason = self.describe(url, &failure);
        self.failures[url] = Some(reason.clone());
        if line.was_announced() {
            self.reported = None;
        }
        self.report(reason);
    }

    /// See [`crate::Link::follow`].
    pub fn follow(&mut self, worker: Address) {
        self.redial.set_ranking(affinity::ranking(&self.urls, worker));
    }

    /// See [`crate::LinkSender::retry_now`].
    pub fn handle_retry(&mut self) {
        self.redial.handle_retry();
    }

    /// Returns when to run the line and call this again, unless something happens sooner.
    pub fn advance(&mut self, now: Now) -> Option<Duration> {
        self.review_login(now);
        let (parting_at, pace_at) = (self.confer(now), self.review_pace(now));
        let is_outage = self.current.is_none() && self.redial.is_outage();
        if !mem::replace(&mut self.was_outage, is_outage) && is_outage {
            self.outputs.push_back(Output::Event(LinkEvent::Outage));
        }
        let is_suspect = self.line().is_some_and(Line::is_suspect);
        if !mem::replace(&mut self.was_suspect, is_suspect) && is_suspect {
            self.redial.handle_suspicion(now);
            let node = self.line().and_then(Line::node);
            self.partner.iter().zip(node).for_each(|(partner, node)| partner.pass_doubt(node));
        }
        if let Some(line) = self.line().filter(|line| line.is_open()) {
            self.redial.set_patience(line.patience());
        }
        let has_a_node = self.current.is_some() || !self.avoided.is_empty();
        self.redial.set_content(has_a_node && !is_suspect);
        let is_searching = self.is_searching();
        if mem::replace(&mut self.was_searching, is_searching) && !is_searching {
            self.outputs.push_back(Output::DropDials);
            self.redial.handle_abandoned();
        }
        let dial_at = if is_searching { self.start_dials(now) } else { None };
        [parting_at, pace_at, dial_at, self.line().map(Line::poll_timeout)]
            .into_iter()
            .flatten()
            .min()
    }

    pub fn poll_output(&mut self) -> Option<Output<S>> {
        self.outputs.pop_front()
    }

    pub fn into_connection(self) -> Option<Connection<S>> {
        self.current
    }

    fn line(&self) -> Option<&Line> {
        self.current.as_ref().map(|current| &current.line)
    }

    fn start_dials(&mut self, now: Now) -> Option<Duration> {
        let other = self.partner.as_ref().map(Partner::place).unwrap_or_default();
        self.redial.set_partner(other.url, other.node.is_some());
        while let Some(index) = self.redial.poll_dial(now) {
            if let (Some(partner), None) = (&self.partner, &self.current) {
                partner.set_own_place(Place { url: Some(index), ..Place::default() });
            }
            let turn = self.turns[index];
            self.turns[index] += 1;
            // After a silent node, commands are late already, and the login is known to be good.
            let is_failover = self.line().is_some_and(|old| old.is_open() && old.is_suspect());
            let early = is_failover || (self.early && turn == 0);
            // A firewall on the way may object to the shortcut, so some dials are always plain. And
            // only a plain one learns, before it logs in, whether its node is better than the last.
            // Parties that lost the relay together have had as many turns, so chance decides.
            let is_promising =
                turn == 0 || (self.has_shortcut && turn > 1 && self.rng.below(PLAIN_EVERY) > 0);
            let takes_any = (early || self.current.is_none()) && self.avoided.is_empty();
            let purpose = match is_promising && takes_any {
                true => Purpose::EarlyLink,
                false => Purpose::Link,
            };
            self.outputs.push_back(Output::Dial(Dial {
                index,
                url: self.urls[index].clone(),
                turn,
                purpose,
                early,
                attempt: self.rng.u64(),
                began: now.tick,
                credentials: self.credentials.clone(),
            }));
        }
        self.redial.poll_timeout()
    }

    fn review_login(&mut self, now: Now) {
        let Some(current) = &mut self.current else { return };
        if current.line.is_open() {
            self.has_shortcut |= current.took_shortcut;
            self.failures.fill(None);
            self.reported = None;
        }
        let Some(expiry_ms) = current.line.poll_token_expiry() else { return };
        if self.reload_tokens() {
            self.handle_lost(Failure::NewToken, now);
        } else if !mem::replace(&mut self.has_warned, true) {
            let hours = expiry_ms.saturating_sub(now.wall_ms).div_ceil(3_600_000);
            tracing::warn!(
                "the relay's token expires within {hours} h: get the new one from your institute, \
                 for `sealrun init --token` or the `token` in worker.toml"
            );
        }
    }

    /// Of two links on one node, the one that serves nothing moves, since no client notices that.
    fn confer(&mut self, now: Now) -> Option<Duration> {
        let (Connection { line, url, parting, .. }, partner) =
            self.current.as_mut().zip(self.partner.as_ref())?;
        line.poll_doubt().into_iter().for_each(|node| partner.pass_doubt(node));
        let (node, has_peers, other) = (line.node(), line.has_peers(), partner.place());
        partner.set_own_place(Place { url: Some(*url), node, has_peers });
        let may_move = self.credentials.serve.is_none();
        let together = may_move && node == other.node && (has_peers || other.has_peers);
        parting.review(together, Some(line.last_work()), now.tick)
    }

    /// A busy node is slow for a reason that more dials would only add to.
    fn review_pace(&mut self, now: Now) -> Option<Duration> {
        let downloads = self.credentials.lane == Lane::Bulk && self.credentials.serve.is_none();
        let line = &mut self.current.as_mut().filter(|_| downloads)?.line;
        let (bytes, heard) = line.poll_progress();
        self.pace.handle_progress(bytes, heard);
        self.pace.review(line.has_peers() && line.patience().is_zero(), now.tick)
    }

    /// Returns whether they have changed.
    fn reload_tokens(&mut self) -> bool {
        let tokens = self.config.reload_tokens().filter(|new| *new != self.credentials.tokens);
        let Some(tokens) = tokens else { return false };
        Arc::make_mut(&mut self.credentials).tokens = tokens;
        self.has_warned = false;
        true
    }

    fn report(&mut self, reason: String) {
        self.outputs.push_back(Output::DropCommands);
        if self.reported.as_ref() != Some(&reason) {
            self.reported = Some(reason.clone());
            self.outputs.push_back(Output::Event(LinkEvent::Down(reason)));
        }
    }

    fn describe(&self, url: usize, failure: &Failure) -> String {
        let reason = format!("relay {}: {failure}", self.urls[url]);
        tracing::debug!("{reason}");
        reason
    }
}

impl Dial {
    /// The socket is open. After the shortcut, it comes with the login's nonce.
    pub fn opened<S>(self, socket: S, nonce: Option<[u8; 32]>, now: Now) -> Connection<S> {
        let mut line = Line::new(self.credentials, self.attempt, now);
        // TCP, TLS and the upgrade take a round trip each.
        let trips = 1 + u32::from(self.url.tls) + u32::from(nonce.is_none());
        line.set_round_trip(((now.tick - self.began) / trips).min(LONGEST_GUESS));
        // Whatever listens on the party's own machine, such as a tunnel, is there by its own choice.
        if !self.url.is_loopback() {
            line.set_host(self.url.bare_host());
        }
        if self.early {
            line.set_early();
        }
        if let Some(nonce) = nonce {
            line.handle_nonce(nonce, now);
        }
        let (url, took_shortcut) = (self.index, nonce.is_some());
        Connection { socket, line, url, took_shortcut, parting: Search::default() }
    }
}
