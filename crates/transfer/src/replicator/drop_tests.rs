use super::*;

#[test]
fn a_mirror_that_leaves_is_still_told_to_drop_a_blob() {
    let (old, new, blob) = (Address([0; 32]), Address([1; 32]), BlobId([1; 16]));
    let (mut replicator, now) = (Replicator::default(), Duration::from_secs(1));
    replicator.set_mirrors(&[old], &[], now);
    replicator.forget(blob, now);
    for former in [&[old][..], &[]] {
        replicator.set_mirrors(&[new], former, now);
        let Some(Step::Probe(orders)) = replicator.poll_step(now) else { panic!("no order") };
        let [(to, order)] = &orders[..] else { panic!("{orders:?}") };
        let items = Vec::from_iter(order.items.iter().map(|item| (item.blob, item.retention)));
        assert_eq!((*to, items), (old, vec![(blob, Retention::Drop)]));
    }
}

#[test]
fn an_order_that_comes_during_a_probe_leaves_with_the_next_report() {
    let (mirror, blob) = (Address([0; 32]), BlobId([1; 16]));
    let (mut replicator, now) = (Replicator::default(), Duration::from_secs(1));
    replicator.set_mirrors(&[mirror], &[], now);
    replicator.list(now);
    assert!(replicator.poll_step(now).is_some());
    replicator.forget(blob, now);
    assert!(replicator.poll_step(now).is_none());
    // As for each piece of another blob, for as long as that takes.
    let (holdings, listed, moment) = Default::default();
    let report = Report { stamp: stamp(now), holdings, listed, moment, ..Report::default() };
    replicator.handle_report(mirror, &report, now);
    let Some(Step::Probe(orders)) = replicator.poll_step(now) else { panic!("no order") };
    assert_eq!(orders[0].1.items[0].blob, blob);
    replicator.handle_report(mirror, &report, now);
    assert!(replicator.poll_step(now).is_none(), "a mirror that never answers it gets a flood");
}
