//! What a task and a restore do to one file of a job, played to the production `Rewinds`.

use sealrun_runner::machine::{Change, FileState, Rewinds, Verdict};
use std::time::Duration;

const STEP: Duration = Duration::from_millis(30);
/// Of the instrument's file, which the task copies, and of the backup's.
const SOURCE_TIME: Duration = STEP;

#[derive(Clone, Copy)]
pub enum Step {
    Write,
    Date,
    Close,
    Look,
}

use Step::*;

/// The shim sleeps through the task's second version.
pub const RESTORE: &[Step] = &[Write, Close, Look, Look, Write, Close, Write, Date, Close, Look];
/// It looks in the middle of the second copy.
pub const REPEATED_COPY: &[Step] =
    &[Look, Write, Date, Close, Look, Look, Write, Look, Write, Close, Look, Look, Date, Look];

pub fn play(steps: &[Step], verdict: &mut Verdict) {
    let (mut now, mut changes) = (Duration::ZERO, Vec::new());
    let mut rewinds = Rewinds::new(now);
    let mut file =
        FileState { is_folder: false, bytes: 1, born: None, modified: now, changed: now };
    for step in steps {
        now += STEP;
        let change;
        (change, file) = match step {
            Write => (Change::Written, FileState { modified: now, changed: now, ..file }),
            Date => (Change::Dated, FileState { modified: SOURCE_TIME, changed: now, ..file }),
            Close => (Change::Closed, file),
            Look => {
                let found = rewinds.handle_look(std::mem::take(&mut changes), now, |_| Some(file));
                found.into_iter().for_each(|path| verdict.handle_rewound(path));
                continue;
            }
        };
        changes.push(("counts".into(), change));
    }
}
