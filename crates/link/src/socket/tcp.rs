//! How both ends set up TCP.

use bytes::Bytes;
use std::{
    cell::RefCell,
    io::{self, IoSlice},
    pin::{Pin, pin},
    task::{Context, Poll, ready},
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf},
    net::TcpStream,
};

/// What the kernel may hold that it cannot yet send. It would take megabytes, first come first
/// served, and urgent messages can overtake only what has not been handed to it.
pub const UNSENT_BYTES: u32 = 64 << 10;
/// A peer link must not run dry while its task waits behind thousands of others.
pub const PEER_UNSENT_BYTES: u32 = 1 << 20;
/// Enough for a whole batch of messages to leave in one system call.
pub const TLS_BUFFER_BYTES: usize = 256 << 10;
const READ_BYTES: usize = 64 << 10;

thread_local! {
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(Vec::with_capacity(READ_BYTES));
}

/// For use under rustls, which would make a system call for every 4 KiB. Unlike a `BufReader`, it
/// holds no memory while the connection is idle.
pub struct ReadAhead {
    tcp: TcpStream,
    ahead: Bytes,
}

pub fn tune(tcp: &TcpStream, unsent_bytes: u32) -> io::Result<()> {
    // A kernel without the option only makes urgent messages wait longer.
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(tcp).set_tcp_notsent_lowat(unsent_bytes);
    #[cfg(not(target_os = "linux"))]
    let _ = unsent_bytes;
    tcp.set_nodelay(true)
}

impl ReadAhead {
    pub fn new(tcp: TcpStream) -> Self {
        Self { tcp, ahead: Bytes::new() }
    }
}

impl AsyncRead for ReadAhead {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.ahead.is_empty() {
            let bytes = self.ahead.len().min(out.remaining());
            // An empty slice keeps no hold on the buffer.
            out.put_slice(&self.ahead[..bytes]);
            self.ahead = self.ahead.slice(bytes..);
            return Poll::Ready(Ok(()));
        }
        SCRATCH.with_borrow_mut(|scratch| {
            scratch.clear();
            ready!(pin!(self.tcp.read_buf(scratch)).poll(cx))?;
            let (now, later) = scratch.split_at(scratch.len().min(out.remaining()));
            out.put_slice(now);
            self.ahead = Bytes::copy_from_slice(later);
            Poll::Ready(Ok(()))
        })
    }
}

impl AsyncWrite for ReadAhead {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tcp).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tcp).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.tcp.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(cx)
    }
}
