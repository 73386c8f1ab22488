//! How a node that reboots in order shows that its store is current, while another node is down.
//!
//! Its memo will not outlast the reboot. So it saves a copy, the *mark*, with a ticket that another node
//! keeps in memory. That node honours the ticket once. The mirror is mute from before it has the ticket
//! until it has given that back, so any disk whose ticket counts has all that the mirror ever confirmed.
//! See journal/marks.md.

mod exchange;

pub use exchange::{Marks, Message, STOP_PATIENCE};

use super::Mirror;
use crate::{Error, survey};
use exchange::{Order, Ticket};
use minicbor::{Decode, Encode};
use sealrun_protocol::{
    Address, Envelope, Now, Rng, codec,
    route::{Delivery, LinkCommand},
};
use sealrun_storage::{
    Disk,
    checksum::{self, crc32_be},
    fitted,
};

const FILE: &str = "mark";

#[derive(Encode, Decode)]
struct Mark {
    #[n(0)]
    ticket: Ticket,
    #[n(1)]
    memo: [u64; 3],
}

pub fn open(disk: &mut impl Disk, rng: Rng) -> Result<Marks, Error> {
    Ok(Marks::new(load(disk)?.map(|mark| mark.ticket), rng))
}

fn load(disk: &mut impl Disk) -> Result<Option<Mark>, Error> {
    let bytes = if disk.exists(FILE)? { disk.read(FILE)? } else { Vec::new() };
    Ok(checksum::verify(&bytes, crc32_be).and_then(|it| codec::decode(it).ok()))
}

impl<D: Disk> Mirror<D> {
    /// The mirror serves nobody from now on. Go on driving it while it [is stopping](Self::is_stopping).
    pub fn begin_stop(&mut self, now: Now) -> Result<(), Error> {
        self.marks.begin_stop(self.identity.address(), &self.pool, now.tick);
        self.advance_marks(now)
    }

    pub fn is_stopping(&self) -> bool {
        self.marks.is_stopping()
    }

    /// The node with which it has left a mark, while it serves nobody for lack of that one's answer.
    pub fn awaited_holder(&self) -> Option<&str> {
        self.marks.awaited_holder()
    }

    /// The one kind of delivery that a mute mirror takes.
    pub(super) fn handle_while_mute(&mut self, delivery: &Delivery, now: Now) -> Result<(), Error> {
        if let Ok(Envelope::Copies) = Envelope::decode(&delivery.head)
            && let Some((from, survey::Message::Mark(message))) =
                survey::Message::open(&delivery.data, self.identity.address())
        {
            self.handle_mark(from, message, now)?;
        }
        Ok(())
    }

    pub(super) fn handle_mark(
        &mut self,
        from: Address,
        message: Message,
        now: Now,
    ) -> Result<(), Error> {
        let order = self.marks.handle(from, message, &self.pool, now.tick);
        self.obey(order)?;
        self.advance_marks(now)
    }

    pub(super) fn advance_marks(&mut self, now: Now) -> Result<(), Error> {
        let (order, needs_list) = self.marks.advance(&self.pool, now.tick);
        self.needs_list |= needs_list;
        self.obey(order)
    }

    pub(super) fn poll_mark_command(&mut self) -> Option<LinkCommand> {
        let Some((to, message)) = self.marks.poll_message() else {
            return std::mem::take(&mut self.needs_list).then_some(LinkCommand::ListMirrors);
        };
        Some(LinkCommand::Send(survey::Message::Mark(message).to(to, &self.identity)))
    }

    /// For the host's `vouch`.
    pub(super) fn give_up_mark(&mut self) -> Result<(), Error> {
        let order = self.marks.is_redeeming().then_some(Order::Resume(false));
        self.marks.stop_redeeming();
        self.obey(order)
    }

    fn obey(&mut self, order: Option<Order>) -> Result<(), Error> {
        match order {
            Some(Order::Save(ticket)) => {
                let mark =
                    checksum::append(codec::encode(&Mark { ticket, memo: self.memo() }), crc32_be);
                if fitted(self.store.log.disk.replace(FILE, &mark))? {
                    tracing::info!("left a mark with another node, since one is down");
                }
            }
            Some(Order::Resume(counts)) => {
                let mark = load(&mut self.store.log.disk)?;
                self.store.log.disk.remove(FILE)?;
                self.judge_by_mark(mark.filter(|_| counts).map(|it| it.memo));
                self.resume_audits();
            }
            None => {}
        }
        Ok(())
    }
}
