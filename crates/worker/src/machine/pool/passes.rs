//! Lets other workers pull a large result that lies with a member.
//!
//! The pool's outcome holds the member's pass, so that a later step need not wait for that machine. It
//! is sealed, or a reader could go on pulling with it after a revocation.

use crate::machine::{Result, Worker};
use sealrun_protocol::{
    Address, JobId,
    cipher::Cipher,
    codec,
    pool::{Order, RanOn},
    source::Access,
};
use sealrun_storage::Disk;

impl<D: Disk> Worker<D> {
    /// `None` while the member is being asked. A borrower repeats itself.
    pub(in crate::machine) fn access_on_member(
        &mut self,
        ran_on: &RanOn,
        user: Address,
    ) -> Option<Access> {
        let mut sealed = ran_on.access.clone().unwrap_or_default();
        let saved = self.access_cipher().open(&ran_on.child.0, &mut sealed).ok();
        let saved =
            saved.and_then(|it| codec::decode::<Access>(it).ok()).filter(|it| it.user == user);
        let pool = self.executor.pool_mut()?;
        let access = saved.or_else(|| pool.passes.get(&(ran_on.child, user)).cloned());
        if access.is_none() {
            pool.dispatcher.order(ran_on.member, Order::Lend(ran_on.child, user));
        }
        access
    }

    pub(super) fn sealed_access(&mut self, job: JobId, ran_on: &RanOn) -> Result<Option<Vec<u8>>> {
        let signer = self.work_of(job)?.user.address();
        let access = self.access_on_member(ran_on, self.state.user_of(&job).unwrap_or(signer));
        Ok(access.map(|access| {
            let mut sealed = codec::encode(&access);
            self.access_cipher().seal(&ran_on.child.0, &mut sealed, 0, &mut self.rng);
            sealed
        }))
    }

    fn access_cipher(&self) -> Cipher {
        Cipher::new(&self.identity.derive("sealrun/1/pool/passes"))
    }
}
