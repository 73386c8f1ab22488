//! Copies a better log from whichever mirror claims one. Entries prove themselves.

use super::detour::{Detour, Findings};
use crate::{
    Result,
    log::{Adopted, Log},
    manifest::{Manifest, Member},
    mirrors::{Mirrors, Reply, knows},
};
use sealrun_link::timing::backoff;
use sealrun_protocol::{Address, mirror::ToMirror};
use sealrun_storage::Disk;
use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

const FIRST_BACKOFF: Duration = Duration::from_millis(250);
/// A mirror that is silent for this long is left for another. A staged copy starts again then.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Fetch {
    /// When a copy last brought genuine entries that no earlier one had.
    pub gained_at: Duration,
    furthest_staged: u64,
    source: Option<Source>,
    findings: Findings,
    /// How often each mirror has failed to back its claim, and when it may try again.
    failures: BTreeMap<Address, (u32, Duration)>,
}

struct Source {
    mirror: Member,
    /// The next entry of a log that does not continue ours.
    staging: Option<u64>,
    asked_at: Duration,
    detour: Option<Detour>,
}

impl Source {
    fn asked(&self) -> &Member {
        self.detour.as_ref().and_then(Detour::asked).unwrap_or(&self.mirror)
    }

    fn next<D: Disk>(&self, log: &Log<D>) -> u64 {
        self.staging.unwrap_or(log.last().seq + 1)
    }
}

impl Fetch {
    pub fn is_busy(&self) -> bool {
        self.source.is_some()
    }

    /// The silent mirrors that the copy waits for, because they may have a result.
    pub fn unheard(&self) -> impl Iterator<Item = &Address> {
        self.source.iter().flat_map(|source| &source.detour).flat_map(|detour| &detour.unheard)
    }

    pub fn advance<D: Disk>(&mut self, log: &mut Log<D>, mirrors: &mut Mirrors) -> Result<()> {
        let now = mirrors.peers.clock.now();
        if let Some(source) = &mut self.source {
            if log.is_backed_up() {
                mirrors.peers.clock.wake_at(now + FIRST_BACKOFF);
                source.asked_at = now;
                if source.staging.is_some() && log.resume_staged()? == Adopted::Improved {
                    self.source = None;
                }
                return Ok(());
            }
            if !claims_better(log, mirrors, source.mirror.address) {
                self.source = None;
            } else if mirrors.peers.link.is_err() {
                source.asked_at = now;
            } else if mirrors.peers.is_silent(source.mirror.address)
                && mirrors.peers.clock.reached(source.asked_at + PATIENCE)
            {
                self.give_up(mirrors);
            }
        }
        if self.source.is_none() {
            log.drop_staged()?;
            if let Some(manifest) = log.manifest().cloned().filter(|_| log.was_behind()) {
                revive(&manifest, log, mirrors);
            }
            self.source = self.choose(log, mirrors);
        }
        if let Some(source) = &mut self.source {
            source
                .detour
                .iter_mut()
                .for_each(|detour| detour.advance(&self.findings, log, mirrors));
            let held_from = source.staging.is_none().then(|| log.whole_from());
            let read = source.detour.as_ref().and_then(Detour::request);
            let read = read.unwrap_or(ToMirror::Read(source.next(log), held_from));
            mirrors.peers.request(source.asked(), read);
        }
        Ok(())
    }

    pub fn handle_reply<D: Disk>(
        &mut self,
        reply: &Reply,
        log: &mut Log<D>,
        mirrors: &Mirrors,
    ) -> Result<()> {
        let Some(source) = &mut self.source else { return Ok(()) };
        if reply.from != source.asked().address || !reply.to_request {
            return Ok(());
        }
        source.asked_at = mirrors.peers.clock.now();
        if let Some(detour) = &mut source.detour
            && detour.handle_reply(reply, &mut self.findings, log)?
        {
            return Ok(());
        }
        let staging = source.staging.is_some();
        let is_holder = reply.from != source.mirror.address;
        let (data, lost_through) = match &source.detour {
            Some(detour) if is_holder => (detour.agreed(&reply.data), 0),
            Some(detour) => (&reply.data[..], detour.lost_through(&self.findings, log, mirrors)),
            None => (&reply.data[..], 0),
        };
        let completed = source.detour.as_mut().map(|detour| detour.complete(data));
        let data = completed.as_deref().unwrap_or(data);
        let before = source.next(log);
        let adopted = match staging {
            true => log.stage(data, lost_through)?,
            false => log.extend(data, lost_through)?,
        };
        let staged = if let Adopted::Staged(next) = adopted { next } else { 0 };
        if adopted == Adopted::Improved || staged > self.furthest_staged {
            self.gained_at = source.asked_at;
            self.furthest_staged = self.furthest_staged.max(staged);
        }
        let next = if staging { staged.max(before) } else { source.next(log) };
        source.detour.take_if(|detour| match is_holder {
            true => !detour.note_answer(&reply.data, &reply.body.state, next),
            false => adopted != Adopted::Withheld,
        });
        match adopted {
            Adopted::Improved if staging => self.source = None,
            Adopted::Improved => {}
            Adopted::Staged(next) => source.staging = Some(next),
            _ if is_holder => {}
            Adopted::Withheld => {
                let call = mirrors.peers.last_call();
                source.detour.get_or_insert_with(|| Detour::new(reply.from, data, call));
            }
            Adopted::Diverged if !staging => source.staging = Some(reply.body.state.first_seq),
            Adopted::Diverged | Adopted::Rejected => self.give_up(mirrors),
        }
        Ok(())
    }

    /// Whether the answer to this mirror's request is awaited here.
    pub fn is_reading(&self, address: Address) -> bool {
        self.source.as_ref().is_some_and(|source| source.asked().address == address)
    }

    fn give_up(&mut self, mirrors: &Mirrors) {
        let Some(source) = self.source.take() else { return };
        let (count, retry_at) = self.failures.entry(source.mirror.address).or_default();
        *retry_at =
            mirrors.peers.clock.now() + backoff(FIRST_BACKOFF, *count, mirrors.peers.heartbeat);
        *count += 1;
    }

    fn choose<D: Disk>(&self, log: &Log<D>, mirrors: &Mirrors) -> Option<Source> {
        let failures = |address| self.failures.get(&address).copied().unwrap_or_default();
        let named = log.manifest().into_iter().flat_map(|manifest| manifest.active());
        let (mirror, state) = (named.chain(mirrors.directory.all()))
            .filter(|mirror| claims_better(log, mirrors, mirror.address))
            .filter(|mirror| mirrors.peers.is_answering(mirror.address))
            .filter(|mirror| mirrors.peers.clock.reached(failures(mirror.address).1))
            .filter_map(|mirror| Some((mirror, mirrors.peers.state(mirror.address)?)))
            .min_by_key(|(mirror, state)| (failures(mirror.address).0, Reverse(state.last)))?;
        let next = log.last().seq + 1;
        let may_continue = next > 1 && (state.first_seq..=state.last.seq).contains(&next);
        let staging = (!may_continue).then_some(state.first_seq);
        Some(Source {
            mirror: mirror.clone(),
            staging,
            asked_at: mirrors.peers.clock.now(),
            detour: None,
        })
    }
}

/// Drops the disk's word that a mirror is dead if a later log, which ends with this manifest, still
/// counts on it. The disk may be from before the owner took that word back.
pub(super) fn revive<D: Disk>(manifest: &Manifest, log: &mut Log<D>, mirrors: &mut Mirrors) {
    let staying = manifest.change.as_ref().map_or(&manifest.members, |change| &change.target);
    for Member { address, .. } in staying.iter().chain(&manifest.former) {
        if mirrors.dead_on_disk.remove(address) {
            tracing::warn!(%address, "a later journal has this mirror, so it no longer counts as dead");
            mirrors.dead.remove(address);
            log.forget_dead(*address);
        }
    }
}

pub(super) fn claims_better<D: Disk>(log: &Log<D>, mirrors: &Mirrors, address: Address) -> bool {
    mirrors.peers.state(address).is_some_and(|state| knows(state) && log.is_behind(state.last))
}
