//! Routers on a fake network, in virtual time.

mod admission;
mod arrivals;
mod backlogs;
mod cluster;
mod cuts;
mod handshake;
mod net;
mod priority;
mod pushes;
mod queues;
mod watch;
