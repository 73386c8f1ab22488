//! What a runner's handles share with its supervisor.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use sealrun_protocol::JobId;

use crate::adoption::{Adoption, RealHost};
use crate::claims::Claims;
use crate::os::{Bell, Channel};
use crate::queue::{Queue, Wires};
use crate::wire::{self, Offer, Stop};

pub struct SharedQueue {
    queue: Mutex<Queue<Channels>>,
    adoption: Mutex<(Adoption, RealHost)>,
    /// What the worker was last told of each adopted job that runs.
    told: Mutex<BTreeMap<JobId, String>>,
    /// Tells the supervisor that it has something to do.
    pub bell: Bell,
    pub on_delay: OnceLock<Callback>,
    pub on_running: OnceLock<Callback>,
    pub on_slot_fault: OnceLock<Box<dyn Fn(Option<String>) + Send + Sync>>,
}

type Callback = Box<dyn Fn(JobId, Option<String>) + Send + Sync>;

pub struct Channels {
    offers: Channel,
    /// The way to each slot's shim.
    pub shims: BTreeMap<u16, Arc<Channel>>,
}

impl SharedQueue {
    pub fn new(offers: Channel, claims: Claims, slots: u16, host: RealHost) -> io::Result<Self> {
        let (wires, adoption) =
            (Channels { offers, shims: [].into() }, Adoption::new(host.shims()));
        Ok(Self {
            queue: Mutex::new(Queue::new(wires, claims, slots, adoption.taken_slots())),
            adoption: Mutex::new((adoption, host)),
            told: Mutex::default(),
            on_delay: OnceLock::new(),
            on_running: OnceLock::new(),
            on_slot_fault: OnceLock::new(),
            bell: Bell::new()?,
        })
    }

    /// For the supervisor.
    pub fn with<T>(&self, action: impl FnOnce(&mut Queue<Channels>) -> T) -> T {
        action(&mut lock(&self.queue))
    }

    /// For everyone else: also wakes the supervisor, if it is needed.
    pub fn change<T>(&self, action: impl FnOnce(&mut Queue<Channels>) -> T) -> T {
        let (result, needed) = self.with(|queue| (action(queue), queue.needs_supervisor()));
        if needed {
            self.bell.ring();
        }
        result
    }

    pub fn adoption<T>(&self, action: impl FnOnce(&mut Adoption, &mut RealHost) -> T) -> T {
        let (adoption, host) = &mut *lock(&self.adoption);
        action(adoption, host)
    }

    pub fn tell_of_run(&self, job: JobId, programs: Option<String>) {
        if let Some(callback) = self.on_running.get() {
            callback(job, programs);
        }
    }

    pub fn look_at_adopted(&self) {
        self.adoption(|adoption, host| {
            let ends = adoption.look(host);
            self.with(|queue| queue.handle_adopted(ends, adoption.taken_slots()));
            self.tell_of_adopted_runs(adoption, host);
        });
    }

    /// An earlier worker's shim cannot report, so its files speak for it.
    fn tell_of_adopted_runs(&self, adoption: &Adoption, host: &RealHost) {
        let read =
            |(job, runs): (_, bool)| Some((job, host.start_mark(job).or(runs.then(String::new))?));
        let (runs, mut told) =
            (BTreeMap::from_iter(adoption.awaited().filter_map(read)), lock(&self.told));
        for (job, programs) in runs.iter().filter(|&(job, it)| told.get(job) != Some(it)) {
            self.tell_of_run(*job, Some(programs.clone()).filter(|it| !it.is_empty()));
        }
        *told = runs;
    }
}

impl Wires for Channels {
    fn offer(&mut self, offer: &Offer) -> io::Result<()> {
        self.offers.try_send_any(&wire::encode(offer)?)
    }

    fn stop(&mut self, slot: u16, stop: Stop) {
        if let Some(shim) = self.shims.get(&slot) {
            // This fails only if the shim is dead, or has many earlier stops still to read.
            let _ = wire::encode(&stop).and_then(|message| shim.try_send(&message));
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
