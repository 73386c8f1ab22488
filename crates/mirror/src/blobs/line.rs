//! The workers whose finished results wait for room.
//!
//! Room is promised to one segment at a time, so several results can each have a part of it, and none
//! can end. The others therefore give way to the one that lacks least. A worker tells all its mirrors
//! the same rank, so they agree on which that is.

use sealrun_protocol::Address;
use sealrun_transfer::wire::{Need, Turn};
use std::{collections::BTreeMap, time::Duration};

/// A worker that is still waiting says so every second.
const PLACE_LASTS: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Line(BTreeMap<Address, Waiting>);

struct Waiting {
    need: Need,
    institute: Option<String>,
    heard_at: Duration,
}

/// The bytes that one worker could add, by each limit.
#[derive(Clone, Copy)]
pub struct Room {
    pub disk: u64,
    pub institute: u64,
    pub own: u64,
}

impl Line {
    pub fn join(&mut self, worker: Address, institute: Option<String>, need: Need, now: Duration) {
        self.0.insert(worker, Waiting { need, institute, heard_at: now });
    }

    pub fn note_admitted(&mut self, worker: Address, bytes: u64) {
        self.0.entry(worker).and_modify(|it| it.need.lacks = it.need.lacks.saturating_sub(bytes));
    }

    /// The worker whose turn it is, if this one waits behind it.
    pub fn ahead_of(&mut self, worker: Address, now: Duration) -> Option<Address> {
        self.0.retain(|_, it| now < it.heard_at + PLACE_LASTS);
        self.0.get(&worker)?;
        let ranked = self.0.iter().filter_map(|(&worker, it)| Some((it.need.rank?, worker)));
        ranked.min().map(|(_, first)| first).filter(|&first| first != worker)
    }

    /// `ahead` is from [`Self::ahead_of`]. Each worker comes with its own room.
    pub fn turn(&self, (worker, room): (Address, Room), ahead: Option<(Address, Room)>) -> Turn {
        let holds = self.0.get(&worker).is_some_and(|it| it.need.holds > 0);
        let is_short = ahead.and_then(|ahead| self.leaves_short(worker, 0, ahead));
        Turn {
            could_fit: self.could_fit(worker, room),
            give_way: is_short.filter(|&it| holds || !it),
        }
    }

    /// Whether the first lacks room that it shares with this worker, once that has taken so many more
    /// bytes. `None` if the first could not fit here anyway.
    pub fn leaves_short(
        &self,
        worker: Address,
        bytes: u64,
        (first, room): (Address, Room),
    ) -> Option<bool> {
        let (own, other) = (self.0.get(&worker)?, self.0.get(&first)?);
        let shared = if own.institute == other.institute { room.institute } else { u64::MAX };
        let wanted = other.need.lacks.saturating_add(bytes);
        self.could_fit(first, room).then(|| other.need.lacks > 0 && wanted > room.disk.min(shared))
    }

    /// Whether its result would fit if all the others gave way.
    fn could_fit(&self, worker: Address, room: Room) -> bool {
        let Some(own) = self.0.get(&worker) else { return false };
        let (mut disk, mut institute) = (room.disk, room.institute);
        for (_, other) in self.0.iter().filter(|(other, _)| **other != worker) {
            disk = disk.saturating_add(other.need.holds);
            if other.institute == own.institute {
                institute = institute.saturating_add(other.need.holds);
            }
        }
        own.need.lacks <= disk.min(institute).min(room.own)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORKERS: [Address; 2] = [Address([1; 32]), Address([2; 32])];
    const AMPLE: Room = Room { disk: 1000, institute: 1000, own: 1000 };

    /// What the second is told. The first lacks 30, and the second holds 50.
    fn second_turn(institutes: [&str; 2], room: Room, now: Duration) -> Option<bool> {
        let mut line = Line::default();
        for (at, lacks) in [30, 40].into_iter().enumerate() {
            let need = Need { lacks, holds: 50, rank: Some(lacks) };
            line.join(WORKERS[at], Some(institutes[at].into()), need, at as u32 * now);
        }
        let ahead = line.ahead_of(WORKERS[1], now).map(|first| (first, room));
        assert_eq!(line.ahead_of(WORKERS[0], now), None);
        line.turn((WORKERS[1], room), ahead).give_way
    }

    #[test]
    fn a_worker_gives_way_only_where_that_helps() {
        let (same, apart, now) = (["a", "a"], ["a", "b"], Duration::ZERO);
        assert_eq!(second_turn(apart, Room { disk: 29, ..AMPLE }, now), Some(true));
        assert_eq!(second_turn(apart, Room { disk: 30, ..AMPLE }, now), Some(false));
        assert_eq!(second_turn(same, Room { institute: 0, ..AMPLE }, now), Some(true));
        assert_eq!(second_turn(apart, Room { institute: 0, ..AMPLE }, now), None);
        assert_eq!(second_turn(same, Room { disk: 0, own: 29, ..AMPLE }, now), None);
        assert_eq!(second_turn(same, Room { disk: 0, ..AMPLE }, PLACE_LASTS), None);
    }
}
