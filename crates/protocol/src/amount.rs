//! Cores, memory and GPUs, as a task needs them or a machine has them.

use bytesize::ByteSize;
use minicbor::{Decode, Encode};
use std::{fmt, iter::Sum};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, serde::Serialize)]
pub struct Amount {
    #[n(0)]
    pub cpus: u64,
    #[n(1)]
    pub memory_bytes: u64,
    #[n(2)]
    pub gpus: u64,
}

/// Arithmetic takes each part by itself, and saturates.
impl Amount {
    pub fn parts(self) -> [u64; 3] {
        [self.cpus, self.memory_bytes, self.gpus]
    }

    pub fn fits_in(self, room: Self) -> bool {
        self.least(room) == self
    }

    pub fn plus(self, other: Self) -> Self {
        self.combine(other, u64::saturating_add)
    }

    pub fn minus(self, other: Self) -> Self {
        self.combine(other, u64::saturating_sub)
    }

    pub fn times(self, count: u64) -> Self {
        self.combine(self, |part, _| part.saturating_mul(count))
    }

    pub fn least(self, other: Self) -> Self {
        self.combine(other, u64::min)
    }

    pub fn most(self, other: Self) -> Self {
        self.combine(other, u64::max)
    }

    /// Completes "it needs …", if that is more than the machine with this name has in all.
    pub fn excess(self, machine: &str, total: Self) -> Option<String> {
        let mut parts = self.parts().into_iter().zip(total.parts()).enumerate();
        let (part, (needed, present)) = parts.find(|(_, (needed, present))| needed > present)?;
        Some(format!("{}, and {machine} has {}", describe(part, needed), describe(part, present)))
    }

    fn combine(self, other: Self, how: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            cpus: how(self.cpus, other.cpus),
            memory_bytes: how(self.memory_bytes, other.memory_bytes),
            gpus: how(self.gpus, other.gpus),
        }
    }
}

impl Sum for Amount {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), Self::plus)
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts = self.parts().into_iter().enumerate().filter(|&(_, count)| count > 0);
        f.pad(&Vec::from_iter(parts.map(|(part, count)| describe(part, count))).join(", "))
    }
}

fn describe(part: usize, count: u64) -> String {
    let plural = if count == 1 { "" } else { "s" };
    match part {
        0 => format!("{count} core{plural}"),
        1 => format!("{} of memory", ByteSize(count)),
        _ => format!("{count} GPU{plural}"),
    }
}
