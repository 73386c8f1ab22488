//! Sends items to a worker's mirrors, until a majority has each or cannot be had.

use super::{NotLeft, Sender, Step};
use bytes::Bytes;
use sealrun_link::timing::backoff;
use sealrun_protocol::{
    Address, Envelope, Hash, JobId, PublicKeys, codec,
    handover::SetId,
    left::{Answer, Item, SignedWord},
    policy::Version,
    quorum,
    route::{Datagram, LinkCommand, MirrorInfo, Route},
};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

/// Items under way at once.
const WINDOW: usize = 12;
const PATIENCE: Duration = Duration::from_millis(500);
const LONGEST_PATIENCE: Duration = Duration::from_secs(8);
/// The wait also lets a line this slow carry what is under way.
const SLOW_BYTES_PER_MS: u64 = 100;
/// After so many tries, a refusal counts although a silent mirror might still make up the majority.
const TRIES: u32 = 4;
const MAX_MIRRORS: usize = 64;
const MIRRORS_IN_A_DATAGRAM: usize = 8;

/// Which mirrors the worker has, by their own word. The saved card may be out of date.
#[derive(Default)]
pub struct Members {
    /// Only these are believed: the card's, the relay's, and any that one of them names.
    known: BTreeSet<Address>,
    pub set: Option<SetId>,
    version: Version,
    pub sets: Vec<Vec<Address>>,
    pub keys: BTreeMap<Address, PublicKeys>,
}

#[derive(Default)]
pub struct Items(Vec<Sent>);

struct Sent {
    id: Hash,
    data: Bytes,
    step: Step,
    jobs: Vec<JobId>,
    answers: BTreeMap<Address, Heard>,
    /// In this try.
    asked: BTreeSet<Address>,
    tries: u32,
    retry_at: Duration,
    /// It is due, and waits for the outbox to be read.
    is_held: bool,
}

struct Heard {
    set: Option<SetId>,
    answer: Answer,
    /// Of that mirror's policy.
    version: Version,
    /// If it has kept the item amid a handover, the sets whose majorities must have it too.
    further: Vec<Vec<Address>>,
}

impl Members {
    pub fn add(&mut self, mirrors: impl IntoIterator<Item = Address>) {
        self.known.extend(mirrors.into_iter().take(MAX_MIRRORS.saturating_sub(self.known.len())));
    }

    pub fn add_listed(&mut self, list: &[MirrorInfo]) {
        self.add(list.iter().filter_map(|it| Some(it.keys.as_ref()?.address())));
    }

    /// Returns whether the word is to be believed.
    pub fn learn(&mut self, signed: &SignedWord) -> bool {
        let (mirror, word) = (signed.mirror.address(), &signed.word);
        if !self.known.contains(&mirror) || !signed.is_genuine() {
            return false;
        }
        self.keys.insert(mirror, signed.mirror.clone());
        self.add(word.members.concat());
        self.add(word.kept_for.iter().flatten().flatten().copied());
        if (word.set, word.version) > (self.set, self.version) {
            (self.set, self.version, self.sets) = (word.set, word.version, word.members.clone());
        }
        true
    }

    pub fn tell(&self, sender: &mut Sender, now: Duration) {
        let members = self.sets.last().cloned().unwrap_or_default();
        let known = members.iter().filter_map(|it| self.keys.get(it).cloned()).collect();
        sender.set_members(members, known, now);
    }

    fn have_majority(&self, counts: impl Fn(&Address) -> bool) -> bool {
        !self.sets.is_empty() && self.sets.iter().all(|set| has_majority(set, &counts))
    }
}

impl Items {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.0.len() < WINDOW
    }

    pub fn add(&mut self, item: &Item, step: Step, jobs: Vec<JobId>) {
        let (id, data) = (item.id(), codec::encode(item).into());
        let (answers, asked, tries, retry_at, is_held) = Default::default();
        self.0.push(Sent { id, data, step, jobs, answers, asked, tries, retry_at, is_held });
    }

    pub fn has(&self, job: JobId) -> bool {
        self.0.iter().any(|sent| sent.jobs.contains(&job))
    }

    /// Stops sending the items that hold this job's request. Returns all their jobs.
    pub fn withdraw(&mut self, job: JobId) -> Vec<JobId> {
        let holds = |sent: &mut Sent| sent.step == Step::Submit && sent.jobs.contains(&job);
        self.0.extract_if(.., holds).flat_map(|sent| sent.jobs).collect()
    }

    pub fn note(&mut self, SignedWord { word, mirror, .. }: &SignedWord) {
        if let Some(sent) = self.0.iter_mut().find(|sent| sent.id == word.item) {
            let answer = word.full_answer();
            let further = word.kept_for.clone().unwrap_or_default();
            let new = Heard { set: word.set, answer, version: word.version, further };
            let rank = |it: &Heard| (it.set, it.answer == Answer::Kept);
            if sent.answers.get(&mirror.address()).is_none_or(|known| rank(&new) >= rank(known)) {
                sent.answers.insert(mirror.address(), new);
            }
        }
    }

    pub fn take_ended(&mut self, members: &Members) -> Vec<(JobId, Step, Result<(), NotLeft>)> {
        let mut ended = Vec::new();
        self.0.retain(|sent| {
            let Some(result) = sent.result(members) else { return true };
            ended.extend(sent.jobs.iter().map(|&job| (job, sent.step, result)));
            false
        });
        ended
    }

    /// One datagram goes to all, so an item crosses the user's line once.
    pub fn send(
        &mut self,
        members: &Members,
        mut may_submit: impl FnMut() -> bool,
        commands: &mut VecDeque<LinkCommand>,
        now: Duration,
    ) {
        let bytes: u64 = self.0.iter().map(|sent| sent.data.len() as u64).sum();
        for sent in &mut self.0 {
            let is_due = sent.retry_at <= now || !members.known.is_subset(&sent.asked);
            sent.is_held = is_due && sent.step == Step::Submit && !may_submit();
            if sent.is_held {
                continue;
            } else if sent.retry_at <= now {
                let patience = backoff(PATIENCE, sent.tries, LONGEST_PATIENCE);
                sent.retry_at = now + patience + Duration::from_millis(bytes / SLOW_BYTES_PER_MS);
                // All the members that anybody has named may have gone.
                if sent.tries > 0 && !commands.contains(&LinkCommand::ListMirrors) {
                    commands.push_back(LinkCommand::ListMirrors);
                }
                sent.tries += 1;
                sent.asked.clear();
            }
            let is_lacking = |it: &&Address| !sent.is_kept_by(it, members);
            let new = Vec::from_iter(members.known.difference(&sent.asked).filter(is_lacking));
            let head = Envelope::Leave.encode();
            for mirrors in new.chunks(MIRRORS_IN_A_DATAGRAM) {
                let to = mirrors.iter().map(|&&it| (Route::control(it), head.clone())).collect();
                commands.push_back(LinkCommand::Send(Datagram { to, data: sent.data.clone() }));
            }
            sent.asked.extend(&members.known);
        }
    }

    pub fn is_overdue(&self) -> bool {
        self.0.iter().any(|sent| sent.tries >= TRIES)
    }

    pub fn timeout(&self) -> Option<Duration> {
        self.0.iter().filter(|sent| !sent.is_held).map(|sent| sent.retry_at).min()
    }
}

impl Sent {
    /// A handover passes on only what a majority of one set has kept.
    fn is_kept_by(&self, mirror: &Address, members: &Members) -> bool {
        let has_it = |mirror: &Address| {
            let heard = self.answers.get(mirror);
            heard.is_some_and(|it| it.set == members.set && it.answer == Answer::Kept)
        };
        let mut further = self.answers.get(mirror).into_iter().flat_map(|it| &it.further);
        has_it(mirror) && further.all(|set| has_majority(set, has_it))
    }

    fn result(&self, members: &Members) -> Option<Result<(), NotLeft>> {
        if members.have_majority(|mirror| self.is_kept_by(mirror, members)) {
            return Some(Ok(()));
        }
        if members.sets.is_empty() && !self.answers.is_empty() && self.tries >= TRIES {
            return Some(Err(NotLeft::NoPolicy));
        }
        let refusal = |mirror: &Address| match self.answers.get(mirror)?.answer {
            Answer::Full(limit) => Some(NotLeft::Full(limit)),
            // Its policy is known to be out of date.
            _ if self.answers[mirror].version < members.version => None,
            Answer::NotListed => Some(NotLeft::NotListed),
            Answer::OtherEpoch => Some(NotLeft::OtherEpoch),
            Answer::OtherGrant => Some(NotLeft::OtherGrant),
            Answer::Kept | Answer::Elsewhere => None,
        };
        let why = members.sets.iter().flatten().find_map(refusal)?;
        let may_succeed = members.have_majority(|mirror| refusal(mirror).is_none());
        (!may_succeed || self.tries >= TRIES).then_some(Err(why))
    }
}

fn has_majority(set: &[Address], counts: impl Fn(&Address) -> bool) -> bool {
    set.iter().filter(|it| counts(it)).count() >= quorum::size(set.len())
}
