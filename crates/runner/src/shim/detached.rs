//! A shim without its worker. It spawns nothing more, sees its task to the end, writes its
//! handover and exits.

use std::mem;
use std::os::fd::{AsFd, OwnedFd};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use sealrun_protocol::JobId;

use super::{Counter, Order, RETRY_AFTER, Shim};
use crate::folders::{self, Folders};
use crate::slot::Draft;
use crate::{Finished, os};

impl Shim<'_> {
    pub(super) fn is_detached(&self) -> bool {
        self.handing_over.get().is_some()
    }

    /// Hands over all that has happened so far, on a thread, since a task may still need minding.
    pub(super) fn detach(&self, running: Option<JobId>) {
        self.handing_over.get_or_init(|| {
            os::leave_log();
            let spawned = thread::Builder::new().spawn(self.first_handover(running));
            spawned.map_err(|_| self.first_handover(running)()).ok()
        });
    }

    /// `last` is the end of the job that it had when it was detached.
    pub(super) fn leave(mut self, last: Option<Finished>) {
        if self.has_unsaved_output() {
            self.lock.mark_only_saving();
        } else {
            self.lock.mark_unsaved(false);
        }
        self.detach(None);
        if let Some(last) = last {
            self.counter.take().into_iter().for_each(Counter::close);
            write(self.slot.last(last, &self.folders), self.folders.clone(), self.setup.slot);
        }
        let _ = mem::take(&mut self.handing_over).into_inner().flatten().map(JoinHandle::join);
        while self.has_unsaved_output() && self.look_for_end(true).is_none() {
            thread::sleep(RETRY_AFTER);
        }
    }

    /// `in_job` says whether the present job has output that only the shim holds.
    pub(super) fn show_unsaved(&self, in_job: bool) {
        self.lock.mark_unsaved(in_job || self.has_unsaved_output());
    }

    fn has_unsaved_output(&self) -> bool {
        self.keepers.borrow().iter().any(|it| !it.is_finished())
    }

    pub(super) fn look_for_order(&self, job: JobId, is_stuck: bool) -> Option<Order> {
        self.look_for_end(is_stuck).or(self.folders.stop(job).exists().then_some(Order::Cancel))
    }

    /// No task outlives its named parent or its worker's folder. One that was only moved may still
    /// be in use, so that counts only for a shim that `is_stuck` on its disk.
    fn look_for_end(&self, is_stuck: bool) -> Option<Order> {
        let has_ended = |it: &OwnedFd| os::wait_readable(&[it.as_fd()], Some(Duration::ZERO))[0];
        let is_over = self.lock.is_deleted()
            || self.named_parent.as_ref().is_some_and(has_ended)
            || is_stuck && !self.folders.name.exists();
        is_over.then_some(Order::Kill)
    }

    fn first_handover(&self, running: Option<JobId>) -> impl FnOnce() + Send + use<> {
        let (drafts, folders, slot) =
            (self.slot.detach(running), self.folders.clone(), self.setup.slot);
        move || drafts.into_iter().for_each(|draft| write(draft, folders.clone(), slot))
    }
}

/// Waits out a full or failing disk.
fn write(draft: Draft, mut folders: Folders, slot: u16) {
    let path = folders.handover(&draft.name);
    let Some(handover) = draft.vouch(&mut folders) else { return };
    // Any one shim's list of claims will do.
    while !(handover.claims.is_some() && path.exists())
        && handover.write(&path, slot).is_err_and(|error| !folders::is_lasting(&error))
        && folders.name.exists()
    {
        thread::sleep(RETRY_AFTER);
    }
}
