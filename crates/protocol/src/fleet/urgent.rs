//! Whose urgent jobs go before other people's. That changes nothing about what they may run.

use super::{Access, Edit, EditError, Fact, FactId, Kind, Roster};
use std::collections::BTreeSet;

impl Roster {
    /// The people and groups that were given this right.
    pub fn urgent_names(&self) -> BTreeSet<&str> {
        self.facts()
            .filter_map(|it| if let Fact::Urgent(to) = it.1 { Some(&**to) } else { None })
            .collect()
    }

    /// The entries of those people, and of those groups' members.
    pub fn urgent_people(&self) -> Vec<FactId> {
        let names = self.urgent_names();
        if names.is_empty() {
            return Vec::new();
        }
        let access = Access::of(self);
        let has_it = |name: &str| access.groups_of(name).chain([name]).any(|it| names.contains(it));
        let people = self.parties(Kind::Person).filter(|(_, it)| it.is_live() && has_it(&it.name));
        people.map(|(id, _)| id).collect()
    }
}

impl Edit {
    pub fn allow_urgent(&mut self, to: &str) -> Result<(), EditError> {
        if !self.is_group(to) {
            self.live(Kind::Person, to)?;
        }
        if !self.roster.urgent_names().contains(to) {
            self.insert(Fact::Urgent(to.into()));
        }
        Ok(())
    }

    pub fn disallow_urgent(&mut self, to: &str) -> Result<(), EditError> {
        if !self.roster.urgent_names().contains(to) {
            return Err(EditError::Unknown("such grant for anyone", to.into()));
        }
        self.remove(|fact| matches!(fact, Fact::Urgent(it) if it == to));
        Ok(())
    }
}
