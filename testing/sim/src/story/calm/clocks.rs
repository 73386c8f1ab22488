//! What people do when a worker says that it waits because of a clock.

use crate::{
    story::Story,
    world::{CLIENTS, COPIES, Who},
};
use sealrun_client::core::Hint;
use sealrun_protocol::{job::Request, message::ClientMessage};
use sealrun_worker::machine::Command;

impl Story {
    /// Either way must do by itself: the clocks are put right, or the owner confirms the time.
    pub(in crate::story) fn end_a_dispute_of_clocks(&mut self) {
        let members = Vec::from_iter(self.world.installed().filter(|&copy| copy >= COPIES));
        [self.only_copy()].into_iter().chain(members).for_each(|copy| self.end_a_dispute_at(copy));
    }

    fn end_a_dispute_at(&mut self, copy: usize) {
        let world = &mut self.world;
        if world.status(copy).is_none_or(|it| it.disputed_ms == 0) {
            return;
        }
        let clocks = Vec::from_iter((0..world.nodes.len()).map(Who::Node).chain([Who::Copy(copy)]));
        if clocks.iter().all(|&who| world[who].skew_ms == 0) {
            return;
        }
        if world.dice.percent(50) {
            world.report.count("owner: put the clocks right");
            clocks.into_iter().for_each(|who| world[who].skew_ms = 0);
        } else {
            world.report.count("owner: confirmed the time");
            world.command(copy, Command::ConfirmTime);
        }
    }

    /// As the client advises. Unless a clock has been wrong, it must hold back no request for its deadline.
    fn cancel_misdated_requests(&mut self) {
        let world = &mut self.world;
        let was_wrong = world.report.counts.contains_key("fault: clock skew or jump");
        for client in (0..CLIENTS).filter(|_| was_wrong) {
            let now = world.clock(Who::Client(client));
            let Some(book) = world.clients[client].book() else { continue };
            let is_misdated =
                |job: &_| book.job(*job).and_then(|it| book.is_misdated(it, now)) == Some(true);
            let made = world.clients[client].requests.iter().map(Request::id);
            for job in Vec::from_iter(made.filter(is_misdated)) {
                world.report.count("user: cancelled a request that a wrong clock had dated");
                world.cancel(client, job);
            }
        }
    }

    /// A job that may have been accepted late waits for its user's word.
    pub(in crate::story) fn release_late_jobs(&mut self) {
        self.cancel_misdated_requests();
        let (worker, world) = (self.world.worker.address(), &mut self.world);
        for client in 0..CLIENTS {
            let Some(book) = world.clients[client].book() else { continue };
            let Some(grant) = book.worker(worker).and_then(|it| it.card.as_ref()?.grant) else {
                continue;
            };
            let is_held = |job: &_| {
                book.job(*job).is_some_and(|it| it.is_open() && it.hint == Some(Hint::Suspended))
            };
            let made = world.clients[client].requests.iter().map(Request::id);
            for job in Vec::from_iter(made.filter(is_held)) {
                world.report.count("user: released a job that may have come late");
                world.query(client, ClientMessage::Release(job, grant, Some(Vec::new())));
            }
        }
    }
}
