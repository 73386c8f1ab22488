//! Bytes that are stored with an entry, and that the relay also gives to others on their way to
//! the mirrors. The caller has sealed them. The entry's seal only authenticates them.

use bytes::Bytes;
use sealrun_protocol::{Envelope, mirror::Entry, route::Route};
use std::{collections::VecDeque, ops::Range};

#[derive(Default)]
pub struct Attachments {
    pub bytes: Vec<u8>,
    pub recipients: Vec<Recipient>,
}

/// It is sent its bytes once, when the entry first leaves. They may be lost.
pub struct Recipient {
    /// A [`Route::Back`].
    pub route: Route,
    pub bytes: Range<usize>,
}

/// The recipients of entries that have not left yet, in order.
#[derive(Default)]
pub(crate) struct Unsent(VecDeque<(u64, Recipient)>);

impl Attachments {
    /// The rest of a datagram's recipients is left for mirrors.
    pub const MAX_RECIPIENTS: usize = 48;
}

impl Unsent {
    pub fn add(&mut self, seq: u64, recipients: Vec<Recipient>) {
        self.0.extend(recipients.into_iter().map(|recipient| (seq, recipient)));
    }

    /// The last entry that can share a datagram with all the unsent ones before it.
    pub fn last_that_fits(&self) -> u64 {
        self.0.get(Attachments::MAX_RECIPIENTS).map_or(u64::MAX, |&(seq, _)| seq - 1)
    }

    /// The further recipients of a datagram that carries these entries.
    pub fn take(&mut self, data: &[u8]) -> Vec<(Route, Bytes)> {
        let (mut to, mut rest) = (Vec::new(), data);
        while !self.0.is_empty()
            && let Ok((entry, after)) = Entry::parse(rest)
        {
            let base = data.len() - rest.len() + Entry::HEADER_BYTES + 4;
            while let Some((seq, recipient)) = self.0.pop_front_if(|(seq, _)| *seq <= entry.seq) {
                let Recipient { route, bytes } = recipient;
                if let (true, Route::Back { node, connection }) = (seq == entry.seq, route) {
                    let [start, end] = [bytes.start, bytes.end].map(|at| (base + at) as u32);
                    to.push((
                        Route::Part { node, connection, start, end },
                        Envelope::Attachments.encode(),
                    ));
                }
            }
            rest = after;
        }
        to
    }
}
