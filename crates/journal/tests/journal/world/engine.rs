//! Moves time and messages along, and checks what is committed.

use super::{Copy, MS, Node, World};
use sealrun_journal::Journal;
use sealrun_parcel::{Parcel, Part};
use sealrun_protocol::{
    Address, Envelope, Now,
    mirror::{MirrorCall, MirrorReply, ToMirror},
    route::{Datagram, Delivery, LinkCommand, LinkEvent, MirrorInfo, Route},
    session::{DataDigest, Initiator},
};
use sealrun_storage::fake::FakeDisk;
use std::time::{Duration, Instant};

pub(super) enum Event {
    ToCopy(usize, LinkEvent),
    ToNode(Address, Delivery),
    CopySynced(usize, u64),
    /// Mirrors get their timers only while they copy a log from each other.
    NodeTimeout(usize),
}

impl World {
    pub fn reaches(&mut self, within: Duration, mut done: impl FnMut(&mut Self) -> bool) -> bool {
        let (end, mut steps_in_no_time) = (self.now + within, 0);
        while !done(self) {
            let timers = self.copies.iter().enumerate();
            let timer =
                timers.filter_map(|(i, c)| Some((c.journal.as_ref()?.poll_timeout()?, i))).min();
            let event = self.events.first_key_value().map(|(&(at, _), _)| at);
            let Some(at) =
                timer.map(|(at, _)| at).into_iter().chain(event).min().filter(|&at| at <= end)
            else {
                self.now = end;
                return false;
            };
            steps_in_no_time = if at > self.now { 0 } else { steps_in_no_time + 1 };
            assert!(steps_in_no_time < 10_000, "time stands still");
            self.now = self.now.max(at);
            match timer.filter(|_| event != Some(at)) {
                Some((_, copy)) => self.drive(copy, |journal, now| journal.handle_timeout(now)),
                None => self.next_event(),
            }
        }
        true
    }

    /// The relay's answer to a command that is not a datagram.
    pub fn answer(&self, command: &LinkCommand) -> Option<LinkEvent> {
        let keys = |node: &Node| node.mirror.identity().public().clone();
        let info = |(index, node): (usize, &Node)| MirrorInfo {
            id: None,
            node: format!("node{index}"),
            keys: Some(keys(node)),
            up: node.up && !node.shown_down,
            draining: node.draining,
            ..MirrorInfo::default()
        };
        match command {
            LinkCommand::Lookup(address) => self
                .nodes
                .iter()
                .map(keys)
                .find(|keys| keys.address() == *address)
                .map(LinkEvent::Keys),
            _ => Some(LinkEvent::Mirrors(
                self.nodes.iter().enumerate().filter(|(_, n)| n.listed).map(info).collect(),
            )),
        }
    }

    /// Has a node handle one delivery, and returns its replies.
    pub fn serve(&mut self, node: usize, delivery: Delivery) -> Vec<Datagram> {
        let now = self.nodes_time();
        let node = &mut self.nodes[node];
        if let Some((responder, lie)) = &mut node.liar {
            let Ok(Envelope::Call(call, opening)) = Envelope::decode(&delivery.head) else {
                return Vec::new();
            };
            let (id, digest) = (call.session, DataDigest::of(&delivery.data));
            let Ok((session, call)) =
                responder.open((call, opening), digest, &mut self.rng, |_| ())
            else {
                return vec![Datagram::new(delivery.from, Envelope::NoSession(id).encode())];
            };
            let (reply, data) = lie(call);
            let head = session.seal(&reply, DataDigest::of(&data), &mut self.rng);
            return vec![Datagram { to: vec![(delivery.from, head)], data: data.into() }];
        }
        node.mirror.handle_link(&LinkEvent::Delivery(delivery), now).unwrap();
        Self::drain_node(node, now)
    }

    fn nodes_time(&self) -> Now {
        Now { wall_ms: (self.now + self.nodes_ahead).as_millis() as u64, ..self.time() }
    }

    fn drain_node(node: &mut Node, now: Now) -> Vec<Datagram> {
        node.mirror.flush(now).unwrap();
        while node.disk.finish_syncs() {
            node.mirror.handle_synced(now).unwrap();
        }
        let datagram =
            |command| if let LinkCommand::Send(datagram) = command { Some(datagram) } else { None };
        std::iter::from_fn(|| node.mirror.poll_command()).filter_map(datagram).collect()
    }

    /// Makes one call as the worker, past its journal, and returns the reply and its data.
    pub fn call(&mut self, node: usize, message: ToMirror) -> (MirrorReply, Vec<u8>) {
        self.call_with(node, message, Vec::new())
    }

    pub fn call_with(
        &mut self,
        node: usize,
        message: ToMirror,
        data: Vec<u8>,
    ) -> (MirrorReply, Vec<u8>) {
        let keys = self.nodes[node].mirror.identity().public();
        let mut session = Initiator::new(&self.identity, keys, &mut self.rng).unwrap();
        let head = session.seal(&MirrorCall(1, message), DataDigest::of(&data), &mut self.rng);
        let from = Route::Back { node: 0, connection: u64::MAX };
        let datagram = self.serve(node, Delivery { from, head, data: data.into() }).remove(0);
        let Ok(Envelope::Reply(sealed)) = Envelope::decode(&datagram.to[0].1) else {
            panic!("no reply")
        };
        (session.open(sealed, DataDigest::of(&datagram.data)).unwrap(), datagram.data.into())
    }

    fn next_event(&mut self) {
        match self.events.pop_first().expect("one is due").1 {
            Event::ToCopy(copy, event) => {
                self.drive(copy, |journal, now| journal.handle_link(&event, now))
            }
            Event::CopySynced(copy, ticket) => {
                if self.copies[copy].disk.finish_syncs_through(ticket) {
                    self.drive(copy, |journal, now| journal.handle_synced(now));
                }
            }
            Event::ToNode(address, delivery) => {
                let is_cut = |node| match delivery.from {
                    Route::Back { connection, .. } => {
                        self.cuts.contains(&(connection as usize, node))
                    }
                    _ => false,
                };
                let node = (0..self.nodes.len()).find(|&node| self.address(node) == address);
                if let Some(node) = node.filter(|&node| self.nodes[node].up && !is_cut(node)) {
                    let sent = self.serve(node, delivery);
                    self.route(node, sent);
                }
            }
            Event::NodeTimeout(node) => {
                let now = self.nodes_time();
                self.nodes[node].mirror.handle_timeout(now).unwrap();
                let sent = Self::drain_node(&mut self.nodes[node], now);
                self.route(node, sent);
            }
        }
    }

    fn route(&mut self, node: usize, sent: Vec<Datagram>) {
        let Node { up: true, mirror, .. } = &self.nodes[node] else { return };
        if let Some(at) = mirror.poll_fill_timeout() {
            self.events.retain(|_, event| !matches!(event, Event::NodeTimeout(it) if *it == node));
            self.schedule(at.saturating_sub(self.now), Event::NodeTimeout(node));
        }
        let from = Route::control(self.address(node));
        for Datagram { to, data } in sent {
            for (route, head) in to {
                let delivery = Delivery { from, head, data: data.clone() };
                self.transmit(match route {
                    Route::Back { connection, .. } => {
                        Event::ToCopy(connection as usize, LinkEvent::Delivery(delivery))
                    }
                    Route::Service { address, .. } => Event::ToNode(address, delivery),
                    Route::Part { .. } => unreachable!(),
                });
            }
        }
    }

    /// An error stops the copy, as it would a worker.
    pub(super) fn drive(
        &mut self,
        copy: usize,
        input: impl FnOnce(&mut Journal<FakeDisk>, Now) -> sealrun_journal::Result<()>,
    ) {
        let (now, began) = (self.time(), Instant::now());
        let result = self.copies[copy].journal.as_mut().map(|journal| input(journal, now));
        self.busy += began.elapsed();
        match result {
            Some(Ok(())) => self.drain_copy(copy),
            Some(Err(sealrun_journal::Error::Disk(_))) => self.copies[copy].journal = None,
            Some(Err(error)) => panic!("{error}"),
            None => {}
        }
    }

    fn drain_copy(&mut self, copy: usize) {
        while let Some(command) = self.journal(copy).poll_command() {
            let LinkCommand::Send(Datagram { to, data }) = command else {
                self.lists += usize::from(command == LinkCommand::ListMirrors);
                // As on a real node, the forgotten are named with every list.
                let forgotten = (0..self.nodes.len()).filter(|&node| self.nodes[node].forgotten);
                let names: Vec<_> = forgotten.map(|node| format!("node{node}")).collect();
                let is_due = command == LinkCommand::ListMirrors && !names.is_empty();
                is_due
                    .then_some(LinkEvent::Forgotten(names))
                    .into_iter()
                    .chain(self.answer(&command))
                    .for_each(|e| self.transmit(Event::ToCopy(copy, e)));
                continue;
            };
            self.uplink_bytes += data.len();
            let mut rest = &data[..];
            while let Some((Parcel { parts, .. }, after)) = Parcel::parse(rest) {
                self.uplink_results +=
                    parts.iter().filter(|it| matches!(it, Part::Bytes(_))).count();
                rest = after;
            }
            // Loss on the uplink costs every recipient its copy.
            if self.rng.below(100) < self.loss_percent {
                continue;
            }
            for (route, head) in to {
                let Route::Service { address, .. } = route else { unreachable!() };
                let from = Route::Back { node: 0, connection: copy as u64 };
                self.transmit(Event::ToNode(address, Delivery { from, head, data: data.clone() }));
            }
        }
        if self.copies[copy].disk.is_syncing() {
            self.schedule(MS / 2, Event::CopySynced(copy, self.copies[copy].disk.started_syncs()));
        }
        self.check(copy);
    }

    fn transmit(&mut self, event: Event) {
        if self.rng.below(100) >= self.loss_percent {
            let jitter = Duration::from_micros(self.rng.below(self.jitter.as_micros() as u64));
            let is_recipient =
                |&node: &usize| matches!(event, Event::ToNode(to, _) if to == self.address(node));
            let recipient = (0..self.nodes.len()).find(is_recipient);
            let queueing = recipient.map_or(Duration::ZERO, |node| self.nodes[node].queueing);
            self.schedule(self.latency + jitter + queueing, event);
        }
    }

    pub(super) fn schedule(&mut self, delay: Duration, event: Event) {
        self.scheduled += 1;
        self.events.insert((self.now + delay, self.scheduled), event);
    }

    fn check(&mut self, copy: usize) {
        let Copy { journal: Some(journal), checked, .. } = &mut self.copies[copy] else { return };
        if journal.committed() <= *checked {
            return;
        }
        let (epoch, term, committed) =
            (journal.epoch(), journal.status().term, journal.committed());
        for (&(_, seq), &(earlier, _)) in
            self.history.range((epoch, committed + 1)..(epoch, u64::MAX))
        {
            assert!(
                earlier >= term || *checked > 0,
                "term {term} lacks entry {seq} of term {earlier}"
            );
        }
        for seq in journal.first_seq().max(*checked + 1)..=committed {
            let Ok(payload) = journal.read(seq) else { return };
            let (_, first) = self.history.entry((epoch, seq)).or_insert((term, payload.clone()));
            assert_eq!(*first, payload, "entry {seq} was committed twice");
        }
        *checked = committed;
    }
}
