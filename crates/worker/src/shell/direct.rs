//! A trial: the worker sends each mirror its own copy, over a connection to that mirror's node.
//! It is on where `SEALRUN_DIRECT_MIRRORS` is set.

use sealrun_link::{Link, LinkConfig};
use sealrun_protocol::{
    Identity,
    route::{Delivery, LinkCommand, LinkEvent, Parcel, Route},
};
use std::{
    sync::Arc,
    task::{Context, Poll},
};

/// A link for each URL, and the mirror of the node behind it while it is up.
pub struct Direct(Vec<(Link, Option<Route>)>);

impl Direct {
    pub fn connect(config: &LinkConfig, identity: &Arc<Identity>) -> Self {
        let wanted = std::env::var_os("SEALRUN_DIRECT_MIRRORS").is_some();
        let connect = |url: &String| {
            let config = LinkConfig { relays: vec![url.clone()], ..config.clone() };
            (Link::connect_watchful(config, identity.clone()), None)
        };
        Self(config.relays.iter().filter(|_| wanted).map(connect).collect())
    }

    /// Returns what has no direct way.
    pub fn send(&self, command: LinkCommand) -> Option<LinkCommand> {
        let LinkCommand::Send(Parcel { mut to, cargo }) = command else { return Some(command) };
        for (link, mirror) in &self.0 {
            if let Some(index) = to.iter().position(|(route, _)| Some(*route) == *mirror) {
                let parcel = Parcel { to: vec![to.remove(index)], cargo: cargo.clone() };
                link.send(LinkCommand::Send(parcel));
            }
        }
        (!to.is_empty()).then_some(LinkCommand::Send(Parcel { to, cargo }))
    }

    pub fn poll_reply(&mut self, cx: &mut Context<'_>) -> Poll<Delivery> {
        for (link, mirror) in &mut self.0 {
            while let Poll::Ready(event) = link.poll_recv(cx) {
                match event {
                    LinkEvent::Delivery(reply) => return Poll::Ready(reply),
                    LinkEvent::Up => _ = link.send(LinkCommand::ListMirrors),
                    LinkEvent::Down(_) => *mirror = None,
                    LinkEvent::Mirrors(all) => {
                        let keys = all.into_iter().find_map(|info| info.here.and(info.keys));
                        *mirror = keys.map(|keys| Route::control(keys.address()));
                    }
                    _ => {}
                }
            }
        }
        Poll::Pending
    }

    pub fn retry_now(&self) {
        self.0.iter().for_each(|(link, _)| link.retry_now());
    }
}
