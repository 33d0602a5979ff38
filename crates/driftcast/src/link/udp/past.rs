//! What a UDP peer is to this end, and what is known of it before its first frame.

use std::net::IpAddr;

use driftcast_core::Uptime;

use super::keepalive::Keepalive;
use crate::link::gateway::Habits;
use crate::link::seal::Seal;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Configured,
    /// `reached_at` is the address of ours that it used, and from which it expects answers. One that uses two is two
    /// guests.
    Guest {
        reached_at: Option<IpAddr>,
    },
}

impl Role {
    pub fn reached_at(self) -> Option<IpAddr> {
        if let Self::Guest { reached_at } = self { reached_at } else { None }
    }
}

/// What is known of a peer before its first frame.
#[derive(Default)]
pub struct Past {
    pub rtt_us: Option<u64>,
    pub awaited_since: Option<Uptime>,
    pub keepalive: Keepalive,
    /// If it was a row, the largest frame that its path may carry.
    pub row_frame_bytes: Option<usize>,
    /// If it was a row, the largest frame that it was known to take.
    pub row_mtu: Option<usize>,
    pub seal: Seal,
    /// How long it had been silent before this end restarted.
    pub silent_us: u64,
}

impl Past {
    pub fn of_row(habits: Habits, frame_bytes: u16) -> Self {
        let keepalive = match habits.pause_us() {
            0 => Keepalive::default(),
            pause_us => Keepalive::of_guest(pause_us, habits.is_quiet, habits.is_metered),
        };
        let (row_frame_bytes, row_mtu) = (Some(frame_bytes.into()), Some(habits.mtu.into()));
        Self { keepalive, row_frame_bytes, row_mtu, seal: habits.seal, ..Self::default() }
    }
}
