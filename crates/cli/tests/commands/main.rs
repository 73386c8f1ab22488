//! The `sealrun` binary as users meet it: real processes, sockets and disks.

mod admin;
mod batch;
mod clocks;
mod colleagues;
mod crowds;
mod disks;
mod faults;
mod files;
mod fleet;
mod harness;
mod hosting;
mod jobs;
mod keys;
mod local;
mod locks;
mod mailbox;
mod mirrors;
mod offline;
mod people;
mod proxy;
mod questions;
mod released;
mod results;
mod space;
mod tasks;
mod watching;
