//! Clients that share a home, with no relay.

use super::store::Transaction;
use crate::{
    Client, Error, Home, JobState, LinkConfig, PlanError, Spec,
    core::{Fact, Record},
};
use futures_util::{
    future::{join_all, try_join_all},
    poll,
};
use sealrun_protocol::{
    GrantId, Identity, JobId, Label, Now, Rng, codec,
    job::{Outcome, Reason, State, Statement, Verdict},
    message::{Card, TaskInfo},
    signed::Signed,
};
use std::{collections::BTreeSet, fs, pin::pin, sync::mpsc, time::Duration};
use tempfile::TempDir;
use tokio::{net::TcpSocket, sync::oneshot, task::JoinSet};

/// A home with a saved card, whose relay refuses every connection.
struct Offline {
    dir: TempDir,
    _unused_port: TcpSocket,
}

impl Offline {
    /// The file of the outbox with this in its name.
    fn file(&self, part: &str) -> Option<std::path::PathBuf> {
        let mut files = fs::read_dir(self.dir.path().join("outbox")).unwrap().flatten();
        files.find(|it| it.file_name().to_string_lossy().contains(part)).map(|it| it.path())
    }

    async fn new() -> Self {
        let (dir, socket) = (TempDir::new().unwrap(), TcpSocket::new_v4().unwrap());
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let url = format!("ws://{}", socket.local_addr().unwrap());
        Home::create(dir.path(), LinkConfig::new([url])).unwrap();
        let (keys, time_ms) = (worker().public().clone(), Now::system().wall_ms);
        let (epoch, mirrors, wants_keys) = Default::default();
        let card = Card {
            load: None,
            epoch,
            time_ms,
            grant: Some(GrantId([1; 16])),
            mirrors,
            takes_replacements: None,
            wants_keys,
            waiting: None,
            fleet: None,
            knows_rows: None,
            knows_trees: None,
            takes_cancelled_tasks: None,
            list_key: None,
            hides_keys: None,
            pool: None,
        };
        let (address, this) = (keys.address(), Self { dir, _unused_port: socket });
        let name = Record::Name("lab".into(), Some(address));
        let tasks =
            Record::Tasks(address, vec![TaskInfo { name: "t".into(), ..Default::default() }]);
        let records =
            vec![Record::Worker(keys), Record::Card(address, card, time_ms, None), tasks, name];
        this.open().await.transact(|it| it.commit(records)).await.unwrap();
        this
    }

    async fn open(&self) -> Client {
        Client::open(self.dir.path()).await.unwrap()
    }
}

fn worker() -> Identity {
    Identity::generate(&mut Rng::seeded(1))
}

/// Saves a 60 KB outcome, as if the worker had sent it.
async fn finish(client: &Client, job: JobId) {
    let output = sealrun_archive::inline(&[b'x'; 60_000], b"");
    let (state, started, exit_code, note) = (State::Succeeded, Some(true), Some(0), String::new());
    say(
        client,
        job,
        Verdict::Ended(Outcome { exit_code, note, output, ..Outcome::new(state, started) }),
    )
    .await;
}

async fn say(client: &Client, job: JobId, verdict: Verdict) {
    let body = codec::encode(&Statement { job, time_ms: Now::system().wall_ms, verdict });
    let signed = Signed::batch(&worker(), Label::Statement, vec![body]).remove(0);
    let records = vec![Record::Job(job, Fact::Statement(signed))];
    client.transact(move |it| it.recall(job).and_then(|()| it.commit(records))).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_that_race_across_rolls_agree_on_every_job() {
    let home = Offline::new().await;
    let mut racers = JoinSet::new();
    for racer in 0..4 {
        let client = home.open().await;
        racers.spawn(async move {
            let mut jobs = Vec::new();
            for number in 0..120 {
                let spec = match number % 2 {
                    0 => Spec::new("lab", "t").key(&number.to_string()),
                    _ => Spec { intent: Some([number; 32]), ..Spec::new("lab", "t") },
                };
                jobs.push(client.submit(spec).await.unwrap());
                // A fifth of them stay open.
                if number % 5 == racer {
                    finish(&client, jobs[number as usize]).await;
                }
            }
            jobs
        });
    }
    let all = racers.join_all().await;
    assert!(all.iter().all(|jobs| *jobs == all[0]));
    assert!(fs::read_dir(home.dir.path().join("outbox")).unwrap().count() > 5, "it has rolled");

    let client = home.open().await;
    let listed = client.jobs(usize::MAX).await.unwrap();
    assert_eq!(
        BTreeSet::from_iter(listed.iter().map(|job| job.job)),
        all[0].iter().copied().collect()
    );
    assert_eq!(listed.iter().filter(|job| job.state == JobState::Succeeded).count(), 96);
    let open: Vec<_> = all[0].iter().copied().skip(4).step_by(5).collect();
    assert_eq!(client.resume().await.unwrap(), open);
    assert_eq!(client.resolve("lab/0").await.unwrap(), all[0][0]);
    assert_eq!(client.resolve(&all[0][1].to_string()[..10]).await.unwrap(), all[0][1]);
    assert!(matches!(client.resolve("").await, Err(Error::NoSuchJob(_))));
}

#[tokio::test]
async fn one_client_sees_what_another_has_seen_end() {
    let home = Offline::new().await;
    let (one, other) = (home.open().await, home.open().await);
    let job = one.submit(Spec::new("lab", "t")).await.unwrap();
    let stopped = other.submit(Spec::new("lab", "t")).await;
    assert!(matches!(stopped, Err(Error::Plan(PlanError::AlreadyOpen(open))) if open == job));
    assert!(tokio::time::timeout(Duration::from_millis(10), other.wait(job)).await.is_err());
    assert!(other.state().watchers.is_empty(), "a dropped wait leaves nothing behind");
    finish(&one, job).await;
    assert_ne!(other.submit(Spec::new("lab", "t")).await.unwrap(), job);
    assert_eq!(other.wait(job).await.unwrap().state, JobState::Succeeded);
}

#[tokio::test]
async fn submissions_side_by_side_share_a_signature_but_no_error() {
    let home = Offline::new().await;
    let client = home.open().await;
    let submit = |number: usize| client.submit(Spec::new("lab", "t").param("n", number));
    let jobs = try_join_all((0..100).map(submit)).await.unwrap();
    let mut signatures = BTreeSet::new();
    for (number, job) in jobs.iter().enumerate() {
        let state = client.state();
        let (request, signed) = state.core.book().job(*job).unwrap().request.as_ref().unwrap();
        assert_eq!(request.params["n"], number.to_string());
        signatures.insert(signed.get().unwrap().signature.0);
    }
    assert!(signatures.len() < 100);

    let mixed = join_all([100, 7, 101, 101, 102].map(submit)).await;
    let stopped = |it: &_| matches!(it, Err(Error::Plan(PlanError::AlreadyOpen(_))));
    // Either twin may reach the outbox first.
    let (first, second) = if mixed[2].is_ok() { (2, 3) } else { (3, 2) };
    assert!([0, first, 4].iter().all(|&it| mixed[it].is_ok()), "{mixed:?}");
    assert!([1, second].iter().all(|&it| stopped(&mixed[it])), "{mixed:?}");
    assert_eq!(home.open().await.resume().await.unwrap().len(), 103);
}

#[tokio::test]
async fn a_short_listing_is_the_end_of_the_whole_one_across_rolls() {
    let home = Offline::new().await;
    let (client, mut ids) = (home.open().await, Vec::new());
    for number in 0..90 {
        ids.push(client.submit(Spec::new("lab", "t").key(&number.to_string())).await.unwrap());
        // The first ten are carried through every roll, and end last.
        if number >= 10 {
            finish(&client, ids[number]).await;
        }
    }
    for &job in &ids[..10] {
        finish(&client, job).await;
    }
    client.close().await.unwrap();
    let client = home.open().await;
    for limit in [0, 1, 25, 85, 90, 1000] {
        let jobs = client.jobs(limit).await.unwrap();
        assert!(jobs.iter().all(|job| job.state == JobState::Succeeded));
        let listed = Vec::from_iter(jobs.iter().map(|job| job.job));
        assert_eq!(listed, ids[90 - limit.min(90)..], "limit {limit}");
    }
}

#[tokio::test]
async fn a_batch_is_listed_in_order_although_some_of_it_was_carried_forward() {
    let home = Offline::new().await;
    let client = home.open().await;
    let ids = client.submit_many((0..30).map(numbered).collect()).await.unwrap();
    // The first one ends after the last roll.
    for &job in &ids[1..] {
        finish(&client, job).await;
    }
    client.close().await.unwrap();
    let client = home.open().await;
    say(&client, ids[0], Verdict::Ended(Outcome::new(State::Failed, Some(true)))).await;
    for limit in [2, 30] {
        let listed = Vec::from_iter(client.jobs(limit).await.unwrap().iter().map(|job| job.job));
        assert_eq!(listed, ids[30 - limit..], "limit {limit}");
    }
}

#[tokio::test]
async fn a_long_listing_shows_a_job_and_its_far_off_alias_as_one() {
    let home = Offline::new().await;
    let (client, first) = (home.open().await, JobId([7; 32]));
    let found = Record::Job(first, Fact::Found(worker().address(), None));
    client.transact(|it| it.commit(vec![found])).await.unwrap();
    finish(&client, first).await;
    let specs = (0..300).map(|number| Spec::new("lab", "t").key(&number.to_string()));
    let ids = client.submit_many(specs.collect()).await.unwrap();
    say(&client, ids[299], Verdict::Alias(first)).await;
    for &job in &ids[..299] {
        say(&client, job, Verdict::Unknown("x".repeat(5000))).await;
    }
    client.close().await.unwrap();
    assert!(home.file("00000002-").is_some());
    let listed = home.open().await.jobs(usize::MAX).await.unwrap();
    assert_eq!(BTreeSet::from_iter(listed.iter().map(|job| job.request)), BTreeSet::from_iter(ids));
    assert_eq!((listed.len(), listed.iter().filter(|job| job.job == first).count()), (300, 1));
}

#[tokio::test]
async fn a_job_that_is_found_during_a_change_of_segment_is_not_lost() {
    let home = Offline::new().await;
    let (client, job) = (home.open().await, JobId([7; 32]));
    let change = client.transact(move |transaction| {
        // As the driver does, between the transaction's saving and its tidying.
        let found = Record::Job(job, Fact::Found(worker().address(), Some("K".into())));
        transaction.state().core.apply(found.clone());
        transaction.state().unsaved.push(found);
        transaction.leave_old_segment()
    });
    change.await.unwrap();
    assert_eq!(client.job(job).await.unwrap().key.as_deref(), Some("K"));
}

#[tokio::test]
async fn a_late_deposit_does_not_hide_that_a_job_in_history_was_made_here() {
    let home = Offline::new().await;
    let client = home.open().await;
    let spec = |number| Spec { intent: Some([number; 32]), ..Spec::new("lab", "t") };
    let job = client.submit(spec(0)).await.unwrap();
    finish(&client, job).await;
    let told =
        Vec::from_iter(client.state().core.book().records_of(job).unwrap().into_iter().skip(1));
    for number in 1..10 {
        finish(&client, client.submit(spec(number)).await.unwrap()).await;
    }
    assert!(client.state().core.book().job(job).is_none(), "it is history");
    let found = Record::Job(job, Fact::Found(worker().address(), None));
    client.transact(|it| it.commit([vec![found], told].concat())).await.unwrap();

    assert_eq!(home.open().await.submit(spec(0)).await.unwrap(), job);
    assert!(client.job(job).await.unwrap().submitted_at.is_some());
}

#[tokio::test]
async fn a_reagent_goes_to_one_worker_even_when_its_job_is_history() {
    let home = Offline::new().await;
    let client = home.open().await;
    let keys = Identity::generate(&mut Rng::seeded(2)).public().clone();
    let pinned = client.state().core.book().worker(worker().address()).cloned().unwrap();
    let task =
        |name: &str, require_key| TaskInfo { name: name.into(), require_key, ..Default::default() };
    let tasks =
        |consumes| vec![task("t", consumes), task("consumes-nothing", false), task("t2", true)];
    let records = vec![
        Record::Worker(keys.clone()),
        Record::Card(keys.address(), pinned.card.unwrap(), pinned.seen_ms, None),
        Record::Name("other".into(), Some(keys.address())),
        Record::Tasks(keys.address(), tasks(false)),
        Record::Tasks(worker().address(), tasks(true)),
    ];
    client.transact(|it| it.commit(records)).await.unwrap();
    let mut jobs = Vec::new();
    for number in 0..20 {
        jobs.push(client.submit(Spec::new("lab", "t").key(&format!("FC{number}"))).await.unwrap());
        finish(&client, jobs[number]).await;
    }
    client.close().await.unwrap();

    let client = home.open().await;
    assert!(client.state().core.book().job(jobs[0]).is_none(), "it is history");
    let stopped = client.submit(Spec::new("other", "t").key("fc0\u{a0}")).await.unwrap_err();
    assert_eq!((stopped.code(), stopped.job()), ("other_worker", Some(jobs[0])));
    let renamed = Spec::new("other", "t2");
    assert_eq!(client.submit(renamed.clone().key("FC0")).await.unwrap_err().code(), "other_worker");
    let pair = vec![Spec::new("lab", "t").key("new"), renamed.key("new")];
    assert_eq!(client.submit_many(pair).await.unwrap_err().code(), "other_worker");
    let both = |task| Vec::from(["lab", "other"].map(|worker| Spec::new(worker, task).key("new")));
    assert_eq!(client.submit_many(both("t")).await.unwrap_err().code(), "other_worker");
    client.submit_many(both("consumes-nothing")).await.unwrap();

    let refused = client.submit(Spec::new("lab", "t").key("moved")).await.unwrap();
    say(&client, refused, Verdict::Refused(Reason::Expired, String::new())).await;
    client.submit(Spec::new("other", "t").key("moved")).await.unwrap();
    let held = client.submit(Spec::new("lab", "t").key("held")).await.unwrap();
    say(&client, held, Verdict::Held("bob".into())).await;
    client.submit(Spec::new("other", "t").key("held")).await.unwrap_err();

    let open = client.submit(Spec::new("lab", "t").key("Open")).await.unwrap();
    assert_eq!(client.submit(Spec::new("lab", "t").key("OPEN ")).await.unwrap(), open);
    assert_eq!(client.resolve("lab/fc0").await.unwrap(), jobs[0]);
}

/// Leaves this many jobs open, of which every other one has a key.
async fn park(home: &Offline, count: usize) -> Vec<JobId> {
    let client = home.open().await;
    let ids = client.submit_many((0..count).map(numbered).collect()).await.unwrap();
    client.close().await.unwrap();
    assert!(home.open().await.state().core.book().jobs().is_empty(), "a start reads none");
    ids
}

fn numbered(number: usize) -> Spec {
    let key = number.is_multiple_of(2).then(|| number.to_string());
    Spec { key, ..Spec::new("lab", "t").param("n", number) }
}

#[tokio::test]
async fn parked_jobs_are_found_by_all_that_needs_them() {
    let home = Offline::new().await;
    let ids = park(&home, 1000).await;
    assert_eq!(home.open().await.submit(numbered(10)).await.unwrap(), ids[10]);
    let stopped = home.open().await.submit(numbered(11)).await;
    assert!(matches!(stopped, Err(Error::Plan(PlanError::AlreadyOpen(open))) if open == ids[11]));
    assert_eq!(home.open().await.resolve(&ids[12].to_string()[..12]).await.unwrap(), ids[12]);
    assert_eq!(home.open().await.jobs(0).await.unwrap().len(), 1000);
    assert_eq!(home.open().await.resume().await.unwrap(), ids);
}

#[tokio::test]
async fn parked_jobs_outlast_rolls_until_they_end_and_a_cancel_is_carried() {
    let home = Offline::new().await;
    let ids = park(&home, 1000).await;
    let (follower, client) = (home.open().await, home.open().await);
    follower.resume().await.unwrap();
    client.cancel(&ids[999].to_string()).await.unwrap();
    for (count, &job) in ids[..30].iter().enumerate() {
        finish(&client, job).await;
        // It sees some rolls one at a time, and misses others.
        if count < 15 {
            follower.transact(|_| Ok(())).await.unwrap();
        }
    }
    client.close().await.unwrap();
    assert_eq!(follower.resume().await.unwrap(), ids[30..]);

    let client = home.open().await;
    assert!(client.state().core.book().job(ids[999]).unwrap().cancel);
    let parked = client.transact(|it| it.parked(|_| true)).await.unwrap();
    assert_eq!(parked, ids[30..999]);
    assert_eq!(
        BTreeSet::from_iter(client.resume().await.unwrap()),
        ids[30..].iter().copied().collect()
    );
    assert_ne!(home.open().await.submit(numbered(1)).await.unwrap(), ids[1]);
}

#[tokio::test]
async fn a_damaged_list_of_parked_jobs_stops_the_client_until_it_is_repaired() {
    let home = Offline::new().await;
    let ids = park(&home, 1000).await;
    finish(&home.open().await, ids[0]).await;
    let path = home.file(".manifest").unwrap();
    fs::write(&path, [&fs::read(&path).unwrap()[..], b"damage"].concat()).unwrap();
    assert_eq!(home.open().await.submit(numbered(1)).await.unwrap_err().code(), "damaged_outbox");
    assert_eq!(crate::repair(home.dir.path()).unwrap(), 0);
    assert_eq!(home.open().await.resume().await.unwrap(), ids[1..]);
    fs::write(&path, b"damage").unwrap();
    assert_eq!(home.open().await.resume().await.unwrap(), ids[1..], "a bad head needs no repair");
}

#[tokio::test]
async fn parked_jobs_that_may_expire_are_counted_without_reading_them() {
    let home = Offline::new().await;
    let client = home.open().await;
    let ids = client.submit_many((0..1000).map(numbered).collect()).await.unwrap();
    for &job in &ids[..20] {
        say(&client, job, Verdict::Accepted).await;
    }
    client.close().await.unwrap();
    let (client, day) = (home.open().await, Duration::from_secs(24 * 3600));
    assert_eq!(client.load_expiring(day * 6, 3).await.unwrap(), 0);
    assert_eq!(client.load_expiring(day * 8, 3).await.unwrap(), 7);
    let named = Vec::from_iter(client.expiring(day * 8).iter().map(|job| job.job));
    assert_eq!(named, [ids[1], ids[3], ids[5]]);
}

#[tokio::test]
async fn a_submission_that_gave_up_on_a_locked_outbox_is_never_saved() {
    let home = Offline::new().await;
    let client = home.open().await;
    let holder = fs::File::open(home.dir.path().join("outbox/.lock")).unwrap();
    sealrun_storage::os::lock(&holder).unwrap();
    let (hurried, spec) =
        (client.within(Some(Duration::ZERO)), |key| Spec::new("lab", "t").key(key));
    let give_up = async {
        let result = hurried.submit(spec("hurried")).await;
        sealrun_storage::os::unlock(&holder).unwrap();
        result
    };
    let (patient, hurried) = tokio::join!(client.submit(spec("patient")), give_up);
    assert!(matches!(hurried, Err(Error::Locked(_))), "{hurried:?}");
    let saved = Vec::from_iter(client.jobs(10).await.unwrap().iter().map(|job| job.request));
    assert_eq!(saved, [patient.unwrap()]);
}

#[tokio::test]
async fn a_name_that_another_process_has_removed_is_gone_even_across_rolls() {
    for rolls in [false, true] {
        let home = Offline::new().await;
        let (idle, client) = (home.open().await, home.open().await);
        client.remove("lab").await.unwrap();
        for number in 0..if rolls { 20 } else { 0 } {
            let spec = Spec::new(&worker().address().to_string(), "t").param("n", number);
            finish(&client, client.submit(spec).await.unwrap()).await;
        }
        assert_eq!(idle.submit(Spec::new("lab", "t")).await.unwrap_err().code(), "unknown_worker");
    }
}

#[tokio::test]
async fn a_silent_worker_is_not_taken_to_lack_a_job() {
    let home = Offline::new().await;
    let client = home.open().await.within(Some(Duration::ZERO));
    let found = client.resolve_through_outage(&JobId::default().to_string()).await;
    assert!(matches!(found, Err(Error::Unreachable { .. })), "{found:?}");
}

#[tokio::test]
async fn a_caller_who_is_not_polled_holds_up_no_other() {
    let home = Offline::new().await;
    let client = home.open().await;
    let held = client.0.store.lock().await;
    let mut neglected = std::pin::pin!(client.jobs(1));
    assert!(tokio::time::timeout(Duration::from_millis(10), &mut neglected).await.is_err());
    drop(held);
    assert!(tokio::time::timeout(Duration::from_secs(10), client.jobs(1)).await.is_ok());
}

#[tokio::test]
async fn calls_share_a_turn_but_none_commits_without_the_lock() {
    let home = Offline::new().await;
    let (holder, client) = (home.open().await, home.open().await);
    let ((taken, is_taken), (release, released)) = (oneshot::channel(), mpsc::channel::<()>());
    let hold = move |_: &mut Transaction| Ok((taken.send(()), released.recv()));
    let held = tokio::spawn(async move { holder.transact(hold).await.map(drop) });
    is_taken.await.unwrap();
    let has_lock = |it: &mut Transaction| Ok(it.has_lock());
    let (first, mut write, last) =
        (client.look(has_lock), pin!(client.transact(has_lock)), client.look(has_lock));
    let mut first = pin!(first);
    assert!(poll!(&mut first).is_pending() && poll!(&mut write).is_pending());
    // It is behind a call that waits for the holder, and so only the first look's turn can serve it.
    assert!(!last.await.unwrap() && !first.await.unwrap());
    drop(release);
    assert!(write.await.unwrap());
    held.await.unwrap().unwrap();
}

#[tokio::test]
async fn every_waiting_client_of_a_process_hears_what_is_saved_in_its_home() {
    let homes = join_all([(); 3].map(|()| Offline::new())).await;
    let wait = async |home: &Offline| {
        let client = home.open().await;
        let job = client.submit(Spec::new("lab", "t")).await.unwrap();
        let mut endings = client.endings(&[job]).await.unwrap();
        finish(&home.open().await, job).await;
        assert_eq!(endings.next().await.unwrap().unwrap().state, JobState::Succeeded);
    };
    join_all(homes.iter().map(wait)).await;
}

#[tokio::test]
async fn the_ended_rows_of_a_long_sheet_may_leave_memory() {
    let (home, rows) = (Offline::new().await, 3000);
    let client = home.open().await;
    let specs = (0..rows).map(|row| Spec::new("lab", "t").param("row", row));
    let jobs = client.submit_many(specs.collect()).await.unwrap();
    let (mut endings, _other) =
        (client.endings(&jobs).await.unwrap(), client.endings(&jobs[..1]).await.unwrap());
    let verdict = || Verdict::Ended(Outcome::new(State::Succeeded, Some(true)));
    let bodies = jobs.iter().map(|&job| Statement { job, time_ms: 0, verdict: verdict() });
    let bodies = bodies.map(|it| codec::encode(&it)).collect();
    let signed = jobs.iter().zip(Signed::batch(&worker(), Label::Statement, bodies));
    let records = Vec::from_iter(signed.map(|(job, it)| Record::Job(*job, Fact::Statement(it))));
    client.transact(|it| it.commit(records)).await.unwrap();
    for job in &jobs {
        assert_eq!(endings.next().await.unwrap().unwrap().job, *job);
    }
    let is_watched = |row: usize| client.state().watchers.contains_key(&jobs[row]);
    assert_eq!([0, 1, rows - 1].map(is_watched), [true, false, true]);
}
