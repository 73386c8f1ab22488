//! Counts how often [a key has left](sealrun_protocol::key_move) since its job ended unstarted.

use super::{
    keys::{KeyUse, Spent},
    work::Work,
};
use crate::{
    machine::{Result, Worker, commits::Step, sessions::Caller},
    state::record::{Record, SpentKey},
};
use sealrun_protocol::{
    key_move::{Question, Standing},
    message::WorkerMessage,
};
use sealrun_storage::Disk;

impl<D: Disk> Worker<D> {
    pub(in crate::machine) fn answer_move(&mut self, caller: Caller, question: Question) -> Result {
        // A replacement may have run in the gap.
        let grant =
            self.state.grant_of(caller.user).filter(|_| !self.may_have_lost_keys()).cloned();
        let spent = grant.map(|it| self.spent(&it, &question.key, None, None)).transpose()?;
        let standing = match spent {
            None => Standing::Withheld,
            Some(None | Some(Spent::Held(..))) => Standing::Unused,
            Some(Some(Spent::Own(used))) => match self.summary_of(&used)?.and_then(|it| it.started)
            {
                Some(false) if !question.is_leaving => Standing::Unstarted(used.job, used.moves),
                // The client asks again.
                Some(false) if !self.can_record() => return Ok(()),
                Some(false) => {
                    let (job, moves) = (used.job, used.moves.saturating_add(1));
                    self.record(moved(*used, moves))?;
                    Standing::Unstarted(job, moves)
                }
                _ => Standing::Taken(used.job),
            },
        };
        self.after_commit(Step::Reply(caller.session, WorkerMessage::Move(question, standing)));
        Ok(())
    }
}

fn moved(used: KeyUse, moves: u32) -> Record {
    match used.work {
        Work::Whole(..) => Record::Moved(used.job, moves),
        Work::Digests(spent) => Record::SpentKey(SpentKey { moves: Some(moves), ..*spent }),
    }
}
