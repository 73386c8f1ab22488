//! Reads the claims of releases up to 0.4.0 from a majority of the relay's mirrors.
//!
//! The relay can leave some out, so they only add to what the workers themselves upload.

use super::View;
use bytes::Bytes;
use sealrun_protocol::{
    Address, Envelope, KeyName, Rng, codec,
    coordinator::{Claim, Claims, MAX_NAMES},
    old_claims::{self, Cursor, Page, Query, Step, check},
    quorum,
    route::{Datagram, Delivery, LinkCommand, LinkEvent, Route},
};
use std::{collections::BTreeMap, time::Duration};

const TIMEOUT: Duration = Duration::from_secs(2);

pub struct Import {
    /// In order. Only their claims count.
    workers: Vec<Address>,
    /// Each listed mirror's address, if that is known.
    listed: Vec<Option<Address>>,
    list_at: Duration,
    /// Each mirror's open query, or `None` once it has been read to the end.
    reads: BTreeMap<Address, Option<Read>>,
    latest: BTreeMap<(usize, KeyName), old_claims::Claim>,
    is_read: bool,
    rng: Rng,
}

struct Read {
    number: u64,
    query: Bytes,
    due_at: Duration,
}

impl Import {
    pub fn new(view: &View, rng: Rng) -> Self {
        let (listed, list_at, reads, latest) = Default::default();
        let workers = view.joined.keys().copied().collect();
        Self { workers, listed, list_at, reads, latest, is_read: false, rng }
    }

    pub fn handle_link(&mut self, event: &LinkEvent) {
        match event {
            _ if self.is_read => return,
            LinkEvent::Mirrors(list) => {
                self.listed = quorum::voters(list).into_iter().map(|it| it.0).collect();
                for mirror in self.listed.clone().into_iter().flatten() {
                    let first = self.read_from(Cursor::default());
                    self.reads.entry(mirror).or_insert(Some(first));
                }
            }
            LinkEvent::Delivery(delivery) => self.handle_page(delivery),
            _ => return,
        }
        let read = self.listed.iter().flatten().filter(|it| self.reads[*it].is_none());
        self.is_read = read.count() >= quorum::size(self.listed.len());
    }

    pub fn poll_command(&mut self, now: Duration) -> Option<LinkCommand> {
        if self.is_read {
            return None;
        } else if self.list_at <= now {
            self.list_at = now + TIMEOUT;
            return Some(LinkCommand::ListMirrors);
        }
        let mut open = self.reads.iter_mut().filter_map(|(&to, read)| Some((to, read.as_mut()?)));
        let (mirror, read) = open.find(|(_, read)| read.due_at <= now)?;
        read.due_at = now + TIMEOUT;
        let to = vec![(Route::control(mirror), Envelope::OldClaimsQuery(read.number).encode())];
        Some(LinkCommand::Send(Datagram { to, data: read.query.clone() }))
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        let reads = self.reads.values().flatten().map(|read| read.due_at);
        reads.chain([self.list_at]).min().filter(|_| !self.is_read)
    }

    pub fn is_read(&self) -> bool {
        self.is_read
    }

    /// Call it once all is read. Nothing says whether a taken key's job has started, so it is spent.
    pub fn poll_claims(&mut self) -> Option<Claims> {
        let (&(place, _), _) = self.latest.first_key_value()?;
        let own = self.latest.extract_if(..=(place, KeyName([0xff; 16])), |_, _| true);
        let taken = own.take(MAX_NAMES).filter(|(_, claim)| claim.step == Step::Take);
        let names = taken.map(|((_, name), _)| name).collect();
        Some(Claims { worker: self.workers[place], claim: Claim::Spent, names })
    }

    fn read_from(&mut self, from: Cursor) -> Read {
        let query = codec::encode(&Query { workers: self.workers.clone(), from }).into();
        Read { number: self.rng.u64(), query, due_at: Duration::ZERO }
    }

    fn handle_page(&mut self, Delivery { head, data, .. }: &Delivery) {
        let Ok(Envelope::OldClaimsPage(number, sum)) = Envelope::decode(head) else { return };
        let is_answered = |it: &Read| it.number == number && check(&it.query, data) == sum;
        let asked = self.reads.iter().find(|(_, read)| read.as_ref().is_some_and(is_answered));
        let Some((&mirror, _)) = asked else { return };
        let Ok(Page { batches, next }) = codec::decode(data) else { return };
        for batch in batches.iter().filter(|batch| batch.is_genuine()) {
            let Ok(place) = self.workers.binary_search(&batch.worker()) else { continue };
            for &name in &batch.names {
                let latest = self.latest.entry((place, name)).or_insert(batch.claim);
                *latest = batch.claim.max(*latest);
            }
        }
        let next = next.map(|from| self.read_from(from));
        self.reads.insert(mirror, next);
    }
}
