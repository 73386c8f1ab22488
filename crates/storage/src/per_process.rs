//! A static that a forked child does not share with its parent.

use once_cell::race::OnceBox;
use std::process;

/// A forked child, as in Python's process pools, has none of its parent's threads. A lock or a
/// permit that one of them held is never given back there, so the child makes a value of its own.
/// Making one takes no lock either, since a fork may come in the middle.
pub struct PerProcess<T> {
    first: OnceBox<Generation<T>>,
    make: fn() -> T,
}

struct Generation<T> {
    value: T,
    process: u32,
    child: OnceBox<Self>,
}

impl<T> PerProcess<T> {
    pub const fn new(make: fn() -> T) -> Self {
        Self { first: OnceBox::new(), make }
    }

    pub fn get(&self) -> &T {
        self.get_in(process::id())
    }

    fn get_in(&self, process: u32) -> &T {
        let make = || Box::new(Generation { value: (self.make)(), process, child: OnceBox::new() });
        let mut generation = self.first.get_or_init(make);
        // A descendant may be given the ID of an ancestor that has ended.
        while generation.process != process || generation.child.get().is_some() {
            generation = generation.child.get_or_init(make);
        }
        &generation.value
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::sync::Semaphore;

    #[test]
    fn a_forked_child_does_not_wait_for_what_its_parent_had_taken() {
        let permits = PerProcess::new(|| Semaphore::new(1));
        let _taken = [1, 2, 1].map(|process| permits.get_in(process).try_acquire().unwrap());
        assert!(permits.get_in(1).try_acquire().is_err());
    }
}
