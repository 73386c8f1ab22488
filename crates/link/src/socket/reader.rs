//! Turns a stream of bytes into WebSocket messages, as RFC 6455 section 5 describes.

use super::{Role, Transport, apply_mask};
use bytes::{BufMut, Bytes};
use sealrun_protocol::limits::MAX_MESSAGE_BYTES;
use std::{
    cell::RefCell,
    collections::VecDeque,
    io::{self, Cursor},
    pin::pin,
    task::{Context, Poll, ready},
};
use tokio::io::AsyncReadExt;
use tungstenite::protocol::frame::{
    FrameHeader,
    coding::{Control, Data, OpCode},
};

const SCRATCH_BYTES: usize = 64 << 10;
const MAX_HEADER_BYTES: usize = 14;
const MAX_CONTROL_BYTES: usize = 125;
const RESPONSE_END: &[u8] = b"\r\n\r\n";

thread_local! {
    /// Reads land here, unless they are deep inside a large frame.
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(Vec::with_capacity(SCRATCH_BYTES));
}

pub enum Received {
    Binary(Bytes),
    Ping(Vec<u8>),
    Close,
}

/// A message of which only a part has arrived. Between messages, both sizes are 0.
#[derive(Clone, Copy, Debug, Default)]
pub struct Unfinished {
    /// How many came before it.
    pub number: u64,
    pub read_bytes: usize,
    /// The memory that is set aside for it.
    pub held_bytes: usize,
}

pub struct Reader {
    /// Bytes have arrived since this was last cleared.
    pub active: bool,
    /// Messages over this size are skipped.
    pub keep_bytes: usize,
    skipping: usize,
    messages: u64,
    /// What has yet to be seen of the end of an HTTP response that comes first.
    response_end: &'static [u8],
    /// What follows a stranger's message, which may be a login that lifts the limit.
    unparsed: Vec<u8>,
    role: Role,
    /// The start of a header that a read cut in two.
    header: Vec<u8>,
    frame: Option<Frame>,
    /// The kind and the earlier fragments of an unfinished message.
    fragments: Option<(Data, Vec<u8>)>,
    ready: VecDeque<Received>,
    /// Reported after the messages that came before it, and from then on.
    broken: Option<&'static str>,
}

struct Frame {
    header: FrameHeader,
    payload: Vec<u8>,
    length: usize,
}

impl Reader {
    pub fn new(role: Role) -> Self {
        Self {
            active: false,
            keep_bytes: MAX_MESSAGE_BYTES,
            skipping: 0,
            messages: 0,
            response_end: &[],
            unparsed: Vec::new(),
            role,
            header: Vec::new(),
            frame: None,
            fragments: None,
            ready: VecDeque::new(),
            broken: None,
        }
    }

    pub fn poll_next(
        &mut self,
        cx: &mut Context<'_>,
        transport: &mut impl Transport,
    ) -> Poll<io::Result<Received>> {
        loop {
            if let Some(received) = self.ready.pop_front() {
                return Poll::Ready(Ok(received));
            }
            if let Some(why) = self.broken {
                return Poll::Ready(Err(io::Error::new(io::ErrorKind::InvalidData, why)));
            }
            if !self.unparsed.is_empty() {
                let unparsed = std::mem::take(&mut self.unparsed);
                self.feed(&unparsed);
                continue;
            }
            self.ready.shrink_to(4);
            let read = match &mut self.frame {
                Some(frame) if frame.missing() >= SCRATCH_BYTES / 2 => {
                    let missing = frame.missing();
                    let mut rest = (&mut frame.payload).limit(missing);
                    let read = pin!(transport.read_buf(&mut rest)).poll(cx);
                    self.feed(&[]);
                    read
                }
                _ => SCRATCH.with_borrow_mut(|scratch| {
                    scratch.clear();
                    let read = pin!(transport.read_buf(scratch)).poll(cx);
                    self.feed(scratch);
                    read
                }),
            };
            if ready!(read)? == 0 {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            self.active = true;
        }
    }

    pub fn unfinished(&self) -> Unfinished {
        let frame = self.frame.iter().filter(|it| it.is_data()).map(|it| &it.payload);
        let parts = frame.chain(self.fragments.iter().map(|(_, begun)| begun));
        Unfinished {
            number: self.messages,
            read_bytes: parts.clone().map(Vec::len).sum(),
            held_bytes: parts.map(Vec::capacity).sum(),
        }
    }

    pub fn skip_unfinished(&mut self) {
        let mut has_more = self.fragments.is_some();
        if let Some(frame) = self.frame.take_if(|it| it.is_data()) {
            (self.skipping, has_more) = (frame.missing(), !frame.header.is_final);
        }
        // Later fragments count as text, which is ignored.
        self.fragments = has_more.then(|| (Data::Text, Vec::new()));
    }

    pub fn skip_response(&mut self) {
        self.response_end = RESPONSE_END;
    }

    pub fn feed(&mut self, bytes: &[u8]) {
        self.broken = self.broken.or_else(|| self.parse(bytes).err());
    }

    fn parse(&mut self, mut bytes: &[u8]) -> Result<(), &'static str> {
        while let ([wanted, later @ ..], [byte, rest @ ..]) = (self.response_end, bytes) {
            (self.response_end, bytes) = (if byte == wanted { later } else { RESPONSE_END }, rest);
        }
        loop {
            let Some(frame) = &mut self.frame else {
                let skipped = self.skipping.min(bytes.len());
                (self.skipping, bytes) = (self.skipping - skipped, &bytes[skipped..]);
                if bytes.is_empty() {
                    return Ok(());
                } else if self.keep_bytes < MAX_MESSAGE_BYTES && !self.ready.is_empty() {
                    self.unparsed = bytes.to_vec();
                    return Ok(());
                }
                bytes = self.parse_header(bytes)?;
                continue;
            };
            let (payload, rest) = bytes.split_at(frame.missing().min(bytes.len()));
            frame.payload.extend_from_slice(payload);
            bytes = rest;
            match self.frame.take_if(|frame| frame.missing() == 0) {
                Some(frame) => self.finish(frame),
                None => return Ok(()),
            }
        }
    }

    /// Returns the bytes that it did not use.
    fn parse_header<'a>(&mut self, bytes: &'a [u8]) -> Result<&'a [u8], &'static str> {
        let earlier = self.header.len();
        self.header.extend_from_slice(&bytes[..bytes.len().min(MAX_HEADER_BYTES - earlier)]);
        let mut cursor = Cursor::new(&self.header);
        let parsed = FrameHeader::parse(&mut cursor).map_err(|_| "a malformed WebSocket frame")?;
        let Some((header, length)) = parsed else { return Ok(&[]) };
        let used = cursor.position() as usize - earlier;
        self.header.clear();

        if header.rsv1 || header.rsv2 || header.rsv3 {
            return Err("a WebSocket extension that was not agreed");
        }
        if header.mask.is_some() != (self.role == Role::Server) {
            return Err("a WebSocket frame with the wrong masking");
        }
        let room = match (header.opcode, &self.fragments) {
            (OpCode::Control(_), _) if header.is_final => MAX_CONTROL_BYTES,
            (OpCode::Data(Data::Binary | Data::Text), None) => MAX_MESSAGE_BYTES,
            (OpCode::Data(Data::Continue), Some((_, begun))) => {
                self.keep_bytes.saturating_sub(begun.len())
            }
            _ => return Err("a WebSocket fragment out of place"),
        };
        if length > room as u64 {
            return Err("a WebSocket message over the size limit");
        }
        let length = length as usize;
        if length > self.keep_bytes {
            self.skipping = length;
        } else {
            self.frame = Some(Frame { header, payload: Vec::with_capacity(length), length });
        }
        Ok(&bytes[used..])
    }

    fn finish(&mut self, Frame { header, mut payload, .. }: Frame) {
        if let Some(mask) = header.mask {
            apply_mask(&mut payload, mask);
        }
        match header.opcode {
            OpCode::Control(Control::Ping) => self.ready.push_back(Received::Ping(payload)),
            OpCode::Control(Control::Close) => self.ready.push_back(Received::Close),
            OpCode::Control(_) => {}
            OpCode::Data(kind) => {
                self.messages += u64::from(header.is_final);
                match &mut self.fragments {
                    Some((_, begun)) => begun.extend_from_slice(&payload),
                    None => self.fragments = Some((kind, payload)),
                }
                if let Some((Data::Binary, whole)) = self.fragments.take_if(|_| header.is_final) {
                    self.ready.push_back(Received::Binary(whole.into_boxed_slice().into()));
                }
            }
        }
    }
}

impl Frame {
    fn is_data(&self) -> bool {
        matches!(self.header.opcode, OpCode::Data(_))
    }

    fn missing(&self) -> usize {
        self.length - self.payload.len()
    }
}
