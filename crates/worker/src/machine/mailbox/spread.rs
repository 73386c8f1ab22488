//! When to note in the log that every member has held its deposits. See [`Everywhere`].

use sealrun_protocol::mailbox::Everywhere;
use std::time::Duration;

/// A note takes a commit, so many deposits share one.
const PROMPTLY: Duration = Duration::from_secs(1);
/// The same for small results without a key, most of which are being collected meanwhile.
const LATER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Spread {
    uncommitted: usize,
    unnoted: Option<Unnoted>,
}

/// The entries in which there may be deposits that no note covers.
struct Unnoted {
    first: u64,
    last: u64,
    /// The last that has a keyed or large result.
    last_prompt: u64,
    due_at: Duration,
}

impl Spread {
    pub fn note_made(&mut self) {
        self.uncommitted += 1;
    }

    /// A deposit that was [made](Self::note_made) lies in entry `seq`, or before it.
    pub fn note_committed(&mut self, seq: u64, is_prompt: bool, now: Duration) {
        self.uncommitted -= 1;
        self.cover(seq, is_prompt, now);
    }

    pub fn cover(&mut self, seq: u64, is_prompt: bool, now: Duration) {
        let new = Unnoted { first: seq, last: seq, last_prompt: 0, due_at: now + LATER };
        let unnoted = self.unnoted.get_or_insert(new);
        unnoted.last = seq;
        if is_prompt {
            (unnoted.last_prompt, unnoted.due_at) = (seq, unnoted.due_at.min(now + PROMPTLY));
        }
    }

    pub fn is_noted(&self) -> bool {
        self.uncommitted == 0 && self.unnoted.is_none()
    }

    /// `None` until a note would cover a deposit. Every member has the entries up to `held`.
    pub fn due_at(&self, held: u64) -> Option<Duration> {
        self.unnoted.as_ref().filter(|it| it.first <= held).map(|it| it.due_at)
    }

    pub fn take_note(&mut self, held: u64, now: Duration) -> Everywhere {
        if let Some(Unnoted { last, last_prompt, .. }) = self.unnoted.take()
            && last > held
        {
            let due_at = now + if last_prompt > held { PROMPTLY } else { LATER };
            self.unnoted = Some(Unnoted { first: held + 1, last, last_prompt, due_at });
        }
        Everywhere(held)
    }
}
