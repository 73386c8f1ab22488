//! The model's traces, on the real state machines. The first server leads at first.

use super::{
    lab::{CLONE, INSTRUMENTS, LAPTOP, Lab, RELAY, Told, require},
    process::{Core, Role},
};
use crate::{Promise, dice::Dice};
use sealrun_protocol::fleet::Outcome;
use sealrun_storage::fake::FakeDisk;
use sealrun_worker::{machine::Worker, standby::Reporter};
use std::time::Duration;

/// Ample for a standby to take over, and for a job to run if it can.
const A_WHILE: Duration = Duration::from_secs(40);

fn told(story: impl Fn(&mut Lab) -> Told) {
    for seed in 0..3 {
        let result = Lab::new(Dice::new(seed)).and_then(|mut lab| {
            story(&mut lab)?;
            lab.calm()?;
            lab.audit()
        });
        result.unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

impl Lab {
    fn share(&mut self) -> Told {
        let made = self.name_hosts(self.hosts)?;
        self.appoint(&made).and_then(|()| self.calm())
    }

    fn spend_a_key(&mut self) -> Told<String> {
        let key = self.new_key();
        self.run_reagent(0, &key);
        self.finish().map(|()| key)
    }

    fn worker(&mut self, at: usize) -> &mut Worker<FakeDisk> {
        let Some(Core::Worker(worker)) = self.site.core(at, Role::Worker) else {
            panic!("it runs")
        };
        worker
    }

    fn try_again(&mut self, key: &str) -> Told {
        self.run_reagent(1, key);
        self.pass(A_WHILE)
    }

    /// The original hears nothing more of the relay's mirror, so it is not fenced.
    fn freeze_and_clone(&mut self, at: usize) {
        self.site.machines[at].is_frozen = true;
        self.site.net.cut(at, [RELAY]);
        self.site.boot_from(CLONE, self.site.machines[at].folder.snapshot());
    }
}

#[test]
fn two_hosts_go_on_with_no_word_from_the_third() {
    told(|lab| {
        lab.share()?;
        lab.lose_a_machine()?;
        lab.calm()?;
        let coordinator = lab.coordinator();
        lab.site.cut_power(lab.site.leader(coordinator).expect("it runs"));
        lab.spend_a_key().map(drop)
    });
}

#[test]
fn a_restored_host_hides_no_left_cancel() {
    told(|lab| {
        lab.share()?;
        INSTRUMENTS.into_iter().for_each(|at| lab.site.stop(at, |_| true));
        lab.pass(A_WHILE)?;
        let (key, pool, starts) = (lab.new_key(), lab.pool, lab.site.starts.len());
        let job = lab.user().submit(pool, "quick", &key);
        lab.pass(A_WHILE)?;
        lab.hosts.into_iter().for_each(|at| lab.site.stop(at, |role| role == Role::Guest(pool)));
        let (snapshot, cancel) =
            (lab.site.machines[2].folder.snapshot(), lab.user().left_cancel(pool, job));
        for it in lab.site.net.processes.values_mut() {
            if it.role == Role::Mirror && [2, 3].contains(&it.machine) {
                it.inbox.push((Duration::ZERO, cancel.clone()));
            }
        }
        lab.pass(Duration::from_secs(2))?;
        lab.site.boot_from(2, snapshot);
        // The third host confirms entries, and goes off before it has handed the cancel over.
        lab.site.net.sends_no_data = Some(3);
        lab.site.start_guest(1, pool, true);
        lab.pass(A_WHILE)?;
        lab.site.stop(3, |_| true);
        lab.site.net.sends_no_data = None;
        lab.site.start_guest(1, pool, true);
        INSTRUMENTS.into_iter().for_each(|at| lab.site.start(at));
        lab.pass(A_WHILE)?;
        lab.calm()?;
        lab.user().keys.remove(&job);
        require(lab.site.starts.len() == starts, Promise::P1, "a job ran after its cancel was left")
    });
}

#[test]
fn a_restored_host_elects_no_standby() {
    told(|lab| {
        lab.share()?;
        let snapshot = lab.site.machines[2].folder.snapshot();
        lab.site.stop(3, |_| true);
        let key = lab.spend_a_key()?;
        lab.site.cut_power(1);
        lab.site.boot_from(2, snapshot);
        lab.site.start(3);
        lab.try_again(&key)
    });
}

#[test]
fn a_restored_host_does_not_revive_a_frozen_coordinator() {
    told(|lab| {
        lab.share()?;
        let ticket = lab.invite()?;
        lab.pass(Duration::from_secs(2))?;
        let snapshot = lab.site.machines[2].folder.snapshot();
        lab.site.machines[1].is_frozen = true;
        lab.site.net.cut(1, RELAY..=LAPTOP);
        let key = lab.spend_a_key()?;
        let relay = lab.site.machines[RELAY].folder.snapshot();
        lab.join(&ticket)?;
        // The use of a ticket may never have reached the relay's mirror.
        lab.site.boot_from(RELAY, relay);
        lab.site.stop(3, |_| true);
        lab.site.boot_from(2, snapshot);
        lab.site.net.cuts.clear();
        lab.site.machines[1].is_frozen = false;
        lab.try_again(&key)?;
        require(lab.join(&ticket)?.1 != Outcome::Ordered, Promise::Access, "a second holder got in")
    });
}

#[test]
fn a_frozen_host_that_was_cloned_elects_no_standby() {
    told(|lab| {
        lab.share()?;
        lab.freeze_and_clone(2);
        lab.pass(A_WHILE)?;
        lab.site.stop(3, |_| true);
        let key = lab.spend_a_key()?;
        [1, CLONE].into_iter().for_each(|at| lab.site.cut_power(at));
        lab.site.machines[2].is_frozen = false;
        lab.site.start(3);
        lab.try_again(&key)
    });
}

#[test]
fn a_rebooted_host_is_not_pinned_while_another_is_off() {
    told(|lab| {
        lab.share()?;
        lab.site.stop(3, |_| true);
        lab.freeze_and_clone(2);
        lab.pass(A_WHILE)?;
        let (key, pool) = (lab.new_key(), lab.pool);
        lab.user().submit(pool, "quick", &key);
        lab.pass(A_WHILE)?;
        // The other two have heard of no reboot, so they go on without that job.
        [1, CLONE].into_iter().for_each(|at| lab.site.cut_power(at));
        lab.site.machines[2].is_frozen = false;
        // A copy there could read no bulletin.
        lab.site.stop(2, |role| matches!(role, Role::Guest(_)));
        lab.site.start(3);
        lab.user().ask_about_everything();
        lab.finish()
    });
}

#[test]
fn a_rebooted_host_counts_on_a_persons_word() {
    told(|lab| {
        lab.share()?;
        lab.hosts.into_iter().for_each(|at| lab.site.cut_power(at));
        [2, 3].into_iter().for_each(|at| lab.site.start(at));
        lab.race();
        for at in [2, 3] {
            lab.pass(A_WHILE)?;
            require(!lab.user().is_done(), Promise::P6, "a mirror counted after its reboot")?;
            lab.site.vouch(at);
        }
        lab.finish()
    });
}

#[test]
fn a_lying_relay_elects_no_standby_on_the_log_that_it_once_kept() {
    told(|lab| {
        let past = lab.site.machines[RELAY].folder.snapshot();
        lab.share()?;
        lab.race();
        lab.finish()?;
        // As if the relay had kept the log from this standby ever since it got the key.
        lab.site.stop(3, |_| true);
        lab.site.machines[3].folder.guests.values_mut().for_each(|it| it.0 = FakeDisk::new());
        lab.site.stop(2, |_| true);
        lab.site.net.cut(1, [3, RELAY]);
        lab.site.boot_from(RELAY, past);
        lab.site.start(3);
        while lab.site.core(3, Role::Mirror).is_none() {
            lab.site.step();
        }
        lab.site.stop(3, |role| role == Role::Mirror);
        lab.pass(A_WHILE)?;
        lab.user().ask_about_everything();
        lab.pass(A_WHILE).map(|()| lab.site.stop(3, |_| true))
    });
}

#[test]
fn only_hosts_get_the_key_and_only_once_the_log_is_on_their_mirrors() {
    told(|lab| {
        let has_key = |lab: &Lab, at: usize| {
            lab.site.machines[at].folder.guests.values().any(|it| it.1.is_some())
        };
        lab.site.stop(3, |_| true);
        let made = lab.name_hosts(lab.hosts)?;
        lab.pass(A_WHILE)?;
        require(!has_key(lab, 2), Promise::Access, "the relay's mirror could elect a standby")?;
        lab.site.start(3);
        lab.appoint(&made)?;
        lab.pass(A_WHILE)?;
        let (other, pool) = (INSTRUMENTS[0], lab.pool);
        let reporter = Reporter::new(lab.identity(other), pool, lab.site.dice.rng());
        let core = Core::Reporter((reporter, pool, None).into());
        lab.site.net.connect((other, Role::Reporter(pool)), core, FakeDisk::new(), None);
        lab.pass(A_WHILE)?;
        let core = lab.site.core(other, Role::Reporter(pool));
        let has_none = matches!(core, Some(Core::Reporter(parts)) if parts.2.is_none());
        require(has_none, Promise::Access, "a worker that is no host has the key")
    });
}

#[test]
fn a_coordinator_that_was_replaced_confirms_no_roster() {
    told(|lab| {
        lab.share()?;
        let ticket = lab.invite()?;
        lab.pass(Duration::from_secs(2))?;
        lab.site.machines[1].is_frozen = true;
        lab.site.net.cut(1, RELAY..=LAPTOP);
        lab.pass(Duration::from_secs(8))?;
        lab.join(&ticket)?;
        [2, 3].into_iter().for_each(|at| lab.site.stop(at, |_| true));
        lab.site.net.cuts.retain(|&(from, to)| from != LAPTOP && to != LAPTOP);
        lab.site.machines[1].is_frozen = false;
        require(!lab.read_roster()?, Promise::Truth, "an old roster passed for current")
    });
}

#[test]
fn no_standby_takes_over_from_a_copy_that_works() {
    told(|lab| {
        lab.share()?;
        lab.site.cut_power(3);
        lab.site.start(3);
        lab.pass(3 * A_WHILE)?;
        let has_moved = lab.site.report.counts.contains_key("hosts: a standby took over");
        require(!has_moved, Promise::Progress, "a standby took over for no reason")
    });
}

#[test]
fn a_pool_that_was_replaced_lets_no_member_retire() {
    told(|lab| {
        lab.share()?;
        lab.site.machines[1].is_frozen = true;
        lab.site.net.cut(1, RELAY..=LAPTOP);
        let (key, pool, starts) = (lab.new_key(), lab.pool, lab.site.starts.len());
        lab.user().submit(pool, "quick", &key);
        while lab.site.starts.len() == starts {
            lab.site.step();
        }
        [2, 3].into_iter().for_each(|at| lab.site.stop(at, |_| true));
        lab.site.net.cuts.clear();
        lab.site.machines[1].is_frozen = false;
        let mut is_owed = false;
        for at in INSTRUMENTS {
            lab.worker(at).handle_stop();
            lab.pass(A_WHILE)?;
            is_owed |= lab.worker(at).owes_a_pool();
            lab.site.stop(at, |_| true);
            lab.site.start(at);
        }
        require(is_owed, Promise::Custody, "a member took its outcome for delivered")
    });
}
