//! A quorum is more than half of a set of mirrors, so any two quorums share one.

use crate::{Address, route::MirrorInfo};

/// Of a set with so many members.
pub fn size(members: usize) -> usize {
    members / 2 + 1
}

/// The highest value that a quorum has reached, given one value for each member.
pub fn reached<T: Ord>(values: impl IntoIterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable_by(|a, b| b.cmp(a));
    let last = size(values.len()) - 1;
    values.into_iter().nth(last)
}

/// The relay's mirrors, once each: its address if that is known, and whether it is up.
pub fn voters(list: &[MirrorInfo]) -> Vec<(Option<Address>, bool)> {
    let voter = |it: &MirrorInfo| (it.keys.as_ref().map(|keys| keys.address()), it.up);
    let mut mirrors = Vec::from_iter(list.iter().map(voter));
    mirrors.sort_unstable();
    mirrors.dedup_by(|a, b| a.0.is_some() && a.0 == b.0);
    mirrors
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn half_is_no_quorum() {
        let reached_by = |members| reached([9, 7, 1, 4].into_iter().take(members));
        assert_eq!([0, 1, 2, 3, 4].map(reached_by), [None, Some(9), Some(7), Some(7), Some(4)]);
        assert_eq!([0, 1, 2, 3, 4].map(size), [1, 1, 2, 2, 3]);
    }
}
