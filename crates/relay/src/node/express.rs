//! Threads for the connections that finish work: trunks, the mirror and workers.
//!
//! A runtime gives every ready task a turn in each round. When thousands of clients are sending, a
//! round takes a tenth of a second or more, and a commit would wait for one at each of its hops.

use std::{io, panic};
use tokio::{
    runtime::{Builder, Handle, Runtime},
    task::JoinSet,
};

pub struct Express(Option<Runtime>);

impl Express {
    /// With as many threads as the caller's runtime has.
    pub fn start() -> io::Result<Self> {
        let threads = Handle::current().metrics().num_workers();
        let mut builder = Builder::new_multi_thread();
        Ok(Self(Some(builder.worker_threads(threads).thread_name("express").enable_all().build()?)))
    }

    /// Runs `task` on these threads. Dropping the future ends it.
    pub async fn run<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let mut tasks = JoinSet::new();
        tasks.spawn_on(task, self.0.as_ref().expect("taken only by drop").handle());
        let ended = tasks.join_next().await.expect("it was just spawned");
        ended.unwrap_or_else(|error| panic::resume_unwind(error.into_panic()))
    }
}

impl Drop for Express {
    /// A runtime's own drop blocks, which another runtime's task must not.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
