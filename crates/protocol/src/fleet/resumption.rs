//! An administrator's word that the fleet's workers may go on after most of the relay's disks were lost.

use super::{Fact, Roster};
use crate::Address;
use minicbor::{Decode, Encode};

/// It stands for good, since a worker may be away for months. It is of no use after another loss,
/// because a mirror's address goes with its disk.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Resumption {
    /// The mirrors whose disks were lost.
    #[n(0)]
    pub lost: Vec<Address>,
    /// The workers that need a word of their own. A copy shares its original's address, so this
    /// also holds an original that knows of no copy.
    #[n(1)]
    pub left_out: Vec<Address>,
    #[n(2)]
    pub given_ms: u64,
}

impl Roster {
    /// Whether a word names all these mirrors, and neither it nor a later one leaves the worker out.
    pub fn resumes(&self, worker: Address, lost: &[Address]) -> bool {
        let words = || {
            self.facts().filter_map(|(_, fact)| match fact {
                Fact::Resumption(word) => Some(word),
                _ => None,
            })
        };
        let left_out_ms = words().filter(|it| it.left_out.contains(&worker)).map(|it| it.given_ms);
        let left_out_ms = left_out_ms.max();
        let names_all = |word: &Resumption| lost.iter().all(|mirror| word.lost.contains(mirror));
        !lost.is_empty() && words().any(|it| names_all(it) && Some(it.given_ms) > left_out_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_word_covers_only_its_loss_and_the_workers_that_no_later_word_leaves_out() {
        let [a, b, c, x, y] = [1, 2, 3, 4, 5].map(|byte| Address([byte; 32]));
        let word = |lost: &[Address], left_out: &[Address], given_ms| {
            let (lost, left_out) = (lost.into(), left_out.into());
            (10 + given_ms, Fact::Resumption(Resumption { lost, left_out, given_ms }))
        };
        let first = Roster::from_iter([word(&[a, b], &[y], 1)]);
        assert!(first.resumes(x, &[b, a]));
        assert!(!first.resumes(y, &[a, b]));
        assert!(!first.resumes(x, &[a, b, c]) && !first.resumes(x, &[]));

        let both = Roster::from_iter([word(&[a, b], &[y], 1), word(&[c], &[x], 2)]);
        assert!(!both.resumes(x, &[a, b]));
        assert!(both.resumes(y, &[c]) && !both.resumes(y, &[a, b]));
    }
}
