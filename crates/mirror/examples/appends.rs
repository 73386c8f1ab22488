//! Measures a mirror on a real disk, with no network.
//!
//! `cargo run --release -p sealrun-mirror --example appends -- DIR WORKERS MIN_KIB MAX_KIB SECONDS`
//! Each worker keeps one append in flight; a lone worker pauses 2 ms between them.

use bytes::Bytes;
use sealrun_link::{FarEnd, Link};
use sealrun_mirror::{Config, Host};
use sealrun_protocol::{
    Envelope, Identity, Rng,
    mirror::{Answer, Ballot, Entry, MirrorCall, MirrorReply, Position, ToMirror},
    route::{Delivery, LinkCommand, LinkEvent, Route},
    session::{DataDigest, Initiator},
};
use std::{
    error::Error,
    fs,
    future::poll_fn,
    time::{Duration, Instant},
};

struct Worker {
    session: Initiator,
    last: Position,
    sent_at: Instant,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let mut args = std::env::args().skip(1);
    let dir = tempfile::tempdir_in(args.next().ok_or("give a folder")?)?;
    let numbers = args.map(|arg| arg.parse()).collect::<Result<Vec<u64>, _>>()?;
    let [count, min_kib, max_kib, seconds] = numbers[..] else {
        return Err("give four numbers".into());
    };
    let host = Host::open(Config::new(dir.path()))?;
    let (keys, mut rng) = (host.identity().public().clone(), Rng::seeded(1));
    let ((control, relay), (bulk, _bulk_relay)) = (Link::pair(), Link::pair());
    let serving = tokio::spawn(host.serve(control, bulk));
    let mut workers = Vec::new();
    for _ in 0..count {
        let session = Initiator::new(&Identity::generate(&mut rng), &keys, &mut rng)?;
        workers.push(Worker { session, last: Position::default(), sent_at: Instant::now() });
    }

    let (start, mut bytes, mut waits) = (Instant::now(), 0, Vec::new());
    let mut idle: Vec<_> = (0..workers.len()).collect();
    while start.elapsed().as_secs() < seconds {
        for index in idle.drain(..) {
            let size = min_kib * 1024 + rng.below((max_kib - min_kib) * 1024);
            workers[index].append(index, size.max(200) as usize, &relay, &mut rng).await;
            bytes += size;
        }
        let Some(LinkCommand::Send(datagram)) = relay.command().await else {
            return Err("it stopped".into());
        };
        let (Route::Back { connection, .. }, head) = &datagram.to[0] else { continue };
        let Envelope::Reply(sealed) = Envelope::decode(head)? else { continue };
        let worker = &mut workers[*connection as usize];
        let reply: MirrorReply = worker.session.open(sealed, DataDigest::NONE)?;
        assert_eq!(reply.answer, Answer::Appended(worker.last));
        waits.push(worker.sent_at.elapsed());
        idle.push(*connection as usize);
        if count == 1 {
            std::thread::sleep(Duration::from_millis(2));
        }
    }
    let (elapsed, cpu) = (start.elapsed().as_secs_f64(), mirror_cpu()?.as_secs_f64());
    waits.sort();
    let (p50, p99) = (waits[waits.len() / 2], waits[waits.len() * 99 / 100]);
    let (rate, appends) = (bytes as f64 / 1e6 / elapsed, waits.len() as f64 / elapsed);
    println!(
        "{rate:.0} MB/s, {appends:.0} appends/s, p50 {p50:.2?}, p99 {p99:.2?}, {:.2} cores",
        cpu / elapsed
    );

    serving.abort();
    tokio::time::sleep(Duration::from_secs(1)).await;
    let start = Instant::now();
    let stats = Host::open(Config::new(dir.path()))?.handle().stats();
    println!(
        "reopened {} entries, {} MB, in {:.2?}",
        stats.entries,
        stats.disk_bytes / 1_000_000,
        start.elapsed()
    );
    Ok(())
}

impl Worker {
    async fn append(&mut self, index: usize, size: usize, relay: &FarEnd, rng: &mut Rng) {
        let mut data = Entry::header(1, self.last.seq + 1, self.last.link, size);
        data.resize(Entry::HEADER_BYTES + size, 0x5a);
        self.last = Entry::parse(&data).expect("just made").0.position();
        let call = ToMirror::Append {
            ballot: Ballot { term: 1, candidate: 1 },
            restart: false,
            frees: false,
            backed_from: None,
        };
        let head = self.session.seal(&MirrorCall(self.last.seq, call), DataDigest::of(&data), rng);
        let from = Route::Back { node: 0, connection: index as u64 };
        self.sent_at = Instant::now();
        poll_fn(|cx| relay.poll_room(cx)).await;
        relay.emit(LinkEvent::Delivery(Delivery { from, head, data: Bytes::from(data) }));
    }
}

/// The time that the mirror's two threads have spent on a processor. Linux only.
fn mirror_cpu() -> Result<Duration, Box<dyn Error>> {
    let mut total = Duration::ZERO;
    for task in fs::read_dir("/proc/self/task")? {
        let task = task?.path();
        let read = |name| fs::read_to_string(task.join(name));
        if matches!(read("comm")?.trim(), "mirror" | "sync") {
            total +=
                Duration::from_nanos(read("schedstat")?.split(' ').next().unwrap_or("").parse()?);
        }
    }
    Ok(total)
}
