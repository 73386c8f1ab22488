//! A mirror has no key with which to check a piece, so another that sends it one signs for it.

use bytes::Bytes;
use sealrun_protocol::{Address, BlobId, Hash, Identity, KeyProof, Label, Signature, codec};

/// Returns the message `[KeyProof, signature]`, followed by the sealed piece.
pub fn attach(mirror: &Identity, blob: BlobId, index: u32, sealed: &[u8]) -> Bytes {
    let signature = mirror.sign(Label::Copy, &signed(blob, index, sealed));
    [&codec::encode(&(mirror.proof(), signature)), sealed].concat().into()
}

/// Returns who has signed for it, and the sealed piece.
pub fn verify(blob: BlobId, index: u32, data: &Bytes) -> Option<(Address, Bytes)> {
    let ((key, signature), sealed) = codec::decode_prefix::<(KeyProof, Signature)>(data).ok()?;
    key.verify(Label::Copy, &signed(blob, index, sealed), &signature).ok()?;
    Some((key.address(), data.slice_ref(sealed)))
}

fn signed(blob: BlobId, index: u32, sealed: &[u8]) -> Vec<u8> {
    [&blob.0[..], &index.to_be_bytes(), &Hash::of(sealed).0].concat()
}

#[cfg(test)]
mod tests {
    use super::*;
    use sealrun_protocol::Rng;

    #[test]
    fn a_voucher_holds_for_one_piece_of_one_blob() {
        let (mirror, blob) = (Identity::generate(&mut Rng::seeded(1)), BlobId([1; 16]));
        let data = attach(&mirror, blob, 7, b"sealed");
        assert_eq!(verify(blob, 7, &data), Some((mirror.address(), Bytes::from("sealed"))));
        assert_eq!(verify(blob, 8, &data), None);
        assert_eq!(verify(BlobId([2; 16]), 7, &data), None);
        assert_eq!(verify(blob, 7, &data.slice(..data.len() - 1)), None);
    }
}
