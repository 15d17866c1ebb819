//! The division of work between several machines.

use borsh::{BorshDeserialize, BorshSerialize};
use selex_types::ClientId;

/// Part number `index` of `count` equal parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Share {
    pub index: u32,
    pub count: u32,
}

impl Share {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// A generator sends all requests of its clients, so that each has one session.
    pub(crate) fn contains(self, client: ClientId) -> bool {
        client.0 % self.count == self.index
    }
}

impl std::str::FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_share = |(index, count): (&str, &str)| {
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        let share = text.split_once('/').and_then(parse_share);
        share.filter(|share| share.index < share.count).ok_or("expected I/N with I from 0 to N - 1")
    }
}

impl std::fmt::Display for Share {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}/{}", self.index, self.count)
    }
}
