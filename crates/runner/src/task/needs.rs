//! A task's `needs`, and the worker's `resources` from which they are met.

use super::{Launch, Scalar, size};
use sealrun_protocol::Amount;
use serde::Deserialize;
use std::{collections::BTreeMap, num::NonZero};

const CPUS_VARIABLE: &str = "SEALRUN_CPUS";
const GPUS_VARIABLE: &str = "CUDA_VISIBLE_DEVICES";
/// Without it, CUDA numbers the cards by their speed, and not as `nvidia-smi` does.
const GPU_ORDER: (&str, &str) = ("CUDA_DEVICE_ORDER", "PCI_BUS_ID");

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Needs {
    cpus: Option<NonZero<u32>>,
    memory: Option<Memory>,
    #[serde(default)]
    gpus: u32,
}

#[derive(Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Resources {
    cpus: Option<NonZero<u32>>,
    memory: Option<Memory>,
    gpus: Gpus,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "Scalar")]
struct Memory(u64);

#[derive(Clone, Default, Deserialize)]
#[serde(try_from = "Vec<Scalar>")]
struct Gpus(Vec<String>);

impl Needs {
    pub fn checked(self, env: &BTreeMap<String, String>) -> Result<Amount, String> {
        if self.gpus > 0 && env.contains_key(GPUS_VARIABLE) {
            return Err(format!(
                "a task that needs `gpus` is given {GPUS_VARIABLE}, and cannot set it"
            ));
        }
        Ok(Amount {
            cpus: self.cpus.map_or(1, |it| it.get().into()),
            memory_bytes: self.memory.map_or(0, |it| it.0),
            gpus: self.gpus.into(),
        })
    }
}

impl Resources {
    /// The machine's cores and memory stand in for those that are left out.
    pub fn total(&self, machine: Amount) -> Amount {
        Amount {
            cpus: self.cpus.map_or(machine.cpus, |it| it.get().into()),
            memory_bytes: self.memory.map_or(machine.memory_bytes, |it| it.0),
            gpus: self.gpus.0.len() as u64,
        }
    }

    pub fn gpus(&self) -> &[String] {
        &self.gpus.0
    }
}

impl Launch {
    /// Tells the task what it has been given, unless its own `env` says otherwise.
    pub fn assign(&mut self, cpus: u64, gpus: &[String]) {
        let order = (!gpus.is_empty()).then_some(GPU_ORDER);
        let (cpus, gpus) = (cpus.to_string(), gpus.join(","));
        for (name, value) in
            [(CPUS_VARIABLE, &*cpus), (GPUS_VARIABLE, &gpus)].into_iter().chain(order)
        {
            if self.variable(name).is_none() {
                self.env.push(format!("{name}={value}"));
            }
        }
    }

    pub fn variable(&self, name: &str) -> Option<&str> {
        self.env.iter().find_map(|it| it.strip_prefix(name)?.strip_prefix('='))
    }
}

impl TryFrom<Scalar> for Memory {
    type Error = String;

    fn try_from(text: Scalar) -> Result<Self, String> {
        // A bare number is more likely meant as megabytes or gigabytes.
        let bytes = size("memory", Some(text))?.filter(|&bytes| bytes >= 1_000_000);
        bytes.map(Self).ok_or("`memory` must be at least 1 MB; give a unit, as in \"30GiB\"".into())
    }
}

impl TryFrom<Vec<Scalar>> for Gpus {
    type Error = String;

    fn try_from(written: Vec<Scalar>) -> Result<Self, String> {
        let mut names = Vec::new();
        for Scalar(name) in written {
            let is_one =
                !name.is_empty() && name.bytes().all(|c| c.is_ascii_graphic() && c != b',');
            if !is_one || names.contains(&name) {
                return Err(format!(
                    "`gpus` must name each once, as in [\"0\", \"1\"], and has {name:?}"
                ));
            }
            names.push(name);
        }
        Ok(Self(names))
    }
}
