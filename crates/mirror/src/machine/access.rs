//! Holds each read until its worker's policy has been checked, and then serves it by that policy.

use super::{Mirror, has_gone_back};
use crate::{
    Error,
    checks::{Checked, Need},
    mailbox, registers,
    store::Worker,
    survey::{Ask, Topic},
};
use bytes::Bytes;
use sealrun_protocol::{
    Address, BlobId, Envelope, Now, SessionId,
    mailbox::Search,
    mirror::{Answer, MirrorReply},
    policy::{self, Backup, Claim, Clearance, FleetReader, Message, Policy, Question, Rules, Word},
    route::{Datagram, LinkCommand, Route},
    session::DataDigest,
};
use sealrun_storage::Disk;
use std::borrow::Cow;

/// One reader's download of one blob, however many pulls it takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Download {
    pub worker: Address,
    pub blob: BlobId,
    pub reader: Address,
    pub transfer: u64,
}

pub(super) enum Read {
    Search(Box<Search>, Route),
    /// About reagents' keys, in a set that is sealed.
    Keys(Box<Search>, Route),
    Download(Download),
    /// Another mirror's, for its survey.
    Copy(Address, Box<Ask>),
    /// Nobody's: it shows whether this mirror's policy is the newest after a reboot or an absence.
    Audit(Address),
    Backup {
        worker: Address,
        holder: Address,
        session: SessionId,
        call: u64,
        from: Route,
    },
}

impl<D: Disk> Mirror<D> {
    /// Answered by [`Self::poll_download`], unless the other members stay silent.
    pub fn handle_download(&mut self, download: Download, now: Now) -> Result<(), Error> {
        self.handle_read(Read::Download(download), now)?;
        self.serve_checked(now)
    }

    /// A download whose check is over, and what its reader may read, if anything.
    pub fn poll_download(&mut self) -> Option<(Download, Option<Clearance>)> {
        self.downloads.pop_front()
    }

    /// A read that this mirror would refuse by itself costs the others nothing.
    pub(super) fn handle_read(&mut self, read: Read, now: Now) -> Result<(), Error> {
        let worker = read.worker();
        let is_worthwhile = match &read {
            Read::Search(search, _) => mailbox::may_find(&self.store, search),
            Read::Keys(..)
            | Read::Download(_)
            | Read::Backup { .. }
            | Read::Audit(_)
            | Read::Copy(..) => true,
        };
        let policy = if is_worthwhile { self.policy_to_serve_by(&read)? } else { None };
        let Some(policy) = policy else { return self.refuse(read, now) };
        if policy.rules.are_unknown && !matches!(read, Read::Audit(_)) {
            tracing::warn!(%worker, "refused a read: this worker's policy needs a newer sealrun");
            return self.refuse(read, now);
        }
        let claim = match read {
            Read::Backup { holder, .. } => match policy.rules.backup_of(holder) {
                None => return self.refuse(read, now),
                Some(_) if policy.members.is_empty() => Some(Claim::Owner(holder)),
                Some(backup) => backup.fleet.map(|fleet| Claim::Administrator { holder, fleet }),
            },
            _ if policy.members.is_empty() => return self.refuse(read, now),
            _ => None,
        };
        let parties = [self.identity.address(), worker];
        let reader = match read.reader().filter(|&it| !policy.names(it)) {
            Some(reader) => self.in_fleet(worker, &policy.rules, reader)?,
            None => None,
        };
        let question = self.checks.question(parties, &policy, claim, read.blob(), reader);
        let own = self.word(question, Some(&policy).filter(|it| !it.members.is_empty()))?;
        let need = match read {
            Read::Search(..) if self.was_away_from(worker) => Need::SettlingOrSilence,
            Read::Audit(_) if self.was_away_from(worker) => Need::Settling,
            _ => Need::Nothing,
        };
        let is_backup = matches!(read, Read::Backup { .. });
        self.checks.begin(read, policy, own, need, is_backup, now.tick);
        Ok(())
    }

    pub(super) fn handle_policy(&mut self, message: Message, data: &[u8]) -> Result<(), Error> {
        let Message::Question(question) = message else {
            self.checks.handle_word(&message, data);
            return Ok(());
        };
        let held = self.held_policy(question.worker)?;
        let word = self.word(question, held.as_ref().map(|(policy, _)| policy))?;
        let is_known = |(it, _): &(Policy, _)| it.relies_on(question.mirror);
        if word.set > question.set
            && (self.pool.lists(question.mirror) || held.as_ref().is_some_and(is_known))
        {
            self.send_chain(question.mirror, question.worker);
        }
        // It holds the backups, so it goes to present and former members alone.
        let news =
            held.filter(|(it, _)| it.version > question.version && it.relies_on(question.mirror));
        let head = Envelope::Policy(word.sign(&self.identity).into()).encode();
        let data = news.map(|(_, signed)| Bytes::from(signed)).unwrap_or_default();
        let datagram = Datagram { to: vec![(Route::control(question.mirror), head)], data };
        self.commands.push_back(LinkCommand::Send(datagram));
        Ok(())
    }

    /// Serves or refuses each read whose check is over.
    pub(super) fn serve_checked(&mut self, now: Now) -> Result<(), Error> {
        self.commands.extend(std::iter::from_fn(|| self.checks.poll_command()));
        while let Some((read, silent)) = self.checks.poll_stall() {
            if let (Read::Search(search, from), false) = (read, silent.is_empty()) {
                let notice = mailbox::held_back(search.worker, silent, *from);
                self.commands.push_back(LinkCommand::Send(notice));
            }
        }
        while let Some((read, checked)) = self.checks.poll_verdict() {
            let own = self.policy_to_serve_by(&read)?;
            if checked
                .as_ref()
                .zip(own.as_ref())
                .is_some_and(|(it, own)| own.version >= it.policy.version)
            {
                self.pass_audit(read.worker())?;
            }
            let address = self.identity.address();
            if checked.as_ref().is_some_and(|it| it.settles_absence && it.policy.names(address)) {
                self.absence.settle(read.worker());
            }
            let own = own.filter(|it| !it.rules.are_unknown);
            let mut checked = checked.filter(|it| !it.policy.rules.are_unknown);
            if let Some((Checked { policy, revocation, .. }, reader)) =
                checked.as_ref().zip(read.reader())
                && !policy.names(reader)
                && self.is_revoked(read.worker(), &policy.rules, reader, *revocation)?
            {
                checked = None;
            }
            if let Read::Download(download) = read {
                let clearance = self.clear_download(download, checked.zip(own), now)?;
                self.downloads.push_back((download, clearance));
                continue;
            }
            if let Read::Copy(asker, ask) = &read {
                let is_allowed = checked.zip(own).is_some_and(|(Checked { policy, .. }, own)| {
                    let newest = if own.version >= policy.version { &own } else { &policy };
                    let is_behind = newest.rules.last_deletion != own.rules.last_deletion;
                    newest.names(*asker) && !(is_behind && matches!(ask.topic, Topic::Results(_)))
                });
                self.serve_ask(*asker, ask, is_allowed, now)?;
                continue;
            }
            let is_member =
                |it: &Policy| it.members.is_empty() || it.names(self.identity.address());
            let silent = checked.as_mut().and_then(|it| it.silent.take());
            let checked = checked.map(|it| it.policy).filter(is_member);
            let rules = match (checked, own) {
                (Some(checked), Some(own)) if own.version >= checked.version => Some(own.rules),
                // Its own log still holds whatever it has not seen deleted.
                (Some(checked), Some(own)) => Some(checked.rules)
                    .filter(|rules| rules.last_deletion == own.rules.last_deletion),
                _ => None,
            };
            self.serve(read, rules.as_ref(), silent, now)?;
        }
        Ok(())
    }

    fn refuse(&mut self, read: Read, now: Now) -> Result<(), Error> {
        self.serve(read, None, None, now)
    }

    /// `silent` is as in [`Checked`].
    fn serve(
        &mut self,
        read: Read,
        rules: Option<&Rules>,
        silent: Option<Vec<String>>,
        now: Now,
    ) -> Result<(), Error> {
        match read {
            // A deposit speaks only of what was committed before it, so no sync is awaited.
            Read::Search(search, from) => {
                let is_allowed =
                    self.clearance(search.worker, rules, search.reader.address(), now)?.is_some();
                let may_be_forgotten = !self.trust.may_serve_deposits_of(search.worker);
                let awaited = silent.or(may_be_forgotten.then(Vec::new));
                let datagrams =
                    mailbox::search(&mut self.store, &search, is_allowed, awaited, from)?;
                self.commands.extend(datagrams.into_iter().map(LinkCommand::Send));
            }
            Read::Keys(question, from) if rules.is_some() => {
                self.tell_keys(question, from, true, now)?
            }
            Read::Keys(..) | Read::Audit(_) => {}
            Read::Copy(asker, ask) => self.serve_ask(asker, &ask, false, now)?,
            Read::Download(download) => self.downloads.push_back((download, None)),
            Read::Backup { worker, holder, session, call, from } => {
                let Some(session) = self.sessions.get_mut(&session) else { return Ok(()) };
                let backup = rules.and_then(|rules| rules.backup_of(holder));
                if backup.is_some() {
                    tracing::warn!(%worker, %holder, "handed out a worker's sealed keys");
                }
                let answer = Answer::Recovery(backup.map(|backup| backup.envelope.clone()));
                let reply = MirrorReply { call, state: Default::default(), answer };
                let head = session.seal(&reply, DataDigest::NONE, &mut self.rng);
                self.commands.push_back(LinkCommand::Send(Datagram::new(from, head)));
            }
        }
        Ok(())
    }

    /// A mirror that has missed a deletion, as a former member soon has, goes by a member's log.
    fn clear_download(
        &mut self,
        download: Download,
        policies: Option<(Checked, Policy)>,
        now: Now,
    ) -> Result<Option<Clearance>, Error> {
        let Some((checked, own)) = policies else { return Ok(None) };
        let newest = if own.version >= checked.policy.version { &own } else { &checked.policy };
        let here = self.undeleted_since(download.worker, download.blob);
        let log_start = match newest.rules.last_deletion == own.rules.last_deletion {
            true => here,
            false => here.and(checked.undeleted_since),
        };
        let clearance = match newest.names(download.reader) {
            true => Some(Clearance::of_member(download.reader)),
            false => {
                let mut of = |it| self.clearance(download.worker, Some(&newest.rules), it, now);
                match of(download.reader)? {
                    None => of(policy::Readers::in_pools(download.reader))?,
                    own => own,
                }
            }
        };
        Ok(clearance.zip(log_start).map(|(it, seq)| it.with_log_start(seq)))
    }

    /// The first entry of the log, unless that has the blob's tombstone.
    pub(super) fn undeleted_since(&self, worker: Address, blob: BlobId) -> Option<u64> {
        let log = self.store.worker(&worker)?;
        let is_deleted = log.slip_entry(&policy::tombstone_tag(blob)).is_some();
        (!is_deleted).then(|| log.first_seq())
    }

    /// With the reader's page, if there are pages. A log that lags may lack it, and then admits nobody.
    pub(super) fn rules_for<'a>(
        &mut self,
        worker: Address,
        rules: &'a Rules,
        reader: Address,
    ) -> Result<Cow<'a, Rules>, Error> {
        let Some(page) = rules.page_of(reader) else { return Ok(Cow::Borrowed(rules)) };
        let slip = mailbox::filed_under(&mut self.store, worker, &page.tag())?;
        let bytes = slip.and_then(|it| Some(it.1?.letter)).unwrap_or_default();
        Ok(Cow::Owned(rules.for_reader(reader, &bytes)))
    }

    /// Whether the worker's fleet has revoked the reader since it made these rules, by this mirror's
    /// bulletins or by the revocation that others have told of.
    pub(super) fn is_revoked(
        &mut self,
        worker: Address,
        rules: &Rules,
        reader: Address,
        heard: Option<u64>,
    ) -> Result<bool, Error> {
        let Some(reader) = self.in_fleet(worker, rules, reader)? else { return Ok(false) };
        let known = rules.ends.as_ref().map_or(0, |ends| ends.version);
        Ok(registers::revocation_of(&mut self.store, reader)?.max(heard) > Some(known))
    }

    /// `None` unless the worker is in a fleet.
    fn in_fleet(
        &mut self,
        worker: Address,
        rules: &Rules,
        reader: Address,
    ) -> Result<Option<FleetReader>, Error> {
        let Some(fleet) = rules.fleet() else { return Ok(None) };
        let aliases = self.rules_for(worker, rules, reader)?.readers.aliases(reader);
        Ok(Some(FleetReader { fleet, aliases }))
    }

    /// `None` for an identity that may read nothing now.
    pub(super) fn clearance(
        &mut self,
        worker: Address,
        rules: Option<&Rules>,
        reader: Address,
        now: Now,
    ) -> Result<Option<Clearance>, Error> {
        let Some(rules) = rules else { return Ok(None) };
        let rules = self.rules_for(worker, rules, reader)?;
        if registers::has_lapsed(&mut self.store, (worker, &rules), reader, now.wall_ms)? {
            return Ok(None);
        }
        Ok(rules.readers.clearance(reader))
    }

    /// `None` unless this mirror is a member, as far as it knows, or a former one that is asked for
    /// a blob or a copy. A log that is older than policies gets one with no members and no readers,
    /// so that its worker can still be rebuilt.
    fn policy_to_serve_by(&mut self, read: &Read) -> Result<Option<Policy>, Error> {
        let (worker, own) = (read.worker(), self.identity.address());
        let held = self.held_policy(worker)?;
        let Some(log) = self.store.worker(&worker).filter(|log| log.successors.is_none()) else {
            return Ok(None);
        };
        Ok(match held {
            Some((policy, _)) if matches!(read, Read::Download(_) | Read::Copy(..)) => {
                Some(policy).filter(|it| it.relies_on(own))
            }
            Some((policy, _)) => Some(policy).filter(|it| it.names(own)),
            None => log.recovery.as_ref().map(|old| {
                let backup =
                    Backup { holder: old.owner, fleet: None, envelope: old.envelope.clone() };
                let rules = Rules { backups: vec![backup], ..Rules::default() };
                Policy { version: end_of(log), rules, ..Policy::default() }
            }),
        })
    }

    /// See [`crate::policy::held`].
    pub(super) fn held_policy(
        &mut self,
        worker: Address,
    ) -> Result<Option<(Policy, Vec<u8>)>, Error> {
        crate::policy::held(&mut self.store, worker)
    }

    /// Whether nothing suggests that this mirror has forgotten an entry, or has missed a new epoch.
    pub(super) fn is_sound_member(
        &mut self,
        worker: Address,
        policy: &Policy,
    ) -> Result<bool, Error> {
        let question =
            self.checks.question([self.identity.address(), worker], policy, None, None, None);
        let own = self.word(question, Some(policy))?;
        Ok(own.has_stayed.is_some() && self.trust.may_serve_deposits_of(worker))
    }

    fn word(&mut self, question: Question, held: Option<&Policy>) -> Result<Word, Error> {
        let log = self.store.worker(&question.worker);
        let retired_at = log.and_then(|log| log.retired_in.zip(log.retired_at));
        // With no policy at hand, any entry of the log may have followed one.
        let newest = held.map(|policy| policy.version).or(log.map(end_of)).max(retired_at);
        let newest = newest.unwrap_or_default();
        let level_since = log.and_then(|it| it.level_since);
        let is_restored = has_gone_back(self.restore, level_since)
            || self.restore != level_since && self.audits.unproven.contains(&question.worker);
        let is_lost = is_restored || log.is_some_and(|log| log.successors.is_some());
        let objects = match question.claim {
            Some(Claim::Administrator { holder, fleet }) => {
                registers::has_removed(&mut self.store, fleet, holder)?
            }
            Some(Claim::Owner(holder)) => {
                let owner =
                    log.filter(|log| log.successors.is_none()).and_then(|it| it.recovery.as_ref());
                held.is_some()
                    || newest >= question.version && owner.is_some_and(|it| it.owner != holder)
            }
            None => false,
        };
        let blob = question.blob.filter(|_| held.is_some_and(|it| it.version == newest));
        let undeleted_since = blob.and_then(|blob| self.undeleted_since(question.worker, blob));
        let tenure = self.store.acceptor(&question.worker).map(|it| it.tenure());
        let (set, is_sealed) =
            (tenure.map(|it| it.set), tenure.and_then(|it| it.sealed.and(Some(true))));
        let signed_for =
            is_sealed.and(self.store.acceptor(&question.worker)).map(|it| it.signed_for());
        let has_stayed = held.is_some_and(|it| it.names(self.identity.address()))
            && !is_lost
            && !self.was_away_from(question.worker);
        let has_stayed = has_stayed.then_some(true);
        let asked = question.reader.filter(|_| question.mirror != self.identity.address());
        let revocation =
            asked.map_or(Ok(None), |it| registers::revocation_of(&mut self.store, it))?;
        Ok(Word {
            question,
            newest,
            set,
            is_sealed,
            signed_for,
            is_lost,
            objects,
            undeleted_since,
            has_stayed,
            revocation,
        })
    }
}

impl Read {
    fn reader(&self) -> Option<Address> {
        match self {
            Self::Search(search, _) | Self::Keys(search, _) => Some(search.reader.address()),
            Self::Download(Download { reader, .. }) | Self::Backup { holder: reader, .. } => {
                Some(*reader)
            }
            Self::Copy(..) | Self::Audit(_) => None,
        }
    }

    fn blob(&self) -> Option<BlobId> {
        if let Self::Download(download) = self { Some(download.blob) } else { None }
    }

    fn worker(&self) -> Address {
        match self {
            Self::Search(search, _) | Self::Keys(search, _) => search.worker,
            Self::Copy(_, ask) => ask.worker,
            Self::Download(Download { worker, .. })
            | Self::Backup { worker, .. }
            | Self::Audit(worker) => *worker,
        }
    }
}

fn end_of(log: &Worker) -> policy::Version {
    (log.last.term, log.last.seq)
}
