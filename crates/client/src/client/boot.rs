//! What Linux says of its boot.

use crate::core::Boot;
use sealrun_protocol::{Hash, Now};
use sealrun_storage::PerProcess;
use std::fs;

/// The uptime counts a laptop's sleep too.
pub fn read() -> Option<Boot> {
    static ID: PerProcess<Option<Hash>> =
        PerProcess::new(|| Some(Hash::of(&fs::read("/proc/sys/kernel/random/boot_id").ok()?)));
    let id = (*ID.get())?;
    let uptime = fs::read_to_string("/proc/uptime").ok()?;
    let seconds: f64 = uptime.split(' ').next()?.parse().ok()?;
    Some(Boot { id, began_ms: Now::system().wall_ms.checked_sub((seconds * 1000.0) as u64)? })
}
