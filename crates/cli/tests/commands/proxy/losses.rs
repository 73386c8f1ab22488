//! A proxy that loses one message.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;

use sealrun_link::frame::Frame;
use tungstenite::protocol::frame::FrameSocket;

use crate::harness::{Scratch, eventually, free_address};

#[test]
fn doctor_passes_although_its_first_question_is_lost() {
    let (scratch, listen) = (Scratch::new(), free_address());
    let _relay = scratch.spawn(&format!("relay --listen {listen} --dir relay"));
    eventually("the relay listens", || TcpStream::connect(listen).is_ok());
    let front = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("ws://{}", front.local_addr().unwrap());
    thread::spawn(move || {
        for party in front.incoming().flatten() {
            thread::spawn(move || lose_first_question(party, TcpStream::connect(listen)?));
        }
    });
    scratch.run(&format!("init --relay {url}")).exits(0);
    scratch.run("doctor").exits(0).prints("mirrors are up");
}

fn lose_first_question(mut party: TcpStream, mut node: TcpStream) -> anyhow::Result<()> {
    let (mut from, mut to) = (node.try_clone()?, party.try_clone()?);
    thread::spawn(move || io::copy(&mut from, &mut to));
    let (mut head, mut byte) = (Vec::new(), [0]);
    while !head.ends_with(b"\r\n\r\n") {
        party.read_exact(&mut byte)?;
        head.extend(byte);
    }
    node.write_all(&head)?;
    let (mut party, mut to_lose) = (FrameSocket::new(party), Some(Frame::ListMirrors.encode()));
    while let Some(frame) = party.read(None)? {
        let mut sent = Vec::new();
        frame.header().format(frame.payload().len() as u64, &mut sent)?;
        let mask = frame.header().mask.unwrap_or_default();
        let plain = frame.payload().iter().zip(mask.iter().cycle()).map(|(byte, mask)| byte ^ mask);
        if to_lose.take_if(|question| plain.eq(question.iter().copied())).is_none() {
            node.write_all(&[&sent, frame.payload()].concat())?;
        }
    }
    Ok(())
}
