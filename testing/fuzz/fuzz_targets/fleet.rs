//! Rosters answer questions whatever they hold, no stranger's offer changes a log, and tickets survive being pasted.
#![no_main]

use sealrun_protocol::{
    Address, Identity, Invitation, Now, Rng, Secret, codec,
    fleet::{Access, Bulletin, Kind, Membership, Offer, Replica, Roster, Ticket},
};
use std::sync::{Arc, LazyLock};

static ADMIN: LazyLock<Arc<Identity>> =
    LazyLock::new(|| Identity::from_seed(Secret([1; 32])).into());

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok((offer, _)) = codec::decode_prefix::<Offer>(bytes) {
        let mut replica = Replica::found("f".into(), "a".into(), ADMIN.clone(), Rng::seeded(0));
        let after = replica.answer(Address::default(), Offer::default(), Now::default()).head;
        let page = replica.answer(Address::default(), Offer { after, ..offer }, Now::default());
        assert_eq!((page.head, page.entries), (after, None));
    }
    if let Ok((roster, _)) = codec::decode_prefix::<Roster>(bytes) {
        for (person, address) in roster.present(Kind::Person) {
            let _ = (roster.is_admin(address), Access::of(&roster).tasks(&person.name, "w"));
        }
    }
    if let Ok((sealed, _)) = codec::decode_prefix::<Bulletin>(bytes) {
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
