//! What the lab's people do, and what they may expect.

use super::{
    process::{Core, Role},
    site::{STEP, Site},
    user::User,
};
use crate::{Promise, Violation, dice::Dice};
use sealrun_protocol::{
    Address, Identity, Now,
    coordinator::Answer,
    fleet::{Edit, Entry, Grant, Outcome, Pool, Replica, Succession, Terms, Ticket},
    job::Verdict,
    pool::Child,
    route::MirrorInfo,
};
use sealrun_storage::fake::FakeDisk;
use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

pub const RELAY: usize = 0;
/// Any three of them may be the hosts.
pub const SERVERS: Range<usize> = 1..5;
/// They run the reagents, and are the pool's members.
pub const INSTRUMENTS: [usize; 2] = [5, 6];
pub const CLONE: usize = 7;
pub const LAPTOP: usize = 8;
const TASKS: &str = r#"
relays = ["ws://127.0.0.1:1"]
tasks.quick = { command = ["/quick"] }
tasks.reagent = { command = ["/reagent"], require_key = true }
"#;
const POOL: &str = "cpu";
const PATIENCE: Duration = Duration::from_secs(180);
const TTL_MS: u64 = 24 * 3_600_000;

pub type Told<T = ()> = Result<T, Violation>;

pub struct Lab {
    pub site: Site,
    pub hosts: [usize; 3],
    pub pool: Address,
    /// Each is a connection.
    admin: u64,
    user: u64,
    /// The longest of the roster's logs that anybody has held.
    log: Vec<Entry>,
    keys: usize,
}

impl Lab {
    /// The first server is the coordinator, and hosts the pool.
    pub fn new(mut dice: Dice) -> Told<Self> {
        let ada = Arc::new(Identity::generate(&mut dice.rng()));
        let (net, starts, report) = Default::default();
        let machines = (0..=LAPTOP).map(|_| Default::default()).collect();
        let mut site = Site { dice, net, machines, owner: ada.public().clone(), starts, report };
        site.start(RELAY);
        let keys = site.net.directory.values().next().cloned();
        site.net.mirrors =
            vec![MirrorInfo { node: "relay".into(), keys, up: true, ..Default::default() }];
        let replica = Replica::found("core".into(), "ada".into(), ada.clone(), site.dice.rng());
        let [admin, user] =
            [Core::Replica(replica.into()), Core::User(User::new(ada, site.dice.rng()).into())]
                .map(|core| site.net.connect((LAPTOP, Role::Laptop), core, FakeDisk::new(), None));
        let (pool, log, keys) = Default::default();
        let mut lab = Self { site, hosts: [1, 2, 3], pool, admin, user, log, keys };
        lab.edit(|edit| edit.allow(Grant::of_all("ada")).expect("a person"))?;
        SERVERS.chain(INSTRUMENTS).try_for_each(|at| lab.enrol(at))?;
        let host = lab.identity(SERVERS.start);
        lab.edit(|edit| {
            edit.set_pool(POOL, &INSTRUMENTS.map(name), host.public()).expect("workers")
        })?;
        let pool = lab.admin().roster().pools().find_map(|it| it.0.address());
        lab.pool = pool.expect("it was made");
        lab.spread_roster();
        lab.pass(Duration::from_secs(8))?;
        for worker in INSTRUMENTS.map(|at| lab.identity(at).address()).into_iter().chain([lab.pool])
        {
            let keys = lab.site.net.directory[&worker].clone();
            lab.user().meet(keys);
        }
        lab.finish().map(|()| lab)
    }

    pub fn coordinator(&mut self) -> Address {
        self.admin().roster().coordinators_address().expect("the fleet has one")
    }

    /// The first step of `sealrun fleet coordinator A B C`. Returns the new coordinator's name.
    pub fn name_hosts(&mut self, hosts: [usize; 3]) -> Told<String> {
        let first = self.identity(hosts[0]);
        self.hosts = hosts;
        let made =
            self.edit(|edit| edit.set_hosts(&hosts.map(name), first.public()).expect("workers"))?;
        self.spread_roster();
        Ok(made)
    }

    /// The rest of that command.
    pub fn appoint(&mut self, made: &str) -> Told {
        self.wait("the hosts do not become ready", Self::is_ready)?;
        let pools = self.shared();
        self.edit(|edit| {
            pools.iter().for_each(|(_, pool)| edit.settle_hosts(pool));
            edit.appoint_coordinator(made, false).expect("it was made");
        })?;
        self.spread_roster();
        self.race();
        self.finish()?;
        let replaced = self.admin().roster().replaced_coordinators();
        self.edit(|edit| replaced.iter().for_each(|&party| edit.retire_coordinator(party)))?;
        self.spread_roster();
        Ok(())
    }

    pub fn is_ready(&mut self) -> bool {
        let admin = self.site.owner.address();
        self.shared().into_iter().all(|(guest, _)| {
            let running = self.site.net.processes.values().filter(|it| it.serves == Some(guest));
            let [Core::Worker(only)] = Vec::from_iter(running.map(|it| &it.core))[..] else { return false };
            matches!(only.readiness(admin), Some(Answer::Readiness(it)) if it.can_commit && it.hosts.len() == 3)
        })
    }

    pub fn new_key(&mut self) -> String {
        self.keys += 1;
        format!("FC{}x", self.keys)
    }

    pub fn run_reagent(&mut self, instrument: usize, key: &str) {
        let worker = self.identity(INSTRUMENTS[instrument]).address();
        self.user().submit(worker, "reagent", key);
    }

    /// Both instruments are sent one key, and the pool another.
    pub fn race(&mut self) {
        let (key, other, pool) = (self.new_key(), self.new_key(), self.pool);
        (0..2).for_each(|instrument| self.run_reagent(instrument, &key));
        self.user().submit(pool, "quick", &other);
    }

    pub fn invite(&mut self) -> Told<Ticket> {
        let (name, terms) = (self.new_key(), Terms { ttl_ms: TTL_MS, ..Terms::default() });
        self.edit(|edit| edit.invite(&name, &terms).expect("a new name"))
    }

    /// A new identity reads the roster, and uses the ticket.
    pub fn join(&mut self, ticket: &Ticket) -> Told<(Arc<Identity>, Outcome)> {
        let (from, to) = (
            Identity::from_seed(ticket.seed),
            Arc::new(Identity::generate(&mut self.site.dice.rng())),
        );
        let replica =
            Replica::for_joining(ticket.membership.clone(), to.clone(), self.site.dice.rng());
        let id = self.site.net.connect(
            (LAPTOP, Role::Laptop),
            Core::Replica(replica.into()),
            FakeDisk::new(),
            None,
        );
        self.errand(id, Replica::read)?;
        self.errand(id, |it, now| it.hand_over(Succession::new(&from, &to), now))?;
        let outcome = self.replica(id).outcome();
        self.site.net.processes.remove(&id);
        Ok((to, outcome))
    }

    /// Returns whether the administrator has the coordinator's word for what she has read.
    pub fn read_roster(&mut self) -> Told<bool> {
        self.errand(self.admin, Replica::read).map(|()| self.admin().is_current())
    }

    pub fn finish(&mut self) -> Told {
        self.wait("a job does not end", |lab| lab.user().is_done())
    }

    /// Every key has started, and every job still has the answer that it had.
    pub fn audit(&mut self) -> Told {
        self.user().ask_about_everything();
        self.finish()?;
        let (starts, user) = (self.site.starts.len(), self.user());
        let is_odd = |it: &&Verdict| matches!(it, Verdict::Unknown(_) | Verdict::Expired(_));
        let odd = user.verdicts.values().map(|it| &it.1).find(is_odd);
        require(odd.is_none(), Promise::P6, format!("a job ended as {odd:?}"))?;
        let keys = BTreeSet::from_iter(user.keys.values()).len();
        require(starts == keys, Promise::Progress, format!("{starts} of {keys} keys started"))?;
        let has_all = self.read_roster()? && self.log.len() == self.admin().entries().len();
        require(has_all, Promise::Access, "the coordinator lacks an entry of the roster")
    }

    pub fn pass(&mut self, time: Duration) -> Told {
        let until = self.site.net.now + time;
        while self.site.net.now < until {
            self.site.step();
        }
        let (starts, user) = (self.site.starts.clone(), self.user());
        let mut started = BTreeSet::new();
        for job in starts {
            let key = user.keys.range(Child::family(job)).next().expect("it was asked for").1;
            require(started.insert(key), Promise::P1, format_args!("the key {key} started twice"))?;
        }
        require(user.contradicted.is_none(), Promise::P2, "a job has two outcomes")
    }

    pub fn wait(&mut self, or: &str, is_done: impl Fn(&mut Self) -> bool) -> Told {
        let give_up_at = self.site.net.now + PATIENCE;
        while !is_done(self) {
            require(self.site.net.now < give_up_at, Promise::Progress, or)?;
            self.pass(5 * STEP)?;
        }
        Ok(())
    }

    pub fn user(&mut self) -> &mut User {
        let Core::User(user) = self.woken(self.user) else { unreachable!() };
        user
    }

    /// Those that the present hosts are to share.
    pub fn shared(&mut self) -> Vec<(Address, Pool)> {
        let hosts = BTreeSet::from(self.hosts.map(|at| self.identity(at).address()));
        let all = self.admin().roster().pools();
        let own = all.filter(|(_, pool)| pool.hosts.as_ref().is_some_and(|it| it.present == hosts));
        own.filter_map(|(party, pool)| Some((party.address()?, pool.clone()))).collect()
    }

    pub fn identity(&self, at: usize) -> Arc<Identity> {
        self.site.machines[at].folder.worker.as_ref().expect("it is enrolled").0.clone()
    }

    fn enrol(&mut self, at: usize) -> Told {
        let ticket = self.edit(|edit| edit.enrol(&name(at), TTL_MS).expect("a new name"))?;
        let settings = format!("fleet = '{}'\n{TASKS}", ticket.membership);
        self.site.machines[at].folder.worker = Some((self.join(&ticket)?.0, settings));
        self.site.start(at);
        self.pass(Duration::from_secs(3))
    }

    /// Returns once the coordinator has ordered it.
    fn edit<T>(&mut self, change: impl FnOnce(&mut Edit) -> T) -> Told<T> {
        self.read_roster()?;
        let now = self.site.now();
        if let Some(owed) = self.admin().owed_edit(now) {
            self.errand(self.admin, |it, now| it.publish(owed, now))?;
        }
        let mut edit = self.admin().edit(now).expect("she is in office");
        let value = change(&mut edit);
        self.errand(self.admin, |it, now| it.publish(edit, now))?;
        while self.admin().outcome() != Outcome::Ordered {
            require(
                self.site.net.now < now.tick + PATIENCE,
                Promise::Progress,
                "an edit is not ordered",
            )?;
            self.pass(10 * STEP).and_then(|()| self.read_roster())?;
        }
        Ok(value)
    }

    /// As an administrator's call does.
    fn spread_roster(&mut self) {
        for process in self.site.net.processes.values_mut() {
            if let Core::Worker(worker) = &mut process.core {
                worker.handle_reconnected();
                process.wake_at = Some(Duration::ZERO);
            }
        }
    }

    fn errand(&mut self, id: u64, begin: impl FnOnce(&mut Replica, Now)) -> Told {
        let now = self.site.now();
        begin(self.replica(id), now);
        self.wait("a laptop's command never ends", |lab| !lab.replica(id).is_busy())?;
        // Until then, administrators and the first host each order entries.
        if self.replica(id).roster().coordinators_address().is_none() {
            return Ok(());
        }
        let held = self.replica(id).entries().to_vec();
        let agrees = held.iter().zip(&self.log).all(|(this, other)| this == other);
        self.log.extend(held.into_iter().skip(self.log.len()));
        require(agrees, Promise::Access, "the roster's log has forked")
    }

    fn admin(&mut self) -> &mut Replica {
        self.replica(self.admin)
    }

    fn replica(&mut self, id: u64) -> &mut Replica {
        let Core::Replica(replica) = self.woken(id) else { unreachable!() };
        replica
    }

    fn woken(&mut self, id: u64) -> &mut Core {
        let process = self.site.net.processes.get_mut(&id).expect("the laptop stays on");
        process.wake_at = Some(Duration::ZERO);
        &mut process.core
    }
}

pub fn require(holds: bool, promise: Promise, or: impl ToString) -> Told {
    if holds { Ok(()) } else { Err(Violation { promise, what: or.to_string() }) }
}

fn name(at: usize) -> String {
    format!("machine{at}")
}
