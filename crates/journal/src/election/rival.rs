//! Whether another copy of the worker has taken over. Fencing kills running jobs, so no number of
//! mirrors is believed: it takes an entry that the rival sealed.

use crate::{log::Log, mirrors::Mirrors};
use sealrun_protocol::mirror::{MirrorState, ToMirror};
use sealrun_storage::Disk;

pub(super) const UNPROVEN: &str = "mirrors that say another copy of this worker has taken over, \
    but show no proof. If this lasts and no other copy runs, restart this one";

/// Reads the last entry of each mirror whose state is `suspect`. [`Log::is_rival`] judges it.
pub(crate) fn ask_for_proof<D: Disk>(
    log: &Log<D>,
    mirrors: &mut Mirrors,
    suspect: impl Fn(&MirrorState) -> bool,
) {
    let claims = mirrors.peers.states().filter(|(_, state)| suspect(state));
    for (address, seq) in claims.map(|(a, state)| (a, state.last.seq)).collect::<Vec<_>>() {
        let named = log.manifest().into_iter().flat_map(|manifest| manifest.active());
        let mirror = named.chain(mirrors.directory.all()).find(|m| m.address == address);
        if let Some(mirror) = mirror.filter(|_| !mirrors.dead.contains(&address)) {
            mirrors.peers.request(mirror, ToMirror::Read(seq, None));
        }
    }
}
