//! Gathers the pieces for one subject into one message, since a server pays mostly by the message.

use crate::plan::Piece;
use anyhow::Result;
use bytes::Bytes;
use std::{collections::HashMap, sync::Mutex, time::Duration};

/// The messages that are being filled, by user.
#[derive(Default)]
pub struct Batches(Mutex<HashMap<usize, Vec<u8>>>);

impl Batches {
    /// The first piece for a user waits `linger` for others, and its caller sends them all. A
    /// message that reaches `full_bytes` goes at once.
    pub async fn add(
        &self,
        user: usize,
        piece: Piece,
        (linger, full_bytes): (Duration, usize),
        send: impl AsyncFn(Bytes) -> Result<()>,
    ) -> Result<()> {
        let (is_first, is_full) = {
            let mut open = self.0.lock().expect("no holder panics");
            let message = open.entry(user).or_default();
            let is_first = message.is_empty();
            piece.encode_into(message);
            (is_first, message.len() >= full_bytes)
        };
        match (is_first, is_full) {
            (false, false) => return Ok(()),
            (true, false) if !linger.is_zero() => tokio::time::sleep(linger).await,
            _ => {}
        }
        let message = self.0.lock().expect("no holder panics").remove(&user);
        if let Some(message) = message { send(message.into()).await } else { Ok(()) }
    }
}
