//! Three machines share a fleet's coordinator and a pool, while two instruments are sent the same keys.
//!
//! Each machine runs several state machines that start and stop each other, so this story has a site
//! of its own, with a plain switch in place of the relay's router.

mod lab;
mod net;
mod process;
#[cfg(test)]
mod scripted;
mod site;
mod user;

use crate::{Promise, Report, dice::Dice};
use lab::{CLONE, LAPTOP, Lab, RELAY, SERVERS, Told, require};
use sealrun_protocol::fleet::Outcome;
use site::Folder;
use std::time::Duration;

/// The lab goes on within this time of a machine's death.
const PROMISED: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug)]
enum Harm {
    None,
    Lies,
    Loss,
    Restore,
    Clone,
}

pub fn tell(dice: Dice) -> Told<Report> {
    let mut lab = Lab::new(dice)?;
    lab.site.report.count("run: three hosts");
    lab.race();
    let made = lab.name_hosts(lab.hosts)?;
    let time = lab.site.dice.millis(1000, 3000);
    lab.pass(time)?;
    let past = lab.site.machines[RELAY].folder.snapshot();
    lab.appoint(&made)?;
    for _ in 0..2 {
        let harm =
            lab.site.dice.pick(&[Harm::None, Harm::Lies, Harm::Loss, Harm::Restore, Harm::Clone]);
        lab.storm(harm, &past)?;
        lab.calm()?;
        let dead = lab.lose_a_machine()?;
        if lab.site.dice.percent(30) {
            let spare =
                SERVERS.into_iter().find(|it| !lab.hosts.contains(it)).expect("there are four");
            let made = lab.name_hosts(lab.hosts.map(|it| if it == dead { spare } else { it }))?;
            lab.appoint(&made)?;
            lab.site.report.count("hosts: one was replaced");
        }
        lab.calm()?;
    }
    lab.audit().map(|()| lab.site.report)
}

impl Lab {
    /// `past` is the relay's, from about the time when the journals left it.
    fn storm(&mut self, harm: Harm, past: &Folder) -> Told {
        tracing::debug!("a storm with {harm:?}");
        let (ticket, mut admitted, mut keys) = (self.invite()?, 0, Vec::new());
        let victim = self.site.dice.pick(&self.hosts);
        let mut snapshot = self.site.machines[victim].folder.snapshot();
        self.site.net.loss_percent = self.site.dice.pick(&[0, 0, 2, 10]);
        for _ in 0..30 {
            let (at, choice) = (self.site.dice.pick(&self.hosts), self.site.dice.below(16));
            tracing::debug!(
                "{:?}: fault {choice} at {at}, of which {victim} is harmed",
                self.site.net.now
            );
            match choice {
                0 => self.site.stop(at, |_| true),
                1 => self.site.cut_power(at),
                2 => self.site.machines[at].is_frozen = true,
                3 => self.site.net.cut(at, SERVERS.chain([CLONE])),
                4 => {
                    let other = self.site.dice.below(LAPTOP + 1);
                    self.site.net.cut(at, [other]);
                }
                5..=8 => self.mend(),
                9 => snapshot = self.site.machines[victim].folder.snapshot(),
                10 | 11 => match harm {
                    Harm::None => {}
                    Harm::Lies => self.site.boot_from(RELAY, past.snapshot()),
                    Harm::Loss => self.site.boot_from(victim, snapshot.rebuilt()),
                    Harm::Restore => self.site.boot_from(victim, snapshot.snapshot()),
                    Harm::Clone => self.site.boot_from(CLONE, snapshot.snapshot()),
                },
                12 => admitted += usize::from(self.join(&ticket)?.1 == Outcome::Ordered),
                _ => self.race(),
            }
            // The second instrument is sent each key a few faults after the first.
            keys.push(self.new_key());
            self.run_reagent(0, &keys[keys.len() - 1]);
            if keys.len() > 3 {
                self.run_reagent(1, &keys.remove(0));
            }
            let gap = self.site.dice.millis(200, 16_000);
            self.pass(gap)?;
        }
        // One that rebooted before the lost mirror was replaced counts only on a person's word.
        if matches!(harm, Harm::Loss) && self.calm().is_err() {
            self.site.report.count("hosts: a person had to vouch");
            self.hosts.into_iter().for_each(|at| self.site.vouch(at));
        }
        require(admitted <= 1, Promise::Access, "an invitation let two people in")
    }

    fn mend(&mut self) {
        self.site.net.cuts.clear();
        for at in SERVERS {
            self.site.machines[at].is_frozen = false;
            self.site.start(at);
        }
    }

    fn calm(&mut self) -> Told {
        tracing::debug!("{:?}: calm", self.site.net.now);
        self.site.net.loss_percent = 0;
        self.site.cut_power(CLONE);
        let quiet_at = self.site.net.now + Duration::from_secs(25);
        // The clone may have fenced its original, which finds that out only now.
        self.wait("the hosts do not become ready again", |lab| {
            lab.mend();
            lab.site.net.now > quiet_at && lab.user().is_done() && lab.is_ready()
        })
    }

    fn lose_a_machine(&mut self) -> Told<usize> {
        let guests = [self.coordinator(), self.pool];
        let guest = self.site.dice.pick(&guests);
        let (dead, died_at) = (self.site.leader(guest).expect("it runs"), self.site.net.now);
        tracing::debug!("{died_at:?}: {dead} dies");
        self.site.cut_power(dead);
        self.race();
        self.invite()?;
        self.finish()?;
        let took = self.site.net.now - died_at;
        require(took <= PROMISED, Promise::Progress, format!("the lab went on after {took:?}"))?;
        Ok(dead)
    }
}
