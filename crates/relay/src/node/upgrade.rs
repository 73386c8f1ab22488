//! Keeps back the answer to an upgrade, so that it shares a packet with the first messages.

use sealrun_link::socket::{Socket, Transport};
use std::{
    io,
    pin::Pin,
    task::{Context, Poll},
};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const SWITCHING: &[u8] = b"HTTP/1.1 101 ";

/// Every other response passes straight through.
pub struct Upgrading {
    transport: Box<dyn Transport>,
    response: Vec<u8>,
}

impl Upgrading {
    pub fn new(transport: Box<dyn Transport>) -> Self {
        Self { transport, response: Vec::new() }
    }

    /// `read` is what arrived beyond the request.
    pub fn into_socket(self, read: &[u8]) -> Socket {
        Socket::answering(self.transport, read, self.response)
    }
}

impl AsyncRead for Upgrading {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_read(cx, out)
    }
}

impl AsyncWrite for Upgrading {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if self.response.is_empty() && !bytes.starts_with(SWITCHING) {
            return Pin::new(&mut self.transport).poll_write(cx, bytes);
        }
        self.response.extend_from_slice(bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_shutdown(cx)
    }
}
