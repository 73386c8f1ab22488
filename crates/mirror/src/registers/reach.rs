//! Keeps a fleet's last list of each person's workers, past bulletins that have none.
//!
//! An earlier release writes no list, and any may lack the room. That must not let somebody read
//! again whose grant was taken away. The bulletin with the list goes to a slot that no party reads,
//! since it has been replaced in every other respect.

use super::values::{Writes, read_entry};
use crate::{Error, store::Store};
use sealrun_protocol::{
    Address, Hash, codec,
    fleet::{Bulletin, Value},
};
use sealrun_storage::Disk;

pub fn kept<D: Disk>(store: &mut Store<D>, fleet: Address) -> Result<Option<Bulletin>, Error> {
    Ok(match read_entry(store, slot(fleet), 1)? {
        Some(Value::Bulletin(bulletin)) => Some(bulletin),
        _ => None,
    })
}

/// The one whose list counts. After a recovery, the kept one may be from a branch that was given up.
pub fn last<'a>(live: &[&'a Bulletin], kept: Option<&'a Bulletin>) -> Option<&'a Bulletin> {
    let newest = live.iter().map(|it| it.version()).max()?;
    let listing = live.iter().copied().filter(|it| it.has_reach());
    let kept = kept.filter(|it| it.version() <= newest);
    kept.into_iter().chain(listing).max_by_key(|it| it.version())
}

/// What to write before any of `all` is dropped. They are the held bulletins and a new, genuine one.
pub fn save(fleet: Address, all: &[&Bulletin], kept: Option<&Bulletin>) -> Writes {
    let is_needed = all.iter().max_by_key(|it| it.version()).is_some_and(|it| !it.has_reach());
    let is_news = |it: &&Bulletin| kept.is_none_or(|kept| kept.version() != it.version());
    let last = last(all, kept).filter(|_| is_needed).filter(is_news);
    Vec::from_iter(last.map(|it| (slot(fleet), codec::encode(it))))
}

fn slot(fleet: Address) -> Address {
    Address(Hash::labelled("sealrun/1/fleet/reach", &[&fleet.0]).0)
}
