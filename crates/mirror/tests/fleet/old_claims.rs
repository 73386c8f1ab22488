//! The claims of releases up to 0.4.0, which the mirrors keep for coordinators to import.

use crate::net::Net;
use sealrun_protocol::{
    Address, Envelope, Identity, KeyName, Label, Signature, codec,
    fleet::Value,
    old_claims::{Batch, Claim, Page, Query, Step},
    route::{Delivery, Route},
};

fn take(worker: &Identity, stamp: u64, count: u8) -> Batch {
    let (claim, names) =
        (Claim { stamp, step: Step::Take }, (0..count).map(|it| KeyName([it; 16])));
    let batch = Batch {
        claim,
        names: names.collect(),
        signer: worker.proof(),
        signature: Signature([0; 64]),
    };
    Batch { signature: worker.sign(Label::Claims, &batch.digest().0), ..batch }
}

/// `None` if the mirror does not answer.
fn read(net: &mut Net, mirror: usize, workers: &[Address]) -> Option<Vec<Batch>> {
    let (mut all, mut next) = (Vec::new(), Some((0, 0)));
    while let Some(from) = next {
        let data = codec::encode(&Query { workers: workers.into(), from }).into();
        let (from, head) =
            (Route::Back { node: 0, connection: 0 }, Envelope::OldClaimsQuery(1).encode());
        let page: Page =
            codec::decode(&net.deliver(mirror, Delivery { from, head, data }).pop()?.data).unwrap();
        all.extend(page.batches);
        next = page.next;
    }
    Some(all)
}

#[test]
fn old_claims_outlive_every_disk() {
    let (mut net, _) = Net::new(1);
    let workers = [net.identity(), net.identity()];
    // More than one page of them.
    let batches =
        Vec::from_iter(workers.iter().flat_map(|it| (0..60).map(|stamp| take(it, stamp, 200))));
    net.plant_as_peer(0, batches.iter().cloned().map(Value::Claims).collect());
    net.cut_power();
    for mirror in [1, 0, 2] {
        net.replace_disk(mirror);
    }
    net.cut_power();
    let workers = workers.map(|it| it.address());
    for mirror in 0..3 {
        assert!(read(&mut net, mirror, &workers).unwrap() == batches);
        assert!(read(&mut net, mirror, &workers[1..]).unwrap() == batches[60..]);
    }
}

#[test]
fn a_new_disk_shows_no_claims_until_it_has_read_every_peer() {
    let (mut net, _) = Net::new(1);
    let worker = net.identity();
    net.plant_as_peer(2, vec![Value::Claims(take(&worker, 1, 1))]);
    net.up[2] = false;
    net.replace_disk(0);
    assert_eq!(read(&mut net, 0, &[worker.address()]), None);
    net.up[2] = true;
    net.connect();
    assert_eq!(read(&mut net, 0, &[worker.address()]), Some(vec![take(&worker, 1, 1)]));
}

#[test]
fn a_batch_with_any_byte_changed_is_nobodys() {
    let (mut net, _) = Net::new(1);
    let genuine = take(&net.identity(), 1, 1);
    let bytes = codec::encode(&genuine);
    for at in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[at] ^= 1;
        let altered = codec::decode::<Batch>(&altered).ok().filter(|it| *it != genuine);
        assert!(altered.is_none_or(|it| !it.is_genuine()), "byte {at}");
    }
}
