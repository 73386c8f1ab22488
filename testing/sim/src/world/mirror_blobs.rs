//! A mirror's production blob store, on its node's fake disk. Writing, syncing and each read are
//! events of their own, so that a fault can come between any two.

use super::{Input, Who, World, bulk::BulkInput};
use sealrun_mirror::{
    Download, Error, Mirror,
    blobs::{Blobs, Call, Copying, Fetched, Limits, Writer, Written},
};
use sealrun_protocol::{
    Now, Rng,
    policy::Clearance,
    route::{Lane, LinkCommand, LinkEvent},
};
use sealrun_storage::fake::FakeDisk;
use sealrun_transfer::answer::Answer;
use std::{collections::VecDeque, io};

pub(super) const FOLDER: &str = "blobs";

/// What a running node has of it.
pub struct BlobServer {
    pub(super) blobs: Blobs,
    writer: Writer,
    calls: Vec<Call>,
    /// A batch is being written or synced.
    is_writing: bool,
    is_rereading: bool,
    answers: VecDeque<Answer>,
}

pub enum Step {
    Write,
    Sync(Written),
    Read,
    Store(Fetched),
    Reread,
}

impl BlobServer {
    pub fn open(
        mirror: &mut Mirror<FakeDisk>,
        disk: &FakeDisk,
        quota_bytes: u64,
        rng: Rng,
    ) -> io::Result<Self> {
        let limits = Limits { quota_bytes, min_free_bytes: 128 << 10, floor_bytes: 0 };
        let blobs = Blobs::open(disk.folder(FOLDER), limits, mirror.identity().clone())?;
        mirror.set_blobs(blobs.clone());
        let (writer, calls, answers) = (Writer::new(blobs.clone(), rng), vec![], VecDeque::new());
        Ok(Self { blobs, writer, calls, is_writing: false, is_rereading: false, answers })
    }

    /// Has the mirror check each new download.
    pub fn ask(&self, mirror: &mut Mirror<FakeDisk>, now: Now) -> Result<(), Error> {
        let mut questions = std::iter::from_fn(|| self.blobs.poll_question(now.tick));
        questions.try_for_each(|download| mirror.handle_download(download, now))
    }

    pub fn handle_verdict(&self, verdict: (Download, Option<Clearance>), now: Now) {
        self.blobs.handle_verdict(verdict, now.tick);
    }
}

impl World {
    pub(super) fn call_blobs(&mut self, node: usize, event: LinkEvent) {
        let is_deaf = self.nodes[node].deaf_until > self.now || self.access.is_lost(node, &event);
        let (LinkEvent::Delivery(delivery), Some(server), false) =
            (event, self.nodes[node].blobs(), is_deaf)
        else {
            return;
        };
        match server.blobs.handle_delivery(delivery) {
            Some(call) => {
                server.calls.push(call);
                self.write_soon(node);
            }
            // The mirror may have to check a download before it is served.
            None => self.step_mirror(node, |mirror, now| mirror.handle_timeout(now)),
        }
    }

    /// Takes the answers that the store has released, and goes on with its fetches.
    pub(super) fn poll_blobs(&mut self, node: usize) {
        self.poll_copying(node);
        self.poll_rereads(node);
        let Some(server) = self.nodes[node].blobs() else { return };
        // After a failure it is tried again.
        let _ = server.blobs.drop_unwanted();
        let was_idle = server.answers.is_empty();
        server.answers.extend(std::iter::from_fn(|| server.blobs.poll_answer()));
        if was_idle && !server.answers.is_empty() {
            self.on_disk(node, Step::Read);
        }
    }

    fn poll_rereads(&mut self, node: usize) {
        let Some(server) = self.nodes[node].blobs() else { return };
        let wakes_mirror = server.blobs.has_records_to_reread();
        if server.blobs.has_rereads() && !std::mem::replace(&mut server.is_rereading, true) {
            self.on_disk(node, Step::Reread);
        }
        if wakes_mirror {
            let timeout = self.nodes[node].mirror().and_then(Mirror::poll_timeout);
            self.wake_at(Who::Node(node), timeout);
        }
    }

    fn poll_copying(&mut self, node: usize) {
        let now = self.clock(Who::Node(node)).tick;
        let Some(server) = self.nodes[node].blobs() else { return };
        let Copying { commands, fetched, wake_at } = server.blobs.poll_copying(now);
        fetched.into_iter().for_each(|fetched| self.on_disk(node, Step::Store(fetched)));
        self.wake_at(Who::Node(node), wake_at);
        self.send_from_mirror(node, Lane::Bulk, commands);
    }

    pub(super) fn step_blobs(&mut self, node: usize, step: Step) {
        if let Err(error) = self.try_step_blobs(node, step) {
            self.fail_node(node, error.into());
        }
    }

    fn try_step_blobs(&mut self, node: usize, step: Step) -> io::Result<()> {
        let now = self.clock(Who::Node(node)).tick;
        let Some(server) = self.nodes[node].blobs() else { return Ok(()) };
        let mut commands = Vec::new();
        match step {
            Step::Write => {
                let written = server.writer.write(std::mem::take(&mut server.calls), now)?;
                self.on_disk(node, Step::Sync(written));
            }
            Step::Sync(written) => {
                server.writer.sync(written, |reply| commands.push(LinkCommand::Send(reply)))?;
                server.is_writing = false;
                self.write_soon(node);
            }
            Step::Store(fetched) => {
                server.blobs.store(fetched, now)?;
                self.report.count("state: a mirror fetched pieces from another");
            }
            Step::Reread => {
                server.blobs.reread_some();
                server.is_rereading = false;
            }
            Step::Read => {
                commands.extend(
                    server.answers.front_mut().and_then(Answer::next).into_iter().flatten(),
                );
                server.answers.pop_front_if(|answer| answer.is_done());
                if !server.answers.is_empty() {
                    self.on_disk(node, Step::Read);
                }
            }
        }
        self.send_from_mirror(node, Lane::Bulk, commands);
        self.poll_copying(node);
        self.poll_rereads(node);
        Ok(())
    }

    fn write_soon(&mut self, node: usize) {
        let server = self.nodes[node].blobs().filter(|server| !server.calls.is_empty());
        if server.is_some_and(|server| !std::mem::replace(&mut server.is_writing, true)) {
            self.on_disk(node, Step::Write);
        }
    }

    fn on_disk(&mut self, node: usize, step: Step) {
        let who = Who::Node(node);
        let slowest = if self[who].slow_disk_until > self.now { 500_000 } else { 4000 };
        let delay = self.dice.micros(100, slowest);
        self.schedule(who, delay, Input::Bulk(Box::new(BulkInput::Mirror(step))));
    }
}
