//! Real nodes and links on loopback. Waits are generous, and none is a measurement.

mod cluster;
mod support;
