//! A pool's tasks. Each name stands for the definition that most of its members have, of those that are on.

use sealrun_protocol::{Address, Amount, Hash, message::TaskInfo, pool::Definition};
use std::{cmp::Reverse, collections::BTreeMap};

#[derive(Default)]
pub struct Catalogue {
    /// The usual version of each comes first.
    tasks: BTreeMap<String, Vec<Version>>,
    /// Those that need a key on any member. A reagent sits in one instrument.
    reagents: BTreeMap<String, TaskInfo>,
}

pub struct Version {
    pub definition: Definition,
    /// Those that have it, and are large enough.
    pub members: Vec<Address>,
    /// The others, each with its needs there and all that it has.
    pub too_small: Vec<(Address, Amount, Amount)>,
}

impl Catalogue {
    pub fn new<'a>(members: impl Iterator<Item = (Address, &'a Vec<Definition>)>) -> Self {
        let (mut this, mut versions) = (Self::default(), BTreeMap::new());
        for (member, task) in members.flat_map(|(at, all)| all.iter().map(move |it| (at, it))) {
            let version = versions.entry((&task.info.name, task.digest)).or_insert_with(|| {
                Version { definition: task.clone(), members: Vec::new(), too_small: Vec::new() }
            });
            let size = task.info.needs.zip(task.resources);
            if size.is_some() {
                // The pool must know that it has needs on any member.
                version.definition = task.clone();
            }
            match size.filter(|(needs, total)| !needs.fits_in(*total)) {
                Some((needs, total)) => version.too_small.push((member, needs, total)),
                None => version.members.push(member),
            }
            if task.info.require_key {
                this.reagents.insert(task.info.name.clone(), task.info.clone());
            }
        }
        for ((name, _), version) in versions {
            if !this.is_reagent(name) {
                this.tasks.entry(name.clone()).or_default().push(version);
            }
        }
        this
    }

    /// Members that are off only break a tie. Returns whether any task has another usual version now.
    pub fn count_votes(&mut self, is_on: impl Fn(&Address) -> bool) -> bool {
        let mut has_changed = false;
        for versions in self.tasks.values_mut().filter(|it| it.len() > 1) {
            let usual = versions[0].definition.digest;
            versions.sort_by_cached_key(|it| {
                Reverse((it.holders().filter(&is_on).count(), it.holders().count()))
            });
            has_changed |= versions[0].definition.digest != usual;
        }
        has_changed
    }

    pub fn definitions(&self) -> impl Iterator<Item = &Definition> {
        self.tasks.values().map(|it| &it[0].definition)
    }

    pub fn reagents(&self) -> impl Iterator<Item = &TaskInfo> {
        self.reagents.values()
    }

    pub fn is_reagent(&self, task: &str) -> bool {
        self.reagents.contains_key(task)
    }

    pub fn versions(&self, task: &str) -> &[Version] {
        self.tasks.get(task).map_or(&[], Vec::as_slice)
    }

    /// The one with this digest, or else the usual one.
    pub fn version(&self, task: &str, pin: Option<Hash>) -> Option<&Version> {
        self.versions(task).iter().find(|it| pin.is_none_or(|pin| pin == it.definition.digest))
    }

    /// The tasks of which this member has another version than the usual one.
    pub fn odd_on(&self, member: Address) -> impl Iterator<Item = &String> {
        let has = move |it: &Version| it.holders().any(|it| it == member);
        self.tasks.iter().filter(move |(_, all)| all[1..].iter().any(has)).map(|(name, _)| name)
    }
}

impl Version {
    fn holders(&self) -> impl Iterator<Item = Address> {
        self.members.iter().copied().chain(self.too_small.iter().map(|it| it.0))
    }
}
