//! How a mirror's host decides who may take room.

use sealrun_protocol::Address;
use std::sync::Arc;

/// Asked before a worker gets a place for its journal, or room for more bytes of blobs. It is not
/// asked about appends. The default admits everybody.
#[derive(Clone)]
pub struct Gate {
    admits: Arc<dyn Fn(Address, u64) -> bool + Send + Sync>,
    room: Arc<dyn Fn(Address) -> u64 + Send + Sync>,
    redirects: Arc<dyn Fn(Address) -> bool + Send + Sync>,
    registers: Arc<dyn Fn(Address) -> bool + Send + Sync>,
    release: Arc<dyn Fn(Address) + Send + Sync>,
    charge: Arc<Charge>,
    institute: Arc<dyn Fn(Address) -> Option<String> + Send + Sync>,
}

type Charge = dyn Fn(Address, &str) + Send + Sync;

impl Gate {
    pub fn new(admits: impl Fn(Address, u64) -> bool + Send + Sync + 'static) -> Self {
        Self {
            admits: Arc::new(admits),
            room: Arc::new(|_| u64::MAX),
            redirects: Arc::new(|_| true),
            registers: Arc::new(|_| true),
            release: Arc::new(drop),
            charge: Arc::new(|_, _| {}),
            institute: Arc::new(|_| None),
        }
    }

    /// `room` is what is left of a worker's quota. It is asked for each reply, so it must be quick.
    pub fn with_room(self, room: impl Fn(Address) -> u64 + Send + Sync + 'static) -> Self {
        Self { room: Arc::new(room), ..self }
    }

    /// `admits` is asked before the first redirect of a worker that has no place, and needs none.
    pub fn with_redirects(self, admits: impl Fn(Address) -> bool + Send + Sync + 'static) -> Self {
        Self { redirects: Arc::new(admits), ..self }
    }

    /// `admits` is asked before a party makes a new register, which takes no worker's place.
    pub fn with_registers(self, admits: impl Fn(Address) -> bool + Send + Sync + 'static) -> Self {
        Self { registers: Arc::new(admits), ..self }
    }

    /// `release` is told of each worker whose data the host has wiped.
    pub fn with_release(self, release: impl Fn(Address) + Send + Sync + 'static) -> Self {
        Self { release: Arc::new(release), ..self }
    }

    /// `charge` is told the institute of each worker whose log comes from other mirrors.
    pub fn with_charge(self, charge: impl Fn(Address, &str) + Send + Sync + 'static) -> Self {
        Self { charge: Arc::new(charge), ..self }
    }

    /// Workers with the same `institute` share their room.
    pub fn with_institutes(
        self,
        institute: impl Fn(Address) -> Option<String> + Send + Sync + 'static,
    ) -> Self {
        Self { institute: Arc::new(institute), ..self }
    }

    pub fn institute(&self, worker: Address) -> Option<String> {
        (self.institute)(worker)
    }

    pub fn charge(&self, worker: Address, institute: &str) {
        (self.charge)(worker, institute)
    }

    pub fn release(&self, worker: Address) {
        (self.release)(worker)
    }

    pub fn admits_redirect(&self, worker: Address) -> bool {
        (self.redirects)(worker)
    }

    pub fn admits_register(&self, key: Address) -> bool {
        (self.registers)(key)
    }

    pub fn room(&self, worker: Address) -> u64 {
        (self.room)(worker)
    }

    /// A yes may be charged to the worker, so ask only for what is about to be taken.
    pub fn admits(&self, worker: Address, bytes: u64) -> bool {
        (self.admits)(worker, bytes)
    }
}

impl Default for Gate {
    fn default() -> Self {
        Self::new(|_, _| true)
    }
}
