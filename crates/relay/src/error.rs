use std::{io, path::PathBuf};

/// Why a node did not start or has stopped, or why a command of its host failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot listen on {0}: {1}; --listen takes a free HOST:PORT of this machine")]
    Listen(String, io::Error),
    #[error(
        "{0} is beyond loopback and has no TLS: give --tls-cert and --tls-key and use wss://, or \
         give --plaintext if the network or a proxy in front protects the traffic"
    )]
    Plaintext(String),
    #[error("cannot use {path} for TLS: {1}", path = .0.display())]
    Tls(PathBuf, String),
    #[error(
        "this cluster needs a secret, since it has tokens or reaches beyond loopback: make one \
         with `sealrun relay secret FILE`, and start every node with --cluster-secret FILE"
    )]
    SecretNeeded,
    #[error("{} is too short for a secret: make one with `sealrun relay secret FILE`", .0.display())]
    SecretShort(PathBuf),
    #[error("another relay node is running in {}", .0.display())]
    Locked(PathBuf),
    #[error(
        "the node at {0} was running with this node's mirror's key or URL, so one folder is a copy of \
         the other. Empty the copy's `mirror` folder, and give it a URL of its own. If this one is \
         the original, delete {path}",
        path = .1.display()
    )]
    Twin(String, PathBuf),
    #[error("{} is not a relay node's folder: check --dir", .0.display())]
    NoFolder(PathBuf),
    #[error("{path}: {1}", path = .0.display())]
    File(PathBuf, io::Error),
    #[error(
        "{path} cannot be read ({1}): restore it, or copy it from another node",
        path = .0.display()
    )]
    Damaged(PathBuf, String),
    #[error(
        "the change is saved, but not yet on most nodes, and would be lost with this disk. It \
         spreads by itself once this node runs and reaches the others. Not confirmed by: {}",
        .0.join(", ")
    )]
    Unconfirmed(Vec<String>),
    #[error("this node cannot go yet, and goes on draining\ndisks      {0}")]
    NotDrained(String),
    #[error(
        "this node's disk cannot go yet. Run the command again, with a longer --wait\ndisks      {0}"
    )]
    NotEjected(String),
    #[error("the change is saved, but the running node has not taken it; restart the node")]
    NotTaken,
    #[error(
        "this node cannot tell which token is the newest, since it does not reach most of the \
         others. Run the command again once it does"
    )]
    NewestUnknown,
    #[error("there is no institute named {0:?}: `sealrun relay token list` shows them")]
    NoInstitute(String),
    #[error("{0:?} already has many tokens: revoke some with `sealrun relay token revoke --old`")]
    TooManyTokens(String),
    #[error(
        "nothing was deleted, since that code is not for what would go now. Run the command \
         without --confirm, and look again"
    )]
    OtherPlan,
    #[error(
        "this mirror has nothing of {0} to delete, or has heard from it within --silent-for, or may have its only copies, which takes --wipe"
    )]
    NotVanished(sealrun_protocol::Address),
    #[error(
        "this mirror has seen that its store was copied or restored, so some of that counts only \
         once the other mirrors have answered. Start them, or give up any that is gone for good"
    )]
    Restored,
    #[error(transparent)]
    Mirror(#[from] sealrun_mirror::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}
