//! A WebSocket that carries binary messages, for both ends of a connection.
//!
//! tungstenite parses and formats the frame headers. The buffers are ours, because its own stay as
//! large as the largest message for the life of a connection. Here an idle connection has none.

mod reader;
pub mod tcp;

use bytes::Bytes;
pub use reader::Unfinished;
use reader::{Reader, Received};
use sealrun_protocol::{Rng, limits::MAX_MESSAGE_BYTES};
use std::{
    cell::RefCell,
    future::poll_fn,
    io,
    pin::Pin,
    task::{Context, Poll, ready},
};
use tokio::io::{AsyncRead, AsyncWrite};
use tungstenite::protocol::frame::{
    FrameHeader,
    coding::{Control, Data, OpCode},
};
pub use tungstenite::{handshake::derive_accept_key as accept_key, protocol::Role};

/// Enough to make a system call worth its cost.
const BATCH_BYTES: usize = 64 << 10;

thread_local! {
    /// A write buffer that some socket has finished with.
    static SPARE: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
    /// Unused masks. A system call for each was a twentieth of a busy node's time.
    static MASKS: RefCell<Vec<[u8; 4]>> = const { RefCell::new(Vec::new()) };
}

/// TCP, with or without TLS.
pub trait Transport: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Transport for T {}

pub struct Socket {
    transport: Box<dyn Transport>,
    role: Role,
    reader: Reader,
    out: Vec<u8>,
    written: usize,
    closing: bool,
}

impl Socket {
    /// Takes over after the HTTP upgrade. `read` is what arrived beyond it.
    pub fn new(transport: Box<dyn Transport>, read: &[u8], role: Role) -> Self {
        let mut reader = Reader::new(role);
        reader.feed(read);
        Self { transport, role, reader, out: Vec::new(), written: 0, closing: false }
    }

    /// Sends the `response` to an upgrade with the first messages.
    pub fn answering(transport: Box<dyn Transport>, read: &[u8], response: Vec<u8>) -> Self {
        Self { out: response, ..Self::new(transport, read, Role::Server) }
    }

    /// Sends the upgrade `request` with the first messages, to a server that is sure to accept it.
    pub(crate) fn behind(transport: Box<dyn Transport>, request: Vec<u8>) -> Self {
        let mut socket = Self { out: request, ..Self::new(transport, &[], Role::Client) };
        socket.reader.skip_response();
        socket
    }

    /// The next binary message, in an allocation of its own. The end of the connection is an error
    /// like any other. Answers to WebSocket pings leave with the next flush.
    pub fn poll_recv(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Bytes>> {
        loop {
            match ready!(self.reader.poll_next(cx, &mut self.transport))? {
                Received::Binary(message) => return Poll::Ready(Ok(message)),
                Received::Ping(data) if self.out.len() < self.reader.keep_bytes => {
                    self.queue_frame(OpCode::Control(Control::Pong), 0, |out| out.extend(data));
                }
                Received::Ping(_) => {}
                Received::Close => {
                    self.queue_close();
                    let _ = self.poll_flush(cx);
                    return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
                }
            }
        }
    }

    /// Ready when there is room for one [`Self::queue`].
    pub fn poll_ready(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.out.len() < BATCH_BYTES { Poll::Ready(Ok(())) } else { self.poll_flush(cx) }
    }

    /// Adds the message that `write` appends, of about `size_hint` bytes, to the next flush.
    pub fn queue(&mut self, size_hint: usize, write: impl FnOnce(&mut Vec<u8>)) {
        self.queue_frame(OpCode::Data(Data::Binary), size_hint, write);
    }

    pub fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.out.is_empty() {
            return Poll::Ready(Ok(()));
        }
        while self.written < self.out.len() {
            match ready!(Pin::new(&mut self.transport).poll_write(cx, &self.out[self.written..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                bytes => self.written += bytes,
            }
        }
        ready!(Pin::new(&mut self.transport).poll_flush(cx))?;
        self.out.clear();
        self.written = 0;
        SPARE.set(std::mem::take(&mut self.out));
        Poll::Ready(Ok(()))
    }

    /// Whether any bytes have arrived since the last call. On a slow line, a whole message may
    /// take longer than a peer is allowed to be silent.
    pub fn take_activity(&mut self) -> bool {
        std::mem::take(&mut self.reader.active)
    }

    pub fn unfinished(&self) -> Unfinished {
        self.reader.unfinished()
    }

    /// Frees what has arrived of the next message, which will never be received.
    pub fn skip_unfinished(&mut self) {
        self.reader.skip_unfinished();
    }

    /// From now on, messages over `bytes` are skipped, and so are pings once that much waits to be
    /// sent, so that a stranger cannot occupy memory.
    pub fn keep_at_most(&mut self, bytes: usize) {
        self.reader.keep_bytes = bytes.min(MAX_MESSAGE_BYTES);
    }

    /// Says goodbye and waits for the other end's. Closing with unread data would reset the
    /// connection, and could destroy the last messages sent.
    pub async fn close(mut self) {
        self.queue_close();
        if poll_fn(|cx| self.poll_flush(cx)).await.is_ok() {
            while poll_fn(|cx| self.poll_recv(cx)).await.is_ok() {}
        }
    }

    fn queue_close(&mut self) {
        if !std::mem::replace(&mut self.closing, true) {
            self.queue_frame(OpCode::Control(Control::Close), 0, |_| {});
        }
    }

    /// The payload is written in place. It moves only if `size_hint` misjudged the header's size.
    fn queue_frame(&mut self, opcode: OpCode, size_hint: usize, write: impl FnOnce(&mut Vec<u8>)) {
        // A peer that pings and never reads must not get to hold a large buffer.
        if self.out.is_empty() && matches!(opcode, OpCode::Data(_)) {
            self.out = SPARE.take();
        }
        let mask = (self.role == Role::Client).then(fresh_mask);
        let header = FrameHeader { opcode, mask, ..FrameHeader::default() };
        let start = self.out.len();
        let payload = start + header.len(size_hint as u64);
        self.out.reserve(payload - start + size_hint);
        self.out.resize(payload, 0);
        write(&mut self.out);
        if let Some(mask) = mask {
            apply_mask(&mut self.out[payload..], mask);
        }
        let (length, mut formatted) = ((self.out.len() - payload) as u64, [0; 14]);
        header.format(length, &mut &mut formatted[..]).expect("no header is longer");
        self.out.splice(start..payload, formatted[..header.len(length)].iter().copied());
    }
}

fn fresh_mask() -> [u8; 4] {
    MASKS.with_borrow_mut(|masks| {
        if masks.is_empty() {
            masks.extend(Rng::system().bytes::<256>().as_chunks().0);
        }
        masks.pop().expect("it was just filled")
    })
}

fn apply_mask(bytes: &mut [u8], mask: [u8; 4]) {
    let (words, rest) = bytes.as_chunks_mut::<4>();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
    }
    rest.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
}
