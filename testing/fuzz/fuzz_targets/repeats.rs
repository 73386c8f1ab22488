//! Any stranger can open a session, and so choose the references in a message.
#![no_main]

use sealrun_protocol::{codec, limits::MAX_MESSAGE_BYTES, repeats};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(message) = repeats::restore(bytes) {
        assert!(message.len() <= MAX_MESSAGE_BYTES + bytes.len());
    }
    let message = [&[codec::VERSION], bytes].concat();
    let short = repeats::shorten(message.clone());
    assert!(short.len() <= message.len());
    assert_eq!(repeats::restore(&short).unwrap(), message);
});
