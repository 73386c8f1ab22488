use crate::bench::*;
use sealrun_protocol::{
    JobId,
    job::Action,
    mailbox::{Letter, MailboxKey, Name},
    message::ClientMessage,
    signed::Signed,
};
use sealrun_runner::{End, Output};
use sealrun_worker::{
    Command,
    blobs::{BlobEvent, Purpose},
};
use std::time::Duration;

const A_WHILE: Duration = Duration::from_secs(5);
const GUEST: usize = 1;

impl Bench {
    fn mailbox(&mut self, user: usize) -> MailboxKey {
        let key = MailboxKey::new(&self.users[user], self.address());
        self.ask(user, ClientMessage::Mailbox(key));
        key
    }

    fn letter(&mut self, user: usize, name: Name) -> Option<Letter> {
        let key = self.mailbox(user);
        self.search(user, key, &name)
    }

    fn job_by(&mut self, user: usize, name: Name) -> Option<JobId> {
        self.letter(user, name).map(|letter| letter.job)
    }

    fn is_deposited(&mut self, job: JobId) -> bool {
        self.job_by(OWNER, Name::Outcome(job)) == Some(job)
    }

    fn run(&mut self, user: usize, request: &Signed, printed_bytes: usize) -> JobId {
        self.mailbox(user);
        let job = self.submit(user, request);
        let output = Output::Memory { stdout: vec![7; printed_bytes], stderr: Vec::new() };
        self.finish_with(job, End::Exited(0), output);
        job
    }

    fn run_plain(&mut self) -> JobId {
        let request = self.request(OWNER, "echo", |_| ());
        self.run(OWNER, &request, 10)
    }

    fn run_keyed(&mut self, user: usize, task: &str, key: &str) -> JobId {
        let request = self.request(user, task, |request| request.key = Some(key.into()));
        let job = self.run(user, &request, 2000);
        self.pass(A_WHILE);
        job
    }

    fn journal(&self, field: &str) -> u64 {
        serde_json::json!(self.worker.status().journal)[field].as_u64().unwrap()
    }
}

fn key(text: &str) -> Name {
    Name::Key(text.into())
}

#[test]
fn a_deposit_holds_the_signed_bytes_and_does_not_repeat_a_result() {
    let mut bench = Bench::new();
    for printed_bytes in [0, 90_000] {
        let request = bench.request(OWNER, "echo", |_| ());
        let job = bench.run(OWNER, &request, printed_bytes);
        let before = bench.journal("bytes");
        bench.pass(A_WHILE);
        assert!((1..2000).contains(&(bench.journal("bytes") - before)));
        let letter = bench.letter(OWNER, Name::Outcome(job)).unwrap();
        let told = Vec::from_iter(bench.statements(job).into_iter().map(|(_, signed)| signed));
        assert_eq!((letter.request, letter.statements), (Some(request), told));
    }
}

#[test]
fn an_outcome_that_has_come_costs_no_entry_unless_it_has_a_key() {
    let mut bench = Bench::new();
    let (plain, before) = (bench.run_plain(), bench.journal("last_seq"));
    assert_eq!(bench.ask(OWNER, ClientMessage::Received(vec![plain])), []);
    bench.pass(A_WHILE);
    assert_eq!(bench.journal("last_seq"), before);

    let request = bench.keyed("echo", "K");
    let keyed = bench.run(OWNER, &request, 10);
    let strangers = bench.run_plain();
    bench.ask_all(
        OWNER,
        vec![ClientMessage::Received(vec![keyed]), ClientMessage::Delivered(keyed)],
    );
    bench.ask(GUEST, ClientMessage::Received(vec![strangers]));
    bench.pass(A_WHILE);
    bench.restart();
    bench.pass(A_WHILE);
    assert_eq!([plain, keyed, strangers].map(|job| bench.is_deposited(job)), [false, true, true]);
}

#[test]
fn nothing_is_deposited_before_its_commit() {
    let mut bench = Bench::new();
    bench.mailbox(OWNER);
    let job = bench.start(OWNER, "echo");
    bench.syncs = false;
    bench.finish(job);
    bench.pass(A_WHILE * 12);
    assert!(!bench.is_deposited(job));
    bench.syncs = true;
    bench.pass(A_WHILE * 12);
    assert!(bench.is_deposited(job));
}

#[test]
fn what_is_owed_survives_a_crash_a_stop_and_a_wiped_mirror_and_is_deposited_once() {
    let mut bench = Bench::new();
    let crashed = bench.run_plain();
    assert!(!bench.is_deposited(crashed));
    bench.restart();
    assert!(bench.is_deposited(crashed));

    let stopped = bench.run_plain();
    bench.worker.handle_stop();
    assert!(bench.is_deposited(stopped));

    let mailbox = bench.mailbox(OWNER);
    let sealed = |bench: &mut Bench| bench.found(OWNER, mailbox, &Name::Outcome(stopped)).unwrap();
    let before = sealed(&mut bench);
    bench.restart();
    bench.wipe_mirror();
    bench.pass(A_WHILE * 60);
    assert_eq!(sealed(&mut bench), before);
}

#[test]
fn a_key_leads_only_where_the_worker_would_lead_it() {
    let mut bench = Bench::new();
    let caseless = || Name::CaselessKey("fc1".into());
    let reagent = bench.run_keyed(OWNER, "sequence", "FC1");
    assert_eq!(bench.job_by(OWNER, key("FC1 ")), Some(reagent));
    assert_eq!(bench.job_by(OWNER, caseless()), Some(reagent));

    let request = bench.keyed("echo", "fc1");
    let other = bench.submit(OWNER, &request);
    assert_eq!(bench.runs(other), 1);
    assert_eq!([caseless(), key("fc1")].map(|name| bench.job_by(OWNER, name)), [None; 2]);
    assert_eq!(bench.job_by(OWNER, key("FC1")), Some(reagent));

    bench.command(Command::ForgetKeys { name: "owner".into(), keys: vec!["FC1".into()] });
    assert_eq!(bench.job_by(OWNER, key("FC1")), None);
    assert!(bench.is_deposited(reagent));
}

#[test]
fn only_the_present_identity_is_served() {
    let mut bench = Bench::new();
    bench.allow("guest", GUEST);
    let (job, old) = (bench.run_keyed(GUEST, "echo", "K"), bench.mailbox(GUEST));
    assert_eq!(bench.job_by(GUEST, key("K")), Some(job));
    assert_eq!(bench.job_by(OWNER, Name::Outcome(job)), None);
    assert_eq!(bench.search(OWNER, old, &key("K")), None);

    let grant = bench.card(GUEST).grant.unwrap();
    bench.ask(GUEST, ClientMessage::rotate(bench.address(), grant, &bench.users[2], Vec::new()));
    for name in [key("K"), Name::Outcome(job)] {
        assert_eq!(bench.search(GUEST, old, &name), None);
        assert_eq!(bench.job_by(2, name), Some(job));
    }
}

#[test]
fn a_deposit_lasts_as_long_as_its_result() {
    let mut bench = Bench::new();
    let [collected, deleted, kept] = ["A", "B", "C"].map(|key| bench.run_keyed(OWNER, "echo", key));
    bench.ask(OWNER, ClientMessage::Delivered(collected));
    bench.ask(OWNER, ClientMessage::Delete(deleted));
    let found = |bench: &mut Bench| ["A", "B", "C"].map(|name| bench.job_by(OWNER, key(name)));
    assert!(!bench.is_deposited(deleted));
    bench.restart();
    bench.pass(6 * DAY);
    assert_eq!(found(&mut bench), [Some(collected), None, Some(kept)]);
    for _ in 0..3 {
        bench.pass(8 * DAY);
        assert_eq!(found(&mut bench), [None, None, Some(kept)]);
        bench.restart();
    }
}

#[test]
fn a_greeting_costs_no_entry_and_a_late_key_gets_what_waited_for_it() {
    let mut bench = Bench::new();
    let before = bench.journal("last_seq");
    [OWNER, GUEST].into_iter().for_each(|user| _ = bench.mailbox(user));
    assert_eq!(bench.journal("last_seq"), before);

    bench.restart();
    let request = bench.keyed("echo", "K");
    let job = bench.submit(OWNER, &request);
    bench.finish(job);
    bench.pass(A_WHILE);
    bench.restart();
    assert_eq!(bench.job_by(OWNER, key("K")), Some(job));
}

#[test]
fn a_deletion_withdraws_the_deposit_of_a_job_that_expires_in_the_same_step() {
    // A large result makes the trim wait, which would otherwise remove the deposit too.
    let (mut bench, large) = crate::recovery::exited_then_restarted();
    bench.pass(DAY);
    // It has no result, whose erasure would hide the deposit as well.
    let request = bench.request(OWNER, "sequence", |request| {
        (request.action, request.key) = (Action::CancelKey, Some("K".into()));
    });
    bench.mailbox(OWNER);
    let job = bench.submit(OWNER, &request);
    bench.pass(A_WHILE);
    bench.pass(7 * DAY - HOUR);
    bench.worker.handle_blob_event(BlobEvent::Kept(Purpose::Result(large)), bench.now).unwrap();
    bench.pass(A_WHILE);
    assert!(bench.is_deposited(job));
    bench.now.tick += 4 * HOUR;
    bench.now.wall_ms += 4 * HOUR.as_millis() as u64;
    bench.ask(OWNER, ClientMessage::Delete(job));
    assert_eq!(bench.worker.status().jobs, 1);
    assert!(!bench.is_deposited(job));
}

#[test]
fn readers_in_pages_outlast_a_trim_and_obey_a_revocation() {
    let mut bench = Bench::new();
    let mut rng = sealrun_protocol::Rng::seeded(2);
    for number in 0..700 {
        let (name, address) = (format!("user{number}"), sealrun_protocol::Address(rng.bytes()));
        bench.command(Command::Allow { name, address, tasks: Vec::new() }).unwrap().unwrap();
    }
    bench.allow("guest", GUEST);
    let job = bench.run_keyed(GUEST, "sequence", "FC1");
    let mailbox = bench.mailbox(GUEST);
    let is_served = |bench: &mut Bench| bench.search(GUEST, mailbox, &Name::Outcome(job)).is_some();
    assert!(is_served(&mut bench));
    let last_page = bench.journal("last_seq");
    bench.restart();
    bench.pass(9 * DAY);
    assert!(
        bench.journal("last_seq") - bench.journal("entries") >= last_page && is_served(&mut bench)
    );
    bench.command(Command::Revoke { name: "guest".into() }).unwrap().unwrap();
    assert!(!is_served(&mut bench));
}
