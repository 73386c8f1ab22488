//! A limit on how many of an account's shims start a job at once, over all its workers.
//!
//! Without it, many workers with short jobs keep hundreds of processes runnable, and the threads
//! that commit journals wait seconds for a core. The limit is a System V semaphore: that serves
//! waiters in order, has a timeout, needs no shared folder, and takes back a dead shim's turn.
//!
//! Nothing but timing depends on it, so after any error a job starts without a turn.

use std::io;
use std::num::NonZero;
use std::thread;
use std::time::Duration;

use libc::{IPC_CREAT, IPC_NOWAIT, SEM_UNDO, c_int, sembuf};
use sealrun_protocol::Hash;

use super::check;

/// The holders may be frozen, or stuck on another worker's disk.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
const FEWEST_TURNS: usize = 2;

/// The semaphores of the set.
const FREE: u16 = 0;
const IS_FILLED: u16 = 1;

#[derive(Clone, Copy)]
pub struct Turns(c_int);

/// Taken until it is dropped.
pub struct Turn(Turns);

impl Turns {
    /// One for every two cores. Call it outside the sandbox, which may change the account's ID.
    pub fn open() -> io::Result<Self> {
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let count = (cores / 2).clamp(FEWEST_TURNS, i16::MAX as usize);
        // With the count, so that a worker that is confined to a few cores does not limit the others.
        let name = format!("sealrun-turns-{}-{count}", rustix::process::geteuid().as_raw());
        let [a, b, c, d, ..] = Hash::of(name.as_bytes()).0;
        Self::open_set(libc::key_t::from_le_bytes([a, b, c, d]), count as i16)
    }

    fn open_set(key: libc::key_t, count: i16) -> io::Result<Self> {
        // SAFETY: it takes no pointer.
        let turns = Self(check(unsafe { libc::semget(key, 2, IPC_CREAT | 0o600) })? as c_int);
        // A new set holds zeros. These steps happen all or not at all, so only one shim fills it.
        let fill = [step(IS_FILLED, 0, IPC_NOWAIT), step(IS_FILLED, 1, 0), step(FREE, count, 0)];
        match turns.apply(&fill, Duration::ZERO) {
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => Err(error),
            _ => Ok(turns),
        }
    }

    /// Waits for a turn, but not for long, counting what the caller has `waited` already.
    pub fn take(self, waited: Duration) -> Option<Turn> {
        let wait = LONGEST_WAIT.saturating_sub(waited);
        self.apply(&[step(FREE, -1, SEM_UNDO)], wait).ok().map(|()| Turn(self))
    }

    fn apply(self, steps: &[sembuf], wait: Duration) -> io::Result<()> {
        let timeout =
            libc::timespec { tv_sec: wait.as_secs() as _, tv_nsec: wait.subsec_nanos() as _ };
        let (first, count) = (steps.as_ptr(), steps.len());
        // SAFETY: the call only reads the steps and the timeout.
        check(unsafe { libc::syscall(libc::SYS_semtimedop, self.0, first, count, &timeout) })?;
        Ok(())
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let _ = self.0.apply(&[step(FREE, 1, SEM_UNDO)], Duration::ZERO);
    }
}

fn step(sem_num: u16, sem_op: i16, flags: c_int) -> sembuf {
    sembuf { sem_num, sem_op, sem_flg: flags as i16 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Instant;

    #[test]
    fn turns_are_limited_and_nobody_waits_for_long() {
        let key = 0x5ea1_0000 + std::process::id() as libc::key_t;
        // The second must not add to the turns.
        let [turns, again] = [(); 2].map(|()| Turns::open_set(key, 2).unwrap());
        let (first, second, asked) =
            (turns.take(Duration::ZERO), again.take(Duration::ZERO), Instant::now());
        let (third, waited) = (turns.take(Duration::ZERO), asked.elapsed());
        let had_first = first.map(drop).is_some();
        let fourth = turns.take(Duration::ZERO);
        // SAFETY: this command takes no pointer.
        unsafe { libc::semctl(turns.0, 0, libc::IPC_RMID) };
        assert!(had_first && second.is_some() && third.is_none() && fourth.is_some());
        assert!(waited >= LONGEST_WAIT);
        assert!(turns.take(Duration::ZERO).is_none());
    }
}
