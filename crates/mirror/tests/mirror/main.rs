mod blobs;
mod calls;
mod crashes;
mod host;
mod policy;
mod rig;
mod space;
