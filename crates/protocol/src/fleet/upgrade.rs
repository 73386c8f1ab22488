//! Reads what releases up to 0.4.0 left on the mirrors, for a party whose fleet has no log yet.
//!
//! They kept whole rosters there, and each use of a ticket or change of key in a register of its own.

use super::{Bulletin, Fact, Kind, Membership, Registers, Roster, Value, admin};
use crate::{Address, Secret};
use std::collections::{BTreeMap, BTreeSet, HashSet};

/// Returns the fleet's secret, if the party is an administrator.
pub(super) fn read_rosters<'a>(
    roster: &mut Roster,
    &Membership { fleet, reader_key, .. }: &Membership,
    held: impl Iterator<Item = &'a Bulletin>,
    has_quorum: impl Fn(&Bulletin) -> bool,
) -> Option<Secret> {
    let is_old = |it: &&Bulletin| it.verify(fleet, roster).is_some_and(|it| it.summary.is_none());
    let (mut old, mut secret) = (Vec::from_iter(held.filter(is_old)), None);
    old.sort_by_key(|it| !has_quorum(it));
    // A mirror that missed an administrator's removal may hold what that one has written since.
    let counts =
        |it: &&&Bulletin| has_quorum(it) || !old.iter().any(|by| by.has_removed(it.signer()));
    for sealed in old.iter().filter(counts) {
        let Some(contents) = sealed.verify(fleet, roster) else { continue };
        roster.apply(admin::as_roster(fleet, contents.admins.clone()));
        let is_newer = contents.version > roster.version();
        if let Some((stored, its_secret)) = contents.open(&reader_key) {
            roster.apply(stored);
            secret = secret.or(its_secret);
        } else if is_newer && has_quorum(sealed) {
            roster.leave_out();
        }
    }
    end_the_revoked(roster);
    secret
}

/// The addresses whose successors would count.
pub(super) fn open_keys(roster: &Roster) -> Vec<Address> {
    let parties = roster.parties(Kind::Person).chain(roster.parties(Kind::Worker));
    parties.filter(|(_, it)| it.is_live()).filter_map(|(_, it)| it.open_key()).collect()
}

/// One counts if a mirror had stored that it was chosen, or a quorum has it.
pub(super) fn follow_successions(roster: &mut Roster, answers: &[Registers], quorum: usize) {
    let mut votes = BTreeMap::<_, BTreeSet<_>>::new();
    let values = answers
        .iter()
        .enumerate()
        .flat_map(|(at, it)| it.successions.iter().map(move |it| (at, it)));
    let mut values = Vec::from_iter(values);
    values.sort_by_key(|(_, value)| !matches!(value, Value::Chosen(..)));
    for (mirror, value) in values {
        let (time_ms, succession, needed) = match value {
            Value::Chosen(at, it, majority_ms) => (majority_ms.unwrap_or(*at).min(*at), it, 1),
            Value::Succession(at, it) => (*at, it, quorum),
            _ => continue,
        };
        let (from, to) = (succession.from(), succession.to());
        let is_free = !roster.is_taken(to);
        let party = roster.parties_mut().find(|it| it.is_live() && it.open_key() == Some(from));
        if let Some(party) = party.filter(|it| it.address().is_some() || time_ms < it.expires_ms) {
            let voters = votes.entry((from, to)).or_default();
            voters.insert(mirror);
            if is_free && voters.len() >= needed && succession.is_genuine() {
                party.succeed(succession);
            }
        }
    }
}

/// A revocation by name covered an invitation that another administrator made at the same time.
fn end_the_revoked(roster: &mut Roster) {
    let names = roster.facts().filter_map(|(_, fact)| match fact {
        Fact::Revoked(name) => Some(name.clone()),
        _ => None,
    });
    let names = HashSet::<_>::from_iter(names);
    for person in
        roster.parties_mut().filter(|it| it.kind == Kind::Person && names.contains(&it.name))
    {
        person.ended_ms.get_or_insert(0);
    }
}
