//! F2: months of jobs in accelerated time, wrong clocks, and everything replayed all along.

mod growth;
mod storm;

use super::{Stage, Verdict, positive};
use crate::{
    harness::{Cluster, Crowd, FakeClock, Habits, PATIENCE, Shape},
    proxy::Faults,
    workload::Job,
};
use anyhow::{Result, ensure};
use growth::Sample;
use std::{ops::Range, path::PathBuf};

const USERS: usize = 20;
/// Never restarted in the first part, so that its memory can be plotted.
const STEADY: usize = 0;
/// Restarted every few days. It then has no sessions, and opens the replayed ones anew.
const RESTLESS: usize = 1;
const RESTART_DAYS: usize = 5;
const HOUR_S: i64 = 3600;
const YEAR_S: i64 = 365 * 24 * HOUR_S;
const SKEW_S: i64 = 300;
/// Longer than a client trusts what it last heard of a worker's clock.
const CARD_AGE_S: i64 = 120;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 90, value_parser = clap::value_parser!(u16).range(16..))]
    days: u16,
    /// Jobs in each 6 hours, over two workers.
    #[arg(long, default_value_t = 1000, value_parser = positive)]
    jobs: usize,
    /// Messages replayed in each of the two storms at the end.
    #[arg(long, default_value_t = 1_000_000, value_parser = positive)]
    replays: usize,
    /// Report the slowdown, but do not fail on it. For machines that are busy with other work.
    #[arg(long)]
    untimed: bool,
    /// Draw the growth of journal, mirror, memory and key ledger in this SVG file.
    #[arg(long)]
    plot: Option<PathBuf>,
}

struct Calendar {
    cluster: Cluster,
    crowd: Crowd,
    /// The workers' clock, the clocks of the clients that are ahead of it and behind it, and the nodes'.
    clocks: [FakeClock; 4],
    jobs_per_shift: usize,
}

pub async fn run(stage: &Stage, options: &Options) -> Result<Verdict> {
    let clock = |name, skew_s| FakeClock::new(stage.dir.join(name), HOUR_S + skew_s);
    let clocks = [
        clock("right", 0)?,
        clock("ahead", SKEW_S)?,
        clock("behind", -SKEW_S)?,
        clock("nodes", -SKEW_S)?,
    ];
    let faults = Some(Faults { replay: 0.05, ..Faults::default() });
    let shape = Shape {
        workers: 2,
        faults,
        tape: true,
        worker_env: clocks[0].passing(),
        node_env: clocks[3].wall_only(),
        ..Shape::default()
    };
    let cluster = Cluster::start(&stage.programs, &stage.dir, shape).await?;
    let habits =
        Habits { env: vec![clocks[1].passing(), clocks[2].passing()], ..Habits::new(USERS, 2) };
    let grants: Vec<_> = (0..USERS).flat_map(|user| [(user, STEADY), (user, RESTLESS)]).collect();
    let crowd = Crowd::enrol(&cluster, habits, &grants).await?;
    let mut calendar = Calendar { cluster, crowd, clocks, jobs_per_shift: options.jobs };

    let replayer = calendar.cluster.replay_in_a_loop().await?;
    let (mut mornings, mut samples) = (Vec::new(), Vec::new());
    for day in 0..usize::from(options.days) {
        calendar.live_a_day(day, &mut mornings).await?;
        let sample = Sample::take(&calendar.cluster, STEADY).await?;
        if day % 10 == 9 {
            stage.say(format!("day {}: {sample:?}", day + 1));
        }
        samples.push(sample);
    }
    let mut verdict = Verdict::default();
    growth::judge(&samples, &mut verdict);
    if let Some(path) = &options.plot {
        growth::plot(&samples, path)?;
    }

    stage.say("clocks jump a year forward and back");
    calendar.jump(&mornings[mornings.len() - 6]).await?;
    drop(replayer);

    stage.say("storms of replays");
    calendar.set_envs(|_| Vec::new()).await?;
    let Calendar { mut cluster, mut crowd, .. } = calendar;
    storm::run(&mut cluster, &mut crowd, options, &mut verdict).await?;
    verdict.figure("expired_requests", crowd.jobs.iter().filter(|job| job.doomed).count());
    verdict.judge(&mut cluster, &crowd, &crowd.record()?).await?;
    Ok(verdict)
}

impl Calendar {
    /// Four shifts of jobs. At 23:00, the first shift of 6 days before has an hour of retention left.
    async fn live_a_day(&mut self, day: usize, mornings: &mut Vec<Range<usize>>) -> Result<()> {
        mornings.push(self.shift().await?);
        if day % RESTART_DAYS == RESTART_DAYS - 1 {
            self.cluster.workers[RESTLESS].daemon.kill().await?;
            let doomed = |user| Job { user, worker: RESTLESS, doomed: true, ..Job::default() };
            self.crowd.submit((0..USERS).map(doomed)).await?;
        }
        for _ in 1..4 {
            self.pass(6 * HOUR_S).await?;
            self.shift().await?;
        }
        self.pass(5 * HOUR_S).await?;
        if let Some(old) = day.checked_sub(6) {
            self.retry(&mornings[old]).await?;
        }
        self.pass(HOUR_S).await
    }

    /// Neither jump may drop the jobs in `old`, which are 6 days old, or lock anyone out.
    async fn jump(&mut self, old: &Range<usize>) -> Result<()> {
        self.set_envs(FakeClock::wall_only).await?;
        for jumping in [0..1, 1..3] {
            for seconds in [YEAR_S, -YEAR_S] {
                self.clocks[jumping.clone()]
                    .iter_mut()
                    .try_for_each(|clock| clock.advance(seconds))?;
                self.pass(CARD_AGE_S).await?;
                if jumping.contains(&0) {
                    self.retry(old).await?;
                    self.cluster.confirm_time().await?;
                }
                self.crowd.start_afresh().await?;
                self.shift().await?;
            }
        }
        Ok(())
    }

    async fn shift(&mut self) -> Result<Range<usize>> {
        let first = self.crowd.jobs.len();
        let job = |index: usize| Job {
            user: index / 2 % USERS,
            worker: index % 2,
            keyed: index.is_multiple_of(21),
            ..Job::default()
        };
        self.crowd.submit((first..first + self.jobs_per_shift).map(job)).await?;
        self.settle().await?;
        Ok(first..self.crowd.jobs.len())
    }

    async fn retry(&mut self, jobs: &Range<usize>) -> Result<()> {
        self.crowd.start_afresh().await?;
        self.crowd.follow(jobs.clone()).await?;
        self.settle().await?;
        self.crowd.retry().await?;
        self.settle().await
    }

    async fn pass(&mut self, seconds: i64) -> Result<()> {
        self.clocks.iter_mut().try_for_each(|clock| clock.advance(seconds))?;
        self.cluster.start_all()?;
        // Asking also wakes the workers, whose timers were set before the step.
        self.cluster.until_serving().await
    }

    /// Restarts the workers and the drivers, with clocks of another kind.
    async fn set_envs(&mut self, env: impl Fn(&FakeClock) -> Vec<(String, String)>) -> Result<()> {
        for worker in &mut self.cluster.workers {
            worker.daemon.terminate().await?;
            worker.daemon.env = env(&self.clocks[0]);
        }
        self.cluster.start_all()?;
        self.cluster.until_serving().await?;
        self.crowd.habits.env = self.clocks[1..].iter().map(env).collect();
        self.crowd.start_afresh().await
    }

    async fn settle(&mut self) -> Result<()> {
        let open = self.crowd.settle(&mut self.cluster, PATIENCE).await?.open;
        ensure!(open == 0, "{open} jobs do not end, after {} in all", self.crowd.jobs.len());
        Ok(())
    }
}
