//! A file with a line for each change of a job's state, in the order that this home learnt of them.
//!
//! A line is a job's JSON, a tab, and a check that covers all lines so far. A cursor is the end of a line
//! and its check, so one from a lost or different log is refused, and never skips anything.

use crate::{Error, Job, JobState, Result};
use sealrun_protocol::{Hash, JobId};
use serde::Deserialize;
use serde_json::{Map, Value};
use std::{
    collections::HashMap,
    fmt,
    fs::File,
    io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write},
    path::PathBuf,
    str::FromStr,
    sync::LazyLock,
};

const CHECK_BYTES: usize = 16;
const PAGE_BYTES: u64 = 256 << 10;
/// The fields that have these values are not stored.
static BLANK: LazyLock<Map<String, Value>> = LazyLock::new(|| fields(&Job::default()));

/// A place in the log. The default is its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cursor {
    offset: u64,
    check: u64,
}

pub struct EventLog {
    path: PathBuf,
    end: Cursor,
    /// By request.
    states: HashMap<JobId, JobState>,
}

#[derive(Deserialize)]
struct Noted {
    request: JobId,
    #[serde(default)]
    state: JobState,
}

impl EventLog {
    pub fn at(path: PathBuf) -> Self {
        Self { path, end: Cursor::default(), states: HashMap::new() }
    }

    pub fn end(&self) -> Cursor {
        self.end
    }

    pub fn has(&self, request: JobId) -> bool {
        self.states.contains_key(&request)
    }

    pub fn open_requests(&self) -> Vec<JobId> {
        Vec::from_iter(self.states.iter().filter(|it| !it.1.is_over()).map(|it| *it.0))
    }

    /// Takes in other processes' lines, and adds one for each job that has moved on.
    pub fn add(&mut self, jobs: Vec<Job>) -> Result<()> {
        self.try_add(jobs).map_err(|cause| Error::Io { path: self.path.clone(), cause })
    }

    /// The next few events, each with its `cursor`, and the last of those.
    pub fn after(&self, mut cursor: Cursor) -> Result<(Vec<Value>, Cursor)> {
        let mut read = || {
            let mut file = File::open(&self.path)?;
            if cursor.offset > self.end.offset || !cursor.holds_in(&mut file)? {
                return Ok(None);
            }
            let (mut lines, mut events) = (BufReader::new(file), Vec::new());
            let until = self.end.offset.min(cursor.offset + PAGE_BYTES);
            while cursor.offset < until {
                let Some(json) = cursor.read_line(&mut lines)? else { return Ok(None) };
                let mut event = BLANK.clone();
                event.extend(serde_json::from_slice::<Map<_, _>>(&json)?);
                event.insert("cursor".into(), cursor.to_string().into());
                events.push(event.into());
            }
            Ok(Some(events))
        };
        let events = read().map_err(|cause| Error::Io { path: self.path.clone(), cause })?;
        Ok((events.ok_or(Error::BadCursor)?, cursor))
    }

    fn try_add(&mut self, jobs: Vec<Job>) -> io::Result<()> {
        self.path.parent().into_iter().try_for_each(sealrun_storage::create_private_dir)?;
        // Apart, since on Windows a lock keeps readers out.
        let lock = File::create(self.path.with_extension("lock"))?;
        lock.lock()?;
        let mut file =
            File::options().read(true).write(true).create(true).truncate(false).open(&self.path)?;
        self.catch_up(&mut file)?;
        let (mut end, mut lines, mut states) = (self.end, Vec::new(), HashMap::new());
        for job in jobs {
            // A view from another source may be older.
            let is_news =
                |last: &JobState| job.state != *last && (job.state.is_over() || job.state > *last);
            if states.get(&job.request).or(self.states.get(&job.request)).is_none_or(is_news) {
                states.insert(job.request, job.state);
                let json = stored(job);
                end = end.past(&json);
                lines.extend(json);
                writeln!(lines, "\t{:016x}", end.check)?;
            }
        }
        if !lines.is_empty() {
            // What follows is torn or damaged. The home still has those jobs, so they are told again.
            file.set_len(self.end.offset)?;
            file.seek(SeekFrom::End(0))?;
            file.write_all(&lines)?;
            file.sync_data()?;
            if self.end.offset == 0 {
                sealrun_storage::sync_name(&self.path)?;
            }
            self.states.extend(states);
            self.end = end;
        }
        Ok(())
    }

    fn catch_up(&mut self, file: &mut File) -> io::Result<()> {
        if !self.end.holds_in(file)? {
            *self = Self::at(self.path.clone());
            file.rewind()?;
        }
        let mut lines = BufReader::new(file);
        while let Some(json) = self.end.read_line(&mut lines)? {
            let Noted { request, state } = serde_json::from_slice(&json)?;
            self.states.insert(request, state);
        }
        Ok(())
    }
}

impl Cursor {
    fn past(self, json: &[u8]) -> Self {
        let hash = Hash::labelled("sealrun/1/event", &[&self.check.to_be_bytes(), json]);
        let check = u64::from_be_bytes(hash.0.as_chunks().0[0]);
        Self { offset: self.offset + (json.len() + CHECK_BYTES + 2) as u64, check }
    }

    /// If so, the file is left at this place.
    fn holds_in(self, file: &mut File) -> io::Result<bool> {
        let Some(start) = self.offset.checked_sub(CHECK_BYTES as u64 + 1) else {
            return Ok(self == Self::default());
        };
        let mut found = Vec::new();
        file.seek(SeekFrom::Start(start))?;
        file.take(CHECK_BYTES as u64 + 1).read_to_end(&mut found)?;
        Ok(found == format!("{:016x}\n", self.check).as_bytes())
    }

    /// Moves past the next line and returns its JSON, if it is whole.
    fn read_line(&mut self, lines: &mut impl BufRead) -> io::Result<Option<Vec<u8>>> {
        let mut json = Vec::new();
        lines.read_until(b'\n', &mut json)?;
        let tail = json.split_off(json.len().saturating_sub(CHECK_BYTES + 2));
        let next = self.past(&json);
        if tail != format!("\t{:016x}\n", next.check).as_bytes() {
            return Ok(None);
        }
        *self = next;
        Ok(Some(json))
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{:016x}", self.offset, self.check)
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = |(offset, check): (&str, _)| {
            Some(Self { offset: offset.parse().ok()?, check: u64::from_str_radix(check, 16).ok()? })
        };
        text.split_once('-').and_then(parse).ok_or(Error::BadCursor)
    }
}

/// Without its output, which `delete` must be able to erase.
fn stored(job: Job) -> Vec<u8> {
    let (stdout, stderr, value, files, listed) = Default::default();
    let mut fields = fields(&Job { stdout, stderr, value, files, listed, ..job });
    fields.retain(|name, value| BLANK.get(name) != Some(value));
    Value::from(fields).to_string().into()
}

fn fields(job: &Job) -> Map<String, Value> {
    let Ok(Value::Object(fields)) = serde_json::to_value(job) else { unreachable!("a structure") };
    fields
}

#[cfg(test)]
mod tests {
    use super::*;
    use JobState::{Accepted, Pending, Running, Succeeded};

    fn job(number: u8, state: JobState) -> Job {
        let (job, stdout) = (JobId([number; 32]), Some("secret".into()));
        Job { job, request: job, state, stdout, ..Job::default() }
    }

    fn states(log: &EventLog, cursor: Cursor) -> Result<Vec<Value>> {
        Ok(Vec::from_iter(log.after(cursor)?.0.iter().map(|it| it["state"].clone())))
    }

    #[test]
    fn processes_share_one_order_and_no_job_goes_back() {
        let dir = tempfile::tempdir().unwrap();
        let [mut one, mut other] = [(); 2].map(|()| EventLog::at(dir.path().join("events/own")));
        one.add(vec![job(1, Pending), job(1, Running), job(1, Running)]).unwrap();
        let cursor = one.end();
        other.add(vec![job(1, Accepted), job(2, Accepted)]).unwrap();
        one.add(vec![job(1, Succeeded), job(1, Running), job(2, Accepted)]).unwrap();
        assert_eq!(states(&one, cursor).unwrap(), ["accepted", "succeeded"]);
        assert_eq!(states(&one, Cursor::default()).unwrap().len(), 4);
        assert_eq!(one.open_requests(), [JobId([2; 32])]);
        assert!(!std::fs::read_to_string(&one.path).unwrap().contains("secret"));
    }

    #[test]
    fn damage_at_any_byte_misses_no_event() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("own");
        let mut log = EventLog::at(path.clone());
        log.add(vec![job(1, Running)]).unwrap();
        let cursor = log.end();
        log.add(vec![job(2, Running)]).unwrap();
        let whole = std::fs::read(&path).unwrap();
        for at in (0..whole.len()).step_by(23) {
            let mut flipped = whole.clone();
            flipped[at] ^= 1;
            for damaged in [&whole[..at], &flipped] {
                std::fs::write(&path, damaged).unwrap();
                let mut log = EventLog::at(path.clone());
                log.add(vec![job(2, Succeeded), job(1, Succeeded)]).unwrap();
                match states(&log, cursor) {
                    Ok(states) => assert_eq!(states, ["succeeded"; 2]),
                    Err(error) => assert!(at < cursor.offset as usize, "{at}: {error}"),
                }
                assert!(states(&log, Cursor::default()).unwrap().len() >= 2);
            }
        }
    }
}
