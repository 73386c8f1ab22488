//! Rosters merge and answer questions whatever they hold, and tickets survive being pasted.
#![no_main]

use sealrun_protocol::{
    Address, Invitation, codec,
    fleet::{Kind, Membership, Roster, SealedRoster, Ticket},
};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(((mut roster, other), _)) = codec::decode_prefix::<(Roster, Roster)>(bytes) {
        roster.merge(other.clone());
        let merged = roster.clone();
        roster.merge(other);
        assert_eq!(roster, merged, "a roster that comes twice changes nothing");
        assert!(roster.has(&roster.marks()));
        for (person, address) in roster.present(Kind::Person) {
            let _ = (roster.is_admin(address), roster.tasks(&person.name, "w"));
        }
    }
    if let Ok((sealed, _)) = codec::decode_prefix::<SealedRoster>(bytes) {
        assert!(!sealed.is_signed_by_admin([]) && !sealed.replaces(&sealed));
        let _ = (sealed.is_signed_by_admin([&sealed]), sealed.has_removed(Address::default()));
    }
    if let Ok((ticket, _)) = codec::decode_prefix::<Ticket>(bytes) {
        assert_eq!(ticket.membership.to_string().parse().as_ref(), Ok(&ticket.membership));
        assert_eq!(Ticket::parse(ticket.kind, &ticket.to_string()), Ok(ticket));
    }
    if let Ok(text) = str::from_utf8(bytes) {
        for kind in [Kind::Person, Kind::Worker] {
            let _ = Ticket::parse(kind, &format!("{}{text}", Ticket::prefix(kind)));
        }
        let _ = (text.parse::<Membership>(), text.parse::<Invitation>());
    }
});
