//! Frees keys in a fleet that the worker was forced to leave before its coordinator could be told.
//!
//! Their jobs' outcomes were signed by then, and send their users to other workers.

use super::Due;
use crate::{
    claimant::{Claimant, Draft, Event, Ledger, Usage},
    coordinator::View,
    machine::{Result, Worker, commits::Step},
    state::{claims, record::Record},
};
use sealrun_protocol::{Address, coordinator::Family, route::LinkEvent};
use sealrun_storage::Disk;
use std::{collections::BTreeSet, mem, time::Duration};

/// The worker no longer reads that fleet's roster, so it cannot follow a coordinator that has moved.
const MAX_REBUFFS: u32 = 30;

#[derive(Default)]
pub struct Partings {
    /// The fleet, or the lack of one, for which the others were looked for.
    beside: Option<Option<Address>>,
    open: Vec<Parting>,
}

struct Parting {
    fleet: Address,
    view: View,
    claimant: Claimant,
    keys: BTreeSet<Family>,
    rebuffs: u32,
}

impl Partings {
    pub fn handle_link(&mut self, event: &LinkEvent, now: Duration) {
        self.open.iter_mut().for_each(|it| it.claimant.handle_link(event, now));
    }

    pub fn handle_committed(&mut self, number: u64, now: Duration) {
        self.open.iter_mut().for_each(|it| it.claimant.handle_committed(number, now));
    }

    pub fn poll_timeout(&self, now: Duration) -> Option<Duration> {
        self.open.iter().filter_map(|it| it.claimant.poll_timeout()).min().map(|at| at.max(now))
    }
}

impl<D: Disk> Worker<D> {
    pub(super) fn advance_partings(&mut self) -> Result {
        let own = self.own_fleet();
        if self.partings.beside.replace(own) != Some(own) {
            let former = self.state.fleet.fleets().map(|it| it.0).filter(|&it| Some(it) != own);
            let all = Vec::from_iter(former).into_iter().map(|fleet| self.new_parting(fleet));
            self.partings.open = all.filter_map(Result::transpose).collect::<Result<_>>()?;
        }
        for mut parting in mem::take(&mut self.partings.open) {
            self.obey_parting(&mut parting)?;
            if !parting.keys.is_empty() && parting.rebuffs < MAX_REBUFFS {
                self.ask_to_free(parting)?;
            }
        }
        Ok(())
    }

    fn new_parting(&mut self, fleet: Address) -> Result<Option<Parting>> {
        let doubts = self.state.claims.doubts.iter().filter(|it| *it.1 == Some(fleet));
        let mut keys = BTreeSet::new();
        for key in Vec::from_iter(doubts.map(|it| *it.0)) {
            keys.extend(self.is_owed_to(fleet, key)?.then_some(key));
        }
        let view = self.state.fleet.roster(fleet).and_then(|it| View::of(fleet, it));
        Ok(view.and_then(|view| {
            let host = view.address.filter(|&host| host != self.identity.address())?;
            let mut claimant = Claimant::new(self.identity.clone(), keys.clone(), self.rng.fork());
            claimant.follow(Some((view.appointment, host)));
            Some(Parting { fleet, view, claimant, keys, rebuffs: 0 })
        }))
    }

    fn obey_parting(&mut self, parting: &mut Parting) -> Result {
        while let Some(event) = parting.claimant.poll_event() {
            parting.rebuffs += u32::from(matches!(event, Event::RosterWanted));
            if let Event::Settled(key) = event
                && parting.keys.remove(&key)
                && self.is_owed_to(parting.fleet, key)?
            {
                self.record(Record::Claims(claims::Record::Settled(key)))?;
            }
        }
        Ok(())
    }

    fn ask_to_free(&mut self, mut parting: Parting) -> Result {
        let now = self.now.tick;
        let draft = parting.claimant.poll_draft(&parting.view, self, now)?;
        self.commands.extend(std::iter::from_fn(|| parting.claimant.poll_command(now)));
        // First, since there may be no commit to wait for.
        self.partings.open.push(parting);
        if let Some(Draft { number, needs_entry, .. }) = draft {
            if needs_entry {
                self.reserve(0)?;
            }
            self.after_commit(Step::Claims(Due::Batch(number)));
        }
        Ok(())
    }

    fn is_owed_to(&mut self, fleet: Address, key: Family) -> Result<bool> {
        Ok(self.state.claims.doubts.get(&key) == Some(&Some(fleet))
            && self.usage(key)? == Usage::Unstarted)
    }
}
