//! Has the core ask the home's other workers about new reagents' keys, before their requests are made.

use super::{Client, workers::BRIEF_PATIENCE};
use crate::{Fleet, Result, Spec};
use futures_util::future::join_all;
use sealrun_protocol::{Address, Now};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

/// A sheet may make a call for each row, and a worker takes longer than this to join and run a job.
const ROSTER_MAX_AGE: Duration = Duration::from_secs(2);

/// When the rosters were last read, for a worker of each fleet or of none.
pub(super) type RosterReads = tokio::sync::Mutex<BTreeMap<Option<Address>, Instant>>;

impl Client {
    /// The workers' tasks must be fresh. What it finds is for the plan to judge.
    pub(super) async fn ask_other_workers(
        &self,
        specs: &[Spec],
        workers: &BTreeMap<String, Address>,
    ) -> Result<()> {
        let mut wanted = BTreeMap::<_, BTreeSet<&String>>::new();
        for Spec { worker, task, key, replace, .. } in
            specs.iter().filter(|it| it.key.is_some() && !it.again)
        {
            wanted.entry((workers[worker], task, replace.is_some())).or_default().extend(key);
        }
        let is_reagent = |it: &&(_, &String, _)| self.state().core.book().requires_key(it.0, it.1);
        let fleets = wanted.keys().filter(is_reagent).map(|it| self.fleet_of(it.0));
        for own in BTreeSet::from_iter(fleets) {
            Box::pin(self.meet_other_fleets(own)).await?;
        }
        wanted.retain(|(worker, task, _), _| self.state().core.must_inquire(*worker, task));
        let mut inquiries = Vec::new();
        for ((worker, task, replaces), keys) in wanted {
            let keys = keys.into_iter().cloned().collect();
            let keys = if replaces { keys } else { self.unused_keys(worker, keys).await? };
            inquiries.extend(self.state().core.inquire(worker, task, keys, Now::system()));
        }
        if !inquiries.is_empty() {
            self.send();
            self.on_link_news(|it| {
                let is_over = !inquiries.iter().any(|&inquiry| it.core.is_inquiring(inquiry));
                (is_over || it.core.is_cut_off()).then_some(())
            })
            .await;
        }
        Ok(())
    }

    /// Pins the workers that have joined the home's other fleets since it last looked.
    async fn meet_other_fleets(&self, own: Option<Address>) -> Result<()> {
        let mut reads = self.0.roster_reads.lock().await;
        if reads.get(&own).is_some_and(|at| at.elapsed() < ROSTER_MAX_AGE) {
            return Ok(());
        }
        for mut fleet in Fleet::all(self.home())?.into_iter().filter(|it| Some(it.address()) != own)
        {
            if let Some(Err(error)) =
                self.patiently_unless(fleet.read(BRIEF_PATIENCE), |_| false).await
            {
                tracing::warn!("{error}");
            }
            // A name would bring back one that the user has removed.
            let is_new = |worker| self.state().core.book().worker(worker).is_none();
            self.name_workers_if(&fleet, is_new).await?;
            // The relay has no keys for one that has never been on.
            let pin = |(_, worker)| self.briefly_unless(self.pin(worker), |_| false);
            join_all(Vec::from_iter(fleet.workers().map(pin))).await;
        }
        reads.insert(own, Instant::now());
        Ok(())
    }

    /// A repeat of a job that the home has makes no request, and so need not wait for anybody.
    async fn unused_keys(
        &self,
        worker: Address,
        mut keys: BTreeSet<String>,
    ) -> Result<BTreeSet<String>> {
        self.look(move |transaction| {
            keys.iter().try_for_each(|key| transaction.recall_key(worker, key))?;
            let core = &transaction.state().core;
            keys.retain(|key| {
                let jobs = core.key_jobs(worker, key);
                !jobs.was_spent() && !jobs.has_requests()
            });
            Ok(keys)
        })
        .await
    }
}
