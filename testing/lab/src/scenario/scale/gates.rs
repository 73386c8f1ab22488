//! A proxy for each node. Closing them is an outage, as far as this machine can tell.

use crate::{
    harness::reserve_port,
    proxy::{self, Faults, Pipe, Proxy},
};
use anyhow::{Context, Result, ensure};
use std::net::SocketAddr;

pub struct Gates(Vec<Gate>);

struct Gate {
    scheme: String,
    settings: proxy::Settings,
}

/// The gates close when this is dropped.
#[derive(Default)]
pub struct Open {
    proxies: Vec<Proxy>,
    pipes: Vec<Pipe>,
}

impl Gates {
    /// Only ws:// lets a gate see messages, and so do `faults` to them.
    pub async fn to(urls: &[String], shard: usize, faults: &Faults) -> Result<Self> {
        let mut gates = Vec::new();
        for (index, url) in urls.iter().enumerate() {
            let (scheme, host) =
                url.split_once("://").with_context(|| format!("{url} is no URL"))?;
            ensure!(
                scheme == "ws" || faults.is_none(),
                "faults need ws://, not {url}; leave them out, and delay the network itself"
            );
            let mut found = tokio::net::lookup_host(host).await.with_context(|| url.clone())?;
            let settings = proxy::Settings {
                listen: reserve_port()?,
                shared_port: false,
                upstream: found.find(SocketAddr::is_ipv4).context("no IPv4 address")?,
                faults: Faults::default(),
                seed: (shard * urls.len() + index) as u64,
                tape: None,
            };
            gates.push(Gate { scheme: scheme.into(), settings });
        }
        Ok(Self(gates))
    }

    /// What parties dial in place of the nodes.
    pub fn urls(&self) -> Vec<String> {
        self.0.iter().map(|gate| format!("{}://{}", gate.scheme, gate.settings.listen)).collect()
    }

    pub fn open(&self, faults: &Faults) -> Result<Open> {
        let mut open = Open::default();
        for Gate { scheme, settings } in &self.0 {
            if scheme == "ws" {
                let settings = proxy::Settings { faults: faults.clone(), ..settings.clone() };
                open.proxies.push(Proxy::start(settings)?);
            } else {
                open.pipes.push(Pipe::start(settings.listen, settings.upstream)?);
            }
        }
        Ok(open)
    }
}

impl Open {
    pub fn dropped_messages(&self) -> u64 {
        self.proxies.iter().map(|proxy| proxy.tally().dropped).sum()
    }
}
