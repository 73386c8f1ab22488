use bytes::Bytes;
use proptest::{collection::vec, option, prelude::*};
use sealrun_link::frame::{self, Frame, Login, MAX_RECIPIENTS, Status, Version};
use sealrun_protocol::{
    Address, Hash, Identity, KeyProof, PublicKeys, Secret, Signature,
    limits::{MAX_DATAGRAM_BYTES, MAX_MESSAGE_BYTES},
    route::{Lane, LinkCommand, MirrorInfo, Route},
};

fn bytes() -> impl Strategy<Value = Bytes> {
    vec(any::<u8>(), 0..300).prop_map(Bytes::from)
}

fn lane() -> impl Strategy<Value = Lane> {
    prop_oneof![Just(Lane::Control), Just(Lane::Bulk)]
}

fn version() -> impl Strategy<Value = Version> {
    (0..4u32).prop_map(Version)
}

fn status() -> impl Strategy<Value = Option<Status>> {
    option::of(any::<(u64, bool, u32)>().prop_map(|(node, has_peers, patience_ms)| Status {
        node,
        has_peers,
        patience_ms,
    }))
}

fn route() -> impl Strategy<Value = Route> {
    prop_oneof![
        (any::<[u8; 32]>(), lane())
            .prop_map(|(a, lane)| Route::Service { address: Address(a), lane }),
        any::<(u64, u64)>().prop_map(|(node, connection)| Route::Back { node, connection }),
    ]
}

fn keys() -> impl Strategy<Value = PublicKeys> {
    any::<([u8; 32], Vec<u8>)>().prop_map(|(signing, sealing)| PublicKeys { signing, sealing })
}

fn login() -> impl Strategy<Value = Frame> {
    let parts = (
        any::<(u64, [u8; 32], [u8; 64], Option<String>)>(),
        lane(),
        option::of(lane()),
        version(),
        option::of(vec(any::<String>(), 0..3)),
    );
    parts.prop_map(|((attempt, nonce, signature, token), lane, serve, version, other_tokens)| {
        let key = KeyProof { signing: nonce, sealing_hash: Hash::of(&nonce) };
        let signature = Signature(signature);
        Frame::Login(Box::new(Login {
            host: None,
            release: Some(frame::RELEASE),
            attempt,
            nonce,
            key,
            signature,
            lane,
            serve,
            token,
            version,
            other_tokens,
        }))
    })
}

fn any_frame() -> impl Strategy<Value = Frame> {
    let mirror = (any::<(String, bool, bool)>(), option::of(keys())).prop_map(
        |((node, up, draining), keys)| MirrorInfo {
            node,
            keys,
            up,
            draining,
            id: None,
            ..MirrorInfo::default()
        },
    );
    prop_oneof![
        (any::<[u8; 32]>(), any::<bool>(), version(), status()).prop_map(
            |(nonce, draining, version, status)| Frame::Challenge {
                nonce,
                draining,
                version,
                status
            }
        ),
        any::<u64>().prop_map(Frame::Doubt),
        any::<u64>().prop_map(Frame::TokenExpires),
        login(),
        any::<u64>().prop_map(|attempt| Frame::Welcome { attempt }),
        any::<(u64, String)>().prop_map(|(attempt, reason)| Frame::Refused { attempt, reason }),
        any::<u64>().prop_map(|id| Frame::Ping { id }),
        any::<u32>().prop_map(Frame::Backlog),
        Just(Frame::GoAhead),
        (any::<u64>(), any::<bool>(), status()).prop_map(|(id, draining, status)| Frame::Pong {
            id,
            draining,
            status
        }),
        (vec((route(), bytes()), 0..5), bytes()).prop_map(|(to, data)| Frame::Send { to, data }),
        (route(), bytes(), bytes()).prop_map(|(from, head, data)| Frame::Deliver {
            from,
            head,
            data
        }),
        any::<[u8; 32]>().prop_map(|address| Frame::Absent(Address(address))),
        keys().prop_map(Frame::Publish),
        any::<[u8; 32]>().prop_map(|address| Frame::Lookup(Address(address))),
        keys().prop_map(Frame::Keys),
        Just(Frame::ListMirrors),
        vec(mirror, 0..4).prop_map(Frame::Mirrors),
    ]
}

fn data_bytes(frame: &Frame) -> usize {
    match frame {
        Frame::Send { data, .. } | Frame::Deliver { data, .. } => data.len(),
        _ => 0,
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn every_frame_comes_back_as_it_went(frame in any_frame()) {
        prop_assert_eq!(Frame::decode(&frame.encode()), Ok(frame));
    }

    #[test]
    fn damage_or_a_cut_before_the_data_is_noticed(frame in any_frame(), at: usize, flip in 1..=255u8) {
        let mut message = frame.encode().to_vec();
        let at = at % (message.len() - data_bytes(&frame));
        prop_assert!(Frame::decode(&message[..at].to_vec().into()).is_err());
        message[at] ^= flip;
        prop_assert!(Frame::decode(&message.into()).is_err());
    }

    /// With a good checksum, as a hostile peer would send it.
    #[test]
    fn whatever_decodes_can_be_encoded_again(frame in any_frame(), edits in vec(any::<(usize, u8)>(), 1..4)) {
        let mut message = frame.encode().to_vec();
        message.truncate(message.len() - data_bytes(&frame) - 4);
        for (at, byte) in edits {
            let at = at % message.len();
            message[at] = byte;
        }
        message.extend(crc32fast::hash(&message).to_le_bytes());
        if let Ok(frame) = Frame::decode(&message.into()) {
            prop_assert_eq!(Frame::decode(&frame.encode()), Ok(frame));
        }
    }
}

#[test]
fn the_largest_datagram_fits_in_a_message_and_is_decoded_without_a_copy() {
    let head = Bytes::from(vec![1; MAX_DATAGRAM_BYTES / MAX_RECIPIENTS - 1]);
    let mut to = vec![(Route::bulk(Address([9; 32])), head); MAX_RECIPIENTS];
    let data = Bytes::from(vec![2; MAX_RECIPIENTS]);
    assert_eq!(frame::datagram_bytes(&to, &data), Some(MAX_DATAGRAM_BYTES));
    let message = Frame::Send { to: to.clone(), data: data.clone() }.encode();
    assert!(message.len() <= MAX_MESSAGE_BYTES);
    let Ok(Frame::Send { to: heads, data: rest }) = Frame::decode(&message) else { panic!() };
    assert!(
        [&heads[0].1, &rest].iter().all(|part| message.as_ptr_range().contains(&part.as_ptr()))
    );

    to.push((Route::bulk(Address([9; 32])), Bytes::new()));
    assert_eq!(frame::datagram_bytes(&to, &[]), None);
    assert!(Frame::decode(&Frame::Send { to, data }.encode()).is_err());
}

/// The handshake as the first release reads it, which every later one must allow.
#[test]
fn the_first_release_can_read_a_later_challenge_and_refusal() {
    #[derive(Debug, PartialEq, minicbor::Decode)]
    #[cbor(flat)]
    enum First {
        #[n(0)]
        Challenge(#[cbor(n(0), with = "minicbor::bytes")] [u8; 32], #[n(1)] bool),
        #[n(3)]
        Refused(#[n(0)] u64, #[n(1)] String),
    }
    let status = Some(Status { node: 1, has_peers: true, patience_ms: 0 });
    let challenge =
        Frame::Challenge { nonce: [2; 32], draining: false, version: Version(9), status };
    let refusal = Frame::Refused { attempt: 7, reason: "upgrade".into() };
    for (frame, first) in [
        (challenge, First::Challenge([2; 32], false)),
        (refusal, First::Refused(7, "upgrade".into())),
    ] {
        let message = frame.encode();
        assert_eq!((message[0], frame::unpack(&message)), (1, Ok((first, Bytes::new()))));
    }
}

#[test]
fn the_examples_in_the_manual_are_what_the_code_makes() {
    let manual: String = include_str!("../../../docs/spec/relay.md").split_whitespace().collect();
    let identity = Identity::from_seed(Secret([1; 32]));
    let (head, data) = (Bytes::from("head"), Bytes::from("cargo"));
    let (version, status) =
        (frame::VERSION, Some(Status { node: 4, has_peers: true, patience_ms: 0 }));
    let frames = [
        Frame::Challenge { nonce: [2; 32], draining: false, version, status },
        Frame::Login(
            Login {
                release: Some(frame::Release([0, 5, 0])),
                ..Login::sign(&identity, [2; 32], 7, Lane::Control, None, &[], None)
            }
            .into(),
        ),
        Frame::Welcome { attempt: 7 },
        Frame::Ping { id: 1 },
        LinkCommand::Backlog(20).into(),
        Frame::ListMirrors,
        Frame::Send { to: vec![(Route::bulk(Address([3; 32])), head.clone())], data: data.clone() },
        Frame::Deliver { from: Route::Back { node: 4, connection: 5 }, head, data },
    ];
    let examples = frames.iter().map(|frame| hex::encode(frame.encode()));
    let missing: Vec<_> = examples.filter(|example| !manual.contains(example)).collect();
    assert!(missing.is_empty(), "{missing:#?}");
}

#[test]
fn a_frame_of_a_later_release_is_told_from_a_damaged_one() {
    let mut message = Vec::new();
    frame::pack(&(29, "new", [1, 2]), b"data", &mut message);
    let frame = Frame::decode(&message.clone().into());
    assert!(matches!(frame, Ok(Frame::Unknown(unread)) if unread.bytes() == message));
    message[5] ^= 1;
    assert!(Frame::decode(&message.into()).is_err());
}
