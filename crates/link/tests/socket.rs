//! Our WebSocket buffering against tungstenite's, and against bad input.

use bytes::Bytes;
use futures_util::{FutureExt, SinkExt, StreamExt};
use proptest::prelude::*;
use sealrun_link::socket::{Role, Socket};
use sealrun_protocol::{Rng, limits::MAX_MESSAGE_BYTES};
use std::{future::poll_fn, io};
use tokio_tungstenite::WebSocketStream;
use tungstenite::{
    Message,
    protocol::frame::{
        Frame,
        coding::{Data, OpCode},
    },
};

type Theirs = WebSocketStream<tokio::io::DuplexStream>;

/// At most `step` bytes cross at a time.
async fn pair(role: Role, step: usize) -> (Socket, Theirs) {
    let (near, far) = tokio::io::duplex(step);
    let other = if role == Role::Client { Role::Server } else { Role::Client };
    (Socket::new(Box::new(near), &[], role), Theirs::from_raw_socket(far, other, None).await)
}

async fn recv(socket: &mut Socket) -> io::Result<Bytes> {
    poll_fn(|cx| socket.poll_recv(cx)).await
}

fn fragment(kind: Data, bytes: impl Into<Bytes>, last: bool) -> Message {
    Message::Frame(Frame::message(bytes, OpCode::Data(kind), last))
}

fn read_all(bytes: &[u8], role: Role) -> (Vec<Bytes>, io::Error) {
    let mut socket = Socket::new(Box::new(tokio::io::empty()), bytes, role);
    let mut messages = Vec::new();
    loop {
        match recv(&mut socket).now_or_never().unwrap() {
            Ok(message) => messages.push(message),
            Err(error) => return (messages, error),
        }
    }
}

#[tokio::test]
async fn every_length_encoding_crosses_both_ways_however_reads_are_cut() {
    let sizes = [0, 1, 3, 125, 126, 127, 9000, 65_535, 65_536, MAX_MESSAGE_BYTES];
    for (role, step) in
        [1, 7, 5000, 1 << 20].into_iter().flat_map(|s| [(Role::Client, s), (Role::Server, s)])
    {
        let (mut ours, mut theirs) = pair(role, step).await;
        for size in sizes.into_iter().filter(|&size| step > 1 || size < 10_000) {
            let mut body = vec![0; size];
            Rng::seeded(size as u64).fill(&mut body);
            let (sent, got) = tokio::join!(theirs.send(body.clone().into()), recv(&mut ours));
            assert!(sent.is_ok() && got.unwrap() == body, "{size} bytes in");
            for hint in [0, 1000, 100_000] {
                ours.queue(hint, |out| out.extend_from_slice(&body));
                let (sent, got) = tokio::join!(poll_fn(|cx| ours.poll_flush(cx)), theirs.next());
                assert!(
                    sent.is_ok() && got.unwrap().unwrap().into_data() == body,
                    "{size} bytes out"
                );
            }
        }
    }
}

#[tokio::test]
async fn fragments_are_joined_pings_answered_text_ignored_and_a_close_returned() {
    let (mut ours, mut theirs) = pair(Role::Server, 4096).await;
    for message in [
        Message::text("ignored"),
        fragment(Data::Binary, "one ", false),
        Message::Ping("there?".into()),
        fragment(Data::Continue, "message", true),
        Message::Close(None),
    ] {
        theirs.send(message).await.unwrap();
    }
    assert_eq!(recv(&mut ours).await.unwrap(), "one message");
    assert_eq!(recv(&mut ours).await.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    assert_eq!(theirs.next().await.unwrap().unwrap(), Message::Pong("there?".into()));
    assert_eq!(theirs.next().await.unwrap().unwrap(), Message::Close(None));
}

#[tokio::test]
async fn fragments_cannot_add_up_to_more_than_the_limit() {
    let (mut ours, mut theirs) = pair(Role::Server, 1 << 20).await;
    theirs.send(fragment(Data::Binary, vec![0; MAX_MESSAGE_BYTES], false)).await.unwrap();
    theirs.send(fragment(Data::Continue, "x", true)).await.unwrap();
    assert!(recv(&mut ours).await.unwrap_err().to_string().contains("size limit"));
}

#[tokio::test]
async fn a_lowered_limit_skips_large_messages_and_keeps_the_connection() {
    let (mut ours, mut theirs) = pair(Role::Server, 1 << 20).await;
    ours.keep_at_most(200);
    for size in [100_000, 201, 200] {
        theirs.send(vec![0; size].into()).await.unwrap();
    }
    assert_eq!(recv(&mut ours).await.unwrap().len(), 200);
}

#[test]
fn a_message_that_is_skipped_at_any_point_frees_its_memory_and_spares_the_next() {
    let whole = [0x82, 3, 1, 2, 3].as_slice();
    let in_fragments = [0x02, 2, 1, 2, 0x89, 2, 0, 0, 0x00, 2, 3, 4, 0x80, 2, 5, 6].as_slice();
    for message in [whole, in_fragments] {
        for (first, rest) in (2..message.len()).map(|at| message.split_at(at)) {
            let rest = io::Cursor::new([rest, &[0x82, 2, b'o', b'k']].concat());
            let mut socket = Socket::new(Box::new(rest), first, Role::Client);
            assert!(socket.unfinished().held_bytes > 0);
            socket.skip_unfinished();
            assert_eq!(socket.unfinished().held_bytes, 0);
            assert_eq!(recv(&mut socket).now_or_never().unwrap().unwrap(), "ok", "{first:?}");
        }
    }
}

#[tokio::test]
async fn a_lowered_limit_also_bounds_the_answers_to_pings() {
    let (mut ours, mut theirs) = pair(Role::Server, 1 << 20).await;
    ours.keep_at_most(1000);
    for _ in 0..100 {
        theirs.send(Message::Ping(vec![0; 98].into())).await.unwrap();
    }
    theirs.send(Message::Close(None)).await.unwrap();
    recv(&mut ours).await.unwrap_err();
    let mut pongs = 0;
    while theirs.next().await.unwrap().unwrap().is_pong() {
        pongs += 1;
    }
    assert_eq!(pongs, 10);
}

#[test]
fn a_frame_that_breaks_the_rules_ends_the_connection_after_the_good_ones() {
    for (bad, words) in [
        (&[0x82, 127, 255, 255, 255, 255, 255, 255, 255, 255][..], "size limit"),
        (&[0x89, 126, 0, 126], "size limit"),
        (&[0x82, 0x80, 0, 0, 0, 0], "masking"),
        (&[0xc2, 0], "extension"),
        (&[0x80, 0], "out of place"),
        (&[0x02, 0, 0x82, 0], "out of place"),
        (&[0x09, 0], "out of place"),
        (&[0x83, 0], "malformed"),
    ] {
        let (messages, error) =
            read_all(&[&[0x82, 2, b'o', b'k'], bad, &[0x82, 0]].concat(), Role::Client);
        assert!(messages == ["ok"] && error.to_string().contains(words), "{bad:?}: {error}");
    }
    assert!(read_all(&[0x82, 0], Role::Server).1.to_string().contains("masking"));
}

proptest! {
    #[test]
    fn no_bytes_cause_a_panic_or_yield_more_than_they_hold(
        bytes in prop::collection::vec(prop_oneof![any::<u8>(), 0..4u8, 0x80..0x84u8], 0..64),
    ) {
        for role in [Role::Client, Role::Server] {
            prop_assert!(read_all(&bytes, role).0.concat().len() <= bytes.len());
        }
    }
}
