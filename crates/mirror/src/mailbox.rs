//! Hands a user the deposits that a worker has left for them in its log.

use crate::{Error, store::Store};
use bytes::Bytes;
use sealrun_protocol::{
    Address, Envelope,
    mailbox::{ByteTag, Deposit, Everywhere, Message, Search, Slip},
    route::{Datagram, Route},
};
use sealrun_storage::Disk;

/// One search makes the mirror read about this much. The client then asks for the rest.
const READ_BYTES: u64 = 4 << 20;
/// And it sends about this much, which the relay's queue for one client has room for.
const ANSWER_BYTES: usize = 512 << 10;

/// Reads one worker's entries, and keeps the last, since neighbours are asked for together.
#[derive(Default)]
struct Reader {
    seq: u64,
    attachments: Vec<u8>,
    read_bytes: u64,
}

/// A search that can find nothing costs no reading, no signature check and no check of the policy.
pub fn may_find<D: Disk>(store: &Store<D>, search: &Search) -> bool {
    let is_filed = |tag| store.worker(&search.worker).and_then(|it| it.slip_entry(tag)).is_some();
    search.wanted().any(is_filed) && search.is_genuine()
}

/// The newest slip with this tag.
pub fn filed_under<D: Disk>(
    store: &mut Store<D>,
    worker: Address,
    tag: &ByteTag,
) -> Result<Option<Slip>, Error> {
    let Some(seq) = store.worker(&worker).and_then(|it| it.slip_entry(tag)) else {
        return Ok(None);
    };
    let slips = Slip::all_in(Reader::default().read(store, worker, seq)?);
    Ok(slips.into_iter().rfind(|slip| slip.0.contains(tag)))
}

/// The last entry that every member is known to have held.
pub fn held_everywhere<D: Disk>(store: &mut Store<D>, worker: Address) -> Result<u64, Error> {
    let note = filed_under(store, worker, &Everywhere::tag())?.and_then(Everywhere::in_slip);
    Ok(note.unwrap_or_default().0)
}

/// Tells a reader whose word a deposit waits for.
pub fn held_back(worker: Address, silent: Vec<String>, to: Route) -> Datagram {
    Datagram::new(to, Envelope::Mailbox(Message::HeldBack(worker, silent)).encode())
}

/// The datagrams that answer a search. A reader who is not allowed is told that there is nothing.
/// With `awaited`, only what [every member has held](Everywhere) is served.
pub fn search<D: Disk>(
    store: &mut Store<D>,
    search: &Search,
    is_allowed: bool,
    awaited: Option<Vec<String>>,
    from: Route,
) -> Result<Vec<Datagram>, Error> {
    let Search { worker, number, .. } = *search;
    let datagram = |message, data| Datagram {
        data,
        ..Datagram::new(from, Envelope::Mailbox(message).encode())
    };
    let (mut letters, mut outcomes) = <(Reader, Reader)>::default();
    let (mut datagrams, mut served, mut bytes, mut tried) = (Vec::new(), Vec::new(), 0, 0);
    let (mut slips, mut has_held_back) = (Vec::new(), false);
    let last = if awaited.is_some() { held_everywhere(store, worker)? } else { u64::MAX };
    for tag in search.wanted() {
        if bytes >= ANSWER_BYTES || letters.read_bytes + outcomes.read_bytes >= READ_BYTES {
            break;
        }
        tried += 1;
        let filed = store.worker(&worker).and_then(|it| it.slip_entry(tag));
        let Some(seq) = filed.filter(|_| !served.contains(tag) && is_allowed) else { continue };
        if seq > last {
            has_held_back = true;
            continue;
        }
        if letters.seq != seq {
            slips = Slip::all_in(letters.read(store, worker, seq)?);
        }
        let newest = slips.iter().rfind(|slip| slip.0.contains(tag));
        let Some(Slip(tags, Some(deposit))) = newest else { continue };
        if deposit.reader == search.reader.address()
            && let Some(data) = outcomes.data(store, worker, deposit)?
        {
            bytes += data.len();
            served.extend_from_slice(tags);
            datagrams.push(datagram(Message::Found(worker, deposit.letter.len() as u32), data));
        }
    }
    datagrams.extend(awaited.filter(|_| has_held_back).map(|it| held_back(worker, it, from)));
    datagrams.push(datagram(Message::Searched(worker, number, tried), Bytes::new()));
    Ok(datagrams)
}

impl Reader {
    /// The entry's attachments. Empty if the log lacks it.
    fn read<D: Disk>(
        &mut self,
        store: &mut Store<D>,
        worker: Address,
        seq: u64,
    ) -> Result<&[u8], Error> {
        if std::mem::replace(&mut self.seq, seq) != seq {
            self.attachments.clear();
            if let Some(at) = store.worker(&worker).and_then(|it| it.locate(seq)) {
                self.read_bytes += at.bytes();
                self.attachments.extend_from_slice(store.read(at, &mut Vec::new())?.attachments());
            }
        }
        Ok(&self.attachments)
    }

    fn data<D: Disk>(
        &mut self,
        store: &mut Store<D>,
        worker: Address,
        deposit: &Deposit,
    ) -> Result<Option<Bytes>, Error> {
        if store.worker(&worker).and_then(|it| it.locate(deposit.needs)).is_none() {
            return Ok(None);
        }
        let Some(place) = deposit.attached else { return Ok(Some(deposit.letter.clone().into())) };
        let at = store.worker(&worker).and_then(|it| it.locate(place.0));
        self.read_bytes += at.map_or(0, |at| at.bytes());
        Ok(store
            .result(&worker, place)?
            .map(|result| [&deposit.letter, &result[..]].concat().into()))
    }
}
