//! What a coordinator makes of calls about keys, if the relay lets those through but none about the log.

use super::*;
use sealrun_protocol::{
    Now,
    coordinator::{Enrolment, Upload},
    fleet::{Kind, Party, Replica},
};

const WORKER: Address = Address([1; 32]);
const WITHDRAWN: u64 = 7;
const HIDDEN: u64 = 8;

/// A census in a fleet with one worker and one withdrawn ticket.
struct Census {
    coordinator: Coordinator,
    book: Book,
    view: View,
}

#[test]
fn an_upload_waits_until_the_log_has_its_senders_workers() {
    let upload = |ticket, has_orphans| Census::new().upload(ticket, has_orphans);
    assert!(matches!(upload(WITHDRAWN, None), Answer::Done(_)));
    assert_eq!(upload(HIDDEN, None), Answer::NotNow(Delay::Roster));
    assert_eq!(upload(WITHDRAWN, Some(true)), Answer::NotNow(Delay::Roster));
}

#[test]
fn a_ticket_that_an_uploader_has_seen_used_is_awaited_and_handed_over() {
    let mut census = Census::new();
    census.upload(WITHDRAWN, None);
    census.view.admins.insert(WORKER);
    let Answer::Status(status) = census.call(Question::Status) else { panic!() };
    assert_eq!(status.delay, Some(Delay::Uploads(vec!["pcr".into()])));

    let view = &mut census.view;
    (view.origin, view.appointment, view.address) =
        (Origin::Move(view.appointment), 0, Some(WORKER));
    let Answer::Page(_, Some(handover)) = census.call(Question::Fetch(None)) else { panic!() };
    assert!(handover.workers.contains(&Enrolment { ticket: WITHDRAWN, is_used: true }));
    assert!(office::is_level(&census.view, &handover));
    census.view.workers.remove(&WITHDRAWN);
    assert!(!office::is_level(&census.view, &handover));
}

#[test]
fn a_host_hands_over_to_one_appointment() {
    let mut census = Census::new();
    let view = &mut census.view;
    (view.origin, view.address) = (Origin::Move(view.appointment), Some(WORKER));
    let gets_keys = [1, 2, 1].map(|appointment| {
        census.view.appointment = appointment;
        matches!(census.call(Question::Fetch(None)), Answer::Page(..))
    });
    assert_eq!(gets_keys, [true, false, true]);
}

impl Census {
    fn new() -> Self {
        let mut rng = Rng::seeded(1);
        let identity = Arc::new(Identity::generate(&mut rng));
        let mut replica = Replica::found("core".into(), "ada".into(), identity.clone(), rng.fork());
        let mut edit = replica.edit(Now::default()).unwrap();
        let fleet = edit.enrol("seq", 1).unwrap().membership.fleet;
        let mut view = View::of(fleet, edit.roster()).unwrap();
        let (id, ticket) = edit.roster().parties(Kind::Worker).next().unwrap();
        let joined = Party { keys: vec![ticket.keys[0], WORKER], ..ticket.clone() };
        let withdrawn = Party { name: "pcr".into(), ended_ms: Some(0), ..ticket.clone() };
        (view.workers, view.joined) =
            ([(id, joined), (WITHDRAWN, withdrawn)].into(), [(WORKER, true)].into());
        let (mut book, appointment) = (Book::default(), view.appointment);
        book.office = Some(Office {
            appointment,
            round: 1,
            is_filled: true,
            is_census: true,
            handed_to: None,
            is_recount: None,
        });
        Self { coordinator: Coordinator::new(identity, rng), book, view }
    }

    fn upload(&mut self, ticket: u64, has_orphans: Option<bool>) -> Answer {
        let Answer::Turn(turn) = self.call(Question::Keys(Batch::default())) else { panic!() };
        let workers = Some(vec![Enrolment { ticket, is_used: true }]);
        let upload = Some(Upload {
            round: 1,
            keys: Vec::new(),
            workers,
            unstarted: Vec::new(),
            has_gap: None,
        });
        self.call(Question::Keys(Batch { turn, upload, has_orphans, ..Batch::default() }))
    }

    fn call(&mut self, question: Question) -> Answer {
        let Self { coordinator, book, view } = self;
        let call = Call { number: 1, appointment: view.appointment, question };
        let context = Context { book, view, has_room: true, is_proven: true, time_ms: 0 };
        let Reply { records, answer, .. } =
            coordinator.handle_call(WORKER, &call, context).unwrap();
        records.iter().for_each(|record| book.apply(record));
        answer
    }
}
