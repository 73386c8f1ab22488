//! Reads from every mirror in every way, whether or not a client happens to, and holds what is
//! served against what had been confirmed as taken away when the read arrived.

use super::{CLIENTS, Who, World};
use crate::Promise;
use sealrun_protocol::{
    Address, BlobId, Envelope, Identity, JobId, PublicKeys, codec,
    fleet::{Put, Query},
    job::{Request, Verdict},
    mailbox::{MAX_SEARCH_TAGS, MailboxKey, Message, Name, Search},
    mirror::{Answer, MirrorCall, MirrorReply, ToMirror},
    route::{Datagram, Delivery, LinkEvent, Route},
    session::{DataDigest, Initiator},
};
use sealrun_transfer::wire::{self, Pass, Pull, Spans, Ticket};
use sealrun_worker::Command;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// In a return route, it marks the answer to a probe.
const PROBES: u64 = u64::MAX;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Taken {
    /// The right to read anything.
    Grant(Address),
    Backup(Address),
    Result(JobId),
    /// The key no longer leads to this job.
    Key(JobId),
}

#[derive(Default)]
pub struct Access {
    /// What has been confirmed as taken away, and how many probes came before that.
    taken: BTreeMap<Taken, usize>,
    probes: Vec<Probe>,
    /// A mirror has gone back to a snapshot, which may even say that it is the only member.
    pub has_snapshot: bool,
    /// The worker has confirmed the command with the number [`Access::COMMAND`].
    pub is_answered: bool,
    /// What it answered to that command, if anything.
    pub answer: Option<Result<serde_json::Value, String>>,
    /// This node's blobs hear only probes.
    pub bulk_is_cut_at: Option<usize>,
    /// So do every node's.
    pub loses_bulk: bool,
    /// No mirror hears of another's copies, so only the worker can repair one.
    pub loses_surveys: bool,
    /// A worker that starts now sends every piece itself, as a user who leaves inputs does.
    pub orders_no_fetches: bool,
    /// What mirrors have served since this was last emptied.
    pub served: Vec<Served>,
    /// Each node that has ever served a job's deposit, and so has its bytes.
    pub holders: BTreeSet<(JobId, usize)>,
    /// How each small result that a mirror has served ends.
    pub result_ends: BTreeMap<JobId, [u8; 16]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Served {
    Deposit(JobId),
    Blob(JobId),
    Backup(Address),
}

enum Probe {
    Search(usize, Address, MailboxKey, Vec<(Name, JobId)>),
    Download(Address, JobId),
    Backup(Address, Box<Initiator>),
    Write,
}

impl Access {
    pub const COMMAND: u64 = u64::MAX;

    pub fn confirm(&mut self, taken: Taken) {
        tracing::debug!("confirmed: {taken:?} is taken away");
        self.taken.entry(taken).or_insert(self.probes.len());
    }

    pub fn is_lost(&self, node: usize, event: &LinkEvent) -> bool {
        let LinkEvent::Delivery(Delivery { from, .. }) = event else { return false };
        (self.loses_bulk || self.bulk_is_cut_at == Some(node))
            && !matches!(from, Route::Back { node: PROBES, .. })
    }

    pub fn give_back(&mut self, taken: &Taken) {
        self.taken.remove(taken);
    }

    /// Every member that held the changes may be lost.
    pub fn excuse(&mut self) {
        self.taken.clear();
    }
}

impl World {
    /// The checker then holds each outcome against all that is ever said of its job.
    pub fn search_mirrors(&mut self) {
        for client in [0, CLIENTS - 1] {
            let user = self.clients[client].user.clone();
            let own = self.clients.iter().filter(|it| it.user.address() == user.address());
            let requests = own.flat_map(|it| it.requests.iter().rev().take(MAX_SEARCH_TAGS / 2));
            let jobs = Vec::from_iter(requests.map(Request::id));
            self.search_for(&user, jobs.iter().map(|&job| (Name::Outcome(job), job)).collect());
            let has_blob = |job: &&JobId| self.blob_of_job(**job).is_some();
            if let Some(&job) = self.dice.any(Vec::from_iter(jobs.iter().filter(has_blob))) {
                self.pull_from_all(&user, job);
            }
        }
    }

    /// Each name comes with the job that it once led to.
    pub fn search_for(&mut self, user: &Identity, names: Vec<(Name, JobId)>) {
        let worker = self.worker.address();
        let key = MailboxKey::new(user, worker);
        let search = Search::new(user, worker, 0, names.iter().map(|it| key.tag(&it.0)).collect());
        let head = Envelope::Mailbox(Message::Search(search)).encode();
        for node in self.awake_nodes() {
            let from = self.add_probe(Probe::Search(node, user.address(), key, names.clone()));
            let event = LinkEvent::Delivery(Delivery {
                from,
                head: head.clone(),
                data: Default::default(),
            });
            self.step_mirror(node, |mirror, now| mirror.handle_link(&event, now));
        }
    }

    pub fn pull_from_all(&mut self, reader: &Identity, job: JobId) {
        let Some(blob) = self.blob_of_job(job) else { return };
        self.pull_with(Pass::new(reader, blob), job);
    }

    pub fn pull_with(&mut self, pass: Pass, job: JobId) {
        let Some(blob) = self.blob_of_job(job) else { return };
        let ticket = Ticket { transfer: self.dice.u64(), source: 0, stamp: 0 };
        let (worker, pieces) = (self.worker.address(), Spans(vec![(0, 1)]));
        let head =
            wire::Message::Pull(Pull { ticket, worker, blob, pieces, pass, path: None }).head();
        let from = self.add_probe(Probe::Download(pass.user.unwrap_or(pass.key.address()), job));
        for node in self.awake_nodes() {
            let delivery = Delivery { from, head: head.clone(), data: Default::default() };
            self.call_blobs(node, LinkEvent::Delivery(delivery));
        }
    }

    pub fn ask_for_backups(&mut self, holder: &Arc<Identity>) {
        let (call, mut rng) =
            (MirrorCall(1, ToMirror::GetRecovery(self.worker.address())), self.dice.rng());
        for node in self.awake_nodes() {
            let Some(keys) = self.nodes[node].mirror_keys() else { continue };
            let mut session = Initiator::new(holder, &keys, &mut rng).expect("a mirror's keys");
            let head = session.seal(&call, DataDigest::NONE, &mut rng);
            let from = self.add_probe(Probe::Backup(holder.address(), session.into()));
            let event = LinkEvent::Delivery(Delivery { from, head, data: Default::default() });
            self.step_mirror(node, |mirror, now| mirror.handle_link(&event, now));
        }
    }

    /// A write that reaches this mirror alone.
    pub fn put_on(&mut self, node: usize, fleet: Address, put: Put) {
        let (known, successors_of) = Default::default();
        let data = codec::encode(&Query { fleet, put: Some(put), known, successors_of }).into();
        let (from, head) = (self.add_probe(Probe::Write), Envelope::FleetQuery(0).encode());
        let event = LinkEvent::Delivery(Delivery { from, head, data });
        self.step_mirror(node, |mirror, now| mirror.handle_link(&event, now));
    }

    /// Returns false unless a mirror has sent it in answer to a probe.
    pub(super) fn note_answer(&mut self, datagram: &Datagram) -> bool {
        let [(Route::Back { node: PROBES, connection }, head)] = &datagram.to[..] else {
            return false;
        };
        let probe = *connection as usize;
        match (&mut self.access.probes[probe], Envelope::decode(head)) {
            (
                Probe::Search(node, user, key, names),
                Ok(Envelope::Mailbox(Message::Found(_, len))),
            ) => {
                let letter = key.open(&datagram.data, len).expect("the mirror is honest");
                let job = letter.job;
                self.access.holders.insert((job, *node));
                let end = datagram.data[len as usize..].last_chunk();
                self.access.result_ends.extend(end.map(|&end| (job, end)));
                let by_key =
                    names.iter().any(|it| matches!(it, (Name::Key(_), old) if *old == job));
                let rights = [Taken::Grant(*user), Taken::Result(job)];
                let rights = rights.into_iter().chain(by_key.then_some(Taken::Key(job)));
                self.note_served(probe, Served::Deposit(job), rights);
                self.report.count("heard: an outcome from a mirror");
                for signed in letter.statements {
                    self.checker.note_statement(&signed, self.now);
                }
            }
            (&mut Probe::Download(reader, job), Ok(Envelope::Bulk(bytes))) => {
                if let Ok(wire::Message::Piece(..)) = codec::decode(&bytes) {
                    let rights = [Taken::Grant(reader), Taken::Result(job)];
                    self.note_served(probe, Served::Blob(job), rights);
                }
            }
            (Probe::Backup(holder, session), Ok(envelope)) => {
                let (holder, reply) = (*holder, session.receive(envelope, DataDigest::NONE));
                if let Ok(MirrorReply { answer: Answer::Recovery(Some(_)), .. }) = reply {
                    self.note_served(probe, Served::Backup(holder), [Taken::Backup(holder)]);
                }
            }
            _ => {}
        }
        true
    }

    pub fn command_to_confirm(&mut self, copy: usize, command: Command) {
        (self.access.is_answered, self.access.answer) = (false, None);
        self.step_worker(copy, |worker, now| worker.handle_command(Access::COMMAND, command, now));
    }

    /// As the relay's directory would.
    pub fn introduce(&mut self, copy: usize, keys: &PublicKeys) {
        self.step_worker(copy, |worker, now| {
            worker.handle_link(LinkEvent::Keys(keys.clone()), now)
        });
    }

    /// For a calm, in which no statement is held up on its way. That a job never started is no secret.
    pub fn check_worker_has_kept(&mut self, client: usize, job: JobId) {
        let entry = self.clients[client].book().and_then(|book| book.job(job));
        if let Some(Verdict::Ended(outcome)) = entry.and_then(|entry| entry.verdict())
            && outcome.started != Some(false)
        {
            self.checker.fail(Promise::Access, format!("the worker sent the outcome of {job:?}"));
        }
    }

    fn note_served(&mut self, probe: usize, what: Served, needs: impl IntoIterator<Item = Taken>) {
        self.access.served.push(what);
        if self.access.has_snapshot || self.epoch_may_change {
            return;
        }
        for right in needs {
            if self.access.taken.get(&right).is_some_and(|&probes| probes <= probe) {
                let what = format!("a mirror served {what:?} after {right:?} was taken away");
                self.checker.fail(Promise::Access, what);
            }
        }
    }

    fn add_probe(&mut self, probe: Probe) -> Route {
        self.access.probes.push(probe);
        Route::Back { node: PROBES, connection: self.access.probes.len() as u64 - 1 }
    }

    pub fn blob_of_job(&self, job: JobId) -> Option<BlobId> {
        self.checker.outcome(job)?.output.as_ref()?.blob_ids().pop()
    }

    fn awake_nodes(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&node| self.is_awake(Who::Node(node))).collect()
    }
}
