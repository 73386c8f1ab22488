//! Repeats each request until it has a last answer.

use crate::world::keyed_request;
use sealrun_protocol::{
    Address, Envelope, Hash, Identity, JobId, PublicKeys, Rng, codec,
    job::{Action, Request, Statement, Verdict},
    message::{Card, ClientMessage, WorkerMessage},
    route::{Datagram, LinkCommand, LinkEvent, Route},
    session::{DataDigest, Initiator, SessionError},
    signed::Signed,
};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const REPEAT: Duration = Duration::from_millis(500);

pub struct User {
    pub send_at: Duration,
    pub keys: BTreeMap<JobId, String>,
    pub verdicts: BTreeMap<JobId, (Hash, Verdict)>,
    /// A job that has had two different last answers.
    pub contradicted: Option<JobId>,
    identity: Arc<Identity>,
    workers: BTreeMap<Address, Contact>,
    rng: Rng,
}

struct Contact {
    keys: PublicKeys,
    session: Option<Initiator>,
    card: Option<Card>,
    /// With whether each is to be sent.
    requests: BTreeMap<JobId, (Signed, bool)>,
}

impl User {
    pub fn new(identity: Arc<Identity>, rng: Rng) -> Self {
        let (send_at, keys, verdicts, contradicted, workers) = Default::default();
        Self { send_at, keys, verdicts, contradicted, identity, workers, rng }
    }

    pub fn meet(&mut self, keys: PublicKeys) {
        let (session, card, requests) = Default::default();
        self.workers.insert(keys.address(), Contact { keys, session, card, requests });
    }

    pub fn submit(&mut self, worker: Address, task: &str, key: &str) -> JobId {
        let contact = self.workers.get_mut(&worker).expect("it has been met");
        let to = (worker, contact.card.as_ref().expect("it has shown a card"));
        let request =
            keyed_request(&self.identity, to, Action::Run(task.into()), key, &mut self.rng);
        let request = request.expect("the user has a grant");
        let job = Request::id_of(&request.body);
        contact.requests.insert(job, (request, true));
        self.keys.insert(job, key.into());
        job
    }

    /// What leaves a cancel on one of the worker's mirrors. Nobody hears the answer.
    #[cfg(test)]
    pub fn left_cancel(&mut self, worker: Address, job: JobId) -> LinkEvent {
        use sealrun_protocol::{
            left::{Cover, Item, Wish},
            route::Delivery,
        };
        let (blobs, epoch, grant, keys) = Default::default();
        let cover =
            Cover { worker, lifetime_ms: 3_600_000, blobs, cancels: true, epoch, grant, keys };
        let (to, wishes) = (&self.workers[&worker].keys, vec![Wish::CancelId(job)]);
        let item = Item::new(&self.identity, to, cover, wishes, &mut self.rng).expect("sound keys");
        let (head, data) = (Envelope::Leave.encode(), codec::encode(&item).into());
        LinkEvent::Delivery(Delivery { from: Route::Back { node: 0, connection: 0 }, head, data })
    }

    pub fn ask_about_everything(&mut self) {
        self.workers
            .values_mut()
            .flat_map(|it| it.requests.values_mut())
            .for_each(|it| it.1 = true);
    }

    pub fn is_done(&self) -> bool {
        self.workers.values().all(|it| it.messages().is_empty())
    }

    pub fn handle_link(&mut self, event: &LinkEvent) {
        let LinkEvent::Delivery(delivery) = event else { return };
        for contact in self.workers.values_mut() {
            let Some((session, envelope)) =
                contact.session.as_mut().zip(Envelope::decode(&delivery.head).ok())
            else {
                continue;
            };
            let messages = session.receive::<Vec<WorkerMessage>>(envelope, DataDigest::NONE);
            contact.session.take_if(|_| matches!(messages, Err(SessionError::Restarted)));
            for message in messages.unwrap_or_default() {
                match message {
                    WorkerMessage::Card(_, card) if card.grant.is_some() => {
                        contact.card = Some(card)
                    }
                    WorkerMessage::Statement(signed) => {
                        let Statement { job, verdict, .. } =
                            codec::decode(&signed.body).expect("sound");
                        if verdict != Verdict::Accepted {
                            let is_outcome = matches!(verdict, Verdict::Ended(_));
                            let first =
                                self.verdicts.entry(job).or_insert((signed.digest(), verdict));
                            let is_outcome = is_outcome || matches!(first.1, Verdict::Ended(_));
                            if is_outcome && first.0 != signed.digest() {
                                self.contradicted = Some(job);
                            }
                            contact.requests.entry(job).and_modify(|it| it.1 = false);
                        }
                    }
                    _ => {}
                }
            }
        }
    }

    pub fn poll_commands(&mut self, now: Duration) -> Vec<LinkCommand> {
        if now < self.send_at {
            return Vec::new();
        }
        self.send_at = now + REPEAT;
        let call = |contact: &mut Contact| {
            let messages = Some(contact.messages()).filter(|it| !it.is_empty())?;
            let open =
                || Initiator::new(&self.identity, &contact.keys, &mut self.rng).expect("sound");
            let head = contact.session.get_or_insert_with(open).seal(
                &messages,
                DataDigest::NONE,
                &mut self.rng,
            );
            Some(LinkCommand::Send(Datagram::new(Route::control(contact.keys.address()), head)))
        };
        self.workers.values_mut().filter_map(call).collect()
    }
}

impl Contact {
    fn messages(&self) -> Vec<ClientMessage> {
        let open = self.requests.values().filter(|it| it.1);
        let card = self.card.is_none().then_some(ClientMessage::Card(0));
        open.map(|it| ClientMessage::Submit(it.0.clone())).chain(card).collect()
    }
}
