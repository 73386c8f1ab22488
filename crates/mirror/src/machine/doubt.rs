//! Whether the store can be shown to hold all that this mirror has ever confirmed.
//!
//! If not, the mirror names its doubt by a number, which it reports until it has caught up. The low
//! half is drawn anew only when the store is known to have gone back, and the high half every time.

use super::Mirror;
use crate::{
    Error, registers,
    store::{Change, Record},
};
use minicbor::{Decode, Encode};
use sealrun_protocol::{Address, left::is_tray};
use sealrun_storage::{Disk, Memo};

/// What the machine's memory holds for a mirror.
#[derive(Clone, Default)]
pub struct Memos {
    /// Its doubt, and how far it has synced. It is the same memo wherever the mirror's folder lies.
    pub mirror: Memo,
    /// Which mirror its node ran last. Workers count a mirror as lost once another has stood in for
    /// it, as when its volume was not mounted.
    pub node: Memo,
}

/// What came of the host's word that a store was not restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Vouched {
    #[n(0)]
    Wholly,
    /// The mirror has seen for itself that some of it was, and goes on doubting that part.
    #[n(1)]
    ButForARestore,
    #[n(2)]
    DiskIsFull,
}

impl Memos {
    pub(super) fn keep(&self) {
        self.mirror.keep();
        self.node.keep();
    }
}

impl<D: Disk> Mirror<D> {
    /// Call it at every start, before any event. `saved` is what it last returned, which must be
    /// kept with the store. `is_copy` says that the store's files are not the ones that it wrote.
    pub fn judge_store(&mut self, memos: Memos, saved: Option<u64>, is_copy: bool) -> Option<u64> {
        let noted = memos.mirror.read();
        if self.marks.is_redeeming() && noted.is_none() && !is_copy {
            self.blank_memos = Some(memos);
            self.set_restore(saved);
            return saved;
        }
        self.judge((memos, noted), saved, is_copy)
    }

    /// A doubt that has arisen since [`Self::judge_store`]. It must be kept with the store.
    pub fn take_new_doubt(&mut self) -> Option<u64> {
        self.new_doubt.take()
    }

    /// `memo` is that of a [mark](super::marks) which counts.
    pub(super) fn judge_by_mark(&mut self, memo: Option<[u64; 3]>) {
        if let Some(memos) = self.blank_memos.take() {
            let saved = self.restore;
            self.new_doubt =
                self.judge((memos, memo), saved, false).filter(|&it| Some(it) != saved);
        }
    }

    fn judge(
        &mut self,
        (memos, noted): (Memos, Option<[u64; 3]>),
        saved: Option<u64>,
        is_copy: bool,
    ) -> Option<u64> {
        let number = saved.unwrap_or(0);
        let was_replaced = memos.node.read().is_some_and(|[name, ..]| name != self.name());
        let is_old = |[doubt, synced, _]: [u64; 3]| {
            synced > self.synced() || last_restore(Some(doubt)) != last_restore(saved)
        };
        let doubt = if is_copy || !self.store.is_new && (was_replaced || noted.is_some_and(is_old))
        {
            tracing::warn!("the mirror's store was copied or restored. {UNTIL}");
            Some(self.rng.u64())
        } else if self.store.is_new || noted.is_some_and(|[doubt, ..]| doubt == number) {
            saved
        } else {
            tracing::info!(
                "nothing shows the mirror's store to be current after a reboot. {UNTIL}"
            );
            Some(self.rng.u64() << 32 | u64::from(last_restore(saved)))
        };
        self.memos = memos;
        self.set_restore(doubt);
        self.write_memo();
        self.memos.node.write([self.name(), 0, 0]);
        doubt
    }

    /// Takes the host's word that no reboot so far has hidden a restore.
    pub fn vouch(&mut self) -> Result<Vouched, Error> {
        self.give_up_mark()?;
        let Some(doubt) = self.restore else { return Ok(Vouched::Wholly) };
        if self.store.is_blocked() {
            return Ok(Vouched::DiskIsFull);
        }
        tracing::warn!("the host has vouched that the mirror's store was not restored");
        self.store.add(&Record::Change(Address::default(), Change::Vouch(doubt)))?;
        self.store.write()?;
        self.begin_audits();
        let are_registers_sound = self.registers.vouch(&mut self.store)?;
        let is_restored = self.store.index.workers.iter().any(|(address, log)| {
            let is_journal = log.bytes > 0 && !is_tray(address) && !registers::is_register(log);
            is_journal && log.level_since != self.restore
        });
        Ok(if is_restored || !are_registers_sound {
            Vouched::ButForARestore
        } else {
            Vouched::Wholly
        })
    }

    /// A clone has confirmed things in this mirror's name, or will, so it is as good as restored.
    /// Returns the new doubt, which must be kept with the store.
    pub fn doubt_for_twin(&mut self) -> u64 {
        tracing::error!(
            "another mirror runs with this one's key, since one was cloned from the other. Stop \
             the clone and empty its folder. Until then workers reach only the last to connect"
        );
        let doubt = self.rng.u64();
        self.set_restore(Some(doubt));
        self.write_memo();
        doubt
    }

    pub(super) fn write_memo(&self) {
        self.memos.mirror.write(self.memo());
    }

    pub(super) fn memo(&self) -> [u64; 3] {
        [self.restore.unwrap_or(0), self.synced(), 0]
    }

    fn name(&self) -> u64 {
        u64::from_be_bytes(*self.identity.address().0.first_chunk().expect("an address is longer"))
    }

    fn synced(&self) -> u64 {
        u64::from_be_bytes(self.store.log.durable().to_bytes())
    }
}

const UNTIL: &str = "Until it has caught up, fleets and starting workers count it only if every \
    other node answers. If one is gone for good, run `sealrun relay forget URL`. If one is down, and \
    this disk was not restored, run `sealrun relay vouch`";

/// Whether the store is known to have gone back since a worker settled that earlier doubt.
pub fn has_gone_back(doubt: Option<u64>, settled: Option<u64>) -> bool {
    doubt.is_some() && last_restore(doubt) != last_restore(settled)
}

/// Names the last time that the store was known to have gone back, as of this doubt.
pub fn last_restore(doubt: Option<u64>) -> u32 {
    doubt.unwrap_or(0) as u32
}
