//! Runs many seeds, or shows one.

use clap::Parser;
use sealrun_sim::{Report, run, trace};
use std::{
    process::ExitCode,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::Instant,
};

/// Runs sealrun through simulated faults. Exits with 1 if any seed breaks a promise.
#[derive(Parser)]
struct Args {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// From each seed to the next. Those that end in 8 run under a small quota.
    #[arg(long, default_value_t = 1)]
    step: u64,
    #[arg(long, default_value_t = 2)]
    threads: usize,
    /// Starts no more seeds after this many have failed.
    #[arg(long, default_value_t = 10)]
    max_failures: u64,
    /// Runs only this seed, and prints all that happens. RUST_LOG=trace adds every message.
    #[arg(long, value_name = "SEED")]
    trace: Option<u64>,
}

fn main() -> ExitCode {
    let mut args = Args::parse();
    if let Some(seed) = args.trace {
        (args.from, args.seeds) = (seed, 1);
        trace(&std::env::var("RUST_LOG").unwrap_or("debug".into()));
    }
    let (start, next, failures) = (Instant::now(), AtomicU64::new(0), AtomicU64::new(0));
    let total = Mutex::new((0, Report::default()));
    let work = || {
        while failures.load(Ordering::SeqCst) < args.max_failures
            && let index = next.fetch_add(1, Ordering::SeqCst)
            && index < args.seeds
        {
            let seed = args.from.wrapping_add(index * args.step);
            match run(seed) {
                Ok(report) => {
                    let mut total = total.lock().expect("no holder panics");
                    total.0 += 1;
                    total.1.add(&report);
                }
                Err(violation) => {
                    println!("seed {seed}: {violation}");
                    failures.fetch_add(1, Ordering::SeqCst);
                }
            }
        }
    };
    thread::scope(|scope| (0..args.threads.max(1)).for_each(|_| _ = scope.spawn(work)));
    let ((passed, report), failures) =
        (total.into_inner().expect("no holder panics"), failures.into_inner());
    report.counts.iter().for_each(|(name, count)| println!("{count:>12}  {name}"));
    println!("{passed} seeds passed and {failures} failed in {:.1?}", start.elapsed());
    ExitCode::from(u8::from(failures > 0))
}
