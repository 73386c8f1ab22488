//! Runs a [`Crossing`] on a second [`Link`], whose events join the first one's.

use crate::{
    FarEnd, Link, LinkConfig, crossing::Crossing, frame::Side, line::Credentials, uplink::Uplink,
};
use sealrun_protocol::{
    Now, Rng,
    route::{LinkCommand, LinkEvent},
};
use std::{
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

/// The second link has a bridge too, so three zones may all be cut from each other.
const MAX_SIDES: usize = 3;

#[derive(Default)]
pub struct Bridge {
    pub crossing: Crossing,
    link: Option<Link>,
}

impl Bridge {
    /// Returns when to call it again, unless `cx` is woken sooner.
    pub fn poll<S>(
        &mut self,
        cx: &mut Context<'_>,
        first: &Uplink<S>,
        far: &FarEnd,
        now: Now,
    ) -> Option<Duration> {
        while let Some(link) = &self.link
            && far.poll_room(cx).is_ready()
            && let Poll::Ready(event) = link.poll_recv(cx)
        {
            match event {
                LinkEvent::Up => {
                    self.crossing.set_up(true);
                    // The owner then repeats at once what could not be delivered.
                    far.emit(event);
                }
                LinkEvent::Down(_) => self.crossing.set_up(false),
                LinkEvent::Delivery(_) | LinkEvent::Absent(_) => far.emit(event),
                _ => {}
            }
        }
        let review_at = self.crossing.review(now.tick);
        match self.crossing.wanted_beyond().filter(|_| first.avoided().len() + 1 < MAX_SIDES) {
            None => self.link = None,
            Some(side) if self.link.is_none() => {
                self.link = Some(link_beyond(side, first));
                cx.waker().wake_by_ref();
            }
            Some(_) => {}
        }
        review_at
    }

    pub fn handle_command(&mut self, command: &LinkCommand, now: Now) {
        if let (Some(link), LinkCommand::Send(datagram)) = (&self.link, command)
            && let Some(share) = self.crossing.share(datagram, now.tick)
        {
            link.send(LinkCommand::Send(share));
        }
    }
}

fn link_beyond<S>(side: &Side, first: &Uplink<S>) -> Link {
    let urls = first.config().urls().into_iter().flatten().map(|url| url.to_string());
    let relays = urls.filter(|url| !side.values().any(|near| near == url)).collect();
    let config = Arc::new(LinkConfig { relays, ..LinkConfig::clone(first.config()) });
    let credentials = Credentials { serve: None, ..first.credentials().clone() };
    let avoided = first.avoided().iter().chain([side]).cloned().collect();
    Link::run(Uplink::new(config, credentials, None, false, Rng::system()).avoiding(avoided))
}
