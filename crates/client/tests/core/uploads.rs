//! Inputs go only while their request may.

use crate::pair::Pair;
use sealrun_client::core::{Draft, Objection};
use sealrun_protocol::{
    Hash, Secret,
    blob::id_of,
    job::{Blob, Payload},
    message::WorkerMessage,
};

/// The worker has the request already, and would accept it once the inputs were there.
#[test]
fn a_withheld_request_stops_its_upload_for_good() {
    let (mut pair, key) = (Pair::new(1), Secret([1; 32]));
    let blob = Blob { id: id_of(&key), key, len: 1 << 20, chunks: vec![Hash::default()] };
    let draft = Draft { inputs: Some(Payload::Blob(blob)), ..pair.draft(0) };
    pair.busy = true;
    let job = pair.submit(vec![draft]).unwrap()[0];
    let is_asked_and_sends = |pair: &mut Pair| {
        pair.run(1);
        pair.reply(vec![WorkerMessage::Lacking(job, vec![0])]);
        pair.run(1);
        pair.core.sends_inputs()
    };
    assert!(is_asked_and_sends(&mut pair));
    pair.core.withhold(job, Objection::Taken("spare".into()));
    assert!(!pair.core.sends_inputs());
    assert!(!is_asked_and_sends(&mut pair));
}
