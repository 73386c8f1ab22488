//! Mirrors that are in the same sets are interchangeable, so two worlds that differ only by
//! swapping them hash alike, and the search visits one.

use std::hash::{BuildHasher, Hash, Hasher};

use foldhash::quality::FixedState;

use crate::log::{Id, MIRRORS};
use crate::world::{Role, Worker, World};

impl Hash for World {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut mirrors: [u64; MIRRORS] = std::array::from_fn(|index| self.all_about(Id(index)));
        mirrors.sort_unstable();
        (mirrors, &self.seen_by_liars, self.budget).hash(hasher);
        (self.starts, self.told_accepted, self.told_refused).hash(hasher);
        (self.told_outcome, self.outcome_replaced).hash(hasher);
        for worker in self.workers.iter().flatten() {
            let Worker { log, synced, ballot, role, may_spawn, is_running, process, supervisors } =
                worker;
            let office = match role {
                Role::Candidate(_) => None,
                Role::Leader(leader) => Some((leader.first_entry, leader.authorised)),
            };
            (log, synced, ballot, may_spawn, is_running, office, process, supervisors).hash(hasher);
        }
    }
}

impl World {
    /// Hashes a mirror, and what each worker has heard of it, without its name.
    fn all_about(&self, id: Id) -> u64 {
        let mut hasher = FixedState::default().build_hasher();
        let backup = self.backup.as_ref().filter(|(of, _)| *of == id).map(|(_, mirror)| mirror);
        (self.kinds[id.0], &self.mirrors[id.0], self.gone.has(id), backup).hash(&mut hasher);
        for worker in self.workers.iter().flatten() {
            match &worker.role {
                Role::Candidate(candidate) => {
                    let sets = [candidate.restored, candidate.recounted];
                    (candidate.votes[id.0], sets.map(|set| set.has(id))).hash(&mut hasher)
                }
                Role::Leader(leader) => {
                    let sets = [
                        leader.lost,
                        leader.ahead,
                        leader.admitted,
                        leader.newcomers,
                        leader.consulted,
                    ];
                    (leader.matched[id.0], sets.map(|set| set.has(id))).hash(&mut hasher);
                }
            }
        }
        hasher.finish()
    }
}
