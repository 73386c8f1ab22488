//! Notices a clone of a lab's own mirror that runs beside it.
//!
//! The relay gives an address to whoever connected last, and tells nobody. So a mirror calls its own
//! address. If another process hears that, each proves to the other that it has the key.

use sealrun_protocol::{
    Address, Envelope, Hash, Identity, Rng, Secret,
    route::{Datagram, Delivery, Route},
};
use std::time::Duration;

const INTERVAL: Duration = Duration::from_secs(1);
/// The steps of an exchange.
const CALL: u8 = 0;
const ANSWER: u8 = 1;
const CONFIRMATION: u8 = 2;

pub struct Twins {
    address: Address,
    key: Secret,
    /// Names this process, so that no earlier one's message can pass for a twin's.
    nonce: u64,
    call_at: Duration,
    /// The last twin, and the step that proved it, which shows who has the address.
    met: Option<(u64, u8)>,
}

impl Twins {
    pub fn new(identity: &Identity, mut rng: Rng) -> Self {
        let (address, key) = (identity.address(), identity.derive("sealrun/1/mirror/echo"));
        Self { address, key, nonce: rng.u64(), call_at: Duration::ZERO, met: None }
    }

    pub fn poll_call(&mut self, now: Duration) -> Option<Datagram> {
        (now >= self.call_at).then(|| {
            self.call_at = now + INTERVAL;
            self.echo(Route::control(self.address), CALL, 0)
        })
    }

    /// `None` for another kind of message. Otherwise the reply, and whether the address has been found
    /// to have changed hands.
    pub fn handle(&mut self, delivery: &Delivery) -> Option<(Option<Datagram>, bool)> {
        let Ok(Envelope::Echo(step, sender, proof)) = Envelope::decode(&delivery.head) else {
            return None;
        };
        let receiver = if step == CALL { 0 } else { self.nonce };
        if sender == self.nonce || proof != self.proof(step, sender, receiver) {
            return Some((None, false));
        }
        let reply = (step < CONFIRMATION).then(|| self.echo(delivery.from, step + 1, sender));
        let is_news = step >= ANSWER && self.met.replace((sender, step)) != Some((sender, step));
        Some((reply, is_news))
    }

    fn echo(&self, to: Route, step: u8, receiver: u64) -> Datagram {
        let proof = self.proof(step, self.nonce, receiver);
        Datagram::new(to, Envelope::Echo(step, self.nonce, proof).encode())
    }

    fn proof(&self, step: u8, sender: u64, receiver: u64) -> Hash {
        let parts = [&self.key.0[..], &[step], &sender.to_be_bytes(), &receiver.to_be_bytes()];
        Hash::labelled("sealrun/1/echo", &parts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the reply, and whether the receiver has news of a twin.
    fn deliver(datagram: &Datagram, to: &mut Twins) -> (Option<Datagram>, bool) {
        let (from, head) = datagram.to[0].clone();
        to.handle(&Delivery { from, head, data: datagram.data.clone() }).unwrap()
    }

    #[test]
    fn only_a_live_process_with_the_same_key_is_a_twin() {
        let [own, other] = [0, 1].map(|seed| Identity::generate(&mut Rng::seeded(seed)));
        let [mut first, mut clone, mut later] =
            [2, 3, 4].map(|it| Twins::new(&own, Rng::seeded(it)));
        let call = first.poll_call(Duration::ZERO).unwrap();
        for receiver in [&mut first, &mut Twins::new(&other, Rng::seeded(5))] {
            assert!(matches!(deliver(&call, receiver), (None, false)));
        }
        let (Some(answer), false) = deliver(&call, &mut clone) else { panic!("no answer") };
        let (Some(confirmation), true) = deliver(&answer, &mut first) else { panic!("no news") };
        assert!(matches!(deliver(&confirmation, &mut clone), (None, true)));
        assert!(!deliver(&answer, &mut first).1);
        for replay in [call, answer, confirmation] {
            assert!(!deliver(&replay, &mut later).1);
        }
    }
}
