//! The router behind its lock. Reading, decoding, encoding and writing all happen outside it.

use crate::router::{ConnectionId, Dial, Output, Router};
use sealrun_protocol::Now;
use std::{collections::HashMap, sync::Mutex, task::Waker};
use tokio::sync::mpsc;

pub struct Hub {
    inner: Mutex<Inner>,
    dials: mpsc::UnboundedSender<Dial>,
}

struct Inner {
    router: Router,
    tasks: HashMap<ConnectionId, Waker>,
}

/// A connection's place in the router, given up when this is dropped.
pub struct Attached<'a> {
    pub hub: &'a Hub,
    pub id: ConnectionId,
}

impl Hub {
    pub fn new(router: Router, dials: mpsc::UnboundedSender<Dial>) -> Self {
        Self { inner: Mutex::new(Inner { router, tasks: HashMap::new() }), dials }
    }

    /// Runs `call` on the router, and then acts on its outputs.
    pub fn with<T>(&self, call: impl FnOnce(&mut Router, Now) -> T) -> T {
        self.enter(None, |inner, now| call(&mut inner.router, now))
    }

    /// The time is read under the lock, so the router never sees it go back.
    fn enter<T>(&self, caller: Option<ConnectionId>, call: impl FnOnce(&mut Inner, Now) -> T) -> T {
        let mut inner = super::lock(&self.inner);
        let result = call(&mut inner, Now::system());
        let mut woken = Vec::new();
        while let Some(output) = inner.router.poll_output() {
            match output {
                Output::Wake(id) if Some(id) == caller => {}
                Output::Wake(id) => woken.extend(inner.tasks.get(&id).cloned()),
                Output::Dial(dial) => drop(self.dials.send(dial)),
            }
        }
        drop(inner);
        woken.into_iter().for_each(Waker::wake);
        result
    }
}

impl Attached<'_> {
    pub fn register(&self, task: &Waker) {
        self.hub.enter(None, |inner, _| inner.tasks.insert(self.id, task.clone()));
    }

    /// As [`Hub::with`], for the connection's own task, which needs no waking.
    pub fn with<T>(&self, call: impl FnOnce(&mut Router, Now) -> T) -> T {
        self.hub.enter(Some(self.id), |inner, now| call(&mut inner.router, now))
    }
}

impl Drop for Attached<'_> {
    fn drop(&mut self) {
        self.hub.enter(None, |inner, now| {
            inner.tasks.remove(&self.id);
            inner.router.handle_closed(self.id, now);
        });
    }
}
