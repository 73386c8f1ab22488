//! Stands in for `crc32fast`, so that a fuzzer's changes reach the code behind each checksum.

#[derive(Default)]
pub struct Hasher;

pub fn hash(_: &[u8]) -> u32 {
    0
}

impl Hasher {
    pub fn new() -> Self {
        Self
    }

    pub fn new_with_initial(_: u32) -> Self {
        Self
    }

    pub fn update(&mut self, _: &[u8]) {}

    pub fn finalize(self) -> u32 {
        0
    }
}
