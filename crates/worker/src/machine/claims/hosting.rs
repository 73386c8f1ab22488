//! Gives the coordinator this worker's journal and sessions.

use super::{Claims, Due};
use crate::{
    coordinator::{self, Context, Coordinator, Reply},
    machine::{Effect, Result, Worker, commits::Step, sessions::Caller},
    state::record::Record,
};
use sealrun_journal::Gap;
use sealrun_protocol::{
    Address,
    coordinator::{Answer, Call, Delay, Question},
    fleet::{Kind, Loss},
    message::WorkerMessage,
};
use sealrun_storage::Disk;
use std::collections::BTreeSet;

impl<D: Disk> Worker<D> {
    pub(in crate::machine) fn answer_as_coordinator(
        &mut self,
        caller: Caller,
        call: Call,
    ) -> Result {
        // The coordinator's host calls when it wants this worker's keys.
        if let Some(claims) = &mut self.claims
            && call.question == Question::Status
            && claims.view.as_ref().is_some_and(|it| it.address == Some(caller.user))
        {
            claims.ask_soon();
        }
        let is_worker =
            || self.roster().is_some_and(|it| it.name_of(Kind::Worker, caller.user).is_some());
        let answer = match call.question {
            // Each answer takes an entry, and the rest of the reserve is for ending jobs and deleting.
            _ if !self.journal.has_room_on_disk()
                && !self.journal.has_half_its_reserve()
                && is_worker() =>
            {
                Some(Answer::NotNow(Delay::Journal))
            }
            Question::Log(offer) => self.answer_about_log(caller.user, offer)?.map(Answer::Log),
            Question::Host(report) => Some(self.answer_host(caller.user, report)),
            Question::Readiness => self.readiness(caller.user),
            _ => self.coordinate(caller.user, &call)?,
        };
        if let Some(answer) = answer {
            let message = WorkerMessage::Coordinator(call.number, answer.into());
            self.after_commit(Step::Reply(caller.session, message));
        }
        Ok(())
    }

    /// What the journal has lost may be the very record that made this worker a coordinator's host.
    pub(in crate::machine) fn doubt_books(&mut self) -> Result {
        let fleets = BTreeSet::from_iter(self.state.books.keys().copied().chain(self.own_fleet()));
        for &fleet in &fleets {
            if self.open_gap() >= Some(Gap::Own) {
                let loss = coordinator::Record::Loss(Some(self.rng.u64() as Loss));
                self.record(Record::Coordinator(fleet, loss))?;
            }
        }
        let gap = |fleet| Record::Coordinator(fleet, coordinator::Record::Gap(true));
        fleets.into_iter().try_for_each(|fleet| self.record(gap(fleet)))
    }

    /// A disk that went back has only the mirrors' word for its book, and the workers know better.
    pub(super) fn doubt_books_if_rebuilt(&mut self) -> Result {
        // A backup from the host's last term leaves the journal as a power cut would.
        let is_restored = self.supervision.is_restored && !self.journal.has_pins();
        if self.claims.is_some() && (self.journal.went_back() || is_restored) {
            self.doubt_books()?;
            self.claims().owes_census = true;
            self.after_commit(Step::Claims(Due::Census));
        }
        Ok(())
    }

    /// Until then the journal must remember that its disk went back.
    pub(in crate::machine) fn owes_census(&self) -> bool {
        self.claims.as_ref().is_some_and(|it| it.owes_census)
    }

    pub(super) fn answer_own_call(&mut self, call: &Call) -> Result {
        if let Some(answer) = self.coordinate(self.identity.address(), call)? {
            self.after_commit(Step::Claims(Due::Answer(call.number, answer.into())));
        }
        Ok(())
    }

    pub(super) fn advance_coordinator(&mut self) -> Result {
        let (now, fleet) = (self.now.tick, self.claims().fleet);
        if self.state.books[&fleet].loss.is_some_and(|loss| self.fleet.has_made_up_for(loss)) {
            self.record_for_coordinator(vec![coordinator::Record::Loss(None)])?;
        }
        // An old roster may not name this worker, and the news of a gap would then be dropped.
        while !self.is_roster_stale()
            && (!self.state.books[&fleet].has_gap || self.fleet.is_current())
            && let Some((coordinator, context)) = self.coordinator()
            && let records = coordinator.poll_records(context, now)
            && !records.is_empty()
        {
            self.record_for_coordinator(records)?;
        }
        while let Some(command) = self.claims().coordinator.poll_command(now) {
            self.commands.push_back(command);
        }
        Ok(())
    }

    /// The answer must wait for the commit.
    fn coordinate(&mut self, caller: Address, call: &Call) -> Result<Option<Answer>> {
        self.pause_if_gap()?;
        let reply = match self.coordinator() {
            Some((coordinator, context)) => coordinator.handle_call(caller, call, context),
            None => Some(Reply::not_now(Delay::Roster)),
        };
        let Some(Reply { records, is_binding, answer }) = reply else { return Ok(None) };
        if let Answer::NotNow(Delay::Roster | Delay::Fetching(_)) = answer {
            self.read_roster_soon();
        } else if is_binding {
            self.reserve(0)?;
        }
        self.record_for_coordinator(records).map(|()| Some(answer))
    }

    fn coordinator(&mut self) -> Option<(&mut Coordinator, Context<'_>)> {
        let (has_room, is_proven) = (self.can_record(), self.journal.awaited_proof().is_none());
        let Claims { fleet, view, coordinator, .. } = self.claims.as_deref_mut()?;
        let (book, view) = (&self.state.books[fleet], view.as_ref()?);
        Some((coordinator, Context { book, view, has_room, is_proven, time_ms: self.now.wall_ms }))
    }

    fn record_for_coordinator(&mut self, records: Vec<coordinator::Record>) -> Result {
        let renews = !records.is_empty() && !self.journal.has_pins();
        for record in records {
            let fleet = self.claims().fleet;
            self.record(Record::Coordinator(fleet, record))?;
        }
        if renews {
            self.after_commit(Step::Effect(Effect::RenewOrigin));
        }
        Ok(())
    }
}
