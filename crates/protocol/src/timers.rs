//! Every wait whose length depends on another, in the same party or a different one.
//!
//! Each group ends with the relations that it must keep, so a change that breaks one fails to
//! compile. Safety rests on none of them. A wait that depends on no other stays beside its use.

use std::time::Duration;

// A party and its node.

/// A party pings this often, which is under the 20 s after which some proxies cut an idle connection.
pub const IDLE_PING: Duration = secs(18);
/// Silence for this long makes a party end its connection, even with nowhere else to go.
pub const GIVE_UP: Duration = secs(15);
/// The same for a node. Each ping is repeated until it is answered.
pub const PARTY_SILENCE: Duration = secs(45);
/// The step between a party's probes, before allowing for the round trip.
pub const PROBE_STEP: Duration = ms(90);
/// A node answers unasked after this long, if a party's pings may be stuck behind its own data.
pub const PONG_AFTER: Duration = ms(60);
/// The most patience that a busy node asks for, and that parties and other nodes grant.
pub const LONGEST_PATIENCE: Duration = secs(4);
/// A node says that a recipient is absent no more often than this.
pub const ABSENT_GAP: Duration = ms(250);

const _: () = assert!(shorter(IDLE_PING.saturating_mul(2), PARTY_SILENCE));
const _: () = assert!(shorter(IDLE_PING.saturating_add(GIVE_UP), PARTY_SILENCE));
const _: () = assert!(shorter(PONG_AFTER, PROBE_STEP));
const _: () = assert!(shorter(LONGEST_PATIENCE, GIVE_UP));

// Coming back after a node is lost.

pub const DIAL_TIMEOUT: Duration = secs(10);
/// How long a node waits for a login.
pub const LOGIN_TIMEOUT: Duration = secs(20);
/// The longest pause between two dials, unless there are very many URLs.
pub const LONGEST_REDIAL: Duration = secs(2);
/// When a node dies, all its workers are absent for a moment. For this long, only a user's question
/// makes a client search their mirrors.
pub const RECONNECTING: Duration = secs(3);
/// A node holds datagrams for an absent party for this long: enough to restart or find another node.
pub const HOLD: Duration = secs(30);
/// An unreachable member is waited for this long before a spare takes its place.
pub const REPLACE_AFTER: Duration = secs(300);

const _: () = assert!(shorter(DIAL_TIMEOUT, LOGIN_TIMEOUT));
const _: () = assert!(shorter(LONGEST_REDIAL, RECONNECTING));
const _: () = assert!(shorter(GIVE_UP.saturating_add(DIAL_TIMEOUT), HOLD));
const _: () = assert!(shorter(PARTY_SILENCE.saturating_add(HOLD), REPLACE_AFTER));

// A client and its worker.

/// The longest gap between a client's repeats. It bounds how long a worker's return, or the loss of
/// its last message, can go unnoticed, unless answers themselves take about as long.
pub const LONGEST_RETRY: Duration = secs(4);
/// An upload whose request has not been repeated for this long loses its room.
pub const ABANDONED_AFTER: Duration = secs(15);
/// How long the word that an outcome came waits for a message to share.
pub const RECEIVED_DELAY: Duration = secs(3);
/// How long a worker waits for that word before it leaves the outcome on its mirrors.
pub const DEPOSIT_GRACE: Duration = secs(4);
/// After [`crate::message::WorkerMessage::Rush`], both wait this long, since the word costs the
/// relay six packets.
pub const RUSH_DELAY: Duration = secs(12);

const _: () = assert!(shorter(LONGEST_RETRY.saturating_mul(3), ABANDONED_AFTER));
const _: () = assert!(shorter(RECEIVED_DELAY, DEPOSIT_GRACE) && shorter(DEPOSIT_GRACE, RUSH_DELAY));

// Working off an outage.

/// A node waits this long for a party to say that its turn is over. With less than a commit takes
/// after a node's death, the line would go on moving while nothing is answered.
pub const TURN_LASTS: Duration = secs(3);

const _: () = assert!(shorter(LONGEST_REDIAL, TURN_LASTS));

// Two copies of one worker.

/// How often a worker whose jobs are running asks its mirrors whether it is fenced.
pub const FENCE_PROBE: Duration = secs(2);
/// How often a leader that cannot commit looks for its rival's first entry.
pub const RIVAL_PROBE: Duration = ms(500);
/// How long the other copy gets to learn that it is fenced, and to kill its tasks.
pub const FENCE_WAIT: Duration = secs(4);
/// How long a rival that has outbid a leader gets to finish its election.
pub const RIVAL_PATIENCE: Duration = secs(10);

const _: () = assert!(shorter(FENCE_PROBE.saturating_add(RIVAL_PROBE), FENCE_WAIT));
const _: () = assert!(shorter(RIVAL_PROBE, RIVAL_PATIENCE));

// A coordinator or a pool, and its standbys.

/// How often a standby asks whether the running copy is there, and reads the journal's new entries.
pub const PULSE: Duration = secs(1);
/// The least silence after which it takes over.
pub const TAKE_OVER_AFTER: Duration = secs(3);
/// The same for a copy that has yet to answer in its term. A new pool first waits for the coordinator.
pub const TAKEOVER_LASTS: Duration = secs(8);

const _: () = assert!(shorter(PULSE.saturating_mul(2), TAKE_OVER_AFTER));
const _: () = assert!(shorter(LONGEST_REDIAL, TAKE_OVER_AFTER));
const _: () = assert!(shorter(TAKE_OVER_AFTER, TAKEOVER_LASTS));

// Moving pieces.

/// The longest gap between two probes of a peer that is silent.
pub const LONGEST_PROBE_GAP: Duration = secs(1);
/// A mirror drops pieces that it cannot place after this long. A worker that is still there has
/// probed by then, and sends them again.
pub const UNPLACED_FOR: Duration = secs(10);
/// A mirror remembers for this long that it refused a reader. It may only have been behind.
pub const REFUSAL_LASTS: Duration = ms(500);
/// How long a mirror's check of a reader may take. Readers ask again.
pub const CHECK_PATIENCE: Duration = secs(5);
/// How long every source must go on saying that it lacks a piece. One may be starting or mending.
pub const LACK_PATIENCE: Duration = secs(10);
/// How often mirrors are asked about a blob under repair, and so how long a minority that does not
/// answer is waited for before the blob is called lost.
pub const REVIEW_EVERY: Duration = secs(5);

const _: () = assert!(shorter(LONGEST_PROBE_GAP, UNPLACED_FOR));
const _: () = assert!(shorter(REFUSAL_LASTS.saturating_add(CHECK_PATIENCE), LACK_PATIENCE));
const _: () = assert!(shorter(REVIEW_EVERY, LACK_PATIENCE));

const fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

const fn shorter(this: Duration, than: Duration) -> bool {
    this.as_nanos() < than.as_nanos()
}
