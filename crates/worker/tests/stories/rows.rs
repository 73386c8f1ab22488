use crate::bench::*;
use sealrun_protocol::{
    JobId, RowName,
    job::{Request, State, Verdict},
    message::{ClientMessage, WorkerMessage},
    row::{MAX_ASKED, Names, Past, Row, Rule},
    signed::Signed,
    source::Source,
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

impl Bench {
    fn step_request(&mut self, sheet: u8, rule: Rule, source: JobId) -> Signed {
        self.request(OWNER, "take", |it| {
            let files = [("source".to_string(), "stdout".to_string())].into();
            it.params.insert("source".into(), Source::value("source", "stdout"));
            it.files = Some(vec!["source".into()]);
            it.sources = Some(vec![Source::new(it.worker, source, files)]);
            it.row = Some(Row { names: names(1, sheet), rule }.into());
        })
    }

    /// The worker's first answer.
    fn step(&mut self, sheet: u8, rule: Rule, source: JobId) -> Result<JobId, JobId> {
        let request = self.step_request(sheet, rule, source);
        let job = self.submit(OWNER, &request);
        match self.statements(job).remove(0).0 {
            Verdict::Accepted => Ok(job),
            Verdict::Alias(first) => Ok(first),
            Verdict::Conflict(first, _) => Err(first),
            other => panic!("the step is {other:?}"),
        }
    }

    fn stop(&mut self, job: JobId) {
        self.ask(OWNER, ClientMessage::CancelId(job));
        assert_eq!(self.ending(job), (State::Cancelled, Some(false)));
    }
}

/// Its jobs stay queued.
fn with_sources() -> (Bench, [JobId; 3]) {
    let mut bench = Bench::new();
    bench.add_tasks(
        "[tasks.take]\ncommand = [\"/bin/cat\", \"{source}\"]\nparams.source = { type = \"file\" }\n",
    );
    bench.command(sealrun_worker::Command::Pause { task: None }).unwrap().unwrap();
    let sources = ["A", "B", "C"].map(|key| bench.keyed("echo", key));
    let sources = sources.map(|it| bench.submit(OWNER, &it));
    (bench, sources)
}

#[test]
fn a_step_with_other_sources_gets_a_job_only_by_naming_its_last() {
    let (mut bench, [a, b, c]) = with_sources();
    let first = bench.step(1, Rule::First, a).unwrap();
    for rule in [Rule::First, Rule::Own, Rule::Resume] {
        assert_eq!(bench.step(1, rule, b), Err(first));
    }
    bench.stop(first);
    assert_eq!(bench.step(1, Rule::Own, b), Err(first));
    let second = bench.step(1, Rule::Retry(first), b).unwrap();
    assert_ne!(second, first);
    for sheet in [1, 2] {
        assert_eq!(bench.step(sheet, Rule::Retry(first), b), Ok(second));
        assert_eq!(bench.step(sheet, Rule::Retry(first), c), Err(second));
    }
    assert_eq!(bench.step(1, Rule::Own, a), Err(second));
}

#[test]
fn a_steps_retry_takes_the_place_of_a_job_that_waits_for_other_sources() {
    let (mut bench, [a, b, _]) = with_sources();
    let first = bench.step(1, Rule::First, a).unwrap();
    assert_eq!(bench.step(1, Rule::Retry(first), a), Err(first));
    let second = bench.step(1, Rule::Retry(first), b).unwrap();
    assert_ne!(second, first);
    assert_eq!(bench.ending(first), (State::Cancelled, Some(false)));
}

#[test]
fn a_step_is_the_same_work_under_any_id_of_its_source() {
    let (mut bench, [a, ..]) = with_sources();
    let repeat = bench.keyed("echo", "A");
    let alias = bench.submit(OWNER, &repeat);
    let job = bench.step(1, Rule::First, alias).unwrap();
    assert_eq!(bench.step(1, Rule::First, a), Ok(job));
}

#[test]
fn a_cancel_stops_a_steps_job_whichever_sources_it_names() {
    let (mut bench, [a, b, _]) = with_sources();
    let job = bench.step(1, Rule::First, a).unwrap();
    let cancel = bench.step_request(1, Rule::First, b);
    bench.ask(OWNER, ClientMessage::Cancel(cancel));
    assert_eq!(bench.ending(job), (State::Cancelled, Some(false)));
}

#[test]
fn an_edited_sheets_retry_gets_the_later_job_of_the_sheet_that_failed() {
    let (mut bench, [a, b, _]) = with_sources();
    let first = bench.step(1, Rule::First, a).unwrap();
    bench.stop(first);
    let second = bench.step(1, Rule::After(Some(first)), b).unwrap();
    assert_eq!(bench.step(2, Rule::Retry(first), b), Ok(second));
    assert_eq!(bench.step(2, Rule::Retry(first), a), Err(second));
}

#[test]
fn a_step_gets_another_sheets_job_for_its_new_sources() {
    let (mut bench, [a, b, c]) = with_sources();
    let first = bench.step(1, Rule::First, a).unwrap();
    bench.stop(first);
    let grown = bench.step(2, Rule::After(Some(first)), b).unwrap();
    assert_eq!(bench.step(1, Rule::Retry(first), b), Ok(grown));
    bench.stop(grown);
    let others = bench.step(2, Rule::Retry(grown), c).unwrap();
    assert_eq!(bench.step(1, Rule::Retry(first), c), Ok(others));
}

#[test]
fn reruns_that_name_a_job_in_different_ways_make_one() {
    for winner in 0..3 {
        let mut bench = Bench::new();
        let first = bench.row(names(1, 1), Rule::First).unwrap();
        let repeat = bench.row_request(OWNER, names(1, 1), Rule::First);
        let mut ways = [Some(first), Some(bench.submit(OWNER, &repeat)), None];
        ways.swap(0, winner);
        let second = bench.row(names(1, 1), Rule::After(ways[0])).unwrap();
        for way in ways {
            assert_eq!(bench.row(names(1, 1), Rule::After(way)), Err(second));
        }
        assert_eq!(bench.spawned, [first, second]);
    }
}
