//! Once the faults stop, all work must finish and every mirror must catch up. The owner does only
//! what the manual says: stop all copies but one, release that one if it is fenced, restart it if
//! its status goes on asking for that, replace the lab's own mirrors if they are wiped, end pauses,
//! end a dispute between clocks, and let a revoked guest back in for the results that are owed.

mod clocks;

use super::Story;
use crate::{
    Promise, Violation,
    world::{CLIENTS, COPIES, Stop, Weather, Who},
};
use sealrun_client::core::{Book, Hint};
use sealrun_journal::{MirrorHealth, MirrorRole, MirrorStatus};
use sealrun_protocol::{
    JobId,
    job::{Request, Verdict},
    limits::MAX_LIFETIME_MS,
    message::{ClientMessage, Wait},
    signed::Signed,
};
use sealrun_worker::machine::Activity;
use std::time::Duration;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// For each thing that a calm waits for.
const PATIENCE: Duration = Duration::from_secs(180);
const CLOCKS_PATIENCE: Duration = Duration::from_secs(25);
const GUESTS_PATIENCE: Duration = Duration::from_secs(20);

impl Story {
    pub(super) fn calm(&mut self) -> Result<(), Violation> {
        tracing::debug!("calm");
        self.world.search_mirrors();
        self.end_faults();
        self.find_damage();
        self.keep_one_copy()?;
        self.wait_for(Self::open_work)?;
        self.run_a_new_job()?;
        self.wait_for(Self::lagging_mirrors)?;
        self.restore_copies()?;
        self.world.epoch_may_change = self.hostile;
        self.back_up();
        if self.world.dice.percent(30) { self.audit() } else { Ok(()) }
    }

    /// Sends every request that was ever made again. The checker compares the answers.
    pub(super) fn audit(&mut self) -> Result<(), Violation> {
        tracing::debug!("audit");
        self.ask_again();
        self.wait_for(Self::open_queries)?;
        (0..CLIENTS).for_each(|client| self.world.inspect(client));
        self.world.checker.verdict()
    }

    pub(super) fn ask_again(&mut self) {
        for client in 0..CLIENTS {
            let (it, far_ms) =
                (&self.world.clients[client], self.world.true_ms() + 2 * MAX_LIFETIME_MS);
            // One that its client found to repeat another job has needed no cancel, and is still too early.
            let is_early = |signed: &&Signed| {
                let entry = it.book().and_then(|book| book.job(Request::id(signed)));
                let unanswered = entry.filter(|it| it.alias().is_some() && it.verdict().is_none());
                unanswered
                    .and_then(|it| it.request.as_ref())
                    .is_some_and(|it| it.0.deadline_ms > far_ms)
            };
            for request in Vec::from_iter(it.requests.iter().filter(|it| !is_early(it)).cloned()) {
                self.world.query(client, ClientMessage::Submit(request));
            }
        }
    }

    /// With three members, one dead or frozen node must not hold up any work.
    pub(super) fn work_with_a_node_down(&mut self) -> Result<(), Violation> {
        let node = Who::Node(self.world.dice.below(self.world.nodes.len()));
        tracing::debug!("{node:?} stays down");
        self.world.report.count("fault: a node stays down until new work is done");
        if self.world.dice.percent(50) {
            self.world.stop(node, Stop::Kill);
        }
        self.world[node].paused_until = self.world.now + 10 * PATIENCE;
        if self.world.dice.percent(50) {
            self.world.stop(Who::Copy(self.only_copy()), Stop::PowerLoss);
        }
        let done = self.run_a_new_job();
        self.world.resume(node);
        done.and_then(|()| self.calm())
    }

    /// The lab names one or three of the mirrors that exist, or goes back to the relay's choice.
    pub(super) fn choose_own_mirrors(&mut self) {
        let count = self.world.dice.pick(&[0, 1, 3, 3]).min(self.world.nodes.len());
        self.own_nodes = self.world.nodes.len() - count..self.world.nodes.len();
        tracing::debug!("the lab's own mirrors are on nodes {:?}", self.own_nodes);
        self.world.report.count("owner: named its own mirrors");
        self.may_have_few_members = true;
        self.names_mirrors = true;
        self.mend_own_mirrors();
    }

    fn mend_own_mirrors(&mut self) {
        if !self.names_mirrors {
            return;
        }
        let copy = self.only_copy();
        let world = &mut self.world;
        world.own_mirrors =
            world.nodes[self.own_nodes.clone()].iter().map(|node| node.address).collect();
        world.name_own_mirrors(copy);
        self.declare_wiped_mirrors_dead();
    }

    fn declare_wiped_mirrors_dead(&mut self) {
        for mirror in self.world.wiped_mirrors.clone() {
            self.world.declare_dead(self.only_copy(), mirror);
        }
    }

    pub(super) fn end_faults(&mut self) {
        let world = &mut self.world;
        (world.weather, world.trap) = (Weather::default(), None);
        world.mend_all();
        for node in &mut world.nodes {
            (node.liar, node.deaf_until, node.mute_until) = Default::default();
        }
        (0..world.nodes.len()).for_each(|node| world.disperse_crowd(node));
        for who in world.everyone() {
            world[who].slow_disk_until = Duration::ZERO;
            world.resume(who);
            world.disk(who).inspect(|disk| disk.mend());
        }
        (0..CLIENTS).for_each(|client| world.abandon_queries(client));
    }

    pub(super) fn keep_one_copy(&mut self) -> Result<(), Violation> {
        let copies = Vec::from_iter((0..COPIES).filter(|&copy| self.world.copies[copy].is_some()));
        if copies.len() > 1 {
            let time = self.world.dice.millis(100, 3000);
            self.world.run_for(time)?;
            let kept = self.world.dice.pick(&copies);
            tracing::debug!("copy {kept} is kept");
            copies
                .into_iter()
                .filter(|&copy| copy != kept)
                .for_each(|copy| self.world.remove_copy(copy));
            // Restarting is what tells the owner at once whether this copy is the one in charge.
            if self.world.dice.percent(50) {
                self.world.stop(Who::Copy(kept), Stop::Kill);
            }
        }
        Ok(())
    }

    /// Its commit proves that the worker's view of its mirrors is newer than the last fault.
    pub(super) fn run_a_new_job(&mut self) -> Result<(), Violation> {
        for _ in 0..4 {
            self.world.query(0, ClientMessage::Tasks);
            self.wait_for(Self::open_queries)?;
            let draft = self.draft("quick");
            let job = self.world.submit(0, vec![draft]).pop();
            self.wait_for(Self::open_work)?;
            let entry = job.and_then(|job| self.world.clients[0].book()?.job(job));
            if entry.is_some_and(|entry| matches!(entry.verdict(), Some(Verdict::Ended(_)))) {
                return Ok(());
            }
        }
        Err(Violation { promise: Promise::Progress, what: "the worker takes no new job".into() })
    }

    /// `pending` says what is still not done.
    pub(super) fn wait_for(
        &mut self,
        pending: fn(&mut Self) -> Option<String>,
    ) -> Result<(), Violation> {
        let (give_up_at, mut restarted) = (self.world.now + PATIENCE, false);
        let mut clocks_due_at = self.world.now + CLOCKS_PATIENCE;
        while let Some(what) = pending(self) {
            if self.world.now > give_up_at {
                let status = self.world.status(self.only_copy());
                return Err(Violation {
                    promise: Promise::Progress,
                    what: format!("{what}; {status:?}"),
                });
            }
            self.world.release(self.only_copy());
            self.world.end_a_pause(self.only_copy());
            self.world.tend_members();
            self.mend_own_mirrors();
            if self.world.now > clocks_due_at {
                clocks_due_at = self.world.now + CLOCKS_PATIENCE;
                self.end_a_dispute_of_clocks();
                self.release_late_jobs();
            }
            if self.world.now > give_up_at - PATIENCE + GUESTS_PATIENCE {
                self.allow_a_waiting_guest();
            }
            // A mirror with a false past can send the worker looking for mirrors that are long gone.
            if self.hostile && self.world.now > give_up_at - PATIENCE / 2 {
                self.world
                    .report
                    .counts
                    .insert("run: with a stall until mirrors were declared dead", 1);
                self.declare_wiped_mirrors_dead();
            }
            if !restarted && self.world.now > give_up_at - PATIENCE * 2 / 3 {
                restarted = self.restart_if_asked();
            }
            self.world.run_for(LOOK_EVERY)?;
        }
        Ok(())
    }

    /// In a fleet, only the roster says who is allowed.
    fn allow_a_waiting_guest(&mut self) {
        let status = self.world.status(self.only_copy());
        let status = status.filter(|_| self.world.fleet.laptops.is_empty());
        if status.is_some_and(|it| it.state == Activity::Serving && it.users < 2) {
            self.world.report.count("owner: allowed a revoked guest to collect");
            self.world.change_grant(self.only_copy(), Some(Vec::new()));
        }
    }

    /// A copy that is blocked by a rival which has left no entry is not fenced. It says so instead.
    fn restart_if_asked(&mut self) -> bool {
        let reason = self.world.status(self.only_copy()).and_then(|it| it.journal.waiting_for);
        let asked = reason.is_some_and(|reason| reason.contains("restart this one"));
        if asked {
            self.world.report.count("owner: restarted a copy that was blocked without proof");
            // As a real gentle stop ends, once it has waited in vain for its last commit.
            self.world.stop(Who::Copy(self.only_copy()), Stop::Kill);
        }
        asked
    }

    pub(super) fn open_queries(&mut self) -> Option<String> {
        let waiting = self.world.clients.iter().position(|client| client.has_queries());
        waiting.map(|client| format!("client {client} gets no answer"))
    }

    pub(super) fn open_work(&mut self) -> Option<String> {
        for client in 0..CLIENTS {
            let Some(book) = self.world.clients[client].book() else {
                return Some(format!("client {client} is down"));
            };
            let made = self.world.clients[client].requests.iter().map(Request::id);
            let open = Vec::from_iter(made.filter(|&job| book.is_open(job)));
            let what =
                open.first().map(|&job| format!("job {job:?} stays open: {:?}", hint(book, job)));
            // A clock that jumped can date a request a year ahead. Its user has to cancel it.
            let far_ahead = |&job: &JobId| {
                hint(book, job) == Some(Hint::NotNow(Wait::TooFarAhead))
                    && book.job(job).is_some_and(|e| !e.cancel)
            };
            for job in Vec::from_iter(open.into_iter().filter(far_ahead)) {
                self.world.cancel(client, job);
            }
            if what.is_some() {
                return what;
            }
        }
        self.world
            .checker
            .unfinished(self.world.now)
            .next()
            .map(|job| format!("job {job:?} has no outcome"))
    }

    pub(super) fn lagging_mirrors(&mut self) -> Option<String> {
        self.lagging_mirrors_of(self.only_copy())
    }

    pub(super) fn lagging_mirrors_of(&mut self, copy: usize) -> Option<String> {
        let Some(status) = self.world.status(copy) else {
            return Some("the worker is not running".into());
        };
        let mirrors = &status.journal.mirrors;
        let current = Vec::from_iter(mirrors.iter().filter(|it| it.role != MirrorRole::Former));
        let is_level = |mirror: &&MirrorStatus| {
            self.world.nodes.iter().any(|node| mirror.address == node.address)
                && mirror.role == MirrorRole::Member
                && mirror.state == MirrorHealth::Answering
                && mirror.lag == 0
        };
        if status.state != Activity::Serving || !status.recoverable || !current.iter().all(is_level)
        {
            return Some("the mirrors do not catch up".into());
        }
        self.may_have_few_members =
            current.len() < 3 || self.world.nodes.iter().any(|node| node.draining);
        if status.floor_ms != 0 {
            self.world.report.counts.insert("run: with jobs dropped behind the floor", 1);
        }
        if current.len() < mirrors.len() {
            self.world.report.counts.insert("run: with a mirror replaced by choice", 1);
        }
        None
    }
}

fn hint(book: &Book, job: JobId) -> Option<Hint> {
    book.answering(job)?.1.hint.clone()
}
