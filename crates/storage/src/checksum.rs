//! Small files that end in a checksum of all that comes before it.
//!
//! The stored formats differ in which checksum that is, so the caller names it.

/// The CRC-32 of these parts, one after another.
pub fn crc32(parts: &[&[u8]]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finalize()
}

/// The CRC-32 of what had the `earlier` one, and then these bytes.
pub fn crc32_after(earlier: u32, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(earlier);
    hasher.update(bytes);
    hasher.finalize()
}

pub fn crc32_be(bytes: &[u8]) -> [u8; 4] {
    crc32(&[bytes]).to_be_bytes()
}

pub fn crc32_le(bytes: &[u8]) -> [u8; 4] {
    crc32(&[bytes]).to_le_bytes()
}

pub fn append<const N: usize>(mut body: Vec<u8>, sum: impl Fn(&[u8]) -> [u8; N]) -> Vec<u8> {
    body.extend(sum(&body));
    body
}

/// Undoes [`append`]. `None` if the bytes are damaged or cut short.
pub fn verify<const N: usize>(bytes: &[u8], sum: impl Fn(&[u8]) -> [u8; N]) -> Option<&[u8]> {
    let (body, stored) = bytes.split_last_chunk()?;
    (sum(body) == *stored).then_some(body)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_byte_orders_hold_the_standard_check_value_and_catch_any_flip_or_cut() {
        assert_eq!(crc32(&[b"1234", b"56789"]), 0xcbf4_3926);
        assert_eq!(append(b"123456789".into(), crc32_le), b"123456789\x26\x39\xf4\xcb");
        let file = append(b"123456789".into(), crc32_be);
        assert_eq!(file, b"123456789\xcb\xf4\x39\x26");
        assert_eq!(verify(&file, crc32_be), Some(&b"123456789"[..]));
        for at in 0..file.len() {
            let mut flipped = file.clone();
            flipped[at] ^= 1;
            assert_eq!(verify(&flipped, crc32_be).or(verify(&file[..at], crc32_be)), None);
        }
    }
}
