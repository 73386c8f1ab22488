use super::*;
use sealrun_protocol::{Address, Amount, JobId, Rng};
use std::time::Duration;

fn amount(cpus: u64, gpus: u64) -> Amount {
    Amount { cpus, memory_bytes: 0, gpus }
}

fn machine(total: Amount, held: &[Amount]) -> Ledger {
    let mut ledger = Ledger::new(total);
    held.iter().for_each(|&size| ledger.add(size));
    ledger
}

/// The indexes of the job that starts next, and of its machine.
fn next(machines: &[Ledger], waiting: &[Amount], minutes: u64) -> Option<(u8, u8)> {
    let waiters = (0..).zip(waiting).map(|(job, &needs)| {
        let host = |(at, ledger)| Host { address: Address([at; 32]), ledger, needs, load: 0.0 };
        let hosts = (0..).zip(machines).map(host).collect();
        Waiter { job: JobId([job; 32]), waited: Duration::from_secs(60 * minutes), hosts }
    });
    first_to_fit(waiters).map(|(job, host)| (job.0[0], host.0[0]))
}

#[test]
fn a_wait_for_a_gpu_idles_no_core() {
    let busy = machine(amount(32, 2), &[amount(8, 1), amount(8, 1)]);
    assert_eq!(next(&[busy], &[amount(8, 1), amount(16, 0)], 0), Some((1, 0)));
}

#[test]
fn small_jobs_fill_the_gap_beside_a_job_that_must_end_anyway() {
    let busy = machine(amount(32, 0), &[[amount(24, 0)].as_slice(), &[amount(1, 0); 7]].concat());
    assert_eq!(next(&[busy], &[amount(16, 0), amount(1, 0)], 0), Some((1, 0)));
}

#[test]
fn a_large_job_has_room_kept_on_more_machines_the_longer_it_waits() {
    let pool = vec![machine(amount(4, 0), &[amount(1, 0); 3]); 3];
    let chosen = [0, 1, 3].map(|minutes| next(&pool, &[amount(4, 0), amount(1, 0)], minutes));
    assert_eq!(chosen, [Some((1, 1)), Some((1, 2)), None]);
}

#[test]
fn jobs_that_overtake_and_never_end_do_not_delay_the_first() {
    let (mut rng, mut overtakers) = (Rng::seeded(1), 0);
    let total = Amount { cpus: 32, memory_bytes: 32, gpus: 4 };
    let mut any = |most: u64| {
        let [cpus, memory_bytes, gpus] = [most, most, 3].map(|it| rng.u64() % it);
        Amount { cpus: cpus + 1, memory_bytes, gpus }
    };
    for _ in 0..5000 {
        let (first, mut alone, mut running) = (any(32), Ledger::new(total), Vec::new());
        for size in [4, 16, 2, 8, 24, 4, 8, 2].map(&mut any) {
            if size.fits_in(alone.free()) {
                alone.add(size);
                running.insert(any(32).cpus as usize % (running.len() + 1), size);
            }
        }
        let mut shared = [alone.clone()];
        while !first.fits_in(alone.free()) {
            for later in [2, 4, 8, 2].map(&mut any) {
                if next(&shared, &[first, later], 0).is_some() {
                    shared[0].add(later);
                    overtakers += 1;
                }
                assert!(shared[0].used().fits_in(total));
            }
            let ended = running.pop().unwrap();
            [&mut alone, &mut shared[0]].into_iter().for_each(|it| it.remove(ended));
        }
        assert_eq!(next(&shared, &[first], 0), Some((0, 0)));
    }
    assert!(overtakers > 500, "{overtakers}");
}
