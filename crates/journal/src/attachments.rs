//! What goes with an entry besides its payload. The caller has sealed it all. The relay also gives
//! the results to those who wait for them, on their way to the mirrors.

use bytes::Bytes;
use sealrun_parcel::Parcel;
use sealrun_protocol::{Envelope, route::Route};
use std::{collections::VecDeque, ops::Range};

#[derive(Default)]
pub struct Attachments {
    /// For the mirrors to read.
    pub bytes: Vec<u8>,
    /// Each is known from now on by its entry and its place in this list.
    pub results: Vec<Attached>,
    pub recipients: Vec<Recipient>,
    /// Its commit frees room, so a mirror that is full should still take it.
    pub frees: bool,
}

/// A result lasts while the log has an entry that names it, unless it is released.
pub enum Attached {
    /// Not empty.
    New(Vec<u8>),
    /// That of an earlier entry, which stays where it is.
    Kept(u64, u16),
}

/// It is sent its results once, when the entry first leaves. They may be lost.
pub struct Recipient {
    /// A [`Route::Back`].
    pub route: Route,
    pub results: Range<usize>,
}

/// The recipients of entries that have not left yet, in order.
#[derive(Default)]
pub(crate) struct Unsent(VecDeque<(u64, Recipient)>);

impl Attachments {
    /// The rest of a datagram's recipients is left for mirrors.
    pub const MAX_RECIPIENTS: usize = 48;
    /// What a result takes of an entry's limit, besides its bytes.
    pub const RESULT_OVERHEAD_BYTES: usize = Parcel::PART_OVERHEAD_BYTES;
}

impl Unsent {
    pub fn add(&mut self, seq: u64, recipients: Vec<Recipient>) {
        self.0.extend(recipients.into_iter().map(|recipient| (seq, recipient)));
    }

    /// The node that they are all on, if there is one.
    pub fn sole_node(&self) -> Option<u64> {
        let (_, Recipient { route: Route::Back { node, .. }, .. }) = self.0.front()? else {
            return None;
        };
        let is_there = |(_, it): &(u64, Recipient)| matches!(it.route, Route::Back { node: at, .. } if at == *node);
        self.0.iter().all(is_there).then_some(*node)
    }

    /// The last entry that can share a datagram with all the unsent ones before it.
    pub fn last_that_fits(&self) -> u64 {
        self.0.get(Attachments::MAX_RECIPIENTS).map_or(u64::MAX, |&(seq, _)| seq - 1)
    }

    /// The further recipients of a datagram that carries these entries.
    pub fn take(&mut self, data: &[u8]) -> Vec<(Route, Bytes)> {
        let (mut to, mut rest) = (Vec::new(), data);
        while !self.0.is_empty()
            && let Some((parcel @ Parcel { entry, .. }, after)) = Parcel::parse(rest)
        {
            let base = data.len() - rest.len();
            while let Some((seq, recipient)) = self.0.pop_front_if(|(seq, _)| *seq <= entry.seq) {
                let Recipient { route, results } = recipient;
                if let (true, Route::Back { node, connection }) = (seq == entry.seq, route) {
                    let bytes = parcel.place_of(results);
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
