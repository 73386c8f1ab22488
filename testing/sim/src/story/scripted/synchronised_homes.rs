//! One home on several machines, with a tool that copies its files between them.

use crate::{Violation, dice::Dice, story::Story};
use sealrun_client::{
    Error, Result,
    core::{Core, Draft, Record},
    store::{Outbox, Process, State, Store, Transaction, repair},
};
use sealrun_protocol::{GrantId, Identity, JobId, Now, Rng, message::Card};
use sealrun_storage::{fake::FakeDisk, folder::Folder};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
};

const ROLL_BYTES: u64 = 6000;

/// The newer version of each file wins. A file that two machines have changed apart fails the test.
pub(in crate::story) struct Tool {
    copies_deletions: bool,
    clock: u64,
    /// For each folder, when each file last changed, and to what.
    folders: Vec<(Arc<dyn Folder>, BTreeMap<String, Version>)>,
}

#[derive(Clone, Default)]
struct Version {
    /// The times of all the changes that led to it.
    changes: Vec<u64>,
    bytes: Option<Vec<u8>>,
}

/// A process that is out of reach of the relay.
pub(super) struct Program(Store, Mutex<State>);

impl Tool {
    pub fn new(folders: impl IntoIterator<Item = Arc<dyn Folder>>, copies_deletions: bool) -> Self {
        let folders = folders.into_iter().map(|it| (it, BTreeMap::new())).collect();
        Self { copies_deletions, clock: 0, folders }
    }

    pub fn copy_all(&mut self) {
        let last = self.folders.len() - 1;
        (0..last).for_each(|from| self.copy(from, last, || true));
        (0..last).for_each(|to| self.copy(last, to, || true));
    }

    fn copy(&mut self, from: usize, to: usize, mut arrives: impl FnMut() -> bool) {
        self.scan();
        let (source, (folder, target)) = (self.folders[from].1.clone(), &mut self.folders[to]);
        for (name, new) in source.into_iter().filter(|_| arrives()) {
            let old = target.entry(name.clone()).or_default();
            if old.changes.last() >= new.changes.last() {
                continue;
            }
            match (&old.bytes, &new.bytes) {
                (old, new) if old == new => {}
                (_, None) => folder.remove(&name).unwrap(),
                (present, Some(bytes)) => {
                    let follows = new.changes.starts_with(&old.changes);
                    // A cache that was deleted and made again has no ancestors.
                    assert!(present.is_none() || follows || !name.contains('-'), "{name}");
                    folder.replace(&name, bytes).unwrap();
                }
            }
            *old = new;
        }
    }

    fn scan(&mut self) {
        for (folder, known) in &mut self.folders {
            let names = folder.names().unwrap().into_iter().chain(known.keys().cloned());
            for name in BTreeSet::from_iter(names) {
                let (bytes, version) = (folder.read(&name).ok(), known.entry(name).or_default());
                if bytes.is_none() && !self.copies_deletions {
                    *version = Version::default();
                } else if bytes != version.bytes {
                    self.clock += 1;
                    version.changes.push(self.clock);
                    version.bytes = bytes;
                }
            }
        }
    }
}

impl Program {
    pub fn start(disk: &FakeDisk, user: &Arc<Identity>, rng: Rng) -> Self {
        let outbox = Outbox::open_in(outbox(disk), Arc::default()).unwrap();
        let state = State::new(Core::new(user.clone(), None, rng));
        Self(Store::new(outbox, ROLL_BYTES), Mutex::new(state))
    }

    pub fn turn<T>(
        &mut self,
        now: Now,
        work: impl FnOnce(&mut Transaction) -> Result<T>,
    ) -> Result<T> {
        let process = Process { state: &self.1, clock: &|| now };
        let mut transaction = self.0.lock(process)?;
        let value = work(&mut transaction);
        transaction.prepare_next_start();
        transaction.roll_if_due(|_| ()).and(value)
    }
}

pub(super) fn outbox(disk: &FakeDisk) -> Arc<dyn Folder> {
    disk.folder("home").child("outbox")
}

/// The first machine's client reaches the worker, so its jobs end. Two of the others' programs share
/// a folder as different writers, as they would on NFS.
#[test]
fn machines_that_synchronise_a_home_forget_nothing() -> Result<(), Violation> {
    for seed in 0..24 {
        let (mut story, mut dice) = (Story::settled(seed)?, Dice::new(seed));
        let (own, user) =
            (story.world.clients[0].disk.clone(), story.world.clients[0].user.clone());
        let laptop = own.copy();
        let disks = [own, laptop.copy(), laptop.clone(), laptop];
        let mut tool = Tool::new(disks[..3].iter().map(outbox), seed % 2 == 0);
        tool.copy_all();
        let mut programs = disks.each_ref().map(|disk| Program::start(disk, &user, dice.rng()));
        let (mut jobs, mut cancelled) = (Vec::<(JobId, Draft)>::new(), BTreeSet::new());
        let (mut now, mut named) = (story.world.clock(crate::world::Who::Client(0)), None);
        for _ in 0..120 {
            now.wall_ms += 1;
            let at = dice.below(4);
            let draft = Draft { key: None, again: false, leave: false, ..story.draft("quick") };
            // A machine that knows of a file which has yet to arrive makes no request.
            let mut await_files = |at: usize| {
                if let Err(Error::Incomplete(_)) = programs[at].turn(now, |it| it.check_complete())
                {
                    tool.copy_all();
                }
            };
            match dice.below(10) {
                0 => {
                    await_files(0);
                    jobs.push((story.world.submit(0, vec![draft.clone()])[0], draft));
                    let job = jobs[jobs.len() - 1].0;
                    story.step_until(|it| it.state(job).is_some())?;
                }
                1..4 => {
                    // The folder then has no new name to give the append away.
                    let is_watched = at >= 2 && dice.percent(50);
                    [at, at ^ usize::from(is_watched)].into_iter().for_each(await_files);
                    for turn in (0..8).filter(|_| is_watched) {
                        programs[2 + turn % 2].turn(now, |_| Ok(())).unwrap();
                    }
                    let saved = programs[at].turn(now, |it| it.save(vec![draft.clone()]));
                    jobs.push((saved.unwrap()[0], draft));
                    if is_watched {
                        let (new, none) = (&jobs[jobs.len() - 1..], BTreeSet::new());
                        programs[at ^ 1].turn(now, |it| check(it, new, &none)).unwrap();
                    }
                }
                4 => {
                    let open =
                        jobs.iter().filter(|(job, _)| story.world.checker.outcome(*job).is_none());
                    let Some(&(job, _)) = dice.any(open) else { continue };
                    cancelled.extend(programs[at].turn(now, |it| it.cancel(job)));
                }
                5 => {
                    named = named.xor(Some(draft.worker));
                    let record = Record::Name("spare".into(), named);
                    programs[at].turn(now, |it| it.commit(vec![record])).unwrap();
                }
                6 | 7 => {
                    if at > 0 && dice.percent(50) {
                        disks[at].power_loss(0);
                    }
                    programs[at] = Program::start(&disks[at], &user, dice.rng());
                }
                _ => tool.copy(dice.below(3), at.min(2), || dice.percent(70)),
            }
            tool.scan();
        }
        let segments = |disk| {
            let files = outbox(disk).list().unwrap().into_iter();
            Vec::from_iter(files.filter(|it| it.name.contains('-')).map(|it| (it.name, it.len)))
        };
        let mut earlier = Vec::new();
        for round in 0..8 {
            tool.copy_all();
            earlier = segments(&disks[0]);
            for (program, disk) in programs.iter_mut().zip(&disks) {
                if round == 1 {
                    *program = Program::start(disk, &user, dice.rng());
                }
                program.turn(now, |it| check(it, &jobs, &cancelled)).unwrap();
                let state = program.1.lock().unwrap();
                assert_eq!(state.core.book().names().get("spare"), named.as_ref(), "seed {seed}");
            }
        }
        assert!(disks.iter().all(|it| segments(it) == earlier), "seed {seed} never comes to rest");
    }
    Ok(())
}

/// No program is running meanwhile. The next may be after a reboot, or on a copy of the home.
#[test]
fn a_shorter_copy_of_a_segment_takes_back_no_request() -> Result<(), Violation> {
    for seed in 0..24 {
        let (mut story, mut dice) = (Story::settled(seed)?, Dice::new(seed));
        let (mut disk, user) =
            (story.world.clients[0].disk.copy(), story.world.clients[0].user.clone());
        let (now, mut jobs) = (story.world.clock(crate::world::Who::Client(0)), Vec::new());
        for _ in 0..12 {
            let (mut program, folder) = (Program::start(&disk, &user, dice.rng()), outbox(&disk));
            program.turn(now, |it| check(it, &jobs, &BTreeSet::new())).unwrap();
            let segments = folder.names().unwrap().into_iter().filter(|it| it.contains('-'));
            let copies = Vec::from_iter(segments.map(|it| (folder.read(&it).unwrap(), it)));
            for _ in 0..=dice.below(2) {
                let draft = Draft { key: None, again: false, leave: false, ..story.draft("quick") };
                jobs.push((
                    program.turn(now, |it| it.save(vec![draft.clone()])).unwrap()[0],
                    draft,
                ));
            }
            copies.iter().for_each(|(bytes, name)| folder.replace(name, bytes).unwrap());
            folder.child("copies").remove_all().unwrap();
            if dice.percent(30) {
                disk = disk.copy();
            }
        }
    }
    Ok(())
}

/// Two copies of one disk are one writer, as virtual machines are that were cloned with their memory.
#[test]
fn clones_that_write_one_segment_keep_each_others_requests() -> Result<(), Violation> {
    for seed in 0..48 {
        let (mut story, mut dice) = (Story::settled(seed)?, Dice::new(seed));
        let (disk, user) = (&story.world.clients[0].disk, story.world.clients[0].user.clone());
        let disks = [disk.copy(), disk.copy()];
        let mut programs = disks.each_ref().map(|disk| Program::start(disk, &user, dice.rng()));
        let (now, mut jobs) = (story.world.clock(crate::world::Who::Client(0)), Vec::new());
        for _ in 0..6 {
            for _ in 0..dice.below(12) {
                jobs.push(submit(&mut programs[dice.below(2)], &mut story, now).unwrap());
            }
            let first = dice.below(2);
            for at in [first, 1 - first] {
                let (from, to) = (outbox(&disks[at]), outbox(&disks[1 - at]));
                for name in from.names().unwrap() {
                    from.read(&name).iter().for_each(|bytes| to.replace(&name, bytes).unwrap());
                }
            }
            for (program, disk) in programs.iter_mut().zip(&disks) {
                if dice.percent(50) {
                    *program = Program::start(disk, &user, dice.rng());
                }
                program.turn(now, |it| check(it, &jobs, &BTreeSet::new())).unwrap();
            }
        }
    }
    Ok(())
}

#[test]
fn a_home_that_lacks_a_segment_makes_no_request_until_it_is_back_or_given_up()
-> Result<(), Violation> {
    for seed in 0..24 {
        let (mut story, mut dice) = (Story::settled(seed)?, Dice::new(seed));
        let (disk, user) =
            (story.world.clients[0].disk.copy(), story.world.clients[0].user.clone());
        let (now, folder) = (story.world.clock(crate::world::Who::Client(0)), outbox(&disk));
        let mut command = |dice: &mut Dice| {
            if dice.percent(20) {
                disk.power_loss(0);
            }
            submit(&mut Program::start(&disk, &user, dice.rng()), &mut story, now).map(drop)
        };
        (0..30).for_each(|_| command(&mut dice).unwrap());
        let name =
            dice.any(folder.names().unwrap().into_iter().filter(|it| it.contains('@'))).unwrap();
        let bytes = folder.read(&name).unwrap();
        let copies = folder.child("copies");
        copies.remove_all().and_then(|()| copies.sync_names()).unwrap();
        folder.remove(&name).and_then(|()| folder.sync_names()).unwrap();
        for _ in 0..30 {
            assert!(matches!(command(&mut dice), Err(Error::Incomplete(_))), "seed {seed}");
        }
        match seed % 2 {
            0 => folder.replace(&name, &bytes).unwrap(),
            _ => assert!(repair(folder).unwrap() > 0),
        }
        (0..10).for_each(|_| command(&mut dice).unwrap());
    }
    Ok(())
}

#[test]
fn a_tool_that_misses_a_renamed_segment_brings_its_jobs_or_stops_the_home() -> Result<(), Violation>
{
    for seed in 0..48 {
        let (mut story, mut dice) = (Story::settled(seed)?, Dice::new(seed));
        let (disk, user) =
            (story.world.clients[0].disk.copy(), story.world.clients[0].user.clone());
        let (now, laptop) = (story.world.clock(crate::world::Who::Client(0)), disk.copy());
        let [mut busy, mut other] =
            [&disk, &laptop].map(|it| Program::start(it, &user, dice.rng()));
        other.turn(now, |_| Ok(())).unwrap();
        let mut work =
            |count| Vec::from_iter((0..count).map(|_| submit(&mut busy, &mut story, now).unwrap()));
        let jobs = work(1 + dice.below(9));
        let folders = |disk| [outbox(disk), outbox(disk).child("copies")];
        let listed = folders(&disk).map(|it| (it.names().unwrap(), it));
        let meanwhile = work(if seed % 2 == 0 { 1 } else { dice.below(40) }).len();
        for ((names, from), to) in listed.into_iter().zip(folders(&laptop)) {
            for name in names {
                from.read(&name).iter().for_each(|bytes| to.replace(&name, bytes).unwrap());
            }
        }
        match other
            .turn(now, |it| it.check_complete().and_then(|()| check(it, &jobs, &BTreeSet::new())))
        {
            Err(Error::Incomplete(_)) if meanwhile > 1 => {}
            checked => checked.unwrap(),
        }
    }
    Ok(())
}

#[test]
fn the_card_of_a_replaced_key_does_not_hide_a_grant() -> Result<()> {
    let (disk, mut dice) = (FakeDisk::new(), Dice::new(0));
    let [new, old, worker] = [(); 3].map(|()| Arc::new(Identity::generate(&mut dice.rng())));
    let (disks, at) = ([disk.copy(), disk], worker.address());
    let now = Now { wall_ms: 0, tick: Default::default() };
    let mut tool = Tool::new(disks.iter().map(outbox), true);
    for (time_ms, user, grant) in [(0, &new, Some(GrantId([1; 16]))), (1, &old, None)] {
        let (epoch, mirrors, wants_keys, waiting, fleet) = Default::default();
        let card = Card {
            epoch,
            time_ms,
            grant,
            mirrors,
            wants_keys,
            waiting,
            fleet,
            knows_rows: None,
            knows_trees: None,
            takes_cancelled_tasks: None,
            list_key: None,
            hides_keys: None,
            pool: None,
            load: None,
            takes_replacements: None,
        };
        let records = vec![
            Record::Worker(worker.public().clone()),
            Record::Card(at, card, 0, None),
            Record::CardHolder(at, user.address()),
        ];
        Program::start(&disks[time_ms as usize], user, dice.rng())
            .turn(now, |it| it.commit(records))?;
    }
    tool.copy_all();
    for disk in &disks {
        let mut program = Program::start(disk, &new, dice.rng());
        assert!(!program.turn(now, |it| Ok(it.state().core.has_others_card(at)))?);
    }
    Ok(())
}

fn submit(program: &mut Program, story: &mut Story, now: Now) -> Result<(JobId, Draft)> {
    let draft = Draft { key: None, again: false, leave: false, ..story.draft("quick") };
    Ok((program.turn(now, |it| it.save(vec![draft.clone()]))?[0], draft))
}

fn check(
    home: &mut Transaction,
    jobs: &[(JobId, Draft)],
    cancelled: &BTreeSet<JobId>,
) -> Result<()> {
    for job in cancelled {
        let has_cancel =
            |it: &Transaction| it.state().core.book().job(*job).is_some_and(|it| it.cancel);
        if !has_cancel(home) {
            // The first machine may have delivered it.
            home.recall(*job)?;
            assert!(has_cancel(home) && !home.state().core.book().is_open(*job), "a lost cancel");
        }
    }
    for (job, draft) in jobs {
        let stopped = home.plan(vec![draft.clone()]).err().and_then(|error| error.job());
        assert_eq!(stopped, Some(*job), "a repeat would run");
    }
    let listed = Vec::from_iter(home.list(usize::MAX)?.into_iter().map(|it| it.job));
    assert!(jobs.iter().all(|(job, _)| listed.iter().filter(|it| *it == job).count() == 1));
    Ok(())
}
