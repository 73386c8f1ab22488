//! What depends on the operating system. Workers, relays and mirrors run only on Linux.

cfg_select! {
    target_os = "linux" => {
        mod linux;
        pub use linux::{ServerCommand, examine_worker, start_process};
    }
    _ => {
        mod client_only;
        pub use client_only::{ServerCommand, examine_worker, start_process};
    }
}

cfg_select! {
    windows => {
        mod windows;
        pub use windows::{make_private_command, quote, stop_signal, survive_file_limit};
    }
    _ => {
        mod unix;
        pub use unix::{make_private_command, quote, stop_signal, survive_file_limit};
    }
}
