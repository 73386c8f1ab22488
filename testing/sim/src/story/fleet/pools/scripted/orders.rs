//! A thief has the pool's key. A member must start only what a user signed and may run, and once.

use super::{FIRST, HOST, PoolStory, Told};
use crate::{story::grants::GUEST, world::Who};
use sealrun_protocol::{
    Address, Label,
    job::{Action, Request},
    pool::{Child, Order, Parent, Work},
    signed::Signed,
};

#[test]
fn a_member_starts_only_one_child_of_a_job() -> Told {
    let mut pool = PoolStory::sure()?;
    let (child, work) = pool.forge(0, "quick")?;
    assert!(pool.runs(child, &work)?);
    // The checker counts the starts.
    pool.runs(Child { nonce: 1, ..child }, &work).map(drop)
}

#[test]
fn a_member_does_not_start_a_child_that_it_has_dropped() -> Told {
    let mut pool = PoolStory::with_only(FIRST)?;
    let job = pool.start("slow")?;
    pool.world().switch_off(super::POOL);
    pool.idle(10)?;
    let child = pool.world().checker.child_of(job).expect("it has run");
    pool.world().forge_order(FIRST, Order::Collected(vec![child]));
    pool.pass_weeks(3)?;
    pool.calm()?;
    assert_eq!(pool.ending(job), Some(super::MAY_HAVE_RUN));
    Ok(())
}

#[test]
fn a_child_does_not_start_after_its_own_hand_back() -> Told {
    let mut pool = PoolStory::sure()?;
    let (child, work) = pool.forge(0, "quick")?;
    pool.world().forge_order(FIRST, Order::HandBack(child));
    pool.idle(5)?;
    assert!(!pool.runs(child, &work)?);
    Ok(())
}

#[test]
fn a_member_checks_the_signature_of_a_childs_request() -> Told {
    let mut pool = PoolStory::sure()?;
    let ((child, mut work), (_, other)) = (pool.forge(0, "quick")?, pool.forge(0, "quick")?);
    assert!(!pool.runs(Child { nonce: 1, ..child }, &other)?);
    work.request.signature = other.request.signature;
    assert!(!pool.runs(child, &work)?);
    Ok(())
}

#[test]
fn a_member_checks_the_grant_of_a_childs_user() -> Told {
    let mut pool = PoolStory::sure()?;
    let (child, work) = pool.forge(GUEST, "quick")?;
    assert!(pool.runs(child, &work)?);
    pool.world().command(FIRST, sealrun_worker::Command::Revoke { name: "guest".into() });
    let (child, work) = pool.forge(GUEST, "quick")?;
    assert!(!pool.runs(child, &work)?);
    Ok(())
}

#[test]
fn a_member_spends_no_reagent_for_a_pool() -> Told {
    let mut pool = PoolStory::sure()?;
    let (child, work) = pool.forge(0, "reagent")?;
    assert!(!pool.runs(child, &work)?);
    Ok(())
}

#[test]
fn a_former_member_takes_no_child() -> Told {
    let mut pool = PoolStory::sure()?;
    pool.set_members([HOST].into_iter());
    pool.spread_edits()?;
    let (child, work) = pool.forge(0, "quick")?;
    assert!(!pool.runs(child, &work)?);
    Ok(())
}

impl PoolStory {
    /// For a request that this client's user has signed, and the pool has never seen.
    fn forge(&mut self, client: usize, task: &str) -> Told<(Child, Work)> {
        let pool = self.world().worker.address();
        self.forge_for(pool, client, task)
    }

    pub(super) fn forge_for(
        &mut self,
        pool: Address,
        client: usize,
        task: &str,
    ) -> Told<(Child, Work)> {
        self.idle(1)?;
        let world = self.world();
        let (user, model) = (world.clients[client].user.clone(), &world.clients[0].requests[0]);
        let request = Request {
            user: user.address(),
            worker: pool,
            nonce: world.dice.rng().bytes(),
            action: Action::Run(task.into()),
            key: Some(world.dice.u64().to_string()),
            ..world.checker.request(Request::id(model)).expect("it was made").clone()
        };
        let parent = Parent { pool: request.worker, epoch: request.epoch };
        let request = Signed::batch(&user, Label::Request, vec![request.body()]).remove(0);
        world.checker.note_request(&request, None, world.now);
        let member = world.status(FIRST).expect("it runs");
        let child = Child {
            job: Request::id(&request),
            parent,
            member: member.address,
            epoch: member.journal.epoch,
            deadline_ms: world.clock(Who::Copy(FIRST)).wall_ms + 3_600_000,
            nonce: 0,
        };
        let tasks =
            sealrun_worker::Config::parse(&world.site(FIRST).settings).expect("valid").tasks;
        let definition = tasks.get(task).expect("it has the task").digest();
        let (user, offered_ms) = (user.proof(), world.clock(Who::Copy(FIRST)).wall_ms);
        Ok((child, Work { request, user, roster: 0, released_by: None, definition, offered_ms }))
    }

    fn runs(&mut self, child: Child, work: &Work) -> Told<bool> {
        self.world().forge_order(FIRST, Order::Run(child, work.clone().into()));
        self.idle(5).map(|()| self.has_run(child.job))
    }
}
