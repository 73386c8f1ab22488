use crate::net::*;
use proptest::prelude::*;
use sealrun_link::frame::Frame;
use sealrun_protocol::route::{Lane, Route};
use sealrun_relay::{policy::*, quota::*, router::*};

pub fn set(net: &mut Net, node: usize, rule: Rule) {
    let (now, mut policy) = (net.now, net.router(node).policy().clone());
    policy.set(rule, 0);
    net.router(node).handle_rules(policy.entries(), now);
    net.settle();
}

pub fn institute(name: &str, tokens: &[&str], rate: Option<u64>) -> Rule {
    let tokens = tokens.iter().map(|token| token_digest(token)).collect();
    Rule::Institute(Institute { name: name.into(), tokens, rate, ..Institute::default() })
}

pub fn login(net: &mut Net, node: usize, token: Option<&str>) -> Result<End, Refusal> {
    let party = Party::new(address(1), Some(Lane::Control), Lane::Control);
    net.login(node, Party { tokens: token.into_iter().map(Into::into).collect(), ..party })
}

#[test]
fn the_first_token_closes_every_node_to_strangers_and_revoking_it_does_not_reopen_them() {
    let mut net = Net::new(3);
    let stranger = net.client(2);
    set(&mut net, 0, institute("ebi", &["good"], None));
    assert_eq!(net.state(stranger), State::Closed);
    assert_eq!(login(&mut net, 2, None), Err(Refusal::TokenMissing));
    assert_eq!(login(&mut net, 2, Some("bad")), Err(Refusal::TokenUnknown));
    let member = login(&mut net, 2, Some("good")).unwrap();
    assert_eq!(net.router(1).institute_of(address(1)), Some("ebi"));

    set(&mut net, 1, institute("ebi", &[], None));
    assert_eq!(net.state(member), State::Closed);
    assert_eq!(login(&mut net, 0, Some("good")), Err(Refusal::TokenUnknown));
    assert_eq!(login(&mut net, 0, None), Err(Refusal::TokenMissing));
}

#[test]
fn a_node_that_needs_tokens_admits_nobody_until_it_has_learned_some() {
    let mut net = Net::new(1);
    set(&mut net, 0, institute("ebi", &["good"], None));
    let settings = Settings { access: Access::Tokens, ..Settings::new(url(1), vec![url(0)]) };
    net.start(1, settings, Membership::default());
    assert_eq!(login(&mut net, 1, None), Err(Refusal::TokenMissing));
    net.run(SECOND);
    assert!(login(&mut net, 1, Some("good")).is_ok());
}

/// Adds `new` to ebi's tokens, and has the others expire in this many seconds. Returns when that is.
fn rotate(net: &mut Net, new: &str, seconds: u64) -> u64 {
    let expiry = net.now.wall_ms + 1000 * seconds;
    set(net, 0, Rule::End { institute: "ebi".into(), expires_ms: expiry });
    set(net, 0, Rule::Token("ebi".into(), token_digest(new)));
    expiry
}

fn login_with(net: &mut Net, name: u8, tokens: &[&str]) -> Result<End, Refusal> {
    let party = Party::new(address(name), Some(Lane::Control), Lane::Control);
    net.login(1, Party { tokens: tokens.iter().map(|&token| token.into()).collect(), ..party })
}

#[test]
fn an_old_token_works_at_every_node_until_the_overlap_ends_and_its_holders_are_reminded() {
    let mut net = Net::new(2);
    set(&mut net, 0, institute("ebi", &["old"], None));
    let early = login_with(&mut net, 1, &["old"]).unwrap();
    let warning = Some(Frame::TokenExpires(rotate(&mut net, "new", 30)).into());
    let late = login_with(&mut net, 2, &["old"]).unwrap();
    let current = login_with(&mut net, 3, &["old", "new"]).unwrap();
    for _ in 0..2 {
        let told = [early, late, current].map(|end| net.take(end));
        assert_eq!(told, [warning.clone(), warning.clone(), None]);
        net.run(11 * SECOND);
    }
    assert_eq!(net.router(1).expiring_logins()["ebi"], 2);

    rotate(&mut net, "newer", 600);
    net.run(7 * SECOND);
    assert_eq!(net.state(early), State::Open);
    net.run(2 * SECOND);
    let states = [early, late, current].map(|end| net.state(end));
    assert_eq!(states, [State::Closed, State::Closed, State::Open], "no token gains time");
    assert_eq!(login_with(&mut net, 1, &["old"]), Err(Refusal::TokenExpired));
}

#[test]
fn the_first_valid_token_says_who_is_charged() {
    let mut net = Net::new(2);
    set(&mut net, 0, institute("ebi", &["ebi"], None));
    set(&mut net, 0, institute("embl", &["embl"], None));
    let tokens = ["unknown", "ebi", "embl"];
    let first = login_with(&mut net, 1, &tokens).unwrap();
    assert_eq!(net.router(0).institute_of(address(1)), Some("ebi"));
    rotate(&mut net, "new", 0);
    assert_eq!(net.state(first), State::Closed);
    login_with(&mut net, 1, &tokens).unwrap();
    assert_eq!(net.router(0).institute_of(address(1)), Some("embl"));
}

#[test]
fn a_datagram_counts_once_as_sent_and_once_as_received_each_at_its_own_node() {
    let mut net = Net::new(2);
    set(&mut net, 0, institute("ebi", &["ebi"], None));
    set(&mut net, 0, institute("embl", &["embl"], None));
    let sender = login(&mut net, 0, Some("ebi")).unwrap();
    let recipient = login_with(&mut net, 2, &["embl"]).unwrap();
    net.send(sender, Route::control(address(2)), vec![0; 100_000]);
    assert_eq!(net.heads(recipient).len(), 1);
    let mut kilobytes = |node: usize, name: &str| {
        let traffic = net.router(node).usage()[name];
        [traffic.sent_bytes / 1000, traffic.received_bytes / 1000]
    };
    assert_eq!([kilobytes(0, "ebi"), kilobytes(0, "embl")], [[100, 0], [0, 0]]);
    assert_eq!([kilobytes(1, "ebi"), kilobytes(1, "embl")], [[0, 0], [0, 100]]);
}

#[test]
fn a_blocked_key_is_shut_out_everywhere_until_it_is_unblocked() {
    let mut net = Net::new(2);
    let (blocked, other) = (login(&mut net, 1, None).unwrap(), net.client(1));
    set(&mut net, 0, Rule::Key { address: address(1), blocked: true });
    assert_eq!((net.state(blocked), net.state(other)), (State::Closed, State::Open));
    assert_eq!(login(&mut net, 1, None), Err(Refusal::Blocked));
    set(&mut net, 1, Rule::Key { address: address(1), blocked: false });
    assert!(login(&mut net, 0, None).is_ok());
}

#[test]
fn an_institute_is_held_to_its_rate_over_all_its_connections_and_others_are_not() {
    let mut net = Net::new(1);
    set(&mut net, 0, institute("slow", &["slow"], Some(100_000)));
    set(&mut net, 0, institute("free", &["free"], None));
    let senders = ["slow", "slow", "slow"].map(|token| login(&mut net, 0, Some(token)).unwrap());
    let (sink, mut bytes) = (login(&mut net, 0, Some("free")).unwrap(), 0);
    for _ in 0..200 {
        for sender in senders {
            while net.state(sender) == State::Open {
                net.send(sender, Route::control(address(1)), vec![0; 10_000]);
            }
        }
        bytes += net.heads(sink).concat().len();
        net.send(sink, Route::control(address(2)), vec![0; 100_000]);
        assert_eq!(net.state(sink), State::Open);
        net.run(TICK);
    }
    assert!((2_000_000..2_150_000).contains(&bytes), "{bytes} bytes in 20 s and one burst");
}

#[test]
fn a_new_rate_ends_the_pauses_of_the_old_one() {
    let mut net = Net::new(2);
    set(&mut net, 0, institute("ebi", &["ebi"], Some(50)));
    let sender = login(&mut net, 1, Some("ebi")).unwrap();
    net.send(sender, Route::control(address(2)), vec![0; 100_000]);
    set(&mut net, 0, institute("other", &["other"], Some(1 << 20)));
    net.run(10 * SECOND);
    assert_eq!(net.state(sender), State::Paused);
    set(&mut net, 0, institute("ebi", &["ebi"], Some(50 << 20)));
    net.run(TICK);
    assert_eq!(net.state(sender), State::Open);
}

#[test]
fn transfers_pay_for_the_control_lane_too_but_never_pause_it() {
    let mut net = Net::new(1);
    set(&mut net, 0, institute("ebi", &["ebi"], Some(100_000)));
    let control = login(&mut net, 0, Some("ebi")).unwrap();
    let party = Party { tokens: vec!["ebi".into()], ..Party::new(address(3), None, Lane::Bulk) };
    let bulk = net.login(0, party).unwrap();
    for sender in [control, bulk] {
        net.send(sender, Route::control(address(2)), vec![0; 80_000]);
    }
    net.send(control, Route::control(address(2)), "a receipt");
    assert_eq!([control, bulk].map(|it| net.state(it)), [State::Open, State::Paused]);
}

fn limited(name: &str, storage: Option<u64>, workers: Option<u64>) -> Rule {
    let tokens = vec![token_digest(name)];
    Rule::Institute(Institute {
        name: name.into(),
        tokens,
        storage,
        workers,
        ..Institute::default()
    })
}

fn start_worker(net: &mut Net, node: usize, worker: u8, token: &str) {
    let party = Party::new(address(worker), Some(Lane::Control), Lane::Control);
    net.login(node, Party { tokens: vec![token.into()], ..party }).unwrap();
}

#[test]
fn storage_is_charged_to_an_institute_for_workers_at_any_node_and_for_offline_ones() {
    let mut net = Net::new(2);
    set(&mut net, 0, limited("ebi", Some(100), None));
    start_worker(&mut net, 1, 1, "ebi");
    let earlier = Accounts::from([(address(2), "ebi".into()), (address(3), "embl".into())]);
    let mut quotas = Quotas::new(earlier);
    quotas.note_login(address(1), net.router(0));
    // Nobody pays for the fourth.
    for (bytes, over) in [(59, vec![4]), (60, vec![1, 2, 4])] {
        let usage = [(1, bytes), (2, 40), (3, 999), (4, 1)].map(|(n, bytes)| (address(n), bytes));
        let found = quotas.audit(&usage, net.router(0).policy(), false);
        assert_eq!(found, over.into_iter().map(address).collect());
        assert_eq!([2, 3].map(|worker| quotas.room(address(worker))), [60 - bytes, u64::MAX]);
    }
}

#[test]
fn many_workers_cannot_outrun_a_quota_between_two_audits() {
    let (mut net, mut quotas) = (Net::new(1), Quotas::default());
    set(&mut net, 0, limited("ebi", Some(100), None));
    let admitted = [1, 2, 3, 4].map(|worker| {
        start_worker(&mut net, 0, worker, "ebi");
        quotas.admit(address(worker), 60, net.router(0))
    });
    assert_eq!(admitted, [true, true, false, false]);
}

#[test]
fn places_come_back_only_with_an_emptied_mirror() {
    let (mut net, mut quotas) = (Net::new(1), Quotas::default());
    set(&mut net, 0, limited("ebi", None, Some(1)));
    set(&mut net, 0, limited("embl", None, Some(1)));
    let mut admit = |quotas: &mut Quotas, worker, token| {
        start_worker(&mut net, 0, worker, token);
        quotas.admit(address(worker), 0, net.router(0))
    };
    assert!(admit(&mut quotas, 1, "ebi") && admit(&mut quotas, 2, "embl"));
    // A worker cannot be passed to an institute that is full, to free its place.
    assert!(admit(&mut quotas, 1, "embl") && !admit(&mut quotas, 3, "ebi"));
    quotas.keep_only([address(2)]);
    assert!(admit(&mut quotas, 3, "ebi") && !admit(&mut quotas, 4, "embl"));
}

proptest! {
    #[test]
    fn rules_agree_in_whatever_order_they_arrive(rules in prop::collection::vec((0..4u64, 0..3u8, any::<bool>()), 0..20)) {
        let entries = rules.into_iter().map(|(stamp, name, blocked)| {
            Entry { stamp, rule: Rule::Key { address: address(name), blocked } }
        });
        let (mut forwards, mut backwards) = (Policy::default(), Policy::default());
        forwards.merge(entries.clone());
        backwards.merge(entries.rev());
        prop_assert!(forwards.merge(backwards.entries()).is_empty());
        prop_assert_eq!(forwards, backwards);
    }
}

fn tokens(policy: &Policy) -> Vec<sealrun_protocol::Hash> {
    policy.institute("ebi").unwrap().tokens.clone()
}

#[test]
fn no_edit_on_a_node_that_was_away_brings_a_revoked_token_back() {
    let [old, unseen, new] = ["old", "unseen", "new"].map(token_digest);
    // The first is how 0.2.0 stored a token.
    for first in [institute("ebi", &["old"], None), Rule::Token("ebi".into(), old)] {
        let mut here = Policy::default();
        here.set(first, 10);
        let mut away = here.clone();
        away.set(Rule::Token("ebi".into(), unseen), 20);
        here.set(Rule::End { institute: "ebi".into(), expires_ms: 0 }, 30);
        away.set(Rule::Quota("ebi".into(), Quota::Storage, Some(7)), 40);
        away.set(Rule::End { institute: "ebi".into(), expires_ms: 999 }, 50);
        away.set(Rule::Token("ebi".into(), new), 50);
        here.merge(away.entries());
        away.merge(here.entries());
        assert_eq!(here, away);
        assert_eq!((tokens(&here), here.institute("ebi").unwrap().storage), (vec![new], Some(7)));
    }
}

#[test]
fn revoking_old_tokens_keeps_only_the_newest_though_the_clock_went_back() {
    let mut policy = Policy::default();
    policy.set(institute("ebi", &["a", "b"], None), 100);
    policy.revoke_old_tokens("ebi");
    assert_eq!(tokens(&policy), [token_digest("b")]);
    policy.set(Rule::Token("ebi".into(), token_digest("c")), 90);
    policy.set(Rule::Token("ebi".into(), token_digest("d")), 80);
    policy.revoke_old_tokens("ebi");
    assert_eq!(tokens(&policy), [token_digest("d")]);
}

#[test]
fn lifting_one_block_does_not_lift_a_later_one() {
    let key = |blocked| Rule::Key { address: address(1), blocked };
    let mut here = Policy::default();
    here.set(key(true), 10);
    let mut away = here.clone();
    here.set(key(false), 20);
    here.set(key(true), 30);
    away.set(key(false), 40);
    here.merge(away.entries());
    assert!(here.is_blocked(address(1)));
}

#[test]
fn an_unblocking_lifts_an_earlier_block_that_its_node_has_yet_to_save() {
    let (mut running, mut folder) = (Policy::default(), Policy::default());
    running.set(Rule::Key { address: address(1), blocked: true }, 10);
    folder.set(Rule::Key { address: address(1), blocked: false }, 11);
    running.merge(folder.entries());
    assert!(!running.is_blocked(address(1)));
}
