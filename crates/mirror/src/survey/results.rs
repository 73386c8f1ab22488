//! Works out which small results are on fewer than a quorum, from what each mirror says that it lacks.
//!
//! Any one member may be the witness of an entry, but no two. A result that no mirror has is not
//! short, since nobody could copy it.

use super::{Answer, Details};
use sealrun_protocol::{Address, policy::Version, quorum};
use std::collections::{BTreeMap, BTreeSet};

/// Each mirror's answer to one [`super::Topic::Lacking`].
pub struct Lists<'a> {
    members: &'a [Address],
    lists: BTreeMap<Address, List>,
}

struct List {
    seqs: Vec<u64>,
    next: Option<u64>,
    details: Option<Details>,
}

impl<'a> Lists<'a> {
    pub fn new(members: &'a [Address], answers: BTreeMap<Address, Answer>) -> Self {
        let list = |(from, answer)| match answer {
            Answer::Lacking(seqs, next, details) => Some((from, List { seqs, next, details })),
            _ => None,
        };
        Self { members, lists: answers.into_iter().filter_map(list).collect() }
    }

    pub fn end_of(&self, mirror: Address) -> Option<Version> {
        Some(self.lists.get(&mirror)?.details.as_ref()?.last)
    }

    /// Whether a quorum has a log that ends so. Its last entries may never have been committed.
    pub fn is_log_copied(&self, end: Version) -> bool {
        let best = self.members.iter().filter_map(|&member| self.end_of(member)).max();
        self.is_on_quorum(|list| list.reaches(end.min(best.unwrap_or(end))))
    }

    /// Where the lists go on, unless nothing up to `end` can be short beyond them.
    pub fn next(&self, end: Version) -> Option<u64> {
        let has_the_rest = |it: &List| it.seqs.is_empty() && it.next.is_none() && it.reaches(end);
        self.limit().filter(|&next| next <= end.1 && !self.is_on_quorum(has_the_rest))
    }

    /// The entries with a result that is short, each with whether `own` lacks such a result.
    pub fn short(&self, own: Address) -> Vec<(u64, bool)> {
        let members = self.members.iter().filter_map(|it| self.lists.get(it)?.details.as_ref());
        // Only what is no longer needed is trimmed.
        let first = members.map(|it| it.first_seq).max().unwrap_or(0);
        let judged = first..self.limit().unwrap_or(u64::MAX);
        let listed = self.lists.values().flat_map(|list| &list.seqs);
        let judge = |&seq: &u64| {
            let known = Vec::from_iter(self.lists.values().filter_map(|list| list.entry(seq)));
            let term = known.iter().map(|(term, _)| *term).max().unwrap_or(0);
            let results = known.iter().map(|(_, bits)| 8 * bits.len()).max().unwrap_or(1);
            let is_short = |&index: &usize| {
                let holds = |list: &List| list.holds((term, seq), index);
                self.lists.values().any(holds) && !self.is_on_quorum(holds)
            };
            let is_wanted = |index| self.lists.get(&own).is_some_and(|it| it.lacks(seq, index));
            Some((seq, (0..results).filter(is_short).map(is_wanted).max()?))
        };
        BTreeSet::from_iter(listed.filter(|seq| judged.contains(seq)))
            .into_iter()
            .filter_map(judge)
            .collect()
    }

    /// Nothing is judged beyond the shortest list.
    fn limit(&self) -> Option<u64> {
        self.lists.values().filter_map(|list| list.next).min()
    }

    fn is_on_quorum(&self, holds: impl Fn(&List) -> bool) -> bool {
        let lists = self.members.iter().filter_map(|member| self.lists.get(member));
        lists.filter(|list| holds(list)).count() >= quorum::size(self.members.len())
    }
}

impl List {
    fn reaches(&self, end: Version) -> bool {
        self.details.as_ref().is_none_or(|it| it.last >= end)
    }

    fn holds(&self, (term, seq): Version, index: usize) -> bool {
        let has_entry =
            |it: &Details| it.last.0 >= term && (it.first_seq..=it.last.1).contains(&seq);
        self.details.as_ref().is_none_or(has_entry) && !self.lacks(seq, index)
    }

    fn lacks(&self, seq: u64, index: usize) -> bool {
        match self.entry(seq) {
            Some((_, bits)) => bits.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1),
            None => self.seqs.contains(&seq),
        }
    }

    fn entry(&self, seq: u64) -> Option<(u64, &[u8])> {
        let (term, bits) =
            self.details.as_ref()?.entries.get(self.seqs.binary_search(&seq).ok()?)?;
        Some((*term, bits))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIRRORS: [Address; 4] =
        [Address([1; 32]), Address([2; 32]), Address([3; 32]), Address([4; 32])];

    /// Three members and a former one, each with the results that it lacks of entry 5, and its end.
    fn short(logs: [(u8, u64); 4]) -> Vec<(u64, bool)> {
        let answer = |(bits, last): (u8, u64)| {
            let (seqs, entries) =
                (bits != 0).then(|| (5, (1, vec![bits].into()))).into_iter().unzip();
            Answer::Lacking(seqs, None, Some(Details { first_seq: 1, last: (1, last), entries }))
        };
        Lists::new(&MIRRORS[..3], MIRRORS.into_iter().zip(logs.map(answer)).collect())
            .short(MIRRORS[0])
    }

    #[test]
    fn one_witness_is_fine_and_two_are_not() {
        assert_eq!(short([(3, 9), (0, 9), (0, 9), (3, 9)]), []);
        assert_eq!(short([(3, 9), (3, 9), (0, 9), (0, 9)]), [(5, true)]);
        assert_eq!(short([(0, 9), (3, 9), (0, 4), (0, 9)]), [(5, false)]);
    }

    #[test]
    fn a_lost_result_is_not_short_and_hides_none_that_is() {
        assert_eq!(short([(1, 9), (1, 9), (3, 9), (1, 9)]), []);
        assert_eq!(short([(3, 9), (3, 9), (3, 9), (1, 9)]), [(5, true)]);
    }
}
