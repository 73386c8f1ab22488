//! What a request must carry for its worker to read other jobs' files.

use super::{Core, Draft};
use sealrun_protocol::{
    Address,
    source::{self, Permit, Source, Terms, Voucher},
};
use std::collections::BTreeMap;

impl Core {
    /// Gives the draft's sources the order, the form and the permits that they have in a request.
    pub fn authorise(
        &self,
        Draft { worker, params, files, sources, .. }: &mut Draft,
        is_remote: impl Fn(Address) -> bool,
    ) {
        let Some(sources) = sources else { return };
        sources.sort_by_key(|it| (it.worker, it.job));
        let lenders = sources.chunk_by(|a, b| a.worker == b.worker);
        let known = BTreeMap::from_iter(lenders.map(|it| (it[0].worker, self.known_ms(it))));
        if source::are_many(sources) {
            // Neighbours then have like names, which deflate well.
            let rank = |it: &Source| (it.worker, it.due_ms.is_some());
            sources.sort_by(|a, b| (rank(a), &a.files).cmp(&(rank(b), &b.files)));
            sources.iter_mut().for_each(|it| it.job = it.job.short());
            sources.iter().flat_map(|it| it.files.keys()).for_each(|it| _ = params.remove(it));
            files.retain(|it| params.contains_key(it));
        }
        for group in source::groups_mut(sources) {
            let (lender, due_ms) = (group[0].worker, group.iter().filter_map(|it| it.due_ms).max());
            let permit = is_remote(lender).then(|| self.permit(group, *worker, known[&lender]));
            let voucher = permit.map(|_| Voucher::new(&self.identity, group, *worker));
            for it in group {
                (it.permit, it.voucher, it.due_ms) = (permit, voucher, due_ms);
            }
        }
    }

    pub fn permit(&self, group: &[Source], borrower: Address, known_ms: u64) -> Permit {
        // Only a left request is worth waiting for until its deadline.
        let receipt = |it: &Source| self.book.job(it.job)?.receipt.as_ref();
        let due_ms = group.iter().filter(|it| receipt(it).is_none()).filter_map(|it| it.due_ms);
        let known_ms = due_ms.fold(known_ms.max(self.known_ms(group)), u64::max);
        Permit::new(&self.identity, Terms::of(group, borrower), known_ms)
    }

    /// See [`Permit::known_ms`]. The sources are one worker's, and left ones do not count.
    fn known_ms(&self, sources: &[Source]) -> u64 {
        let book = &self.book;
        let receipt = |job| Some(book.job(job)?.receipt.as_ref()?.statement.time_ms);
        let card = book.worker(sources[0].worker).and_then(|it| Some(it.card.as_ref()?.time_ms));
        sources.iter().filter_map(|it| receipt(it.job)).chain(card).max().unwrap_or_default()
    }
}
