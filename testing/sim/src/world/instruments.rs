//! Further workers of a fleet, each the production core. Their tasks end at once, and their owner
//! sits at the machine, so that all which crosses the network is between workers and mirrors.

use super::{Stop, Who, World};
use crate::Promise;
use sealrun_journal::Settings;
use sealrun_protocol::{
    Address, Envelope, Identity, JobId, Label, Now, Rng, codec,
    coordinator::{Answer, Call},
    job::{Action, Request, Statement, Verdict},
    message::{Card, ClientMessage, WorkerMessage},
    route::{Datagram, Delivery, LinkCommand, LinkEvent, Route},
    session::{DataDigest, Initiator},
    signed::Signed,
};
use sealrun_runner::{End, Finished, Output};
use sealrun_storage::fake::FakeDisk;
use sealrun_worker::{
    Applied, Config,
    machine::{Effect, Error, Status, Worker},
};
use std::{collections::BTreeMap, iter, sync::Arc};

/// Three workers, and a copy of one.
pub const INSTRUMENTS: usize = 4;
const OWNER: Route = Route::Back { node: u64::MAX - 7, connection: 0 };

#[derive(Default)]
pub struct Lab {
    pub instruments: Vec<Instrument>,
    /// Every start, with its instrument.
    pub starts: Vec<(JobId, usize)>,
    /// What has been heard of each job, but for its receipt.
    pub verdicts: BTreeMap<JobId, Verdict>,
    pub digests: BTreeMap<JobId, sealrun_protocol::Hash>,
    /// What each job was last said to wait for.
    pub waits: BTreeMap<JobId, String>,
    /// A coordinator's last, to an administrator.
    pub answer: Option<Answer>,
}

pub struct Instrument {
    pub identity: Arc<Identity>,
    pub disk: FakeDisk,
    pub settings: String,
    applied: Option<Applied>,
    pub is_fenced: bool,
    /// Its files were put back one by one, which a snapshot's are not.
    pub is_restored: bool,
    pub card: Option<Card>,
    /// The relay loses its calls to these parties.
    pub out_of_reach: Vec<Address>,
    /// With the sessions of its owner, and of the fleet's founder.
    process: Option<(Worker<FakeDisk>, [Initiator; 2])>,
}

impl Instrument {
    pub fn new(identity: Arc<Identity>, disk: FakeDisk, settings: String) -> Self {
        Self {
            identity,
            disk,
            settings,
            applied: None,
            is_fenced: false,
            is_restored: false,
            card: None,
            out_of_reach: Vec::new(),
            process: None,
        }
    }

    /// Its folder, as a backup has it.
    pub fn copy(&self) -> Self {
        let copy = Self::new(self.identity.clone(), self.disk.copy(), self.settings.clone());
        Self { applied: self.applied.clone(), ..copy }
    }

    pub fn status(&self) -> Option<Status> {
        Some(self.process.as_ref()?.0.status())
    }

    pub(super) fn stop(&mut self) {
        self.process = None;
    }
}

impl World {
    /// `None` until the instrument has shown a card.
    pub fn request_at(&mut self, at: usize, action: Action, key: &str) -> Option<Signed> {
        let (Instrument { identity, card, .. }, user) =
            (&self.lab.instruments[at], &self.clients[0].user);
        let card = card.as_ref().filter(|it| it.grant.is_some())?;
        keyed_request(user, (identity.address(), card), action, key, &mut self.dice.rng())
    }

    pub fn tell_instrument(&mut self, at: usize, messages: Vec<ClientMessage>) {
        self.call_instrument(at, 0, messages);
    }

    pub fn ask_coordinator(&mut self, at: usize, call: Call) {
        self.call_instrument(at, 1, vec![ClientMessage::Coordinator(call.into())]);
    }

    fn call_instrument(&mut self, at: usize, session: usize, messages: Vec<ClientMessage>) {
        if self.is_awake(Who::Instrument(at))
            && let Some((_, sessions)) = &mut self.lab.instruments[at].process
        {
            let head = sessions[session].seal(&messages, DataDigest::NONE, &mut self.dice.rng());
            let call = Delivery { from: OWNER, head, data: Default::default() };
            self.step_instrument(at, |it, now| it.handle_link(LinkEvent::Delivery(call), now));
        }
    }

    /// From another process of the owner's, which hears no answer.
    pub fn tell_instrument_anew(&mut self, at: usize, messages: Vec<ClientMessage>) {
        let (worker, mut rng) = (self.lab.instruments[at].identity.public(), self.dice.rng());
        let mut session = Initiator::new(&self.clients[0].user, worker, &mut rng).expect("sound");
        let head = session.seal(&messages, DataDigest::NONE, &mut rng);
        let call = Delivery { from: OWNER, head, data: Default::default() };
        self.step_instrument(at, |it, now| it.handle_link(LinkEvent::Delivery(call), now));
    }

    pub fn step_instrument(
        &mut self,
        at: usize,
        act: impl FnOnce(&mut Worker<FakeDisk>, Now) -> Result<(), Error>,
    ) {
        if let Err(error) = self.try_instrument(at, act) {
            self.fail_instrument(at, error);
        }
    }

    pub(super) fn boot_instrument(&mut self, at: usize) {
        let (now, user) = (self.clock(Who::Instrument(at)), &self.clients[0].user);
        let Instrument { identity, disk, settings, applied, process, is_restored, .. } =
            &mut self.lab.instruments[at];
        let config =
            Config { applied: applied.clone(), ..Config::parse(settings).expect("valid settings") };
        let journal = Settings { segment_bytes: 16 << 10, ..Settings::default() };
        let (owner, mut rng) = ((user.address(), Some(user.public().clone())), self.dice.rng());
        let sessions = [user, &self.fleet.laptops[0].identity]
            .map(|it| Initiator::new(it, identity.public(), &mut rng).expect("sound keys"));
        match Worker::open(disk.clone(), journal, identity.clone(), config, owner, rng, now) {
            Ok(mut worker) => {
                if *is_restored {
                    worker.note_restore();
                }
                *process = Some((worker, sessions));
            }
            Err(error) => return self.fail_instrument(at, error),
        }
        self.step_instrument(at, |_, _| Ok(()));
    }

    fn try_instrument(
        &mut self,
        at: usize,
        act: impl FnOnce(&mut Worker<FakeDisk>, Now) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (who, now) = (Who::Instrument(at), self.clock(Who::Instrument(at)));
        let Lab { instruments, starts, verdicts, digests, waits, answer } = &mut self.lab;
        let Instrument {
            process: Some((worker, sessions)),
            card,
            settings,
            applied,
            out_of_reach,
            is_restored,
            ..
        } = &mut instruments[at]
        else {
            return Ok(());
        };
        act(worker, now)?;
        worker.advance(now)?;
        while let Some(effect) = worker.poll_effect() {
            match effect {
                Effect::Launch(permit) => {
                    starts.push((permit.job(), at));
                    worker.handle_finished(finished(permit.job()), now)?;
                }
                Effect::Recall => worker.handle_recalled(Vec::new())?,
                Effect::Salvage(job) => {
                    worker.handle_salvaged(job, Ok((Output::default(), false)))?
                }
                Effect::RenewOrigin => *is_restored = false,
                Effect::SaveSettings(files) => {
                    *settings = files.restored.unwrap_or(settings.clone());
                    *applied = files.applied.or(applied.take());
                }
                _ => {}
            }
        }
        let mut commands = Vec::from_iter(iter::from_fn(|| worker.poll_command()));
        commands.retain_mut(|command| {
            let LinkCommand::Send(Datagram { to, .. }) = command else { return true };
            to.retain(|(route, _)| out_of_reach.iter().all(|&it| *route != Route::control(it)));
            !to.is_empty()
        });
        while let Some(LinkCommand::Send(reply)) = worker.poll_reply()? {
            let [(OWNER, head)] = &reply.to[..] else {
                commands.push(LinkCommand::Send(reply));
                continue;
            };
            let open = |session: &mut Initiator| match Envelope::decode(head) {
                Ok(Envelope::Reply(sealed)) => {
                    session.open::<Vec<_>>(sealed, DataDigest::NONE).ok()
                }
                _ => None,
            };
            for message in sessions.iter_mut().find_map(open).unwrap_or_default() {
                match message {
                    WorkerMessage::Card(_, new) => *card = Some(new),
                    WorkerMessage::Waiting(job, why) => _ = waits.insert(job, why),
                    WorkerMessage::Coordinator(_, new) => *answer = Some(*new),
                    WorkerMessage::Statement(signed) => {
                        let Statement { job, verdict, .. } = codec::decode(&signed.body)?;
                        digests.extend(
                            matches!(verdict, Verdict::Ended(_)).then(|| (job, signed.digest())),
                        );
                        verdicts.extend((verdict != Verdict::Accepted).then_some((job, verdict)));
                    }
                    _ => {}
                }
            }
        }
        let timeout = worker.poll_timeout();
        self.send_all(who, commands);
        self.watch_syncs(who);
        self.wake_at(who, timeout);
        Ok(())
    }

    fn fail_instrument(&mut self, at: usize, error: Error) {
        tracing::debug!("fails: {error}");
        match error {
            Error::Fenced => self.lab.instruments[at].is_fenced = true,
            error => self.checker.fail(Promise::Progress, format!("a worker stopped: {error}")),
        }
        self.stop(Who::Instrument(at), Stop::Kill);
    }
}

/// `None` if the card names no grant.
pub fn keyed_request(
    user: &Identity,
    (worker, card): (Address, &Card),
    action: Action,
    key: &str,
    rng: &mut Rng,
) -> Option<Signed> {
    let request = Request {
        sources: None,
        user: user.address(),
        worker,
        epoch: card.epoch,
        grant: card.grant?,
        deadline_ms: card.time_ms + 24 * 3_600_000,
        nonce: rng.bytes(),
        action,
        params: Default::default(),
        key: Some(key.into()),
        inputs: None,
        plain_inputs: None,
        key_status: None,
        takes_trees: card.knows_trees,
        cancelled_task: None,
        sheet: None,
        priority: None,
        replaces: None,
        row: None,
        readers: None,
        files: None,
    };
    Signed::batch(user, Label::Request, vec![codec::encode(&request)]).pop()
}

pub fn finished(job: JobId) -> Finished {
    let (ran, ran_for, cpu_time, output, remarks) = Default::default();
    Finished { job, end: End::Exited(0), ran, ran_for, cpu_time, output, remarks }
}
