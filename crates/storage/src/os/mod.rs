//! What Linux, macOS and Windows each do their own way. Both halves export the same names.

#[cfg(target_os = "linux")]
pub(crate) mod quota;

cfg_select! {
    windows => {
        mod acl;
        mod windows;
        pub use windows::*;
    }
    _ => {
        mod unforked;
        mod unix;
        pub use unforked::Unforked;
        pub use unix::*;
    }
}
