//! Short commands that share a home with its running client. Each reads the outbox afresh.

use super::{Client, home};
use crate::{
    Promise,
    world::{Stop, Who, World},
};
use sealrun_client::{
    Error, Job, Proof, Result,
    core::{Book, Core, Draft},
    store::{self, Process, State, Transaction},
};
use sealrun_protocol::{JobId, codec, job::Request};
use sealrun_storage::{fake::FakeDisk, folder::Access};
use std::{collections::BTreeMap, sync::Mutex};

impl World {
    /// One that is out of reach of the relay. It may be killed, or lose power, at any write.
    pub fn run_command<T>(
        &mut self,
        client: usize,
        work: impl FnOnce(&mut Transaction) -> Result<T>,
    ) -> Result<T> {
        let (who, dies) = (Who::Client(client), self.dice.percent(30));
        let (now, Client { user, disk, roll_bytes, .. }) = (self.clock(who), &self.clients[client]);
        self.report.count(if dies { "home: a command was cut short" } else { "home: a command" });
        if dies {
            disk.fail_after(self.dice.below(16) as u64);
        }
        let state = Mutex::new(State::new(Core::new(user.clone(), None, self.dice.rng())));
        let result = home::open(disk, *roll_bytes).and_then(|mut store| {
            let process = Process { state: &state, clock: &|| now };
            let mut transaction = store.lock(process)?;
            let value = work(&mut transaction);
            transaction.prepare_next_start();
            let _ = transaction.roll_if_due(|_| ());
            value
        });
        if dies {
            disk.mend();
        }
        let state = state.into_inner().expect("no holder panics");
        self.clients[client].note_requests(state.core.book(), &mut self.checker, self.now);
        self.check_outbox_error(&result);
        match dies && self.dice.percent(30) {
            true => self.stop(who, Stop::PowerLoss),
            false => self.resume_client(client),
        }
        result
    }

    /// A command in another terminal. Nothing tells the running client of it.
    #[cfg(test)]
    pub fn command_beside<T>(
        &mut self,
        client: usize,
        work: impl FnOnce(&mut Transaction) -> Result<T>,
    ) -> Result<T> {
        let (now, Client { user, disk, .. }) =
            (self.clock(Who::Client(client)), &self.clients[client]);
        home::read(disk, (user, now), work)
    }

    /// The job has no key, so a second request for it would be a second run.
    pub fn repeat_an_open_job(&mut self, client: usize) {
        let Some(book) = self.clients[client].book() else { return };
        let user = self.clients[client].user.address();
        let open = book.jobs().into_iter().filter(|(_, it)| it.is_open() && it.made_ms.is_some());
        let open = open.filter(|(_, it)| !it.cancel).filter_map(|(_, it)| it.request.as_ref());
        let plain = open.filter(|(it, _)| it.key.is_none() && it.user == user);
        let Some((_, signed)) = self.dice.any(plain) else { return };
        let Request { worker, action, params, inputs, sources, .. } =
            codec::decode(&signed.get().expect("a sound disk").body).expect("it was made here");
        let draft = Draft { params, inputs, sources, ..Draft::new(worker, action) };
        if self.run_command(client, |it| it.save(vec![draft])).is_ok() {
            self.checker.fail(Promise::P1, "a repeated command made an open job again".into());
        }
    }

    /// What `sealrun jobs`, `status` and `proof` would say. For a calm.
    pub(super) fn check_listing(&mut self, client: usize) {
        let now = self.clock(Who::Client(client));
        let it @ Client { user, disk, requests, .. } = &self.clients[client];
        let Some((book, one)) = it.book().zip(self.dice.any(requests).map(Request::id)) else {
            return;
        };
        let read = home::read(disk, (user, now), |it| {
            Ok((it.find_prefix(format!("{one:.12}"))?, it.list(usize::MAX)?))
        });
        let listed = match read {
            Ok((found, listed)) if found == one => listed,
            other => return self.checker.fail(Promise::P6, format!("{one:?} leads to {other:?}")),
        };
        let views = BTreeMap::from_iter(listed.iter().map(|view| (view.job, view)));
        let is_missing = |&job: &JobId| {
            let first =
                book.answering(job).filter(|_| book.job(job).is_some_and(|it| !it.replaced));
            let first = first.map(|(first, entry)| book.aim_of(entry).unwrap_or(first));
            first.is_some_and(|first| !views.contains_key(&first) && !views.contains_key(&job))
        };
        let lost = requests.iter().map(Request::id).find(is_missing);
        if let Some(job) = lost.or(listed.iter().find(|it| !self.is_true(it)).map(|it| it.job)) {
            self.checker.fail(Promise::Truth, format!("a home's listing is wrong about {job:?}"));
        } else if views.len() < listed.len() {
            self.checker.fail(Promise::Truth, "a home lists a job twice".into());
        } else if !self.is_proof_sound(client, book, one) {
            self.checker.fail(Promise::P5, format!("the proof of {one:?} is unsound"));
        }
        if self.dice.percent(30) {
            self.damage_a_copy(client);
        }
    }

    fn is_true(&self, view: &Job) -> bool {
        let (outcome, has_run) = (self.checker.outcome(view.job), self.checker.has_run(view.job));
        let is_same = outcome
            .is_none_or(|it| (view.state, view.exit_code) == (it.state.into(), it.exit_code));
        (view.outcome_digest.is_none() || is_same)
            && !(has_run && (view.started == Some(false) || view.never_will()))
    }

    /// It verifies to what happened, and no longer does with another job's outcome.
    fn is_proof_sound(&self, client: usize, book: &Book, job: JobId) -> bool {
        let Client { user, requests, .. } = &self.clients[client];
        let of = |job| Proof::of(book, job, user.proof()).ok().filter(|it| it.outcome.is_some());
        let Some(proof) = of(job) else { return true };
        let other =
            requests.iter().filter_map(|it| of(Request::id(it))).find(|it| it.job != proof.job);
        proof.verify(None).is_ok_and(|view| self.is_true(&view))
            && other.is_none_or(|it| Proof { outcome: it.outcome, ..proof }.verify(None).is_err())
    }

    /// A flipped bit must be harmless or reported, and `repair` then loses only that record.
    fn damage_a_copy(&mut self, client: usize) {
        let now = self.clock(Who::Client(client));
        let Client { user, disk, requests, .. } = &self.clients[client];
        let count_lost = |disk: &FakeDisk| {
            home::read(disk, (user, now), |it| {
                it.resume()?;
                let mut lost = 0;
                for job in requests.iter().map(Request::id) {
                    match it.recall(job) {
                        Ok(()) | Err(Error::NoSuchJob(_)) => {}
                        Err(error) => return Err(error),
                    }
                    let state = it.state();
                    lost += usize::from(
                        state.core.book().job(job).is_none_or(|it| it.request.is_none()),
                    );
                }
                Ok(lost)
            })
        };
        let copy = disk.copy();
        let outbox = home::outbox(&copy);
        let folders = [outbox.clone(), outbox.child("indexes")];
        let files = folders.iter().flat_map(|folder| {
            let all = folder.list().expect("a fake folder").into_iter();
            all.filter(|it| it.len > 0 && folder.open(&it.name).is_ok()).map(move |it| (folder, it))
        });
        let (folder, file) = self.dice.any(files).expect("it has a segment");
        let mut bytes = folder.read(&file.name).expect("it is listed");
        bytes[self.dice.below(file.len as usize)] ^= 1 << self.dice.below(8);
        folder
            .edit(&file.name)
            .and_then(|it| it.write(0, &bytes, Access::Cached))
            .expect("it fits");
        let (is_sound, lost) = match count_lost(&copy) {
            Err(Error::Damaged { .. }) => {
                self.report.count("home: damage was repaired");
                let repaired = store::repair(outbox);
                let lost = repaired.and_then(|_| count_lost(&copy));
                (matches!(lost, Ok(0 | 1)), lost)
            }
            lost => (matches!(lost, Ok(0)), lost),
        };
        if !is_sound {
            self.checker
                .fail(Promise::P6, format!("one bit of {} cost a home {lost:?} jobs", file.name));
        }
    }

    /// Kills, power cuts and full disks may fail a call, but damage nothing.
    pub(super) fn check_outbox_error<T>(&mut self, result: &Result<T>) {
        if let Err(error @ (Error::Damaged { .. } | Error::Incomplete(_) | Error::NoSuchJob(_))) =
            result
        {
            self.checker.fail(Promise::P6, format!("on a sound disk, {error}"));
        }
    }
}
