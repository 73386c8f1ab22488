//! Tells a worker that [a reagent leaves it](sealrun_protocol::key_move), or has come back.

use super::{Client, cancels::LOOKUPS_AT_ONCE};
use crate::{
    Error, Result,
    core::{Core, Draft, Entry, PlanError},
};
use futures_util::{StreamExt, TryStreamExt, stream};
use sealrun_protocol::{
    Address, JobId, Now,
    job::Replaces,
    key_move::{Question, Standing},
    message::{ClientMessage, WorkerMessage},
};

impl Client {
    /// Fails unless each worker from which a draft takes a reagent answers for that key. With
    /// `is_leaving`, no replacement that has been made by now can start there afterwards. A draft with
    /// `again` needs no answer, but a worker that gives one has counted the move too.
    pub(super) async fn clear_moves(&self, drafts: &[Draft], is_leaving: bool) -> Result<()> {
        let keyed = |(index, it): (usize, &Draft)| {
            let (key, task) = (it.key.clone()?, it.action.task()?);
            Some((index, it.worker, task.to_owned(), key, it.replaces, it.again))
        };
        let has_rivals = self.state().core.book().workers().nth(1).is_some();
        let all = drafts.iter().enumerate().take_while(|_| has_rivals);
        let keyed = Vec::from_iter(all.filter_map(keyed));
        if keyed.is_empty() {
            return Ok(());
        }
        let left = self.look(move |transaction| {
            let mut jobs = Vec::new();
            for (index, next, task, key, replaces, again) in keyed {
                transaction.recall_elsewhere(&key)?;
                let left = transaction.state().core.book().left_behind(next, &task, &key, again);
                if !left.is_empty() {
                    transaction.recall_key(next, &key)?;
                    if !transaction.state().core.book().has_sent(next, &key, replaces) {
                        jobs.extend(left.into_iter().map(|old| (index, old)));
                    }
                }
            }
            Ok(jobs)
        });
        let left = left.await?;
        let clear_all = |is_leaving| {
            let clear = move |(index, old): (usize, (_, _, String))| async move {
                if !drafts[index].again {
                    return self.clear_move(old, is_leaving).await.map_err(Error::at_index(index));
                } else if is_leaving {
                    self.ask_for_standing(old.1, old.2, true).await;
                }
                Ok(())
            };
            stream::iter(left.clone()).map(clear).buffered(LOOKUPS_AT_ONCE).try_collect::<()>()
        };
        // A move that the relay delivered after this had failed would still stop a replacement.
        clear_all(false).await?;
        if is_leaving { clear_all(true).await } else { Ok(()) }
    }

    /// Lets each replacement follow its key's moves, if this home made the only one or its user says
    /// `again`. The plan then judges what became of it there.
    pub(super) async fn note_returns(&self, drafts: &mut [Draft]) -> Result<()> {
        let asking = drafts.iter_mut().filter(|it| it.replaces.is_some());
        let noted = Vec::from_iter(asking.map(|draft| self.note_return(draft)));
        stream::iter(noted).buffered(LOOKUPS_AT_ONCE).try_collect().await
    }

    async fn note_return(&self, draft: &mut Draft) -> Result<()> {
        let named = draft.replaces.and_then(Replaces::outcome).zip(draft.key.clone());
        let Some(((old, digest), key)) = named else { return Ok(()) };
        let again = draft.again;
        let known = self.look(move |transaction| match transaction.recall(old) {
            // A repeat of another machine's replacement names a job that this home may lack.
            Ok(()) | Err(Error::NoSuchJob(_)) => {
                Ok(transaction.state().core.book().moves_to_follow(old, again))
            }
            Err(error) => Err(error),
        });
        let known = known.await?;
        if known > 0
            && let Some(Standing::Unstarted(job, moves)) =
                self.ask_for_standing(draft.worker, key, false).await
            && job == old
            && (1..=known).contains(&moves)
        {
            draft.replaces = Some(Replaces::Back(old, digest, moves));
        }
        Ok(())
    }

    async fn clear_move(
        &self,
        (job, worker, key): (JobId, Address, String),
        is_leaving: bool,
    ) -> Result<()> {
        let is_settled = match self.ask_for_standing(worker, key, is_leaving).await {
            Some(Standing::Unused | Standing::Unstarted(..)) => true,
            // The plan judges a job that the home knows to have ended.
            Some(Standing::Taken(heir)) => {
                let has_ended = |it: &Entry| !it.is_open() && !it.never_started();
                self.with_jobs(vec![heir], move |it| {
                    it.core.book().job(heir).is_some_and(has_ended)
                })
                .await?
            }
            Some(Standing::Withheld) | None => false,
        };
        let worker = self.state().core.book().name_of(worker);
        is_settled.then_some(()).ok_or(Error::Plan(PlanError::MayBeReplaced { worker, job }))
    }

    /// Only the worker answers, since its mirrors cannot read what is left with them.
    pub(super) async fn ask_for_standing(
        &self,
        worker: Address,
        key: String,
        is_leaving: bool,
    ) -> Option<Standing> {
        let now = Now::system();
        if self.state().core.is_silent(worker, now) {
            return None;
        }
        let takes_replacements = || self.state().core.book().takes_replacements(worker);
        if !takes_replacements() {
            // It may have been upgraded since its card was saved.
            self.freshen(worker, &[]).await.ok().filter(|is_fresh| *is_fresh)?;
            if !takes_replacements() {
                return Some(Standing::Unused);
            }
        }
        let question = ClientMessage::Move(Question { number: now.wall_ms, key, is_leaving });
        let is_away = |core: &Core| core.is_absent(worker) && !core.is_searching(worker);
        tokio::select! {
            biased;
            answer = self.ask(worker, question) => match answer {
                Ok(WorkerMessage::Move(_, standing)) => Some(standing),
                _ => None,
            },
            () = self.on_link_news(|it| is_away(&it.core).then_some(())) => None,
        }
    }
}
