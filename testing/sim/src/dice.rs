//! The run's only source of chance.

use sealrun_protocol::Rng;
use std::time::Duration;

pub struct Dice {
    source: Rng,
    /// Drawn in bulk, since the generator is slow for a few bytes at a time.
    stock: Vec<u64>,
}

impl Dice {
    pub fn new(seed: u64) -> Self {
        // Every scripted story begins here.
        #[cfg(test)]
        if let Ok(filter) = std::env::var("RUST_LOG") {
            crate::trace(&filter);
        }
        Self { source: Rng::seeded(seed), stock: Vec::new() }
    }

    /// A generator for a state machine.
    pub fn rng(&mut self) -> Rng {
        Rng::seeded(self.u64())
    }

    pub fn u64(&mut self) -> u64 {
        if self.stock.is_empty() {
            let bytes = self.source.bytes::<1024>();
            self.stock.extend(bytes.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word)));
        }
        self.stock.pop().expect("just filled")
    }

    pub fn below(&mut self, bound: usize) -> usize {
        ((u128::from(self.u64()) * bound as u128) >> 64) as usize
    }

    pub fn percent(&mut self, percent: usize) -> bool {
        percent > 0 && self.below(100) < percent
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    pub fn any<T>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        let choices: Vec<_> = choices.into_iter().collect();
        let index = self.below(choices.len());
        choices.into_iter().nth(index)
    }

    /// From `low` to `high` microseconds, with each doubling about as likely as any other.
    pub fn micros(&mut self, low: u64, high: u64) -> Duration {
        let from = low << self.below((high / low).ilog2() as usize + 1);
        Duration::from_micros(high.min(from + self.below(from as usize) as u64))
    }

    pub fn millis(&mut self, low: u64, high: u64) -> Duration {
        self.micros(low * 1000, high * 1000)
    }
}
