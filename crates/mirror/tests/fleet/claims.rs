//! Workers' claims to keys, as the mirrors keep them.

use crate::net::Net;
use sealrun_protocol::{
    Address, Envelope, Identity, KeyName,
    claims::{Answer, Batch, Claim, Query, Step},
    codec,
    route::{Delivery, Route},
};

const KEY: KeyName = KeyName([1; 16]);

fn voters(net: &Net) -> Vec<Address> {
    net.mirrors.iter().map(|(_, mirror)| mirror.identity().address()).collect()
}

fn batch(worker: &Identity, stamp: u64, step: Step) -> Option<Batch> {
    Some(Batch::new(Claim { stamp, step }, vec![KEY], worker))
}

/// Returns the claims to [`KEY`], if the mirror answers.
fn ask(net: &mut Net, at: usize, put: Option<Batch>, voters: &[Address]) -> Option<Vec<Claim>> {
    let data = codec::encode(&Query { put, look: vec![KEY], voters: voters.into() }).into();
    let (from, head) = (Route::Back { node: 0, connection: 0 }, Envelope::ClaimQuery(1).encode());
    let answer = net.deliver(at, Delivery { from, head, data }).pop()?;
    let answer: Answer = codec::decode(&answer.data).unwrap();
    Some(answer.claims.into_values().flatten().map(|(_, claim)| claim).collect())
}

#[test]
fn a_claim_goes_only_forwards_and_outlives_every_disk() {
    let (mut net, _) = Net::new(1);
    let (worker, all) = (net.identity(), voters(&net));
    // More than one page of them.
    for stamp in (1..300).chain([5]) {
        let step = if stamp == 299 { Step::Take } else { Step::Free };
        ask(&mut net, 0, batch(&worker, stamp, step), &all).unwrap();
    }
    net.cut_power();
    for mirror in [1, 0, 2] {
        net.replace_disk(mirror);
    }
    net.cut_power();
    let all = voters(&net);
    for mirror in 0..3 {
        let latest = Claim { stamp: 299, step: Step::Take };
        assert_eq!(ask(&mut net, mirror, None, &all), Some(vec![latest]));
    }
}

#[test]
fn nobody_else_frees_a_claim() {
    let (mut net, _) = Net::new(1);
    let (worker, all) = (net.identity(), voters(&net));
    let mut forged = batch(&worker, 1, Step::Take);
    let taken = ask(&mut net, 0, forged.clone(), &all);
    forged.as_mut().unwrap().claim.step = Step::Free;
    assert_eq!(ask(&mut net, 0, forged, &all), None);
    assert_eq!(ask(&mut net, 0, None, &all), taken);
}

#[test]
fn a_batch_with_any_byte_changed_is_nobodys() {
    let (mut net, _) = Net::new(1);
    let genuine = batch(&net.identity(), 1, Step::Take).unwrap();
    let bytes = codec::encode(&genuine);
    for at in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[at] ^= 1;
        let altered = codec::decode::<Batch>(&altered).ok().filter(|it| *it != genuine);
        assert!(altered.is_none_or(|it| !it.is_genuine()), "byte {at}");
    }
}

#[test]
fn no_take_is_answered_that_a_new_disk_could_miss() {
    let (mut net, _) = Net::new(1);
    let (worker, before) = (net.identity(), voters(&net));
    let take = batch(&worker, 1, Step::Take);
    assert_eq!(ask(&mut net, 1, take.clone(), &before[..2]), None);
    net.up[2] = false;
    net.replace_disk(0);
    let after = voters(&net);
    assert_eq!(ask(&mut net, 0, take.clone(), &after), None);
    assert_eq!(ask(&mut net, 1, take.clone(), &before), None);
    assert!(ask(&mut net, 1, take, &after).is_some());
}

#[test]
fn at_its_institutes_quota_a_worker_can_still_free_a_key() {
    let (mut net, _) = Net::new(1);
    let (worker, all) = (net.identity(), voters(&net));
    ask(&mut net, 0, batch(&worker, 1, Step::Take), &all).unwrap();
    net.mirrors[0].1.set_gate(sealrun_mirror::blobs::Gate::new(|_, _| false));
    assert_eq!(ask(&mut net, 0, batch(&worker, 2, Step::Take), &all), None);
    let free = Claim { stamp: 3, step: Step::Free };
    assert_eq!(ask(&mut net, 0, batch(&worker, 3, Step::Free), &all), Some(vec![free]));
}
