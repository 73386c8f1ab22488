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
