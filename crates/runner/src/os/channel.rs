//! Sockets that keep messages whole, and a way to wake a thread.

use std::borrow::Cow;
use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, Read, Seek, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::event::EventfdFlags;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, Shutdown, SocketFlags, SocketType,
};

use crate::wire::MAX_MESSAGE_BYTES;

pub struct Channel(pub(super) OwnedFd);

impl Channel {
    pub fn pair() -> io::Result<(Self, Self)> {
        let (a, b) = net::socketpair(
            AddressFamily::UNIX,
            SocketType::SEQPACKET,
            SocketFlags::CLOEXEC,
            None,
        )?;
        Ok((Self(a), Self(b)))
    }

    pub fn send(&self, message: &[u8]) -> io::Result<()> {
        retry_on_intr(|| net::send(self, message, SendFlags::NOSIGNAL))?;
        Ok(())
    }

    /// Fails with `WouldBlock` when the socket is full.
    pub fn try_send(&self, message: &[u8]) -> io::Result<()> {
        if message.len() > MAX_MESSAGE_BYTES {
            return Err(Errno::MSGSIZE.into());
        }
        net::send(self, message, SendFlags::NOSIGNAL | SendFlags::DONTWAIT)?;
        Ok(())
    }

    /// Like [`Self::try_send`], for [`Self::receive_any`]. A long message travels as a file in memory.
    pub fn try_send_any(&self, message: &[u8]) -> io::Result<()> {
        if message.len() <= MAX_MESSAGE_BYTES / 2 {
            return self.try_send(message);
        }
        let mut file = memory_file()?;
        file.write_all(message)?;
        file.rewind()?;
        self.send_files(&[0], &[file.as_fd()], SendFlags::DONTWAIT)
    }

    /// Like [`Self::receive`].
    pub fn receive_any<'b>(&self, buffer: &'b mut [u8]) -> Option<Cow<'b, [u8]>> {
        let (message, mut files) = self.receive_files(buffer).ok()?;
        let Some(file) = files.pop() else { return Some(message.into()) };
        let mut message = Vec::new();
        File::from(file).read_to_end(&mut message).ok().map(|_| message.into())
    }

    /// Waits for a message. `None` means that the other end is gone.
    pub fn receive<'b>(&self, buffer: &'b mut [u8]) -> Option<&'b [u8]> {
        self.receive_with(buffer, RecvFlags::empty()).ok()
    }

    /// Fails with `WouldBlock` when no message is waiting.
    pub fn try_receive<'b>(&self, buffer: &'b mut [u8]) -> io::Result<&'b [u8]> {
        self.receive_with(buffer, RecvFlags::DONTWAIT)
    }

    fn receive_with<'b>(&self, buffer: &'b mut [u8], flags: RecvFlags) -> io::Result<&'b [u8]> {
        loop {
            match net::recv(self, &mut *buffer, flags) {
                // A peer that closes with mail unread causes one reset, ahead of its last words.
                Err(Errno::INTR | Errno::CONNRESET) => {}
                Err(error) => return Err(error.into()),
                Ok((0, _)) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok((length, _)) => return Ok(&buffer[..length]),
            }
        }
    }

    pub fn send_with_files(
        &self,
        message: &[u8],
        first: BorrowedFd,
        second: Option<BorrowedFd>,
    ) -> io::Result<()> {
        let files = Vec::from_iter([first].into_iter().chain(second));
        self.send_files(message, &files, SendFlags::empty())
    }

    fn send_files(&self, message: &[u8], files: &[BorrowedFd], flags: SendFlags) -> io::Result<()> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(files));
        net::sendmsg(self, &[IoSlice::new(message)], &mut control, SendFlags::NOSIGNAL | flags)?;
        Ok(())
    }

    pub fn receive_with_files(&self) -> io::Result<(Vec<u8>, OwnedFd, Option<OwnedFd>)> {
        let mut buffer = vec![0; MAX_MESSAGE_BYTES];
        let (message, files) = self.receive_files(&mut buffer)?;
        let mut files = files.into_iter();
        Ok((message.into(), files.next().ok_or(io::ErrorKind::UnexpectedEof)?, files.next()))
    }

    fn receive_files<'b>(&self, buffer: &'b mut [u8]) -> io::Result<(&'b [u8], Vec<OwnedFd>)> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let length = loop {
            match net::recvmsg(
                self,
                &mut [IoSliceMut::new(buffer)],
                &mut control,
                RecvFlags::CMSG_CLOEXEC,
            ) {
                Err(Errno::INTR | Errno::CONNRESET) => {}
                Ok(received) if received.bytes == 0 => {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
                received => break received?.bytes,
            }
        };
        let files = control.drain().find_map(|part| match part {
            RecvAncillaryMessage::ScmRights(files) => Some(files.collect()),
            _ => None,
        });
        Ok((&buffer[..length], files.unwrap_or_default()))
    }

    /// Ends both directions for every process that holds either end.
    pub fn shut_down(&self) {
        let _ = net::shutdown(self, Shutdown::Both);
    }
}

impl AsFd for Channel {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

pub fn memory_file() -> io::Result<File> {
    Ok(memfd_create("sealrun-message", MemfdFlags::CLOEXEC)?.into())
}

/// Readable from when it is rung until it is cleared.
pub struct Bell(OwnedFd);

impl Bell {
    pub fn new() -> io::Result<Self> {
        Ok(Self(rustix::event::eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?))
    }

    pub fn ring(&self) {
        let _ = rustix::io::write(self, &1u64.to_ne_bytes());
    }

    pub fn clear(&self) {
        let _ = rustix::io::read(self, &mut [0; 8]);
    }
}

impl AsFd for Bell {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
