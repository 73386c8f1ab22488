//! A relay in memory, which does to each message whatever a test says.

use bytes::Bytes;
use sealrun_link::{FarEnd, Link};
use sealrun_protocol::{
    Address, Rng,
    route::{Delivery, LinkCommand, LinkEvent, Route},
};
use std::{
    collections::{HashMap, HashSet},
    future::poll_fn,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

#[derive(Clone, Default)]
pub struct Net(Arc<Mutex<State>>);

#[derive(Default)]
pub struct State {
    /// The chance of each: lost, delayed, repeated, corrupted, truncated, and given another's data.
    pub harm_percent: u64,
    /// These get nothing.
    pub frozen: HashSet<Address>,
    /// Once this much more data has been sent, all new data is lost. A repeat is not charged, or
    /// one slow disk read would keep a transfer from ever reaching the cut.
    pub data_allowance: Option<usize>,
    /// Bytes of data that each party has sent. `None` is any client.
    pub sent: HashMap<Option<Address>, usize>,
    /// Bytes of data that were on their way to each.
    pub addressed: HashMap<Route, usize>,
    ends: HashMap<Route, Arc<FarEnd>>,
    last_data: Bytes,
    charged: HashSet<Bytes>,
}

impl Net {
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    pub fn connect(&self, serve: Option<Address>) -> Link {
        let (link, far) = Link::pair();
        let (far, net, mut state) = (Arc::new(far), self.clone(), self.state());
        let connection = state.ends.len() as u64;
        let from = Route::Back { node: 0, connection };
        for route in serve.map(Route::bulk).into_iter().chain([from]) {
            state.ends.insert(route, far.clone());
        }
        far.emit(LinkEvent::Up);
        tokio::spawn(async move {
            let mut rng = Rng::seeded(connection);
            while let Some(LinkCommand::Send(datagram)) = far.command().await {
                if !net.admit(serve, &datagram.data) {
                    continue;
                }
                for (to, head) in datagram.to {
                    net.deliver(to, Delivery { from, head, data: datagram.data.clone() }, &mut rng)
                        .await;
                }
            }
        });
        link
    }

    fn admit(&self, sender: Option<Address>, data: &Bytes) -> bool {
        let mut state = self.state();
        if let Some(left) = state.data_allowance.filter(|_| !state.charged.contains(data)) {
            let Some(left) = left.checked_sub(data.len()) else { return false };
            state.data_allowance = Some(left);
            state.charged.insert(data.clone());
        }
        *state.sent.entry(sender).or_default() += data.len();
        true
    }

    async fn deliver(&self, to: Route, mut delivery: Delivery, rng: &mut Rng) {
        let (end, copies, delay) = {
            let mut state = self.state();
            *state.addressed.entry(to).or_default() += delivery.data.len();
            let frozen = state.frozen.iter().any(|&address| Route::bulk(address) == to);
            let Some(end) = state.ends.get(&to).filter(|_| !frozen).cloned() else { return };
            let (data, percent) = (&mut delivery.data, state.harm_percent);
            let other = match data.is_empty() {
                true => Bytes::new(),
                false => std::mem::replace(&mut state.last_data, data.clone()),
            };
            let harm = rng.below(100).checked_div(percent);
            match harm {
                Some(0) if !data.is_empty() => {
                    let mut bytes = data.to_vec();
                    bytes[rng.below(data.len() as u64) as usize] ^= 1;
                    *data = bytes.into();
                }
                Some(1) => data.truncate(rng.below(data.len() as u64) as usize),
                Some(2) => *data = other,
                Some(3) => return,
                _ => {}
            }
            (end, 1 + usize::from(harm == Some(4)), (harm == Some(5)).then(|| rng.below(50)))
        };
        let emit = async move {
            for _ in 0..copies {
                poll_fn(|cx| end.poll_room(cx)).await;
                end.emit(LinkEvent::Delivery(delivery.clone()));
            }
        };
        let Some(delay) = delay else { return emit.await };
        tokio::spawn(async move {
            tokio::time::sleep(Duration::from_millis(delay)).await;
            emit.await;
        });
    }
}
