//! Logs in two round trips sooner, where TLS ends at the node itself.
//!
//! A node shows that it is one by accepting `sealrun/5` in ALPN. Both ends
//! then derive the login's nonce from the TLS session, and frames may follow the upgrade request at
//! once. RFC 6455 forbids that for the sake of servers in between, and here there are none.

use tokio_rustls::rustls::ConnectionCommon;

/// It names the shortcut, and does not change with the protocol's version.
const PROTOCOL: &[u8] = b"sealrun/5";
const LABEL: &[u8] = b"EXPORTER-sealrun-login";

/// What either end lists in ALPN.
pub fn protocols() -> Vec<Vec<u8>> {
    vec![PROTOCOL.into(), b"http/1.1".into(), b"http/1.0".into()]
}

/// `None` unless both ends have agreed on the shortcut.
pub fn nonce<T>(tls: &ConnectionCommon<T>) -> Option<[u8; 32]> {
    tls.alpn_protocol().filter(|agreed| *agreed == PROTOCOL)?;
    tls.export_keying_material([0; 32], LABEL, None).ok()
}
