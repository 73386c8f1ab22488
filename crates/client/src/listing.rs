//! The names and sizes of a large result's files, kept from its download for its proof.
//!
//! The signed hashes cover a listing but do not show it. Checking the files also checks the
//! listing, so its checksum only serves to tell a damaged listing from a changed folder.

use crate::Home;
use sealrun_protocol::{Hash, JobId};
use sealrun_storage::{checksum, create_private_dir, replace_file};
use std::{fs, io};

pub fn save(home: &Home, job: JobId, listing: &[u8]) -> io::Result<()> {
    let dir = home.listings_dir();
    create_private_dir(&dir)?;
    replace_file(&dir.join(job.to_string()), &[listing, &hash_for(job)(listing)].concat())
}

/// The listing with its checksum, if the job was fetched here.
pub fn load(home: &Home, job: JobId) -> Option<Vec<u8>> {
    let saved = fs::read(home.listings_dir().join(job.to_string())).ok()?;
    checked(job, &saved).is_some().then_some(saved)
}

/// Takes the checksum off what [`load`] gave.
pub fn checked(job: JobId, saved: &[u8]) -> Option<&[u8]> {
    checksum::verify(saved, hash_for(job))
}

fn hash_for(job: JobId) -> impl Fn(&[u8]) -> [u8; 32] {
    move |listing| Hash::labelled("sealrun/1/listing", &[&job.0, listing]).0
}
