//! Bare messages through the relay, with no jobs, so that the relay is the bottleneck.

use super::Rendezvous;
use crate::{
    harness::PATIENCE,
    scenario::{Stage, Verdict, positive},
};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::future::try_join_all;
use sealrun_link::{Lane, Link, LinkCommand, LinkConfig, LinkEvent};
use sealrun_protocol::{
    Address, Identity, Rng,
    route::{Delivery, Parcel, Route},
};
use serde_json::json;
use std::{
    collections::HashSet,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{task::JoinSet, time::timeout};

const WARM_UP: Duration = Duration::from_secs(2);
const LOST_AFTER: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rendezvous: Rendezvous,
    /// Clients, each with an echoing worker. Every pair of nodes is used alike if this is a
    /// multiple of the square of their number.
    #[arg(long, default_value_t = 144, value_parser = positive)]
    pairs: usize,
    /// Messages that each client keeps on the way.
    #[arg(long, default_value_t = 16, value_parser = positive)]
    window: usize,
    #[arg(long, default_value_t = 1500, value_parser = clap::value_parser!(u16).range(8..))]
    bytes: u16,
    #[arg(long, default_value_t = 10, value_parser = positive)]
    seconds: usize,
}

struct Client {
    link: Link,
    worker: Route,
    /// Each message is this, with its number in place of the first 8 bytes.
    filler: Vec<u8>,
    sent: u64,
    unanswered: HashSet<u64>,
}

pub async fn run(stage: &Stage, options: &Options) -> Result<Verdict> {
    let relays = &options.rendezvous.relays;
    let pair = async |pair: usize| {
        let worker = connect(&relays[pair % relays.len()], Some(Lane::Control)).await?;
        anyhow::Ok((worker, connect(&relays[pair / relays.len() % relays.len()], None).await?.0))
    };
    let pairs = try_join_all((0..options.pairs).map(pair)).await?;
    let mut verdict = Verdict::default();
    options.rendezvous.meet(stage, &mut verdict).await?;

    let from = Instant::now() + WARM_UP;
    let counted = from..from + Duration::from_secs(options.seconds as u64);
    let (mut workers, mut clients) = (JoinSet::new(), JoinSet::new());
    for ((worker, address), link) in pairs {
        workers.spawn(echo(worker));
        let filler = (0..options.bytes).map(|_| rand::random()).collect();
        let worker = Route::control(address);
        let client = Client { link, worker, filler, sent: 0, unanswered: HashSet::new() };
        clients.spawn(client.run(options.window, counted.clone()));
    }
    let echoes = clients.join_all().await.into_iter().sum::<Result<u64>>()?;
    verdict.figure("sums", json!({ "messages_per_s": 2 * echoes / options.seconds as u64 }));
    Ok(verdict)
}

impl Client {
    /// Counts the echoes that come in that time. Every message must come back, and unchanged.
    async fn run(mut self, window: usize, counted: Range<Instant>) -> Result<u64> {
        let mut echoes = 0;
        (0..window).for_each(|_| self.send());
        while !self.unanswered.is_empty() {
            let answer = timeout(LOST_AFTER, delivery(&self.link)).await;
            let head = answer.context("a message was lost")?.head;
            let (number, filler) = head.split_first_chunk().context("an echo was cut short")?;
            ensure!(filler == &self.filler[8..], "an echo was changed");
            // The relay may repeat a message.
            if self.unanswered.remove(&u64::from_le_bytes(*number)) {
                let now = Instant::now();
                echoes += u64::from(counted.contains(&now));
                if now < counted.end {
                    self.send();
                }
            }
        }
        Ok(echoes)
    }

    fn send(&mut self) {
        let head = Bytes::from([&self.sent.to_le_bytes(), &self.filler[8..]].concat());
        self.link.send(LinkCommand::Send(Parcel::new(self.worker, head)));
        self.unanswered.insert(self.sent);
        self.sent += 1;
    }
}

async fn echo(link: Link) {
    loop {
        let Delivery { from, head, .. } = delivery(&link).await;
        link.send(LinkCommand::Send(Parcel::new(from, head)));
    }
}

async fn connect(url: &str, serve: Option<Lane>) -> Result<(Link, Address)> {
    let identity = Arc::new(Identity::generate(&mut Rng::system()));
    let config = LinkConfig::new(&[url.to_owned()]);
    let link = Link::connect(config, identity.clone(), serve, Lane::Control);
    let up = timeout(PATIENCE, async { while link.recv().await != LinkEvent::Up {} });
    up.await.with_context(|| format!("cannot log in at {url}"))?;
    Ok((link, identity.address()))
}

async fn delivery(link: &Link) -> Delivery {
    loop {
        if let LinkEvent::Delivery(delivery) = link.recv().await {
            return delivery;
        }
    }
}
