//! Three mirrors on fake disks, a coordinator, and the replicas that call them.

use minicbor::bytes::ByteVec;
use sealrun_mirror::{Mirror, Settings};
use sealrun_protocol::{
    Envelope, Hash, Identity, Label, Now, Rng, codec,
    coordinator::{Answer, Question},
    fleet::{
        Bulletin, Change, Edit, EditError, Exchange, Head, Kind, Offer, Put, Query, Registers,
        Replica, Roster, Succession, Terms, Ticket, Value,
    },
    message::{ClientMessage, WorkerMessage},
    mirror::{MirrorCall, MirrorReply, MirrorState, ToMirror},
    route::{Datagram, Delivery, LinkCommand, LinkEvent, MirrorInfo, Route},
    session::{DataDigest, Initiator, Responder},
};
use sealrun_storage::fake::FakeDisk;
use std::{collections::VecDeque, sync::Arc, time::Duration};

pub const HOUR_MS: u64 = 3_600_000;

pub struct Net {
    pub mirrors: Vec<(FakeDisk, Mirror<FakeDisk>)>,
    pub up: [bool; 3],
    pub loss_percent: u64,
    /// The relay answers every query with this, if it is set.
    pub lie: Option<Registers>,
    /// The one worker that is running.
    host: Option<(User, Responder<()>)>,
    pub now: Now,
    pub rng: Rng,
}

pub struct User {
    pub identity: Arc<Identity>,
    pub replica: Replica,
}

impl Net {
    /// With a fleet whose administrator is called `ada`, and whose coordinator `hub` runs.
    pub fn new(seed: u64) -> (Self, User) {
        let (mut net, mut ada) = Self::without_a_hub(seed);
        let hub = net.add_worker(&mut ada, "hub");
        net.switch_on(hub);
        net.edit(&mut ada, |_| Ok(()));
        (net, ada)
    }

    pub fn without_a_hub(seed: u64) -> (Self, User) {
        let (mut rng, now) = (Rng::seeded(seed), Now { wall_ms: HOUR_MS, ..Now::default() });
        let mirrors = (0..3).map(|_| open(FakeDisk::new(), &mut rng)).collect();
        let mut net =
            Self { mirrors, up: [true; 3], loss_percent: 0, lie: None, host: None, now, rng };
        net.connect();
        let identity = net.identity();
        let replica =
            Replica::found("core".into(), "ada".into(), identity.clone(), Rng::seeded(!seed));
        let mut ada = User { identity, replica };
        net.edit(&mut ada, |_| Ok(()));
        (net, ada)
    }

    pub fn identity(&mut self) -> Arc<Identity> {
        Arc::new(Identity::generate(&mut self.rng))
    }

    pub fn switch_on(&mut self, mut worker: User) {
        self.read(&mut worker);
        let sessions = Responder::new(worker.identity.clone(), 1000);
        self.host = Some((worker, sessions));
    }

    pub fn switch_off(&mut self) -> User {
        self.host.take().expect("one runs").0
    }

    /// Every mirror loses its disk at once.
    pub fn forget(&mut self) {
        self.mirrors = (0..3).map(|_| open(FakeDisk::new(), &mut self.rng)).collect();
        self.connect();
    }

    pub fn cut_power(&mut self) {
        for (disk, mirror) in &mut self.mirrors {
            disk.power_loss(self.rng.u64());
            *mirror = open(disk.clone(), &mut self.rng).1;
        }
        self.connect();
    }

    pub fn restart(&mut self, mirror: usize) {
        self.mirrors[mirror] = open(self.mirrors[mirror].0.clone(), &mut self.rng);
    }

    pub fn replace_disk(&mut self, mirror: usize) {
        self.mirrors[mirror] = open(FakeDisk::new(), &mut self.rng);
        self.connect();
    }

    pub fn add_node(&mut self) {
        self.mirrors.push(open(FakeDisk::new(), &mut self.rng));
        self.connect();
    }

    /// Tells each mirror that is up of the others, and lets them read each other.
    pub fn connect(&mut self) {
        let up = Vec::from_iter((0..self.mirrors.len()).filter(|&mirror| is_up(self.up, mirror)));
        for event in [self.list(), LinkEvent::Up, LinkEvent::Up] {
            up.iter().for_each(|&mirror| drop(self.feed(mirror, event.clone())));
        }
    }

    /// Has one mirror take a value without asking the others, as one that lies would.
    pub fn plant(&mut self, mirror: usize, about: &User, put: Put) -> Registers {
        self.feed(mirror, LinkEvent::Mirrors(Vec::new()));
        let answer = self.ask(mirror, about, Some(put));
        let up = std::mem::take(&mut self.up);
        self.feed(mirror, self.list());
        self.up = up;
        answer
    }

    /// Answers one mirror's next poll of a peer with these values.
    pub fn plant_as_peer(&mut self, mirror: usize, values: Vec<Value>) {
        let polled = &mut self.mirrors[mirror].1;
        polled.handle_link(&LinkEvent::Up, self.now).unwrap();
        polled.flush(self.now).unwrap();
        let nonce = std::iter::from_fn(|| polled.poll_command()).find_map(|command| {
            let LinkCommand::Send(Datagram { to, .. }) = command else { return None };
            let Ok(Envelope::Registers(Exchange::Poll { nonce, .. })) = Envelope::decode(&to[0].1)
            else {
                return None;
            };
            Some(nonce)
        });
        let page = Exchange::Page {
            nonce: nonce.unwrap(),
            cursor: Default::default(),
            is_last: true,
            has_vote: true,
            saw_it_join: None,
        };
        let (head, none) = (Envelope::Registers(page).encode(), Vec::<u64>::new());
        let data = codec::encode(&(values, none)).into();
        self.deliver(mirror, Delivery { from: Route::Back { node: 0, connection: 0 }, head, data });
    }

    pub fn read(&mut self, user: &mut User) {
        user.replica.handle_link(&self.list(), self.now);
        user.replica.read(self.now);
        self.settle(&mut [user]);
    }

    /// Reads, and begins to publish.
    pub fn begin<T>(
        &mut self,
        admin: &mut User,
        change: impl FnOnce(&mut Edit) -> Result<T, EditError>,
    ) -> T {
        self.read(admin);
        if let Some(owed) = admin.replica.owed_edit(self.now) {
            admin.replica.publish(owed, self.now);
            self.settle(&mut [admin]);
        }
        let mut edit = admin.replica.edit(self.now).expect("no office");
        let value = change(&mut edit).unwrap();
        admin.replica.publish(edit, self.now);
        value
    }

    pub fn edit<T>(
        &mut self,
        admin: &mut User,
        change: impl FnOnce(&mut Edit) -> Result<T, EditError>,
    ) -> T {
        let value = self.begin(admin, change);
        self.settle(&mut [admin]);
        value
    }

    pub fn invite(&mut self, admin: &mut User, name: &str) -> Ticket {
        self.edit(admin, |edit| edit.invite(name, &terms()))
    }

    /// A new identity that has the ticket, and has not used it.
    pub fn holder(&mut self, ticket: &Ticket) -> User {
        let identity = self.identity();
        let replica =
            Replica::for_joining(ticket.membership.clone(), identity.clone(), self.rng.fork());
        User { identity, replica }
    }

    pub fn join(&mut self, ticket: &Ticket) -> User {
        let mut user = self.holder(ticket);
        self.read(&mut user);
        user.replica.hand_over(claim(ticket, &user), self.now);
        self.settle(&mut [&mut user]);
        user
    }

    pub fn add_admin(&mut self, admin: &mut User, name: &str) -> User {
        let ticket = self.invite(admin, name);
        let user = self.join(&ticket);
        self.edit(admin, |edit| edit.appoint(name));
        user
    }

    pub fn add_worker(&mut self, admin: &mut User, name: &str) -> User {
        let ticket = self.edit(admin, |edit| edit.enrol(name, HOUR_MS));
        self.join(&ticket)
    }

    /// Delivers what is sent in a random order, until nobody is busy.
    pub fn settle(&mut self, users: &mut [&mut User]) {
        let (mut flying, give_up_at) = (Vec::new(), self.now.tick + Duration::from_secs(3600));
        while let Some(due_at) = users
            .iter()
            .filter(|it| it.replica.is_busy())
            .filter_map(|it| it.replica.poll_timeout())
            .min()
        {
            assert!(self.now.tick < give_up_at, "they never finish");
            for (who, user) in users.iter_mut().enumerate() {
                while let Some(Datagram { to, data }) = self.next_query(user) {
                    flying.extend(to.into_iter().map(|(to, head)| (who, to, head, data.clone())));
                }
            }
            if flying.is_empty() {
                self.now.tick = self.now.tick.max(due_at);
                users.iter_mut().for_each(|user| user.replica.handle_timeout(self.now));
                continue;
            }
            let (who, to, head, data) =
                flying.swap_remove(self.rng.below(flying.len() as u64) as usize);
            let is_meant = |it: &(_, Mirror<_>)| Route::control(it.1.identity().address()) == to;
            let mirror = self.mirrors.iter().position(is_meant).filter(|&it| is_up(self.up, it));
            let Some(mirror) = mirror.filter(|_| self.rng.below(100) >= self.loss_percent) else {
                continue;
            };
            let from = Route::Back { node: 0, connection: who as u64 };
            for mut answer in self.deliver(mirror, Delivery { from, head, data }) {
                answer.data =
                    self.lie.as_ref().map_or(answer.data, |lie| codec::encode(lie).into());
                if self.rng.below(100) >= self.loss_percent {
                    users[who].replica.handle_link(&LinkEvent::Delivery(answer), self.now);
                }
            }
        }
    }

    /// Answers the user's other commands, up to the next datagram for the mirrors.
    fn next_query(&mut self, user: &mut User) -> Option<Datagram> {
        loop {
            let event = match (user.replica.poll_command()?, &mut self.host) {
                (LinkCommand::Lookup(at), Some((host, _))) if at == host.identity.address() => {
                    LinkEvent::Keys(host.identity.public().clone())
                }
                (LinkCommand::Lookup(address), _) => LinkEvent::Absent(address),
                (LinkCommand::Send(datagram), host) => {
                    let (from @ Route::Service { address, .. }, head) = &datagram.to[0] else {
                        panic!()
                    };
                    let Ok(Envelope::Call(call, opening)) = Envelope::decode(head) else {
                        return Some(datagram);
                    };
                    let Some((host, sessions)) =
                        host.as_mut().filter(|it| it.0.identity.address() == *address)
                    else {
                        user.replica.handle_link(&LinkEvent::Absent(*address), self.now);
                        continue;
                    };
                    let id = call.session;
                    let head = match sessions.open::<Vec<ClientMessage>>(
                        (call, opening),
                        DataDigest::NONE,
                        &mut self.rng,
                        |_| (),
                    ) {
                        Ok((session, mut messages)) => {
                            let Some(ClientMessage::Coordinator(call)) = messages.pop() else {
                                panic!()
                            };
                            let Question::Log(offer) = call.question else { panic!() };
                            let page = Answer::Log(host.replica.answer(
                                session.address(),
                                offer,
                                self.now,
                            ));
                            session.seal(
                                &[WorkerMessage::Coordinator(call.number, page.into())],
                                DataDigest::NONE,
                                &mut self.rng,
                            )
                        }
                        Err(_) => Envelope::NoSession(id).encode(),
                    };
                    if self.rng.below(100) < self.loss_percent {
                        continue;
                    }
                    LinkEvent::Delivery(Delivery { from: *from, head, data: Default::default() })
                }
                _ => self.list(),
            };
            user.replica.handle_link(&event, self.now);
        }
    }

    /// One query, as a program that ignores the rules would make it.
    pub fn ask(&mut self, mirror: usize, about: &User, put: Option<Put>) -> Registers {
        self.try_ask(mirror, about, put).expect("no answer")
    }

    pub fn try_ask(&mut self, mirror: usize, about: &User, put: Option<Put>) -> Option<Registers> {
        let fleet = about.replica.membership().fleet;
        let query = Query { fleet, put, known: Vec::new(), successors_of: Vec::new() };
        let (head, data) = (Envelope::FleetQuery(1).encode(), codec::encode(&query).into());
        let answer = self.deliver(mirror, Delivery { from: Route::control(fleet), head, data });
        answer.last().map(|answer| codec::decode(&answer.data).unwrap())
    }

    /// Makes an edit without reading first, and returns its bulletin in place of sending that.
    pub fn seal<T>(
        &mut self,
        admin: &mut User,
        change: impl FnOnce(&mut Edit) -> T,
    ) -> (T, Bulletin) {
        let mut edit = admin.replica.edit(self.now).unwrap();
        let value = change(&mut edit);
        admin.replica.publish(edit, self.now);
        loop {
            if let Some(sent) = self.next_query(admin) {
                return (
                    value,
                    codec::decode::<Query>(&sent.data)
                        .unwrap()
                        .put
                        .unwrap()
                        .bulletin()
                        .unwrap()
                        .clone(),
                );
            }
            self.now.tick = admin.replica.poll_timeout().expect("the edit was refused");
            admin.replica.handle_timeout(self.now);
        }
    }

    /// Has the coordinator order any facts, as an administrator's own program could.
    pub fn dictate(&mut self, admin: &User, facts: Roster) {
        let signed = |label, body: Vec<u8>| {
            let signature = admin.identity.sign(label, &Hash::of(&body).0);
            (ByteVec::from(body), admin.identity.proof(), signature)
        };
        let fleet = admin.replica.membership().fleet;
        let edit = signed(Label::Edit, codec::encode(&(fleet, Hash([1; 32]), 0, 0, 0, facts)));
        let entry = signed(Label::Entry, codec::encode(&(fleet, Head::default(), (0, edit))));
        let changes = vec![Change::Orphan(codec::decode(&codec::encode(&entry)).unwrap())];
        let (host, offer) =
            (&mut self.host.as_mut().unwrap().0, Offer { changes, ..Offer::default() });
        assert_eq!(host.replica.answer(admin.identity.address(), offer, self.now).refusal, None);
    }

    /// The same, by somebody who keeps it from the coordinator.
    pub fn forge(&mut self, admin: &mut User, change: impl FnOnce(&mut Edit)) -> Bulletin {
        let host = self.host.take();
        let ((), bulletin) = self.seal(admin, change);
        self.host = host;
        bulletin
    }

    /// Lets a moment pass too, in which the mirror repeats any poll that was lost.
    pub fn deliver(&mut self, mirror: usize, delivery: Delivery) -> Vec<Delivery> {
        let mut answers = self.feed(mirror, LinkEvent::Delivery(delivery));
        self.now.tick += Duration::from_millis(100);
        answers.extend(self.feed(mirror, LinkEvent::Outage));
        answers
    }

    /// Carries what the mirrors then send each other. Returns what goes to anybody else.
    /// Makes one call as a worker, and returns what the mirror then holds of it.
    pub fn call(&mut self, mirror: usize, worker: &Identity, call: ToMirror) -> MirrorState {
        let keys = self.mirrors[mirror].1.identity().public();
        let mut session = Initiator::new(worker, keys, &mut self.rng).unwrap();
        let head = session.seal(&MirrorCall(1, call), DataDigest::NONE, &mut self.rng);
        let from = Route::Back { node: 0, connection: 0 };
        let delivery = Delivery { from, head, data: Default::default() };
        let answer = self.feed(mirror, LinkEvent::Delivery(delivery)).remove(0);
        let envelope = Envelope::decode(&answer.head).unwrap();
        session.receive::<MirrorReply>(envelope, DataDigest::NONE).unwrap().state
    }

    fn feed(&mut self, mirror: usize, event: LinkEvent) -> Vec<Delivery> {
        let (mut events, mut answers) = (VecDeque::from([(mirror, event)]), Vec::new());
        let routes = self.mirrors.iter().map(|it| Route::control(it.1.identity().address()));
        let routes = Vec::from_iter(routes);
        while let Some((at, event)) = events.pop_front() {
            let (disk, mirror) = &mut self.mirrors[at];
            mirror.handle_link(&event, self.now).unwrap();
            mirror.flush(self.now).unwrap();
            disk.finish_syncs();
            mirror.handle_synced(self.now).unwrap();
            while let Some(command) = mirror.poll_command() {
                let LinkCommand::Send(Datagram { mut to, data }) = command else { continue };
                let (to, head) = to.remove(0);
                let delivery = Delivery { from: routes[at], head, data };
                match routes.iter().position(|&route| route == to) {
                    Some(peer) if is_up(self.up, at) && is_up(self.up, peer) => {
                        events.push_back((peer, LinkEvent::Delivery(delivery)));
                    }
                    Some(_) => {}
                    None => answers.push(delivery),
                }
            }
        }
        answers
    }

    fn list(&self) -> LinkEvent {
        let info = |(index, (_, mirror)): (usize, &(_, Mirror<_>))| MirrorInfo {
            node: index.to_string(),
            keys: Some(mirror.identity().public().clone()),
            up: true,
            draining: false,
            id: None,
            ..MirrorInfo::default()
        };
        LinkEvent::Mirrors(self.mirrors.iter().enumerate().map(info).collect())
    }
}

impl User {
    /// The people who have joined and not ended, in order.
    pub fn people(&self) -> Vec<&str> {
        let present = self.replica.roster().present(Kind::Person);
        let mut names: Vec<_> = present.map(|(person, _)| &*person.name).collect();
        names.sort_unstable();
        names
    }

    pub fn grants(&self, to: &str) -> bool {
        self.replica.roster().grants().any(|grant| grant.to == to)
    }

    pub fn knows(&self, other: &Self) -> bool {
        self.replica.roster().present(Kind::Person).any(|(_, at)| at == other.identity.address())
    }
}

pub fn terms() -> Terms {
    Terms { ttl_ms: HOUR_MS, ..Terms::default() }
}

pub fn claim(ticket: &Ticket, user: &User) -> Succession {
    Succession::new(&Identity::from_seed(ticket.seed), &user.identity)
}

/// Nodes that were added stay up.
fn is_up(first: [bool; 3], mirror: usize) -> bool {
    first.get(mirror) != Some(&false)
}

fn open(disk: FakeDisk, rng: &mut Rng) -> (FakeDisk, Mirror<FakeDisk>) {
    let settings = Settings { min_free_bytes: 0, preallocate_bytes: 0, ..Settings::default() };
    (disk.clone(), Mirror::open(disk, settings, rng.fork(), Now::default()).unwrap())
}
