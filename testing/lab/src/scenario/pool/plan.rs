//! The sweep's machines, jobs and outages, and how long a perfect dispatcher takes over them.

use crate::{
    scenario::{amount, positive},
    workload::position,
};
use serde::Serialize;
use std::{cmp::Reverse, collections::BinaryHeap};

const SLOTS: [usize; 5] = [1, 2, 4, 8, 16];
const PARETO_SHAPE: f64 = 1.2;
/// The longest job, in shortest ones. With a longer tail, one late job would hide every idle slot.
const LONGEST: f64 = 40.0;

#[derive(clap::Args)]
pub struct Options {
    /// They have 1, 2, 4, 8 and 16 slots in turn.
    #[arg(long, default_value_t = 50, value_parser = positive)]
    machines: usize,
    #[arg(long, default_value_t = 10_000, value_parser = positive)]
    jobs: usize,
    /// Durations follow a Pareto law of shape 1.2 from this, cut off at 40 times as much.
    #[arg(long, default_value_t = 250.0, value_parser = amount)]
    shortest_ms: f64,
    /// What befalls every third machine, one after another.
    #[arg(long, value_enum, default_value_t = Harm::Shutdown)]
    harm: Harm,
    /// How long a power cut lasts.
    #[arg(long, default_value_t = 10_000)]
    dark_ms: u32,
    #[arg(long, default_value_t = 1)]
    seed: u16,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Harm {
    None,
    /// It finishes its running jobs, and stays off.
    Shutdown,
    /// It dies with its jobs, and starts again later.
    PowerCut,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    ShutDown,
    CutPower,
    Boot,
}

#[derive(Clone, Copy, Serialize)]
pub struct Step {
    pub at_ms: u64,
    pub action: Action,
    pub machine: usize,
}

#[derive(Serialize)]
pub struct Plan {
    /// Of each machine.
    pub slots: Vec<usize>,
    pub jobs_ms: Vec<u64>,
    /// In order of time.
    pub steps: Vec<Step>,
}

impl Plan {
    pub fn new(options: &Options) -> Self {
        let slots = Vec::from_iter(SLOTS.into_iter().cycle().take(options.machines));
        let length = |job| (1.0 - position(job, options.seed.into())).powf(-1.0 / PARETO_SHAPE);
        let jobs_ms = (0..options.jobs).map(|job| options.shortest_ms * length(job).min(LONGEST));
        let jobs_ms = Vec::from_iter(jobs_ms.map(|ms| ms as u64));
        // The harm is spread over the middle half of the time that all the slots would need.
        let span_ms = jobs_ms.iter().sum::<u64>() / slots.iter().sum::<usize>() as u64;
        let mut steps = Vec::new();
        for machine in (0..options.machines).step_by(3) {
            let at_ms = span_ms / 4 + span_ms * machine as u64 / (2 * options.machines as u64);
            let step =
                |action, after: u32| Step { at_ms: at_ms + u64::from(after), action, machine };
            match options.harm {
                Harm::None => {}
                Harm::Shutdown => steps.push(step(Action::ShutDown, 0)),
                Harm::PowerCut => {
                    steps.extend([step(Action::CutPower, 0), step(Action::Boot, options.dark_ms)])
                }
            }
        }
        steps.sort_by_key(|step| step.at_ms);
        Self { slots, jobs_ms, steps }
    }

    /// When the last job ends if each, in order, takes the first free slot at no cost. Also how
    /// many die in power cuts, which are not run again.
    pub fn perfect(&self) -> (u64, usize) {
        let machines = self.slots.iter().enumerate();
        let slots = machines.flat_map(|(machine, &slots)| vec![Reverse((0, machine)); slots]);
        let (mut free, mut jobs) = (BinaryHeap::from_iter(slots), self.jobs_ms.iter());
        let (mut last_ms, mut killed) = (0, 0);
        while let Some(Reverse((now, machine))) = free.pop() {
            let time_of = |action| {
                let mut steps = self.steps.iter();
                steps.find(|it| (it.machine, it.action) == (machine, action)).map(|it| it.at_ms)
            };
            if time_of(Action::ShutDown).is_some_and(|at| at <= now) {
                continue;
            }
            let Some(length) = jobs.next() else { break };
            let cut = time_of(Action::CutPower).filter(|at| (now..now + length).contains(at));
            killed += usize::from(cut.is_some());
            last_ms = last_ms.max(cut.unwrap_or(now + length));
            free.push(Reverse((cut.and(time_of(Action::Boot)).unwrap_or(now + length), machine)));
        }
        (last_ms, killed)
    }
}

#[test]
fn a_perfect_dispatcher_fills_each_slot_while_its_machine_is_on() {
    let perfect = |steps: &[(u64, Action)]| {
        let steps = steps.iter().map(|&(at_ms, action)| Step { at_ms, action, machine: 0 });
        Plan { slots: vec![1, 2], jobs_ms: vec![10; 9], steps: steps.collect() }.perfect()
    };
    assert_eq!(perfect(&[]), (30, 0));
    assert_eq!(perfect(&[(5, Action::ShutDown)]), (40, 0));
    assert_eq!(perfect(&[(5, Action::CutPower), (17, Action::Boot)]), (37, 1));
}
