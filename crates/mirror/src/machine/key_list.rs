//! Tells a user which reagents' keys a worker has taken, while the worker cannot.

use super::{Mirror, access::Read};
use crate::Error;
use sealrun_protocol::{
    Envelope, Now,
    key_list::{MAX_TAGS, Word, question_id, whole_tag},
    mailbox::{ByteTag, Message, Search},
    policy::Policy,
    route::{Datagram, LinkCommand, Route},
};
use sealrun_storage::Disk;

impl<D: Disk> Mirror<D> {
    pub(super) fn handle_ask_keys(
        &mut self,
        question: Box<Search>,
        from: Route,
        now: Now,
    ) -> Result<(), Error> {
        if question.tags.len() > MAX_TAGS || !question.is_genuine() {
            return self.reject();
        }
        self.tell_keys(question, from, false, now)
    }

    /// `is_checked` says that the other members have just shown that no later set has begun. The answer
    /// awaits no sync, since a key is never taken off the list while its job may start.
    pub(super) fn tell_keys(
        &mut self,
        question: Box<Search>,
        from: Route,
        is_checked: bool,
        now: Now,
    ) -> Result<(), Error> {
        let Some((policy, _)) = self.held_policy(question.worker)? else { return Ok(()) };
        let taken = self.taken_keys(&question, &policy, now)?;
        let acceptor = self.store.acceptor(&question.worker);
        if taken.is_some() && !is_checked && acceptor.is_some_and(|it| it.tenure().sealed.is_some())
        {
            return self.handle_read(Read::Keys(question, from), now);
        }
        let word = Word {
            question: question_id(&question),
            taken,
            members: super::left::members_in(&policy),
            set: policy.set,
        };
        let answer = Envelope::Mailbox(Message::Keys(word.sign(&self.identity).into()));
        self.commands.push_back(LinkCommand::Send(Datagram::new(from, answer.encode())));
        Ok(())
    }

    /// `None` unless this mirror still has all that it has confirmed, as a member of the newest set that it knows.
    fn taken_keys(
        &mut self,
        question: &Search,
        policy: &Policy,
        now: Now,
    ) -> Result<Option<Vec<ByteTag>>, Error> {
        let (worker, reader) = (question.worker, question.reader.address());
        if !self.is_sound_member(worker, policy)?
            || self.clearance(worker, Some(&policy.rules), reader, now)?.is_none()
            || self.is_revoked(worker, &policy.rules, reader, None)?
        {
            return Ok(None);
        }
        let log = self.store.worker(&worker);
        let log = log.filter(|it| it.slip_entry(&whole_tag()).is_some() && it.has_filed_all());
        let Some((log, left)) = log.zip(self.left.keys(worker)) else { return Ok(None) };
        let is_taken = |tag: &&ByteTag| log.slip_entry(tag).is_some() || left.contains(tag);
        Ok(Some(question.tags.iter().filter(is_taken).copied().collect()))
    }
}
