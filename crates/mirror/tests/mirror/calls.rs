use crate::rig::{Chain, Rig, append, ballot, small};
use sealrun_parcel::{Parcel, Part};
use sealrun_protocol::{
    Address, Envelope,
    mailbox::Message,
    mirror::{Answer, Ballot, Clear, Entry, MirrorState, Redirect, Release, ToMirror},
    route::{Delivery, LinkCommand, LinkEvent, Route},
};
use std::time::Duration;

fn filled(count: usize) -> (Rig, Chain) {
    let (mut rig, chain) = (Rig::new(small()), Chain::default().grown(1, count, 100));
    assert_eq!(
        rig.call(0, append(1, false), &chain.data(1, count)),
        Answer::Appended(chain.at(count))
    );
    (rig, chain)
}

#[test]
fn a_term_is_granted_once_even_across_a_power_loss() {
    let mut rig = Rig::new(small());
    rig.call(0, ToMirror::Vote(ballot(3)), &[]);
    rig.disk.power_loss(0);
    rig.reopen().unwrap();
    rig.call(0, ToMirror::Vote(Ballot { term: 3, candidate: 8 }), &[]);
    assert_eq!(rig.state(0).ballot, ballot(3));
    assert_eq!(
        rig.call(0, append(2, true), &Chain::default().grown(2, 1, 50).data(1, 1)),
        Answer::Stale
    );
    assert_eq!(rig.state(1), MirrorState::default());
}

#[test]
fn replies_wait_for_the_one_sync_that_covers_every_worker() {
    let (mut rig, data) = (Rig::new(small()), Chain::default().grown(1, 1, 50).data(1, 1));
    for (who, call, data) in
        [(0, append(1, false), &data[..]), (1, append(1, false), &data), (0, ToMirror::Probe, &[])]
    {
        let event = rig.callers[who].call(call, data);
        rig.mirror.handle_link(&event, rig.now).unwrap();
    }
    rig.mirror.flush(rig.now).unwrap();
    rig.mirror.handle_synced(rig.now).unwrap();
    assert_eq!(rig.mirror.poll_command(), None);
    rig.sync().unwrap();
    assert_eq!([0, 1, 0].map(|who| rig.reply(who).unwrap().0.state.last.seq), [1; 3]);
    assert_eq!(rig.mirror.stats().syncs, 1);
}

#[test]
fn a_late_repeat_cuts_nothing_and_a_conflict_replaces_the_suffix() {
    let (mut rig, chain) = filled(6);
    assert_eq!(rig.call(0, append(1, true), &chain.data(2, 3)), Answer::Appended(chain.at(3)));
    assert_eq!(rig.state(0).last, chain.at(6));
    let other = chain.cut(3).grown(2, 2, 60);
    assert_eq!(rig.call(0, append(2, false), &other.data(5, 5)), Answer::Gap);
    assert_eq!(rig.call(0, append(2, false), &other.data(2, 5)), Answer::Appended(other.at(5)));
    assert_eq!(rig.read_all(0).unwrap(), other.data(1, 5));
}

#[test]
fn a_gap_is_bridged_only_by_a_restart() {
    let (mut rig, chain) = filled(2);
    let chain = chain.grown(1, 6, 100);
    assert_eq!(rig.call(0, append(1, false), &chain.data(5, 8)), Answer::Gap);
    assert_eq!(rig.call(0, append(1, true), &chain.data(5, 8)), Answer::Appended(chain.at(8)));
    assert_eq!(rig.read_all(0).unwrap(), chain.data(5, 8));
}

#[test]
fn trimmed_entries_sent_again_do_not_shorten_the_log_but_another_history_replaces_it() {
    let (mut rig, chain) = filled(9);
    let other = chain.cut(1).grown(5, 7, 60);
    rig.call(0, ToMirror::Trim(ballot(1), other.at(8)), &[]);
    rig.call(0, ToMirror::Trim(ballot(1), chain.at(6)), &[]);
    assert_eq!(rig.call(0, append(2, true), &chain.data(1, 2)), Answer::Appended(chain.at(2)));
    assert_eq!(rig.read_all(0).unwrap(), chain.data(6, 9));
    assert_eq!(rig.call(0, append(5, true), &other.data(1, 2)), Answer::Appended(other.at(2)));
    assert_eq!(rig.read_all(0).unwrap(), other.data(1, 2));
}

#[test]
fn a_retired_mirror_does_not_know_until_a_newer_append_starts_a_log() {
    let (mut rig, chain) = filled(4);
    let held_back = rig.callers[0].call(append(1, true), &chain.data(1, 1));
    let successors = vec![rig.address(1)];
    rig.call(0, ToMirror::Retire(ballot(1), successors.clone(), 9), &[]);
    rig.mirror.handle_link(&held_back, rig.now).unwrap();
    assert_eq!(rig.reply(0).unwrap().0.answer, Answer::Gap);
    assert_eq!(rig.call(0, append(1, false), &chain.data(3, 4)), Answer::Gap);
    let retired = MirrorState {
        ballot: ballot(1),
        successors: Some(successors),
        retired_in: Some(1),
        retired_at: Some(9),
        replaced_through: Some((1, 4)),
        ..Default::default()
    };
    assert_eq!(rig.state(0), retired);
    rig.call(0, append(1, true), &chain.data(3, 4));
    assert_eq!((rig.state(0).successors, rig.state(0).last), (None, chain.at(4)));
}

#[test]
fn the_latest_redirect_is_kept_and_shown_to_clients_and_drops_nothing() {
    let (mut rig, chain) = filled(4);
    let redirect = |rig: &Rig, who: usize, seq| {
        Redirect::new(&rig.callers[who].identity, vec![Address([seq as u8; 32])], (1, seq))
    };
    for (who, seq) in [(0, 9), (1, 9), (1, 5)] {
        rig.call(who, ToMirror::Redirect(redirect(&rig, who, seq)), &[]);
    }
    rig.disk.power_loss(0);
    rig.reopen().unwrap();
    assert_eq!(
        (rig.state(0).last, rig.state(1).redirect),
        (chain.at(4), Some(redirect(&rig, 1, 9)))
    );

    let head = Envelope::Mailbox(Message::Locate(rig.address(1), 1, None)).encode();
    let delivery =
        Delivery { from: Route::control(rig.address(0)), head, data: Default::default() };
    rig.mirror.handle_link(&LinkEvent::Delivery(delivery), rig.now).unwrap();
    let Some(LinkCommand::Send(answer)) = rig.mirror.poll_command() else { panic!("no answer") };
    let Ok(Envelope::Mailbox(Message::Located(_, _, _, members, ..))) =
        Envelope::decode(&answer.to[0].1)
    else {
        panic!("another answer")
    };
    assert_eq!(members, redirect(&rig, 1, 9).members);
}

/// With only an old prefix, it would elect a restored disk that still names it as a member.
#[test]
fn a_retired_mirror_does_not_know_until_it_is_refilled_as_far_as_it_was() {
    let (mut rig, chain) = filled(4);
    let successors = vec![rig.address(1)];
    rig.call(0, ToMirror::Retire(ballot(1), successors.clone(), 9), &[]);
    rig.call(0, append(1, true), &chain.data(1, 3));
    rig.reopen().unwrap();
    assert_eq!((rig.state(0).successors, rig.state(0).last), (Some(successors), chain.at(3)));
    rig.call(0, append(1, false), &chain.data(4, 4));
    assert_eq!(rig.state(0).successors, None);
}

#[test]
fn a_data_that_is_not_a_chain_changes_nothing() {
    let (mut rig, chain) = (Rig::new(small()), Chain::default().grown(2, 3, 50));
    let skipping = [chain.data(1, 1), chain.data(3, 3)].concat();
    for (term, data) in [(2, &skipping[..]), (2, &chain.data(1, 1)[..70]), (1, &chain.data(1, 1))] {
        rig.send(0, append(term, true), data).unwrap();
    }
    assert_eq!(rig.state(0), MirrorState::default());
    assert_eq!(rig.mirror.stats().rejected, 3);
}

#[test]
fn keys_are_published_until_the_relay_shows_them() {
    let mut rig = Rig::new(small());
    let keys = rig.mirror.identity().public().clone();
    let mut publications_after = |event| {
        rig.mirror.handle_link(&event, rig.now).unwrap();
        rig.pass(Duration::from_secs(25)).unwrap();
        let commands = std::iter::from_fn(|| rig.mirror.poll_command());
        commands.filter(|command| matches!(command, LinkCommand::Publish(_))).count()
    };
    assert_eq!(publications_after(LinkEvent::Up), 3);
    assert_eq!(publications_after(LinkEvent::Keys(keys)), 0);
}

#[test]
fn a_restore_is_reported_to_each_worker_until_that_one_has_made_it_good() {
    let mut rig = Rig::new(small());
    rig.call(0, ToMirror::Vote(ballot(2)), &[]);
    rig.mirror.set_restore(Some(7));
    assert_eq!(rig.call(0, ToMirror::Level(ballot(1), 7), &[]), Answer::Stale);
    rig.call(0, ToMirror::Level(ballot(2), 6), &[]);
    assert_eq!(rig.state(0).restored, Some(7));
    rig.call(0, ToMirror::Level(ballot(2), 7), &[]);

    rig.disk.power_loss(0);
    rig.reopen().unwrap();
    rig.mirror.set_restore(Some(7));
    assert_eq!([0, 1].map(|who| rig.state(who).restored), [None, Some(7)]);
    rig.mirror.set_restore(Some(8));
    assert_eq!(rig.state(0).restored, Some(8));
}

#[test]
fn the_hosts_word_ends_the_doubt_of_reboots_but_not_of_a_known_restore() {
    let (mut rig, doubt) = (Rig::new(small()), |boot: u64, restore: u64| boot << 32 | restore);
    for who in [0, 1] {
        rig.call(who, append(1, false), &Chain::default().grown(1, 1, 40).data(1, 1));
    }
    rig.mirror.set_restore(Some(doubt(1, 7)));
    rig.call(0, ToMirror::Level(ballot(1), doubt(1, 7)), &[]);
    rig.mirror.set_restore(Some(doubt(2, 7)));
    assert_eq!(rig.mirror.vouch().unwrap(), sealrun_mirror::Vouched::ButForARestore);
    assert_eq!([0, 1].map(|who| rig.state(who).is_vouched), [Some(true), None]);

    rig.disk.power_loss(0);
    rig.reopen().unwrap();
    rig.mirror.set_restore(Some(doubt(2, 7)));
    assert_eq!([0, 1].map(|who| rig.state(who).restored), [None, Some(doubt(2, 7))]);
    rig.mirror.set_restore(Some(doubt(3, 7)));
    let state = rig.state(0);
    assert_eq!((state.restored, state.is_vouched), (Some(doubt(3, 7)), None));
}

#[test]
fn a_tombstone_of_zeros_does_not_pass_for_damage_of_the_store() {
    let release = [Release { seq: 1, index: 0, tombstone: [0; 16] }.encode()];
    for (part, releases) in [(Part::Bytes(&[5; 900]), &release[..]), (Part::Released([0; 16]), &[])]
    {
        let (mut rig, mut data) = (Rig::new(small()), Vec::new());
        let clear = Clear { digests: &[[1; 16]], releases, ..Clear::default() };
        let entry = [Entry::header_of(1, 1, Default::default(), clear, 40), vec![1; 40]].concat();
        Parcel { entry: Entry::parse(&entry).unwrap().0, parts: vec![part] }.write(&mut data);
        rig.send(0, append(1, false), &data).and_then(|()| rig.sync()).unwrap();
        rig.pass(Duration::from_secs(30)).unwrap();
        assert!(rig.reopen().is_ok());
    }
}
