mod blobs;
mod calls;
mod copies;
mod crashes;
mod host;
mod policy;
mod rig;
mod space;
