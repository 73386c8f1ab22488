//! What parties say to each other. Whatever decodes must survive a round trip.
#![no_main]

use sealrun_client::FileUrl;
use sealrun_protocol::{
    Address, Envelope, Invitation, Secret, attachment, codec,
    fleet::{Query, Registers},
    job::{Request, Statement},
    left,
    mailbox::{Letter, Slip},
    message::{ClientMessage, WorkerMessage},
    mirror::{Entry, MirrorCall, MirrorReply},
    old_claims,
    policy::{Policy, SignedPolicy},
    signed::Signed,
    source,
};
use sealrun_runner::machine::Handover;
use sealrun_transfer::wire;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    macro_rules! round_trip {
        ($($kind:ty),*) => {$(if let Ok((value, _)) = codec::decode_prefix::<$kind>(bytes) {
            assert_eq!(codec::decode::<$kind>(&codec::encode(&value)), Ok(value));
        })*};
    }
    round_trip!(
        Envelope,
        Vec<ClientMessage>,
        Vec<WorkerMessage>,
        Signed,
        Request,
        Statement,
        MirrorCall,
        MirrorReply,
        Letter,
        Vec<Slip>,
        Policy,
        SignedPolicy,
        Query,
        Registers,
        old_claims::Batch,
        Vec<left::Item>,
        left::Letter,
        left::SignedWord,
        source::Source,
        source::Loan,
        wire::Message,
        wire::Order,
        wire::Report,
        Handover
    );
    let _ = codec::decode::<old_claims::Query>(bytes);
    assert!(!codec::decode::<old_claims::Batch>(bytes).is_ok_and(|batch| batch.is_genuine()));
    let _ = codec::decode::<sealrun_protocol::compat::List<ClientMessage>>(bytes);
    let _ = Envelope::answer_if_unknown(bytes);
    assert!(!codec::decode::<left::Item>(bytes).is_ok_and(|item| item.is_genuine()));
    if let Ok((entry, rest)) = Entry::parse(bytes) {
        assert_eq!(entry.bytes.len() + rest.len(), bytes.len());
        let _ = Slip::all_in(entry.attachments());
    }
    let attachments = attachment::split(bytes.to_vec().into()).map(|(_, attachment)| attachment);
    assert!(bytes.starts_with(&Vec::from_iter(attachments).concat()));
    assert_eq!(attachment::open(&Secret([0; 32]), bytes), None);
    if let Ok(text) = str::from_utf8(bytes) {
        let _ = (text.parse::<Address>(), text.parse::<Invitation>());
        if let Some(Ok(url)) = FileUrl::parse(&format!("sealrun://{text}")) {
            assert!(url.path.split('/').all(|name| !["", ".", ".."].contains(&name)));
        }
    }
});
