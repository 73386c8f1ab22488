//! Stores the lists that workers still send. The policy has replaced them.

use crate::{
    Error,
    store::{Change, Record, Store},
};
use sealrun_protocol::denylist::Denylist;
use sealrun_storage::Disk;

pub struct Denylists;

impl Denylists {
    pub fn adopt<D: Disk>(&self, list: Denylist, store: &mut Store<D>) -> Result<(), Error> {
        if store.worker(&list.worker()).is_some() && list.is_genuine() && !store.is_blocked() {
            store.add(&Record::Change(list.worker(), Change::Deny(list)))?;
        }
        Ok(())
    }
}
