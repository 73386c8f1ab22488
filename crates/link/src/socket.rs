//! A WebSocket that carries binary messages, for both ends of a connection.

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use sealrun_protocol::limits::MAX_MESSAGE_BYTES;
use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
pub use tokio_tungstenite::tungstenite::{
    handshake::derive_accept_key as accept_key, protocol::Role,
};
use tokio_tungstenite::{
    WebSocketStream,
    tungstenite::{Message, protocol::WebSocketConfig},
};

const READ_BYTES: usize = 4 << 10;
const READ_AHEAD_BYTES: usize = 256 << 10;
const WRITE_BYTES: usize = 32 << 10;

/// TCP, with or without TLS.
pub trait Transport: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Transport for T {}

pub struct Socket(Box<WebSocketStream<Wire>>);

/// Notes when bytes arrive, and reads far ahead only while many do.
struct Wire {
    transport: Box<dyn Transport>,
    ahead: Vec<u8>,
    taken: usize,
    streaming: bool,
    active: bool,
}

impl Socket {
    /// Takes over after the HTTP upgrade. `read` is what arrived beyond it.
    pub async fn new(transport: Box<dyn Transport>, read: Vec<u8>, role: Role) -> Self {
        let config = WebSocketConfig::default()
            .read_buffer_size(READ_BYTES)
            .write_buffer_size(WRITE_BYTES)
            .max_write_buffer_size(4 * MAX_MESSAGE_BYTES)
            .max_message_size(Some(MAX_MESSAGE_BYTES))
            .max_frame_size(Some(MAX_MESSAGE_BYTES));
        let wire = Wire { transport, ahead: read, taken: 0, streaming: false, active: false };
        Self(Box::new(WebSocketStream::from_raw_socket(wire, role, Some(config)).await))
    }

    /// The next binary message. The end of the connection is an error like any other.
    pub fn poll_recv(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Bytes>> {
        loop {
            match ready!(self.0.poll_next_unpin(cx)) {
                Some(Ok(Message::Binary(message))) => return Poll::Ready(Ok(message)),
                Some(Ok(Message::Close(_))) | None => {
                    return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
                }
                Some(Ok(_)) => {}
                Some(Err(error)) => return Poll::Ready(Err(io::Error::other(error))),
            }
        }
    }

    /// Ready when there is room for one [`Self::queue`].
    pub fn poll_ready(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.poll_ready_unpin(cx).map_err(io::Error::other)
    }

    /// Adds the message that `write` appends, of about `size_hint` bytes, to the next flush.
    pub fn queue(&mut self, size_hint: usize, write: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        let mut message = Vec::with_capacity(size_hint);
        write(&mut message);
        self.0.start_send_unpin(Message::Binary(message.into())).map_err(io::Error::other)
    }

    pub fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.poll_flush_unpin(cx).map_err(io::Error::other)
    }

    /// Whether any bytes have arrived since the last call. On a slow line, a whole message may
    /// take longer than a peer is allowed to be silent.
    pub fn take_activity(&mut self) -> bool {
        std::mem::take(&mut self.0.get_mut().active)
    }

    /// Says goodbye and waits for the other end's. Closing with unread data would reset the
    /// connection, and could destroy the last messages sent.
    pub async fn close(mut self) {
        if SinkExt::close(&mut *self.0).await.is_ok() {
            while let Some(Ok(_)) = self.0.next().await {}
        }
    }
}

impl AsyncRead for Wire {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.taken == this.ahead.len() {
            this.taken = 0;
            this.ahead.clear();
            if !this.streaming {
                ready!(Pin::new(&mut this.transport).poll_read(cx, out))?;
                this.streaming = out.remaining() == 0;
                this.active = true;
                return Poll::Ready(Ok(()));
            }
            this.ahead.reserve(READ_AHEAD_BYTES);
            let read = tokio::io::AsyncReadExt::read_buf(&mut this.transport, &mut this.ahead);
            if std::pin::pin!(read).poll(cx)?.is_pending() {
                (this.streaming, this.ahead) = (false, Vec::new());
                return Poll::Pending;
            }
            this.active = true;
        }
        let bytes = out.remaining().min(this.ahead.len() - this.taken);
        out.put_slice(&this.ahead[this.taken..][..bytes]);
        this.taken += bytes;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Wire {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.transport).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_shutdown(cx)
    }
}
