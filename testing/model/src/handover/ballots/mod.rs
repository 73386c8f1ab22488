//! Handovers by rival proposers, while copies of the worker bid and commit.
//!
//! A handover is single-decree Paxos on the next set, and its first phase seals the old one.
//! `proposer.rs` has its rules, `worker.rs` those of terms, and `faults.rs` what goes wrong.
//!
//! Every call that was ever made can arrive at any later time, and any number of times. A reply is
//! noted when it is made, and may be acted on however late. A *start* is one bid by some copy of the
//! worker, with any log that was ever written, in any set that was ever opened. That covers
//! backups, empty disks and clones. A winner writes one entry.
//!
//! Not covered: sets of other sizes than three, a lost quorum, liars, and a snapshot that
//! brings back a machine's memory too.

mod faults;
mod proposer;
mod worker;
mod world;

use stateright::{Model, Property};

use crate::{Id, Set};
pub use world::World;

pub const ONE_HISTORY: &str = "all commits lie on one history";
pub const ONE_SUCCESSOR: &str = "no set is handed over to two others";
pub const CAN_GO_ON: &str = "one more ballot could finish, with every commit";

/// The bounds of one search. The first members are A, B and C.
#[derive(Clone, Debug, Default)]
pub struct Scenario {
    pub starts: usize,
    /// Whether the first start has won every member's vote already, which makes a search smaller.
    pub has_leader: bool,
    /// Whether the first start's entry stays on its own disk.
    pub first_sends_nothing: bool,
    /// Whether a start ends the one before it, so that there are restores but no clones.
    pub one_copy_at_a_time: bool,
    /// Whether a running worker counts the appends of a member that has rebooted.
    pub counts_rebooted: bool,
    /// Whether votes and entries also arrive where they do not count. That takes some eight times
    /// the states.
    pub stray_calls: bool,
    pub ballots: usize,
    /// Whether they are all rivals for the first set, and the worker's are kept for it. That makes
    /// a search smaller.
    pub first_set_only: bool,
    pub proposers: Proposers,
    /// Unless this is 0, the worker runs only so many, as a leader, and counts members that doubt.
    pub trusting_ballots: usize,
    pub targets: Vec<Set>,
    /// Whether a fill may stop halfway through a log.
    pub fills_in_parts: bool,
    /// Whether a proposer may go on once a majority of its target is filled, and not all of it.
    pub leaves_one_unfilled: bool,
    /// How many copies may be lost or restored. Each waits for the all-clear, unless `at_once`.
    pub faults: u8,
    pub at_once: bool,
    pub may_be_lost: Set,
    pub may_be_restored: Set,
    /// These may drop the log, and keep their address and boot.
    pub may_reclaim: Set,
    /// Whether a restore returns to any earlier state, and not only to the first.
    pub snapshots: bool,
    /// One of these sets may reboot, all at the same moment.
    pub may_reboot: Vec<Set>,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Proposers {
    /// Anybody, with any quorum. This allows all that the others do, in fewer states.
    #[default]
    Anybody,
    /// Mirrors, which need every member that is not lost.
    Mirrors,
    /// Those, or the worker, which stops counting its own appends and then needs only a quorum.
    MirrorsOrWorker,
}

/// A simpler rule, which the model must show to be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A worker counts a member of the new set in the old one.
    RepliesNameNoSet,
    /// A member counts as sure whatever its boot.
    NoDoubt,
    /// A member that a handover has filled never doubts again.
    DoubtClearedForGood,
    /// The signature of a member that doubts counts like any other.
    DoubterSigns,
    /// The members that are not lost are a quorum, however few.
    MinorityOfSurvivors,
    /// A round counts replies from boots that began after it.
    AnyBootCounts,
    /// A round needs fewer replies as soon as a member is lost.
    LossCountsMidRound,
    /// A worker counts the votes and entries of a sealed member.
    SealedMemberCounts,
    /// A restart forgets a seal.
    SealNotSynced,
    /// A member signs under a lower ballot than it has promised.
    BrokenPromise,
    /// The new set gets the log of the first member that is sealed.
    FirstLogIsCopied,
    /// A new member gives its receipt before it has the log.
    ReceiptBeforeCopy,
    /// A new member gets the log without the highest term.
    TermNotCopied,
    /// A newcomer drops a copy whose handover it has not heard of.
    UnusedCopyExpires,
    /// A member of an open set takes the fill that led to it once more.
    LateFillIsTaken,
    /// A fill begins by dropping the log that the member has.
    FillClearsFirst,
    /// A new member drops its copy if the handover names another boot than its present one.
    RebootVoidsReceipt,
    /// A new member opens its set although it has reclaimed the copy since its receipt.
    ReclaimKeepsReceipt,
    /// A member that has reclaimed the log goes on serving its set.
    ReclaimedStillServes,
    /// Nobody signs for a set once one of its members has left the relay's list.
    PoolShrinks,
    /// A leader that counts members that doubt fills the new set without its own log.
    LeaderOffersNoLog,
    /// Such a leader bids only above what its present voters have promised.
    LeaderForgetsBallot,
    /// A proposer offers its own set, whatever its quorum has signed.
    NoAdoption,
    /// There are no ballots, and a member signs for one set only.
    SignOnce,
    /// One signature opens a set.
    OneSignatureOpens,
    /// Mirrors hand over with a majority, while the worker may still be counting appends.
    MajorityActsAlone,
    /// A member counts as lost on the word of somebody who may lie.
    FalseLoss,
    /// The all-clear overlooks an open handover.
    DiskGoesWhileSealed,
    /// The all-clear overlooks a former member that has not heard of the handover.
    FormerMemberUnaware,
}

/// All that can happen. A rule that forbids a step returns `None` for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The next start bids in the nth set, with the log that an earlier start wrote.
    Bid {
        set: u8,
        term: u8,
        log: Option<u8>,
    },
    Vote {
        start: u8,
        by: Id,
    },
    Append {
        start: u8,
        to: Id,
    },
    /// A leader takes a new view, and counts afresh.
    Recount {
        start: u8,
    },
    /// A leader keeps its term in the newest set.
    Follow {
        start: u8,
    },
    Commit {
        start: u8,
    },

    Open {
        ballot: u8,
        set: u8,
        by_worker: bool,
    },
    Seal {
        ballot: u8,
        by: Id,
    },
    /// Its quorum has signed for nothing, so it may choose.
    Choose {
        ballot: u8,
        target: Set,
    },
    Adopt {
        ballot: u8,
    },
    Fill {
        ballot: u8,
        to: Id,
    },
    /// The fill gets no further than the entry before the last.
    FillInPart {
        ballot: u8,
        to: Id,
    },
    Offer {
        ballot: u8,
    },
    Sign {
        ballot: u8,
        by: Id,
    },
    Certify {
        ballot: u8,
    },
    /// A mirror hears of the newest set.
    Learn(Id),

    Lose(Id),
    Snapshot(Id),
    Restore(Id),
    Reclaim(Id),
    Reboot(Set),
    /// What a flaw lets befall a mirror at any time.
    Slip(Id),
}

impl Scenario {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}

impl Model for Scenario {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self)]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        // Two faults at once can destroy a commit. Nobody is to blame for missing it after that.
        if self.at_once && !world.mirrors.iter().any(|it| world.contains(it.log, world.committed)) {
            return;
        }
        world.worker_steps(self, steps);
        world.proposer_steps(self, steps);
        world.fault_steps(self, steps);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        next.take(step, self)?;
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_HISTORY, |_, world: &World| !world.has_forked),
            Property::always(ONE_SUCCESSOR, |_, world: &World| !world.has_two_successors),
            Property::always(CAN_GO_ON, |rules: &Self, world: &World| {
                rules.at_once || world.can_go_on(rules)
            }),
            Property::sometimes("every ballot opens a set", |rules: &Self, world: &World| {
                usize::from(world.newest) == if rules.first_set_only { 1 } else { rules.ballots }
            }),
            Property::sometimes("a later set commits", |rules: &Self, world: &World| {
                rules.starts == usize::from(rules.has_leader)
                    || world.committed.is_some_and(|it| world.start(it).set > 0)
            }),
            Property::sometimes("every fault happens", |rules: &Self, world: &World| {
                world.faults == rules.faults
            }),
            Property::sometimes("a handover ends a doubt", |rules: &Self, world: &World| {
                rules.may_reboot.is_empty() || world.has_rebooted && world.is_all_clear(rules)
            }),
        ]
    }
}
