//! Runs the core's side of the bulk lane, which it needs only to leave large inputs.

use super::Shared;
use crate::core::Core;
use sealrun_link::LinkEvent;
use sealrun_protocol::{Now, job::Blob};
use sealrun_transfer::replicator::{Outgoing, dispatch};
use std::{
    task::{Context, Poll},
    time::Duration,
};
use tokio::sync::mpsc;

#[derive(Default)]
pub(super) struct BulkLane(Option<(mpsc::Receiver<LinkEvent>, mpsc::UnboundedSender<Outgoing>)>);

impl BulkLane {
    pub fn receive(&mut self, cx: &mut Context<'_>, core: &mut Core, now: Now) {
        let Some((events, _)) = &mut self.0 else { return };
        while let Poll::Ready(Some(event)) = events.poll_recv(cx) {
            core.handle_bulk(&event, now);
        }
    }

    /// Returns when to call it again.
    pub fn send(
        &mut self,
        cx: &mut Context<'_>,
        shared: &Shared,
        core: &mut Core,
        now: Now,
    ) -> Option<Duration> {
        if self.0.is_none() && core.is_leaving_inputs() {
            let (exchange, (sender, queue)) =
                (shared.transfers.exchange(), mpsc::unbounded_channel());
            self.0 = Some((exchange.listen(), sender));
            tokio::spawn(dispatch(queue, exchange.link().clone()));
            cx.waker().wake_by_ref();
        }
        let (_, sender) = self.0.as_ref()?;
        let open = |blob: &Blob| {
            Some(shared.transfers.spool(blob, &shared.home.spool(blob.id)).ok()? as _)
        };
        while let Some(outgoing) = core.poll_bulk(open, now) {
            let _ = sender.send(outgoing);
        }
        core.poll_bulk_timeout()
    }
}
