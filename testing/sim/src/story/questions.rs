//! Asking the worker something until it answers, whatever restarts meanwhile.

use super::Story;
use crate::{Promise, Violation, world::Who};
use sealrun_protocol::message::{ClientMessage, WorkerMessage};
use sealrun_worker::Command;
use serde_json::Value;

impl Story {
    pub(super) fn ask(
        &mut self,
        client: usize,
        question: &ClientMessage,
    ) -> Result<WorkerMessage, Violation> {
        self.world.abandon_queries(client);
        self.world.clients[client].answer = None;
        self.until("a question gets no answer", |Story { world, .. }| {
            let asker = &world.clients[client];
            if asker.answer.is_none() && !asker.has_queries() {
                world.query(client, question.clone());
            }
            Ok(world.clients[client].answer.is_some())
        })?;
        Ok(self.world.clients[client].answer.take().expect("it has come"))
    }

    /// A command on the worker's own machine, which must succeed.
    pub(super) fn order(&mut self, command: &Command) -> Result<Value, Violation> {
        let (copy, mut asked) = (self.only_copy(), 0);
        self.world.access.answer = None;
        self.until("a command gets no answer", |Story { world, .. }| {
            let process = world[Who::Copy(copy)].process;
            if world.access.answer.is_none() && std::mem::replace(&mut asked, process) != process {
                world.command_to_confirm(copy, command.clone());
            }
            Ok(world.access.answer.is_some())
        })?;
        let answer = self.world.access.answer.take().expect("it has come");
        answer.map_err(|what| Violation { promise: Promise::Progress, what })
    }
}

pub fn require(holds: bool, promise: Promise, what: impl Into<String>) -> Result<(), Violation> {
    if holds { Ok(()) } else { Err(Violation { promise, what: what.into() }) }
}
