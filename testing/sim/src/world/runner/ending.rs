//! The ways in which a task's processes end, played to the production `Verdict` as a shim would see
//! them. Each knows what really became of the work, which the verdict is never told.

use super::rewinding::{self, REPEATED_COPY, RESTORE};
use sealrun_runner::{
    End,
    machine::{EndRules, Orphan, Status, Verdict, Writing},
};
use std::time::Duration;

const KILLED: Status = Status::Signal(9);
const TERMINATED: Status = Status::Signal(15);
const LOOK_EVERY_MS: u64 = 100;
const EXIT_MS: u64 = 2000;
const GRACE_MS: u64 = 1000;
const LINGER_MS: u64 = 4000;
const STALL_MS: u64 = 2 * LINGER_MS;
/// A job that has not ended by then never would.
const FOR_EVER_MS: u64 = 10 * LINGER_MS;
const DAEMON: &str = "server";

#[derive(Clone, Copy, PartialEq)]
pub enum Ending {
    Plain,
    CommandFails,
    WriterFinishesLate,
    WriterFails,
    WriterIsKilled,
    WriterIsTerminatedLate,
    CompressorIsTerminated,
    DetachedWriterIsTerminated,
    DetachedWriterIsTerminatedAtTheExit,
    WriterOutstaysLinger,
    MachinePausesUnderAWriter,
    DiskHoldsUpAWriter,
    TaskStopsItsHelper,
    HelperIsStoppedWithItsParent,
    DaemonIsLeft,
    DaemonIsKilled,
    DaemonStillWritesAnOutput,
    DaemonLeavesAChild,
    DaemonLeavesAWriter,
    ProducerIsKilledForMemory,
    Timeout,
    Shutdown,
    FolderIsDeleted,
    FileIsRestored,
    FileIsCopiedTwice,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Work {
    Whole,
    /// A writer in the background ended badly.
    Failed,
    Cut,
}

struct Helper {
    orphan: Orphan,
    orphaned_ms: u64,
    ends_ms: u64,
    status: Status,
}

pub fn rules() -> EndRules {
    let [stop_grace, linger] = [GRACE_MS, LINGER_MS].map(Duration::from_millis);
    EndRules { stop_grace, linger, daemons: vec![DAEMON.into()], rewinds: false }
}

impl Ending {
    pub fn for_luck(luck: usize) -> &'static [Self] {
        use Ending::*;
        match luck {
            2 => &[CommandFails],
            3 => &[WriterFails, DetachedWriterIsTerminated],
            4 => &[WriterIsKilled, DetachedWriterIsTerminatedAtTheExit, ProducerIsKilledForMemory],
            5 => &[DaemonIsLeft, DaemonIsKilled, DaemonLeavesAChild],
            6 => &[TaskStopsItsHelper, HelperIsStoppedWithItsParent, FileIsCopiedTwice],
            7 => &[WriterIsTerminatedLate, CompressorIsTerminated, DaemonLeavesAWriter],
            8 => &[Timeout, WriterOutstaysLinger, DaemonStillWritesAnOutput],
            9 => &[Shutdown, FolderIsDeleted, FileIsRestored],
            10 => &[WriterFinishesLate, MachinePausesUnderAWriter, DiskHoldsUpAWriter],
            _ => &[Plain],
        }
    }

    /// A writer that had time left counts as whole, so a verdict that stops it is caught blaming it.
    pub fn play(self, verdict: &mut Verdict) -> Work {
        let (mut helper, work) = self.script();
        for ms in (0..FOR_EVER_MS).step_by(LOOK_EVERY_MS as usize) {
            let now = Duration::from_millis(ms);
            let is_stalled = (EXIT_MS + 1..EXIT_MS + STALL_MS).contains(&ms);
            if is_stalled && self == Self::MachinePausesUnderAWriter {
                continue;
            }
            if ms == EXIT_MS {
                self.exit(verdict, now);
            }
            if let Some(ended) = helper.take_if(|it| it.ends_ms <= ms) {
                verdict.handle_helper_exit(ended.orphan, ended.status, now);
            }
            if ms >= EXIT_MS && helper.is_none() {
                return work;
            }
            let found = helper.iter().filter(|it| it.orphaned_ms <= ms).map(|it| it.orphan.clone());
            if verdict.handle_look(
                found.collect(),
                is_stalled && self == Self::DiskHoldsUpAWriter,
                now,
            ) {
                verdict.handle_stop(None);
                helper = helper.map(|it| Helper { ends_ms: ms, status: TERMINATED, ..it });
            }
        }
        panic!("the verdict waits for ever for a process that the task left");
    }

    fn exit(self, verdict: &mut Verdict, now: Duration) {
        verdict.handle_exit(Ok(Status::Code(if self == Self::CommandFails { 3 } else { 0 })), now);
        match self {
            Self::ProducerIsKilledForMemory => verdict.handle_memory_kills(1),
            Self::Timeout => verdict.handle_stop(Some(End::TimedOut)),
            Self::Shutdown => verdict.handle_shutdown(),
            Self::FolderIsDeleted => verdict.handle_replaced(),
            Self::FileIsRestored => rewinding::play(RESTORE, verdict),
            Self::FileIsCopiedTwice => rewinding::play(REPEATED_COPY, verdict),
            _ => {}
        }
    }

    fn script(self) -> (Option<Helper>, Work) {
        use {Status::Code, Work::*};
        let (soon, late) = (EXIT_MS + GRACE_MS / 2, EXIT_MS + 2 * GRACE_MS);
        let (name, orphaned_ms, ends_ms, status, work) = match self {
            Self::Plain | Self::CommandFails | Self::FileIsCopiedTwice => return (None, Whole),
            Self::Timeout | Self::Shutdown | Self::FolderIsDeleted | Self::FileIsRestored => {
                return (None, Cut);
            }
            // Its shell has reaped it, so the shim sees no end.
            Self::ProducerIsKilledForMemory => return (None, Cut),
            Self::WriterFinishesLate => ("gzip", EXIT_MS, late, Code(0), Whole),
            Self::WriterFails => ("gzip", EXIT_MS, soon, Code(1), Failed),
            Self::WriterIsKilled => ("gzip", EXIT_MS, EXIT_MS, KILLED, Failed),
            Self::WriterIsTerminatedLate => ("gzip", EXIT_MS, late, TERMINATED, Failed),
            Self::DetachedWriterIsTerminated => ("gzip", 0, GRACE_MS / 2, TERMINATED, Failed),
            Self::DetachedWriterIsTerminatedAtTheExit => ("gzip", 0, EXIT_MS, TERMINATED, Failed),
            Self::WriterOutstaysLinger => ("gzip", EXIT_MS, FOR_EVER_MS, Code(0), Cut),
            Self::MachinePausesUnderAWriter | Self::DiskHoldsUpAWriter => {
                ("gzip", EXIT_MS, late + STALL_MS, Code(0), Whole)
            }
            Self::TaskStopsItsHelper => ("monitor", EXIT_MS, soon, Code(128 + 15), Whole),
            Self::HelperIsStoppedWithItsParent => ("monitor", 500, 600, TERMINATED, Whole),
            Self::DaemonIsLeft => (DAEMON, 0, FOR_EVER_MS, Code(0), Whole),
            Self::DaemonIsKilled => (DAEMON, 0, GRACE_MS, KILLED, Whole),
            Self::CompressorIsTerminated => ("gzip", EXIT_MS, soon, TERMINATED, Failed),
            Self::DaemonStillWritesAnOutput => (DAEMON, 0, FOR_EVER_MS, Code(0), Cut),
            Self::DaemonLeavesAChild => ("sleep", EXIT_MS, FOR_EVER_MS, Code(0), Whole),
            Self::DaemonLeavesAWriter => ("gzip", EXIT_MS, soon, KILLED, Failed),
        };
        let from_a_pipe = self == Self::CompressorIsTerminated;
        let any_file = from_a_pipe || self == Self::DaemonStillWritesAnOutput;
        let writing = Writing { any_file, from_a_pipe };
        let is_child = matches!(self, Self::DaemonLeavesAChild | Self::DaemonLeavesAWriter);
        let ancestors = is_child.then(|| DAEMON.into()).into_iter().collect();
        let orphan = Orphan { pid: 2, name: name.into(), ancestors, writing };
        (Some(Helper { orphan, orphaned_ms, ends_ms, status }), work)
    }
}

#[test]
fn each_ending_succeeds_only_if_its_work_is_whole() {
    for (index, &ending) in (0..30).flat_map(Ending::for_luck).enumerate() {
        let mut verdict = Verdict::new(rules());
        let work = ending.play(&mut verdict);
        let (_, remarks) = verdict.finish();
        assert_eq!(remarks.incomplete || remarks.unvouched, work != Work::Whole, "ending {index}");
    }
}
