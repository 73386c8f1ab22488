//! For a worker that asks another for a job's outcome, under a user's permit.
//!
//! Each question is followed like a job, under a ticket of the asker's choice, so it is repeated
//! after a loss or a restart in the same way.

use super::{Core, Fact, Record};
use sealrun_protocol::{
    Address, Hash, JobId, Now,
    job::Statement,
    source::{Loan, Permit},
};

impl Core {
    /// Asks a pinned worker until [`Core::end_borrowing`]. Answers come from [`Core::poll_loan`].
    pub fn borrow(
        &mut self,
        worker: Address,
        ticket: JobId,
        job: JobId,
        (permit, path): (Permit, Vec<Hash>),
    ) {
        self.book.apply(Record::Job(ticket, Fact::Found(worker, None)));
        if let Some(peer) = self.activate(worker) {
            peer.permits.insert(ticket, (job, permit, path));
        }
        self.observe(ticket);
    }

    pub fn end_borrowing(&mut self, ticket: JobId) {
        if let Some(peer) = self.book.remove(ticket).and_then(|it| self.peers.get_mut(&it)) {
            peer.end_borrowing(ticket);
        }
    }

    /// Whether the worker is not connected, or has been silent for a while.
    pub fn owes_an_answer(&self, worker: Address, now: Now) -> bool {
        self.peers.get(&worker).is_some_and(|peer| peer.absent || peer.is_silent(now.tick))
    }

    /// A ticket, and its answer. The statement is verified, and is about that job or its permit.
    pub fn poll_loan(&mut self) -> Option<(JobId, Statement, Loan)> {
        self.loans.pop_front()
    }

    pub(super) fn handle_loan(&mut self, worker: Address, ticket: JobId, loan: Loan) -> Option<()> {
        let peer = self.peers.get_mut(&worker)?;
        let (job, permit, _) = peer.permits.get(&ticket)?;
        let statement = Statement::verify(&loan.statement, &mut peer.verifier).ok()?;
        (job.names(statement.job) || statement.job == permit.id()).then_some(())?;
        self.book.job_mut(ticket)?.hint = None;
        self.loans.push_back((ticket, statement, loan));
        Some(())
    }
}
