//! The answering end of a pull: reads [`Answer`]s on threads, and sends them on a link.

use crate::{Task, answer::Answer};
use sealrun_link::LinkSender;
use sealrun_storage::on_disk;
use tokio::sync::mpsc;

pub use crate::answer::ReadPieces;

/// Transfers that are read for at once. One transfer keeps to one lane, and so stays in order.
const LANES: u64 = 8;
/// Pulls beyond this in a lane are dropped, and asked again.
const QUEUED_PULLS: usize = 1024;

pub struct Server {
    lanes: Vec<(mpsc::Sender<Answer>, Task)>,
}

impl Server {
    pub fn start(link: LinkSender) -> Self {
        let lane = |_| {
            let (sender, answers) = mpsc::channel(QUEUED_PULLS);
            (sender, Task::spawn(serve(answers, link.clone())))
        };
        Self { lanes: (0..LANES).map(lane).collect() }
    }

    pub fn send(&self, answer: Answer) {
        let _ = self.lanes[(answer.ticket.transfer % LANES) as usize].0.try_send(answer);
    }
}

async fn serve(mut answers: mpsc::Receiver<Answer>, link: LinkSender) {
    while let Some(mut answer) = answers.recv().await {
        while !answer.is_done() {
            let commands;
            (commands, answer) = on_disk(move || (answer.next(), answer)).await;
            for command in commands.into_iter().flatten() {
                link.send_wait(command).await;
            }
        }
    }
}
