//! A second home knows two workers that share no fleet, and nothing of what the first home has sent them.

use super::{DAY, HOUR, WORKER};
use crate::{
    Promise, Violation,
    dice::Dice,
    story::{Story, TASKS, grants::GUEST, questions::require},
    world::{Instrument, Laptop, Weather, Who, World},
};
use sealrun_client::core::{Delay, Draft, Entry, Objection, PlanError, Record};
use sealrun_protocol::{
    Address, Identity, JobId,
    job::{Action, Replaces, Request},
    key_move::Question,
    message::ClientMessage,
};
use sealrun_storage::fake::FakeDisk;
use sealrun_worker::Command;
use std::{sync::Arc, time::Duration};

type Told<T = ()> = Result<T, Violation>;

const FIRST: usize = 0;
const SECOND: usize = 1;
const INSTRUMENT: Who = Who::Instrument(0);
const SETTINGS: &str = r#"
relays = ["ws://127.0.0.1:1"]
tasks.reagent = { command = ["/reagent"], require_key = true }
"#;

#[derive(Debug, PartialEq, Eq)]
enum Said {
    Free,
    Taken,
    Unanswered,
}

/// The second home has reached both the worker and an instrument.
fn begin(seed: u64) -> Told<Story> {
    begin_with(seed, TASKS)
}

fn begin_with(seed: u64, tasks: &str) -> Told<Story> {
    let mut story =
        Story::new(World::new(Dice::new(seed), 3, format!("slots = 4\n{tasks}")), false);
    story.calm()?;
    story.wait_for(Story::few_or_lagging)?;
    let world = &mut story.world;
    world.are_tasks_sure = true;
    let [founder, identity] = [(); 2].map(|()| Identity::generate(&mut world.dice.rng()));
    let keys = identity.public().clone();
    world.fleet.laptops.push(Laptop::new(founder));
    world.lab.instruments.push(Instrument::new(
        Arc::new(identity),
        FakeDisk::new(),
        SETTINGS.into(),
    ));
    world.boot_later(INSTRUMENT, 50);
    story.idle(20)?;
    let (world, instrument) = (&mut story.world, keys.address());
    world.tell_instrument(0, vec![ClientMessage::Card(0)]);
    world.transact(SECOND, |it| {
        it.commit(vec![Record::Worker(keys)])?;
        Ok(it.state().core.query(instrument, ClientMessage::Tasks))
    });
    [FIRST, SECOND].into_iter().for_each(|client| world.query(client, ClientMessage::Tasks));
    story.idle(5).map(|()| story)
}

impl Story {
    fn idle(&mut self, seconds: u64) -> Told {
        self.world.run_for(Duration::from_secs(seconds))
    }

    fn instrument(&self) -> Address {
        self.world.lab.instruments[0].identity.address()
    }

    fn send_key(&mut self, client: usize, task: &str, key: &str, leave: bool) -> JobId {
        let draft = Draft { key: Some(key.into()), leave, ..self.draft(task) };
        self.world.submit(client, vec![draft])[0]
    }

    fn seen(&self, client: usize, job: JobId) -> &Entry {
        self.world.clients[client].book().and_then(|book| book.job(job)).expect("it was made there")
    }

    fn await_entry(&mut self, client: usize, job: JobId, is_done: fn(&Entry) -> bool) -> Told {
        for _ in 0..60_000 {
            if is_done(self.seen(client, job)) {
                return Ok(());
            }
            self.world.run_for(Duration::from_millis(2))?;
        }
        require(false, Promise::Progress, format!("{:?} gets no further", self.seen(client, job)))
    }

    /// From a home that is not simulated.
    fn spend_on_instrument(&mut self, key: &str) -> Told {
        let request = self.world.request_at(0, Action::Run("reagent".into()), key).expect("a card");
        let job = Request::id(&request);
        self.world.tell_instrument(0, vec![ClientMessage::Submit(request)]);
        self.idle(2)?;
        assert!(self.world.lab.starts.contains(&(job, 0)));
        Ok(())
    }

    /// What the second home says to each of these keys, if it is to go to the instrument.
    fn ask_all(&mut self, keys: &[String]) -> Told<Vec<Said>> {
        let (to, now) = (self.instrument(), self.world.clock(Who::Client(SECOND)));
        let all = keys.iter().cloned().collect();
        let inquiry =
            self.world.transact(SECOND, |it| Ok(it.state().core.inquire(to, "reagent", all, now)));
        let inquiry = inquiry.flatten().expect("it has a link, and somebody to ask");
        while self.world.transact(SECOND, |it| Ok(it.state().core.is_inquiring(inquiry)))
            == Some(true)
        {
            self.world.run_for(Duration::from_millis(100))?;
        }
        let now = self.world.clock(Who::Client(SECOND));
        let said = self.world.transact(SECOND, |it| {
            let core = &mut it.state().core;
            let plan = |key: &String| {
                let draft = Draft::new(to, Action::Run("reagent".into()));
                match core.plan(vec![Draft { key: Some(key.clone()), ..draft }], now) {
                    Ok(_) => Said::Free,
                    Err((_, PlanError::Taken { .. })) => Said::Taken,
                    Err((_, PlanError::Unanswered(_))) => Said::Unanswered,
                    Err((_, error)) => panic!("{error}"),
                }
            };
            Ok(keys.iter().map(plan).collect())
        });
        Ok(said.expect("it runs"))
    }

    #[track_caller]
    fn expect_answers(&mut self, expected: &[(&str, Said)]) -> Told {
        let said = self.ask_all(&Vec::from_iter(expected.iter().map(|it| it.0.to_owned())))?;
        let what = format!("{expected:?} was expected, and a second home found {said:?}");
        require(said.iter().eq(expected.iter().map(|it| &it.1)), Promise::P1, what)
    }
}

#[test]
fn a_second_home_learns_of_a_reagent_from_its_worker_or_the_mirrors() -> Told {
    let mut story = begin(0)?;
    let ended = story.send_key(FIRST, "reagent", "FC007", false);
    let plain = story.send_key(FIRST, "quick", "FC2", false);
    [ended, plain]
        .into_iter()
        .try_for_each(|job| story.await_entry(FIRST, job, |it| !it.is_open()))?;
    story.world.command(0, Command::Pause { task: None });
    let queued = story.send_key(FIRST, "reagent", "FC3", false);
    story.await_entry(FIRST, queued, |it| it.receipt.is_some())?;
    let expected =
        [("fc7", Said::Taken), ("FC2", Said::Free), ("FC3", Said::Taken), ("FC4", Said::Free)];
    story.expect_answers(&expected)?;
    story.world.switch_off(WORKER);
    story.expect_answers(&expected)?;
    let left = story.send_key(FIRST, "reagent", "FC4", true);
    story.await_entry(FIRST, left, |it| it.left)?;
    story.expect_answers(&[("FC4", Said::Taken), ("FC5", Said::Free)])
}

#[test]
fn a_word_that_a_job_never_started_frees_its_key_only_after_a_move() -> Told {
    for has_moved in [false, true] {
        let mut story = begin(0)?;
        story.world.command(0, Command::Pause { task: None });
        let typo = story.send_key(SECOND, "reagent", "FC1", false);
        story.await_entry(SECOND, typo, |it| it.receipt.is_some())?;
        story.world.cancel(SECOND, typo);
        story.await_entry(SECOND, typo, |it| !it.is_open())?;
        if has_moved {
            let question = Question { number: 1, key: "FC1".into(), is_leaving: true };
            story.world.query(SECOND, ClientMessage::Move(question));
            story.idle(5)?;
        }
        let replaces = story.world.checker.outcome_digest(typo).map(|it| Replaces::First(typo, it));
        let draft = Draft { key: Some("FC1".into()), replaces, ..story.draft("reagent") };
        story.world.submit(FIRST, vec![draft]);
        story.idle(5)?;
        story.world.switch_off(WORKER);
        story.expect_answers(&[("FC1", if has_moved { Said::Free } else { Said::Taken })])?;
    }
    Ok(())
}

#[test]
fn a_sheet_of_reagents_is_asked_about_in_one_round() -> Told {
    let mut story = begin(0)?;
    let job = story.send_key(FIRST, "reagent", "FC777", false);
    story.await_entry(FIRST, job, |it| it.receipt.is_some())?;
    let keys = Vec::from_iter((0..1000).map(|row| format!("FC{row}")));
    for _ in 0..2 {
        let (began, said) = (story.world.now, story.ask_all(&keys)?);
        let stopped = keys.iter().zip(said).filter(|(_, said)| *said != Said::Free);
        assert_eq!(Vec::from_iter(stopped), [(&keys[777], Said::Taken)]);
        assert!(story.world.now - began < Duration::from_secs(2));
        story.world.switch_off(WORKER);
    }
    Ok(())
}

#[test]
fn the_mirrors_list_a_reagent_long_after_its_job_is_dropped() -> Told {
    let mut story = begin(0)?;
    story.world.switch_off(INSTRUMENT);
    let job = story.send_key(FIRST, "reagent", "FC1", false);
    story.await_entry(FIRST, job, |it| !it.is_open())?;
    story.world.query(FIRST, ClientMessage::Delivered(job));
    story.world.command(0, Command::Pause { task: None });
    let cancelled = story.send_key(FIRST, "reagent", "FC2", false);
    story.world.cancel(FIRST, cancelled);
    story.await_entry(FIRST, cancelled, |it| !it.is_open())?;
    story.world.abandon_queries(FIRST);
    story.expect_answers(&[("FC1", Said::Taken), ("FC2", Said::Free)])?;
    for wait in [2 * HOUR, 8 * DAY, 2 * HOUR, 8 * DAY, 2 * HOUR, 8 * DAY, 2 * HOUR] {
        story.world.leap(wait);
        story.idle(60)?;
    }
    assert_eq!(story.world.status(0).map(|it| it.jobs), Some(0));
    story.world.switch_off(WORKER);
    story.expect_answers(&[("FC1", Said::Taken), ("FC2", Said::Free)])
}

#[test]
fn the_keys_of_a_task_that_gains_require_key_are_listed() -> Told {
    let mut story = begin(0)?;
    let job = story.send_key(FIRST, "quick", "FC1", false);
    story.await_entry(FIRST, job, |it| !it.is_open())?;
    story.world.settings =
        story.world.settings.replace("tasks.quick = {", "tasks.quick = { require_key = true,");
    story.world.add_setting(0, "");
    story.idle(5)?;
    story.world.switch_off(WORKER);
    story.expect_answers(&[("FC1", Said::Taken), ("FC2", Said::Free)])
}

#[test]
fn a_worker_is_still_asked_after_its_reagents_task_is_taken_out() -> Told {
    let mut story = begin(0)?;
    let job = story.send_key(FIRST, "reagent", "FC1", false);
    story.await_entry(FIRST, job, |it| !it.is_open())?;
    let others = story.world.settings.split_inclusive('\n');
    story.world.settings = others.filter(|it| !it.contains("require_key = true")).collect();
    story.world.add_setting(0, "");
    story.world.query(SECOND, ClientMessage::Tasks);
    story.idle(5)?;
    story.expect_answers(&[("FC1", Said::Taken), ("FC2", Said::Free)])?;
    story.world.switch_off(WORKER);
    story.expect_answers(&[("FC1", Said::Taken), ("FC2", Said::Free)])
}

#[test]
fn a_worker_that_has_gained_its_first_reagent_unseen_is_asked_or_awaited() -> Told {
    let mut story = begin_with(0, &TASKS.replace("require_key = true", "require_key = false"))?;
    // Whatever its second home might still ask would bring a new card.
    story.world.abandon_queries(SECOND);
    story.world.settings = format!("slots = 4\n{TASKS}");
    story.world.add_setting(0, "");
    let job = story.send_key(FIRST, "reagent", "FC1", false);
    story.await_entry(FIRST, job, |it| !it.is_open())?;
    story.world.switch_off(WORKER);
    story.expect_answers(&[("FC1", Said::Unanswered), ("FC2", Said::Unanswered)])?;
    story.world.switch_on(WORKER);
    story.idle(10)?;
    story.expect_answers(&[("FC1", Said::Taken), ("FC2", Said::Free)])
}

#[test]
fn a_worker_without_reagents_stops_none_elsewhere() -> Told {
    let mut story = begin_with(0, &TASKS.replace("require_key = true", "require_key = false"))?;
    for is_off in [None, Some(WORKER), Some(Who::Node(0))] {
        is_off.into_iter().for_each(|who| story.world.switch_off(who));
        story.idle(30)?;
        let began = story.world.now;
        story.expect_answers(&[("FC1", Said::Free)])?;
        assert!(story.world.now - began < Duration::from_secs(1));
    }
    // It may have gained some since.
    story.world.nodes.iter_mut().for_each(|node| node.deaf_until = Duration::MAX);
    story.expect_answers(&[("FC2", Said::Unanswered)])
}

/// The second home has removed one of its two names, or has a card from before its grant, or from its
/// time in the instrument's fleet.
#[test]
fn nothing_that_a_home_has_saved_excuses_a_worker() -> Told {
    for (is_renamed, is_ungranted, has_left) in
        (0..8).map(|it| (it & 1 > 0, it & 2 > 0, it & 4 > 0))
    {
        let mut story = begin(0)?;
        let job = story.send_key(FIRST, "reagent", "FC1", false);
        story.await_entry(FIRST, job, |it| !it.is_open())?;
        story.world.abandon_queries(SECOND);
        let (worker, instrument) = (story.world.worker.address(), story.instrument());
        let book = story.world.clients[SECOND].book().expect("it runs");
        let mut records = vec![Record::Name("new".into(), Some(worker))];
        records.extend(is_renamed.then_some(Record::Removed(worker)));
        for at in [worker, instrument] {
            let pinned = book.worker(at).expect("it was reached");
            let mut card = pinned.card.clone().expect("it was reached");
            card.grant.take_if(|_| is_ungranted && at == worker);
            card.fleet = card.grant.and(has_left.then_some(instrument));
            records.push(Record::Card(at, card, pinned.seen_ms, None));
        }
        story.world.transact(SECOND, |it| it.commit(records));
        story.expect_answers(&[("FC1", Said::Taken), ("FC2", Said::Free)])?;
    }
    Ok(())
}

#[test]
fn no_job_is_replaced_while_its_work_is_open_on_another_worker() -> Told {
    let mut story = begin(0)?;
    story.world.command(0, Command::Pause { task: None });
    let draft = Draft { key: Some("A".into()), ..story.draft("quick") };
    let first = story.world.submit(SECOND, vec![draft.clone()])[0];
    story.await_entry(SECOND, first, |it| it.receipt.is_some())?;
    story.world.cancel(SECOND, first);
    story.await_entry(SECOND, first, |it| !it.is_open())?;
    let replaces = story.world.checker.outcome_digest(first).map(|it| Replaces::First(first, it));
    let elsewhere = Draft { worker: story.instrument(), ..draft.clone() };
    let planned = story.world.transact(SECOND, |it| {
        let records = it.plan(vec![elsewhere])?.records;
        it.commit(records)?;
        Ok(it.plan(vec![Draft { replaces, ..draft }]).map(drop).map_err(|error| error.code()))
    });
    assert_eq!(planned, Some(Err("other_worker")));
    Ok(())
}

#[test]
fn an_earlier_again_does_not_speak_for_a_later_request() -> Told {
    let mut story = begin(0)?;
    let mut typo = Draft { key: Some("FC1".into()), again: true, ..story.draft("reagent") };
    typo.params.insert("unknown".into(), "1".into());
    let typo = story.world.submit(SECOND, vec![typo])[0];
    story.await_entry(SECOND, typo, Entry::is_turned_away)?;
    let job = story.send_key(FIRST, "reagent", "FC1", false);
    story.await_entry(FIRST, job, |it| !it.is_open())?;
    story.expect_answers(&[("FC1", Said::Taken)])
}

#[test]
fn reagents_that_a_user_may_not_run_stop_none_of_theirs_elsewhere() -> Told {
    let mut story = begin(0)?;
    story.allow_the_guest(&["quick"])?;
    let keys = story.world.lab.instruments[0].identity.public().clone();
    let (to, now) = (keys.address(), story.world.clock(Who::Client(GUEST)));
    let tasks = story.world.clients[SECOND].book().and_then(|it| it.worker(to)).expect("pinned");
    let records = vec![Record::Worker(keys), Record::Tasks(to, tasks.tasks.clone())];
    story.world.transact(GUEST, |it| it.commit(records));
    story.world.switch_off(WORKER);
    let inquiry = story.world.transact(GUEST, |it| {
        Ok(it.state().core.inquire(to, "reagent", ["FC1".into()].into(), now))
    });
    let inquiry = inquiry.flatten().expect("it looks at the worker");
    // One that nobody can answer lasts for longer.
    story.idle(2)?;
    let goes_on = story.world.transact(GUEST, |it| Ok(it.state().core.is_inquiring(inquiry)));
    require(
        goes_on == Some(false),
        Promise::Progress,
        "the guest waits for a list that is not its own",
    )
}

/// One mirror has missed the key. If another then forgets it, only the third still knows.
#[test]
fn mirrors_that_lag_or_have_gone_back_call_no_key_free() -> Told {
    for (lagging, goes_back) in (0..3).flat_map(|node| [(node, false), (node, true)]) {
        let (mut story, [next, last]) = (begin(0)?, [1, 2].map(|step| (lagging + step) % 3));
        let snapshot = story.world.nodes[next].disk.copy();
        story.world.lab.instruments[0].out_of_reach = vec![story.world.nodes[lagging].address];
        story.spend_on_instrument("FC1")?;
        story.world.switch_off(INSTRUMENT);
        if goes_back {
            story.world.switch_off(Who::Node(last));
            story.world.roll_back_volume(next, &snapshot);
            story.world.boot_later(Who::Node(next), 100);
        }
        let job = story.send_key(SECOND, "reagent", "FC1", false);
        story.idle(60)?;
        story.world.switch_on(Who::Node(last));
        story.await_entry(SECOND, job, |it| it.objection.is_some() || !it.is_open())?;
        require(!story.world.checker.has_run(job), Promise::P1, "FC1 ran on both workers")?;
    }
    Ok(())
}

/// It was saved with no link, or is in a home that has been restored.
#[test]
fn a_saved_request_is_neither_sent_nor_left_once_another_worker_has_its_key() -> Told {
    for leave in [false, true] {
        let mut story = begin(0)?;
        story.spend_on_instrument("FC1")?;
        if leave {
            story.world.switch_off(WORKER);
            story.world.query(SECOND, ClientMessage::Tasks);
            story.idle(5)?;
        }
        let [taken, free] = ["FC1", "FC2"].map(|key| story.send_key(SECOND, "reagent", key, leave));
        story.await_entry(SECOND, free, Entry::is_handed_over)?;
        story.world.switch_on(WORKER);
        story.idle(30)?;
        let has_run = [taken, free].map(|job| story.world.checker.has_run(job));
        require(has_run == [false, true], Promise::P1, format!("FC1 and FC2 ran: {has_run:?}"))?;
        assert!(matches!(
            story.seen(SECOND, taken).objection.as_deref(),
            Some(Objection::Taken(_))
        ));
    }
    Ok(())
}

#[test]
fn an_answer_does_not_serve_for_a_worker_that_returns_later() -> Told {
    let mut story = begin(0)?;
    story.world.switch_off(WORKER);
    story.idle(5)?;
    let job = story.send_key(SECOND, "reagent", "FC1", false);
    story.idle(30)?;
    story.spend_on_instrument("FC1")?;
    story.idle(10)?;
    story.world.switch_on(WORKER);
    story.idle(60)?;
    require(!story.world.checker.has_run(job), Promise::P1, "FC1 ran on both workers")
}

#[test]
fn a_saved_request_waits_while_nobody_can_say() -> Told {
    let mut story = begin(0)?;
    // As from a release that kept no list.
    let (instrument, book) =
        (story.instrument(), story.world.clients[SECOND].book().expect("it runs"));
    let mut pinned = book.worker(instrument).cloned().expect("it was reached");
    let mut card = pinned.card.take().expect("it was reached");
    card.list_key = None;
    story.world.switch_off(INSTRUMENT);
    story.world.transact(SECOND, |it| {
        it.commit(vec![Record::Card(instrument, card, pinned.seen_ms, None)])
    });
    let job = story.send_key(SECOND, "reagent", "FC1", false);
    story.idle(120)?;
    require(!story.world.checker.has_run(job), Promise::P1, "FC1 was sent unasked")?;
    let waiting = &story.seen(SECOND, job).waiting;
    assert!(matches!(waiting, Some(Delay::Obstacle(why)) if why.contains("sealrun remove")));
    story.world.switch_on(INSTRUMENT);
    story.await_entry(SECOND, job, |it| !it.is_open())?;
    assert!(story.world.checker.has_run(job));
    Ok(())
}

/// The worker and the nodes come and go, with one node away or emptied at a time.
#[test]
fn no_faults_let_a_second_home_take_a_reagent_that_was_accepted_or_left() -> Told {
    let mut answered = 0;
    for seed in 0..12 {
        let (mut story, mut dice, mut keys) = (begin(seed)?, Dice::new(seed), Vec::new());
        for round in 0..6 {
            let (node, is_off) = (dice.below(3), dice.percent(40));
            story.world.weather = Weather { lose: dice.pick(&[0, 5]), ..Weather::default() };
            story.world.switch_off(Who::Node(node));
            if is_off {
                story.world.switch_off(WORKER);
            }
            keys.push(format!("FC{round}"));
            let job = story.send_key(FIRST, "reagent", &keys[round], is_off);
            story.await_entry(FIRST, job, Entry::is_handed_over)?;
            story.world.switch_off(WORKER);
            match dice.below(3) {
                0 => story.world.swap_mirror_disk(node, &FakeDisk::new()),
                1 => story.idle(120)?,
                _ => {}
            }
            story.world.switch_on(Who::Node(node));
            for wait in [0, 1, 60] {
                story.idle(wait)?;
                if wait == 1 && dice.percent(50) {
                    story.world.switch_on(WORKER);
                }
                let is_linked =
                    |it: &mut sealrun_client::store::Transaction| Ok(!it.state().core.is_cut_off());
                if wait > 1 || story.world.transact(SECOND, is_linked) == Some(true) {
                    let said = story.ask_all(&keys)?;
                    require(
                        !said.contains(&Said::Free),
                        Promise::P1,
                        format!("seed {seed}: {said:?}"),
                    )?;
                    answered += usize::from(said.contains(&Said::Taken));
                }
            }
            story.world.weather = Weather::default();
            story.expect_answers(&[(&keys[round], Said::Taken), ("FC99", Said::Free)])?;
            story.world.switch_on(WORKER);
            story.idle(60)?;
        }
    }
    assert!(answered > 100, "{answered}");
    Ok(())
}

#[test]
fn one_node_that_is_down_holds_up_no_reagent() -> Told {
    for node in 0..3 {
        let mut story = begin(0)?;
        story.world.switch_off(WORKER);
        story.world.switch_off(Who::Node(node));
        story.idle(20)?;
        story.expect_answers(&[("FC1", Said::Free)])?;
        story.world.switch_on(WORKER);
        story.idle(600)?;
        story.expect_answers(&[("FC1", Said::Free)])?;
    }
    Ok(())
}
