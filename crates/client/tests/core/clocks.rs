//! A clock that steps ahead looks like a machine that was paused, until somebody else tells the time.

use crate::pair::Pair;
use sealrun_client::{
    PlanError,
    core::{Boot, CardChoice, CardNeed, Record},
};
use sealrun_protocol::{
    Address, Envelope,
    limits::MAX_SKEW_MS,
    mailbox::Message,
    message::ClientMessage,
    route::{Delivery, LinkCommand, LinkEvent, Route},
};
use std::{cell::Cell, iter, time::Duration};

const HOUR_MS: u64 = 3_600_000;
const PATIENCE: Duration = Duration::from_secs(10);
const MIRROR: Address = Address([7; 32]);

thread_local!(static BOOT: Cell<Boot> = Cell::new(Boot { id: Default::default(), began_ms: 0 }));

/// The two clocks agree, and the card names one mirror.
fn pair() -> Pair {
    let mut pair = Pair::new(1);
    (pair.clock_ahead_ms, pair.mirrors) = (0, vec![MIRROR]);
    pair.core.set_boot_clock(|| Some(BOOT.get()));
    let worker = pair.draft(0).worker;
    pair.core.query(worker, ClientMessage::Tasks);
    pair.run(1);
    pair
}

/// Six hours pass for everybody, but not in the time since boot.
fn pause(pair: &mut Pair) -> CardNeed {
    pair.now.wall_ms += 6 * HOUR_MS;
    BOOT.set(Boot { began_ms: BOOT.get().began_ms + 6 * HOUR_MS, ..BOOT.get() });
    let (worker, since) = (pair.draft(0).worker, pair.now.tick);
    CardNeed { worker, tasks: Vec::new(), since, max_age: Duration::ZERO, patience: PATIENCE }
}

fn cut_off(pair: &mut Pair) {
    pair.core.handle_link(&LinkEvent::Down("lost".into()), pair.now);
    pair.core.handle_link(&LinkEvent::Outage, pair.now);
}

/// The worker is off, and the mirror's clock is so far behind this machine's.
fn hear_the_mirror(pair: &mut Pair, need: &CardNeed, behind_ms: u64) {
    pair.core.choose_card(need, pair.now);
    pair.core.handle_link(&LinkEvent::Absent(need.worker), pair.now);
    assert!(matches!(pair.core.choose_card(need, pair.now), CardChoice::Wait(_)));
    let nonce = iter::from_fn(|| pair.core.poll_command(pair.now)).find_map(|command| {
        let LinkCommand::Send(datagram) = command else { return None };
        match Envelope::decode(&datagram.to[0].1) {
            Ok(Envelope::Mailbox(Message::Locate(_, nonce, _))) => Some(nonce),
            _ => None,
        }
    });
    let (nonce, clock_ms) = (nonce.expect("it asks"), Some(pair.now.wall_ms - behind_ms));
    let answer = Message::Located(need.worker, nonce, MIRROR, vec![MIRROR], None, clock_ms, None);
    let (from, head) = (Route::control(MIRROR), Envelope::Mailbox(answer).encode());
    let delivery = Delivery { from, head, data: Default::default() };
    pair.core.handle_link(&LinkEvent::Delivery(delivery), pair.now);
    pair.core.handle_link(&LinkEvent::Mirrors(Default::default()), pair.now);
}

/// Checks that a new request lives for the default hour from this time, to a second.
#[track_caller]
fn is_dated(pair: &mut Pair, number: usize, time_ms: u64) {
    let job = pair.submit(vec![pair.draft(number)]).unwrap()[0];
    let (request, _) = pair.core.book().job(job).unwrap().request.as_ref().unwrap();
    let early_ms = (time_ms + HOUR_MS).checked_sub(request.deadline_ms);
    assert!(early_ms.is_some_and(|ms| ms <= 1000), "it is early by {early_ms:?} ms");
}

#[test]
fn a_machine_that_wakes_without_its_link_waits_for_it() {
    let mut pair = pair();
    let need = pause(&mut pair);
    cut_off(&mut pair);
    assert_eq!(pair.core.choose_card(&need, pair.now), CardChoice::Wait(need.since + PATIENCE));
    pair.core.handle_link(&LinkEvent::Up, pair.now);
    pair.run(1);
    assert_eq!(pair.core.choose_card(&need, pair.now), CardChoice::Fresh);
    let time_ms = pair.now.wall_ms;
    is_dated(&mut pair, 0, time_ms);
}

#[test]
fn a_card_that_is_read_again_undoes_nothing_that_was_heard_since() {
    let mut pair = pair();
    let (need, earlier) = (pause(&mut pair), pair.saved.clone());
    hear_the_mirror(&mut pair, &need, 0);
    let card = earlier.into_iter().rfind(|it| matches!(it, Record::Card(..))).unwrap();
    pair.core.apply(card.clone());
    let time_ms = pair.now.wall_ms - MAX_SKEW_MS;
    is_dated(&mut pair, 0, time_ms);

    pause(&mut pair);
    pair.core.query(need.worker, ClientMessage::Tasks);
    pair.run(1);
    pair.core.apply(card);
    let time_ms = pair.now.wall_ms;
    is_dated(&mut pair, 1, time_ms);
}

#[test]
fn no_request_is_dated_on_a_guess() {
    let mut pair = pair();
    let need = pause(&mut pair);
    cut_off(&mut pair);
    pair.run_for(PATIENCE);
    assert_eq!(pair.core.choose_card(&need, pair.now), CardChoice::Saved);
    assert_eq!(pair.submit(vec![pair.draft(0)]), Err(PlanError::ClockStepped));
}

#[test]
fn the_mirrors_are_asked_about_each_step() {
    let mut pair = pair();
    // Two pauses, and then a step of this clock alone.
    for (number, behind_ms) in [0, 0, 6 * HOUR_MS].into_iter().enumerate() {
        let need = pause(&mut pair);
        hear_the_mirror(&mut pair, &need, behind_ms);
        assert_eq!(pair.core.choose_card(&need, pair.now), CardChoice::Saved);
        // Whatever the mirrors say, as much of a step is left out as clocks may differ.
        let time_ms = pair.now.wall_ms - behind_ms.max(MAX_SKEW_MS);
        is_dated(&mut pair, number, time_ms);
    }
}

#[test]
fn mirrors_that_are_behind_the_card_shorten_no_deadline() {
    let mut pair = pair();
    let need = pause(&mut pair);
    pair.core.set_boot_clock(|| None);
    hear_the_mirror(&mut pair, &need, 24 * HOUR_MS);
    let time_ms = pair.now.wall_ms;
    is_dated(&mut pair, 0, time_ms);
}
