//! A party's links: the production uplink and its lines, on fake sockets.

use super::{Input, MAX_NODES, Who, World, net::WireId, node::url_of};
use sealrun_link::{
    LinkConfig, Reload,
    dial::Purpose,
    frame::Frame,
    line::{Credentials, Line},
    partner::Partner,
    uplink::{Connection, Dial, Failure, Output, Uplink},
};
use sealrun_protocol::{
    Identity,
    route::{Lane, LinkCommand, LinkEvent},
};
use std::{
    collections::{BTreeMap, VecDeque},
    io::{self, ErrorKind},
    iter,
    sync::{Arc, Mutex},
    task::Waker,
    time::Duration,
};

/// It leads to any node.
const BALANCER: &str = "ws://balancer:1";
const DIAL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Control,
    /// A worker's second control link.
    Mirrors,
    Bulk,
}

/// One machine's.
#[derive(Default)]
pub struct Links {
    open: [Option<Link>; 3],
    /// What its settings file says, which a running link may read again.
    token: Arc<Mutex<Option<String>>>,
}

struct Link {
    uplink: Uplink<WireId>,
    /// By the number of each dial: those with no socket yet, and those that await a challenge.
    dials: BTreeMap<u64, Dial>,
    greeted: BTreeMap<u64, (usize, Connection<WireId>)>,
    commands: VecDeque<LinkCommand>,
    timer: Option<Duration>,
    is_up: bool,
}

pub enum Step {
    Timer,
    /// A dial, and when it gives up.
    Connect(u64, Duration),
}

impl Role {
    pub const ALL: [Self; 3] = [Self::Control, Self::Mirrors, Self::Bulk];

    pub fn lane(self) -> Lane {
        if self == Self::Bulk { Lane::Bulk } else { Lane::Control }
    }

    pub fn serves(self, who: Who) -> Option<Lane> {
        (matches!(who, Who::Copy(_) | Who::Instrument(_)) && self != Self::Mirrors)
            .then(|| self.lane())
    }
}

impl Links {
    pub fn set_token(&self, token: &str) {
        *self.token.lock().expect("no holder panics") = Some(token.into());
    }

    pub fn is_up(&self, role: Role) -> bool {
        self.open[role as usize].as_ref().is_some_and(|link| link.is_up)
    }

    pub(super) fn role_of(&mut self, wire: WireId) -> Option<Role> {
        Role::ALL.into_iter().find(|&role| self.get(role).is_some_and(|it| it.line(wire).is_some()))
    }

    pub(super) fn wires(&mut self) -> Vec<WireId> {
        let mut wires = Vec::new();
        for link in self.open.iter_mut().flatten() {
            wires.extend(link.uplink.connection().map(|it| it.socket));
            wires.extend(link.greeted.values().map(|(_, it)| it.socket));
        }
        wires
    }

    /// Its process has ended.
    pub(super) fn clear(&mut self) {
        self.open = Default::default();
    }

    fn get(&mut self, role: Role) -> Option<&mut Link> {
        self.open[role as usize].as_mut()
    }
}

impl Link {
    fn line(&mut self, wire: WireId) -> Option<&mut Line> {
        let greeted = self.greeted.values_mut().map(|(_, connection)| connection);
        let mut all = self.uplink.connection().into_iter().chain(greeted);
        all.find(|it| it.socket == wire).map(|it| &mut it.line)
    }
}

impl World {
    pub(super) fn identity_of(&self, who: Who) -> Arc<Identity> {
        match who {
            Who::Copy(copy) => self.member_at(copy).unwrap_or(&self.worker).clone(),
            Who::Client(client) => self.clients[client].user.clone(),
            Who::Laptop(laptop) => self.fleet.laptops[laptop].identity.clone(),
            Who::Instrument(at) => self.lab.instruments[at].identity.clone(),
            Who::Finder | Who::Node(_) => self.clients[0].user.clone(),
        }
    }

    pub(super) fn open_control_links(&mut self, who: Who) {
        if let Who::Copy(_) = who {
            let [first, second] = Partner::pair();
            self.open_link(who, Role::Control, Some(first));
            self.open_link(who, Role::Mirrors, Some(second));
        } else {
            self.open_link(who, Role::Control, None);
        }
    }

    /// The party keeps it up until its process ends.
    pub(super) fn open_link(&mut self, who: Who, role: Role, partner: Option<Partner>) {
        if self[who].process == 0 || self[who].links.get(role).is_some() {
            return;
        }
        // The settings name nodes that the host has yet to add.
        let relays = match self.dice.percent(20) {
            true => vec![BALANCER.into()],
            false => Vec::from_iter((0..MAX_NODES).map(url_of)),
        };
        let saved = self[who].links.token.clone();
        let read = move || {
            let token = saved.lock().expect("no holder panics").clone();
            LinkConfig { token, ..LinkConfig::new(&relays) }
        };
        let first = read();
        let config = LinkConfig { reload: Reload::new(move || Some(read())), ..first };
        let (identity, tokens) = (self.identity_of(who), config.tokens());
        let credentials =
            Credentials { identity, tokens, serve: role.serves(who), lane: role.lane() };
        let early = matches!(who, Who::Client(_));
        let mut uplink = Uplink::new(config.into(), credentials, partner, early, self.dice.rng());
        if let (Who::Client(_), Role::Control) = (who, role) {
            uplink.follow(self.worker.address());
        }
        self[who].links.open[role as usize] = Some(Link {
            uplink,
            dials: BTreeMap::new(),
            greeted: BTreeMap::new(),
            commands: VecDeque::new(),
            timer: None,
            is_up: false,
        });
        self.wake_link(who, role, Some(Duration::ZERO));
    }

    /// The party is not told, and does not dial again until its process restarts.
    #[cfg(test)]
    pub fn lose_link(&mut self, who: Who, role: Role) {
        let link = self[who].links.open[role as usize].take();
        if let Some(wire) = link.and_then(|mut it| Some(it.uplink.connection()?.socket)) {
            self.close(who, wire);
        }
    }

    /// It waits only for the dial in progress.
    pub(super) fn send_on(&mut self, who: Who, role: Role, command: LinkCommand) {
        let Some(link) = self[who].links.get(role) else { return };
        link.commands.push_back(command);
        let timeout = self.write(who, role);
        self.wake_link(who, role, timeout);
    }

    pub(super) fn retry_now(&mut self, who: Who, role: Role) {
        if let Some(link) = self[who].links.get(role).filter(|it| it.uplink.is_searching()) {
            link.uplink.handle_retry();
            self.wake_link(who, role, Some(Duration::ZERO));
        }
    }

    pub(super) fn step_link(&mut self, who: Who, role: Role, step: Step) {
        let now = self.clock(who).tick;
        let Some(link) = self[who].links.get(role) else { return };
        match step {
            Step::Timer if link.timer.take_if(|at| *at <= now).is_none() => return,
            Step::Timer => {}
            Step::Connect(dial, deadline) => self.connect_socket(who, role, dial, deadline),
        }
        self.run_links(who, role);
    }

    pub(super) fn receive_frame(&mut self, who: Who, role: Role, wire: WireId, frame: Frame) {
        let now = self.clock(who);
        let line = self[who].links.get(role).and_then(|link| link.line(wire));
        if let Some(Err(error)) = line.map(|line| line.handle_frame(frame, now)) {
            self.fail_socket(who, role, wire, error.into());
        }
        self.run_links(who, role);
    }

    pub(super) fn lose_socket(&mut self, who: Who, role: Role, wire: WireId) {
        self.fail_socket(who, role, wire, io::Error::from(ErrorKind::ConnectionReset).into());
        self.run_links(who, role);
    }

    fn fail_socket(&mut self, who: Who, role: Role, wire: WireId, failure: Failure) {
        let now = self.clock(who);
        let Some(Link { uplink, greeted, .. }) = self[who].links.get(role) else { return };
        let dial = greeted.extract_if(.., |_, (_, it)| it.socket == wire).next();
        let Some((_, (index, _))) = dial else { return uplink.handle_lost(failure, now) };
        uplink.handle_dial_failed(index, &failure, now);
        self.close(who, wire);
    }

    /// A node that is down refuses at once. One that is frozen or cut off leaves the dial hanging.
    fn connect_socket(&mut self, who: Who, role: Role, number: u64, deadline: Duration) {
        let now = self.clock(who);
        let Some(dial) = self[who].links.get(role).and_then(|it| it.dials.remove(&number)) else {
            return;
        };
        let named = (0..MAX_NODES).find(|&node| url_of(node).parse().as_ref() == Ok(&dial.url));
        let node = named.unwrap_or_else(|| self.dice.below(self.nodes.len()));
        let (far, index) = (Who::Node(node), dial.index);
        if self.can_talk(who, far) {
            let wire = self.connect([who, far]);
            let takes_shortcut = dial.purpose == Purpose::EarlyLink && self.dice.percent(70);
            let nonce = takes_shortcut.then(|| self.dice.rng().bytes());
            self.accept(node, wire, nonce);
            let link = self[who].links.get(role).expect("it had the dial");
            link.greeted.insert(number, (index, dial.opened(wire, nonce, now)));
        } else if self[far].process == 0 || now.tick >= deadline {
            let link = self[who].links.get(role).expect("it had the dial");
            link.uplink.handle_dial_failed(index, &Failure::Dial("no answer".into()), now);
        } else {
            self[who].links.get(role).expect("it had the dial").dials.insert(number, dial);
            let step = Step::Connect(number, deadline);
            self.schedule(who, Duration::from_secs(1), Input::Link(role, step));
        }
    }

    /// A worker's control links may have news for each other.
    fn run_links(&mut self, who: Who, role: Role) {
        self.run_link(who, role);
        match (who, role) {
            (Who::Copy(_), Role::Control) => self.run_link(who, Role::Mirrors),
            (Who::Copy(_), Role::Mirrors) => self.run_link(who, Role::Control),
            _ => {}
        }
    }

    fn run_link(&mut self, who: Who, role: Role) {
        let (now, mut events) = (self.clock(who), Vec::new());
        self.run_dials(who, role);
        self.carry_out_link(who, role, &mut events);
        let Some(Link { uplink, .. }) = self[who].links.get(role) else { return };
        uplink.handle_partner(Waker::noop(), now);
        if let Some(Connection { line, .. }) = uplink.connection() {
            events.extend(iter::from_fn(|| line.poll_event()));
            if let Err(error) = line.handle_timeout(now) {
                uplink.handle_lost(error.into(), now);
            }
        }
        self.write(who, role);
        let Link { uplink, greeted, .. } = self[who].links.get(role).expect("it has just run");
        let greetings = greeted.values().map(|(_, it)| it.line.poll_timeout());
        let timeout = greetings.chain(uplink.advance(now)).min();
        self.carry_out_link(who, role, &mut events);
        self.wake_link(who, role, timeout);
        for event in events {
            // An event may end the process.
            let Some(link) = self[who].links.get(role) else { return };
            let has_broken = link.is_up && matches!(event, LinkEvent::Down(_));
            link.is_up =
                event == LinkEvent::Up || link.is_up && !matches!(event, LinkEvent::Down(_));
            if has_broken && matches!((who, role), (Who::Copy(_), Role::Bulk)) {
                self.report.count(super::BULK_LINK_BROKE);
            }
            if !self.fleet.withholds(who, &event) {
                self.capture(who, role.lane(), &event);
                self.handle_on(who, role, event);
            }
        }
    }

    fn run_dials(&mut self, who: Who, role: Role) {
        let now = self.clock(who);
        let Some(Link { uplink, greeted, .. }) = self[who].links.get(role) else { return };
        let challenged = greeted.extract_if(.., |_, (_, it)| it.line.is_challenged()).next();
        if let Some((_, (_, new))) = challenged {
            return uplink.handle_dialled(new, now);
        }
        let run = |(_, it): &mut (usize, Connection<WireId>)| {
            (it.socket, it.line.handle_timeout(now).map(|()| it.line.poll_frame()))
        };
        for (wire, result) in Vec::from_iter(greeted.values_mut().map(run)) {
            match result {
                Ok(frame) => frame.into_iter().for_each(|it| self.transmit(who, wire, it.into())),
                Err(error) => self.fail_socket(who, role, wire, error.into()),
            }
        }
    }

    fn carry_out_link(&mut self, who: Who, role: Role, events: &mut Vec<LinkEvent>) {
        while let Some(link) = self[who].links.get(role)
            && let Some(output) = link.uplink.poll_output()
        {
            match output {
                Output::Dial(dial) => {
                    let (number, deadline) = (self.events, self.clock(who).tick + DIAL_TIMEOUT);
                    self[who].links.get(role).expect("it dials").dials.insert(number, dial);
                    let delay = self.dice.micros(200, 20_000) + 2 * self.weather.latency;
                    self.schedule(who, delay, Input::Link(role, Step::Connect(number, deadline)));
                }
                Output::DropDials => {
                    link.dials.clear();
                    for (_, connection) in std::mem::take(&mut link.greeted).into_values() {
                        self.close(who, connection.socket);
                    }
                }
                Output::Close(wire) => self.close(who, wire),
                Output::DropCommands => link.commands.clear(),
                Output::Event(event) => events.push(event),
            }
        }
    }

    /// Returns when the line next wants to be run.
    fn write(&mut self, who: Who, role: Role) -> Option<Duration> {
        let now = self.clock(who);
        let Link { uplink, commands, .. } = self[who].links.get(role)?;
        let Connection { socket, line, .. } = uplink.connection()?;
        let mut frames = Vec::from_iter(line.poll_frame());
        if line.may_send() && !commands.is_empty() {
            line.handle_sent(now);
            frames.extend(commands.drain(..).map(Frame::from));
        }
        let (wire, timeout) = (*socket, line.poll_timeout());
        frames.into_iter().for_each(|frame| self.transmit(who, wire, frame.into()));
        Some(timeout)
    }

    fn wake_link(&mut self, who: Who, role: Role, tick: Option<Duration>) {
        let now = self.clock(who).tick;
        let Some((link, tick)) = self[who].links.get(role).zip(tick) else { return };
        let at = tick.max(now + Duration::from_micros(50));
        if link.timer.is_none_or(|timer| at < timer) {
            link.timer = Some(at);
            self.schedule(who, at - now, Input::Link(role, Step::Timer));
        }
    }
}
