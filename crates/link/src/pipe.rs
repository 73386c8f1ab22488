//! A channel that is bounded in bytes, where the usual ones count messages.

use std::{
    collections::VecDeque,
    sync::{Mutex, MutexGuard, PoisonError},
    task::{Context, Poll, Waker},
};

/// Charged for each item, so that empty ones are bounded too.
const ITEM_BYTES: usize = 192;

pub struct Pipe<T>(Mutex<State<T>>);

struct State<T> {
    items: VecDeque<(T, usize)>,
    bytes: usize,
    closed: bool,
    want_item: Waiters,
    want_room: Waiters,
    want_close: Waiters,
}

#[derive(Default)]
struct Waiters(Vec<Waker>);

impl<T> Pipe<T> {
    pub fn new() -> Self {
        Self(Mutex::new(State {
            items: VecDeque::new(),
            bytes: 0,
            closed: false,
            want_item: Waiters::default(),
            want_room: Waiters::default(),
            want_close: Waiters::default(),
        }))
    }

    /// Drops the item if the pipe is closed or already holds `limit` bytes.
    pub fn push(&self, item: T, bytes: usize, limit: usize) -> bool {
        let mut state = self.lock();
        if state.closed || state.bytes >= limit {
            return false;
        }
        state.bytes += bytes + ITEM_BYTES;
        state.items.push_back((item, bytes + ITEM_BYTES));
        let waiters = std::mem::take(&mut state.want_item);
        // Otherwise the receiver would wake on another core only to wait for this lock.
        drop(state);
        waiters.wake();
        true
    }

    pub fn pop(&self) -> Option<T> {
        self.lock().pop()
    }

    /// `None` once the pipe is closed and empty.
    pub fn poll_pop(&self, cx: &mut Context<'_>) -> Poll<Option<T>> {
        let mut state = self.lock();
        match state.pop() {
            None if !state.closed => state.want_item.wait(cx),
            item => Poll::Ready(item),
        }
    }

    pub fn poll_room(&self, cx: &mut Context<'_>, limit: usize) -> Poll<()> {
        let mut state = self.lock();
        if state.closed || state.bytes < limit { Poll::Ready(()) } else { state.want_room.wait(cx) }
    }

    pub fn poll_closed(&self, cx: &mut Context<'_>) -> Poll<()> {
        let mut state = self.lock();
        if state.closed { Poll::Ready(()) } else { state.want_close.wait(cx) }
    }

    pub fn bytes(&self) -> usize {
        self.lock().bytes
    }

    pub fn close(&self) {
        let state = &mut *self.lock();
        state.closed = true;
        for waiters in [&mut state.want_item, &mut state.want_room, &mut state.want_close] {
            std::mem::take(waiters).wake();
        }
    }

    fn lock(&self) -> MutexGuard<'_, State<T>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<T> State<T> {
    fn pop(&mut self) -> Option<T> {
        let (item, bytes) = self.items.pop_front()?;
        self.bytes -= bytes;
        if self.items.is_empty() {
            self.items.shrink_to(16);
        }
        std::mem::take(&mut self.want_room).wake();
        Some(item)
    }
}

impl Waiters {
    fn wait<T>(&mut self, cx: &Context<'_>) -> Poll<T> {
        if !self.0.iter().any(|waker| waker.will_wake(cx.waker())) {
            self.0.push(cx.waker().clone());
        }
        Poll::Pending
    }

    fn wake(self) {
        self.0.into_iter().for_each(Waker::wake);
    }
}
