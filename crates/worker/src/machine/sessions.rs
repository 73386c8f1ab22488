//! Sessions with clients, who watches which job, and what waits to be sent.
//!
//! A stored statement waits as a reference and is read when its turn comes, so asking for many
//! large outcomes at once costs no memory and delays nobody else.

use super::commits::entry::Keys;
use sealrun_protocol::{
    Address, Identity, JobId, KeyProof, Rng, SessionId, codec,
    compat::List,
    limits::BATCH_BYTES,
    mailbox::MailboxKey,
    message::{ClientMessage, WorkerMessage},
    route::{Datagram, Route},
    session::{DataDigest, Opening, Responder, Sealed, SessionError},
    signed::{Signed, Verifier},
};
use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

const MAX_SESSIONS: usize = 32_768;
/// Statements remembered for each session, in case their message is reported lost.
const MAX_SENT: usize = 2048;
/// A session that was sent no statement for this long has its list of them dropped.
const SENT_LIFETIME: Duration = Duration::from_secs(60);
const MAX_WAITING_ITEMS: usize = 16_384;
const MAX_WAITING_BYTES: usize = 32 << 20;
const MAX_RIDERS: usize = 64;
const MAX_WATCHERS: usize = 32;

/// Of a user who has left their request on the mirrors. Nothing is sent to it.
pub const NO_SESSION: SessionId = SessionId([0; 16]);

pub type Call = (Sealed, Option<Opening>);

/// Who is asking. The session proves the address.
#[derive(Clone, Copy)]
pub struct Caller {
    pub session: SessionId,
    pub user: Address,
}

pub struct Sessions {
    open: Responder<Peer>,
    /// Sessions with something to send.
    turns: VecDeque<SessionId>,
    watchers: HashMap<JobId, Vec<SessionId>>,
    waiting: HashMap<SessionId, VecDeque<Item>>,
    waiting_bytes: usize,
    /// The keys of the outcomes that went ahead of their commits, by a way that still stands.
    ahead: Keys,
    /// The key of the user whom [`NO_SESSION`] stands for at present.
    absent: Option<Verifier>,
    tidy_at: Duration,
}

struct Peer {
    route: Route,
    verifier: Verifier,
    /// Offered, and not yet needed.
    mailbox: Option<MailboxKey>,
    /// Messages that are not worth a datagram of their own, and go first in the next.
    riders: Vec<WorkerMessage>,
    sent: VecDeque<(u64, JobId)>,
    /// What replies with lower counters held is forgotten.
    sent_from: u64,
    sent_lately: bool,
}

pub enum Item {
    /// With the job to speak of again if the message is lost.
    Ready(WorkerMessage, Option<JobId>),
    Stored(JobId, Stored),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stored {
    Receipt,
    LastStatement,
    Request,
}

/// The messages that go to a session in one datagram.
pub struct Reply {
    session: SessionId,
    messages: Vec<WorkerMessage>,
    jobs: Vec<JobId>,
    bytes: usize,
}

impl Peer {
    fn new(route: Route, verifier: Verifier) -> Self {
        Self {
            route,
            verifier,
            mailbox: None,
            riders: Vec::new(),
            sent: VecDeque::new(),
            sent_from: 0,
            sent_lately: false,
        }
    }

    fn note_sent(&mut self, counter: u64, job: JobId) {
        self.sent.push_back((counter, job));
        self.sent_lately = true;
        if self.sent.len() > MAX_SENT {
            self.sent_from = self.sent.pop_front().map_or(0, |(counter, _)| counter + 1);
        }
    }
}

impl Sessions {
    pub fn new(identity: Arc<Identity>) -> Self {
        Self {
            open: Responder::new(identity, MAX_SESSIONS),
            turns: VecDeque::new(),
            watchers: HashMap::new(),
            waiting: HashMap::new(),
            waiting_bytes: 0,
            ahead: HashMap::new(),
            absent: None,
            tidy_at: Duration::ZERO,
        }
    }

    pub fn open_call(
        &mut self,
        from: Route,
        call: Call,
        rng: &mut Rng,
    ) -> Result<(Caller, Vec<ClientMessage>), SessionError> {
        let (id, peer) = (call.0.session, |key: &_| Peer::new(from, Verifier::new(*key)));
        let (session, List(messages)) = self.open.open(call, DataDigest::NONE, rng, peer)?;
        if mem::replace(&mut session.state.route, from) != from {
            self.ahead.retain(|_, (to, _)| *to != id);
        }
        Ok((Caller { session: id, user: session.address() }, messages))
    }

    /// Makes it the first to go when sessions run out.
    pub fn demote(&mut self, session: SessionId) {
        self.open.demote(&session);
    }

    /// Holds the key of the session's user.
    pub fn verifier(&mut self, session: SessionId) -> Option<&mut Verifier> {
        match session {
            NO_SESSION => self.absent.as_mut(),
            _ => Some(&mut self.open.get_mut(&session)?.state.verifier),
        }
    }

    pub fn stand_in_for(&mut self, user: KeyProof) {
        self.absent.take_if(|verifier| *verifier.key() != user);
        self.absent.get_or_insert_with(|| Verifier::new(user));
    }

    pub fn offer_mailbox_key(&mut self, session: SessionId, key: MailboxKey) {
        if let Some(session) = self.open.get_mut(&session) {
            session.state.mailbox = Some(key);
        }
    }

    pub fn take_mailbox_key(
        &mut self,
        session: SessionId,
        is_wanted: impl Fn() -> bool,
    ) -> Option<MailboxKey> {
        self.open.get_mut(&session)?.state.mailbox.take_if(|_| is_wanted())
    }

    /// The jobs whose statements were in those replies, or `None` if that is forgotten.
    pub fn missed(&mut self, session: SessionId, mut counters: Vec<u64>) -> Option<Vec<JobId>> {
        let peer = &self.open.get_mut(&session)?.state;
        counters.sort_unstable();
        // A job that was spoken of again since need not be a third time.
        let last = BTreeMap::from_iter(peer.sent.iter().map(|&(counter, job)| (job, counter)));
        let lost = last.into_iter().filter(|(_, counter)| counters.binary_search(counter).is_ok());
        let jobs = lost.map(|(job, _)| job).collect();
        counters.first().is_none_or(|&oldest| oldest >= peer.sent_from).then_some(jobs)
    }

    /// Clients leave without a word. Their sessions stay, since they make replays cheap to drop.
    pub fn tidy(&mut self, tick: Duration) {
        if tick < self.tidy_at {
            return;
        }
        self.tidy_at = tick + SENT_LIFETIME;
        self.watchers.shrink_to_fit();
        for peer in self.open.states_mut() {
            if !mem::take(&mut peer.sent_lately)
                && let Some((counter, _)) = mem::take(&mut peer.sent).pop_back()
            {
                peer.sent_from = peer.sent_from.max(counter + 1);
            }
        }
    }

    pub fn send(&mut self, session: SessionId, message: WorkerMessage) {
        if self.waiting_bytes < MAX_WAITING_BYTES {
            self.push(session, Item::Ready(message, None));
        }
    }

    /// If it is lost, the session is told of that ID again.
    pub fn send_about(&mut self, session: SessionId, id: JobId, message: WorkerMessage) {
        if self.waiting_bytes < MAX_WAITING_BYTES {
            self.push(session, Item::Ready(message, Some(id)));
        }
    }

    /// Leaves a message for the next reply. A client that waits for a job soon causes one.
    pub fn send_with_next(&mut self, session: SessionId, message: WorkerMessage) {
        let Some(open) = self.open.get_mut(&session) else { return };
        open.state.riders.push(message);
        if open.state.riders.len() >= MAX_RIDERS {
            for rider in mem::take(&mut open.state.riders) {
                self.send(session, rider);
            }
        }
    }

    pub fn tell_watchers_later(&mut self, job: JobId, message: &WorkerMessage) {
        for session in self.watchers.get(&job).cloned().unwrap_or_default() {
            self.send_with_next(session, message.clone());
        }
    }

    /// Has every client that waits for a job look for what was lost.
    pub fn wake_watchers(&mut self) {
        let all = BTreeSet::from_iter(self.watchers.values().flatten().copied());
        all.into_iter().for_each(|session| self.wake(session));
    }

    /// Sends a reply even if there is nothing to say.
    pub fn wake(&mut self, session: SessionId) {
        self.queue_of(session);
    }

    pub fn send_stored(&mut self, session: SessionId, job: JobId, what: Stored) {
        self.push(session, Item::Stored(job, what));
    }

    pub fn send_to_watchers(&mut self, job: JobId, message: &WorkerMessage) {
        for session in self.watchers.get(&job).cloned().unwrap_or_default() {
            self.send(session, message.clone());
        }
    }

    pub fn watch(&mut self, session: SessionId, job: JobId) {
        if session == NO_SESSION {
            return;
        }
        let watchers = self.watchers.entry(job).or_default();
        if !watchers.contains(&session) {
            if watchers.len() == MAX_WATCHERS {
                let dropped = watchers.remove(0);
                watchers.push(session);
                // A client that is still there will watch again.
                return self.send(dropped, WorkerMessage::Resync);
            }
            watchers.push(session);
        }
    }

    pub fn unwatch(&mut self, job: &JobId) {
        self.watchers.remove(job);
    }

    /// The others lose what waits to be sent to them. They are told to ask again, and so learn why.
    pub fn retain_watchers(&mut self, may_read: impl Fn(Address, &JobId) -> bool) {
        let mut dropped = BTreeSet::new();
        for (job, watchers) in &mut self.watchers {
            let is_barred =
                |id: &mut _| self.open.peek(id).is_none_or(|it| !may_read(it.address(), job));
            dropped.extend(watchers.extract_if(.., is_barred));
        }
        for (id, queue) in &mut self.waiting {
            let Some(user) = self.open.peek(id).map(|it| it.address()) else { continue };
            queue.retain(|item| match item {
                Item::Ready(_, Some(job)) | Item::Stored(job, _) if !may_read(user, job) => {
                    self.waiting_bytes -= item.bytes();
                    dropped.insert(*id);
                    false
                }
                _ => true,
            });
        }
        dropped.into_iter().for_each(|session| self.send(session, WorkerMessage::Resync));
    }

    /// The client that began to watch a job last.
    pub fn waiting_client(&self, job: JobId) -> Option<(SessionId, Route)> {
        let session = *self.watchers.get(&job)?.last()?;
        Some((session, self.open.peek(&session)?.state.route))
    }

    pub fn note_ahead(&mut self, keys: Keys) {
        self.ahead.extend(keys);
    }

    /// What went ahead on a connection that has ended may be lost, so its commit sends it whole.
    pub fn forget_ahead(&mut self) {
        self.ahead.clear();
    }

    /// Sends a statement that has just been committed. A client that was sent it ahead gets its key.
    pub fn publish(&mut self, job: JobId, statement: &Signed, last: bool) {
        let ahead = last.then(|| self.ahead.remove(&job)).flatten();
        let watchers =
            if last { self.watchers.remove(&job) } else { self.watchers.get(&job).cloned() };
        for session in watchers.unwrap_or_default() {
            let item = match (self.waiting_bytes < MAX_WAITING_BYTES, last) {
                _ if let Some((_, key)) = ahead.filter(|(to, _)| *to == session) => {
                    Item::Ready(WorkerMessage::Attached(job, key), Some(job))
                }
                (true, _) => Item::Ready(WorkerMessage::Statement(statement.clone()), Some(job)),
                (false, true) => Item::Stored(job, Stored::LastStatement),
                (false, false) => Item::Stored(job, Stored::Receipt),
            };
            self.push(session, item);
        }
    }

    /// Sends an outcome that was withheld, or was asked for while compaction was moving it.
    pub fn publish_stored(&mut self, job: JobId) {
        let ahead = self.ahead.remove(&job);
        for session in self.watchers.remove(&job).unwrap_or_default() {
            let item = match ahead.filter(|(to, _)| *to == session) {
                Some((_, key)) => Item::Ready(WorkerMessage::Attached(job, key), Some(job)),
                None => Item::Stored(job, Stored::LastStatement),
            };
            self.push(session, item);
        }
    }

    /// For the session whose turn it is. Fill it from [`Self::next_item`], then seal it.
    pub fn begin_reply(&mut self) -> Option<Reply> {
        let session = self.turns.pop_front()?;
        let riders = self.open.get_mut(&session).map(|open| mem::take(&mut open.state.riders));
        let messages = riders.unwrap_or_default();
        let bytes = messages.iter().map(message_bytes).sum();
        Some(Reply { session, messages, jobs: Vec::new(), bytes })
    }

    /// `None` once the reply is full.
    pub fn next_item(&mut self, reply: &Reply) -> Option<Item> {
        let queue = self.waiting.get_mut(&reply.session).filter(|_| reply.bytes <= BATCH_BYTES)?;
        let item = queue.pop_front()?;
        self.waiting_bytes -= item.bytes();
        Some(item)
    }

    /// A message that does not fit is the first of the next reply.
    pub fn add(&mut self, reply: &mut Reply, message: WorkerMessage, job: Option<JobId>) {
        let bytes = message_bytes(&message);
        reply.bytes += bytes;
        if reply.bytes > BATCH_BYTES && !reply.messages.is_empty() {
            self.waiting_bytes += bytes;
            self.queue_of(reply.session).push_front(Item::Ready(message, job));
        } else {
            reply.messages.push(message);
            reply.jobs.extend(job);
        }
    }

    /// `None` if the session has gone, and with it all that waited for it.
    pub fn seal(&mut self, reply: Reply, rng: &mut Rng) -> Option<Datagram> {
        let Reply { session: id, messages, jobs, .. } = reply;
        let session = self.open.get_mut(&id);
        if session.is_some() && self.waiting.get(&id).is_some_and(|rest| !rest.is_empty()) {
            self.turns.push_back(id);
        } else if let Some(rest) = self.waiting.remove(&id) {
            self.waiting_bytes -= rest.iter().map(Item::bytes).sum::<usize>();
        }
        let session = session?;
        let counter = session.next_counter();
        jobs.into_iter().for_each(|job| session.state.note_sent(counter, job));
        if messages.contains(&WorkerMessage::Resync) {
            // If this reply is lost too, the client must be told again.
            session.state.sent_from = counter + 1;
        }
        Some(Datagram::new(session.state.route, session.seal(&messages, DataDigest::NONE, rng)))
    }

    fn push(&mut self, session: SessionId, item: Item) {
        if session == NO_SESSION {
            return;
        }
        self.waiting_bytes += item.bytes();
        let queue = self.queue_of(session);
        queue.push_back(item);
        if queue.len() > MAX_WAITING_ITEMS {
            let dropped: usize =
                queue.drain(MAX_WAITING_ITEMS / 2..).map(|item| item.bytes()).sum();
            self.waiting_bytes -= dropped;
            self.push(session, Item::Ready(WorkerMessage::Resync, None));
        }
    }

    fn queue_of(&mut self, session: SessionId) -> &mut VecDeque<Item> {
        self.waiting.entry(session).or_insert_with(|| {
            self.turns.push_back(session);
            VecDeque::new()
        })
    }
}

impl Item {
    fn bytes(&self) -> usize {
        match self {
            Self::Ready(message, _) => message_bytes(message),
            _ => size_of::<Self>(),
        }
    }
}

/// At least its encoded size.
fn message_bytes(message: &WorkerMessage) -> usize {
    match message {
        WorkerMessage::Statement(signed) | WorkerMessage::Request(signed) => {
            signed.body.len() + 384
        }
        WorkerMessage::Loan(..) | WorkerMessage::Coordinator(..) => codec::encoded_len(message),
        WorkerMessage::Log(.., bytes) => bytes.len() + 64,
        WorkerMessage::Tasks(_) | WorkerMessage::History(..) => codec::encoded_len(message),
        WorkerMessage::SharedBy(_, name) => 64 + name.as_ref().map_or(0, String::len),
        WorkerMessage::Card(_, card) => 128 + 34 * card.mirrors.len(),
        WorkerMessage::Found(text, _)
        | WorkerMessage::Denied(text)
        | WorkerMessage::Invalid(_, text) => 64 + text.len(),
        WorkerMessage::KeyHeld(key, name, _) => 96 + key.len() + name.len(),
        WorkerMessage::Waiting(_, text) => 64 + text.len(),
        _ => size_of::<Item>(),
    }
}
