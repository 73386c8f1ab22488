//! Three mirrors on fake disks, and the replicas that query them.

use sealrun_mirror::{Mirror, Settings};
use sealrun_protocol::{
    Address, Envelope, Identity, Now, Rng, codec,
    fleet::{
        Edit, EditError, Exchange, Kind, Put, Query, Registers, Replica, Roster, SealedRoster,
        Succession, Terms, Ticket, Value,
    },
    mirror::{MirrorCall, MirrorReply, MirrorState, ToMirror},
    route::{Datagram, Delivery, LinkCommand, LinkEvent, MirrorInfo, Route},
    session::{DataDigest, Initiator},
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
    pub now: Now,
    pub rng: Rng,
}

pub struct User {
    pub identity: Arc<Identity>,
    pub replica: Replica,
}

impl Net {
    /// With a fleet whose administrator is called `ada`.
    pub fn new(seed: u64) -> (Self, User) {
        let (mut rng, now) = (Rng::seeded(seed), Now { wall_ms: HOUR_MS, ..Now::default() });
        let mirrors = (0..3).map(|_| open(FakeDisk::new(), &mut rng)).collect();
        let mut net = Self { mirrors, up: [true; 3], loss_percent: 0, lie: None, now, rng };
        net.connect();
        let identity = net.identity();
        let replica =
            Replica::found("core".into(), ("ada".into(), identity.address()), net.rng.fork());
        let mut ada = User { identity, replica };
        net.edit(&mut ada, |_| Ok(()));
        (net, ada)
    }

    pub fn identity(&mut self) -> Arc<Identity> {
        Arc::new(Identity::generate(&mut self.rng))
    }

    pub fn cut_power(&mut self) {
        for (disk, mirror) in &mut self.mirrors {
            disk.power_loss(self.rng.u64());
            *mirror = open(disk.clone(), &mut self.rng).1;
        }
        self.connect();
    }

    pub fn replace_disk(&mut self, mirror: usize) {
        self.mirrors[mirror] = open(FakeDisk::new(), &mut self.rng);
        self.connect();
    }

    /// Tells each mirror that is up of the others, and lets them read each other.
    pub fn connect(&mut self) {
        let up = Vec::from_iter((0..3).filter(|&mirror| self.up[mirror]));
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
        let mut edit = admin.replica.edit(admin.identity.clone(), self.now).expect("no office");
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
        let replica = Replica::new(ticket.membership.clone(), Roster::default(), self.rng.fork());
        User { identity: self.identity(), replica }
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

    pub fn add_worker(&mut self, admin: &mut User) -> User {
        let ticket = self.edit(admin, |edit| edit.enrol("seq", HOUR_MS));
        self.join(&ticket)
    }

    /// Delivers what is sent in a random order, until nobody is busy.
    pub fn settle(&mut self, users: &mut [&mut User]) {
        let (mut flying, give_up_at) = (Vec::new(), self.now.tick + Duration::from_secs(3600));
        while let Some(due_at) = users.iter().filter_map(|it| it.replica.poll_timeout()).min() {
            assert!(self.now.tick < give_up_at, "they never finish");
            for (who, user) in users.iter_mut().enumerate() {
                while let Some(command) = user.replica.poll_command() {
                    match command {
                        LinkCommand::Send(Datagram { to, data }) => flying
                            .extend(to.into_iter().map(|(to, head)| (who, to, head, data.clone()))),
                        _ => user.replica.handle_link(&self.list(), self.now),
                    }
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
            let mirror = self.mirrors.iter().position(is_meant).filter(|&mirror| self.up[mirror]);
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

    /// One query, as a program that ignores the rules would make it.
    pub fn ask(&mut self, mirror: usize, about: &User, put: Option<Put>) -> Registers {
        self.try_ask(mirror, about, put, Vec::new()).expect("no answer")
    }

    pub fn try_ask(
        &mut self,
        mirror: usize,
        about: &User,
        put: Option<Put>,
        voters: Vec<Address>,
    ) -> Option<Registers> {
        let fleet = about.replica.membership().fleet;
        let query = Query { fleet, put, known: Vec::new(), successors_of: Vec::new(), voters };
        let (head, data) = (Envelope::FleetQuery(1).encode(), codec::encode(&query).into());
        let answer = self.deliver(mirror, Delivery { from: Route::control(fleet), head, data });
        answer.last().map(|answer| codec::decode(&answer.data).unwrap())
    }

    /// The roster that an administrator would send for this edit, from what they last read. One
    /// that removes another is told that the mirrors have taken the notice.
    pub fn seal(&mut self, admin: &mut User, change: impl FnOnce(&mut Edit)) -> SealedRoster {
        let mut edit = admin.replica.edit(admin.identity.clone(), self.now).unwrap();
        change(&mut edit);
        let removed = edit.roster().admins().filter(|it| it.removed).map(|it| it.address);
        let removed = Vec::from_iter(removed);
        admin.replica.publish(edit, self.now);
        loop {
            let Some(LinkCommand::Send(sent)) = admin.replica.poll_command() else { panic!() };
            let Some(Put::Roster(sealed)) = codec::decode::<Query>(&sent.data).unwrap().put else {
                panic!()
            };
            if removed.iter().all(|&address| sealed.has_removed(address)) {
                return sealed;
            }
            for (from, head) in sent.to {
                let Ok(Envelope::FleetQuery(number)) = Envelope::decode(&head) else { panic!() };
                let taken = Registers { digest: Some(sealed.digest()), ..Registers::default() };
                let (head, data) =
                    (Envelope::FleetAnswer(number).encode(), codec::encode(&taken).into());
                let answer = LinkEvent::Delivery(Delivery { from, head, data });
                admin.replica.handle_link(&answer, self.now);
            }
        }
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
                    Some(peer) if self.up[at] && self.up[peer] => {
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

fn open(disk: FakeDisk, rng: &mut Rng) -> (FakeDisk, Mirror<FakeDisk>) {
    let settings = Settings { min_free_bytes: 0, preallocate_bytes: 0, ..Settings::default() };
    (disk.clone(), Mirror::open(disk, settings, rng.fork(), Now::default()).unwrap())
}
