//! The `sealrun` binary as users meet it: real processes, sockets and disks.

mod admin;
mod batch;
mod clocks;
mod crowds;
mod disks;
mod faults;
mod harness;
mod jobs;
mod local;
mod offline;
mod people;
mod proxy;
mod released;
