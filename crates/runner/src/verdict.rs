//! How a job ended, judged from what its shim did and saw.

use libc::{SIGHUP, SIGINT, SIGKILL, SIGPIPE, SIGQUIT, SIGTERM};

use crate::{End, Remarks};

/// How scripts stop their helpers. SIGPIPE then reaches those that fed one.
const STOP_SIGNALS: [i32; 5] = [SIGTERM, SIGINT, SIGHUP, SIGQUIT, SIGPIPE];
/// A shell exits with this plus the signal that ended its command.
const SIGNAL_BASE: i32 = 128;
const MAX_NAMED_HELPERS: usize = 4;
const SHUT_DOWN: &str = "it was sent SIGTERM from outside, as at a shutdown";
const ASTRAY: &str = "the worker's folder was moved while it ran, so some of its files may be missing, or under the old name";

#[derive(Default)]
pub struct Verdict {
    /// The first cause wins: a task that exits because it was cancelled is cancelled.
    end: Option<End>,
    remarks: Remarks,
    /// The shim has begun to stop its processes, so their failures say nothing.
    is_stopping: bool,
    failed_helpers: Vec<String>,
    /// Something outside the job may have told its processes to end.
    is_shut_down: bool,
    is_astray: bool,
}

/// Which signals the job itself may have sent to a helper.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Sent {
    Any,
    /// Whatever left it is there or only just gone, and is not known to have sent it SIGKILL.
    Polite,
    /// It was writing a result on its own, so only its reader may have left.
    OnlyPipe,
    None,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Status {
    Code(i32),
    Signal(i32),
}

impl Verdict {
    pub fn end(&self) -> Option<&End> {
        self.end.as_ref()
    }

    pub fn remarks(&mut self) -> &mut Remarks {
        &mut self.remarks
    }

    /// The shim is about to signal the task's processes, for a cause or because they linger.
    pub fn handle_stop(&mut self, cause: Option<End>) {
        if std::mem::replace(&mut self.is_stopping, true) {
            return;
        }
        // An exit with 0 was not the end of its work, since some of that still runs.
        match (&self.end, cause) {
            (Some(End::Exited(0)), Some(End::TimedOut)) => {
                self.remarks.fail("it ran past the task's timeout".into())
            }
            (Some(End::Exited(0)), Some(End::OutputLimit)) => {
                (self.remarks.over_limit, self.remarks.incomplete) = (true, true)
            }
            (None | Some(End::Exited(0)), cause @ Some(_)) => self.end = cause,
            _ => {}
        }
    }

    /// The shim was sent SIGTERM, as every process is at a shutdown. A task may answer that with
    /// any exit code.
    pub fn handle_shutdown(&mut self) {
        self.is_shut_down |= !self.is_stopping;
    }

    /// The task is known not to have been sent that signal.
    pub fn handle_spared(&mut self) {
        self.is_shut_down = false;
    }

    /// The paths that the task was given lead to other folders than its own, or it may have tried them in vain.
    pub fn handle_astray(&mut self) {
        self.is_astray = true;
    }

    /// The task's own process has ended. An error says why it never became the task's program.
    pub fn handle_exit(&mut self, exit: Result<Status, String>) {
        self.end = Some(match (self.end.take(), exit) {
            (Some(End::Cancelled { .. }), exit) => End::Cancelled { started: exit.is_ok() },
            (_, Err(why)) => End::NotStarted(why),
            (Some(cause), Ok(_)) => cause,
            (None, Ok(Status::Code(code))) => End::Exited(code),
            (None, Ok(Status::Signal(signal))) => End::Signalled(signal),
        });
    }

    /// A process has ended that nothing in the task waited for, so only the shim sees how.
    pub fn handle_helper_exit(&mut self, name: &str, status: Status, sent: Sent) {
        let is_stop = |signal| match signal {
            SIGKILL => sent == Sent::Any,
            _ if sent == Sent::OnlyPipe => signal == SIGPIPE,
            _ => STOP_SIGNALS.contains(&signal) && sent != Sent::None,
        };
        let how = match status {
            Status::Code(code) if code == 0 || is_stop(code - SIGNAL_BASE) => return,
            Status::Signal(signal) if is_stop(signal) => return,
            Status::Code(code) => format!("{name} exited with {code}"),
            Status::Signal(signal) => format!("{name} was killed by signal {signal}"),
        };
        if !self.is_stopping && self.failed_helpers.len() < MAX_NAMED_HELPERS {
            self.failed_helpers.push(how);
        }
    }

    /// Something other than the job has written to its files, as the restore of a backup does.
    pub fn handle_overwritten(&mut self) {
        self.remarks.unvouched = true;
        self.remarks.note("the worker's folder was restored or overwritten while it ran".into());
    }

    /// The job was given up before its output could be stored.
    pub fn handle_given_up(&mut self, cause: End) {
        self.end = self.end.take().filter(|end| !end.may_have_run()).or(Some(cause));
    }

    pub fn finish(mut self) -> (End, Remarks) {
        let end = self.end.unwrap_or(End::Lost);
        self.remarks.may_start_later = matches!(end, End::NotStarted(_));
        if matches!(end, End::Exited(_) | End::Signalled(_)) {
            let doubts = [(self.is_shut_down, SHUT_DOWN), (self.is_astray, ASTRAY)];
            for (_, why) in doubts.into_iter().filter(|(holds, _)| *holds) {
                self.remarks.unvouched = true;
                self.remarks.note(why.into());
            }
        }
        self.remarks.unvouched &= end.may_have_run();
        if end == End::Exited(0) && !self.failed_helpers.is_empty() {
            let helpers = self.failed_helpers.join(", ");
            self.remarks.fail(format!(
                "in the background, {helpers}, so its result may not be whole; if that is \
                 harmless, make the task wait for it"
            ));
        }
        (end, self.remarks)
    }
}
