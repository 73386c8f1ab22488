mod calls;
mod crashes;
mod host;
mod rig;
mod space;
