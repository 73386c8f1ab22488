//! A worker's two control links keep to different nodes, and pass on what each learns.
//!
//! Nodes check each other many times a second. So an idle worker need not check its node at all: if
//! that freezes, the other link's node says so.

use std::{
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    task::Waker,
};

/// One link's view of the other.
pub struct Partner {
    sides: Arc<Mutex<[Side; 2]>>,
    own: usize,
}

/// Where a link is.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Place {
    /// The index of the URL that it is on, or has last dialled.
    pub url: Option<usize>,
    pub node: Option<u64>,
    /// Whether that node knows of another that is up.
    pub has_peers: bool,
}

#[derive(Default)]
struct Side {
    place: Place,
    /// A node that this link should check, if it is on it.
    doubt: Option<u64>,
    task: Option<Waker>,
}

impl Partner {
    pub fn pair() -> [Self; 2] {
        let sides = Arc::default();
        [0, 1].map(|own| Self { sides: Arc::clone(&sides), own })
    }

    pub fn place(&self) -> Place {
        self.lock()[1 - self.own].place
    }

    pub fn set_own_place(&self, place: Place) {
        let mut sides = self.lock();
        if std::mem::replace(&mut sides[self.own].place, place) != place {
            sides[1 - self.own].wake();
        }
    }

    pub fn pass_doubt(&self, node: u64) {
        let other = &mut self.lock()[1 - self.own];
        if other.place.node == Some(node) {
            other.doubt = Some(node);
            other.wake();
        }
    }

    /// `task` is woken by the next doubt, and when the partner moves.
    pub fn take_doubt(&self, task: &Waker) -> Option<u64> {
        let own = &mut self.lock()[self.own];
        own.task.get_or_insert_with(|| task.clone());
        own.doubt.take()
    }

    fn lock(&self) -> MutexGuard<'_, [Side; 2]> {
        self.sides.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Side {
    fn wake(&mut self) {
        self.task.take().into_iter().for_each(Waker::wake);
    }
}
