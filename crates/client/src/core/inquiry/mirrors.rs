//! Asks a worker's mirrors about some keys, until a majority has said which are in its list.

use sealrun_protocol::{
    Address, Envelope, Hash, Identity, Rng, backoff,
    key_list::{ListKey, MAX_TAGS, SignedWord, Word, question_id},
    mailbox::{ByteTag, Message, Search},
    quorum,
    route::{Datagram, LinkCommand, Route},
};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

const PATIENCE: Duration = Duration::from_millis(500);
const LONGEST_PATIENCE: Duration = Duration::from_secs(4);
const MAX_MIRRORS: usize = 64;

pub(super) struct Poll {
    /// Each with the place of its key.
    tags: Vec<(ByteTag, u32)>,
    /// Those that no majority has answered yet.
    questions: BTreeMap<Hash, Question>,
    taken: BTreeSet<ByteTag>,
    /// Only these are believed: the home's, and any that one of them names.
    known: BTreeSet<Address>,
    /// In this try.
    asked: BTreeSet<Address>,
    tries: u32,
    pub retry_at: Duration,
}

struct Question {
    head: Envelope,
    words: BTreeMap<Address, Word>,
}

pub(super) fn tags_of(keys: &[String], list_key: ListKey) -> Vec<(ByteTag, u32)> {
    let of_key = |(place, key): (u32, &String)| {
        list_key.rival_tags(key).into_iter().map(move |tag| (tag, place))
    };
    (0..).zip(keys).flat_map(of_key).collect()
}

impl Poll {
    pub fn new(
        (user, worker): (&Identity, Address),
        tags: Vec<(ByteTag, u32)>,
        rng: &mut Rng,
    ) -> Self {
        let questions = tags.chunks(MAX_TAGS).map(|some| {
            let search = Search::new(user, worker, rng.u64(), some.iter().map(|it| it.0).collect());
            let id = question_id(&search);
            let head = Envelope::Mailbox(Message::AskKeys(search));
            (id, Question { head, words: BTreeMap::new() })
        });
        let (questions, (taken, known, asked, tries, retry_at)) =
            (questions.collect(), Default::default());
        Self { tags, questions, taken, known, asked, tries, retry_at }
    }

    /// Returns whether a try has failed, so that the members may be others by now.
    pub fn send(
        &mut self,
        mirrors: Vec<Address>,
        commands: &mut VecDeque<LinkCommand>,
        now: Duration,
    ) -> bool {
        self.add(mirrors);
        let is_due = self.retry_at <= now;
        if is_due {
            self.retry_at = now + backoff(PATIENCE, self.tries, LONGEST_PATIENCE);
            self.tries += 1;
            self.asked.clear();
        }
        for &mirror in self.known.difference(&self.asked) {
            for question in self.questions.values() {
                let datagram = Datagram::new(Route::control(mirror), question.head.encode());
                commands.push_back(LinkCommand::Send(datagram));
            }
        }
        self.asked.clone_from(&self.known);
        is_due && self.tries > 1
    }

    /// Gives the places of the keys that are listed, once that is known of all.
    pub fn handle_word(&mut self, signed: &SignedWord) -> Option<Vec<u32>> {
        let word = self.check(signed).filter(|word| word.taken.is_some())?;
        let all = self.add_word(signed)?;
        self.taken.extend(all);
        self.questions.remove(&word.question);
        let taken = self.tags.iter().filter(|(tag, _)| self.taken.contains(tag));
        self.questions.is_empty().then(|| taken.map(|(_, place)| *place).collect())
    }

    /// Whether the worker keeps a list at all. A mirror that has none cannot say which keys are taken.
    pub fn shows_list(&mut self, signed: &SignedWord) -> Option<bool> {
        match self.check(signed)?.taken {
            Some(_) => Some(true),
            None => self.add_word(signed).map(|_| false),
        }
    }

    fn check<'a>(&mut self, signed: &'a SignedWord) -> Option<&'a Word> {
        let (mirror, word) = (signed.mirror.address(), &*signed.word);
        let is_asked = self.questions.contains_key(&word.question) && self.known.contains(&mirror);
        (is_asked && signed.is_genuine()).then_some(())?;
        self.add(word.members.concat());
        Some(word)
    }

    /// Gives the tags that any member has, once a majority has answered this word's question.
    fn add_word(&mut self, SignedWord { mirror, word, .. }: &SignedWord) -> Option<Vec<ByteTag>> {
        let words = &mut self.questions.get_mut(&word.question)?.words;
        words.insert(mirror.address(), Word::clone(word));
        // Whatever was confirmed is on a majority of one set, and so on one of these.
        let word_of = |member: &Address| words.get(member).filter(|it| it.set == word.set);
        let has_majority =
            |set: &Vec<_>| set.iter().filter_map(word_of).count() >= quorum::size(set.len());
        (!word.members.is_empty() && word.members.iter().all(has_majority)).then_some(())?;
        let all = word.members.iter().flatten().filter_map(word_of);
        Some(all.flat_map(|it| it.taken.iter().flatten()).copied().collect())
    }

    fn add(&mut self, mirrors: Vec<Address>) {
        for mirror in mirrors {
            self.known.extend((self.known.len() < MAX_MIRRORS).then_some(mirror));
        }
    }
}
