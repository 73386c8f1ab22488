//! Shows a node on loopback that whoever dials it is on its machine, and not behind a tunnel.
//!
//! A process makes up a token, and holds an abstract socket that is named for it. Such a name is seen
//! wherever the same loopback is, by every account, and no TCP tunnel can make one. See unix(7).

use sealrun_protocol::{Hash, Rng};
use std::{
    io,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixDatagram},
    },
    sync::OnceLock,
};

/// Of the request for a WebSocket.
pub const HEADER: &str = "sealrun-local";

static OWN: OnceLock<(String, UnixDatagram)> = OnceLock::new();

/// This process's.
pub fn token() -> io::Result<&'static str> {
    if let Some((token, _)) = OWN.get() {
        return Ok(token);
    }
    let token = Hash(Rng::system().bytes()).to_string();
    let socket = UnixDatagram::bind_addr(&name_of(token.as_bytes())?)?;
    Ok(&OWN.get_or_init(|| (token, socket)).0)
}

/// Whether a process on this machine holds the token. It never blocks.
pub fn is_held_here(token: &[u8]) -> io::Result<bool> {
    match UnixDatagram::unbound()?.connect_addr(&name_of(token)?) {
        Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => Ok(false),
        connected => connected.map(|()| true),
    }
}

fn name_of(token: &[u8]) -> io::Result<SocketAddr> {
    let digest = u128::from_be_bytes(*Hash::of(token).0.first_chunk().expect("a hash is longer"));
    SocketAddr::from_abstract_name(format!("sealrun-{digest:032x}"))
}
