use crate::net::*;
use proptest::prelude::*;
use sealrun_protocol::route::{Lane, Route};
use sealrun_relay::{policy::*, quota::*, router::*};

fn set(net: &mut Net, node: usize, rule: Rule) {
    let (now, mut policy) = (net.now, net.router(node).policy().clone());
    policy.set(rule, 0);
    net.router(node).handle_rules(policy.entries(), now);
    net.settle();
}

fn institute(name: &str, tokens: &[&str], rate: Option<u64>) -> Rule {
    let tokens = tokens.iter().map(|token| token_digest(token)).collect();
    Rule::Institute(Institute { name: name.into(), tokens, rate, storage: None })
}

fn login(net: &mut Net, node: usize, token: Option<&str>) -> Result<End, Refusal> {
    let party = Party::new(address(1), Some(Lane::Control), Lane::Control);
    net.login(node, Party { token: token.map(Into::into), ..party })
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
    net.start(1, settings, Roster::default());
    assert_eq!(login(&mut net, 1, None), Err(Refusal::TokenMissing));
    net.run(SECOND);
    assert!(login(&mut net, 1, Some("good")).is_ok());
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
fn storage_is_charged_to_an_institute_for_workers_at_any_node_and_for_offline_ones() {
    let mut net = Net::new(2);
    let (tokens, storage) = (vec![token_digest("ebi")], Some(100));
    set(
        &mut net,
        0,
        Rule::Institute(Institute { name: "ebi".into(), tokens, rate: None, storage }),
    );
    login(&mut net, 1, Some("ebi")).unwrap();
    let earlier = Accounts::from([(address(2), "ebi".into()), (address(3), "embl".into())]);
    for (bytes, over) in [(59, vec![]), (60, vec![address(1), address(2)])] {
        let mut audit = Audit::default();
        audit.add(
            &[(address(1), bytes), (address(2), 40), (address(3), 999)],
            net.router(0),
            &earlier,
        );
        assert_eq!(audit.over_quota(net.router(0).policy()), over.into_iter().collect());
    }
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
