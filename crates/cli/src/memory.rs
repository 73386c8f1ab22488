//! The allocator. The C library's took a sixth of a busy worker's or node's time.

use std::time::Duration;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const GIVE_BACK_EVERY: Duration = Duration::from_secs(2);

/// Returns this thread's free memory to the system. mimalloc does that only while it is being
/// used, so a worker that falls idle would keep all that its last burst took.
#[allow(unsafe_code)]
pub async fn give_back() {
    loop {
        tokio::time::sleep(GIVE_BACK_EVERY).await;
        // SAFETY: it has no preconditions.
        unsafe { libmimalloc_sys::mi_collect(true) }
    }
}
