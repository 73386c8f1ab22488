//! Holds back the answer to a change of cards or tasks until clients can ask for them.
//!
//! After an outage the mirrors may confirm a change while the relay still calls the worker absent.
//! A client would then sign under its saved card, and be refused for a grant that has ended.

use super::Answer;
use crate::Command;
use sealrun_protocol::timers::DIAL_TIMEOUT;
use tokio::{
    sync::{oneshot, watch},
    time::timeout,
};

#[derive(Default)]
pub struct Presence {
    is_behind: watch::Sender<bool>,
}

impl Presence {
    /// See [`crate::links::Failover::is_serving_link_behind`].
    pub fn set_behind(&self, new: bool) {
        self.is_behind.send_if_modified(|old| std::mem::replace(old, new) != new);
    }

    /// Returns where to send the command's answer.
    pub fn hold(
        &self,
        command: &Command,
        asker: oneshot::Sender<Answer>,
    ) -> oneshot::Sender<Answer> {
        use Command::{Allow, Reload, Replacing};
        if !matches!(command, Allow { .. } | Replacing(_) | Reload { .. }) {
            return asker;
        }
        let ((sender, answer), mut is_behind) = (oneshot::channel(), self.is_behind.subscribe());
        tokio::spawn(async move {
            let Ok(answer) = answer.await else { return };
            // The change is confirmed, so it is answered even if that link stays away.
            let _ = timeout(DIAL_TIMEOUT, is_behind.wait_for(|is| !is)).await;
            let _ = asker.send(answer);
        });
        sender
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use sealrun_protocol::Address;
    use serde_json::Value;

    #[tokio::test]
    async fn a_grant_is_answered_once_clients_can_reach_the_worker() {
        let presence = Presence::default();
        presence.set_behind(true);
        let allow = Command::Allow { name: "bob".into(), address: Address([1; 32]), tasks: vec![] };
        let [mut allowed, mut revoked] =
            [allow, Command::Revoke { name: "eve".into() }].map(|it| {
                let (asker, answer) = oneshot::channel();
                presence.hold(&it, asker).send(Ok(Value::Null)).unwrap();
                answer
            });
        // The runtime has one thread, and runs its tasks in order.
        tokio::spawn(async {}).await.unwrap();
        assert!(revoked.try_recv().is_ok());
        assert!(allowed.try_recv().is_err());
        presence.set_behind(false);
        tokio::spawn(async {}).await.unwrap();
        assert_eq!(allowed.try_recv(), Ok(Ok(Value::Null)));
    }
}
