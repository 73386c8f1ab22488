//! Accepted jobs that wait for a slot. Users take turns, and each user's jobs go in order.

use sealrun_protocol::JobId;
use std::collections::{BTreeMap, HashMap, VecDeque};

/// Memory for waiting jobs. One user may take three quarters of it.
const MAX_BYTES: usize = 96 << 20;
/// Beyond those limits each user may still queue a few jobs of each task, in this much more. So a
/// task that is at its slots shuts out no other.
const RESERVE_BYTES: usize = 32 << 20;
const FEW_JOBS: usize = 8;
const BYTES_PER_JOB: usize = 1024;
/// A turn is one job, or this many short ones, whose outcomes then share a message.
const SHORT_JOBS_PER_TURN: u32 = 32;

#[derive(Default)]
pub struct Queue {
    users: HashMap<String, User>,
    turns: VecDeque<String>,
    /// Short jobs that the user at the front has had in this turn.
    taken: u32,
    /// Counts the jobs that come and go.
    moves: u64,
    /// How many jobs each task has here.
    by_task: BTreeMap<String, usize>,
    len: usize,
    bytes: usize,
}

#[derive(Default)]
struct User {
    /// By task, so that a task at its own limit holds up no other.
    tasks: BTreeMap<String, VecDeque<(u64, JobId)>>,
    /// For each of those, the move since which the user has waited for it.
    since: BTreeMap<String, u64>,
    bytes: usize,
}

/// Where a job belongs in the queue.
pub struct Place {
    pub user: String,
    pub task: String,
    /// Counts up as jobs are accepted, but those that a gap holds come last.
    pub order: u64,
    pub request_bytes: usize,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn by_task(&self) -> impl Iterator<Item = (&str, usize)> {
        self.by_task.iter().map(|(task, &count)| (task.as_str(), count))
    }

    pub fn is_full(&self) -> bool {
        self.bytes > MAX_BYTES
    }

    pub fn is_full_for(&self, user: &str, task: &str) -> bool {
        let has_many = |it: &&User| it.tasks.get(task).is_some_and(|jobs| jobs.len() >= FEW_JOBS);
        match self.users.get(user).filter(has_many) {
            Some(user) => self.is_full() || user.bytes > MAX_BYTES / 4 * 3,
            None => self.bytes > MAX_BYTES + RESERVE_BYTES,
        }
    }

    pub fn push(&mut self, job: JobId, place: &Place) {
        let user = self.users.entry(place.user.clone()).or_insert_with(|| {
            self.turns.push_back(place.user.clone());
            User::default()
        });
        self.moves += 1;
        if !user.since.contains_key(&place.task) {
            user.since.insert(place.task.clone(), self.moves);
        }
        let jobs = user.tasks.entry(place.task.clone()).or_default();
        jobs.insert(jobs.partition_point(|&(order, _)| order < place.order), (place.order, job));
        user.bytes += place.bytes();
        self.bytes += place.bytes();
        self.len += 1;
        *self.by_task.entry(place.task.clone()).or_default() += 1;
    }

    /// The next job among the tasks that can start. A user with none of those keeps their place.
    /// A job that does not fit holds up only its user's later jobs of its task.
    ///
    /// A task that `is_scarce` has turns of its own, or a user's other jobs would use up theirs.
    pub fn peek(
        &self,
        can_start: impl Fn(&str) -> bool,
        is_scarce: impl Fn(&str) -> bool,
        fits: impl Fn(JobId) -> bool,
    ) -> Option<JobId> {
        // Or every user would be looked at in vain, again and again.
        self.by_task.keys().find(|task| can_start(task))?;
        let mut firsts = self.turns.iter().map(|user| &self.users[user]).filter_map(|user| {
            let tasks = user.tasks.iter().filter(|(task, _)| can_start(task));
            let fronts = tasks.filter_map(|(task, jobs)| Some((*jobs.front()?, task)));
            let ((_, job), task) = fronts.filter(|((_, job), _)| fits(*job)).min()?;
            Some((user.since[task], job, task))
        });
        let first @ (_, job, task) = firsts.next()?;
        Some(if is_scarce(task) {
            firsts.filter(|it| it.2 == task).fold(first, Ord::min).1
        } else {
            job
        })
    }

    pub fn users(&self) -> impl Iterator<Item = &str> {
        self.turns.iter().map(String::as_str)
    }

    pub fn first_of_each_task(&self, user: &str) -> impl Iterator<Item = JobId> {
        let tasks = self.users.get(user).into_iter().flat_map(|user| user.tasks.values());
        tasks.filter_map(|jobs| Some(jobs.front()?.1))
    }

    /// Removes a job that is starting, and passes the turn on.
    pub fn take(&mut self, place: &Place, short: bool) {
        self.moves += 1;
        let since = self.users.get_mut(&place.user).and_then(|it| it.since.get_mut(&place.task));
        since.into_iter().for_each(|since| *since = self.moves);
        self.taken += 1;
        let keeps_turn = short && self.taken < SHORT_JOBS_PER_TURN;
        if !keeps_turn && let Some(index) = self.turns.iter().position(|user| *user == place.user) {
            let user = self.turns.remove(index);
            self.turns.extend(user);
            self.taken = 0;
        }
        self.remove(place);
    }

    pub fn remove(&mut self, place: &Place) {
        let Some(index) = self.index(place) else { return };
        let user = self.users.get_mut(&place.user).expect("it has an index");
        let jobs = user.tasks.get_mut(&place.task).expect("it has an index");
        jobs.remove(index);
        if jobs.is_empty() {
            user.tasks.remove(&place.task);
            user.since.remove(&place.task);
        }
        user.bytes -= place.bytes();
        self.bytes -= place.bytes();
        self.len -= 1;
        let left = self.by_task.get_mut(&place.task).expect("it has an index");
        *left -= 1;
        if *left == 0 {
            self.by_task.remove(&place.task);
        }
        if user.tasks.is_empty() {
            self.users.remove(&place.user);
            if self.turns.pop_back_if(|user| *user == place.user).is_none()
                && let Some(index) = self.turns.iter().position(|user| *user == place.user)
            {
                self.turns.remove(index);
                self.taken = 0;
            }
        }
    }

    /// Call it when the jobs' places have other orders.
    pub fn reorder(&mut self, order_of: impl Fn(JobId) -> u64) {
        for jobs in self.users.values_mut().flat_map(|user| user.tasks.values_mut()) {
            jobs.iter_mut().for_each(|(order, job)| *order = order_of(*job));
            jobs.make_contiguous().sort();
        }
    }

    /// An upper estimate of how many jobs start before this one.
    pub fn jobs_ahead(&self, place: &Place) -> u64 {
        let tasks = self.users.get(&place.user).into_iter().flat_map(|user| user.tasks.values());
        let mine: usize = tasks.map(|jobs| jobs.partition_point(|job| job.0 < place.order)).sum();
        ((mine + 1) * self.turns.len()).min(self.len).saturating_sub(1) as u64
    }

    fn index(&self, place: &Place) -> Option<usize> {
        let jobs = self.users.get(&place.user)?.tasks.get(&place.task)?;
        jobs.binary_search_by_key(&place.order, |&(order, _)| order).ok()
    }
}

impl Place {
    fn bytes(&self) -> usize {
        self.request_bytes + BYTES_PER_JOB
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REQUEST_BYTES: usize = 100_000;

    /// Returns how many jobs it took.
    fn fill(queue: &mut Queue, user: &str, task: &str) -> usize {
        let before = queue.len();
        while !queue.is_full_for(user, task) {
            let (user, task, order) = (user.into(), task.into(), queue.len() as u64);
            queue
                .push(JobId::default(), &Place { user, task, order, request_bytes: REQUEST_BYTES });
        }
        queue.len() - before
    }

    #[test]
    fn a_full_queue_takes_a_few_jobs_of_other_users_and_tasks_in_bounded_memory() {
        let mut queue = Queue::default();
        assert!(fill(&mut queue, "ann", "slow") > 2 * fill(&mut queue, "bob", "slow"));
        assert!(queue.is_full());
        assert_eq!([fill(&mut queue, "ann", "pcr"), fill(&mut queue, "cy", "slow")], [FEW_JOBS; 2]);
        (0..100).for_each(|user| _ = fill(&mut queue, &user.to_string(), "slow"));
        assert!(queue.bytes <= MAX_BYTES + RESERVE_BYTES + REQUEST_BYTES + BYTES_PER_JOB);
    }
}
