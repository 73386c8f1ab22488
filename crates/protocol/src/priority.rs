//! Where a job goes among its user's others.

use minicbor::{Decode, Encode};
use std::{fmt, str::FromStr};

/// The least starts first.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode, serde::Serialize,
)]
#[cbor(index_only)]
#[serde(rename_all = "lowercase")]
pub enum Priority {
    /// It also goes before other people's jobs, if the fleet allows its user that.
    #[n(0)]
    Urgent,
    #[n(1)]
    #[default]
    Normal,
    #[n(2)]
    Low,
}

impl Priority {
    /// A request leaves the default out, so that a worker which knows no priorities can take it.
    pub fn unless_normal(self) -> Option<Self> {
        Some(self).filter(|it| *it != Self::Normal)
    }
}

impl FromStr for Priority {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut all = [Self::Urgent, Self::Normal, Self::Low].into_iter();
        all.find(|it| it.to_string().eq_ignore_ascii_case(text))
            .ok_or("a priority is low, normal or urgent")
    }
}

impl fmt::Display for Priority {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Urgent => "urgent",
            Self::Normal => "normal",
            Self::Low => "low",
        })
    }
}
