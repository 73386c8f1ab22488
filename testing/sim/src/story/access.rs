//! The last chapter: something is taken away behind one mirror's back, the worker goes off, and
//! every mirror is asked for it. They must refuse that, and still serve the rest.

use super::{DAY, HOUR, Story, questions::require};
use crate::{
    Promise, Violation,
    world::{CLIENTS, Served, Stop, Taken, Who},
};
use sealrun_client::core::Draft;
use sealrun_journal::MirrorRole;
use sealrun_protocol::{Identity, JobId, mailbox::Name, message::ClientMessage};
use sealrun_storage::fake::FakeDisk;
use sealrun_worker::Command;
use std::{sync::Arc, time::Duration};

const GUEST: usize = CLIENTS - 1;
/// Far more than a commit, a deposit or a check takes in a calm.
const A_WHILE: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(30);

/// The members, while the worker is off.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Plot {
    AllUp,
    OneDown,
    TwoWiped,
    /// The one that was away hears from no other.
    Alone,
}

impl Story {
    /// Needs three members, all level.
    pub(super) fn take_away(&mut self) -> Result<(), Violation> {
        let (owner, guest) =
            (self.world.clients[0].user.clone(), self.world.clients[GUEST].user.clone());
        self.world.change_grant(self.only_copy(), Some(Vec::new()));
        self.world.run_for(A_WHILE)?;
        self.world.query(GUEST, ClientMessage::Tasks);
        self.world.run_for(A_WHILE)?;
        let (owners, guests) = (self.run_keyed(0)?, self.run_keyed(GUEST)?);
        let blob = owners.iter().find(|(job, _)| self.world.blob_of_job(*job).is_some());
        let victim = blob.filter(|_| self.world.dice.percent(70)).or(owners.first()).cloned();
        let (Some((job, key)), Some(&(other, _))) = (victim, guests.first()) else { return Ok(()) };

        self.world.search_mirrors();
        self.world.run_for(A_WHILE)?;
        let away = self.leave_a_member_out()?;
        let (mut witness, mut holder) = (other, owner.clone());
        let deed = self.world.dice.below(4);
        match deed {
            0 => {
                self.revoke_a_waiting_guest()?;
                witness = job;
            }
            1 => {
                self.take(Command::GiveUp { job }, Taken::Result(job))?;
                self.world.query(1, ClientMessage::Find(key.clone()));
                self.world.run_for(A_WHILE)?;
                self.world.check_worker_has_kept(1, job);
                if self.world.dice.percent(40) {
                    return self.return_after_weeks(away, job);
                }
            }
            2 => {
                let forget = Command::ForgetKeys { name: "owner".into(), keys: vec![key.clone()] };
                self.take(forget, Taken::Key(job))?;
            }
            _ => {
                holder = Arc::new(Identity::generate(&mut self.world.dice.rng()));
                let (name, address) = ("owner".into(), holder.address());
                let allow = Command::Allow { name, address, tasks: Vec::new() };
                self.take(Command::Replacing(allow.into()), Taken::Backup(owner.address()))?;
                self.world.access.confirm(Taken::Grant(owner.address()));
                self.world.introduce(self.only_copy(), holder.public());
                self.world.run_for(A_WHILE)?;
            }
        }

        let (plot, mut able) = self.turn_the_worker_off(away)?;
        self.world.access.served.clear();
        self.world.search_mirrors();
        self.world.search_for(&owner, vec![(Name::Key(key.clone()), job)]);
        self.world.pull_from_all(&owner, job);
        guests.iter().for_each(|(job, _)| self.world.pull_from_all(&guest, *job));
        [&owner, &holder].into_iter().for_each(|it| self.world.ask_for_backups(it));
        self.world.run_for(A_WHILE)?;
        // Two members may be all that hold a result, and one that is behind a deletion serves nothing.
        let has_backup = plot != Plot::Alone && (plot != Plot::TwoWiped || !self.names_mirrors);
        able.retain(|&node| has_backup && self.world.access.holders.contains(&(witness, node)));
        let has_holder = plot == Plot::AllUp
            || plot == Plot::OneDown && !matches!(deed, 1 | 2)
            || !able.is_empty();
        let owed = [
            has_holder.then_some(Served::Deposit(witness)),
            has_backup.then_some(Served::Backup(holder.address())),
        ];
        match owed.iter().flatten().find(|it| !self.world.access.served.contains(it)) {
            Some(it) => Err(stall(format!("no mirror serves {it:?} while the worker is off"))),
            None if plot == Plot::AllUp && deed != 3 => self.repeat_elsewhere(job, key, deed == 0),
            None => Ok(()),
        }
    }

    /// Another home signs the job again, and other work under its key. Only the first is answered,
    /// and only if the mirrors still have a deposit for the key.
    fn repeat_elsewhere(
        &mut self,
        job: JobId,
        key: String,
        is_filed: bool,
    ) -> Result<(), Violation> {
        let Some(request) = self.world.checker.request(job).cloned() else { return Ok(()) };
        let other = Draft { key: Some(key), again: true, ..self.draft("quick") };
        let same = Draft { params: request.params, inputs: request.inputs, ..other.clone() };
        let jobs = self.world.submit(1, vec![other, same]);
        self.world.run_for(2 * PATIENCE)?;
        let (Some(book), &[_, repeat]) = (self.world.clients[1].book(), &jobs[..]) else {
            return Ok(());
        };
        self.world.report.count("access: a job is repeated while the worker is off");
        let is_answered = book.answering(repeat).is_some_and(|(first, _)| first == job);
        let what = format!("a repeat of job {job:?} is answered from the mirrors: {is_answered}");
        require(is_answered == is_filed, Promise::P3, what)
    }

    /// The log no longer has the deletion when the mirror catches up, and no order to drop the blob
    /// gets through. What is still owed must be served.
    pub(super) fn return_after_weeks(&mut self, away: usize, job: JobId) -> Result<(), Violation> {
        self.world.report.count("access: a mirror returns weeks after a deletion");
        self.world.nodes[away].deaf_until = self.world.now + 30 * DAY;
        for _ in 0..3 {
            self.world.leap(5 * DAY);
            self.world.run_for(A_WHILE)?;
        }
        self.world.nodes[away].deaf_until = Duration::ZERO;
        self.world.access.bulk_is_cut_at = Some(away);
        self.world.access.served.clear();
        let owner = self.world.clients[0].user.clone();
        let owed = self.world.checker.owed_blobs(self.world.now);
        let owed = owed.iter().rfind(|it| it.user == owner.address()).map(|it| it.job);
        for _ in 0..20 {
            [job].into_iter().chain(owed).for_each(|job| self.world.pull_from_all(&owner, job));
            self.world.run_for(A_WHILE)?;
        }
        match owed.filter(|&job| !self.world.access.served.contains(&Served::Blob(job))) {
            Some(job) => Err(stall(format!("no mirror serves the result of {job:?} after weeks"))),
            None => Ok(()),
        }
    }

    /// Returns the jobs that have a result, with their keys.
    fn run_keyed(&mut self, client: usize) -> Result<Vec<(JobId, String)>, Violation> {
        let drafts = Vec::from_iter((0..4).map(|_| {
            let draft = self.draft("quick");
            Draft { key: Some(format!("last-{}", self.drafts)), ..draft }
        }));
        let keys = Vec::from_iter(drafts.iter().filter_map(|draft| draft.key.clone()));
        let jobs = self.world.submit(client, drafts);
        self.world.run_for(2 * A_WHILE)?;
        let has_result =
            |job| self.world.checker.outcome(job).is_some_and(|it| it.output.is_some());
        Ok(jobs.into_iter().zip(keys).filter(|(job, _)| has_result(*job)).collect())
    }

    /// The member is cut off. The worker may move away from it, before or after that.
    fn leave_a_member_out(&mut self) -> Result<usize, Violation> {
        let members = self.members();
        let away = self.world.dice.pick(&members);
        if self.world.nodes.len() > members.len() && self.world.dice.percent(70) {
            if self.world.dice.percent(60) {
                self.world.nodes[away].deaf_until = self.world.now + HOUR;
            }
            self.world.report.count("access: the worker leaves a member");
            self.world.set_draining(away, true);
            self.world.run_for(4 * A_WHILE)?;
        }
        self.world.nodes[away].deaf_until = self.world.now + HOUR;
        Ok(away)
    }

    /// The job may end before the revocation or after it. The guest asks only afterwards.
    fn revoke_a_waiting_guest(&mut self) -> Result<(), Violation> {
        let (draft, who) = (self.draft("slow"), Who::Client(GUEST));
        let job = self.world.submit(GUEST, vec![draft]).pop();
        self.world.run_for(Duration::from_millis(50))?;
        let job =
            job.filter(|&job| self.world.clients[GUEST].book().is_some_and(|it| it.is_open(job)));
        self.world.stop(who, Stop::Kill);
        self.world[who].paused_until = self.world.now + HOUR;
        let guest = self.world.clients[GUEST].user.address();
        self.take(Command::Revoke { name: "guest".into() }, Taken::Grant(guest))?;
        self.world.resume(who);
        self.world.run_for(2 * A_WHILE)?;
        job.into_iter().for_each(|job| self.world.check_worker_has_kept(GUEST, job));
        Ok(())
    }

    /// Gives a command, and reads from the mirrors the moment that it is confirmed.
    pub(super) fn take(&mut self, command: Command, taken: Taken) -> Result<(), Violation> {
        let (copy, give_up_at) = (self.only_copy(), self.world.now + PATIENCE);
        let deleted = if let Taken::Result(job) = taken { Some(job) } else { None };
        deleted.into_iter().for_each(|job| self.world.checker.note_release(job, true));
        // So that the mirrors still have a deleted blob, or lack the policy, for a moment.
        if self.world.dice.percent(50) {
            for node in 0..self.world.nodes.len() {
                self.world[Who::Node(node)].slow_disk_until = self.world.now + A_WHILE / 2;
            }
        }
        self.world.command_to_confirm(copy, command);
        while !self.world.access.is_answered {
            if self.world.now > give_up_at {
                return Err(stall(format!("{taken:?} is not confirmed with one member away")));
            }
            self.world.run_for(Duration::from_micros(500))?;
        }
        self.world.report.count("access: something was taken away behind a mirror's back");
        self.world.access.confirm(taken);
        self.world.search_mirrors();
        let owner = self.world.clients[0].user.clone();
        self.world.ask_for_backups(&owner);
        deleted.into_iter().for_each(|job| self.world.pull_from_all(&owner, job));
        Ok(())
    }

    /// Brings back the mirror that was away, and may take others. Also returns the members that have
    /// missed nothing, and are left.
    fn turn_the_worker_off(&mut self, away: usize) -> Result<(Plot, Vec<usize>), Violation> {
        let (copy, mut holders) = (Who::Copy(self.only_copy()), self.members());
        holders.retain(|&node| node != away);
        let mirrors = self.world.status(self.only_copy()).map(|it| it.journal.mirrors);
        let world = &mut self.world;
        let (mut holder, never) = (world.dice.pick(&holders), world.now + HOUR);
        world.stop(copy, Stop::PowerLoss);
        world[copy].paused_until = never;
        world.run_for(A_WHILE)?;
        world.nodes[away].deaf_until = Duration::ZERO;
        let plot = world.dice.pick(&[Plot::AllUp, Plot::OneDown, Plot::TwoWiped, Plot::Alone]);
        match plot {
            Plot::AllUp => {}
            Plot::OneDown => world[Who::Node(holder)].paused_until = never,
            Plot::TwoWiped => {
                world.report.count("access: the last member is left");
                // If the worker has left `away`, two of three confirmed the change. One must survive.
                let lag = |node: usize| {
                    let mut all = mirrors.iter().flatten();
                    all.find(|it| it.address == world.nodes[node].address).map(|it| it.lag)
                };
                let ahead = Vec::from_iter(holders.iter().filter(|&&it| lag(it) < lag(holder)));
                if let [&first, _] = ahead[..] {
                    holder = first;
                }
                let others = holders.iter().chain([&away]).filter(|&&node| node != holder);
                others.for_each(|&node| world.swap_mirror_disk(node, &FakeDisk::new()));
            }
            Plot::Alone => holders.iter().for_each(|&node| world.nodes[node].deaf_until = never),
        }
        world.run_for(3 * A_WHILE)?;
        holders.retain(|&node| plot == Plot::AllUp || (node == holder) == (plot == Plot::TwoWiped));
        Ok((plot, holders))
    }

    fn members(&self) -> Vec<usize> {
        let mirrors = self.world.status(self.only_copy()).map(|it| it.journal.mirrors);
        let members = mirrors.iter().flatten().filter(|it| it.role == MirrorRole::Member);
        let node = |address| self.world.nodes.iter().position(|node| node.address == address);
        members.filter_map(|member| node(member.address)).collect()
    }
}

fn stall(what: String) -> Violation {
    Violation { promise: Promise::Progress, what }
}
