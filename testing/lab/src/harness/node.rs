//! One relay node, and the ports on which nodes listen.

use super::{Daemon, until};
use anyhow::{Context, Result};
use std::{mem, net::SocketAddr};
use tokio::net::TcpSocket;

/// Under the range from which the kernel picks outgoing ports, so that no dial takes the port of
/// a node that is down.
const PORTS: std::ops::Range<u16> = 10_000..32_000;

pub struct Node {
    pub daemon: Daemon,
    pub address: SocketAddr,
    /// Where its proxies listen, or its own address if it has none.
    pub(super) front: SocketAddr,
    /// It has been forgotten, and is never started again.
    pub is_retired: bool,
}

impl Node {
    /// Its proxy's, if it has one.
    pub fn url(&self) -> String {
        format!("ws://{}", self.front)
    }

    pub async fn until_listening(&mut self) -> Result<()> {
        let answers = async || {
            Ok(self.daemon.check_alive().is_err()
                || tokio::net::TcpStream::connect(self.address).await.is_ok())
        };
        until("a relay node listens", answers).await?;
        self.daemon.check_alive()
    }
}

/// A loopback port that no other lab and no outgoing connection will take while this process lives.
///
/// A socket stays bound to it. That never listens, so a server with `SO_REUSEADDR` may bind too.
pub fn reserve_port() -> Result<SocketAddr> {
    let socket = TcpSocket::new_v4()?;
    let mut addresses = (0..1000).map(|_| ([127, 0, 0, 1], rand::random_range(PORTS)).into());
    let address = addresses.find(|&it| socket.bind(it).is_ok()).context("no free port")?;
    // Set before the bind, it would let two reservations share a port.
    socket.set_reuseaddr(true)?;
    mem::forget(socket);
    Ok(address)
}
