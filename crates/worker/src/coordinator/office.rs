//! How a host takes office, and gets the keys that were spent before that.

use super::{Context, Office, Record, View, import::Import};
use sealrun_protocol::{
    Identity, KeyName, Rng,
    coordinator::{Answer, Call, Handover, Line, Question},
    fleet::{FactId, Origin},
    route::{LinkCommand, LinkEvent},
};
use std::{sync::Arc, time::Duration};

/// After the last host has said "not now".
const FETCH_PAUSE: Duration = Duration::from_millis(500);

pub struct Takeover {
    identity: Arc<Identity>,
    /// With the appointment that it is for.
    source: Option<(FactId, Source)>,
    rng: Rng,
}

enum Source {
    LastHost(Box<Fetch>),
    Mirrors(Box<Import>),
}

/// A restart begins it again, which is harmless since the last host's claims no longer change.
struct Fetch {
    line: Line,
    after: Option<KeyName>,
    /// `None` while a call is open, or its answer waits.
    ask_at: Option<Duration>,
    answer: Option<Answer>,
}

impl Takeover {
    pub fn new(identity: Arc<Identity>, rng: Rng) -> Self {
        Self { identity, source: None, rng }
    }

    pub fn handle_link(&mut self, event: &LinkEvent) {
        match &mut self.source {
            Some((_, Source::LastHost(fetch))) => {
                if let Some((_, answer)) = fetch.line.handle_link(event) {
                    fetch.answer = Some(answer);
                }
            }
            Some((_, Source::Mirrors(import))) => import.handle_link(event),
            None => {}
        }
    }

    /// The next step's records. A crash may keep only the first few, so the office comes last.
    pub fn poll_records(&mut self, cx: Context, now: Duration) -> Vec<Record> {
        let Context { book, view, .. } = cx;
        self.source.take_if(|(appointment, _)| *appointment != view.appointment);
        let is_host = view.address == Some(self.identity.address());
        match cx.office() {
            None if is_host => self.take_office(cx),
            // A host that has been succeeded may have yet to hand over.
            _ if book.has_gap => {
                let census = |it: Office| {
                    let was_whole = !it.is_census && it.is_filled || it.is_recount.is_some();
                    let it = Office { is_recount: was_whole.then_some(true), ..it };
                    Record::Office(Office { round: self.rng.u64(), is_census: true, ..it })
                };
                book.office.map(census).into_iter().chain([Record::Gap(false)]).collect()
            }
            Some(office) if !office.is_filled && cx.has_room => self.fill(office, cx, now),
            _ => Vec::new(),
        }
    }

    pub fn poll_command(&mut self, now: Duration) -> Option<LinkCommand> {
        match self.source.as_mut()? {
            (appointment, Source::LastHost(fetch)) => {
                if fetch.ask_at.take_if(|at| *at <= now).is_some() {
                    let (number, question) = (self.rng.u64(), Question::Fetch(fetch.after));
                    fetch.line.call(Call { number, appointment: *appointment, question });
                }
                fetch.line.poll_command(now)
            }
            (_, Source::Mirrors(import)) => import.poll_command(now),
        }
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        match &self.source.as_ref()?.1 {
            Source::LastHost(fetch) => fetch.ask_at.or(fetch.line.poll_timeout()),
            Source::Mirrors(import) => import.poll_timeout(),
        }
    }

    fn take_office(&mut self, Context { view, .. }: Context) -> Vec<Record> {
        tracing::info!(origin = ?view.origin, "hosting the fleet's coordinator");
        let office = Office {
            appointment: view.appointment,
            round: self.rng.u64(),
            is_filled: matches!(view.origin, Origin::First(_)),
            is_census: view.origin == Origin::Census,
            handed_to: None,
            is_recount: None,
        };
        vec![Record::Office(office)]
    }

    fn fill(&mut self, office: Office, cx: Context, now: Duration) -> Vec<Record> {
        if self.source.is_none() {
            self.source = self.open_source(cx).map(|source| (office.appointment, source));
        }
        let filled = Office { is_filled: true, ..office };
        match self.source.as_mut().map(|(_, source)| source) {
            Some(Source::Mirrors(import)) if import.is_read() => match import.poll_claims() {
                Some(claims) => vec![Record::Claims(claims)],
                None => {
                    self.source = None;
                    vec![Record::Office(filled)]
                }
            },
            Some(Source::LastHost(fetch)) => match fetch.answer.take() {
                Some(Answer::Page(claims, handover))
                    if handover.iter().all(|it| is_level(cx.view, it)) =>
                {
                    // Until the last host answers, claims from an earlier office are the best there are.
                    let mut records =
                        Vec::from_iter(fetch.after.is_none().then_some(Record::Clear));
                    let last = claims.iter().flat_map(|it| &it.names).max();
                    (fetch.after, fetch.ask_at) = (last.copied(), Some(now));
                    records.extend(claims.into_iter().map(Record::Claims));
                    if let Some(handover) = handover {
                        self.source = None;
                        records.extend(cx.book.news(&handover.workers, cx.view));
                        records.extend(inherit(filled, handover));
                    }
                    records
                }
                Some(_) => {
                    fetch.ask_at = Some(now + FETCH_PAUSE);
                    Vec::new()
                }
                None => Vec::new(),
            },
            Some(Source::Mirrors(_)) | None => Vec::new(),
        }
    }

    fn open_source(&mut self, Context { view, .. }: Context) -> Option<Source> {
        if view.origin == Origin::Census {
            return Some(Source::Mirrors(Import::new(view, self.rng.fork()).into()));
        }
        let host = view.last_host.as_ref()?.address()?;
        let line = Line::new(self.identity.clone(), host, self.rng.fork());
        let fetch = Fetch { line, after: None, ask_at: Some(Duration::ZERO), answer: None };
        Some(Source::LastHost(fetch.into()))
    }
}

/// The relay may have shown the last host a worker, or a freed key, and not this one.
pub fn is_level(view: &View, last: &Handover) -> bool {
    view.restrictions >= last.restrictions
        && last.workers.iter().all(|it| view.workers.contains_key(&it.ticket))
}

fn inherit(office: Office, Handover { round, is_census, uploaded, .. }: Handover) -> Vec<Record> {
    // After a gap, this host may have fetched the claims before, and given out keys since.
    if office.is_census {
        return vec![Record::Office(office)];
    }
    let uploads = uploaded.into_iter().map(|worker| Record::Uploaded(worker, round));
    uploads.chain([Record::Office(Office { round, is_census, ..office })]).collect()
}
