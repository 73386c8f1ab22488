//! One state machine with its connection.

use super::user::User;
use crate::world::finished;
use sealrun_mirror::Mirror;
use sealrun_protocol::{
    Address, JobId, Now,
    fleet::Replica,
    route::{LinkCommand, LinkEvent},
    standby::{HostReport, StandbyKey},
};
use sealrun_storage::fake::FakeDisk;
use sealrun_worker::{
    blobs::{BlobEvent, Call},
    machine::{Effect, Error, Worker},
    standby::{Hosting, Reporter, Standby},
};
use std::{iter, time::Duration};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Mirror,
    Worker,
    /// A standby or a running copy of this coordinator or pool.
    Guest(Address),
    Reporter(Address),
    Laptop,
}

pub enum Core {
    Mirror(Box<Mirror<FakeDisk>>),
    Worker(Box<Worker<FakeDisk>>),
    Standby(Box<Standby<FakeDisk>>),
    /// With its machine's mirror, and the key that it has saved.
    Reporter(Box<(Reporter, Address, Option<StandbyKey>)>),
    Replica(Box<Replica>),
    User(Box<User>),
}

pub struct Process {
    pub machine: usize,
    pub role: Role,
    pub core: Core,
    pub disk: FakeDisk,
    pub serves: Option<Address>,
    pub inbox: Vec<(Duration, LinkEvent)>,
    pub wake_at: Option<Duration>,
}

/// What a shell would act on.
pub enum News {
    Command(LinkCommand),
    Started(JobId),
    Hosting(Box<Hosting>),
    Key(Box<StandbyKey>),
    TakeOver,
    Fenced,
}

impl Process {
    pub fn step(&mut self, now: Now) -> Vec<News> {
        let events =
            Vec::from_iter(self.inbox.extract_if(.., |it| it.0 <= now.tick).map(|it| it.1));
        let (has_synced, mut news) = (self.disk.finish_syncs(), Vec::new());
        if events.is_empty() && !has_synced && self.wake_at.is_none_or(|at| at > now.tick) {
            return news;
        }
        let _span = tracing::debug_span!("on", machine = self.machine, role = ?self.role).entered();
        let commands: Vec<_>;
        (commands, self.wake_at) = match &mut self.core {
            Core::Mirror(it) => {
                it.handle_synced(now).expect("a sound disk");
                events.iter().for_each(|event| it.handle_link(event, now).expect("a sound disk"));
                it.flush(now).and_then(|()| it.handle_timeout(now)).expect("a sound disk");
                (iter::from_fn(|| it.poll_command()).collect(), it.poll_timeout())
            }
            Core::Worker(it) => match work(it, events, &mut news, now) {
                Err(Error::Fenced) => return vec![News::Fenced],
                commands => (commands.expect("a worker has stopped"), it.poll_timeout()),
            },
            Core::Standby(it) => {
                it.handle_synced(now).expect("a sound disk");
                events.iter().for_each(|event| it.handle_link(event, now).expect("a sound disk"));
                if it.advance(now).expect("a sound disk") {
                    return vec![News::TakeOver];
                }
                (iter::from_fn(|| it.poll_command(now)).collect(), Some(it.poll_timeout()))
            }
            Core::Reporter(parts) => {
                let (it, mirror, saved) = &mut **parts;
                for event in &events {
                    if let Some(key) = it.handle_link(event, saved.as_ref(), now.tick) {
                        news.push(News::Key(saved.insert(key).clone().into()));
                    }
                }
                let report = HostReport { mirror: *mirror, has_key: saved.is_some() };
                let commands = iter::from_fn(|| it.poll_command(report, now.tick)).collect();
                (commands, Some(it.poll_timeout()))
            }
            Core::Replica(it) => {
                events.iter().for_each(|event| it.handle_link(event, now));
                it.handle_timeout(now);
                (iter::from_fn(|| it.poll_command()).collect(), it.poll_timeout())
            }
            Core::User(it) => {
                events.iter().for_each(|event| it.handle_link(event));
                (it.poll_commands(now.tick), Some(it.send_at))
            }
        };
        commands.into_iter().map(News::Command).chain(news).collect()
    }
}

/// Tasks end at once, and no result is large.
fn work(
    worker: &mut Worker<FakeDisk>,
    events: Vec<LinkEvent>,
    news: &mut Vec<News>,
    now: Now,
) -> Result<Vec<LinkCommand>, Error> {
    worker.handle_synced(now)?;
    events.into_iter().try_for_each(|event| worker.handle_link(event, now))?;
    worker.advance(now)?;
    while let Some(effect) = worker.poll_effect() {
        match effect {
            Effect::Launch(permit) => {
                news.push(News::Started(permit.job()));
                worker.handle_finished(finished(permit.job()), now)?;
            }
            Effect::Recall => worker.handle_recalled(Vec::new())?,
            Effect::Blobs(Call::SetMirrors(members, _)) => {
                let members = members.iter().map(|it| it.address()).collect();
                worker.handle_blob_event(BlobEvent::Mirrored(members), now)?;
            }
            Effect::Blobs(Call::ConfirmReaders(number)) => {
                worker.handle_blob_event(BlobEvent::ReadersStored(number), now)?;
            }
            _ => continue,
        }
        worker.advance(now)?;
    }
    news.extend(worker.take_pools_to_host().into_iter().map(|it| News::Hosting(it.into())));
    let mut commands = Vec::from_iter(iter::from_fn(|| worker.poll_command()));
    while let Some(reply) = worker.poll_reply()? {
        commands.push(reply);
    }
    Ok(commands)
}
