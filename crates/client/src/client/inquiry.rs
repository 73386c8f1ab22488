//! Has the core ask the home's other workers about new reagents' keys, before their requests are made.

use super::Client;
use crate::{Result, Spec};
use sealrun_protocol::{Address, Now};
use std::collections::{BTreeMap, BTreeSet};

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
