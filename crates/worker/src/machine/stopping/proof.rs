//! Fresh proof that the mirrors have every result, so that the worker's folder can go.
//!
//! What they said before the order to stop counts for nothing, since a disk may have been lost
//! meanwhile. They read all their copies again. Then they commit one more entry, which shows that a
//! quorum has the journal, and that no other copy of the worker has taken over.

use sealrun_protocol::Address;

pub struct StopProof {
    stage: Stage,
    /// Tells this recount's answer from an earlier one's.
    round: u64,
    /// Whose word it rests on.
    members: Vec<Address>,
    /// Those whose small results count, since they have read them.
    pub reread_by: Vec<Address>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Storing,
    Recounting,
    Recounted,
    /// An entry after this one.
    Committing(u64),
    Proved,
}

/// How the worker stands.
pub struct Facts {
    /// No job is running, and no result is on its way into the journal.
    pub is_quiet: bool,
    /// One awaits its commit. Only after that can a recount ask for its result's spare copy.
    pub has_outcome: bool,
    pub members: Vec<Address>,
    pub last_entry: u64,
    pub committed: u64,
}

pub enum Request {
    /// Answered by [`StopProof::handle_recounted`].
    Recount(u64),
    Commit,
}

/// What is not known to be on the mirrors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unproved {
    #[error("the latest results")]
    NewResults,
    #[error("every large result and input")]
    Blobs,
    #[error("the journal, which holds the small results")]
    Journal,
    #[error("the move that `worker mirrors` asked for, so the old mirrors are still needed")]
    Move,
}

impl StopProof {
    /// It takes nothing from an earlier proof.
    pub fn after(earlier: Option<Self>) -> Self {
        let round = earlier.map_or(0, |it| it.round);
        Self { stage: Stage::Storing, round, members: Vec::new(), reread_by: Vec::new() }
    }

    pub fn handle_recounted(&mut self, round: u64) {
        if self.stage == Stage::Recounting && round == self.round {
            self.stage = Stage::Recounted;
        }
    }

    pub fn advance(&mut self, facts: Facts) -> Option<Request> {
        if !facts.is_quiet || facts.members != self.members {
            (self.stage, self.members) = (Stage::Storing, facts.members);
        }
        match self.stage {
            Stage::Storing if facts.is_quiet && !facts.has_outcome => {
                (self.stage, self.round) = (Stage::Recounting, self.round + 1);
                return Some(Request::Recount(self.round));
            }
            Stage::Recounted => {
                self.stage = Stage::Committing(facts.last_entry);
                return Some(Request::Commit);
            }
            Stage::Committing(before) if facts.committed > before => self.stage = Stage::Proved,
            _ => {}
        }
        None
    }

    pub fn verdict(&self) -> Result<(), Unproved> {
        match self.stage {
            Stage::Storing => Err(Unproved::NewResults),
            Stage::Recounting => Err(Unproved::Blobs),
            Stage::Recounted | Stage::Committing(_) => Err(Unproved::Journal),
            Stage::Proved => Ok(()),
        }
    }
}
