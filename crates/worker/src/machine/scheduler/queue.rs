//! Accepted jobs that wait for a slot. Users take turns, and each user's jobs go by priority, and
//! then in order.

use sealrun_protocol::{JobId, job::Priority};
use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque},
    time::Duration,
};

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
    /// Each user and task whose first job has had its turn and waits for resources, and since when.
    waitlist: Vec<(String, String, Duration)>,
    /// How many jobs each task has here.
    by_task: BTreeMap<String, usize>,
    /// The users whose urgent jobs go before all others.
    pub may_jump: HashSet<String>,
    urgent: usize,
    len: usize,
    bytes: usize,
}

#[derive(Default)]
struct User {
    /// By task, so that a task at its own limit holds up no other.
    tasks: BTreeMap<String, VecDeque<(Order, JobId)>>,
    /// Those of them that are on the waitlist.
    waitlisted: BTreeSet<String>,
    /// For each of those, the move since which the user has waited for it.
    since: BTreeMap<String, u64>,
    bytes: usize,
}

/// Where a job belongs in the queue.
pub struct Place {
    pub user: String,
    pub task: String,
    pub order: Order,
    pub request_bytes: usize,
}

/// Of one user's jobs, the least starts first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Order {
    /// By a gap.
    pub is_held: bool,
    pub priority: Priority,
    /// Counts up as jobs are accepted.
    pub number: u64,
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

    pub fn is_full_for(&self, user: &str, task: &str, priority: Priority) -> bool {
        // Jobs that it would pass do not count.
        let last_of_few = |it: &User| Some(it.tasks.get(task)?.get(FEW_JOBS - 1)?.0);
        let has_many = |it: &&User| last_of_few(it).is_some_and(|it| it.priority <= priority);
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
        self.urgent += usize::from(place.order.priority == Priority::Urgent);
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
        if let Some(job) = self.peek_jumper(&can_start, &fits) {
            return Some(job);
        }
        let mut firsts = self.turns.iter().filter_map(|user| {
            let (job, task) = self.first_of(user, &can_start, |_, job| fits(job))?;
            Some((self.users[user].since[task], job, task))
        });
        let first @ (_, job, task) = firsts.next()?;
        Some(if is_scarce(task) {
            firsts.filter(|it| it.2 == task).fold(first, Ord::min).1
        } else {
            job
        })
    }

    /// Likewise, among the jobs that go before other people's.
    pub fn peek_jumper(
        &self,
        can_start: impl Fn(&str) -> bool,
        fits: impl Fn(JobId) -> bool,
    ) -> Option<JobId> {
        if self.urgent == 0 || self.may_jump.is_empty() {
            return None;
        }
        let fits = |order: Order, job| order.priority == Priority::Urgent && fits(job);
        let mut users = self.turns.iter().filter(|user| self.may_jump.contains(*user));
        users.find_map(|user| self.first_of(user, &can_start, fits)).map(|(job, _)| job)
    }

    /// Whether it goes before other people's jobs.
    pub fn jumps(&self, place: &Place) -> bool {
        place.order.priority == Priority::Urgent && self.may_jump.contains(&place.user)
    }

    /// Whether a job of the same user and a higher priority waits only for its turn.
    pub fn is_outranked(
        &self,
        place: &Place,
        can_start: impl Fn(&str) -> bool,
        fits: impl Fn(JobId) -> bool,
    ) -> bool {
        let fits = |order: Order, job| order.priority < place.order.priority && fits(job);
        self.first_of(&place.user, can_start, fits).is_some()
    }

    /// [`Self::peek`] passes over this user's task until one of its jobs is taken.
    pub fn join_waitlist(&mut self, Place { user, task, .. }: &Place, tick: Duration) {
        self.users.get_mut(user).expect("it is queued").waitlisted.insert(task.clone());
        self.waitlist.push((user.clone(), task.clone(), tick));
    }

    pub fn is_waitlisted(&self, place: &Place) -> bool {
        !self.waitlist.is_empty()
            && self.users.get(&place.user).is_some_and(|it| it.waitlisted.contains(&place.task))
    }

    /// The first job of each, with the time of its joining.
    pub fn waitlist(&self) -> impl Iterator<Item = (JobId, Duration)> {
        self.waitlist.iter().map(|(user, task, since)| (self.users[user].tasks[task][0].1, *since))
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
        self.leave_waitlist(place);
        self.remove(place);
    }

    pub fn remove(&mut self, place: &Place) {
        let Some(index) = self.index(place) else { return };
        if self.is_waitlisted(place) && self.users[&place.user].tasks[&place.task].len() == 1 {
            self.leave_waitlist(place);
        }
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
        self.urgent -= usize::from(place.order.priority == Priority::Urgent);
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
    pub fn reorder(&mut self, order_of: impl Fn(JobId) -> Order) {
        for jobs in self.users.values_mut().flat_map(|user| user.tasks.values_mut()) {
            jobs.iter_mut().for_each(|(order, job)| *order = order_of(*job));
            jobs.make_contiguous().sort();
        }
    }

    /// An upper estimate of how many jobs start before this one.
    pub fn jobs_ahead(&self, place: &Place) -> u64 {
        let tasks = self.users.get(&place.user).into_iter().flat_map(|user| user.tasks.values());
        let mine: usize = tasks.map(|jobs| jobs.partition_point(|job| job.0 < place.order)).sum();
        let by_turns = (mine + 1) * self.turns.len();
        let place = match self.jumps(place) {
            true => by_turns.min(self.urgent),
            false if self.may_jump.is_empty() => by_turns,
            false => by_turns + self.urgent,
        };
        place.min(self.len).saturating_sub(1) as u64
    }

    fn first_of(
        &self,
        user: &str,
        can_start: impl Fn(&str) -> bool,
        fits: impl Fn(Order, JobId) -> bool,
    ) -> Option<(JobId, &str)> {
        let User { tasks, waitlisted, .. } = &self.users[user];
        let tasks = tasks.iter().filter(|(task, _)| !waitlisted.contains(*task) && can_start(task));
        let fronts = tasks.filter_map(|(task, jobs)| Some((*jobs.front()?, task.as_str())));
        let ((_, job), task) = fronts.filter(|&((order, job), _)| fits(order, job)).min()?;
        Some((job, task))
    }

    fn leave_waitlist(&mut self, place: &Place) {
        if self.is_waitlisted(place) {
            self.users.get_mut(&place.user).expect("it is queued").waitlisted.remove(&place.task);
            self.waitlist.retain(|(user, task, _)| (user, task) != (&place.user, &place.task));
        }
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
        fill_with(queue, user, task, Priority::Normal)
    }

    fn fill_with(queue: &mut Queue, user: &str, task: &str, priority: Priority) -> usize {
        let before = queue.len();
        while !queue.is_full_for(user, task, priority) {
            let (user, task, order) = (
                user.into(),
                task.into(),
                Order { is_held: false, priority, number: queue.len() as u64 },
            );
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
        let more =
            [Priority::Low, Priority::Urgent].map(|it| fill_with(&mut queue, "ann", "slow", it));
        assert_eq!(more, [0, FEW_JOBS]);
        (0..100).for_each(|user| _ = fill(&mut queue, &user.to_string(), "slow"));
        assert!(queue.bytes <= MAX_BYTES + RESERVE_BYTES + REQUEST_BYTES + BYTES_PER_JOB);
    }
}
