//! Pins the formats. `UPDATE_VECTORS=1 cargo test -p sealrun-protocol` writes the file afresh.

use sealrun_protocol::{
    Envelope, Epoch, GrantId, Identity, Label, Rng, Secret, codec,
    job::{Action, Outcome, Reason, Request, State, Statement, Verdict},
    keys::KeyError,
    message::{ClientMessage, WorkerMessage},
    session::{DataDigest, Initiator, Responder, SessionError},
    signed::{Signed, Verifier, VerifyError},
};
use serde_json::{Value, json};
use std::sync::Arc;

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/vectors.json");

fn party(seed: u8) -> Identity {
    Identity::from_seed(Secret([seed; 32]))
}

#[test]
fn the_published_vectors_are_what_this_code_makes() {
    let made = serde_json::to_string_pretty(&make()).unwrap() + "\n";
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(PATH, &made).unwrap();
    }
    assert!(made == std::fs::read_to_string(PATH).unwrap(), "a format has changed");
}

#[test]
fn each_vector_gets_its_stated_answer() {
    let (user, worker) = (party(1), Arc::new(party(2)));
    let vectors = make();
    for case in vectors["cases"].as_array().unwrap() {
        let bytes = hex::decode(case["hex"].as_str().unwrap()).unwrap();
        let signed = || codec::decode::<Signed>(&bytes).map_err(VerifyError::from);
        let answer = match case["kind"].as_str().unwrap() {
            "request" => name(signed().and_then(|signed| {
                Request::verify(&signed, &mut Verifier::new(user.proof()), worker.address())
            })),
            "statement" => {
                name(signed().and_then(|signed| {
                    Statement::verify(&signed, &mut Verifier::new(worker.proof()))
                }))
            }
            _ => {
                let Ok(Envelope::Call(call, opening)) = Envelope::decode(&bytes) else { panic!() };
                let (mut sessions, rng) = (Responder::new(worker.clone(), 1), &mut Rng::seeded(0));
                match sessions.open::<Vec<ClientMessage>>(
                    (call, opening),
                    DataDigest::NONE,
                    rng,
                    |_| (),
                ) {
                    Ok((session, _)) if session.address() == user.address() => "ok",
                    Err(SessionError::Open(_)) => "cannot open",
                    _ => "other",
                }
            }
        };
        assert_eq!(answer, case["expect"], "{}", case["name"]);
    }
}

fn name<T>(result: Result<T, VerifyError>) -> &'static str {
    match result {
        Ok(_) => "ok",
        Err(VerifyError::Key(KeyError::BadSignature)) => "bad signature",
        Err(VerifyError::Decode(codec::DecodeError::Version(_))) => "unsupported version",
        Err(VerifyError::Decode(_)) => "malformed",
        Err(VerifyError::WrongUser) => "wrong user",
        Err(VerifyError::WrongWorker) => "wrong worker",
        Err(VerifyError::TooLarge) => "too large",
        Err(_) => "other",
    }
}

fn make() -> Value {
    let (user, worker, other, rng) = (party(1), Arc::new(party(2)), party(3), &mut Rng::seeded(1));
    let base = Request {
        user: user.address(),
        worker: worker.address(),
        epoch: Epoch([4; 16]),
        grant: GrantId([5; 16]),
        deadline_ms: 1_800_000_000_000,
        nonce: [6; 16],
        action: Action::Run("sequence".into()),
        params: [("cycles".into(), "150".into())].into(),
        key: Some("FC8812".into()),
        inputs: None,
        plain_inputs: None,
        key_status: None,
        takes_trees: None,
        cancelled_task: None,
        sheet: None,
        row: None,
        priority: None,
        replaces: None,
        readers: None,
        files: None,
        sources: None,
    };
    let sign = |by, label, body| codec::encode(&Signed::batch(by, label, vec![body])[0]);
    let request = |by, request: &Request| sign(by, Label::Request, request.body());
    let bodies = (6..9).map(|n| Request { nonce: [n; 16], ..base.clone() }.body());
    let batch = Signed::batch(&user, Label::Request, bodies.collect());
    let (good, job) = (codec::encode(&batch[0]), Request::id(&batch[0]));
    let spliced =
        |all: &[Signed]| codec::encode(&Signed { body: all[2].body.clone(), ..all[0].clone() });
    let downgraded = [&[0], &codec::encode(&base)[1..]].concat();

    let (state, note) = (State::Succeeded, String::new());
    let outcome = Outcome { exit_code: Some(0), note, ..Outcome::new(state, Some(true)) };
    let verdicts = [
        Verdict::Accepted,
        Verdict::Ended(outcome),
        Verdict::Refused(Reason::Expired, "late".into()),
    ];
    let bodies = verdicts
        .map(|verdict| codec::encode(&Statement { job, time_ms: 1_799_999_000_000, verdict }));
    let statements = Signed::batch(&worker, Label::Statement, bodies.to_vec());

    let mut session = Initiator::new(&user, worker.public(), rng).unwrap();
    let call = session.seal(&[ClientMessage::Submit(batch[0].clone())], DataDigest::NONE, rng);
    let Ok(Envelope::Call(mut sealed, opening)) = Envelope::decode(&call) else { panic!() };
    let mut sessions = Responder::new(worker.clone(), 1);
    let first = (sealed.clone(), opening.clone());
    let (accepted, _) =
        sessions.open::<Vec<ClientMessage>>(first, DataDigest::NONE, rng, |_| ()).unwrap();
    let reply =
        accepted.seal(&[WorkerMessage::Statement(statements[0].clone())], DataDigest::NONE, rng);
    sealed.counter += 1;
    let mut elsewhere = Initiator::new(&user, other.public(), rng).unwrap();

    let cases = [
        ("request", "alone", "ok", request(&user, &base)),
        ("request", "first of three", "ok", good.clone()),
        ("request", "version 1", "ok", sign(&user, Label::Request, codec::encode(&base))),
        ("request", "truncated", "malformed", good[..good.len() - 1].to_vec()),
        ("request", "trailing byte", "malformed", [&good[..], &[0]].concat()),
        ("request", "another body's path", "bad signature", spliced(&batch)),
        ("request", "another signer", "bad signature", request(&other, &base)),
        (
            "request",
            "signed as a statement",
            "bad signature",
            sign(&user, Label::Statement, codec::encode(&base)),
        ),
        ("request", "version 0", "unsupported version", sign(&user, Label::Request, downgraded)),
        (
            "request",
            "names another user",
            "wrong user",
            request(&user, &Request { user: other.address(), ..base.clone() }),
        ),
        (
            "request",
            "for another worker",
            "wrong worker",
            request(&user, &Request { worker: other.address(), ..base.clone() }),
        ),
        (
            "request",
            "257-byte key",
            "too large",
            request(&user, &Request { key: Some("k".repeat(257)), ..base.clone() }),
        ),
        ("statement", "receipt", "ok", codec::encode(&statements[0])),
        ("statement", "outcome", "ok", codec::encode(&statements[1])),
        ("statement", "refusal", "ok", codec::encode(&statements[2])),
        ("statement", "another body's path", "bad signature", spliced(&statements)),
        (
            "statement",
            "another signer",
            "bad signature",
            sign(&other, Label::Statement, bodies[1].clone()),
        ),
        ("call", "submits the first of three", "ok", call.to_vec()),
        (
            "call",
            "altered counter",
            "cannot open",
            Envelope::Call(sealed, opening).encode().to_vec(),
        ),
        (
            "call",
            "for another worker",
            "cannot open",
            elsewhere.seal(&[ClientMessage::Tasks], DataDigest::NONE, rng).to_vec(),
        ),
    ];
    let describe = |seed: u8| {
        let party = party(seed);
        json!({
            "seed": hex::encode([seed; 32]),
            "signing_key": hex::encode(party.public().signing),
            "sealing_key": hex::encode(&party.public().sealing),
            "address": party.address(),
        })
    };
    json!({
        "user": describe(1),
        "worker": describe(2),
        "job_id": job,
        "content": base.content(),
        "outcome_digest": statements[1].digest(),
        "reply_with_the_receipt": hex::encode(reply),
        "cases": cases.map(|(kind, name, expect, bytes)| json!({ "kind": kind, "name": name, "expect": expect, "hex": hex::encode(bytes) })),
    })
}
