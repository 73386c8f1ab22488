//! Results of one kind that wait for their turns at the relay.

use sealrun_link::Turn;
use sealrun_protocol::{
    JobId, Rng,
    route::{BACKLOG_UNIT_BYTES, Cargo, LinkCommand, LinkEvent},
    timers::LONGEST_HOLD,
};
use std::{collections::VecDeque, mem, time::Duration};

/// A turn's worth. With more, a busy worker would keep the others waiting. With less, the relay would
/// pay for more commits, each of which is about 14 packets whatever its size.
const QUANTUM_BYTES: usize = 384 << 10;

pub struct Line<T> {
    cargo: Cargo,
    held: VecDeque<Held<T>>,
    bytes: usize,
    /// Since when the oldest has been held.
    since: Option<Duration>,
    turn: Turn,
    has_go_ahead: bool,
    /// The jobs of the present turn whose outcomes are not committed yet.
    under_way: Vec<JobId>,
}

pub struct Held<T> {
    pub job: JobId,
    pub result: T,
    /// What it costs the relay.
    pub bytes: usize,
    pub since: Duration,
}

impl<T> Line<T> {
    pub fn new(cargo: Cargo) -> Self {
        let (held, bytes, since, turn, has_go_ahead, under_way) = Default::default();
        Self { cargo, held, bytes, since, turn, has_go_ahead, under_way }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn mean_bytes(&self) -> usize {
        self.bytes / self.held.len().max(1)
    }

    pub fn push(&mut self, new: Held<T>) {
        let index = match self.cargo {
            Cargo::Blobs => self.held.partition_point(|held| held.bytes <= new.bytes),
            _ => self.held.len(),
        };
        self.bytes += new.bytes;
        self.since.get_or_insert(new.since);
        self.held.insert(index, new);
    }

    pub fn handle_link(&mut self, event: &LinkEvent, now: Duration) {
        match *event {
            LinkEvent::InLine(cargo) if cargo == self.cargo => self.turn.handle_in_line(now),
            LinkEvent::GoAhead(cargo) if cargo == self.cargo => self.has_go_ahead = true,
            _ => {}
        }
    }

    pub fn handle_reconnected(&mut self) {
        self.turn = Turn::default();
    }

    /// The job has no more to send. The turn ends with its last.
    pub fn handle_ended(&mut self, job: JobId) -> Option<LinkCommand> {
        self.under_way.swap_remove(self.under_way.iter().position(|it| *it == job)?);
        self.under_way.is_empty().then(|| self.turn.end(self.cargo))?
    }

    /// The results that go now: a quantum at a go-ahead, and all of them unless they `may_wait`.
    pub fn take(&mut self, may_wait: bool, now: Duration) -> Vec<Held<T>> {
        let has_turn = mem::take(&mut self.has_go_ahead) && self.under_way.is_empty();
        let must_go = !may_wait || self.since.is_some_and(|since| now >= since + LONGEST_HOLD);
        let count = match (must_go, has_turn) {
            (true, _) => self.held.len(),
            (false, true) => self.quantum().0,
            (false, false) => return Vec::new(),
        };
        let taken = Vec::from_iter(self.held.drain(..count));
        // After a turn that never ended, as on full mirrors, the next one starts afresh.
        self.under_way = taken.iter().filter(|_| !must_go).map(|held| held.job).collect();
        self.recount();
        taken
    }

    pub fn remove(&mut self, job: JobId) -> Option<T> {
        let held = self.held.remove(self.held.iter().position(|held| held.job == job)?)?;
        self.recount();
        Some(held.result)
    }

    /// It gets in line once results have had `gathering` to pile up. By its turn it may hold
    /// `expected_bytes`.
    pub fn poll_command(
        &mut self,
        (gathering, expected_bytes): (Duration, usize),
        now: Duration,
        rng: &mut Rng,
    ) -> Option<LinkCommand> {
        if self.held.is_empty() && self.under_way.is_empty() {
            return self.turn.end(self.cargo);
        }
        self.ask_at(gathering).filter(|&at| at <= now)?;
        let bytes = self.quantum().1.max(expected_bytes.min(QUANTUM_BYTES));
        let size = u32::try_from(bytes.div_ceil(BACKLOG_UNIT_BYTES)).unwrap_or(u32::MAX);
        self.turn.ask((self.cargo, size), now, rng)
    }

    pub fn poll_timeout(&self, gathering: Duration) -> Option<Duration> {
        let limit = self.since? + LONGEST_HOLD;
        Some(self.ask_at(gathering).map_or(limit, |at| at.min(limit)))
    }

    fn ask_at(&self, gathering: Duration) -> Option<Duration> {
        let since = self.since.filter(|_| self.under_way.is_empty())?;
        Some(self.turn.ask_at().max(since + gathering))
    }

    /// How many results the next turn takes, and their size. A larger one goes alone.
    fn quantum(&self) -> (usize, usize) {
        let (mut count, mut bytes) = (0, 0);
        for held in &self.held {
            if count > 0 && bytes + held.bytes > QUANTUM_BYTES {
                break;
            }
            (count, bytes) = (count + 1, bytes + held.bytes);
        }
        (count, bytes)
    }

    fn recount(&mut self) {
        self.bytes = self.held.iter().map(|held| held.bytes).sum();
        self.since = self.held.iter().map(|held| held.since).min();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::from_secs(1);

    /// Each result is its own index, and sizes are in KiB.
    fn line(cargo: Cargo, sizes: &[usize]) -> Line<u8> {
        let mut line = Line::new(cargo);
        for (result, kib) in (0..).zip(sizes) {
            line.push(Held { job: JobId([result; 32]), result, bytes: kib << 10, since: NOW });
        }
        line
    }

    fn ask(line: &mut Line<u8>, now: Duration) -> Option<LinkCommand> {
        line.poll_command(Default::default(), now, &mut Rng::seeded(1))
    }

    fn go_ahead(line: &mut Line<u8>, cargo: Cargo) -> Vec<u8> {
        line.handle_link(&LinkEvent::GoAhead(cargo), NOW);
        line.take(true, NOW).into_iter().map(|held| held.result).collect()
    }

    #[test]
    fn blobs_go_the_smallest_first_and_a_large_one_alone() {
        let mut line = line(Cargo::Blobs, &[9000, 200, 100, 500]);
        for turn in [&[2, 1][..], &[3], &[0]] {
            assert_eq!(go_ahead(&mut line, Cargo::Blobs), turn);
            turn.iter().for_each(|&it| _ = line.handle_ended(JobId([it; 32])));
        }
    }

    #[test]
    fn a_repeated_go_ahead_or_another_cargos_gives_no_turn() {
        let mut line = line(Cargo::Results, &[96; 5]);
        assert_eq!(ask(&mut line, NOW), Some(LinkCommand::Backlog(Cargo::Results, 192)));
        assert!(go_ahead(&mut line, Cargo::Blobs).is_empty());
        assert_eq!(go_ahead(&mut line, Cargo::Results), [0, 1, 2, 3]);
        assert!(go_ahead(&mut line, Cargo::Results).is_empty());
        let ends = [0, 1, 2, 3].map(|it| line.handle_ended(JobId([it; 32])));
        assert_eq!(ends, [None, None, None, Some(LinkCommand::Backlog(Cargo::Results, 0))]);
        assert!(line.take(true, NOW).is_empty());
        assert_eq!(ask(&mut line, NOW), Some(LinkCommand::Backlog(Cargo::Results, 48)));
    }

    #[test]
    fn it_asks_until_it_has_a_place_and_again_on_a_new_connection() {
        let (mut line, later) = (line(Cargo::Results, &[2]), |seconds| NOW * seconds);
        assert!(ask(&mut line, NOW).is_some() && ask(&mut line, NOW).is_none());
        assert!(ask(&mut line, later(2)).is_some());
        line.handle_link(&LinkEvent::InLine(Cargo::Results), later(2));
        assert!(ask(&mut line, later(9)).is_none());
        line.handle_reconnected();
        assert!(ask(&mut line, later(9)).is_some());
    }

    #[test]
    fn a_turn_that_never_ends_holds_the_rest_only_for_the_longest_hold() {
        let mut line = line(Cargo::Blobs, &[500, 600]);
        ask(&mut line, NOW);
        assert_eq!(go_ahead(&mut line, Cargo::Blobs), [0]);
        assert_eq!(line.poll_timeout(Duration::ZERO), Some(NOW + LONGEST_HOLD));
        assert_eq!(line.take(true, NOW + LONGEST_HOLD).len(), 1);
        assert_eq!(ask(&mut line, NOW + LONGEST_HOLD), Some(LinkCommand::Backlog(Cargo::Blobs, 0)));
        assert_eq!(line.poll_timeout(Duration::ZERO), None);
    }
}
