//! Runs on a relay that admits only institutes with a token, and holds each to its quotas.

mod rush;

use super::{Story, TASKS, questions::require};
use crate::{
    Promise, Report, Violation,
    dice::Dice,
    world::{CLIENTS, COPIES, Sizes, Stop, Who, World},
};
use sealrun_protocol::{JobId, message::ClientMessage};
use sealrun_relay::{
    policy::{Quota, Rule, token_digest},
    router::Access,
};
use std::time::Duration;

/// Of the worker and its owner.
const LAB: &str = "lab";
const GUESTS: &str = "guests";
const GUEST: usize = CLIENTS - 1;
const SECOND: Duration = Duration::from_secs(1);

struct Relay {
    story: Story,
    /// The newest, which between scenes is the guests'.
    token: String,
}

pub fn tell(mut dice: Dice) -> Result<Report, Violation> {
    let nodes = dice.pick(&[1, 2, 3, 3]);
    let mut relay = Relay::new(dice, nodes)?;
    let scenes = [
        Relay::rotate,
        Relay::shut_out_the_guests,
        Relay::limit_a_rate,
        Relay::limit_storage,
        Relay::rush_after_an_outage,
        Relay::send_a_blob_in_a_rush,
    ];
    for _ in 0..3 {
        relay.story.world.dice.pick(&scenes)(&mut relay)?;
        relay.story.calm()?;
    }
    Ok(relay.story.world.report)
}

impl Relay {
    fn new(dice: Dice, nodes: usize) -> Result<Self, Violation> {
        let mut world = World::new(dice, nodes, format!("slots = 4\n{TASKS}"));
        world.report.count("run: with tokens and quotas");
        world.relay_access = Access::Tokens;
        let mut relay = Self { story: Story::new(world, false), token: String::new() };
        relay.begin_without_a_place().map(|()| relay)
    }

    fn begin_without_a_place(&mut self) -> Result<(), Violation> {
        self.set_rule(Rule::Quota(LAB.into(), Quota::Workers, Some(0)))?;
        for institute in [LAB, GUESTS] {
            self.issue_token(institute)?;
            self.hand_out_token(institute);
        }
        self.story.world.run_for(3 * SECOND)?;
        let has_no_room = self.story.world.nodes.iter().all(|node| node.usage() == [0; 2]);
        require(has_no_room, Promise::Access, "a worker took room beyond its lab's places")?;
        self.set_rule(Rule::Quota(LAB.into(), Quota::Workers, Some(1)))?;
        self.story.calm()
    }

    /// Running programs must find the new token before the old one ends. The guests never get theirs.
    fn rotate(&mut self) -> Result<(), Violation> {
        self.story.world.report.count("relay: tokens were rotated");
        let expires_ms = self.story.world.clock(Who::Node(0)).wall_ms + 25_000;
        for institute in [LAB, GUESTS] {
            self.set_rule(Rule::End { institute: institute.into(), expires_ms })?;
            self.issue_token(institute)?;
            if institute == LAB {
                self.hand_out_token(LAB);
            }
        }
        let is_served = self.is_guest_answered()?;
        require(is_served, Promise::Progress, "a token ended before its time")?;
        self.story.work_for(17)?;
        self.expect_guests_out("its token had expired")
    }

    fn shut_out_the_guests(&mut self) -> Result<(), Violation> {
        self.story.world.report.count("relay: a token was revoked");
        self.story.work_for(2)?;
        self.set_rule(Rule::End { institute: GUESTS.into(), expires_ms: 0 })?;
        self.issue_token(GUESTS)?;
        let world = &mut self.story.world;
        if world.dice.percent(50) {
            let node = world.dice.below(world.nodes.len());
            world.stop(Who::Node(node), Stop::PowerLoss);
        }
        self.expect_guests_out("its token was revoked")
    }

    fn expect_guests_out(&mut self, why: &str) -> Result<(), Violation> {
        let is_served = self.is_guest_answered()?;
        require(!is_served, Promise::Access, format!("a client got through after {why}"))?;
        self.hand_out_token(GUESTS);
        self.story.wait_for(|story| {
            story.world.clients[GUEST].has_queries().then(|| "a new token is never used".into())
        })
    }

    fn is_guest_answered(&mut self) -> Result<bool, Violation> {
        let world = &mut self.story.world;
        world.abandon_queries(GUEST);
        world.clients[GUEST].answer = None;
        // The worker may be logging in again too, after a wait of over 3 s.
        for _ in 0..10 {
            // A client that restarts has forgotten its question.
            if world.clients[GUEST].answer.is_none() && !world.clients[GUEST].has_queries() {
                world.query(GUEST, ClientMessage::Tasks);
            }
            world.run_for(SECOND)?;
        }
        Ok(world.clients[GUEST].answer.is_some())
    }

    /// A guest sends far more than its rate, and the lab's work goes on.
    fn limit_a_rate(&mut self) -> Result<(), Violation> {
        const RATE: usize = 20_000;
        self.story.world.report.count("relay: a rate was exceeded");
        self.set_rule(Rule::Quota(GUESTS.into(), Quota::Rate, Some(RATE as u64)))?;
        let (job, world) = (self.submit(0), &mut self.story.world);
        world.take_junk_bytes();
        (0..100).for_each(|_| world.send_junk(Who::Client(GUEST), RATE / 4));
        world.run_for(4 * SECOND)?;
        // Each node allows a second's burst, and then one message more.
        let is_held = world.take_junk_bytes() <= world.nodes.len() * (5 * RATE + RATE / 4);
        require(is_held, Promise::Access, "an institute sent faster than its rate")?;
        self.expect_end(job, 5 * SECOND, "another institute's rate held up a job")?;
        self.set_rule(Rule::Quota(GUESTS.into(), Quota::Rate, None))?;
        // What is still unread must not count against a later limit.
        self.story.world.run_for(SECOND)
    }

    /// New results wait on the worker, and go on once there is room.
    fn limit_storage(&mut self) -> Result<(), Violation> {
        self.story.world.report.count("relay: a quota of storage was reached");
        self.set_rule(Rule::Quota(LAB.into(), Quota::Storage, Some(1)))?;
        self.story.world.run_for(2 * SECOND)?;
        let before = self.blob_bytes();
        self.submit(2);
        self.story.world.run_for(4 * SECOND)?;
        let is_held = self.blob_bytes() <= before;
        require(is_held, Promise::Access, "an institute stored a result beyond its quota")?;
        self.set_rule(Rule::Quota(LAB.into(), Quota::Storage, None))
    }

    /// Sets it on any node, and waits until all have it.
    fn set_rule(&mut self, rule: Rule) -> Result<(), Violation> {
        let world = &mut self.story.world;
        let node = world.dice.below(world.nodes.len());
        let wall_ms = world.clock(Who::Node(node)).wall_ms;
        tracing::debug!("node {node} is given {rule:?}");
        world.change_rules(node, |policy| policy.set(rule, wall_ms));
        self.story.wait_for(|story| {
            let nodes = &story.world.nodes;
            let differ = nodes.iter().any(|node| node.rules() != nodes[0].rules());
            differ.then(|| "the nodes' rules stay apart".into())
        })
    }

    fn issue_token(&mut self, institute: &str) -> Result<(), Violation> {
        self.token = format!("srt_{:x}", self.story.world.dice.u64());
        self.set_rule(Rule::Token(institute.into(), token_digest(&self.token)))
    }

    /// Puts the newest token into the settings of the institute's machines, and restarts none.
    fn hand_out_token(&mut self, institute: &str) {
        let lab = (0..COPIES).map(Who::Copy).chain((0..GUEST).map(Who::Client));
        let machines = if institute == LAB { lab.collect() } else { vec![Who::Client(GUEST)] };
        machines.into_iter().for_each(|who| self.story.world[who].links.set_token(&self.token));
    }

    /// The owner's job, which leaves so many pieces. Later ones do too.
    fn submit(&mut self, pieces: u32) -> JobId {
        let draft = self.story.draft("quick");
        self.story.world.set_output_sizes(Sizes { percent: 100, pieces: vec![pieces] });
        self.story.world.submit(0, vec![draft])[0]
    }

    fn blob_bytes(&self) -> u64 {
        self.story.world.nodes.iter().map(|node| node.usage()[1]).sum()
    }

    fn expect_end(&mut self, job: JobId, within: Duration, what: &str) -> Result<(), Violation> {
        let world = &mut self.story.world;
        let give_up_at = world.now + within;
        while world.checker.outcome(job).is_none() && world.now < give_up_at {
            world.run_for(SECOND / 10)?;
        }
        require(self.story.world.checker.outcome(job).is_some(), Promise::Progress, what)
    }
}
