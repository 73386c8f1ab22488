//! A host's calls to the running copy of a coordinator or pool that it shares.

use sealrun_protocol::{
    Address, Identity, Rng,
    coordinator::{Answer, Call, Line, Question},
    route::{LinkCommand, LinkEvent},
    standby::{HostReport, StandbyKey},
};
use std::{sync::Arc, time::Duration};

const PAUSE_WITHOUT_KEY: Duration = Duration::from_millis(250);
const PAUSE: Duration = Duration::from_secs(2);

pub struct Reporter {
    line: Line,
    sent: Option<HostReport>,
    /// `None` while a call is open.
    call_at: Option<Duration>,
    rng: Rng,
}

impl Reporter {
    pub fn new(host: Arc<Identity>, shared: Address, mut rng: Rng) -> Self {
        Self { line: Line::new(host, shared, rng.fork()), sent: None, call_at: None, rng }
    }

    /// Returns a key if it is to be saved in place of `saved`.
    pub fn handle_link(
        &mut self,
        event: &LinkEvent,
        saved: Option<&StandbyKey>,
        now: Duration,
    ) -> Option<StandbyKey> {
        let (_, answer) = self.line.handle_link(event)?;
        self.call_at = Some(now + if saved.is_some() { PAUSE } else { PAUSE_WITHOUT_KEY });
        let Answer::StandbyKey(Some(key)) = answer else { return None };
        saved.is_none_or(|old| old.foothold.mirrors != key.foothold.mirrors).then_some(*key)
    }

    pub fn poll_command(&mut self, report: HostReport, now: Duration) -> Option<LinkCommand> {
        if self.sent != Some(report) || self.call_at.is_some_and(|at| at <= now) {
            (self.sent, self.call_at) = (Some(report), None);
            let question = Question::Host(report);
            self.line.call(Call { number: self.rng.u64(), appointment: 0, question });
        }
        self.line.poll_command(now)
    }

    pub fn poll_timeout(&self) -> Duration {
        self.call_at.or(self.line.poll_timeout()).unwrap_or_default()
    }
}
