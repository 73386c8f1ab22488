use crate::rig::{Chain, Rig, append, ballot, small};
use proptest::{prelude::*, sample::Index, test_runner::RngSeed};
use sealrun_mirror::Error;
use sealrun_protocol::{
    Rng,
    mirror::{Answer, ToMirror},
};
use sealrun_storage::Disk;
use std::time::Duration;

/// What one worker has sent, and how much of it the mirror has confirmed.
#[derive(Default)]
struct Model {
    chain: Chain,
    confirmed: usize,
    trimmed: usize,
}

/// One worker never trims, so that its entries pin segments and have to be moved.
fn work(rig: &mut Rig, models: &mut [Model; 2], rng: &mut Rng, steps: u64) -> Result<(), Error> {
    for _ in 0..steps {
        let who = usize::from(rng.below(6) == 0);
        let model = &mut models[who];
        match rng.below(6) {
            0 => rig.pass(Duration::from_millis(rng.below(20_000)))?,
            1 if who == 0 && model.confirmed > 0 => {
                model.trimmed = model.confirmed;
                rig.try_call(0, ToMirror::Trim(ballot(1), model.chain.at(model.trimmed)), &[])?;
            }
            _ => {
                let bytes = 28 + rng.below([1500, 200][who]) as usize;
                model.chain = model.chain.clone().grown(1, 1 + rng.below(3) as usize, bytes);
                let data = model.chain.data(model.confirmed + 1, model.chain.0.len());
                model.confirmed =
                    rig.try_call(who, append(1, false), &data)?.0.state.last.seq as usize;
                assert_eq!(model.confirmed, model.chain.0.len());
            }
        }
    }
    Ok(())
}

fn check(rig: &mut Rig, models: &[Model; 2]) -> Result<(), Error> {
    for (who, model) in models.iter().enumerate() {
        let state = rig.state(who);
        let (first, last) = (state.first_seq as usize, state.last.seq as usize);
        assert!(last >= model.confirmed && first <= model.trimmed.max(1), "{state:?}");
        assert!(model.confirmed == 0 || state.ballot == ballot(1));
        assert_eq!(rig.read_all(who)?, model.chain.data(first.max(1), last));
    }
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn no_crash_loses_what_was_confirmed_or_passes_for_damage(seed: u64) {
        let (mut rig, mut rng, mut models) = (Rig::new(small()), Rng::seeded(seed), Default::default());
        let address = rig.mirror.identity().address();
        for _ in 0..6 {
            rig.disk.fail_after(rng.below(80));
            if rng.below(5) == 0 {
                rig.disk.fail_next_sync();
            }
            prop_assert!(matches!(work(&mut rig, &mut models, &mut rng, 1000), Err(Error::Io(_))));
            for attempt in 1.. {
                if rng.below(3) == 0 { rig.disk.kill(rng.u64()) } else { rig.disk.power_loss(rng.u64()) }
                rig.disk.fail_after(rng.below(20 * attempt));
                match rig.reopen() {
                    Err(Error::Io(_)) => {}
                    other => { other?; break; }
                }
            }
            rig.disk.fail_after(u64::MAX);
            prop_assert_eq!(rig.mirror.identity().address(), address);
            check(&mut rig, &models)?;
        }
    }

    #[test]
    fn damage_is_reported_or_harmless(seed: u64, steps in 1..60u64, file: Index, at: Index, kind in 0..4) {
        let (mut rig, mut models) = (Rig::new(small()), Default::default());
        work(&mut rig, &mut models, &mut Rng::seeded(seed), steps)?;
        let address = rig.mirror.identity().address();
        rig.disk.kill(0);
        let name = file.get(&rig.disk.list()?).clone();
        match kind {
            0 => drop(rig.disk.flip_bit(seed)),
            1 => rig.disk.edit(&name, |bytes| bytes.truncate(at.index(bytes.len()))),
            2 => rig.disk.remove(&name)?,
            _ => rig.disk.edit(&name, |bytes| {
                let sector = at.index(bytes.len()) / 512;
                bytes.chunks_mut(512).skip(sector).take(4).for_each(|sector| sector.fill(0));
            }),
        }
        match rig.reopen() {
            Ok(()) if rig.mirror.identity().address() != address => {}
            opened => {
                let result = opened.and_then(|()| check(&mut rig, &models));
                prop_assert!(matches!(result, Ok(()) | Err(Error::Damaged(_))), "{result:?}");
            }
        }
    }
}

#[test]
fn a_failed_sync_confirms_nothing() {
    let mut rig = Rig::new(small());
    rig.disk.fail_next_sync();
    assert!(matches!(rig.try_call(0, ToMirror::Vote(ballot(1)), &[]), Err(Error::Io(_))));
    assert_eq!(rig.mirror.poll_command(), None);
}

#[test]
fn damage_to_the_last_record_is_not_taken_for_a_torn_write() {
    let mut rig = Rig::new(small());
    rig.call(0, ToMirror::Vote(ballot(1)), &[]);
    rig.pass(Duration::from_secs(1)).unwrap();
    rig.disk.power_loss(0);
    rig.disk.edit("00000000.log", |bytes| bytes[50] ^= 1);
    assert!(matches!(rig.reopen(), Err(Error::Damaged(_))));
}

#[test]
fn damage_behind_the_checkpoint_is_found_unasked() {
    let (mut rig, chain) = (Rig::new(small()), Chain::default().grown(1, 40, 1000));
    rig.call(0, append(1, false), &chain.data(1, 40));
    rig.pass(Duration::from_secs(20)).unwrap();
    rig.disk.kill(0);
    rig.disk.edit("00000000.log", |bytes| bytes[2000] ^= 1);
    rig.reopen().unwrap();
    assert!(matches!(rig.pass(Duration::from_secs(20)), Err(Error::Damaged(_))));
}

/// This and the next take damage that a CRC-32 misses. Fuzzing found that each overflowed.
#[test]
fn an_entry_numbered_zero_under_a_good_checksum_is_damage() {
    let (mut rig, chain) = (Rig::new(small()), Chain::default().grown(1, 1, 100));
    rig.call(0, append(1, false), &chain.data(1, 1));
    rig.disk.kill(0);
    rig.disk.edit("00000000.log", |bytes| {
        let entry = bytes.windows(chain.0[0].len()).position(|at| at == chain.0[0]).unwrap();
        let (record, end) = (entry - 41, entry + chain.0[0].len());
        bytes[entry + 13..entry + 21].fill(0);
        let crc =
            crc32fast::hash(&[&(record as u64).to_be_bytes(), &bytes[record + 4..end]].concat());
        bytes[record..record + 4].copy_from_slice(&crc.to_be_bytes());
    });
    assert!(matches!(rig.reopen(), Err(Error::Damaged(_))));
}

#[test]
fn a_checkpoint_that_contradicts_itself_under_a_good_checksum_is_damage() {
    let (mut rig, chain) = (Rig::new(small()), Chain::default().grown(1, 12, 2000));
    rig.call(0, append(1, false), &chain.data(1, 12));
    rig.pass(Duration::from_secs(20)).unwrap();
    rig.disk.kill(0);
    let (sound, mut contradictions) = (rig.disk.copy(), 0);
    // The key, at the start, can be anything.
    for at in 36..rig.disk.read("checkpoint").unwrap().len() - 4 {
        rig.disk.restore(&sound);
        rig.disk.edit("checkpoint", |bytes| {
            let (body, crc) = bytes.split_last_chunk_mut().unwrap();
            body[at] = u8::from(body[at] == 0);
            *crc = crc32fast::hash(body).to_be_bytes();
        });
        // Dropping the log takes each entry's size off the totals.
        let retire = ToMirror::Retire(ballot(2), Vec::new(), 9);
        match rig.reopen().and_then(|()| rig.try_call(0, retire, &[])) {
            Ok(_) => {}
            Err(Error::Damaged(why)) => contradictions += usize::from(why.contains("contradicts")),
            Err(error) => panic!("byte {at}: {error}"),
        }
    }
    assert!(contradictions >= 12, "{contradictions}");
}

#[test]
fn an_earlier_checkpoint_is_raised_before_any_record_and_a_later_one_stops_the_mirror() {
    let (mut rig, chain) = (Rig::new(small()), Chain::default().grown(1, 2, 100));
    rig.call(0, append(1, false), &chain.data(1, 1));
    let version = |rig: &mut Rig| rig.disk.read("checkpoint").unwrap()[0];
    let set_version = |rig: &Rig, version| {
        rig.disk.kill(0);
        rig.disk.edit("checkpoint", |bytes| {
            let (body, crc) = bytes.split_last_chunk_mut().unwrap();
            body[0] = version;
            *crc = crc32fast::hash(body).to_be_bytes();
        });
    };
    set_version(&rig, 1);
    rig.disk.set_capacity(Some(0));
    rig.reopen().unwrap();
    assert_eq!(rig.call(0, ToMirror::Vote(ballot(2)), &[]), Answer::Full);
    assert_eq!((version(&mut rig), rig.read_all(0).unwrap()), (1, chain.data(1, 1)));
    rig.disk.set_capacity(None);
    rig.pass(Duration::from_secs(20)).unwrap();
    rig.state(0);
    assert_eq!(version(&mut rig), 8);
    assert_eq!(rig.call(0, append(1, false), &chain.data(2, 2)), Answer::Appended(chain.at(2)));

    set_version(&rig, 9);
    assert!(matches!(rig.reopen(), Err(Error::Version(9))));
}
