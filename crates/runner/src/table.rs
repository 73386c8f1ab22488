//! Where the table of claims lies: in memory that outlasts a runner and all its shims.
//!
//! Only a witness that cannot go back with the disk may say that a job never started. A System V
//! segment is no file, so no backup has it and no task's `rm` or `truncate` reaches it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use crate::claims::{Claims, MAX_CELLS};
use crate::folders::Folders;
use crate::os::Segment;
use crate::slot::Slot;
use crate::{ShimId, SupervisorId};

/// The last holds the supervisor's ID. A later release reads the table, so another layout needs
/// another size.
pub const WORDS: usize = Claims::words_for(MAX_CELLS) + 1;

pub fn create(supervisor: SupervisorId) -> io::Result<Segment> {
    let segment = Segment::create(key(supervisor), WORDS)?;
    let words = segment.open().inspect_err(|_| segment.remove())?;
    words.as_ref()[WORDS - 1].store(supervisor.0, SeqCst);
    Ok(segment)
}

/// Writes down what that supervisor's shims would have, if all were killed first.
pub fn hand_over(folders: &Folders, supervisor: SupervisorId) {
    let Some(segment) = Segment::find(key(supervisor), WORDS).filter(Segment::is_unused) else {
        return;
    };
    let Some(claims) = open(segment, supervisor) else { return };
    let id = ShimId { supervisor, slot: u16::MAX };
    for draft in Slot::new(id, claims).detach(None) {
        let path = folders.handover(&draft.name);
        if let Some(handover) = draft.vouch(&mut folders.clone()).filter(|_| !path.exists())
            && let Err(error) = handover.write(&path, id.slot)
        {
            tracing::warn!(%error, "cannot note which jobs never started, so they are interrupted");
        }
    }
    segment.remove();
}

/// As the end of the machine does.
pub fn forget(supervisor: SupervisorId) {
    let found = Segment::find(key(supervisor), WORDS);
    found.filter(|&it| open(it, supervisor).is_some()).into_iter().for_each(Segment::remove);
}

fn open(segment: Segment, supervisor: SupervisorId) -> Option<Claims> {
    let words = segment.open().ok()?;
    let is_its = words.as_ref()[WORDS - 1].load(SeqCst) == supervisor.0;
    is_its.then(|| Claims::new(Arc::new(words)))
}

/// Never zero, which names no segment.
fn key(supervisor: SupervisorId) -> i32 {
    supervisor.0 as i32 | 1
}
