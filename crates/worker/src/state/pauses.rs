//! While a pause lasts, across restarts too, the jobs that it covers are accepted and none starts.

use minicbor::{Decode, Encode};
use sealrun_journal::{Gap, Loss};
use sealrun_protocol::JobId;

#[derive(Clone, Debug, Default, Encode, Decode)]
#[cbor(transparent)]
pub struct Pauses(#[n(0)] Vec<Pause>);

#[derive(Clone, Debug, Encode, Decode)]
pub struct Pause {
    /// Random, so that an order to end one pause can never end another.
    #[n(0)]
    pub id: String,
    /// `None` for the whole worker.
    #[n(1)]
    pub task: Option<String>,
    /// The interrupted job that caused it.
    #[n(2)]
    pub job: Option<JobId>,
    #[n(3)]
    pub since_ms: u64,
    /// The journal may have lost entries, so it covers every job that those could concern.
    #[n(4)]
    pub after_gap: Option<Gap>,
    /// What caused that gap, if it was only the loss of mirrors' disks.
    #[n(5)]
    pub loss: Option<Loss>,
    /// The worker has left the fleet that knew this task's keys. Never `Some(false)`.
    #[n(6)]
    pub left_fleet: Option<bool>,
    /// See [`sealrun_journal::Journal::is_gap_grave`]. Otherwise it holds only jobs with keys.
    #[n(7)]
    pub is_grave: Option<bool>,
    /// A restart has undone a command that stopped work. Never `Some(false)`.
    #[n(8)]
    pub is_for_unsaved: Option<bool>,
}

impl Pause {
    pub fn is_after_gap(&self) -> bool {
        self.after_gap.is_some()
    }

    /// A disk that may be old may lack a revocation, so even a new request may be forbidden.
    pub fn holds_new_work(&self) -> bool {
        self.is_grave == Some(true) && self.after_gap >= Some(Gap::Own)
    }
}

impl Pauses {
    pub fn iter(&self) -> impl Iterator<Item = &Pause> {
        self.0.iter()
    }

    pub fn of_worker(&self) -> Option<&Pause> {
        self.iter().find(|pause| pause.task.is_none() && !pause.is_after_gap())
    }

    pub fn covering(&self, task: &str) -> Option<&Pause> {
        self.of_worker().or(self.iter().find(|pause| pause.task.as_deref() == Some(task)))
    }

    pub fn after_gap(&self) -> Option<&Pause> {
        self.iter().find(|pause| pause.is_after_gap())
    }

    /// Whoever looked into an earlier pause of the same scope has not seen this one's cause, so
    /// that pause's ID ends with it. Nor need they know of an unsaved command, so that cause stays.
    pub fn with(&self, new: Pause) -> Self {
        let is_replaced =
            |pause: &Pause| pause.task == new.task && pause.is_after_gap() == new.is_after_gap();
        let inherited = self.iter().find(|it| is_replaced(it)).and_then(|it| it.is_for_unsaved);
        let mut others = self.without(is_replaced);
        others.0.push(Pause { is_for_unsaved: new.is_for_unsaved.or(inherited), ..new });
        others
    }

    pub fn without(&self, ends: impl Fn(&Pause) -> bool) -> Self {
        Self(self.iter().filter(|pause| !ends(pause)).cloned().collect())
    }
}
