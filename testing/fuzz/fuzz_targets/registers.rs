//! Whatever a peer's pages and anybody's queries hold, a mirror keeps serving, and its store opens
//! again. The host's rules add up to the same in any order.
#![no_main]

use arbitrary::Arbitrary;
use sealrun_mirror::{Mirror, Settings};
use sealrun_protocol::{
    Envelope, Hash, Identity, KeyName, Label, Now, Rng, Secret, Signature, codec,
    fleet::{Cursor, Exchange, Put, Query, Replica, Succession, Value},
    old_claims::{self, Batch, Claim},
    route::{Delivery, LinkCommand, LinkEvent, MirrorInfo, Route},
};
use sealrun_relay::policy::{Entry, Institute, Policy, Quota, Rule};
use sealrun_storage::fake::FakeDisk;
use std::sync::{Arc, LazyLock};

static PEER: LazyLock<Identity> = LazyLock::new(|| Identity::from_seed(Secret([1; 32])));
/// Genuine writes: more bulletins than a mirror keeps side by side, and rival successions.
static WRITES: LazyLock<Vec<Query>> = LazyLock::new(|| {
    let admin = Arc::new(Identity::from_seed(Secret([2; 32])));
    let mut replica = Replica::found("f".into(), "a".into(), admin, Rng::seeded(0));
    replica.handle_link(&list(&[&PEER]), Now::default());
    let write = |number: u8| {
        let edit = replica.edit(Now::default()).unwrap();
        let successor = Identity::from_seed(Secret([number; 32]));
        replica.publish(edit, Now::default());
        let Some(LinkCommand::Send(datagram)) = replica.poll_command() else { unreachable!() };
        let query = codec::decode(&datagram.data).unwrap();
        let put = Some(Put::Succession(Succession::new(&PEER, &successor)));
        if number < 12 { query } else { Query { put, ..query } }
    };
    (0..16).map(write).collect()
});

/// Bytes to overwrite, and where.
type Damage = Vec<(u16, u8)>;

#[derive(Arbitrary, Debug)]
enum Step {
    /// Some of the writes with their times, then whether it is the last page and has a vote.
    Page(Vec<(u8, u64)>, Damage, bool, bool),
    Query(u8, Damage),
    Poll([u64; 3], Damage),
    /// A page with an earlier release's claims: a stamp and names.
    Claims(u8, Vec<u8>, Damage),
    ClaimsQuery(old_claims::Cursor, Damage),
    Restart,
}

libfuzzer_sys::fuzz_target!(|input: (Vec<Step>, Vec<([u8; 4], Damage)>)| {
    drive_a_mirror(input.0);
    merge_rules(input.1);
});

fn drive_a_mirror(steps: Vec<Step>) {
    let (disk, mut now, mut nonce) = (FakeDisk::new(), Now::default(), 0);
    let settings = Settings { min_free_bytes: 0, preallocate_bytes: 0, ..Settings::default() };
    let open = |now| Mirror::open(disk.clone(), settings.clone(), Rng::seeded(1), now).unwrap();
    let (mut mirror, write) = (open(now), |at: u8| &WRITES[usize::from(at) % WRITES.len()]);
    let deliver = |head: Vec<u8>, data: Vec<u8>| {
        let from = Route::control(PEER.address());
        LinkEvent::Delivery(Delivery { from, head: head.into(), data: data.into() })
    };
    for step in [Step::Restart].into_iter().chain(steps).chain([Step::Restart]) {
        let event = match step {
            Step::Page(values, damage, is_last, has_vote) => {
                let value = |(at, time_ms)| match write(at).put.clone().unwrap() {
                    Put::Bulletin(bulletin) => Value::Bulletin(bulletin),
                    Put::Succession(succession) => Value::Succession(time_ms, succession),
                };
                let page = Exchange::Page {
                    nonce,
                    cursor: Cursor::default(),
                    is_last,
                    has_vote,
                    saw_it_join: None,
                };
                let data = page_of(values.into_iter().map(value).collect());
                deliver(Envelope::Registers(page).encode().into(), damaged(data, &damage))
            }
            Step::Query(at, damage) => {
                let head = Envelope::FleetQuery(1).encode();
                deliver(head.into(), damaged(codec::encode(write(at)), &damage))
            }
            Step::Claims(stamp, names, damage) => {
                let claim = Claim { stamp: stamp.into(), step: old_claims::Step::Take };
                let names = names.into_iter().map(|name| KeyName([name; 16])).collect();
                let mut batch =
                    Batch { claim, names, signer: PEER.proof(), signature: Signature([0; 64]) };
                batch.signature = PEER.sign(Label::Claims, &batch.digest().0);
                let page = Exchange::Page {
                    nonce,
                    cursor: Cursor::default(),
                    is_last: true,
                    has_vote: true,
                    saw_it_join: None,
                };
                let data = page_of(vec![Value::Claims(batch)]);
                deliver(Envelope::Registers(page).encode().into(), damaged(data, &damage))
            }
            Step::ClaimsQuery(from, damage) => {
                let query = old_claims::Query { workers: vec![PEER.address()], from };
                let head = Envelope::OldClaimsQuery(1).encode();
                deliver(head.into(), damaged(codec::encode(&query), &damage))
            }
            Step::Poll([run, next, batches], damage) => {
                let cursor = Cursor { run, next, batches };
                let poll =
                    Envelope::Registers(Exchange::Poll { mirror: PEER.address(), nonce, cursor });
                deliver(damaged(poll.encode().into(), &damage), Vec::new())
            }
            Step::Restart => {
                disk.power_loss(nonce);
                mirror = open(now);
                list(&[mirror.identity(), &PEER])
            }
        };
        now.tick += std::time::Duration::from_millis(200);
        mirror.handle_link(&event, now).and_then(|()| mirror.flush(now)).unwrap();
        disk.finish_syncs();
        mirror.handle_synced(now).and_then(|()| mirror.flush(now)).unwrap();
        while let Some(command) = mirror.poll_command() {
            if let LinkCommand::Send(datagram) = command
                && let Ok(Envelope::Registers(Exchange::Poll { nonce: open, .. })) =
                    Envelope::decode(&datagram.to[0].1)
            {
                nonce = open;
            }
        }
    }
}

fn merge_rules(rules: Vec<([u8; 4], Damage)>) {
    let entry = |([kind, stamp, name, value], damage): ([u8; 4], Damage)| {
        let (name, token) = ((name % 2).to_string(), Hash([value % 8; 32]));
        let rule = match kind % 4 {
            0 => Rule::Institute(Institute { name, tokens: vec![token], ..Institute::default() }),
            1 => Rule::Token(name, token),
            2 => Rule::End { institute: name, expires_ms: (value % 4).into() },
            _ => Rule::Quota(name, Quota::Rate, Some(value.into())),
        };
        let bytes = damaged(codec::encode(&Entry { stamp: stamp.into(), rule }), &damage);
        codec::decode::<Entry>(&bytes).ok()
    };
    let entries = Vec::from_iter(rules.into_iter().filter_map(entry));
    let (mut forwards, mut backwards) = (Policy::default(), Policy::default());
    forwards.merge(entries.clone());
    entries.into_iter().rev().for_each(|entry| drop(backwards.merge([entry])));
    assert_eq!(forwards, backwards);
}

/// With no redirects, and no left items that rely on a disk.
fn page_of(values: Vec<Value>) -> Vec<u8> {
    codec::encode(&(values, Vec::<u64>::new()))
}

fn damaged(mut bytes: Vec<u8>, damage: &Damage) -> Vec<u8> {
    let len = bytes.len();
    damage.iter().for_each(|&(at, byte)| bytes[usize::from(at) % len] = byte);
    bytes
}

fn list(mirrors: &[&Identity]) -> LinkEvent {
    let info = |mirror: &&Identity| MirrorInfo {
        node: mirror.address().to_string(),
        keys: Some(mirror.public().clone()),
        up: true,
        draining: false,
        id: None,
        ..MirrorInfo::default()
    };
    LinkEvent::Mirrors(mirrors.iter().map(info).collect())
}
