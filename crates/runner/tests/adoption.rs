//! Adoption on a scripted host, for orders of events that real processes seldom give.

use std::collections::BTreeSet;
use std::io;

use sealrun_protocol::{Hash, JobId};
use sealrun_runner::machine::{Adoption, Handover, Host, JobFiles};
use sealrun_runner::{Adoptee, End, Finished, Output, ShimId, SupervisorId};

const SHIM: ShimId = ShimId { supervisor: SupervisorId(9), slot: 0 };

/// A live shim in another folder. Each fetch brings one more of its handovers.
struct Elsewhere {
    handovers: Vec<Handover>,
    fetched: usize,
}

#[test]
fn an_unused_start_is_handed_back_whichever_handover_is_fetched_first() {
    let (running, unused) = (JobId([1; 32]), JobId([2; 32]));
    let supervisor = SHIM.supervisor;
    let empty = Handover { supervisor, claims: None, exits: Vec::new(), running: None };
    let claims = Handover { claims: Some(vec![(running, SHIM.slot)]), ..empty.clone() };
    let slot = Handover { running: Some((SHIM.slot, running)), ..empty };
    for (handovers, end) in [
        (vec![claims.clone(), slot.clone()], End::HandedBack),
        (vec![slot.clone(), claims], End::HandedBack),
        (vec![slot], End::Lost),
    ] {
        let (mut host, mut adoption) = (Elsewhere { handovers, fetched: 0 }, Adoption::new([]));
        let adoptee = |job| Adoptee { job, supervisor: Some(supervisor), may_requeue: true };
        adoption.adopt(vec![adoptee(running), adoptee(unused)]);
        let ends = (0..3).flat_map(|_| adoption.look(&mut host)).map(|it| (it.job, it.end));
        assert_eq!(Vec::from_iter(ends), [(unused, end)]);
        assert_eq!(adoption.taken_slots(), [SHIM.slot]);
    }
}

impl Host for Elsewhere {
    fn search(&mut self, _: &BTreeSet<SupervisorId>) -> io::Result<Vec<ShimId>> {
        Ok(vec![SHIM])
    }

    fn has_worker(&self, _: ShimId) -> bool {
        false
    }

    fn has_processes(&self, _: ShimId) -> bool {
        false
    }

    fn is_own(&self, _: SupervisorId) -> bool {
        false
    }

    fn is_alive(&mut self, _: ShimId) -> io::Result<bool> {
        Ok(true)
    }

    fn is_only_saving(&self, _: ShimId) -> bool {
        false
    }

    fn stop(&mut self, _: &[ShimId]) -> io::Result<()> {
        panic!("its job is still running")
    }

    fn ask_to_cancel(&mut self, _: JobId) -> io::Result<()> {
        unreachable!()
    }

    fn fetch(&mut self, _: SupervisorId, _: &[JobId]) -> io::Result<bool> {
        let has_all = self.fetched == self.handovers.len();
        self.fetched += usize::from(!has_all);
        Ok(has_all)
    }

    fn handovers(&mut self) -> io::Result<Vec<String>> {
        Ok((0..self.fetched).map(|index| index.to_string()).collect())
    }

    fn read_handover(&self, name: &str) -> io::Result<Option<Handover>> {
        Ok(Some(self.handovers[name.parse::<usize>().unwrap()].clone()))
    }

    fn delete_handover(&mut self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn output(&self, _: JobId) -> Output {
        unreachable!()
    }
}

impl JobFiles for Elsewhere {
    fn fingerprint(&self, _: JobId) -> io::Result<Hash> {
        unreachable!()
    }

    fn sync(&mut self, _: JobId) -> io::Result<()> {
        unreachable!()
    }

    fn keep_logs(&mut self, _: &Finished) -> io::Result<()> {
        unreachable!()
    }
}
