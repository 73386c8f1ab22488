//! Keys that were spent before their worker joined, or before the fleet had a coordinator.

use super::{ADA, HUB, Lab, Told};
use crate::{story::fleet::FOR_GOOD, world::Confirmed};
use sealrun_protocol::{
    Label,
    coordinator::{Family, Namer},
    job::{Action, Verdict},
    message::ClientMessage,
    old_claims::{Batch, Claim, Step},
};
use std::{sync::mpsc, time::Duration};

#[test]
fn a_new_worker_waits_for_the_keys_of_one_that_ran_before_it_joined() -> Told {
    let mut lab = Lab::apart(0)?;
    let key = lab.spend(0)?;
    lab.turn_off(0);
    (0..2).try_for_each(|at| lab.enrol(ADA, at))?;
    let job = lab.run(1, key).expect("it has shown a card");
    lab.idle(60)?;
    assert!(!lab.is_over(job));
    lab.turn_on(0);
    lab.finish()?;
    lab.expect_start(key, "it did not run once")
}

#[test]
fn a_first_ticket_that_two_machines_use_makes_one_coordinator() -> Told {
    let mut lab = Lab::apart(0)?;
    lab.world().found_fleet(ADA, "ada");
    lab.world().fleet.confirmed = Confirmed::default();
    lab.make_ticket(ADA, 0)?;
    let past = lab.world().past();
    lab.use_ticket(0)?;
    lab.fleet.edit(ADA, |_| Ok(Confirmed::default()))?;
    let key = lab.spend(0)?;
    lab.turn_off(0);
    lab.hide_all_since(&past);
    lab.use_ticket_of(0, 1)?;
    let job = lab.run(1, key).expect("it has shown a card");
    lab.idle(60)?;
    assert!(lab.world().lab.waits[&job].contains("founder"));
    lab.expect_start(key, "it did not run once")
}

#[test]
fn a_recovery_at_a_newcomer_waits_for_an_earlier_holder_of_its_ticket() -> Told {
    let mut lab = Lab::with_workers(0, &[HUB])?;
    lab.turn_off(HUB);
    lab.leave_ticket("seq1")?;
    let past = lab.world().past();
    lab.turn_on(HUB);
    lab.idle(10)?;
    lab.use_ticket_of(1, 0)?;
    let key = lab.spend(0)?;
    [0, HUB].into_iter().for_each(|at| lab.turn_off(at));
    lab.hide_all_since(&past);
    lab.use_ticket(1)?;
    lab.idle(10)?;
    lab.recover(1)?;
    lab.waive("seq2")?;
    let job = lab.run(1, key).expect("it has shown a card");
    lab.idle(60)?;
    // Neither a second recovery nor a waiver of the worker itself ends that wait.
    lab.recover(1)?;
    ["seq1", "seq2"].into_iter().try_for_each(|name| lab.waive(name))?;
    lab.idle(60)?;
    let wait = &lab.world().lab.waits[&job];
    assert!(wait.contains("keys of seq1/ticket."), "{wait}");
    lab.expect_start(key, "it did not run once")
}

/// The worker stays paused, so the spend before a start cannot be what ends the job.
#[test]
fn a_queued_job_ends_when_its_worker_joins_a_fleet_that_spent_its_key() -> Told {
    let mut lab = Lab::apart(0)?;
    let key = lab.spend(0)?;
    let job = lab.hold_in_queue(1, key)?;
    lab.shared.insert(key);
    for at in 0..2 {
        lab.enrol(ADA, at)?;
        lab.idle(10)?;
    }
    lab.finish()?;
    let verdict = &lab.world().lab.verdicts[&job];
    assert!(matches!(verdict, Verdict::Ended(outcome) if outcome.started == Some(false)));
    Ok(())
}

/// The node that answers first has missed one key's claim, and the other's free.
#[test]
fn an_earlier_releases_claims_stand_in_for_a_worker_that_is_waived() -> Told {
    let mut lab = Lab::with_workers(0, &[1, HUB])?;
    let (ran, freed) = (lab.spend(0)?, lab.new_key());
    lab.turn_off(0);
    lab.enrol(ADA, 0)?;
    let claims = [(freed, 1, Step::Take), (freed, 2, Step::Free), (ran, 3, Step::Take)];
    let batches =
        claims.map(|(key, stamp, step)| lab.old_claim(&format!("FC{key}"), Claim { stamp, step }));
    let world = lab.world();
    world.nodes[0].old_claims = batches[..1].into();
    for node in &mut world.nodes[1..] {
        (node.old_claims, node.lag) = (batches.to_vec(), Duration::from_millis(100));
    }
    lab.recover(HUB)?;
    lab.waive("seq0")?;
    lab.expect_taken(1, ran)?;
    lab.expect_free(1, freed)
}

/// A refusal would advise retyping it as `40000`, which is another key.
#[test]
fn a_spent_key_that_today_is_refused_as_ambiguous_is_a_conflict() -> Told {
    let mut lab = Lab::with_hub(0)?;
    let batch = lab.old_claim("40.000", Claim { stamp: 1, step: Step::Take });
    lab.world().nodes.iter_mut().for_each(|node| node.old_claims = vec![batch.clone()]);
    lab.recover(HUB)?;
    let world = lab.world();
    let request = world.request_at(1, Action::Run("reagent".into()), "40.000");
    world.tell_instrument(1, vec![ClientMessage::Submit(request.expect("it has a card"))]);
    world.run_for(Duration::from_secs(60))?;
    assert!(matches!(world.lab.verdicts.pop_first(), Some((_, Verdict::Claimed(..)))));
    Ok(())
}

impl Lab {
    /// Ada gives out a ticket that no coordinator has confirmed.
    fn leave_ticket(&mut self, name: &'static str) -> Told {
        let (sender, made) = mpsc::channel();
        self.fleet.edit(ADA, move |edit| {
            let ticket = edit.enrol(name, FOR_GOOD.as_millis() as u64)?;
            sender.send((name.to_owned(), ticket)).expect("the story waits");
            Ok(Confirmed::default())
        })?;
        self.world().fleet.confirmed.tickets.extend(made.try_iter());
        Ok(())
    }

    fn old_claim(&mut self, key: &str, claim: Claim) -> Batch {
        let fleet = self.fleet.ticket("seq0").membership.fleet;
        let namer = Namer::of(fleet, self.world().fleet.laptops[ADA].roster()).expect("founded");
        let (names, worker) = (vec![namer.name(Family::of(key))], &self.instrument(0).identity);
        let unsigned = Batch {
            claim,
            names,
            signer: worker.proof(),
            signature: worker.sign(Label::Claims, &[]),
        };
        Batch { signature: worker.sign(Label::Claims, &unsigned.digest().0), ..unsigned }
    }
}
