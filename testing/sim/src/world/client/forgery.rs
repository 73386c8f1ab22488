//! A thief who has a user's mailbox key, but not the worker's identity.

use crate::dice::Dice;
use sealrun_client::core::Book;
use sealrun_protocol::{
    Address, Envelope, Identity, Label, codec,
    job::{Outcome, State, Statement, Verdict},
    mailbox::{Letter, MailboxKey, Message, Name},
    route::{Delivery, LinkEvent, Route},
    signed::Signed,
};

/// A deposit which says that an open job never started.
pub fn letter(book: &Book, user: &Identity, worker: Address, dice: &mut Dice) -> Option<LinkEvent> {
    let open = book.jobs().into_iter().filter(|(_, it)| it.is_open() && it.receipt.is_some());
    let job = dice.any(Vec::from_iter(open.map(|(job, _)| job)))?;
    let verdict = Verdict::Ended(Outcome::new(State::Cancelled, Some(false)));
    let body = codec::encode(&Statement { job, time_ms: 1, verdict });
    let (statements, key) =
        (Signed::batch(user, Label::Statement, vec![body]), MailboxKey::new(user, worker));
    let tags = vec![key.tag(&Name::Outcome(job))];
    let letter = Letter { tags, job, key: None, request: None, statements, attached: None };
    let data = key.seal(&letter, &mut dice.rng());
    let head = Envelope::Mailbox(Message::Found(worker, data.len() as u32)).encode();
    Some(LinkEvent::Delivery(Delivery { from: Route::control(worker), head, data: data.into() }))
}
