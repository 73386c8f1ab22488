//! Looking at paths that may lie on a share which has stopped answering.

use std::collections::{BTreeSet, HashMap};
use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;
use std::{io, thread};

use rustix::event::{PollFd, PollFlags, Timespec};

const TABLE: &str = "/proc/self/mountinfo";
/// These can lie under an overlay.
const DISKS: [&str; 6] = ["btrfs", "ext4", "f2fs", "tmpfs", "xfs", "zfs"];
/// These need no server.
const LOCAL: [&str; 9] =
    ["btrfs", "devtmpfs", "ext4", "overlay", "proc", "sysfs", "tmpfs", "xfs", "zfs"];
const PATIENCE: Duration = Duration::from_secs(2);

/// Questions about paths, each on a thread, and those that are still unanswered.
pub struct Probes<T>(HashMap<PathBuf, Receiver<T>>);

/// Shows that something was mounted or unmounted.
pub struct MountWatch(File);

impl<T: Send + 'static> Probes<T> {
    pub fn new() -> Self {
        Self(HashMap::new())
    }

    /// `None` if the path does not answer, so that no task can read it either. It is waited for
    /// only once, and a later call gets a late answer.
    pub fn ask(
        &mut self,
        path: &Path,
        question: impl FnOnce(&Path) -> T + Send + 'static,
    ) -> io::Result<Option<T>> {
        self.ask_within(PATIENCE, path, question)
    }

    pub fn ask_within(
        &mut self,
        patience: Duration,
        path: &Path,
        question: impl FnOnce(&Path) -> T + Send + 'static,
    ) -> io::Result<Option<T>> {
        let (receiver, patience) = match self.0.remove(path) {
            Some(receiver) => (receiver, Duration::ZERO),
            None => {
                let ((sender, receiver), path) = (mpsc::channel(), path.to_owned());
                thread::Builder::new().spawn(move || sender.send(question(&path)).is_ok())?;
                (receiver, patience)
            }
        };
        let answer = receiver.recv_timeout(patience).ok();
        if answer.is_none() {
            self.0.insert(path.into(), receiver);
        }
        Ok(answer)
    }
}

impl MountWatch {
    pub fn new() -> io::Result<Self> {
        File::open(TABLE).map(Self)
    }

    /// Since the last call, as proc_pid_mounts(5) describes.
    pub fn has_changed(&self) -> bool {
        let mut polled = [PollFd::new(&self.0, PollFlags::PRI)];
        rustix::event::poll(&mut polled, Some(&Timespec::default())) != Ok(0)
    }
}

/// The mount points of file systems that may need a server.
pub fn shares() -> io::Result<BTreeSet<PathBuf>> {
    points(|kind| LOCAL.iter().all(|local| local.as_bytes() != kind))
}

/// The mount points of file systems that keep files on this machine.
pub fn disks() -> io::Result<BTreeSet<PathBuf>> {
    points(|kind| DISKS.iter().any(|disk| disk.as_bytes() == kind))
}

/// The mount points of folders that a virtual machine's host shares with it.
pub fn of_host() -> io::Result<BTreeSet<PathBuf>> {
    points(|kind| kind == b"virtiofs")
}

fn points(is_wanted: impl Fn(&[u8]) -> bool) -> io::Result<BTreeSet<PathBuf>> {
    let point = |line: &[u8]| {
        let mut fields = line.split(|&byte| byte == b' ');
        let point = fields.nth(4)?;
        let kind = fields.skip_while(|field| *field != b"-").nth(1)?;
        is_wanted(kind).then(|| unescape(point))
    };
    Ok(fs::read(TABLE)?.split(|&byte| byte == b'\n').filter_map(point).collect())
}

/// The table writes white space and a backslash as a backslash and three octal digits.
fn unescape(text: &[u8]) -> PathBuf {
    let mut parts = text.split(|&byte| byte == b'\\');
    let mut bytes = parts.next().unwrap_or_default().to_vec();
    for (digits, rest) in parts.filter_map(|part| part.split_at_checked(3)) {
        bytes.push(digits.iter().fold(0, |sum, digit| sum << 3 | digit & 7));
        bytes.extend(rest);
    }
    OsString::from_vec(bytes).into()
}

#[test]
fn a_silent_path_is_waited_for_once_and_its_late_answer_counts() {
    let (mut probes, path) = (Probes::new(), unescape(br"/lab\040data"));
    let (answer, wait) = mpsc::channel();
    assert_eq!(probes.ask(&path, move |path| wait.recv().map(|()| path.to_owned())).unwrap(), None);
    let mut again = || probes.ask(&path, |_| unreachable!("it was asked already")).unwrap();
    assert_eq!(again(), None);
    answer.send(()).unwrap();
    assert_eq!(std::iter::repeat_with(again).flatten().next(), Some(Ok("/lab data".into())));
}
