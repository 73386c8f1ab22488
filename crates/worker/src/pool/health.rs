//! Which members fail a task that others get through.
//!
//! A broken member is also the quickest, so it would take most of a sweep. This only steers dispatch,
//! so none of it is in the journal.

use sealrun_protocol::{Address, backoff};
use std::{cell::LazyCell, collections::BTreeMap, time::Duration};

/// So many failures in a row set a member aside.
const STRIKES: u32 = 5;
const FIRST_REST: Duration = Duration::from_secs(10);
const LONGEST_REST: Duration = Duration::from_secs(600);

/// By task and member.
#[derive(Default)]
pub struct Health {
    tasks: BTreeMap<String, BTreeMap<Address, Runs>>,
    /// How many runs have ended, which dates each.
    ended: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Sound,
    /// Its last run failed, so it gets no job ahead of its slots.
    Doubted,
    /// From then on it may have one job, which shows whether it is mended.
    Aside(Duration),
}

/// A member that could have the job.
pub struct Peer {
    pub address: Address,
    pub is_on: bool,
}

/// Of one task on one member.
#[derive(Clone, Copy, Default)]
struct Runs {
    succeeded_at: u64,
    /// The failures since then, and the date of the first.
    failures: u32,
    failing_since: u64,
    /// Those that the job cannot be blamed for, since a peer fared better.
    strikes: u32,
    rests: u32,
    rests_until: Duration,
}

impl Standing {
    pub fn is_aside(self) -> bool {
        matches!(self, Self::Aside(_))
    }
}

impl Health {
    pub fn note_success(&mut self, task: &str, member: Address) {
        self.ended += 1;
        *self.runs_mut(task, member) = Runs { succeeded_at: self.ended, ..Runs::default() };
    }

    pub fn note_failure(
        &mut self,
        task: &str,
        member: Address,
        peers: impl Iterator<Item = Peer>,
        tick: Duration,
    ) {
        self.ended += 1;
        let (date, own) = (self.ended, self.runs_mut(task, member));
        own.failing_since = if own.failures == 0 { date } else { own.failing_since };
        (own.failures, own.strikes) = (own.failures + 1, own.strikes + 1);
        if own.strikes >= STRIKES && tick >= own.rests_until {
            own.rests_until = tick + backoff(FIRST_REST, own.rests, LONGEST_REST);
            own.rests += 1;
        }
        if self.standings(task, peers)(member) == Standing::Sound {
            self.pardon(task);
        }
    }

    /// Gives any member's standing among these peers. It reads them once, and only if one has failed.
    pub fn standings<'a>(
        &'a self,
        task: &str,
        peers: impl Iterator<Item = Peer> + 'a,
    ) -> impl Fn(Address) -> Standing + 'a {
        let members = self.tasks.get(task);
        let runs = move |at| members.and_then(|it| it.get(&at)).copied().unwrap_or_default();
        // One whose runs may still be under way gets the benefit of the doubt.
        let date = move |Peer { address, is_on }| match runs(address) {
            Runs { failures: 0, .. } if is_on => u64::MAX,
            other => other.last_success(),
        };
        let last_success = LazyCell::new(move || peers.map(date).max().unwrap_or(0));
        move |member| match runs(member) {
            own if own.failures == 0 || *last_success < own.failing_since => Standing::Sound,
            own if own.strikes < STRIKES => Standing::Doubted,
            own => Standing::Aside(own.rests_until),
        }
    }

    /// Each task and member that may be set aside.
    pub fn suspects(&self) -> impl Iterator<Item = (&str, Address)> {
        self.tasks.iter().flat_map(|(task, members)| {
            members.iter().filter(|it| it.1.strikes >= STRIKES).map(move |it| (&**task, *it.0))
        })
    }

    /// Somebody has changed the member, so it starts afresh.
    pub fn forget(&mut self, member: Address) {
        self.tasks.retain(|_, members| {
            members.remove(&member);
            !members.is_empty()
        });
    }

    /// The task fails everywhere, which must not count against a member once other jobs succeed.
    fn pardon(&mut self, task: &str) {
        let members = self.tasks.get_mut(task).expect("it has just failed");
        let last_success = members.values().map(Runs::last_success).max().unwrap_or(0);
        for runs in members.values_mut().filter(|it| it.failing_since > last_success) {
            (runs.strikes, runs.rests, runs.rests_until) = Default::default();
        }
    }

    fn runs_mut(&mut self, task: &str, member: Address) -> &mut Runs {
        if !self.tasks.contains_key(task) {
            self.tasks.insert(task.into(), BTreeMap::new());
        }
        self.tasks.get_mut(task).expect("it is there").entry(member).or_default()
    }
}

impl Runs {
    /// It counts for nothing once this member keeps failing too.
    fn last_success(&self) -> u64 {
        if self.failures < STRIKES { self.succeeded_at } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBERS: [Address; 3] = [Address([0; 32]), Address([1; 32]), Address([2; 32])];

    fn peers() -> impl Iterator<Item = Peer> {
        MEMBERS.into_iter().map(|address| Peer { address, is_on: true })
    }

    /// `a` is a success on the first member, `B` a failure on the second, and so on.
    fn after(runs: &str) -> [Standing; 3] {
        let mut health = Health::default();
        for (second, run) in (0..).zip(runs.bytes()) {
            let member = MEMBERS[usize::from(run.to_ascii_lowercase() - b'a')];
            match run.is_ascii_lowercase() {
                true => health.note_success("t", member),
                false => health.note_failure("t", member, peers(), Duration::from_secs(second)),
            }
        }
        MEMBERS.map(health.standings("t", peers()))
    }

    #[test]
    fn five_failures_set_a_member_aside_until_it_succeeds() {
        use Standing::*;
        let aside = |seconds| Aside(Duration::from_secs(seconds));
        assert_eq!(after("AAAA"), [Doubted, Sound, Sound]);
        assert_eq!(after("AAAAA"), [aside(14), Sound, Sound]);
        // The others fail now and then too.
        assert_eq!(after("AAAAAbcBC"), [aside(14), Sound, Sound]);
        assert_eq!(after("AAAAAbcbcbcbcbA"), [aside(34), Sound, Sound]);
        assert_eq!(after("AAAAAba"), [Sound; 3]);
    }

    #[test]
    fn jobs_that_fail_everywhere_set_nobody_aside() {
        use Standing::*;
        assert_eq!(after("AAAAAABBBBBBC"), [Sound; 3]);
        assert_eq!(after("AAAAAABBBBBBCc"), [Doubted, Doubted, Sound]);
        // The last good job ends after the first bad one.
        assert_eq!(after("AcAAAABBBBBCCCCC"), [Sound; 3]);
    }
}
