//! Notices a segment that has been deleted, or of which only an earlier part is left.
//!
//! The home's guards would be blind to its jobs, so no request is made until it is back or `repair`
//! has given it up. Questions and cancels go on.

use super::{Files, HEADER_BYTES, Locked, Name, Outbox, Writer, copies, manifest};
use crate::{Error, Result, error::At};
use std::collections::{BTreeMap, BTreeSet};

/// Segments, with the lengths that their names promise.
pub type Lengths = BTreeMap<Name, u64>;

impl Locked<'_> {
    pub fn check_complete(&mut self) -> Result<()> {
        let Outbox { dir, writer, .. } = &*self.outbox;
        if !self.is_complete
            && let Some((name, _)) = missing(dir, *writer)?.pop_first()
        {
            return Err(Error::Incomplete(dir.path().join(name.to_string())));
        }
        self.is_complete = true;
        Ok(())
    }
}

/// With how many bytes each is known to lack.
pub fn missing(dir: &Files, writer: Writer) -> Result<Lengths> {
    let (mut wanted, by_all) = (manifest::seen(dir, writer), manifest::seen_by_all(dir));
    // Another machine's last segments are often on their way, and their copies cannot be missed.
    let old = by_all.iter().filter(|it| !copies::is_kept(it.0, |name| by_all.contains_key(name)));
    old.for_each(|(name, len)| keep_longest(&mut wanted, (name.clone(), *len)));
    let present = present(dir)?;
    // A writer skips no number.
    let mut last = BTreeMap::new();
    for name in present.keys() {
        let Some(writer) = name.writer else { continue };
        let first = last.insert(writer, name.number).map_or(name.number, |it| it + 1);
        (first..name.number).for_each(|it| _ = wanted.entry(Name::new(it, writer)).or_default());
    }
    let files = dir.names().at(dir.path())?;
    let given_up = BTreeSet::from_iter(files.iter().filter_map(|file| {
        let (segment, _) = file.split_once(".repaired-").or(file.split_once(".damaged"))?;
        Some(Name::parse(segment)?.plain())
    }));
    let lacks = |(name, len): (Name, u64)| match present.get(&name) {
        _ if given_up.contains(&name) => None,
        Some(&has) => (has < len).then(|| (name, len - has)),
        None => Some((name, len.max(HEADER_BYTES))),
    };
    Ok(wanted.into_iter().filter_map(lacks).collect())
}

/// What the writer's next manifest must remember.
pub fn ever_seen(dir: &Files, writer: Writer) -> Result<Lengths> {
    let mut seen = manifest::seen(dir, writer);
    present(dir)?.into_iter().for_each(|segment| keep_longest(&mut seen, segment));
    Ok(seen)
}

pub fn keep_longest(all: &mut Lengths, (name, len): (Name, u64)) {
    all.entry(name).and_modify(|it| *it = len.max(*it)).or_insert(len);
}

/// Copies with a suffix come and go.
fn present(dir: &Files) -> Result<Lengths> {
    let plain = dir.segments()?.into_iter().filter(|name| name.suffix.is_empty());
    Ok(plain.map(|name| (name.clone(), dir.named_len(&name).unwrap_or(0))).collect())
}
