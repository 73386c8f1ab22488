//! What the fleet's administrators do about workers, keys and the coordinator.

use super::lab::{Lab, SETTINGS, WORKERS, name};
use crate::{
    Promise, Violation,
    story::fleet::{ADA, BOB, FOR_GOOD, SHARED},
    world::{Confirmed, Who},
};
use sealrun_protocol::{
    Identity,
    coordinator::{Answer, Call, Claim, Holder, Question},
    fleet::{Origin, Roster, Succession},
    message::ClientMessage,
};
use std::time::Duration;

impl Lab {
    pub fn enrol(&mut self, admin: usize, at: usize) -> Result<(), Violation> {
        self.make_ticket(admin, at)?;
        self.use_ticket(at)
    }

    pub fn make_ticket(&mut self, admin: usize, at: usize) -> Result<(), Violation> {
        self.fleet.edit(admin, move |edit| {
            let tickets = [(name(at), edit.enrol(&name(at), FOR_GOOD.as_millis() as u64)?)].into();
            Ok(Confirmed { tickets, ..Confirmed::default() })
        })
    }

    pub fn use_ticket(&mut self, at: usize) -> Result<(), Violation> {
        self.use_ticket_of(at, at)
    }

    pub fn use_ticket_of(&mut self, named: usize, at: usize) -> Result<(), Violation> {
        let is_new = self.orders.values().all(|order| order.worker != at);
        let succession = if is_new { Succession::to_new_worker } else { Succession::new };
        let (ticket, world) = (self.fleet.ticket(&name(named)), self.world());
        let worker = world.lab.instruments[at].identity.clone();
        world.hand_over(
            SHARED,
            &ticket,
            succession(&Identity::from_seed(ticket.seed), &worker),
            worker,
        );
        self.fleet.wait_for_laptops()?;
        self.reload(at, format!("fleet = '{}'{SETTINGS}", ticket.membership));
        Ok(())
    }

    /// `sealrun fleet coordinator WORKER`, without its checks of who answers.
    pub fn appoint(&mut self, admin: usize, at: usize, recover: bool) -> Result<(), Violation> {
        self.begin_to_appoint(admin, at, recover);
        self.fleet.wait_for_laptops().map(|()| self.announce())
    }

    /// A recovery by Ada, after which Bob runs the command that it waits for.
    pub fn recover(&mut self, at: usize) -> Result<(), Violation> {
        self.appoint(ADA, at, true)?;
        self.fleet.edit(BOB, |_| Ok(Confirmed::default()))
    }

    pub fn begin_to_appoint(&mut self, admin: usize, at: usize, recover: bool) {
        self.world().report.count(if recover { "claim: a recovery" } else { "claim: a move" });
        self.world().edit_roster(admin, move |edit| {
            edit.appoint_coordinator(&name(at), recover).map(|()| Confirmed::default())
        });
    }

    pub fn is_moving(&self) -> bool {
        self.roster(ADA).appointment().is_some_and(|(_, it)| matches!(it.origin, Origin::Move(_)))
    }

    pub fn await_coordinator(&mut self) -> Result<(), Violation> {
        self.ask(&Question::Status, |answer| {
            matches!(answer, Answer::Status(it) if it.delay.is_none()).then_some(())
        })
    }

    /// `sealrun fleet free`. Returns what the claim was once the coordinator had heard of that.
    pub fn free(&mut self, key: usize) -> Result<Claim, Violation> {
        self.free_as(key, &format!("FC{key}"))
    }

    pub fn free_as(&mut self, key: usize, spelling: &str) -> Result<Claim, Violation> {
        self.shared.insert(key);
        let question = Question::Holders(vec![spelling.into()]);
        let holders = |answer| match answer {
            Answer::Holders(mut holders) => holders.pop().filter(|it| !it.is_empty()),
            _ => None,
        };
        let holder = |answer| holders(answer).map(|all| all[0]);
        let all = self.ask(&question, holders)?;
        self.fleet.edit(ADA, move |it| {
            all.iter().for_each(|&Holder { worker, name, .. }| it.free(worker, vec![name]));
            Ok(Confirmed::default())
        })?;
        self.announce_to(self.host());
        self.ask(&question, |answer| holder(answer).filter(|it| it.is_freed).map(|it| it.claim))
    }

    /// Each administrator stores again whatever the relay has lost, as any `fleet` command does.
    pub fn repair_roster(&mut self) -> Result<(), Violation> {
        let world = self.world();
        world.everyone().into_iter().for_each(|who| world.boot_later(who, 100));
        self.fleet.wait_for_laptops()?;
        // Each may only be shown the other's recovery, which waits for them, by the other's command.
        for admin in [BOB, ADA, BOB] {
            self.fleet.edit(admin, |_| Ok(Confirmed::default()))?;
        }
        self.announce();
        Ok(())
    }

    /// Has every worker that is on read the roster.
    pub fn announce(&mut self) {
        (0..WORKERS).for_each(|at| self.announce_to(at));
        self.world().hang_up(Who::Copy(0));
    }

    pub fn announce_to(&mut self, at: usize) {
        let world = self.world();
        let replicas =
            [ADA, BOB].into_iter().filter_map(|admin| world.fleet.laptops[admin].replica());
        let news = replicas.map(|it| ClientMessage::Fleet(0, it.mark())).collect();
        world.tell_instrument(at, news);
    }

    /// Repeats Ada's question until the answer is of use.
    pub fn ask<T>(
        &mut self,
        question: &Question,
        read: impl Fn(Answer) -> Option<T>,
    ) -> Result<T, Violation> {
        let (appointment, _) = self.roster(ADA).appointment().expect("the fleet has one");
        let (host, mut last) = (self.host(), None);
        self.world().lab.answer = None;
        for number in 0..600 {
            self.world()
                .ask_coordinator(host, Call { number, appointment, question: question.clone() });
            self.pass(Duration::from_millis(200))?;
            last = self.world().lab.answer.take();
            if let Some(found) = last.clone().and_then(&read) {
                return Ok(found);
            }
        }
        let what = format!("the coordinator answers {question:?} with {last:?}");
        Err(Violation { promise: Promise::Progress, what })
    }

    fn host(&self) -> usize {
        let host = self.roster(ADA).coordinator().expect("the fleet has one");
        (0..WORKERS).find(|&at| name(at) == host.name).expect("it has moved to one of these")
    }

    fn roster(&self, admin: usize) -> &Roster {
        self.fleet.story.world.fleet.laptops[admin].roster()
    }
}
