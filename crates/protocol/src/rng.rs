use hpke::rand_core::{TryCryptoRng, TryRng};
use std::{convert::Infallible, time::Duration};

/// The one source of randomness, so that a simulator can replay a run.
///
/// The system form asks the kernel each time. It keeps no state that a cloned machine could share.
pub struct Rng(Option<Box<blake3::OutputReader>>);

impl Rng {
    pub fn system() -> Self {
        Self(None)
    }

    /// Predictable, and so for tests only.
    pub fn seeded(seed: u64) -> Self {
        Self::expand(&seed.to_le_bytes())
    }

    /// The same stream each time. Its `seed` must be secret, and must differ whenever its use does.
    pub fn derived(seed: crate::Hash) -> Self {
        Self::expand(&seed.0)
    }

    /// An independent generator of the same kind.
    pub fn fork(&mut self) -> Self {
        if self.0.is_some() { Self::expand(&self.bytes::<32>()) } else { Self::system() }
    }

    pub fn fill(&mut self, bytes: &mut [u8]) {
        match &mut self.0 {
            Some(stream) => stream.fill(bytes),
            None => getrandom::fill(bytes).expect("the system has no source of randomness"),
        }
    }

    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        self.fill(&mut bytes);
        bytes
    }

    pub fn u64(&mut self) -> u64 {
        u64::from_le_bytes(self.bytes())
    }

    /// A number in `0..bound`, or 0 if that is empty.
    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.u64()) * u128::from(bound)) >> 64) as u64
    }

    /// Between a half and the whole of `delay`.
    pub fn jitter(&mut self, delay: Duration) -> Duration {
        delay / 2 + Duration::from_micros(self.below(delay.as_micros() as u64 / 2))
    }

    fn expand(seed: &[u8]) -> Self {
        Self(Some(Box::new(blake3::Hasher::new().update(seed).finalize_xof())))
    }
}

impl TryRng for Rng {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(u32::from_le_bytes(self.bytes()))
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(self.u64())
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.fill(bytes);
        Ok(())
    }
}

impl TryCryptoRng for Rng {}
