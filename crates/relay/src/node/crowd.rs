//! Serves accepted connections, many to a task.
//!
//! With a task each, thousands of busy clients would all have their turn between two of a trunk's,
//! and a commit, which crosses several trunks, would take a second. So they wait in a queue of their
//! own, and only the lines that others depend on get a task to themselves.

use super::{Shared, greet, http};
use crate::Error;
use futures_util::{StreamExt, stream::FuturesUnordered};
use std::{future::poll_fn, net::SocketAddr, pin::pin, sync::Arc, task::Poll};
use tokio::{
    net::TcpStream,
    sync::mpsc::UnboundedReceiver,
    task::{JoinSet, coop},
};

/// Ends only if a connection's task panics.
pub async fn serve(
    shared: Arc<Shared>,
    mut arrivals: UnboundedReceiver<(TcpStream, SocketAddr)>,
) -> Error {
    let (mut crowd, mut main_lines) = (FuturesUnordered::new(), JoinSet::new());
    loop {
        tokio::select! {
            biased;
            Some((tcp, from)) = arrivals.recv() => {
                let shared = &shared;
                crowd.push(within_budget(move || http::serve(shared, tcp, from)));
            }
            Some(ended) = main_lines.join_next() => if let Err(panic) = ended {
                return Error::Io(panic.into());
            },
            Some(left) = crowd.next() => if let Some(line) = left {
                main_lines.spawn(greet::serve_main_line(shared.clone(), line));
            },
            else => std::future::pending().await,
        }
    }
}

/// Ends the task's turn once tokio allows it no more I/O. Otherwise every waiting connection would
/// be polled in vain. Taking a closure keeps the future from being stored twice.
async fn within_budget<F: Future>(start: impl FnOnce() -> F) -> F::Output {
    let mut future = pin!(start());
    poll_fn(|cx| {
        if coop::has_budget_remaining() {
            return future.as_mut().poll(cx);
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}
