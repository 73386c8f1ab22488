//! Runs in which people are invited, change their keys and share jobs, while the worker crashes.

use crate::{
    Promise, Report, Violation,
    dice::Dice,
    story::{HOUR, Story, TASKS, questions::require},
    world::{CLIENTS, Client, Stop, Who, World},
};
use sealrun_client::core::{Draft, Entry};
use sealrun_protocol::{
    Address, Identity, Invitation, JobId,
    history::Filter,
    job::Verdict,
    message::{ClientMessage, WorkerMessage},
};
use sealrun_worker::Command;
use std::sync::Arc;

const GUEST: usize = CLIENTS - 1;
pub const STRANGER: usize = 1;

pub fn tell(mut dice: Dice) -> Result<Report, Violation> {
    let nodes = dice.pick(&[1, 3]);
    let mut world = World::new(dice, nodes, format!("slots = 2\n{TASKS}"));
    world.report.count("run: with invitations, changes of key and readers");
    let mut story = Story::new(world, false);
    story.calm()?;
    story.move_in(STRANGER, None)?;
    story.let_an_invitation_lapse()?;
    story.invite_the_guest()?;
    story.share_a_job()?;
    story.change_the_guests_key()?;
    story.calm()?;
    Ok(story.world.report)
}

impl Story {
    fn let_an_invitation_lapse(&mut self) -> Result<(), Violation> {
        let join = self.invite("late")?;
        match self.world.dice.percent(50) {
            true => self.world.leap(2 * HOUR),
            false => drop(self.order(&Command::Revoke { name: "late".into() })?),
        }
        self.trouble()?;
        self.ask(STRANGER, &join)?;
        self.expect_user("late", None, "an invitation worked after its end")
    }

    /// The invitation has reached a stranger too, who tries it after the guest and then goes on.
    fn invite_the_guest(&mut self) -> Result<(), Violation> {
        let join = self.invite("guest")?;
        self.world.query(GUEST, join.clone());
        self.trouble()?;
        let is_in = matches!(self.ask(GUEST, &join)?, WorkerMessage::Card(..));
        require(is_in, Promise::Progress, "a crash used up an invitation")?;
        self.trouble()?;
        self.ask(STRANGER, &join)?;
        let guest = self.world.clients[GUEST].user.address();
        self.expect_user("guest", Some(guest), "an invitation worked twice")
    }

    fn share_a_job(&mut self) -> Result<(), Violation> {
        let readers = Some(vec!["guest".parse().expect("a name")]);
        let drafts = [Draft { readers, ..self.draft("quick") }, self.draft("quick")];
        let [shared, private] = drafts.map(|draft| self.world.submit(0, vec![draft])[0]);
        self.trouble()?;
        self.wait_for(Self::open_work)?;
        self.trouble()?;
        for (client, job) in [(GUEST, shared), (GUEST, private), (STRANGER, shared)] {
            let is_told = self.can_read(client, job)?;
            let is_right = is_told == ((client, job) == (GUEST, shared));
            require(is_right, Promise::Access, format!("client {client} reads a job: {is_told}"))?;
        }
        let rows = self.history(GUEST, Filter { shared: true, open: false })?;
        let is_right = rows.iter().map(|row| row.job).eq([shared]);
        require(is_right, Promise::Access, "a guest's list of shared jobs is wrong")
    }

    /// Keys and jobs move to the new identity, and the old one is left with nothing.
    fn change_the_guests_key(&mut self) -> Result<(), Violation> {
        let grant = self.guests_card()?.grant.unwrap_or_default();
        let draft = Draft { key: Some("moved".into()), ..self.draft("quick") };
        let first = self.world.submit(GUEST, vec![draft.clone()])[0];
        self.wait_for(Self::open_work)?;
        let next = Arc::new(Identity::generate(&mut self.world.dice.rng()));
        let worker = self.world.worker.clone();
        let rotate = ClientMessage::rotate(worker.address(), grant, &next, Vec::new());
        self.ask(STRANGER, &ClientMessage::rotate(worker.address(), grant, &worker, Vec::new()))?;
        if let ClientMessage::Rotate(.., consent) = rotate {
            let unsigned =
                ClientMessage::Rotate(grant, worker.public().clone(), Vec::new(), consent);
            let is_denied = matches!(self.ask(GUEST, &unsigned)?, WorkerMessage::Denied(_));
            require(is_denied, Promise::Access, "a user took an address that is not theirs")?;
        }
        self.world.query(GUEST, rotate.clone());
        self.trouble()?;
        let has_moved = matches!(self.ask(GUEST, &rotate)?, WorkerMessage::Rotated(_));
        require(has_moved, Promise::Access, "a user could not change their own key")?;
        self.trouble()?;
        self.expect_user("guest", Some(next.address()), "a change of key was undone")?;

        let old = self.world.clients[GUEST].user.clone();
        self.move_in(STRANGER, Some(old))?;
        let is_told = self.can_read(STRANGER, first)?;
        require(!is_told, Promise::Access, "a former key still reads its jobs")?;
        self.move_in(GUEST, Some(next))?;
        let second = self.world.submit(GUEST, vec![draft])[0];
        self.wait_for(Self::open_work)?;
        let entry = self.world.clients[GUEST].book().and_then(|book| book.job(second));
        let is_same = entry.and_then(Entry::verdict) == Some(&Verdict::Alias(first));
        require(is_same, Promise::P1, "a change of identity freed a key")
    }

    fn invite(&mut self, name: &str) -> Result<ClientMessage, Violation> {
        let invite = Command::Invite { name: name.into(), tasks: Vec::new(), ttl: HOUR };
        let text = self.order(&invite)?["invitation"].take();
        let invitation = text.as_str().and_then(|text| text.parse::<Invitation>().ok());
        Ok(ClientMessage::Join(invitation.expect("the worker made it").secret))
    }

    /// The machine gets a new home, with this identity or a new one.
    pub(super) fn move_in(
        &mut self,
        client: usize,
        user: Option<Arc<Identity>>,
    ) -> Result<(), Violation> {
        let world = &mut self.world;
        world.stop(Who::Client(client), Stop::Kill);
        let user = user.unwrap_or_else(|| Identity::generate(&mut world.dice.rng()).into());
        world.clients[client] = Client::new(user, world.worker.public());
        self.ask(client, &ClientMessage::Tasks).map(drop)
    }

    fn can_read(&mut self, client: usize, job: JobId) -> Result<bool, Violation> {
        Ok(matches!(self.ask(client, &ClientMessage::Request(job))?, WorkerMessage::Request(_)))
    }

    fn expect_user(&mut self, name: &str, is: Option<Address>, or: &str) -> Result<(), Violation> {
        let users = self.order(&Command::Users)?;
        let user = users.as_array().into_iter().flatten().find(|user| user["name"] == name);
        let address = user.and_then(|user| user["address"].as_str()?.parse().ok());
        require(address == is, Promise::Access, or)
    }
}
