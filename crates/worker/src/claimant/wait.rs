//! Why a worker can have no key from its fleet's coordinator.

use sealrun_protocol::coordinator::Delay;

/// Its text completes "waiting for …". A string is the name of the coordinator's host.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Wait {
    #[error(
        "an administrator to name the fleet's coordinator, with `sealrun fleet coordinator WORKER`"
    )]
    Unnamed,
    #[error(
        "the fleet's coordinator {0}, which has yet to join the fleet with its ticket. If it has, the \
         fleet's founder should run `sealrun fleet status`, which confirms it"
    )]
    NotJoined(String),
    #[error("the fleet's coordinator {0}, which does not answer. That worker must be running")]
    Silent(String),
    #[error("the fleet's coordinator {0}, which {1}")]
    Delayed(String, Delay),
    #[error("the fleet's coordinator {0} to take this worker's spent keys")]
    Upload(String),
    #[error(
        "the fleet's coordinator or another of its workers, for changes of the roster that this \
         worker lacks, and which may stop this job"
    )]
    Entries,
    #[error(
        "the fleet's coordinator {host}, to say whether another worker's task {task:?} has require_key. \
         That worker must be running, but only once"
    )]
    Task { task: String, host: String },
    #[error(
        "the worker {other}, whose task {task:?} lacks require_key, and so may have run this key. Its \
         owner should add that, and run `sealrun worker reload`. If it consumes nothing there, or that \
         worker is gone, an administrator can run `sealrun fleet coordinator --without {other}/{task}`"
    )]
    Unmarked { task: String, other: String },
    #[error(
        "the worker's owner, since its task {task:?} lacks the require_key that it has on {other}, which \
         may have run this key. Add that, and run `sealrun worker reload`. If it consumes nothing here, \
         an administrator can run `sealrun fleet coordinator --without {own}/{task}`"
    )]
    Marked { task: String, other: String, own: String },
    /// Every reagent's job meets this for a moment.
    #[error("the fleet's coordinator {0}")]
    Answer(String),
}
