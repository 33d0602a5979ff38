//! Why a link is sending no symbols, for a person who expects it to.

use std::fmt;

/// The first reason that holds. The link may still be sending adverts, requests and statements.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Silence {
    /// The link only receives.
    ReceiveOnly,
    /// What is left of the budget is less than a frame, or is kept for urgent data.
    Budget,
    /// No neighbour has been heard lately.
    Alone,
    /// Nobody is asking for a payload that this device has.
    NotAsked,
    /// The device is leaving the air to something that it needs itself, or that is more pressing.
    MakingRoom,
    /// The symbols are being minted, or have yet to reach this device.
    NotReady,
    /// Other holders are answering, or this one is waiting for its turn to volunteer.
    NotChosen,
}

impl fmt::Display for Silence {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::ReceiveOnly => "it only receives",
            Self::Budget => "its budget is spent, or what is left is kept for urgent data",
            Self::Alone => "no neighbour has been heard lately",
            Self::NotAsked => "nobody is asking for what this device has",
            Self::MakingRoom => "it is leaving the air to something more pressing",
            Self::NotReady => "the symbols are being minted, or have yet to arrive",
            Self::NotChosen => "no asker has chosen this device as a sender",
        })
    }
}
