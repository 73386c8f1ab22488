//! Suggests that a client move to the node of the worker that it sends most to.

use super::{ConnectionId, Router};
use sealrun_link::frame::Frame;
use sealrun_protocol::{Now, route::Route};

/// A move costs a login and a resend, so it must save several parcels their trunk.
const LEAD: u32 = 8;

/// Boyer and Moore's majority vote.
#[derive(Default)]
pub struct Vote {
    node: u64,
    lead: u32,
}

impl Router {
    pub(super) fn steer(&mut self, id: ConnectionId, to: Route, now: Now) {
        let Route::Service { address, lane } = to else { return };
        let Some(node) = self.services.best((address, lane)).map(|it| it.node) else { return };
        let Some(guest) = self.guest(id).filter(|guest| !guest.is_watchful()) else { return };
        match &mut guest.vote {
            Vote { lead: LEAD, .. } => return,
            vote if vote.lead == 0 || vote.node == node => {
                (vote.node, vote.lead) = (node, vote.lead + 1)
            }
            vote => vote.lead -= 1,
        }
        if guest.vote.lead == LEAD
            && let Some((seat, _)) = self.seats.all.iter().find(|(_, it)| it.node == Some(node))
        {
            self.hint(id, Frame::Steer(seat.clone()), now);
        }
    }
}
