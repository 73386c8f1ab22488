//! What a task and a restore do to one file of a job, played to the production `Rewinds`.

use sealrun_runner::machine::{Change, FileState, Rewinds, Verdict};
use std::path::{Path, PathBuf};
use std::time::Duration;

const FOLDER: &str = "out";
const FILE: &str = "out/counts";
const STEP: Duration = Duration::from_millis(30);
/// Of the instrument's file, which the task copies, and of the backup's.
const SOURCE_TIME: Duration = STEP;

#[derive(Clone, Copy)]
#[cfg_attr(not(test), expect(dead_code, reason = "only the tests take some steps"))]
pub enum Step {
    Write,
    Date,
    Close,
    Look,
    Remove,
    Create,
    /// A second passes.
    Wait,
    DateFolder,
    /// The changes since the last look are lost, and a pass finds the file if it had any.
    Overflow,
    Grow,
    Shrink,
}

use Step::*;

/// The shim sleeps through the task's second version.
pub const RESTORE: &[Step] = &[Write, Close, Look, Look, Write, Close, Write, Date, Close, Look];
/// It looks in the middle of the second copy.
pub const REPEATED_COPY: &[Step] =
    &[Look, Write, Date, Close, Look, Look, Write, Look, Write, Close, Look, Look, Date, Look];

pub fn play(steps: &[Step], verdict: &mut Verdict) {
    rewound(steps).into_iter().for_each(|path| verdict.handle_rewound(path));
}

fn rewound(steps: &[Step]) -> Option<PathBuf> {
    let (mut now, mut changes) = (Duration::ZERO, Vec::new());
    let mut rewinds = Rewinds::new(now);
    let mut file =
        FileState { is_folder: false, inode: 1, bytes: 1, born: None, modified: now, changed: now };
    let mut folder = FileState { is_folder: true, ..file };
    for step in steps {
        now += STEP;
        let dated = |it, modified| FileState { modified, changed: now, ..it };
        let change;
        (change, file, folder) = match step {
            Write => ((FILE, Change::Written), dated(file, now), folder),
            Date => ((FILE, Change::Dated), dated(file, SOURCE_TIME), folder),
            Close => ((FILE, Change::Closed), file, folder),
            Remove => ((FILE, Change::Removed), file, dated(folder, now)),
            Create => ((FILE, Change::Added), dated(file, now), dated(folder, now)),
            DateFolder => ((FOLDER, Change::Dated), file, dated(folder, SOURCE_TIME)),
            Grow | Shrink => {
                let bytes = if matches!(step, Grow) { file.bytes + 1 } else { file.bytes - 1 };
                ((FILE, Change::Written), FileState { bytes, ..dated(file, now) }, folder)
            }
            Overflow => {
                rewinds.handle_gap();
                if std::mem::take(&mut changes).is_empty() {
                    continue;
                }
                ((FILE, Change::Polled), file, folder)
            }
            Wait => {
                now += Duration::from_secs(1);
                continue;
            }
            Look => {
                let is_gone = changes.last().is_some_and(|(_, it)| *it == Change::Removed);
                let state_of = |path: &Path| match path == FOLDER {
                    true => Some(folder),
                    false => (!is_gone).then_some(file),
                };
                match rewinds.handle_look(std::mem::take(&mut changes), now, state_of) {
                    None => continue,
                    found => return found,
                }
            }
        };
        changes.push((change.0.into(), change.1));
    }
    None
}

#[test]
fn a_deleted_file_may_come_back_alone_and_as_its_newest_version() {
    let with = |before: &[Step], after: &[Step]| {
        let round_trip = [Remove, Look, Wait, Look, Create, Write, Date, Close, Look];
        rewound(&[&[Write, Close, Look, Look], before, &round_trip, after].concat())
    };
    assert_eq!(with(&[], &[]), None);
    assert_eq!(with(&[Write, Close], &[]), Some(FILE.into()));
    assert_eq!(with(&[], &[DateFolder, Look]), Some(FOLDER.into()));
}

#[test]
fn a_watch_that_has_lost_events_still_judges() {
    let (first, later): (&[_], &[_]) = (&[Write, Close, Look, Look], &[Grow, Close, Look, Look]);
    let (gap, back): (&[_], &[_]) = (&[Overflow, Look], &[Shrink, Date, Close]);
    for (case, steps) in [
        ("before the restore", [first, later, gap, back, &[Look]]),
        ("in the later version", [first, &[Grow, Close], gap, back, &[Look]]),
        ("in the restore", [first, later, back, gap, &[]]),
        ("before one that is no shorter", [first, later, gap, &[Write, Date, Close], &[Look]]),
    ] {
        assert_eq!(rewound(&steps.concat()), Some(FILE.into()), "a gap {case}");
    }
    for at in 0..REPEATED_COPY.len() {
        let (before, after) = REPEATED_COPY.split_at(at);
        assert_eq!(rewound(&[before, gap, after].concat()), None, "a gap at step {at}");
    }
}

#[test]
fn a_polled_file_goes_back_only_if_it_gets_shorter() {
    // Each look finds that change and length, and the time of that look or else of the first.
    let is_rewound = |looks: &[(Change, u64, bool)]| {
        let mut rewinds = Rewinds::new(Duration::ZERO);
        looks.iter().zip(1..).any(|(&(change, bytes, is_dated), look)| {
            let changed = STEP * look;
            let modified = if is_dated { SOURCE_TIME } else { changed };
            let file =
                FileState { is_folder: false, inode: 1, bytes, born: None, modified, changed };
            rewinds.handle_look(vec![(FILE.into(), change)], changed, |_| Some(file)).is_some()
        })
    };
    let (first, back) = ((Change::Polled, 5, false), (Change::Polled, 5, true));
    assert!(is_rewound(&[first, (Change::Polled, 9, false), back]));
    assert!(!is_rewound(&[first, (Change::Polled, 3, false), (Change::Polled, 5, false), back]));
    let (empty, emptied) = ((Change::Polled, 0, false), (Change::Polled, 0, true));
    assert!(is_rewound(&[empty, (Change::Polled, 9, false), emptied]));
    // A third copy is just cutting the second off.
    assert!(!is_rewound(&[first, back, (Change::Polled, 3, false), emptied]));
    // The end of a copy was missed, and its folder was made again under a watch.
    let unfinished = (Change::Polled, 3, false);
    assert!(!is_rewound(&[
        first,
        unfinished,
        (Change::Added, 0, false),
        (Change::Written, 5, true)
    ]));
}
