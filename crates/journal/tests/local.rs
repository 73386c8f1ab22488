use sealrun_disk::{Disk, RealDisk};
use sealrun_journal::{Journal, Phase, Settings};
use sealrun_protocol::{Identity, Now, Rng};
use std::sync::{Arc, mpsc};

#[test]
fn entries_survive_reopening_and_trimming() {
    let dir = tempfile::tempdir().unwrap();
    let identity = Arc::new(Identity::generate(&mut Rng::seeded(1)));
    let now = Now::default();
    for round in 0..4u8 {
        let (notify, synced) = mpsc::channel();
        let disk = RealDisk::open(dir.path(), move || _ = notify.send(())).unwrap();
        assert!(disk.list().unwrap().len() <= 4);
        let mut journal =
            Journal::open(disk, identity.clone(), Settings::default(), Rng::system(), now).unwrap();
        let commit = |journal: &mut Journal<_>| {
            while journal.committed() < journal.last_seq() {
                synced.recv().unwrap();
                journal.handle_synced(now).unwrap();
            }
        };
        commit(&mut journal);
        assert_eq!(journal.phase(), Phase::Leading);
        let mut payloads = Vec::new();
        journal.replay(|_, payload| payloads.extend_from_slice(payload)).unwrap();
        assert_eq!(payloads, Vec::from_iter(round.checked_sub(1)));
        let seq = journal.append(&[round]).unwrap();
        journal.trim(seq).unwrap();
        commit(&mut journal);
        assert_eq!((journal.first_seq(), journal.read(seq).unwrap()), (seq, Some(vec![round])));
    }
}
