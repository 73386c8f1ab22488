//! A call's deadline, and giving up on an outbox that another process holds.
//!
//! The system's lock has no time limit, and polling for it would lose to a busy process. So a thread
//! waits for as long as it takes, and does its work only if its caller is still there.

use super::workers::BRIEF_PATIENCE;
use crate::{Client, Error, Home, Result, home::LEAST_LOCK_WAIT, outbox::Contention};
use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

const CHECK_EVERY: Duration = Duration::from_millis(100);

/// Settles whether some work is done or withdrawn. The first to claim it decides.
#[derive(Clone, Default)]
pub struct Decision(Arc<AtomicBool>);

impl Decision {
    pub fn claim(&self) -> bool {
        !self.0.swap(true, Ordering::AcqRel)
    }
}

/// A caller that is dropped withdraws its work too.
impl Drop for Decision {
    fn drop(&mut self) {
        self.claim();
    }
}

impl Client {
    /// A handle whose calls fail with [`Error::Locked`] if another process is holding the outbox
    /// once `limit` has passed. The step that was waiting for it is then never done. Questions to
    /// workers end then too, though each gets a few seconds.
    #[must_use]
    pub fn within(&self, limit: Option<Duration>) -> Self {
        let deadline = limit.and_then(|limit| Instant::now().checked_add(limit));
        Self(self.0.clone(), self.1.into_iter().chain(deadline).min())
    }

    /// What is left of the limit that [`Client::within`] set.
    pub fn time_left(&self) -> Option<Duration> {
        self.1.map(|at| at.saturating_duration_since(Instant::now()))
    }

    /// Whether that limit has passed.
    pub fn is_late(&self) -> bool {
        self.time_left() == Some(Duration::ZERO)
    }

    /// How long to wait for an answer that the call cannot do without.
    pub(super) fn patience(&self) -> Duration {
        self.0.options.patience.min(self.time_left().unwrap_or(Duration::MAX).max(BRIEF_PATIENCE))
    }

    /// How long this client has had to wait for other processes that use its home.
    pub fn time_locked_out(&self) -> Duration {
        self.0.contention.total()
    }
}

/// Runs `work`, which must claim the `decision` before it changes anything.
pub async fn unless_locked_out<T>(
    (home, contention, deadline): (&Home, &Contention, Option<Instant>),
    decision: Decision,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let mut work = pin!(work);
    loop {
        if let Ok(result) = tokio::time::timeout(CHECK_EVERY, &mut work).await {
            return result;
        } else if contention.present() < LEAST_LOCK_WAIT {
            continue;
        }
        if deadline.is_some_and(|at| at <= Instant::now()) && decision.claim() {
            contention.is_news();
            return Err(Error::Locked(home.dir().into()));
        } else if contention.is_news() {
            tracing::warn!("waiting for another process that has locked {:?}", home.dir());
        }
    }
}
