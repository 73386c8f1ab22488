//! What the relay's mirrors hold of the workers' claims.

use super::{BRIEF_PATIENCE, Errand, Fleet, FleetError, settle, writers_link};
use crate::Result;
use sealrun_link::{Lane, Link, LinkCommand, LinkConfig, LinkEvent};
use sealrun_protocol::{
    Address, Identity, KeyName, Now, Rng,
    claims::{Batch, Claim, MAX_NAMES, Namer, Rounds, Seen, Step},
    fleet::Replica,
};
use std::{sync::Arc, time::Duration};

impl Fleet {
    /// For each key, the workers whose claim to it counts, with the name that each has taken.
    pub async fn holders(&mut self, keys: &[String]) -> Result<Vec<Vec<(Address, KeyName)>>> {
        let namer = self.namer()?;
        let names = Vec::from_iter(keys.iter().map(|key| namer.names(key)));
        let (mut seen, roster) = (self.look(&names.concat()).await?.into_iter(), self.roster());
        let holders = |names: Vec<KeyName>| {
            let claims = names.into_iter().zip(&mut seen).flat_map(|(name, claims)| {
                let taken = claims.into_iter().filter(|(_, claim)| claim.step == Step::Take);
                taken.map(move |(worker, _)| (worker, name))
            });
            Vec::from_iter(claims.filter(|&(worker, name)| !roster.has_freed(worker, name)))
        };
        Ok(names.into_iter().map(holders).collect())
    }

    /// The workers that have uploaded the keys which they spent without a claim.
    pub async fn uploaders(&mut self) -> Result<Vec<Address>> {
        let seen = self.look(&[self.namer()?.uploaded()]).await?;
        let marks = seen.into_iter().flatten().filter(|(_, claim)| claim.step == Step::Take);
        Ok(marks.map(|(worker, _)| worker).collect())
    }

    fn namer(&self) -> Result<Namer, FleetError> {
        Namer::of(self.address(), self.roster())
            .ok_or_else(|| FleetError::Unread("the relay does not have it".into()))
    }

    async fn look(&mut self, names: &[KeyName]) -> Result<Seen> {
        let (mut rounds, mut seen) = (Rounds::new(Rng::system()), Seen::new());
        let link = self.link.get_or_insert_with(|| {
            Link::connect(self.home.relays().clone(), self.home.identity(), None, Lane::Control)
        });
        for names in names.chunks(MAX_NAMES) {
            rounds.begin((), None, names.into(), Now::system().tick);
            settle(link, &mut rounds, BRIEF_PATIENCE).await.map_err(FleetError::Unread)?;
            seen.extend(rounds.poll_done().into_iter().flat_map(|(_, seen, _)| seen));
        }
        Ok(seen)
    }
}

/// Says that a worker which has never run has no keys, so that the other workers need not wait for it.
pub async fn declare_unused(
    relays: &LinkConfig,
    replica: &Replica,
    worker: Arc<Identity>,
) -> Result<(), String> {
    let namer = Namer::of(replica.membership().fleet, replica.roster()).ok_or("no roster")?;
    let name = namer.uploaded_in(replica.generation().ok_or("no answer")?);
    let mark = Batch::new(Claim { stamp: 0, step: Step::Intend }, vec![name], &worker);
    let mut rounds = Rounds::new(Rng::system());
    rounds.begin((), Some(mark), Vec::new(), Now::system().tick);
    settle(&writers_link(relays, worker), &mut rounds, BRIEF_PATIENCE).await
}

impl Errand for Rounds<()> {
    fn poll(&mut self) -> Option<(Duration, Vec<LinkCommand>)> {
        Some((self.poll_timeout()?, std::iter::from_fn(|| self.poll_command()).collect()))
    }

    fn handle(&mut self, event: Option<&LinkEvent>, now: Now) {
        match event {
            Some(event) => self.handle_link(event, now.tick),
            None => self.handle_timeout(now.tick),
        }
    }
}
