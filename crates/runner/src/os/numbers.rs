//! Numbers that tell the running jobs of one task apart.
//!
//! Each is held as the name of an abstract socket. So it needs no room on the disk, ends with its
//! shim, and stays taken whatever becomes of the worker's process or folder.

use std::io;
use std::os::fd::OwnedFd;

use rustix::io::Errno;
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use sealrun_protocol::Hash;

/// Taken until it is dropped.
pub struct Number {
    pub value: u16,
    _socket: OwnedFd,
}

impl Number {
    /// The lowest that is free. Nothing can connect to the socket, since it does not listen.
    pub fn take(pool: Hash) -> io::Result<Self> {
        let socket =
            net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
        for value in 0..=u16::MAX {
            let name = format!("sealrun-slot-{pool:.24}-{value}");
            match net::bind(&socket, &SocketAddrUnix::new_abstract_name(name.as_bytes())?) {
                Err(Errno::ADDRINUSE) => {}
                bound => return Ok(bound.map(|()| Self { value, _socket: socket })?),
            }
        }
        Err(Errno::ADDRINUSE.into())
    }
}
