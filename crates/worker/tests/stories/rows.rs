use crate::bench::*;
use sealrun_protocol::{
    JobId, RowName,
    job::{Request, State, Verdict},
    message::{ClientMessage, WorkerMessage},
    row::{MAX_ASKED, Names, Past, Row, Rule},
    signed::Signed,
};

fn names(row: u8, sheet: u8) -> Names {
    Names { given: RowName([row; 16]), meant: RowName([!row; 16]), sheet: RowName([sheet; 16]) }
}

impl Bench {
    fn row_request(&mut self, user: usize, names: Names, rule: Rule) -> Signed {
        self.request(user, "echo", |it| it.row = Some(Row { names, rule }.into()))
    }

    /// Returns the job that answers for it, or else the one that it conflicts with.
    fn row_of(&mut self, user: usize, request: &Signed) -> Result<JobId, JobId> {
        let job = self.submit(user, request);
        match self.verdict(job) {
            Some(Verdict::Accepted) => {
                self.finish(job);
                Ok(job)
            }
            Some(Verdict::Alias(first)) => Ok(first),
            Some(Verdict::Conflict(first, _)) => Err(first),
            other => panic!("the row is {other:?}"),
        }
    }

    fn row(&mut self, names: Names, rule: Rule) -> Result<JobId, JobId> {
        let request = self.row_request(OWNER, names, rule);
        self.row_of(OWNER, &request)
    }

    fn pasts(&mut self, user: usize, asked: Vec<Names>) -> Option<Vec<Option<Past>>> {
        let told = self.ask(user, ClientMessage::Rows(5, asked));
        let [WorkerMessage::Rows(5, pasts)] = &told[..] else { panic!("it said {told:?}") };
        pasts.clone()
    }
}

#[test]
fn a_row_runs_once_and_another_sheet_never_gets_its_job_unasked() {
    let mut bench = Bench::new();
    let monday = bench.row(names(1, 1), Rule::First).unwrap();
    assert_eq!(bench.row(names(1, 1), Rule::First), Ok(monday));
    assert_eq!(bench.row(names(1, 2), Rule::First), Err(monday));
    let respelt = Names { given: RowName([9; 16]), ..names(1, 3) };
    assert_eq!(bench.row(respelt, Rule::First), Err(monday));
    assert_eq!(bench.row(respelt, Rule::Resume), Ok(monday));
    assert_eq!(bench.spawned, [monday]);

    let tuesday = bench.row(names(1, 2), Rule::Own).unwrap();
    assert_eq!(bench.row(names(1, 1), Rule::First), Err(tuesday));
    for rule in [Rule::Resume, Rule::Own] {
        assert_eq!(bench.row(names(1, 1), rule), Ok(monday));
        assert_eq!(bench.row(names(1, 2), rule), Ok(tuesday));
    }
    assert_eq!(bench.spawned, [monday, tuesday]);
    let past = Past { newest: tuesday, own: Some(monday), is_rerun: false, older: 1 };
    for _ in 0..3 {
        let pasts = bench.pasts(OWNER, vec![names(1, 1), names(2, 1)]);
        assert_eq!(pasts, Some(vec![Some(past), None]));
        // Its jobs are dropped, and their records are carried.
        bench.pass(8 * DAY);
        bench.restart();
    }
    assert_eq!(bench.pasts(OWNER, vec![names(1, 1); MAX_ASKED + 1]), None);
}

#[test]
fn a_row_is_known_after_its_tasks_default_has_changed() {
    let mut bench = Bench::new();
    let job = bench.row(names(1, 1), Rule::First).unwrap();
    bench.settings = bench.settings.replace("default = 1", "default = 2");
    bench.restart();
    let redefined = |sheet| Names { meant: RowName([9; 16]), ..names(1, sheet) };
    assert_eq!(bench.row(redefined(1), Rule::First), Ok(job));
    assert_eq!(bench.row(redefined(2), Rule::First), Err(job));
    assert_eq!(bench.row(redefined(2), Rule::Resume), Ok(job));
}

#[test]
fn only_one_rerun_of_a_row_follows_each_job() {
    let mut bench = Bench::new();
    let first = bench.row(names(1, 1), Rule::First).unwrap();
    let second = bench.row(names(1, 1), Rule::After(Some(first))).unwrap();
    assert_eq!(bench.row(names(1, 1), Rule::After(Some(first))), Err(second));
    let third = bench.row(names(1, 1), Rule::After(Some(second))).unwrap();
    bench.restart();
    assert_eq!(bench.row(names(1, 1), Rule::After(Some(first))), Err(second));
    assert_eq!(bench.row(names(1, 1), Rule::First), Ok(third));
    assert_eq!(bench.spawned, [first, second, third]);
}

#[test]
fn a_rows_name_binds_no_other_user_and_no_other_work() {
    let mut bench = Bench::new();
    bench.allow("bob", 1);
    let own = bench.row(names(1, 1), Rule::First).unwrap();
    assert_eq!(bench.pasts(1, vec![names(1, 1)]), Some(vec![None]));
    assert_eq!(bench.pasts(2, vec![names(1, 1)]), None);
    let bobs = bench.row_request(1, names(1, 1), Rule::First);
    let other = bench.request(OWNER, "echo", |it| {
        it.row = Some(Row { names: names(1, 1), rule: Rule::Resume }.into());
        it.params.insert("n".into(), "2".into());
    });
    bench.row_of(1, &bobs).and(bench.row_of(OWNER, &other)).unwrap();
    assert_eq!(bench.spawned, [own, Request::id(&bobs), Request::id(&other)]);
}

#[test]
fn a_refused_request_takes_no_row_and_a_cancel_of_a_repeat_stops_the_rows_job() {
    let mut bench = Bench::new();
    let late = bench.row_request(OWNER, names(1, 1), Rule::First);
    bench.pass(2 * HOUR);
    let late = bench.submit(OWNER, &late);
    assert!(matches!(bench.verdict(late), Some(Verdict::Refused(..))));
    bench.command(sealrun_worker::Command::Pause { task: None }).unwrap().unwrap();
    let [first, repeat] = [(); 2].map(|()| bench.row_request(OWNER, names(1, 1), Rule::First));
    let job = bench.submit(OWNER, &first);
    bench.ask(OWNER, ClientMessage::Cancel(repeat));
    assert_eq!(bench.ending(job), (State::Cancelled, Some(false)));
}

#[test]
fn a_row_outlasts_its_result_its_job_and_the_workers_disk() {
    let mut bench = Bench::new();
    bench.allow("bob", 1);
    let monday = bench.row(names(1, 1), Rule::First).unwrap();
    let digest = bench.statements(monday).pop().unwrap().1.digest();
    bench.ask(OWNER, ClientMessage::Delete(monday));
    assert_eq!(bench.row(names(1, 1), Rule::First), Ok(monday));
    // Compaction then carries the older job past the newer.
    bench.pass(3 * DAY);
    let tuesday = bench.row(names(1, 2), Rule::Own).unwrap();
    for round in 0..6 {
        bench.pass(5 * DAY);
        if round == 3 {
            bench.disk = sealrun_storage::fake::FakeDisk::new();
        }
        bench.restart();
        bench.pass(HOUR);
        bench.told.clear();
        assert_eq!(bench.row(names(1, 1), Rule::First), Err(tuesday));
        assert_eq!(bench.row(names(1, 1), Rule::Own), Ok(monday));
    }
    let has_digest = |it| matches!(it, Some(Verdict::Expired(s)) if s.outcome_digest == digest);
    assert!(has_digest(bench.verdict(monday)));
    bench.told.clear();
    assert_eq!(bench.ask(1, ClientMessage::Watch(monday, false)), [WorkerMessage::Missing(monday)]);
    bench.ask(OWNER, ClientMessage::Watch(monday, false));
    assert!(has_digest(bench.verdict(monday)));
    assert_eq!(bench.spawned, [monday, tuesday]);
}

#[test]
fn the_oldest_rows_are_forgotten_and_none_takes_a_keys_place() {
    let mut bench = Bench::new();
    bench.settings = bench.settings.replace("max_keys = 3", "max_keys = 1\nmax_rows = 4");
    bench.restart();
    let all = Vec::from_iter((0..10).map(|row| names(row, 1)));
    all.iter().for_each(|&row| _ = bench.row(row, Rule::First).unwrap());
    let known = |bench: &mut Bench| {
        Vec::from_iter(bench.pasts(OWNER, all.clone()).unwrap().iter().map(Option::is_some))
    };
    assert_eq!(known(&mut bench), [true; 10]);
    let reagent = bench.keyed("sequence", "FC1");
    bench.row_of(OWNER, &reagent).unwrap();
    for _ in 0..2 {
        bench.pass(20 * DAY);
        assert_eq!(known(&mut bench), [&[false; 6][..], &[true; 4]].concat());
        bench.restart();
    }
}
