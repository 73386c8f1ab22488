//! Real nodes and links on loopback. Waits are generous, and none is a measurement.

mod cluster;
mod faults;
mod host;
mod quotas;
mod site;
mod support;
