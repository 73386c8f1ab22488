//! What this release makes of what a later one may write.

use minicbor::{Encode, bytes::ByteVec};
use sealrun_protocol::{
    Address, Envelope, Hash, Identity, JobId, Label, Reader, Secret, codec,
    compat::{List, Unread, is_understood},
    fleet::{Fact, Roster},
    job::{Reason, Request, Statement, Verdict},
    left::{self, Letter, Wish},
    message::{ClientMessage, Wait, WorkerMessage},
    mirror::{MirrorCall, ToMirror},
    policy::{self, Policy},
    source::Source,
};
use std::collections::BTreeMap;

const JOB: JobId = JobId([1; 32]);
const WORKER: Address = Address([2; 32]);
const NULL: Option<u8> = None;

fn read<T: for<'b> minicbor::Decode<'b, ()>>(sent: impl Encode<()>) -> T {
    codec::decode(&codec::encode(&sent)).unwrap()
}

fn understands<T: for<'b> minicbor::Decode<'b, ()> + Encode<()>>(sent: impl Encode<()>) -> bool {
    is_understood(&minicbor::to_vec(&sent).unwrap(), &read::<T>(sent))
}

#[test]
fn an_unknown_field_or_variant_is_found_at_any_depth() {
    let files = &BTreeMap::from([("reads", "out/reads")]);
    assert!(understands::<Vec<Source>>([(WORKER, JOB, files)]));
    assert!(understands::<Vec<Source>>([(WORKER, JOB, files, NULL, NULL, NULL, NULL, NULL)]));
    assert!(!understands::<Vec<Source>>([(WORKER, JOB, files, NULL, NULL, NULL, NULL, false)]));
    let by_name = BTreeMap::from([("a", (WORKER, JOB, files, NULL, NULL, NULL, 0))]);
    assert!(!understands::<BTreeMap<String, Source>>(by_name));
    assert!(!understands::<Reader>((0, "ada", "until May")));
    assert!(!understands::<policy::Question>((WORKER, [1, 2], WORKER, (1, 1), (29, "claim"))));
}

#[test]
fn other_encodings_of_one_value_are_understood_but_not_a_key_with_two_values() {
    type Pair = (u8, BTreeMap<u8, u8>);
    let check = |cbor: &[u8]| is_understood(cbor, &minicbor::decode::<Pair>(cbor).unwrap());
    assert!(check(&[0x98, 2, 0x19, 0, 7, 0xbf, 2, 0, 1, 0, 0xff]));
    assert!(!check(&[0x82, 7, 0xa2, 1, 0, 1, 1]));
}

#[test]
fn an_unknown_message_or_an_order_with_a_condition_is_set_aside_alone() {
    let (unknown, cancel_if) = ((99, "new"), (5, JOB, "unless it has started"));
    let List::<ClientMessage>(messages) = read((unknown, (0, 7, "a hint"), cancel_if, (5, JOB)));
    let set_aside = |cbor: Vec<u8>| ClientMessage::Unknown(Unread::of(&cbor));
    let [unknown, cancel_if] =
        [minicbor::to_vec(unknown), minicbor::to_vec(cancel_if)].map(|it| set_aside(it.unwrap()));
    assert_eq!(
        messages,
        [unknown, ClientMessage::Card(7), cancel_if, ClientMessage::CancelId(JOB)]
    );

    let List::<WorkerMessage>(replies) = read(((99, "new"), (3, JOB, 29), (5, JOB, "a hint")));
    assert_eq!(replies, [WorkerMessage::NotNow(JOB, Wait::Other), WorkerMessage::Missing(JOB)]);
    assert_eq!(read::<MirrorCall>((7, (99, "new"))), MirrorCall(7, ToMirror::Unknown));
    let letter: Letter = read((WORKER, Secret([3; 32]), ((99, 1), (3, JOB, "if"), (0, JOB, 5))));
    assert_eq!(letter.wishes, [Wish::Announce(JOB, 5)]);
}

#[test]
fn an_unknown_envelope_is_answered_and_its_answer_is_not() {
    for head in [codec::encode(&(999, "new")), codec::encode(&(5, (99, "new")))] {
        let answer = Envelope::answer_if_unknown(&head).unwrap();
        assert_eq!(answer, Envelope::Unsupported(Unread::of(&head)));
        assert_eq!(Envelope::answer_if_unknown(&answer.encode()), None);
    }
    assert_eq!(Envelope::answer_if_unknown(&Envelope::Leave.encode()), None);
}

#[test]
fn a_verdict_that_cannot_be_read_in_full_says_that_the_job_may_have_run() {
    fn verdict(sent: impl Encode<()>) -> Verdict {
        read::<Statement>((JOB, 1, sent)).verdict
    }
    let inline = (0, &ByteVec::from(vec![1]));
    assert!(matches!(verdict((1, (0, true, 0, "", inline), "a hint")), Verdict::Ended(_)));
    for unread in [
        verdict((29, "moved")),
        verdict((1, (29, true, 0, ""))),
        verdict((1, (0, true, 0, "", (29, "segments")))),
        verdict((1, (0, true, 0, "", (inline.0, inline.1, "compressed")))),
        verdict((1, (1, true, 0, "", inline, NULL, NULL, NULL, 29))),
    ] {
        assert!(matches!(unread, Verdict::Unknown(_)), "{unread:?}");
    }
    assert_eq!(verdict((2, 29, "why")), Verdict::Refused(Reason::Other, "why".into()));
}

#[test]
fn an_unknown_variant_in_an_optional_field_leaves_the_other_fields_in_place() {
    let nonce = ByteVec::from(vec![0; 16]);
    let params = BTreeMap::<u8, u8>::new();
    let sent = (
        WORKER, WORKER, &nonce, &nonce, 1, &nonce, "task", params, NULL, NULL, NULL, NULL, NULL,
        NULL, 29,
    );
    assert!(!is_understood(&minicbor::to_vec(&sent).unwrap(), &read::<Request>(&sent)));

    let outcome = (1, true, 0, "", NULL, NULL, 29, NULL, NULL, 7);
    let verdict = read::<Statement>((JOB, 1, (1, outcome))).verdict;
    assert!(matches!(&verdict, Verdict::Ended(it) if it.limit == Some(7)), "{verdict:?}");
    let summary = (0, true, 0, Hash::of(b""), 29, true);
    let verdict = read::<Statement>((JOB, 1, (6, summary))).verdict;
    assert!(matches!(verdict, Verdict::Expired(it) if it.lost == Some(true)), "{verdict:?}");
}

#[test]
fn a_policy_with_an_unknown_rule_admits_nobody() {
    let mut readers = policy::Readers::default();
    readers.insert(WORKER, WORKER);
    let none = [0_u8; 0];
    let rules = |rule: Option<&str>| {
        let rules = (&readers, none, (0, 0), none, NULL, NULL, NULL, NULL, NULL, NULL, NULL, rule);
        read::<Policy>(((1, 2), none, rules)).rules
    };
    assert!(rules(None).readers.clearance(WORKER).is_some() && !rules(None).are_unknown);
    let closed = rules(Some("on weekdays"));
    assert!(closed.readers.clearance(WORKER).is_none() && closed.are_unknown);
}

#[test]
fn signatures_of_unknown_fields_fit_and_are_passed_on() {
    let signer = Identity::from_seed(Secret([1; 32]));
    let word = (WORKER, Hash::default(), [0], (1, 2), [[WORKER]], NULL, NULL, NULL, "a hint");
    let signature = signer.sign(Label::Left, &codec::encode(&word));
    assert!(read::<left::SignedWord>((word, signer.public(), signature)).is_genuine());

    let (cover, sealed) = ((WORKER, 1, [0_u8; 0], false, NULL, NULL, NULL, "a hint"), vec![1]);
    let parts: [&[u8]; 3] = [&signer.address().0, &Hash::of(&codec::encode(&cover)).0, &sealed];
    let id = Hash::labelled("sealrun/1/item", &parts);
    let sent = (cover, signer.proof(), ByteVec::from(sealed), signer.sign(Label::Leave, &id.0));
    let stored: left::Item = read(read::<left::Item>(sent));
    assert!(stored.is_genuine() && stored.id() == id);
}

#[test]
fn unknown_facts_are_kept_as_bytes_and_grant_nothing() {
    let grant = ("ada", NULL, ["align"], NULL, NULL, NULL, NULL);
    let (novel, limited) =
        ((29, "new"), (5, ("ada", NULL, ["align"], NULL, NULL, NULL, "at night")));
    for cbor in [minicbor::to_vec(novel).unwrap(), minicbor::to_vec(limited).unwrap()] {
        let roster: Roster = minicbor::decode(&[&[0xa1, 7], &cbor[..]].concat()).unwrap();
        assert_eq!(read::<Roster>(&roster).get(7), Some(&Fact::Unknown(cbor)));
        assert_eq!(roster.grants().count(), 0);
    }
    // As a release that did not know grants would have kept one.
    let kept = Fact::Unknown(minicbor::to_vec((5, grant)).unwrap());
    assert!(matches!(read::<Roster>(BTreeMap::from([(7, kept)])).get(7), Some(Fact::Grant(_))));
}
