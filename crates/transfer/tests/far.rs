//! A 2 GiB download over long and lossy lines, in virtual time.

use bytes::Bytes;
use sealrun_protocol::{
    Address, BlobId, Envelope, Identity, Rng, codec,
    limits::PIECE_BYTES,
    route::{LinkCommand, Route},
};
use sealrun_transfer::{
    download::{Arrival, Download, Shared},
    pieces::pieces,
    wire::{Message, Spans},
};
use std::{collections::BTreeMap, time::Duration};

const COUNT: u32 = 16_384;

#[derive(Clone, Copy, Debug)]
struct Line {
    trip: Duration,
    megabytes_per_second: u32,
    loss_percent: u64,
    /// Every minute the line stalls for this long, as TCP does after a loss.
    stall: Duration,
}

/// Returns the time, and the pieces that came more than once.
fn download(line: Line, seed: u64) -> (Duration, u32) {
    let (mut rng, mut now) = (Rng::seeded(seed), Duration::from_secs(1));
    let (user, len) = (Identity::generate(&mut rng), u64::from(COUNT) * PIECE_BYTES as u64);
    let mut download = Download::new(&user, Address([9; 32]), BlobId::default(), len, 1);
    (0..4).for_each(|at| download.add_source(Address([at; 32]), at == 3, now));
    download.want(pieces(0..COUNT), Vec::new());
    let (mut shared, mut pipe, mut free_at) = (Shared::new(rng.fork()), BTreeMap::new(), now);
    let piece_time = Duration::from_micros(PIECE_BYTES as u64) / line.megabytes_per_second;
    while !download.is_done() {
        for command in download.poll_commands(&mut shared, now) {
            let pull = pull_in(command);
            let asked = pull.pieces.pieces().into_iter().flatten();
            let piece =
                |index| (Arrival::Piece(pull.ticket, index, Bytes::from_static(b"x")), piece_time);
            let mut answers = Vec::from_iter(asked.map(piece));
            if answers.is_empty() {
                let has = Arrival::Has(pull.ticket, Spans::of(&pieces(0..COUNT)));
                answers.push((has, Duration::from_micros(1)));
            }
            if rng.below(100) < line.loss_percent {
                continue;
            }
            for (answer, time) in answers {
                free_at = free_at.max(now + line.trip) + time;
                let period = Duration::from_secs(free_at.as_secs() / 60 * 60);
                free_at = free_at.max(period + line.stall);
                if rng.below(100) >= line.loss_percent {
                    pipe.insert(free_at, answer);
                }
            }
        }
        let next = pipe.keys().next().copied().into_iter().chain(download.poll_timeout(now)).min();
        assert!(next > Some(now) && now < Duration::from_secs(3600), "stuck at {now:?}");
        now = next.unwrap();
        if let Some(arrival) = pipe.remove(&now) {
            download.handle(arrival, &mut shared, now);
        }
        while let Some(batch) = download.poll_batch() {
            download.handle_stored(batch, &[], now);
        }
    }
    let late = pipe.values().filter(|it| matches!(it, Arrival::Piece(..))).count();
    (now, download.received as u32 + late as u32 - COUNT)
}

fn pull_in(command: LinkCommand) -> sealrun_transfer::wire::Pull {
    let LinkCommand::Send(datagram) = command else { panic!("not a datagram") };
    let [(Route::Service { .. }, head)] = &datagram.to[..] else { panic!("not for one source") };
    let Ok(Envelope::Bulk(bytes)) = Envelope::decode(head) else { panic!("not for the bulk lane") };
    let Ok(Message::Pull(pull)) = codec::decode(&bytes) else { panic!("not a pull") };
    pull
}

#[test]
fn delay_is_not_taken_for_loss() {
    let mut repeats = Vec::new();
    for trip_ms in [40, 500, 2000] {
        for (megabytes_per_second, stall) in [(500, 0), (500, 10), (20, 10)] {
            let trip = Duration::from_millis(trip_ms);
            let line = Line {
                trip,
                megabytes_per_second,
                loss_percent: 1,
                stall: Duration::from_secs(stall),
            };
            let (time, twice) = download(line, trip_ms);
            println!("{line:?}: {time:.1?}, {twice} twice");
            repeats.push(twice);
        }
    }
    assert!(repeats.iter().all(|&twice| twice == 0), "{repeats:?}");
}
