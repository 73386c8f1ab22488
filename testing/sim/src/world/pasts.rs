//! What the relay once held: stores that a lying host answers from, and an earlier release's claims.

use super::{Stop, Who, World};
use sealrun_protocol::{
    Envelope, codec,
    old_claims::{Page, check},
    route::{Datagram, Lane, LinkCommand, LinkEvent},
};
use sealrun_storage::{Memo, fake::FakeDisk};

/// Each node's disk, memo and doubt.
pub struct Past(Vec<(FakeDisk, Option<[u64; 3]>, Option<u64>)>);

impl World {
    pub fn past(&self) -> Past {
        Past(self.nodes.iter().map(|it| (it.disk.copy(), it.memo.read(), it.doubt)).collect())
    }

    /// The memos go back too, so no mirror owns up to it.
    pub fn answer_from(&mut self, past: &Past) {
        tracing::debug!("the relay answers from its past");
        self.report.count("loss: the relay lies to a fleet");
        (self.fleet.is_lied_to, self.epoch_may_change) = (true, true);
        for (at, (disk, memo, doubt)) in past.0.iter().enumerate() {
            self.stop(Who::Node(at), Stop::Kill);
            self.boot_later(Who::Node(at), 20);
            let node = &mut self.nodes[at];
            node.disk.restore(disk);
            (node.memo, node.doubt) = (Memo::default(), *doubt);
            memo.iter().for_each(|&numbers| node.memo.write(numbers));
        }
    }

    /// Nothing can write such claims to a mirror any more, so this answers in its place.
    pub(super) fn serve_old_claims(&mut self, node: usize, event: &LinkEvent) -> bool {
        let (LinkEvent::Delivery(query), batches @ [_, ..]) =
            (event, &self.nodes[node].old_claims[..])
        else {
            return false;
        };
        let Ok(Envelope::OldClaimsQuery(number)) = Envelope::decode(&query.head) else {
            return false;
        };
        let data = codec::encode(&Page { batches: batches.into(), next: None });
        let to =
            vec![(query.from, Envelope::OldClaimsPage(number, check(&query.data, &data)).encode())];
        let page = LinkCommand::Send(Datagram { to, data: data.into() });
        self.send_from_mirror(node, Lane::Control, vec![page]);
        true
    }
}
