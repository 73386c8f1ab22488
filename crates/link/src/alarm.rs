use sealrun_protocol::Now;
use std::{pin::Pin, task::Context, time::Duration};
use tokio::time::Sleep;

/// Wakes a task by a deadline that moves with every message. It may wake the task early, which is
/// cheaper than moving the timer each time.
#[derive(Default)]
pub struct Alarm(Option<Pin<Box<Sleep>>>);

impl Alarm {
    /// `tick` is in the scale of [`Now::tick`].
    pub fn set(&mut self, cx: &mut Context<'_>, tick: Duration) {
        let deadline = Now::instant(tick).into();
        let sleep = self.0.get_or_insert_with(|| Box::pin(tokio::time::sleep_until(deadline)));
        if sleep.is_elapsed() || deadline < sleep.deadline() {
            sleep.as_mut().reset(deadline);
        }
        if sleep.as_mut().poll(cx).is_ready() {
            cx.waker().wake_by_ref();
        }
    }
}
