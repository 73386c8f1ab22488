mod disk;
mod failed_rules;
mod liars;
mod members;
mod random;
mod recovery;
mod replication;
mod world;
