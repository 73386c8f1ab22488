//! The mirrors hand a log over while a user is leaving a large input on them.

use super::{A_WHILE, Absence, OWNER, Return, SECOND, Told, WORKER, require};
use crate::{
    Promise,
    world::{Stage, Who, blob_of},
};
use sealrun_client::core::Draft;
use sealrun_protocol::{JobId, Secret};

const USER: Who = Who::Client(OWNER);

impl Absence {
    /// The request is announced, and two members leave before any of its input has come. Returns
    /// those, with the user's machine still asleep.
    fn move_under_an_upload(seed: u64, keep_their_copies: bool) -> Told<(Self, JobId, [usize; 2])> {
        let (mut it, [a, b, c]) = Self::settled(seed, 5)?;
        it.go_away(Return::OwnDisk);
        it.run_for(A_WHILE)?;
        it.world().access.loses_bulk = true;
        let inputs = Some(blob_of(Secret([7; 32]), 2));
        let draft = Draft { leave: true, inputs, ..it.reagent() };
        let job = it.world().submit(OWNER, vec![draft])[0];
        it.run_for(10 * SECOND)?;
        let world = it.world();
        world[USER].paused_until = world.now + 100 * A_WHILE;
        world.access.loses_surveys = keep_their_copies;
        [a, b].into_iter().for_each(|node| it.drain(node));
        it.wait(|it| {
            it.members().iter().any(|node| [a, b].contains(node)).then(|| "no move".into())
        })?;
        // A former member asks how the members stand before it drops its copy.
        it.world().mail.hold(move |letter| keep_their_copies && letter.stage == Stage::Other);
        it.world().access.loses_surveys = false;
        it.run_for(A_WHILE)?;
        let access = &mut it.world().access;
        (access.loses_bulk, access.bulk_is_cut_at) = (false, Some(c));
        Ok((it, job, [a, b]))
    }

    /// The blob stores answer before any mirror tells of the new set.
    fn delay_the_news(&mut self) {
        self.world().nodes.iter_mut().for_each(|node| node.lag = 10 * SECOND);
    }

    fn ensure_that_it_is_left(&mut self, job: JobId) -> Told {
        self.world().resume(USER);
        self.wait(|it| {
            let entry = it.entry(job).expect("its client is running");
            (!entry.is_left()).then(|| format!("it is not left: {:?}", entry.not_left))
        })?;
        self.world().switch_off(USER);
        self.world().nodes.iter_mut().for_each(|node| node.lag = Default::default());
        self.world().access.bulk_is_cut_at = None;
        self.mend_nodes();
        self.run_for(8 * A_WHILE)?;
        self.world().switch_on(WORKER);
        self.run_for(A_WHILE)?;
        require(self.world().checker.has_run(job), Promise::Custody, "a left input was lost")
    }
}

#[test]
fn an_input_that_only_former_members_have_is_not_left() -> Told {
    (0..4).try_for_each(|seed| {
        let (mut it, job, _) = Absence::move_under_an_upload(seed, true)?;
        it.delay_the_news();
        it.ensure_that_it_is_left(job)
    })
}

#[test]
fn an_input_that_former_members_refuse_goes_to_the_members() -> Told {
    (0..4).try_for_each(|seed| {
        let (mut it, job, _) = Absence::move_under_an_upload(seed, false)?;
        it.delay_the_news();
        it.ensure_that_it_is_left(job)
    })
}

#[test]
fn an_input_whose_holders_are_retired_goes_to_the_members() -> Told {
    (0..4).try_for_each(|seed| {
        let (mut it, job, former) = Absence::move_under_an_upload(seed, false)?;
        former.into_iter().try_for_each(|node| it.retire_once_drained(node))?;
        it.ensure_that_it_is_left(job)
    })
}
