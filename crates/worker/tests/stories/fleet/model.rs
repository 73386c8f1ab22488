//! Seeded sequences of local and fleet commands about one person, against a model of the guide's rules.

use super::{BOB, DAY_MS, fleet, local::tasks};
use sealrun_protocol::{
    Rng,
    fleet::{Grant, Terms},
};
use sealrun_worker::Command;

const TASKS: [&str; 2] = ["a", "b"];
const IDENTITIES: [usize; 2] = [BOB, 2];
/// A bit for each of [`TASKS`], and one for all others.
type Set = u8;
const ALL: Set = 0b111;

#[derive(Clone, Copy, Debug)]
enum Step {
    /// An empty set takes the grant away.
    Allow(Set),
    AllowGroup(Set),
    Member(bool),
    Revoke,
    Replace(usize),
    /// An empty set revokes.
    Local(Set),
    Restart,
}

#[derive(Clone, Copy, Default)]
struct Model {
    identity: usize,
    is_revoked: bool,
    own: Set,
    of_group: Set,
    is_member: bool,
    /// The word of the worker's administrator, until the fleet ends the identity.
    local: Option<Set>,
    /// The last local grant. The fleet never gives more.
    limit: Set,
    /// A local grant that passed to this identity, with no revocation between.
    inherited: Set,
}

impl Model {
    fn may_run(&self, identity: usize) -> Set {
        let listed = self.own | if self.is_member { self.of_group } else { 0 };
        let by_fleet = if self.is_revoked { 0 } else { listed & self.limit | self.inherited };
        if identity == self.identity { self.local.unwrap_or(by_fleet) } else { 0 }
    }

    /// Returns whether the command would be taken.
    fn take(&mut self, step: Step) -> bool {
        match step {
            Step::Allow(_) | Step::Member(_) if self.is_revoked => return false,
            Step::Allow(set) if set != self.own => self.own = set,
            Step::AllowGroup(set) if set != self.of_group => self.of_group = set,
            Step::Member(is_member) if is_member != self.is_member => self.is_member = is_member,
            Step::Allow(_) | Step::AllowGroup(_) | Step::Member(_) => return false,
            Step::Revoke => (self.is_revoked, self.local, self.inherited) = (true, None, 0),
            Step::Replace(identity) => {
                let local = self.local.take().unwrap_or(self.inherited);
                self.inherited = if self.is_revoked { 0 } else { local };
                (self.identity, self.is_revoked) = (identity, false);
            }
            Step::Local(0) => self.local = Some(0),
            Step::Local(set) => (self.local, self.limit) = (Some(set), set),
            Step::Restart => {}
        }
        true
    }
}

#[test]
fn who_may_run_what_follows_the_model_whenever_the_worker_hears_of_each_edit() {
    (0..100).for_each(compare);
}

fn compare(seed: u64) {
    let ((mut bench, mut admin), mut rng) = (fleet(), Rng::seeded(seed));
    bench.add_tasks(&TASKS.map(|it| format!("\n[tasks.{it}]\ncommand = ['/bin/true']\n")).concat());
    let mut model = Model { identity: BOB, own: ALL, limit: ALL, ..Model::default() };
    let mut story = Vec::new();
    for _ in 0..30 {
        let (step, before) = (draw(&mut rng), model);
        if !model.take(step) {
            continue;
        }
        let is_told = rng.below(2) == 0;
        story.push((step, is_told));
        let mut allow = |to, set| {
            admin.edit(&mut bench, |edit| match set {
                0 => edit.disallow(to, None).unwrap(),
                _ => edit.allow(Grant { tasks: names(set), ..Grant::of_all(to) }).unwrap(),
            })
        };
        match step {
            Step::Allow(set) => allow("bob", set),
            Step::AllowGroup(set) => allow("lab", set),
            Step::Member(true) => {
                admin.edit(&mut bench, |it| it.add_to_group("lab", "bob").unwrap())
            }
            Step::Member(false) => {
                admin.edit(&mut bench, |it| it.remove_from_group("lab", "bob").unwrap())
            }
            Step::Revoke => admin.edit(&mut bench, |it| it.revoke("bob").unwrap()),
            Step::Replace(identity) => {
                let terms = Terms { ttl_ms: DAY_MS, replace: true, ..Terms::default() };
                admin.invite(&mut bench, "bob", &terms, identity);
            }
            Step::Local(set) => {
                // An edit that the worker has yet to hear of would count as the later word.
                admin.tell(&mut bench);
                let (name, address) = ("bob".into(), bench.users[model.identity].address());
                let command = match set {
                    0 => Command::Revoke { name },
                    _ => Command::Allow { name, address, tasks: names(set) },
                };
                if let Err(why) = bench.command(command).unwrap() {
                    // The name is still the last identity's until the next has had a grant.
                    assert!(why.contains("--replace") && before.may_run(model.identity) == 0);
                    (model, _) = (before, story.pop());
                }
            }
            Step::Restart => bench.restart(),
        }
        for identity in IDENTITIES.into_iter().filter(|_| is_told) {
            admin.tell(&mut bench);
            let listed = bench.card(identity).grant.map(|_| tasks(&mut bench, identity));
            let bit = |task: String| 1 << TASKS.iter().position(|it| *it == task).unwrap_or(2);
            let found = listed.into_iter().flatten().fold(0, |set, task| set | bit(task));
            assert_eq!(found, model.may_run(identity), "seed {seed}, user {identity}: {story:?}");
        }
    }
}

fn draw(rng: &mut Rng) -> Step {
    let set = [0, 0, 0b01, 0b10, 0b11, ALL][rng.below(6) as usize];
    match rng.below(9) {
        0 => Step::Allow(set),
        1 => Step::AllowGroup(set),
        2 => Step::Member(rng.below(2) == 0),
        3 => Step::Revoke,
        4 | 5 => Step::Replace(IDENTITIES[rng.below(2) as usize]),
        6 | 7 => Step::Local(set),
        _ => Step::Restart,
    }
}

fn names(set: Set) -> Vec<String> {
    let named = TASKS.iter().enumerate().filter(|(bit, _)| set != ALL && set >> bit & 1 == 1);
    named.map(|(_, &task)| task.into()).collect()
}
