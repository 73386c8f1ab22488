//! What each operating system does its own way. Both halves export the same names.

cfg_select! {
    windows => {
        mod windows;
        pub use windows::*;
    }
    _ => {
        mod unix;
        pub use unix::*;
    }
}

use crate::names::System;

pub const THIS_SYSTEM: System = cfg_select! {
    windows => System::Windows,
    target_os = "macos" => System::MacOs,
    _ => System::Linux,
};

/// Differs whenever a file has been changed or replaced. Times are seconds and parts of one.
#[derive(PartialEq, Eq)]
pub struct Version {
    identity: (u64, u64),
    pub len: u64,
    /// Since 1970. Unlike the time of modification, tools do not set this back.
    pub changed: (i64, i64),
    modified: (i64, i64),
}
