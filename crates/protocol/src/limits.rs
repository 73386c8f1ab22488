//! Every limit that two parties must agree on.

const KIB: usize = 1024;
const DAY_MS: u64 = 24 * 3600 * 1000;

/// One WebSocket message. Libraries keep a buffer of the largest message for each connection.
pub const MAX_MESSAGE_BYTES: usize = 256 * KIB;
/// All heads and the data of one datagram. The rest of a message is left for routes.
pub const MAX_DATAGRAM_BYTES: usize = 252 * KIB;
/// What a sender packs into one session message. A single larger item travels alone.
pub const BATCH_BYTES: usize = 64 * KIB;
/// The plaintext of one journal entry, which must fit in a datagram beside a head for each mirror.
pub const MAX_ENTRY_PAYLOAD_BYTES: usize = 224 * KIB;

/// A request's body, with its parameters and inline inputs or chunk hashes.
pub const MAX_REQUEST_BYTES: usize = 200 * KIB;
/// A job's key, a task's name or a user's name.
pub const MAX_NAME_BYTES: usize = 256;
/// An archive up to this size travels inside its request or outcome.
pub const MAX_INLINE_BYTES: usize = 96 * KIB;
/// The JSON of a function's value, inside its outcome. A longer one is a file of the result.
pub const MAX_VALUE_BYTES: usize = 8 * KIB;
/// The unit whose hash is signed.
pub const CHUNK_BYTES: usize = 4096 * KIB;
/// The unit that is sealed, sent and asked for again.
pub const PIECE_BYTES: usize = 128 * KIB;
/// An archive in one blob. Its chunk hashes must fit in one message.
pub const MAX_BLOB_BYTES: u64 = 20 << 30;
/// The files and streams of a tree.
pub const MAX_CONTENT_BYTES: u64 = 4 << 40;
/// Those as an archive, with its listing and up to a block of padding for each MiB.
pub const MAX_TREE_BYTES: u64 = MAX_CONTENT_BYTES + MAX_CONTENT_BYTES / 128;
pub const MAX_SEGMENT_BYTES: u32 = 2 << 30;
/// Of one tree. Their list must fit in one message.
pub const MAX_SEGMENTS: usize = 4096;
/// A tree's manifest up to this size travels inside its request or outcome.
pub const MAX_INLINE_ROOT_BYTES: usize = 16 * KIB;
/// Bodies under one signature. Each doubling adds 32 bytes to every one of them.
pub const MAX_SIGNED_BATCH: usize = 256;

pub const DEFAULT_LIFETIME_MS: u64 = 3600 * 1000;
pub const MAX_LIFETIME_MS: u64 = 7 * DAY_MS;
/// A request expires on time although a clock is wrong by this much, or steps by it.
pub const MAX_SKEW_MS: u64 = 300 * 1000;
/// How long a fleet's worker starts jobs after it last had the coordinator's word on the roster.
pub const ROSTER_LIFETIME_MS: u64 = 3 * DAY_MS;
/// How long a finished job's statement is kept.
pub const RETENTION_MS: u64 = 7 * DAY_MS;

const MAX_HASHES_BYTES: usize = (MAX_BLOB_BYTES / CHUNK_BYTES as u64) as usize * 34;
const _: () = assert!(MAX_HASHES_BYTES < MAX_REQUEST_BYTES && MAX_INLINE_BYTES < MAX_REQUEST_BYTES);
const _: () = assert!(MAX_REQUEST_BYTES + 8 * KIB < MAX_ENTRY_PAYLOAD_BYTES);
const _: () = assert!(MAX_ENTRY_PAYLOAD_BYTES + 16 * KIB < MAX_DATAGRAM_BYTES);
const _: () = assert!(CHUNK_BYTES.is_multiple_of(PIECE_BYTES));
