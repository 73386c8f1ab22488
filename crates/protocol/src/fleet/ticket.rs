//! What a new person or worker is given, in one line to paste.

use super::{Admin, FactId, Head, Kind, appointment::Rank};
use crate::{
    Address, Secret, TextError,
    invitation::{from_line, to_line},
};
use minicbor::{Decode, Encode};
use std::{fmt, str::FromStr};

const MEMBERSHIP_PREFIX: &str = "sealrun-member-";

/// Lets one identity into a fleet. A person's is shown to users as an invitation.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Ticket {
    #[n(0)]
    pub kind: Kind,
    #[n(1)]
    pub membership: Membership,
    /// Of the identity that the roster names until another succeeds it.
    #[n(2)]
    pub seed: Secret,
    /// The administrator who made it.
    #[n(3)]
    pub issuer: Address,
    #[n(4)]
    pub relays: Vec<String>,
    /// The relay's admission token.
    #[n(5)]
    pub token: Option<String>,
}

/// All that a party needs in order to find, check and read its fleet's roster.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Membership {
    /// Where the mirrors keep the bulletins.
    #[n(0)]
    pub fleet: Address,
    #[n(1)]
    pub fleet_name: String,
    #[n(2)]
    pub party: FactId,
    #[n(3)]
    pub reader_key: Secret,
    /// As they were when the ticket was made. The relay has no say in them.
    #[n(4)]
    pub admins: Vec<Admin>,
    /// Of the log at that time, so that the party goes by no earlier one. Releases up to 0.4.0 had no log.
    #[n(5)]
    pub head: Option<Head>,
    /// Of the coordinator at that time.
    #[n(6)]
    pub rank: Option<Rank>,
    /// Whom to ask for the log if the mirrors name nobody.
    #[n(7)]
    pub host: Option<Address>,
    /// The party is a worker whose tasks run on others. Never `Some(false)`.
    #[n(8)]
    pub is_pool: Option<bool>,
}

impl Ticket {
    pub fn parse(kind: Kind, text: &str) -> Result<Self, TextError> {
        let ticket = from_line::<Self>(Self::prefix(kind), text).filter(|it| it.kind == kind);
        ticket.ok_or(TextError(match kind {
            Kind::Person => "invitation",
            Kind::Worker => "ticket from `sealrun fleet enrol`",
        }))
    }

    pub fn prefix(kind: Kind) -> &'static str {
        match kind {
            Kind::Person => "sealrun-fleet-invite-",
            Kind::Worker => "sealrun-ticket-",
        }
    }
}

impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&to_line(Self::prefix(self.kind), self))
    }
}

impl fmt::Display for Membership {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&to_line(MEMBERSHIP_PREFIX, self))
    }
}

impl FromStr for Membership {
    type Err = TextError;

    fn from_str(text: &str) -> Result<Self, TextError> {
        from_line(MEMBERSHIP_PREFIX, text).ok_or(TextError("membership of a fleet"))
    }
}
