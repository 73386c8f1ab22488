//! A relay node: the production router, and the production mirror on a fake disk.

pub mod crowd;
mod greetings;
mod quotas;

use super::{Input, Liar, MAX_NODES, Stop, Who, World, mirror_blobs::BlobServer, net::WireId};
use crate::Promise;
use greetings::Greeting;
use sealrun_link::frame::Frame;
use sealrun_mirror::{Error, Memos, Mirror, census};
use sealrun_protocol::{
    Address, Envelope, Now, PublicKeys, Rng,
    route::{Lane, LinkCommand, LinkEvent},
};
use sealrun_relay::{
    disks::{Obstacle, Verdict},
    message::Message,
    policy::Policy,
    quota::{Accounts, Quotas},
    router::{ConnectionId, Membership, Output, Router, Settings, State, TICK},
};
use sealrun_storage::{Memo, fake::FakeDisk};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

const AUDIT_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Node {
    pub disk: FakeDisk,
    pub draining: bool,
    pub zone: Option<String>,
    /// Answers in the mirror's place, with its key.
    pub liar: Option<Liar>,
    /// What release 0.4.0 left on its mirror.
    pub old_claims: Vec<sealrun_protocol::old_claims::Batch>,
    /// Until when calls to the mirror are lost, and until when its replies are.
    pub deaf_until: Duration,
    pub mute_until: Duration,
    /// Until when the mirror takes nothing from the router, where its calls then queue.
    pub stuck_until: Duration,
    /// How long each call on the control lane takes to reach the mirror.
    pub lag: Duration,
    pub crowd: crowd::Crowd,
    /// A bit has been flipped, so the mirror may report damage.
    pub is_damaged: bool,
    /// The mirror's address when it last ran.
    pub address: Address,
    /// Blank after a power cut.
    pub memo: Memo,
    pub node_memo: Memo,
    /// What the mirror last made of its store.
    pub doubt: Option<u64>,
    /// Its next start finds that its files are not the ones that it wrote.
    is_copy: bool,
    membership: Membership,
    /// The host's rules, as they are saved.
    rules: Policy,
    accounts: Accounts,
    process: Option<Process>,
}

struct Process {
    /// The mirror's gate shares these two.
    router: Arc<Mutex<Router>>,
    quotas: Arc<Mutex<Quotas>>,
    saved_rules: Policy,
    mirror: Mirror<FakeDisk>,
    blobs: BlobServer,
    /// The mirror's connections, on the control lane and the bulk lane.
    resident: [ConnectionId; 2],
    wires: Wires,
    greetings: BTreeMap<WireId, Greeting>,
    /// What has arrived on connections that the router has paused.
    unread: BTreeMap<ConnectionId, VecDeque<Message>>,
    next_tick: Duration,
    next_audit: Duration,
    /// As of the last audit, since a real node has only its mirror's last report.
    census: census::Report,
    /// It came while the mirror was stuck.
    held_wake: Option<Output>,
}

type Wires = BTreeMap<ConnectionId, WireId>;

impl Process {
    fn router(&self) -> MutexGuard<'_, Router> {
        lock(&self.router)
    }

    fn pass_on_standing(&mut self) {
        let standing = self.router().standing();
        self.mirror.set_standing(standing);
    }
}

impl Node {
    /// Small enough for a few jobs to fill segments and cause checkpoints and cleaning.
    pub fn mirror_settings() -> sealrun_mirror::Settings {
        sealrun_mirror::Settings {
            min_free_bytes: 32 << 10,
            segment_bytes: 32 << 10,
            checkpoint_bytes: 96 << 10,
            preallocate_bytes: 2048,
            maintenance_interval: Duration::from_secs(2),
            ..Default::default()
        }
    }

    /// Reads a copy of the whole store, as the mirror's own scrub would within a day.
    pub fn fails_scrub(&self) -> bool {
        let scrub = || {
            let mut now = Now::default();
            let mut mirror =
                Mirror::open(self.disk.copy(), Self::mirror_settings(), Rng::seeded(0), now)?;
            while let Some(tick) = mirror.poll_timeout().filter(|tick| tick.as_secs() < 60) {
                now.tick = tick;
                mirror.handle_timeout(now)?;
            }
            Ok(())
        };
        matches!(scrub(), Err(Error::Damaged(_)))
    }

    pub(super) fn stop(&mut self) {
        self.crowd = Default::default();
        if let Some(process) = self.process.take() {
            self.membership = process.router().membership();
            self.accounts = lock(&process.quotas).accounts_if_not(u64::MAX).unwrap_or_default().1;
        }
    }

    pub(super) fn blobs(&mut self) -> Option<&mut BlobServer> {
        Some(&mut self.process.as_mut()?.blobs)
    }

    pub fn rules(&self) -> &Policy {
        &self.rules
    }

    /// The part of the [all-clear](World::verdict) that needs no worker.
    pub fn are_registers_copied(&self) -> bool {
        let is_copied = |it: &Process| it.mirror.census(Now::default()).are_registers_copied;
        self.are_keys_copied() && self.process.iter().all(is_copied)
    }

    pub fn are_keys_copied(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.router().are_keys_copied())
    }

    /// How many parties' keys its directory has. A restart empties it.
    #[cfg(test)]
    pub fn keys(&self, now: Now) -> usize {
        self.process.as_ref().map_or(0, |process| process.router().gauges(now).keys)
    }

    /// The bytes of journals, and of blobs, that its mirror keeps.
    pub fn usage(&self) -> [u64; 2] {
        self.process.as_ref().map_or([0; 2], |Process { mirror, blobs, .. }| {
            [mirror.usage().map(|it| it.1).sum(), blobs.blobs.usage().iter().map(|it| it.1).sum()]
        })
    }

    pub fn left_bytes(&self) -> u64 {
        self.process.as_ref().map_or(0, |process| process.mirror.stats().left_bytes)
    }

    pub fn left_cancel_bytes(&self) -> u64 {
        self.process.as_ref().map_or(0, |process| process.mirror.stats().left_cancel_bytes)
    }

    #[cfg(test)]
    pub fn is_short_of_copies(&self, worker: Address) -> bool {
        self.process.iter().any(|it| it.mirror.is_short_of_copies(worker))
    }

    pub fn mirror(&self) -> Option<&Mirror<FakeDisk>> {
        Some(&self.process.as_ref()?.mirror)
    }

    pub(super) fn mirror_keys(&self) -> Option<PublicKeys> {
        Some(self.mirror()?.identity().public().clone())
    }

    pub(super) fn has(&self, wire: WireId) -> bool {
        let is_greeting = |process: &Process| process.greetings.contains_key(&wire);
        self.connection(wire).is_some() || self.process.as_ref().is_some_and(is_greeting)
    }

    pub(super) fn wires(&self) -> impl Iterator<Item = WireId> {
        self.process.iter().flat_map(|it| it.wires.values().chain(it.greetings.keys()).copied())
    }

    fn connection(&self, wire: WireId) -> Option<ConnectionId> {
        self.process.as_ref()?.wires.iter().find(|(_, known)| **known == wire).map(|(id, _)| *id)
    }
}

impl World {
    pub fn add_node(&mut self) {
        if self.nodes.len() < MAX_NODES {
            self.nodes.push(Node::default());
            self.boot_later(Who::Node(self.nodes.len() - 1), 100);
        }
    }

    pub fn set_draining(&mut self, node: usize, draining: bool) {
        self.nodes[node].draining = draining;
        self.step_router(node, |router, _, _| router.set_draining(draining));
    }

    /// Until the node next starts.
    #[cfg(test)]
    pub fn set_space(&mut self, node: usize, space: sealrun_protocol::route::Space) {
        self.step_router(node, |router, _, _| router.set_space(space));
    }

    /// A command of the host's, which works whether or not the node is running.
    pub fn change_rules(&mut self, node: usize, change: impl FnOnce(&mut Policy)) {
        let mut rules = self.nodes[node].rules().clone();
        change(&mut rules);
        let entries = rules.entries();
        self.nodes[node].rules = rules;
        self.step_router(node, |router, _, now| router.handle_rules(entries, now));
    }

    /// `sealrun relay forget`, run on `node`.
    pub fn forget(&mut self, node: usize, gone: usize) {
        let (mirror, wall_ms) = (self.nodes[gone].address, self.clock(Who::Node(node)).wall_ms);
        self.change_rules(node, |rules| rules.forget(url_of(gone), Some(mirror), wall_ms));
    }

    /// Whether a command that has changed this node's rules would now succeed.
    pub fn are_rules_confirmed(&self, node: usize) -> bool {
        let (who, process) = (Who::Node(node), self.nodes[node].process.as_ref());
        let copies = process.map(|it| it.router().rule_copies(self.clock(who)));
        let digest = self.nodes[node].rules().digest();
        self.is_awake(who) && copies.is_some_and(|it| it.digest == digest && it.are_a_majority())
    }

    /// What `sealrun relay status` would say of the disks.
    pub fn verdict(&self, node: usize) -> Verdict {
        let Some(process) = &self.nodes[node].process else { return Obstacle::NotRunning.into() };
        Verdict::new(&process.router(), process.census.clone(), self.clock(Who::Node(node)))
    }

    pub fn copy_mirror_folder(&mut self, node: usize) {
        self.stop(Who::Node(node), Stop::Kill);
        self.nodes[node].is_copy = true;
    }

    /// What SIGTERM does to its mirror. The node's process is left to the caller.
    #[cfg(test)]
    pub fn begin_to_stop_node(&mut self, node: usize) {
        self.step_mirror(node, |mirror, now| mirror.begin_stop(now));
    }

    /// Gives the node another disk: an old copy of its own, or an empty one.
    pub fn swap_mirror_disk(&mut self, node: usize, disk: &FakeDisk) {
        self.stop(Who::Node(node), Stop::PowerLoss);
        self.access.has_snapshot |= disk.used_bytes() > 0;
        let node = &mut self.nodes[node];
        node.disk.restore(disk);
        (node.liar, node.is_damaged) = (None, false);
        if disk.used_bytes() == 0 {
            (node.membership, node.rules, node.accounts, node.doubt) = Default::default();
            self.wiped_mirrors.push(node.address);
        }
    }

    /// Takes the node's volume back to a snapshot, while its machine stays up.
    pub fn roll_back_volume(&mut self, node: usize, snapshot: &FakeDisk) {
        self.stop(Who::Node(node), Stop::Kill);
        self.nodes[node].disk.restore(snapshot);
    }

    pub(super) fn boot_node(&mut self, node: usize) {
        let now = self.clock(Who::Node(node));
        let disk = self.nodes[node].disk.clone();
        let (mut rng, quota) = (self.dice.rng(), self.blob_quota);
        let min_free_bytes = self.margin_bytes;
        let mut settings = sealrun_mirror::Settings {
            min_free_bytes,
            left: self.left_quota,
            ..Node::mirror_settings()
        };
        if self.keeps_witnesses {
            settings.spare_delay = Duration::MAX;
        }
        // Most gaps in these short segments are under the default.
        if node % 2 == 1 {
            settings.least_hole_bytes = 1;
        }
        let opened = Mirror::open(disk.clone(), settings, rng.fork(), now)
            .and_then(|mut it| Ok((BlobServer::open(&mut it, &disk, quota, rng)?, it)));
        let (blobs, mut mirror) = match opened {
            Ok(opened) => opened,
            Err(error) => return self.fail_node(node, error),
        };
        let Node { memo, node_memo, doubt, is_copy, .. } = &mut self.nodes[node];
        let memos = Memos { mirror: memo.clone(), node: node_memo.clone() };
        *doubt = mirror.judge_store(memos, *doubt, std::mem::take(is_copy));
        let peers = (0..self.nodes.len()).filter(|&peer| peer != node).map(url_of).collect();
        let membership = self.nodes[node].membership.clone();
        let (access, zone) = (self.relay_access, self.nodes[node].zone.clone());
        let settings = Settings { access, zone, ..Settings::new(url_of(node), peers) };
        let mut router = Router::new(settings, membership, self.dice.rng(), now);
        router.handle_rules(self.nodes[node].rules.entries(), now);
        router.set_draining(self.nodes[node].draining);
        let resident = [Lane::Control, Lane::Bulk]
            .map(|lane| router.attach_mirror(mirror.identity().public(), lane, now));
        tracing::debug!("its mirror is {:?}", mirror.identity().address());
        self.nodes[node].address = mirror.identity().address();
        let mut process = Process {
            router: Arc::new(router.into()),
            quotas: Arc::new(Quotas::new(self.nodes[node].accounts.clone()).into()),
            saved_rules: Policy::default(),
            mirror,
            blobs,
            resident,
            wires: Wires::new(),
            greetings: BTreeMap::new(),
            unread: BTreeMap::new(),
            next_tick: now.tick,
            next_audit: now.tick,
            census: census::Report::default(),
            held_wake: None,
        };
        process.set_gate();
        process.pass_on_standing();
        self.nodes[node].process = Some(process);
        self.step_mirror(node, |mirror, now| mirror.handle_link(&LinkEvent::Up, now));
        self.tick_node(node);
    }

    pub(super) fn tick_node(&mut self, node: usize) {
        self.step_mirror(node, |mirror, now| mirror.handle_timeout(now));
        let now = self.clock(Who::Node(node));
        let Some(process) = &mut self.nodes[node].process else { return };
        if now.tick >= process.next_audit {
            process.next_audit = now.tick + AUDIT_EVERY;
            process.audit_storage();
            process.census = process.mirror.census(now);
        }
        if now.tick >= process.next_tick {
            process.next_tick = now.tick + TICK;
            process.pass_on_standing();
            self.step_router(node, |router, _, now| router.handle_tick(now));
        }
        let next_tick = self.nodes[node].process.as_ref().map(|process| process.next_tick);
        self.wake_at(Who::Node(node), next_tick);
    }

    pub(super) fn route(&mut self, node: usize, wire: WireId, message: Message) {
        let id = self.nodes[node].connection(wire);
        let Some(process) = &mut self.nodes[node].process else { return };
        if let Some(greeting) = process.greetings.remove(&wire) {
            self.go_on_greeting(node, wire, greeting, message);
        } else if let Some(id) = id {
            process.unread.entry(id).or_default().push_back(message);
            self.step_router(node, |_, _, _| ());
        }
    }

    pub(super) fn lose_connection(&mut self, node: usize, wire: WireId) {
        let greeting = self.nodes[node].process.as_mut().and_then(|it| it.greetings.remove(&wire));
        if let Some(Greeting::Dialled(_, dial, _)) = greeting {
            self.fail_dial(node, &dial);
        }
        let Some(id) = self.nodes[node].connection(wire) else { return };
        self.step_router(node, |router, wires, now| {
            wires.remove(&id);
            router.handle_closed(id, now);
        });
    }

    pub(super) fn call_mirror(&mut self, node: usize, event: LinkEvent) {
        if self.access.loses_surveys
            && matches!(&event, LinkEvent::Delivery(it) if it.head == Envelope::Copies.encode())
            && self.open_letter(node, &event).is_none()
        {
            return;
        }
        if self.nodes[node].deaf_until > self.now
            || self.serve_old_claims(node, &event)
            || self.intercept(node, &event)
        {
            return;
        }
        match (&mut self.nodes[node].liar, event) {
            (Some(liar), LinkEvent::Delivery(delivery)) => {
                let replies = liar.answer(&delivery, &mut self.dice);
                self.send_from_mirror(node, Lane::Control, Vec::from_iter(replies));
            }
            (_, event) => self.step_mirror(node, |mirror, now| mirror.handle_link(&event, now)),
        }
    }

    pub(super) fn step_mirror(
        &mut self,
        node: usize,
        act: impl FnOnce(&mut Mirror<FakeDisk>, Now) -> Result<(), Error>,
    ) {
        let (who, now) = (Who::Node(node), self.clock(Who::Node(node)));
        let Node { process, doubt, .. } = &mut self.nodes[node];
        let Some(Process { mirror, blobs, .. }) = process else { return };
        let acted = act(mirror, now).and_then(|()| blobs.ask(mirror, now));
        if let Err(error) = acted.and_then(|()| mirror.flush(now)) {
            return self.fail_node(node, error);
        }
        *doubt = mirror.take_new_doubt().or(*doubt);
        while let Some(verdict) = mirror.poll_download() {
            blobs.handle_verdict(verdict, now);
        }
        let (commands, timeout) =
            (std::iter::from_fn(|| mirror.poll_command()).collect(), mirror.poll_timeout());
        self.wake_at(who, timeout);
        self.watch_syncs(who);
        self.send_from_mirror(node, Lane::Control, commands);
        self.poll_blobs(node);
    }

    pub(super) fn send_from_mirror(
        &mut self,
        node: usize,
        lane: Lane,
        mut commands: Vec<LinkCommand>,
    ) {
        commands.retain(|it| !matches!(it, LinkCommand::Send(it) if self.note_answer(it)));
        if self.nodes[node].mute_until > self.now {
            commands.retain(|command| !matches!(command, LinkCommand::Send(_)));
        }
        let Some(Process { resident, .. }) = self.nodes[node].process else { return };
        let id = resident[usize::from(lane == Lane::Bulk)];
        for command in commands {
            self.step_router(node, |router, _, now| {
                router.handle_message(id, Frame::from(command).into(), now);
            });
        }
    }

    pub(super) fn fail_node(&mut self, node: usize, error: Error) {
        tracing::debug!("fails: {error}");
        match error {
            Error::Io(_) => self.stop(Who::Node(node), Stop::Kill),
            Error::Damaged(_) if self.nodes[node].is_damaged => {
                self.report.count("state: a mirror found damage");
                self.swap_mirror_disk(node, &FakeDisk::new());
            }
            error => self.checker.fail(Promise::P6, format!("on a sound disk, {error}")),
        }
    }

    pub(super) fn step_router(
        &mut self,
        node: usize,
        act: impl FnOnce(&mut Router, &mut Wires, Now),
    ) {
        let (who, now) = (Who::Node(node), self.clock(Who::Node(node)));
        let Node { process: Some(process), rules, crowd, stuck_until, .. } = &mut self.nodes[node]
        else {
            return;
        };
        let Process { router, wires, unread, saved_rules, resident, held_wake, .. } = process;
        let mut router = lock(router);
        act(&mut router, wires, now);
        unread.retain(|&id, messages| {
            while router.state(id) == State::Open
                && let Some(message) = messages.pop_front()
            {
                router.handle_message(id, message, now);
                router.handle_activity(id, now);
            }
            router.state(id) == State::Paused
        });
        // Its rules are saved as soon as it has them.
        if saved_rules != router.policy() {
            saved_rules.clone_from(router.policy());
            rules.clone_from(saved_rules);
            router.handle_rules_saved(saved_rules.digest());
        }
        let (mut sent, mut closed, mut dials) = (Vec::new(), Vec::new(), Vec::new());
        let is_stuck = *stuck_until > self.now;
        while let Some(output) = held_wake.take_if(|_| !is_stuck).or_else(|| router.poll_output()) {
            match output {
                Output::Wake(id) if is_stuck && id == resident[0] => *held_wake = Some(output),
                Output::Wake(id) => {
                    let wire = wires.get(&id).copied();
                    let lane = resident.iter().position(|&own| own == id);
                    let lane = lane.map(|at| [Lane::Control, Lane::Bulk][at]);
                    while let Some(message) = router.poll_message(id, now) {
                        if let (None, Message::Party(frame)) = (wire, &message) {
                            crowd.hear(id, frame);
                        }
                        sent.push((wire, lane, message));
                    }
                    if router.state(id) == State::Closed {
                        closed.extend(wires.remove(&id));
                    }
                }
                Output::Dial(dial) => dials.push(dial),
            }
        }
        drop(router);
        for (wire, lane, message) in sent {
            match (wire, lane, message) {
                (Some(wire), _, message) => self.transmit(who, wire, message),
                (None, Some(lane), Message::Party(frame)) => {
                    if let Some(event) = frame.into_event() {
                        self.capture(who, lane, &event);
                        let lag = self.nodes[node].lag * u32::from(lane == Lane::Control);
                        let delay = lag + Duration::from_micros(20);
                        self.schedule(who, delay, Input::event(lane, event));
                    }
                }
                _ => {}
            }
        }
        closed.into_iter().for_each(|wire| self.close(who, wire));
        for dial in dials {
            let delay = self.dice.millis(1, 20);
            self.schedule(who, delay, Input::Dial(dial));
        }
    }
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("no holder panics")
}

pub(super) fn url_of(node: usize) -> String {
    format!("ws://node{node}:1")
}
