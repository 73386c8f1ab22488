//! What shims write down for the next worker once theirs is gone.
//!
//! That worker may be of a later version, so these files are a stored format, and so are
//! [`Finished`] and its parts: `VERSION | CBOR | BLAKE3 of both`. Each is written once, whole and
//! synced. What it says stays true for ever, so a copy of the folder may use it too. A file that is
//! missing or damaged leaves its jobs interrupted.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use minicbor::{Decode, Encode};
use sealrun_protocol::{Hash, JobId};

use crate::{Finished, SupervisorId, folders, wire};

const VERSION: u8 = 1;

#[derive(Debug, Clone, PartialEq, Encode, Decode)]
pub struct Handover {
    #[n(0)]
    pub supervisor: SupervisorId,
    /// Each job that it may have spawned and whose outcome was not committed, with its slot. It
    /// was sealed first, so it never spawns another.
    #[n(1)]
    pub claims: Option<Vec<(JobId, u16)>>,
    #[n(2)]
    pub exits: Vec<Exit>,
    /// The one job that this slot's shim still had, beside those exits.
    #[n(3)]
    pub running: Option<(u16, JobId)>,
}

#[derive(Debug, Clone, PartialEq, Encode, Decode)]
pub struct Exit {
    #[n(0)]
    pub finished: Finished,
    /// Of the job's folder, which was synced before this was written.
    #[n(1)]
    pub fingerprint: Option<Hash>,
}

impl Handover {
    pub(crate) fn write(&self, path: &Path, slot: u16) -> io::Result<()> {
        let dir = path.parent().unwrap_or(path);
        folders::make_dir(dir)?;
        let draft = path.with_added_extension(format!("draft-{slot}"));
        let mut file = folders::open_private(&draft)?;
        file.write_all(&self.to_bytes()?)?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        [dir, &dir.join("..")].iter().try_for_each(|dir| File::open(dir)?.sync_all())
    }

    pub fn is_draft(name: &str) -> bool {
        name.contains(".draft-")
    }

    /// `None` if it is damaged, or of a version that this one does not know.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (body, sum) = bytes.split_last_chunk()?;
        let [VERSION, cbor @ ..] = body else { return None };
        wire::decode(cbor).ok().filter(|_| Hash::of(body).0 == *sum)
    }

    fn to_bytes(&self) -> io::Result<Vec<u8>> {
        let body = [vec![VERSION], wire::encode(self)?].concat();
        Ok([&body[..], &Hash::of(&body).0].concat())
    }
}

#[test]
fn the_first_version_stays_readable_and_any_damage_shows() {
    let (job, supervisor) = (JobId([7; 32]), SupervisorId(9));
    let output = crate::Output::Memory { stdout: b"out".into(), stderr: Vec::new() };
    let finished = Finished { output, ..Finished::unstarted(job, crate::End::Exited(3)) };
    let exits = vec![Exit { finished, fingerprint: Some(Hash([8; 32])) }];
    let handover =
        Handover { supervisor, claims: Some(vec![(job, 2)]), exits, running: Some((2, job)) };
    let stored = include_bytes!("../tests/handover-1.bin");
    assert_eq!(Handover::from_bytes(stored), Some(handover));
    for index in 0..stored.len() {
        let mut damaged = *stored;
        damaged[index] ^= 1;
        assert_eq!(
            (Handover::from_bytes(&damaged), Handover::from_bytes(&stored[..index])),
            (None, None)
        );
    }
}
