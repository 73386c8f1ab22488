//! A pool's tasks: of each name, the definition that most of its members have.

use sealrun_protocol::{Address, Amount, message::TaskInfo, pool::Definition};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Catalogue {
    tasks: BTreeMap<String, (Definition, BTreeSet<Address>)>,
    /// Those that need a key on any member. A reagent sits in one instrument.
    reagents: BTreeMap<String, TaskInfo>,
    /// Each task, with a member that defines it in another way.
    pub odd: Vec<(String, Address)>,
    /// For each task, the members that are too small for it, with its needs there and all that they have.
    pub too_small: BTreeMap<String, Vec<(Address, Amount, Amount)>>,
}

impl Catalogue {
    pub fn new<'a>(members: impl Iterator<Item = (Address, &'a Vec<Definition>)>) -> Self {
        let (mut this, mut variants) = (Self::default(), BTreeMap::new());
        for (member, task) in members.flat_map(|(at, all)| all.iter().map(move |it| (at, it))) {
            let variant = variants.entry((&task.info.name, task.digest));
            let (shown, members) = variant.or_insert((task, BTreeSet::new()));
            members.insert(member);
            if let Some((needs, total)) = task.info.needs.zip(task.resources) {
                // The pool must know that it has needs on any member.
                *shown = task;
                if !needs.fits_in(total) {
                    let too_small = this.too_small.entry(task.info.name.clone()).or_default();
                    too_small.push((member, needs, total));
                }
            }
            if task.info.require_key {
                this.reagents.insert(task.info.name.clone(), task.info.clone());
            }
        }
        let mut variants = Vec::from_iter(variants.into_values());
        variants.retain(|(task, _)| !this.is_reagent(&task.info.name));
        variants.sort_by_key(|(_, members)| members.len());
        for (task, members) in variants {
            let name = &task.info.name;
            let rarer = this.tasks.insert(name.clone(), (task.clone(), members));
            this.odd.extend(rarer.into_iter().flat_map(|it| it.1).map(|it| (name.clone(), it)));
        }
        for (name, (_, members)) in &mut this.tasks {
            this.too_small.get(name).into_iter().flatten().for_each(|it| _ = members.remove(&it.0));
        }
        this
    }

    pub fn definitions(&self) -> impl Iterator<Item = &Definition> {
        self.tasks.values().map(|it| &it.0)
    }

    pub fn reagents(&self) -> impl Iterator<Item = &TaskInfo> {
        self.reagents.values()
    }

    pub fn is_reagent(&self, task: &str) -> bool {
        self.reagents.contains_key(task)
    }

    pub fn members_with(&self, task: &str) -> impl Iterator<Item = &Address> {
        self.tasks.get(task).into_iter().flat_map(|it| &it.1)
    }
}
