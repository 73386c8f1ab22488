//! Tells a fleet's coordinator of a worker that has just joined, and may stay off.

use crate::coordinator::Line;
use sealrun_link::{Lane, Link, LinkConfig};
use sealrun_protocol::{
    Identity, Now, Rng,
    coordinator::{Answer, Batch, Call, Delay, Question},
    fleet::{Kind, Roster},
};
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(100);

/// Returns false if another worker hosts the coordinator, and may not know of this one. Until it
/// does, it would not wait for the keys that were spent here.
pub async fn greet_coordinator(
    relays: &LinkConfig,
    worker: Arc<Identity>,
    roster: &Roster,
) -> bool {
    let host = roster.coordinators_address().filter(|&host| host != worker.address());
    let Some(((appointment, _), host)) = roster.appointment().zip(host) else { return true };
    let own = roster.parties(Kind::Worker).filter(|(_, it)| it.address() == Some(worker.address()));
    let greeting = Batch { tickets: Some(own.count()), ..Batch::default() };
    let link = Link::connect(relays.clone(), worker.clone(), None, Lane::Control);
    let mut line = Line::new(worker, host, Rng::system());
    let greet = async {
        loop {
            // Without the worker's turn it changes nothing.
            let question = Question::Keys(greeting.clone());
            line.call(Call { number: Rng::system().u64(), appointment, question });
            if answer(&mut line, &link).await != Answer::NotNow(Delay::Roster) {
                return;
            }
            sleep(PAUSE).await;
        }
    };
    timeout(PATIENCE, greet).await.is_ok()
}

async fn answer(line: &mut Line, link: &Link) -> Answer {
    loop {
        while let Some(command) = line.poll_command(Now::system().tick) {
            link.send(command);
        }
        if let Ok(event) = timeout(PAUSE, link.recv()).await
            && let Some((_, answer)) = line.handle_link(&event)
        {
            return answer;
        }
    }
}
