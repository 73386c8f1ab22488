use sealrun_sim::{Report, run};
use std::thread;

/// Seeds that run side by side.
const BATCH: u64 = 20;

fn add_batch(total: &mut Report, first: u64) {
    let one = |seed| run(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    let runs = Vec::from_iter((first..first + BATCH).map(|seed| thread::spawn(move || one(seed))));
    runs.into_iter().for_each(|run| total.add(&run.join().unwrap()));
}

#[test]
fn fixed_seeds_keep_every_promise_and_reach_the_rare_states() {
    let mut total = Report::default();
    (0..60).step_by(BATCH as usize).for_each(|first| add_batch(&mut total, first));
    // One run in a hundred reaches the rarest, so more seeds follow for as long as one is missing.
    let mut more = (60..1000).step_by(BATCH as usize);
    for name in [
        "heard: an outcome from a mirror",
        "heard: interrupted",
        "heard: refused",
        "heard: unknown",
        "heard: conflict",
        "heard: expired",
        "job: adopted while it ran",
        "job: adopted with its exit",
        "job: adopted, and not vouched for",
        "job: fetched from another folder",
        "job: handed back",
        "job: lost with its supervisor",
        "loss: an outvoted copy wakes beside a wiped mirror",
        "loss: mirror lies",
        "loss: worker rolled back",
        "loss: worker rolled back while retired mirrors refill",
        "loss: worker wiped and recovered",
        "owner: resumed after an interruption",
        "run: with jobs dropped behind the floor",
        "source: a large result, borrowed",
        "source: a permit outlived its user's grant",
        "source: named while left",
        "state: a copy was fenced",
        "state: a new epoch",
        "state: a worker repaired damage",
    ] {
        while !total.counts.contains_key(name) {
            let first = more.next().unwrap_or_else(|| panic!("no run reached {name:?}"));
            add_batch(&mut total, first);
        }
    }
}

#[test]
fn seeds_that_once_left_a_set_sealed_for_good() {
    let with_full_mirrors = [20001447, 20001967, 20004967];
    let with_a_voter_that_went_back = [20007766, 20008922, 20010645, 20012706, 20014776];
    for seed in with_full_mirrors.into_iter().chain(with_a_voter_that_went_back) {
        run(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 100..103 {
        assert_eq!(run(seed), run(seed));
    }
    assert_ne!(run(100).unwrap().fingerprint, run(101).unwrap().fingerprint);
}
