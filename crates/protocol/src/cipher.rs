//! AES-256-GCM with random nonces. A counter would repeat after a disk is restored or cloned.

use crate::{Rng, Secret};
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

/// The 16-byte tag and the 12-byte nonce that follow a ciphertext.
pub const OVERHEAD_BYTES: usize = 16 + NONCE_LEN;

pub struct Cipher(LessSafeKey);

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("sealed data was altered, or sealed with another key")]
pub struct OpenError;

impl Cipher {
    pub fn new(key: &Secret) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key.0).expect("32-byte key")))
    }

    /// Encrypts `buffer[start..]` in place and appends the tag and the nonce.
    pub fn seal(&self, aad: &[u8], buffer: &mut Vec<u8>, start: usize, rng: &mut Rng) {
        let nonce = rng.bytes();
        let unique = Nonce::assume_unique_for_key(nonce);
        let tag = self.0.seal_in_place_separate_tag(unique, Aad::from(aad), &mut buffer[start..]);
        buffer.extend_from_slice(tag.expect("messages are far under GCM's limit").as_ref());
        buffer.extend_from_slice(&nonce);
    }

    /// Decrypts in place and returns the plaintext, which is a prefix of `sealed`.
    pub fn open<'a>(&self, aad: &[u8], sealed: &'a mut [u8]) -> Result<&'a [u8], OpenError> {
        let (body, nonce) = sealed.split_last_chunk_mut::<NONCE_LEN>().ok_or(OpenError)?;
        let opened =
            self.0.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::from(aad), body);
        opened.map(|plain| &*plain).map_err(|_| OpenError)
    }
}
