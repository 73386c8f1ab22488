//! The native half of the Python package: the Rust client's calls, started in the background.
//!
//! No Rust thread ever touches the interpreter, so there is nothing to go wrong when it exits.
//! Python waits for a [`call::Call`] itself, or for many through [`call::Completions`].

mod call;
mod client;
mod sheet;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::call::{Call, Completions, Failure, Feed};
    #[pymodule_export]
    use crate::client::{Client, repair, verify};
    use pyo3::prelude::*;
    use std::time::Duration;

    /// PyO3 sets up this conversion at its first use, under a lock, and lets other threads run
    /// meanwhile. A child that one of them forked then would wait for that lock for ever.
    #[pymodule_init]
    fn init(module: &Bound<'_, PyModule>) -> PyResult<()> {
        Duration::ZERO.into_pyobject(module.py())?.extract::<Duration>().map(drop)
    }
}
